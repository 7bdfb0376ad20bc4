//! Works out which rows of a keyed shard are [superseded](crate::superseded).
//!
//! The outcome depends only on the rows and on the ledger's order, so replicas agree without a word. The
//! resolver follows the shard in *steps*: at once when a reader waits, and otherwise [now and then](pace).
//!
//! 1. The keys of the new rows are compared with the [newest time](crate::series_table) of their series. Nearly all are
//!    later, and that is all they cost. If most come in no order, a [filter](seen_keys) clears them instead.
//! 2. For the others, an [index of recent keys](recent_keys) and the zone maps say which batches may have
//!    them. For a batch that is merely late there are none.
//! 3. Those batches are [searched](search) for the row that counts, and each [loser](election) is marked. The usual
//!    [corrections] take a shorter way. If other keys are too many for a few searches, their rows are [sorted] on disk.
//! 4. So far the step's retractions have been ignored. The marks that name their rows are now [decided again](recount),
//!    all in one pass. For deletions, and for whatever is being erased, that is done before the first of these.
//!
//! Rows that are being erased are taken to be gone, whether or not this disk still has them. A `DELETE`
//! is true of all the versions of a key or of none, so it needs no marks of its own.

mod contested;
mod copy_guide;
mod corrections;
mod election;
mod finds;
mod foresight;
mod grants;
mod guides;
mod outcome;
mod pace;
mod points;
mod proof;
mod recent_keys;
mod recount;
mod rivals;
mod rows;
mod search;
mod seen_keys;
mod sightings;
mod sorted;
mod step;
mod sweep;

use std::{sync::Arc, time::Duration};

use tallyfold_model::{Error, Result, RetentionWatermark, Snapshot, Span};
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::rows::{Stop, each_block, stops_of};
pub use self::{
    foresight::{Expected, expect},
    grants::Grants,
    guides::prepare_guides,
    pace::note_committed,
    proof::has_series,
    rivals::{each_version, rivals},
};
use self::{
    grants::Estimate,
    pace::{REST, gather_news},
    proof::Proof,
    rows::Rows,
    step::Stepper,
    sweep::Sweep,
};
use crate::{
    key::{Key, KeyColumns},
    shard::LocalShard,
    shard_state::StepRemovals,
    shipping::marks::has_fallen_behind,
    superseded::Progress,
};

/// A checkpoint is written after the rows of so many blocks, which bounds what a restart reads again.
const UNSAVED_BLOCKS: usize = 16;
/// One block's rows are enough if the last checkpoint is this old, so that a steady load leaves little to redo.
const UNSAVED_FOR: Duration = Duration::from_secs(10);
/// A row that had to be searched for counts as so many.
const ROWS_PER_SEARCH: usize = 256;
/// A step cannot be interrupted, so a resolver that is far behind first leaves this long for a peer's list to be found.
const HEAD_START: Duration = Duration::from_millis(300);

struct Resolver {
    shard: Arc<LocalShard>,
    columns: Arc<KeyColumns>,
    stepper: Stepper,
    is_restored: bool,
    /// A step that has failed. Some of its marks may be in the list, so it is taken again as it was.
    unfinished: Option<Span>,
    proof: Option<Proof>,
    sweep: Option<Sweep>,
    /// The watermark for which the list was last swept in this incarnation.
    swept: Option<RetentionWatermark>,
    must_save: bool,
    saved: Instant,
    has_stepped: bool,
    /// Whether no marks have been spilled ahead since the last step.
    may_spill: bool,
    /// Whether any step has been due for the present list.
    has_begun: bool,
}

/// What a resolver does next.
enum Chore {
    Restore,
    BeginAgain(Progress),
    Step(Span, StepRemovals),
    Prove(Snapshot),
    Foresee(Snapshot, Vec<Key>),
    Sweep,
    SplitPage(u64),
    Spill,
    Save,
}

/// Keeps a shard's list up with its rows until the shard is removed. It ends at once if the table has no key.
pub async fn keep_resolved(shard: &Arc<LocalShard>) {
    let folder = &shard.folder;
    let columns = loop {
        let advanced = folder.advanced.notified();
        match folder.key_columns() {
            Ok(Some(columns)) => break columns.clone(),
            Err(_) if folder.removed.run_until_cancelled(advanced).await.is_some() => {}
            _ => return,
        }
    };
    let mut resolver = Resolver::new(shard.clone(), columns);
    let mut failures = 0u64;
    let watchdog = folder.watchdog("corrections of {table} are not worked in");
    while !folder.removed.is_cancelled() {
        let (advanced, wanted) = (folder.advanced.notified(), folder.superseded.wanted.notified());
        let mut turn = folder.superseded.turn.lock().await;
        if std::mem::take(&mut turn.is_replaced) {
            resolver.forget_rows();
            resolver.must_save = true;
        }
        resolver.note_lag();
        let Some(chore) = resolver.next_chore() else {
            drop(turn);
            watchdog.note(None);
            let news = async {
                tokio::select! {
                    biased;
                    () = wanted => {}
                    () = gather_news(folder, advanced) => {}
                }
            };
            folder.removed.run_until_cancelled(news).await;
            continue;
        };
        let is_step = matches!(chore, Chore::Step(..));
        if is_step && !std::mem::replace(&mut resolver.has_begun, true) && has_fallen_behind(folder)
        {
            drop(turn);
            folder.context.damage_found.notify_one();
            sleep(HEAD_START).await;
            continue;
        }
        let estimate = match &chore {
            Chore::Step(span, removed) => {
                let shard = (&*folder.shard_state.lock(), &*resolver.columns);
                Estimate::of_step(shard, *span, removed.retracted_rows)
            }
            _ => Estimate::default(),
        };
        let grant = folder.context.chores.reserve(estimate);
        let Some(grant) = folder.removed.run_until_cancelled(grant).await else { break };
        let outcome;
        let work = move |_: &Arc<LocalShard>| {
            let _grant = grant;
            (Error::instead_of_panic(|| resolver.carry_out(chore)), resolver)
        };
        (outcome, resolver) = shard.io(work).await;
        turn.is_amid_step = resolver.unfinished.is_some();
        drop(turn);
        watchdog.note(outcome.as_ref().err().map(Error::for_log));
        failures = if outcome.is_ok() { 0 } else { failures + 1 };
        // An expiry or an erasure may overtake a chore, which is then simply done again.
        let (Err(error), 2..) = (outcome, failures) else { continue };
        if failures == 2 {
            let (path, error) = (&folder.path, error.for_log());
            tracing::warn!(
                path,
                error,
                "the list of superseded rows is held up, and will be tried again"
            );
        }
        // A reader must not wait because the list cannot be written, as on a full disk.
        match is_step {
            true => sleep(REST).await,
            false => drop(timeout(REST, folder.superseded.wanted.notified()).await),
        }
    }
    // A page that is still being shipped would make the deleted folder again.
    drop(folder.superseded.turn.lock().await);
}

impl Resolver {
    fn new(shard: Arc<LocalShard>, columns: Arc<KeyColumns>) -> Self {
        let stepper = Stepper::new(&shard.folder);
        let (is_restored, unfinished, sweep, swept, must_save, has_stepped) = Default::default();
        Self {
            shard,
            columns,
            stepper,
            is_restored,
            unfinished,
            proof: None,
            sweep,
            swept,
            must_save,
            saved: Instant::now(),
            has_stepped,
            may_spill: false,
            has_begun: false,
        }
    }

    /// For a list that has taken the place of the one that it was working on.
    fn forget_rows(&mut self) {
        self.stepper = Stepper::new(&self.shard.folder);
        self.shard.folder.series.write().forget_times();
        (self.unfinished, self.sweep, self.swept) = (None, None, None);
        self.has_begun = false;
    }

    fn note_lag(&self) {
        let folder = &self.shard.folder;
        let state = folder.shard_state.lock();
        let after = folder.resolved(&state).map_or(Snapshot::EMPTY, |progress| progress.through);
        let mut lag = folder.superseded.lag.lock();
        lag.note(Span { after, through: state.followed() });
        lag.has_caught_up |= state.is_fed && state.cursor() <= after;
    }

    fn next_chore(&mut self) -> Option<Chore> {
        let folder = &self.shard.folder;
        if !self.is_restored {
            return Some(Chore::Restore);
        }
        let trimmed = self.shard.notice.erasing();
        let state = folder.shard_state.lock();
        let (erasing, generation) = (state.removals.erasing(), state.generation());
        (trimmed <= erasing && state.knows_removals_through(erasing)).then_some(())?;
        // A batch that is given up leaves every snapshot, and a forgotten removal can no longer be followed.
        let progress =
            folder.resolved(&state).filter(|it| state.removals.state().erased <= it.erased);
        let Some(progress) = progress else {
            let through = Snapshot::EMPTY;
            return Some(Chore::BeginAgain(Progress {
                through,
                exact_from: erasing,
                erased: erasing,
                generation,
            }));
        };
        let unresolved = Span { after: progress.through, through: state.followed() };
        if let Some(span) = self.unfinished {
            return (span.through <= unresolved.through)
                .then(|| Chore::Step(span, state.removals_of_step(span)));
        }
        let watermark =
            state.pinned.lowest().map_or(generation.watermark, |it| it.min(generation.watermark));
        let is_swept = erasing <= progress.erased && self.swept == Some(watermark);
        if self.sweep.is_none() && !is_swept && erasing <= progress.through {
            let removed = state.removals_in(Span { after: progress.erased, through: erasing });
            self.sweep = Some(Sweep::new(erasing, watermark, removed));
            self.swept = Some(watermark);
        }
        let unsaved_rows =
            self.stepper.unsaved_rows + ROWS_PER_SEARCH * self.stepper.unsaved_searches;
        let blocks = if self.saved.elapsed() < UNSAVED_FOR { UNSAVED_BLOCKS } else { 1 };
        if std::mem::take(&mut self.must_save)
            || unsaved_rows >= blocks * folder.context.config.block_rows
        {
            return Some(Chore::Save);
        }
        let must_prove = Proof::is_due(folder, &state);
        // Writers wait for a proof, so it begins before any backlog.
        self.has_stepped |= must_prove && self.proof.is_none();
        let upkeep = match &self.sweep {
            _ if must_prove => Some(Chore::Prove(progress.through)),
            Some(sweep) if sweep.erasing <= unresolved.through => Some(Chore::Sweep),
            _ => (folder.superseded.erased_on_disk() < progress.erased).then_some(Chore::Save),
        };
        let upkeep = upkeep.or(folder.superseded.oversized.lock().map(Chore::SplitPage));
        // Steps take turns with the upkeep, so that neither readers nor an erasure wait for long.
        self.has_stepped = !unresolved.is_empty() && (upkeep.is_none() || !self.has_stepped);
        let span = self.has_stepped.then(|| state.next_step(unresolved));
        let foresee = || {
            let keys = folder.expected.take().filter(|_| erasing <= progress.through)?;
            Some(Chore::Foresee(progress.through, keys))
        };
        let spill = self.may_spill && folder.superseded.is_nearly_full();
        span.map(|span| Chore::Step(span, state.removals_of_step(span)))
            .or(upkeep)
            .or_else(foresee)
            .or(spill.then_some(Chore::Spill))
    }

    fn carry_out(&mut self, chore: Chore) -> Result<()> {
        let Self { shard, columns, .. } = self;
        let (folder, list) = (&shard.folder, &shard.folder.superseded);
        let erasing = folder.shard_state.lock().removals.erasing();
        let rows = |as_of| {
            Result::<_>::Ok(Rows { shard, table: folder.table()?, columns, as_of, range: None })
        };
        match chore {
            Chore::Restore => {
                list.restore()?;
                self.is_restored = true;
            }
            Chore::BeginAgain(progress) => {
                list.begin_again(progress);
                self.forget_rows();
            }
            Chore::Step(span, removed) => {
                let is_retry = self.unfinished.replace(span).is_some();
                list.advance(|progress| progress.exact_from = progress.exact_from.max(erasing));
                let (began, rows_before) = (Instant::now(), self.stepper.unsaved_rows);
                self.stepper.step(&rows(removed.as_of)?, span, (&removed, is_retry))?;
                list.effort.lock().note_step(self.stepper.unsaved_rows - rows_before, began);
                list.advance(|progress| progress.through = progress.through.max(span.through));
                (self.unfinished, self.may_spill) = (None, true);
            }
            Chore::Prove(resolved) => {
                let (begun, sightings) = (self.proof.take(), &mut self.stepper.sightings);
                self.proof = Proof::advance(begun, (&rows(erasing)?, resolved), sightings);
            }
            Chore::Foresee(resolved, keys) => {
                self.stepper.foresee(&rows(resolved)?, keys)?;
            }
            Chore::Sweep => {
                let rows = rows(erasing)?;
                if self.sweep.as_mut().map(|sweep| sweep.advance(&rows)).transpose()? == Some(false)
                {
                    self.must_save = self.sweep.take().is_some_and(|sweep| sweep.has_written);
                }
            }
            Chore::SplitPage(hash) => {
                let split = list.split_page(hash);
                *list.oversized.lock() = None;
                self.must_save = true;
                split?;
            }
            Chore::Spill => {
                self.may_spill = false;
                // If the disk goes on refusing, the step that must spill will say so.
                list.spill_ahead().ok();
            }
            Chore::Save => {
                (self.stepper.unsaved_rows, self.stepper.unsaved_searches) = (0, 0);
                self.saved = Instant::now();
                list.save()?;
            }
        }
        self.shard.folder.advanced.notify_waiters();
        Ok(())
    }
}
