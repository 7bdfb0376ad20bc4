//! One meter's history asks only the partitions that have it, and misses none that has just gained it.

mod places;
mod points;

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, TryStreamExt};
use tallyfold_query::QueryRequest;

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("keyed", || only_holders_are_asked(", PRIMARY KEY (meter, ts)").boxed_local()),
    ("unkeyed", || only_holders_are_asked("").boxed_local()),
    ("keyed_point_queries", || points::agree(", PRIMARY KEY (meter, ts)").boxed_local()),
    ("unkeyed_point_queries", || points::agree("").boxed_local()),
    ("a_point_query_of_a_long_history_is_declined", || points::declined().boxed_local()),
    ("a_look_back_finds_a_deleted_meter", || a_look_back_finds_a_deleted_meter().boxed_local()),
    ("lookups_and_dashboards_have_their_own_places", || places::kinds().boxed_local()),
    ("a_query_that_waits_for_a_partition_holds_no_place", || places::waiting().boxed_local()),
    ("a_sliding_window_asks_each_owner_of_a_meter", || sliding().boxed_local()),
    ("no_shortcut_waits_for_the_owners_of_other_meters", || {
        beside_a_dead_partition().boxed_local()
    }),
];

const SETUP: Setup = Setup { name: "lookups", nodes: 6, sites: 1, tune: |_| {} };
const WIDE: Setup = Setup { name: "wide", nodes: 18, sites: 3, tune: |_| {} };
const KEYED: &str = "CREATE TABLE r (meter BIGINT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) \
                     WITH (time_column = 'ts')";
const PRODUCERS: u64 = 12;
const METERS_EACH: u64 = 40;

fn id(meter: u64) -> u64 {
    10_000_000_000_000 + meter * 7_919
}

/// Each meter has read its own number, once.
async fn filled(key: &str) -> Result<Cluster> {
    let cluster = Cluster::start(&SETUP).await;
    let columns = format!("meter BIGINT, ts TIMESTAMP, wh BIGINT{key}");
    cluster.ask(&format!("CREATE TABLE r ({columns}) WITH (time_column = 'ts')"), None).await?;
    for producer in 0..PRODUCERS {
        let meters = producer * METERS_EACH..(producer + 1) * METERS_EACH;
        let rows = String::from_iter(meters.map(|it| format!("{},2027-01-01,{it}\n", id(it))));
        cluster.save("r", &format!("p{producer}"), 0, &format!("meter,ts,wh\n{rows}")).await?;
    }
    ensure!(BTreeSet::from_iter(cluster.partitions_of("r").await?.into_values()).len() > 3);
    Ok(cluster)
}

fn sum_of(meter: u64) -> QueryRequest {
    QueryRequest::new(format!("SELECT sum(wh) FROM r WHERE meter = {}", id(meter)))
}

async fn value(cluster: &Cluster, query: QueryRequest) -> Result<String> {
    Ok(text(&cluster.put_at(0, query).await?.rows[0][0]))
}

async fn calls(cluster: &Cluster, query: QueryRequest) -> Result<usize> {
    let answer = cluster.gateway(0).ask(query).await?;
    answer.rows.try_collect::<Vec<_>>().await?;
    Ok(answer.stats.tree().len())
}

/// Asks for so many meters that the gateway takes them for lookups.
async fn look_up_most(cluster: &Cluster) -> Result<()> {
    for meter in 0..400 {
        ensure!(value(cluster, sum_of(meter)).await? == meter.to_string());
    }
    catch_up().await;
    Ok(())
}

async fn only_holders_are_asked(key: &str) -> Result<()> {
    let cluster = filled(key).await?;
    ensure!(key.is_empty() || calls(&cluster, sum_of(399)).await? == 1, "the first is routed");
    look_up_most(&cluster).await?;
    ensure!(calls(&cluster, sum_of(400)).await? == 1);
    ensure!(calls(&cluster, sum_of(400)).await? == 1, "it has been cached");
    ensure!(calls(&cluster, sum_of(9_999)).await? == 0, "nobody has it");
    let rows = format!("SELECT ts, wh FROM r WHERE meter IN ({}, {}) ORDER BY 1", id(401), id(402));
    ensure!(calls(&cluster, QueryRequest::new(rows)).await? == 1);

    // One meter turns up at every producer, and a new one at each.
    for producer in 0..PRODUCERS {
        let (old, new, day) = (id(0), 1_000 + producer, producer + 2);
        let csv = format!("meter,ts,wh\n{old},2027-01-{day},1\n{},2027-01-01,5\n", id(new));
        cluster.save("r", &format!("p{producer}"), 1, &csv).await?;
        ensure!(value(&cluster, sum_of(0)).await? == (producer + 1).to_string());
        ensure!(value(&cluster, sum_of(new)).await? == "5");
    }
    Ok(())
}

async fn a_look_back_finds_a_deleted_meter() -> Result<()> {
    let cluster = filled("").await?;
    let before = cluster.ask("SELECT count(*) FROM r", None).await?.snapshot;
    cluster.ask(&format!("DELETE FROM r WHERE meter = {}", id(450)), None).await?;
    look_up_most(&cluster).await?;
    ensure!(cluster.put_at(0, sum_of(450)).await?.rows[0][0].is_null());
    ensure!(value(&cluster, QueryRequest { as_of: Some(before), ..sum_of(450) }).await? == "450");
    Ok(())
}

/// Meter 7 changes its collector. Each end of a window passes the hand-over between two aligned times.
async fn sliding() -> Result<()> {
    const TICKS: u64 = 50;
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask(KEYED, None).await?;
    let time = |second: u64| format!("2026-12-31 00:{:02}:{:02}", second / 60, second % 60);
    for tick in 0..TICKS {
        for (producer, own, has_it) in [("a", 1, tick < 23), ("b", 11, tick >= 23)] {
            let meters = (own..own + 3).chain(has_it.then_some(7));
            let rows = String::from_iter(meters.map(|it| format!("{it},{},1\n", time(3 * tick))));
            cluster.save("r", producer, tick, &format!("meter,ts,wh\n{rows}")).await?;
        }
    }
    for tick in 0..TICKS - 1 {
        for (comparison, due) in [("<", tick + 1), (">=", TICKS - tick - 1)] {
            let bound = time(3 * tick + 1);
            let sql =
                format!("SELECT count(*) FROM r WHERE meter = 7 AND ts {comparison} '{bound}'");
            let count = value(&cluster, QueryRequest::new(&sql)).await?;
            ensure!(count == due.to_string(), "{sql} gave {count}, not {due}");
        }
    }
    Ok(())
}

/// Neither a wider partial nor rounds may make a lookup need a partition that lacks its meter.
async fn beside_a_dead_partition() -> Result<()> {
    let cluster = Cluster::start(&WIDE).await;
    cluster.ask(KEYED, None).await?;
    for producer in 0..PRODUCERS {
        let meters = 1000 * producer..1000 * (producer + 1);
        let day = |meter| (0..5).map(move |hour| format!("{meter},2026-12-31 0{hour}:00,{hour}\n"));
        let rows = String::from_iter(meters.flat_map(day));
        cluster.save("r", &producer.to_string(), 0, &format!("meter,ts,wh\n{rows}")).await?;
    }
    let (homes, layout) = (cluster.partitions_of("r").await?, cluster.layout());
    let replicas = |partition| &layout.partitions[partition].replicas;
    let dead = homes.values().find(|&it| replicas(it).iter().all(|node| node.0 > 2));
    let dead = dead.context("every partition is on a gateway")?;
    let ((producer, _), _) = homes.iter().find(|it| it.1 != dead).context("there is one home")?;
    let timeout = Duration::from_secs(5);
    let ask =
        async |sql: &str| value(&cluster, QueryRequest { timeout, ..QueryRequest::new(sql) }).await;
    let dashboard = "SELECT meter, sum(wh) FROM r GROUP BY 1";
    for _ in 0..3 {
        ask(dashboard).await?;
    }
    for producer in 0..PRODUCERS {
        let row = format!("meter,ts,wh\n{},2026-12-31 05:00,5", 1000 * producer + 1);
        cluster.save("r", &producer.to_string(), 1, &row).await?;
    }
    replicas(dead).iter().for_each(|&node| cluster.kill(node));
    ensure!(ask(dashboard).await.is_err());

    let rows = format!("FROM r WHERE meter = {}", 1000 * producer.parse::<u64>()?);
    ensure!(ask(&format!("SELECT sum(wh) {rows}")).await? == "10");
    ensure!(
        ask(&format!("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY wh) {rows}")).await?
            == "2"
    );
    ensure!(
        ask(&format!("SELECT sum(wh) {rows} GROUP BY ts ORDER BY 1 DESC LIMIT 1")).await? == "4"
    );
    Ok(())
}
