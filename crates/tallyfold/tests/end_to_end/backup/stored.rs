//! What a cluster may have stored, though it would take neither the declaration nor the rows from a client.

use std::path::Path;

use serde_json::json;
use tempfile::TempDir;

use super::{back_up, restore, send};
use crate::harness::Cluster;

/// The view `ends` has a key whose name has 70 bytes, and whose value lies in the year 10000. Its
/// states are three batches under one identity, of which two have the same rows.
#[tokio::test]
async fn states_with_a_long_name_a_far_date_and_one_identity_are_restored() {
    let cluster = Cluster::start(1);
    let first = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end/backup/format-4");
    let second = TempDir::new().unwrap();
    for folder in [&first, second.path()] {
        restore(&cluster, folder).unwrap();
        assert_eq!(cluster.rows("SELECT n, wh::INT FROM ends").await, json!([[3, 9]]));
        back_up(&cluster, second.path());
        cluster.ask("DROP TABLE t PURGE").await;
    }
}

/// `02dc40cf` saved `p/1`, updated all rows, deleted most, saved `p/2` and `p/3`, and retracted the last.
/// Its place does not tell that one from an updated batch, since an earlier restore may have changed the order.
#[tokio::test]
async fn no_retraction_is_confirmed_of_a_batch_whose_rows_an_earlier_release_has_updated() {
    let cluster = Cluster::start(1);
    let first = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end/backup/updated");
    let retract = |seq: u64| send(&cluster, "DELETE", &seq.to_string(), "").0;
    restore(&cluster, &first).unwrap();
    cluster.put(0, 4, "n\n4\n").await.unwrap();
    assert_eq!([1, 2, 3, 4].map(retract), [409, 200, 409, 200]);
    for (change, status) in [("UPDATE t SET n = n + 1", 409), ("TRUNCATE t", 200)] {
        cluster.ask(change).await;
        assert_eq!([1, 2, 3, 4].map(retract), [status, 200, status, 200]);
        let second = TempDir::new().unwrap();
        back_up(&cluster, second.path());
        cluster.ask("DROP TABLE t PURGE").await;
        restore(&cluster, second.path()).unwrap();
        assert_eq!([1, 2, 3, 4].map(retract), [status, 200, status, 200]);
    }
}

#[tokio::test]
async fn an_earlier_statement_bars_no_retraction_of_a_batch_that_has_lost_only_a_column() {
    let cluster = Cluster::start(1);
    let first = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end/backup/updated");
    restore(&cluster, &first).unwrap();
    cluster.ask("ALTER TABLE t ADD note TEXT").await;
    for seq in 4..7 {
        cluster.put(0, seq, &format!("n,note\n{seq},a\n0,b\n")).await.unwrap();
    }
    cluster.ask("DELETE FROM t WHERE n = 6").await;
    cluster.ask("ALTER TABLE t DROP note").await;
    for whole in ["4", "5"] {
        let second = TempDir::new().unwrap();
        back_up(&cluster, second.path());
        cluster.ask("DROP TABLE t PURGE").await;
        restore(&cluster, second.path()).unwrap();
        assert_eq!([whole, "6"].map(|seq| send(&cluster, "DELETE", seq, "").0), [200, 409]);
    }
}
