//! One fault in an otherwise healthy cluster, which must leave the clients a certain service.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tallyfold_host::MemoryMachine;
use tallyfold_ledger::Ledger;
use tallyfold_model::NodeId;
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::timeout;

use crate::{
    audit::{self, eventually},
    world::{REPLACE_AFTER, SITES, World},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Crash,
    Pause,
    Cut,
    Mute,
    Deafen,
    FullDisk,
}

/// Plays one of the scenes that this cluster is large enough for.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    use Harm::*;
    let (layout, voters) = (ledger(world)?.layout(), ledger(world)?.voters());
    let keeps_data = |id| layout.partitions.values().any(|it| it.replicas.contains(&id));
    let worker = world.pick(&world.all(|it| !it.roles.keeps_ledger() && keeps_data(it.id)));
    let spares_the_quorum = |nodes: &Vec<_>| {
        2 * nodes.iter().filter(|node| voters.contains(node)).count() < voters.len()
    };
    let replicas = layout.partitions.values().map(|partition| partition.replicas.clone());
    let partition = world.pick(&Vec::from_iter(replicas.filter(spares_the_quorum)));
    let site = world.draw(SITES.into()) as u32;
    let (victims, expect) = match (world.draw(8), worker, partition) {
        (0..3, _, Some(replicas)) => (replicas, Expect::PartitionDark),
        (3, Some(worker), _) => return swap(world, load, worker).await,
        (2..6, Some(worker), _) => (vec![worker], Expect::NoFailure),
        (1 | 3 | 6, ..) => (world.all(|member| member.id.0 % SITES == site), Expect::Service),
        _ => (vec![world.leader().context("nobody leads")?], Expect::Service),
    };
    // Full disks hide no partition.
    let harms = [Crash, Pause, Cut, Mute, Deafen, FullDisk];
    let harm = harms[world.draw(if expect == Expect::PartitionDark { 5 } else { 6 }) as usize];
    let name = format!("{harm:?} {victims:?}");
    tracing::info!("scene: {name}");
    let numbers = Vec::from_iter(victims.iter().map(|victim| victim.0 as usize));
    load.fault_begins(name, numbers.clone(), expect);
    // A pause only holds back a node's messages here, and its timers go on.
    if matches!(harm, Pause | Cut | Mute | Deafen) {
        load.fault_cuts_off(&numbers);
    }
    for &victim in &victims {
        match harm {
            Crash => world.crash(victim, MemoryMachine::power_loss),
            Pause => world.network.pause(victim),
            Cut | Mute | Deafen => world.cut_off(&[victim], harm != Deafen, harm != Mute),
            FullDisk => world.machine(victim).set_capacity(Some(0)),
        }
    }
    // Long enough, at times, for the victims to be replaced.
    load.fault_lasts(REPLACE_AFTER * (1 + world.draw(3) as u32) / 2).await;
    tracing::info!("the scene ends");
    world.mend();
    audit::healthy(world).await?;
    load.fault_healed();
    Ok(())
}

/// A new worker joins. An old one is retired, or dies for good and must be replaced.
async fn swap(world: &World, load: &Load<World>, old: NodeId) -> Result<()> {
    let dies = world.draw(2) == 0;
    let name = format!("the swap of {old}, which {}", if dies { "dies" } else { "retires" });
    tracing::info!("scene: {name}");
    load.fault_begins(name, vec![old.0 as usize], Expect::NoFailure);
    world.add_node();
    if dies {
        world.remove_node(old);
        let is_replaced = async || {
            let layout = ledger(world)?.layout();
            let mut holders = layout.partitions.values().flat_map(|it| it.holders());
            ensure!(holders.all(|holder| holder != old), "{old} was not replaced: {layout:?}");
            Ok(())
        };
        eventually(is_replaced).await?;
    } else {
        see_off(world, old).await?;
    }
    load.fault_lasts(Duration::ZERO).await;
    audit::healthy(world).await?;
    load.fault_healed();
    Ok(())
}

/// Asks that a node retire, and says whether it is still a member.
pub async fn retire(world: &World, node: NodeId) -> Result<bool> {
    let gateway = world.node(NodeId(0)).context("a gateway has stopped")?;
    Ok(timeout(Duration::from_secs(2), gateway.front()?.retire(node)).await??.is_some())
}

/// Retires a node, waits until it has left, and throws its disk away.
pub async fn see_off(world: &World, node: NodeId) -> Result<()> {
    let has_left = async || {
        world.start_all();
        ensure!(!retire(world, node).await?, "{node} has not left: {:?}", ledger(world)?.layout());
        Ok(())
    };
    eventually(has_left).await?;
    world.remove_node(node);
    Ok(())
}

/// As the first gateway knows them. It knows none while its replica restarts with another lease.
pub async fn voters(world: &World) -> Result<Vec<NodeId>> {
    let knows_some = async || {
        ensure!(!ledger(world)?.voters().is_empty(), "nobody votes");
        Ok(())
    };
    eventually(knows_some).await?;
    Ok(ledger(world)?.voters())
}

/// The first gateway's replica.
pub fn ledger(world: &World) -> Result<Ledger> {
    Ok(world.node(NodeId(0)).context("a gateway has stopped")?.ledger()?.clone())
}
