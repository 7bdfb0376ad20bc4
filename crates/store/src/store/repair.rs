//! What a store lacks or has found wrong, and what it gives to the peers that lack something.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_model::{
    Attempt, Digest, Entry, KeyFingerprint, Owners, Result, Shard, Snapshot, Span,
};

use super::Store;
use crate::{
    alignment::SegmentSpans,
    batch::Wanted,
    batch_copy::BatchCopy,
    blobs::Blobs,
    erasure_progress::Erasure,
    recovery::derived_folders,
    remains::Hole,
    resolver::rivals,
    shard::LocalShard,
    shard_state::{Readmission, ShardState},
    shipping::{CopyTest, Incoming, Offer, SegmentId},
};

/// A holder gives no larger chunk, whatever it is asked for.
const LARGEST_CHUNK_BYTES: u64 = 16 << 20;

impl Store {
    /// The committed batches of which there is no good copy here, oldest first.
    pub fn lacking(&self, shard: Shard, after: Option<Wanted>, limit: usize) -> Vec<Wanted> {
        let after = after.map(|wanted| wanted.position());
        self.inspect(shard, |held| held.lacking(after).take(limit).collect()).unwrap_or_default()
    }

    /// How many of a shard's files cannot be read in full, or have missed an erasure, and are kept.
    pub fn files_quarantined(&self, shard: Shard) -> u64 {
        self.inspect(shard, |shard_state| shard_state.files_quarantined() as u64)
            .unwrap_or_default()
    }

    /// A file or folder of a shard that has not opened since the start, if there is any.
    pub fn unopened(&self, shard: Shard) -> Option<String> {
        self.inspect(shard, |it| it.quarantine.unopened().next().cloned())?
    }

    /// A folder with what was worked out from a shard's rows, which holds up an erasure because it cannot
    /// be listed.
    pub async fn unlistable(&self, shard: Shard) -> Option<String> {
        (self.erased(shard) < self.erasure(shard).erasing).then_some(())?;
        let find = |local: &Arc<LocalShard>| {
            derived_folders(&local.folder.path)
                .find(|it| local.folder.context.host.list(it).is_err())
        };
        self.local(shard).ok()?.io(find).await
    }

    /// Whether an operator has ordered old files of a shard to count again, which the ledger has yet to hear.
    pub fn awaits_readmission(&self, shard: Shard) -> bool {
        let readmission = self.inspect(shard, |it| it.quarantine.readmission);
        matches!(readmission, Some(Readmission::Ordered | Readmission::Intended))
    }

    /// Says whether it intends to carry that order out now.
    pub fn intend_readmission(&self, shard: Shard, is_intended: bool) {
        if let Ok(folder) = self.folder(shard)
            && let readmission @ (Readmission::Ordered | Readmission::Intended) =
                &mut folder.shard_state.lock().quarantine.readmission
        {
            *readmission = if is_intended { Readmission::Intended } else { Readmission::Ordered };
        }
    }

    /// Whether it intends to, or is doing so.
    pub fn is_readmitting(&self, shard: Shard) -> bool {
        self.inspect(shard, |it| it.quarantine.readmission) >= Some(Readmission::Intended)
    }

    /// The snapshots whose batches that order would take from old files.
    pub fn spans_to_readmit(&self, shard: Shard) -> Vec<Span> {
        self.inspect(shard, ShardState::spans_to_readmit).unwrap_or_default()
    }

    /// [`Erasure::digest_of`], also for a batch that has been readmitted.
    pub fn digest_of(&self, shard: Shard, erasure: Erasure, batch: &Wanted) -> Digest {
        self.inspect(shard, |it| it.digest_of(erasure, batch)).unwrap_or(batch.digest)
    }

    /// Says that the ledger has heard of that order, so that it is carried out. The `retracted` batches come
    /// back without their rows.
    pub fn readmit(&self, shard: Shard, retracted: BTreeSet<Attempt>) {
        if let Ok(folder) = self.folder(shard) {
            *folder.old_keys.lock() = Default::default();
            let quarantine = &mut folder.shard_state.lock().quarantine;
            (quarantine.readmission, quarantine.retracted) = (Readmission::Recorded, retracted);
        }
    }

    /// The series keys that must be claimed for a shard before that, each with the newest time of its rows.
    pub fn unclaimed_old_keys(&self, shard: Shard) -> Vec<(KeyFingerprint, i64)> {
        self.folder(shard).map(|it| it.old_keys.lock().unclaimed()).unwrap_or_default()
    }

    /// Takes in the owners that some of those have after their claim.
    pub fn note_old_keys_claimed(
        &self,
        shard: Shard,
        claimed: impl Iterator<Item = ((KeyFingerprint, i64), Owners)>,
    ) {
        if let Ok(folder) = self.folder(shard) {
            let mut known = folder.old_keys.lock();
            claimed.for_each(|(key, owners)| known.note_claimed(key, owners));
        }
    }

    /// Those copies that pass a test, and that no known entry names.
    pub async fn unlisted(
        &self,
        shard: Shard,
        is_wanted: impl Fn(Attempt, Digest) -> bool + Send + 'static,
    ) -> Vec<(Attempt, Digest, BatchCopy)> {
        let Ok(local) = self.local(shard) else { return Vec::new() };
        let mut copies = {
            let shard_state = local.folder.shard_state.lock();
            let mut copies = shard_state.copies().clone();
            copies.retain(|&name, _| shard_state.is_unclaimed(name));
            copies
        };
        copies.retain(|name, _| is_wanted(name.0, Digest(name.1)));
        let read = move |local: &Arc<LocalShard>| {
            let read = copies.iter().filter_map(|(&name, place)| {
                Some((name.0, Digest(name.1), local.wal.read_copy(name, place)?))
            });
            read.collect()
        };
        local.io(read).await
    }

    /// The batches of a span that have a row which counts, and whose key and version an uncommitted copy
    /// has too. It fails unless the shard is [resolved](Self::resolved) that far.
    pub async fn rivals(
        &self,
        shard: Shard,
        (attempt, digest): (Attempt, Digest),
        span: Span,
    ) -> Result<Vec<Entry>> {
        self.local(shard)?.io(move |local| rivals(local, (attempt, digest.0), span)).await
    }

    /// How many copies have been found damaged before their commit, since the store was opened.
    pub fn uncommitted_copies_lost(&self) -> u64 {
        self.context.uncommitted_copies_lost.load(std::sync::atomic::Ordering::SeqCst)
    }

    /// Returns once a read has found damage, if none has since the last call. For one waiter.
    pub async fn damage_found(&self) {
        self.context.damage_found.notified().await;
    }

    /// Whether answers from a shard may have been wrong, which the ledger has yet to hear. The
    /// number is for [`Self::note_corrected`].
    pub fn uncorrected(&self, shard: Shard) -> Option<u64> {
        self.folder(shard).ok()?.summaries.unreported_discards()
    }

    /// Says that the ledger has heard of so many findings.
    pub fn note_corrected(&self, shard: Shard, findings: u64) {
        if let Ok(folder) = self.folder(shard) {
            folder.summaries.note_reported(findings);
        }
    }

    /// The copies of the first of these batches and, within the budget, of the next ones. A copy is
    /// given even if its commit is not known here yet.
    pub async fn read(
        &self,
        shard: Shard,
        wanted: Vec<Wanted>,
        budget_bytes: usize,
    ) -> Vec<Option<BatchCopy>> {
        let Ok(local) = self.local(shard) else { return vec![None; wanted.len()] };
        local.io(move |local| local.fetch(&wanted, budget_bytes)).await
    }

    /// The holes that have been found in a shard's segments since the last call.
    pub fn take_holes(&self, shard: Shard) -> Vec<Hole> {
        self.local(shard).map(|local| Hole::take_all(&local)).unwrap_or_default()
    }

    /// The lacking batches of which the log has a damaged copy.
    pub fn lacking_with_remains(&self, shard: Shard) -> Vec<Wanted> {
        let find = self.inspect(shard, |shard_state| {
            let failed = shard_state.quarantine.logs.values().flat_map(|log| &log.failed);
            let names = BTreeSet::from_iter(failed.map(|(name, _)| *name));
            let lacking = shard_state.lacking(None).take_while(|_| !names.is_empty());
            lacking.filter(|batch| names.contains(&shard_state.copy_name(batch))).collect()
        });
        find.unwrap_or_default()
    }

    /// The bytes of a batch's damaged copy in the log, unchecked.
    pub async fn remains(&self, shard: Shard, batch: Wanted) -> Option<BatchCopy> {
        let folder = self.folder(shard).ok()?;
        let place = {
            let shard_state = folder.shard_state.lock();
            let name = shard_state.copy_name(&batch);
            let mut failed = shard_state.quarantine.logs.values().flat_map(|log| &log.failed);
            failed.find(|(own, _)| *own == name)?.1.clone()
        };
        folder.context.host.io(move || place.remains()).await
    }

    /// The segments of a shard that overlap a span and have no known damage, oldest first.
    pub fn offers(&self, shard: Shard, span: Span) -> Vec<Offer> {
        let offers = |shard_state: &ShardState| {
            let sound = shard_state.segments(span).filter(|segment| shard_state.is_sound(segment));
            sound.map(|segment| Offer::of(segment)).collect()
        };
        self.inspect(shard, offers).unwrap_or_default()
    }

    /// Takes in where another holder has cut its segments, and says where this one has.
    pub fn exchange_spans(&self, theirs: &SegmentSpans) -> Vec<Span> {
        self.folder(theirs.shard).map(|folder| theirs.answer(&folder)).unwrap_or_default()
    }

    /// Some bytes of a segment's file, unchecked. It is `None` if they cannot be read, as when the
    /// segment has been compacted away or has expired.
    pub async fn read_chunk(
        &self,
        shard: Shard,
        id: SegmentId,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let folder = self.folder(shard).ok()?;
        let segment = folder.shard_state.lock().segment_at(id.span.through).cloned();
        let segment = segment.filter(|segment| Offer::of(segment).id == id)?;
        let length = range.end.checked_sub(range.start).filter(|&it| it <= LARGEST_CHUNK_BYTES)?;
        (range.end <= id.size_bytes).then_some(())?;
        let host = folder.context.host.clone();
        let read = move || host.open(&segment.path)?.read_at(range.start, length as usize);
        folder.context.host.io(read).await.ok()
    }

    /// Whether a file is the cheaper way to what a shard lacks of its span. It is not as long as some
    /// entries of that span are unknown here, since the file could not be checked against them.
    pub fn is_worth_shipping(&self, shard: Shard, offer: &Offer) -> bool {
        let span = offer.id.span;
        let decide = |shard_state: &ShardState| {
            shard_state.knows(span) && offer.is_worth_shipping(shard_state.lacking_in(span) as u64)
        };
        self.inspect(shard, decide).unwrap_or_default()
    }

    /// Begins to receive a file, or goes on with one that was interrupted, even in an earlier
    /// incarnation. Its holder must [suit](Self::suits) the `erasure`, which this shard had when it
    /// asked.
    pub async fn receive(&self, shard: Shard, id: SegmentId, erasure: Erasure) -> Result<Incoming> {
        Incoming::open(self.local(shard)?, id, erasure).await
    }

    /// Takes a segment of another store of this node by a hard link, so that it needs no space. It does nothing unless
    /// the file could be [received](Self::receive) as it is, and all its batches pass a test.
    pub async fn link(
        &self,
        shard: Shard,
        (source, id): (&Store, SegmentId),
        erasure: Erasure,
        passes: CopyTest,
    ) -> Result<()> {
        let folder = source.folder(shard)?;
        let segment = folder.shard_state.lock().segment_at(id.span.through).cloned();
        let Some(segment) = segment.filter(|it| Offer::of(it).id == id) else { return Ok(()) };
        let file = (folder.context.host.clone(), segment.path.clone());
        Incoming::link(self.local(shard)?, file, id, erasure, passes).await
    }

    /// How many committed batches a shard knows that it has no good copy of.
    pub fn lacking_count(&self, shard: Shard) -> usize {
        self.inspect(shard, ShardState::lacking_count).unwrap_or_default()
    }

    /// Whether a shard is being filled from nothing: it lacks its very first batch. Its summaries may
    /// still be replaced by those of another replica, since nobody reads them until it has a batch.
    pub fn is_unfilled(&self, shard: Shard) -> bool {
        let is_unfilled = |shard_state: &ShardState| {
            shard_state.lacking_count() > 0
                && shard_state.changed(shard_state.followed()) == Snapshot::EMPTY
        };
        self.inspect(shard, is_unfilled).unwrap_or_default()
    }

    /// The files in which others keep what they have worked out from a shard's rows.
    pub fn summaries(&self, shard: Shard) -> Result<Blobs> {
        Ok(self.local_reader(shard)?.summaries())
    }
}
