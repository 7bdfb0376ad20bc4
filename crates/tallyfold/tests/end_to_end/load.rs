//! `tallyfold load` counts every row once, whatever happens to it or to its file.

mod again;
mod altered;
mod dialects;
mod expired;
mod exports;
mod given_up;

use std::{io::Write, ops::Range, process::Stdio, sync::Arc};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, Time32SecondArray};
use flate2::{Compression, write::GzEncoder};
use nix::sys::signal::Signal;
use parquet::{arrow::ArrowWriter, file::metadata::KeyValue};
use serde_json::json;
use tallyfold_client::{Format, Listed, arrow_stream};

use crate::{
    harness::{Cluster, eventually, signal, text},
    relay::forging_relay,
};

/// The rows of a batch, in a table as narrow as these.
const BATCH: u64 = 1 << 16;

/// Every thousandth row takes two lines.
fn csv(rows: Range<u64>) -> String {
    let row = |n| format!("{n},{}\n", if n % 1000 == 0 { "\"two\nlines\"" } else { "x" });
    ["n,s\n".into()].into_iter().chain(rows.map(row)).collect()
}

/// Writes a file and loads it into `t`. Gives what was printed, or the error.
fn load(cluster: &Cluster, path: &str, bytes: &[u8], flags: &[&str]) -> Result<String, String> {
    let file = cluster.local.dir().join(path);
    std::fs::create_dir_all(file.parent().unwrap()).unwrap();
    std::fs::write(file, bytes).unwrap();
    let run = cluster.run(&[&["load", "--create", "t", path], flags].concat(), b"");
    if run.status.success() { Ok(text(&run.stdout)) } else { Err(text(&run.stderr)) }
}

#[track_caller]
fn says(printed: String, words: &str) {
    assert!(printed.contains(words), "{words:?} is not in {printed:?}");
}

async fn holds_once_each(cluster: &Cluster, rows: u64) {
    let found = cluster.rows("SELECT count(*), count(DISTINCT n), max(n) + 1 FROM t").await;
    assert_eq!(found, json!([[rows, rows, rows]]));
}

#[tokio::test]
async fn the_last_row_of_a_file_wins_in_a_keyed_table() {
    let cluster = Cluster::start(3);
    cluster.rows("CREATE TABLE t (n BIGINT PRIMARY KEY, line BIGINT)").await;
    // The last batch is short, and would overtake the others.
    let lines = 3 * BATCH + 10;
    let rows = (0..lines).map(|line| format!("{},{line}\n", line % BATCH));
    let file = String::from_iter(["n,line\n".into()].into_iter().chain(rows));
    load(&cluster, "a.csv", file.as_bytes(), &[]).unwrap();
    let found = cluster.rows("SELECT count(*), min(line) FROM t").await;
    assert_eq!(found, json!([[BATCH, lines - BATCH]]));
}

/// All but the claims of new files and the marks of their ends.
async fn batches(cluster: &Cluster) -> Vec<Listed> {
    let mut all = cluster.client(0).all_batches("t").await.unwrap();
    all.retain(|it| !(it.producer.ends_with("~cuts") && it.rows == 0));
    all
}

#[tokio::test]
async fn rows_go_to_the_table_that_was_named_whatever_its_name_means_in_a_url() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT, s TEXT)").await;
    for table in ["%74", "sales #1/2?"] {
        let run = cluster.run(&["load", "--create", table], csv(0..3).as_bytes());
        assert!(run.status.success(), "{}", text(&run.stderr));
        assert_eq!(cluster.rows(&format!("SELECT count(*) FROM \"{table}\"")).await, json!([[3]]));
    }
}

#[tokio::test]
async fn a_load_outlives_a_gateway_and_can_be_killed_and_repeated() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (n BIGINT, s TEXT)").await;
    let padded = |rows| csv(rows).replace('x', &"x".repeat(100));
    let urls = [1, 0, 2].map(|at| cluster.node(at).http.to_string()).join(",");
    let mut command = cluster.command(&["load", "t", "--url", &urls]);
    let mut first = command.stdin(Stdio::piped()).spawn().unwrap();
    let (all, mut pipe) = (padded(0..5 * BATCH), first.stdin.take().unwrap());
    for (fifths, saved) in [(0..3, 2), (3..4, 3)] {
        let [from, to] = [fifths.start, fifths.end].map(|it| all.len() * it / 5);
        pipe.write_all(&all.as_bytes()[from..to]).unwrap();
        while batches(&cluster).await.len() < saved {
            assert!(first.try_wait().unwrap().is_none(), "the load gave up");
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        if fifths.start == 0 {
            signal(cluster.node(1).pid, Signal::SIGKILL);
        }
    }
    first.kill().unwrap();
    first.wait().unwrap();

    let again = cluster.run(&["load", "t", "--url", &urls], all.as_bytes());
    says(text(&again.stdout), "were there already");
    holds_once_each(&cluster, 5 * BATCH).await;
}

#[tokio::test]
async fn a_file_may_grow_and_move_but_not_change() {
    let cluster = Cluster::start(1);
    let load = |path, csv: &str, flags: &[&str]| load(&cluster, path, csv.as_bytes(), flags);
    says(load("a.csv", &csv(0..10), &[]).unwrap(), "a.csv: 10 rows added to t");
    let grown = csv(0..BATCH + 20);
    says(load("old/a.csv", &grown, &[]).unwrap(), "65,546 rows added to t, 10 were there");
    says(load("a.csv", &grown, &[]).unwrap(), ": 0 rows added");

    let edited = csv(0..BATCH + 30).replace("\n65540,x", "\n65540,y");
    says(load("a.csv", &edited, &[]).unwrap_err(), "lines 65604 to 65623 has changed");
    says(load("a.csv", &csv(0..15), &[]).unwrap_err(), "shrunk");
    says(load("a.csv", &grown.replace("n,s\n", "n,s\n-1,x\n"), &[]).unwrap_err(), "--another");
    holds_once_each(&cluster, BATCH + 20).await;

    load("a.csv", &csv(BATCH + 20..BATCH + 25), &["--another"]).unwrap();
    load("one/b.csv", &csv(BATCH + 25..BATCH + 30), &[]).unwrap();
    load("two/b.csv", &csv(BATCH + 30..BATCH + 35), &["--another"]).unwrap();
    load("three/b.csv", &csv(BATCH + 35..BATCH + 40), &[]).unwrap_err();
    cluster.run(&["load", "t", "one/b.csv", "two/b.csv", "three/b.csv", "one/b.csv"], b"");
    holds_once_each(&cluster, BATCH + 40).await;
    says(load("a.csv", &csv(0..10), &["--as", "again"]).unwrap(), ": 10 rows added");
}

#[tokio::test]
async fn a_gap_is_filled_only_if_the_rows_after_it_have_not_moved() {
    let cluster = Cluster::start(1);
    load(&cluster, "a.csv", csv(0..10).as_bytes(), &[]).unwrap();
    let producer = batches(&cluster).await.remove(0).producer;
    let later = csv(BATCH..BATCH + 10).into();
    cluster.client(0).put("t", &producer, BATCH, Format::Csv, later).await.unwrap();

    let shifted = csv(0..BATCH + 20).replace("\n20,x", "");
    says(load(&cluster, "a.csv", shifted.as_bytes(), &[]).unwrap_err(), "has changed");
    assert_eq!(batches(&cluster).await.len(), 2);
    load(&cluster, "a.csv", csv(0..BATCH + 20).as_bytes(), &[]).unwrap();
    holds_once_each(&cluster, BATCH + 20).await;
}

#[tokio::test]
async fn a_bad_row_is_named_by_its_line_and_can_be_deleted() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT, s TEXT)").await;
    let good = csv(0..3 * BATCH);
    let bad = good.replace("\n70001,", "\n\nseven,x\n70001,");
    let line = 1 + bad.lines().position(|line| line == "seven,x").unwrap();
    let complaint = load(&cluster, "a.csv", bad.as_bytes(), &[]).unwrap_err();
    says(complaint, &format!("a.csv: line {line}: column \"n\": \"seven\" does not fit"));
    holds_once_each(&cluster, BATCH).await;
    load(&cluster, "a.csv", good.as_bytes(), &[]).unwrap();
    holds_once_each(&cluster, 3 * BATCH).await;

    let ndjson = b"{\"n\": 1}\n\n{\"n\": 1.5}\n";
    says(load(&cluster, "b", ndjson, &[]).unwrap_err(), "b: line 3: column \"n\"");
}

#[tokio::test]
async fn every_format_is_known_by_its_bytes_and_can_make_a_table() {
    let cluster = Cluster::start(1);
    let parquet = |column: ArrayRef| {
        let rows = RecordBatch::try_from_iter([("N", column)]).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
        writer.write(&rows).unwrap();
        writer.into_inner().unwrap()
    };
    let numbers = |rows: u64| parquet(Arc::new(Int64Array::from_iter_values(0..rows as i64)));
    let created = load(&cluster, "p", &numbers(10), &["--cluster-by", "n"]).unwrap();
    says(created, "\"n\" BIGINT\n) WITH (cluster_by = 'n');");
    cluster.run(&["load", "t", "--as", "p"], &numbers(BATCH + 5));
    let mut gzip = GzEncoder::new(Vec::new(), Compression::fast());
    write!(gzip, "{{\"n\": {}}}", BATCH + 5).unwrap();
    load(&cluster, "j", &gzip.finish().unwrap(), &[]).unwrap();
    holds_once_each(&cluster, BATCH + 6).await;

    let one = |n: i64| parquet(Arc::new(Int64Array::from(vec![n])));
    says(load(&cluster, "two", &[one(-1), one(-2)].concat(), &[]).unwrap_err(), "joined");
    let words = parquet(Arc::new(StringArray::from(vec!["1", "two"])));
    says(load(&cluster, "comma.parquet", &words, &["--decimal-comma"]).unwrap_err(), "for text");
    says(load(&cluster, "w", &words, &[]).unwrap_err(), "w: row 2: column \"n\"");
}

#[tokio::test]
async fn a_gateway_that_cannot_serve_is_passed_over_and_an_overtaken_listing_is_repeated() {
    let cluster = Cluster::start(1);
    let refusal = |status: u16, code: &str| {
        let body = json!({"error": {"code": code, "message": "", "retryable": status == 503}});
        format!("HTTP/1.1 {status} No\r\nconnection: close\r\n\r\n{body}").into_bytes()
    };
    let cut_off = forging_relay(cluster.node(0).http, move |_, reply| {
        *reply = refusal(503, "timeout");
        true
    });
    let mut has_listed = false;
    let overtaken = forging_relay(cluster.node(0).http, move |request, reply| {
        if request.contains("identities") && !std::mem::replace(&mut has_listed, true) {
            *reply = refusal(410, "expired");
        }
        true
    });
    load(&cluster, "a", csv(0..3).as_bytes(), &["--url", &format!("{cut_off},{overtaken}")])
        .unwrap();
    holds_once_each(&cluster, 3).await;
}

#[tokio::test]
async fn a_full_batch_is_saved_while_its_pipe_is_open() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n BIGINT, s TEXT)").await;
    let mut running = cluster.command(&["load", "t"]).stdin(Stdio::piped()).spawn().unwrap();
    running.stdin.as_mut().unwrap().write_all(csv(0..BATCH + 9).as_bytes()).unwrap();
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("a batch is saved", || text(&cluster.run(&count, b"").stdout) != "count\n0\n");
    assert!(running.wait().unwrap().success());
    holds_once_each(&cluster, BATCH + 9).await;
}

#[tokio::test]
async fn a_column_of_times_of_day_is_not_taken_for_text() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (slot TIME)").await;
    let slots: ArrayRef = Arc::new(Time32SecondArray::from(vec![3600]));
    let body = arrow_stream(&RecordBatch::try_from_iter([("slot", slots)]).unwrap()).unwrap();
    cluster.client(0).put("t", "p", 1, Format::Arrow, body).await.unwrap();
    load(&cluster, "a", b"slot\n10:15\nNA\n", &[]).unwrap();
    let slots = cluster.rows("SELECT slot FROM t ORDER BY 1").await;
    assert_eq!(slots, json!([["01:00:00"], ["10:15:00"], [null]]));
}

#[tokio::test]
async fn an_index_that_pandas_has_only_noted_does_not_become_null() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (meter BIGINT, wh BIGINT)").await;
    let readings: ArrayRef = Arc::new(Int64Array::from(vec![5, 7]));
    let rows = RecordBatch::try_from_iter([("wh", readings)]).unwrap();
    let file = |name: Option<&str>| {
        let index = json!({"kind": "range", "name": name, "start": 1001, "stop": 1003, "step": 1});
        let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
        let notes = json!({"index_columns": [index]}).to_string();
        writer.append_key_value_metadata(KeyValue::new("pandas".into(), notes));
        writer.write(&rows).unwrap();
        writer.into_inner().unwrap()
    };
    says(load(&cluster, "p", &file(Some("meter")), &[]).unwrap_err(), "index=True");
    load(&cluster, "p", &file(None), &[]).unwrap();
}
