//! One node's disk: the copies of batches that it holds, and exactly which it lacks.
//!
//! Two kinds of fact meet here. A *copy* is a batch's bytes under the name of one attempt to save
//! it; it may be the last in the world, so it is synced before it is acknowledged. An *entry* says
//! that the ledger has committed some attempt; it can be had again, so it is written lazily. A
//! batch is held when both are here and agree, and a shard answers for a snapshot only when it has
//! every entry up to it and holds every batch. A crash, an empty disk, an old disk and a flipped bit
//! all come down to an entry or a copy that is missing, and are all mended alike.
//!
//! Each shard has a folder. Copies and entries are appended to its write-ahead `log`. Committed
//! batches are then flushed to immutable `segment`s, which `compaction` merges in tiers.
//! `shard_state` is the account of both, kept in memory: an entry for each batch in the log, and a
//! metadata for each segment.
//!
//! No file is deleted on a doubt. One that fails a read is quarantined, and `review` tries it
//! again. No row is answered or rewritten without `verification` that it is the one that was saved.
//!
//! Rows that the ledger has `removed` are left out of every scan, until `erasure` has rewritten their files.
//!
//! This crate must not know about the network: others bring it entries, missing copies, and the
//! segments of other replicas (`shipping`).

mod batch;
mod batch_copy;
mod blobs;
mod compaction;
mod corrections;
mod erasure;
mod folder;
mod frame;
#[doc(hidden)]
pub mod import;
mod index_verification;
mod log;
mod lull;
mod maintenance;
mod mark;
mod morsels;
mod parity;
mod reader;
mod recovery;
mod remains;
mod removed;
mod review;
mod segment;
mod selection;
mod shard_state;
mod shipping;
mod source;
mod store;
mod verification;

pub use batch::Wanted;
pub use batch_copy::{BatchCopy, TrimmedDigest};
pub use blobs::Blobs;
pub use erasure::{Erasure, Peers, TrimCheck, TrimVerdict};
pub use morsels::Morsels;
pub use reader::{Scan, ShardReader};
pub use recovery::has_shards;
pub use remains::Hole;
pub use removed::{CompilePredicate, RemovalNews, undeleted};
pub use shard_state::Status;
pub use shipping::{Arrival, Flaw, Incoming, Offer, SegmentId, Unpacker};
pub use store::{Scrubbed, Store, StoreConfig};
pub use verification::Tables;
