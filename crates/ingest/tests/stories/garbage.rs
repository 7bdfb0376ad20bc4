//! Copies that will never count neither bring erased rows back nor hold an erasure up.

use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch};
use tallyfold_host::{Disk, Host, MemoryMachine};
use tallyfold_ingest::Format;
use tallyfold_ledger::{Clause, ErasureStep, Staged, Transaction};
use tallyfold_model::{NodeId, Snapshot, TableId};
use tallyfold_net::Purpose;
use tallyfold_store::Store;

use crate::cluster::*;

fn table(cluster: &Cluster) -> TableId {
    cluster.ledger(0).catalog().table("t").unwrap().id
}

/// Retracts a batch and orders its erasure at once.
pub async fn erase(cluster: &Cluster, seq: u64) -> Snapshot {
    let removals = cluster.ledger(0).removals(table(cluster));
    let retracted = removals.retract(&batch(seq)).await.unwrap();
    removals.erase(ErasureStep::Schedule(0)).await.unwrap();
    removals.erase(ErasureStep::Begin(retracted)).await.unwrap();
    retracted
}

/// Erases a batch, and says whether every worker has done so within seconds.
async fn is_erased_soon(cluster: &Cluster, seq: u64) -> bool {
    let retracted = erase(cluster, seq).await;
    seconds(1).await;
    for store in [3, 4, 5].map(|worker| cluster.store(worker)) {
        store.local_reader(store.shards()[0]).unwrap().note_summaries_erased();
    }
    seconds(10).await;
    cluster.ledger(0).removals(table(cluster)).state().unwrap().erased == retracted
}

#[tokio::test(start_paused = true)]
async fn a_worker_does_not_copy_the_late_retry_of_a_batch_or_a_replacement_after_an_erasure() {
    let cluster = Cluster::of(3).await;
    cluster.save(0..2).await;
    let replace = async |node| {
        let clause = Clause::Replaces(batch(1));
        cluster
            .intake(node)
            .save_with("t", batch(2), Some(&clause), Format::Csv, "v\n2".into())
            .await
    };
    replace(0).await.unwrap();
    erase(&cluster, 2).await;
    seconds(5).await;

    let copied_bytes = cluster.sent_bytes(Purpose::Copy);
    assert!(cluster.save_csv(3, 0, "v\n0").await.unwrap().duplicate);
    assert!(replace(4).await.unwrap().duplicate);
    assert_eq!(cluster.sent_bytes(Purpose::Copy), copied_bytes);
}

#[tokio::test(start_paused = true)]
async fn an_open_transaction_holds_up_neither_an_erasure_nor_the_collection_of_later_garbage() {
    let cluster = Cluster::of(3).await;
    cluster.save(0..1).await;
    let ledger = cluster.ledger(0);
    let table = ledger.catalog().table("t").unwrap().clone();
    let rows = vec![Arc::new(Int64Array::from(vec![7])) as _];
    let rows = RecordBatch::try_new(table.spec.arrow_schema(), rows).unwrap();
    let stage = async || cluster.intake(0).stage(&table, rows.clone()).await.unwrap();
    let (idle, later_abandoned) = (stage().await, stage().await);
    drop(stage().await);

    assert!(is_erased_soon(&cluster, 0).await);
    assert_eq!(cluster.total(uncommitted), 2 * 3);

    drop(later_abandoned);
    seconds(15).await;
    assert_eq!(cluster.total(uncommitted), 3);
    let staged =
        Staged { commits: vec![idle.commits().next().unwrap().clone()], ..Staged::default() };
    ledger.transact_with(Transaction::default(), staged).await.unwrap();
    cluster.heal().await;
    assert_eq!((cluster.total(uncommitted), cluster.total(held)), (0, 2 * 3));
}

#[tokio::test(start_paused = true)]
async fn staged_batches_that_are_too_many_to_spare_give_way_to_an_erasure() {
    let mut cluster = Cluster::of(3).await;
    cluster.config.erase_within = std::time::Duration::from_secs(6);
    let machine = cluster.kill(1);
    cluster.start(1, machine).await;
    cluster.heal().await;
    cluster.save(0..1).await;
    let table = cluster.ledger(1).catalog().table("t").unwrap().clone();
    let rows = vec![Arc::new(Int64Array::from(vec![7])) as _];
    let rows = RecordBatch::try_new(table.spec.arrow_schema(), rows).unwrap();
    let mut staged = Vec::new();
    for _ in 0..4097 {
        staged.push(cluster.intake(1).stage(&table, rows.clone()).await.unwrap());
    }
    assert!(is_erased_soon(&cluster, 0).await);
    assert!(cluster.intake(1).staged_rows(&staged[4095]).await.is_ok());
    assert!(cluster.intake(1).staged_rows(&staged[4096]).await.is_err());
}

/// Every worker starts empty, and the first has quarantined its store.
async fn quarantine_all(cluster: &mut Cluster) {
    let [former, ..] = [3, 4, 5].map(|worker| cluster.kill(worker));
    let former = Store::open(Host::new(former), cluster.store_config.clone()).await;
    cluster.former_stores.push(former.unwrap());
    for worker in 3..6 {
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 10)).await;
    }
    cluster.heal().await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_quarantined_after_an_erasure_gives_its_batches_back() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..4).await;
    assert!(is_erased_soon(&cluster, 3).await);
    quarantine_all(&mut cluster).await;
    assert_eq!(cluster.fetch(0, 2).await.unwrap().column(0).as_ref(), &Int64Array::from(vec![2]));
}

#[tokio::test(start_paused = true)]
async fn no_erasure_is_done_while_a_store_that_was_quarantined_may_have_its_rows() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..4).await;
    cluster.heal().await;
    quarantine_all(&mut cluster).await;
    assert!(!is_erased_soon(&cluster, 3).await);
}

#[tokio::test(start_paused = true)]
async fn no_erasure_is_done_while_a_former_replica_cannot_delete_its_shard() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..4).await;
    cluster.heal().await;
    let machine = cluster.kill(3);
    cluster.start(6, MemoryMachine::new(6)).await;
    seconds(LONG_ENOUGH).await;
    machine.fail_removals(Some("shards/"));
    cluster.start(3, machine).await;
    seconds(2).await;
    let has_folder = || cluster.machine(3).list("shards").unwrap().contains(&"0-0-1".into());
    assert!(has_folder());

    let retracted = erase(&cluster, 3).await;
    let is_erased_soon = async || {
        for _ in 0..20 {
            seconds(1).await;
            cluster.note_summaries_erased();
        }
        cluster.ledger(0).removals(table(&cluster)).state().unwrap().erased == retracted
    };
    assert!(!is_erased_soon().await);
    cluster.machine(3).fail_removals(None);
    assert!(is_erased_soon().await && !has_folder());
}

/// The ledger has forgotten that the partition had moved to node 6, and that its replicas had been released.
#[tokio::test(start_paused = true)]
async fn rows_come_back_that_were_quarantined_by_a_node_which_is_no_replica() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..4).await;
    cluster.heal().await;
    let [former, ..] = [3, 4, 5].map(|worker| cluster.kill(worker));
    for worker in 3..6 {
        cluster.start(worker, MemoryMachine::new(u64::from(worker) + 10)).await;
    }
    let former = Store::open(Host::new(former), cluster.store_config.clone()).await;
    cluster.former_stores.push(former.unwrap());
    cluster.start(6, MemoryMachine::new(6)).await;
    seconds(LONG_ENOUGH).await;
    assert!(cluster.ledger(0).layout().members.contains_key(&NodeId(6)));
    cluster.fetch(0, 2).await.expect("the rows stay aside");
}
