//! What a batch takes of a budget while it is on its way.

use tallyfold_host::{Budget, Reservation};
use tallyfold_model::{Code, Error, Result};

/// What the tasks and messages of a batch cost, however small it is.
const OVERHEAD_BYTES: usize = 32 << 10;

/// Refuses rather than queues: a client that is told so can wait without costing us memory.
pub fn admit(budget: &Budget, bytes: usize) -> Result<Reservation> {
    budget.try_reserve(bytes + OVERHEAD_BYTES).ok_or_else(|| {
        Error::new(Code::Overloaded, "too many batches are on their way; send this one again")
    })
}

/// Waits for space, for a batch whose client cannot send it again.
pub async fn wait_for(budget: &Budget, bytes: usize) -> Reservation {
    budget.reserve(bytes + OVERHEAD_BYTES).await
}
