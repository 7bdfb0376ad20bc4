//! A worker's side: keep the copies that arrive, learn which of them count, fetch the rest.
//!
//! There is no recovery procedure. A missed copy, a crash, an empty or old disk, rot and a newly
//! assigned partition all look the same from here: the store's cursor is behind, or it lacks some
//! batches. `follow` mends the first and `repair` the second.

mod follow;
mod repair;
mod serve;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_codec::Precedent;
use tallyfold_host::Host;
use tallyfold_ledger::{Cursor, Follower};
use tallyfold_model::{Attempt, Catalog, Code, Digest, Layout, Result, Shard, Snapshot};
use tallyfold_net::Net;
use tallyfold_store::Store;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};

use crate::{Config, budget::ByteBudget, shelf::Shelf};

/// The scrubber waits this long before each round, so that a small disk is not read over and over.
const SCRUB_REST: Duration = Duration::from_secs(30);

/// The tasks and handlers that keep a worker's store complete.
pub struct Replica {
    host: Host,
    net: Net,
    store: Store,
    follower: Follower,
    view: watch::Sender<View>,
    budget: ByteBudget,
    /// What the last short copy of each producer, from each gateway, has left for the next.
    precedents: Mutex<Shelf<Attempt, Precedent>>,
    /// The copies that have arrived and are not yet on the disk.
    arriving: Mutex<BTreeSet<Attempt>>,
    /// The shards for which a repair task is running.
    repairing: Mutex<BTreeSet<Shard>>,
    repair_pages: Semaphore,
    /// When the disk refused a copy, unless it has taken one since.
    disk_failed: Mutex<Option<Instant>>,
}

/// The ledger as far as the store has been brought into line with it.
#[derive(Default)]
struct View {
    through: Snapshot,
    catalog: Arc<Catalog>,
    layout: Arc<Layout>,
    cursor: Cursor,
}

impl Replica {
    /// Runs until the host stops. It must be the only caller of the follower's `next`.
    pub fn start(config: &Config, host: Host, net: Net, store: Store, follower: Follower) {
        let replica = Arc::new(Self {
            host: host.clone(),
            net,
            store,
            follower,
            view: watch::Sender::default(),
            budget: ByteBudget::new(config.budget_bytes),
            precedents: Shelf::new(config.precedents_budget_bytes).into(),
            arriving: Mutex::default(),
            repairing: Mutex::default(),
            repair_pages: Semaphore::new(repair::PAGES_AT_ONCE),
            disk_failed: Mutex::default(),
        });
        replica.serve();
        host.spawn(replica.clone().keep_following());
        host.spawn(replica.clone().repair_damage());
        if config.scrub_bytes_per_second > 0 {
            host.spawn(keep_scrubbing(replica.store.clone(), config.scrub_bytes_per_second));
        }
    }

    async fn put(&self, shard: Shard, attempt: Attempt, digest: Digest, copy: Bytes) -> Result<()> {
        let outcome = self.store.put(shard, attempt, digest, copy).await;
        match &outcome {
            Ok(()) => *self.disk_failed.lock() = None,
            Err(error) if error.code == Code::Disk => {
                if self.disk_failed.lock().replace(Instant::now()).is_none() {
                    tracing::error!(%error, "the disk refuses copies");
                }
            }
            Err(_) => {}
        }
        outcome
    }
}

/// Reads what queries do not, so that rot is found while the other copies are still good.
async fn keep_scrubbing(store: Store, bytes_per_second: u64) {
    let mut rest = SCRUB_REST;
    loop {
        sleep(rest).await;
        let step = store.scrub().await;
        rest = Duration::from_secs_f64(step.bytes as f64 / bytes_per_second as f64);
        if step.round_ended {
            rest += SCRUB_REST;
        }
    }
}
