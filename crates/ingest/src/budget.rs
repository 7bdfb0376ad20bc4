//! A bound on the bytes of the batches that are on their way.

use std::sync::Arc;

use tallyfold_model::{Code, Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Refuses rather than queues: a client that is told so can wait without costing us memory.
pub struct ByteBudget {
    free: Arc<Semaphore>,
    total_bytes: u32,
}

impl ByteBudget {
    /// What the tasks and messages of a batch cost, however small it is.
    const OVERHEAD_BYTES: usize = 32 << 10;

    pub fn new(total_bytes: usize) -> Self {
        let total_bytes = total_bytes.clamp(1, u32::MAX as usize);
        Self { free: Arc::new(Semaphore::new(total_bytes)), total_bytes: total_bytes as u32 }
    }

    /// Takes room until the permit is dropped. A batch larger than the whole budget goes alone.
    pub fn admit(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        self.admit_exactly(bytes + Self::OVERHEAD_BYTES)
    }

    /// The same for memory that has no tasks or messages.
    pub fn admit_exactly(&self, bytes: usize) -> Result<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_many_owned(self.cost(bytes)).map_err(|_| {
            Error::new(Code::Overloaded, "too many batches are on their way; send this one again")
        })
    }

    /// Waits for room, for a batch whose client cannot send it again.
    pub async fn wait_for(&self, bytes: usize) -> OwnedSemaphorePermit {
        let room = self.free.clone().acquire_many_owned(self.cost(bytes + Self::OVERHEAD_BYTES));
        room.await.expect("the semaphore is never closed")
    }

    fn cost(&self, bytes: usize) -> u32 {
        bytes.min(self.total_bytes as usize) as u32
    }
}
