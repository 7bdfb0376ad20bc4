//! A replica on disk, in one folder:
//!
//! - `log/` and `vote`: Raft's log and ballot, synced before anything is promised;
//! - `index-N`: a record of every batch, written as commits are applied and synced at checkpoints;
//! - `head`: all the rest of the state as of the last checkpoint, and which index goes with it.
//!
//! Every part is checksummed. What cannot be read is treated as never written, which makes a
//! damaged disk an old disk; the rule for returning voters makes that safe.

mod fjall_index;
mod frame;
mod index;
mod log;
mod plain_index;
mod records;
mod replica;
mod salvage;
mod sweep;
#[cfg(test)]
mod tests;

pub(crate) use frame::{decode, encode};
pub(crate) use index::{Index, Pair, Pairs};
pub(crate) use log::Log;
pub(crate) use replica::{Head, Replica, View};
pub(crate) use salvage::Salvage;
