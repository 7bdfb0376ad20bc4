use tallyfold_model::{Member, Roles};

use super::{Standing::*, *};

/// A layout and its facts, to which plans are applied as the ledger would apply them.
struct World {
    layout: Layout,
    facts: Facts,
    sites: u32,
}

impl World {
    /// Node `i` stands in site `i mod sites`.
    fn settled(nodes: u32, sites: u32) -> Self {
        let mut world = Self { layout: Layout::default(), facts: Facts::default(), sites };
        (0..nodes).for_each(|node| world.join(node));
        world.settle();
        world
    }

    fn join(&mut self, node: u32) {
        let (id, site) = (NodeId(node), format!("s{}", node % self.sites));
        let roles = Roles { worker: true, ..Roles::default() };
        let member = Member { id, site, peer: String::new(), roles, retiring: false };
        self.layout.members.insert(id, member);
        self.set(&[node], Steady);
    }

    fn set(&mut self, nodes: &[u32], standing: Standing) {
        self.facts.standings.extend(nodes.iter().map(|&node| (NodeId(node), standing)));
    }

    fn retire(&mut self, node: u32) {
        self.layout.members.get_mut(&NodeId(node)).unwrap().retiring = true;
    }

    /// Makes the planned changes. No copying is done, so the partitions changed are not whole.
    fn step(&mut self) -> usize {
        let changes = plan(&self.layout, &self.facts);
        let partitions = &mut self.layout.partitions;
        for change in changes.iter().cloned() {
            match change {
                Change::Add { partition, replicas } => {
                    let new = Partition { epoch: Snapshot(1), replicas, ..Partition::default() };
                    assert!(partitions.insert(partition, new).is_none());
                }
                Change::Replace { partition, from, to, .. } => {
                    self.facts.whole.remove(&partition);
                    let Partition { replicas, leaving, .. } =
                        partitions.get_mut(&partition).unwrap();
                    assert!(!replicas.contains(&to));
                    replicas.retain(|&node| Some(node) != from);
                    replicas.push(to);
                    leaving.retain(|&node| node != to);
                    leaving.extend(from);
                }
                Change::Release { partition, node, .. } => {
                    partitions.get_mut(&partition).unwrap().leaving.retain(|&it| it != node);
                }
                Change::SetSpace { partition, space, .. } => {
                    partitions.get_mut(&partition).unwrap().space = space
                }
                Change::Remove(node) => drop(self.layout.members.remove(&node)),
            }
        }
        changes.len()
    }

    /// Plans and copies until there is nothing left to do, and says how many changes that took.
    fn settle(&mut self) -> usize {
        let mut changes = 0;
        while changes < 1000 {
            let is_up = |node| self.facts.standings[node] >= Up;
            let whole = self.layout.partitions.iter().filter(|it| it.1.replicas.iter().all(is_up));
            self.facts.whole = whole.map(|(&id, _)| id).collect();
            match self.step() {
                0 => return changes,
                more => changes += more,
            }
        }
        panic!("the plans never end");
    }

    fn loads(&self) -> Vec<usize> {
        let partitions = self.layout.partitions.values();
        let load = |id| partitions.clone().filter(|it| it.is_held_by(id)).count();
        self.layout.members.keys().map(|&id| load(id)).collect()
    }

    fn spans_three_sites(&self) -> bool {
        let sites = |it: &Partition| it.replicas.iter().map(|node| node.0 % self.sites).collect();
        self.layout.partitions.values().map(sites).all(|sites: BTreeSet<_>| sites.len() == 3)
    }
}

#[test]
fn a_dead_worker_is_replaced_in_its_site_and_gets_its_share_back() {
    let mut world = World::settled(6, 3);
    world.set(&[4], Down);
    assert_eq!(world.settle(), 0);

    world.set(&[4], Dead);
    assert_eq!((world.step(), world.step()), (1, 0));
    assert_eq!(world.loads(), [1, 2, 1, 1, 1, 1], "it is kept until its successor is whole");
    world.settle();
    assert_eq!(world.loads(), [1, 2, 1, 1, 0, 1]);

    world.set(&[4], Up);
    assert_eq!(world.settle(), 0);
    world.set(&[4], Steady);
    world.settle();
    assert_eq!(world.loads(), [1; 6]);
}

#[test]
fn a_dead_site_is_replaced_only_by_another_site() {
    let mut world = World::settled(9, 3);
    world.set(&[0, 3, 6], Dead);
    assert_eq!(world.settle(), 0);

    let mut world = World::settled(8, 4);
    world.set(&[0, 4], Dead);
    world.settle();
    assert_eq!(world.loads(), [0, 2, 2, 2, 0, 1, 1, 1]);
    assert!(world.spans_three_sites());
}

#[test]
fn a_partition_with_no_live_holder_is_waited_for() {
    let mut world = World::settled(9, 3);
    let replicas = &world.layout.partitions[&PartitionId(1)].replicas;
    world.set(&replicas.iter().map(|node| node.0).collect::<Vec<_>>(), Dead);
    assert_eq!(world.settle(), 0);
}

#[test]
fn a_cluster_grows_from_one_node_to_even_shares() {
    let mut world = World::settled(1, 3);
    for node in 1..12 {
        world.join(node);
        world.settle();
        assert!(!world.loads().contains(&0));
    }
    assert_eq!(world.loads(), [1; 12]);
    assert!(world.spans_three_sites());
}

#[test]
fn a_retiring_node_leaves_once_others_can_take_its_place() {
    let mut world = World::settled(3, 3);
    world.retire(2);
    assert_eq!(world.settle(), 0, "two copies are too few");

    world.join(3);
    world.settle();
    assert!(!world.layout.members.contains_key(&NodeId(2)));

    world.join(5);
    world.settle();
    assert!(world.spans_three_sites());
}

#[test]
fn a_gateway_is_the_last_choice_among_equals() {
    let mut world = World::settled(9, 3);
    world.layout.members.get_mut(&NodeId(1)).unwrap().roles.gateway = true;
    world.set(&[4], Dead);
    world.settle();
    assert_eq!([1, 4, 7].map(|node| world.loads()[node]), [1, 0, 2]);
}

#[test]
fn workers_that_are_added_in_six_sites_get_partitions() {
    let mut world = World::settled(12, 6);
    assert_eq!(world.loads(), [1; 12]);
    (12..24).for_each(|node| world.join(node));
    world.settle();
    assert_eq!(world.loads(), [1; 24]);
    assert!(world.spans_three_sites());
}

/// Even nodes stand in the three sites of one region, and odd nodes in those of another.
fn two_regions(nodes: impl Iterator<Item = u32>) -> World {
    let mut world = World::settled(0, 6);
    ["s1", "s3", "s5"].iter().for_each(|site| world.layout.regions.set(site, "r1"));
    nodes.for_each(|node| world.join(node));
    world.settle();
    world
}

#[test]
fn repair_and_growth_stay_within_a_region() {
    let mut world = two_regions(0..12);
    assert_eq!(world.loads(), [1; 12]);
    world.set(&[1, 7], Dead);
    assert_eq!(world.settle(), 0, "the other region's sites do not stand in");
    world.set(&[1, 7], LongDead);
    assert!(world.settle() > 0);
    world.set(&[1, 7], Steady);
    [12, 14, 16].into_iter().for_each(|node| world.join(node));
    world.settle();
    assert_eq!(world.loads(), [1; 15]);
    for Partition { replicas, .. } in world.layout.partitions.values() {
        assert!(replicas.iter().all(|node| node.0 % 2 == replicas[0].0 % 2), "{replicas:?}");
    }
}

#[test]
fn a_new_region_gets_partitions_once_it_has_three_sites() {
    let mut world = two_regions([0, 2, 4].into_iter());
    [1, 7, 3, 9].into_iter().for_each(|node| world.join(node));
    assert_eq!(world.settle(), 0);
    world.join(5);
    world.settle();
    assert_eq!(world.layout.partitions_in("r1").count(), 2);
    assert!(world.spans_three_sites());
}

#[test]
fn the_last_living_gateway_stays_until_another_is_up() {
    let mut world = World::settled(9, 3);
    for node in [0, 1] {
        world.layout.members.get_mut(&NodeId(node)).unwrap().roles.gateway = true;
    }
    world.retire(0);
    for (other, stays) in [(Dead, true), (Up, false)] {
        world.set(&[1], other);
        world.settle();
        assert_eq!(world.layout.members.contains_key(&NodeId(0)), stays);
    }
}
