//! Sealed epochs on real processes: a ledger of version 0.1 is carried over, and lost batches given up.

use std::{fs, path::Path, process::Command};

use serde_json::json;
use tallyfold_client::QueryRequest;

use crate::harness::{Cluster, eventually, refusal, text};

/// The folder of a one-node cluster of version 0.1, with the unused end of its index's journal cut off.
/// Batches 0 to 24 of producer `p` are as [`csv`] makes them, and the last five are only in Raft's log.
const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/golden-0.1");

fn csv(seq: u64) -> String {
    format!("n,ts,k\n{seq},2027-01-01 00:00:00,north")
}

fn manifests(data: &Path) -> usize {
    fs::read_dir(data.join("manifests/0-0")).map_or(0, Iterator::count)
}

/// Stops a cluster of one, and starts it again on a disk that has been changed.
fn restart(cluster: &Cluster, change: impl FnOnce(&Path)) {
    cluster.local.command(&["down"]).unwrap();
    change(&cluster.node(0).data_dir);
    cluster.local.up().unwrap();
}

#[tokio::test]
async fn a_ledger_of_version_0_1_keeps_every_identity_and_is_sealed() {
    let cluster = Cluster::with_settings(1, &["epoch_batches=4"]);
    restart(&cluster, |data| {
        fs::remove_dir_all(data).unwrap();
        assert!(Command::new("cp").arg("-r").arg(GOLDEN).arg(data).status().unwrap().success());
        // Git keeps no empty folders.
        fs::create_dir(data.join("ledger/9b3ed995/index-2748e252e1727647/keyspaces/1/tables")).ok();
    });
    eventually("its batches are sealed", || manifests(&cluster.node(0).data_dir) == 5);
    for _ in 0..2 {
        for seq in 0..25 {
            let receipt = cluster.put(0, seq, &csv(seq)).await.unwrap();
            assert!(receipt.duplicate && receipt.snapshot == seq + if seq < 20 { 8 } else { 9 });
            assert_eq!(refusal(cluster.put(0, seq, &csv(99)).await).status, 409);
        }
        assert_eq!(cluster.client(0).all_batches("t").await.unwrap().len(), 25);
        assert_eq!(cluster.rows("SELECT * FROM v").await, json!([["north", 300]]));
        let early = QueryRequest { as_of: Some(13), ..QueryRequest::new("SELECT sum(n) FROM t") };
        assert_eq!(cluster.client(0).ask(&early).await.unwrap().rows, [[15]]);
        restart(&cluster, |_| {});
    }
}

#[tokio::test]
async fn lost_batches_are_listed_and_given_up_only_when_their_number_is_confirmed() {
    let cluster = Cluster::with_settings(1, &["epoch_batches=4"]);
    cluster.ask("CREATE TABLE t (n INT, ts TIMESTAMP, k TEXT)").await;
    for seq in 0..10 {
        cluster.put(0, seq, &csv(seq)).await.unwrap();
    }
    let give_up = |more: &[&str]| {
        let output = cluster.run(&[&["cluster", "give-up", "--table", "t"], more].concat(), b"");
        (output.status.success(), text(&output.stdout) + &text(&output.stderr))
    };
    assert_eq!(give_up(&[]), (true, "no batch of t is lost\n".into()));
    for other in ["%74", "t/lost#"] {
        let output = cluster.run(&["cluster", "give-up", "--table", other], b"");
        assert!(!output.status.success(), "{other} was taken for t");
    }
    eventually("its batches are sealed", || manifests(&cluster.node(0).data_dir) == 2);
    restart(&cluster, |data| fs::remove_dir_all(data.join("shards")).unwrap());
    cluster.put(0, 10, &csv(10)).await.unwrap();

    for unconfirmed in [&[][..], &["--confirm", "9"]] {
        let (is_done, said) = give_up(unconfirmed);
        assert!(
            !is_done && said.contains("  p/3: 1 rows") && said.contains("--confirm 10"),
            "{said}"
        );
    }
    assert!(give_up(&["--confirm", "10"]).0);
    let answer = cluster.ask("SELECT sum(n) FROM t").await;
    assert_eq!((&answer.rows[0][0], &answer.given_up[0]["batches"]), (&json!(10), &json!(10)));
    let shown = text(&cluster.run(&["sql"], b"SELECT sum(n) FROM t").stdout);
    assert!(shown.contains("without 10 rows that were lost and given up"), "{shown}");
    assert!(!cluster.put(0, 3, &csv(3)).await.unwrap().duplicate);

    // No setting hides the warning, and a statement without rows gets it too.
    let mut client = crate::postgres::Client::ready(&cluster);
    client.ask("SET client_min_messages = warning; CREATE TABLE totals (n BIGINT)");
    assert_eq!(client.ask("SELECT count(*) FROM t"), "T N 2 C Z");
    assert_eq!(client.ask("INSERT INTO totals SELECT count(*) FROM t"), "N C Z");
    assert!(client.ask("SELECT tallyfold_given_up() FROM t").contains(r#""batches":"#));
}
