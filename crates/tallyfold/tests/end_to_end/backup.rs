//! `tallyfold backup` and `tallyfold restore`, between real clusters. S3 and DuckDB are in `tests/backup`.

mod earlier;
mod expiry;
mod holds;
mod increments;
mod keys;
mod mishaps;
mod regions;
mod renames;
mod restored;
mod states;
mod stored;

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tallyfold_client::Failure;
use tempfile::TempDir;

use crate::harness::{Cluster, eventually, raw, refusal, signal, text};

const QUERIES: [&str; 4] = [
    "SELECT k, count(*), sum(d), var_pop(x), min(ts), count(DISTINCT n), count(note) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT * FROM t ORDER BY n",
    "SELECT * FROM days ORDER BY 1, 2",
    "SELECT * FROM total",
];

/// Ten rows, whose `n` begin at ten times the seq.
fn batch(seq: u64) -> String {
    let row = |n: u64| {
        format!("k{},{n},{n}.25,{},2020-01-0{}T12:00:00Z\n", n % 3, (n as f64).sin(), 1 + n % 4)
    };
    format!("key,n,d,x,ts\n{}", String::from_iter((seq * 10..seq * 10 + 10).map(row)))
}

async fn filled(nodes: usize, settings: &[&str]) -> Cluster {
    let cluster = Cluster::with_settings(nodes, settings);
    let table = "CREATE TABLE t (key TEXT, n INT NOT NULL, d DECIMAL(9,2), x FLOAT8, ts TIMESTAMP) \
        WITH (time_column = 'ts', retention = '20000 days', placement = 'scattered')";
    cluster.ask(table).await;
    for seq in 0..12 {
        cluster.put(0, seq, &batch(seq)).await.unwrap();
    }
    cluster
}

/// What a command prints, as an error if it fails.
fn run<const WORDS: usize>(
    cluster: &Cluster,
    command: [&str; WORDS],
    folder: &Path,
) -> Result<String, String> {
    let output = cluster.command(&command).arg(folder).output().unwrap();
    let printed = text(&output.stdout) + &text(&output.stderr);
    if output.status.success() { Ok(printed) } else { Err(printed) }
}

fn back_up(cluster: &Cluster, folder: &Path) -> String {
    run(cluster, ["backup", "--to"], folder).unwrap()
}

fn restore(cluster: &Cluster, folder: &Path) -> Result<String, String> {
    run(cluster, ["restore", "--from"], folder)
}

fn files(folder: &Path) -> BTreeSet<PathBuf> {
    fs::read_dir(folder.join("tables/t")).unwrap().map(|file| file.unwrap().path()).collect()
}

/// The status and the reply of a request about a batch of the producer `p`.
fn send(cluster: &Cluster, method: &str, seq_and_query: &str, csv: &str) -> (u16, Value) {
    let request = format!(
        "{method} /v1/tables/t/batches/p/{seq_and_query} HTTP/1.1\r\nhost: localhost\r\n\
         content-type: text/csv\r\ncontent-length: {}\r\n\r\n{csv}",
        csv.len()
    );
    raw(cluster.node(0).http, &request, false)
}

async fn assert_same_answers(one: &Cluster, other: &Cluster) {
    for sql in QUERIES {
        assert_eq!(one.rows(sql).await, other.rows(sql).await, "{sql}");
    }
}

/// Nothing that the producer has ever sent may count again.
async fn replay_everything(cluster: &Cluster) {
    for seq in 0..12 {
        assert!(cluster.put(0, seq, &batch(seq)).await.unwrap().duplicate, "batch {seq}");
        assert_eq!(refusal(cluster.put(0, seq, &batch(99).replace("key", "k")).await).status, 409);
    }
    assert_eq!(
        send(cluster, "PUT", "20?replaces=p/2", &batch(20).replace("key", "k")).1["duplicate"],
        true
    );
    assert_eq!(send(cluster, "PUT", "21?replaces=p/2", &batch(21).replace("key", "k")).0, 409);
    assert_eq!(send(cluster, "DELETE", "1", "").0, 200);
}

#[tokio::test]
async fn a_restore_has_the_same_answers_views_removals_and_identities() {
    let source = filled(4, &[]).await;
    for sql in [
        "ALTER TABLE t RENAME COLUMN key TO k",
        "ALTER TABLE t ADD COLUMN note TEXT",
        "INSERT INTO t (k, n, note) VALUES ('é', 1000, 'inserted')",
        "DELETE FROM t WHERE n IN (33, 34) OR n BETWEEN 50 AND 59",
        "CREATE MATERIALIZED VIEW days AS SELECT k, date_trunc('day', ts), sum(d) FROM t GROUP BY 1, 2",
        "CREATE VIEW total AS SELECT sum(sum) FROM days",
        "CREATE TABLE \"No/rows\" (a INT, b TEXT)",
        "ALTER TABLE \"No/rows\" RENAME a TO c, RENAME b TO a, RENAME c TO b",
    ] {
        source.ask(sql).await;
    }
    assert_eq!(send(&source, "DELETE", "1", "").0, 200);
    assert_eq!(send(&source, "PUT", "20?replaces=p/2", &batch(20).replace("key", "k")).0, 200);
    source.client(0).advance("t", "topic/0", 0..77).await.unwrap();

    let folder = TempDir::new().unwrap();
    assert!(back_up(&source, folder.path()).contains("t: 99 rows"));
    let restored = Cluster::start(3);
    assert!(restore(&restored, folder.path()).unwrap().contains("restoring: "));
    replay_everything(&restored).await;
    assert_same_answers(&source, &restored).await;
    assert_eq!(restored.client(0).offsets("t", None).await.unwrap()[0].offset, 77);
    assert_eq!(restored.client(0).tables().await.unwrap().len(), 2);
    assert!(restore(&restored, folder.path()).unwrap_err().contains("already"));

    // A batch that has lost rows twice is still known by all that it once had.
    assert!(
        run(&restored, ["backup", "--to"], folder.path()).unwrap_err().contains("another cluster")
    );
    restored.ask("DELETE FROM t WHERE n = 35").await;
    let second_folder = TempDir::new().unwrap();
    back_up(&restored, second_folder.path());
    let again = Cluster::start(1);
    restore(&again, second_folder.path()).unwrap();
    replay_everything(&again).await;
    assert_same_answers(&restored, &again).await;
}

#[tokio::test]
async fn a_later_backup_writes_only_what_has_changed() {
    let cluster = filled(4, &["epoch_batches=2"]).await;
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    back_up(&cluster, folder);
    let first = files(folder);
    assert!(first.len() > 1 && back_up(&cluster, folder).contains("0 files written"));

    // An interrupted backup has no manifest, and a file that was never finished.
    fs::remove_file(folder.join("manifest.json")).unwrap();
    let unfinished = first.first().unwrap();
    fs::rename(unfinished, unfinished.with_extension("parquet#1")).unwrap();
    assert!(back_up(&cluster, folder).contains("1 file written"));
    assert_eq!(files(folder), first);

    // Another replica writes the rows of a worker that is dead.
    signal(cluster.node(3).pid, Signal::SIGKILL);
    cluster.put(0, 12, &batch(12)).await.unwrap();
    assert!(back_up(&cluster, folder).contains("1 file written"));
    assert!(files(folder).is_superset(&first));

    cluster.ask("DELETE FROM t WHERE n = 5").await;
    let printed = back_up(&cluster, folder);
    assert!(printed.contains("1 file written") && printed.contains("1 deleted"), "{printed}");
    let restored = Cluster::start(1);
    restore(&restored, folder).unwrap();
    assert_eq!(
        restored.rows("SELECT count(*), min(n) FROM t WHERE n >= 5").await,
        json!([[124, 6]])
    );

    cluster.ask("TRUNCATE t").await;
    assert!(back_up(&cluster, folder).contains("t: 0 rows"));
}

#[tokio::test]
async fn expired_rows_leave_a_backup() {
    let cluster = filled(1, &[]).await;
    cluster.put(0, 12, "n,ts\n1000,\n").await.unwrap();
    let folder = TempDir::new().unwrap();
    assert!(back_up(&cluster, folder.path()).contains("t: 121 rows"));
    cluster.put(0, 13, &format!("n,ts\n1001,{}\n", chrono::Utc::now().to_rfc3339())).await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '30 days')").await;
    eventually("the old rows expired", || back_up(&cluster, folder.path()).contains("t: 2 rows"));
    let restored = Cluster::start(1);
    restore(&restored, folder.path()).unwrap();
    assert_eq!(restored.rows("SELECT n FROM t ORDER BY 1").await, json!([[1000], [1001]]));
}

#[tokio::test]
async fn a_damaged_or_incomplete_backup_is_refused_by_name() {
    let source = filled(1, &[]).await;
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    back_up(&source, folder);
    let target = Cluster::start(1);
    for file in [files(folder).pop_first().unwrap(), folder.join("manifest.json")] {
        let whole = fs::read(&file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [Some(flipped), Some(whole[..whole.len() - 1].to_vec()), None] {
            damaged.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
            let printed = restore(&target, folder).unwrap_err();
            assert!(printed.contains(file.file_name().unwrap().to_str().unwrap()), "{printed}");
            assert!(target.client(0).tables().await.unwrap().is_empty());
        }
        fs::write(&file, whole).unwrap();
    }
    restore(&target, folder).unwrap();
}

#[tokio::test]
async fn only_an_administrator_may_back_up_or_restore() {
    let cluster = Cluster::secure(1);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let token = cluster.token("create ann --rights read,write,remove");
    let ann = cluster.bearer(0, Some(&token));
    let outcomes: [Result<(), Failure>; 9] = [
        ann.get("/v1/backup").await.map(drop),
        ann.post("/v1/backup/parts", &json!({})).await.map(drop),
        ann.post("/v1/backup/hold-erasure", &()).await.map(drop),
        ann.post("/v1/backup/touches", &1).await.map(drop),
        ann.post("/v1/restore/check", &json!({})).await.map(drop),
        ann.post("/v1/restore/batches-of-files", &json!({})).await.map(drop),
        ann.restore("{}", Default::default()).await.map(drop),
        ann.post("/v1/restore/table", &json!({})).await.map(drop),
        ann.post("/v1/restore/view", &json!({})).await.map(drop),
    ];
    assert_eq!(outcomes.map(|outcome| refusal(outcome).status), [403; 9]);
    assert!(cluster.client(0).get("/v1/backup").await.is_ok());
}
