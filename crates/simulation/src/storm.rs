//! Many faults at once, of every kind. Nothing need work meanwhile, but nothing may go wrong.
//!
//! The one limit is that of the fault model: a single node may lose what it had made durable. Each
//! storm uses only some kinds of fault, since a bug that needs the same kind thrice is rarely found
//! by drawing from them all.

use std::time::Duration;

use tallyfold_host::{DiskImage, MemoryMachine};
use tallyfold_model::NodeId;
use tallyfold_net::{Purpose, Weather};
use tokio::{task::JoinSet, time::sleep};

use crate::world::{SITES, World};

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Kill,
    PowerLoss,
    /// The power fails between two steps of a write.
    PowerLossMidWrite,
    Pause,
    Cut,
    OneWayCut,
    FoulWeather,
    ClockJump,
    FullDisk,
    FailingSyncs,
    /// One step of a write fails, and the next works again.
    DiskHiccup,
    WipedDisk,
    /// The disk is wiped, and the power fails again at some step of its repair.
    BrokenRefill,
    OldDisk,
    Rot,
    /// One node falls behind; then a second loses its disk just as a third goes down. Of three
    /// voters or replicas, only the one that is down now knows the last writes.
    Ambush,
}

const MISHAPS: [Mishap; 16] = {
    use Mishap::*;
    [
        Kill,
        PowerLoss,
        PowerLossMidWrite,
        Pause,
        Cut,
        OneWayCut,
        FoulWeather,
        ClockJump,
        FullDisk,
        FailingSyncs,
        DiskHiccup,
        WipedDisk,
        BrokenRefill,
        OldDisk,
        Rot,
        Ambush,
    ]
};

/// Returns when the storm is over and every node has been started.
pub async fn rage(world: &World) {
    let kinds: Vec<_> = MISHAPS.into_iter().filter(|_| world.draw(2) == 0).collect();
    let unlucky = victims(world)[0];
    let longest_lull_ms = [200, 1500, 1500][world.draw(3) as usize];
    let mut mishaps = JoinSet::new();
    for _ in 0..4 + world.draw(12) {
        let mishap = world.pick(&kinds).unwrap_or(Mishap::PowerLoss);
        let victims = match mishap {
            Mishap::WipedDisk
            | Mishap::BrokenRefill
            | Mishap::OldDisk
            | Mishap::Rot
            | Mishap::Ambush => vec![unlucky],
            _ => victims(world),
        };
        let lasts =
            Duration::from_millis(world.draw([50, 1000, 1000, 6000][world.draw(4) as usize]));
        tracing::info!("storm: {mishap:?} {victims:?} for {lasts:?}");
        mishaps.spawn(strike(world.clone(), mishap, victims, lasts));
        sleep(Duration::from_millis(world.draw(longest_lull_ms))).await;
    }
    mishaps.join_all().await;
    tracing::info!("the storm ends");
    world.mend();
}

/// Mostly one node, and often the leader; at times a site, any half of the nodes, or all.
fn victims(world: &World) -> Vec<NodeId> {
    let (site, everyone) = (world.draw(SITES.into()) as u32, world.all(|_| true));
    let victims = match world.draw(12) {
        0 => everyone.clone(),
        1 => world.all(|member| member.id.0 % SITES == site),
        2 | 3 => world.all(|_| world.draw(2) == 0),
        4..7 => Vec::from_iter(world.leader()),
        _ => Vec::new(),
    };
    if victims.is_empty() { Vec::from_iter(world.pick(&everyone)) } else { victims }
}

async fn strike(world: World, mishap: Mishap, victims: Vec<NodeId>, lasts: Duration) {
    let network = &world.network;
    match mishap {
        Mishap::Cut | Mishap::OneWayCut => {
            let (both_ways, outwards) = (matches!(mishap, Mishap::Cut), world.draw(2) == 0);
            match world.pick(&world.all(|_| true)).filter(|_| world.draw(3) == 0) {
                // Some see both sides of this cut.
                Some(other) if both_ways => network.cut(victims[0], other),
                Some(other) => network.cut_one_way(victims[0], other),
                None => world.cut_off(&victims, both_ways || outwards, both_ways || !outwards),
            }
            sleep(lasts).await;
            network.heal();
        }
        Mishap::FoulWeather => {
            let share = |most_percent| world.draw(most_percent) as f64 / 100.0;
            let (loss, duplication, stragglers) = (share(20), share(50), share(30));
            let straggle = Duration::from_millis(world.draw(3000));
            let delay = world.fair_weather.delay.clone();
            network.set_weather(Weather { delay, loss, duplication, stragglers, straggle });
            sleep(2 * lasts).await;
            network.set_weather(world.fair_weather.clone());
        }
        Mishap::Ambush => {
            let others = world.all(|member| member.id != victims[0]);
            let (behind, down): (Vec<_>, _) = others.into_iter().partition(|_| world.draw(2) == 0);
            world.cut_off(&behind, true, true);
            sleep(lasts).await;
            down.iter().for_each(|&node| world.crash(node, MemoryMachine::power_loss));
            world.crash(victims[0], |machine| machine.restart_from(DiskImage::default()));
            world.start(victims[0]);
            network.heal();
            sleep(Duration::from_millis(world.draw(4000))).await;
            down.iter().for_each(|&node| world.start(node));
        }
        _ => {
            let each =
                victims.into_iter().map(|victim| strike_machine(&world, mishap, victim, lasts));
            futures::future::join_all(each).await;
        }
    }
}

async fn strike_machine(world: &World, mishap: Mishap, victim: NodeId, lasts: Duration) {
    let machine = world.machine(victim);
    match mishap {
        Mishap::Kill => world.crash(victim, MemoryMachine::restart),
        Mishap::PowerLoss => world.crash(victim, MemoryMachine::power_loss),
        Mishap::PowerLossMidWrite => lose_power_within(world, victim, 12).await,
        Mishap::WipedDisk => world.crash(victim, |it| it.restart_from(DiskImage::default())),
        Mishap::BrokenRefill => {
            world.crash(victim, |it| it.restart_from(DiskImage::default()));
            world.start(victim);
            let repair_bytes = || world.network.traffic().bytes_for(Purpose::Repair);
            let before = repair_bytes();
            for _ in (0..500).take_while(|_| repair_bytes() == before) {
                sleep(Duration::from_millis(5)).await;
            }
            lose_power_within(world, victim, 60).await;
        }
        Mishap::OldDisk => {
            let old = machine.image();
            sleep(lasts).await;
            world.crash(victim, |machine| machine.restart_from(old));
            // At once, while messages for its former self are still on their way.
            return world.start(victim);
        }
        Mishap::Rot => {
            let files: Vec<_> = (0..=world.draw(3)).map(|_| machine.flip_bit("")).collect();
            tracing::info!("rot in {files:?}");
            if world.draw(2) == 0 {
                world.crash(victim, MemoryMachine::restart);
            }
        }
        Mishap::Pause => world.network.pause(victim),
        Mishap::ClockJump => machine.jump_clock((world.draw(2000) as i64 - 1000) * 3_600_000_000),
        Mishap::FullDisk => machine.set_capacity(Some(machine.used_bytes() + world.draw(2000))),
        Mishap::FailingSyncs => machine.fail_syncs(true),
        Mishap::DiskHiccup => machine.fail_once_after(world.draw(12)),
        Mishap::Cut | Mishap::OneWayCut | Mishap::FoulWeather | Mishap::Ambush => {}
    }
    sleep(lasts).await;
    world.network.resume(victim);
    machine.set_capacity(None);
    machine.fail_syncs(false);
    world.start(victim);
}

/// Cuts the power after fewer than so many further steps of the disk, or after a second without them.
pub async fn lose_power_within(world: &World, victim: NodeId, steps: u64) {
    let machine = world.machine(victim);
    machine.halt_after(world.draw(steps));
    for _ in (0..500).take_while(|_| !machine.has_halted()) {
        sleep(Duration::from_millis(2)).await;
    }
    world.crash(victim, MemoryMachine::power_loss);
}

/// Waits until a test passes, or for some seconds.
pub async fn wait_for(test: impl Fn() -> bool) {
    for _ in (0..1200).take_while(|_| !test()) {
        sleep(Duration::from_millis(5)).await;
    }
}
