//! Backups that run while a restore is unfinished.

use std::{
    fs::{self, File},
    path::Path,
    time::SystemTime,
};

use serde_json::json;
use tallyfold_backup::{Hold, Inventory, Location};
use tempfile::TempDir;

use super::{back_up, files, mishaps::small, restore, run};
use crate::{harness::Cluster, relay::relay};

/// Runs a restore that ends once the cluster has carried out a statement with these words.
pub(super) fn interrupt(cluster: &Cluster, folder: &Path, words: &'static str) {
    let mut is_alive = true;
    let url = relay(cluster.node(0).http, move |request| {
        is_alive &= !request.contains(words);
        is_alive
    });
    let mut command = cluster.command(&["restore", "--url", &url, "--from"]);
    assert!(!command.arg(folder).output().unwrap().status.success());
}

#[tokio::test]
async fn a_backup_leaves_alone_the_one_that_its_cluster_is_restored_from() {
    let (cluster, folder) = small(1, &[]).await;
    let (folder, elsewhere) = (folder.path(), TempDir::new().unwrap());
    back_up(&cluster, folder);
    back_up(&cluster, elsewhere.path());
    cluster.ask("DROP TABLE t PURGE").await;
    interrupt(&cluster, folder, "CREATE VIEW");
    assert!(run(&cluster, ["backup", "--to"], folder).unwrap_err().contains("is unfinished"));
    back_up(&cluster, elsewhere.path());
    let other = fs::read_to_string(elsewhere.path().join("manifest.json")).unwrap();
    assert!(!other.contains("restored_"), "{other}");
    restore(&cluster, folder).unwrap();
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[3]]));
    back_up(&cluster, folder);
}

#[tokio::test]
async fn a_refused_backup_says_how_to_abandon_the_restore() {
    let (cluster, folder) = small(1, &[]).await;
    cluster.ask("CREATE TABLE u (n INT)").await;
    back_up(&cluster, folder.path());
    cluster.ask("DROP TABLE t, u").await;
    interrupt(&cluster, folder.path(), "RENAME TO");
    let refusal = run(&cluster, ["backup", "--to"], folder.path()).unwrap_err();
    let statements = refusal.split_once("run: ").unwrap().1;
    assert!(cluster.run(&["sql", "-c", statements], b"").status.success());
    assert_eq!(cluster.client(0).tables().await.unwrap().len(), 1);
    back_up(&cluster, folder.path());
}

/// A restore into the second cluster has named `u`, and the first has then lost the rows of `t`.
async fn overtaken() -> (Cluster, Cluster, TempDir) {
    let (source, target, folder) = (Cluster::start(1), Cluster::start(1), TempDir::new().unwrap());
    for table in ["u", "t"] {
        source.ask(&format!("CREATE TABLE {table} (n INT)")).await;
        source.ask(&format!("INSERT INTO {table} VALUES (1)")).await;
    }
    back_up(&source, folder.path());
    interrupt(&target, folder.path(), "RENAME TO");
    source.ask("TRUNCATE t").await;
    source.ask("INSERT INTO u VALUES (2)").await;
    assert!(back_up(&source, folder.path()).contains("kept for a restore"));
    (source, target, folder)
}

const COUNTS: &str = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM u)";

#[tokio::test]
async fn a_restore_into_another_cluster_finishes_with_the_backup_that_it_began_with() {
    let (source, target, folder) = overtaken().await;
    restore(&target, folder.path()).unwrap();
    assert_eq!(target.rows(COUNTS).await, json!([[1, 1]]));
    assert_eq!(target.rows("SELECT viewname FROM pg_views").await, json!([]));
    assert!(back_up(&source, folder.path()).contains("1 deleted"));
}

#[tokio::test]
async fn a_hold_ends_by_itself_and_the_restore_then_begins_anew() {
    let (source, target, folder) = overtaken().await;
    let (folder, before) = (folder.path(), files(folder.path()).len());
    let hold = fs::read_dir(folder.join("restores")).unwrap().next().unwrap().unwrap().path();
    File::open(&hold).unwrap().set_modified(SystemTime::now() - Hold::LIFE * 2).unwrap();
    back_up(&source, folder);
    assert_eq!((hold.exists(), files(folder).len()), (false, before - 1));
    assert!(restore(&target, folder).unwrap_err().contains("of an earlier backup has made it"));
    target.ask("DROP TABLE u").await;
    restore(&target, folder).unwrap();
    assert_eq!(target.rows(COUNTS).await, json!([[0, 2]]));
    assert_eq!(target.client(0).tables().await.unwrap().len(), 2);
    assert_eq!(target.rows("SELECT viewname FROM pg_views").await, json!([]));
}

#[tokio::test]
async fn a_hold_that_cannot_be_read_keeps_every_file() {
    let (source, target, folder) = overtaken().await;
    let hold =
        fs::read_dir(folder.path().join("restores")).unwrap().next().unwrap().unwrap().path();
    let sound = fs::read(&hold).unwrap();
    fs::write(&hold, "{").unwrap();
    assert!(back_up(&source, folder.path()).contains("kept for a restore"));
    let refusal = restore(&target, folder.path()).unwrap_err();
    assert!(refusal.contains("once it can be read"), "{refusal}");
    // A link to itself can be listed but not examined, like a file on a failing disk.
    fs::remove_file(&hold).unwrap();
    std::os::unix::fs::symlink(&hold, &hold).unwrap();
    assert!(back_up(&source, folder.path()).contains("kept for a restore"));
    fs::remove_file(&hold).unwrap();
    fs::write(&hold, sound).unwrap();
    restore(&target, folder.path()).unwrap();
    assert_eq!(target.rows(COUNTS).await, json!([[1, 1]]));
}

#[tokio::test]
async fn a_hold_is_aged_by_the_clock_of_the_destination() {
    let (_source, _target, folder) = overtaken().await;
    let folder = folder.path();
    let hold = fs::read_dir(folder.join("restores")).unwrap().next().unwrap().unwrap().path();
    for file in [hold, folder.join("manifest.json")] {
        File::open(file).unwrap().set_modified(SystemTime::now() - Hold::LIFE * 2).unwrap();
    }
    let destination = Location::of_argument(folder.to_str().unwrap()).unwrap().open().unwrap();
    assert_eq!(destination.holds().await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_hold_without_a_marker_counts_unless_its_restore_was_abandoned() {
    for (interrupted_at, rows) in [("CREATE VIEW", 3), ("RENAME TO", 0)] {
        let ((source, folder), target) = (small(1, &[]).await, Cluster::start(1));
        back_up(&source, folder.path());
        interrupt(&target, folder.path(), interrupted_at);
        let marker = target.rows("SELECT viewname FROM pg_views").await;
        target.ask(&format!("DROP VIEW {}", marker[0][0])).await;
        target.ask("DROP TABLE IF EXISTS t").await;
        source.ask("TRUNCATE t").await;
        back_up(&source, folder.path());
        restore(&target, folder.path()).unwrap();
        assert_eq!(target.rows("SELECT count(*) FROM t").await, json!([[rows]]));
    }
}

#[tokio::test]
async fn a_second_run_leaves_a_retention_as_it_has_been_set_since_the_first() {
    let (source, target, folder) = (Cluster::start(1), Cluster::start(1), TempDir::new().unwrap());
    source
        .ask("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '35 days')")
        .await;
    source
        .ask("CREATE MATERIALIZED VIEW v WITH (retention = '10 years') AS SELECT count(*) FROM t")
        .await;
    back_up(&source, folder.path());
    interrupt(&target, folder.path(), "SET (retention");
    target.ask("ALTER TABLE t SET (retention = '1 year')").await;
    let retention = async || {
        let inventory = target.client(0).get("/v1/backup").await.unwrap();
        serde_json::from_slice::<Inventory>(&inventory).unwrap().manifest.tables[0]
            .spec
            .retention
            .unwrap()
    };
    let lengthened = retention().await;
    restore(&target, folder.path()).unwrap();
    assert_eq!(retention().await, lengthened);
}

#[tokio::test]
async fn a_restore_that_another_has_overtaken_leaves_nothing_behind() {
    let (cluster, folder) = small(1, &[]).await;
    back_up(&cluster, folder.path());
    for overtaken_at in 1..=6 {
        cluster.ask("DROP TABLE t PURGE").await;
        let (mut rival, mut inventories) = (cluster.command(&["restore", "--from"]), 0);
        rival.arg(folder.path());
        let url = relay(cluster.node(0).http, move |request| {
            let is_inventory = request.starts_with("GET /v1/backup");
            inventories += u32::from(is_inventory);
            !is_inventory || inventories != overtaken_at || rival.output().unwrap().status.success()
        });
        cluster.command(&["restore", "--url", &url, "--from"]).arg(folder.path()).output().unwrap();
        assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[3]]));
        assert_eq!(cluster.client(0).tables().await.unwrap().len(), 1);
        back_up(&cluster, folder.path());
    }
}
