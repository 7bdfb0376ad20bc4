//! A run of the deep scale, and the queries that it times at each checkpoint.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};

use super::history::{History, Windowed};
use super::report::{Checkpoint, Figures, Report, Unit};
use super::rig::{Cost, Rig, Saving};
use super::{Part, duckdb, recovery};
use crate::bench::Args;
use crate::bench::query::{Kind, Meter, Mix, Query};
use crate::meters::{Size, record_batch};

/// The scans read the last six hours.
const SCANNED_HOURS: i64 = 6;

/// Loads the history and measures at each checkpoint. `save` is given the report after each.
pub async fn run(args: &Args, save: impl Fn(Value) -> Result<()>) -> Result<()> {
    let Size { collectors, meters_each, history_hours, .. } = args.size();
    ensure!(
        args.cluster.is_none() && args.gateways.is_empty(),
        "the deep scale starts its own cluster"
    );
    let mut checkpoints = args.deep.checkpoints.clone();
    ensure!(
        checkpoints.iter().all(|&hours| hours <= history_hours),
        "a checkpoint lies beyond --history-hours"
    );
    checkpoints.push(history_hours);
    checkpoints.sort_unstable();
    checkpoints.dedup();

    let title = format!("The deep scale: {collectors} collectors of {meters_each} meters");
    let mut report = Report::new(title, args);
    let mut rig = Rig::start(args).await?;
    let mut history = History::create(&rig, args).await?;
    for hours in checkpoints {
        eprintln!("{hours} h, seed {}", args.seed);
        let figures = checkpoint(&mut rig, &mut history, hours, &args.deep).await?;
        report.checkpoints.push(Checkpoint { hours, figures });
        save(json!(report))?;
    }
    drop(rig);

    if args.deep.measure.contains(&Part::Duckdb) {
        let last_hour = |query| history.over_last(1, query);
        let scans =
            scans().map(|(name, query)| duckdb::Scan { name, sql: history.sql(last_hour(query)) });
        let batches = history.batches_in(last_hour(Query::unfiltered(Kind::Q5)));
        let batches = batches.map(|batch| record_batch(&history.fleet, batch, &[]));
        duckdb::compare(&mut report, &args.table, batches, &scans);
    }
    let verdict = history.verdict();
    report.notes.extend(verdict.as_ref().ok().cloned());
    print!("{report}");
    save(json!(report))?;
    verdict.map(drop)
}

async fn checkpoint(
    rig: &mut Rig,
    history: &mut History,
    hours: u32,
    args: &super::Args,
) -> Result<Figures> {
    let mut figures = Figures::default();
    let saving = Saving::begin(rig)?;
    let rows = history.load_until(hours).await?;
    saving.finish(rig, rows, &mut figures).await?;
    rig.measure_storage(&mut figures).await?;

    for part in &args.measure {
        match part {
            Part::Scans => measure_scans(rig, history, args.repeats, &mut figures).await?,
            Part::Dashboards => measure_dashboards(rig, history, &mut figures).await?,
            Part::Restart => recovery::restart_all(rig, history, &mut figures).await?,
            Part::Gateway => recovery::restart_gateway(rig, history, &mut figures).await?,
            Part::Refill => recovery::refill_worker(rig, history, &mut figures).await?,
            Part::Duckdb => {}
        }
    }
    Ok(figures)
}

/// The queries that no view fits, with the names of their figures.
fn scans() -> [(&'static str, Query); 6] {
    [
        ("Q5", Query { tariff_above_wh: Some((2, 200)), ..Query::unfiltered(Kind::Q5) }),
        ("stats by tariff", Query::unfiltered(Kind::StatsByTariff)),
        ("stats by feeder", Query::unfiltered(Kind::Q7)),
        ("count and sum by tariff", Query::unfiltered(Kind::SumsByTariff)),
        ("the top 100 meters", Query::unfiltered(Kind::Q6)),
        ("count and sum by minute", Query::unfiltered(Kind::SumsByMinute)),
    ]
}

async fn measure_scans(
    rig: &Rig,
    history: &mut History,
    repeats: u32,
    figures: &mut Figures,
) -> Result<()> {
    for (name, query) in scans() {
        let scan = history.over_last(SCANNED_HOURS, query);
        let costs = ask_each(rig, history, repeat_n(scan, repeats as usize).collect()).await?;
        figures.note_scan(name, history.rows_in(scan), &costs);
    }

    // Each asking is for another meter, so that none finds what the last one read.
    let Size { collectors, meters_each, .. } = history.fleet.size();
    let lookups = (1..=repeats).map(|nth| {
        let number = collectors * meters_each / (repeats + 1) * nth;
        let meter = Some(Meter { number, id: history.fleet.meter_id(number) });
        history.over_all(Query { meter, ..Query::unfiltered(Kind::OneMeter) })
    });
    let lookups = lookups.collect();
    let costs = ask_each(rig, history, lookups).await?;
    let cpu_ms = costs.iter().map(|cost| cost.cpu_s * 1e3);
    figures.note_median("one meter over all history, CPU", Unit::Milliseconds, cpu_ms);

    let days = history.over_all(Query::unfiltered(Kind::StatsByDay));
    let costs = ask_each(rig, history, repeat_n(days, repeats as usize).collect()).await?;
    let cpu_ms = costs.iter().map(|cost| cost.cpu_s * 1e3);
    figures.note_median("all history by district and day, CPU", Unit::Milliseconds, cpu_ms);
    let elapsed_ms = costs.iter().map(|cost| cost.elapsed_s * 1e3);
    figures.note_median("all history by district and day, time", Unit::Milliseconds, elapsed_ms);
    Ok(())
}

/// Asks each query at the next gateway, with no help from a cache, and checks the answers.
async fn ask_each(rig: &Rig, history: &mut History, queries: Vec<Windowed>) -> Result<Vec<Cost>> {
    let mut answers = Answers::default();
    let mut costs = Vec::new();
    for (query_request, gateway) in queries.into_iter().zip(rig.gateways()?.iter().cycle()) {
        rig.pause().await?;
        let (answer, cost) = rig.cost(history.ask(gateway, query_request, false)).await?;
        answers.push(query_request, answer);
        costs.push(cost);
    }
    answers.check(history)?;
    Ok(costs)
}

/// Notes the mean CPU time of a query of the dashboards' mix, once each gateway has seen it.
async fn measure_dashboards(rig: &Rig, history: &mut History, figures: &mut Figures) -> Result<()> {
    let gateways = rig.gateways()?;
    let mut answers = Answers::default();
    let mut cpu_s = 0.0;
    let mut count = 0;
    for (kind, share) in Mix::DASHBOARD_SHARES {
        let district = (kind == Kind::Q1).then_some(0);
        let query_request = history.over_own_window(Query { district, ..Query::unfiltered(kind) });
        let mut ask_everywhere = async |times: usize| {
            for gateway in gateways.iter().cycle().take(times * gateways.len()) {
                answers.push(query_request, history.ask(gateway, query_request, true).await?);
            }
            Ok(times * gateways.len())
        };
        ask_everywhere(2).await?;
        rig.pause().await?;
        let (asked, cost) = rig.cost(ask_everywhere(share)).await?;
        cpu_s += cost.cpu_s;
        count += asked;
    }
    figures.note("a repeated dashboard query, CPU", Unit::Milliseconds, cpu_s * 1e3 / count as f64);
    answers.check(history)
}

/// Answers that have yet to be checked.
#[derive(Default)]
struct Answers(BTreeMap<Windowed, Vec<Bytes>>);

impl Answers {
    fn push(&mut self, query_request: Windowed, answer: Bytes) {
        self.0.entry(query_request).or_default().push(answer);
    }

    fn check(self, history: &mut History) -> Result<()> {
        self.0
            .into_iter()
            .try_for_each(|(query_request, answers)| history.check(query_request, &answers))
    }
}
