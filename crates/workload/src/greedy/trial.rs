//! One statement against a working cluster, and what came of it.

use std::{
    collections::BTreeSet,
    fmt::{self, Write},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tallyfold_client::{Client, Failure, Format, QueryRequest};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::Footprint;
use crate::cluster::Node;

/// Each node's `memory_bytes`.
pub const MEMORY_BYTES: u64 = 512 << 20;
const CLIENTS: usize = 12;
const TIMEOUT: Duration = Duration::from_secs(1);
/// How long work may go on after its timeout.
const GRACE: Duration = Duration::from_secs(1);
/// For how long the cluster is then watched, and the cores that saving and the dashboard explain.
const AFTERMATH: Duration = Duration::from_millis(500);
const QUIET_CORES: f64 = 0.8;
const LONGEST_ACK: Duration = Duration::from_millis(250);
/// How long any client of the trial waits before it gives up.
const PATIENCE: Duration = Duration::from_secs(10);
const BATCHES: u64 = 20;
const BATCH_ROWS: u64 = 10_000;

/// A cluster with the tables `t`, which the statements read, and `beats`, which is written meanwhile.
pub struct Rig {
    nodes: Mutex<Vec<Node>>,
    trials: AtomicU64,
    beats: AtomicU64,
}

/// What one statement did.
#[derive(Debug, Default, Serialize)]
pub struct Outcome {
    /// `ok`, or the code of the error, for each different way in which the statement ended.
    pub endings: BTreeSet<String>,
    /// The longest that a client waited for that.
    pub slowest_ms: u64,
    /// The most that any node held, with its sandboxes.
    pub peak_bytes: u64,
    /// The longest that a batch waited for its acknowledgement.
    pub slowest_ack_ms: u64,
    /// The longest that the dashboard waited.
    pub slowest_dashboard_ms: u64,
    /// How the batches and dashboard queries failed, if any did.
    pub bystanders_failed: BTreeSet<String>,
    /// The cores that the cluster still used once the statement should have stopped.
    pub cores_afterwards: f64,
    /// Whether a node's process ended.
    pub node_died: bool,
}

impl Rig {
    /// Makes and fills the tables.
    pub async fn load(nodes: Vec<Node>) -> Result<Self> {
        let client = nodes[0].client();
        let columns = "id BIGINT, k INT, x DOUBLE PRECISION, word TEXT, note TEXT";
        client.ask(&QueryRequest::new(format!("CREATE TABLE t ({columns})"))).await?;
        client.ask(&QueryRequest::new("CREATE TABLE beats (n INT)")).await?;
        for seq in 0..BATCHES {
            let mut csv = String::from("id,k,x,word,note\n");
            for id in seq * BATCH_ROWS..(seq + 1) * BATCH_ROWS {
                let note = "ab".repeat(if id % 5000 == 0 { 50_000 } else { id as usize % 20 });
                writeln!(csv, "{id},{},{}.5,w{},{note}", id % 100, id % 9973, id % 1000)?;
            }
            let saving = client.put("t", "loader", seq, Format::Csv, csv.into());
            saving.await.context("loading the table")?;
        }
        Ok(Self { nodes: nodes.into(), trials: AtomicU64::new(0), beats: AtomicU64::new(0) })
    }

    pub(super) fn use_nodes(&self, nodes: Vec<Node>) {
        *self.nodes.lock() = nodes;
    }

    /// Has all the clients send the statement at once, and watches until it should have stopped.
    pub async fn trial(&self, sql: &str) -> Result<Outcome> {
        let nodes = self.nodes.lock().clone();
        let gateways = Vec::from_iter(nodes.iter().map(|it| it.client().with_timeout(PATIENCE)));
        let target = &gateways[self.trials.fetch_add(1, Relaxed) as usize % gateways.len()];
        let outcome = Mutex::new(Outcome::default());
        let over = CancellationToken::new();
        let attack = async {
            attack(target, sql, &nodes, &outcome).await;
            over.cancel();
        };
        let saving = gateways.iter().map(|gateway| self.keep_saving(gateway, &outcome, &over));
        let querying = gateways.iter().map(|gateway| keep_querying(gateway, &outcome, &over));
        tokio::join!(attack, join_all(saving), join_all(querying), watch(&nodes, &outcome, &over));
        Ok(outcome.into_inner())
    }

    async fn keep_saving(
        &self,
        gateway: &Client,
        outcome: &Mutex<Outcome>,
        over: &CancellationToken,
    ) {
        while over.run_until_cancelled(sleep(Duration::from_millis(20))).await.is_some() {
            let seq = self.beats.fetch_add(1, Relaxed);
            let (saved, ms) =
                timed(gateway.put("beats", "p", seq, Format::Csv, "n\n1\n".into())).await;
            let mut outcome = outcome.lock();
            outcome.slowest_ack_ms = outcome.slowest_ack_ms.max(ms);
            outcome.bystanders_failed.extend(saved.err().map(|why| format!("a batch: {why}")));
        }
    }
}

async fn attack(gateway: &Client, sql: &str, nodes: &[Node], outcome: &Mutex<Outcome>) {
    let timeout_ms = Some(TIMEOUT.as_millis() as u64);
    let query = |client| QueryRequest {
        timeout_ms,
        cache: Some(client % 4 == 0),
        ..QueryRequest::new(sql)
    };
    let began = Instant::now();
    let querying = (0..CLIENTS)
        .map(query)
        .map(|query| timed(async move { gateway.ask_unparsed(&query).await.map(drop) }));
    for (answer, ms) in join_all(querying).await {
        let mut outcome = outcome.lock();
        outcome.slowest_ms = outcome.slowest_ms.max(ms);
        outcome.endings.insert(match answer {
            Ok(()) => "ok".into(),
            Err(Failure::Refused(refusal)) => refusal.code,
            Err(_) => "broken_off".into(),
        });
    }
    sleep_until((began + TIMEOUT).min(Instant::now()) + GRACE).await;
    let cpu_time = || -> Duration {
        nodes.iter().filter_map(|node| Footprint::of(node.pid)).map(|it| it.cpu_time).sum()
    };
    let before = cpu_time();
    sleep(AFTERMATH).await;
    outcome.lock().cores_afterwards = cpu_time().saturating_sub(before).div_duration_f64(AFTERMATH);
}

async fn keep_querying(gateway: &Client, outcome: &Mutex<Outcome>, over: &CancellationToken) {
    let dashboard = QueryRequest::new("SELECT n, count(*) FROM beats GROUP BY 1 ORDER BY 1");
    while over.run_until_cancelled(sleep(Duration::from_millis(100))).await.is_some() {
        let (answer, ms) = timed(gateway.ask(&dashboard)).await;
        let mut outcome = outcome.lock();
        outcome.slowest_dashboard_ms = outcome.slowest_dashboard_ms.max(ms);
        outcome.bystanders_failed.extend(answer.err().map(|why| format!("a dashboard: {why}")));
    }
}

/// A node that grows far past its memory is killed, for the sake of the machine.
async fn watch(nodes: &[Node], outcome: &Mutex<Outcome>, over: &CancellationToken) {
    while over.run_until_cancelled(sleep(Duration::from_millis(10))).await.is_some() {
        for node in nodes {
            let bytes = Footprint::of(node.pid).map(|footprint| footprint.memory_bytes);
            if bytes > Some(8 * MEMORY_BYTES) {
                super::footprint::kill(node.pid);
            }
            let mut outcome = outcome.lock();
            outcome.node_died |= bytes.is_none();
            outcome.peak_bytes = outcome.peak_bytes.max(bytes.unwrap_or(0));
        }
    }
}

async fn timed<T>(work: impl Future<Output = T>) -> (T, u64) {
    let began = Instant::now();
    (work.await, began.elapsed().as_millis() as u64)
}

impl Outcome {
    pub(super) const HEADING: &str = "ended ms  peak MiB  ack ms  dashboard ms  cores after  how";

    /// The harms that do not depend on how fast the machine is.
    pub fn lasting_harms(&self) -> Vec<String> {
        let harms = [
            (self.node_died, "a node died"),
            (self.peak_bytes > MEMORY_BYTES / 4 * 5, "a node passed 1.25 times its memory"),
            (self.endings.contains("internal"), "it met a bug"),
        ];
        named(harms).chain(self.bystanders_failed.iter().cloned()).collect()
    }

    pub(super) fn harms(&self) -> Vec<String> {
        let harms = [
            (self.slowest_ms > (TIMEOUT + GRACE).as_millis() as u64, "its client waited too long"),
            (self.cores_afterwards > QUIET_CORES, "it went on after its timeout"),
            (self.slowest_ack_ms > LONGEST_ACK.as_millis() as u64, "a batch waited too long"),
        ];
        named(harms).chain(self.lasting_harms()).collect()
    }

    pub(super) fn has_recovered(&self) -> bool {
        !self.node_died && self.cores_afterwards <= QUIET_CORES
    }
}

fn named<const N: usize>(harms: [(bool, &str); N]) -> impl Iterator<Item = String> {
    harms.into_iter().filter(|(happened, _)| *happened).map(|(_, harm)| harm.into())
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:8}  {:8}  ", self.slowest_ms, self.peak_bytes >> 20)?;
        write!(f, "{:6}  {:12}  ", self.slowest_ack_ms, self.slowest_dashboard_ms)?;
        let endings = Vec::from_iter(self.endings.iter().map(String::as_str)).join(", ");
        write!(f, "{:11.1}  {endings:20}", self.cores_afterwards)
    }
}
