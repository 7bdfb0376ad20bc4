//! The series keys of the files that are being [readmitted](crate::quarantine).
//!
//! The erasure that those files have missed may have released some of their keys, and rows without an owner would
//! escape lookups and corrections. So no row counts again until the ledger has claimed its key for the shard. If
//! another partition has come to own its key and time, the row is one of the erased, and is left out.

use std::collections::BTreeMap;

use arrow::{array::BooleanArray, compute::filter_record_batch};
use hashbrown::HashMap;
use tallyfold_codec::Reader;
use tallyfold_model::{Digest, Error, KeyFingerprint, Owners, PartitionId, Result, RowKeys};

use crate::{
    batch_copy::{BatchCopy, TrimmedDigest, decode},
    folder::Folder,
    removed::encode,
    runs,
};

#[derive(Default)]
pub struct OldKeys {
    /// Each with the newest time for which it was claimed.
    claimed: HashMap<KeyFingerprint, (i64, Owners)>,
    unclaimed: BTreeMap<KeyFingerprint, i64>,
}

/// What may count again of an old copy.
pub enum Admitted {
    Whole,
    Part(BatchCopy),
    /// Some of its keys must be claimed first.
    NotYet,
    /// It would have to be trimmed, and does not match its digest.
    Nothing,
}

impl OldKeys {
    /// The keys that must be claimed, each with the newest time of its rows.
    pub fn unclaimed(&self) -> Vec<(KeyFingerprint, i64)> {
        self.unclaimed.iter().map(|(&key, &time)| (key, time)).collect()
    }

    pub fn note_claimed(&mut self, (key, time): (KeyFingerprint, i64), owners: Owners) {
        if self.unclaimed.get(&key).is_some_and(|&newest| newest <= time) {
            self.unclaimed.remove(&key);
        }
        self.claimed.insert(key, (time, owners));
    }

    /// For each row, whether a partition owns it. If some keys must be claimed first, it notes those.
    fn are_owned(&mut self, partition: PartitionId, keys: &RowKeys) -> Option<Vec<bool>> {
        let mut are_owned = Vec::with_capacity(keys.times.len());
        for (&key, &time) in keys.fingerprints.iter().zip(&keys.times) {
            match self.claimed.get(&key).filter(|(through, _)| time <= *through) {
                Some((_, it)) => are_owned.push(it.of_new_row(time, false) == Some(partition)),
                None => {
                    let newest = self.unclaimed.entry(key).or_insert(time);
                    *newest = time.max(*newest);
                }
            }
        }
        (are_owned.len() == keys.times.len()).then_some(are_owned)
    }
}

/// Judges the old copy of a batch that was `saved` with a digest. It blocks.
pub fn admit(folder: &Folder, saved: Digest, copy: &BatchCopy) -> Result<Admitted> {
    let table = folder.table()?;
    // The claims of a key without a time are never released.
    if table.spec.key_time_column().is_none() || Reader::new(&copy.bytes).row_count()? == 0 {
        return Ok(Admitted::Whole);
    }
    let rows = decode(&table, Reader::new(&copy.bytes))?;
    let keys = RowKeys::of(&table, &rows)?;
    let Some(are_owned) = folder.old_keys.lock().are_owned(folder.shard.partition, &keys) else {
        return Ok(Admitted::NotYet);
    };
    if !are_owned.contains(&false) {
        return Ok(Admitted::Whole);
    } else if !copy.is_verified_by(&table, saved, &rows) {
        return Ok(Admitted::Nothing);
    }
    let positions = copy.positions(rows.num_rows())?.into_iter().zip(&are_owned);
    let positions = Vec::from_iter(positions.filter_map(|(at, is_owned)| is_owned.then_some(at)));
    let rows = filter_record_batch(&rows, &BooleanArray::from(are_owned))
        .map_err(|error| Error::corrupt(error.to_string()))?;
    let trimmed = match positions.is_empty() {
        true => TrimmedDigest::of_emptied(saved),
        false => TrimmedDigest::with_positions(saved, &rows, runs::encode(&positions).into())
            .with_last_deletion(Some(folder.shard_state.lock().erasure().clean)),
    };
    Ok(Admitted::Part(BatchCopy { bytes: encode(&rows)?, trimmed: Some(trimmed) }))
}
