//! Statements that ask for too much. How soon they end is measured by `tallyfold bench --greedy`.
#![cfg(target_os = "linux")]

use std::{
    io::{Read, Write},
    net::TcpStream,
    path::Path,
};

use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_client::{Failure, QueryRequest};
use tallyfold_workload::greedy::{MEMORY_BYTES, Rig, known, sandboxes_of};

use crate::harness::{Cluster, eventually, refusal, signal};

/// Each keeps a core for many minutes inside one call of a library: in planning, which folds constants, in finishing,
/// and in a scan.
fn endless() -> [String; 3] {
    [
        format!("SELECT regexp_count('{}', 'b(.*z)?')", "éb".repeat(250_000)),
        "SELECT count(*) FROM generate_series(1, 500000) a, generate_series(1, 500000) b WHERE a + b < 0".into(),
        "SELECT max(regexp_count(repeat(word, 5000000), 'b(.*z)?')) FROM t".into(),
    ]
}

fn small(nodes: usize) -> Cluster {
    Cluster::with_settings(nodes, &[&format!("memory_bytes={MEMORY_BYTES}")])
}

async fn with_one_word() -> Cluster {
    let cluster = small(1);
    cluster.ask("CREATE TABLE t (word TEXT)").await;
    cluster.put(0, 0, "word\néb\n").await.unwrap();
    cluster
}

/// Sends a statement that has an hour, and gives its connection and the process that is stuck in it.
fn begin(cluster: &Cluster, sql: &str) -> (TcpStream, u32) {
    let node = cluster.node(0);
    let body = json!({"sql": sql, "timeout_ms": 3_600_000}).to_string();
    let mut client = TcpStream::connect(node.http).unwrap();
    write!(client, "POST /v1/query HTTP/1.1\r\nconnection: close\r\n").unwrap();
    write!(client, "content-length: {}\r\n\r\n{body}", body.len()).unwrap();
    let mut stuck = None;
    eventually("a sandbox works on it at a low priority", || {
        stuck = sandboxes_of(node.pid).into_iter().find(|&pid| has_low_priority(pid));
        stuck.is_some()
    });
    (client, stuck.unwrap())
}

fn stat_field(pid: u32, after_name: usize) -> Option<String> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').nth(after_name)?.into())
}

fn has_low_priority(pid: u32) -> bool {
    stat_field(pid, 16).is_some_and(|niceness| niceness == "15")
}

fn has_ended(pid: u32) -> bool {
    stat_field(pid, 0).is_none_or(|state| state == "Z")
}

#[tokio::test(flavor = "multi_thread")]
async fn twelve_of_a_greedy_statement_harm_no_node() {
    let cluster = small(3);
    let rig = Rig::load(cluster.local.nodes().unwrap()).await.unwrap();
    for (name, sql) in known::first_five() {
        assert_eq!(rig.trial(&sql).await.unwrap().lasting_harms(), [""; 0], "{name}");
    }
    for (name, sql) in known::too_large() {
        let query = QueryRequest { timeout_ms: Some(600_000), ..QueryRequest::new(sql) };
        assert_eq!(refusal(cluster.client(0).ask(&query).await).code, "too_large", "{name}");
    }
    let long = "SELECT length(repeat(word, 10000000)) FROM (SELECT min(word) word FROM t) least";
    assert_eq!(cluster.rows(long).await, json!([[20_000_000]]));
}

#[tokio::test]
async fn work_that_cannot_be_interrupted_ends_with_its_connection() {
    let cluster = with_one_word().await;
    for sql in &endless() {
        let (client, sandbox) = begin(&cluster, sql);
        assert_eq!(cluster.rows("SELECT count(*) FROM t WHERE word ~ 'b$'").await, json!([[1]]));
        drop(client);
        eventually("its process is killed", || has_ended(sandbox));
        let impatient = QueryRequest { timeout_ms: Some(300), ..QueryRequest::new(sql) };
        assert_eq!(refusal(cluster.client(0).ask(&impatient).await).code, "timeout");
    }
}

#[tokio::test]
async fn a_sandbox_that_dies_costs_only_its_query_and_none_outlives_its_node() {
    let cluster = with_one_word().await;
    let node = cluster.node(0);
    let (client, sandbox) = begin(&cluster, &endless()[1]);
    signal(sandbox, Signal::SIGKILL);
    assert!(std::io::read_to_string(client).unwrap().starts_with("HTTP/1.1 503"));
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));

    sandboxes_of(node.pid).into_iter().for_each(|idle| signal(idle, Signal::SIGKILL));
    eventually("they have been reaped", || sandboxes_of(node.pid).is_empty());
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));

    let (_client, sandbox) = begin(&cluster, &endless()[0]);
    signal(node.pid, Signal::SIGKILL);
    eventually("the orphan ends", || has_ended(sandbox));
}

#[tokio::test]
async fn a_sort_spills_and_its_files_go_with_its_process() {
    let cluster = small(1);
    let sorted = "SELECT lpad(n::text, 1000) FROM generate_series(1, 150000) n ORDER BY 1 DESC";
    let sql = format!("SELECT count(*) FROM ({sorted}) sorted");
    let query = QueryRequest { timeout_ms: Some(600_000), ..QueryRequest::new(sql) };
    // The first may miss the sandbox that the node keeps, if that is still warming up.
    for _ in 0..2 {
        assert_eq!(json!(cluster.client(0).ask(&query).await.unwrap().rows), json!([[150_000]]));
    }
    let is_empty = |folder: &Path| folder.read_dir().unwrap().next().is_none();
    eventually("nothing is left", || is_empty(&cluster.node(0).data_dir.join("sorts")));
}

#[tokio::test]
async fn no_statement_overflows_a_stack_that_matters() {
    let cluster = with_one_word().await;
    let statements = [
        format!("SELECT max(length(word){}) FROM t", " * 1".repeat(100_000)),
        format!("SELECT max(word{}) FROM t", "::text".repeat(100_000)),
        format!("SELECT count(*) FROM t WHERE {}true", "word = '' OR ".repeat(50_000)),
        format!("SELECT {}1{}", "(SELECT ".repeat(100_000), ")".repeat(100_000)),
        format!("SELECT 1{}", " UNION SELECT 1".repeat(60_000)),
        // Every worker would plan this view for itself.
        "CREATE MATERIALIZED VIEW v AS SELECT word, sum(length(repeat('x', 50000000))) FROM t GROUP BY 1".into(),
    ];
    for sql in statements {
        let query = QueryRequest { timeout_ms: Some(600_000), ..QueryRequest::new(&sql) };
        assert_eq!(refusal(cluster.client(0).ask(&query).await).code, "too_large", "{sql:.80}");
    }
}

#[tokio::test]
async fn what_only_might_be_large_is_answered() {
    let cluster = small(1);
    let long = "repeat(repeat('x', 1000), 1000)";
    let few = "generate_series(1, 1000) n";
    let many = "generate_series(1, 100000) n";
    let cases = [
        // Each might give 100 MB, as far as the lengths of its arguments tell.
        (format!("SELECT sum(length(replace(lpad(n::text, 100), 'x', repeat('y', 1000)))) FROM {few}"), 100000),
        (format!("SELECT max(strpos(repeat('0', 1000), n::text)) FROM {many}"), 0),
        ("SELECT count(*) FROM generate_series(1, 99) n WHERE 'A17' !~* ('a' || n)".into(), 97),
        (format!("SELECT length(x) + y FROM (SELECT {long} x) a, (SELECT 1 y) b"), 1000001),
        // These would not fit if all their rows were kept.
        (format!("SELECT sum(d) FROM (SELECT n - lag(n) OVER () d FROM {many}) a"), 99999),
        ("SELECT sum(cardinality(d)) FROM (SELECT array_agg(n) OVER (PARTITION BY n / 2) d FROM generate_series(0, 9999) n) a".into(), 20000),
    ];
    for (sql, wanted) in cases {
        let query = QueryRequest { timeout_ms: Some(600_000), ..QueryRequest::new(&sql) };
        let rows = cluster.client(0).ask(&query).await.unwrap().rows;
        assert_eq!(json!(rows).to_string().replace('"', ""), format!("[[{wanted}]]"), "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_known_statement_ends_and_leaves_the_space_free() {
    let cluster = small(1);
    Rig::load(cluster.local.nodes().unwrap()).await.unwrap();
    for (name, sql) in known::all() {
        assert_ends_well(&cluster, &sql, name).await;
        assert_eq!(cluster.rows("SELECT length(repeat('x', 2000000))").await, json!([[2_000_000]]));
    }
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[200_000]]));
}

/// The middle depths matter most: they pass the sandbox, and so reach the node's own threads.
#[tokio::test]
async fn no_depth_of_nesting_harms_a_node() {
    let cluster = small(1);
    cluster.ask("CREATE TABLE t (k INT)").await;
    cluster.put(0, 0, "k\n1\n").await.unwrap();
    let shapes = [
        ("(", ")"),
        ("", " * 1"),
        ("", "::int"),
        ("coalesce(", ", 1)"),
        ("nullif(", ", 1)"),
        ("abs(CASE WHEN k > 0 THEN ", " END)"),
        ("(", " BETWEEN 0 AND 1)::int"),
    ];
    for times in [4, 8, 13, 20, 45, 95, 190, 3000] {
        let values =
            shapes.map(|(open, close)| format!("{}k{}", open.repeat(times), close.repeat(times)));
        let mut statements =
            Vec::from_iter(values.iter().map(|it| format!("SELECT max({it}) FROM t")));
        statements.extend([
            format!("SELECT {} FROM t GROUP BY k", values[1]),
            format!("SELECT count(*) FROM t WHERE {}k = 0", "k = 1 OR ".repeat(times)),
            format!("SELECT count(*) FROM t WHERE {}k = 0", "k / k = 1 OR ".repeat(times)),
            format!(
                "SELECT max(k) FROM {}t{}",
                "(SELECT k % k AS k FROM ".repeat(times),
                ") s".repeat(times)
            ),
            format!("SELECT 1{}", " UNION ALL SELECT 1".repeat(times)),
            format!("SELECT 1 FROM (SELECT 1) s{}", " CROSS JOIN (SELECT 1)".repeat(times)),
        ]);
        for sql in statements {
            assert_ends_well(&cluster, &sql, &format!("{times} deep: {sql:.80}")).await;
        }
    }
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
}

/// The statement must be answered, or refused for a reason that is not a bug.
async fn assert_ends_well(cluster: &Cluster, sql: &str, name: &str) {
    let query = QueryRequest { timeout_ms: Some(1000), ..QueryRequest::new(sql) };
    if let Err(Failure::Refused(refusal)) = cluster.client(0).ask_unparsed(&query).await {
        assert_ne!(refusal.code, "internal", "{name}");
    }
    assert!(!has_ended(cluster.node(0).pid), "{name}");
}

#[test]
fn a_row_that_expands_as_json_is_written_only_as_fast_as_it_is_read() {
    let cluster = small(1);
    let node = cluster.node(0);
    let peak_kib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
        let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        peak.parse::<usize>().unwrap()
    };
    let body = json!({"sql": "SELECT repeat(chr(1), 20000000)", "timeout_ms": 600_000}).to_string();
    let before_kib = peak_kib();
    let mut client = TcpStream::connect(node.http).unwrap();
    write!(client, "POST /v1/query HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len())
        .unwrap();
    let mut status = [0; 12];
    client.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    assert!(peak_kib() < before_kib + (120_000_000 >> 10), "all of its JSON was in memory");
}
