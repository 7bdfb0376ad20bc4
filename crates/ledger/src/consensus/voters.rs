//! The leader's chore: to keep Raft's membership in step with the layout.
//!
//! Every member that keeps the ledger is at least a learner, and `choose_voters` says which vote.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use openraft::{ChangeMembers, Instant as _, RaftMetrics, async_runtime::WatchReceiver};
use tallyfold_model::{Layout, Member, NodeId};
use tokio::time::{Instant, sleep, timeout};

use super::{Life, Types};
use crate::{
    node::Node,
    rules::{Health, choose_voters},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica is current if it has answered this lately, and lacks no more entries than this.
const CURRENT_SILENCE: Duration = Duration::from_secs(1);
const CURRENT_LAG_ENTRIES: u64 = 256;

pub(super) async fn tend(node: &Node, life: &Life) {
    let me = Some(node.config.me.id);
    while node.leader.subscribe().wait_for(|leader| *leader == me).await.is_ok() {
        let since = Instant::now();
        while *node.leader.borrow() == me {
            let metrics = life.raft.metrics().borrow_watched().clone();
            // A new leader's layout is stale until it has applied an entry of its own.
            let fresh = node.view().ok().filter(|view| {
                view.head.applied.is_some_and(|id| id.leader_id == metrics.vote.leader_id)
            });
            let health = |replica| health(node, &metrics, replica, since);
            let change =
                fresh.and_then(|view| next_change(&view.head.state.layout, &metrics, health));
            if let Some(change) = change {
                tracing::info!(%change, "changing the ledger's replicas");
                // If it fails, the next look finds it still to do.
                let _ = timeout(CHANGE_TIMEOUT, life.raft.change_membership(change, true)).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

fn health(
    node: &Node,
    metrics: &RaftMetrics<Types>,
    replica: NodeId,
    leading_since: Instant,
) -> Health {
    let heard = metrics.heartbeat.as_ref().and_then(|heard| *heard.get(&replica)?);
    let matched = metrics.replication.as_ref().and_then(|matched| *matched.get(&replica)?);
    let silence = heard.map_or(leading_since.elapsed(), |at| at.elapsed());
    let has_most = matched.map(|id| id.index + CURRENT_LAG_ENTRIES) >= metrics.last_log_index;
    if replica == metrics.id || (has_most && silence < CURRENT_SILENCE) {
        Health::Current
    } else if silence < node.config.replace_voter_after {
        Health::Lagging
    } else {
        Health::Dead
    }
}

fn next_change(
    layout: &Layout,
    metrics: &RaftMetrics<Types>,
    health: impl Fn(NodeId) -> Health,
) -> Option<ChangeMembers<NodeId, Member>> {
    let membership = metrics.membership_config.membership();
    let voters = match &membership.get_joint_config()[..] {
        [voters] => voters,
        // An earlier leader got half way.
        joint => return joint.last().cloned().map(ChangeMembers::ReplaceAllVoters),
    };
    let replicas = layout.members.values().filter(|member| member.roles.keeps_ledger());
    let unknown = replicas.filter(|member| membership.get_node(&member.id) != Some(member));
    let unknown: BTreeMap<_, _> = unknown.map(|member| (member.id, member.clone())).collect();
    if !unknown.is_empty() {
        return Some(ChangeMembers::SetNodes(unknown));
    }
    let chosen = choose_voters(layout, voters, health);
    if chosen != *voters {
        return Some(ChangeMembers::ReplaceAllVoters(chosen));
    }
    let gone = membership.non_write_voter_ids().filter(|id| !layout.members.contains_key(id));
    Some(gone.collect::<BTreeSet<_>>())
        .filter(|gone| !gone.is_empty())
        .map(ChangeMembers::RemoveNodes)
}
