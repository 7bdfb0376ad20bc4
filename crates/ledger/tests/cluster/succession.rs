//! Leaders that make way: before they stop, for a faster disk, and for a gateway that is cut off.

use std::time::Duration;

use tallyfold_model::NodeId;
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// How long a batch takes through a gateway, until it can be asked about there.
async fn time_to_save(writer: &Writer, seq: u64) -> Duration {
    let start = Instant::now();
    soon(writer.save(seq)).await.unwrap();
    soon(writer.ledger.newest()).await.unwrap();
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_steps_down_before_it_stops_is_hardly_missed() {
    for (seed, voters) in (0..8).zip([3, 6].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, voters, voters, |_| {}).await;
        let leader = cluster.leader(0).await;
        let other = (leader + 1) % 3;
        cluster.save(other, 0..5).await;
        let writer = Writer::open(cluster.ledger(other)).await;
        let stop = async {
            cluster.ledger(leader).step_down().await.unwrap();
            cluster.kill(leader);
        };
        let saves = async {
            let mut longest = Duration::ZERO;
            for seq in 5..20 {
                longest = longest.max(time_to_save(&writer, seq).await);
            }
            longest
        };
        let ((), longest) = tokio::join!(biased; stop, saves);
        println!("seed {seed}: {longest:?}");
        assert!(longest < ms(500), "{longest:?}");
        cluster.check([other]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_cut_from_the_leader_gets_another() {
    for seed in 0..12 {
        let voters = if seed < 6 { 3 } else { 6 };
        let mut cluster = Cluster::new(seed, voters, voters, |_| {}).await;
        let leader = cluster.leader(0).await;
        let gateway = (leader + 1) % 3;
        cluster.save(gateway, 0..5).await;
        let writer = Writer::open(cluster.ledger(gateway)).await;
        match seed % 3 {
            0 => cluster.network.cut(NodeId(leader), NodeId(gateway)),
            1 => cluster.network.cut_one_way(NodeId(leader), NodeId(gateway)),
            _ => cluster.network.cut_one_way(NodeId(gateway), NodeId(leader)),
        }
        let took = time_to_save(&writer, 5).await;
        println!("seed {seed}: {took:?}");
        assert!(took < ms(10_000), "{took:?}");
        let successor = cluster.leader(gateway).await;
        sleep(ms(30_000)).await;
        cluster.check(0..3).await;
        assert_eq!(cluster.leader(gateway).await, successor);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_cut_from_a_busy_leader_gets_another() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, 3, 3, |_| {}).await;
        let leader = cluster.leader(0).await;
        let stranded = (leader + 1) % 3;
        let writer = Writer::open(cluster.ledger(stranded)).await;
        let busy = Writer::open(cluster.ledger(leader)).await;
        let load = async {
            for seq in 1.. {
                busy.save(seq).await.unwrap();
            }
        };
        cluster.network.cut(NodeId(leader), NodeId(stranded));
        tokio::select! {
            took = time_to_save(&writer, 0) => assert!(took < ms(6000), "seed {seed}: {took:?}"),
            () = load => unreachable!("the load has no end"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_slow_disk_makes_way_unless_all_are_as_slow() {
    for (seed, delay) in (0..6).zip([ms(150), ms(500), ms(1500)].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, 3, 3, |_| {}).await;
        let leader = cluster.leader(0).await;
        let other = (leader + 1) % 3;
        let writer = Writer::open(cluster.ledger(other)).await;
        cluster.nodes[&leader].machine.slow_disk(delay);
        let (start, mut seq) = (Instant::now(), 100);
        while time_to_save(&writer, seq).await > ms(200) {
            seq += 1;
            assert!(seq < 130, "it is still slow");
        }
        println!("seed {seed}, {delay:?}: fast again after {:?}", start.elapsed());

        cluster.nodes.values().for_each(|node| node.machine.slow_disk(ms(200)));
        let successor = cluster.leader(other).await;
        cluster.save(other, 0..40).await;
        assert_eq!(cluster.leader(other).await, successor);
        cluster.check(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_syncs_become_slow_holds_no_batch_for_two_seconds() {
    for (seed, delay) in (0..12).zip([400, 1000, 3000, 60_000].into_iter().cycle()) {
        let voters = if seed < 4 { 3 } else { 6 };
        let cluster = Cluster::new(seed, voters, voters, |_| {}).await;
        let leader = cluster.leader(0).await;
        let writer = Writer::open(cluster.ledger((leader + 1) % 3)).await;
        sleep(ms(4000 + 21 * seed)).await;
        cluster.nodes[&leader].machine.slow_syncs(move |_| ms(delay));
        let save = async |seq| {
            sleep(ms(100 * seq)).await;
            time_to_save(&writer, seq).await
        };
        let longest = futures::future::join_all((0..80).map(save)).await.into_iter().max();
        assert!(longest < Some(ms(2000)), "seed {seed}, {delay} ms: {longest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn waiting_for_absent_workers_costs_no_election() {
    let mut cluster = Cluster::new(1, 9, 3, |_| {}).await;
    cluster.enrol_workers().await;
    (3..9).for_each(|worker| cluster.kill(worker));
    for i in 0..3 {
        cluster.restart(i).await;
    }
    sleep(ms(2000)).await;
    let elections = cluster.ledger(0).elections();
    sleep(ms(20_000)).await;
    assert_eq!(cluster.ledger(0).elections(), elections);
    for worker in 3..9 {
        cluster.restart(worker).await;
    }
    until(|| cluster.ledger(0).leader().is_some()).await;
    let leader = cluster.ledger(0).leader().unwrap();
    cluster.network.cut_one_way(NodeId((leader.0 + 1) % 3), leader);
    let elections = cluster.ledger(leader.0).elections();
    soon(cluster.ledger(leader.0).newest()).await.unwrap();
    assert_eq!(cluster.ledger(leader.0).elections(), elections);
}
