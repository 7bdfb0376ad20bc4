//! Statements that are under way while tables change their names or columns.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{FutureExt, TryStreamExt};
use serde_json::json;
use tallyfold_model::{BatchId, Code, NodeId, Snapshot};
use tallyfold_node::{Caller, Writes};
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
    two_homes::TwoHomes,
};

pub const STORIES: &[(&str, Story)] = &[
    ("no_view_comes_back_without_its_schema", || without_schema().boxed_local()),
    ("an_index_that_comes_back_takes_a_free_name", || twin_indexes().boxed_local()),
    ("an_answer_has_the_tables_of_its_snapshot", || swapped_while_queueing().boxed_local()),
    ("a_worker_reads_one_column_across_a_rename", || renamed_during_a_recall().boxed_local()),
    ("a_pinned_snapshot_refuses_a_name_that_has_passed", || pinned().boxed_local()),
    ("a_fetch_or_a_listing_refuses_a_name_that_has_passed", || batches_by_name().boxed_local()),
    ("a_side_is_not_shared_between_transactions", || own_sides().boxed_local()),
    ("a_view_and_what_it_reads_do_not_change_past_each_other", || rival_views().boxed_local()),
    ("a_lone_drop_and_a_lone_view_do_not_both_succeed", || lone_rivals().boxed_local()),
];

const THREE: Setup = Setup { name: "three", nodes: 3, sites: 3, tune: |_| {} };

/// Runs some statements at a gateway, in a transaction that stays open.
async fn begin(cluster: &Cluster, gateway: usize, statements: &[&str]) -> Result<Writes> {
    let mut writes = Writes::default();
    for &sql in statements {
        let front = cluster.nth_front(gateway);
        front.ask_in(&mut writes, QueryRequest::new(sql), Caller::plain("test")).await?;
    }
    Ok(writes)
}

async fn transact(cluster: &Cluster, gateway: usize, statements: &[&str]) -> Result<()> {
    let writes = begin(cluster, gateway, statements).await?;
    cluster.nth_front(gateway).commit(writes, &QueryRequest::new("COMMIT")).await?;
    Ok(())
}

async fn rival_views() -> Result<()> {
    let cluster = Cluster::start(&THREE).await;
    let declarations = [
        "CREATE TABLE t# (a INT, b INT)",
        "CREATE MATERIALIZED VIEW m# AS SELECT sum(a) FROM t#",
        "CREATE VIEW v# AS SELECT 1 AS a",
        "CREATE VIEW w# AS SELECT 2 AS a",
    ];
    let over_table = "CREATE VIEW new# AS SELECT * FROM t#";
    let over_view = "CREATE VIEW new# AS SELECT * FROM v#";
    let pairs = [
        (over_table, "ALTER TABLE t# RENAME a TO c, RENAME b TO a, RENAME c TO b", true),
        (over_table, "ALTER TABLE t# ADD c INT", true),
        (over_table, "ALTER TABLE t# RENAME TO u#", true),
        (over_table, "DROP TABLE t#", true),
        ("CREATE VIEW new# AS SELECT * FROM m#", "DROP TABLE t#", true),
        ("CREATE VIEW new# AS SELECT * FROM m#", "DROP MATERIALIZED VIEW m#", true),
        (over_view, "DROP VIEW v#", true),
        (over_view, "CREATE OR REPLACE VIEW v# AS SELECT 3 AS b, 1 AS a", true),
        (
            "CREATE OR REPLACE VIEW v# AS SELECT a FROM w#",
            "CREATE OR REPLACE VIEW w# AS SELECT a FROM v#",
            true,
        ),
        ("DROP VIEW v#", "DROP VIEW v#", true),
        ("DROP VIEW IF EXISTS v#", "DROP VIEW IF EXISTS v#", false),
        (over_view, "DROP TABLE t#", false),
        ("CREATE VIEW new# AS SELECT 1 AS v#0", "DROP VIEW v#", false),
        (over_table, "CREATE OR REPLACE VIEW v# AS SELECT a FROM t#", false),
    ];
    let orders = pairs.into_iter().flat_map(|(a, b, clash)| [(a, b, clash), (b, a, clash)]);
    for (round, (open, rival, clash)) in orders.enumerate() {
        let numbered = |sql: &str| sql.replace('#', &round.to_string());
        transact(&cluster, 0, &declarations.map(numbered).each_ref().map(String::as_str)).await?;
        // A later statement must not make the transaction forget what an earlier one needs.
        let writes = begin(
            &cluster,
            0,
            &[&numbered(open), &numbered("CREATE OR REPLACE VIEW other# AS SELECT 1")],
        )
        .await?;
        cluster.ask(&numbered(rival), None).await?;
        let outcome = cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await;
        if open.contains("RENAME TO") {
            // The view was there first, and follows the table to its new name.
            outcome?;
            cluster.ask(&numbered("SELECT a, b FROM new#"), None).await?;
            ensure!(cluster.ask(&numbered("DROP TABLE u#"), None).await.is_err());
            continue;
        }
        let code = outcome.err().map(|error| error.code);
        ensure!(code == clash.then_some(Code::SerializationFailure), "{open}; {rival}: {code:?}");
    }

    // Its own changes are no rivals.
    let own = [
        "CREATE VIEW own AS SELECT * FROM t0",
        "ALTER TABLE t0 ADD own INT",
        "CREATE VIEW outer_own AS SELECT * FROM own",
        "DROP VIEW outer_own",
        "DROP VIEW own",
        "DROP TABLE t0",
    ];
    transact(&cluster, 0, &own).await
}

async fn lone_rivals() -> Result<()> {
    let cluster = Cluster::start(&THREE).await;
    for round in 0..6 {
        cluster.ask(&format!("CREATE TABLE t{round} (a INT)"), None).await?;
        let ask =
            |nth: usize, sql: String| cluster.put_at((round + nth) % 3, QueryRequest::new(sql));
        let (made, dropped) = tokio::join!(
            ask(0, format!("CREATE VIEW v{round} AS SELECT a FROM t{round}")),
            ask(1, format!("DROP TABLE t{round}")),
        );
        ensure!(made.is_ok() != dropped.is_ok(), "{:?}, {:?}", made.err(), dropped.err());
    }
    Ok(())
}

async fn swapped_while_queueing() -> Result<()> {
    const ONE_AT_A_TIME: Setup = Setup { tune: |it| it.query.most_running = 1, ..THREE };
    let sql = "SELECT (SELECT max(version) FROM prices), (SELECT max(version) FROM releases)";
    for cache in [true, false] {
        let cluster = Cluster::start(&ONE_AT_A_TIME).await;
        for table in ["prices", "releases"] {
            cluster.ask(&format!("CREATE TABLE {table} (version INT)"), None).await?;
            cluster.ask(&format!("INSERT INTO {table} VALUES (0)"), None).await?;
        }
        let swap = [
            "DROP TABLE prices",
            "CREATE TABLE prices (version INT)",
            "INSERT INTO prices VALUES (1)",
            "INSERT INTO releases VALUES (1)",
        ];
        let writes = begin(&cluster, 1, &swap).await?;
        // An answer that nobody reads keeps the only place, so the query waits after it has begun.
        let unread = cluster.gateway(0).ask(QueryRequest::new("SELECT 1")).await?;
        let swapping = async {
            sleep(Duration::from_millis(100)).await;
            let committed =
                cluster.nth_front(1).commit(writes, &QueryRequest::new("COMMIT")).await?;
            cluster.ledger.reached(committed).await;
            drop(unread);
            Ok(committed)
        };
        let querying = cluster.put_at(0, QueryRequest { cache, ..QueryRequest::new(sql) });
        let (reply, committed) = tokio::try_join!(querying, swapping)?;
        let version = u64::from(reply.snapshot >= committed);
        ensure!(reply.rows == [[version; 2]], "{:?} at {}", reply.rows, reply.snapshot);
    }
    Ok(())
}

async fn renamed_during_a_recall() -> Result<()> {
    let homes = TwoHomes::start().await?;
    let cluster = &homes.cluster;
    // Which replica answers first differs from one attempt to the next.
    for attempt in 0..9 {
        let (table, gateway) = (format!("t{attempt}"), attempt % 3);
        let producers =
            homes.table(&format!("{table} (kwh INT, wh INT)"), "kwh,wh\n1,1000").await?;
        let sql = format!("SELECT count(*), sum(kwh) FROM {table}");
        cluster.put_at(gateway, QueryRequest::new(&sql)).await?;
        cluster.save(&table, &producers.far, 1, "kwh,wh\n1,1000").await?;
        let swap = ["kwh TO spare", "wh TO kwh", "spare TO wh"];
        let swap = swap.map(|names| format!("ALTER TABLE {table} RENAME {names}"));
        let writes = begin(cluster, gateway + 1, &swap.each_ref().map(String::as_str)).await?;
        sleep(Duration::from_secs(5)).await;

        // The workers get the request late, and the gateway is slow to tell them its fragment.
        homes.far_nodes.iter().for_each(|&node| cluster.wires.pause(node));
        let swapping = async {
            sleep(Duration::from_millis(300)).await;
            cluster.wires.pause(NodeId(gateway as u32));
            homes.far_nodes.iter().for_each(|&node| cluster.wires.resume(node));
            sleep(Duration::from_millis(100)).await;
            cluster.nth_front(gateway + 1).commit(writes, &QueryRequest::new("COMMIT")).await?;
            sleep(Duration::from_millis(600)).await;
            cluster.wires.resume(NodeId(gateway as u32));
            Ok(())
        };
        let (reply, ()) =
            tokio::try_join!(cluster.put_at(gateway, QueryRequest::new(sql)), swapping)?;
        ensure!(reply.rows[0][0] == reply.rows[0][1], "{:?}", reply.rows);
    }
    Ok(())
}

async fn pinned() -> Result<()> {
    let cluster = Cluster::start(&THREE).await;
    for (table, price) in [("prices", 10), ("next", 99)] {
        cluster.ask(&format!("CREATE TABLE {table} (price INT, net INT)"), None).await?;
        cluster.ask(&format!("INSERT INTO {table} VALUES ({price}, 1)"), None).await?;
    }
    let sql = "SELECT sum(price) FROM prices";
    let query = QueryRequest {
        pinned: Some(cluster.ask(sql, None).await?.snapshot),
        ..QueryRequest::new(sql)
    };
    let swap = ["ALTER TABLE prices RENAME TO old", "ALTER TABLE next RENAME TO prices"];

    // A transaction knows what its own renames mean.
    let columns =
        ["ALTER TABLE prices RENAME price TO x", "ALTER TABLE prices RENAME net TO price"];
    for (renames, sum) in [(swap, 99), (columns, 1)] {
        let transaction = Some(begin(&cluster, 0, &renames).await?.steps().clone());
        let reply = cluster.put_at(0, QueryRequest { transaction, ..query.clone() }).await?;
        ensure!(reply.rows == [[sum]], "{:?}", reply.rows);
    }

    transact(&cluster, 1, &swap).await?;
    let listing = cluster.nth_front(0).list("prices", Snapshot::EMPTY, query.pinned).await;
    ensure!(listing.is_err_and(|error| error.code == Code::UnknownTable));
    let outcome = cluster.put_at(0, query).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::SerializationFailure), "{outcome:?}");
    Ok(())
}

async fn batches_by_name() -> Result<()> {
    let cluster = Cluster::start(&THREE).await;
    for (table, csv) in [("t", "n\n1"), ("next", "n\n2\n3")] {
        cluster.ask(&format!("CREATE TABLE {table} (n INT)"), None).await?;
        cluster.save(table, "p", 1, csv).await?;
    }
    let then = cluster.ask("SELECT count(*) FROM t", None).await?.snapshot;
    let front = cluster.nth_front(0);
    let batch = BatchId { producer: "p".into(), seq: 1 };
    let fetch = async |table, at| {
        let rows = front.fetcher.fetch(table, &batch, at, &mut Default::default()).await;
        rows.map(|rows| rows.num_rows()).map_err(|error| error.code)
    };
    let list = async |table, after| {
        let listing = async { front.list(table, after, None).await?.1.try_concat().await };
        listing.await.map(|batches| batches.len()).map_err(|error| error.code)
    };

    transact(&cluster, 1, &["ALTER TABLE t RENAME TO old", "ALTER TABLE next RENAME TO t"]).await?;
    let outcomes = [fetch("t", Some(then)).await, list("t", then).await];
    ensure!(outcomes == [Err(Code::UnknownTable); 2], "{outcomes:?}");
    ensure!(fetch("t", None).await == Ok(2) && fetch("old", Some(then)).await == Ok(1));
    ensure!(list("t", Snapshot::EMPTY).await == Ok(1) && list("old", then).await == Ok(0));

    // A table that is made anew has no earlier batch to leave out.
    transact(&cluster, 1, &["DROP TABLE t", "CREATE TABLE t (n INT)"]).await?;
    cluster.save("t", "p", 1, "n\n4").await?;
    ensure!(list("t", then).await == Ok(1));
    Ok(())
}

async fn own_sides() -> Result<()> {
    let cluster = Cluster::start(&THREE).await;
    cluster.ask("CREATE TABLE readings (meter INT)", None).await?;
    cluster.ask("CREATE TABLE customers (meter INT, name TEXT)", None).await?;
    cluster.ask("INSERT INTO readings SELECT 1 FROM generate_series(1, 1000)", None).await?;
    let sql = "SELECT name, count(*) FROM readings JOIN customers USING (meter) GROUP BY 1";
    for name in ["ann", "bob"] {
        let insert = format!("INSERT INTO customers VALUES (1, '{name}')");
        let mut writes = begin(&cluster, 0, &[&insert]).await?;
        let rows = json!(cluster.put_in(0, &mut writes, QueryRequest::new(sql)).await?.rows);
        ensure!(rows == json!([[name, 1000]]), "{name} is shown {rows}");
    }
    Ok(())
}

async fn twin_indexes() -> Result<()> {
    let cluster = Cluster::start(&crate::cluster::PLAIN).await;
    let make = ["CREATE TABLE t (id INT)", "CREATE INDEX by_id ON t (id)"];
    for sql in
        [&make[..], &["DROP TABLE t"], &make, &["ALTER TABLE t RENAME TO u", "UNDROP TABLE t"]]
            .concat()
    {
        cluster.ask(sql, None).await?;
    }
    cluster.ledger.newest().await?;
    let catalog = cluster.ledger.catalog();
    let indexes = Vec::from_iter(catalog.indexes().into_iter().map(|(name, (of, _))| (name, of)));
    ensure!(indexes == [("by_id".into(), "u"), ("by_id1".into(), "t")], "{indexes:?}");
    Ok(())
}

async fn without_schema() -> Result<()> {
    let cluster = Cluster::start(&crate::cluster::PLAIN).await;
    let story = "CREATE TABLE t (a INT); CREATE SCHEMA s; CREATE VIEW s.v AS SELECT * FROM t; \
        DROP TABLE t CASCADE; DROP SCHEMA s; UNDROP TABLE t; CREATE SCHEMA s";
    for sql in story.split(';') {
        cluster.ask(sql, None).await?;
    }
    cluster.ledger.newest().await?;
    ensure!(cluster.ledger.catalog().plain_views.is_empty());
    Ok(())
}
