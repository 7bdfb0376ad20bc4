//! A worker's side: keep the copies that arrive, learn which of them count, fetch the rest.
//!
//! There is no recovery procedure. A missed copy, a crash, an empty or old disk, rot and a newly
//! assigned partition all look the same from here: the store's cursor is behind, or it lacks some
//! batches. `follow` and `replay` mend the first, and `repair` the second. `audit` makes sure that neither has
//! passed a batch by.

mod absent_keys;
mod audit;
pub(crate) mod backpressure;
mod comparison;
mod deltas;
mod disk;
mod follow;
mod marks;
pub(crate) mod pacing;
mod peers;
mod quarantine;
mod readmitters;
mod released;
mod remains;
mod repair;
mod replay;
mod report;
pub(crate) mod resent;
pub(crate) mod room;
mod scrub;
mod serve;
mod shipping;
mod summaries;
mod throttle;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_host::{Budget, Host};
use tallyfold_ledger::{Cursor, Fences, Follower};
use tallyfold_model::{Attempt, Catalog, Layout, Shard, Snapshot};
use tallyfold_net::Net;
use tallyfold_store::Store;
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::sleep,
};

use self::{backpressure::Backpressure, disk::DiskHealth, throttle::Throttle};
use crate::{Config, Dictionaries, PredicateCompiler, controller::restart::AnnounceStart};

const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(10);
const ANNOUNCE_PAUSE: Duration = Duration::from_millis(250);

/// The tasks and handlers that keep a worker's store complete.
pub struct Replica {
    host: Host,
    net: Net,
    store: Store,
    /// Those that this node quarantined when a loss of the ledger was accepted.
    former_stores: Vec<Store>,
    follower: Follower,
    view: watch::Sender<View>,
    budget: Budget,
    dictionaries: Dictionaries,
    compiler: PredicateCompiler,
    /// The copies that have arrived and are not yet on the disk.
    arriving: Mutex<BTreeSet<Attempt>>,
    /// The shards for which a repair task is running.
    repairing: Mutex<BTreeSet<Shard>>,
    /// The shards that have fallen behind with their corrections, and whether a peer is known to be far ahead.
    behind: Mutex<BTreeMap<Shard, bool>>,
    /// The shards that are taking their entries from manifests.
    replaying: Mutex<BTreeSet<Shard>>,
    /// The shards that this node no longer holds, and is about to delete.
    releasing: Mutex<BTreeSet<Shard>>,
    audits: audit::Audits,
    repair_pages: Semaphore,
    shipments: Semaphore,
    throttle: Throttle,
    backpressure: Backpressure,
    paces: pacing::Paces,
    /// See [`Config::most_lacking_batches`].
    most_lacking_batches: usize,
    /// Tells the feed to go back for a shard whose entries it has been passing over.
    feed_must_rewind: Notify,
    disk: DiskHealth,
    weighings: Mutex<room::Weighings>,
    announced: Mutex<Option<Announcement>>,
    must_announce: Notify,
    /// Whether all that was on the disk at the start has been read.
    is_disk_checked: AtomicBool,
    /// See [`Store::unlistable`]. A report does not wait for the disk, so it is looked for beforehand.
    unlistable: Mutex<Option<String>>,
}

/// The reply to an [`AnnounceStart`], and how many uncommitted copies the store had lost before it.
#[derive(Clone, Copy)]
struct Announcement {
    snapshot: Snapshot,
    copies_lost: u64,
}

/// The ledger as far as the store has been brought into line with it.
#[derive(Default)]
struct View {
    through: Snapshot,
    catalog: Arc<Catalog>,
    layout: Arc<Layout>,
    cursor: Cursor,
    fences: Arc<Fences>,
}

impl Replica {
    /// Runs until the host stops. It must be the only caller of the follower's `next`. The store comes with
    /// those that this node quarantined when a loss of the ledger was accepted.
    pub fn start(
        config: &Config,
        host: Host,
        net: Net,
        (store, former_stores): (Store, Vec<Store>),
        follower: Follower,
        dictionaries: Dictionaries,
        compiler: PredicateCompiler,
    ) -> Arc<Self> {
        let (ledger, versions) = (follower.clone(), net.watch_versions());
        store.follow_version(move || versions.borrow().in_use());
        store.verify_by(Box::new(move |table| ledger.catalog().tables.get(&table).cloned()));
        peers::connect(&store, &net, &follower);
        let replica = Arc::new(Self {
            host: host.clone(),
            net,
            store,
            former_stores,
            follower,
            view: watch::Sender::default(),
            budget: host.budget(config.budget_bytes),
            dictionaries,
            compiler,
            arriving: Mutex::default(),
            repairing: Mutex::default(),
            behind: Mutex::default(),
            replaying: Mutex::default(),
            releasing: Mutex::default(),
            audits: audit::Audits::default(),
            repair_pages: Semaphore::new(repair::PAGES_AT_ONCE),
            shipments: Semaphore::new(shipping::FILES_AT_ONCE),
            throttle: Throttle::new(config.repair_bytes_per_second),
            backpressure: Backpressure::default(),
            paces: pacing::Paces::default(),
            most_lacking_batches: config.most_lacking_batches,
            feed_must_rewind: Notify::new(),
            disk: DiskHealth::start(&host),
            weighings: Mutex::default(),
            announced: Mutex::default(),
            must_announce: Notify::new(),
            unlistable: Mutex::default(),
            is_disk_checked: AtomicBool::new(config.scrub_bytes_per_second == 0),
        });
        replica.serve();
        replica.serve_segments();
        replica.serve_remains();
        replica.serve_quarantined();
        replica.serve_readmitters();
        replica.serve_summaries();
        replica.serve_marks();
        host.spawn(replica.clone().keep_following());
        host.spawn(replica.clone().announce_start());
        host.spawn(replica.clone().keep_auditing());
        host.spawn(replica.clone().repair_damage());
        host.spawn(replica.clone().keep_comparing_segments());
        host.spawn(replica.clone().watch_for_unlistable());
        host.spawn(replica.clone().keep_weighing());
        if config.scrub_bytes_per_second > 0 {
            host.spawn(replica.clone().keep_scrubbing(config.scrub_bytes_per_second));
        }
        replica
    }

    async fn announce_start(self: Arc<Self>) {
        // The first news shows that some replica of the ledger is within reach.
        let _ = self.view.subscribe().wait_for(|view| !view.layout.members.is_empty()).await;
        loop {
            let copies_lost = self.store.uncommitted_copies_lost();
            if let Some(source) = self.follower.source()
                && let Ok(snapshot) = self.net.call(source, &AnnounceStart, ANNOUNCE_TIMEOUT).await
            {
                self.store.end_earlier_incarnations(snapshot);
                *self.announced.lock() = Some(Announcement { snapshot, copies_lost });
                while self.announced_at().is_some() {
                    self.must_announce.notified().await;
                }
            }
            sleep(ANNOUNCE_PAUSE).await;
        }
    }

    /// A snapshot after which no batch is committed on the word of a copy that this worker has lost.
    /// It announces itself anew if it has lost one since the last time.
    fn announced_at(&self) -> Option<Snapshot> {
        let Announcement { snapshot, copies_lost } = (*self.announced.lock())?;
        if copies_lost == self.store.uncommitted_copies_lost() {
            return Some(snapshot);
        }
        self.must_announce.notify_one();
        None
    }
}
