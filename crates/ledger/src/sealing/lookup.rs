//! Finding and listing batches, whether their records are still here or in the holders' manifests.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tallyfold_model::{
    BatchId, Entry, PartitionId, Result, Shard, Snapshot, Span, TableId, Tombstone,
};
use tokio::time::sleep;

use super::{
    AfterLoss, manifest,
    messages::{Found, ManifestId, ReadManifest, Search},
    recovered,
};
use crate::{
    Clause, Epoch, Outcome, Parts,
    node::Node,
    rules::{Command, Done, unexpected, wrong_offset},
    storage::{Mark, View, Whereabouts},
};

/// A producer of a scattered table has batches in every partition.
const PARTITIONS_ASKED_AT_ONCE: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What this replica knows of an identity.
enum Trace {
    Record(PartitionId, Entry),
    /// It is free, unless one of these manifests has it.
    Candidates(Candidates),
}

/// The manifests that may have an identity.
pub(super) type Candidates = Vec<(Shard, Vec<ManifestId>)>;

/// Which of the records with some identity is looked for.
#[derive(Clone, Copy)]
pub(super) enum Sought {
    /// The one that keeps the identity taken.
    Taken,
    /// One of a batch that came after this snapshot and has been given up.
    GivenUpAfter(Snapshot),
}

/// The first batches of a span.
enum Page {
    Entries(Vec<Entry>),
    Sealed(Epoch),
}

impl View {
    pub(super) fn counts(&self, shard: Shard, entry: &Entry) -> bool {
        self.head.state.counts(shard, entry)
    }

    fn is_sought(&self, sought: Sought, shard: Shard, entry: &Entry) -> bool {
        let Some(table) = self.head.state.definitions.table(shard.table) else { return false };
        let is_retained = !table.watermark_of(entry.snapshot).is_above(entry.zone_map.times);
        match sought {
            Sought::Taken => self.counts(shard, entry),
            Sought::GivenUpAfter(after) => {
                is_retained && after < entry.snapshot && !self.counts(shard, entry)
            }
        }
    }

    fn trace(&self, sought: Sought, table: TableId, batch: &BatchId) -> Result<Trace> {
        let is_sought =
            |partition, it: &Entry| self.is_sought(sought, Shard { table, partition }, it);
        if let Some((partition, entry)) = self.find(table, batch, is_sought)? {
            return Ok(Trace::Record(partition, entry));
        }
        self.candidates(table, batch).map(Trace::Candidates)
    }

    pub(super) fn candidates(&self, table: TableId, batch: &BatchId) -> Result<Candidates> {
        let state = &self.head.state;
        let mut candidates = Vec::new();
        if state.seals.horizon(table) == Snapshot::EMPTY {
            return Ok(candidates);
        }
        let of_recovered = recovered::snapshot_of(batch)
            .map(|at| Whereabouts { partition: None, span: Span::only(at) });
        for whereabouts in self.identities(table).look_up(batch)?.into_iter().chain(of_recovered) {
            let partitions = state.membership.layout.partitions.keys().copied();
            for partition in partitions.filter(|&it| whereabouts.partition.is_none_or(|p| p == it))
            {
                let shard = Shard { table, partition };
                let epochs =
                    self.with_manifests(shard, self.sealed_epochs(shard, whereabouts.span));
                let ids: Vec<_> =
                    epochs.map(|epoch| Ok((&epoch?).into())).collect::<Result<_>>()?;
                candidates.extend((!ids.is_empty()).then_some((shard, ids)));
            }
        }
        Ok(candidates)
    }

    fn page(&self, shard: Shard, span: Span, limit: usize) -> Result<Page> {
        self.head.state.statuses(shard.table).map(drop)?;
        for epoch in self.counting_epochs(shard, span) {
            let epoch = epoch?;
            if self.may_have_batches(shard, &epoch, span)? {
                return Ok(Page::Sealed(epoch));
            }
        }
        self.entries(shard, span, limit, |_| 1).map(Page::Entries)
    }
}

impl Node {
    /// The batch with this identity, and its partition.
    pub async fn find(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        self.seek(Sought::Taken, table, batch).await
    }

    /// The tombstone with this identity. It keeps that taken even if its batch is given up.
    pub async fn find_tombstone(&self, table: TableId, batch: &BatchId) -> Option<Tombstone> {
        let find = |view: &Arc<View>| {
            let retained = view.head.state.definitions.table(table);
            view.find(table, batch, |_, it: &Tombstone| {
                retained.is_some_and(|table| !table.watermark_of(it.saved_at).is_above(it.times))
            })
        };
        self.read_patiently(find).await.map(|(_, tombstone)| tombstone)
    }

    pub(super) async fn seek(
        &self,
        sought: Sought,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        match self.trace(sought, table, batch).await {
            (_, Trace::Record(partition, entry)) => Ok(Some((partition, entry))),
            (view, Trace::Candidates(all)) => self.search(sought, &view, all, batch).await,
        }
    }

    /// Has the ledger decide about a batch, unless a sealed or given-up one has its identity.
    pub async fn commit(
        self: &Arc<Self>,
        parts: &Parts,
        mut clause: Option<Clause>,
    ) -> Result<Outcome> {
        let (table, batch) = (parts.table(), parts.batch());
        loop {
            let checked = match self.trace(Sought::Taken, table, batch).await {
                // The ledger will find that record too, unless it has been sealed or has expired.
                (_, Trace::Record(..)) => Snapshot::EMPTY,
                (view, Trace::Candidates(all)) => {
                    if let Some((_, saved)) =
                        self.search(Sought::Taken, &view, all.clone(), batch).await?
                    {
                        return self.verdict_beside(parts, &saved).await;
                    }
                    if !all.is_empty() {
                        Box::pin(self.require_unrecovered(&view, all, parts)).await?;
                    }
                    match self.after_loss(parts).await? {
                        AfterLoss::Decided(outcome) => return Ok(outcome),
                        // Its producer's offset has moved past it already.
                        AfterLoss::SentAgain => clause = None,
                        AfterLoss::New => {}
                    }
                    view.head.state.enough_checked(table)
                }
            };
            let command = match clause.clone() {
                None => Command::CheckedCommit { parts: parts.clone(), checked },
                Some(clause) => Command::CommitWith { parts: parts.clone(), checked, clause },
            };
            let (at, mut answers) = self.submit(vec![command]).await?;
            let refusal = match answers.remove(0) {
                Ok(Done::Commit(outcome)) => return Ok(outcome),
                Ok(Done::CheckAgain) => None,
                // An earlier try at this very batch may be what has moved the offset.
                Ok(Done::WrongOffset { from, actual }) => {
                    let mut refusal = wrong_offset(&batch.producer, from, actual);
                    // Without its record, nothing shows that it begins where it first did.
                    if Box::pin(self.given_up(table, batch)).await?.is_some() {
                        refusal.message += &format!(
                            "; if batch {batch} has been given up, send it without from_offset"
                        );
                    }
                    Some(refusal)
                }
                Ok(other) => return Err(unexpected(other)),
                // It may also have been saved before its table was dropped.
                Err(refusal) => {
                    self.reached(at).await;
                    let saved = self.find(table, batch).await?;
                    let ours = saved.filter(|(_, saved)| parts.have_made(saved));
                    return ours.map(|(_, saved)| Outcome::Saved(saved.snapshot)).ok_or(refusal);
                }
            };
            self.reached(at).await;
            // The record may be sealed and not yet swept, and would then be found again.
            if let Some((_, saved)) = self.find(table, batch).await? {
                return self.verdict_beside(parts, &saved).await;
            }
            refusal.map_or(Ok(()), Err)?;
        }
    }

    async fn trace(&self, sought: Sought, table: TableId, batch: &BatchId) -> (Arc<View>, Trace) {
        self.read_patiently(|view| Ok((view.clone(), view.trace(sought, table, batch)?))).await
    }

    /// Waits until this replica can be read, as a commit would wait for it.
    pub(super) async fn read_patiently<T>(&self, read: impl Fn(&Arc<View>) -> Result<T>) -> T {
        loop {
            match self.read_view(self.furthest(), &read) {
                Ok(read) => return read,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Reads a view that has reached a snapshot, on a thread that may block.
    pub(crate) async fn read_at_length<T: Send + 'static>(
        self: &Arc<Self>,
        at: Snapshot,
        read: impl Fn(&Arc<View>) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        loop {
            let (node, read) = (self.clone(), read.clone());
            let read = move || {
                node.read_view(at.max(node.state(|state| state.definitions.catalog.version)), read)
            };
            let outcome = self.host.io(read).await;
            if outcome.is_ok() || self.view().is_ok() || !self.is_back_soon().await {
                return outcome;
            }
        }
    }

    /// Waits a little for a replica that is between two incarnations, as when its lease has
    /// changed.
    async fn is_back_soon(&self) -> bool {
        let back = async {
            while self.read_view(self.furthest(), |_| Ok(())).is_err() {
                sleep(RETRY_PAUSE).await;
            }
        };
        tokio::time::timeout(self.stretched(20 * RETRY_PAUSE), back).await.is_ok()
    }

    /// One partition that has the batch settles the question. That none has it takes all of them.
    pub(super) async fn search(
        &self,
        sought: Sought,
        view: &View,
        candidates: Candidates,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        let mut replies = self.ask_holders(sought, view, candidates, batch);
        let mut verdict = Ok(None);
        while let Some(reply) = replies.next().await {
            match reply.map(|found| found.into_iter().next()) {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                silence => verdict = silence,
            }
        }
        verdict
    }

    /// What the holders of each shard find in its manifests, as they answer.
    pub(super) fn ask_holders<'a>(
        &'a self,
        sought: Sought,
        view: &'a View,
        candidates: Candidates,
        batch: &'a BatchId,
    ) -> impl Stream<Item = Result<Vec<(PartitionId, Entry)>>> + 'a {
        let ask = move |(shard, ids): (Shard, Vec<ManifestId>)| async move {
            let is_sought = |entry: &Entry| view.is_sought(sought, shard, entry);
            // The ledger has each manifest that was made again, and a holder may still have the first.
            let (mut all, mut elsewhere) = (Vec::new(), Vec::new());
            for id in ids {
                match view.resealing(shard, id.through)? {
                    Some(kept) => all.extend(manifest::search(&kept.manifest, batch)?),
                    None => elsewhere.push(id),
                }
            }
            all.retain(is_sought);
            if !elsewhere.is_empty() {
                let accept = |Found { mut entries, is_complete }| {
                    entries.retain(is_sought);
                    ready((is_complete || !entries.is_empty()).then_some(entries))
                };
                let holders = self.cluster.holders(&view.head.state.membership.layout, shard);
                let search = Search(shard, elsewhere, batch.clone());
                let place = format!("batch {batch} may be sealed in partition {}", shard.partition);
                match self.cluster.ask_any(holders, search, accept).await {
                    Ok(found) => all.extend(found),
                    Err(error) if all.is_empty() => return Err(error.at(place)),
                    Err(_) => {}
                }
            }
            all.sort_by_key(|entry| entry.snapshot);
            Ok(all.into_iter().map(|entry| (shard.partition, entry)).collect())
        };
        let asked = Vec::from_iter(candidates.into_iter().map(ask));
        stream::iter(asked).buffer_unordered(PARTITIONS_ASKED_AT_ONCE)
    }

    /// See [`crate::Ledger::entries`].
    pub async fn entries(
        self: &Arc<Self>,
        shard: Shard,
        mut span: Span,
        limit: usize,
    ) -> Result<Vec<Entry>> {
        loop {
            let read = move |view: &Arc<View>| Ok((view.clone(), view.page(shard, span, limit)?));
            let (view, epoch) = match self.read_at_length(span.through, read).await? {
                (_, Page::Entries(entries)) => return Ok(entries),
                (view, Page::Sealed(epoch)) => (view, epoch),
            };
            let mut entries = self.manifest(&view, shard, epoch).await?;
            entries.retain(|entry| span.contains(entry.snapshot) && view.counts(shard, entry));
            if !entries.is_empty() {
                return Ok(entries);
            }
            span.after = epoch.span.through;
        }
    }

    /// See [`crate::Ledger::recall`].
    pub async fn recall(self: &Arc<Self>, id: TableId, at: Snapshot) -> Result<()> {
        if self.state(|state| state.seals.horizon(id)) <= at {
            return Ok(());
        }
        let lacking = move |view: &Arc<View>| {
            let mut lacking = Vec::new();
            for status in view.head.state.shards.in_table(id) {
                let shard = Shard { table: id, partition: status.partition };
                let at = view.countable_for(
                    &view.head.state.definitions.catalog.tables[&id],
                    shard,
                    at,
                )?;
                lacking.extend(view.epoch_to_recall(shard, at)?.map(|epoch| (shard, epoch)));
            }
            Ok((view.clone(), lacking))
        };
        let (view, lacking) = &self.read_at_length(at, lacking).await?;
        let Some(table) = view.head.state.definitions.table(id) else { return Ok(()) };
        let recalls = lacking.iter().map(|&(shard, epoch)| async move {
            let entries = self.manifest(view, shard, epoch).await?;
            let mut marks = Vec::from_iter(entries.iter().map(|entry| Mark::of(table, entry)));
            marks.sort_by_key(|mark| mark.snapshot);
            // One that was made again may lack batches.
            if marks.len() as u64 == epoch.batches {
                view.recalled.put(shard, &epoch, &marks);
            }
            Ok(())
        });
        stream::iter(Vec::from_iter(recalls))
            .buffer_unordered(PARTITIONS_ASKED_AT_ONCE)
            .try_collect()
            .await
    }

    /// Fetches the timelines that are [needed again](View::epochs_to_detail).
    pub async fn detail_epochs(self: &Arc<Self>) -> Result<()> {
        let lacking = |view: &Arc<View>| Ok((view.clone(), view.epochs_to_detail()?));
        let (view, lacking) = self.read_at_length(Snapshot::EMPTY, lacking).await?;
        for (shard, epoch) in lacking {
            // A manifest that is out of reach must not hold up the others.
            let Ok(entries) = self.manifest(&view, shard, epoch).await else { continue };
            let view = view.clone();
            self.host.io(move || view.detail_epoch(shard, &epoch, &entries)).await?;
        }
        Ok(())
    }

    /// All the batches of a sealed epoch.
    async fn manifest(&self, view: &View, shard: Shard, epoch: Epoch) -> Result<Vec<Entry>> {
        if let Some(kept) = view.resealing(shard, epoch.span.through)? {
            return manifest::verify(&kept.epoch, &kept.manifest);
        }
        let holders = self.cluster.holders(&view.head.state.membership.layout, shard);
        let fetched =
            self.cluster.fetch_manifest(holders, ReadManifest(shard, (&epoch).into()), epoch);
        let place = format!("epoch {} of partition {} is sealed", epoch.span, shard.partition);
        Ok(fetched.await.map_err(|error| error.at(place))?.1)
    }
}
