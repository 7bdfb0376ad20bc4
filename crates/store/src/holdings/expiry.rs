//! Takes expired batches out of the account.
//!
//! The floor is not kept on disk. After a restart some expired batches are back until the ledger
//! names it again, and meanwhile no question is answered.

use std::sync::Arc;

use tallyfold_model::Floor;

use super::Holdings;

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
        self.thin_segments();
        true
    }

    /// A segment goes once all its batches have expired, and is written anew once half have: one
    /// row from the far future must not keep its neighbours on the disk.
    pub(super) fn thin_segments(&mut self) {
        let floor = self.floor;
        let thinned: Vec<_> = self.segments.values().filter_map(|it| it.above(floor)).collect();
        for segment in thinned {
            let (span, left) = (segment.span, segment.snapshots(segment.span).len());
            if left == 0 {
                self.segments.remove(&span.through);
                self.worn.remove(&span.through);
                self.trash.push(segment.path);
                // It vouched for its span, and now the log must.
                self.recorded = self.recorded.min(span.after);
                continue;
            }
            if 2 * left <= segment.batches_written {
                self.worn.insert(span.through);
            }
            self.segments.insert(span.through, Arc::new(segment));
        }
    }
}
