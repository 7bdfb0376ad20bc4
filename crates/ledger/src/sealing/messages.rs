//! What is asked about closed epochs, and of whom.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tallyfold_model::{BatchId, Digest, Entry, Error, Layout, NodeId, Result, Shard, Snapshot};
use tallyfold_net::Progress;

use crate::{
    Epoch,
    cluster::{Cluster, Message, message},
};

/// Long enough to read a manifest, or to search a month of them. One that is on its way is timed by its silence.
pub const TIMEOUT: Duration = Duration::from_secs(5);
/// How long a holder has before the next is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
/// The same once bytes have come. A second reply would only share the link with the first.
const HEDGE_AFTER_BYTES: Duration = Duration::from_secs(2);

/// Names a manifest to a worker that may hold it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ManifestId {
    pub through: Snapshot,
    pub digest: Digest,
}

impl From<&Epoch> for ManifestId {
    fn from(epoch: &Epoch) -> Self {
        Self { through: epoch.span.through, digest: epoch.digest }
    }
}

/// Asks a replica of the ledger to make a manifest. The reply is `None` if it lacks the records.
#[derive(Clone, Serialize, Deserialize)]
pub struct MakeManifest(pub Shard, pub Epoch);
message!(MakeManifest => Option<Bytes>, 20, Feed, cancellable: true, {
    const IS_BULKY: bool = true;
});

/// Asks a replica of the ledger for the epoch that ends at a snapshot and for its new manifest, if it
/// has been resealed.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadResealed(pub Shard, pub Snapshot);
message!(ReadResealed => Option<(Epoch, Bytes)>, 24, Repair, cancellable: true, {
    const IS_BULKY: bool = true;
});

/// Asks a worker for a manifest. The reply is `None` if it has no good one.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadManifest(pub Shard, pub ManifestId);
message!(ReadManifest => Option<Bytes>, 21, Repair, cancellable: true, {
    const IS_BULKY: bool = true;
});

/// Asks a worker for the file of the manifest that ends at a snapshot, however damaged it is.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadManifestFile(pub Shard, pub Snapshot);
message!(ReadManifestFile => Bytes, 25, Repair, cancellable: true, {
    const IS_BULKY: bool = true;
});

/// Asks a worker for the entries with one identity in some manifests.
#[derive(Clone, Serialize, Deserialize)]
pub struct Search(pub Shard, pub Vec<ManifestId>, pub BatchId);
message!(Search => Found, 22, Maintenance, cancellable: true);

#[derive(Serialize, Deserialize)]
pub struct Found {
    pub entries: Vec<Entry>,
    /// Whether the worker had all the manifests.
    pub is_complete: bool,
}

/// Asks a worker to read manifests back from its disk. The reply says how many, from the first on,
/// are durable there and have their epoch's digest.
#[derive(Clone, Serialize, Deserialize)]
pub struct Verify(pub Shard, pub Vec<Epoch>);
message!(Verify => usize, 23, Maintenance, cancellable: true);

impl Cluster {
    /// The holders of a shard, best first: those who answer, and of them the nearest.
    pub(super) fn holders(&self, layout: &Layout, shard: Shard) -> Vec<NodeId> {
        let partition = layout.partitions.get(&shard.partition);
        self.nearest_first(layout, partition.into_iter().flat_map(|it| it.holders()).collect())
    }

    /// The workers that do not hold a shard. Any may have its manifests, since it was released from the partition
    /// or has quarantined its rows.
    pub(super) fn non_holders(&self, layout: &Layout, shard: Shard) -> Vec<NodeId> {
        let partition = layout.partitions.get(&shard.partition);
        let others = layout.workers().filter(|&id| !partition.is_some_and(|it| it.is_held_by(id)));
        self.nearest_first(layout, others.collect())
    }

    pub(super) fn nearest_first(&self, layout: &Layout, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        let is_far = |node| layout.site(node) != Some(&self.me.site);
        nodes.sort_by_cached_key(|&it| (self.net.is_suspect(it), is_far(it), it != self.me.id));
        nodes
    }

    /// Asks nodes in turn, and hedges against slow ones, until `accept` takes a reply.
    pub(super) async fn ask_any<M: Message + Clone, T, Accepting>(
        &self,
        nodes: Vec<NodeId>,
        message: M,
        accept: impl Fn(M::Reply) -> Accepting,
    ) -> Result<T>
    where
        Accepting: Future<Output = Option<T>>,
    {
        let (mut nodes, progress) = (nodes.into_iter(), Progress::default());
        let mut calls = FuturesUnordered::new();
        loop {
            if let Some(node) = nodes.next() {
                let (request, noted) = (self.stamp(message.clone())?, progress.clone());
                calls.push(self.net.call_noting(node, &request, TIMEOUT, Some(noted)));
            }
            let silence = async {
                progress.silence(HEDGE_AFTER).await;
                if progress.has_begun() {
                    progress.silence(HEDGE_AFTER_BYTES).await;
                }
            };
            let reply = tokio::select! {
                biased;
                reply = calls.next() => reply,
                () = silence => continue,
            };
            let none = || Error::unavailable("no holder within reach has its manifest");
            if let Ok(reply) = reply.ok_or_else(none)?
                && let Some(accepted) = accept(reply).await
            {
                return Ok(accepted);
            }
        }
    }

    /// A manifest's bytes and entries, from the first of some nodes that has the right ones.
    pub(super) async fn fetch_manifest<M: Message<Reply = Option<Bytes>> + Clone>(
        &self,
        nodes: Vec<NodeId>,
        message: M,
        epoch: Epoch,
    ) -> Result<(Bytes, Vec<Entry>)> {
        let verify = |reply: Option<Bytes>| async move {
            let bytes = reply?;
            let verify = move || super::manifest::verify(&epoch, &bytes).map(|all| (bytes, all));
            self.host.compute(verify).await.ok()
        };
        self.ask_any(nodes, message, verify).await
    }
}
