//! The table and its view: they are loaded day by day, and the totals that check their answers are kept.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use chrono::{DateTime, NaiveDate};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tallyfold_client::{Client, Format, Gateways};
use tokio::time::{sleep, timeout};

use crate::bench::Args;
use crate::bench::deep::history::set_time;
use crate::bench::deep::rig::{PATIENCE, Rig};
use crate::bench::load::query_request;
use crate::meters::{
    Batch, COLUMNS, DAY_S, Fleet, Reading, Rounds, Scale, district_name, now_s, record_batch,
};

pub const VIEW: &str = "meter_days";
/// A partition of the national target has 15,000.
const USUAL_COLLECTORS: u32 = 40;
const USUAL_RETENTION_DAYS: u32 = 92;
/// One reading in so many is corrected a day later.
const CORRECTED_ONE_IN: usize = 50;
/// The days of so many meters are kept, for lookups.
const WATCHED_METERS: u32 = 16;
const BATCHES_AT_ONCE: usize = 128;

/// The readings so far.
pub struct Archive {
    fleet: Fleet,
    gateways: Gateways,
    start_s: i64,
    readings_a_day: u16,
    retention_days: u32,
    /// How many days are loaded.
    days: u32,
    /// The count and the sum in Wh, by day and district.
    of_districts: BTreeMap<(u32, u8), [i64; 2]>,
    /// The same by watched meter and day.
    of_meters: BTreeMap<(u32, u32), [i64; 2]>,
}

/// A query with its right answer.
#[derive(Clone)]
pub struct Checked {
    sql: String,
    rows: Value,
}

impl Archive {
    /// Once so many days are loaded, the history ends at the last midnight.
    pub async fn create(rig: &Rig, args: &Args, days: u32) -> Result<Self> {
        let end_s = now_s() / DAY_S * DAY_S;
        let collectors = args.collectors.or(Some(USUAL_COLLECTORS));
        let archive = Self {
            fleet: Args { scale: Scale::National, collectors, ..args.clone() }.fleet(end_s)?,
            gateways: Gateways::new(rig.gateways()?),
            start_s: end_s - i64::from(days) * DAY_S,
            readings_a_day: args.deep.readings_a_day,
            retention_days: args
                .deep
                .retention_hours
                .map_or(USUAL_RETENTION_DAYS, |hours| hours.div_ceil(24))
                .max(2),
            days: 0,
            of_districts: BTreeMap::new(),
            of_meters: BTreeMap::new(),
        };
        let gateway = archive.gateways.any();
        set_time(gateway, archive.start_s).await?;
        for sql in [
            format!(
                "CREATE TABLE readings ({COLUMNS}, PRIMARY KEY (meter_id, ts)) \
                WITH (time_column = 'ts', cluster_by = 'district', retention = '{} days')",
                archive.retention_days
            ),
            format!(
                "CREATE MATERIALIZED VIEW {VIEW} WITH (retention = '10 years') AS \
                SELECT district, meter_id, date_trunc('day', ts) AS day, count(*) AS readings, sum(kwh) AS kwh, \
                max(kwh) AS peak FROM readings GROUP BY 1, 2, 3"
            ),
        ] {
            archive.rows(gateway, &sql).await?;
        }
        Ok(archive)
    }

    pub fn meters(&self) -> u32 {
        self.fleet.size().collectors * self.fleet.size().meters_each
    }

    pub fn days(&self) -> u32 {
        self.days
    }

    fn midnight_s(&self, day: u32) -> i64 {
        self.start_s + i64::from(day) * DAY_S
    }

    fn date(&self, day: u32) -> NaiveDate {
        DateTime::from_timestamp(self.midnight_s(day), 0)
            .expect("the history is recent")
            .date_naive()
    }

    fn batches_of(&self, day: u32) -> Vec<Batch> {
        let (size, step_s) = (self.fleet.size(), DAY_S / i64::from(self.readings_a_day));
        let firsts = (0..self.readings_a_day).step_by(size.rounds_a_batch as usize);
        let batch = |first: u16, producer| {
            let rounds_before = day * u32::from(self.readings_a_day) + u32::from(first);
            let count = (self.readings_a_day - first).min(size.rounds_a_batch);
            let rounds = Rounds {
                first_s: self.midnight_s(day) + i64::from(first) * step_s,
                count,
                step_ms: step_s as u32 * 1000,
            };
            let seq = day * firsts.len() as u32 + u32::from(first / size.rounds_a_batch);
            Batch {
                producer,
                seq,
                rounds_before,
                district: Some(self.fleet.district(producer)),
                rounds,
            }
        };
        firsts
            .clone()
            .flat_map(|first| (0..size.collectors).map(move |it| batch(first, it)))
            .collect()
    }

    fn count(&mut self, reading: &Reading, more: [i64; 2]) {
        let day = ((reading.time_ms / 1000 - self.start_s) / DAY_S) as u32;
        let add = |totals: &mut [i64; 2]| *totals = [totals[0] + more[0], totals[1] + more[1]];
        add(self.of_districts.entry((day, reading.district)).or_default());
        if reading.meter.is_multiple_of(self.meters() / WATCHED_METERS) {
            add(self.of_meters.entry((reading.meter, day)).or_default());
        }
    }

    /// A batch's rows, with corrections to those of a day before. Both are counted.
    fn body(&mut self, batch: &Batch, earlier: Option<&Batch>) -> Result<Bytes> {
        let [mut rows, mut old] = [Vec::new(), Vec::new()];
        self.fleet.read(batch, |reading| rows.push(reading));
        earlier
            .into_iter()
            .for_each(|earlier| self.fleet.read(earlier, |reading| old.push(reading)));
        let old =
            old.into_iter().skip(batch.seq as usize % CORRECTED_ONE_IN).step_by(CORRECTED_ONE_IN);
        let corrections =
            Vec::from_iter(old.map(|reading| Reading { wh: reading.wh + 1, ..reading }));
        rows.iter().for_each(|reading| self.count(reading, [1, reading.wh.into()]));
        corrections.iter().for_each(|reading| self.count(reading, [0, 1]));
        let rows = record_batch(&self.fleet, batch, &corrections)?;
        let mut writer = StreamWriter::try_new(Vec::new(), rows.schema_ref())?;
        writer.write(&rows)?;
        Ok(writer.into_inner()?.into())
    }

    /// Saves the next day, lets it pass, and says how many rows it has.
    pub async fn add_day(&mut self) -> Result<u64> {
        let earlier = self.days.checked_sub(1).map(|day| self.batches_of(day)).unwrap_or_default();
        let mut bodies = Vec::new();
        for (nth, batch) in self.batches_of(self.days).into_iter().enumerate() {
            bodies.push((batch, self.body(&batch, earlier.get(nth))?));
        }
        let saves = stream::iter(bodies).map(async |(batch, body)| {
            let (producer, body) = (&batch.producer_name(), &body);
            let put = |to: &Client| {
                let to = to.clone();
                async move {
                    to.put("readings", producer, batch.seq.into(), Format::Arrow, body.clone())
                        .await
                }
            };
            self.gateways.request(put).await.outcome.map(|receipt| receipt.rows)
        });
        let rows: Vec<u64> = saves.buffer_unordered(BATCHES_AT_ONCE).try_collect().await?;
        // Each day is folded by itself, as it would be if days took their time.
        self.await_expiry().await?;
        self.days += 1;
        set_time(self.gateways.any(), self.midnight_s(self.days)).await?;
        Ok(rows.iter().sum())
    }

    /// Returns once the table has no row that is older than its retention.
    pub async fn await_expiry(&self) -> Result<()> {
        let sql = format!(
            "SELECT 1 FROM readings WHERE ts < '{}' LIMIT 1",
            self.date(self.days.saturating_sub(self.retention_days))
        );
        let waiting = async {
            while self.rows(self.gateways.any(), &sql).await? != json!([]) {
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        timeout(PATIENCE, waiting).await.context("the readings do not expire")?
    }

    /// The last so many days of a meter.
    pub fn lookup(&self, nth: u32, days: u32) -> Checked {
        let (meter, first) = (
            nth % WATCHED_METERS * (self.meters() / WATCHED_METERS),
            self.days.saturating_sub(days),
        );
        let sql = format!(
            "SELECT day::DATE, readings, (kwh * 1000)::BIGINT FROM {VIEW} WHERE meter_id = {} AND day >= '{}' ORDER BY 1",
            self.fleet.meter_id(meter),
            self.date(first),
        );
        let days = self.of_meters.range((meter, first)..(meter + 1, 0));
        Checked {
            sql,
            rows: days
                .map(|(&(_, day), [count, wh])| json!([self.date(day).to_string(), count, wh]))
                .collect(),
        }
    }

    /// The last so many days, by district and month.
    pub fn report(&self, days: u32) -> Checked {
        let (first, mut months) = (self.days.saturating_sub(days), BTreeMap::<_, [i64; 2]>::new());
        for (&(day, district), [count, wh]) in self.of_districts.range((first, 0)..) {
            let totals = months
                .entry((district_name(district), self.date(day).format("%Y-%m-01").to_string()))
                .or_default();
            *totals = [totals[0] + count, totals[1] + wh];
        }
        let sql = format!(
            "SELECT district, date_trunc('month', day)::DATE, sum(readings)::BIGINT, (sum(kwh) * 1000)::BIGINT \
             FROM {VIEW} WHERE day >= '{}' GROUP BY 1, 2 ORDER BY 1, 2",
            self.date(first),
        );
        Checked {
            sql,
            rows: months
                .iter()
                .map(|((district, month), [count, wh])| json!([district, month, count, wh]))
                .collect(),
        }
    }

    /// Asks with no help from a cache.
    pub async fn rows(&self, gateway: &Client, sql: &str) -> Result<Value> {
        Ok(gateway
            .ask(&query_request(sql.into(), false, PATIENCE))
            .await
            .with_context(|| sql.to_owned())?
            .rows
            .into())
    }

    pub async fn check(&self, gateway: &Client, Checked { sql, rows }: &Checked) -> Result<()> {
        let answer = self.rows(gateway, sql).await?;
        ensure!(
            answer == *rows,
            "a wrong answer to {sql}: {:.300}, and not {:.300}",
            answer.to_string(),
            rows.to_string()
        );
        Ok(())
    }
}
