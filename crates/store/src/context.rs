//! What all shards of a store share.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{Error, Shard, Snapshot, Table, TableId, Version};
use tokio::sync::{Notify, Semaphore};

use crate::{
    allowance::Allowance, cache::Cache, config::StoreConfig, open_files::OpenFiles,
    resolver::Grants,
};

/// The logs may take one in so many of the files that the process may have open, and so may the segments
/// that lookups keep open. The rest is for scans, the ledger, peers and clients.
const OPEN_FILES_ONE_IN: usize = 8;

/// The newest declaration of a table, if the ledger has been heard and the table exists.
pub type Tables = Box<dyn Fn(TableId) -> Option<Arc<Table>> + Send + Sync>;

pub struct StoreContext {
    pub host: Host,
    pub config: StoreConfig,
    /// See [`crate::Store::verify_by`].
    pub tables: OnceLock<Tables>,
    /// See [`crate::Store::follow_version`].
    pub version: OnceLock<Box<dyn Fn() -> Version + Send + Sync>>,
    /// See [`crate::Store::end_earlier_incarnations`].
    pub earlier_incarnations_end: OnceLock<Snapshot>,
    /// Held while a large batch is decoded for its verification.
    pub verifying: Mutex<()>,
    /// Held while a [run of the log](crate::coalesced) is made a block. Other scans meanwhile read batch by batch.
    pub making_run: Mutex<()>,
    /// The folders of removed shards that may still be on the disk.
    pub undeleted: Mutex<BTreeMap<String, Shard>>,
    pub damage_found: Notify,
    pub uncommitted_copies_lost: AtomicU64,
    /// One segment is written at a time, which bounds the memory and the cores that it takes.
    pub compacting: tokio::sync::Mutex<()>,
    /// The sizes of the segments that were made from the log alone, and of all others.
    pub flushed_bytes: AtomicU64,
    pub rewritten_bytes: AtomicU64,
    pub cache: Cache,
    /// The losers of tiles, and their true totals. Each has a cache of its own, since what it is made from is far
    /// larger, and would drive it out.
    pub losers: Cache,
    pub patches: Cache,
    /// The rows that deletions have taken from tiles, for the same reason.
    pub deleted: Cache,
    /// The [runs of the log](crate::coalesced) as blocks. Those of a busy shard take about what its log does.
    pub runs: Cache,
    /// The pages of marks, which grow with every correction, and would drive out the guides of point reads.
    pub pages: Cache,
    /// Those guides, and the maps of their blocks' series. A topic's take 6 B a row, and others a tenth of that.
    pub guides: Cache,
    /// The filters of all keys, which only the resolvers of feeds without an order make.
    pub seen_keys: Cache,
    /// What the resolvers may keep: their tables of series, an index of the newest batches, marks that
    /// are in no page yet, and the rows that were superseded last, with and without their values.
    pub series_tables: Allowance,
    pub recent_keys: Allowance,
    pub recent_marks: Allowance,
    pub kept_rows: Allowance,
    pub changes: Allowance,
    /// What their chores take while they run.
    pub chores: Grants,
    /// What the marks that are in no page, and the runs of sorts, may grow to while the disk takes none.
    pub unspilled: Allowance,
    /// What lookups may keep: filters of the keys in the logs, and open segments.
    pub lookups: Allowance,
    /// How many segments they may keep open.
    pub open_segments: Arc<Semaphore>,
    pub open_logs: Arc<OpenFiles>,
}

impl StoreContext {
    pub fn new(host: Host, config: StoreConfig) -> Self {
        let budget_bytes = config.masks_budget_bytes;
        let open_files = host.most_open_files() / OPEN_FILES_ONE_IN;
        Self {
            open_segments: Semaphore::new(open_files).into(),
            open_logs: OpenFiles::new(host.clone(), open_files),
            cache: Cache::new(budget_bytes / 16 * 5),
            losers: Cache::new(budget_bytes / 4),
            deleted: Cache::new(budget_bytes / 2),
            patches: Cache::new(budget_bytes / 4 * 3),
            runs: Cache::new(budget_bytes / 4 * 3),
            pages: Cache::new(budget_bytes / 4),
            guides: Cache::new((budget_bytes / 4).saturating_mul(5)),
            seen_keys: Cache::new(budget_bytes),
            series_tables: Allowance::new(budget_bytes),
            recent_keys: Allowance::new(budget_bytes / 4),
            kept_rows: Allowance::new(budget_bytes / 16),
            changes: Allowance::new(budget_bytes / 2),
            chores: Grants::new(&host, budget_bytes),
            recent_marks: Allowance::new(budget_bytes / 16),
            unspilled: Allowance::new(budget_bytes.saturating_mul(8)),
            lookups: Allowance::new(budget_bytes / 16),
            host,
            config,
            tables: Default::default(),
            version: Default::default(),
            earlier_incarnations_end: Default::default(),
            verifying: Default::default(),
            making_run: Default::default(),
            undeleted: Default::default(),
            damage_found: Default::default(),
            uncommitted_copies_lost: Default::default(),
            compacting: Default::default(),
            flushed_bytes: Default::default(),
            rewritten_bytes: Default::default(),
        }
    }
}

pub fn unheard() -> Error {
    Error::unavailable("the ledger has yet to be heard")
}
