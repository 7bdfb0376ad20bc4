//! The memory for the tile that a scan has in hand.
//!
//! A tile stays unpacked while its scan waits for the next step, so that memory would grow with the
//! number of scans. Each therefore reserves it first, and waits its turn if the budget is taken. It
//! holds nothing while it waits, and a tile that is larger than the budget is read alone. Forks
//! reserve nothing, since they are no more than the cores.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The budget is counted in these, and less than one is free, so that new batches never wait.
const UNIT_BYTES: usize = 1 << 20;

/// What all the scans of a node share.
#[derive(Clone)]
pub struct TileBudget {
    free: Arc<Semaphore>,
    units: usize,
}

impl TileBudget {
    pub fn new(bytes: usize) -> Self {
        let units = (bytes / UNIT_BYTES).clamp(1, u32::MAX as usize);
        Self { free: Arc::new(Semaphore::new(units)), units }
    }

    pub fn reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), held: None, lacking: None, has_waited: false }
    }
}

/// One scan's part of the budget.
pub struct Reservation {
    budget: TileBudget,
    held: Option<OwnedSemaphorePermit>,
    lacking: Option<u32>,
    /// Whether what it holds is for a tile that has yet to be opened.
    has_waited: bool,
}

impl Reservation {
    /// Moves on to a tile of this size, and says whether there is room. Those who wait come first.
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        let units = (bytes / UNIT_BYTES).min(self.budget.units);
        let has_enough = self.held.as_ref().is_some_and(|held| held.num_permits() >= units);
        if !(std::mem::take(&mut self.has_waited) && has_enough) {
            self.held = None;
            self.held = self.budget.free.clone().try_acquire_many_owned(units as u32).ok();
        }
        self.lacking = self.held.is_none().then_some(units as u32);
        self.held.is_some()
    }

    pub fn is_lacking(&self) -> bool {
        self.lacking.is_some()
    }

    /// Waits for the room that was last refused.
    pub async fn wait(&mut self) {
        if let Some(units) = self.lacking.take() {
            self.held = self.budget.free.clone().acquire_many_owned(units).await.ok();
            self.has_waited = true;
        }
    }
}
