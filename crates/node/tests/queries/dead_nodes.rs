//! Nodes that stay dead, in clusters that were founded with three voters and are otherwise plain workers.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use serde_json::json;
use tallyfold_host::DiskImage;
use tallyfold_ingest::Format;
use tallyfold_model::{BatchId, Code, NodeId};
use tallyfold_node::Config;
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::{sleep, timeout};

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_cut_off_site_holds_no_query", || cut_off_site_holds_no_query().boxed_local()),
    ("a_restart_of_the_ledger_is_waited_for", || restart_is_waited_for().boxed_local()),
    ("a_lost_site_leaves_a_voter_to_spare", || spare_voter().boxed_local()),
    ("a_site_that_returns_has_a_vote", || returned_site().boxed_local()),
    ("a_worker_takes_the_vote_of_the_third_voter", || third_voter().boxed_local()),
    ("promoted_workers_vote_after_a_power_loss", || power_loss().boxed_local()),
    ("a_site_that_is_cut_off_sends_its_clients_away", || cut_off_site().boxed_local()),
    ("a_replaced_worker_ends_no_delete", || endless_deletes().boxed_local()),
    ("no_truncation_is_erased_without_a_replaced_worker", || truncation().boxed_local()),
];

const REPLACE_AFTER: Duration = Duration::from_secs(4);
const SECRET: &str = "Zq7-private-Xk2";

const FOUR: Setup = Setup { name: "four", nodes: 4, sites: 3, tune: impatient };
const SIX: Setup = Setup { name: "six", nodes: 6, ..FOUR };
const NINE: Setup = Setup { name: "nine", nodes: 9, ..FOUR };

fn impatient(config: &mut Config) {
    config.ledger.replace_voter_after = REPLACE_AFTER;
    config.ingest.replace_after = REPLACE_AFTER;
    config.ingest.erase_within = Duration::from_secs(3);
}

async fn until(what: &str, holds: impl AsyncFn() -> bool) -> Result<()> {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.with_context(|| format!("waiting until {what}"))
}

async fn heal(cluster: &Cluster) -> Result<()> {
    until("it is healthy", async || cluster.nth_front(0).controller.status().await.healthy).await
}

/// Asks the first gateway, which never dies for good.
async fn ask(cluster: &Cluster, sql: &str) -> Result<serde_json::Value> {
    Ok(json!(cluster.put_at(0, QueryRequest::new(sql)).await?.rows))
}

/// A healthy cluster, whose table `t` has twelve rows in all its partitions together.
async fn start(setup: &'static Setup) -> Result<Cluster> {
    let cluster = Cluster::start(setup).await;
    ask(&cluster, "CREATE TABLE t (v INT, name TEXT) WITH (placement = 'scattered')").await?;
    for seq in 0..12 {
        cluster.save("t", "p", seq, &format!("v,name\n{seq},{SECRET}")).await?;
    }
    heal(&cluster).await?;
    Ok(cluster)
}

async fn expect_rows(cluster: &Cluster, rows: u64) -> Result<()> {
    let counted = ask(cluster, "SELECT count(*) FROM t").await?;
    ensure!(counted == json!([[rows]]), "it counts {counted}");
    Ok(())
}

fn voters(cluster: &Cluster) -> Vec<u32> {
    cluster.ledger.voters().iter().map(|voter| voter.0).collect()
}

async fn spare_voter() -> Result<()> {
    let cluster = start(&NINE).await?;
    ensure!(voters(&cluster) == [0, 1, 2, 3, 4, 5], "the voters are {:?}", voters(&cluster));
    [2, 5, 8].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    until("the site has one vote", async || voters(&cluster) == [0, 1, 2, 3, 4]).await?;
    cluster.kill(NodeId(4));
    expect_rows(&cluster, 12).await
}

async fn returned_site() -> Result<()> {
    let cluster = start(&SIX).await?;
    [2, 5].into_iter().for_each(|node| cluster.wires.pause(NodeId(node)));
    sleep(3 * REPLACE_AFTER).await;
    [1, 4].into_iter().for_each(|node| cluster.kill(NodeId(node)));
    [2, 5].into_iter().for_each(|node| cluster.wires.resume(NodeId(node)));
    expect_rows(&cluster, 12).await
}

async fn third_voter() -> Result<()> {
    let mut cluster = start(&FOUR).await?;
    cluster.kill(NodeId(2));
    let has_taken_it = async || {
        assert!(voters(&cluster).len() >= 3, "two vote, though a worker is at hand");
        voters(&cluster) == [0, 1, 3]
    };
    until("the worker votes", has_taken_it).await?;
    cluster.restart(NodeId(2)).await;
    until("each site has a vote again", async || voters(&cluster) == [0, 1, 2]).await
}

/// The founders are only half of the voters, so no leader can tell the others what they are.
async fn power_loss() -> Result<()> {
    let mut cluster = start(&SIX).await?;
    (0..6).for_each(|node| cluster.kill(NodeId(node)));
    for node in 0..5 {
        cluster.restart(NodeId(node)).await;
    }
    cluster.restart_from(NodeId(5), DiskImage::default()).await;
    heal(&cluster).await?;
    ensure!(voters(&cluster).len() == 6, "the voters are {:?}", voters(&cluster));
    expect_rows(&cluster, 12).await
}

/// The first site has the leader, which one of its voters then goes on hearing.
async fn cut_off_site() -> Result<()> {
    for site in 0..2 {
        let cluster = start(&NINE).await?;
        let (inside, outside): (Vec<_>, Vec<_>) =
            (0..9).map(NodeId).partition(|it| it.0 % 3 == site);
        inside
            .iter()
            .for_each(|&one| outside.iter().for_each(|&other| cluster.wires.cut(one, other)));
        sleep(Duration::from_secs(8)).await;
        let count = QueryRequest::new("SELECT count(*) FROM t");
        let query = cluster
            .put_at(site as usize, QueryRequest { on_unreachable: OnUnreachable::Refuse, ..count });
        let batch = BatchId { producer: "q".into(), seq: 0 };
        let save = cluster.intake(site as usize).save("t", batch, Format::Csv, "v\n1".into());
        let both = timeout(Duration::from_secs(1), futures::future::join(query, save));
        let (answer, receipt) = both.await.context("it holds its clients")?;
        for refusal in [answer.err(), receipt.err()] {
            ensure!(refusal.as_ref().is_some_and(|it| it.code == Code::Unavailable), "{refusal:?}");
        }
        cluster.wires.heal();
        expect_rows(&cluster, 12).await?;
    }
    Ok(())
}

/// Two seconds into a cut, even queries that would wait are sent to the sites that serve.
async fn cut_off_site_holds_no_query() -> Result<()> {
    let cluster = start(&NINE).await?;
    let (inside, outside): (Vec<_>, Vec<_>) = (0..9).map(NodeId).partition(|it| it.0 % 3 == 1);
    inside.iter().for_each(|&one| outside.iter().for_each(|&other| cluster.wires.cut(one, other)));
    for patience_ms in [3500, 300] {
        let query = cluster.put_at(1, QueryRequest::new("SELECT count(*) FROM t"));
        let answer =
            timeout(Duration::from_millis(patience_ms), query).await.context("it is held")?;
        ensure!(answer.is_err_and(|it| it.code == Code::Unavailable));
    }
    cluster.wires.heal();
    expect_rows(&cluster, 12).await
}

/// No other gateway would do better while all other nodes restart.
async fn restart_is_waited_for() -> Result<()> {
    let mut cluster = start(&SIX).await?;
    (1..6).for_each(|node| cluster.kill(NodeId(node)));
    sleep(Duration::from_secs(8)).await;
    let front = cluster.nth_front(0).clone();
    let client = tokio::spawn(async move {
        front.gateway.ask(QueryRequest::new("SELECT count(*) FROM t")).await.map(drop)
    });
    sleep(Duration::from_secs(5)).await;
    ensure!(!client.is_finished(), "{:?}", client.await?);
    for node in 1..6 {
        cluster.restart(NodeId(node)).await;
    }
    Ok(client.await??)
}

fn has_secret(cluster: &Cluster, node: usize) -> bool {
    let has_it = |bytes: &[u8]| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
    cluster.machines[node].image().files.iter().any(|(_, bytes)| has_it(bytes))
}

/// A cluster whose node 8 has died with rows on its disk, and has been replaced.
async fn start_with_a_dead_worker() -> Result<Cluster> {
    let cluster = start(&NINE).await?;
    cluster.kill(NodeId(8));
    let is_replaced =
        async || !cluster.layout().partitions.values().any(|it| it.is_held_by(NodeId(8)));
    until("the worker is replaced", is_replaced).await?;
    let status = cluster.nth_front(0).controller.status().await;
    ensure!(status.healthy && status.problems.concat().ends_with(" n8"), "{:?}", status.problems);
    Ok(cluster)
}

async fn expect_erasure_only_with_the_dead_worker(mut cluster: Cluster) -> Result<()> {
    sleep(Duration::from_secs(20)).await;
    let erasure =
        ask(&cluster, "SELECT done, erased_through, waiting_for FROM system.erasures").await?;
    ensure!(has_secret(&cluster, 8) && erasure == json!([[false, 0, ["n8"]]]), "it says {erasure}");

    cluster.restart(NodeId(8)).await;
    let is_done = async || {
        ask(&cluster, "SELECT done FROM system.erasures").await.ok() == Some(json!([[true]]))
    };
    until("the erasure is done", is_done).await?;
    ensure!(!(0..9).any(|node| has_secret(&cluster, node)), "a folder still has the rows");
    heal(&cluster).await?;
    expect_rows(&cluster, 0).await
}

/// The ledger keeps at most 1,024 deletions of a table.
async fn endless_deletes() -> Result<()> {
    let cluster = start_with_a_dead_worker().await?;
    for v in (0..1100).rev() {
        ask(&cluster, &format!("DELETE FROM t WHERE v = {v}")).await?;
        sleep(Duration::from_millis(20)).await;
    }
    expect_erasure_only_with_the_dead_worker(cluster).await
}

/// A truncation leaves no value in the ledger's log, so only the worker's folder is left to wait for.
async fn truncation() -> Result<()> {
    let cluster = start_with_a_dead_worker().await?;
    ask(&cluster, "TRUNCATE t").await?;
    expect_erasure_only_with_the_dead_worker(cluster).await
}
