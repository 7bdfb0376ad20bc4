//! What it costs to come back: after all nodes are killed, after one is, and after a disk is lost.

use std::fs;
use std::slice;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::Value;
use tallyfold_client::{Client, Failure};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::history::{History, Windowed};
use super::report::{Figures, Unit};
use super::rig::{PATIENCE, Rig, sent_bytes};
use crate::bench::query::{Kind, Query};
use crate::bench::usage::KERNEL_RECEIVED;
use crate::cluster::Node;

/// Kills every node, starts them again, and asks Q3 until it is answered.
pub async fn restart_all(
    rig: &mut Rig,
    history: &mut History,
    figures: &mut Figures,
) -> Result<()> {
    let query_request = q3(history);
    let answer = restart_asking(rig, "Q3", figures, async |gateway| {
        history.ask(gateway, query_request, true).await
    })
    .await?;
    history.check(query_request, &[answer])
}

/// The same for any query, which the figures call by this name.
pub async fn restart_asking<T>(
    rig: &mut Rig,
    name: &str,
    figures: &mut Figures,
    ask: impl AsyncFn(&Client) -> Result<T>,
) -> Result<T> {
    let nodes = rig.cluster.nodes()?;
    rig.kill(&nodes).await?;
    let began = Instant::now();
    start(rig, &nodes)?;
    let answer = until_answered(async || ask(&nodes[0].client()).await).await?;
    figures.note(
        &format!("all killed: until {name} is answered"),
        Unit::Seconds,
        began.elapsed().as_secs_f64(),
    );
    let rest = rig.come_to_rest().await?;
    figures.note("all killed: CPU until quiet", Unit::Seconds, rest.cpu_s);
    figures.note("all killed: own memory afterwards", Unit::Mebibytes, rig.most_memory_mib()?);
    Ok(answer)
}

/// Kills one gateway, starts it again, and counts what it receives until it has answered Q3 and the
/// cluster is quiet. It needs the workers' keys only if the cluster has several partitions.
pub async fn restart_gateway(
    rig: &mut Rig,
    history: &mut History,
    figures: &mut Figures,
) -> Result<()> {
    let node = last_with_role(rig, "gateway")?;
    rig.kill(slice::from_ref(&node)).await?;
    start(rig, slice::from_ref(&node))?;
    let query_request = q3(history);
    let answer = ask_until_answered(history, &node.client(), query_request).await?;
    rig.come_to_rest().await?;

    let received_bytes = node.client().metrics().await?.total(KERNEL_RECEIVED);
    figures.note("a restarted gateway fetches", Unit::Megabytes, received_bytes / 1e6);
    history.check(query_request, &[answer])
}

/// Kills one worker, starts it on an empty disk, and waits until every batch has all its copies.
pub async fn refill_worker(
    rig: &mut Rig,
    history: &mut History,
    figures: &mut Figures,
) -> Result<()> {
    let node = last_with_role(rig, "worker")?;
    rig.kill(slice::from_ref(&node)).await?;
    fs::remove_dir_all(&node.data_dir)?;
    let others: Vec<_> = rig.cluster.nodes()?.into_iter().filter(|it| it.id != node.id).collect();
    let repair_bytes_before = sent_bytes(&others, "repair").await?;

    let began = Instant::now();
    start(rig, slice::from_ref(&node))?;
    while !is_healthy(&node.client(), &others[0].client()).await {
        ensure!(began.elapsed() < PATIENCE, "{} was not refilled in {PATIENCE:?}", node.id);
        sleep(Duration::from_millis(100)).await;
    }
    let refilled_s = began.elapsed().as_secs_f64();
    let quiet_s = (rig.come_to_rest().await?.since - began).as_secs_f64();

    let moved_bytes = sent_bytes(&others, "repair").await? - repair_bytes_before;
    let partitions = others[0].client().status().await?.partitions;
    let held = partitions.iter().filter(|partition| partition.replicas.contains(&node.id));
    let rows: u64 = held.map(|partition| partition.rows).sum();
    figures.note("refill: until healthy", Unit::Seconds, refilled_s);
    figures.note("refill: until quiet", Unit::Seconds, quiet_s);
    figures.note("refill: repair moves", Unit::Megabytes, moved_bytes / 1e6);
    figures.note("refill: repair moves for a row", Unit::Bytes, moved_bytes / rows as f64);

    // A gateway prefers the replica in its own site, so this reads the new copy.
    let gateway =
        rig.cluster.nodes()?.into_iter().find(|it| it.is("gateway") && it.site == node.site);
    let gateway = gateway.context("a site has no gateway")?.client();
    let query_request = history.over_all(Query::unfiltered(Kind::StatsByDay));
    let answer = ask_until_answered(history, &gateway, query_request).await?;
    history.check(query_request, &[answer])
}

fn q3(history: &History) -> Windowed {
    history.over_own_window(Query::unfiltered(Kind::Q3))
}

fn last_with_role(rig: &Rig, role: &str) -> Result<Node> {
    let node = rig.cluster.nodes()?.into_iter().rfind(|node| node.is(role));
    node.with_context(|| format!("the cluster has no {role}"))
}

/// Starts nodes at once. It returns when their processes serve, and they may have yet to catch up.
fn start(rig: &Rig, nodes: &[Node]) -> Result<()> {
    block_in_place(|| {
        std::thread::scope(|scope| {
            let start = |node: &Node| {
                let id = node.id.clone();
                scope.spawn(move || rig.cluster.start_node(&id))
            };
            let starting: Vec<_> = nodes.iter().map(start).collect();
            starting.into_iter().try_for_each(|it| it.join().expect("a command does not panic"))
        })
    })
}

async fn ask_until_answered(history: &History, gateway: &Client, asked: Windowed) -> Result<Bytes> {
    until_answered(async || history.ask(gateway, asked, true).await).await
}

async fn until_answered<T>(ask: impl AsyncFn() -> Result<T>) -> Result<T> {
    let give_up = Instant::now() + PATIENCE;
    let may_pass = |error: &anyhow::Error| error.downcast_ref().is_some_and(Failure::is_retryable);
    loop {
        match ask().await {
            Err(error) if may_pass(&error) && Instant::now() < give_up => {
                sleep(Duration::from_millis(20)).await;
            }
            outcome => return outcome,
        }
    }
}

/// Whether `node` is ready, and `gateway` finds that every batch has all its copies.
async fn is_healthy(node: &Client, gateway: &Client) -> bool {
    let says_healthy =
        |body: Bytes| serde_json::from_slice::<Value>(&body).is_ok_and(|it| it["healthy"] == true);
    node.get("/readyz").await.is_ok() && gateway.get("/v1/cluster").await.is_ok_and(says_healthy)
}
