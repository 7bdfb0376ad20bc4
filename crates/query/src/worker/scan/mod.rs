//! Runs a scan in short steps, so that it can be cancelled and others get their turn at a core.
//!
//! One that reads a shard from its beginning, and is long, goes on in the background, and spreads
//! over the cores there: see `forks`. One that only catches up with new batches does not: on a busy
//! machine it would never do so.

mod forks;
mod reservation;
#[cfg(test)]
mod tests;

use std::{
    ops::ControlFlow::{Break, Continue},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, AtomicUsize, Ordering},
    },
};

use futures::FutureExt;
use tallyfold_codec::Tile;
use tallyfold_host::{Budget, Host};
use tallyfold_model::{Result, Snapshot, Span};
use tallyfold_store::Morsels;

use self::{forks::Forks, reservation::TileReservation};

/// A fold takes this many rows at a time, which keeps their columns in the CPU's cache.
const SLICE_ROWS: usize = 1 << 16;

/// When a scan is long, and what it may then take. Work is counted as by [`Tile::take_work`].
#[derive(Clone, Copy, Debug)]
pub struct ScanConfig {
    /// A few milliseconds of work.
    pub step_work: u64,
    /// The same for a scan with forks, whose steps delay only other work in the background. Between two steps
    /// its core is idle until two threads have woken.
    pub long_step_work: u64,
    /// A scan of less is over too soon to hurt others, and on a busy machine would wait long for a
    /// core. One of more may take other cores too. At least 1.
    pub long_work: u64,
    /// The memory for what all scans fold on those other cores.
    pub forks_budget_bytes: usize,
    /// The memory for the tiles that all scans have in hand.
    pub tiles_budget_bytes: usize,
}

impl ScanConfig {
    /// For tests: every scan is long, and pauses wherever it can.
    pub const EAGER: Self = Self {
        step_work: 1,
        long_step_work: 1,
        long_work: 1,
        forks_budget_bytes: 64 << 10,
        tiles_budget_bytes: 0,
    };

    pub(crate) fn with_budgets(forks_budget_bytes: usize, tiles_budget_bytes: usize) -> Self {
        Self {
            step_work: 2_000_000,
            long_step_work: 8_000_000,
            long_work: 8_000_000,
            forks_budget_bytes,
            tiles_budget_bytes,
        }
    }

    /// The first step is shorter, since all the workers of a machine take it at once and at full priority.
    fn first_work(&self) -> u64 {
        self.step_work / 40
    }
}

/// Whether a fold wants more rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Appetite {
    More,
    Enough,
}

/// What a scan makes of its rows. It must not matter in which order they come.
pub trait Fold: Sized + Send + 'static {
    /// Takes some or all of a tile's rows. It must grow by no more than `most_rows` rows could make it.
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite>;
    /// One like it that has seen no rows, unless it may have enough before the end. It will be stopped
    /// once it takes more than `full_bytes`.
    fn fork(&self, full_bytes: usize) -> Result<Option<Self>>;
    /// Whether it hands on its rows by itself whenever it is full. Its forks then pay however many its groups
    /// are, since none of those is absorbed.
    fn spills(&self) -> bool {
        false
    }
    /// Tells a fork, on its own core, that it has had its last row. What it hands on by itself now
    /// need not be absorbed.
    fn close(&mut self) -> Result<()> {
        Ok(())
    }
    /// Takes in all that a fork has seen.
    fn absorb(&mut self, fork: Self) -> Result<()>;
    fn heap_bytes(&self) -> usize;
}

/// Feeds rows to folds, and counts the steps for those who wonder if this node is stuck.
#[derive(Clone)]
pub struct Scanner {
    host: Host,
    config: ScanConfig,
    tiles: Budget,
    steps: Arc<AtomicU16>,
    /// Whether the last scan from a beginning was long, so that the next is taken to be.
    was_long: Arc<AtomicBool>,
    /// How many scans have a claim on the background's cores.
    long_scans: Arc<AtomicUsize>,
}

impl Scanner {
    pub fn new(host: Host, config: ScanConfig) -> Self {
        let (steps, was_long, long_scans) = Default::default();
        Self {
            tiles: host.budget(config.tiles_budget_bytes),
            host,
            config,
            steps,
            was_long,
            long_scans,
        }
    }

    pub fn progress(&self) -> u16 {
        self.steps.load(Ordering::Relaxed)
    }

    pub fn note_progress(&self) {
        self.steps.fetch_add(1, Ordering::Relaxed);
    }

    /// What `finish` makes of the fold, and how many rows were read for it. `span` is that of the
    /// rows. `finish` is a part of the last step: for a batch or two, going to another thread and
    /// back costs as much as the work.
    pub async fn fold<F: Fold, T: Send + 'static>(
        &self,
        span: Span,
        mut fold: F,
        morsels: Morsels,
        mut finish: impl FnOnce(F) -> Result<T> + Send + 'static,
    ) -> Result<(T, u64)> {
        let (config, is_whole) = (self.config, span.after == Snapshot::EMPTY);
        let long_work = if self.was_long.load(Ordering::Relaxed) { 1 } else { config.long_work };
        let mut forks = Forks::new(self, morsels.clone());
        let mut reservation = TileReservation::new(&self.tiles);
        loop {
            forks.beside(reservation.wait().map(Ok)).await?;
            let is_long = is_whole && forks.done.work >= long_work;
            if is_long {
                forks.spread(&fold)?;
            }
            let work = match forks.done.work {
                0 => config.first_work(),
                _ if forks.is_empty() => config.step_work,
                _ => config.long_step_work,
            };
            // Only `spread` adds a fork, so a fold that is alone now stays so until its step has ended.
            let (stopped, is_alone, morsels) =
                (forks.take_stopped(), forks.is_empty(), morsels.clone());
            let step = move || -> Result<_> {
                stopped.map_or(Ok(()), |fork| fold.absorb(fork))?;
                let fits = |bytes| reservation.try_resize(bytes);
                let (done, appetite) =
                    step(&morsels, work, fits, |tile| fold.add(tile, SLICE_ROWS))?;
                let next = match if reservation.is_lacking() { Appetite::More } else { appetite } {
                    Appetite::Enough if is_alone => Break(finish(fold)?),
                    appetite => Continue((fold, finish, reservation, appetite)),
                };
                Ok((done, next))
            };
            let (done, next) = match is_long {
                true => forks.beside(self.host.background(step)).await,
                false => self.host.compute(step).await,
            }?;
            forks.note_step(done);
            let appetite;
            (fold, finish, reservation, appetite) = match next {
                Continue(more) => more,
                Break(finished) => {
                    if is_whole && forks.done.work > config.first_work() {
                        self.was_long.store(forks.done.work >= config.long_work, Ordering::Relaxed);
                    }
                    return Ok((finished, forks.done.rows));
                }
            };
            if let Appetite::Enough = appetite {
                forks.wait_for_one().await?;
            }
        }
    }
}

/// How many rows some steps have covered, and what work that was.
#[derive(Clone, Copy, Default)]
struct Done {
    rows: u64,
    work: u64,
}

/// Does about so much work. Says what it did, and `Enough` also if it found no more rows that fit.
fn step(
    morsels: &Morsels,
    most_work: u64,
    mut fits: impl FnMut(usize) -> bool,
    mut add: impl FnMut(&mut Tile) -> Result<Appetite>,
) -> Result<(Done, Appetite)> {
    let mut done = Done::default();
    while let Some(mut tile) = morsels.next_tile_if(&mut fits)? {
        done.rows += tile.take_rows_covered() as u64;
        let mut appetite = Appetite::More;
        while !tile.is_finished() && appetite == Appetite::More {
            appetite = add(&mut tile)?;
            done.work += tile.take_work() as u64;
            if done.work >= most_work {
                break;
            }
        }
        if !tile.is_finished() {
            morsels.put_back(tile);
        }
        if appetite == Appetite::Enough || done.work >= most_work {
            return Ok((done, appetite));
        }
    }
    Ok((done, Appetite::Enough))
}
