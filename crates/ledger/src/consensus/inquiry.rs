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
//! Voters with empty disks are no witnesses, and may have to [presume a loss](presumed_loss).
//!
//! An observer that comes later is heard when it comes, and stops the ledger by an entry of the
//! log.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use tallyfold_model::{Error, Layout, Member, NodeId};
use tokio::time::Instant;

use super::{
    Ballot, Incarnation, LogId,
    attendance::{are_enough, why_held},
    leap::leap,
    peer_reports::{Awaited, News, Testimony},
    presumed_loss::{self, emptied_quorum},
    prospect::{Foresee, Prospect},
    returning::{Report, awaited_by_majority},
};
use crate::{
    high_water_mark::{AskReplica, AskWorker, read_slots},
    lineage,
    node::Node,
    rules::{Finding, LogPosition, TimelineHistory},
};

const WAIT_FOR_ALL: Duration = Duration::from_secs(3);
/// Requests wait this long for members that may be starting too, and are then told who is awaited.
const PATIENCE: Duration = Duration::from_secs(10);
const FORESEE_TIMEOUT: Duration = Duration::from_secs(8);

pub(super) fn serve(node: &Arc<Node>) {
    node.serve(|node, _, AskReplica| async move {
        // The worker may have seen more, and may take long to open its store.
        let [one, other] = read_slots(&node.host, "worker").await?;
        let of_worker = one.max(other).max(lineage::read(&node.cluster).await.ok());
        let noted = of_worker.max(presumed_loss::read(&node.host).await?);
        Ok(node.cluster.high_water_mark.seen().max(noted.unwrap_or_default()))
    });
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
        let prospect = node.cluster.call(holder, Foresee, FORESEE_TIMEOUT).await.ok();
        let Prospect { last, layout, timeline_ids } = prospect.filter(|it| it.last >= target)?;
        node.cluster.learn(&layout);

        // Only what was seen before the poll must be in the target. The ledger may be in service.
        let mut missing = self.lacking_in(&timeline_ids);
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
        let emptied = emptied_quorum(node, reports, report, &timeline_ids).await.ok()?;
        if may_go_on && !emptied.is_empty() {
            let presumed = newest_seen.max(timeline_ids.newest()).beyond_all();
            presumed_loss::note(&node.host, presumed).await.ok()?;
            missing.get_or_insert((me, presumed));
        }
        let lacks = missing.is_some();
        let lacks_voters = !unheard_voters.is_empty() || !emptied.is_empty();
        let are_excused = silent.iter().all(|it| incarnation.excused.contains(it));
        // Voters on their own folders would go on by themselves, but cannot if a copy has the longest log.
        let is_original = |voter| reports.get(&voter).is_some_and(|it| !it.is_copy);
        let is_copy = incarnation.is_copy && !report.is_quorum(is_original);
        if lacks || lacks_voters || !are_excused && !are_enough(&layout, &voters, &silent, is_copy)
        {
            if lacks || began.elapsed() >= PATIENCE {
                // A dead worker must not hide from the operator that voters have lost their disks.
                let blames_silence =
                    lacks || emptied.is_empty() || silent.iter().any(|it| voters.contains(it));
                let members = if blames_silence { silent.clone() } else { emptied };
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

    fn lacking_in(&self, timeline_ids: &TimelineHistory) -> Option<Testimony> {
        let seen = self.seen.iter().map(|(&member, &seen)| (member, seen));
        seen.filter(|&(_, seen)| timeline_ids.find(seen) == Finding::Lacking)
            .max_by_key(|&(_, seen)| seen)
    }

    /// Asks the members that have yet to answer, and takes the word of those that cannot be asked.
    async fn ask(&mut self, node: &Node, incarnation: &Incarnation, layout: &Layout) {
        let ask = |&Member { id, roles, .. }| async move {
            let answer = match roles.keeps_ledger() {
                true => node.cluster.call(id, AskReplica, 2 * incarnation.lease()).await,
                false => node.cluster.call(id, AskWorker, 2 * incarnation.lease()).await,
            };
            Some((id, answer.ok()?))
        };
        let open = layout.members.values().filter(|member| !self.seen.contains_key(&member.id));
        let answers = join_all(Vec::from_iter(open.map(ask))).await;
        self.seen.extend(answers.into_iter().flatten());
        for (observer, seen) in node.peer_reports.volunteered(layout) {
            self.seen.entry(observer).or_insert(seen);
        }
    }
}
