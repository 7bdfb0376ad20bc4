//! A model of sealing with disks that forget, searched exhaustively by stateright. It calls the real
//! [`sealable`].
//!
//! There is one batch, and one epoch. The batch is committed, closed and sealed, while it is sent again
//! and while its partition moves from worker 0 to worker 3. Raft is taken at the grain of committed
//! entries, which the model of returning voters justifies: each voter has some prefix of the log, and
//! two that are sound elect the one with the longer. Gateways and sealers act on any voter's prefix, so
//! they may be deposed or restored from a backup. Their commands arrive at any later time.
//!
//! The faults are those of docs/guarantees.md. A voter or a worker loses its disk, and the next may do
//! so once the cluster is healthy. Any worker that has not vouched may be taken for dead.

use stateright::{Checker, HasDiscoveries, Model, Property};
use tallyfold_model::{NodeId, Partition};

use super::sealer::{Verification, sealable};

/// All the rules, or all but one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rules {
    All,
    /// A replica counts as whole without a manifest until its epoch is sealed.
    NoDutyOnceClosed,
    /// The dead are passed over however few are left.
    NoQuorum,
    /// A leaving worker is released though its successor lacks the manifest.
    NoHandOver,
    /// A commit is taken however long ago its sender looked for the identity.
    NoHorizon,
    /// A voter that has lost its disk votes at once.
    NoReturningRule,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Commit,
    Close,
    Seal,
    Replace,
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    /// The leader commits a record with the help of this voter.
    Append(Record, usize),
    /// The first voter wins with the vote of the second.
    Elect(usize, usize),
    CatchUp,
    /// Voter 1 is left with so many records.
    VoterForgets(usize),
    WorkerForgets(usize),
    Fetch(usize),
    Vouch(usize),
    /// A sealer that has so many records decides to seal.
    SendSeal(usize),
    SendRelease,
    /// A gateway that has so many records is sent the batch again.
    SendAgain(usize),
    CommitAgain,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    log: Vec<Record>,
    /// How many records each voter has.
    known: [usize; 3],
    leader: Option<usize>,
    is_suspect: bool,
    has_manifest: [bool; 4],
    /// Those who have said so, perhaps in an earlier incarnation.
    has_vouched: [bool; 4],
    /// A disk has been lost, and the cluster has not been healthy since.
    is_healing: bool,
    is_seal_sent: bool,
    is_release_sent: bool,
    /// A second commit is on its way, whose sender has checked so many records.
    sent_again: Option<usize>,
    /// Some voter may have swept the record away.
    was_sealed: bool,
    is_counted_twice: bool,
}

fn partition(log: &[Record]) -> Partition {
    let is_moved = log.contains(&Record::Replace);
    let replicas = if is_moved { [1, 2, 3] } else { [0, 1, 2] };
    let is_leaving = is_moved && !log.contains(&Record::Release);
    Partition {
        replicas: replicas.map(NodeId).into(),
        leaving: Vec::from_iter(is_leaving.then_some(NodeId(0))),
        ..Partition::default()
    }
}

impl World {
    fn has(&self, record: Record) -> bool {
        self.log.contains(&record)
    }

    fn copies(&self) -> usize {
        partition(&self.log).holders().filter(|it| self.has_manifest[it.0 as usize]).count()
    }

    fn is_whole(&self, rules: Rules) -> bool {
        let duty = if rules == Rules::NoDutyOnceClosed { Record::Seal } else { Record::Close };
        let replicas = partition(&self.log).replicas;
        !self.has(duty) || replicas.iter().all(|it| self.has_manifest[it.0 as usize])
    }

    fn may_append(&self, record: Record) -> bool {
        !self.has(record)
            && match record {
                Record::Commit | Record::Replace => true,
                Record::Close => self.has(Record::Commit),
                Record::Seal => self.is_seal_sent && self.has(Record::Close),
                Record::Release => self.is_release_sent && self.has(Record::Replace),
            }
    }

    fn may_seal(&self, known: usize, rules: Rules) -> bool {
        let log = &self.log[..known];
        let verification = |node: NodeId| match self.has_vouched[node.0 as usize] {
            true => Verification::Holds(1),
            false => Verification::Dead,
        };
        let is_verified = match rules {
            Rules::NoQuorum => self.has_vouched.contains(&true),
            _ => sealable(&partition(log), verification) == 1,
        };
        log.contains(&Record::Close) && is_verified
    }

    /// Says whether the action can be taken.
    fn take(&mut self, action: Action, rules: Rules) -> bool {
        let is_suspect = self.is_suspect && rules != Rules::NoReturningRule;
        let is_sound = |voter| voter != 1 || !is_suspect;
        match action {
            Action::Append(record, helper) => {
                let Some(leader) = self.leader.filter(|&it| it != helper) else { return false };
                if !self.may_append(record) || !is_sound(helper) {
                    return false;
                }
                self.log.push(record);
                self.known[leader] = self.log.len();
                self.known[helper] = self.log.len();
                self.was_sealed |= record == Record::Seal;
                self.has_manifest[0] &= record != Record::Release;
            }
            Action::Elect(winner, other) => {
                let longest = self.known[winner];
                let is_quorum = winner != other && is_sound(winner) && is_sound(other);
                if !is_quorum || longest < self.known[other] {
                    return false;
                }
                self.leader = Some(winner);
                self.log.truncate(longest);
                self.known = self.known.map(|known| known.min(longest));
            }
            Action::CatchUp if self.is_suspect && self.leader.is_some() => {
                self.known[1] = self.log.len();
                self.is_suspect = false;
            }
            Action::VoterForgets(left) if !self.is_healing && left < self.known[1] => {
                self.known[1] = left;
                self.leader.take_if(|leader| *leader == 1);
                self.is_suspect = true;
                self.is_healing = true;
            }
            Action::WorkerForgets(worker) if !self.is_healing => {
                self.has_manifest[worker] = false;
                self.is_healing = true;
            }
            Action::Fetch(worker) => {
                let is_holder = partition(&self.log).is_held_by(NodeId(worker as u32));
                let has_source = !self.was_sealed || self.copies() > 0;
                self.has_manifest[worker] |= is_holder && self.has(Record::Close) && has_source;
            }
            Action::Vouch(worker) if !self.is_seal_sent => {
                self.has_vouched[worker] |= self.has_manifest[worker];
            }
            Action::SendSeal(known) if self.may_seal(known, rules) => {
                self.is_seal_sent = true;
                self.has_vouched = [false; 4];
            }
            Action::SendRelease if self.has(Record::Replace) => {
                self.is_release_sent |= rules == Rules::NoHandOver || self.is_whole(rules);
            }
            // A gateway that has seen the commit finds its record, or its filter sends it to the holders.
            Action::SendAgain(known) if !self.log[..known].contains(&Record::Commit) => {
                self.sent_again = Some(known);
            }
            Action::CommitAgain if self.leader.is_some() => {
                let Some(checked) = self.sent_again.take() else { return false };
                let first = self.log.iter().position(|&record| record == Record::Commit);
                let horizon = first.filter(|_| self.has(Record::Seal)).map_or(0, |at| at + 1);
                let has_record = first.is_some() && !self.has(Record::Seal);
                let is_refused = has_record || (checked < horizon && rules != Rules::NoHorizon);
                self.is_counted_twice |= first.is_some() && !is_refused;
            }
            _ => return false,
        }
        self.is_healing &= self.is_suspect || !self.is_whole(rules);
        true
    }
}

impl Model for Rules {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { leader: Some(0), ..World::default() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use {Action::*, Record::*};
        actions.extend([CatchUp, SendRelease, CommitAgain]);
        for voter in 0..3 {
            actions.extend([Commit, Close, Seal, Replace, Release].map(|it| Append(it, voter)));
            actions.extend((0..3).map(|other| Elect(voter, other)));
            actions.extend([SendSeal(world.known[voter]), SendAgain(world.known[voter])]);
        }
        actions.extend((0..world.known[1]).map(VoterForgets));
        actions.extend((0..4).flat_map(|it| [WorkerForgets(it), Fetch(it), Vouch(it)]));
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        next.take(action, *self).then_some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, it: &World| {
                !it.was_sealed || (it.has(Record::Seal) && it.copies() > 0)
            }),
            Property::always(TWICE_KEPT, |_, it: &World| {
                !it.was_sealed || it.is_healing || it.copies() > 1
            }),
            Property::always(COUNTED_ONCE, |_, it: &World| !it.is_counted_twice),
            Property::sometimes(
                "a partition moves and seals with a replica dead",
                |_, it: &World| it.log.len() == 5 && it.copies() == 2 && !it.is_healing,
            ),
        ]
    }
}

const KEPT: &str = "a sealed record is kept";
const TWICE_KEPT: &str =
    "until a disk is lost, it has as many copies as a batch is acknowledged on";
const COUNTED_ONCE: &str = "a batch counts once";

/// Whether the search finds a history that breaks one of the claims.
fn fails(rules: Rules) -> bool {
    let checker = rules.checker().finish_when(HasDiscoveries::AnyFailures).threads(4);
    let checker = checker.spawn_bfs().join();
    let broken = [KEPT, TWICE_KEPT, COUNTED_ONCE]
        .into_iter()
        .find_map(|claim| checker.discovery(claim).map(|path| (claim, path.into_actions())));
    println!("{rules:?}: {} states, {broken:?}", checker.unique_state_count());
    assert!(!checker.discoveries().is_empty(), "the model never gets anywhere");
    broken.is_some()
}

#[test]
fn no_record_is_lost_and_no_batch_counted_twice() {
    assert!(!fails(Rules::All));
}

#[test]
fn each_rule_is_needed() {
    use Rules::*;
    for rules in [NoDutyOnceClosed, NoQuorum, NoHandOver, NoHorizon, NoReturningRule] {
        assert!(fails(rules), "{rules:?}");
    }
}

#[test]
fn only_a_dead_holder_is_passed_over() {
    use Verification::*;
    let moving = partition(&[Record::Replace]);
    let sealable =
        |verifications: [Verification; 4]| sealable(&moving, |node| verifications[node.0 as usize]);
    assert_eq!(sealable([Holds(3), Holds(2), Holds(3), Holds(3)]), 2);
    assert_eq!(sealable([Silent, Holds(3), Holds(3), Holds(3)]), 0, "a leaving node has rows too");
    assert_eq!(sealable([Dead, Dead, Holds(3), Holds(3)]), 3);
    assert_eq!(sealable([Holds(3), Dead, Dead, Holds(3)]), 0, "but is no part of a quorum");
}
