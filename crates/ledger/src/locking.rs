//! A gateway's side of [locks](crate::rules::locks), and what else it asks when it checks a transaction.

use std::{collections::BTreeMap, time::Duration};

use tallyfold_model::{Result, Shard, Span, TableId, TimeSpan};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Ledger,
    rules::{Command, Done, WriteSet},
};

/// A lock that is held for longer is taken to be a dead gateway's. Batches may wait about this long for it.
const LONGEST_LOCK: Duration = Duration::from_secs(2);
const LOOK_FOR_STALE_LOCKS: Duration = Duration::from_secs(1);

/// A lock, which ends when its transaction commits or when this is dropped.
pub struct Lock {
    ledger: Ledger,
    id: u64,
    /// Whether the ledger is known not to have it.
    has_ended: bool,
}

impl Lock {
    /// What a [`crate::CheckedWrites`] calls it.
    pub fn id(&self) -> u64 {
        self.id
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

impl Ledger {
    /// Keeps other writers from some rows, unless another has them. This replica then shows every write to
    /// them that there has been.
    pub async fn try_lock(&self, writes: Vec<WriteSet>) -> Result<Option<Lock>> {
        let mut lock = Lock { ledger: self.clone(), id: self.0.host.random(), has_ended: false };
        let (snapshot, mut answers) = self.0.submit(vec![Command::Lock(lock.id, writes)]).await?;
        lock.has_ended = answers.remove(0)? == Done::CheckAgain;
        self.reached(snapshot).await;
        Ok((!lock.has_ended).then_some(lock))
    }

    /// Breaks the locks whose holders have died, for as long as it runs.
    pub async fn break_stale_locks(self) {
        let mut first_seen = BTreeMap::new();
        loop {
            sleep(LOOK_FOR_STALE_LOCKS).await;
            let held = self.0.state(|state| Vec::from_iter(state.locks.held.keys().copied()));
            first_seen.retain(|id, _| held.contains(id));
            for id in held {
                if first_seen.entry(id).or_insert_with(Instant::now).elapsed() >= LONGEST_LOCK {
                    self.unlock(id).await;
                }
            }
        }
    }

    /// If this fails, the lock is broken later.
    async fn unlock(&self, id: u64) {
        let _ = timeout(LONGEST_LOCK, self.0.submit(vec![Command::Unlock(id)])).await;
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
