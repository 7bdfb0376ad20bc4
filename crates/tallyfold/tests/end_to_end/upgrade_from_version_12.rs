//! The folders and the backup that f9352a16 wrote open whole, and what its bugs have left in the folders is healed.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::{
    harness::{Cluster, eventually, is_listening, raw, text},
    upgrade::{GOLDEN, SETTINGS, assert_same_replies, exchanges, stopped_on_all},
};

const NAME: &str = "golden-v12";

/// A query, the snapshot that it looks back to if any, and its right rows.
type Healed = (String, Option<u64>, Value);

fn healed() -> Vec<Healed> {
    serde_json::from_slice(&fs::read(format!("{GOLDEN}/{NAME}/healed.json")).unwrap()).unwrap()
}

fn reopened() -> Cluster {
    let folders = [0, 1, 2, 3, 4, 5].map(|node| format!("{NAME}/n{node}"));
    let settings = [SETTINGS[0], SETTINGS[1], "has_moved=true"];
    let cluster = stopped_on_all(&folders.each_ref().map(String::as_str), &settings);
    cluster.local.up().unwrap();
    cluster
}

fn call(cluster: &Cluster, node: usize, request_line: &str, body: &str) -> (u16, Value) {
    let headers = format!("host: 127.0.0.1\r\ncontent-length: {}", body.len());
    let request = format!("{request_line} HTTP/1.1\r\n{headers}\r\n\r\n{body}");
    raw(cluster.node(node).http, &request, false)
}

/// Each gateway asks the replica in its own site first. A query may have to wait, but its first answer must be right.
fn assert_right_at_every_gateway(cluster: &Cluster) {
    for (sql, as_of, rows) in healed() {
        for gateway in 0..3 {
            let query = json!({"sql": sql, "as_of": as_of, "cache": false}).to_string();
            eventually(&format!("n{gateway} answers {sql}"), || {
                let (status, reply) = call(cluster, gateway, "POST /v1/query", &query);
                assert!(status >= 500 || reply["rows"] == rows, "n{gateway}, {sql}: {reply}");
                status == 200
            });
        }
    }
}

fn await_health(cluster: &Cluster) {
    eventually("it is healthy", || call(cluster, 0, "GET /v1/cluster", "").1["healthy"] == true);
}

#[test]
fn the_folders_open_whole_and_answer_rightly_before_the_upgrade_is_final() {
    let cluster = reopened();
    assert_right_at_every_gateway(&cluster);
    assert_same_replies(&cluster, NAME);

    let view = json!({"sql": "CREATE VIEW zoned AS SELECT in_time_zone('Asia/Tokyo', true) AS b"});
    let (_, reply) = call(&cluster, 0, "POST /v1/query", &view.to_string());
    assert!(reply.to_string().contains("cluster finalize"), "{reply}");
}

/// The last three nodes hold the partition in which n5 has skipped batches.
#[test]
fn each_replica_answers_rightly_by_itself_once_the_upgrade_is_final() {
    let cluster = reopened();
    eventually("it is final", || cluster.run(&["cluster", "finalize"], b"").status.success());
    for others in [[3, 4], [4, 5], [5, 3]] {
        await_health(&cluster);
        let others = others.map(|at| cluster.node(at));
        for node in &others {
            node.signal(Signal::SIGKILL).unwrap();
            eventually("it has stopped", || !is_listening(node.http));
        }
        assert_right_at_every_gateway(&cluster);
        others.iter().for_each(|node| cluster.local.start_node(&node.id).unwrap());
    }
    await_health(&cluster);
    assert_same_replies(&cluster, NAME);
}

#[tokio::test]
async fn the_backup_is_restored_whole() {
    let cluster = Cluster::start(1);
    let restore = cluster.run(&["restore", "--from", &format!("{GOLDEN}/{NAME}/backup")], b"");
    assert!(restore.status.success(), "{}", text(&restore.stderr));
    for (method, _, body, _, reply) in exchanges(NAME, "replies") {
        // Snapshots are numbered anew, so looks back and listings differ.
        if method == "POST" && !body.contains("as_of") {
            let [asked, reply] = [body, reply].map(|it| it.parse::<Value>().unwrap());
            assert_eq!(
                cluster.rows(asked["sql"].as_str().unwrap()).await,
                reply["rows"],
                "{asked}"
            );
        }
    }
    for (sql, _, rows) in healed().into_iter().filter(|it| !it.0.contains("totals")) {
        assert_eq!(cluster.rows(&sql).await, rows, "{sql}");
    }
}
