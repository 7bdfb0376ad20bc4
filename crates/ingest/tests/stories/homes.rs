//! Workers take batches too, and replies name the one that a producer should send to.

use std::time::Duration;

use futures::future::{join, join_all};
use tallyfold_ingest::Receipt;
use tallyfold_model::{Code, NodeId, PartitionId, Placement, TableSpec};
use tallyfold_net::{Purpose, Weather};
use tokio::time::{Instant, timeout};

use crate::cluster::*;

/// The producer `p` has saved its batch 0 through a gateway.
async fn packed(workers: u32) -> Cluster {
    let cluster = Cluster::of(workers).await;
    let table = TableSpec { placement: Placement::Packed, ..table_of("v") };
    replace_table(cluster.ledger(0), table).await;
    cluster.save(0..1).await;
    seconds(1).await;
    cluster
}

async fn save_at(cluster: &Cluster, node: u32, seqs: std::ops::Range<u64>) {
    for seq in seqs {
        cluster.save_csv(node, seq, &format!("v\n{seq}")).await.unwrap();
    }
}

async fn partition_of(cluster: &Cluster, seq: u64) -> PartitionId {
    let ledger = cluster.ledger(0);
    ledger.newest().await.unwrap();
    ledger.find(ledger.catalog().table("t").unwrap().id, &batch(seq)).await.unwrap().unwrap().0
}

#[tokio::test(start_paused = true)]
async fn each_node_names_the_replica_in_its_own_site_and_takes_the_batch_all_the_same() {
    let cluster = packed(9).await;
    let partition = partition_of(&cluster, 0).await;
    for node in 1..12 {
        save_at(&cluster, node, node.into()..u64::from(node) + 1).await;
        let home = cluster.home(node).await;
        assert!(cluster.replicas(partition.0).contains(&home) && home % 3 == node % 3, "{home}");
        assert_eq!(partition_of(&cluster, node.into()).await, partition);
    }
    seconds(1).await;
    cluster.assert_holds(12).await;
}

#[tokio::test(start_paused = true)]
async fn a_producer_with_no_one_partition_is_sent_to_a_gateway() {
    let scattered = Cluster::of(6).await;
    save_at(&scattered, 4, 0..1).await;
    assert_eq!([scattered.home(4).await, scattered.home(2).await], [1, 2]);

    // Alone in its table, it is too heavy for one partition.
    let heavy = packed(6).await;
    save_at(&heavy, 4, 1..200).await;
    assert_eq!([heavy.home(4).await, heavy.home(2).await], [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_home_that_dies_is_no_longer_named_and_its_successor_is() {
    let mut cluster = packed(6).await;
    let home = cluster.home(0).await;
    cluster.kill(home);
    save_at(&cluster, 0, 1..2).await;
    seconds(2).await;
    assert_eq!(cluster.home(0).await, 0);
    seconds(2 * REPLACE_AFTER.as_secs()).await;
    assert_eq!(cluster.home(0).await, if home == 3 { 6 } else { 3 });
}

#[tokio::test(start_paused = true)]
async fn a_worker_whose_site_has_lost_its_gateway_keeps_the_producer_in_the_site() {
    let mut scattered = Cluster::of(6).await;
    scattered.kill(1);
    seconds(5).await;
    save_at(&scattered, 4, 0..1).await;
    assert_eq!(scattered.home(4).await, 4);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_sent_both_ways_at_once_counts_once() {
    let cluster = packed(3).await;
    let both = join(cluster.save_csv(3, 1, "v\n1"), cluster.save_csv(1, 1, "v\n1")).await;
    let [one, other] = [both.0.unwrap(), both.1.unwrap()];
    assert!(one.snapshot == other.snapshot && one.duplicate != other.duplicate);

    // A worker that has seen the batch copies nothing, and one that has not comes to the same.
    seconds(1).await;
    let copied = cluster.sent_bytes(Purpose::Copy);
    for worker in [3, 4] {
        assert_eq!(cluster.sent_bytes(Purpose::Copy), copied);
        assert_eq!(
            cluster.save_csv(worker, 1, "v\n1").await,
            Ok(Receipt { duplicate: true, ..one })
        );
        assert_eq!(cluster.save_csv(worker, 1, "v\n2").await.unwrap_err().code, Code::Conflict);
    }
    seconds(130).await;
    assert_eq!(cluster.total(uncommitted), 0);
    cluster.assert_holds(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_behind_does_not_answer_for_a_dropped_table() {
    let cluster = packed(3).await;
    // The same batch, which is no duplicate now; then a row that only the new table takes.
    for column in ["v", "w"] {
        cluster.wires.isolate(NodeId(3));
        replace_table(cluster.ledger(0), table_of(column)).await;
        cluster.wires.heal();
        assert!(!cluster.save_csv(3, 0, &format!("{column}\n0")).await.unwrap().duplicate);
    }
    cluster.heal().await;
    cluster.assert_holds(1).await;
}

#[tokio::test(start_paused = true)]
async fn workers_are_no_writers_and_outlive_the_gateway_that_names_their_attempts() {
    let mut cluster = packed(3).await;
    let gateway = (cluster.ledger(0).leader().unwrap().0 + 1) % 3;
    let worker = 3 + gateway;
    save_at(&cluster, worker, 1..3).await;
    assert!(cluster.ledger(0).fences().writers().all(|(_, node)| node.0 < 3));

    cluster.wires.pause(NodeId(gateway));
    let begun = Instant::now();
    save_at(&cluster, worker, 3..4).await;
    assert!(begun.elapsed() < Duration::from_secs(1));

    // Its next incarnation fences the lease that the worker holds.
    cluster.wires.resume(NodeId(gateway));
    let machine = cluster.kill(gateway);
    cluster.start(gateway, machine).await;
    cluster.heal().await;
    save_at(&cluster, worker, 4..6).await;

    // Now it is taken for dead, and has no batches of its own from which to learn that.
    for (writer, _) in Vec::from_iter(cluster.ledger(0).fences().writers()) {
        cluster.ledger(0).fence_writer(writer).await.unwrap();
    }
    save_at(&cluster, worker, 6..8).await;
    seconds(130).await;
    assert_eq!(cluster.total(uncommitted), 0);
    cluster.assert_holds(8).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_cut_off_soon_says_so() {
    let cluster = packed(3).await;
    cluster.wires.isolate(NodeId(3));
    let refused = timeout(Duration::from_secs(5), cluster.save_csv(3, 1, "v\n1")).await.unwrap();
    assert!(refused.unwrap_err().code.is_retryable());
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_slow_to_rejoin_does_not_take_itself_for_cut_off() {
    let mut cluster = packed(3).await;
    let machine = cluster.kill(3).restart();
    cluster.wires.pause(NodeId(3));
    cluster.start(3, machine).await;
    let resume = async {
        tokio::time::sleep(Duration::from_millis(1200)).await;
        cluster.wires.resume(NodeId(3));
    };
    join(cluster.save_csv(3, 1, "v\n1"), resume).await.0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_workers_own_copy_alone_is_never_acknowledged() {
    let cluster = packed(3).await;
    cluster.machine(4).fail_syncs(true);
    cluster.machine(5).set_capacity(Some(0));
    assert_eq!(cluster.save_csv(3, 1, "v\n1").await.unwrap_err().code, Code::Disk);
    assert_eq!(cluster.fetch(0, 1).await.unwrap_err().code, Code::UnknownBatch);
}

#[tokio::test(start_paused = true)]
async fn lost_doubled_and_late_messages_of_workers_change_nothing() {
    let cluster = packed(6).await;
    cluster.wires.set_weather(Weather {
        delay: Duration::ZERO..=Duration::from_millis(30),
        loss: 0.03,
        duplication: 0.1,
        stragglers: 0.03,
        straggle: Duration::from_secs(15),
    });
    let insist = async |seq: u64| {
        seconds(seq / 4).await;
        while cluster.save_csv(3 + seq as u32 % 6, seq, &format!("v\n{seq}")).await.is_err() {}
    };
    join_all((1..200).map(insist)).await;
    cluster.wires.set_weather(Weather::default());
    seconds(130).await;
    assert_eq!(cluster.total(uncommitted), 0);
    cluster.assert_holds(200).await;
}
