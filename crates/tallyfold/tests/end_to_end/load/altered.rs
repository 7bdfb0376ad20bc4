//! Loads into a table that has not kept a file's rows as they were sent, or would now read them otherwise.

use serde_json::json;

use super::{BATCH, csv, holds_once_each, load, says};
use crate::{harness::Cluster, relay::relay};

#[tokio::test]
async fn a_file_and_its_copy_are_known_after_any_alteration() {
    let cluster = Cluster::start(1);
    let files = [
        ("n,wh\n0,10\n1,2", "0\n2,30\n"),
        (
            "{\"n\": 0, \"wh\": 10}\n{\"n\": 1, \"wh\": 20, \"tariff\": \"own\"}\n",
            "{\"n\": 2, \"wh\": 30}\n",
        ),
    ];
    let alterations = [
        "DROP COLUMN note",
        "ALTER wh TYPE BIGINT",
        "ADD COLUMN volts INT DEFAULT 230",
        "ALTER note SET DEFAULT 'none'",
        "ALTER tariff SET DEFAULT 'night'",
        "ALTER tariff DROP DEFAULT",
    ];
    for (alteration, (first, more)) in
        alterations.iter().flat_map(|it| files.map(|file| (it, file)))
    {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        cluster.ask("CREATE TABLE t (n INT, note TEXT, wh INT, tariff TEXT DEFAULT 'day')").await;
        // Those two write every row anew, which takes half a line out of its batch.
        let rewrites = alteration.contains("TYPE") || alteration.contains("ADD");
        let grown = format!("{first}{more}");
        let first =
            if rewrites && !first.ends_with('\n') { &grown[..first.len() + 2] } else { first };
        load(&cluster, "a", first.as_bytes(), &[]).unwrap();
        cluster.ask(&format!("ALTER TABLE t {alteration}")).await;
        says(load(&cluster, "a.1", first.as_bytes(), &[]).expect_err(alteration), "--as a");
        load(&cluster, "a", grown.as_bytes(), &[]).expect(alteration);
        let rows = cluster.rows("SELECT n, wh FROM t ORDER BY 1").await;
        assert_eq!(rows, json!([[0, 10], [1, 20], [2, 30]]), "{alteration}");
    }
}

#[tokio::test]
async fn rows_that_a_keyed_table_has_left_out_are_counted_and_still_belong_to_their_file() {
    let cluster = Cluster::start(1);
    let options = "WITH (time_column = 'day', retention = '35 days')";
    cluster.ask(&format!("CREATE TABLE t (day DATE PRIMARY KEY, wh INT) {options}")).await;
    cluster.await_retention("t", "day\n2000-01-01\n").await;
    let export = "day,wh\n2001-01-01,1\n2001-01-02,1\n9000-01-01,10\n";
    says(load(&cluster, "a", export.as_bytes(), &[]).unwrap(), "1 row added to t, 2 were too old");
    load(&cluster, "correction", b"day,wh\n9000-01-01,99\n", &[]).unwrap();
    says(load(&cluster, "a.1", export.as_bytes(), &[]).unwrap_err(), "--as a");
    load(&cluster, "a", format!("{export}9000-01-02,20\n").as_bytes(), &[]).unwrap();
    let kept = cluster.rows("SELECT wh FROM t WHERE day > '2000-01-01' ORDER BY day").await;
    assert_eq!(kept, json!([[99], [20]]));

    cluster.ask("ALTER TABLE t SET (retention = '36500 days')").await;
    let again = load(&cluster, "a", format!("{export}9000-01-02,20\n").as_bytes(), &[]);
    says(again.unwrap(), "2 were too old");
}

#[tokio::test]
async fn half_a_line_that_a_statement_has_taken_is_not_replaced() {
    let cluster = Cluster::start(1);
    let (update, delete) = ("UPDATE t SET wh = -wh", "DELETE FROM t WHERE n = 2");
    // A statement comes at the start, or just after the load has found the half in its batch.
    let (start, fetch) = ("GET /v1/tables?", "GET /v1/tables/t/batches/");
    for (statement, after, left) in
        [(update, start, 1), (delete, start, 0), (update, fetch, 1), (delete, fetch, 0)]
    {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        load(&cluster, "a", b"n,wh\n1,100\n2,25", &[]).unwrap();
        let mut rival = Some(cluster.command(&["sql", "-c", statement]));
        let url = relay(cluster.node(0).http, move |request| {
            let rival = rival.take_if(|_| request.starts_with(after));
            rival.is_none_or(|mut rival| rival.output().unwrap().status.success())
        });
        let grown = b"n,wh\n1,100\n2,250\n3,300\n";
        says(
            load(&cluster, "a", grown, &["--url", &url]).unwrap_err(),
            "line 3 was saved as half a line",
        );
        load(&cluster, "a", grown, &[]).unwrap();
        let counts = cluster.rows("SELECT count(*) FILTER (WHERE n = 2), max(n) FROM t").await;
        assert_eq!(counts, json!([[left, 3]]));
    }
}

#[tokio::test]
async fn nothing_is_saved_beyond_a_row_that_breaks_a_check() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT CHECK (n >= 0), s TEXT)").await;
    let good = csv(0..3 * BATCH);
    let bad = good.replace("\n70001,", "\n-7,x\n70001,");
    let line = 1 + bad.lines().position(|line| line == "-7,x").unwrap();
    says(load(&cluster, "a", bad.as_bytes(), &[]).unwrap_err(), &format!("a: line {line} "));
    holds_once_each(&cluster, BATCH).await;
    load(&cluster, "a", good.as_bytes(), &[]).unwrap();
    holds_once_each(&cluster, 3 * BATCH).await;
}

#[tokio::test]
async fn a_batch_that_is_too_large_for_the_cluster_is_halved() {
    let cluster = Cluster::with_settings(1, &["max_batch_bytes=100000"]);
    says(load(&cluster, "a", csv(0..30_000).as_bytes(), &[]).unwrap(), "30,000 rows added");
    says(load(&cluster, "a", csv(0..BATCH + 1).as_bytes(), &[]).unwrap(), "30,000 were there");
    holds_once_each(&cluster, BATCH + 1).await;
}
