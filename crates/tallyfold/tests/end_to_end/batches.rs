//! A batch counts exactly once, whatever carried it and however often.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch, StringArray},
    ipc::{reader::StreamReader, writer::StreamWriter},
};
use nix::sys::signal::Signal;
use parquet::arrow::ArrowWriter;
use serde_json::json;
use tallyfold_client::{Failure, Format, Gateways, QueryRequest, Receipt, arrow_stream};

use crate::harness::{Cluster, raw_text, refusal, signal};

#[tokio::test]
async fn the_same_rows_in_four_formats_are_one_batch() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (n BIGINT, word TEXT)").await;
    let numbers: ArrayRef = Arc::new(Int64Array::from(vec![1, i64::MAX]));
    let words: ArrayRef = Arc::new(StringArray::from(vec![Some(""), None]));
    let rows = RecordBatch::try_from_iter([("n", numbers), ("word", words)]).unwrap();
    let mut arrow = StreamWriter::try_new(Vec::new(), rows.schema_ref()).unwrap();
    arrow.write(&rows).unwrap();
    let mut parquet = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    parquet.write(&rows).unwrap();
    let bodies = [
        (Format::Csv, b"n,word\n1,\"\"\n9223372036854775807,\n".to_vec()),
        (Format::Ndjson, b"{\"n\":1,\"word\":\"\"}\n{\"n\":9223372036854775807}\n".to_vec()),
        (Format::Arrow, arrow.into_inner().unwrap()),
        (Format::Parquet, parquet.into_inner().unwrap()),
    ];

    for (nth, (format, body)) in bodies.into_iter().enumerate() {
        let gateway = cluster.client(nth % 3);
        let put = |seq| gateway.put("t", "p", seq, format, body.clone().into());
        assert_eq!(put(0).await.unwrap().duplicate, nth > 0, "{format:?}");
        // Under another identity, equal rows are other data.
        assert!(!put(100 - nth as u64).await.unwrap().duplicate, "{format:?}");
    }
    let totals = cluster.rows("SELECT count(*), count(word), sum(n) FROM t").await;
    assert_eq!(totals, json!([[10, 5, "46116860184273879040"]]));

    let fetched = cluster.client(1).get("/v1/tables/t/batches/p/0").await.unwrap();
    let fetched = StreamReader::try_new(&fetched[..], None).unwrap().next().unwrap().unwrap();
    assert_eq!(fetched.columns(), rows.columns());
    let as_csv = "GET /v1/tables/t/batches/p/0 HTTP/1.1\r\naccept: text/csv\r\n\r\n";
    let (_, csv) = raw_text(cluster.node(1).http, as_csv, false);
    assert!(cluster.put(0, 0, &csv).await.unwrap().duplicate);
    assert_eq!(refusal(cluster.client(1).get("/v1/tables/t/batches/p/1").await).status, 404);
}

#[tokio::test]
async fn a_retry_counts_once_through_any_gateway_and_after_all_have_crashed() {
    let cluster = Cluster::start(6);
    cluster.ask("CREATE TABLE t (n INT)").await;
    let first = cluster.put(0, 7, "n\n1\n2\n").await.unwrap();
    let again = Receipt { duplicate: true, ..first };
    assert_eq!((first.rows, first.duplicate), (2, false));
    assert_eq!(cluster.put(1, 7, "n\n1\n2\n").await.unwrap(), again);

    cluster.local.nodes().unwrap().iter().for_each(|node| signal(node.pid, Signal::SIGKILL));
    cluster.local.up().unwrap();
    assert_eq!(cluster.put(2, 7, "n\n1\n2\n").await.unwrap(), again);
    assert_eq!(refusal(cluster.put(2, 7, "n\n2\n1\n").await).status, 409);
    assert_eq!(cluster.rows("SELECT count(*), sum(n) FROM t").await, json!([[2, 3]]));
}

#[tokio::test]
async fn late_data_is_ordinary_data_and_each_snapshot_can_be_listed_and_asked_again() {
    let cluster = Cluster::start(3);
    cluster.ask("CREATE TABLE t (ts TIMESTAMP, n INT) WITH (time_column = 'ts')").await;
    let by_day = "SELECT date_trunc('day', ts) AS day, sum(n) FROM t GROUP BY 1";
    cluster.ask(&format!("CREATE MATERIALIZED VIEW days AS {by_day}")).await;
    let by_day = format!("{by_day} ORDER BY 1");
    let rows = "ts,n\n2026-03-01T10:00:00Z,1\n2026-03-03T10:00:00Z,2\n";
    let early = cluster.put(0, 9, rows).await.unwrap().snapshot;
    let before = cluster.ask(&by_day).await;

    let late = cluster.put(1, 2, "ts,n\n2026-03-01T09:00:00Z,10\n").await.unwrap().snapshot;
    let now = json!([["2026-03-01T00:00:00Z", 11], ["2026-03-03T00:00:00Z", 2]]);
    assert_eq!(cluster.rows(&by_day).await, now);
    let look_back = QueryRequest { as_of: Some(before.snapshot), ..QueryRequest::new(by_day) };
    assert_eq!(cluster.client(2).ask(&look_back).await.unwrap().rows, before.rows);

    let listed = async |after, snapshot| -> Result<Vec<_>, Failure> {
        let batches = cluster.client(2).batches("t", after, snapshot).await?;
        Ok(batches.iter().map(|batch| (batch.seq, batch.rows, batch.snapshot)).collect())
    };
    assert_eq!(listed(0, early).await.unwrap(), [(9, 2, early)]);
    assert_eq!(listed(early, late).await.unwrap(), [(2, 1, late)]);
    assert_eq!(refusal(listed(0, late + 1_000_000).await).status, 400);
}

#[tokio::test]
async fn a_producer_is_told_its_home_and_goes_back_to_a_gateway_when_that_dies() {
    let cluster = Cluster::start(9);
    cluster.ask("CREATE TABLE t (n BIGINT)").await;
    let numbers: ArrayRef = Arc::new(Int64Array::from(vec![1]));
    let body = arrow_stream(&RecordBatch::try_from_iter([("n", numbers)]).unwrap()).unwrap();
    let gateway = cluster.client(1);
    let worker = cluster.client(7);
    // Each has a partition of its own, whose replica in that site is n1, n4 or n7. A reply does not
    // wait long for a node's URL, so on a busy machine the first ones may name the gateway.
    let mut producers = ["a", "b", "c"].into_iter().cycle().take(30);
    let (producer, home) = loop {
        let producer = producers.next().expect("n7 is a home");
        let saved = gateway.put_for_hint("t", producer, 0, Format::Arrow, body.clone()).await;
        let home = saved.unwrap().home.unwrap();
        if home.split_once("/c/").unwrap().0 == worker.url() {
            break (producer, home);
        }
    };
    for other in ["a", "b", "c"] {
        gateway.put("t", other, 0, Format::Arrow, body.clone()).await.unwrap();
    }
    let saved = worker.put_for_hint("t", producer, 1, Format::Arrow, body.clone()).await.unwrap();
    assert_eq!(saved.home.as_ref(), Some(&home));
    let at_home = worker.sibling(&home).unwrap();
    assert!(at_home.put("t", producer, 1, Format::Arrow, body.clone()).await.unwrap().duplicate);
    let put_csv = |csv: &'static str| worker.put("t", producer, 1, Format::Csv, csv.into());
    assert_eq!(put_csv("n\n1").await.unwrap(), Receipt { duplicate: true, ..saved.receipt });
    assert_eq!(refusal(put_csv("n\n2").await).status, 409);
    assert_eq!(refusal(put_csv("n\nx").await).status, 400);
    assert_eq!(
        refusal(worker.put("u", producer, 1, Format::Arrow, body.clone()).await).status,
        404
    );

    let client = Gateways::new([gateway]);
    let mut retries = 0;
    for seq in 2..12 {
        if seq == 9 {
            signal(cluster.node(7).pid, Signal::SIGKILL);
        }
        let tried = client.put("t", producer, seq, &body, Duration::from_secs(30)).await;
        tried.outcome.unwrap();
        retries += tried.retries;
    }
    assert_eq!(retries, 1);
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[14]]));
}

#[tokio::test]
async fn a_home_whose_address_has_gone_to_another_cluster_takes_no_batch() {
    let clusters = [Cluster::start(1), Cluster::start(1)];
    for cluster in &clusters {
        cluster.ask("CREATE TABLE t (n BIGINT)").await;
    }
    let [ours, other] = clusters.each_ref().map(|cluster| cluster.client(0));
    let put = async |url: &str| {
        ours.sibling(url).unwrap().put_for_hint("t", "p", 0, Format::Csv, "n\n1".into()).await
    };
    let home = put(ours.url()).await.unwrap().home.unwrap();
    assert!(put(&home).await.unwrap().receipt.duplicate);
    let refused = refusal(put(&home.replace(ours.url(), other.url())).await);
    assert_eq!((refused.status, refused.retryable), (503, true));
}
