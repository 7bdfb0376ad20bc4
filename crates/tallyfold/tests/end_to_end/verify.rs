//! `tallyfold verify` agrees with a real cluster.

use std::process::Command;

use serde_json::{Map, Value, json};

use crate::{
    harness::{BINARY, Cluster, text},
    relay::{forging_relay, relay},
};

const QUERIES: [&str; 9] = [
    "SELECT k, corr(x, d), covar_samp(n, d), regr_intercept(x, n), arg_max(x, ts), mode() WITHIN GROUP (ORDER BY n % 7) FROM t GROUP BY k",
    "SELECT n % 50, array_agg(d ORDER BY ts DESC), string_agg(k, ',' ORDER BY x), string_agg(DISTINCT k, ''), array_agg(n) FROM t GROUP BY 1",
    "SELECT k, count(*), sum(x), avg(d), stddev(x), min(ts), count(DISTINCT d), median(n) FROM t GROUP BY k",
    "SELECT k, approx_count_distinct(n), approx_quantile(x, 0.9), approx_top_k(n % 7, 2) FROM t GROUP BY k",
    "SELECT k, ts::date, grouping(k), sum(DISTINCT d) FROM t WHERE ts < now() GROUP BY CUBE (k, ts::date)",
    "SELECT k, sum(sum(d)) OVER (ORDER BY k) FROM t WHERE x > (SELECT avg(x) FROM t) GROUP BY k ORDER BY k DESC",
    "SELECT n % 100, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
    "SELECT * FROM t ORDER BY d DESC LIMIT 7 OFFSET 2",
    "SELECT * FROM days WHERE k = 'k1'",
];

#[tokio::test]
async fn answers_match_their_recomputation_now_and_at_an_earlier_snapshot() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (k TEXT, n INT, d DECIMAL(9,2), x FLOAT8, ts TIMESTAMP) WITH (time_column = 'ts')").await;
    cluster.ask("CREATE MATERIALIZED VIEW days AS SELECT k, date_trunc('day', ts), count(*), sum(x) FROM t GROUP BY 1, 2").await;
    let mut snapshots = Vec::new();
    for seq in 0..4 {
        let row = |n: u64| {
            let (k, d, x) = (n % 3, n * n % 9973, (n as f64).sin() * 1e9);
            format!("k{k},{n},{d}.25,{x},2020-01-0{}T12:00:00Z\n", 1 + n % 4)
        };
        let rows: String = (seq * 500..seq * 500 + 500).map(row).collect();
        let saved = cluster.put(0, seq, &format!("k,n,d,x,ts\n{rows},,,,\n")).await;
        snapshots.push(saved.unwrap().snapshot.to_string());
    }
    let verify = |options: &[&str]| {
        let mut command = Command::new(BINARY);
        let output = command
            .args(["verify", "--url", cluster.client(1).url()])
            .args(options)
            .output()
            .unwrap();
        (output.status.success(), text(&output.stdout) + &text(&output.stderr))
    };
    for sql in QUERIES {
        let (holds, printed) = verify(&[sql]);
        assert!(
            holds && printed.contains("2004 rows in 4 batches") && printed.contains("VERIFIED:"),
            "{sql}\n{printed}"
        );
    }
    let (holds, printed) = verify(&["--snapshot", &snapshots[1], QUERIES[0]]);
    assert!(holds && printed.contains("1002 rows in 2 batches"), "{printed}");
    assert!(!verify(&["DROP TABLE t"]).0);
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await[0][0], 2004);
}

#[tokio::test]
async fn an_answer_to_another_query_is_not_verified() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let first = cluster.put(0, 1, "n\n1\n").await.unwrap().snapshot;
    let second = cluster.put(0, 2, "n\n2\n").await.unwrap().snapshot;
    let missing =
        (0..256).map(|partition| json!({"partition": partition, "after": 0, "table": "t"}));
    let forgeries = [
        (json!({"rows": [[1]], "snapshot": first}), "not of the one that was asked for"),
        (
            json!({"rows": [[0]], "complete": false, "missing": Value::from_iter(missing)}),
            "partial",
        ),
    ];
    for (forged, complaint) in forgeries {
        let url = forging_relay(cluster.node(0).http, move |request, reply| {
            if request.contains("count(*)") {
                let mut answer: Map<_, _> =
                    serde_json::from_str(text(reply).split_once("\r\n\r\n").unwrap().1).unwrap();
                answer.extend(forged.as_object().unwrap().clone());
                *reply =
                    format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{}", Value::from(answer))
                        .into();
            }
            true
        });
        let asked = ["verify", "SELECT count(*) FROM t", "--snapshot", &second.to_string()];
        let run = cluster.command(&asked).args(["--url", &url]).output().unwrap();
        assert!(!run.status.success() && text(&run.stderr).contains(complaint), "{run:?}");
    }
}

#[tokio::test]
async fn a_right_answer_is_not_judged_by_names_that_have_changed_meanwhile() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (a INT, b INT)").await;
    cluster.put(0, 1, "a,b\n1,2\n").await.unwrap();
    cluster.ask("CREATE VIEW v AS SELECT 1 AS n").await;
    for (sql, change) in [
        ("SELECT sum(a) FROM t", "ALTER TABLE t RENAME a TO z, RENAME b TO a, RENAME z TO b"),
        ("SELECT n FROM v", "CREATE OR REPLACE VIEW v AS SELECT 2 AS n"),
    ] {
        let mut change = Some(cluster.command(&["sql", "-c", change]));
        let url = relay(cluster.node(0).http, move |request| {
            if let Some(mut change) = change.take_if(|_| request.contains("pg_views")) {
                assert!(change.output().unwrap().status.success());
            }
            true
        });
        let run = cluster.command(&["verify", sql, "--url", &url]).output().unwrap();
        assert!(run.status.success(), "{run:?}");
    }
}

#[tokio::test]
async fn answers_by_the_clock_or_under_former_types_are_verified() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, wh INT)").await;
    cluster
        .ask("CREATE VIEW last_day AS SELECT ts FROM t WHERE ts > now() - interval '1 day'")
        .await;
    let insert = "INSERT INTO t VALUES (now(), 7), ('2020-01-01', 1)";
    let then = cluster.ask(insert).await.snapshot.to_string();
    cluster.ask("ALTER TABLE t ALTER wh TYPE DECIMAL(12,1)").await;
    for args in [
        &["verify", "SELECT count(*) FROM last_day"][..],
        &["verify", "SELECT sum(wh) FROM t WHERE age(ts) < interval '1 year'"],
        &["verify", "--as-of", &then, "SELECT sum(wh / 2) FROM t"],
    ] {
        let run = cluster.run(args, b"");
        assert!(run.status.success(), "{run:?}");
    }
}

#[tokio::test]
async fn a_view_that_has_outlived_no_row_is_no_excuse() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts')").await;
    let select = "SELECT ts::date AS day, sum(wh) AS wh FROM t GROUP BY 1";
    cluster
        .ask(&format!("CREATE MATERIALIZED VIEW days WITH (retention = '10 years') AS {select}"))
        .await;
    cluster.ask("INSERT INTO t VALUES (now(), 777)").await;
    let url = forging_relay(cluster.node(0).http, |request, reply| {
        if request.contains("FROM days") {
            *reply = text(reply).replace("[[777]]", "[[778]]").into();
        }
        true
    });
    let run =
        cluster.command(&["verify", "SELECT wh FROM days"]).args(["--url", &url]).output().unwrap();
    assert!(run.status.code() == Some(1) && text(&run.stdout).contains("778"), "{run:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_cannot_be_recomputed_is_called_neither_right_nor_wrong() {
    let cluster = Cluster::start(1);
    let options = "time_column = 'ts', retention = '5 seconds'";
    cluster.ask(&format!("CREATE TABLE t (ts TIMESTAMP, wh INT) WITH ({options})")).await;
    let select = "SELECT ts::date AS day, sum(wh) AS wh FROM t GROUP BY 1";
    cluster
        .ask(&format!("CREATE MATERIALIZED VIEW days WITH (retention = '10 years') AS {select}"))
        .await;
    cluster.ask("INSERT INTO t VALUES (now(), 777)").await;
    while !cluster.ask("SELECT * FROM t").await.rows.is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    let url = forging_relay(cluster.node(0).http, |request, reply| {
        if request.contains("FROM days") {
            *reply = text(reply).replace("[[1]]", "[[0]]").into();
        }
        true
    });
    for (sql, code) in [
        ("SELECT wh FROM t ORDER BY wh IN (SELECT wh FROM t)", 3),
        ("SELECT count(*) FROM days", 3),
        ("SELECT count(*) FROM days WHERE day > '2200-01-01'", 0),
    ] {
        let run = cluster.command(&["verify", sql]).args(["--url", &url]).output().unwrap();
        assert_eq!(run.status.code(), Some(code), "{sql}: {run:?}");
    }
}

#[tokio::test]
async fn a_table_whose_name_a_url_would_fold_away_is_verified() {
    let cluster = Cluster::start(1);
    for name in [".", "..", "-"] {
        cluster.ask(&format!("CREATE TABLE \"{name}\" AS SELECT '{name}' AS n")).await;
        let sql = format!("SELECT n FROM \"{name}\"");
        let output = Command::new(BINARY)
            .args(["verify", "--url", cluster.client(0).url(), &sql])
            .output()
            .unwrap();
        assert!(output.status.success(), "{name}: {}", text(&output.stderr));
    }
}
