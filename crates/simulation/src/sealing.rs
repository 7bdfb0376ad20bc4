//! Crashes that are aimed at the steps of sealing.
//!
//! A storm meets an epoch that is half sealed only by chance. Here each round waits for one step, and
//! strikes just then: at the leader, at a holder of the partition, or at every node.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tallyfold_host::{Disk, DiskImage, MemoryMachine};
use tallyfold_model::{NodeId, PartitionId, Shard, Snapshot};
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::{sleep, timeout};

use crate::{
    audit, scene,
    storm::lose_power_within,
    world::{REPLACE_AFTER, World},
};

/// Seeds from here on tell this story.
pub const FIRST_SEED: u64 = 3_000_000;
const ROUNDS: usize = 6;
/// A partition may get no batches for a while, and the round then strikes all the same.
const STEP_PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug)]
enum Step {
    /// The ledger has closed an epoch, and the holders are about to fetch its manifest.
    Closed,
    /// A holder has written a manifest, and is about to vouch for it.
    Kept,
    /// The ledger has sealed an epoch, and is about to sweep its records away.
    Sealed,
}

#[derive(Clone, Copy, Debug)]
enum Blow {
    /// The power fails within the next few steps of the disk.
    PowerLoss,
    /// The node stays down until epochs have been sealed without it.
    LongDeath,
    /// The node is frozen meanwhile, and then acts on what it knew.
    LongPause,
    WipedDisk,
    OldDisk,
    RottenManifest,
    /// Every node loses power.
    Blackout,
}

/// Returns once the cluster has recovered from the last round.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    use Blow::*;
    load.add_rollup().await?;
    for _ in 0..ROUNDS {
        let layout = scene::ledger(world)?.layout();
        let partition = world.pick(&Vec::from_iter(layout.partitions.keys().copied()));
        let partition = partition.context("there is no partition")?;
        let holder = world.pick(&layout.partitions[&partition].replicas).context("no replica")?;
        let victim = world.leader().filter(|_| world.draw(3) == 0).unwrap_or(holder);
        let backup = world.machine(victim).image();
        sleep(Duration::from_millis(world.draw(2000))).await;

        let step = [Step::Closed, Step::Kept, Step::Sealed][world.draw(3) as usize];
        let blows = [PowerLoss, LongDeath, LongPause, WipedDisk, OldDisk, RottenManifest, Blackout];
        let blow = world.pick(&blows).context("no blow")?;
        let before = progress(world, step, partition, holder)?;
        let is_taken = async {
            while progress(world, step, partition, holder).is_ok_and(|now| now == before) {
                sleep(Duration::from_millis(2)).await;
            }
        };
        timeout(STEP_PATIENCE, is_taken).await.ok();
        tracing::info!("sealing: {blow:?} of {victim}, once {step:?} in partition {partition}");
        load.fault_begins(format!("{blow:?} when {step:?}"), Vec::new(), Expect::Outage);
        strike(world, blow, victim, backup).await;
        world.mend();
        load.fault_lasts(Duration::ZERO).await;
        audit::healthy(world).await?;
        load.fault_healed();
    }
    sleep(Duration::from_secs(1)).await;
    ensure!(scene::ledger(world)?.horizon() > Snapshot::EMPTY, "nothing was ever sealed");
    Ok(())
}

/// Some numbers that change when a step is taken.
fn progress(world: &World, step: Step, partition: PartitionId, holder: NodeId) -> Result<Vec<u64>> {
    match step {
        Step::Closed => Ok(vec![scene::ledger(world)?.last_closing(partition).0]),
        Step::Sealed => sealed(world, partition),
        Step::Kept => {
            let disk = world.machine(holder);
            let files = |shard| Ok(disk.list(&format!("manifests/{shard}"))?.len() as u64);
            disk.list("manifests")?.into_iter().map(files).collect()
        }
    }
}

/// How far each shard of a partition is sealed.
fn sealed(world: &World, partition: PartitionId) -> Result<Vec<u64>> {
    let ledger = scene::ledger(world)?;
    let sealed = |&table| ledger.sealed(Shard { table, partition }).0;
    Ok(ledger.catalog().tables.keys().map(sealed).collect())
}

async fn strike(world: &World, blow: Blow, victim: NodeId, backup: DiskImage) {
    match blow {
        Blow::PowerLoss => lose_power_within(world, victim, 24).await,
        Blow::LongDeath => world.crash(victim, MemoryMachine::power_loss),
        Blow::LongPause => world.network.pause(victim),
        Blow::WipedDisk => world.crash(victim, |it| it.restart_from(DiskImage::default())),
        Blow::OldDisk => world.crash(victim, |it| it.restart_from(backup)),
        Blow::RottenManifest => {
            (0..=world.draw(6)).for_each(|_| drop(world.machine(victim).flip_bit("manifests/")));
            world.crash(victim, MemoryMachine::restart);
        }
        Blow::Blackout => {
            let each = world.all(|_| true).into_iter().map(|it| lose_power_within(world, it, 24));
            futures::future::join_all(each).await;
        }
    }
    let is_long = matches!(blow, Blow::LongDeath | Blow::LongPause);
    sleep(if is_long { 2 * REPLACE_AFTER } else { Duration::from_millis(world.draw(500)) }).await;
}
