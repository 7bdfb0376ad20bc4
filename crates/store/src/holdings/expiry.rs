//! Takes expired batches out of the account.
//!
//! The floor is not kept on disk. After a restart some expired batches are back until the ledger
//! names it again, and meanwhile no query is answered.

use std::sync::Arc;

use tallyfold_model::{Floor, Snapshot};

use super::Holdings;
use crate::segment::Segment;

impl Holdings {
    pub fn floor(&self) -> Floor {
        self.floor
    }

    /// Says whether the floor has risen.
    pub fn expire(&mut self, floor: Floor) -> bool {
        if floor <= self.floor {
            return false;
        }
        self.floor = floor;
        let expired = self.loose.extract_if(.., |_, batch| floor.is_above(batch.times));
        for batch in expired.map(|(_, batch)| batch.id).collect::<Vec<_>>() {
            self.forget(batch);
        }
        self.drop_expired_segments();
        true
    }

    /// The segments whose outlines say that all their batches have expired or been given up.
    pub fn spent_segments(&self) -> Vec<Arc<Segment>> {
        let is_spent = |it: &&Arc<Segment>| {
            it.outline.last_expiry < self.floor || it.outline.batches == 0 && it.outline.weight == 0
        };
        self.segments.values().filter(is_spent).cloned().collect()
    }

    /// Those go unread, but for any whose outline has no seal and must be proven first.
    pub(super) fn drop_expired_segments(&mut self) {
        for segment in self.spent_segments() {
            if segment.outline.seal.is_some() || segment.outline.batches == 0 || !self.proves_rows {
                self.drop_spent(&segment);
            }
        }
    }

    pub fn drop_spent(&mut self, segment: &Arc<Segment>) {
        if self.is_current(segment) {
            self.remove_segment(segment);
            self.trash.push(segment.path.clone());
            // It vouched for its span, and now the log must.
            self.recorded = self.recorded.min(segment.span().after);
        }
    }

    /// A segment is written anew once half of its batches have expired: one row from the far future
    /// must not keep its neighbours on the disk. Returns those whose batches must be counted first.
    pub fn wear_thin_segments(&mut self) -> Vec<Arc<Segment>> {
        let mut uncounted = Vec::new();
        for (&end, segment) in &self.segments {
            match segment.known_count(Snapshot(u64::MAX), self.floor) {
                Some(left) if left <= segment.outline.batches / 2 => drop(self.worn.insert(end)),
                Some(_) => {}
                None => uncounted.push(segment.clone()),
            }
        }
        uncounted
    }
}
