//! What happens in one seed.

use std::time::Duration;

use anyhow::Result;
use tallyfold_model::NodeId;
use tallyfold_workload::faults::{Expect, History, Load, Pace};
use tokio::time::sleep;

use crate::{
    audit, clocks,
    edits::{self, Edits},
    fading::Fading,
    forgetting, growth,
    keyed::{self, Keyed},
    lasting::{self, Lasting},
    mixing, outages, reconfiguration, refills, regions, scene, sealing, stalls, storm,
    tailing::{self, Tailing},
    world::World,
};

const PACE: Pace = Pace {
    producers: 4,
    homing_producers: 3,
    queriers: 4,
    batch_rows: 12,
    rest: Duration::from_millis(350),
    timeout: Duration::from_secs(10),
};

/// The clients of the keyed table are as many again.
const PACE_BESIDE_KEYS: Pace = Pace { producers: 2, homing_producers: 1, queriers: 2, ..PACE };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plot {
    Storm,
    Reconfiguration,
    Mixing,
    Sealing,
    Outages,
    Clocks,
    Forgetting,
    AcceptedLoss,
    Stalls,
    Regions,
    Growth,
    Refills,
}

/// What the clients saw, and whether the cluster came out of it whole.
pub async fn tell(seed: u64) -> Result<(History, Result<()>)> {
    use Plot::*;
    let world = World::found(seed).await?;
    audit::healthy(&world).await?;
    let pace = if seed >= keyed::FIRST_SEED { PACE_BESIDE_KEYS } else { PACE };
    let load = Load::start(world.clone(), seed, pace).await?.with_transactions().await?;
    let plot = match seed {
        regions::FIRST_SEED..lasting::FIRST_SEED => Regions,
        refills::FIRST_SEED.. if seed % 5 == 4 => Storm,
        refills::FIRST_SEED.. => Refills,
        growth::FIRST_SEED.. => Growth,
        keyed::FIRST_SEED.. => [
            Storm,
            Storm,
            Storm,
            Storm,
            Reconfiguration,
            Mixing,
            Sealing,
            Outages,
            Forgetting,
            Stalls,
        ][world.draw(10) as usize],
        stalls::FIRST_SEED.. => Stalls,
        forgetting::FIRST_SEED.. => [Forgetting, AcceptedLoss][world.draw(2) as usize],
        tailing::FIRST_SEED.. => {
            [Storm, Storm, Storm, Reconfiguration, Mixing, Sealing, Outages, Clocks]
                [world.draw(8) as usize]
        }
        outages::FIRST_SEED.. => Outages,
        sealing::FIRST_SEED.. => Sealing,
        mixing::FIRST_SEED.. => Mixing,
        reconfiguration::FIRST_SEED.. => Reconfiguration,
        _ => Storm,
    };
    tracing::info!("the plot: {plot:?}");
    let is_unruly = seed >= forgetting::FIRST_UNRULY_SEED;
    if plot == AcceptedLoss {
        // The load's checker knows of no snapshot that is given out twice.
        sleep(Duration::from_secs(4)).await;
        let history = load.finish().await;
        return Ok((
            history,
            end(&world, forgetting::accept_losses(&world, is_unruly).await).await,
        ));
    }
    let trouble = Box::pin(async {
        match plot {
            Reconfiguration => reconfiguration::play(&world, &load).await,
            _ if seed.is_multiple_of(2) && plot != Clocks => {
                trouble(&world, &load, plot, is_unruly).await
            }
            _ => Fading::during(&world, trouble(&world, &load, plot, is_unruly)).await,
        }
    });
    let trouble = match seed {
        growth::FIRST_SEED.. if seed % 4 < 2 => {
            Keyed::during(&world, Box::pin(Edits::during(&world, seed, trouble))).await
        }
        growth::FIRST_SEED.. => {
            Keyed::during(&world, Box::pin(Lasting::during(&world, trouble))).await
        }
        edits::FIRST_SEED.. if plot == Forgetting => {
            Edits::during(&world, seed, Box::pin(Tailing::during(&world, trouble))).await
        }
        edits::FIRST_SEED.. => Edits::during(&world, seed, trouble).await,
        lasting::FIRST_SEED.. if plot == Forgetting => {
            Lasting::during(&world, Box::pin(Tailing::during(&world, trouble))).await
        }
        lasting::FIRST_SEED.. => Lasting::during(&world, trouble).await,
        // That plot asks for the tailers' table to see whether the cluster serves.
        keyed::FIRST_SEED.. if plot == Forgetting => {
            Keyed::during(&world, Box::pin(Tailing::during(&world, trouble))).await
        }
        keyed::FIRST_SEED.. => Keyed::during(&world, trouble).await,
        tailing::FIRST_SEED.. => Tailing::during(&world, trouble).await,
        _ => trouble.await,
    };
    let history = load.finish().await;
    Ok((history, end(&world, trouble).await))
}

async fn end(world: &World, trouble: Result<()>) -> Result<()> {
    let ending = trouble.and(audit::erased(world).await).and(audit::replicated(world).await);
    world.end();
    ending
}

async fn trouble(world: &World, load: &Load<World>, plot: Plot, is_unruly: bool) -> Result<()> {
    sleep(Duration::from_secs(1)).await;
    match plot {
        Plot::Clocks => return clocks::play(world, load).await,
        Plot::Forgetting => return forgetting::play(world, load, is_unruly).await,
        Plot::Outages => return outages::play(world, load).await,
        Plot::Sealing => return sealing::play(world, load).await,
        Plot::Stalls => return stalls::play(world, load).await,
        Plot::Growth => return growth::play(world, load).await,
        Plot::Refills => return refills::play(world, load).await,
        Plot::Regions => return regions::play(world, load).await,
        _ => {}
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
    if plot == Plot::Mixing {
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
