//! What queries do about a worker that waits long for each core, or that stalls again and again.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::FutureExt;
use tallyfold_model::{NodeId, Version};
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Story,
    cluster::{Cluster, Reply, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_late_piece_is_repeated_and_then_moved", || moved(&FLAT, 6).boxed_local()),
    // The merger that takes over has to find out for itself that the worker is slow.
    ("a_slow_merger_loses_its_share", || moved(&DEEP, 12).boxed_local()),
    ("dashboards_leave_a_worker_that_keeps_stalling", || stuttering().boxed_local()),
    ("where_all_are_slow_nothing_is_repeated", || all_slow().boxed_local()),
    ("nothing_is_repeated_before_version_13", || before_finalizing().boxed_local()),
];

const FLAT: Setup = Setup { name: "flat", nodes: 18, sites: 3, tune: |_| {} };
const DEEP: Setup = Setup { name: "deep", tune: |it| it.query.fan_in = 3, ..FLAT };
const PARTITIONS: usize = 6;
/// Enough for a statement to be taken for a scan.
const BATCHES: u64 = 40;
const ROWS_EACH: usize = 50_000;
/// Each step of a slow worker waits so long, and a fold has several.
const STEP: Duration = Duration::from_millis(150);
const FOLD: u8 = 64;

struct Scans {
    cluster: Cluster,
    asked: AtomicUsize,
    /// The requests and replies of folds.
    messages: Arc<AtomicUsize>,
}

impl Scans {
    async fn start(setup: &'static Setup, version: Version) -> Result<Self> {
        let cluster = Cluster::start_at(setup, version).await;
        cluster.ask("CREATE TABLE t (v INT) WITH (placement = 'scattered')", None).await?;
        for seq in 0..BATCHES {
            cluster.save("t", "p", seq, &format!("v{}", "\n1".repeat(ROWS_EACH))).await?;
        }
        catch_up().await;
        let messages = Arc::new(AtomicUsize::new(0));
        let counted = messages.clone();
        cluster.wires.set_meddler(move |method, bytes| {
            counted.fetch_add(usize::from(method.id == FOLD), Relaxed);
            bytes
        });
        Ok(Self { cluster, asked: AtomicUsize::new(0), messages })
    }

    /// How long a scan takes, and who answers the calls for it. Each has a shape of its own, or the gateway
    /// would learn that simulated scans cost no CPU time.
    async fn ask(&self) -> Result<(Duration, Vec<NodeId>)> {
        let sql = format!("SELECT sum(v) AS s{} FROM t", self.asked.fetch_add(1, Relaxed));
        let (query, began) =
            (QueryRequest { cache: false, ..QueryRequest::new(sql) }, Instant::now());
        let answer = self.cluster.gateway(0).ask(query).await?;
        let stats = answer.stats.clone();
        let rows = Reply::of(answer).await?.rows;
        ensure!(rows == [[BATCHES * ROWS_EACH as u64]], "{rows:?}");
        Ok((began.elapsed(), stats.tree().into_iter().map(|edge| edge.child).collect()))
    }

    /// A worker that is no gateway. It is a merger if the tree has any.
    async fn victim(&self) -> Result<NodeId> {
        let (_, answered) = self.ask().await?;
        let calls = |node: &&NodeId| answered.iter().filter(|it| it == node).count();
        Ok(*answered.iter().filter(|node| node.0 > 0).max_by_key(calls).unwrap())
    }

    fn slow_down(&self, node: NodeId, step: Duration) {
        self.cluster.machines[node.0 as usize].slow_cores(step);
    }
}

/// Of a minute's scans, only so many may try the slow worker.
async fn moved(setup: &'static Setup, most_tries: usize) -> Result<()> {
    let scans = Scans::start(setup, Version::V13).await?;
    let victim = scans.victim().await?;
    scans.slow_down(victim, STEP);
    let mut held_up = 0;
    for _ in 0..60 {
        let next = Instant::now() + Duration::from_secs(1);
        let (took, answered) = scans.ask().await?;
        let is_merger = setup.name == DEEP.name && answered.contains(&victim);
        ensure!(took < 2 * STEP || is_merger, "{took:?} by {answered:?}");
        held_up += usize::from(took > STEP / 3);
        sleep_until(next).await;
    }
    ensure!((2..=most_tries).contains(&held_up), "{held_up} scans have tried it");

    scans.slow_down(victim, Duration::ZERO);
    sleep(Duration::from_secs(130)).await;
    ensure!(scans.ask().await?.1.contains(&victim), "it has not come back");
    Ok(())
}

async fn stuttering() -> Result<()> {
    let scans = Scans::start(&FLAT, Version::V13).await?;
    let (cluster, victim) = (&scans.cluster, scans.victim().await?);
    let dashboard = async || {
        let began = Instant::now();
        let query = QueryRequest { cache: false, ..QueryRequest::new("SELECT max(v) FROM t") };
        cluster.put_at(0, query).await.map(|_| began.elapsed())
    };
    let mut held_up = 0;
    for _ in 0..60 {
        sleep(Duration::from_millis(500)).await;
        dashboard().await?;
        sleep(Duration::from_millis(500)).await;
        cluster.wires.pause(victim);
        held_up += usize::from(dashboard().await? > STEP / 2);
        cluster.wires.resume(victim);
    }
    ensure!((2..=7).contains(&held_up), "{held_up} dashboards have met a stall");
    Ok(())
}

async fn all_slow() -> Result<()> {
    let scans = Scans::start(&FLAT, Version::V13).await?;
    (0..FLAT.nodes).for_each(|node| scans.slow_down(NodeId(node), STEP));
    let (_, usual) = scans.ask().await?;
    ensure!(usual.len() == PARTITIONS, "{usual:?}");
    for _ in 0..5 {
        scans.messages.store(0, Relaxed);
        let (_, answered) = scans.ask().await?;
        ensure!(answered.iter().all(|node| usual.contains(node)), "{answered:?}");
        ensure!(scans.messages.load(Relaxed) <= 2 * PARTITIONS, "{:?}", scans.messages);
    }
    Ok(())
}

async fn before_finalizing() -> Result<()> {
    let scans = Scans::start(&FLAT, Version::V12).await?;
    let victim = scans.victim().await?;
    scans.slow_down(victim, STEP);
    let (took, answered) = scans.ask().await?;
    ensure!(took > 2 * STEP && answered.contains(&victim), "{took:?} by {answered:?}");
    Ok(())
}
