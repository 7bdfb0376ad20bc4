//! Leaders that fail, disks that forget, and what must survive both.

use tallyfold_host::DiskImage;
use tallyfold_ledger::Config;
use tallyfold_model::{Code, NodeId};
use tokio::time::{Instant, sleep};

use crate::harness::*;

pub fn short_log(config: &mut Config) {
    config.checkpoint_entries = 8;
}

/// Three voters' numbers, the leader's first.
async fn by_rank(cluster: &Cluster) -> [u32; 3] {
    let leader = cluster.leader(0).await;
    [leader, (leader + 1) % 3, (leader + 2) % 3]
}

#[tokio::test(start_paused = true)]
async fn service_is_back_within_two_seconds_however_the_leader_is_lost() {
    let faults: [fn(&Cluster, u32); 4] = [
        |cluster, leader| cluster.kill(leader),
        |cluster, leader| cluster.network.pause(NodeId(leader)),
        |cluster, leader| {
            (0..6).for_each(|i| cluster.network.cut_one_way(NodeId(i), NodeId(leader)))
        },
        |cluster, leader| {
            (0..6).for_each(|i| cluster.network.cut_one_way(NodeId(leader), NodeId(i)))
        },
    ];
    for (seed, fault) in (0..16).zip(faults.iter().cycle()) {
        let voters = if seed < 8 { 3 } else { 6 };
        let mut cluster = Cluster::new(seed, voters, voters, |_| {}).await;
        let [leader, other, _] = by_rank(&cluster).await;
        cluster.save(other, 0..5).await;
        let writer = Writer::open(cluster.ledger(other)).await;
        fault(&cluster, leader);
        let lost = Instant::now();
        soon(writer.save(5)).await.unwrap();
        soon(writer.ledger.newest()).await.unwrap();
        println!("seed {seed}: back after {:?}", lost.elapsed());
        assert!(lost.elapsed() < ms(2000));
        cluster.check([other]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_is_deaf_or_restarts_costs_no_election() {
    let mut cluster = Cluster::new(1, 6, 6, |_| {}).await;
    assert_eq!(cluster.leader(0).await, 0);
    let before = cluster.ledger(0).elections();
    (0..6).for_each(|i| cluster.network.cut_one_way(NodeId(i), NodeId(5)));
    sleep(ms(5000)).await;
    cluster.restart(4).await;
    cluster.restart(5).await;
    sleep(ms(5000)).await;
    cluster.network.heal();
    cluster.settle().await;
    soon(cluster.ledger(5).newest()).await.unwrap();
    assert!(cluster.ledgers().all(|ledger| ledger.elections() == before));
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_returns_out_of_the_leader_s_reach_does_not_depose_it() {
    let mut cluster = Cluster::new(1, 6, 6, |_| {}).await;
    let before = cluster.ledger(0).elections();
    cluster.network.cut(NodeId(0), NodeId(5));
    cluster.restart(5).await;
    sleep(ms(3000)).await;
    cluster.network.heal();
    cluster.settle().await;
    soon(cluster.ledger(5).newest()).await.unwrap();
    assert!(cluster.ledgers().all(|ledger| ledger.elections() == before));
}

#[tokio::test(start_paused = true)]
async fn a_leader_cut_off_with_a_minority_gives_no_snapshot() {
    let mut cluster = Cluster::new(2, 6, 6, |_| {}).await;
    assert_eq!(cluster.leader(0).await, 0);
    for (one, other) in [0, 3].into_iter().flat_map(|one| [1, 2, 4, 5].map(|other| (one, other))) {
        cluster.network.cut(NodeId(one), NodeId(other));
    }
    let (leader, follower) = (cluster.ledger(0), cluster.ledger(3));
    tokio::join!(never(leader.newest()), never(follower.newest()), cluster.save(1, 0..5));
    cluster.network.heal();
    cluster.check(0..6).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_comes_up_by_itself_after_all_lose_power() {
    for (seed, voters) in [1, 2, 3, 3, 5, 6, 6].into_iter().enumerate() {
        let mut cluster = Cluster::new(seed as u64, voters, voters, short_log).await;
        for round in 1..4 {
            cluster.save(0, 0..round * 13).await;
            for i in 0..voters {
                cluster.restart(i).await;
            }
            cluster.check(0..voters).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_or_rolled_back_voter_waits_while_one_is_down_and_the_third_lags() {
    for wiped in [true, false] {
        let mut cluster = Cluster::new(3, 3, 3, |_| {}).await;
        let [leader, forgetful, lagging] = by_rank(&cluster).await;
        let old =
            if wiped { DiskImage::default() } else { cluster.nodes[&forgetful].machine.image() };
        cluster.network.isolate(NodeId(lagging));
        cluster.save(leader, 0..20).await;

        cluster.kill(leader);
        cluster.restart_from(forgetful, old).await;
        cluster.network.heal();
        // Together these two are a quorum that knows nothing of the twenty.
        never(cluster.ledger(forgetful).newest()).await;
        never(cluster.ledger(lagging).newest()).await;

        cluster.restart(leader).await;
        cluster.check(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn with_a_site_down_any_other_voter_may_lose_its_disk() {
    for wiped in [1, 2, 4, 5] {
        let mut cluster = Cluster::new(wiped.into(), 6, 6, |_| {}).await;
        cluster.save(0, 0..5).await;
        cluster.kill(0);
        cluster.kill(3);
        cluster.restart_from(wiped, DiskImage::default()).await;
        cluster.save(wiped, 0..10).await;
        cluster.check([1, 2, 4, 5]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lags_beyond_the_log_is_sent_the_state_in_pages() {
    let mut cluster = Cluster::new(4, 3, 3, short_log).await;
    let [leader, lagging, _] = by_rank(&cluster).await;
    cluster.kill(lagging);
    let writer = Writer::open(cluster.ledger(leader)).await;
    let saves = futures::future::join_all((0..5000).map(|seq| writer.save(seq)));
    cluster.acknowledged.extend((0..).zip(soon(saves).await.into_iter().map(Result::unwrap)));
    cluster.save(leader, 5000..5040).await;

    cluster.restart(lagging).await;
    cluster.check([lagging]).await;
    cluster.save(lagging, 4990..5050).await;
    cluster.restart(lagging).await;
    cluster.check([lagging]).await;
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_keeps_a_voter_from_coming_back() {
    let mut cluster = Cluster::new(5, 3, 3, short_log).await;
    for round in 0..40 {
        let victim = round as u32 % 3;
        cluster.save(victim, round * 5..round * 5 + 5).await;
        cluster.kill(victim);
        cluster.nodes[&victim].machine.flip_bit("ledger").unwrap();
        cluster.restart(victim).await;
        cluster.check([victim]).await;
        cluster.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn failing_disks_acknowledge_nothing_and_recover() {
    for voters in [1, 3] {
        let mut cluster = Cluster::new(6, voters, voters, |_| {}).await;
        cluster.save(0, 0..5).await;
        let writer = Writer::open(cluster.ledger(0)).await;
        let failing = || cluster.nodes.values().take(2).map(|node| &node.machine);
        failing().for_each(|machine| machine.fail_syncs(true));
        assert_eq!(soon(writer.save(5)).await.unwrap_err().code, Code::Disk);
        sleep(ms(3000)).await;
        failing().for_each(|machine| machine.fail_syncs(false));
        cluster.settle().await;
        cluster.save(0, 0..10).await;
        for i in 0..voters {
            cluster.restart(i).await;
        }
        cluster.check(0..voters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_request_of_a_gateway_s_last_incarnation_does_not_fence_its_writer() {
    // Whatever the gateway sends in its last 20 ms is held up. At some of these times, that is the request.
    for lived_ms in (0..150).step_by(10) {
        let mut cluster = Cluster::new(1, 3, 3, |_| {}).await;
        let gateway = (cluster.leader(0).await + 1) % 3;
        let opening = tokio::spawn(Writer::open(cluster.ledger(gateway)));
        sleep(ms(lived_ms)).await;
        cluster.network.set_distance(NodeId(gateway), ms(5000));
        sleep(ms(20)).await;
        opening.abort();
        cluster.network.set_distance(NodeId(gateway), ms(0));
        cluster.restart(gateway).await;
        let writer = Writer::open(cluster.ledger(gateway)).await;
        sleep(ms(6000)).await;
        soon(writer.save(0)).await.unwrap();
    }
}
