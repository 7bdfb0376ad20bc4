//! The store as others see it: all shards of one node.

mod audit;
mod comparison;
mod erasure;
mod feed;
mod marks;
mod reads;
mod repair;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tallyfold_host::{Budget, Host, lock::Mutex};
use tallyfold_model::{Attempt, Code, Digest, Error, Result, Shard, Snapshot, Span};
use tokio::sync::{mpsc, oneshot};

pub use self::audit::Auditor;
use crate::{
    batch_copy::{BatchCopy, CopyHash},
    config::StoreConfig,
    context::{StoreContext, Tables},
    erasure::PlansForPeers,
    folder::Folder,
    log::LogCopy,
    maintenance::{Put, serve},
    peers::SharedPeers,
    quarantine::withdraw_needless_readmission,
    recovery::{folder_path, recover},
    shard::LocalShard,
    shard_state::ShardState,
};

/// The scrubber waits this long when the process may open no more files.
const DESCRIPTOR_PAUSE: std::time::Duration = std::time::Duration::from_secs(1);

/// What a waiting copy takes besides its bytes.
const PUT_OVERHEAD_BYTES: usize = 256;

/// What one step of scrubbing did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrubbed {
    /// How much it read.
    pub bytes: u64,
    /// Whether all has now been read, so that the next step begins again.
    pub round_ended: bool,
}

/// A cheap handle on a node's shards.
#[derive(Clone)]
pub struct Store {
    pub(crate) context: Arc<StoreContext>,
    peers: SharedPeers,
    put_budget: Budget,
    shards: Arc<Mutex<Shards>>,
}

#[derive(Default)]
struct Shards {
    open: BTreeMap<Shard, OpenShard>,
    last_generation: u64,
    /// The scrubber goes on in this shard, after this snapshot.
    scrubbed: Option<(Shard, Snapshot)>,
}

#[derive(Clone)]
struct OpenShard {
    local: Arc<LocalShard>,
    plans_for_peers: Arc<PlansForPeers>,
    puts: mpsc::UnboundedSender<Put>,
}

impl OpenShard {
    fn start(local: Arc<LocalShard>, peers: &SharedPeers) -> Self {
        let (puts, queue) = mpsc::unbounded_channel();
        local.folder.context.host.spawn(serve(local.clone(), peers.clone(), queue));
        Self { local, plans_for_peers: Arc::default(), puts }
    }
}

impl Store {
    /// Opens the store on the host's disk. Damage never makes this fail, unless the folder of all
    /// shards cannot be listed. Files in an unknown format do.
    pub async fn open(host: Host, config: StoreConfig) -> Result<Self> {
        let put_budget = Budget::new(config.put_budget_bytes);
        let context = Arc::new(StoreContext::new(host, config));
        let job = context.clone();
        let (recovered, last_generation) = context.host.io(move || recover(&job)).await?;
        let mut shards = Shards { last_generation, ..Shards::default() };
        let peers = SharedPeers::default();
        for local in recovered {
            shards.open.insert(local.folder.shard, OpenShard::start(local, &peers));
        }
        Ok(Self { context, peers, put_budget, shards: Arc::new(Mutex::new(shards)) })
    }

    /// Tells the store where to find its tables, since a copy does not say its types. Until then it
    /// can verify no row, so it takes and gives copies but neither scans nor compacts them.
    pub fn verify_by(&self, tables: Tables) {
        self.context.tables.get_or_init(|| tables);
    }

    /// Tells the store where to find the cluster's version, by which it lays blocks out as the other replicas
    /// do. A store that is told of none takes the newest.
    pub fn follow_version(
        &self,
        version: impl Fn() -> tallyfold_model::Version + Send + Sync + 'static,
    ) {
        self.context.version.get_or_init(|| Box::new(version));
    }

    /// Makes a copy durable. `rows` were written by [`tallyfold_codec::Writer::rows`].
    ///
    /// It is harmless to put a copy twice, or after its attempt was committed or fenced. Each call
    /// writes and syncs it anew, so that an acknowledgement never rests on an earlier incarnation's
    /// word.
    pub async fn put(
        &self,
        shard: Shard,
        attempt: Attempt,
        digest: Digest,
        rows: Bytes,
    ) -> Result<()> {
        self.put_copy(shard, attempt, digest, BatchCopy::whole(rows)).await
    }

    /// The same for a copy that may be trimmed. Like any other, it is verified before its first use.
    pub async fn put_copy(
        &self,
        shard: Shard,
        attempt: Attempt,
        digest: Digest,
        copy: BatchCopy,
    ) -> Result<()> {
        self.put_verified(shard, attempt, digest, copy, None).await
    }

    /// The same. If the caller has verified the copy, the `hash` that it took before spares doing so again.
    pub async fn put_verified(
        &self,
        shard: Shard,
        attempt: Attempt,
        digest: Digest,
        copy: BatchCopy,
        hash: Option<CopyHash>,
    ) -> Result<()> {
        let all = self.context.config.put_budget_bytes;
        let budget = self
            .put_budget
            .try_reserve(copy.bytes.len() + PUT_OVERHEAD_BYTES)
            .ok_or_else(|| {
                Error::new(
                    Code::Overloaded,
                    format!("{all} bytes of copies already wait for the disk"),
                )
            })?;
        let copy = LogCopy { name: (attempt, digest.0), copy };
        let (done, saved) = oneshot::channel();
        // If the shard's task has ended, `done` is dropped, and that is the answer.
        let _ = self.make(shard).puts.send(Put { copy, hash, done, budget });
        saved.await.unwrap_or_else(|_| Err(not_held(shard)))
    }

    /// The shards that are here: those that were given a copy or followed, and not removed since.
    pub fn shards(&self) -> Vec<Shard> {
        self.shards.lock().open.keys().copied().collect()
    }

    /// Forgets a shard and deletes its files. After a crash, some of it may be back.
    pub fn remove(&self, shard: Shard) {
        let mut shards = self.shards.lock();
        if let Some(open) = shards.open.remove(&shard) {
            self.context.undeleted.lock().insert(open.local.folder.path.clone(), shard);
            open.local.folder.removed.cancel();
            open.local.folder.advanced.notify_waiters();
        }
    }

    /// The shards that have been removed, and whose files may still be on the disk.
    pub fn undeleted_shards(&self) -> Vec<Shard> {
        self.context.undeleted.lock().values().copied().collect()
    }

    /// Where the scrubber stands: in this shard, after this snapshot. `None` is the start of a round.
    pub fn scrub_place(&self) -> Option<(Shard, Snapshot)> {
        self.shards.lock().scrubbed
    }

    /// Has the scrubber go on from there.
    pub fn resume_scrub(&self, place: Option<(Shard, Snapshot)>) {
        self.shards.lock().scrubbed = place;
    }

    /// Checks the next segment or log. What is damaged becomes lacking.
    pub async fn scrub(&self) -> Scrubbed {
        let (local, segment, round_ended) = {
            let shards = &mut *self.shards.lock();
            let place = shards.scrubbed.take();
            let mut ahead = shards.open.iter().filter(|(s, _)| place.is_none_or(|p| **s >= p.0));
            let Some((&shard, open)) = ahead.next() else {
                return Scrubbed { bytes: 0, round_ended: true };
            };
            let after = place.filter(|place| place.0 == shard).map_or(Snapshot::EMPTY, |p| p.1);
            let rest = Span { after, through: Snapshot(u64::MAX) };
            let segment = open.local.folder.shard_state.lock().segments(rest).next().cloned();
            shards.scrubbed = match &segment {
                Some(segment) => Some((shard, segment.span().through)),
                None => ahead.next().map(|(&next, _)| (next, Snapshot::EMPTY)),
            };
            (open.local.clone(), segment, shards.scrubbed.is_none())
        };
        let check = move |local: &Arc<LocalShard>| match &segment {
            Some(segment) => local.segments.scrub(segment).map(|()| segment.metadata.size_bytes),
            None => {
                withdraw_needless_readmission(&local.folder);
                local.segments.delete_needless_incoming();
                local.wal.check()
            }
        };
        loop {
            match local.io(check.clone()).await {
                Ok(bytes) => return Scrubbed { bytes, round_ended },
                Err(_) => tokio::time::sleep(DESCRIPTOR_PAUSE).await,
            }
        }
    }

    /// The bytes of the segments that were written since the start: by flushes, and by all other
    /// compactions. Write amplification is their sum over the first.
    pub fn written_bytes(&self) -> (u64, u64) {
        (self.context.flushed_bytes.load(Relaxed), self.context.rewritten_bytes.load(Relaxed))
    }

    fn find(&self, shard: Shard) -> Result<OpenShard> {
        self.shards.lock().open.get(&shard).cloned().ok_or_else(|| not_held(shard))
    }

    fn local(&self, shard: Shard) -> Result<Arc<LocalShard>> {
        let local = self.shards.lock().open.get(&shard).map(|open| open.local.clone());
        local.ok_or_else(|| not_held(shard))
    }

    pub(crate) fn folder(&self, shard: Shard) -> Result<Arc<Folder>> {
        Ok(self.local(shard)?.folder.clone())
    }

    fn inspect<T>(&self, shard: Shard, look: impl FnOnce(&ShardState) -> T) -> Option<T> {
        self.folder(shard).ok().map(|folder| look(&folder.shard_state.lock()))
    }

    fn make(&self, shard: Shard) -> OpenShard {
        let Shards { open, last_generation, .. } = &mut *self.shards.lock();
        let open = open.entry(shard).or_insert_with(|| {
            *last_generation += 1;
            let path = folder_path(shard, *last_generation);
            let folder = Folder::new(self.context.clone(), shard, path, Vec::new());
            OpenShard::start(LocalShard::new(folder), &self.peers)
        });
        open.clone()
    }
}

fn not_held(shard: Shard) -> Error {
    Error::unavailable(format!("this node does not hold {shard}"))
}
