//! Workers that were never told of some batches, as after a fault of the feed.

use tallyfold_host::MemoryMachine;
use tallyfold_model::{Entry, NodeId, PartitionId, Shard, Snapshot, Span};

use crate::cluster::*;

fn shard(cluster: &Cluster) -> Shard {
    Shard { table: cluster.ledger(0).catalog().table("t").unwrap().id, partition: PartitionId(0) }
}

fn cut_off(cluster: &Cluster, worker: u32, others: impl IntoIterator<Item = u32>) {
    others.into_iter().for_each(|other| cluster.wires.cut(NodeId(worker), NodeId(other)));
}

/// Gives a worker all the entries that it has yet to hear of, less every third.
async fn feed_with_holes(cluster: &Cluster, worker: u32) {
    // A worker that found these at its start would take them for another history's.
    seconds(1).await;
    let (shard, ledger) = (shard(cluster), cluster.ledger(0));
    let span = Span { after: cluster.store(worker).cursor(shard), through: ledger.applied() };
    let (mut rest, mut entries) = (span, Vec::<Entry>::new());
    while let page @ [.., last] = &ledger.entries(shard, rest, 100).await.unwrap()[..] {
        rest.after = last.snapshot;
        entries.extend(page.iter().filter(|entry| entry.batch.seq % 3 != 1).cloned());
    }
    cluster.store(worker).follow(shard, span, &entries).unwrap();
}

/// Replaces a worker's disk by an empty one, on which it skips batches.
async fn refill_with_holes(cluster: &mut Cluster, worker: u32) {
    cluster.kill(worker);
    cut_off(cluster, worker, 0..3);
    cluster.start(worker, MemoryMachine::new(100 + u64::from(worker))).await;
    feed_with_holes(cluster, worker).await;
    cluster.wires.heal();
}

#[tokio::test(start_paused = true)]
async fn skipped_batches_outlive_the_replacement_of_every_disk() {
    for epoch_batches in [4, 8192] {
        let mut cluster = Cluster::with_epochs_of(epoch_batches, 3).await;
        cluster.save(0..30).await;
        seconds(10).await;
        for worker in 3..6 {
            refill_with_holes(&mut cluster, worker).await;
            cluster.heal().await;
            assert_eq!(cluster.count(worker, held), 30);
        }
        cluster.assert_holds(30).await;
        assert!(cluster.ledger(0).catalog().table("t").unwrap().last_correction().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_disagrees_is_named_and_mends_its_segments() {
    let mut cluster = Cluster::with_epochs_of(8, 3).await;
    cluster.save(0..30).await;
    seconds(10).await;
    // It packs what it has into segments before any audit, as a worker of release 0.6 has.
    let shard = shard(&cluster);
    cluster.kill(3);
    cut_off(&cluster, 3, 0..3);
    cluster.start(3, MemoryMachine::new(33)).await;
    feed_with_holes(&cluster, 3).await;
    let (store, table) =
        (cluster.store(3), cluster.ledger(0).catalog().table("t").unwrap().clone());
    let wanted = store.lacking(shard, None, 100);
    let copies = cluster.store(4).read(shard, wanted.clone(), usize::MAX).await;
    for (batch, copy) in wanted.into_iter().zip(copies) {
        store.put_copy(shard, batch.attempt, batch.digest, copy.unwrap()).await.unwrap();
    }
    assert_eq!((cluster.count(3, held), table.last_correction()), (20, None));

    cluster.wires.heal();
    cut_off(&cluster, 3, [4, 5]);
    seconds(20).await;
    let status = cluster.status(0).await;
    assert!(!status.healthy && status.partitions[0].lacking["n3"] != Some(0), "{status:?}");
    cluster.wires.heal();
    cluster.heal().await;
    cluster.assert_holds(30).await;
}

#[tokio::test(start_paused = true)]
async fn the_only_copies_of_skipped_batches_are_no_garbage() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..12).await;
    for worker in 3..6 {
        let machine = cluster.kill(worker);
        cut_off(&cluster, worker, 0..3);
        cluster.start(worker, machine).await;
    }
    let unheard = (3..6).map(|worker| cluster.count(worker, uncommitted)).sum::<u64>();
    assert!(unheard >= 6, "only {unheard} copies await their entries");
    for worker in 3..6 {
        feed_with_holes(&cluster, worker).await;
        cluster.store(worker).collect(cluster.ledger(0).applied(), |_| true);
    }
    cluster.wires.heal();
    cluster.heal().await;
    cluster.assert_holds(12).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_the_ledger_lacks_keeps_its_replica_from_being_whole() {
    let cluster = Cluster::of(3).await;
    cluster.save(0..3).await;
    cluster.heal().await;
    let (shard, store) = (shard(&cluster), cluster.store(3));
    cut_off(&cluster, 3, 0..3);
    let after = store.cursor(shard);
    cluster.save(3..5).await;
    let span = Span { after, through: cluster.ledger(0).applied() };
    let mut entries = cluster.ledger(0).entries(shard, span, 100).await.unwrap();
    let mut stranger = entries[1].clone();
    stranger.attempt.serial += 1000;
    entries.push(stranger);
    store.follow(shard, span, &entries).unwrap();
    assert!(Snapshot::EMPTY < store.audited(shard).agreed);

    cluster.wires.heal();
    seconds(20).await;
    let status = cluster.status(0).await;
    let problem = "the batches of t differ from the ledger's record at n3".to_owned();
    assert!(!status.healthy && status.problems.contains(&problem), "{status:?}");
}
