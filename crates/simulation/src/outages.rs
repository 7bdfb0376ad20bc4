//! Troubles that the ledger guards against, and that a sound cluster must come out of unaided.
//!
//! Each takes longer than a storm does, or strikes all voters at once.

use std::{future::pending, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use tallyfold_host::MemoryMachine;
use tallyfold_model::NodeId;
use tallyfold_net::Weather;
use tallyfold_workload::faults::{Expect, Load};
use tokio::time::{Instant, sleep};

use crate::{
    audit::{self, eventually},
    forgetting::{accept_loss, in_site},
    scene,
    world::{REPLACE_AFTER, SITES, World},
};

/// Seeds below this tell other stories.
pub const FIRST_SEED: u64 = 4_000_000;
const ROUNDS: usize = 2;
const LONGEST_HAND_OVER: Duration = Duration::from_millis(500);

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
    /// A site stays dead until the votes have moved, and then another voter restarts or dies.
    VoterAfterSite,
    /// A site is frozen until the votes have moved, and returns only once another has died.
    SiteAfterSite,
}

/// Returns once the cluster has recovered from the last round.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    use Outage::*;
    for _ in 0..ROUNDS {
        let outages = [
            Images,
            RotEverywhere,
            HungLeader,
            SlowLinks,
            RestartBesideDead,
            VoterAfterSite,
            SiteAfterSite,
        ];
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

/// Once slow links have mended, a leader hands over to take a shorter lease, though the cluster is healthy.
async fn leader(world: &World) -> Result<NodeId> {
    let handed_over = Instant::now() + LONGEST_HAND_OVER;
    loop {
        match world.leader() {
            None if Instant::now() < handed_over => sleep(Duration::from_millis(10)).await,
            leader => return leader.context("nobody leads"),
        }
    }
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
            let machine = world.machine(leader(world).await?);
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
        Outage::VoterAfterSite => lose_voter_after_site(world).await?,
        Outage::SiteAfterSite => lose_site_after_site(world).await?,
    }
    Ok(())
}

/// Returns once the voters have adapted to a silent site, and gives those of the other sites.
async fn voters_without(world: &World, site: u32) -> Result<Vec<NodeId>> {
    let gateway = world.node(NodeId((site + 1) % SITES)).context("a gateway has stopped")?;
    let (ledger, others) =
        (gateway.ledger()?, [1, 2].map(|step| in_site(world, site + step).len()));
    // The site keeps one vote of five, or else none.
    let expected =
        if others[0].min(others[1]) >= 2 { (4, 1) } else { (3.min(others[0] + others[1]), 0) };
    let living = || Vec::from_iter(ledger.voters().into_iter().filter(|it| it.0 % SITES != site));
    let have_moved = async || {
        let voters = ledger.voters();
        ensure!((living().len(), voters.len() - living().len()) == expected, "they are {voters:?}");
        Ok(ledger.newest().await.map(drop)?)
    };
    eventually(have_moved).await.context("the voters do not adapt to a lost site")?;
    Ok(living())
}

/// Fails unless a gateway comes to get snapshots. Its queries may still lack a partition.
async fn expect_ledger(world: &World, site: u32) -> Result<()> {
    let serves = async || {
        let gateway = world.node(NodeId(site % SITES)).context("the gateway has stopped")?;
        Ok(gateway.ledger()?.newest().await.map(drop)?)
    };
    eventually(serves).await.context("the ledger has stopped")
}

async fn lose_voter_after_site(world: &World) -> Result<()> {
    let site = world.draw(SITES.into()) as u32;
    in_site(world, site).into_iter().for_each(|node| world.crash(node, MemoryMachine::power_loss));
    let voters = voters_without(world, site).await?;
    let voter = world.pick(&voters).context("nobody votes")?;
    tracing::info!("site {site} is dead, and of {voters:?}, {voter} loses power");
    world.crash(voter, MemoryMachine::power_loss);
    if voters.len() == 2 || world.draw(2) == 0 {
        world.start(voter);
    }
    let spared = (0..SITES).find(|&other| other != site && other != voter.0 % SITES);
    expect_ledger(world, spared.context("no site is left")?).await
}

async fn lose_site_after_site(world: &World) -> Result<()> {
    let site = world.draw(SITES.into()) as u32;
    in_site(world, site).into_iter().for_each(|node| world.network.pause(node));
    let voters = voters_without(world, site).await?;
    sleep(Duration::from_millis(world.draw(3000))).await;
    tracing::info!("site {site} thaws, and the next dies");
    in_site(world, site + 1).into_iter().for_each(|it| world.crash(it, MemoryMachine::power_loss));
    in_site(world, site).into_iter().for_each(|node| world.network.resume(node));
    let spared = (site + 2) % SITES;
    match (voters.len(), voters.iter().filter(|voter| voter.0 % SITES == spared).count()) {
        (2, _) => {
            // The command may take longer than one try is given, and a later one then has nothing to do.
            let operator = eventually(|| accept_loss(world, spared)).then(|_| pending());
            tokio::select! {
                biased;
                serves = expect_ledger(world, spared) => serves,
                never = operator => never,
            }
        }
        // Two of three voters have died.
        (_, 1) => Ok(()),
        _ => expect_ledger(world, spared).await,
    }
}
