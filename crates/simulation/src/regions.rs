//! Two regions of three sites each, which lose a region and then double their workers in a storm.
//!
//! All the while no replica may leave its partition's region.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use tallyfold_host::MemoryMachine;
use tallyfold_model::NodeId;
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::sleep;

use crate::{
    audit::{self, eventually},
    scene, storm,
    world::{REPLACE_AFTER, World},
};

/// Seeds below this have one region.
pub const FIRST_SEED: u64 = 20_000_000;
/// It has no factor in common with the sites of a region, so a node's number gives both.
pub const REGIONS: u32 = 2;

/// Returns once the grown cluster has recovered.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    let troubles = async {
        lose_most_of_a_region(world, load).await?;
        grow_in_a_storm(world, load).await
    };
    tokio::select! {
        biased;
        strayed = watch_the_borders(world) => strayed,
        outcome = troubles => outcome,
    }
}

/// It lasts until the dead would be replaced, if the other region could stand in.
async fn lose_most_of_a_region(world: &World, load: &Load<World>) -> Result<()> {
    let region = world.draw(REGIONS.into()) as u32;
    let mut victims = world.all(|member| member.id.0 % REGIONS == region);
    let survivor = world.pick(&victims).filter(|_| world.draw(3) > 0);
    victims.retain(|&node| Some(node) != survivor);
    tracing::info!("region {region} loses {victims:?}");
    load.fault_begins(format!("the loss of region {region}"), Vec::new(), Expect::Outage);
    victims.iter().for_each(|&node| world.crash(node, MemoryMachine::power_loss));
    sleep(REPLACE_AFTER * 2).await;
    world.mend();
    recover(world, load).await
}

async fn grow_in_a_storm(world: &World, load: &Load<World>) -> Result<()> {
    load.fault_begins("growth in a storm".into(), Vec::new(), Expect::Outage);
    let growth = async {
        for _ in world.members() {
            sleep(Duration::from_millis(world.draw(400))).await;
            world.add_node();
        }
    };
    tokio::join!(biased; storm::rage(world), growth);
    recover(world, load).await?;
    let all_have_work = async || {
        let layout = scene::ledger(world)?.layout();
        let idle = world.all(|node| !layout.partitions.values().any(|it| it.is_held_by(node.id)));
        ensure!(idle.is_empty(), "{idle:?} have none: {layout:?}");
        Ok(())
    };
    eventually(all_have_work).await.context("new workers get no partitions")?;
    // Meanwhile homes move to the new partitions, and keys are handed over.
    sleep(Duration::from_secs(10)).await;
    Ok(())
}

async fn recover(world: &World, load: &Load<World>) -> Result<()> {
    load.fault_lasts(Duration::ZERO).await;
    audit::healthy(world).await?;
    load.fault_healed();
    Ok(())
}

/// Returns only if some partition has had replicas in both regions. It goes by the nodes' numbers, and
/// does not take the cluster's word for their regions.
async fn watch_the_borders(world: &World) -> Result<()> {
    let mut regions = BTreeMap::new();
    loop {
        let layout = scene::ledger(world).map(|ledger| ledger.layout()).unwrap_or_default();
        for (&id, partition) in &layout.partitions {
            for NodeId(number) in partition.holders() {
                let region = *regions.entry(id).or_insert(number % REGIONS);
                ensure!(number % REGIONS == region, "{id} has left its region: {partition:?}");
            }
        }
        sleep(Duration::from_millis(100)).await;
    }
}
