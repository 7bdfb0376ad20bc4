//! Reads what queries do not, so that rot is found while the other copies are still good.
//!
//! No answer rests on this, since every read is checked. But the cluster is not `healthy` until a worker
//! that has started can vouch for its disk. After a crash or a long absence it reads all of that first. After
//! a clean stop it reads only the files that have changed since, because a minute on the shelf harms a disk
//! no more than a minute at work. Either way the slow round then goes on where the last process left it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, note};
use tokio::time::{Instant, sleep, sleep_until};

use super::Replica;

/// The scrubber waits this long before each round, so that a small disk is not read over and over.
const REST: Duration = Duration::from_secs(30);
/// A large disk is read as fast as it takes to finish in this time, which leaves slack within a week.
const LONGEST_ROUND: Duration = Duration::from_secs(5 * 24 * 3600);
/// The check after a start is so many times faster than the slowest round.
const FIRST_SPEEDUP: u64 = 256;
/// So much is read even after a clean stop, since that costs little and covers a small disk whole.
const ALWAYS_READ_BYTES: u64 = 64 << 20;
/// A clean stop that lies further back vouches for nothing.
const LONGEST_ABSENCE_MICROS: i64 = 6 * 3_600_000_000;
const SAVE_PLACE_EVERY: Duration = Duration::from_secs(600);
const PLACE_FILE: &str = "scrub-place";
const CLEAN_STOP_FILE: &str = "clean-stop";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct CleanStop {
    wall_clock_micros: i64,
    /// The same moment as the disk tells it. A file that was copied or edited since has a later time.
    disk_micros: i64,
}

impl Replica {
    pub(super) async fn keep_scrubbing(self: Arc<Self>, least_bytes_per_second: u64) {
        let host = self.host.clone();
        let read_notes = move || (take_clean_stop(&host), note::load(&host, PLACE_FILE));
        let (clean_stop, place) = self.disk.wait_for(self.host.io(read_notes)).await;
        self.check_disk(clean_stop, least_bytes_per_second.saturating_mul(FIRST_SPEEDUP)).await;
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

    async fn check_disk(&self, clean_stop: Option<CleanStop>, bytes_per_second: u64) {
        let mut read_bytes = 0;
        loop {
            let (host, began) = (self.host.clone(), Instant::now());
            let is_wanted = move |path: &str, bytes| {
                let is_as_left = |stop: CleanStop| {
                    host.changed_micros(path).is_some_and(|changed| changed < stop.disk_micros)
                };
                read_bytes + bytes <= ALWAYS_READ_BYTES || !clean_stop.is_some_and(is_as_left)
            };
            let step = self.disk.wait_for(self.store.scrub_if(is_wanted)).await;
            read_bytes += step.bytes;
            // Even a sleep of no time lasts until the next millisecond, and there may be many files.
            if step.bytes > 0 {
                sleep_until(began + time_for(step.bytes, bytes_per_second)).await;
            }
            if step.round_ended {
                return;
            }
        }
    }

    /// Spares the next start the reading of the whole disk. Only a process that has checked it, and knows
    /// of no damage that the next would have to find again, can vouch for it.
    pub async fn note_clean_stop(&self) {
        if !self.is_disk_checked.load(Relaxed) {
            return;
        }
        self.save_scrub_place().await;
        let is_damaged = |&shard: &_| self.store.files_quarantined(shard) > 0;
        if self.disk.is_failing() || self.store.shards().iter().any(is_damaged) {
            return;
        }
        let host = self.host.clone();
        let write = move || {
            let disk_micros = host.changed_micros(PLACE_FILE)?;
            let stop = CleanStop { wall_clock_micros: host.wall_clock_micros(), disk_micros };
            note::save(&host, CLEAN_STOP_FILE, &stop).ok()
        };
        self.host.io(write).await;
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

/// The note is gone for good before it is believed, so that it cannot vouch for a later crash.
fn take_clean_stop(host: &Host) -> Option<CleanStop> {
    let stop: CleanStop = note::load(host, CLEAN_STOP_FILE)?;
    host.remove(CLEAN_STOP_FILE).and_then(|()| host.sync_folder("")).ok()?;
    let absence_micros = host.wall_clock_micros().saturating_sub(stop.wall_clock_micros);
    (0..LONGEST_ABSENCE_MICROS).contains(&absence_micros).then_some(stop)
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[test]
    fn any_disk_is_read_within_a_week() {
        for disk_bytes in [1 << 30, 1 << 40, 1 << 46] {
            assert!(time_for(disk_bytes, pace(disk_bytes, 1 << 20)).as_secs() < 6 * 24 * 3600);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_clean_stop_is_believed_once_and_not_after_a_long_absence() {
        let host = Host::new(MemoryMachine::new(0));
        for (absence_s, is_believed) in [(60, true), (7 * 3600, false)] {
            let stop = CleanStop { wall_clock_micros: host.wall_clock_micros(), disk_micros: 0 };
            note::save(&host, CLEAN_STOP_FILE, &stop).unwrap();
            sleep(Duration::from_secs(absence_s)).await;
            assert_eq!(take_clean_stop(&host).is_some(), is_believed);
            assert!(take_clean_stop(&host).is_none());
        }
    }
}
