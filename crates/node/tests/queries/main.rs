//! SQL from end to end, on clusters of real nodes in one thread.
//!
//! - `script::*` runs each file in `scripts/` on each of the [`SETUPS`].
//! - `same_bits::*` gives every setup the same random batches in another order, and demands the
//!   same exact results of all.
//! - `shortcuts::*` tries to fool each way of saving bytes, and holds each to a budget.
//! - `rounds::*` does the same for `LIMIT`, `HAVING`, exact percentiles and huge sets.
//! - `repeats::*` does the same for windows that slide, and for crowds that ask for one top ten.
//! - `crowds::*` does the same for crowds that read the clock, or differ in one constant.
//! - `windows::*` extends cached windows in every shape, and counts the rows that a window covers.
//! - `lookups::*` counts the partitions that one meter's history asks.
//! - `rewrites::*` fetches, lists and retracts batches whose columns an `ALTER TABLE` has filled, also on
//!   disks where version 11 has `rewritten` them. `fills::*` compares such columns with written ones.
//! - `shared_batches::*` retracts batches whose updated rows lie beside those of others.
//! - `redoing::*` changes keys under a large `UPDATE`, `MERGE` or upsert.
//! - `starving::*` has writes end beside expiry, erasure, locks and what other sessions hold.
//! - `moves::*` moves half the meters to another partition, and holds later windows to a budget.
//! - `results::*` tries to get a stale or a wrong answer from the result cache.
//! - `shuffles::*` gives large results hot keys, dying nodes and clients that go away.
//! - `streams::*` does the same for streamed rows, and counts what windows and first rows move.
//! - `joins::*` holds joins to budgets of bytes, and takes away their nodes and partitions.
//! - `binding::*` holds statements that reuse a plan to those that are planned afresh.
//! - `catalog::*` renames and replaces tables under statements that have begun.
//! - `caveats::*` has estimates and missing rows decide which rows an answer has.
//! - `erasure::*` looks for erased values in summaries and key directories.
//! - `expiry::*` lets rows expire under those who have read them.
//! - `floors::*` sends late batches and replays while a retention shrinks and grows.
//! - `subtraction::*` holds caches and views to a recomputation while rows are removed and corrected,
//!   and holds that to budgets of rows and bytes.
//! - `state_tables::*` holds views that outlive their rows to the same views of a table that keeps them.
//! - `darkness::*` takes a partition away from under cached partials.
//! - `dead_nodes::*` leaves sites and workers dead, and demands votes and `DELETE`s without them.
//! - `losses::*` destroys every copy of some batches, and gives them up. `lost_rewrites::*` does
//!   that to batches whose rows a statement has written anew.
//! - `frozen` counts the calls that are wasted on a worker that does not answer, and `busy`
//!   and `declined` see scans go round one that is slow, and `cold` round one that has restarted.
//! - `stragglers` sees the late pieces of scans repeated, and then moved.
//! - `tiles::*` holds random queries over series tiles to the same over their rows.
//! - `summaries::*` restarts nodes on summaries that are whole, damaged, old or too large for memory.
//! - `leader_loss::*` kills and freezes the ledger's leader, and holds every request to 0.7 s.
//! - `medley::*` has all of those meet each other, and retention, faults and impatient clients.
//! - `dialect` holds a list of expressions to the values that PostgreSQL gave for them.
//! - `postgres::*` holds the random results to PostgreSQL's too, and that list, a grid of edge
//!   values, and random nestings of joins, subqueries and windows. It needs PostgreSQL, and runs
//!   only if `TALLYFOLD_TOOLS` is set.
//!
//! `SEEDS=100..200` runs other seeds than the usual ones.

mod binding;
mod catalog;
mod caveats;
mod cluster;
mod corrections;
mod crowds;
mod darkness;
mod dead_nodes;
mod dialect;
mod erased_keys;
mod erasure;
mod expiry;
mod fills;
mod floors;
mod frozen;
mod gaps;
mod given_up;
mod hidden_bugs;
mod joins;
mod leader_loss;
mod lifetimes;
mod lookups;
mod losses;
mod lost_rewrites;
mod medley;
mod moves;
mod random;
mod redoing;
mod removals;
mod repeats;
mod results;
mod rewrites;
mod rewritten;
mod rounds;
mod script;
mod secrets;
mod shared_batches;
mod sharing;
mod shortcuts;
mod shuffles;
mod starving;
mod state_tables;
mod statements;
mod stragglers;
mod streams;
mod subsets;
mod subtraction;
mod summaries;
mod tiles;
mod transactions;
mod two_homes;
mod windows;
mod years;

use std::ops::Range;

use futures::future::LocalBoxFuture;
use sqllogictest::harness::{Arguments, Trial, glob, run};
use tallyfold_sql::Planner;

use crate::{cluster::SETUPS, random::Postgres};

type Story = fn() -> LocalBoxFuture<'static, anyhow::Result<()>>;

fn main() {
    let mut trials = Vec::new();
    for file in glob("tests/queries/scripts/*.slt").unwrap().map(Result::unwrap) {
        for setup in SETUPS {
            let (file, stem) = (file.clone(), file.file_stem().unwrap().display());
            let name = format!("script::{stem}::{}", setup.name);
            trials.push(trial(name, async move || script::run(&file, setup).await));
        }
    }
    for (module, stories) in [
        ("shortcuts", shortcuts::STORIES),
        ("sharing", sharing::STORIES),
        ("subsets", subsets::STORIES),
        ("rounds", rounds::STORIES),
        ("repeats", repeats::STORIES),
        ("crowds", crowds::STORIES),
        ("windows", windows::STORIES),
        ("lifetimes", lifetimes::STORIES),
        ("lookups", lookups::STORIES),
        ("secrets", secrets::STORIES),
        ("moves", moves::STORIES),
        ("rewrites", rewrites::STORIES),
        ("fills", fills::STORIES),
        ("shared_batches", shared_batches::STORIES),
        ("results", results::STORIES),
        ("shuffles", shuffles::STORIES),
        ("state_tables", state_tables::STORIES),
        ("streams", streams::STORIES),
        ("summaries", summaries::STORIES),
        ("tiles", tiles::STORIES),
        ("joins", joins::STORIES),
        ("statements", statements::STORIES),
        ("transactions", transactions::STORIES),
        ("erased_keys", erased_keys::STORIES),
        ("corrections", corrections::STORIES),
        ("redoing", redoing::STORIES),
        ("starving", starving::STORIES),
        ("removals", removals::STORIES),
        ("subtraction", subtraction::STORIES),
        ("binding", binding::STORIES),
        ("catalog", catalog::STORIES),
        ("caveats", caveats::STORIES),
        ("erasure", erasure::STORIES),
        ("expiry", expiry::STORIES),
        ("floors", floors::STORIES),
        ("years", years::STORIES),
        ("gaps", gaps::STORIES),
        ("darkness", darkness::STORIES),
        ("stragglers", stragglers::STORIES),
        ("dead_nodes", dead_nodes::STORIES),
        ("losses", losses::STORIES),
        ("lost_rewrites", lost_rewrites::STORIES),
        ("given_up", given_up::STORIES),
    ] {
        for &(name, story) in stories {
            trials.push(trial(format!("{module}::{name}"), async move || story().await));
        }
    }
    trials.push(trial("leader_loss::links_are_fast_again".into(), leader_loss::fast_again));
    for &setup in leader_loss::SHAPES {
        let name = |fault| format!("leader_loss::{fault}::{}", setup.name);
        trials.push(trial(name("killed"), async move || leader_loss::killed(setup).await));
        trials.push(trial(name("frozen"), async move || leader_loss::frozen(setup).await));
    }
    trials.push(trial("frozen".into(), frozen::run));
    trials.push(trial("cold".into(), frozen::cold));
    trials.push(trial("busy".into(), frozen::busy));
    trials.push(trial("declined".into(), frozen::declined));
    trials.push(trial("dialect".into(), dialect::cases::hold_here));
    let has_postgres = std::env::var_os("TALLYFOLD_TOOLS").is_some();
    if has_postgres {
        trials.push(trial("postgres::dialect".into(), dialect::cases::hold_in_postgres));
        for part in 0..dialect::grid::PARTS {
            let test = async move || dialect::grid::run(part).await;
            trials.push(trial(format!("postgres::grid_{part}"), test));
        }
    }
    for seed in seeds(0..16) {
        let test = async move || subtraction::history::run(seed).await;
        trials.push(trial(format!("subtraction::seed_{seed}"), test));
    }
    for seed in seeds(0..4) {
        trials.push(trial(format!("medley::seed_{seed}"), async move || medley::run(seed).await));
        let test = async move || random::run(seed, None).await;
        trials.push(trial(format!("same_bits::seed_{seed}"), test));
        let test = async move || random::run_streams(seed, None).await;
        trials.push(trial(format!("same_bits::streams_{seed}"), test));
        let test = async move || random::run_second_aggregates(seed).await;
        trials.push(trial(format!("same_bits::second_aggregates_{seed}"), test));
    }
    for seed in seeds(0..4).filter(|_| has_postgres) {
        let test = async move || random::aggregates::run(seed, Postgres::start()?).await;
        trials.push(trial(format!("postgres::aggregates_{seed}"), test));
    }
    for seed in seeds(4..20).filter(|_| has_postgres) {
        let test = async move || random::run(seed, Some(Postgres::start()?)).await;
        trials.push(trial(format!("postgres::seed_{seed}"), test));
        let test = async move || random::nested::run(seed, Postgres::start()?).await;
        trials.push(trial(format!("postgres::nested_{seed}"), test));
    }
    for seed in seeds(4..10).filter(|_| has_postgres) {
        let test = async move || random::run_streams(seed, Some(Postgres::start()?)).await;
        trials.push(trial(format!("postgres::streams_{seed}"), test));
    }
    for seed in seeds(0..1) {
        let test = async move || random::joins::run(seed, None).await;
        trials.push(trial(format!("same_bits::joins_{seed}"), test));
    }
    for seed in seeds(4..8).filter(|_| has_postgres) {
        let test = async move || random::joins::run(seed, Some(Postgres::start()?)).await;
        trials.push(trial(format!("postgres::joins_{seed}"), test));
    }
    run(&Arguments::from_args(), trials).exit();
}

/// A test on a clock that jumps ahead whenever every task waits.
fn trial(name: String, test: impl AsyncFnOnce() -> anyhow::Result<()> + Send + 'static) -> Trial {
    let run = || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build()?;
        let outcome = hidden_bugs::forbidden(|| runtime.block_on(test()));
        outcome.map_err(|error| format!("{error:#}").into())
    };
    Trial::test(name, || {
        // This is the stack of a node's threads. With less, each statement would map one of its own.
        let thread = std::thread::Builder::new().stack_size(Planner::STACK_BYTES + (2 << 20));
        thread.spawn(run)?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return usual };
    let ends = range.split_once("..").and_then(|(a, b)| Some(a.parse().ok()?..b.parse().ok()?));
    ends.expect("SEEDS is written 100..200")
}
