//! Fits the lease to the links between the voters.
//!
//! A leader hears from each follower once in a round trip, of a heartbeat that is a round trip old,
//! so under a lease of less than two nobody can lead. Raft's timeouts are fixed for an incarnation,
//! and so an incarnation whose lease is far off ends. That happens only while enough voters answer
//! for it to return. One of them may fail at any moment, so the next incarnation does not count on them:
//! if its disk has all that the last one [promised](Promises), it is sound at once.

use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tallyfold_host::rest;
use tallyfold_model::{Error, NodeId};
use tokio::time::Instant;

use super::{Ballot, Incarnation, LogId, incarnation_number::IncarnationNumbers};
use crate::{Config, cluster::Hello, node::Node, storage::Log};

/// After so many heartbeats' silence a leader is no longer trusted, by itself or by others.
const LEAST_BEATS: u32 = 5;
const LONGEST: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The quickest of so many round trips counts, so that a stall is not taken for distance.
const TRIES: usize = 5;

/// All that a sound incarnation may have told others, when it made way for one with another lease.
pub(super) struct Promises {
    ballot: Option<Ballot>,
    last_synced: Option<LogId>,
    pub incarnation_numbers: IncarnationNumbers,
}

impl Promises {
    /// Those of an incarnation whose Raft has stopped.
    pub fn of(incarnation: &Incarnation) -> Option<Self> {
        let Incarnation { log, incarnation_numbers, .. } = incarnation;
        incarnation.is_sound().then(|| Self {
            ballot: log.ballot(),
            last_synced: log.last_synced(),
            incarnation_numbers: incarnation_numbers.continued(),
        })
    }

    /// Whether a log that has been read from the disk keeps them, which is all that Raft asks of a restart.
    pub fn are_kept_by(&self, log: &Log) -> bool {
        log.ballot() >= self.ballot
            && log.last() >= self.last_synced
            && !self.incarnation_numbers.is_superseded()
    }
}

/// The lease that a node starts with.
pub(crate) fn least(config: &Config) -> Duration {
    config.heartbeat * LEAST_BEATS
}

/// Returns once this incarnation should make way for one with another lease.
pub(super) async fn outgrown(node: &Node, incarnation: &Incarnation) -> Error {
    let least = least(&node.config);
    loop {
        let ballot = incarnation.log.ballot();
        rest(LOOK_EVERY).await;
        let is_enough = incarnation.lease == least
            && incarnation.is_in_touch()
            && incarnation.log.ballot() == ballot;
        // A follower hears a steady leader however far that is, but its own requests take longer.
        if is_enough && !node.ticks.are_late() && node.stretched(Duration::ZERO).is_zero() {
            continue;
        }
        let Some(round_trip) = round_trip(node, incarnation).await else { continue };
        let fitting = (4 * round_trip).clamp(least, LONGEST);
        let is_short = 5 * round_trip > 2 * incarnation.lease;
        let is_long = 8 * round_trip < incarnation.lease
            && incarnation.is_sound()
            && incarnation.is_in_touch();
        *node.spared_lease.lock() = if is_enough && is_short { fitting } else { least };
        if !is_enough && (is_short || is_long) && fitting != incarnation.lease {
            *node.lease.lock() = fitting;
            let _ = super::step_down(node, incarnation).await;
            return Error::unavailable(format!(
                "round trips between voters now take {round_trip:?}"
            ));
        }
    }
}

/// How soon as many voters answer as a replica must hear when it returns, if so many do.
async fn round_trip(node: &Node, incarnation: &Incarnation) -> Option<Duration> {
    let voters =
        Vec::from_iter(incarnation.raft.metrics().borrow_watched().membership_config.voter_ids());
    let mut others = node.cluster.other_replicas();
    others.retain(|other| voters.is_empty() || voters.contains(other));
    let needed = voters.len().div_ceil(2).min(others.len());
    let times = join_all(others.into_iter().map(|other| quickest_answer(node, other))).await;
    let mut times = Vec::from_iter(times.into_iter().flatten());
    times.sort_unstable();
    // An empty log names no voters, but its replica must hear about half of the others all the same.
    let nth = if voters.is_empty() { times.len() / 2 } else { needed.checked_sub(1)? };
    times.get(nth).copied()
}

async fn quickest_answer(node: &Node, voter: NodeId) -> Option<Duration> {
    let mut quickest = Duration::MAX;
    for _ in 0..TRIES {
        let sent = Instant::now();
        node.cluster.net.call(voter, &Hello(None), LONGEST / 2).await.ok()?;
        quickest = quickest.min(sent.elapsed());
        if quickest < node.config.heartbeat {
            break;
        }
    }
    Some(quickest)
}
