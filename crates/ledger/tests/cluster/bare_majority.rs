//! Voters that restart and are only just a majority wait for another, until an operator ends that.

use tallyfold_host::DiskImage;
use tallyfold_model::{Code, NodeId, Rights, Token};
use tokio::time::{sleep, timeout};

use crate::harness::*;

async fn expect_wait(cluster: &Cluster, words: &str) {
    for gateway in 0..2 {
        let ledger = cluster.ledger(gateway);
        let (snapshot, ()) = tokio::join!(timeout(ms(30_000), ledger.newest()), sleep(ms(30_000)));
        assert!(!matches!(snapshot, Ok(Ok(_))), "n{gateway} answers");
        let why = ledger.why_stopped().or(ledger.why_waiting()).expect("it gives no reason");
        assert!(why.message.contains(words), "{why}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_operator_ends_the_wait_for_a_dead_voter_and_nothing_is_lost() {
    for (voters, restarted) in [(3, 0..2), (3, 0..1), (3, 1..2), (5, 0..3), (5, 2..3)] {
        let mut cluster = Cluster::new(1, voters, voters, |_| {}).await;
        let dead = voters / 2 + 1..voters;
        cluster.save(0, 0..5).await;
        dead.clone().for_each(|node| cluster.kill(node));
        for node in restarted {
            cluster.restart(node).await;
        }
        expect_wait(&cluster, &format!("waits for n{}", dead.start)).await;

        soon(cluster.ledger(0).accept_loss()).await.unwrap();
        cluster.save(1, 5..10).await;
        soon(cluster.ledger(0).accept_loss()).await.expect("the command may be repeated");
        assert!(!cluster.ledger(1).catalog().has_accepted_loss());
        for node in dead {
            cluster.restart(node).await;
        }
        cluster.settle().await;
        cluster.check(0..voters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_operator_hears_first_if_the_majority_has_forgotten_an_entry() {
    let mut cluster = Cluster::new(2, 4, 3, |_| {}).await;
    cluster.kill(1);
    cluster.save(0, 0..5).await;
    soon(cluster.nodes[&3].follower.next(&Default::default())).await.unwrap();
    cluster.network.isolate(NodeId(2));
    cluster.restart_from(0, DiskImage::default()).await;
    cluster.restart(1).await;
    expect_wait(&cluster, "has forgotten what n3 saw").await;

    cluster.network.heal();
    cluster.settle().await;
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn no_operator_lets_half_of_the_voters_go_on() {
    let mut cluster = Cluster::new(3, 6, 6, |_| {}).await;
    cluster.save(0, 0..5).await;
    (0..6).for_each(|node| cluster.kill(node));
    for node in 0..3 {
        cluster.restart(node).await;
    }
    sleep(ms(15_000)).await;
    let refusal = soon(cluster.ledger(0).accept_loss()).await.unwrap_err();
    assert!(refusal.message.contains("on empty folders"), "{refusal}");
    never(cluster.ledger(0).newest()).await;
}

#[tokio::test(start_paused = true)]
async fn an_operator_has_one_of_two_voters_go_on_with_the_third_node() {
    // Either may lead, and the one that goes may wake with entries that were never committed.
    for (stays, goes, all_restart) in [(0, 1, false), (1, 0, false), (0, 1, true), (1, 0, true)] {
        let mut cluster = Cluster::new(4, 3, 3, |it| it.replace_voter_after = ms(3000)).await;
        cluster.network.isolate(NodeId(2));
        until(|| cluster.ledger(stays).voters() == ids([0, 1])).await;
        cluster.save(stays, 0..5).await;
        let cut_off = Writer::open(cluster.ledger(goes)).await;
        cluster.network.isolate(NodeId(goes));
        never(cut_off.save(100)).await;
        soon(cluster.ledger(stays).accept_loss()).await.expect_err("it is alone");

        cluster.network.heal();
        cluster.network.isolate(NodeId(goes));
        for node in [stays, 2].into_iter().filter(|_| all_restart) {
            cluster.restart(node).await;
        }
        never(cluster.ledger(stays).newest()).await;
        let why = cluster.ledger(stays).why_waiting().unwrap();
        assert!(why.message.contains(&format!("waits for n{goes}")), "{why}");
        soon(cluster.ledger(stays).accept_loss()).await.unwrap();
        cluster.save(2, 5..10).await;
        never(cut_off.ledger.newest()).await;

        cluster.network.heal();
        until(|| cluster.ledger(goes).voters() == ids([0, 1, 2])).await;
        cluster.check(0..3).await;
        assert!(!cluster.ledger(goes).catalog().has_accepted_loss());
    }
}

fn admin(name: &str) -> Token {
    Token { name: name.into(), rights: Rights::ALL }
}

#[test]
fn a_quorum_that_has_lost_its_disks_waits_and_then_names_a_loss() {
    for_seeds(async |seed| {
        let mut cluster = Cluster::new(seed, 3, 3, |_| {}).await;
        cluster.save(2, 0..5).await;
        cluster.kill(2);
        cluster.save(0, 5..10).await;
        (0..2).for_each(|node| cluster.kill(node));
        let (emptied, awaited) = [(0..1, "n1,"), (0..2, "n0, n1,")][seed as usize % 2].clone();
        for node in emptied {
            cluster.restart_from(node, DiskImage::default()).await;
        }
        cluster.restart(2).await;
        let refusal = soon(cluster.ledger(2).newest()).await.unwrap_err();
        assert!(refusal.message.contains(&format!("waits for {awaited}")), "{refusal}");

        sleep(ms(1000)).await;
        soon(cluster.ledger(seed as u32 & 2).accept_loss()).await.unwrap();
        sleep(ms(5000)).await;
        for node in [0, 2] {
            soon(cluster.ledger(node).newest()).await.unwrap();
            assert!(cluster.ledger(node).catalog().has_accepted_loss());
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_presumed_loss_is_named_wherever_its_acceptance_is_interrupted() {
    for (after_ms, all_crash) in (20..1500).step_by(70).flat_map(|it| [(it, true), (it, false)]) {
        let mut cluster = Cluster::new(after_ms, 3, 3, |_| {}).await;
        cluster.save(2, 0..5).await;
        cluster.kill(2);
        cluster.save(0, 5..10).await;
        for node in 0..2 {
            cluster.restart_from(node, DiskImage::default()).await;
        }
        cluster.restart(2).await;
        sleep(ms(15_000)).await;
        let _ = timeout(ms(after_ms), cluster.ledger(2).accept_loss()).await;
        for node in 0..3 {
            sleep(ms(if all_crash { 0 } else { 5000 })).await;
            cluster.restart(node).await;
        }
        let ledger = cluster.ledger(2);
        if soon(ledger.newest()).await.is_err() {
            sleep(ms(1000)).await;
            soon(ledger.accept_loss()).await.unwrap();
            sleep(ms(5000)).await;
        }
        soon(ledger.newest()).await.unwrap();
        assert!(ledger.catalog().has_accepted_loss(), "after {after_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lagging_voter_whose_log_was_moved_away_is_a_witness_beside_an_empty_one() {
    let mut cluster = Cluster::new(10, 3, 3, |_| {}).await;
    cluster.save(1, 0..5).await;
    sleep(ms(2000)).await;
    cluster.kill(1);
    cluster.save(0, 5..10).await;
    let mut disk = cluster.nodes[&1].machine.image();
    disk.files.retain(|path, _| !path.starts_with("ledger/"));
    cluster.restart_from(0, DiskImage::default()).await;
    cluster.restart_from(1, disk).await;
    cluster.restart(2).await;
    cluster.check(0..3).await;
    assert!(!cluster.ledger(0).catalog().has_accepted_loss());
}

#[tokio::test(start_paused = true)]
async fn a_lineage_is_no_witness_even_if_the_best_log_ends_with_its_table() {
    let mut cluster = Cluster::new(11, 3, 3, |_| {}).await;
    cluster.enrol_workers().await;
    cluster.kill(2);
    cluster.save(0, 0..5).await;
    for node in 0..2 {
        let mut disk = cluster.nodes[&node].machine.image();
        disk.files.retain(|path, _| path.starts_with("shards/"));
        cluster.restart_from(node, disk).await;
    }
    cluster.restart(2).await;
    expect_wait(&cluster, "waits for n0, n1").await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_were_started_without_their_disks_lose_nothing_once_those_are_back() {
    let mut cluster = Cluster::new(5, 3, 3, |_| {}).await;
    cluster.enrol_workers().await;
    cluster.save(2, 0..5).await;
    cluster.kill(2);
    cluster.save(0, 5..10).await;
    let disks = [0, 1].map(|node| cluster.nodes[&node].machine.image());
    for keeping_rows in 0..=2 {
        for (node, mut disk) in (0..).zip(disks.clone()) {
            disk.files.retain(|path, _| node < keeping_rows && path.starts_with("shards/"));
            assert_eq!(disk.files.is_empty(), keeping_rows <= node);
            cluster.restart_from(node, disk).await;
        }
        cluster.restart(2).await;
        expect_wait(&cluster, "waits for n0, n1").await;
    }
    for (node, disk) in (0..).zip(disks) {
        cluster.restart_from(node, disk).await;
    }
    cluster.settle().await;
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn no_token_outlasts_entries_that_may_have_revoked_it() {
    let mut cluster = Cluster::new(6, 4, 3, |_| {}).await;
    forget_a_revocation(&mut cluster).await;
    let refusal = cluster.ledger(0).token_in_best_log([1; 32]).await.unwrap_err();
    assert_eq!(refusal.code, Code::Forbidden);
    soon(cluster.ledger(0).accept_loss()).await.unwrap();
    cluster.settle().await;
    soon(cluster.ledger(1).newest()).await.unwrap();
    assert!(cluster.ledger(1).tokens().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_waiting_voter_knows_of_the_tokens_and_revocations_that_it_has_missed() {
    let mut cluster = Cluster::new(7, 3, 3, |_| {}).await;
    soon(cluster.ledger(1).add_token([1; 32], admin("stolen"))).await.unwrap();
    sleep(ms(2000)).await;
    cluster.kill(1);
    soon(cluster.ledger(0).revoke_token("stolen".into())).await.unwrap();
    soon(cluster.ledger(0).add_token([2; 32], admin("operator"))).await.unwrap();
    (0..3).for_each(|node| cluster.kill(node));
    cluster.restart(1).await;
    sleep(ms(2000)).await;
    cluster.ledger(1).token_in_best_log([1; 32]).await.expect_err("it is alone");

    cluster.restart(0).await;
    expect_wait(&cluster, "waits for n2").await;
    for ledger in [0, 1].map(|node| cluster.ledger(node)) {
        assert_eq!(ledger.token_in_best_log([1; 32]).await, Ok(None));
        assert_eq!(ledger.token_in_best_log([2; 32]).await, Ok(Some(admin("operator"))));
    }
    soon(cluster.ledger(1).accept_loss()).await.unwrap();
    soon(cluster.ledger(1).newest()).await.unwrap();
    assert_eq!(cluster.ledger(1).tokens().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn requests_hear_who_is_awaited_though_a_replica_without_a_vote_has_kept_running() {
    let members = (0..3).map(|i| member(i, 3)).chain([gateway(3)]).collect();
    let mut cluster = Cluster::of(8, members, |_| {}).await;
    (0..3).for_each(|node| cluster.kill(node));
    for node in 0..2 {
        cluster.restart(node).await;
    }
    let refusal = soon(cluster.ledger(0).newest()).await.unwrap_err();
    for why in [refusal, cluster.ledger(0).unanswered()] {
        assert!(why.message.contains("waits for n2"), "{why}");
    }
}

async fn forget_a_revocation(cluster: &mut Cluster) {
    soon(cluster.ledger(0).add_token([1; 32], admin("stolen"))).await.unwrap();
    sleep(ms(2000)).await;
    let disks = [0, 1, 2].map(|node| cluster.nodes[&node].machine.image());
    soon(cluster.ledger(0).revoke_token("stolen".into())).await.unwrap();
    cluster.save(0, 0..5).await;
    cluster.enrol_workers().await;
    (0..3).for_each(|node| cluster.kill(node));
    for (node, disk) in (0..).zip(disks) {
        cluster.restart_from(node, disk).await;
    }
    expect_wait(cluster, "has forgotten").await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_worker_whose_partitions_have_gone_to_others_is_not_awaited() {
    let mut cluster = Cluster::new(12, 4, 3, |_| {}).await;
    cluster.save(0, 0..5).await;
    cluster.kill(3);
    let (ledger, [dead, heir]) = (cluster.ledger(0), [3, 0].map(NodeId));
    for (&id, before) in
        ledger.layout().partitions.iter().filter(|it| it.1.replicas.contains(&dead))
    {
        let epoch = ledger.replace_replica(id, before.epoch, Some(dead), Some(heir)).await.unwrap();
        ledger.release(id, epoch, dead).await.unwrap();
    }
    (0..3).for_each(|node| cluster.kill(node));
    for node in 0..3 {
        cluster.restart(node).await;
    }
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn voters_without_a_log_hear_of_the_only_one_that_has_it_though_that_is_no_seed() {
    let mut cluster = Cluster::new(13, 5, 5, |_| {}).await;
    cluster.save(3, 0..5).await;
    sleep(ms(2000)).await;
    (0..5).for_each(|node| cluster.kill(node));
    for node in 0..5 {
        let mut disk = cluster.nodes[&node].machine.image();
        disk.files.retain(|path, _| node == 3 || !path.starts_with("ledger/"));
        cluster.restart_from(node, disk).await;
    }
    cluster.check(0..5).await;
}

#[tokio::test(start_paused = true)]
async fn an_accepted_loss_excuses_the_absent_for_one_restart() {
    let mut cluster = Cluster::new(14, 4, 3, |_| {}).await;
    sleep(ms(2000)).await;
    let disks = [0, 1].map(|node| cluster.nodes[&node].machine.image());
    cluster.save(0, 0..5).await;
    cluster.enrol_workers().await;
    cluster.kill(2);
    for (node, disk) in (0..).zip(disks) {
        cluster.restart_from(node, disk).await;
    }
    expect_wait(&cluster, "first start n2").await;
    soon(cluster.ledger(0).accept_loss()).await.unwrap();
    for is_excused in [true, false] {
        for node in 0..2 {
            cluster.restart(node).await;
        }
        assert_eq!(soon(cluster.ledger(0).newest()).await.is_ok(), is_excused);
    }
}
