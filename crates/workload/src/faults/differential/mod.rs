//! `tallyfold bench --differential`: a fuzzer for everything that a cluster remembers between queries.
//!
//! A cache can be wrong in two ways. An entry can be *stale*: it misses a batch, an expiry or a drop.
//! Or its *key* can be too coarse, so that it answers a query which only looks like its own. So a few
//! clients ask [families](family) of nearly identical queries at once, while [odd batches](batches)
//! arrive, [compete for keys](keyed), expire and are [removed](removals), [tables and views](tables) are dropped and created again, and nodes fail.
//!
//! Each answer is [judged](judge) as it comes, against the fault run's own evaluator, which shares no
//! code with the engine. Some are also held against the same query with `"cache": false`.
//!
//! The seed fixes the families and each client's choices. The timing and the clock are the machine's,
//! so a repeat is alike but not the same. A run ends at its first wrong answer and keeps the disks.

mod batches;
mod check;
mod family;
mod judge;
mod keyed;
mod parts;
mod querier;
mod removals;
mod tables;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use serde_json::json;
use tallyfold_client::{Client, Failure};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use self::{family::Family, querier::Querier, tables::Catalog};
use super::{
    Args, Promise, Verdict,
    check::{Complaint, Errors, check_misses},
    run::{
        nemesis::{Nemesis, Witness},
        plan::{FULL_RUN, Harm, Step, Victim},
        stage::{CRAMPED, Stage},
    },
};
use crate::cluster::{Node, Spec};

const PRODUCERS: i64 = 6;
const QUERIERS: usize = 24;
const FAMILIES: usize = 6;
/// All askers keep to one family for this long, so that they meet in the cache and in its queues.
const TURN: Duration = Duration::from_millis(1500);
/// A run without a fault for this long has warm caches for the next one to strike.
const BETWEEN_FAULTS: Duration = Duration::from_secs(8);
/// How long a request that must succeed in the end is tried.
const PATIENCE: Duration = Duration::from_secs(120);

/// What a run is to do.
pub struct Plan<'a> {
    /// Decides the queries, the rows, the settings and the faults.
    pub seed: u64,
    /// How long the clients work while there is no fault.
    pub lasts: Duration,
    /// Which faults strike, if any do. If none are named, they are drawn.
    pub faults: Option<&'a Args>,
    /// How long each fault lasts.
    pub fault_lasts: Duration,
}

/// Fuzzes a new cluster and prints what was checked. Returns that as JSON, or an error if an answer
/// was wrong.
pub async fn run(plan: Plan<'_>, mut spec: Spec) -> Result<serde_json::Value> {
    let mut chance = Chance::seed_from_u64(plan.seed);
    let settings = settings(&mut chance);
    eprintln!("seed {}, with the settings {settings:?}", plan.seed);
    spec.options.splice(..0, settings);
    let erase_within = erase_within(&spec)?;
    let spare_nodes = plan.faults.map_or(0, |it| it.only.len());
    let mut stage = Stage::start(spec, spare_nodes, Duration::ZERO).await?;
    stage.healthy().await?;
    let world = Arc::new(World::new(&stage, erase_within, &mut chance)?);

    let mut clients = JoinSet::new();
    clients.spawn(tables::churn(world.clone(), chance.fork()));
    for producer in 0..PRODUCERS {
        clients.spawn(batches::produce(world.clone(), producer, chance.fork()));
    }
    for number in 0..QUERIERS {
        clients.spawn(Querier::new(world.clone(), number, chance.fork()).work());
    }
    let outcome = disturb(&plan, &stage, &world, chance.fork()).await;
    world.stop.cancel();
    clients.join_all().await;
    match outcome {
        Ok(()) => Querier::new(world.clone(), 0, chance).audit().await,
        Err(error) => world.broken((Promise::Available, format!("{error:#}"))),
    }

    let Findings { mut verdict, errors, counts } = std::mem::take(&mut *world.findings.lock());
    check_misses(&errors, &mut verdict);
    for (what, count) in &counts {
        println!("{count:>8}  {what}");
    }
    println!("{verdict}");
    if !verdict.violations.is_empty() {
        stage.cluster.keep_data();
        eprintln!("the logs and disks are in {}", stage.cluster.dir().display());
    }
    ensure!(verdict.violations.is_empty(), "a promise was broken");
    Ok(json!({"verdict": verdict, "counts": counts}))
}

/// Some runs have so little memory or fan-in that they evict, shuffle and merge in deep trees.
fn settings(chance: &mut Chance) -> Vec<String> {
    let choices = [&CRAMPED[..], &["--set=cache_budget_bytes=1000000"], &["--set=fan_in=2"]];
    let chosen = choices.into_iter().filter(|_| chance.random_ratio(1, 4));
    let mut settings = Vec::from_iter(chosen.flatten().map(ToString::to_string));
    settings.push(format!(
        "--set=erase_within_ms={}",
        pick(chance, &[6_000, 6_000, 20_000, 3_600_000])
    ));
    settings
}

/// The nodes' `erase_within_ms`: the seed's, unless the caller has set it too.
fn erase_within(spec: &Spec) -> Result<Duration> {
    let last = spec.options.iter().rev().find_map(|option| option.split_once("erase_within_ms="));
    let (_, millis) = last.context("erase_within_ms is not set")?;
    Ok(Duration::from_millis(millis.parse()?))
}

/// Strikes with one fault after another, until the time is up or an answer is wrong.
async fn disturb(plan: &Plan<'_>, stage: &Stage, world: &World, mut chance: Chance) -> Result<()> {
    let steps = match plan.faults {
        None => Vec::new(),
        Some(Args { only, .. }) if !only.is_empty() => only.clone(),
        Some(_) => draw_faults(plan.lasts.div_duration_f64(BETWEEN_FAULTS) as usize, &mut chance),
    };
    let calm = plan.lasts / (steps.len() as u32 + 1);
    let lasts = plan.fault_lasts;
    let mut nemesis = Nemesis { stage, load: world, rng: chance, lasts, overload: None };
    for step in steps {
        if !world.rest(calm).await {
            break;
        }
        eprintln!("{step}");
        match nemesis.take(step).await.map_err(|error| error.context(step))? {
            Some(reason) => eprintln!("skipped: {reason}"),
            None => world.count("faults"),
        }
    }
    world.rest(calm).await;
    Ok(())
}

fn draw_faults(count: usize, chance: &mut Chance) -> Vec<Step> {
    // The judge reads the same clock as the gateways. The other three take long, and test no cache.
    let left_out = [Harm::Timeshift, Harm::Overload, Harm::Swap, Harm::Abandon];
    let all = Vec::from_iter(FULL_RUN.iter().copied().filter(|step| !left_out.contains(&step.0)));
    // Only a partition that is out of reach tells the modes of `on_unreachable` apart.
    let dark = [Harm::Kill, Harm::Pause].map(|harm| Step(harm, Victim::Partition));
    (0..count).map(|nth| pick(chance, if nth % 3 == 0 { &dark } else { &all })).collect()
}

/// What the clients share.
struct World {
    gateways: Vec<Node>,
    clients: Vec<Client>,
    catalog: Mutex<Catalog>,
    families: Mutex<Vec<Family>>,
    /// No answer about the present may be older than a batch or a complete answer that came before.
    acknowledged: AtomicU64,
    began: Instant,
    erase_within: Duration,
    stop: CancellationToken,
    findings: Mutex<Findings>,
}

#[derive(Default)]
struct Findings {
    verdict: Verdict,
    errors: Errors,
    /// How often each thing happened, to show what a run has exercised.
    counts: BTreeMap<String, u64>,
}

impl Witness for World {}

impl World {
    fn new(stage: &Stage, erase_within: Duration, chance: &mut Chance) -> Result<Self> {
        let gateways = stage.members()?.into_values().filter(|node| node.is("gateway"));
        Ok(Self {
            gateways: gateways.collect(),
            clients: stage.gateways.clone(),
            catalog: Mutex::default(),
            families: Mutex::new((0..FAMILIES).map(|_| Family::draw(chance)).collect()),
            acknowledged: AtomicU64::new(0),
            began: Instant::now(),
            erase_within,
            stop: CancellationToken::new(),
            findings: Mutex::default(),
        })
    }

    /// Which turn of the run it is.
    fn turn(&self) -> usize {
        self.began.elapsed().div_duration_f64(TURN) as usize
    }

    /// Waits, and returns whether the run goes on.
    async fn rest(&self, time: Duration) -> bool {
        self.stop.run_until_cancelled(sleep(time)).await.is_some()
    }

    fn acknowledge(&self, snapshot: u64) {
        self.acknowledged.fetch_max(snapshot, Ordering::SeqCst);
    }

    fn count(&self, what: impl Into<String>) {
        *self.findings.lock().counts.entry(what.into()).or_default() += 1;
    }

    fn broken(&self, (promise, detail): Complaint) {
        let seconds = self.began.elapsed().as_secs_f64();
        self.findings.lock().verdict.broken(promise, format!("after {seconds:.1} s, {detail}"));
        self.stop.cancel();
    }

    /// Repeats a request at one gateway after another, while it fails in a way that may pass.
    async fn insist<T, R: Future<Output = Result<T, Failure>>>(
        &self,
        first: usize,
        request: impl Fn(Client) -> R,
    ) -> Result<T, Failure> {
        let give_up = Instant::now() + PATIENCE;
        let mut gateway = first;
        loop {
            match request(self.clients[gateway % self.clients.len()].clone()).await {
                Err(failure) if is_passing(&failure) && Instant::now() < give_up => {}
                outcome => return outcome,
            }
            gateway += 1;
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Whether a fault or a load can explain a failure. Nothing explains an internal error.
fn is_passing(failure: &Failure) -> bool {
    failure.is_retryable() && code(failure) != "internal"
}

fn code(failure: &Failure) -> &str {
    match failure {
        Failure::Refused(refusal) => &refusal.code,
        Failure::Unanswered(_) => "no reply",
        Failure::Malformed(_) => "malformed",
    }
}

/// The time of day in microseconds, by the clock that the gateways read too.
fn now() -> i64 {
    chrono::Utc::now().timestamp_micros()
}

fn pick<T: Clone>(chance: &mut Chance, among: &[T]) -> T {
    among[chance.random_range(0..among.len())].clone()
}

/// The greatest multiple of `step` that is not above `time`.
fn floor(time: i64, step: i64) -> i64 {
    time - time.rem_euclid(step)
}
