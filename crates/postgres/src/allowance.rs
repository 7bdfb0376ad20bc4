//! The memory that a session holds, out of one budget for all of them.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::report::{Report, Result};

/// So much needs no budget, so that greedy sessions cannot shut out ordinary ones.
const FREE_BYTES: usize = 64 << 10;

/// The default has no limit. A client that has not logged in can send only a little anyway.
#[derive(Default)]
pub struct Allowance {
    charge: Option<OwnedSemaphorePermit>,
    kept_bytes: usize,
}

impl Allowance {
    pub fn within(budget: Arc<Semaphore>) -> Self {
        Self { charge: budget.try_acquire_many_owned(0).ok(), kept_bytes: 0 }
    }

    /// The session keeps so much between two messages, and nothing else.
    pub fn keep(&mut self, bytes: usize) -> Result<()> {
        self.kept_bytes = bytes;
        self.work_on(0)
    }

    /// It holds so much besides, until the next call. It never waits, since others may hold theirs for ever.
    pub fn work_on(&mut self, bytes: usize) -> Result<()> {
        let Some(charge) = &mut self.charge else { return Ok(()) };
        let wanted = (self.kept_bytes + bytes).saturating_sub(FREE_BYTES);
        let held = charge.num_permits();
        if wanted <= held {
            drop(charge.split(held - wanted));
            return Ok(());
        }
        let more = charge.semaphore().clone().try_acquire_many_owned((wanted - held) as u32);
        let full =
            |_| Report::error("53200", "this gateway's sessions hold too much memory").fatal();
        more.map(|more| charge.merge(more)).map_err(full)
    }
}
