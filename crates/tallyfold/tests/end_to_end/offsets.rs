//! Producers that copy from a log, and cut their batches differently each time.

use std::{net::TcpListener, ops::Range, sync::Arc};

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use futures::future::join_all;
use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_client::{Client, Failure, Format, Receipt, arrow_stream};

use crate::harness::{Cluster, refusal, signal};

/// Saves the numbers in a range, which are also their offsets.
async fn append(client: &Client, offsets: Range<u64>, time: &str) -> Result<Receipt, Failure> {
    let rows = String::from_iter(offsets.clone().map(|n| format!("{n},{time}\n")));
    let body = format!("n,ts\n{rows}").into();
    Ok(client.append("t", "p", offsets, Format::Csv, body).await?.receipt)
}

async fn offset(client: &Client) -> u64 {
    client.offsets("t", Some("p")).await.unwrap().first().map_or(0, |listed| listed.offset)
}

#[tokio::test]
async fn rivals_with_different_cuts_save_each_record_once() {
    let cluster = Cluster::with_settings(7, &["epoch_batches=2"]);
    cluster.ask("CREATE TABLE t (n INT, ts TIMESTAMP)").await;
    let gateway = cluster.client(0);
    // Nodes 5 and 6 are only workers.
    let rival = async |(node, length): (usize, u64)| loop {
        let from = offset(&gateway).await;
        if from == 200 {
            break;
        }
        let outcome = append(&cluster.client(node), from..(from + length).min(200), "").await;
        assert!(outcome.is_ok() || refusal(outcome).status == 409);
    };
    join_all([(0, 7), (1, 10), (5, 10), (6, 13)].map(rival)).await;
    let counted = "SELECT count(*), count(DISTINCT n), max(n) FROM t";
    assert_eq!(cluster.rows(counted).await, json!([[200, 200, 199]]));

    let first = append(&cluster.client(6), 200..210, "").await.unwrap();
    let retry = append(&cluster.client(5), 200..210, "").await.unwrap();
    assert_eq!(retry, Receipt { duplicate: true, ..first });
    for stale in [200..211, 211..220] {
        let said = refusal(append(&gateway, stale, "").await);
        assert!(said.status == 409 && said.message.contains("is 210"), "{}", said.message);
    }
    assert_eq!(refusal(append(&gateway, 210..210, "").await).status, 409);

    for _ in 0..2 {
        gateway.advance("t", "p", 210..300).await.unwrap();
    }
    assert_eq!(refusal(gateway.advance("t", "p", 210..400).await).status, 409);
    let backwards = Range { start: 300, end: 299 };
    assert_eq!(refusal(gateway.advance("t", "p", backwards.clone()).await).status, 400);
    assert_eq!(refusal(append(&gateway, backwards, "").await).status, 400);

    cluster.printed_by("down");
    cluster.local.up().unwrap();
    assert_eq!(offset(&cluster.client(1)).await, 300);
    cluster.ask("DROP TABLE t").await;
    cluster.ask("CREATE TABLE t (n INT, ts TIMESTAMP)").await;
    assert_eq!(offset(&cluster.client(1)).await, 0);
}

#[tokio::test]
async fn an_offset_outlives_the_batch_that_set_it() {
    let cluster = Cluster::start(1);
    let options = "WITH (time_column = 'ts', retention = '3 seconds')";
    cluster.ask(&format!("CREATE TABLE t (n INT, ts TIMESTAMP) {options}")).await;
    let client = cluster.client(0);
    let soon = cluster.rows("SELECT now() + interval '2 seconds'").await;
    append(&client, 0..5, soon[0][0].as_str().unwrap()).await.unwrap();
    cluster.put(0, 99, "n,ts\n99,9999-01-01\n").await.unwrap();
    while cluster.rows("SELECT count(*) FROM t").await != json!([[1]]) {}

    assert_eq!(offset(&client).await, 5);
    assert_eq!(refusal(append(&client, 0..5, "9999-01-01").await).status, 409);
    assert_eq!(refusal(append(&client, 5..6, "2000-01-01").await).status, 410);
    assert_eq!(offset(&client).await, 5);
}

#[tokio::test]
async fn rows_rejects_and_their_offset_are_saved_together_or_not_at_all() {
    let cluster = Cluster::secure(1);
    for table in ["t", "bad"] {
        cluster.ask(&format!("CREATE TABLE {table} (n INT)")).await;
    }
    let body = |n: i64| {
        let column: ArrayRef = Arc::new(Int64Array::from(vec![n]));
        arrow_stream(&RecordBatch::try_from_iter([("n", column)]).unwrap()).unwrap()
    };
    let append = async |client: &Client, offsets, reject| {
        client.append_with_rejects("t", "p", offsets, &body(1), ("bad", &body(reject))).await
    };
    let client = cluster.client(0);
    let client = client.for_version(&client.tables().await.unwrap()[0].version);
    assert_eq!(refusal(append(&client, 0..2, i64::MAX).await).code, "bad_row");
    let token = cluster.token("create ann --rights write --tables t");
    assert_eq!(refusal(append(&cluster.bearer(0, Some(&token)), 0..2, 2).await).status, 403);
    append(&client, 0..2, 2).await.unwrap();
    assert_eq!(refusal(append(&client, 0..2, 2).await).status, 409);
    assert_eq!(refusal(append(&client, 2..2, 2).await).status, 400);

    // Records that were read for one column are not saved in another of its name.
    cluster.ask("ALTER TABLE t RENAME n TO former, ADD COLUMN n BIGINT").await;
    assert_eq!(refusal(append(&client, 2..4, 2).await).code, "bad_row");
    assert_eq!(
        refusal(client.append("t", "p", 2..4, Format::Arrow, body(1)).await).code,
        "bad_row"
    );
    let counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM bad)";
    assert_eq!(cluster.rows(counts).await, json!([[1, 1]]));
    assert_eq!(offset(&client).await, 2);
}

#[tokio::test]
async fn old_rows_beside_rejects_are_left_out_and_counted_but_old_rejects_are_refused() {
    let cluster = Cluster::start(1);
    let tables =
        [("keyed", "PRIMARY KEY", ""), ("t", "", ", expiry = 'row'"), ("bad", "PRIMARY KEY", "")];
    for (table, key, expiry) in tables {
        cluster
            .ask(&format!(
                "CREATE TABLE {table} (day DATE {key}) WITH (time_column = 'day'{expiry})"
            ))
            .await;
        cluster.ask(&format!("INSERT INTO {table} VALUES ('2010-01-01')")).await;
        cluster.ask(&format!("INSERT INTO {table} VALUES (current_date)")).await;
        cluster.ask(&format!("ALTER TABLE {table} SET (retention = '35 days')")).await;
        while cluster.rows(&format!("SELECT count(*) FROM {table}")).await != json!([[1]]) {}
    }
    let body = |days: &[&str]| {
        let column: ArrayRef = Arc::new(StringArray::from(days.to_vec()));
        arrow_stream(&RecordBatch::try_from_iter([("day", column)]).unwrap()).unwrap()
    };
    let (client, old, new) = (cluster.client(0), "2001-01-01", "9000-01-01");
    for table in ["keyed", "t"] {
        let append = async |offsets, rows: &[&str], rejects: &[&str]| {
            client
                .append_with_rejects(table, "p", offsets, &body(rows), ("bad", &body(rejects)))
                .await
        };
        assert_eq!(refusal(append(0..1, &[new], &[old, new]).await).status, 410);
        assert_eq!(append(0..1, &[old, new], &[new]).await.unwrap(), 1);
        assert_eq!(append(1..2, &[old, old], &[new]).await.unwrap(), 2);
        assert_eq!(cluster.rows(&format!("SELECT count(*) FROM {table}")).await, json!([[2]]));
    }
}

#[tokio::test]
async fn a_batch_that_has_former_defaults_filled_in_is_refused() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT, ts TIMESTAMP, tariff TEXT)").await;
    for (at, change) in (0..).zip(["SET DEFAULT 'winter'", "SET DEFAULT 'summer'", "DROP DEFAULT"])
    {
        let table = cluster.client(0).tables().await.unwrap().remove(0);
        let version = format!("{}:3:{}", table.version, table.defaults_version.unwrap());
        let client = cluster.client(0).for_version(&version);
        append(&client, at..at + 1, "").await.unwrap();
        cluster.ask(&format!("ALTER TABLE t ALTER tariff {change}")).await;
        assert_eq!(refusal(append(&client, at + 1..at + 2, "").await).code, "bad_row");
    }
}

#[tokio::test]
async fn a_consumer_that_is_stopped_before_the_end_of_its_topic_does_not_claim_success() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let broker = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = broker.local_addr().unwrap().to_string();
    let job = ["kafka", "--brokers", &address, "--topic=t", "--table=t", "--stop-at-end"];
    let mut job = cluster.command(&job).spawn().unwrap();
    let _unanswered = broker.accept().unwrap();
    signal(job.id(), Signal::SIGTERM);
    assert_eq!(job.wait().unwrap().code(), Some(1));
}
