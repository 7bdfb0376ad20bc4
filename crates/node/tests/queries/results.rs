//! Tries to get a stale or a wrong answer from the result cache.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use futures::{FutureExt, TryStreamExt, future::try_join_all};
use tallyfold_ledger::Transaction;
use tallyfold_model::{Code, Rights};
use tallyfold_net::Weather;
use tallyfold_query::{Change, EncodedRows, QueryRequest};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_token_may_move_only_so_many_bytes", || limit_on_bytes().boxed_local()),
    ("a_result_is_kept_until_a_batch_can_change_it", || batches().boxed_local()),
    ("a_batch_that_spares_one_result_may_change_another", || neighbours().boxed_local()),
    ("a_name_may_come_to_mean_another_table", || names().boxed_local()),
    ("a_look_back_and_a_stranger_get_nothing_from_it", || others().boxed_local()),
    ("a_crowd_shares_one_run_though_its_window_slides", || a_crowd().boxed_local()),
    ("a_plan_ends_when_its_window_moves", || the_clock().boxed_local()),
    ("a_crowd_beyond_the_running_limit_takes_turns", || beyond_the_limit().boxed_local()),
];

const SETUP: Setup =
    Setup { name: "results", nodes: 6, sites: 3, tune: |it| it.query.most_running = 8 };
const TABLE: &str =
    "CREATE TABLE t (k TEXT, ts TIMESTAMP, n INT) WITH (time_column = 'ts', cluster_by = 'k')";
const SUM: &str = "SELECT sum(n) FROM t WHERE k = 'a' AND ts >= '2026-12-31'";

async fn started() -> Result<Cluster> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask(TABLE, None).await?;
    cluster.save("t", "p", 0, "k,ts,n\na,2026-12-31 10:00:00,1\n").await?;
    Ok(cluster)
}

/// The first value that the first gateway gives.
async fn value(cluster: &Cluster, query: QueryRequest) -> Result<String> {
    Ok(text(&cluster.put_at(0, query).await?.rows[0][0]))
}

/// Whether a query's rows have to be written out again.
async fn is_written(cluster: &Cluster, sql: &str) -> Result<bool> {
    let cached = cluster.gateway(0).ask(QueryRequest::new(sql)).await?.cached.expect("it is kept");
    let is_written = std::cell::Cell::new(false);
    let write = |rows: &arrow::array::RecordBatch| {
        is_written.set(true);
        EncodedRows::write(rows.num_rows(), |_, _| Ok(()))
    };
    cached.encoded("test", write).await?;
    Ok(is_written.get())
}

async fn batches() -> Result<()> {
    let cluster = started().await?;
    cluster.ask("CREATE TABLE u (n INT)", None).await?;
    cluster.save("u", "p", 0, "n\n5\n").await?;
    let below = "SELECT count(*) FROM u WHERE n > (SELECT sum(n) FROM t WHERE k = 'a')";
    ensure!(is_written(&cluster, SUM).await? && !is_written(&cluster, SUM).await?);
    ensure!(value(&cluster, QueryRequest::new(below)).await? == "1");

    for (seq, row) in [(1, "b,2026-12-31 10:00:00,2"), (2, "a,2026-12-30 10:00:00,2")] {
        let saved = cluster.save("t", "p", seq, &format!("k,ts,n\n{row}\n")).await?;
        let answer = cluster.gateway(0).ask(QueryRequest::new(SUM)).await?;
        ensure!(answer.snapshot >= saved.snapshot && answer.stats.bytes_moved() == 0);
        ensure!(!is_written(&cluster, SUM).await?);
    }
    ensure!(value(&cluster, QueryRequest::new(below)).await? == "1");
    cluster.save("u", "p", 1, "n\n4\n").await?;
    ensure!(value(&cluster, QueryRequest::new(below)).await? == "2", "the second stage is stale");
    cluster.save("t", "p", 3, "k,ts,n\na,2026-12-31 00:00:00,1\n").await?;
    ensure!(value(&cluster, QueryRequest::new(below)).await? == "1", "the first stage is stale");
    ensure!(
        is_written(&cluster, SUM).await? && value(&cluster, QueryRequest::new(SUM)).await? == "2"
    );
    Ok(())
}

/// A gateway remembers for which rows a span of snapshots has changed nothing.
async fn neighbours() -> Result<()> {
    let cluster = started().await?;
    let others = [SUM.replace("'a'", "'b'"), SUM.replace(">=", "<")];
    for seq in 1..4 {
        let rows = "k,ts,n\nb,2026-12-31 10:00:00,1\n";
        cluster.save("t", "p", seq, rows).await?;
        cluster.save("t", "q", seq, &rows.replace("b,2026-12-31", "a,2026-12-30")).await?;
        ensure!(value(&cluster, QueryRequest::new(SUM)).await? == "1");
        for sql in &others {
            ensure!(value(&cluster, QueryRequest::new(sql)).await? == seq.to_string(), "{sql}");
        }
    }
    Ok(())
}

async fn names() -> Result<()> {
    let cluster = started().await?;
    ensure!(value(&cluster, QueryRequest::new(SUM)).await? == "1");

    let mut transaction = Transaction::default();
    let within = |sql: &str, transaction: &Transaction| QueryRequest {
        transaction: Some(transaction.clone()),
        ..QueryRequest::new(sql)
    };
    for sql in ["DROP TABLE t", TABLE] {
        let (_, order) = cluster.gateway(0).run(&within(sql, &transaction)).await?;
        let Some(Change::Step(step, ..)) = order.map(|it| it.change) else { panic!("no step") };
        transaction.push(*step)?;
    }
    ensure!(value(&cluster, within(SUM, &transaction)).await? == "NULL");
    ensure!(value(&cluster, QueryRequest::new(SUM)).await? == "1", "an open transaction shows");

    cluster.put_at(1, QueryRequest::new("DROP TABLE t")).await?;
    let gone = cluster.put_at(0, QueryRequest::new(SUM)).await;
    ensure!(gone.is_err_and(|error| error.code == Code::UnknownTable));
    cluster.put_at(1, QueryRequest::new(TABLE.replace("n INT", "n DECIMAL(5,2)"))).await?;
    cluster.save("t", "p", 0, "k,ts,n\na,2026-12-31 10:00:00,7\n").await?;
    ensure!(value(&cluster, QueryRequest::new(SUM)).await? == "7.00");
    Ok(())
}

async fn others() -> Result<()> {
    let cluster = started().await?;
    let before = cluster.put_at(0, QueryRequest::new(SUM)).await?.snapshot;
    cluster.save("t", "p", 1, "k,ts,n\na,2026-12-31 10:00:00,2\n").await?;
    ensure!(value(&cluster, QueryRequest::new(SUM)).await? == "3");
    ensure!(
        value(&cluster, QueryRequest { as_of: Some(before), ..QueryRequest::new(SUM) }).await?
            == "1"
    );
    ensure!(value(&cluster, QueryRequest::new(SUM)).await? == "3");

    let stranger = QueryRequest { rights: Rights::new(&[], None)?, ..QueryRequest::new(SUM) };
    ensure!(cluster.put_at(0, stranger).await.is_err_and(|error| error.code == Code::Forbidden));
    let uncached = QueryRequest { cache: false, ..QueryRequest::new(SUM) };
    ensure!(cluster.gateway(0).ask(uncached).await?.cached.is_none());
    Ok(())
}

async fn a_crowd() -> Result<()> {
    let cluster = started().await?;
    let millisecond = Duration::from_millis(1);
    cluster.wires.set_weather(Weather { delay: millisecond..=millisecond, ..Weather::default() });
    let sql = "SELECT now(), sum(n) FROM t WHERE ts > now() - INTERVAL '1 day'";
    let ask = async |nth: u32| {
        sleep(millisecond * nth / 10).await;
        value(&cluster, QueryRequest::new(sql)).await
    };
    let times = BTreeSet::from_iter(try_join_all((0..200).map(ask)).await?);
    ensure!(times.len() <= 5, "there were {} runs", times.len());
    let later = value(&cluster, QueryRequest::new(sql)).await?;
    ensure!(!times.contains(&later), "a query was given a time from before it was asked");
    Ok(())
}

async fn the_clock() -> Result<()> {
    let cluster = started().await?;
    let sql = "SELECT date_trunc('second', now()), count(*) FROM t";
    let mut times = BTreeSet::new();
    for _ in 0..4 {
        times.insert(value(&cluster, QueryRequest::new(sql)).await?);
        sleep(Duration::from_secs(1)).await;
    }
    ensure!(times.len() == 4, "{times:?}");
    Ok(())
}

async fn beyond_the_limit() -> Result<()> {
    let cluster = started().await?;
    let ask = async |nth| {
        let query = QueryRequest::new(format!("{SUM} AND n < {nth}"));
        cluster.gateway(0).ask(query).await?.rows.try_collect::<Vec<_>>().await
    };
    try_join_all((0..40).map(ask)).await?;

    // Answers that nobody reads keep their places, and then a query is refused.
    let unread = (0..8).map(|_| cluster.gateway(0).ask(QueryRequest::new("SELECT 1")));
    let _unread = try_join_all(unread).await?;
    ensure!(ask(40).await.is_err_and(|error| error.code == Code::Overloaded));
    ask(39).await?;
    Ok(())
}

async fn limit_on_bytes() -> Result<()> {
    let cluster = started().await?;
    cluster.ask("CREATE TABLE spread (n INT) WITH (placement = 'scattered')", None).await?;
    for seq in 0..8 {
        cluster.save("spread", "p", seq, "n\n1\n2\n").await?;
    }
    for sql in ["SELECT sum(n) FROM spread", "SELECT * FROM spread"] {
        for (most_bytes, code) in [(1, Some(Code::TooLarge)), (1 << 30, None)] {
            let limits = tallyfold_model::Limits {
                max_bytes_moved: std::num::NonZero::new(most_bytes),
                ..Default::default()
            };
            let rights = tallyfold_model::Rights::ALL.within(limits);
            let outcome = cluster
                .put_at(0, QueryRequest { rights, cache: false, ..QueryRequest::new(sql) })
                .await;
            ensure!(outcome.err().map(|error| error.code) == code, "{sql} within {most_bytes}");
        }
    }
    Ok(())
}
