//! What a cluster used between two moments: bytes between nodes, CPU and memory.
//!
//! The total of bytes is the kernel's. For a cluster on this machine it is asked directly; for one
//! elsewhere each node reports what its kernel told it. The parts are always the nodes' own word,
//! which is why their sum is held to the total.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde::Serialize;
use tallyfold_client::{Client, Metrics};
use tokio::time::Instant;

/// IPv4 and TCP with timestamps, on every segment, a bare ACK too.
pub const HEADER_BYTES: u64 = 20 + 20 + 12;

/// A node that takes longer is left out, so that a dead one does not stall the measurement.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(3);

pub const SENT: &str = "tallyfold_peer_sent_bytes_total";
pub const KERNEL_SENT: &str = "tallyfold_peer_kernel_sent_bytes_total";
pub const KERNEL_SEGMENTS: &str = "tallyfold_peer_kernel_sent_segments_total";
pub const KERNEL_RECEIVED: &str = "tallyfold_peer_kernel_received_bytes_total";
const CPU: &str = "process_cpu_seconds_total";
const SANDBOX_CPU: &str = "tallyfold_sandbox_cpu_seconds_total";
const MEMORY: &str = "process_resident_memory_bytes";
const SANDBOX_MEMORY: &str = "tallyfold_sandbox_memory_bytes";
pub const INFO: &str = "tallyfold_node_info";

/// What some sockets have sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wire {
    /// Retransmissions included.
    pub payload_bytes: u64,
    pub segments: u64,
    /// The largest among them; 0 if unknown.
    pub mtu: u32,
}

impl Wire {
    fn bytes(self) -> f64 {
        (self.payload_bytes + self.segments * HEADER_BYTES) as f64
    }

    fn since(self, before: Self) -> Self {
        let payload_bytes = self.payload_bytes - before.payload_bytes;
        Self { payload_bytes, segments: self.segments - before.segments, ..self }
    }
}

impl Sum for Wire {
    fn sum<I: Iterator<Item = Self>>(wires: I) -> Self {
        wires.fold(Self::default(), |a, b| Self {
            payload_bytes: a.payload_bytes + b.payload_bytes,
            segments: a.segments + b.segments,
            mtu: a.mtu.max(b.mtu),
        })
    }
}

/// Asks this machine's kernel what the nodes have sent each other so far.
pub type Kernel = Box<dyn Fn() -> std::io::Result<Wire> + Send + Sync>;

/// Reads a cluster's counters.
pub struct Probe {
    nodes: Vec<Client>,
    kernel: Option<Kernel>,
}

/// The counters at one moment.
#[derive(Debug)]
pub struct Counters {
    at: Instant,
    wire: Option<Wire>,
    nodes: Vec<Option<Metrics>>,
}

/// What was used between two moments.
#[derive(Clone, Debug, Serialize)]
pub struct Usage {
    pub seconds: f64,
    /// All that passed between nodes, with TCP/IP headers.
    pub bytes_per_s: f64,
    pub segments_per_s: f64,
    /// Known only where the kernel is asked directly.
    pub mtu: Option<u32>,
    pub cross_site_bytes_per_s: f64,
    pub kernel_payload_bytes_per_s: f64,
    /// By purpose, as the nodes count it.
    pub payload_bytes_per_s: BTreeMap<String, f64>,
    pub sent_bytes_per_s: Spread,
    pub received_payload_bytes_per_s: Spread,
    pub cores: Spread,
    /// Resident, at the second moment.
    pub memory_bytes: Spread,
    /// Nodes that did not give their counters at both moments, and are in no part.
    pub nodes_unheard: usize,
}

/// One figure over all nodes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Spread {
    pub total: f64,
    pub mean: f64,
    pub max: f64,
    /// The node with the `max`.
    pub busiest: String,
}

impl Spread {
    pub fn of(figures: impl Iterator<Item = (String, f64)>) -> Self {
        let figures: Vec<_> = figures.collect();
        let total = figures.iter().fold(0.0, |total, (_, figure)| total + figure);
        let mean = total / figures.len().max(1) as f64;
        let (busiest, max) = figures.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).unzip();
        Self { total, mean, max: max.unwrap_or(0.0), busiest: busiest.unwrap_or_default() }
    }
}

impl Probe {
    pub fn new(nodes: &[Client], kernel: Option<Kernel>) -> Self {
        Self { nodes: nodes.iter().map(|n| n.with_timeout(SCRAPE_TIMEOUT)).collect(), kernel }
    }

    pub async fn read(&self) -> Result<Counters> {
        let at = Instant::now();
        let wire = self.kernel.as_ref().map(|kernel| kernel()).transpose();
        let nodes = join_all(self.nodes.iter().map(async |node| node.metrics().await.ok())).await;
        Ok(Counters { at, wire: wire.context("reading the kernel's counters")?, nodes })
    }

    /// What is used from now until `work` is done.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> Result<(T, Usage)> {
        let before = self.read().await?;
        let result = work.await;
        Ok((result, self.read().await?.since(&before)))
    }
}

impl Counters {
    pub fn since(&self, before: &Self) -> Usage {
        let seconds = (self.at - before.at).as_secs_f64();
        let pairs = before.nodes.iter().zip(&self.nodes);
        let nodes: Vec<_> =
            pairs.filter_map(|(a, b)| Some(Node(a.as_ref()?, b.as_ref()?))).collect();
        let spread = |figure: &dyn Fn(&Node) -> f64| {
            Spread::of(nodes.iter().map(|node| (node.label("id"), figure(node))))
        };

        let direct = self.wire.zip(before.wire).map(|(after, before)| after.since(before));
        let wire = direct.unwrap_or_else(|| nodes.iter().map(|node| node.wire(None)).sum());
        let cross_site = nodes.iter().map(|node| node.wire(Some(&node.label("site"))));
        let mut payload_bytes_per_s = BTreeMap::new();
        for (purpose, bytes) in nodes.iter().flat_map(|node| node.growth(SENT, "purpose")) {
            *payload_bytes_per_s.entry(purpose).or_default() += bytes / seconds;
        }
        Usage {
            seconds,
            bytes_per_s: wire.bytes() / seconds,
            segments_per_s: wire.segments as f64 / seconds,
            mtu: direct.map(|wire| wire.mtu),
            cross_site_bytes_per_s: cross_site.sum::<Wire>().bytes() / seconds,
            kernel_payload_bytes_per_s: wire.payload_bytes as f64 / seconds,
            payload_bytes_per_s,
            sent_bytes_per_s: spread(&|node| node.wire(None).bytes() / seconds),
            received_payload_bytes_per_s: spread(&|node| node.sum(KERNEL_RECEIVED, None) / seconds),
            cores: spread(&|node| (node.sum(CPU, None) + node.sum(SANDBOX_CPU, None)) / seconds),
            memory_bytes: spread(&|node| node.1.total(MEMORY) + node.1.total(SANDBOX_MEMORY)),
            nodes_unheard: self.nodes.len() - nodes.len(),
        }
    }
}

impl Usage {
    /// The payload that the nodes counted, as a share of what the kernel did.
    pub fn nodes_over_kernel(&self) -> f64 {
        self.payload_bytes_per_s.values().sum::<f64>() / self.kernel_payload_bytes_per_s
    }

    /// They are not read at quite the same instant, so they cannot be equal.
    pub fn counters_agree(&self) -> bool {
        self.kernel_payload_bytes_per_s == 0.0 || (self.nodes_over_kernel() - 1.0).abs() <= 0.03
    }
}

/// One node's metrics, before and after.
struct Node<'a>(&'a Metrics, &'a Metrics);

impl Node<'_> {
    fn label(&self, label: &str) -> String {
        self.1.by(INFO, label).into_keys().next().unwrap_or_default()
    }

    /// How much a counter grew, for each value of a label. One that fell began again at a restart.
    fn growth(&self, name: &str, label: &str) -> impl Iterator<Item = (String, f64)> + use<> {
        let before = self.0.by(name, label);
        self.1.by(name, label).into_iter().map(move |(key, after)| {
            let before = before.get(&key).copied().filter(|&before| before <= after);
            (key, after - before.unwrap_or(0.0))
        })
    }

    fn sum(&self, name: &str, except_site: Option<&str>) -> f64 {
        let wanted = self.growth(name, "site").filter(|(site, _)| except_site != Some(site));
        wanted.map(|(_, growth)| growth).sum()
    }

    fn wire(&self, except_site: Option<&str>) -> Wire {
        let [payload_bytes, segments] =
            [KERNEL_SENT, KERNEL_SEGMENTS].map(|name| self.sum(name, except_site) as u64);
        Wire { payload_bytes, segments, mtu: 0 }
    }
}
