//! Files that are loaded again after their batches have been given up.

use std::{
    fs,
    path::Path,
    process::{Command, Output},
};

use serde_json::json;
use tallyfold_client::Format;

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

#[tokio::test]
async fn a_file_that_began_as_one_line_is_known_after_all_of_it_was_given_up() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT, day DATE) WITH (time_column = 'day')").await;
    let file = b"n,day\n1,2026-01-01\n2,2026-01-02\n";
    load(&cluster, "a.csv", &file[..18], &[]).unwrap();
    load(&cluster, "a.csv", file, &[]).unwrap();
    cluster.ask("DELETE FROM t WHERE day = '2026-01-02'").await;
    while_stopped(&cluster, |shards| fs::remove_dir_all(shards).unwrap());
    give_up(&cluster);

    // The batch of the deleted row stays out, and the marks that stay taken stop nothing before it.
    load(&cluster, "a.csv", file, &[]).unwrap_err();
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn half_a_line_is_replaced_though_its_mark_was_given_up() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT)").await;
    load(&cluster, "a.csv", b"n\n1\n", &[]).unwrap();
    let client = cluster.client(0);
    let batches = client.all_batches("t").await.unwrap();
    let producer = &batches.iter().find(|it| it.rows == 1).unwrap().producer;
    // The half is saved before its mark here, so that the mark alone can be lost.
    client.put("t", producer, 1, Format::Csv, "n\n2\n".into()).await.unwrap();
    let earlier = cluster.local.dir().join("earlier");
    while_stopped(&cluster, |shards| {
        assert!(Command::new("cp").arg("-a").args([shards, &earlier]).status().unwrap().success());
    });
    let mark = format!("{}open1", producer.strip_suffix('0').unwrap());
    cluster.client(0).put("t", &mark, 1, Format::Csv, "n\n".into()).await.unwrap();
    while_stopped(&cluster, |shards| {
        fs::remove_dir_all(shards).and_then(|()| fs::rename(&earlier, shards)).unwrap();
    });
    give_up(&cluster);

    load(&cluster, "a.csv", b"n\n1\n200\n300\n", &[]).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY 1").await, json!([[1], [200], [300]]));
}

#[tokio::test]
async fn a_truncated_file_that_was_given_up_still_gets_its_new_rows() {
    for options in ["", "WITH (time_column = 'day')"] {
        let cluster = Cluster::start(1);
        cluster.ask(&format!("CREATE TABLE t (n INT, day DATE) {options}")).await;
        let file = b"n,day\n1,2026-01-01\n2,2026-01-02\n3,2026-01-03\n";
        load(&cluster, "a.csv", &file[..32], &[]).unwrap();
        cluster.ask("TRUNCATE t").await;
        cluster.ask("INSERT INTO t VALUES (0, '2026-01-01')").await;
        while_stopped(&cluster, |shards| fs::remove_dir_all(shards).unwrap());
        give_up(&cluster);

        for new_row in ["1 row added", "1 was there already"] {
            let said = load(&cluster, "a.csv", file, &[]).unwrap();
            assert!(
                said.contains(new_row) && said.contains("2 were loaded before and removed"),
                "{said}"
            );
            assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[3]]));
        }
    }
}
