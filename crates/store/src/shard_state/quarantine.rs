//! The account of the files that are *quarantined*: they do not serve, and may not be deleted.
//!
//! A read that fails says little about a file, and what befalls one replica may befall them all. So
//! a file that is in doubt stays where it is, until it can be read again or its batches are held
//! elsewhere on this disk. Nothing records this, since each start finds the same doubts anew.
//! [`crate::quarantine`] does the I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_model::{Attempt, Result, Snapshot, Span};

use super::{ShardState, positions};
use crate::{
    batch::{Batch, CopyName, Wanted},
    batch_copy::{BatchCopy, TrimmedDigest},
    log::Place,
    removed::Locations,
    segment_handle::Segment,
};

/// A file of the log may have copies that are committed later, so it is not given up at once even if
/// nothing is lacking. This many tries take at least ten minutes.
const MOST_REFUSALS: u32 = 300;

/// By their paths.
#[derive(Default)]
pub struct QuarantinedFiles {
    pub segments: BTreeMap<String, QuarantinedSegment>,
    pub logs: BTreeMap<String, QuarantinedLog>,
    /// The shard's former folders that this incarnation has yet to list.
    pub folders: BTreeSet<String>,
    /// The shard has been read back through this snapshot, so a deletion that keeps failing does not
    /// have it read at every try.
    pub verified: Snapshot,
    pub readmission: Readmission,
    /// The retracted batches whose erasure the files have missed, once that order is recorded.
    pub retracted: BTreeSet<Attempt>,
}

/// How far an operator's order has come that files which have missed an erasure shall count again.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readmission {
    #[default]
    Unordered,
    Ordered,
    /// Other holders that have such an order are told to wait.
    Intended,
    /// The ledger has it, so that answers will say that they may be wrong.
    Recorded,
}

#[derive(Clone, Copy)]
pub struct QuarantinedSegment {
    pub span: Span,
    /// Its fingerprint, if it is known to be as clean as the folder.
    pub clean_fingerprint: Option<u64>,
    /// Whether there was no such file at the last try. It may come back, as a folder may.
    pub is_gone: bool,
    /// Whether its index was found to be wrong, so that only its rows are of use.
    pub has_wrong_index: bool,
}

/// A file of the log with records that could not be read. Its other copies go on serving.
#[derive(Clone, Default)]
pub struct QuarantinedLog {
    /// The copies that have failed a read, or their checksums.
    pub failed: Vec<(CopyName, Place)>,
    /// Whether the disk has yet to give some of its bytes for the first time in this incarnation.
    pub is_partly_unread: bool,
    /// It begins anew whenever one of its copies fails.
    pub wait: Wait,
    /// The attempts of its failed copies that may yet be committed.
    pub undecided: BTreeSet<Attempt>,
    /// Whether this incarnation has yet to open it. Such a file may have any batch.
    pub is_unopened: bool,
    /// The copies that it has given late. An erasure may have ended without waiting for their fate.
    pub late: BTreeSet<CopyName>,
    /// The attempts of its failed copies that are fenced, each with a snapshot by which it was.
    fenced: BTreeMap<Attempt, Snapshot>,
}

/// What must happen, in this order, before a file goes whose bytes the disk refuses to give.
#[derive(Clone, Copy, Default)]
pub struct Wait {
    refusals: u32,
    /// Whether the ledger has been heard after [`MOST_REFUSALS`].
    is_heard: bool,
    /// Whether all its entries have been known since. Until then, a commit may have been missed.
    pub is_over: bool,
}

impl Wait {
    pub fn count_refusal(&mut self) {
        self.refusals += 1;
    }
}

impl QuarantinedFiles {
    /// Notes that the ledger has sent entries, or said that there are none.
    pub fn hear_ledger(&mut self) {
        for QuarantinedLog { wait, .. } in self.logs.values_mut() {
            wait.is_heard = wait.refusals >= MOST_REFUSALS;
        }
    }

    pub fn files(&self) -> usize {
        self.segments.len() + self.logs.len() + self.folders.len()
    }

    /// The files and folders of which nothing is known, so that they may have any batch.
    pub fn unopened(&self) -> impl Iterator<Item = &String> {
        let logs = self.logs.iter().filter(|(_, log)| log.is_unopened);
        logs.map(|(path, _)| path).chain(&self.folders)
    }

    /// Takes in a segment of which nothing is known but its span.
    pub fn add(&mut self, path: String, span: Span) {
        self.segments.insert(
            path,
            QuarantinedSegment {
                span,
                clean_fingerprint: None,
                is_gone: false,
                has_wrong_index: false,
            },
        );
    }
}

impl ShardState {
    /// Takes a segment out of use. Its entries go with it, so the cursor goes back.
    pub fn quarantine_segment(&mut self, segment: &Arc<Segment>) {
        if self.is_current(segment) {
            self.remove_segment(segment);
            let span = segment.span();
            let clean_fingerprint = Some(segment.metadata.fingerprint());
            self.quarantine.segments.insert(
                segment.path.clone(),
                QuarantinedSegment {
                    span,
                    clean_fingerprint,
                    is_gone: false,
                    has_wrong_index: false,
                },
            );
            self.cursor = self.cursor.min(span.after);
            self.recorded = self.recorded.min(self.cursor);
            self.audit.rewind(self.cursor);
        }
    }

    /// The same for a segment with a wrong index, which must not come back although it can be read.
    pub fn quarantine_for_good(&mut self, segment: &Arc<Segment>) {
        if self.is_current(segment) {
            self.quarantine_segment(segment);
            self.quarantine
                .segments
                .entry(segment.path.clone())
                .and_modify(|it| it.has_wrong_index = true);
        }
    }

    /// Takes a copy out of use, and keeps its file.
    pub fn quarantine_copy(&mut self, name: CopyName, place: &Place) {
        if self.copies.get(&name) == Some(place) {
            let undecided = self.is_unclaimed(name).then_some(name.0);
            self.drop_copy(name);
            let log = self.quarantine.logs.entry(place.file.path.clone()).or_default();
            log.failed.push((name, place.clone()));
            log.wait = Wait::default();
            log.undecided.extend(undecided);
        }
    }

    /// Ends the waits for files whose failed copies are all decided, if the last page ended at `newest`.
    pub(super) fn end_waits(&mut self, newest: Snapshot, is_fenced: impl Fn(Attempt) -> bool) {
        for QuarantinedLog { wait, undecided, failed, fenced, .. } in
            self.quarantine.logs.values_mut()
        {
            for attempt in failed.iter().map(|(name, _)| name.0).filter(|&it| is_fenced(it)) {
                fenced.entry(attempt).or_insert(newest);
            }
            undecided.retain(|&attempt| !is_fenced(attempt));
            wait.is_over |= wait.is_heard && self.cursor == newest && undecided.is_empty();
        }
    }

    /// Whether a failed copy of a log would have been [collected](Self::collect), had it been readable.
    pub fn is_garbage(&self, path: &str, name: CopyName) -> bool {
        let fenced = self.quarantine.logs.get(path).and_then(|log| log.fenced.get(&name.0));
        fenced.is_some_and(|&as_of| as_of <= self.cursor)
            && !self.claims.contains_key(&name)
            && self.awaited(name.0).is_none()
    }

    /// Whether every batch of a span that still counts is held.
    pub fn holds(&self, span: Span) -> bool {
        span.through <= self.cursor && self.lacking_in(span) == 0
    }

    /// Whether no batch is known to be missing, after the ledger has been heard.
    pub fn is_whole(&self) -> bool {
        self.is_fed && self.lacking.is_empty() && self.quarantine.segments.is_empty()
    }

    /// The segments with damaged batches for which no other copy has been found.
    pub fn unmended(&self) -> Vec<Arc<Segment>> {
        let rewrite_candidates = self.rewrite_candidates.iter().map(|end| &self.segments[end]);
        rewrite_candidates.filter(|segment| self.lacking_in(segment.span()) > 0).cloned().collect()
    }

    /// Lets a damaged segment serve its lacking batches again, but for those that are still
    /// `damaged`.
    pub fn take_back(&mut self, segment: &Arc<Segment>, damaged: &[Batch]) {
        if !self.is_current(segment) {
            return;
        }
        let damaged = BTreeSet::from_iter(damaged.iter().map(|batch| batch.id.position()));
        let lacking = self.lacking.range(positions(segment.span()));
        for position in Vec::from_iter(lacking.filter(|it| !damaged.contains(it)).copied()) {
            let batch = self.loose.remove(&position).expect("a lacking batch is loose");
            self.forget(batch.id);
        }
    }

    /// The name that the copy of an attempt must have, if its batch is lacking.
    pub fn awaited(&self, attempt: Attempt) -> Option<CopyName> {
        let mut claims = self.claims.range((attempt, [0; 16])..=(attempt, [u8::MAX; 16]));
        let (&name, &snapshot) = claims.next()?;
        self.lacking.contains(&(snapshot, attempt)).then_some(name)
    }

    /// Whether a span lacks one of the [retracted](QuarantinedFiles::retracted) batches.
    pub fn lacks_retracted_in(&self, span: Span) -> bool {
        self.lacking.range(positions(span)).any(|(_, it)| self.quarantine.retracted.contains(it))
    }

    /// The batch that claims a copy with this name, if any does.
    pub fn claimant(&self, name: CopyName) -> Option<Wanted> {
        Some(self.loose.get(&(*self.claims.get(&name)?, name.0))?.id)
    }

    /// What an erasure leaves of a retracted batch.
    pub fn emptied_copy(&self, batch: Wanted) -> Result<BatchCopy> {
        let removed = self.removed_from(Span::default(), Span::default(), Locations::Ignored);
        let trimmed = Some(TrimmedDigest::of_emptied(batch.digest));
        Ok(BatchCopy { bytes: removed.empty_copy()?, trimmed })
    }

    /// The copies of lacking batches that do not count, since they have missed an erasure.
    pub fn stale_copies(&self) -> impl Iterator<Item = (CopyName, &Place)> {
        let stale = self.unclaimed.iter().filter(|name| self.awaited(name.0).is_some());
        stale.map(|name| (*name, &self.copies[name]))
    }

    /// See [`crate::Store::files_quarantined`].
    pub fn files_quarantined(&self) -> usize {
        let gone = self.quarantine.segments.values().filter(|segment| segment.is_gone).count();
        let stale = BTreeSet::from_iter(self.stale_copies().map(|(_, place)| &place.file.path));
        self.quarantine.files() - gone + self.unmended().len() + stale.len()
    }

    /// Whether there is anything for [`crate::quarantine`] to do.
    pub fn has_doubts(&self) -> bool {
        self.quarantine.files() > 0
            || !self.unmended().is_empty()
            || self.stale_copies().next().is_some()
    }
}
