//! Gives out the batches of each segment once in a life, so that their rows can be hashed.
//!
//! A store [proves](crate::proof) what it can by itself. But only other replicas can contradict a batch
//! that an erasure had trimmed before it came here.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tallyfold_model::{Attempt, Entry, Result, Shard, Snapshot, Span};

use crate::{Store, Unpacker, Wanted, folder::Folder, segment::Segment, source::Source};

/// The batches of one segment, a unit at a time.
pub struct Audit {
    folder: Arc<Folder>,
    segment: Arc<Segment>,
    next_unit: usize,
}

impl Store {
    /// Begins the audit of a segment that has not had one, if there is any.
    pub fn next_audit(&self, shard: Shard) -> Option<Audit> {
        let folder = self.folder(shard).ok()?;
        let holdings = folder.holdings.lock();
        let is_due =
            |it: &&Arc<Segment>| holdings.is_sound(it) && !it.is_audited.swap(true, Relaxed);
        // Until the ledger has been heard, it is not known which batches may have been trimmed.
        let all = Span::through(Snapshot(u64::MAX));
        let segment = holdings.is_fed.then(|| holdings.segments(all).find(is_due))??.clone();
        drop(holdings);
        Some(Audit { folder, segment, next_unit: 0 })
    }
}

impl Audit {
    /// Those of its batches that have no seq, since format 3 has listed them.
    pub async fn without_seqs(&self) -> Result<BTreeSet<(Snapshot, Attempt)>> {
        let (folder, segment) = (self.folder.clone(), self.segment.clone());
        let read = move || {
            let source = Source::open(&folder, &segment)?;
            let old = source.contents()?.listing.batches.iter().filter(|batch| !batch.has_seq());
            Ok(old.map(|batch| batch.id.position()).collect())
        };
        self.folder.around.host.io(read).await
    }

    /// Has the segment written anew with the seqs of these entries, so that a lost manifest can be
    /// made again from its listing.
    pub fn learn_seqs<'a>(&self, entries: impl Iterator<Item = &'a Entry>) {
        let seqs = entries.map(|it| ((it.snapshot, it.attempt), (it.batch.seq, it.rows)));
        self.segment.learnt_seqs.lock().extend(seqs);
    }

    /// The copies of the next unit. It is `None` after the last, or at damage, which is reported.
    pub async fn next_copies(&mut self) -> Option<Vec<(Wanted, Bytes)>> {
        let (folder, segment, unit) = (self.folder.clone(), self.segment.clone(), self.next_unit);
        self.next_unit += 1;
        let read = move || {
            let source = Source::open(&folder, &segment)?;
            let units = source.units()?;
            // A segment without hashes is written anew, so that later lives need not decode it.
            let lacks_hashes = folder.proves_rows() && segment.outline.seal.is_none();
            if unit == units.len() && (lacks_hashes || !segment.learnt_seqs.lock().is_empty()) {
                folder.holdings.lock().wear(&segment, []);
                folder.may_need_upkeep.notify_one();
            }
            Unpacker::new(&folder, &segment, &[])?.all_in(unit)
        };
        self.folder.around.host.io(read).await.ok()?
    }

    /// Makes the segment due for another audit.
    pub fn repeat(self) {
        self.segment.is_audited.store(false, Relaxed);
    }

    /// Makes some of the segment's batches lacking, as if they were damaged.
    pub async fn refute(&self, wrong: Vec<Wanted>) -> Result<()> {
        let (folder, segment) = (self.folder.clone(), self.segment.clone());
        let refute = move || {
            let source = Source::open(&folder, &segment)?;
            let batches = source.contents()?.listing.batches.iter();
            let wrong = Vec::from_iter(batches.filter(|batch| wrong.contains(&batch.id)).cloned());
            folder.refute(&segment, wrong)
        };
        self.folder.around.host.io(refute).await
    }
}
