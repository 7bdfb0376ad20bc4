//! The files in which others keep what they have worked out from a shard's rows.
//!
//! If some rows turn out to be wrong, all of that is discarded. Caches on other nodes may have taken
//! those rows in too, and only the ledger can void them, so each discard is counted until it has heard.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use parking_lot::{Mutex, RwLock};
use tallyfold_host::Host;
use tallyfold_model::Result;
use tokio_util::sync::CancellationToken;

use crate::blobs::Blobs;

pub struct Summaries {
    host: Host,
    shard_path: String,
    shard_removed: CancellationToken,
    /// Cancelled when the shard is removed, or the summaries are discarded.
    removed: Mutex<CancellationToken>,
    writing: Arc<RwLock<()>>,
    discards: AtomicU64,
    /// How many of the discards the ledger knows.
    reported_discards: AtomicU64,
}

impl Summaries {
    pub fn new(host: Host, shard_path: String, shard_removed: CancellationToken) -> Self {
        let removed = Mutex::new(shard_removed.child_token());
        let (writing, discards, reported_discards) = Default::default();
        Self { host, shard_path, shard_removed, removed, writing, discards, reported_discards }
    }

    pub fn blobs(&self) -> Blobs {
        let removed = self.removed.lock().clone();
        Blobs::of_shard(self.host.clone(), &self.shard_path, removed, self.writing.clone())
    }

    /// Deletes them all, and fails the later writes of whoever still has their blobs.
    pub fn discard(&self) -> Result<()> {
        self.discards.fetch_add(1, SeqCst);
        // The old ones can write no more, and new ones are cancelled too until the old files are gone.
        self.removed.lock().cancel();
        self.blobs().await_writes();
        let cleared = self.blobs().retain(|_| false);
        // Another discard may have ended meanwhile, and no later one could reach what it has begun.
        std::mem::replace(&mut *self.removed.lock(), self.shard_removed.child_token()).cancel();
        cleared
    }

    /// How many discards there have been, unless the ledger knows of all.
    pub fn unreported_discards(&self) -> Option<u64> {
        Some(self.discards.load(SeqCst)).filter(|&all| self.reported_discards.load(SeqCst) < all)
    }

    pub fn note_reported(&self, discards: u64) {
        self.reported_discards.store(discards, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;

    use super::*;

    #[tokio::test]
    async fn summaries_that_begin_between_the_ends_of_two_discards_can_be_discarded() {
        let host = Host::new(MemoryMachine::new(0));
        let summaries = Summaries::new(host, "shard".into(), CancellationToken::new());
        let between = std::thread::scope(|scope| {
            let (old, _writing) = (summaries.blobs(), summaries.writing.read());
            scope.spawn(|| summaries.discard().unwrap());
            while !old.is_removed() {
                std::thread::yield_now();
            }
            // So ends another discard, while that one waits for the write.
            *summaries.removed.lock() = summaries.shard_removed.child_token();
            summaries.blobs()
        });
        summaries.discard().unwrap();
        assert!(between.is_removed() && !summaries.blobs().is_removed());
    }
}
