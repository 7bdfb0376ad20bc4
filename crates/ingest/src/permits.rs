//! Bounds how many batches a gateway has in transfer or half decoded for its clients.
//!
//! The size of a batch is known only once it is decoded, so a fetch takes one of a few permits for that. It
//! has none while it waits for the ledger, and no holder may keep more than half of them waiting. So one
//! that is frozen, or whose disk hangs, holds up only the fetches that need it.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tallyfold_model::NodeId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// The permits of all fetches.
pub struct Permits {
    all: Semaphore,
    share: usize,
    shares: Mutex<BTreeMap<NodeId, Arc<Semaphore>>>,
}

/// One fetch's claim. It holds a permit from when its rows are asked for until it is dropped. The default
/// has no limit.
#[derive(Default)]
pub struct Permit<'a> {
    permits: Option<&'a Permits>,
    held: Option<SemaphorePermit<'a>>,
}

impl Permits {
    /// There are at least two.
    pub fn new(count: usize) -> Self {
        let count = count.max(2);
        Self { all: Semaphore::new(count), share: count / 2, shares: Mutex::default() }
    }

    /// A claim that holds nothing yet.
    pub fn claim(&self) -> Permit<'_> {
        Permit { permits: Some(self), held: None }
    }
}

impl Permit<'_> {
    /// Waits for a permit, unless it has one. What it gives is to be kept until the holder has answered.
    pub(crate) async fn take(&mut self, holder: NodeId) -> Option<OwnedSemaphorePermit> {
        let permits = self.permits.filter(|_| self.held.is_none())?;
        let new_share = || Arc::new(Semaphore::new(permits.share));
        let share = permits.shares.lock().entry(holder).or_insert_with(new_share).clone();
        let share = share.acquire_owned().await.ok();
        self.held = permits.all.acquire().await.ok();
        share
    }

    pub(crate) fn give_back(&mut self) {
        self.held = None;
    }
}
