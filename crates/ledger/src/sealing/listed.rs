//! Holds off [outlines](crate::storage::Outline) while a worker may have a copy without its entry.
//!
//! Only a fingerprint can show that [such a copy](super::recovered) was committed, and an outline has none. So a
//! replica outlines an epoch only once every worker has said that it has the entries of all its copies that far. An
//! epoch is old by then, so only a worker that has been away for as long holds anything up.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_host::rest;
use tallyfold_model::{NodeId, Snapshot, Version};
use tallyfold_net::{Method, Purpose, Request};

use super::messages::TIMEOUT;
use crate::node::Node;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The workers are asked so often while [`crate::Config::detailed_batches`] batches are saved.
const ROUNDS: u64 = 16;

/// Asks a worker through which snapshot its disk has the entries of all its copies. It is `None` if it has no shard.
#[derive(Serialize, Deserialize)]
pub struct AskListed;

impl Request for AskListed {
    type Reply = Option<Snapshot>;
    const METHOD: Method = Method { id: 227, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

pub(super) async fn keep_asking(node: Arc<Node>) {
    let (mut heard, mut goal, mut batches_at_goal) =
        (BTreeMap::<NodeId, Snapshot>::new(), Snapshot::EMPTY, 0);
    loop {
        rest(LOOK_EVERY).await;
        let (Ok(incarnation), Ok(view)) = (node.incarnation(), node.view()) else { continue };
        let (state, replica) = (&view.head.state, incarnation.replica.clone());
        if !state.membership.version.has(Version::V13) {
            replica.may_outline_through(Snapshot(u64::MAX));
            continue;
        }
        let shards = state.shards.0.values().flat_map(|table| table.values());
        let batches: u64 = shards.map(|status| status.batches_ever()).sum();
        if batches.abs_diff(batches_at_goal) > node.config.detailed_batches / ROUNDS {
            (goal, batches_at_goal) = (view.head.snapshot(), batches);
        }
        let listed = |worker| (worker, heard.get(&worker).copied().unwrap_or_default());
        heard = state.membership.layout.workers().map(listed).collect();
        replica.may_outline_through(heard.values().copied().min().unwrap_or_default());
        drop((incarnation, view, replica));
        let net = &node.cluster.net;
        let asks = heard.iter_mut().filter(|(_, listed)| **listed < goal);
        let asks = asks.map(|(&worker, listed)| async move {
            if let Ok(reply) = net.call(worker, &AskListed, TIMEOUT).await {
                *listed = reply.map_or(goal, |it| it.min(goal));
            }
        });
        join_all(Vec::from_iter(asks)).await;
    }
}
