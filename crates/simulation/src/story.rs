//! What happens in one seed.

use std::time::Duration;

use anyhow::Result;
use tallyfold_model::NodeId;
use tallyfold_workload::faults::{Expect, History, Load, Pace};
use tokio::time::sleep;

use crate::{
    audit, fading::Fading, mixing, outages, reseating, scene, sealing, storm, world::World,
};

const PACE: Pace = Pace {
    producers: 4,
    homing_producers: 3,
    askers: 4,
    batch_rows: 12,
    rest: Duration::from_millis(350),
    timeout: Duration::from_secs(10),
};

/// What the clients saw, and whether the cluster came out of it whole.
pub async fn tell(seed: u64) -> Result<(History, Result<()>)> {
    let world = World::found(seed).await?;
    audit::healthy(&world).await?;
    let load = Load::start(world.clone(), seed, PACE).await?.with_transactions().await?;
    let trouble = match seed % 2 {
        _ if (reseating::FIRST_SEED..mixing::FIRST_SEED).contains(&seed) => {
            reseating::play(&world, &load).await
        }
        0 => trouble(&world, &load, seed).await,
        _ => Fading::during(&world, trouble(&world, &load, seed)).await,
    };
    let history = load.finish().await;
    let ending = trouble.and(audit::erased(&world).await).and(audit::replicated(&world).await);
    world.end();
    Ok((history, ending))
}

async fn trouble(world: &World, load: &Load<World>, seed: u64) -> Result<()> {
    sleep(Duration::from_secs(1)).await;
    if seed >= outages::FIRST_SEED {
        return outages::play(world, load).await;
    }
    if seed >= sealing::FIRST_SEED {
        return sealing::play(world, load).await;
    }
    scene::play(world, load).await?;

    load.fault_begins("a storm".into(), Vec::new(), Expect::Outage);
    let (_, rollup, leaver) =
        tokio::join!(biased; storm::rage(world), load.add_rollup(), reshape(world));
    load.fault_lasts(Duration::ZERO).await;
    if let Some(leaver) = leaver {
        scene::see_off(world, leaver).await?;
    }
    audit::healthy(world).await?;
    if rollup.is_err() {
        load.add_rollup().await?;
    }
    if seed >= mixing::FIRST_SEED {
        mixing::play(world).await?;
    }
    load.fault_healed();
    sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// In the midst of some storms a worker joins, and in some a node, even a voter, is told to retire.
async fn reshape(world: &World) -> Option<NodeId> {
    sleep(Duration::from_millis(world.draw(2000))).await;
    if world.draw(4) == 0 {
        world.add_node();
    }
    let leaver = world.pick(&world.all(|it| !it.roles.gateway)).filter(|_| world.draw(4) == 0)?;
    tracing::info!("{leaver} is told to retire");
    scene::retire(world, leaver).await.ok();
    Some(leaver)
}
