//! The syncs of some files take seconds while those of others take none, so writes finish out of order.
//!
//! That can do harm only if the power fails before the slow sync has ended, and only if a node has
//! meanwhile promised something on the strength of the quick one. A storm seldom comes to that. So most
//! rounds here stall some files, set off an election, and cut the power of all nodes while the stall lasts.
//! One node also loses its disk, so that whatever only it had synced is gone.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tallyfold_host::{DiskImage, MemoryMachine};
use tallyfold_model::NodeId;
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::sleep;

use crate::{
    audit::{self, eventually},
    storm,
    world::World,
};

/// Seeds from here on tell this story.
pub const FIRST_SEED: u64 = 8_000_000;
const ROUNDS: usize = 6;
const LONGEST_SYNC_MS: u64 = 6000;

/// Returns once the cluster has recovered from the last round.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    for _ in 0..ROUNDS {
        eventually(async || world.leader().map(drop).context("nobody leads")).await?;
        let leader = world.leader().context("nobody leads")?;
        load.fault_begins("syncs that stall".into(), Vec::new(), Expect::Outage);
        stall_some_files(world, leader);
        match world.draw(6) {
            0 => storm::rage(world).await,
            _ => unseat_and_cut_the_power(world, leader).await,
        }
        tracing::info!("the stalls end");
        for node in world.all(|_| true) {
            world.machine(node).slow_syncs(|_| Duration::ZERO);
        }
        world.mend();
        load.fault_lasts(Duration::ZERO).await;
        audit::healthy(world).await?;
        load.fault_healed();
        sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

/// Makes about half of the files slow. They are drawn one by one on each node, or else by folder and alike on
/// all nodes. A leader with a slow log sends nothing that others could get wrong, so it is often spared.
fn stall_some_files(world: &World, leader: NodeId) {
    let (is_alike, spares_leader) = (world.draw(3) > 0, world.draw(3) > 0);
    let chance = Xoshiro256PlusPlus::seed_from_u64(world.draw(u64::MAX));
    let drawn = Arc::new(Mutex::new((chance, BTreeMap::new())));
    for node in world.all(|member| member.id != leader || !spares_leader) {
        let drawn = drawn.clone();
        world.machine(node).slow_syncs(move |path| {
            let (chance, delays) = &mut *drawn.lock();
            let subject = match path.rsplit_once('/') {
                Some((folder, _)) if is_alike => folder.to_owned(),
                _ => format!("{node}:{path}"),
            };
            *delays.entry(subject).or_insert_with_key(|subject| {
                let delay_ms = chance.random_range(0..2) * chance.random_range(0..LONGEST_SYNC_MS);
                tracing::debug!(subject, delay_ms, "syncs stall");
                Duration::from_millis(delay_ms)
            })
        });
    }
}

async fn unseat_and_cut_the_power(world: &World, leader: NodeId) {
    sleep(Duration::from_millis(world.draw(500))).await;
    // A leader that hears some followers and no candidate goes on counting acknowledgements.
    let unheard = world.all(|member| member.id != leader && world.draw(2) == 0);
    let is_mute = world.draw(6) > 0;
    tracing::info!(is_mute, ?unheard, "the leader {leader} is cut off");
    world.cut_off(&[leader], is_mute, false);
    unheard.into_iter().for_each(|node| world.network.cut_one_way(node, leader));
    sleep(Duration::from_millis(world.draw(2500))).await;

    let everyone = world.all(|_| true);
    let wiped = world.pick(&everyone).filter(|_| world.draw(4) == 0).unwrap_or(leader);
    tracing::info!("the power fails, and {wiped} loses its disk");
    everyone.into_iter().for_each(|node| world.crash(node, MemoryMachine::power_loss));
    world.crash(wiped, |machine| machine.restart_from(DiskImage::default()));
}
