//! The account of one shard: which entries are known, and where each batch lies. It does no I/O.
//!
//! ```text
//! snapshots  0 ──────────────────────────────────────────────────────────▶
//!            [ segment ][ segment ] loose [ segment ] loose loose │ cursor
//! ```
//!
//! Every entry up to the *cursor* is known: it is in a segment, or *loose*. A loose batch has a copy
//! in the log or is *lacking*. A batch that is found damaged in its segment becomes loose as well,
//! so it is fetched and served like any other until the segment has been written anew. If a whole
//! segment cannot be read, it is in [`quarantine`], and the cursor goes back to where it began.

mod alignment;
mod audit;
mod erasure;
mod expiry;
mod losses;
pub mod policy;
mod quarantine;
mod readmissions;
mod removals;
mod shipping;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use tallyfold_model::{Attempt, KeySet, LostBatches, Snapshot, Span, Watermarks};

use self::{
    alignment::Alignment, audit::Audit, quarantine::QuarantinedFiles, readmissions::Readmissions,
    removals::KnownRemovals,
};
pub use self::{
    audit::Audited,
    erasure::{ErasureState, Step},
    losses::is_given_up,
    quarantine::Readmission,
    removals::{Rivals, StepRemovals},
};
use crate::{
    batch::{Batch, CopyName, Listed, Listing, Position, Wanted, positions},
    log::Place,
    pin::PinnedWatermarks,
    segment_handle::Segment,
};

/// An idle shard notes its cursor this seldom. A restart re-reads at most so much of the ledger.
const IDLE_SNAPSHOTS: u64 = 4096;
/// About what such a note takes.
const IDLE_NOTE_BYTES: u64 = 32;

/// How one shard stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The snapshot through which it knows every entry.
    pub cursor: Snapshot,
    /// The snapshot through which it also holds every batch.
    pub followed: Snapshot,
    /// The committed batches through `cursor`, held or not. For a moment after an expiry, some
    /// expired ones may be among them.
    pub batches: u64,
    /// How many segment files it has.
    pub segments: u64,
    /// The committed batches that it has no good copy of.
    pub lacking: u64,
    /// The copies that no entry names, or none yet.
    pub uncommitted: u64,
    /// About how much its files take.
    pub disk_bytes: u64,
}

#[derive(Default)]
pub struct ShardState {
    /// By the end of their spans, which never overlap.
    segments: BTreeMap<Snapshot, Arc<Segment>>,
    /// The segments that should be written anew.
    rewrite_candidates: BTreeSet<Snapshot>,
    loose: BTreeMap<Position, Batch>,
    /// The copy that each loose batch needs.
    claims: BTreeMap<CopyName, Snapshot>,
    lacking: BTreeSet<Position>,
    copies: BTreeMap<CopyName, Place>,
    /// The copies that no loose batch needs.
    unclaimed: BTreeSet<CopyName>,
    cursor: Snapshot,
    /// Batches below them have expired, and are in none of the fields above.
    watermarks: Watermarks,
    /// Batches that have been given up are not loose, and no segment has them unless it is doubtful.
    losses: Vec<Arc<LostBatches>>,
    /// See [`tallyfold_model::Generation::last_loss`]. It may be that of a correction.
    last_loss: Option<Snapshot>,
    /// The segments that may have such batches.
    doubtful: BTreeSet<Snapshot>,
    pub removals: KnownRemovals,
    pub erasure: ErasureState,
    pub readmissions: Readmissions,
    pub alignment: Alignment,
    pub audit: Audit,
    pub pinned: PinnedWatermarks,
    /// Whether the ledger has been heard in this incarnation. Until then, expired batches may be
    /// back.
    pub is_fed: bool,
    /// The snapshot through which the entries have been handed to the disk.
    pub recorded: Snapshot,
    /// Bytes of the log that a rewrite would free.
    pub dead_bytes: u64,
    /// How often it was found that the log must be rewritten, however little that frees, and how many
    /// of those times the disk reflects.
    pub rewrites_ordered: u64,
    pub rewrites_done: u64,
    pub quarantine: QuarantinedFiles,
    /// Files that must go before another segment is written.
    pub trash: Vec<String>,
}

impl ShardState {
    pub fn cursor(&self) -> Snapshot {
        self.cursor
    }

    pub fn followed(&self) -> Snapshot {
        let before = |(snapshot, _): &Position| Snapshot(snapshot.0.saturating_sub(1));
        let held = self.lacking.first().map_or(self.cursor, before);
        let Audited { compared, has_skipped, .. } = self.audit.findings;
        let held = held.min(self.listed()).min(self.removals.complete_through());
        if has_skipped { held.min(compared) } else { held }
    }

    /// How many batches are committed through a snapshot that is not past the cursor, apart from
    /// those of the segments that are returned, whose lists must be read for it.
    pub fn count(&self, through: Snapshot) -> (u64, Vec<Arc<Segment>>) {
        let span = Span::through(through);
        // Nearly all loose batches count, so it is the others that are counted.
        let later = Span { after: through, through: Snapshot(u64::MAX) };
        let within = self
            .segments(span)
            .map(|it| Span { through: through.min(it.span().through), ..it.span() });
        let others = within.chain([later]).map(|it| self.loose.range(positions(it)).count());
        let mut count = (self.loose.len() - others.sum::<usize>()) as u64;
        let mut uncounted = Vec::new();
        for segment in self.segments(span) {
            match segment.known_count(through, &self.watermarks) {
                Some(batches) => count = count.saturating_add(batches),
                None => uncounted.push(segment.clone()),
            }
        }
        (count, uncounted)
    }

    /// A snapshot after which no batch is committed until `through`, which is not past the cursor.
    /// It is that of the last commit, unless `through` lies within a segment or that batch has expired.
    pub fn changed(&self, through: Snapshot) -> Snapshot {
        let span = Span::through(through);
        let loose = self.loose.range(positions(span)).next_back().map(|(position, _)| position.0);
        let last = self.segments.values().rfind(|segment| segment.span().after < through);
        loose
            .max(last.map(|segment| segment.metadata.last_snapshot.min(through)))
            .unwrap_or_default()
    }

    /// The last stretch after a snapshot of which every entry is known, back to where it has enough batches.
    pub fn last_stretch(&self, after: Snapshot, enough: usize) -> Span {
        let last = self.segments.values().next_back().map(|segment| segment.span());
        if let Some(ahead) = last.filter(|last| last.through > self.cursor) {
            return Span { after: ahead.after.max(after), ..ahead };
        }
        let mut batches = 0;
        let first = self.segments.values().rev().find(|segment| {
            batches = segment.metadata.batches.saturating_add(batches);
            batches >= enough as u64
        });
        Span {
            after: first.map_or(after, |first| first.span().after.max(after)),
            through: self.cursor,
        }
    }

    pub fn status(&self) -> Status {
        let sizes = self.segments.values().map(|segment| segment.metadata.size_bytes);
        let flushed_bytes = sizes.fold(0, u64::saturating_add);
        let (counted, uncounted) = self.count(self.cursor);
        let uncounted = uncounted.iter().map(|segment| segment.metadata.batches);
        Status {
            cursor: self.cursor,
            followed: self.followed(),
            batches: uncounted.fold(counted, u64::saturating_add),
            segments: self.segments.len() as u64,
            lacking: self.lacking.len() as u64,
            uncommitted: self.unclaimed.len() as u64,
            disk_bytes: flushed_bytes.saturating_add(self.live_bytes() + self.dead_bytes),
        }
    }

    pub fn newest_time(&self) -> Option<i64> {
        let flushed = self.segments.values().map(|segment| segment.metadata.zone_map.times);
        flushed
            .chain(self.loose.values().map(|batch| batch.times))
            .flatten()
            .map(|it| it.last)
            .max()
    }

    pub fn live_bytes(&self) -> u64 {
        self.copies.values().map(|place| u64::from(place.length)).sum()
    }

    pub fn lacking(&self, after: Option<Position>) -> impl Iterator<Item = Wanted> {
        let lacking = self.lacking.range((after.map_or(Unbounded, Excluded), Unbounded));
        lacking.map(|position| self.loose[position].id)
    }

    pub fn copies(&self) -> &BTreeMap<CopyName, Place> {
        &self.copies
    }

    /// The segments that overlap a span.
    pub fn segments(&self, span: Span) -> impl Iterator<Item = &Arc<Segment>> {
        let later = self.segments.range((Excluded(span.after), Unbounded)).map(|(_, s)| s);
        later.take_while(move |segment| segment.span().after < span.through)
    }

    pub fn segment_at(&self, snapshot: Snapshot) -> Option<&Arc<Segment>> {
        let next = self.segments.range(snapshot..).next().map(|(_, segment)| segment);
        next.filter(|segment| segment.span().contains(snapshot))
    }

    /// The loose batches of a span, each with its copy if it has one.
    pub fn loose(&self, span: Span) -> impl Iterator<Item = (&Batch, Option<&Place>)> {
        let batches = self.loose.range(positions(span)).map(|(_, batch)| batch);
        batches.map(|batch| (batch, self.copies.get(&self.copy_name(&batch.id))))
    }

    /// The same, without a look at those that a list rules out.
    pub fn loose_among(
        &self,
        span: Span,
        listed: Option<&Listed>,
    ) -> Vec<(&Batch, Option<&Place>)> {
        let Some(listed) = listed else { return self.loose(span).collect() };
        let before = self.loose(Span { through: span.through.min(listed.span.after), ..span });
        let after = self.loose(Span { after: span.after.max(listed.span.through), ..span });
        let within = listed.within(span).filter_map(|position| self.loose.get(&position));
        let within = within.map(|batch| (batch, self.copies.get(&self.copy_name(&batch.id))));
        before.chain(within).chain(after).collect()
    }

    /// Those of them that have a copy.
    pub fn logged(&self, span: Span) -> Vec<(Batch, Place)> {
        self.loose(span)
            .filter_map(|(batch, place)| Some((batch.clone(), place?.clone())))
            .collect()
    }

    /// The parts of a span that no segment covers.
    fn gaps(&self, span: Span) -> Vec<Span> {
        let (mut gaps, mut after) = (Vec::new(), span.after);
        for segment in self.segments(span) {
            gaps.push(Span { after, through: segment.span().after });
            after = segment.span().through;
        }
        gaps.push(Span { after, ..span });
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    /// Takes in entries. The cursor moves only if they leave no gap behind it.
    pub fn learn(&mut self, Listing { span, batches }: Listing) {
        for batch in batches {
            if self.segment_at(batch.id.snapshot).is_none() {
                self.loosen(batch);
            }
        }
        if span.after <= self.cursor {
            self.cursor = self.cursor.max(span.through);
        }
        self.pass_segments();
    }

    fn pass_segments(&mut self) {
        while let Some(next) = self.segment_at(Snapshot(self.cursor.0.saturating_add(1)))
            && next.span().through > self.cursor
        {
            self.cursor = next.span().through;
        }
    }

    fn loosen(&mut self, mut batch: Batch) {
        if batch.has_expired(&self.watermarks) || is_given_up(&self.losses, &batch) {
            return;
        }
        // Its next copy may have more rows than its segment had, or fewer.
        if *batch.keys != KeySet::Any {
            batch.keys = Arc::new(KeySet::Any);
        }
        batch.rows = batch.saved_rows;
        let name = self.copy_name(&batch.id);
        if !self.copies.contains_key(&name) {
            self.lacking.insert(batch.id.position());
        }
        self.unclaimed.remove(&name);
        self.claims.insert(name, batch.id.snapshot);
        self.loose.insert(batch.id.position(), batch);
    }

    pub fn has_news(&self) -> bool {
        let span = Span { after: self.recorded, through: self.cursor };
        self.loose(span).next().is_some() || self.cursor.0 - self.recorded.0 >= IDLE_SNAPSHOTS
    }

    /// The entries that the disk has not been given. A listing never spans a segment, since it would
    /// vouch for entries that are lost with that segment.
    pub fn take_news(&mut self) -> Vec<Listing> {
        if !self.has_news() {
            return Vec::new();
        }
        let gaps = self.gaps(Span { after: self.recorded, through: self.cursor });
        self.recorded = self.cursor;
        let batches = |span| self.loose(span).map(|(batch, _)| batch.clone()).collect();
        let news: Vec<_> =
            gaps.iter().map(|&span| Listing { span, batches: batches(span) }).collect();
        let idle = news.iter().filter(|listing| listing.batches.is_empty()).count();
        self.dead_bytes += idle as u64 * IDLE_NOTE_BYTES;
        news
    }

    pub fn add_copy(&mut self, name: CopyName, place: Place) {
        self.drop_copy(name);
        self.copies.insert(name, place);
        match self.claims.get(&name) {
            Some(&snapshot) => self.lacking.remove(&(snapshot, name.0)),
            None => self.unclaimed.insert(name),
        };
    }

    /// Whether it has this copy, and no entry names it.
    pub fn is_unclaimed(&self, name: CopyName) -> bool {
        self.unclaimed.contains(&name)
    }

    pub fn drop_copy(&mut self, name: CopyName) {
        let Some(place) = self.copies.remove(&name) else { return };
        self.unclaimed.remove(&name);
        self.dead_bytes += u64::from(place.length);
        self.lacking.extend(self.claims.get(&name).map(|&snapshot| (snapshot, name.0)));
    }

    /// Drops the copies that can never be committed, and says whether there were any. An attempt
    /// that was fenced by `as_of` may have been committed just before, so all entries up to then
    /// must be known. A copy of a lacking batch stays even if it does not count, as it may be the last.
    pub fn collect(
        &mut self,
        as_of: Snapshot,
        is_fenced: impl Fn(Attempt) -> bool,
        has_audits: bool,
    ) -> bool {
        if self.cursor < as_of {
            return false;
        }
        self.end_waits(as_of, &is_fenced);
        let is_garbage = |name: &&CopyName| is_fenced(name.0) && self.awaited(name.0).is_none();
        let mut fenced = Vec::from_iter(self.unclaimed.iter().filter(is_garbage).copied());
        if has_audits {
            let uncommitted = self.audit.uncommitted(as_of, fenced.iter().map(|name| name.0));
            fenced.retain(|name| uncommitted.contains(&name.0));
        }
        fenced.iter().for_each(|&name| self.drop_copy(name));
        // Garbage may have erased rows, as when it is the late retry of a batch that has lost some.
        if !fenced.is_empty() && self.erasure.marked > Snapshot::EMPTY {
            self.order_rewrite();
        }
        !fenced.is_empty()
    }

    /// Puts a sound segment in place of all that is in its span: loose batches, and other segments.
    pub fn install_segment(&mut self, segment: Segment) {
        let flushed = self.loose.extract_if(positions(segment.span()), |_, _| true);
        for batch in flushed.map(|(_, batch)| batch.id).collect::<Vec<_>>() {
            self.forget(batch);
        }
        for old in self.segments(segment.span()).cloned().collect::<Vec<_>>() {
            self.remove_segment(&old);
            self.trash.extend((old.path != segment.path).then(|| old.path.clone()));
        }
        self.quarantine.segments.remove(&segment.path);
        self.doubt_if_touched(&segment);
        self.alignment.note_unannounced(segment.span().after);
        self.segments.insert(segment.span().through, Arc::new(segment));
        self.pass_segments();
        // The watermark may have risen while it was being written.
        self.drop_expired_segments();
    }

    fn remove_segment(&mut self, segment: &Segment) {
        let end = segment.span().through;
        self.segments.remove(&end);
        self.rewrite_candidates.remove(&end);
        self.doubtful.remove(&end);
        self.erasure.forget_segment(end);
    }

    /// Strikes out all that goes with a batch that is no longer loose.
    fn forget(&mut self, batch: Wanted) {
        let name = self.copy_name(&batch);
        self.claims.remove(&name);
        self.lacking.remove(&batch.position());
        self.drop_copy(name);
    }

    /// Whether a segment that was read a while ago has not been replaced since.
    pub fn is_current(&self, segment: &Arc<Segment>) -> bool {
        self.segments.get(&segment.span().through).is_some_and(|ours| Arc::ptr_eq(ours, segment))
    }

    /// Whether a segment is still in use, and no damage to it is known.
    pub fn is_sound(&self, segment: &Arc<Segment>) -> bool {
        self.is_current(segment) && !self.rewrite_candidates.contains(&segment.span().through)
    }

    /// Notes that a segment is damaged, and in which batches if any.
    pub fn mark_damaged(
        &mut self,
        segment: &Arc<Segment>,
        damaged: impl IntoIterator<Item = Batch>,
    ) {
        if self.is_current(segment) {
            self.rewrite_candidates.insert(segment.span().through);
            damaged.into_iter().for_each(|batch| self.loosen(batch));
        }
    }
}
