//! What happens in one seed.

use std::time::Duration;

use anyhow::Result;
use tallyfold_workload::faults::{Expect, History, Load, Pace};
use tokio::time::sleep;

use crate::{audit, scene, storm, world::World};

const PACE: Pace = Pace {
    producers: 4,
    askers: 4,
    batch_rows: 12,
    rest: Duration::from_millis(350),
    timeout: Duration::from_secs(10),
};

/// What the clients saw, and whether the cluster came out of it whole.
pub async fn tell(seed: u64) -> Result<(History, Result<()>)> {
    let world = World::found(seed).await?;
    audit::healthy(&world).await?;
    let load = Load::start(world.clone(), seed, PACE).await?;
    let trouble = trouble(&world, &load).await;
    let history = load.finish().await;
    let ending = trouble.and(audit::replicated(&world).await);
    world.end();
    Ok((history, ending))
}

async fn trouble(world: &World, load: &Load<World>) -> Result<()> {
    sleep(Duration::from_secs(1)).await;
    scene::play(world, load).await?;

    load.fault_begins("a storm".into(), Vec::new(), Expect::Outage);
    let (_, rollup) = tokio::join!(biased; storm::rage(world), load.add_rollup());
    load.fault_lasts(Duration::ZERO).await;
    audit::healthy(world).await?;
    if rollup.is_err() {
        load.add_rollup().await?;
    }
    load.fault_healed();
    sleep(Duration::from_secs(1)).await;
    Ok(())
}
