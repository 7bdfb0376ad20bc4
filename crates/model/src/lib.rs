//! The names that every part of Tallyfold shares: batch, snapshot, coverage, schema, errors.
//!
//! Everything here is plain data. This crate must not know about disks, sockets, clocks or SQL.

mod access;
mod barrier;
mod batch;
mod catalog;
mod change;
mod coverage;
mod declaration;
mod declared;
mod digest;
pub mod encoding;
mod error;
mod fill;
mod floor;
mod former_declarations;
mod history;
mod ids;
mod key;
mod layout;
mod limits;
mod loss;
mod names;
mod namespace;
mod notes;
mod origin;
mod owners;
mod plain_view;
mod reason;
mod removal;
mod schema;
pub mod since_v12;
mod state_table;
mod taken;
pub mod time;
mod version;
mod version_11;
mod watermark;

pub use access::{RESTORING, Right, Rights, TableScope, Token, TokenHash};
pub use barrier::{Concealed, ViewSecurity};
pub use batch::{Attempt, BatchId, ClusterKey, Entry, KeySet, Part, TimeSpan, ZoneMap};
pub use catalog::{Catalog, Table, Uncommitted, View};
pub use change::{Generation, ShardChange};
pub use coverage::{Coverage, Overlap, Span};
pub use declaration::Declaration;
pub use declared::{ColumnDefault, ColumnRules, Declared, OnCommit};
pub use digest::Digest;
pub use error::{Code, Error, Result};
pub use fill::{Fill, Fills, Misfit};
pub use floor::{Floor, Watermarks};
pub use history::{Alteration, Hidden, HiddenReason, History};
pub use ids::{NodeId, PartitionId, Shard, Snapshot, TableId, ViewId, WriterId};
pub use key::{KeyFingerprint, PrimaryKey, RowKeys};
pub use layout::{Layout, Member, Partition, Regions, Roles, Space};
pub use limits::{Limits, Priority};
pub use loss::{Amount, InheritedLoss, Loss, LostBatches};
pub use names::NameHistory;
pub use namespace::{
    ANY_SCHEMA, DATABASE, OWN_TEMPORARY, PUBLIC, SearchPath, TemporarySchema, name_in,
    unknown_schema,
};
pub use notes::{Index, Note, Notes};
pub use origin::RowOrigin;
pub use owners::Owners;
pub use plain_view::PlainView;
pub use reason::{Reason, WholeError};
pub use removal::{Deletion, Predicate, Removals, Tombstone};
pub use schema::{Column, ColumnType, Expiry, Placement, TableSpec};
pub use state_table::{SEEDED, StateSource, ViewChange, without_seed};
pub use taken::{Criterion, RemovalId, Taken, TakenHull, TimeSpans};
pub use version::{Version, VersionRange};
pub use watermark::RetentionWatermark;
