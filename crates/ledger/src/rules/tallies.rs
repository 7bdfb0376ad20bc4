//! What each shard holds, tallied so that no rule has to read its records.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    KeySet, PartitionId, RetentionWatermark, Shard, Snapshot, Span, Table, TableId, TimeSpan,
    ZoneMap,
};

use super::{
    histogram::TimeHistogram,
    keys::KeySpans,
    records::{Record, Recorded},
};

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

/// Some batches of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub batches: u64,
    pub rows: u64,
    /// The snapshots of their first commit and of their last.
    pub first: Snapshot,
    pub last: Snapshot,
    pub(super) newest_time: i64,
}

/// By the highest watermark that all their batches outlast.
pub type TtlBuckets = BTreeMap<RetentionWatermark, Tally>;

impl Tally {
    pub fn of_batch(snapshot: Snapshot, rows: u32, time: i64) -> Self {
        Self { batches: 1, rows: rows.into(), first: snapshot, last: snapshot, newest_time: time }
    }

    pub fn add(&mut self, other: Self) {
        *self = match self.batches {
            0 => other,
            _ => Self {
                batches: self.batches + other.batches,
                rows: self.rows + other.rows,
                first: self.first.min(other.first),
                last: self.last.max(other.last),
                newest_time: self.newest_time.max(other.newest_time),
            },
        };
    }
}

/// When a shard's batches will expire, and which have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages {
    /// Each tick changes one of thousands, while readers keep the others.
    pub(super) ttl_buckets: RedBlackTreeMapSync<RetentionWatermark, Tally>,
    pub expired: Tally,
    /// The snapshot at which a batch last expired.
    pub last_expiry: Snapshot,
}

impl Ages {
    /// Changes a TTL bucket, which is there only while it has batches.
    fn amend(&mut self, outlasts: RetentionWatermark, amend: impl FnOnce(&mut Tally)) {
        let mut tally = self.ttl_buckets.get(&outlasts).copied().unwrap_or_default();
        amend(&mut tally);
        match tally.batches {
            0 => drop(self.ttl_buckets.remove_mut(&outlasts)),
            _ => self.ttl_buckets.insert_mut(outlasts, tally),
        }
    }
}

impl ShardStatus {
    /// Adds a batch to the TTL bucket with which it will expire, unless it has no times.
    pub fn enrol(&mut self, outlasts: RetentionWatermark, entry: &impl Recorded) {
        let Some(times) = entry.times() else { return };
        let one = Tally::of_batch(entry.snapshot(), entry.rows(), times.last);
        Arc::make_mut(&mut self.ages).amend(outlasts, |tally| tally.add(one));
    }

    /// The first TTL bucket that no watermark can pass without passing this one, or else this one.
    pub(crate) fn ttl_bucket_around(&self, watermark: RetentionWatermark) -> RetentionWatermark {
        let earliest =
            RetentionWatermark(watermark.0.saturating_sub(RetentionWatermark::LONGEST_STEP_MICROS));
        let mut near = self.ages.ttl_buckets.range(earliest..=watermark);
        near.find(|(_, ttl_bucket)| watermark.0 <= ttl_bucket.newest_time)
            .map_or(watermark, |(&first, _)| first)
    }

    /// The highest watermark that some batch of a TTL bucket outlasts, or of one that it is
    /// [around](Self::ttl_bucket_around).
    pub(crate) fn end_of_ttl_bucket(
        &self,
        ttl_bucket: RetentionWatermark,
    ) -> Option<RetentionWatermark> {
        let end =
            RetentionWatermark(self.ages.ttl_buckets.get(&ttl_bucket)?.newest_time).max(ttl_bucket);
        self.ages
            .ttl_buckets
            .range(ttl_bucket..=end)
            .map(|(_, it)| RetentionWatermark(it.newest_time))
            .max()
    }

    /// The TTL buckets that a limit would cut, with all that overlap those. They have just the
    /// batches that outlast one of the watermarks which come with them.
    pub(crate) fn cut_by(
        &self,
        limit: RetentionWatermark,
    ) -> Option<(RangeInclusive<RetentionWatermark>, TtlBuckets)> {
        let mut ttl_buckets = self.ages.ttl_buckets.iter().peekable();
        while let Some((&first, ttl_bucket)) = ttl_buckets.next_if(|(first, _)| **first < limit) {
            let mut last = RetentionWatermark(ttl_bucket.newest_time);
            while let Some((_, next)) = ttl_buckets.next_if(|(next, _)| **next <= last) {
                last = last.max(RetentionWatermark(next.newest_time));
            }
            if limit <= last {
                let cut = self
                    .ages
                    .ttl_buckets
                    .range(first..=last)
                    .map(|(&watermark, &it)| (watermark, it));
                return Some((first..=last, cut.collect()));
            }
        }
        None
    }

    /// Its running total of batches, which counts the expired too.
    pub(crate) fn batches_ever(&self) -> u64 {
        self.batches.saturating_add(self.ages.expired.batches)
    }

    /// A zone map of the batches of a span that counted at its end and have expired since, unless
    /// there are certainly none.
    pub(crate) fn lost(&self, span: Span) -> Option<ZoneMap> {
        let Ages { expired, last_expiry, .. } = *self.ages;
        let times = Some(TimeSpan { first: i64::MIN, last: expired.newest_time });
        let keys = || match self.key_spans.has_forgotten_since(span.through) {
            true => KeySet::Any,
            false => self.zone_map.keys.clone(),
        };
        let were_there = (expired.first..last_expiry).contains(&span.through);
        (were_there && span.after < expired.last.min(span.through))
            .then(|| ZoneMap { times, keys: keys() })
    }

    /// Moves some batches from wide TTL buckets to narrow ones.
    pub(super) fn split(&mut self, wide: TtlBuckets, narrow: TtlBuckets) {
        let ages = Arc::make_mut(&mut self.ages);
        for (watermark, counted) in wide {
            ages.amend(watermark, |rest| {
                rest.batches -= counted.batches;
                rest.rows -= counted.rows;
            });
        }
        for (watermark, counted) in narrow {
            ages.amend(watermark, |tally| tally.add(counted));
        }
    }

    /// Says whether any batch has expired.
    pub(super) fn expire(&mut self, at: Snapshot, watermark: RetentionWatermark) -> bool {
        let is_due = self.ages.ttl_buckets.range(..watermark).next().is_some();
        if is_due {
            let ages = Arc::make_mut(&mut self.ages);
            for (outlasts, &ttl_bucket) in ages.ttl_buckets.clone().range(..watermark) {
                ages.ttl_buckets.remove_mut(outlasts);
                self.batches -= ttl_bucket.batches;
                self.rows -= ttl_bucket.rows;
                ages.expired.add(ttl_bucket);
            }
            ages.last_expiry = at;
            Arc::make_mut(&mut self.histogram).keep_newest(self.rows);
        }
        is_due
    }
}

/// The status of every shard's batches, or of its retracted ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tallies(pub BTreeMap<TableId, Arc<BTreeMap<PartitionId, ShardStatus>>>);

impl Tallies {
    /// The newest status of a shard that has ever had a record. It counts given-up batches too.
    pub fn of(&self, shard: Shard) -> Option<&ShardStatus> {
        self.0.get(&shard.table)?.get(&shard.partition)
    }

    pub fn in_table(&self, table: TableId) -> impl Iterator<Item = &ShardStatus> {
        self.0.get(&table).into_iter().flat_map(|statuses| statuses.values())
    }

    /// The snapshot of a table's last record, or the empty one.
    pub fn last_in(&self, table: TableId) -> Snapshot {
        self.in_table(table).map(|status| status.changed).max().unwrap_or_default()
    }

    /// The shards of one partition that have a record after a snapshot.
    pub fn changed_shards(
        &self,
        partition: PartitionId,
        after: Snapshot,
    ) -> impl Iterator<Item = Shard> {
        let shards = self.0.keys().map(move |&table| Shard { table, partition });
        shards.filter(move |&shard| self.of(shard).is_some_and(|it| after < it.changed))
    }

    /// The newest time in any batch that a table has had.
    pub fn newest_time(&self, table: TableId) -> Option<i64> {
        self.in_table(table).filter_map(|status| Some(status.zone_map.times?.last)).max()
    }

    pub(super) fn of_mut(&mut self, Shard { table, partition }: Shard) -> &mut ShardStatus {
        let statuses = Arc::make_mut(self.0.entry(table).or_default());
        statuses
            .entry(partition)
            .or_insert_with(|| ShardStatus { partition, ..ShardStatus::default() })
    }
}
