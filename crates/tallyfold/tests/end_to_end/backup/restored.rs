//! A restored cluster takes what the first one had, and treats its past as that would have.

use std::fs;

use serde_json::json;
use tallyfold_client::QueryRequest;
use tempfile::TempDir;

use super::{
    back_up,
    holds::interrupt,
    mishaps::{drop_and_restore, small, while_stopped},
    restore, send,
};
use crate::harness::{Cluster, eventually, refusal, spells_out, text};

fn give_up(cluster: &Cluster, batches: &str) {
    while_stopped(cluster, |data| fs::remove_dir_all(data.join("shards")).unwrap());
    let give_up = ["cluster", "give-up", "--table", "t", "--confirm", batches];
    eventually("they are given up", || cluster.run(&give_up, b"").status.success());
}

#[tokio::test]
async fn a_given_up_batch_undoes_nothing_that_was_done_after_the_restore() {
    for (key, change) in
        [("PRIMARY KEY", "INSERT INTO t VALUES (1)"), ("", "DELETE FROM t WHERE n < 2")]
    {
        let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
        cluster.ask(&format!("CREATE TABLE t (n INT {key})")).await;
        cluster.put(0, 1, "n\n1\n").await.unwrap();
        give_up(&cluster, "1");
        back_up(&cluster, folder.path());
        drop_and_restore(&cluster, folder.path()).await;
        assert!(!cluster.put(0, 1, "n\n1\n").await.unwrap().duplicate);

        drop_and_restore(&cluster, folder.path()).await;
        cluster.ask("TRUNCATE t").await;
        assert_eq!(refusal(cluster.put(0, 1, "n\n1\n").await).status, 409);

        drop_and_restore(&cluster, folder.path()).await;
        cluster.put(0, 2, "n\n0\n").await.unwrap();
        cluster.ask(change).await;
        assert_eq!(refusal(cluster.put(0, 1, "n\n1\n").await).status, 409);
        back_up(&cluster, folder.path());
        drop_and_restore(&cluster, folder.path()).await;
        assert_eq!(refusal(cluster.put(0, 1, "n\n1\n").await).status, 409);
        cluster.put(0, 3, "n\n1\n").await.unwrap();
    }
}

#[tokio::test]
async fn a_batch_that_was_sent_again_and_trimmed_is_a_duplicate_after_a_restore() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (n INT PRIMARY KEY)").await;
    let is_duplicate = async || cluster.put(0, 1, "n\n1\n2\n").await.unwrap().duplicate;
    assert!(!is_duplicate().await);
    give_up(&cluster, "1");
    assert!(!is_duplicate().await);
    cluster.ask("DELETE FROM t WHERE n = 1").await;
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert!(is_duplicate().await);
}

#[tokio::test]
async fn an_inherited_loss_expires_with_its_batches() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.put(0, 1, "day\n2020-01-01\n").await.unwrap();
    give_up(&cluster, "1");
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    let is_named = async || !cluster.ask("SELECT count(*) FROM t").await.given_up.is_empty();
    assert!(is_named().await);
    cluster.ask("ALTER TABLE t SET (retention = '3 days')").await;
    let expiry = async { while is_named().await {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), expiry).await.unwrap();
}

#[tokio::test]
async fn no_look_back_reads_half_of_a_restored_table() {
    let ((old, folder), new) = (small(1, &[]).await, Cluster::start(1));
    back_up(&old, folder.path());
    restore(&new, folder.path()).unwrap();
    let mut counts = Vec::new();
    for snapshot in 1..=new.ask("SELECT count(*) FROM t").await.snapshot {
        let request = json!({"sql": "SELECT count(*) FROM t", "as_of": snapshot});
        if let Ok(answer) = new.client(0).post("/v1/query", &request).await {
            counts
                .push(serde_json::from_slice::<serde_json::Value>(&answer).unwrap()["rows"].take());
        }
    }
    counts.dedup();
    assert_eq!(counts, [json!([[3]])]);
}

#[tokio::test]
async fn views_that_could_not_be_declared_anew_are_restored() {
    let (old, new, folder) = (Cluster::start(1), Cluster::start(1), TempDir::new().unwrap());
    old.ask("CREATE TABLE t AS SELECT 7 AS n").await;
    let schema = "s".repeat(63);
    old.ask(&format!("CREATE SCHEMA {schema}")).await;
    old.ask(&format!("CREATE MATERIALIZED VIEW {schema}.total AS SELECT sum(n) FROM t")).await;
    for statement in ["DROP TABLE t CASCADE", &format!("DROP SCHEMA {schema}"), "UNDROP TABLE t"] {
        old.ask(statement).await;
    }
    let view = |sums: u32| {
        let sum = |i| format!(", sum(CASE WHEN n + {i} > 9 THEN n * {i} ELSE n - {i} END) AS s{i}");
        let list = String::from_iter((0..sums).map(sum));
        format!("CREATE MATERIALIZED VIEW v{sums} AS SELECT count(*){list} FROM t")
    };
    old.ask("CREATE VIEW restored_meters AS SELECT 1").await;
    let mut sums = 16;
    while old.client(0).ask(&QueryRequest::new(view(sums))).await.is_ok() {
        sums += sums / 2;
    }
    // Beside a restore's marker, this machine stands in for a faster one.
    old.ask("CREATE VIEW restored_0123456789abcdef AS SELECT 1").await;
    old.ask(&view(sums)).await;
    old.ask("DROP VIEW restored_0123456789abcdef").await;
    back_up(&old, folder.path());
    restore(&new, folder.path()).unwrap();
    assert_eq!(new.rows(&format!("SELECT count(*) FROM {schema}.total")).await, json!([[1]]));
}

#[tokio::test]
async fn a_key_that_is_restored_beside_its_renamed_table_is_listed_with_a_number() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (n INT PRIMARY KEY)").await;
    back_up(&cluster, folder.path());
    cluster.ask("ALTER TABLE t RENAME TO u").await;
    restore(&cluster, folder.path()).unwrap();
    let listed = cluster.rows("SELECT tablename, indexname FROM pg_indexes ORDER BY 1").await;
    assert_eq!(listed, json!([["t", "t_pkey1"], ["u", "t_pkey"]]));
    for name in ["t_pkey", "t_pkey1"] {
        cluster
            .ask(&format!("INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT {name} DO NOTHING"))
            .await;
    }
}

#[tokio::test]
async fn a_late_batch_is_restored_and_a_newer_one_that_had_expired_stays_out() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    let [expired, late] = ["day\n2020-02-02\n", "day\n2020-01-01\n"];
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.put(0, 1, expired).await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '3 days')").await;
    let expiry = async { while cluster.ask("SELECT count(*) FROM t").await.rows != [[0]] {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), expiry).await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = 'forever')").await;
    cluster.put(0, 2, late).await.unwrap();
    for _also_from_a_restored_table in 0..2 {
        back_up(&cluster, folder.path());
        drop_and_restore(&cluster, folder.path()).await;
        assert_eq!(refusal(cluster.put(0, 1, expired).await).status, 410);
        assert!(cluster.put(0, 2, late).await.unwrap().duplicate);
    }
}

#[tokio::test]
async fn a_backup_lacks_a_dropped_column_and_its_batch_is_a_duplicate_all_the_same() {
    for key in ["", "PRIMARY KEY"] {
        let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
        let batch = "n,owner\n1,QZJXKVWP\n2,\n";
        cluster.ask(&format!("CREATE TABLE t (n INT {key}, owner TEXT)")).await;
        cluster.put(0, 1, batch).await.unwrap();
        cluster.put(0, 2, "n\n1\n").await.unwrap();
        super::run(&cluster, ["backup", "--keep-days", "0", "--to"], folder.path()).unwrap();
        assert!(spells_out(folder.path(), "QZJXKVWP"));
        cluster.ask("ALTER TABLE t DROP COLUMN owner").await;
        let rows = cluster.ask("SELECT * FROM t ORDER BY 1").await.rows;
        for _also_from_a_restored_table in 0..2 {
            back_up(&cluster, folder.path());
            assert!(!spells_out(folder.path(), "QZJXKVWP"));
            drop_and_restore(&cluster, folder.path()).await;
            assert!(cluster.put(0, 1, batch).await.unwrap().duplicate);
            assert!(cluster.put(0, 2, "n\n1\n").await.unwrap().duplicate);
            assert_eq!(refusal(cluster.put(0, 1, "n\n1\n2\n").await).status, 409);
            assert_eq!(cluster.ask("SELECT * FROM t ORDER BY 1").await.rows, rows);
        }
    }
}

#[tokio::test]
async fn removed_rows_do_not_pass_for_given_up_ones_after_a_restore() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (n INT PRIMARY KEY)").await;
    cluster.put(0, 1, "n\n9\n").await.unwrap();
    give_up(&cluster, "1");
    let batches = [(2, "n\n1\n2\n"), (3, "n\n3\n")];
    for (seq, csv) in batches {
        cluster.put(0, seq, csv).await.unwrap();
    }
    cluster.ask("DELETE FROM t WHERE n = 2").await;
    assert_eq!(send(&cluster, "DELETE", "3", "").0, 200);
    cluster.ask("ALTER TABLE t ADD tariff INT DEFAULT 1").await;
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    for (seq, csv) in batches {
        assert!(cluster.put(0, seq, csv).await.unwrap().duplicate);
    }
}

#[tokio::test]
async fn an_interrupted_restore_is_finished_though_a_trimmed_batch_has_expired() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.put(0, 1, "day\n2020-01-01\n").await.unwrap();
    give_up(&cluster, "1");
    cluster.put(0, 2, "day\n2020-01-01\n2020-01-02\n").await.unwrap();
    cluster.ask("DELETE FROM t WHERE day = '2020-01-01'").await;
    cluster.ask("INSERT INTO t VALUES (current_date)").await;
    back_up(&cluster, folder.path());
    cluster.ask("DROP TABLE t PURGE").await;
    interrupt(&cluster, folder.path(), "OR REPLACE VIEW");
    let filled = &cluster.client(0).tables().await.unwrap()[0].name;
    cluster.ask(&format!("ALTER TABLE {filled} SET (retention = '30 days')")).await;
    let count = ["sql", "--format=csv", "-c", &format!("SELECT count(*) FROM {filled}")];
    eventually("it has expired", || {
        text(&cluster.run(&count, b"").stdout).lines().last() == Some("1")
    });
    restore(&cluster, folder.path()).unwrap();
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
}

/// Shortens the retention of `t`, and waits until one row is left.
async fn expire_all_but_one(cluster: &Cluster) {
    cluster.ask("ALTER TABLE t SET (retention = '30 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("they have expired", || {
        text(&cluster.run(&count, b"").stdout).lines().last() == Some("1")
    });
}

#[tokio::test]
async fn a_floor_that_expiry_has_passed_bars_no_given_up_batch() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day', expiry = 'row')").await;
    let csv = format!("day\n2020-01-01\n{}\n", chrono::Utc::now().date_naive());
    cluster.put(0, 1, &csv).await.unwrap();
    expire_all_but_one(&cluster).await;
    cluster.ask("ALTER TABLE t SET (retention = 'forever')").await;
    cluster.put(0, 2, "day\n2020-01-01\n").await.unwrap();
    expire_all_but_one(&cluster).await;
    give_up(&cluster, "1");
    assert!(!cluster.put(0, 1, &csv).await.unwrap().duplicate);
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
    cluster.ask("ALTER TABLE t SET (retention = 'forever')").await;
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn a_replacement_is_a_duplicate_under_an_inherited_floor() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.put(0, 1, "day\n2020-01-01\n").await.unwrap();
    let csv = format!("day\n{}\n", chrono::Utc::now().date_naive());
    let replace = || send(&cluster, "PUT", "2?replaces=p/1", &csv).1;
    assert_eq!(replace()["duplicate"], false);
    cluster.put(0, 3, "day\n2020-01-01\n").await.unwrap();
    expire_all_but_one(&cluster).await;
    cluster.ask("ALTER TABLE t SET (retention = 'forever')").await;
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(replace()["duplicate"], true);
}

#[tokio::test]
async fn a_given_up_replacement_is_cut_at_its_floor() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day', expiry = 'row')").await;
    let csv = format!("day\n2020-01-01\n{}\n", chrono::Utc::now().date_naive());
    cluster.put(0, 1, &csv).await.unwrap();
    let replace = || send(&cluster, "PUT", "2?replaces=p/1", &csv).1;
    assert_eq!(replace()["duplicate"], false);
    expire_all_but_one(&cluster).await;
    cluster.ask("ALTER TABLE t SET (retention = 'forever')").await;
    give_up(&cluster, "1");
    for is_duplicate in [false, true] {
        let reply = replace();
        assert_eq!(reply["duplicate"], is_duplicate, "{reply}");
    }
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
}
