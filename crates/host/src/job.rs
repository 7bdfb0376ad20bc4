//! What a job can learn and do while it runs on one of a real machine's threads.
//!
//! A job that has started cannot be stopped from outside. One that may take long therefore asks now
//! and then whether anybody still waits for it. On any other thread, the answer is always yes.

use std::{cell::RefCell, iter, panic::resume_unwind, thread, time::Duration};

use nix::time::ClockId;
use parking_lot::Mutex;
use tokio::{runtime::Handle, task::block_in_place};
use tokio_util::sync::CancellationToken;

use crate::{Place, Queue, Work, idle_class::leave_if_inherited};

/// So many jobs may wait in [`wait_for`] without a core. Each keeps its thread.
pub const MOST_WAITING: usize = 32;
/// A job that has waited so long lets another have its core.
const LONG_WAIT: Duration = Duration::from_millis(50);

thread_local! {
    static CURRENT: RefCell<Option<Running>> = const { RefCell::new(None) };
}

/// A job that has been given a thread.
pub(crate) struct Running {
    /// Cancelled when the future that waits for the job is dropped.
    pub(crate) abandoned: CancellationToken,
    /// Its permit at a core, or else its place among the waiting.
    pub(crate) permit: Option<Place>,
    /// The machine's [`MOST_WAITING`] places.
    pub(crate) waiting: Queue,
    /// The cores of the background lane, of which [`spread`] borrows the idle ones.
    pub(crate) spare_cores: Queue,
    /// The request that pays for it.
    pub(crate) work: Option<Work>,
}

impl Running {
    pub(crate) fn run(self, job: crate::Job) {
        struct Finish;
        impl Drop for Finish {
            fn drop(&mut self) {
                CURRENT.take();
            }
        }
        leave_if_inherited();
        let work = self.work.clone();
        CURRENT.set(Some(self));
        let _even_after_a_panic = Finish;
        charged_to(work.as_ref(), job);
    }
}

/// Calls a function, and charges this thread's CPU time meanwhile.
fn charged_to<T>(work: Option<&Work>, call: impl FnOnce() -> T) -> T {
    let Some(work) = work else { return call() };
    let before = thread_cpu_time();
    let outcome = call();
    work.charge(thread_cpu_time().saturating_sub(before));
    outcome
}

pub(crate) fn thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

/// Whether the result of this thread's job is no longer wanted.
pub fn is_abandoned() -> bool {
    CURRENT.with_borrow(|job| job.as_ref().is_some_and(|job| job.abandoned.is_cancelled()))
}

/// Does some work on each item, and returns the results in the order of the items.
///
/// The job borrows whichever cores of the background lane are idle, and never waits for one. In a
/// simulation, or outside a job, this is a plain loop. Each borrowed core costs the start of a
/// thread, so an item should be a millisecond of work or more.
pub fn spread<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let items = Vec::from_iter(items);
    let borrow = || CURRENT.with_borrow(|job| job.as_ref()?.spare_cores.try_enter(1));
    let cores = Vec::from_iter(iter::from_fn(borrow).take(items.len().saturating_sub(1)));
    if cores.is_empty() {
        return items.into_iter().map(work).collect();
    }
    let queue = Mutex::new(items.into_iter().enumerate());
    let work_through = || {
        let taken = iter::from_fn(|| queue.lock().next());
        Vec::from_iter(taken.map(|(position, item)| (position, work(item))))
    };
    let payer = &CURRENT.with_borrow(|job| job.as_ref()?.work.clone());
    let mut results = thread::scope(|scope| {
        let start = |core| {
            let borrowed = move || {
                let _core = core;
                leave_if_inherited();
                charged_to(payer.as_ref(), work_through)
            };
            // If the system has no thread to give, the others do its share.
            thread::Builder::new().spawn_scoped(scope, borrowed).ok()
        };
        let threads = Vec::from_iter(cores.into_iter().filter_map(start));
        let mut results = work_through();
        for thread in threads {
            results.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic)));
        }
        results
    });
    results.sort_by_key(|(position, _)| *position);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Blocks this thread until `work` is done on a multi-threaded runtime. If the thread's job is
/// abandoned first, `work` is dropped.
pub fn wait_for<T>(runtime: &Handle, work: impl Future<Output = T>) -> Option<T> {
    let abandoned = CURRENT.with_borrow(|job| job.as_ref().map(|job| job.abandoned.clone()));
    let abandoned = abandoned.unwrap_or_default();
    let waiting = async {
        let mut work = std::pin::pin!(work);
        if let Ok(done) = tokio::time::timeout(LONG_WAIT, &mut work).await {
            return done;
        }
        give_up_core();
        work.await
    };
    block_in_place(|| runtime.block_on(abandoned.run_until_cancelled(waiting)))
}

fn give_up_core() {
    CURRENT.with_borrow_mut(|job| {
        if let Some(job) = job
            && let Some(place) = job.waiting.try_enter(1)
        {
            job.permit = Some(place);
        }
    });
}
