//! A backup of a table whose batches keep expiring.

use std::{sync::mpsc, thread::sleep, time::Duration};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    harness::{Cluster, eventually, refusal, text},
    relay::forging_relay,
};

const BATCHES: u64 = 120;

#[tokio::test]
async fn a_slow_backup_has_every_batch_of_its_snapshot() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster
        .ask("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '2 seconds')")
        .await;
    let now = chrono::Utc::now();
    for seq in 0..BATCHES {
        let time = now + Duration::from_secs(seq);
        // On a slow machine the first few may be too old.
        let _ = cluster.put(0, seq, &format!("ts\n{}\n", time.to_rfc3339())).await;
    }

    // A batch is due each second, so one would expire between any inventory and its part.
    let (note, inventories) = mpsc::channel();
    let url = forging_relay(cluster.node(0).http, move |request, reply| {
        if request.starts_with("GET /v1/backup ") && reply.starts_with(b"HTTP/1.1 200") {
            let reply = text(reply);
            let inventory: Value = reply.split_once("\r\n\r\n").unwrap().1.parse().unwrap();
            note.send(inventory).unwrap();
            sleep(Duration::from_millis(2200));
        }
        true
    });
    let mut backup = cluster.command(&["backup", "--url", &url, "--to"]);
    let output = backup.arg(folder.path()).output().unwrap();
    assert!(output.status.success(), "{}", text(&output.stderr));

    let (said, last) = (text(&output.stdout), inventories.try_iter().last().unwrap());
    let (snapshot, rows) = (&last["manifest"]["snapshot"], &last["shards"][0]["rows"]);
    assert!(said.contains(&format!("snapshot {snapshot} is in")), "{said}");
    assert!(said.contains(&format!("t: {rows} rows")), "the snapshot has {rows}: {said}");

    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("expiry went on", || {
        let counted = text(&cluster.run(&count, b"").stdout);
        let counted = counted.lines().last().and_then(|line| line.parse::<u64>().ok());
        counted.is_some() && counted < rows.as_u64()
    });
}

#[tokio::test]
async fn an_updated_row_lasts_as_long_as_its_first_batch_through_any_number_of_restores() {
    let cluster = Cluster::start(1);
    cluster
        .ask(
            "CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts', retention = '35 days')",
        )
        .await;
    cluster
        .ask(
            "INSERT INTO t VALUES (1, now() - INTERVAL '40 days'), (2, now() - INTERVAL '10 days')",
        )
        .await;
    cluster.ask("UPDATE t SET n = 3 WHERE n = 1").await;
    for _ in 0..2 {
        let folder = TempDir::new().unwrap();
        super::back_up(&cluster, folder.path());
        cluster.ask("DROP TABLE t PURGE").await;
        super::restore(&cluster, folder.path()).unwrap();
        assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[2], [3]]));
    }
}

#[tokio::test]
async fn a_batch_that_a_restore_has_left_out_stays_out_though_a_younger_one_has_expired_first() {
    let cluster = Cluster::start(1);
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.put(0, 2, "day\n2020-01-01\n").await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '30 days')").await;
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("it has expired", || {
        text(&cluster.run(&count, b"").stdout).lines().last() == Some("0")
    });
    // This is the last step of a restore that has left out a batch from before 1970.
    let state = json!({"table": "t", "floor": 0, "losses": [], "kept_taken": {}, "offsets": []});
    cluster.client(0).post("/v1/restore/table", &state).await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = 'forever')").await;
    assert_eq!(refusal(cluster.put(0, 1, "day\n1969-12-31\n").await).status, 410);
    cluster.put(0, 3, "day\n2019-01-01\n").await.unwrap();
}
