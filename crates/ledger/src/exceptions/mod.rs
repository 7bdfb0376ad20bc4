//! How a worker knows its own keys without asking.
//!
//! No row lies outside its key's owners. So if a key has a sole owner, a committed row shows which that is.
//! The other keys are the *exceptions*: those with several owners, a reservation or a doubt. A worker has a
//! [`mirror`] of the exceptions that name one of its partitions. Its feed brings their changes, and after a
//! start it fetches a [`listing`] once. If they do not fit its memory, it looks the table's keys up instead.
//!
//! Three rules keep that proof sound. The claims' model finds a misplaced row without any one of them.
//!
//! - The mirror is at least as new as the rows. A key that was handed to a shard has rows there, and yet its
//!   earlier times belong to another.
//! - A shard vacates a key once its rows are erased or have expired, and the key then leaves the mirror. So
//!   rows prove nothing until the store has been fed as far as the [last loss](Exceptions::last_loss).
//! - The commit names the mirror's snapshot, and the ledger refuses it if a later cession concerns it.

pub(crate) mod listing;
pub(crate) mod mirror;

use tallyfold_model::{KeyFingerprint, Owners, PartitionId, Snapshot, TableId};

pub use self::mirror::Exceptions;
use crate::storage::View;

/// A page must arrive within a second, so a worker with more changes than this fetches a listing instead.
const MOST_CHANGES_A_PAGE: usize = 8192;

/// About the memory that an exception takes in a map.
pub(crate) const EXCEPTION_BYTES: usize = 176;

/// The keys that have changed since a worker's last page, each with its owners afterwards, in order. There
/// are none if the worker must begin again.
pub(crate) type ExceptionNews = Option<Vec<(TableId, KeyFingerprint, Option<Owners>)>>;

/// The news for the holder of some partitions.
pub(crate) fn news(view: &View, seen: Option<Snapshot>, held: &[PartitionId]) -> ExceptionNews {
    let changes =
        view.recent_changes(seen?, Some(held), |it| Some((it.table, it.key, it.after.clone())));
    changes.filter(|changes| changes.len() <= MOST_CHANGES_A_PAGE)
}

pub(crate) fn names_any(owners: &Owners, partitions: &[PartitionId]) -> bool {
    owners.tenures().any(|(_, owner)| partitions.contains(&owner))
}
