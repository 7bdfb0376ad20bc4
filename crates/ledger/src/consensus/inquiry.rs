//! A new leader makes sure that the ledger has forgotten nothing, before it answers anybody.
//!
//! If most voters have been running since a ledger in service admitted them, they have all that it
//! committed, and so has the leader. That is any ordinary failover, and costs no time. Otherwise the
//! leader asks every member what it has [seen](crate::witness). It waits a little for all of them, and
//! longer for most replicas of each partition. One that comes later still is heard when it comes.

use std::{collections::BTreeSet, sync::Arc, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{FutureExt, StreamExt, TryFutureExt, future::join_all, stream::FuturesUnordered};
use openraft::{ReadPolicy, async_runtime::WatchReceiver};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Layout, NodeId, Result};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Commands, Life, is_quorum, unavailable};
use crate::{
    cluster::message,
    node::Node,
    rules::{Appeal, Command, Era, Finding, Landmark},
    ticks::Lane,
    witness::{AskReplica, AskWorker, LossAccepted, given_up},
};

const WAIT_FOR_ALL: Duration = Duration::from_secs(3);
const WAIT_FOR_MOST: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(320);
const APPEAL_TIMEOUT: Duration = Duration::from_secs(8);

/// Tells the leader of a landmark that the ledger lacks.
#[derive(Serialize, Deserialize)]
struct Testify(NodeId, Landmark);
message!(Testify => (), 29, Upkeep);

/// Tells the leader to go on without what the ledger has forgotten.
#[derive(Serialize, Deserialize)]
struct AcceptLoss;
message!(AcceptLoss => (), 30, Upkeep);

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, AskReplica| async move {
        Ok((node.cluster.witness.seen(), node.cluster.has_joined()))
    });
    node.serve(|node, _, Testify(witness, seen)| async move {
        testify(&*node.life()?, witness, seen).await
    });
    node.serve(|node, _, AcceptLoss| async move {
        let life = node.life()?;
        timeout(WAIT_FOR_MOST, life.inquired()).await.map_err(unavailable)?;
        let eras = node.view()?.head.state.eras.clone();
        if eras.check().is_ok() {
            // The reply to an earlier try may have been lost.
            let nothing =
                Error::new(Code::BadRequest, "the ledger is not known to have forgotten anything");
            return eras.has_accepted_a_loss().then_some(()).ok_or(nothing);
        }
        tracing::warn!("going on without what the ledger has forgotten");
        let next = Era::drawn(node.host.random());
        // Nobody is answered while workers that know the forgotten entries may still speak for them.
        let ballot = life.inquired_under.send_replace(None);
        let accepted = appeal(&life, Appeal::AcceptLoss { at: eras.newest(), next }).await;
        let state = node.state(Clone::clone);
        let workers = state.layout.members.values().filter(|member| member.roles.worker);
        let tell = |id| node.cluster.call(id, LossAccepted(state.eras.clone()), WAIT_FOR_ALL);
        join_all(workers.map(|worker| tell(worker.id))).await;
        life.inquired_under.send_modify(|newer| *newer = ballot.max(*newer));
        accepted
    });
}

async fn testify(life: &Life, witness: NodeId, seen: Landmark) -> Result<()> {
    tracing::error!(%witness, ?seen, "the ledger has forgotten entries, and stops");
    appeal(life, Appeal::Testify { witness, seen }).await
}

async fn appeal(life: &Life, appeal: Appeal) -> Result<()> {
    let written = life.raft.client_write(Commands::of(&[Command::Appeal(appeal)])).await;
    written.map(drop).map_err(unavailable)
}

impl Node {
    /// Fails unless the ledger holds what a node has seen, and stops the ledger if it should.
    pub async fn hear_witness(&self, witness: NodeId, seen: Landmark) -> Result<()> {
        self.linearizable_read(Lane::Regular).await?;
        match self.state(|state| state.eras.find(seen)) {
            Finding::Held => Ok(()),
            Finding::GivenUp => Err(given_up(witness)),
            Finding::Lacking => {
                self.cluster
                    .call(self.known_leader()?, Testify(witness, seen), APPEAL_TIMEOUT)
                    .await?;
                Err(unavailable(format!("it has forgotten what {witness} saw")))
            }
        }
    }

    /// See [`crate::Ledger::accept_loss`].
    pub async fn accept_loss(&self) -> Result<()> {
        if let Some(log) = self.damaged_log.lock().clone() {
            if !log.has_a_beginning() {
                return Err(Error::new(
                    Code::BadRequest,
                    "this replica has nothing left to go on from",
                ));
            }
            self.is_damage_accepted.store(true, Relaxed);
            return Ok(());
        }
        self.cluster.call(self.known_leader()?, AcceptLoss, APPEAL_TIMEOUT).await
    }

    fn known_leader(&self) -> Result<NodeId> {
        self.leader.borrow().ok_or_else(|| unavailable("there is no leader"))
    }
}

impl Life {
    pub(super) fn has_inquired(&self) -> bool {
        *self.inquired_under.borrow() == self.log.ballot()
    }

    /// Waits until this replica, which leads, has made its inquiry.
    pub async fn inquired(&self) {
        let mut inquiries = self.inquired_under.subscribe();
        let _ = inquiries.wait_for(|ballot| *ballot == self.log.ballot()).await;
    }
}

/// Inquires whenever this replica has become the leader, until Raft stops.
pub(super) async fn inquire_when_elected(node: &Node, life: &Life) {
    let mut metrics = life.raft.server_metrics();
    loop {
        let vote = metrics.borrow_watched().vote;
        let inquiry = async {
            while inquire(node, life).await.is_err() {
                sleep(FIRST_PAUSE).await;
            }
            life.inquired_under.send_replace(Some(vote.leader_id));
            std::future::pending().await
        };
        let leads = vote.committed && vote.leader_id.node_id == node.config.me.id;
        let changed = tokio::select! {
            biased;
            changed = metrics.wait_until(|metrics| metrics.vote != vote) => changed,
            never = inquiry, if leads => never,
        };
        if changed.is_err() {
            return;
        }
    }
}

async fn inquire(node: &Node, life: &Life) -> Result<()> {
    if node.has_just_founded.swap(false, Relaxed) || most_voters_remember(node, life).await {
        return Ok(());
    }
    life.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(unavailable)?;
    let state = node.view()?.head.state.clone();
    if state.eras.check().is_err() {
        return Ok(());
    }
    let members = || state.layout.members.values();
    let replicas = members().filter(|it| it.roles.keeps_ledger()).map(|it| (it.id, false));
    let workers = members().filter(|it| it.roles.worker).map(|it| (it.id, true));
    let ask = |(member, as_worker)| async move {
        (member, as_worker, ask(node, life, member, as_worker).await)
    };
    let mut answers: FuturesUnordered<_> = replicas.chain(workers).map(ask).collect();

    let start = Instant::now();
    let mut heard_workers = BTreeSet::new();
    loop {
        let wait = if are_most_replicas(&state.layout, &heard_workers) {
            WAIT_FOR_ALL
        } else {
            WAIT_FOR_MOST
        };
        let Ok(Some((member, as_worker, seen))) = timeout_at(start + wait, answers.next()).await
        else {
            return Ok(());
        };
        if node.state(|state| state.eras.find(seen)) == Finding::Lacking {
            return testify(life, member, seen).await;
        }
        heard_workers.extend(as_worker.then_some(member));
    }
}

async fn most_voters_remember(node: &Node, life: &Life) -> bool {
    let membership = life.raft.metrics().borrow_watched().membership_config.clone();
    let ask =
        |voter| node.cluster.call(voter, AskReplica, 2 * life.lease).map(move |it| (voter, it));
    let mut answers: FuturesUnordered<_> = membership.voter_ids().map(ask).collect();
    let mut remembering = BTreeSet::new();
    while let Some((voter, answer)) = answers.next().await {
        remembering.extend(matches!(answer, Ok((_, true))).then_some(voter));
        if is_quorum(&membership, &remembering) {
            return true;
        }
    }
    false
}

/// Asks a member what it has seen, until it answers.
async fn ask(node: &Node, life: &Life, member: NodeId, as_worker: bool) -> Landmark {
    let mut pause = FIRST_PAUSE;
    loop {
        let answer = match as_worker {
            true => node.cluster.call(member, AskWorker, 2 * life.lease).await,
            false => node.cluster.call(member, AskReplica, 2 * life.lease).map_ok(|it| it.0).await,
        };
        if let Ok(seen) = answer {
            return seen;
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

fn are_most_replicas(layout: &Layout, workers: &BTreeSet<NodeId>) -> bool {
    layout.partitions.values().all(|partition| {
        let heard = partition.replicas.iter().filter(|replica| workers.contains(replica));
        heard.count() > partition.replicas.len() / 2
    })
}
