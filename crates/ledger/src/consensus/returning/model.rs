//! A model of Raft with a voter that forgets, searched exhaustively by stateright. It calls the real
//! [`judge`].
//!
//! Voters 0 and 1 each campaign once, in any order and at any time; a leader writes one entry. The
//! claim is Raft's own: a leader holds every entry committed under a lower ballot.
//!
//! A request may be delivered at any time after it was sent, or never, which covers voters that are
//! down, lag or are cut off. A reply is counted whenever its receiver pleases, also after its sender
//! has lost its disk: those are the messages of a last life still in flight.
//!
//! Beyond three voters the whole search takes minutes, and is made only if `LEDGER_THOROUGH` is set.

use stateright::{Checker, Model, Property};

use super::*;

/// A ballot's term and node. The term is 0 until a voter has seen one.
type Rank = (u8, u8);
/// Which of the two candidates' entries a log holds.
type Log = [bool; 2];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    ballot: Rank,
    log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    disk: Disk,
    /// What it has told each candidate, in any life: 1 a vote, 2 a vote again, 3 an acknowledgement.
    told: [u8; 2],
    /// Its answer to the poll that is under way.
    reported: Option<Disk>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Campaign {
    /// 0 until it begins.
    term: u8,
    /// The candidate's log when it began.
    log: Log,
    /// Whether the life that began it is over.
    abandoned: bool,
    won: bool,
    committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// Yet to forget. It will go back to this disk, which is empty or an earlier one.
    Whole {
        backup: Disk,
    },
    Polling {
        raise: Option<Rank>,
    },
    Back {
        floor: Rank,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    voters: Vec<Voter>,
    campaigns: [Campaign; 2],
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Campaign(usize),
    Vote {
        candidate: usize,
        voter: usize,
    },
    Win(usize),
    Append {
        leader: usize,
        voter: usize,
    },
    Commit(usize),
    BackUp,
    Forget,
    Report(usize),
    Judge,
    /// The reports of a set of voters and their judgement, with nothing in between.
    Poll(u8),
}

/// The rule, or the rule with one part left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    None,
    NoRaise,
    NoFloor,
    AskOnce,
}

struct Raft {
    voters: usize,
    forgetful: usize,
    rule: Rule,
    /// Whether disks are also rolled back, and polls are interleaved with all else.
    thorough: bool,
}

impl World {
    fn rank(&self, candidate: usize) -> Rank {
        (self.campaigns[candidate].term, candidate as u8)
    }

    fn last(&self, log: Log) -> Rank {
        (0..2).filter(|&entry| log[entry]).map(|entry| self.rank(entry)).max().unwrap_or_default()
    }

    fn quorum(&self, says: impl Fn(&Voter) -> bool) -> bool {
        self.voters.iter().filter(|voter| says(voter)).count() > self.voters.len() / 2
    }

    fn is_running(&self, candidate: usize) -> bool {
        let Campaign { term, abandoned, .. } = self.campaigns[candidate];
        term > 0 && !abandoned && self.voters[candidate].disk.ballot == self.rank(candidate)
    }
}

impl Raft {
    /// The worst log that a voter may vote for, or `None` while it may do nothing at all.
    fn floor(&self, world: &World, voter: usize) -> Option<Rank> {
        let own = world.last(world.voters[voter].disk.log);
        match world.stage {
            Stage::Polling { .. } if voter == self.forgetful => None,
            Stage::Back { floor } if voter == self.forgetful => Some(floor.max(own)),
            _ => Some(own),
        }
    }

    fn verdict(&self, world: &World) -> Verdict {
        let ballot =
            |(term, node): Rank| Ballot { term: term.into(), node_id: NodeId(node.into()) };
        let report = |disk: Disk| Report {
            ballot: Some(ballot(disk.ballot)),
            last: Some(LogId::new(ballot(world.last(disk.log)), 0)),
            voters: vec![(0..self.voters as u32).map(NodeId).collect()],
        };
        let answers = (0..).zip(&world.voters);
        let reports = answers.filter_map(|(id, voter)| Some((NodeId(id), report(voter.reported?))));
        judge(NodeId(self.forgetful as u32), &reports.collect())
    }

    fn raft_step(&self, world: &mut World, step: Step) -> Option<()> {
        let only_if = |holds: bool| holds.then_some(());
        match step {
            Step::Campaign(candidate) => {
                let Disk { ballot: (term, _), log } = world.voters[candidate].disk;
                only_if(world.campaigns[candidate].term == 0)?;
                only_if(self.floor(world, candidate)? == world.last(log))?;
                world.campaigns[candidate] =
                    Campaign { term: term + 1, log, ..Campaign::default() };
                world.voters[candidate].disk.ballot = world.rank(candidate);
                world.voters[candidate].told[candidate] = 2;
            }
            Step::Vote { candidate, voter } => {
                let (rank, campaign) = (world.rank(candidate), world.campaigns[candidate]);
                only_if(campaign.term > 0 && rank >= world.voters[voter].disk.ballot)?;
                only_if(world.last(campaign.log) >= self.floor(world, voter)?)?;
                let again = self.rule == Rule::AskOnce || world.quorum(|v| v.told[candidate] >= 1);
                let Voter { disk, told, .. } = &mut world.voters[voter];
                disk.ballot = rank;
                told[candidate] = told[candidate].max(if again { 2 } else { 1 });
            }
            Step::Win(candidate) => {
                only_if(world.is_running(candidate) && world.quorum(|v| v.told[candidate] >= 2))?;
                world.campaigns[candidate].won = true;
                world.voters[candidate].disk.log[candidate] = true;
                // Votes have had their effect, and forgetting them keeps the search small.
                world
                    .voters
                    .iter_mut()
                    .for_each(|v| v.told[candidate] *= u8::from(v.told[candidate] == 3));
                world.voters[candidate].told[candidate] = 3;
            }
            Step::Append { leader, voter } => {
                let (ballot, Campaign { won, mut log, .. }) =
                    (world.rank(leader), world.campaigns[leader]);
                only_if(won && ballot >= world.voters[voter].disk.ballot)?;
                self.floor(world, voter)?;
                log[leader] = true;
                world.voters[voter].disk = Disk { ballot, log };
                world.voters[voter].told[leader] = 3;
            }
            Step::Commit(leader) => {
                only_if(world.is_running(leader) && world.quorum(|v| v.told[leader] == 3))?;
                world.campaigns[leader].committed = true;
            }
            _ => return self.return_step(world, step),
        }
        Some(())
    }

    fn return_step(&self, world: &mut World, step: Step) -> Option<()> {
        let me = self.forgetful;
        match (step, world.stage) {
            (Step::BackUp, Stage::Whole { .. }) => {
                world.stage = Stage::Whole { backup: world.voters[me].disk };
            }
            (Step::Forget, Stage::Whole { backup }) => {
                world.voters[me].disk = backup;
                if let Some(campaign) = world.campaigns.get_mut(me) {
                    campaign.abandoned = true;
                }
                world.stage = match self.rule {
                    Rule::None => Stage::Back { floor: Rank::default() },
                    _ => Stage::Polling { raise: None },
                };
            }
            (Step::Report(voter), Stage::Polling { raise }) => {
                let Voter { disk, reported: reported @ None, .. } = &mut world.voters[voter] else {
                    return None;
                };
                disk.ballot = disk.ballot.max(raise.filter(|_| voter != me).unwrap_or_default());
                *reported = Some(*disk);
            }
            (Step::Poll(heard), _) => {
                for voter in (0..self.voters).filter(|voter| heard >> voter & 1 == 1) {
                    self.return_step(world, Step::Report(voter))?;
                }
                return self.return_step(world, Step::Judge);
            }
            (Step::Judge, Stage::Polling { raise }) => {
                world.voters[me].reported?;
                let rank = |ballot: Ballot| (ballot.term as u8, ballot.node_id.0 as u8);
                let reports = || world.voters.iter().filter_map(|voter| voter.reported);
                let (ballot, floor) = match self.verdict(world) {
                    Verdict::Return { ballot, floor } => (rank(ballot), rank(floor?.leader_id)),
                    Verdict::Raise(_) if self.rule == Rule::NoRaise => (
                        reports().map(|disk| disk.ballot).max()?,
                        reports().map(|disk| world.last(disk.log)).max()?,
                    ),
                    // One raise is enough to show what a raise does, and bounds the terms.
                    Verdict::Raise(ballot) if raise.is_none() => {
                        world.stage = Stage::Polling { raise: Some(rank(ballot)) };
                        world.voters.iter_mut().for_each(|voter| voter.reported = None);
                        return Some(());
                    }
                    _ => return None,
                };
                let floor = if self.rule == Rule::NoFloor { Rank::default() } else { floor };
                world.stage = Stage::Back { floor };
                world.voters[me].disk.ballot = world.voters[me].disk.ballot.max(ballot);
                world.voters.iter_mut().for_each(|voter| voter.reported = None);
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Raft {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (voters, stage) =
            (vec![Voter::default(); self.voters], Stage::Whole { backup: Disk::default() });
        vec![World { voters, campaigns: Default::default(), stage }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (one, campaign) in world.campaigns.iter().enumerate() {
            let others = (0..self.voters).filter(|&voter| voter != one);
            if campaign.won {
                steps.extend(others.map(|voter| Step::Append { leader: one, voter }));
                steps.push(Step::Commit(one));
            } else if campaign.term > 0 {
                steps.extend(others.map(|voter| Step::Vote { candidate: one, voter }));
                steps.push(Step::Win(one));
            } else {
                steps.push(Step::Campaign(one));
            }
        }
        match world.stage {
            Stage::Whole { .. } if !self.thorough => steps.push(Step::Forget),
            Stage::Polling { .. } if !self.thorough => {
                let quorums = (0..1_u8 << self.voters)
                    .filter(|heard| heard.count_ones() as usize > self.voters / 2);
                steps.extend(
                    quorums.filter(|heard| heard >> self.forgetful & 1 == 1).map(Step::Poll),
                );
            }
            Stage::Whole { .. } => steps.extend([Step::BackUp, Step::Forget]),
            Stage::Polling { .. } => {
                steps.extend((0..self.voters).map(Step::Report).chain([Step::Judge]))
            }
            Stage::Back { .. } => {}
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.raft_step(&mut next, step)?;
        // Voters that neither campaign nor forget are interchangeable.
        next.voters[(self.forgetful + 1).max(2)..].sort_unstable();
        Some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keeps_commits = |_: &Self, world: &World| {
            [(0, 1), (1, 0)].into_iter().all(|(earlier, later)| {
                let (entry, leader) = (world.campaigns[earlier], world.campaigns[later]);
                let follows =
                    entry.committed && leader.won && world.rank(earlier) < world.rank(later);
                !follows || leader.log[earlier]
            })
        };
        let carries_on = |_: &Self, world: &World| {
            let caught_up = matches!(world.stage, Stage::Back { floor } if floor.0 > 0);
            caught_up && world.campaigns.iter().all(|campaign| campaign.committed)
        };
        vec![
            Property::always("keeps commits", keeps_commits),
            Property::sometimes("carries on", carries_on),
        ]
    }
}

/// The steps by which a committed entry is lost, if there are any.
fn loss(voters: usize, forgetful: usize, rule: Rule) -> Option<Vec<Step>> {
    let finish = stateright::HasDiscoveries::AnyFailures;
    let thorough = voters == 3 || std::env::var_os("LEDGER_THOROUGH").is_some();
    let model = Raft { voters, forgetful, rule, thorough };
    let checker = model.checker().finish_when(finish).threads(4).spawn_bfs().join();
    let loss = checker.discovery("keeps commits").map(|path| path.into_actions());
    println!("{voters} voters, {rule:?}: {} states, {loss:?}", checker.unique_state_count());
    assert!(loss.is_some() || checker.discovery("carries on").is_some());
    loss
}

#[test]
fn no_commit_is_lost_whichever_of_three_voters_forgets() {
    assert_eq!([0, 1, 2].map(|forgetful| loss(3, forgetful, Rule::Whole)), [None, None, None]);
}

#[test]
fn no_commit_is_lost_when_only_some_of_the_voters_are_heard() {
    assert_eq!([4, 5, 6].map(|voters| loss(voters, 2, Rule::Whole)), [None, None, None]);
}

#[test]
fn a_commit_is_lost_without_the_rule_or_any_part_of_it() {
    for (voters, rule) in
        [(3, Rule::None), (3, Rule::NoFloor), (5, Rule::NoRaise), (5, Rule::AskOnce)]
    {
        assert!(loss(voters, 2, rule).is_some(), "{rule:?}");
    }
}

#[test]
fn those_heard_meet_every_quorum_and_a_site_of_six_may_be_down() {
    for count in 1..=7 {
        let voters: BTreeSet<_> = (0..count).map(NodeId).collect();
        let ballot = Ballot { term: 1, node_id: NodeId(0) };
        let report = Report { ballot: Some(ballot), last: None, voters: vec![voters] };
        let with_me = || (0..1_u32 << count).filter(|set| set & 1 == 1);
        for heard in with_me() {
            let ids = (0..count).filter(|id| heard >> id & 1 == 1);
            let verdict = judge(NodeId(0), &ids.map(|id| (NodeId(id), report.clone())).collect());
            let mut quorums = with_me().filter(|set| set.count_ones() > count / 2);
            let meets_all = quorums.all(|quorum| quorum & heard != 1 || count == 1);
            assert_eq!(verdict != Verdict::Wait, meets_all, "{count} voters, heard {heard:b}");
            assert!(count != 6 || meets_all == (heard.count_ones() >= 4));
        }
    }
}
