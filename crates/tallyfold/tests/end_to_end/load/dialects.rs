//! Files as other programs write them are read rightly, or refused with the flag that settles them.

use std::path::Path;

use serde_json::{Value, json};

use super::{load, says};
use crate::harness::Cluster;

fn sample(name: &str) -> Vec<u8> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    std::fs::read(root.join("../../tests/promises/cases/inputs/files").join(name)).unwrap()
}

/// The count, and the sum of the column at some position, of a new table with the file's rows.
async fn totals(cluster: &Cluster, bytes: &[u8], flags: &[&str], position: usize) -> Value {
    cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
    load(cluster, "file", bytes, flags).unwrap();
    let name = cluster.ask("SELECT * FROM t LIMIT 0").await.columns.remove(position - 1).name;
    cluster.rows(&format!("SELECT count(*), sum(\"{name}\")::float8 FROM t")).await
}

#[tokio::test]
async fn meter_exports_give_their_sums() {
    let cluster = Cluster::start(1);
    for (name, position, rows, sum) in [
        ("all-quoted.csv", 3, 3, 19.75),
        ("enedis.csv", 2, 2, 800.0),
        ("household.txt", 3, 3, 1.75),
        ("load-diagrams.txt", 2, 2, 9.0),
        ("local-time.csv", 3, 3, 20.0),
        ("london.csv", 4, 4, 20.0),
        ("minutes.csv", 3, 3, 20.0),
        ("nested.ndjson", 3, 2, 19.75),
        ("no-header.csv", 3, 3, 20.0),
        ("pipes.csv", 3, 2, 9.75),
        ("semicolons-and-a-comma.csv", 2, 3, 20.0),
        ("title-row.csv", 3, 2, 19.75),
    ] {
        let found = totals(&cluster, &sample(name), &[], position).await;
        assert_eq!((found[0][0].as_u64(), found[0][1].as_f64()), (Some(rows), Some(sum)), "{name}");
        says(load(&cluster, "file", &sample(name), &[]).unwrap(), "there already");
        assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[rows]]), "{name}");
    }
}

#[tokio::test]
async fn what_can_be_read_in_two_ways_is_refused_until_a_flag_settles_it() {
    let cluster = Cluster::start(1);
    let doubts: [(&[u8], &[&str], f64); 5] = [
        (b"meter;kwh\n1;1.234\n", &["--decimal-comma"], 1234.0),
        (b"day,kwh\n01/02/2026,2\n", &["--time-format", "%d/%m/%Y"], 2.0),
        (b"meter,kwh\n1,2\n2,3\n3,missing\n", &["--null", "missing"], 5.0),
        (b"1,2\n3,4\n", &["--no-header"], 6.0),
        (b"town,kwh\nZ\xfcrich,2\n", &["--encoding", "windows-1252"], 2.0),
    ];
    for (bytes, flags, sum) in doubts {
        cluster.ask("DROP TABLE IF EXISTS t PURGE").await;
        says(load(&cluster, "file", bytes, &[]).unwrap_err(), flags[0]);
        assert_eq!(totals(&cluster, bytes, flags, 2).await[0][1].as_f64(), Some(sum), "{flags:?}");
    }
}

#[tokio::test]
async fn equal_files_in_folders_that_name_a_column_are_told_apart() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (meter BIGINT, wh INT)").await;
    for path in ["meter=1/a.csv", "meter=2/a.csv", "meter=1/a.csv"] {
        load(&cluster, path, b"wh\n5\n7\n", &["--another"]).unwrap();
    }
    let sums = cluster.rows("SELECT meter, sum(wh) FROM t GROUP BY 1 ORDER BY 1").await;
    assert_eq!(sums, json!([[1, 12], [2, 12]]));
}

#[tokio::test]
async fn a_zone_is_applied_and_its_repeated_hour_is_not_guessed() {
    let cluster = Cluster::start(1);
    let (csv, zone) = (b"ts\n2025-07-01 12:00\n2025-10-26 02:30\n", "--zone=Europe/Berlin");
    cluster.ask("CREATE TABLE t (ts TIMESTAMP)").await;
    says(load(&cluster, "a.csv", csv, &["--zone=UTC+2"]).unwrap_err(), "east or west");
    says(load(&cluster, "a.csv", csv, &[zone]).unwrap_err(), "--repeated-hour");
    load(&cluster, "a.csv", csv, &[zone, "--repeated-hour=later"]).unwrap();
    let times = cluster.rows("SELECT ts FROM t ORDER BY 1").await;
    assert_eq!(times, json!([["2025-07-01T10:00:00Z"], ["2025-10-26T01:30:00Z"]]));
}
