//! A gateway's side of [locks](crate::rules::locks), and what else it asks when it checks a transaction.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tallyfold_model::{Result, Shard, Snapshot, Span, TableId, TimeSpan, Tombstone};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Arrival, Ledger,
    rules::{Command, Done, WriteSet},
};

/// A lock that is held for longer is taken to be a dead gateway's. Batches may wait about this long for it.
const LONGEST_LOCK: Duration = Duration::from_secs(2);
const LOOK_FOR_STALE_LOCKS: Duration = Duration::from_secs(1);

/// A lock, which ends when its transaction commits or when this is dropped.
pub struct Lock {
    ledger: Ledger,
    id: u64,
    writes: Vec<WriteSet>,
    /// Whether the ledger is known not to have it.
    has_ended: bool,
}

impl Lock {
    /// Takes one as soon as it is this caller's turn.
    pub(crate) async fn wait_for(ledger: Ledger, writes: WriteSet) -> Result<Self> {
        let (pause, mut request) = (ledger.0.config.tick / 16, Locker::new(ledger).request());
        loop {
            match request.try_take(vec![writes.clone()]).await? {
                Some(lock) => return Ok(lock),
                None => sleep(pause).await,
            }
        }
    }

    /// What a [`crate::CheckedWrites`] calls it.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Whether it is a lock for all of these, of which there are some.
    pub fn covers(&self, writes: &[WriteSet]) -> bool {
        !writes.is_empty()
            && writes.iter().all(|it| self.writes.iter().any(|locked| locked.contains(it)))
    }

    /// Keeps it from being taken for stale while some work goes on. `None` if it was broken all the same.
    pub async fn held_during<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(done) = timeout(LONGEST_LOCK / 3, &mut work).await {
                return Some(done);
            }
            let next = self.ledger.0.host.random();
            let renewal = Command::RenewLock(std::mem::replace(&mut self.id, next), next);
            self.ledger
                .submit_at_once(renewal)
                .await
                .ok()
                .filter(|(_, it)| *it != Done::CheckAgain)?;
        }
    }

    /// Says that its transaction has committed, which has ended it.
    pub fn note_committed(mut self) {
        self.has_ended = true;
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        if !self.has_ended {
            let (ledger, id) = (self.ledger.clone(), self.id);
            self.ledger.0.host.spawn(async move { ledger.unlock(id).await });
        }
    }
}

/// Takes one gateway's locks. Cheap to clone.
#[derive(Clone)]
pub struct Locker {
    ledger: Ledger,
    /// Drawn at each start. It is the upper half of its locks' numbers.
    number: u32,
    /// The last time that a write to each table was turned away, and when this gateway first saw that.
    refusals: Arc<Mutex<BTreeMap<TableId, (Snapshot, Instant)>>>,
}

impl Locker {
    /// Also begins to break the locks whose holders have died.
    pub fn start(ledger: Ledger) -> Self {
        let locker = Self::new(ledger);
        locker.ledger.0.host.spawn(locker.clone().break_stale_locks());
        locker
    }

    fn new(ledger: Ledger) -> Self {
        Self { number: ledger.0.host.random() as u32, ledger, refusals: Arc::default() }
    }

    /// A request for a lock, which the ledger hears of at its first try.
    pub fn request(&self) -> LockRequest {
        LockRequest { locker: self.clone(), asked: None }
    }

    /// A write that was turned away comes again with the next tick. No new lock is taken until then, so
    /// that a stream of transactions cannot starve it.
    fn tables_with_waiting_batches(&self) -> Vec<TableId> {
        let newest = self.ledger.0.state(|state| state.locks.clone());
        let mut refusals = self.refusals.lock();
        refusals.retain(|table, (at, _)| newest.last_refusals.get(table) == Some(at));
        for (&table, &at) in &newest.last_refusals {
            refusals.entry(table).or_insert((at, Instant::now()));
        }
        let turn = self.ledger.0.config.tick * 5 / 4;
        refusals
            .iter()
            .filter(|(_, (_, seen))| seen.elapsed() < turn)
            .map(|(&table, _)| table)
            .collect()
    }

    async fn break_stale_locks(self) {
        let mut first_seen = BTreeMap::new();
        loop {
            sleep(LOOK_FOR_STALE_LOCKS).await;
            // An old refusal must not look new to the next transaction.
            self.tables_with_waiting_batches();
            let locks = self.ledger.0.state(|state| state.locks.clone());
            // A request whose turn it is holds others up just as a lock does.
            let due = locks.waiting.iter().filter(|(id, writes)| !locks.hold_up(*id, writes));
            let of_commits =
                locks.held.iter().filter(|(_, (_, sets))| !WriteSet::is_advisory(sets));
            let blocking =
                Vec::from_iter(of_commits.map(|(id, _)| *id).chain(due.map(|(id, _)| *id)));
            first_seen.retain(|(id, _), _| blocking.contains(id));
            let mut stale = BTreeSet::new();
            for id in blocking {
                let is_held = locks.held.contains_key(&id);
                let since = first_seen.entry((id, is_held)).or_insert_with(Instant::now);
                if since.elapsed() >= LONGEST_LOCK {
                    stale.insert(id);
                    // A dead gateway's other requests would each take as long again.
                    let waiting = locks.waiting.iter().map(|(other, _)| *other);
                    stale.extend(waiting.filter(|other| !is_held && other >> 32 == id >> 32));
                }
            }
            join_all(stale.into_iter().map(|id| self.ledger.unlock(id))).await;
        }
    }
}

/// A place in the queue for a lock, which is given up when this is dropped.
pub struct LockRequest {
    locker: Locker,
    /// The lock that has been asked for, and not yet granted.
    asked: Option<Lock>,
}

impl LockRequest {
    /// Keeps other writers from some rows, unless it is their turn. This replica then shows every write
    /// to those rows that there has been. Each try must name the same rows.
    pub async fn try_take(&mut self, writes: Vec<WriteSet>) -> Result<Option<Lock>> {
        let ledger = &self.locker.ledger;
        let lock = self.asked.get_or_insert_with(|| Lock {
            ledger: ledger.clone(),
            id: u64::from(self.locker.number) << 32 | ledger.0.host.random() >> 32,
            writes: writes.clone(),
            has_ended: true,
        });
        let locks = ledger.0.state(|state| state.locks.clone());
        let batches_first = self.locker.tables_with_waiting_batches();
        let is_worth_asking = match locks.hold_up(lock.id, &writes) {
            true => locks.may_queue(lock.id),
            false => writes.iter().all(|it| !batches_first.contains(&it.table)),
        };
        if !is_worth_asking {
            return Ok(None);
        }
        lock.has_ended = false;
        let (snapshot, done) = ledger.submit_at_once(Command::Lock(lock.id, writes)).await?;
        ledger.reached(snapshot).await;
        Ok(self.asked.take_if(|_| done != Done::CheckAgain))
    }
}

impl Ledger {
    /// How many locks transactions hold, at all gateways.
    pub fn held_locks(&self) -> usize {
        self.0.state(|state| state.locks.held.len())
    }

    /// Whether a transaction has given keys of a table new rows in place of their old ones since a snapshot.
    pub fn has_overwritten(&self, table: TableId, since: Snapshot) -> bool {
        self.0.state(|state| state.locks.last_overwrites.get(&table).is_some_and(|&at| since < at))
    }

    /// Others wait for as long as a lock lasts, so its commands wait for no tick.
    pub(crate) async fn submit_at_once(&self, command: Command) -> Result<(Snapshot, Done)> {
        let (snapshot, mut answers) = Arrival::Awaited.scope(self.0.submit(vec![command])).await?;
        Ok((snapshot, answers.remove(0)?))
    }

    /// If this fails, the lock is broken later.
    pub(crate) async fn unlock(&self, id: u64) {
        let _ = timeout(LONGEST_LOCK, self.submit_at_once(Command::Unlock(id))).await;
    }

    /// Whether a batch with rows at some times has been retracted or replaced within a span.
    pub fn has_retracted(&self, table: TableId, times: TimeSpan, span: Span) -> Result<bool> {
        Ok(!self.retractions(table, times, span)?.is_empty())
    }

    /// The tombstones of those batches.
    pub fn retractions(
        &self,
        table: TableId,
        times: TimeSpan,
        span: Span,
    ) -> Result<Vec<Tombstone>> {
        self.0.read_view(span.through, |view| {
            let changed =
                view.head.state.retracted.in_table(table).filter(|it| span.after < it.changed);
            let shards = changed.map(|status| Shard { table, partition: status.partition });
            let all = shards.flat_map(|it| view.live_tombstones(it, span)).map(|it| Ok(it?.entry));
            let is_apart = |it: &Tombstone| it.times.is_some_and(|it| !it.overlaps(times));
            all.filter(|it| !it.as_ref().is_ok_and(is_apart)).collect()
        })
    }
}
