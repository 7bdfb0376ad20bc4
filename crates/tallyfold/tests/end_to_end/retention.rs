//! Expired batches leave the answers, the listings and the disks.

use std::{fs, path::Path};

use serde_json::json;
use tallyfold_client::QueryRequest;

use crate::harness::{Cluster, eventually, raw, refusal};

fn bytes_in(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => bytes_in(&entry.path()),
        file => file.map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

#[tokio::test]
async fn retention_frees_the_disks_and_what_needs_its_batches_is_gone() {
    let cluster = Cluster::start(3);
    let create = "CREATE TABLE t (noise BIGINT, ts TIMESTAMP) \
                  WITH (time_column = 'ts', retention = '10 seconds')";
    cluster.ask(create).await;
    let batch_from = async |when: &str| {
        let time = cluster.rows(&format!("SELECT {when}")).await[0][0].as_str().unwrap().to_owned();
        let row = |n: u64| format!("{},{time}\n", n.wrapping_pow(9) as i64);
        format!("noise,ts\n{}", String::from_iter((0..20_000).map(row)))
    };
    cluster.put(0, 0, "noise,ts\n7,9999-01-01\n").await.unwrap();
    let (mut last, mut snapshot) = (String::new(), 0);
    for seq in 1..=4 {
        last = batch_from("now()").await;
        snapshot = cluster.put(1, seq, &last).await.unwrap().snapshot;
    }
    let stored = || (0..3).map(|node| bytes_in(&cluster.node(node).data_dir.join("shards")));
    assert!(stored().sum::<u64>() > 200_000);

    eventually("the disks are freed", || stored().all(|bytes| bytes < 70_000));
    let answer = cluster.ask("SELECT count(*), sum(noise)::INT FROM t").await;
    assert_eq!(json!(answer.rows), json!([[1, 7]]));
    let listed = cluster.client(2).batches("t", 0, answer.snapshot).await.unwrap();
    assert_eq!(listed.len(), 1);

    let look_back =
        QueryRequest { as_of: Some(snapshot), ..QueryRequest::new("SELECT count(*) FROM t") };
    assert_eq!(refusal(cluster.client(2).ask(&look_back).await).status, 410);
    assert_eq!(refusal(cluster.put(2, 4, &last).await).status, 410);
    let listing = format!("GET /v1/tables/t/batches?snapshot={snapshot} HTTP/1.1\r\n\r\n");
    assert_eq!(raw(cluster.node(0).http, &listing, false).0, 410);
}
