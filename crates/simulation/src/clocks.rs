//! Wall clocks that are wrong together, while the machines under the ledger's time restart.
//!
//! The [fading](crate::fading) table shows whether that hurries retention, and a dropped table whether
//! it hurries a purge.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tallyfold_client::QueryRequest;
use tallyfold_host::{Machine, MemoryMachine};
use tallyfold_ingest::Format;
use tallyfold_model::{BatchId, NodeId};
use tallyfold_workload::faults::{Expect, Gateways, Load};
use tokio::time::sleep;

use crate::{audit, fading, scene, world::World};

const ROUNDS: usize = 3;
const HOUR_MICROS: i64 = 3_600_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Restart {
    None,
    Processes,
    FromImages,
    /// The machines boot in turn, so that each gets its time from the others.
    OneByOne,
    /// The ledger's time stands still meanwhile.
    AllAtOnce,
}

/// Returns once the clocks are right again, and the cluster has recovered.
pub async fn play(world: &World, load: &Load<World>) -> Result<()> {
    use Restart::*;
    let run = |sql: String| async move { world.ask(0, QueryRequest::new(&sql)).await.context(sql) };
    let mut may_be_late = false;
    for round in 0..ROUNDS {
        run(format!("CREATE TABLE spare_{round} (v INT)")).await?;
        let saving = world.visit(0, async move |front| {
            let batch = BatchId { producer: "p".into(), seq: 0 };
            front.intake.save(&format!("spare_{round}"), batch, Format::Csv, "v\n1".into()).await
        });
        saving.await?;
        let restart = world.pick(&[None, Processes, FromImages, OneByOne, AllAtOnce]);
        let restart = restart.context("there are no restarts")?;
        may_be_late |= matches!(restart, OneByOne | AllAtOnce);

        // The table is dropped under one wrong time, and waits under another.
        let mut jumps = jump(world);
        sleep(Duration::from_millis(world.draw(2000))).await;
        run(format!("DROP TABLE spare_{round}")).await?;
        jumps.extend(jump(world));
        tracing::info!("clocks: {restart:?}");
        load.fault_begins(format!("wrong clocks, {restart:?}"), Vec::new(), Expect::Outage);
        strike(world, restart).await;
        load.fault_lasts(Duration::from_millis(world.draw(4000))).await;
        audit::healthy(world).await?;
        load.fault_healed();
        jumps.into_iter().for_each(|(node, micros)| world.machine(node).jump_clock(-micros));
        sleep(Duration::from_secs(1)).await;

        run(format!("UNDROP TABLE spare_{round}")).await?;
        let rows = run(format!("SELECT v FROM spare_{round}")).await?.rows;
        ensure!(rows == [[1]], "a table that was dropped comes back with {rows:?}");
    }
    let is_on_time = async || {
        let limit = scene::ledger(world)?.catalog().table("fading")?.limit;
        let due = world.machine(NodeId(0)).wall_clock_micros() - fading::RETENTION_MICROS;
        let late = Duration::from_micros(due.saturating_sub(limit.0).max(0) as u64);
        ensure!(may_be_late || late < Duration::from_secs(3), "retention is {late:?} late");
        Ok(())
    };
    audit::eventually(is_on_time).await
}

/// Moves most clocks or all, alike or each in its own way, and says by how much.
pub fn jump(world: &World) -> Vec<(NodeId, i64)> {
    let draw = || [-9600, -48, -2, 0, 2, 48, 9600][world.draw(7) as usize] * HOUR_MICROS;
    let (common, are_alike, are_all) = (draw(), world.draw(3) > 0, world.draw(2) == 0);
    let nodes = world.all(|_| are_all || world.draw(3) > 0).into_iter();
    let jumps = Vec::from_iter(nodes.map(|it| (it, if are_alike { common } else { draw() })));
    tracing::info!("clocks jump by {jumps:?}");
    jumps.iter().for_each(|&(node, micros)| world.machine(node).jump_clock(micros));
    jumps
}

async fn strike(world: &World, restart: Restart) {
    for node in world.all(|_| true) {
        match restart {
            Restart::None => {}
            Restart::Processes => world.crash(node, MemoryMachine::restart),
            Restart::FromImages => world.crash(node, |it| it.restart_from(it.image())),
            Restart::AllAtOnce => world.crash(node, MemoryMachine::power_loss),
            Restart::OneByOne => {
                world.crash(node, MemoryMachine::power_loss);
                world.start(node);
                sleep(Duration::from_millis(world.draw(1500))).await;
            }
        }
    }
    sleep(Duration::from_millis(world.draw(2000))).await;
    world.start_all();
}
