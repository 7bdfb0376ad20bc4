//! `tallyfold sql`, as a script sees it.

use std::{
    net::Shutdown,
    os::{fd::OwnedFd, unix::net::UnixStream},
};

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, text},
    relay::relay,
};

#[tokio::test]
async fn a_script_stops_at_its_first_mistake_and_points_at_it() {
    let cluster = Cluster::start(1);
    let script = "CREATE TABLE t (kwh INT); -- a comment;\nSELECT 'é;' AS a;\n\n\
        SELECT 1,\n\t'é', sum(kwj) FROM t; SELECT 'never'";
    let run = cluster.run(&["sql"], script.as_bytes());
    assert_eq!(run.status.code(), Some(1));
    assert!(text(&run.stdout).contains(" é;\n1 row · snapshot "), "{}", text(&run.stdout));
    assert!(!text(&run.stdout).contains("never"));
    let complaint = [
        "error: there is no column \"kwj\"; did you mean \"kwh\"? [bad_sql]",
        "  5 |  'é', sum(kwj) FROM t",
        "                ^^^",
    ];
    assert_eq!(Vec::from_iter(text(&run.stderr).lines()), complaint);
}

#[tokio::test]
async fn each_format_loses_nothing_and_a_table_cannot_drive_the_terminal() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT, s TEXT)").await;
    let csv = "n,s\n1,\n2,\"\"\n3,\"a,\"\"b\"\"\nc\"\n9007199254740993,\x1b[2J\n";
    cluster.put(0, 0, csv).await.unwrap();
    let printed =
        |format, sql| text(&cluster.run(&["sql", "--format", format, "-c", sql], b"").stdout);

    let all = "SELECT * FROM t ORDER BY n LIMIT 9";
    assert_eq!(printed("csv", all), csv);
    let answer: Value = serde_json::from_str(&printed("json", all)).unwrap();
    assert_eq!(answer["rows"][3], json!([9007199254740993u64, "\x1b[2J"]));
    assert!(printed("table", all).contains(" 9007199254740993   \\u{1b}[2J\n"));
    let estimate = printed("table", "SELECT approx_count_distinct(n) AS ns FROM t");
    assert!(estimate.ends_with("32 B of rows\nns is within 2%, at 99% confidence\n"), "{estimate}");
}

#[tokio::test]
async fn a_statement_whose_reply_is_lost_is_sent_again_only_if_it_changes_nothing() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let gateway = cluster.node(0).http;
    let urls = format!("{},{gateway}", relay(gateway, |request| !request.contains("/v1/query")));
    let run = |sql| cluster.run(&["sql", "--url", &urls, "-c", sql], b"");
    let inserted = run("INSERT INTO t VALUES (1)");
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
    assert!(!inserted.status.success() && text(&inserted.stderr).contains("may or may not"));
    assert!(run("SELECT * FROM t").status.success());
}

#[tokio::test]
async fn a_script_that_was_not_run_to_its_end_is_a_failure() {
    let cluster = Cluster::start(1);
    let into_closed_pipe = |script| {
        // A pipe's other end might live on in a process that another test is just starting.
        let (closed, _) = UnixStream::pair().unwrap();
        closed.shutdown(Shutdown::Write).unwrap();
        let closed = OwnedFd::from(closed);
        cluster.command(&["sql", "-c", script]).stdout(closed).status().unwrap().success()
    };
    assert!(into_closed_pipe("SELECT 1") && !into_closed_pipe("SELECT 1; SELECT 2"));
    let open_comment = b"/* data/*.csv */ SELECT 1; /* done */";
    assert!(!cluster.run(&["sql"], open_comment).status.success());
}

#[tokio::test]
async fn rows_without_columns_are_counted() {
    let run = Cluster::start(1).run(&["sql", "-c", "SELECT FROM generate_series(1, 2)"], b"");
    assert!(text(&run.stdout).starts_with("2 rows"), "{}", text(&run.stdout));
}

#[tokio::test]
async fn a_query_that_runs_out_of_time_is_not_sent_to_the_next_gateway() {
    let cluster = Cluster::start(1);
    let (gateway, (passed, requests)) = (cluster.node(0).http, std::sync::mpsc::channel());
    let urls = format!("{gateway},{}", relay(gateway, move |_| passed.send(()).is_ok()));
    let endless = "SELECT count(*) FROM generate_series(1, 1000000000000) g(n) WHERE n % 7 = 9";
    let run = cluster.run(&["sql", "--url", &urls, "--timeout-ms=200", "-c", endless], b"");
    assert!(text(&run.stderr).contains("[timeout]"), "{}", text(&run.stderr));
    assert!(requests.try_recv().is_err());
}
