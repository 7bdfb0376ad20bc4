//! What an operator relies on: restarts that clients do not notice, counters, logs and versions.

use std::{
    cell::Cell,
    fs,
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tallyfold_client::{Client, Failure, Format, QueryRequest};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, eventually, is_listening, signal};

const PAUSE: Duration = Duration::from_millis(20);

/// Tries each gateway in turn, for as long as the failure says that this is worth it.
async fn retrying<T>(
    gateways: &[Client],
    request: impl AsyncFn(&Client) -> Result<T, Failure>,
) -> T {
    let attempts = async {
        for gateway in gateways.iter().cycle() {
            match request(gateway).await {
                Ok(outcome) => return outcome,
                Err(Failure::Refused(refusal)) if refusal.retryable => sleep(PAUSE).await,
                Err(Failure::Unanswered(_)) => sleep(PAUSE).await,
                Err(failure) => panic!("a request failed for good: {failure}"),
            }
        }
        unreachable!("there are gateways")
    };
    timeout(Duration::from_secs(60), attempts).await.expect("a request was never answered")
}

#[tokio::test]
async fn a_rolling_restart_under_load_fails_no_request() {
    let cluster = std::sync::Arc::new(Cluster::secure(6));
    cluster.ask("CREATE TABLE t (n INT) WITH (placement = 'scattered')").await;
    let (sent, saved, is_over) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let count = QueryRequest::new("SELECT count(*) FROM t");
    let gateways_from = |first: usize| [0, 1, 2].map(|nth| cluster.client((first + nth) % 3));

    let client = async |first| {
        let gateways = gateways_from(first);
        while !is_over.get() {
            let seq = sent.replace(sent.get() + 1);
            retrying(&gateways, async |it| {
                it.put("t", "p", seq, Format::Csv, "n\n1\n".into()).await
            })
            .await;
            saved.set(saved.get() + 1);
            let at_least = saved.get();
            let answer = retrying(&gateways, async |gateway| gateway.ask(&count).await).await;
            let counted = answer.rows[0][0].as_u64().unwrap();
            assert!(answer.complete && (at_least..=sent.get()).contains(&counted));
        }
    };
    let operator = async {
        let gateways = gateways_from(0);
        for node in cluster.local.nodes().unwrap() {
            let before = saved.get();
            signal(node.pid, Signal::SIGTERM);
            // The node stays away until its ports are closed and the clients have done without it.
            while TcpStream::connect(node.peer).is_ok() || saved.get() < before + 20 {
                sleep(PAUSE).await;
            }
            let cluster = cluster.clone();
            tokio::task::spawn_blocking(move || cluster.local.start_node(&node.id))
                .await
                .unwrap()
                .unwrap();
            let status = async || retrying(&gateways, async |it| it.get("/v1/cluster").await).await;
            while serde_json::from_slice::<Value>(&status().await).unwrap()["healthy"] != true {
                sleep(PAUSE).await;
            }
        }
        is_over.set(true);
    };
    let all = futures::future::join(operator, futures::future::join_all((0..6).map(client)));
    timeout(Duration::from_secs(300), all).await.expect("the cluster never became healthy");
    assert_eq!(cluster.rows(&count.sql).await, json!([[sent.get()]]));
}

#[tokio::test]
async fn metrics_show_a_replica_that_falls_behind() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let leader = cluster.client(0).status().await.unwrap().ledger_leader.unwrap();
    let leader: usize = leader[1..].parse().unwrap();
    let laggard = cluster.node((leader + 1) % 3);
    signal(laggard.pid, Signal::SIGKILL);
    for seq in 0..5 {
        cluster.put(leader, seq, "n\n1\n").await.unwrap();
    }
    let metrics = cluster.client(leader).metrics().await.unwrap();
    assert!(metrics.by("tallyfold_ledger_lag_entries", "replica")[&laggard.id] >= 5.0);
    assert!(metrics.by("tallyfold_http_request_seconds_count", "status")["200"] >= 5.0);
    assert!(metrics.total("tallyfold_peer_sent_bytes_total") > 0.0);
    assert!(metrics.total("tallyfold_store_disk_bytes") > 0.0);
}

#[test]
fn a_cluster_that_is_stuck_says_why_in_its_log() {
    let cluster = Cluster::start(3);
    (1..3).for_each(|position| signal(cluster.node(position).pid, Signal::SIGKILL));
    let tells_why = |event: &Value| {
        let problems = event["problems"].as_str().unwrap_or_default();
        problems.contains("the ledger has no leader") && problems.contains("no answer from n1, n2")
    };
    eventually("it is logged", || events(&cluster, "n0").iter().any(tells_why));
}

fn events(cluster: &Cluster, id: &str) -> Vec<Value> {
    let log = fs::read_to_string(cluster.local.dir().join(id).join("node.log")).unwrap();
    let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).expect(line)).collect()
}

#[tokio::test]
async fn a_query_has_one_id_in_every_log() {
    let cluster = Cluster::with_settings(6, &["log=tallyfold_query=debug"]);
    cluster.ask("CREATE TABLE t (n INT) WITH (placement = 'scattered')").await;
    for seq in 0..40 {
        cluster.put(0, seq, "n\n1\n").await.unwrap();
    }
    let sql = "SELECT sum(n) FROM t";
    let answer = cluster.client(1).ask_unparsed(&QueryRequest::new(sql)).await.unwrap();
    let id = &serde_json::from_slice::<Value>(&answer).unwrap()["query_id"];
    let has = |node: &str, field: &str, value: &str| {
        events(&cluster, node).iter().any(|event| event["query"] == *id && event[field] == value)
    };
    eventually("its gateway logs it", || has("n1", "sql", sql));
    eventually("others do", || {
        ["n0", "n2", "n3", "n4", "n5"].iter().any(|node| has(node, "message", "fold"))
    });
}

#[test]
fn a_peer_of_another_version_is_refused_by_name() {
    let cluster = Cluster::start(1);
    let mut peer = TcpStream::connect(cluster.node(0).peer).unwrap();
    peer.write_all(b"TFLD\xc8").unwrap();
    peer.read_to_end(&mut Vec::new()).unwrap();
    let is_refusal = |event: &Value| event["error"].to_string().contains("speaks version 200");
    eventually("the log says why", || events(&cluster, "n0").iter().any(is_refusal));
}

#[tokio::test]
async fn the_last_founder_of_a_local_cluster_returns_on_an_empty_folder() {
    let cluster = Cluster::start(5);
    cluster.ask("CREATE TABLE t AS SELECT 1 AS n").await;
    for founder in ["n2", "n1"] {
        eventually("it has retired", || {
            cluster.local.command(&["retire", "--node", founder]).is_ok()
        });
    }
    let last = cluster.node(0);
    signal(last.pid, Signal::SIGKILL);
    eventually("it has stopped", || !is_listening(last.http));
    fs::remove_dir_all(&last.data_dir).unwrap();
    cluster.local.up().unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[1]]));
}
