//! How far each partition is saved, and the metrics that follow from that.

use std::{collections::BTreeMap, convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use axum::{Router, extract::State, response::IntoResponse, routing::get};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use tallyfold_query::DEFAULT_MEMORY_BYTES;
use tokio::{
    net::TcpListener,
    time::{Instant, sleep, timeout},
};

use super::{Partition, topic::Topic};
use crate::http::{Server, exposition};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const REPORT_EVERY: Duration = Duration::from_secs(30);
/// Brokers that take longer than this to list their offsets count as out of reach.
const BROKERS_PATIENCE: Duration = Duration::from_secs(5);

/// A partition that has records to read, and saves none for so much longer than a round, is reported.
const STALL: Duration = Duration::from_secs(15);

/// What has become of a record.
#[derive(Clone, Copy)]
pub enum Fate {
    Saved,
    DeadLetter,
    /// It has no value, and is no tombstone for a keyed table.
    Empty,
    /// It was older than the table's retention.
    Expired,
    /// Kafka deleted its offset before it was read.
    Deleted,
}

impl Fate {
    /// In the order of the variants.
    const NAMES: [&str; 5] = ["saved", "dead_letter", "empty", "expired", "deleted"];
}

#[derive(Default)]
pub struct Progress {
    partitions: Mutex<BTreeMap<Partition, Position>>,
    records: [Counter; Fate::NAMES.len()],
    conflicts: Counter,
    brokers_up: Gauge,
}

#[derive(Clone, Copy, Default)]
struct Position {
    /// The table's offset is at least this.
    saved: u64,
    /// How far the partition could be read at the last look.
    end: Option<u64>,
}

impl Position {
    fn lag(self) -> Option<u64> {
        Some(self.end?.saturating_sub(self.saved))
    }
}

impl Progress {
    pub fn saved(&self, partition: Partition) -> u64 {
        self.partitions.lock().get(&partition).map_or(0, |position| position.saved)
    }

    pub fn all_saved(&self) -> Vec<(Partition, u64)> {
        self.partitions.lock().iter().map(|(&partition, it)| (partition, it.saved)).collect()
    }

    pub fn note_saved(&self, partition: Partition, offset: u64) {
        let mut partitions = self.partitions.lock();
        let position = partitions.entry(partition).or_default();
        position.saved = position.saved.max(offset);
    }

    pub fn count(&self, fate: Fate, records: usize) {
        self.records[fate as usize].inc_by(records as u64);
    }

    pub fn count_conflict(&self) {
        self.conflicts.inc();
    }

    /// Keeps the partitions' ends current. It asks for them itself, so that the lag still grows while
    /// nothing can be saved and the reader has stopped fetching.
    pub async fn watch(&self, topic: &Topic, linger: Duration) -> Infallible {
        let mut waiting = BTreeMap::new();
        let mut reported = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            let partitions = Vec::from_iter(self.partitions.lock().keys().copied());
            let listed = timeout(BROKERS_PATIENCE, topic.stable_ends(&partitions)).await;
            let ends = listed.ok().and_then(Result::ok);
            self.brokers_up.set(ends.is_some().into());
            if ends.is_none() {
                tracing::warn!("some partitions of {:?} are out of reach", topic.name);
            }
            for (partition, end) in ends.into_iter().flatten() {
                self.partitions.lock().entry(partition).or_default().end = Some(end);
            }
            let stalled = self.stalled(&mut waiting, linger + STALL);
            if !stalled.is_empty() {
                // The library does not pass on a broker's refusal to serve a partition.
                tracing::warn!(
                    "the partitions {stalled:?} of {:?} have records, and none is being saved; if the cluster is well, \
                    see that Kafka's user may Read the topic",
                    topic.name
                );
            }
            if reported.elapsed() >= REPORT_EVERY {
                reported = Instant::now();
                self.report();
            }
        }
    }

    /// The partitions that have lagged at one offset for so long. `waiting` has when each began to, or was last reported.
    fn stalled(
        &self,
        waiting: &mut BTreeMap<(Partition, u64), Instant>,
        patience: Duration,
    ) -> Vec<Partition> {
        let partitions = self.partitions.lock();
        let lagging = partitions
            .iter()
            .filter(|(_, it)| it.lag() > Some(0))
            .map(|(&partition, it)| (partition, it.saved));
        *waiting = lagging
            .map(|key| (key, waiting.get(&key).copied().unwrap_or_else(Instant::now)))
            .collect();
        waiting
            .extract_if(.., |_, since| since.elapsed() > patience)
            .map(|((partition, _), _)| partition)
            .collect()
    }

    /// Logs the totals since the start.
    pub fn report(&self) {
        let lag: u64 = self.partitions.lock().values().filter_map(|it| it.lag()).sum();
        let [saved, dead_letter, empty, expired, deleted] =
            self.records.each_ref().map(Counter::get);
        tracing::info!(saved, dead_letter, empty, expired, deleted, lag, "records so far");
    }

    pub async fn serve(self: &Arc<Self>, address: SocketAddr) -> Result<Server> {
        let listener = TcpListener::bind(address).await.context(format!("--metrics {address}"))?;
        let router = Router::new().route("/metrics", get(page)).with_state(self.clone());
        Ok(Server::start(listener, None, TowerToHyperService::new(router), DEFAULT_MEMORY_BYTES))
    }
}

async fn page(State(progress): State<Arc<Progress>>) -> impl IntoResponse {
    let offsets = Family::<[(&str, Partition); 1], Gauge>::default();
    let lags = Family::<[(&str, Partition); 1], Gauge>::default();
    for (&partition, position) in progress.partitions.lock().iter() {
        let labels = [("partition", partition)];
        offsets.get_or_create(&labels).set(position.saved as i64);
        if let Some(lag) = position.lag() {
            lags.get_or_create(&labels).set(lag as i64);
        }
    }
    let records = Family::<[(&str, &str); 1], Counter>::default();
    for (fate, count) in Fate::NAMES.into_iter().zip(&progress.records) {
        records.get_or_create(&[("fate", fate)]).inc_by(count.get());
    }

    let mut registry = Registry::with_prefix("tallyfold_kafka");
    registry.register("lag", "Offsets that can be read and are not yet saved", lags);
    registry.register("offset", "The first offset that is not yet saved", offsets);
    registry.register("records", "Records that this process has dealt with", records);
    let help = "Batches that were refused because another consumer had saved their first records";
    registry.register("conflicts", help, progress.conflicts.clone());
    let help = "Whether the leaders of all partitions answered at the last look";
    registry.register("brokers_up", help, progress.brokers_up.clone());
    exposition(&registry)
}
