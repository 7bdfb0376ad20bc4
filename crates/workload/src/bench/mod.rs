//! `tallyfold bench`: the Brightwater benchmark, which `docs/benchmark.md` defines.
//!
//! A run finds its cluster (`target`), loads a history of meter readings, and goes through its
//! `phases`. In each, a `load` of writes and queries (`query`) falls due on a fixed schedule, while
//! bytes (`usage`, `sockets`) and `latency` are measured. All that the cluster says goes into a
//! `record`, and only when the clocks have stopped is that held to the promises (`check`).
//!
//! The `deep` scale and the trials with many `groups` ask other queries, and run in their own way.

mod args;
mod check;
mod dashboard;
mod deep;
mod groups;
mod latency;
mod load;
mod phases;
mod print;
mod query;
mod record;
mod report;
#[cfg(target_os = "linux")]
mod sockets;
mod target;
mod usage;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use serde_json::{Value, json};
use tallyfold_client::Listed;

pub use self::args::{Args, Phase};
use self::load::Driver;
use self::phases::Run;
use self::query::Mix;
use self::report::{History, Report};
use self::target::Target;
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

    if let Some(rows) = args.web_log {
        return deep::web_log(&args, rows, save).await;
    }
    if let Some(names) = &args.crowds {
        return deep::crowds(&args, names, save).await;
    }
    if args.scale == Scale::Deep {
        return deep::meters(&args, save).await;
    }

    let report = benchmark(&args).await?;
    print!("{report}");
    let mut json = json!(report);
    json["verdict"] = json!(report.verdict());
    save(json)?;
    ensure!(report.check.broken.is_empty(), "the cluster broke a promise");
    Ok(())
}

async fn benchmark(args: &Args) -> Result<Report> {
    let target = Target::open(args)?;
    let size = Size { nodes: target.node_count, ..args.size() };
    let fleet = Arc::new(Fleet::new(size, args.variant, args.seed, now_s()));
    let schedule = Schedule::new(fleet.clone(), args.seed, args.hot_spot_moves);
    let feed = Feed::new(schedule, args.load_gateways(target.gateways.clone()), &args.table);
    let driver = Arc::new(Driver {
        feed: feed.clone(),
        mix: Mix::new(args.seed).into(),
        record: Default::default(),
        addresses: target.addresses(args.protocol)?,
        cache: !args.no_cache,
        timeout: Duration::from_millis(args.timeout_ms.into()),
    });
    let mut run = Run::new(args, &target, driver.clone());

    eprintln!("history, seed {}", args.seed);
    feed.create_table(None).await?;
    let began = Instant::now();
    run.load_history().await?;
    let history = History::of(&driver.record.lock().batches, began.elapsed());

    for &phase in &args.phases {
        eprintln!("{}", phase.name());
        run.phase(phase).await.with_context(|| format!("in the phase `{}`", phase.name()))?;
    }
    let Run { first_askings, measured, notes, .. } = run;

    eprintln!("checking");
    let listed = list_batches(&feed).await.context("listing the batches")?;
    let storage = target.storage(&feed.gateways().any().status().await?);
    // The check wants the cores and the memory that the cluster has.
    drop(target);
    let (record, began) = (std::mem::take(&mut *driver.record.lock()), Instant::now());
    let check = tokio::task::spawn_blocking(move || check::check(&fleet, &record, &listed)).await?;

    Ok(Report {
        options: args.clone(),
        size,
        history,
        first_askings,
        phases: measured,
        storage,
        check,
        check_seconds: began.elapsed().as_secs_f64(),
        notes,
    })
}

/// The batches of the newest snapshot.
async fn list_batches(feed: &Feed) -> Result<Vec<Listed>> {
    const UNHURRIED: Duration = Duration::from_secs(300);
    Ok(feed.gateways().any().with_timeout(UNHURRIED).all_batches(feed.table()).await?)
}
