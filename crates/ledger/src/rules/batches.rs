//! Whether a batch counts.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Attempt, BatchId, Digest, Entry, PartitionId, Result, Shard, Snapshot, Span, Table, TableId,
    TimeSpan, ZoneMap,
};

use super::{
    Done, KeySpans, Record, Recorded, Records, State, Stream, catalog::dropped, expiry::Ages,
    histogram::TimeHistogram, too_old,
};

/// A request that a batch count, made once enough replicas have it on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Where the copies are.
    pub shard: Shard,
    /// The partition's own `epoch` when its replicas were chosen. For a single batch, it is the
    /// snapshot of the table's last `ALTER` before the batch was read, if that is later.
    pub epoch: Snapshot,
    /// The batch's identity.
    pub batch: BatchId,
    /// The name of the copies.
    pub attempt: Attempt,
    /// The hash of its rows.
    pub digest: Digest,
    /// How many rows it has.
    pub rows: u32,
    /// What they span.
    pub zone_map: ZoneMap,
}

/// Something more that a commit requires and does, in the same snapshot as its batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clause {
    /// The producer must be at this [offset](super::Offset), and moves on to the batch's seq.
    FromOffset(u64),
    /// This other batch of the table still counts. It is retracted in the same snapshot.
    Replaces(BatchId),
}

/// The ledger's verdict on a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// This attempt counts, from this snapshot on.
    Saved(Snapshot),
    /// Another attempt with the same rows counts, from this snapshot on.
    Duplicate(Snapshot),
    /// The identity is taken by other rows.
    Conflict,
    /// The partition's replicas have changed since the copies were written, or the table has.
    Stale,
    /// The attempt was given up for dead, and its copies may be gone.
    Fenced,
}

/// What one table has in one partition, as of some snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The partition.
    pub partition: PartitionId,
    /// No commit, loss, removal or `ALTER` came after this snapshot. It is usually that of the last one.
    pub changed: Snapshot,
    /// How many batches it has, not counting those that have expired or been given up. Removed
    /// ones are counted, as they are on its workers.
    pub batches: u64,
    /// How many rows.
    pub rows: u64,
    /// What they span. It may take in later batches too, and expired ones.
    pub zone_map: Arc<ZoneMap>,
    /// When its batches expire.
    pub ages: Arc<Ages>,
    /// Which of its batches may have each `cluster_by` value.
    pub key_spans: KeySpans,
    /// Of the batches that this node has applied since it started.
    #[serde(skip)]
    pub(crate) histogram: Arc<TimeHistogram>,
}

impl ShardStatus {
    /// Adds a batch or a tombstone to the tallies, and gives its record.
    pub(super) fn count<E: Recorded>(&mut self, table: &Table, entry: E) -> Record<E> {
        self.changed = entry.snapshot();
        self.batches += 1;
        self.rows += u64::from(entry.rows());
        // The watermark may have stopped between two steps, in front of a TTL bucket that was split off.
        let outlasts = table.last_watermark_of(entry.snapshot(), entry.times());
        self.enrol(outlasts.max(table.watermark), &entry);
        let expired = self.ages.expired;
        Record { entry, batches: self.batches + expired.batches, rows: self.rows + expired.rows }
    }

    /// About how many of its rows lie within some times.
    pub fn rows_during(&self, times: TimeSpan) -> f64 {
        let Some(all) = self.zone_map.times.filter(|all| all.overlaps(times)) else { return 0.0 };
        let length = |times: TimeSpan| times.last as f64 - times.first as f64 + 1.0;
        let known = self.histogram.rows();
        let unknown = self.rows.saturating_sub(known) as f64;
        // At an earlier snapshot the histogram has later batches too.
        let share_counted = (self.rows as f64 / known.max(1) as f64).min(1.0);
        self.histogram.rows_during(times) as f64 * share_counted
            + unknown * length(times.intersection(all)) / length(all)
    }
}

impl Commit {
    /// The verdict on this commit, given the batch that has its identity.
    pub(crate) fn verdict_beside(&self, saved: &Entry) -> Outcome {
        if !saved.digest.is_replayed_by(self.digest) {
            Outcome::Conflict
        } else if saved.attempt == self.attempt {
            Outcome::Saved(saved.snapshot)
        } else {
            Outcome::Duplicate(saved.snapshot)
        }
    }
}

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
        let Some(table) = self.catalog.tables.get(&shard.table).filter(|it| it.is_visible()) else {
            return Ok(Err(dropped(shard.table)));
        };
        // Identity comes first: a retry must hear that it was saved, even if it is fenced by now.
        let refusal = match self.find_open(shard.table, &commit.batch, records)? {
            Some(saved) => Some(commit.verdict_beside(&saved)),
            None if checked < self.horizon(shard.table).max(self.last_loss(shard.table)) => {
                return Ok(Ok(Done::CheckAgain));
            }
            None if table.limit.is_above(commit.zone_map.times) => return Ok(Err(too_old(table))),
            None if !self.fences.admits(commit.attempt) => Some(Outcome::Fenced),
            None => {
                let partition = self.layout.partitions.get(&shard.partition);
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

    /// Adds a batch that has been accepted to the tallies of its shard, and gives its record.
    pub(super) fn count_batch(&mut self, at: Snapshot, table: &Table, commit: Commit) -> Record {
        let Commit { shard, batch, attempt, digest, rows, zone_map, .. } = commit;
        if let Some(homes) = self.homes.get_mut(&shard.table) {
            homes.count(&self.layout, Stream::of(&batch.producer, &zone_map), rows);
        }
        let status = self.status_mut(shard);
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
            self.seals(shard).sealed < entry.snapshot && self.counts(shard, entry)
        })
    }

    /// A table, unless it has been dropped.
    pub fn table(&self, id: TableId) -> Option<&Arc<Table>> {
        self.catalog.tables.get(&id)
    }

    /// Whether the batch that a record is about has neither expired nor been given up.
    pub fn counts(&self, shard: Shard, entry: &Entry) -> bool {
        self.table(shard.table).is_some_and(|table| table.counts(shard.partition, entry))
    }

    pub(super) fn status_mut(&mut self, Shard { table, partition }: Shard) -> &mut ShardStatus {
        let statuses = Arc::make_mut(self.shards.entry(table).or_default());
        statuses
            .entry(partition)
            .or_insert_with(|| ShardStatus { partition, ..ShardStatus::default() })
    }

    /// The shards of one partition that have a commit after a snapshot.
    pub fn changed_shards(
        &self,
        partition: PartitionId,
        after: Snapshot,
    ) -> impl Iterator<Item = Shard> {
        self.shards.iter().filter_map(move |(&table, statuses)| {
            (statuses.get(&partition)?.changed > after).then_some(Shard { table, partition })
        })
    }

    /// The newest status of a shard that has ever held anything. It counts given-up batches too.
    pub fn status(&self, shard: Shard) -> Option<&ShardStatus> {
        self.shards.get(&shard.table)?.get(&shard.partition)
    }

    /// The newest status of each of a table's shards that has ever held anything.
    pub fn statuses(&self, table: TableId) -> Result<impl Iterator<Item = &ShardStatus>> {
        self.table(table).ok_or_else(|| dropped(table))?;
        Ok(self.shards.get(&table).into_iter().flat_map(|statuses| statuses.values()))
    }
}
