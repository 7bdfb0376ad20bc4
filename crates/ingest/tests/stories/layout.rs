//! Nodes that die, join and retire.

use std::time::Duration;

use futures::future::join;
use tallyfold_host::MemoryMachine;
use tallyfold_model::NodeId;
use tallyfold_net::{Purpose, Weather};
use tokio::time::{sleep, timeout};

use crate::cluster::*;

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
    // The survey that follows the workers' start must be over, or its probes would fail in the cut.
    seconds(2).await;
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
        let before = cluster.sent_bytes(Purpose::Maintenance);
        seconds(20).await;
        let each = (cluster.sent_bytes(Purpose::Maintenance) - before) / 20 / u64::from(workers);
        assert!((1..=8).contains(&each), "{each} bytes a second, with {workers} workers");
    }
}

#[tokio::test(start_paused = true)]
async fn a_retiring_voter_stays_a_member_for_as_long_as_it_votes() {
    let mut cluster = Cluster::of(3).await;
    let machine = cluster.kill(1);
    seconds(5).await;
    cluster.ledger(0).retire(NodeId(2)).await.unwrap();
    seconds(20).await;
    assert!(cluster.ledger(0).voters().contains(&NodeId(2)));
    assert!(cluster.ledger(0).layout().members.contains_key(&NodeId(2)));

    cluster.start(1, machine).await;
    seconds(20).await;
    assert!(!cluster.ledger(0).layout().members.contains_key(&NodeId(2)));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_has_grown_is_not_healthy_until_its_partition_has() {
    let mut cluster = Cluster::of(1).await;
    cluster.save(0..5).await;
    for id in [4, 5] {
        cluster.start(id, MemoryMachine::new(id.into())).await;
    }
    for _ in 0..200 {
        let status = cluster.status(0).await;
        let workers = status.nodes.len() - 3;
        assert!(!status.healthy || status.partitions[0].replicas.len() == workers, "{status:?}");
        sleep(Duration::from_millis(10)).await;
    }
    cluster.heal().await;
    cluster.assert_holds(5).await;
}

#[tokio::test(start_paused = true)]
async fn some_holder_has_every_batch_while_all_replicas_retire_together() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..10).await;
    for new in 6..9 {
        // The copying does not end while these links are cut.
        (3..6).for_each(|old| cluster.wires.cut(NodeId(old), NodeId(new)));
        cluster.start(new, MemoryMachine::new(new.into())).await;
    }
    for old in 3..6 {
        cluster.ledger(0).retire(NodeId(old)).await.unwrap();
    }
    seconds(10).await;
    cluster.save(10..20).await;
    seconds(5).await;
    let rows = cluster.status(0).await.partitions[0].rows;
    assert!(rows > 10);
    assert_eq!([3, 4, 5].map(|old| cluster.count(old, held)), [rows; 3]);

    cluster.wires.heal();
    seconds(30).await;
    assert_eq!(cluster.ledger(0).layout().members.len(), 6);
    (3..6).for_each(|old| drop(cluster.kill(old)));
    cluster.assert_holds(20).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_was_alone_in_its_site_is_replaced_in_the_end() {
    let mut cluster = Cluster::of(5).await;
    cluster.save(0..10).await;
    let machine = cluster.kill(5);
    seconds(5 * REPLACE_AFTER.as_secs()).await;
    assert!(cluster.replicas(0).contains(&5));
    seconds(6 * REPLACE_AFTER.as_secs()).await;
    cluster.assert_holds(10).await;

    cluster.start(5, machine).await;
    seconds(30).await;
    assert_eq!(cluster.count(5, held), 10);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_is_not_healthy_until_its_partitions_are_in_all_the_sites_that_it_has() {
    let mut cluster = Cluster::of(2).await;
    cluster.start(6, MemoryMachine::new(6)).await;
    seconds(20).await;
    cluster.heal().await;
    cluster.start(5, MemoryMachine::new(5)).await;
    while !cluster.status(0).await.nodes.iter().any(|node| node.id == "n5" && node.alive) {
        sleep(Duration::from_millis(10)).await;
    }
    cluster.heal().await;
    assert!(cluster.replicas(0).contains(&5) && cluster.replicas(1).contains(&5));
}

#[tokio::test(start_paused = true)]
async fn a_worker_whose_seeds_have_all_gone_is_told_where_the_ledger_is() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..5).await;
    cluster.seeds = vec!["retired:1".into()];
    for id in 3..6 {
        let machine = cluster.kill(id);
        cluster.start(id, machine).await;
    }
    cluster.heal().await;
    cluster.assert_holds(5).await;
}

#[tokio::test(start_paused = true)]
async fn round_trips_of_a_second_stop_no_maintenance() {
    let mut cluster = Cluster::of(6).await;
    cluster.save(0..4).await;
    let one_way = Duration::from_millis(520);
    cluster.wires.set_weather(Weather { delay: one_way..=one_way, ..Weather::default() });
    seconds(30).await;
    assert_eq!(cluster.status(0).await.problems, [""; 0]);
    timeout(Duration::from_secs(20), cluster.ledger(0).steady_micros()).await.expect("the time");

    let machine = cluster.kill(5);
    cluster.start(5, machine).await;
    seconds(50).await;
    assert_eq!(cluster.status(0).await.problems, [""; 0]);
    assert!(cluster.count(5, held) > 0);

    cluster.kill(4);
    seconds(2 * LONG_ENOUGH).await;
    assert!(cluster.status(0).await.healthy);
    cluster.assert_holds(4).await;
}

#[tokio::test(start_paused = true)]
async fn a_far_site_of_workers_alone_is_not_taken_for_dead() {
    let cluster = Cluster::of(6).await;
    cluster.save(0..4).await;
    seconds(20).await;
    let layout = cluster.ledger(0).layout();
    for worker in [5, 8] {
        cluster.wires.set_distance(NodeId(worker), Duration::from_millis(520));
    }
    seconds(LONG_ENOUGH).await;
    assert_eq!(cluster.ledger(0).layout().partitions, layout.partitions);
    for gateway in 0..3 {
        // Only the leader surveys unasked, so another learns of the distance from its first survey.
        cluster.status(gateway).await;
        seconds(1).await;
        assert_eq!(cluster.status(gateway).await.problems, [""; 0]);
    }

    cluster.wires.isolate(NodeId(5));
    seconds(LONG_ENOUGH).await;
    let layout = cluster.ledger(0).layout();
    assert!(layout.partitions.values().all(|it| !it.replicas.contains(&NodeId(5))));
}

/// It hears the leader all the time, and so has no need of a longer lease.
#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_far_from_the_other_voters_finds_their_leader() {
    let cluster = Cluster::of(3).await;
    seconds(5).await;
    let far = (cluster.ledger(0).leader().unwrap().0 + 1) % 3;
    for one_way in (20..=1020).step_by(100) {
        cluster.wires.set_distance(NodeId(far), Duration::from_millis(one_way / 2));
        seconds(1).await;
    }
    let ledger = cluster.ledger(far);
    ledger.newest().await.unwrap();
    seconds(10).await;
    let ready_within = ledger.stretched(Duration::from_secs(1));
    timeout(ready_within, ledger.newest()).await.expect("it is ready").unwrap();
    assert_eq!(cluster.status(far).await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_retirement_that_cannot_finish_is_a_problem() {
    let mut cluster = Cluster::of(4).await;
    cluster.save(0..4).await;
    seconds(20).await;
    let replicas = cluster.replicas(0);
    let spare = (3..7).find(|worker| !replicas.contains(worker)).unwrap();
    let machine = cluster.kill(spare);
    seconds(10).await;
    cluster.ledger(0).retire(NodeId(replicas[0])).await.unwrap();
    seconds(LONG_ENOUGH).await;
    let problems = cluster.status(0).await.problems;
    let stuck = format!("no worker can take over from the retiring n{}", replicas[0]);
    assert!(
        problems.ends_with(&[stuck, format!("there is no answer from n{spare}")]),
        "{problems:?}"
    );

    cluster.start(spare, machine).await;
    seconds(30).await;
    assert!(cluster.status(0).await.healthy);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_without_workers_is_not_healthy() {
    let cluster = Cluster::founded(tallyfold_ledger::Config::USUAL_EPOCH_BATCHES, 0).await;
    seconds(20).await;
    assert_eq!(cluster.status(0).await.problems, ["the cluster has no workers"]);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_its_disks_have_stopped_says_so() {
    let cluster = Cluster::of(3).await;
    (0..3).for_each(|voter| cluster.machine(voter).fail_syncs(true));
    // The batch is refused if it finds its replica stopped. If that stops later, it waits for the ledger's return.
    let save = tokio::time::timeout(Duration::from_secs(10), cluster.save_csv(0, 0, "v\n0"));
    if let Ok(answer) = save.await {
        assert!(answer.unwrap_err().code.is_retryable());
    }
    seconds(20).await;
    let problems = cluster.status(0).await.problems;
    let says_why = |it: &String| it.starts_with("the ledger does not run on n0: ");
    assert!(problems.iter().any(says_why), "{problems:?}");

    (0..3).for_each(|voter| cluster.machine(voter).fail_syncs(false));
    cluster.heal().await;
    cluster.save_csv(0, 0, "v\n0").await.unwrap();
    assert!(cluster.save_csv(1, 0, "v\n0").await.unwrap().duplicate);
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_hears_heartbeats_but_lacks_entries_has_not_caught_up() {
    let cluster = Cluster::of(3).await;
    let leader = cluster.ledger(0).leader().unwrap().0;
    let slow = (leader + 1) % 3;
    cluster.machine(slow).slow_syncs(|_| Duration::from_millis(900));
    for seq in 0..5 {
        cluster.save_csv(leader, seq, "v\n1").await.unwrap();
    }
    let (committed, status) = (cluster.ledger(leader).applied(), cluster.status(leader).await);
    assert!(cluster.ledger(slow).is_caught_up() && cluster.ledger(slow).applied() < committed);
    assert!(!status.healthy && !status.serving && !status.nodes[slow as usize].caught_up);
    cluster.machine(slow).slow_syncs(|_| Duration::ZERO);
    cluster.heal().await;
}
