//! Statements that stand for several, as a tool such as dbt sends them.

use serde_json::json;
use tallyfold_client::Format;

use super::Client;
use crate::harness::{Cluster, refusal};

const RELATIONS: &str =
    "SELECT string_agg(relname, ',' ORDER BY relname) FROM pg_class WHERE relnamespace = 2200";

#[tokio::test]
async fn a_table_is_made_from_a_query_whole_or_not_at_all() {
    let cluster = Cluster::start(1);
    let create = "CREATE TABLE IF NOT EXISTS tallyfold.public.t WITH (cluster_by = 'n') AS
        SELECT n, n * 0.5 AS half, 'a' AS text FROM generate_series(0, 3) n WITH DATA";
    cluster.ask(create).await;
    cluster.ask(create).await;
    assert_eq!(
        cluster.rows("SELECT sum(half), max(text) FROM t").await,
        json!([["3.0000000000000000", "a"]])
    );

    let mut client = Client::ready(&cluster);
    assert_eq!(client.ask("CREATE TABLE broken AS SELECT 1 / n AS x FROM t"), "22012 Z");
    assert_eq!(client.ask("CREATE TABLE means AS SELECT round(avg(n), 2) FROM t"), "C Z");
    assert_eq!(cluster.rows("SELECT round = 1.5 FROM means").await, json!([[true]]));
    assert_eq!(client.ask("CREATE TABLE t AS SELECT 1 AS n"), "42P07 Z");
    assert_eq!(client.ask("BEGIN; CREATE TABLE undone AS (SELECT * FROM t); ROLLBACK"), "C C C Z");
    assert_eq!(client.ask("CREATE TABLE copy (LIKE t); INSERT INTO copy SELECT * FROM t"), "C C Z");
    assert_eq!(client.ask("DROP TABLE elsewhere.public.t"), "0A000 Z");
    assert_eq!(cluster.rows(RELATIONS).await, json!([["copy,means,t"]]));
    cluster.ask("TRUNCATE copy, t").await;
    assert_eq!(cluster.rows("SELECT n FROM copy UNION SELECT n FROM t").await, json!([]));
}

#[tokio::test]
async fn a_cascade_drops_the_views_that_read_what_it_names() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    let script =
        "CREATE TABLE t (n INT); CREATE TABLE other (n INT); CREATE VIEW a AS SELECT * FROM t;
        CREATE MATERIALIZED VIEW draft AS SELECT sum(n) FROM t; ALTER TABLE draft RENAME TO m;
        CREATE VIEW b AS SELECT * FROM a, m; CREATE VIEW draft AS SELECT * FROM other;
        ALTER TABLE draft RENAME TO kept; REFRESH MATERIALIZED VIEW m; ANALYZE t";
    assert_eq!(client.ask(script), "C C C C C C C C C C Z");
    assert_eq!(client.ask("DROP TABLE t"), "0A000 Z");
    assert_eq!(client.ask("DROP TABLE t, missing CASCADE"), "42P01 Z");
    assert_eq!(cluster.rows(RELATIONS).await, json!([["a,b,kept,m,other,t"]]));
    cluster.ask("DROP TABLE IF EXISTS t, missing CASCADE").await;
    assert_eq!(cluster.rows(RELATIONS).await, json!([["kept,other"]]));
}

#[tokio::test]
async fn a_temporary_table_is_out_of_reach_over_http() {
    let cluster = Cluster::start(1);
    let mut client = Client::ready(&cluster);
    assert_eq!(
        client.ask("CREATE TEMPORARY TABLE mine (n INT); INSERT INTO mine VALUES (7)"),
        "C C Z"
    );
    let listed = client.ask("SELECT name FROM system.tables");
    let name = listed.split(' ').find(|word| word.ends_with(".mine")).unwrap();
    assert_eq!(cluster.rows("SELECT name FROM system.tables").await, json!([]));
    let saved = cluster.client(0).put(name, "p", 0, Format::Csv, "n\n1\n".into()).await;
    assert_eq!(refusal(saved).code, "unknown_table");
    assert_eq!(client.ask("SELECT sum(n) FROM mine"), "T N 7 C Z");
}
