//! How fit this worker is to answer for each of its shards, and how long it lets a query wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_model::{Result, RetentionWatermark, Shard, Snapshot};
use tallyfold_store::{ShardReader, Store};

use crate::messages::Health;

/// How long a worker that is behind keeps a query waiting. The caller hedges long before.
const CATCH_UP: Duration = Duration::from_millis(1500);
/// The same, if it has got no further since the last query gave up: nobody has what it lacks.
const CATCH_UP_AGAIN: Duration = Duration::from_millis(100);

pub struct Readiness {
    store: Store,
    /// The shards whose rollups have been built.
    warm: Mutex<BTreeSet<Shard>>,
    /// Where each shard stood when a query last gave up on it.
    given_up: Mutex<BTreeMap<Shard, Snapshot>>,
}

impl Readiness {
    pub fn new(store: Store) -> Self {
        Self { store, warm: Mutex::default(), given_up: Mutex::default() }
    }

    pub fn note_warm(&self, shards: impl Iterator<Item = Shard>) {
        *self.warm.lock() = shards.collect();
        let held = self.store.shards();
        self.given_up.lock().retain(|shard, _| held.contains(shard));
    }

    pub fn health(&self, shard: Shard, through: Snapshot) -> Health {
        match self.warm.lock().contains(&shard) {
            _ if self.store.followed(shard) < through => Health::Behind,
            false => Health::Cold,
            true => Health::Fit,
        }
    }

    /// See [`Store::reader_under`]. `None` if the shard does not catch up in time.
    pub async fn reader(
        &self,
        terms: (RetentionWatermark, Snapshot),
        shard: Shard,
        through: Snapshot,
        batches: u64,
    ) -> Option<Result<ShardReader>> {
        let before = self.store.followed(shard);
        let is_stuck = before < through && self.given_up.lock().get(&shard) == Some(&before);
        let patience = if is_stuck { CATCH_UP_AGAIN } else { CATCH_UP };
        let reader = self.store.reader_under(terms, shard, through, batches);
        let reader = tokio::time::timeout(patience, reader).await;
        if reader.is_err() {
            self.given_up.lock().insert(shard, before);
        }
        reader.ok()
    }
}
