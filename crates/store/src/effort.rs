//! What a keyed shard's resolver and readers have spent, by which bulk rows are paced.

use std::time::Duration;

use tokio::time::Instant;

/// Dashboards and lookups should not spend longer on one shard, their wait for its resolver included.
const SLOW_READ: Duration = Duration::from_millis(80);

/// Sums since the shard was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// The rows that have been resolved.
    pub rows: u64,
    /// How long that has taken, with the waits for a core and for the disk.
    pub resolving: Duration,
    /// When a dashboard or a lookup last read the shard.
    pub last_read: Option<Instant>,
    /// How many of those reads were slow.
    pub slow_reads: u64,
}

impl Effort {
    pub(crate) fn note_step(&mut self, rows: usize, began: Instant) {
        self.rows += rows as u64;
        self.resolving += began.elapsed();
    }

    pub(crate) fn note_read(&mut self, asked: Instant) {
        let now = *self.last_read.insert(Instant::now());
        self.slow_reads += u64::from(now - asked > SLOW_READ);
    }
}
