//! Notices when threads of low priority get hardly any time.
//!
//! All steps of a scan give way to dashboards, its merges too. But where other programs keep every core
//! busy, a step of a few milliseconds then waits for thirty times as long, and a scan has many in a row.
//! So once one has starved, the short steps keep their priority for a while.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::{Job, job::thread_cpu_time};

/// A job has starved if it has taken so many times its CPU time, and [`LEAST_DELAY`] more.
const TIMES_AS_LONG: u32 = 12;
const LEAST_DELAY: Duration = Duration::from_millis(250);
const REMEMBERED: Duration = Duration::from_secs(5);

/// When a job last starved.
#[derive(Clone, Default)]
pub struct Starvation(Arc<Mutex<Option<Instant>>>);

impl Starvation {
    pub fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < REMEMBERED)
    }

    /// The same job, which notes if it starves.
    pub fn watch(&self, job: Job) -> Job {
        let starvation = self.clone();
        Box::new(move || {
            let (began, cpu_before) = (Instant::now(), thread_cpu_time());
            job();
            let cpu_time = thread_cpu_time().saturating_sub(cpu_before);
            if began.elapsed() > LEAST_DELAY + TIMES_AS_LONG * cpu_time {
                *starvation.0.lock() = Some(Instant::now());
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_that_is_long_off_its_core_has_starved() {
        let starvation = Starvation::default();
        assert!(!starvation.is_recent());
        starvation.watch(Box::new(|| std::thread::sleep(2 * LEAST_DELAY)))();
        assert!(starvation.is_recent());
    }
}
