//! What a node takes from its machine: a disk, threads for slow work, the time of day and chance.
//!
//! Protocol code reaches all four only through a [`Host`], and waits only on tokio's timers. A
//! simulation can therefore run that same code on a disk that forgets what was not synced, and
//! replay a failure from its seed. This crate must not know what the bytes mean.

mod aside;
mod backlog;
mod budget;
mod consensus_thread;
mod disk;
mod gauge;
mod idle_class;
pub mod job;
mod local;
pub mod lock;
mod memory;
pub mod note;
mod queue;
mod reserve;
mod rest;
mod space;
pub mod spill;
mod starvation;
mod unshare;
mod watchdog;
mod work;

use std::{
    panic::AssertUnwindSafe,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tokio_util::sync::CancellationToken;

pub use aside::{MOST_ASIDE, aside};
pub use backlog::{Admitted, Backlog};
pub use budget::{Budget, Reservation, limit_of_a_use};
pub use consensus_thread::is_on_consensus_thread;
pub use disk::{Disk, File, is_out_of_descriptors};
pub use gauge::Gauge;
pub use local::LocalMachine;
pub use memory::{DiskImage, MemoryMachine};
pub use queue::{Demand, Place, Queue};
pub use reserve::Reserve;
pub use rest::{REST_STEP, begin_rests, end_of_rest, on_the_grid, rest};
pub use unshare::unshare;
pub use watchdog::{Stall, Watchdog};
pub use work::{Class, Turn, Work};

/// The most bytes of rows that a job in [`Lane::Brief`] handles.
const BRIEF_BYTES: usize = 192 << 10;

/// A piece of work that would stall an async task.
pub type Job = Box<dyn FnOnce() + Send>;

/// Where slow work runs. They are kept apart so that a scan or a backfill delays no dashboard,
/// and none of them an fsync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Waits for the disk.
    Disk,
    /// Keeps a core busy. Only so many run at once, each in its [`Turn`]. A scan's go to
    /// [`Self::Background`].
    Compute,
    /// The same for coding and checking batches. It has a queue of its own, or each of a query's
    /// several short steps would wait behind all the batches of a burst.
    Bulk,
    /// The same for a small batch, which takes a fraction of a millisecond. Waking another thread
    /// would add half to that, so the caller's own thread runs it, unless too many are waiting.
    Brief,
    /// Keeps a core busy for a long query. It has a queue of its own, half as many cores, and a
    /// low priority.
    Background,
    /// Keeps a core busy for long. It has a low priority and no queue.
    Chore,
}

/// How long a machine has run. No setting of a clock changes it, nor does a restart of the process.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Uptime {
    /// Differs each time that the machine boots.
    pub boot: String,
    /// Microseconds since then.
    pub micros: i64,
}

/// A real or simulated machine.
pub trait Machine: Disk {
    /// Runs a job for the current [`Work`]. Dropping the future cancels a job that has not started, and [tells](job) one that has.
    fn run(&self, lane: Lane, job: Job) -> BoxFuture<'static, ()>;
    /// How many jobs of [`Lane::Background`] run at once.
    fn background_width(&self) -> usize;
    /// Microseconds since 1970. It may jump either way, so nothing's safety may rest on it.
    fn wall_clock_micros(&self) -> i64;
    /// How long it has run.
    fn uptime(&self) -> Uptime;
    /// 64 random bits.
    fn random(&self) -> u64;
}

/// A cheap handle on the machine.
#[derive(Clone)]
pub struct Host {
    /// The size of all the files that queries have spilled into, which whoever writes them keeps.
    spilled_bytes: Arc<AtomicU64>,
    machine: Arc<dyn Machine>,
    consensus: Option<Arc<consensus_thread::ConsensusThread>>,
    memory: Budget,
    /// See [`Self::erasure_pause`].
    longest_erasure_pause: Duration,
    setbacks: watchdog::Setbacks,
    stop: CancellationToken,
}

impl Host {
    /// Wraps a machine.
    pub fn new(machine: impl Machine) -> Self {
        Self {
            spilled_bytes: Arc::default(),
            machine: Arc::new(machine),
            consensus: None,
            memory: Budget::new(usize::MAX),
            longest_erasure_pause: Duration::MAX,
            setbacks: watchdog::Setbacks::default(),
            stop: CancellationToken::new(),
        }
    }

    /// The same for a node that has only so much memory.
    pub fn with_pool(self, pool_bytes: usize) -> Self {
        Self { memory: Budget::new(pool_bytes), ..self }
    }

    /// The pool from which all requests and caches have their memory.
    pub fn memory(&self) -> &Budget {
        &self.memory
    }

    /// See [`Budget::for_use`].
    pub fn budget(&self, most_bytes: usize) -> Budget {
        self.memory.for_use(most_bytes)
    }

    /// Runs a task in the background until it ends or the node stops. If it panics, the whole node
    /// stops: the cluster copes with a dead node far better than with half of one.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Boxed, since each future around it would hold copies of it on the stack.
        let (task, stop) = (Box::pin(task), self.stop.clone());
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            if let Err(panic) = AssertUnwindSafe(task).catch_unwind().await {
                stop.cancel();
                std::panic::resume_unwind(panic);
            }
        }));
    }

    /// Ends every task of this node, wherever it stands.
    pub fn stop(&self) {
        self.stop.cancel();
    }

    /// Returns once the node has been stopped.
    pub async fn stopped(&self) {
        self.stop.cancelled().await;
    }

    /// Runs work that waits for the disk.
    pub async fn io<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_in(Lane::Disk, work).await
    }

    /// Runs work that keeps a core busy.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_in(Lane::Compute, work).await
    }

    /// The same, but work that is sure to be brief and not to block is done on the caller's thread. To go
    /// to another and back would cost more.
    pub async fn compute_unless<T: Send + 'static>(
        &self,
        is_brief: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if is_brief { work() } else { self.compute(work).await }
    }

    /// Runs the coding or checking of batches.
    pub async fn bulk<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_in(Lane::Bulk, work).await
    }

    /// The same for a batch whose rows are known to take about so many bytes.
    pub async fn bulk_of<T: Send + 'static>(
        &self,
        rows_bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run_in(if rows_bytes <= BRIEF_BYTES { Lane::Brief } else { Lane::Bulk }, work).await
    }

    /// Runs one of many steps that keep a core busy.
    pub async fn background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run_in(Lane::Background, work).await
    }

    /// Runs long work at a low priority. The caller bounds how much of it runs at once.
    pub async fn chore<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_in(Lane::Chore, work).await
    }

    async fn run_in<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = tokio::sync::oneshot::channel();
        self.machine.run(lane, Box::new(move || drop(done.send(work())))).await;
        match result.await {
            Ok(value) => value,
            // The job was dropped unrun, which happens only while the machine is stopping.
            Err(_) => std::future::pending().await,
        }
    }
}

impl std::ops::Deref for Host {
    type Target = dyn Machine;

    fn deref(&self) -> &Self::Target {
        &*self.machine
    }
}
