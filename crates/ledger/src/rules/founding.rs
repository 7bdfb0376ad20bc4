//! The partitions that a cluster starts with.
//!
//! Each has one replica in each of three sites of one region. Voters and gateways tend to be the first nodes of
//! their sites, so the replicas are staggered: were they aligned, the three nodes that hold
//! partition 0 would be all the gateways and half the voters.

use std::collections::BTreeMap;

use tallyfold_model::{
    Code, Error, Layout, Member, NodeId, Partition, PartitionId, Regions, Result,
};

/// The first layout of a cluster of these nodes.
pub(crate) fn founding_layout(founders: &[Member], regions: Regions) -> Result<Layout> {
    let members: BTreeMap<_, _> = founders.iter().map(|m| (m.id, m.clone())).collect();
    if members.len() != founders.len() {
        return Err(Error::new(Code::BadRequest, "two founders have the same id"));
    }
    let mut layout = Layout { members, regions, ..Layout::default() };
    let copies = layout.workers().count().min(Partition::REPLICAS);
    let mut partitions = Vec::new();
    for region in layout.regions_with_workers() {
        partitions.extend(partitions_of(layout.members_in(region)));
        if partitions.iter().any(|partition| partition.replicas.len() < copies) {
            let why = format!(
                "region {region:?} needs {copies} workers, since all copies of a batch lie in one region"
            );
            return Err(Error::new(Code::BadRequest, why));
        }
    }
    layout.partitions = (0..).map(PartitionId).zip(partitions).collect();
    Ok(layout)
}

fn partitions_of<'a>(region: impl Iterator<Item = &'a Member>) -> Vec<Partition> {
    let mut sites = BTreeMap::<&str, Vec<NodeId>>::new();
    for member in region.filter(|member| member.roles.worker) {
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
    let partitions = (0..Partition::count_for(sites.iter().map(Vec::len)))
        .map(|number| Partition { replicas: replicas_of(number), ..Partition::default() });
    partitions.collect()
}
