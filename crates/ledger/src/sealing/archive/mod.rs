//! A worker's manifests: the part of the ledger that it keeps for its own partitions.
//!
//! The feed tells it which epochs there are, so nothing on its disk has to. A new partition, an old or
//! empty disk and rot all come down to a manifest that is not held, and `maintenance` fetches it.
//!
//! ```text
//! manifests/{table}-{partition}/{the last snapshot of the epoch}
//! ```

mod maintenance;
mod released;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Catalog, Digest, Entry, Error, Layout, PartitionId, Result, Shard, Snapshot, Span, Table,
};
use tokio::sync::Notify;

use super::{
    manifest,
    messages::{Found, ManifestId, ReadManifest, ReadManifestFile, Search, Verify},
};
use crate::{Epoch, cluster::Cluster, storage::frame};

const ROOT: &str = "manifests";

/// All the epochs of a shard that end in a span and need a manifest.
#[derive(Serialize, Deserialize)]
pub(crate) struct Epochs {
    pub shard: Shard,
    pub span: Span,
    pub epochs: Vec<Epoch>,
    /// The end of the shard's last sealed epoch.
    pub sealed: Snapshot,
    /// Whether more are closed than this page of the feed had space for.
    pub is_cut: bool,
}

pub(crate) struct Archive {
    cluster: Arc<Cluster>,
    has_quarantined: bool,
    known: Mutex<Known>,
    /// Wakes the maintenance.
    has_work: Notify,
    /// Wakes the task that hands manifests over.
    has_released: Notify,
    /// Wakes those who wait for an epoch or its manifest.
    advanced: Notify,
}

#[derive(Default)]
struct Known {
    catalog: Arc<Catalog>,
    layout: Arc<Layout>,
    shard_archives: BTreeMap<Shard, ShardArchive>,
    /// Whether some files may no longer be needed.
    is_untidy: bool,
    /// The end of the last manifest of each shard that is not held, and whose files must stay for now.
    released: BTreeMap<Shard, Snapshot>,
    /// The same of those whose replicas have just said that they have them all.
    handed_over: BTreeMap<Shard, Snapshot>,
}

/// The epochs of one shard.
#[derive(Default)]
struct ShardArchive {
    /// The snapshot through which they are known.
    listed: Snapshot,
    is_cut: bool,
    /// The ledger has forgotten the records through this snapshot, if not more.
    sealed: Snapshot,
    /// The last manifest that the maintenance has tried for.
    tried: Snapshot,
    /// By their last snapshots.
    epochs: BTreeMap<Snapshot, Epoch>,
    /// Those of them whose manifests are not known to be durable here.
    lacking: BTreeMap<Snapshot, Epoch>,
}

fn folder(shard: Shard) -> String {
    format!("{ROOT}/{}-{}", shard.table, shard.partition)
}

fn path(shard: Shard, through: Snapshot) -> String {
    format!("{}/{through}", folder(shard))
}

impl Known {
    /// The table of a shard that this node holds.
    fn table_of(&self, cluster: &Cluster, shard: Shard) -> Option<&Arc<Table>> {
        let partition = self.layout.partitions.get(&shard.partition);
        partition.filter(|partition| partition.is_held_by(cluster.me.id))?;
        self.catalog.tables.get(&shard.table)
    }
}

impl Archive {
    /// Runs until the host stops.
    pub fn start(cluster: Arc<Cluster>, has_quarantined: bool) -> Arc<Self> {
        let archive = Arc::new(Self {
            cluster: cluster.clone(),
            has_quarantined,
            known: Mutex::default(),
            has_work: Notify::new(),
            has_released: Notify::new(),
            advanced: Notify::new(),
        });
        cluster.serve(&archive, |archive, _, ReadManifest(shard, id)| async move {
            Ok(archive.on_disk(move |archive| archive.read(shard, id)).await)
        });
        cluster.serve(&archive, |archive, _, ReadManifestFile(shard, through)| async move {
            Ok(archive.on_disk(move |it| it.cluster.host.read(&path(shard, through))).await?)
        });
        cluster.serve(&archive, |archive, _, search: Search| async move {
            archive.on_disk(|archive| archive.search(search)).await
        });
        cluster.serve(&archive, |archive, _, Verify(shard, epochs)| async move {
            let count = move |archive: &Self| {
                epochs.iter().take_while(|epoch| archive.verified(shard, epoch).is_some()).count()
            };
            Ok(archive.on_disk(count).await)
        });
        cluster.host.spawn(archive.clone().keep_complete());
        cluster.host.spawn(archive.clone().keep_handing_over());
        cluster.host.spawn(archive.clone().keep_scrubbing());
        archive
    }

    /// How far the epochs of each shard are known, for the next poll of the feed.
    pub fn listed(&self) -> BTreeMap<Shard, Snapshot> {
        self.known
            .lock()
            .shard_archives
            .iter()
            .map(|(&shard, shard_archive)| (shard, shard_archive.listed))
            .collect()
    }

    /// Takes in a page of the feed.
    pub fn learn(&self, catalog: &Arc<Catalog>, layout: &Arc<Layout>, news: Vec<Epochs>) {
        let known = &mut *self.known.lock();
        let is_reshaped =
            catalog.version != known.catalog.version || layout.version != known.layout.version;
        if !is_reshaped && news.is_empty() {
            return;
        }
        known.catalog = catalog.clone();
        known.layout = layout.clone();
        for Epochs { shard, span, epochs, sealed, is_cut } in news {
            let shard_archive = known.shard_archives.entry(shard).or_default();
            if span.after == shard_archive.listed {
                let epochs = epochs.iter().map(|epoch| (epoch.span.through, *epoch));
                shard_archive.epochs.extend(epochs.clone());
                shard_archive.lacking.extend(epochs);
                shard_archive.listed = span.through;
                shard_archive.sealed = sealed;
                shard_archive.is_cut = is_cut;
            }
        }
        if is_reshaped {
            for (shard, mut shard_archive) in std::mem::take(&mut known.shard_archives) {
                let Some(table) = known.table_of(&self.cluster, shard) else { continue };
                shard_archive.epochs.retain(|_, epoch| epoch.needs_manifest(table, shard));
                shard_archive
                    .lacking
                    .retain(|through, _| shard_archive.epochs.contains_key(through));
                known.shard_archives.insert(shard, shard_archive);
            }
            known.is_untidy = true;
        }
        self.has_work.notify_one();
        self.advanced.notify_waiters();
    }

    /// How many batches are in those manifests of a partition that are not held, if that is known.
    pub fn lacking(&self, partition: PartitionId) -> Option<u64> {
        let known = self.known.lock();
        let shard_archives =
            known.shard_archives.iter().filter(|(shard, _)| shard.partition == partition);
        let lacking = |shard_archive: &ShardArchive| {
            shard_archive.lacking.values().map(|epoch| epoch.batches).sum::<u64>()
        };
        shard_archives
            .map(|(_, shard_archive)| (!shard_archive.is_cut).then(|| lacking(shard_archive)))
            .sum()
    }

    /// Whether some manifest of a shard is not held.
    pub fn lacks_any(&self, shard: Shard) -> bool {
        let known = self.known.lock();
        known.shard_archives.get(&shard).is_some_and(|archive| !archive.lacking.is_empty())
    }

    /// The snapshot through which a shard's epochs are known, and all their manifests are held.
    pub fn manifested(&self, shard: Shard) -> Snapshot {
        let known = self.known.lock();
        let Some(shard_archive) = known.shard_archives.get(&shard) else { return Snapshot::EMPTY };
        shard_archive.lacking.values().next().map_or(shard_archive.listed, |first| first.span.after)
    }

    /// See [`crate::Follower::replay`].
    pub async fn replay(
        self: &Arc<Self>,
        shard: Shard,
        after: Snapshot,
    ) -> Result<(Span, Vec<Entry>)> {
        loop {
            let advanced = self.advanced.notified();
            let not_held = || Error::unavailable(format!("this node does not hold {shard}"));
            let (listed, next) = self.next_epoch(shard, after).ok_or_else(not_held)?;
            match next {
                None if after < listed => return Ok((Span { after, through: listed }, Vec::new())),
                None => {}
                Some(epoch) => {
                    if let Some(entries) = self.on_disk(move |it| it.verified(shard, &epoch)).await
                    {
                        return Ok((Span { after, ..epoch.span }, entries));
                    }
                    if let Some(given_up) = self.given_up_after(shard, after) {
                        return Ok((Span { after, ..given_up }, Vec::new()));
                    }
                }
            }
            advanced.await;
        }
    }

    /// The span of a loss that takes all batches just after a snapshot, which then need no manifest.
    fn given_up_after(&self, shard: Shard, after: Snapshot) -> Option<Span> {
        let known = self.known.lock();
        let mut losses = known.table_of(&self.cluster, shard)?.losses_in(shard.partition);
        losses.find_map(|loss| loss.span_with(Snapshot(after.0.saturating_add(1))))
    }

    /// How far a shard's epochs are known, and the first of them that ends after a snapshot.
    fn next_epoch(&self, shard: Shard, after: Snapshot) -> Option<(Snapshot, Option<Epoch>)> {
        let known = self.known.lock();
        let shard_archive = known.shard_archives.get(&shard)?;
        let later = Snapshot(after.0.saturating_add(1))..;
        Some((
            shard_archive.listed,
            shard_archive.epochs.range(later).next().map(|(_, epoch)| *epoch),
        ))
    }

    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let archive = self.clone();
        self.cluster.host.io(move || work(&archive)).await
    }

    fn search(&self, Search(shard, ids, batch): Search) -> Result<Found> {
        let mut found = Found { entries: Vec::new(), is_complete: true };
        for id in ids {
            match self.read(shard, id) {
                Some(bytes) => found.entries.extend(manifest::search(&bytes, &batch)?),
                None => found.is_complete = false,
            }
        }
        Ok(found)
    }

    /// The entries of a manifest that is durable here, if they have its epoch's digest.
    fn verified(&self, shard: Shard, epoch: &Epoch) -> Option<Vec<Entry>> {
        let through = epoch.span.through;
        let is_held = |it: &ShardArchive| {
            it.epochs.contains_key(&through) && !it.lacking.contains_key(&through)
        };
        self.known.lock().shard_archives.get(&shard).is_some_and(is_held).then_some(())?;
        let entries = manifest::verify(epoch, &self.read(shard, epoch.into())?).ok();
        if entries.is_none() {
            self.discard(shard, through);
        }
        entries
    }

    /// A manifest whose file passes its checksum. Its entries were verified before it was written.
    fn read(&self, shard: Shard, id: ManifestId) -> Option<Bytes> {
        let file = frame::load::<(Digest, Bytes)>(&self.cluster.host, &path(shard, id.through));
        match file.ok().flatten() {
            Some((digest, bytes)) if digest == id.digest => Some(bytes),
            // Either the reader or this node has yet to hear that the epoch was resealed.
            Some((digest, _)) if self.known_digest(shard, id.through) == Some(digest) => None,
            _ => {
                self.note_lacking(shard, id.through);
                None
            }
        }
    }

    fn known_digest(&self, shard: Shard, through: Snapshot) -> Option<Digest> {
        Some(self.known.lock().shard_archives.get(&shard)?.epochs.get(&through)?.digest)
    }

    /// Removes a file that passes its checksum and is wrong all the same.
    fn discard(&self, shard: Shard, through: Snapshot) {
        let _ = self.cluster.host.remove(&path(shard, through));
        self.note_lacking(shard, through);
    }

    fn note_lacking(&self, shard: Shard, through: Snapshot) {
        let mut known = self.known.lock();
        if let Some(shard_archive) = known.shard_archives.get_mut(&shard)
            && let Some(epoch) = shard_archive.epochs.get(&through)
            && shard_archive.lacking.insert(through, *epoch).is_none()
        {
            tracing::warn!(path = path(shard, through), "a file is damaged or gone");
            self.has_work.notify_one();
        }
    }
}
