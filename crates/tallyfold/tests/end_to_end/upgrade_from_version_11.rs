//! The folders and the backup that bb7305f1 wrote give the replies that it gave, and take the same later writes.

use std::fs;

use serde_json::{Value, json};
use tallyfold_backup::Manifest;

use crate::{
    harness::{Cluster, eventually, text},
    upgrade::{
        Exchange, GOLDEN, SETTINGS, assert_opens_whole, assert_same_replies, exchanges, repeat,
        stopped_on_all,
    },
};

const NAME: &str = "golden-v11";

fn reopened() -> Cluster {
    let folders = ["golden-v11/n0", "golden-v11/n1", "golden-v11/n2", "golden-v11/n3"];
    let cluster = stopped_on_all(&folders, &[SETTINGS[0], SETTINGS[1], "has_moved=true"]);
    cluster.local.up().unwrap();
    cluster
}

fn restart(cluster: &Cluster) {
    cluster.local.command(&["down"]).unwrap();
    cluster.local.up().unwrap();
}

fn load(cluster: &Cluster, folder: &str) {
    for file in fs::read_dir(format!("{GOLDEN}/{NAME}/{folder}")).unwrap() {
        let file = file.unwrap().path();
        for table in ["s1.loaded", "s2.loaded"] {
            let load = cluster.run(&["load", table, file.to_str().unwrap()], b"");
            assert!(load.status.success(), "{}", text(&load.stderr));
        }
    }
}

/// Repeats some exchanges, and compares what of each reply does not go by the numbers of snapshots.
#[track_caller]
fn assert_same_outcomes(cluster: &Cluster, exchanges: impl IntoIterator<Item = Exchange>) {
    let outcome = |body: &str| {
        let reply: Value = serde_json::from_str(body).expect(body);
        let given_up = reply["given_up"].as_array().into_iter().flatten();
        let lost_rows: u64 = given_up.filter_map(|it| it["rows"].as_u64()).sum();
        json!([reply["rows"], reply["duplicate"], reply["error"]["code"], lost_rows])
    };
    for exchange @ (_, path, body, status, reply) in &Vec::from_iter(exchanges) {
        let (given_status, given) = repeat(cluster, exchange);
        let expected = (*status, outcome(reply));
        assert_eq!((given_status, outcome(&given)), expected, "{path} {body}\n{given}");
    }
}

/// The files that were loaded add nothing, those that have grown add their new rows, and other writes follow.
fn assert_same_sequel(cluster: &Cluster, recorded: &str) {
    load(cluster, "loaded");
    let is_of_loads = |it: &Exchange| it.2.contains(".loaded ");
    assert_same_outcomes(cluster, exchanges(NAME, "replies").into_iter().filter(is_of_loads));
    load(cluster, "grown");
    assert_same_outcomes(cluster, exchanges(NAME, recorded));
}

#[test]
fn the_folders_open_whole_before_the_upgrade_is_final() {
    let cluster = reopened();
    assert_same_replies(&cluster, NAME);
    restart(&cluster);
    assert_same_replies(&cluster, NAME);
    assert_same_sequel(&cluster, "sequel");
}

#[tokio::test]
async fn the_folders_open_whole_once_the_upgrade_is_final() {
    let cluster = reopened();
    eventually("it is final", || cluster.run(&["cluster", "finalize"], b"").status.success());
    assert_same_replies(&cluster, NAME);
    cluster.local.command(&["down"]).unwrap();
    assert_opens_whole(&cluster, NAME, 105).await;
    cluster.local.up().unwrap();
    assert_same_sequel(&cluster, "sequel");
}

#[test]
fn the_backup_is_restored_whole() {
    let cluster = Cluster::start(1);
    let restore = cluster.run(&["restore", "--from", &format!("{GOLDEN}/{NAME}/backup")], b"");
    assert!(restore.status.success(), "{}", text(&restore.stderr));
    restart(&cluster);
    // Snapshots are numbered anew, so looks back and listings differ.
    let is_kept = |(method, _, body, ..): &Exchange| method != "GET" && !body.contains("as_of");
    assert_same_outcomes(&cluster, exchanges(NAME, "replies").into_iter().filter(is_kept));
    assert_same_sequel(&cluster, "sequel-of-backup");
}

/// A restore that the last release has begun finds its work by that checksum.
#[test]
fn the_manifest_keeps_its_checksum_when_it_is_read() {
    let file = fs::read(format!("{GOLDEN}/{NAME}/backup/manifest.json")).unwrap();
    let file: Value = serde_json::from_slice(&file).unwrap();
    let manifest: Manifest = serde_json::from_value(file["backup"].clone()).unwrap();
    assert_eq!(manifest.checksum(), file["checksum"]);
}
