//! Attempts that must not be committed any more, and the garbage that they leave.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use tallyfold_host::MemoryMachine;
use tallyfold_ingest::StagedBatch;
use tallyfold_ledger::{ErasureStep, Outcome};
use tallyfold_model::{Attempt, Entry, NodeId};

use crate::cluster::*;

pub async fn stage(cluster: &Cluster) -> StagedBatch {
    stage_at(cluster, 0).await
}

async fn stage_at(cluster: &Cluster, gateway: u32) -> StagedBatch {
    let table = cluster.ledger(0).catalog().table("t").unwrap().clone();
    let values = Arc::new(Int64Array::from(vec![7]));
    let rows = RecordBatch::try_new(table.spec.arrow_schema(), vec![values]).unwrap();
    cluster.intake(gateway).stage(&table, rows).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_not_committed_on_the_word_of_disks_that_have_been_replaced() {
    let mut cluster = Cluster::of(3).await;
    let staged = stage(&cluster).await;
    for id in 3..6 {
        cluster.kill(id);
        cluster.start(id, MemoryMachine::new(u64::from(id) + 10)).await;
        cluster.heal().await;
    }
    assert_eq!(
        cluster.ledger(0).commit(staged.commits().next().unwrap().clone()).await,
        Ok(Outcome::Stale)
    );
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_was_taken_for_dead_stages_under_a_new_writer() {
    let cluster = Cluster::of(3).await;
    let ledger = cluster.ledger(0);
    ledger
        .fence_writer(stage(&cluster).await.commits().next().unwrap().attempt.writer)
        .await
        .unwrap();
    ledger.newest().await.unwrap();
    let staged = stage(&cluster).await;
    assert!(!ledger.fences().covers(staged.commits().next().unwrap().attempt));
}

#[tokio::test(start_paused = true)]
async fn an_erasure_does_not_wait_for_leases_to_run_out() {
    let cluster = Cluster::of(3).await;
    for worker in [3, 4] {
        cluster.save_csv(worker, 0, "v\n0").await.unwrap();
    }
    assert!(cluster.total(uncommitted) > 0);
    let removed = cluster.intake(0).retract("t", &batch(0)).await.unwrap();
    let removals = cluster.ledger(0).removals(cluster.ledger(0).catalog().table("t").unwrap().id);
    for step in [ErasureStep::Schedule(0), ErasureStep::Begin(removed)] {
        removals.erase(step).await.unwrap();
    }
    seconds(5).await;
    assert_eq!(cluster.total(uncommitted), 0);
    assert!(!cluster.save_csv(4, 1, "v\n1").await.unwrap().duplicate);
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_not_committed_on_the_word_of_a_copy_that_has_been_found_rotten() {
    let cluster = Cluster::of(3).await;
    let staged = stage(&cluster).await;
    seconds(1).await;
    (0..100).for_each(|_| drop(cluster.machine(3).flip_bit("shards/0-")));
    seconds(35).await;
    assert_eq!(cluster.count(3, uncommitted), 0);
    cluster.heal().await;
    assert_eq!(
        cluster.ledger(0).commit(staged.commits().next().unwrap().clone()).await,
        Ok(Outcome::Stale)
    );
}

#[tokio::test(start_paused = true)]
async fn an_erasure_waits_only_half_as_long_for_the_lease_of_a_dead_worker() {
    let mut cluster = Cluster::of(4).await;
    let spare = (3..7).find(|worker| !cluster.replicas(0).contains(worker)).unwrap();
    cluster.save_csv(spare, 0, "v\n0").await.unwrap();
    cluster.kill(spare);
    let table = cluster.ledger(0).catalog().table("t").unwrap().id;
    let (_, entry) = cluster.ledger(0).find(table, &batch(0)).await.unwrap().unwrap();
    let removed = cluster.intake(0).retract("t", &batch(0)).await.unwrap();
    for step in [ErasureStep::Schedule(0), ErasureStep::Begin(removed)] {
        cluster.ledger(0).removals(table).erase(step).await.unwrap();
    }
    seconds(45).await;
    assert!(cluster.ledger(0).fences().covers(entry.attempt));
}

#[tokio::test(start_paused = true)]
async fn attempts_that_are_slow_to_end_keep_no_later_garbage_from_an_erasure() {
    let cluster = Cluster::of(4).await;
    let spare = (3..7).find(|worker| !cluster.replicas(0).contains(worker)).unwrap();
    cluster.save_csv(spare, 0, "v\n0").await.unwrap();
    cluster.wires.isolate(NodeId(spare));
    for gateway in 0..3 {
        drop(stage_at(&cluster, gateway).await);
    }
    crate::garbage::erase(&cluster, 0).await;
    seconds(8).await;
    assert!((3..7).all(|worker| worker == spare || cluster.count(worker, uncommitted) == 0));

    let table = cluster.ledger(0).catalog().table("t").unwrap().id;
    let (_, Entry { attempt, .. }) =
        cluster.ledger(0).find(table, &batch(0)).await.unwrap().unwrap();
    assert!(!cluster.ledger(0).fences().covers(Attempt { serial: attempt.serial + 1, ..attempt }));
}
