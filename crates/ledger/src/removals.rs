//! Reading what has been removed from a table, and taking the steps of its erasure.

mod retract;

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc};

use tallyfold_model::{
    Amount, Attempt, BatchId, Entry, Error, LostBatches, PartitionId, Removals, Result, Shard,
    Snapshot, Span, TableId, TimeSpan, Tombstone,
};

use crate::{
    ErasureStep, RemainingKeys,
    node::Node,
    rules::{Command, Done},
    storage::View,
};

/// The batches of one shard that have been retracted or truncated by some snapshot.
#[derive(Default)]
pub struct RemovedBatches {
    truncated: Snapshot,
    /// Whether that truncation may have been an update of all rows.
    may_be_updated: bool,
    /// Each with its [`Tombstone::replacement`].
    retracted: BTreeMap<Attempt, Option<NonZeroU64>>,
}

impl RemovedBatches {
    /// Whether this batch of the shard is one of them.
    pub fn has(&self, batch: &Entry) -> bool {
        batch.snapshot < self.truncated || self.retracted.contains_key(&batch.attempt)
    }

    /// The attempts of those that have been retracted.
    pub fn retracted(&self) -> impl Iterator<Item = Attempt> {
        self.retracted.keys().copied()
    }

    /// The [`Tombstone::replacement`] of one of them as a backup spells it, with 0 for none.
    pub fn replacement_of(&self, batch: &Entry) -> Option<u64> {
        let of_truncated = (!self.may_be_updated).then_some(Tombstone::NO_REPLACEMENT);
        let replacement = self.retracted.get(&batch.attempt).copied().unwrap_or(of_truncated);
        self.has(batch).then(|| replacement.map_or(0, NonZeroU64::get))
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

    /// The gaps of the retractions after a snapshot, and of the deletions whose erasure has begun.
    pub fn gaps_since(&self, at: Snapshot) -> Vec<crate::Gap> {
        let gaps = self.node.state(|state| state.removals.gaps.get(&self.table).cloned());
        gaps.iter().flat_map(|gaps| gaps.since(at, None)).cloned().collect()
    }

    /// The oldest snapshot that erasure has left whole.
    pub fn erasing(&self) -> Snapshot {
        self.state().map_or(Snapshot::EMPTY, |removals| removals.erasing)
    }

    /// What each partition must tell before it erases through a snapshot.
    pub fn questions(&self, through: Snapshot) -> crate::Questions {
        self.node.state(|state| state.questions(self.table, through))
    }

    /// Whether some of those should be asked before the next round: a partition is held back, or they are many.
    pub fn wants_findings(&self) -> bool {
        self.node.state(|state| state.wants_findings(self.table))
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

    /// The tombstone of a batch that has been retracted or replaced, and has not expired since.
    pub async fn tombstone(&self, batch: &BatchId) -> Option<Tombstone> {
        self.node.find_tombstone(self.table, batch).await
    }

    /// The first snapshot that does without a batch, if it has been retracted or truncated.
    pub async fn removal_of(&self, batch: &Entry) -> Option<Snapshot> {
        self.node.removed_at(self.table, &batch.batch, batch.snapshot).await
    }

    /// Those of a partition's batches in a span that have been removed by its end.
    pub async fn batches(&self, partition: PartitionId, span: Span) -> Result<RemovedBatches> {
        let mut removed = RemovedBatches::default();
        let Some(removals) = self.state() else { return Ok(removed) };
        removed.truncated = removals.last_truncation(span.through);
        removed.may_be_updated = removed.truncated <= self.node.state(|it| it.moves_noted_after());
        let shard = Shard { table: self.table, partition };
        let read = move |view: &Arc<View>| {
            view.tombstones(shard, span)
                .map(|it| it.map(|it| (it.attempt, replacement_in(&it))))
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
            // A loss also counts rewritten batches as removed, and these tallies do not have those.
            let is_in_tallies = |loss: &Arc<LostBatches>| {
                loss.were_all_saved_by(at) && table.last_rewrite().is_none()
            };
            if !table.losses_in(partition).all(is_in_tallies) {
                return view.removed_amid_loss(table, shard, truncated, at);
            }
            for loss in table.losses_in(partition) {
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

    /// Undoes that, for a shard whose erased rows are about to count again. It needs version 13.
    pub async fn widen_keys(&self, shard: Shard) -> Result<()> {
        self.submit(Command::WidenKeys(shard)).await.map(drop)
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

/// A tombstone's replacement. One that has rows was not left by a restore, so those are gone.
fn replacement_in(tombstone: &Tombstone) -> Option<NonZeroU64> {
    tombstone.replacement.or((tombstone.rows > 0).then_some(Tombstone::NO_REPLACEMENT))
}
