//! A worker loses its disk, or only its lists of superseded rows, and takes a peer's.
//!
//! That has several steps: the segments, the pages of a list, and the checkpoint that makes it count. Each round
//! waits for one of those, and then kills or cuts off the worker or one of its peers.

use std::time::Duration;

use anyhow::Result;
use tallyfold_host::{DiskImage, MemoryMachine};
use tallyfold_model::NodeId;
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::sleep;

use crate::{
    audit, scene,
    storm::{lose_power_within, wait_for},
    world::World,
};

/// Seeds from here on have this trouble, and blocks and pages of marks that are tiny.
pub const FIRST_SEED: u64 = 62_000_000;
const ROUNDS: usize = 5;

pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    sleep(Duration::from_secs(6)).await;
    load.fault_begins("refills".into(), Vec::new(), Expect::Outage);
    for _ in 0..ROUNDS {
        let Some(victim) = world.pick(&world.all(|it| count_pages(world, it.id) > 0)) else {
            sleep(Duration::from_secs(2)).await;
            continue;
        };
        let loss = ["its disk", "its disk", "its lists", "its pages"][world.draw(4) as usize];
        tracing::info!("{victim} loses {loss}");
        let mut files = world.machine(victim).image().files;
        files.retain(|path, _| match loss {
            "its lists" => !path.contains("/superseded/"),
            "its pages" => !is_page(path),
            _ => false,
        });
        world.crash(victim, |machine| machine.restart_from(DiskImage { files }));
        world.start(victim);
        let pages = world.draw(4) as usize;
        wait_for(|| count_pages(world, victim) >= pages).await;
        strike(world, victim).await;
        world.mend();
        audit::healthy(world).await?;
        sleep(Duration::from_millis(world.draw(3000))).await;
    }
    load.fault_lasts(Duration::ZERO).await;
    load.fault_healed();
    sleep(Duration::from_secs(1)).await;
    Ok(())
}

async fn strike(world: &World, receiver: NodeId) {
    let layout = scene::ledger(world).map(|it| it.layout()).unwrap_or_default();
    let shared = layout.partitions.values().filter(|it| it.is_held_by(receiver));
    let holders = Vec::from_iter(shared.flat_map(|it| it.holders()));
    let victim = world.pick(&holders).filter(|_| world.draw(3) > 0).unwrap_or(receiver);
    let harm = world.draw(5);
    tracing::info!(harm, "{victim} is struck");
    match harm {
        0 => world.cut_off(&[victim], true, world.draw(2) > 0),
        1 => world.crash(victim, MemoryMachine::restart),
        2 => lose_power_within(world, victim, 40).await,
        3 => world.machine(victim).fail_once_after(world.draw(40)),
        _ => {}
    }
    sleep(Duration::from_millis(world.draw(3000))).await;
}

fn is_page(path: &str) -> bool {
    path.contains("/superseded/") && !path.ends_with("manifest")
}

fn count_pages(world: &World, node: NodeId) -> usize {
    world.machine(node).image().files.keys().filter(|path| is_page(path)).count()
}
