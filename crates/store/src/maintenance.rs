//! A shard's two tasks: one saves copies, in groups; the other compacts them and frees the log.
//!
//! The order of steps is what makes a crash harmless. A segment is durable, name and all, before the
//! account forgets the copies in it, or the segments that it replaces. A log file is removed only
//! once the account names no copy in it, and has not quarantined it.

use std::{
    collections::HashSet,
    io::ErrorKind,
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, SeqCst},
    },
    time::Duration,
};

use tallyfold_host::{File, Reservation};
use tallyfold_model::{Result, RetentionWatermark, Snapshot, Span};
use tokio::sync::{mpsc, oneshot};

use crate::{
    StoreConfig,
    compaction::write_units,
    erasure::{Eraser, Trimming},
    folder::{Folder, Surroundings},
    log::{LogCopy, LogFile},
    lull::Lull,
    parity,
    review::Pace,
    segment::{Segment, SegmentMetadata, SegmentWriter},
};

/// A busy shard looks for chores this often, and an idle one never.
const REST: Duration = Duration::from_secs(1);
/// A rewrite of the log lets new copies go ahead after moving this much.
const MOVE_BYTES: usize = 1 << 20;

/// A copy that waits to be made durable.
pub struct Put {
    pub copy: LogCopy,
    pub done: oneshot::Sender<Result<()>>,
    /// Its share of the store's budget, which is what bounds the queue.
    pub budget: Reservation,
}

/// Serves a shard until it is removed, and then deletes its files.
pub async fn serve(folder: Arc<Folder>, puts: mpsc::UnboundedReceiver<Put>) {
    tokio::join!(biased; save(&folder, puts), keep_up(&folder));
    let delete = || {
        let job = folder.clone();
        folder.around.host.io(move || {
            job.summaries().await_writes();
            job.paths().try_for_each(|path| job.delete(path).map_err(|error| error.at(path)))?;
            unless_gone(job.around.host.sync_folder(crate::recovery::ROOT))
        })
    };
    let mut was_failing = false;
    while let Err(error) = delete().await {
        if !std::mem::replace(&mut was_failing, true) {
            tracing::warn!(%error, "a removed shard cannot be deleted, which will be tried again");
        }
        tokio::time::sleep(REST).await;
    }
    folder.around.undeleted.lock().remove(&folder.path);
}

/// All copies that arrive during one fsync share the next.
async fn save(folder: &Arc<Folder>, mut puts: mpsc::UnboundedReceiver<Put>) {
    let mut group = Vec::new();
    while let Some(1..) = folder.removed.run_until_cancelled(puts.recv_many(&mut group, 4096)).await
    {
        let copies: Vec<_> = group.iter().map(|put| put.copy.clone()).collect();
        let job = folder.clone();
        let saved = folder.around.host.io(move || job.append(&copies)).await;
        for Put { done, budget, .. } in group.drain(..) {
            drop(budget);
            let _ = done.send(saved.clone());
        }
        folder.may_need_maintenance.notify_one();
    }
}

async fn keep_up(folder: &Arc<Folder>) {
    let due = || async {
        folder.may_need_maintenance.notified().await;
        tokio::time::sleep(REST).await;
    };
    let (mut was_failing, mut lull) = (false, Lull::default());
    let mut config = staggered(folder);
    let mut pace = Pace::default();
    let mut eraser = Eraser::default();
    while folder.removed.run_until_cancelled(due()).await.is_some() {
        let commit = folder.shard_state.lock().changed(Snapshot(u64::MAX));
        let is_quiet = lull.step(commit, || folder.around.host.random());
        match is_quiet {
            true => config = staggered(folder),
            false => folder.may_need_maintenance.notify_one(),
        }
        let reviewed = pace.review(folder).await;
        let outcome = do_chores(folder, &mut eraser, &mut config, is_quiet).await.and(reviewed);
        if let Err(error) = &outcome {
            if !was_failing {
                tracing::warn!(
                    path = folder.path,
                    error = error.for_log(),
                    "upkeep fails, and will be tried again"
                );
            }
            folder.may_need_maintenance.notify_one();
        }
        was_failing = outcome.is_err();
    }
}

/// The sizes for a shard's first segment after a lull. It is cut short at random, since under an even
/// load all the shards of a cluster would otherwise flush in the same second, again and again.
fn staggered(folder: &Folder) -> StoreConfig {
    let Surroundings { host, config, .. } = &*folder.around;
    let spared_bytes = host.random() % (config.segment_bytes / 8 * 7).max(1);
    StoreConfig { segment_bytes: config.segment_bytes - spared_bytes, ..config.clone() }
}

/// Erases, flushes and compacts until nothing is due.
async fn do_chores(
    folder: &Arc<Folder>,
    eraser: &mut Eraser,
    config: &mut StoreConfig,
    is_quiet: bool,
) -> Result<()> {
    let Surroundings { host, config: usual, .. } = &*folder.around;
    let job = folder.clone();
    // An idle shard must record them too. Should it fail, so does whatever stores rows next.
    let _ = host.io(move || job.record_timeline_ids()).await;
    let mut erased = Ok(());
    loop {
        // An erasure that fails, as it does without a peer, must not hold up the other chores.
        let mut trimming = None;
        if erased.is_ok() {
            erased = eraser.advance(folder).await.map(|next| trimming = next);
        }
        let sizes = if is_quiet { usual } else { &*config }.clone();
        let is_written = compact(folder, trimming, sizes, is_quiet).await;
        // The log is freed even if that failed, since that may have been for want of space.
        let job = folder.clone();
        host.io(move || job.tidy_log(false)).await?;
        if !is_written? || folder.removed.is_cancelled() {
            if folder.shard_state.lock().is_erasing() {
                folder.may_need_maintenance.notify_one();
            }
            return erased;
        }
        if !is_quiet {
            config.clone_from(usual);
        }
    }
}

/// Writes one segment, and says whether there was one to write.
async fn compact(
    folder: &Arc<Folder>,
    trimming: Option<Trimming>,
    sizes: StoreConfig,
    is_quiet: bool,
) -> Result<bool> {
    let Surroundings { host, compacting, .. } = &*folder.around;
    let _permit = compacting.lock().await;
    let mut claim = folder.span_in_compaction.lock().await;
    let (chooser, to_trim) = (folder.clone(), trimming.as_ref().map(|it| it.span));
    let choose = move || chooser.choose_span(to_trim, &sizes, is_quiet);
    let Some((span, watermark)) = host.io(choose).await? else { return Ok(false) };
    // No row can be verified until the ledger has been heard.
    if !folder.shard_state.lock().is_fed {
        return Ok(false);
    }
    let plan = trimming.filter(|it| it.span == span).map(|it| it.plan);
    let is_erasing = plan.is_some();
    *claim = Some(span);
    drop(claim);

    let clean = folder.shard_state.lock().erasure().clean;
    let writer = write_units(folder, span, watermark, plan).await;

    let mut claim = folder.span_in_compaction.lock().await;
    *claim = None;
    let folder = folder.clone();
    let put_to_use = move || {
        let prepare = |path: &str, metadata: &SegmentMetadata, file: &dyn File| {
            folder.prepare_name(path, metadata, file, clean)
        };
        let written = writer.and_then(|it| it.finish(prepare));
        folder.install(written.inspect_err(|_| folder.abandon(span))?, clean);
        let mut shard_state = folder.shard_state.lock();
        if let Some(segment) = shard_state.segment_at(span.through).filter(|_| is_erasing).cloned()
        {
            shard_state.note_vetted(&segment);
        }
        Ok(true)
    };
    host.io(put_to_use).await
}

impl Folder {
    /// The span that should be the next segment, and the watermark. It empties the trash first.
    fn choose_span(
        self: &Arc<Self>,
        to_trim: Option<Span>,
        config: &StoreConfig,
        is_quiet: bool,
    ) -> Result<Option<(Span, RetentionWatermark)>> {
        self.vet_doubtful()?;
        self.shard_state.lock().end_erasure_pass();
        let (uncounted, watermark) = {
            let mut shard_state = self.shard_state.lock();
            (shard_state.mark_thin_segments(), shard_state.watermark())
        };
        self.count_in(&uncounted, Snapshot(u64::MAX), watermark)?;
        let chosen = {
            let mut shard_state = self.shard_state.lock();
            shard_state.mark_thin_segments();
            let to_trim = to_trim.filter(|&span| shard_state.can_compact(span));
            let span = to_trim.or_else(|| shard_state.compaction_candidate(config, is_quiet));
            span.map(|span| (span, shard_state.watermark()))
        };
        self.empty_trash().map(|()| chosen)
    }

    /// The caller must hold the lock of [`Self::span_in_compaction`].
    pub fn empty_trash(self: &Arc<Self>) -> Result<()> {
        let trash = self.shard_state.lock().trash.clone();
        if !trash.is_empty() {
            // What took their place may have been left by a killed process, with no durable name.
            self.sync_names()?;
            for path in &trash {
                let parity = parity::path_of(path).filter(|_| self.around.config.keeps_parity);
                parity.iter().chain([path]).try_for_each(|it| self.delete(it))?;
            }
            self.sync_names()?;
            self.shard_state.lock().trash.drain(..trash.len());
        }
        self.mark_erased()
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
        if self.shard_state.lock().erasure().clean != clean {
            return Err(self.overtaken());
        }
        self.keep_open(metadata.span);
        self.give_notice()?;
        self.vouch_for(metadata)?;
        self.write_parity(path, metadata, file)
    }

    fn install(&self, segment: Segment, clean: Snapshot) {
        let is_flush = self.shard_state.lock().segments(segment.span()).next().is_none();
        let Surroundings { flushed_bytes, rewritten_bytes, .. } = &*self.around;
        let written_bytes = if is_flush { flushed_bytes } else { rewritten_bytes };
        written_bytes.fetch_add(segment.metadata.size_bytes, Relaxed);
        self.put_to_use(segment, clean);
    }

    /// Lets a durable segment take the place of all that is in its span, if it is as `clean` as the folder.
    pub fn put_to_use(&self, segment: Segment, clean: Snapshot) {
        self.keep_open(segment.span());
        let mut shard_state = self.shard_state.lock();
        shard_state.trash.retain(|path| *path != segment.path);
        if shard_state.erasure().clean == clean {
            shard_state.install_segment(segment);
        } else {
            shard_state.quarantine.add(segment.path.clone(), segment.span());
        }
        self.advanced.notify_waiters();
    }

    /// Lets scans go on reading the segments of a span, whose names are about to go or pass to another.
    fn keep_open(&self, span: Span) {
        let replaced = Vec::from_iter(self.shard_state.lock().segments(span).cloned());
        replaced.iter().for_each(|old| old.keep_open(&self.around.host));
    }

    /// Clears up after a segment that could not be written. The failure may have come after it got
    /// its name, and a later segment must not overlap it.
    pub fn abandon(&self, span: Span) {
        let path = Segment::path(&self.path, span);
        let draft = SegmentWriter::draft_path(&path);
        let stays = self.delete(&draft).is_err();
        let mut shard_state = self.shard_state.lock();
        shard_state.trash.extend(stays.then_some(draft));
        let is_in_use = shard_state.segment_at(span.through).is_some_and(|it| it.path == path);
        if !is_in_use && !shard_state.quarantine.segments.contains_key(&path) {
            shard_state.trash.push(path);
        }
    }

    /// Deletes the full files of the log that have no live copy. Under a steady load that frees nearly
    /// all of it, and nothing has to be moved.
    fn delete_dead_log_files(&self) -> Result<()> {
        let log = self.log.lock();
        let mut dead: Vec<_> =
            log.full_files().map(|(file, bytes)| (file.clone(), bytes)).collect();
        let mut shard_state = self.shard_state.lock();
        let live: HashSet<_> =
            shard_state.copies().values().map(|it| Arc::as_ptr(&it.file)).collect();
        dead.retain(|(file, _)| !live.contains(&Arc::as_ptr(file)));
        dead.retain(|(file, _)| !shard_state.quarantine.logs.contains_key(&file.path));
        if dead.is_empty() {
            return Ok(());
        }
        shard_state.recorded = Snapshot::EMPTY;
        drop((shard_state, log));
        // A killed process may have left a segment whose name is not yet durable.
        self.sync_names()?;
        let recorded = self.append(&[]);
        for (file, size_bytes) in dead {
            self.delete_log_file(&file)?;
            let mut shard_state = self.shard_state.lock();
            let freed_bytes = size_bytes + self.around.config.clutter_bytes();
            shard_state.dead_bytes = shard_state.dead_bytes.saturating_sub(freed_bytes);
        }
        recorded
    }

    fn delete_log_file(&self, file: &Arc<LogFile>) -> Result<()> {
        file.is_spent.store(true, SeqCst);
        self.delete(&file.path)?;
        self.log.lock().files.retain(|other| !Arc::ptr_eq(other, file));
        Ok(())
    }

    /// Writes the latest entries; and if a third of the log is dead or it `must_rewrite`, moves the
    /// rest to a new file.
    pub fn tidy_log(self: &Arc<Self>, must_rewrite: bool) -> Result<()> {
        self.delete_dead_log_files()?;
        let (live_bytes, dead_bytes, is_ordered) = {
            let shard_state = self.shard_state.lock();
            let is_ordered = shard_state.rewrites_done < shard_state.rewrites_ordered;
            (shard_state.live_bytes(), shard_state.dead_bytes, is_ordered)
        };
        let must_rewrite = must_rewrite || is_ordered;
        if !must_rewrite && dead_bytes < self.around.config.log_slack_bytes.max(live_bytes / 2) {
            return self.append(&[]);
        }
        // A killed process may have left a segment whose name is not yet durable.
        self.sync_names()?;
        let (old_files, live, ordered) = {
            let (mut log, mut shard_state) = (self.log.lock(), self.shard_state.lock());
            shard_state.recorded = Snapshot::EMPTY;
            (log.seal(), shard_state.copies().clone(), shard_state.rewrites_ordered)
        };
        let mut live = live.into_iter().peekable();
        let mut moved = self.append(&[]);
        while moved.is_ok() && live.peek().is_some() {
            let (mut copies, mut bytes) = (Vec::new(), 0);
            while let Some((name, place)) = live.next_if(|_| bytes < MOVE_BYTES) {
                bytes += place.length as usize;
                copies.extend(self.read_copy(name, &place).map(|copy| LogCopy { name, copy }));
            }
            moved = self.append(&copies);
        }
        // On a full disk nothing can be moved, but files that are wholly dead can still go.
        for file in old_files {
            let shard_state = self.shard_state.lock();
            let is_needed = shard_state.quarantine.logs.contains_key(&file.path)
                || shard_state.copies().values().any(|place| Arc::ptr_eq(&place.file, &file));
            drop(shard_state);
            if !is_needed {
                self.delete_log_file(&file)?;
            }
        }
        moved?;
        if is_ordered {
            self.sync_names()?;
        }
        let mut shard_state = self.shard_state.lock();
        shard_state.dead_bytes = 0;
        shard_state.rewrites_done = ordered;
        Ok(())
    }

    pub fn delete(&self, path: &str) -> Result<()> {
        unless_gone(self.around.host.remove(path))
    }

    pub fn sync_names(&self) -> Result<()> {
        self.paths().try_for_each(|path| unless_gone(self.around.host.sync_folder(path)))
    }
}

fn unless_gone(outcome: std::io::Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tallyfold_host::{Disk, Host, MemoryMachine};
    use tallyfold_model::{Attempt, Digest, PartitionId, Shard, TableId, WriterId};

    use crate::{Store, StoreConfig};

    #[tokio::test(start_paused = true)]
    async fn a_log_file_that_is_gone_is_damage_unless_maintenance_is_deleting_it() {
        for is_maintenance in [false, true] {
            let machine = MemoryMachine::new(0);
            let store = Store::open(Host::new(machine.clone()), StoreConfig::default());
            let store = store.await.unwrap();
            let shard = Shard { table: TableId(0), partition: PartitionId(0) };
            let attempt = Attempt { writer: WriterId(1), serial: 0 };
            store.put(shard, attempt, Digest([0; 16]), vec![0].into()).await.unwrap();
            let folder = store.folder(shard).unwrap();
            let file = folder.log.lock().files[0].clone();
            if is_maintenance {
                // This stops it before it takes the file off the list.
                machine.fail_once_after(0);
                folder.delete_log_file(&file).unwrap_err();
            }
            machine.remove(&file.path).unwrap();
            folder.check_log();
            assert_eq!(store.damage_found().now_or_never().is_none(), is_maintenance);
        }
    }
}
