//! A keyed table keeps the order of its batches through a backup, and so the rows that count.

use std::{fs, path::Path};

use serde_json::{Value, json};
use tallyfold_backup::PartReader;
use tempfile::TempDir;

use super::{back_up, mishaps::drop_and_restore, restore, run, send};
use crate::{
    harness::{Cluster, eventually, raw_text, text},
    relay::forging_relay,
};

const TABLE: &str = "CREATE TABLE t (meter INT, ts TIMESTAMP, v INT, PRIMARY KEY (meter, ts)) \
    WITH (time_column = 'ts', cluster_by = 'v')";
const BATCHES: u64 = 40;

/// Each of the first batches brings five new meters, with a value that gets a home of its own. The others correct
/// meters of all those, one of them twice.
fn batch(seq: u64) -> String {
    let meters = match seq {
        0..8 => Vec::from_iter(5 * seq..5 * seq + 5),
        _ => Vec::from_iter([7, 3, 11, 7, 13].map(|step| seq * step % 40)),
    };
    let row = |(nth, meter)| {
        format!("{meter},2020-01-01T0{}:00:00Z,{}\n", seq % 2, 10 * seq + nth * u64::from(seq >= 8))
    };
    format!("meter,ts,v\n{}", String::from_iter((0..).zip(meters).map(row)))
}

fn get(cluster: &Cluster, path: &str) -> String {
    let request =
        format!("GET /v1/tables/t/{path} HTTP/1.0\r\nhost: localhost\r\naccept: text/csv\r\n\r\n");
    let (status, body) = raw_text(cluster.node(0).http, &request, false);
    assert_eq!(status, 200, "{body}");
    body
}

fn listing(cluster: &Cluster) -> Vec<Value> {
    get(cluster, "batches").lines().map(|line| line.parse().unwrap()).collect()
}

/// How many rows the files of a folder have.
fn rows_in(folder: &Path) -> usize {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let read = |path| PartReader::new(fs::read(path).unwrap().into()).unwrap();
    files.filter(|path| path.is_file()).flat_map(read).map(|it| it.unwrap().1.num_rows()).sum()
}

#[tokio::test]
async fn a_restore_gives_the_same_winners_and_the_same_batches() {
    back_up_and_restore("--read-all", "versions", restore).await;
}

#[tokio::test]
async fn so_does_a_restore_of_files_that_have_the_current_rows_apart() {
    back_up_and_restore("--current-rows", "superseded", restore).await;
}

/// All nodes share this machine's folders, so a relay refuses in their place.
#[tokio::test]
async fn so_does_a_restore_from_a_folder_that_the_workers_cannot_read() {
    back_up_and_restore("--read-all", "versions", |cluster, folder| {
        let url = forging_relay(cluster.node(0).http, |request, reply| {
            assert!(!request.starts_with("POST /v1/restore/batches-of-files"));
            if request.starts_with("POST /v1/restore/check") {
                let body = r#"{"error":{"code":"bad_request","message":"no such folder","retryable":false}}"#;
                *reply = format!("HTTP/1.1 400 Bad Request\r\ncontent-length: {}\r\n\r\n{body}", body.len()).into();
            }
            true
        });
        run(cluster, ["restore", "--url", &url, "--from"], folder).inspect(|said| {
            assert!(said.contains("all rows pass through this machine"), "{said}");
        })
    })
    .await;
}

/// With that flag, the superseded rows lie in that folder.
async fn back_up_and_restore(
    flag: &str,
    subfolder: &str,
    restore: fn(&Cluster, &Path) -> Result<String, String>,
) {
    let back_up = |cluster, folder| run(cluster, ["backup", flag, "--to"], folder).unwrap();
    let (cluster, folder) = (Cluster::start(9), TempDir::new().unwrap());
    cluster.ask(TABLE).await;
    for seq in 0..BATCHES {
        if seq == 20 {
            back_up(&cluster, folder.path());
            cluster.ask("ALTER TABLE t ADD COLUMN note TEXT").await;
        }
        assert_eq!(send(&cluster, "PUT", &seq.to_string(), &batch(seq)).0, 200);
    }
    let listed = listing(&cluster);
    assert!(listed.iter().map(|line| line["seq"].as_u64().unwrap()).eq(0..BATCHES));
    assert!(listed.iter().any(|line| line["parts"].as_array().unwrap().len() > 1), "{listed:?}");
    let (status, refusal) =
        send(&cluster, "PUT", "99", "meter,ts,v\n1,2020-01-01,1\n,2020-01-01,2\n");
    assert_eq!((status, &refusal["error"]["code"]), (400, &json!("bad_row")), "{refusal}");
    assert_eq!(send(&cluster, "DELETE", "30", "").0, 200);
    cluster.ask("DELETE FROM t WHERE meter = 17").await;

    back_up(&cluster, folder.path());
    assert!(back_up(&cluster, folder.path()).contains("0 files written"));
    let (all, files) = ("SELECT * FROM t ORDER BY meter, ts", folder.path().join("tables/t"));
    let current = cluster.rows(all).await.as_array().unwrap().len();
    assert_eq!(rows_in(&files), if flag == "--current-rows" { current } else { 0 });
    assert!(rows_in(&files) + rows_in(&files.join(subfolder)) > current + 100);

    let other = Cluster::start(6);
    restore(&other, folder.path()).unwrap();
    let seqs =
        |cluster| Vec::from_iter(listing(cluster).into_iter().map(|line| line["seq"].clone()));
    assert_eq!(seqs(&other), seqs(&cluster));
    for seq in 0..BATCHES {
        let (_, replay) = send(&other, "PUT", &seq.to_string(), &batch(seq));
        assert_eq!((&replay["duplicate"], &replay["rows"]), (&json!(true), &json!(5)), "{seq}");
        assert_eq!(send(&other, "PUT", &seq.to_string(), &batch(seq + 1)).0, 409);
        let path = format!("batches/p/{seq}");
        assert!(seq == 30 || get(&other, &path) == get(&cluster, &path), "{seq}");
    }
    // The superseded rows count again in the same order.
    for seq in (25..BATCHES).rev() {
        assert_eq!(other.rows(all).await, cluster.rows(all).await, "before {seq} is retracted");
        for cluster in [&cluster, &other] {
            assert_eq!(send(cluster, "DELETE", &seq.to_string(), "").0, 200);
        }
    }

    let superseded = fs::read_dir(files.join(subfolder)).unwrap().next().unwrap().unwrap().path();
    fs::write(&superseded, "damaged").unwrap();
    other.ask("DROP TABLE t PURGE").await;
    assert!(restore(&other, folder.path()).unwrap_err().contains(subfolder));
}

#[tokio::test]
async fn a_restore_bars_just_the_retractions_that_were_barred() {
    for has_later_batch in [false, true] {
        let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
        cluster.ask("CREATE TABLE t (meter INT PRIMARY KEY, wh INT)").await;
        cluster.put(0, 1, "meter,wh\n1,\n").await.unwrap();
        cluster.put(0, 2, "meter,wh\n1,5\n").await.unwrap();
        cluster.ask("ALTER TABLE t ALTER wh SET NOT NULL").await;
        let save_later = async || cluster.put(0, 3, "meter,wh\n1,6\n").await.unwrap();
        if has_later_batch {
            save_later().await;
        }
        back_up(&cluster, folder.path());
        cluster.ask("DROP TABLE t PURGE").await;
        restore(&cluster, folder.path()).unwrap();
        save_later().await;
        for (seq, status) in [(3, 200), (2, 409)] {
            assert_eq!(send(&cluster, "DELETE", &seq.to_string(), "").0, status);
        }
        assert_eq!(cluster.rows("SELECT wh FROM t").await, json!([[5]]));
    }
}

#[tokio::test]
async fn parts_that_were_given_up_and_sent_again_are_restored() {
    let (cluster, folder) = (Cluster::start(6), TempDir::new().unwrap());
    cluster.ask(TABLE).await;
    for seq in 0..12 {
        cluster.put(0, seq, &batch(seq)).await.unwrap();
    }
    cluster.local.command(&["down"]).unwrap();
    let nodes = (0..6).map(|node| cluster.local.dir().join(format!("n{node}/data/shards")));
    for shard in nodes.flat_map(fs::read_dir).flatten().map(Result::unwrap) {
        if shard.file_name().to_string_lossy().contains("-1-") {
            fs::remove_dir_all(shard.path()).unwrap();
        }
    }
    cluster.local.up().unwrap();
    eventually("they are given up", || {
        let give_up = ["cluster", "give-up", "--table", "t"];
        let asked = text(&cluster.run(&give_up, b"").stderr);
        let confirm = ["--confirm", asked.split_whitespace().last().unwrap_or_default()];
        asked.contains("--confirm")
            && cluster.command(&give_up).args(confirm).output().unwrap().status.success()
    });
    for seq in 0..12 {
        eventually("it is saved", || send(&cluster, "PUT", &seq.to_string(), &batch(seq)).0 == 200);
    }
    let rows = cluster.rows("SELECT * FROM t ORDER BY 1, 2").await;
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT * FROM t ORDER BY 1, 2").await, rows);
}

#[tokio::test]
async fn a_check_that_is_not_valid_bars_no_retraction_after_a_restore() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, n INT)").await;
    cluster.put(0, 1, "k,n\n1,-5\n").await.unwrap();
    cluster.ask("ALTER TABLE t ADD CHECK (n >= 0) NOT VALID").await;
    cluster.put(0, 2, "k,n\n1,5\n").await.unwrap();
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(send(&cluster, "DELETE", "2", "").0, 200);
}

#[tokio::test]
async fn the_rules_that_an_earlier_restore_declares_bar_the_revival_of_a_flaw() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, n INT)").await;
    cluster.put(0, 1, "k,n\n1,-5\n").await.unwrap();
    cluster.put(0, 2, "k,n\n1,5\n").await.unwrap();
    cluster.ask("ALTER TABLE t ADD CHECK (n >= 0) NOT VALID").await;
    let inventory = cluster.client(0).get("/v1/backup").await.unwrap();
    let inventory: serde_json::Value = serde_json::from_slice(&inventory).unwrap();
    let declared = &inventory["manifest"]["tables"][0]["spec"]["declared"];
    let rules = serde_json::json!({"rules": ["t", declared]});
    cluster.client(0).post("/v1/restore/declaration", &rules).await.unwrap();
    assert_eq!(send(&cluster, "DELETE", "2", "").0, 409);
}
