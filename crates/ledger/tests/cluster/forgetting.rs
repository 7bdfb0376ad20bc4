//! Ledgers that have forgotten what they confirmed, and the nodes that remember it.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use tallyfold_host::DiskImage;
use tallyfold_ledger::{Config, Cursor, Ledger, Outdated};
use tallyfold_model::{Code, NodeId, PartitionId};
use tallyfold_net::{Method, Purpose, Request};
use tokio::time::{sleep, timeout};

use crate::{damage::log_of, faults::short_log, feed::step, harness::*};

/// Checks that a replica gives no snapshot, and says why.
pub async fn has_stopped(ledger: Ledger) {
    let refusal = soon(ledger.newest()).await.unwrap_err();
    assert!(refusal.message.contains("has forgotten"), "{refusal}");
}

/// Follows the ledger on a worker until it has seen all batches.
async fn follow(cluster: &Cluster, worker: u32) -> Cursor {
    let (newest, mut cursor) = (*cluster.acknowledged.values().max().unwrap(), Cursor::new());
    while step(&cluster.nodes[&worker].follower, &mut cursor).await.through < newest {}
    sleep(ms(2000)).await;
    cursor
}

/// Of three voters, one missed the last batches and two are put back to before them. The worker n3
/// saw those. Gives its cursor, and the disk that n0 had.
async fn forget(cluster: &mut Cluster, is_worker_away: bool) -> (Cursor, DiskImage) {
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [0, 1].map(|i| cluster.nodes[&i].machine.image());
    cluster.kill(2);
    cluster.save(0, 5..20).await;
    let cursor = follow(cluster, 3).await;
    let newest = cluster.nodes[&0].machine.image();
    if is_worker_away {
        cluster.network.isolate(NodeId(3));
    }
    (0..2).for_each(|i| cluster.kill(i));
    for (i, disk) in (0..).zip(old) {
        cluster.restart_from(i, disk).await;
    }
    cluster.restart(2).await;
    (cursor, newest)
}

#[tokio::test(start_paused = true)]
async fn a_single_node_whose_log_is_cut_stops_until_it_has_it_back() {
    let mut cluster = Cluster::new(1, 1, 1, |_| {}).await;
    cluster.save(0, 0..40).await;
    sleep(ms(2000)).await;
    let whole = cluster.nodes[&0].machine.image();
    let mut cut = whole.clone();
    let log = log_of(&mut cut);
    log.truncate(log.len() / 2);
    cluster.restart_from(0, cut).await;
    has_stopped(cluster.ledger(0)).await;
    cluster.restart(0).await;
    has_stopped(cluster.ledger(0)).await;

    cluster.restart_from(0, whole).await;
    cluster.check([0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_high_water_mark_that_cannot_be_read_is_not_taken_for_none() {
    let mut cluster = Cluster::new(1, 1, 1, |_| {}).await;
    cluster.save(0, 0..40).await;
    sleep(ms(2000)).await;
    let mut cut = cluster.nodes[&0].machine.image();
    let log = log_of(&mut cut);
    log.truncate(log.len() / 2);
    cluster.kill(0);
    let machine = cluster.nodes[&0].machine.restart_from(cut);
    machine.fail_reads(Some("witness/"));
    let started = cluster.try_start(0, cluster.nodes[&0].config.clone(), machine.clone()).await;
    let refusal = started.unwrap_err();
    assert!(refusal.message.contains("witness/replica"), "{refusal}");

    machine.fail_reads(None);
    cluster.restart(0).await;
    has_stopped(cluster.ledger(0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_does_not_speak_for_a_worker_whose_high_water_mark_it_cannot_read() {
    let mut cluster = Cluster::new(1, 1, 1, |_| {}).await;
    cluster.save(0, 0..40).await;
    follow(&cluster, 0).await;
    let mut cut = cluster.nodes[&0].machine.image();
    cut.files.remove("witness/replica");
    let log = log_of(&mut cut);
    log.truncate(log.len() / 2);
    cluster.restart_from(0, cut).await;
    cluster.nodes[&0].machine.fail_reads(Some("witness/worker"));
    let answer = timeout(ms(10_000), cluster.ledger(0).newest()).await;
    assert!(!matches!(answer, Ok(Ok(_))), "{answer:?}");

    cluster.nodes[&0].machine.fail_reads(None);
    sleep(ms(5000)).await;
    has_stopped(cluster.ledger(0)).await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_forget_together_are_stopped_by_a_worker_until_one_is_restored() {
    let mut cluster = Cluster::new(2, 4, 3, |_| {}).await;
    let (_, newest) = forget(&mut cluster, false).await;
    for i in 0..3 {
        has_stopped(cluster.ledger(i)).await;
    }

    (0..3).for_each(|i| cluster.kill(i));
    cluster.restart_from(0, newest).await;
    for i in 1..3 {
        let mut disk = cluster.nodes[&i].machine.image();
        disk.files.retain(|path, _| !path.starts_with("ledger/"));
        cluster.restart_from(i, disk).await;
    }
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn a_high_water_mark_that_comes_late_obeys_no_ledger_that_has_reused_its_snapshots() {
    let mut cluster = Cluster::new(3, 4, 3, |_| {}).await;
    let (cursor, _) = forget(&mut cluster, true).await;
    waits_for(cluster.ledger(0), "n3").await;
    cluster.ledger(0).accept_loss().await.unwrap();
    cluster.save(0, 100..140).await;
    cluster.network.heal();
    never(cluster.nodes[&3].follower.next(&cursor)).await;
    has_stopped(cluster.ledger(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_gateway_keeps_the_last_true_log_from_a_leader_that_lacks_it() {
    let mut cluster = Cluster::new(4, 3, 3, |_| {}).await;
    cluster.add(3, gateway(3), |_| {}).await;
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [0, 1, 2].map(|i| cluster.nodes[&i].machine.image());
    cluster.save(3, 5..20).await;
    cluster.check([3]).await;
    let applied = cluster.ledger(3).applied();

    cluster.network.isolate(NodeId(3));
    (0..3).for_each(|i| cluster.kill(i));
    for (i, disk) in (0..).zip(old) {
        cluster.restart_from(i, disk).await;
    }
    waits_for(cluster.ledger(0), "n3").await;
    cluster.ledger(0).accept_loss().await.unwrap();
    cluster.save(0, 100..140).await;
    cluster.network.heal();
    sleep(ms(10_000)).await;
    has_stopped(cluster.ledger(0)).await;
    assert_eq!(cluster.ledger(3).applied(), applied);
}

#[tokio::test(start_paused = true)]
async fn a_voter_restored_to_when_it_was_alone_waits_for_its_seeds() {
    let mut cluster = Cluster::new(5, 1, 1, |_| {}).await;
    cluster.save(0, 0..5).await;
    let alone = cluster.nodes[&0].machine.image();
    for i in 1..3 {
        cluster.add(i, member(i, 3), |_| {}).await;
    }
    until(|| cluster.ledger(0).voters() == ids([0, 1, 2])).await;
    sleep(ms(1000)).await;
    cluster.save(1, 5..10).await;

    (1..3).for_each(|i| cluster.kill(i));
    cluster.restart_from(0, alone).await;
    timeout(ms(60_000), cluster.ledger(0).newest()).await.unwrap_err();
    for i in 1..3 {
        cluster.restart(i).await;
    }
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_waits_for_a_seed_that_had_no_vote_when_its_disk_was_written() {
    // In three sites the gateways would vote too.
    let members = (0..4).map(|i| tallyfold_model::Member { site: "s0".into(), ..member(i, 1) });
    let mut cluster = Cluster::of(5, members.collect(), |_| {}).await;
    cluster.save(0, 0..5).await;
    cluster.nodes.get_mut(&0).unwrap().config.seeds = vec!["host1:1".into(), "host3:1".into()];
    // A gateway, and then a worker.
    for seed in [1, 3] {
        cluster.kill(seed);
        cluster.restart(0).await;
        timeout(ms(60_000), cluster.ledger(0).newest()).await.unwrap_err();
        cluster.restart(seed).await;
        cluster.check([0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_has_shrunk_to_one_waits_only_for_the_seeds_that_it_is_given() {
    for checkpoint_entries in [|_: &mut Config| {}, |it: &mut Config| it.checkpoint_entries = 1] {
        let mut cluster = Cluster::new(6, 3, 3, checkpoint_entries).await;
        let ledger = cluster.ledger(0);
        for leaver in [2, 1].map(NodeId) {
            let id = PartitionId(0);
            ledger.retire(leaver).await.unwrap();
            let epoch = ledger.layout().partitions[&id].epoch;
            let epoch = ledger.replace_replica(id, epoch, Some(leaver), None).await.unwrap();
            ledger.release(id, epoch, leaver).await.unwrap();
            until(|| !ledger.voters().contains(&leaver)).await;
            ledger.remove(leaver).await.unwrap();
            sleep(ms(1000)).await;
            cluster.kill(leaver.0);
        }
        cluster.save(0, 0..10).await;
        // A later voter may have the address of one that has left.
        cluster.restart(0).await;
        never(cluster.ledger(0).newest()).await;

        cluster.nodes.get_mut(&0).unwrap().config.seeds = vec!["host0:1".into()];
        cluster.restart(0).await;
        cluster.check([0]).await;

        cluster.nodes.get_mut(&0).unwrap().config.seeds = vec!["later:1".into()];
        cluster.restart(0).await;
        never(cluster.ledger(0).newest()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn once_a_loss_is_accepted_its_high_water_marks_give_way() {
    let mut cluster = Cluster::new(7, 4, 3, |_| {}).await;
    assert_eq!(cluster.ledger(1).accept_loss().await.unwrap_err().code, Code::BadRequest);
    let (cursor, _) = forget(&mut cluster, false).await;
    has_stopped(cluster.ledger(1)).await;
    cluster.ledger(1).accept_loss().await.unwrap();
    assert!(cluster.nodes[&3].follower.outdated().is_some(), "it could still answer queries");
    cluster.settle().await;

    let high_water_mark = cluster.nodes[&3].follower.clone();
    assert_eq!(soon(high_water_mark.next(&cursor)).await.unwrap_err().code, Code::Expired);
    assert_eq!(high_water_mark.outdated(), Some(Outdated::Rows));
    cluster.acknowledged.retain(|&seq, _| seq < 5);
    for i in 0..4 {
        cluster.restart(i).await;
    }
    cluster.save(0, 0..10).await;
    cluster.check(0..3).await;
    let table = cluster.ledger(2).catalog().table("t").unwrap().clone();
    assert!(matches!(&table.losses[..], [loss] if loss.is_of_unknown_size()));
}

/// The worker n3 has followed entries that are forgotten, and starts without its high-water mark
/// once the ledger has passed them. It is down or only idle while the loss is accepted.
async fn return_without_high_water_mark(is_down: bool) {
    let mut cluster = Cluster::new(16, 5, 3, |_| {}).await;
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [0, 1, 2].map(|i| cluster.nodes[&i].machine.image());
    cluster.save(0, 5..20).await;
    let cursor = follow(&cluster, 3).await;
    follow(&cluster, 4).await;
    let mut disk = cluster.nodes[&3].machine.image();
    disk.files.retain(|path, _| !path.starts_with("witness/") && path != "shards/lineage");
    (0..4).for_each(|i| cluster.kill(i));
    for (i, disk) in (0..).zip(old) {
        cluster.restart_from(i, disk).await;
    }
    cluster.nodes.get_mut(&3).unwrap().config.has_rows = true;
    if !is_down {
        cluster.restart_from(3, disk.clone()).await;
    }
    has_stopped(cluster.ledger(0)).await;
    cluster.ledger(0).accept_loss().await.unwrap();
    cluster.acknowledged.retain(|&seq, _| seq < 5);
    cluster.save(0, 100..140).await;
    if is_down {
        cluster.restart_from(3, disk).await;
    }

    let worker = cluster.nodes[&3].follower.clone();
    let fed = soon(worker.next(&cursor)).await;
    assert!(fed.is_err(), "its forgotten batches pass for the new ones of their snapshots");
    assert_eq!(worker.outdated(), Some(Outdated::Rows));

    // Once its rows are quarantined it is fed, and its high-water mark vouches for what it then
    // follows.
    cluster.restart(3).await;
    let cursor = follow(&cluster, 3).await;
    cluster.restart(3).await;
    soon(cluster.nodes[&3].follower.next(&cursor)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rows_that_no_high_water_mark_vouches_for_do_not_outlast_an_accepted_loss() {
    return_without_high_water_mark(true).await;
}

#[tokio::test(start_paused = true)]
async fn the_news_of_an_accepted_loss_vouches_for_no_rows() {
    return_without_high_water_mark(false).await;
}

/// Stands for any call that names snapshots or tables.
#[derive(Serialize, Deserialize)]
struct AnyCall;

impl Request for AnyCall {
    type Reply = ();
    const METHOD: Method = Method { id: 64, purpose: Purpose::Query, cancellable: true };
}

#[tokio::test(start_paused = true)]
async fn a_high_water_mark_that_has_slept_through_an_accepted_loss_is_asked_nothing() {
    let mut cluster = Cluster::new(15, 4, 3, |_| {}).await;
    forget(&mut cluster, false).await;
    has_stopped(cluster.ledger(1)).await;
    cluster.network.isolate(NodeId(3));
    cluster.ledger(1).accept_loss().await.unwrap();
    sleep(ms(10_000)).await;
    cluster.network.heal();

    cluster.nodes.values().for_each(|node| node.net.serve(|_, AnyCall| async { Ok(()) }));
    let ask = |from, to| cluster.nodes[&from].net.call(NodeId(to), &AnyCall, ms(1000));
    assert_eq!(cluster.nodes[&3].follower.outdated(), None);
    for (from, to) in [(0, 3), (3, 0)] {
        assert_eq!(ask(from, to).await.unwrap_err().code, Code::Unavailable);
    }
    ask(0, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_place_another_process_has_taken_confirms_nothing() {
    let mut cluster = Cluster::new(8, 3, 3, |_| {}).await;
    let leader = cluster.leader(0).await;
    let former = Writer::open(cluster.ledger(leader)).await;
    cluster.save(leader, 0..5).await;
    cluster.add(TWIN, member(leader, 3), |_| {}).await;
    sleep(ms(1000)).await;
    assert!(!matches!(timeout(ms(10_000), former.save(5)).await, Ok(Ok(_))));
    assert!(soon(former.ledger.refused()).await.message.contains("another process runs as"));
    cluster.save(TWIN, 5..10).await;
    cluster.check([TWIN, (leader + 1) % 3]).await;
}

/// Any of the voters go back to older disks, lose their ledgers or have bits flipped in them, all at
/// once. One node that saw everything keeps its high-water mark.
async fn amnesia(seed: u64) {
    let mut chance = SmallRng::seed_from_u64(seed);
    let voters = [1, 3, 3, 5][seed as usize % 4];
    let tune = [short_log, |_: &mut Config| {}][seed as usize / 4 % 2];
    let mut cluster = Cluster::new(seed, voters + 1, voters, tune).await;
    let mut images = Vec::new();
    for round in 0..3 {
        images.push(Vec::from_iter((0..voters).map(|i| cluster.nodes[&i].machine.image())));
        cluster.save(0, round * 10..round * 10 + 10).await;
    }
    follow(&cluster, voters).await;
    (0..=voters).for_each(|i| cluster.kill(i));
    let mut harmed = 0;
    for i in 0..voters {
        let machine = &cluster.nodes[&i].machine;
        let fate = chance.random_range(0..6);
        harmed += u32::from(fate < 5);
        (0..3 * u32::from(fate == 4)).for_each(|_| drop(machine.flip_bit("ledger/")));
        let mut disk =
            images.get(fate).map_or_else(|| machine.image(), |old| old[i as usize].clone());
        disk.files.retain(|path, _| fate != 3 || !path.starts_with("ledger/"));
        cluster.restart_from(i, disk).await;
    }
    cluster.restart(voters).await;

    for ledger in cluster.ledgers() {
        match timeout(ms(30_000), ledger.newest()).await {
            Ok(Ok(_)) => check(ledger, &cluster.acknowledged).await,
            refusal => assert!(harmed > voters.min(2) - 1, "seed {seed}: {refusal:?}"),
        }
    }
}

#[test]
fn whatever_the_voters_forget_together_no_snapshot_lacks_an_acknowledged_batch() {
    for_seeds(amnesia);
}

#[tokio::test(start_paused = true)]
async fn a_worker_s_rows_testify_when_its_high_water_mark_is_as_old_as_the_ledger() {
    let mut cluster = Cluster::new(9, 1, 1, |_| {}).await;
    cluster.save(0, 0..5).await;
    let old = cluster.nodes[&0].machine.image();
    cluster.save(0, 5..20).await;
    let cursor = follow(&cluster, 0).await;
    let whole = cluster.nodes[&0].machine.image();
    cluster.restart_from(0, old).await;
    never(cluster.nodes[&0].follower.next(&cursor)).await;
    has_stopped(cluster.ledger(0)).await;

    let mut mended = cluster.nodes[&0].machine.image();
    mended.files.retain(|path, _| !path.starts_with("ledger/"));
    mended.files.extend(whole.files.into_iter().filter(|(path, _)| path.starts_with("ledger/")));
    cluster.restart_from(0, mended).await;
    soon(cluster.nodes[&0].follower.next(&cursor)).await.unwrap();
    cluster.check([0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_restarted_keeps_the_last_true_log_too() {
    let mut cluster = Cluster::new(10, 3, 3, |_| {}).await;
    cluster.add(3, gateway(3), |_| {}).await;
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [0, 1, 2].map(|i| cluster.nodes[&i].machine.image());
    cluster.save(3, 5..20).await;
    sleep(ms(2000)).await;
    (0..4).for_each(|i| cluster.kill(i));
    for (i, disk) in (0..).zip(old) {
        cluster.restart_from(i, disk).await;
    }
    sleep(ms(1000)).await;
    cluster.restart(3).await;
    has_stopped(cluster.ledger(0)).await;
    sleep(ms(5000)).await;

    (0..4).for_each(|i| cluster.kill(i));
    let is_ledger = |path: &str| path.starts_with("ledger/");
    let mut newest = cluster.nodes[&3].machine.image().files;
    newest.retain(|path, _| is_ledger(path));
    for i in 0..4 {
        let mut disk = cluster.nodes[&i].machine.image();
        disk.files.retain(|path, _| !is_ledger(path));
        disk.files.append(&mut newest);
        cluster.restart_from(i, disk).await;
    }
    cluster.check(0..4).await;
}

/// Of six voters, n2 and n5 miss the last batches, and n1 and n3 are put back to before them, while
/// n0 and n4 are cut off. The log of those two ends under a later ballot than the four will reach, so
/// one of the two leads when they return. The worker n6 saw all batches.
async fn fork(seed: u64, is_worker_away: bool) -> Cluster {
    let mut cluster = Cluster::new(seed, 7, 6, |_| {}).await;
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [1, 3].map(|i| (i, cluster.nodes[&i].machine.image()));
    [2, 5].into_iter().for_each(|i| cluster.kill(i));
    for _ in 0..5 {
        let leader = cluster.leader(0).await;
        cluster.restart(leader).await;
        sleep(ms(5000)).await;
    }
    cluster.save(0, 5..20).await;
    follow(&cluster, 6).await;

    [1, 3].into_iter().for_each(|i| cluster.kill(i));
    ids([0, 4]).into_iter().for_each(|id| cluster.network.isolate(id));
    if is_worker_away {
        cluster.network.isolate(NodeId(6));
    }
    for (i, disk) in old {
        cluster.restart_from(i, disk).await;
    }
    for i in [2, 5] {
        cluster.restart(i).await;
    }
    cluster
}

/// The four find that the ledger has forgotten, and only then do the two return.
async fn stopped_fork(seed: u64) -> Cluster {
    let cluster = fork(seed, false).await;
    has_stopped(cluster.ledger(1)).await;
    sleep(ms(1000)).await;
    cluster.network.heal();
    sleep(ms(10_000)).await;
    cluster
}

#[test]
fn old_disks_write_nothing_and_the_ledger_goes_on_when_the_true_log_returns() {
    for_seeds(async |seed| {
        let mut cluster = stopped_fork(seed).await;
        cluster.check(0..6).await;
        cluster.save(1, 20..25).await;
    });
}

#[tokio::test(start_paused = true)]
async fn a_ledger_that_has_forked_loses_nothing_if_only_the_true_one_is_kept() {
    let mut cluster = stopped_fork(0).await;
    (0..7).for_each(|i| cluster.kill(i));
    for i in 0..7 {
        let mut disk = cluster.nodes[&i].machine.image();
        disk.files.retain(|path, _| i == 0 || !path.starts_with("ledger/"));
        cluster.restart_from(i, disk).await;
    }
    cluster.check(0..6).await;
    cluster.save(1, 20..25).await;
}

/// Checks that a replica gives no snapshot for a minute, and says whom it waits for.
pub async fn waits_for(ledger: Ledger, names: &str) {
    let refusal = soon(ledger.newest()).await.unwrap_err();
    assert!(refusal.message.contains(&format!("waits for {names},")), "{refusal}");
    sleep(ms(60_000)).await;
    assert_eq!(soon(ledger.newest()).await, Err(refusal));
}

#[test]
fn old_disks_wait_for_the_true_log_if_every_high_water_mark_is_away_with_it() {
    for_seeds(async |seed| {
        let mut cluster = fork(seed, true).await;
        waits_for(cluster.ledger(1), "n0, n4, n6").await;
        cluster.network.heal();
        cluster.settle().await;
        cluster.check(0..6).await;
        cluster.save(1, 20..25).await;
    });
}

/// An operator has the four go on, with or without the high-water mark, and they confirm other
/// batches.
async fn chosen_fork(seed: u64, is_worker_away: bool) -> Cluster {
    let mut cluster = fork(seed, is_worker_away).await;
    soon(cluster.ledger(1).newest()).await.unwrap_err();
    cluster.ledger(1).accept_loss().await.unwrap();
    cluster.acknowledged.retain(|&seq, _| seq < 5);
    until(|| cluster.ledger(1).is_caught_up()).await;
    cluster.save(1, 100..105).await;
    cluster
}

#[test]
fn a_leader_that_most_voters_will_not_follow_gives_no_snapshot() {
    for_seeds(async |seed| {
        let cluster = chosen_fork(seed, seed % 2 == 1).await;
        cluster.network.heal();
        for i in (0..6).cycle().take(120) {
            let ledger = cluster.ledger(i);
            if let Ok(Ok(_)) = timeout(ms(500), ledger.newest()).await {
                let table = ledger.catalog().table("t").unwrap().id;
                for &seq in cluster.acknowledged.keys() {
                    let found = ledger.find(table, &batch(seq)).await.unwrap();
                    assert!(found.is_some(), "n{i} gave a snapshot without a confirmed batch");
                }
            }
        }
    });
}

#[test]
fn a_ledger_that_has_forked_stops_and_accepts_the_loss() {
    for_seeds(async |seed| {
        let mut cluster = chosen_fork(seed, true).await;
        let applied = [0, 4].map(|i| cluster.ledger(i).applied());
        cluster.network.heal();
        sleep(ms(10_000)).await;
        for i in 0..6 {
            has_stopped(cluster.ledger(i)).await;
        }
        assert_eq!([0, 4].map(|i| cluster.ledger(i).applied()), applied);

        cluster.ledger(1).accept_loss().await.unwrap();
        for i in [0, 4] {
            soon(cluster.ledger(i).refused()).await;
            assert_eq!(cluster.ledger(i).outdated(), Some(Outdated::RowsAndLedger));
            cluster.restart_from(i, DiskImage::default()).await;
        }
        cluster.save(1, 105..110).await;
        cluster.check(0..6).await;
    });
}

/// Four of six voters go back to before `meanwhile`, and the loss is accepted while n0 and n4 are cut off.
async fn overrule(meanwhile: impl AsyncFnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::new(14, 7, 6, |_| {}).await;
    cluster.enrol_workers().await;
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [1, 2, 3, 5].map(|i| (i, cluster.nodes[&i].machine.image()));
    meanwhile(&mut cluster).await;
    cluster.save(0, 5..20).await;
    follow(&cluster, 6).await;

    ids([0, 4]).into_iter().for_each(|id| cluster.network.isolate(id));
    old.iter().for_each(|(i, _)| cluster.kill(*i));
    for (i, disk) in old {
        cluster.restart_from(i, disk).await;
    }
    has_stopped(cluster.ledger(1)).await;
    cluster.ledger(1).accept_loss().await.unwrap();
    cluster.acknowledged.retain(|&seq, _| seq < 5);
    cluster.save(1, 100..105).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_accepted_loss_outranks_a_forgotten_leap_under_fast_clocks() {
    const DAY_MICROS: i64 = 86_400_000_000;
    let mut cluster = overrule(async |cluster| {
        cluster.nodes.values().for_each(|node| node.machine.jump_clock(DAY_MICROS));
        (0..6).for_each(|i| cluster.kill(i));
        for i in 0..5 {
            cluster.restart(i).await;
        }
        cluster.leader(0).await;
        cluster.restart(5).await;
        cluster.settle().await;
        cluster.nodes.values().for_each(|node| node.machine.jump_clock(-DAY_MICROS));
    })
    .await;
    cluster.network.heal();
    for i in [0, 4] {
        soon(cluster.ledger(i).refused()).await;
        cluster.restart_from(i, DiskImage::default()).await;
    }
    cluster.save(1, 105..110).await;
    cluster.check(0..6).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_returns_that_has_heard_of_forgotten_lives_of_the_others() {
    let mut cluster = overrule(async |cluster| {
        for i in [1, 2, 3, 5].repeat(3) {
            cluster.restart(i).await;
            cluster.settle().await;
        }
    })
    .await;
    // Only n0, which has the forgotten log, answers the first polls of n4.
    cluster.network.heal();
    for other in ids([1, 2, 3, 5, 6]) {
        ids([0, 4]).into_iter().for_each(|id| cluster.network.cut(id, other));
    }
    cluster.restart_from(4, DiskImage::default()).await;
    sleep(ms(10_000)).await;
    cluster.restart_from(0, DiskImage::default()).await;
    cluster.network.heal();
    cluster.settle().await;
    cluster.check(0..6).await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_may_have_forgotten_wait_for_their_high_water_marks_without_limit() {
    let mut cluster = Cluster::new(11, 5, 3, |_| {}).await;
    cluster.network.isolate(NodeId(4));
    forget(&mut cluster, true).await;
    for i in 0..3 {
        waits_for(cluster.ledger(i), "n3, n4").await;
    }
    cluster.network.heal();
    sleep(ms(3000)).await;
    has_stopped(cluster.ledger(0)).await;
}

#[tokio::test(start_paused = true)]
async fn an_operator_can_end_the_wait_for_high_water_marks_that_are_gone() {
    let mut cluster = Cluster::new(12, 5, 3, |_| {}).await;
    cluster.save(0, 0..5).await;
    (0..5).for_each(|i| cluster.kill(i));
    for i in 0..3 {
        cluster.restart(i).await;
    }
    waits_for(cluster.ledger(2), "n3, n4").await;
    cluster.ledger(2).accept_loss().await.unwrap();
    cluster.save(2, 5..10).await;
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn a_sound_cluster_returns_from_a_power_loss_without_a_few_nodes_and_without_a_site_if_told()
{
    for (nodes, voters, gone, awaited) in [
        (4, 3, &[3][..], Some("n3")),
        (5, 3, &[3], None),
        (9, 6, &[0, 3, 6], Some("n0, n3, n6")),
        (12, 6, &[2, 5, 8, 11], Some("n2, n5, n8, n11")),
        (12, 3, &[3, 6, 9], None),
    ] {
        let mut cluster = Cluster::new(13, nodes, voters, |_| {}).await;
        cluster.enrol_workers().await;
        cluster.save(0, 0..5).await;
        (0..nodes).for_each(|i| cluster.kill(i));
        for i in (0..nodes).filter(|i| !gone.contains(i)) {
            cluster.restart(i).await;
        }
        if let Some(names) = awaited {
            waits_for(cluster.ledger(1), names).await;
            cluster.ledger(1).accept_loss().await.unwrap();
        }
        cluster.save(1, 5..10).await;
        for &i in gone {
            cluster.restart(i).await;
        }
        cluster.check(0..voters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_keep_running_wait_for_no_high_water_mark() {
    let mut cluster = Cluster::new(14, 9, 3, |_| {}).await;
    (3..9).for_each(|worker| cluster.kill(worker));
    for i in 0..3 {
        cluster.restart(i).await;
        cluster.save(i, 0..5).await;
        cluster.settle().await;
    }

    // Their incarnations end all at once, but each next one finds all that the last had.
    let writer = Writer::open(cluster.ledger(0)).await;
    (0..3).for_each(|i| cluster.nodes[&i].machine.fail_syncs(true));
    let _ = timeout(ms(3000), writer.save(5)).await;
    sleep(ms(3000)).await;
    (0..3).for_each(|i| cluster.nodes[&i].machine.fail_syncs(false));
    cluster.settle().await;
    cluster.save(0, 5..10).await;
    cluster.check(0..3).await;
}

/// Every site answers, but only through nodes that went back or had lagged.
#[tokio::test(start_paused = true)]
async fn no_snapshot_lacks_a_batch_whose_only_observer_is_away() {
    let mut cluster = Cluster::new(16, 4, 3, |_| {}).await;
    forget(&mut cluster, true).await;
    let refusal = timeout(ms(30_000), cluster.ledger(0).newest()).await.unwrap().unwrap_err();
    assert!(refusal.message.contains("waits for n3"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_old_disks_do_not_know_of_is_heard_while_they_wait() {
    let mut cluster = Cluster::new(17, 3, 3, |_| {}).await;
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [0, 1, 2].map(|i| cluster.nodes[&i].machine.image());
    cluster.add(3, member(3, 3), |_| {}).await;
    cluster.save(0, 5..20).await;
    let cursor = follow(&cluster, 3).await;

    (0..3).for_each(|i| cluster.kill(i));
    let [first, second, third] = old;
    cluster.restart_from(0, first).await;
    cluster.restart_from(1, second).await;
    never(cluster.nodes[&3].follower.next(&cursor)).await;
    cluster.restart_from(2, third).await;
    has_stopped(cluster.ledger(0)).await;
}

#[test]
fn one_voter_with_the_true_log_is_enough_for_the_ledger_to_go_on() {
    for_seeds(async |seed| {
        let mut cluster = fork(seed, false).await;
        has_stopped(cluster.ledger(1)).await;
        cluster.kill(4);
        cluster.network.heal();
        until(|| [0, 1, 2, 3, 5].into_iter().all(|i| cluster.ledger(i).is_caught_up())).await;
        cluster.save(1, 20..25).await;
        cluster.check([0, 1, 2, 3, 5]).await;
    });
}

#[tokio::test(start_paused = true)]
async fn high_water_marks_that_have_moved_during_a_power_loss_are_heard_at_their_new_addresses() {
    let mut cluster = Cluster::new(18, 5, 3, |_| {}).await;
    cluster.enrol_workers().await;
    cluster.save(0, 0..5).await;
    (0..5).for_each(|i| cluster.kill(i));
    for i in 3..5 {
        let config = &mut cluster.nodes.get_mut(&i).unwrap().config;
        (config.me.peer, config.has_moved) = (format!("moved{i}:1"), true);
    }
    for i in 0..5 {
        cluster.restart(i).await;
    }
    let cursor = Cursor::new();
    let [one, other] = [3, 4].map(|i| cluster.nodes[&i].follower.next(&cursor));
    soon(futures::future::try_join(one, other)).await.unwrap();
    cluster.check(0..3).await;
}

#[test]
fn a_commit_that_is_known_only_by_its_number_makes_nobody_skip_entries() {
    const APPEND: u8 = 2;
    for_seeds(async |seed| {
        let mut cluster = Cluster::new(seed, 4, 3, |_| {}).await;
        cluster.save(0, 0..5).await;
        sleep(ms(1000)).await;
        let old = [0, 1].map(|i| cluster.nodes[&i].machine.image());
        // In every other seed n2 has a longer log than the old disks, and so will lead.
        cluster.save(0, 5..5 + seed % 2).await;
        sleep(ms(200)).await;
        cluster.network.isolate(NodeId(2));
        let kept = cluster.acknowledged.clone();
        cluster.save(0, 10..30).await;
        follow(&cluster, 3).await;

        // It hears heartbeats, which say how far the log is committed, and gets no entries.
        let is_lost = |method: Method, body: &[u8]| method.id == APPEND && body.len() > 100;
        cluster
            .network
            .set_meddler(move |it, body| if is_lost(it, &body) { "".into() } else { body });
        cluster.network.heal();
        sleep(ms(1000)).await;
        (0..2).for_each(|i| cluster.kill(i));
        sleep(ms(100)).await;
        cluster.network.set_meddler(|_, body| body);
        for (i, disk) in (0..).zip(old) {
            cluster.restart_from(i, disk).await;
        }
        has_stopped(cluster.ledger(0)).await;
        cluster.ledger(0).accept_loss().await.unwrap();
        cluster.acknowledged = kept;
        cluster.settle().await;
        cluster.save(0, 100..130).await;
        cluster.check(0..3).await;
    });
}
