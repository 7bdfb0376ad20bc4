//! What a cluster tells about itself: true values from the catalog, and logs without users' constants.

use std::fs;

use serde_json::json;
use tallyfold_client::QueryRequest;

use crate::harness::{Cluster, eventually, refusal};

#[tokio::test]
async fn no_constant_of_a_statement_reaches_a_log() {
    let cluster = Cluster::with_settings(3, &["log=tallyfold=debug"]);
    cluster.ask("CREATE TABLE t (n INT, name TEXT)").await;
    cluster.ask("INSERT INTO t VALUES (47114711, 'Lovelace')").await;
    cluster
        .ask("SELECT count(*) FROM t /* Lovelace */ WHERE name IN (E'Lovelace', $a$Lovelace$a$)")
        .await;
    let cut_off = format!("SELECT name::int FROM t WHERE name <> '{}'", "Lovelace ".repeat(50));
    for failing in [
        "SELECT 'Lovelace'::int",
        "SELECT sum(name::int) FROM t",
        &cut_off,
        r#"SELECT n FROM t WHERE name = "Lovelace""#,
    ] {
        let error = refusal(cluster.client(0).ask(&QueryRequest::new(failing)).await);
        assert!(error.message.contains("Lovelace"), "the client is still told: {error:?}");
    }
    for value in ["“Lovelace”", "´Lovelace´", "「Lovelace」", "[Lovelace]"] {
        let misquoted = QueryRequest::new(format!("SELECT n FROM t WHERE name = {value}"));
        refusal(cluster.client(0).ask(&misquoted).await);
    }
    cluster.ask("DELETE FROM t WHERE n = 47114711 AND name = 'Lovelace'").await;

    let log = |id| fs::read_to_string(cluster.local.dir().join(id).join("node.log")).unwrap();
    let logs = || ["n0", "n1", "n2"].map(log).concat();
    eventually("the shape is logged", || logs().contains("DELETE FROM t WHERE n = ? AND name = ?"));
    assert!(logs().contains("bad_value"));
    for line in logs().lines() {
        assert!(!line.contains("Lovelace") && !line.contains("47114711"), "{line}");
    }
}

#[tokio::test]
async fn a_size_is_that_of_one_copy_on_disk() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (hash TEXT)").await;
    assert_eq!(
        cluster.rows("SELECT pg_size_pretty(pg_table_size('t'))").await,
        json!([["0 bytes"]])
    );
    // No compression takes 10,000 hashes below 160 kB, and three copies would take three times that.
    cluster.ask("INSERT INTO t SELECT md5(n::text) FROM generate_series(1, 10000) n").await;
    let sizes = "SELECT pg_total_relation_size(oid), pg_database_size(current_database()) \
        FROM pg_class WHERE relname = 't'";
    for size in cluster.rows(sizes).await[0].as_array().unwrap() {
        assert!((160_000..480_000).contains(&size.as_u64().unwrap()), "{size}");
    }
}

#[tokio::test]
async fn a_write_is_logged_with_the_outcome_that_its_client_is_told() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT)").await;
    let endless =
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r";
    let insert = tallyfold_client::QueryRequest::new(format!("INSERT INTO t {endless}"));
    let insert = tallyfold_client::QueryRequest { timeout_ms: Some(2000), ..insert };
    assert!(cluster.client(0).ask(&insert).await.is_err());
    let line = || {
        let log = fs::read_to_string(cluster.local.dir().join("n0/node.log")).unwrap();
        log.to_lowercase().lines().find(|it| it.contains("insert into t")).map(str::to_owned)
    };
    crate::harness::eventually("it is logged", || line().is_some());
    assert!(line().unwrap().contains(r#""outcome":"timeout""#), "{:?}", line());
}
