//! Nodes that die, join and retire.

use std::time::Duration;

use futures::future::join;
use tallyfold_host::MemoryMachine;
use tallyfold_model::NodeId;
use tallyfold_net::Purpose;
use tokio::time::timeout;

use crate::cluster::*;

const LONG_ENOUGH: u64 = REPLACE_AFTER.as_secs() + 20;

#[tokio::test(start_paused = true)]
async fn a_dead_worker_is_replaced_and_gets_a_share_when_it_returns() {
    let mut cluster = Cluster::of(6).await;
    cluster.save(0..20).await;
    let machine = cluster.kill(4);
    seconds(REPLACE_AFTER.as_secs() - 5).await;
    assert_eq!(
        cluster
            .ledger(0)
            .layout()
            .partitions
            .values()
            .flat_map(|it| it.holders())
            .filter(|it| it.0 == 4)
            .count(),
        1
    );

    cluster.save(20..30).await;
    seconds(25).await;
    assert!(cluster.status(0).await.healthy);
    cluster.assert_holds(30).await;

    cluster.start(4, machine).await;
    seconds(30).await;
    assert!(cluster.count(4, held) > 0);
    cluster.assert_holds(30).await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_worker_is_kept_while_it_has_the_last_copy() {
    let mut cluster = Cluster::of(6).await;
    let [missed, wiped, last] = cluster.replicas(0)[..] else { panic!() };
    cluster.wires.isolate(NodeId(missed));
    cluster.save(0..20).await;
    cluster.kill(wiped);
    let machine = cluster.kill(last);
    cluster.wires.heal();
    seconds(LONG_ENOUGH).await;
    let partition = cluster.status(0).await.partitions.remove(0);
    assert!(partition.under_replicated && partition.leaving.len() == 2, "{partition:?}");

    cluster.start(last, machine).await;
    seconds(40).await;
    cluster.assert_holds(20).await;
}

#[tokio::test(start_paused = true)]
async fn workers_join_and_retire_under_load() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..10).await;
    for id in 6..9 {
        cluster.start(id, MemoryMachine::new(id.into())).await;
    }
    let retire = async {
        seconds(8).await;
        cluster.ledger(1).retire(NodeId(3)).await.unwrap();
    };
    join(cluster.save(10..250), retire).await;
    seconds(30).await;
    let layout = cluster.ledger(0).layout();
    assert!(!layout.members.contains_key(&NodeId(3)) && layout.partitions.len() == 2);
    assert!((4..9).all(|id| cluster.count(id, held) > 0));
    cluster.kill(3);
    cluster.assert_holds(250).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_moves_nothing_and_is_fenced_harmlessly() {
    let cluster = Cluster::of(6).await;
    let (leader, layout) = (cluster.ledger(0).leader().unwrap(), cluster.ledger(0).layout());
    // Its copies arrive, but it never hears that they did.
    (0..9).for_each(|other| cluster.wires.cut_one_way(NodeId(other), leader));
    drop(timeout(Duration::from_secs(1), cluster.save_csv(leader.0, 0, "v\n0")).await);
    assert_eq!(cluster.total(uncommitted), 3);
    cluster.wires.isolate(leader);
    seconds(LONG_ENOUGH).await;
    assert_eq!(cluster.total(uncommitted), 0);
    assert!(!cluster.status(leader.0).await.healthy);

    cluster.wires.heal();
    cluster.save_csv(leader.0, 0, "v\n0").await.unwrap();
    seconds(25).await;
    assert_eq!(cluster.ledger(0).layout().partitions, layout.partitions);
    cluster.assert_holds(1).await;
}

#[tokio::test(start_paused = true)]
async fn watching_an_idle_node_costs_a_few_bytes_a_second_at_any_size() {
    for workers in [6, 60] {
        let cluster = Cluster::of(workers).await;
        seconds(5).await;
        let before = cluster.sent_bytes(Purpose::Upkeep);
        seconds(20).await;
        let each = (cluster.sent_bytes(Purpose::Upkeep) - before) / 20 / u64::from(workers);
        assert!((1..=8).contains(&each), "{each} bytes a second, with {workers} workers");
    }
}
