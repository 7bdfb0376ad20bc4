//! Sends a fleet's batches to a cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tallyfold_client::{
    Failure, Gateways, QueryRequest, Receipt, arrow_stream, compressed_arrow_stream,
};
use tokio::time::Instant;

use super::{Batch, Delivery, Fleet, Reading, Schedule, Variant, body, now_s};

/// Enough batches at once to keep group commits full.
pub const IN_FLIGHT: usize = 256;

/// A producer's first batch takes a dozen round trips between sites, for its home, its keys, its copies and its commit.
const HISTORY_IN_FLIGHT: usize = 640;

/// A batch of so many rounds is a file of past readings, which is sent compressed.
const FEWEST_COMPRESSED_ROUNDS: u16 = 4;

/// Picking these takes under a millisecond.
const EDITS_A_STEP: f64 = 1000.0;

/// For each attempt at a batch that nobody is timing.
const UNHURRIED: Duration = Duration::from_secs(30);

/// What became of a batch.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sent {
    /// The batch.
    pub batch: Batch,
    /// See [`Delivery::replaces`].
    pub replaces: Option<u32>,
    /// See [`Delivery::corrections`].
    pub corrections: Vec<Reading>,
    /// How many rows it has.
    pub rows: u64,
    /// Its acknowledgement, or why the producer gave up.
    pub outcome: Result<Receipt, Failure>,
    /// When that came. Only the process that sent it knows.
    #[serde(skip, default = "Instant::now")]
    pub ended: Instant,
    /// How many attempts failed before it.
    pub retries: u32,
    /// See [`tallyfold_client::Tried::first_port`].
    #[serde(skip)]
    pub first_port: Option<u16>,
    /// What the cluster said when it was sent again on purpose.
    pub again: Option<Result<Receipt, Failure>>,
}

/// A fleet connected to a table.
#[derive(Debug)]
pub struct Feed {
    fleet: Arc<Fleet>,
    schedule: Mutex<Schedule>,
    gateways: Gateways,
    /// For each district the gateways of its region, if the cluster has several regions.
    by_district: Vec<Arc<Gateways>>,
    table: String,
}

impl Feed {
    /// Nothing is sent yet.
    pub fn new(schedule: Schedule, gateways: Gateways, table: &str) -> Arc<Self> {
        Self::in_regions(schedule, gateways, Vec::new(), table)
    }

    /// The same, given the gateways of each region too. A collector sends only to those of its own.
    pub fn in_regions(
        schedule: Schedule,
        gateways: Gateways,
        regions: Vec<Gateways>,
        table: &str,
    ) -> Arc<Self> {
        let (fleet, mut by_district) = (schedule.fleet().clone(), Vec::new());
        if regions.len() > 1 {
            let regions = Vec::from_iter(regions.into_iter().map(Arc::new));
            let own = fleet.regions_of_districts(regions.len());
            by_district.extend(own.into_iter().map(|region| regions[region].clone()));
        }
        Arc::new(Self {
            fleet,
            schedule: schedule.into(),
            gateways,
            by_district,
            table: table.into(),
        })
    }

    /// Where the next batch comes from.
    pub fn schedule(&self) -> MutexGuard<'_, Schedule> {
        self.schedule.lock()
    }

    /// The editing producer's next batch, if there is one. Making it may take a tenth of a second, so the other
    /// clients get the schedule in between. They would otherwise send nothing meanwhile, with their clocks running.
    pub async fn edit(&self) -> Option<Delivery> {
        let (count, mut corrections) = (self.schedule().edits_a_batch()?, Vec::new());
        let steps = (count / EDITS_A_STEP).ceil();
        for _ in 0..steps as u32 {
            corrections.extend(self.some_edits(count / steps));
            tokio::task::yield_now().await;
        }
        Some(self.schedule().edit(now_s(), corrections))
    }

    fn some_edits(&self, count: f64) -> Vec<Reading> {
        let mut schedule = self.schedule();
        let edits = schedule.edits(count);
        MutexGuard::unlock_fair(schedule);
        edits
    }

    /// Whose batches they are.
    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    /// Where the batches go.
    pub fn gateways(&self) -> &Gateways {
        &self.gateways
    }

    /// The name of the table.
    pub fn table(&self) -> &str {
        &self.table
    }

    /// Creates the table, which must be new.
    pub async fn create_table(&self, retention_hours: Option<u32>) -> Result<()> {
        let scattered = self.fleet.variant() == Variant::Scattered;
        let placement = if scattered { ", placement = 'scattered'" } else { "" };
        let mut options = format!("time_column = 'ts', cluster_by = 'district'{placement}");
        if let Some(hours) = retention_hours {
            options += &format!(", retention = '{hours} hours'");
        }
        let key = if self.fleet.variant().is_keyed() { ", PRIMARY KEY (meter_id, ts)" } else { "" };
        let (table, columns) = (&self.table, body::COLUMNS);
        self.run(format!("CREATE TABLE {table} ({columns}{key}) WITH ({options})")).await
    }

    /// Declares the rollup by district and hour.
    pub async fn create_rollup(&self) -> Result<()> {
        let table = &self.table;
        self.run(format!(
            "CREATE MATERIALIZED VIEW {table}_by_district_hour AS \
             SELECT district, date_trunc('hour', ts) AS hour, count(*), sum(kwh), var_samp(kwh), \
             approx_count_distinct(meter_id), approx_quantile(kwh, 0.5) FROM {table} GROUP BY 1, 2"
        ))
        .await
    }

    /// Drops that rollup.
    pub async fn drop_rollup(&self) -> Result<()> {
        self.run(format!("DROP MATERIALIZED VIEW {}_by_district_hour", self.table)).await
    }

    async fn run(&self, sql: String) -> Result<()> {
        self.gateways.ask(&QueryRequest::new(&sql)).await.outcome.map(drop).context(sql)
    }

    /// Sends what is left of the history up to the present, with a progress bar on a terminal.
    pub async fn load_history(self: &Arc<Self>) -> Result<Vec<Sent>> {
        let history = self.schedule().history(now_s());
        let style = ProgressStyle::with_template("history {wide_bar} {pos}/{len} batches, {eta}")?;
        let progress = ProgressBar::new(history.len() as u64).with_style(style);
        let progress = progress.with_finish(ProgressFinish::AndClear);

        let mut all = Vec::with_capacity(history.len());
        let mut sending =
            std::pin::pin!(self.send_at_once(stream::iter(history), HISTORY_IN_FLIGHT));
        while let Some(sent) = sending.next().await {
            sent.outcome.clone().context("loading the history")?;
            progress.inc(1);
            all.push(sent);
        }
        Ok(all)
    }

    /// The fleet reporting at its own pace, for as long as the stream is read.
    pub fn report(self: &Arc<Self>) -> impl Stream<Item = Sent> {
        let gap = Duration::from_secs_f64(1.0 / self.fleet.size().batches_per_s);
        self.send_all(stream::unfold(tokio::time::interval(gap), move |mut ticks| async move {
            ticks.tick().await;
            Some((self.schedule().live(now_s()), ticks))
        }))
    }

    /// Sends batches as fast as the cluster takes them.
    pub fn send_all(
        self: &Arc<Self>,
        deliveries: impl Stream<Item = Delivery>,
    ) -> impl Stream<Item = Sent> {
        self.send_at_once(deliveries, IN_FLIGHT * self.fleet.size().regions)
    }

    fn send_at_once(
        self: &Arc<Self>,
        deliveries: impl Stream<Item = Delivery>,
        in_flight: usize,
    ) -> impl Stream<Item = Sent> {
        // A task each, so that batches are made on every core.
        let send = |delivery| {
            let feed = self.clone();
            tokio::spawn(async move { feed.send(delivery, UNHURRIED, |_| ()).await })
        };
        let sent = deliveries.map(send).buffer_unordered(in_flight);
        sent.map(|sent| sent.expect("sending a batch does not panic"))
    }

    /// Sends one batch, allowing `timeout` for each attempt. `acknowledged` hears of it at once.
    pub async fn send(
        &self,
        Delivery { batch, twice, replaces, corrections }: Delivery,
        timeout: Duration,
        acknowledged: impl FnOnce(&Receipt),
    ) -> Sent {
        let table = body::record_batch(&self.fleet, &batch, &corrections)
            .expect("the columns are well formed");
        let is_bundle = batch.rounds.count >= FEWEST_COMPRESSED_ROUNDS;
        let encode = if is_bundle { compressed_arrow_stream } else { arrow_stream };
        let body = encode(&table).expect("memory takes every write");
        let rows = table.num_rows() as u64;
        drop(table);
        let producer = batch.producer_name();
        let own = batch.district.and_then(|district| self.by_district.get(usize::from(district)));
        let gateways = own.map_or(&self.gateways, |own| own);
        let put = async || {
            let table = &self.table;
            let seq = batch.seq.into();
            let Some(replaced) = replaces else {
                return gateways.put(table, &producer, seq, &body, timeout).await;
            };
            gateways.replace(table, &producer, (seq, replaced.into()), &body, timeout).await
        };

        let first = put().await;
        let (ended, outcome) = (Instant::now(), first.outcome.inspect(acknowledged));
        let again = if twice && outcome.is_ok() { Some(put().await.outcome) } else { None };
        let (retries, first_port) = (first.retries, first.first_port);
        Sent { batch, replaces, corrections, rows, outcome, ended, retries, first_port, again }
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_client::Client;

    use super::*;
    use crate::meters::Scale;

    #[tokio::test]
    async fn others_get_the_schedule_while_the_editor_picks_as_many_corrections() {
        let fleet = Fleet::new(Scale::Small.size(), Variant::Corrected, 1, now_s());
        let mut schedule = Schedule::new(fleet.into(), 1, None);
        (0..4000).for_each(|_| _ = schedule.live(now_s()));
        let feed = Feed::new(schedule, Gateways::new([Client::new("127.0.0.1:1")]), "t");
        let mut editing = std::pin::pin!(feed.edit());
        assert!(futures::poll!(&mut editing).is_pending() && !feed.schedule.is_locked());
        // A quarter of 2% of 400,000 readings, of which 2% are missing.
        let count = editing.await.unwrap().corrections.len();
        assert!((1920..=2000).contains(&count), "{count}");
    }
}
