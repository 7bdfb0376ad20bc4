//! Gives out the batches of each segment once in a life, so that their rows can be hashed, and those in
//! the log that may be trimmed.
//!
//! A store [proves](crate::proof) what it can by itself. But only other replicas can contradict a batch
//! that an erasure had trimmed before it came here, or that format 3 has trimmed. A shard that may have
//! one of the latter has a *first audit* before it answers or compacts.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tallyfold_codec::Reader;
use tallyfold_model::{Attempt, Entry, Result, Shard, Snapshot, Span};

use crate::{
    Store, Unpacker, Wanted,
    batch::Batch,
    folder::Folder,
    holdings::{Holdings, is_given_up},
    log::Place,
    segment::Segment,
    source::Source,
    witnesses::FirstAudit,
};

/// The log's copies are given out in pages of about this size.
const PAGE_BYTES: usize = 4 << 20;

type Copies = Vec<(Wanted, Bytes)>;

/// The batches of one segment or of the log, a few at a time.
#[derive(Clone)]
pub struct Audit {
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
    /// Promises that the caller will carry out the [first audits](Self::first_audits).
    pub fn await_first_audits(&self) {
        self.around.awaits_first_audits.store(true, Relaxed);
    }

    /// The audits that a shard's readers wait for, if they are due. They are given just once.
    pub fn first_audits(&self, shard: Shard) -> Option<Vec<Audit>> {
        let folder = self.folder(shard).ok()?;
        let mut holdings = folder.holdings.lock();
        (holdings.witnesses.first_audit == FirstAudit::Due).then_some(())?;
        holdings.witnesses.first_audit = FirstAudit::Running;
        Some(
            holdings.unconfirmed().map(|subject| Audit::new(&folder, &holdings, subject)).collect(),
        )
    }

    /// Lets those readers go on.
    pub fn end_first_audits(&self, shard: Shard) {
        if let Ok(folder) = self.folder(shard) {
            folder.holdings.lock().witnesses.first_audit = FirstAudit::Needless;
            folder.advanced.notify_waiters();
            folder.may_need_upkeep.notify_one();
        }
    }

    /// Whether they are still waiting.
    pub fn is_in_first_audit(&self, shard: Shard) -> bool {
        self.inspect(shard, |holdings| holdings.witnesses.awaits_first_audit()).unwrap_or_default()
    }

    /// How many rows there are here of each of some batches, for another holder's audit.
    pub async fn count_rows(&self, shard: Shard, wanted: Vec<Wanted>) -> Vec<Option<usize>> {
        let Ok(folder) = self.folder(shard) else { return vec![None; wanted.len()] };
        self.around.host.io(move || folder.count_rows(&wanted)).await
    }

    /// Begins the audit of a segment that has not had one, or of the log, if there is any.
    pub fn next_audit(&self, shard: Shard) -> Option<Audit> {
        let folder = self.folder(shard).ok()?;
        let mut holdings = folder.holdings.lock();
        // Until the ledger has been heard, it is not known which batches may have been trimmed.
        (holdings.is_fed && !holdings.witnesses.awaits_first_audit()).then_some(())?;
        if !std::mem::replace(&mut holdings.witnesses.is_log_audited, true)
            && let Some(log) = holdings.old_part_of_log()
        {
            return Some(Audit::new(&folder, &holdings, log));
        }
        // A worn segment is soon replaced, but its dispute must not end for want of an audit.
        let has_dispute = holdings.witnesses.disputes() > 0;
        let is_due = |it: &&Arc<Segment>| {
            (holdings.is_sound(it) || has_dispute) && !it.is_audited.swap(true, Relaxed)
        };
        let segment = holdings.segments(Span::through(Snapshot(u64::MAX))).find(is_due)?;
        Some(Audit::new(&folder, &holdings, Subject::Segment(segment.clone())))
    }
}

impl Holdings {
    /// Is called when the ledger is first heard, and so it is known what may have been trimmed.
    pub(crate) fn plan_first_audit(&mut self) {
        if self.unconfirmed().next().is_some() {
            self.witnesses.first_audit = FirstAudit::Due;
        }
    }

    /// The files whose trimmed batches may have no hash of their own.
    fn unconfirmed(&self) -> impl Iterator<Item = Subject> {
        let segments = self.segments(self.maybe_trimmed());
        let segments = segments.filter(|it| it.outline.seal.is_none());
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

impl Audit {
    fn new(folder: &Arc<Folder>, holdings: &Holdings, subject: Subject) -> Self {
        Self { folder: folder.clone(), subject, clean: holdings.erasure().clean, next: 0 }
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
            Subject::Log(held) if folder.holdings.lock().witnesses.disputes() > 0 => {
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
            let holdings = folder.holdings.lock();
            let counting = batches.filter(|batch| {
                !holdings.floor().is_above(batch.times) && !is_given_up(holdings.losses(), batch)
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
                folder.audited_unit(&segment, next).map(|copies| Some((1, copies?)))
            }
            Subject::Log(held) => folder.audited_page(&held[next..]),
        };
        let Some((step, copies)) = self.folder.around.host.io(read).await? else { return Ok(None) };
        self.next += step;
        Ok(Some(copies))
    }

    /// Makes its subject due for another audit.
    pub fn repeat(self) {
        match self.subject {
            Subject::Segment(segment) => segment.is_audited.store(false, Relaxed),
            Subject::Log(_) => self.folder.holdings.lock().witnesses.is_log_audited = false,
        }
    }

    /// Makes some of its batches lacking, as if they were damaged.
    pub async fn refute(&self, wrong: Vec<Wanted>) -> Result<()> {
        let Self { folder, subject, .. } = self.clone();
        let refute = move || match subject {
            Subject::Segment(segment) => {
                let source = Source::open(&folder, &segment)?;
                let batches = source.contents()?.listing.batches.iter();
                let wrong = batches.filter(|batch| wrong.contains(&batch.id)).cloned().collect();
                folder.refute(&segment, wrong)
            }
            Subject::Log(held) => {
                for (batch, place) in held.iter().filter(|it| wrong.contains(&it.0.id)) {
                    place.note_right(false);
                    // A rewrite of the log may have moved it, or be about to.
                    let mut holdings = folder.holdings.lock();
                    holdings.witnesses.is_log_audited = false;
                    let moved = holdings.copies().get(&holdings.copy_name(&batch.id)).cloned();
                    drop(holdings);
                    if let Some(place) = moved {
                        place.note_right(false);
                        // A refuted copy fails this read, which sets it aside.
                        let _ = folder.read_committed(batch, &place);
                    }
                }
                folder.discard_summaries()
            }
        };
        self.folder.around.host.io(refute).await
    }
}

impl Folder {
    fn count_rows(self: &Arc<Self>, wanted: &[Wanted]) -> Vec<Option<usize>> {
        // Neighbours in one segment share the reading of its index.
        let mut last: Option<Arc<Source>> = None;
        let count = |id: &Wanted| {
            let holdings = self.holdings.lock();
            let name = holdings.copy_name(id);
            let place = holdings.copies().get(&name).cloned();
            let segment = holdings.segment_at(id.snapshot).cloned();
            let segment = segment.filter(|_| !holdings.is_lacking(id));
            drop(holdings);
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

    fn audited_unit(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        unit: usize,
    ) -> Result<Option<Copies>> {
        let source = Source::open(self, segment)?;
        // A segment without hashes is written anew, so that later lives need not decode it.
        let lacks_hashes = self.proves_rows() && segment.outline.seal.is_none();
        let must_rewrite = lacks_hashes || !segment.learnt_seqs.lock().is_empty();
        if unit == source.units()?.len() && must_rewrite {
            let mut holdings = self.holdings.lock();
            // A first audit has not learnt the seqs, which would cost a second rewrite.
            if !holdings.witnesses.awaits_first_audit() {
                holdings.wear(segment, []);
                self.may_need_upkeep.notify_one();
            }
        }
        match Unpacker::new(self, segment, &[])?.all_in(unit)? {
            None if unit < source.units()?.len() => Err(self.damaged()),
            copies => Ok(copies),
        }
    }

    /// How many of the copies make the next page, and those of them that can be read. During a dispute
    /// it fails unless all can, since that must not end for want of an audit.
    fn audited_page(&self, rest: &[(Batch, Place)]) -> Result<Option<(usize, Copies)>> {
        let mut bytes = 0;
        let fits = |(_, place): &&(Batch, Place)| {
            let before = bytes;
            bytes += place.length as usize;
            before < PAGE_BYTES
        };
        let page = &rest[..rest.iter().take_while(fits).count()];
        // No query need wait for a copy that has a hash.
        let skips_hashed = self.holdings.lock().witnesses.awaits_first_audit();
        let read = |(batch, place): &(Batch, Place)| {
            Some((batch.id, place.read().filter(|it| !skips_hashed || it.hash.is_none())?.bytes))
        };
        let copies = Vec::from_iter(page.iter().filter_map(read));
        let has_dispute = self.holdings.lock().witnesses.disputes() > 0;
        if has_dispute && !skips_hashed && copies.len() < page.len() {
            return Err(self.damaged());
        }
        Ok((!page.is_empty()).then_some((page.len(), copies)))
    }
}
