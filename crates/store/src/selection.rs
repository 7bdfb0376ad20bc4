//! Which batches a read is about, and what the zone maps of segments and units say to that.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{KeySet, LostBatches, RetentionWatermark, Snapshot, Span, TimeSpan, ZoneMap};

use crate::{
    batch::{Batch, Position},
    removed::Removed,
    segment::{SegmentMetadata, Unit},
    shard_state::is_given_up,
};

pub struct Selection {
    /// Exactly the batches of these snapshots count, apart from those below `watermark`.
    pub span: Span,
    /// The account's watermark when the read was planned. If that has risen since, the read fails.
    pub watermark: RetentionWatermark,
    /// Batches with none of these times, or with none of these keys, may be left out.
    pub times: Option<TimeSpan>,
    pub keys: KeySet,
    /// The batches that are damaged in their segments, and are read from the log instead.
    pub repaired: BTreeSet<Position>,
    /// The batches that do not count, even if a segment has them.
    pub losses: Vec<Arc<LostBatches>>,
    /// The shard's last loss when those were taken, which may be a correction.
    pub last_loss: Option<Snapshot>,
    /// The removals through this snapshot apply, or else none do.
    pub as_of: Option<Snapshot>,
    pub removed: Removed,
}

impl Selection {
    pub fn everything(span: Span, watermark: RetentionWatermark) -> Self {
        Self {
            span,
            watermark,
            times: None,
            keys: KeySet::Any,
            repaired: BTreeSet::new(),
            losses: Vec::new(),
            last_loss: None,
            as_of: None,
            removed: Removed::default(),
        }
    }

    /// Whether an erasure through this snapshot may take rows that the read needs.
    pub fn is_overtaken_by(&self, erasing: Snapshot) -> bool {
        self.as_of.is_some_and(|as_of| as_of < erasing)
    }

    fn touches(&self, times: Option<TimeSpan>, keys: &KeySet) -> bool {
        let in_time = |wanted: TimeSpan| times.is_some_and(|times| times.overlaps(wanted));
        self.times.is_none_or(in_time) && self.keys.overlaps(keys)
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
            && !self.watermark.is_above(batch.times)
            && !is_given_up(&self.losses, batch)
            && !self.removed.has_whole(batch)
    }

    /// Whether a batch is to be read from its segment.
    pub fn takes_stored(&self, batch: &Batch) -> bool {
        self.takes(batch) && !self.repaired.contains(&batch.id.position())
    }

    pub fn touches_segment(&self, metadata: &SegmentMetadata) -> bool {
        self.span.after < metadata.last_snapshot
            && self.removed.truncated <= metadata.last_snapshot
            && self.touches_zone_map(&metadata.zone_map)
    }

    pub fn touches_unit(&self, unit: &Unit) -> bool {
        let (first, last): (Snapshot, Snapshot) = unit.snapshots;
        self.span.after < last
            && first <= self.span.through
            && self.touches_zone_map(&unit.zone_map)
    }

    /// Whether all the batches of a unit are seen to count, without a look at each.
    pub fn covers_unit(&self, unit: &Unit) -> bool {
        let after = Snapshot(unit.snapshots.0.0.saturating_sub(1));
        let span = Span { after, through: unit.snapshots.1 };
        self.span.contains(unit.snapshots.0)
            && self.span.contains(unit.snapshots.1)
            && unit.zone_map.times.is_none_or(|times| self.watermark.0 <= times.first)
            && self.repaired.is_empty()
            && !self.losses.iter().any(|loss| loss.touches(span))
            && !self.removed.may_have_whole(span)
    }

    fn touches_zone_map(&self, zone_map: &ZoneMap) -> bool {
        self.touches(zone_map.times, &zone_map.keys)
    }
}
