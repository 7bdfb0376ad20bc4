//! Most voters go back to older disks at once, and the troubles that look like that but are not.
//!
//! While a replica with the whole log survives, the cluster must come back unaided and with everything,
//! however long that replica is away, unless most voters are empty.
//! Otherwise it must answer nothing until an operator accepts the loss,
//! and then have all that the older disks knew of.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use tallyfold_client::QueryRequest;
use tallyfold_host::{DiskImage, MemoryMachine};
use tallyfold_model::NodeId;
use tallyfold_net::Weather;
use tallyfold_workload::faults::{Expect, Gateways, Load};
use tokio::time::{Instant, sleep};

use crate::{
    audit::{self, eventually},
    clocks, scene,
    tailing::Tailing,
    world::{Files, SITES, World},
};

/// Seeds from here on tell these stories.
pub const FIRST_SEED: u64 = 6_000_000;
/// From here on, clocks jump and workers join after the disks were copied, and a loss is accepted twice.
pub const FIRST_UNRULY_SEED: u64 = 7_000_000;
const ROUNDS: usize = 2;
/// Longer than any wait of the ledger that ends by itself.
const OPERATOR_TAKES: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug)]
enum Trouble {
    /// The replicas of two sites go back, and the third site may be out of reach for a while.
    Relapse,
    /// The power fails everywhere, and a site or a worker stays down. The others must serve without a
    /// worker, but without a site or the only member that never voted only at an operator's word.
    Blackout,
    RestartsInPairs,
    /// Most voters cannot sync, while all replicas of a partition are down.
    FailingDisks,
    /// The voters restart for another lease, while all replicas of a partition are down.
    SlowLinks,
}

/// Returns once the cluster has recovered from the last round.
pub async fn play(world: &World, load: &Load<World>, is_unruly: bool) -> Result<()> {
    use Trouble::*;
    for _ in 0..ROUNDS {
        let mut troubles = vec![Relapse, Relapse, Relapse, Blackout, RestartsInPairs, FailingDisks];
        troubles.extend(is_unruly.then_some(SlowLinks));
        let trouble = world.pick(&troubles).context("there are no troubles")?;
        tracing::info!("forgetting: {trouble:?}");
        load.fault_begins(format!("{trouble:?}"), Vec::new(), Expect::Outage);
        match trouble {
            Relapse => relapse(world, is_unruly).await?,
            Blackout => blackout(world).await?,
            RestartsInPairs => restart_in_pairs(world).await?,
            FailingDisks => fail_disks(world).await?,
            SlowLinks => slow_links(world).await?,
        }
        tracing::info!("the trouble ends");
        world.mend();
        load.fault_lasts(Duration::ZERO).await;
        audit::healthy(world).await?;
        load.fault_healed();
        sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

async fn up_to(world: &World, millis: u64) {
    sleep(Duration::from_millis(world.draw(millis))).await;
}

pub fn in_site(world: &World, site: u32) -> Vec<NodeId> {
    world.all(|member| member.id.0 % SITES == site % SITES)
}

/// The disks of some sites' replicas of the ledger, as they are now.
fn back_up(world: &World, is_in: impl Fn(u32) -> bool) -> Vec<(NodeId, DiskImage)> {
    let replicas = world.all(|it| it.roles.keeps_ledger() && is_in(it.id.0 % SITES));
    replicas.into_iter().map(|node| (node, world.machine(node).image())).collect()
}

/// Puts back only what a voter would have on a machine of its own, and leaves the worker's files.
fn put_back_ledger(world: &World, node: NodeId, backup: DiskImage) {
    let is_voters = |path: &str| path.starts_with("ledger") || path == "witness/replica";
    world.crash(node, |machine| {
        let rest = machine.image().files.into_iter().filter(|(path, _)| !is_voters(path));
        let old = backup.files.into_iter().filter(|(path, _)| is_voters(path));
        machine.restart_from(DiskImage { files: rest.chain(old).collect() })
    });
}

fn stir(world: &World, is_unruly: bool) {
    if is_unruly {
        clocks::jump(world);
        (0..world.draw(3)).for_each(|_| drop(world.add_node()));
    }
}

async fn relapse(world: &World, is_unruly: bool) -> Result<()> {
    let spared = world.draw(SITES.into()) as u32;
    let backups = back_up(world, |site| site != spared);
    stir(world, is_unruly);
    up_to(world, 5000).await;
    // With one site down first, nothing is committed or acknowledged without the spared one.
    let first = backups.iter().filter(|(node, _)| node.0 % SITES == (spared + 1) % SITES);
    first.for_each(|(node, _)| world.crash(*node, MemoryMachine::restart));
    eventually(|| answers(world, spared)).await?;
    sleep(Duration::from_secs(1)).await;

    let are_whole = world.draw(2) == 0;
    let is_cut_off = world.draw(4) > 0;
    tracing::info!(spared, are_whole, is_cut_off, "the other sites' replicas go back");
    let gateway = world.node(NodeId(spared)).context("the gateway has stopped")?;
    let (voters, mut emptied) = (gateway.ledger()?.voters(), BTreeMap::new());
    for (node, mut backup) in backups {
        if world.draw(6) == 0 {
            emptied.insert(node, std::mem::take(&mut backup));
        }
        match are_whole {
            true => world.crash(node, |machine| machine.restart_from(backup)),
            false => put_back_ledger(world, node, backup),
        }
    }
    world.cut_off(&in_site(world, spared), is_cut_off, is_cut_off);
    if world.draw(3) == 0 {
        in_site(world, spared).into_iter().for_each(|it| world.crash(it, MemoryMachine::restart));
    }
    world.start_all();
    up_to(world, if is_cut_off { 30_000 } else { 1000 }).await;

    // A majority without disks may have confirmed anything, so it must wait for the folders that it had.
    emptied.retain(|node, _| are_whole && voters.contains(node));
    if 2 * emptied.len() > voters.len() {
        world.mend();
        let gateways = [spared, (spared + 1) % SITES];
        wait_for_the_operator(world, gateways, &Vec::from_iter(emptied.keys().copied())).await?;
        emptied.into_iter().for_each(|(node, disk)| world.crash(node, |it| it.restart_from(disk)));
    }
    Ok(())
}

async fn answers(world: &World, gateway: u32) -> Result<()> {
    let query = QueryRequest::new("SELECT count(*) FROM records");
    Ok(world.ask(gateway as usize, query).await.map(drop)?)
}

async fn blackout(world: &World) -> Result<()> {
    let (voters, site) = (scene::voters(world).await?, world.draw(SITES.into()) as u32);
    let is_site_absent = voters.len() >= 6 || world.draw(2) == 0;
    let absent = match is_site_absent {
        true => in_site(world, site),
        false => Vec::from_iter(world.pick(&world.all(|it| !it.roles.keeps_ledger()))),
    };
    tracing::info!("{absent:?} stay down");
    world.all(|_| true).into_iter().for_each(|node| world.crash(node, MemoryMachine::power_loss));
    for node in world.all(|member| !absent.contains(&member.id)) {
        up_to(world, 500).await;
        world.start(node);
    }
    let gateways = [1, 2].map(|step| (site + step) % SITES);
    let is_only_witness_absent =
        !absent.is_empty() && absent == world.all(|it| !voters.contains(&it.id));
    if is_site_absent || is_only_witness_absent {
        wait_for_the_operator(world, gateways, &absent).await?;
        eventually(|| accept_loss(world, gateways[0])).await.context("the wait cannot be ended")?;
    }
    eventually(|| answers(world, gateways[0])).await.context("the rest do not serve")
}

/// Fails if a gateway answers during the next while, or does not say by then whom the ledger waits for
/// and which command ends the wait.
async fn wait_for_the_operator(world: &World, gateways: [u32; 2], absent: &[NodeId]) -> Result<()> {
    let operator_comes = Instant::now() + OPERATOR_TAKES;
    while Instant::now() < operator_comes {
        for gateway in gateways {
            ensure!(
                answers(world, gateway).await.is_err(),
                "n{gateway} answers without {absent:?}"
            );
        }
        sleep(Duration::from_millis(250)).await;
    }
    for gateway in gateways {
        let refusal = answers(world, gateway).await.err().context("it answers without them")?;
        let refusal = refusal.to_string();
        let names_all = absent.iter().all(|node| refusal.contains(&format!("{node},")));
        ensure!(names_all && refusal.contains("accept-loss"), "n{gateway} says only: {refusal}");
    }
    Ok(())
}

pub async fn accept_loss(world: &World, gateway: u32) -> Result<()> {
    let node = world.node(NodeId(gateway)).context("the gateway has stopped")?;
    Ok(node.ledger()?.accept_loss().await?)
}

async fn restart_in_pairs(world: &World) -> Result<()> {
    let voters = scene::voters(world).await?;
    for _ in 0..4 {
        let pair = [world.pick(&voters), world.pick(&voters)].into_iter().flatten();
        pair.for_each(|voter| world.crash(voter, MemoryMachine::power_loss));
        up_to(world, 500).await;
        world.start_all();
        up_to(world, 2000).await;
    }
    Ok(())
}

fn darken_a_partition(world: &World) -> Result<()> {
    let layout = scene::ledger(world)?.layout();
    let partition = world.pick(&Vec::from_iter(layout.partitions.values().cloned()));
    for replica in partition.context("there is no partition")?.replicas {
        world.crash(replica, MemoryMachine::power_loss);
    }
    Ok(())
}

async fn slow_links(world: &World) -> Result<()> {
    darken_a_partition(world)?;
    let delay = Duration::from_millis(150 + world.draw(200));
    world.network.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    up_to(world, 12_000).await;
    Ok(())
}

async fn fail_disks(world: &World) -> Result<()> {
    let voters = scene::voters(world).await?;
    darken_a_partition(world)?;
    let failing = voters.into_iter().filter(|_| world.draw(5) > 0);
    failing.for_each(|voter| world.machine(voter).fail_syncs(true));
    up_to(world, 8000).await;
    Ok(())
}

/// A ledger as it was, and what its clients knew then.
struct Past {
    /// The site whose replicas do not go back, and are cut off instead.
    away: Option<u32>,
    backups: Vec<(NodeId, DiskImage)>,
    manifests: Files,
    tailing: Tailing,
}

impl Past {
    async fn take(world: &World, tailing: &Tailing) -> Result<Self> {
        // The clients must know the fate of all that they have sent, and every replica too.
        for _ in 0..2 {
            tailing.audit().await?;
            sleep(Duration::from_secs(1)).await;
        }
        let away = Some(world.draw(SITES.into()) as u32).filter(|_| world.draw(3) > 0);
        Ok(Self {
            away,
            backups: back_up(world, |site| Some(site) != away),
            manifests: manifests(world),
            tailing: tailing.fork(),
        })
    }
}

fn manifests(world: &World) -> Files {
    let files = world.all(|_| true).into_iter().flat_map(|node| world.machine(node).image().files);
    files.filter(|(path, _)| path.starts_with("manifests/")).collect()
}

/// The ledger goes back for good. If it does so twice, it may forget that it has accepted a loss.
pub async fn accept_losses(world: &World, is_unruly: bool) -> Result<()> {
    let tailing = Tailing::start(world).await?;
    work_while(&tailing, sleep(Duration::from_secs(2))).await?;
    let mut past = Past::take(world, &tailing).await?;
    let tailing = go_back(world, tailing, &past, is_unruly).await?;
    if is_unruly {
        if world.draw(2) == 0 {
            past = Past::take(world, &tailing).await?;
        }
        go_back(world, tailing, &past, is_unruly).await?;
    }
    Ok(())
}

/// Gives the clients that go on from the past, once the cluster has recovered.
async fn go_back(world: &World, tailing: Tailing, past: &Past, is_unruly: bool) -> Result<Tailing> {
    let (away, afterwards) = (past.away, past.tailing.fork());
    stir(world, is_unruly);
    work_while(&tailing, sleep(Duration::from_millis(2000 + world.draw(4000)))).await?;
    tailing.audit().await?;

    let voters = scene::voters(world).await?;
    tracing::info!(away, "the other sites' replicas go back");
    away.inspect(|&site| world.cut_off(&in_site(world, site), true, true));
    past.backups.iter().for_each(|(node, backup)| put_back_ledger(world, *node, backup.clone()));
    // The workers that have been promoted since had no ledger then.
    for node in world.all(|it| it.roles.keeps_ledger() && Some(it.id.0 % SITES) != away) {
        if past.backups.iter().all(|(backed_up, _)| *backed_up != node) {
            put_back_ledger(world, node, DiskImage::default());
        }
    }
    world.start_all();
    work_while(&tailing, up_to(world, 15_000)).await?;

    // A bare majority that has restarted waits for the operator, or for the rest on empty disks.
    if let Some(site) = away.filter(|_| voters.len() < 6 && world.draw(2) == 0) {
        let replicas = world.all(|it| it.roles.keeps_ledger() && it.id.0 % SITES == site);
        replicas.into_iter().for_each(|node| put_back_ledger(world, node, DiskImage::default()));
        world.network.heal();
    }
    world.forget_manifests(&manifests(world) - &past.manifests);
    let gateway = away.map_or(0, |site| (site + 1) % SITES);
    let is_accepted = || {
        world.start_all();
        accept_loss(world, gateway)
    };
    eventually(is_accepted).await.context("the loss cannot be accepted")?;
    tracing::info!("the loss is accepted");
    let recovery = async {
        if world.draw(2) == 0 {
            let serves = || {
                world.start_all();
                answers(world, gateway)
            };
            eventually(serves).await.context("nothing is served after the loss")?;
            up_to(world, 5000).await;
        }
        tracing::info!("the trouble ends");
        world.mend();
        for node in world.all(|_| true) {
            audit::healthy(world).await?;
            world.delete_quarantined(node);
        }
        audit::healthy(world).await
    };
    work_while(&afterwards, recovery).await??;
    afterwards.audit().await.map(|()| afterwards)
}

async fn work_while<T>(tailing: &Tailing, meanwhile: impl Future<Output = T>) -> Result<T> {
    tokio::select! {
        biased;
        outcome = meanwhile => Ok(outcome),
        broken = tailing.work() => Err(broken.expect_err("the clients stop only at a broken promise")),
    }
}
