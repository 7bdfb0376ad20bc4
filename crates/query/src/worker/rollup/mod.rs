//! Rollups: the states of a materialized view, which each worker keeps for its own shards.
//!
//! A rollup is the fold of a shard's batches through some snapshot, and stays a moment behind the
//! ledger on purpose. A query takes its cells and then scans the few batches that came after them,
//! up to its own snapshot. So an answer is never stale however far the rollup lags, and a late or
//! repeated batch cannot inflate it: the rollup reads the same committed batches as a scan.
//!
//! The cells lie in `pages` by the time of their rows. Only the pages that new batches touch stay in
//! memory; the others are `stored`, and are loaded into a cache when a query wants them. Each page
//! has a snapshot of its own, and whatever it lacks a query gets from rows (`read`). A new view, a
//! damaged file and the time since the last checkpoint are thus one case: pages that are behind, and
//! that `advance` brings up in steps. Removed rows are subtracted in those steps, and by a query until
//! then. Only where they can no longer be read do `removals` empty the buckets that they touch.

mod advance;
mod cells;
mod pages;
mod plan;
mod read;
mod removals;
mod stored;

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_host::lock::{Mutex, RwLock};
use tallyfold_model::{Result, RetentionWatermark, ViewId};

use self::{advance::Progress, pages::PageTable};
pub use self::{
    advance::Task,
    cells::PageCells,
    plan::RollupPlan,
    read::{Gap, Taken, take},
    stored::StoredRollup,
};
use super::{dictionary::Lineage, summaries::Context};
use crate::{
    checkpoint::{BlobId, Checkpoint},
    fold::Cells,
};

/// What a rollup's cells are made of.
pub struct Layout {
    pub id: ViewId,
    pub view: Arc<RollupPlan>,
    /// For each state, the key dictionary whose numbers it is kept in, if it is.
    pub lineages: Vec<Option<Lineage>>,
}

impl Layout {
    fn empty_cells(&self) -> Result<Cells> {
        Cells::new(&self.view.groups.types, |state| self.lineages[state].is_some())
    }
}

/// One shard's cells for one view. Queries only read it, and one task makes all changes.
pub struct Rollup {
    context: Arc<Context>,
    checkpoint: Checkpoint,
    pub layout: Layout,
    table: RwLock<PageTable>,
    /// The blobs that could not be loaded, until their pages have been invalidated.
    lost: Mutex<BTreeSet<BlobId>>,
    progress: Mutex<Progress>,
}

impl Rollup {
    /// A rollup that has seen no batch.
    pub fn new(context: Arc<Context>, checkpoint: Checkpoint, layout: Layout) -> Self {
        let table = PageTable::new(layout.view.age_grain(), RetentionWatermark::NONE).into();
        Self {
            context,
            checkpoint,
            layout,
            table,
            lost: Mutex::default(),
            progress: Mutex::default(),
        }
    }
}
