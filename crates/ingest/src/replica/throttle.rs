//! Keeps repair to a rate, so that it leaves the network and the disk to queries and new batches.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A rate of bytes that all of a worker's repairs share. Time that goes unused earns no burst.
pub struct Throttle {
    /// With 0 there is no limit.
    bytes_per_second: u64,
    /// When all bytes so far will have been paid for.
    paid_at: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, paid_at: Mutex::new(Instant::now()) }
    }

    /// Counts some bytes, and waits until those before them have been paid for. Callers go in turn.
    pub async fn admit(&self, bytes: u64) {
        if self.bytes_per_second == 0 {
            return;
        }
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        let turn = {
            let mut paid_at = self.paid_at.lock();
            let turn = Instant::now().max(*paid_at);
            *paid_at = turn + cost;
            turn
        };
        sleep_until(turn).await;
    }
}
