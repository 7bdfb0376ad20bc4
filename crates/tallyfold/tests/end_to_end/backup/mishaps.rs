//! Backups and restores that meet what they did not expect.

use std::{fs, path::Path, process::Command};

use nix::sys::signal::Signal;
use serde_json::json;
use tallyfold_backup::{Inventory, Location, PartRequest};
use tallyfold_client::{Format, QueryRequest};
use tempfile::TempDir;

use super::{back_up, files, restore, run};
use crate::{
    harness::{Cluster, eventually, raw, refusal, signal, spells_out, text},
    relay::{forging_relay, relay},
};

/// The table `t` with the rows 1, 2 and 3 in the batch `p/1`, and a place for its backup.
pub(super) async fn small(nodes: usize, settings: &[&str]) -> (Cluster, TempDir) {
    let cluster = Cluster::with_settings(nodes, settings);
    cluster.ask("CREATE TABLE t (n BIGINT)").await;
    cluster.put(0, 1, "n\n1\n2\n3\n").await.unwrap();
    (cluster, TempDir::new().unwrap())
}

pub(super) async fn drop_and_restore(cluster: &Cluster, folder: &Path) {
    cluster.ask("DROP TABLE t").await;
    restore(cluster, folder).unwrap();
}

fn succeeds(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", text(&output.stderr));
}

/// Stops the only node, changes its folder, and starts it again.
pub(super) fn while_stopped(cluster: &Cluster, change: impl FnOnce(&Path)) {
    let node = cluster.node(0);
    signal(node.pid, Signal::SIGKILL);
    eventually("the node has stopped", || !crate::harness::is_listening(node.http));
    change(&cluster.local.dir().join(&node.id).join("data"));
    succeeds(
        cluster
            .command(&["cluster", "start", "--node", &node.id, "--dir"])
            .arg(cluster.local.dir()),
    );
}

#[tokio::test]
async fn a_cluster_that_went_back_keeps_no_file_of_its_other_history() {
    let (cluster, folder) = small(1, &[]).await;
    let image = cluster.local.dir().join("image");
    while_stopped(&cluster, |data| succeeds(Command::new("cp").arg("-a").arg(data).arg(&image)));
    for seq in 2..6 {
        cluster.put(0, seq, "n\n1000\n").await.unwrap();
    }
    back_up(&cluster, folder.path());
    while_stopped(&cluster, |data| {
        fs::remove_dir_all(data).unwrap();
        fs::rename(&image, data).unwrap();
    });
    for seq in 2..42 {
        cluster.put(0, seq, "n\n10\n").await.unwrap();
    }
    let forgotten = files(folder.path());
    let refusal = super::run(&cluster, ["backup", "--to"], folder.path()).unwrap_err();
    assert!(refusal.contains("has gone back"), "{refusal}");
    assert_eq!(files(folder.path()), forgotten);
    fs::remove_file(folder.path().join("manifest.json")).unwrap();
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT count(*), max(n) FROM t").await, json!([[43, 10]]));
}

#[tokio::test]
async fn a_damaged_file_is_written_again() {
    let (cluster, folder) = small(1, &[]).await;
    back_up(&cluster, folder.path());
    let file = files(folder.path()).pop_first().unwrap();
    let mut bytes = fs::read(&file).unwrap();
    bytes[20] ^= 1;
    fs::write(file, bytes).unwrap();
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
}

#[tokio::test]
async fn a_backup_whose_manifest_is_damaged_is_left_alone_and_the_way_out_is_named() {
    let (cluster, folder) = small(1, &[]).await;
    back_up(&cluster, folder.path());
    let parts = files(folder.path());
    fs::write(folder.path().join("manifest.json"), "{").unwrap();
    cluster.ask("TRUNCATE t").await;
    let output = cluster.command(&["backup", "--to"]).arg(folder.path()).output().unwrap();
    assert!(!output.status.success() && text(&output.stderr).contains("Name another place"));
    assert_eq!(files(folder.path()), parts);
}

#[tokio::test]
async fn a_file_is_not_kept_for_another_table_with_other_remains_of_the_same_batch() {
    let (cluster, folder) = small(1, &[]).await;
    cluster.ask("CREATE TABLE spare (n BIGINT)").await;
    cluster.client(0).put("spare", "p", 1, Format::Csv, "n\n1\n2\n3\n".into()).await.unwrap();
    // The file of the later batch lies past the earlier one.
    cluster.ask("ALTER TABLE t RENAME TO earlier").await;
    cluster.ask("ALTER TABLE spare RENAME TO t").await;
    cluster.ask("DELETE FROM t WHERE n = 1").await;
    back_up(&cluster, folder.path());
    cluster.ask("DROP TABLE t").await;
    cluster.ask("ALTER TABLE earlier RENAME TO t").await;
    cluster.ask("DELETE FROM t WHERE n = 2").await;
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT n FROM t ORDER BY n").await, json!([[1], [3]]));
}

#[tokio::test]
async fn a_manifest_is_replaced_by_one_backup_at_a_time_and_none_adopts_what_another_deletes() {
    let (cluster, folder) = small(1, &[]).await;
    let folder = folder.path();
    back_up(&cluster, folder);
    let first = files(folder);
    let manifest = fs::read(folder.join("manifest.json")).unwrap();

    cluster.put(0, 2, "n\n4\n").await.unwrap();
    let lock = fs::File::create(folder.join("manifest.lock")).unwrap();
    lock.lock().unwrap();
    let mut waiting = cluster.command(&["backup", "--to"]).arg(folder).spawn().unwrap();
    eventually("the new file is written", || {
        let is_finished = |file: &&std::path::PathBuf| file.extension().unwrap() == "parquet";
        files(folder).iter().filter(is_finished).count() > first.len()
    });
    let doomed = files(folder).difference(&first).next().unwrap().clone();
    let doomed_bytes = fs::read(&doomed).unwrap();
    assert_eq!(fs::read(folder.join("manifest.json")).unwrap(), manifest);
    drop(lock);
    assert!(waiting.wait().unwrap().success());

    // A backup that stalls before it deletes a file leaves it lying there, unlisted.
    cluster.ask("ALTER TABLE t RENAME n TO m").await;
    back_up(&cluster, folder);
    fs::write(&doomed, doomed_bytes).unwrap();
    cluster.ask("ALTER TABLE t RENAME m TO n").await;
    back_up(&cluster, folder);
    fs::remove_file(doomed).ok();
    drop_and_restore(&cluster, folder).await;
}

#[tokio::test]
async fn a_backup_outlasts_any_number_of_alterations() {
    let (cluster, folder) = small(1, &[]).await;
    let gateway = cluster.node(0).http;
    let mut names = (0..).map(|n| format!("c{n}"));
    let url = relay(gateway, move |request| {
        if request.starts_with("GET /v1/backup ") {
            let sql =
                json!({"sql": format!("ALTER TABLE t ADD COLUMN {} INT", names.next().unwrap())});
            let sql = sql.to_string();
            let length = sql.len();
            let head =
                format!("POST /v1/query HTTP/1.1\r\nhost: localhost\r\ncontent-length: {length}");
            assert_eq!(raw(gateway, &format!("{head}\r\n\r\n{sql}"), false).0, 200);
        }
        true
    });
    succeeds(cluster.command(&["backup", "--url", &url, "--to"]).arg(folder.path()));
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT count(n) FROM t").await, json!([[3]]));
}

#[tokio::test]
async fn a_backup_leaves_a_gateway_that_freezes() {
    let (cluster, folder) = small(1, &[]).await;
    let gateway = cluster.node(0).http;
    let frozen = relay(gateway, move |request| {
        if request.starts_with("POST /v1/backup/parts") {
            loop {
                std::thread::park();
            }
        }
        true
    });
    let urls = format!("{frozen},{gateway}");
    let mut backup = cluster.command(&["backup", "--url", &urls, "--to"]);
    let mut backup = backup.arg(folder.path()).spawn().unwrap();
    eventually("the backup has ended", || backup.try_wait().unwrap().is_some());
    assert!(backup.wait().unwrap().success());
}

#[tokio::test]
async fn a_restored_table_names_its_losses() {
    let (cluster, folder) = small(1, &[]).await;
    while_stopped(&cluster, |data| fs::remove_dir_all(data.join("shards")).unwrap());
    let give_up = ["cluster", "give-up", "--table", "t", "--confirm", "1"];
    eventually("the batch is given up", || cluster.run(&give_up, b"").status.success());
    cluster.put(0, 2, "n\n4\n").await.unwrap();
    for _generation in 0..2 {
        back_up(&cluster, folder.path());
        drop_and_restore(&cluster, folder.path()).await;
        let answer = cluster.ask("SELECT count(*) FROM t").await;
        assert_eq!(answer.rows, [[json!(1)]]);
        assert_eq!(Vec::from_iter(answer.given_up.iter().map(|it| &it["rows"])), [&json!(3)]);
    }
}

#[tokio::test]
async fn given_up_batches_bring_no_removed_row_into_a_restored_table() {
    let cluster = Cluster::with_settings(1, &["epoch_batches=2"]);
    let folder = TempDir::new().unwrap();
    cluster.ask("CREATE TABLE t (n INT)").await;
    let put = async |seq: u64| cluster.put(0, seq, &format!("n\n{seq}\n-1\n")).await;
    let lose = |batches: &str| {
        while_stopped(&cluster, |data| fs::remove_dir_all(data.join("shards")).unwrap());
        let give_up = ["cluster", "give-up", "--table", "t", "--confirm", batches];
        eventually("they are given up", || cluster.run(&give_up, b"").status.success());
    };
    for seq in 0..6 {
        put(seq).await.unwrap();
    }
    cluster.ask("DELETE FROM t WHERE n = -1").await;
    put(5000).await.unwrap();
    put(9000).await.unwrap();
    cluster.client(0).retract("t", "p", 5000).await.unwrap();
    lose("7");
    put(20_000).await.unwrap();
    cluster.ask("DELETE FROM t WHERE n = -1").await;
    for _generation in 0..2 {
        back_up(&cluster, folder.path());
        drop_and_restore(&cluster, folder.path()).await;
        for seq in (0..6).chain([5000]) {
            assert_eq!(refusal(put(seq).await).status, 409, "{seq}");
        }
        assert_eq!(cluster.ask("SELECT count(*) FROM t").await.given_up[0]["batches"], 7);
    }
    assert!(put(20_000).await.unwrap().duplicate);
    lose("1");
    assert_eq!(refusal(put(20_000).await).status, 409);
    assert!(!put(6).await.unwrap().duplicate);
}

#[tokio::test]
async fn a_batch_that_had_expired_is_refused_after_a_restore_too() {
    let cluster = Cluster::start(1);
    let folder = TempDir::new().unwrap();
    cluster.ask("CREATE TABLE t (day DATE) WITH (time_column = 'day')").await;
    cluster.put(0, 1, "day\n2020-01-01\n").await.unwrap();
    cluster.put(0, 2, "day\n9999-01-01\n").await.unwrap();
    cluster.ask("ALTER TABLE t SET (retention = '3 days')").await;
    eventually("the batch expired", || back_up(&cluster, folder.path()).contains("t: 1 row"));
    cluster.ask("ALTER TABLE t SET (retention = '20000 days')").await;
    cluster.put(0, 3, "day\n2020-01-03\n").await.unwrap();
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(refusal(cluster.put(0, 1, "day\n2020-01-01\n").await).status, 410);
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[2]]));
}

/// The table `t` with a batch that stays, and the rows of `p/1`, which expires in a few seconds.
async fn expiring() -> (Cluster, TempDir, String) {
    let cluster = Cluster::start(1);
    cluster
        .ask("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '2 seconds')")
        .await;
    cluster.put(0, 0, "ts\n9999-01-01\n").await.unwrap();
    // A slow machine may take so long that the batch is too old, and then sends a newer one.
    loop {
        let soon = chrono::Utc::now() + chrono::Duration::seconds(3);
        let batch = format!("ts\n{}\n", soon.to_rfc3339());
        if cluster.put(0, 1, &batch).await.is_ok() {
            return (cluster, TempDir::new().unwrap(), batch);
        }
    }
}

fn await_expiry(cluster: &Cluster) {
    let count = ["sql", "--format=csv", "-c", "SELECT count(*) FROM t"];
    eventually("the batch expired", || text(&cluster.run(&count, b"").stdout) == "count\n1\n");
}

#[tokio::test]
async fn a_batch_that_has_expired_since_the_backup_stays_out() {
    let (cluster, folder, batch) = expiring().await;
    back_up(&cluster, folder.path());
    await_expiry(&cluster);
    drop_and_restore(&cluster, folder.path()).await;
    cluster.ask("ALTER TABLE t SET (retention = '30 days')").await;
    assert_eq!(refusal(cluster.put(0, 1, &batch).await).status, 410);
}

#[tokio::test]
async fn a_batch_that_expires_during_the_backup_stays_out() {
    let (cluster, folder, batch) = expiring().await;
    // Every inventory is the first, so the second backup begins with a snapshot from before the
    // expiry. It is shown a newer one only once it has been told that this is gone.
    let (mut inventory, mut is_overtaken) = (None, false);
    let url = forging_relay(cluster.node(0).http, move |request, reply| {
        is_overtaken |= reply.starts_with(b"HTTP/1.1 410");
        if request.starts_with("GET /v1/backup ")
            && reply.starts_with(b"HTTP/1.1 200")
            && !is_overtaken
        {
            *reply = inventory.get_or_insert_with(|| reply.clone()).clone();
        }
        true
    });
    succeeds(cluster.command(&["backup", "--url", &url, "--to"]).arg(folder.path()));
    await_expiry(&cluster);
    succeeds(cluster.command(&["backup", "--url", &url, "--to"]).arg(folder.path()));
    drop_and_restore(&cluster, folder.path()).await;
    cluster.ask("ALTER TABLE t SET (retention = '30 days')").await;
    assert_eq!(refusal(cluster.put(0, 1, &batch).await).status, 410);
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn a_batch_is_restored_whatever_it_has_grown_to() {
    let (cluster, folder) = small(1, &["max_batch_bytes=1048576", "memory_bytes=1073741824"]).await;
    cluster.put(0, 2, &format!("n\n{}", "7\n".repeat(300_000))).await.unwrap();
    let columns = Vec::from_iter((0..50).map(|n| format!("ADD COLUMN c{n} DECIMAL(12,3)")));
    cluster.ask(&format!("ALTER TABLE t {}", columns.join(", "))).await;
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[300_003]]));
}

#[tokio::test]
async fn a_producer_that_a_url_would_fold_away_is_restored_and_verified() {
    let (cluster, folder) = small(1, &[]).await;
    let request = "PUT /v1/tables/t/batches/%2E%2E/1?from_offset=0 HTTP/1.1\r\nhost: localhost\r\n\
        content-type: text/csv\r\ncontent-length: 4\r\n\r\nn\n4\n";
    assert_eq!(raw(cluster.node(0).http, request, false).0, 200);
    back_up(&cluster, folder.path());
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.client(0).offsets("t", Some("..")).await.unwrap()[0].offset, 1);
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[4]]));
    succeeds(&mut cluster.command(&["verify", "SELECT count(*) FROM t"]));
}

#[tokio::test]
async fn a_view_is_restored_though_its_table_is_absent() {
    let (cluster, folder) = small(1, &[]).await;
    cluster.ask("DROP TABLE t").await;
    // Earlier versions left such views behind, which no statement does now.
    let view = json!({"name": "total", "select": "SELECT count(*) FROM t"}).to_string();
    let request =
        format!("POST /v1/restore/view HTTP/1.1\r\ncontent-length: {}\r\n\r\n{view}", view.len());
    assert_eq!(crate::harness::raw(cluster.node(0).http, &request, false).0, 200);
    back_up(&cluster, folder.path());
    cluster.ask("DROP VIEW total").await;
    restore(&cluster, folder.path()).unwrap();
    cluster.ask("UNDROP TABLE t").await;
    assert_eq!(cluster.rows("SELECT * FROM total").await, json!([[3]]));
}

#[tokio::test]
async fn an_interrupted_restore_takes_only_its_own_tables_for_restored() {
    let (cluster, folder) = small(1, &[]).await;
    cluster.ask("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t").await;
    back_up(&cluster, folder.path());
    cluster.ask("DROP VIEW total").await;
    let interrupted = || super::holds::interrupt(&cluster, folder.path(), "CREATE MATERIALIZED");
    let forget = async || {
        cluster.client(0).ask(&QueryRequest::new("DROP VIEW total")).await.ok();
        cluster.ask("DROP TABLE t").await;
    };
    forget().await;
    interrupted();
    restore(&cluster, folder.path()).unwrap();

    forget().await;
    interrupted();
    forget().await;
    cluster.ask("CREATE TABLE t (n BIGINT)").await;
    assert!(run(&cluster, ["restore", "--from"], folder.path()).unwrap_err().contains("already"));
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT * FROM total").await, json!([[3]]));
}

#[tokio::test]
async fn a_backup_that_the_release_before_would_misread_has_a_format_that_it_refuses() {
    let (cluster, folder) = small(1, &[]).await;
    let format = || {
        back_up(&cluster, folder.path());
        let manifest = fs::read(folder.path().join("manifest.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&manifest).unwrap()["format"].take()
    };
    assert_eq!(format(), 6);
    cluster.ask("CREATE TABLE reals (r REAL)").await;
    assert_eq!(format(), 7);
}

#[tokio::test]
async fn a_backup_of_the_first_format_is_restored() {
    let cluster = Cluster::start(1);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end/backup/format-1");
    restore(&cluster, &folder).unwrap();
    assert_eq!(
        cluster.rows("SELECT * FROM quoted ORDER BY 1").await,
        json!([[1, "a \" b"], [3, "a \" b"]])
    );
    assert!(cluster.put(0, 1, "n\n1\n2\n3\n").await.unwrap().duplicate);
}

#[tokio::test]
async fn a_table_that_a_rival_restore_has_begun_anew_is_not_called_restored() {
    let (cluster, folder) = small(1, &[]).await;
    back_up(&cluster, folder.path());
    cluster.ask("DROP TABLE t").await;
    let mut rival = cluster.command(&["sql", "-c"]);
    let url = relay(cluster.node(0).http, move |request| {
        if let Some((_, rest)) = request.split_once(r#"{"table":{"name":""#) {
            let name = rest.split_once('"').unwrap().0;
            rival.arg(format!("DROP TABLE {name} PURGE; CREATE TABLE {name} (n INT)"));
        } else if request.starts_with("PUT /v1/restore/batch") {
            assert!(rival.output().unwrap().status.success());
        }
        true
    });
    let mut first = cluster.command(&["restore", "--url", &url, "--from"]);
    assert!(!first.arg(folder.path()).output().unwrap().status.success());
    restore(&cluster, folder.path()).unwrap();
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[3]]));
}

#[tokio::test]
async fn a_file_that_cannot_be_read_is_written_again() {
    let (cluster, folder) = small(1, &[]).await;
    back_up(&cluster, folder.path());
    let file = files(folder.path()).pop_first().unwrap();
    fs::remove_file(&file).unwrap();
    // It is listed like any file, and even root cannot open it.
    let socket = folder.path().join("socket");
    std::os::unix::net::UnixListener::bind(&socket).unwrap();
    fs::rename(socket, &file).unwrap();
    assert!(back_up(&cluster, folder.path()).contains("1 file written"));
    drop_and_restore(&cluster, folder.path()).await;
}

#[tokio::test]
async fn a_taken_name_of_an_index_changes_nothing() {
    let (cluster, folder) = small(1, &[]).await;
    cluster.ask("CREATE INDEX by_n ON t (n)").await;
    back_up(&cluster, folder.path());
    cluster.ask("ALTER TABLE t RENAME TO spoilt").await;
    assert!(restore(&cluster, folder.path()).unwrap_err().contains(r#"an index "by_n" already"#));
    assert_eq!(cluster.client(0).tables().await.unwrap().len(), 1);
    assert_eq!(cluster.rows("SELECT viewname FROM pg_views").await, json!([]));
    cluster.ask("DROP INDEX by_n").await;
    restore(&cluster, folder.path()).unwrap();
}

#[tokio::test]
async fn tables_whose_names_are_too_long_for_a_folder_are_backed_up() {
    let (source, target, folder) = (Cluster::start(1), Cluster::start(1), TempDir::new().unwrap());
    let schema = "ж".repeat(31);
    source.ask(&format!("CREATE SCHEMA {schema}")).await;
    let tables = [1, 2].map(|n| (n, format!("{schema}.{schema}{n}")));
    for (n, table) in &tables {
        source.ask(&format!("CREATE TABLE {table} (n INT)")).await;
        source.ask(&format!("INSERT INTO {table} VALUES ({n})")).await;
    }
    back_up(&source, folder.path());
    assert!(back_up(&source, folder.path()).contains("0 files written"));
    restore(&target, folder.path()).unwrap();
    for (n, table) in tables {
        assert_eq!(target.rows(&format!("SELECT n FROM {table}")).await, json!([[n]]));
    }
}

#[tokio::test]
async fn a_restore_ends_well_whichever_statement_loses_its_reply() {
    let (cluster, folder) = small(1, &[]).await;
    cluster.ask("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t").await;
    back_up(&cluster, folder.path());
    for words in ["CREATE VIEW", "OR REPLACE", "RENAME TO", "CREATE MATERIALIZED", "DROP VIEW"] {
        cluster.ask("DROP VIEW total").await;
        cluster.ask("DROP TABLE t").await;
        let mut lost = Some(words);
        let passes = move |request: &str| lost.take_if(|it| request.contains(*it)).is_none();
        let url = relay(cluster.node(0).http, passes);
        succeeds(cluster.command(&["restore", "--url", &url, "--from"]).arg(folder.path()));
        assert_eq!(cluster.rows("SELECT * FROM total").await, json!([[3]]), "{words}");
    }
}

#[tokio::test]
async fn an_earlier_backup_is_kept_if_it_has_the_last_copy_of_a_given_up_batch() {
    let (cluster, [earlier, later]) =
        (Cluster::start(1), [(); 2].map(|()| TempDir::new().unwrap()));
    cluster.ask("CREATE TABLE t (n INT)").await;
    back_up(&cluster, earlier.path());
    cluster.put(0, 1, "n\n7\n").await.unwrap();
    back_up(&cluster, later.path());
    while_stopped(&cluster, |data| fs::remove_dir_all(data.join("shards")).unwrap());
    let give_up = ["cluster", "give-up", "--table", "t", "--confirm", "1"];
    eventually("the batch is given up", || cluster.run(&give_up, b"").status.success());

    // The lost batch might have been an update of the rows of this one.
    for _ in 0..2 {
        assert_eq!(back_up(&cluster, earlier.path()).matches("is kept").count(), 1);
    }
    // Whoever restores the table must drop it first, and the scheduled backup may come in between.
    cluster.ask("DROP TABLE t").await;
    back_up(&cluster, later.path());
    let report = back_up(&cluster, later.path());
    let kept = report.split_once("is kept in ").unwrap().1.split_once(',').unwrap().0;
    restore(&cluster, Path::new(kept)).unwrap();
    assert_eq!(cluster.rows("SELECT n FROM t").await, json!([[7]]));
}

#[tokio::test]
async fn a_restore_changes_nothing_through_a_gateway_of_an_earlier_release() {
    let (cluster, folder) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.ask("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts')").await;
    cluster.ask("CREATE MATERIALIZED VIEW v WITH (retention = '1 year') AS SELECT approx_count_distinct(ts) FROM t").await;
    back_up(&cluster, folder.path());
    cluster.ask("DROP TABLE t CASCADE").await;
    for (forged, reason) in
        [("something_else\":11", "runs an earlier release"), ("active_version\":10", "finalize")]
    {
        let url = forging_relay(cluster.node(0).http, move |_, reply| {
            let active =
                format!("active_version\":{}", tallyfold_model::VersionRange::SUPPORTED.newest.0);
            *reply = text(reply).replace(&active, forged).into();
            true
        });
        let mut command = cluster.command(&["restore", "--url", &url, "--from"]);
        let refusal = text(&command.arg(folder.path()).output().unwrap().stderr);
        assert!(refusal.contains(reason), "{refusal}");
        assert_eq!(cluster.rows("SELECT viewname FROM pg_views").await, json!([]));
    }
}

#[tokio::test]
async fn a_backup_finishes_though_its_snapshot_is_outlined_meanwhile() {
    let (cluster, folder) = small(1, &["epoch_batches=4", "detailed_batches=4"]).await;
    let (gateway, mut inventories) = (cluster.node(0).http, 0);
    let url = relay(gateway, move |request| {
        let is_inventory = request.starts_with("GET /v1/backup ");
        inventories += u32::from(is_inventory);
        if is_inventory && inventories == 2 {
            for seq in 2..30 {
                let head = "host: localhost\r\ncontent-type: text/csv\r\ncontent-length: 4";
                let put =
                    format!("PUT /v1/tables/t/batches/p/{seq} HTTP/1.1\r\n{head}\r\n\r\nn\n9\n");
                assert_eq!(raw(gateway, &put, false).0, 200);
            }
            // Nothing shows from outside when the ledger has sealed them and swept its index.
            std::thread::sleep(std::time::Duration::from_secs(6));
        }
        true
    });
    succeeds(cluster.command(&["backup", "--url", &url, "--to"]).arg(folder.path()));
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT count(*) FROM t WHERE n < 9").await, json!([[3]]));
}

#[tokio::test]
async fn a_backup_begins_anew_if_the_cluster_forgets_its_snapshot() {
    let (cluster, folder) = small(1, &[]).await;
    let (gateway, mut inventories) = (cluster.node(0).http, 0);
    // The backup's snapshot is from a timeline that the cluster no longer has, in which the table had another name.
    let url = forging_relay(gateway, move |request, reply| {
        let is_inventory = request.starts_with("GET /v1/backup ");
        inventories += u32::from(is_inventory);
        if is_inventory && inventories == 2 {
            let body = text(reply).split_once("\r\n\r\n").unwrap().1.to_owned();
            let mut inventory: serde_json::Value = serde_json::from_str(&body).unwrap();
            inventory["manifest"]["timeline"][0] = json!(u32::MAX);
            inventory["manifest"]["tables"][0]["spec"]["name"] = json!("forgotten");
            *reply = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{inventory}").into();
        }
        true
    });
    succeeds(cluster.command(&["backup", "--url", &url, "--to"]).arg(folder.path()));
    drop_and_restore(&cluster, folder.path()).await;
    assert_eq!(cluster.rows("SELECT count(*) FROM t").await, json!([[3]]));
}

#[tokio::test]
async fn only_a_command_of_a_supported_release_gets_a_part_of_a_backup() {
    let (cluster, folder) = small(1, &[]).await;
    let inventory = cluster.client(0).get("/v1/backup").await.unwrap();
    let inventory: Inventory = serde_json::from_slice(&inventory).unwrap();
    let part = PartRequest {
        location: Location::of_argument(folder.path().to_str().unwrap()).unwrap(),
        snapshot: inventory.manifest.snapshot,
        table_name: "t".into(),
        shard: inventory.shards[0].shard,
        after: Default::default(),
        existing: Vec::new(),
        generation: 1,
        has_all_versions: false,
    };
    let part = json!(part).to_string();
    let head = "POST /v1/backup/parts HTTP/1.1\r\nhost: localhost\r\ncontent-length";
    let is_refused = |header: &str| {
        let request = format!("{head}: {}\r\n{header}\r\n{part}", part.len());
        let (status, reply) = raw(cluster.node(0).http, &request, false);
        assert!(
            status == 200 || status == 400 && reply.to_string().contains("upgrade it"),
            "{reply}"
        );
        status == 400
    };
    let [of_version_10, of_version_11] = ["", "tallyfold-release: 0.1.0\r\n"];
    assert!(is_refused(of_version_10) && is_refused(of_version_11));
    back_up(&cluster, folder.path());
    assert!(spells_out(folder.path(), "\"format\": 6"));

    cluster.ask("CREATE TABLE keyed (day DATE PRIMARY KEY) WITH (time_column = 'day')").await;
    cluster.ask("INSERT INTO keyed VALUES ('2020-01-01')").await;
    cluster.ask("ALTER TABLE keyed SET (retention = '3 days')").await;
    let expiry = async { while cluster.ask("SELECT count(*) FROM keyed").await.rows != [[0]] {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), expiry).await.unwrap();
    cluster.ask("ALTER TABLE keyed SET (retention = 'forever')").await;
    assert!(!is_refused("tallyfold-release: 12\r\n"));

    // It must ask for a part even if no table has a batch.
    cluster.ask("DROP TABLE t PURGE").await;
    let inventory = cluster.client(0).get("/v1/backup").await.unwrap();
    assert_eq!(serde_json::from_slice::<Inventory>(&inventory).unwrap().shards.len(), 1);
    back_up(&cluster, folder.path());
}
