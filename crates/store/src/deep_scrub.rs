//! Gives out the batches of each segment once in an incarnation, so that their rows can be hashed,
//! and those in the log that may be trimmed.
//!
//! A store [verifies](crate::verification) what it can by itself. But only other replicas can
//! contradict a batch that an erasure had trimmed before it came here, or that format 3 has
//! trimmed. A shard that may have one of the latter has a *first deep scrub* before it answers or
//! compacts.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_model::{Attempt, Entry, Result, Shard, Snapshot, Span};

use crate::{
    Store, Unpacker, Wanted,
    attestations::FirstDeepScrub,
    batch::Batch,
    folder::Folder,
    log::Place,
    segment::Segment,
    shard_state::{ShardState, is_given_up},
    source::Source,
};

/// The log's copies are given out in pages of about this size.
const PAGE_BYTES: usize = 4 << 20;

type Copies = Vec<(Wanted, Bytes)>;

/// The batches of one segment or of the log, a few at a time.
#[derive(Clone)]
pub struct DeepScrub {
    folder: Arc<Folder>,
    subject: Subject,
    clean: Snapshot,
    /// The next unit of the segment, or copy of the log.
    next: usize,
}

#[derive(Clone)]
enum Subject {
    Segment(Arc<Segment>),
    Log(Arc<[(Batch, Place)]>),
}

impl Store {
    /// Promises that the caller will carry out the [first deep scrubs](Self::first_deep_scrubs).
    pub fn await_first_deep_scrubs(&self) {
        self.around.awaits_first_deep_scrubs.store(true, Relaxed);
    }

    /// The deep scrubs that a shard's readers wait for, if they are due. They are given just once.
    pub fn first_deep_scrubs(&self, shard: Shard) -> Option<Vec<DeepScrub>> {
        let folder = self.folder(shard).ok()?;
        let mut shard_state = folder.shard_state.lock();
        (shard_state.attestations.first_deep_scrub == FirstDeepScrub::Due).then_some(())?;
        shard_state.attestations.first_deep_scrub = FirstDeepScrub::Running;
        Some(
            shard_state
                .unconfirmed()
                .map(|subject| DeepScrub::new(&folder, &shard_state, subject))
                .collect(),
        )
    }

    /// Lets those readers go on.
    pub fn end_first_deep_scrubs(&self, shard: Shard) {
        if let Ok(folder) = self.folder(shard) {
            folder.shard_state.lock().attestations.first_deep_scrub = FirstDeepScrub::Needless;
            folder.advanced.notify_waiters();
            folder.may_need_maintenance.notify_one();
        }
    }

    /// Whether they are still waiting.
    pub fn is_in_first_deep_scrub(&self, shard: Shard) -> bool {
        self.inspect(shard, |shard_state| shard_state.attestations.awaits_first_deep_scrub())
            .unwrap_or_default()
    }

    /// How many rows there are here of each of some batches, for another holder's deep scrub.
    pub async fn count_rows(&self, shard: Shard, wanted: Vec<Wanted>) -> Vec<Option<usize>> {
        let Ok(folder) = self.folder(shard) else { return vec![None; wanted.len()] };
        self.around.host.io(move || folder.count_rows(&wanted)).await
    }

    /// Begins the deep scrub of a segment that has not had one, or of the log, if there is any.
    pub fn next_deep_scrub(&self, shard: Shard) -> Option<DeepScrub> {
        let folder = self.folder(shard).ok()?;
        let mut shard_state = folder.shard_state.lock();
        // Until the ledger has been heard, it is not known which batches may have been trimmed.
        (shard_state.is_fed && !shard_state.attestations.awaits_first_deep_scrub()).then_some(())?;
        if !std::mem::replace(&mut shard_state.attestations.is_log_deep_scrubbed, true)
            && let Some(log) = shard_state.old_part_of_log()
        {
            return Some(DeepScrub::new(&folder, &shard_state, log));
        }
        // A damaged segment is soon replaced, but its dispute must not end for want of a deep
        // scrub.
        let has_dispute = shard_state.attestations.disputes() > 0;
        let is_due = |it: &&Arc<Segment>| {
            (shard_state.is_sound(it) || has_dispute) && !it.is_deep_scrubbed.swap(true, Relaxed)
        };
        let segment = shard_state.segments(Span::through(Snapshot(u64::MAX))).find(is_due)?;
        Some(DeepScrub::new(&folder, &shard_state, Subject::Segment(segment.clone())))
    }
}

impl ShardState {
    /// Is called when the ledger is first heard, and so it is known what may have been trimmed.
    pub(crate) fn plan_first_deep_scrub(&mut self) {
        if self.unconfirmed().next().is_some() {
            self.attestations.first_deep_scrub = FirstDeepScrub::Due;
        }
    }

    /// The files whose trimmed batches may have no hash of their own.
    fn unconfirmed(&self) -> impl Iterator<Item = Subject> {
        let segments = self.segments(self.maybe_trimmed());
        let segments = segments.filter(|it| it.metadata.seal.is_none());
        segments.cloned().map(Subject::Segment).chain(self.old_part_of_log())
    }

    fn old_part_of_log(&self) -> Option<Subject> {
        let loose = self.loose(self.maybe_trimmed());
        let held = loose.filter_map(|(batch, place)| Some((batch.clone(), place?.clone())));
        Some(Arc::from_iter(held)).filter(|held: &Arc<[_]>| !held.is_empty()).map(Subject::Log)
    }

    pub(crate) fn maybe_trimmed(&self) -> Span {
        Span::through(self.erasure().erasing.previous())
    }
}

impl DeepScrub {
    fn new(folder: &Arc<Folder>, shard_state: &ShardState, subject: Subject) -> Self {
        Self { folder: folder.clone(), subject, clean: shard_state.erasure().clean, next: 0 }
    }

    /// How far its copies are [clean](crate::Erasure::clean). The shard may have got further since.
    pub fn clean(&self) -> Snapshot {
        self.clean
    }

    /// Those of a segment's batches that have no seq, since format 3 has listed them.
    pub async fn without_seqs(&self) -> Result<BTreeSet<(Snapshot, Attempt)>> {
        let Self { folder, subject: Subject::Segment(segment), .. } = self.clone() else {
            return Ok(BTreeSet::new());
        };
        let read = move || {
            let source = Source::open(&folder, &segment)?;
            let old = source.contents()?.listing.batches.iter().filter(|batch| !batch.has_seq());
            Ok(old.map(|batch| batch.id.position()).collect())
        };
        self.folder.around.host.io(read).await
    }

    /// How many rows a segment lists of each batch that has been through an erasure, and still counts.
    /// The log has only what repairs have brought, so it gives them only during a dispute.
    pub async fn row_counts(&self) -> Result<Vec<(Wanted, usize)>> {
        let Self { folder, subject, clean, .. } = self.clone();
        let segment = match subject {
            Subject::Segment(segment) if segment.span().after < clean => segment,
            Subject::Log(held) if folder.shard_state.lock().attestations.disputes() > 0 => {
                let wanted = Vec::from_iter(held.iter().map(|(batch, _)| batch.id));
                let count = move || {
                    let counts = wanted.iter().zip(folder.count_rows(&wanted));
                    Ok(counts.filter_map(|(&batch, rows)| Some((batch, rows?))).collect())
                };
                return self.folder.around.host.io(count).await;
            }
            _ => return Ok(Vec::new()),
        };
        let read = move || {
            let source = Source::open(&folder, &segment)?;
            let batches = source.contents()?.listing.batches.iter();
            let shard_state = folder.shard_state.lock();
            let counting = batches.filter(|batch| {
                !shard_state.watermark().is_above(batch.times)
                    && !is_given_up(shard_state.losses(), batch)
            });
            Ok(counting.map(|batch| (batch.id, batch.rows as usize)).collect())
        };
        self.folder.around.host.io(read).await
    }

    /// Has the segment written anew with the seqs of these entries, so that a lost manifest can be
    /// made again from its listing.
    pub fn learn_seqs<'a>(&self, entries: impl Iterator<Item = &'a Entry>) {
        if let Subject::Segment(segment) = &self.subject {
            let seqs = entries.map(|it| ((it.snapshot, it.attempt), (it.batch.seq, it.rows)));
            segment.learnt_seqs.lock().extend(seqs);
        }
    }

    /// The next copies. It is `None` after the last. Damage to a segment is reported, and fails it.
    pub async fn next_copies(&mut self) -> Result<Option<Vec<(Wanted, Bytes)>>> {
        let Self { folder, subject, next, .. } = self.clone();
        let read = move || match subject {
            Subject::Segment(segment) => {
                folder.deep_scrubbed_unit(&segment, next).map(|copies| Some((1, copies?)))
            }
            Subject::Log(held) => folder.deep_scrubbed_page(&held[next..]),
        };
        let Some((step, copies)) = self.folder.around.host.io(read).await? else { return Ok(None) };
        self.next += step;
        Ok(Some(copies))
    }

    /// Makes its subject due for another deep scrub.
    pub fn repeat(self) {
        match self.subject {
            Subject::Segment(segment) => segment.is_deep_scrubbed.store(false, Relaxed),
            Subject::Log(_) => {
                self.folder.shard_state.lock().attestations.is_log_deep_scrubbed = false
            }
        }
    }

    /// Makes some of its batches lacking, as if they were damaged.
    pub async fn mark_corrupt(&self, wrong: Vec<Wanted>) -> Result<()> {
        let Self { folder, subject, .. } = self.clone();
        let mark_corrupt = move || match subject {
            Subject::Segment(segment) => {
                let source = Source::open(&folder, &segment)?;
                let batches = source.contents()?.listing.batches.iter();
                let wrong = batches.filter(|batch| wrong.contains(&batch.id)).cloned().collect();
                folder.mark_corrupt(&segment, wrong)
            }
            Subject::Log(held) => {
                for (batch, place) in held.iter().filter(|it| wrong.contains(&it.0.id)) {
                    place.note_right(false);
                    // A rewrite of the log may have moved it, or be about to.
                    let mut shard_state = folder.shard_state.lock();
                    shard_state.attestations.is_log_deep_scrubbed = false;
                    let moved =
                        shard_state.copies().get(&shard_state.copy_name(&batch.id)).cloned();
                    drop(shard_state);
                    if let Some(place) = moved {
                        place.note_right(false);
                        // A corrupt copy fails this read, which quarantines it.
                        let _ = folder.read_committed(batch, &place);
                    }
                }
                folder.discard_summaries()
            }
        };
        self.folder.around.host.io(mark_corrupt).await
    }
}

impl Folder {
    fn count_rows(self: &Arc<Self>, wanted: &[Wanted]) -> Vec<Option<usize>> {
        // Neighbours in one segment share the reading of its index.
        let mut last: Option<Arc<Source>> = None;
        let count = |id: &Wanted| {
            let shard_state = self.shard_state.lock();
            let name = shard_state.copy_name(id);
            let place = shard_state.copies().get(&name).cloned();
            let segment = shard_state.segment_at(id.snapshot).cloned();
            let segment = segment.filter(|_| !shard_state.is_lacking(id));
            drop(shard_state);
            if let Some(place) = place {
                return Reader::new(&self.read_copy(name, &place)?.bytes).row_count().ok();
            }
            let segment = segment?;
            if last.as_ref().is_none_or(|it| !Arc::ptr_eq(&it.segment, &segment)) {
                last = Source::open(self, &segment).ok();
            }
            let batches = &last.as_ref()?.contents().ok()?.listing.batches;
            let at = batches.binary_search_by_key(&id.position(), |it| it.id.position()).ok()?;
            Some(batches[at].rows as usize)
        };
        wanted.iter().map(count).collect()
    }

    fn deep_scrubbed_unit(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        unit: usize,
    ) -> Result<Option<Copies>> {
        let source = Source::open(self, segment)?;
        // A segment without hashes is written anew, so that later incarnations need not decode it.
        let lacks_hashes = self.verifies_rows() && segment.metadata.seal.is_none();
        let must_rewrite = lacks_hashes || !segment.learnt_seqs.lock().is_empty();
        if unit == source.units()?.len() && must_rewrite {
            let mut shard_state = self.shard_state.lock();
            // A first deep scrub has not learnt the seqs, which would cost a second rewrite.
            if !shard_state.attestations.awaits_first_deep_scrub() {
                shard_state.mark_damaged(segment, []);
                self.may_need_maintenance.notify_one();
            }
        }
        match Unpacker::new(self, segment, &[])?.all_in(unit)? {
            None if unit < source.units()?.len() => Err(self.damaged()),
            copies => Ok(copies),
        }
    }

    /// How many of the copies make the next page, and those of them that can be read. During a dispute
    /// it fails unless all can, since that must not end for want of a deep scrub.
    fn deep_scrubbed_page(&self, rest: &[(Batch, Place)]) -> Result<Option<(usize, Copies)>> {
        let mut bytes = 0;
        let fits = |(_, place): &&(Batch, Place)| {
            let before = bytes;
            bytes += place.length as usize;
            before < PAGE_BYTES
        };
        let page = &rest[..rest.iter().take_while(fits).count()];
        // No query need wait for a copy that has a hash.
        let skips_hashed = self.shard_state.lock().attestations.awaits_first_deep_scrub();
        let read = |(batch, place): &(Batch, Place)| {
            Some((batch.id, place.read().filter(|it| !skips_hashed || it.hash.is_none())?.bytes))
        };
        let copies = Vec::from_iter(page.iter().filter_map(read));
        let has_dispute = self.shard_state.lock().attestations.disputes() > 0;
        if has_dispute && !skips_hashed && copies.len() < page.len() {
            return Err(self.damaged());
        }
        Ok((!page.is_empty()).then_some((page.len(), copies)))
    }
}
