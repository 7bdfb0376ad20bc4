//! The rows that an `INSERT … ON CONFLICT` has proposed, from which it can [redo](super::redo) single keys.
//!
//! Its source cannot give them again: that would take as long as the first time, and they may be random or numbered.
//! All but the first few are spilled in small pieces, so that memory has only the piece of each key.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arrow::array::RecordBatch;
use tallyfold_host::{File, spill};
use tallyfold_model::{Error, PrimaryKey, Result};
use tallyfold_sandbox::Reservation;
use tallyfold_sql::{batch_bytes, decode_rows, encode_rows};

use super::{
    held::{HeldRows, rows_where},
    keyed::key_hashes,
};
use crate::Front;

/// So much is neither spilled nor reserved.
const FREE_BYTES: usize = 64 << 10;
const ROWS_A_PIECE: usize = 1024;

#[derive(Default)]
pub(super) struct Proposals {
    /// The first rows.
    in_memory: Vec<RecordBatch>,
    bytes: usize,
    file: Option<Arc<dyn File>>,
    /// Where each piece ends in that file.
    ends: Vec<u64>,
    /// One for each chunk of the rows that are spilled.
    indexes: Vec<Index>,
    is_abandoned: AtomicBool,
}

struct Index {
    /// A [`fingerprint`] of each row's key with the number of its piece, sorted.
    entries: Vec<(u32, u32)>,
    _reservation: Option<Reservation>,
}

impl Proposals {
    /// After this, a statement that meets a rival begins again.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    pub fn are_whole(&self) -> bool {
        !self.is_abandoned.load(Relaxed)
    }

    /// A statement that meets no rival needs none of this, so a lack of space does not fail it.
    pub async fn add(&mut self, front: &Front, key: &PrimaryKey, rows: &RecordBatch) {
        self.bytes += batch_bytes(rows);
        if self.bytes <= FREE_BYTES {
            self.in_memory.push(rows.clone());
        } else if !self.are_whole() || self.spill(front, key, rows).await.is_err() {
            *self = Self { is_abandoned: true.into(), ..Self::default() };
        }
    }

    async fn spill(&mut self, front: &Front, key: &PrimaryKey, rows: &RecordBatch) -> Result<()> {
        let count = rows.num_rows();
        let _reservation = front.sandboxed.reserve_bytes(count * size_of::<(u32, u32)>()).await?;
        let pieces = (0..count).map(|row| (self.ends.len() + row / ROWS_A_PIECE) as u32);
        let fingerprints = key_hashes(key, rows)?.into_iter().map(fingerprint);
        let mut entries = Vec::from_iter(fingerprints.zip(pieces));
        entries.sort_unstable();
        self.indexes.push(Index { entries, _reservation });

        let (start, mut bytes) = (self.ends.last().copied().unwrap_or(0), Vec::new());
        for first in (0..count).step_by(ROWS_A_PIECE) {
            bytes.extend(encode_rows(&rows.slice(first, ROWS_A_PIECE.min(count - first)))?);
            self.ends.push(start + bytes.len() as u64);
        }
        let (host, file) = (front.host.clone(), self.file.clone());
        let write = move || {
            let file = file.map_or_else(|| spill::create(&host), Ok)?;
            file.write_at(start, &bytes).map(|()| file)
        };
        self.file = Some(front.host.io(write).await?);
        Ok(())
    }

    /// The rows that were proposed for some keys, in their order. The keys' hashes must be sorted.
    pub async fn of(&self, front: &Front, key: &PrimaryKey, keys: &[u128]) -> Result<HeldRows> {
        let wanted = |rows: &RecordBatch| {
            let hashes = key_hashes(key, rows)?;
            rows_where(rows, |row| keys.binary_search(&hashes[row]).is_ok())
        };
        let mut found = HeldRows::new(&front.sandboxed);
        for rows in &self.in_memory {
            found.push(wanted(rows)?).await?;
        }
        let pieces = self.indexes.iter().flat_map(|it| keys.iter().flat_map(|&key| it.pieces(key)));
        for piece in BTreeSet::from_iter(pieces) {
            let start = piece.checked_sub(1).map_or(0, |last| self.ends[last]);
            let length = (self.ends[piece] - start) as usize;
            let file = self.file.clone().ok_or_else(Error::met_a_bug)?;
            let bytes = front.host.io(move || file.read_at(start, length)).await?;
            found.push(wanted(&decode_rows(bytes)?)?).await?;
        }
        Ok(found)
    }
}

impl Index {
    /// Those that may have a key.
    fn pieces(&self, key: u128) -> impl Iterator<Item = usize> {
        let sought = fingerprint(key);
        let rest = &self.entries[self.entries.partition_point(|it| it.0 < sought)..];
        rest.iter().take_while(move |it| it.0 == sought).map(|it| it.1 as usize)
    }
}

fn fingerprint(hash: u128) -> u32 {
    (hash >> 96) as u32
}
