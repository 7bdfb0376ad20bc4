//! A set of identities in the filter's form, for those whose names may be lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::BatchId;

use super::block::{LAST_FINGERPRINT, OFFSETS, place_of};

/// A bit that no fingerprint has, so a release that does not know it only passes those blocks on.
const LOST: u64 = LAST_FINGERPRINT + 1;

/// Some identities, as runs of offsets by the fingerprints of their blocks. It never misses one, and
/// has another only for a clash of hashes. Backups store it, so the hash must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdentitySet(BTreeMap<u64, Vec<(u32, u32)>>);

impl IdentitySet {
    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds one.
    pub fn insert(&mut self, batch: &BatchId) {
        let (fingerprint, offset) = place_of(batch);
        self.insert_runs(fingerprint, &[(offset, offset + 1)]);
    }

    /// The same identities in sets of at most so many blocks.
    pub fn split(&self, blocks: usize) -> Vec<Self> {
        let all = Vec::from_iter(self.0.clone());
        all.chunks(blocks).map(|some| Self(some.iter().cloned().collect())).collect()
    }

    pub(crate) fn has(&self, batch: &BatchId) -> bool {
        self.has_at(place_of(batch))
    }

    /// Whether an identity has been noted as given up, wholly or in part.
    pub fn has_as_lost(&self, batch: &BatchId) -> bool {
        let (fingerprint, offset) = place_of(batch);
        self.has_at((fingerprint | LOST, offset))
    }

    fn has_at(&self, (fingerprint, offset): (u64, u32)) -> bool {
        let mut runs = self.0.get(&fingerprint).into_iter().flatten();
        runs.any(|&(start, end)| (start..end).contains(&offset))
    }

    /// Those of a producer's seqs that lie below some bound, in order.
    pub fn seqs_of(&self, producer: &str, below: u64) -> Vec<u64> {
        let mut first = BatchId { producer: producer.into(), seq: 0 };
        let mut seqs = Vec::new();
        while first.seq < below {
            for &(start, end) in self.0.get(&place_of(&first).0).into_iter().flatten() {
                seqs.extend((start..end).map(|offset| first.seq + u64::from(offset)));
            }
            first.seq += u64::from(OFFSETS);
        }
        seqs
    }

    pub(crate) fn include(&mut self, other: &Self) {
        other.0.iter().for_each(|(&fingerprint, runs)| self.insert_runs(fingerprint, runs));
    }

    /// Notes that some batches may have been given up, wholly or in part. It does not have them for that.
    pub fn include_as_lost(&mut self, other: &Self) {
        other.0.iter().for_each(|(&fingerprint, runs)| self.insert_runs(fingerprint | LOST, runs));
    }

    /// Takes that note back for a batch that has been saved again.
    pub fn remove_as_lost(&mut self, batch: &BatchId) {
        let (fingerprint, offset) = place_of(batch);
        if let Some(runs) = self.0.get_mut(&(fingerprint | LOST)) {
            let around = |&(start, end): &(u32, u32)| {
                [(start, end.min(offset)), (start.max(offset + 1), end)]
            };
            *runs = runs.iter().flat_map(around).filter(|(start, end)| start < end).collect();
        }
    }

    /// Adds every identity that is noted as lost.
    pub(crate) fn insert_lost(&mut self) {
        for (fingerprint, runs) in self.0.clone().split_off(&LOST) {
            self.insert_runs(fingerprint & !LOST, &runs);
        }
    }

    pub(super) fn insert_runs(&mut self, fingerprint: u64, more: &[(u32, u32)]) {
        let runs = self.0.entry(fingerprint).or_default();
        runs.extend_from_slice(more);
        runs.sort_unstable();
        runs.dedup_by(super::block::joins);
    }
}
