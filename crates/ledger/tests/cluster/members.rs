//! Founding a cluster, and nodes that join, leave, or do not belong.

use std::collections::BTreeSet;

use tallyfold_host::{Host, MemoryMachine};
use tallyfold_ledger::{Config, Cursor};
use tallyfold_model::*;

use crate::{feed::step, harness::*};

#[tokio::test(start_paused = true)]
async fn only_init_creates_a_cluster_and_only_once() {
    let members: Vec<_> = (0..3).map(|i| member(i, 3)).collect();
    let mut cluster = Cluster::unfounded(1, members.clone(), |_| {}).await;
    never(cluster.ledger(0).newest()).await;
    cluster.ledger(0).init(members.clone()).await.unwrap();
    soon(cluster.ledger(1).newest()).await.unwrap();

    cluster.nodes.get_mut(&0).unwrap().config.seeds.clear();
    cluster.restart_from(0, Default::default()).await;
    assert_eq!(cluster.ledger(0).init(members).await.unwrap_err().code, Code::AlreadyExists);
    assert!(!cluster.ledger(0).is_founded());
}

#[tokio::test(start_paused = true)]
async fn a_disk_from_another_cluster_is_refused() {
    let (mut ours, theirs) =
        (Cluster::new(2, 3, 3, |_| {}).await, Cluster::new(3, 3, 3, |_| {}).await);
    ours.restart_from(1, theirs.nodes[&1].machine.image()).await;
    assert_eq!(soon(ours.ledger(1).refused()).await.code, Code::AlreadyExists);
    ours.save(0, 0..3).await;
    ours.check([0, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_join_through_seeds_but_not_under_an_id_in_use() {
    let mut cluster = Cluster::new(4, 4, 3, |config| config.checkpoint_entries = 4).await;
    cluster.save(0, 0..30).await;
    cluster.add(4, gateway(4), |_| {}).await;
    cluster.add(5, member(5, 0), |_| {}).await;
    cluster.check([4]).await;
    assert_eq!(cluster.ledger(4).voters(), ids([0, 1, 2]));
    let update = step(&cluster.nodes[&5].follower, &mut Cursor::new()).await;
    assert_eq!(update.layout.members.len(), 6);

    cluster.add(6, Member { peer: "elsewhere:1".into(), ..member(3, 3) }, |_| {}).await;
    let refusal = soon(cluster.nodes[&6].follower.next(&Cursor::new())).await.unwrap_err();
    assert!(refusal.message.contains("n3 at host3:1"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_stays_dead_is_replaced_and_may_come_back() {
    let impatient = |config: &mut Config| config.replace_voter_after = ms(3000);
    let mut cluster = Cluster::new(5, 3, 3, impatient).await;
    cluster.add(3, gateway(3), impatient).await;
    cluster.settle().await;
    cluster.kill(0);
    until(|| cluster.ledger(1).voters() == ids([1, 2, 3])).await;
    let ledger = cluster.ledger(1);
    let epoch =
        ledger.replace_replica(PartitionId(0), Snapshot(0), Some(NodeId(0)), None).await.unwrap();
    ledger.release(PartitionId(0), epoch, NodeId(0)).await.unwrap();
    ledger.remove(NodeId(0)).await.unwrap();

    cluster.kill(2);
    cluster.save(3, 0..5).await;
    cluster.restart(0).await;
    cluster.check([0, 1, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_retired_leader_hands_over_and_can_never_rejoin() {
    let mut cluster = Cluster::new(6, 3, 3, |_| {}).await;
    cluster.add(3, gateway(3), |_| {}).await;
    cluster.settle().await;
    let ledger = cluster.ledger(1);
    ledger.retire(NodeId(0)).await.unwrap();
    until(|| ledger.voters() == ids([1, 2, 3])).await;
    let epoch =
        ledger.replace_replica(PartitionId(0), Snapshot(0), Some(NodeId(0)), None).await.unwrap();
    ledger.release(PartitionId(0), epoch, NodeId(0)).await.unwrap();
    ledger.remove(NodeId(0)).await.unwrap();
    assert!(soon(cluster.ledger(0).refused()).await.message.contains("retired"));
    cluster.save(3, 0..5).await;
    cluster.check(1..4).await;
}

#[tokio::test(start_paused = true)]
async fn five_voters_less_one_that_retires_can_still_lose_a_site() {
    let mut cluster = Cluster::new(7, 5, 5, |_| {}).await;
    cluster.settle().await;
    let ledger = cluster.ledger(1);
    ledger.retire(NodeId(4)).await.unwrap();
    until(|| !ledger.voters().contains(&NodeId(4))).await;

    cluster.kill(0);
    cluster.kill(3);
    cluster.save(1, 0..5).await;
    cluster.check([1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_its_ledger_founds_no_other_cluster() {
    let mut cluster = Cluster::new(8, 1, 1, |_| {}).await;
    let mut disk = cluster.nodes[&0].machine.image();
    disk.files.retain(|path, _| !path.starts_with("ledger/"));
    cluster.restart_from(0, disk).await;
    let refusal = cluster.ledger(0).init(vec![member(0, 1)]).await.unwrap_err();
    assert_eq!(refusal.code, Code::AlreadyExists);
}

#[tokio::test(start_paused = true)]
async fn a_node_without_seeds_admits_no_other() {
    let mut cluster = Cluster::new(9, 1, 1, |config| config.seeds.clear()).await;
    cluster.add(1, member(1, 3), |_| {}).await;
    assert!(soon(cluster.ledger(1).refused()).await.message.contains("seeds"));
    cluster.save(0, 0..3).await;
}

#[tokio::test(start_paused = true)]
async fn a_seed_that_has_founded_another_cluster_does_not_stop_this_one() {
    let mut cluster = Cluster::new(10, 5, 5, |config| config.seeds.truncate(1)).await;
    cluster.save(1, 0..3).await;
    cluster.nodes.get_mut(&0).unwrap().config.seeds.clear();
    cluster.restart_from(0, Default::default()).await;
    cluster.ledger(0).init(vec![member(0, 5)]).await.unwrap();
    for i in 1..5 {
        cluster.restart(i).await;
    }
    never(cluster.ledger(1).refused()).await;
    cluster.check(1..5).await;
}

#[tokio::test(start_paused = true)]
async fn no_cluster_is_founded_over_rows() {
    let founders: Vec<_> = (0..2).map(|i| member(i, 1)).collect();
    let tune = |config: &mut Config| config.has_rows = config.me.id == NodeId(1);
    let cluster = Cluster::unfounded(1, founders.clone(), tune).await;
    let refusal = cluster.ledger(0).init(founders).await.unwrap_err();
    assert!(refusal.message.contains("n1: its folder has rows"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_keep_their_folders_may_change_their_addresses() {
    let mut cluster = Cluster::new(21, 4, 3, |_| {}).await;
    cluster.save(0, 0..5).await;
    // First one voter, and then all nodes at once.
    for (round, moving) in [(1, 1..2), (2, 0..4)] {
        for i in moving.clone() {
            cluster.kill(i);
            cluster.nodes.get_mut(&i).unwrap().config.me.peer = format!("moved{i}:{round}");
        }
        let peers = Vec::from_iter(cluster.nodes.values().map(|node| node.config.me.peer.clone()));
        for i in moving {
            cluster.nodes.get_mut(&i).unwrap().config.seeds = peers[..3].to_vec();
            cluster.nodes.get_mut(&i).unwrap().config.has_moved = true;
            cluster.restart(i).await;
        }
        step(&cluster.nodes[&3].follower, &mut Cursor::new()).await;
        until(|| cluster.ledger(0).layout().members.values().map(|it| &it.peer).eq(&peers)).await;
        cluster.settle().await;
        cluster.save(1, 5 * round..5 * round + 5).await;
        cluster.check(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_has_moved_comes_back_on_a_disk_from_before_its_move() {
    let mut cluster = Cluster::new(24, 3, 3, |_| {}).await;
    cluster.save(0, 0..5).await;
    let before = cluster.nodes[&1].machine.image();
    cluster.kill(1);
    let config = &mut cluster.nodes.get_mut(&1).unwrap().config;
    (config.me.peer, config.has_moved) = ("moved:1".into(), true);
    cluster.restart(1).await;
    until(|| cluster.ledger(0).layout().members[&NodeId(1)].peer == "moved:1").await;
    cluster.save(1, 5..10).await;

    cluster.nodes.get_mut(&1).unwrap().config.has_moved = false;
    cluster.restart_from(1, before).await;
    cluster.check(0..3).await;
}

/// Restarts a node at another address, and waits until the layout has that.
async fn move_away(cluster: &mut Cluster, i: u32) {
    cluster.kill(i);
    let config = &mut cluster.nodes.get_mut(&i).unwrap().config;
    (config.me.peer, config.has_moved) = (format!("moved:{i}"), true);
    cluster.restart(i).await;
    until(|| cluster.ledger(0).layout().members[&NodeId(i)].peer.starts_with("moved")).await;
}

#[tokio::test(start_paused = true)]
async fn two_voters_that_have_moved_come_back_together_on_disks_from_before() {
    for is_told in [false, true] {
        let mut cluster = Cluster::new(25, 3, 3, |_| {}).await;
        cluster.save(0, 0..5).await;
        let before = [1, 2].map(|i| (i, cluster.nodes[&i].machine.image()));
        for i in [1, 2] {
            move_away(&mut cluster, i).await;
            cluster.settle().await;
        }
        cluster.save(0, 5..10).await;

        (0..3).for_each(|i| cluster.kill(i));
        for (i, disk) in before {
            cluster.nodes.get_mut(&i).unwrap().config.has_moved = is_told;
            cluster.restart_from(i, disk).await;
        }
        cluster.restart(0).await;
        cluster.check(0..3).await;
    }
}

/// Raft's membership takes an address from the layout only at the leader's next look.
#[test]
fn voters_come_back_at_addresses_that_only_the_layout_has() {
    for_seeds(async |seed| {
        let mut cluster = Cluster::new(seed, 3, 3, |_| {}).await;
        cluster.save(0, 0..5).await;
        let before = [1, 2].map(|i| (i, cluster.nodes[&i].machine.image()));
        for i in [1, 2] {
            cluster.settle().await;
            move_away(&mut cluster, i).await;
        }

        (0..3).for_each(|i| cluster.kill(i));
        for (i, disk) in before {
            cluster.nodes.get_mut(&i).unwrap().config.has_moved = false;
            match seed % 2 {
                0 => cluster.restart_from(i, disk).await,
                _ => cluster.restart(i).await,
            }
        }
        cluster.restart(0).await;
        cluster.check(0..3).await;
    });
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_folder_cannot_take_the_place_of_a_node_that_is_running() {
    let mut cluster = Cluster::new(22, 3, 3, |_| {}).await;
    cluster
        .add(TWIN, Member { peer: "elsewhere:1".into(), ..member(2, 3) }, |it| it.has_moved = true)
        .await;
    cluster.restart_from(TWIN, cluster.nodes[&2].machine.image()).await;
    assert!(soon(cluster.ledger(TWIN).refused()).await.message.contains("n2 at host2:1"));
    cluster.save(2, 0..5).await;
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn with_one_of_three_voters_long_dead_another_may_restart() {
    let mut cluster = Cluster::new(11, 3, 3, |config| config.replace_voter_after = ms(3000)).await;
    cluster.kill(2);
    cluster.save(0, 0..5).await;
    tokio::time::sleep(ms(10_000)).await;
    cluster.restart_from(1, Default::default()).await;
    cluster.check(0..2).await;
    cluster.restart(2).await;
    until(|| cluster.ledger(0).voters() == ids([0, 1, 2])).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_wakes_after_another_process_has_taken_its_place_stops() {
    for peer in ["host3:1", "elsewhere:1"] {
        let mut cluster = Cluster::new(12, 4, 3, |_| {}).await;
        let (former, mut cursor) = (cluster.nodes[&3].follower.clone(), Cursor::new());
        step(&former, &mut cursor).await;
        let copy = cluster.nodes[&3].machine.image();
        cluster
            .add(TWIN, Member { peer: peer.into(), ..member(3, 3) }, |it| it.has_moved = true)
            .await;
        if peer != "host3:1" {
            // Nothing answers for it at its old address, while a copy of its folder starts elsewhere.
            cluster.kill(TWIN);
            let old_address = Member { id: NodeId(9), ..member(3, 3) };
            cluster.network.take_address(&old_address, Host::new(MemoryMachine::new(0)));
            cluster.restart_from(TWIN, copy).await;
        }
        step(&cluster.nodes[&TWIN].follower, &mut Cursor::new()).await;
        tokio::time::sleep(ms(5000)).await;
        step(&former, &mut cursor).await;
        let refusal = soon(former.refused()).await;
        assert!(refusal.message.contains("another process runs as n3"), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_folder_does_not_take_the_place_of_a_node_that_restarts() {
    let mut cluster = Cluster::new(23, 3, 3, |_| {}).await;
    let copy = cluster.nodes[&2].machine.image();
    cluster.add(TWIN, Member { peer: "elsewhere:1".into(), ..member(2, 3) }, |_| {}).await;
    cluster.kill(2);
    cluster.restart_from(TWIN, copy).await;
    tokio::time::sleep(ms(10_000)).await;
    assert_eq!(cluster.ledger(0).layout().members[&NodeId(2)].peer, "host2:1");
    cluster.kill(TWIN);
    cluster.restart(2).await;
    cluster.save(2, 0..5).await;
    cluster.check(0..3).await;
}

/// A worker asks to move, and what its gateway then sends is held up. Meanwhile it starts at `last`.
/// Gives each address that the ledger may have for it in the end.
async fn addresses_after_a_late_move(last: &str, has_moved: bool) -> BTreeSet<String> {
    let mut addresses = BTreeSet::new();
    // At one of these times, what is held up is the move.
    for lived_ms in (90..210).step_by(10) {
        let mut cluster = Cluster::new(1, 5, 3, |_| {}).await;
        cluster.enrol_workers().await;
        let config = &mut cluster.nodes.get_mut(&4).unwrap().config;
        (config.me.peer, config.has_moved) = ("second:1".into(), true);
        cluster.restart(4).await;
        let follower = cluster.nodes[&4].follower.clone();
        let joining = tokio::spawn(async move { follower.next(&Cursor::new()).await.map(drop) });
        tokio::time::sleep(ms(lived_ms)).await;
        cluster.network.set_distance(NodeId(1), ms(5000));
        tokio::time::sleep(ms(30)).await;
        joining.abort();
        cluster.network.set_distance(NodeId(1), ms(0));
        cluster.kill(4);
        cluster.restart(1).await;
        let config = &mut cluster.nodes.get_mut(&4).unwrap().config;
        (config.me.peer, config.has_moved) = (last.into(), has_moved);
        cluster.restart(4).await;
        step(&cluster.nodes[&4].follower, &mut Cursor::new()).await;
        tokio::time::sleep(ms(8000)).await;
        addresses.insert(cluster.ledger(0).layout().members[&NodeId(4)].peer.clone());
    }
    addresses
}

#[tokio::test(start_paused = true)]
async fn a_late_move_does_not_displace_a_node_that_has_moved_on() {
    assert_eq!(addresses_after_a_late_move("third:1", true).await, ["third:1".into()].into());
}

#[tokio::test(start_paused = true)]
async fn a_late_move_does_not_displace_a_node_that_has_gone_back() {
    for has_moved in [true, false] {
        let addresses = addresses_after_a_late_move("host4:1", has_moved).await;
        assert_eq!(addresses, ["host4:1".into()].into());
    }
}
