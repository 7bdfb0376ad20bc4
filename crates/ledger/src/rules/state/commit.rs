//! Whether a batch counts.

use std::sync::Arc;

use tallyfold_model::{
    BatchId, Code, Entry, Error, PartitionId, Result, Shard, Snapshot, Span, Table, TableId,
};

use super::State;
use crate::rules::{
    command::Done,
    commit::{Commit, Outcome},
    homes::Stream,
    records::{Record, Records},
    refusals::{dropped, too_old},
};

impl State {
    /// The sender answers for the batches through `checked`, and the records for all later ones.
    pub(super) fn commit(
        &mut self,
        at: Snapshot,
        commit: Commit,
        checked: Snapshot,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        let shard = commit.shard;
        let Some(table) =
            self.definitions.catalog.tables.get(&shard.table).filter(|it| it.is_visible())
        else {
            return Ok(Err(dropped(shard.table)));
        };
        // Identity comes first: a retry must hear that it was saved, even if it is fenced by now.
        let refusal = match self.find_open(shard.table, &commit.batch, records)? {
            Some(saved) => Some(commit.verdict_beside(&saved)),
            None if checked < self.seals.horizon(shard.table).max(self.last_loss(shard.table)) => {
                return Ok(Ok(Done::CheckAgain));
            }
            None if table.limit.is_above(commit.zone_map.times) => return Ok(Err(too_old(table))),
            None if !self.fences.admits(commit.attempt) => Some(Outcome::Fenced),
            None => {
                let partition = self.membership.layout.partitions.get(&shard.partition);
                let epoch = partition.map(|now| now.epoch.max(table.history.last_altered()));
                (epoch != Some(commit.epoch)).then_some(Outcome::Stale)
            }
        };
        if let Some(outcome) = refusal {
            return Ok(Ok(Done::Commit(outcome)));
        }
        records.add(shard, self.count_batch(at, &table.clone(), commit));
        Ok(Ok(Done::Commit(Outcome::Saved(at))))
    }

    /// Commits a batch only if its producer is at the offset `from`, and moves that to the batch's seq.
    pub(super) fn commit_from_offset(
        &mut self,
        at: Snapshot,
        commit: Commit,
        checked: Snapshot,
        from: u64,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        let table = commit.shard.table;
        let batch = commit.batch.clone();
        if batch.seq <= from {
            let rule = "a batch's seq is the offset after it, and so must be above from_offset";
            return Ok(Err(Error::new(Code::BadRequest, rule)));
        }
        match self.offsets.offset_to_move(table, &batch.producer, &self.definitions.catalog) {
            Ok(actual) if actual == from => {}
            Ok(actual) => return Ok(Ok(Done::WrongOffset { from, actual })),
            Err(error) => return Ok(Err(error)),
        }
        let done = self.commit(at, commit, checked, records)?;
        if done == Ok(Done::Commit(Outcome::Saved(at))) {
            self.offsets.set_offset(at, table, batch.producer, batch.seq);
        }
        Ok(done)
    }

    /// Adds a batch that has been accepted to the tallies of its shard, and gives its record.
    pub(super) fn count_batch(&mut self, at: Snapshot, table: &Table, commit: Commit) -> Record {
        let Commit { shard, batch, attempt, digest, rows, zone_map, .. } = commit;
        if let Some(homes) = self.homes.get_mut(&shard.table) {
            homes.count(&self.membership.layout, Stream::of(&batch.producer, &zone_map), rows);
        }
        let status = self.shards.of_mut(shard);
        Arc::make_mut(&mut status.zone_map).include(&zone_map);
        status.key_spans.add(Span { after: at.previous(), through: at }, &zone_map.keys);
        if let Some(times) = zone_map.times {
            Arc::make_mut(&mut status.histogram).add(times, rows);
        }
        status.count(
            table,
            Entry { batch, snapshot: at, attempt, digest, rows, zone_map }.without_keys(),
        )
    }

    /// The record with this identity that counts and is not sealed. Replicas sweep sealed records at
    /// different times, so none may go by those that it still has.
    pub(super) fn find_open(
        &self,
        table: TableId,
        batch: &BatchId,
        records: &impl Records,
    ) -> Result<Option<Entry>> {
        records.find(table, batch, |partition, entry| {
            let shard = Shard { table, partition };
            self.seals.of(shard).sealed < entry.snapshot && self.counts(shard, entry)
        })
    }

    /// Whether the batch that a record is about has neither expired nor been given up.
    pub fn counts(&self, shard: Shard, entry: &Entry) -> bool {
        self.definitions
            .table(shard.table)
            .is_some_and(|table| table.counts(shard.partition, entry))
    }

    /// As much as a sender need claim to have checked, if it has looked an identity up in this state.
    /// It seldom changes, so that it costs next to nothing on the wire.
    pub fn enough_checked(&self, table: TableId) -> Snapshot {
        self.seals.next_horizon(table).max(self.last_loss(table))
    }

    pub(super) fn claim_home(
        &mut self,
        table: TableId,
        stream: Stream,
        seq: u64,
        rows: u32,
    ) -> Result<Option<PartitionId>> {
        self.definitions.catalog.tables.get(&table).ok_or_else(|| dropped(table))?;
        let homes = self.homes.entry(table).or_default();
        homes.claim(&self.membership.layout, stream, rows);
        Ok(homes.find(stream, seq))
    }
}
