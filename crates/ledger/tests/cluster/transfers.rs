//! A replica that is behind the log fetches the files of a near one, or else is sent the leader's records.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use futures::future::join_all;
use tallyfold_ledger::{Commit, Step};
use tallyfold_model::{BatchId, NodeId};
use tallyfold_net::Purpose;
use tokio::time::sleep;

use crate::{faults::short_log, harness::*};

pub const PAGE: u8 = 4;
const BORROW: u8 = 194;
const READ: u8 = 195;

#[derive(Clone, Copy)]
enum Disk {
    Old,
    Empty,
}

/// The bytes of each method that is called while a replica returns, and whether the one near it has sent it as many bytes
/// as were lent.
async fn methods_of_a_return(
    disk: Disk,
    trouble: fn(&Cluster, u32),
    meddle: fn(u8, Bytes) -> Bytes,
) -> (BTreeMap<u8, usize>, bool) {
    let mut cluster = Cluster::new(1, 6, 6, short_log).await;
    let leader = cluster.leader(0).await;
    let (away, near) = ((leader + 1) % 3, (leader + 1) % 3 + 3);
    cluster.kill(away);
    cluster.save(leader, 0..100).await;
    trouble(&cluster, near);
    let methods = Arc::new(Mutex::new(BTreeMap::new()));
    let noted = methods.clone();
    cluster.network.set_meddler(move |method, body| {
        *noted.lock().unwrap().entry(method.id).or_default() += body.len();
        meddle(method.id, body)
    });
    // A paused replica goes on trying to reach all others, so only its bytes within the site tell.
    let sent = |cluster: &Cluster| {
        let within = (Purpose::Ledger, member(near, 0).site.into());
        cluster.nodes[&near].net.traffic().sent_bytes.get(&within).copied().unwrap_or(0)
    };
    let before = sent(&cluster);
    match disk {
        Disk::Old => cluster.restart(away).await,
        Disk::Empty => cluster.restart_from(away, Default::default()).await,
    }
    cluster.save(leader, 100..110).await;
    cluster.check([away]).await;
    cluster.restart(away).await;
    cluster.check([away]).await;
    let (methods, after) = (methods.lock().unwrap().clone(), sent(&cluster));
    let lent = methods.get(&READ).copied().unwrap_or(0);
    (methods, after - before >= lent as u64)
}

#[tokio::test(start_paused = true)]
async fn files_come_from_a_near_replica_or_else_from_the_leader() {
    let from_near = methods_of_a_return(Disk::Old, |_, _| {}, |_, body| body).await;
    let to_empty = methods_of_a_return(Disk::Empty, |_, _| {}, |_, body| body).await;
    let freeze = |cluster: &Cluster, near| cluster.network.pause(NodeId(near));
    let from_leader = methods_of_a_return(Disk::Old, freeze, |_, body| body).await;
    assert_eq!((from_near.1, to_empty.1, from_leader.1), (true, true, false));
    for (methods, _) in [from_near, to_empty, from_leader] {
        assert!(methods.contains_key(&BORROW) && methods.contains_key(&READ), "{methods:?}");
        assert!(!methods.contains_key(&PAGE), "{methods:?}");
    }
}

fn spoil_files(method: u8, body: Bytes) -> Bytes {
    let mut body = body.to_vec();
    if method == READ && body.len() > 1000 {
        body[500] ^= 1;
    }
    body.into()
}

#[tokio::test(start_paused = true)]
async fn damaged_files_are_not_taken() {
    assert!(methods_of_a_return(Disk::Old, |_, _| {}, spoil_files).await.0.contains_key(&PAGE));
}

const WAYS: [fn(u8, Bytes) -> Bytes; 2] = [|_, body| body, spoil_files];

/// Three voters, their leader, and one that is down and has missed more than the log.
async fn outrun() -> (Cluster, u32, u32) {
    let mut cluster = Cluster::new(1, 3, 3, short_log).await;
    let leader = cluster.leader(0).await;
    let away = (leader + 1) % 3;
    cluster.kill(away);
    cluster.save(leader, 0..100).await;
    (cluster, leader, away)
}

/// Notes the size of each message from now on, by its method.
fn note_sizes(cluster: &Cluster, meddle: fn(u8, Bytes) -> Bytes) -> Arc<Mutex<Vec<(u8, usize)>>> {
    let sizes = Arc::new(Mutex::new(Vec::new()));
    let noted = sizes.clone();
    cluster.network.set_meddler(move |method, body| {
        noted.lock().unwrap().push((method.id, body.len()));
        meddle(method.id, body)
    });
    sizes
}

#[tokio::test(start_paused = true)]
async fn a_large_state_crosses_a_slow_link_in_small_messages() {
    for meddle in WAYS {
        let (mut cluster, leader, away) = outrun().await;
        for nth in 0..3 {
            let view = Step::CreatePlainView {
                name: format!("v{nth}"),
                select: "x".repeat(1_500_000),
                or_replace: false,
                is_materialized: false,
                security: Default::default(),
            };
            soon(cluster.ledger(leader).transact(view.into())).await.unwrap();
        }
        cluster.save(leader, 100..150).await;
        let sizes = note_sizes(&cluster, meddle);
        cluster.network.set_bandwidth(NodeId(away), 100_000.0);
        cluster.restart(away).await;
        sleep(ms(100_000)).await;
        cluster.check([away]).await;
        let sizes = Vec::from_iter(sizes.lock().unwrap().iter().map(|&(_, bytes)| bytes));
        assert!(sizes.iter().all(|&bytes| bytes < 1_100_000));
        assert!(sizes.iter().sum::<usize>() < 10_000_000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_switch_is_made_once() {
    for meddle in WAYS {
        let (mut cluster, leader, away) = outrun().await;
        let sizes = note_sizes(&cluster, meddle);
        cluster.restart(away).await;
        let delay = |path: &str| ms(if path.contains("head") { 6000 } else { 0 });
        cluster.nodes[&away].machine.slow_syncs(delay);
        for seq in 100..160 {
            cluster.save(leader, seq..seq + 1).await;
            sleep(ms(1500)).await;
        }
        let borrowings = sizes.lock().unwrap().iter().filter(|it| it.0 == BORROW).count() / 2;
        assert_eq!(borrowings, 1);
        cluster.check([away]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_files_of_a_transfer_that_was_given_up_are_deleted() {
    let (mut cluster, leader, away) = outrun().await;
    cluster.restart(away).await;
    cluster.nodes[&away]
        .machine
        .slow_syncs(|path| ms(if path.contains("index-") { 500 } else { 0 }));
    let indexes = |cluster: &Cluster| {
        let files = cluster.nodes[&away].machine.image().files;
        files.keys().filter(|path| path.contains("/index-") && !path.contains("draft")).count()
    };
    until(|| indexes(&cluster) > 1).await;
    cluster.network.isolate(NodeId(away));
    sleep(ms(120_000)).await;
    assert_eq!(indexes(&cluster), 1);
    cluster.network.heal();
    cluster.check([leader, away]).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_follower_does_not_keep_the_log_beyond_its_budget() {
    // The second disk is so slow that the transfer which follows does not end either.
    for sync_ms in [1500, 60_000] {
        let mut cluster = Cluster::new(1, 3, 3, |it| it.most_log_bytes = 1_000_000).await;
        let leader = cluster.leader(0).await;
        let slow = (leader + 1) % 3;
        let delay = move |path: &str| ms(if path.contains("/log") { 1500 } else { sync_ms });
        cluster.nodes[&slow].machine.slow_syncs(delay);
        cluster.network.set_bandwidth(NodeId(slow), 100_000.0);
        let writer = Writer::open(cluster.ledger(leader)).await;
        let batch = BatchId { producer: "p".repeat(1000), seq: 1000 };
        let replay = Commit { batch, ..writer.request(1000) };
        // A replay takes space in the log and none in the state. These take 300 KB a second.
        for _ in 0..120 {
            soon(join_all((0..150).map(|_| writer.ledger.commit(replay.clone())))).await;
            sleep(ms(400)).await;
            let files = cluster.nodes[&leader].machine.image().files;
            let log = files.iter().filter(|(path, _)| path.contains("/log/"));
            let bytes = log.map(|(_, file)| file.len()).sum::<usize>();
            assert!(bytes < 5_000_000, "the log takes {bytes} bytes");
        }
        cluster.nodes[&slow].machine.slow_syncs(|_| ms(0));
        sleep(ms(120_000)).await;
        cluster.save(leader, 0..3).await;
        cluster.check(0..3).await;
    }
}
