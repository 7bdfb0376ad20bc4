//! What a cluster may have stored, though it would take neither the declaration nor the rows from a client.

use std::path::Path;

use serde_json::json;
use tempfile::TempDir;

use super::{back_up, restore};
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
