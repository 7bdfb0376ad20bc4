//! The batches of a transaction.
//!
//! Their copies are made durable while the transaction is open, under attempts that count for nothing
//! until the commit names them. If the gateway dies first, its attempts are fenced and the replicas
//! delete the copies, just as for a single batch that was never committed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::{BatchId, Code, Error, Result, Shard, Snapshot, TableId};

use super::{Commit, Record, Records, State, too_old};

/// All that a transaction has put on the workers' disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Staged {
    /// For each pending table that has rows, the id that was reserved for it.
    pub reserved: BTreeMap<TableId, TableId>,
    /// The batches.
    pub commits: Vec<Commit>,
}

impl State {
    /// Refuses a transaction's batches if another writer has used one of their identities. The outer
    /// result fails only if `records` cannot be read.
    pub(super) fn check_identities(
        &self,
        staged: &Staged,
        records: &impl Records,
    ) -> Result<Result<()>> {
        for Commit { shard, batch, .. } in &staged.commits {
            if self.find_open(shard.table, batch, records)?.is_some() {
                return Ok(Err(taken(batch)));
            }
        }
        Ok(Ok(()))
    }

    /// Whether a batch from after `checked` may have been sealed under one of their identities.
    pub(super) fn has_sealed_since(&self, staged: &Staged, checked: Snapshot) -> bool {
        staged.commits.iter().any(|commit| checked < self.horizon(commit.shard.table))
    }

    /// Counts a transaction's batches, after its steps, and gives their records.
    pub(super) fn count_staged(
        &mut self,
        at: Snapshot,
        commits: Vec<Commit>,
    ) -> Result<Vec<(Shard, Record)>> {
        let mut records = Vec::new();
        for commit in commits {
            // The steps have shown that the table existed, so this transaction has purged it.
            let Some(table) = self.catalog.tables.get(&commit.shard.table).cloned() else {
                continue;
            };
            if table.limit.is_above(commit.zone_map.times) {
                return Err(too_old(&table));
            }
            if !self.fences.admits(commit.attempt) {
                return Err(unusable("its gateway was taken for dead"));
            }
            let partition = self.layout.partitions.get(&commit.shard.partition);
            if partition.is_none_or(|partition| partition.epoch != commit.epoch) {
                return Err(unusable("a partition has moved to other workers"));
            }
            records.push((commit.shard, self.count_batch(at, &table, commit)));
        }
        Ok(records)
    }
}

pub fn taken(batch: &BatchId) -> Error {
    unusable(&format!("another batch may have been saved as {batch}"))
}

fn unusable(why: &str) -> Error {
    let message = format!("{why} since the transaction wrote its rows, so it changes nothing");
    Error::new(Code::SerializationFailure, message)
}
