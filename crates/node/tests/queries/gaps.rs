//! An erasure bars only the looks back that need its rows, whoever is away and however they were removed.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use serde_json::json;
use tallyfold_model::{BatchId, Code, Snapshot};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
    two_homes::TwoHomes,
    years::erased,
};

pub const STORIES: &[(&str, Story)] = &[
    ("an_outage_widens_no_retraction", || during_an_outage(None).boxed_local()),
    ("nor_a_delete", || during_an_outage(Some("DELETE FROM t WHERE meter = ")).boxed_local()),
    ("a_keyed_batch_bars_the_districts_of_its_rows_and_their_rivals", || rivals().boxed_local()),
    ("a_batch_of_many_districts_bars_no_other", || many_districts().boxed_local()),
    ("a_district_without_rows_bars_no_other", || emptied_district().boxed_local()),
    ("an_erased_customer_bars_no_other_bill", || bills().boxed_local()),
];

const SETUP: Setup = Setup {
    name: "gaps",
    nodes: 3,
    sites: 3,
    tune: |it| it.ingest.erase_within = Duration::from_secs(6),
};
const COLUMNS: &str = "meter INT, district INT, ts DATE";
const OPTIONS: &str = "WITH (time_column = 'ts', cluster_by = 'district')";

/// A batch of meters and their districts.
fn csv(rows: impl IntoIterator<Item = (u32, u32)>) -> String {
    let lines =
        rows.into_iter().map(|(meter, district)| format!("{meter},{district},2026-01-01\n"));
    format!("meter,district,ts\n{}", String::from_iter(lines))
}

/// How many rows each of some districts had at a snapshot, or why that is not told.
async fn counts(cluster: &Cluster, districts: Range<u32>, at: Snapshot) -> Vec<Result<u64, Code>> {
    let mut counts = Vec::new();
    for district in districts {
        let query = QueryRequest {
            as_of: Some(at),
            on_unreachable: OnUnreachable::Refuse,
            ..QueryRequest::new(format!("SELECT count(*) FROM t WHERE district = {district}"))
        };
        let reply = cluster.put_at(0, query).await.map_err(|error| error.code);
        counts.push(reply.map(|it| it.rows[0][0].as_u64().expect("a count is a number")));
    }
    counts
}

/// Saves some batches, retracts the last, and gives the snapshot before that once the batch is erased.
async fn retract_last(key: &str, batches: &[&[(u32, u32)]]) -> Result<(Cluster, Snapshot)> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask(&format!("CREATE TABLE t ({COLUMNS}{key}) {OPTIONS}"), None).await?;
    let mut then = Snapshot::EMPTY;
    for (seq, rows) in (1..).zip(batches) {
        then = cluster.save("t", "p", seq, &csv(rows.iter().copied())).await?.snapshot;
    }
    let last = BatchId { producer: "p".into(), seq: batches.len() as u64 };
    cluster.intake(0).retract("t", &last).await?;
    erased(&cluster).await?;
    Ok((cluster, then))
}

async fn during_an_outage(delete: Option<&str>) -> Result<()> {
    let TwoHomes { mut cluster, far_nodes, far } = TwoHomes::start().await?;
    cluster.ask(&format!("CREATE TABLE t ({COLUMNS}) {OPTIONS}"), None).await?;
    let mut then = Snapshot::EMPTY;
    for (seq, district) in (0..2).flat_map(|seq| (0..12).map(move |district| (seq, district))) {
        let rows = csv([(2 * district + seq, district)]);
        then = cluster.save("t", &district.to_string(), seq.into(), &rows).await?.snapshot;
    }
    let homes = cluster.partitions_of("t").await?;
    let is_far = |district: u32| homes[&(district.to_string(), 0)] == far;
    let hit = (0..12).find(|&it| is_far(it)).context("no district is far")?;
    ensure!((hit + 1..12).any(is_far));
    let batch = BatchId { producer: hit.to_string(), seq: 0 };
    match delete {
        Some(sql) => drop(cluster.ask(&format!("{sql}{}", 2 * hit), None).await?),
        None => drop(cluster.intake(0).retract("t", &batch).await?),
    }
    far_nodes.iter().for_each(|&node| cluster.kill(node));
    sleep(Duration::from_secs(50)).await;
    ensure!(cluster.ledger.removals(cluster.ledger.catalog().table("t")?.id).erasing() > then);
    let meanwhile = (0..12).map(|it| if is_far(it) { Err(Code::Unavailable) } else { Ok(2) });
    ensure!(counts(&cluster, 0..12, then).await == Vec::from_iter(meanwhile));

    for node in far_nodes {
        cluster.restart(node).await;
    }
    erased(&cluster).await?;
    let afterwards = (0..12).map(|it| if it == hit { Err(Code::Expired) } else { Ok(2) });
    ensure!(counts(&cluster, 0..12, then).await == Vec::from_iter(afterwards));
    Ok(())
}

async fn rivals() -> Result<()> {
    for key in [", PRIMARY KEY (meter, ts)", ", PRIMARY KEY (meter)"] {
        let (cluster, then) =
            retract_last(key, &[&[(0, 0), (1, 1), (2, 1), (3, 2)], &[(1, 2)]]).await?;
        ensure!(
            counts(&cluster, 0..3, then).await == [Ok(1), Err(Code::Expired), Err(Code::Expired)]
        );
    }
    Ok(())
}

async fn many_districts() -> Result<()> {
    let rows = Vec::from_iter((0..41).map(|district| (district, district)));
    let (cluster, then) =
        retract_last("", &[&rows[..16], &rows[16..32], &rows[32..], &rows[1..]]).await?;
    ensure!(counts(&cluster, 0..2, then).await == [Ok(1), Err(Code::Expired)]);
    Ok(())
}

async fn emptied_district() -> Result<()> {
    let (cluster, then) = retract_last("", &[&[(0, 0), (1, 1)], &[(2, 1), (3, 2)]]).await?;
    cluster.save("t", "p", 9, &csv([(3, 2)])).await?;
    let refused = Err(Code::Expired);
    // The last one never was, and is not told from the one that was erased.
    ensure!(counts(&cluster, 0..4, then).await == [Ok(1), refused, refused, refused]);
    Ok(())
}

async fn bills() -> Result<()> {
    for pick in ["meter = 2", "name = 'Ben'"] {
        let cluster = Cluster::start(&SETUP).await;
        for sql in [
            &format!("CREATE TABLE t ({COLUMNS}) {OPTIONS}"),
            "CREATE TABLE customers (meter INT PRIMARY KEY, name TEXT)",
            "INSERT INTO customers VALUES (1, 'Ada'), (2, 'Ben')",
        ] {
            cluster.ask(sql, None).await?;
        }
        let then = cluster.save("t", "p", 0, &csv((0..99).map(|it| (it % 3, 0)))).await?.snapshot;
        cluster.ask(&format!("DELETE FROM customers WHERE {pick}"), None).await?;
        erased(&cluster).await?;
        let bill = async |meter| {
            let from = format!("t JOIN customers USING (meter) WHERE t.meter = {meter}");
            cluster.ask(&format!("SELECT name, count(*) FROM {from} GROUP BY 1"), Some(then)).await
        };
        ensure!(bill(1).await?.rows == [[json!("Ada"), json!(33)]]);
        ensure!(bill(2).await.is_err_and(|it| it.code == Code::Expired));
    }
    Ok(())
}
