//! Gives queries the statuses of a table's shards at a cost that does not grow with their number.

use std::sync::Arc;

use tallyfold_model::{Result, Snapshot, TableId};

use crate::{Ledger, ShardStatus};

/// In the order of their partitions.
pub type Statuses = Arc<[ShardStatus]>;

impl Ledger {
    /// See [`Self::shards`]. All who ask between two entries of the log share one list.
    pub fn shared_shards(&self, table: TableId, at: Snapshot) -> Result<Statuses> {
        self.0.read_view(at.max(self.catalog().version), |view| view.shards(table, at))
    }

    /// Fetches what it takes to count a table's shards at an old snapshot, from their partitions and from the disk.
    pub async fn recall(&self, table: TableId, at: Snapshot) -> Result<()> {
        self.0.recall(table, at).await?;
        if self.0.view().is_ok_and(|view| !view.has_counts(table, at)) {
            // They are kept only once the read is known to have met no sweep. An error is left to their reader.
            let fetching = self.0.read_at_length(at, move |view| view.fetch_counts(table, at));
            fetching.await.map(|keep| keep()).ok();
        }
        Ok(())
    }
}
