//! Retractions go on while batches are given up.

use std::time::Duration;

use futures::future::join_all;
use tallyfold_host::MemoryMachine;
use tallyfold_model::{Amount, Loss, LostBatches, Result, RetentionWatermark, Snapshot};
use tokio::time::sleep;

use crate::cluster::*;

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
