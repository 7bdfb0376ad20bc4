//! The files of rollups, key dictionaries and key directories are lost, damaged and mixed up.
//!
//! These can all be recomputed, so the fault model sets no limit: it happens on every node, running
//! or not. A file may be replaced by an older one, or by one from another replica of the same shard.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use tallyfold_host::{Disk, MemoryMachine};
use tokio::time::sleep;

use crate::{audit, world::World};

pub const FIRST_SEED: u64 = 2_000_000;
const ROUNDS: usize = 40;

/// The files of one folder at one time.
type Files = Vec<(String, Bytes)>;

/// Returns once the cluster is healthy again.
pub async fn play(world: &World) -> Result<()> {
    // Every state that any node's folder was seen in, by what the folder summarises.
    let mut attic = BTreeMap::<String, Vec<Files>>::new();
    for _ in 0..ROUNDS {
        sleep(Duration::from_millis(world.draw(2000))).await;
        let Some(node) = world.pick(&world.all(|_| true)) else { break };
        let restarts = world.draw(3) == 0;
        if restarts {
            let ends = [MemoryMachine::restart, MemoryMachine::power_loss];
            world.crash(node, ends[world.draw(2) as usize]);
        }
        let machine = world.machine(node);
        for (subject, folder) in folders(&machine)? {
            let seen = attic.entry(subject).or_default();
            let files = read(&machine, &folder)?;
            seen.push(files.clone());
            if world.draw(3) == 0 {
                let other = world.pick(seen).unwrap_or_default();
                meddle(world, &machine, &folder, &files, &other)?;
            }
        }
        world.start(node);
    }
    let has_seen_files = attic.values().flatten().any(|files| !files.is_empty());
    ensure!(has_seen_files || !world.is_cramped(), "no summary was ever written");
    audit::healthy(world).await
}

fn meddle(
    world: &World,
    disk: &MemoryMachine,
    folder: &str,
    ours: &Files,
    other: &Files,
) -> Result<()> {
    let path = |name: &str| format!("{folder}/{name}");
    let kind = world.draw(4);
    tracing::info!(folder, kind, "summaries are meddled with");
    match kind {
        0 => drop(disk.flip_bit(folder)),
        1 => world.pick(ours).iter().try_for_each(|(name, _)| disk.remove(&path(name)))?,
        // All files of the other state, or any half of them.
        _ => {
            for (name, bytes) in other.iter().filter(|_| kind == 2 || world.draw(2) == 0) {
                disk.replace(&path(name), bytes)?;
            }
        }
    }
    Ok(())
}

/// Each folder of summaries, after a name that is the same on all nodes for the same subject.
fn folders(disk: &MemoryMachine) -> Result<Vec<(String, String)>> {
    let shards = disk.list("shards")?.into_iter().filter_map(|name| {
        let (shard, _generation) = name.rsplit_once('-')?;
        Some((shard.to_owned(), format!("shards/{name}/summaries")))
    });
    let directories =
        disk.list("directories")?.into_iter().map(|name| format!("directories/{name}"));
    Ok(shards.chain(directories.map(|folder| (folder.clone(), folder))).collect())
}

fn read(disk: &MemoryMachine, folder: &str) -> Result<Files> {
    let file = |name: String| Ok((name.clone(), disk.read(&format!("{folder}/{name}"))?));
    disk.list(folder)?.into_iter().map(file).collect()
}
