//! Migrations that are killed, that must wait, or that meet a folder whose truth cannot be established.
//! `golden-3/write_mishaps.py` says what those folders hold.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use serde_json::json;
use tallyfold_client::QueryRequest;

use crate::{
    harness::{BINARY, Cluster, eventually, is_listening, raw_text, refusal},
    upgrade::{GOLDEN, assert_same_replies, crashed_cluster, put_back, stopped_on, stopped_on_all},
};

fn start(cluster: &Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.local.command(&["start", "--node", node]).unwrap());
}

/// Waits until a node's readiness has this status, and says these words.
#[track_caller]
fn await_readiness(cluster: &Cluster, node: usize, status: u16, words: &str) {
    eventually(&format!("n{node} answers {status} {words:?}"), || {
        let request = "GET /readyz HTTP/1.1\r\nhost: 127.0.0.1\r\n\r\n";
        let (given, body) = raw_text(cluster.node(node).http, request, false);
        given == status && body.contains(words)
    });
}

fn accept_loss(cluster: &Cluster) {
    let url = cluster.node(0).http.to_string();
    assert!(cluster.run(&["cluster", "accept-loss", "--url", &url], b"").status.success());
}

fn files(folder: &Path) -> BTreeSet<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| files(&path).into_iter().chain([path])).collect()
}

#[tokio::test]
async fn a_migration_that_is_killed_again_and_again_loses_nothing() {
    let cluster = crashed_cluster();
    let nodes = cluster.local.nodes().unwrap();
    let is_migrated = || nodes.iter().all(|node| node.data_dir.join("shards/migrated").exists());
    // The nodes are killed together, each time after their files have changed once more than the last time.
    let mut kills = 0;
    while !is_migrated() {
        kills += 1;
        let processes = Vec::from_iter(nodes.iter().map(|node| {
            let mut command = Command::new(BINARY);
            command.arg("node").arg("--config").arg(node.data_dir.with_file_name("node.toml"));
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        }));
        for _ in 0..kills {
            let before = files(cluster.local.dir());
            eventually("it goes on", || is_migrated() || files(cluster.local.dir()) != before);
        }
        for mut process in processes {
            assert_eq!(process.try_wait().unwrap(), None);
            process.kill().and_then(|()| process.wait()).unwrap();
        }
        assert!(kills < 40, "it never ends");
    }
    assert!(kills > 1);
    cluster.local.up().unwrap();
    assert_same_replies(&cluster, "golden-4");
}

#[tokio::test]
async fn a_migration_waits_for_a_voter_until_the_operator_ends_that_and_the_voter_follows_later() {
    let cluster = crashed_cluster();
    start(&cluster, &["n0", "n1", "n3"]);
    for node in [0, 1, 3] {
        await_readiness(&cluster, node, 503, "waits for n2: start those nodes");
    }
    accept_loss(&cluster);
    // The converted ledger then waits for that voter too, as after any restart without it.
    await_readiness(&cluster, 0, 503, "the ledger waits for n2");
    accept_loss(&cluster);
    for node in [0, 1, 3] {
        await_readiness(&cluster, node, 200, "");
    }
    assert_same_replies(&cluster, "golden-4");

    cluster.local.up().unwrap();
    cluster.local.command(&["down"]).unwrap();
    for node in [0, 1] {
        fs::remove_dir_all(cluster.node(node).data_dir.join("shards")).unwrap();
    }
    cluster.local.up().unwrap();
    assert_same_replies(&cluster, "golden-4");
}

#[tokio::test]
async fn a_voter_whose_old_index_is_damaged_gives_way_and_a_flawed_segment_is_mended() {
    let cluster = crashed_cluster();
    let index = files(&cluster.node(1).data_dir.join("ledger")).into_iter();
    let index = index.filter(|path| path.parent().is_some_and(|it| it.ends_with("tables")));
    let segments = files(cluster.local.dir()).into_iter();
    for path in
        index.chain(segments.filter(|path| path.extension().is_some_and(|it| it == "segment")))
    {
        let mut bytes = fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        bytes[20] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    cluster.local.up().unwrap();
    assert_same_replies(&cluster, "golden-4");
}

#[tokio::test]
async fn a_name_that_passed_along_with_a_new_column_under_format_3_is_not_looked_back_at() {
    let (cluster, _) = stopped_on("renamed/data");
    cluster.local.up().unwrap();
    assert_eq!(cluster.rows("SELECT v FROM prices").await, json!([[2]]));
    let as_of =
        fs::read_to_string(format!("{GOLDEN}/golden-3/renamed/as-of")).unwrap().parse().ok();
    let early = QueryRequest { as_of, ..QueryRequest::new("SELECT v FROM prices") };
    assert!(refusal(cluster.client(0).ask(&early).await).message.contains("has passed"));
}

#[tokio::test]
async fn batches_that_neither_a_manifest_nor_a_fingerprint_vouches_for_stop_the_migration() {
    let (cluster, _) = stopped_on("forgotten");
    start(&cluster, &["n0"]);
    await_readiness(&cluster, 0, 503, "no node has the manifest");
    let answer = cluster.client(0).ask(&QueryRequest::new("SELECT sum(v) FROM t")).await;
    assert!(refusal(answer).message.contains("accept-loss"));
}

#[tokio::test]
async fn batches_whose_seqs_are_lost_get_new_identities_and_the_old_ones_stay_taken() {
    let (cluster, data) = stopped_on("shuffled");
    fs::remove_dir_all(data.join("manifests")).unwrap();
    start(&cluster, &["n0"]);
    await_readiness(&cluster, 0, 503, "a new identity");
    accept_loss(&cluster);
    await_readiness(&cluster, 0, 200, "");
    assert_eq!(cluster.client(0).all_batches("t").await.unwrap().len(), 8);
    eventually("it has the manifests", || files(&data.join("manifests/0-0")).len() == 3);
    assert_eq!(refusal(cluster.put(0, 1 << 40, "v\n1").await).status, 409);
    cluster.put(0, 100, "v\n1").await.unwrap();
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[16]]));
}

#[tokio::test]
async fn a_segment_from_before_an_erasure_is_outvoted_in_the_migration_and_refused_after_it() {
    let folders = ["golden-3/trimmed/n0", "golden-3/trimmed/n1", "golden-3/trimmed/n2"];
    let cluster = stopped_on_all(&folders, &["has_moved=true"]);
    let segment = cluster.node(0).data_dir.join("shards/0-0-1/0-8.segment");
    let put_back = || fs::copy(format!("{GOLDEN}/golden-3/trimmed/earlier/0-8.segment"), &segment);
    put_back().unwrap();
    cluster.local.up().unwrap();
    let kept = cluster.node(0).data_dir.join("shards-unreadable");
    eventually("it has fetched the batch", || !kept.exists());

    cluster.local.command(&["down"]).unwrap();
    let empty_the_others = || {
        for node in [1, 2] {
            fs::remove_dir_all(cluster.node(node).data_dir.join("shards")).unwrap();
        }
    };
    empty_the_others();
    cluster.local.up().unwrap();
    assert_eq!(cluster.rows("SELECT count(*), max(v) FROM t").await, json!([[700, 699]]));

    cluster.local.command(&["down"]).unwrap();
    put_back().unwrap();
    empty_the_others();
    cluster.local.up().unwrap();
    let sql = "SELECT count(*), max(v) FROM t WHERE v % 2 = 1";
    let request = QueryRequest { timeout_ms: Some(5000), ..QueryRequest::new(sql) };
    assert!(refusal(cluster.client(0).ask(&request).await).status >= 503);
    assert!(is_listening(cluster.node(0).http));
}

#[tokio::test]
async fn a_ledger_that_was_abandoned_under_format_3_trusts_no_store_with_its_erasures() {
    let (cluster, data) = stopped_on("parted/data");
    cluster.local.up().unwrap();
    assert_eq!(cluster.rows("SELECT v FROM t ORDER BY 1").await, json!([[1], [2], [3], [4]]));
    cluster.local.command(&["down"]).unwrap();
    put_back("golden-3/parted/abandoned-ledger", &data.join("ledger"));
    start(&cluster, &["n0"]);
    await_readiness(&cluster, 0, 503, "has forgotten");
    cluster.client(0).post("/v1/cluster/accept-loss", &()).await.unwrap();
    eventually("it stops", || !is_listening(cluster.node(0).http));

    cluster.local.up().unwrap();
    assert_eq!(cluster.rows("SELECT sum(v) FROM untouched").await, json!([[10]]));
    let erased =
        QueryRequest { timeout_ms: Some(5000), ..QueryRequest::new("SELECT min(v) FROM t") };
    assert!(refusal(cluster.client(0).ask(&erased).await).status >= 503);
}

#[tokio::test]
async fn a_checkpoint_from_before_the_migration_stops_no_voter_and_undoes_nothing() {
    let cluster = crashed_cluster();
    let heads = files(cluster.local.dir()).into_iter().filter(|path| path.ends_with("head"));
    let heads = Vec::from_iter(heads.map(|path| (fs::read(&path).unwrap(), path)));
    assert!(!heads.is_empty());
    cluster.local.up().unwrap();
    cluster.ask("CREATE TABLE later AS SELECT 7 AS n").await;
    cluster.local.command(&["down"]).unwrap();
    fs::write(&heads[1].1, &heads[1].0).unwrap();
    cluster.local.up().unwrap();
    await_readiness(&cluster, 1, 200, "");
    assert_eq!(cluster.rows("SELECT n FROM later").await, json!([[7]]));
}
