//! Runs a scan in short steps, so that it can be cancelled and others get their turn at a core.
//! One that needs more than a step goes on in the background, out of the way of the short ones.

use std::sync::{
    Arc,
    atomic::{AtomicU16, Ordering},
};

use arrow::array::RecordBatch;
use tallyfold_host::Host;
use tallyfold_model::Result;
use tallyfold_store::Scanned;

/// A few milliseconds of work.
const ROWS_PER_STEP: u64 = 200_000;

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
}

impl Scanner {
    pub fn new(host: Host) -> Self {
        Self { host, steps: Arc::default() }
    }

    pub fn progress(&self) -> u16 {
        self.steps.load(Ordering::Relaxed)
    }

    pub fn note_progress(&self) {
        self.steps.fetch_add(1, Ordering::Relaxed);
    }

    /// The state, and how many rows were read for it.
    pub async fn fold<State, Rows, Add>(
        &self,
        mut state: State,
        mut rows: Rows,
        mut add: Add,
    ) -> Result<(State, u64)>
    where
        State: Send + 'static,
        Rows: Iterator<Item = Result<Scanned>> + Send + 'static,
        Add: FnMut(&mut State, RecordBatch) -> Result<Appetite> + Send + 'static,
    {
        let mut seen = 0;
        loop {
            let is_long = seen > 0;
            let step = move || {
                let appetite = step(&mut state, &mut rows, &mut add, &mut seen);
                (state, rows, add, seen, appetite)
            };
            let appetite;
            (state, rows, add, seen, appetite) = match is_long {
                true => self.host.background(step).await,
                false => self.host.compute(step).await,
            };
            self.note_progress();
            if let Appetite::Enough = appetite? {
                return Ok((state, seen));
            }
        }
    }
}

fn step<State>(
    state: &mut State,
    rows: impl Iterator<Item = Result<Scanned>>,
    mut add: impl FnMut(&mut State, RecordBatch) -> Result<Appetite>,
    seen: &mut u64,
) -> Result<Appetite> {
    let pause = *seen + ROWS_PER_STEP;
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
