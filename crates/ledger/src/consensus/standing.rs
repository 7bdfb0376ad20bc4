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
    Ballot, Incarnation, LogId, Vote,
    incarnation_number::{IncarnationNumber, Known},
    inquiry::Inquiry,
    prospect::{Foresee, Prospect, foresee},
    returning::{OwnDisk, Report, Verdict, awaited_by_majority, is_alone, is_vouched_for, judge},
    sole_voter::has_listened,
    unavailable,
};
use crate::{cluster::message, node::Node};

const PAUSE_MS: u64 = 100;
/// The log that set the target may never be committed, so a replica that stays below it asks again.
const REPOLL_AFTER: Duration = Duration::from_secs(1);

/// Long enough for a raised ballot to be synced.
pub(super) fn poll_timeout(node: &Node) -> Duration {
    2 * *node.lease.lock()
}

/// How far a replica may be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// It may have forgotten anything, and only answers polls.
    Suspect,
    /// It follows a leader, and votes only for a log that is at least as good as this.
    Behind(Option<LogId>),
    Sound,
}

impl Incarnation {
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
            Standing::Behind(target) if last < target => {
                Err(Error::unavailable("still catching up"))
            }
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

    /// Takes a ballot and a target, and says whether it soon reaches that.
    async fn catch_up(&self, ballot: Ballot, target: Option<LogId>) -> Result<bool> {
        self.raise(ballot).await?;
        if self.log.ballot() < Some(ballot) {
            return Ok(false);
        }
        *self.standing.lock() = Standing::Behind(target);
        Ok(timeout(REPOLL_AFTER, self.log.synced(target)).await.is_ok())
    }

    async fn report(&self, node: &Node) -> Result<Polled> {
        let remembers = self.remembers();
        let ballot = self.log.ballot();
        // In one step, so that the voters are those of this very log.
        let read = self.raft.with_raft_state(|state| {
            (state.log_ids.last().copied(), state.membership_state.effective().clone())
        });
        let (last, membership) = read.await.map_err(unavailable)?;
        let voters = membership.get_joint_config().clone();
        let replicas = membership.nodes().map(|(_, member)| member.clone());
        Ok(Polled {
            report: Report { ballot, last, voters, remembers, is_copy: self.is_copy },
            has_just_founded: node.has_just_founded.load(Relaxed),
            replicas: replicas.collect(),
            incarnation_number: self.incarnation_numbers.own(),
            known: self.incarnation_numbers.known(),
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Poll {
    raise: Option<Ballot>,
    /// The sender's incarnation, and the newest that it knows of the receiver.
    ends: Option<(IncarnationNumber, IncarnationNumber)>,
}
message!(Poll => Polled, 5, Ledger);

#[derive(Serialize, Deserialize)]
struct Polled {
    report: Report,
    has_just_founded: bool,
    replicas: Vec<Member>,
    incarnation_number: IncarnationNumber,
    known: Known,
}

/// Asks whether a voter could take part in an election.
#[derive(Serialize, Deserialize)]
struct IsSound;
message!(IsSound => bool, 13, Maintenance, {
    const IS_CONSENSUS: bool = true;
});

/// Whether most voters answer this node in time, and have caught up since they started.
pub(crate) async fn reaches_quorum(node: &Node, voters: Vec<NodeId>, limit: Duration) -> bool {
    let quorum = voters.len() / 2 + 1;
    let ask = |voter| node.cluster.call(voter, IsSound, limit);
    let answers: FuturesUnordered<_> = voters.into_iter().map(ask).collect();
    answers.filter(|answer| ready(*answer == Ok(true))).take(quorum).count().await == quorum
}

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, IsSound| async move {
        node.incarnation()
            .map(|incarnation| incarnation.is_sound() && !incarnation.is_rotten.load(Relaxed))
    });
    node.serve(|node, from, Poll { raise, ends }| async move {
        let incarnation = node.incarnation()?;
        // The sender's former incarnations can get nothing acknowledged that the report lacks. And
        // if it knows of a later incarnation of this replica, it will heed no report until this one
        // has claimed more.
        if let Some((claim, ours)) = ends {
            incarnation.incarnation_numbers.learn([(from, claim), (node.config.me.id, ours)]);
        }
        if let Some(ballot) = raise {
            incarnation.raise(ballot).await?;
        }
        incarnation.report(&node).await
    });
}

/// What the other replicas say of themselves, as far as they answer.
pub(super) async fn reports_of_others(node: &Node) -> BTreeMap<NodeId, Report> {
    let ask = |other| async move {
        let Polled { report, replicas, .. } =
            node.cluster.call(other, Poll::default(), poll_timeout(node)).await.ok()?;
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
pub(super) async fn come_back(node: &Node, incarnation: &Incarnation) -> Result<()> {
    let began = Instant::now();
    let me = node.config.me.id;
    if is_alone(me, &[(me, incarnation.report(node).await?.report)].into()) {
        node.cluster.ask_seeds().await;
    }
    // A copy of a running node's folder must not poll, since its claim would supersede that node.
    let replicas = incarnation.report(node).await?.replicas;
    let elsewhere = replicas.iter().find(|it| it.id == me && it.peer != node.config.me.peer);
    let mut moved_by = None;
    if let Some(known) = elsewhere {
        let is_told = node.config.has_moved || replicas.len() == 1;
        let mut has_warned = false;
        loop {
            if !is_told {
                moved_by = hear_of_move(node, incarnation).await;
            }
            let may_move = is_told || moved_by.is_some();
            if may_move && node.cluster.has_left_address(known).await {
                break;
            }
            if !may_move && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    recorded = known.peer,
                    present = node.config.me.peer,
                    "this folder is that of a node at another address; if that has moved here, set `has_moved`"
                );
            }
            sleep(Duration::from_millis(PAUSE_MS)).await;
        }
    }
    let (mut raise, mut is_first_poll) = (None, true);
    let (mut inquiry, mut wait_for_voters) = (Inquiry::default(), Inquiry::default());
    loop {
        let asked = raise.take();
        if incarnation.incarnation_numbers.is_superseded() && incarnation.may_follow().is_err() {
            incarnation.incarnation_numbers.claim_next();
        }
        let (verdict, unvouched) = poll(node, incarnation, asked, moved_by).await;
        if let Some(reports) = &unvouched {
            wait_for_voters.name_awaited_voters(node, incarnation, reports).await;
        }
        // Those that are silent may have moved by entries that this replica has yet to apply.
        if std::mem::take(&mut is_first_poll)
            && verdict == Verdict::Wait
            && moved_by < incarnation.log.last()
            && let Ok(head) = foresee(node).await
        {
            node.cluster.learn(&head.state.membership.layout);
        }
        match verdict {
            Verdict::Wait if elsewhere.is_some() => {
                moved_by = moved_by.max(hear_of_move(node, incarnation).await);
            }
            Verdict::Wait => node.cluster.ask_seeds().await,
            Verdict::Raise(ballot) => {
                raise = Some(ballot);
                if asked.is_none() {
                    continue;
                }
            }
            Verdict::Return { target, .. }
                if target <= incarnation.log.last()
                    && !has_listened(node, incarnation, began).await? => {}
            Verdict::Return { ballot, target } => {
                let cleared = match unvouched {
                    Some(reports) => {
                        inquiry.clear(node, incarnation, &reports, ballot, target).await
                    }
                    None => Some((ballot, target)),
                };
                if let Some((ballot, target)) = cleared
                    && incarnation.catch_up(ballot, target).await?
                {
                    break;
                }
            }
        }
        // Two that return at once must not keep outbidding each other.
        sleep(Duration::from_millis(PAUSE_MS + node.host.random() % PAUSE_MS)).await;
    }
    *incarnation.standing.lock() = Standing::Sound;
    Ok(())
}

/// The end of the best log among the others that have this node at its present address. Its own disk is
/// then from before its move, and perhaps from before those of others. It goes by their layouts, since Raft's
/// membership takes a new address only later, and only while there is a leader.
async fn hear_of_move(node: &Node, incarnation: &Incarnation) -> Option<LogId> {
    node.cluster.ask_seeds().await;
    let me = &node.config.me;
    let ask = |other| node.cluster.call(other, Foresee, poll_timeout(node));
    let answers = join_all(node.cluster.other_replicas().into_iter().map(ask)).await;
    let has_me = |it: &Prospect| it.layout.members.get(&me.id).is_some_and(|it| it.peer == me.peer);
    let best = answers.into_iter().flatten().filter(has_me).max_by_key(|it| it.last)?;
    if best.last >= incarnation.log.last() {
        node.cluster.learn(&best.layout);
    }
    best.last
}

/// What the replica at an address says of itself.
pub(super) async fn report_at(node: &Node, address: &str) -> Result<Report> {
    Ok(node.cluster.call_address(address, Poll::default(), poll_timeout(node)).await?.report)
}

/// What this replica would say of itself.
pub(super) async fn own_report(node: &Node, incarnation: &Incarnation) -> Result<Report> {
    Ok(incarnation.report(node).await?.report)
}

/// Returns once another incarnation has taken this one's place. That is for good if it has this
/// node's address.
pub(super) async fn give_way_to_twin(node: &Node, incarnation: &Incarnation) -> Error {
    incarnation.incarnation_numbers.superseded().await;
    // A suspect has promised nothing, and simply claims more.
    while incarnation.may_follow().is_err() {
        sleep(Duration::from_millis(PAUSE_MS)).await;
        incarnation.incarnation_numbers.superseded().await;
    }
    let Member { id, peer, .. } = &node.config.me;
    match node.cluster.net.has_twin_at(peer).await {
        true => node.cluster.twin_at(peer),
        false => Error::unavailable(format!("another process has run as {id}")),
    }
}

/// Gives the verdict, and the reports that it rests on unless it is vouched for.
async fn poll(
    node: &Node,
    incarnation: &Incarnation,
    raise: Option<Ballot>,
    moved_by: Option<LogId>,
) -> (Verdict, Option<BTreeMap<NodeId, Report>>) {
    let me = &node.config.me;
    let mut replicas = node.cluster.other_replicas();
    replicas.push(me.id);
    let ask = |to| async move {
        // A ballot that the others refuse, because they have a leader, is better not taken at all.
        let raise = raise.filter(|_| to != me.id);
        let ends = Some((
            incarnation.incarnation_numbers.own(),
            incarnation.incarnation_numbers.newest_of(to),
        ));
        (to, node.cluster.call(to, Poll { raise, ends }, poll_timeout(node)).await)
    };
    let mut answers: FuturesUnordered<_> = replicas.into_iter().map(ask).collect();

    let may_go_on = incarnation.may_go_on.load(Relaxed);
    let own_disk = |reports: &_| {
        let awaits_only_excused =
            awaited_by_majority(me.id, reports).is_some_and(|(_, unheard)| {
                !unheard.is_empty() && unheard.iter().all(|it| incarnation.excused.contains(it))
            });
        if may_go_on || awaits_only_excused { OwnDisk::Trusted } else { OwnDisk::Suspect }
    };
    let (mut reports, mut verdict) = (BTreeMap::new(), Verdict::Wait);
    let mut deadline = Instant::now() + poll_timeout(node);
    // A cluster that has yet to have a leader has nothing to forget.
    let mut is_new = false;
    while let Ok(Some((from, answer))) = timeout_at(deadline, answers.next()).await {
        let Ok(Polled { report, has_just_founded, replicas, incarnation_number, known }) = answer
        else {
            continue;
        };
        node.cluster.hear_of(&replicas);
        // A replica without a log knows only those that its seeds do, which may have none either.
        if report.last.is_none() && incarnation.log.last().is_some() {
            let cluster = node.cluster.clone();
            node.host.spawn(async move { cluster.introduce_self_to(from).await });
        }
        // To whoever knows this id at another address, we are not that node, unless we have moved.
        // A log that ends no later than `moved_by` may only have yet to tell Raft of that.
        if let Some(known) = replicas.iter().find(|known| known.id == me.id && from != me.id)
            && !node.cluster.is_me(known).await
            && !(moved_by.is_some()
                && report.last <= moved_by
                && node.cluster.has_left_address(known).await)
        {
            continue;
        }
        incarnation.incarnation_numbers.learn(known);
        if incarnation.incarnation_numbers.is_superseded() {
            return (Verdict::Wait, None);
        }
        if incarnation_number < incarnation.incarnation_numbers.newest_of(from) {
            continue;
        }
        reports.insert(from, report);
        is_new |= has_just_founded;
        verdict = if reports.contains_key(&me.id) {
            judge(me.id, &reports, own_disk(&reports))
        } else {
            Verdict::Wait
        };
        match verdict {
            Verdict::Wait => {}
            // Enough have answered to disturb the cluster by, so the rest get only a moment more.
            Verdict::Raise(_) => deadline = deadline.min(Instant::now() + incarnation.lease() / 5),
            // Any of the rest may know that it is alone no longer.
            Verdict::Return { .. } if is_alone(me.id, &reports) => {}
            Verdict::Return { ballot, .. } if is_new || is_vouched_for(me.id, &reports, ballot) => {
                break;
            }
            // Any of the rest may have what these have all forgotten.
            Verdict::Return { .. } => {}
        }
    }
    let is_vouched = matches!(verdict, Verdict::Return { ballot, .. } if is_vouched_for(me.id, &reports, ballot));
    (verdict, (!is_new && !is_vouched).then_some(reports))
}
