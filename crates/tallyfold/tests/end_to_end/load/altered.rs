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
async fn a_copy_of_rewritten_rows_is_not_taken_for_a_new_file() {
    let cluster = Cluster::start(1);
    let file = b"n,ts\n0,2026-01-05 10:00\n1,2026-01-05 10:00\n";
    for change in
        ["UPDATE t SET ts = ts - interval '1 hour'", "ALTER TABLE t ADD s TEXT DEFAULT 'x'"]
    {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        load(&cluster, "a", file, &[]).unwrap();
        cluster.ask(change).await;
        says(load(&cluster, "a.1", file, &["--zone=Europe/Berlin"]).unwrap_err(), "begins like");
        holds_once_each(&cluster, 2).await;
    }
}

#[tokio::test]
async fn a_file_with_decimal_commas_is_known_after_its_column_is_renamed() {
    let cluster = Cluster::start(1);
    let file = b"n;kwh\n0;0,25\n1;1,5\n";
    load(&cluster, "a", file, &[]).unwrap();
    cluster.ask("ALTER TABLE t RENAME kwh TO energy").await;
    says(load(&cluster, "a", file, &[]).unwrap(), "2 were there already");
}

#[tokio::test]
async fn expired_rows_stay_away_when_new_columns_move_the_cuts() {
    let cluster = Cluster::start(1);
    let old = format!("day\n{}", "2020-01-01\n".repeat(BATCH as usize));
    load(&cluster, "a", old.as_bytes(), &["--time-column=day"]).unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '30 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    crate::harness::eventually("the rows expired", || {
        cluster.run(&count, b"").stdout == b"count\n0\n"
    });
    let added = Vec::from_iter((0..16).map(|n| format!("ADD c{n} INT")));
    cluster.ask(&format!("ALTER TABLE t {}", added.join(", "))).await;
    load(&cluster, "a", format!("{old}9999-01-01\n").as_bytes(), &[]).unwrap();
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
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
async fn nothing_is_saved_beyond_a_row_that_a_view_refuses() {
    let cluster = Cluster::start(1);
    let columns = "n BIGINT, s TEXT, ts TIMESTAMP DEFAULT '2026-01-01'";
    cluster
        .ask(&format!(
            "CREATE TABLE t ({columns}) WITH (time_column = 'ts', retention = '100 years')"
        ))
        .await;
    let days = "SELECT date_trunc('day', ts) AS day, sum(1 / (n + 7)) FROM t GROUP BY 1";
    cluster
        .ask(&format!("CREATE MATERIALIZED VIEW days WITH (retention = '150 years') AS {days}"))
        .await;
    let good = csv(0..2 * BATCH + 9);
    let bad = good.replace("\n70001,", "\n-7,x\n70001,");
    let line = 1 + bad.lines().position(|line| line == "-7,x").unwrap();
    says(load(&cluster, "a", bad.as_bytes(), &[]).unwrap_err(), &format!("a: line {line}: "));
    holds_once_each(&cluster, 70_001).await;
    load(&cluster, "a", good.as_bytes(), &[]).unwrap();
    holds_once_each(&cluster, 2 * BATCH + 9).await;
}

#[tokio::test]
async fn a_batch_that_is_too_large_for_the_cluster_is_halved() {
    let cluster = Cluster::with_settings(1, &["max_batch_bytes=100000"]);
    says(load(&cluster, "a", csv(0..30_000).as_bytes(), &[]).unwrap(), "30,000 rows added");
    says(load(&cluster, "a", csv(0..BATCH + 1).as_bytes(), &[]).unwrap(), "30,000 were there");
    holds_once_each(&cluster, BATCH + 1).await;
}

#[tokio::test]
async fn half_a_line_that_was_written_anew_yields_only_to_its_own_key_and_never_stops_its_file() {
    let cluster = Cluster::start(1);
    let (update, rewrite) = ("UPDATE t SET ok = true", "ALTER TABLE t ADD tariff INT DEFAULT 1");
    let (keyed, other) = ("PRIMARY KEY", "UPDATE t SET ok = true WHERE n = 11");
    for (at, (key, statement, n)) in
        [(keyed, update, 2), (keyed, rewrite, 22), (keyed, other, 22), ("", update, 2)]
            .into_iter()
            .enumerate()
    {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        let rest = "ok BOOLEAN, ts TIMESTAMP DEFAULT '2026-01-01', s TEXT DEFAULT 'it''s', x FLOAT8 DEFAULT 0.1";
        cluster.ask(&format!("CREATE TABLE t (wh INT, n INT {key}, {rest})")).await;
        load(&cluster, "a", b"wh,n\n5,11\n5,2", &[]).unwrap();
        cluster.ask(statement).await;
        if key.is_empty() {
            assert!(cluster.run(&["backup", "--to", "backup"], b"").status.success());
            cluster.ask("DROP TABLE t").await;
            assert!(cluster.run(&["restore", "--from", "backup"], b"").status.success());
        }
        let grown = b"wh,n\n5,11\n5,22\n5,33\n";
        assert_eq!(load(&cluster, "a", grown, &[]).is_ok(), n == 22, "{at}");
        load(&cluster, "a", grown, &[]).unwrap();
        let found = cluster.rows("SELECT count(*), sum(n)::int FROM t").await;
        assert_eq!(found, json!([[3, 44 + n]]), "{at}");
    }

    for key in [keyed, ""] {
        cluster.ask("DROP TABLE t PURGE").await;
        cluster.ask(&format!("CREATE TABLE t (n INT {key}, wh INT)")).await;
        load(&cluster, "a", b"n,wh\n1,100\n2,2", &[]).unwrap();
        cluster.ask(rewrite).await;
        for _ in 0..2 {
            load(&cluster, "a", b"n,wh\n1,100\n2,200\n3,300\n", &[]).unwrap();
            assert_eq!(
                cluster.rows("SELECT wh FROM t ORDER BY n").await,
                json!([[100], [200], [300]])
            );
        }
    }
}

#[tokio::test]
async fn an_update_of_half_a_line_stays_though_its_transaction_has_added_a_column() {
    let cluster = Cluster::start(1);
    for column in ["note TEXT", "note TEXT DEFAULT 'x'"] {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        load(&cluster, "a", b"n,wh\n1,100\n2,2", &[]).unwrap();
        crate::postgres::Client::ready(&cluster).ask(&format!(
            "BEGIN; ALTER TABLE t ADD {column}; UPDATE t SET wh = 99 WHERE n = 2; COMMIT"
        ));
        says(load(&cluster, "a", b"n,wh\n1,100\n2,200\n", &[]).unwrap_err(), "half a line");
        assert_eq!(cluster.rows("SELECT wh FROM t ORDER BY n").await, json!([[100], [99]]));
    }
}

#[tokio::test]
async fn a_copy_that_is_read_otherwise_is_not_taken_for_a_new_file() {
    let cluster = Cluster::start(1);
    let file = "n,ts\n1,2026-01-05 10:00\n2,2026-01-05 11:00\n";
    load(&cluster, "a", file.as_bytes(), &[]).unwrap();
    says(load(&cluster, "a.1", file.as_bytes(), &["--zone=Europe/Berlin"]).unwrap_err(), "--as a");
    load(&cluster, "b", file.replace("\n2,", "\n3,").as_bytes(), &[]).unwrap();
}
