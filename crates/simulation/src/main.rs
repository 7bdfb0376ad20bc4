//! Whole clusters in one thread, under faults that a seed replays.
//!
//! The nodes are the real ones, on simulated machines and a simulated network, with a clock that
//! jumps ahead whenever all of them wait. The clients and the checker are those of
//! `tallyfold bench --faults`. Only HTTP, TCP and the ledger's file format are left out.
//!
//! - [`world`] keeps the machines, and starts and stops their nodes.
//! - [`doors`] lets the clients in, and [`connections`] holds their transactions open.
//! - [`story`] is what happens in one seed: a [`scene`], then a [`storm`], then an [`audit`].
//! - [`reconfiguration`] takes the place of scene and storm from seed 1,000,000 on: the voters
//!   change.
//! - [`mixing`] follows the storm from seed 2,000,000 on: summaries are lost, damaged and swapped.
//! - [`sealing`] takes the place of all these from seed 3,000,000 on: crashes at each step of sealing.
//! - [`outages`] takes their place from seed 4,000,000 on: troubles of the ledger that last long.
//! - [`tailing`] adds, from seed 5,000,000 on, offsets, `TRUNCATE` and streamed rows to any of those
//!   troubles, or to wrong [`clocks`].
//! - [`forgetting`] is the trouble from seed 6,000,000 on: most voters go back to older disks at once.
//!   From seed 7,000,000 on they do so twice, while clocks jump and workers join.
//! - [`stalls`] is the trouble from seed 8,000,000 on: the syncs of some files are far slower than others.
//! - [`keyed`] adds, from seed 9,000,000 on, a keyed table to most of these troubles.
//! - [`regions`] is the trouble from seed 20,000,000 on: one of two regions is lost, and both grow.
//! - [`lasting`] adds, from seed 30,000,000 on, a view that outlives its rows to the troubles of [`keyed`].
//! - [`edits`] adds to those, from seed 40,000,000 on, `UPDATE`, `MERGE` and `ALTER TABLE` on a keyed table that expires,
//!   and from seed 41,000,000 on a large `UPDATE` whose keys are being corrected.
//! - [`growth`] is the trouble from seed 50,000,000 on: disks fill, workers join, and keys change hands amid faults.
//! - [`refills`] is the trouble from seed 62,000,000 on: lists of superseded rows are shipped amid faults.
//! - [`fading`] adds, in every other seed, a table whose batches expire within seconds.
//!
//! `cargo simulate 0 --count 10000` runs many seeds, and `cargo simulate 812 --log debug` looks
//! into one. This crate must not know any node's insides: it breaks what lies under a node, and
//! judges by what comes out.

#![recursion_limit = "256"]

mod audit;
mod clocks;
mod connections;
mod doors;
mod edits;
mod fading;
mod forgetting;
mod growth;
mod keyed;
mod lasting;
mod mixing;
mod outages;
mod reconfiguration;
mod refills;
mod regions;
mod scene;
mod sealing;
mod stalls;
mod storm;
mod story;
mod tailing;
mod world;

use std::{
    cell::RefCell,
    io,
    path::PathBuf,
    process::ExitCode,
    sync::atomic::{AtomicU64, Ordering},
    time::Instant,
};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use tallyfold_workload::faults::{History, Verdict, check};
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

/// Runs simulated clusters under faults, and checks each promise.
#[derive(Parser)]
struct Args {
    /// The first seed
    seed: u64,
    /// How many seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The first order in which tasks wake; `cargo test` cannot fix that, and meets another each time
    #[arg(long, default_value_t = 0)]
    schedule: u64,
    /// Under how many such orders each seed runs
    #[arg(long, default_value_t = 1)]
    schedules: u64,
    /// How many run at once [default: one a core]
    #[arg(long)]
    threads: Option<usize>,
    /// What to print of the nodes' logs, such as debug or tallyfold_ledger=trace
    #[arg(long, value_name = "FILTER", default_value = "off")]
    log: String,
    /// Save the clients' history to this file
    #[arg(long, value_name = "FILE", conflicts_with = "count")]
    history: Option<PathBuf>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let logs = tracing_subscriber::fmt().with_env_filter(&args.log).with_timer(SimulatedTime);
    logs.with_ansi(false).with_writer(io::stderr).init();
    let threads = args.threads.or(std::thread::available_parallelism().ok().map(usize::from));
    let [taken, failed, batches, answers, partial_answers] = [0; 5].map(AtomicU64::new);
    let add = |total: &AtomicU64, more: usize| total.fetch_add(more as u64, Ordering::Relaxed);
    let runs = args.count * args.schedules;
    let work = || {
        while let Some(nth) = Some(add(&taken, 1)).filter(|&nth| nth < runs) {
            let (seed, schedule) = (args.seed + nth % args.count, args.schedule + nth / args.count);
            match judge(seed, schedule, args.history.as_ref()) {
                Ok(verdict) => {
                    add(&batches, verdict.batches);
                    add(&answers, verdict.answers);
                    add(&partial_answers, verdict.partial_answers);
                }
                Err(error) => {
                    add(&failed, 1);
                    println!(
                        "FAILED; to repeat: cargo simulate {seed} --schedule {schedule} --log info\n{error:#}\n"
                    );
                }
            }
        }
    };
    let began = Instant::now();
    std::thread::scope(|scope| (0..threads.unwrap_or(1)).for_each(|_| drop(scope.spawn(work))));
    println!(
        "{failed:?} of {runs} runs failed in {:.0?}; the rest saved {batches:?} batches and gave \
         {answers:?} answers, {partial_answers:?} of them partial",
        began.elapsed()
    );
    if failed.into_inner() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn judge(seed: u64, schedule: u64, save_to: Option<&PathBuf>) -> Result<Verdict> {
    let (history, ending) = simulate(seed, schedule)?;
    save_to.map(|path| history.save(path)).transpose()?;
    let verdict = check(&history);
    if let Err(error) = ending {
        bail!("{error:#}\n{verdict}");
    }
    ensure!(verdict.violations.is_empty(), "{verdict}");
    Ok(verdict)
}

thread_local! {
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
    static DAWN: RefCell<Option<tokio::time::Instant>> = const { RefCell::new(None) };
}

/// Unoptimised code needs a little more than the 2 MiB of an ordinary thread.
const STACK_BYTES: usize = 16 << 20;

/// Runs one seed: what the clients saw, and whether the cluster came out of it whole.
fn simulate(seed: u64, schedule: u64) -> Result<(History, Result<()>)> {
    // A statement's whole way, down to a worker's scan, may be on this one stack.
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    let outcome = thread.spawn(move || simulate_here(seed, schedule))?.join();
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[cfg_attr(not(tokio_unstable), expect(unused_variables))]
fn simulate_here(seed: u64, schedule: u64) -> Result<(History, Result<()>)> {
    notice_panics();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // Tokio shuffles the order in which the watchers of a channel wake.
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&(seed ^ schedule << 32).to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build()?;
    let outcome = runtime.block_on(async {
        DAWN.set(Some(tokio::time::Instant::now()));
        tokio::spawn(story::tell(seed)).await
    });
    drop(runtime);
    PANIC.take().map_or(Ok(()), |panic| bail!("{panic}"))?;
    outcome?
}

/// Tokio would swallow a panic in a task that nobody awaits.
fn notice_panics() {
    static ONCE: std::sync::Once = std::sync::Once::new();
    ONCE.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANIC.set(PANIC.take().or_else(|| Some(panic.to_string())));
            report(panic);
        }));
    });
}

struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, line: &mut Writer<'_>) -> std::fmt::Result {
        let elapsed = DAWN.with_borrow(|dawn| dawn.map(|dawn| dawn.elapsed()));
        write!(line, "{:8.3}", elapsed.unwrap_or_default().as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all_pass(seeds: impl Iterator<Item = u64>) {
        let passes = |seed| judge(seed, 0, None).unwrap_or_else(|it| panic!("seed {seed}: {it:#}"));
        std::thread::scope(|scope| seeds.for_each(|it| drop(scope.spawn(move || passes(it)))));
    }

    #[test]
    fn views_outlive_their_rows_in_a_few_seeds() {
        all_pass(lasting::FIRST_SEED..lasting::FIRST_SEED + 2);
    }

    #[test]
    fn edits_count_once_in_a_few_seeds() {
        all_pass(edits::FIRST_SEED..edits::FIRST_SEED + 4);
    }

    #[test]
    fn large_updates_are_redone_in_a_few_seeds() {
        all_pass(edits::FIRST_SWEEPING_SEED..edits::FIRST_SWEEPING_SEED + 2);
    }

    #[test]
    fn keys_leave_full_disks_in_a_few_seeds() {
        all_pass(growth::FIRST_SEED + 1..growth::FIRST_SEED + 3);
    }

    #[test]
    fn marks_are_shipped_in_a_few_seeds() {
        all_pass(refills::FIRST_SEED + 1..refills::FIRST_SEED + 3);
    }

    #[test]
    fn a_few_seeds_keep_every_promise() {
        let seeds = (0..6).chain(reconfiguration::FIRST_SEED..reconfiguration::FIRST_SEED + 2);
        let seeds = seeds.chain(mixing::FIRST_SEED..mixing::FIRST_SEED + 2);
        let seeds = seeds.chain(sealing::FIRST_SEED..sealing::FIRST_SEED + 2);
        let seeds = seeds.chain([
            outages::FIRST_SEED,
            tailing::FIRST_SEED,
            stalls::FIRST_SEED,
            regions::FIRST_SEED,
        ]);
        let seeds = seeds.chain(keyed::FIRST_SEED..keyed::FIRST_SEED + 2);

        all_pass(seeds);
    }

    #[test]
    #[cfg(tokio_unstable)]
    fn a_seed_gives_the_same_history_again() {
        let history = |seed| serde_json::to_string(&simulate(seed, 0).unwrap().0).unwrap();
        assert!(history(7) == history(7));
    }
}
