//! The call by which a replica hands its tick to the leader, and learns of the beat.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, NodeId, Result, Snapshot};
use tokio::time::{Instant, timeout};

use super::{
    Lane, Reply, overtaken_by_revocation,
    sending::{MOST_PATIENCE, READ_PATIENCE},
};
use crate::{
    RelativeBeat,
    cluster::message,
    consensus::unavailable,
    node::Node,
    rules::{Command, Finding, LogPosition},
};

#[derive(Serialize, Deserialize)]
struct Submit {
    urgency: Urgency,
    /// The same each time that a tick with commands is sent.
    nonce: Option<u32>,
    /// See [`Job::last_revocation`].
    last_revocation: Snapshot,
    commands: Vec<Command>,
    /// To a replica with another history, the leader's snapshots and ids would mean something else.
    seen: LogPosition,
}
message!(Submit => Submitted, 6, Ledger);

#[derive(Serialize, Deserialize)]
enum Urgency {
    /// The sender knows of no beat.
    Unhurried,
    /// The sender has kept its requests for the beat.
    OnTheBeat {
        /// Whether its load is [steady](crate::period).
        is_steady: bool,
    },
    /// The sender is bypassing for its own clients' sake.
    Bypassing,
    Express,
}

#[derive(Serialize, Deserialize)]
struct Submitted {
    /// The leader's beat if it has one, as of the tick's arrival.
    beat: Option<RelativeBeat>,
    /// Whether the leader is bypassing, for whoever's sake.
    is_bypassing: bool,
    reply: Reply,
}

pub(super) async fn hand_in(
    node: &Node,
    leader: NodeId,
    lane: Lane,
    nonce: Option<u32>,
    last_revocation: Snapshot,
    commands: Vec<Command>,
) -> Result<Reply> {
    let (group_commit, sent) = (&node.ticks.group_commit, Instant::now());
    let urgency = match lane {
        Lane::Express => Urgency::Express,
        Lane::Regular if group_commit.lock().is_bypassing(sent) => Urgency::Bypassing,
        Lane::Regular if node.ticks.beat().is_some() => {
            Urgency::OnTheBeat { is_steady: group_commit.lock().period.is_steady() }
        }
        Lane::Regular => Urgency::Unhurried,
    };
    let submit = Submit {
        urgency,
        nonce,
        last_revocation,
        commands,
        seen: node.cluster.high_water_mark.seen(),
    };
    let Submitted { beat, is_bypassing, reply } =
        node.cluster.call(leader, submit, MOST_PATIENCE).await?;
    if is_bypassing {
        node.ticks.join_in();
    }
    match beat {
        Some(beat) => group_commit.lock().align(beat.seen_from(sent)),
        None if lane == Lane::Regular => {
            group_commit.lock().note_round(Instant::now(), sent.elapsed())
        }
        None => {}
    }
    Ok(reply)
}

pub(crate) fn serve(node: &Arc<Node>) {
    node.serve(
        |node, sender, Submit { urgency, nonce, last_revocation, commands, seen }| async move {
            if *node.leader.borrow() != Some(node.config.me.id) {
                return Err(unavailable("not the leader"));
            }
            let _ = timeout(READ_PATIENCE, node.reached(seen.snapshot)).await;
            if node.state(|state| state.timeline_ids.find(seen)) != Finding::Held {
                node.hear_observer(sender, seen).await.map_err(unavailable)?;
            }
            // The log would turn these away too, but with the whole tick of others that they join.
            if !commands.is_empty()
                && last_revocation < node.state(|state| state.tokens.last_revocation)
            {
                return Err(overtaken_by_revocation());
            }
            if let Urgency::Bypassing = urgency {
                node.ticks.join_in();
            }
            let arrived = Instant::now();
            let is_missed = || node.ticks.group_commit.lock().is_missed(arrived, Duration::MAX);
            let (lane, beat) = match urgency {
                Urgency::Express => (Lane::Express, None),
                Urgency::OnTheBeat { .. } if is_missed() => (Lane::Express, node.ticks.beat()),
                _ => (Lane::Regular, node.ticks.beat()),
            };
            if lane == Lane::Regular {
                let is_steady = matches!(urgency, Urgency::OnTheBeat { is_steady: true });
                let is_on_the_beat = matches!(urgency, Urgency::OnTheBeat { .. });
                node.ticks.group_commit.lock().note_handed_in(arrived, is_on_the_beat, is_steady);
            }
            let reply = match nonce {
                Some(nonce) => {
                    node.ticks.once_for((sender, nonce), lane, last_revocation, commands).await
                }
                None => node.ticks.once(lane, last_revocation, commands).await,
            };
            // What ails this node need not end the sender's tries.
            let reply = reply.map_err(|error| match error.code {
                Code::Overloaded => error,
                _ => unavailable(error),
            })?;
            let (group_commit, now) = (node.ticks.group_commit.lock(), Instant::now());
            let is_bypassing = group_commit.is_bypassing(now) || group_commit.has_joined_in(now);
            Ok(Submitted { beat: beat.map(|it| it.relative_to(arrived)), is_bypassing, reply })
        },
    );
}
