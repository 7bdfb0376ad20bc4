//! One node's disk: the copies of batches that it holds, and exactly which it lacks.
//!
//! Two kinds of fact meet here. A *copy* is a batch's bytes under the name of one attempt to save
//! it; it may be the last in the world, so it is synced before it is acknowledged. An *entry* says
//! that the ledger has committed some attempt. It can be had again while a manifest is left, so it is
//! written lazily; but it is synced too, since without one it alone shows that its copy counts. A
//! batch is held when both are here and agree, and a shard answers for a snapshot only when it has
//! every entry up to it and holds every batch. A crash, an empty disk, an old disk and a flipped bit
//! all come down to an entry or a copy that is missing, and are all mended alike.
//!
//! Copies and entries are appended to a shard's write-ahead log. Committed batches are then flushed to
//! immutable segments, which are merged in tiers. No row is answered or rewritten until it has been
//! verified against its batch's digest, and no file is deleted on a doubt.
//!
//! Each module uses only those in its own row of this table and in the rows below.
//!
//! | modules | their job |
//! | --- | --- |
//! | `store`, `recovery` | all shards of one node, as others see them and as a start finds them |
//! | `maintenance` | a shard's tasks, which drive the next row |
//! | `reader`, `compaction`, `alignment`, `erasure`, `quarantine`, `shipping`, `resolver` | what is done with a shard |
//! | `masks`, `blocks`, `key_lookup`, `series_map`, `kept_rows` | how its rows are read, less those that do not count |
//! | `shard` | a shard, put together from the next row |
//! | `segment_set`, `wal`, `mark`, `notice` | each kind of file in a shard's folder, with its locks |
//! | `source`, `folder`, `summaries`, `superseded`, `series_table` | what all of those share, and the reporting of damage |
//! | `shard_state` | in memory: which entries are known, and where each batch lies |
//! | `segment`, `log`, `parity`, `batch`, `batch_copy` | the formats |
//!
//! This crate must not know about the network: others bring it entries, missing copies, and the
//! segments of other replicas (`shipping`).

mod alignment;
mod allowance;
mod batch;
mod batch_copy;
mod blobs;
mod blocks;
mod bloom;
mod burst;
mod cache;
mod coalesced;
mod compaction;
mod config;
mod context;
mod effort;
mod erasure;
mod erasure_progress;
mod external_sort;
mod folder;
mod frame;
mod holders;
#[doc(hidden)]
pub mod import;
mod index_verification;
mod kept_rows;
mod key;
mod key_lookup;
mod log;
mod logged_keys;
mod lull;
mod maintenance;
mod mark;
mod masks;
mod morsels;
mod notice;
mod old_keys;
mod open_files;
mod parity;
mod peers;
mod picked_rows;
mod pin;
mod quarantine;
mod reader;
mod records;
mod recovery;
mod remains;
mod removed;
mod removed_search;
mod resolver;
pub mod runs;
mod segment;
mod segment_handle;
mod segment_set;
mod selection;
mod series_map;
mod series_table;
mod shard;
mod shard_state;
mod shipping;
mod source;
mod store;
mod summaries;
mod superseded;
mod taken;
mod wal;

pub use alignment::SegmentSpans;
pub use batch::Wanted;
pub use batch_copy::{BatchCopy, CopyHash, TrimmedDigest};
pub use blobs::Blobs;
pub use config::StoreConfig;
pub use context::Tables;
pub use effort::Effort;
pub use erasure::{TrimCheck, TrimVerdict};
pub use erasure_progress::Erasure;
pub use morsels::Morsels;
pub use peers::Peers;
pub use reader::{Scan, ShardReader};
pub use recovery::has_shards;
pub use remains::Hole;
pub use removed::{CompilePredicate, RemovalNews, undeleted};
pub use shard_state::{Audited, Status};
pub use shipping::{Arrival, CopyTest, Flaw, Incoming, IncomingMarks, Offer, SegmentId, Unpacker};
pub use store::{Auditor, Scrubbed, Store};
pub use superseded::Sign;
