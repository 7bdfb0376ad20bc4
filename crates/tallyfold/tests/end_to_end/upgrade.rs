//! The folders of earlier releases are migrated, and then give the replies that those releases gave.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use serde_json::{Value, json};

use crate::{
    harness::{Cluster, eventually, raw_text, text},
    removals::files_with,
};

/// The `write.py` in each of its folders `golden-*` says what that holds.
pub const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end");
/// Its deletions must go on waiting, and its dropped tables stay, whenever this test runs.
pub const SETTINGS: [&str; 2] = ["epoch_batches=4", "erase_within_ms=3153600000000"];

/// A request's method, path and body, and its reply's status and body.
pub type Exchange = (String, String, String, u16, String);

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

/// A cluster that is stopped, and has a copy of a golden folder for each of its nodes.
pub fn stopped_on_all(folders: &[&str], settings: &[&str]) -> Cluster {
    let cluster = Cluster::with_settings(folders.len(), settings);
    cluster.local.command(&["down"]).unwrap();
    (0..).zip(folders).for_each(|(node, folder)| put_back(folder, &cluster.node(node).data_dir));
    cluster
}

pub fn put_back(golden: &str, to: &Path) {
    fs::remove_dir_all(to).unwrap();
    let copied = Command::new("cp").arg("-r").arg(format!("{GOLDEN}/{golden}")).arg(to).status();
    assert!(copied.unwrap().success());
}

/// The four nodes of format 4, at other addresses than they had.
pub fn crashed_cluster() -> Cluster {
    let folders = ["golden-4/n0", "golden-4/n1", "golden-4/n2", "golden-4/n3"];
    stopped_on_all(&folders, &[SETTINGS[0], SETTINGS[1], "has_moved=true"])
}

pub fn exchanges(golden: &str, file: &str) -> Vec<Exchange> {
    serde_json::from_slice(&fs::read(format!("{GOLDEN}/{golden}/{file}.json")).unwrap()).unwrap()
}

/// Sends the request of an exchange again, and gives the status and the body of the reply.
pub fn repeat(cluster: &Cluster, (method, path, body, ..): &Exchange) -> (u16, String) {
    let headers = format!("content-type: text/csv\r\ncontent-length: {}", body.len());
    let request = format!("{method} {path} HTTP/1.1\r\nhost: 127.0.0.1\r\n{headers}\r\n\r\n{body}");
    raw_text(cluster.node(0).http, &request, false)
}

#[track_caller]
pub fn assert_same_replies(cluster: &Cluster, golden: &str) {
    for exchange @ (_, path, body, status, reply) in &exchanges(golden, "replies") {
        let (given_status, given) = repeat(cluster, exchange);
        let expected = match golden == "golden-3" && body.contains("as_of") {
            // The table was altered since, which under format 3 may have given it its name.
            true => (404, vec!["unknown_table".into()]),
            false => (*status, essence(reply)),
        };
        assert_eq!((given_status, essence(&given)), expected, "{path} {body}\n{given}");
    }
}

/// Starts a cluster twice, and checks all that it has each time.
pub async fn assert_opens_whole(cluster: &Cluster, golden: &str, sum_of_dropped: u32) {
    for dropped in ["dropped1", "dropped2"] {
        cluster.local.up().unwrap();
        assert_same_replies(cluster, golden);
        cluster.ask(&format!("UNDROP TABLE {dropped}")).await;
        let sum = cluster.rows(&format!("SELECT sum(n) FROM {dropped}")).await;
        assert_eq!(sum, json!([[sum_of_dropped]]));
        cluster.ask(&format!("DROP TABLE {dropped} PURGE")).await;
        for node in cluster.local.nodes().unwrap() {
            assert!(!node.data_dir.join("migrating").exists());
        }
        cluster.local.command(&["down"]).unwrap();
    }
}

#[tokio::test]
async fn a_folder_of_format_3_gives_the_same_answers_listings_and_replies_to_retries() {
    assert_opens_whole(&stopped_on_all(&["golden-3/data"], &SETTINGS), "golden-3", 102).await;
}

#[tokio::test]
async fn so_does_one_that_format_4_had_begun_to_convert() {
    assert_opens_whole(&stopped_on_all(&["golden-4/from-3"], &SETTINGS), "golden-3", 102).await;
}

#[tokio::test]
async fn so_does_a_cluster_of_format_4_that_crashed_with_different_logs() {
    assert_opens_whole(&crashed_cluster(), "golden-4", 116).await;
}

/// The first start is at the version that the folders were written under, and the second at the newest.
#[tokio::test]
async fn so_does_one_of_format_5_before_and_after_the_upgrade_is_final() {
    let folders = ["golden-5/n0", "golden-5/n1", "golden-5/n2", "golden-5/n3"];
    let cluster = stopped_on_all(&folders, &[SETTINGS[0], SETTINGS[1], "has_moved=true"]);
    cluster.local.up().unwrap();
    assert_same_replies(&cluster, "golden-5");
    eventually("it is final", || cluster.run(&["cluster", "finalize"], b"").status.success());
    cluster.local.command(&["down"]).unwrap();
    assert_opens_whole(&cluster, "golden-5", 105).await;
}

#[tokio::test]
async fn a_backup_of_that_cluster_gives_the_same_answers() {
    let cluster = Cluster::start(1);
    let restore = cluster.run(&["restore", "--from", &format!("{GOLDEN}/golden-5/backup")], b"");
    assert!(restore.status.success(), "{}", text(&restore.stderr));
    for (method, _, body, _, reply) in exchanges("golden-5", "replies") {
        if method == "POST" && !body.contains("as_of") {
            let [asked, reply] =
                [body, reply].map(|it| serde_json::from_str::<Value>(&it).unwrap());
            assert_eq!(
                cluster.rows(asked["sql"].as_str().unwrap()).await,
                reply["rows"],
                "{asked}"
            );
        }
    }
}

/// A node that is stopped, and has a copy of one of the small folders.
pub fn stopped_on(folder: &str) -> (Cluster, PathBuf) {
    let cluster = stopped_on_all(&[&format!("golden-3/{folder}")], &["epoch_batches=2"]);
    let data = cluster.node(0).data_dir;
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
    assert_ne!(segment(), old);
    cluster.local.command(&["down"]).unwrap();
    assert_eq!(seqs_without_manifests(&cluster, &data).await, [1 << 40, 7, 3, 1 << 50, 5, 4, 9, 8]);
}

/// The folder has the batches 0 to 7, of which all but the first were retracted, erased and sealed.
#[tokio::test]
async fn retractions_that_format_3_has_sealed_outlast_their_manifests() {
    let (cluster, data) = stopped_on("tombstones");
    cluster.local.up().unwrap();
    assert!(!data.join("manifests/1073741824-0").exists());
    assert_eq!(cluster.client(0).all_batches("t").await.unwrap().len(), 1);
}

#[tokio::test]
async fn an_erasure_takes_a_cluster_by_value_out_of_all_that_format_3_has_written() {
    let cluster = stopped_on_all(&["golden-3/data"], &["epoch_batches=4", "erase_within_ms=600"]);
    let data = cluster.node(0).data_dir;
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
    assert_eq!(places(), [] as [PathBuf; 0]);
    assert_eq!(cluster.rows("SELECT count(*) FROM t WHERE name = 'public'").await, json!([[6]]));
    assert_eq!(cluster.client(0).all_batches("t").await.unwrap().len(), 6);
}
