//! Gives each closed epoch today's digest, and a timeline with a fingerprint for every batch.
//!
//! Both are made from the epoch's entries. Those are taken from the ledger's own records, or from a
//! manifest that has the epoch's old digest.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyfold_ledger::{
    Epoch,
    rules::Resealing,
    sealing::manifest,
    storage::{EpochTimeline, Pair, View, encode, fingerprint, keys},
};
use tallyfold_model::{Entry, Error, Layout, NodeId, Result, RetentionWatermark, Shard, Snapshot};

use super::convert::write;
use crate::{Migration, format4, manifests::ReadOldManifest, progress::Obstacle};

/// An epoch as the replayed ledger has it.
pub struct OldEpoch {
    pub shard: Shard,
    pub epoch: Epoch,
    pub timeline: format4::Timeline,
    /// Its batches, once they have been found. A manifest that was made again lacks those that no longer
    /// counted then.
    entries: Option<Vec<Entry>>,
    /// Whether the ledger must keep its manifest, for the holders to fetch.
    is_resealed: bool,
}

impl OldEpoch {
    fn read(view: &View, shard: Shard, epoch: Epoch) -> Result<Self> {
        let timeline = view.index.get(&keys::timeline(shard, epoch.span.through))?;
        let timeline = timeline.ok_or_else(|| Error::corrupt("the index has lost a timeline"))?;
        let timeline = format4::Timeline::decode(&epoch, &timeline)?;
        let mut old = Self { shard, epoch, timeline, entries: None, is_resealed: false };
        if let Some(Resealing { epoch, manifest, .. }) =
            view.resealing(shard, epoch.span.through)?
        {
            let entries = format4::manifest::verify(epoch.digest, &manifest);
            old.take(entries.ok_or_else(|| Error::corrupt("the index has a wrong manifest"))?);
            return Ok(Self { is_resealed: true, ..old });
        }
        let recorded = view.records(shard, epoch.span).map(|record| Ok(record?.entry));
        let mut recorded: Vec<Entry> = recorded.collect::<Result<_>>()?;
        recorded.retain(|entry| !epoch.watermark.is_above(entry.zone_map.times));
        old.entries = Some(recorded).filter(|all| all.len() as u64 == epoch.batches);
        Ok(old)
    }

    fn take(&mut self, entries: Vec<format4::Entry>) {
        self.entries = Some(entries.into_iter().map(Entry::from).collect());
    }

    /// Gives it entries that no worker has a manifest of.
    pub fn reseal(&mut self, entries: Vec<Entry>) {
        (self.entries, self.is_resealed) = (Some(entries), true);
    }

    /// Today's pairs of the index. Without entries it keeps its old digest, which no manifest has now.
    fn restated(self) -> Vec<Pair> {
        let Self { shard, mut epoch, timeline, entries, is_resealed } = self;
        let format4::Timeline { mut marks, mut fingerprints } = timeline;
        if fingerprints.is_empty() {
            let mut unmatched = BTreeMap::<_, VecDeque<&Entry>>::new();
            for entry in entries.iter().flatten() {
                unmatched.entry((entry.snapshot, entry.rows)).or_default().push_back(entry);
            }
            for mark in &mut marks {
                let entry =
                    unmatched.get_mut(&(mark.snapshot, mark.rows)).and_then(VecDeque::pop_front);
                // No worker's batch passes for one that nobody could list.
                fingerprints.push(entry.map(fingerprint).unwrap_or_default());
                if let Some(times) = entry.and_then(|entry| entry.zone_map.times) {
                    let second = RetentionWatermark::under(times.last, Duration::ZERO);
                    mark.outlasts = mark.outlasts.max(second);
                    epoch.last_expiry = epoch.last_expiry.max(second);
                }
            }
        }
        let through = epoch.span.through;
        let timeline = EpochTimeline::encode(&marks, &fingerprints, epoch.span.after);
        let mut pairs = vec![(keys::timeline(shard, through), timeline)];
        if let Some(entries) = entries {
            epoch.digest = manifest::digest(&entries);
            if is_resealed {
                let resealing = Resealing { shard, epoch, manifest: manifest::write(&entries) };
                pairs.push((keys::resealing(shard, through), encode(&resealing).into()));
            }
        }
        pairs.push((keys::epoch(shard, through), encode(&epoch).into()));
        pairs
    }
}

impl Migration {
    pub(super) async fn restate_epochs(self: &Arc<Self>, converted: &mut View) -> Result<()> {
        let view = Arc::new(converted.clone());
        let state = &view.head.state;
        let partitions = state.membership.layout.partitions.keys();
        let shards =
            Vec::from_iter(partitions.flat_map(|&it| state.seals.in_partition(it)).map(|it| it.0));
        for shard in shards {
            let Some(table) = state.definitions.table(shard.table) else { continue };
            let reader = view.clone();
            let list =
                move || reader.all_epochs(shard, Snapshot::EMPTY).collect::<Result<Vec<_>>>();
            for epoch in self.host.io(list).await? {
                let (reader, writer) = (view.clone(), view.clone());
                let mut old = self.host.io(move || OldEpoch::read(&reader, shard, epoch)).await?;
                if old.entries.is_none() && epoch.needs_manifest(table, shard) {
                    if let Some(entries) =
                        self.fetch_manifest(&state.membership.layout, shard, &epoch).await
                    {
                        old.take(entries);
                    } else {
                        let orphaned = self.list_from_stores(&view, table, &mut old).await?;
                        if !orphaned.is_empty() {
                            converted.head.state.keep_taken(table.id, &orphaned);
                        }
                    }
                }
                self.host.io(move || write(&writer, old.restated())).await?;
            }
        }
        Ok(())
    }

    /// The verified entries of an old epoch, unless every worker has said that it lacks the manifest or
    /// has been excused. The holders are asked first, but any other worker may have been one.
    pub(super) async fn fetch_manifest(
        &self,
        layout: &Layout,
        shard: Shard,
        epoch: &Epoch,
    ) -> Option<Vec<format4::Entry>> {
        self.peers.hear_of(layout.members.values().cloned());
        let workers = layout.members.values().filter(|member| member.roles.worker);
        let mut workers: Vec<NodeId> = workers.map(|member| member.id).collect();
        let partition = layout.partitions.get(&shard.partition);
        let holds = |worker| partition.is_some_and(|partition| partition.is_held_by(worker));
        workers.sort_by_key(|&it| {
            (!holds(it), self.peers.net.is_suspect(it), it != self.config.me.id)
        });
        loop {
            let mut absent = BTreeSet::new();
            for &worker in &workers {
                match self.peers.call(worker, &ReadOldManifest(shard, epoch.span.through)).await {
                    Ok(found) => {
                        let entries =
                            found.and_then(|it| format4::manifest::verify(epoch.digest, &it));
                        if entries.is_some() {
                            self.progress.resume();
                            return entries;
                        }
                    }
                    Err(_) => _ = absent.insert(worker),
                }
            }
            if self.progress.may_pass(Obstacle::Absent(absent)).await {
                return None;
            }
        }
    }
}
