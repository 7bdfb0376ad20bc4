//! Tiles give the answers that their rows give, whichever grain a query is folded at.
//!
//! The rows come from a formula. Asked over the formula itself, a query is answered by DataFusion at
//! the gateway, which knows nothing of series, ticks or stored totals.

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tallyfold_query::{QueryRequest, ScanConfig};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("any_query_0", || Box::pin(any_query_gives_what_it_gives_over_the_rows(METERS, 0))),
    ("any_query_1", || Box::pin(any_query_gives_what_it_gives_over_the_rows(METERS, 1))),
    ("any_query_2", || Box::pin(any_query_gives_what_it_gives_over_the_rows(METERS, 2))),
    ("any_query_3", || Box::pin(any_query_gives_what_it_gives_over_the_rows(METERS, 3))),
    ("any_query_of_a_log_0", || Box::pin(any_query_gives_what_it_gives_over_the_rows(LOG, 4))),
    ("any_query_of_a_log_1", || Box::pin(any_query_gives_what_it_gives_over_the_rows(LOG, 5))),
    ("of_series_and_time_0", || Box::pin(any_query_of_series_and_time_gives_the_same(METERS, 0))),
    ("of_series_and_time_1", || Box::pin(any_query_of_series_and_time_gives_the_same(METERS, 1))),
    ("of_series_and_time_in_a_log", || {
        Box::pin(any_query_of_series_and_time_gives_the_same(LOG, 2))
    }),
    ("first_rows", || Box::pin(the_first_rows_of_each_key_are_found(METERS))),
    ("first_rows_of_a_log", || Box::pin(the_first_rows_of_each_key_are_found(LOG))),
    ("failures", || Box::pin(an_expression_fails_only_for_a_row_that_reaches_it())),
    ("local_days", || Box::pin(an_hourly_view_serves_the_local_days_that_are_whole_hours())),
    ("little_is_read", || Box::pin(stored_totals_and_one_meter_read_little_of_the_disk())),
];

const TABLE: &str = "CREATE TABLE readings (meter BIGINT, feeder INT, tariff TEXT, district TEXT, \
    ts TIMESTAMP, kwh DECIMAL(12,3), pulses BIGINT, volts DOUBLE PRECISION, state TEXT) \
    WITH (time_column = 'ts', cluster_by = 'district')";
const HEADER: &str = "meter,feeder,tariff,district,ts,kwh,pulses,volts,state";

/// Two producers of 200 meters, a reading a minute for 100 minutes. Every 17th batch is a day late, some
/// readings are missing or NULL, and some meters change their tariff.
const METERS: &str = "SELECT m * m * 7919 AS meter, (m / 30)::int AS feeder, \
    CASE WHEN m % 41 = 0 THEN NULL ELSE 't' || (m + (m % 50 = 0 AND t > 70)::int) % 5 END AS tariff, \
    'd' || m / 200 AS district, \
    to_timestamp(1798754400 + t * 60 - (t % 17 = 5)::int * 86400) AS ts, \
    CASE WHEN h % 53 > 0 THEN (h % (100 + m * 3) - 20)::decimal(9,0) * 0.001 END::decimal(12,3) AS kwh, \
    h % 1000 * 3000000 AS pulses, (h % 997)::double precision / 8 AS volts, 's' || h % 3 AS state, \
    m / 200 AS producer, t AS seq \
    FROM (SELECT n % 400 AS m, n / 400 AS t, n * n % 1000003 AS h \
          FROM generate_series(0::bigint, 39999) n) numbers WHERE h % 47 > 0";

/// The same columns with no series: each row has its own time, and the rest is drawn afresh. A few
/// feeders lie far apart, as status codes do, and the volts use all the bits of a double.
const LOG: &str = "SELECT h * 7919 AS meter, (h % 7 * (h % 7) * 9)::int AS feeder, \
    CASE WHEN h % 41 > 0 THEN 't' || h % 5 END AS tariff, 'd' || n % 2 AS district, \
    CASE WHEN n <> 31000 THEN to_timestamp(1798754400 + n / 7 + h % 3) END AS ts, \
    CASE WHEN h % 53 > 0 THEN (h % 900 - 20)::decimal(9,0) * 0.001 END::decimal(12,3) AS kwh, \
    h % 1000 * 3000000 AS pulses, CASE WHEN h % 59 > 0 THEN (h % 9973 - 500)::double precision / 7 END AS volts, \
    's' || h % 3 AS state, n % 2 AS producer, n / 400 AS seq \
    FROM (SELECT n, n * n % 1000003 AS h FROM generate_series(0::bigint, 39999) n) numbers";

const FILTERS: &[&str] = &[
    "true",
    "tariff = 't2'",
    "tariff IS NULL OR feeder < 3",
    "meter = 7919 * 49",
    "meter IN (0, 7919 * 40000, 5)",
    "feeder = 9",
    "district = 'd1'",
    "ts >= '2026-12-31 23:00:00'",
    "ts BETWEEN '2026-12-31 22:10:00' AND '2026-12-31 23:20:30'",
    "extract(minute FROM ts)::int % 3 = 0",
    "kwh > 0.150",
    "kwh < 99 AND pulses >= 0",
    "state <> 's1'",
    "kwh * 1000 > feeder * 20",
];
const KEYS: &[&str] = &[
    "tariff",
    "feeder",
    "meter",
    "feeder % 4",
    "district",
    "ts",
    "date_trunc('hour', ts)",
    "date_trunc('day', ts)",
    "date_bin('7 minutes', ts, '2026-01-01 00:00:13')",
    "extract(minute FROM ts)",
    "state",
    "kwh > 0.2",
    "pulses / 300000000",
    "tariff || state",
];
const AGGREGATES: &[&str] = &[
    "count(*)",
    "count(kwh)",
    "count(tariff)",
    "sum(kwh)",
    "avg(pulses)",
    "var_samp(kwh)",
    "var_pop(pulses)",
    "min(kwh)",
    "max(pulses)",
    "max(ts)",
    "min(tariff)",
    "sum(feeder)",
    "sum(volts)",
    "avg(volts)",
    "count(DISTINCT meter)",
    "count(DISTINCT kwh)",
    "count(DISTINCT meter) FILTER (WHERE kwh > 0.3)",
    "sum(kwh) FILTER (WHERE tariff = 't1')",
    "percentile_disc(0.9) WITHIN GROUP (ORDER BY kwh)",
];

/// Parts of these depend on the series, on time and on the row.
const MIXED_FILTERS: &[&str] = &[
    "tariff = 't2' OR extract(minute FROM ts) < 20",
    "extract(minute FROM ts)::int / 20 <> feeder % 3",
    "ts >= '2026-12-31 22:25:00'",
    "feeder < 9",
    "kwh > 0.150",
];
const MIXED_KEYS: &[&str] = &[
    "meter",
    "tariff",
    "date_bin('15 minutes', ts, '2026-01-01')",
    "(ts AT TIME ZONE 'Asia/Kolkata')::date",
    "extract(hour FROM ts AT TIME ZONE 'Asia/Kolkata') BETWEEN 4 AND 21",
    "CASE WHEN extract(minute FROM ts) < 30 THEN tariff ELSE district END",
];
const MIXED_AGGREGATES: &[&str] = &[
    "sum(kwh) FILTER (WHERE extract(minute FROM ts) < 25)",
    "count(kwh) FILTER (WHERE tariff = 't1' AND extract(hour FROM ts) = 22)",
    "count(*) FILTER (WHERE tariff <> 't1' OR extract(hour FROM ts) = 22)",
    "sum(kwh * 0.25)",
    "sum(CASE WHEN extract(minute FROM ts) < 40 THEN kwh * 0.1 WHEN feeder > 4 THEN 2 - kwh ELSE 0 END)",
    "avg(coalesce(kwh, 7) * feeder)",
    "var_pop(feeder - kwh * 3)",
    "var_samp(coalesce(kwh, -1)) FILTER (WHERE extract(minute FROM ts) >= 45)",
    "min(5 - kwh * feeder)",
    "max(coalesce(kwh, 0.1)) FILTER (WHERE extract(minute FROM ts) < 30)",
    "sum(pulses * 100000)",
    "sum(kwh::decimal(9,1))",
    "sum(kwh / 3)",
    "sum(kwh * kwh)",
    "sum(feeder * extract(hour FROM ts))",
    "arg_max(ts, pulses)",
    "arg_max(kwh, ts)",
    "arg_min(state, ts)",
    "arg_min(volts, pulses)",
    "arg_max(pulses, kwh)",
    "min(ts)",
    "max(ts)",
    "count(DISTINCT meter) FILTER (WHERE extract(minute FROM ts) < 5)",
];

const SETUPS: &[Setup] = &[
    Setup { name: "one_segment", nodes: 1, sites: 1, tune: |_| {} },
    Setup {
        name: "merged_and_forked",
        nodes: 1,
        sites: 1,
        tune: |it| {
            it.store.segment_batches = 22;
            it.store.merge_fan_in = 4;
            it.query.scans = ScanConfig::EAGER;
        },
    },
    Setup { name: "two_partitions", nodes: 2, sites: 1, tune: |it| it.store.tile_rows = 3000 },
];

async fn filled(setup: &'static Setup, formula: &str) -> Cluster {
    let cluster = Cluster::start(setup).await;
    cluster.ask(TABLE, None).await.unwrap();
    let mut batches: BTreeMap<(u64, String), String> = BTreeMap::new();
    let rows = cluster.ask(&format!("{formula} ORDER BY seq, meter"), None).await.unwrap().rows;
    for row in rows {
        let [values @ .., producer, seq] = &row[..] else { unreachable!() };
        let fields = values.iter().map(|value| text(value).replace("NULL", ""));
        let csv = batches.entry((seq.as_u64().unwrap(), text(producer))).or_insert(HEADER.into());
        *csv += &format!("\n{}", Vec::from_iter(fields).join(","));
    }
    for ((seq, producer), csv) in batches {
        cluster.save("readings", &producer, seq, &csv).await.unwrap();
    }
    sleep(Duration::from_secs(30)).await;
    cluster
}

fn any_query(random: &mut SmallRng, [filters, keys, aggregates]: [&[&'static str]; 3]) -> String {
    let mut some = |all: &[&'static str], counts: std::ops::RangeInclusive<usize>| {
        let count = random.random_range(counts);
        Vec::from_iter(all.sample(random, count).copied())
    };
    let keys = some(keys, 0..=2);
    let columns = [keys.clone(), some(aggregates, 1..=3)].concat().into_iter().enumerate();
    let columns = Vec::from_iter(columns.map(|(at, column)| format!("{column} AS c{at}")));
    let filter = [some(filters, 0..=2), vec!["true"]].concat().join(") AND (");
    let positions = ["", " GROUP BY 1 ORDER BY 1", " GROUP BY 1, 2 ORDER BY 1, 2"][keys.len()];
    format!("SELECT {} FROM readings WHERE ({filter}){positions}", columns.join(", "))
}

async fn any_query_gives_what_it_gives_over_the_rows(
    formula: &str,
    seed: u64,
) -> anyhow::Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let queries = (0..60).map(|_| any_query(random, [FILTERS, KEYS, AGGREGATES]));
    each_gives_what_it_gives_over_the_rows(formula, queries).await
}

async fn any_query_of_series_and_time_gives_the_same(
    formula: &str,
    seed: u64,
) -> anyhow::Result<()> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let queries = (0..60).map(|_| any_query(random, [MIXED_FILTERS, MIXED_KEYS, MIXED_AGGREGATES]));
    each_gives_what_it_gives_over_the_rows(formula, queries).await
}

async fn the_first_rows_of_each_key_are_found(formula: &str) -> anyhow::Result<()> {
    let mut queries = Vec::new();
    for (nth, rank) in
        ["ts DESC", "ts", "pulses DESC", "kwh", "kwh DESC NULLS LAST"].iter().enumerate()
    {
        let filter = MIXED_FILTERS[nth];
        let order = format!("{rank}, meter, ts, pulses");
        queries.push(format!(
            "SELECT meter, ts, pulses FROM readings WHERE {filter} ORDER BY {order} LIMIT 7"
        ));
        for (key, function) in
            [("meter", "rank"), (MIXED_KEYS[2], "dense_rank"), ("feeder", "rank")]
        {
            queries.push(format!(
                "SELECT DISTINCT ON ({key}) meter, ts, pulses FROM readings ORDER BY {key}, {order}"
            ));
            queries.push(format!(
                "SELECT * FROM (SELECT meter, ts, pulses, {function}() OVER (PARTITION BY {key} \
                 ORDER BY {rank}) AS place FROM readings WHERE {filter}) ranked WHERE place <= 3 \
                 ORDER BY 1, 2, 3, 4"
            ));
        }
    }
    each_gives_what_it_gives_over_the_rows(formula, queries).await
}

async fn each_gives_what_it_gives_over_the_rows(
    formula: &str,
    queries: impl IntoIterator<Item = String>,
) -> anyhow::Result<()> {
    let mut clusters = Vec::new();
    for setup in SETUPS {
        clusters.push(filled(setup, formula).await);
    }
    for sql in queries {
        let over_rows = format!("WITH readings AS ({formula}) {sql}");
        let expected = clusters[0].ask(&over_rows, None).await.unwrap().rows;
        for cluster in &clusters {
            let found = cluster.put(QueryRequest { cache: false, ..QueryRequest::new(&sql) }).await;
            assert!(found.unwrap().rows == expected, "{sql} on {}", cluster.setup.name);
        }
    }
    Ok(())
}

async fn an_expression_fails_only_for_a_row_that_reaches_it() -> anyhow::Result<()> {
    let cluster = filled(&SETUPS[0], METERS).await;
    let hour = "extract(hour FROM ts)::int";
    for (argument, filter, fails) in [
        (format!("CASE WHEN {hour} = 5 THEN kwh * (10 / feeder) END"), "true", false),
        (format!("CASE WHEN {hour} = 22 THEN kwh * (10 / feeder) END"), "true", true),
        (
            format!("CASE WHEN {hour} = 22 THEN kwh * (10 / feeder) END"),
            "feeder * 1000 > kwh + 1",
            false,
        ),
        (format!("CASE WHEN {hour} = 22 AND feeder > 0 THEN 10 / feeder END"), "true", false),
        (format!("CASE WHEN feeder > 99 THEN 10 / ({hour} - 22) ELSE 1 END"), "true", false),
        (format!("kwh * (10 / ({hour} - 22))"), "true", true),
        ("pulses::int + feeder".into(), "true", true),
        ("pulses::int + feeder".into(), "pulses < 2000000000", false),
    ] {
        let sql = format!(
            "SELECT meter, sum({argument}) FROM readings WHERE {filter} GROUP BY 1 ORDER BY 1"
        );
        let found = cluster.put(QueryRequest { cache: false, ..QueryRequest::new(&sql) }).await;
        let expected = cluster.ask(&format!("WITH readings AS ({METERS}) {sql}"), None).await;
        assert_eq!(found.is_err(), fails, "{sql}");
        assert!(found.ok().map(|it| it.rows) == expected.ok().map(|it| it.rows), "{sql}");
    }
    Ok(())
}

async fn an_hourly_view_serves_the_local_days_that_are_whole_hours() -> anyhow::Result<()> {
    let cluster = Cluster::start(&SETUPS[0]).await;
    let every_ten_minutes = |from: &str| {
        format!(
            "SELECT TIMESTAMPTZ '{from}' + n * interval '10 minutes' AS ts, n::int AS wh FROM generate_series(1, 500) n"
        )
    };
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')", None).await?;
    let mut rows = every_ten_minutes("2018-10-26");
    cluster.ask(&format!("INSERT INTO t {rows}"), None).await?;
    let view = "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', ts), sum(wh) FROM t GROUP BY 1";
    cluster.ask(view, None).await?;
    // Zurich was then half an hour from UTC.
    for (earlier, is_served) in [(None, true), (Some("1880-01-30"), false)] {
        if let Some(earlier) = earlier.map(every_ten_minutes) {
            cluster.ask(&format!("INSERT INTO t {earlier}"), None).await?;
            rows = format!("{rows} UNION ALL {earlier}");
        }
        sleep(Duration::from_secs(30)).await;
        for (key, is_served) in [
            ("(ts AT TIME ZONE 'Europe/Zurich')::date", is_served),
            ("date_trunc('month', ts AT TIME ZONE 'Europe/Zurich')", is_served),
            ("extract(hour FROM ts AT TIME ZONE 'Europe/Zurich') BETWEEN 6 AND 21", is_served),
            ("extract(minute FROM ts AT TIME ZONE 'Europe/Zurich')", false),
            ("(ts AT TIME ZONE 'Asia/Kolkata')::date", false),
        ] {
            let sql = format!("SELECT {key}, sum(wh) FROM t GROUP BY 1 ORDER BY 1");
            let request = || QueryRequest { cache: false, ..QueryRequest::new(&sql) };
            let expected = cluster.ask(&format!("WITH t AS ({rows}) {sql}"), None).await?.rows;
            assert_eq!(cluster.put(request()).await?.rows, expected, "{sql}");
            let scanned = cluster.gateway(0).ask(request()).await?.stats.rows_scanned();
            assert_eq!(scanned == 0, is_served, "{sql}");
        }
    }
    Ok(())
}

async fn stored_totals_and_one_meter_read_little_of_the_disk() -> anyhow::Result<()> {
    let cluster = filled(&SETUPS[0], METERS).await;
    let read_bytes = async |sql: &str| {
        let before = cluster.read_bytes();
        cluster.put(QueryRequest { cache: false, ..QueryRequest::new(sql) }).await.unwrap();
        cluster.read_bytes() - before
    };
    let all = read_bytes("SELECT tariff, sum(kwh) FROM readings WHERE kwh > 0 GROUP BY 1").await;
    for (sql, share) in [
        ("SELECT tariff, sum(kwh) FROM readings GROUP BY 1", 4),
        (
            "SELECT meter, sum(kwh * feeder) FILTER (WHERE extract(hour FROM ts) = 22) FROM readings GROUP BY 1",
            2,
        ),
        ("SELECT count(*) FROM readings WHERE kwh > 9", 30),
        ("SELECT ts, var_samp(kwh) FROM readings GROUP BY 1", 8),
        ("SELECT sum(kwh) FROM readings WHERE meter = 5", 30),
    ] {
        let bytes = read_bytes(sql).await;
        assert!(bytes * share < all, "{sql} reads {bytes} of {all}");
    }
    Ok(())
}
