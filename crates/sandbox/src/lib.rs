//! Runs work of unknown cost in child processes, which are metered and can be killed.
//!
//! A thread cannot be stopped in the middle of a library's loop, and an allocation cannot be refused
//! without ending the process. So a node gives such work to a *sandbox*: a child process that
//! answers one request at a time.
//!
//! - **Time.** Dropping the future of [`Sandbox::call`] kills the process. A call that lasts is given
//!   a low priority, and leaves its slot in the [`Pool`] to the calls behind it.
//! - **Memory.** The child's allocator, [`Metered`], asks the node before the heap grows. When the
//!   node and its children together would pass their limit, the largest child is killed.
//!
//! A simulation has no processes, so [`Pool::in_process`] calls the same [`Service`] directly.
//!
//! A sandbox guards against greed and crashes. It runs with the node's own privileges, and is no
//! security boundary. This crate must not know what the requests mean.

mod allocator;
mod budget;
mod child;
mod os;
mod pool;
mod process;

pub use allocator::Metered;
pub use budget::Reservation;
use bytes::Bytes;
pub use child::serve;
use futures::future::BoxFuture;
pub use os::own_resident_bytes;
pub use pool::{Pool, Sandbox, Slot, Totals};
pub use process::{Config, Usage};

/// What runs inside a sandbox. It may keep state between requests, and may lose it at any time.
pub trait Service: Send + 'static {
    /// Answers one request.
    fn handle(&mut self, request: Bytes) -> BoxFuture<'_, Bytes>;
}
