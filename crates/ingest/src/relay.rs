//! A worker's calls to a gateway, which asks the ledger on its behalf.
//!
//! Workers keep no replica of the ledger, and hundreds of them must not each talk to its leader. So a
//! worker calls the gateway whose feed it follows, over the connection that it has anyway, and its
//! commits join that gateway's next tick. The leader hears from as many nodes as before.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyfold_ledger::{Follower, is_slow_beside};
use tallyfold_model::{Code, Error, Layout, NodeId, Result};
use tallyfold_net::{Net, Request};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::controller::survey::ProbeLedger;

/// How long one gateway is waited for before the next is asked as well, which then answers within half a second
/// of the first asking. It doubles each time.
const FIRST_PATIENCE: Duration = Duration::from_millis(380);
/// A gateway waits for the ledger through an election, and so must its caller.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a refusal waits for the other gateways that were asked.
const OTHERS_WAIT: Duration = Duration::from_secs(3);
/// How long a request waits for a worker that has just started to hear from the ledger.
const LAYOUT_WAIT: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const LAST_PROBE_TIMEOUT: Duration = Duration::from_millis(2500);
/// The nearest gateway has already tried the other sites for seconds.
const PROBE_TIMEOUT_IN_A_CUT: Duration = Duration::from_millis(250);

/// A worker that has just been found cut off looks again after so long, and not after a whole second.
const PROBE_SOON: Duration = Duration::from_millis(50);
/// A call that takes this long is a reason to look whether its gateway is slow.
const SLOW_CALL: Duration = Duration::from_millis(150);
/// So many of the nearest gateways are compared.
const MOST_COMPARED: usize = 3;

/// A worker's way to the gateways. Cheap to clone.
#[derive(Clone)]
pub struct Relay {
    pub(crate) net: Net,
    pub(crate) follower: Follower,
    findings: Arc<Findings>,
}

#[derive(Default)]
struct Findings {
    slow_call: Notify,
    slow_gateways: Mutex<BTreeSet<NodeId>>,
    last_cut_off: Mutex<Option<Instant>>,
    /// The gateways of a layout, which may have hundreds of other members.
    gateways: Mutex<Option<(Arc<Layout>, Vec<NodeId>)>>,
}

impl Relay {
    /// It learns of the gateways from the follower.
    pub fn new(net: Net, follower: Follower) -> Self {
        Self { net, follower, findings: Arc::default() }
    }

    /// Has calls go round a gateway that gets its cores late, for as long as it does. It sends nothing while
    /// calls are quick.
    pub async fn keep_avoiding_slow_gateways(self) {
        loop {
            let mut compared = self.findings.slow_gateways.lock().clone();
            if compared.is_empty() {
                self.findings.slow_call.notified().await;
            }
            compared.extend(self.gateways().into_iter().take(MOST_COMPARED));
            let probe = |&gateway: &NodeId| {
                let report = self.net.call(gateway, &ProbeLedger, LAST_PROBE_TIMEOUT);
                report.map(move |report| Some((gateway, report.ok()?.scheduling_lag)))
            };
            let lags = join_all(Vec::from_iter(compared.iter().map(probe))).await;
            let least = lags.iter().flatten().map(|(_, lag)| *lag).min().unwrap_or_default();
            let slow = lags.into_iter().flatten().filter(|(_, lag)| is_slow_beside(*lag, least));
            *self.findings.slow_gateways.lock() = slow.map(|(gateway, _)| gateway).collect();
            sleep(2 * PROBE_EVERY).await;
        }
    }

    /// The first answer that any gateway gives. The request may be handled more than once.
    ///
    /// Each gateway is asked once, when those before it have failed or been slow.
    pub async fn call<R: Request + Sync>(&self, request: &R) -> Result<R::Reply> {
        self.call_any(request).await.0
    }

    /// The same for a request that changes something. One gateway may refuse it because another has
    /// carried it out, so a refusal is final only if all that were asked have refused.
    pub(crate) async fn change<R: Request + Sync>(&self, request: &R) -> Result<R::Reply> {
        let (reply, mut others, mut is_any_lost) = self.call_any(request).await;
        let Err(refusal) = reply else { return reply };
        let deadline = Instant::now() + OTHERS_WAIT;
        while let Ok(Some(other)) = timeout_at(deadline, others.next()).await {
            match other {
                Ok(reply) => return Ok(reply),
                // Even one that says it is overloaded may have sent a first try.
                Err(error) => is_any_lost |= error.code.is_retryable(),
            }
        }
        Err(if is_any_lost || !others.is_empty() { refusal.after_lost_answer() } else { refusal })
    }

    /// Also gives the calls that are still under way, and whether any has ended without an answer.
    async fn call_any<R: Request + Sync>(
        &self,
        request: &R,
    ) -> (Result<R::Reply>, FuturesUnordered<impl Future<Output = Result<R::Reply>>>, bool) {
        let mut unasked = self.known_gateways().await.into_iter();
        let mut calls = FuturesUnordered::new();
        let mut patience = FIRST_PATIENCE;
        let (mut failure, began) = (None, Instant::now());
        loop {
            calls.extend(unasked.next().map(|to| self.net.call(to, request, CALL_TIMEOUT)));
            match timeout(patience, calls.next()).await {
                Ok(Some(Err(error))) if is_out_of_reach(&error) => failure = Some(error),
                Ok(Some(reply)) => {
                    if began.elapsed() >= SLOW_CALL {
                        self.findings.slow_call.notify_one();
                    }
                    return (reply, calls, failure.is_some());
                }
                Ok(None) => {
                    let none = || Error::unavailable("this worker has not heard of any gateway");
                    return (Err(failure.unwrap_or_else(none)), calls, true);
                }
                Err(_) => patience = CALL_TIMEOUT.min(2 * patience),
            }
        }
    }

    /// Returns once no gateway answers even a probe, except to say that it is cut off itself. It sends
    /// nothing in its first second, unless that has just been so.
    pub(crate) async fn cut_off(&self) {
        let probe = |gateway, timeout| {
            self.net.call(gateway, &ProbeLedger, timeout).map(|it| it.map(|it| it.is_isolated))
        };
        loop {
            let last_cut_off = *self.findings.last_cut_off.lock();
            let is_likely = last_cut_off.is_some_and(|at| at.elapsed() < 2 * PROBE_EVERY);
            sleep(if is_likely { PROBE_SOON } else { PROBE_EVERY }).await;
            let gateways = self.known_gateways().await;
            let Some(&best) = gateways.first() else { return };
            let limit = match probe(best, PROBE_EVERY).await {
                Ok(false) => continue,
                Ok(true) => PROBE_TIMEOUT_IN_A_CUT,
                Err(_) => LAST_PROBE_TIMEOUT,
            };
            let probes = gateways.into_iter().map(|gateway| probe(gateway, limit));
            let is_of_use = |is_isolated| std::future::ready(is_isolated == Ok(false));
            if !FuturesUnordered::from_iter(probes).any(is_of_use).await {
                *self.findings.last_cut_off.lock() = Some(Instant::now());
                return;
            }
        }
    }

    async fn known_gateways(&self) -> Vec<NodeId> {
        let changed = self.follower.changed();
        if self.follower.layout().members.is_empty() {
            let _ = timeout(LAYOUT_WAIT, changed).await;
        }
        self.gateways()
    }

    /// The gateways, best first.
    pub(crate) fn gateways(&self) -> Vec<NodeId> {
        let layout = self.follower.layout();
        let source = self.follower.source();
        let mut known = self.findings.gateways.lock();
        known.take_if(|(of, _)| !Arc::ptr_eq(of, &layout));
        let (_, mut gateways) = known
            .get_or_insert_with(|| {
                let gateways = layout.members.values().filter(|member| member.roles.gateway);
                (layout.clone(), gateways.map(|member| member.id).collect())
            })
            .clone();
        drop(known);
        let is_far = |node| layout.site(node) != layout.site(self.net.me());
        let slow = self.findings.slow_gateways.lock();
        gateways.sort_by_key(|&node| {
            (self.net.is_suspect(node), slow.contains(&node), Some(node) != source, is_far(node))
        });
        gateways
    }
}

/// Whether another gateway might fare better.
fn is_out_of_reach(error: &Error) -> bool {
    matches!(error.code, Code::Unavailable | Code::Timeout)
}
