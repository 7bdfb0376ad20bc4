//! Retractions go on while batches are given up.

use std::time::Duration;

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::future::join_all;
use tallyfold_host::MemoryMachine;
use tallyfold_model::{
    Amount, Loss, LostBatches, NodeId, Result, RetentionWatermark, Snapshot, Span,
};
use tokio::time::sleep;

use crate::{
    cluster::*,
    quarantine::{delete_negatives, erase},
};

async fn retract_after(cluster: &Cluster, delay_ms: u64, seq: u64) -> Result<Snapshot> {
    sleep(Duration::from_millis(delay_ms)).await;
    let ledger = cluster.ledger(0);
    ledger.removals(ledger.catalog().table("t")?.id).retract(&batch(seq)).await
}

#[tokio::test(start_paused = true)]
async fn steady_retractions_of_other_batches_do_not_hold_one_up() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..2).await;
    for worker in 3..6 {
        cluster.kill(worker);
    }
    for worker in 3..6 {
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 10)).await;
    }
    seconds(10).await;
    cluster.save(100..250).await;

    let retracting = join_all((0..150).map(|nth| retract_after(&cluster, 10 * nth, 100 + nth)));
    let (retracted, given_up) =
        tokio::join!(biased; retracting, cluster.controller(0).give_up("t", 2));
    let given_up = given_up.unwrap();
    let later = retracted.into_iter().flatten().filter(|&snapshot| given_up < snapshot).count();
    assert!(later > 50, "it has waited for all but {later}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_retracted_or_given_up_but_never_both_at_once() {
    let cluster = Cluster::of(3).await;
    cluster.save(0..30).await;
    let (ledger, mut given_up) = (cluster.ledger(1), 0);
    for seq in 0..30 {
        let snapshot = ledger.newest().await.unwrap();
        let table = ledger.catalog().table("t").unwrap().clone();
        let (partition, entry) = ledger.find(table.id, &batch(seq)).await.unwrap().unwrap();
        let loss = LostBatches {
            partition,
            snapshot,
            singles: [((entry.snapshot, entry.attempt), (1, RetentionWatermark::NONE))].into(),
            ttl_buckets: [(RetentionWatermark::NONE, Amount::of_batch(1))].into(),
            ..LostBatches::default()
        };
        let loss = Loss::Batches(loss.into());
        let retracting = retract_after(&cluster, seq * seq / 2, seq);
        let (retracted, lost) =
            tokio::join!(biased; retracting, ledger.give_up(&table, vec![loss]));
        assert_ne!(retracted.is_ok(), lost.is_ok(), "{retracted:?} and {lost:?}");
        given_up += u64::from(lost.is_ok());
    }
    assert!((1..30).contains(&given_up), "{given_up} of the give-ups came first");
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_entry_and_manifest_are_lost_is_kept_under_a_new_identity() {
    let mut cluster = Cluster::with_epochs_of(8, 3).await;
    cluster.save(0..1).await;
    seconds(3).await;
    // The copy of the disk is taken between the first two batches of one snapshot.
    let copying = async {
        while cluster.count(3, uncommitted) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        (cluster.machine(3).image(), cluster.count(3, uncommitted))
    };
    let saving = join_all([2, 4, 6, 8].map(|seq| cluster.save(seq..seq + 1)));
    let ((disk, copies), _) = tokio::join!(biased; copying, saving);
    cluster.save(10..30).await;
    seconds(10).await;
    let machines = [3, 4, 5].map(|worker| cluster.kill(worker));
    for ((worker, machine), disk) in (3..).zip(machines).zip([Some(disk), None, None]) {
        cluster.start(worker, machine.restart_from(disk.unwrap_or_default())).await;
    }
    seconds(10).await;
    cluster.controller(0).give_up("t", 24 - copies).await.unwrap();
    seconds(20).await;
    cluster.heal().await;

    let (ledger, shard) = (cluster.ledger(0), cluster.store(3).shards()[0]);
    let all = Span::through(ledger.newest().await.unwrap());
    let kept = ledger.entries(shard, all, 100).await.unwrap();
    assert_eq!((kept.len() as u64, cluster.total(held)), (1 + copies, 3 + 3 * copies));
    let permit = &mut Default::default();
    let rows = cluster.fetcher(0).fetch("t", &kept[1].batch, None, permit).await.unwrap();
    let seq = rows.column(0).as_primitive::<Int64Type>().value(0) as u64;
    let refusal = cluster.save_csv(0, seq, &format!("v\n{seq}")).await.unwrap_err();
    assert!(refusal.message.contains(&kept[1].batch.producer), "{refusal}");
    cluster.save(10..12).await;
}

/// Gives the machine of that holder, which is down.
async fn only_a_replaced_holder_has_the_batches(epoch_batches: u64) -> (Cluster, MemoryMachine) {
    let mut cluster = Cluster::with_epochs_of(epoch_batches, 3).await;
    cluster.save(0..20).await;
    seconds(10).await;
    let former = cluster.kill(3);
    cluster.start(6, MemoryMachine::new(6)).await;
    seconds(LONG_ENOUGH).await;
    assert!(cluster.ledger(0).layout().partitions.values().all(|it| !it.is_held_by(NodeId(3))));
    (4..7).for_each(|worker| drop(cluster.kill(worker)));
    for worker in 4..7 {
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 10)).await;
    }
    seconds(10).await;
    (cluster, former)
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holder_counts_until_it_has_given_back_the_last_copies() {
    for epoch_batches in [8, 1000] {
        let (mut cluster, former) = only_a_replaced_holder_has_the_batches(epoch_batches).await;
        let refusal = cluster.controller(0).lost("t").await.unwrap_err();
        assert!(refusal.message.contains("n3 may have"), "{refusal}");

        cluster.start(3, former).await;
        seconds(90).await;
        cluster.heal().await;
        cluster.assert_holds(20).await;
        assert_eq!(cluster.count(3, held), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_lost_batches_of_an_outlined_epoch_are_given_up_and_the_others_kept() {
    let mut cluster = Cluster::outlining(3).await;
    cluster.save(0..3).await;
    seconds(3).await;
    let disk = cluster.machine(3).image();
    cluster.save(3..30).await;
    seconds(30).await;
    let machines = [3, 4, 5].map(|worker| cluster.kill(worker));
    for ((worker, machine), disk) in (3..).zip(machines).zip([Some(disk), None, None]) {
        cluster.start(worker, machine.restart_from(disk.unwrap_or_default())).await;
    }
    seconds(10).await;
    cluster.controller(0).give_up("t", 27).await.unwrap();
    seconds(20).await;
    cluster.heal().await;
    cluster.assert_holds(3).await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holder_gives_back_its_part_of_an_outlined_epoch() {
    let mut cluster = Cluster::outlining(3).await;
    cluster.save(0..3).await;
    seconds(3).await;
    let disk = cluster.machine(3).image();
    cluster.save(3..30).await;
    seconds(30).await;
    let former = cluster.kill(3).restart_from(disk);
    cluster.start(6, MemoryMachine::new(6)).await;
    seconds(LONG_ENOUGH).await;
    (4..7).for_each(|worker| drop(cluster.kill(worker)));
    for worker in 4..7 {
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 10)).await;
    }
    cluster.start(3, former).await;
    seconds(30).await;
    cluster.controller(0).give_up("t", 27).await.unwrap();
    seconds(60).await;
    cluster.heal().await;
    for seq in 0..3 {
        assert_eq!(cluster.fetch(0, seq).await.unwrap().num_rows(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holder_gives_back_that_part_from_only_what_it_has_synced() {
    let mut cluster = Cluster::outlining(3).await;
    cluster.save(0..3).await;
    seconds(3).await;
    let disk = cluster.machine(3).synced_image();
    cluster.save(3..30).await;
    seconds(30).await;
    let former = cluster.kill(3).restart_from(disk);
    cluster.start(6, MemoryMachine::new(6)).await;
    seconds(LONG_ENOUGH).await;
    give_up_beside(&mut cluster, former, 27).await;
    cluster.assert_holds(3).await;
}

/// Of twenty batches, a replaced worker has only the copy of the first. It is still off.
async fn with_a_replaced_holder_that_lacks_an_entry(
    mut cluster: Cluster,
) -> (Cluster, MemoryMachine) {
    let copying = async {
        while cluster.count(3, uncommitted) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.machine(3).image()
    };
    let (disk, ()) = tokio::join!(biased; copying, cluster.save(0..1));
    let former = cluster.kill(3).restart_from(disk);
    cluster.save(1..20).await;
    cluster.start(6, MemoryMachine::new(6)).await;
    seconds(LONG_ENOUGH).await;
    (cluster, former)
}

/// The holders lose their disks, the replaced worker returns, and so many batches are given up.
async fn give_up_beside(cluster: &mut Cluster, former: MemoryMachine, batches: u64) {
    (4..7).for_each(|worker| drop(cluster.kill(worker)));
    for worker in 4..7 {
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 10)).await;
    }
    cluster.start(3, former).await;
    seconds(30).await;
    cluster.controller(0).give_up("t", batches).await.unwrap();
    seconds(60).await;
    cluster.heal().await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holder_counts_with_a_copy_whose_entry_it_never_got() {
    counts_with_an_unlisted_copy(Cluster::with_epochs_of(8, 3).await).await;
}

#[tokio::test(start_paused = true)]
async fn no_epoch_is_outlined_while_a_worker_may_have_such_a_copy() {
    counts_with_an_unlisted_copy(Cluster::outlining(3).await).await;
}

async fn counts_with_an_unlisted_copy(cluster: Cluster) {
    let (mut cluster, former) = with_a_replaced_holder_that_lacks_an_entry(cluster).await;
    give_up_beside(&mut cluster, former, 19).await;
    assert_eq!((cluster.total(held), cluster.count(3, uncommitted)), (3, 0));
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holders_copy_that_has_missed_an_erasure_does_not_bar_a_give_up() {
    let cluster = Cluster::with_epochs_of(8, 3).await;
    let (mut cluster, former) = with_a_replaced_holder_that_lacks_an_entry(cluster).await;
    erase(&cluster, delete_negatives(&cluster).await).await;
    cluster.note_summaries_erased();
    seconds(10).await;
    let table = cluster.ledger(0).catalog().table("t").unwrap().id;
    assert!(cluster.ledger(0).removals(table).state().unwrap().deletions.is_empty());
    give_up_beside(&mut cluster, former, 20).await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holder_counts_from_the_first_moment_after_its_start() {
    for delay_ms in [0, 20, 40, 60] {
        let (mut cluster, former) = only_a_replaced_holder_has_the_batches(1000).await;
        let controller = cluster.controller(0).clone();
        let starting = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.start(3, former).await;
        };
        let (listed, ()) = tokio::join!(biased; controller.lost("t"), starting);
        let lost = listed.map(|(_, lost)| lost).unwrap_or_default();
        assert!(lost.iter().all(|it| it.entries.is_empty()), "after {delay_ms} ms");
    }
}
