//! How late a node's timers fire, which is how long any message waits there before it is handled.
//!
//! A throttled container or a busy hypervisor leaves a node alive but slow. Its peers' reply times would
//! show that too, but could not tell it from distance. This figure needs no message.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_host::{Host, REST_STEP, end_of_rest};
use tokio::time::sleep_until;

/// About three seconds' worth.
const SAMPLES: usize = 13;
/// A shorter lag is not worth an election or an operator's attention.
const LEAST_SLOW: Duration = Duration::from_millis(10);
/// A slow node lags at least so many times as much as most others.
const SLOW_TIMES: u32 = 4;

/// The latest samples of one node. Cheap to clone.
#[derive(Clone)]
pub(crate) struct SchedulingLag(Arc<Mutex<VecDeque<Duration>>>);

impl SchedulingLag {
    /// Takes samples on the threads for sockets, for as long as the host runs.
    pub fn start(host: &Host) -> Self {
        let lag = Self::none();
        host.spawn_ordinary(lag.clone().keep_sampling());
        lag
    }

    /// The same on a thread that does nothing else, which the kernel runs at once unless the machine is slow.
    /// On a busy machine the thread for consensus lags on whichever node leads, by that very work.
    pub fn of_machine(host: &Host) -> Self {
        let lag = Self::none();
        host.spawn_alone("lag", lag.clone().keep_sampling());
        lag
    }

    fn none() -> Self {
        Self(Arc::new(Mutex::new([Duration::ZERO; SAMPLES].into())))
    }

    async fn keep_sampling(self) {
        loop {
            let due = end_of_rest(REST_STEP);
            sleep_until(due).await;
            let mut samples = self.0.lock();
            samples.pop_front();
            samples.push_back(due.elapsed());
        }
    }

    /// The median, so that a single freeze counts for nothing.
    pub fn get(&self) -> Duration {
        let mut samples = Vec::from(self.0.lock().clone());
        *samples.select_nth_unstable(SAMPLES / 2).1
    }

    /// Whether this node would be slow beside others that do not lag at all.
    pub fn may_be_slow(&self) -> bool {
        is_slow_beside(self.get(), Duration::ZERO)
    }
}

/// Whether a node with the scheduling lag `own` is slow beside one with the `other`.
pub fn is_slow_beside(own: Duration, other: Duration) -> bool {
    own >= LEAST_SLOW.max(other * SLOW_TIMES)
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn steady_throttling_is_slow_and_one_freeze_is_not() {
        let lag = SchedulingLag::start(&Host::new(MemoryMachine::new(0)));
        sleep(Duration::from_secs(1)).await;
        advance(Duration::from_secs(60)).await;
        sleep(Duration::from_millis(1)).await;
        assert!(!lag.may_be_slow());
        for _ in 0..80 {
            advance(Duration::from_millis(50)).await;
        }
        assert!(lag.may_be_slow(), "{:?}", lag.get());
        sleep(Duration::from_secs(2)).await;
        assert!(!lag.may_be_slow());
    }

    #[tokio::test]
    async fn a_machine_is_sampled_however_busy_consensus_is() {
        let host = Host::new(MemoryMachine::new(0)).with_consensus_thread(1 << 20);
        let (_end, busy) = std::sync::mpsc::channel::<()>();
        host.spawn_consensus(async move { _ = busy.recv() });
        let lag = SchedulingLag::of_machine(&host);
        let sampled = async {
            while lag.0.lock().iter().all(Duration::is_zero) {
                sleep(REST_STEP).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), sampled).await.unwrap();
        host.stop();
    }
}
