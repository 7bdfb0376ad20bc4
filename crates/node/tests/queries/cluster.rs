//! A whole cluster of real nodes in one thread, on machines and wires in memory.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::TryStreamExt;
use serde::Deserialize;
use serde_json::Value;
use tallyfold_host::{DiskImage, Host, MemoryMachine};
use tallyfold_ingest::{Format, Intake, PlacementController, Receipt};
use tallyfold_ledger::{Ledger, Storage};
use tallyfold_model::{
    BatchId, Layout, Member, NodeId, PartitionId, Result, Roles, Snapshot, Version, VersionRange,
};
use tallyfold_net::{MemoryNetwork, Net};
use tallyfold_node::{Caller, Config, Front, Node, Writes, json};
use tallyfold_query::{
    AggregationBypass, Answer, Gateway, QueryRequest, RoundsConfig, ScanConfig, SummaryConfig,
};
use tallyfold_store::Store;
use tokio::time::{Instant, sleep, timeout};

/// How many nodes vote and are gateways. All are workers.
const GATEWAYS: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(60);

/// A shape of cluster. There is a partition for each node of a site.
pub struct Setup {
    pub name: &'static str,
    pub nodes: u32,
    pub sites: u32,
    /// Changes the defaults, to force the paths that small tables would never take.
    pub tune: fn(&mut Config),
}

impl Setup {
    fn member(&self, id: u32) -> Member {
        Member {
            id: NodeId(id),
            site: format!("s{}", id % self.sites),
            peer: format!("n{id}:1"),
            roles: Roles { ledger: id < GATEWAYS, gateway: id < GATEWAYS, worker: true },
            retiring: false,
        }
    }

    async fn boot(
        &self,
        id: u32,
        machine: &MemoryMachine,
        wires: &MemoryNetwork,
        newest: Version,
    ) -> (Node, Net) {
        let (member, host) = (self.member(id), Host::new(machine.clone()));
        let net = wires.attach(&member, host.clone());
        net.set_supported(VersionRange { newest, ..VersionRange::SUPPORTED });
        let seeds = (0..GATEWAYS.min(self.nodes)).map(|id| self.member(id).peer).collect();
        let mut config = Config::new(member, seeds, Storage::Plain);
        // So that whatever is read from a disk is read for a query or a rollup.
        config.ingest.scrub_bytes_per_second = 0;
        (self.tune)(&mut config);
        (Node::start(config, host, net.clone()).await.unwrap(), net)
    }
}

/// Every test runs on each of these.
pub const SETUPS: &[Setup] = &[
    Setup { name: "one_node", nodes: 1, sites: 1, tune: |_| {} },
    Setup { name: "three_sites", nodes: 9, sites: 3, tune: |it| it.store.segment_batches = 2 },
    Setup {
        name: "sealed",
        nodes: 4,
        sites: 2,
        tune: |it| (it.ledger.epoch_batches, it.ledger.detailed_batches) = (1, 8),
    },
    Setup { name: "deep_tree", nodes: 12, sites: 1, tune: |it| it.query.fan_in = 2 },
    Setup {
        name: "only_rows",
        nodes: 3,
        sites: 1,
        tune: |it| it.query.aggregation_bypass = AggregationBypass::Always,
    },
    SHUFFLED,
    IN_ROUNDS,
    Setup {
        name: "paged",
        nodes: 2,
        sites: 1,
        tune: |it| it.query.summaries = SummaryConfig::EAGER,
    },
    Setup { name: "forked", nodes: 1, sites: 1, tune: fork_every_scan },
    Setup {
        name: "forked_rows",
        nodes: 2,
        sites: 1,
        tune: |it| {
            fork_every_scan(it);
            it.query.aggregation_bypass = AggregationBypass::Always;
        },
    },
];

/// Each batch settles by itself, so that even a small table has several morsels.
fn fork_every_scan(config: &mut Config) {
    (config.query.scans, config.store.segment_batches) = (ScanConfig::EAGER, 1);
}

/// Every `LIMIT`, `HAVING` and exact percentile that can be is answered in rounds, through mergers.
pub const IN_ROUNDS: Setup = Setup {
    name: "in_rounds",
    nodes: 5,
    sites: 1,
    tune: |it| (it.query.rounds, it.query.fan_in) = (RoundsConfig::EAGER, 3),
};

/// Every fold spills after each batch, and every query is merged a few groups at a time.
pub const SHUFFLED: Setup = Setup {
    name: "shuffled",
    nodes: 8,
    sites: 2,
    tune: |it| (it.query.gather_bytes, it.query.slice_bytes) = (0, 2000),
};

/// What the others are compared with: one node that takes no shortcut, and folds every row.
pub const PLAIN: Setup = Setup {
    name: "plain",
    nodes: 1,
    sites: 1,
    tune: |it| {
        it.query.rollups_budget_bytes = 0;
        it.query.dictionaries_budget_bytes = 0;
        it.query.cache_budget_bytes = 0;
        it.query.aggregation_bypass = AggregationBypass::Never;
        it.store.quiet_segment_bytes = u64::MAX;
    },
};

/// An answer, as a client reads it from JSON.
#[derive(Debug, Deserialize)]
pub struct Reply {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Value>>,
    pub snapshot: Snapshot,
    pub missing: Vec<Value>,
    #[serde(default)]
    pub stats: Value,
    #[serde(default)]
    pub given_up: Vec<Value>,
    #[serde(default)]
    pub caveats: Vec<String>,
}

impl Reply {
    pub async fn of(answer: Answer) -> Result<Self> {
        let body: Vec<u8> =
            json::answer(answer, Instant::now(), false).map_ok(Vec::from).try_concat().await?;
        Ok(serde_json::from_slice(&body).expect("an answer is JSON"))
    }
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub type_name: String,
    pub exact: bool,
    #[serde(default)]
    pub bound: Value,
}

/// A value as text. Different doubles are written differently.
pub fn text(value: &Value) -> String {
    match value {
        Value::Null => "NULL".into(),
        Value::String(text) if text.is_empty() => "(empty)".into(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

pub struct Cluster {
    pub setup: &'static Setup,
    pub wires: MemoryNetwork,
    pub ledger: Ledger,
    pub machines: Vec<MemoryMachine>,
    pub stores: Vec<Store>,
    nodes: Vec<Node>,
    fronts: Vec<Front>,
    requests: AtomicUsize,
}

impl Cluster {
    /// Returns once the cluster takes writes. Its clocks show 2027-01-01, a little after midnight.
    pub async fn start(setup: &'static Setup) -> Self {
        Self::start_at(setup, VersionRange::SUPPORTED.newest).await
    }

    /// The same for one that was founded at some version, and has been upgraded but not finalized.
    pub async fn start_at(setup: &'static Setup, version: Version) -> Self {
        let machines = (0..setup.nodes).map(|id| MemoryMachine::new(id.into())).collect();
        Self::start_on(setup, machines, Some(version)).await
    }

    /// The same for one whose nodes were all stopped, and start on their disks some time after midnight.
    pub async fn reopen(setup: &'static Setup, disks: Vec<DiskImage>, later: Duration) -> Self {
        let machine = |(id, disk)| MemoryMachine::new(id).restart_from(disk);
        let machines = (0..).zip(disks).map(machine).collect();
        sleep(later).await;
        Self::start_on(setup, machines, None).await
    }

    async fn start_on(
        setup: &'static Setup,
        machines: Vec<MemoryMachine>,
        founded_at: Option<Version>,
    ) -> Self {
        let version = founded_at.unwrap_or(VersionRange::SUPPORTED.newest);
        let (wires, mut booted) = (MemoryNetwork::new(0), Vec::new());
        for (id, machine) in (0..).zip(&machines) {
            booted.push(setup.boot(id, machine, &wires, version).await);
        }
        let (nodes, nets): (Vec<_>, Vec<_>) = booted.into_iter().unzip();
        if founded_at.is_some() {
            let members = (0..setup.nodes).map(|id| setup.member(id)).collect();
            nodes[0].ledger().unwrap().init(members).await.unwrap();
        }
        for node in &nodes {
            timeout(PATIENCE, node.ready()).await.expect("a node never joins").unwrap();
        }
        nets.iter().for_each(|net| net.set_supported(VersionRange::SUPPORTED));
        let fronts = nodes.iter().filter_map(|node| node.front().ok()).cloned().collect();
        let ledger = nodes[0].ledger().unwrap().clone();
        let stores = nodes.iter().map(|node| node.store().unwrap().clone()).collect();
        Self {
            setup,
            wires,
            ledger,
            machines,
            stores,
            nodes,
            fronts,
            requests: AtomicUsize::new(0),
        }
    }

    pub fn node(&self, NodeId(id): NodeId) -> &Node {
        &self.nodes[id as usize]
    }

    pub fn kill(&self, node: NodeId) {
        self.node(node).host().stop();
    }

    /// Kills a node, and starts it again on its disk.
    pub async fn restart(&mut self, node: NodeId) {
        self.begin_incarnation(node, MemoryMachine::restart).await;
    }

    /// Cuts a node's power, and starts it again on what its disk had synced.
    pub async fn lose_power(&mut self, node: NodeId) {
        self.begin_incarnation(node, MemoryMachine::power_loss).await;
    }

    /// Kills a node, and starts it again on another disk.
    pub async fn restart_from(&mut self, node: NodeId, disk: DiskImage) {
        self.begin_incarnation(node, |machine| machine.restart_from(disk)).await;
    }

    async fn begin_incarnation(
        &mut self,
        NodeId(id): NodeId,
        next: impl FnOnce(&MemoryMachine) -> MemoryMachine,
    ) {
        self.kill(NodeId(id));
        let machine = &mut self.machines[id as usize];
        *machine = next(machine);
        let (node, _) =
            self.setup.boot(id, machine, &self.wires, VersionRange::SUPPORTED.newest).await;
        self.stores[id as usize] = node.store().unwrap().clone();
        if let Ok(front) = node.front() {
            self.fronts[id as usize] = front.clone();
        }
        if id == 0 {
            self.ledger = node.ledger().unwrap().clone();
        }
        self.nodes[id as usize] = node;
    }

    /// Each request goes to the next gateway.
    fn front(&self) -> &Front {
        &self.fronts[self.requests.fetch_add(1, Ordering::Relaxed) % self.fronts.len()]
    }

    pub async fn save(&self, table: &str, producer: &str, seq: u64, csv: &str) -> Result<Receipt> {
        let batch = BatchId { producer: producer.into(), seq };
        let save = self.front().intake.save(table, batch, Format::Csv, csv.to_owned().into());
        timeout(PATIENCE, save).await.expect("a batch is never decided")
    }

    pub async fn ask(&self, sql: &str, as_of: Option<Snapshot>) -> Result<Reply> {
        self.put(QueryRequest { as_of, ..QueryRequest::new(sql) }).await
    }

    pub async fn put(&self, query: QueryRequest) -> Result<Reply> {
        self.put_at(self.requests.fetch_add(1, Ordering::Relaxed), query).await
    }

    pub async fn put_at(&self, gateway: usize, query: QueryRequest) -> Result<Reply> {
        let (answer, _) = self.nth_front(gateway).ask(query, Caller::plain("test")).await?;
        Reply::of(answer).await
    }

    /// The same within an open transaction.
    pub async fn put_in(
        &self,
        gateway: usize,
        writes: &mut Writes,
        query: QueryRequest,
    ) -> Result<Reply> {
        let front = self.nth_front(gateway);
        Reply::of(front.ask_in(writes, query, Caller::plain("test")).await?.0).await
    }

    pub fn nth_front(&self, nth: usize) -> &Front {
        &self.fronts[nth % self.fronts.len()]
    }

    pub fn gateway(&self, nth: usize) -> &Gateway {
        &self.fronts[nth % self.fronts.len()].gateway
    }

    pub fn controller(&self) -> &PlacementController {
        &self.front().controller
    }

    pub fn intake(&self, nth: usize) -> &Intake {
        &self.fronts[nth % self.fronts.len()].intake
    }

    /// How many files all nodes have spilled to, and not yet closed.
    pub fn spills(&self) -> usize {
        self.machines.iter().map(MemoryMachine::scratch_files).sum()
    }

    pub fn layout(&self) -> Arc<Layout> {
        self.ledger.layout()
    }

    /// Where each batch of a table went, by its producer and number.
    pub async fn partitions_of(&self, table: &str) -> Result<BTreeMap<(String, u64), PartitionId>> {
        let (_, pages) = self.front().list(table, Snapshot::EMPTY, None).await?;
        let batches = pages.try_concat().await?.into_iter().filter(|batch| !batch.is_removed);
        Ok(batches.map(|batch| ((batch.producer, batch.seq), batch.partition)).collect())
    }

    /// What all nodes have read from their disks.
    pub fn read_bytes(&self) -> u64 {
        self.machines.iter().map(MemoryMachine::read_bytes).sum()
    }
}

/// Waits until the rollups of every cluster hold every batch.
pub async fn catch_up() {
    sleep(Duration::from_secs(5)).await;
}
