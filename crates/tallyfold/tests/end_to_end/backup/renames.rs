//! Replays and rivals in a restored table, one of whose columns has passed its name to another.

use std::path::Path;

use serde_json::json;
use tempfile::TempDir;

use super::{back_up, restore};
use crate::{
    harness::{Cluster, refusal},
    relay::relay,
};

/// Both batches have 7 in the first column. It was called `a` for batch 0, and `old` for batch 1.
async fn with_a_name_that_has_passed() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (a INT)").await;
    cluster.put(0, 0, "a\n7\n").await.unwrap();
    cluster.ask("ALTER TABLE t RENAME COLUMN a TO old").await;
    cluster.ask("ALTER TABLE t ADD COLUMN a INT").await;
    cluster.put(0, 1, "old\n7\n").await.unwrap();
    cluster
}

async fn assert_replays_are_told_from_rivals(cluster: &Cluster) {
    assert!(cluster.put(0, 0, "a\n7\n").await.unwrap().duplicate);
    assert!(cluster.put(0, 1, "old\n7\n").await.unwrap().duplicate);
    assert_eq!(refusal(cluster.put(0, 1, "a\n7\n").await).status, 409);
    assert_eq!(cluster.rows("SELECT * FROM t").await, json!([[7, null], [7, null]]));
}

#[tokio::test]
async fn a_batch_keeps_the_names_that_it_was_saved_by_through_any_number_of_restores() {
    let cluster = with_a_name_that_has_passed().await;
    for _ in 0..2 {
        let folder = TempDir::new().unwrap();
        back_up(&cluster, folder.path());
        assert!(back_up(&cluster, folder.path()).contains("0 files written"));
        cluster.ask("DROP TABLE t PURGE").await;
        restore(&cluster, folder.path()).unwrap();
        assert_replays_are_told_from_rivals(&cluster).await;
    }
}

#[tokio::test]
async fn a_restore_goes_on_from_between_two_changes_to_the_columns() {
    let cluster = with_a_name_that_has_passed().await;
    let folder = TempDir::new().unwrap();
    back_up(&cluster, folder.path());
    cluster.ask("DROP TABLE t PURGE").await;
    let url = relay(cluster.node(0).http, |request| !request.contains(r#"",2,[{"name":"old""#));
    let mut interrupted = cluster.command(&["restore", "--url", &url, "--from"]);
    assert!(!interrupted.arg(folder.path()).output().unwrap().status.success());
    restore(&cluster, folder.path()).unwrap();
    assert_replays_are_told_from_rivals(&cluster).await;
}

/// That backup has the table of [`with_a_name_that_has_passed`], and its two batches look alike.
#[tokio::test]
async fn a_backup_of_the_second_format_is_restored_and_takes_no_rival_for_a_replay() {
    let cluster = Cluster::start(1);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end/backup/format-2");
    restore(&cluster, &folder).unwrap();
    assert_eq!(cluster.rows("SELECT * FROM t").await, json!([[7, null], [7, null]]));
    for seq in 0..2 {
        assert!(cluster.put(0, seq, "old\n7\n").await.unwrap().duplicate);
        assert_eq!(refusal(cluster.put(0, seq, "a\n7\n").await).status, 409);
    }
}
