//! The partitions that a cluster starts with.
//!
//! Each has one replica in each of three sites. Voters and gateways tend to be the first nodes of
//! their sites, so the replicas are staggered: were they aligned, the three nodes that hold
//! partition 0 would be all the gateways and half the voters.

use std::collections::BTreeMap;

use tallyfold_model::{Code, Error, Layout, Member, NodeId, Partition, PartitionId, Result};

/// The first layout of a cluster of these nodes.
pub(crate) fn founding_layout(founders: &[Member]) -> Result<Layout> {
    let members: BTreeMap<_, _> = founders.iter().map(|m| (m.id, m.clone())).collect();
    if members.len() != founders.len() {
        return Err(Error::new(Code::BadRequest, "two founders have the same id"));
    }
    let mut sites = BTreeMap::<&str, Vec<NodeId>>::new();
    for member in members.values().filter(|member| member.roles.worker) {
        sites.entry(&member.site).or_default().push(member.id);
    }
    let sites: Vec<_> = sites.into_values().collect();
    let workers: usize = sites.iter().map(Vec::len).sum();
    let largest = sites.iter().map(Vec::len).max().unwrap_or(0);
    let stagger = (largest / Partition::REPLICAS).max(1);

    let replicas_of = |partition: usize| {
        let mut replicas = Vec::new();
        for slot in 0.. {
            if replicas.len() == workers.min(Partition::REPLICAS) {
                break;
            }
            let turn = partition * Partition::REPLICAS + slot;
            let site = turn % sites.len();
            let first = match sites.len() {
                ..Partition::REPLICAS => partition + stagger * (slot / sites.len()),
                _ => turn / sites.len() + stagger * site,
            };
            let nodes = &sites[site];
            let mut ring = (0..nodes.len()).map(|step| nodes[(first + step) % nodes.len()]);
            replicas.extend(ring.find(|node| !replicas.contains(node)));
        }
        replicas
    };
    let partitions = (0..Partition::count_for(sites.iter().map(Vec::len))).map(|number| {
        let replicas = replicas_of(number);
        let partition = Partition { epoch: Default::default(), replicas, leaving: Vec::new() };
        (PartitionId(number as u32), partition)
    });
    Ok(Layout { version: Default::default(), partitions: partitions.collect(), members })
}
