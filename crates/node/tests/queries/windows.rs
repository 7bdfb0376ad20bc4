//! Windows whose ends each client works out for itself, over times finer than a second.
//!
//! Every answer must be what the same query gives at the same snapshot with no cache.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{FutureExt, TryStreamExt, future::try_join_all};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use tallyfold_net::Purpose;
use tallyfold_query::{QueryRequest, RoundsConfig};

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("an_extended_window_has_exactly_its_rows", || every_shape().boxed_local()),
    ("an_unaligned_window_costs_little_more", || budgets().boxed_local()),
    ("a_delta_leaves_out_what_a_sketch_has", || sketch_deltas().boxed_local()),
    ("late_batches_do_not_thin_out_the_rows_covered", || rows_covered().boxed_local()),
    ("a_window_on_a_date_has_its_days", || dates().boxed_local()),
];

const FLAT: Setup = Setup { name: "flat", nodes: 4, sites: 1, tune: |_| {} };
const DEEP: Setup = Setup {
    name: "deep",
    tune: |it| {
        it.query.fan_in = 2;
        it.query.rounds = RoundsConfig { from_entries: usize::MAX, ..it.query.rounds };
    },
    ..FLAT
};
const PRODUCERS: u64 = 8;
const SPAN_MS: u64 = 600_000;
const STATS: &str = "count(*), avg(n), approx_quantile(n, 0.9), approx_count_distinct(visitor)";

/// So many milliseconds after ten o'clock.
fn time(ms: u64) -> String {
    format!("2026-12-31 10:{:02}:{:02}.{:03}", ms / 60_000, ms / 1000 % 60, ms % 1000)
}

struct Trial {
    cluster: Cluster,
    chance: Chance,
    batches: u64,
}

impl Trial {
    /// Ten minutes of rows. Each producer has its own devices, and half of them one site.
    async fn start(setup: &'static Setup, rows_each: u64) -> Result<Self> {
        let cluster = Cluster::start(setup).await;
        let table = "CREATE TABLE t (site INT, device INT, visitor BIGINT, ts TIMESTAMP, n INT) \
                     WITH (time_column = 'ts', cluster_by = 'site')";
        let view = format!(
            "CREATE MATERIALIZED VIEW v AS SELECT site, date_trunc('minute', ts), {STATS}, \
             count(DISTINCT device) FROM t GROUP BY 1, 2"
        );
        cluster.ask(table, None).await?;
        cluster.ask(&view, None).await?;
        let mut trial = Self { cluster, chance: Chance::seed_from_u64(0), batches: 0 };
        for producer in 0..PRODUCERS {
            trial.save(producer, producer, rows_each, 0..SPAN_MS).await?;
        }
        catch_up().await;
        Ok(trial)
    }

    async fn save(
        &mut self,
        producer: u64,
        owner: u64,
        rows: u64,
        ms: std::ops::Range<u64>,
    ) -> Result<()> {
        let site = (producer + 1).saturating_sub(PRODUCERS / 2);
        let line = |_| {
            let device = owner * 1000 + self.chance.random_range(0..200);
            let visitor = self.chance.random_range(0..1_i64 << 40);
            let time = time(self.chance.random_range(ms.clone()));
            format!("{site},{device},{visitor},{time},{}\n", self.chance.random_range(-50..1000))
        };
        let csv = format!("site,device,visitor,ts,n\n{}", String::from_iter((0..rows).map(line)));
        self.batches += 1;
        self.cluster.save("t", &format!("p{producer}"), self.batches, &csv).await?;
        Ok(())
    }

    /// The bytes that a query takes, if its first `exact` columns are right.
    async fn cost(&self, sql: String, exact: usize) -> Result<u64> {
        let moved = || self.cluster.wires.traffic().bytes_for(Purpose::Query);
        let before = moved();
        let reply = self.cluster.put_at(0, QueryRequest::new(&sql)).await?;
        let bytes = moved() - before;
        let truth = self.cluster.ask(&sql, Some(reply.snapshot)).await?;
        ensure!(reply.rows.len() == truth.rows.len(), "{sql}: {reply:?} is not {truth:?}");
        for (row, truth) in reply.rows.iter().zip(&truth.rows) {
            let is_close = |at: usize| {
                let [ours, theirs] = [row, truth].map(|it| it[at].as_f64().unwrap_or(f64::NAN));
                if at < exact { row[at] == truth[at] } else { (ours / theirs - 1.0).abs() < 0.04 }
            };
            ensure!((0..row.len()).all(is_close), "{sql}: {row:?} is not {truth:?}");
        }
        Ok(bytes)
    }

    /// What a query takes on average, once it has been asked often, while a batch comes before each.
    async fn cost_under_ingest(&mut self, rows: u64, sql: impl Fn(u64) -> String) -> Result<u64> {
        let mut bytes = 0;
        for step in 0..60 {
            let producer = step % PRODUCERS;
            self.save(producer, producer, rows, SPAN_MS - 1000..SPAN_MS).await?;
            if step < 52 {
                self.cluster.put_at(0, QueryRequest::new(sql(step))).await?;
            } else {
                bytes += self.cost(sql(step), 3).await?;
            }
        }
        Ok(bytes / 8)
    }
}

async fn every_shape() -> Result<()> {
    const SHAPES: [(&str, &str); 9] = [
        ("count(*), sum(n), min(ts), max(ts), approx_count_distinct(device)", ""),
        ("site, count(DISTINCT device), count(DISTINCT n), median(n)", "GROUP BY 1 ORDER BY 1"),
        ("device, count(*), var_samp(n)", "AND n > 900 GROUP BY 1 ORDER BY 1"),
        ("device, sum(n)", "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5"),
        ("n, count(*)", "GROUP BY 1 ORDER BY 1 LIMIT 5"),
        ("device, count(*)", "GROUP BY 1 HAVING count(*) < 2 ORDER BY 1"),
        ("date_trunc('minute', ts), count(DISTINCT device), sum(n)", "GROUP BY 1 ORDER BY 1"),
        ("count(*), count(DISTINCT device)", "AND site = 2"),
        ("site, n / 500, count(*), count(DISTINCT device)", "GROUP BY CUBE (1, 2) ORDER BY 1, 2"),
    ];
    for setup in [&FLAT, &DEEP] {
        let mut trial = Trial::start(setup, 2000).await?;
        for step in 0..10 {
            // Late rows land on both sides of the window's start, and some devices roam.
            trial.save(step % PRODUCERS, step / 3 * 3 % PRODUCERS, 30, 118_000..130_000).await?;
            let asked = SHAPES.iter().flat_map(|shape| [(shape, 0), (shape, 700), (shape, 1500)]);
            let ask = |((columns, rest), skew): (&(&str, &str), u64)| {
                let start = time(121_003 + step * 611 + skew);
                let end = time(if skew > 0 { 500_001 + step * 907 + skew } else { 2 * SPAN_MS });
                let window = format!("ts BETWEEN '{start}' AND '{end}'");
                trial.cost(format!("SELECT {columns} FROM t WHERE {window} {rest}"), usize::MAX)
            };
            try_join_all(asked.map(ask)).await?;
        }
        let sql = format!("SELECT {} FROM t WHERE ts >= '{}'", SHAPES[0].0, time(127_777));
        let lines =
            trial.cluster.put_at(0, QueryRequest::new(format!("EXPLAIN ANALYZE {sql}"))).await?;
        let lines = Vec::from_iter(lines.rows.iter().map(|row| text(&row[0])));
        let ran = |line: &String| line.contains("ExtendPartial") && line.contains("(1 rows, ");
        ensure!(lines.iter().any(ran), "{lines:#?}");
    }
    Ok(())
}

async fn budgets() -> Result<()> {
    let mut trial = Trial::start(&FLAT, 20_000).await?;
    let sql = |ms| {
        format!("SELECT site, {STATS} FROM t WHERE ts >= '{}' GROUP BY 1 ORDER BY 1", time(ms))
    };
    let aligned = trial.cost_under_ingest(50, |_| sql(60_000)).await?;
    let unaligned = trial.cost_under_ingest(50, |step| sql(61_001 + step * 31)).await?;
    let uncached = QueryRequest { cache: false, ..QueryRequest::new(sql(61_001)) };
    let uncached = trial.cluster.gateway(0).ask(uncached).await?.stats.bytes_moved();
    ensure!(unaligned * 8 < uncached, "{unaligned} B, {aligned} aligned and {uncached} uncached");
    Ok(())
}

async fn sketch_deltas() -> Result<()> {
    const ROWS: u64 = 1000;
    let mut trial = Trial::start(&FLAT, 60_000).await?;
    let sql = |_| format!("SELECT n % 2 = 0, {STATS} FROM t GROUP BY 1 ORDER BY 1");
    let bytes = trial.cost_under_ingest(ROWS, sql).await?;
    ensure!(bytes * 2 < ROWS, "{bytes} B for {ROWS} rows");
    Ok(())
}

async fn rows_covered() -> Result<()> {
    let trial = Trial::start(&FLAT, 1000).await?;
    for producer in 0..PRODUCERS {
        let late = "site,device,visitor,ts,n\n0,0,0,2026-12-29 10:00:00,0\n";
        trial.cluster.save("t", &format!("p{producer}"), 100, late).await?;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    for (start, rows) in [(time(0), 8000), (time(SPAN_MS / 4), 6000), ("2026-12-01".into(), 8008)] {
        let query = QueryRequest::new(format!("SELECT max(n) FROM t WHERE ts >= '{start}'"));
        let answer = trial.cluster.gateway(0).ask(query).await?;
        answer.rows.try_collect::<Vec<_>>().await?;
        let covered = answer.stats.rows_covered();
        ensure!(covered.abs_diff(rows) * 100 < rows, "{covered} rows since {start}, not {rows}");
    }
    Ok(())
}

async fn dates() -> Result<()> {
    let cluster = Cluster::start(&FLAT).await;
    cluster.ask("CREATE TABLE t (day DATE, n INT) WITH (time_column = 'day')", None).await?;
    cluster
        .save("t", "p", 0, "day,n\n1969-12-31,1\n1970-01-01,2\n2026-12-30,4\n2026-12-31,8")
        .await?;
    for (filter, sum) in [
        ("day >= '2026-12-31'", 8),
        ("day > '1969-12-31'", 14),
        ("day < '1970-01-01'", 1),
        ("day BETWEEN '1970-01-01' AND '2026-12-30'", 6),
        ("day = '2026-12-30'", 4),
    ] {
        let rows = cluster.ask(&format!("SELECT sum(n) FROM t WHERE {filter}"), None).await?.rows;
        ensure!(text(&rows[0][0]) == sum.to_string(), "{filter} gives {rows:?}");
    }
    Ok(())
}
