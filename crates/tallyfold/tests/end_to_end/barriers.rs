//! Views with a security barrier. A supplier must be told the same whatever the rows of others are.

use serde_json::{Value, json};
use tallyfold_client::{Client, QueryRequest};

use crate::{
    harness::{Cluster, refusal},
    security::status,
};

const IN_FORCE: &str = "p.meter = r.meter AND r.ts >= p.since AND p.supplier = current_user";
/// Each has the columns `meter`, `ts`, `kwh` and `note`, and the same rows.
const VIEWS: [&str; 6] = ["tested", "joined", "labelled", "grouped", "ranked", "stacked"];

/// The suppliers `s1` and `s2` have a meter each. Only the readings of `s2` have 77 kWh, and a note that is no number.
async fn cluster(nodes: usize) -> Cluster {
    let cluster = Cluster::secure(nodes);
    let (columns, barrier) = ("r.meter, ts, kwh, note", "WITH (security_barrier) AS SELECT");
    for sql in [
        "CREATE TABLE readings (meter BIGINT, ts TIMESTAMP, kwh INT, note TEXT, supplier TEXT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts')",
        "CREATE TABLE periods (meter BIGINT, since TIMESTAMP, supplier TEXT)",
        "INSERT INTO periods VALUES (1, '2020-01-01', 's1'), (2, '2020-01-01', 's2')",
        "INSERT INTO readings VALUES (1, '2026-01-01', 1, '5', 's1'), (1, '2026-01-02', 2, '6', 's1'), (2, '2026-01-01', 77, 'secret', 's2')",
        "CREATE MATERIALIZED VIEW sums AS SELECT meter, sum(kwh) FROM readings GROUP BY 1",
        &format!(
            "CREATE VIEW tested {barrier} {columns} FROM readings r WHERE EXISTS (SELECT 1 FROM periods p WHERE {IN_FORCE})"
        ),
        &format!(
            "CREATE VIEW joined {barrier} {columns} FROM readings r JOIN periods p ON {IN_FORCE}"
        ),
        &format!(
            "CREATE VIEW labelled {barrier} {columns} FROM readings r WHERE supplier = current_user"
        ),
        &format!(
            "CREATE VIEW grouped {barrier} {columns} FROM readings r GROUP BY 1, 2, 3, 4 HAVING min(supplier) = current_user"
        ),
        &format!(
            "CREATE VIEW ranked {barrier} {columns} FROM (SELECT *, min(supplier) OVER (PARTITION BY meter) AS own FROM readings) r WHERE own = current_user"
        ),
        "CREATE VIEW own_meters AS SELECT meter FROM periods WHERE supplier = current_user",
        &format!(
            "CREATE VIEW stacked {barrier} {columns} FROM readings r JOIN own_meters USING (meter)"
        ),
    ] {
        cluster.ask(sql).await;
    }
    cluster
}

fn supplier(cluster: &Cluster, name: &str) -> Client {
    let token = cluster.token(&format!(
        "create {name} --rights read --tables {},parsed --schemas of_{name}",
        VIEWS.join(",")
    ));
    cluster.bearer(0, Some(&token))
}

async fn rows(client: &Client, sql: &str) -> Value {
    let answer = client.ask(&QueryRequest::new(sql)).await;
    json!(answer.unwrap_or_else(|error| panic!("{sql}: {error}")).rows)
}

#[tokio::test]
async fn each_supplier_has_its_own_rows_from_every_cache() {
    let cluster = cluster(3).await;
    let (s1, s2) = (supplier(&cluster, "s1"), supplier(&cluster, "s2"));
    for (turn, view) in (0..4).flat_map(|turn| VIEWS.map(|view| (turn, view))) {
        let total = format!("SELECT current_user, sum(kwh) FROM {view}");
        assert_eq!(rows(&s1, &total).await, json!([["s1", 3]]), "{view}");
        assert_eq!(rows(&s2, &total).await, json!([["s2", 77]]), "{view}");
        assert_eq!(cluster.rows(&total).await, json!([["(root)", null]]), "{view}");
        let lookup = format!("SELECT count(*) FROM {view} WHERE meter = 2 AND kwh > {turn}");
        assert_eq!(rows(&s2, &lookup).await, json!([[1]]), "{view}");
        assert_eq!(rows(&s1, &lookup).await, json!([[0]]), "{view}");
    }

    // A correction, a rename and a cancelled contract each count at once.
    cluster.ask("UPDATE readings SET kwh = 5 WHERE kwh = 2").await;
    cluster.ask("CREATE SCHEMA private").await;
    cluster.ask("ALTER TABLE periods RENAME TO contracts").await;
    cluster.ask("ALTER TABLE readings RENAME kwh TO energy").await;
    assert_eq!(rows(&s1, "SELECT sum(kwh) FROM tested").await, json!([[6]]));
    cluster.ask("DELETE FROM contracts WHERE meter = 1").await;
    assert_eq!(rows(&s1, "SELECT sum(kwh) FROM tested").await, json!([[null]]));
    assert_eq!(
        rows(&s2, "SELECT current_user, current_database()").await,
        json!([["s2", "tallyfold"]])
    );
}

#[tokio::test]
async fn no_expression_of_a_reader_meets_the_rows_of_another() {
    let cluster = cluster(3).await;
    let s1 = supplier(&cluster, "s1");
    // The first two would fail on the other supplier's reading, and the others on its key or its contract.
    let failing = [
        "1 / (77 - v.kwh)",
        "v.note::INT",
        "1 / (2 - v.meter)",
        "(v.meter * 9000000000000000000) % 7",
        "(v.meter + 2147483646)::INT",
    ];
    for (view, value) in VIEWS.into_iter().flat_map(|view| failing.map(|it| (view, it))) {
        for shape in [
            "SELECT count(*) FROM VIEW v WHERE EXPR >= 0",
            "SELECT count(*) FROM VIEW v WHERE EXPR >= 0 AND v.meter > 0",
            "SELECT count(EXPR) FROM VIEW v",
            "SELECT count(*) FROM (SELECT EXPR AS x FROM VIEW v) s WHERE x >= 0",
            "SELECT count(*) FROM (SELECT EXPR AS x FROM VIEW v ORDER BY 1 LIMIT 9) s",
            "SELECT sum(n)::INT FROM (SELECT EXPR, count(*) AS n FROM VIEW v GROUP BY 1) s",
            "SELECT count(x) FROM (SELECT max(EXPR) OVER (PARTITION BY meter) AS x FROM VIEW v) s",
            "SELECT count(*) FROM VIEW v LEFT JOIN (VALUES (-1)) AS k (k) ON k = EXPR",
            "SELECT count(EXPR) FROM VIEW v JOIN (VALUES (1), (2)) AS k (k) ON k = v.meter",
            "SELECT count(*) FROM (VALUES (1), (2)) AS k (k) WHERE NOT EXISTS (SELECT 1 FROM VIEW v WHERE EXPR = -k)",
            "SELECT count(*) FROM VIEW v WHERE EXPR NOT IN (SELECT -kwh FROM VIEW)",
            "SELECT count(*) FROM VIEW v JOIN VIEW w USING (meter, ts) WHERE EXPR >= 0",
            "SELECT count(EXPR) FROM (SELECT * FROM VIEW UNION ALL SELECT * FROM VIEW WHERE kwh < 0) v",
        ] {
            let sql = shape.replace("VIEW", view).replace("EXPR", value);
            assert_eq!(rows(&s1, &sql).await, json!([[2]]), "{sql}");
        }
    }
    let own_error = refusal(s1.ask(&QueryRequest::new("SELECT 1 / (kwh - 1) FROM tested")).await);
    assert!(own_error.message.contains("division by zero"), "{own_error:?}");

    let parsed = format!("SELECT note::INT AS n FROM readings r JOIN periods p ON {IN_FORCE}");
    cluster.ask(&format!("CREATE VIEW parsed WITH (security_barrier = true) AS {parsed}")).await;
    assert_eq!(rows(&s1, "SELECT n FROM parsed WHERE n > 5").await, json!([[6]]));
}

#[tokio::test]
async fn no_column_of_a_view_is_computed_on_the_rows_of_another() {
    let cluster = cluster(1).await;
    let s1 = supplier(&cluster, "s1");
    let twice = "(SELECT * FROM readings UNION ALL SELECT * FROM readings WHERE kwh < 0)";
    let joined = format!("JOIN periods p ON {IN_FORCE}");
    let views = [
        format!("r.meter, EXPR AS x FROM readings r {joined}"),
        format!("r.meter, EXPR AS x FROM {twice} r {joined}"),
        format!("r.meter, x FROM (SELECT *, EXPR AS x FROM readings) r {joined}"),
        format!("r.meter, max(EXPR) AS x FROM {twice} r {joined} GROUP BY 1, ts"),
        format!("r.meter, EXPR AS x FROM {twice} r {joined} UNION ALL SELECT 1, 1 WHERE false"),
        format!("* FROM (SELECT r.meter, EXPR AS x FROM readings r {joined}) s WHERE x > 0"),
        format!("r.meter, EXPR AS x FROM readings r {joined}, generate_series(1, r.meter) AS n"),
        "meter, EXPR AS x FROM readings GROUP BY meter, kwh, note HAVING min(supplier) = current_user".into(),
    ];
    let values =
        ["note::INT", "kwh * 100000000", "length(to_date('2026-01-' || note, 'YYYY-MM-DD')::TEXT)"];
    for (view, value) in views.iter().flat_map(|view| values.map(|it| (view, it))) {
        let select = view.replace("EXPR", value);
        cluster
            .ask(&format!("CREATE VIEW parsed WITH (security_barrier) AS SELECT {select}"))
            .await;
        for (sql, count) in [
            ("SELECT count(*) FROM parsed WHERE x > 0", 2),
            ("SELECT count(*) FROM parsed WHERE meter = 2 AND x > 0", 0),
            ("SELECT count(x) FROM parsed", 2),
            ("SELECT count(*) FROM (SELECT DISTINCT meter, x > 0 FROM parsed) s", 1),
            (
                "SELECT count(*) FROM parsed JOIN (VALUES (1), (2)) AS k (k) ON k = meter AND x > 0",
                2,
            ),
        ] {
            let answer = s1.ask(&QueryRequest::new(sql)).await;
            let answer = answer.unwrap_or_else(|error| panic!("{sql} over {select}: {error}"));
            assert_eq!(json!(answer.rows), json!([[count]]), "{sql} over {select}");
        }
        cluster.ask("DROP VIEW parsed").await;
    }
}

#[tokio::test]
async fn a_view_that_fails_on_the_row_of_another_tells_nothing_of_it() {
    let cluster = cluster(1).await;
    let s1 = supplier(&cluster, "s1");
    let joined = format!("JOIN periods p ON {IN_FORCE}");
    let views = [
        "r.meter FROM readings r WHERE EXPR > 0 AND supplier = current_user".to_owned(),
        format!("r.meter FROM readings r {joined} WHERE EXPR > 0"),
        "r.meter FROM readings r JOIN periods p ON p.meter = EXPR AND p.supplier = current_user"
            .into(),
        format!(
            "r.meter FROM (SELECT meter, ts, max(EXPR) AS x FROM readings GROUP BY 1, 2) r {joined} WHERE x > 0"
        ),
        "meter FROM readings GROUP BY 1 HAVING max(EXPR) > 0 AND min(supplier) = current_user"
            .into(),
    ];
    let values = [
        "note::INT",
        "length(to_date(note, 'DD')::TEXT)",
        "(kwh * 1000)::SMALLINT",
        "kwh * 100000000",
    ];
    for (view, value) in views.iter().flat_map(|view| values.map(|it| (view, it))) {
        let select = view.replace("EXPR", value);
        let create = "CREATE OR REPLACE VIEW parsed WITH (security_barrier) AS SELECT";
        cluster.ask(&format!("{create} {select}")).await;
        for guess in [
            "",
            "WHERE meter = 2",
            "WHERE meter = 3",
            "JOIN (VALUES (3)) AS k (meter) USING (meter)",
        ] {
            let answer = s1.ask(&QueryRequest::new(format!("SELECT * FROM parsed {guess}"))).await;
            let told = answer.map(|it| it.rows).map_err(|it| it.to_string());
            let is_silent = |it: &String| !it.contains("secret") && !it.contains("77");
            assert!(told.as_ref().is_err_and(is_silent), "{select}, {guess}: {told:?}");
        }
    }
}

#[tokio::test]
async fn nothing_but_its_rows_tells_a_supplier_of_the_tables() {
    let cluster = cluster(1).await;
    let s1 = supplier(&cluster, "s1");
    let ask = async |sql: &str| s1.ask(&QueryRequest::new(sql)).await;
    for hidden in
        ["readings", "periods", "sums", "own_meters", "tested JOIN readings USING (meter)"]
    {
        assert_eq!(status(ask(&format!("SELECT 1 FROM {hidden}")).await), 404, "{hidden}");
    }
    for sql in ["EXPLAIN SELECT * FROM tested", "EXPLAIN ANALYZE SELECT count(*) FROM labelled"] {
        assert_eq!(status(ask(sql).await), 403, "{sql}");
        cluster.ask(sql).await;
    }
    for sql in ["SELECT sum(kwh) FROM joined"; 3] {
        let body = s1.post("/v1/query", &json!({"sql": sql, "trace": true})).await.unwrap();
        let answer: Value = serde_json::from_slice(&body).unwrap();
        let mut stats = answer["stats"].clone();
        stats["elapsed_ms"] = 0.into();
        let nothing = json!({"bytes_moved": 0, "elapsed_ms": 0, "rows_scanned": 0, "rows_covered": 0, "row_bytes": 0, "tree": []});
        assert_eq!(stats, nothing);
        let earlier = json!({"sql": sql, "as_of": answer["snapshot"]});
        assert_eq!(status(s1.post("/v1/query", &earlier).await), 403);
    }
    for listing in [
        "SELECT relname FROM pg_class",
        "SELECT table_name, column_name FROM information_schema.columns",
        "SELECT relname, n_live_tup FROM pg_stat_user_tables",
        "SELECT indexrelid::REGCLASS FROM pg_index",
    ] {
        let listed = rows(&s1, listing).await.to_string();
        assert!(!["readings", "supplier", "sums"].iter().any(|it| listed.contains(it)), "{listed}");
    }
    let columns = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'stacked'";
    assert_eq!(rows(&s1, columns).await, json!([[4]]));
    let id = &cluster.rows("SELECT 'readings'::REGCLASS::INT").await[0][0];
    let sizes = format!("SELECT coalesce(pg_table_size({id}), 0) + pg_database_size('tallyfold')");
    assert_eq!(rows(&s1, &sizes).await, json!([[0]]));
    assert!(s1.tables().await.unwrap().is_empty());
    assert_eq!(status(s1.get("/v1/tables/readings/batches").await), 403);
}

#[tokio::test]
async fn only_an_admin_lends_tables_and_nothing_shared_has_a_user() {
    let cluster = cluster(1).await;
    let s1 = supplier(&cluster, "s1");
    let ask = async |sql: &str| s1.ask(&QueryRequest::new(sql)).await;
    for sql in [
        "CREATE SCHEMA of_s1",
        "CREATE VIEW of_s1.v AS SELECT * FROM tested",
        "CREATE TABLE of_s1.t AS SELECT * FROM of_s1.v",
    ] {
        ask(sql).await.unwrap();
    }
    assert_eq!(rows(&s1, "SELECT sum(kwh) FROM of_s1.t").await, json!([[3]]));
    assert_eq!(status(ask("CREATE VIEW of_s1.b WITH (security_barrier) AS SELECT 1").await), 403);
    assert_eq!(status(ask("CREATE VIEW of_s1.c AS SELECT * FROM readings").await), 404);
    assert_eq!(status(ask("DELETE FROM readings").await), 404);

    for sql in [
        "CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM readings WHERE supplier = current_user",
        "CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM tested",
        "CREATE TABLE u (name TEXT DEFAULT current_user)",
        "CREATE TABLE u (name TEXT CHECK (name = current_user))",
        "CREATE VIEW m WITH (security_invoker = true) AS SELECT 1",
    ] {
        assert_eq!(status(cluster.client(0).ask(&QueryRequest::new(sql)).await), 400, "{sql}");
    }

    // A replacement that lacks the option lends nothing.
    cluster
        .ask("CREATE OR REPLACE VIEW labelled AS SELECT meter, ts, kwh, note FROM readings")
        .await;
    assert_eq!(status(ask("SELECT * FROM labelled").await), 404);
}
