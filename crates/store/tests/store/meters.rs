//! Meter readings as one shard gets them, in each of the shapes that the store must keep densely.

#[path = "readings.rs"]
mod readings;

use std::sync::Arc;

use arrow::array::*;
use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use rand_distr::LogNormal;
use tallyfold_codec::{Writer, digest};
use tallyfold_model::*;

pub use self::readings::table;

pub const HOUR_MICROS: i64 = 3_600_000_000;
const TARIFFS: [&str; 5] = ["standard", "night", "solar", "business", "social"];

/// How the collectors of a shard report. 2% of readings are missing, and 5% of batches are late.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    pub collectors: u64,
    pub meters_each: usize,
    /// How many times a batch reads each meter.
    pub rounds: i64,
    pub round_seconds: i64,
    /// The shard gets about one in this many of each collector's batches.
    pub spread: u64,
    /// Whether each batch has its rows in another order.
    pub is_shuffled: bool,
}

impl Traffic {
    pub const LIVE: Self = Self {
        collectors: 100,
        meters_each: 200,
        rounds: 1,
        round_seconds: 20,
        spread: 1,
        is_shuffled: false,
    };
    pub const HISTORY: Self = Self { rounds: 12, round_seconds: 1800, ..Self::LIVE };
    pub const SCATTERED: Self =
        Self { collectors: 2000, round_seconds: 1800, spread: 24, ..Self::LIVE };
    pub const SHUFFLED: Self = Self { is_shuffled: true, ..Self::LIVE };

    /// The batches, each in a snapshot of its own.
    pub fn batches(self) -> impl Iterator<Item = (Entry, RecordBatch)> {
        let mut chance = SmallRng::seed_from_u64(0);
        let turns = (0..).filter(move |_| chance.random_range(0..self.spread) == 0);
        turns.zip(1..).map(move |(turn, serial)| {
            let rows = self.readings(turn);
            let entry = Entry {
                batch: BatchId { producer: format!("c{}", turn % self.collectors), seq: turn },
                snapshot: Snapshot(serial),
                attempt: Attempt { writer: WriterId(1), serial },
                digest: digest(&rows),
                rows: rows.num_rows() as u32,
                zone_map: ZoneMap::of(&table(), &rows),
                part: None,
            };
            (entry, rows)
        })
    }

    fn readings(self, turn: u64) -> RecordBatch {
        let (collector, report) = (turn % self.collectors, (turn / self.collectors) as i64);
        let (mut fleet, mut chance) =
            (SmallRng::seed_from_u64(collector), SmallRng::seed_from_u64(!turn));
        let [level, noise] = [(5.5, 0.6), (0.0, 0.5)].map(|(m, s)| LogNormal::new(m, s).unwrap());
        let meters = (0..self.meters_each).map(|place| {
            let feeder = ((collector as usize * self.meters_each + place) / 8) as i32;
            let (id, tariff) = (fleet.random_range(1..40_000_000), fleet.random_range(0..5));
            (id, feeder, TARIFFS[tariff], fleet.sample::<f64, _>(level))
        });
        let (meters, mut rows): (Vec<_>, Vec<_>) = (meters.collect(), Vec::new());
        let late_hours = i64::from(chance.random_bool(0.05)) * chance.random_range(1..=48);
        for round in report * self.rounds..(report + 1) * self.rounds {
            let time = round * self.round_seconds * 1_000_000 - late_hours * HOUR_MICROS;
            for meter in &meters {
                match chance.random_range(0..100) {
                    ..2 => {}
                    2..5 => rows.push((meter, time, 0)),
                    _ => rows.push((meter, time, (meter.3 * chance.sample(noise)) as i128)),
                }
            }
        }
        if self.is_shuffled {
            rows.shuffle(&mut chance);
        }
        let kwh = Decimal128Array::from_iter_values(rows.iter().map(|row| row.2));
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0.0))),
            Arc::new(StringArray::new_repeated(format!("d{:02}", collector % 5), rows.len())),
            Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.0.1))),
            Arc::new(StringArray::from_iter_values(rows.iter().map(|row| row.0.2))),
            Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.1))),
            Arc::new(kwh.with_precision_and_scale(12, 3).unwrap()),
        ];
        RecordBatch::try_new(table().arrow_schema(), columns).unwrap()
    }
}

pub fn copy_of(rows: &RecordBatch) -> Bytes {
    let mut writer = Writer::new();
    writer.rows(rows).unwrap();
    writer.into_bytes().into()
}
