//! Names this gateway's attempts, and has the ledger fence those that it gave up.
//!
//! A worker may delete an uncommitted copy only once its attempt can never be committed. One ledger
//! record says so for many: the *fence*, below which every attempt of this writer is over.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Attempt, Result, WriterId};
use tokio::time::{Instant, sleep};

/// Garbage is in no hurry, and every worker has to hear of each new fence.
const FENCE_ABANDONED_EVERY: Duration = Duration::from_secs(10);
/// Committed attempts can leave garbage too: a copy that arrives after its batch has been fetched.
const FENCE_ALL_EVERY: Duration = Duration::from_secs(50);

pub struct Writer {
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

/// An attempt that is under way. Dropping it, wherever the task stands, abandons it.
pub struct OpenAttempt<'a> {
    pub name: Attempt,
    writer: &'a Writer,
    is_committed: bool,
}

impl Writer {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, id: None.into(), serials: Mutex::default() }
    }

    pub async fn begin(&self) -> Result<OpenAttempt<'_>> {
        let writer = self.id().await?;
        let mut serials = self.serials.lock();
        let serial = serials.next;
        serials.next += 1;
        serials.open.insert(serial);
        Ok(OpenAttempt { name: Attempt { writer, serial }, writer: self, is_committed: false })
    }

    /// Makes the next attempt open a new writer, since someone took this gateway for dead.
    pub async fn was_fenced(&self, writer: WriterId) {
        self.id.lock().await.take_if(|id| *id == writer);
    }

    pub async fn keep_fencing(&self) {
        // Opening a writer is what fences the attempts of this gateway's last life.
        while self.id().await.is_err() {
            sleep(FENCE_ABANDONED_EVERY).await;
        }
        let (mut fence, mut raised) = (0, Instant::now());
        loop {
            sleep(FENCE_ABANDONED_EVERY).await;
            let is_due = {
                let serials = self.serials.lock();
                serials.highest_abandoned >= Some(fence)
                    || (serials.next > fence && raised.elapsed() >= FENCE_ALL_EVERY)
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

impl OpenAttempt<'_> {
    pub fn committed(mut self) {
        self.is_committed = true;
    }
}

impl Drop for OpenAttempt<'_> {
    fn drop(&mut self) {
        let mut serials = self.writer.serials.lock();
        serials.open.remove(&self.name.serial);
        if !self.is_committed {
            serials.highest_abandoned = serials.highest_abandoned.max(Some(self.name.serial));
        }
    }
}
