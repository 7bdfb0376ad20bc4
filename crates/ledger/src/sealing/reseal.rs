//! Makes a manifest again that every holder has lost.
//!
//! Copies that are damaged in different places outvote each other's damage. Failing that, a worker's
//! store lists its batches too. If those lists together have every batch of the epoch's
//! timeline that still counts, they become its new manifest. That may lack expired and given-up
//! batches, so the ledger records a new digest, and keeps the manifest for the holders to fetch.
//!
//! Stores keep neither the positions of a batch's parts nor its digest, so such a manifest is poorer than the
//! first. Unless it has the old digest, it is made only once every worker has said that it lacks the first.
//!
//! A list may be of a history that the ledger has forgotten. The fingerprints in the timeline
//! rule such batches out. An old epoch has no timeline, so its lists must give the very same digest.
//! They cannot if it has lost batches or has parts of keyed ones, and must then [add up](super::remnant).

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use tallyfold_model::{Digest, Entry, NodeId, PartitionId, Result, Shard, Snapshot, Span, Table};

use super::{
    Inventory,
    inventory::Inventories,
    losses::{Listing, asking_order},
    manifest,
    messages::{ReadManifestFile, TIMEOUT},
    remnant::Remnant,
};
use crate::{
    Epoch,
    node::Node,
    rules::{Command, Resealing},
    storage::{Mark, frame},
};

impl Node {
    /// See [`crate::Ledger::reseal`].
    pub async fn reseal<Taking: Future<Output = Result<Inventory>>>(
        &self,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<()> {
        let (layout, sealed) =
            self.state(|state| (state.membership.layout.clone(), state.seals.of(shard).sealed));
        if sealed == Snapshot::EMPTY {
            return Ok(());
        }
        let holders = self.cluster.holders(&layout, shard);
        let heard =
            Inventories::of(&holders, |it| take_inventory(it, Span::default(), false)).await;
        let mut rest = Span { after: heard.manifested(), through: sealed };
        // A silent one would be waited for at every epoch.
        let (holders, have_holders_answered) = (heard.holders, heard.silence.is_ok());
        let workers = Vec::from_iter(layout.workers().filter(|_| !rest.is_empty()));
        let probe = |it| take_inventory(it, Span::default(), false);
        let probed = Inventories::of(&workers, probe).await;
        let (workers, have_all_answered) =
            (probed.holders, have_holders_answered && probed.silence.is_ok());
        // Those that have answered hold the shard, or may have held or quarantined it.
        let others = Vec::from_iter(workers.iter().copied().filter(|it| !holders.contains(it)));
        let keepers = asking_order(&holders, &others);
        while !rest.is_empty() {
            let (view, span, epoch) = self.read_view(sealed, |it| it.next_stretch(shard, rest))?;
            rest.after = span.through;
            let (Some(epoch), Some(table)) =
                (epoch, view.head.state.definitions.table(shard.table))
            else {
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
            let is_lost = found.is_ok() && have_all_answered;
            let mut entries = self.outvote_damage(shard, &epoch, &holders).await;
            if entries.is_none() {
                let mut heard =
                    Inventories::of(&holders, |it| take_inventory(it, span, true)).await;
                let quarantined =
                    Inventories::of(&workers, |it| take_inventory(it, span, true)).await;
                heard
                    .include_quarantined(&quarantined, view.timeline(shard, &epoch)?.as_ref())
                    .ok();
                // A silent holder may know the true identities.
                if is_lost && heard.silence.is_ok() && quarantined.silence.is_ok() {
                    heard.include_released(&quarantined);
                    self.recover_unlisted(&view, shard, &epoch, &mut heard).await.ok();
                }
                entries = match view.timeline(shard, &epoch)? {
                    Some(timeline) => {
                        let listed = heard
                            .entries(|it| table.counts(shard.partition, it) && timeline.has(it));
                        are_all(&listed, &timeline.marks, table, shard.partition, span)
                            .then_some(listed)
                    }
                    None => {
                        let was_closed =
                            |it: &Entry| span.contains(it.snapshot) && epoch.takes(table, it);
                        manifest::with_digest(heard.entries(was_closed), epoch.digest)
                    }
                };
                // What was quarantined may have forgotten batches, so without fingerprints only the
                // digest can vouch for it.
                if entries.is_none() {
                    let mut listed = quarantined.quarantined_entries();
                    listed.retain(|entry| epoch.takes(table, entry));
                    entries = manifest::with_digest(listed, epoch.digest);
                }
                if entries.is_none() && is_lost && view.timeline(shard, &epoch)?.is_none() {
                    let remnant = Remnant::of(table, shard.partition, span, &heard);
                    entries = remnant
                        .is_complete(&view.outline(shard, &epoch)?)
                        .then_some(remnant.listed);
                }
            }
            if let Some(entries) =
                entries.filter(|it| is_lost || manifest::digest(it) == epoch.digest)
            {
                let epoch = Epoch { digest: manifest::digest(&entries), ..epoch };
                let resealing = Resealing { shard, epoch, manifest: manifest::write(&entries) };
                self.submit(vec![Command::Reseal(resealing)]).await?;
                tracing::warn!(%shard, %span, "a manifest that no holder had has been made again");
            }
        }
        Ok(())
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
        if table.watermark_of(snapshot) <= outlasts
            && !losses().any(|loss| loss.has_all_of(snapshot))
        {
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
