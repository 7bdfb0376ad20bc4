//! Files that are loaded again after their batches have been given up.

use std::{
    fs,
    path::Path,
    process::{Command, Output},
};

use serde_json::json;

use super::load;
use crate::harness::{Cluster, eventually, text};

fn while_stopped(cluster: &Cluster, change: impl FnOnce(&Path)) {
    let manage = |action| {
        let mut command = cluster.command(&["cluster", action, "--dir"]);
        assert!(command.arg(cluster.local.dir()).output().unwrap().status.success());
    };
    manage("down");
    change(&cluster.node(0).data_dir.join("shards"));
    manage("up");
}

fn give_up(cluster: &Cluster) {
    let give_up =
        |more: &[&str]| cluster.run(&[&["cluster", "give-up", "--table", "t"], more].concat(), b"");
    eventually("the batches are given up", || {
        let Output { stdout, stderr, .. } = give_up(&[]);
        let advice = text(&[stdout, stderr].concat());
        let count = advice.trim_end().rsplit_once("--confirm ");
        count.is_some_and(|(_, count)| give_up(&["--confirm", count]).status.success())
    });
}

#[tokio::test]
async fn a_file_that_is_loaded_after_a_give_up_brings_no_retracted_row_back() {
    let cluster = Cluster::start(1);
    for file in ["n\n1\n", "n\n1\n2\n", "n\n1\n2\n3", "n\n1\n2\n34\n"] {
        load(&cluster, "a.csv", file.as_bytes(), &[]).unwrap();
    }
    let batches = cluster.client(0).all_batches("t").await.unwrap();
    let second = batches.iter().find(|it| (it.seq, it.rows) == (1, 1)).unwrap();
    cluster.client(0).retract("t", &second.producer, 1).await.unwrap();

    while_stopped(&cluster, |shards| fs::remove_dir_all(shards).unwrap());
    give_up(&cluster);

    load(&cluster, "a.csv", b"n\n1\n2\n34\n5\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY 1").await, json!([[1], [5], [34]]));
}

#[tokio::test]
async fn a_given_up_mark_stops_no_file_after_another_rows_deletion() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.ask("INSERT INTO t VALUES ('2020-01-01')").await;
    let file = |rows| format!("day\n{}", "2026-01-01\n".repeat(rows));
    load(&cluster, "a.csv", file(1).as_bytes(), &[]).unwrap();
    let earlier = cluster.local.dir().join("earlier");
    while_stopped(&cluster, |shards| {
        assert!(Command::new("cp").arg("-a").args([shards, &earlier]).status().unwrap().success());
    });
    load(&cluster, "a.csv", file(2).as_bytes(), &[]).unwrap();
    cluster.ask("DELETE FROM t WHERE day = '2020-01-01'").await;
    while_stopped(&cluster, |shards| {
        fs::remove_dir_all(shards).and_then(|()| fs::rename(&earlier, shards)).unwrap();
    });
    give_up(&cluster);

    load(&cluster, "a.csv", file(3).as_bytes(), &[]).unwrap();
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[3]]));
}
