//! Spares the feed the digests that a worker has worked out itself.
//!
//! A digest is over half of an entry's bytes on the wire, and nearly always the worker has just been sent the
//! copy. So a page may leave its digests blank, and have one checksum of them all. The worker fills them in
//! by the names of its copies. If it lacks one, or the checksum disagrees, it asks for the page again in full.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Attempt, Digest, Entry, PartitionId, Shard};
use xxhash_rust::xxh3::Xxh3Default;

use crate::feed::News;

/// Copies that are never committed pile up, and at this number all are forgotten.
const MOST_KNOWN: usize = 16_384;

/// Stands for all the digests of a page, in their order.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Checksum(#[serde(with = "postcard::fixint::le")] u64);

/// The digests of the copies that a worker has been sent, until the feed has named them.
#[derive(Default)]
pub(crate) struct KnownDigests {
    by_name: HashMap<(Shard, Attempt), Digest>,
    /// Whether it knew all those of the last page that had any, and so is likely to know the next.
    are_complete: bool,
}

fn entries(news: &mut BTreeMap<PartitionId, News>) -> impl Iterator<Item = (Shard, &mut Entry)> {
    news.iter_mut().flat_map(|(&partition, news)| {
        news.entries
            .iter_mut()
            .map(move |(table, entry)| (Shard { table: *table, partition }, entry))
    })
}

fn checksum(news: &mut BTreeMap<PartitionId, News>) -> Checksum {
    let mut hasher = Xxh3Default::new();
    entries(news).for_each(|(_, entry)| hasher.update(&entry.digest.0));
    Checksum(hasher.digest())
}

/// Blanks a page's digests, if it has any. Header compression leaves next to nothing of a blank.
pub(crate) fn leave_out(news: &mut BTreeMap<PartitionId, News>) -> Option<Checksum> {
    entries(news).next()?;
    let checksum = checksum(news);
    entries(news).for_each(|(_, entry)| entry.digest = Digest::default());
    Some(checksum)
}

impl KnownDigests {
    pub fn note(&mut self, shard: Shard, attempt: Attempt, digest: Digest) {
        if self.by_name.len() >= MOST_KNOWN {
            self.by_name = HashMap::new();
        }
        self.by_name.insert((shard, attempt), digest);
    }

    /// Whether the next page had better leave its digests out.
    pub fn are_complete(&self) -> bool {
        self.are_complete
    }

    /// Fills in what a page has [left out](leave_out), and says whether it is now as the ledger made it.
    pub fn fill_in(
        &mut self,
        news: &mut BTreeMap<PartitionId, News>,
        left_out: Option<Checksum>,
    ) -> bool {
        let mut knows_all = None;
        for (shard, entry) in entries(news) {
            let known = self.by_name.remove(&(shard, entry.attempt));
            if left_out.is_some() {
                entry.digest = known.unwrap_or_default();
            }
            *knows_all.get_or_insert(true) &= known == Some(entry.digest);
        }
        let is_whole = left_out.is_none_or(|expected| expected == checksum(news));
        self.are_complete = is_whole && knows_all.unwrap_or(self.are_complete);
        is_whole
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{BatchId, Snapshot, TableId, WriterId, ZoneMap};

    use super::*;

    const SHARD: Shard = Shard { table: TableId(1), partition: PartitionId(2) };

    fn entry(serial: u8) -> Entry {
        Entry {
            batch: BatchId { producer: "p".into(), seq: serial.into() },
            snapshot: Snapshot(1),
            attempt: Attempt { writer: WriterId(1), serial: serial.into() },
            digest: Digest([serial; 16]),
            rows: 1,
            zone_map: ZoneMap::default(),
            part: None,
        }
    }

    /// Whether a worker that has these copies makes out a page of the entries 1 and 2.
    fn makes_out(copies: &[(u8, u8)]) -> bool {
        let mut known = KnownDigests::default();
        for &(serial, digest) in copies {
            known.note(SHARD, entry(serial).attempt, Digest([digest; 16]));
        }
        let made = Vec::from([1, 2].map(|serial| (SHARD.table, entry(serial))));
        let mut news =
            [(SHARD.partition, News { entries: made.clone(), ..News::default() })].into();
        let left_out = leave_out(&mut news);
        assert!(entries(&mut news).all(|(_, entry)| entry.digest == Digest::default()));
        let is_whole = known.fill_in(&mut news, left_out);
        assert_eq!([news[&SHARD.partition].entries == made, known.are_complete()], [is_whole; 2]);
        is_whole
    }

    #[test]
    fn a_page_is_taken_only_if_each_copy_has_the_digest_that_the_ledger_has() {
        assert!(makes_out(&[(1, 1), (2, 2), (3, 3)]));
        assert!(!makes_out(&[(1, 1)]));
        assert!(!makes_out(&[(1, 1), (2, 9)]));
        assert!(!makes_out(&[(1, 2), (2, 1)]));
    }
}
