//! Reads what queries do not, so that rot is found while the other copies are still good.
//!
//! No answer rests on this, since every read is checked. But the cluster is not `healthy` until a worker
//! that has started has read all of its disk. The slow round then goes on where the last process left it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tallyfold_host::note;
use tokio::time::{Instant, sleep, sleep_until};

use super::Replica;

/// The scrubber waits this long before each round, so that a small disk is not read over and over.
const REST: Duration = Duration::from_secs(30);
/// A large disk is read as fast as it takes to finish in this time, which leaves slack within a week.
const LONGEST_ROUND: Duration = Duration::from_secs(5 * 24 * 3600);
/// The check after a start is so many times faster than the slowest round.
const FIRST_SPEEDUP: u64 = 256;
const SAVE_PLACE_EVERY: Duration = Duration::from_secs(600);
const PLACE_FILE: &str = "scrub-place";

impl Replica {
    pub(super) async fn keep_scrubbing(self: Arc<Self>, least_bytes_per_second: u64) {
        let host = self.host.clone();
        let place = self.disk.wait_for(self.host.io(move || note::load(&host, PLACE_FILE))).await;
        self.check_disk(least_bytes_per_second.saturating_mul(FIRST_SPEEDUP)).await;
        self.store.resume_scrub(Option::flatten(place));
        self.is_disk_checked.store(true, Relaxed);
        let mut saved = Instant::now();
        loop {
            sleep(REST).await;
            loop {
                let bytes_per_second = pace(self.disk_bytes(), least_bytes_per_second);
                let began = Instant::now();
                let step = self.disk.wait_for(self.store.scrub()).await;
                if saved.elapsed() >= SAVE_PLACE_EVERY {
                    saved = Instant::now();
                    self.save_scrub_place().await;
                }
                sleep_until(began + time_for(step.bytes, bytes_per_second)).await;
                if step.round_ended {
                    break;
                }
            }
        }
    }

    async fn check_disk(&self, bytes_per_second: u64) {
        loop {
            let began = Instant::now();
            let step = self.disk.wait_for(self.store.scrub()).await;
            // Even a sleep of no time lasts until the next millisecond, and there may be many files.
            if step.bytes > 0 {
                sleep_until(began + time_for(step.bytes, bytes_per_second)).await;
            }
            if step.round_ended {
                return;
            }
        }
    }

    /// Lets the next process go on with the slow round where this one stands.
    pub async fn note_clean_stop(&self) {
        if self.is_disk_checked.load(Relaxed) {
            self.save_scrub_place().await;
        }
    }

    /// If this fails, some files are only read sooner than they need be.
    async fn save_scrub_place(&self) {
        let (host, place) = (self.host.clone(), self.store.scrub_place());
        self.host.io(move || note::save(&host, PLACE_FILE, &place)).await.ok();
    }

    fn disk_bytes(&self) -> u64 {
        let statuses = self.store.shards().into_iter().filter_map(|shard| self.store.status(shard));
        statuses.map(|status| status.disk_bytes).sum()
    }
}

/// The bytes a second at which a disk with so many is scrubbed.
fn pace(disk_bytes: u64, least_bytes_per_second: u64) -> u64 {
    (disk_bytes / LONGEST_ROUND.as_secs()).max(least_bytes_per_second)
}

fn time_for(bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_disk_is_read_within_a_week() {
        for disk_bytes in [1 << 30, 1 << 40, 1 << 46] {
            assert!(time_for(disk_bytes, pace(disk_bytes, 1 << 20)).as_secs() < 6 * 24 * 3600);
        }
    }
}
