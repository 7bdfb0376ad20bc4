//! A backup that keeps untouched parts unasked has what one from scratch has.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::array::RecordBatch;
use tallyfold_backup::{BatchRecord, Location, PartReader};
use tempfile::TempDir;

use super::{back_up, run, send};
use crate::{
    harness::{Cluster, eventually, text},
    relay::forging_relay,
};

/// Every batch that the newest backup has of its only table, with all of that table's columns.
async fn contents(folder: &Path) -> Vec<(BatchRecord, RecordBatch)> {
    let source = Location::of_argument(folder.to_str().unwrap()).unwrap().open().unwrap();
    let (manifest, mut all) = (source.read_manifest().await.unwrap().unwrap().manifest, Vec::new());
    let table = &manifest.tables[0];
    for file in table.parts.iter().flat_map(|part| part.files()) {
        let batches = PartReader::new(source.read_part("t", file).await.unwrap()).unwrap();
        all.extend(
            batches.map(Result::unwrap).map(|(it, rows)| (it, table.spec.padded(&rows).unwrap())),
        );
    }
    all
}

fn await_erasures(cluster: &Cluster) {
    let sql = ["sql", "--format=csv", "-c", "SELECT count(*) FROM system.erasures WHERE NOT done"];
    eventually("all is erased", || text(&cluster.run(&sql, b"").stdout).ends_with("\n0\n"));
}

async fn follow_changes(table: &str, erases: bool, hides_touches: bool) {
    let cluster = Cluster::with_settings(1, if erases { &["erase_within_ms=1000"] } else { &[] });
    cluster
        .ask(&format!("CREATE TABLE t ({table}) WITH (time_column = 'ts', retention = '100 days')"))
        .await;
    let (folder, requests) = (TempDir::new().unwrap(), Arc::new(AtomicUsize::new(0)));
    let counted = requests.clone();
    let url = forging_relay(cluster.node(0).http, move |request, reply| {
        if hides_touches && request.starts_with("POST /v1/backup/touches") {
            *reply = b"HTTP/1.1 200 OK\r\ncontent-length: 8\r\n\r\n{\"0\":[]}".into();
        }
        counted.fetch_add(request.starts_with("POST /v1/backup/parts").into(), Relaxed);
        true
    });
    let day = |age: i64| (chrono::Utc::now() - chrono::Duration::days(age)).format("%F");
    // Gives how many parts it has asked for, besides the question that ends a shard.
    let compare = async |change: &str| {
        if erases {
            await_erasures(&cluster);
        }
        run(&cluster, ["backup", "--trust-etags", "--url", &url, "--to"], folder.path()).unwrap();
        let fresh = TempDir::new().unwrap();
        back_up(&cluster, fresh.path());
        assert_eq!(contents(folder.path()).await, contents(fresh.path()).await, "after {change}");
        requests.swap(0, Relaxed) - 1
    };
    // Each batch gets a part, and corrects a row of the one before.
    for seq in 1..=6 {
        let (own, before) = (day(80 - 10 * seq), day(90 - 10 * seq));
        let rows =
            format!("k,ts,v\n1,{own},{seq}\n2,{own},{seq}\n3,{own},{seq}\n1,{before},{seq}\n");
        cluster.put(0, seq as u64, &rows).await.unwrap();
        assert_eq!(compare("a batch").await, 1);
    }
    assert_eq!(compare("nothing").await, 0);
    assert_eq!(send(&cluster, "DELETE", "6", "").0, 200);
    compare("a retraction").await;
    cluster.ask(&format!("DELETE FROM t WHERE k = 1 AND ts = '{}'", day(40))).await;
    assert_eq!(compare("a deletion at one time").await, 2);
    assert_eq!(compare("nothing more").await, 0);
    for change in [
        "DELETE FROM t WHERE k = 3",
        "UPDATE t SET v = 9 WHERE k = 2",
        "ALTER TABLE t ADD w INT DEFAULT 4",
        "ALTER TABLE t DROP v",
    ] {
        cluster.ask(change).await;
        compare(change).await;
    }
    cluster.ask("ALTER TABLE t SET (retention = '55 days')").await;
    let old = format!("SELECT count(*) FROM t WHERE ts < '{}'", day(65));
    eventually("the first rows expire", || {
        text(&cluster.run(&["sql", "--format=csv", "-c", &old], b"").stdout).ends_with("\n0\n")
    });
    compare("an expiry").await;
    cluster.ask("TRUNCATE t").await;
    compare("a truncation").await;
}

const KEYED: &str = "k INT, ts TIMESTAMP, v INT, PRIMARY KEY (k, ts)";

#[tokio::test]
async fn a_keyed_table_is_followed_through_every_change() {
    follow_changes(KEYED, false, false).await;
}

#[tokio::test]
async fn so_it_is_if_the_ledger_has_forgotten_each_deletion_by_then() {
    follow_changes(KEYED, true, false).await;
}

#[tokio::test]
async fn so_is_a_table_without_a_key() {
    follow_changes("k INT, ts TIMESTAMP NOT NULL, v INT", true, false).await;
}

#[tokio::test]
#[should_panic(expected = "after a retraction")]
async fn a_backup_that_is_told_of_no_change_is_found_out() {
    follow_changes(KEYED, false, true).await;
}

#[tokio::test]
async fn rows_that_expire_by_themselves_leave_the_next_backup() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster
        .ask(&format!("CREATE TABLE t ({KEYED}) WITH (time_column = 'ts', retention = '1 minute')"))
        .await;
    let rows = "(1, now() - INTERVAL '50 seconds', 1), (1, now() + INTERVAL '1 day', 2)";
    cluster.ask(&format!("INSERT INTO t VALUES {rows}")).await;
    let back_up = || run(&cluster, ["backup", "--trust-etags", "--to"], folder.path()).unwrap();
    back_up();
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("a row expires", || text(&cluster.run(&count, b"").stdout).ends_with("\n1\n"));
    assert!(back_up().contains("t: 1 row "));
}
