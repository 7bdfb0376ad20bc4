//! The leader's chore: to keep Raft's membership in step with the layout, and to make way for a
//! voter that would lead better.
//!
//! Every member that keeps the ledger is at least a learner, and `choose_voters` says which vote.
//! Where those members are too few, plain workers are [promoted](crate::promotion).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use openraft::{
    ChangeMembers, EntryPayload, Instant as _, Membership, Precondition, RaftMetrics,
    async_runtime::WatchReceiver, type_config::alias::InstantOf,
};
use tallyfold_host::rest;
use tallyfold_model::{Layout, Member, NodeId, Result};
use tokio::time::{Instant, timeout};

use super::{
    Incarnation, Types,
    succession::{LEAST_REIGN, hand_over, much_prompter},
    unavailable,
};
use crate::{
    node::Node,
    rules::{Command, Health, Precautions, choose_voters, workers_to_promote},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica is current if it has answered this lately, and lacks no more entries than this.
const CURRENT_SILENCE: Duration = Duration::from_secs(1);
const CURRENT_LAG_ENTRIES: u64 = 256;

pub(super) async fn tend(node: &Node, incarnation: &Incarnation) {
    let me = Some(node.config.me.id);
    while node.leader.subscribe().wait_for(|leader| *leader == me).await.is_ok() {
        let since = Instant::now();
        let mut serving_since = since;
        node.rivals.forget();
        while *node.leader.borrow() == me {
            let metrics = incarnation.raft.metrics().borrow_watched().clone();
            // A new leader's layout is stale until it has applied an entry of its own.
            let fresh = node.view().ok().filter(|view| {
                view.head.applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id)
            });
            if let Some(layout) = fresh.map(|view| view.head.state.membership.layout.clone()) {
                let step = take_step(node, incarnation, &layout, &metrics, since);
                // If it fails, the next look finds it still to do.
                let _ = timeout(CHANGE_TIMEOUT, step).await;
            }
            // Gateways wait while a loss is accepted, and so seem cut off.
            if incarnation.service.try_read().is_err() {
                serving_since = Instant::now();
            }
            if serving_since.elapsed() >= LEAST_REIGN
                && let Some(better) = better_leader(node, &metrics).await
            {
                node.rivals.forget();
                let _ = hand_over(node, incarnation, better).await;
                break;
            }
            rest(LOOK_EVERY).await;
        }
    }
}

/// A voter that should lead in place of this one.
async fn better_leader(node: &Node, metrics: &RaftMetrics<Types>) -> Option<NodeId> {
    // The library lets a leader without a vote go on, but a returning voter does not heed it.
    let is_voting = metrics.membership_config.voter_ids().any(|voter| voter == metrics.id);
    let successors = Vec::from_iter(successors(metrics));
    match successors.iter().find(|&&voter| !is_voting || node.rivals.is_better(voter)) {
        Some(&better) => Some(better),
        None => much_prompter(node, successors).await,
    }
}

/// Makes the next change to Raft's membership, or else promotes the workers that are needed.
async fn take_step(
    node: &Node,
    incarnation: &Incarnation,
    layout: &Layout,
    metrics: &RaftMetrics<Types>,
    leading_since: Instant,
) -> Result<()> {
    let voters = metrics.membership_config.voter_ids().collect();
    let health = |member| health(node, layout, (metrics, &voters), member, leading_since);
    let precautions = node.precautions_since(leading_since);
    if let Some(change) = next_change(layout, metrics, precautions.as_ref(), health) {
        tracing::info!(%change, "changing the ledger's replicas");
        return make(incarnation, metrics, change).await;
    }
    let Some(precautions) = precautions else { return Ok(()) };
    let workers = workers_to_promote(layout, &voters, &precautions, health);
    if !workers.is_empty() {
        node.submit(workers.iter().copied().map(Command::Promote).collect()).await?;
        tracing::info!(?workers, "promoted workers, so that they can vote");
    }
    Ok(())
}

/// Voters always change by way of a joint membership, which the next look completes. The library
/// would skip that where old and new majorities must overlap, as from six to five. But they may overlap
/// only in a voter that then loses its disk, and none of those it asks would know of the change.
async fn make(
    incarnation: &Incarnation,
    metrics: &RaftMetrics<Types>,
    change: ChangeMembers<NodeId, Member>,
) -> Result<()> {
    let now = metrics.membership_config.membership();
    // Made from voters that have since changed, even a joint membership could skip a step.
    let last_membership_log_id = *metrics.membership_config.log_id();
    let unchanged = [Precondition::LastMembershipLogId { last_membership_log_id }];
    let made = match (change, &now.get_joint_config()[..]) {
        (ChangeMembers::ReplaceAllVoters(next), [voters]) => {
            let nodes: BTreeMap<_, _> = now.nodes().map(|(id, it)| (*id, it.clone())).collect();
            let joint = Membership::new(vec![voters.clone(), next], nodes).map_err(unavailable)?;
            incarnation.raft.append_membership(joint, EntryPayload::Blank, unchanged).await
        }
        (change, _) => incarnation.raft.change_membership_if(change, true, unchanged).await,
    };
    made.map(drop).map_err(unavailable)
}

pub(crate) async fn step_down(node: &Node, incarnation: &Incarnation) -> Result<()> {
    let metrics = incarnation.raft.metrics().borrow_watched().clone();
    match successors(&metrics).max_by_key(|&voter| last_heard(&metrics, voter)) {
        Some(successor) => hand_over(node, incarnation, successor).await,
        None => Ok(()),
    }
}

/// The voters that could take over at once; none unless this replica leads.
fn successors(metrics: &RaftMetrics<Types>) -> impl Iterator<Item = NodeId> {
    let voters = metrics.membership_config.voter_ids();
    voters.filter(|&voter| voter != metrics.id && is_current(metrics, voter))
}

pub(super) fn last_heard(
    metrics: &RaftMetrics<Types>,
    replica: NodeId,
) -> Option<InstantOf<Types>> {
    metrics.heartbeat.as_ref()?.get(&replica)?.map(|at| *at)
}

/// The index of the last entry that a replica has acknowledged.
fn matched(metrics: &RaftMetrics<Types>, replica: NodeId) -> Option<u64> {
    metrics.replication.as_ref()?.get(&replica)?.map(|id| id.index)
}

fn is_current(metrics: &RaftMetrics<Types>, replica: NodeId) -> bool {
    matched(metrics, replica).map(|index| index + CURRENT_LAG_ENTRIES) >= metrics.last_log_index
        && last_heard(metrics, replica).is_some_and(|at| at.elapsed() < CURRENT_SILENCE)
}

fn health(
    node: &Node,
    layout: &Layout,
    (metrics, voters): (&RaftMetrics<Types>, &BTreeSet<NodeId>),
    replica: NodeId,
    leading_since: Instant,
) -> Health {
    let silence = last_heard(metrics, replica).map_or(leading_since.elapsed(), |at| at.elapsed());
    let is_voter = voters.contains(&replica);
    // A spare that has acknowledged the layout was alive when that freed a vote.
    let may_vote = is_voter || matched(metrics, replica) >= Some(layout.version.0);
    let keeps_ledger = layout.members.get(&replica).is_some_and(|it| it.roles.keeps_ledger());
    // Raft has no word of a plain worker, nor of one that has only just been promoted.
    let is_sound_spare = !is_voter && node.sound_members.lock().contains(&replica);
    if replica == metrics.id || is_current(metrics, replica) && may_vote {
        Health::Current
    } else if keeps_ledger && silence < node.config.replace_voter_after || is_sound_spare {
        Health::Lagging
    } else {
        Health::Dead
    }
}

fn next_change(
    layout: &Layout,
    metrics: &RaftMetrics<Types>,
    precautions: Option<&Precautions>,
    health: impl Fn(NodeId) -> Health,
) -> Option<ChangeMembers<NodeId, Member>> {
    let membership = metrics.membership_config.membership();
    let voters = match &membership.get_joint_config()[..] {
        [voters] => voters,
        // A change is half made.
        joint => return joint.last().cloned().map(ChangeMembers::ReplaceAllVoters),
    };
    let replicas = layout.members.values().filter(|member| member.roles.keeps_ledger());
    let unknown = replicas.filter(|member| membership.get_node(&member.id) != Some(member));
    let unknown: BTreeMap<_, _> = unknown.map(|member| (member.id, member.clone())).collect();
    if !unknown.is_empty() {
        return Some(ChangeMembers::SetNodes(unknown));
    }
    let chosen = choose_voters(layout, voters, precautions?, health);
    if chosen != *voters {
        return Some(ChangeMembers::ReplaceAllVoters(chosen));
    }
    let gone = membership.non_write_voter_ids().filter(|id| !layout.members.contains_key(id));
    Some(gone.collect::<BTreeSet<_>>())
        .filter(|gone| !gone.is_empty())
        .map(ChangeMembers::RemoveNodes)
}
