//! Names this gateway's attempts, and has the ledger fence those that it gave up.
//!
//! A worker may delete an uncommitted copy only once its attempt can never be committed. One ledger
//! record says so for many: the *fence*, below which every attempt of this writer is over.
//!
//! Every worker has to hear of every fence, so only gateways are writers. A worker that takes batches
//! [leases](Lease) a run of names from one, which holds its fence below them for a time. If the worker
//! is too slow for that, or the gateway restarts, the ledger refuses the commit and the worker tries
//! again. So no clock has to be right.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Attempt, Result, WriterId};
use tokio::time::{Instant, sleep};

/// Garbage is in no hurry, and every worker has to hear of each new fence.
const FENCE_ABANDONED_EVERY: Duration = Duration::from_secs(10);
/// Committed attempts can leave garbage too: a copy that arrives after its batch has been fetched.
const FENCE_ALL_EVERY: Duration = Duration::from_secs(50);

pub struct Writer {
    host: Host,
    ledger: Ledger,
    /// Opening a writer fences the one before, so only one task may be doing it.
    id: tokio::sync::Mutex<Option<WriterId>>,
    serials: Mutex<Serials>,
}

#[derive(Default)]
struct Serials {
    next: u64,
    open: BTreeSet<u64>,
    highest_abandoned: Option<u64>,
}

/// Names for one worker's attempts, which nobody else is given.
#[derive(Serialize, Deserialize)]
pub struct Lease {
    pub writer: WriterId,
    pub serials: Range<u64>,
}

impl Lease {
    /// How long a worker begins attempts under one lease.
    pub const USED_FOR: Duration = Duration::from_secs(20);
    /// How long the gateway holds its fence back, which leaves the last attempt ample time.
    const HELD_FOR: Duration = Duration::from_secs(60);
}

/// An attempt that is under way. Dropping it, wherever the task stands, abandons it.
pub struct OpenAttempt {
    pub name: Attempt,
    /// None if the name is leased, and so is fenced when its lease ends.
    writer: Option<Arc<Writer>>,
    is_committed: AtomicBool,
}

impl Writer {
    pub fn start(host: &Host, ledger: Ledger) -> Arc<Self> {
        let writer =
            Self { host: host.clone(), ledger, id: None.into(), serials: Mutex::default() };
        let writer = Arc::new(writer);
        host.spawn(writer.clone().keep_fencing());
        writer
    }

    pub async fn begin(self: &Arc<Self>) -> Result<OpenAttempt> {
        let writer = self.id().await?;
        let name = Attempt { writer, serial: self.open(1).start };
        Ok(OpenAttempt { name, writer: Some(self.clone()), is_committed: false.into() })
    }

    pub async fn lease(self: Arc<Self>, count: u16) -> Result<Lease> {
        // A gateway may have no batches of its own, from which it would learn that it was fenced.
        let next = Attempt { writer: self.id().await?, serial: self.serials.lock().next };
        if self.ledger.fences().covers(next) {
            self.was_fenced(next.writer).await;
        }
        let writer = self.id().await?;
        let serials = self.open(count.max(1).into());
        let first = serials.start;
        self.host.clone().spawn(async move {
            sleep(Lease::HELD_FOR / 2).await;
            if !self.is_erasing() {
                sleep(Lease::HELD_FOR / 2).await;
            }
            self.serials.lock().open.remove(&first);
        });
        Ok(Lease { writer, serials })
    }

    /// An erasure waits for the garbage, which may have rows of the batches that were removed.
    fn is_erasing(&self) -> bool {
        let is_unfinished =
            |&table| self.ledger.removals(table).state().is_some_and(|it| it.erased < it.erasing);
        self.ledger.catalog().tables.keys().any(is_unfinished)
    }

    /// Takes the next serials. The fence stays below them until the first is no longer open.
    fn open(&self, count: u64) -> Range<u64> {
        let mut serials = self.serials.lock();
        let first = serials.next;
        serials.next += count;
        serials.open.insert(first);
        first..serials.next
    }

    /// Makes the next attempt open a new writer, since someone took this gateway for dead.
    pub async fn was_fenced(&self, writer: WriterId) {
        self.id.lock().await.take_if(|id| *id == writer);
    }

    async fn keep_fencing(self: Arc<Self>) {
        // Opening a writer is what fences the attempts of this gateway's last life.
        while self.id().await.is_err() {
            sleep(FENCE_ABANDONED_EVERY).await;
        }
        let (mut fence, mut raised) = (0, Instant::now());
        loop {
            sleep(FENCE_ABANDONED_EVERY).await;
            let is_urgent = raised.elapsed() >= FENCE_ALL_EVERY || self.is_erasing();
            let is_due = {
                let serials = self.serials.lock();
                serials.highest_abandoned >= Some(fence) || (serials.next > fence && is_urgent)
            };
            if is_due && let Ok(higher) = self.raise_fence().await {
                (fence, raised) = (higher, Instant::now());
            }
        }
    }

    async fn raise_fence(&self) -> Result<u64> {
        let writer = self.id().await?;
        let serial = {
            let serials = self.serials.lock();
            serials.open.first().copied().unwrap_or(serials.next)
        };
        self.ledger.fence_below(Attempt { writer, serial }).await.map(|()| serial)
    }

    async fn id(&self) -> Result<WriterId> {
        let mut id = self.id.lock().await;
        match *id {
            Some(id) => Ok(id),
            None => Ok(*id.insert(self.ledger.open_writer().await?)),
        }
    }
}

impl OpenAttempt {
    pub fn leased(name: Attempt) -> Self {
        Self { name, writer: None, is_committed: false.into() }
    }

    pub fn committed(&self) {
        self.is_committed.store(true, Relaxed);
    }
}

impl Drop for OpenAttempt {
    fn drop(&mut self) {
        let Some(writer) = &self.writer else { return };
        let mut serials = writer.serials.lock();
        serials.open.remove(&self.name.serial);
        if !self.is_committed.load(Relaxed) {
            serials.highest_abandoned = serials.highest_abandoned.max(Some(self.name.serial));
        }
    }
}
