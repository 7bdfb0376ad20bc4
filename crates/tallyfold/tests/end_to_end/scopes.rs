//! Tokens that are limited to tables. Every path is tried for a trace of a table that is hidden.

use serde_json::json;
use tallyfold_workload::client::{Format, Question};

use crate::{
    harness::{Cluster, refusal},
    security::status,
};

/// The table `t` is in scope, and `secret` is not. Node 6 is only a worker.
async fn cluster() -> Cluster {
    let cluster = Cluster::secure(7);
    for sql in [
        "CREATE TABLE t (n INT)",
        "CREATE TABLE secret (salary INT)",
        "CREATE MATERIALIZED VIEW t_total AS SELECT sum(n) FROM t",
        "CREATE MATERIALIZED VIEW secret_total AS SELECT sum(salary) FROM secret",
    ] {
        cluster.ask(sql).await;
    }
    cluster.put(0, 0, "n\n1\n").await.unwrap();
    cluster.client(0).put("secret", "p", 0, Format::Csv, "salary\n7\n".into()).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_limited_token_finds_no_trace_of_other_tables() {
    let cluster = cluster().await;
    let token = cluster.token("create ann --rights read,write,remove --tables t,later");
    assert_eq!(cluster.token("list"), "ann\tread,write,remove\tlater,t");
    let ann = cluster.bearer(0, Some(&token));
    let ask = async |sql: &str| ann.ask(&Question::new(sql)).await;

    for sql in ["SELECT sum(n) FROM t", "SELECT * FROM t_total"] {
        cluster.ask(sql).await;
        assert_eq!(ask(sql).await.unwrap().rows, [[1]], "{sql}");
    }
    for sql in [
        "SELECT sum(salary) FROM NAME",
        "SELECT sum(salary) FROM NAME WHERE salary > 3",
        "SELECT * FROM NAME_total",
        "SELECT * FROM NAME LIMIT 0",
        "SELECT count(*) FROM t WHERE n < (SELECT max(salary) FROM NAME)",
        "SELECT * FROM t_total, NAME_total",
        "EXPLAIN SELECT sum(salary) FROM NAME",
        "EXPLAIN ANALYZE SELECT sum(salary) FROM NAME",
    ] {
        // The root leaves a plan, a template and a result in the caches, before and after.
        let hidden = sql.replace("NAME", "secret");
        cluster.ask(&hidden).await;
        let said = refusal(ask(&hidden).await);
        cluster.ask(&hidden).await;
        let of_nothing = refusal(ask(&sql.replace("NAME", "secrex")).await);
        assert_eq!(said.message.replace("secret", "secrex"), of_nothing.message);
        assert!(said.code == of_nothing.code && !of_nothing.message.contains("secret"), "{sql}");
    }
    for listing in [
        "SELECT relname FROM pg_class",
        "SELECT attname FROM pg_attribute",
        "SELECT table_name, column_name FROM information_schema.columns",
    ] {
        let rows = json!(ask(listing).await.unwrap().rows).to_string();
        assert!(!rows.contains("secret") && !rows.contains("salary"), "{rows}");
        assert_ne!(cluster.rows(listing).await.to_string(), rows);
    }
    for of_everything in ["queries", "partitions"] {
        assert_eq!(status(ask(&format!("SELECT * FROM system.{of_everything}")).await), 403);
    }
    assert_eq!(status(ask("DROP TABLE t").await), 403);

    let names: Vec<_> = ann.tables().await.unwrap().into_iter().map(|table| table.name).collect();
    assert_eq!(names, ["t"]);
    for path in ["secret/batches", "secre%74/batches/p/0", "nothing/batches", "%ff/batches"] {
        assert_eq!(status(ann.get(&format!("/v1/tables/{path}")).await), 403, "{path}");
    }
    assert_eq!(status(ann.get("/v1/tables/%74/batches/p/0").await), 200);
    assert_eq!(status(ann.get("/v1/cluster").await), 403);
    for node in [0, 6] {
        let client = cluster.bearer(node, Some(&token));
        let put = async |table, csv: &'static str| {
            status(client.put(table, "ann", node as u64, Format::Csv, csv.into()).await)
        };
        assert_eq!([put("t", "n\n2\n").await, put("secret", "salary\n2\n").await], [200, 403]);
    }

    cluster.ask("CREATE TABLE later (n INT)").await;
    assert_eq!(ask("SELECT count(*) FROM later").await.unwrap().rows, [[0]]);
}

#[tokio::test]
async fn a_limit_that_would_not_hold_is_refused() {
    let cluster = Cluster::secure(1);
    for token in [
        json!({"name": "a", "rights": ["admin"], "tables": ["t"]}),
        json!({"name": "a", "rights": ["read"], "tables": []}),
        json!({"name": "a", "rights": ["read"], "table": ["t"]}),
    ] {
        assert_eq!(status(cluster.client(0).post("/v1/tokens", &token).await), 400, "{token}");
    }
}
