//! What a batch takes of a budget while it is on its way.

use tallyfold_host::{Budget, Reservation};
use tallyfold_model::{Code, Error, Result};

/// What the tasks and messages of a batch cost, however small it is.
const OVERHEAD_BYTES: usize = 32 << 10;

/// Refuses rather than queues: a client that is told so can wait without costing us memory.
pub fn admit(budget: &Budget, bytes: usize) -> Result<Reservation> {
    budget.try_reserve(bytes + OVERHEAD_BYTES).ok_or_else(too_many)
}

/// The same for what a batch has grown by since it was `admitted` with some size. It fits if the batch is alone.
pub fn admit_growth(budget: &Budget, admitted: usize, bytes: usize) -> Result<Reservation> {
    let room = budget.total_bytes().saturating_sub(admitted + OVERHEAD_BYTES);
    budget.try_reserve(bytes.min(room / 2)).ok_or_else(too_many)
}

fn too_many() -> Error {
    Error::new(Code::Overloaded, "too many batches are on their way; send this one again")
}

/// Waits for space, for a batch whose client cannot send it again. All such batches share half of the
/// budget, since nothing is [admitted](admit) while any waits for the whole.
pub async fn wait_for(budget: &Budget, bytes: usize) -> Reservation {
    budget.portion(Some(0), budget.total_bytes() / 2).reserve(bytes + OVERHEAD_BYTES).await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn batches_that_wait_leave_space_for_those_that_cannot() {
        let budget = Budget::new(64 << 20);
        let mut staged = Vec::from_iter((0..20).map(|_| Box::pin(wait_for(&budget, 8 << 20))));
        let served = Vec::from_iter(staged.iter_mut().filter_map(|it| it.now_or_never()));
        assert!(!served.is_empty() && admit(&budget, 1 << 20).is_ok());
    }
}
