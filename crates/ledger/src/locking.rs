//! A gateway's side of [locks](crate::rules::locks), and what else it asks when it checks a transaction.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_model::{Result, Shard, Snapshot, Span, TableId, TimeSpan};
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
    /// What a [`crate::CheckedWrites`] calls it.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Whether it is a lock for all of these, of which there are some.
    pub fn covers(&self, writes: &[WriteSet]) -> bool {
        !writes.is_empty()
            && writes.iter().all(|it| self.writes.iter().any(|locked| locked.contains(it)))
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
    /// The last time that a batch of each table was turned away, and when this gateway first saw that.
    refusals: Arc<Mutex<BTreeMap<TableId, (Snapshot, Instant)>>>,
}

impl Locker {
    /// Also begins to break the locks whose holders have died.
    pub fn start(ledger: Ledger) -> Self {
        let locker = Self { ledger, refusals: Arc::default() };
        locker.ledger.0.host.spawn(locker.clone().break_stale_locks());
        locker
    }

    /// Keeps other writers from some rows, unless it is their turn. This replica then shows every write
    /// to those rows that there has been.
    pub async fn try_lock(&self, writes: Vec<WriteSet>) -> Result<Option<Lock>> {
        let Self { ledger, .. } = self;
        let is_taken =
            ledger.0.state(|state| writes.iter().any(|it| state.locks.exclude(it, None)));
        let waiting = self.tables_with_waiting_batches();
        if is_taken || writes.iter().any(|it| waiting.contains(&it.table)) {
            return Ok(None);
        }
        let mut lock = Lock {
            ledger: ledger.clone(),
            id: ledger.0.host.random(),
            writes: writes.clone(),
            has_ended: false,
        };
        let (snapshot, done) = ledger.submit_at_once(Command::Lock(lock.id, writes)).await?;
        lock.has_ended = done == Done::CheckAgain;
        ledger.reached(snapshot).await;
        Ok((!lock.has_ended).then_some(lock))
    }

    /// A batch that was turned away comes again with the next tick. No new lock is taken until then, so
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
            let held =
                self.ledger.0.state(|state| Vec::from_iter(state.locks.held.keys().copied()));
            first_seen.retain(|id, _| held.contains(id));
            for id in held {
                if first_seen.entry(id).or_insert_with(Instant::now).elapsed() >= LONGEST_LOCK {
                    self.ledger.unlock(id).await;
                }
            }
        }
    }
}

impl Ledger {
    /// Others wait for as long as a lock lasts, so its commands wait for no tick.
    async fn submit_at_once(&self, command: Command) -> Result<(Snapshot, Done)> {
        let (snapshot, mut answers) = Arrival::Awaited.scope(self.0.submit(vec![command])).await?;
        Ok((snapshot, answers.remove(0)?))
    }

    /// If this fails, the lock is broken later.
    async fn unlock(&self, id: u64) {
        let _ = timeout(LONGEST_LOCK, self.submit_at_once(Command::Unlock(id))).await;
    }

    /// Whether a batch with rows at some times has been retracted or replaced within a span.
    pub fn has_retracted(&self, table: TableId, times: TimeSpan, span: Span) -> Result<bool> {
        self.0.read_view(span.through, |view| {
            for status in
                view.head.state.retracted.in_table(table).filter(|it| span.after < it.changed)
            {
                for record in
                    view.live_tombstones(Shard { table, partition: status.partition }, span)
                {
                    if record?.entry.times.is_none_or(|it| it.overlaps(times)) {
                        return Ok(true);
                    }
                }
            }
            Ok(false)
        })
    }
}
