//! Failure detection for the leader, and the pre-vote that replaces it.
//!
//! Raft's own timers wait out a lease and then a random timeout, which takes up to a second. They
//! remain as the last resort. Each follower also watches its leader, in three steps:
//!
//! 1. It *doubts* the leader when a heartbeat is late or their connection closes, and sends a ping.
//!    The leader answers a ping without its disk and without Raft's task, but says that it leads no
//!    longer once its disk has hung or is [slow](super::slow_disk).
//! 2. It has *lost* the leader when the ping fails or stays unanswered. The time allowed counts only
//!    while the follower itself is running, and grows when recent pings were slow.
//! 3. It then asks the other voters for their backing. A voter backs only a follower with a better
//!    log, and only once it has lost the same leader. With a quorum, the follower campaigns at once.
//!
//! All of this decides only when an ordinary election begins. Nothing relies on a lease to be safe, so
//! a mistake costs an election and never an entry.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use openraft::{async_runtime::WatchReceiver, raft::TransferLeaderRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, NodeId, Result};
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{Instant, sleep, timeout},
};

use super::{Incarnation, LogId, Vote, is_quorum, lease::quickest_answer};
use crate::{cluster::message, node::Node};

/// A leader is never lost to a silence of fewer heartbeats than this.
const LEAST_SILENT_BEATS: f64 = 2.5;
/// A slow ping counts half as much after this long.
const PING_HALF_LIFE: Duration = Duration::from_secs(10);
/// A follower counts the time that it has been running in steps of this length.
const STEP: Duration = Duration::from_millis(20);
const NO_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Asks a replica whether it leads.
#[derive(Serialize, Deserialize)]
struct Ping;
message!(Ping => bool, 14, Ledger);

/// A call that is never answered. It costs nothing while it is open, and fails when the connection closes.
#[derive(Serialize, Deserialize)]
struct Hold;
message!(Hold => (), 15, Ledger, cancellable: true);

/// Asks a voter to back the sender, whose log ends in `last`, as the successor of a lost leader.
#[derive(Serialize, Deserialize)]
struct AskBacking {
    lost: Vote,
    last: Option<LogId>,
}
message!(AskBacking => bool, 16, Ledger, cancellable: true);

/// What one replica knows of its leader's health.
#[derive(Default)]
pub(super) struct FailureDetector {
    heard: watch::Sender<()>,
    /// The vote of the leader that this replica follows, while it has lost that leader.
    lost: watch::Sender<Option<Vote>>,
    slowest_ping: Arc<DecayingMax>,
}

impl FailureDetector {
    /// Notes that a message from the leader has arrived.
    pub fn hear(&self) {
        self.heard.send_replace(());
    }
}

/// The longest of some durations, of which the older ones count for less.
#[derive(Default)]
struct DecayingMax(Mutex<Option<(Duration, Instant)>>);

impl DecayingMax {
    fn get(&self) -> Duration {
        let Some((longest, at)) = *self.0.lock() else { return Duration::ZERO };
        longest.mul_f64(0.5_f64.powf(at.elapsed().div_duration_f64(PING_HALF_LIFE)))
    }

    fn record(&self, duration: Duration) {
        if duration > self.get() {
            *self.0.lock() = Some((duration, Instant::now()));
        }
    }
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, Ping| async move {
        let is_silent = node.incarnation()?.is_silent();
        Ok(*node.leader.borrow() == Some(node.config.me.id) && !is_silent)
    });
    node.serve(|_, _, Hold| pending());
    node.serve(|node, candidate, AskBacking { lost, last }| async move {
        let incarnation = node.incarnation()?;
        // The voters lose a leader at nearly the same moment, so the answer waits for this one.
        let mut ours = incarnation.detector.lost.subscribe();
        let agrees =
            timeout(incarnation.lease(), ours.wait_for(|ours| *ours == Some(lost))).await.is_ok();
        // Ballots of one term are ordered by node, so of two equal logs the higher node would win.
        Ok(agrees && (last, candidate) > (incarnation.log.last(), node.config.me.id))
    });
}

/// Watches whichever other replica leads, until Raft stops. This replica must be sound.
pub(super) async fn watch_over_leaders(node: &Node, incarnation: &Incarnation) {
    let mut metrics = incarnation.raft.server_metrics();
    loop {
        let vote = metrics.borrow_watched().vote;
        let has_leader = vote.committed && vote.leader_id.node_id != node.config.me.id;
        let watch = Watch { node, incarnation, vote };
        let changed = tokio::select! {
            biased;
            changed = metrics.wait_until(|metrics| metrics.vote != vote) => changed,
            never = watch.run(), if has_leader => never,
        };
        incarnation.detector.lost.send_replace(None);
        if changed.is_err() {
            return;
        }
    }
}

/// The watch over one leader, which is known by its vote.
struct Watch<'a> {
    node: &'a Node,
    incarnation: &'a Incarnation,
    vote: Vote,
}

impl Watch<'_> {
    fn leader(&self) -> NodeId {
        self.vote.leader_id.node_id
    }

    async fn run<Never>(&self) -> Never {
        let closed = Notify::new();
        let hold = async {
            loop {
                let _ = self.node.cluster.call(self.leader(), Hold, NO_TIMEOUT).await;
                closed.notify_one();
                sleep(self.incarnation.lease()).await;
            }
        };
        let detect = async {
            let mut heard = self.incarnation.detector.heard.subscribe();
            loop {
                tokio::select! {
                    biased;
                    _ = heard.changed() => {}
                    () = self.check_on_silence(&closed) => {}
                }
                self.incarnation.detector.lost.send_if_modified(|lost| lost.take().is_some());
            }
        };
        tokio::select! {
            biased;
            never = detect => never,
            never = hold => never,
        }
    }

    /// Takes the three steps, and returns as soon as the leader answers the ping.
    async fn check_on_silence(&self, closed: &Notify) {
        let config = &self.node.config;
        let longest_usual_gap =
            config.heartbeat_considered_every() + config.heartbeat_skipped_within();
        let _ = timeout(longest_usual_gap, closed.notified()).await;

        let least_patience = config.heartbeat.mul_f64(LEAST_SILENT_BEATS) - longest_usual_gap;
        let patience = least_patience.max(2 * self.incarnation.detector.slowest_ping.get());
        let failed = Notify::new();
        let answered = async {
            match self.ping().await {
                Ok(Ok(true)) => return,
                // This replica's own stall may have used up the call's time.
                Ok(Err(error)) if error.code == Code::Timeout => {}
                _ => failed.notify_one(),
            }
            pending().await
        };
        let replace = async {
            tokio::select! {
                biased;
                () = failed.notified() => {}
                // The leader's other roles are as silent, so requests had better go round them.
                () = run_for(patience) => self.node.cluster.net.suspect(self.leader()),
            }
            tracing::debug!(leader = %self.leader(), ?patience, "the ledger's leader seems lost");
            self.incarnation.detector.lost.send_replace(Some(self.vote));
            loop {
                tokio::join!(biased; self.seek_to_succeed(), sleep(self.incarnation.lease()));
            }
        };
        tokio::select! {
            biased;
            () = answered => {}
            never = replace => never,
        }
    }

    /// The ping outlives its caller, since an answer that comes too late says the most about how
    /// long to wait the next time. A leader that is silent for a whole lease was down, and not slow.
    fn ping(&self) -> oneshot::Receiver<Result<bool>> {
        let cluster = self.node.cluster.clone();
        let slowest_ping = self.incarnation.detector.slowest_ping.clone();
        let leader = self.leader();
        let lease = self.incarnation.lease();
        let (sender, answer) = oneshot::channel();
        self.node.host.spawn(async move {
            let sent = Instant::now();
            let leads = cluster.call(leader, Ping, lease).await;
            if leads.is_ok() && sent.elapsed() < lease {
                slowest_ping.record(sent.elapsed());
            }
            let _ = sender.send(leads);
        });
        answer
    }

    /// Asks the other voters once for their backing, and campaigns if a quorum gives it.
    async fn seek_to_succeed(&self) {
        let Self { node, incarnation, vote } = *self;
        let me = node.config.me.id;
        let stored = incarnation.raft.metrics().borrow_watched().membership_config.clone();
        if stored.voter_ids().all(|voter| voter != me) || !incarnation.may_campaign() {
            return;
        }
        let ask = |voter| async move {
            let request = AskBacking { lost: vote, last: incarnation.log.last() };
            let sent = Instant::now();
            let backs =
                node.cluster.call(voter, request, 2 * incarnation.lease()).await == Ok(true);
            // From so far off it could win, but not lead. The leader may be restarting for just that reason.
            let is_near = async || {
                !incarnation.is_too_far(sent.elapsed())
                    || quickest_answer(node, voter)
                        .await
                        .is_some_and(|it| !incarnation.is_too_far(it))
            };
            (voter, backs && is_near().await)
        };
        let others = stored.voter_ids().filter(|&voter| voter != me && voter != self.leader());
        let mut answers: FuturesUnordered<_> = others.map(ask).collect();
        let mut backers = BTreeSet::from([me]);
        while !is_quorum(&stored, &backers) {
            let Some((voter, backs)) = answers.next().await else { return };
            if backs {
                backers.insert(voter);
            }
        }
        tracing::info!(leader = %self.leader(), "most voters have lost the ledger's leader");
        // Only a hand-over makes openraft's voters disregard the old leader's lease, so this replica
        // hands over in that leader's name. It has no effect if the replica has voted since.
        let _ = incarnation
            .raft
            .handle_transfer_leader(TransferLeaderRequest::new(vote, me, None))
            .await;
    }
}

/// Returns once this node has been running for so long. A stall of its own counts as one step, and on
/// a machine that is short of cores every step takes longer.
async fn run_for(duration: Duration) {
    for _ in 0..duration.as_millis().div_ceil(STEP.as_millis()) {
        sleep(STEP).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stall_of_its_own_does_not_use_up_a_follower_s_patience() {
        let mut waiting = Box::pin(run_for(5 * STEP));
        assert!(poll!(&mut waiting).is_pending());
        advance(1000 * STEP).await;
        let resumed = Instant::now();
        waiting.await;
        assert_eq!(resumed.elapsed(), 4 * STEP);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_ping_outweighs_fast_ones_until_it_has_faded() {
        let slowest = DecayingMax::default();
        slowest.record(Duration::from_secs(4));
        advance(PING_HALF_LIFE).await;
        slowest.record(Duration::from_secs(1));
        assert_eq!(slowest.get(), Duration::from_secs(2));
        advance(2 * PING_HALF_LIFE).await;
        slowest.record(Duration::from_secs(1));
        assert_eq!(slowest.get(), Duration::from_secs(1));
    }
}
