//! Gives out the batches of each segment once in a life, so that their rows can be hashed.
//!
//! A store [proves](crate::proof) what it can by itself. But only other replicas can contradict a batch
//! that an erasure had trimmed before it came here.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use tallyfold_model::{Result, Shard, Snapshot, Span};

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
    /// The copies of the next unit. It is `None` after the last, or at damage, which is reported.
    pub async fn next_copies(&mut self) -> Option<Vec<(Wanted, Bytes)>> {
        let (folder, segment, unit) = (self.folder.clone(), self.segment.clone(), self.next_unit);
        self.next_unit += 1;
        let read = move || {
            let source = Source::open(&folder, &segment)?;
            let units = source.units()?;
            // A segment without hashes is written anew, so that later lives need not decode it.
            if unit == units.len()
                && folder.proves_rows()
                && units.iter().any(|it| it.unit.hash.is_none())
            {
                folder.holdings.lock().wear(&segment, []);
                folder.may_need_upkeep.notify_one();
            }
            Unpacker::new(&folder, &segment, &[])?.all_in(unit)
        };
        self.folder.around.host.io(read).await.ok()?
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
