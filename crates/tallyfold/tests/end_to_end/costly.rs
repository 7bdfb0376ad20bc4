//! Scans and views that are costly because of the rows or the columns that their table has.
#![cfg(target_os = "linux")]

use std::{
    io::Write,
    net::TcpStream,
    time::{Duration, Instant},
};

use futures::future::join_all;
use serde_json::{Value, json};
use tallyfold_client::{Answer, Failure, QueryRequest};
use tallyfold_workload::greedy::MEMORY_BYTES;

use crate::harness::{Cluster, refusal};

fn small(setting: &str) -> Cluster {
    Cluster::with_settings(1, &[&format!("memory_bytes={MEMORY_BYTES}"), "cores=2", setting])
}

async fn patiently(cluster: &Cluster, sql: &str) -> Result<Answer, Failure> {
    cluster
        .client(0)
        .ask(&QueryRequest { timeout_ms: Some(600_000), ..QueryRequest::new(sql) })
        .await
}

pub fn peak_mib(cluster: &Cluster) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.node(0).pid)).unwrap();
    let kib = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<usize>().unwrap() >> 10
}

/// The kernel counts pages only roughly, so a peak that has not grown may seem to have fallen.
fn growth_mib(cluster: &Cluster, before_mib: usize) -> usize {
    peak_mib(cluster).saturating_sub(before_mib)
}

#[tokio::test]
async fn pages_that_batches_have_freed_do_not_pile_up() {
    let settings = ["memory_bytes=268435456", "max_batch_bytes=67108864", "cores=2"];
    let cluster = Cluster::with_settings(1, &settings);
    let columns = String::from_iter((1..1600).map(|n| format!(", c{n} DECIMAL(38,2)")));
    cluster.ask(&format!("CREATE TABLE t (k INT{columns})")).await;
    let before_mib = peak_mib(&cluster);
    // Each is 4 KB, and 50 MB with its NULLs.
    for seq in 0..20 {
        cluster.put(0, seq, &format!("k\n{}", "1\n".repeat(2000))).await.unwrap();
    }
    let grown_mib = growth_mib(&cluster, before_mib);
    assert!(grown_mib < 320, "it has grown by {grown_mib} MiB");
}

#[tokio::test]
async fn long_defaults_are_filled_in_a_slice_at_a_time() {
    let cluster = small("erase_within_ms=86400000");
    let before_mib = peak_mib(&cluster);
    for (table, default) in [("fixed", ""), ("timed", " || now()")] {
        let text = "x".repeat(60_000);
        cluster
            .ask(&format!(
                "CREATE TABLE {table} (id INT, s TEXT DEFAULT '{text}'{default}, CHECK (id < 200))"
            ))
            .await;
        let insert = format!("INSERT INTO {table} (id) SELECT n FROM generate_series(1, 8000) n");
        assert_eq!(refusal(patiently(&cluster, &insert).await).code, "bad_row");
    }
    let grown_mib = growth_mib(&cluster, before_mib);
    assert!(grown_mib < 250, "it has grown by {grown_mib} MiB");
}

#[tokio::test]
async fn a_large_catalog_is_listed_a_slice_at_a_time() {
    let cluster = small("erase_within_ms=86400000");
    let columns = String::from_iter((1..1600).map(|n| format!(", c{n} INT")));
    for table in 0..60 {
        patiently(&cluster, &format!("CREATE TABLE t{table} (k INT{columns})")).await.unwrap();
    }
    let before_mib = peak_mib(&cluster);
    let mut socket = TcpStream::connect(cluster.node(0).http).unwrap();
    socket.write_all(b"GET /v1/tables HTTP/1.0\r\n\r\n").unwrap();
    let response = std::io::read_to_string(socket).unwrap();
    let listed: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(listed["tables"].as_array().unwrap().len(), 60);
    let grown_mib = growth_mib(&cluster, before_mib);
    assert!(grown_mib < 40, "4.5 MB of JSON took {grown_mib} MiB");
}

#[tokio::test]
async fn scans_of_one_large_batch_take_turns() {
    let cluster = small("erase_within_ms=86400000");
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    let rows = String::from_iter((0..200_000).map(|n| format!("{n:0150}\n")));
    cluster.put(0, 0, &format!("s\n{rows}")).await.unwrap();
    let before_mib = peak_mib(&cluster);
    let queries =
        Vec::from_iter((0..40).map(|n| format!("SELECT count(*) FROM t WHERE s LIKE '%{n:07}'")));
    for answer in join_all(queries.iter().map(|sql| patiently(&cluster, sql))).await {
        assert_eq!(answer.unwrap().rows, [[1]]);
    }
    let grown_mib = growth_mib(&cluster, before_mib);
    assert!(grown_mib < 600, "40 scans of 30 MB took {grown_mib} MiB");
}

#[tokio::test]
async fn the_texts_of_many_keys_are_added_up_before_they_are_kept() {
    let cluster = small("erase_within_ms=86400000");
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    let [one, other] = ["a", "b"].map(|letter| letter.repeat(4_000_000));
    cluster.put(0, 0, &format!("s\n{one}\n{other}\n")).await.unwrap();
    let keys = |count| Vec::from_iter((1..=count).map(|n| format!("substr(s, {n})"))).join(", ");
    let before_mib = peak_mib(&cluster);
    for keys in [keys(100), format!("CUBE ({})", keys(5))] {
        let outcome = patiently(&cluster, &format!("SELECT count(*) FROM t GROUP BY {keys}")).await;
        assert_eq!(refusal(outcome).code, "too_large");
    }
    let grown_mib = growth_mib(&cluster, before_mib);
    assert!(grown_mib < 600, "it took {grown_mib} MiB");
    let few = format!("SELECT count(*) FROM t GROUP BY {}", keys(2));
    assert_eq!(patiently(&cluster, &few).await.unwrap().rows, [[1], [1]]);
}

#[tokio::test]
async fn long_keys_leave_memory_when_they_spill() {
    let cluster = Cluster::with_settings(1, &["memory_bytes=268435456", "cores=2"]);
    cluster.ask("CREATE TABLE t (s TEXT)").await;
    let rows = String::from_iter((0..600).map(|n| format!("{n:03}{}\n", "x".repeat(10_000))));
    cluster.put(0, 0, &format!("s\n{rows}")).await.unwrap();
    let keys = Vec::from_iter((1..=100).map(|n| format!("substr(s, {n})"))).join(", ");
    let before_mib = peak_mib(&cluster);
    let answer =
        patiently(&cluster, &format!("SELECT count(*) FROM t GROUP BY {keys} LIMIT 1")).await;
    assert_eq!(answer.unwrap().rows, [[1]]);
    let grown_mib = growth_mib(&cluster, before_mib);
    assert!(grown_mib < 600, "600 MB of keys took {grown_mib} MiB");
}

#[tokio::test]
async fn a_slow_view_holds_up_no_erasure() {
    let cluster = small("erase_within_ms=3000");
    cluster.ask("CREATE TABLE t (body TEXT, junk TEXT)").await;
    create_view(&cluster, "SELECT max(length(ltrim(body, junk))) FROM t").await;
    let [body, junk] = ["ä", "ö"].map(|letter| letter.repeat(3_000_000));
    cluster.put(0, 0, &format!("body,junk\n{body},{junk}ä\n")).await.unwrap();
    cluster.ask("CREATE TABLE people (id INT)").await;
    cluster.ask("INSERT INTO people VALUES (1), (2)").await;
    cluster.ask("DELETE FROM people WHERE id = 1").await;
    let deadline = Instant::now() + Duration::from_secs(120);
    while cluster.rows("SELECT done FROM system.erasures").await != json!([[true]]) {
        assert!(Instant::now() < deadline, "the erasure does not end");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn columns_are_refused_that_would_make_a_view_costly_to_plan() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (x INT)").await;
    let steps = (0..4).map(|n| format!(", a{} AS (SELECT * FROM a{n})", n + 1));
    let steps = String::from_iter(steps);
    create_view(&cluster, &format!("WITH a0 AS (SELECT * FROM t){steps} SELECT sum(x) FROM a4"))
        .await;
    let add = |count| {
        let columns = Vec::from_iter((0..count).map(|n| format!("ADD COLUMN c{count}_{n} INT")));
        format!("ALTER TABLE t {}", columns.join(", "))
    };
    patiently(&cluster, &add(2)).await.unwrap();
    assert_eq!(refusal(patiently(&cluster, &add(1500)).await).code, "too_large");
}

/// A process's first statement of a kind takes longer to plan than a view may.
async fn create_view(cluster: &Cluster, select: &str) {
    cluster.ask(select).await;
    cluster.ask(&format!("CREATE MATERIALIZED VIEW v AS {select}")).await;
}
