//! Takes expired batches out of the account.
//!
//! The watermark is not kept on disk. After a restart some expired batches are back until the
//! ledger names it again, and meanwhile no query is answered.

use std::sync::Arc;

use tallyfold_model::{RetentionWatermark, Snapshot, Watermarks};

use super::ShardState;
use crate::segment_handle::Segment;

impl ShardState {
    pub fn watermark(&self) -> RetentionWatermark {
        self.watermarks.newest
    }

    pub fn watermarks(&self) -> &Watermarks {
        &self.watermarks
    }

    /// Says whether they are new.
    pub fn expire(&mut self, watermarks: Watermarks) -> bool {
        if !watermarks.are_later_than(&self.watermarks) {
            return false;
        }
        self.watermarks = watermarks;
        let expired = self.loose.extract_if(.., |_, batch| batch.has_expired(&self.watermarks));
        for batch in expired.map(|(_, batch)| batch.id).collect::<Vec<_>>() {
            self.forget(batch);
        }
        self.drop_expired_segments();
        true
    }

    /// The segments whose metadata say that all their batches have expired or been given up.
    fn spent_segments(&self) -> Vec<Arc<Segment>> {
        let is_spent = |it: &&Arc<Segment>| {
            it.metadata.last_expiry < self.watermarks.of(it.metadata.last_snapshot)
                || it.metadata.batches == 0 && it.metadata.weight == 0
        };
        self.segments.values().filter(is_spent).cloned().collect()
    }

    /// Those go unread.
    pub(super) fn drop_expired_segments(&mut self) {
        for segment in self.spent_segments() {
            self.remove_segment(&segment);
            self.trash.push(segment.path.clone());
            // It vouched for its span, and now the log must.
            self.recorded = self.recorded.min(segment.span().after);
        }
    }

    /// A segment is written anew once half of its batches have expired: one row from the far future
    /// must not keep its neighbours on the disk. Returns those whose batches must be counted first.
    pub fn mark_thin_segments(&mut self) -> Vec<Arc<Segment>> {
        let mut uncounted = Vec::new();
        for (&end, segment) in &self.segments {
            match segment.known_count(Snapshot(u64::MAX), &self.watermarks) {
                Some(left) if left <= segment.metadata.batches / 2 => {
                    self.rewrite_candidates.insert(end);
                }
                Some(_) => {}
                None => uncounted.push(segment.clone()),
            }
        }
        uncounted
    }
}
