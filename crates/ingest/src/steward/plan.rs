//! What to change in the layout: a plain function of the layout and of who is alive.
//!
//! No change here can lose a batch. A replica that is replaced stays in its partition's `leaving`
//! list with all its data, whether it was dead or only seemed so, until every successor holds every
//! batch. A wrong guess about who is dead therefore costs some copying and nothing else.

use std::collections::{BTreeMap, BTreeSet};

use tallyfold_model::{Layout, Member, NodeId, Partition, PartitionId, Snapshot};

/// Evening out is never urgent, so it waits while this many partitions are on the move.
const MOST_MOVING: usize = 8;

/// How a node has fared lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Down for so long that it is not expected back.
    Dead,
    Down,
    /// Up, but not yet for long enough to be given work that others are doing well.
    Up,
    Steady,
}

/// What the steward knows beyond the layout.
pub struct Facts {
    /// A member that is not listed is down.
    pub standings: BTreeMap<NodeId, Standing>,
    /// The partitions whose replicas have all just shown that they hold every batch.
    pub whole: BTreeSet<PartitionId>,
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

    let holders: BTreeSet<_> = partitions().flat_map(|(_, it)| it.holders()).collect();
    let done = layout.members.values().filter(|it| it.retiring && !holders.contains(&it.id));
    changes.extend(done.map(|member| Change::Remove(member.id)));
    changes
}

struct Planner<'a> {
    layout: &'a Layout,
    facts: &'a Facts,
    /// How many partitions each node is a replica of, counting the changes planned so far.
    loads: BTreeMap<NodeId, usize>,
    /// By site, the workers that can take a partition now, the least loaded first. Among equals,
    /// those that keep the ledger come last, since every request passes through them.
    takers: BTreeMap<&'a str, BTreeSet<(usize, bool, NodeId)>>,
}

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
        let mut planner = Self { layout, facts, loads: BTreeMap::new(), takers: BTreeMap::new() };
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
        let Partition { epoch, replicas, leaving } = partition;
        // With nobody to copy from, new replicas could only make the partition look healthy.
        if partition.holders().all(|node| self.standing(node) < Standing::Up) {
            return None;
        }
        let replacement = replicas.iter().find_map(|&from| {
            let is_retiring = self.layout.members.get(&from).is_none_or(|it| it.retiring);
            if !is_retiring && self.standing(from) != Standing::Dead {
                return None;
            }
            let (to, neighbours_now) = self.best_instead_of(from, replicas)?;
            // A site that is down comes back. Two replicas in one site would then be a weakness.
            (is_retiring || to.neighbours <= neighbours_now).then_some((Some(from), to.node))
        });
        let addition = || {
            let to =
                self.best_taker(replicas, None).filter(|_| replicas.len() < Partition::REPLICAS)?;
            Some((None, to.node))
        };
        if let Some((from, to)) = replacement.or_else(addition) {
            return Some(self.replace(id, partition, from, to));
        }
        let node = *leaving.first().filter(|_| self.facts.whole.contains(&id))?;
        Some(Change::Release { partition: id, epoch: *epoch, node })
    }

    /// Keeps as many partitions as the largest site has workers, so that each has one to keep.
    fn new_partitions(&mut self) -> Vec<Change> {
        let is_steady = |(.., node): &&(_, _, NodeId)| self.standing(*node) == Standing::Steady;
        let wanted = self.takers.values().map(|site| site.iter().filter(is_steady).count()).max();
        let unused = self.layout.partitions.keys().last().map_or(0, |last| last.0 + 1);
        let missing = wanted.unwrap_or(0).saturating_sub(self.layout.partitions.len());
        let add = |id| {
            let mut replicas = Vec::new();
            while let Some(to) =
                self.best_taker(&replicas, None).filter(|_| replicas.len() < Partition::REPLICAS)
            {
                replicas.push(to.node);
                self.change_load(to.node, 1);
            }
            Change::Add { partition: PartitionId(id), replicas }
        };
        (unused..).take(missing).map(add).collect()
    }

    /// Moves a replica if that spreads the partition over more sites, or the load more evenly.
    fn even_out(&mut self, id: PartitionId, partition: &Partition) -> Option<Change> {
        let mut busiest_first = partition.replicas.clone();
        busiest_first.sort_by_key(|node| std::cmp::Reverse(self.loads[node]));
        let (from, to) = busiest_first.into_iter().find_map(|from| {
            let (to, neighbours_now) = self.best_instead_of(from, &partition.replicas)?;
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
        Change::Replace { partition: id, epoch: at.epoch, from, to }
    }

    /// The best successor of `from`, and how many neighbours `from` has itself.
    fn best_instead_of(&self, from: NodeId, replicas: &[NodeId]) -> Option<(Taker, usize)> {
        let neighbours_now = self.neighbours(self.layout.site(from), replicas, Some(from));
        Some((self.best_taker(replicas, Some(from))?, neighbours_now))
    }

    fn best_taker(&self, replicas: &[NodeId], going: Option<NodeId>) -> Option<Taker> {
        let best_of_each_site = self.takers.iter().filter_map(|(site, takers)| {
            let &(load, _, node) = takers.iter().find(|(.., node)| !replicas.contains(node))?;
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

    fn standing(&self, node: NodeId) -> Standing {
        self.facts.standings.get(&node).copied().unwrap_or(Standing::Down)
    }
}

#[cfg(test)]
mod tests;
