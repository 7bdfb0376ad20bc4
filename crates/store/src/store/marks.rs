//! How a store gives the superseded list of a keyed shard to a peer, and takes a peer's.

use bytes::Bytes;
use tallyfold_model::{Result, Shard, Snapshot};

use super::Store;
use crate::shipping::{IncomingMarks, marks};

impl Store {
    /// Whether a shard has much to resolve because of a start, a repair or damage. Its peers may have done that.
    pub fn has_fallen_behind(&self, shard: Shard) -> bool {
        self.folder(shard).is_ok_and(|folder| marks::has_fallen_behind(&folder))
    }

    /// Whether shipping a list that is [resolved](Self::resolved) so far is cheaper than resolving.
    pub fn would_spare_much(&self, shard: Shard, through: Snapshot) -> bool {
        self.folder(shard).is_ok_and(|folder| marks::would_spare_much(&folder, through))
    }

    /// The manifest of a shard's list as it is now. The next checkpoint may delete some of its pages.
    pub async fn offer_marks(&self, shard: Shard) -> Result<Bytes> {
        marks::offer(self.folder(shard)?).await
    }

    /// One of those pages, unless it is gone or damaged.
    pub async fn read_marks(&self, shard: Shard, hash: u64) -> Result<Option<Bytes>> {
        let folder = self.folder(shard)?;
        self.context.host.io(move || folder.superseded.read_page(hash)).await
    }

    /// Pauses a shard's resolver, so that a peer's list can take the place of its own.
    pub async fn receive_marks(&self, shard: Shard) -> Result<IncomingMarks> {
        Ok(IncomingMarks::open(self.folder(shard)?).await)
    }
}
