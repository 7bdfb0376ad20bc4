//! A model in which any voters forget, together and as often as they like. It calls the real [`judge`],
//! [`is_vouched_for`] and [`are_enough`].
//!
//! One entry is committed, and some members are its observers for good. Any voter may lose it at a
//! restart, and any members may be silent in any poll. Ballots are left to the [other model](super::model).
//!
//! The claim is that voters without the entry never make a quorum that could elect one of them.

use stateright::{Checker, HasDiscoveries, Model, Property};
use tallyfold_model::{Layout, Member, Roles};

use super::*;
use crate::{consensus::attendance::are_enough, rules::founding_layout};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Voter {
    Suspect {
        has_entry: bool,
    },
    /// It lacks the entry, and has it as its target.
    Behind,
    Sound {
        has_entry: bool,
    },
}

impl Voter {
    fn has_entry(self) -> bool {
        matches!(self, Self::Suspect { has_entry: true } | Self::Sound { has_entry: true })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Restart {
        voter: usize,
        forgets: bool,
    },
    /// A poll and an inquiry, which the members of this set answer.
    Return {
        voter: usize,
        heard: u32,
    },
    CatchUp(usize),
}

/// The rule, or the rule with one part left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    /// Any voter that answers vouches.
    AnyVouch,
    /// The wait for observers ends by itself.
    TimeLimit,
}

struct Amnesia {
    layout: Layout,
    voters: usize,
    observers: Vec<NodeId>,
    rule: Rule,
}

impl Amnesia {
    /// The target with which a voter returns: whether that has the entry.
    fn target(&self, world: &[Voter], voter: usize, heard: u32) -> Option<bool> {
        let me = NodeId(voter as u32);
        let ballot = Ballot { term: 1, node_id: me };
        let end = |has_entry: bool| Some(LogId::new(ballot, has_entry.into()));
        let voters = BTreeSet::from_iter((0..self.voters as u32).map(NodeId));
        let is_heard = |node: NodeId| heard >> node.0 & 1 == 1;
        let report = |(&node, &it): (&NodeId, &Voter)| {
            let remembers =
                matches!(it, Voter::Sound { .. }) || self.rule == Rule::AnyVouch && node != me;
            let (last, voters) = (end(it.has_entry()), vec![voters.clone()]);
            is_heard(node).then_some((
                node,
                Report { ballot: Some(ballot), last, voters, remembers, is_copy: false },
            ))
        };
        let reports = voters.iter().zip(world).filter_map(report).collect();
        let Verdict::Return { target, .. } = judge(me, &reports, OwnDisk::Suspect) else {
            return None;
        };
        let has_entry = target == end(true);

        let silent =
            Vec::from_iter(self.layout.members.keys().copied().filter(|&it| !is_heard(it)));
        let is_missed = !has_entry && self.observers.iter().any(|&it| is_heard(it));
        let has_waited =
            self.rule == Rule::TimeLimit || are_enough(&self.layout, &voters, &silent, false);
        (is_vouched_for(me, &reports, ballot) || has_waited && !is_missed).then_some(has_entry)
    }
}

impl Model for Amnesia {
    type State = Vec<Voter>;
    type Action = Step;

    /// The least quorum has the entry, whichever that is.
    fn init_states(&self) -> Vec<Vec<Voter>> {
        let quorums =
            (0..1_u32 << self.voters).filter(|it| it.count_ones() as usize == self.voters / 2 + 1);
        let world = |quorum: u32| {
            Vec::from_iter(
                (0..self.voters).map(|i| Voter::Sound { has_entry: quorum >> i & 1 == 1 }),
            )
        };
        quorums.map(world).collect()
    }

    fn actions(&self, world: &Vec<Voter>, steps: &mut Vec<Step>) {
        for (voter, state) in world.iter().enumerate() {
            steps.extend([true, false].map(|forgets| Step::Restart { voter, forgets }));
            if !matches!(state, Voter::Sound { .. }) {
                let sets = (0..1 << self.layout.members.len()).filter(|it| it >> voter & 1 == 1);
                steps.extend(sets.map(|heard| Step::Return { voter, heard }));
            }
            if !matches!(state, Voter::Suspect { .. })
                && world.contains(&Voter::Sound { has_entry: true })
            {
                steps.push(Step::CatchUp(voter));
            }
        }
    }

    fn next_state(&self, world: &Vec<Voter>, step: Step) -> Option<Vec<Voter>> {
        let mut next = world.clone();
        match step {
            Step::Restart { voter, forgets } => {
                next[voter] = Voter::Suspect { has_entry: world[voter].has_entry() && !forgets };
            }
            Step::Return { voter, heard } => {
                let has_entry = world[voter].has_entry();
                let is_behind = self.target(world, voter, heard)? && !has_entry;
                next[voter] = if is_behind { Voter::Behind } else { Voter::Sound { has_entry } };
            }
            Step::CatchUp(voter) => next[voter] = Voter::Sound { has_entry: true },
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keeps_the_entry = |_: &Self, world: &Vec<Voter>| {
            let misled = world.iter().filter(|&&it| it == Voter::Sound { has_entry: false });
            misled.count() <= world.len() / 2
        };
        let comes_back = |_: &Self, world: &Vec<Voter>| {
            world.iter().filter(|&&it| it == Voter::Behind).count() == world.len() - 1
        };
        vec![
            Property::always("keeps the entry", keeps_the_entry),
            Property::sometimes("comes back from one true log", comes_back),
        ]
    }
}

/// Workers in three sites, of which the first so many vote.
fn layout(nodes: u32, voters: u32) -> Layout {
    let member = |i| Member {
        id: NodeId(i),
        site: format!("s{}", i % 3),
        peer: String::new(),
        roles: Roles { ledger: i < voters, gateway: false, worker: true },
        retiring: false,
    };
    founding_layout(&Vec::from_iter((0..nodes).map(member)), Default::default()).unwrap()
}

fn is_lost(nodes: u32, voters: u32, observers: &[NodeId], rule: Rule) -> bool {
    is_lost_in(layout(nodes, voters), voters, observers, rule)
}

fn is_lost_in(layout: Layout, voters: u32, observers: &[NodeId], rule: Rule) -> bool {
    let (nodes, observers) = (layout.members.len(), observers.to_vec());
    let model = Amnesia { layout, voters: voters as usize, observers, rule };
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let loss = checker.discovery("keeps the entry").map(|path| path.into_actions());
    println!("{voters} of {nodes}, {rule:?}: {} states, {loss:?}", checker.unique_state_count());
    assert!(loss.is_some() || checker.discovery("comes back from one true log").is_some());
    loss.is_some()
}

#[test]
fn whatever_the_voters_forget_an_entry_is_kept_that_two_replicas_of_a_partition_saw() {
    let thorough = [(9, 3), (6, 5), (7, 6)].into_iter().filter(|_| tests::is_thorough());
    for (nodes, voters) in [(3, 3), (4, 3), (6, 3)].into_iter().chain(thorough) {
        for partition in layout(nodes, voters).partitions.values() {
            for absent in &partition.replicas {
                let mut observers = partition.replicas.clone();
                observers.retain(|it| it != absent);
                assert!(!is_lost(nodes, voters, &observers, Rule::Whole), "{observers:?}");
            }
        }
    }
}

#[test]
fn an_entry_is_kept_that_only_the_other_members_saw() {
    assert!(!is_lost(5, 3, &[3, 4].map(NodeId), Rule::Whole));
    assert!(!is_lost(4, 3, &[NodeId(3)], Rule::Whole));
}

#[test]
fn an_entry_is_kept_that_all_members_of_one_site_saw() {
    let (mut layout, observer) = (layout(6, 3), NodeId(5));
    assert!(is_lost_in(layout.clone(), 3, &[observer], Rule::Whole));
    layout.members.get_mut(&observer).unwrap().site = "s3".into();
    assert!(!is_lost_in(layout, 3, &[observer], Rule::Whole));
}

#[test]
fn an_entry_is_lost_without_either_part_of_the_rule() {
    for rule in [Rule::AnyVouch, Rule::TimeLimit] {
        assert!(is_lost(5, 3, &[3, 4].map(NodeId), rule), "{rule:?}");
    }
}
