//! A shard's tasks. One saves copies, in groups. Another reviews the quarantine, erases, flushes, compacts
//! and frees the log. A third announces new segments. A keyed shard also has its [resolver](crate::resolver).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyfold_host::{File, Reservation, rest};
use tallyfold_model::{Error, Result, Snapshot};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use crate::{
    alignment,
    batch_copy::CopyHash,
    burst::{Burst, Phase},
    compaction::write_units,
    config::StoreConfig,
    context::StoreContext,
    erasure::{Eraser, Trimming},
    folder::{Folder, unless_gone},
    log::LogCopy,
    lull::{Lull, Trickle},
    peers::SharedPeers,
    quarantine::Quarantine,
    recovery::ROOT,
    resolver::{expect, keep_resolved, prepare_guides},
    segment::SegmentMetadata,
    shard::LocalShard,
};

/// A busy shard looks for chores this often, and an idle one never.
const REST: Duration = Duration::from_secs(1);
/// An erasure with a short deadline is hurried so often, since a peer may hear of it a moment later.
const HURRIED_TRIES: u32 = 8;
/// The log grows in a burst only if the disk has so many times the space for that.
const BURST_SLACK: u64 = 4;
/// So many copies may share a sync.
const MOST_AT_ONCE: usize = 4096;

/// A copy that waits to be made durable.
pub struct Put {
    pub copy: LogCopy,
    /// Given if it has been verified.
    pub hash: Option<CopyHash>,
    pub done: oneshot::Sender<Result<()>>,
    /// Its share of the store's budget, which is what bounds the queue.
    pub budget: Reservation,
}

/// Serves a shard until it is removed, and then deletes its files.
pub async fn serve(shard: Arc<LocalShard>, peers: SharedPeers, puts: mpsc::UnboundedReceiver<Put>) {
    let saved_bytes = AtomicU64::new(0);
    let folder = &shard.folder;
    tokio::join!(
        biased;
        save(&shard, puts, &saved_bytes),
        keep_up(&shard, &peers, &saved_bytes),
        keep_resolved(&shard),
        folder.removed.run_until_cancelled(alignment::keep_announcing(&shard, &peers)),
    );
    let delete = || {
        let job = folder.clone();
        folder.context.host.io(move || {
            job.summaries.blobs().await_writes();
            job.paths().try_for_each(|path| job.delete(path).map_err(|error| error.at(path)))?;
            unless_gone(job.context.host.sync_folder(ROOT))
        })
    };
    let mut was_failing = false;
    let watchdog = folder.watchdog("files of {table} cannot be deleted");
    while let Err(error) = delete().await {
        watchdog.note(Some(error.for_log()));
        if !std::mem::replace(&mut was_failing, true) {
            tracing::warn!(%error, "a removed shard cannot be deleted, which will be tried again");
        }
        tokio::time::sleep(REST).await;
    }
    folder.context.undeleted.lock().remove(&folder.path);
}

/// All copies that arrive during one fsync share the next, and so do those of one packet.
async fn save(
    shard: &Arc<LocalShard>,
    mut puts: mpsc::UnboundedReceiver<Put>,
    saved_bytes: &AtomicU64,
) {
    let folder = &shard.folder;
    let mut group = Vec::new();
    while let Some(1..) =
        folder.removed.run_until_cancelled(puts.recv_many(&mut group, MOST_AT_ONCE)).await
    {
        // The first copy of a packet wakes this task before the second has been decoded.
        tokio::task::yield_now().await;
        let room = MOST_AT_ONCE - group.len();
        group.extend(std::iter::from_fn(|| puts.try_recv().ok()).take(room));
        let (copies, hashes): (Vec<_>, Vec<_>) =
            group.iter().map(|put| (put.copy.clone(), put.hash)).collect();
        saved_bytes.fetch_add(copies.iter().map(|it| it.copy.bytes.len() as u64).sum(), Relaxed);
        let is_asked = folder.expected.is_asked();
        let append = move |shard: &Arc<LocalShard>| {
            copies.iter().filter(|_| is_asked).for_each(|it| expect(&shard.folder, &it.copy.bytes));
            shard.wal.append_verified(&copies, &hashes)
        };
        let saved = shard.io(append).await;
        for Put { done, budget, .. } in group.drain(..) {
            drop(budget);
            let _ = done.send(saved.clone());
        }
        folder.may_need_maintenance.notify_one();
    }
}

async fn keep_up(shard: &Arc<LocalShard>, peers: &SharedPeers, saved_bytes: &AtomicU64) {
    let folder = &shard.folder;
    let due = |failures: u32| async move {
        folder.may_need_maintenance.notified().await;
        let pause = folder.context.host.erasure_pause(REST);
        for _ in 0..REST.as_millis() / pause.as_millis() {
            rest(pause).await;
            if failures < HURRIED_TRIES && folder.shard_state.lock().is_erasing() {
                break;
            }
        }
    };
    let (mut failures, mut lull, mut trickle) = (0, Lull::default(), Trickle::default());
    let (mut burst, mut stepped) = (Burst::default(), Instant::now());
    let mut config = staggered(folder);
    let mut quarantine = Quarantine::new(shard.clone());
    let mut eraser = Eraser::new(shard.clone(), peers.clone());
    let watchdog = folder.watchdog("{table} is not flushed, compacted or erased");
    while folder.removed.run_until_cancelled(due(failures)).await.is_some() {
        let commit = folder.shard_state.lock().changed(Snapshot(u64::MAX));
        let is_quiet = lull.step(commit, || folder.context.host.random());
        match is_quiet {
            true => config = staggered(folder),
            false => folder.may_need_maintenance.notify_one(),
        }
        let reviewed = quarantine.review().await;
        let elapsed = std::mem::replace(&mut stepped, Instant::now()).elapsed();
        let new_bytes = saved_bytes.swap(0, Relaxed);
        let phase = burst.step(new_bytes, elapsed, is_quiet);
        let usual = &folder.context.config;
        let is_routine = lull.is_steady()
            && failures == 0
            && !shard.notice.is_due()
            && !folder.shard_state.lock().has_pressing_chores();
        let consult_peers = async |sizes: &StoreConfig, is_quiet| {
            let due = folder.shard_state.lock().compaction_candidate(sizes, is_quiet);
            // What has failed may be the large compaction that their segments call for.
            if let Some(span) = due.filter(|_| failures == 0) {
                alignment::consult(folder, peers, span).await;
            }
        };
        let done = if trickle.may_skip(is_routine, new_bytes, usual) {
            Ok(())
        } else if phase != Phase::Outside && may_pack_once(shard).await {
            let (large, has_ended) = (usual.for_burst(), phase == Phase::Ending);
            consult_peers(&large, has_ended).await;
            do_chores(shard, &mut eraser, &mut large.clone(), &large, has_ended, || false).await
        } else {
            consult_peers(&config, is_quiet).await;
            // Small flushes that cannot keep up would never end, and so hide the burst.
            let must_pause = || !is_quiet && burst.may_begin(saved_bytes.load(Relaxed));
            do_chores(shard, &mut eraser, &mut config, usual, is_quiet, must_pause).await
        };
        let outcome = done.and(reviewed);
        if let Err(error) = &outcome {
            if failures == 0 {
                tracing::warn!(
                    path = folder.path,
                    error = error.for_log(),
                    "upkeep fails, and will be tried again"
                );
            }
            folder.may_need_maintenance.notify_one();
        }
        watchdog.note(outcome.as_ref().err().map(Error::for_log));
        failures = if outcome.is_ok() { 0 } else { failures.saturating_add(1) };
    }
}

/// The sizes for a shard's first segment after a lull. It is cut short at random, since under an even
/// load all the shards of a cluster would otherwise flush in the same second, again and again.
fn staggered(folder: &Folder) -> StoreConfig {
    let StoreContext { host, config, .. } = &*folder.context;
    let spared_bytes = host.random() % (config.segment_bytes / 8 * 7).max(1);
    StoreConfig { segment_bytes: config.segment_bytes - spared_bytes, ..config.clone() }
}

/// Whether a burst may fill the log. In a keyed shard each correction would have to search all that.
async fn may_pack_once(shard: &Arc<LocalShard>) -> bool {
    let has_space = |shard: &Arc<LocalShard>| {
        let StoreContext { host, config, .. } = &*shard.folder.context;
        host.free_bytes().is_ok_and(|free| free / BURST_SLACK >= config.for_burst().segment_bytes)
    };
    matches!(shard.folder.key_columns(), Ok(None)) && shard.io(has_space).await
}

/// Erases, flushes and compacts until nothing is due or it `must_pause`. The sizes of `config` give way
/// to the `usual` ones.
async fn do_chores(
    shard: &Arc<LocalShard>,
    eraser: &mut Eraser,
    config: &mut StoreConfig,
    usual: &StoreConfig,
    is_quiet: bool,
    must_pause: impl Fn() -> bool,
) -> Result<()> {
    let folder = &shard.folder;
    // An idle shard must give notice too. Should that fail, so does whatever stores rows next.
    if shard.notice.is_due() {
        let _ = shard.io(|shard| shard.notice.give()).await;
    }
    let mut erased = Ok(());
    loop {
        // An erasure that fails, as it does without a peer, must not hold up the other chores.
        let mut trimming = None;
        if erased.is_ok() {
            erased = eraser.advance().await.map(|next| trimming = next);
        }
        let sizes = if is_quiet { usual } else { &*config }.clone();
        let is_written = compact(shard, trimming, sizes, is_quiet).await;
        // The log is freed even if that failed, since that may have been for want of space.
        shard.io(|shard| shard.wal.tidy(false)).await?;
        if !is_written? || must_pause() || folder.removed.is_cancelled() {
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
    shard: &Arc<LocalShard>,
    trimming: Option<Trimming>,
    sizes: StoreConfig,
    is_quiet: bool,
) -> Result<bool> {
    let folder = &shard.folder;
    let permit = folder.context.compacting.lock().await;
    let mut claim = shard.segments.span_in_compaction.lock().await;
    let to_trim = trimming.as_ref().map(|it| it.span);
    let chosen = shard.io(move |shard| shard.segments.choose_span(to_trim, &sizes, is_quiet));
    let Some((span, watermark)) = chosen.await? else { return Ok(false) };
    // No row can be verified until the ledger has been heard.
    if !folder.shard_state.lock().is_fed {
        return Ok(false);
    }
    let plan = trimming.filter(|it| it.span == span).map(|it| it.plan);
    let is_erasing = plan.is_some();
    *claim = Some(span);
    drop(claim);

    let clean = folder.shard_state.lock().erasure().clean;
    let writer = write_units(shard, span, watermark, plan).await;

    let mut claim = shard.segments.span_in_compaction.lock().await;
    *claim = None;
    let put_to_use = move |shard: &Arc<LocalShard>| {
        let LocalShard { folder, segments, .. } = &**shard;
        let prepare = |path: &str, metadata: &SegmentMetadata, file: &dyn File| {
            segments.prepare_name(path, metadata, file, clean)
        };
        let written = writer.and_then(|it| it.finish(prepare));
        segments.install(written.inspect_err(|_| segments.abandon(span))?, clean);
        if is_erasing {
            folder.context.patches.forget(folder.shard);
        }
        let mut shard_state = folder.shard_state.lock();
        if let Some(segment) = shard_state.segment_at(span.through).filter(|_| is_erasing).cloned()
        {
            shard_state.note_vetted(&segment);
        }
        Result::<_>::Ok(())
    };
    shard.io(put_to_use).await?;
    drop((claim, permit));
    // Damage has been reported, and a guide that is lacking is made when it is needed.
    let _ = prepare_guides(shard, span).await;
    Ok(true)
}
