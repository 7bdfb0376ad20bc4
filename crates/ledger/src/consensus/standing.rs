//! Holds a restarted replica to the rule in `returning`: it polls the others, and until the rule
//! allows more, does nothing else.

use std::{
    collections::BTreeMap,
    future::ready,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use openraft::raft::VoteRequest;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Member, NodeId, Result};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{
    Ballot, Life, LogId, Vote,
    returning::{Report, Verdict, is_alone, judge},
    unavailable,
};
use crate::{cluster::message, node::Node};

/// Long enough for a raised ballot to be synced.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the rest are waited for, once enough have answered to disturb the cluster by.
const STRAGGLER_WAIT: Duration = Duration::from_millis(100);
const PAUSE_MS: u64 = 100;
/// The log that set the floor may never be committed, so a replica that stays below it asks again.
const REPOLL_AFTER: Duration = Duration::from_secs(1);

/// How far a replica may be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It may have forgotten anything, and only answers polls.
    Suspect,
    /// It follows a leader, and votes only for a log that is at least as good as this.
    Behind(Option<LogId>),
    Sound,
}

impl Life {
    /// Fails until this replica may acknowledge what a leader sends.
    pub(super) fn may_follow(&self) -> Result<()> {
        match *self.standing.lock() {
            Standing::Suspect => {
                Err(Error::unavailable("restarted, and yet to hear from the others"))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless this replica may vote for a candidate whose log ends so.
    pub(super) fn may_vote_for(&self, last: Option<LogId>) -> Result<()> {
        self.may_follow()?;
        match *self.standing.lock() {
            Standing::Behind(floor) if last < floor => Err(Error::unavailable("still catching up")),
            _ => Ok(()),
        }
    }

    /// Whether this replica has caught up since it started.
    pub fn is_sound(&self) -> bool {
        *self.standing.lock() == Standing::Sound
    }

    /// Takes a ballot, unless a higher one is held or a live leader is being followed. This is no
    /// vote: a candidate counts only the answers to its own requests, which compare logs.
    async fn raise(&self, leader_id: Ballot) -> Result<()> {
        if self.log.ballot() < Some(leader_id) {
            let unbeatable = LogId::new(Ballot { term: u64::MAX, ..leader_id }, 0);
            let request = VoteRequest::new(Vote { leader_id, committed: false }, Some(unbeatable));
            self.raft.vote(request).await.map_err(unavailable)?;
        }
        Ok(())
    }

    async fn report(&self) -> Result<(Report, Vec<Member>)> {
        let ballot = self.log.ballot();
        // In one step, so that the voters are those of this very log.
        let read = self.raft.with_raft_state(|state| {
            (state.log_ids.last().copied(), state.membership_state.effective().clone())
        });
        let (last, membership) = read.await.map_err(unavailable)?;
        let voters = membership.get_joint_config().clone();
        let replicas = membership.nodes().map(|(_, member)| member.clone());
        Ok((Report { ballot, last, voters }, replicas.collect()))
    }
}

#[derive(Serialize, Deserialize)]
struct Poll {
    raise: Option<Ballot>,
}
message!(Poll => (Report, Vec<Member>), 5, Ledger);

/// Asks whether a voter could take part in an election.
#[derive(Serialize, Deserialize)]
struct IsSound;
message!(IsSound => bool, 13, Upkeep);

/// Whether most voters answer this node in time, and have caught up since they started.
pub(crate) async fn reaches_quorum(node: &Node, voters: Vec<NodeId>, limit: Duration) -> bool {
    let quorum = voters.len() / 2 + 1;
    let ask = |voter| node.cluster.call(voter, IsSound, limit);
    let answers: FuturesUnordered<_> = voters.into_iter().map(ask).collect();
    answers.filter(|answer| ready(*answer == Ok(true))).take(quorum).count().await == quorum
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, IsSound| async move {
        node.life().map(|life| life.is_sound() && !life.is_rotten.load(Relaxed))
    });
    node.serve(|node, _, Poll { raise }| async move {
        let life = node.life()?;
        if let Some(ballot) = raise {
            life.raise(ballot).await?;
        }
        life.report().await
    });
}

/// What the other replicas say of themselves, as far as they answer.
pub(super) async fn reports_of_others(node: &Node) -> BTreeMap<NodeId, Report> {
    let ask = |other| async move {
        let (report, replicas) =
            node.cluster.call(other, Poll { raise: None }, POLL_TIMEOUT).await.ok()?;
        node.cluster.hear_of(&replicas);
        Some((other, report))
    };
    join_all(node.cluster.other_replicas().into_iter().map(ask))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Takes a replica from suspect to sound.
pub(super) async fn come_back(node: &Node, life: &Life) -> Result<()> {
    let me = node.config.me.id;
    if is_alone(me, &[(me, life.report().await?.0)].into()) {
        node.cluster.ask_seeds().await;
    }
    let mut raise = None;
    loop {
        let asked = raise.take();
        match poll(node, asked).await {
            Verdict::Wait => node.cluster.ask_seeds().await,
            Verdict::Raise(ballot) => {
                raise = Some(ballot);
                if asked.is_none() {
                    continue;
                }
            }
            Verdict::Return { ballot, floor } => {
                life.raise(ballot).await?;
                if life.log.ballot() >= Some(ballot) {
                    *life.standing.lock() = Standing::Behind(floor);
                    if timeout(REPOLL_AFTER, life.log.synced(floor)).await.is_ok() {
                        break;
                    }
                }
            }
        }
        // Two that return at once must not keep outbidding each other.
        sleep(Duration::from_millis(PAUSE_MS + node.host.random() % PAUSE_MS)).await;
    }
    *life.standing.lock() = Standing::Sound;
    life.raft.runtime_config().elect(true);
    Ok(())
}

async fn poll(node: &Node, raise: Option<Ballot>) -> Verdict {
    let me = &node.config.me;
    let mut replicas = node.cluster.other_replicas();
    replicas.push(me.id);
    let ask = |to| async move {
        // A ballot that the others refuse, because they have a leader, is better not taken at all.
        let raise = raise.filter(|_| to != me.id);
        (to, node.cluster.call(to, Poll { raise }, POLL_TIMEOUT).await)
    };
    let mut answers: FuturesUnordered<_> = replicas.into_iter().map(ask).collect();

    let (mut reports, mut verdict) = (BTreeMap::new(), Verdict::Wait);
    let mut deadline = Instant::now() + POLL_TIMEOUT;
    while let Ok(Some((from, answer))) = timeout_at(deadline, answers.next()).await {
        let Ok((report, replicas)) = answer else { continue };
        node.cluster.hear_of(&replicas);
        // To whoever knows this id at another address, we are not that node.
        if from != me.id && replicas.iter().any(|known| known.id == me.id && known.peer != me.peer)
        {
            continue;
        }
        reports.insert(from, report);
        verdict = if reports.contains_key(&me.id) { judge(me.id, &reports) } else { Verdict::Wait };
        match verdict {
            Verdict::Wait => {}
            Verdict::Raise(_) => deadline = deadline.min(Instant::now() + STRAGGLER_WAIT),
            // Any of the rest may know that it is alone no longer.
            Verdict::Return { .. } if is_alone(me.id, &reports) => {}
            Verdict::Return { .. } => break,
        }
    }
    verdict
}
