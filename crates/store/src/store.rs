//! The store as others see it: all shards of one node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_host::{Budget, Host, Share};
use tallyfold_model::{
    Attempt, Code, Digest, Entry, Error, KeySet, Loss, Result, RetentionWatermark, Shard, Snapshot,
    Span, Tombstone,
};
use tokio::sync::{mpsc, oneshot};

use crate::{
    BatchCopy, Erasure, RemovalNews, ShardReader, Status, Wanted,
    batch::{Batch, Listing},
    erasure,
    folder::{Folder, Surroundings},
    log::LogCopy,
    maintenance::{Put, serve},
    recovery::{folder_path, recover},
    segment::Segment,
    shard_state::ShardState,
};

/// What a waiting copy takes besides its bytes.
const PUT_OVERHEAD_BYTES: usize = 256;
/// About the memory that a row of a narrow table takes while its block is coded.
const CODING_BYTES_PER_ROW: usize = 128;

/// The store's sizes. Tests make them tiny, to force the rare paths.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// Copies that wait for the disk may take this much memory. A larger one is taken alone.
    pub put_budget_bytes: usize,
    /// Committed batches are flushed to a segment once there are this many,
    pub segment_batches: usize,
    /// or once they take this much,
    pub segment_bytes: u64,
    /// or, if they have stopped coming, once they take this much.
    pub quiet_segment_bytes: u64,
    /// Segments of about one size are merged once there are this many.
    pub merge_fan_in: usize,
    /// At most so many rows are coded together. It is the most that one flaw can cost.
    pub block_rows: usize,
    /// A block's tiles have at most so many rows, unless one time of one batch has more.
    pub tile_rows: usize,
    /// How many blocks are coded side by side. Each takes a core.
    pub blocks_at_once: usize,
    /// A shard's log is not rewritten to free less than this.
    pub log_slack_bytes: u64,
    /// A segment from another replica is received and synced in chunks of this size.
    pub shipping_chunk_bytes: u64,
    /// Whether each segment has parity beside it, from which small flaws are mended without a peer.
    pub keeps_parity: bool,
}

impl StoreConfig {
    /// The sizes for a node with this much memory.
    pub fn within(memory_bytes: usize) -> Self {
        let usual = Self::default();
        let rows = Share::Compaction.of(memory_bytes) / CODING_BYTES_PER_ROW;
        Self {
            block_rows: rows.clamp(usual.block_rows / 16, usual.block_rows),
            blocks_at_once: (rows / usual.block_rows).clamp(1, usual.blocks_at_once),
            ..usual
        }
    }

    /// What each file of a log counts as dead. Every incarnation and every failed write begins one,
    /// so some eight of them are made to bring on a rewrite.
    pub(crate) fn clutter_bytes(&self) -> u64 {
        self.log_slack_bytes / 8
    }
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            put_budget_bytes: Share::PUTS_BYTES,
            segment_batches: 2048,
            segment_bytes: 16 << 20,
            quiet_segment_bytes: 64 << 10,
            merge_fan_in: 16,
            block_rows: 1 << 20,
            tile_rows: 1 << 19,
            blocks_at_once: 4,
            log_slack_bytes: 64 << 10,
            shipping_chunk_bytes: 1 << 20,
            keeps_parity: true,
        }
    }
}

/// What one step of scrubbing did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scrubbed {
    /// How much it read.
    pub bytes: u64,
    /// Whether all has now been read, so that the next step begins again.
    pub round_ended: bool,
}

/// A cheap handle on a node's shards.
#[derive(Clone)]
pub struct Store {
    pub(crate) around: Arc<Surroundings>,
    put_budget: Budget,
    shards: Arc<Mutex<Shards>>,
}

#[derive(Default)]
struct Shards {
    open: BTreeMap<Shard, OpenShard>,
    last_generation: u64,
    /// The scrubber goes on in this shard, after this snapshot.
    scrubbed: Option<(Shard, Snapshot)>,
}

#[derive(Clone)]
struct OpenShard {
    folder: Arc<Folder>,
    puts: mpsc::UnboundedSender<Put>,
}

impl OpenShard {
    fn start(folder: Arc<Folder>) -> Self {
        let (puts, queue) = mpsc::unbounded_channel();
        folder.around.host.spawn(serve(folder.clone(), queue));
        Self { folder, puts }
    }
}

impl Store {
    /// Opens the store on the host's disk. Damage never makes this fail; folders that cannot be
    /// listed, and files in an unknown format, do.
    pub async fn open(host: Host, config: StoreConfig) -> Result<Self> {
        let put_budget = Budget::new(config.put_budget_bytes);
        let around = Arc::new(Surroundings::new(host, config));
        let job = around.clone();
        let (recovered, last_generation) = around.host.io(move || recover(&job)).await?;
        let mut shards = Shards { last_generation, ..Shards::default() };
        for folder in recovered {
            shards.open.insert(folder.shard, OpenShard::start(folder));
        }
        Ok(Self { around, put_budget, shards: Arc::new(Mutex::new(shards)) })
    }

    /// Makes a copy durable. `rows` were written by [`tallyfold_codec::Writer::rows`].
    ///
    /// It is harmless to put a copy twice, or after its attempt was committed or fenced. Each call
    /// writes and syncs it anew, so that an acknowledgement never rests on an earlier incarnation's
    /// word.
    pub async fn put(
        &self,
        shard: Shard,
        attempt: Attempt,
        digest: Digest,
        rows: Bytes,
    ) -> Result<()> {
        self.put_copy(shard, attempt, digest, BatchCopy::whole(rows)).await
    }

    /// The same for a copy that may be trimmed. Like any other, it is verified before its first use.
    pub async fn put_copy(
        &self,
        shard: Shard,
        attempt: Attempt,
        digest: Digest,
        copy: BatchCopy,
    ) -> Result<()> {
        let all = self.around.config.put_budget_bytes;
        let budget = self
            .put_budget
            .try_reserve(copy.bytes.len() + PUT_OVERHEAD_BYTES)
            .ok_or_else(|| {
                Error::new(
                    Code::Overloaded,
                    format!("{all} bytes of copies already wait for the disk"),
                )
            })?;
        let copy = LogCopy { name: (attempt, digest.0), copy };
        let (done, saved) = oneshot::channel();
        // If the shard's task has ended, `done` is dropped, and that is the answer.
        let _ = self.make(shard).puts.send(Put { copy, done, budget });
        saved.await.unwrap_or_else(|_| Err(not_held(shard)))
    }

    /// Takes in *all* the entries that the ledger has for a shard in a span. It may overlap what is
    /// known, but must not begin after [`Self::cursor`]. Their table's watermark goes to
    /// [`Self::expire`] first, and its losses to [`Self::give_up`].
    pub fn follow(&self, shard: Shard, span: Span, entries: &[Entry]) -> Result<()> {
        let folder = self.make(shard).folder;
        let mut shard_state = folder.shard_state.lock();
        let cursor = shard_state.cursor();
        if span.after > cursor {
            let message =
                format!("{shard} is known through {cursor}, and cannot go on with {span}");
            return Err(Error::unavailable(message));
        }
        let new = Span { after: cursor, ..span };
        let batches =
            Batch::from_entries(entries.iter().filter(|entry| new.contains(entry.snapshot)));
        shard_state.learn(Listing { span, batches });
        shard_state.quarantine.hear_ledger();
        let was_fed = std::mem::replace(&mut shard_state.is_fed, true);
        if shard_state.has_news() || !was_fed {
            folder.may_need_maintenance.notify_one();
        }
        folder.advanced.notify_waiters();
        Ok(())
    }

    /// Forgets the batches below a watermark, and soon frees the disk of them.
    pub fn expire(&self, shard: Shard, watermark: RetentionWatermark) {
        let folder = self.make(shard).folder;
        let mut shard_state = folder.shard_state.lock();
        if shard_state.expire(watermark) {
            folder.may_need_maintenance.notify_one();
            folder.advanced.notify_waiters();
        }
    }

    /// Forgets the batches that have been given up. `losses` are all that the shard has ever had.
    pub fn give_up(&self, shard: Shard, losses: Vec<Arc<Loss>>) {
        let folder = self.make(shard).folder;
        if folder.shard_state.lock().give_up(losses) {
            folder.may_need_maintenance.notify_one();
            folder.advanced.notify_waiters();
        }
    }

    /// Takes in a table's removals, which must be no older than the entries that are followed next.
    /// Says whether there is an erasure of which the shard has not heard since the start.
    pub fn remove_rows(&self, shard: Shard, news: RemovalNews) -> bool {
        let folder = self.make(shard).folder;
        let must_erase = folder.shard_state.lock().learn_removals(news);
        if must_erase {
            folder.may_need_maintenance.notify_one();
        }
        must_erase
    }

    /// Takes in *all* of a shard's tombstones in a span, unless that leaves a gap. Gives the snapshot
    /// after which they must go on. They are not kept on disk, so after a start that may be far back.
    pub fn follow_tombstones(
        &self,
        shard: Shard,
        span: Span,
        tombstones: Vec<Tombstone>,
    ) -> Snapshot {
        let folder = self.make(shard).folder;
        let mut shard_state = folder.shard_state.lock();
        let before = shard_state.removals.complete_through();
        shard_state.removals.learn_tombstones(span, tombstones);
        if shard_state.removals.complete_through() > before {
            folder.advanced.notify_waiters();
        }
        shard_state.removals.complete_through()
    }

    /// How far a shard's rows have been erased here.
    pub fn erasure(&self, shard: Shard) -> Erasure {
        self.inspect(shard, ShardState::erasure).unwrap_or_default()
    }

    /// The last removal whose rows a shard's files may lack. This is known without hearing the ledger.
    pub fn trimmed_through(&self, shard: Shard) -> Snapshot {
        self.inspect(shard, |shard_state| shard_state.erasure.noticed).unwrap_or_default()
    }

    /// Takes in how far each of the ledger's timelines had come at the last removal that is to be
    /// erased, before the order itself.
    pub fn note_timeline_ids(&self, shard: Shard, timeline_ids: BTreeMap<u32, Snapshot>) {
        self.make(shard).folder.shard_state.lock().erasure.ordered = timeline_ids;
    }

    /// How far each timeline had come, by a shard's files, at the last removal that it was told to
    /// erase.
    pub fn timeline_ids(&self, shard: Shard) -> BTreeMap<u32, Snapshot> {
        self.inspect(shard, |shard_state| shard_state.erasure.timeline_ids.clone())
            .unwrap_or_default()
    }

    /// The snapshot through which no file of a shard has a removed row, its summaries included.
    pub fn erased(&self, shard: Shard) -> Snapshot {
        self.inspect(shard, ShardState::erased_on_disk).unwrap_or_default()
    }

    /// The `cluster_by` values that remain in the batches from before a removal, and perhaps some of
    /// later batches. It fails unless the shard has erased that removal, and holds all those batches.
    pub async fn remaining_keys(&self, shard: Shard, erased: Snapshot) -> Result<KeySet> {
        let folder = self.folder(shard)?;
        self.around.host.io(move || erasure::remaining_keys(&folder, erased)).await
    }

    /// Lets a shard's erasure end without waiting for some uncommitted copies. They are of
    /// transactions that were open after it began, so none of their rows is among those that it takes.
    pub fn excuse(&self, shard: Shard, is_staged: impl Fn(Attempt) -> bool) {
        if let Ok(folder) = self.folder(shard) {
            folder.shard_state.lock().erasure.excuse(is_staged);
        }
    }

    /// Whether what is read from a shard now would suit a node whose own erasure has come so far.
    pub fn suits(&self, shard: Shard, caller: Erasure) -> bool {
        self.inspect(shard, |shard_state| shard_state.suits(caller)).unwrap_or_default()
    }

    /// The attempts of which there is a good copy here: all those in a span, and perhaps others. It
    /// does not matter whether their entries are known. It fails while a file of the log is unopened.
    pub async fn attempts(&self, shard: Shard, span: Span) -> Result<BTreeSet<Attempt>> {
        let Ok(folder) = self.folder(shard) else { return Ok(BTreeSet::new()) };
        self.around.host.io(move || folder.attempts(span)).await
    }

    /// The attempts of those batches in a span's segments of which an erasure has left no row.
    pub async fn emptied(&self, shard: Shard, span: Span) -> Result<BTreeSet<Attempt>> {
        let Ok(folder) = self.folder(shard) else { return Ok(BTreeSet::new()) };
        self.around.host.io(move || folder.emptied(span)).await
    }

    /// The batches of a span that are known here, held or not, in no order and some twice.
    pub async fn entries(&self, shard: Shard, span: Span) -> Result<Vec<Entry>> {
        let Ok(folder) = self.folder(shard) else { return Ok(Vec::new()) };
        self.around.host.io(move || folder.entries(span)).await
    }

    /// The newest batches after a snapshot, about `limit` of them, and a span in which there are no others.
    /// It reads the lists of the last segments, and no rows.
    pub async fn tail(
        &self,
        shard: Shard,
        after: Snapshot,
        limit: usize,
    ) -> Result<(Span, Vec<Entry>)> {
        let mut span = self.folder(shard)?.shard_state.lock().last_stretch(after, limit);
        if span.is_empty() {
            return Ok((span, Vec::new()));
        }
        let mut entries = self.entries(shard, span).await?;
        // A segment that was quarantined meanwhile has left a gap.
        let now = self.folder(shard)?.shard_state.lock().last_stretch(after, limit);
        if now != span {
            return Err(Error::unavailable(format!("{shard} has changed while it was listed")));
        }
        entries.sort_by_key(|entry| entry.snapshot);
        if let Some(older) = entries.iter().rev().nth(limit) {
            let newest = entries.last().map_or(span.through, |last| last.snapshot);
            span.after = older.snapshot.min(Snapshot(newest.0.saturating_sub(1)));
        }
        entries.retain(|entry| span.contains(entry.snapshot));
        Ok((span, entries))
    }

    /// The snapshot after which [`Self::follow`] must go on. It goes back if entries are lost.
    pub fn cursor(&self, shard: Shard) -> Snapshot {
        self.inspect(shard, ShardState::cursor).unwrap_or_default()
    }

    /// The newest snapshot through which every batch of a shard is held.
    pub fn followed(&self, shard: Shard) -> Snapshot {
        self.inspect(shard, ShardState::followed).unwrap_or_default()
    }

    /// How a shard stands, if it is here.
    pub fn status(&self, shard: Shard) -> Option<Status> {
        self.inspect(shard, ShardState::status)
    }

    /// How many of a shard's files cannot be read in full, or have missed an erasure, and are kept.
    pub fn files_quarantined(&self, shard: Shard) -> u64 {
        self.inspect(shard, |shard_state| shard_state.files_quarantined() as u64)
            .unwrap_or_default()
    }

    /// The committed batches of which there is no good copy here, oldest first.
    pub fn lacking(&self, shard: Shard, after: Option<Wanted>, limit: usize) -> Vec<Wanted> {
        let after = after.map(|wanted| wanted.position());
        self.inspect(shard, |held| held.lacking(after).take(limit).collect()).unwrap_or_default()
    }

    /// How many copies have been found damaged before their commit, since the store was opened.
    pub fn uncommitted_copies_lost(&self) -> u64 {
        self.around.uncommitted_copies_lost.load(std::sync::atomic::Ordering::SeqCst)
    }

    /// Returns once a read has found damage, if none has since the last call. For one waiter.
    pub async fn damage_found(&self) {
        self.around.damage_found.notified().await;
    }

    /// The copies of the first of these batches and, within the budget, of the next ones. A copy is
    /// given even if its commit is not known here yet.
    pub async fn read(
        &self,
        shard: Shard,
        wanted: Vec<Wanted>,
        budget_bytes: usize,
    ) -> Vec<Option<BatchCopy>> {
        let Ok(folder) = self.folder(shard) else { return vec![None; wanted.len()] };
        self.around.host.io(move || folder.fetch(&wanted, budget_bytes)).await
    }

    /// Notes a snapshot after which no batch is committed on the word of this store's earlier
    /// incarnations. Until a shard has come that far, it keeps each file of its log that it has not
    /// read whole.
    pub fn end_earlier_incarnations(&self, at: Snapshot) {
        self.around.earlier_incarnations_end.get_or_init(|| at);
    }

    /// Drops the uncommitted copies whose attempts the ledger had fenced by the snapshot `as_of`,
    /// in each shard whose entries are known that far. That is the ledger's newest when it was last
    /// heard, so it also tells a shard that it has caught up.
    pub fn collect(&self, as_of: Snapshot, is_fenced: impl Fn(Attempt) -> bool) {
        for folder in self.shards().into_iter().filter_map(|shard| self.folder(shard).ok()) {
            if folder.shard_state.lock().collect(as_of, &is_fenced) {
                folder.may_need_maintenance.notify_one();
            }
        }
    }

    /// The shards that are here: those that were given a copy or followed, and not removed since.
    pub fn shards(&self) -> Vec<Shard> {
        self.shards.lock().open.keys().copied().collect()
    }

    /// Forgets a shard and deletes its files. After a crash, some of it may be back.
    pub fn remove(&self, shard: Shard) {
        let mut shards = self.shards.lock();
        if let Some(open) = shards.open.remove(&shard) {
            self.around.undeleted.lock().insert(open.folder.path.clone(), shard);
            open.folder.removed.cancel();
            open.folder.advanced.notify_waiters();
        }
    }

    /// The shards that have been removed, and whose files may still be on the disk.
    pub fn undeleted_shards(&self) -> Vec<Shard> {
        self.around.undeleted.lock().values().copied().collect()
    }

    /// Checks the next segment or log. What is damaged becomes lacking.
    pub async fn scrub(&self) -> Scrubbed {
        let (folder, segment, round_ended) = {
            let shards = &mut *self.shards.lock();
            let place = shards.scrubbed.take();
            let mut ahead = shards.open.iter().filter(|(s, _)| place.is_none_or(|p| **s >= p.0));
            let Some((&shard, open)) = ahead.next() else {
                return Scrubbed { bytes: 0, round_ended: true };
            };
            let after = place.filter(|place| place.0 == shard).map_or(Snapshot::EMPTY, |p| p.1);
            let rest = Span { after, through: Snapshot(u64::MAX) };
            let segment = open.folder.shard_state.lock().segments(rest).next().cloned();
            shards.scrubbed = match &segment {
                Some(segment) => Some((shard, segment.span().through)),
                None => ahead.next().map(|(&next, _)| (next, Snapshot::EMPTY)),
            };
            (open.folder.clone(), segment, shards.scrubbed.is_none())
        };
        let check = move || match segment {
            Some(segment) => {
                // A file that cannot be opened is no copy, whatever it holds.
                if !folder.check_segment(&segment) {
                    folder.lose(&segment);
                }
                folder.check_parity(&segment);
                // What this finds it reports, and what it cannot tell the next round does.
                let _ = folder.check_hashes(&segment);
                segment.metadata.size_bytes
            }
            None => {
                folder.delete_needless_incoming();
                folder.check_log()
            }
        };
        Scrubbed { bytes: self.around.host.io(check).await, round_ended }
    }

    /// Waits until a shard holds every batch through a snapshot. `batches` is how many the asker's
    /// ledger counts by then: a second lock on the door, should the feed ever drop an entry, and
    /// the verification that the same batches have expired here as there.
    pub async fn reader(
        &self,
        shard: Shard,
        through: Snapshot,
        batches: u64,
    ) -> Result<ShardReader> {
        let folder = self.folder(shard)?;
        loop {
            let advanced = folder.advanced.notified();
            if folder.removed.is_cancelled() {
                return Err(not_held(shard));
            }
            let is_ready =
                |shard_state: &ShardState| shard_state.is_fed && shard_state.followed() >= through;
            let reader =
                Some(folder.shard_state.lock()).filter(|it| is_ready(it)).map(|shard_state| {
                    (ShardReader::new(&folder, &shard_state, through), shard_state.count(through))
                });
            if let Some((reader, (counted, uncounted))) = reader {
                if through < reader.erasing() {
                    return Err(Error::unavailable(format!(
                        "{shard} has erased rows of {through}"
                    )));
                }
                let held =
                    count_rest(&folder, counted, uncounted, through, reader.watermark()).await?;
                if held == batches {
                    return Ok(reader);
                }
                // With more, the news of an expiry is on its way. With fewer, the asker's is.
                if held < batches {
                    return Err(Error::unavailable(format!(
                        "{shard} has {held} batches at {through}, and the asker's ledger {batches}"
                    )));
                }
            }
            advanced.await;
        }
    }

    /// How many batches are committed through a snapshot that is not past the shard's cursor.
    pub async fn count(&self, shard: Shard, through: Snapshot) -> Result<u64> {
        let folder = self.folder(shard)?;
        let ((counted, uncounted), watermark) = {
            let shard_state = folder.shard_state.lock();
            (shard_state.count(through), shard_state.watermark())
        };
        count_rest(&folder, counted, uncounted, through, watermark).await
    }

    /// The bytes of the segments that were written since the start: by flushes, and by all other
    /// compactions. Write amplification is their sum over the first.
    pub fn written_bytes(&self) -> (u64, u64) {
        (self.around.flushed_bytes.load(Relaxed), self.around.rewritten_bytes.load(Relaxed))
    }

    /// Reads a shard as far as it is [followed](Self::followed) now.
    pub fn local_reader(&self, shard: Shard) -> Result<ShardReader> {
        let folder = self.folder(shard)?;
        let shard_state = folder.shard_state.lock();
        Ok(ShardReader::new(&folder, &shard_state, shard_state.followed()))
    }

    pub(crate) fn folder(&self, shard: Shard) -> Result<Arc<Folder>> {
        let folder = self.shards.lock().open.get(&shard).map(|open| open.folder.clone());
        folder.ok_or_else(|| not_held(shard))
    }

    pub(crate) fn inspect<T>(
        &self,
        shard: Shard,
        look: impl FnOnce(&ShardState) -> T,
    ) -> Option<T> {
        self.folder(shard).ok().map(|folder| look(&folder.shard_state.lock()))
    }

    fn make(&self, shard: Shard) -> OpenShard {
        let Shards { open, last_generation, .. } = &mut *self.shards.lock();
        let open = open.entry(shard).or_insert_with(|| {
            *last_generation += 1;
            let path = folder_path(shard, *last_generation);
            OpenShard::start(Folder::new(self.around.clone(), shard, path, Vec::new()).into())
        });
        open.clone()
    }
}

/// Adds to a count the batches of the segments whose lists must be read for it.
async fn count_rest(
    folder: &Arc<Folder>,
    counted: u64,
    uncounted: Vec<Arc<Segment>>,
    through: Snapshot,
    watermark: RetentionWatermark,
) -> Result<u64> {
    if uncounted.is_empty() {
        return Ok(counted);
    }
    let job = folder.clone();
    let rest = folder.around.host.io(move || job.count_in(&uncounted, through, watermark)).await?;
    Ok(counted.saturating_add(rest))
}

fn not_held(shard: Shard) -> Error {
    Error::unavailable(format!("this node does not hold {shard}"))
}
