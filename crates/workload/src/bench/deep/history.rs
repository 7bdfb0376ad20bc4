//! The deep scale's table: it is loaded hour by hour, and any answer over it can be checked.
//!
//! The history is the live load of the benchmark, sent as fast as the cluster takes it. Its clock is
//! that of the data, so queries name the start of their window and do not use `now()`.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use chrono::DateTime;
use futures::{StreamExt, stream};
use tallyfold_client::{Client, Receipt};
use tokio::task::block_in_place;

use super::rig::{PATIENCE, Rig};
use crate::bench::Args;
use crate::bench::check::{Recomputation, Tally, compare};
use crate::bench::load::query_request;
use crate::bench::query::{Kind, Query};
use crate::bench::record::Kept;
use crate::meters::{Batch, Feed, Fleet, HOUR_S, REPORT_EVERY_S, Schedule, Sent, now_s};

/// No batch is later than this.
const LATEST_S: i64 = 48 * HOUR_S;

/// A table of readings, and all that was saved in it.
pub struct History {
    pub fleet: Arc<Fleet>,
    feed: Arc<Feed>,
    gateway: Client,
    start_s: i64,
    retention_s: Option<i64>,
    /// How many hours are loaded.
    hours: u32,
    batches: Vec<Batch>,
    /// The rows saved, by the hour of their timestamps.
    rows_by_hour: BTreeMap<i64, u64>,
    /// The snapshot that holds the last batch.
    snapshot: u64,
    tallies: BTreeMap<Kind, Tally>,
}

/// A query with the start of its window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Windowed {
    pub query: Query,
    pub from_s: i64,
}

impl History {
    /// Creates the table and its rollup. Once loaded, the history ends at the last whole hour.
    pub async fn create(rig: &Rig, args: &Args) -> Result<Self> {
        let size = args.size();
        let end_s = now_s() / HOUR_S * HOUR_S;
        let start_s = end_s - i64::from(size.history_hours) * HOUR_S;
        let fleet = Arc::new(args.fleet(end_s)?);
        let schedule = Schedule::new(fleet.clone(), args.seed, None);
        let feed = Feed::new(schedule, args.load_gateways(rig.gateways()?), &args.table);

        let retention_hours = args.deep.retention_hours;
        let gateway = rig.gateways()?.swap_remove(0);
        if retention_hours.is_some() {
            set_time(&gateway, start_s).await?;
        }
        feed.create_table(retention_hours).await?;
        feed.create_rollup().await?;
        Ok(Self {
            fleet,
            feed,
            gateway,
            start_s,
            retention_s: retention_hours.map(|hours| i64::from(hours) * HOUR_S),
            hours: 0,
            batches: Vec::new(),
            rows_by_hour: BTreeMap::new(),
            snapshot: 0,
            tallies: BTreeMap::new(),
        })
    }

    /// Loads until the history is `hours` long, and says how many rows that took.
    pub async fn load_until(&mut self, hours: u32) -> Result<u64> {
        if self.retention_s.is_none() {
            return self.send_until(hours).await;
        }
        let mut rows = 0;
        while self.hours < hours {
            rows += self.send_until(self.hours + 1).await?;
            set_time(&self.gateway, self.end_s()).await?;
        }
        Ok(rows)
    }

    async fn send_until(&mut self, hours: u32) -> Result<u64> {
        let collectors = i64::from(self.fleet.size().collectors);
        let turns_an_hour = collectors * HOUR_S / i64::from(REPORT_EVERY_S);
        let turns = i64::from(self.hours) * turns_an_hour..i64::from(hours) * turns_an_hour;
        let feed = self.feed.clone();
        let start_s = self.start_s;
        let kept_s = self.kept_s();
        let deliveries = turns.filter_map(|turn| {
            let data_now_s = start_s + turn * i64::from(REPORT_EVERY_S) / collectors;
            let delivery = feed.schedule().live(data_now_s);
            // A batch that is later than the retention would be refused.
            kept_s
                .is_none_or(|s| delivery.batch.rounds.first_s >= data_now_s - s)
                .then_some(delivery)
        });

        let mut rows = 0;
        let mut sending = std::pin::pin!(feed.send_all(stream::iter(deliveries)));
        while let Some(sent) = sending.next().await {
            let Batch { producer, seq, .. } = sent.batch;
            rows += sent.rows;
            self.record(sent).with_context(|| format!("batch {seq} of collector {producer}"))?;
        }
        self.hours = hours;
        Ok(rows)
    }

    fn record(&mut self, sent: Sent) -> Result<()> {
        let receipt = sent.outcome?;
        let is_new = !receipt.duplicate || sent.retries > 0;
        ensure!(is_new && receipt.rows == sent.rows, "{} new rows got {receipt:?}", sent.rows);
        if let Some(again) = sent.again.transpose()? {
            let is_known = again == Receipt { duplicate: true, ..receipt };
            ensure!(is_known, "it got {receipt:?}, and {again:?} when it was sent again");
        }
        self.snapshot = self.snapshot.max(receipt.snapshot);
        *self.rows_by_hour.entry(sent.batch.rounds.first_s / HOUR_S).or_default() += sent.rows;
        self.batches.push(sent.batch);
        Ok(())
    }

    /// How far back rows are certain not to have expired. Time goes on passing for the cluster while
    /// the figures are taken, so this is an hour short of the retention.
    fn kept_s(&self) -> Option<i64> {
        self.retention_s.map(|retention_s| retention_s - HOUR_S)
    }

    fn end_s(&self) -> i64 {
        self.start_s + i64::from(self.hours) * HOUR_S
    }

    /// A query over all the history that is certain to be kept, late batches included.
    pub fn over_all(&self, query: Query) -> Windowed {
        let oldest_s = self.start_s - LATEST_S;
        let from_s = self.kept_s().map_or(oldest_s, |kept_s| oldest_s.max(self.end_s() - kept_s));
        Windowed { query, from_s }
    }

    /// A query over the last `hours`, or over all that are loaded if those are fewer.
    pub fn over_last(&self, hours: i64, query: Query) -> Windowed {
        let from_s = (self.end_s() - hours * HOUR_S).max(self.start_s);
        Windowed { query, from_s: from_s.max(self.over_all(query).from_s) }
    }

    /// A query over the window that its kind has in the benchmark.
    pub fn over_own_window(&self, query: Query) -> Windowed {
        self.over_last(query.kind.hours(), query)
    }

    /// How many rows a query's window has, whether or not they pass its filter.
    pub fn rows_in(&self, asked: Windowed) -> u64 {
        self.rows_by_hour.range(asked.from_s / HOUR_S..).map(|(_, rows)| rows).sum()
    }

    /// The batches of a query's window, in the order in which they were saved.
    pub fn batches_in(&self, asked: Windowed) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(move |batch| batch.rounds.first_s >= asked.from_s)
    }

    pub fn sql(&self, Windowed { query, from_s }: Windowed) -> String {
        let start = DateTime::from_timestamp(from_s, 0).expect("the history is recent");
        query.sql_since(self.feed.table(), &format!("TIMESTAMP '{}'", start.naive_utc()))
    }

    /// Asks a query. The answer is left unread, to be checked when no clock is running.
    pub async fn ask(&self, gateway: &Client, asked: Windowed, cache: bool) -> Result<Bytes> {
        let sql = self.sql(asked);
        gateway.ask_unparsed(&query_request(sql.clone(), cache, PATIENCE)).await.context(sql)
    }

    /// Holds answers to a recomputation over every batch that has been saved.
    pub fn check(&mut self, asked: Windowed, answers: &[Bytes]) -> Result<()> {
        let Windowed { query, from_s } = asked;
        let truth =
            block_in_place(|| Recomputation::over(&self.fleet, query, from_s, &self.batches));
        for json in answers {
            let answer = Kept::new(query, 0..=0, json)?;
            ensure!(answer.snapshot >= self.snapshot, "a stale answer to {}", self.sql(asked));
            let tally = compare(&answer, &truth);
            if let Some(wrong) = tally.first_wrong {
                bail!("a wrong answer to {}: {wrong}", self.sql(asked));
            }
            let so_far = self.tallies.remove(&query.kind).unwrap_or_default();
            self.tallies.insert(query.kind, so_far.merge(tally));
        }
        Ok(())
    }

    /// Says how many answers were checked, and fails if too many of their estimates were off.
    pub fn verdict(&self) -> Result<String> {
        for (kind, tally) in &self.tallies {
            if let Some(broken) = tally.broken().next() {
                bail!("{kind:?}: {broken}");
            }
        }
        let answers: u64 = self.tallies.values().map(|tally| tally.recomputed).sum();
        Ok(format!("All {answers} answers were right."))
    }
}

/// Retention goes by the time of the data, so that rows expire as later ones are loaded.
pub async fn set_time(gateway: &Client, time_s: i64) -> Result<()> {
    let time = DateTime::from_timestamp(time_s, 0).expect("the history is recent");
    Ok(gateway.set_time(time).await?)
}
