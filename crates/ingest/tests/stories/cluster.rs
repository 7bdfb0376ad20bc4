//! A whole cluster in one thread: real ledgers, stores and ingest, on machines and wires in memory.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, BooleanArray, RecordBatch},
    datatypes::Int64Type,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_codec::{Condition, Expression};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_ingest::{
    ClusterStatus, Config, Dictionaries, Fetcher, Format, Intake, Permit, PlacementController,
    PredicateCompiler, ProbeKeyErasure, Receipt, Relay, Replica,
};
use tallyfold_ledger::{Follower, Ledger, Outdated, Step, Storage};
use tallyfold_model::*;
use tallyfold_net::{MemoryNetwork, Purpose, Weather};
use tallyfold_store::{Status, Store, StoreConfig};
use tokio::time::{sleep, timeout};

pub const REPLACE_AFTER: Duration = Duration::from_secs(60);
/// So many seconds suffice to replace a worker.
pub const LONG_ENOUGH: u64 = REPLACE_AFTER.as_secs() + 20;
const GATEWAYS: u32 = 3;

/// Nodes 0 to 2 vote and are gateways. The others are workers, so the ledger outlives their faults.
pub struct Cluster {
    pub wires: MemoryNetwork,
    pub config: Config,
    pub store_config: StoreConfig,
    /// What the next worker to start has quarantined.
    pub former_stores: Vec<Store>,
    /// For the nodes that start from now on.
    pub seeds: Vec<String>,
    detailed_batches: u64,
    pub exceptions_bytes: usize,
    epoch_batches: u64,
    nodes: BTreeMap<u32, Node>,
}

pub struct Node {
    pub machine: MemoryMachine,
    host: Host,
    intake: Intake,
    fetcher: Option<Fetcher>,
    gateway: Option<(Ledger, PlacementController)>,
    store: Option<Store>,
    follower: Option<Follower>,
    replica: Option<Arc<Replica>>,
}

fn member(id: u32) -> Member {
    let roles = Roles { ledger: id < GATEWAYS, gateway: id < GATEWAYS, worker: id >= GATEWAYS };
    let (site, peer) = (format!("s{}", id % 3), format!("n{id}:1"));
    Member { id: NodeId(id), site, peer, roles, retiring: false }
}

pub fn table_of(column: &str) -> TableSpec {
    let column = Column { name: column.into(), column_type: ColumnType::BigInt, nullable: false };
    TableSpec {
        name: "t".into(),
        columns: vec![column],
        time_column: None,
        cluster_by: None,
        retention: None,
        placement: Placement::Scattered,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    }
}

pub fn batch(seq: u64) -> BatchId {
    BatchId { producer: "p".into(), seq }
}

pub async fn seconds(count: u64) {
    sleep(Duration::from_secs(count)).await;
}

impl Cluster {
    /// Starts with the table `t`, whose one column is `v`.
    pub async fn of(workers: u32) -> Self {
        Self::with_epochs_of(tallyfold_ledger::Config::USUAL_EPOCH_BATCHES, workers).await
    }

    pub async fn with_epochs_of(epoch_batches: u64, workers: u32) -> Self {
        let cluster = Self::founded(epoch_batches, workers).await;
        cluster.heal().await;
        cluster
    }

    /// A cluster whose ledger keeps only outlines of its epochs, each of eight batches.
    pub async fn outlining(workers: u32) -> Self {
        let mut cluster = Self::with_epochs_of(8, workers).await;
        cluster.detailed_batches = 0;
        cluster.restart_gateways().await;
        cluster
    }

    /// A cluster whose erasures are due within three seconds.
    pub async fn erasing_promptly(workers: u32) -> Self {
        let mut cluster = Self::of(workers).await;
        cluster.config.erase_within = Duration::from_secs(3);
        cluster.restart_gateways().await;
        cluster
    }

    async fn restart_gateways(&mut self) {
        for gateway in 0..GATEWAYS {
            let machine = self.kill(gateway);
            self.start(gateway, machine).await;
            self.heal().await;
        }
    }

    /// These workers keep no summaries, and nobody else says so.
    pub fn note_summaries_erased(&self) {
        for store in self.nodes.values().filter_map(|node| node.store.as_ref()) {
            let readers = store.shards().into_iter().flat_map(|it| store.local_reader(it));
            readers.for_each(|reader| reader.note_summaries_erased());
        }
    }

    /// A cluster with the table `t` that need not be healthy.
    pub async fn founded(epoch_batches: u64, workers: u32) -> Self {
        let wires = MemoryNetwork::new(1);
        let delay = Duration::from_millis(1)..=Duration::from_millis(15);
        wires.set_weather(Weather { delay, ..Weather::default() });
        let config = Config { replace_after: REPLACE_AFTER, ..Config::default() };
        let store_config =
            StoreConfig { segment_batches: 8, log_slack_bytes: 0, ..Default::default() };
        let seeds = (0..GATEWAYS).map(|id| member(id).peer).collect();
        let mut cluster = Self {
            wires,
            config,
            store_config,
            former_stores: Vec::new(),
            seeds,
            detailed_batches: u64::MAX,
            exceptions_bytes: 256 << 20,
            epoch_batches,
            nodes: BTreeMap::new(),
        };
        let ids = 0..GATEWAYS + workers;
        for id in ids.clone() {
            cluster.start(id, MemoryMachine::new(id.into())).await;
        }
        cluster.ledger(0).init(ids.map(member).collect()).await.unwrap();
        cluster.ledger(0).transact(Step::CreateTable(table_of("v")).into()).await.unwrap();
        cluster
    }

    pub async fn start(&mut self, id: u32, machine: MemoryMachine) {
        let me = member(id);
        let host = Host::new(machine.clone());
        let config = &Config { url: Some(id.to_string()), ..self.config.clone() };
        let net = self.wires.attach(&me, host.clone());
        let joining = tallyfold_ledger::Config {
            epoch_batches: self.epoch_batches,
            detailed_batches: self.detailed_batches,
            exceptions_bytes: self.exceptions_bytes,
            promotes_workers: false,
            has_quarantined: !self.former_stores.is_empty(),
            ..tallyfold_ledger::Config::new(me, self.seeds.clone())
        };
        let node = if id < GATEWAYS {
            let ledger = Ledger::start(joining, host.clone(), net.clone(), Storage::Plain);
            let ledger = ledger.await.unwrap();
            let intake =
                Intake::on_gateway(config, host.clone(), net.clone(), ledger.clone(), None);
            let controller =
                PlacementController::start(config, host.clone(), net.clone(), ledger.clone());
            // These gateways keep no keys, so they have erased them all.
            net.serve(|_, ProbeKeyErasure(_)| std::future::ready(Ok(Snapshot(u64::MAX))));
            let fetcher = Some(Fetcher::new(host.clone(), net, ledger.clone(), negatives()));
            Node {
                machine,
                host,
                intake,
                fetcher,
                gateway: Some((ledger, controller)),
                store: None,
                follower: None,
                replica: None,
            }
        } else {
            let store = Store::open(host.clone(), self.store_config.clone()).await.unwrap();
            let follower = Follower::start(joining, host.clone(), net.clone()).await.unwrap();
            let dictionaries = Dictionaries::open(config, host.clone()).await;
            let relay = Relay::new(net.clone(), follower.clone());
            let intake =
                Intake::on_worker(config, host.clone(), net.clone(), relay, dictionaries.clone());
            intake.use_store(store.clone());
            let stores = (store.clone(), std::mem::take(&mut self.former_stores));
            let replica = Replica::start(
                config,
                host.clone(),
                net,
                stores,
                follower.clone(),
                dictionaries,
                negatives(),
            );
            Node {
                machine,
                host,
                intake,
                fetcher: None,
                gateway: None,
                store: Some(store),
                follower: Some(follower),
                replica: Some(replica),
            }
        };
        self.nodes.insert(id, node);
    }

    /// Cuts a node's power, and returns its machine for the next incarnation.
    pub fn kill(&mut self, id: u32) -> MemoryMachine {
        let node = self.nodes.remove(&id).unwrap();
        node.host.stop();
        node.machine.power_loss()
    }

    /// The same after what a worker does on SIGTERM.
    pub async fn stop(&mut self, id: u32) -> MemoryMachine {
        self.nodes[&id].replica.as_ref().unwrap().note_clean_stop().await;
        self.kill(id)
    }

    pub async fn fetch(&self, gateway: u32, seq: u64) -> Result<RecordBatch> {
        self.fetcher(gateway).fetch("t", &batch(seq), None, &mut Permit::default()).await
    }

    pub fn fetcher(&self, gateway: u32) -> &Fetcher {
        self.nodes[&gateway].fetcher.as_ref().unwrap()
    }

    pub fn machine(&self, id: u32) -> &MemoryMachine {
        &self.nodes[&id].machine
    }

    pub fn store(&self, id: u32) -> &Store {
        self.nodes[&id].store.as_ref().unwrap()
    }

    pub fn outdated(&self, id: u32) -> Option<Outdated> {
        self.nodes[&id].follower.as_ref().unwrap().outdated()
    }

    pub fn ledger(&self, id: u32) -> &Ledger {
        &self.nodes[&id].gateway.as_ref().unwrap().0
    }

    pub fn intake(&self, id: u32) -> &Intake {
        &self.nodes[&id].intake
    }

    /// The node that a reply from this one would name as the home of the producer `p`.
    pub async fn home(&self, id: u32) -> u32 {
        self.intake(id).home_url("t", "p").await.unwrap().parse().unwrap()
    }

    pub fn controller(&self, id: u32) -> &PlacementController {
        &self.nodes[&id].gateway.as_ref().unwrap().1
    }

    pub async fn status(&self, id: u32) -> ClusterStatus {
        self.controller(id).status().await
    }

    pub fn replicas(&self, partition: u32) -> Vec<u32> {
        let layout = self.ledger(0).layout();
        layout.partitions[&PartitionId(partition)].replicas.iter().map(|node| node.0).collect()
    }

    pub async fn save_csv(&self, node: u32, seq: u64, csv: &str) -> Result<Receipt> {
        let save = self.intake(node).save("t", batch(seq), Format::Csv, csv.to_owned().into());
        timeout(Duration::from_secs(60), save).await.expect("the batch is never decided")
    }

    /// Saves batches, each with its own number as its row, through the first two gateways in turn.
    pub async fn save(&self, seqs: std::ops::Range<u64>) {
        for seq in seqs {
            self.save_csv(seq as u32 % 2, seq, &format!("v\n{seq}")).await.unwrap();
        }
    }

    /// Saves a batch that takes about eight bytes a row on a disk.
    pub async fn save_noise(&self, seq: u64, rows: usize) -> Result<Receipt> {
        let mut chance = SmallRng::seed_from_u64(seq);
        let rows: String = (0..rows).map(|_| format!("{}\n", chance.random::<i64>())).collect();
        self.save_csv(0, seq, &format!("v\n{rows}")).await
    }

    /// Waits until the cluster says that it is healthy.
    pub async fn heal(&self) {
        for _ in 0..100 {
            if self.status(0).await.healthy {
                return;
            }
            sleep(Duration::from_millis(200)).await;
        }
        panic!("it does not heal: {:#?}", self.status(0).await);
    }

    /// Adds up something over one worker's shards, by its store's own account.
    pub fn count(&self, id: u32, what: fn(Status) -> u64) -> u64 {
        let store = self.store(id);
        store.shards().into_iter().filter_map(|shard| store.status(shard)).map(what).sum()
    }

    pub fn total(&self, what: fn(Status) -> u64) -> u64 {
        self.nodes.range(GATEWAYS..).map(|(&id, _)| self.count(id, what)).sum()
    }

    pub fn sent_bytes(&self, purpose: Purpose) -> u64 {
        self.wires.traffic().bytes_for(purpose)
    }

    /// Checks that the live workers hold three copies of each batch, and that each can be read.
    pub async fn assert_holds(&self, batches: u64) {
        assert_eq!(self.total(held), 3 * batches);
        for seq in 0..batches {
            let rows = self.fetch(0, seq).await.unwrap();
            assert_eq!(rows.column(0).as_ref(), &arrow::array::Int64Array::from(vec![seq as i64]));
        }
    }
}

pub fn held(shard: Status) -> u64 {
    shard.batches - shard.lacking
}

pub fn uncommitted(shard: Status) -> u64 {
    shard.uncommitted
}

/// Drops the table `t`, and then makes another.
pub async fn replace_table(ledger: &Ledger, spec: TableSpec) {
    let id = ledger.catalog().table("t").unwrap().id;
    for step in [Step::DropTable { id, name: "t".into() }, Step::CreateTable(spec)] {
        ledger.transact(step.into()).await.unwrap();
    }
}

/// In these stories, every deletion is of the negative numbers.
pub fn negatives() -> PredicateCompiler {
    let test = Expression::new(vec![0], |columns, _| {
        let values = columns[0].as_primitive::<Int64Type>();
        Ok(Arc::new(BooleanArray::from_unary(values, |value| value < 0)))
    });
    Arc::new(move |_, _| Ok(vec![Condition::new(test.clone())]))
}
