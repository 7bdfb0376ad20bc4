//! Retracting and replacing batches.
//!
//! The batch may be sealed, so the rules cannot look it up. The gateway does,
//! and the rules check only that nothing has happened since. If something has, it looks again.

use std::num::NonZeroU64;

use tallyfold_model::{
    BatchId, Code, Entry, Error, PartitionId, Result, Shard, Snapshot, Tombstone,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{TableRemovals, replacement_in};
use crate::{
    Ledger, Lock, Outcome, Parts, WriteSet,
    ledger::check_producer,
    moved_rows::{MovedRows, Survivors, Trail},
    rules::{Command, Done, Retraction, unexpected},
    sealing::{AfterLoss, Identity},
    storage::encode,
    ticks::Lane,
};

#[derive(Clone, Copy)]
enum Requester {
    Client,
    /// A backup says of each batch whether it counts, so no other is retracted with it.
    Restore {
        replacement: Option<NonZeroU64>,
    },
}

impl TableRemovals {
    /// Has a batch stop counting, and gives the first snapshot that does without it. A batch that
    /// is already removed gets the snapshot at which that happened.
    pub async fn retract(&self, batch: &BatchId) -> Result<Snapshot> {
        self.node.unless_resent(self.retract_for(batch, Requester::Client)).await
    }

    /// The same with a given [`Tombstone::replacement`], as a backup has recorded it.
    pub async fn retract_as_replaced(
        &self,
        batch: &BatchId,
        replacement: Option<NonZeroU64>,
    ) -> Result<Snapshot> {
        self.retract_for(batch, Requester::Restore { replacement }).await
    }

    async fn retract_for(&self, batch: &BatchId, requester: Requester) -> Result<Snapshot> {
        check_producer(&batch.producer)?;
        self.node.linearizable_read(Lane::Regular).await?;
        loop {
            match (self.node.identity(self.table, batch).await?, requester) {
                (Identity::Counting(parts), Requester::Client) => {
                    let first = Trail::of(&parts[0].1);
                    let parts = self.retractions(parts, Some(Tombstone::NO_REPLACEMENT));
                    let done =
                        self.submit_with_moved_rows(&first, parts, Command::Retract).await??;
                    if let Done::Changed(snapshot) = done {
                        return Ok(snapshot);
                    }
                }
                (Identity::Counting(parts), Requester::Restore { replacement }) => {
                    let parts = self.retractions(parts, replacement);
                    if self.node.state(|state| state.is_fixed_by_alter(self.table, &parts)) {
                        return Err(fixed_by_alter(batch));
                    }
                    let now = Ledger(self.node.clone()).applied();
                    self.submit_as_of(now, None, parts, Command::Retract).await?;
                }
                (Identity::Retracted(tombstone), Requester::Client)
                    if Box::pin(self.may_outlive_restore(&tombstone)).await? =>
                {
                    return Err(updated(batch));
                }
                (Identity::Retracted(tombstone), _) => return Ok(tombstone.snapshot),
                (Identity::Truncated(first, snapshot), _) => {
                    let first = Trail::of(&first);
                    let moved = MovedRows::new(&self.node, self.table, &first);
                    return match Box::pin(moved.may_outlive(snapshot)).await? {
                        true => Err(updated(batch)),
                        false => Ok(snapshot),
                    };
                }
                // A statement may have written some of its rows to a batch that was not lost.
                (Identity::Lost(lost), Requester::Client) => {
                    let moved = MovedRows::new(&self.node, self.table, &lost);
                    match Box::pin(moved.survivors()).await? {
                        Survivors::None(retracted) => {
                            return retracted.ok_or_else(|| unknown(batch));
                        }
                        Survivors::Untraced => return Err(updated(batch)),
                        Survivors::In(_) => {}
                    }
                    let done =
                        Box::pin(self.submit_with_moved_rows(&lost, Vec::new(), Command::Retract));
                    if let Done::Changed(snapshot) = done.await?? {
                        return Ok(snapshot);
                    }
                }
                (Identity::Lost(_) | Identity::Expired | Identity::Unused, _) => {
                    return Err(unknown(batch));
                }
            }
        }
    }

    /// Whether a restore has left this tombstone for a batch whose rows may count on in others.
    async fn may_outlive_restore(&self, tombstone: &Tombstone) -> Result<bool> {
        if replacement_in(tombstone).is_some() || self.node.is_keyed(self.table) {
            return Ok(false);
        }
        match self.node.find(self.table, &tombstone.batch).await? {
            Some((_, batch)) if batch.digest.is_of_remains() => {
                MovedRows::new(&self.node, self.table, &Trail::of(&batch))
                    .may_outlive_restore()
                    .await
            }
            _ => Ok(false),
        }
    }

    /// Commits a batch and retracts another in one snapshot, or does neither.
    pub(crate) async fn replace(&self, parts: Parts, replaced: &BatchId) -> Result<Outcome> {
        check_producer(&replaced.producer)?;
        let batch = parts.batch();
        if batch == replaced {
            return Err(Error::new(Code::BadRequest, "a batch cannot replace itself"));
        }
        let replacement = Some(hash_of(batch));
        let mut is_fresh = false;
        loop {
            let checked = self.node.state(|state| state.enough_checked(self.table));
            // The two records are made together, so the tombstone is seen if the batch was.
            let saved = self.node.find(self.table, batch).await?.map(|(_, entry)| entry);
            let is_ours = |tombstone: &Tombstone| tombstone.replacement == replacement;
            let refusal = match (saved, self.node.identity(self.table, replaced).await?) {
                (None, Identity::Counting(..))
                    if matches!(self.node.after_loss(&parts).await?, AfterLoss::Decided(_)) =>
                {
                    conflict(format!("batch {batch} was already saved, and then removed"))
                }
                (None, Identity::Counting(old)) => {
                    let (first, retractions) =
                        (Trail::of(&old[0].1), self.retractions(old, replacement));
                    let replace = |retractions| Command::Replace {
                        parts: parts.clone(),
                        checked,
                        retractions,
                    };
                    match self.submit_with_moved_rows(&first, retractions, replace).await? {
                        Ok(Done::Commit(outcome)) => return Ok(outcome),
                        Ok(Done::CheckAgain) => continue,
                        Ok(other) => return Err(unexpected(other)),
                        Err(refusal) => refusal,
                    }
                }
                (Some(saved), Identity::Retracted(tombstone)) if is_ours(&tombstone) => {
                    return self.node.verdict_beside(&parts, &saved).await;
                }
                // The replaced batch has expired since, and its tombstone with it.
                (Some(saved), Identity::Lost(_) | Identity::Expired) if is_fresh => {
                    return self.node.verdict_beside(&parts, &saved).await;
                }
                // The same, and its identity has been used again.
                (Some(saved), old)
                    if Some(saved.snapshot) < old.saved_at()
                        && self.node.may_have_forgotten(self.table) =>
                {
                    return self.node.verdict_beside(&parts, &saved).await;
                }
                (_, Identity::Lost(_) | Identity::Expired | Identity::Unused) => unknown(replaced),
                (Some(_), _) => conflict(format!(
                    "batch {batch} is already saved, and not in the place of {replaced}"
                )),
                // It has taken that place before, and has been given up or has expired since.
                (None, Identity::Retracted(tombstone)) if is_ours(&tombstone) => {
                    return self.node.commit(&parts, None).await;
                }
                (None, Identity::Retracted(tombstone)) => {
                    already_removed(replaced, tombstone.snapshot)
                }
                (None, Identity::Truncated(_, snapshot)) => already_removed(replaced, snapshot),
            };
            if std::mem::replace(&mut is_fresh, true) {
                return Err(refusal);
            }
            self.node.linearizable_read(Lane::Regular).await?;
        }
    }

    /// What retracts some parts of a batch.
    fn retractions(
        &self,
        parts: Vec<(PartitionId, Entry)>,
        replacement: Option<NonZeroU64>,
    ) -> Vec<Retraction> {
        let retraction = |(partition, entry)| {
            Retraction::new(
                Shard { table: self.table, partition },
                Tombstone::of(entry, replacement),
            )
        };
        parts.into_iter().map(retraction).collect()
    }

    /// Sends the command that retracts a batch's parts, and with them the batches to which updates have moved
    /// its rows. The inner error is a refusal for which nothing was sent.
    async fn submit_with_moved_rows(
        &self,
        batch: &Trail,
        parts: Vec<Retraction>,
        command: impl FnOnce(Vec<Retraction>) -> Command,
    ) -> Result<Result<Done>> {
        let Self { node, table } = self;
        let (is_keyed, times) = (node.is_keyed(*table), batch.times);
        let (is_rewritten, is_barred) = node.state(|state| {
            let known = state.definitions.table(*table);
            (
                known.is_some_and(|it| it.was_rewritten_since(batch.snapshot)),
                Some(batch.snapshot) <= state.retractions_barred(*table),
            )
        });
        // Without its successor, a keyed batch would count again as it was before the rewrite.
        if is_barred || is_keyed && batch.batch.succeeded().is_some() {
            return Ok(Err(fixed_by_alter(&batch.batch)));
        }
        let may_be_updated = node.state(|state| {
            state.next_moves(*table, batch.snapshot, times).is_some()
                || !state.unnoted_moves(*table, batch.snapshot, times).is_empty()
                || batch.is_of_remains
        });
        if !is_rewritten && (is_keyed || !may_be_updated) {
            return self.submit_as_of(Snapshot::EMPTY, None, parts, command).await.map(Ok);
        }
        let mut moved = MovedRows::new(node, *table, batch);
        Box::pin(moved.search(Ledger(node.clone()).applied())).await?;
        // Without the lock, a stream of updates would overtake every search.
        let mut lock =
            Lock::wait_for(Ledger(node.clone()), WriteSet::during(*table, moved.times)).await?;
        let now = node.linearizable_read(Lane::Regular).await?;
        let finishing = Box::pin(async move {
            moved.search(now).await?;
            moved.retractions(parts).await
        });
        match lock.held_during(finishing).await.transpose()? {
            None => Ok(Ok(Done::CheckAgain)),
            // It may have lost its rows to a rival's retraction, or to its expiry.
            Some(None) => Ok(match node.identity(*table, &batch.batch).await? {
                Identity::Counting(..) if is_keyed => Err(fixed_by_alter(&batch.batch)),
                Identity::Counting(..) | Identity::Lost(_) => Err(updated(&batch.batch)),
                _ => Ok(Done::CheckAgain),
            }),
            Some(Some(all)) => self.submit_as_of(now, Some(&lock), all, command).await.map(Ok),
        }
    }

    /// Sends the command for some parts, which are known to have all of a batch's rows at a snapshot.
    async fn submit_as_of(
        &self,
        checked: Snapshot,
        lock: Option<&Lock>,
        mut parts: Vec<Retraction>,
        command: impl FnOnce(Vec<Retraction>) -> Command,
    ) -> Result<Done> {
        for Retraction { tombstone, .. } in &mut parts {
            tombstone.snapshot = tombstone.snapshot.max(checked);
        }
        let unlock = lock.map(|it| Command::Unlock(it.id()));
        self.submit_all(unlock.into_iter().chain([command(parts)]).collect()).await
    }
}

fn hash_of(batch: &BatchId) -> NonZeroU64 {
    NonZeroU64::new(xxh3_64(&encode(batch))).unwrap_or(NonZeroU64::MIN)
}

fn unknown(batch: &BatchId) -> Error {
    let message = format!("batch {batch} has not been saved, or has expired or been given up");
    Error::new(Code::UnknownBatch, message)
}

fn already_removed(batch: &BatchId, snapshot: Snapshot) -> Error {
    conflict(format!("batch {batch} was already replaced or removed, at snapshot {snapshot}"))
}

fn fixed_by_alter(batch: &BatchId) -> Error {
    conflict(format!(
        "an ALTER TABLE has rewritten the rows of batch {batch}, or forbidden rows that it may \
         supersede; correct them with UPDATE or DELETE"
    ))
}

fn updated(batch: &BatchId) -> Error {
    conflict(format!(
        "batch {batch} has lost rows, which an UPDATE may have mixed with others; correct it with UPDATE or DELETE"
    ))
}

fn conflict(message: String) -> Error {
    Error::new(Code::Conflict, message)
}
