//! What clients see when they, or nodes, go away in the middle.

use std::{
    fs,
    io::Write,
    net::TcpStream,
    process::{Child, Stdio},
};

use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_client::{OnUnreachable, QueryRequest};

use crate::{
    harness::{Cluster, eventually, is_listening, raw, refusal, signal},
    removals::wait_for_erasure,
};

fn query(timeout_ms: u64) -> String {
    let body = json!({"sql": "SELECT 1", "timeout_ms": timeout_ms}).to_string();
    format!("POST /v1/query HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn clients_that_hang_up_free_their_places() {
    let cluster = Cluster::start(3);
    // Without a majority, every query waits.
    [1, 2].into_iter().for_each(|node| signal(cluster.node(node).pid, Signal::SIGKILL));
    let gateway = cluster.node(0).http;
    let status = || raw(gateway, &query(50), false).0;
    eventually("queries wait", || status() == 503);

    let mut waiting = Vec::new();
    eventually("the gateway is full", || {
        for _ in 0..50 {
            waiting.push(TcpStream::connect(gateway).unwrap());
            waiting.last().unwrap().write_all(query(3_600_000).as_bytes()).unwrap();
        }
        status() == 429
    });
    drop(waiting);
    eventually("it has room again", || status() == 503);
}

#[tokio::test]
async fn a_node_that_is_told_to_stop_finishes_the_batch_in_hand() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let node = cluster.node(1);
    let mut upload = TcpStream::connect(node.http).unwrap();
    let put = "PUT /v1/tables/t/batches/p/0 HTTP/1.1\r\ncontent-type: text/csv\r\n";
    write!(upload, "{put}expect: 100-continue\r\ncontent-length: 4\r\n\r\n").unwrap();
    upload.peek(&mut [0]).unwrap();

    signal(node.pid, Signal::SIGTERM);
    eventually("it takes no new clients", || !is_listening(node.http));
    upload.write_all(b"n\n7\n").unwrap();
    assert!(std::io::read_to_string(upload).unwrap().contains("200 OK"));
    assert_eq!(cluster.rows("SELECT sum(n) FROM t").await, json!([[7]]));
}

#[tokio::test]
async fn a_partial_answer_says_what_it_lacks() {
    let cluster = Cluster::start(12);
    let options = "time_column = 'ts', cluster_by = 'zone', placement = 'scattered'";
    cluster.ask(&format!("CREATE TABLE t (zone INT, ts TIMESTAMP) WITH ({options})")).await;
    let time = "2026-01-01T00:00:00Z";
    for seq in 0..80 {
        cluster.put(0, seq, &format!("zone,ts\n7,{time}\n7,{time}\n")).await.unwrap();
    }
    let partitions = cluster.client(0).status().await.unwrap().partitions;
    let spares_n0 = |replicas: &[String]| replicas.iter().all(|id| id != "n0");
    let lost = partitions.iter().rfind(|it| it.rows > 0 && spares_n0(&it.replicas)).unwrap();
    let nodes = cluster.local.nodes().unwrap();
    for node in nodes.iter().filter(|node| lost.replicas.contains(&node.id)) {
        signal(node.pid, Signal::SIGKILL);
        eventually("it is dead", || !is_listening(node.peer));
    }

    let ask = async |choice| {
        let count = QueryRequest::new("SELECT count(*) FROM t");
        cluster.client(0).ask(&QueryRequest { on_unreachable: Some(choice), ..count }).await
    };
    assert_eq!(refusal(ask(OnUnreachable::Refuse).await).status, 503);
    let partial = ask(OnUnreachable::Partial).await.unwrap();
    assert_eq!((partial.complete, json!(partial.rows)), (false, json!([[160 - lost.rows]])));
    let gap = json!({
        "table": "t", "partition": lost.id, "after": 0, "batches": lost.rows / 2, "rows": lost.rows,
        "cluster_by": [7], "times": {"first": time, "last": time},
    });
    assert_eq!(json!(partial.missing), json!([gap]));

    for format in ["table", "csv", "json"] {
        let args = ["sql", "--on-unreachable=partial", "--format", format];
        let run = cluster.run(&args, b"SELECT count(*) FROM t");
        let warning = format!("PARTIAL ANSWER: it lacks {} rows", lost.rows);
        assert!(String::from_utf8_lossy(&run.stderr).contains(&warning), "{run:?}");
        assert_eq!(run.status.code(), Some(3));
    }
}

fn start_by_hand(cluster: &Cluster) -> Child {
    let mut node = cluster.command(&["node", "--config", "n0/node.toml"]);
    node.stderr(Stdio::null()).spawn().unwrap()
}

/// Has a lone node forget all batches of a new table but the first, and accepts that. Gives its process.
async fn forget_and_accept(cluster: &Cluster) -> Child {
    let data = cluster.local.dir().join("n0/data");
    let log = || {
        let folders = fs::read_dir(data.join("ledger")).unwrap();
        let mut logs = folders.filter_map(|it| fs::read_dir(it.unwrap().path().join("log")).ok());
        logs.next().unwrap().next().unwrap().unwrap().path()
    };
    cluster.ask("CREATE TABLE t (n INT)").await;
    cluster.put(0, 0, "n\n1\n").await.unwrap();
    let older = fs::read(log()).unwrap();
    for seq in 1..4 {
        cluster.put(0, seq, "n\n10\n").await.unwrap();
    }
    assert_eq!(cluster.rows("SELECT sum(n) FROM t").await, json!([[31]]));
    cluster.printed_by("down");
    fs::write(log(), older).unwrap();

    let http = cluster.node(0).http;
    let mut stopped = start_by_hand(cluster);
    eventually("it says that it has forgotten", || {
        is_listening(http) && raw(http, &query(1000), false).1.to_string().contains("has forgotten")
    });
    // The node stops as soon as the loss is accepted, perhaps before it has replied.
    let mut accepting =
        cluster.command(&["cluster", "accept-loss", "--url", &http.to_string()]).spawn().unwrap();
    assert!(!stopped.wait().unwrap().success());

    let restarted = start_by_hand(cluster);
    eventually("it answers", || is_listening(http) && raw(http, &query(1000), false).0 == 200);
    assert!(accepting.wait().unwrap().success());
    restarted
}

#[tokio::test]
async fn a_node_whose_ledger_has_forgotten_stops_and_keeps_the_rest_once_that_is_accepted() {
    let cluster = Cluster::start(1);
    let mut restarted = forget_and_accept(&cluster).await;
    assert!(!cluster.put(0, 1, "n\n100\n").await.unwrap().duplicate);
    assert_eq!(cluster.rows("SELECT sum(n) FROM t").await, json!([[101]]));
    let named = cluster.ask("SELECT sum(n) FROM t").await.given_up;
    assert!(matches!(&named[..], [loss] if loss["table"] == "t" && loss["rows"].is_null()));
    cluster.ask("CREATE TABLE later (n INT)").await;
    assert!(cluster.ask("SELECT sum(n) FROM later").await.given_up.is_empty());
    restarted.kill().and_then(|()| restarted.wait()).unwrap();
}

#[tokio::test]
async fn an_erasure_waits_for_a_ledger_that_was_set_aside() {
    let cluster = Cluster::with_settings(1, &["erase_within_ms=300"]);
    let mut node = forget_and_accept(&cluster).await;
    assert_eq!(cluster.rows("SELECT sum(n) FROM t").await, json!([[1]]));
    let aside = cluster.local.dir().join("n0/data/set-aside");
    let mut restart_with = |left: &str| {
        node.kill().and_then(|()| node.wait()).unwrap();
        fs::remove_dir_all(&aside).unwrap();
        fs::create_dir_all(aside.join(left)).unwrap();
        node = start_by_hand(&cluster);
        let http = cluster.node(0).http;
        eventually("it answers", || is_listening(http) && raw(http, &query(1000), false).0 == 200);
    };

    // This is what a node without rows sets aside.
    restart_with("0/ledger");
    cluster.ask("CREATE TABLE later (n INT)").await;
    cluster.ask("INSERT INTO later VALUES (1)").await;
    for table in ["t", "later"] {
        cluster.ask(&format!("DELETE FROM {table} WHERE n = 1")).await;
    }
    wait_for_erasure(&cluster, json!([[true, []], [false, ["n0"]]])).await;
    restart_with("");
    wait_for_erasure(&cluster, json!([[true, []], [true, []]])).await;
    node.kill().and_then(|()| node.wait()).unwrap();
}
