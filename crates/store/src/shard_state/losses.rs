//! Takes batches that have been given up out of the account.
//!
//! Most were lacking, and are simply struck out. But a segment may list some: those in a damaged
//! tile, or all if it comes from an old disk. So a segment that a loss touches is *doubtful* until
//! its list has been read, and is written anew if it has any. The shard answers for nothing from
//! there on meanwhile. Like the watermark, losses are not kept on disk: the ledger names them again
//! after a restart.

use std::sync::Arc;

use tallyfold_model::{Generation, Loss, LostBatches, Snapshot};

use super::ShardState;
use crate::{batch::Batch, segment_handle::Segment};

pub fn is_given_up(losses: &[Arc<LostBatches>], batch: &Batch) -> bool {
    losses.iter().any(|loss| loss.has(batch.id.snapshot, batch.id.attempt))
}

impl ShardState {
    pub fn losses(&self) -> &[Arc<LostBatches>] {
        &self.losses
    }

    pub fn generation(&self) -> Generation {
        let last_loss = self.last_loss.max(self.watermarks.last_lowered());
        Generation { watermark: self.watermark(), last_loss }
    }

    /// Takes in all the losses that the shard has ever had, and says whether any is new.
    pub fn give_up<'a>(&mut self, losses: impl Iterator<Item = &'a Loss> + Clone) -> bool {
        let last_loss = losses.clone().last().map(Loss::snapshot);
        if last_loss <= self.last_loss {
            return false;
        }
        self.last_loss = last_loss;
        losses.clone().for_each(|loss| self.learn_readmission(loss));
        let losses = Vec::from_iter(losses.filter_map(Loss::batches).cloned());
        let lost = self.loose.extract_if(.., |_, batch| is_given_up(&losses, batch));
        for batch in lost.map(|(_, batch)| batch.id).collect::<Vec<_>>() {
            self.forget(batch);
        }
        self.losses = losses;
        for segment in Vec::from_iter(self.segments.values().cloned()) {
            self.doubt_if_touched(&segment);
        }
        true
    }

    pub(super) fn doubt_if_touched(&mut self, segment: &Segment) {
        if self.losses.iter().any(|loss| loss.touches(segment.span())) {
            self.doubtful.insert(segment.span().through);
        }
    }

    /// The snapshot after which the first doubtful segment begins.
    pub(super) fn first_doubt(&self) -> Option<Snapshot> {
        self.doubtful.first().map(|end| self.segments[end].span().after)
    }

    pub fn doubtful(&self) -> Vec<Arc<Segment>> {
        self.doubtful.iter().map(|end| self.segments[end].clone()).collect()
    }

    /// Settles the doubt about a segment, given its batches.
    pub fn vet(&mut self, segment: &Arc<Segment>, batches: &[Batch]) {
        if batches.iter().any(|batch| is_given_up(&self.losses, batch)) {
            self.mark_damaged(segment, []);
        } else if self.is_current(segment) {
            self.doubtful.remove(&segment.span().through);
        }
    }
}
