//! The migration of the ledger.
//!
//! Replicas have their checkpoints at different places of the log, and after a crash their logs differ.
//! If each converted its own, any difference between the old rules and today's would part them for good.
//! So one voter converts the best log, and the others start like replicas that have lost their disks.
//! Each keeps its old files until it has caught up.

mod choice;
mod convert;
mod epochs;
mod lost_manifests;
mod old_replica;
mod tombstones;

pub use self::{
    choice::Standing,
    old_replica::{OldPairs, is_old, remove_superseded_files},
};

/// With the id of the cluster, the name of an old replica within [`crate::folder::ROOT`].
pub const PREFIX: &str = "ledger-";

/// Where the old replica of the cluster with this id lies while it is converted.
pub fn old_folder(cluster: &str) -> String {
    format!("{}/{PREFIX}{cluster}", crate::folder::ROOT)
}
