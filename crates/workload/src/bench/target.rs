//! The cluster under test: one started for the run, one that runs here already, or one elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tallyfold_client::{Client, Status};
use tokio::task::block_in_place;

use super::Args;
use super::dashboard::{Address, Protocol};
use super::usage::{INFO, Kernel, Probe, Spread};
use crate::cluster::{DiskUsage, LocalCluster, Node, nodes_in};
use crate::faults::Relays;

/// The ways into the cluster.
pub struct Target {
    pub gateways: Vec<Client>,
    pub probe: Probe,
    pub node_count: usize,
    /// Empty for a cluster elsewhere.
    local_nodes: Vec<Node>,
    /// Present if the run has started it.
    pub started: Option<LocalCluster>,
    /// Present if the sites are to seem far apart.
    _relays: Option<Relays>,
}

/// What the nodes hold.
#[derive(Debug, Serialize)]
pub struct Storage {
    /// Each copy of a row counts.
    pub rows: Spread,
    /// Everything in the data folders.
    pub disk_bytes: Option<u64>,
    /// For each copy, on the nodes that keep no ledger if there are such.
    pub disk_bytes_a_row: Option<f64>,
}

impl Target {
    pub async fn open(args: &Args) -> Result<Self> {
        if !args.gateways.is_empty() {
            let clients =
                |urls: &[String]| urls.iter().map(|url| args.credentials.client(url)).collect();
            let (gateways, nodes): (_, Vec<_>) =
                (clients(&args.gateways), clients(&args.node_urls));
            let (probe, node_count) = (Probe::new(&nodes, None), nodes.len());
            return Ok(Self {
                gateways,
                probe,
                node_count,
                local_nodes: Vec::new(),
                started: None,
                _relays: None,
            });
        }
        if let Some(dir) = &args.cluster {
            return Self::local(nodes_in(dir)?, None);
        }
        let mut spec = args.cluster_spec(args.size().nodes)?;
        let (nodes, round_trip) = (spec.nodes, Duration::from_millis(args.fault_run.round_trip_ms));
        let relays = match round_trip.is_zero() {
            true => None,
            false => Some(Relays::start_for(&mut spec, nodes, round_trip).await?),
        };
        let cluster = block_in_place(|| LocalCluster::start(spec))?;
        Ok(Self { _relays: relays, ..Self::local(cluster.nodes()?, Some(cluster))? })
    }

    pub fn local(nodes: Vec<Node>, started: Option<LocalCluster>) -> Result<Self> {
        let kernel = watch(&nodes).context("asking the kernel what the nodes' sockets send")?;
        Ok(Self {
            gateways: nodes.iter().filter(|node| node.is("gateway")).map(Node::client).collect(),
            probe: Probe::new(&nodes.iter().map(Node::client).collect::<Vec<_>>(), Some(kernel)),
            node_count: nodes.len(),
            local_nodes: nodes,
            started,
            _relays: None,
        })
    }

    /// The gateways of each region, as they say themselves.
    pub async fn gateways_by_region(&self) -> Result<Vec<Vec<Client>>> {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for gateway in &self.gateways {
            let metrics = gateway.metrics().await.context("asking a gateway for its region")?;
            let region = metrics.by(INFO, "region").into_keys().next();
            regions.entry(region).or_default().push(gateway.clone());
        }
        Ok(regions.into_values().collect())
    }

    /// Where dashboards that speak this protocol can connect.
    pub fn addresses(&self, protocol: Protocol) -> Result<Vec<Address>> {
        if self.local_nodes.is_empty() {
            ensure!(protocol == Protocol::Http, "a cluster elsewhere is asked only over HTTP");
            return Ok(self.gateways.iter().cloned().map(Address::Remote).collect());
        }
        let gateways = self.local_nodes.iter().filter(|node| node.is("gateway"));
        Ok(gateways.map(|node| Address::Local(Box::new(node.clone()), protocol)).collect())
    }

    pub fn storage(&self, status: &Status) -> Storage {
        let mut rows: BTreeMap<_, _> = self.local_nodes.iter().map(|node| (&node.id, 0)).collect();
        for partition in &status.partitions {
            for replica in &partition.replicas {
                *rows.entry(replica).or_default() += partition.rows;
            }
        }

        let disks = self.local_nodes.iter().map(|node| (node, DiskUsage::of(&node.data_dir).bytes));
        let disks: Vec<_> = disks.collect();
        let is_only_worker = |node: &Node| node.roles == ["worker"];
        let has_only_workers = self.local_nodes.iter().any(is_only_worker);
        let (bytes, copies) = (disks.iter())
            .filter(|(node, _)| is_only_worker(node) || !has_only_workers)
            .fold((0, 0), |sums, (node, bytes)| (sums.0 + bytes, sums.1 + rows[&node.id]));
        Storage {
            rows: Spread::of(rows.into_iter().map(|(node, rows)| (node.clone(), rows as f64))),
            disk_bytes: disks.iter().map(|(_, bytes)| *bytes).reduce(|a, b| a + b),
            disk_bytes_a_row: (copies > 0).then(|| bytes as f64 / copies as f64),
        }
    }
}

#[cfg(target_os = "linux")]
fn watch(nodes: &[Node]) -> Result<Kernel> {
    Ok(super::sockets::Sockets::watch(nodes.iter().map(|node| node.peer).collect())?)
}

#[cfg(not(target_os = "linux"))]
fn watch(_: &[Node]) -> Result<Kernel> {
    anyhow::bail!("only Linux tells")
}
