//! The nodes of the cluster, and which of them keep which partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, PartitionId, Snapshot};

/// What a node does. Any mix is allowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    /// Keeps a replica of the ledger, and may vote. The cluster gives this role to workers as it needs.
    pub ledger: bool,
    /// Takes batches and queries from clients.
    pub gateway: bool,
    /// Stores, scans and merges.
    pub worker: bool,
}

impl Roles {
    /// Whether the node has a full copy of the ledger: a gateway that does not vote still does.
    pub fn keeps_ledger(self) -> bool {
        self.ledger || self.gateway
    }
}

/// A node that the ledger has recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its id.
    pub id: NodeId,
    /// The failure domain that it stands in.
    pub site: String,
    /// The `host:port` at which other nodes reach it.
    pub peer: String,
    /// What it does.
    pub roles: Roles,
    /// Whether its partitions are being moved away, after which it leaves the cluster.
    pub retiring: bool,
}

/// How much space a partition has for new rows, beside the others of its region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Space {
    /// It takes its share, if only because no other is better off.
    #[default]
    Ample,
    /// It takes no new producer, and keeps few.
    Short,
    /// It takes only the rows that no other may have.
    Full,
}

impl Space {
    /// The rows that it should get, for each that a partition with ample space does.
    pub fn share(self) -> f64 {
        match self {
            Self::Ample => 1.0,
            Self::Short => 0.25,
            Self::Full => 0.0,
        }
    }
}

/// Where one partition is kept.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The snapshot at which `replicas` last changed. A commit made under an older one is refused.
    pub epoch: Snapshot,
    /// The workers that take its batches: three, in different sites where there are that many.
    pub replicas: Vec<NodeId>,
    /// Former replicas, which keep their copies until their successors hold everything.
    pub leaving: Vec<NodeId>,
    /// What the placement controller has last found on the replicas' disks.
    #[serde(default, with = "crate::since_v12")]
    pub space: Space,
}

impl Partition {
    /// How many replicas a partition has, in a cluster with that many workers.
    pub const REPLICAS: usize = 3;

    /// How many partitions it takes for every worker to keep one, given the number of workers in each site.
    /// A partition has one replica in each of three sites.
    pub fn count_for(sites: impl Iterator<Item = usize> + Clone) -> usize {
        let largest = sites.clone().max().unwrap_or(0);
        largest.max(sites.sum::<usize>().div_ceil(Self::REPLICAS))
    }

    /// How many replicas must have a batch on disk before it may be committed.
    pub fn write_quorum(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    /// Every node that may hold this partition's batches.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().chain(&self.leaving).copied()
    }

    /// Whether the node is one of the [holders](Self::holders).
    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.holders().any(|holder| holder == node)
    }
}

/// Which region each site lies in. A partition's replicas never leave their region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions(BTreeMap<String, String>);

impl Regions {
    /// The region of a site whose nodes name none.
    pub const DEFAULT: &str = "r0";

    /// The region of a site.
    pub fn of(&self, site: &str) -> &str {
        self.0.get(site).map_or(Self::DEFAULT, String::as_str)
    }

    /// Puts a site into a region.
    pub fn set(&mut self, site: &str, region: &str) {
        match region {
            Self::DEFAULT => self.0.remove(site),
            _ => self.0.insert(site.into(), region.into()),
        };
    }
}

/// All nodes and partitions, as of some snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The snapshot of the last change, so that equal versions mean equal layouts.
    pub version: Snapshot,
    /// The nodes.
    pub members: BTreeMap<NodeId, Member>,
    /// The partitions. One is never removed, only moved.
    pub partitions: BTreeMap<PartitionId, Partition>,
    /// The regions of the members' sites.
    pub regions: Regions,
}

impl Layout {
    /// The site of a node, if it is a member.
    pub fn site(&self, node: NodeId) -> Option<&str> {
        self.members.get(&node).map(|member| member.site.as_str())
    }

    /// The region of a node, if it is a member.
    pub fn region(&self, node: NodeId) -> Option<&str> {
        self.site(node).map(|site| self.regions.of(site))
    }

    /// The region that a partition's replicas lie in.
    pub fn region_of(&self, partition: &Partition) -> &str {
        partition.replicas.first().and_then(|&node| self.region(node)).unwrap_or(Regions::DEFAULT)
    }

    /// The members that stand in a region.
    pub fn members_in(&self, region: &str) -> impl Iterator<Item = &Member> {
        self.members.values().filter(move |member| self.regions.of(&member.site) == region)
    }

    /// The partitions that lie in a region.
    pub fn partitions_in(&self, region: &str) -> impl Iterator<Item = (PartitionId, &Partition)> {
        let all = self.partitions.iter().map(|(&id, partition)| (id, partition));
        all.filter(move |(_, partition)| self.region_of(partition) == region)
    }

    /// The regions that have workers.
    pub fn regions_with_workers(&self) -> BTreeSet<&str> {
        self.workers().filter_map(|worker| self.region(worker)).collect()
    }

    /// The members that are workers.
    pub fn workers(&self) -> impl Iterator<Item = NodeId> {
        self.members.values().filter(|member| member.roles.worker).map(|member| member.id)
    }
}
