//! Runs a scan in short steps, so that it can be cancelled and others get their turn at a core.
//!
//! One that reads a shard from its beginning, and is long, goes on in the background.
//! One that only catches up with new batches does not: on a busy machine it would never do so.

use std::{
    ops::ControlFlow::{Break, Continue},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, Ordering},
    },
};

use arrow::array::RecordBatch;
use tallyfold_host::Host;
use tallyfold_model::{Result, Snapshot, Span};
use tallyfold_store::Scanned;

/// A few milliseconds of work.
const ROWS_PER_STEP: u64 = 200_000;
/// The first step is shorter, since all the workers of a machine take it at once and at full priority.
const ROWS_AT_FIRST: u64 = 20_000;
/// A scan of fewer is over too soon to hurt others, and on a busy machine would wait long for a core.
const LONG_ROWS: u64 = 500_000;

/// Whether a fold wants more rows.
pub enum Appetite {
    More,
    Enough,
}

/// Feeds rows to folds, and counts the steps for those who wonder if this node is stuck.
#[derive(Clone)]
pub struct Scanner {
    host: Host,
    steps: Arc<AtomicU16>,
    /// Whether the last scan from a beginning was long, so that the next is taken to be.
    was_long: Arc<AtomicBool>,
}

impl Scanner {
    pub fn new(host: Host) -> Self {
        Self { host, steps: Arc::default(), was_long: Arc::default() }
    }

    pub fn progress(&self) -> u16 {
        self.steps.load(Ordering::Relaxed)
    }

    pub fn note_progress(&self) {
        self.steps.fetch_add(1, Ordering::Relaxed);
    }

    /// The state, and how many rows were read for it. `span` is that of the rows.
    pub async fn fold<State: Send + 'static>(
        &self,
        span: Span,
        state: State,
        rows: impl Iterator<Item = Result<Scanned>> + Send + 'static,
        add: impl FnMut(&mut State, RecordBatch) -> Result<Appetite> + Send + 'static,
    ) -> Result<(State, u64)> {
        self.fold_then(span, state, rows, add, Ok).await
    }

    /// The same, with `finish` as a part of the last step. For a batch or two, going to another
    /// thread and back costs as much as the work.
    pub async fn fold_then<State: Send + 'static, T: Send + 'static>(
        &self,
        span: Span,
        mut state: State,
        mut rows: impl Iterator<Item = Result<Scanned>> + Send + 'static,
        mut add: impl FnMut(&mut State, RecordBatch) -> Result<Appetite> + Send + 'static,
        mut finish: impl FnOnce(State) -> Result<T> + Send + 'static,
    ) -> Result<(T, u64)> {
        let (mut seen, is_whole) = (0, span.after == Snapshot::EMPTY);
        let long_rows = if self.was_long.load(Ordering::Relaxed) { 1 } else { LONG_ROWS };
        loop {
            let is_long = is_whole && seen >= long_rows;
            let step = move || -> Result<_> {
                Ok(match step(&mut state, &mut rows, &mut add, &mut seen)? {
                    Appetite::More => Continue((state, rows, add, finish, seen)),
                    Appetite::Enough => Break((finish(state)?, seen)),
                })
            };
            let next = match is_long {
                true => self.host.background(step).await,
                false => self.host.compute(step).await,
            };
            self.note_progress();
            (state, rows, add, finish, seen) = match next? {
                Continue(more) => more,
                Break((done, seen)) => {
                    if is_whole && seen > ROWS_AT_FIRST {
                        self.was_long.store(seen >= LONG_ROWS, Ordering::Relaxed);
                    }
                    return Ok((done, seen));
                }
            };
        }
    }
}

fn step<State>(
    state: &mut State,
    rows: impl Iterator<Item = Result<Scanned>>,
    mut add: impl FnMut(&mut State, RecordBatch) -> Result<Appetite>,
    seen: &mut u64,
) -> Result<Appetite> {
    let pause = if *seen == 0 { ROWS_AT_FIRST } else { *seen + ROWS_PER_STEP };
    for scanned in rows {
        let Scanned { rows: batch, read_rows } = scanned?;
        *seen += read_rows as u64;
        match add(state, batch)? {
            Appetite::More if *seen < pause => {}
            appetite => return Ok(appetite),
        }
    }
    Ok(Appetite::Enough)
}
