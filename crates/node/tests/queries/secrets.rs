//! What has been taken from a client stays out of its reach.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use tallyfold_model::{BatchId, Limits, NodeId, Right, Rights, Snapshot, Token};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_dropped_column_is_not_fetched", || dropped_column().boxed_local()),
    ("a_gateway_with_a_slow_clock_refuses_an_expired_token", || slow_clock().boxed_local()),
    ("tokens_go_by_the_voters_clocks_from_the_first_request_on", || first_request().boxed_local()),
];

const SETUP: Setup = Setup { name: "secrets", nodes: 3, sites: 1, tune: |_| {} };

async fn dropped_column() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (wh INT, account TEXT, meter INT)", None).await?;
    let saved = cluster.save("t", "p", 1, "wh,account,meter\n5,private,7").await?.snapshot;
    let fetch = async |at: Option<Snapshot>| -> Result<String> {
        let (batch, mut permit) = (BatchId { producer: "p".into(), seq: 1 }, Default::default());
        let rows = cluster.nth_front(0).fetcher.fetch("t", &batch, at, &mut permit).await?;
        let mut csv = Vec::new();
        arrow::csv::Writer::new(&mut csv).write(&rows)?;
        Ok(String::from_utf8(csv)?)
    };
    for change in ["DROP COLUMN account", "ALTER wh TYPE TEXT"] {
        cluster.ask(&format!("ALTER TABLE t {change}"), None).await?;
        let (then, now) = (fetch(Some(saved)).await?, fetch(None).await?);
        ensure!(then == "wh,meter\n5,7\n", "after {change}: {then}");
        ensure!(now.starts_with("wh,meter\n"), "after {change}: {now}");
    }
    Ok(())
}

async fn slow_clock() -> Result<()> {
    const HALF_AN_HOUR_MICROS: i64 = 1_800_000_000;
    let cluster = Cluster::start(&SETUP).await;
    let (hash, slow) = ([7; 32], cluster.node(NodeId(2)));
    let expires_micros = Some(slow.host().wall_clock_micros() + 20_000_000);
    let limits = Limits { expires_micros, ..Limits::default() };
    let rights = Rights::new(&[Right::Read], None)?.within(limits);
    cluster.ledger.add_token(hash, Token { name: "guest".into(), rights }).await?;
    cluster.machines[2].jump_clock(-HALF_AN_HOUR_MICROS);
    sleep(Duration::from_secs(18)).await;
    ensure!(slow.rights(hash).await?.is_some(), "it has expired early");
    sleep(Duration::from_secs(3)).await;
    ensure!(slow.rights(hash).await?.is_none(), "it is still honoured");
    Ok(())
}

async fn first_request() -> Result<()> {
    const HOUR_MICROS: i64 = 3_600_000_000;
    let cluster = Cluster::start(&SETUP).await;
    let (hash, [fast, slow]) = ([7; 32], [1, 2].map(|id| cluster.node(NodeId(id))));
    let expires_micros = Some(slow.host().wall_clock_micros() + HOUR_MICROS / 2);
    let limits = Limits { expires_micros, ..Limits::default() };
    let rights = Rights::new(&[Right::Read], None)?.within(limits);
    cluster.ledger.add_token(hash, Token { name: "guest".into(), rights }).await?;
    cluster.machines[1].jump_clock(HOUR_MICROS);
    ensure!(fast.rights(hash).await?.is_some(), "one fast clock has ended it");
    // As after an outage, the ledger has yet to record that this hour has passed.
    cluster.machines[0].jump_clock(HOUR_MICROS);
    ensure!(slow.rights(hash).await?.is_none(), "it is still honoured");
    Ok(())
}
