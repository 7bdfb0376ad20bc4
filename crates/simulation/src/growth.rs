//! Workers join, old disks fill, and so producers move and their keys change hands.
//!
//! That takes several steps: the controller's verdict, the new homes, a hand-over, and the news of it. Each round
//! fills a disk, waits for one of those steps, and then kills or cuts off whoever has a part in the next.

use std::time::Duration;

use anyhow::{Result, ensure};
use tallyfold_host::MemoryMachine;
use tallyfold_model::{NodeId, Snapshot, Space};
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::sleep;

use crate::{
    audit, scene,
    storm::wait_for,
    world::{SITES, World},
};

/// Seeds from here on have this trouble.
pub const FIRST_SEED: u64 = 50_000_000;
const ROUNDS: usize = 5;

pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    sleep(Duration::from_secs(3)).await;
    load.fault_begins("growth".into(), Vec::new(), Expect::Outage);
    let old = world.all(|_| true);
    (0..2 * SITES).for_each(|_| drop(world.add_node()));
    audit::healthy(world).await?;
    for _ in 0..ROUNDS {
        let Some(victim) = world.pick(&old) else { break };
        tracing::info!("the disk of {victim} fills");
        world.machine(victim).set_capacity(Some(world.machine(victim).used_bytes()));
        let step = world.draw(3);
        if step > 0 {
            wait_for(|| is_any_full(world)).await;
        }
        if step > 1 {
            let before = last_hand_over(world);
            wait_for(|| last_hand_over(world) > before).await;
        }
        sleep(Duration::from_millis(world.draw([10, 100, 3000][world.draw(3) as usize]))).await;
        strike(world).await;
        world.mend();
        audit::healthy(world).await?;
    }
    wait_for(|| !is_any_full(world)).await;
    ensure!(!is_any_full(world), "a partition stays full, though its disks have space");
    load.fault_lasts(Duration::ZERO).await;
    load.fault_healed();
    sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Kills or cuts off the leader, a gateway, or two replicas of some partition.
async fn strike(world: &World) {
    let layout = scene::ledger(world).map(|it| it.layout()).unwrap_or_default();
    let partition = world.pick(&Vec::from_iter(layout.partitions.values()));
    let victims = match world.draw(4) {
        0 => Vec::from_iter(world.leader()),
        1 => vec![NodeId(world.draw(SITES.into()) as u32)],
        _ => partition.iter().flat_map(|it| &it.replicas).copied().take(2).collect(),
    };
    let is_cut = world.draw(2) == 0;
    tracing::info!(is_cut, "{victims:?} are struck");
    match is_cut {
        true => world.cut_off(&victims, true, world.draw(3) > 0),
        false => victims.iter().for_each(|&node| world.crash(node, MemoryMachine::power_loss)),
    }
    sleep(Duration::from_millis(world.draw(5000))).await;
}

fn is_any_full(world: &World) -> bool {
    let layout = scene::ledger(world).map(|it| it.layout()).unwrap_or_default();
    layout.partitions.values().any(|it| it.space == Space::Full)
}

fn last_hand_over(world: &World) -> Option<Snapshot> {
    let ledger = scene::ledger(world).ok()?;
    ledger.catalog().tables.keys().filter_map(|&table| ledger.last_hand_over(table)).max()
}
