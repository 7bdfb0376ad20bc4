//! Workers that answer, but whose disks are full, small or silent.

use std::time::Duration;

use tallyfold_host::MemoryMachine;
use tallyfold_model::NodeId;
use tokio::time::Instant;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn new_workers_relieve_those_that_have_all_filled_up() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..5).await;
    cluster.heal().await;
    (3..6).for_each(|id| cluster.machine(id).set_capacity(Some(0)));
    cluster.save_csv(0, 5, "v\n5").await.unwrap_err();
    assert!(!cluster.status(0).await.healthy);

    for id in 6..9 {
        cluster.start(id, MemoryMachine::new(id.into())).await;
    }
    seconds(15).await;
    cluster.save(5..10).await;
    seconds(LONG_ENOUGH).await;
    (3..6).for_each(|id| drop(cluster.kill(id)));
    cluster.assert_holds(10).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_whose_disk_hangs_is_replaced() {
    let mut cluster = Cluster::of(6).await;
    cluster.machine(4).slow_disk(Duration::from_secs(100_000));
    cluster.save(0..10).await;
    seconds(LONG_ENOUGH + 20).await;
    assert!(cluster.status(0).await.nodes[4].disk_failing);
    cluster.kill(4);
    cluster.assert_holds(10).await;
}

#[tokio::test(start_paused = true)]
async fn small_batches_do_not_clear_a_disk_that_has_no_space_for_a_large_one() {
    let cluster = Cluster::of(4).await;
    cluster.machine(3).set_capacity(Some(400_000));
    for seq in 0..8 {
        cluster.save_noise(seq, 60_000).await.unwrap();
    }
    let began = Instant::now();
    for seq in (8..).take_while(|_| began.elapsed().as_secs() < LONG_ENOUGH) {
        cluster.save(seq..seq + 1).await;
    }
    assert!(!cluster.replicas(0).contains(&3) && !cluster.replicas(1).contains(&3));
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_not_moved_to_a_disk_that_is_too_small_for_it() {
    let mut cluster = Cluster::of(3).await;
    for seq in 0..4 {
        cluster.save_noise(seq, 50_000).await.unwrap();
    }
    let small = MemoryMachine::new(6);
    small.set_capacity(Some(1 << 20));
    cluster.start(6, small).await;
    cluster.ledger(0).retire(NodeId(3)).await.unwrap();
    seconds(20).await;
    assert!(!cluster.replicas(0).contains(&6));

    cluster.machine(6).set_capacity(Some(100 << 20));
    seconds(20).await;
    assert!(cluster.replicas(0).contains(&6));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_hangs_is_noticed_while_nothing_is_saved() {
    let cluster = Cluster::of(3).await;
    cluster.save(0..10).await;
    seconds(5).await;
    cluster.machine(4).slow_disk(Duration::from_secs(100_000));
    seconds(60).await;
    assert!(cluster.status(0).await.nodes[4].disk_failing);
}
