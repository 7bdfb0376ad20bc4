//! A folder whose ledger is in format 3 gives the replies that the version which wrote it gave.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, eventually, raw_text},
    removals::files_with,
};

/// `write.py` there says what the folder holds.
const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/golden-3");
/// Its deletions must go on waiting, and its dropped tables stay, whenever this test runs.
const SETTINGS: [&str; 2] = ["epoch_batches=4", "erase_within_ms=3153600000000"];

/// A request's method, path and body, and its reply's status and body.
type Exchange = (String, String, String, u16, String);

/// The values of a reply, less what differs from one asking to the next.
fn essence(body: &str) -> Vec<Value> {
    let values = body.lines().filter(|line| line.starts_with('{'));
    let values = values.map(|line| serde_json::from_str::<Value>(line).expect(line));
    let essence = |value: Value| match value.get("columns") {
        Some(_) => json!([value["rows"], value["complete"], value["given_up"]]),
        None => value.pointer("/error/code").unwrap_or(&value).clone(),
    };
    values.map(essence).collect()
}

#[tokio::test]
async fn a_folder_of_format_3_gives_the_same_answers_listings_and_replies_to_retries() {
    let cluster = Cluster::with_settings(1, &SETTINGS);
    let data = cluster.node(0).data_dir;
    cluster.local.command(&["down"]).unwrap();
    fs::remove_dir_all(&data).unwrap();
    let copied = Command::new("cp").arg("-r").arg(format!("{GOLDEN}/data")).arg(&data).status();
    assert!(copied.unwrap().success());

    let exchanges = fs::read(format!("{GOLDEN}/replies.json")).unwrap();
    let exchanges: Vec<Exchange> = serde_json::from_slice(&exchanges).unwrap();
    for dropped in ["dropped1", "dropped2"] {
        cluster.local.up().unwrap();
        for (method, path, body, status, reply) in &exchanges {
            let headers = format!("content-type: text/csv\r\ncontent-length: {}", body.len());
            let request =
                format!("{method} {path} HTTP/1.1\r\nhost: 127.0.0.1\r\n{headers}\r\n\r\n{body}");
            let (given_status, given) = raw_text(cluster.node(0).http, &request, false);
            assert_eq!((given_status, essence(&given)), (*status, essence(reply)), "{request}");
        }
        cluster.ask(&format!("UNDROP TABLE {dropped}")).await;
        assert_eq!(cluster.rows(&format!("SELECT sum(n) FROM {dropped}")).await, json!([[102]]));
        // This has the ledger make a checkpoint in today's format.
        cluster.ask(&format!("DROP TABLE {dropped} PURGE")).await;
        let head = fs::read_dir(data.join("ledger")).unwrap().flatten();
        let head = head.map(|it| it.path().join("head")).find(|it| it.exists()).unwrap();
        eventually("it is converted", || fs::read(&head).unwrap()[12] == 4);
        cluster.local.command(&["down"]).unwrap();
    }
}

/// A node that is stopped, and has a copy of one of the small folders.
pub fn stopped_on(folder: &str) -> (Cluster, PathBuf) {
    let cluster = Cluster::with_settings(1, &["epoch_batches=2"]);
    let data = cluster.node(0).data_dir;
    cluster.local.command(&["down"]).unwrap();
    fs::remove_dir_all(&data).unwrap();
    let copied = Command::new("cp").arg("-r").arg(format!("{GOLDEN}/{folder}")).arg(&data).status();
    assert!(copied.unwrap().success());
    (cluster, data)
}

/// Starts the node without the manifests of its batches, and gives the seqs that it then lists.
async fn seqs_without_manifests(cluster: &Cluster, data: &Path) -> Vec<u64> {
    let manifests = data.join("manifests/0-0");
    fs::remove_dir_all(&manifests).unwrap();
    cluster.local.up().unwrap();
    eventually("they are back", || ["7", "9", "11"].iter().all(|it| manifests.join(it).exists()));
    cluster.client(0).all_batches("t").await.unwrap().iter().map(|it| it.seq).collect()
}

#[tokio::test]
async fn a_manifest_that_was_gone_before_the_upgrade_is_made_again_if_its_seqs_counted_upwards() {
    let (cluster, data) = stopped_on("tombstones");
    assert_eq!(seqs_without_manifests(&cluster, &data).await, [0]);
}

/// The folder has eight batches with these seqs, of which the second has lost a row to an erasure.
#[tokio::test]
async fn a_segment_of_format_3_learns_its_seqs_while_the_manifests_are_there() {
    let (cluster, data) = stopped_on("shuffled");
    let segment = || fs::read(data.join("shards/0-0-1/0-13.segment")).unwrap();
    let old = segment();
    cluster.local.up().unwrap();
    // That is when the audit begins.
    tokio::time::sleep(Duration::from_secs(30)).await;
    eventually("it is written anew", || segment() != old);
    cluster.local.command(&["down"]).unwrap();
    assert_eq!(seqs_without_manifests(&cluster, &data).await, [1 << 40, 7, 3, 1 << 50, 5, 4, 9, 8]);
}

/// The folder has the batches 0 to 7, of which all but the first were retracted, erased and sealed.
#[tokio::test]
async fn retractions_that_format_3_has_sealed_outlast_their_manifests() {
    let (cluster, data) = stopped_on("tombstones");
    let manifests = data.join("manifests/1073741824-0");
    let count = || {
        fs::read_dir(&manifests)
            .map_or(0, |files| files.flatten().filter(|it| it.path().extension().is_none()).count())
    };
    let sealed = count();
    cluster.local.up().unwrap();
    cluster.ask("CREATE TABLE other (n INT)").await;
    let log = || fs::read_to_string(data.with_file_name("node.log")).unwrap();
    eventually("all are kept", || log().matches("keeps these retractions").count() == sealed);

    cluster.local.command(&["down"]).unwrap();
    fs::remove_dir_all(&manifests).unwrap();
    cluster.local.up().unwrap();
    eventually("they are back", || count() == sealed);
    assert_eq!(cluster.client(0).all_batches("t").await.unwrap().len(), 1);
}

#[tokio::test]
async fn an_erasure_takes_a_cluster_by_value_out_of_all_that_format_3_has_written() {
    let cluster = Cluster::with_settings(1, &["epoch_batches=4", "erase_within_ms=600"]);
    let data = cluster.node(0).data_dir;
    cluster.local.command(&["down"]).unwrap();
    fs::remove_dir_all(&data).unwrap();
    let copied = Command::new("cp").arg("-r").arg(format!("{GOLDEN}/data")).arg(&data).status();
    assert!(copied.unwrap().success());
    // This is how a list of keys has the text "all".
    let places = || files_with(b"\x02\x03all", &data);
    for kind in ["manifests", "index-", "head", "shards"] {
        assert!(places().iter().any(|path| path.to_string_lossy().contains(kind)), "{kind}");
    }

    cluster.local.up().unwrap();
    let rest = "SELECT k, count(*) FROM t1 WHERE k IN ('k0', 'k1', 'k2') GROUP BY 1 ORDER BY 1";
    let before = cluster.rows(rest).await;
    let listed = cluster.client(0).all_batches("t1").await.unwrap().len();
    for table in ["t1", "t2"] {
        cluster.ask(&format!("DELETE FROM {table} WHERE k = 'all'")).await;
    }
    let deadline = Instant::now() + Duration::from_secs(90);
    while cluster.rows("SELECT bool_and(done) FROM system.erasures").await != json!([[true]]) {
        assert!(Instant::now() < deadline, "the erasure does not end");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(places(), [] as [PathBuf; 0]);

    cluster.local.command(&["down"]).unwrap();
    cluster.local.up().unwrap();
    assert_eq!(cluster.rows(rest).await, before);
    assert_eq!(cluster.client(0).all_batches("t1").await.unwrap().len(), listed);
}

/// The folder has six batches, each of which has lost the row of one name to an erasure that is done.
#[tokio::test]
async fn a_cluster_by_value_whose_rows_format_3_has_erased_goes_after_the_upgrade() {
    let (cluster, data) = stopped_on("erased");
    let places = || files_with("Zq7-private-Xk2", &data);
    assert!(!places().is_empty());
    cluster.local.up().unwrap();
    // That is when the audit begins.
    tokio::time::sleep(Duration::from_secs(30)).await;
    eventually("it is in no file", || places().is_empty());
    assert_eq!(cluster.rows("SELECT count(*) FROM t WHERE name = 'public'").await, json!([[6]]));
    assert_eq!(cluster.client(0).all_batches("t").await.unwrap().len(), 6);
}
