//! A give-up takes no row that survives, and brings back none that was removed.

use std::{
    collections::BTreeMap, future::poll_fn, ops::Range, pin::pin, task::Poll, time::Duration,
};

use anyhow::{Result, ensure};
use futures::FutureExt;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde_json::json;
use tallyfold_backup::LostRows;
use tallyfold_backup::{Location, PartRequest, Position};
use tallyfold_host::DiskImage;
use tallyfold_ingest::{Format, Receipt};
use tallyfold_ledger::Clause;
use tallyfold_model::{BatchId, Code, Error, Loss, NodeId, Snapshot};
use tallyfold_node::Writes;
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("manifests_are_made_again_after_removals_and_expiry", || manifests().boxed_local()),
    ("old_disks_keep_their_part_of_an_epoch", || old_disks().boxed_local()),
    ("files_that_are_set_aside_are_named", || quarantine().boxed_local()),
    ("copies_that_have_missed_an_erasure_can_be_given_up", || stale_copies().boxed_local()),
    ("removed_batches_stay_removed", || removed(&OPEN).boxed_local()),
    ("removed_batches_stay_removed_without_manifests", || removed(&SEALED).boxed_local()),
    ("deleted_rows_stay_deleted", || deleted(&OPEN).boxed_local()),
    ("deleted_rows_stay_deleted_without_manifests", || deleted(&SEALED).boxed_local()),
    ("a_resend_puts_no_erased_row_on_a_disk", || erased("").boxed_local()),
    ("a_keyed_resend_puts_no_erased_row_on_a_disk", || erased("PRIMARY KEY").boxed_local()),
    ("a_replacement_and_a_batch_from_an_offset_are_sent_again", || clauses().boxed_local()),
    ("a_sealed_batch_from_an_offset_is_sent_again", || sealed_offset().boxed_local()),
    ("sealed_corrections_are_sent_again_in_their_first_order", || in_order().boxed_local()),
    ("the_manifest_of_a_given_up_epoch_may_be_lost_later", || lost_later().boxed_local()),
    ("batches_that_were_all_removed_need_no_operator", || all_removed().boxed_local()),
    ("a_dropped_table_is_named_and_given_up", || dropped().boxed_local()),
    ("removed_batches_of_a_loss_follow_a_shorter_retention", || removed_and_split().boxed_local()),
    ("a_purge_waits_for_a_backup_out_of_sight", || purged_under_a_hold().boxed_local()),
    ("a_tombstone_expires_with_its_batch", || tombstones().boxed_local()),
    ("tombstones_and_losses_follow_a_shorter_retention", || shortened().boxed_local()),
    ("a_loss_is_split_for_a_shorter_retention", || split(&OPEN).boxed_local()),
    ("a_loss_without_manifests_is_split_too", || split(&SEALED).boxed_local()),
    ("a_restored_loss_is_named_under_a_shorter_retention", || restored(false).boxed_local()),
    ("a_loss_from_an_older_backup_is_named_too", || restored(true).boxed_local()),
    ("a_backup_tells_a_correction_from_a_loss", || overtaken().boxed_local()),
    ("a_batch_that_expires_during_an_outline_is_below_its_floor", || mapped().boxed_local()),
    ("an_outline_outlasts_a_purge_and_begins_with_the_youngest_table", || purged().boxed_local()),
    ("no_cohort_of_an_older_backup_ends_early", || ttl_buckets(true, [2, 2]).boxed_local()),
    ("each_cohort_of_a_backup_ends_in_time", || ttl_buckets(false, [2, 1]).boxed_local()),
    ("a_replacement_outlives_the_batch_that_it_replaced", || outlived().boxed_local()),
    ("a_delete_that_only_trims_is_in_nobodys_way", || trimmed().boxed_local()),
    ("a_retraction_names_the_first_truncation", || truncations().boxed_local()),
    ("a_keyed_delete_bars_the_retry_of_a_batch_that_it_could_not_see", || unseen().boxed_local()),
    ("a_batch_that_a_floor_has_cut_is_sent_again", || under_a_floor().boxed_local()),
    ("a_resent_batch_is_cut_only_by_later_floors", || between_floors().boxed_local()),
    ("a_retraction_takes_the_updated_rows_of_a_given_up_batch", || moved_away().boxed_local()),
];

const OPEN: Setup = Setup {
    name: "open",
    nodes: 3,
    sites: 3,
    tune: |it| it.ingest.erase_within = Duration::from_secs(3),
};
const SEALED: Setup = Setup {
    name: "sealed",
    tune: |it| {
        it.ingest.erase_within = Duration::from_secs(3);
        it.ledger.epoch_batches = 6;
        it.store.segment_batches = 4;
        it.store.log_slack_bytes = 0;
    },
    ..OPEN
};

/// One partition, and a table in which each batch has its seq as its one row.
struct Scene(Cluster);

fn batch(seq: u64) -> BatchId {
    BatchId { producer: "p".into(), seq }
}

async fn settle() {
    sleep(Duration::from_secs(20)).await;
}

impl Scene {
    async fn with(setup: &'static Setup, seqs: Range<u64>) -> Result<Self> {
        let scene = Self(Cluster::start(setup).await);
        scene.run("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')").await?;
        scene.fill(seqs).await.map(|()| scene)
    }

    async fn run(&self, sql: &str) -> Result<Snapshot> {
        Ok(self.0.ask(sql, None).await?.snapshot)
    }

    async fn save(&self, seq: u64) -> tallyfold_model::Result<Receipt> {
        self.0.save("t", "p", seq, &format!("n\n{seq}")).await
    }

    async fn save_with(&self, seq: u64, clause: Clause, csv: String) -> Result<Receipt> {
        let intake = self.0.intake(0);
        Ok(intake.save_with("t", batch(seq), Some(&clause), Format::Csv, csv.into()).await?)
    }

    async fn fill(&self, seqs: Range<u64>) -> Result<()> {
        for seq in seqs {
            self.save(seq).await?;
        }
        Ok(())
    }

    async fn retract(&self, seq: u64) -> Result<Snapshot> {
        Ok(self.0.intake(0).retract("t", &batch(seq)).await?)
    }

    /// Restarts all nodes with those files of some disks that lie in these folders, and their own others.
    async fn put_back(&mut self, folders: &[&str], disks: [DiskImage; 3]) {
        let is_put_back = |path: &String| folders.iter().any(|folder| path.starts_with(folder));
        (0..3).for_each(|node| self.0.kill(NodeId(node)));
        for (node, old) in (0..).zip(disks) {
            let mut disk = self.0.machines[node as usize].image();
            disk.files.retain(|path, _| !is_put_back(path));
            disk.files.extend(old.files.into_iter().filter(|(path, _)| is_put_back(path)));
            self.0.restart_from(NodeId(node), disk).await;
        }
        settle().await;
    }

    async fn destroy_rows(&mut self) {
        settle().await;
        self.put_back(&["shards/", "manifests/"], Default::default()).await;
    }

    async fn destroy_all_but_manifests(&mut self) {
        settle().await;
        self.put_back(&["shards/"], Default::default()).await;
    }

    async fn give_up(&self, batches: u64) -> Result<()> {
        self.0.controller().give_up("t", batches).await?;
        settle().await;
        self.is_healthy().await
    }

    async fn is_healthy(&self) -> Result<()> {
        let status = self.0.controller().status().await;
        ensure!(status.healthy, "{status:?}");
        Ok(())
    }

    /// Checks both the rows and the listing.
    async fn expect(&self, seqs: impl IntoIterator<Item = u64>) -> Result<()> {
        let seqs = Vec::from_iter(seqs);
        let rows = self.0.ask("SELECT n FROM t ORDER BY n", None).await?.rows.concat();
        ensure!(json!(rows) == json!(seqs), "the rows are {rows:?}");
        let listed = self.0.partitions_of("t").await?.into_keys().map(|(_, seq)| seq);
        let listed = Vec::from_iter(listed);
        ensure!(listed == seqs, "the listing has {listed:?}");
        Ok(())
    }
}

/// A batch whose one row has a time so many seconds after the cluster's start.
fn timed(seq: u64, seconds: u64) -> String {
    format!("n,ts\n{seq},2027-01-01 00:{:02}:{:02}", seconds / 60, seconds % 60)
}

async fn manifests() -> Result<()> {
    let mut scene = Scene::with(&SEALED, 0..0).await?;
    scene.run("ALTER TABLE t SET (retention = '10 seconds')").await?;
    scene.0.save("t", "p", 99, &timed(99, 20)).await?;
    scene.0.save("t", "p", 0, "n\n0\n77").await?;
    scene.fill(1..30).await?;
    scene.run("DELETE FROM t WHERE n = 77").await?;
    for seq in 10..25 {
        scene.retract(seq).await?;
    }
    sleep(Duration::from_secs(60)).await;
    scene.put_back(&["manifests/"], Default::default()).await;
    ensure!(scene.0.controller().lost("t").await?.1.is_empty());
    scene.is_healthy().await?;
    let first = scene.0.save("t", "p", 0, "n\n0\n77").await?;
    ensure!(first.duplicate && first.rows == 2 && scene.save(11).await?.duplicate);

    scene.0.restart_from(NodeId(2), DiskImage::default()).await;
    settle().await;
    scene.is_healthy().await?;
    scene.expect((0..10).chain(25..30)).await
}

async fn old_disks() -> Result<()> {
    let mut scene = Scene::with(&SEALED, 0..8).await?;
    settle().await;
    let old = [0, 1, 2].map(|node| scene.0.machines[node].image());
    scene.fill(8..20).await?;
    settle().await;
    scene.put_back(&["shards/", "manifests/"], old).await;
    scene.give_up(12).await?;
    scene.expect(0..8).await?;
    ensure!(scene.save(7).await?.duplicate && !scene.save(8).await?.duplicate);
    scene.expect(0..9).await
}

async fn quarantine() -> Result<()> {
    let mut scene = Scene::with(&SEALED, 0..8).await?;
    settle().await;
    let mut cut = scene.0.machines[1].image();
    cut.files.retain(|path, _| path.ends_with(".segment"));
    cut.files.values_mut().for_each(|bytes| bytes.truncate(9));
    scene.put_back(&["shards/"], [DiskImage::default(), cut, DiskImage::default()]).await;
    let (table, lost) = scene.0.controller().lost("t").await?;
    let listed = tallyfold_node::json::lost(&table, &lost[0]);
    ensure!(listed["files_set_aside"].as_u64() > Some(0), "{listed}");
    Ok(())
}

async fn stale_copies() -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..3).await?;
    sleep(Duration::from_secs(2)).await;
    let old = [0, 1, 2].map(|node| scene.0.machines[node].image());
    scene.run("DELETE FROM t WHERE n = 1").await?;
    settle().await;
    scene.put_back(&["shards/"], old).await;
    scene.give_up(3).await?;
    scene.expect([]).await
}

async fn removed(setup: &'static Setup) -> Result<()> {
    let mut scene = Scene::with(setup, 0..8).await?;
    let truncated = scene.run("TRUNCATE t").await?;
    scene.fill(5000..5020).await?;
    for seq in 5000..5015 {
        scene.retract(seq).await?;
    }
    scene.destroy_rows().await;
    scene.give_up(5).await?;
    ensure!(scene.0.ask("SELECT count(*) FROM t", None).await?.given_up[0]["rows"] == 5);
    let has_records = setup.name == OPEN.name;
    for seq in (0..8).chain(5000..5015) {
        match scene.save(seq).await {
            Ok(receipt) => ensure!(receipt.duplicate, "{seq}"),
            Err(error) => ensure!(error.code == Code::Conflict && !has_records, "{error}"),
        }
        let other_rows = scene.0.save("t", "p", seq, "n\n70\n80").await;
        ensure!(other_rows.is_err_and(|error| error.code == Code::Conflict), "{seq}");
    }
    ensure!(!has_records || scene.retract(0).await? == truncated);
    scene.fill(5015..5020).await?;
    scene.expect(5015..5020).await
}

async fn deleted(setup: &'static Setup) -> Result<()> {
    let mut scene = Scene::with(setup, 0..12).await?;
    scene.run("DELETE FROM t WHERE n = 1").await?;
    settle().await;
    scene.fill(5000..5012).await?;
    scene.destroy_rows().await;
    scene.give_up(24).await?;
    ensure!(scene.save(1).await.is_err_and(|error| error.code == Code::Conflict));
    scene.fill(5000..5012).await?;
    scene.expect(5000..5012).await
}

async fn erased(key: &str) -> Result<()> {
    const SECRET: &str = "Zq7-private-Xk2";
    let mut scene = Scene(Cluster::start(&OPEN).await);
    scene.run(&format!("CREATE TABLE t (n INT {key}, name TEXT)")).await?;
    let [trimmed, retracted] = [format!("n,name\n1,{SECRET}\n2,"), format!("n,name\n3,{SECRET}")];
    let has_secret = |cluster: &Cluster| {
        let mut files = cluster.machines.iter().flat_map(|machine| machine.image().files);
        files.any(|(_, bytes)| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()))
    };
    scene.0.save("t", "p", 0, &trimmed).await?;
    scene.0.save("t", "p", 1, &retracted).await?;
    ensure!(has_secret(&scene.0), "the search finds nothing even before");
    scene.run("DELETE FROM t WHERE n = 1").await?;
    scene.retract(1).await?;
    scene.destroy_rows().await;
    scene.give_up(1).await?;
    let refusal = scene.0.save("t", "p", 0, &trimmed).await;
    ensure!(refusal.is_err_and(|error| error.code == Code::Conflict) && !has_secret(&scene.0));
    ensure!(scene.0.save("t", "p", 1, &retracted).await?.duplicate && !has_secret(&scene.0));
    scene.save(5).await?;
    scene.expect([5]).await
}

async fn clauses() -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..0).await?;
    for round in 0..2 {
        scene.save_with(1, Clause::FromOffset(0), "n\n1".into()).await?;
        scene.save(2).await?;
        scene.save_with(3, Clause::Replaces(batch(2)), "n\n3".into()).await?;
        scene.expect([1, 3]).await?;
        if round == 0 {
            scene.destroy_rows().await;
            scene.give_up(2).await?;
        }
    }
    Ok(())
}

async fn sealed_offset() -> Result<()> {
    let mut scene = Scene::with(&SEALED, 0..0).await?;
    scene.save_with(1, Clause::FromOffset(0), "n\n1".into()).await?;
    scene.fill(2..30).await?;
    scene.destroy_all_but_manifests().await;
    scene.give_up(29).await?;
    // Each holder in turn must fetch the manifests from the others.
    for node in 0..3 {
        scene.0.restart_from(NodeId(node), DiskImage::default()).await;
        settle().await;
        scene.is_healthy().await?;
    }
    ensure!(scene.0.controller().lost("t").await?.1.is_empty());
    ensure!(scene.save_with(1, Clause::FromOffset(0), "n\n7".into()).await.is_err());
    for is_duplicate in [false, true] {
        let receipt = scene.save_with(1, Clause::FromOffset(0), "n\n1".into()).await?;
        ensure!(receipt.duplicate == is_duplicate);
    }
    scene.expect([1]).await
}

async fn in_order() -> Result<()> {
    for seed in 0..6 {
        let mut chance = SmallRng::seed_from_u64(seed);
        let mut scene = Scene(Cluster::start(&SEALED).await);
        scene.run("CREATE TABLE t (k INT PRIMARY KEY, n INT)").await?;
        let count = chance.random_range(10..30);
        let mut draw = |seq| (seq, chance.random_range(0..4), chance.random_range(0..3));
        let batches = Vec::from_iter((0..count).map(&mut draw));
        let send = async |scene: &Scene, &(seq, producer, key): &(u64, u32, u32)| {
            scene.0.save("t", &format!("c{producer}"), seq, &format!("k,n\n{key},{seq}")).await
        };
        for batch in &batches {
            send(&scene, batch).await?;
        }
        scene.destroy_all_but_manifests().await;
        scene.give_up(count).await?;
        // Those that are held back come last, when they may undo a correction.
        let (late, prompt): (Vec<_>, _) = batches.iter().partition(|_| chance.random_ratio(1, 4));
        let mut model = BTreeMap::new();
        for batch @ &(seq, _, key) in prompt.into_iter().chain(late) {
            let is_newest = model.get(&key) < Some(&seq);
            let refusal = send(&scene, batch).await.err().map(|it| it.code);
            ensure!(refusal == (!is_newest).then_some(Code::Conflict), "{seed}: {batch:?}");
            model.extend(is_newest.then_some((key, seq)));
        }
        let rows = scene.0.ask("SELECT * FROM t ORDER BY k", None).await?.rows;
        ensure!(json!(rows) == json!(Vec::from_iter(model)), "{seed}: {rows:?}");
    }
    Ok(())
}

async fn lost_later() -> Result<()> {
    const OUTLINED: Setup = Setup {
        tune: |it| {
            (SEALED.tune)(it);
            it.ledger.detailed_batches = 0;
        },
        ..SEALED
    };
    for (setup, loses_rows) in
        [(&SEALED, false), (&SEALED, true), (&OUTLINED, false), (&OUTLINED, true)]
    {
        let mut scene = Scene::with(setup, 0..24).await?;
        scene.destroy_all_but_manifests().await;
        scene.give_up(24).await?;
        scene.fill(30..50).await?;
        if loses_rows {
            scene.destroy_rows().await;
            scene.give_up(20).await?;
        } else {
            settle().await;
            scene.put_back(&["manifests/"], Default::default()).await;
            scene.is_healthy().await?;
        }
        ensure!(!scene.save(1).await?.duplicate);
        scene.expect([1].into_iter().chain((30..50).filter(|_| !loses_rows))).await?;
    }
    Ok(())
}

async fn all_removed() -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..3).await?;
    scene.run("TRUNCATE t").await?;
    scene.destroy_rows().await;
    scene.is_healthy().await?;
    scene.fill(0..4).await?;
    ensure!(scene.0.ask("SELECT count(*) FROM t", None).await?.given_up.is_empty());
    scene.expect([3]).await
}

async fn dropped() -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..3).await?;
    scene.run("DROP TABLE t").await?;
    scene.run("CREATE TABLE t (n INT)").await?;
    scene.run("CREATE TABLE other (n INT)").await?;
    scene.destroy_rows().await;
    let status = json!(scene.0.controller().status().await);
    ensure!(status["partitions"][0]["incomplete_tables"] == json!(["t"]), "{status}");
    scene.give_up(3).await
}

async fn tombstones() -> Result<()> {
    let scene = Scene::with(&SEALED, 0..0).await?;
    scene.run("ALTER TABLE t SET (retention = '10 seconds')").await?;
    for seq in 0..13 {
        scene.0.save("t", "p", seq, &timed(seq, 600)).await?;
    }
    scene.run("ALTER TABLE t SET (retention = '35 days')").await?;
    for seq in 0..12 {
        scene.retract(seq).await?;
    }
    settle().await;
    scene.run("ALTER TABLE t SET (retention = '10 seconds')").await?;
    scene.0.save("t", "p", 99, &timed(99, 60)).await?;
    sleep(Duration::from_secs(90)).await;
    let ledger = &scene.0.ledger;
    let partition = *scene.0.layout().partitions.keys().next().expect("there is one");
    let removals = ledger.removals(ledger.catalog().table("t")?.id);
    ensure!(removals.amount(partition, ledger.applied())?.batches == 12);
    scene.expect([12]).await
}

async fn shortened() -> Result<()> {
    let mut scene = Scene::with(&SEALED, 0..0).await?;
    for seq in 0..20 {
        scene.0.save("t", "p", seq, &timed(seq, if seq % 2 == 0 { 60 } else { 400 })).await?;
    }
    scene.retract(0).await?;
    scene.retract(1).await?;
    scene.run("ALTER TABLE t SET (retention = '1 minute')").await?;
    sleep(Duration::from_secs(130)).await;
    scene.retract(3).await?;
    scene.expect((5..20).step_by(2)).await?;

    scene.destroy_rows().await;
    scene.give_up(8).await?;
    scene.0.save("t", "p", 98, &timed(98, 220)).await?;
    scene.0.save("t", "p", 99, &timed(99, 900)).await?;
    let lost = || {
        let table = scene.0.ledger.catalog().table("t")?.clone();
        anyhow::Ok(table.lost_batches().next().unwrap().counted_amount(table.watermark).batches)
    };
    for lost_by_then in [8, 0] {
        sleep(Duration::from_secs(150)).await;
        scene.expect([99]).await?;
        ensure!(lost()? == lost_by_then);
    }
    Ok(())
}

async fn removed_and_split() -> Result<()> {
    let mut scene = Scene::with(&SEALED, 0..0).await?;
    for seq in 0..12 {
        scene.0.save("t", "p", seq, &timed(seq, if seq % 2 == 0 { 300 } else { 600 })).await?;
        if seq == 2 {
            scene.retract(0).await?;
            scene.run("TRUNCATE t").await?;
        }
    }
    scene.retract(4).await?;
    scene.retract(5).await?;
    scene.destroy_rows().await;
    scene.give_up(7).await?;
    scene.0.save("t", "p", 99, &timed(99, 200)).await?;
    scene.run("ALTER TABLE t SET (retention = '1 minute')").await?;
    sleep(Duration::from_secs(330)).await;
    scene.expect([]).await?;
    let table = scene.0.ledger.catalog().table("t")?.clone();
    let lost = table.lost_batches().map(|loss| loss.counted_amount(table.watermark).batches);
    ensure!(lost.sum::<u64>() == 4, "{:?}", table.losses);
    Ok(())
}

async fn purged_under_a_hold() -> Result<()> {
    let scene = Scene::with(&OPEN, 0..1).await?;
    let (ledger, id) = (&scene.0.ledger, scene.0.ledger.catalog().table("t")?.id);
    scene
        .run("CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT count(*) FROM t")
        .await?;
    scene.0.controller().hold_erasure().await;
    let snapshot = scene.run("DROP TABLE t PURGE").await?;
    ensure!(ledger.shards(id, snapshot.previous())?[0].batches == 1);
    for sql in
        ["SELECT * FROM v", "UNDROP TABLE t", "UNDROP MATERIALIZED VIEW v", "DROP TABLE t PURGE"]
    {
        ensure!(
            scene.0.ask(sql, None).await.is_err_and(|it| it.code == Code::UnknownTable),
            "{sql}"
        );
    }
    ensure!(ledger.catalog().tables.len() == 2);
    settle().await;
    ensure!(ledger.catalog().tables.is_empty());
    Ok(())
}

/// Two losses, which share their TTL bucket with batches that survive.
async fn split(setup: &'static Setup) -> Result<()> {
    let mut scene = Scene::with(setup, 0..0).await?;
    for seqs in [0..8, 8..16] {
        for seq in seqs {
            scene.0.save("t", "p", seq, &timed(seq, if seq % 4 == 0 { 300 } else { 600 })).await?;
        }
        scene.destroy_rows().await;
        scene.give_up(8).await?;
    }
    for (seq, seconds) in [(97, 200), (98, 450), (99, 900)] {
        scene.0.save("t", "p", seq, &timed(seq, seconds)).await?;
    }
    let ledger = &scene.0.ledger;
    let table = ledger.catalog().table("t")?.clone();
    let partition = table.losses[0].partition().unwrap();
    let correction =
        Loss::Correction { partition, snapshot: ledger.applied(), readmitted: Vec::new() };
    ledger.give_up(&table, vec![correction]).await?;
    scene.run("ALTER TABLE t SET (retention = '1 minute')").await?;
    for (lost, kept) in [(12, &[98, 99][..]), (0, &[99])] {
        sleep(Duration::from_secs(280)).await;
        scene.expect(kept.iter().copied()).await?;
        let table = ledger.catalog().table("t")?.clone();
        let amounts = table.lost_batches().map(|loss| loss.counted_amount(table.watermark).batches);
        ensure!(amounts.sum::<u64>() == lost, "{:?}", table.losses);
        ensure!(table.losses.iter().map(|it| it.is_correction()).eq([false, false, true]));
        ensure!(!table.losses.iter().any(|it| it.is_of_unknown_size()));
        ensure!(ledger.shards(table.id, ledger.applied())?[0].batches == kept.len() as u64);
    }
    scene.is_healthy().await
}

/// Nothing can count a restored loss again, and no watermark waits for it.
async fn restored(is_old: bool) -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..0).await?;
    scene.0.save("t", "p", 0, &timed(0, 600)).await?;
    scene.destroy_rows().await;
    scene.give_up(1).await?;
    let backups = &scene.0.nth_front(0).backups;
    let mut losses = backups.inventory().await?.manifest.tables.remove(0).losses;
    if is_old {
        losses[0].ttl_buckets = scene
            .0
            .ledger
            .catalog()
            .table("t")?
            .lost_batches()
            .next()
            .unwrap()
            .counted_ttl_buckets();
    }
    scene.run("DROP TABLE t").await?;
    scene.run("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')").await?;
    backups.restore_losses("t", losses).await?;
    for (seq, seconds) in [(1, 200), (2, 610)] {
        scene.0.save("t", "p", seq, &timed(seq, seconds)).await?;
    }
    scene.run("ALTER TABLE t SET (retention = '1 minute')").await?;
    for count in [1, 0] {
        sleep(Duration::from_secs(330)).await;
        let reply = scene.0.ask("SELECT n FROM t", None).await?;
        ensure!(reply.rows.len() == count, "{:?}", reply.rows);
        ensure!(reply.given_up.len() == count, "beside {count} rows: {:?}", reply.given_up);
    }
    Ok(())
}

async fn overtaken() -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..1).await?;
    let inventory = scene.0.nth_front(0).backups.inventory().await?;
    let shard = inventory.shards[0].shard;
    let request = PartRequest {
        location: Location::of_argument("s3://never-reached")?,
        snapshot: inventory.manifest.snapshot,
        table_name: "t".into(),
        shard,
        after: Position::default(),
        existing: Vec::new(),
        generation: 1,
        has_all_versions: false,
    };
    let ends_with = async |scene: &Scene, cause: &str| {
        settle().await;
        let error = scene.0.nth_front(0).backups.write_part(request.clone()).await.err();
        let is_named = |it: &Error| it.code == Code::Expired && it.message.starts_with(cause);
        ensure!(error.as_ref().is_some_and(is_named), "{error:?}");
        Ok(())
    };
    let correct = async |scene: &Scene| {
        let ledger = &scene.0.ledger;
        let table = ledger.catalog().table("t")?.clone();
        let correction = Loss::Correction {
            partition: shard.partition,
            snapshot: ledger.applied(),
            readmitted: Vec::new(),
        };
        ledger.give_up(&table, vec![correction]).await
    };
    correct(&scene).await?;
    ends_with(&scene, "the correction of a replica").await?;
    scene.destroy_rows().await;
    scene.give_up(1).await?;
    correct(&scene).await?;
    ends_with(&scene, "a loss").await
}

/// The inventory is held up at each of its waits in turn, until the table's only batch has expired.
async fn mapped() -> Result<()> {
    for mut waits in 1.. {
        let scene = Scene::with(&OPEN, 0..0).await?;
        scene.run("ALTER TABLE t SET (retention = '10 seconds')").await?;
        scene.0.save("t", "p", 0, &timed(0, 20)).await?;
        scene.0.machines.iter().for_each(|it| it.slow_disk(Duration::from_millis(2)));
        let mut inventory = pin!(scene.0.nth_front(0).backups.inventory());
        let is_done = poll_fn(|task| {
            waits -= 1;
            let is_done = inventory.as_mut().poll(task).is_ready();
            if is_done || waits == 0 { Poll::Ready(is_done) } else { Poll::Pending }
        });
        if is_done.await {
            break;
        }
        sleep(Duration::from_secs(60)).await;
        let inventory = inventory.await?;
        let watermark = scene.0.ledger.catalog().table("t")?.watermark;
        ensure!(
            !inventory.shards.is_empty() || inventory.manifest.tables[0].watermark == watermark
        );
    }
    Ok(())
}

/// The inventory is held up at each of its waits in turn, while a table is purged.
async fn purged() -> Result<()> {
    for mut waits in 1.. {
        let scene = Scene::with(&OPEN, 0..1).await?;
        for table in ["scratch", "young"] {
            scene.run(&format!("CREATE TABLE {table} (n INT)")).await?;
            scene.0.save(table, "p", 0, "n\n1").await?;
        }
        scene.0.machines.iter().for_each(|it| it.slow_disk(Duration::from_millis(2)));
        let mut inventory = pin!(scene.0.nth_front(0).backups.inventory());
        let is_done = poll_fn(|task| {
            waits -= 1;
            let is_done = inventory.as_mut().poll(task).is_ready();
            if is_done || waits == 0 { Poll::Ready(is_done) } else { Poll::Pending }
        });
        if is_done.await {
            break;
        }
        scene.run("DROP TABLE scratch PURGE").await?;
        let inventory = inventory.await?;
        let tables = inventory.manifest.tables.iter().map(|it| it.id);
        ensure!(tables.clone().is_sorted() && tables.len() >= 2);
        ensure!(tables.rev().eq(inventory.shards.iter().map(|it| it.shard.table)));
    }
    Ok(())
}

/// `counts` are the batches that answers name after 5 and 13 minutes.
async fn ttl_buckets(is_old: bool, counts: [u64; 2]) -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..0).await?;
    scene.run("ALTER TABLE t SET (retention = '6 hours')").await?;
    for (seq, seconds) in [(0, 600), (1, 1080)] {
        scene.0.save("t", "p", seq, &timed(seq, seconds)).await?;
    }
    scene.destroy_rows().await;
    scene.give_up(2).await?;
    let backups = &scene.0.nth_front(0).backups;
    let back_up = async || anyhow::Ok(backups.inventory().await?.manifest.tables.remove(0).losses);
    let mut losses = back_up().await?;
    if is_old {
        losses[0].ttl_buckets = scene
            .0
            .ledger
            .catalog()
            .table("t")?
            .lost_batches()
            .next()
            .unwrap()
            .counted_ttl_buckets();
    }
    scene.run("DROP TABLE t").await?;
    scene.run("CREATE TABLE t (n INT, ts TIMESTAMP) WITH (time_column = 'ts')").await?;
    backups.restore_losses("t", losses.clone()).await?;
    let again = back_up().await?;
    for (seq, seconds) in [(2, 200), (3, 610)] {
        scene.0.save("t", "p", seq, &timed(seq, seconds)).await?;
    }
    scene.run("ALTER TABLE t SET (retention = '1 minute')").await?;
    for (seconds, count) in [300, 480].into_iter().zip(counts) {
        sleep(Duration::from_secs(seconds)).await;
        let named = scene.0.ask("SELECT n FROM t", None).await?.given_up;
        let batches = named.iter().filter_map(|it| it["batches"].as_u64());
        ensure!(batches.sum::<u64>() == count, "not {count}: {named:?}");
    }
    // A restore converts the keys of an older backup.
    let restated =
        Vec::from_iter(losses.iter().map(|it| LostRows::from(it.clone().into_inherited())));
    let expected = if is_old { restated } else { losses };
    ensure!(json!(again) == json!(expected), "a backup of the restore has {again:?}");
    Ok(())
}

async fn outlived() -> Result<()> {
    let scene = Scene::with(&OPEN, 0..0).await?;
    scene.run("ALTER TABLE t SET (retention = '10 seconds')").await?;
    scene.0.save("t", "p", 1, &timed(1, 20)).await?;
    let replace = || scene.save_with(2, Clause::Replaces(batch(1)), timed(2, 3000));
    let first = replace().await?;
    sleep(Duration::from_secs(60)).await;
    scene.run("ALTER TABLE t SET (retention = 'forever')").await?;
    let again = replace().await?;
    ensure!(again.duplicate && again.snapshot == first.snapshot);
    scene.save(1).await?;
    ensure!(replace().await?.duplicate, "the old identity has been used again");
    scene.expect([1, 2]).await
}

async fn truncations() -> Result<()> {
    let scene = Scene::with(&OPEN, 0..0).await?;
    let mut truncations = Vec::new();
    for seq in 0..3 {
        scene.save(seq).await?;
        truncations.push(scene.run("TRUNCATE t").await?);
    }
    settle().await;
    for (seq, truncation) in (0..).zip(truncations) {
        ensure!(scene.retract(seq).await? == truncation, "{seq}");
    }
    Ok(())
}

async fn unseen() -> Result<()> {
    for later in ["7,2", "8,2"] {
        let mut scene = Scene(Cluster::start(&OPEN).await);
        scene.run("CREATE TABLE t (meter INT, day INT, PRIMARY KEY (meter, day))").await?;
        scene.0.save("t", "p", 0, "meter,day\n7,1").await?;
        scene.destroy_rows().await;
        scene.give_up(1).await?;
        scene.0.save("t", "p", 1, &format!("meter,day\n{later}")).await?;
        scene.run("DELETE FROM t WHERE meter = 7").await?;
        let again = scene.0.save("t", "p", 0, "meter,day\n7,1").await;
        ensure!(again.is_err_and(|it| it.code == tallyfold_model::Code::Conflict), "{later}");
    }
    Ok(())
}

async fn trimmed() -> Result<()> {
    let mut scene = Scene::with(&OPEN, 0..1).await?;
    scene.run("INSERT INTO t VALUES (9, now() - interval '50 days')").await?;
    scene.run("ALTER TABLE t SET (retention = '30 days')").await?;
    settle().await;
    let (ledger, mut writes) = (&scene.0.ledger, Writes::default());
    let table = ledger.catalog().table("t")?.clone();
    writes.require_unchanged(&table, ledger.newest().await?)?;
    scene.run("DELETE FROM t WHERE n = 777").await?;
    settle().await;
    ensure!(ledger.removals(table.id).erasing() > Snapshot::EMPTY);
    scene.0.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    scene.destroy_rows().await;
    scene.give_up(1).await?;
    ensure!(!scene.save(0).await?.duplicate);
    Ok(())
}

async fn under_a_floor() -> Result<()> {
    let mut scene = Scene(Cluster::start(&OPEN).await);
    scene.run("CREATE TABLE t (n INT, ts DATE) WITH (time_column = 'ts', expiry = 'row')").await?;
    let csv = "n,ts\n0,2026-01-01\n1,2026-12-31";
    scene.0.save("t", "p", 1, csv).await?;
    for retention in ["30 days", "forever"] {
        scene.run(&format!("ALTER TABLE t SET (retention = '{retention}')")).await?;
        settle().await;
    }
    scene.destroy_rows().await;
    scene.give_up(1).await?;
    for is_duplicate in [false, true] {
        let receipt = scene.0.save("t", "p", 1, csv).await?;
        ensure!((receipt.rows, receipt.duplicate) == (2, is_duplicate), "{receipt:?}");
    }
    let replaced = scene.save_with(2, Clause::Replaces(batch(1)), csv.into()).await;
    ensure!(replaced.is_err_and(|error| error.to_string().contains("leave such rows out")));
    scene.expect([1]).await
}

async fn between_floors() -> Result<()> {
    let mut scene = Scene(Cluster::start(&OPEN).await);
    scene.run("CREATE TABLE t (n INT, ts DATE) WITH (time_column = 'ts', expiry = 'row')").await?;
    let csv = |seq| format!("n,ts\n{seq}0,2024-01-01\n{seq}1,2026-06-01\n{seq}2,2026-12-31");
    for (seq, shorter) in [(1, "30 days"), (2, "365 days")] {
        scene.0.save("t", "p", seq, &csv(seq)).await?;
        for retention in [shorter, "forever"] {
            scene.run(&format!("ALTER TABLE t SET (retention = '{retention}')")).await?;
            settle().await;
        }
    }
    scene.0.save("t", "p", 3, &csv(3)).await?;
    let rows = async |scene: &Scene| {
        anyhow::Ok(json!(scene.0.ask("SELECT n FROM t ORDER BY n", None).await?.rows.concat()))
    };
    let before = rows(&scene).await?;
    ensure!(before == json!([12, 21, 22, 30, 31, 32]), "{before}");
    scene.destroy_rows().await;
    scene.give_up(3).await?;
    for seq in 1..=3 {
        let receipt = scene.0.save("t", "p", seq, &csv(seq)).await?;
        ensure!(u64::from(receipt.expired_rows) == 3 - seq, "{seq}: {receipt:?}");
        ensure!(scene.0.save("t", "p", seq, &csv(seq)).await?.duplicate);
    }
    ensure!(rows(&scene).await? == before);
    Ok(())
}

async fn moved_away() -> Result<()> {
    const TWO_PARTITIONS: Setup = Setup { nodes: 6, ..OPEN };
    let mut scene = Scene(Cluster::start(&TWO_PARTITIONS).await);
    scene.run("CREATE TABLE t (n INT) WITH (placement = 'scattered')").await?;
    scene.fill(0..16).await?;
    scene.run("UPDATE t SET n = n + 100").await?;
    let places = scene.0.partitions_of("t").await?;
    let first_place = |seq| places[&("p".to_owned(), seq)];
    let moved = places.iter().find(|&(&(_, seq), &place)| place != first_place(seq));
    let seq = moved.expect("some row has changed its partition").0.1;
    let lost = first_place(seq);
    settle().await;
    let shard = format!("shards/{}-{lost}", scene.0.ledger.catalog().table("t")?.id.0);
    (0..6).for_each(|node| scene.0.kill(NodeId(node)));
    for node in 0..6 {
        let mut disk = scene.0.machines[node as usize].image();
        disk.files.retain(|path, _| !path.starts_with(&shard));
        scene.0.restart_from(NodeId(node), disk).await;
    }
    settle().await;
    scene.give_up(places.values().filter(|&&place| place == lost).count() as u64).await?;
    let sought = format!("SELECT n FROM t WHERE n % 100 = {seq}");
    ensure!(scene.0.ask(&sought, None).await?.rows.len() == 1);
    ensure!(scene.retract(seq).await? == scene.retract(seq).await?);
    ensure!(scene.save(seq).await.is_err_and(|error| error.code == Code::Conflict));
    ensure!(scene.0.ask(&sought, None).await?.rows.is_empty());
    Ok(())
}
