//! Deleting rows, and the steps in which all removed rows are erased.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Code, Deletion, Error, Predicate, Removals, Result, Snapshot, Span, Table, TableId, Taken,
    ZoneMap,
};

use super::{
    gaps::{Gap, Gaps},
    step::CountedRows,
};

/// Each deletion that awaits its erasure is a condition of every scan of older rows.
const MOST_DELETIONS: usize = 1024;
/// Every replica of the ledger has them in memory, and a worker that starts is sent its own in one page.
const MOST_PREDICATE_BYTES: usize = 4 << 20;

/// What the deletions of some snapshots have been found to take, if anything.
pub type Takings = BTreeMap<Snapshot, Option<Taken>>;

/// One step in the erasure of a table's removed rows. A step that is late or repeated does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
    /// A `Begin` that knows more of some deletions than their predicates say.
    BeginKnowing(Snapshot, Takings),
    /// Records that no member has a row, a key or a predicate of the removals through this snapshot.
    /// Unlike a `Confirm`, it holds whatever later rounds have finished meanwhile.
    ConfirmThrough(Snapshot),
}

/// The deletions of each table from which anything was ever removed, and how far erasure has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RemovalHistory {
    pub by_table: BTreeMap<TableId, Arc<Removals>>,
    /// The snapshots of each table's erased truncations, which the retraction of a batch names.
    pub truncations: BTreeMap<TableId, Arc<BTreeSet<Snapshot>>>,
    pub gaps: BTreeMap<TableId, Arc<Gaps>>,
}

impl RemovalHistory {
    pub fn of(&self, table: TableId) -> Option<&Arc<Removals>> {
        self.by_table.get(&table)
    }

    /// The rows that a snapshot held of a table, and that are erased by now or being erased.
    pub fn gaps_of(&self, table: TableId, at: Snapshot) -> impl Iterator<Item = &Gap> {
        let both = self.gaps.get(&table).zip(self.of(table).filter(|it| at < it.erasing));
        both.into_iter().flat_map(move |(gaps, removals)| gaps.of(at, removals.erasing))
    }

    /// Whether a batch within a zone map, which counted at a snapshot, may have been retracted or
    /// truncated since.
    pub(super) fn may_have_removed_since(
        &self,
        table: TableId,
        at: Snapshot,
        batch: &ZoneMap,
    ) -> bool {
        let meets = |gap: &Gap| gap.rows.times.zip(batch.times).is_none_or(|(a, b)| a.overlaps(b));
        at < self.last_truncation(table)
            || self.gaps.get(&table).is_some_and(|it| it.of(at, Snapshot(u64::MAX)).any(meets))
    }

    pub fn note_gap(&mut self, table: TableId, gap: Gap) {
        Arc::make_mut(self.gaps.entry(table).or_default()).add(gap);
    }

    /// Has the workers erase the scheduled removals, which end at `through`.
    pub(super) fn begin(
        &mut self,
        at: Snapshot,
        table: &Table,
        through: Snapshot,
        found: &Takings,
    ) {
        let (removals, mut gaps) = (self.of_mut(at, table.id), Vec::new());
        for deletion in removals.deletions_in(Span { after: removals.erasing, through }) {
            let since = |first_saved, rows| Gap::new(first_saved, deletion.snapshot, rows);
            let Some(taken) = deletion.predicate.as_ref().and(found.get(&deletion.snapshot)) else {
                gaps.push(since(Snapshot::EMPTY, deletion.zone_map()));
                continue;
            };
            gaps.extend(taken.clone().map(|Taken { first_saved, rows }| since(first_saved, rows)));
            // Those rows may have outranked versions that came while it ran, and which it has spared.
            let first_spared = Snapshot(deletion.through.0 + 1);
            if table.is_keyed() && taken.is_some() && first_spared < deletion.snapshot {
                gaps.push(since(first_spared, deletion.zone_map()));
            }
        }
        (removals.scheduled, removals.erasing, removals.erasing_since) = (None, through, at);
        gaps.into_iter().for_each(|gap| self.note_gap(table.id, gap));
    }

    /// The last snapshot at which a table was truncated.
    pub fn last_truncation(&self, table: TableId) -> Snapshot {
        self.of(table).map_or(Snapshot::EMPTY, |it| it.last_truncation(it.version))
    }

    /// The first `TRUNCATE` after a snapshot.
    pub fn truncation_after(&self, table: TableId, batch: Snapshot) -> Option<Snapshot> {
        let removals = self.of(table)?;
        let earlier = self.truncations.get(&table).into_iter().flat_map(|it| it.range(batch..));
        let waiting = removals.deletions.iter().filter(|deletion| deletion.predicate.is_none());
        let mut all = earlier.chain([&removals.truncated]).chain(waiting.map(|it| &it.snapshot));
        all.find(|&&snapshot| batch < snapshot).copied()
    }

    /// The last snapshot at which any table's [`Removals`] changed.
    pub fn version(&self) -> Snapshot {
        self.by_table.values().map(|removals| removals.version).max().unwrap_or_default()
    }

    /// The last [`Removals::log_erasing`] of any table.
    pub fn log_erasing(&self) -> Option<Snapshot> {
        self.by_table.values().filter_map(|removals| removals.log_erasing).max()
    }

    /// Whether a deletion since their count may have taken some of these rows.
    pub(super) fn may_have_deleted(&self, rows: &CountedRows) -> bool {
        let Some(removals) = self.of(rows.id) else { return false };
        let mut later = removals.deletions.iter().filter(|it| rows.through < it.snapshot);
        rows.through < removals.erased
            || later
                .any(|it| it.predicate.as_ref().is_none_or(|it| it.may_overlap(&rows.predicate)))
    }

    /// Removes the rows that match a predicate from the batches through a snapshot, or else all the
    /// batches before this one.
    pub(super) fn delete(
        &mut self,
        at: Snapshot,
        table: TableId,
        rows: Option<(Predicate, Snapshot)>,
    ) -> Result<()> {
        let (predicate, through) = rows.unzip();
        let deletion =
            Deletion { snapshot: at, through: through.unwrap_or(at.previous()), predicate };
        let common_version = self.of(table).map_or(Snapshot::EMPTY, |it| it.common_version);
        let removals = self.of_mut(at, table);
        if deletion.partitions().is_some() {
            removals.common_version = common_version;
        }
        removals.deletions.push(Arc::new(deletion));
        if !has_capacity_for(&removals.deletions, 1) {
            let message = "too many deletions from this table await their erasure; try again soon";
            return Err(Error::new(Code::Overloaded, message));
        }
        Ok(())
    }

    /// Notes the truncations through a snapshot, before their deletions are forgotten.
    pub(super) fn remember_truncations(&mut self, table: TableId, through: Snapshot) {
        let Some(removals) = self.by_table.get(&table) else { return };
        let ending = removals.deletions_in(Span::through(through));
        for truncation in ending.filter(|deletion| deletion.predicate.is_none()) {
            let known = Arc::make_mut(self.truncations.entry(table).or_default());
            known.extend([removals.truncated, truncation.snapshot]);
        }
    }

    pub(super) fn of_mut(&mut self, at: Snapshot, table: TableId) -> &mut Removals {
        let removals = Arc::make_mut(self.by_table.entry(table).or_default());
        (removals.version, removals.common_version) = (at, at);
        removals
    }
}

/// Whether so many times these deletions could await their erasure.
pub fn has_capacity_for(deletions: &[Arc<Deletion>], times: usize) -> bool {
    let predicates = deletions.iter().filter_map(|deletion| deletion.predicate.as_ref());
    let bytes: usize = predicates.map(|predicate| predicate.fragment.len()).sum();
    deletions.len() * times <= MOST_DELETIONS && bytes * times <= MOST_PREDICATE_BYTES
}
