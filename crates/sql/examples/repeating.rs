//! What planning and finishing a dashboard's query cost, with and without each shortcut.
//!
//! `cargo run --release --example repeating`. The sandbox is within this process, so
//! a real one adds a round trip over a pipe to every line but those of `holds_at` and the pipeline.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use arrow::{
    array::{Int32Array, RecordBatch},
    compute::cast,
};
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_model::{Catalog, Result, Snapshot, Table, TableId};
use tallyfold_sql::{Planned, Planner, Statement};

const TABLE: &str = "CREATE TABLE r (meter BIGINT, feeder INT, ts TIMESTAMP, kwh DECIMAL(12,3))";
const QUERY: &str = "SELECT feeder, count(*), sum(kwh), avg(kwh), var_samp(kwh), \
    approx_count_distinct(meter), approx_quantile(kwh, 0.5) AS p50, approx_quantile(kwh, 0.99) \
    FROM r WHERE ts >= date_trunc('hour', now()) - INTERVAL '23 hours' AND meter > ? \
    GROUP BY 1 ORDER BY 1";

/// Prints the quickest of many runs, which other work on the machine has disturbed least.
async fn measure<T>(name: &str, run: impl AsyncFn(i64) -> Result<T>) -> Result<()> {
    let mut quickest = Duration::MAX;
    for nth in 1..1000 {
        let began = Instant::now();
        run(nth).await?;
        quickest = quickest.min(began.elapsed());
    }
    println!("{name:36}{:8.1} µs", quickest.as_secs_f64() * 1e6);
    Ok(())
}

async fn measure_all() -> Result<()> {
    let planner = Planner::default();
    let Statement::CreateTable { spec, .. } = planner.plan(TABLE, &Catalog::default(), 0)? else {
        unreachable!("it creates a table")
    };
    let table = Table::new(TableId(1), Snapshot(1), spec);
    let tables = [(table.id, Arc::new(table.clone()))].into();
    let catalog = Arc::new(Catalog { tables, ..Catalog::default() });
    let plan = async |constant: i64, may_cache| {
        let sql = QUERY.replace('?', &constant.to_string());
        planner.sandboxed().plan(&sql, &catalog, 0, may_cache).await
    };
    measure("planning afresh", async |nth| plan(nth, false).await).await?;
    measure("planning from a template", async |nth| plan(nth, true).await).await?;

    let Planned::Query(query) = plan(0, true).await? else { unreachable!("it is a query") };
    measure("holds_at", async |nth| Ok(query.holds_at(nth))).await?;
    let schema = query.fragments[0].output_schema(&table)?;
    for count in [24, 2400] {
        let numbers = Int32Array::from_iter_values(0..count);
        let columns = schema.fields().iter().map(|it| cast(&numbers, it.data_type()).unwrap());
        let rows = RecordBatch::try_new(schema.clone(), columns.collect()).unwrap();
        for (place, is_streamed) in [("a pipeline", false), ("the sandbox", true)] {
            let finish = async |_| {
                let mut rows = Some(Ok(rows.clone()));
                let input = match is_streamed {
                    true => stream::iter(std::iter::from_fn(move || rows.take())).boxed(),
                    false => stream::iter(rows).boxed(),
                };
                query.finish(vec![input]).await?.try_collect::<Vec<_>>().await
            };
            measure(&format!("finishing {count} rows in {place}"), finish).await?;
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    // With less stack, each statement would map one of its own.
    let thread = std::thread::Builder::new().stack_size(2 * Planner::STACK_BYTES);
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        runtime.expect("a runtime").block_on(measure_all())
    };
    thread.spawn(run).expect("a thread").join().expect("it does not panic")
}
