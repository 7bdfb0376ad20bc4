//! One shard's folder: the reads and writes that keep its files and its [`ShardState`] in step.
//!
//! All that is here blocks. Whoever reads damaged bytes, for whatever purpose, reports it here and
//! so sets off the repair.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use parking_lot::{Mutex, RwLock};
use tallyfold_host::Host;
use tallyfold_model::{Attempt, Entry, Error, Result, RetentionWatermark, Shard, Snapshot, Span};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{
    BatchCopy, Blobs, Peers, StoreConfig, Tables, Wanted,
    batch::{Batch, CopyName},
    erasure::PlansForPeers,
    log::{Log, LogCopy, Place},
    removed::Locations,
    segment::Segment,
    selection::Selection,
    shard_state::ShardState,
    source::Source,
};

/// About what a row of a narrow table takes in a copy.
const COPY_BYTES_PER_ROW: u64 = 6;

/// What all shards of a store share.
pub struct Surroundings {
    pub host: Host,
    pub config: StoreConfig,
    /// See [`crate::Store::verify_by`].
    pub tables: OnceLock<Tables>,
    /// See [`crate::Store::agree_with`].
    pub peers: OnceLock<Box<dyn Peers>>,
    /// See [`crate::Store::end_earlier_incarnations`].
    pub earlier_incarnations_end: OnceLock<Snapshot>,
    /// Held while a large batch is decoded for its verification.
    pub verifying: Mutex<()>,
    /// The folders of removed shards that may still be on the disk.
    pub undeleted: Mutex<BTreeMap<String, Shard>>,
    pub damage_found: Notify,
    pub uncommitted_copies_lost: AtomicU64,
    /// One segment is written at a time, which bounds the memory and the cores that it takes.
    pub compacting: tokio::sync::Mutex<()>,
    /// The sizes of the segments that were made from the log alone, and of all others.
    pub flushed_bytes: AtomicU64,
    pub rewritten_bytes: AtomicU64,
}

impl Surroundings {
    pub fn new(host: Host, config: StoreConfig) -> Self {
        Self {
            host,
            config,
            tables: Default::default(),
            peers: Default::default(),
            earlier_incarnations_end: Default::default(),
            verifying: Default::default(),
            undeleted: Default::default(),
            damage_found: Default::default(),
            uncommitted_copies_lost: Default::default(),
            compacting: Default::default(),
            flushed_bytes: Default::default(),
            rewritten_bytes: Default::default(),
        }
    }
}

pub struct Folder {
    pub around: Arc<Surroundings>,
    pub shard: Shard,
    /// Where new files are made.
    pub path: String,
    /// Other folders of the shard that the start has found, whose files count like any others.
    pub former_paths: Vec<String>,
    /// Held through an fsync, so only blocking jobs may take it, and before `shard_state`.
    pub log: Mutex<Log>,
    /// Held while the file of a timeline is written, and taken before `shard_state`.
    pub recording_timeline_ids: Mutex<()>,
    /// Never held through I/O.
    pub shard_state: Mutex<ShardState>,
    /// The span that is being flushed or compacted. Whoever gives a segment its name, or empties the
    /// trash, holds this lock meanwhile. It is not held while rows are coded.
    pub span_in_compaction: tokio::sync::Mutex<Option<Span>>,
    /// Wakes the readers that wait for entries or copies.
    pub advanced: Notify,
    pub may_need_maintenance: Notify,
    pub removed: CancellationToken,
    pub plans_for_peers: PlansForPeers,
    /// Cancelled when the shard is removed, or its summaries are discarded.
    summaries_removed: Mutex<CancellationToken>,
    writing_summaries: Arc<RwLock<()>>,
}

/// Where the batches of a selection lie.
pub struct Selected {
    pub segments: Vec<Arc<Segment>>,
    pub logged: Vec<(Batch, Place)>,
    /// Those in the log that are left out by times which have yet to be verified.
    pub passed_over: Vec<(Batch, Place)>,
}

impl Folder {
    pub fn new(
        around: Arc<Surroundings>,
        shard: Shard,
        path: String,
        former_paths: Vec<String>,
    ) -> Self {
        let removed = CancellationToken::new();
        Self {
            around,
            shard,
            log: Mutex::new(Log::new(&path)),
            path,
            former_paths,
            recording_timeline_ids: Mutex::default(),
            shard_state: Mutex::default(),
            span_in_compaction: tokio::sync::Mutex::default(),
            advanced: Notify::new(),
            plans_for_peers: PlansForPeers::default(),
            may_need_maintenance: Notify::new(),
            summaries_removed: Mutex::new(removed.child_token()),
            writing_summaries: Arc::default(),
            removed,
        }
    }

    pub fn summaries(&self) -> Blobs {
        let removed = self.summaries_removed.lock().clone();
        Blobs::of_shard(
            self.around.host.clone(),
            &self.path,
            removed,
            self.writing_summaries.clone(),
        )
    }

    /// Has all that was worked out from the shard's rows begin again from nothing, here and, once
    /// the ledger has [heard](crate::Store::uncorrected), on every other node.
    pub fn discard_summaries(&self) -> Result<()> {
        self.shard_state.lock().corrections.needed += 1;
        self.around.damage_found.notify_one();
        // The old ones can write no more, and new ones are cancelled too until the old files are gone.
        self.summaries_removed.lock().cancel();
        self.summaries().await_writes();
        let cleared = self.summaries().retain(|_| false);
        // Another discard may have ended meanwhile, and no later one could reach what it has begun.
        std::mem::replace(&mut *self.summaries_removed.lock(), self.removed.child_token()).cancel();
        cleared
    }

    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.former_paths.iter().chain([&self.path])
    }

    /// The paths of all the shard's files.
    pub fn files(&self) -> Result<Vec<String>> {
        let mut files = Vec::new();
        for folder in self.paths() {
            files.extend(
                self.around.host.list(folder)?.iter().map(|name| format!("{folder}/{name}")),
            );
        }
        Ok(files)
    }

    /// Makes copies durable, and takes along the entries that are not yet written.
    pub fn append(&self, copies: &[LogCopy]) -> Result<()> {
        if !copies.is_empty() {
            self.give_notice()
                .map_err(|error| error.at(format!("cannot write to {}", self.path)))?;
        }
        let mut log = self.log.lock();
        let (recorded, news) = {
            let mut shard_state = self.shard_state.lock();
            (shard_state.recorded, shard_state.take_news())
        };
        if news.is_empty() && copies.is_empty() {
            return Ok(());
        }
        let files = log.files.len();
        let appended = log.append(&self.around.host, news, copies);
        let mut shard_state = self.shard_state.lock();
        if log.files.len() > files && files > 0 {
            shard_state.dead_bytes += self.around.config.clutter_bytes();
        }
        if appended.is_err() {
            // The entries were not written after all, and must go along with the next append.
            shard_state.recorded = shard_state.recorded.min(recorded);
        }
        let places =
            appended.map_err(|error| error.at(format!("cannot write to {}", self.path)))?;
        for (copy, place) in copies.iter().zip(places) {
            shard_state.add_copy(copy.name, place);
        }
        self.advanced.notify_waiters();
        Ok(())
    }

    /// Finds all the batches of a selection, and notes in it which have been repaired, given up or removed.
    pub fn select(&self, selection: &mut Selection) -> Result<Selected> {
        let shard_state = self.shard_state.lock();
        let span = selection.span;
        if shard_state.cursor() < span.through {
            return Err(self.damaged());
        }
        if shard_state.watermark() != selection.watermark
            || selection.is_overtaken_by(shard_state.removals.erasing())
        {
            return Err(self.overtaken());
        }
        selection.losses = shard_state.losses().to_vec();
        if let Some(as_of) = selection.as_of {
            selection.removed = shard_state.removed_from(span, as_of, Locations::Trusted);
        }
        let mut logged = Vec::new();
        let mut passed_over = Vec::new();
        for (batch, place) in shard_state.loose(span) {
            // Even a batch that is not wanted must be known as damaged, so that its tile is skipped.
            if shard_state.segment_at(batch.id.snapshot).is_some() {
                selection.repaired.insert(batch.id.position());
            }
            if !selection.counts(batch) {
                continue;
            }
            match (place, place.and_then(Place::zone_map)) {
                (Some(place), Some(known)) => {
                    logged.extend(selection.narrowed(batch, &known).map(|it| (it, place.clone())))
                }
                (Some(place), None) if selection.takes(batch) => {
                    logged.push((batch.clone(), place.clone()))
                }
                (Some(place), None) => passed_over.push((batch.clone(), place.clone())),
                (None, _) if selection.takes(batch) => return Err(self.damaged()),
                (None, _) => {}
            }
        }
        let segments =
            shard_state.segments(span).filter(|it| selection.touches_segment(&it.metadata));
        Ok(Selected { segments: segments.cloned().collect(), logged, passed_over })
    }

    /// How many batches of some segments are committed by a snapshot, and have not expired.
    pub fn count_in(
        self: &Arc<Self>,
        segments: &[Arc<Segment>],
        through: Snapshot,
        watermark: RetentionWatermark,
    ) -> Result<u64> {
        let count = |it: &Arc<Segment>| {
            Ok(it.count(Source::open(self, it)?.contents()?, through, watermark))
        };
        segments.iter().map(count).sum()
    }

    /// Reads the lists of the doubtful segments, to see whether they have batches that were given up.
    pub fn vet_doubtful(self: &Arc<Self>) -> Result<()> {
        let doubtful = self.shard_state.lock().doubtful();
        for segment in doubtful {
            let source = Source::open(self, &segment)?;
            let batches = &source.contents()?.listing.batches;
            self.shard_state.lock().vet(&segment, batches);
            self.advanced.notify_waiters();
        }
        Ok(())
    }

    /// The attempts of the good copies in the log, and in the segments that overlap a span.
    pub fn attempts(self: &Arc<Self>, span: Span) -> Result<BTreeSet<Attempt>> {
        let shard_state = self.shard_state.lock();
        let unopened = shard_state.quarantine.logs.iter().find(|(_, log)| log.is_unopened);
        if let Some((path, _)) = unopened.filter(|_| !span.is_empty()) {
            return Err(Error::unavailable(format!(
                "{path} cannot be opened, and may have any batch"
            )));
        }
        let mut attempts = BTreeSet::from_iter(shard_state.copies().keys().map(|name| name.0));
        // A copy that has missed an erasure is kept, but does not serve.
        attempts.retain(|&attempt| shard_state.awaited(attempt).is_none());
        let damaged =
            BTreeSet::from_iter(shard_state.loose(span).map(|(batch, _)| batch.id.attempt));
        let segments = Vec::from_iter(shard_state.segments(span).cloned());
        drop(shard_state);
        for segment in segments {
            let source = Source::open(self, &segment)?;
            let batches = source.contents()?.listing.batches.iter().map(|batch| batch.id);
            let stored = batches.filter(|id| span.contains(id.snapshot)).map(|id| id.attempt);
            attempts.extend(stored.filter(|attempt| !damaged.contains(attempt)));
        }
        Ok(attempts)
    }

    /// See [`crate::Store::emptied`].
    pub fn emptied(self: &Arc<Self>, span: Span) -> Result<BTreeSet<Attempt>> {
        let segments = Vec::from_iter(self.shard_state.lock().segments(span).cloned());
        let mut attempts = BTreeSet::new();
        for segment in segments {
            let source = Source::open(self, &segment)?;
            let batches = source.contents()?.listing.batches.iter();
            let emptied = batches.filter(|it| it.rows == 0 && it.saved_rows > 0);
            attempts.extend(emptied.map(|batch| batch.id.attempt));
        }
        Ok(attempts)
    }

    /// See [`crate::Store::entries`].
    pub fn entries(self: &Arc<Self>, span: Span) -> Result<Vec<Entry>> {
        let shard_state = self.shard_state.lock();
        let mut entries = Vec::from_iter(shard_state.loose(span).map(|(batch, _)| batch.entry()));
        let segments = Vec::from_iter(shard_state.segments(span).cloned());
        drop(shard_state);
        for segment in segments {
            let source = Source::open(self, &segment)?;
            let batches = source.contents()?.listing.batches.iter();
            entries.extend(batches.filter(|it| span.contains(it.id.snapshot)).map(Batch::entry));
        }
        Ok(entries)
    }

    /// Each batch if there is a good copy, until `budget_bytes` have been found.
    pub fn fetch(
        self: &Arc<Self>,
        mut wanted: &[Wanted],
        budget_bytes: usize,
    ) -> Vec<Option<BatchCopy>> {
        let (mut found, mut found_bytes) = (Vec::new(), 0);
        while let [first, ..] = wanted
            && (found.is_empty() || found_bytes < budget_bytes)
        {
            let shard_state = self.shard_state.lock();
            let name = shard_state.copy_name(first);
            let place = shard_state.copies().get(&name).cloned();
            let segment = shard_state.segment_at(first.snapshot).cloned();
            // Neighbours in one segment share the reading of its index.
            let is_beside = |next: &&Wanted| {
                segment.as_ref().is_some_and(|segment| segment.span().contains(next.snapshot))
                    && !shard_state.copies().contains_key(&shard_state.copy_name(next))
            };
            // Decoding is dear, so no more is read than is likely to fit.
            let each_rows =
                segment.as_ref().map_or(0, |it| it.metadata.weight / it.metadata.batches.max(1));
            let each_bytes = each_rows.saturating_mul(COPY_BYTES_PER_ROW).max(1) as usize;
            let most = (budget_bytes / each_bytes).saturating_add(1);
            let run = wanted.iter().take_while(is_beside).take(most).count();
            drop(shard_state);
            let copies = match segment.filter(|_| run > 0) {
                Some(segment) => self.fetch_stored(&segment, &wanted[..run]),
                None => vec![place.and_then(|place| self.read_copy(name, &place))],
            };
            wanted = &wanted[copies.len()..];
            for copy in copies {
                if found.is_empty() || found_bytes < budget_bytes {
                    found_bytes += copy.as_ref().map_or(0, |copy| copy.bytes.len());
                    found.push(copy);
                }
            }
        }
        found
    }

    fn fetch_stored(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        run: &[Wanted],
    ) -> Vec<Option<BatchCopy>> {
        let found = Source::open(self, segment).and_then(|source| source.fetch(run));
        let found = found.unwrap_or_default();
        run.iter().map(|wanted| found.get(&wanted.copy_name()).cloned()).collect()
    }

    /// A committed batch's copy in the log.
    pub fn read_committed(&self, batch: &Batch, place: &Place) -> Result<BatchCopy> {
        let name = self.shard_state.lock().copy_name(&batch.id);
        self.read_copy(name, place).ok_or_else(|| self.damaged())
    }

    pub fn read_copy(&self, name: CopyName, place: &Place) -> Option<BatchCopy> {
        let copy = place.read();
        if copy.is_none() {
            self.report(&place.file.path, |shard_state| {
                self.around
                    .uncommitted_copies_lost
                    .fetch_add(shard_state.is_unclaimed(name).into(), SeqCst);
                shard_state.quarantine_copy(name, place);
            });
        }
        copy
    }

    /// Quarantines a segment whose file or index cannot be read, and returns the error for its
    /// reader.
    pub fn lose(&self, segment: &Arc<Segment>) -> Error {
        if !self.shard_state.lock().is_current(segment) {
            return self.overtaken();
        }
        self.report(&segment.path, |shard_state| shard_state.quarantine_segment(segment));
        self.damaged()
    }

    /// Quarantines a segment whose index is not true of its rows.
    pub fn mark_index_corrupt(&self, segment: &Arc<Segment>) {
        self.report(&segment.path, |shard_state| shard_state.quarantine_for_good(segment));
    }

    /// Reads all of a segment, and reports what is damaged. Says whether it got as far as trying.
    pub fn check_segment(&self, segment: &Arc<Segment>) -> bool {
        let Ok(open) = segment.open(&self.around.host) else { return false };
        match open.and_then(|open| open.check()) {
            None => drop(self.lose(segment)),
            Some((true, lost)) => {
                self.report(&segment.path, |shard_state| shard_state.mark_damaged(segment, lost))
            }
            Some((false, _)) => {}
        }
        true
    }

    /// Reads every copy in the log, reports what is damaged, and says how many bytes that was.
    pub fn check_log(&self) -> u64 {
        let copies = self.shard_state.lock().copies().clone();
        for (name, place) in &copies {
            self.read_copy(*name, place);
        }
        // A file that was deleted under us can still be read, and so be saved by a rewrite.
        let log = self.log.lock();
        let mut unopenable = log.files.iter().filter(|it| self.around.host.open(&it.path).is_err());
        if let Some(gone) = unopenable.find(|file| !file.is_spent.load(SeqCst)) {
            let slack_bytes = self.around.config.log_slack_bytes;
            self.report(&gone.path, |held| held.dead_bytes += held.live_bytes() + slack_bytes);
        }
        copies.values().map(|place| u64::from(place.length)).sum()
    }

    pub fn report(&self, path: &str, note: impl FnOnce(&mut ShardState)) {
        if !self.removed.is_cancelled() {
            tracing::warn!(path, "a file is damaged, unreadable or gone");
            note(&mut self.shard_state.lock());
            self.around.damage_found.notify_one();
            self.may_need_maintenance.notify_one();
        }
    }

    pub fn overtaken(&self) -> Error {
        Error::unavailable(format!("{} has changed under this read", self.shard))
    }

    pub fn damaged(&self) -> Error {
        Error::corrupt(format!("this node's copy of {} is damaged and awaits repair", self.shard))
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::MemoryMachine;
    use tallyfold_model::{Digest, PartitionId, TableId, WriterId};

    use super::*;
    use crate::Store;

    #[tokio::test]
    async fn summaries_that_begin_between_the_ends_of_two_discards_can_be_discarded() {
        let host = Host::new(MemoryMachine::new(0));
        let store = Store::open(host, StoreConfig::default()).await.unwrap();
        let shard = Shard { table: TableId(0), partition: PartitionId(0) };
        let attempt = Attempt { writer: WriterId(1), serial: 0 };
        store.put(shard, attempt, Digest([0; 16]), vec![0].into()).await.unwrap();
        let folder = store.folder(shard).unwrap();
        let between = std::thread::scope(|scope| {
            let (old, _writing) = (folder.summaries(), folder.writing_summaries.read());
            scope.spawn(|| folder.discard_summaries().unwrap());
            while !old.is_removed() {
                std::thread::yield_now();
            }
            // So ends another discard, while that one waits for the write.
            *folder.summaries_removed.lock() = folder.removed.child_token();
            folder.summaries()
        });
        folder.discard_summaries().unwrap();
        assert!(between.is_removed() && !folder.summaries().is_removed());
    }
}
