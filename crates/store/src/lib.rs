//! One node's disk: the copies of batches that it holds, and exactly which it lacks.
//!
//! Two kinds of fact meet here. A *copy* is a batch's bytes under the name of one attempt to save
//! it; it may be the last in the world, so it is synced before it is acknowledged. An *entry* says
//! that the ledger has committed some attempt; it can be had again, so it is written lazily. A
//! batch is held when both are here and agree, and a shard answers for a snapshot only when it has
//! every entry up to it and holds every batch. A crash, an empty disk, an old disk and a flipped bit
//! all come down to an entry or a copy that is missing, and are all mended alike.
//!
//! Each shard has a folder. Copies and entries are appended to its `log`; committed batches then
//! settle into immutable `segment`s, where they are coded against each other. `holdings` is the
//! account of both, kept in memory.
//!
//! This crate must not know about the network: others bring it entries and missing copies.

mod batch;
mod folder;
mod frame;
mod holdings;
mod log;
mod lull;
mod morsels;
mod piece;
mod reader;
mod recovery;
mod segment;
mod store;
mod upkeep;

pub use batch::Wanted;
pub use holdings::Status;
pub use morsels::{Morsel, Morsels, Scanned};
pub use reader::{Scan, ShardReader};
pub use store::{Scrubbed, Store, StoreConfig};
pub use tallyfold_codec::Condition;
