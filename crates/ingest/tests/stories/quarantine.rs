//! An accepted loss undoes the move of a partition, whose last copies a worker that is no replica
//! quarantines.

use std::time::Duration;

use arrow::array::Int64Array;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_host::{DiskImage, Host, MemoryMachine};
use tallyfold_ingest::Format;
use tallyfold_ledger::{ErasureStep, Outdated, Step};
use tallyfold_model::{
    Attempt, ClusterKey, Digest, KeySet, NodeId, Predicate, Result, Snapshot, Span, TableSpec,
    WriterId, ZoneMap,
};
use tallyfold_store::{Erasure, Store};
use tokio::time::timeout;

use crate::cluster::*;

const BATCHES: u64 = 30;
const REPLICAS: [u32; 3] = [3, 4, 5];
const OUTSIDER: u32 = 6;

/// A cluster that has sealed most of its batches, and copies of its voters' disks.
async fn past() -> (Cluster, [DiskImage; 3]) {
    let cluster = Cluster::with_epochs_of(8, 3).await;
    cluster.save(0..BATCHES).await;
    seconds(10).await;
    assert!(cluster.ledger(0).sealed(cluster.store(3).shards()[0]) > Snapshot::EMPTY);
    let voters = back_up(&cluster);
    (cluster, voters)
}

fn back_up(cluster: &Cluster) -> [DiskImage; 3] {
    [0, 1, 2].map(|voter| cluster.machine(voter).image())
}

/// The ledger forgets some batches, and all else since the copies were made. The replicas start empty.
/// Gives the disk that one of them had.
async fn go_back(cluster: &mut Cluster, voters: [DiskImage; 3]) -> DiskImage {
    cluster.save(100..110).await;
    seconds(5).await;
    let disk = cluster.machine(3).image();
    let machines = [0, 1, 2].map(|voter| cluster.kill(voter));
    for ((voter, machine), image) in (0..).zip(machines).zip(voters) {
        cluster.start(voter, machine.restart_from(image)).await;
    }
    seconds(10).await;
    cluster.ledger(0).accept_loss().await.unwrap();
    for worker in REPLICAS {
        cluster.kill(worker);
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 10)).await;
    }
    disk
}

/// Starts a worker that has quarantine the rows of a disk, and has kept its manifests. No replica
/// reaches it.
async fn start_outsider(cluster: &mut Cluster, mut disk: DiskImage) {
    REPLICAS.into_iter().for_each(|it| cluster.wires.cut(NodeId(it), NodeId(OUTSIDER)));
    let former = Host::new(MemoryMachine::new(60).restart_from(disk.clone()));
    cluster.former_stores.push(Store::open(former, cluster.store_config.clone()).await.unwrap());
    disk.files.retain(|path, _| path.starts_with("manifests/"));
    cluster.start(OUTSIDER, MemoryMachine::new(6).restart_from(disk)).await;
    seconds(10).await;
}

async fn lost_batches(cluster: &Cluster) -> Result<u64> {
    let (table, lost) = cluster.controller(0).lost("t").await?;
    Ok(lost.iter().map(|lost| lost.loss.amount(table.watermark).batches).sum())
}

/// Checks that the cluster heals once the replicas reach the outsider, and has just these batches.
async fn assert_come_back(cluster: &Cluster, seqs: std::ops::Range<u64>) {
    cluster.wires.heal();
    seconds(20).await;
    cluster.heal().await;
    for seq in seqs {
        let rows = cluster.fetch(0, seq).await.unwrap();
        assert_eq!(rows.column(0).as_ref(), &Int64Array::from(vec![seq as i64]));
    }
    assert!(cluster.fetch(0, 100).await.is_err());
}

/// Has the workers erase the removals so far.
pub async fn erase(cluster: &Cluster, through: Snapshot) {
    let removals = cluster.ledger(0).removals(cluster.ledger(0).catalog().table("t").unwrap().id);
    removals.erase(ErasureStep::Schedule(0)).await.unwrap();
    removals.erase(ErasureStep::Begin(through)).await.unwrap();
    seconds(10).await;
}

async fn retract(cluster: &Cluster, seq: u64) -> Snapshot {
    let removals = cluster.ledger(0).removals(cluster.store(3).shards()[0].table);
    removals.retract(&batch(seq)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn sealed_batches_that_an_outsider_has_quarantined_are_not_lost_and_come_back() {
    let (mut cluster, voters) = past().await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(lost_batches(&cluster).await.unwrap(), 0);
    assert_come_back(&cluster, 0..BATCHES).await;
}

#[tokio::test(start_paused = true)]
async fn manifests_are_made_again_from_what_was_quarantined() {
    let (mut cluster, voters) = past().await;
    let mut disk = go_back(&mut cluster, voters).await;
    disk.files.retain(|path, _| !path.starts_with("manifests/"));
    start_outsider(&mut cluster, disk).await;
    assert_eq!(lost_batches(&cluster).await.unwrap_or(0), 0);
    assert_come_back(&cluster, 0..BATCHES).await;
}

#[tokio::test(start_paused = true)]
async fn a_quarantined_part_of_an_epoch_without_a_manifest_comes_back_once_the_rest_is_given_up() {
    let mut cluster = Cluster::with_epochs_of(8, 3).await;
    cluster.save(0..3).await;
    seconds(3).await;
    let disk = cluster.machine(3).image();
    cluster.save(3..BATCHES).await;
    seconds(10).await;
    let voters = back_up(&cluster);
    go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    cluster.controller(0).give_up("t", BATCHES - 3).await.unwrap();
    assert_come_back(&cluster, 0..3).await;
}

#[tokio::test(start_paused = true)]
async fn only_what_nobody_has_quarantined_is_given_up_and_only_once_every_worker_answers() {
    let (mut cluster, _) = past().await;
    let disk = cluster.machine(3).image();
    cluster.save(BATCHES..BATCHES + 1).await;
    seconds(1).await;
    let voters = back_up(&cluster);
    go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;

    cluster.wires.isolate(NodeId(OUTSIDER));
    let refusal = lost_batches(&cluster).await.unwrap_err();
    assert!(refusal.message.contains("n6 may have"), "{refusal}");
    cluster.wires.heal();
    cluster.controller(0).give_up("t", 1).await.unwrap();
    assert_come_back(&cluster, 0..BATCHES).await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_batch_that_a_forgotten_erasure_has_emptied_holds_nothing_up() {
    let (mut cluster, _) = past().await;
    let retracted = retract(&cluster, 0).await;
    cluster.save(BATCHES..BATCHES + 1).await;
    seconds(1).await;
    let voters = back_up(&cluster);
    erase(&cluster, retracted).await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_come_back(&cluster, 1..BATCHES).await;
}

/// The mark of the forgotten erasure is the higher one, but it has not taken the rows of the later erasure.
#[tokio::test(start_paused = true)]
async fn a_forgotten_erasure_does_not_pass_for_a_later_one() {
    let (mut cluster, voters) = past().await;
    let whole = cluster.machine(3).image();
    cluster.save(200..260).await;
    erase(&cluster, retract(&cluster, 200).await).await;
    let disk = go_back(&mut cluster, voters).await;
    let machine = cluster.kill(3);
    cluster.start(3, machine.restart_from(whole)).await;
    cluster.heal().await;
    erase_and_forget(&cluster, retract(&cluster, 0).await).await;

    for worker in REPLICAS {
        cluster.kill(worker);
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 20)).await;
    }
    start_outsider(&mut cluster, disk).await;
    cluster.wires.heal();
    seconds(30).await;
    assert_eq!(cluster.count(3, |shard| shard.lacking), BATCHES);
}

/// Saves a batch with a negative row, which a later deletion would take.
async fn past_with_negative_row() -> Cluster {
    let (cluster, _) = past().await;
    cluster.save_csv(0, BATCHES, "v\n7\n-1").await.unwrap();
    seconds(1).await;
    cluster
}

pub async fn delete_negatives(cluster: &Cluster) -> Snapshot {
    let id = cluster.ledger(0).catalog().table("t").unwrap().id;
    let predicate = Some(Predicate::new(Vec::new(), ZoneMap::EVERYTHING));
    let delete = Step::Delete { id, name: "t".into(), predicate };
    cluster.ledger(0).transact(delete.into()).await.unwrap();
    cluster.ledger(0).removals(id).state().unwrap().deletions.last().unwrap().snapshot
}

/// How many rows the batch with the negative row has once the replicas reach the outsider, if it is served.
async fn rows_taken_back(cluster: &Cluster) -> Option<usize> {
    cluster.wires.heal();
    seconds(30).await;
    Some(cluster.fetch(0, BATCHES).await.ok()?.num_rows())
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_remembered_erasure_has_trimmed_comes_back() {
    let mut cluster = past_with_negative_row().await;
    erase(&cluster, delete_negatives(&cluster).await).await;
    let voters = back_up(&cluster);
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
}

#[tokio::test(start_paused = true)]
async fn a_replica_links_its_own_segments_back_unless_the_ledger_has_forgotten_some_of_them() {
    let segments = |disk: &DiskImage| {
        let files = disk.files.iter().filter(|(path, _)| path.ends_with(".segment"));
        Vec::from_iter(files.map(|(path, bytes)| (path.clone(), bytes.clone())))
    };
    for seed in 0..12 {
        let mut chance = SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::with_epochs_of(chance.random_range(4..40), 3).await;
        let (count, is_erased, forgets_erasure) =
            (chance.random_range(17..25), seed % 3 == 1, seed % 3 == 2);
        let negative = chance.random_range(0..count);
        for seq in 0..count {
            let more = if seq == negative { "\n-1" } else { "" };
            cluster.save_csv(0, seq, &format!("v\n{seq}{more}")).await.unwrap();
        }
        seconds(10).await;
        if is_erased {
            erase(&cluster, delete_negatives(&cluster).await).await;
        }
        let voters = back_up(&cluster);
        if forgets_erasure {
            erase(&cluster, delete_negatives(&cluster).await).await;
        }
        let mut disk = go_back(&mut cluster, voters).await;
        let former = MemoryMachine::new(60).restart_from(disk.clone());
        let before = segments(&disk);
        // It cuts no segments of its own and is sent none, so it has only those that it links.
        [4, 5].into_iter().for_each(|peer| cluster.wires.cut(NodeId(3), NodeId(peer)));
        cluster.store_config.segment_batches = 1000;
        let store = Store::open(Host::new(former.clone()), cluster.store_config.clone()).await;
        cluster.former_stores.push(store.unwrap());
        disk.files.retain(|path, _| path.starts_with("manifests/"));
        cluster.kill(3);
        cluster.start(3, MemoryMachine::new(3).restart_from(disk)).await;
        seconds(30).await;
        let linked = segments(&cluster.machine(3).image()).iter().any(|it| before.contains(it));
        assert_eq!(linked, !forgets_erasure, "{seed}");
        cluster.wires.heal();
        seconds(30).await;
        assert_eq!(segments(&former.image()), before);
        if forgets_erasure {
            cluster.controller(0).give_up("t", 1).await.unwrap();
        }
        cluster.heal().await;
        for seq in (0..count).chain(100..110) {
            let rows = cluster.fetch(0, seq).await.ok().map(|it| it.num_rows());
            let is_gone = seq >= count || seq == negative && forgets_erasure;
            let due = if seq == negative && !is_erased { 2 } else { 1 };
            assert_eq!(rows, (!is_gone).then_some(due), "{seed}: {seq}");
        }
    }
}

/// Has the ledger forget a deletion, and gives a disk on which its erasure had begun.
async fn forget_unfinished_erasure(cluster: &mut Cluster, remembered: Snapshot) -> DiskImage {
    let shard = cluster.store(3).shards()[0];
    let voters = back_up(cluster);
    let forgotten = delete_negatives(cluster).await;
    let removals = cluster.ledger(0).removals(shard.table);
    removals.erase(ErasureStep::Schedule(0)).await.unwrap();
    // An erasure cannot end beside a copy of which nobody knows whether it will be committed.
    let undecided = Attempt { writer: WriterId(u64::MAX), serial: 0 };
    cluster.store(3).put(shard, undecided, Digest([0; 16]), vec![0].into()).await.unwrap();
    erase(cluster, forgotten).await;
    assert_eq!(cluster.store(3).erasure(shard), Erasure { clean: remembered, erasing: forgotten });
    go_back(cluster, voters).await
}

/// Takes away the files that say in which timelines erasures were ordered, as a migrated store may lack them.
fn forget_notices(disk: &mut DiskImage) {
    disk.files.retain(|path, _| !path.contains("/erasing-"));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_format_3_was_erasing_at_the_upgrade_is_not_taken_back_unless_whole() {
    let mut cluster = past_with_negative_row().await;
    let mut disk = forget_unfinished_erasure(&mut cluster, Snapshot::EMPTY).await;
    forget_notices(&mut disk);
    start_outsider(&mut cluster, disk).await;
    erase(&cluster, retract(&cluster, BATCHES - 1).await).await;
    assert_eq!(rows_taken_back(&cluster).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_batch_comes_back_from_a_store_that_has_been_idle_since_the_upgrade() {
    let mut cluster = past_with_negative_row().await;
    erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
    let voters = back_up(&cluster);
    let mut upgraded = cluster.machine(3).image();
    forget_notices(&mut upgraded);
    let machine = cluster.kill(3);
    cluster.start(3, machine.restart_from(upgraded)).await;
    seconds(5).await;
    let disk = cluster.machine(3).image();
    go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
}

/// The store's mark is still that of an erasure which the ledger remembers.
#[tokio::test(start_paused = true)]
async fn a_batch_that_an_unfinished_and_forgotten_erasure_has_trimmed_is_not_taken_back() {
    let mut cluster = past_with_negative_row().await;
    let remembered = retract(&cluster, 0).await;
    erase(&cluster, remembered).await;
    let disk = forget_unfinished_erasure(&mut cluster, remembered).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(rows_taken_back(&cluster).await, None);

    // Just that batch is lost, although the outsider keeps what is left of it.
    cluster.controller(0).give_up("t", 1).await.unwrap();
    assert_come_back(&cluster, 1..BATCHES).await;
}

/// The deletion was the first entry to be forgotten, so its snapshot is no later than that of the loss.
#[tokio::test(start_paused = true)]
async fn a_later_erasure_does_not_vouch_for_a_forgotten_one() {
    let mut cluster = past_with_negative_row().await;
    let voters = back_up(&cluster);
    let forgotten = delete_negatives(&cluster).await;
    erase(&cluster, forgotten).await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    erase(&cluster, retract(&cluster, BATCHES - 1).await).await;
    assert_eq!(rows_taken_back(&cluster).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_erasure_of_a_remembered_deletion_counts_once_it_is_ordered_again() {
    let mut cluster = past_with_negative_row().await;
    let deleted = delete_negatives(&cluster).await;
    seconds(1).await;
    let voters = back_up(&cluster);
    erase(&cluster, deleted).await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    erase(&cluster, deleted).await;
    erase(&cluster, retract(&cluster, BATCHES - 1).await).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
}

/// Gives the replicas a disk each, and waits until they have all that the ledger lists.
async fn restore_replicas(cluster: &mut Cluster, disks: [DiskImage; 3]) {
    for (worker, disk) in REPLICAS.into_iter().zip(disks) {
        let machine = cluster.kill(worker);
        cluster.start(worker, machine.restart_from(disk)).await;
    }
    cluster.heal().await;
}

/// A cluster that has gone on after an accepted loss, and a disk on which a forgotten erasure took the negative row.
async fn past_with_accepted_loss() -> (Cluster, DiskImage) {
    let mut cluster = past_with_negative_row().await;
    let (voters, whole) = (back_up(&cluster), REPLICAS.map(|it| cluster.machine(it).image()));
    erase(&cluster, delete_negatives(&cluster).await).await;
    let disk = go_back(&mut cluster, voters).await;
    restore_replicas(&mut cluster, whole).await;
    (cluster, disk)
}

#[tokio::test(start_paused = true)]
async fn a_removal_between_two_losses_does_not_vouch_for_what_the_first_has_quarantined() {
    let (mut cluster, disk) = past_with_accepted_loss().await;
    let retracted = retract(&cluster, 0).await;
    seconds(1).await;
    let voters = back_up(&cluster);
    go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    erase(&cluster, retracted).await;
    assert_eq!(rows_taken_back(&cluster).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_trimmed_between_two_losses_comes_back() {
    let (mut cluster, _) = past_with_accepted_loss().await;
    erase(&cluster, delete_negatives(&cluster).await).await;
    let voters = back_up(&cluster);
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
}

#[tokio::test(start_paused = true)]
async fn a_removal_by_a_ledger_that_has_yet_to_stop_does_not_vouch_for_a_forgotten_one() {
    let mut cluster = past_with_negative_row().await;
    let (voters, whole) = (back_up(&cluster), REPLICAS.map(|it| cluster.machine(it).image()));
    erase(&cluster, delete_negatives(&cluster).await).await;
    let disk = cluster.machine(3).image();

    // Every node goes back, so the ledger serves on. Only the outsider's disk has the erasure.
    let machines = [0, 1, 2, 3, 4, 5].map(|node| cluster.kill(node));
    for ((node, machine), image) in (0..).zip(machines).zip(voters.into_iter().chain(whole)) {
        cluster.start(node, machine.restart_from(image)).await;
    }
    cluster.heal().await;
    let retracted = retract(&cluster, 0).await;
    seconds(1).await;
    let voters = back_up(&cluster);
    go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    erase(&cluster, retracted).await;
    assert_eq!(rows_taken_back(&cluster).await, None);
}

/// The voters start again, so that what follows is in another timeline.
async fn begin_timeline_id(cluster: &mut Cluster) {
    let machines = [0, 1, 2].map(|voter| cluster.kill(voter));
    for (voter, machine) in (0..).zip(machines) {
        cluster.start(voter, machine).await;
    }
    seconds(10).await;
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_batch_comes_back_though_its_erasure_was_in_a_timeline_id_that_is_forgotten() {
    let mut cluster = past_with_negative_row().await;
    let deleted = delete_negatives(&cluster).await;
    seconds(1).await;
    let voters = back_up(&cluster);
    begin_timeline_id(&mut cluster).await;
    erase(&cluster, deleted).await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    erase(&cluster, deleted).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
}

/// The store has trimmed nothing, but its mark is later than a deletion of which it never heard.
#[tokio::test(start_paused = true)]
async fn a_forgotten_mark_does_not_bring_back_what_a_ledger_erased_before_it_stopped() {
    let mut cluster = past_with_negative_row().await;
    let (voters, whole) = (back_up(&cluster), REPLICAS.map(|it| cluster.machine(it).image()));
    cluster.save(200..260).await;
    erase(&cluster, retract(&cluster, 200).await).await;
    let disk = cluster.machine(3).image();

    let machines = [0, 1, 2, 3, 4, 5].map(|node| cluster.kill(node));
    for ((node, machine), image) in (0..).zip(machines).zip(voters.into_iter().chain(whole)) {
        cluster.start(node, machine.restart_from(image)).await;
    }
    cluster.heal().await;
    erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
    let voters = back_up(&cluster);
    go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(rows_taken_back(&cluster).await, None);
}

/// Has the workers erase the removals so far, and the ledger forget them.
async fn erase_and_forget(cluster: &Cluster, through: Snapshot) {
    let shard = cluster.store(3).shards()[0];
    erase(cluster, through).await;
    for store in REPLICAS.map(|worker| cluster.store(worker)) {
        store.local_reader(shard).unwrap().note_summaries_erased();
    }
    seconds(10).await;
    assert_eq!(cluster.ledger(0).removals(shard.table).state().unwrap().erased, through);
}

/// The only erasure in which the store has taken part is of a timeline that the ledger forgets
/// altogether.
#[tokio::test(start_paused = true)]
async fn old_batches_come_back_from_a_store_that_got_them_in_a_forgotten_timeline_id() {
    let (mut cluster, _) = past().await;
    erase_and_forget(&cluster, retract(&cluster, 0).await).await;
    let voters = back_up(&cluster);
    begin_timeline_id(&mut cluster).await;
    cluster.save(200..201).await;
    erase_and_forget(&cluster, retract(&cluster, 200).await).await;
    cluster.kill(3);
    cluster.start(3, MemoryMachine::new(33)).await;
    seconds(20).await;
    cluster.heal().await;

    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_come_back(&cluster, 1..BATCHES).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_has_quarantined_the_last_copies_retires_only_once_they_are_back() {
    let (mut cluster, voters) = past().await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    let (ledger, outsider) = (cluster.ledger(0), NodeId(OUTSIDER));
    ledger.retire_if_spare(outsider).await.unwrap();
    seconds(20).await;
    assert!(!ledger.has_retired(outsider), "its machine may go, with the last copies");

    assert_come_back(&cluster, 0..BATCHES).await;
    seconds(20).await;
    assert!(ledger.has_retired(outsider));
}

#[tokio::test(start_paused = true)]
async fn rows_testify_beside_a_table_that_has_been_idle() {
    let (mut cluster, _) = past().await;
    let idle = TableSpec { name: "idle".into(), ..table_of("v") };
    cluster.ledger(0).transact(Step::CreateTable(idle).into()).await.unwrap();
    cluster.intake(0).save("idle", batch(0), Format::Csv, "v\n0".into()).await.unwrap();
    seconds(5).await;
    let old = [0, 1, 2, 3, 4, 5].map(|node| cluster.machine(node).image());
    cluster.save(100..130).await;
    seconds(5).await;

    let machines = [0, 1, 2, 3, 4, 5].map(|node| cluster.kill(node));
    for ((node, machine), mut disk) in (0..).zip(machines).zip(old) {
        disk.files.retain(|path, _| !path.starts_with("shards/"));
        disk.files
            .extend(machine.image().files.into_iter().filter(|it| it.0.starts_with("shards/")));
        cluster.start(node, machine.restart_from(disk)).await;
    }
    seconds(15).await;
    assert!(cluster.ledger(0).why_stopped().is_some_and(|why| why.message.contains("forgotten")));
}

/// Starts a worker from a disk, less its high-water mark and its lineage.
async fn start_without_high_water_mark(cluster: &mut Cluster, worker: u32, mut disk: DiskImage) {
    disk.files.retain(|path, _| !path.starts_with("witness/") && path != "shards/lineage");
    cluster.start(worker, MemoryMachine::new(u64::from(worker) + 30).restart_from(disk)).await;
}

/// Every node but n3 goes back, so nothing stops, and as many other batches take the place of twenty
/// that only n3 knows of. Gives its disk.
async fn forget_unnoticed(epoch_batches: u64) -> (Cluster, DiskImage) {
    let mut cluster = Cluster::with_epochs_of(epoch_batches, 3).await;
    cluster.save(0..BATCHES).await;
    seconds(10).await;
    let others = [0, 1, 2, 4, 5];
    let old = others.map(|node| cluster.machine(node).image());
    // These take up snapshots, so that the new batches will all come before the end of the forgotten ones.
    for name in 0..20 {
        let spec = TableSpec { name: format!("other{name}"), ..table_of("v") };
        cluster.ledger(0).transact(Step::CreateTable(spec).into()).await.unwrap();
    }
    cluster.save(100..120).await;
    seconds(5).await;
    let followed = cluster.store(3).cursor(cluster.store(3).shards()[0]);
    let disk = cluster.machine(3).image();
    cluster.kill(3);

    let machines = others.map(|node| cluster.kill(node));
    for ((node, machine), image) in others.into_iter().zip(machines).zip(old) {
        cluster.start(node, machine.restart_from(image)).await;
    }
    seconds(10).await;
    cluster.save(200..220).await;
    assert!(cluster.ledger(0).newest().await.unwrap() < followed);
    for name in 0..60 {
        let spec = TableSpec { name: format!("later{name}"), ..table_of("v") };
        cluster.ledger(0).transact(Step::CreateTable(spec).into()).await.unwrap();
    }
    assert!(cluster.ledger(0).newest().await.unwrap() > followed);
    cluster.save(220..224).await;
    seconds(LONG_ENOUGH).await;
    let sealed = cluster.ledger(0).sealed(cluster.store(4).shards()[0]);
    assert_eq!(sealed > followed, epoch_batches < BATCHES);
    (cluster, disk)
}

/// Checks that n3 does not offer its rows of `t` as the whole of the newest snapshot.
async fn assert_does_not_answer(cluster: &Cluster) {
    seconds(15).await;
    let (store, newest) = (cluster.store(3), cluster.ledger(0).newest().await.unwrap());
    let shard = store.shards()[0];
    let reader = timeout(Duration::from_secs(5), store.reader(shard, newest, BATCHES + 24)).await;
    let listed = store.entries(shard, Span::through(newest)).await.unwrap();
    assert!(listed.iter().any(|entry| entry.batch == batch(119)), "its rows are gone");
    assert!(!matches!(reader, Ok(Ok(_))), "its forgotten batches pass for the new ones");
}

#[tokio::test(start_paused = true)]
async fn the_only_high_water_mark_quarantines_its_rows_though_it_returns_without_its_file() {
    // With short epochs, the ledger has sealed the batches that it must compare.
    for epoch_batches in [1000, 2] {
        let (mut cluster, disk) = forget_unnoticed(epoch_batches).await;
        start_without_high_water_mark(&mut cluster, 3, disk).await;
        assert_does_not_answer(&cluster).await;
        assert_eq!(cluster.outdated(3), Some(Outdated::Rows));

        let former = Host::new(cluster.kill(3));
        cluster
            .former_stores
            .push(Store::open(former, cluster.store_config.clone()).await.unwrap());
        cluster.start(3, MemoryMachine::new(40)).await;
        assert_come_back(&cluster, 200..224).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sound_workers_come_back_without_their_high_water_marks() {
    for has_manifests in [true, false] {
        let mut cluster = past_with_negative_row().await;
        retract(&cluster, BATCHES - 1).await;
        erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
        cluster.save(BATCHES + 1..BATCHES + 2).await;
        seconds(10).await;
        let disks = REPLICAS.map(|worker| cluster.kill(worker).image());
        for (worker, mut disk) in REPLICAS.into_iter().zip(disks) {
            disk.files.retain(|path, _| has_manifests || !path.starts_with("manifests/"));
            start_without_high_water_mark(&mut cluster, worker, disk).await;
        }
        assert_come_back(&cluster, 0..BATCHES - 1).await;
        assert_eq!(REPLICAS.map(|worker| cluster.outdated(worker)), [None; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sound_worker_whose_newest_batches_are_sealed_is_fed_with_or_without_their_manifests() {
    for are_holders_away in [false, true] {
        let (mut cluster, _) = past().await;
        let disk = cluster.machine(3).image();
        cluster.save(BATCHES..2 * BATCHES).await;
        seconds(10).await;
        cluster.kill(3);
        if are_holders_away {
            [4, 5].into_iter().for_each(|holder| cluster.wires.isolate(NodeId(holder)));
        }
        start_without_high_water_mark(&mut cluster, 3, disk).await;
        let other = TableSpec { name: "other".into(), ..table_of("v") };
        cluster.ledger(0).transact(Step::CreateTable(other).into()).await.unwrap();
        seconds(15).await;
        assert_eq!(cluster.store(3).shards().len(), 2, "it has not heard of the new table");
        assert_come_back(&cluster, 0..2 * BATCHES).await;
        assert_eq!(cluster.outdated(3), None);
    }
}

/// A crash may bring back any of the files of a shard that was being deleted.
#[tokio::test(start_paused = true)]
async fn a_sound_worker_is_fed_with_what_is_left_of_a_shard_that_was_released_or_dropped() {
    for is_dropped in [false, true] {
        let mut cluster = past_with_negative_row().await;
        retract(&cluster, BATCHES - 1).await;
        erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
        let shard = cluster.store(3).shards()[0];
        let disk = cluster.kill(3).image();
        cluster.save(BATCHES + 1..2 * BATCHES).await;
        let ledger = cluster.ledger(0).clone();
        if is_dropped {
            replace_table(&ledger, table_of("v")).await;
        } else {
            cluster.start(OUTSIDER, MemoryMachine::new(6)).await;
            seconds(5).await;
            let (partition, from, to) = (shard.partition, NodeId(3), NodeId(OUTSIDER));
            let epoch = ledger.layout().partitions[&partition].epoch;
            let epoch = ledger.replace_replica(partition, epoch, Some(from), Some(to)).await;
            ledger.release(partition, epoch.unwrap(), from).await.unwrap();
        }
        let folder = format!("shards/{}-{}-", shard.table, shard.partition);
        let files = Vec::from_iter(disk.files.keys().filter(|path| path.starts_with(&folder)));
        assert!(files.len() > 1);
        for gone in files.into_iter().map(Some).chain([None]) {
            let mut disk = disk.clone();
            disk.files.retain(|path, _| Some(path) != gone);
            start_without_high_water_mark(&mut cluster, 3, disk).await;
            seconds(5).await;
            assert_eq!(cluster.outdated(3), None, "without {gone:?}");
            assert!(!cluster.store(3).shards().contains(&shard), "without {gone:?}");
            cluster.kill(3);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_high_water_mark_is_found_out_though_no_manifest_is_within_reach() {
    let (mut cluster, disk) = forget_unnoticed(2).await;
    let holders = [4, 5].map(|holder| (holder, cluster.kill(holder)));
    start_without_high_water_mark(&mut cluster, 3, disk).await;
    seconds(15).await;
    for (holder, machine) in holders {
        cluster.start(holder, machine).await;
    }
    seconds(15).await;
    assert_eq!(cluster.outdated(3), Some(Outdated::Rows), "it is fed beside its forgotten batches");
}

/// The retirement waits for the give-up, and that for the worker.
#[tokio::test(start_paused = true)]
async fn a_worker_that_has_died_with_the_last_copies_retires_from_an_empty_disk() {
    let (mut cluster, voters) = past().await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    cluster.kill(OUTSIDER);
    cluster.former_stores.clear();
    cluster.wires.heal();
    let (ledger, outsider) = (cluster.ledger(0), NodeId(OUTSIDER));
    ledger.retire_if_spare(outsider).await.unwrap();
    seconds(20).await;
    let refusal = lost_batches(&cluster).await.unwrap_err();
    assert!(refusal.message.contains("start it on an empty one"), "{refusal}");

    cluster.start(OUTSIDER, MemoryMachine::new(66)).await;
    seconds(10).await;
    cluster.controller(0).give_up("t", BATCHES).await.unwrap();
    seconds(20).await;
    assert!(cluster.ledger(0).has_retired(outsider));
}

#[tokio::test(start_paused = true)]
async fn old_files_are_readmitted_only_with_a_loss_that_answers_name() {
    let mut cluster = past_with_negative_row().await;
    let mut disks = REPLICAS.map(|worker| cluster.machine(worker).image());
    retract(&cluster, 3).await;
    erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
    let segment = disks[0].files.keys().find(|path| path.ends_with(".segment")).unwrap();
    let order = format!("{}/readmit", segment.rsplit_once('/').unwrap().0);
    disks[0].files.insert(order, Vec::new());
    let machines = REPLICAS.map(|worker| cluster.kill(worker));
    for ((worker, machine), disk) in REPLICAS.into_iter().zip(machines).zip(disks) {
        cluster.start(worker, machine.restart_from(disk)).await;
    }
    assert_eq!(rows_taken_back(&cluster).await, Some(2));
    let table = cluster.ledger(0).catalog().table("t").unwrap().clone();
    assert_eq!(Vec::from_iter(table.real_losses().map(|it| it.is_of_unknown_size())), [true]);

    for (seq, store) in
        [3, 4].into_iter().flat_map(|seq| REPLICAS.map(|it| (seq, cluster.store(it))))
    {
        let (_, entry) = cluster.ledger(0).find(table.id, &batch(seq)).await.unwrap().unwrap();
        let copies = store.read(store.shards()[0], vec![(&entry).into()], usize::MAX).await;
        assert_eq!(copies[0].as_ref().unwrap().is_emptied(), seq == 3, "only 3 was retracted");
    }
}

#[tokio::test(start_paused = true)]
async fn only_one_replica_readmits_its_files_although_all_are_ordered_to() {
    let mut cluster = past_with_negative_row().await;
    let mut disks = Vec::new();
    for worker in REPLICAS {
        let mut disk = cluster.machine(worker).image();
        let segment = disk.files.keys().find(|path| path.ends_with(".segment")).unwrap();
        disk.files.insert(format!("{}/readmit", segment.rsplit_once('/').unwrap().0), Vec::new());
        disks.push(disk);
        erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
    }
    let machines = REPLICAS.map(|worker| cluster.kill(worker));
    for ((worker, machine), disk) in REPLICAS.into_iter().zip(machines).zip(disks) {
        cluster.start(worker, machine.restart_from(disk)).await;
    }
    assert!(rows_taken_back(&cluster).await.is_some());
    let table = cluster.ledger(0).catalog().table("t").unwrap().clone();
    let (_, entry) = cluster.ledger(0).find(table.id, &batch(BATCHES)).await.unwrap().unwrap();
    let mut digests = Vec::new();
    for store in REPLICAS.map(|worker| cluster.store(worker)) {
        let mut copies = store.read(store.shards()[0], vec![(&entry).into()], usize::MAX).await;
        digests.push(copies.remove(0).unwrap().trimmed);
    }
    assert!(digests.iter().all(|it| *it == digests[0]), "{digests:?}");
    assert_eq!(table.real_losses().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_before_a_readmission_gives_way_to_the_readmitted_one() {
    for (is_fetched, is_merged) in [(false, false), (true, false), (false, true)] {
        let mut cluster = past_with_negative_row().await;
        let mut old = cluster.machine(3).image();
        erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
        let table = cluster.ledger(0).catalog().table("t").unwrap().id;
        let (_, entry) = cluster.ledger(0).find(table, &batch(BATCHES)).await.unwrap().unwrap();
        let is_trimmed = async |store: &Store| {
            let mut copies = store.read(store.shards()[0], vec![(&entry).into()], usize::MAX).await;
            copies.remove(0).map(|it| it.trimmed.is_some())
        };
        if is_fetched {
            // A replica that has just fetched the batch has it in its log.
            cluster.kill(5);
            cluster.start(5, MemoryMachine::new(50)).await;
            while cluster.store(5).shards().is_empty()
                || is_trimmed(cluster.store(5)).await.is_none()
            {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            seconds(1).await;
        }
        let mut newer = cluster.machine(5).image();
        let segment = old.files.keys().find(|path| path.ends_with(".segment")).unwrap();
        old.files.insert(format!("{}/readmit", segment.rsplit_once('/').unwrap().0), Vec::new());
        let [first, ..] = REPLICAS.map(|worker| cluster.kill(worker));
        cluster.start(3, first.restart_from(old)).await;
        cluster.start(4, MemoryMachine::new(44)).await;
        cluster.start(5, MemoryMachine::new(55)).await;
        assert_eq!(rows_taken_back(&cluster).await, Some(2));

        if is_merged {
            let mut both = cluster.machine(5).image();
            both.files.append(&mut newer.files);
            newer = both;
        }
        let machine = cluster.kill(5);
        cluster.start(5, machine.restart_from(newer)).await;
        seconds(30).await;
        cluster.heal().await;
        assert_eq!(is_trimmed(cluster.store(5)).await, Some(false), "{is_fetched}, {is_merged}");

        // No replica needs another for what it has once been given.
        let machines = REPLICAS.map(|worker| cluster.kill(worker));
        for (worker, machine) in REPLICAS.into_iter().zip(machines) {
            cluster.start(worker, machine.restart_from(machine.image())).await;
            seconds(5).await;
            assert_eq!(is_trimmed(cluster.store(worker)).await, Some(false), "n{worker} alone");
            cluster.kill(worker);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_readmitted_copy_is_stale_once_an_earlier_deletion_is_erased() {
    let mut cluster = past_with_negative_row().await;
    let mut old = cluster.machine(3).image();
    erase_and_forget(&cluster, retract(&cluster, 0).await).await;
    let pending = delete_negatives(&cluster).await;
    let table = cluster.ledger(0).catalog().table("t").unwrap().id;
    let (_, entry) = cluster.ledger(0).find(table, &batch(BATCHES)).await.unwrap().unwrap();
    let is_trimmed = async |store: &Store| {
        let shard = *store.shards().first()?;
        let mut copies = store.read(shard, vec![(&entry).into()], usize::MAX).await;
        copies.remove(0).map(|it| it.trimmed.is_some())
    };
    let segment = old.files.keys().find(|path| path.ends_with(".segment")).unwrap();
    old.files.insert(format!("{}/readmit", segment.rsplit_once('/').unwrap().0), Vec::new());
    let [first, ..] = REPLICAS.map(|worker| cluster.kill(worker));
    cluster.start(3, first.restart_from(old)).await;
    cluster.start(4, MemoryMachine::new(44)).await;
    cluster.start(5, MemoryMachine::new(55)).await;
    // A replica that has just readmitted the batch has it in its log.
    while cluster.machine(3).image().files.keys().any(|path| path.ends_with("/readmit")) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(is_trimmed(cluster.store(3)).await, Some(false));
    let between = cluster.machine(3).image();
    seconds(30).await;
    cluster.heal().await;
    erase_and_forget(&cluster, pending).await;

    let machine = cluster.kill(3);
    cluster.start(3, machine.restart_from(between)).await;
    seconds(30).await;
    cluster.heal().await;
    assert_eq!(is_trimmed(cluster.store(3)).await, Some(true));
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_readmitted_may_have_any_cluster_by_value() {
    let mut cluster = Cluster::with_epochs_of(8, 3).await;
    replace_table(cluster.ledger(0), TableSpec { cluster_by: Some(0), ..table_of("v") }).await;
    cluster.save(0..BATCHES).await;
    cluster.save_csv(0, BATCHES, "v\n7\n-1").await.unwrap();
    seconds(10).await;
    order_readmission_beside_a_sound_replica(&mut cluster).await;
    let may_have_the_negative = |cluster: &Cluster| {
        let (ledger, shard) = (cluster.ledger(0), cluster.store(3).shards()[0]);
        let statuses = ledger.shards(shard.table, ledger.applied()).unwrap();
        let negative = KeySet::Only([ClusterKey::Number(-1)].into());
        statuses.iter().any(|status| status.zone_map.keys.overlaps(&negative))
    };
    assert!(!may_have_the_negative(&cluster));
    cluster.start(5, MemoryMachine::new(55)).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(2));
    assert!(may_have_the_negative(&cluster));
}

/// Two replicas are put back from before an erasure, and the first is ordered to readmit its files. Gives the
/// machine of the third, which is down.
async fn order_readmission_beside_a_sound_replica(cluster: &mut Cluster) -> MemoryMachine {
    let mut disks = [3, 4].map(|worker| cluster.machine(worker).image());
    let deleted = delete_negatives(cluster).await;
    erase_and_forget(cluster, deleted).await;
    let segment = disks[0].files.keys().find(|path| path.ends_with(".segment")).unwrap();
    let order = format!("{}/readmit", segment.rsplit_once('/').unwrap().0);
    disks[0].files.insert(order, Vec::new());
    let [first, second, sound] = REPLICAS.map(|worker| cluster.kill(worker));
    for ((worker, machine), disk) in [(3, first), (4, second)].into_iter().zip(disks) {
        cluster.start(worker, machine.restart_from(disk)).await;
    }
    seconds(30).await;
    sound
}

#[tokio::test(start_paused = true)]
async fn old_files_are_not_readmitted_while_a_holder_may_have_better_ones() {
    let mut cluster = past_with_negative_row().await;
    let sound = order_readmission_beside_a_sound_replica(&mut cluster).await;
    cluster.start(5, sound).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
    assert_eq!(cluster.ledger(0).catalog().table("t").unwrap().real_losses().count(), 0);
    erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
}

#[tokio::test(start_paused = true)]
async fn old_files_are_readmitted_once_the_silent_holder_is_back_without_its_disk() {
    let mut cluster = past_with_negative_row().await;
    order_readmission_beside_a_sound_replica(&mut cluster).await;
    cluster.start(5, MemoryMachine::new(55)).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(2));
    erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_retraction_costs_no_batch_that_an_earlier_deletion_has_trimmed() {
    let mut cluster = past_with_negative_row().await;
    erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
    let voters = back_up(&cluster);
    erase(&cluster, retract(&cluster, 0).await).await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
    cluster.controller(0).give_up("t", 1).await.unwrap();
    assert_come_back(&cluster, 1..BATCHES).await;
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_deletion_costs_only_the_batches_that_it_has_trimmed() {
    let mut cluster = past_with_negative_row().await;
    erase_and_forget(&cluster, delete_negatives(&cluster).await).await;
    cluster.save_csv(0, BATCHES + 1, "v\n8\n-2").await.unwrap();
    seconds(1).await;
    let voters = back_up(&cluster);
    erase(&cluster, delete_negatives(&cluster).await).await;
    let disk = go_back(&mut cluster, voters).await;
    start_outsider(&mut cluster, disk).await;
    assert_eq!(rows_taken_back(&cluster).await, Some(1));
    assert!(cluster.fetch(0, BATCHES + 1).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_folder_of_summaries_that_holds_up_an_erasure_is_named() {
    let (cluster, _) = past().await;
    let mut paths = cluster.machine(3).image().files.into_keys();
    let segment = paths.find(|path| path.ends_with(".segment")).unwrap();
    let folder = format!("{}/summaries", segment.rsplit_once('/').unwrap().0);
    cluster.machine(3).fail_listings(Some(&folder));
    erase(&cluster, retract(&cluster, 0).await).await;
    assert!(cluster.status(0).await.problems.concat().contains(&folder));
    cluster.machine(3).fail_listings(None);
    cluster.heal().await;
}
