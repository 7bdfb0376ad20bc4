//! What counts, and where it lives: one replicated record of batches, tables and nodes.
//!
//! The ledger is a Raft log, and a snapshot is a position in it. Voters and gateways each keep a
//! whole replica and use it through a [`Ledger`]. Workers keep none: a [`Follower`] tells them of
//! the batches in their own partitions, and keeps the records of the old ones in the ledger's stead.
//!
//! From the inside out: `rules` says what each command does, as plain functions; `storage` keeps
//! the log and the state on a disk that may lie; `consensus` runs openraft over them, and decides
//! when a restarted voter may be believed; `ticks` gathers requests so that they share messages, at
//! the pace of a `group_commit`; `feed` answers the followers; `sealing` moves old records to the
//! workers; `retention` has old batches expire; `removals` retracts and replaces them;
//! `directory` says which partition owns each key; and every node is a `high_water_mark` of what the ledger has said.
//!
//! This crate must not know about rows.

mod advisory;
mod audit;
mod beat;
mod changes;
mod cluster;
mod config;
mod consensus;
mod directory;
mod exceptions;
mod expiry;
mod feed;
mod follower;
mod group_commit;
mod head;
mod high_water_mark;
mod isolation;
mod known_digests;
mod ledger;
mod lineage;
mod locking;
mod move_note;
mod moved_rows;
mod node;
mod period;
mod promotion;
mod removals;
mod retention;
mod scheduling_lag;
// These three are open only so that `migrate` can build a replica from an older one.
#[doc(hidden)]
pub mod rules;
#[doc(hidden)]
pub mod sealing;
mod shared_shards;
#[doc(hidden)]
pub mod storage;
mod tails;
mod ticks;
mod time;
mod version_marker;
mod wall_time;

pub use advisory::{AdvisoryLock, AdvisoryLocks};
pub use audit::Tally;
pub use beat::{Arrival, Beat, RelativeBeat};
pub use config::{Config, Storage};
pub use directory::{KeysByOwner, LookedUp};
pub use exceptions::Exceptions;
pub use expiry::{ExpiringRows, Expiry, FoldedPart};
pub use follower::{Cursor, Follower, Progress, Update};
pub use head::LedgerHead;
pub use high_water_mark::Outdated;
pub use ledger::Ledger;
pub use locking::{Lock, LockRequest, Locker};
pub use moved_rows::{CountRows, TestOrigins};
pub use removals::{RemovedBatches, TableRemovals};
pub use rules::{
    Advance, AlterTable, Claim, Clause, Commit, CountedRows, Dependencies, Epoch, ErasureStep,
    Fences, Gap, GapDetail, HandOver, HomeRequest, KeyChange, KeyGaps, KeySearch, OLD_BACKUP_NOTE,
    Offset, Offsets, Outcome, Parts, Placed, Premises, RemainingKeys, Route, ShardStatus, Spared,
    Staged, Step, Takings, TestedBy, Transaction, UPGRADE_NOTE, conflict, retired, too_old,
};
pub use rules::{
    CROWDED_AT_ONE_IN, CUTS, CheckedWrites, ClusterVersion, LogPosition, UsedIdentities, WriteSet,
};
pub use rules::{CompactParts, Findings, Questions, RowsFound};
pub use scheduling_lag::is_slow_beside;
pub use sealing::{
    AskListed, FindUnlisted, FirstSaved, Inventory, Lost, Quarantined, TakeInventory, UnlistedCopy,
};
pub use shared_shards::Statuses;
pub use storage::IdentitySet;
pub use tails::Tail;
pub use ticks::{TOKEN_RECHECK, unless_revoked};
pub use version_marker::check_folder_version;
