//! Fits the lease to the links between the voters.
//!
//! A leader hears from each follower once in a round trip, of a heartbeat that is a round trip old,
//! so under a lease of less than two nobody can lead. A replica's own timeouts follow a new lease at once, which is
//! enough to follow a leader. But Raft's are fixed for an incarnation, so before the replica can lead, that ends.
//!
//! The leader goes first, and campaigns again. The others follow one at a time, and begin no election until then.
//! A lease is shortened only after a minute, so round trips that swing cost one change. Any voter may fail
//! meanwhile, so the next incarnation does not count on the others: if its disk has all that the last one
//! [promised](Promises), it is sound at once.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use openraft::{Instant as _, async_runtime::WatchReceiver};
use tallyfold_host::rest;
use tallyfold_model::{Error, NodeId};
use tokio::time::{Instant, timeout};

use super::{Ballot, Incarnation, LogId, incarnation_number::IncarnationNumbers};
use crate::{Config, cluster::Hello, node::Node, storage::Log};

/// After so many heartbeats' silence a leader is no longer trusted, by itself or by others.
const LEAST_BEATS: u32 = 5;
const LONGEST: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The quickest of so many round trips counts, so that a stall is not taken for distance.
const TRIES: usize = 5;
/// Two or more are enough once they would take so long at that pace.
const LONGEST_TRIES: Duration = Duration::from_millis(800);
/// For how long the links must have been fast before a lease is shortened.
const SHORTEN_AFTER: Duration = Duration::from_secs(60);
/// Voters restart so long after each other, and a lease more.
const TURN: Duration = Duration::from_secs(2);

/// All that a sound incarnation may have told others, when it made way for one with another lease.
pub(super) struct Promises {
    ballot: Option<Ballot>,
    last_synced: Option<LogId>,
    pub incarnation_numbers: IncarnationNumbers,
    /// When to campaign, if it was to lead: once the others' promise to follow it has run out.
    pub campaigns_at: Option<Instant>,
}

impl Promises {
    /// Those of an incarnation whose Raft has stopped.
    pub fn of(node: &Node, incarnation: &Incarnation) -> Option<Self> {
        let Incarnation { log, incarnation_numbers, .. } = incarnation;
        incarnation.is_sound().then(|| Self {
            ballot: log.ballot(),
            last_synced: log.last_synced(),
            incarnation_numbers: incarnation_numbers.continued(),
            campaigns_at: must_lead(node, incarnation)
                .then(|| Instant::now() + incarnation.raft_lease),
        })
    }

    /// Whether a log that has been read from the disk keeps them, which is all that Raft asks of a restart.
    pub fn are_kept_by(&self, log: &Log) -> bool {
        log.ballot() >= self.ballot
            && log.last() >= self.last_synced
            && !self.incarnation_numbers.is_superseded()
    }
}

impl Incarnation {
    /// That by which this replica times its calls.
    pub fn lease(&self) -> Duration {
        self.raft_lease.max(*self.fitting_lease.lock())
    }

    /// Whether Raft's own lease is too short for such a round trip.
    pub(super) fn is_too_far(&self, round_trip: Duration) -> bool {
        5 * round_trip > 2 * self.raft_lease
    }

    /// Whether Raft's own lease is long enough for the links.
    pub(super) fn may_campaign(&self) -> bool {
        self.lease() == self.raft_lease
    }

    /// The same if a voter has taken so long to answer. The links are then measured first, since a replica that
    /// won with too short a lease would only call for another election.
    pub(super) fn may_campaign_over(&self, round_trip: Duration) -> bool {
        self.may_campaign()
            && (!self.is_too_far(round_trip) || self.has_measured_in_vain.load(Relaxed))
    }
}

/// Whether the others have followed this replica or voted for it, and it needs a longer lease to lead them.
fn must_lead(node: &Node, incarnation: &Incarnation) -> bool {
    !incarnation.may_campaign()
        && incarnation.log.ballot().is_some_and(|it| it.node_id == node.config.me.id)
}

/// The lease that a node starts with.
pub(crate) fn least(config: &Config) -> Duration {
    config.heartbeat * LEAST_BEATS
}

/// Returns once this incarnation should make way for one with another lease.
pub(super) async fn outgrown(node: &Node, incarnation: &Incarnation) -> Error {
    let (least, lease, mut fast_since) = (least(&node.config), incarnation.raft_lease, None);
    loop {
        let ballot = incarnation.log.ballot();
        rest(LOOK_EVERY).await;
        let is_steady = incarnation.is_in_touch()
            && !leads_narrowly(incarnation)
            && incarnation.log.ballot() == ballot;
        incarnation.has_measured_in_vain.fetch_and(!is_steady, Relaxed);
        let is_enough = lease == least && is_steady;
        // A follower hears a steady leader however far that is, but its own requests take longer.
        if is_enough && !node.ticks.are_late() && node.stretched(Duration::ZERO).is_zero() {
            continue;
        }
        let round_trip = round_trip(node, incarnation).await;
        // If the lease is lengthened below, that bars a campaign by itself.
        incarnation.has_measured_in_vain.store(!is_steady, Relaxed);
        let Some(round_trip) = round_trip else { continue };
        let fitting = (4 * round_trip).clamp(least, LONGEST);
        let is_short = incarnation.is_too_far(round_trip) && fitting > lease;
        let is_long = 8 * round_trip < lease
            && fitting < lease
            && incarnation.is_sound()
            && incarnation.is_in_touch();
        *node.spared_lease.lock() = if is_enough && is_short { fitting } else { least };
        fast_since = is_long.then(|| fast_since.unwrap_or_else(Instant::now));
        let turn = (TURN + fitting) * place_in_line(node, incarnation);
        if is_short && !is_enough {
            *node.lease.lock() = fitting;
            let mut leaders = node.leader.subscribe();
            let leads = leaders.wait_for(|_| must_lead(node, incarnation));
            let _ = timeout(turn, leads).await;
        } else if let Some(due) = fast_since.map(|since| since + SHORTEN_AFTER + turn)
            && Instant::now() >= due
        {
            let _ = super::step_down(node, incarnation).await;
            *node.lease.lock() = fitting;
        } else {
            continue;
        }
        return Error::unavailable(format!("round trips between voters now take {round_trip:?}"));
    }
}

/// Whether this replica leads, and a quorum's last word is most of a lease old.
fn leads_narrowly(incarnation: &Incarnation) -> bool {
    let acknowledged = incarnation.raft.metrics().borrow_watched().last_quorum_acked;
    acknowledged.is_some_and(|at| 5 * at.elapsed() > 4 * incarnation.raft_lease)
}

/// How many turns this replica waits. One that no quorum counts on waits none.
fn place_in_line(node: &Node, incarnation: &Incarnation) -> u32 {
    let membership = incarnation.raft.metrics().borrow_watched().membership_config.clone();
    let place = membership.voter_ids().position(|voter| voter == node.config.me.id);
    place.filter(|_| incarnation.is_sound()).map_or(0, |place| place as u32 + 1)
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
    // A replica that makes way for another lease stays sound, so without a leader a bare quorum is measure enough.
    let has_quorum = times.len() >= voters.len() / 2;
    let is_stranded = incarnation.is_sound() && !incarnation.is_in_touch();
    let needed = if has_quorum && is_stranded { needed.min(times.len()) } else { needed };
    // An empty log names no voters, but its replica must hear about half of the others all the same.
    let nth = if voters.is_empty() { times.len() / 2 } else { needed.checked_sub(1)? };
    times.get(nth).copied()
}

pub(super) async fn quickest_answer(node: &Node, voter: NodeId) -> Option<Duration> {
    let mut quickest = Duration::MAX;
    for nth in 0..TRIES {
        let sent = Instant::now();
        node.cluster.net.call(voter, &Hello(None), LONGEST / 2).await.ok()?;
        quickest = quickest.min(sent.elapsed());
        if quickest < node.config.heartbeat
            || nth > 0 && quickest * (nth as u32 + 1) >= LONGEST_TRIES
        {
            break;
        }
    }
    Some(quickest)
}
