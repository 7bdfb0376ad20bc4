//! `tallyfold bench --web-log`: what a row costs in a table that has no series.

pub mod crowds;
mod query;
mod rows;

use std::num::NonZeroU32;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tallyfold_client::{Gateways, QueryRequest, arrow_stream};
use tokio::task::block_in_place;

use self::query::{QUERIES, compare};
use self::rows::{DEFINITION, HOURS, PRODUCERS, WebLog};
use super::report::{Checkpoint, Figures, Report};
use super::rig::{PATIENCE, Rig, Saving};
use super::{Part, duckdb};
use crate::bench::Args;
use crate::bench::load::query_request;
use crate::meters::{HOUR_S, IN_FLIGHT, now_s};

const TABLE: &str = "requests";

/// Loads a log of `rows`, times each query, and gives the report to `save`.
pub async fn run(args: &Args, rows: NonZeroU32, save: impl Fn(Value) -> Result<()>) -> Result<()> {
    let start_s = (now_s() / HOUR_S - i64::from(HOURS)) * HOUR_S;
    let log = Arc::new(WebLog::new(args.seed, start_s, rows.get()));
    let mut rig = Rig::start(args).await?;
    let gateways = rig.gateways()?;
    gateways[0].ask(&QueryRequest::new(format!("CREATE TABLE {TABLE} {DEFINITION}"))).await?;

    let mut figures = Figures::default();
    let saving = Saving::begin(&rig)?;
    load(&log, Gateways::new(gateways.clone())).await?;
    saving.finish(&mut rig, log.rows(), &mut figures).await?;
    rig.measure_storage(&mut figures).await?;

    for query in &QUERIES {
        let truth = block_in_place(|| query.recompute(&log));
        let query_request = query_request(query.sql(TABLE), false, PATIENCE);
        let mut costs = Vec::new();
        for gateway in gateways.iter().cycle().take(args.deep.repeats as usize) {
            rig.pause().await?;
            let (answer, cost) = rig.cost(async { Ok(gateway.ask(&query_request).await?) }).await?;
            ensure!(answer.complete, "a partial answer to {}", query_request.sql);
            compare(&answer.rows, &truth)
                .with_context(|| format!("a wrong answer to {}", query_request.sql))?;
            costs.push(cost);
        }
        figures.note_scan(query.name, log.rows(), &costs);
    }
    drop(rig);

    let mut report = Report::new("A web log".into(), args);
    report.checkpoints.push(Checkpoint { hours: HOURS, figures });
    if args.deep.measure.contains(&Part::Duckdb) {
        let scans = QUERIES.map(|query| duckdb::Scan { name: query.name, sql: query.sql(TABLE) });
        let batches = (0..log.batches).map(|batch| log.record_batch(batch));
        duckdb::compare(&mut report, TABLE, batches, &scans);
    }
    let answers = QUERIES.len() * args.deep.repeats as usize;
    report.notes.push(format!("All {answers} answers were right."));
    print!("{report}");
    save(json!(report))
}

/// Saves every batch, each in a task of its own so that they are made on all cores.
async fn load(log: &Arc<WebLog>, gateways: Gateways) -> Result<()> {
    let gateways = Arc::new(gateways);
    let save = |batch: u32| {
        let log = log.clone();
        let gateways = gateways.clone();
        tokio::spawn(async move {
            let producer = format!("balancer-{}", batch % PRODUCERS);
            let seq = u64::from(batch / PRODUCERS);
            let body = arrow_stream(&log.record_batch(batch)?)?;
            gateways.put(TABLE, &producer, seq, &body, PATIENCE).await.outcome?;
            anyhow::Ok(())
        })
    };
    let mut saving = stream::iter(0..log.batches).map(save).buffer_unordered(IN_FLIGHT);
    while let Some(saved) = saving.next().await {
        saved??;
    }
    Ok(())
}
