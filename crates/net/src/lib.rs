//! Metered calls between nodes. This crate must not know what any message means.
//!
//! There is one pattern: a [`Request`] and its reply. A big transfer is a series of calls and a
//! feed is a call that waits. Any call may be lost, doubled, late or overtaken, so every handler
//! must be idempotent. A [`Net`] runs over TCP, or over a [`MemoryNetwork`] that does all of those
//! things on purpose.

mod bulk;
mod endpoint;
mod lifts;
mod lobby;
mod losses;
mod memory;
mod meter;
mod net;
mod request;
mod tcp;
mod versions;

pub use bulk::Progress;
pub use lobby::{Lobby, Visitor};
pub use memory::{MemoryNetwork, Weather};
pub use meter::{KernelCounts, Traffic};
pub use net::Net;
pub use request::{Linger, MAX_MESSAGE_BYTES, Method, Purpose, Request};
pub use tcp::{PeerTls, crypto, listen};
pub use versions::Versions;
