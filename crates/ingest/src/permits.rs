//! Bounds how many batches a gateway has in transfer or half decoded for its clients.
//!
//! The size of a batch is known only once it is decoded, so a fetch takes one of a few permits for that. It
//! has none while it waits for the ledger, and no holder may keep more than half of them waiting. So one
//! that is frozen, or whose disk hangs, holds up only the fetches that need it.

use tallyfold_host::{Place, Queue};
use tallyfold_model::NodeId;

/// The permits of all fetches.
pub struct Permits {
    all: Queue,
    /// Has no bound but each holder's portion.
    of_holders: Queue,
}

/// One fetch's claim. It holds a permit from when its rows are asked for until it is dropped. The default
/// has no limit.
#[derive(Default)]
pub struct Permit<'a> {
    permits: Option<&'a Permits>,
    held: Option<Place>,
}

impl Permits {
    /// There are at least two.
    pub fn new(count: usize) -> Self {
        Self { all: Queue::new(count.max(2)), of_holders: Queue::new(usize::MAX) }
    }

    /// A claim that holds nothing yet.
    pub fn claim(&self) -> Permit<'_> {
        Permit { permits: Some(self), held: None }
    }
}

impl Permit<'_> {
    /// Waits for a permit, unless it has one. What it gives is to be kept until the holder has answered.
    pub(crate) async fn take(&mut self, holder: NodeId) -> Option<Place> {
        let permits = self.permits.filter(|_| self.held.is_none())?;
        let portion = permits.of_holders.portion(Some(holder.0.into()), permits.all.width() / 2);
        let share = portion.enter().await;
        self.held = Some(permits.all.enter().await);
        Some(share)
    }

    pub(crate) fn give_back(&mut self) {
        self.held = None;
    }
}
