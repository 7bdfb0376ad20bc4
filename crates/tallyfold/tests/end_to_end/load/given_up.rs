//! Files that are loaded again after their batches have been given up.

use std::process::Output;

use serde_json::json;

use super::load;
use crate::harness::{Cluster, eventually, text};

#[tokio::test]
async fn a_file_that_is_loaded_after_a_give_up_brings_no_retracted_row_back() {
    let cluster = Cluster::start(1);
    for file in ["n\n1\n", "n\n1\n2\n", "n\n1\n2\n3", "n\n1\n2\n34\n"] {
        load(&cluster, "a.csv", file.as_bytes(), &[]).unwrap();
    }
    let batches = cluster.client(0).all_batches("t").await.unwrap();
    let second = batches.iter().find(|it| (it.seq, it.rows) == (1, 1)).unwrap();
    cluster.client(0).retract("t", &second.producer, 1).await.unwrap();

    let manage = |action| {
        let mut command = cluster.command(&["cluster", action, "--dir"]);
        assert!(command.arg(cluster.local.dir()).output().unwrap().status.success());
    };
    manage("down");
    std::fs::remove_dir_all(cluster.node(0).data_dir.join("shards")).unwrap();
    manage("up");
    let give_up =
        |more: &[&str]| cluster.run(&[&["cluster", "give-up", "--table", "t"], more].concat(), b"");
    eventually("the batches are given up", || {
        let Output { stdout, stderr, .. } = give_up(&[]);
        let advice = text(&[stdout, stderr].concat());
        let count = advice.trim_end().rsplit_once("--confirm ");
        count.is_some_and(|(_, count)| give_up(&["--confirm", count]).status.success())
    });

    load(&cluster, "a.csv", b"n\n1\n2\n34\n5\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY 1").await, json!([[1], [5], [34]]));
}
