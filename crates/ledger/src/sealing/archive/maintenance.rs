//! Fetches the manifests that a worker lacks, deletes those that it no longer needs, and looks for rot.
//!
//! One task writes and deletes files, so no deletion can overtake the writing of a namesake.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, stream};
use tallyfold_model::{NodeId, PartitionId, Result, Shard, Snapshot, TableId};
use tokio::time::{Instant, sleep, timeout};

use super::{Archive, ROOT, folder, path};
use crate::{
    Epoch,
    sealing::{
        manifest,
        messages::{MakeManifest, ReadManifest, ReadResealed},
    },
    storage::frame,
};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A shard that is being filled gives way after this long, so that the others get their new epochs.
const TURN: Duration = Duration::from_secs(2);
/// Each has a manifest in memory, and a call at one or more nodes.
const SHARDS_AT_ONCE: usize = 16;
/// Any replica of the ledger can make a manifest that is not sealed, but the nearest may be behind.
const LEDGERS_ASKED: usize = 2;
const SCRUB_REST: Duration = Duration::from_secs(30);
const SCRUB_BYTES_PER_SECOND: f64 = 256.0 * 1024.0;

impl Archive {
    pub(super) async fn keep_complete(self: Arc<Self>) {
        let mut pause = FIRST_PAUSE;
        let watchdog = self.cluster.host.watchdog("old manifests cannot be deleted", None);
        loop {
            if std::mem::take(&mut self.known.lock().is_untidy) {
                let failure = self.on_disk(Self::tidy).await.err().map(|error| error.to_string());
                watchdog.note(failure.as_deref());
                self.known.lock().is_untidy |= failure.is_some();
            }
            let shards = Vec::from_iter(self.known.lock().shard_archives.keys().copied());
            let turns = stream::iter(shards).map(|shard| self.complete(shard));
            let gained: Vec<_> = turns.buffer_unordered(SHARDS_AT_ONCE).collect().await;
            let is_whole =
                self.known.lock().shard_archives.values().all(|it| it.lacking.is_empty());
            if is_whole {
                pause = FIRST_PAUSE;
                self.has_work.notified().await;
            } else if !gained.contains(&true) {
                let _ = timeout(pause, self.has_work.notified()).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        }
    }

    /// Tries for a shard's lacking manifests, oldest first, and says whether it has gained any. One
    /// that nobody has must not hold up the rest, so the next turn goes on where this one ends.
    async fn complete(self: &Arc<Self>, shard: Shard) -> bool {
        let began = Instant::now();
        let mut has_gained = false;
        while began.elapsed() < TURN
            && let Some(epoch) = self.next_lacking(shard)
        {
            match self.obtain(shard, epoch).await {
                Ok(()) => has_gained = true,
                Err(error) => {
                    tracing::debug!(%shard, span = %epoch.span, %error, "a manifest is lacking")
                }
            }
        }
        has_gained
    }

    /// After the last one it gives `None` once, and then begins again.
    fn next_lacking(&self, shard: Shard) -> Option<Epoch> {
        let mut known = self.known.lock();
        let shard_archive = known.shard_archives.get_mut(&shard)?;
        let later = Snapshot(shard_archive.tried.0.saturating_add(1))..;
        let next = shard_archive.lacking.range(later).next().map(|(_, epoch)| *epoch);
        shard_archive.tried = next.map_or(Snapshot::EMPTY, |epoch| epoch.span.through);
        next
    }

    async fn obtain(self: &Arc<Self>, shard: Shard, mut epoch: Epoch) -> Result<()> {
        let through = epoch.span.through;
        // A killed process may have left a file whose name is not yet durable.
        let is_here = move |it: &Self| {
            it.read(shard, (&epoch).into()).is_some()
                && it.cluster.host.sync_folder(&folder(shard)).is_ok()
        };
        if !self.on_disk(is_here).await {
            let manifest;
            (epoch, manifest) = match self.fetch(shard, epoch).await {
                Ok(manifest) => (epoch, manifest),
                Err(_) => match self.fetch_resealed(shard, epoch).await {
                    Some(resealed) => resealed,
                    None => (epoch, self.fetch_from_non_holders(shard, epoch).await?),
                },
            };
            let write = move |it: &Self| {
                let file = frame::seal(&(epoch.digest, manifest));
                it.cluster.host.replace(&path(shard, through), &file)
            };
            // A write that fails may leave its draft behind.
            self.on_disk(write).await.inspect_err(|_| self.known.lock().is_untidy = true)?;
        }
        if let Some(shard_archive) = self.known.lock().shard_archives.get_mut(&shard) {
            shard_archive.epochs.entry(through).and_modify(|known| *known = epoch);
            shard_archive.lacking.remove(&through);
        }
        self.advanced.notify_waiters();
        Ok(())
    }

    async fn fetch(&self, shard: Shard, epoch: Epoch) -> Result<Bytes> {
        let cluster = &self.cluster;
        let layout = self.known.lock().layout.clone();
        let ledgers = self.nearest_ledgers();
        let mut peers = cluster.holders(&layout, shard);
        peers.retain(|&peer| peer != cluster.me.id);
        let from_ledger = cluster.fetch_manifest(ledgers, MakeManifest(shard, epoch), epoch);
        let from_peer = cluster.fetch_manifest(peers, ReadManifest(shard, (&epoch).into()), epoch);
        let is_newest = self
            .known
            .lock()
            .shard_archives
            .get(&shard)
            .is_some_and(|it| it.sealed < epoch.span.through);
        // The ledger is near, but has forgotten all but the newest epochs.
        let (bytes, _) = match is_newest {
            true => from_ledger.or_else(|_| from_peer).await?,
            false => from_peer.or_else(|_| from_ledger).await?,
        };
        Ok(bytes)
    }

    async fn fetch_from_non_holders(&self, shard: Shard, epoch: Epoch) -> Result<Bytes> {
        let others = self.cluster.non_holders(&self.known.lock().layout.clone(), shard);
        let read = ReadManifest(shard, (&epoch).into());
        Ok(self.cluster.fetch_manifest(others, read, epoch).await?.0)
    }

    /// An epoch as the ledger has resealed it, if it has, and its new manifest.
    async fn fetch_resealed(&self, shard: Shard, old: Epoch) -> Option<(Epoch, Bytes)> {
        let verify = |reply: Option<(Epoch, Bytes)>| async move {
            let (epoch, bytes) = reply.filter(|(epoch, _)| epoch.span == old.span)?;
            let verify = move || manifest::verify(&epoch, &bytes).map(|_| (epoch, bytes));
            self.cluster.host.compute(verify).await.ok()
        };
        let request = ReadResealed(shard, old.span.through);
        self.cluster.ask_any(self.nearest_ledgers(), request, verify).await.ok()
    }

    fn nearest_ledgers(&self) -> Vec<NodeId> {
        let layout = self.known.lock().layout.clone();
        let keepers = layout.members.values().filter(|member| member.roles.keeps_ledger());
        let mut ledgers = self.cluster.nearest_first(&layout, keepers.map(|it| it.id).collect());
        ledgers.truncate(LEDGERS_ASKED);
        ledgers
    }

    /// Deletes the files of shards that are [handed over](super::released), and of epochs that need no manifest any more.
    fn tidy(&self) -> Result<()> {
        let (host, mut released) = (&self.cluster.host, BTreeMap::new());
        for shard in host.list(ROOT)?.iter().filter_map(|name| parse_folder(name)) {
            let names = host.list(&folder(shard))?;
            let known = self.known.lock();
            // A ledger that has gone back may not know that a partition had moved here. These may then
            // be the last manifests of the rows that were quarantined.
            if self.has_quarantined
                && known.table_of(&self.cluster, shard).is_none()
                && known.catalog.tables.contains_key(&shard.table)
            {
                continue;
            }
            let needless: BTreeSet<String> = match known.shard_archives.get(&shard) {
                _ if known.table_of(&self.cluster, shard).is_none() => {
                    let last =
                        names.iter().filter_map(|name| name.parse().ok().map(Snapshot)).max();
                    if let Some(last) = last
                        && known.must_hand_over(&self.cluster, shard, last)
                    {
                        released.insert(shard, last);
                        continue;
                    }
                    [folder(shard)].into()
                }
                None => BTreeSet::new(),
                Some(shard_archive) => {
                    let is_needed =
                        |it| shard_archive.listed < it || shard_archive.epochs.contains_key(&it);
                    let names = names
                        .iter()
                        .filter(|name| !name.parse().map(Snapshot).is_ok_and(is_needed));
                    names.map(|name| format!("{}/{name}", folder(shard))).collect()
                }
            };
            drop(known);
            for path in needless {
                match host.remove(&path) {
                    Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                    _ => {}
                }
            }
        }
        let known = &mut *self.known.lock();
        // The word of the replicas counts for one deletion, since the partition may return and leave again.
        known.handed_over.clear();
        known.released = released;
        if !known.released.is_empty() {
            self.has_released.notify_one();
        }
        Ok(())
    }

    /// Reads what nobody asks for, so that rot is found while the other copies are still good.
    pub(super) async fn keep_scrubbing(self: Arc<Self>) {
        loop {
            sleep(SCRUB_REST).await;
            for (shard, _) in self.listed() {
                let mut after = Snapshot::EMPTY;
                while let Some(epoch) = self.next_epoch(shard, after).and_then(|(_, next)| next) {
                    after = epoch.span.through;
                    let bytes = self.on_disk(move |it| it.read(shard, (&epoch).into())).await;
                    let bytes = bytes.map_or(0, |bytes| bytes.len());
                    sleep(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_SECOND)).await;
                }
            }
        }
    }
}

fn parse_folder(name: &str) -> Option<Shard> {
    let (table, partition) = name.split_once('-')?;
    Some(Shard {
        table: TableId(table.parse().ok()?),
        partition: PartitionId(partition.parse().ok()?),
    })
}
