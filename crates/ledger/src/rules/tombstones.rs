//! Retracting and replacing batches.
//!
//! No record of a batch changes. A shard's [`Tombstone`]s are a second sequence of records beside its
//! batches, with tallies of their own, and readers take the one off the other. They are never sealed,
//! since a removal must outlast every worker's disk.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{PartitionId, Result, Shard, Snapshot, TableId, Tombstone};

use super::{Commit, Done, Outcome, Records, ShardStatus, State};

/// A request that a batch stop counting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Retraction {
    /// Where the batch is.
    pub shard: Shard,
    pub tombstone: Tombstone,
}

/// The tallies of each shard's retracted batches. They are kept like those of all its batches, so that
/// both expire together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retracted(pub BTreeMap<TableId, Arc<BTreeMap<PartitionId, ShardStatus>>>);

impl Retracted {
    pub fn of(&self, shard: Shard) -> Option<&ShardStatus> {
        self.0.get(&shard.table)?.get(&shard.partition)
    }

    pub fn in_table(&self, table: TableId) -> impl Iterator<Item = &ShardStatus> {
        self.0.get(&table).into_iter().flat_map(|statuses| statuses.values())
    }

    /// The snapshot of a table's last tombstone, or the empty one.
    pub fn last_in(&self, table: TableId) -> Snapshot {
        self.in_table(table).map(|status| status.changed).max().unwrap_or_default()
    }

    /// The shards of one partition that have a tombstone after a snapshot.
    pub fn changed_shards(
        &self,
        partition: PartitionId,
        after: Snapshot,
    ) -> impl Iterator<Item = Shard> {
        let shards = self.0.keys().map(move |&table| Shard { table, partition });
        shards.filter(move |&shard| self.of(shard).is_some_and(|it| after < it.changed))
    }

    pub(super) fn of_mut(&mut self, Shard { table, partition }: Shard) -> &mut ShardStatus {
        let statuses = Arc::make_mut(self.0.entry(table).or_default());
        statuses
            .entry(partition)
            .or_insert_with(|| ShardStatus { partition, ..ShardStatus::default() })
    }
}

impl State {
    /// Whether the batch of a tombstone has neither expired nor been given up.
    pub fn tombstone_counts(&self, shard: Shard, tombstone: &Tombstone) -> bool {
        self.table(shard.table).is_some_and(|table| {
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
            && self.last_truncation(shard.table) <= tombstone.saved_at
            && !records.has_tombstone(shard.table, &tombstone.batch, counts)?)
    }

    fn add_tombstone(&mut self, at: Snapshot, retraction: Retraction, records: &mut impl Records) {
        let Retraction { shard, tombstone } = retraction;
        if self.removals(shard.table).is_none_or(|it| it.tombstones_after.is_none()) {
            self.removals_mut(at, shard.table).tombstones_after = Some(at.previous());
        }
        let table = &self.catalog.tables[&shard.table];
        let record =
            self.retracted.of_mut(shard).count(table, Tombstone { snapshot: at, ..tombstone });
        records.add_tombstone(shard, record);
    }
}
