//! What to change in the layout: a plain function of the layout and of who is alive.
//!
//! No change here can lose a batch. A replica that is replaced stays in its partition's `leaving`
//! list with all its data, whether it was dead or only seemed so, until every successor holds every
//! batch. A wrong guess about who is dead therefore costs some copying and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use tallyfold_model::{Layout, Member, NodeId, Partition, PartitionId, Snapshot, Space};

use super::space::{self, Usage};

/// Evening out is never urgent, so it waits while this many partitions are on the move.
const MOST_MOVING: usize = 8;
/// A move that nothing forces goes only to a worker with space for so many times the partition.
pub const SPACE_TO_GROW: u64 = 2;

/// How a node has fared lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Dead for so long that a third copy in another site is better than none.
    LongDead,
    /// Down for so long that it is not expected back.
    Dead,
    Down,
    /// Up, but not yet for long enough to be given work that others are doing well.
    Up,
    Steady,
}

/// What the placement controller knows beyond the layout.
#[derive(Default)]
pub struct Facts {
    /// A member that is not listed is down.
    pub standings: BTreeMap<NodeId, Standing>,
    /// The partitions that have lost their quorum, and for which batches wait.
    pub stranded: BTreeSet<PartitionId>,
    /// The partitions whose replicas have all just shown that they hold every batch.
    pub whole: BTreeSet<PartitionId>,
    /// The replicas that have just shown it.
    pub complete: BTreeSet<(PartitionId, NodeId)>,
    /// The workers that are down only in that their disks take no copies. They can still give some.
    pub failing: BTreeSet<NodeId>,
    /// Those of them that are merely full, and lack no batch.
    pub full: BTreeSet<NodeId>,
    /// The nodes whose votes the ledger may still need.
    pub voters: BTreeSet<NodeId>,
    /// Whether a loss of the ledger has been accepted, so that any worker may have quarantined
    /// rows.
    pub has_accepted_loss: bool,
    pub sizes_kib: BTreeMap<PartitionId, u64>,
    /// A worker that is not listed is taken to have space.
    pub space_kib: BTreeMap<NodeId, u64>,
    /// A partition that is not listed keeps its [`Space`].
    pub usages: BTreeMap<PartitionId, Usage>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    Add {
        partition: PartitionId,
        replicas: Vec<NodeId>,
    },
    /// Without `from`, the partition gains a replica.
    Replace {
        partition: PartitionId,
        epoch: Snapshot,
        from: Option<NodeId>,
        to: NodeId,
    },
    Release {
        partition: PartitionId,
        epoch: Snapshot,
        node: NodeId,
    },
    Remove(NodeId),
    SetSpace {
        partition: PartitionId,
        space: Space,
        seen: Snapshot,
    },
}

impl Change {
    fn partition(&self) -> Option<PartitionId> {
        match *self {
            Self::Add { partition, .. }
            | Self::Replace { partition, .. }
            | Self::Release { partition, .. }
            | Self::SetSpace { partition, .. } => Some(partition),
            Self::Remove(_) => None,
        }
    }
}

/// The next steps, at most one for each partition.
pub fn plan(layout: &Layout, facts: &Facts) -> Vec<Change> {
    let mut planner = Planner::new(layout, facts);
    let partitions = || layout.partitions.iter().map(|(&id, partition)| (id, partition));
    let mut changes: Vec<_> = partitions().filter_map(|(id, it)| planner.mend(id, it)).collect();
    changes.extend(planner.new_partitions());

    if changes.is_empty() {
        let moving = partitions().filter(|(_, it)| !it.leaving.is_empty()).count();
        let at_rest = partitions().filter(|(id, _)| facts.whole.contains(id));
        let moves = at_rest.filter_map(|(id, it)| planner.even_out(id, it));
        changes.extend(moves.take(MOST_MOVING.saturating_sub(moving)));
    }

    let moving = BTreeSet::from_iter(changes.iter().filter_map(Change::partition));
    let spaces =
        space::changes(layout, &facts.usages).into_iter().filter(|(id, _)| !moving.contains(id));
    let seen = layout.version;
    changes.extend(spaces.map(|(partition, space)| Change::SetSpace { partition, space, seen }));

    let holders: BTreeSet<_> = partitions().flat_map(|(_, it)| it.holders()).collect();
    let may_take_back =
        facts.has_accepted_loss && partitions().any(|(id, _)| !facts.whole.contains(&id));
    let is_up = |id| facts.standings.get(id) >= Some(&Standing::Up) || facts.failing.contains(id);
    let keeps_a_gateway =
        layout.members.iter().any(|(id, it)| it.roles.gateway && !it.retiring && is_up(id));
    let is_needed = |Member { id, roles, .. }: &Member| {
        holders.contains(id)
            || facts.voters.contains(id)
            || roles.worker && may_take_back
            || roles.gateway && !keeps_a_gateway
    };
    let done = layout.members.values().filter(|it| it.retiring && !is_needed(it));
    changes.extend(done.map(|member| Change::Remove(member.id)));
    changes
}

/// Whether enough of a partition's replicas have disks that are not known to refuse copies.
pub fn is_writable(partition: &Partition, failing: &BTreeSet<NodeId>) -> bool {
    let sound = partition.replicas.iter().filter(|node| !failing.contains(node));
    sound.count() >= partition.write_quorum()
}

struct Planner<'a> {
    layout: &'a Layout,
    facts: &'a Facts,
    /// How many partitions each node is a replica of, counting the changes planned so far.
    loads: BTreeMap<NodeId, usize>,
    /// How much space each has, likewise.
    space_kib: BTreeMap<NodeId, u64>,
    /// By site, the workers that can take a partition now, the least loaded first. Among equals,
    /// those that keep the ledger come last, since every request passes through them.
    takers: BTreeMap<&'a str, Takers>,
}

type Takers = BTreeSet<(usize, bool, NodeId)>;

/// A worker that could join some replicas. Less is better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Taker {
    /// How many of those replicas stand in its site.
    neighbours: usize,
    load: usize,
    node: NodeId,
}

impl<'a> Planner<'a> {
    fn new(layout: &'a Layout, facts: &'a Facts) -> Self {
        let mut planner = Self {
            layout,
            facts,
            loads: BTreeMap::new(),
            space_kib: facts.space_kib.clone(),
            takers: BTreeMap::new(),
        };
        for member in layout.members.values() {
            if member.roles.worker
                && !member.retiring
                && planner.standing(member.id) >= Standing::Up
            {
                let taker = (0, member.roles.keeps_ledger(), member.id);
                planner.takers.entry(&member.site).or_default().insert(taker);
            }
        }
        let replicas = layout.partitions.values().flat_map(|partition| &partition.replicas);
        replicas.for_each(|&node| planner.change_load(node, 1));
        planner
    }

    /// Replaces a dead or retiring replica, adds a missing one, or lets a former one go.
    fn mend(&mut self, id: PartitionId, partition: &Partition) -> Option<Change> {
        let Partition { epoch, replicas, leaving, .. } = partition;
        // With nobody to copy from, new replicas could only make the partition look healthy.
        let can_give =
            |node| self.standing(node) >= Standing::Up || self.facts.failing.contains(&node);
        if !partition.holders().any(can_give) {
            return None;
        }
        let is_filling = !leaving.is_empty() && !self.facts.whole.contains(&id);
        // A former replica has most of the partition already.
        let fits = |node| leaving.contains(&node) || self.has_capacity(node, self.size_kib(id));
        let has_other_workers = || {
            let takers = self.takers_in(self.layout.region_of(partition));
            takers.map(|(_, site)| site.len()).sum::<usize>() >= Partition::REPLICAS
        };
        let replacement = replicas.iter().find_map(|&from| {
            let is_retiring = self.layout.members.get(&from).is_none_or(|it| it.retiring);
            let is_missed = self.facts.stranded.contains(&id) && !can_give(from);
            if !is_retiring && !is_missed && self.standing(from) > Standing::Dead {
                return None;
            }
            // Those that can answer for the partition go one at a time.
            if is_filling && self.facts.complete.contains(&(id, from)) {
                return None;
            }
            // Workers that can take new rows must not be filled with the old ones.
            let is_unforced =
                !is_retiring && self.facts.full.contains(&from) && has_other_workers();
            let has_space_to_grow =
                |node| self.has_capacity(node, SPACE_TO_GROW * self.size_kib(id));
            let fits = |node| if is_unforced { has_space_to_grow(node) } else { fits(node) };
            let (to, neighbours_now) = self.best_instead_of(from, partition, fits)?;
            // A site that is down comes back. Two replicas in one site would then be a weakness.
            let is_for_good = is_retiring || self.standing(from) == Standing::LongDead;
            (is_for_good || to.neighbours <= neighbours_now).then_some((Some(from), to.node))
        });
        let addition = || {
            let to = self
                .best_taker(self.layout.region_of(partition), replicas, None, fits)
                .filter(|_| replicas.len() < Partition::REPLICAS)?;
            Some((None, to.node))
        };
        if let Some((from, to)) = replacement.or_else(addition) {
            return Some(self.replace(id, partition, from, to));
        }
        let node = *leaving.first().filter(|_| self.facts.whole.contains(&id))?;
        Some(Change::Release { partition: id, epoch: *epoch, node })
    }

    fn new_partitions(&mut self) -> Vec<Change> {
        let layout = self.layout;
        let mut unused = layout.partitions.keys().last().map_or(0, |last| last.0 + 1)..;
        let mut changes = Vec::new();
        for region in layout.regions_with_workers() {
            for id in unused.by_ref().take(self.missing_partitions(region)) {
                let mut replicas = Vec::new();
                while let Some(to) = self
                    .best_taker(region, &replicas, None, |_| true)
                    .filter(|_| replicas.len() < Partition::REPLICAS)
                {
                    replicas.push(to.node);
                    self.change_load(to.node, 1);
                }
                changes.push(Change::Add { partition: PartitionId(id), replicas });
            }
        }
        changes
    }

    /// A region needs enough partitions for each worker to have one.
    /// It needs one more if full disks keep all from taking batches, and there are workers for it.
    fn missing_partitions(&self, region: &str) -> usize {
        let is_steady = |(.., node): &&(_, _, NodeId)| self.standing(*node) == Standing::Steady;
        let steady = self.takers_in(region).map(|(_, site)| site.iter().filter(is_steady).count());
        let steady = Vec::from_iter(steady.filter(|&workers| workers > 0));
        let has_workers = steady.iter().sum::<usize>() >= Partition::REPLICAS;
        let present = || self.layout.partitions_in(region);
        // Until a new region can keep batches as safely as the others, its producers write to those.
        let sites_of = |it: &Partition| {
            BTreeSet::from_iter(it.replicas.iter().map(|&node| self.layout.site(node))).len()
        };
        if present().next().is_none()
            && let Some(fewest_sites) = self.layout.partitions.values().map(sites_of).min()
            && (!has_workers || steady.len() < fewest_sites)
        {
            return 0;
        }
        let is_stuck =
            has_workers && !present().any(|(_, it)| is_writable(it, &self.facts.failing));
        // A partition whose disks are full leaves no work for others.
        let is_in_use = |it: &Partition| !has_workers || is_writable(it, &self.facts.full);
        let in_use = present().filter(|(_, it)| is_in_use(it)).count();
        let missing = Partition::count_for(steady.into_iter()).saturating_sub(in_use);
        missing.max(is_stuck.into())
    }

    /// Moves a replica if that spreads the partition over more sites, or the load more evenly.
    fn even_out(&mut self, id: PartitionId, partition: &Partition) -> Option<Change> {
        let mut busiest_first = partition.replicas.clone();
        busiest_first.sort_by_key(|node| std::cmp::Reverse(self.loads[node]));
        let fits = |node| self.has_capacity(node, SPACE_TO_GROW * self.size_kib(id));
        let (from, to) = busiest_first.into_iter().find_map(|from| {
            let (to, neighbours_now) = self.best_instead_of(from, partition, fits)?;
            let is_better = (to.neighbours, to.load + 1) < (neighbours_now, self.loads[&from]);
            (is_better && self.standing(to.node) == Standing::Steady).then_some((from, to.node))
        })?;
        Some(self.replace(id, partition, Some(from), to))
    }

    fn replace(
        &mut self,
        id: PartitionId,
        at: &Partition,
        from: Option<NodeId>,
        to: NodeId,
    ) -> Change {
        from.into_iter().for_each(|from| self.change_load(from, -1));
        self.change_load(to, 1);
        let size_kib = self.size_kib(id);
        self.space_kib.entry(to).and_modify(|space| *space = space.saturating_sub(size_kib));
        Change::Replace { partition: id, epoch: at.epoch, from, to }
    }

    /// The best successor of `from`, and how many neighbours `from` has itself.
    fn best_instead_of(
        &self,
        from: NodeId,
        partition: &Partition,
        fits: impl Fn(NodeId) -> bool,
    ) -> Option<(Taker, usize)> {
        let (region, replicas) = (self.layout.region_of(partition), &partition.replicas);
        let neighbours_now = self.neighbours(self.layout.site(from), replicas, Some(from));
        Some((self.best_taker(region, replicas, Some(from), fits)?, neighbours_now))
    }

    fn takers_in(&self, region: &str) -> impl Iterator<Item = (&&'a str, &Takers)> {
        self.takers.iter().filter(move |(site, _)| self.layout.regions.of(site) == region)
    }

    fn best_taker(
        &self,
        region: &str,
        replicas: &[NodeId],
        going: Option<NodeId>,
        fits: impl Fn(NodeId) -> bool,
    ) -> Option<Taker> {
        let best_of_each_site = self.takers_in(region).filter_map(|(site, takers)| {
            let &(load, _, node) =
                takers.iter().find(|(.., node)| !replicas.contains(node) && fits(*node))?;
            Some(Taker { neighbours: self.neighbours(Some(site), replicas, going), load, node })
        });
        best_of_each_site.min()
    }

    fn neighbours(&self, site: Option<&str>, replicas: &[NodeId], going: Option<NodeId>) -> usize {
        let staying = replicas.iter().filter(|&&node| Some(node) != going);
        staying.filter(|&&node| self.layout.site(node) == site).count()
    }

    fn change_load(&mut self, node: NodeId, by: isize) {
        let load = self.loads.entry(node).or_default();
        let before = std::mem::replace(load, load.saturating_add_signed(by));
        let Some(Member { site, roles, .. }) = self.layout.members.get(&node) else { return };
        if let Some(takers) = self.takers.get_mut(site.as_str())
            && takers.remove(&(before, roles.keeps_ledger(), node))
        {
            takers.insert((*load, roles.keeps_ledger(), node));
        }
    }

    fn size_kib(&self, partition: PartitionId) -> u64 {
        self.facts.sizes_kib.get(&partition).copied().unwrap_or(0)
    }

    fn has_capacity(&self, node: NodeId, kib: u64) -> bool {
        self.space_kib.get(&node).is_none_or(|&space| space > kib)
    }

    fn standing(&self, node: NodeId) -> Standing {
        self.facts.standings.get(&node).copied().unwrap_or(Standing::Down)
    }
}

#[cfg(test)]
mod tests;
