//! Tokens that are limited to tables. Every path is tried for a trace of a table that is hidden.

use serde_json::json;
use tallyfold_client::{Format, QueryRequest};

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
        "CREATE VIEW secret_plain AS SELECT salary FROM secret",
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
    let ask = async |sql: &str| ann.ask(&QueryRequest::new(sql)).await;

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
        "SELECT * FROM NAME_plain",
        "SELECT * FROM NAME",
        "SELECT count(*) FROM t JOIN NAME ON n = salary",
        "SELECT sum(n) FROM (SELECT n FROM t UNION ALL SELECT salary FROM NAME) AS both_tables",
        "INSERT INTO NAME VALUES (0)",
        "INSERT INTO t SELECT salary FROM NAME WHERE salary < 0",
        "DELETE FROM NAME WHERE salary < 0",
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
    assert_eq!(status(ask("TRUNCATE secret").await), 404);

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
        assert_eq!(status(client.retract("secret", "p", 0).await), 403);
        assert_eq!(status(client.advance("secret", "p", 0..1).await), 403);
    }

    // A view that the token names is no way round the limit.
    cluster.ask("CREATE VIEW later AS SELECT salary FROM secret").await;
    assert_eq!(status(ask("SELECT * FROM later").await), 404);
    cluster.ask("DROP VIEW later").await;
    cluster.ask("CREATE TABLE later (n INT)").await;
    assert_eq!(ask("SELECT count(*) FROM later").await.unwrap().rows, [[0]]);
}

#[tokio::test]
async fn each_way_to_change_rows_wants_its_rights() {
    let cluster = cluster().await;
    for (seq, rights) in
        (1..).zip(["read", "write", "remove", "read,write", "read,remove", "write,remove"])
    {
        let token = cluster.token(&format!("create token{seq} --rights {rights} --tables t"));
        let expected = |needed: &[&str]| match needed.iter().all(|right| rights.contains(right)) {
            true => 200,
            false => 403,
        };
        let worker = cluster.bearer(6, Some(&token));
        cluster.put(0, seq, "n\n1\n").await.unwrap();
        let replacing = worker.replace("t", "p", (100 + seq, seq), Format::Csv, "n\n2\n".into());
        assert_eq!(status(replacing.await), expected(&["write", "remove"]), "{rights}");
        assert_eq!(status(worker.retract("t", "p", 0).await), expected(&["remove"]), "{rights}");

        let gateway = cluster.bearer(0, Some(&token));
        for (sql, needed) in [
            ("INSERT INTO t VALUES (3)", &["write"][..]),
            ("INSERT INTO t SELECT max(n) FROM t", &["write", "read"]),
            ("DELETE FROM t WHERE n = 3", &["remove", "read"]),
            ("TRUNCATE t", &["remove"]),
            ("ALTER TABLE t RENAME TO u", &["admin"]),
            ("ALTER TABLE IF EXISTS nothing ADD COLUMN m INT", &["admin"]),
            ("UNDROP TABLE t", &["admin"]),
        ] {
            let outcome = gateway.ask(&QueryRequest::new(sql)).await;
            assert_eq!(status(outcome), expected(needed), "{sql} with {rights}");
        }
    }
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

#[tokio::test]
async fn a_limited_token_learns_no_constant_of_another_clients_query() {
    let cluster = Cluster::secure(1);
    cluster.ask("CREATE TABLE t (k INT, x INT)").await;
    let limited = cluster.bearer(0, Some(&cluster.token("create ann --rights read --tables t")));
    for seq in 0..5 {
        cluster.put(0, seq, "k,x\n1,1\n2,2\n").await.unwrap();
        cluster
            .ask("SELECT k, count(*), count(*) FILTER (WHERE x < 987654) FROM t GROUP BY 1")
            .await;
    }
    let explain = "EXPLAIN SELECT k, count(*) FROM t GROUP BY 1";
    assert!(cluster.rows(explain).await.to_string().contains("987654"));
    let told = json!(limited.ask(&QueryRequest::new(explain)).await.unwrap().rows).to_string();
    assert!(told.contains("ProjectPartial") && !told.contains("987654"), "{told}");
}

#[tokio::test]
async fn a_rename_brings_no_table_within_reach_of_a_token() {
    let cluster = Cluster::secure(1);
    for table in ["shown", "staged", "restoring_secret"] {
        cluster.ask(&format!("CREATE TABLE {table} (n INT)")).await;
    }
    cluster.token("create ann --rights read --tables shown,staged");
    cluster.ask("ALTER TABLE shown RENAME TO former").await;
    let rename = QueryRequest::new("ALTER TABLE restoring_secret RENAME TO shown");
    assert_eq!(refusal(cluster.client(0).ask(&rename).await).code, "forbidden");
    cluster.ask("ALTER TABLE staged RENAME TO shown").await;
}

#[tokio::test]
async fn a_token_has_the_privileges_whose_statements_it_may_run() {
    let cluster = Cluster::secure(1);
    for sql in [
        "CREATE SCHEMA s",
        "CREATE TABLE s.t (x INT)",
        "CREATE TABLE hidden (x INT)",
        "CREATE TABLE k (id INT PRIMARY KEY, x INT)",
        "CREATE VIEW v AS SELECT count(*) FROM hidden",
    ] {
        cluster.ask(sql).await;
    }
    for grants in [
        "read --tables * --schemas s",
        "read,write",
        "read,remove",
        "write",
        "remove",
        "read --tables s.t,k,v",
    ] {
        let name = grants.replace([' ', ',', '.', '*'], "-");
        let token = cluster.token(&format!("create {name} --rights {grants}"));
        let client = cluster.bearer(0, Some(&token));
        for (question, trial) in [
            ("has_table_privilege('s.t', 'insert')", "INSERT INTO s.t VALUES (1)"),
            ("has_table_privilege('s.t', 'update')", "UPDATE s.t SET x = 2"),
            ("has_table_privilege('v', 'select')", "SELECT * FROM v"),
            ("has_table_privilege('pg_class', 'select')", "SELECT * FROM pg_class"),
            ("has_table_privilege('system.tables', 'select')", "SELECT * FROM system.tables"),
            ("has_table_privilege('k', 'update')", "UPDATE k SET x = 2"),
            ("has_table_privilege('k', 'delete')", "DELETE FROM k WHERE x = 2"),
            ("has_table_privilege('k', 'truncate')", "TRUNCATE k"),
            ("has_schema_privilege('s', 'create')", "CREATE TABLE s.made (x INT)"),
            ("has_schema_privilege('public', 'create')", "CREATE TABLE made (x INT)"),
            ("has_database_privilege('tallyfold', 'create')", "CREATE SCHEMA other"),
        ] {
            let said = client.ask(&QueryRequest::new(format!("SELECT {question}"))).await.unwrap();
            let works = client.ask(&QueryRequest::new(trial)).await.is_ok();
            assert_eq!(said.rows, [[works]], "{grants}: {question}");
        }
    }
}

#[tokio::test]
async fn the_owner_of_a_schema_may_do_everything_with_its_batches() {
    let cluster = Cluster::secure(1);
    for sql in ["CREATE SCHEMA s", "CREATE TABLE s.t (n INT)", "CREATE TABLE t (n INT)"] {
        cluster.ask(sql).await;
    }
    let owner = cluster.bearer(0, Some(&cluster.token("create dbt --rights read --schemas s")));
    for (table, is_allowed) in [("s.t", true), ("t", false)] {
        let saved = owner.put(table, "p", 0, Format::Csv, "n\n1\n".into()).await;
        assert_eq!(saved.is_ok(), is_allowed, "{table}");
        cluster.client(0).put(table, "p", 0, Format::Csv, "n\n1\n".into()).await.unwrap();
        assert_eq!(owner.retract(table, "p", 0).await.is_ok(), is_allowed, "{table}");
    }
}

#[tokio::test]
async fn the_owner_of_a_schema_reads_only_what_else_it_names() {
    let cluster = Cluster::secure(1);
    cluster.ask("CREATE SCHEMA s").await;
    cluster.ask("CREATE SCHEMA raw").await;
    let tables = ["s.t", "raw.t", "t", r#""sales.2026""#, "restoring_0123abcd_1"];
    for table in tables {
        cluster.ask(&format!("CREATE TABLE {table} (n INT)")).await;
    }
    for (nth, (named, reached)) in [
        ("", &tables[..1]),
        (" --tables raw.*,sales.*", &tables[..2]),
        (" --tables raw.t,public.*", &tables[..3]),
        (" --tables *", &tables[..]),
    ]
    .into_iter()
    .enumerate()
    {
        let token = cluster.token(&format!("create t{nth} --rights read,write --schemas s{named}"));
        let client = cluster.bearer(0, Some(&token));
        for table in tables {
            for sql in
                [format!("SELECT count(*) FROM {table}"), format!("INSERT INTO {table} VALUES (1)")]
            {
                let works = client.ask(&QueryRequest::new(&sql)).await.is_ok();
                assert_eq!(works, reached.contains(&table), "{named}: {sql}");
            }
        }
    }
    let listed = cluster.token("list");
    assert!(listed.starts_with("t0\tread,write\tschemas=s\n"), "{listed}");
    assert!(listed.ends_with("t3\tread,write\t*\tschemas=s"), "{listed}");
}

#[tokio::test]
async fn the_owner_of_a_schema_has_nothing_in_public() {
    let cluster = Cluster::secure(1);
    let token = cluster.token("create dbt --rights read --tables other --schemas sales");
    cluster.ask(r#"CREATE TABLE "sales.2026" AS SELECT 1 AS n"#).await;
    let owner = cluster.bearer(0, Some(&token));
    for sql in
        [r#"SELECT * FROM "sales.2026""#, r#"DROP TABLE "sales.2026""#, "CREATE SCHEMA sales"]
    {
        assert!(owner.ask(&QueryRequest::new(sql)).await.is_err(), "{sql}");
    }
    assert!(owner.put("sales.2026", "p", 0, Format::Csv, "n\n1\n".into()).await.is_err());
    cluster.ask(r#"ALTER TABLE "sales.2026" RENAME TO sales_2026"#).await;
    let create = QueryRequest::new(r#"CREATE TABLE "sales.own" (n INT)"#);
    assert_eq!(refusal(owner.ask(&create).await).code, "forbidden");
    owner.ask(&QueryRequest::new("CREATE SCHEMA sales")).await.unwrap();
}

#[tokio::test]
async fn views_stay_out_of_the_reach_of_other_tokens() {
    let cluster = Cluster::secure(1);
    let token = cluster.token("create dbt --rights read --tables shown --schemas s");
    for sql in [
        "CREATE SCHEMA s",
        "CREATE TABLE s.t (ts TIMESTAMP) WITH (time_column = 'ts')",
        "CREATE MATERIALIZED VIEW kept WITH (retention = 'forever') AS SELECT count(*) FROM s.t",
        "CREATE TABLE secret (n INT)",
        "CREATE MATERIALIZED VIEW s.hidden AS SELECT count(*) FROM secret",
        "CREATE VIEW margins AS SELECT 7 AS n",
    ] {
        cluster.ask(sql).await;
    }
    let (owner, admin) = (cluster.bearer(0, Some(&token)), cluster.client(0));
    for (client, sql) in [
        (&owner, "DROP TABLE s.t PURGE"),
        (&owner, "CREATE TABLE s.hidden (n INT)"),
        (&admin, "ALTER VIEW margins RENAME TO shown"),
    ] {
        assert_eq!(refusal(client.ask(&QueryRequest::new(sql)).await).code, "forbidden", "{sql}");
    }
}

#[tokio::test]
async fn the_owner_of_a_schema_cannot_keep_the_history_of_anothers_table_longer() {
    let cluster = Cluster::secure(1);
    cluster.ask("CREATE SCHEMA s").await;
    let token = cluster.token("create dbt --rights read --tables t --schemas s");
    let owner = cluster.bearer(0, Some(&token));
    for (table, view, is_allowed) in [("s.t", "s.own", true), ("t", "s.other", false)] {
        let days = format!("SELECT date_trunc('day', ts) AS day, count(*) FROM {table} GROUP BY 1");
        cluster
            .ask(&format!("CREATE TABLE {table} (ts TIMESTAMP) WITH (time_column = 'ts')"))
            .await;
        cluster
            .ask(&format!("CREATE MATERIALIZED VIEW {view} WITH (retention = '10 days') AS {days}"))
            .await;
        let longer = format!("ALTER MATERIALIZED VIEW {view} SET (retention = '1000 days')");
        let outcome = owner.ask(&tallyfold_client::QueryRequest::new(longer)).await;
        assert_eq!(outcome.is_ok(), is_allowed, "{view}");
    }
}

#[tokio::test]
async fn only_an_admin_moves_the_counter_of_a_serial_column() {
    let cluster = Cluster::secure(1);
    cluster.ask("CREATE TABLE t (id BIGSERIAL, n INT)").await;
    let writer = cluster.bearer(0, Some(&cluster.token("create ann --rights write")));
    assert_eq!(status(writer.advance("t", "serial~0", 0..9).await), 403);
    assert_eq!(status(writer.advance("t", "serial~port", 0..9).await), 200);
    assert_eq!(status(writer.put("t", "serial~0", 9, Format::Csv, "id\n0\n".into()).await), 200);

    cluster.client(0).advance("t", "serial~0", 0..i64::MAX as u64 - 1).await.unwrap();
    let insert = QueryRequest::new("INSERT INTO t (n) VALUES (1)");
    writer.ask(&insert).await.unwrap();
    assert_eq!(refusal(writer.ask(&insert).await).code, "overflow");
}
