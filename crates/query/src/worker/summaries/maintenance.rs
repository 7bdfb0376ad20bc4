//! The task that keeps a worker's summaries up with its shards, and decides when they are saved.
//!
//! A round first folds the newest batches into every rollup. It then takes one step of one backfill,
//! so a new view delays the others by a step at most, and all backfills together use the cores of
//! one background scan. Rounds are a second apart, or follow at once while a backfill remains.
//!
//! A rollup whose step panics is given up, and one whose step is too slow rests. Queries scan instead.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tallyfold_host::{Watchdog, end_of_rest};
use tallyfold_model::{Catalog, Code, Error, Shard, Table};
use tallyfold_store::ShardReader;
use tokio::time::{Instant, sleep, sleep_until};

use super::{ShardSummaries, Summaries, lag::Lag, locate::locate_deletions};
use crate::worker::rollup::Task;

const TICK: Duration = Duration::from_secs(1);
/// A shard that has had no rows for this long is saved however little has changed.
const IDLE: Duration = Duration::from_secs(30);
/// The pause after a checkpoint that failed.
const RETRY: Duration = Duration::from_secs(5);
/// After a checkpoint that was forced by a lack of memory, the task rests this many times as long.
/// Otherwise a working set larger than the budget would keep a core and the disk busy for good.
const REST_PER_FORCED_SAVE: u32 = 4;

/// What has changed in a shard's summaries since their last checkpoint.
#[derive(Clone, Copy, Default)]
pub struct Unsaved {
    /// The rows that a restart would fold again.
    pub rows: u64,
    /// The memory that a checkpoint would have to encode.
    pub bytes: usize,
    pub is_changed: bool,
}

impl Unsaved {
    pub fn include(&mut self, other: Self) {
        self.rows = self.rows.max(other.rows);
        self.bytes += other.bytes;
        self.is_changed |= other.is_changed;
    }
}

/// A shard as one round sees it.
struct Target {
    shard: Shard,
    table: Arc<Table>,
    reader: ShardReader,
    summaries: Arc<ShardSummaries>,
}

/// When a shard's unsaved rows last changed, or it was last saved, and how many they were.
struct Activity {
    at: Instant,
    rows: u64,
    has_failed: bool,
    watchdog: Watchdog,
}

pub struct Maintenance<'a> {
    summaries: &'a Summaries,
    lag: Lag,
    /// What each shard's rollups may take in, as of the last tick.
    readers: Vec<(Shard, ShardReader)>,
    next_tick: Instant,
    is_backfilling: bool,
    /// The shards whose rollups have all caught up at some time since the start.
    built: BTreeSet<Shard>,
    activity: BTreeMap<Shard, Activity>,
}

impl<'a> Maintenance<'a> {
    pub fn new(summaries: &'a Summaries) -> Self {
        Self {
            summaries,
            lag: Lag::default(),
            readers: Vec::new(),
            next_tick: end_of_rest(TICK),
            is_backfilling: false,
            built: BTreeSet::new(),
            activity: BTreeMap::new(),
        }
    }

    /// The shards for which this worker would not have to scan.
    pub fn warm(&self) -> impl Iterator<Item = Shard> {
        self.lag.keeping_up().filter(|shard| self.built.contains(shard))
    }

    /// Waits until the next round is due, or an erasure with a short deadline waits for it.
    pub async fn rest(&mut self) {
        if self.is_backfilling {
            return tokio::task::yield_now().await;
        }
        let context = &self.summaries.context;
        let pause = context.host.erasure_pause(Duration::MAX);
        while pause < self.next_tick.saturating_duration_since(Instant::now()) {
            sleep(pause).await;
            let mut now = self.readers.iter().flat_map(|it| context.store.local_reader(it.0));
            if now.any(|reader| reader.must_erase_summaries()) {
                self.next_tick = Instant::now();
            }
        }
        sleep_until(self.next_tick).await;
    }

    pub async fn round(&mut self, catalog: &Catalog) {
        self.is_backfilling = false;
        if Instant::now() >= self.next_tick {
            self.tick(catalog);
        }
        let mut targets = Vec::new();
        for (shard, reader) in &self.readers {
            let Some(table) = catalog.tables.get(&shard.table) else { continue };
            let summaries = self.summaries.of(*shard, reader, catalog, table).await;
            if !summaries.is_restored() {
                self.built.insert(*shard);
                // A shard whose batches have all expired may still have a checkpoint.
                if reader.must_erase_summaries()
                    && reader.erasing() <= reader.through()
                    && summaries.discard_stored().await.is_ok()
                {
                    reader.note_summaries_erased();
                }
                continue;
            }
            locate_deletions(&self.summaries.context, *shard, table).await;
            summaries.follow_catalog(catalog, table).await;
            let reader = reader.under_newest_watermark();
            targets.push(Target { shard: *shard, table: table.clone(), reader, summaries });
        }
        self.is_backfilling = self.advance(&targets).await;
        self.erase(&targets).await;
        self.save_those_due(&targets).await;
        self.make_space(&targets).await;
    }

    fn tick(&mut self, catalog: &Catalog) {
        let context = &self.summaries.context;
        let mut shards = context.store.shards();
        // Until it has heard from the ledger a worker knows of no views, and would think itself warm.
        shards.retain(|shard| catalog.tables.contains_key(&shard.table));
        self.readers = self.lag.step(&context.host, &context.store, &shards);
        self.summaries.shards.lock().retain(|_, summaries| !summaries.is_removed());
        self.built.retain(|shard| shards.contains(shard));
        self.activity.retain(|shard, _| shards.contains(shard));
        context.pages.forget_idle();
        self.next_tick = end_of_rest(TICK);
    }

    /// Says whether more is left to do at once. A step that runs out of time ends it, so that no
    /// number of slow views can keep erasures and checkpoints waiting.
    async fn advance(&mut self, targets: &[Target]) -> bool {
        let is_overrun = |error: Error| error.code == Code::Timeout;
        let mut backfills = Vec::new();
        for target in targets {
            let Target { table, reader, summaries, .. } = target;
            for rollup in summaries.rollups() {
                if summaries.guarded(rollup.prune(reader)).await.is_err() {
                    break;
                }
                let routine = rollup.tasks(reader).into_iter().find(Task::is_routine);
                if let Some(task) = routine
                    && self.make_space(targets).await
                    && summaries.advance(table, &rollup, task, reader).await.is_err_and(is_overrun)
                {
                    return true;
                }
            }
            // A routine task may have replaced its rollup, so the list is taken again.
            let waiting = backfills.len();
            for rollup in summaries.rollups() {
                let shortest = rollup.tasks(reader).into_iter().min_by_key(|task| task.remaining);
                backfills.extend(shortest.map(|task| (target, rollup, task)));
            }
            let is_built = backfills.len() == waiting;
            self.built.extend(is_built.then_some(target.shard));
        }

        // The shortest goes first, so that a rollup which is only late does not wait for a new one.
        backfills.sort_by_key(|(.., task)| task.remaining);
        for (Target { table, reader, summaries, .. }, rollup, task) in backfills {
            if self.make_space(targets).await
                && summaries
                    .advance(table, &rollup, task, reader)
                    .await
                    .err()
                    .is_none_or(is_overrun)
            {
                return true;
            }
        }
        false
    }

    /// Keeps the dirty and the cached pages within their budget, and says whether it could.
    async fn make_space(&mut self, targets: &[Target]) -> bool {
        let context = &self.summaries.context;
        let dirty_bytes = |target: &Target| -> usize {
            target.summaries.rollups().iter().map(|rollup| rollup.unsaved().bytes).sum()
        };
        loop {
            let all_bytes = targets.iter().map(dirty_bytes).sum();
            if let Some(free_bytes) = context.rollups_budget_bytes.checked_sub(all_bytes) {
                context.pages.shrink_to(free_bytes);
                return true;
            }
            let began = Instant::now();
            let largest = targets.iter().max_by_key(|target| dirty_bytes(target));
            let largest = largest.expect("some shard has dirty pages");
            let before = dirty_bytes(largest);
            if !self.save(largest).await || dirty_bytes(largest) >= before {
                return false;
            }
            sleep(began.elapsed() * REST_PER_FORCED_SAVE).await;
        }
    }

    /// Replaces the checkpoints that may have rows which are being erased.
    async fn erase(&mut self, targets: &[Target]) {
        for target @ Target { table, reader, summaries, .. } in targets {
            if reader.must_erase_summaries()
                && reader.erasing() <= reader.through()
                && summaries.guarded(summaries.erase(table, reader)).await.flatten().is_ok()
                && self.save(target).await
            {
                reader.note_summaries_erased();
            }
        }
    }

    async fn save_those_due(&mut self, targets: &[Target]) {
        let config = self.summaries.context.config;
        for target in targets {
            let Unsaved { rows, bytes, is_changed } = target.summaries.unsaved();
            let activity = self.activity_of(target.shard);
            if std::mem::replace(&mut activity.rows, rows) != rows && !activity.has_failed {
                activity.at = Instant::now();
            }
            let is_idle = is_changed && activity.at.elapsed() >= IDLE;
            let pays =
                rows >= config.checkpoint_rows.max(bytes as u64 / config.checkpoint_bytes_per_row);
            if is_idle || pays {
                self.save(target).await;
            }
        }
    }

    /// Says whether the checkpoint was written.
    async fn save(&mut self, Target { shard, table, summaries, .. }: &Target) -> bool {
        let last = self.activity_of(*shard);
        if last.has_failed && last.at.elapsed() < RETRY {
            return false;
        }
        let saved = summaries.guarded(summaries.save(table)).await.flatten();
        if let Some(error) = saved.as_ref().err().filter(|_| !last.has_failed) {
            tracing::warn!(%shard, %error, "summaries cannot be saved, and will be tried again");
        }
        last.watchdog.note(saved.as_ref().err().map(Error::for_log));
        (last.at, last.rows, last.has_failed) = (Instant::now(), 0, saved.is_err());
        saved.is_ok()
    }

    fn activity_of(&mut self, shard: Shard) -> &mut Activity {
        let host = &self.summaries.context.host;
        let new = || {
            let watchdog = host.watchdog("summaries of {table} are not saved", Some(shard.table.0));
            Activity { at: Instant::now(), rows: 0, has_failed: false, watchdog }
        };
        self.activity.entry(shard).or_insert_with(new)
    }
}
