//! The entries that stop a ledger which has forgotten something, and the operator's command that has it go on.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use openraft::ReadPolicy;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, NodeId, Result};
use tokio::time::{sleep, timeout};

use super::{
    Commands, Incarnation,
    peer_reports::{News, Testimony},
    unavailable,
};
use crate::{
    cluster::message,
    high_water_mark::{LossAccepted, given_up},
    node::Node,
    rules::{Appeal, Change, Command, Finding, LogPosition, TimelineId, TokenChange},
    ticks::Lane,
};

const WORKER_TIMEOUT: Duration = Duration::from_secs(3);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
const APPEAL_TIMEOUT: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(50);

/// Tells the leader of a log position that the ledger lacks.
#[derive(Serialize, Deserialize)]
struct Testify(NodeId, LogPosition);
message!(Testify => (), 29, Maintenance);

/// Tells the leader to go on without what the ledger has forgotten, of which it may not know yet.
#[derive(Serialize, Deserialize)]
struct AcceptLoss(Option<Testimony>);
message!(AcceptLoss => (), 30, Maintenance);

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, Testify(observer, seen)| async move {
        let incarnation = node.incarnation()?;
        if node.state(|state| state.timeline_ids.find(seen)) == Finding::Lacking {
            tracing::error!(%observer, ?seen, "the ledger has forgotten entries, and stops");
        }
        write(&incarnation, &[Command::Appeal(Appeal::Testify { observer, seen })]).await
    });
    node.serve(|node, _, AcceptLoss(missing)| async move {
        let incarnation = node.incarnation()?;
        // Nobody is answered while workers that know the forgotten entries may still speak for them.
        let _closed = incarnation.service.write().await;
        let accepted = timeout(APPEAL_TIMEOUT, accept(&node, &incarnation, missing)).await;
        let state = node.state(Clone::clone);
        if state.timeline_ids.has_accepted_a_loss() {
            let workers =
                state.membership.layout.members.values().filter(|member| member.roles.worker);
            let tell = |id| {
                node.cluster.call(id, LossAccepted(state.timeline_ids.clone()), WORKER_TIMEOUT)
            };
            join_all(workers.map(|worker| tell(worker.id))).await;
        }
        accepted.map_err(unavailable)?
    });
}

async fn accept(node: &Node, incarnation: &Incarnation, missing: Option<Testimony>) -> Result<()> {
    incarnation.get_in_touch().await;
    incarnation.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(unavailable)?;
    if let Some((observer, seen)) = missing {
        write(incarnation, &[Command::Appeal(Appeal::Testify { observer, seen })]).await?;
    }
    let state = node.view()?.head.state.clone();
    let timeline_ids = &state.timeline_ids;
    if timeline_ids.check().is_ok() {
        // The reply to an earlier try may have been lost.
        let nothing =
            Error::new(Code::BadRequest, "the ledger is not known to have forgotten anything");
        let is_repeated = timeline_ids.has_accepted_a_loss() || incarnation.may_go_on.load(Relaxed);
        return is_repeated.then_some(()).ok_or(nothing);
    }
    tracing::warn!("going on without what the ledger has forgotten");
    let next = TimelineId::drawn(node.host.random());
    let acceptance = Command::Appeal(Appeal::AcceptLoss { at: timeline_ids.newest(), next });
    // Any token may have been revoked in the forgotten entries. In one entry, none is honoured in between.
    let revocation =
        |name: &String| node.unrepeated(Change::Token(TokenChange::Revoke(name.clone())));
    let revocations = state.tokens.by_hash.values().map(|token| revocation(&token.name));
    let commands = Vec::from_iter(
        [acceptance].into_iter().chain(node.finalize_again(&[])?).chain(revocations),
    );
    write(incarnation, &commands).await
}

async fn write(incarnation: &Incarnation, commands: &[Command]) -> Result<()> {
    let written = incarnation.raft.client_write(Commands::of(commands)).await;
    written.map(drop).map_err(unavailable)
}

impl Node {
    /// Fails unless the ledger holds what a node has seen, and stops the ledger if it should.
    pub async fn hear_observer(&self, observer: NodeId, seen: LogPosition) -> Result<()> {
        self.linearizable_read(Lane::Regular).await?;
        match self.state(|state| state.timeline_ids.find(seen)) {
            Finding::Held => Ok(()),
            Finding::GivenUp => Err(given_up(observer)),
            Finding::Lacking => {
                self.testify(observer, seen).await?;
                Err(unavailable(format!("it has forgotten what {observer} saw")))
            }
        }
    }

    /// Has the leader stop the ledger, if that lacks what a node has seen.
    pub(super) async fn testify(&self, observer: NodeId, seen: LogPosition) -> Result<()> {
        self.cluster.call(self.known_leader()?, Testify(observer, seen), APPEAL_TIMEOUT).await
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
        let mut missing = self.missing();
        let is_awaiting_members = !self.awaited().members.is_empty() && !self.has_a_leader();
        if !self.has_a_leader() && self.replace_partner().await? {
            return self.await_a_leader().await;
        }
        if missing.is_some() || is_awaiting_members {
            self.tell_replicas(News::GoOn).await;
            self.await_a_leader().await?;
            // Whatever an observer may have shown since then, the operator has yet to hear of it.
            missing = missing.or(self.missing().filter(|(_, seen)| seen.is_beyond_all()));
            if missing.is_none() {
                return Ok(());
            }
        }
        let no_majority = "there is no leader, and none can be elected while half of the voters are \
                           away: start them, on empty folders if theirs are lost";
        let leader = self.known_leader().map_err(|_| unavailable(no_majority))?;
        let losses = || self.state(|state| state.timeline_ids.newest().losses);
        let before = losses();
        let reply = self.cluster.call(leader, AcceptLoss(missing), APPEAL_TIMEOUT).await;
        // A leader that had seen the lost entries may stop before it replies.
        if before < losses() { Ok(()) } else { reply }
    }

    async fn await_a_leader(&self) -> Result<()> {
        let elected = async {
            while !self.has_a_leader() {
                sleep(PAUSE).await;
            }
        };
        timeout(ELECTION_TIMEOUT, elected).await.map_err(|_| unavailable("there is no leader"))
    }
}
