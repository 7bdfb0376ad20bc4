//! Retracting and replacing batches, and reading what has been removed.
//!
//! The batch may be sealed, so the rules cannot look it up. The gateway does,
//! and the rules check only that nothing has happened since. If something has, it looks again.

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Amount, Attempt, BatchId, Code, Entry, Error, LostBatches, PartitionId, Removals, Result,
    RetentionWatermark, Shard, Snapshot, Span, TableId, TimeSpan, Tombstone, Version,
};
use tallyfold_net::{Method, Purpose, Request};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ErasureStep, Ledger, Lock, Outcome, Parts, RemainingKeys, WriteSet,
    ledger::check_producer,
    node::Node,
    rules::{Command, Done, Retraction, unexpected},
    sealing::AfterLoss,
    storage::{View, encode},
    ticks::Lane,
};

const COUNT_TIMEOUT: Duration = Duration::from_secs(30);

/// A gateway asks itself how many rows of a batch have not been removed. `None` if the batch is gone.
#[derive(Serialize, Deserialize)]
pub struct CountRows(pub TableId, pub BatchId);

impl Request for CountRows {
    type Reply = Option<u32>;
    const METHOD: Method = Method { id: 235, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V11;
}

/// The batches of one shard that have been retracted or truncated by some snapshot.
pub struct RemovedBatches {
    truncated: Snapshot,
    /// Each with its [`Tombstone::replacement`].
    retracted: BTreeMap<Attempt, Option<NonZeroU64>>,
}

impl RemovedBatches {
    /// Whether this batch of the shard is one of them.
    pub fn has(&self, batch: &Entry) -> bool {
        batch.snapshot < self.truncated || self.retracted.contains_key(&batch.attempt)
    }

    /// The [`Tombstone::replacement`] of one of them as a backup spells it, with 0 for none.
    pub fn replacement_of(&self, batch: &Entry) -> Option<u64> {
        let replacement = self.retracted.get(&batch.attempt).copied().flatten();
        self.has(batch).then(|| replacement.map_or(0, NonZeroU64::get))
    }
}

/// What has become of a batch.
enum Fate {
    /// It counts, and these would retract its parts.
    Counts(Vec<Retraction>),
    Retracted(Tombstone),
    Truncated(Snapshot),
    Unknown,
}

impl Fate {
    fn saved_at(&self) -> Option<Snapshot> {
        match self {
            Self::Counts(parts) => parts.first().map(|part| part.tombstone.saved_at),
            Self::Retracted(tombstone) => Some(tombstone.saved_at),
            Self::Truncated(_) | Self::Unknown => None,
        }
    }
}

/// A table's removals, as seen from a gateway. Cheap to clone.
#[derive(Clone)]
pub struct TableRemovals {
    node: Arc<Node>,
    table: TableId,
}

impl TableRemovals {
    pub(crate) fn new(node: Arc<Node>, table: TableId) -> Self {
        Self { node, table }
    }

    /// The deletions, and how far erasure has come. `None` if nothing was ever removed.
    pub fn state(&self) -> Option<Arc<Removals>> {
        self.node.state(|state| state.removals.of(self.table).cloned())
    }

    /// Whether an erasure may have taken rows from a batch that a snapshot held.
    pub fn may_have_erased(&self, batch: &Entry, at: Snapshot) -> bool {
        self.node.state(|state| {
            state.removals.gaps_of(self.table, at).any(|gap| {
                let times = gap.rows.times.zip(batch.zone_map.times);
                gap.first_saved <= batch.snapshot && times.is_none_or(|(a, b)| a.overlaps(b))
            })
        })
    }

    /// Whether the erasure has begun of rows at some times that were removed after a snapshot.
    pub fn is_erasing_since(&self, at: Snapshot, times: TimeSpan) -> bool {
        let erasing = self.erasing();
        let gaps = self.node.state(|state| state.removals.gaps.get(&self.table).cloned());
        let gaps = gaps.filter(|_| at < erasing);
        gaps.is_some_and(|it| it.since(at, Some(times)).any(|gap| gap.first_removed <= erasing))
    }

    /// The oldest snapshot that erasure has left whole.
    pub fn erasing(&self) -> Snapshot {
        self.state().map_or(Snapshot::EMPTY, |removals| removals.erasing)
    }

    /// See [`ErasureStep::FinishAtReachable`].
    pub fn erased_by_reachable(&self) -> Snapshot {
        self.node.state(|state| state.erased_by_reachable(self.table))
    }

    /// Whether so many times the deletions that slow down scans could await their erasure.
    pub fn has_capacity_for(&self, times: usize) -> bool {
        self.node.state(|state| state.has_capacity_for(self.table, times))
    }

    /// The snapshot of the last removal, or the empty one.
    pub fn last(&self) -> Snapshot {
        self.node.state(|state| state.last_removal(self.table))
    }

    /// Has a batch stop counting, and gives the first snapshot that does without it. A batch that
    /// is already removed gets the snapshot at which that happened.
    pub async fn retract(&self, batch: &BatchId) -> Result<Snapshot> {
        self.node.unless_resent(self.retract_as_replaced(batch, None)).await
    }

    /// The same with a given [`Tombstone::replacement`], as a backup has recorded it.
    pub async fn retract_as_replaced(
        &self,
        batch: &BatchId,
        replacement: Option<NonZeroU64>,
    ) -> Result<Snapshot> {
        check_producer(&batch.producer)?;
        self.node.linearizable_read(Lane::Regular).await?;
        loop {
            match self.fate(batch, replacement).await? {
                Fate::Counts(parts) if self.is_fixed_by_alter(&parts) => {
                    return Err(fixed_by_alter(batch));
                }
                Fate::Counts(parts) => _ = self.submit_if_whole(parts, Command::Retract).await?,
                Fate::Retracted(tombstone) => return Ok(tombstone.snapshot),
                Fate::Truncated(snapshot) => return Ok(snapshot),
                Fate::Unknown => return Err(unknown(batch)),
            }
        }
    }

    fn is_fixed_by_alter(&self, parts: &[Retraction]) -> bool {
        self.node.state(|state| {
            parts.iter().any(|it| state.is_fixed_by_alter(self.table, it.tombstone.saved_at))
        })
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
            let refusal = match (saved, self.fate(replaced, replacement).await?) {
                (None, Fate::Counts(_))
                    if matches!(self.node.after_loss(&parts).await?, AfterLoss::Decided(_)) =>
                {
                    conflict(format!("batch {batch} was already saved, and then removed"))
                }
                (None, Fate::Counts(retractions)) if self.is_fixed_by_alter(&retractions) => {
                    fixed_by_alter(replaced)
                }
                (None, Fate::Counts(retractions)) => {
                    let replace = |retractions| Command::Replace {
                        parts: parts.clone(),
                        checked,
                        retractions,
                    };
                    match self.submit_if_whole(retractions, replace).await? {
                        Done::Commit(outcome) => return Ok(outcome),
                        Done::CheckAgain => continue,
                        other => return Err(unexpected(other)),
                    }
                }
                (Some(saved), Fate::Retracted(tombstone)) if is_ours(&tombstone) => {
                    return self.node.verdict_beside(&parts, &saved).await;
                }
                // The replaced batch has expired since, and its tombstone with it.
                (Some(saved), Fate::Unknown) if is_fresh && self.may_have_forgotten() => {
                    return self.node.verdict_beside(&parts, &saved).await;
                }
                // The same, and its identity has been used again.
                (Some(saved), fate)
                    if Some(saved.snapshot) < fate.saved_at() && self.may_have_forgotten() =>
                {
                    return self.node.verdict_beside(&parts, &saved).await;
                }
                (_, Fate::Unknown) => unknown(replaced),
                (Some(_), _) => conflict(format!(
                    "batch {batch} is already saved, and not in the place of {replaced}"
                )),
                // It has taken that place before, and has been given up or has expired since.
                (None, Fate::Retracted(tombstone)) if is_ours(&tombstone) => {
                    return self.node.commit(parts, None).await;
                }
                (None, Fate::Retracted(tombstone)) => already_removed(replaced, tombstone.snapshot),
                (None, Fate::Truncated(snapshot)) => already_removed(replaced, snapshot),
            };
            if std::mem::replace(&mut is_fresh, true) {
                return Err(refusal);
            }
            self.node.linearizable_read(Lane::Regular).await?;
        }
    }

    /// The tombstone of a batch that has been retracted or replaced, and has not expired since.
    pub async fn tombstone(&self, batch: &BatchId) -> Option<Tombstone> {
        self.node.find_tombstone(self.table, batch).await
    }

    /// The first snapshot that does without a batch, if it has been retracted or truncated.
    pub async fn removal_of(&self, batch: &Entry) -> Result<Option<Snapshot>> {
        if let Some(tombstone) = self.tombstone(&batch.batch).await {
            return Ok(Some(tombstone.snapshot));
        }
        Ok(self.truncation_of(batch))
    }

    /// Those of a partition's batches in a span that have been removed by its end.
    pub async fn batches(&self, partition: PartitionId, span: Span) -> Result<RemovedBatches> {
        let mut removed = RemovedBatches { truncated: Snapshot::EMPTY, retracted: BTreeMap::new() };
        let Some(removals) = self.state() else { return Ok(removed) };
        removed.truncated = removals.last_truncation(span.through);
        let shard = Shard { table: self.table, partition };
        let read = move |view: &Arc<View>| {
            view.tombstones(shard, span)
                .map(|it| it.map(|it| (it.attempt, it.replacement)))
                .collect()
        };
        removed.retracted = self.node.read_at_length(span.through, read).await?;
        Ok(removed)
    }

    /// How many of a partition's batches, and of their rows, have been retracted or truncated by a
    /// snapshot, apart from those that are given up. The ledger cannot know how many rows a `DELETE` took.
    pub fn amount(&self, partition: PartitionId, at: Snapshot) -> Result<Amount> {
        let Some(removals) = self.state() else { return Ok(Amount::default()) };
        let truncated = removals.last_truncation(at);
        let shard = Shard { table: self.table, partition };
        self.node.read_view(at.max(removals.version), |view: &Arc<View>| {
            let mut amount = view.retracted_amount(shard, at)?;
            if truncated > Snapshot::EMPTY {
                amount -= view.retracted_amount(shard, truncated)?;
                amount += view.amount(shard, Snapshot(truncated.0 - 1))?;
            }
            let Some(table) = view.head.state.definitions.table(self.table) else {
                return Ok(amount);
            };
            for loss in table.losses_in(partition).filter(|loss| loss.were_all_saved_by(at)) {
                // The truncation may have come between the listing of the loss and its record.
                let both = match loss.touches(Span { after: truncated.previous(), through: at }) {
                    true => loss.removed_amount(table.watermark),
                    false => loss.amount(table.watermark),
                };
                amount.batches = amount.batches.saturating_sub(both.batches);
                amount.rows = amount.rows.saturating_sub(both.rows);
            }
            Ok(amount)
        })
    }

    /// Whether a batch of a loss has been retracted after that was listed, through a snapshot.
    pub(crate) async fn have_overtaken(
        &self,
        loss: &Arc<LostBatches>,
        through: Snapshot,
    ) -> Result<bool> {
        if self.last() <= loss.snapshot {
            return Ok(false);
        }
        let shard = Shard { table: self.table, partition: loss.partition };
        let (span, loss) = (Span { after: loss.snapshot, through }, loss.clone());
        let read = move |view: &Arc<View>| {
            let is_other = |it: &Tombstone| !loss.has(it.saved_at, it.attempt);
            view.tombstones(shard, span).find(|it| !it.as_ref().is_ok_and(is_other)).transpose()
        };
        Ok(self.node.read_at_length(through, read).await?.is_some())
    }

    /// Takes a step of the erasure, and waits until this replica shows it.
    pub async fn erase(&self, step: ErasureStep) -> Result<()> {
        self.submit(Command::Erase(self.table, step)).await.map(drop)
    }

    /// Has the ledger forget a shard's other `cluster_by` values, before an erasure is finished.
    pub async fn narrow_keys(&self, remaining: RemainingKeys) -> Result<()> {
        let RemainingKeys { shard, erased, keys } = &remaining;
        let known = self.node.state(|state| state.shards.of(*shard).map(|it| it.key_spans.clone()));
        if known.is_some_and(|known| known.narrowed(*erased, *erased, keys) != known) {
            self.submit(Command::NarrowKeys(remaining)).await?;
        }
        Ok(())
    }

    async fn fate(&self, batch: &BatchId, replacement: Option<NonZeroU64>) -> Result<Fate> {
        let Self { node, table } = self;
        if let Some(tombstone) = self.tombstone(batch).await {
            return Ok(Fate::Retracted(tombstone));
        }
        let parts = node.find_parts(*table, batch).await?;
        let Some((_, first)) = parts.first() else {
            let lost = node.find_given_up(*table, batch).await?;
            let truncation = lost.and_then(|entry| self.truncation_of(&entry));
            return Ok(truncation.map_or(Fate::Unknown, Fate::Truncated));
        };
        if let Some(snapshot) = self.truncation_of(first) {
            return Ok(Fate::Truncated(snapshot));
        }
        let retraction = |(partition, entry)| Retraction {
            shard: Shard { table: *table, partition },
            tombstone: Tombstone::of(entry, replacement),
        };
        Ok(Fate::Counts(parts.into_iter().map(retraction).collect()))
    }

    fn truncation_of(&self, batch: &Entry) -> Option<Snapshot> {
        self.node.state(|state| state.removals.truncation_after(self.table, batch.snapshot))
    }

    /// Whether some tombstone may have expired or been lost, here or before a backup.
    fn may_have_forgotten(&self) -> bool {
        let table = self.node.state(|state| state.definitions.table(self.table).cloned());
        table.is_some_and(|table| {
            table.watermark != RetentionWatermark::NONE
                || table.real_losses().any(|it| !it.is_of_unknown_size())
        })
    }

    /// Sends the command that retracts a batch, unless an update may have moved some of its rows to another,
    /// where they would stay. The ledger knows only the times of updates, so the batch's rows are counted.
    async fn submit_if_whole(
        &self,
        mut parts: Vec<Retraction>,
        command: impl FnOnce(Vec<Retraction>) -> Command,
    ) -> Result<Done> {
        let Self { node, table } = self;
        let is_suspect = |it: &&mut Retraction| {
            node.state(|state| state.may_have_moved_rows(*table, &it.tombstone))
        };
        // Only a table without a key moves rows, and its batches have one part.
        let Some(Retraction { tombstone, .. }) = parts.first_mut().filter(is_suspect) else {
            return self.submit(command(parts)).await;
        };
        // Without the lock, a stream of updates would overtake every count.
        let mut lock =
            Lock::wait_for(Ledger(node.clone()), WriteSet::during(*table, tombstone.times)).await?;
        tombstone.snapshot = node.linearizable_read(Lane::Regular).await?;
        let (net, count) = (&node.cluster.net, CountRows(*table, tombstone.batch.clone()));
        match lock.held_during(net.call(net.me(), &count, COUNT_TIMEOUT)).await {
            None | Some(Ok(None)) => Ok(Done::CheckAgain),
            Some(Ok(Some(rows))) if rows < tombstone.rows => Err(updated(&tombstone.batch)),
            Some(Ok(_)) => self.submit_all(vec![Command::Unlock(lock.id()), command(parts)]).await,
            Some(Err(error)) => Err(error),
        }
    }

    /// Waits until this replica shows what the command did.
    async fn submit(&self, command: Command) -> Result<Done> {
        self.submit_all(vec![command]).await
    }

    /// The same for some that nothing comes between. It gives the answer of the last.
    async fn submit_all(&self, commands: Vec<Command>) -> Result<Done> {
        let (at, mut answers) = self.node.submit(commands).await?;
        self.node.reached(at).await;
        answers.pop().ok_or_else(Error::met_a_bug)?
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
        "batch {batch} has lost rows, which an UPDATE may have moved; correct it with UPDATE or DELETE"
    ))
}

fn conflict(message: String) -> Error {
    Error::new(Code::Conflict, message)
}
