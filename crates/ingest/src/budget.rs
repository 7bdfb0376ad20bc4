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
        let cost = (bytes + Self::OVERHEAD_BYTES).min(self.total_bytes as usize) as u32;
        self.free.clone().try_acquire_many_owned(cost).map_err(|_| {
            Error::new(Code::Overloaded, "too many batches are on their way; send this one again")
        })
    }
}
