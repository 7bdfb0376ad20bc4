//! Keeps replicas alike after old files have been readmitted.
//!
//! A readmitted batch has rows again that an erasure had taken. A copy from after that erasure lacks them, and is just
//! as clean and as true to its digest, so it would count if its folder were put back. Therefore the ledger records the
//! snapshots of the readmitted batches, and their copies are *salted* with the snapshot of that record: the name of one
//! in the log, and a second fingerprint of a segment in the [mark](crate::mark). Any other copy is quarantined. That
//! ends with the first erasure of a later removal, which no older folder has had.

use std::collections::{BTreeMap, BTreeSet};

use tallyfold_model::{Digest, Loss, Snapshot, Span};

use super::{Readmission, ShardState};
use crate::{batch::Wanted, erasure_progress::Erasure, segment::SegmentMetadata};

#[derive(Default)]
pub struct Readmissions {
    /// The spans of each, by the snapshot that has recorded it.
    recorded: BTreeMap<Snapshot, Vec<Span>>,
    /// What the mark listed at the start, before the ledger was heard.
    pub vouched: BTreeSet<u64>,
}

impl Readmissions {
    /// Those that have taken batches of a span, and came after a folder's last erasure.
    pub fn within(&self, span: Span, clean: Snapshot) -> impl Iterator<Item = Snapshot> {
        let meets = move |spans: &[Span]| {
            let next = spans.get(spans.partition_point(|it| it.through <= span.after));
            next.is_some_and(|it| it.overlaps(span))
        };
        self.recorded.iter().filter(move |(at, spans)| clean < **at && meets(spans)).map(|it| *it.0)
    }
}

impl ShardState {
    /// See [`crate::Store::digest_of`].
    pub fn digest_of(&self, erasure: Erasure, batch: &Wanted) -> Digest {
        let last = self.readmissions.within(Span::only(batch.snapshot), erasure.clean).last();
        // An erasure of an earlier removal may still follow, so the name needs both salts. This one is spread over
        // all its bits, so that no two pairs of nearby snapshots give the same name.
        let salt = last.map_or(0, |it| it.0.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        Digest((u128::from_le_bytes(erasure.digest_of(batch).0) ^ u128::from(salt)).to_le_bytes())
    }

    /// What the mark must list of a segment besides its own fingerprint.
    pub fn salted_fingerprints(&self, segment: &SegmentMetadata) -> Vec<u64> {
        let salts = self.readmissions.within(segment.span, self.erasure().clean);
        salts.map(|salt| segment.fingerprint() ^ salt.0).collect()
    }

    /// Quarantines the copies that are older than a readmission of their batches.
    pub(super) fn learn_readmission(&mut self, loss: &Loss) {
        let Loss::Correction { snapshot, readmitted, .. } = loss else { return };
        if readmitted.is_empty() || self.readmissions.recorded.contains_key(snapshot) {
            return;
        }
        self.rename_copies(readmitted, |state| {
            state.readmissions.recorded.insert(*snapshot, readmitted.clone());
        });
        // The replica that readmits is the one that the others follow.
        if self.quarantine.readmission >= Readmission::Intended {
            return;
        }
        for segment in Vec::from_iter(self.segments.values().cloned()) {
            let mut salts = self.readmissions.within(segment.span(), self.erasure().clean);
            let salted = segment.metadata.fingerprint() ^ snapshot.0;
            let is_outdated =
                salts.any(|it| it == *snapshot) && !self.readmissions.vouched.contains(&salted);
            drop(salts);
            if is_outdated {
                self.quarantine_segment(&segment);
            }
        }
    }

    /// See [`crate::Store::spans_to_readmit`].
    pub fn spans_to_readmit(&self) -> Vec<Span> {
        let old = Span::through(self.erasure().clean.previous());
        let files = Vec::from_iter(self.quarantine.segments.values().map(|it| it.span));
        let stale = BTreeSet::from_iter(self.stale_copies().map(|(name, _)| name.0));
        let (mut spans, mut may_extend) = (Vec::<Span>::new(), false);
        for (batch, copy) in self.loose(Span { through: old.through.min(self.cursor), ..old }) {
            let Wanted { snapshot, attempt, .. } = batch.id;
            let is_taken = copy.is_none()
                && (stale.contains(&attempt) || files.iter().any(|it| it.contains(snapshot)));
            if is_taken {
                let is_next = |last: &&mut Span| {
                    let between = Span { after: last.through, through: snapshot };
                    between.is_empty() || may_extend && self.segments(between).next().is_none()
                };
                match spans.last_mut().filter(is_next) {
                    Some(last) => last.through = snapshot,
                    None => spans.push(Span::only(snapshot)),
                }
            }
            may_extend = is_taken;
        }
        // A shard with a long backlog has yet to be told of the later batches.
        let mut unlisted = files;
        unlisted.sort();
        for file in unlisted {
            let after = spans.last().map_or(self.cursor, |last| last.through.max(self.cursor));
            let span =
                Span { after: after.max(file.after), through: file.through.min(old.through) };
            spans.extend((!span.is_empty()).then_some(span));
        }
        spans
    }
}
