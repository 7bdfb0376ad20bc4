//! Deleting rows, and the steps in which all removed rows are erased.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Code, Deletion, Error, KeySet, PartitionId, Predicate, Removals, Result, Shard, Snapshot, Span,
    TableId,
};

use super::State;

/// Each deletion that awaits its erasure is a condition of every scan of older rows.
const MOST_DELETIONS: usize = 1024;
/// Every worker is sent all of a table's deletions whenever there is another.
const MOST_PREDICATE_BYTES: usize = 4 << 20;

/// One step in the erasure of a table's removed rows. A step that is late or repeated does nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ErasureStep {
    /// Notes that the removals so far were made by this steady time, in microseconds.
    Schedule(i64),
    /// Has the workers erase the removals that were scheduled, which end at this snapshot.
    Begin(Snapshot),
    /// Records that they have.
    Finish {
        /// The last removal that is erased.
        through: Snapshot,
        /// The version of the layout whose workers have all said so.
        layout: Snapshot,
    },
    /// Records that no replica of the ledger has an entry of the log through this snapshot on its disk,
    /// and that no member has a row whose erasure was finished by then.
    Confirm(Snapshot),
    /// A `Finish` without the word of some members that hold no partition. Their folders may still have
    /// the rows, so the erasure is not done until it is confirmed.
    FinishAtHolders {
        /// The last removal that the holders have erased.
        through: Snapshot,
        /// The version of the layout that says who they are.
        layout: Snapshot,
    },
}

impl State {
    pub fn removals(&self, table: TableId) -> Option<&Arc<Removals>> {
        self.removals.get(&table)
    }

    /// The snapshot of a table's last removal, or the empty one.
    pub fn last_removal(&self, table: TableId) -> Snapshot {
        let Some(removals) = self.removals(table) else { return Snapshot::EMPTY };
        let deleted = removals.deletions.last().map_or(removals.erased, |last| last.snapshot);
        deleted.max(self.retracted.last_in(table))
    }

    /// The last snapshot at which a table was truncated.
    pub fn last_truncation(&self, table: TableId) -> Snapshot {
        self.removals(table).map_or(Snapshot::EMPTY, |it| it.last_truncation(it.version))
    }

    /// The first `TRUNCATE` after a snapshot.
    pub fn truncation_after(&self, table: TableId, batch: Snapshot) -> Option<Snapshot> {
        let removals = self.removals(table)?;
        let earlier = self.truncations.get(&table).into_iter().flat_map(|it| it.range(batch..));
        let waiting = removals.deletions.iter().filter(|deletion| deletion.predicate.is_none());
        let mut all = earlier.chain([&removals.truncated]).chain(waiting.map(|it| &it.snapshot));
        all.find(|&&snapshot| batch < snapshot).copied()
    }

    /// The last snapshot at which any table's [`Removals`] changed.
    pub fn removals_version(&self) -> Snapshot {
        self.removals.values().map(|removals| removals.version).max().unwrap_or_default()
    }

    /// The last [`Removals::log_erasing`] of any table.
    pub fn log_erasing(&self) -> Option<Snapshot> {
        self.removals.values().filter_map(|removals| removals.log_erasing).max()
    }

    /// Whether a table's erasures must also take its `cluster_by` values out of the ledger.
    pub fn erases_keys(&self, table: TableId) -> bool {
        self.table(table).is_some_and(|it| it.spec.cluster_by.is_some())
    }

    /// Removes the rows that match a predicate from the batches through a snapshot, or else all the
    /// batches before this one.
    pub(super) fn delete(
        &mut self,
        at: Snapshot,
        table: TableId,
        rows: Option<(Predicate, Snapshot)>,
    ) -> Result<()> {
        if !self.shards.contains_key(&table) {
            return Ok(());
        }
        let deletions = &mut self.removals_mut(at, table).deletions;
        let (predicate, through) = rows.unzip();
        let through = through.unwrap_or(at.previous());
        deletions.push(Arc::new(Deletion { snapshot: at, through, predicate }));
        if !has_capacity_for(deletions, 1) {
            let message = "too many deletions from this table await their erasure; try again soon";
            return Err(Error::new(Code::Overloaded, message));
        }
        Ok(())
    }

    pub(super) fn erase(&mut self, at: Snapshot, table: TableId, step: ErasureStep) {
        let Some(removals) = self.removals(table) else { return };
        let last = self.last_removal(table);
        let scheduled = removals.scheduled.map(|(through, _)| through);
        let is_erasing = removals.erased < removals.erasing;
        match step {
            ErasureStep::Schedule(time) if scheduled.is_none() && removals.erasing < last => {
                self.removals_mut(at, table).scheduled = Some((last, time));
            }
            // A worker that is away must not keep the others from erasing later removals.
            ErasureStep::Begin(through) if scheduled == Some(through) => {
                let removals = self.removals_mut(at, table);
                removals.scheduled = None;
                removals.erasing = through;
                removals.erasing_since = at;
            }
            ErasureStep::Finish { through, layout }
            | ErasureStep::FinishAtHolders { through, layout }
                if is_erasing
                    && (removals.erased..=removals.erasing).contains(&through)
                    && layout == self.layout.version =>
            {
                self.remember_truncations(table, through);
                let erases_keys = self.erases_keys(table);
                if erases_keys {
                    self.forget_unlisted_keys(at, table, &self.keys_removed(table, through));
                }
                let has_later_tombstones = through < self.retracted.last_in(table);
                let removals = self.removals_mut(at, table);
                if removals.deletions_in(Span::through(through)).any(|it| it.predicate.is_some()) {
                    removals.forgotten_at = Some(at);
                }
                let left_some_out = matches!(step, ErasureStep::FinishAtHolders { .. });
                if erases_keys || left_some_out || removals.forgotten_at == Some(at) {
                    removals.lingering_after.get_or_insert(removals.erased);
                    removals.log_erasing = Some(at);
                }
                removals.truncated = removals.last_truncation(through);
                removals.deletions.retain(|deletion| through < deletion.snapshot);
                removals.tombstones_after =
                    removals.tombstones_after.max(Some(through)).filter(|_| has_later_tombstones);
                removals.erased = through;
                self.last_discard = at;
            }
            ErasureStep::Confirm(through)
                if removals.lingering_after.is_some() && removals.log_erasing <= Some(through) =>
            {
                self.removals_mut(at, table).lingering_after = None;
            }
            _ => {}
        }
    }

    /// The `cluster_by` values of which the unerased removals through a snapshot may take the last row.
    fn keys_removed(&self, id: TableId, through: Snapshot) -> KeySet {
        let removals = &self.removals[&id];
        let deleted = removals.deletions_in(Span::through(through)).map(|it| it.zone_map().keys);
        // A tombstone does not say which values its batch had.
        let retracted = (removals.erased < self.retracted.last_in(id)).then_some(KeySet::Any);
        let mut removed = KeySet::default();
        deleted.chain(retracted).for_each(|keys| removed.include(&keys));
        removed
    }

    /// Notes the truncations through a snapshot, before their deletions are forgotten.
    fn remember_truncations(&mut self, table: TableId, through: Snapshot) {
        let Some(removals) = self.removals.get(&table) else { return };
        let ending = removals.deletions_in(Span::through(through));
        for truncation in ending.filter(|deletion| deletion.predicate.is_none()) {
            let known = Arc::make_mut(self.truncations.entry(table).or_default());
            known.extend([removals.truncated, truncation.snapshot]);
        }
    }

    /// A snapshot through `at` after which nothing was removed from a shard, and its workers heard
    /// nothing about an erasure.
    pub fn removals_changed(
        &self,
        table: TableId,
        partition: PartitionId,
        at: Snapshot,
    ) -> Snapshot {
        let Some(removals) = self.removals(table) else { return Snapshot::EMPTY };
        let tombstones = self.retracted.of(Shard { table, partition });
        tombstones.map_or(Snapshot::EMPTY, |it| it.changed).max(removals.version).min(at)
    }

    pub(super) fn removals_mut(&mut self, at: Snapshot, table: TableId) -> &mut Removals {
        let removals = Arc::make_mut(self.removals.entry(table).or_default());
        removals.version = at;
        removals
    }
}

/// Whether so many times these deletions could await their erasure.
pub fn has_capacity_for(deletions: &[Arc<Deletion>], times: usize) -> bool {
    let predicates = deletions.iter().filter_map(|deletion| deletion.predicate.as_ref());
    let bytes: usize = predicates.map(|predicate| predicate.fragment.len()).sum();
    deletions.len() * times <= MOST_DELETIONS && bytes * times <= MOST_PREDICATE_BYTES
}
