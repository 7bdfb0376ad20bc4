//! A cluster for one trial: loaded once, and restarted under other settings.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, Int32Array, RecordBatch};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_client::{Gateways, arrow_stream};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::bench::{Args, load::query_request, target::Target};
use crate::cluster::{LocalCluster, Node};

const UNHURRIED: Duration = Duration::from_secs(1800);
const BATCHES_AT_ONCE: usize = 12;
/// For third copies to land and replicas to hear of the last commit.
const SETTLING: Duration = Duration::from_secs(5);

pub struct Rig {
    target: Target,
    cluster: LocalCluster,
    idle_bytes_per_s: f64,
}

/// What one query cost.
pub struct Cost {
    pub bytes: u64,
    /// The payload that the busiest node took in.
    pub most_received_bytes: u64,
    pub seconds: f64,
}

impl Rig {
    pub fn start(args: &Args, nodes: usize, sites: usize, settings: &[&str]) -> Result<Self> {
        let mut spec = args.cluster_spec(nodes)?;
        spec.sites = sites;
        spec.options.extend(settings.iter().map(|setting| format!("--set={setting}")));
        let cluster = block_in_place(|| LocalCluster::start(spec))?;
        Ok(Self { target: Target::local(cluster.nodes()?, None)?, cluster, idle_bytes_per_s: 0.0 })
    }

    pub fn node_count(&self) -> usize {
        self.target.node_count
    }

    /// Makes a table of `INT`s. `batch` gives the columns of each producer's each batch.
    pub async fn load(
        &mut self,
        (table, names, placement): (&str, &[&str], &str),
        (producers, batches_each): (u64, u64),
        batch: impl Fn(u64, u64) -> Vec<Vec<i32>>,
    ) -> Result<()> {
        let columns = names.join(" INT, ");
        self.ask(&format!("CREATE TABLE {table} ({columns} INT) WITH (placement = '{placement}')"))
            .await?;
        let gateways = Gateways::new(self.target.gateways.clone());
        let save = async |nth: u64| {
            let (producer, seq) = (nth % producers, nth / producers);
            let columns = batch(producer, seq).into_iter();
            let columns = columns.map(|it| Arc::new(Int32Array::from(it)) as ArrayRef);
            let rows = RecordBatch::try_from_iter(names.iter().zip(columns))?;
            let producer = format!("p{producer}");
            let body = arrow_stream(&rows)?;
            gateways.put(table, &producer, seq, &body, UNHURRIED).await.outcome?;
            anyhow::Ok(())
        };
        let saves = stream::iter(0..producers * batches_each).map(save);
        saves.buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
        self.settle().await
    }

    /// The same data, under another rule for when rows are sent in the place of states.
    pub async fn restart(&mut self, passing: &str) -> Result<()> {
        block_in_place(|| {
            self.cluster.command(&["down"])?;
            self.cluster.command(&["up", "--set", &format!("passing={passing}")])
        })?;
        self.settle().await
    }

    async fn settle(&mut self) -> Result<()> {
        sleep(SETTLING).await;
        self.idle_bytes_per_s = self.target.probe.during(sleep(SETTLING)).await?.1.bytes_per_s;
        Ok(())
    }

    /// The JSON of an answer, with no help from any cache.
    pub async fn ask(&self, sql: &str) -> Result<Bytes> {
        let query_request = query_request(sql.into(), false, UNHURRIED);
        self.target.gateways[0].ask_unparsed(&query_request).await.with_context(|| sql.to_owned())
    }

    pub async fn measure(&self, sql: &str) -> Result<(Bytes, Cost)> {
        eprintln!("{sql}");
        let timed = async {
            let began = Instant::now();
            (self.ask(sql).await, began.elapsed().as_secs_f64())
        };
        let ((answer, seconds), usage) = self.target.probe.during(timed).await?;
        let bytes = ((usage.bytes_per_s - self.idle_bytes_per_s) * usage.seconds) as u64;
        let most_received_bytes = (usage.received_payload_bytes_per_s.max * usage.seconds) as u64;
        Ok((answer?, Cost { bytes, most_received_bytes, seconds }))
    }

    /// The most that any node has had resident since it started.
    pub fn peak_memory_mib(&self) -> Result<u64> {
        let highest = |peak: u64, node: &Node| Ok(peak.max(node.peak_resident_bytes()? >> 20));
        self.cluster.nodes()?.iter().try_fold(0, highest)
    }
}
