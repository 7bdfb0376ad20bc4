//! Segment shipping: a replica that lacks much of a span takes another's sealed file for it.
//!
//! The holder makes [`Offer`]s of its segments, and reads chunks of them. It remembers nothing about
//! a transfer, so its restart interrupts one only for as long as it is down. The receiver gathers the
//! chunks in an [`Incoming`] file, which counts for nothing until it has been checked and renamed.
//!
//! Replicas flush and compact independently, so a file may end in the middle of one of the
//! receiver's own segments. Such a file is not installed but [unpacked](Unpacker) into copies, and so
//! is one that fails a check. A keyed shard's [marks] follow its segments.

mod incoming;
pub mod marks;
mod offer;
mod unpacker;

pub use self::{
    incoming::{Arrival, Incoming},
    marks::IncomingMarks,
    offer::{Offer, SegmentId},
    unpacker::{CopyTest, Flaw, Unpacker},
};
