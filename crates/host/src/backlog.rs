//! Tells overload from a burst.
//!
//! A bound on the number or the bytes of requests keeps memory in check, but a slow machine within
//! that bound still takes on more than it can finish, and then everything times out. A burst drains
//! quickly, and a few large requests are simply slow. Only overload makes many old at once.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Work;

/// Longer than an election, during which requests wait for no lack of strength.
const OLD: Duration = Duration::from_secs(3);
const MOST_OLD: usize = 16;

/// The work in hand, of one kind.
#[derive(Default)]
pub struct Backlog {
    /// When each piece was admitted, in that order, and for which request.
    admitted: Mutex<BTreeMap<u64, (Instant, Option<Work>)>>,
}

/// One piece of work, which is in hand until this is dropped.
pub struct Admitted<'a>(&'a Backlog, u64);

impl Backlog {
    /// Takes on more work, unless too much of what it has is old.
    pub fn admit(&self) -> Option<Admitted<'_>> {
        let last_allowed = self.admitted.lock().values().nth(MOST_OLD - 1).map(|it| it.0);
        last_allowed.is_none_or(|since| since.elapsed() < OLD).then(|| self.track())
    }

    /// Takes on work that has been admitted elsewhere.
    pub fn track(&self) -> Admitted<'_> {
        let mut admitted = self.admitted.lock();
        let number = admitted.last_key_value().map_or(0, |(last, _)| last + 1);
        admitted.insert(number, (Instant::now(), Work::current()));
        Admitted(self, number)
    }

    /// For how long the oldest piece has been in hand.
    pub fn oldest(&self) -> Duration {
        self.admitted.lock().first_key_value().map_or(Duration::ZERO, |(_, it)| it.0.elapsed())
    }

    /// Whether some piece has waited for longer than it has had a core.
    pub fn is_held_up(&self) -> bool {
        let cpu_time = |work: &Option<Work>| work.as_ref().map_or(Duration::ZERO, Work::cpu_time);
        self.admitted.lock().values().any(|(since, work)| since.elapsed() > 2 * cpu_time(work))
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        self.0.admitted.lock().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_much_old_work_closes_the_door() {
        let backlog = Backlog::default();
        let mut burst: Vec<_> = (0..1000).map(|_| backlog.admit().unwrap()).collect();
        burst.truncate(MOST_OLD);
        tokio::time::sleep(OLD).await;
        assert!(backlog.admit().is_none());
        burst.pop();
        assert!(backlog.admit().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn long_work_that_has_a_core_is_not_held_up() {
        let (backlog, work) = (Backlog::default(), Work::default());
        let _admitted = work.run(async { backlog.track() }).await;
        tokio::time::sleep(OLD).await;
        assert!(backlog.is_held_up());
        work.charge(OLD * 2 / 3);
        assert!(!backlog.is_held_up());
    }
}
