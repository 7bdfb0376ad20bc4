//! Which batches a read is about, and what the zone maps of segments and units say to that.

use std::{collections::BTreeSet, ops::RangeBounds, sync::Arc};

use tallyfold_model::{
    Generation, KeySet, LostBatches, RetentionWatermark, Snapshot, Span, TimeSpan, Watermarks,
    ZoneMap,
};

use crate::{
    batch::{Batch, BatchRange, Listed, Position},
    key::KeyColumns,
    removed::{Filter, Removed},
    segment::{SegmentMetadata, Unit},
    shard_state::is_given_up,
    superseded::{Change, Changed, Needs, Sign, Superseded},
};

pub struct Selection {
    /// Exactly the batches of these snapshots count, apart from those below `watermark`.
    pub span: Span,
    /// The account's watermark when the read was planned. If that has risen since, the read fails.
    pub watermark: RetentionWatermark,
    /// The same with its floors, once the batches have been found.
    pub watermarks: Watermarks,
    /// Batches with none of these times, or with none of these keys, may be left out.
    pub times: Option<TimeSpan>,
    pub keys: KeySet,
    /// So may those with none of these periods, which are in order.
    pub periods: Option<Vec<TimeSpan>>,
    /// The batches that are damaged in their segments, and are read from the log instead.
    pub repaired: BTreeSet<Position>,
    /// The batches that do not count, even if a segment has them.
    pub losses: Vec<Arc<LostBatches>>,
    /// The shard's last loss when those were taken, which may be a correction.
    pub last_loss: Option<Snapshot>,
    /// The removals through this snapshot apply, or else none do.
    pub as_of: Option<Snapshot>,
    /// So do the later ones through this snapshot, whose rows may be gone. The asker wants none of those.
    pub erased: Snapshot,
    pub removed: Removed,
    /// If given, the rows are left out whose time in this column is below their watermark.
    pub expiry_column: Option<usize>,
    /// If given, the rows that are superseded at `as_of` are left out.
    pub key: Option<Arc<KeyColumns>>,
    pub delta: Option<Delta>,
    pub listed: Option<Listed>,
    /// If given, only these batches count.
    pub range: Option<BatchRange>,
    /// If given, only the batches below this watermark count, or with `false` only the others.
    pub expiring: Option<(RetentionWatermark, bool)>,
}

/// Narrows a read to the rows that do not count at another snapshot.
pub struct Delta {
    pub not_at: Snapshot,
    /// The removals that apply there, and not to the read.
    pub removed: Removed,
    /// The wanted rows that were superseded or revived between the two.
    pub changed: Changed,
}

/// Which of the rows that count a read wants of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    None,
    All,
    /// Those that do not count at the other snapshot of its [`Delta`], although the batch does.
    Changed,
}

impl Delta {
    pub fn new(not_at: Snapshot) -> Self {
        Self { not_at, removed: Removed::default(), changed: Changed::NONE }
    }

    /// Whether some batches may have rows for it, other than those that were superseded or revived.
    pub fn may_affect(&self, span: Span, ZoneMap { times, keys }: &ZoneMap) -> bool {
        let first = Snapshot(span.after.0 + 1);
        self.not_at < span.through
            || self.removed.may_have_whole(span)
            || self.removed.filters.iter().any(|filter| filter.touches(first, *times, keys))
    }
}

impl Selection {
    /// Whether it begins with the shard's first batch, and is no delta.
    pub fn is_of_all_history(&self) -> bool {
        self.span.after == Snapshot::EMPTY && self.delta.is_none()
    }

    pub fn everything(span: Span, watermark: RetentionWatermark) -> Self {
        Self {
            span,
            watermark,
            watermarks: watermark.into(),
            times: None,
            keys: KeySet::Any,
            periods: None,
            repaired: BTreeSet::new(),
            losses: Vec::new(),
            last_loss: None,
            as_of: None,
            erased: Snapshot::EMPTY,
            expiry_column: None,
            removed: Removed::default(),
            key: None,
            delta: None,
            listed: None,
            range: None,
            expiring: None,
        }
    }

    /// What it asks of the superseded list.
    pub fn needs(&self) -> Needs {
        let as_of = self.as_of.unwrap_or_default();
        let other = self.delta.as_ref().map_or(as_of, |delta| delta.not_at);
        let generation = Generation { watermark: self.watermark, last_loss: self.last_loss };
        // The list is right about earlier snapshots too, for the keys that had no erased row then.
        Needs { first: as_of.min(other).max(self.erased), last: as_of.max(other), generation }
    }

    /// Takes in a delta whose removals are known, and asks the list for the rest. It fails if that cannot tell.
    pub fn narrow_to(&mut self, delta: Delta, list: &Superseded) -> Option<()> {
        let older = Span::through(delta.not_at);
        let sign = if self.as_of < Some(delta.not_at) { Sign::Ceased } else { Sign::Began };
        self.delta = Some(delta);
        let (needs, delta) = (self.needs(), self.delta.as_ref()?);
        // A shard that has only just been made has no list yet, and no batch for one to speak of.
        let changed = match self.key.as_ref().filter(|_| !self.span.is_empty()) {
            None => Changed::NONE,
            Some(key) => {
                let is_wanted = |change: &Change| {
                    change.sign == sign
                        && self.span.contains(change.batch.0)
                        && older.contains(change.batch.0)
                        && (key.time.is_none() || self.watermark.0 <= change.times.last)
                        && self.touches(Some(change.times), &change.keys)
                };
                list.changed(needs, is_wanted, |batch| delta.removed.has_whole_at(batch))?
            }
        };
        let batches = changed.within(older).filter(|_| delta.removed.is_empty());
        self.listed = batches.map(|batches| Listed { span: older, batches: batches.collect() });
        self.delta.as_mut()?.changed = changed;
        Some(())
    }

    /// The deletions that bear on it.
    pub fn filters(&self) -> impl Iterator<Item = &Arc<Filter>> {
        self.removed
            .filters
            .iter()
            .chain(self.delta.iter().flat_map(|delta| &delta.removed.filters))
    }

    /// What it wants of a batch, if that counts.
    pub fn role_of(&self, batch: &Batch) -> Role {
        let Some(Delta { not_at, removed, changed }) = &self.delta else { return Role::All };
        if *not_at < batch.id.snapshot || removed.has_whole(batch) {
            Role::All
        } else if changed.must_open(batch.id.position()) || removed.may_take_from(batch) {
            Role::Changed
        } else {
            Role::None
        }
    }

    /// Whether an erasure through this snapshot may take rows that the read needs.
    pub fn is_overtaken_by(&self, erasing: Snapshot) -> bool {
        self.as_of.is_some() && self.needs().first < erasing
    }

    fn touches(&self, times: Option<TimeSpan>, keys: &KeySet) -> bool {
        let in_time = |wanted: TimeSpan| times.is_some_and(|times| times.overlaps(wanted));
        let has_one = |periods: &Vec<TimeSpan>| {
            let next =
                |times: TimeSpan| periods.get(periods.partition_point(|it| it.last < times.first));
            times.is_some_and(|times| next(times).is_some_and(|next| next.first <= times.last))
        };
        self.times.is_none_or(in_time)
            && self.periods.as_ref().is_none_or(has_one)
            && self.keys.overlaps(keys)
    }

    pub fn takes(&self, batch: &Batch) -> bool {
        self.counts(batch) && self.touches(batch.times, &batch.keys)
    }

    /// A batch of the log with the zone map of its rows, unless that shows that none is wanted.
    pub fn narrowed(&self, batch: &Batch, rows: &ZoneMap) -> Option<Batch> {
        self.touches_zone_map(rows).then(|| batch.clone().with_zone_map(rows.clone()))
    }

    /// Whether it would take a batch that had the wanted times and keys.
    pub fn counts(&self, batch: &Batch) -> bool {
        self.span.contains(batch.id.snapshot)
            && self.listed.as_ref().is_none_or(|listed| listed.leaves(batch.id.position()))
            && !batch.has_expired(&self.watermarks)
            && self.range.is_none_or(|range| range.contains(&batch.id.position()))
            && self.expiring.is_none_or(|(next, expire)| next.is_above(batch.times) == expire)
            && !is_given_up(&self.losses, batch)
            && !self.removed.has_whole(batch)
            && self.role_of(batch) != Role::None
    }

    /// Whether a batch is to be read from its segment.
    pub fn takes_stored(&self, batch: &Batch) -> bool {
        self.takes(batch) && !self.repaired.contains(&batch.id.position())
    }

    pub fn touches_segment(&self, metadata: &SegmentMetadata) -> bool {
        self.span.after < metadata.last_snapshot
            && self.removed.truncated <= metadata.last_snapshot
            && self.touches_zone_map(&metadata.zone_map)
            && self.listed.as_ref().is_none_or(|it| {
                !it.covers(metadata.span) || it.within(metadata.span).next().is_some()
            })
            && self.delta.as_ref().is_none_or(|delta| {
                let span = Span { through: metadata.last_snapshot, ..metadata.span };
                delta.may_affect(span, &metadata.zone_map)
                    || delta.changed.within(span).is_none_or(|mut it| it.next().is_some())
            })
    }

    pub fn touches_unit(&self, unit: &Unit) -> bool {
        let (first, last): (Snapshot, Snapshot) = unit.snapshots;
        self.span.after < last
            && first <= self.span.through
            && self.touches_zone_map(&unit.zone_map)
    }

    /// Whether all the batches of a unit are seen to count, without a look at each.
    pub fn covers_unit(&self, unit: &Unit) -> bool {
        let span = unit.span();
        self.span.contains(unit.snapshots.0)
            && self.span.contains(unit.snapshots.1)
            && unit
                .zone_map
                .times
                .is_none_or(|times| self.watermarks.of(unit.snapshots.0).0 <= times.first)
            && self.repaired.is_empty()
            && self.expiring.is_none()
            && self.range.is_none()
            && self.listed.as_ref().is_none_or(|listed| !listed.span.overlaps(span))
            && !self.losses.iter().any(|loss| loss.touches(span))
            && !self.removed.may_have_whole(span)
    }

    fn touches_zone_map(&self, zone_map: &ZoneMap) -> bool {
        self.touches(zone_map.times, &zone_map.keys)
            && self
                .expiring
                .zip(zone_map.times)
                .is_none_or(|((next, expire), times)| !expire || times.first < next.0)
    }
}
