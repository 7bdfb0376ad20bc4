//! Corrections and erasure on real processes.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use arrow::{array::AsArray, datatypes::Int64Type};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tallyfold_client::{Failure, Format, QueryRequest};
use tallyfold_host::{Host, LocalMachine};
use tallyfold_model::{Column, ColumnType, KeySet, Placement, Snapshot, Span, Table, TableSpec};
use tallyfold_store::{Scan, Store, StoreConfig};

use crate::harness::{Cluster, eventually, is_listening, refusal, signal, text};

const TOTALS: &str = "SELECT count(*), min(n), max(n), approx_count_distinct(who) FROM t";

async fn create(cluster: &Cluster) {
    cluster
        .ask("CREATE TABLE t (n BIGINT, who TEXT, ts TIMESTAMP) WITH (time_column = 'ts')")
        .await;
    cluster
        .ask(
            "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', ts), count(*), min(n), max(n), \
             approx_count_distinct(who) FROM t GROUP BY 1",
        )
        .await;
}

fn csv(rows: impl IntoIterator<Item = (u64, impl std::fmt::Display)>) -> String {
    let line = |(n, who)| format!("{n},{who},2027-01-01 {:02}:00:00\n", n % 24);
    format!("n,who,ts\n{}", String::from_iter(rows.into_iter().map(line)))
}

async fn replace(
    cluster: &Cluster,
    node: usize,
    seqs: (u64, u64),
    csv: String,
) -> Result<u64, Failure> {
    let saved = cluster.client(node).replace("t", "p", seqs, Format::Csv, csv.into()).await?;
    Ok(saved.receipt.snapshot)
}

async fn as_of(cluster: &Cluster, snapshot: u64) -> Result<Value, Failure> {
    let query = QueryRequest { as_of: Some(snapshot), ..QueryRequest::new(TOTALS) };
    Ok(cluster.client(1).ask(&query).await?.rows.into())
}

#[tokio::test]
async fn batches_are_retracted_and_replaced_once_even_after_they_are_sealed() {
    let cluster = Cluster::with_settings(6, &["epoch_batches=2"]);
    let worker = 4;
    create(&cluster).await;
    let mut first = Vec::new();
    for seq in 0..8 {
        first.push(cluster.put(0, seq, &csv([(seq, seq)])).await.unwrap().snapshot);
    }
    let is_sealed = |node: usize| cluster.node(node).data_dir.join("manifests").exists();
    eventually("some batches are sealed", || (0..6).any(is_sealed));
    assert_eq!(cluster.rows(TOTALS).await, json!([[8, 0, 7, 8]]));

    let retracted = cluster.client(worker).retract("t", "p", 0).await.unwrap();
    assert_eq!(cluster.rows(TOTALS).await, json!([[7, 1, 7, 7]]));
    assert_eq!(cluster.client(1).retract("t", "p", 0).await.unwrap(), retracted);
    let replay = cluster.put(2, 0, &csv([(0, 0)])).await.unwrap();
    assert!(replay.duplicate && replay.snapshot == first[0]);
    assert_eq!(refusal(cluster.client(0).retract("t", "p", 99).await).status, 404);
    assert_eq!(refusal(cluster.client(0).fetch("t", "p", 0).await).status, 410);

    let replaced = replace(&cluster, worker, (10, 1), csv([(50, 7)])).await.unwrap();
    assert_eq!(replace(&cluster, 2, (10, 1), csv([(50, 7)])).await.unwrap(), replaced);
    for (seqs, status) in
        [((11, 1), 409), ((11, 0), 409), ((10, 2), 409), ((11, 99), 404), ((2, 2), 400)]
    {
        assert_eq!(
            refusal(replace(&cluster, 0, seqs, csv([(50, 7)])).await).status,
            status,
            "{seqs:?}"
        );
    }
    assert_eq!(cluster.rows(TOTALS).await, json!([[7, 2, 50, 6]]));
    assert_eq!(as_of(&cluster, replaced - 1).await.unwrap(), json!([[7, 1, 7, 7]]));
    assert_eq!(as_of(&cluster, retracted - 1).await.unwrap(), json!([[8, 0, 7, 8]]));
    let listed = cluster.client(0).all_batches("t").await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|batch| batch.seq)), [2, 3, 4, 5, 6, 7, 10]);
}

#[tokio::test]
async fn delete_and_truncate_take_only_earlier_rows_and_verify_agrees() {
    let cluster = Cluster::start(1);
    create(&cluster).await;
    cluster.put(0, 0, &csv([(0, "ann"), (1, "bob"), (2, "ann"), (3, "")])).await.unwrap();
    let request = json!({"sql": "DELETE FROM t AS x WHERE x.who <> 'bob' AND n > 0 AND 4 / n > 1"});
    let reply = cluster.client(0).post("/v1/query", &request).await.unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&reply).unwrap()["rows_affected"], 1);
    cluster.put(0, 1, &csv([(2, "ann")])).await.unwrap();
    assert_eq!(
        cluster.rows("SELECT n FROM t ORDER BY n LIMIT 9").await,
        json!([[0], [1], [2], [3]])
    );
    let verified = cluster.run(&["verify", TOTALS], b"");
    assert!(verified.status.success(), "{}", text(&verified.stderr));

    for (sql, hint) in [
        ("UPDATE t SET n = 1 / n", "division by zero"),
        ("DELETE FROM t WHERE 1 / n > 0", "division by zero"),
        ("DELETE FROM t WHERE random() < 0.5", "random"),
        ("DELETE FROM t LIMIT 1", "write DELETE FROM"),
        ("DELETE FROM v", "is a view"),
    ] {
        let refusal = refusal(cluster.client(0).ask(&QueryRequest::new(sql)).await);
        assert!(refusal.message.contains(hint), "{sql}: {}", refusal.message);
    }
    cluster.ask("DELETE FROM t WHERE false").await;
    assert_eq!(cluster.rows(TOTALS).await, json!([[4, 0, 3, 2]]));

    let truncated = cluster.ask("TRUNCATE t").await.snapshot;
    assert!(cluster.put(0, 1, &csv([(2, "ann")])).await.unwrap().duplicate);
    assert_eq!(cluster.client(0).retract("t", "p", 1).await.unwrap(), truncated);
    cluster.put(0, 2, &csv([(9, "cy")])).await.unwrap();
    assert_eq!(cluster.rows(TOTALS).await, json!([[1, 9, 9, 1]]));
    assert_eq!(cluster.client(0).all_batches("t").await.unwrap().len(), 1);
}

const DELETED: (u64, &str) = (7_000_001, "Zq8xK2vWj5RmT9yB");
const RETRACTED: (u64, &str) = (7_000_002, "Hd3nF7gLs4CpU6eA");

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// The files that have a text, as it is or within a compressed frame. All our formats keep texts so.
pub fn files_with(wanted: impl AsRef<[u8]>, folder: &Path) -> Vec<PathBuf> {
    let wanted = wanted.as_ref();
    let has = |bytes: &[u8]| bytes.windows(wanted.len()).any(|it| it == wanted);
    let has_in_frame = |bytes: &[u8]| {
        let size = zstd::zstd_safe::find_frame_compressed_size(bytes);
        size.is_ok_and(|size| zstd::decode_all(&bytes[..size]).is_ok_and(|plain| has(&plain)))
    };
    let mut files = files_in(folder);
    files.retain(|path| {
        let bytes = fs::read(path).unwrap_or_default();
        let starts_frame =
            |&at: &usize| bytes[at..].starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes());
        has(&bytes) || (0..bytes.len()).filter(starts_frame).any(|at| has_in_frame(&bytes[at..]))
    });
    files
}

/// Every number in a worker's files. A store that has not heard from the ledger hides no rows.
async fn numbers_in(folder: &Path) -> Vec<i64> {
    let copy = tempfile::tempdir().unwrap();
    Command::new("cp").arg("-r").arg(folder.join("shards")).arg(copy.path()).status().unwrap();
    let host = Host::new(LocalMachine::new(copy.path(), 1, 2 << 20).unwrap());
    let store = Store::open(host.clone(), StoreConfig::default()).await.unwrap();
    let types = [ColumnType::BigInt, ColumnType::Text, ColumnType::Timestamp];
    let spec = TableSpec {
        name: "t".into(),
        columns: types
            .map(|column_type| Column { name: String::new(), column_type, nullable: true })
            .into(),
        time_column: Some(2),
        cluster_by: None,
        retention: None,
        placement: Placement::Packed,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    };
    let schema = spec.arrow_schema();
    store.verify_by(Box::new(move |id| Some(Table::new(id, Snapshot::EMPTY, spec.clone()).into())));
    let mut numbers = Vec::new();
    for reader in store.shards().into_iter().map(|shard| store.local_reader(shard).unwrap()) {
        let span = Span::through(reader.through());
        for rows in
            reader.scan(Scan { span, times: None, keys: KeySet::Any, columns: vec![0] }, &schema)
        {
            numbers.extend_from_slice(rows.unwrap().column(0).as_primitive::<Int64Type>().values());
        }
    }
    host.stop();
    numbers
}

pub async fn wait_for_erasure(cluster: &Cluster, expected: Value) {
    let deadline = Instant::now() + Duration::from_secs(90);
    loop {
        let found =
            cluster.rows("SELECT done, waiting_for FROM system.erasures ORDER BY table_name").await;
        if found == expected {
            return;
        }
        assert!(Instant::now() < deadline, "{found}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn tombstones_stay_in_the_ledger_once_erased_and_still_count() {
    let cluster = Cluster::with_settings(3, &["epoch_batches=2", "erase_within_ms=300"]);
    create(&cluster).await;
    let mut replaced = Vec::new();
    for seq in 0..8 {
        cluster.put(0, seq, &csv([(seq, "old")])).await.unwrap();
        replaced.push(replace(&cluster, 1, (10 + seq, seq), csv([(10, "new")])).await.unwrap());
    }
    wait_for_erasure(&cluster, json!([[true, []]])).await;
    let manifests = cluster.node(0).data_dir.join("manifests");
    eventually("only the batches have manifests", || {
        fs::read_dir(&manifests).is_ok_and(|shards| shards.count() == 1)
    });

    cluster.local.command(&["down"]).unwrap();
    fs::remove_dir_all(cluster.node(2).data_dir).unwrap();
    cluster.local.up().unwrap();
    for (seq, snapshot) in (0..).zip(replaced) {
        assert!(cluster.put(2, seq, &csv([(seq, "old")])).await.unwrap().duplicate);
        assert_eq!(cluster.client(2).retract("t", "p", seq).await.unwrap(), snapshot);
        let again = replace(&cluster, 2, (10 + seq, seq), csv([(10, "new")])).await;
        assert_eq!(again.unwrap(), snapshot);
        assert_eq!(refusal(replace(&cluster, 2, (99, seq), csv([(0, 0)])).await).status, 409);
    }
    assert_eq!(cluster.rows(TOTALS).await, json!([[8, 10, 10, 1]]));
    assert_eq!(cluster.client(2).all_batches("t").await.unwrap().len(), 8);
}

#[tokio::test]
async fn erased_values_are_in_no_file_even_of_a_replica_that_was_away_or_has_an_old_disk() {
    let cluster = Cluster::with_settings(3, &["erase_within_ms=1500"]);
    let folders = [0, 1, 2].map(|node| cluster.node(node).data_dir);
    create(&cluster).await;
    // Enough rows for a checkpoint of the summaries, and for a segment.
    for seq in 0..12 {
        let others = (0..100_000).map(|n| (seq * 100_000 + n, format!("customer {}", n % 500)));
        let batch = csv(others.chain([(DELETED.0, DELETED.1.into())]));
        cluster.put(0, seq, &batch).await.unwrap();
    }
    for seq in 12..15 {
        cluster.put(0, seq, &csv([DELETED, (seq, "customer 1")])).await.unwrap();
    }
    let before = cluster.put(0, 15, &csv([RETRACTED])).await.unwrap().snapshot;
    for kind in ["summaries", ".segment", "bases"] {
        let is_of_kind = |path: &PathBuf| path.to_string_lossy().contains(kind);
        eventually(kind, || files_with(DELETED.1, &folders[2]).iter().any(is_of_kind));
    }
    signal(cluster.node(2).pid, Signal::SIGKILL);
    assert!(numbers_in(&folders[2]).await.contains(&(DELETED.0 as i64)));
    let old_disk = cluster.local.dir().join("old-disk");
    Command::new("cp").arg("-r").arg(&folders[2]).arg(&old_disk).status().unwrap();

    cluster.client(0).retract("t", "p", 15).await.unwrap();
    cluster.ask(&format!("DELETE FROM t WHERE who = '{}'", DELETED.1)).await;
    wait_for_erasure(&cluster, json!([[false, ["n2"]]])).await;
    assert_eq!(refusal(as_of(&cluster, before).await).status, 410);

    for (has_old_disk, keeps_new_files) in [(false, true), (true, true), (true, false)] {
        if has_old_disk {
            signal(cluster.node(2).pid, Signal::SIGKILL);
        }
        if !keeps_new_files {
            eventually("it is gone", || fs::remove_dir_all(&folders[2]).is_ok());
            fs::rename(&old_disk, &folders[2]).unwrap();
        } else if has_old_disk {
            let shards = old_disk.join("shards");
            Command::new("cp").arg("-r").arg(shards).arg(&folders[2]).status().unwrap();
        }
        cluster.local.start_node("n2").unwrap();
        wait_for_erasure(&cluster, json!([[true, []]])).await;
        for folder in &folders {
            for (_, name) in [DELETED, RETRACTED] {
                if has_old_disk {
                    eventually("the old disk is erased too", || {
                        files_with(name, folder).is_empty()
                    });
                }
                assert_eq!(files_with(name, folder), [] as [PathBuf; 0]);
            }
            let numbers = numbers_in(folder).await;
            assert!([DELETED.0, RETRACTED.0].iter().all(|&it| !numbers.contains(&(it as i64))));
        }
    }
    // The replica that had an old disk is now the only one with rows, and fills the two others.
    let client = cluster.client(0);
    while client.status().await.unwrap().partitions.iter().any(|each| each.under_replicated) {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    cluster.local.command(&["down"]).unwrap();
    folders[..2].iter().for_each(|folder| fs::remove_dir_all(folder.join("shards")).unwrap());
    cluster.local.up().unwrap();
    assert_eq!(cluster.rows(TOTALS).await, json!([[1_200_003, 0, 1_199_999, 500]]));
}

/// A row's values in `n`, `who` and `home`. Each way of removing rows gets one of its own.
type Secret = (u64, &'static str, &'static str);
const SECRETS: [Secret; 5] = [
    (0x5a17_c3e9_7b41, "Wq4zR8tYv2Lm", "Jc7hB3nX9sKd"),
    (0x6b28_d4fa_1c52, "Tn6pG1xUa5Ef", "Md2wQ8kZ4rVy"),
    (0x7c39_e50b_2d63, "Ys9cH4jOi7Nb", "Fk5gL0uP6eXt"),
    (0x4d4a_f61c_3e74, "Bv3mD7qSw1Ah", "Rz8yC2oT5iGn"),
    (0x3e5b_072d_4f85, "Xe0kJ6fMp3Ud", "Lo1aV9bW7hSc"),
];

fn secret_csv(seq: u64, secrets: &[Secret]) -> String {
    // Numbers that do not compress soon fill a segment.
    let noise = |n: u64| (n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).pow(2) >> 1;
    let others = (seq * 4000..(seq + 1) * 4000)
        .map(|n| format!("{},customer {},2027-01-01 00:00:00,north\n", noise(n), n % 500));
    let own =
        secrets.iter().map(|(n, who, home)| format!("{n},{who},2027-01-01 01:00:00,{home}\n"));
    format!("n,who,ts,home\n{}", String::from_iter(others.chain(own)))
}

/// The files with any of a row's values. A number is sought as it is in memory and in the ledger.
fn files_with_secret((n, who, home): Secret, folder: &Path) -> Vec<PathBuf> {
    let varint = Vec::from_iter(
        (0..7).map(|nth| ((2 * n) >> (7 * nth)) as u8 & 0x7f | u8::from(nth < 6) << 7),
    );
    let forms = [&n.to_le_bytes()[..6], &varint, who.as_bytes(), home.as_bytes()];
    forms.into_iter().flat_map(|form| files_with(form, folder)).collect()
}

#[tokio::test]
async fn once_an_erasure_is_done_no_folder_has_a_removed_value_of_any_column() {
    let cluster = Cluster::with_settings(3, &["erase_within_ms=1500", "epoch_batches=2"]);
    let folders = [0, 1, 2].map(|node| cluster.node(node).data_dir);
    let [by_name, by_number, retracted, replaced, truncated] = SECRETS;
    for (table, key) in [("t", "home"), ("u", "n")] {
        let columns = "n BIGINT, who TEXT, ts TIMESTAMP, home TEXT";
        cluster
            .ask(&format!(
                "CREATE TABLE {table} ({columns}) WITH (time_column = 'ts', cluster_by = '{key}')"
            ))
            .await;
        for (view, select) in [
            ("by_name", "who, home, count(*), max(n)"),
            ("by_hour", "date_trunc('hour', ts), home, count(DISTINCT who), count(DISTINCT n)"),
        ] {
            cluster.ask(&format!("CREATE MATERIALIZED VIEW {table}_{view} AS SELECT {select} FROM {table} GROUP BY 1, 2")).await;
        }
    }
    let (n, who, home) = truncated;
    let lone = format!("n,who,ts,home\n{n},{who},2027-01-01 01:00:00,{home}\n");
    let batches = Vec::from_iter((0..14).map(|seq| match seq {
        0 | 5 | 13 => ("t", seq, secret_csv(seq, &[by_name, by_number])),
        1 => ("t", seq, secret_csv(seq, &[retracted])),
        2 => ("t", seq, secret_csv(seq, &[replaced])),
        6..=9 => ("u", seq, lone.clone()),
        _ => ("t", seq, secret_csv(seq, &[])),
    }));
    let send = async |node: usize, (table, seq, csv): &(&str, u64, String)| {
        cluster.client(node).put(table, "p", *seq, Format::Csv, csv.clone().into()).await.unwrap()
    };
    let ask_all = async || {
        for (table, column) in [("t", "n"), ("t", "who"), ("t", "home"), ("u", "n")] {
            for sql in [
                format!(
                    "SELECT {column}, count(*) FROM {table} GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
                ),
                format!("SELECT count(DISTINCT {column}) FROM {table}"),
            ] {
                for node in 0..3 {
                    cluster.client(node).ask(&QueryRequest::new(&sql)).await.unwrap();
                }
            }
        }
    };
    let restart = async |node: usize| {
        signal(cluster.node(node).pid, Signal::SIGKILL);
        eventually("it is dead", || !is_listening(cluster.node(node).http));
        cluster.local.start_node(&format!("n{node}")).unwrap();
        cluster.local.up().unwrap();
    };

    for (nth, batch) in batches.iter().enumerate() {
        send(nth % 3, batch).await;
        if nth == 7 {
            ask_all().await;
            restart(1).await;
        }
    }
    ask_all().await;
    for kind in ["summaries", ".segment", "ledger"] {
        let is_of_kind = |path: &PathBuf| path.to_string_lossy().contains(kind);
        eventually(kind, || files_with(by_name.2, &folders[2]).iter().any(is_of_kind));
    }
    assert!(SECRETS.iter().all(|&secret| !files_with_secret(secret, &folders[0]).is_empty()));
    // A segment that cannot be read is quarantined with its values.
    signal(cluster.node(2).pid, Signal::SIGSTOP);
    for path in files_in(&folders[2].join("shards")) {
        match path.extension().and_then(|it| it.to_str()) {
            Some("segment") => {
                fs::write(&path, [&[0; 3], &fs::read(&path).unwrap()[..]].concat()).unwrap()
            }
            Some("parity") => fs::remove_file(path).unwrap(),
            _ => {}
        }
    }
    restart(2).await;

    cluster.ask(&format!("DELETE FROM t WHERE who = '{}'", by_name.1)).await;
    cluster.client(1).retract("t", "p", 1).await.unwrap();
    restart(0).await;
    cluster.ask(&format!("DELETE FROM t WHERE n = {}", by_number.0)).await;
    replace(&cluster, 2, (20, 2), secret_csv(2, &[])).await.unwrap();
    cluster.ask("TRUNCATE u").await;
    for _ in ["during the erasure", "after it"] {
        for (nth, batch) in batches.iter().enumerate() {
            assert!(send((nth + 1) % 3, batch).await.duplicate);
        }
        ask_all().await;
        wait_for_erasure(&cluster, json!([[true, []], [true, []]])).await;
        for (secret, folder) in
            SECRETS.iter().flat_map(|&it| folders.iter().map(move |folder| (it, folder)))
        {
            assert_eq!(files_with_secret(secret, folder), [] as [PathBuf; 0], "{secret:?}");
        }
        restart(1).await;
    }
    let rest = "SELECT count(*), count(DISTINCT home) FROM t WHERE home = 'north'";
    assert_eq!(cluster.rows(rest).await, json!([[36_000, 1]]));
}
