//! A replica on disk, in one folder:
//!
//! - `log/` and `vote`: Raft's log and ballot, synced before anything is promised;
//! - `index-N`: records, epochs, sealed identities and the key directory, written as the log is applied and synced at checkpoints;
//! - `index-N-spare`: a second copy of that index's files;
//! - `index-N-keys`: the runs of the key directory, which are derived from that index;
//! - `head`: all the rest of the state as of the last checkpoint, and which index goes with it.
//!
//! Every part is checksummed, and checked from time to time. What can be neither read nor mended is
//! treated as never written, once others are known to have it. That makes a damaged disk an old disk,
//! and the rule for returning voters makes an old disk safe. What has a true checksum
//! and still cannot be read is no damage: it is left alone, and the replica does not start.

mod directory;
mod epochs;
pub mod frame;
mod identities;
mod identity_filter;
mod index;
pub mod keys;
mod log;
mod losses;
mod lsm_index;
#[cfg(test)]
mod measure;
mod moments;
mod outlines;
mod plain_index;
mod records;
mod replica;
mod salvage;
mod segments;
mod spare_files;
mod stamps;
mod sweep;
#[cfg(test)]
mod tests;
mod timeline;
mod tombstones;
mod ttl_buckets;
mod watchdog;

pub use crate::consensus::{Commands, LogEntry, LogId, Membership};
pub(crate) use frame::encoded_bytes;
pub use frame::{decode, encode};
use identities::Identities;
pub use identities::IdentitySet;
pub(crate) use identities::Whereabouts;
pub use index::{Index, IndexFiles, Pair, Pairs, Writes, open as open_index};
pub(crate) use log::Log;
pub use lsm_index::blame;
pub(crate) use outlines::{Detail, Outline};
pub(crate) use records::first_page;
pub use records::{keys_of, pairs_of};
pub(crate) use replica::{Chunk, Download, Loan};
pub use replica::{Head, Replica, View};
pub use salvage::{Run, Salvage};
pub use segments::parse_name;
pub use timeline::{EpochTimeline, Fingerprint, Mark, fingerprint, fingerprint_of};
pub(crate) use watchdog::Watchdog;
