//! When a voter that has restarted may take part again.
//!
//! Raft assumes that a voter never forgets. Ours may come back with an old disk or none, and cannot
//! tell. So every restart is suspect, and the voter asks the others what it might have promised:
//!
//! 1. It hears from enough of them to meet every quorum that it could have been in.
//! 2. Its former self may have acknowledged an entry that so far only a leader holds. So those it
//!    hears must all have reached one ballot, which shuts out earlier leaders, and that ballot's
//!    owner must be among them. If the owner is silent, it moves them to a new ballot of its own.
//! 3. It takes that ballot, and the best log among the voters becomes its *target*. Until its own log is
//!    as good, it does not campaign, and votes only for a candidate whose log is.
//!
//! Its former self may also have voted for a candidate that nobody else has heard of yet. The
//! candidate sees to that, by asking twice: see `peers`.
//!
//! The voters may have changed since. But they do so only by way of a joint membership, so enough of
//! the old ones always include one who names the new. Only a voter that was the sole one has no such
//! observer: it hears out whoever answers, and [`super::sole_voter`] sees to it that somebody does.
//!
//! Otherwise this holds while one voter at a time has lost anything, or while those that have lost nothing
//! [vouch](is_vouched_for) for the target. If they do not, an `inquiry` follows. Two models in the tests
//! check it.
//!
//! Step 1 asks for more than a majority where the voters are odd in number: two of three must hear from the
//! third. An operator ends that wait by declaring the voters' own disks [trusted](OwnDisk::Trusted).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfold_model::NodeId;

use super::{Ballot, LogId};

/// What a replica says of itself. Even one that is itself returning says it truthfully.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Report {
    /// The highest ballot on its disk.
    pub ballot: Option<Ballot>,
    /// The end of its log, read after the ballot.
    pub last: Option<LogId>,
    /// The voters by that log's last membership, committed or not: two sets if it is a joint one.
    /// Earlier voters are not needed, and may be gone for good.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// Whether it has kept running, or has caught up since it started.
    pub remembers: bool,
    /// Whether its folder was [a copy](super::original) when it started.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub is_copy: bool,
}

impl Report {
    /// Whether its log names this node as a voter.
    pub fn names(&self, node: NodeId) -> bool {
        self.voters.iter().any(|voters| voters.contains(&node))
    }

    /// Whether the other voters that are heard meet every quorum that a node could have been in.
    fn is_met_by(&self, me: NodeId, is_heard: impl Fn(NodeId) -> bool) -> bool {
        self.voters.iter().all(|voters| {
            let others = || voters.iter().filter(|&&voter| voter != me);
            let heard = others().filter(|&&voter| is_heard(voter));
            heard.count() >= voters.len().div_ceil(2).min(others().count())
        })
    }

    /// Whether those that pass a test are a majority of the voters.
    pub fn is_quorum(&self, passes: impl Fn(NodeId) -> bool) -> bool {
        self.voters
            .iter()
            .all(|voters| 2 * voters.iter().filter(|&&voter| passes(voter)).count() > voters.len())
    }
}

/// What a voter that has restarted assumes of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OwnDisk {
    /// It may have lost anything.
    Suspect,
    /// An operator has accepted the loss of whatever it lacks, so a majority is enough, as in plain Raft.
    Trusted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Too few have answered.
    Wait,
    /// Ask again, and have them take this ballot first.
    Raise(Ballot),
    /// Take the ballot, and take part.
    Return { ballot: Ballot, target: Option<LogId> },
}

/// The report with the best log, unless even that names no voters.
fn best(reports: &BTreeMap<NodeId, Report>) -> Option<&Report> {
    reports.values().max_by_key(|report| report.last).filter(|best| !best.voters.is_empty())
}

/// Whether this node is the only voter, by the best log among these.
pub(super) fn is_alone(me: NodeId, reports: &BTreeMap<NodeId, Report>) -> bool {
    best(reports).is_some_and(|best| best.voters == [[me].into()])
}

/// Whether a replica may give up a damaged log that ends in `last`, by the reports of the others: a
/// voter has as good a one, or so many have answered that whatever they all lack was never committed.
pub(super) fn may_forget(
    last: Option<LogId>,
    me: NodeId,
    others: &BTreeMap<NodeId, Report>,
) -> bool {
    let Some(best) = best(others).filter(|_| !is_alone(me, others)) else { return false };
    others.iter().any(|(&node, report)| best.names(node) && report.last >= last)
        || best.is_met_by(me, |voter| others.contains_key(&voter))
}

/// A replica whose log has every committed entry unless a disk is old, and this one if it can be. There is
/// none while the voters that are silent or have no log are a quorum.
pub(super) fn holder_of_all_commits(
    me: NodeId,
    reports: &BTreeMap<NodeId, Report>,
) -> Option<NodeId> {
    let lacks_a_log = |voter| reports.get(&voter).is_none_or(|report| report.last.is_none());
    let best = best(reports).filter(|best| !best.is_quorum(lacks_a_log))?;
    let holders = reports.iter().filter(|(_, report)| report.last == best.last);
    holders.map(|(&holder, _)| holder).max_by_key(|&holder| holder == me)
}

/// Judges the reports of one poll, this node's own among them.
pub(super) fn judge(me: NodeId, reports: &BTreeMap<NodeId, Report>, own_disk: OwnDisk) -> Verdict {
    let Some(best) = best(reports) else { return Verdict::Wait };
    // A sole voter that lacks an entry of its own writing may have forgotten later voters as well.
    let is_mine = best.last.is_some_and(|last| last.leader_id.node_id == me);
    if is_alone(me, reports) && is_mine && reports.get(&me).is_none_or(|own| own.last < best.last) {
        return Verdict::Wait;
    }
    // Any report may be left out, as if it had not come. The log of one that cannot lead, such as a
    // leader that has just lost its vote, could set a target that no candidate ever reaches.
    let mut voting = reports.clone();
    voting.retain(|&node, _| best.names(node) || node == me);
    // Their own logs may still name voters that have left. But the best log ends that change only once
    // it is committed, and from then on most of the new voters have all that counts.
    let tries = [
        self::best(&voting).map(|named| (&voting, named)),
        (!is_alone(me, reports)).then_some((&voting, best)),
        Some((reports, best)),
    ];
    let mut verdicts =
        tries.into_iter().flatten().map(|(these, named)| weigh(me, these, named, own_disk));
    verdicts.find(|verdict| *verdict != Verdict::Wait).unwrap_or(Verdict::Wait)
}

/// If this voter waits only because its own disk is suspect: the end of the best log, and the voters that
/// have not been heard.
pub(super) fn awaited_by_majority(
    me: NodeId,
    reports: &BTreeMap<NodeId, Report>,
) -> Option<(Option<LogId>, BTreeSet<NodeId>)> {
    let waits = |own_disk| judge(me, reports, own_disk) == Verdict::Wait;
    let best = best(reports).filter(|_| reports.contains_key(&me))?;
    let unheard = best.voters.iter().flatten().copied().filter(|it| !reports.contains_key(it));
    (waits(OwnDisk::Suspect) && !waits(OwnDisk::Trusted)).then(|| (best.last, unheard.collect()))
}

/// Whether a return under this ballot is safe however many others have forgotten: voters that remember
/// are enough by themselves, or this replica has nothing to make up for.
pub(super) fn is_vouched_for(
    me: NodeId,
    reports: &BTreeMap<NodeId, Report>,
    ballot: Ballot,
) -> bool {
    let Some(best) = best(reports) else { return false };
    let vouches =
        |voter| reports.get(&voter).is_some_and(|it| it.remembers && it.ballot == Some(ballot));
    !best.names(me)
        || reports.get(&me).is_some_and(|own| own.remembers)
        || !is_alone(me, reports) && best.is_met_by(me, vouches)
}

/// Steps 1 to 3, on just these reports, and by the voters that one report names.
fn weigh(
    me: NodeId,
    reports: &BTreeMap<NodeId, Report>,
    named: &Report,
    own_disk: OwnDisk,
) -> Verdict {
    let Some(best) = best(reports) else { return Verdict::Wait };
    let ballots = reports.iter().filter(|&(&node, _)| named.names(node) || node == me);
    let Some(top) = ballots.filter_map(|(_, report)| report.ballot).max() else {
        return Verdict::Wait;
    };
    let enough = |counts: &dyn Fn(&Report) -> bool| {
        let is_heard = |voter| reports.get(&voter).is_some_and(counts);
        named.is_met_by(me, is_heard)
            || own_disk == OwnDisk::Trusted && named.is_quorum(|it| it == me || is_heard(it))
    };
    let is_owner_silent = !reports.contains_key(&top.node_id);

    // Only a voter may move the others to a ballot of its own.
    if !enough(&|_| true) || is_owner_silent && !named.names(me) {
        Verdict::Wait
    } else if is_owner_silent {
        let ballot = Ballot { term: top.term + 1, node_id: me };
        // A sole voter has nobody to move but itself.
        if is_alone(me, reports) {
            Verdict::Return { ballot, target: best.last }
        } else {
            Verdict::Raise(ballot)
        }
    } else if !enough(&|report| report.ballot == Some(top)) {
        Verdict::Raise(top)
    } else {
        Verdict::Return { ballot: top, target: best.last }
    }
}

#[cfg(test)]
mod amnesia;
#[cfg(test)]
mod availability;
#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;
