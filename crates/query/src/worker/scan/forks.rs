//! How a long scan uses more cores than one.
//!
//! Each further core gets a *fork*: an empty fold, which takes steps through the same morsels and is
//! then absorbed by the first. No step waits for another, so a thread that has lost its core holds
//! up only its own morsel. A fork stops when it finds no more rows, when it is full, or when other
//! long scans have come, for they all get equal shares of the cores.
//!
//! Absorbing is done on one core, and for a group costs about what folding a row does. So a fork pays
//! only if it has read several rows for each group. After one that has not, the scan goes on alone.

use std::{mem, pin::pin, sync::atomic::Ordering::Relaxed};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyfold_model::Result;
use tallyfold_store::Morsels;

use super::{Appetite, Done, Fold, SLICE_ROWS, Scanner, step};

/// Absorbing a larger one would keep a core from other work for too long.
const LARGEST_FORK_BYTES: usize = 16 << 20;
/// A full fork has paid if it took no more memory than this for each unit of its work.
const BYTES_PER_WORK: usize = 2;
/// Each fork builds its own table of the same groups. So a fold that is not small is forked only once it
/// has done this much work for each of its bytes.
const SMALL_FOLD_BYTES: usize = 1 << 20;
const WORK_PER_FORKED_BYTE: usize = 8;
/// Each row may begin a group, so a fork that may soon be full takes only this many at a time.
const CAUTIOUS_ROWS: usize = 8192;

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
        let worth_bytes = SMALL_FOLD_BYTES.max(self.done.work as usize / WORK_PER_FORKED_BYTE);
        if self.done.work < self.scanner.config.long_work || first.heap_bytes() > worth_bytes {
            return Ok(());
        }
        if !mem::replace(&mut self.has_claim, true) {
            self.scanner.long_scans.fetch_add(1, Relaxed);
        }
        let free = self.most().saturating_sub(self.running.len() + self.stopped.len());
        for _ in 0..free.min(self.morsels.waiting().saturating_sub(1)) {
            let Some(fold) = first.fork()? else { break };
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
        let Scanner { host, config, long_scans, .. } = self.scanner;
        let cores = host.background_width() / long_scans.load(Relaxed);
        let earned = (self.done.work / config.long_work) as usize;
        if self.are_groups_many { 0 } else { earned.min(cores.saturating_sub(1)) }
    }

    fn full_bytes(&self) -> usize {
        let Scanner { host, config, .. } = self.scanner;
        (config.forks_budget_bytes / host.background_width()).min(LARGEST_FORK_BYTES)
    }

    fn go_on(&mut self, (mut fork, done, appetite): Stepped<F>) {
        self.note_step(done);
        fork.work += done.work;
        let paid_bytes = self.full_bytes().max(fork.work as usize * BYTES_PER_WORK);
        self.are_groups_many |= fork.fold.heap_bytes() > paid_bytes;
        match appetite {
            Appetite::More if self.running.len() < self.most() => self.start(fork),
            _ => self.stopped.push(fork.fold),
        }
    }

    fn start(&mut self, mut fork: Fork<F>) {
        let Scanner { host, config, .. } = self.scanner;
        let (morsels, step_work, full_bytes) =
            (self.morsels.clone(), config.step_work, self.full_bytes());
        let step = move || {
            let (done, appetite) = step(&morsels, step_work, |tile| {
                let heap_bytes = fork.fold.heap_bytes();
                let has_room = fork.work > 0 && heap_bytes < full_bytes / 4;
                if heap_bytes > full_bytes {
                    return Ok(Appetite::Enough);
                }
                fork.fold.add(tile, if has_room { SLICE_ROWS } else { CAUTIOUS_ROWS })
            })?;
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
