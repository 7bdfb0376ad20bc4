//! A cluster in one process, on simulated disks and wires, and a record of what it acknowledged.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use tallyfold_host::{DiskImage, Host, MemoryMachine};
use tallyfold_ledger::{Commit, Config, Cursor, Follower, Ledger, Outcome, Step, Storage};
use tallyfold_model::*;
use tallyfold_net::{MemoryNetwork, Net, Weather};
use tokio::time::{sleep, timeout};

/// The slot of a second process that runs as some node, and has taken its address.
pub const TWIN: u32 = 255;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Fails the test if the work takes longer than any recovery should, in simulated time.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(ms(30_000), work).await.expect("it never happened")
}

pub async fn until(mut holds: impl FnMut() -> bool) {
    soon(async {
        while !holds() {
            sleep(ms(10)).await;
        }
    })
    .await;
}

pub async fn never<T: std::fmt::Debug>(work: impl Future<Output = T>) {
    timeout(ms(10_000), work).await.expect_err("it should have waited");
}

/// Tells a story once for each of the seeds in `LEDGER_SEEDS`, each time in a runtime of its own.
pub fn for_seeds(story: impl AsyncFn(u64)) {
    let seeds = std::env::var("LEDGER_SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(story(seed));
    }
}

/// Node `i` of a cluster in three sites, where the first three are gateways.
pub fn member(i: u32, voters: u32) -> Member {
    let roles = Roles { ledger: i < voters, gateway: i < 3, worker: true };
    Member {
        id: NodeId(i),
        site: format!("s{}", i % 3),
        peer: format!("host{i}:1"),
        roles,
        retiring: false,
    }
}

/// A replica that votes only in place of another.
pub fn gateway(i: u32) -> Member {
    Member { roles: Roles { ledger: false, gateway: true, worker: false }, ..member(i, 0) }
}

pub fn ids<const N: usize>(numbers: [u32; N]) -> Vec<NodeId> {
    numbers.map(NodeId).into()
}

pub fn table(name: &str) -> TableSpec {
    let column = Column { name: "x".into(), column_type: ColumnType::Int, nullable: true };
    TableSpec {
        name: name.into(),
        columns: vec![column],
        time_column: None,
        cluster_by: None,
        retention: None,
        placement: Placement::Packed,
        primary_key: None,
        expiry: Default::default(),
        declared: Default::default(),
    }
}

/// A gateway's means to commit batches to the table `t`.
#[derive(Clone)]
pub struct Writer {
    pub ledger: Ledger,
    id: WriterId,
}

impl Writer {
    pub async fn open(ledger: Ledger) -> Self {
        Self { id: soon(ledger.open_writer()).await.unwrap(), ledger }
    }

    pub fn request(&self, seq: u64) -> Commit {
        let layout = self.ledger.layout();
        let partition = PartitionId((seq % layout.partitions.len() as u64) as u32);
        let time = 1_800_000_000_000_000 + seq as i64;
        let keys = KeySet::Only([ClusterKey::Text(format!("district-{}", seq % 100))].into());
        Commit {
            shard: Shard { table: self.ledger.catalog().table("t").unwrap().id, partition },
            epoch: layout.partitions[&partition].epoch,
            batch: batch(seq),
            attempt: Attempt { writer: self.id, serial: seq },
            digest: Digest(u128::from(seq).to_le_bytes()),
            rows: 200,
            zone_map: ZoneMap { times: Some(TimeSpan { first: time, last: time }), keys },
            route: None,
        }
    }

    pub async fn save(&self, seq: u64) -> Result<Snapshot> {
        match self.ledger.commit(self.request(seq)).await? {
            Outcome::Saved(snapshot) | Outcome::Duplicate(snapshot) => Ok(snapshot),
            other => panic!("batch {seq}: {other:?}"),
        }
    }
}

pub fn batch(seq: u64) -> BatchId {
    BatchId { producer: format!("c{}", seq % 2000), seq }
}

/// All the batches of a span, page after page.
pub async fn all_entries(ledger: &Ledger, shard: Shard, mut span: Span) -> Result<Vec<Entry>> {
    let mut all = Vec::new();
    while let page @ [.., last] = &ledger.entries(shard, span, 100).await?[..] {
        span.after = last.snapshot;
        all.extend_from_slice(page);
    }
    Ok(all)
}

/// Checks that a replica has each acknowledged batch at its snapshot, and no batch twice.
pub async fn check(ledger: &Ledger, acknowledged: &BTreeMap<u64, Snapshot>) {
    let newest = soon(ledger.newest()).await.unwrap();
    let table = ledger.catalog().table("t").unwrap().id;
    let mut listed = BTreeMap::new();
    for status in ledger.shards(table, newest).unwrap() {
        let shard = Shard { table, partition: status.partition };
        let entries = all_entries(ledger, shard, Span::through(newest)).await.unwrap();
        assert_eq!(entries.len() as u64, status.batches);
        for entry in entries {
            assert_eq!(listed.insert(entry.batch.seq, entry.snapshot), None, "counted twice");
        }
    }
    for (&seq, snapshot) in acknowledged {
        assert_eq!(listed.get(&seq), Some(snapshot), "batch {seq}");
        assert_eq!(ledger.find(table, &batch(seq)).await.unwrap().unwrap().1.snapshot, *snapshot);
    }
}

pub struct Node {
    pub config: Config,
    pub machine: MemoryMachine,
    host: Host,
    ledger: Option<Ledger>,
    pub follower: Follower,
    pub net: Net,
}

pub struct Cluster {
    pub network: MemoryNetwork,
    pub nodes: BTreeMap<u32, Node>,
    pub acknowledged: BTreeMap<u64, Snapshot>,
    /// The versions of the nodes that are to start as another release.
    pub releases: BTreeMap<u32, VersionRange>,
    seed: u64,
    founders: u32,
}

impl Cluster {
    /// Nodes that are running and belong to no cluster, 30 ms there and back.
    pub async fn unfounded(seed: u64, members: Vec<Member>, tune: fn(&mut Config)) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let network = MemoryNetwork::new(seed);
        network.set_weather(Weather { delay: ms(15)..=ms(15), ..Weather::default() });
        let mut cluster = Self {
            network,
            nodes: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            releases: BTreeMap::new(),
            seed,
            founders: members.len() as u32,
        };
        for member in members {
            cluster.add(member.id.0, member, tune).await;
        }
        cluster
    }

    /// A cluster in service, with a table `t`.
    pub async fn new(seed: u64, nodes: u32, voters: u32, tune: fn(&mut Config)) -> Self {
        Self::of(seed, (0..nodes).map(|i| member(i, voters)).collect(), tune).await
    }

    /// The same of any members.
    pub async fn of(seed: u64, members: Vec<Member>, tune: fn(&mut Config)) -> Self {
        let cluster = Self::unfounded(seed, members.clone(), tune).await;
        soon(cluster.ledger(0).init(members)).await.unwrap();
        soon(cluster.ledger(0).transact(Step::CreateTable(table("t")).into())).await.unwrap();
        cluster.settle().await;
        cluster
    }

    pub async fn add(&mut self, slot: u32, me: Member, tune: fn(&mut Config)) {
        // The first three nodes are the seeds, as far as there are so many.
        let seeds = |nodes: u32| (0..nodes.min(3)).map(|i| member(i, 0).peer).collect::<Vec<_>>();
        let nodes = self.founders.max(slot + 1);
        for node in self
            .nodes
            .values_mut()
            .filter(|node| slot >= self.founders && node.config.seeds == seeds(slot))
        {
            node.config.seeds = seeds(nodes);
        }
        // A lone node admits no other until it runs with those seeds.
        if (self.founders, slot) == (1, 1) {
            self.restart(0).await;
        }
        let mut config = Config::new(me, seeds(nodes));
        tune(&mut config);
        self.start(slot, config, MemoryMachine::new(self.seed << 8 | u64::from(slot))).await;
    }

    async fn start(&mut self, slot: u32, config: Config, machine: MemoryMachine) {
        self.try_start(slot, config, machine).await.unwrap();
    }

    /// A node that does not start leaves nothing running.
    pub async fn try_start(
        &mut self,
        slot: u32,
        config: Config,
        machine: MemoryMachine,
    ) -> Result<()> {
        let host = Host::new(machine.clone());
        let net = match slot == TWIN {
            true => self.network.take_address(&config.me, host.clone()),
            false => self.network.attach(&config.me, host.clone()),
        };
        self.releases.get(&slot).inspect(|&&supported| net.set_supported(supported));
        let mut ledger = None;
        if config.me.roles.keeps_ledger() {
            let started = Ledger::start(config.clone(), host.clone(), net.clone(), Storage::Plain);
            ledger = Some(started.await.inspect_err(|_| host.stop())?);
        }
        let follower = Follower::start(config.clone(), host.clone(), net.clone()).await;
        let follower = follower.inspect_err(|_| host.stop())?;
        self.nodes.insert(slot, Node { config, machine, host, ledger, follower, net });
        Ok(())
    }

    pub fn kill(&self, i: u32) {
        self.nodes[&i].host.stop();
    }

    /// Cuts a node's power and starts it again.
    pub async fn restart(&mut self, i: u32) {
        self.kill(i);
        self.start(i, self.nodes[&i].config.clone(), self.nodes[&i].machine.power_loss()).await;
    }

    pub async fn restart_from(&mut self, i: u32, disk: DiskImage) {
        self.kill(i);
        self.start(i, self.nodes[&i].config.clone(), self.nodes[&i].machine.restart_from(disk))
            .await;
    }

    pub fn ledger(&self, i: u32) -> Ledger {
        self.nodes[&i].ledger.clone().unwrap()
    }

    pub fn ledgers(&self) -> impl Iterator<Item = &Ledger> {
        self.nodes.values().filter_map(|node| node.ledger.as_ref())
    }

    pub async fn settle(&self) {
        until(|| self.ledgers().all(Ledger::is_caught_up)).await;
    }

    /// Has every worker learn which cluster it belongs to, as one that runs does at once.
    pub async fn enrol_workers(&self) {
        for node in self.nodes.values() {
            soon(node.follower.next(&Cursor::new())).await.unwrap();
        }
    }

    /// The leader as node `i` knows it, once that is in service.
    pub async fn leader(&self, i: u32) -> u32 {
        soon(self.ledger(i).newest()).await.unwrap();
        self.ledger(i).leader().unwrap().0
    }

    /// Saves batches through node `i`, one after another.
    pub async fn save(&mut self, i: u32, seqs: Range<u64>) {
        let writer = Writer::open(self.ledger(i)).await;
        for seq in seqs {
            let snapshot = soon(writer.save(seq)).await.unwrap();
            assert_eq!(*self.acknowledged.entry(seq).or_insert(snapshot), snapshot);
        }
    }

    pub async fn check(&self, nodes: impl IntoIterator<Item = u32>) {
        for i in nodes {
            check(&self.ledger(i), &self.acknowledged).await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.values().for_each(|node| node.host.stop());
    }
}

/// The size of a plain index's file without its notes of the time, which belong to no table.
pub fn bytes_without_moments(index: &[u8]) -> usize {
    use tallyfold_ledger::storage::{frame, keys};
    let mut pairs: BTreeMap<Vec<u8>, Vec<u8>> = frame::first_value(index).unwrap().unwrap();
    let moments = keys::moment(i64::MIN).to_vec()..=keys::stamps(Snapshot(u64::MAX)).to_vec();
    pairs.retain(|key, _| !moments.contains(key));
    frame::seal(&pairs).len()
}
