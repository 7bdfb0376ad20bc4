//! A removal costs what it changes: in rows that workers read, and in bytes that they send.

pub mod history;
mod keys;
mod roaming;

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{FutureExt, TryStreamExt, future::try_join_all};
use serde_json::json;
use tallyfold_model::BatchId;
use tallyfold_net::Purpose;
use tallyfold_node::Caller;
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_refresh_after_a_removal_moves_what_has_changed", || refreshes().boxed_local()),
    ("a_correction_travels_as_its_two_values", || correction().boxed_local()),
    ("corrections_of_several_batches_share_a_refresh", || several_corrections().boxed_local()),
    ("a_district_that_reaches_another_partition_spares_the_others", || {
        roaming::opened().boxed_local()
    }),
    ("a_partial_in_use_is_kept_although_the_cache_is_full", || full_cache().boxed_local()),
    ("a_delete_of_no_row_leaves_no_trace", || no_row().boxed_local()),
    ("a_deletion_travels_once_and_only_to_its_partition", || feed().boxed_local()),
    ("gateways_in_one_site_share_a_memo", || shared_memo().boxed_local()),
    ("no_estimate_gives_a_value_that_has_been_erased", || erased_sample().boxed_local()),
    ("claims_prove_a_key_private_until_a_hand_over", || keys::private_by_claims().boxed_local()),
    ("no_row_counts_whose_expiry_a_worker_has_missed", || keys::unheard_expiry().boxed_local()),
];

const WIDE: Setup = Setup { name: "wide", nodes: 12, sites: 3, tune: |_| {} };
const ONE_SITE: Setup = Setup { name: "one_site", nodes: 3, sites: 1, tune: |_| {} };
const CRAMPED: Setup = Setup { tune: |it| it.query.cache_budget_bytes = 256 << 10, ..WIDE };
const ERASING: Setup =
    Setup { tune: |it| it.ingest.erase_within = Duration::from_secs(60), ..WIDE };

const PRODUCERS: u64 = 8;
const METERS_EACH: u64 = 100;
const HOURS: u64 = 6;
const STATS: &str =
    "count(*), sum(wh), var_samp(wh), approx_count_distinct(meter), approx_quantile(wh, 0.5)";

fn batch(producer: u64, hours: std::ops::Range<u64>) -> String {
    let mut csv = "meter,ts,wh".to_owned();
    for (hour, meter) in hours.flat_map(|hour| (0..METERS_EACH).map(move |it| (hour, it))) {
        let meter = producer * METERS_EACH + meter;
        csv += &format!("\n{meter},2026-12-31 {hour:02}:00:00,{}", (meter * 7919 + hour) % 100_003);
    }
    csv
}

async fn with_readings(setup: &'static Setup) -> Result<Cluster> {
    let cluster = Cluster::start(setup).await;
    let table = "CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT) WITH (time_column = 'ts')";
    cluster.ask(table, None).await?;
    for producer in 0..PRODUCERS {
        cluster.save("t", &format!("p{producer}"), 0, &batch(producer, 0..HOURS)).await?;
    }
    Ok(cluster)
}

/// The bytes that a query moves, and the rows that it scans.
async fn cost(cluster: &Cluster, gateway: usize, sql: &str) -> Result<(u64, u64)> {
    let asking = cluster.nth_front(gateway).ask(QueryRequest::new(sql), Caller::plain("test"));
    let (answer, _) = asking.await?;
    let _: Vec<_> = answer.rows.try_collect().await?;
    Ok((answer.stats.bytes_moved(), answer.stats.rows_scanned()))
}

async fn refreshes() -> Result<()> {
    let cluster = with_readings(&WIDE).await?;
    let by_hour = format!("SELECT date_trunc('hour', ts), {STATS} FROM t GROUP BY 1");
    cluster.ask(&format!("CREATE MATERIALIZED VIEW v AS {by_hour}"), None).await?;
    sleep(Duration::from_secs(10)).await;
    let by_meter = "SELECT meter, sum(wh), max(wh) FROM t GROUP BY 1";
    for (nth, sql) in [&by_hour, by_meter].into_iter().enumerate() {
        let (first, _) = cost(&cluster, 0, sql).await?;
        cluster.ask(&format!("DELETE FROM t WHERE meter = {}", 350 + nth), None).await?;
        let (bytes, _) = cost(&cluster, 0, sql).await?;
        ensure!(bytes * 8 < first, "{sql} moves {bytes} B after a DELETE, and {first} at first");
    }
    let counts = cluster.ask("SELECT count(*), count(DISTINCT meter) FROM t", None).await?.rows;
    ensure!(json!(counts) == json!([[798 * HOURS, 798]]));

    // Once the rollups have subtracted a removal, a new query reads no row.
    cluster.intake(0).retract("t", &BatchId { producer: "p1".into(), seq: 0 }).await?;
    catch_up().await;
    let (_, rows) = cost(&cluster, 1, &by_hour).await?;
    ensure!(rows == 0, "{rows} rows");
    Ok(())
}

async fn correction() -> Result<()> {
    let cluster = Cluster::start(&WIDE).await;
    let table = "CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) \
                 WITH (time_column = 'ts')";
    cluster.ask(table, None).await?;
    for producer in 0..PRODUCERS {
        cluster.save("t", &format!("p{producer}"), 0, &batch(producer, 0..HOURS)).await?;
    }
    let sql = format!("SELECT date_trunc('hour', ts), {STATS} FROM t GROUP BY 1 ORDER BY 1");
    let mut costs = Vec::new();
    for (seq, hours) in (1..).zip([1, 1, 1, HOURS]) {
        let rows =
            (0..hours).map(|hour| format!("\n{},2026-12-31 {hour:02}:00:00,5000{hour}", 340 + seq));
        cluster.save("t", "p3", seq, &format!("meter,ts,wh{}", String::from_iter(rows))).await?;
        costs.push(cost(&cluster, 0, &sql).await?.0);
    }
    ensure!(costs[2] > 0 && costs[3] <= costs[2] + 8 * HOURS, "{costs:?} B");

    let kept = cluster.put_at(0, QueryRequest::new(&sql)).await?.rows;
    let fresh = cluster.put_at(1, QueryRequest::new(&sql)).await?.rows;
    ensure!(kept.len() == fresh.len() && kept.iter().zip(&fresh).all(|(a, b)| a[..5] == b[..5]));
    Ok(())
}

/// The rows of several batches have their text as a dictionary, and those of one do not.
async fn several_corrections() -> Result<()> {
    let cluster = Cluster::start(&WIDE).await;
    let table = "CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, tariff TEXT DEFAULT 'night', \
                 PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')";
    cluster.ask(table, None).await?;
    for producer in 0..PRODUCERS {
        cluster.save("t", &format!("p{producer}"), 0, &batch(producer, 0..HOURS)).await?;
    }
    let (sql, mut scanned) = ("SELECT tariff, count(*), sum(wh) FROM t GROUP BY 1", Vec::new());
    for seq in 1..10 {
        let row = format!("meter,ts,wh\n{},2026-12-31 01:00:00,7", 340 + seq);
        cluster.save("t", "p3", seq, &row).await?;
        if seq % 3 == 0 {
            scanned.push(cost(&cluster, 0, sql).await?.1);
        }
    }
    ensure!(scanned[2] < METERS_EACH, "{scanned:?} rows");
    Ok(())
}

async fn full_cache() -> Result<()> {
    let cluster = with_readings(&CRAMPED).await?;
    let sql = "SELECT wh % 2000, count(*), var_samp(wh) FROM t GROUP BY 1";
    let mut costs = Vec::new();
    for seq in 1..6 {
        cluster.save("t", "p0", seq, "meter,ts,wh\n1,2026-12-31 01:00:00,7").await?;
        costs.push(cost(&cluster, 0, sql).await?.0);
    }
    ensure!(costs[4] * 20 < costs[0], "{costs:?} B");
    Ok(())
}

async fn no_row() -> Result<()> {
    let cluster = with_readings(&WIDE).await?;
    let sql = format!("SELECT {STATS} FROM t");
    cost(&cluster, 0, &sql).await?;
    cluster.ask("DELETE FROM t WHERE meter = -1", None).await?;
    ensure!(cost(&cluster, 0, &sql).await? == (0, 0));
    ensure!(cluster.ledger.removals(cluster.ledger.catalog().table("t")?.id).state().is_none());
    Ok(())
}

async fn feed() -> Result<()> {
    let mut cluster = with_readings(&WIDE).await?;
    let padding =
        String::from_iter((0..400u64).map(|it| format!(", {}", 1000 + it.pow(3) * 31 % 999_983)));
    let mut costs = Vec::new();
    for meter in 0..30 {
        let before = cluster.wires.traffic().bytes_for(Purpose::Feed);
        cluster.ask(&format!("DELETE FROM t WHERE meter IN ({meter}{padding})"), None).await?;
        sleep(Duration::from_millis(500)).await;
        costs.push(cluster.wires.traffic().bytes_for(Purpose::Feed) - before);
    }
    let removals = cluster.ledger.removals(cluster.ledger.catalog().table("t")?.id).state();
    let predicate = removals.and_then(|it| it.deletions[0].predicate.clone());
    let bytes = predicate.map_or(0, |it| it.fragment.len() as u64);
    ensure!(costs.iter().all(|&it| it < 5 * bytes), "{costs:?} B for predicates of {bytes}");

    // A worker that starts is sent all of its own again.
    for worker in 3..12 {
        cluster.restart(tallyfold_model::NodeId(worker)).await;
    }
    for _ in 0..3 {
        ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows[0][0] == 770 * HOURS);
    }
    Ok(())
}

async fn shared_memo() -> Result<()> {
    let cluster = with_readings(&ONE_SITE).await?;
    let sql = "SELECT meter, sum(wh) FROM t GROUP BY 1";
    let mut scanned = 0;
    for seq in 1..12 {
        cluster.save("t", "p0", seq, &batch(0, seq..seq + 1)).await?;
        let costs = try_join_all((0..3).map(|gateway| cost(&cluster, gateway, sql))).await?;
        scanned =
            costs.iter().map(|(_, rows)| rows).sum::<u64>().max(if seq > 3 { scanned } else { 0 });
    }
    ensure!(scanned <= 3 * METERS_EACH, "{scanned} rows for a batch of {METERS_EACH}");
    Ok(())
}

/// The samples are thinned, on workers and on the wire, so they keep their values when rows leave.
async fn erased_sample() -> Result<()> {
    let cluster = Cluster::start(&ERASING).await;
    cluster.ask("CREATE TABLE t (n BIGINT)", None).await?;
    let median = "SELECT approx_quantile(n, 0.5) FROM t";
    cluster.ask(&format!("CREATE MATERIALIZED VIEW v AS {median}"), None).await?;
    for producer in 0..2 {
        let rows = (0..40_000i64).map(|it| format!("\n{}", (it * 2 + producer) * 1000));
        cluster
            .save("t", &format!("p{producer}"), 0, &format!("n{}", String::from_iter(rows)))
            .await?;
    }
    catch_up().await;
    let ask =
        async || anyhow::Ok(cluster.put_at(0, QueryRequest::new(median)).await?.rows[0][0].clone());
    let doomed = ask().await?;
    cluster.ask(&format!("DELETE FROM t WHERE n = {doomed}"), None).await?;
    ensure!(ask().await? == doomed, "the sample was gathered again, so this shows nothing");
    sleep(Duration::from_secs(120)).await;
    ensure!(ask().await? != doomed);
    Ok(())
}
