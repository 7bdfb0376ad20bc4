//! Voters that change while others are cut off, restart or forget.

use tallyfold_host::DiskImage;
use tallyfold_ledger::Config;
use tallyfold_model::NodeId;
use tokio::time::{sleep, timeout};

use crate::harness::*;

/// Three of six are a majority of five, and need meet four of the six in only one voter.
#[tokio::test(start_paused = true)]
async fn half_of_six_voters_cannot_commit_by_becoming_five_and_then_forget() {
    let all_seeds = |config: &mut Config| config.seeds.extend((3..6).map(|i| member(i, 0).peer));
    let mut cluster = Cluster::new(1, 6, 6, all_seeds).await;
    assert_eq!(cluster.leader(0).await, 0);
    let writer = Writer::open(cluster.ledger(0)).await;
    // The leader's next entry only notes that the node is retiring. The one after takes its vote.
    let retired = writer.ledger.retire(NodeId(5)).await.unwrap();
    until(|| writer.ledger.applied() > retired).await;
    for (near, far) in (0..3).flat_map(|near| (3..6).map(move |far| (near, far))) {
        cluster.network.cut(NodeId(near), NodeId(far));
    }
    if let Ok(Ok(snapshot)) = timeout(ms(3000), writer.save(0)).await {
        cluster.acknowledged.insert(0, snapshot);
    }

    cluster.kill(0);
    cluster.kill(1);
    cluster.restart_from(2, DiskImage::default()).await;
    cluster.network.heal();
    // These four are a majority of the six, and none of them has heard of a change.
    cluster.save(2, 1..5).await;
    cluster.check(2..6).await;

    cluster.restart(0).await;
    cluster.restart(1).await;
    until(|| !cluster.ledger(0).voters().contains(&NodeId(5))).await;
    cluster.check(0..6).await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_all_lose_power_do_not_wait_for_one_that_they_have_replaced() {
    let impatient = |config: &mut Config| config.replace_voter_after = ms(3000);
    let mut cluster = Cluster::new(2, 3, 3, impatient).await;
    cluster.add(3, gateway(3), impatient).await;
    cluster.settle().await;
    cluster.kill(0);
    until(|| cluster.ledger(1).voters() == ids([1, 2, 3])).await;
    cluster.save(1, 0..5).await;

    for i in 1..4 {
        cluster.restart(i).await;
    }
    cluster.check(1..4).await;
}

#[tokio::test(start_paused = true)]
async fn a_former_voter_with_an_empty_disk_does_not_help_an_old_disk_to_forget() {
    let impatient = |config: &mut Config| config.replace_voter_after = ms(3000);
    let mut cluster = Cluster::new(2, 3, 3, impatient).await;
    cluster.add(3, gateway(3), impatient).await;
    cluster.settle().await;
    let old = cluster.nodes[&1].machine.image();
    cluster.kill(0);
    until(|| cluster.ledger(1).voters() == ids([1, 2, 3])).await;
    cluster.network.isolate(NodeId(2));
    cluster.save(1, 0..5).await;

    // Of those who have the batches, one is cut off and the other goes back to when n0 had a vote.
    cluster.network.heal();
    cluster.network.isolate(NodeId(3));
    cluster.restart_from(1, old).await;
    cluster.restart_from(0, DiskImage::default()).await;
    for node in 0..3 {
        let newest = timeout(ms(20_000), cluster.ledger(node).newest()).await;
        if matches!(newest, Ok(Ok(_))) {
            cluster.check([node]).await;
        }
    }
    cluster.network.heal();
    cluster.check(0..4).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_restored_to_when_it_was_alone_finds_the_others_by_its_seeds() {
    let mut cluster = Cluster::new(3, 1, 1, |_| {}).await;
    cluster.save(0, 0..5).await;
    let alone = cluster.nodes[&0].machine.image();
    for i in 1..3 {
        cluster.add(i, member(i, 3), |_| {}).await;
    }
    until(|| cluster.ledger(0).voters() == ids([0, 1, 2])).await;
    sleep(ms(1000)).await;
    cluster.save(1, 5..10).await;

    cluster.restart_from(0, alone).await;
    cluster.check([0]).await;
    cluster.save(0, 10..15).await;
    cluster.check(0..3).await;
}

/// The leader that retires goes on writing for a moment, and so may end with the best log of all.
#[tokio::test(start_paused = true)]
async fn voters_that_all_lose_power_just_as_their_leader_retires_elect_another() {
    for voters in [2, 3] {
        // By its checkpoint it will know that the change is committed, and so never campaign again.
        let eager = |config: &mut Config| config.checkpoint_entries = 1;
        let mut cluster = Cluster::new(4, voters, voters, eager).await;
        assert_eq!(cluster.leader(0).await, 0);
        let writer = Writer::open(cluster.ledger(0)).await;
        writer.ledger.retire(NodeId(0)).await.unwrap();
        until(|| !cluster.ledger(1).voters().contains(&NodeId(0))).await;
        // Long enough for it to hear that they have the change.
        sleep(ms(30)).await;
        cluster.network.isolate(NodeId(0));
        timeout(ms(300), writer.save(0)).await.unwrap_err();

        for i in 0..voters {
            cluster.restart(i).await;
        }
        cluster.network.heal();
        cluster.save(1, 0..5).await;
        cluster.check(1..voters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_without_a_vote_makes_way_and_keeps_no_voter_from_returning() {
    let mut cluster = Cluster::new(5, 6, 6, |_| {}).await;
    assert_eq!(cluster.leader(0).await, 0);
    cluster.ledger(0).retire(NodeId(0)).await.unwrap();
    until(|| cluster.ledger(1).voters() == ids([1, 2, 3, 4, 5])).await;
    cluster.restart(1).await;
    cluster.settle().await;
    assert_ne!(cluster.leader(1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_spare_that_has_just_died_takes_no_vote() {
    let mut cluster = Cluster::new(6, 3, 3, |_| {}).await;
    cluster.add(3, gateway(3), |_| {}).await;
    cluster.settle().await;
    sleep(ms(1000)).await;
    cluster.kill(3);
    cluster.ledger(0).retire(NodeId(2)).await.unwrap();
    sleep(ms(5000)).await;
    assert_eq!(cluster.ledger(0).voters(), ids([0, 1, 2]));
    cluster.restart(3).await;
    until(|| cluster.ledger(0).voters() == ids([0, 1, 3])).await;
}
