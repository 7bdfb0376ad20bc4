//! Tables with one producer in a partition that is on the gateways, and one in a partition that is not.

use anyhow::{Context, Result};
use tallyfold_model::{NodeId, PartitionId};

use crate::cluster::{Cluster, Setup};

const SETUP: Setup = Setup {
    name: "two_homes",
    nodes: 12,
    sites: 3,
    tune: |it| it.ingest.erase_within = std::time::Duration::from_secs(6),
};

pub struct TwoHomes {
    pub cluster: Cluster,
    /// The replicas of the far partition.
    pub far_nodes: Vec<NodeId>,
    pub far: PartitionId,
}

/// A producer at each home. Both have saved their batch 0.
pub struct Producers {
    pub near: String,
    pub far: String,
}

impl TwoHomes {
    pub async fn start() -> Result<Self> {
        let cluster = Cluster::start(&SETUP).await;
        let layout = cluster.layout();
        let apart = layout.partitions.iter().find(|(_, it)| it.holders().all(|node| node.0 > 2));
        let (&far, partition) = apart.context("every partition is on a gateway")?;
        Ok(Self { far_nodes: partition.replicas.clone(), far, cluster })
    }

    /// Creates a table, and has new producers save the same batch until both homes have one.
    pub async fn table(&self, declaration: &str, csv: &str) -> Result<Producers> {
        let name = declaration.split(' ').next().unwrap_or_default();
        self.cluster.ask(&format!("CREATE TABLE {declaration}"), None).await?;
        for nth in 0..20 {
            self.cluster.save(name, &format!("p{nth}"), 0, csv).await?;
            let homes = self.cluster.partitions_of(name).await?;
            let producer = |is_far| {
                let found = homes.iter().find(|(_, home)| (**home == self.far) == is_far);
                found.map(|((producer, _), _)| producer.clone())
            };
            if let Some((near, far)) = producer(false).zip(producer(true)) {
                return Ok(Producers { near, far });
            }
        }
        anyhow::bail!("all producers have one home")
    }

    pub fn cut_off_far_nodes(&self) {
        self.far_nodes.iter().for_each(|&node| self.cluster.wires.isolate(node));
    }
}
