//! Retracting and replacing batches.
//!
//! No record of a batch changes. A shard's [`Tombstone`]s are a second sequence of records beside its
//! batches, with tallies of their own, and readers take the one off the other. They are never sealed,
//! since a removal must outlast every worker's disk.

use tallyfold_model::{Result, Shard, Snapshot, Tombstone};

use super::State;
use crate::rules::{
    command::{Done, Retraction},
    commit::{Commit, Outcome},
    records::Records,
};

impl State {
    /// Whether the batch of a tombstone has neither expired nor been given up.
    pub fn tombstone_counts(&self, shard: Shard, tombstone: &Tombstone) -> bool {
        self.definitions.table(shard.table).is_some_and(|table| {
            !table.watermark.is_above(tombstone.times)
                && !table.has_lost(shard.partition, tombstone.position())
        })
    }

    /// The sender learns the outcome by looking the batch up again.
    pub(super) fn retract(
        &mut self,
        at: Snapshot,
        retraction: Retraction,
        records: &mut impl Records,
    ) -> Result<Done> {
        if self.may_retract(&retraction, records)? {
            self.add_tombstone(at, retraction, records);
        }
        Ok(Done::CheckAgain)
    }

    /// Saves a batch and retracts another, or does neither.
    pub(super) fn replace(
        &mut self,
        at: Snapshot,
        (commit, checked): (Commit, Snapshot),
        retraction: Retraction,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        let is_saved = self.find_open(commit.shard.table, &commit.batch, records)?.is_some();
        if is_saved || !self.may_retract(&retraction, records)? {
            return Ok(Ok(Done::CheckAgain));
        }
        let done = self.commit(at, commit, checked, records)?;
        if done == Ok(Done::Commit(Outcome::Saved(at))) {
            self.add_tombstone(at, retraction, records);
        }
        Ok(done)
    }

    /// Whether the batch is sure to count still.
    fn may_retract(&self, retraction: &Retraction, records: &impl Records) -> Result<bool> {
        let Retraction { shard, ref tombstone } = *retraction;
        let counts =
            |partition, it: &Tombstone| self.tombstone_counts(Shard { partition, ..shard }, it);
        Ok(self.tombstone_counts(shard, tombstone)
            && self.removals.last_truncation(shard.table) <= tombstone.saved_at
            && !records.has_tombstone(shard.table, &tombstone.batch, counts)?)
    }

    fn add_tombstone(&mut self, at: Snapshot, retraction: Retraction, records: &mut impl Records) {
        let Retraction { shard, tombstone } = retraction;
        if self.removals.of(shard.table).is_none_or(|it| it.tombstones_after.is_none()) {
            self.removals.of_mut(at, shard.table).tombstones_after = Some(at.previous());
        }
        let table = &self.definitions.catalog.tables[&shard.table];
        let record =
            self.retracted.of_mut(shard).count(table, Tombstone { snapshot: at, ..tombstone });
        records.add_tombstone(shard, record);
    }
}
