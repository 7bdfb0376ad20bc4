//! A gateway that is cut off from most voters sends its clients away, so that they try another.
//!
//! That helps only if another can serve them. So it matters *why* there is no quorum:
//!
//! | most voters | are taken to be | clients |
//! | --- | --- | --- |
//! | answer, even if they are catching up | electing | wait |
//! | refuse the connection, or too few are silent to be a quorum | restarting | wait |
//! | are silent, and so is the rest of this site | out of reach, perhaps for all | are sent away, unless they ask to wait |
//! | are silent, while this site's nodes are not | serving beyond a cut | are all sent away |
//!
//! While all is well this costs no message. Once the leader is silent or its answers are late, the gateway
//! probes several times a second, on behalf of all its requests.

use std::{future::ready, pin::pin, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{Either, select},
    stream::FuturesUnordered,
};
use tallyfold_model::{Error, NodeId};
use tokio::time::{Instant, sleep};

use crate::{Ledger, cluster::Hello, node::Node};

const PROBE_EVERY: Duration = Duration::from_millis(250);
/// The same while most voters are silent, so that the end of a cut is soon noticed.
const PROBE_IN_A_CUT_EVERY: Duration = Duration::from_millis(100);
/// For how long most voters must have been silent.
const SILENCE: Duration = Duration::from_secs(2);
/// Each request waits this long all the same, so that the next probe can find that a cut has healed.
const GRACE: Duration = Duration::from_millis(200);
/// So many nodes of its own site are probed.
const MOST_NEIGHBOURS: usize = 3;

/// What the probes have shown.
#[derive(Default)]
pub(crate) struct Isolation {
    /// When a probe last showed that no quorum is hidden from this node.
    cleared: Option<Instant>,
    /// When the first probe since then was sent.
    silent_since: Option<Instant>,
    verdict: Verdict,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Verdict {
    #[default]
    InReach,
    Isolated,
    SiteCutOff,
}

impl Ledger {
    /// Whether most voters have been silent to this gateway for some time.
    pub fn is_isolated(&self) -> bool {
        self.0.isolation.lock().verdict >= Verdict::Isolated
    }

    /// Returns once a request that waits for the ledger had better be sent to another gateway.
    pub async fn isolated(&self) -> Error {
        self.verdict_of(Verdict::Isolated).await
    }

    /// The same for one whose client has asked to wait.
    pub async fn site_cut_off(&self) -> Error {
        self.verdict_of(Verdict::SiteCutOff).await
    }

    async fn verdict_of(&self, least: Verdict) -> Error {
        loop {
            sleep(self.stretched(GRACE)).await;
            if self.0.isolation.lock().verdict >= least {
                return Error::unavailable(Error::NO_LEDGER);
            }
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
    let (node, voters, layout, sent) =
        (&ledger.0, ledger.voters(), ledger.layout(), Instant::now());
    let (me, patience) = (node.cluster.net.me(), node.stretched(SILENCE));
    // Once so many are heard, the rest are no quorum. A replica that knows of no voters needs none.
    let enough = voters.len().div_ceil(2);
    let is_own_site = |id: &NodeId| *id != me && layout.site(*id) == layout.site(me);
    let neighbours =
        Vec::from_iter(layout.members.keys().copied().filter(is_own_site).take(MOST_NEIGHBOURS));
    let of_site = hears(node, &neighbours, neighbours.len().min(1));
    let (hears_enough, is_site_heard) =
        match select(pin!(hears(node, &voters, enough)), pin!(of_site)).await {
            Either::Left((true, _)) => (true, false),
            Either::Left((false, of_site)) => (false, of_site.await),
            Either::Right((is_site_heard, of_voters)) => (of_voters.await, is_site_heard),
        };

    let isolation = &mut *node.isolation.lock();
    if hears_enough {
        *isolation = Isolation { cleared: Some(Instant::now()), ..Isolation::default() };
        return;
    }
    // A node that was frozen itself finds its timers due before it reads the answers.
    let was_frozen = sent.elapsed() > patience + 2 * PROBE_EVERY;
    if isolation.cleared < Some(sent) && !was_frozen {
        let since = *isolation.silent_since.get_or_insert(sent);
        if since.elapsed() >= patience {
            isolation.verdict = if is_site_heard { Verdict::SiteCutOff } else { Verdict::Isolated };
        }
    }
}

/// Whether so many of these nodes answer, or their machines do for them.
async fn hears(node: &Node, nodes: &[NodeId], wanted: usize) -> bool {
    let ask = |&to: &NodeId| {
        let call = node.cluster.net.call(to, &Hello(None), node.stretched(SILENCE));
        call.map(|answer| answer.err().is_none_or(|why| tallyfold_net::is_refusal_to_connect(&why)))
    };
    let answers = FuturesUnordered::from_iter(nodes.iter().map(ask));
    answers.filter(|&is_heard| ready(is_heard)).take(wanted).count().await == wanted
}
