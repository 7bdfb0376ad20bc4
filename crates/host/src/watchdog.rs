//! Keeps track of the background work that keeps failing, or makes no progress.
//!
//! Such work is tried again and again, and no client waits for its error. So each loop tells a [`Watchdog`]
//! how its tries end, and the cluster's status lists what has been held up for long.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Host;

/// Some background work that has been held up for long.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stall {
    /// What that means to an operator. `{table}` stands for the name of the table.
    pub effect: String,
    /// The id of the table that the work is for, if any.
    pub table: Option<u32>,
    /// Why its last try came to nothing. It quotes no row.
    pub cause: String,
}

struct Setback {
    stall: Stall,
    since: Instant,
    patience: Duration,
}

/// The setbacks of a node's work. Each belongs to its watchdog.
#[derive(Clone, Default)]
pub(crate) struct Setbacks(Arc<Mutex<Vec<Weak<Setback>>>>);

/// Watches one piece of background work. What it was told is forgotten with its last clone.
#[derive(Clone)]
pub struct Watchdog {
    effect: &'static str,
    table: Option<u32>,
    last: Arc<Mutex<Option<Arc<Setback>>>>,
    all: Setbacks,
}

impl Watchdog {
    /// Work may fail for this long unreported, as it does during an election or a restart.
    pub const PATIENCE: Duration = Duration::from_secs(30);

    /// Notes why a try has failed, or else that it has succeeded.
    pub fn note(&self, failure: Option<&str>) {
        match failure {
            Some(cause) => self.note_setback(cause, Self::PATIENCE),
            None => *self.last.lock() = None,
        }
    }

    /// Notes why the work does not get on. That is a stall once there has been no success for `patience`.
    pub fn note_setback(&self, cause: &str, patience: Duration) {
        let mut last = self.last.lock();
        let since = last.as_ref().map_or_else(Instant::now, |it| it.since);
        let stall = Stall { effect: self.effect.into(), table: self.table, cause: cause.into() };
        let setback = last.insert(Arc::new(Setback { stall, since, patience }));
        let mut all = self.all.0.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(setback));
    }
}

impl Host {
    /// A watchdog for some work. See [`Stall`] for the arguments.
    pub fn watchdog(&self, effect: &'static str, table: Option<u32>) -> Watchdog {
        Watchdog { effect, table, last: Arc::default(), all: self.setbacks.clone() }
    }

    /// This node's work that has been held up for long.
    pub fn stalls(&self) -> Vec<Stall> {
        let all = Vec::from_iter(self.setbacks.0.lock().iter().filter_map(Weak::upgrade));
        let lasting = all.iter().filter(|it| it.since.elapsed() >= it.patience);
        lasting.map(|it| it.stall.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::MemoryMachine;

    #[tokio::test(start_paused = true)]
    async fn only_lasting_failures_of_living_work_are_stalls() {
        let host = Host::new(MemoryMachine::new(1));
        let causes = || Vec::from_iter(host.stalls().into_iter().map(|it| it.cause));
        let [healed, ended] = [0, 1].map(|table| host.watchdog("it waits", Some(table)));
        healed.note(Some("first"));
        ended.note(Some("other"));
        sleep(Watchdog::PATIENCE / 2).await;
        healed.note(Some("last"));
        assert!(causes().is_empty());
        sleep(Watchdog::PATIENCE / 2).await;
        assert_eq!(causes(), ["other", "last"]);
        healed.note(None);
        drop(ended);
        assert!(causes().is_empty());
    }
}
