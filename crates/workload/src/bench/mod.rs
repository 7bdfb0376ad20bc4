//! `tallyfold bench`: the Brightwater benchmark, which `docs/benchmark.md` defines.
//!
//! A run finds its cluster (`target`), loads a history of meter readings, and goes through its
//! `phases`. In each, a `load` of writes and queries (`query`) falls due on a fixed schedule, while
//! bytes (`usage`, `sockets`) and `latency` are measured. All that the cluster says goes into a
//! `record`, and only when the clocks have stopped is that held to the promises (`check`).
//! A `team` of processes may share the load.
//!
//! The `deep` scale and the trials with many `groups` ask other queries, and run in their own way.

mod args;
mod check;
mod dashboard;
mod deep;
mod groups;
mod latency;
mod load;
mod outages;
mod phases;
mod print;
mod query;
mod record;
mod report;
#[cfg(target_os = "linux")]
mod sockets;
mod target;
mod team;
mod usage;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use serde_json::{Value, json};
use tallyfold_client::Listed;

pub use self::args::{Args, Phase};
use self::check::Findings;
use self::load::Driver;
use self::phases::Run;
use self::query::Mix;
use self::record::Record;
use self::report::{History, Report};
use self::target::Target;
use self::team::Team;
use self::usage::Probe;
use crate::meters::{Feed, Fleet, Scale, Schedule, Size, now_s};
use crate::{faults, greedy};

/// Runs the benchmark or the faults, and prints the report. Fails if the cluster broke a promise.
///
/// Dropping the future takes down a cluster that it started.
pub fn run(args: Args) -> LocalBoxFuture<'static, Result<()>> {
    // The box has the future compiled in this crate, and not again in each that awaits it.
    Box::pin(run_chosen(args))
}

async fn run_chosen(args: Args) -> Result<()> {
    let save = |json: Value| match &args.json {
        Some(path) => std::fs::write(path, format!("{json:#}\n"))
            .with_context(|| format!("writing {}", path.display())),
        None => Ok(()),
    };
    if args.faults {
        let lasts = Duration::from_secs(args.seconds.unwrap_or(3));
        let spec = args.cluster_spec(9)?;
        return save(faults::run(&args.fault_run, spec, args.seed, lasts).await?);
    }

    if let Some(seconds) = args.differential {
        let plan = faults::differential::Plan {
            seed: args.seed,
            lasts: Duration::from_secs(seconds),
            faults: (!args.calm).then_some(&args.fault_run),
            fault_lasts: Duration::from_secs(args.seconds.unwrap_or(5)),
        };
        return save(faults::differential::run(plan, args.cluster_spec(9)?).await?);
    }

    if let Some(count) = args.greedy {
        return save(greedy::run(args.cluster_spec(3)?, args.seed, count).await?);
    }

    if let Some(trial) = args.groups {
        return save(groups::run(trial, &args).await?);
    }

    if let Some(months) = args.months {
        return deep::months(&args, months, save).await;
    }
    if let Some(rows) = args.web_log {
        return deep::web_log(&args, rows, save).await;
    }
    if let Some(names) = &args.crowds {
        return deep::crowds(&args, names, save).await;
    }
    let mut team = Team::form(&args.team).await?;
    if args.scale == Scale::Deep {
        ensure!(team.share.count == 1, "the deep scale runs in one process");
        return deep::meters(&args, save).await;
    }

    let report = benchmark(&args, &mut team).await?;
    if team.is_first() {
        print!("{report}");
        let mut json = json!(report);
        json["verdict"] = json!(report.verdict());
        save(json)?;
    }
    ensure!(report.check.broken.is_empty(), "the cluster broke a promise");
    Ok(())
}

async fn benchmark(args: &Args, team: &mut Team) -> Result<Report> {
    team.agree(args.shared_options()).await?;
    let (seed, present_s) = team.gather((args.seed, now_s())).await?[0];
    let args = &Args { seed, ..args.clone() };
    let fleet = Arc::new(args.fleet(present_s)?);
    ensure!(team.share.count <= fleet.producers(), "there are more processes than producers");
    let own_seed = seed.wrapping_add(team.share.index.into());

    let mut target = Target::open(args).await?;
    if !team.is_first() {
        target.probe = Probe::new(&[], None);
    }
    let regions = target.gateways_by_region().await?;
    let size = Size { nodes: target.node_count, regions: regions.len(), ..fleet.size() };
    let schedule = Schedule::new(fleet.clone(), own_seed, args.hot_spot_moves)
        .for_share(team.share)
        .correcting(args.corrected_percent, args.hot_corrections);
    let gateways = args.load_gateways(target.gateways.clone());
    let regions = regions.into_iter().map(|it| args.load_gateways(it)).collect();
    let feed = Feed::in_regions(schedule, gateways, regions, &args.table);
    let driver = Arc::new(Driver {
        feed: feed.clone(),
        mix: Mix::new(own_seed).into(),
        record: Default::default(),
        addresses: target.addresses(args.protocol)?,
        cache: !args.no_cache,
        timeout: Duration::from_millis(args.timeout_ms.into()),
        is_stopping: false.into(),
    });

    eprintln!("history, seed {}", args.seed);
    if team.is_first() {
        feed.create_table(None).await?;
    }
    team.gather(()).await?;
    let mut run = Run::new(args, &target, team, driver.clone());
    let began = Instant::now();
    run.load_history().await?;
    let history = History::of(&driver.record.lock().batches, began.elapsed());

    eprintln!("loaded in {:.0} s", history.seconds);

    for &phase in &args.phases {
        eprintln!("{}", phase.name());
        run.phase(phase).await.with_context(|| format!("in the phase `{}`", phase.name()))?;
    }
    let Run { first_askings, measured, outages, notes, .. } = run;

    eprintln!("checking");
    let listed = list_batches(&feed).await.context("listing the batches")?;
    let storage = target.storage(&feed.gateways().any().status().await?);
    // The check wants the cores and the memory that the cluster has.
    drop(target);
    let history = History::of_all(team.gather(history).await?);
    let (record, began) = (std::mem::take(&mut *driver.record.lock()), Instant::now());
    let check = check_together(team, fleet, record, listed).await?;

    Ok(Report {
        options: args.clone(),
        size,
        history,
        first_askings,
        phases: measured,
        outages,
        storage,
        check,
        check_seconds: began.elapsed().as_secs_f64(),
        notes,
    })
}

/// Has each process check its own answers, against the batches of all.
async fn check_together(
    team: &mut Team,
    fleet: Arc<Fleet>,
    mut record: Record,
    listed: Vec<Listed>,
) -> Result<Findings> {
    record.batches = team.gather(record.batches).await?.into_iter().flatten().collect();
    let own = tokio::task::spawn_blocking(move || check::check(&fleet, &record, &listed)).await?;
    // Findings have a flattened field, which only a self-describing format can carry.
    let all = team.gather(serde_json::to_string(&own)?).await?;
    let merged = Findings { batches: own.batches, ..Findings::default() };
    all.iter().try_fold(merged, |merged, json| Ok(merged.merge(serde_json::from_str(json)?)))
}

/// The batches of the newest snapshot.
async fn list_batches(feed: &Feed) -> Result<Vec<Listed>> {
    const UNHURRIED: Duration = Duration::from_secs(300);
    Ok(feed.gateways().any().with_timeout(UNHURRIED).all_batches(feed.table()).await?)
}
