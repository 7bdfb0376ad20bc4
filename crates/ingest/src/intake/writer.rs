//! Names this gateway's attempts, and has the ledger fence those that it gave up.
//!
//! A worker may delete an uncommitted copy only once its attempt can never be committed. One ledger
//! record says so for many: the *floor*, below which every attempt of this writer is over.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use tallyfold_ledger::Ledger;
use tallyfold_model::{Attempt, Result, WriterId};
use tokio::sync::Notify;

/// Garbage is in no hurry, and every worker has to hear of each new floor.
const FENCE_EVERY: Duration = Duration::from_secs(10);

pub struct Writer {
    ledger: Ledger,
    /// Opening a writer fences the one before, so only one task may be doing it.
    id: tokio::sync::Mutex<Option<WriterId>>,
    serials: Mutex<Serials>,
    abandoned: Notify,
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
        Self { ledger, id: None.into(), serials: Mutex::default(), abandoned: Notify::new() }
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
            tokio::time::sleep(FENCE_EVERY).await;
        }
        let mut floor = 0;
        loop {
            self.abandoned.notified().await;
            while self.serials.lock().highest_abandoned >= Some(floor) {
                tokio::time::sleep(FENCE_EVERY).await;
                floor = self.raise_floor().await.unwrap_or(floor);
            }
        }
    }

    async fn raise_floor(&self) -> Result<u64> {
        let writer = self.id().await?;
        let serial = {
            let serials = self.serials.lock();
            serials.open.first().copied().unwrap_or(serials.next)
        };
        self.ledger.raise_floor(Attempt { writer, serial }).await.map(|()| serial)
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
            self.writer.abandoned.notify_one();
        }
    }
}
