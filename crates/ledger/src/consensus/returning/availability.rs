//! A model of who votes while nodes die and return in any order. It calls the real [`choose_voters`],
//! [`workers_to_promote`] and [`judge`].
//!
//! Each node is up, has been silent briefly, or has been dead for long. At any moment at which most voters
//! are up, their leader may take one step: promote workers, or change the voters. That a change loses no
//! entry is for the [other model](super::model) to show. This one asks what the voters can survive once the
//! leader has nothing left to do.

use stateright::{Checker, Model, Property};
use tallyfold_model::{Layout, Member, Roles};

use super::*;
use crate::rules::{Health, are_settled, choose_voters, workers_to_promote};

type Nodes = BTreeSet<NodeId>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    voters: Nodes,
    /// The nodes with the role `ledger`.
    replicas: Nodes,
    dead: Nodes,
    /// One node at a time may have been silent too briefly to count as dead.
    lagging: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    FallSilent(NodeId),
    Die,
    Return(NodeId),
    Lead,
}

/// The site of each node. The first three are the founding voters, and the others plain workers.
struct Sites(Vec<u32>);

impl Sites {
    fn nodes(&self, test: impl Fn(NodeId, u32) -> bool) -> Nodes {
        let nodes = (0..).map(NodeId).zip(&self.0);
        nodes.filter(|&(node, &site)| test(node, site)).map(|(node, _)| node).collect()
    }

    fn each_site(&self) -> impl Iterator<Item = Nodes> {
        BTreeSet::from_iter(&self.0).into_iter().map(|&one| self.nodes(|_, site| site == one))
    }

    fn up(&self, world: &World) -> Nodes {
        self.nodes(|node, _| !world.dead.contains(&node) && world.lagging != Some(node))
    }

    fn layout(&self, world: &World) -> Layout {
        let member = |(id, site)| {
            let roles =
                Roles { ledger: world.replicas.contains(&id), gateway: false, worker: true };
            (
                id,
                Member {
                    id,
                    site: format!("s{site}"),
                    peer: String::new(),
                    roles,
                    retiring: false,
                },
            )
        };
        Layout {
            members: (0..).map(NodeId).zip(&self.0).map(member).collect(),
            ..Layout::default()
        }
    }

    /// The leader's next step, if there is a leader and it has one.
    fn lead(&self, world: &World) -> Option<World> {
        let health = |node| match (world.dead.contains(&node), world.replicas.contains(&node)) {
            (true, _) => Health::Dead,
            (false, true) if world.lagging != Some(node) => Health::Current,
            (false, _) => Health::Lagging,
        };
        let layout = self.layout(world);
        let next = World {
            voters: choose_voters(&layout, &world.voters, &Default::default(), health),
            replicas: &world.replicas
                | &workers_to_promote(&layout, &world.voters, &Default::default(), health),
            ..world.clone()
        };
        Some(next).filter(|next| next != world && is_majority(world, &self.up(world)))
    }

    fn is_at_rest(&self, world: &World) -> bool {
        world.lagging.is_none() && is_majority(world, &self.up(world)) && self.lead(world).is_none()
    }
}

fn is_majority(world: &World, nodes: &Nodes) -> bool {
    2 * (&world.voters & nodes).len() > world.voters.len()
}

/// Whether a voter that restarts can return with the help of just these nodes.
fn can_return(world: &World, me: NodeId, up: &Nodes, own_disk: OwnDisk) -> bool {
    let (ballot, voters) = (Some(Ballot { term: 1, node_id: me }), vec![world.voters.clone()]);
    let report = Report { ballot, last: None, voters, remembers: true, is_copy: false };
    let reports = (&world.voters & up).into_iter().map(|node| (node, report.clone())).collect();
    judge(me, &reports, own_disk) != Verdict::Wait
}

fn can_each_restart(world: &World, up: &Nodes, own_disk: OwnDisk) -> bool {
    (&world.voters & up).into_iter().all(|voter| can_return(world, voter, up, own_disk))
}

impl Model for Sites {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let voters = self.nodes(|node, _| node.0 < 3);
        vec![World { replicas: voters.clone(), voters, dead: Nodes::new(), lagging: None }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.push(Step::Lead);
        steps.extend(world.dead.iter().copied().chain(world.lagging).map(Step::Return));
        match world.lagging {
            Some(_) => steps.push(Step::Die),
            None => steps.extend(self.up(world).into_iter().map(Step::FallSilent)),
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::FallSilent(node) => next.lagging = Some(node),
            Step::Die => next.dead.extend(next.lagging.take()),
            Step::Return(node) => {
                next.dead.remove(&node);
                next.lagging.take_if(|lagging| *lagging == node);
            }
            Step::Lead => return self.lead(world),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the leader comes to rest", |sites: &Self, world: &World| {
                std::iter::successors(sites.lead(world), |it| sites.lead(it)).nth(3).is_none()
            }),
            Property::always(
                "an operator can restart any majority",
                |sites: &Self, world: &World| {
                    let up = sites.up(world);
                    !is_majority(world, &up) || can_each_restart(world, &up, OwnDisk::Trusted)
                },
            ),
            Property::always("any voter can restart unaided", |sites: &Self, world: &World| {
                !sites.is_at_rest(world)
                    || can_each_restart(world, &sites.up(world), OwnDisk::Suspect)
            }),
            Property::always("of three that are up, any may go", |sites: &Self, world: &World| {
                let up = sites.up(world);
                let may_go = |&node| is_majority(world, &(&up - &[node].into()));
                !sites.is_at_rest(world) || up.len() < 3 || up.iter().all(may_go)
            }),
            Property::always(
                "of three sites that are up, any may go",
                |sites: &Self, world: &World| {
                    let up = sites.up(world);
                    let living =
                        Vec::from_iter(sites.each_site().filter(|it| !it.is_disjoint(&up)));
                    let may_go = |site| is_majority(world, &(&up - site));
                    !sites.is_at_rest(world) || living.len() < 3 || living.iter().all(may_go)
                },
            ),
            Property::always(
                "a site that returns stands in for another",
                |sites: &Self, world: &World| {
                    let has_two_in_three =
                        sites.each_site().filter(|site| site.len() >= 2).count() >= 3;
                    let all = sites.nodes(|_, _| true);
                    let stands_in = |dead: Nodes| {
                        let steps =
                            std::iter::successors(Some(World { dead, ..world.clone() }), |it| {
                                sites.lead(it)
                            });
                        let rest = steps.last().expect("there is a first world");
                        sites.each_site().all(|other| is_majority(&rest, &(&all - &other)))
                    };
                    !(has_two_in_three && world.dead.is_empty() && sites.is_at_rest(world))
                        || sites.each_site().all(stands_in)
                },
            ),
            Property::always("the status agrees with the leader", |sites: &Self, world: &World| {
                let up = sites.up(world);
                let is_settled =
                    are_settled(&sites.layout(world), &world.voters, &Default::default(), |it| {
                        up.contains(&it)
                    });
                let can_tell = world.lagging.is_none() && is_majority(world, &up) && up.len() >= 3;
                // A dead voter is a problem of its own, whatever the leader is about to do about it.
                let has_a_dead_voter = !world.voters.is_subset(&up);
                !can_tell || has_a_dead_voter || is_settled == sites.is_at_rest(world)
            }),
            Property::sometimes("only two are left to vote", |_, world: &World| {
                world.voters.len() == 2
            }),
        ]
    }
}

#[test]
fn whoever_dies_or_returns_the_voters_come_to_survive_one_more_fault() {
    let quick = ["012", "000", "0000", "0120", "0101", "01201", "00012", "01234", "012012"];
    let thorough = ["000000", "000111", "0120120", "0000112", "01230123"];
    for sites in quick.into_iter().chain(thorough.into_iter().filter(|_| tests::is_thorough())) {
        let model = Sites(sites.chars().filter_map(|site| site.to_digit(10)).collect());
        let checker = model.checker().threads(4).spawn_bfs().join();
        println!("sites {sites}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}
