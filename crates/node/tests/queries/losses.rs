//! Every copy of some batches is destroyed, and an operator gives them up.
//!
//! The lost rows are in the workers' rollups and in the gateways' caches by then, and must leave those too.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use serde_json::{Value, json};
use tallyfold_host::{Disk, DiskImage};
use tallyfold_model::{BatchId, Code, Loss, NodeId, PartitionId};
use tallyfold_node::{Caller, Writes};
use tallyfold_query::{OnUnreachable, QueryRequest, SummaryConfig};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] = &[
    ("rotten_batches_are_listed_and_leave_every_summary", || rot().boxed_local()),
    ("wiped_replicas_lose_their_manifests_too", || wipe().boxed_local()),
    ("a_loss_bars_no_look_back_at_other_times", || other_times().boxed_local()),
    ("nor_does_the_loss_of_outlined_epochs", || outlined().boxed_local()),
    ("an_epoch_that_has_lost_only_its_manifest", || lost_manifest().boxed_local()),
    ("a_query_that_waited_names_what_was_given_up", || waiting_query().boxed_local()),
    ("retracted_batches_stay_retracted_when_they_are_given_up", || retracted().boxed_local()),
    ("disks_that_fail_for_a_while_cost_no_retracted_batch", || failing_disks().boxed_local()),
    ("a_delete_that_has_counted_given_up_batches_fails", || open_delete().boxed_local()),
    ("batches_that_are_given_up_are_a_change", || open_read().boxed_local()),
    ("a_truncation_overtakes_a_give_up", || overtaken(true).boxed_local()),
    ("a_retraction_overtakes_a_give_up", || overtaken(false).boxed_local()),
    ("a_resent_batch_gets_its_former_values_or_is_refused", || altered().boxed_local()),
    ("so_does_one_whose_record_is_lost", || altered_without_records().boxed_local()),
    ("the_head_of_a_lost_batch_does_not_pass_its_deletion", || beheaded().boxed_local()),
    ("given_up_marks_stop_an_earlier_load_after_a_deletion", || marked().boxed_local()),
];

/// So many nodes that the replicas of one partition are no gateways.
const SEALING: Setup = Setup {
    name: "sealing",
    nodes: 12,
    sites: 3,
    tune: |it| {
        it.ledger.epoch_batches = 6;
        // A wiped voter replays the log, from which it can make the lost manifests again.
        it.ledger.promotes_workers = false;
        it.store.segment_batches = 4;
        it.store.log_slack_bytes = 0;
        it.store.merge_fan_in = 1000;
        it.ingest.scrub_bytes_per_second = 1 << 20;
        it.query.summaries = SummaryConfig::EAGER;
    },
};
const ALONE: Setup = Setup { name: "alone", nodes: 1, sites: 1, tune: |_| {} };
const SUMS: &str = "SELECT count(*), sum(n), count(DISTINCT n) FROM t";

/// A scattered table, in which each batch has its seq as its one row.
struct Scene {
    cluster: Cluster,
    /// A partition that is on no gateway, and its replicas.
    partition: PartitionId,
    replicas: Vec<NodeId>,
}

impl Scene {
    async fn start() -> Result<Self> {
        Self::on(&SEALING).await
    }

    async fn on(setup: &'static Setup) -> Result<Self> {
        let cluster = Cluster::start(setup).await;
        cluster.ask("CREATE TABLE t (n INT) WITH (placement = 'scattered')", None).await?;
        cluster.ask(&format!("CREATE MATERIALIZED VIEW v AS {SUMS}"), None).await?;
        let layout = cluster.layout();
        let apart = layout.partitions.iter().find(|(_, it)| it.holders().all(|node| node.0 > 2));
        let (&partition, held) = apart.context("every partition is on a gateway")?;
        Ok(Self { cluster, partition, replicas: held.replicas.clone() })
    }

    /// Says how many were new.
    async fn save(&self, seqs: Range<u64>) -> Result<usize> {
        let mut new = 0;
        for seq in seqs {
            let receipt = self.cluster.save("t", "p", seq, &format!("n\n{seq}")).await?;
            new += usize::from(!receipt.duplicate);
        }
        catch_up().await;
        Ok(new)
    }

    /// Asks every gateway twice, so that each has the answer in its cache. Returns what is given up.
    async fn expect(&self, seqs: impl Iterator<Item = u64> + Clone) -> Result<Vec<Value>> {
        let count = seqs.clone().count();
        let expected = json!([[count, seqs.sum::<u64>(), count]]);
        let mut given_up = Vec::new();
        for _ in 0..6 {
            let reply = self.cluster.ask(SUMS, None).await?;
            ensure!(json!(reply.rows) == expected, "{:?} is not {expected}", reply.rows);
            given_up = reply.given_up;
        }
        Ok(given_up)
    }

    async fn wipe_partition(&mut self) {
        for replica in self.replicas.clone() {
            self.cluster.restart_from(replica, DiskImage::default()).await;
        }
        catch_up().await;
    }

    async fn give_up_all(&self) -> Result<()> {
        self.give_up_in("t").await
    }

    async fn give_up_in(&self, name: &str) -> Result<()> {
        let (table, lost) = self.cluster.controller().lost(name).await?;
        let batches = lost.iter().map(|it| it.loss.counted_amount(table.watermark).batches).sum();
        self.cluster.controller().give_up(name, batches).await?;
        catch_up().await;
        Ok(())
    }

    /// An open transaction at the first gateway, which has deleted so many rows.
    async fn deleting(&self, rows: u64) -> Result<Writes> {
        let (mut writes, delete) =
            (Writes::default(), QueryRequest::new("DELETE FROM t WHERE n >= 0"));
        let querying = self.cluster.nth_front(0).ask_in(&mut writes, delete, Caller::plain("test"));
        ensure!(querying.await?.0.rows_affected == Some(rows));
        Ok(writes)
    }

    async fn commit(&self, writes: Writes) -> Result<(), Code> {
        let committed =
            self.cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await;
        committed.map(drop).map_err(|error| error.code)
    }

    async fn becomes_healthy(&self) -> Result<()> {
        sleep(Duration::from_secs(10)).await;
        let status = self.cluster.controller().status().await;
        ensure!(status.healthy, "{status:?}");
        Ok(())
    }
}

pub fn is_first_segment(path: &str) -> bool {
    path.rsplit('/').next().is_some_and(|name| name.starts_with("0-") && name.ends_with(".segment"))
}

async fn rot() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..120).await?;
    ensure!(scene.expect(0..120).await?.is_empty());
    let before = scene.cluster.ask(SUMS, None).await?.snapshot;
    ensure!(scene.cluster.controller().lost("t").await?.1.is_empty());

    // Each replica loses its oldest segment, and one of them is down besides.
    let backup = scene.cluster.machines[scene.replicas[0].0 as usize].image();
    for &replica in &scene.replicas {
        let disk = &scene.cluster.machines[replica.0 as usize];
        let first = disk.image().files.into_keys().find(|it| is_first_segment(it));
        disk.remove(&first.context("nothing was flushed")?)?;
    }
    for replica in scene.replicas.clone() {
        scene.cluster.restart(replica).await;
    }
    catch_up().await;
    scene.cluster.wires.isolate(scene.replicas[2]);
    let doubt = scene
        .cluster
        .controller()
        .lost("t")
        .await
        .err()
        .context("a silent holder was passed over")?;
    ensure!(doubt.code == Code::Unavailable, "{doubt}");
    scene.cluster.wires.heal();
    catch_up().await;

    let (_, lost) = scene.cluster.controller().lost("t").await?;
    let lost = Vec::from_iter(lost.iter().flat_map(|it| &it.entries).map(|it| it.batch.seq));
    ensure!((2..30).contains(&lost.len()), "{lost:?}");
    let wrong_count = scene.cluster.controller().give_up("t", lost.len() as u64 + 1).await;
    ensure!(wrong_count.is_err_and(|error| error.code == Code::Conflict));
    scene.cluster.controller().give_up("t", lost.len() as u64).await?;

    let left = (0..120).filter(|seq| !lost.contains(seq));
    let given_up = scene.expect(left.clone()).await?;
    ensure!(given_up.len() == 1 && given_up[0]["batches"] == lost.len(), "{given_up:?}");
    let look_back = scene.cluster.ask(SUMS, Some(before)).await;
    ensure!(look_back.is_err_and(|error| error.code == Code::Expired));
    ensure!(scene.cluster.partitions_of("t").await?.len() == 120 - lost.len());
    scene.becomes_healthy().await?;

    // A backup brings the rows back, with a rollup that has them. They stay given up.
    scene.cluster.restart_from(scene.replicas[0], backup).await;
    scene.becomes_healthy().await?;
    scene.replicas[1..].iter().for_each(|&replica| scene.cluster.wires.isolate(replica));
    catch_up().await;
    let afresh = QueryRequest {
        as_of: Some(scene.cluster.ask(SUMS, None).await?.snapshot),
        ..QueryRequest::new(SUMS)
    };
    ensure!(scene.cluster.put(afresh).await?.rows[0][0] == left.count());
    scene.cluster.wires.heal();
    catch_up().await;

    ensure!(scene.save(0..120).await? == lost.len(), "just the lost identities are free");
    scene.expect(0..120).await.map(drop)
}

async fn wipe() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..120).await?;
    scene.expect(0..120).await?;
    let mut doomed = scene.cluster.partitions_of("t").await?;
    doomed.retain(|_, partition| *partition == scene.partition);
    let doomed = Vec::from_iter(doomed.into_keys().map(|(_, seq)| seq));
    for replica in scene.replicas.clone() {
        scene.cluster.restart_from(replica, DiskImage::default()).await;
    }
    catch_up().await;
    scene.save(120..200).await?;
    let refused = QueryRequest { on_unreachable: OnUnreachable::Refuse, ..QueryRequest::new(SUMS) };
    ensure!(scene.cluster.put(refused).await.is_err_and(|error| error.code == Code::Unavailable));
    let replay = scene.save(doomed[0]..doomed[0] + 1).await;
    ensure!(replay.is_err(), "a sealed identity cannot be judged");

    let (table, lost) = scene.cluster.controller().lost("t").await?;
    let [lost] = &lost[..] else { anyhow::bail!("{lost:?}") };
    let batches = lost.loss.amount(table.watermark).batches;
    ensure!(batches == doomed.len() as u64 && !lost.unlisted.is_empty(), "{lost:?}");
    scene.cluster.controller().give_up("t", batches).await?;
    ensure!(
        scene.expect((0..200).filter(|seq| !doomed.contains(seq))).await?[0]["rows"] == batches
    );
    scene.becomes_healthy().await?;

    ensure!(scene.save(0..200).await? == doomed.len());
    scene.expect(0..200).await?;
    ensure!(scene.cluster.controller().lost("t").await?.1.is_empty());
    Ok(())
}

async fn lost_manifest() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..120).await?;
    scene.becomes_healthy().await?;
    let listed = scene.cluster.partitions_of("t").await?;
    for replica in scene.replicas.clone() {
        let disk = &scene.cluster.machines[replica.0 as usize];
        let manifest = disk.image().files.into_keys().find(|it| it.starts_with("manifests/"));
        disk.remove(&manifest.context("nothing was sealed")?)?;
    }
    for replica in scene.replicas.clone() {
        scene.cluster.restart(replica).await;
    }
    catch_up().await;
    ensure!(scene.expect(0..120).await?.is_empty());
    ensure!(scene.cluster.controller().lost("t").await?.1.is_empty(), "every row is there");
    scene.becomes_healthy().await?;
    ensure!(scene.cluster.partitions_of("t").await? == listed);
    ensure!(scene.save(0..120).await? == 0);
    Ok(())
}

async fn waiting_query() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..120).await?;
    for replica in scene.replicas.clone() {
        scene.cluster.restart_from(replica, DiskImage::default()).await;
    }
    catch_up().await;
    let give_up = async {
        sleep(Duration::from_secs(2)).await;
        let (table, lost) = scene.cluster.controller().lost("t").await?;
        let batches = lost[0].loss.amount(table.watermark).batches;
        scene.cluster.controller().give_up("t", batches).await?;
        anyhow::Ok(batches)
    };
    let (reply, batches) = tokio::join!(scene.cluster.ask(SUMS, None), give_up);
    let given_up = reply?.given_up;
    ensure!(given_up.len() == 1 && given_up[0]["batches"] == batches?, "{given_up:?}");
    Ok(())
}

async fn retracted() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..120).await?;
    let mut doomed = scene.cluster.partitions_of("t").await?;
    doomed.retain(|_, partition| *partition == scene.partition);
    let doomed = Vec::from_iter(doomed.into_keys().map(|(_, seq)| seq));
    let retracted = &doomed[..doomed.len() / 2];
    let ledger = &scene.cluster.ledger;
    let removals = ledger.removals(ledger.catalog().table("t")?.id);
    for &seq in retracted {
        removals.retract(&BatchId { producer: "p".into(), seq }).await?;
    }
    for replica in scene.replicas.clone() {
        scene.cluster.restart_from(replica, DiskImage::default()).await;
    }
    catch_up().await;
    let counted = doomed.len() - retracted.len();
    scene.cluster.controller().give_up("t", counted as u64).await?;
    scene.becomes_healthy().await?;

    let mut new = 0;
    for seq in 0..120 {
        match scene.cluster.save("t", "p", seq, &format!("n\n{seq}")).await {
            Ok(receipt) => new += usize::from(!receipt.duplicate),
            // Its digest was lost with its manifest, so nothing shows that these are the same rows.
            Err(error) => ensure!(error.code == Code::Conflict && retracted.contains(&seq)),
        }
    }
    ensure!(new == counted);
    let given_up = scene.expect((0..120).filter(|seq| !retracted.contains(seq))).await?;
    ensure!(given_up[0]["batches"] == counted && given_up[0]["rows"] == counted, "{given_up:?}");
    scene.save(120..160).await?;
    let listed = scene.cluster.partitions_of("t").await?;
    let held = listed.values().filter(|&&partition| partition == scene.partition).count();
    scene.replicas.iter().for_each(|&replica| scene.cluster.wires.isolate(replica));
    let partial =
        QueryRequest { on_unreachable: OnUnreachable::Partial, ..QueryRequest::new(SUMS) };
    let missing = scene.cluster.gateway(0).ask(partial).await?.missing;
    ensure!(missing.len() == 1 && missing[0].batches == held as u64);
    Ok(())
}

async fn failing_disks() -> Result<()> {
    let scene = Scene::start().await?;
    scene.save(0..24).await?;
    let ledger = &scene.cluster.ledger;
    let before = ledger.newest().await?;
    let removals = ledger.removals(ledger.catalog().table("t")?.id);
    for seq in 0..24 {
        removals.retract(&BatchId { producer: "p".into(), seq }).await?;
    }
    let disks = || scene.replicas.iter().map(|node| &scene.cluster.machines[node.0 as usize]);
    disks().for_each(|disk| disk.fail_reads(Some("shards")));
    let look_back =
        async || scene.cluster.ask("SELECT sum(n) FROM t WHERE n % 2 < 2", Some(before)).await;
    ensure!(look_back().await.is_err());
    sleep(Duration::from_secs(20)).await;
    disks().for_each(|disk| disk.fail_reads(None));
    sleep(Duration::from_secs(70)).await;
    ensure!(json!(look_back().await?.rows) == json!([[(0..24).sum::<u64>()]]));
    Ok(())
}

/// Sent again, they come after its count, so it would leave rows that it claims to have removed.
async fn open_delete() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..12).await?;
    let writes = scene.deleting(12).await?;
    scene.wipe_partition().await;
    scene.give_up_all().await?;
    ensure!(scene.save(0..12).await? > 0);
    let outcome = scene.commit(writes).await;
    ensure!(outcome == Err(Code::SerializationFailure), "{outcome:?}");

    ensure!(scene.commit(scene.deleting(12).await?).await.is_ok());
    ensure!(scene.cluster.ask(SUMS, None).await?.rows[0][0] == 0);
    Ok(())
}

async fn open_read() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..12).await?;
    let reading = async |cluster: &Cluster| {
        let (mut writes, read) = (Writes::default(), cluster.ask(SUMS, None).await?.snapshot);
        writes.require_unchanged(cluster.ledger.catalog().table("t")?, read)?;
        anyhow::Ok(writes)
    };
    let writes = reading(&scene.cluster).await?;
    scene.wipe_partition().await;
    scene.give_up_all().await?;
    let outcome = scene.commit(writes).await;
    ensure!(outcome == Err(Code::SerializationFailure), "{outcome:?}");
    ensure!(scene.commit(reading(&scene.cluster).await?).await.is_ok());
    Ok(())
}

/// A batch that is removed after it was listed as lost must not be taken off its partition twice.
async fn overtaken(truncates: bool) -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..12).await?;
    scene.wipe_partition().await;
    let (table, lost) = scene.cluster.controller().lost("t").await?;
    let ledger = &scene.cluster.ledger;
    match truncates {
        true => drop(scene.cluster.ask("TRUNCATE t", None).await?),
        false => drop(ledger.removals(table.id).retract(&lost[0].entries[0].batch).await?),
    }
    let loss = Loss::Batches(lost[0].loss.clone().into());
    if ledger.give_up(&table, vec![loss]).await.is_err() && !truncates {
        scene.give_up_all().await?;
    }
    scene.becomes_healthy().await?;

    scene.save(12..24).await?;
    let listed = scene.cluster.partitions_of("t").await?;
    let held = listed.values().filter(|&&partition| partition == scene.partition).count();
    scene.replicas.iter().for_each(|&replica| scene.cluster.wires.isolate(replica));
    let partial =
        QueryRequest { on_unreachable: OnUnreachable::Partial, ..QueryRequest::new(SUMS) };
    let missing = scene.cluster.put(partial).await?.missing;
    ensure!(missing.len() == 1 && missing[0]["batches"] == held, "{held} are not {missing:?}");
    Ok(())
}

/// Most of the snapshots had only some of the lost batches, which lie both in whole epochs and after those.
async fn other_times() -> Result<()> {
    let mut scene = Scene::start().await?;
    let create = "CREATE TABLE u (day DATE) WITH (time_column = 'day', placement = 'scattered')";
    scene.cluster.ask(create, None).await?;
    let save = async |cluster: &Cluster, seq, day| {
        cluster.save("u", "p", seq, &format!("day\n{day}")).await
    };
    for seq in 0..40 {
        save(&scene.cluster, seq, "2026-03-01").await?;
    }
    sleep(Duration::from_secs(10)).await;
    let disks = Vec::from_iter(
        scene.replicas.iter().map(|it| scene.cluster.machines[it.0 as usize].image()),
    );
    let mut snapshots = Vec::new();
    for seq in 40..140 {
        snapshots.push(save(&scene.cluster, seq, "2026-01-01").await?.snapshot);
        if seq % 3 == 0 {
            scene.cluster.intake(0).retract("u", &BatchId { producer: "p".into(), seq }).await?;
        }
    }
    sleep(Duration::from_secs(10)).await;
    scene.replicas.iter().for_each(|&it| scene.cluster.kill(it));
    for (&replica, mut disk) in scene.replicas.iter().zip(disks) {
        let newer = scene.cluster.machines[replica.0 as usize].image().files;
        disk.files.extend(newer.into_iter().filter(|(path, _)| path.starts_with("manifests/")));
        scene.cluster.restart_from(replica, disk).await;
    }
    sleep(Duration::from_secs(10)).await;
    scene.give_up_in("u").await?;

    let of_march = scene.cluster.partitions_of("u").await?;
    let of_march = of_march.values().filter(|&&it| it == scene.partition).count();
    let march = "SELECT count(*) FROM u WHERE day >= '2026-03-01'";
    for &then in &snapshots {
        ensure!(scene.cluster.ask(march, Some(then)).await?.rows == [[40]]);
    }
    let all = scene.cluster.ask("SELECT count(*) FROM u", Some(snapshots[50])).await;
    ensure!(all.is_err_and(|error| error.code == Code::Expired));

    scene.replicas.iter().for_each(|&it| scene.cluster.kill(it));
    let (as_of, on_unreachable) = (Some(snapshots[50]), OnUnreachable::Partial);
    let reply = scene
        .cluster
        .put(QueryRequest { as_of, on_unreachable, ..QueryRequest::new(march) })
        .await?;
    ensure!(
        reply.rows == [[40 - of_march]] && reply.missing[0]["batches"] == of_march,
        "{reply:?}"
    );
    Ok(())
}

async fn outlined() -> Result<()> {
    const OUTLINING: Setup = Setup {
        tune: |it| {
            (SEALING.tune)(it);
            it.ledger.detailed_batches = 0;
        },
        ..SEALING
    };
    let mut scene = Scene::on(&OUTLINING).await?;
    let create = "CREATE TABLE u (day DATE) WITH (time_column = 'day', placement = 'scattered')";
    scene.cluster.ask(create, None).await?;
    let mut snapshots = Vec::new();
    for seq in 0..100 {
        snapshots.push(scene.cluster.save("u", "p", seq, "day\n2026-01-01").await?.snapshot);
    }
    sleep(Duration::from_secs(20)).await;
    scene.wipe_partition().await;
    scene.give_up_in("u").await?;
    for then in snapshots {
        let march = "SELECT count(*) FROM u WHERE day >= '2026-03-01'";
        ensure!(scene.cluster.ask(march, Some(then)).await?.rows == [[0]]);
    }
    Ok(())
}

/// The only node gets back the shards of an older disk, and what it then lacks of `t` is given up.
async fn lose_all_but(cluster: &mut Cluster, mut kept: DiskImage) -> Result<()> {
    let mut disk = cluster.machines[0].image();
    disk.files.retain(|path, _| !path.starts_with("shards/"));
    disk.files.extend(kept.files.extract_if(.., |path, _| path.starts_with("shards/")));
    cluster.restart_from(NodeId(0), disk).await;
    sleep(Duration::from_secs(20)).await;
    let (table, lost) = cluster.controller().lost("t").await?;
    cluster.controller().give_up("t", lost[0].loss.counted_amount(table.watermark).batches).await?;
    catch_up().await;
    Ok(())
}

async fn altered() -> Result<()> {
    let changes: [(&[&str], bool); 7] = [
        (&["ADD tariff INT DEFAULT 1"], true),
        (&["ADD tariff INT", "ALTER n SET DEFAULT 2"], true),
        (&["ALTER n TYPE BIGINT USING n * 1000"], true),
        (&["ADD tariff INT DEFAULT 1", "ALTER tariff SET DEFAULT 2"], true),
        (&["ADD tariff INT DEFAULT 1", "ALTER tariff DROP DEFAULT"], true),
        (&["ALTER price SET DEFAULT 40"], false),
        (&["RENAME n TO estimate", "ADD n INT"], false),
    ];
    for (changes, is_taken) in changes {
        let mut cluster = Cluster::start(&ALONE).await;
        let create = "CREATE TABLE t (meter INT PRIMARY KEY, n INT, price INT DEFAULT 30)";
        cluster.ask(create, None).await?;
        cluster.save("t", "p", 1, "meter,n\n1,7").await?;
        for change in changes {
            cluster.ask(&format!("ALTER TABLE t {change}"), None).await?;
        }
        let before = cluster.ask("SELECT * FROM t", None).await?.rows;
        lose_all_but(&mut cluster, DiskImage::default()).await?;
        let refusal = cluster.save("t", "p", 1, "meter,n\n1,7").await.err().map(|it| it.code);
        let rows = cluster.ask("SELECT * FROM t", None).await?.rows;
        let due = if is_taken { (None, before) } else { (Some(Code::Conflict), Vec::new()) };
        ensure!((refusal, &rows) == (due.0, &due.1), "after {changes:?}: {refusal:?}, {rows:?}");
    }
    Ok(())
}

async fn altered_without_records() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.save(0..120).await?;
    sleep(Duration::from_secs(30)).await;
    for change in ["RENAME n TO estimate", "ADD n INT"] {
        scene.cluster.ask(&format!("ALTER TABLE t {change}"), None).await?;
    }
    scene.save(120..240).await?;
    sleep(Duration::from_secs(30)).await;
    scene.wipe_partition().await;
    scene.give_up_all().await?;
    for seq in 0..120 {
        let saved = scene.cluster.save("t", "p", seq, &format!("n\n{seq}")).await;
        ensure!(saved.map_or_else(|it| it.code == Code::Conflict, |it| it.duplicate), "{seq}");
    }
    Ok(())
}

async fn marked() -> Result<()> {
    let mut cluster = Cluster::start(&ALONE).await;
    cluster.ask("CREATE TABLE t (n INT)", None).await?;
    cluster.save("t", "load~kept~0", 0, "n\n1\n2").await?;
    let disk = cluster.machines[0].image();
    for producer in ["load~kept~cuts", "load~lost~cuts"] {
        cluster.save("t", producer, 2, "n\n").await?;
    }
    cluster.ask("DELETE FROM t WHERE n = 1", None).await?;
    lose_all_but(&mut cluster, disk).await?;
    ensure!(cluster.save("t", "load~kept~cuts", 2, "n\n").await.is_err());
    ensure!(cluster.save("t", "load~lost~cuts", 2, "n\n").await.is_err());
    Ok(())
}

async fn beheaded() -> Result<()> {
    let mut cluster = Cluster::start(&ALONE).await;
    let create = "CREATE TABLE t (m INT, ts TIMESTAMP, PRIMARY KEY (m, ts)) \
                  WITH (time_column = 'ts', retention = '35 days')";
    cluster.ask(create, None).await?;
    // The expired row makes the others a part.
    cluster.save("t", "p", 0, "m,ts\n1,2020-01-01\n1,2026-12-30\n1,2026-12-31").await?;
    cluster.ask("DELETE FROM t WHERE ts >= '2026-12-31'", None).await?;
    lose_all_but(&mut cluster, DiskImage::default()).await?;
    let head = cluster.save("t", "p", 0, "m,ts\n1,2026-12-30").await;
    ensure!(head.as_ref().is_err_and(|it| it.code == Code::Conflict), "{head:?}");
    Ok(())
}
