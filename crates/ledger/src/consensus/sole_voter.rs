//! Keeps a node from serving alone on a disk from when it was the only voter.
//!
//! Such a disk names no later voter, so the [usual rule](super::returning) has nobody to ask. Word must come
//! from outside the disk, and there are two ways:
//!
//! 1. The node waits for each of its seeds, however long. While it is the only member, it admits no other
//!    unless its seeds name another node, so the seeds of a cluster that has grown always do.
//! 2. Its settings may have been put back with its disk. So replicas greet those that they do not hear
//!    from, and a sole voter listens for a moment before it serves.
//!
//! If its settings are old and no other replica can reach it either, nothing tells it from a single node
//! that has restarted.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tallyfold_host::rest;
use tallyfold_model::{Code, Error, Member, Result};
use tokio::time::Instant;

use super::{
    Incarnation,
    returning::Report,
    standing::{own_report, poll_timeout, report_at},
};
use crate::{
    cluster::{Card, Hello, message},
    high_water_mark::AskWorker,
    node::Node,
    rules::LogPosition,
};

const GREET_EVERY: Duration = Duration::from_millis(300);
/// How long a sole voter listens after a restart. A greeting may have to open a connection first.
const LISTEN_FOR: Duration = Duration::from_millis(1500);

/// Tells a replica of another, and of what that has seen.
#[derive(Serialize, Deserialize)]
struct Greet {
    sender: Member,
    seen: LogPosition,
}
message!(Greet => (), 120, Maintenance);

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, Greet { sender, seen }| async move {
        let incarnation = node.incarnation()?;
        let membership = incarnation.raft.metrics().borrow_watched().membership_config.clone();
        if !incarnation.remembers() && membership.voter_ids().eq([node.config.me.id]) {
            node.note_observer(sender.id, seen);
            node.cluster.hear_of(&[sender]);
        }
        Ok(())
    });
}

/// A leader greets the replicas that do not answer it, and a replica without a leader greets all others.
pub(super) async fn greet_the_silent<Never>(node: &Node, incarnation: &Incarnation) -> Never {
    let me = &node.config.me;
    loop {
        rest(GREET_EVERY).await;
        if *node.leader.borrow() != Some(me.id) && incarnation.is_in_touch() {
            continue;
        }
        let membership = incarnation.raft.metrics().borrow_watched().membership_config.clone();
        for (&other, _) in
            membership.nodes().filter(|(id, _)| **id != me.id && !incarnation.hears(**id))
        {
            let greet = Greet { sender: me.clone(), seen: node.cluster.high_water_mark.seen() };
            let cluster = node.cluster.clone();
            node.host.spawn(async move { drop(cluster.call(other, greet, LISTEN_FOR).await) });
        }
    }
}

/// Whether a replica that started at `began` has heard all that it can of later voters. That is so at once
/// unless it is the only voter by its own disk. The inquiry then weighs what it has heard.
pub(super) async fn has_listened(
    node: &Node,
    incarnation: &Incarnation,
    began: Instant,
) -> Result<bool> {
    let own = &own_report(node, incarnation).await?;
    if own.voters != [[node.config.me.id].into()] || node.has_just_founded.load(Relaxed) {
        return Ok(true);
    }
    let seeds = &node.cluster.seeds;
    let answers = join_all(seeds.iter().map(|seed| knows_no_later_voter(node, own, seed))).await;
    node.cluster.ask_seeds().await;
    let has_heard = !answers.contains(&false);
    if !has_heard && !incarnation.has_missed_seeds.swap(true, Relaxed) {
        tracing::warn!(
            ?seeds,
            "this node is the only voter by its own disk, and waits for its seeds to confirm that; take any that has left for good out of `seeds`"
        );
    }
    Ok(has_heard && (own.remembers || began.elapsed() >= LISTEN_FOR))
}

/// No seed is excused: whatever an old disk says of an address, a later voter may have it now.
async fn knows_no_later_voter(node: &Node, own: &Report, seed: &str) -> bool {
    match report_at(node, seed).await {
        Ok(report) => report.last <= own.last || report.voters == own.voters,
        Err(error) if error.code == Code::AlreadyExists => true,
        Err(_) => match card_at(node, seed).await {
            Ok(None) => true,
            // A worker has no log to report, but it may have seen entries that this disk lacks.
            Ok(Some(Card { speaker, .. })) if !speaker.roles.keeps_ledger() => {
                let seen = node.cluster.call_address(seed, AskWorker, poll_timeout(node)).await;
                seen.map(|seen| node.note_observer(speaker.id, seen)).is_ok()
            }
            _ => false,
        },
    }
}

/// Fails unless the seeds of the only member name another node, as they must before it admits one.
pub(crate) async fn check_seeds_for_growth(node: &Node) -> Result<()> {
    let me = node.config.me.id;
    let cards = join_all(node.cluster.seeds.iter().map(|seed| card_at(node, seed))).await;
    // A seed may be this node's own address under another name.
    if cards.iter().all(|card| matches!(card, Ok(Some(card)) if card.speaker.id == me)) {
        let message = "its `seeds` name no other node, so it would serve alone if it lost its disk or got an old one: start it with all the voters' addresses as its seeds, and then add nodes";
        return Err(Error::new(Code::AlreadyExists, message).at(me));
    }
    Ok(())
}

async fn card_at(node: &Node, address: &str) -> Result<Option<Card>> {
    node.cluster.net.call_address(address, &Hello(None), poll_timeout(node)).await
}
