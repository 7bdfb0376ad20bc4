//! Keeps the rows of one snapshot readable while the shard's watermark rises.
//!
//! A scan that has been planned holds its files open and knows its removals, so it is whole even if its batches
//! expire before it ends. A *pin* is such a plan for all of a shard's rows, and later scans are cut out of it.
//! Expiry itself goes on as if there were none. Only the marks of superseded rows must wait, since a scan looks
//! those up as it goes. An erasure or a loss ends a pin, as it does any scan. So does the erasure of an earlier removal,
//! if that may have taken superseded rows which have expired since.

use std::sync::{Arc, Weak};

use tallyfold_model::{Result, RetentionWatermark};

use crate::{
    selection::Selection,
    shard::{LocalShard, Selected},
};

pub struct Pin {
    selection: Selection,
    selected: Selected,
    _listed: Arc<RetentionWatermark>,
}

/// The watermarks of a shard's pins.
#[derive(Default)]
pub struct PinnedWatermarks(Vec<Weak<RetentionWatermark>>);

impl PinnedWatermarks {
    pub fn lowest(&self) -> Option<RetentionWatermark> {
        self.0.iter().filter_map(|it| it.upgrade().as_deref().copied()).min()
    }
}

impl Pin {
    /// Pins what a selection has, which must not leave out any times or keys. It blocks.
    pub fn of(shard: &LocalShard, mut selection: Selection) -> Result<Self> {
        let listed = Arc::new(selection.watermark);
        let mut state = shard.folder.shard_state.lock();
        state.pinned.0.retain(|it| it.strong_count() > 0);
        state.pinned.0.push(Arc::downgrade(&listed));
        drop(state);
        let selected = shard.select(&mut selection)?;
        selected.segments.iter().for_each(|it| it.keep_open(&shard.folder.context.host));
        Ok(Self { selection, selected, _listed: listed })
    }

    /// What [`LocalShard::select`] would have done when the pin was made.
    pub fn select(&self, shard: &LocalShard, selection: &mut Selection) -> Result<Selected> {
        let pinned = &self.selection;
        let state = shard.folder.shard_state.lock();
        if selection.as_of != pinned.as_of
            || selection.delta.is_some()
            || selection.is_overtaken_by(state.removals.erasing())
            || state.generation().last_loss != pinned.last_loss
        {
            return Err(shard.folder.overtaken());
        }
        drop(state);
        // The index of the log's keys may have been made without the expired batches.
        selection.listed = None;
        selection.watermarks = pinned.watermarks.clone();
        selection.losses = pinned.losses.clone();
        selection.last_loss = pinned.last_loss;
        selection.removed = pinned.removed.clone();
        selection.repaired = pinned.repaired.clone();
        let logged = self.selected.logged.iter().chain(&self.selected.passed_over);
        let logged = logged.map(|(batch, place)| (batch, Some(place)));
        let segments =
            self.selected.segments.iter().filter(|it| it.span().overlaps(selection.span));
        Selected::among(selection, logged, segments).ok_or_else(|| shard.folder.damaged())
    }
}
