//! A leader whose disk is far slower than most voters' falls silent, so that they elect another.
//!
//! It sends only entries that it has synced, so every write waits for its disk. An orderly
//! [hand-over](super::succession) would wait for several more syncs, and an election needs none of them. Voters
//! may share a disk, so the leader first has each of them time a sync, while its own is late.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::{REST_STEP, rest};
use tallyfold_model::Version;
use tokio::time::{Instant, sleep, timeout};

use super::{Incarnation, LogId, is_quorum, succession::LEAST_REIGN, unavailable};
use crate::{cluster::message, node::Node};

/// The voters are asked once an entry has waited so long for the leader's disk. It must then wait as long again.
const LATE: Duration = Duration::from_millis(250);
/// A voter's sync is quick if it takes less than this.
const QUICK: Duration = Duration::from_millis(50);
/// If nobody has taken over after so long, the leader goes on.
const SILENCE: Duration = Duration::from_secs(2);

/// Asks a voter whether a sync of its disk is quick just now.
#[derive(Serialize, Deserialize)]
struct TrySync;
message!(TrySync => bool, 61, Maintenance, {
    const SINCE: Version = Version::V12;
    const IS_CONSENSUS: bool = true;
});

/// What a replica knows of its disk's pace.
#[derive(Default)]
pub(crate) struct DiskPace {
    is_making_way: AtomicBool,
    /// The entry for whose sync it last did.
    overdue: Mutex<Option<LogId>>,
    /// Held through each trial, so that a disk that hangs takes only one thread.
    trial: Arc<tokio::sync::Mutex<()>>,
}

impl Incarnation {
    /// Whether it has made way because of a sync that has still not ended.
    pub(super) fn has_overdue_sync(&self) -> bool {
        self.log.last_synced() < *self.disk_pace.overdue.lock()
    }

    /// Whether it must neither send anything as a leader, nor say that it is one.
    pub(super) fn is_silent(&self) -> bool {
        self.log.watchdog.is_hung() || self.disk_pace.is_making_way.load(Relaxed)
    }
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, TrySync| async move {
        let incarnation = node.incarnation()?;
        let trial = incarnation.disk_pace.trial.clone().try_lock_owned().map_err(unavailable)?;
        let (host, began) = (node.host.clone(), Instant::now());
        let path = format!("{}/trial", node.cluster.find().await.folder());
        let sync = move || {
            let (file, _trial) = (host.create(&path)?, trial);
            file.write_at(0, &[0]).and_then(|()| file.sync()).and(host.remove(&path))
        };
        Ok(incarnation.is_sound() && node.host.io(sync).await.is_ok() && began.elapsed() < QUICK)
    });
}

pub(super) async fn make_way_for_faster_disks(node: &Node, incarnation: &Incarnation) {
    let (me, log) = (Some(node.config.me.id), &incarnation.log);
    while node.leader.subscribe().wait_for(|leader| *leader == me).await.is_ok() {
        sleep(LEAST_REIGN).await;
        while *node.leader.borrow() == me {
            rest(REST_STEP).await;
            let last = log.last();
            if timeout(LATE, log.synced(last)).await.is_ok() {
                continue;
            }
            let (are_quick, ()) =
                tokio::join!(biased; are_others_quick(node, incarnation), sleep(LATE));
            if are_quick && log.last_synced() < last && *node.leader.borrow() == me {
                tracing::info!("making way for a leader with a faster disk");
                *incarnation.disk_pace.overdue.lock() = last;
                incarnation.disk_pace.is_making_way.store(true, Relaxed);
                let mut leaders = node.leader.subscribe();
                let _ = timeout(SILENCE, leaders.wait_for(|leader| *leader != me)).await;
                incarnation.disk_pace.is_making_way.store(false, Relaxed);
                break;
            }
        }
    }
}

/// Whether the voters whose syncs are quick make a quorum without this one.
async fn are_others_quick(node: &Node, incarnation: &Incarnation) -> bool {
    let membership = incarnation.raft.metrics().borrow_watched().membership_config.clone();
    let ask = |voter| async move {
        (node.cluster.call(voter, TrySync, node.stretched(LATE)).await == Ok(true)).then_some(voter)
    };
    let others = membership.voter_ids().filter(|&voter| voter != node.config.me.id);
    let quick = join_all(Vec::from_iter(others.map(ask))).await;
    is_quorum(&membership, &BTreeSet::from_iter(quick.into_iter().flatten()))
}
