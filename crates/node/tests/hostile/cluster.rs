//! A small cluster in one thread, and an incarnation in which it sends every kind of message.

use std::time::Duration;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use tallyfold_host::{DiskImage, Host, MemoryMachine};
use tallyfold_ingest::Format;
use tallyfold_ledger::Storage;
use tallyfold_model::{BatchId, Code, Error, Member, NodeId, Result, Roles};
use tallyfold_net::{MemoryNetwork, Weather};
use tallyfold_node::{Caller, Config, Front, Node, json};
use tallyfold_query::{QueryRequest, RoundsConfig};
use tokio::{
    runtime::{Builder, Runtime},
    time::{Instant, sleep, timeout},
};

use crate::QUERIES;

const NODES: u32 = 4;
/// On the paused clock.
const PATIENCE: Duration = Duration::from_secs(8);
pub const TABLE: &str = "CREATE TABLE t (id BIGINT NOT NULL, ok BOOLEAN, n INT, money DECIMAL(9, 2), \
    x DOUBLE PRECISION, word TEXT, day DATE, ts TIMESTAMP) \
    WITH (time_column = 'ts', cluster_by = 'word')";
pub const VIEW: &str = "CREATE MATERIALIZED VIEW v AS \
    SELECT date_trunc('day', ts) AS d, word, sum(n) AS total FROM t GROUP BY 1, 2";

pub fn runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

fn member(number: u32) -> Member {
    let (id, roles) =
        (NodeId(number), Roles { ledger: number < 3, gateway: number < 3, worker: true });
    Member { id, site: format!("s{}", number % 3), peer: id.to_string(), roles, retiring: false }
}

async fn patiently<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(PATIENCE, work).await.map_err(|_| Error::new(Code::Timeout, "no answer"))?
}

pub struct Cluster {
    pub network: MemoryNetwork,
    nodes: Vec<(MemoryMachine, Node)>,
    rounds: RoundsConfig,
}

impl Cluster {
    pub async fn on_empty_disks() -> Self {
        Self::on(vec![DiskImage::default(); NODES as usize]).await.unwrap()
    }

    pub async fn on(disks: Vec<DiskImage>) -> Result<Self> {
        Self::with(disks, RoundsConfig::default()).await
    }

    async fn with(disks: Vec<DiskImage>, rounds: RoundsConfig) -> Result<Self> {
        let mut cluster = Self { network: MemoryNetwork::new(0), nodes: Vec::new(), rounds };
        // Time must pass, or two nodes that keep correcting each other would stop the clock.
        let delay = Duration::from_millis(2);
        cluster.network.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
        for (number, disk) in (0..).zip(disks) {
            let machine = MemoryMachine::new(number.into()).restart_from(disk);
            cluster.nodes.push(cluster.start(number, machine).await?);
        }
        Ok(cluster)
    }

    /// One that has a table, a view and some rows.
    pub async fn filled() -> Self {
        let cluster = Self::on_empty_disks().await;
        cluster.fill(TABLE).await.unwrap();
        cluster
    }

    /// The same, scattered over three partitions, where whatever can be is answered in rounds.
    pub async fn filled_for_rounds() -> Self {
        let cluster = Self::with(vec![DiskImage::default(); 9], RoundsConfig::EAGER).await.unwrap();
        let scattered = TABLE.replace("cluster_by = 'word'", "placement = 'scattered'");
        cluster.fill(&scattered).await.unwrap();
        cluster
    }

    async fn start(&self, number: u32, machine: MemoryMachine) -> Result<(MemoryMachine, Node)> {
        let (me, host) = (member(number), Host::new(machine.clone()));
        let seeds = (0..3).map(|voter| member(voter).peer).collect();
        let mut config = Config::new(me.clone(), seeds, Storage::Plain);
        (config.ledger.checkpoint_entries, config.query.fan_in) = (4, 2);
        config.query.rounds = self.rounds;
        let net = self.network.attach(&me, host.clone());
        Ok((machine, Node::start(config, host, net).await?))
    }

    pub fn disks(&self) -> Vec<DiskImage> {
        self.nodes.iter().map(|(machine, _)| machine.image()).collect()
    }

    pub fn front(&self) -> &Front {
        self.nodes[0].1.front().unwrap()
    }

    pub async fn ask(&self, sql: &str, session: Option<String>) -> Result<Vec<u8>> {
        let query = QueryRequest { session, timeout: PATIENCE / 4, ..QueryRequest::new(sql) };
        let querying = async {
            let caller = Caller::plain("test");
            json::answer(self.front().ask(query, caller).await?.0, Instant::now(), false)
                .map_ok(Vec::from)
                .try_concat()
                .await
        };
        timeout(PATIENCE, querying).await.expect("a query ends by its timeout")
    }

    async fn save(&self, seq: u64) -> Result<()> {
        let row = |id: u64| {
            let (n, day) = (id % 5, format!("2027-01-0{}", 1 + id % 3));
            format!("{id},{},{n},{id}.25,0.{id},w{},{day},{day}T0{n}:00:00Z\n", n < 2, seq % 3)
        };
        let rows: String = (seq * 9..seq * 9 + 8).map(row).collect();
        let body = format!("id,ok,n,money,x,word,day,ts\n{rows}-1,,,,,,,2027-01-01T00:00:00Z\n");
        let batch = BatchId { producer: format!("p{}", seq % 4), seq };
        // The last node is only a worker, and has its commits relayed.
        let node = if seq % 4 == 3 { self.nodes.last() } else { self.nodes.first() };
        let intake = node.unwrap().1.intake()?;
        patiently(intake.save("t", batch.clone(), Format::Csv, body.into())).await?;
        intake.home_url("t", &batch.producer).await;
        Ok(())
    }

    pub async fn fetch(&self) -> Result<RecordBatch> {
        let batch = BatchId { producer: "p1".into(), seq: 1 };
        patiently(self.front().fetcher.fetch("t", &batch, None, &mut Default::default())).await
    }

    async fn fill(&self, table: &str) -> Result<()> {
        patiently(
            self.nodes[0].1.ledger()?.init((0..self.nodes.len() as u32).map(member).collect()),
        )
        .await?;
        patiently(self.nodes[0].1.ready()).await?;
        self.ask(table, None).await?;
        self.ask(VIEW, None).await?;
        for seq in 0..12 {
            self.save(seq).await?;
        }
        Ok(())
    }

    /// Reads and writes a little of everything.
    pub async fn work(&self) -> Result<()> {
        patiently(self.nodes[0].1.ready()).await?;
        for seq in [0, 3, 20, 23] {
            self.save(seq).await?;
        }
        self.fetch().await?;
        patiently(async {
            self.front().list("t", Default::default(), None).await?.1.try_concat().await
        })
        .await?;
        patiently(async { Ok(self.front().controller.status().await) }).await?;
        self.ask(QUERIES[2], None).await.map(drop)
    }

    /// Is founded and filled, loses two disks, and works on.
    pub async fn live(&mut self) -> Result<()> {
        self.fill(TABLE).await?;
        for number in [2, 3] {
            self.nodes[number as usize].1.host().stop();
            self.nodes[number as usize] = self.start(number, MemoryMachine::new(9)).await?;
        }
        sleep(Duration::from_secs(4)).await;
        self.work().await
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for (_, node) in &self.nodes {
            node.host().stop();
            self.network.detach(node.me().id);
        }
    }
}
