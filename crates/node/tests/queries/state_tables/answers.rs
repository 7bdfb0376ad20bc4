//! What views answer, before, while and after their rows expire.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tokio::time::sleep;

use super::{ALL, METERS, SETUP, Twins, at};
use crate::cluster::{Setup, catch_up};

const EVERYTHING: &str = "SELECT district, meter % 2 AS parity, date_trunc('minute', ts) AS minute, count(*) AS n, \
    count(kwh) AS readings, sum(kwh) AS kwh, avg(kwh) AS mean, var_pop(kwh), stddev(phase), sum(phase) AS phases, \
    sum(volts) AS volts, variance(volts), avg(meter), var_samp(meter) AS of_bigints, min(volts) AS low, max(ts) AS last, \
    bool_or(phase = 2), count(DISTINCT meter) AS meters, approx_count_distinct(district || meter), \
    approx_quantile(kwh, 0.9) AS p90, median(volts), mode() WITHIN GROUP (ORDER BY phase), approx_top_k(phase, 2), \
    arg_max(kwh, volts), corr(kwh, volts), sum(kwh / 7) AS sevenths, sum(kwh * 0.25) FILTER (WHERE phase = 1) AS bill, \
    round(avg(kwh), 2) AS rounded, sum(kwh) / count(*) AS ratio FROM {t} WHERE meter <> 7 GROUP BY 1, 2, 3";

const QUERIES: &[&str] = &[
    ALL,
    "SELECT minute, kwh FROM {v} WHERE district = 'district-2' AND minute < '2027-01-01' AND n > 20 ORDER BY 1, 2",
    "SELECT district, sum(n), sum(readings), sum(kwh), sum(phases), min(low), max(last) FROM {v} GROUP BY 1 ORDER BY 1",
    "SELECT sum(n), sum(kwh), min(minute), count(DISTINCT district) FROM {v}",
    "SELECT sum(n), sum(kwh), merged(n) FROM {v} WHERE district = 'nowhere'",
    "SELECT count(*), max(kwh), sum(volts), sum(readings) FROM {v}",
    "SELECT parity, merged(mean), merged(volts), merged(meters), merged(p90, 0.99), merged(ratio) FROM {v} GROUP BY 1 ORDER BY 1",
    "SELECT district, parity, sum(kwh), merged(meters) FROM {v} GROUP BY ROLLUP (district, parity) ORDER BY 1, 2",
    "SELECT DISTINCT district FROM {v} ORDER BY 1",
    "SELECT district, sum(kwh) FROM {v} GROUP BY 1 HAVING sum(n) > 45 ORDER BY 2 DESC LIMIT 2",
    "SELECT district, parity, rank() OVER (ORDER BY kwh) FROM {v} WHERE parity = 1 AND n = (SELECT max(n) FROM {v}) ORDER BY 1",
    "SELECT a.district, a.kwh - b.kwh FROM {v} a JOIN {v} b ON a.district = b.district AND a.parity < b.parity ORDER BY 1, 2",
    "SELECT r.phase, sum(v.n) FROM kept_t r JOIN {v} v ON r.district = v.district AND v.parity = 0 GROUP BY 1 ORDER BY 1",
    "SELECT * FROM {total}",
    "SELECT count(*) FROM {total} WHERE n > 0",
    "SELECT * FROM {local} ORDER BY 1, 2, 3, 4",
];

pub async fn all_aggregates(setup: &'static Setup, key: &str) -> Result<()> {
    let twins = Twins::start(setup, key, EVERYTHING).await?;
    twins.add_view("total", "SELECT count(*) AS n, sum(kwh) FROM {t}").await?;
    twins
        .add_view(
            "local",
            "SELECT (ts AT TIME ZONE 'Europe/Zurich')::date AS day, extract(hour FROM ts) AS hour, \
        round(volts) AS volts, kwh > 5 AS high FROM {t} GROUP BY 1, 2, 3, 4",
        )
        .await?;
    twins.fill().await?;
    if key.is_empty() {
        twins
            .save("timeless", 0, &format!("district-1,6,,1,2,0\ndistrict-1,6,{},3,4,1\n", at(-25)))
            .await?;
    }
    for rows in [302, 200, 0] {
        twins.expire_to(rows).await?;
        for sql in QUERIES {
            twins.agree(sql).await.with_context(|| format!("with {rows} rows left"))?;
        }
    }
    let merged = twins.ask("SELECT merged(mean), merged(meters), merged(volts) FROM v").await?;
    let truth = twins
        .ask("SELECT avg(kwh), count(DISTINCT meter), sum(volts) FROM kept_t WHERE meter <> 7")
        .await?;
    ensure!(merged == truth, "{merged} is not {truth}");
    Ok(())
}

/// The values are so many that each state is a sample or a sketch.
pub async fn bounds() -> Result<()> {
    const ROWS: i64 = 60_000;
    let select = "SELECT date_trunc('second', ts) AS second, approx_count_distinct(meter * 1000) AS meters, \
        approx_quantile(volts, 0.99) AS p99, approx_top_k(phase, 1) AS top FROM {t} GROUP BY 1";
    let twins = Twins::start(&SETUP, "", select).await?;
    for seq in 0..6 {
        let row = |nth: i64| {
            let phase = if nth % 10 == 0 { -1 } else { nth };
            format!(
                "d{},{},{},,{},{phase}\n",
                seq % 2,
                nth % 25_000,
                at(seq - 50),
                nth * 7919 % ROWS
            )
        };
        let rows = seq * ROWS / 6..(seq + 1) * ROWS / 6;
        twins.save(&format!("c{}", seq % 2), seq as u64, &String::from_iter(rows.map(row))).await?;
    }
    for rows in [30_000, 0] {
        twins.expire_to(rows).await?;
        let reply = twins
            .cluster
            .ask("SELECT merged(meters), merged(p99), merged(p99, 0.3), merged(top) FROM v", None)
            .await?;
        ensure!(
            reply.columns.iter().all(|it| !it.exact && it.bound["epsilon"].is_number()),
            "{:?}",
            reply.columns
        );
        let row = &reply.rows[0];
        let near = |value: &serde_json::Value, truth: f64, error: f64| {
            value.as_f64().is_some_and(|it| (it - truth).abs() <= error)
        };
        ensure!(
            near(&row[0], 25_000.0, 500.0)
                && near(&row[1], 59_400.0, 600.0)
                && near(&row[2], 18_000.0, 600.0),
            "{row:?}"
        );
        ensure!(row[3][0]["value"] == -1 && near(&row[3][0]["count"], 6000.0, 60.0), "{row:?}");
    }
    Ok(())
}

pub async fn few_bytes() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.add_view("sets", "SELECT district, count(DISTINCT meter), approx_count_distinct(meter) FROM {t} GROUP BY 1").await?;
    for (seq, time) in [(0, -55), (1, 0)] {
        let row = |meter: u64| format!("d,{meter},{},{}.5,,\n", at(time), meter * 7919 % 1000);
        twins.save("c", seq, &String::from_iter((0..5000).map(row))).await?;
    }
    twins.expire_to(5000).await?;
    catch_up().await;
    for sql in [
        "SELECT district, sum(kwh), sum(n), max(peak), merged(spread) FROM v WHERE slot > '2026-01-01' GROUP BY 1",
        "SELECT * FROM v WHERE meter = 77 AND n >= (SELECT 1)",
    ] {
        let stats = twins.cluster.ask(sql, None).await?.stats;
        ensure!(stats["bytes_moved"].as_u64().is_some_and(|it| it < 1000), "{sql}: {stats}");
        ensure!(
            stats["rows_scanned"].as_u64() <= Some(5000),
            "the rollup is not used: {sql}: {stats}"
        );
    }
    let stats = twins.cluster.ask("SELECT * FROM sets", None).await?.stats;
    ensure!(stats["rows_scanned"] == 1, "the rollup is not used: {stats}");
    Ok(())
}

/// A group stays until the end of its bucket is as old as the view's retention, and a look back is right or refused.
pub async fn own_retention() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    let total = "SELECT sum(n)::INT FROM v";
    let before = twins.cluster.ask(total, None).await?;
    twins.expire_to(0).await?;
    let outcome = twins.cluster.ask(total, Some(before.snapshot)).await;
    ensure!(outcome.as_ref().is_ok_and(|it| it.rows == before.rows), "{outcome:?}");
    let after = twins.cluster.ask(total, None).await?;
    twins.save("late", 0, &format!("district-0,0,{},1,1,1\n", at(100))).await?;
    ensure!(twins.cluster.ask(total, Some(after.snapshot)).await?.rows == before.rows);

    twins.ask("ALTER MATERIALIZED VIEW v SET (retention = '100 seconds')").await?;
    let mut seen = Vec::new();
    for _ in 0..30 {
        let reply = twins
            .ask(
                "SELECT sum(n)::INT, now() - interval '110 seconds' < '2026-12-31 23:59:30' FROM v",
            )
            .await?;
        ensure!(reply[0][0] == 301 || reply[0][1] == false, "a group has expired early");
        seen.push(reply[0][0].clone());
        sleep(Duration::from_secs(2)).await;
    }
    seen.dedup();
    ensure!(json!(seen) == json!([301, 181, 91, 1]), "{seen:?}");
    Ok(())
}
