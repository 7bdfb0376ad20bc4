//! What a worker has worked out from its rows and keeps on disk: rollups and key dictionaries.
//!
//! Each shard has one [checkpoint](crate::checkpoint) in its own folder, which holds all its
//! dictionaries and rollups as they were at one moment. After a restart the worker reads the
//! manifest and the dictionaries, and folds only the batches that came since. Nothing else depends
//! on these files: whatever is missing from them is recomputed from rows.
//!
//! One task, in `maintenance`, makes every change to rollups and writes every checkpoint.

mod lag;
mod locate;
mod maintenance;
mod shard;
mod stride;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicUsize},
};

use tallyfold_host::{Host, lock::Mutex};
use tallyfold_model::{Catalog, Shard, Snapshot, Table, ViewId};
use tallyfold_sql::Planner;
use tallyfold_store::{ShardReader, Store};

pub use self::{
    maintenance::{Maintenance, Unsaved},
    shard::ShardSummaries,
    stride::{Step, Stride},
};
use super::{rollup::PageCells, scan::Scanner};
use crate::{QueryConfig, checkpoint::BlobId, recent::Recent};

/// A page takes at most this part of the budget for rollups, so that several fit in memory.
const FEWEST_PAGES_IN_BUDGET: usize = 8;

/// The sizes by which summaries are built and stored.
#[derive(Clone, Copy, Debug)]
pub struct SummaryConfig {
    /// A page of a rollup is split when it takes more memory than this.
    pub page_bytes: usize,
    /// A backfill reads about this many rows in one step. At least 1.
    pub step_rows: u64,
    /// A busy shard is checkpointed once it has folded at least this many rows since the last time,
    pub checkpoint_rows: u64,
    /// and one for so many bytes of the memory that must be encoded. That bounds both the write
    /// amplification and what a restart must fold again.
    pub checkpoint_bytes_per_row: u64,
}

impl SummaryConfig {
    /// For tests: each bucket has a page, steps are tiny, and every change is checkpointed.
    pub const EAGER: Self = Self {
        page_bytes: 0,
        step_rows: 50,
        checkpoint_rows: 1,
        checkpoint_bytes_per_row: u64::MAX,
    };
}

impl Default for SummaryConfig {
    fn default() -> Self {
        Self {
            page_bytes: 2 << 20,
            step_rows: 64_000_000,
            checkpoint_rows: 200_000,
            checkpoint_bytes_per_row: 4,
        }
    }
}

/// What the summaries of all shards share.
pub struct Context {
    pub host: Host,
    pub store: Store,
    pub scanner: Scanner,
    pub planner: Arc<Planner>,
    pub config: SummaryConfig,
    /// For the dirty pages and the cached ones together.
    pub rollups_budget_bytes: usize,
    /// The cache of stored pages.
    pub pages: Recent<(ViewId, BlobId), Arc<PageCells>>,
    pub dictionaries_budget_bytes: usize,
    pub dictionaries_bytes: AtomicUsize,
}

impl Context {
    pub fn page_bytes(&self) -> usize {
        self.config.page_bytes.min(self.rollups_budget_bytes / FEWEST_PAGES_IN_BUDGET)
    }
}

/// The summaries of all of one worker's shards.
pub struct Summaries {
    context: Arc<Context>,
    shards: Mutex<BTreeMap<Shard, Arc<ShardSummaries>>>,
}

impl Summaries {
    pub fn new(
        host: Host,
        store: Store,
        scanner: Scanner,
        planner: Arc<Planner>,
        config: &QueryConfig,
    ) -> Self {
        let context = Context {
            host,
            store,
            scanner,
            planner,
            config: config.summaries,
            rollups_budget_bytes: config.rollups_budget_bytes,
            pages: Recent::new(config.rollups_budget_bytes),
            dictionaries_budget_bytes: config.dictionaries_budget_bytes,
            dictionaries_bytes: AtomicUsize::new(0),
        };
        Self { context: Arc::new(context), shards: Mutex::default() }
    }

    /// A shard's summaries. The first caller reads its checkpoint, and others wait for that.
    ///
    /// That is put off while the shard has no batch, since a replica that is being filled may be
    /// given another's checkpoint ahead of its rows.
    pub async fn of(
        &self,
        shard: Shard,
        reader: &ShardReader,
        catalog: &Catalog,
        table: &Arc<Table>,
    ) -> Arc<ShardSummaries> {
        let summaries = {
            let mut shards = self.shards.lock();
            let open = || Arc::new(ShardSummaries::new(self.context.clone(), shard, reader));
            let summaries = shards.entry(shard).or_insert_with(open);
            if summaries.is_removed() || summaries.is_outdated_for(reader) {
                *summaries = open();
            }
            summaries.clone()
        };
        if reader.changed() > Snapshot::EMPTY {
            summaries.restore_once(catalog, table).await;
        }
        summaries
    }
}
