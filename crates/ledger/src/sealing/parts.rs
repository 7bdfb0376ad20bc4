//! Finding all the parts of a batch, and saving again those that have been given up.

use std::{collections::BTreeMap, sync::Arc};

use futures::StreamExt;
use tallyfold_model::{BatchId, Entry, PartitionId, Result, Shard, Snapshot, TableId};

use super::lookup::Sought;
use crate::{
    Outcome, Parts,
    node::Node,
    rules::{Command, Done, unexpected},
    storage::View,
};

impl Node {
    /// See [`crate::Ledger::find_parts`].
    pub async fn find_parts(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Vec<(PartitionId, Entry)>> {
        if !self.is_keyed(table) {
            return Ok(Vec::from_iter(self.find(table, batch).await?));
        }
        // A sealed record moves to the filter, so in this order it cannot be missed.
        let read = |view: &Arc<View>| {
            let counts = |partition, it: &Entry| view.counts(Shard { table, partition }, it);
            let open: Vec<_> = view.find_all(table, batch, counts).collect::<Result<_>>()?;
            Ok((view.clone(), open, view.candidates(table, batch)?))
        };
        let (view, open, candidates) = self.read_patiently(read).await;
        if matches!(&open[..], [(_, entry)] if entry.part.is_none()) {
            return Ok(open);
        }
        let in_order = |(partition, it): (_, Entry)| ((it.snapshot, it.attempt), (partition, it));
        let mut parts = BTreeMap::from_iter(open.into_iter().map(in_order));
        let mut replies = self.ask_holders(Sought::Taken, &view, candidates, batch);
        let mut silence = Ok(());
        while !Entry::are_whole(parts.values().map(|(_, entry)| entry)) {
            match replies.next().await {
                Some(Ok(found)) => parts.extend(found.into_iter().map(in_order)),
                Some(Err(error)) => silence = Err(error),
                None => return silence.map(|()| parts.into_values().collect()),
            }
        }
        Ok(parts.into_values().collect())
    }

    /// The verdict on some commits, given any part of the batch that has their identity.
    ///
    /// In a manifest that was made again from the stores, each part takes itself for a whole batch. The batch's
    /// digest is then known only from another partition's part. Failing that, the parts are compared one by one.
    pub(crate) async fn verdict_beside(&self, parts: &Parts, found: &Entry) -> Result<Outcome> {
        let table = parts.table();
        if found.part.is_some() || parts.have_made(found) || !self.is_keyed(table) {
            return Ok(parts.verdict_beside(found));
        }
        let saved = self.find_parts(table, parts.batch()).await?;
        let saved = Vec::from_iter(saved.iter().map(|(_, entry)| entry));
        let informed = saved.iter().copied().find(|entry| entry.part.is_some());
        if let Some(entry) = informed.or((saved.len() <= 1).then_some(found)) {
            return Ok(parts.verdict_beside(entry));
        }
        let is_sent =
            |entry: &&Entry| parts.iter().any(|it| entry.digest.is_replayed_by(it.digest));
        let is_replay = saved.len() == parts.iter().count() && saved.iter().all(is_sent);
        Ok(if is_replay { Outcome::Duplicate(saved[0].snapshot) } else { Outcome::Conflict })
    }

    pub(crate) fn is_keyed(&self, table: TableId) -> bool {
        self.state(|state| state.definitions.table(table).is_some_and(|it| it.is_keyed()))
    }

    /// Has the ledger decide about the rows that a batch has lost, beside its parts through a snapshot.
    pub(crate) async fn commit_rest(&self, parts: &Parts, beside: Snapshot) -> Result<Outcome> {
        let (table, batch) = (parts.table(), parts.batch());
        loop {
            let checked = self.state(|state| state.enough_checked(table));
            let saved = self.find_parts(table, batch).await?;
            if let Some((_, rival)) = saved.iter().find(|(_, entry)| beside < entry.snapshot) {
                return Ok(parts.verdict_beside(rival));
            }
            let first = saved.first().map_or(beside, |(_, entry)| entry.snapshot);
            if self.removed_at(table, batch, first).await.is_some() {
                return Ok(Outcome::Duplicate(first));
            }
            if let Err(taken) =
                self.read_view(self.furthest(), |it| it.require_untouched(parts, first))
            {
                return if self.may_have_lost_rows(table, batch, first).await?
                    || taken.code.is_retryable()
                {
                    Err(taken)
                } else {
                    Ok(Outcome::Duplicate(first))
                };
            }
            let command = Command::CheckedCommit { parts: parts.clone(), checked };
            let (at, mut answers) = self.submit(vec![command]).await?;
            match answers.remove(0)? {
                Done::Commit(outcome) => return Ok(outcome),
                Done::CheckAgain => self.reached(at).await,
                other => return Err(unexpected(other)),
            }
        }
    }

    /// Whether the batch that some parts are to join has been removed. Fails if some of their rows may have been.
    pub(super) async fn is_rest_barred(&self, parts: &Parts, beside: Snapshot) -> Result<bool> {
        let (table, batch) = (parts.table(), parts.batch());
        let saved = self.find_parts(table, batch).await?;
        let first = saved.first().map_or(beside, |(_, entry)| entry.snapshot);
        if self.removed_at(table, batch, first).await.is_some() {
            return Ok(true);
        }
        self.read_view(self.furthest(), |it| it.require_untouched(parts, first)).map(|()| false)
    }

    /// See [`crate::Ledger::may_have_lost_rows`].
    pub async fn may_have_lost_rows(
        &self,
        table: TableId,
        batch: &BatchId,
        saved_at: Snapshot,
    ) -> Result<bool> {
        Ok(self.removed_at(table, batch, saved_at).await.is_none()
            && self.given_up(table, batch).await?.is_some())
    }
}
