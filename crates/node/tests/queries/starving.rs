//! No write is kept from ending by expiry, by erasure, by others' locks, or by what other sessions hold.

use std::{collections::VecDeque, time::Duration};

use anyhow::{Result, ensure};
use futures::FutureExt;
use tallyfold_ledger::{Locker, WriteSet};
use tallyfold_model::{
    BatchId, Code, NodeId, Rights, SearchPath, TableId, TemporarySchema, TimeSpan,
};
use tallyfold_net::Weather;
use tallyfold_node::Writes;
use tallyfold_query::QueryRequest;
use tokio::time::{sleep, timeout};

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_slow_update_ends_beside_expiry", || beside_expiry().boxed_local()),
    ("a_slow_update_ends_beside_erasures", || beside_erasures().boxed_local()),
    ("overlapping_locks_let_other_writes_through", || beside_locks().boxed_local()),
    ("a_transaction_gathers_rows_without_a_budget", || without_budget().boxed_local()),
    ("a_dead_gateways_temporary_views_go", || dead_gateway().boxed_local()),
    ("one_cut_link_ends_no_session", || cut_link().boxed_local()),
];

const SETUP: Setup = Setup {
    name: "starving",
    nodes: 6,
    sites: 3,
    tune: |it| it.ingest.erase_within = Duration::from_secs(3),
};

fn id_of(cluster: &Cluster, table: &str) -> Result<TableId> {
    Ok(cluster.ledger.catalog().table(table)?.id)
}

/// Runs a statement over a slow network until it has lost to a step, and so has put just its own table on hold.
/// Says how often it has run.
async fn run_slowly(cluster: &Cluster, sql: &str) -> Result<u64> {
    cluster.ask("CREATE TABLE other (n INT)", None).await?;
    let delay = Duration::from_millis(40);
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let is_held = |table| anyhow::Ok(cluster.ledger.holder_of(id_of(cluster, table)?).is_some());
    let mut runs = 0;
    while !is_held("t")? {
        ensure!(runs < 12, "it is never overtaken");
        let timeout = Duration::from_secs(60);
        cluster.put(QueryRequest { timeout, ..QueryRequest::new(sql) }).await?;
        runs += 1;
    }
    ensure!(!is_held("other")?);
    sleep(Duration::from_secs(5)).await;
    ensure!(!is_held("t")?, "the hold outlasts its statement");
    Ok(runs)
}

async fn beside_expiry() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let options = "time_column = 'ts', retention = '20 seconds'";
    cluster.ask(&format!("CREATE TABLE t (n INT, ts TIMESTAMP) WITH ({options})"), None).await?;
    for second in -15..60 {
        let sql = format!("INSERT INTO t VALUES (0, now() + INTERVAL '{} ms')", second * 700);
        cluster.ask(&sql, None).await?;
    }
    sleep(Duration::from_secs(10)).await;
    let runs = run_slowly(&cluster, "UPDATE t SET n = n + 1").await?;
    ensure!(cluster.ask("SELECT min(n), max(n) FROM t", None).await?.rows == [[runs, runs]]);
    sleep(Duration::from_secs(120)).await;
    ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows == [[0]]);
    Ok(())
}

async fn beside_erasures() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, n INT, note TEXT)", None).await?;
    cluster.ask("INSERT INTO t SELECT k, 0 FROM generate_series(-1000, 399) g (k)", None).await?;
    let deleting = async {
        for k in 1..=1000 {
            cluster.ask(&format!("DELETE FROM t WHERE k = -{k}"), None).await?;
            sleep(Duration::from_millis(200)).await;
        }
        anyhow::bail!("the statement has outlasted all deletions")
    };
    // Its rows take several batches, each of which it stages only if none of them may have been erased.
    let sql = "UPDATE t SET n = n + 1, note = repeat('x', 100000) WHERE k >= 0";
    let updating = async {
        sleep(Duration::from_secs(5)).await;
        run_slowly(&cluster, sql).await
    };
    let runs =
        tokio::select! { biased; outcome = deleting => outcome, outcome = updating => outcome }?;
    ensure!(cluster.ask("SELECT sum(n) FROM t", None).await?.rows == [[400 * runs]]);
    sleep(Duration::from_secs(60)).await;
    ensure!(cluster.controller().erasures().await.iter().all(|it| it.done));
    Ok(())
}

/// A new lock is asked for long before the last one ends.
async fn beside_locks() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY)", None).await?;
    cluster.save("t", "p", 0, "k\n1\n").await?;
    let (table, locker) = (id_of(&cluster, "t")?, Locker::start(cluster.ledger.clone()));
    let locking = async {
        let mut held = VecDeque::new();
        for bucket in 0..u16::MAX {
            let writes = WriteSet { table, times: TimeSpan::ALL, buckets: Some([bucket].into()) };
            held.push_front(locker.request().try_take(vec![writes]).await?);
            held.truncate(8);
            sleep(Duration::from_millis(10)).await;
        }
        anyhow::bail!("the writes have outlasted all locks")
    };
    let writing = async {
        let patience = Duration::from_secs(3);
        sleep(Duration::from_secs(1)).await;
        let batch = BatchId { producer: "p".into(), seq: 0 };
        timeout(patience, cluster.intake(0).retract("t", &batch)).await??;
        sleep(Duration::from_secs(1)).await;
        timeout(patience, cluster.ask("TRUNCATE t", None)).await??;
        Ok(())
    };
    tokio::select! { biased; outcome = locking => outcome, outcome = writing => outcome }
}

async fn without_budget() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (note TEXT)", None).await?;
    let take = |power: u32| cluster.intake(0).reserve_buffer(1 << power);
    let _all = Vec::from_iter((0..32).rev().flat_map(|it| std::iter::from_fn(move || take(it))));
    let mut writes = Writes::default();
    for _ in 0..200 {
        let insert = QueryRequest::new("INSERT INTO t VALUES (repeat('x', 1000))");
        cluster.put_in(0, &mut writes, insert).await?;
        ensure!(writes.unreserved_bytes() <= 32 << 10);
    }
    cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    let batches = cluster.partitions_of("t").await?.len();
    ensure!((2..20).contains(&batches), "{batches} batches");
    ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows == [[200]]);
    Ok(())
}

async fn dead_gateway() -> Result<()> {
    let mut cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (n INT)", None).await?;
    cluster.ask("CREATE TABLE scratch (n INT)", None).await?;
    let gateway = NodeId(2);
    cluster.kill(gateway);
    let temporary = Some(TemporarySchema { gateway, pid: 7 }.name());
    let search_path = Some(SearchPath { schemas: vec!["public".into()], temporary }.into());
    let of_session =
        |sql| QueryRequest { search_path: search_path.clone(), ..QueryRequest::new(sql) };
    cluster.put_at(0, of_session("CREATE TEMPORARY VIEW seen AS SELECT n FROM t")).await?;
    cluster.put_at(0, of_session("CREATE TEMPORARY TABLE scratch (n INT)")).await?;
    let widen = || QueryRequest::new("ALTER TABLE t ALTER n TYPE BIGINT");
    sleep(Duration::from_secs(20)).await;
    ensure!(cluster.put_at(0, widen()).await.is_err());
    sleep(Duration::from_secs(40)).await;
    cluster.put_at(0, widen()).await?;
    let error = cluster.put_at(0, of_session("DROP TABLE scratch")).await.err();
    ensure!(error.is_some_and(|it| it.code == Code::Unavailable), "its name has passed on");
    cluster.restart(gateway).await;
    sleep(Duration::from_secs(10)).await;
    ensure!(cluster.ledger.catalog().relation_names().eq(["t", "scratch"]));
    Ok(())
}

async fn cut_link() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let session =
        cluster.nth_front(2).activity.open_session((&Rights::ALL, None), [None; 2], || ());
    let temporary = Some(cluster.nth_front(2).temporary_schema(session.pid));
    let search_path = Some(SearchPath { schemas: vec!["public".into()], temporary }.into());
    let of_session =
        |sql| QueryRequest { search_path: search_path.clone(), ..QueryRequest::new(sql) };
    cluster.put_at(2, of_session("CREATE TEMPORARY TABLE scratch (n INT)")).await?;
    for other in [0, 1] {
        cluster.wires.cut(NodeId(other), NodeId(2));
        sleep(Duration::from_secs(70)).await;
        cluster.wires.heal();
        sleep(Duration::from_secs(10)).await;
    }
    cluster.put_at(2, of_session("INSERT INTO scratch VALUES (1)")).await?;
    Ok(())
}
