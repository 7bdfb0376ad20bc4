//! Loads into a table from which rows have expired.

use serde_json::json;
use tallyfold_client::Format;

use super::{BATCH, load, says};
use crate::harness::{Cluster, eventually};

/// Has the rows of 2020 expire, and waits until so many are left.
async fn expire(cluster: &Cluster, left: usize) {
    cluster.ask("ALTER TABLE t SET (retention = '30 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("the rows expired", || {
        cluster.run(&count, b"").stdout == format!("count\n{left}\n").as_bytes()
    });
}

#[tokio::test]
async fn a_file_is_known_after_its_lone_first_line_has_expired() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    load(&cluster, "a.csv", b"day\n2020-01-01", &[]).unwrap();
    load(&cluster, "a.csv", b"day\n2020-01-01\n9999-01-01\n", &[]).unwrap();
    expire(&cluster, 1).await;
    load(&cluster, "a.csv", b"day\n2020-01-01\n9999-01-01\n9999-01-02\n", &[]).unwrap();
    let days = cluster.rows("SELECT day FROM t ORDER BY 1").await;
    assert_eq!(days, json!([["9999-01-01"], ["9999-01-02"]]));
}

#[tokio::test]
async fn a_batch_without_a_mark_stays_away_when_new_columns_move_the_cuts() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.ask("CREATE TABLE other (day DATE)").await;
    let old = format!("day\n{}", "2020-01-01\n".repeat(BATCH as usize));
    std::fs::write(cluster.local.dir().join("a.csv"), &old).unwrap();
    assert!(cluster.run(&["load", "other", "a.csv"], b"").status.success());
    // A table without times gets a claim and no marks, which is all that an earlier release left in any.
    let client = cluster.client(0);
    for batch in client.all_batches("other").await.unwrap() {
        let rows = if batch.rows == 0 { "day\n".into() } else { old.clone() };
        client.put("t", &batch.producer, batch.seq, Format::Csv, rows.into()).await.unwrap();
    }
    expire(&cluster, 0).await;
    let added = Vec::from_iter((0..16).map(|n| format!("ADD c{n} INT")));
    cluster.ask(&format!("ALTER TABLE t {}", added.join(", "))).await;
    for rows in 1..=2 {
        let file = format!("{old}{}", "9999-01-01\n".repeat(rows));
        load(&cluster, "a.csv", file.as_bytes(), &[]).unwrap();
        assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[rows]]));
    }
}

#[tokio::test]
async fn rows_within_a_longer_retention_are_saved_or_stop_the_load() {
    for (options, late_rows) in [("", 3), (", version_column = 'n'", 0)] {
        let cluster = Cluster::start(1);
        let columns = "meter INT, day DATE, n INT NOT NULL, PRIMARY KEY (meter, day)";
        cluster
            .ask(&format!("CREATE TABLE t ({columns}) WITH (time_column = 'day'{options})"))
            .await;
        let first = b"meter,day,n\n1,2020-06-01,1\n";
        load(&cluster, "first.csv", first, &[]).unwrap();
        expire(&cluster, 0).await;
        cluster.ask("ALTER TABLE t SET (retention = 'forever')").await;
        says(load(&cluster, "first.csv", first, &[]).unwrap(), "1 was too old");
        let files = [("a.csv", "2,2020-01-01,1\n"), ("b.csv", "3,2020-01-01,1\n3,9999-01-01,1\n")];
        // A second run must not take the first one's marks for a sign that the rows were saved, though
        // the table has been altered since.
        for (name, rows) in files.into_iter().cycle().take(4) {
            let outcome = load(&cluster, name, format!("meter,day,n\n{rows}").as_bytes(), &[]);
            assert_eq!(outcome.is_ok(), late_rows > 0, "{outcome:?}");
            outcome.err().into_iter().for_each(|it| says(it, "higher versions"));
            cluster.ask(&format!("ALTER TABLE t ADD CHECK (n < {})", rows.len())).await;
        }
        assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[late_rows]]));
    }
}

#[tokio::test]
async fn a_restored_mark_does_not_make_refused_rows_too_old() {
    let cluster = Cluster::start(1);
    let columns = "day DATE PRIMARY KEY, n INT NOT NULL";
    let options = "time_column = 'day', version_column = 'n'";
    cluster.ask(&format!("CREATE TABLE t ({columns}) WITH ({options})")).await;
    load(&cluster, "first.csv", b"day,n\n2020-06-01,1\n", &[]).unwrap();
    expire(&cluster, 0).await;
    cluster.ask("ALTER TABLE t SET (retention = '100 years')").await;
    let late = |flags| load(&cluster, "late.csv", b"day,n\n2020-01-01,1\n", flags);
    late(&[]).unwrap_err();
    assert!(cluster.run(&["backup", "--to", "nightly"], b"").status.success());
    cluster.ask("DROP TABLE t PURGE").await;
    assert!(cluster.run(&["restore", "--from", "nightly"], b"").status.success());
    says(late(&[]).unwrap_err(), "--skip-expired");
    says(late(&["--skip-expired"]).unwrap(), "1 was too old");
}
