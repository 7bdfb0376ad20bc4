//! Keeps expired batches away after a longer retention has lowered a table's watermark.
//!
//! The former watermark stays as a *floor* under the batches that had been saved by then, and later batches
//! may lie below it. So whether a batch has expired goes by its snapshot as well as its times.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Entry, Loss, RetentionWatermark, Snapshot, Table};

/// A former watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// The snapshot that lowered it. It still holds for the batches through this one.
    pub through: Snapshot,
    /// How far it had come.
    pub watermark: RetentionWatermark,
}

/// A table's watermark with its floors. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watermarks {
    /// The one that holds for all batches.
    pub newest: RetentionWatermark,
    floors: Arc<[Floor]>,
}

impl Watermarks {
    /// The one that holds for the batches that a snapshot has saved. No later snapshot has a higher one.
    pub fn of(&self, saved: Snapshot) -> RetentionWatermark {
        highest_over(saved, self.newest, self.floors.iter().copied())
    }

    /// Whether a batch has expired.
    pub fn have_passed(&self, entry: &Entry) -> bool {
        self.of(entry.snapshot).is_above(entry.zone_map.times)
    }

    /// The snapshot at which the watermark was last lowered.
    pub fn last_lowered(&self) -> Option<Snapshot> {
        self.floors.last().map(|floor| floor.through)
    }

    /// Whether a table has had these after some others.
    pub fn are_later_than(&self, other: &Self) -> bool {
        (self.last_lowered(), self.newest) > (other.last_lowered(), other.newest)
    }
}

impl From<RetentionWatermark> for Watermarks {
    fn from(newest: RetentionWatermark) -> Self {
        Self { newest, floors: Arc::default() }
    }
}

impl Table {
    /// Its watermark with its floors.
    pub fn watermarks(&self) -> Watermarks {
        Watermarks { newest: self.watermark, floors: self.floors().collect() }
    }

    /// See [`Watermarks::of`].
    pub fn watermark_of(&self, saved: Snapshot) -> RetentionWatermark {
        highest_over(saved, self.watermark, self.floors())
    }

    /// All that has ever expired lay below this.
    pub fn highest_watermark(&self) -> RetentionWatermark {
        self.watermark_of(Snapshot::EMPTY)
    }

    /// The watermarks that hold for some of its earlier batches and lie above its own, from the lowest up.
    pub fn higher_watermarks(&self) -> BTreeSet<RetentionWatermark> {
        let held = self.floors().map(|floor| self.watermark_of(floor.through));
        held.filter(|&it| self.watermark < it).collect()
    }

    /// Whether some floor holds for the batches of one snapshot, and not for those of a later one.
    pub fn has_floor_between(&self, earlier: Snapshot, later: Snapshot) -> bool {
        self.floors().any(|floor| (earlier..later).contains(&floor.through))
    }

    /// The snapshot of its last loss that is no floor, and so may have changed what earlier snapshots hold.
    pub fn last_loss_of_rows(&self) -> Option<Snapshot> {
        self.losses.iter().rfind(|loss| !matches!(loss, Loss::Floor(_))).map(Loss::snapshot)
    }

    /// Whether its watermark has stood still since its retention grew, or since it was restored. No other
    /// watermark lies within its retention, whatever a slow clock says.
    pub fn may_have_outgrown_its_watermark(&self) -> bool {
        let since = self.history.alterations.iter().filter(|it| it.watermark == self.watermark);
        let has_grown = since
            .filter_map(|it| it.former_retention)
            .any(|former| self.spec.retention.is_none_or(|kept| former < kept));
        self.limit == self.watermark && (has_grown || self.last_rise == Snapshot::EMPTY)
    }

    /// Makes a floor of its watermark, at the snapshot of its last alteration.
    pub fn lower_watermark(&mut self) {
        let Some(last) = self.history.alterations.last_mut().map(Arc::make_mut) else { return };
        let floor =
            Floor { through: last.snapshot, watermark: std::mem::take(&mut self.watermark) };
        last.watermark = self.watermark;
        self.losses.iter_mut().for_each(|loss| loss.write_off(floor.watermark));
        self.losses.push(Loss::Floor(floor));
    }

    fn floors(&self) -> impl Iterator<Item = Floor> {
        self.losses
            .iter()
            .filter_map(|it| if let Loss::Floor(floor) = it { Some(*floor) } else { None })
    }
}

fn highest_over(
    saved: Snapshot,
    newest: RetentionWatermark,
    floors: impl Iterator<Item = Floor>,
) -> RetentionWatermark {
    floors
        .filter(|floor| saved <= floor.through)
        .map(|floor| floor.watermark)
        .fold(newest, Ord::max)
}
