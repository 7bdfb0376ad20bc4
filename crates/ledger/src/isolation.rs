//! A gateway that is cut off from most voters sends its clients away, so that they try another.
//!
//! That helps only if another can serve them. So it matters *why* there is no quorum:
//!
//! | most voters | are taken to be | clients |
//! | --- | --- | --- |
//! | answer, even if they are catching up | electing | wait |
//! | refuse the connection, or too few are silent to be a quorum | restarting | wait |
//! | are silent | serving beyond a cut | are sent away |
//!
//! While all is well this costs no message. Once the leader is silent or its answers are late, the gateway
//! probes several times a second, on behalf of all its requests.

use std::{future::ready, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tallyfold_model::{Error, NodeId, Reason};
use tokio::time::{Instant, sleep};

use crate::{Ledger, cluster::Hello, node::Node};

const PROBE_EVERY: Duration = Duration::from_millis(250);
/// The same while most voters are silent, so that the end of a cut is soon noticed.
const PROBE_IN_A_CUT_EVERY: Duration = Duration::from_millis(100);
/// For how long most voters must have been silent.
const SILENCE: Duration = Duration::from_secs(2);
/// Each request waits this long all the same, so that the next probe can find that a cut has healed.
const GRACE: Duration = Duration::from_millis(200);

/// What the probes have shown.
#[derive(Default)]
pub(crate) struct Isolation {
    /// When a probe last showed that no quorum is hidden from this node.
    cleared: Option<Instant>,
    /// When the first probe since then was sent.
    silent_since: Option<Instant>,
    is_isolated: bool,
}

impl Ledger {
    /// Whether most voters have been silent to this gateway for some time.
    pub fn is_isolated(&self) -> bool {
        self.0.isolation.lock().is_isolated
    }

    /// Returns once a request that waits for the ledger had better be sent to another gateway.
    pub async fn isolated(&self) -> Error {
        loop {
            sleep(self.stretched(GRACE)).await;
            if self.is_isolated() {
                return self.unanswered();
            }
        }
    }

    /// What a request is told that has waited for the ledger in vain.
    pub fn unanswered(&self) -> Error {
        match self.why_waiting() {
            Some(why) => Error::unavailable(format!("{}; {}", Error::NO_LEDGER, why.message)),
            None => Error::unavailable(Error::NO_LEDGER),
        }
    }
}

/// A gateway's chore, which keeps its [`Isolation`] up to date.
pub(crate) async fn watch(node: Arc<Node>) {
    loop {
        let is_in_doubt = node.isolation.lock().silent_since.is_some();
        sleep(if is_in_doubt { PROBE_IN_A_CUT_EVERY } else { PROBE_EVERY }).await;
        let hears_a_leader = node.incarnation().is_ok_and(|it| it.is_in_touch());
        // That leader may be cut off too, so only a probe ends a doubt.
        if !hears_a_leader || node.ticks.are_late() || is_in_doubt {
            node.host.spawn(probe(Ledger(node.clone())));
        }
    }
}

async fn probe(ledger: Ledger) {
    let (node, voters, sent) = (&ledger.0, ledger.voters(), Instant::now());
    let patience = node.stretched(SILENCE);
    // Once so many are heard, the rest are no quorum. A replica that knows of no voters needs none.
    let hears_enough = hears(node, &voters, voters.len().div_ceil(2)).await;

    let isolation = &mut *node.isolation.lock();
    if hears_enough {
        *isolation = Isolation { cleared: Some(Instant::now()), ..Isolation::default() };
        return;
    }
    // A node that was frozen itself finds its timers due before it reads the answers.
    let was_frozen = sent.elapsed() > patience + 2 * PROBE_EVERY;
    if isolation.cleared < Some(sent) && !was_frozen {
        let since = *isolation.silent_since.get_or_insert(sent);
        isolation.is_isolated |= since.elapsed() >= patience;
    }
}

/// Whether so many of these nodes answer, or their machines do for them.
async fn hears(node: &Node, nodes: &[NodeId], wanted: usize) -> bool {
    let ask = |&to: &NodeId| {
        let call = node.cluster.net.call(to, &Hello(None), node.stretched(SILENCE));
        call.map(|answer| answer.err().is_none_or(|why| why.is(Reason::ConnectionRefused)))
    };
    let answers = FuturesUnordered::from_iter(nodes.iter().map(ask));
    answers.filter(|&is_heard| ready(is_heard)).take(wanted).count().await == wanted
}
