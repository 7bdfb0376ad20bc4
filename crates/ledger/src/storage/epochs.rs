//! Reading a shard's past, of which one part is in records and the other in sealed epochs.

mod recent_records;
mod statuses;

use std::collections::BTreeSet;

use tallyfold_model::{Amount, Error, KeySet, Result, Shard, Snapshot, Span, TimeSpan, ZoneMap};

use self::{
    recent_records::{RecentRecord, RecentRecords},
    statuses::{FetchedCounts, KeptStatuses},
};
use super::{Detail, EpochTimeline, View, decode, keys};
use crate::{
    ShardStatus,
    rules::{Epoch, Record, Resealing},
};

/// A shard's running totals at one of its batches. They count expired batches too.
struct Totals {
    snapshot: Snapshot,
    batches: u64,
    rows: u64,
}

/// What spares queries the index. Like that, it is shared by all views since a restart or a transfer of the state.
#[derive(Default)]
pub(super) struct InMemory {
    records: RecentRecords,
    counts: FetchedCounts,
    statuses: KeptStatuses,
}

impl View {
    /// Takes note of the records that the next view adds.
    pub(super) fn remember<'a>(&self, added: impl Iterator<Item = &'a (Shard, Record)>) {
        self.in_memory().records.extend(self, added);
        self.in_memory().statuses.clear();
    }

    fn in_memory(&self) -> &InMemory {
        &self.recalled.in_memory
    }

    /// The closed epochs that overlap a span, oldest first, unless all their batches have expired.
    pub fn epochs(&self, shard: Shard, span: Span) -> impl Iterator<Item = Result<Epoch>> + use<> {
        let watermarks = self.head.state.definitions.watermarks(shard.table);
        let span =
            Span { through: span.through.min(self.head.state.seals.of(shard).closed), ..span };
        let has_expired = move |epoch: &Epoch| epoch.is_below(watermarks.of(epoch.span.through));
        self.all_epochs(shard, span.after)
            .take_while(move |epoch| {
                !span.is_empty() && !epoch.as_ref().is_ok_and(|it| span.through <= it.span.after)
            })
            .filter(move |epoch| !epoch.as_ref().is_ok_and(&has_expired))
    }

    /// Those of [`Self::epochs`] that are sealed.
    pub fn sealed_epochs(
        &self,
        shard: Shard,
        span: Span,
    ) -> impl Iterator<Item = Result<Epoch>> + use<> {
        let sealed = self.head.state.seals.of(shard).sealed;
        self.epochs(shard, Span { through: span.through.min(sealed), ..span })
    }

    /// Those of [`Self::sealed_epochs`] that have not been given up as a whole.
    pub fn counting_epochs(&self, shard: Shard, span: Span) -> impl Iterator<Item = Result<Epoch>> {
        let table = self.head.state.definitions.table(shard.table);
        let is_gone = move |it: &Epoch| table.is_none_or(|table| it.loss(table, shard).is_some());
        self.sealed_epochs(shard, span).filter(move |epoch| !epoch.as_ref().is_ok_and(is_gone))
    }

    /// Those of some epochs whose manifests the holders must keep.
    pub fn with_manifests(
        &self,
        shard: Shard,
        epochs: impl Iterator<Item = Result<Epoch>>,
    ) -> impl Iterator<Item = Result<Epoch>> {
        let table = self.head.state.definitions.table(shard.table);
        let is_gone = move |it: &Epoch| !table.is_some_and(|t| it.needs_manifest(t, shard));
        epochs.filter(move |epoch| !epoch.as_ref().is_ok_and(is_gone))
    }

    /// The closed epochs that end after a snapshot, with the expired that have yet to be swept.
    pub fn all_epochs(
        &self,
        shard: Shard,
        after: Snapshot,
    ) -> impl Iterator<Item = Result<Epoch>> + use<> {
        let closed = self.head.state.seals.of(shard).closed;
        let key = |snapshot: Snapshot| keys::epoch(shard, Snapshot(snapshot.0 + 1));
        let pairs = (after < closed).then(|| self.index.range(key(after)..key(closed)));
        pairs.into_iter().flatten().map(|pair| decode(&pair?.1))
    }

    /// `None` if there is only an [outline](super::outlines).
    pub fn timeline(&self, shard: Shard, epoch: &Epoch) -> Result<Option<EpochTimeline>> {
        let bytes = self.index.get(&keys::timeline(shard, epoch.span.through))?;
        match bytes {
            Some(bytes) => EpochTimeline::decode(epoch, &bytes).map(Some),
            None => self.outline(shard, epoch).map(|_| None),
        }
    }

    /// The new manifest of the epoch that ends at a snapshot, if it has been given one.
    pub fn resealing(&self, shard: Shard, through: Snapshot) -> Result<Option<Resealing>> {
        self.index.get(&keys::resealing(shard, through))?.map(|bytes| decode(&bytes)).transpose()
    }

    /// The batches of an epoch that lie in a span and have not expired, unless it takes the manifest to tell.
    fn count_in(&self, shard: Shard, epoch: &Epoch, span: Span) -> Result<Option<Amount>> {
        let watermark = self.head.state.definitions.watermarks(shard.table).of(epoch.span.through);
        let is_within = span.after <= epoch.span.after && epoch.span.through <= span.through;
        if is_within && watermark <= epoch.first_expiry {
            return Ok(Some(Amount { batches: epoch.batches, rows: epoch.rows }));
        }
        Ok(match self.detail(shard, epoch)? {
            Detail::Marks(mut marks) => {
                marks.retain(|mark| span.contains(mark.snapshot) && watermark <= mark.outlasts);
                Some(marks.iter().map(|mark| Amount::of_batch(mark.rows)).sum())
            }
            Detail::Outline(all) => is_within.then(|| all.under(watermark).map(|it| it.1).sum()),
        })
    }

    /// Whether an epoch may have batches in a span that have not expired.
    pub fn may_have_batches(&self, shard: Shard, epoch: &Epoch, span: Span) -> Result<bool> {
        Ok(self.count_in(shard, epoch, span)?.is_none_or(|amount| amount.batches > 0))
    }

    /// See [`crate::Ledger::zone_maps`].
    pub fn zone_maps(&self, shard: Shard, span: Span, limit: usize) -> Result<Vec<ZoneMap>> {
        let mut zone_maps = Vec::new();
        for epoch in self.sealed_epochs(shard, span) {
            let epoch = epoch?;
            if zone_maps.len() >= limit {
                break;
            }
            if self.may_have_batches(shard, &epoch, span)? {
                zone_maps.push(ZoneMap { times: epoch.times, keys: KeySet::Any });
            }
        }
        let limit = limit - zone_maps.len();
        if let Some(recent) = self.recent_zone_maps(shard, span, limit) {
            return Ok([zone_maps, recent].concat());
        }
        for record in self.live_records(shard, span).take(limit) {
            zone_maps.push(record?.entry.zone_map);
        }
        Ok(zone_maps)
    }

    /// See [`crate::Ledger::counted_times`].
    pub fn counted_times(&self, shard: Shard, at: Snapshot) -> Result<Option<TimeSpan>> {
        let state = &self.head.state;
        let truncated = state.removals.of(shard.table).map(|it| it.last_truncation(at));
        let after = truncated.filter(|&it| it <= at).unwrap_or_default().previous();
        let (span, mut times) = (Span { after, through: at }, Vec::new());
        for epoch in self.counting_epochs(shard, span) {
            let epoch = epoch?;
            if self.may_have_batches(shard, &epoch, span)? {
                times.extend(epoch.times);
            }
        }
        let unsealed = Span { after: after.max(state.seals.of(shard).sealed), ..span };
        let retracted = self.tombstones(shard, unsealed).map(|it| Ok(it?.attempt));
        let retracted = retracted.collect::<Result<BTreeSet<_>>>()?;
        let table = state.definitions.table(shard.table);
        for record in self.live_records(shard, span) {
            let entry = record?.entry;
            let mut losses = table.iter().flat_map(|it| it.losses_in(shard.partition));
            if !retracted.contains(&entry.attempt)
                && !losses.any(|it| it.has(entry.snapshot, entry.attempt))
            {
                times.extend(entry.zone_map.times);
            }
        }
        Ok(times.into_iter().reduce(TimeSpan::hull))
    }

    /// See [`crate::Ledger::end_of_first_rows`].
    pub fn end_of_first_rows(&self, shard: Shard, span: Span, rows: u64) -> Result<Snapshot> {
        let total_rows = |at| match self.epoch_to_recall(shard, at)? {
            // Its rows are taken to have come evenly.
            Some(Epoch { span, rows, total_rows, .. }) => {
                let later = (span.through.0 - at.0) as f64 / (span.through.0 - span.after.0) as f64;
                Ok(total_rows.saturating_sub((rows as f64 * later) as u64))
            }
            None => self.last_totals(shard, at).map(|last| last.map_or(0, |it| it.rows)),
        };
        let wanted = total_rows(span.after)?.saturating_add(rows);
        if total_rows(span.through)? <= wanted {
            return Ok(span.through);
        }
        let Span { mut after, mut through } = span;
        while after.0 + 1 < through.0 {
            let middle = Snapshot(after.0.midpoint(through.0));
            if total_rows(middle)? < wanted { after = middle } else { through = middle }
        }
        Ok(through)
    }

    /// How many records a shard had at a snapshot that have not expired since, and their rows.
    pub fn amount(&self, shard: Shard, at: Snapshot) -> Result<Amount> {
        let Some(now) = self.head.state.shards.of(shard) else { return Ok(Amount::default()) };
        let ShardStatus { batches, rows, .. } = self.look_back(shard, now, at)?;
        Ok(Amount { batches, rows })
    }

    /// A shard as of a snapshot, without the batches that have expired by now.
    fn look_back(&self, shard: Shard, now: &ShardStatus, at: Snapshot) -> Result<ShardStatus> {
        if now.changed <= at {
            return Ok(now.clone());
        }
        let expired = now.ages.expired;
        let mut then = ShardStatus { batches: 0, rows: 0, ..now.clone() };
        let Some(last) = self.last_totals(shard, at)? else { return Ok(then) };
        then.changed =
            if expired.last <= at { last.snapshot.max(expired.last) } else { last.snapshot };
        if expired.last < last.snapshot {
            then.batches = last.batches - expired.batches;
            then.rows = last.rows - expired.rows;
            return Ok(then);
        }
        // The running totals take in some of the expired batches, and nothing says how many.
        let span = Span::through(at);
        for epoch in self.sealed_epochs(shard, span) {
            let Amount { batches, rows } =
                self.count_in(shard, &epoch?, span)?.ok_or_else(not_recalled)?;
            then.batches += batches;
            then.rows += rows;
        }
        for record in self.live_records(shard, span) {
            then.batches += 1;
            then.rows += u64::from(record?.entry.rows);
        }
        Ok(then)
    }

    /// The totals at the last batch through a snapshot that has not expired. They may be too high if
    /// a later batch has expired, since its epoch may not list that one.
    fn last_totals(&self, shard: Shard, at: Snapshot) -> Result<Option<Totals>> {
        if let Some(RecentRecord { snapshot, batches, rows, .. }) =
            self.last_recent_record(shard, at)
        {
            return Ok(Some(Totals { snapshot, batches, rows }));
        }
        if let Some(record) = self.live_records(shard, Span::through(at)).next_back() {
            let record = record?;
            let snapshot = record.entry.snapshot;
            return Ok(Some(Totals { snapshot, batches: record.batches, rows: record.rows }));
        }
        let watermarks = self.head.state.definitions.watermarks(shard.table);
        let through = at.min(self.head.state.seals.of(shard).sealed);
        let just_there = Span { after: Snapshot(through.0.saturating_sub(1)), through };
        let earlier = keys::epoch(shard, Snapshot::EMPTY)..keys::epoch(shard, through);
        let earlier = self.index.range(earlier).rev().map(|pair| decode::<Epoch>(&pair?.1));
        for epoch in self.sealed_epochs(shard, just_there).chain(earlier) {
            let epoch = epoch?;
            if epoch.is_below(watermarks.of(epoch.span.through)) {
                continue;
            }
            let mut batches = epoch.total_batches;
            let mut rows = epoch.total_rows;
            let marks = match self.detail(shard, &epoch)? {
                Detail::Marks(marks) => marks,
                Detail::Outline(_) if at < epoch.span.through => return Err(not_recalled()),
                Detail::Outline(_) => {
                    return Ok(Some(Totals { snapshot: epoch.span.through, batches, rows }));
                }
            };
            for mark in marks.into_iter().rev() {
                if mark.snapshot <= at && watermarks.of(mark.snapshot) <= mark.outlasts {
                    return Ok(Some(Totals { snapshot: mark.snapshot, batches, rows }));
                }
                batches -= 1;
                rows -= u64::from(mark.rows);
            }
        }
        Ok(None)
    }
}

fn not_recalled() -> Error {
    Error::unavailable(
        "the batches of so old a snapshot have not been fetched from their partition",
    )
}
