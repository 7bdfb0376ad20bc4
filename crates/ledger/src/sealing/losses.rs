//! Finds the batches of which no holder has a copy, so that an operator can give them up.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Amount, Attempt, Code, Entry, Error, Extent, Loss, NodeId, Result, Shard, Snapshot, Span,
    Table, Tombstone,
};

use super::{
    manifest,
    messages::{ReadManifest, TIMEOUT},
};
use crate::{
    Epoch,
    node::Node,
    storage::{Mark, View},
};

/// A loss is a part of the catalog, which every node hears of whenever it changes.
const MOST_SINGLES: usize = 50_000;
/// A listing is held in memory.
const MOST_LISTED: usize = 100_000;

/// What a worker has of a shard in some span.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    /// It has every batch through this snapshot.
    pub followed: Snapshot,
    /// It has every manifest through this snapshot.
    pub manifested: Snapshot,
    /// If it has not followed the whole span, the attempts of which it has a good copy. Some may lie outside.
    pub attempts: BTreeSet<Attempt>,
}

/// The batches of one shard that no holder has.
#[derive(Clone, Debug, Default)]
pub struct Lost {
    /// What giving them up would record.
    pub loss: Loss,
    /// Those of them whose identities are known, up to a hundred thousand.
    pub entries: Vec<Entry>,
    /// The epochs whose manifests are lost too, so that only their sizes are known.
    pub unlisted: Vec<Epoch>,
    /// The table's last `TRUNCATE`.
    truncated: Snapshot,
}

/// What has come of listing a stretch of a shard.
enum Listing {
    /// Its entries, unless every holder has said that it lacks the manifest.
    Whole(Option<Vec<Entry>>),
    /// Some of it has been sealed meanwhile, so it must be looked at again.
    Overtaken,
}

impl Node {
    /// See [`crate::Ledger::find_lost`].
    pub async fn find_lost<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span) -> Taking,
    ) -> Result<Lost> {
        let mut lost = Lost::default();
        lost.loss.partition = shard.partition;
        let first = self.view()?;
        let end = first.head.state.status(shard).map_or(Snapshot::EMPTY, |status| status.changed);
        lost.truncated = first.head.state.last_truncation(table.id);
        // No batch before this snapshot survives.
        let mut first_survivor = Snapshot(u64::MAX);
        let mut rest = Span::through(end);
        while !rest.is_empty() {
            let (view, span, epoch) = self.read_view(end, |view| view.next_stretch(shard, rest))?;
            let holders = self.cluster.holders(&view.head.state.layout, shard);
            let mut inventories = Vec::new();
            let mut silence = Ok(());
            let replies = join_all(holders.iter().map(|&it| take_inventory(it, span))).await;
            for (holder, reply) in holders.iter().zip(replies) {
                match reply {
                    Ok(inventory) => inventories.push(inventory),
                    Err(error) => silence = Err(may_have_copies(*holder, &error)),
                }
            }
            let followed = inventories.iter().map(|it| it.followed).max().unwrap_or_default();
            // Rows whose manifest is lost can never be listed, verified or replayed, so they are lost too.
            let manifested = inventories.iter().map(|it| it.manifested).max().unwrap_or_default();
            let intact = followed.min(manifested);
            if span.through <= intact {
                rest.after = intact;
                first_survivor = first_survivor.min(span.after);
                continue;
            }
            let listing = self.entries_anywhere(&view, shard, span, epoch, &holders).await?;
            let Listing::Whole(entries) = listing else { continue };
            rest.after = span.through;
            let Some(mut entries) = entries else {
                silence?;
                let epoch = epoch.expect("only an epoch has a manifest to lose");
                lost.add_unlisted(table, epoch, view.timeline(shard, &epoch)?.0);
                continue;
            };
            entries.retain(|entry| table.counts(shard.partition, entry));
            let all = entries.len();
            let is_held = |entry: &Entry| {
                entry.snapshot <= followed
                    || inventories.iter().any(|it| it.attempts.contains(&entry.attempt))
            };
            if let Some(held) = entries.iter().find(|entry| is_held(entry)) {
                first_survivor = first_survivor.min(held.snapshot);
            }
            entries.retain(|entry| !is_held(entry));
            if !entries.is_empty() {
                silence?;
            }
            let whole = epoch.map(|epoch| epoch.span).filter(|_| all > 0 && entries.len() == all);
            lost.add_entries(table, entries, whole);
        }
        if lost.loss.cohorts.is_empty() {
            return Ok(lost);
        }
        self.add_tombstones(table, &mut lost, first_survivor).await?;
        // A batch may have moved to a new holder, and left an old one, behind the inventories' backs.
        let partition =
            |view: &View| view.head.state.layout.partitions.get(&shard.partition).cloned();
        if partition(&first) != partition(&*self.view()?) {
            return Err(Error::unavailable(format!(
                "partition {} is on the move",
                shard.partition
            )));
        }
        if lost.loss.singles.len() > MOST_SINGLES {
            let message = format!("over {MOST_SINGLES} batches are lost among others that are not");
            return Err(Error::new(Code::TooLarge, message));
        }
        if !lost.unlisted.is_empty() {
            let keys = first.head.state.status(shard).map(|status| status.extent.keys.clone());
            lost.loss.extent.keys.include(&keys.unwrap_or_default());
        }
        Ok(lost)
    }

    /// Notes which of the lost batches had been retracted, and which of their tombstones are lost too.
    /// Those are given up only if none of them can be about a batch that survives.
    async fn add_tombstones(
        &self,
        table: &Table,
        lost: &mut Lost,
        first_survivor: Snapshot,
    ) -> Result<()> {
        let Lost { loss, truncated, .. } = lost;
        let shard = Shard { table: table.id.tombstones(), partition: loss.partition };
        let status = self.view()?.head.state.status(shard).map(|status| status.changed);
        let mut rest = Span::through(status.unwrap_or_default());
        while !rest.is_empty() {
            let (view, span, epoch) =
                self.read_view(rest.through, |view| view.next_stretch(shard, rest))?;
            let holders = self.cluster.holders(&view.head.state.layout, shard);
            let listing = self.entries_anywhere(&view, shard, span, epoch, &holders).await?;
            let Listing::Whole(tombstones) = listing else { continue };
            rest.after = span.through;
            let marks = match tombstones {
                Some(mut tombstones) => {
                    tombstones.retain(|tombstone| {
                        let (snapshot, attempt) = Tombstone::batch_of(tombstone);
                        loss.has(snapshot, attempt)
                    });
                    Vec::from_iter(tombstones.iter().map(|it| mark_of(table, it)))
                }
                None if span.through <= first_survivor => {
                    loss.tombstone_spans.push(span);
                    view.timeline(shard, &epoch.expect("only an epoch has a manifest to lose"))?.0
                }
                None => continue,
            };
            for mark in marks.into_iter().filter(|mark| *truncated < mark.snapshot) {
                *loss.removed.entry(mark.outlasts).or_default() += Amount::of_batch(mark.rows);
            }
        }
        Ok(())
    }

    /// The entries of an epoch or of the open span.
    async fn entries_anywhere(
        &self,
        view: &View,
        shard: Shard,
        span: Span,
        epoch: Option<Epoch>,
        holders: &[NodeId],
    ) -> Result<Listing> {
        let Some(epoch) = epoch.filter(|it| it.span.through <= view.head.state.seals(shard).sealed)
        else {
            let read = |view: &Arc<View>| match span.after < view.head.state.seals(shard).sealed {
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
                    return manifest::prove(&epoch, &bytes).map(Some).map(Listing::Whole);
                }
                Ok(None) => {}
                Err(error) => verdict = Err(may_have_copies(holder, &error)),
            }
        }
        verdict
    }
}

fn mark_of(table: &Table, entry: &Entry) -> Mark {
    Mark { snapshot: entry.snapshot, rows: entry.rows, outlasts: table.last_floor_of(entry) }
}

fn may_have_copies(holder: NodeId, error: &Error) -> Error {
    Error::unavailable(format!(
        "{holder} may have what the others lack, and does not answer ({error}); if its disk is gone, \
         start it on an empty one"
    ))
}

impl View {
    /// The first epoch that overlaps a span, or else the span's open part.
    fn next_stretch(
        self: &Arc<Self>,
        shard: Shard,
        span: Span,
    ) -> Result<(Arc<Self>, Span, Option<Epoch>)> {
        let epoch = self.with_manifests(shard, self.epochs(shard, span)).next().transpose()?;
        let open = Span { after: span.after.max(self.head.state.seals(shard).closed), ..span };
        Ok((self.clone(), epoch.map_or(open, |epoch| epoch.span), epoch))
    }
}

impl Lost {
    /// `whole` is their epoch, if no other batch of it counts.
    fn add_entries(&mut self, table: &Table, entries: Vec<Entry>, whole: Option<Span>) {
        self.loss.spans.extend(whole);
        for entry in &entries {
            let mark = mark_of(table, entry);
            self.count(mark);
            self.loss.extent.include(&entry.extent);
            if whole.is_none() {
                let batch = (entry.snapshot, entry.attempt);
                self.loss.singles.insert(batch, (mark.rows, mark.outlasts));
            }
        }
        self.entries.extend(entries.into_iter().take(MOST_LISTED - self.entries.len()));
    }

    fn add_unlisted(&mut self, table: &Table, epoch: Epoch, marks: Vec<Mark>) {
        self.loss.spans.push(epoch.span);
        self.loss.extent.include(&Extent { times: epoch.times, ..Extent::default() });
        for mark in marks.into_iter().filter(|mark| table.floor <= mark.outlasts) {
            self.count(mark);
        }
        let loss = &mut self.loss;
        let earlier = table.losses_in(loss.partition).flat_map(|earlier| &earlier.singles);
        for (&(snapshot, _), &(rows, outlasts)) in earlier {
            if epoch.span.contains(snapshot) && table.floor <= outlasts {
                *loss.cohorts.entry(outlasts).or_default() -= Amount::of_batch(rows);
                if snapshot < self.truncated {
                    *loss.removed.entry(outlasts).or_default() -= Amount::of_batch(rows);
                }
            }
        }
        self.unlisted.push(epoch);
    }

    fn count(&mut self, batch: Mark) {
        let amount = Amount::of_batch(batch.rows);
        *self.loss.cohorts.entry(batch.outlasts).or_default() += amount;
        if batch.snapshot < self.truncated {
            *self.loss.removed.entry(batch.outlasts).or_default() += amount;
        }
    }
}
