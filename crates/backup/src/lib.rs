//! Backups: one snapshot of a cluster as plain Parquet files, in a folder or on S3.
//!
//! ```text
//! manifest.json                        the snapshot, the declarations, and the list of parts
//! tables/readings/p3-812.2.77-….parquet  a part: the rows of consecutive batches of one shard
//! tables/readings/versions/v3-….parquet    a part of a keyed table, with its superseded rows
//! tables/readings/superseded/p3-….parquet  those rows alone, if they are set apart from the ones that count
//! earlier/                             the manifests of the last days, and the parts that only those list
//! restores/17.json                     the manifest that a restore into the cluster 17 is reading
//! kept/812/                            the whole backup of snapshot 812, which has batches that are lost
//! ```
//!
//! The command `tallyfold backup` leads, and the cluster keeps no state about it. The command asks
//! a gateway for an [`Inventory`], and then for one [`Part`] of each shard after another. The
//! gateway lists the part's batches, and a worker that holds them writes the file. The manifest is
//! written last.
//!
//! A part's name has a fingerprint of what it holds. A worker that finds the same fingerprint in the name
//! of an existing file, and finds that file sound, writes nothing. That one rule makes a backup both
//! incremental and resumable. A fingerprint may take a pass over the rows, so it is left out for a part of the
//! last manifest that nothing has [touched](Touches) since.
//!
//! Backups to one place may overlap, and any of them may stall for ever, so none holds a lease. Each
//! manifest has a *generation*, and replaces only the one that its backup began from. A file's footer
//! has the generation that it was written for, so no later backup makes a file of the same name, and
//! none adopts it unless a manifest has listed it. So what a backup deletes, no later one needs.
//!
//! A file's footer lists the identities of its batches, so a restore saves each batch again under its own.
//! For a keyed table it also says where each stood in the ledger's order, and a restore keeps to that, while the
//! [workers](Restores) share the work.
//!
//! This crate must not know about HTTP or SQL.

mod batch;
mod completion;
mod declarations;
mod destination;
mod download;
mod earlier;
mod gateway;
mod hold;
mod identities;
mod inventory;
mod kept;
mod location;
mod manifest;
mod merge;
mod part;
mod part_file;
mod permissions;
mod restore;
mod touches;
mod unfill;
mod worker;

pub use batch::Batch;
pub use completion::{Completed, Completion};
pub use declarations::RestoredDeclaration;
pub use destination::{Destination, StoredFile, StoredManifest};
pub use earlier::Earlier;
pub use gateway::{Backups, PartReply, PartRequest};
pub use hold::{Hold, HoldNote};
pub use identities::PackedIdentities;
pub use inventory::{Inventory, ShardSize};
pub use location::{LONGEST_PART, Location};
pub use manifest::{ETags, LostRows, Manifest, TableManifest, ViewManifest};
pub use merge::MergedBatches;
pub use part::{Part, PartFile, PartName, Position};
pub use part_file::{BatchRecord, PartReader};
pub use restore::{
    Check, RestoreWorker, RestoredStates, Restores, Slice, Source, Stretch, StretchReply,
};
pub use touches::Touches;
pub use worker::PartWorker;
