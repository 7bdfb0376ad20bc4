//! Names this gateway's attempts, and has the ledger fence those that it gave up.
//!
//! A worker may delete an uncommitted copy only once its attempt can never be committed. One ledger
//! record says so for many: the *fence*, below which every attempt of this writer is over. It spares
//! the batches of open transactions by name, since those may stay open for as long as a client likes.
//!
//! Every worker has to hear of every fence, so only gateways are writers. A worker that takes batches
//! [leases](Lease) a run of names from one, which holds its fence below them for a time. If the worker
//! is too slow for that, or the gateway restarts, the ledger refuses the commit and the worker tries
//! again. So no clock has to be right.
//!
//! An erasure waits for the garbage, which may have rows of the batches that were removed. So when one
//! begins, the leases are [recalled](RecallLease) and the fence rises at once. A staged batch that
//! stands in its way is *given up*: it is fenced too, and its transaction fails. The
//! fence spares any other attempts that are slow to end, so that those do not keep all later garbage.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{Host, rest};
use tallyfold_ledger::{Ledger, Spared};
use tallyfold_model::{Attempt, NodeId, Result, Snapshot, TableId, TimeSpan, WriterId};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::{Instant, sleep};

/// Garbage is in no hurry, and every worker has to hear of each new fence.
const FENCE_ABANDONED_EVERY: Duration = Duration::from_secs(10);
/// Committed attempts can leave garbage too: a copy that arrives after its batch has been fetched.
const FENCE_ALL_EVERY: Duration = Duration::from_secs(50);
/// The first pause between fences during an erasure. It doubles, as an erasure may wait for days.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Every worker is sent the spared serials. The fence stays below any further ones, until they
/// have held up an erasure for too long.
const MOST_SPARED: usize = 4096;
const RECALL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Writer {
    host: Host,
    net: Net,
    ledger: Ledger,
    /// How long the staged batches that cannot be spared may hold up an erasure.
    patience: Duration,
    /// Opening a writer fences the one before, so only one task may be doing it.
    id: tokio::sync::Mutex<Option<WriterId>>,
    serials: Mutex<Serials>,
}

#[derive(Default)]
struct Serials {
    next: u64,
    /// The first serial of each run of attempts that is under way, and how many it has.
    open: BTreeMap<u64, u64>,
    /// Those of the open ones that wait for their transactions to commit.
    staged: BTreeMap<u64, Option<CopiedRows>>,
    /// The holder of each lease, by its first name, whose serial is open.
    leases: BTreeMap<Attempt, NodeId>,
    highest_abandoned: Option<u64>,
}

/// Committed rows of which a staged batch has updated copies.
#[derive(Clone, Copy, Debug)]
pub struct CopiedRows {
    /// Their table.
    pub table: TableId,
    /// None of them was read before this snapshot.
    pub since: Snapshot,
    /// They lie within these times.
    pub times: TimeSpan,
}

impl CopiedRows {
    /// Whether some of them may be erased by now, or about to be.
    pub fn may_be_erased(self, ledger: &Ledger) -> bool {
        ledger.removals(self.table).is_erasing_since(self.since, self.times)
    }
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

/// Asks a worker to begin no more attempts under the lease with this first name. The reply says
/// whether all that it has begun are over.
#[derive(Serialize, Deserialize)]
pub struct RecallLease(pub Attempt);

impl Request for RecallLease {
    type Reply = bool;
    const METHOD: Method = Method { id: 36, purpose: Purpose::Maintenance, cancellable: true };
}

/// An attempt that is under way. Dropping it, wherever the task stands, abandons it.
pub struct OpenAttempt {
    pub name: Attempt,
    /// None if the name is leased, and so is fenced when its lease ends.
    writer: Option<Arc<Writer>>,
    /// Shows that its lease is in use.
    _lease: Option<Arc<Attempt>>,
    /// Whether it leaves no uncommitted copy behind.
    is_harmless: AtomicBool,
}

impl Writer {
    pub fn start(host: &Host, net: Net, ledger: Ledger, patience: Duration) -> Arc<Self> {
        let writer = Self {
            host: host.clone(),
            net,
            ledger,
            patience,
            id: None.into(),
            serials: Mutex::default(),
        };
        let writer = Arc::new(writer);
        host.spawn(writer.clone().keep_fencing());
        writer
    }

    /// Begins so many attempts, with consecutive names.
    pub async fn begin(self: &Arc<Self>, count: usize) -> Result<Vec<OpenAttempt>> {
        let writer = self.id().await?;
        let serials = self.open(count as u64, 1);
        let attempt = |serial| OpenAttempt {
            name: Attempt { writer, serial },
            writer: Some(self.clone()),
            _lease: None,
            is_harmless: false.into(),
        };
        Ok(serials.map(attempt).collect())
    }

    /// Begins one attempt, and sets the names after it aside, so many in all. None is fenced while it lives.
    pub async fn begin_run(self: &Arc<Self>, count: u64) -> Result<OpenAttempt> {
        let name = Attempt { writer: self.id().await?, serial: self.open(1, count).start };
        Ok(OpenAttempt {
            name,
            writer: Some(self.clone()),
            _lease: None,
            is_harmless: false.into(),
        })
    }

    pub async fn lease(self: Arc<Self>, worker: NodeId, count: u16) -> Result<Lease> {
        let writer = self.id().await?;
        let serials = self.open(1, count.max(1).into());
        let first = Attempt { writer, serial: serials.start };
        self.serials.lock().leases.insert(first, worker);
        self.host.clone().spawn(async move {
            // A worker that has died answers no recall, and must not hold up an erasure for long.
            let end = Instant::now() + Lease::HELD_FOR;
            sleep(Lease::HELD_FOR / 2).await;
            while Instant::now() < end && self.newest_erasure().is_none() {
                rest(LOOK_EVERY).await;
            }
            self.end_lease(first);
        });
        Ok(Lease { writer, serials })
    }

    fn end_lease(&self, first: Attempt) {
        let mut serials = self.serials.lock();
        serials.leases.remove(&first);
        serials.open.remove(&first.serial);
    }

    /// Ends the leases under which no attempt is under way.
    async fn recall_leases(&self) {
        let leases = self.serials.lock().leases.clone();
        let limit = self.ledger.stretched(RECALL_TIMEOUT);
        let recall = async |(first, worker)| {
            if self.net.call(worker, &RecallLease(first), limit).await == Ok(true) {
                self.end_lease(first);
            }
        };
        join_all(Vec::from_iter(leases.into_iter().map(recall))).await;
    }

    /// The snapshot at which the newest of the unfinished erasures began.
    fn newest_erasure(&self) -> Option<Snapshot> {
        let catalog = self.ledger.catalog();
        let removals = catalog.tables.keys().filter_map(|&it| self.ledger.removals(it).state());
        removals.filter(|it| it.erased < it.erasing).map(|it| it.erasing_since).max()
    }

    /// Takes the next serials, in so many runs. None of a run is fenced until its first is no longer open.
    fn open(&self, runs: u64, each: u64) -> Range<u64> {
        let mut serials = self.serials.lock();
        let first = serials.next;
        serials.next += runs * each;
        serials.open.extend((0..runs).map(|nth| (first + nth * each, each)));
        first..serials.next
    }

    /// Makes the next attempt open a new writer, since someone took this gateway for dead.
    pub async fn was_fenced(&self, writer: WriterId) {
        self.id.lock().await.take_if(|id| *id == writer);
    }

    async fn keep_fencing(self: Arc<Self>) {
        // Opening a writer is what fences the attempts of this gateway's last incarnation.
        while self.id().await.is_err() {
            sleep(FENCE_ABANDONED_EVERY).await;
        }
        let (mut fence, mut raised) = (0_u64, Instant::now());
        let (mut spared, mut begun_by_last_look) = (Spared::default(), 0);
        let (mut erasure, mut pause) = (None, FENCE_ABANDONED_EVERY);
        let (mut held_up_since, look_every) = (None, self.host.erasure_pause(LOOK_EVERY));
        loop {
            let next_look = Instant::now() + pause;
            while Instant::now() < next_look && self.newest_erasure() <= erasure {
                rest(look_every).await;
            }
            let before = std::mem::replace(&mut erasure, self.newest_erasure());
            pause =
                if erasure > before { look_every } else { FENCE_ABANDONED_EVERY.min(2 * pause) };
            if erasure.is_some() {
                self.recall_leases().await;
            }
            if erasure.is_none() || self.serials.lock().staged.len() <= MOST_SPARED {
                held_up_since = None;
            } else if held_up_since
                .take_if(|it: &mut Instant| it.elapsed() >= self.patience)
                .is_some()
            {
                self.give_up(|nth, _| nth >= MOST_SPARED);
            } else {
                held_up_since.get_or_insert_with(Instant::now);
            }
            let is_urgent = raised.elapsed() >= FENCE_ALL_EVERY || erasure.is_some();
            let slow_below = if erasure.is_some() { fence.max(begun_by_last_look) } else { fence };
            let is_due = {
                let serials = self.serials.lock();
                begun_by_last_look = serials.next;
                serials.highest_abandoned >= Some(fence)
                    || serials.next > fence && is_urgent
                    || !spared.staged.iter().all(|it| serials.staged.contains_key(it))
                    || !spared.slow.keys().all(|it| serials.open.contains_key(it))
                    || spared != Spared::default() && erasure.is_some()
            };
            if is_due && let Ok(higher) = self.raise_fence(slow_below).await {
                (fence, spared) = higher;
                raised = Instant::now();
            }
        }
    }

    /// Spares the staged attempts, and the others below a serial. Gives the new fence, and what it spares.
    async fn raise_fence(&self, slow_below: u64) -> Result<(u64, Spared)> {
        let writer = self.id().await?;
        self.give_up(|_, copied| copied.is_some_and(|it| it.may_be_erased(&self.ledger)));
        let (serial, spared) = {
            let Serials { next, open, staged, .. } = &*self.serials.lock();
            let slow = open.range(..slow_below).filter(|(first, _)| !staged.contains_key(first));
            let mut slow =
                BTreeMap::from_iter(slow.take(MOST_SPARED).map(|(&first, &count)| (first, count)));
            let mut staged = BTreeSet::from_iter(staged.keys().copied().take(MOST_SPARED));
            let is_unspared = |first: &u64| !staged.contains(first) && !slow.contains_key(first);
            let serial = open.keys().copied().find(is_unspared).unwrap_or(*next);
            staged.retain(|&it| it < serial);
            slow.retain(|&first, _| first < serial);
            (serial, Spared { staged, slow })
        };
        self.ledger.fence_around(Attempt { writer, serial }, spared.clone()).await?;
        Ok((serial, spared))
    }

    /// Lets the fence pass some staged batches, which are chosen by their order and by their sources.
    fn give_up(&self, is_in_the_way: impl Fn(usize, Option<CopiedRows>) -> bool) {
        let staged = self.serials.lock().staged.clone();
        for (nth, (serial, copied)) in staged.into_iter().enumerate() {
            if is_in_the_way(nth, copied) {
                self.serials.lock().end(serial, false);
            }
        }
    }

    async fn id(&self) -> Result<WriterId> {
        let mut id = self.id.lock().await;
        // The placement controller closes the writer of a gateway that it takes for dead.
        id.take_if(|&mut writer| self.ledger.fences().covers(Attempt { writer, serial: u64::MAX }));
        match *id {
            Some(id) => Ok(id),
            None => Ok(*id.insert(self.ledger.open_writer().await?)),
        }
    }
}

impl Serials {
    fn end(&mut self, serial: u64, is_harmless: bool) {
        self.open.remove(&serial);
        self.staged.remove(&serial);
        if !is_harmless {
            self.highest_abandoned = self.highest_abandoned.max(Some(serial));
        }
    }
}

impl OpenAttempt {
    pub fn leased(name: Attempt, lease: Arc<Attempt>) -> Self {
        Self { name, writer: None, _lease: Some(lease), is_harmless: false.into() }
    }

    /// One of a [run](Writer::begin_run), which some gateway keeps open.
    pub fn within_run(name: Attempt) -> Self {
        Self { name, writer: None, _lease: None, is_harmless: false.into() }
    }

    /// Says that its copies are made, and that it now waits for its transaction.
    pub fn staged(&self, copied: Option<CopiedRows>) {
        if let Some(writer) = &self.writer {
            writer.serials.lock().staged.insert(self.name.serial, copied);
        }
    }

    /// Whether it was staged, and has been given up for the sake of an erasure.
    pub fn is_given_up(&self) -> bool {
        self.writer
            .as_ref()
            .is_some_and(|it| !it.serials.lock().open.contains_key(&self.name.serial))
    }

    /// Says that it may end before it has made any copy, and will then need no fence.
    pub fn spare(&self) {
        self.is_harmless.store(true, Relaxed);
    }

    /// Says that a [spare](Self::spare) one is about to make copies.
    pub fn used(&self) {
        self.is_harmless.store(false, Relaxed);
    }

    pub fn committed(&self) {
        self.is_harmless.store(true, Relaxed);
    }
}

impl Drop for OpenAttempt {
    fn drop(&mut self) {
        let Some(writer) = &self.writer else { return };
        writer.serials.lock().end(self.name.serial, self.is_harmless.load(Relaxed));
    }
}
