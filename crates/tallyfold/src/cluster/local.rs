//! The commands for a cluster whose nodes are processes on this machine.

use std::{cell::Cell, fs, path::Path, time::Duration};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, future, stream};
use tallyfold_client::Client;
use tallyfold_migrate::Migration;
use tallyfold_model::NodeId;
use tokio::time::{Instant, sleep};

use super::{
    admin,
    plan::{self, Plan, Planned, Shape},
    process,
};
use crate::settings::Role;

/// Nodes that are asked how they are at once.
const AT_ONCE: usize = 64;
/// How long the nodes may take to open their data and find each other.
const STARTING: Duration = Duration::from_secs(120);
/// How often a command that waits for a migration says how that stands.
const NOTE_EVERY: Duration = Duration::from_secs(10);

/// Starts what is not running, and returns once it takes writes.
pub async fn up(dir: &Path, shape: &Shape) -> Result<Plan> {
    fs::create_dir_all(dir).with_context(|| format!("creating {}", dir.display()))?;
    let lock = plan::lock(dir)?;
    let mut plan = Plan::extended(dir, shape)?;
    // A lone node admits no other until it has been started with seeds that name more than itself.
    if let [first, second, ..] = &plan.nodes[..]
        && plan.founded
        && second.pid == 0
    {
        process::stop(first.folder()).await?;
    }
    let everyone = 0..plan.nodes.len();
    let mut started = start_missing(&mut plan, everyone).await?;
    if !plan.founded
        && let Err(error) = found(&mut plan).await
    {
        stop_all(dir).await?;
        return Err(error);
    }
    // Other commands may be what the cluster is waiting for.
    drop(lock);
    while let Err(error) = await_all(&started, "/readyz").await {
        // `retire --url` does not know of this folder, so the node is still in the plan.
        let retired = started.iter().position(|node| process::was_retired(node.folder()));
        let retired = started.swap_remove(retired.ok_or(error)?);
        eprintln!("note: {} has been retired, and is left out from now on", retired.id);
        plan = forget(dir, &retired).await?;
    }
    Ok(plan)
}

async fn found(plan: &mut Plan) -> Result<()> {
    await_all(&plan.nodes, "/healthz").await?;
    admin::found(&plan.nodes.iter().map(Planned::client).collect::<Vec<_>>()).await?;
    plan.founded = true;
    plan.save()
}

/// Returns once the node's process is serving. It may have yet to catch up, or to find a quorum.
pub async fn start(dir: &Path, id: NodeId) -> Result<()> {
    let lock = plan::lock(dir)?;
    let mut plan = Plan::load(dir)?;
    let position = plan.position(id)?;
    let started = start_missing(&mut plan, position..=position).await?;
    drop(lock);
    await_all(&started, "/healthz").await?;
    let state = if started.is_empty() { "was running already" } else { "has started" };
    println!("{id} {state}, as process {}", plan.nodes[position].pid);
    Ok(())
}

async fn start_missing(
    plan: &mut Plan,
    among: impl Iterator<Item = usize>,
) -> Result<Vec<Planned>> {
    let looks = among.map(async |position| (position, settled_pid(&plan.nodes[position]).await));
    let pids: Vec<_> = stream::iter(looks).buffered(AT_ONCE).collect().await;
    let mut started = Vec::new();
    for (position, pid) in pids {
        let node = &plan.nodes[position];
        let spawn = || process::spawn(node.folder(), &plan.settings_of(node)?);
        let running =
            pid.map_or_else(spawn, Ok).with_context(|| format!("starting {}", node.id))?;
        plan.nodes[position].pid = running;
        started.extend(pid.is_none().then(|| plan.nodes[position].clone()));
    }
    plan.save()?;
    Ok(started)
}

/// The node's process, unless it is dead or dying: one that has just been signalled takes a moment.
async fn settled_pid(node: &Planned) -> Option<u32> {
    let deadline = Instant::now() + Duration::from_secs(7);
    loop {
        let pid = process::running(node.folder())?;
        if Instant::now() > deadline || client(node).get("/healthz").await.is_ok() {
            return Some(pid);
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// Waits until each node answers at `path`, and fails as soon as one has died.
async fn await_all(nodes: &[Planned], path: &str) -> Result<()> {
    let deadline = Cell::new(Instant::now() + STARTING);
    let next_note = Cell::new(Instant::now() + NOTE_EVERY);
    let await_one = async |node: &Planned| {
        let client = client(node);
        loop {
            let outcome = admin::identity(&client, path).await;
            let Some(pid) = process::running(node.folder()) else {
                bail!("{} has stopped: {}", node.id, process::last_words(node.folder()));
            };
            let why = outcome.as_ref().err().map(ToString::to_string).unwrap_or_default();
            if why.contains(Migration::UNFINISHED) && Instant::now() > next_note.get() {
                eprintln!("note: {why}");
                // A migration takes as long as its data is large, or until an operator ends its wait.
                deadline.set(Instant::now() + STARTING);
                next_note.set(Instant::now() + NOTE_EVERY);
            }
            match outcome {
                // Whatever else holds the port may answer too.
                Ok(identity) if identity.pid == pid => return Ok(()),
                Err(why) if Instant::now() > deadline.get() => {
                    bail!("{} is not ready: {why}", node.id)
                }
                _ => sleep(Duration::from_millis(30)).await,
            }
        }
    };
    stream::iter(nodes).map(await_one).buffer_unordered(AT_ONCE).try_collect().await
}

/// Stops every node, and says how many were running.
pub async fn down(dir: &Path) -> Result<usize> {
    let _lock = plan::lock(dir)?;
    stop_all(dir).await
}

/// Goes by the folders, since an `up` that was interrupted may not have listed all that it started.
async fn stop_all(dir: &Path) -> Result<usize> {
    let stops = fs::read_dir(dir)?.map(async |entry| process::stop(&entry?.path()).await);
    let were_running: Result<Vec<_>> = future::join_all(stops).await.into_iter().collect();
    Ok(were_running?.into_iter().filter(|&was| was).count())
}

pub async fn retire(dir: &Path, id: NodeId) -> Result<()> {
    let plan = Plan::load(dir)?;
    let leaver = &plan.nodes[plan.position(id)?];
    let others = plan.with_role(Role::Gateway).filter(|gateway| gateway.id != leaver.id);
    admin::retire(&others.map(Planned::client).collect::<Vec<_>>(), id).await?;
    forget(dir, leaver).await.map(drop)
}

/// Stops a node that has retired, and takes it out of the plan.
async fn forget(dir: &Path, leaver: &Planned) -> Result<Plan> {
    let _lock = plan::lock(dir)?;
    process::stop(leaver.folder()).await?;
    let mut plan = Plan::load(dir)?;
    plan.nodes.retain(|node| node.id != leaver.id);
    plan.save()?;
    Ok(plan)
}

pub async fn status(dir: &Path) -> Result<()> {
    let plan = Plan::load(dir)?;
    let describe = async |node: &Planned| {
        let pid = process::running(node.folder());
        let state = match pid {
            None => "stopped",
            Some(_) => match client(node).get("/readyz").await {
                Ok(_) => "ready",
                Err(_) if client(node).get("/healthz").await.is_ok() => "not ready",
                Err(_) => "not answering",
            },
        };
        let roles: Vec<_> =
            node.roles.iter().map(|role| format!("{role:?}").to_lowercase()).collect();
        let pid = pid.map(|pid| pid.to_string()).unwrap_or_default();
        [&node.id, &node.site, &node.region, &roles.join(","), &node.http, &pid, state]
            .map(str::to_owned)
    };
    let rows: Vec<_> = stream::iter(&plan.nodes).map(describe).buffered(AT_ONCE).collect().await;
    let mut table =
        crate::shell::show::table(["node", "site", "region", "roles", "http", "pid", "state"]);
    println!("{}", table.add_rows(rows).trim_fmt());

    for gateway in plan.with_role(Role::Gateway) {
        let Ok(status) = client(gateway).status().await else { continue };
        let leader = status.ledger_leader.as_deref().unwrap_or("none");
        let (partitions, all) = (status.partitions.len(), status.partitions.iter());
        let rows: u64 = all.clone().map(|partition| partition.rows).sum();
        let short = all.filter(|partition| partition.under_replicated).count();
        println!(
            "ledger leader {leader}; {rows} rows in {partitions} partitions, {short} short of copies"
        );
        println!("{}", status.version);
        status.problems.iter().for_each(|problem| println!("problem: {problem}"));
        for (table, producers) in &status.clocks_ahead {
            println!("{table:?} has rows from over a day ahead, sent by {producers:?}");
        }
        break;
    }
    Ok(())
}

fn client(node: &Planned) -> Client {
    node.client().with_timeout(Duration::from_secs(3))
}
