//! A worker's side of the feed.
//!
//! It asks one replica, its `source`, for news in one long `poll` after another.

mod exceptions;
mod poll;
mod source;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tallyfold_host::Host;
use tallyfold_model::{
    Attempt, Catalog, Digest, Entry, Error, Layout, NodeId, PartitionId, Removals, Result, Shard,
    Snapshot, Span, TableId, Tombstone,
};
use tallyfold_net::Net;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use self::source::Hurries;
use crate::{
    Config, Fences, Outdated,
    cluster::{Cluster, Introduce},
    feed::HOLD,
    high_water_mark::{AskWorker, LossAccepted},
    known_digests::KnownDigests,
    lineage::Lineage,
    rules::{Finding, LogPosition, TimelineHistory},
    sealing::Archive,
    tails::Tail,
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// How far a worker has followed each partition. One that is absent is fed from its start.
pub type Cursor = BTreeMap<PartitionId, Snapshot>;

/// What has happened since a [`Cursor`].
#[derive(Clone, Debug)]
pub struct Update {
    /// The snapshot at which the catalog and layout stand. It never goes back.
    pub through: Snapshot,
    /// The tables and views.
    pub catalog: Arc<Catalog>,
    /// The nodes and partitions.
    pub layout: Arc<Layout>,
    /// One for each partition that this worker holds, as a replica or leaving.
    pub partitions: Vec<Progress>,
    /// Given only if every partition's span ends at `through`. A copy that they cover, and that no
    /// entry has named by then, will never count.
    pub fences: Option<Arc<Fences>>,
}

/// One partition's next stretch of the ledger.
#[derive(Clone, Debug)]
pub struct Progress {
    /// The partition.
    pub partition: PartitionId,
    /// From the cursor on. It ends early if there is too much for one update.
    pub span: Span,
    /// Every batch committed in the span, of every table that still exists, in order, unless it is sealed.
    /// The table's tombstones are among them, under [their own id](TableId::tombstones). None has its [`Entry::part`].
    pub entries: Vec<(TableId, Entry)>,
    /// The tombstones of the span, oldest first.
    pub tombstones: Vec<(TableId, Tombstone)>,
    /// The tables whose entries begin only after a later snapshot than the span does, since those
    /// through it are sealed. [`Follower::replay`] gives them.
    pub sealed: BTreeMap<TableId, Snapshot>,
}

/// Follows the ledger for one worker. Cheap to clone.
#[derive(Clone)]
pub struct Follower(Arc<Inner>);

struct Inner {
    cluster: Arc<Cluster>,
    archive: Arc<Archive>,
    lineage: Lineage,
    known: Mutex<Known>,
    changed: Notify,
    /// Wakes those who wait for any page.
    fed: Notify,
    expected: watch::Sender<Snapshot>,
    shunned: Mutex<BTreeMap<NodeId, Instant>>,
    hurries: Mutex<Hurries>,
    digests: Mutex<KnownDigests>,
    mirroring: exceptions::Mirroring,
    /// Ends the poll that is held, for one that is answered at once.
    page_wanted: Notify,
}

#[derive(Default)]
struct Known {
    seen: Option<Snapshot>,
    /// See [`Follower::note_followed`].
    followed: Snapshot,
    /// Those that the ledger has yet to compare.
    tails: BTreeMap<Shard, Tail>,
    heard: Option<Instant>,
    /// How many of the last pages in a row have had entries.
    pages_with_batches: u32,
    catalog: Arc<Catalog>,
    layout: Arc<Layout>,
    fences: Arc<Fences>,
    removals: BTreeMap<TableId, Arc<Removals>>,
    timeline_ids: TimelineHistory,
}

impl Follower {
    /// Returns at once. A node that also keeps a [`crate::Ledger`] starts that first.
    pub async fn start(config: Config, host: Host, net: Net) -> Result<Self> {
        let cluster = Cluster::open(&config, "worker", host, net).await?;
        let lineage = Lineage::open(&cluster).await?;
        cluster.serve(&cluster, |cluster, _, AskWorker| async move {
            Ok(cluster.high_water_mark.seen())
        });
        cluster.serve(&cluster, |cluster, _, Introduce(replicas)| async move {
            cluster.learn_of(&replicas);
            Ok(())
        });
        if !config.me.roles.keeps_ledger() {
            cluster.serve_hello();
        }
        let inner = Arc::new(Inner {
            lineage,
            mirroring: exceptions::Mirroring::new(cluster.host.memory(), config.exceptions_bytes),
            archive: Archive::start(cluster.clone(), config.has_quarantined),
            cluster,
            known: Mutex::default(),
            changed: Notify::new(),
            fed: Notify::new(),
            expected: watch::Sender::default(),
            shunned: Mutex::default(),
            hurries: Mutex::default(),
            digests: Mutex::default(),
            page_wanted: Notify::new(),
        });
        inner.cluster.serve(&inner, |inner, _, LossAccepted(timeline_ids)| async move {
            let Inner { cluster, known, .. } = &*inner;
            // Its rows may be ahead of its high-water mark, which only its first poll shows.
            let is_in_doubt = cluster.has_rows && known.lock().seen.is_none();
            match timeline_ids.find(cluster.high_water_mark.seen()) {
                Finding::Held if !is_in_doubt => cluster.high_water_mark.see(timeline_ids.newest()),
                Finding::Held | Finding::Lacking => {}
                Finding::GivenUp => cluster.stop_as(Outdated::Rows),
            }
            Ok(())
        });
        Ok(Self(inner))
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    /// Says before the first poll how far the furthest shard on the disk has come. A [`Cursor`] tells
    /// only of the hindmost of each partition.
    pub fn note_followed(&self, snapshot: Snapshot) {
        self.0.known.lock().followed = snapshot;
    }

    /// The snapshot through which the high-water mark says which history the rows on the disk are
    /// of.
    pub fn vouched(&self) -> Snapshot {
        self.0.cluster.high_water_mark.seen().vouched()
    }

    /// Shows before the first poll how a shard ends that is beyond [`Self::vouched`]. If the ledger lists
    /// other batches there, this node gets no update, and is [outdated](Self::outdated).
    pub fn note_tail(&self, tail: Tail) {
        self.0.known.lock().tails.insert(tail.shard, tail);
    }

    /// Says that a new copy has come, whose digest the feed then need not repeat.
    pub fn note_copy(&self, shard: Shard, attempt: Attempt, digest: Digest) {
        self.0.digests.lock().note(shard, attempt, digest);
    }

    /// See [`Follow::followed`].
    fn followed(&self, cursor: &Cursor) -> Snapshot {
        let Known { seen: None, followed, .. } = *self.0.known.lock() else {
            return Snapshot::EMPTY;
        };
        cursor.values().copied().fold(followed, Snapshot::max)
    }

    /// How far each timeline had come at a removal. A ledger that goes back gives snapshots out
    /// again, but not timelines.
    pub fn timeline_ids_leading_to(&self, removal: Snapshot) -> BTreeMap<u32, Snapshot> {
        self.0.known.lock().timeline_ids.leading_to(removal)
    }

    /// How far the ledger surely has the same history as one whose
    /// [timelines](Self::timeline_ids_leading_to) had come so far.
    pub fn shared_with(&self, reached: &BTreeMap<u32, Snapshot>) -> Snapshot {
        self.0.known.lock().timeline_ids.shared_with(reached)
    }

    /// The number that tells this cluster from others, once this node belongs to one.
    pub fn cluster_id(&self) -> Option<u32> {
        self.0.cluster.id.get().map(|id| id.0)
    }

    /// How late this node's timers have fired in the last few seconds.
    pub fn scheduling_lag(&self) -> Duration {
        self.0.cluster.scheduling_lag.get()
    }

    /// Whether no replica has answered lately.
    pub fn is_adrift(&self) -> bool {
        self.0.known.lock().heard.is_none_or(|at| at.elapsed() > 2 * HOLD)
    }

    /// The catalog of the last update.
    pub fn catalog(&self) -> Arc<Catalog> {
        self.0.known.lock().catalog.clone()
    }

    /// The layout of the last update.
    pub fn layout(&self) -> Arc<Layout> {
        self.0.known.lock().layout.clone()
    }

    /// A table's removals as of the last update, with only the deletions that concern this worker.
    pub fn removals(&self, table: TableId) -> Option<Arc<Removals>> {
        self.0.known.lock().removals.get(&table).cloned()
    }

    /// Completes at the first change of catalog or layout after this call.
    pub fn changed(&self) -> impl Future<Output = ()> + Send {
        self.0.changed.notified()
    }

    /// The next entries of a shard, from the manifest of the first epoch that ends after a snapshot.
    /// They are all those of the span that is returned, except for some that [`Self::catalog`] shows
    /// not to count. Waits until the manifest is here, and fails if the shard is no longer held.
    pub async fn replay(&self, shard: Shard, after: Snapshot) -> Result<(Span, Vec<Entry>)> {
        self.0.archive.replay(shard, after).await
    }

    /// How many batches are in the manifests that this worker lacks of a partition, as of the last
    /// update. It is `None` until the feed has named them all.
    pub fn lacking_in_manifests(&self, partition: PartitionId) -> Option<u64> {
        self.0.archive.lacking(partition)
    }

    /// Whether this worker lacks any manifest of a shard.
    pub fn lacks_manifests(&self, shard: Shard) -> bool {
        self.0.archive.lacks_any(shard)
    }

    /// The snapshot through which this worker has every manifest of a shard.
    pub fn manifested(&self, shard: Shard) -> Snapshot {
        self.0.archive.manifested(shard)
    }

    /// Returns only if this node can never take part, with the reason.
    pub async fn refused(&self) -> Error {
        self.0.cluster.refusal.wait().await.clone()
    }

    /// See [`crate::Ledger::outdated`].
    pub fn outdated(&self) -> Option<Outdated> {
        self.0.cluster.high_water_mark.outdated.get().copied()
    }

    /// Returns once the feed, and so this worker's high-water mark, has come as far as a snapshot.
    pub async fn reached(&self, snapshot: Snapshot) {
        loop {
            let fed = self.0.fed.notified();
            if Some(snapshot) <= self.0.known.lock().seen {
                return;
            }
            self.expect(snapshot);
            fed.await;
        }
    }

    /// Whether this worker's high-water mark would show it if the ledger forgot a log position.
    pub fn covers(&self, position: LogPosition) -> bool {
        self.0.cluster.high_water_mark.seen().covers(position)
    }

    /// The same once the feed has come as far, which it does not hurry.
    pub async fn comes_to_cover(&self, position: LogPosition) -> bool {
        loop {
            let fed = self.0.fed.notified();
            if position <= self.0.cluster.high_water_mark.seen() {
                return self.covers(position);
            }
            fed.await;
        }
    }

    /// Says that someone is waiting for a snapshot. It is hurried, and if it still does not come soon,
    /// another replica is asked.
    pub fn expect(&self, snapshot: Snapshot) {
        if Some(snapshot) > self.0.known.lock().seen {
            self.0.expected.send_modify(|expected| *expected = snapshot.max(*expected));
        }
    }
}
