//! A model of Raft with a voter that forgets, searched exhaustively by stateright. It calls the real
//! [`judge`].
//!
//! Voters 0 and 1 each campaign once, in any order and at any time, and a leader writes an entry.
//! If the voters are to change, a leader that has committed all it wrote takes the next step: to the
//! joint membership, and from there to the new one. Either may begin that, and either finish it.
//!
//! The claim is Raft's own: a leader holds every entry committed under a lower ballot, and so does
//! whoever could win a further election.
//!
//! A request may be delivered at any time after it was sent, or never, which covers voters that are
//! down, lag or are cut off. A reply is counted whenever its receiver pleases, also after its sender
//! has lost its disk: those are the messages of a last incarnation still in flight.

use stateright::{Model, Property};

use super::*;

/// A ballot's term and node. The term is 0 until a voter has seen one.
type Rank = (u8, u8);
/// The last entry that a log holds of each candidate.
type Log = [Option<Phase>; 2];
/// Where a log ends. A better log's end is greater.
type End = (Rank, Phase);

/// Which voters count, by an entry. A leader writes at most one entry in each phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    #[default]
    Old,
    Joint,
    New,
}

const PHASES: [Phase; 3] = [Phase::Old, Phase::Joint, Phase::New];

/// Whether a replica votes before the change, and after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum VoterRole {
    #[default]
    Stays,
    Leaves,
    Joins,
}

impl Phase {
    /// For each set of voters that counts, the vote that is not in it.
    fn outsiders(self) -> &'static [VoterRole] {
        match self {
            Self::Old => &[VoterRole::Joins],
            Self::Joint => &[VoterRole::Joins, VoterRole::Leaves],
            Self::New => &[VoterRole::Leaves],
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    ballot: Rank,
    log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    role: VoterRole,
    disk: Disk,
    /// How often it has granted each candidate its vote, in any incarnation.
    votes: [u8; 2],
    /// What it has acknowledged, in any incarnation.
    acknowledged: Log,
    /// Its answer to the poll that is under way.
    reported: Option<Disk>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Campaign {
    /// 0 until it begins.
    term: u8,
    /// The candidate's log when it began.
    log: Log,
    /// Whether the incarnation that began it is over.
    abandoned: bool,
    /// The last entry that it wrote: none until it has won.
    wrote: Option<Phase>,
    committed: Option<Phase>,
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
        target: End,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    voters: Vec<Voter>,
    campaigns: [Campaign; 2],
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign(usize),
    Vote {
        candidate: usize,
        voter: usize,
    },
    Win(usize),
    Append {
        leader: usize,
        voter: usize,
        through: Phase,
    },
    Commit(usize),
    Change(usize),
    BackUp,
    Forget,
    Report(usize),
    Judge,
    /// The reports of a set of voters and their judgement, with nothing in between.
    Poll(u8),
}

/// The rule, or the rule with one part left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Whole,
    None,
    NoRaise,
    NoTarget,
    AskOnce,
    NoJoint,
    /// An operator has the voter trust its disk, which has in fact lost nothing.
    TrustsSoundDisk,
    /// The same, whatever that disk has lost.
    TrustsAnyDisk,
}

pub struct Raft {
    pub roles: Vec<VoterRole>,
    pub forgetful: usize,
    pub rule: Rule,
    /// Whether a disk may go back to any earlier state, or is only ever wiped.
    pub rolls_back: bool,
    /// Whether a poll is interleaved with all else, or is one step.
    pub interleaves: bool,
}

impl World {
    fn rank(&self, candidate: usize) -> Rank {
        (self.campaigns[candidate].term, candidate as u8)
    }

    fn last(&self, log: Log) -> End {
        (0..2).filter_map(|by| Some((self.rank(by), log[by]?))).max().unwrap_or_default()
    }

    fn quorum(&self, phase: Phase, says: impl Fn(usize, &Voter) -> bool) -> bool {
        phase.outsiders().iter().all(|&outsider| {
            let voters = || self.voters.iter().enumerate().filter(|(_, it)| it.role != outsider);
            voters().filter(|&(id, voter)| says(id, voter)).count() > voters().count() / 2
        })
    }

    /// Whether enough have voted so often for a candidate, by the voters of its own log.
    fn is_backed(&self, candidate: usize, times: u8) -> bool {
        let (_, phase) = self.last(self.campaigns[candidate].log);
        self.quorum(phase, |_, voter| voter.votes[candidate] >= times)
    }

    fn write(&mut self, leader: usize, phase: Phase) {
        self.campaigns[leader].wrote = Some(phase);
        self.voters[leader].disk.log[leader] = Some(phase);
        self.voters[leader].acknowledged[leader] = Some(phase);
    }

    fn is_running(&self, candidate: usize) -> bool {
        let Campaign { term, abandoned, .. } = self.campaigns[candidate];
        term > 0 && !abandoned && self.voters[candidate].disk.ballot == self.rank(candidate)
    }
}

impl Raft {
    /// The phase in which a leader has nothing more to write.
    fn goal(&self) -> Phase {
        if self.roles.iter().all(|&role| role == VoterRole::Stays) {
            Phase::Old
        } else {
            Phase::New
        }
    }

    /// The worst log that a voter may vote for, or `None` while it may do nothing at all.
    fn target(&self, world: &World, voter: usize) -> Option<End> {
        let own = world.last(world.voters[voter].disk.log);
        match world.stage {
            Stage::Polling { .. } if voter == self.forgetful => None,
            Stage::Back { target } if voter == self.forgetful => Some(target.max(own)),
            _ => Some(own),
        }
    }

    fn verdict(&self, world: &World) -> Verdict {
        let ballot =
            |(term, node): Rank| Ballot { term: term.into(), node_id: NodeId(node.into()) };
        let all_but = |outsider| {
            (0..)
                .zip(&self.roles)
                .filter(|(_, role)| *role != outsider)
                .map(|it| NodeId(it.0))
                .collect()
        };
        let report = |(id, voter): (usize, &Voter)| {
            let disk = voter.reported?;
            let (rank, phase) = world.last(disk.log);
            // Unless it is rolled back, it loses even the entry that founded the cluster.
            let has_log = id != self.forgetful || self.rolls_back;
            let report = Report {
                ballot: Some(ballot(disk.ballot)),
                last: has_log.then(|| LogId::new(ballot(rank), phase as u64)),
                voters: phase.outsiders().iter().filter(|_| has_log).map(all_but).collect(),
                remembers: id != self.forgetful,
                is_copy: false,
            };
            Some((NodeId(id as u32), report))
        };
        let reports = world.voters.iter().enumerate().filter_map(report);
        let own_disk = match self.rule {
            Rule::TrustsSoundDisk | Rule::TrustsAnyDisk => OwnDisk::Trusted,
            _ => OwnDisk::Suspect,
        };
        judge(NodeId(self.forgetful as u32), &reports.collect(), own_disk)
    }

    /// One that is leaving may, since it cannot always tell that the change is committed.
    fn may_campaign(&self, world: &World, replica: usize) -> bool {
        let Voter { role, disk, .. } = world.voters[replica];
        let last = world.last(disk.log);
        self.target(world, replica) == Some(last)
            && (role, last.1) != (VoterRole::Joins, Phase::Old)
    }

    /// Whether a replica would win, if it campaigned now under a ballot above all others.
    fn could_win(&self, world: &World, replica: usize) -> bool {
        let last = world.last(world.voters[replica].disk.log);
        let grants = |voter| self.target(world, voter).is_some_and(|target| target <= last);
        self.may_campaign(world, replica) && world.quorum(last.1, |voter, _| grants(voter))
    }

    fn raft_step(&self, world: &mut World, step: Step) -> Option<()> {
        let only_if = |holds: bool| holds.then_some(());
        match step {
            Step::Campaign(candidate) => {
                let Disk { ballot: (term, _), log } = world.voters[candidate].disk;
                only_if(world.campaigns[candidate].term == 0)?;
                only_if(self.may_campaign(world, candidate))?;
                world.campaigns[candidate] =
                    Campaign { term: term + 1, log, ..Campaign::default() };
                world.voters[candidate].disk.ballot = world.rank(candidate);
                world.voters[candidate].votes[candidate] = 2;
            }
            Step::Vote { candidate, voter } => {
                let (rank, campaign) = (world.rank(candidate), world.campaigns[candidate]);
                only_if(campaign.term > 0 && rank >= world.voters[voter].disk.ballot)?;
                only_if(world.last(campaign.log) >= self.target(world, voter)?)?;
                let again = self.rule == Rule::AskOnce || world.is_backed(candidate, 1);
                let Voter { disk, votes, .. } = &mut world.voters[voter];
                disk.ballot = rank;
                votes[candidate] = votes[candidate].max(if again { 2 } else { 1 });
            }
            Step::Win(candidate) => {
                only_if(world.is_running(candidate) && world.is_backed(candidate, 2))?;
                world.write(candidate, world.last(world.campaigns[candidate].log).1);
                // Votes have had their effect, and forgetting them keeps the search small.
                world.voters.iter_mut().for_each(|voter| voter.votes[candidate] = 0);
            }
            Step::Append { leader, voter, through } => {
                let (ballot, mut log) = (world.rank(leader), world.campaigns[leader].log);
                only_if(ballot >= world.voters[voter].disk.ballot)?;
                self.target(world, voter)?;
                let Voter { disk, acknowledged, .. } = &mut world.voters[voter];
                log[leader] = disk.log[leader].max(Some(through));
                *disk = Disk { ballot, log };
                acknowledged[leader] = acknowledged[leader].max(Some(through));
            }
            Step::Commit(leader) => {
                let wrote = world.campaigns[leader].wrote;
                only_if(world.is_running(leader))?;
                only_if(world.quorum(wrote?, |_, voter| voter.acknowledged[leader] == wrote))?;
                world.campaigns[leader].committed = wrote;
            }
            Step::Change(leader) => {
                let Campaign { wrote, committed, .. } = world.campaigns[leader];
                only_if(world.is_running(leader) && committed == wrote && wrote? < self.goal())?;
                let is_begun = wrote? == Phase::Joint || self.rule == Rule::NoJoint;
                world.write(leader, if is_begun { Phase::New } else { Phase::Joint });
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
                if self.rule != Rule::TrustsSoundDisk {
                    world.voters[me].disk = backup;
                }
                if let Some(campaign) = world.campaigns.get_mut(me) {
                    campaign.abandoned = true;
                }
                world.stage = match self.rule {
                    Rule::None => Stage::Back { target: End::default() },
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
                for voter in (0..self.roles.len()).filter(|voter| heard >> voter & 1 == 1) {
                    self.return_step(world, Step::Report(voter))?;
                }
                return self.return_step(world, Step::Judge);
            }
            (Step::Judge, Stage::Polling { raise }) => {
                world.voters[me].reported?;
                let rank = |ballot: Ballot| (ballot.term as u8, ballot.node_id.0 as u8);
                let reports = || world.voters.iter().filter_map(|voter| voter.reported);
                let end = |id: LogId| (rank(id.leader_id), PHASES[id.index as usize]);
                let (ballot, target) = match self.verdict(world) {
                    Verdict::Return { ballot, target } => (rank(ballot), end(target?)),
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
                let target = if self.rule == Rule::NoTarget { End::default() } else { target };
                world.stage = Stage::Back { target };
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
        let voters = self.roles.iter().map(|&role| Voter { role, ..Voter::default() }).collect();
        let stage = Stage::Whole { backup: Disk::default() };
        vec![World { voters, campaigns: Default::default(), stage }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let replicas = self.roles.len();
        for (one, campaign) in world.campaigns.iter().enumerate() {
            let others = (0..replicas).filter(|&voter| voter != one);
            if let Some(last) = campaign.wrote {
                let skipped = |&phase: &Phase| phase == Phase::Joint && self.rule == Rule::NoJoint;
                let written = world.last(campaign.log).1..=last;
                for through in PHASES.into_iter().filter(|it| written.contains(it) && !skipped(it))
                {
                    steps.extend(others.clone().map(|voter| Step::Append {
                        leader: one,
                        voter,
                        through,
                    }));
                }
                steps.extend([Step::Commit(one), Step::Change(one)]);
            } else if campaign.term > 0 {
                steps.extend(others.map(|voter| Step::Vote { candidate: one, voter }));
                steps.push(Step::Win(one));
            } else {
                steps.push(Step::Campaign(one));
            }
        }
        match world.stage {
            Stage::Whole { .. } if self.rolls_back && self.rule != Rule::TrustsSoundDisk => {
                steps.extend([Step::BackUp, Step::Forget])
            }
            Stage::Whole { .. } => steps.push(Step::Forget),
            Stage::Polling { .. } if self.interleaves => {
                steps.extend((0..replicas).map(Step::Report).chain([Step::Judge]))
            }
            Stage::Polling { .. } => {
                let sets = (0..1 << replicas).filter(|heard| heard >> self.forgetful & 1 == 1);
                steps.extend(sets.map(Step::Poll));
            }
            Stage::Back { .. } => {}
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.raft_step(&mut next, step)?;
        // Like voters that neither campaign nor forget are interchangeable.
        let rest = &mut next.voters[(self.forgetful + 1).max(2)..];
        rest.chunk_by_mut(|one, other| one.role == other.role).for_each(<[_]>::sort_unstable);
        Some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keeps_commits = |raft: &Self, world: &World| {
            [(0, 1), (1, 0)].into_iter().all(|(one, other)| {
                let lacks = |log: Log| log[one] < world.campaigns[one].committed;
                let Campaign { wrote, log, .. } = world.campaigns[other];
                let follows = wrote.is_some() && world.rank(one) < world.rank(other);
                let mut behind = (0..).zip(&world.voters).filter(|(_, it)| lacks(it.disk.log));
                !(follows && lacks(log) || behind.any(|(id, _)| raft.could_win(world, id)))
            })
        };
        let carries_on = |raft: &Self, world: &World| {
            let caught_up =
                matches!(world.stage, Stage::Back { target } if target > End::default());
            caught_up && world.campaigns.iter().all(|it| it.committed == Some(raft.goal()))
        };
        vec![
            Property::always("keeps commits", keeps_commits),
            Property::sometimes("carries on", carries_on),
        ]
    }
}
