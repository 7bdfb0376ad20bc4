//! Transactions whose rows are on the workers' disks, uncommitted, while things go wrong.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::{array::AsArray, datatypes::Int64Type};
use futures::{FutureExt, TryStreamExt, future::join_all};
use serde_json::json;
use tallyfold_host::DiskImage;
use tallyfold_model::{Code, NodeId};
use tallyfold_node::{Caller, Writes};
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("staged_rows_follow_their_partition", || moved().boxed_local()),
    ("staged_rows_are_copied_again_or_the_commit_fails", || wiped().boxed_local()),
    ("a_dropped_table_is_kept_for_its_grace_period", || purged().boxed_local()),
    ("a_lone_change_that_may_yet_commit_is_not_called_retryable", || hurried().boxed_local()),
    ("rows_that_have_expired_are_a_change", || outlived().boxed_local()),
    ("a_refilled_table_is_read_with_a_condition", || refilled().boxed_local()),
    ("long_statements_that_wait_are_bounded_by_their_bytes", || piled_up().boxed_local()),
];

/// So many nodes that the replicas of some partitions are no gateways.
const SETUP: Setup = Setup {
    name: "transactions",
    nodes: 12,
    sites: 3,
    tune: |it| {
        it.ingest.replace_after = Duration::from_secs(20);
        it.ledger.undrop_grace = Duration::from_secs(100);
    },
};
/// So many that some lie in each partition.
const BATCHES: u64 = 16;

/// Opens a transaction at the first gateway that creates a table, and stages batches of one row.
async fn begin(cluster: &Cluster) -> Result<Writes> {
    let mut writes = Writes::default();
    let create = "CREATE TABLE t (n INT, padding TEXT) WITH (placement = 'scattered')".to_owned();
    let inserts = (0..BATCHES).map(|n| format!("INSERT INTO t SELECT {n}, repeat('x', 1100000)"));
    for sql in [create].into_iter().chain(inserts) {
        cluster
            .nth_front(0)
            .ask_in(&mut writes, QueryRequest::new(sql), Caller::plain("test"))
            .await?;
    }
    Ok(writes)
}

async fn commit(cluster: &Cluster, writes: Writes) -> tallyfold_model::Result<()> {
    cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await.map(drop)
}

async fn expect_all_rows(cluster: &Cluster) -> Result<()> {
    let rows = json!(cluster.ask("SELECT count(*), count(DISTINCT n) FROM t", None).await?.rows);
    ensure!(rows == json!([[BATCHES, BATCHES]]), "{rows}");
    Ok(())
}

/// The replicas of a partition that is on no gateway.
fn plain_workers(cluster: &Cluster) -> Result<Vec<NodeId>> {
    let layout = cluster.layout();
    let apart = layout.partitions.values().find(|it| it.holders().all(|node| node.0 > 2));
    Ok(apart.context("every partition is on a gateway")?.replicas.clone())
}

async fn wipe(cluster: &mut Cluster, node: NodeId) -> Result<()> {
    cluster.restart_from(node, DiskImage::default()).await;
    sleep(Duration::from_secs(10)).await;
    ensure!(cluster.controller().status().await.healthy);
    Ok(())
}

async fn moved() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let writes = begin(&cluster).await?;
    let before = cluster.layout();
    cluster.kill(plain_workers(&cluster)?[0]);
    sleep(Duration::from_secs(40)).await;
    ensure!(cluster.layout().partitions != before.partitions);
    commit(&cluster, writes).await?;
    expect_all_rows(&cluster).await
}

/// Repair knows nothing of uncommitted copies, so a healthy cluster may have lost some.
async fn wiped() -> Result<()> {
    let mut cluster = Cluster::start(&SETUP).await;
    let replicas = plain_workers(&cluster)?;
    let writes = begin(&cluster).await?;
    for &replica in &replicas {
        wipe(&mut cluster, replica).await?;
    }
    let outcome = commit(&cluster, writes).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::SerializationFailure), "{outcome:?}");

    let writes = begin(&cluster).await?;
    wipe(&mut cluster, replicas[0]).await?;
    wipe(&mut cluster, replicas[1]).await?;
    commit(&cluster, writes).await?;
    wipe(&mut cluster, replicas[2]).await?;
    expect_all_rows(&cluster).await
}

async fn purged() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let shard_bytes = || -> usize {
        let files = cluster.machines.iter().flat_map(|disk| disk.image().files);
        files.filter(|(path, _)| path.starts_with("shards/")).map(|(_, bytes)| bytes.len()).sum()
    };
    commit(&cluster, begin(&cluster).await?).await?;
    cluster.ask("DROP TABLE t", None).await?;
    sleep(Duration::from_secs(90)).await;
    cluster.ask("UNDROP TABLE t", None).await?;
    sleep(Duration::from_secs(20)).await;
    expect_all_rows(&cluster).await?;

    cluster.ask("DROP TABLE t", None).await?;
    let bytes_before = shard_bytes();
    sleep(Duration::from_secs(110)).await;
    let late = cluster.ask("UNDROP TABLE t", None).await;
    ensure!(late.is_err_and(|error| error.code == Code::UnknownTable));
    ensure!(shard_bytes() < bytes_before / 4, "{} bytes", shard_bytes());
    Ok(())
}

/// The read before the statement needs no disk, and its commit does.
async fn hurried() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    sleep(Duration::from_secs(5)).await;
    cluster.machines.iter().for_each(|it| it.slow_disk(Duration::from_secs(3)));
    let query = QueryRequest {
        timeout: Duration::from_secs(1),
        ..QueryRequest::new("CREATE TABLE t (n INT)")
    };
    let outcome = cluster.put(query).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::InDoubt), "{outcome:?}");
    Ok(())
}

/// A truncated table is only rows in memory, so its query has no fragment to take a condition.
async fn refilled() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE prices (price INT)", None).await?;
    cluster.ask("INSERT INTO prices VALUES (-99)", None).await?;
    let mut writes = Writes::default();
    let mut ask = async |sql: &str| {
        cluster
            .nth_front(0)
            .ask_in(&mut writes, QueryRequest::new(sql), Caller::plain("test"))
            .await
    };
    ask("TRUNCATE prices").await?;
    ask("INSERT INTO prices VALUES (-1), (5)").await?;
    let (answer, _) = ask("SELECT sum(price) FROM prices WHERE price < 0").await?;
    let rows: Vec<_> = answer.rows.try_collect().await?;
    ensure!(rows[0].column(0).as_primitive::<Int64Type>().values() == &[-1], "{rows:?}");
    Ok(())
}

async fn piled_up() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let sql = format!("SELECT 1 /* {} */", "x".repeat(1_000_000));
    let outcomes = join_all((0..40).map(|_| cluster.put_at(0, QueryRequest::new(&sql)))).await;
    let is_shed = |outcome: &&tallyfold_model::Result<_>| {
        outcome.as_ref().is_err_and(|it| it.code == Code::Overloaded)
    };
    ensure!(outcomes.iter().filter(is_shed).count() == 7);
    ensure!(cluster.put_at(0, QueryRequest::new(sql)).await.is_ok());
    Ok(())
}

async fn outlived() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let create =
        "CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '20 seconds')";
    cluster.ask(create, None).await?;
    let read = cluster.ask("INSERT INTO t VALUES (now())", None).await?.snapshot;
    let mut writes = Writes::default();
    writes.require_unchanged(cluster.ledger.catalog().table("t")?, read)?;
    commit(&cluster, writes.clone()).await?;
    sleep(Duration::from_secs(120)).await;
    ensure!(json!(cluster.ask("SELECT count(*) FROM t", None).await?.rows) == json!([[0]]));
    let outcome = commit(&cluster, writes).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::SerializationFailure), "{outcome:?}");
    Ok(())
}
