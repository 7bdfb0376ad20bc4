//! A shard's segments: how one comes into use, is checked, and goes.
//!
//! The order of steps is what makes a crash harmless. A segment's parity, its place in the mark and the
//! notice of any erasure are durable before it gets its name. That name is durable before the shard's
//! state forgets the copies in it, or the segments that it replaces, which then go into the trash.
//! All that is here blocks.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;
use tallyfold_host::{File, is_out_of_descriptors};
use tallyfold_model::{Attempt, Result, RetentionWatermark, Snapshot, Span, Watermarks};
use tokio::time::Instant;

use crate::{
    config::StoreConfig,
    context::StoreContext,
    folder::Folder,
    mark::Mark,
    notice::Notice,
    parity,
    segment::{SegmentMetadata, SegmentWriter},
    segment_handle::Segment,
    source::{Source, check_segment, lose},
    wal::Wal,
};

/// The name of a file ends so while it is being shipped here from another replica.
pub const INCOMING_SUFFIX: &str = ".incoming";

pub struct SegmentSet {
    folder: Arc<Folder>,
    wal: Arc<Wal>,
    notice: Arc<Notice>,
    pub mark: Mark,
    /// The span that is being flushed or compacted. Whoever names, mends or deletes a segment holds
    /// this lock meanwhile. It is not held while rows are coded.
    pub span_in_compaction: tokio::sync::Mutex<Option<Span>>,
    /// Wakes the task that [announces](crate::alignment) new segments.
    pub added: tokio::sync::Notify,
    /// The segments whose parity is missing or damaged, by the ends of their spans.
    without_parity: Mutex<BTreeSet<Snapshot>>,
}

impl SegmentSet {
    pub fn new(folder: Arc<Folder>, wal: Arc<Wal>, notice: Arc<Notice>) -> Self {
        let (span_in_compaction, added, without_parity) = Default::default();
        Self {
            mark: Mark::new(folder.clone()),
            folder,
            wal,
            notice,
            span_in_compaction,
            added,
            without_parity,
        }
    }

    /// The span that should be the next segment, and the watermark. It empties the trash first.
    pub fn choose_span(
        &self,
        to_trim: Option<Span>,
        config: &StoreConfig,
        is_quiet: bool,
    ) -> Result<Option<(Span, RetentionWatermark)>> {
        self.vet_doubtful()?;
        self.folder.shard_state.lock().end_erasure_pass();
        let (uncounted, watermarks) = {
            let mut shard_state = self.folder.shard_state.lock();
            (shard_state.mark_thin_segments(), shard_state.watermarks().clone())
        };
        self.count_in(&uncounted, Snapshot(u64::MAX), &watermarks)?;
        let chosen = {
            let mut shard_state = self.folder.shard_state.lock();
            shard_state.mark_thin_segments();
            let to_trim = to_trim.filter(|&span| shard_state.can_compact(span));
            let span = to_trim
                .or_else(|| shard_state.take_span_to_align(&self.folder.context.config))
                .or_else(|| shard_state.compaction_candidate(config, is_quiet));
            let merged =
                span.filter(|_| to_trim.is_none()).and_then(|it| shard_state.bytes_of_merge(it));
            span.map(|span| (span, shard_state.watermark(), merged))
        };
        self.empty_trash()?;
        // A merge can wait, and must not take the last space from new copies, not even for a moment.
        let fits =
            |bytes| !self.folder.context.host.free_bytes().is_ok_and(|free| free / 2 < bytes);
        Ok(chosen.filter(|it| it.2.is_none_or(fits)).map(|(span, watermark, _)| (span, watermark)))
    }

    /// The caller must hold the lock of [`Self::span_in_compaction`].
    pub fn empty_trash(&self) -> Result<()> {
        let trash = self.folder.shard_state.lock().trash.clone();
        if !trash.is_empty() {
            // What took their place may have been left by a killed process, with no durable name.
            self.folder.sync_names()?;
            for path in &trash {
                let parity =
                    parity::path_of(path).filter(|_| self.folder.context.config.keeps_parity);
                parity.iter().chain([path]).try_for_each(|it| self.folder.delete(it))?;
            }
            self.folder.sync_names()?;
            self.folder.shard_state.lock().trash.drain(..trash.len());
        }
        self.mark_erased()
    }

    /// Makes the mark catch up with the shard's state, once no file but the quarantined ones is less clean.
    fn mark_erased(&self) -> Result<()> {
        let folder = &self.folder;
        let shard_state = folder.shard_state.lock();
        let clean = shard_state.erasure().clean;
        if clean <= shard_state.erasure.marked || !shard_state.trash.is_empty() {
            return Ok(());
        }
        let fingerprints = shard_state.clean_fingerprints();
        drop(shard_state);
        self.notice.give()?;
        self.wal.tidy(true)?;
        let mut incoming = folder.files()?.into_iter().filter(|it| it.ends_with(INCOMING_SUFFIX));
        incoming.try_for_each(|path| folder.delete(&path))?;
        folder.sync_names()?;
        self.mark.write(clean, &fingerprints)
    }

    /// Does what must be durable before a new segment gets its name. It was made from rows that were
    /// `clean` so far, and is refused if the folder has since claimed to be cleaner.
    pub fn prepare_name(
        &self,
        path: &str,
        metadata: &SegmentMetadata,
        file: &dyn File,
        clean: Snapshot,
    ) -> Result<()> {
        if self.folder.shard_state.lock().erasure().clean != clean {
            return Err(self.folder.overtaken());
        }
        self.keep_open(metadata.span);
        self.notice.give()?;
        self.mark.vouch_for(metadata)?;
        self.write_parity(path, metadata, file)
    }

    /// Puts a segment to use that was written here.
    pub fn install(&self, metadata: SegmentMetadata, clean: Snapshot) {
        let segment = Segment::new(Segment::path(&self.folder.path, metadata.span), metadata);
        let is_flush = self.folder.shard_state.lock().segments(segment.span()).next().is_none();
        let StoreContext { flushed_bytes, rewritten_bytes, .. } = &*self.folder.context;
        let written_bytes = if is_flush { flushed_bytes } else { rewritten_bytes };
        written_bytes.fetch_add(segment.metadata.size_bytes, Relaxed);
        self.put_to_use(segment, clean);
    }

    /// Lets a durable segment take the place of all that is in its span, if it is as `clean` as the folder.
    pub fn put_to_use(&self, segment: Segment, clean: Snapshot) {
        self.keep_open(segment.span());
        let mut shard_state = self.folder.shard_state.lock();
        shard_state.trash.retain(|path| *path != segment.path);
        if shard_state.erasure().clean == clean {
            shard_state.install_segment(segment);
            self.added.notify_one();
        } else {
            shard_state.quarantine.add(segment.path.clone(), segment.span());
        }
        self.folder.advanced.notify_waiters();
    }

    /// Lets scans go on reading the segments of a span, whose names are about to go or pass to another.
    fn keep_open(&self, span: Span) {
        let replaced = Vec::from_iter(self.folder.shard_state.lock().segments(span).cloned());
        replaced.iter().for_each(|old| old.keep_open(&self.folder.context.host));
    }

    /// Clears up after a segment that could not be written. The failure may have come after it got
    /// its name, and a later segment must not overlap it.
    pub fn abandon(&self, span: Span) {
        let path = Segment::path(&self.folder.path, span);
        let draft = SegmentWriter::draft_path(&path);
        let stays = self.folder.delete(&draft).is_err();
        let mut shard_state = self.folder.shard_state.lock();
        shard_state.trash.extend(stays.then_some(draft));
        let is_in_use = shard_state.segment_at(span.through).is_some_and(|it| it.path == path);
        if !is_in_use && !shard_state.quarantine.segments.contains_key(&path) {
            shard_state.trash.push(path);
        }
    }

    /// How many batches of some segments are committed by a snapshot, and have not expired.
    pub fn count_in(
        &self,
        segments: &[Arc<Segment>],
        through: Snapshot,
        watermarks: &Watermarks,
    ) -> Result<u64> {
        let count = |it: &Arc<Segment>| {
            Ok(it.count(Source::open(&self.folder, it)?.contents()?, through, watermarks))
        };
        segments.iter().map(count).sum()
    }

    /// See [`crate::Store::emptied_or_trimmed_after`].
    pub fn emptied_or_trimmed_after(
        &self,
        span: Span,
        after: Snapshot,
    ) -> Result<BTreeSet<Attempt>> {
        let segments = Vec::from_iter(self.folder.shard_state.lock().segments(span).cloned());
        let mut attempts = BTreeSet::new();
        for segment in segments {
            let source = Source::open(&self.folder, &segment)?;
            let contents = source.contents()?;
            let harmed = contents.listing.batches.iter().filter(|batch| {
                let trimmed = contents.trimmed_digest(batch);
                trimmed.is_some_and(|it| batch.rows == 0 || it.last_deletion() > Some(after))
            });
            attempts.extend(harmed.map(|batch| batch.id.attempt));
        }
        Ok(attempts)
    }

    /// Reads the lists of the doubtful segments, to see whether they have batches that were given up.
    fn vet_doubtful(&self) -> Result<()> {
        let doubtful = self.folder.shard_state.lock().doubtful();
        for segment in doubtful {
            let source = Source::open(&self.folder, &segment)?;
            let batches = &source.contents()?.listing.batches;
            self.folder.shard_state.lock().vet(&segment, batches);
            self.folder.advanced.notify_waiters();
        }
        Ok(())
    }

    /// Deletes what is left of transfers that were given up, once their spans are held after all.
    pub fn delete_needless_incoming(&self) {
        let followed = self.folder.shard_state.lock().followed();
        let names = self.folder.context.host.list(&self.folder.path).unwrap_or_default();
        for name in names.iter().filter(|name| name.ends_with(INCOMING_SUFFIX)) {
            if last_snapshot(name).is_none_or(|through| through <= followed) {
                // Should this fail, the scrubber tries again.
                let _ = self.folder.delete(&format!("{}/{name}", self.folder.path));
            }
        }
    }

    /// Reads all of a segment and of its parity, and reports what is damaged. It fails only for want of
    /// descriptors.
    pub fn scrub(&self, segment: &Arc<Segment>) -> Result<()> {
        let folder = &self.folder;
        let StoreContext { host, config, .. } = &*folder.context;
        match check_segment(folder, segment) {
            Err(error) if is_out_of_descriptors(&error) => return Err(error),
            // A file that cannot be opened is no copy, whatever it holds.
            Err(_) => drop(lose(folder, segment)),
            Ok(()) => {}
        }
        if !folder.shard_state.lock().is_sound(segment) {
            return Ok(());
        }
        if config.keeps_parity && !parity::is_sound(host, &segment.path, &segment.metadata) {
            self.without_parity.lock().insert(segment.span().through);
            folder.may_need_maintenance.notify_one();
        }
        // What this finds it reports, and what it cannot tell the next round does.
        let _ = Source::open(folder, segment).and_then(|source| source.check_hashes());
        Ok(())
    }

    pub fn lacks_parity(&self) -> bool {
        !self.without_parity.lock().is_empty()
    }

    pub fn write_missing_parity(&self) -> Result<()> {
        loop {
            let Some(end) = self.without_parity.lock().pop_first() else { return Ok(()) };
            let shard_state = self.folder.shard_state.lock();
            let segment =
                shard_state.segment_at(end).filter(|it| shard_state.is_sound(it)).cloned();
            drop(shard_state);
            let host = &self.folder.context.host;
            // The segment may have been written anew since, with parity of its own.
            if let Some(Segment { path, metadata, uncompared_since, .. }) = segment.as_deref()
                && !parity::is_sound(host, path, metadata)
            {
                self.write_parity(path, metadata, &*host.open(path)?)?;
                *uncompared_since.lock() = Some(Instant::now());
            }
        }
    }

    fn write_parity(&self, path: &str, metadata: &SegmentMetadata, file: &dyn File) -> Result<()> {
        let StoreContext { host, config, .. } = &*self.folder.context;
        if config.keeps_parity { parity::write(host, path, metadata, file) } else { Ok(()) }
    }
}

/// The snapshot through which an incoming file goes, as its name says.
fn last_snapshot(name: &str) -> Option<Snapshot> {
    name.split(['-', '.']).nth(1)?.parse().ok().map(Snapshot)
}
