//! Makes a manifest again that every holder has lost.
//!
//! Copies that are damaged in different places outvote each other's damage. Failing that, a worker's
//! store lists its batches too. If those lists together have every batch of the epoch's
//! timeline that still counts, they become its new manifest. That may lack expired and given-up
//! batches, so the ledger records a new digest, and keeps the manifest for the holders to fetch.
//!
//! A list may be of a history that the ledger has forgotten. If neither fingerprints nor the first digest
//! rule that out, it is used only once every holder has said that it lacks the manifest.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::join_all;
use tallyfold_model::{Digest, Entry, NodeId, PartitionId, Result, Shard, Snapshot, Span, Table};

use super::{
    Inventory,
    guess::{self, Guess},
    losses::{Inventories, Listing},
    manifest,
    messages::{ReadManifest, ReadManifestFile, TIMEOUT, is_awaited, may_have_quarantined},
};
use crate::{
    Epoch,
    node::Node,
    rules::{Command, Resealing, Seals},
    storage::{EpochTimeline, Mark, frame},
};

impl Node {
    /// See [`crate::Ledger::reseal`].
    pub async fn reseal<Taking: Future<Output = Result<Inventory>>>(
        &self,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<()> {
        let (layout, sealed, table) = self.state(|state| {
            (state.layout.clone(), state.seals(shard).sealed, state.table(shard.table).cloned())
        });
        if sealed == Snapshot::EMPTY {
            return Ok(());
        }
        let holders = self.cluster.holders(&layout, shard);
        let heard =
            Inventories::of(&holders, |it| take_inventory(it, Span::default(), false)).await;
        let mut rest = Span { after: heard.manifested(), through: sealed };
        let have_all_answered =
            holders.iter().all(|it| heard.holders.contains(it) || !is_awaited(&layout, *it));
        // A silent one would be waited for at every epoch.
        let holders = heard.holders;
        let workers = table.map_or(Vec::new(), |table| may_have_quarantined(&layout, &table));
        let probe = |it| take_inventory(it, Span::default(), false);
        let workers = Inventories::of(&workers, probe).await.holders;
        // Those that have answered hold the shard or may have quarantined it, and so may have
        // manifests.
        let keepers = Vec::from_iter(BTreeSet::from_iter(holders.iter().chain(&workers).copied()));
        let mut guess = None;
        while !rest.is_empty() {
            let (view, span, epoch) = self.read_view(sealed, |it| it.next_stretch(shard, rest))?;
            rest.after = span.through;
            let (Some(epoch), Some(table)) = (epoch, view.head.state.table(shard.table)) else {
                break;
            };
            if view.resealing(shard, span.through)?.is_some() {
                continue;
            }
            // The holders fetch this one from each other, but a later one may be lost.
            let found = self.entries_anywhere(&view, shard, span, Some(epoch), &keepers).await;
            if let Ok(Listing::Whole(Some(_))) = found {
                continue;
            }
            let mut entries = self.outvote_damage(shard, &epoch, &holders).await;
            if entries.is_none() && !shard.table.is_of_tombstones() {
                let heard = Inventories::of(&holders, |it| take_inventory(it, span, true)).await;
                let known = heard.entries();
                let lacks_seqs = known.iter().any(|(_, has_seq)| !has_seq);
                let named = known.into_iter().filter(|(_, has_seq)| *has_seq);
                let mut listed = Vec::from_iter(named.map(|(entry, _)| entry));
                listed.retain(|entry| table.counts(shard.partition, entry));
                let timeline = view.timeline(shard, &epoch)?;
                listed.retain(|entry| timeline.fingerprints.is_empty() || timeline.may_have(entry));
                let EpochTimeline { marks, fingerprints, .. } = timeline;
                entries = are_all(&listed, &marks, table, shard.partition, span).then_some(listed);
                if fingerprints.is_empty() {
                    if !(have_all_answered && found.is_ok()) {
                        entries = entries.and_then(|it| manifest::with_digest(it, epoch.digest));
                    }
                    entries = heard.verified(&epoch).or(entries);
                }
                let Seals { sealed, closed_batches, .. } = view.head.state.seals(shard);
                if entries.is_none() && lacks_seqs && closed_batches <= guess::MOST_BATCHES {
                    if guess.is_none() {
                        let list = |it| take_inventory(it, Span::through(sealed), true);
                        let listed = Inventories::of(&holders, list).await.entries();
                        let view = view.clone();
                        guess = Some(self.host.io(move || Guess::of(&view, shard, listed)).await?);
                    }
                    entries = guess.as_ref().and_then(|guess| guess.verified(&epoch, &marks));
                }
                // What was quarantined may have forgotten batches, so only the digest can vouch for
                // it.
                if entries.is_none() {
                    let quarantined =
                        Inventories::of(&workers, |it| take_inventory(it, span, true)).await;
                    let mut listed = quarantined.quarantined_entries();
                    listed.retain(|entry| !epoch.watermark.is_above(entry.zone_map.times));
                    entries = manifest::with_digest(listed, epoch.digest);
                }
            }
            if let Some(entries) = entries {
                let epoch = Epoch { digest: manifest::digest(&entries), ..epoch };
                let resealing = Resealing { shard, epoch, manifest: manifest::write(&entries) };
                self.submit(vec![Command::Reseal(resealing)]).await?;
                tracing::warn!(%shard, %span, "a manifest that no holder had has been made again");
            }
        }
        Ok(())
    }

    /// Has the ledger keep the manifests of the tombstones that format 3 has sealed, since no store
    /// lists those. It fails unless the ledger then has them all.
    pub(super) async fn keep_sealed_tombstones(&self) -> Result<()> {
        let view = self.view()?;
        let state = &view.head.state;
        let shards = state.layout.partitions.keys().flat_map(|&it| state.seals_in(it));
        let shards = Vec::from_iter(shards.filter(|(shard, _)| shard.table.is_of_tombstones()));
        let mut outcome = Ok(());
        for (shard, seals) in shards {
            let epochs =
                view.with_manifests(shard, view.epochs(shard, Span::through(seals.sealed)));
            for epoch in epochs.collect::<Result<Vec<_>>>()? {
                if view.resealing(shard, epoch.span.through)?.is_some() {
                    continue;
                }
                let holders = self.cluster.holders(&state.layout, shard);
                let read = ReadManifest(shard, (&epoch).into());
                match self.cluster.fetch_manifest(holders, read, epoch).await {
                    Ok((manifest, _)) => {
                        self.submit(vec![Command::Reseal(Resealing { shard, epoch, manifest })])
                            .await?;
                        tracing::info!(%shard, span = %epoch.span, "the ledger keeps these retractions");
                    }
                    Err(error) => outcome = Err(error),
                }
            }
        }
        outcome
    }

    /// An epoch's entries, if the bits that most of the holders' files agree on have its digest.
    async fn outvote_damage(
        &self,
        shard: Shard,
        epoch: &Epoch,
        holders: &[NodeId],
    ) -> Option<Vec<Entry>> {
        let read =
            |&it| self.cluster.call(it, ReadManifestFile(shard, epoch.span.through), TIMEOUT);
        let files = Vec::from_iter(join_all(holders.iter().map(read)).await.into_iter().flatten());
        let voted = (0..files.iter().map(Bytes::len).max()?).map(|at| {
            let bytes = || files.iter().filter_map(|file| file.get(at));
            let is_set =
                |bit: &u8| 2 * bytes().filter(|&byte| byte & bit != 0).count() > bytes().count();
            (0..u8::BITS).map(|shift| 1 << shift).filter(is_set).sum::<u8>()
        });
        let (_, bytes): (Digest, Bytes) = frame::unchecked_value(&Vec::from_iter(voted)).ok()?;
        manifest::verify(epoch, &bytes).ok()
    }
}

/// Whether these are just the batches of an epoch that count, to judge by their snapshots and rows.
fn are_all(
    entries: &[Entry],
    marks: &[Mark],
    table: &Table,
    partition: PartitionId,
    epoch: Span,
) -> bool {
    let losses = || table.losses_in(partition);
    let mut surplus = BTreeMap::<(Snapshot, u32), i64>::new();
    let mut add = |Mark { snapshot, rows, outlasts }, count| {
        if table.watermark <= outlasts && !losses().any(|loss| loss.has_all_of(snapshot)) {
            *surplus.entry((snapshot, rows)).or_default() += count;
        }
    };
    marks.iter().for_each(|&mark| add(mark, -1));
    entries.iter().for_each(|entry| add(Mark::of(table, entry), 1));
    for (&(snapshot, _), &(rows, outlasts)) in losses().flat_map(|loss| &loss.singles) {
        if epoch.contains(snapshot) {
            add(Mark { snapshot, rows, outlasts }, 1);
        }
    }
    surplus.values().all(|&count| count == 0)
}
