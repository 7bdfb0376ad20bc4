//! Batches are given up whose rows an `UPDATE`, or an `ALTER TABLE` of version 11, had written anew, or the
//! batches that it wrote.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::{ArrayRef, Int32Array, RecordBatch},
    ipc::writer::StreamWriter,
};
use futures::{FutureExt, TryStreamExt};
use serde_json::{Value, json};
use tallyfold_backup::TableManifest;
use tallyfold_host::DiskImage;
use tallyfold_ingest::Permit;
use tallyfold_ledger::IdentitySet;
use tallyfold_model::{BatchId, Code, Error, NodeId, Snapshot};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
    losses::is_first_segment,
    rewritten::Rewritten,
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_rewritten_batch_is_given_up_once", || counted(OPEN).boxed_local()),
    ("so_is_one_of_a_sealed_epoch", || counted(SEALED).boxed_local()),
    ("a_batch_whose_successor_counts_is_no_loss", || succeeded().boxed_local()),
    ("a_given_up_batch_whose_successor_counts_is_a_duplicate", || replayed().boxed_local()),
    ("a_rewritten_loss_follows_a_shorter_retention", || shortened().boxed_local()),
    ("predecessors_go_with_their_successors_or_nothing_does", || revived(OPEN).boxed_local()),
    ("so_do_those_of_sealed_epochs", || revived(SEALED).boxed_local()),
    ("the_advised_snapshot_precedes_every_lost_rewrite", || twice(OPEN).boxed_local()),
    ("so_it_does_in_sealed_epochs", || twice(SEALED).boxed_local()),
    ("a_predecessor_after_a_lost_batch_is_listed_to_be_fetched", || behind_a_loss().boxed_local()),
    ("a_rewritten_batch_of_an_old_epoch_is_given_up_once", || outlined().boxed_local()),
    ("a_name_like_a_statements_ties_no_rows_to_another_batch", || named().boxed_local()),
    ("a_later_loss_takes_no_predecessor", || later().boxed_local()),
    ("the_refusal_of_a_resent_batch_names_its_moved_rows", || advised(OPEN).boxed_local()),
    ("so_it_does_without_the_manifest", || advised(SEALED).boxed_local()),
    ("a_restored_table_gives_a_resent_batch_no_other_values", || other_values().boxed_local()),
    ("a_given_up_batch_that_is_sent_again_gets_later_fills", || refilled().boxed_local()),
    ("a_revived_row_is_null_where_a_fill_fails", || revived_misfit(false).boxed_local()),
    ("so_it_is_in_a_view_that_outlives_it", || revived_misfit(true).boxed_local()),
    ("a_restored_loss_is_retracted_with_its_moved_rows", || restored_moves().boxed_local()),
    ("the_identity_of_a_restored_batch_expires_with_it", || restored_identity().boxed_local()),
];

const OPEN: &Setup = &Setup {
    name: "open",
    nodes: 1,
    sites: 1,
    tune: |it| {
        it.store.segment_batches = 4;
        it.store.log_slack_bytes = 0;
        it.store.merge_fan_in = 1000;
    },
};
const SEALED: &Setup = &Setup {
    name: "sealed",
    tune: |it| {
        (OPEN.tune)(it);
        it.ledger.epoch_batches = 2;
    },
    ..*OPEN
};
const OUTLINED: &Setup = &Setup {
    name: "outlined",
    tune: |it| (it.ledger.epoch_batches, it.ledger.detailed_batches) = (8, 8),
    ..*OPEN
};
const PLAIN: &str = "CREATE TABLE t (meter INT, kwh INT)";
const KEYED: &str = "CREATE TABLE t (meter INT PRIMARY KEY, kwh INT NOT NULL)";
const RETYPE: &str = "ALTER TABLE t ALTER kwh TYPE BIGINT USING kwh * 2";

/// One node, and a table whose first segment has four batches. Each has its seq as its one meter.
struct Scene(Cluster);

fn batch(seq: u64) -> BatchId {
    BatchId { producer: "p".into(), seq }
}

async fn settle() {
    sleep(Duration::from_secs(20)).await;
}

/// Saves a row of two integers as a restore does, which alone may use the identity of a statement.
pub async fn restore_row(
    cluster: &Cluster,
    table: &str,
    batch: BatchId,
    row: [i32; 2],
) -> Result<()> {
    let columns = row.map(|value| Arc::new(Int32Array::from(vec![value])) as ArrayRef);
    let rows = RecordBatch::try_from_iter(["0", "1"].into_iter().zip(columns))?;
    let mut body = StreamWriter::try_new(Vec::new(), &rows.schema())?;
    body.write(&rows)?;
    cluster.intake(0).restore(table, &batch, 2, None, None, body.into_inner()?.into()).await?;
    Ok(())
}

impl Scene {
    async fn with(setup: &'static Setup, create: &str) -> Result<Self> {
        let scene = Self(Cluster::start(setup).await);
        scene.rows(create).await?;
        for seq in 0..4 {
            scene.save("p", seq).await?;
        }
        settle().await;
        Ok(scene)
    }

    /// The same after version 11 has rewritten a table that is [`PLAIN`] or [`KEYED`], with a snapshot and the disk
    /// from before. One that is "retyped" has had [`RETYPE`], one that is "widened" has gained an `INT DEFAULT 1`,
    /// and one that is "filled twice" has had both.
    async fn rewritten(setup: &'static Setup, how: &str) -> Result<(Self, Snapshot, DiskImage)> {
        let opened = Rewritten::open(setup, &format!("{} {how}", setup.name)).await?;
        Ok((Self(opened.cluster), opened.snapshots[0], opened.old_disk))
    }

    async fn save(&self, producer: &str, seq: u64) -> Result<bool, Error> {
        Ok(self.0.save("t", producer, seq, &format!("meter,kwh\n{seq},10")).await?.duplicate)
    }

    async fn rows(&self, sql: &str) -> Result<Value> {
        Ok(json!(self.0.ask(sql, None).await?.rows))
    }

    /// The batches and rows of each loss that an answer names.
    async fn given_up(&self) -> Result<Value> {
        let losses = self.0.ask("SELECT * FROM t", None).await?.given_up;
        Ok(losses.iter().map(|it| json!([it["batches"], it["rows"]])).collect())
    }

    /// Gives the node back the rows and manifests of an older disk.
    async fn put_back(&mut self, mut old: DiskImage) {
        let is_put_back = |it: &str| it.starts_with("shards/") || it.starts_with("manifests/");
        let mut disk = self.0.machines[0].image();
        disk.files.retain(|path, _| !is_put_back(path));
        disk.files.extend(old.files.extract_if(.., |path, _| is_put_back(path)));
        self.0.restart_from(NodeId(0), disk).await;
        settle().await;
    }

    /// Destroys the four batches and their manifests, and no later one's rows.
    async fn lose_first_segment(&mut self) {
        let mut disk = self.0.machines[0].image();
        disk.files.retain(|path, _| !is_first_segment(path) && !path.starts_with("manifests/"));
        self.put_back(disk).await;
    }

    async fn give_up(&self, batches: u64, predecessors: u64) -> Result<(), Error> {
        self.0.controller().give_up_with_predecessors("t", batches, predecessors).await?;
        settle().await;
        Ok(())
    }

    /// Makes the table anew, as a restore would before it saves any batch.
    async fn restore_without_rows(&self, declarations: &[&str]) -> Result<()> {
        let backups = &self.0.nth_front(0).backups;
        let TableManifest { losses, kept_taken, .. } =
            backups.inventory().await?.manifest.tables.remove(0);
        for statement in ["DROP TABLE t"].iter().chain(declarations) {
            self.rows(statement).await?;
        }
        backups.restore_losses("t", losses).await?;
        Ok(backups.restore_kept_taken("t", kept_taken).await?)
    }

    /// Does as the refusal of `p/1` says, after an update of that batch's row.
    async fn resend_updated_batch(&self) -> Result<()> {
        let refusal = self.save("p", 1).await.err().context("the batch is saved again")?;
        ensure!(
            refusal.code == Code::Conflict && refusal.message.contains("retract p/1"),
            "{refusal}"
        );
        let retract = async || self.0.intake(0).retract("t", &batch(1)).await;
        ensure!(retract().await? == retract().await?);
        self.save("again", 1).await?;
        ensure!(self.rows("SELECT * FROM t").await? == json!([[1, 10]]));
        Ok(())
    }
}

async fn counted(setup: &'static Setup) -> Result<()> {
    for how in ["plain retyped", "keyed retyped"] {
        let (mut scene, ..) = Scene::rewritten(setup, how).await?;
        scene.0.intake(0).retract("t", &batch(3)).await?;
        settle().await;
        scene.put_back(DiskImage::default()).await;
        scene.give_up(3, 0).await?;
        scene.rows("ALTER TABLE t ADD tariff INT DEFAULT 1").await?;
        let given_up = scene.given_up().await?;
        ensure!(given_up == json!([[3, 3]]), "{how}: {given_up}");
    }
    Ok(())
}

async fn succeeded() -> Result<()> {
    for how in ["plain retyped", "keyed retyped"] {
        let (mut scene, before, _) = Scene::rewritten(OPEN, how).await?;
        scene.lose_first_segment().await;
        ensure!(scene.rows("SELECT sum(kwh)::INT FROM t").await? == json!([[80]]));
        ensure!(scene.given_up().await? == json!([]));
        let look_back = scene.0.ask("SELECT * FROM t", Some(before)).await.map(|it| it.rows);
        ensure!(look_back.as_ref().is_err_and(|it| it.code == Code::Expired), "{look_back:?}");
        let replay = scene.save("p", 0).await;
        ensure!(replay.unwrap_or_else(|it| it.message.contains("is saved, and its rows count")));
        let fetcher = &scene.0.nth_front(0).fetcher;
        ensure!(fetcher.fetch("t", &batch(0), None, &mut Permit::default()).await?.num_rows() == 1);
        scene.0.intake(0).retract("t", &batch(0)).await?;
        ensure!(scene.rows("SELECT sum(kwh)::INT FROM t").await? == json!([[60]]));
    }
    Ok(())
}

async fn replayed() -> Result<()> {
    let (mut scene, ..) = Scene::rewritten(OPEN, "plain widened").await?;
    scene.lose_first_segment().await;
    ensure!(scene.save("p", 0).await?);
    ensure!(scene.rows("SELECT count(*), sum(meter) FROM t").await? == json!([[4, 6]]));
    Ok(())
}

async fn shortened() -> Result<()> {
    // Its time column is its only one, and its two batches have a row of 00:02 and one of 00:30.
    let (mut scene, ..) = Scene::rewritten(OPEN, "timed widened").await?;
    scene.put_back(DiskImage::default()).await;
    scene.give_up(2, 0).await?;
    scene.rows("ALTER TABLE t ADD quality INT DEFAULT 1").await?;
    scene.rows("ALTER TABLE t SET (retention = '1 minute')").await?;
    sleep(Duration::from_secs(400)).await;
    let given_up = scene.given_up().await?;
    ensure!(given_up == json!([[1, 1]]), "{given_up}");
    Ok(())
}

async fn revived(setup: &'static Setup) -> Result<()> {
    let (mut scene, _, old) = Scene::rewritten(setup, "keyed retyped").await?;
    settle().await;
    scene.put_back(old).await;
    let (_, lost) = scene.0.controller().lost("t").await?;
    let as_of: Snapshot = lost[0].predecessors.as_ref().context("none are listed")?.as_of;
    for too_few in [0, 3] {
        let refusal = scene.give_up(4, too_few).await.err().context("they count again")?;
        ensure!(refusal.message.contains("--predecessors 4"), "{refusal}");
    }
    let front = scene.0.nth_front(0);
    let listed = front.list("t", Snapshot::EMPTY, Some(as_of)).await?.1.try_concat().await?;
    ensure!(listed.len() == 4, "{listed:?}");
    for line in listed {
        let (batch, permit) = (batch(line.seq), &mut Permit::default());
        let rows = front.fetcher.fetch("t", &batch, Some(as_of), permit).await?;
        ensure!(rows.column(1).as_ref() == &Int32Array::from(vec![10]), "{rows:?}");
    }
    scene.give_up(4, 4).await?;
    ensure!(scene.rows("SELECT * FROM t").await? == json!([]));
    ensure!(scene.given_up().await? == json!([[4, 4]]));
    ensure!(scene.save("p", 0).await.is_err_and(|it| it.code == Code::Conflict));
    ensure!(scene.0.controller().status().await.healthy);
    Ok(())
}

async fn outlined() -> Result<()> {
    let (mut scene, ..) = Scene::rewritten(OUTLINED, "plain retyped").await?;
    for seq in 4..60 {
        scene.save("p", seq).await?;
    }
    sleep(Duration::from_secs(120)).await;
    scene.put_back(DiskImage::default()).await;
    scene.give_up(60, 0).await?;
    ensure!(scene.given_up().await? == json!([[60, 60]]));
    Ok(())
}

async fn named() -> Result<()> {
    let scene = Scene::with(OPEN, PLAIN).await?;
    let seeming = BatchId { producer: "sql-n0-00000000000000ff-2.0~p".into(), seq: 1 };
    restore_row(&scene.0, "t", seeming.clone(), [9, 90]).await?;
    for _ in 0..2 {
        scene.rows("UPDATE t SET kwh = kwh + 1 WHERE meter IN (1, 9)").await?;
    }
    scene.0.intake(0).retract("t", &batch(1)).await?;
    ensure!(scene.rows("SELECT * FROM t WHERE kwh > 10").await? == json!([[9, 92]]));
    scene.0.intake(0).retract("t", &seeming).await?;
    ensure!(scene.rows("SELECT count(*), max(kwh) FROM t").await? == json!([[3, 10]]));
    Ok(())
}

async fn twice(setup: &'static Setup) -> Result<()> {
    let (mut scene, _, old) = Scene::rewritten(setup, "keyed filled twice").await?;
    settle().await;
    scene.put_back(old).await;
    let refusal = scene.give_up(4, 0).await.err().context("they count again")?;
    let (_, lost) = scene.0.controller().lost("t").await?;
    let found = lost[0].predecessors.as_ref().context("none are listed")?;
    ensure!(refusal.message.contains(&format!("as_of {},", found.as_of)), "{refusal}");
    ensure!(found.batches.len() == 4 && found.later().is_empty(), "{found:?}");
    let (front, permit) = (scene.0.nth_front(0), &mut Permit::default());
    let rows = front.fetcher.fetch("t", &batch(3), Some(found.as_of), permit).await?;
    ensure!(rows.column(1).as_ref() == &Int32Array::from(vec![10]), "{rows:?}");
    if setup.name == OPEN.name {
        let rows = scene.0.ask("SELECT sum(kwh) FROM t", Some(found.as_of)).await?.rows;
        ensure!(json!(rows) == json!([[40]]));
    }
    Ok(())
}

async fn behind_a_loss() -> Result<()> {
    let (mut scene, _, mut old) =
        Scene::rewritten(OPEN, "keyed retyped after five batches").await?;
    old.files.retain(|path, _| !is_first_segment(path));
    settle().await;
    scene.put_back(old).await;
    let refusal = scene.give_up(5, 0).await.err().context("it counts again")?;
    ensure!(refusal.message.contains("lacks 1 of them"), "{refusal}");
    let (_, lost) = scene.0.controller().lost("t").await?;
    let found = lost[0].predecessors.as_ref().context("none are listed")?;
    ensure!(scene.0.ask("SELECT * FROM t", Some(found.as_of)).await?.rows.is_empty());
    let [(saved, batch)] = found.later() else { anyhow::bail!("{found:?}") };
    let (front, permit) = (scene.0.nth_front(0), &mut Permit::default());
    let rows = front.fetcher.fetch("t", batch, Some(*saved), permit).await?;
    ensure!(rows.column(0).as_ref() == &Int32Array::from(vec![4]), "{rows:?}");
    Ok(())
}

async fn later() -> Result<()> {
    let (mut scene, before, _) = Scene::rewritten(OPEN, "keyed retyped").await?;
    settle().await;
    let old = scene.0.machines[0].image();
    scene.save("p", 4).await?;
    scene.put_back(old).await;
    scene.give_up(1, 0).await?;
    ensure!(scene.rows("SELECT sum(kwh)::INT FROM t").await? == json!([[80]]));
    ensure!(
        json!(scene.0.ask("SELECT sum(kwh) FROM t", Some(before)).await?.rows) == json!([[40]])
    );
    Ok(())
}

async fn with_moved_row(setup: &'static Setup) -> Result<Scene> {
    let mut scene = Scene::with(setup, PLAIN).await?;
    scene.rows("UPDATE t SET kwh = 11 WHERE meter = 1").await?;
    scene.lose_first_segment().await;
    scene.give_up(4, 0).await?;
    Ok(scene)
}

async fn advised(setup: &'static Setup) -> Result<()> {
    let scene = with_moved_row(setup).await?;
    let other = scene.save("p", 2).await.err().context("a deletion may have touched it")?;
    ensure!(!other.message.contains("retract"), "{other}");
    scene.resend_updated_batch().await
}

async fn other_values() -> Result<()> {
    let changes: [&[&str]; 4] = [
        &["ALTER TABLE t RENAME kwh TO estimate", "ALTER TABLE t ADD kwh INT"],
        &["ALTER TABLE t ADD n INT", "ALTER TABLE t RENAME n TO m", "ALTER TABLE t ADD n INT"],
        &["ALTER TABLE t ALTER kwh SET DEFAULT 2"],
        &[RETYPE],
    ];
    for changes in changes.into_iter().chain([&[][..]]) {
        let mut scene = Scene::with(OPEN, KEYED).await?;
        scene.put_back(DiskImage::default()).await;
        scene.give_up(4, 0).await?;
        let create = "CREATE TABLE t (meter INT PRIMARY KEY, kwh INT DEFAULT 1)";
        scene.restore_without_rows(&[&[create], changes].concat()).await?;
        // No batch is younger, so this one cannot undo a correction.
        let verdict = scene.save("p", 3).await.map_err(|it| it.code);
        let due = if changes.is_empty() { Ok(false) } else { Err(Code::Conflict) };
        ensure!(verdict == due, "after {changes:?}: {verdict:?}");
    }
    Ok(())
}

async fn refilled() -> Result<()> {
    for create in [PLAIN, KEYED] {
        let mut scene = Scene::with(OPEN, create).await?;
        scene.rows(RETYPE).await?;
        scene.rows("ALTER TABLE t ADD quality INT DEFAULT 1").await?;
        scene.rows("ALTER TABLE t ALTER quality SET DEFAULT 2").await?;
        scene.lose_first_segment().await;
        scene.give_up(4, 0).await?;
        let other = scene.0.save("t", "p", 3, "meter,kwh\n3,11").await;
        ensure!(other.is_err_and(|it| it.code == Code::Conflict));
        ensure!(!scene.save("p", 3).await? && scene.save("p", 3).await?);
        ensure!(scene.rows("SELECT * FROM t").await? == json!([[3, 20, 1]]));
    }
    Ok(())
}

async fn revived_misfit(expires: bool) -> Result<()> {
    let mut scene = Scene(Cluster::start(OPEN).await);
    scene.rows("CREATE TABLE t (meter INT, ts TIMESTAMP, kwh TEXT, note TEXT, PRIMARY KEY (meter, ts)) WITH (time_column = 'ts', retention = '1 minute')").await?;
    let save = async |scene: &Scene, seq, kwh| {
        scene
            .0
            .save(
                "t",
                "p",
                seq,
                &format!("meter,ts,kwh,note\n{},2027-01-01 00:10:00,{kwh},a", seq % 4),
            )
            .await
    };
    for (seq, kwh) in (0..).zip(["n/a", "0", "2", "?"]) {
        save(&scene, seq, kwh).await?;
    }
    settle().await;
    let older = scene.0.machines[0].image();
    for seq in 4..8 {
        save(&scene, seq, "1").await?;
    }
    scene.rows("ALTER TABLE t ALTER kwh TYPE INT USING kwh::int").await?;
    scene.rows("CREATE MATERIALIZED VIEW v AS SELECT note, sum(kwh) FROM t GROUP BY 1").await?;
    scene.rows("CREATE MATERIALIZED VIEW lasting WITH (retention = 'forever') AS SELECT kwh, max(kwh) FROM t GROUP BY 1").await?;
    ensure!(scene.rows("SELECT sum(kwh) FROM t").await? == json!([[4]]));
    scene.put_back(older).await;
    scene.give_up(4, 0).await?;
    for (sql, rows) in [
        ("SELECT sum(kwh) FROM t", json!([[2]])),
        ("SELECT * FROM v", json!([["a", 2]])),
        ("SELECT kwh FROM t ORDER BY meter", json!([[null], [0], [2], [null]])),
        ("SELECT kwh FROM t WHERE meter = 3", json!([[null]])),
        ("SELECT kwh, count(*) FROM t GROUP BY 1 ORDER BY 1", json!([[0, 1], [2, 1], [null, 2]])),
        (
            "SELECT count(kwh) OVER (ORDER BY meter) FROM t ORDER BY meter",
            json!([[0], [1], [2], [2]]),
        ),
        (
            "SELECT a.meter, b.kwh FROM t a JOIN t b ON a.kwh = b.meter ORDER BY 1",
            json!([[1, null], [2, 2]]),
        ),
    ] {
        let found = scene.rows(sql).await.context(sql)?;
        ensure!(found == rows, "{sql} gives {found}");
    }
    if expires {
        for seconds in [0, 1000] {
            sleep(Duration::from_secs(seconds)).await;
            let rows = scene.rows("SELECT * FROM lasting ORDER BY 1").await?;
            ensure!(rows == json!([[0, 0], [2, 2], [null, null]]), "{rows}");
        }
        ensure!(scene.rows("SELECT count(*) FROM t").await? == json!([[0]]));
        return Ok(());
    }
    // Nothing else is forgiven: neither a query's own arithmetic, nor a later fill.
    ensure!(scene.rows("SELECT 2 / kwh FROM t").await.is_err());
    scene.rows("DROP MATERIALIZED VIEW v").await?;
    scene.rows("DROP MATERIALIZED VIEW lasting PURGE").await?;
    ensure!(scene.rows("ALTER TABLE t ALTER kwh TYPE BIGINT USING 2 / kwh").await.is_err());
    scene.rows("ALTER TABLE t ALTER kwh TYPE BIGINT").await?;
    scene.rows("UPDATE t SET note = 'b' WHERE meter = 0").await?;
    scene.rows("DELETE FROM t WHERE kwh IS NULL AND note = 'a'").await?;
    let rows = scene.rows("SELECT kwh, note FROM t ORDER BY meter").await?;
    ensure!(rows == json!([[null, "b"], [0, "a"], [2, "a"]]), "{rows}");
    Ok(())
}

async fn restored_moves() -> Result<()> {
    let scene = with_moved_row(OPEN).await?;
    let (producer, seq) =
        scene.0.partitions_of("t").await?.into_keys().next().context("no batch")?;
    scene.restore_without_rows(&[PLAIN]).await?;
    restore_row(&scene.0, "t", BatchId { producer, seq }, [1, 11]).await?;
    scene.resend_updated_batch().await
}

async fn restored_identity() -> Result<()> {
    let scene = Scene(Cluster::start(SEALED).await);
    scene
        .rows("CREATE TABLE t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '35 days')")
        .await?;
    let save = async |seq, day| scene.0.save("t", "p", seq, &format!("ts\n2026-12-{day}")).await;
    for seq in 0..8 {
        save(seq, if seq == 1 { 10 } else { 31 }).await?;
    }
    // A restore does this for each batch that had lost rows.
    let mut trimmed = IdentitySet::default();
    trimmed.insert(&batch(1));
    scene.0.nth_front(0).backups.restore_kept_taken("t", trimmed).await?;
    settle().await;
    ensure!(save(1, 30).await.is_err_and(|it| it.code == Code::Conflict));
    scene.rows("ALTER TABLE t SET (retention = '10 days')").await?;
    settle().await;
    ensure!(save(1, 10).await.is_err_and(|it| it.code == Code::Expired));
    ensure!(!save(1, 30).await?.duplicate);
    ensure!(scene.rows("SELECT count(*) FROM t").await? == json!([[8]]));
    Ok(())
}
