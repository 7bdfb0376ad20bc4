//! A statement has one snapshot, one clock and one deadline, and its answer says what it has read and done.

use std::{future::poll_fn, pin::pin, task::Poll};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use serde_json::json;
use tallyfold_model::{Code, NodeId};
use tallyfold_node::{Caller, Writes};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::{Duration, Instant, sleep};

use crate::{
    Story,
    cluster::{Cluster, Setup},
    removals::Open,
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_list_of_statements_says_if_it_lacks_a_gateway", || silent_gateway().boxed_local()),
    ("a_repeated_insert_meets_no_key_that_was_deleted", || repeated().boxed_local()),
    ("an_upsert_overwrites_nothing_that_its_source_has_not_seen", || upsert().boxed_local()),
    ("a_new_rule_is_tried_on_all_rows_of_the_present", || new_rule().boxed_local()),
    ("a_write_moves_the_session_as_far_as_it_has_read", || session().boxed_local()),
    ("a_commit_has_only_the_time_that_its_statement_has_left", || time_left().boxed_local()),
    ("a_cancelled_write_is_in_doubt_once_its_commit_is_sent", || cancelled().boxed_local()),
    ("all_parts_of_a_statement_see_one_catalog", || one_catalog().boxed_local()),
    ("a_write_is_not_repeated_with_other_columns", || described().boxed_local()),
    ("no_view_shows_a_removed_row_that_has_expired", || folded().boxed_local()),
    ("a_crowd_of_inserts_gets_its_numbers_in_turn", || numbers_in_turn().boxed_local()),
    ("a_view_of_long_texts_makes_no_batch_too_large", || view_of_long_texts().boxed_local()),
];

const SMALL: Setup = Setup { name: "statements", nodes: 3, sites: 3, tune: |_| {} };
/// So many nodes that the replicas of some partitions are no gateways.
const WIDE: Setup = Setup { nodes: 12, ..SMALL };

async fn repeated() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY)", None).await?;
    for gateway in 0..3 {
        cluster.ask("TRUNCATE t", None).await?;
        cluster.ask("INSERT INTO t SELECT * FROM generate_series(1, 5)", None).await?;
        let mut writes = Writes::default();
        for key in 1..=5 {
            let delete = QueryRequest::new(format!("DELETE FROM t WHERE k = {key}"));
            cluster.put_at(gateway + 1, delete).await?;
            let insert = QueryRequest::new(format!("INSERT INTO t VALUES ({key})"));
            cluster.put_in(gateway, &mut writes, insert).await?;
        }
        cluster.nth_front(gateway).commit(writes, &QueryRequest::new("COMMIT")).await?;
    }
    Ok(())
}

/// A rival commits after each of the statement's steps in turn.
async fn upsert() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, n INT)", None).await?;
    cluster.ask("INSERT INTO t VALUES (1, 0)", None).await?;
    let upsert =
        "INSERT INTO t SELECT k, n + 1 FROM t ON CONFLICT (k) DO UPDATE SET n = excluded.n";
    for steps in 1..=20 {
        let mut upserting = pin!(cluster.put_at(0, QueryRequest::new(upsert)).fuse());
        let mut left = steps;
        let early = poll_fn(|task| match upserting.poll_unpin(task) {
            Poll::Pending if left == 1 => Poll::Ready(None),
            other => {
                left -= 1;
                other.map(Some)
            }
        });
        let early = early.await;
        cluster.put_at(1, QueryRequest::new("UPDATE t SET n = n + 1")).await?;
        match early {
            Some(outcome) => outcome?,
            None => upserting.await?,
        };
        let rows = cluster.ask("SELECT n FROM t", None).await?.rows;
        ensure!(json!(rows) == json!([[2 * steps]]), "{rows:?} after {steps} rounds");
    }
    Ok(())
}

async fn new_rule() -> Result<()> {
    let cluster = Cluster::start(&WIDE).await;
    cluster.ask("CREATE TABLE t (n INT) WITH (placement = 'scattered')", None).await?;
    sleep(Duration::from_secs(130)).await;
    let now = cluster.ask("SELECT extract(epoch FROM now())::BIGINT", None).await?.rows;
    let then = now[0][0].as_i64().context("no time")? * 1_000_000 - 1_000_000;
    for n in 0..40 {
        cluster.save("t", "p", n, &format!("n\n{n}")).await?;
    }
    let rule = |n: u64| QueryRequest::new(format!("ALTER TABLE t ADD CHECK (n <> {n})"));
    let outcome = cluster.put(QueryRequest { as_of_micros: Some(then), ..rule(0) }).await;
    ensure!(outcome.is_err_and(|it| it.code == Code::BadRow));

    let (homes, layout) = (cluster.partitions_of("t").await?, cluster.layout());
    let replicas = |partition| &layout.partitions[partition].replicas;
    let apart = homes.iter().find(|(_, it)| replicas(it).iter().all(|node| node.0 > 2));
    let ((_, n), partition) = apart.context("every partition is on a gateway")?;
    replicas(partition).iter().for_each(|&node| cluster.kill(node));
    let partial = QueryRequest { on_unreachable: OnUnreachable::Partial, ..rule(*n) };
    ensure!(cluster.put(partial).await.is_err_and(|it| it.code == Code::Unavailable));
    Ok(())
}

async fn session() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, n INT)", None).await?;
    cluster.ask("CREATE TABLE plain (n INT)", None).await?;
    let session = async |sql| {
        let asking = cluster.nth_front(0).ask(QueryRequest::new(sql), Caller::plain("test"));
        anyhow::Ok(asking.await?.0.session)
    };
    ensure!(session("INSERT INTO t VALUES (1, 1)").await? == "s0");
    for write in [
        "UPDATE t SET n = 2 RETURNING n",
        "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1 RETURNING n",
        "INSERT INTO plain SELECT n FROM t",
        "DELETE FROM plain",
        "CREATE TABLE copy AS SELECT * FROM t",
    ] {
        let read = session("SELECT * FROM t").await?;
        let written = session(write).await?;
        ensure!(written[1..].parse::<u64>()? >= read[1..].parse()?, "{written} after {write}");
    }
    Ok(())
}

async fn time_left() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    let (mut writes, started) = (Writes::default(), Instant::now());
    let create =
        QueryRequest { started: Some(started), ..QueryRequest::new("CREATE TABLE t (n INT)") };
    cluster.put_in(0, &mut writes, create.clone()).await?;
    sleep(create.timeout - Duration::from_secs(1)).await;
    cluster.wires.isolate(NodeId(0));
    ensure!(cluster.nth_front(0).commit(writes, &create).await.is_err());
    ensure!(started.elapsed() < create.timeout + Duration::from_millis(100));
    Ok(())
}

async fn cancelled() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (n INT)", None).await?;
    for (is_sent, code) in [(false, Code::Cancelled), (true, Code::InDoubt)] {
        let insert = QueryRequest::new("WITH new AS (SELECT 1) INSERT INTO t SELECT * FROM new");
        let commit_sent = insert.commit_sent.clone();
        let mut inserting = pin!(cluster.put_at(0, insert));
        poll_fn(|task| match inserting.poll_unpin(task) {
            Poll::Pending if commit_sent.is_set() != is_sent => Poll::Pending,
            other => Poll::Ready(other.is_pending().then_some(())),
        })
        .await
        .context("it has ended too soon")?;
        let cancel = "SELECT pg_cancel_backend(pid) FROM system.queries WHERE sql LIKE 'WITH%'";
        cluster.put_at(1, QueryRequest::new(cancel)).await?;
        let outcome = inserting.await.map(drop).map_err(|it| it.code);
        ensure!(outcome == Err(code) || is_sent && outcome.is_ok(), "{outcome:?}");
    }
    Ok(())
}

/// Holds a statement up after some steps, until a rival has committed.
async fn overtaken(cluster: &Cluster, sql: &str, steps: usize, rival: Open<'_>) -> Result<()> {
    let mut running = pin!(cluster.put_at(0, QueryRequest::new(sql)));
    let mut left = steps;
    let early = poll_fn(|task| match running.poll_unpin(task) {
        Poll::Pending if left == 1 => Poll::Ready(None),
        polled => {
            left -= 1;
            polled.map(Some)
        }
    });
    let early = early.await;
    rival.commit().await?;
    let outcome = match early {
        Some(outcome) => outcome,
        None => running.await,
    };
    match outcome {
        // The commit of a plain `INSERT` fails if its table has been altered, and its client tries again.
        Err(error) if error.code == Code::SerializationFailure && sql.starts_with("INSERT") => {
            cluster.ask(sql, None).await
        }
        outcome => outcome,
    }
    .map(drop)
    .with_context(|| format!("{sql}, after {steps} steps"))
}

async fn one_catalog() -> Result<()> {
    let swap = ["ALTER TABLE a# RENAME TO former#", "ALTER TABLE b# RENAME TO a#"];
    let renames =
        |table| ["x TO z", "y TO x", "z TO y"].map(|it| format!("ALTER TABLE {table} RENAME {it}"));
    let renames = [renames("a#"), renames("b#")].concat();
    let stories: [(&str, &[&str], &str); 6] = [
        ("CREATE TABLE c# AS SELECT * FROM a#", &swap, "SELECT x = 15 FROM c#"),
        (
            "CREATE TABLE c# AS SELECT x FROM a#",
            &["ALTER TABLE a# ALTER x TYPE DECIMAL(5,1) USING x / 10.0"],
            "SELECT x IN (15, 1.5) FROM c#",
        ),
        (
            "INSERT INTO b# (x, y) SELECT x, y FROM a#",
            &Vec::from_iter(renames.iter().map(String::as_str)),
            "SELECT count(DISTINCT x) = 1 FROM b#",
        ),
        ("UPDATE a# SET x = 1", &["ALTER TABLE a# RENAME y TO z"], "SELECT x = 1 FROM a#"),
        ("SELECT sum(x) FROM a#", &["DROP TABLE a# PURGE", swap[1]], "SELECT true"),
        (
            "DROP TABLE d# CASCADE",
            &["CREATE OR REPLACE VIEW v# AS SELECT x FROM a#"],
            "SELECT x = 15 FROM v#",
        ),
    ];
    let (cluster, mut number) = (Cluster::start(&SMALL).await, 0);
    for (sql, rival, check) in stories {
        for steps in 1..=6 {
            number += 1;
            let named = |sql: &str| sql.replace('#', &number.to_string());
            for sql in [
                "CREATE TABLE a# AS SELECT 15 AS x, 2 AS y",
                "CREATE TABLE b# AS SELECT y, x FROM a#",
                "CREATE TABLE d# (x INT)",
                "CREATE VIEW v# AS SELECT x FROM d#",
            ] {
                cluster.ask(&named(sql), None).await?;
            }
            let mut open = Open::with(&cluster, &[]).await?;
            for sql in rival {
                open.run(&named(sql)).await?;
            }
            overtaken(&cluster, &named(sql), steps, open).await?;
            ensure!(cluster.ask(&named(check), None).await?.rows == [[true]], "{sql}, {steps}");
        }
    }
    Ok(())
}

async fn described() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t AS SELECT 1 AS n", None).await?;
    let update = QueryRequest::new("UPDATE t SET n = n + 1 RETURNING n");
    let columns = cluster.nth_front(0).columns(update.clone(), Caller::plain("test")).await?;
    let update = QueryRequest { described: Some(columns.into()), ..update };
    cluster.put(QueryRequest { commit_sent: Default::default(), ..update.clone() }).await?;
    cluster.ask("ALTER TABLE t ALTER n TYPE BIGINT", None).await?;
    ensure!(cluster.put(update).await.is_err_and(|it| it.code == Code::Unsupported));
    ensure!(cluster.ask("SELECT n FROM t", None).await?.rows == [[2]]);
    Ok(())
}

async fn folded() -> Result<()> {
    let keyed = ", PRIMARY KEY (k, ts)";
    for (key, change) in [
        (keyed, "UPDATE t SET ts = now()"),
        (keyed, "DELETE FROM t"),
        (keyed, "UPDATE t SET n = 8"),
        ("", "UPDATE t SET n = 8"),
    ] {
        let cluster = Cluster::start(&SMALL).await;
        for sql in [
            &format!(
                "CREATE TABLE t (k INT, ts TIMESTAMP, n INT{key}) WITH (time_column = 'ts', retention = '1 minute')"
            ),
            "CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT k, sum(n) AS n FROM t GROUP BY 1",
            "INSERT INTO t VALUES (1, now() - INTERVAL '40 seconds', 7)",
        ] {
            cluster.ask(sql, None).await?;
        }
        let mut open = Open::with(&cluster, &[change]).await?;
        while cluster.ask("SELECT count(*) FROM t", None).await?.rows != [[0]] {
            sleep(Duration::from_secs(1)).await;
        }
        let read = open.run("SELECT * FROM v").await;
        ensure!(read.is_err_and(|it| it.code == Code::SerializationFailure), "{change}{key}");
        ensure!(open.meets_a_rival().await, "{change}{key}");
    }
    Ok(())
}

async fn numbers_in_turn() -> Result<()> {
    let cluster = Cluster::start(&Setup { name: "serial", nodes: 3, sites: 3, tune: |_| {} }).await;
    cluster.ask("CREATE TABLE t (id SERIAL, n INT)", None).await?;
    let insert = async |n: u64| {
        tokio::time::sleep(std::time::Duration::from_millis(n)).await;
        cluster.put_at(0, QueryRequest::new(format!("INSERT INTO t (n) VALUES ({n})"))).await
    };
    futures::future::try_join_all((1..=150).map(insert)).await?;
    let overtaken = cluster.ask("SELECT count(*) FROM t WHERE id > n + 75", None).await?.rows;
    ensure!(overtaken == [[0]], "{overtaken:?} were overtaken by half of the others");
    Ok(())
}

async fn view_of_long_texts() -> Result<()> {
    let cluster = Cluster::start(&Setup { name: "texts", nodes: 1, sites: 1, tune: |_| {} }).await;
    let view = "CREATE MATERIALIZED VIEW v WITH (retention = 'forever')
        AS SELECT length(repeat(s, 200)) AS k, count(*) FROM t GROUP BY 1";
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, s TEXT) WITH (time_column = 'ts')", None).await?;
    cluster.ask(view, None).await?;
    let rows = String::from_iter((0..900_000).map(|n| format!("\n2026-01-01,meter-{n}")));
    ensure!(cluster.save("t", "p", 1, &format!("ts,s{rows}")).await?.rows == 900_000);
    Ok(())
}

async fn silent_gateway() -> Result<()> {
    let (cluster, list) =
        (Cluster::start(&crate::removals::SMALL).await, "SELECT * FROM system.queries");
    ensure!(cluster.ask(list, None).await?.caveats.is_empty());
    cluster.kill(tallyfold_model::NodeId(2));
    ensure!(cluster.put_at(0, QueryRequest::new(list)).await?.caveats == ["without_some_gateways"]);
    Ok(())
}
