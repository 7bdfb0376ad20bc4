//! On whose behalf a task is working, which decides its turn in every line of the node.
//!
//! A request is given a [`Work`] at the door, and runs within it. Whatever it then waits for, be it a
//! core, a place or memory, finds that by itself, so no function in between has to pass it on.
//!
//! Consensus has no class, since it stands in no line: it has a thread of its own.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{Stream, StreamExt, stream};

use crate::lock::Mutex;

/// A scan falls back in line by so many times the CPU that it has had. Short scans therefore run in the
/// order of their admission, and a long one cannot keep the later ones waiting.
const FALLING_BACK: u64 = 4;
/// A lookup that has had so much CPU time was none, and goes on behind the scans that were admitted.
const LONGEST_LOOKUP: Duration = Duration::from_millis(250);

tokio::task_local! {
    static CURRENT: Work;
}

/// The kinds of work, from the most urgent to the least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// New readings, and the refreshes of dashboards.
    #[default]
    Live,
    /// Statements that read little.
    Lookup,
    /// Statements that read much.
    Scan,
    /// Old readings, from producers that send one batch after another.
    Backlog,
    /// What the node does for itself, such as compaction.
    Upkeep,
}

/// A position in line. The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    /// It counts first.
    pub class: Class,
    /// Decides within a class. A scan's is a time in milliseconds, which is the same on all nodes.
    pub rank: u64,
}

impl From<Class> for Turn {
    fn from(class: Class) -> Self {
        Self { class, rank: 0 }
    }
}

impl Turn {
    /// That of the current task. One that works for no request is not kept waiting.
    pub fn current() -> Self {
        CURRENT.try_with(Work::turn).unwrap_or_default()
    }
}

/// One request's turn, and the CPU time that has been spent on it. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Work(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    turn: Mutex<Turn>,
    cpu_nanos: AtomicU64,
}

impl Work {
    /// One that has cost nothing yet.
    pub fn new(turn: impl Into<Turn>) -> Self {
        Self(Arc::new(Shared { turn: turn.into().into(), cpu_nanos: AtomicU64::new(0) }))
    }

    /// That of the current task.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Where it stands now.
    pub fn turn(&self) -> Turn {
        let Turn { class, rank } = *self.0.turn.lock();
        let cpu_time = self.cpu_time();
        let fallen_back_ms = FALLING_BACK * cpu_time.as_millis() as u64;
        match class {
            Class::Scan => Turn { class, rank: rank.saturating_add(fallen_back_ms) },
            Class::Lookup if cpu_time > LONGEST_LOOKUP => {
                Turn { class: Class::Scan, rank: u64::MAX }
            }
            _ => Turn { class, rank },
        }
    }

    /// Counts from its next wait on.
    pub fn set_turn(&self, turn: impl Into<Turn>) {
        *self.0.turn.lock() = turn.into();
    }

    /// That of its jobs which have ended, and whatever else it has been [charged](Self::charge).
    pub fn cpu_time(&self) -> Duration {
        Duration::from_nanos(self.0.cpu_nanos.load(Relaxed))
    }

    /// Adds time that some core has spent on it.
    pub fn charge(&self, cpu_time: Duration) {
        self.0.cpu_nanos.fetch_add(cpu_time.as_nanos() as u64, Relaxed);
    }

    /// Awaits a future on its behalf.
    pub fn run<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), future)
    }

    /// Reads a stream on its behalf.
    pub fn read<S: Stream + Unpin>(&self, mut items: S) -> impl Stream<Item = S::Item> + use<S> {
        let work = self.clone();
        stream::poll_fn(move |task| {
            CURRENT.sync_scope(work.clone(), || items.poll_next_unpin(task))
        })
    }

    /// Has a future that is to be spawned work for the same request as the current task.
    pub fn inherit<F: Future>(future: F) -> impl Future<Output = F::Output> {
        Self::current().unwrap_or_default().run(future)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_finds_its_turn_and_may_hand_it_on() {
        let work = Work::new(Class::Lookup);
        let spawning = async { tokio::spawn(Work::inherit(async { Turn::current() })).await };
        assert_eq!(work.run(spawning).await.unwrap().class, Class::Lookup);
        assert_eq!(Turn::current().class, Class::Live);
    }

    #[test]
    fn a_long_scan_falls_behind_a_later_one() {
        let [long, later] = [1000, 3000].map(|rank| Work::new(Turn { class: Class::Scan, rank }));
        long.charge(Duration::from_millis(100));
        assert!(long.turn() < later.turn());
        long.charge(Duration::from_secs(1));
        assert!(later.turn() < long.turn());
    }
}
