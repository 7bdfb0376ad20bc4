//! The part of the layout that a worker has yet to hear of.
//!
//! Every worker hears of every change. Were it sent the whole layout, one change would cost bytes in
//! the square of the cluster's size, and a failure makes many changes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Layout, Member, NodeId, Partition, PartitionId, Regions, Snapshot, Version};

use super::versions::ClusterVersion;

/// When each member and each partition last changed. A member that was removed stays listed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stamps {
    pub members: BTreeMap<NodeId, Snapshot>,
    pub partitions: BTreeMap<PartitionId, Snapshot>,
}

#[derive(Serialize, Deserialize)]
pub struct Amendment {
    version: Snapshot,
    pub active: Option<Version>,
    /// None for one that was removed.
    members: Vec<(NodeId, Option<Member>)>,
    partitions: Vec<(PartitionId, Partition)>,
    /// They change only with the members, and are left out unless one of those has changed.
    regions: Option<Regions>,
}

impl Amendment {
    /// What turns the layout as of `seen`, or an empty one, into `layout`.
    pub fn since(
        seen: Option<Snapshot>,
        layout: &Layout,
        stamps: &Stamps,
        version: &ClusterVersion,
    ) -> Self {
        let members = stamps.members.iter().filter(|&(_, &at)| Some(at) > seen);
        let is_new = |id| stamps.partitions.get(id).copied() > seen;
        let partitions = layout.partitions.iter().filter(|(id, _)| is_new(*id));
        Self {
            version: layout.version,
            regions: members.clone().next().map(|_| layout.regions.clone()),
            active: version.active,
            members: members.map(|(&id, _)| (id, layout.members.get(&id).cloned())).collect(),
            partitions: partitions.map(|(&id, partition)| (id, partition.clone())).collect(),
        }
    }

    pub fn changes_a_partition_of(&self, worker: NodeId) -> bool {
        self.partitions.iter().any(|(_, partition)| partition.is_held_by(worker))
    }

    pub fn apply(self, layout: &mut Layout) {
        layout.version = self.version;
        layout.partitions.extend(self.partitions);
        if let Some(regions) = self.regions {
            layout.regions = regions;
        }
        for (id, member) in self.members {
            match member {
                Some(member) => layout.members.insert(id, member),
                None => layout.members.remove(&id),
            };
        }
    }
}
