//! Finds the batches of which no holder has a copy, so that an operator can give them up.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{
    Amount, Entry, Error, KeySet, LostBatches, NodeId, Result, Shard, Snapshot, Span, Table,
    Tombstone, Version,
};

use super::{
    Lost,
    inventory::{Inventories, Inventory, may_have_copies},
    manifest,
    messages::{ReadManifest, TIMEOUT},
};
use crate::{
    Epoch,
    node::Node,
    storage::{Detail, Mark, View},
};

/// A loss is one command, and a part of the catalog, so about so many are given up at a time.
const MOST_SINGLES: usize = 50_000;
/// The start of each holder begins a new epoch of its partition, and so voids one search.
const MOST_SEARCHES: usize = 8;

/// What has come of listing a stretch of a shard.
pub(super) enum Listing {
    /// Its entries, unless every holder has said that it lacks the manifest.
    Whole(Option<Vec<Entry>>),
    /// Some of it has been sealed meanwhile, so it must be looked at again.
    Overtaken,
}

/// Whom to ask for a manifest. The holders come again at the end, since another worker deletes its own once they
/// have fetched it.
pub(super) fn asking_order(holders: &[NodeId], others: &[NodeId]) -> Vec<NodeId> {
    [holders, others, holders].concat()
}

impl Node {
    /// The batches that no inventory has.
    pub(super) async fn find_unheld<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<Lost> {
        for _ in 0..MOST_SEARCHES {
            if let Some(lost) = self.search_unheld(table, shard, &take_inventory).await? {
                return Ok(lost);
            }
        }
        Err(Error::unavailable(format!("partition {} is on the move", shard.partition)))
    }

    /// The same, or nothing if the partition has changed meanwhile.
    async fn search_unheld<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<Option<Lost>> {
        let mut lost = Lost::default();
        lost.loss.partition = shard.partition;
        let first = self.view()?;
        let end =
            first.head.state.shards.of(shard).map_or(Snapshot::EMPTY, |status| status.changed);
        lost.loss.snapshot = first.head.snapshot();
        // Before version 12, a look back would not know that it needs the rewritten batches of a loss.
        let rewritten =
            table.last_rewrite().filter(|_| first.head.state.membership.version.has(Version::V12));
        lost.emptied =
            first.head.state.removals.last_truncation(table.id).max(rewritten.unwrap_or_default());
        let erased = first.head.state.removals.of(table.id).map(|it| it.erased).unwrap_or_default();

        let mut rest = Span::through(end);
        while !rest.is_empty() {
            if lost.loss.singles.len() >= MOST_SINGLES {
                lost.may_be_more = true;
                break;
            }
            let (view, span, epoch) = self.read_view(end, |view| view.next_stretch(shard, rest))?;
            let holders = self.cluster.holders(&view.head.state.membership.layout, shard);
            let heard = Inventories::of(&holders, |it| take_inventory(it, span, false)).await;
            if span.through <= heard.followed() {
                rest.after = heard.followed();
                continue;
            }
            let files_quarantined = heard.heard.iter().map(|it| it.files_quarantined).sum();
            lost.files_quarantined = lost.files_quarantined.max(files_quarantined);
            // Any worker may have been released from the partition, or have quarantined it.
            let workers = Vec::from_iter(view.head.state.membership.layout.workers());
            let others = self.cluster.non_holders(&view.head.state.membership.layout, shard);
            let keepers = asking_order(&holders, &others);
            let listing = self.entries_anywhere(&view, shard, span, epoch, &keepers).await?;
            let Listing::Whole(entries) = listing else { continue };
            rest.after = span.through;
            let Some(mut entries) = entries else {
                let epoch = epoch.expect("only an epoch has a manifest to lose");
                // Copies pass from former holders to the holders, so in this order none is missed.
                let mut quarantined =
                    Inventories::of(&workers, |it| take_inventory(it, span, true)).await;
                let mut heard =
                    Inventories::of(&holders, |it| take_inventory(it, span, true)).await;
                heard.silence.clone()?;
                quarantined
                    .disregard_unerased(heard.heard.iter().flat_map(|it| &it.entries), erased);
                let timeline = view.timeline(shard, &epoch)?;
                if timeline.is_none() {
                    quarantined.check_none_quarantined(span)?;
                }
                heard.include_quarantined(&quarantined, timeline.as_ref())?;
                heard.include_released(&quarantined);
                let unlisted = self.recover_unlisted(&view, shard, &epoch, &mut heard).await?;
                lost.add_nameless(table, epoch, unlisted);
                match view.detail(shard, &epoch)? {
                    Detail::Marks(marks) => lost.add_unlisted(table, epoch, &marks, &heard),
                    Detail::Outline(outline) => {
                        lost.add_outlined(table, epoch, &outline, &heard)?
                    }
                }
                continue;
            };
            entries.retain(|entry| table.counts(shard.partition, entry));
            let all = entries.len();
            let asked = if entries.iter().all(|it| heard.hold(it)) { &[][..] } else { &workers };
            let mut quarantined =
                Inventories::of(asked, |it| take_inventory(it, span, span.after < erased)).await;
            quarantined.disregard_unerased(entries.iter(), erased);
            // A former holder may have given its copies back meanwhile, and deleted them.
            let heard = match asked {
                [] => heard,
                _ => Inventories::of(&holders, |it| take_inventory(it, span, false)).await,
            };
            let survives = |entry: &Entry| heard.hold(entry) || quarantined.have_quarantined(entry);

            entries.retain(|entry| !survives(entry));
            if !entries.is_empty() {
                heard.silence?;
                quarantined.silence?;
            }
            let whole = epoch.map(|epoch| epoch.span).filter(|_| all > 0 && entries.len() == all);
            lost.loss.spans.extend(whole);
            if view.head.state.membership.version.has(Version::V13) {
                lost.loss.manifested.extend(whole.map(|span| span.through));
            }
            if whole.is_none() && entries.len() > MOST_SINGLES {
                entries.truncate(MOST_SINGLES);
                rest.after = span.after;
            }
            for entry in entries {
                lost.add(table, &entry, whole.is_none());
                lost.name(entry);
            }
        }
        if lost.loss.ttl_buckets.is_empty() {
            return Ok(Some(lost));
        }
        self.add_tombstones(table, &mut lost)?;
        // By the second they would be too many for the catalog.
        let status = first.head.state.shards.of(shard).cloned().unwrap_or_default();
        for ttl_buckets in [&mut lost.loss.ttl_buckets, &mut lost.loss.removed] {
            for (outlasts, amount) in std::mem::take(ttl_buckets) {
                *ttl_buckets.entry(status.ttl_bucket_around(outlasts)).or_default() += amount;
            }
        }
        // A batch may have moved to a new holder, and left an old one, behind the inventories' backs.
        let partition = |view: &View| {
            view.head.state.membership.layout.partitions.get(&shard.partition).cloned()
        };
        if partition(&first) != partition(&*self.view()?) {
            return Ok(None);
        }
        if let Some(status) = first.head.state.shards.of(shard) {
            let LostBatches { spans, singles, zone_map, .. } = &mut lost.loss;
            let singles = singles.keys().map(|&(at, _)| Span::only(at));
            zone_map.keys = KeySet::default();
            for span in spans.iter().copied().chain(singles) {
                zone_map.keys.include(&status.key_spans.during(span));
            }
        }
        Ok(Some(lost))
    }

    /// Notes which of the lost batches had been retracted.
    fn add_tombstones(&self, table: &Table, lost: &mut Lost) -> Result<()> {
        let Lost { loss, emptied, entries, .. } = lost;
        let shard = Shard { table: table.id, partition: loss.partition };
        let is_other = |it: &Tombstone| !loss.has(it.saved_at, it.attempt);
        let tombstones: Vec<_> = self.read_view(loss.snapshot, |view| {
            let all = view.tombstones(shard, Span::through(view.head.snapshot()));
            all.filter(|it| !it.as_ref().is_ok_and(is_other)).collect()
        })?;
        let retracted = BTreeSet::from_iter(tombstones.iter().map(|it| it.attempt));
        entries.retain(|entry| !retracted.contains(&entry.attempt));
        for tombstone in tombstones.into_iter().filter(|it| *emptied <= it.saved_at) {
            // The loss has the batch in the TTL bucket of the time when it was saved.
            let batch = Mark::of(table, &Tombstone { snapshot: tombstone.saved_at, ..tombstone });
            *loss.removed.entry(batch.outlasts).or_default() += Amount::of_batch(batch.rows);
        }
        Ok(())
    }

    /// The entries of an epoch or of the open span.
    pub(super) async fn entries_anywhere(
        &self,
        view: &View,
        shard: Shard,
        span: Span,
        epoch: Option<Epoch>,
        holders: &[NodeId],
    ) -> Result<Listing> {
        let Some(epoch) =
            epoch.filter(|it| it.span.through <= view.head.state.seals.of(shard).sealed)
        else {
            let read = |view: &Arc<View>| match span.after < view.head.state.seals.of(shard).sealed
            {
                true => Ok(Listing::Overtaken),
                false => Ok(Listing::Whole(Some(view.entries(shard, span, usize::MAX, |_| 1)?))),
            };
            return self.read_view(span.through, read);
        };
        let mut verdict = Ok(Listing::Whole(None));
        for &holder in holders {
            let read = self.cluster.call(holder, ReadManifest(shard, (&epoch).into()), TIMEOUT);
            match read.await {
                Ok(Some(bytes)) => {
                    return manifest::verify(&epoch, &bytes).map(Some).map(Listing::Whole);
                }
                Ok(None) => {}
                Err(error) => verdict = Err(may_have_copies(holder, &error)),
            }
        }
        verdict
    }
}

impl View {
    /// The first epoch that overlaps a span, or else the span's open part.
    pub(super) fn next_stretch(
        self: &Arc<Self>,
        shard: Shard,
        span: Span,
    ) -> Result<(Arc<Self>, Span, Option<Epoch>)> {
        let epoch = self.with_manifests(shard, self.epochs(shard, span)).next().transpose()?;
        let open = Span { after: span.after.max(self.head.state.seals.of(shard).closed), ..span };
        Ok((self.clone(), epoch.map_or(open, |epoch| epoch.span), epoch))
    }
}
