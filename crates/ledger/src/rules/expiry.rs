//! What a rising watermark takes away.
//!
//! One step may expire millions of batches, and applying the log must not stop to read them. So a
//! shard's batches are tallied as they arrive, in *TTL buckets* that will expire together, and a
//! step only subtracts tallies. The records stay where they are, unseen, until they are swept.
//!
//! A table without a retention has TTL buckets too, one for each day, since it may be given one.
//! After its retention has shrunk, a table has TTL buckets that are wider than the watermark's new
//! steps. The watermark never cuts a tally in two, so it waits in front of such a TTL bucket until
//! the leader has counted its batches again, and has it [split](Split).

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Alteration, Amount, Code, Error, KeySet, Loss, Result, RetentionWatermark, Shard, Snapshot,
    Span, Table, TableId, TimeSpan, ZoneMap,
};

use super::{Recorded, ShardStatus, State};

/// Some batches of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub batches: u64,
    pub rows: u64,
    /// The snapshots of their first commit and of their last.
    pub first: Snapshot,
    pub last: Snapshot,
    newest_time: i64,
}

/// By the highest watermark that all their batches outlast.
pub type TtlBuckets = BTreeMap<RetentionWatermark, Tally>;

/// All the TTL buckets of some of a table's losses, by their places in its list.
pub type LossTtlBuckets = BTreeMap<usize, BTreeMap<RetentionWatermark, Amount>>;

/// A request to tally some batches of a table in narrower TTL buckets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Split {
    pub table: TableId,
    /// The snapshot at which they were counted.
    pub basis: Snapshot,
    /// For some shards, the TTL buckets of their batches as they were then and as they are to be.
    pub shards: Vec<(Shard, TtlBuckets, TtlBuckets)>,
    /// The same of their retracted batches.
    pub retracted: Vec<(Shard, TtlBuckets, TtlBuckets)>,
}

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
    ttl_buckets: TtlBuckets,
    pub expired: Tally,
    /// The snapshot at which a batch last expired.
    pub last_expiry: Snapshot,
}

impl ShardStatus {
    /// Adds a batch to the TTL bucket with which it will expire, unless it has no times.
    pub fn enrol(&mut self, outlasts: RetentionWatermark, entry: &impl Recorded) {
        let Some(times) = entry.times() else { return };
        let one = Tally::of_batch(entry.snapshot(), entry.rows(), times.last);
        Arc::make_mut(&mut self.ages).ttl_buckets.entry(outlasts).or_default().add(one);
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
    fn split(&mut self, wide: TtlBuckets, narrow: TtlBuckets) {
        let ttl_buckets = &mut Arc::make_mut(&mut self.ages).ttl_buckets;
        for (watermark, counted) in wide {
            let rest = ttl_buckets.entry(watermark).or_default();
            rest.batches -= counted.batches;
            rest.rows -= counted.rows;
        }
        ttl_buckets.retain(|_, rest| rest.batches > 0);
        for (watermark, counted) in narrow {
            ttl_buckets.entry(watermark).or_default().add(counted);
        }
    }

    /// Says whether any batch has expired.
    fn expire(&mut self, at: Snapshot, watermark: RetentionWatermark) -> bool {
        let is_due = self.ages.ttl_buckets.range(..watermark).next().is_some();
        if is_due {
            let ages = Arc::make_mut(&mut self.ages);
            for (_, ttl_bucket) in ages.ttl_buckets.extract_if(..watermark, |_, _| true) {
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

impl State {
    /// Where a table's limit belongs at the time `now`, if that is above where it is.
    pub fn raised_limit(&self, table: &Table, now: i64) -> Option<RetentionWatermark> {
        let mut limit = RetentionWatermark::at(now, table.spec.retention?);
        while limit > table.limit {
            let statuses = self.statuses(table.id).ok()?.chain(self.retracted.in_table(table.id));
            let below = statuses.flat_map(|status| status.ages.ttl_buckets.range(..limit));
            let cut = below.filter(|(_, ttl_bucket)| limit.0 <= ttl_bucket.newest_time);
            match cut.map(|(&outlasts, _)| outlasts).min() {
                Some(outlasts) => limit = outlasts,
                None => return Some(limit),
            }
        }
        None
    }

    /// Raises a table's limit to where it belongs at the time `now`, and its watermark past the
    /// batches below that.
    pub(super) fn expire(&mut self, at: Snapshot, id: TableId, now: i64) {
        // The batches of an alteration's own snapshot are tallied by the steps from before it.
        let table = self.catalog.tables.get(&id).filter(|it| it.history.last_altered() < at);
        let Some(table) = table else { return };
        let Some(limit) = self.raised_limit(table, now) else { return };
        self.expire_below(at, id, self.watermark_past_batches(table, limit), limit);
    }

    /// Gives a table, which must exist, a limit and a watermark that cut none of its TTL buckets.
    pub fn expire_below(
        &mut self,
        at: Snapshot,
        id: TableId,
        watermark: RetentionWatermark,
        limit: RetentionWatermark,
    ) {
        let table = Arc::new(Table { watermark, limit, ..Table::clone(&self.catalog.tables[&id]) });
        self.catalog_mut(at).tables.insert(id, table);
        let statuses = self.shards.get_mut(&id).into_iter().chain(self.retracted.0.get_mut(&id));
        for status in statuses.flat_map(|statuses| Arc::make_mut(statuses).values_mut()) {
            if status.expire(at, watermark) {
                self.last_discard = at;
            }
        }
    }

    /// Does nothing unless all that has happened to the TTL buckets since they were counted is that
    /// batches have joined them. Losses go by TTL buckets too, so a new one counts as a change.
    pub(super) fn split(&mut self, at: Snapshot, split: Split, losses: LossTtlBuckets) {
        let Split { table, basis, shards, retracted } = split;
        let is_unchanged = |status: Option<&ShardStatus>, wide: &TtlBuckets| {
            let Some(ShardStatus { ages, .. }) = status else { return false };
            let is_there = |(watermark, then): (_, &Tally)| {
                let now = ages.ttl_buckets.get(watermark).copied().unwrap_or_default();
                then.batches <= now.batches && then.rows <= now.rows
            };
            ages.last_expiry <= basis && wide.iter().all(is_there)
        };
        if basis < self.last_split.max(self.last_loss(table))
            || !shards.iter().all(|(shard, wide, _)| is_unchanged(self.status(*shard), wide))
            || !retracted
                .iter()
                .all(|(shard, wide, _)| is_unchanged(self.retracted.of(*shard), wide))
        {
            return;
        }
        self.last_split = at;
        for (nth, ttl_buckets) in losses {
            let table = self.catalog_mut(at).tables.get_mut(&table).map(Arc::make_mut);
            if let Some(Loss::Batches(loss)) = table.and_then(|table| table.losses.get_mut(nth)) {
                Arc::make_mut(loss).ttl_buckets = ttl_buckets;
            }
        }
        for (shard, wide, narrow) in shards {
            self.status_mut(shard).split(wide, narrow);
        }
        for (shard, wide, narrow) in retracted {
            self.retracted.of_mut(shard).split(wide, narrow);
        }
    }

    /// The lowest watermark under which the same batches have expired as under `limit`.
    fn watermark_past_batches(
        &self,
        table: &Table,
        limit: RetentionWatermark,
    ) -> RetentionWatermark {
        let statuses = self.statuses(table.id).into_iter().flatten();
        let due = statuses.flat_map(|status| status.ages.ttl_buckets.range(..limit));
        let newest =
            due.map(|(_, ttl_bucket)| ttl_bucket.newest_time).max().zip(table.spec.retention);
        let past =
            newest.map(|(time, retention)| RetentionWatermark::over(time, retention).min(limit));
        table.watermark.max(past.unwrap_or(RetentionWatermark::NONE))
    }

    /// Raises a watermark without any batch expiring, or fails.
    pub(super) fn inherit_watermark(
        &mut self,
        at: Snapshot,
        mut table: Table,
        watermark: RetentionWatermark,
    ) -> Result<()> {
        if watermark <= table.watermark {
            return Ok(());
        }
        let is_at_step = table
            .spec
            .retention
            .is_some_and(|kept| RetentionWatermark::under(watermark.0, kept) == watermark);
        let is_in_the_way = |status: &ShardStatus| match is_at_step {
            true => status.ages.ttl_buckets.range(..watermark).next().is_some(),
            false => status.batches > 0,
        };
        if self.statuses(table.id)?.any(is_in_the_way) {
            let message = format!("{:?} has batches that this floor could cut", table.spec.name);
            return Err(Error::new(Code::Conflict, message));
        }
        if !is_at_step {
            // Only another retention leaves a watermark between two steps, so it is recorded as
            // left by one.
            let unchanged = Alteration::between(&table.spec, &table.spec, at, watermark);
            let alteration = Alteration { former_retention: Some(Duration::ZERO), ..unchanged };
            table.history.alterations.push(Arc::new(alteration));
        }
        table.watermark = watermark;
        table.limit = table.limit.max(watermark);
        self.catalog_mut(at).tables.insert(table.id, Arc::new(table));
        Ok(())
    }

    /// The watermark of a table; none if it has been dropped.
    pub fn watermark(&self, table: TableId) -> RetentionWatermark {
        self.table(table).map_or(RetentionWatermark::NONE, |table| table.watermark)
    }
}

/// The refusal of a batch that the limit has already passed.
pub fn too_old(table: &Table) -> Error {
    let limit = chrono::DateTime::from_timestamp_micros(table.limit.0).unwrap_or_default();
    let message = format!(
        "every row of this batch is from before {limit}, where the retention of {:?} ends",
        table.spec.name
    );
    Error::new(Code::Expired, message)
}
