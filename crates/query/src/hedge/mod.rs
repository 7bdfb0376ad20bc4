//! Asks one of several nodes that could each answer, and turns to another that is in better shape.
//!
//! Hedging after a fixed delay would run every long scan twice, and on a busy cluster, where all
//! are late, would multiply the very work that makes them late. So an overdue node is probed, for a
//! few bytes. If it is not [fit](Health), the others are probed too, and one of them is asked only if
//! it is fitter than all that have been. The first reply wins and the other calls are cancelled.
//!
//! A node that says it is slow is believed only if its piece of a scan is [late](pace) beside the other
//! pieces. Such a node gets a [respite](respites) from later calls, and so does one that a hedge has outrun.

mod doubts;
mod pace;
mod race;
mod respites;

use std::{cmp::Reverse, pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use tallyfold_host::{Class, Host, Turn};
use tallyfold_model::{Code, Error, Layout, NodeId, Result, Shard};
use tallyfold_net::Net;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use self::{
    doubts::Doubts,
    pace::Pace,
    race::{Race, Step},
    respites::Respites,
};
use crate::{
    messages::{Health, Probe, Pulse},
    scheduled::{Call, Scheduled},
    tuning::hedge::{LONGEST_GAP, NO_TIMEOUT, OVERDUE, SHORT_SILENCE, SILENCE},
};

/// Makes hedged calls, and remembers who let them down.
#[derive(Clone)]
pub struct Hedger {
    host: Host,
    net: Net,
    doubts: Arc<Doubts>,
    /// From scans, and from all else. A crowded machine starves the first long before it delays the second.
    respites: Arc<[Respites; 2]>,
    silence: Duration,
    pace: Option<Arc<Pace>>,
}

/// Some nodes, in the order to ask them.
pub struct Ranking {
    pub nodes: Vec<NodeId>,
    /// So many of the first are thought to be fit.
    pub fit_count: usize,
}

impl Hedger {
    pub fn new(host: Host, net: Net) -> Self {
        let (doubts, respites) = Default::default();
        Self { host, net, doubts, respites, silence: SILENCE, pace: None }
    }

    /// The same, but quick to take a silent node for lost.
    pub fn impatient(&self) -> Self {
        Self { silence: SHORT_SILENCE, ..self.clone() }
    }

    /// The same, for the calls that ask for so many pieces side by side. A refresh has no pace, since
    /// another replica would first have to make its memos.
    pub fn paced(&self, pieces: usize) -> Self {
        Self { pace: (is_scan() && pieces > 1).then(|| Pace::new(pieces).into()), ..self.clone() }
    }

    /// Hears that so many of those pieces have come.
    pub fn note_done(&self, pieces: usize) {
        self.pace.iter().for_each(|pace| pace.note_done(pieces));
    }

    /// Has calls like the current task's pass over a node for a while. Scans come back to a machine's workers
    /// one by one, so that as many stay as it has cores for. Refreshes come back to all at once, since each
    /// return delays every dashboard.
    pub fn note_slow(&self, node: NodeId) {
        self.respites().give(node, if is_scan() { self.host.random() } else { 0 });
    }

    fn respites(&self) -> &Respites {
        &self.respites[usize::from(is_scan())]
    }

    pub fn me(&self) -> NodeId {
        self.net.me()
    }

    /// How fit a node is thought to be for what a probe asks about. A node in doubt is probed now and
    /// then as a result, where no query waits for it.
    pub fn health(&self, node: NodeId, probe: Probe) -> Health {
        if let Some(probe) = self.doubts.take_due(node, probe) {
            let hedger = self.clone();
            self.host.spawn(async move {
                let health = hedger.probe(node, probe).await.map(|pulse| pulse.health);
                hedger.doubts.note(node, probe, health.unwrap_or(Health::Stalled));
            });
        }
        match self.doubts.health(node, probe) {
            _ if self.net.is_suspect(node) => Health::Stalled,
            Health::Fit if self.respites().has(node) => Health::Slow,
            health => health,
        }
    }

    /// Whether a node has just been silent for as long as this hedger would wait.
    pub fn has_given_up_on(&self, node: NodeId) -> bool {
        self.doubts.was_silent(node, self.silence)
    }

    /// The fittest first, and among those the nearest.
    pub fn rank(&self, layout: &Layout, nodes: &[NodeId], probe: Probe) -> Ranking {
        let me = self.me();
        let mut nodes = Vec::from_iter(nodes.iter().map(|&node| (node, self.health(node, probe))));
        nodes.sort_by_cached_key(|&(node, health)| {
            (Reverse(health), layout.site(node) != layout.site(me), node != me)
        });
        let fit_count = nodes.partition_point(|&(_, health)| health == Health::Fit);
        Ranking { nodes: nodes.into_iter().map(|(node, _)| node).collect(), fit_count }
    }

    /// The first reply from any of `nodes`, which are in order of preference, and who gave it.
    pub async fn call<R: Call>(
        &self,
        nodes: &[NodeId],
        request: &R,
        probe: Probe,
    ) -> Result<(NodeId, R::Reply)> {
        let (tell, mut pulses) = mpsc::channel(nodes.len().max(1));
        let (mut calls, mut watches) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut race = Race::new(nodes.len(), probe.shard().is_some());
        let mut failure = Error::unavailable("no node holds it");
        let ask = |at: usize, is_alone: bool| {
            let request = if is_alone { request.clone() } else { request.repeated() };
            let request = Scheduled::new(request, &self.host);
            self.net.call(nodes[at], &request, NO_TIMEOUT).map(move |outcome| (at, outcome))
        };
        while !race.is_over() {
            while let Some(step) = race.next_step() {
                match step {
                    Step::Ask(at) => calls.push(ask(at, calls.is_empty())),
                    Step::Watch { at, is_asked } => {
                        watches.push(self.watch((at, nodes[at]), probe, is_asked, &tell));
                    }
                }
            }
            let (at, error) = tokio::select! {
                biased;
                Some((at, outcome)) = calls.next() => match outcome {
                    Ok(reply) => {
                        self.doubts.heard(nodes[at]);
                        for (at, health) in race.outrun_by(at) {
                            self.doubts.note(nodes[at], probe, health);
                            if health == Health::Stalled {
                                self.note_slow(nodes[at]);
                            }
                        }
                        return Ok((nodes[at], reply.pay()));
                    }
                    Err(error) if !error.code.is_retryable() => return Err(error),
                    Err(error) => (at, error),
                },
                Some(silence) = watches.next() => silence,
                Some((at, pulse)) = pulses.recv() => {
                    let patience = self.pace.as_ref().and_then(|pace| pace.patience());
                    race.note(at, pulse, patience);
                    if race.is_held_up_by(at) {
                        self.note_slow(nodes[at]);
                    }
                    continue;
                }
            };
            race.drop_out(at);
            if error.code != Code::Overloaded {
                let is_away = self.net.is_suspect(nodes[at]);
                self.doubts.note(
                    nodes[at],
                    probe,
                    if is_away { Health::Stalled } else { Health::Behind },
                );
            }
            // A node that is merely busy is not out of reach, whatever the others are.
            if failure.code != Code::Overloaded {
                failure = error;
            }
        }
        Err(failure)
    }

    /// Probes a node until it falls silent, and tells of each pulse, or that it is overdue.
    async fn watch(
        &self,
        (at, node): (usize, NodeId),
        probe: Probe,
        is_asked: bool,
        tell: &mpsc::Sender<(usize, Option<Pulse>)>,
    ) -> (usize, Error) {
        let pace = self.pace.as_ref().filter(|_| is_asked);
        let mut late = pin!(OptionFuture::from(pace.map(|it| it.late(Instant::now()).fuse())));
        // Most pieces of a scan would be overdue, and to probe them all takes more bytes than to ask them.
        let mut gap = match pace {
            Some(_) => LONGEST_GAP,
            None if is_asked => OVERDUE,
            None => Duration::ZERO,
        };
        loop {
            tokio::select! {
                biased;
                Some(()) = &mut late => gap = Duration::ZERO,
                () = sleep(gap) => {}
            }
            let mut call = pin!(self.probe(node, probe));
            let pulse = match timeout(OVERDUE, &mut call).await {
                Ok(pulse) => pulse,
                Err(_) => {
                    tell.send((at, None)).await.ok();
                    call.await
                }
            };
            match pulse {
                Ok(pulse) => tell.send((at, Some(pulse))).await.ok(),
                Err(error) => return (at, error),
            };
            gap = (gap * 2).clamp(OVERDUE, LONGEST_GAP);
        }
    }

    async fn probe(&self, node: NodeId, probe: Probe) -> Result<Pulse> {
        let limit = if self.has_given_up_on(node) { SHORT_SILENCE } else { self.silence };
        let pulse = self.net.call(node, &probe, limit).await;
        match &pulse {
            Ok(_) => self.doubts.heard(node),
            Err(error) if error.code == Code::Timeout => self.doubts.silent(node, limit),
            Err(_) => {}
        }
        pulse
    }
}

fn is_scan() -> bool {
    Turn::current().class == Class::Scan
}

impl Probe {
    fn shard(self) -> Option<Shard> {
        self.0.map(|(shard, _)| shard)
    }
}
