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

use std::{cell::LazyCell, collections::BTreeSet, sync::Arc, time::Duration};

use tallyfold_model::{
    Alteration, Code, Deletion, Error, KeySet, Loss, Predicate, Result, RetentionWatermark, Shard,
    Snapshot, Span, Table, TableId, TimeSpan, Version, ZoneMap,
};

use super::State;
use crate::rules::{
    claims::KeySearch,
    command::{LossTtlBuckets, Split},
    expiries::Expiries,
    future_rows::FutureRows,
    tallies::{ShardStatus, Tally, TtlBuckets},
};

impl State {
    /// Where a table's limit belongs at the time `now`, if its retention has a step to take. That is
    /// where it is already, if the table has been given rows below it.
    pub fn raised_limit(&self, table: &Table, now: i64) -> Option<RetentionWatermark> {
        let mut limit = RetentionWatermark::at(now, table.spec.retention?).max(table.limit);
        let has_late_rows = || {
            self.is_extended()
                && table.watermark < table.limit
                && self.shards_cut_by(table, table.limit).next().is_some()
        };
        while limit > table.limit || limit == table.limit && has_late_rows() {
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

    /// The shards that may lose single rows, rather than whole batches, if a table's limit is this one.
    fn shards_cut_by(
        &self,
        table: &Table,
        limit: RetentionWatermark,
    ) -> impl Iterator<Item = &ShardStatus> {
        let may_be_cut = table.spec.expires_by_row()
            && self.expiries(table.id).is_none_or(|expiries| {
                match table.state_source() {
                    // A view's watermark stays as low as it can, since it also hides the states that are yet to be made.
                    Some(_) => expiries.are_cut_by(limit),
                    // A shard's zone map still spans the rows that have expired.
                    None => expiries.oldest_time().is_some_and(|it| it < limit.0),
                }
            });
        let has_old_rows = move |it: &&ShardStatus| {
            may_be_cut && it.zone_map.times.is_some_and(|it| it.first < limit.0)
        };
        self.shards.in_table(table.id).filter(has_old_rows)
    }

    /// `None` before version 11, and for a table that has never had a row with a time.
    pub(crate) fn expiries(&self, table: TableId) -> Option<&Expiries> {
        self.extension.expiries.get(&table)
    }

    /// Notes the times of a batch that counts from now on.
    pub(super) fn note_times(&mut self, at: Snapshot, table: &Table, times: Option<TimeSpan>) {
        if let Some(span) = times.filter(|_| self.is_extended()) {
            let ttl_bucket = table.last_watermark_of(at, times);
            self.extension.expiries.entry(table.id).or_default().note(at, ttl_bucket, span);
        }
    }

    /// Zone maps of the rows within some times that a span's batches had at its end, and that have expired since.
    pub fn expired(
        &self,
        table: TableId,
        span: Span,
        times: TimeSpan,
    ) -> impl Iterator<Item = ZoneMap> {
        // Every expiry of batches is a discard, so a query of a later snapshot need not look at each shard.
        let statuses = (span.through < self.last_discard).then(|| self.shards.in_table(table));
        let batches = statuses.into_iter().flatten().filter_map(move |status| status.lost(span));
        let rows = (span.through < self.ownership.rows_expired_at(table)).then(|| ZoneMap {
            times: self.definitions.table(table).map(|it| it.highest_watermark().times_below()),
            keys: KeySet::Any,
        });
        let taken = LazyCell::new(move || match self.expiries(table) {
            Some(expiries) => {
                expiries.since(span.through).filter(|it| it.overlaps(times)).reduce(TimeSpan::hull)
            }
            None => Some(TimeSpan::ALL),
        });
        batches.chain(rows).filter_map(move |ZoneMap { times: below, keys }| {
            let lost = below?.intersection((*taken)?);
            lost.overlaps(times).then_some(ZoneMap { times: Some(lost), keys })
        })
    }

    /// Raises a table's limit to where it belongs at the time `now`, and its watermark past the
    /// batches below that.
    pub(super) fn expire(&mut self, at: Snapshot, id: TableId, now: i64) {
        // The batches of an alteration's own snapshot are tallied by the steps from before it.
        let table =
            self.definitions.catalog.tables.get(&id).filter(|it| it.history.last_altered() < at);
        let Some(table) = table else { return };
        let Some(limit) = self.raised_limit(table, now) else { return };
        let mut watermark = self.watermark_past_batches(table, limit);
        for partition in Vec::from_iter(self.shards_cut_by(table, limit).map(|it| it.partition)) {
            // It stays as low as it can, since no longer retention can take rows below it.
            if self.expiries(id).is_none_or(|it| it.have_rows_between(watermark, limit)) {
                watermark = limit;
            }
            self.ownership.0.entry(id).or_default().rows_expired_at = at;
            let shard = Shard { table: id, partition };
            self.ownership.call_search(table, KeySearch { shard, due: at, erasure: None });
        }
        self.definitions.pass_losses_on(at, id, watermark);
        self.expire_below(at, id, watermark, limit);
        self.trim_expired_rows(at, id);
    }

    /// Notes the [rows from the future](FutureRows) that a table was given before it had a retention.
    pub(super) fn find_future_rows(&mut self, id: TableId) {
        let spec = self.definitions.table(id).map(|table| &table.spec);
        let is_trimmed = spec.is_some_and(|it| it.retention.is_some() && it.expires_by_row());
        let Some(clock) = self.time.clock.as_ref().filter(|_| is_trimmed) else { return };
        let now = clock.latest_micros();
        for status in self.shards.in_table(id) {
            if let Some(times) = status.zone_map.times.filter(|&it| FutureRows::are_among(it, now))
            {
                let known = Arc::make_mut(self.future_rows.entry(id).or_default());
                known.note_untrimmed(status.partition, times, now);
            }
        }
    }

    /// Has the expired rows erased whose batches are kept by [rows from the future](FutureRows).
    fn trim_expired_rows(&mut self, at: Snapshot, id: TableId) {
        let table = &self.definitions.catalog.tables[&id];
        let is_trimming = |it: &Arc<Deletion>| it.predicate.as_ref().is_some_and(|it| it.is_expiry);
        let must_wait = self.removals.of(id).is_some_and(|removals| {
            removals.deletions.iter().any(is_trimming) || !self.has_capacity_for(id, 2)
        });
        if let Some(retention) = table.spec.retention.filter(|_| table.spec.expires_by_row())
            && let Some(rows) = self.future_rows.get_mut(&id).filter(|_| !must_wait)
            && let Some(expired) = Arc::make_mut(rows).take_due(table.watermark, retention)
        {
            self.add_deletion(at, id, Some((expired, at.previous())));
        }
    }

    /// Whether a table's files may have rows that have expired.
    pub fn has_untrimmed_rows(&self, id: TableId) -> bool {
        self.expiries(id).is_some_and(|it| it.trimmed < self.definitions.watermark(id))
    }

    /// Has those rows erased. Any round of erasure takes the batches that have expired whole, so for those it
    /// is enough to record a deletion that matches nothing.
    pub(super) fn trim_all_expired(&mut self, at: Snapshot, id: TableId) -> Result<()> {
        let Some(table) = self.definitions.table(id).filter(|_| self.has_untrimmed_rows(id)) else {
            return Ok(());
        };
        let (watermark, expiries) =
            (table.watermark, self.extension.expiries.entry(id).or_default());
        let is_old = |it: &&ShardStatus| it.zone_map.times.is_some_and(|it| it.first < watermark.0);
        let expired = if table.spec.expires_by_row() && expiries.are_cut_by(watermark) {
            let partitions = self.shards.in_table(id).filter(is_old).map(|it| it.partition);
            Predicate::expired(watermark, partitions.collect())
        } else {
            Predicate::expired(RetentionWatermark::NONE, BTreeSet::new())
        };
        // A deletion spares the batches of its own snapshot, and those of a keyed table have no expired rows.
        if self.shards.last_in(id) < at || table.is_keyed() {
            expiries.trimmed = watermark;
        }
        self.delete(at, id, Some((expired, at.previous())))
    }

    /// Gives a table, which must exist, a limit and a watermark that cut none of its TTL buckets.
    pub fn expire_below(
        &mut self,
        at: Snapshot,
        id: TableId,
        watermark: RetentionWatermark,
        limit: RetentionWatermark,
    ) {
        let mut table = Table::clone(&self.definitions.catalog.tables[&id]);
        if table.watermark < watermark {
            table.last_rise = at;
            self.note_change(at);
            if let Some(expiries) = self.extension.expiries.get_mut(&id) {
                let heeds_truncations = self.membership.version.has(Version::V12);
                expiries.rise(at, &table, watermark, |saved| {
                    self.removals.truncation_after(id, saved).filter(|_| heeds_truncations)
                });
            }
        }
        let table = Arc::new(Table { watermark, limit, ..table });
        self.definitions.catalog_mut(at).tables.insert(id, table);
        let statuses = self.shards.0.get_mut(&id).into_iter().chain(self.retracted.0.get_mut(&id));
        for status in statuses.flat_map(|statuses| Arc::make_mut(statuses).values_mut()) {
            if status.expire(at, watermark) {
                self.last_discard = at;
            }
        }
    }

    /// Does nothing unless all that has happened to the TTL buckets since they were counted is that
    /// batches have joined them. Losses go by TTL buckets too, so a new one counts as a change.
    pub(super) fn split(
        &mut self,
        at: Snapshot,
        split: Split,
        losses: LossTtlBuckets,
        mut removed: LossTtlBuckets,
    ) {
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
            || !shards.iter().all(|(shard, wide, _)| is_unchanged(self.shards.of(*shard), wide))
            || !retracted
                .iter()
                .all(|(shard, wide, _)| is_unchanged(self.retracted.of(*shard), wide))
        {
            return;
        }
        self.last_split = at;
        for (nth, ttl_buckets) in losses {
            let table = self.definitions.catalog_mut(at).tables.get_mut(&table).map(Arc::make_mut);
            if let Some(Loss::Batches(loss)) = table.and_then(|table| table.losses.get_mut(nth)) {
                let loss = Arc::make_mut(loss);
                loss.ttl_buckets = ttl_buckets;
                if let Some(removed) = removed.remove(&nth) {
                    loss.removed = removed;
                }
            }
        }
        for (shard, wide, narrow) in shards {
            self.shards.of_mut(shard).split(wide, narrow);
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
        // No shard of a restored table counts the batches that were lost before its backup.
        let inherited =
            table.losses.iter().filter(|_| self.is_extended()).filter_map(|loss| match loss {
                Loss::Inherited { rows: Some(lost), .. } => {
                    lost.until.range(..limit).next_back().map(|(end, _)| end.0)
                }
                _ => None,
            });
        let inherited = inherited.filter(|&end| table.watermark.0 <= end);
        let newest = due.map(|(_, ttl_bucket)| ttl_bucket.newest_time).chain(inherited).max();
        let newest = newest.zip(table.spec.retention);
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
        // The table's own expiry may have passed it, and knows only the batches that the table has had.
        if self.is_extended() {
            self.used_identities(table.id).note_unknown(watermark);
        }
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
        self.definitions.catalog_mut(at).tables.insert(table.id, Arc::new(table));
        Ok(())
    }
}
