//! Syncs that take longer for some files than for others, so that a later write can overtake an earlier one.
//!
//! A simulated job runs at one stroke and cannot wait in its middle. So a job with a slow sync runs to its
//! end, and its caller hears of that late. If the sync was the job's last step on the disk, its writes stay
//! at the mercy of a power loss until then. A sync that the job follows with another step takes effect at
//! once, since that step may rely on it.

use std::time::Duration;

use tokio_util::sync::CancellationToken;

use super::volume::Inode;

/// Says how long a sync of the file at a path takes.
pub type SyncDelays = Box<dyn FnMut(&str) -> Duration + Send>;

/// The slow syncs of the job that is running.
#[derive(Default)]
pub struct Stall {
    delay: Duration,
    /// The file whose slow sync is the job's last step so far.
    unfinished: Option<Inode>,
}

impl Stall {
    /// Begins a sync that takes so long.
    pub fn begin_sync(&mut self, file: &Inode, delay: Duration) {
        file.lock().begin_sync();
        self.delay += delay;
        self.unfinished = Some(file.clone());
        if delay.is_zero() {
            self.finish_sync();
        }
    }

    /// Lets the last sync take effect.
    pub fn finish_sync(&mut self) {
        if let Some(file) = self.unfinished.take() {
            file.lock().finish_sync();
        }
    }

    /// Returns when the job would have ended, or at `end`. Its last sync takes effect then, even if
    /// nobody waits.
    pub async fn wait_out(mut self, end: CancellationToken) {
        if !self.delay.is_zero() {
            let finishing = tokio::spawn(async move {
                end.run_until_cancelled(tokio::time::sleep(self.delay)).await;
                self.finish_sync();
            });
            let _ = finishing.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::{Disk, Host, MemoryMachine};

    const SECOND: Duration = Duration::from_secs(1);

    /// Whether a write to each of two files outlasts a power loss that comes so long after their syncs began.
    async fn outcomes(power_lasts: Duration) -> BTreeSet<[bool; 2]> {
        let mut outcomes = BTreeSet::new();
        for seed in 0..50 {
            let machine = MemoryMachine::new(seed);
            let (host, paths) = (Host::new(machine.clone()), ["slow", "quick"]);
            paths.iter().for_each(|path| machine.replace(path, b"").unwrap());
            machine.slow_syncs(|path| if path == "slow" { 5 * SECOND } else { Duration::ZERO });
            for path in paths {
                let file = machine.open(path).unwrap();
                let job = host.io(move || file.write_at(0, b"x").and_then(|()| file.sync()));
                assert_eq!(timeout(SECOND, job).await.is_ok(), path == "quick");
            }
            sleep(power_lasts - SECOND).await;
            let disk = machine.power_loss();
            outcomes.insert(paths.map(|path| disk.read(path).unwrap() == "x"));
        }
        outcomes
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_sync_overtakes_a_slow_one_that_began_before_it() {
        assert_eq!(outcomes(2 * SECOND).await, [[false, true], [true, true]].into());
        assert_eq!(outcomes(6 * SECOND).await, [[true, true]].into());
    }
}
