//! `tallyfold bench --faults`: one fault after another on real processes, under load.
//!
//! The seed fixes the rows, the queries and the choice of victims. The timing is the machine's,
//! so a repeat is alike but not the same; the history of a failed run is kept for that reason.

mod disk;
mod doors;
mod keyed;
pub(super) mod nemesis;
mod overload;
pub(super) mod plan;
mod relay;
mod report;
pub(super) mod stage;
mod starve;

pub(crate) use relay::Relays;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use tokio::{task::block_in_place, time::sleep};

use self::{
    doors::Doors,
    keyed::KeyedLoad,
    nemesis::Nemesis,
    plan::{FULL_RUN, Step},
    report::Report,
    stage::{CRAMPED, Stage},
};
use super::{History, Load, Pace, Promise};
use crate::cluster::Spec;

const PACE: Pace = Pace {
    producers: 12,
    homing_producers: 8,
    queriers: 12,
    batch_rows: 40,
    rest: Duration::from_millis(200),
    timeout: Duration::from_secs(15),
};

/// The flags of a fault run.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "fault_run")]
pub struct Args {
    /// Only these faults, in this order, such as kill-leader,wipe-worker [default: all]
    #[arg(long, value_delimiter = ',', requires = "breaking")]
    pub(super) only: Vec<Step>,
    /// Delay what nodes of different sites send each other, by this much there and back
    #[arg(long, value_name = "MS", default_value_t = 0, help_heading = "The cluster")]
    #[arg(conflicts_with_all = ["cluster", "gateways", "differential", "groups", "greedy"])]
    pub(crate) round_trip_ms: u64,
    /// Save what the clients sent and got to this file, also if every promise is kept
    #[arg(long, value_name = "FILE", requires = "faults")]
    history: Option<PathBuf>,
    /// Start nothing, and check a saved history again
    #[arg(long, value_name = "FILE", requires = "faults", conflicts_with_all = ["only", "history"])]
    recheck: Option<PathBuf>,
}

/// Runs the faults on a new cluster, each for at least `lasts`, and prints what they cost. Returns
/// that report as JSON, or an error if a promise was broken.
pub async fn run(
    args: &Args,
    mut spec: Spec,
    seed: u64,
    lasts: Duration,
) -> Result<serde_json::Value> {
    if let Some(path) = &args.recheck {
        return conclude(&Report::of(&History::load(path)?, None));
    }
    ensure!(spec.nodes >= 3, "faults take a cluster of at least three nodes");
    let steps = if args.only.is_empty() { FULL_RUN } else { &args.only };
    let mut repeat = format!("--seed {seed} --nodes {} --seconds {}", spec.nodes, lasts.as_secs());
    repeat.extend(args.only.iter().map(|step| format!(" --only {step}")));
    repeat.push_str(&format!(" --round-trip-ms {}", args.round_trip_ms));
    repeat.extend(spec.options.iter().map(|option| format!(" {option}")));
    eprintln!("to repeat this run: tallyfold bench --faults {repeat}");

    spec.options.extend(CRAMPED.map(Into::into));
    let round_trip = Duration::from_millis(args.round_trip_ms);
    let mut stage = Stage::start(spec, steps.len(), round_trip).await?;
    stage.healthy().await?;
    let load = Load::start(Doors::of(&stage), seed, PACE).await?.with_transactions().await?;
    let keyed = KeyedLoad::start(&stage.gateways, seed).await?;
    let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut nemesis = Nemesis { stage: &stage, load: &load, rng, lasts, overload: None };
    let outcome = take_all(&mut nemesis, steps).await;
    let overload = nemesis.overload;
    let (history, keyed) = tokio::join!(load.finish(), keyed.finish());
    eprintln!("the keyed table: {} batches, {} answers", keyed.batches, keyed.answers);

    let mut report = block_in_place(|| Report::of(&history, overload));
    report.verdict.violations.extend(keyed.violations);
    if let Err(error) = outcome {
        report.verdict.broken(Promise::Available, format!("{error:#}"));
    }
    if let Some(path) = &args.history {
        history.save(path)?;
    }
    if !report.verdict.violations.is_empty() {
        stage.cluster.keep_data();
        history.save(&stage.cluster.dir().join("history.json"))?;
        eprintln!("the history, logs and disks are in {}", stage.cluster.dir().display());
    }
    conclude(&report)
}

async fn take_all(nemesis: &mut Nemesis<'_, Load<Doors>>, steps: &[Step]) -> Result<()> {
    for (at, &step) in steps.iter().enumerate() {
        sleep(nemesis.lasts / 2).await;
        if at == steps.len() / 2 {
            nemesis.load.add_rollup().await?;
        }
        eprintln!("[{}/{}] {step}", at + 1, steps.len());
        if let Some(reason) = nemesis.take(step).await.map_err(|error| error.context(step))? {
            eprintln!("skipped: {reason}");
        }
    }
    sleep(nemesis.lasts / 2).await;
    let metrics = nemesis.stage.gateways[0].metrics().await?;
    let sealed = metrics.total("tallyfold_ledger_sealed_snapshot");
    eprintln!("sealed through snapshot {sealed} of {}", metrics.total("tallyfold_ledger_snapshot"));
    ensure!(sealed > 0.0, "no epoch was sealed");
    Ok(())
}

fn conclude(report: &Report) -> Result<serde_json::Value> {
    println!("{report}");
    ensure!(report.verdict.violations.is_empty(), "a promise was broken");
    Ok(serde_json::to_value(report)?)
}
