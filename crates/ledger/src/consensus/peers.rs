//! Raft's own messages, both ends.
//!
//! Two things here are for the sake of voters that forget. A leader sends only entries that it has
//! synced, so that whatever anyone has acknowledged can be learnt from it. And a candidate asks for
//! each vote twice, the second time once a quorum has granted the first: a vote then counts only if
//! it was given when the ballot was already too widely known to be forgotten.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, future, future::BoxFuture, stream, stream::BoxStream};
use openraft::{
    EntryPayload, RaftNetworkFactory, RaftNetworkV2,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use serde::{Deserialize, Serialize};
use tallyfold_model::{Error, Member, NodeId, Result};
use tallyfold_net::Linger;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    Ballot, LogId, Types, Vote,
    incarnation_number::{Ends, Known},
    is_quorum,
    machine::{Parcel, RaftSnapshot},
    succession::{Abdicate, CALL_TIMEOUT},
    transfer, unavailable,
};
use crate::{cluster::message, node::Node, storage::Log};

/// Appends on their way to one follower at once, so that a tick need not wait for a round trip.
const APPENDS_IN_FLIGHT: usize = 8;
/// Word of a commit leaves with the answer to the gateway's own tick, which is a moment behind. Its
/// reply, which nobody needs, leaves with the gateway's next tick.
const NOTICE: Linger =
    Linger { request: Duration::from_millis(2), reply: Duration::from_millis(110) };
/// How long an append that has overtaken the one before waits for it.
const OVERTAKEN_WAIT: Duration = Duration::from_millis(30);
const SLOWEST_SYNC: Duration = Duration::from_secs(8);
const VOTE_TIMEOUT: Duration = Duration::from_secs(4);
/// An append's timeout grows with its size, so that a slow link is not taken for a dead one.
const SLOWEST_BYTES_PER_MS: usize = 128;

#[derive(Serialize, Deserialize)]
struct Append {
    /// Whether its only news is how far the log is committed.
    is_notice: bool,
    ends: Ends,
    request: AppendEntriesRequest<Types>,
}
message!(Append => Appended, 2, Ledger, {
    fn linger(&self) -> Linger {
        if self.is_notice { NOTICE } else { Linger::default() }
    }
});

#[derive(Serialize, Deserialize)]
enum Appended {
    All,
    Conflict(LogId, Option<Vec<LogId>>),
    Outvoted(Vote),
}

#[derive(Serialize, Deserialize)]
struct AskVote {
    /// Asks only whether the vote would be granted, so that a loser does not depose a leader.
    trial: bool,
    ends: Ends,
    request: VoteRequest<Types>,
}
message!(AskVote => (Result<VoteResponse<Types>>, Known), 3, Ledger);

/// Whether a request shows that its leader lacks a committed entry. Each entry of a leader that has them
/// all lies on the same side of that one by its id as by its place. One that this replica's `ballot` has
/// deposed meanwhile rightly lacks those of its successor, and Raft turns it away.
fn has_forgotten(
    request: &AppendEntriesRequest<Types>,
    committed: LogId,
    ballot: Option<Ballot>,
) -> bool {
    let entries = request.entries.iter().map(|it| &it.log_id);
    let mut ids = request.prev_log_id.iter().chain(entries).chain(&request.leader_commit);
    ballot <= Some(request.vote.leader_id)
        && ids.any(|id| id.cmp(&committed) != id.index.cmp(&committed.index))
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, leader, Append { ends, mut request, .. }| async move {
        let incarnation = node.incarnation()?;
        // Even a suspect may refuse. Otherwise one that took a ballot which no other did would wait
        // for ever for the rest to take it too, and they would never leave their leader.
        if let Some(vote) = incarnation.log.outvotes(request.vote) {
            return Ok(Appended::Outvoted(vote));
        }
        incarnation.may_follow()?;
        incarnation.incarnation_numbers.check(leader, ends)?;
        // Until it has committed an entry of its own, a leader passes on what its predecessor called
        // committed. If the ledger has forgotten that, the library would skip the entries in its place.
        request.leader_commit.take_if(|id| id.leader_id != request.vote.leader_id);
        // The ballot is read second, so that it is no lower than that of the committed entry.
        if let Some((committed, _)) = incarnation.last_committed(&node.view()?.head)
            && has_forgotten(&request, committed, incarnation.log.ballot())
        {
            *incarnation.refused.lock() = Some(request.vote.leader_id);
        }
        // Not even its heartbeats are acknowledged, since those let it give snapshots.
        if *incarnation.refused.lock() == Some(request.vote.leader_id) {
            return Err(node.dissent_from(leader));
        }
        incarnation.detector.hear();
        if request.prev_log_id > incarnation.log.last() {
            let _ = timeout(OVERTAKEN_WAIT, incarnation.log.synced(request.prev_log_id)).await;
        }
        let appended = incarnation.raft.append_entries(request).await.map_err(unavailable)?;
        // The leader's successor may have polled this replica meanwhile.
        incarnation.incarnation_numbers.check(leader, ends)?;
        Ok(match appended {
            Ok(_) => Appended::All,
            Err(AppendError::HigherVote(vote)) => Appended::Outvoted(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Appended::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
        })
    });
    node.serve(|node, candidate, AskVote { trial, ends, request }| async move {
        let incarnation = node.incarnation()?;
        let response = async {
            incarnation.incarnation_numbers.check(candidate, ends)?;
            incarnation.may_vote_for(request.last_log_id)?;
            let response = if trial {
                incarnation.raft.pre_vote(request).await
            } else {
                incarnation.raft.vote(request).await
            };
            let mut response = response.map_err(unavailable)?;
            response.vote_granted &= !(trial && incarnation.log.has_just_voted());
            incarnation.incarnation_numbers.check(candidate, ends).map(|()| response)
        };
        Ok((response.await, incarnation.incarnation_numbers.known()))
    });
}

/// openraft's way to the other replicas.
#[derive(Clone)]
pub(super) struct Peers {
    node: Arc<Node>,
    log: Log,
    /// This node's latest candidacy, and who has granted it a first time.
    backers: watch::Sender<(Option<Ballot>, BTreeSet<NodeId>)>,
}

impl Peers {
    pub fn new(node: Arc<Node>, log: Log) -> Self {
        Self { node, log, backers: watch::Sender::default() }
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, to: NodeId, member: &Member) -> Peer {
        self.node.cluster.hear_of(std::slice::from_ref(member));
        Peer { peers: self.clone(), to, is_gateway: member.roles.gateway }
    }
}

pub(super) struct Peer {
    peers: Peers,
    to: NodeId,
    is_gateway: bool,
}

type Called<T> = Result<T, RPCError<Types>>;

fn unreachable(error: Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl Peer {
    async fn append(
        &self,
        request: AppendEntriesRequest<Types>,
        is_notice: bool,
    ) -> Called<AppendResult<Types>> {
        let Peers { node, log, .. } = &self.peers;
        if node.incarnation().is_ok_and(|incarnation| incarnation.is_silent()) {
            return Err(unreachable(unavailable("this replica's disk is too slow to lead")).into());
        }
        let last = request.last_log_id();
        let sizes = request.entries.iter().map(|entry| match &entry.payload {
            EntryPayload::Normal(commands) => commands.0.len(),
            _ => 0,
        });
        let for_size = Duration::from_millis((sizes.sum::<usize>() / SLOWEST_BYTES_PER_MS) as u64);
        let lease = *node.lease.lock();
        let limit = if request.entries.is_empty() { lease * 4 / 5 } else { 2 * lease + for_size };

        let (start, has_entries) = (Instant::now(), !request.entries.is_empty());
        let synced = || async { timeout(limit, log.synced(last)).await.map_err(unavailable) };
        self.insist(limit, synced).await?;
        let sent = Instant::now();
        let call = || async {
            let ends = node.incarnation()?.incarnation_numbers.ends(self.to);
            node.cluster
                .call(self.to, Append { is_notice, ends, request: request.clone() }, limit)
                .await
        };
        let reply = tokio::select! {
            biased;
            error = self.left_behind(request.prev_log_id), if has_entries => return Err(unreachable(error).into()),
            reply = self.insist(limit, call) => reply?,
        };
        if has_entries {
            node.rivals.compare(self.to, start, sent);
        }
        Ok(match reply {
            Appended::All => Ok(last),
            Appended::Outvoted(vote) => Err(AppendError::HigherVote(vote)),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
        })
    }

    /// Returns once the log is no longer kept for a follower that has come only so far.
    async fn left_behind(&self, has: Option<LogId>) -> Error {
        let Ok(mut cut) = self.peers.node.incarnation().map(|it| it.log_cut.subscribe()) else {
            return future::pending().await;
        };
        let _ = cut.wait_for(|cut| has.map(|id| id.index) < *cut).await;
        unavailable("that replica is too far behind for the log")
    }

    /// Repeats a step of an append that runs out of time, while the peer answers heartbeats. Raft
    /// would start over with more entries, and on a slow disk those would be too late in their turn.
    async fn insist<T, Step: Future<Output = Result<T>>>(
        &self,
        limit: Duration,
        step: impl Fn() -> Step,
    ) -> Called<T> {
        let (node, start) = (&self.peers.node, Instant::now());
        let is_heard = || node.incarnation().is_ok_and(|incarnation| incarnation.hears(self.to));
        loop {
            let tried = Instant::now();
            match step().await {
                Err(_)
                    if tried.elapsed() >= limit && start.elapsed() < SLOWEST_SYNC && is_heard() => {
                }
                outcome => return Ok(outcome.map_err(unreachable)?),
            }
        }
    }

    async fn ask(&self, trial: bool, request: VoteRequest<Types>) -> Result<VoteResponse<Types>> {
        let node = &self.peers.node;
        let ask =
            AskVote { trial, ends: node.incarnation()?.incarnation_numbers.ends(self.to), request };
        let (response, known) = node.cluster.call(self.to, ask, VOTE_TIMEOUT).await?;
        node.incarnation()?.incarnation_numbers.learn(known);
        response
    }

    async fn ask_twice(&self, request: VoteRequest<Types>) -> Result<VoteResponse<Types>> {
        let Peers { node, backers, .. } = &self.peers;
        let first = self.ask(false, request.clone()).await?;
        if !first.is_granted_to(&request.vote) {
            return Ok(first);
        }
        let ballot = Some(request.vote.leader_id);
        backers.send_modify(|(latest, backers)| {
            if *latest < ballot {
                (*latest, *backers) = (ballot, [node.config.me.id].into());
            }
            backers.extend((*latest == ballot).then_some(self.to));
        });
        let incarnation = node.incarnation()?;
        let read =
            incarnation.raft.with_raft_state(|state| state.membership_state.effective().clone());
        let membership = read.await.map_err(unavailable)?;
        let has_quorum = |(latest, backers): &(_, BTreeSet<_>)| {
            *latest == ballot && is_quorum(&membership, backers)
        };
        timeout(VOTE_TIMEOUT, backers.subscribe().wait_for(has_quorum))
            .await
            .map_err(unavailable)?
            .map_err(unavailable)?;
        self.ask(false, request).await
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Parcel;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Called<AppendResult<Types>> {
        self.append(request, false).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Called<BoxStream<'s, Called<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (peer, mut sent) = (&*self, None);
        // Only a gateway needs to hear of a commit at once. Others hear with the next message.
        let needed = requests.filter_map(move |request| {
            let last = Some(request.last_log_id());
            let is_notice = std::mem::replace(&mut sent, last) == last;
            future::ready((!is_notice || peer.is_gateway).then_some((request, is_notice)))
        });
        let results = needed
            .map(|(request, is_notice)| peer.append(request, is_notice))
            .buffered(APPENDS_IN_FLIGHT);
        let until_failure = stream::unfold(Some(results), |mut results| async move {
            let result = results.as_mut()?.next().await?;
            let rest = results.filter(|_| matches!(result, Ok(Ok(_))));
            Some((result, rest))
        });
        Box::pin(future::ok(until_failure.boxed()))
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Called<VoteResponse<Types>> {
        if self.peers.log.has_just_voted() {
            return Err(unreachable(unavailable("an election is under way")).into());
        }
        let sent = Instant::now();
        let response = self.ask(true, request).await.map_err(unreachable)?;
        if self.peers.node.incarnation().is_ok_and(|it| !it.may_campaign_over(sent.elapsed())) {
            return Err(unreachable(unavailable("this replica's lease is too short")).into());
        }
        Ok(response)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Called<VoteResponse<Types>> {
        Ok(self.ask_twice(request).await.map_err(unreachable)?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Called<TransferLeaderResponse<Types>> {
        let Peers { node, log, .. } = &self.peers;
        // The successor waits only a moment for the last entries, which go out once they are synced.
        let synced = timeout(VOTE_TIMEOUT, log.synced(request.last_log_id().copied())).await;
        synced.map_err(unavailable).map_err(unreachable)?;
        Ok(node
            .cluster
            .call(self.to, Abdicate(request), node.stretched(CALL_TIMEOUT))
            .await
            .map_err(unreachable)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            vote = transfer::send(&self.peers.node, self.to, vote, snapshot.snapshot) => {
                Ok(SnapshotResponse::new(vote.map_err(unreachable)?))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_was_deposed_while_its_request_was_read_has_forgotten_nothing() {
        let [old, new, newest] = [1, 2, 3].map(|term| Ballot { term, node_id: NodeId(0) });
        let request = |leader_id| AppendEntriesRequest {
            vote: Vote { leader_id, committed: true },
            prev_log_id: Some(LogId::new(old, 11)),
            entries: Vec::new(),
            leader_commit: None,
        };
        let committed = LogId::new(new, 10);
        assert!(!has_forgotten(&request(old), committed, Some(new)));
        for ballot in [None, Some(new), Some(newest)] {
            assert!(has_forgotten(&request(newest), committed, ballot));
        }
    }
}
