//! Asks one of several nodes that could each answer, and turns to the next when it stalls.
//!
//! Hedging after a fixed delay would run every long scan twice. So an overdue node is probed first,
//! for a few bytes, and a second one is asked only if it is silent, behind the ledger, or getting
//! nothing done. The first reply wins and the other calls are cancelled.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Layout, NodeId, Result};
use tallyfold_net::{Net, Request};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use crate::messages::{Probe, Pulse};

/// A reply is overdue after this long, and so is the reply to a probe.
const OVERDUE: Duration = Duration::from_millis(60);
/// The gap between probes doubles up to this.
const LONGEST_GAP: Duration = Duration::from_millis(480);
/// No progress for this long is a stall. Encoding a large partial is one step, and takes a while.
const STUCK: Duration = Duration::from_millis(1200);
/// A node that leaves a probe unanswered for this long is out of reach.
const SILENCE: Duration = Duration::from_millis(1500);
/// One question may meet the same dead node at a census, a wave, a merger and a fold. So for this
/// long after such a silence, unless the node has answered since, a shorter one is enough.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(5);
const SILENCE_AGAIN: Duration = Duration::from_millis(300);
/// A node that stalled is asked last for this long.
const SHUNNED: Duration = Duration::from_secs(3);
/// The probes decide when to give up, and the question's own timeout cancels everything.
const NO_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Makes hedged calls, and remembers who was slow.
#[derive(Clone)]
pub struct Hedger {
    net: Net,
    stalls: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    silences: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
}

impl Hedger {
    pub fn new(net: Net) -> Self {
        Self { net, stalls: Arc::default(), silences: Arc::default() }
    }

    pub fn me(&self) -> NodeId {
        self.net.me()
    }

    /// Puts nodes in the order to ask them: the healthy first, and among those the nearest.
    pub fn rank(&self, layout: &Layout, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let (me, mut nodes) = (self.me(), nodes.collect::<Vec<_>>());
        nodes.sort_by_cached_key(|&node| {
            let stalled = self.stalls.lock().get(&node).is_some_and(|at| at.elapsed() < SHUNNED);
            (stalled || self.net.is_suspect(node), layout.site(node) != layout.site(me), node != me)
        });
        nodes
    }

    /// The first reply from any of `nodes`, tried in order, and who gave it.
    pub async fn call<R: Request>(
        &self,
        nodes: &[NodeId],
        request: &R,
        probe: &Probe,
    ) -> Result<(NodeId, R::Reply)> {
        let (stall, mut stalls) = mpsc::channel(nodes.len().max(1));
        let mut untried = nodes.iter().copied();
        let mut running = FuturesUnordered::new();
        let mut failure = Error::unavailable("no node holds it");
        loop {
            match untried.next() {
                Some(node) => running.push(self.attempt(node, request, probe, &stall)),
                None if running.is_empty() => return Err(failure),
                None => {}
            }
            tokio::select! {
                biased;
                Some((node, outcome)) = running.next() => match outcome {
                    Ok(reply) => return Ok((node, reply)),
                    Err(error) if !error.code.is_retryable() => return Err(error),
                    // A node that is merely busy is not out of reach, whatever the others are.
                    Err(_) if failure.code == Code::Overloaded => {}
                    Err(error) => failure = error,
                },
                Some(node) = stalls.recv() => drop(self.stalls.lock().insert(node, Instant::now())),
            }
        }
    }

    async fn attempt<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        probe: &Probe,
        stall: &mpsc::Sender<NodeId>,
    ) -> (NodeId, Result<R::Reply>) {
        tokio::select! {
            biased;
            reply = self.net.call(node, request, NO_TIMEOUT) => {
                if reply.is_ok() {
                    self.silences.lock().remove(&node);
                }
                (node, reply)
            }
            silence = self.watch(node, probe, stall) => (node, Err(silence)),
        }
    }

    async fn probe(&self, node: NodeId, probe: &Probe) -> Result<Pulse> {
        let silent_at = self.silences.lock().get(&node).copied();
        let was_silent = silent_at.is_some_and(|at| at.elapsed() < SILENCE_REMEMBERED);
        let limit = if was_silent { SILENCE_AGAIN } else { SILENCE };
        let pulse = self.net.call(node, probe, limit).await;
        match &pulse {
            Ok(_) => drop(self.silences.lock().remove(&node)),
            // A short wait proves too little to prolong the memory: the node may only be slow.
            Err(error) if error.code == Code::Timeout && !was_silent => {
                self.silences.lock().insert(node, Instant::now());
            }
            Err(_) => {}
        }
        pulse
    }

    /// Probes a node until it falls silent, and reports its first stall.
    async fn watch(&self, node: NodeId, probe: &Probe, stall: &mpsc::Sender<NodeId>) -> Error {
        let mut stall = Some(stall);
        let mut report = || stall.take().map(|stall| stall.try_send(node));
        let (mut gap, mut progress) = (OVERDUE, (None, Instant::now()));
        loop {
            sleep(gap).await;
            let mut call = pin!(self.probe(node, probe));
            let pulse = match timeout(OVERDUE, &mut call).await {
                Ok(pulse) => pulse,
                Err(_) => {
                    report();
                    call.await
                }
            };
            let pulse = match pulse {
                Ok(pulse) => pulse,
                Err(error) => return error,
            };
            if progress.0 != Some(pulse.progress) {
                progress = (Some(pulse.progress), Instant::now());
            }
            // A merger may well be idle while it waits for others.
            let is_stuck = probe.0.is_some() && progress.1.elapsed() >= STUCK;
            if is_stuck || !pulse.is_caught_up {
                report();
            }
            gap = LONGEST_GAP.min(gap * 2);
        }
    }
}
