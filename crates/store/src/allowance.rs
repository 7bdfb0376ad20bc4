//! Memory that all shards take from one limit, and that each gives back by itself.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// A shard may keep this part of an equal share whatever the others have taken, or an idle one could starve it.
const LEAST_SHARE: usize = 4;

/// One shard's part of the limit. A clone is another shard's, and has taken nothing.
pub struct Allowance {
    limit_bytes: usize,
    all_bytes: Arc<AtomicUsize>,
    own_bytes: usize,
}

impl Allowance {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, all_bytes: Arc::default(), own_bytes: 0 }
    }

    /// Notes what the shard takes now, and says whether that is more than it may.
    pub fn is_exceeded_by(&mut self, bytes: usize) -> bool {
        self.all_bytes.fetch_add(bytes, Relaxed);
        let before = std::mem::replace(&mut self.own_bytes, bytes);
        let all_bytes = self.all_bytes.fetch_sub(before, Relaxed) - before;
        let shares = LEAST_SHARE * Arc::strong_count(&self.all_bytes);
        all_bytes > self.limit_bytes && bytes > self.limit_bytes / shares
    }

    /// The reverse, for holders that are too many to have a least share each.
    pub fn has_room_for(&mut self, bytes: usize) -> bool {
        !self.is_exceeded_by(bytes) && self.all_bytes.load(Relaxed) <= self.limit_bytes
    }
}

impl Clone for Allowance {
    fn clone(&self) -> Self {
        Self { limit_bytes: self.limit_bytes, all_bytes: self.all_bytes.clone(), own_bytes: 0 }
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.own_bytes, Relaxed);
    }
}
