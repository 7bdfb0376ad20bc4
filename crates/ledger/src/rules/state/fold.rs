//! The expiry of rows that views outlive.
//!
//! Such rows expire only by a [`FoldedExpiry`], which counts the batches of their states in the same
//! step. Its gateway vouches that the states are those of the rows as they are now, and holds a
//! [lock](crate::rules::locks) so that this stays true. The lock is on the state tables, at the times that
//! expire, and keeps every write to those times of the table waiting.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Code, Error, Generation, Result, RetentionWatermark, Snapshot, Table, TableId, TimeSpan,
    ViewChange,
};

use super::State;
use crate::rules::{
    command::Done,
    commit::Commit,
    locks::{CheckedWrites, WriteSet},
    records::Records,
    refusals::conflict,
    step::Step,
    tallies::ShardStatus,
};

/// A step of a table's retention, with the states of all the rows that it takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoldedExpiry {
    pub table: TableId,
    /// The table's, when its rows were folded. It has changed if this very command has taken effect before.
    pub generation: Generation,
    /// The time that has come.
    pub now: i64,
    /// The limit below which rows were folded.
    pub limit: RetentionWatermark,
    /// The state tables that they were folded for.
    pub state_tables: Vec<TableId>,
    pub lock: u64,
    /// The snapshot of the last look at the rows, since which the lock must have been held.
    pub looked: Snapshot,
    pub commits: Vec<Commit>,
}

impl ShardStatus {
    /// Whether some of its rows may expire if its table's limit rises to this one.
    pub(crate) fn has_rows_below(&self, table: &Table, limit: RetentionWatermark) -> bool {
        self.ages.ttl_buckets.range(..limit).next().is_some()
            || table.spec.expires_by_row()
                && self.batches > 0
                && self.zone_map.times.is_some_and(|it| it.first < limit.0)
    }

    /// A limit below which it has not many more rows than these, unless it has no more in all.
    pub(crate) fn limit_after_rows(&self, most_rows: u64) -> Option<RetentionWatermark> {
        let mut rows = 0;
        let mut ttl_buckets = self.ages.ttl_buckets.iter();
        ttl_buckets.find(|(_, ttl_bucket)| {
            rows += ttl_bucket.rows;
            rows >= most_rows
        });
        ttl_buckets.next().map(|(&limit, _)| limit)
    }
}

impl State {
    /// Whether rows of a table are due to expire at the time `now`, and a view outlives them.
    pub fn must_fold(&self, id: TableId, now: i64) -> bool {
        let table = self.definitions.table(id).filter(|_| self.has_state_tables(id));
        table.is_some_and(|table| {
            let limit = self.raised_limit(table, now);
            limit.is_some_and(|limit| {
                self.shards.in_table(id).any(|it| it.has_rows_below(table, limit))
            })
        })
    }

    pub(super) fn has_state_tables(&self, table: TableId) -> bool {
        self.definitions.catalog.state_tables(table).next().is_some()
    }

    /// Expires the rows and counts their states, or does neither.
    pub(super) fn expire_folded(
        &mut self,
        at: Snapshot,
        expiry: FoldedExpiry,
        records: &mut impl Records,
    ) -> Result<Done> {
        let FoldedExpiry { table: id, generation, now, limit, state_tables, lock, looked, commits } =
            expiry;
        let catalog = self.definitions.catalog.clone();
        let is_as_folded = |table: &Arc<Table>| {
            table.generation() == generation
                && table.history.last_altered() < at
                && self.raised_limit(table, now) == Some(limit)
        };
        let is_durable = |commit: &Commit| {
            let partition = self.membership.layout.partitions.get(&commit.shard.partition);
            state_tables.contains(&commit.shard.table)
                && self.fences.admits(commit.attempt)
                && partition.is_some_and(|it| it.epoch == commit.epoch)
        };
        if !catalog.tables.get(&id).is_some_and(is_as_folded)
            || !catalog.state_tables(id).map(|it| &it.id).eq(&state_tables)
            || !commits.iter().all(is_durable)
            || !self.locks.is_held_since(lock, looked)
        {
            return Ok(Done::CheckAgain);
        }
        Arc::make_mut(&mut self.locks).end(lock);
        self.expire(at, id, now);
        for commit in commits {
            let states = &catalog.tables[&commit.shard.table];
            if !states.limit.is_above(commit.zone_map.times) {
                records.add(commit.shard, self.count_batch(at, states, commit));
            }
        }
        Ok(Done::Changed(at))
    }

    /// Whether rows within some times have expired since a snapshot, and a state table has gained exactly the
    /// states of the rows that the snapshot had, and lost none.
    pub fn has_folded_exactly(&self, states: TableId, at: Snapshot, times: TimeSpan) -> bool {
        if let Some(states) = self.definitions.table(states)
            && let Some((source, hidden)) =
                states.state_source().zip(states.history.hidden.as_ref())
            && let Some(expiries) = self.expiries(source.table)
            && let Some(oldest) =
                expiries.since(at).filter(|it| it.overlaps(times)).map(|it| it.first).min()
        {
            let is_intact = |id| {
                let last_loss = self.definitions.table(id).and_then(|it| it.last_loss_of_rows());
                self.last_counted_removal(id) <= at && last_loss <= Some(at)
            };
            hidden.since <= at
                && is_intact(source.table)
                && is_intact(states.id)
                && states.limit.0 <= oldest.max(times.first).saturating_sub(states.bucket_micros())
                && !expiries.has_taken_later_rows(at, times)
        } else {
            false
        }
    }

    /// Fails if a view's longer retention would be broken as soon as more rows expire. The watermark of its
    /// states cannot fall, and would hide the groups of rows that its table still has.
    pub(super) fn require_keepable(&self, change: &ViewChange) -> Result<()> {
        if let ViewChange::Alter { states, spec, .. } = change
            && let Some(states) = self.definitions.table(*states)
            && let Some((source, former)) = states.state_source().zip(states.spec.retention)
            && spec.retention.is_none_or(|new| former < new)
            && let Some(table) = self.definitions.table(source.table)
            && let Some(mut oldest) = self.expiries(table.id).and_then(|it| it.oldest_known_time())
        {
            if table.spec.expires_by_row() {
                oldest = oldest.max(table.watermark.0);
            }
            let now = self.time.clock.as_ref().map(|it| it.latest_micros());
            let due = now.zip(spec.retention).map(|(now, kept)| RetentionWatermark::at(now, kept));
            if oldest.saturating_sub(states.bucket_micros()) < states.watermark.0
                && due < Some(states.watermark)
            {
                let message = format!(
                    "{:?} has dropped groups as old as some rows of {:?}, and so cannot keep those \
                     rows; give it the longer retention once they have expired, or make a new view",
                    spec.name, table.spec.name
                );
                return Err(Error::new(Code::Conflict, message));
            }
        }
        Ok(())
    }

    /// Whether a change to a table's rows at some times must wait for their expiry.
    pub(super) fn is_being_folded(&self, table: TableId, times: Option<TimeSpan>) -> bool {
        let is_locked =
            |states: &Arc<Table>| self.locks.exclude(&WriteSet::during(states.id, times), None);
        !self.locks.held.is_empty() && self.definitions.catalog.state_tables(table).any(is_locked)
    }

    /// The same for a new batch. One that expires as a whole goes by its newest row.
    pub(super) fn adds_to_fold(&self, Commit { shard, zone_map, .. }: &Commit) -> bool {
        let Some(mut times) = zone_map.times.filter(|_| !self.locks.held.is_empty()) else {
            return false;
        };
        if self.definitions.table(shard.table).is_some_and(|table| !table.spec.expires_by_row()) {
            times.first = times.last;
        }
        self.is_being_folded(shard.table, Some(times))
    }

    /// The same for a transaction.
    pub(super) fn changes_fold(&self, steps: &[Step], commits: &[Commit]) -> bool {
        commits.iter().any(|commit| self.adds_to_fold(commit))
            || steps.iter().any(|step| match step {
                Step::DeleteCounted(rows) => {
                    self.is_being_folded(rows.id, rows.predicate.zone_map.times)
                }
                Step::Truncate { id, .. } => self.is_being_folded(*id, None),
                _ => false,
            })
    }

    /// Fails if rows that a transaction removes or replaces may have been folded since it found them. An
    /// `UPDATE` would otherwise leave the old row in the view. From version 11 on, the rows that it replaces
    /// are left to [`Self::require_checked`].
    pub(super) fn require_unfolded(&self, steps: &[Step]) -> Result<()> {
        for step in steps {
            let (id, name, since, times) = match step {
                Step::DeleteCounted(rows) => {
                    (rows.id, &rows.name, rows.through, rows.predicate.zone_map.times)
                }
                Step::Truncate { id, name, since: Some(since) } => (*id, name, *since, None),
                Step::Checked(CheckedWrites { writes, through, overwrites: true, .. })
                    if !self.is_extended()
                        && let Some(table) = self.definitions.table(writes.table) =>
                {
                    (table.id, &table.spec.name, *through, Some(writes.times))
                }
                _ => continue,
            };
            if self.has_state_tables(id)
                && self.has_expired_since(id, since)
                && times.is_none_or(|it| it.first < self.definitions.watermark(id).0)
            {
                return Err(conflict(format!("folded expiring rows of {name:?} into a view")));
            }
        }
        Ok(())
    }
}
