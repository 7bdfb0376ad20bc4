//! Deleting rows, and the steps in which all removed rows are erased.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Criterion, Deletion, PartitionId, Predicate, Removals, Snapshot, Span, Table, TableId, Taken,
    TakenHull, ZoneMap,
};
use tallyfold_net::MAX_MESSAGE_BYTES;

use super::{
    findings::{Awaited, Findings},
    gaps::{Gap, GapDetail, Gaps, RetractedKeys},
    step::CountedRows,
};

/// Each deletion that awaits its erasure is a condition of every scan of older rows.
const MOST_DELETIONS: usize = 1024;
/// Every replica of the ledger has them in memory, and a worker that starts is sent its own in one page.
const MOST_PREDICATE_BYTES: usize = 4 << 20;
/// An erasure begins early once the deletions take one part in so many of what the ledger allows.
pub const CROWDED_AT_ONE_IN: usize = 4;
/// Deletions that only an absent holder has yet to erase slow down no scan, so far more of those may wait.
const MOST_DELETIONS_IN_ALL: usize = 64 * MOST_DELETIONS;
const MOST_PREDICATE_BYTES_IN_ALL: usize = 4 * MOST_PREDICATE_BYTES;
/// That page has the deletions of all tables. While they take more than the first, each table may have only
/// the second, so that a few large ones keep no other from deleting.
const MOST_BYTES_IN_A_PAGE: usize = MAX_MESSAGE_BYTES / 2;
const BYTES_OF_ANY_TABLE: usize = 16 << 10;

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
    BeginKnowing(Snapshot, BTreeMap<Snapshot, Option<TakenHull>>),
    /// Records that no member has a row, a key or a predicate of the removals through this snapshot.
    /// Unlike a `Confirm`, it holds whatever later rounds have finished meanwhile.
    ConfirmThrough(Snapshot),
    /// A `BeginKnowing` that also knows the pauses between the rows' times.
    BeginInDetail(Snapshot, Takings),
    /// Records that all workers who answer have erased the removals through this snapshot. The deletions are
    /// kept for the holders who do not.
    FinishAtReachable(Snapshot),
    /// Comes before a `Begin`, and says more of some retracted batches than the ledger knows.
    NarrowRetractions(RetractedKeys),
    /// A `Schedule` of only the removals through this snapshot, whose time may therefore be an earlier one.
    ScheduleThrough(Snapshot, i64),
    /// A `Begin` with what the partitions have found. Those that have yet to tell are held back.
    BeginWithFindings(Snapshot, Findings),
    /// Narrows some provisional gaps, and lets the partitions erase that have now told all.
    NoteFindings {
        /// What they have found.
        findings: Findings,
        /// The partitions that cannot tell, and whose gaps stay as wide as they are.
        unknown: BTreeSet<PartitionId>,
    },
}

/// What is known of a round's deletions as it begins.
pub(super) enum Known<'a> {
    /// All that will ever be.
    Found(&'a Takings),
    /// From version 12 on, the findings that each deletion's gap waits for.
    Awaited(&'a dyn Fn(&Deletion) -> Option<Awaited>),
}

/// What version 11 keeps of one table's deletions until they are erased.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WaitingDeletions {
    /// Until their erasure begins, by their snapshots and their places among the deletions of those.
    pub criteria: BTreeMap<(Snapshot, usize), TestedBy>,
    /// See [`ErasureStep::FinishAtReachable`].
    pub erased_by_reachable: Snapshot,
    /// If the newest deletions have only trimmed expired rows off, the last removal before those.
    pub before_trims: Option<Snapshot>,
}

/// How a `DELETE` has picked its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TestedBy {
    /// What its `WHERE` went by.
    pub criterion: Criterion,
    /// The snapshot whose rows it has tested. Its predicate may be only a list of those that passed.
    pub at: Snapshot,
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

    /// Whether a table's deletions may take their room in the page that a starting worker is sent.
    pub(super) fn fits_a_page(&self, table: TableId) -> bool {
        let bytes = |it: &Arc<Removals>| predicate_bytes(&it.deletions);
        self.of(table).map_or(0, bytes) <= BYTES_OF_ANY_TABLE
            || self.by_table.values().map(bytes).sum::<usize>() <= MOST_BYTES_IN_A_PAGE
    }

    /// The rows that a snapshot held of a table, and that are erased by now or being erased.
    pub fn gaps_of(&self, table: TableId, at: Snapshot) -> impl Iterator<Item = &Arc<Gap>> {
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
        let meets =
            |gap: &Arc<Gap>| gap.rows.times.zip(batch.times).is_none_or(|(a, b)| a.overlaps(b));
        at < self.last_truncation(table)
            || self.gaps.get(&table).is_some_and(|it| it.of(at, Snapshot(u64::MAX)).any(meets))
    }

    pub fn note_gap(&mut self, table: TableId, gap: Gap) {
        Arc::make_mut(self.gaps.entry(table).or_default()).add(gap);
    }

    /// Has the workers erase the scheduled removals, which end at `through`. Before version 11 nothing
    /// is `waiting`, and their gaps have no detail.
    pub(super) fn begin(
        &mut self,
        at: Snapshot,
        table: &Table,
        through: Snapshot,
        known: Known<'_>,
        waiting: Option<&WaitingDeletions>,
    ) {
        let (removals, mut gaps) = (self.of_mut(at, table.id), Vec::new());
        let due = Vec::from_iter(removals.deletions_in(Span { after: removals.erasing, through }));
        let by_snapshot = due.chunk_by(|a, b| a.snapshot == b.snapshot);
        for (nth, deletion) in by_snapshot.flat_map(|together| together.iter().enumerate()) {
            // A look back that needs expired rows is refused whether or not they are erased.
            if waiting.is_some() && deletion.predicate.as_ref().is_some_and(|it| it.is_expiry) {
                continue;
            }
            let tested = waiting.and_then(|it| it.criteria.get(&(deletion.snapshot, nth)));
            let gap_of = |Taken { first_saved, times, keys }| {
                let rows = ZoneMap { times: times.hull(), keys };
                let detail = GapDetail {
                    times: waiting.and(Some(times)),
                    criterion: tested.map(|it| it.criterion.clone()),
                    lag: tested.map_or(0, |it| deletion.snapshot.0.saturating_sub(it.at.0)),
                    is_final: true,
                    ..GapDetail::default()
                };
                Gap { detail, ..Gap::new(first_saved, deletion.snapshot, rows) }
            };
            let any_since = |saved| gap_of(Taken::within(saved, deletion.zone_map()));
            let found = match known {
                Known::Found(found) => found,
                Known::Awaited(awaited) => {
                    let mut gap = any_since(Snapshot::EMPTY);
                    gap.detail.awaited = awaited(deletion);
                    gaps.push(gap);
                    continue;
                }
            };
            let Some(taken) = deletion.predicate.as_ref().and(found.get(&deletion.snapshot)) else {
                gaps.push(any_since(Snapshot::EMPTY));
                continue;
            };
            gaps.extend(taken.clone().map(gap_of));
            // Those rows may have outranked versions that came while it ran, and which it has spared.
            let first_spared = Snapshot(deletion.through.0 + 1);
            if table.is_keyed() && taken.is_some() && first_spared < deletion.snapshot {
                gaps.push(any_since(first_spared));
            }
        }
        (removals.scheduled, removals.erasing, removals.erasing_since) = (None, through, at);
        match known {
            Known::Found(_) => gaps.into_iter().for_each(|gap| self.note_gap(table.id, gap)),
            // They are limited once the first findings are in.
            Known::Awaited(_) => {
                Arc::make_mut(self.gaps.entry(table.id).or_default())
                    .0
                    .extend(gaps.into_iter().map(Arc::new));
            }
        }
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

    /// Whether a deletion since their count may have taken some of these rows. Of an erased one only the gap is
    /// left, whose times count from version 11 on.
    pub(super) fn may_have_deleted(&self, rows: &CountedRows, is_extended: bool) -> bool {
        let Some(removals) = self.of(rows.id) else { return false };
        let mut later = removals.deletions.iter().filter(|it| rows.through < it.snapshot);
        let meets = |gaps: &Arc<Gaps>| {
            gaps.since(rows.through, rows.predicate.zone_map.times).next().is_some()
        };
        rows.through < removals.erased
            && (!is_extended || self.gaps.get(&rows.id).is_some_and(meets))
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
    ) {
        let (predicate, through) = rows.unzip();
        let deletion =
            Deletion { snapshot: at, through: through.unwrap_or(at.previous()), predicate };
        let common_version = self.of(table).map_or(Snapshot::EMPTY, |it| it.common_version);
        let removals = self.of_mut(at, table);
        if deletion.partitions().is_some() {
            removals.common_version = common_version;
        }
        removals.deletions.push(Arc::new(deletion));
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

/// Whether there is room for a table's deletions, if those that reachable workers have yet to erase were so
/// many times as large.
pub(super) fn has_capacity_for(
    deletions: &[Arc<Deletion>],
    erased_by_reachable: Snapshot,
    times: usize,
) -> bool {
    let scanned = &deletions[deletions.partition_point(|it| it.snapshot <= erased_by_reachable)..];
    scanned.len() * times <= MOST_DELETIONS
        && predicate_bytes(scanned) * times <= MOST_PREDICATE_BYTES
        && deletions.len() <= MOST_DELETIONS_IN_ALL
        && predicate_bytes(deletions) <= MOST_PREDICATE_BYTES_IN_ALL
}

fn predicate_bytes(deletions: &[Arc<Deletion>]) -> usize {
    deletions.iter().filter_map(|it| it.predicate.as_ref()).map(|it| it.fragment.len()).sum()
}
