//! Nodes that come and go, and partitions that move between them.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Code, Error, Layout, Member, NodeId, Partition, PartitionId, Reason, Result, Roles, Snapshot,
    Space, Version,
};

use super::{amendment::Stamps, versions::ClusterVersion, voter_set::FEWEST_SAFE_VOTERS};

fn conflict(message: String) -> Error {
    Error::new(Code::Conflict, message)
}

/// Which nodes belong to the cluster, and which partitions they hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Membership {
    pub layout: Arc<Layout>,
    pub stamps: Arc<Stamps>,
    /// Nodes that left for good.
    pub retired: Arc<BTreeSet<NodeId>>,
    pub version: ClusterVersion,
}

/// The log stores these by position, so a new variant goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MembershipChange {
    /// Adds a member, which names its region.
    Join(Member, String),
    Retire(NodeId),
    /// Retires a node only if enough others would be left.
    RetireIfSpare(NodeId),
    Remove(NodeId),
    /// Gives a node another address. The sender has found it gone from its address in the layout of `seen`.
    Move {
        node: NodeId,
        peer: String,
        seen: Snapshot,
    },
    AddPartition {
        partition: PartitionId,
        replicas: Vec<NodeId>,
    },
    Replace {
        partition: PartitionId,
        epoch: Snapshot,
        from: Option<NodeId>,
        to: Option<NodeId>,
    },
    Release {
        partition: PartitionId,
        epoch: Snapshot,
        node: NodeId,
    },
    /// Records the newest version that a member's binary understands.
    Declare(NodeId, Version),
    /// Makes a version the active one.
    Finalize(Version),
    /// Says how much space a partition has. The sender has seen it in the layout of `seen`.
    SetSpace {
        partition: PartitionId,
        space: Space,
        seen: Snapshot,
    },
}

/// What a node is told that has left for good.
pub fn retired(id: NodeId) -> Error {
    let message = format!("{id} has been retired, and can join only under a new id");
    Error::new(Code::AlreadyExists, message).because(Reason::Retired(id))
}

impl Membership {
    pub(super) fn apply(&mut self, at: Snapshot, change: MembershipChange) -> Result<()> {
        match change {
            MembershipChange::Join(member, region) => self.join(at, member, &region),
            MembershipChange::Retire(node) => self.retire(at, node),
            MembershipChange::RetireIfSpare(node) => {
                self.require_successors(node).and_then(|()| self.retire(at, node))
            }
            MembershipChange::Remove(node) => self.remove(at, node),
            MembershipChange::Move { node, peer, seen } => {
                self.require_unmoved(node, &peer, seen).map(|()| self.move_member(at, node, peer))
            }
            MembershipChange::AddPartition { partition, replicas } => {
                self.add_partition(at, partition, replicas)
            }
            MembershipChange::Replace { partition, epoch, from, to } => {
                self.replace_replica(at, partition, epoch, from, to)
            }
            MembershipChange::Release { partition, epoch, node } => {
                self.release(at, partition, epoch, node)
            }
            MembershipChange::SetSpace { partition, space, seen } => {
                self.set_space(at, partition, space, seen)
            }
            MembershipChange::Declare(node, newest) => {
                if self.layout.members.contains_key(&node) {
                    self.version.declare(node, newest);
                }
                Ok(())
            }
            MembershipChange::Finalize(version) => {
                self.version.finalize(version, &self.layout)?;
                // Workers hear of the active version with each change of the layout.
                self.layout_mut(at);
                Ok(())
            }
        }
    }

    /// Whether the node is a member just as it describes itself, or why it can never be one.
    pub fn has_member(&self, member: &Member, region: &str) -> Result<bool> {
        let Member { id, ref site, .. } = *member;
        let Layout { members, regions, .. } = &*self.layout;
        if regions.of(site) != region && members.values().any(|known| known.site == *site) {
            let known = regions.of(site);
            let why =
                format!("{id} names region {region:?}, but site {site:?} lies in region {known:?}");
            let is_alone = members.keys().eq([&id]);
            return if is_alone { Ok(false) } else { Err(Error::new(Code::AlreadyExists, why)) };
        }
        match self.layout.members.get(&id) {
            Some(known) if *known == Member { retiring: known.retiring, ..member.clone() } => {
                Ok(true)
            }
            // With nobody else to confuse, a cluster of one may move.
            Some(_) if self.layout.members.len() == 1 => Ok(false),
            Some(Member { peer, site, roles, .. }) => Err(Error::new(
                Code::AlreadyExists,
                format!("the cluster knows {id} at {peer} in site {site:?} with {roles:?}"),
            )),
            None if self.retired.contains(&id) => Err(retired(id)),
            None => Ok(false),
        }
    }

    pub(super) fn found(&mut self, at: Snapshot, layout: Layout) {
        self.layout_mut(at).regions = layout.regions;
        for (id, member) in layout.members {
            self.set_member(at, id, Some(member));
        }
        for (id, partition) in layout.partitions {
            self.set_partition(at, id, partition);
        }
    }

    fn join(&mut self, at: Snapshot, member: Member, region: &str) -> Result<()> {
        if !self.has_member(&member, region)? {
            self.layout_mut(at).regions.set(&member.site, region);
            self.set_member(at, member.id, Some(member));
        }
        Ok(())
    }

    /// A move may have been held up, and must not undo a later one. A node that still waits asks again.
    fn require_unmoved(&self, node: NodeId, to: &str, seen: Snapshot) -> Result<()> {
        let is_there = self.layout.members.get(&node).is_some_and(|member| member.peer == to);
        if !is_there && self.stamps.members.get(&node) > Some(&seen) {
            return Err(Error::unavailable(format!("{node} has changed since it asked to move")));
        }
        Ok(())
    }

    fn move_member(&mut self, at: Snapshot, node: NodeId, peer: String) {
        if let Some(member) = self.layout.members.get(&node).cloned() {
            self.set_member(at, node, Some(Member { peer, ..member }));
        }
    }

    pub(super) fn promote(&mut self, at: Snapshot, node: NodeId) {
        if let Some(member) = self.layout.members.get(&node).filter(|it| !it.roles.ledger) {
            let roles = Roles { ledger: true, ..member.roles };
            self.set_member(at, node, Some(Member { roles, ..member.clone() }));
        }
    }

    fn retire(&mut self, at: Snapshot, node: NodeId) -> Result<()> {
        let member = self.layout.members.get(&node).cloned();
        let member = member
            .ok_or_else(|| Error::new(Code::BadRequest, format!("{node} is not a member")))?;
        self.keep_a_replica(node)?;
        self.set_member(at, node, Some(Member { retiring: true, ..member }));
        Ok(())
    }

    /// Fails if the cluster would be left with too few copies of its rows or of the ledger.
    fn require_successors(&self, node: NodeId) -> Result<()> {
        let members = &self.layout.members;
        let require = |counts: &dyn Fn(&Member) -> bool, fewest, what| {
            let staying = members.values().filter(|m| counts(m) && !m.retiring);
            let (going, others): (Vec<&Member>, _) = staying.partition(|m| m.id == node);
            if going.is_empty() || others.len() >= fewest {
                return Ok(());
            }
            let left = others.len();
            Err(conflict(format!(
                "without {node} only {left} of the {fewest} {what} would be left; add a node first"
            )))
        };
        // Only a worker of the same region can take over, and a region without partitions needs none.
        let region = self.layout.region(node);
        let region = region.filter(|region| self.layout.partitions_in(region).next().is_some());
        let works_there = |it: &Member| it.roles.worker && self.layout.region(it.id) == region;
        require(&|it| it.roles.gateway, 1, "gateways that clients need")?;
        require(&works_there, Partition::REPLICAS, "workers that a partition needs")?;
        require(
            &|it| it.roles.keeps_ledger(),
            FEWEST_SAFE_VOTERS,
            "voters or gateways that the ledger needs",
        )
    }

    pub fn has_retired(&self, node: NodeId) -> bool {
        self.retired.contains(&node)
    }

    fn remove(&mut self, at: Snapshot, node: NodeId) -> Result<()> {
        if let Some((id, _)) = self.layout.partitions.iter().find(|(_, it)| it.is_held_by(node)) {
            return Err(conflict(format!("{node} still holds partition {id}")));
        }
        self.keep_a_replica(node)?;
        self.version.forget(node);
        if self.set_member(at, node, None).is_some_and(|member| member.retiring) {
            Arc::make_mut(&mut self.retired).insert(node);
        }
        Ok(())
    }

    fn add_partition(
        &mut self,
        at: Snapshot,
        id: PartitionId,
        replicas: Vec<NodeId>,
    ) -> Result<()> {
        if self.layout.partitions.contains_key(&id) {
            return Err(conflict(format!("partition {id} already exists")));
        }
        self.place(at, id, Partition { epoch: at, replicas, ..Partition::default() })
    }

    fn replace_replica(
        &mut self,
        at: Snapshot,
        id: PartitionId,
        epoch: Snapshot,
        from: Option<NodeId>,
        to: Option<NodeId>,
    ) -> Result<()> {
        let Partition { mut replicas, mut leaving, space, .. } = self.partition(id, epoch)?;
        if let Some(from) = from.filter(|from| !replicas.contains(from)) {
            return Err(conflict(format!("{from} is not a replica of partition {id}")));
        }
        replicas.retain(|&node| Some(node) != from);
        replicas.extend(to);
        leaving.extend(from);
        leaving.retain(|&node| Some(node) != to);
        self.place(at, id, Partition { epoch: at, replicas, leaving, space })
    }

    fn release(
        &mut self,
        at: Snapshot,
        id: PartitionId,
        epoch: Snapshot,
        node: NodeId,
    ) -> Result<()> {
        let mut partition = self.partition(id, epoch)?;
        partition.leaving.retain(|&leaving| leaving != node);
        self.place(at, id, partition)
    }

    /// The replicas stay as they are, and so does the epoch.
    fn set_space(
        &mut self,
        at: Snapshot,
        id: PartitionId,
        space: Space,
        seen: Snapshot,
    ) -> Result<()> {
        let is_unchanged = self.stamps.partitions.get(&id) <= Some(&seen);
        let found = self.layout.partitions.get(&id).filter(|_| is_unchanged).cloned();
        let found =
            found.ok_or_else(|| conflict(format!("partition {id} has changed meanwhile")))?;
        self.set_partition(at, id, Partition { space, ..found });
        Ok(())
    }

    /// The partition, provided that it has not moved since the caller looked.
    fn partition(&self, id: PartitionId, epoch: Snapshot) -> Result<Partition> {
        let found = self.layout.partitions.get(&id).filter(|partition| partition.epoch == epoch);
        found.cloned().ok_or_else(|| conflict(format!("partition {id} is not at epoch {epoch}")))
    }

    fn place(&mut self, at: Snapshot, id: PartitionId, partition: Partition) -> Result<()> {
        let works = |node: &&NodeId| self.layout.members.get(node).is_some_and(|m| m.roles.worker);
        let workers: BTreeSet<_> = partition.replicas.iter().filter(works).collect();
        if workers.is_empty() || workers.len() != partition.replicas.len() {
            return Err(conflict(format!(
                "the replicas of partition {id} must be distinct workers"
            )));
        }
        let former = self.layout.partitions.get(&id).map(|it| self.layout.region_of(it));
        let regions = workers.iter().filter_map(|&&node| self.layout.region(node)).chain(former);
        if BTreeSet::from_iter(regions).len() > 1 {
            return Err(conflict(format!("partition {id} must stay in one region")));
        }
        self.set_partition(at, id, partition);
        Ok(())
    }

    fn keep_a_replica(&self, without: NodeId) -> Result<()> {
        let stays = |m: &Member| m.id != without && m.roles.keeps_ledger() && !m.retiring;
        if self.layout.members.values().any(stays) {
            return Ok(());
        }
        Err(Error::new(
            Code::BadRequest,
            format!("without {without} no node would keep the ledger"),
        ))
    }

    /// Gives what the member was before.
    fn set_member(&mut self, at: Snapshot, id: NodeId, member: Option<Member>) -> Option<Member> {
        Arc::make_mut(&mut self.stamps).members.insert(id, at);
        let members = &mut self.layout_mut(at).members;
        match member {
            Some(member) => members.insert(id, member),
            None => members.remove(&id),
        }
    }

    fn set_partition(&mut self, at: Snapshot, id: PartitionId, partition: Partition) {
        Arc::make_mut(&mut self.stamps).partitions.insert(id, at);
        self.layout_mut(at).partitions.insert(id, partition);
    }

    fn layout_mut(&mut self, at: Snapshot) -> &mut Layout {
        let layout = Arc::make_mut(&mut self.layout);
        layout.version = at;
        layout
    }
}
