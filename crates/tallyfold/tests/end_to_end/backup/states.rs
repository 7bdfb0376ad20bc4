//! Views that outlive their rows: in a backup, before `tallyfold verify`, and in a cluster that grows.

use serde_json::json;
use tempfile::TempDir;

use super::{back_up, restore};
use crate::harness::{Cluster, eventually, text};

const DAYS: &str = "SELECT day, n, kwh, spread FROM days ORDER BY 1";

async fn set_day(cluster: &Cluster, day: u32) {
    cluster
        .client(0)
        .set_time(format!("2020-02-{day:02}T12:00:00Z").parse().unwrap())
        .await
        .unwrap();
}

fn await_rows(cluster: &Cluster, rows: u32) {
    eventually("rows have expired", || {
        let counted = cluster.run(&["sql", "--format=csv", "-c", "SELECT count(*) FROM t"], b"");
        text(&counted.stdout).ends_with(&format!("\n{rows}\n"))
    });
}

/// Of three days, one has expired before the backup, and another expires before the restore.
async fn restore_folds_what_has_expired(key: &str) {
    let (old, new, folder) = (Cluster::start(1), Cluster::start(1), TempDir::new().unwrap());
    set_day(&old, 1).await;
    old.ask(&format!("CREATE TABLE t (meter TEXT, ts TIMESTAMP, wh INT{key}) WITH (time_column = 'ts', retention = '31 days')")).await;
    old.ask("CREATE MATERIALIZED VIEW days WITH (retention = '10 years') AS SELECT ts::date AS day, count(*) AS n, \
        sum(wh) AS kwh, var_pop(wh) AS spread, approx_count_distinct(meter) AS meters FROM t GROUP BY 1").await;
    for day in 1..=3 {
        old.ask(&format!("INSERT INTO t SELECT 'm' || n, '2020-01-0{day} 06:00', n * {day} FROM generate_series(1, 3000) AS n")).await;
    }
    old.ask("ALTER TABLE t RENAME wh TO energy").await;
    let truth = old.rows(DAYS).await;
    let verify = |cluster: &Cluster, sql| cluster.run(&["verify", sql], b"").status.code();
    assert_eq!(verify(&old, "SELECT merged(spread) FROM days"), Some(0));
    set_day(&old, 2).await;
    await_rows(&old, 6000);
    assert_eq!(verify(&old, DAYS), Some(3));
    assert_eq!(verify(&old, "SELECT * FROM days WHERE day > '2020-01-01'"), Some(0));
    assert!(back_up(&old, folder.path()).contains("days: 1 row"));

    set_day(&new, 3).await;
    restore(&new, folder.path()).unwrap();
    assert_eq!(new.rows(DAYS).await, truth);
    await_rows(&new, 3000);
    assert_eq!(new.rows(DAYS).await, truth);
    // Sketches from both clusters meet here, and would count each meter twice if their hashes differed.
    let meters = new.rows("SELECT merged(meters) FROM days").await[0][0].as_i64().unwrap();
    assert!((2940..=3060).contains(&meters), "{meters}");
    set_day(&new, 9).await;
    await_rows(&new, 0);
    assert_eq!(new.rows("SELECT sum(n)::INT FROM days").await, json!([[9000]]));
}

#[tokio::test]
async fn a_restore_folds_the_batches_that_have_expired() {
    restore_folds_what_has_expired("").await;
}

#[tokio::test]
async fn a_restore_folds_the_keyed_rows_that_have_expired() {
    restore_folds_what_has_expired(", PRIMARY KEY (meter, ts)").await;
}

#[tokio::test]
async fn states_outlast_growth_and_a_restore_into_one_partition() {
    let (old, new, folder) = (Cluster::start(3), Cluster::start(1), TempDir::new().unwrap());
    set_day(&old, 1).await;
    for sql in [
        "CREATE SCHEMA marts",
        "CREATE TABLE t (unused INT, meter INT, ts TIMESTAMP, wh INT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', retention = '31 days')",
        "ALTER TABLE t DROP COLUMN unused",
        "CREATE MATERIALIZED VIEW marts.totals WITH (retention = 'forever') AS SELECT meter, sum(wh) AS wh FROM t GROUP BY 1",
    ] {
        old.ask(sql).await;
    }
    let totals = "SELECT wh::INT, count(*) FROM marts.totals GROUP BY 1";
    let changes = [["up", "--nodes", "6"], ["retire", "--node", "n1"], ["retire", "--node", "n2"]];
    for (day, change) in (1..).zip(changes) {
        old.ask(&format!(
            "INSERT INTO t SELECT n, '2020-01-0{day} 06:00', 1 FROM generate_series(1, 3000) AS n"
        ))
        .await;
        set_day(&old, day + 1).await;
        old.local.command(&change).unwrap();
        await_rows(&old, 0);
        assert_eq!(old.rows(totals).await, json!([[day, 3000]]));
        back_up(&old, folder.path());
    }
    restore(&new, folder.path()).unwrap();
    assert_eq!(new.rows(totals).await, json!([[3, 3000]]));
}

#[tokio::test]
async fn a_restored_view_refuses_a_row_that_its_former_retention_would_hide() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    let row =
        |days| format!("ts\n{}\n", (chrono::Utc::now() - chrono::Days::new(days)).date_naive());
    cluster.ask("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts')").await;
    cluster.ask("CREATE MATERIALIZED VIEW v WITH (retention = '10 years') AS SELECT ts::date AS day, count(*) FROM t GROUP BY 1").await;
    cluster.put(0, 1, &row(100)).await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '35 days')").await;
    await_rows(&cluster, 0);
    cluster.ask("ALTER MATERIALIZED VIEW v SET (retention = '90 days')").await;
    eventually("the group has expired", || back_up(&cluster, folder.path()).contains("v: 0 rows"));
    cluster.ask("ALTER MATERIALIZED VIEW v SET (retention = '10 years')").await;
    back_up(&cluster, folder.path());
    cluster.ask("DROP TABLE t CASCADE PURGE").await;
    restore(&cluster, folder.path()).unwrap();
    let late = row(30) + &row(120)["ts\n".len()..];
    assert_eq!(crate::harness::refusal(cluster.put(0, 2, &late).await).status, 400);
    cluster.put(0, 2, &row(30)).await.unwrap();
}

#[tokio::test]
async fn views_that_only_an_earlier_release_could_make_are_restored_with_all_that_follows_them() {
    let (old, new, folder) = (Cluster::start(1), Cluster::start(1), TempDir::new().unwrap());
    old.ask("CREATE SCHEMA s").await;
    old.ask("CREATE TABLE s.t (ts TIMESTAMP, wh INT) WITH (time_column = 'ts', retention = '100 years')").await;
    old.ask(
        "CREATE MATERIALIZED VIEW kept WITH (retention = '200 years') AS SELECT sum(wh) FROM s.t",
    )
    .await;
    old.ask("CREATE VIEW total AS SELECT sum(wh) FROM s.t").await;
    old.ask("INSERT INTO s.t VALUES ('2026-01-01 23:30Z', 7)").await;
    let local = "ts AT TIME ZONE 'Europe/Zurich' AT TIME ZONE 'UTC'";
    for (name, value) in [("local", local), ("untyped", "wh * 1e-40::numeric")] {
        let select = format!("SELECT {value} AS v, count(*) AS n FROM s.t GROUP BY 1");
        let stored = json!({"materialized_view": {"name": name, "table": "s.t", "select": select}});
        old.client(0).post("/v1/restore/declaration", &stored).await.unwrap();
    }
    back_up(&old, folder.path());

    let said = restore(&new, folder.path()).unwrap();
    assert_eq!(said.matches("is restored as it was stored").count(), 3, "{said}");
    for view in ["local", "total", "kept"] {
        let sql = format!("SELECT * FROM {view}");
        assert_eq!(new.rows(&sql).await, old.rows(&sql).await);
    }
    let declared = async |cluster: &Cluster| {
        let tables = cluster.client(0).tables().await.unwrap();
        Vec::from_iter(tables.into_iter().map(|it| (it.declaration, it.views.len())))
    };
    assert_eq!(declared(&new).await, declared(&old).await);
}
