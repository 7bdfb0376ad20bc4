//! A replica that is behind the log fetches the files of a near one, or else is sent the leader's records.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tallyfold_model::NodeId;

use crate::{faults::short_log, harness::*};

pub const PAGE: u8 = 4;
const BORROW: u8 = 194;
const READ: u8 = 195;

#[derive(Clone, Copy)]
enum Disk {
    Old,
    Empty,
}

/// The methods that are called while a replica returns, and whether the one near it sends much more
/// meanwhile than another voter.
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
        *noted.lock().unwrap().entry(method.id).or_default() += 1;
        meddle(method.id, body)
    });
    let sent = |cluster: &Cluster| {
        [near, (leader + 2) % 3 + 3].map(|it| cluster.nodes[&it].net.traffic().total_bytes())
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
    (methods, after[0] - before[0] > after[1] - before[1] + 4000)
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

#[tokio::test(start_paused = true)]
async fn damaged_files_are_not_taken() {
    let spoil = |method, body: Bytes| {
        let mut body = body.to_vec();
        if method == READ && body.len() > 1000 {
            body[500] ^= 1;
        }
        body.into()
    };
    assert!(methods_of_a_return(Disk::Old, |_, _| {}, spoil).await.0.contains_key(&PAGE));
}
