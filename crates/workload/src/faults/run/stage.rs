//! The cluster under test, and the levers on it.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use serde_json::Value;
use tallyfold_client::{Client, Status};
use tokio::{
    net::TcpStream,
    task::block_in_place,
    time::{Instant, sleep},
};

use super::relay::Relays;
use crate::cluster::{LocalCluster, Node, Spec, nodes_in};

/// Longer than any other fault lasts, yet not long to wait for.
const REPLACE_AFTER_MS: u64 = 12_000;
/// So few that every partition seals an epoch during each fault.
const EPOCH_BATCHES: u64 = 16;
/// Short enough that most faults strike during an erasure.
const ERASE_WITHIN_MS: u64 = 9_000;
/// How long the cluster may take over anything that it must do by itself.
const PATIENCE: Duration = Duration::from_secs(120);

/// So little memory that the queries with the most groups are spilled and shuffled.
pub const CRAMPED: [&str; 2] = ["--set=gather_bytes=200000", "--set=slice_bytes=50000"];

/// A local cluster whose nodes reach each other through relays. Nodes go by their numbers.
pub struct Stage {
    pub cluster: LocalCluster,
    pub relays: Relays,
    pub gateways: Vec<Client>,
}

impl Stage {
    /// Starts a cluster that has ports for `spare` more nodes, and `round_trip` between its sites.
    pub async fn start(mut spec: Spec, spare: usize, round_trip: Duration) -> Result<Self> {
        let most = spec.nodes + spare;
        let relays = Relays::start_for(&mut spec, most, round_trip).await?;
        spec.options.push(format!("--set=replace_after_ms={REPLACE_AFTER_MS}"));
        // It comes first, so that the caller's own setting holds.
        spec.options.insert(0, format!("--set=erase_within_ms={ERASE_WITHIN_MS}"));
        spec.options.push(format!("--set=epoch_batches={EPOCH_BATCHES}"));
        let cluster = block_in_place(|| LocalCluster::start(spec))?;
        let nodes = cluster.nodes()?;
        let gateways = nodes.iter().filter(|node| node.is("gateway")).map(Node::client).collect();
        Ok(Self { cluster, relays, gateways })
    }

    /// The nodes that belong to the cluster, running or not.
    pub fn members(&self) -> Result<BTreeMap<usize, Node>> {
        members_in(self.cluster.dir())
    }

    pub fn node(&self, number: usize) -> Result<Node> {
        self.members()?.remove(&number).context("a node is gone from cluster.json")
    }

    pub fn signal(&self, nodes: &[usize], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|&number| self.node(number)?.signal(signal))
    }

    /// Kills all at once, and returns when they are gone.
    pub async fn kill(&self, nodes: &[usize]) -> Result<()> {
        self.signal(nodes, Signal::SIGKILL)?;
        for &number in nodes {
            let node = self.node(number)?;
            let is_gone = async || {
                for port in [node.peer, node.http] {
                    ensure!(TcpStream::connect(port).await.is_err(), "{} still listens", node.id);
                }
                Ok(())
            };
            eventually(is_gone).await?;
        }
        Ok(())
    }

    /// Starts nodes again, with more in their environment.
    pub fn restart(&self, nodes: &[usize], environment: &[(&str, PathBuf)]) -> Result<()> {
        for &number in nodes {
            let arguments = ["start", "--node", &self.node(number)?.id];
            block_in_place(|| self.cluster.command_with(&arguments, environment))?;
        }
        Ok(())
    }

    /// The cluster as the first gateway sees it.
    pub async fn status(&self) -> Result<Status> {
        Ok(self.gateways[0].status().await?)
    }

    /// How many elections the ledger has held, as far as the first gateway knows.
    pub async fn elections(&self) -> Result<u64> {
        Ok(self.gateways[0].metrics().await?.total("tallyfold_ledger_elections_total") as u64)
    }

    /// Returns once every node and every gateway says that all is well, and has said so for a while:
    /// it takes a moment for a node's troubles to be heard of.
    pub async fn healthy(&self) -> Result<()> {
        let members = self.members()?;
        let probes: Vec<_> = members.values().map(|node| (node, node.client())).collect();
        let probe = async |(node, client): &(&Node, Client)| {
            let client = client.with_timeout(Duration::from_secs(5));
            client.get("/readyz").await.with_context(|| format!("{} is not ready", node.id))?;
            if node.is("gateway") {
                let view: Value = serde_json::from_slice(&client.get("/v1/cluster").await?)?;
                ensure!(view["healthy"] == true, "{} sees {view}", node.id);
            }
            Ok(())
        };
        let is_steady = async || {
            for _ in 0..3 {
                sleep(Duration::from_millis(300)).await;
                try_join_all(probes.iter().map(probe)).await?;
            }
            Ok(())
        };
        eventually(is_steady).await.context("the cluster did not recover")
    }
}

impl Drop for Stage {
    /// A paused node would not hear the request to stop.
    fn drop(&mut self) {
        for number in self.members().unwrap_or_default().into_keys() {
            self.signal(&[number], Signal::SIGCONT).ok();
        }
    }
}

/// The nodes of the cluster in `dir`, by the numbers in their ids.
pub fn members_in(dir: &Path) -> Result<BTreeMap<usize, Node>> {
    let numbered = |node: Node| Ok((node.id.trim_start_matches('n').parse()?, node));
    nodes_in(dir)?.into_iter().map(numbered).collect()
}

/// Repeats a test until it passes, or fails with its last complaint.
pub async fn eventually(test: impl AsyncFn() -> Result<()>) -> Result<()> {
    let give_up = Instant::now() + PATIENCE;
    while let Err(error) = test().await {
        if Instant::now() > give_up {
            bail!("after {PATIENCE:?}: {error:#}");
        }
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}
