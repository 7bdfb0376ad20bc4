//! Troubles that the ledger guards against, and that a sound cluster must come out of unaided.
//!
//! Each takes longer than a storm does, or strikes all voters at once.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyfold_host::MemoryMachine;
use tallyfold_net::Weather;
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::sleep;

use crate::{
    audit, scene,
    world::{REPLACE_AFTER, World},
};

/// Seeds below this tell other stories.
pub const FIRST_SEED: u64 = 4_000_000;
const ROUNDS: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Outage {
    /// All nodes stop, and start one by one from images of their disks.
    Images,
    /// A bit flips in every replica's log, and the power fails once they have had time to notice.
    RotEverywhere,
    HungLeader,
    SlowLinks,
    /// One voter stays dead until it has lost its vote, and then another loses power.
    RestartBesideDead,
}

/// Returns once the cluster has recovered from the last round.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    use Outage::*;
    for _ in 0..ROUNDS {
        let outages = [Images, RotEverywhere, HungLeader, SlowLinks, RestartBesideDead];
        let outage = world.pick(&outages).context("there are no outages")?;
        tracing::info!("outage: {outage:?}");
        load.fault_begins(format!("{outage:?}"), Vec::new(), Expect::Outage);
        strike(world, outage).await?;
        world.mend();
        load.fault_lasts(Duration::ZERO).await;
        audit::healthy(world).await?;
        load.fault_healed();
        sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

async fn strike(world: &World, outage: Outage) -> Result<()> {
    let up_to = |millis| sleep(Duration::from_millis(world.draw(millis)));
    let everyone = world.all(|_| true);
    match outage {
        Outage::Images => {
            everyone.iter().for_each(|&node| world.crash(node, |it| it.restart_from(it.image())));
            for node in everyone {
                world.start(node);
                up_to(2000).await;
            }
        }
        Outage::RotEverywhere => {
            let log = format!("ledger/{:08x}/log", scene::ledger(world)?.cluster_id().await);
            everyone.iter().for_each(|&node| drop(world.machine(node).flip_bit(&log)));
            sleep(Duration::from_secs(22)).await;
            everyone.iter().for_each(|&node| world.crash(node, MemoryMachine::power_loss));
        }
        Outage::HungLeader => {
            let machine = world.machine(world.leader().context("nobody leads")?);
            machine.slow_disk(Duration::from_secs(8));
            up_to(8000).await;
            machine.slow_disk(Duration::ZERO);
        }
        Outage::SlowLinks => {
            let delay = Duration::from_millis(150 + world.draw(200));
            world.network.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
            up_to(12_000).await;
        }
        Outage::RestartBesideDead => {
            let voters = scene::voters(world).await?;
            for _ in 0..2 {
                let voter = world.pick(&voters).context("nobody votes")?;
                world.crash(voter, MemoryMachine::power_loss);
                sleep(REPLACE_AFTER).await;
                up_to(1000).await;
            }
        }
    }
    Ok(())
}
