//! The account of an erasure: which files may still have removed rows. [`crate::erasure`] does the I/O.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{Attempt, Snapshot, Span};

use super::ShardState;
use crate::{
    batch::{Batch, CopyName, Position, Wanted},
    erasure_progress::Erasure,
    segment::SegmentMetadata,
    segment_handle::Segment,
};

#[derive(Default)]
pub struct ErasureState {
    /// See [`Erasure::clean`].
    clean: Snapshot,
    /// The same of all the shard's files but those that are quarantined. A file's name records it.
    pub marked: Snapshot,
    /// The same of its summaries.
    pub summaries: Snapshot,
    /// What was `marked` when no replaced file and no dead copy was last left on the disk. Those of
    /// later compactions and rounds have no row of it.
    tidied: Snapshot,
    pass: Option<Pass>,
    /// The goal of the last [`LogPurge`] that has ended.
    log_purged: Snapshot,
    log_purge: Option<LogPurge>,
}

/// Rids a state table's log of abandoned folds, which may have values that its view's table is erasing.
struct LogPurge {
    /// The snapshot through which that table is erasing.
    goal: Snapshot,
    /// The copies that were uncommitted when it began.
    uncommitted: BTreeSet<CopyName>,
    /// The rewrite that was ordered once each of those had been committed or dropped.
    rewrite: Option<u64>,
}

/// One round through the shard's files.
struct Pass {
    /// What the shard will be clean through. It stays put, so that a pass ends even if the ledger
    /// orders erasures faster than they are done.
    goal: Snapshot,
    /// The segments that have been read and found clean, by the ends of their spans.
    vetted: BTreeSet<Snapshot>,
    /// The copies that were uncommitted when it began. They may be failed attempts at removed batches.
    uncommitted: BTreeSet<CopyName>,
    /// The batches that it has trimmed in the log, while a lacking one kept it from ending.
    trimmed: BTreeSet<Position>,
}

/// What a pass plans next.
pub enum Step {
    /// A segment, which is written anew if it has removed rows.
    Search(Arc<Segment>),
    /// Batches in the log, which become a segment.
    Flush(Span),
    /// Batches in the log that are trimmed where they lie, since a lacking one holds up their flush.
    TrimLog(Span),
}

impl Step {
    pub fn span(&self) -> Span {
        match self {
            Self::Search(segment) => segment.span(),
            Self::Flush(span) | Self::TrimLog(span) => *span,
        }
    }
}

impl ErasureState {
    pub fn restore(&mut self, marked: Snapshot) {
        self.clean = marked;
        self.marked = marked;
    }

    /// See [`crate::Store::excuse`].
    pub fn excuse(&mut self, is_staged: impl Fn(Attempt) -> bool) {
        if let Some(pass) = &mut self.pass {
            pass.uncommitted.retain(|name| !is_staged(name.0));
        }
    }

    pub(super) fn forget_segment(&mut self, end: Snapshot) {
        if let Some(pass) = &mut self.pass {
            pass.vetted.remove(&end);
        }
    }
}

impl ShardState {
    pub fn erasure(&self) -> Erasure {
        Erasure { clean: self.erasure.clean, erasing: self.removals.erasing() }
    }

    /// The name under which the log must have a committed batch.
    pub fn copy_name(&self, batch: &Wanted) -> CopyName {
        (batch.attempt, self.digest_of(self.erasure(), batch).0)
    }

    /// See [`crate::Store::suits`]. Until it has heard from the ledger, a shard does not know how
    /// much it had erased before it stopped.
    pub fn suits(&self, caller: Erasure) -> bool {
        let own = self.erasure();
        caller.erasing == Snapshot::EMPTY
            || self.is_fed && caller.clean <= own.clean && own.erasing <= caller.erasing
    }

    pub fn is_erasing(&self) -> bool {
        self.erasure.marked < self.removals.erasing()
    }

    /// Whether an erasure, a repair or the freeing of space waits for the shard's upkeep.
    pub fn has_pressing_chores(&self) -> bool {
        self.is_erasing()
            || self.has_doubts()
            || self.rewrites_done < self.rewrites_ordered
            || !self.trash.is_empty()
            || !self.rewrite_candidates.is_empty()
    }

    /// See [`crate::Store::erased`].
    pub fn erased_on_disk(&mut self) -> Snapshot {
        self.note_if_tidy();
        self.erasure.tidied.min(self.erasure.summaries)
    }

    /// See [`crate::Store::purge_log`].
    pub fn purge_log(&mut self, goal: Snapshot) -> Snapshot {
        if self.erasure.log_purged < goal {
            let begin = || LogPurge { goal, uncommitted: self.unclaimed.clone(), rewrite: None };
            let mut purge = self.erasure.log_purge.take().unwrap_or_else(begin);
            if purge.rewrite.is_none() && purge.uncommitted.is_disjoint(&self.unclaimed) {
                self.order_rewrite();
                purge.rewrite = Some(self.rewrites_ordered);
            }
            match purge.rewrite {
                Some(rewrite) if rewrite <= self.rewrites_done => {
                    self.erasure.log_purged = purge.goal
                }
                _ => self.erasure.log_purge = Some(purge),
            }
        }
        self.erasure.log_purged
    }

    fn note_if_tidy(&mut self) {
        if self.quarantine.files() > 0 || self.stale_copies().next().is_some() {
            self.erasure.tidied = Snapshot::EMPTY;
        } else if self.trash.is_empty() && self.rewrites_ordered <= self.rewrites_done {
            self.erasure.tidied = self.erasure.marked;
        }
    }

    /// Has the log rewritten without its dead copies, which holds up no erasure that has ended.
    pub(super) fn order_rewrite(&mut self) {
        self.note_if_tidy();
        self.rewrites_ordered += 1;
    }

    /// Deals with a folder that has missed an erasure which the ledger has forgotten. It is new, or
    /// from an old disk. Its removed rows cannot be told from the others any more, so all that is old
    /// enough is quarantined, and must be fetched again.
    pub(super) fn catch_up_with_erasures(&mut self) {
        let erased = self.removals.state().erased;
        if erased <= self.erasure.clean {
            return;
        }
        let old = Span::through(Snapshot(erased.0 - 1));
        for segment in Vec::from_iter(self.segments(old).cloned()) {
            self.quarantine_segment(&segment);
        }
        self.rename_copies(&[old], |state| state.become_clean(erased));
    }

    /// Makes a change after which the loose batches of some spans need copies of other names.
    pub(super) fn rename_copies(&mut self, spans: &[Span], change: impl FnOnce(&mut Self)) {
        let loose = spans.iter().flat_map(|&span| self.loose(span));
        let loose = Vec::from_iter(loose.map(|(batch, _)| batch.clone()));
        for batch in &loose {
            let name = self.copy_name(&batch.id);
            self.claims.remove(&name);
            self.lacking.remove(&batch.id.position());
            self.unclaimed.extend(self.copies.contains_key(&name).then_some(name));
        }
        change(self);
        loose.into_iter().for_each(|batch| self.loosen(batch));
    }

    /// What the mark must list.
    pub fn clean_fingerprints(&self) -> Vec<u64> {
        let in_use = self.segments(Span::through(self.erasure.clean));
        let quarantine = self.quarantine.segments.values().filter_map(|it| it.clean_fingerprint);
        in_use.flat_map(|it| self.fingerprints_of(&it.metadata)).chain(quarantine).collect()
    }

    /// What it must list of one segment.
    pub fn fingerprints_of(&self, segment: &SegmentMetadata) -> Vec<u64> {
        [vec![segment.fingerprint()], self.salted_fingerprints(segment)].concat()
    }

    fn become_clean(&mut self, through: Snapshot) {
        self.erasure.clean = through;
        self.erasure.pass = None;
        self.quarantine.segments.values_mut().for_each(|segment| segment.clean_fingerprint = None);
    }

    /// Begins a pass if one is due, and gives its next step.
    pub fn next_erasure_step(&mut self) -> Option<Step> {
        let goal = self.removals.erasing();
        self.knows_removals_through(goal).then_some(())?;
        // A pass that may never end must not keep later removals on the disk.
        let is_due = self.erasure.pass.is_none() || self.is_pass_held_up();
        if is_due && self.erasure_goal() < goal && goal <= self.cursor {
            let uncommitted = self.unclaimed.clone();
            let (vetted, trimmed) = Default::default();
            self.erasure.pass = Some(Pass { goal, vetted, uncommitted, trimmed });
            // The dead copies of the log must go even if this pass cannot end.
            self.order_rewrite();
        }
        let segment = self.unvetted().find(|segment| self.can_compact(segment.span()));
        let unflushed = || self.unflushed_for_erasure().filter(|&span| self.can_compact(span));
        (segment.cloned().map(Step::Search))
            .or_else(|| unflushed().map(Step::Flush))
            .or_else(|| self.untrimmed_in_log().map(Step::TrimLog))
    }

    /// Whether a span can be written as a segment now.
    pub fn can_compact(&self, span: Span) -> bool {
        self.holds(span) && !self.is_straddled(span)
    }

    fn is_pass_held_up(&self) -> bool {
        self.before_goal().is_some_and(|old| self.lacking_in(old) > 0)
    }

    /// The segment's span, or the gap between segments, that has the first copy which a pass that is
    /// held up has yet to trim in the log.
    fn untrimmed_in_log(&self) -> Option<Span> {
        let pass = self.erasure.pass.as_ref().filter(|_| self.is_pass_held_up())?;
        let old = self.before_goal()?;
        let mut held = self.loose(old).filter_map(|(batch, place)| place.and(Some(batch.id)));
        let first = held.find(|batch| !pass.trimmed.contains(&batch.position()))?.snapshot;
        let gap = || self.gaps(old).into_iter().find(|gap| gap.contains(first));
        self.segment_at(first).map(|segment| segment.span()).or_else(gap)
    }

    pub fn note_trimmed(&mut self, batch: &Batch) {
        if let Some(pass) = &mut self.erasure.pass {
            pass.trimmed.insert(batch.id.position());
        }
    }

    /// The snapshot through which the running pass erases.
    fn erasure_goal(&self) -> Snapshot {
        self.erasure.pass.as_ref().map_or(self.erasure.clean, |pass| pass.goal)
    }

    /// Whether a plan has taken in every batch of a segment. It passes over damaged ones, which may be
    /// mended later, and expired ones, of which the ledger no longer tells whether they were retracted.
    pub fn counts_all_of(&self, segment: &Arc<Segment>) -> bool {
        self.is_sound(segment) && segment.is_unexpired(&self.watermarks)
    }

    /// Notes that a segment has none of the rows that the running pass takes.
    pub fn note_vetted(&mut self, segment: &Arc<Segment>) {
        if self.is_current(segment)
            && let Some(pass) = &mut self.erasure.pass
        {
            pass.vetted.insert(segment.span().through);
        }
    }

    /// The first batches that the running pass waits for to leave the log.
    fn unflushed_for_erasure(&self) -> Option<Span> {
        let old = self.before_goal().filter(|old| old.through <= self.cursor)?;
        let with_batches = |gap: Span| {
            self.loose(gap).last().map(|(last, _)| Span { through: last.id.snapshot, ..gap })
        };
        self.gaps(old).into_iter().find_map(with_batches)
    }

    /// Ends the running pass if all the files that are in use are clean.
    pub fn end_erasure_pass(&mut self) {
        let Some((pass, old)) = self.erasure.pass.as_ref().zip(self.before_goal()) else { return };
        if pass.goal <= self.cursor
            && self.unvetted().next().is_none()
            && self.loose(old).next().is_none()
            && pass.uncommitted.is_disjoint(&self.unclaimed)
        {
            self.become_clean(pass.goal);
        }
    }

    /// The batches that the running pass may take rows from.
    fn before_goal(&self) -> Option<Span> {
        self.erasure.pass.as_ref().map(|pass| Span::through(Snapshot(pass.goal.0 - 1)))
    }

    fn unvetted(&self) -> impl Iterator<Item = &Arc<Segment>> {
        let pass = self.erasure.pass.iter().zip(self.before_goal());
        pass.flat_map(|(pass, old)| {
            self.segments(old).filter(|segment| !pass.vetted.contains(&segment.span().through))
        })
    }
}
