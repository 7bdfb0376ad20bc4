//! What becomes of the identity of a batch that has been given up.
//!
//! It is free, so that its producer can send the batch again, unless a removal may have touched that
//! batch. The ledger knows of every removal, but the batch's own record may have been lost with its
//! manifest. The identity filter then still tells that there was one, and about when.

use tallyfold_model::{
    BatchId, Code, Entry, Error, Extent, Loss, Result, Snapshot, Span, TableId, Tombstone,
};

use super::lookup::Sought;
use crate::{Commit, Outcome, node::Node, storage::View};

/// What to do with a commit whose identity no batch has that counts.
pub(crate) enum AfterLoss {
    /// Nothing stands in its way.
    New,
    /// The same, and it is the very batch that was given up.
    SentAgain,
    /// The given-up batch had been removed whole, and keeps its identity like any that was.
    Decided(Outcome),
}

impl Node {
    /// The last batch with this identity that has been given up, if a record of it is left.
    pub async fn find_given_up(&self, table: TableId, batch: &BatchId) -> Result<Option<Entry>> {
        let mut last: Option<Entry> = None;
        while self.has_losses(table) {
            let after = last.as_ref().map_or(Snapshot::EMPTY, |entry| entry.snapshot);
            match self.seek(Sought::GivenUpAfter(after), table, batch).await? {
                Some((_, entry)) => last = Some(entry),
                None => break,
            }
        }
        Ok(last)
    }

    /// Fails with `Conflict` if saving the batch might bring removed rows back, and nothing can show
    /// that it is a duplicate either.
    pub async fn after_loss(&self, commit: &Commit) -> Result<AfterLoss> {
        let (table, batch) = (commit.shard.table, &commit.batch);
        if !self.has_losses(table) {
            return Ok(AfterLoss::New);
        }
        let lost = self.find_given_up(table, batch).await?;
        if let Some((_, tombstone)) = self.find(table.tombstones(), batch).await? {
            let (_, attempt) = Tombstone::batch_of(&tombstone);
            // The batch may have been saved and retracted since it was looked for.
            let saved = self.find(table, batch).await?.map(|(_, entry)| entry);
            let retracted = saved.or(lost).filter(|entry| entry.attempt == attempt);
            let verdict = retracted.map(|entry| AfterLoss::Decided(commit.verdict_beside(&entry)));
            return verdict.ok_or_else(|| stays_taken(batch));
        }
        self.read_view(self.furthest(), |view| view.after_loss(commit, lost.as_ref()))
    }

    fn has_losses(&self, table: TableId) -> bool {
        self.state(|state| state.table(table).is_some_and(|table| !table.losses.is_empty()))
    }
}

impl View {
    /// See [`Node::after_loss`]. The batch has no tombstone that can be found.
    fn after_loss(&self, commit: &Commit, lost: Option<&Entry>) -> Result<AfterLoss> {
        let (state, table, batch) = (&self.head.state, commit.shard.table, &commit.batch);
        let is_truncated = |first| state.truncation_after(table, first).is_some();
        let may_be_trimmed = |first, extent| {
            state.removals(table).is_some_and(|removals| removals.may_have_matched(first, extent))
        };
        let has_tombstones =
            |it: &Loss, span| it.tombstone_spans.iter().any(|it| it.overlaps(span));
        let may_be_retracted =
            self.first_lost(table.tombstones(), batch, has_tombstones)?.is_some();
        match lost {
            Some(lost) if is_truncated(lost.snapshot) => {
                Ok(AfterLoss::Decided(commit.verdict_beside(lost)))
            }
            _ if may_be_retracted => Err(stays_taken(batch)),
            Some(lost) if may_be_trimmed(lost.snapshot, &lost.extent) => Err(stays_taken(batch)),
            Some(lost) if lost.digest == commit.digest => Ok(AfterLoss::SentAgain),
            Some(_) => Ok(AfterLoss::New),
            None => match self.first_lost(table, batch, Loss::touches)? {
                Some(first)
                    if is_truncated(first) || may_be_trimmed(first, &Extent::EVERYTHING) =>
                {
                    Err(stays_taken(batch))
                }
                _ => Ok(AfterLoss::New),
            },
        }
    }

    /// The first snapshot that a sealed record with this identity may have had, if a loss may have
    /// `taken` that record.
    fn first_lost(
        &self,
        id: TableId,
        batch: &BatchId,
        has_taken: impl Fn(&Loss, Span) -> bool,
    ) -> Result<Option<Snapshot>> {
        let Some(table) = self.head.state.table(id) else { return Ok(None) };
        let mut hits = self.identities(id).look_up(batch)?;
        hits.retain(|hit| {
            let is_there = |loss: &Loss| hit.partition.is_none_or(|it| it == loss.partition);
            table.losses.iter().any(|loss| is_there(loss) && has_taken(loss, hit.span))
        });
        Ok(hits.iter().map(|hit| Snapshot(hit.span.after.0 + 1)).min())
    }
}

fn stays_taken(batch: &BatchId) -> Error {
    let message = format!(
        "batch {batch} was saved and has been given up, but its identity stays taken, since some of \
         its rows may have been removed; send the rows that should count under another identity"
    );
    Error::new(Code::Conflict, message)
}
