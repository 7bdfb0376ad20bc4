//! A restore puts rows and producers back into their regions.

use tallyfold_client::Format;

use super::*;

async fn rows_by_region(cluster: &Cluster) -> BTreeSet<(String, u64)> {
    let status: Value =
        serde_json::from_slice(&cluster.client(0).get("/v1/cluster").await.unwrap()).unwrap();
    let of = |it: &Value| (it["region"].to_string(), it["rows"].as_u64().unwrap());
    status["partitions"].as_array().unwrap().iter().map(of).collect()
}

#[tokio::test]
async fn each_region_gets_its_rows_back_and_keeps_its_producers() {
    let start = || Cluster::with_options(9, vec!["--regions=3".into()]);
    let save = async |cluster: &Cluster, seq: u64, gateways: [usize; 2]| {
        for (producer, table) in [(0, "plain"), (1, "plain"), (0, "keyed"), (1, "keyed")] {
            let rows = (0..=producer).map(|it| format!("{seq}{producer}{it},2026-01-01\n"));
            let (body, name) =
                (format!("n,ts\n{}", String::from_iter(rows)), format!("p{producer}"));
            let client = cluster.client(gateways[producer]);
            client.put(table, &name, seq, Format::Csv, body.into()).await.unwrap();
        }
    };
    let (source, folder) = (start(), TempDir::new().unwrap());
    for (table, key) in [("plain", ""), ("keyed", ", PRIMARY KEY (n, ts)")] {
        source
            .ask(&format!(
                "CREATE TABLE {table} (n INT, ts TIMESTAMP{key}) WITH (time_column = 'ts')"
            ))
            .await;
    }
    save(&source, 1, [0, 1]).await;
    back_up(&source, folder.path());
    save(&source, 2, [0, 1]).await;
    source.ask("SELECT count(*) FROM keyed").await;
    let expected = rows_by_region(&source).await;
    assert_eq!(BTreeSet::from_iter(expected.iter().map(|it| it.1)), [0, 4, 8].into());

    let target = start();
    restore(&target, folder.path()).unwrap();
    save(&target, 2, [0, 0]).await;
    assert_eq!(rows_by_region(&target).await, expected);
}
