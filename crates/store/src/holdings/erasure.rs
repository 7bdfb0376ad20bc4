//! The account of an erasure: which files may still have removed rows. [`crate::erasure`] does the I/O.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{Snapshot, Span};

use super::Holdings;
use crate::{Erasure, Wanted, batch::CopyName, segment::Segment};

#[derive(Default)]
pub struct ErasureState {
    /// See [`Erasure::clean`].
    clean: Snapshot,
    /// The same of all the shard's rows on the disk, in use or not. A file's name records it.
    pub marked: Snapshot,
    /// The same of its summaries.
    pub summaries: Snapshot,
    pass: Option<Pass>,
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
}

impl ErasureState {
    pub fn restore(&mut self, marked: Snapshot) {
        self.clean = marked;
        self.marked = marked;
    }

    pub fn on_disk(&self) -> Snapshot {
        self.marked.min(self.summaries)
    }

    pub(super) fn forget_segment(&mut self, end: Snapshot) {
        if let Some(pass) = &mut self.pass {
            pass.vetted.remove(&end);
        }
    }
}

impl Holdings {
    pub fn erasure(&self) -> Erasure {
        Erasure { clean: self.erasure.clean, erasing: self.removals.erasing() }
    }

    /// The name under which the log must have a committed batch.
    pub fn copy_name(&self, batch: &Wanted) -> CopyName {
        (batch.attempt, self.erasure().digest_of(batch).0)
    }

    /// See [`crate::Store::suits`]. Until it has heard from the ledger, a shard does not know how
    /// much it had erased before it stopped.
    pub fn suits(&self, asker: Erasure) -> bool {
        let own = self.erasure();
        asker.erasing == Snapshot::EMPTY
            || self.is_fed && asker.clean <= own.clean && own.erasing <= asker.erasing
    }

    pub fn is_erasing(&self) -> bool {
        self.erasure.marked < self.removals.erasing()
    }

    /// Deals with a folder that has missed an erasure which the ledger has forgotten, and says whether
    /// this is one. It is new, or from an old disk. Its removed rows cannot be told from the others
    /// any more, so all that is old enough is fetched again, unless there is nobody to fetch it from.
    pub(super) fn catch_up_with_erasures(&mut self, has_peers: bool) -> bool {
        let erased = self.removals.state().erased;
        if erased <= self.erasure.clean {
            return false;
        }
        let old = Span::through(Snapshot(erased.0 - 1));
        let segments = Vec::from_iter(self.segments(old).cloned());
        let loose = Vec::from_iter(self.loose(old).map(|(batch, _)| batch.clone()));
        if has_peers {
            segments.iter().for_each(|segment| self.lose(segment));
            loose.iter().for_each(|batch| self.forget(batch.id));
        } else if !loose.is_empty() {
            return true;
        }
        self.erasure.clean = erased;
        self.erasure.pass = None;
        loose.into_iter().for_each(|batch| self.loosen(batch));
        true
    }

    /// The next segment that must be searched for removed rows. It begins a pass if one is due.
    pub fn next_unvetted(&mut self) -> Option<Arc<Segment>> {
        let goal = self.removals.erasing();
        let is_known = goal <= self.cursor.min(self.removals.complete_through());
        if self.erasure.pass.is_none() && self.erasure.clean < goal && is_known {
            let uncommitted = self.unclaimed.clone();
            self.erasure.pass = Some(Pass { goal, vetted: BTreeSet::new(), uncommitted });
        }
        self.unvetted().find(|segment| self.is_sound(segment)).cloned()
    }

    /// The snapshot through which the running pass erases.
    pub fn erasure_goal(&self) -> Snapshot {
        self.erasure.pass.as_ref().map_or(self.erasure.clean, |pass| pass.goal)
    }

    /// A segment with removed rows is written anew, and then searched again.
    pub fn note_vetted(&mut self, segment: &Arc<Segment>, is_clean: bool) {
        if !is_clean {
            self.wear(segment, []);
        } else if self.is_current(segment)
            && let Some(pass) = &mut self.erasure.pass
        {
            pass.vetted.insert(segment.span().through);
        }
    }

    /// The first batches that the running pass waits for to leave the log.
    pub(super) fn unflushed_for_erasure(&self) -> Option<Span> {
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
            self.erasure.clean = pass.goal;
            self.erasure.pass = None;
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
