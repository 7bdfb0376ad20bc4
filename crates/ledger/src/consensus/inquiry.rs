//! A voter that has restarted makes sure that the ledger has forgotten nothing, before it takes part.
//!
//! If enough voters have kept running, they [vouch](super::returning::is_vouched_for) for its
//! target. That is any ordinary restart, and costs no time. Otherwise several disks may be old, so
//! it asks every member what it has [seen](crate::high_water_mark), and stays suspect until
//! [enough](are_enough) have answered and the target has all that they saw. Old disks thus elect
//! nobody and write nothing, and the ledger goes on by itself when a voter with the true log
//! returns. Only an operator can end the wait otherwise.
//!
//! A bare majority of the voters has no target yet, and waits for another voter. That wait is announced
//! and ended in the same way.
//!
//! Voters with empty disks are no witnesses. If they and the silent ones are a quorum, that may have
//! confirmed anything. They wait too, and an operator who ends that wait accepts a loss of unknown size.
//!
//! An observer that comes later is heard when it comes, and stops the ledger by an entry of the
//! log.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use openraft::ReadPolicy;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Layout, Member, NodeId, Result, Snapshot, Version};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Ballot, Commands, Incarnation, LogId,
    attendance::{are_enough, why_held},
    prospect::{Foresee, Prospect, foresee},
    returning::{Report, awaited_by_majority},
    unavailable,
};
use crate::{
    cluster::{AskVersions, message},
    high_water_mark::{AskReplica, AskWorker, LossAccepted, given_up, read_slots},
    lineage,
    node::Node,
    rules::{
        Appeal, Change, Command, Finding, LogPosition, TimelineHistory, TimelineId, TokenChange,
    },
    ticks::Lane,
};

const WAIT_FOR_ALL: Duration = Duration::from_secs(3);
/// Requests wait this long for members that may be starting too, and are then told who is awaited.
const PATIENCE: Duration = Duration::from_secs(10);
/// The news that members are awaited is repeated for as long as it is true, and lapses after this long.
const NEWS_LASTS: Duration = Duration::from_secs(5);
const APPEAL_TIMEOUT: Duration = Duration::from_secs(8);
const PAUSE: Duration = Duration::from_millis(50);
/// The bits of a term that count elections. Those above them are zero until a [`leap`].
pub(crate) const ELECTION_BITS: u32 = 24;

/// A node, and a log position that it has seen.
type Testimony = (NodeId, LogPosition);

/// What one replica tells all others, while there may be no leader.
#[derive(Clone, Serialize, Deserialize)]
enum News {
    /// What a member has seen that cannot be asked, since the ledger has yet to record its new address.
    Heard(Testimony),
    /// The best log lacks this, and these members have not answered.
    Held(Option<Testimony>, Awaited),
    /// An operator has ended the wait.
    GoOn,
}
message!(News => (), 18, Maintenance);

/// The members that an inquiry waits for.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Awaited {
    members: Vec<NodeId>,
    /// Requests are refused if the voters have restarted together. Where some have kept running, a restart
    /// has only met a brief absence, and requests wait as they do for any majority.
    refuses_requests: bool,
}

/// Tells the leader of a log position that the ledger lacks.
#[derive(Serialize, Deserialize)]
struct Testify(NodeId, LogPosition);
message!(Testify => (), 29, Maintenance);

/// Tells the leader to go on without what the ledger has forgotten, of which it may not know yet.
#[derive(Serialize, Deserialize)]
struct AcceptLoss(Option<Testimony>);
message!(AcceptLoss => (), 30, Maintenance);

/// What a replica has been told of its own inquiry and of those of others.
#[derive(Default)]
pub(crate) struct PeerReports(Mutex<Told>);

#[derive(Default)]
struct Told {
    moved: BTreeMap<NodeId, LogPosition>,
    /// What nodes have shown with their own calls, while this replica had yet to catch up.
    callers: BTreeMap<NodeId, LogPosition>,
    missing: Option<Testimony>,
    awaited: Option<(Instant, Awaited)>,
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, AskReplica| async move {
        // The worker may have seen more, and may take long to open its store.
        let [one, other] = read_slots(&node.host, "worker").await?;
        let of_worker = one.max(other).max(lineage::read(&node.cluster).await.ok());
        Ok(node.cluster.high_water_mark.seen().max(of_worker.unwrap_or_default()))
    });
    node.serve(|node, _, news: News| async move {
        let mut told = node.peer_reports.0.lock();
        match news {
            News::Heard((member, seen)) => {
                let newest = told.moved.entry(member).or_default();
                *newest = seen.max(*newest);
            }
            News::Held(missing, awaited) => {
                told.missing = missing.or(told.missing);
                told.awaited = Some((Instant::now(), awaited));
            }
            News::GoOn => {
                told.awaited = None;
                node.incarnation()?.may_go_on.store(true, Relaxed);
            }
        }
        Ok(())
    });
    node.serve(|node, _, Testify(observer, seen)| async move {
        testify(&*node.incarnation()?, observer, seen).await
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
            let tell =
                |id| node.cluster.call(id, LossAccepted(state.timeline_ids.clone()), WAIT_FOR_ALL);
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
    let revocations = state.tokens.by_hash.values().map(|token| Command::Once {
        nonce: node.host.random(),
        // These are never sent again, so no answer need be remembered.
        basis: Snapshot(u64::MAX),
        change: Change::Token(TokenChange::Revoke(token.name.clone())),
    });
    let commands = Vec::from_iter([acceptance].into_iter().chain(revocations));
    write(incarnation, &commands).await
}

async fn testify(incarnation: &Incarnation, observer: NodeId, seen: LogPosition) -> Result<()> {
    tracing::error!(%observer, ?seen, "the ledger has forgotten entries, and stops");
    write(incarnation, &[Command::Appeal(Appeal::Testify { observer, seen })]).await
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
                self.cluster
                    .call(self.known_leader()?, Testify(observer, seen), APPEAL_TIMEOUT)
                    .await?;
                Err(unavailable(format!("it has forgotten what {observer} saw")))
            }
        }
    }

    /// Keeps for the inquiry what a caller has seen, since old disks may not know that it is a member.
    pub fn note_observer(&self, observer: NodeId, seen: LogPosition) {
        if !self.incarnation().is_ok_and(|incarnation| incarnation.remembers()) {
            let callers = &mut self.peer_reports.0.lock().callers;
            callers.entry(observer).and_modify(|it| *it = seen.max(*it)).or_insert(seen);
        }
    }

    /// Passes on what a member has seen that is at a new address, where no voter would ask it.
    pub fn hear_moved_observer(&self, observer: NodeId, seen: LogPosition) {
        self.host.spawn(self.tell_replicas(News::Heard((observer, seen))));
    }

    /// Fails, with the reason, while an inquiry holds the ledger up.
    pub fn check_inquiries(&self) -> Result<()> {
        let (missing, awaited) = (self.missing(), self.awaited());
        match missing.is_some() || awaited.refuses_requests && !self.has_a_leader() {
            true => Err(why_held(missing, &awaited.members)),
            false => Ok(()),
        }
    }

    /// See [`crate::Ledger::why_waiting`].
    pub fn why_waiting(&self) -> Option<Error> {
        let awaited = self.awaited().members;
        (!awaited.is_empty())
            .then(|| why_held(None, &awaited))
            .or_else(|| self.why_partner_is_needed())
    }

    /// Whether this replica knows that entries are missing from the ledger.
    pub(super) fn has_forgotten(&self) -> bool {
        self.missing().is_some() || self.state(|state| state.timeline_ids.check().is_err())
    }

    /// What an inquiry has missed, until this replica has it after all or its loss is accepted.
    fn missing(&self) -> Option<Testimony> {
        let missing = self.peer_reports.0.lock().missing;
        missing.filter(|&(_, seen)| {
            self.state(|state| state.timeline_ids.find(seen)) == Finding::Lacking
        })
    }

    fn awaited(&self) -> Awaited {
        let news = self.peer_reports.0.lock().awaited.clone();
        let fresh = news.filter(|(at, _)| at.elapsed() < NEWS_LASTS);
        fresh.map(|(_, awaited)| awaited).unwrap_or_default()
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
        if self.has_forgotten() && !self.cluster.net.versions().has(Version::V11) {
            self.require_revocations_by(leader).await?;
        }
        self.cluster.call(leader, AcceptLoss(missing), APPEAL_TIMEOUT).await
    }

    /// A leader of the release before would accept a loss and leave all tokens valid.
    async fn require_revocations_by(&self, leader: NodeId) -> Result<()> {
        let versions = self.cluster.net.call(leader, &AskVersions, APPEAL_TIMEOUT).await?;
        if versions.supported.newest >= Version::V11
            || foresee(self).await?.state.tokens.by_hash.is_empty()
        {
            return Ok(());
        }
        let message = format!(
            "the leader {leader} runs an earlier release, under which revoked tokens may come back: \
             upgrade the voters first, or run this at a gateway of that release and revoke them again"
        );
        Err(Error::new(Code::Conflict, message))
    }

    async fn await_a_leader(&self) -> Result<()> {
        let elected = async {
            while !self.has_a_leader() {
                sleep(PAUSE).await;
            }
        };
        timeout(PATIENCE, elected).await.map_err(|_| unavailable("there is no leader"))
    }

    fn tell_replicas(&self, news: News) -> impl Future<Output = ()> + use<> {
        let (cluster, limit) = (self.cluster.clone(), 2 * *self.lease.lock());
        async move {
            let tell = |replica: Member| cluster.call(replica.id, news.clone(), limit);
            join_all(cluster.replicas().into_iter().map(tell)).await;
        }
    }

    fn has_a_leader(&self) -> bool {
        self.known_leader().is_ok()
            && self.incarnation().is_ok_and(|incarnation| incarnation.is_in_touch())
    }

    fn known_leader(&self) -> Result<NodeId> {
        self.leader.borrow().ok_or_else(|| unavailable("there is no leader"))
    }
}

/// One incarnation's questions to the members.
#[derive(Default)]
pub(super) struct Inquiry {
    began: Option<Instant>,
    seen: BTreeMap<NodeId, LogPosition>,
    /// The reason that was last logged.
    logged: Option<Error>,
    /// The term that it has leapt to.
    leap: Option<u64>,
}

/// How a voter may go on, once its inquiry has ended.
struct Clearance {
    target: Option<LogId>,
    /// If some replica may have another history, how many losses the ledger has then accepted.
    leap_past_losses: Option<u32>,
}

impl Inquiry {
    /// Once a majority has waited long for further voters, says so, and whether it lacks an entry that a
    /// member has seen. An operator can then end the wait.
    pub async fn name_awaited_voters(
        &mut self,
        node: &Node,
        incarnation: &Incarnation,
        reports: &BTreeMap<NodeId, Report>,
    ) {
        if let Some((target, unheard)) = awaited_by_majority(node.config.me.id, reports)
            && self.began.get_or_insert_with(Instant::now).elapsed() >= PATIENCE
            && !incarnation.may_go_on.load(Relaxed)
        {
            self.hear_members(node, incarnation, reports, target, &unheard).await;
        }
    }

    /// Takes a poll's verdict, and gives the ballot and the target with which this voter may return.
    pub async fn clear(
        &mut self,
        node: &Node,
        incarnation: &Incarnation,
        reports: &BTreeMap<NodeId, Report>,
        ballot: Ballot,
        target: Option<LogId>,
    ) -> Option<(Ballot, Option<LogId>)> {
        let Clearance { target, leap_past_losses } =
            self.hear_members(node, incarnation, reports, target, &BTreeSet::new()).await?;
        let Some(losses) = leap_past_losses else { return Some((ballot, target)) };
        let next = leap(ballot.term, losses, node.host.wall_clock_micros());
        let term = *self.leap.get_or_insert(next);
        Some((ballot.max(Ballot { term, node_id: node.config.me.id }), target))
    }

    /// Asks the members once more. While it must wait for any, or for `unheard_voters`, it tells all
    /// replicas why.
    async fn hear_members(
        &mut self,
        node: &Node,
        incarnation: &Incarnation,
        reports: &BTreeMap<NodeId, Report>,
        target: Option<LogId>,
        unheard_voters: &BTreeSet<NodeId>,
    ) -> Option<Clearance> {
        let me = node.config.me.id;
        let began = *self.began.get_or_insert_with(Instant::now);
        let holders = reports.iter().filter(|(_, report)| report.last == target);
        let (&holder, report) = holders.max_by_key(|&(&holder, _)| holder == me)?;
        let prospect = node.cluster.call(holder, Foresee, APPEAL_TIMEOUT).await.ok();
        let Prospect { last, layout, timeline_ids } = prospect.filter(|it| it.last >= target)?;
        node.cluster.learn(&layout);

        // Only what was seen before the poll must be in the target. The ledger may be in service.
        let missing = self.lacking_in(&timeline_ids);
        self.ask(node, incarnation, &layout).await;
        let lacks = self.lacking_in(&timeline_ids).is_some();
        if lacks != missing.is_some() {
            return None;
        }
        let mut silent = Vec::from_iter(layout.members.keys().copied());
        silent.retain(|member| !self.seen.contains_key(member) || unheard_voters.contains(member));
        if !silent.is_empty() && !lacks && began.elapsed() < WAIT_FOR_ALL {
            return None;
        }
        let voters = report.voters.iter().flatten().copied().collect();
        let may_go_on = incarnation.may_go_on.load(Relaxed);
        let newest_seen = self.seen.values().copied().max().unwrap_or_default();
        // After a founding or a migration, all voters but one begin with nothing.
        let is_beginning =
            node.config.may_open.is_some() || timeline_ids.is_in(TimelineId::default());
        let emptied = if is_beginning {
            Vec::new()
        } else {
            self.emptied_quorum(node, reports, report, timeline_ids.newest())
        };
        let is_loss_presumed = may_go_on && !emptied.is_empty();
        let missing = missing.or(is_loss_presumed.then_some((me, newest_seen.beyond_all())));
        let lacks = missing.is_some();
        let lacks_voters = !unheard_voters.is_empty() || !emptied.is_empty();
        if lacks || lacks_voters || !are_enough(&layout, &voters, &silent) {
            if lacks || began.elapsed() >= PATIENCE {
                let members = if silent.is_empty() && !lacks { emptied } else { silent.clone() };
                let why = why_held(missing, &members);
                if self.logged.replace(why.clone()).as_ref() != Some(&why) {
                    tracing::error!("{}", why.message);
                }
                // A replica without a vote remembers as soon as it has started.
                let remembers = |voter| reports.get(voter).is_some_and(|it| it.remembers);
                let refuses_requests = unheard_voters.is_empty() || !voters.iter().any(remembers);
                let awaited = match may_go_on {
                    true => Awaited::default(),
                    false => Awaited { members, refuses_requests },
                };
                node.tell_replicas(News::Held(missing, awaited)).await;
            }
            if !may_go_on {
                return None;
            }
        }
        if self.logged.take().is_some() {
            tracing::info!("this voter waits no longer");
            node.host.spawn(node.tell_replicas(News::Held(None, Awaited::default())));
        }

        let may_fork = lacks || silent.iter().any(|id| layout.members[id].roles.keeps_ledger());
        let losses = newest_seen.losses.saturating_add(lacks.into());
        Some(Clearance { target: last, leap_past_losses: may_fork.then_some(losses) })
    }

    /// The voters that have lost their logs and cannot vouch for the best one, if this is one of them and
    /// they are a quorum with the silent ones. No leader can then be elected without one of them.
    ///
    /// A high-water mark that is behind that log may only be the [lineage] of some rows. It is doubted once any
    /// of them has no mark at all, since an operator who only moves logs away leaves all marks.
    fn emptied_quorum(
        &self,
        node: &Node,
        reports: &BTreeMap<NodeId, Report>,
        best: &Report,
        newest: LogPosition,
    ) -> Vec<NodeId> {
        let (me, own_mark) = (node.config.me.id, node.cluster.high_water_mark.seen());
        let seen = |id: &NodeId| self.seen.get(id).copied().unwrap_or_default();
        let emptied = reports
            .iter()
            .filter(|(id, it)| it.last.is_none() && best.names(**id) && seen(id) < newest);
        let emptied = Vec::from_iter(emptied.map(|(&id, _)| id));
        let is_quorum = best.is_quorum(|it| emptied.contains(&it) || !reports.contains_key(&it));
        let has_lost_a_mark =
            emptied.iter().map(seen).chain([own_mark]).any(|it| it == LogPosition::default());
        if is_quorum && has_lost_a_mark && emptied.contains(&me) { emptied } else { Vec::new() }
    }

    fn lacking_in(&self, timeline_ids: &TimelineHistory) -> Option<Testimony> {
        let seen = self.seen.iter().map(|(&member, &seen)| (member, seen));
        seen.filter(|&(_, seen)| timeline_ids.find(seen) == Finding::Lacking)
            .max_by_key(|&(_, seen)| seen)
    }

    /// Asks the members that have yet to answer, and takes the word of those that cannot be asked.
    async fn ask(&mut self, node: &Node, incarnation: &Incarnation, layout: &Layout) {
        let ask = |&Member { id, roles, .. }| async move {
            let answer = match roles.keeps_ledger() {
                true => node.cluster.call(id, AskReplica, 2 * incarnation.lease).await,
                false => node.cluster.call(id, AskWorker, 2 * incarnation.lease).await,
            };
            Some((id, answer.ok()?))
        };
        let open = layout.members.values().filter(|member| !self.seen.contains_key(&member.id));
        let answers = join_all(Vec::from_iter(open.map(ask))).await;
        self.seen.extend(answers.into_iter().flatten());
        let told = node.peer_reports.0.lock();
        let strangers = told.callers.iter().filter(|(id, _)| !layout.members.contains_key(id));
        for (&observer, &seen) in strangers.chain(&told.moved) {
            self.seen.entry(observer).or_insert(seen);
        }
    }
}

/// A term beyond any that a replica which was left out is likely to hold. If its log is another one,
/// it then wins no election when it returns, leads nobody, and has no entry with the id of a new one.
///
/// The voters may have forgotten earlier leaps. It passes those by the number of losses, which the observers
/// know and the one in hand raises. The wall clock only orders leaps between which no loss was accepted.
pub(super) fn leap(term: u64, losses: u32, wall_micros: i64) -> u64 {
    let seconds = (wall_micros / 1_000_000).clamp(0, u32::MAX.into()) as u64;
    let rank = u64::from(losses.min(127)) << u32::BITS | seconds;
    let elections = term % (1 << ELECTION_BITS);
    (rank.max((term >> ELECTION_BITS) + 1) << ELECTION_BITS) + elections
}
