//! How answers are written.

use std::process::Command;

use arrow::{array::AsArray, datatypes::TimestampMicrosecondType, ipc::reader::StreamReader};
use serde_json::{Value, json};
use tallyfold_client::{Failure, QueryRequest};

use crate::harness::{BINARY, Cluster, text};

#[tokio::test]
async fn every_type_comes_back_as_it_went_in() {
    let cluster = Cluster::start(1);
    let columns = "b BOOLEAN, i INT, l BIGINT, d DECIMAL(20,4), f DOUBLE PRECISION, s TEXT, \
                   day DATE, ts TIMESTAMP";
    cluster.ask(&format!("CREATE TABLE t ({columns})")).await;
    let (day, time) = ("1969-12-31", "2026-01-02T03:04:05.000006Z");
    let csv = format!(
        "b,i,l,d,f,s,day,ts\n\
         true,1,-9223372036854775808,-0.05,0.30000000000000004,\"a \"\"é\"\"\",{day},{time}\n\
         ,2,,,NaN,,,\n\
         ,3,,,-Infinity,,,\n"
    );
    cluster.put(0, 0, &csv).await.unwrap();
    let expected = json!([
        [true, 1, i64::MIN, "-0.0500", 0.1 + 0.2, "a \"é\"", day, time],
        [null, 2, null, null, "NaN", null, null, null],
        [null, 3, null, null, "-Infinity", null, null, null],
    ]);
    assert_eq!(cluster.rows("SELECT * FROM t ORDER BY i LIMIT 9").await, expected);

    let tables = cluster.client(0).get("/v1/tables").await.unwrap();
    let tables: Value = serde_json::from_slice(&tables).unwrap();
    let decimal = json!({"name": "d", "type": "DECIMAL(20,4)", "nullable": true});
    assert_eq!(tables["tables"][0]["columns"][3], decimal);
}

#[tokio::test]
async fn a_time_keeps_its_kind_in_every_format() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t AS SELECT TIMESTAMPTZ '2026-07-01 10:00Z' AS ts").await;
    let sql = "SELECT ts, local, ARRAY[local] AS locals, ROW(ts, local) AS pair \
               FROM (SELECT ts, ts AT TIME ZONE 'Europe/Zurich' AS local FROM t) s LIMIT 1";
    let ask = async |accept: &str| {
        let http = tallyfold_client::builder().tls_certs_only([]).build().unwrap();
        let request = http.post(format!("{}/v1/query", cluster.client(0).url()));
        let reply = request.header("accept", accept).json(&json!({"sql": sql})).send().await;
        reply.unwrap().bytes().await.unwrap()
    };
    let (instant, local) = ("2026-07-01T10:00:00Z", "2026-07-01T12:00:00");
    let answer: Value = serde_json::from_slice(&ask("application/json").await).unwrap();
    assert_eq!(answer["rows"], json!([[instant, local, [local], {"c0": instant, "c1": local}]]));
    let types = [0, 1, 2].map(|at| &answer["columns"][at]["type"]);
    assert_eq!(
        types,
        ["TIMESTAMP", "TIMESTAMP WITHOUT TIME ZONE", "TIMESTAMP WITHOUT TIME ZONE[]"]
    );
    assert!(
        text(&ask("text/csv").await).contains(&format!("{instant},{local},\"[\"\"{local}\"\"]"))
    );

    let stream = ask("application/vnd.apache.arrow.stream").await;
    let rows = StreamReader::try_new(&stream[..], None).unwrap().next().unwrap().unwrap();
    let (locals, pair) = (rows["locals"].as_list::<i32>(), rows["pair"].as_struct());
    let times = [&rows["ts"], &rows["local"], locals.values(), pair.column(0), pair.column(1)];
    let zones = times.map(|it| it.as_primitive::<TimestampMicrosecondType>().timezone());
    assert_eq!(zones, [Some("UTC"), None, None, Some("UTC"), None]);
}

#[tokio::test]
async fn estimates_state_their_bounds_and_bytes_are_metered() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (n INT)").await;
    cluster.put(0, 0, "n\n5\n5\n7\n").await.unwrap();
    let sql = "SELECT count(*), approx_count_distinct(n) AS kinds, approx_top_k(n, 1), \
               approx_quantile(n, 0.5) + 1 AS derived FROM t";
    let answer = cluster.ask(sql).await;
    assert_eq!(json!(answer.rows), json!([[3, 2, [{"value": 5, "count": 2}], 6]]));
    let kinds: Vec<_> = answer.columns.iter().map(|c| c.bound.as_ref().map(|b| &*b.kind)).collect();
    assert_eq!(kinds, [None, Some("relative"), Some("frequency"), Some("derived")]);
    assert!(answer.columns.iter().all(|column| column.exact == column.bound.is_none()));

    let url = cluster.node(1).http.to_string();
    let shown = Command::new(BINARY).args(["sql", "--url", &url, "-c", sql]).output().unwrap();
    let shown = text(&shown.stdout);
    assert!(shown.contains("1 row · snapshot") && shown.contains("kinds is within 2%"), "{shown}");

    let metrics = cluster.client(0).metrics().await.unwrap();
    assert!(metrics.by("tallyfold_peer_sent_bytes_total", "purpose")["copy"] > 0.0);
    assert!(metrics.total("process_cpu_seconds_total") > 0.0);
}

#[tokio::test]
async fn a_large_answer_streams_and_one_that_breaks_off_is_never_whole() {
    const ROWS: usize = 30_000;
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let csv: String = (0..ROWS).map(|n| format!("{n}\n")).collect();
    cluster.put(0, 0, &format!("n\n{csv}")).await.unwrap();
    let wide = |last_column: &str| {
        let sorted = format!("SELECT n FROM t GROUP BY n ORDER BY n LIMIT {ROWS}");
        format!("SELECT repeat('x', 200), {last_column} FROM ({sorted}) AS sorted")
    };
    assert_eq!(cluster.ask(&wide("n")).await.rows.len(), ROWS);

    // Only the very last row divides by zero.
    let poisoned = wide(&format!("1 / (n - {})", ROWS - 1));
    let broken = cluster.client(0).ask_unparsed(&QueryRequest::new(poisoned)).await;
    assert!(matches!(broken, Err(Failure::Unanswered(_))), "{:?}", broken.map(|body| body.len()));
}

#[tokio::test]
async fn each_cluster_draws_its_own_hash_and_all_its_processes_use_it() {
    let mut estimates = Vec::new();
    for nodes in [1, 3] {
        let cluster = Cluster::start(nodes);
        cluster.ask("CREATE TABLE t (page BIGINT, visitor BIGINT)").await;
        cluster
            .ask("INSERT INTO t SELECT n % 10, n * 1000 FROM generate_series(1, 50000) s (n)")
            .await;
        let by_page = |rows| {
            format!("SELECT approx_count_distinct(visitor) FROM {rows} GROUP BY page ORDER BY page")
        };
        let of_workers = cluster.rows(&by_page("t")).await;
        let series =
            "(SELECT n % 10 page, n * 1000 visitor FROM generate_series(1, 50000) s (n)) v";
        assert_eq!(cluster.rows(&by_page(series)).await, of_workers);
        estimates.push(of_workers);
    }
    assert_ne!(estimates[0], estimates[1]);
}

#[tokio::test]
async fn each_view_that_outlives_its_rows_draws_its_own_hash() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t WITH (time_column = 'ts') AS SELECT n % 10 page, n * 1000 visitor, now() ts \
        FROM generate_series(1, 50000) n").await;
    let mut estimates = Vec::new();
    for view in ["a", "b"] {
        cluster
            .ask(&format!(
                "CREATE MATERIALIZED VIEW {view} WITH (retention = 'forever') AS \
            SELECT page, approx_count_distinct(visitor) n, approx_count_distinct(1) one FROM t GROUP BY 1"
            ))
            .await;
        let plausible = format!("SELECT count(*) FROM {view} WHERE n * one BETWEEN 4600 AND 5400");
        assert_eq!(cluster.rows(&plausible).await, json!([[10]]));
        estimates.push(cluster.rows(&format!("SELECT n FROM {view} ORDER BY page")).await);
    }
    assert_ne!(estimates[0], estimates[1]);
    assert!(!cluster.rows("EXPLAIN SELECT n FROM a").await.to_string().contains("seeded"));
}
