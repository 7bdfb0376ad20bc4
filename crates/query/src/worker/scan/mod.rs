//! Runs a scan in short steps, so that it can be cancelled and others get their turn at a core.
//!
//! One that reads a shard from its beginning, and is long, goes on in the background, and spreads
//! over the cores there: see `forks`. One that only catches up with new batches does not: on a busy
//! machine it would never do so.

mod forks;
#[cfg(test)]
mod tests;

use std::{
    ops::ControlFlow::{Break, Continue},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, AtomicUsize, Ordering},
    },
};

use arrow::array::RecordBatch;
use tallyfold_host::Host;
use tallyfold_model::{Result, Snapshot, Span};
use tallyfold_store::{Morsels, Scanned};

use self::forks::Forks;

/// When a scan is long, and what it may then take.
#[derive(Clone, Copy, Debug)]
pub struct ScanConfig {
    /// A few milliseconds of work.
    pub step_rows: u64,
    /// A scan of fewer is over too soon to hurt others, and on a busy machine would wait long for a
    /// core. One of more may take another core each time that it has read so many. At least 1.
    pub long_rows: u64,
    /// The memory for what all scans fold on those other cores.
    pub forks_budget_bytes: usize,
}

impl ScanConfig {
    /// For tests: every scan is long, and pauses wherever it can.
    pub const EAGER: Self = Self { step_rows: 1, long_rows: 1, forks_budget_bytes: 64 << 10 };

    pub(crate) fn with_forks_budget(forks_budget_bytes: usize) -> Self {
        Self { step_rows: 200_000, long_rows: 500_000, forks_budget_bytes }
    }

    /// The first step is shorter, since all the workers of a machine take it at once and at full priority.
    fn first_rows(&self) -> u64 {
        self.step_rows / 10
    }
}

/// Whether a fold wants more rows.
pub enum Appetite {
    More,
    Enough,
}

/// What a scan makes of its rows. It must not matter in which order they come.
pub trait Fold: Sized + Send + 'static {
    fn add(&mut self, rows: RecordBatch) -> Result<Appetite>;
    /// One like it that has seen no rows, unless it may have enough before the end.
    fn fork(&self) -> Result<Option<Self>>;
    /// Takes in all that a fork has seen.
    fn absorb(&mut self, fork: Self) -> Result<()>;
    fn heap_bytes(&self) -> usize;
}

/// Feeds rows to folds, and counts the steps for those who wonder if this node is stuck.
#[derive(Clone)]
pub struct Scanner {
    host: Host,
    config: ScanConfig,
    steps: Arc<AtomicU16>,
    /// Whether the last scan from a beginning was long, so that the next is taken to be.
    was_long: Arc<AtomicBool>,
    /// How many scans have a claim on the background's cores.
    long_scans: Arc<AtomicUsize>,
}

impl Scanner {
    pub fn new(host: Host, config: ScanConfig) -> Self {
        let (steps, was_long, long_scans) = Default::default();
        Self { host, config, steps, was_long, long_scans }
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
        let long_rows = if self.was_long.load(Ordering::Relaxed) { 1 } else { config.long_rows };
        let mut forks = Forks::new(self, morsels.clone());
        loop {
            let is_long = is_whole && forks.seen_rows >= long_rows;
            let rows = if forks.seen_rows == 0 { config.first_rows() } else { config.step_rows };
            if is_long {
                forks.spread(&fold)?;
            }
            // Only `spread` adds a fork, so a fold that is alone now stays so until its step has ended.
            let (stopped, is_alone, morsels) =
                (forks.take_stopped(), forks.is_empty(), morsels.clone());
            let step = move || -> Result<_> {
                stopped.map_or(Ok(()), |fork| fold.absorb(fork))?;
                let (read_rows, appetite) = step(&morsels, rows, |rows| fold.add(rows))?;
                let next = match appetite {
                    Appetite::Enough if is_alone => Break(finish(fold)?),
                    appetite => Continue((fold, finish, appetite)),
                };
                Ok((read_rows, next))
            };
            let (read_rows, next) = match is_long {
                true => forks.beside(self.host.background(step)).await,
                false => self.host.compute(step).await,
            }?;
            forks.note_step(read_rows);
            let appetite;
            (fold, finish, appetite) = match next {
                Continue(more) => more,
                Break(done) => {
                    if is_whole && forks.seen_rows > config.first_rows() {
                        self.was_long.store(forks.seen_rows >= config.long_rows, Ordering::Relaxed);
                    }
                    return Ok((done, forks.seen_rows));
                }
            };
            if let Appetite::Enough = appetite {
                forks.wait_for_one().await?;
            }
        }
    }
}

/// Reads about so many rows. Says how many, and `Enough` also if it found no more.
fn step(
    morsels: &Morsels,
    most_rows: u64,
    mut add: impl FnMut(RecordBatch) -> Result<Appetite>,
) -> Result<(u64, Appetite)> {
    let mut seen = 0;
    for scanned in morsels.rows() {
        let Scanned { rows, read_rows } = scanned?;
        seen += read_rows as u64;
        match add(rows)? {
            Appetite::More if seen < most_rows => {}
            appetite => return Ok((seen, appetite)),
        }
    }
    Ok((seen, Appetite::Enough))
}
