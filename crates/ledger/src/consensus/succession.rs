//! A leader that would serve badly hands over to another voter: when it is about to stop or has lost
//! its vote, when its disk is much slower than that voter's or its machine than most voters', and when a
//! gateway reaches that voter but not the leader.
//!
//! All of this is only advice. The successor wins an ordinary election, or does not.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use openraft::{
    async_runtime::WatchReceiver,
    raft::{TransferLeaderRequest, TransferLeaderResponse},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::rest;
use tallyfold_model::{NodeId, Result};
use tokio::time::{Instant, timeout};

use super::{Incarnation, Types, unavailable};
use crate::{
    cluster::{Hello, message},
    node::Node,
    scheduling_lag::is_slow_beside,
};

pub(super) const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long the ledger may stand still for a successor that has all it needs.
const TAKE_OVER_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader that has no need to go stays this long, in case no voter suits everybody.
pub(super) const LEAST_REIGN: Duration = Duration::from_secs(3);
/// A sync that takes less is never worth an election.
const SLOW_SYNC: Duration = Duration::from_millis(100);
/// By how many the appends that waited for the leader's disk must outnumber the others. Appends that
/// overlap count as one, since a single late sync holds up all that are in flight.
const SLOW_APPENDS: u8 = 8;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A voter's offer to lead lapses after this long. A gateway that is still cut off has it renewed.
const OFFER_LASTS: Duration = Duration::from_secs(3);

/// From a leader to the voters.
#[derive(Serialize, Deserialize)]
pub(super) struct Abdicate(pub TransferLeaderRequest<Types>);
message!(Abdicate => TransferLeaderResponse<Types>, 10, Ledger);

/// From a gateway to a voter: these others are out of my reach.
#[derive(Serialize, Deserialize)]
struct Stranded(Vec<NodeId>);
message!(Stranded => (), 11, Maintenance);

/// From that voter to the leader, if that is one of them.
#[derive(Serialize, Deserialize)]
struct Volunteer;
message!(Volunteer => (), 12, Maintenance);

/// From a leader whose timers are late to the voters, which answer with their own lag.
#[derive(Serialize, Deserialize)]
struct AskSchedulingLag;
message!(AskSchedulingLag => Duration, 160, Maintenance, {
    const IS_CONSENSUS: bool = true;
});

/// How strongly each voter seems a better leader than this one.
#[derive(Default)]
pub(crate) struct Rivals(Mutex<BTreeMap<NodeId, Rival>>);

#[derive(Default)]
struct Rival {
    score: u8,
    /// When the last append that counted had been synced here.
    counted_until: Option<Instant>,
    /// When it last offered to lead, for a gateway that cannot reach this leader.
    volunteered: Option<Instant>,
}

impl Rivals {
    /// Notes that an append waited for this disk from `start` until it was `sent`, and from then until
    /// now for the peer and its disk.
    pub(super) fn compare(&self, peer: NodeId, start: Instant, sent: Instant) {
        let mut rivals = self.0.lock();
        let Rival { score, counted_until, .. } = rivals.entry(peer).or_default();
        if Some(start) < *counted_until {
            return;
        }
        *counted_until = Some(sent);
        let is_slow = sent - start > SLOW_SYNC.max(2 * sent.elapsed());
        *score = if is_slow { SLOW_APPENDS.min(*score + 1) } else { score.saturating_sub(1) };
    }

    pub(super) fn is_better(&self, peer: NodeId) -> bool {
        self.0.lock().get(&peer).is_some_and(|rival| {
            let has_offered = rival.volunteered.is_some_and(|at| at.elapsed() < OFFER_LASTS);
            has_offered || rival.score == SLOW_APPENDS
        })
    }

    pub(super) fn forget(&self) {
        self.0.lock().clear();
    }
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, Abdicate(request)| async move {
        let incarnation = node.incarnation()?;
        // A successor campaigns whether or not its elections are enabled.
        if !incarnation.is_sound() {
            return Err(unavailable("still catching up"));
        }
        incarnation.raft.handle_transfer_leader(request).await.map_err(unavailable)
    });
    node.serve(|node, _, Stranded(out_of_reach)| async move {
        let leader = node.leader.borrow().filter(|leader| out_of_reach.contains(leader));
        match leader.filter(|_| node.incarnation().is_ok_and(|incarnation| incarnation.is_sound()))
        {
            Some(leader) => {
                node.cluster.call(leader, Volunteer, node.stretched(CALL_TIMEOUT)).await
            }
            None => Ok(()),
        }
    });
    node.serve(|node, _, AskSchedulingLag| async move { Ok(node.machine_lag.get()) });
    node.serve(|node, voter, Volunteer| async move {
        node.rivals.0.lock().entry(voter).or_default().volunteered = Some(Instant::now());
        Ok(())
    });
}

/// The promptest of some voters, if this node is slow beside most of them. Where all are overloaded, an
/// election would only add to that.
pub(super) async fn much_prompter(node: &Node, voters: Vec<NodeId>) -> Option<NodeId> {
    let own = &node.machine_lag;
    if !own.may_be_slow() {
        return None;
    }
    let ask = |&voter| async move {
        let lag = node.cluster.call(voter, AskSchedulingLag, node.stretched(CALL_TIMEOUT)).await;
        Some((lag.ok().filter(|&lag| is_slow_beside(own.get(), lag))?, voter))
    };
    let answers = join_all(Vec::from_iter(voters.iter().map(ask))).await;
    let prompter = Vec::from_iter(answers.into_iter().flatten());
    prompter.iter().min().filter(|_| 2 * prompter.len() > voters.len()).map(|&(_, voter)| voter)
}

/// Returns once another voter leads, or this one has given up waiting for that.
pub(super) async fn hand_over(node: &Node, incarnation: &Incarnation, to: NodeId) -> Result<()> {
    tracing::info!(%to, "handing over the ledger's leadership");
    // Raft would campaign again before a slow disk has let the last entries out.
    incarnation.raft.runtime_config().elect(false);
    incarnation.raft.trigger().transfer_leader(to).await.map_err(unavailable)?;
    incarnation.log.synced(incarnation.log.last()).await;
    let (me, mut leaders) = (node.config.me.id, node.leader.subscribe());
    let succeeded = leaders.wait_for(|leader| leader.is_some_and(|leader| leader != me));
    let _ = timeout(node.stretched(TAKE_OVER_TIMEOUT), succeeded).await;
    incarnation.raft.runtime_config().elect(true);
    Ok(())
}

/// A gateway's chore: while the leader does not answer it, to look for a voter that does.
pub(crate) async fn stay_within_reach(node: Arc<Node>) {
    let cluster = &node.cluster;
    loop {
        rest(LOOK_EVERY).await;
        let Ok(incarnation) = node.incarnation() else { continue };
        let leader = node.leader.borrow().filter(|_| incarnation.is_in_touch());
        if leader.is_some_and(|leader| !cluster.net.is_suspect(leader)) && !node.ticks.are_late() {
            continue;
        }
        let voters = incarnation.raft.metrics().borrow_watched().membership_config.clone();
        drop(incarnation);
        let limit = node.stretched(CALL_TIMEOUT);
        let reach = |voter| async move {
            (voter, cluster.net.call(voter, &Hello(None), limit).await.is_ok())
        };
        let answers =
            join_all(voters.voter_ids().filter(|&it| it != cluster.me.id).map(reach)).await;
        let those = |answered| answers.iter().filter(move |it| it.1 == answered).map(|it| it.0);
        let (near, far): (Vec<_>, Vec<_>) = (those(true).collect(), those(false).collect());
        if !near.is_empty() && !far.is_empty() {
            let voter = near[node.host.random() as usize % near.len()];
            let _ = cluster.call(voter, Stranded(far), 2 * limit).await;
        }
    }
}
