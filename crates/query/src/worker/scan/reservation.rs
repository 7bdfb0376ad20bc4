//! The memory for the tile that a scan has in hand.
//!
//! A tile stays unpacked while its scan waits for the next step, so that memory would grow with the
//! number of scans. Each therefore reserves it first, and waits its turn if the budget is taken. It
//! holds nothing while it waits, and a tile that is larger than the budget is read alone. Forks
//! reserve nothing, since they are no more than the cores.

use tallyfold_host::{Budget, Reservation};

/// The budget is counted in these, and less than one is free, so that new batches never wait.
const UNIT_BYTES: usize = 1 << 20;

/// One scan's part of the budget that all the scans of a node share.
pub struct TileReservation {
    held: Reservation,
    lacking_bytes: Option<usize>,
    /// Whether what it holds is for a tile that has yet to be opened.
    has_waited: bool,
}

impl TileReservation {
    pub fn new(budget: &Budget) -> Self {
        Self { held: budget.empty_reservation(), lacking_bytes: None, has_waited: false }
    }

    /// Moves on to a tile of this size, and says whether there is space. Those who wait come first.
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        let bytes = (bytes - bytes % UNIT_BYTES).min(self.held.budget().total_bytes());
        if !(std::mem::take(&mut self.has_waited) && self.held.bytes() >= bytes) {
            self.held.shrink_to(0);
        }
        let has_capacity = self.held.try_resize(bytes, 0);
        self.lacking_bytes = (!has_capacity).then_some(bytes);
        has_capacity
    }

    pub fn is_lacking(&self) -> bool {
        self.lacking_bytes.is_some()
    }

    /// Waits for the space that was last refused.
    pub async fn wait(&mut self) {
        if let Some(bytes) = self.lacking_bytes.take() {
            self.held = self.held.budget().reserve(bytes).await;
            self.has_waited = true;
        }
    }
}
