//! What a query may and may not take for granted about a keyed table.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use arrow::array::Int32Array;
use serde_json::json;
use tallyfold_ledger::HandOver;
use tallyfold_net::Purpose;
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use super::{HOURS, METERS_EACH, PRODUCERS, WIDE, batch};
use crate::cluster::Cluster;

const KEYED: &str = "CREATE TABLE t (meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) \
                     WITH (time_column = 'ts')";

pub async fn private_by_claims() -> Result<()> {
    let cluster = Cluster::start(&WIDE).await;
    cluster.ask(KEYED, None).await?;
    for producer in 0..PRODUCERS {
        cluster.save("t", &format!("p{producer}"), 0, &batch(producer, 0..HOURS)).await?;
    }
    let busiest = "SELECT meter, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1";
    let meters = "SELECT count(DISTINCT meter) FROM t";
    let ask =
        async |sql: &str| anyhow::Ok(json!(cluster.put_at(0, QueryRequest::new(sql)).await?.rows));
    ensure!(ask(busiest).await? == json!([[0, HOURS]]));
    ensure!(ask(meters).await? == json!([[PRODUCERS * METERS_EACH]]));
    let explain = format!("EXPLAIN {meters}");
    let plan = ask(&explain).await?.to_string();
    ensure!(plan.contains("each key has one owner"), "{plan}");

    let table = cluster.ledger.catalog().table("t")?.clone();
    let keys = table.fingerprints(&[Arc::new(Int32Array::from(vec![7]))], 1)?;
    let owner = cluster.ledger.owners(table.id, &keys)?.remove(0).map(|it| it.last().1);
    let shards = cluster.ledger.shards(table.id, cluster.ledger.applied())?;
    let to = shards.iter().map(|it| it.partition).find(|&it| Some(it) != owner).unwrap();
    let hand_over = HandOver { keys, to, within: i64::MAX };
    ensure!(cluster.ledger.hand_over(table.id, hand_over, 0).await?.is_some());
    cluster.save("t", "p0", 1, "meter,ts,wh\n7,2026-12-31 20:00:00,1").await?;
    ensure!(ask(busiest).await? == json!([[7, HOURS + 1]]));
    ensure!(ask(meters).await? == json!([[PRODUCERS * METERS_EACH]]));
    let plan = ask(&explain).await?.to_string();
    ensure!(plan.contains("but for the 1 that changed hands"), "{plan}");
    Ok(())
}

/// Each batch loses its older row and stays, so that all nodes still count the same batches.
pub async fn unheard_expiry() -> Result<()> {
    let cluster = Cluster::start(&WIDE).await;
    cluster.ask(KEYED, None).await?;
    cluster.ask("ALTER TABLE t SET (retention = '24 seconds')", None).await?;
    for meter in 0..PRODUCERS {
        let csv = format!("meter,ts\n{meter},2027-01-01 00:00:30\n{meter},2027-01-01 00:10:00");
        cluster.save("t", &format!("p{meter}"), 0, &csv).await?;
    }
    let count = async || anyhow::Ok(cluster.ask("SELECT count(ts) FROM t", None).await?.rows);
    ensure!(count().await?[0][0] == 2 * PRODUCERS);
    cluster.wires.set_meddler(|method, bytes| match method.purpose {
        Purpose::Feed => Default::default(),
        _ => bytes,
    });
    sleep(Duration::from_secs(70)).await;
    if let Ok(rows) = count().await {
        ensure!(rows[0][0] == PRODUCERS, "{rows:?}");
    }
    cluster.wires.set_meddler(|_, bytes| bytes);
    sleep(Duration::from_secs(20)).await;
    ensure!(count().await?[0][0] == PRODUCERS);
    Ok(())
}
