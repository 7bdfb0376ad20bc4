//! Finding and listing batches, whether their records are still here or in the holders' manifests.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use tallyfold_model::{
    BatchId, Entry, PartitionId, Result, Shard, Snapshot, Span, TableId, Tombstone,
};
use tokio::time::sleep;

use super::messages::{Found, ManifestId, ReadManifest, Search};
use crate::{
    Clause, Commit, Epoch, Outcome,
    node::Node,
    rules::{Command, Done, unexpected, wrong_offset},
    storage::View,
};

/// A producer of a scattered table has batches in every partition.
const PARTITIONS_ASKED_AT_ONCE: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What this replica knows of an identity.
enum Trace {
    Record(PartitionId, Entry),
    /// It is free, unless one of these manifests has it.
    Candidates(Vec<(Shard, Vec<ManifestId>)>),
}

/// The first batches of a span.
enum Page {
    Entries(Vec<Entry>),
    Sealed(Epoch),
}

impl View {
    fn counts(&self, shard: Shard, entry: &Entry) -> bool {
        self.head.state.counts(shard, entry)
    }

    /// Whether a record keeps its identity taken. A tombstone does even if its batch is given up.
    fn takes_identity(&self, shard: Shard, entry: &Entry) -> bool {
        match self.head.state.table(shard.table).filter(|_| shard.table.is_of_tombstones()) {
            Some(table) => !table.floor.is_above(entry.extent.times),
            None => self.counts(shard, entry),
        }
    }

    fn trace(&self, table: TableId, batch: &BatchId) -> Result<Trace> {
        let is_taken = |partition, it: &Entry| self.takes_identity(Shard { table, partition }, it);
        if let Some((partition, entry)) = self.find(table, batch, is_taken)? {
            return Ok(Trace::Record(partition, entry));
        }
        let state = &self.head.state;
        let mut candidates = Vec::new();
        if state.horizon(table) == Snapshot::EMPTY {
            return Ok(Trace::Candidates(candidates));
        }
        for whereabouts in self.identities(table).look_up(batch)? {
            let partitions = state.layout.partitions.keys().copied();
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
        Ok(Trace::Candidates(candidates))
    }

    fn page(&self, shard: Shard, span: Span, limit: usize) -> Result<Page> {
        self.head.state.statuses(shard.table).map(drop)?;
        for epoch in self.with_manifests(shard, self.sealed_epochs(shard, span)) {
            let epoch = epoch?;
            if self.count_in(shard, &epoch, span)?.batches > 0 {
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
        match self.trace(table, batch).await {
            (_, Trace::Record(partition, entry)) => Ok(Some((partition, entry))),
            (view, Trace::Candidates(candidates)) => self.search(&view, candidates, batch).await,
        }
    }

    /// Has the ledger decide about a batch, unless a sealed one has its identity.
    pub async fn commit(&self, commit: Commit, clause: Option<Clause>) -> Result<Outcome> {
        loop {
            if let Some(first) = self.retracted_and_given_up(&commit).await? {
                return Ok(Outcome::Duplicate(first));
            }
            let checked = match self.trace(commit.shard.table, &commit.batch).await {
                // The ledger will find that record too, unless it has been sealed or has expired.
                (_, Trace::Record(..)) => Snapshot::EMPTY,
                (view, Trace::Candidates(candidates)) => {
                    if let Some((_, saved)) = self.search(&view, candidates, &commit.batch).await? {
                        return Ok(commit.verdict_beside(&saved));
                    }
                    // All of the view has been checked. This part of it is enough to claim, and
                    // seldom changes, so that it costs next to nothing on the wire.
                    view.head.state.next_horizon(commit.shard.table)
                }
            };
            let command = match clause.clone() {
                None => Command::CheckedCommit { commit: commit.clone(), checked },
                Some(clause) => Command::CommitWith { commit: commit.clone(), checked, clause },
            };
            let (at, mut answers) = self.submit(vec![command]).await?;
            let refusal = match answers.remove(0) {
                Ok(Done::Commit(outcome)) => return Ok(outcome),
                Ok(Done::CheckAgain) => None,
                // An earlier try at this very batch may be what has moved the offset.
                Ok(Done::WrongOffset { from, actual }) => {
                    Some(wrong_offset(&commit.batch.producer, from, actual))
                }
                Ok(other) => return Err(unexpected(other)),
                // It may also have been saved before its table was dropped.
                Err(refusal) => {
                    self.reached(at).await;
                    let saved = self.find(commit.shard.table, &commit.batch).await?;
                    let ours = saved.filter(|(_, saved)| saved.attempt == commit.attempt);
                    return ours.map(|(_, saved)| Outcome::Saved(saved.snapshot)).ok_or(refusal);
                }
            };
            self.reached(at).await;
            // The record may be sealed and not yet swept, and would then be found again.
            if let Some((_, saved)) = self.find(commit.shard.table, &commit.batch).await? {
                return Ok(commit.verdict_beside(&saved));
            }
            refusal.map_or(Ok(()), Err)?;
        }
    }

    /// The first snapshot of an earlier batch with this identity, if only its tombstone is left.
    /// Its digest is gone, so any rows pass for a retry of it.
    pub async fn retracted_and_given_up(&self, commit: &Commit) -> Result<Option<Snapshot>> {
        let id = commit.shard.table;
        let table = self.state(|state| state.table(id).cloned());
        let Some(table) = table.filter(|table| !table.losses.is_empty()) else { return Ok(None) };
        let Some((partition, tombstone)) = self.find(id.tombstones(), &commit.batch).await? else {
            return Ok(None);
        };
        let batch = Tombstone::batch_of(&tombstone);
        Ok(table.has_lost(partition, batch).then_some(batch.0))
    }

    /// Waits until this replica can be read, as a commit would wait for it.
    async fn trace(&self, table: TableId, batch: &BatchId) -> (Arc<View>, Trace) {
        loop {
            let traced = self.read_view(self.furthest(), |view| {
                view.trace(table, batch).map(|trace| (view.clone(), trace))
            });
            match traced {
                Ok(traced) => return traced,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// One partition that has the batch settles the question. That none has it takes all of them.
    async fn search(
        &self,
        view: &View,
        candidates: Vec<(Shard, Vec<ManifestId>)>,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        let ask = |(shard, ids): (Shard, _)| async move {
            let accept = |Found { entries, is_complete }| {
                let found = entries.into_iter().find(|entry| view.takes_identity(shard, entry));
                ready((is_complete || found.is_some()).then_some(found))
            };
            let holders = self.cluster.holders(&view.head.state.layout, shard);
            let found = self.cluster.ask_any(holders, Search(shard, ids, batch.clone()), accept);
            let place = format!("batch {batch} may be sealed in partition {}", shard.partition);
            let found = found.await.map_err(|error| error.at(place))?;
            Ok(found.map(|entry| (shard.partition, entry)))
        };
        let asked = Vec::from_iter(candidates.into_iter().map(ask));
        let mut replies = stream::iter(asked).buffer_unordered(PARTITIONS_ASKED_AT_ONCE);
        let mut verdict = Ok(None);
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(None) => {}
                Ok(Some(_)) => return reply,
                Err(_) => verdict = reply,
            }
        }
        verdict
    }

    /// See [`crate::Ledger::entries`].
    pub async fn entries(
        self: &Arc<Self>,
        shard: Shard,
        mut span: Span,
        limit: usize,
    ) -> Result<Vec<Entry>> {
        loop {
            let node = self.clone();
            let read = move || {
                let at = span.through.max(node.state(|state| state.catalog.version));
                node.read_view(at, |view| Ok((view.clone(), view.page(shard, span, limit)?)))
            };
            let (view, epoch) = match self.host.io(read).await? {
                (_, Page::Entries(entries)) => return Ok(entries),
                (view, Page::Sealed(epoch)) => (view, epoch),
            };
            let holders = self.cluster.holders(&view.head.state.layout, shard);
            let fetched =
                self.cluster.fetch_manifest(holders, ReadManifest(shard, (&epoch).into()), epoch);
            let place = format!("epoch {} of partition {} is sealed", epoch.span, shard.partition);
            let (_, mut entries) = fetched.await.map_err(|error| error.at(place))?;
            entries.retain(|entry| span.contains(entry.snapshot) && view.counts(shard, entry));
            if !entries.is_empty() {
                return Ok(entries);
            }
            span.after = epoch.span.through;
        }
    }
}
