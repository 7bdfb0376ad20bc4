//! How a long scan uses more cores than one.
//!
//! Each further core gets a *fork*: an empty fold, which takes steps through the same morsels and is
//! then absorbed by the first. No step waits for another, so a thread that has lost its core holds
//! up only its own morsel. A fork stops when it finds no more rows, when it is full, or when other
//! long scans have come, for they all get equal shares of the cores.
//!
//! Each fork builds its own table of the same groups, and absorbing a group costs about what folding a
//! row does. So a fork pays only if it reads several rows for each group. It is started only if its
//! share of the rows that are left promises that, and after one that has not paid the scan goes on alone.
//! A fold that spills has no such limit: each fork writes runs of its own, and is never absorbed.

use std::{mem, pin::pin, sync::atomic::Ordering::Relaxed};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyfold_model::Result;
use tallyfold_store::Morsels;

use super::{Appetite, Done, Fold, SLICE_ROWS, Scanner, step};

/// Absorbing a larger one would keep a core from other work for too long.
const LARGEST_FORK_BYTES: usize = 64 << 20;
/// A full fork has paid if it took no more memory than this for each unit of its work.
const BYTES_PER_WORK: usize = 2;
/// A fold that is not small is forked only if each core will have this much work for each of its bytes.
const SMALL_FOLD_BYTES: usize = 1 << 20;
const WORK_PER_FORKED_BYTE: u64 = 2;
/// Each row may begin a group of about this size, so a fork that is nearly full takes few at a time.
const GROUP_BYTES: usize = 256;
const FEWEST_SLICE_ROWS: usize = 8192;

struct Fork<F> {
    fold: F,
    work: u64,
}

/// A fork after a step, what that did, and whether to take another.
type Stepped<F> = (Fork<F>, Done, Appetite);

/// All the forks of one scan.
pub struct Forks<'a, F> {
    scanner: &'a Scanner,
    morsels: Morsels,
    /// By the forks and by the first fold.
    pub done: Done,
    running: FuturesUnordered<BoxFuture<'a, Result<Stepped<F>>>>,
    stopped: Vec<F>,
    /// Whether it is one of the scanner's `long_scans`.
    has_claim: bool,
    are_groups_many: bool,
}

impl<'a, F: Fold> Forks<'a, F> {
    pub fn new(scanner: &'a Scanner, morsels: Morsels) -> Self {
        let (done, running, stopped, has_claim, are_groups_many) = Default::default();
        Self { scanner, morsels, done, running, stopped, has_claim, are_groups_many }
    }

    pub fn is_empty(&self) -> bool {
        self.running.is_empty() && self.stopped.is_empty()
    }

    pub fn take_stopped(&mut self) -> Option<F> {
        self.stopped.pop()
    }

    pub fn note_step(&mut self, done: Done) {
        self.done.rows += done.rows;
        self.done.work += done.work;
        self.scanner.note_progress();
    }

    /// Starts as many more as there are cores, memory and morsels for.
    pub fn spread(&mut self, first: &F) -> Result<()> {
        let share = self.work_left() / self.scanner.host.background_width() as u64;
        if !first.spills()
            && first.heap_bytes() > SMALL_FOLD_BYTES.max((share / WORK_PER_FORKED_BYTE) as usize)
        {
            return Ok(());
        }
        if !mem::replace(&mut self.has_claim, true) {
            self.scanner.long_scans.fetch_add(1, Relaxed);
        }
        let busy = (self.work_left() / self.scanner.config.step_work) as usize;
        let free = self.most().min(busy).saturating_sub(self.running.len() + self.stopped.len());
        for _ in 0..free.min(self.morsels.waiting().saturating_sub(1)) {
            let Some(fold) = first.fork(self.full_bytes())? else { break };
            self.start(Fork { fold, work: 0 });
        }
        Ok(())
    }

    /// Keeps the forks going while the first fold takes a step.
    pub async fn beside<T>(&mut self, step: impl Future<Output = Result<T>>) -> Result<T> {
        let mut step = pin!(step);
        loop {
            tokio::select! {
                biased;
                stepped = &mut step => return stepped,
                Some(stepped) = self.running.next() => self.go_on(stepped?),
            }
        }
    }

    /// Returns once there is a fork to absorb, or none at all.
    pub async fn wait_for_one(&mut self) -> Result<()> {
        while self.stopped.is_empty()
            && let Some(stepped) = self.running.next().await
        {
            self.go_on(stepped?);
        }
        Ok(())
    }

    fn most(&self) -> usize {
        let Scanner { host, long_scans, .. } = self.scanner;
        let cores = host.background_width() / long_scans.load(Relaxed);
        if self.are_groups_many { 0 } else { cores.saturating_sub(1) }
    }

    /// About the most work that is left, if the other rows take as much as those so far.
    fn work_left(&self) -> u64 {
        let rows_left = self.morsels.most_rows().saturating_sub(self.done.rows);
        (rows_left as f64 * self.done.work as f64 / self.done.rows.max(1) as f64) as u64
    }

    fn full_bytes(&self) -> usize {
        let Scanner { host, config, .. } = self.scanner;
        (config.forks_budget_bytes / host.background_width()).min(LARGEST_FORK_BYTES)
    }

    fn go_on(&mut self, (mut fork, done, appetite): Stepped<F>) {
        self.note_step(done);
        fork.work += done.work;
        let paid_bytes = self.full_bytes().max(fork.work as usize * BYTES_PER_WORK);
        self.are_groups_many |= !fork.fold.spills() && fork.fold.heap_bytes() > paid_bytes;
        match appetite {
            Appetite::More if self.running.len() < self.most() => self.start(fork),
            _ => self.stopped.push(fork.fold),
        }
    }

    fn start(&mut self, mut fork: Fork<F>) {
        let Scanner { host, config, .. } = self.scanner;
        let (morsels, step_work, full_bytes) =
            (self.morsels.clone(), config.long_step_work, self.full_bytes());
        let step = move || {
            let (done, appetite) = step(
                &morsels,
                step_work,
                |_| true,
                |tile| {
                    if fork.fold.spills() {
                        return fork.fold.add(tile, SLICE_ROWS);
                    }
                    let Some(space_bytes) = full_bytes.checked_sub(fork.fold.heap_bytes()) else {
                        return Ok(Appetite::Enough);
                    };
                    fork.fold
                        .add(tile, (space_bytes / GROUP_BYTES).clamp(FEWEST_SLICE_ROWS, SLICE_ROWS))
                },
            )?;
            if appetite == Appetite::Enough {
                fork.fold.close()?;
            }
            Ok((fork, done, appetite))
        };
        self.running.push(host.background(step).boxed());
    }
}

impl<F> Drop for Forks<'_, F> {
    fn drop(&mut self) {
        self.scanner.long_scans.fetch_sub(self.has_claim.into(), Relaxed);
    }
}
