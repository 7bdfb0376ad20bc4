//! The voters change, and meanwhile the cluster splits and one of them forgets.
//!
//! A storm comes to this about once in ten thousand seeds, since a change is over in half a second.
//! Here each round begins one, and aims its faults at it.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyfold_host::{DiskImage, MemoryMachine};
use tallyfold_model::NodeId;
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::sleep;

use crate::{
    audit, scene,
    world::{REPLACE_AFTER, World},
};

/// Seeds below this tell the usual story.
pub const FIRST_SEED: u64 = 1_000_000;
const ROUNDS: usize = 3;

/// Returns once the cluster has recovered from the last round.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    load.add_rollup().await?;
    let image = |node| (node, world.machine(node).image());
    // From the second round on, these are of other voters than those that sit.
    let backups: Vec<_> = world.all(|_| true).into_iter().map(image).collect();
    for _ in 0..ROUNDS {
        sleep(Duration::from_millis(500 + world.draw(500))).await;
        load.fault_begins("a change of voters".into(), Vec::new(), Expect::Outage);
        let leaver = begin_change(world).await?;
        split_and_forget(world, &backups).await?;
        world.mend();
        load.fault_lasts(Duration::ZERO).await;
        if let Some(leaver) = leaver {
            scene::see_off(world, leaver).await?;
        }
        audit::healthy(world).await?;
        load.fault_healed();
    }
    sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Gives the leader a reason to change the voters, and returns about when it will. Names the node
/// that is to retire, if one is.
async fn begin_change(world: &World) -> Result<Option<NodeId>> {
    let voters = scene::voters(world).await?;
    let leaver = world.pick(&world.all(|it| voters.contains(&it.id) && !it.roles.gateway));
    match (world.draw(4), leaver) {
        (0 | 1, Some(leaver)) => {
            tracing::info!("of {voters:?}, {leaver} is told to retire");
            scene::retire(world, leaver).await.ok();
            return Ok(Some(leaver));
        }
        (2, _) => {
            let dead = world.pick(&voters).context("nobody votes")?;
            let heir = world.add_voter().id;
            tracing::info!("of {voters:?}, {dead} dies, and {heir} joins");
            world.crash(dead, MemoryMachine::power_loss);
            sleep(REPLACE_AFTER - Duration::from_millis(200)).await;
        }
        _ => {
            let joiners: Vec<_> = (0..=world.draw(3)).map(|_| world.add_voter().id).collect();
            tracing::info!("{joiners:?} join {voters:?}");
            sleep(Duration::from_millis(world.draw(500))).await;
        }
    }
    Ok(None)
}

/// Half the replicas go on without the rest. Then one of them forgets, most of the others on its side
/// lose power, and it is left with those that know least.
async fn split_and_forget(world: &World, backups: &[(NodeId, DiskImage)]) -> Result<()> {
    let a_moment = || sleep(Duration::from_millis(world.draw(2) * world.draw(700)));
    a_moment().await;
    let mut ahead = Vec::from_iter(world.leader());
    let mut behind = world.all(|it| it.roles.keeps_ledger() && !ahead.contains(&it.id));
    while ahead.len() < behind.len() {
        ahead.push(behind.swap_remove(world.draw(behind.len() as u64) as usize));
    }
    tracing::info!("{behind:?} are cut off");
    world.cut_off(&behind, true, true);
    sleep(Duration::from_millis(world.draw(3000))).await;

    let forgetful = world.pick(&ahead).context("nobody keeps the ledger")?;
    let backup = backups.iter().find(|(node, _)| *node == forgetful).filter(|_| world.draw(2) == 0);
    ahead.retain(|&node| node != forgetful && world.draw(8) > 0);
    tracing::info!(is_restored = backup.is_some(), "{forgetful} forgets, and {ahead:?} lose power");
    ahead.iter().for_each(|&node| world.crash(node, MemoryMachine::power_loss));
    let disk = backup.map(|(_, disk)| disk.clone()).unwrap_or_default();
    world.crash(forgetful, |machine| machine.restart_from(disk));
    world.start(forgetful);
    world.network.heal();
    sleep(Duration::from_millis(world.draw(5000))).await;
    Ok(())
}
