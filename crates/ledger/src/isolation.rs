//! A gateway that is cut off from most voters sends its clients away, so that they try another. Only
//! queries that ask to wait are held until their timeout.
//!
//! While all is well this costs no message. Once the leader is silent or its answers are late, the gateway
//! probes all voters several times a second, on behalf of all its requests. Any answer counts, even from a
//! voter that is still catching up: an election or a restart is waited for, since no other gateway would
//! do better.

use std::{
    future::ready,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tallyfold_model::Error;
use tokio::time::sleep;

use crate::{Ledger, cluster::Hello, node::Node};

const PROBE_EVERY: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway is cut off once so many probes in a row have reached no majority, which takes 3 to 5 s.
const FAILED_PROBES: u32 = 12;
/// Each request waits this long all the same, so that the next probe can find that a cut has healed.
const GRACE: Duration = Duration::from_millis(500);

impl Ledger {
    /// Whether this gateway has for some seconds reached no majority of the voters.
    pub fn is_isolated(&self) -> bool {
        self.0.failed_probes.load(Relaxed) >= FAILED_PROBES
    }

    /// Returns once a request that waits for the ledger had better be sent to another gateway.
    pub async fn isolated(&self) -> Error {
        loop {
            sleep(self.stretched(GRACE)).await;
            if self.is_isolated() {
                return Error::unavailable(Error::NO_LEDGER);
            }
        }
    }
}

/// A gateway's chore, which keeps [`Ledger::is_isolated`] up to date.
pub(crate) async fn watch(node: Arc<Node>) {
    loop {
        sleep(PROBE_EVERY).await;
        let hears_a_leader = node.incarnation().is_ok_and(|it| it.is_in_touch());
        // That leader may be cut off too, so only a probe ends a doubt.
        if !hears_a_leader || node.ticks.are_late() || node.failed_probes.load(Relaxed) > 0 {
            node.host.spawn(probe(Ledger(node.clone())));
        }
    }
}

async fn probe(ledger: Ledger) {
    let (node, voters) = (&ledger.0, ledger.voters());
    // A replica that is empty or restarting knows of no voters, and so has no reason to give up.
    let majority = (voters.len() / 2 + 1).min(voters.len());
    let ask = |voter| node.cluster.net.call(voter, &Hello(None), node.stretched(PROBE_TIMEOUT));
    let answers = FuturesUnordered::from_iter(voters.into_iter().map(ask));
    match answers.filter(|answer| ready(answer.is_ok())).take(majority).count().await == majority {
        true => node.failed_probes.store(0, Relaxed),
        false => _ = node.failed_probes.fetch_add(1, Relaxed),
    }
}
