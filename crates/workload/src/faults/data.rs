//! The rows that the clients send.
//!
//! A batch's rows are a function of the seed and of a few numbers, so a history need not hold
//! them. Every value is an integer in disguise (an index into a word list, a fixed-point number),
//! which lets the checker recompute any answer exactly with plain arithmetic.

use chrono::{DateTime, SecondsFormat};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::primary_key::PrimaryKey;

/// Times are in microseconds since 1970.
pub const SECOND: i64 = 1_000_000;
/// A minute, in microseconds.
pub const MINUTE: i64 = 60 * SECOND;
/// An hour, in microseconds.
pub const HOUR: i64 = 60 * MINUTE;
/// The first of the hours into which punctual batches fall.
pub const START: i64 = 1_800_000_000 * SECOND;
/// How many such hours there are. Batches keep returning to each, so no cell ever settles.
pub const HOURS: i64 = 4;
/// A double is a whole number of these.
pub const DOUBLE_UNITS: i128 = 1 << 40;

const METERS_A_PRODUCER: i64 = 400;
/// Reports through every producer, in a third of all rows.
pub const HOT_METER: i64 = -7;
/// The words of a text column are in byte order, so that indices sort as the words do.
pub const DISTRICTS: &[&str] = &["Altona", "Zoo", "east end", "o'hare", "Åre"];
/// Words that are awkward to quote.
pub const TARIFFS: &[&str] = &["", " padded ", "NULL", "a,b", "say \"hi\"", "two\nlines", "夜"];

/// The tables. They have the same columns, and batches of the same names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    /// Packed by district, with a rollup from the start.
    Packed,
    /// Spread over all partitions. It gets its rollup in the middle of the run.
    Scattered,
    /// Like the first, but its batches are retracted and replaced, and its rows deleted.
    Corrected,
    /// Like the first, but with a primary key.
    Keyed,
}

impl Table {
    /// Those to which the fault run only adds rows.
    pub const ALL: [Self; 2] = [Self::Packed, Self::Scattered];

    /// Its name in SQL.
    pub fn name(self) -> &'static str {
        match self {
            Self::Packed => "packed",
            Self::Scattered => "scattered",
            Self::Corrected => "corrected",
            Self::Keyed => "keyed",
        }
    }

    /// The statement that makes it.
    pub fn create(self) -> String {
        self.create_with(None)
    }

    pub(super) fn create_with(self, key: Option<PrimaryKey>) -> String {
        let (constraint, version) = key.map(PrimaryKey::declaration).unwrap_or_default();
        let columns =
            Column::ALL.map(|column| format!("{} {}", column.name(), column.kind().sql()));
        let placement = match self {
            Self::Packed | Self::Corrected | Self::Keyed => "cluster_by = 'district'",
            Self::Scattered => "placement = 'scattered'",
        };
        let (name, columns) = (self.name(), columns.join(", "));
        format!(
            "CREATE TABLE IF NOT EXISTS {name} ({columns}{constraint}) \
             WITH (time_column = 'ts', {placement}{version})"
        )
    }

    /// The statement that makes its rollup.
    pub fn create_rollup(self) -> String {
        format!(
            "CREATE MATERIALIZED VIEW IF NOT EXISTS {0}_hours AS \
             SELECT district, date_trunc('hour', ts) AS hour, count(*), sum(mark), sum(kwh), \
             var_samp(kwh), sum(voltage), approx_count_distinct(meter), approx_quantile(kwh, 0.5) \
             FROM {0} GROUP BY 1, 2",
            self.name()
        )
    }
}

/// The columns of both tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Column {
    /// Mostly private to a producer, but some roam and one is everywhere.
    Meter,
    /// One for each producer.
    District,
    /// Text that is awkward to quote, or NULL.
    Tariff,
    /// The time.
    Ts,
    /// Sometimes negative or NULL, with many ties.
    Kwh,
    /// Of such different sizes that a plain sum would depend on the order.
    Voltage,
    /// True, false or NULL.
    Audited,
    /// The producer that made the row.
    Source,
    /// The number of the batch that it was made for.
    Serial,
    /// Random, so that its sum is a fingerprint of the batches counted.
    Mark,
}

impl Column {
    /// In the table's order.
    pub const ALL: [Self; 10] = {
        use Column::*;
        [Meter, District, Tariff, Ts, Kwh, Voltage, Audited, Source, Serial, Mark]
    };

    /// Its name in SQL.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    /// Its type.
    pub fn kind(self) -> Kind {
        match self {
            Self::Meter | Self::Serial => Kind::BigInt,
            Self::Source | Self::Mark => Kind::Int,
            Self::District => Kind::Text(DISTRICTS),
            Self::Tariff => Kind::Text(TARIFFS),
            Self::Ts => Kind::Time,
            Self::Kwh => Kind::Thousandths,
            Self::Voltage => Kind::Double,
            Self::Audited => Kind::Boolean,
        }
    }
}

/// What the integer in a cell stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Zero or one.
    Boolean,
    /// Itself, in 32 bits.
    Int,
    /// Itself.
    BigInt,
    /// A decimal with three places.
    Thousandths,
    /// A double, in [`DOUBLE_UNITS`].
    Double,
    /// One of these words.
    Text(&'static [&'static str]),
    /// A time, in microseconds.
    Time,
}

impl Kind {
    /// Its name in SQL.
    pub fn sql(self) -> &'static str {
        match self {
            Self::Boolean => "BOOLEAN",
            Self::Int => "INT",
            Self::BigInt => "BIGINT",
            Self::Thousandths => "DECIMAL(12,3)",
            Self::Double => "DOUBLE PRECISION",
            Self::Text(_) => "TEXT",
            Self::Time => "TIMESTAMP",
        }
    }

    /// How many of its integers make one.
    pub fn units(self) -> i128 {
        match self {
            Self::Thousandths => 1000,
            Self::Double => DOUBLE_UNITS,
            _ => 1,
        }
    }

    /// A value, or a sum of values, as an answer gives it.
    pub fn json(self, value: Option<impl Into<i128>>) -> Value {
        let Some(value) = value.map(Into::into) else { return Value::Null };
        match self {
            Self::Boolean => (value != 0).into(),
            Self::Int | Self::BigInt => (value as i64).into(),
            Self::Thousandths => {
                let sign = if value < 0 { "-" } else { "" };
                format!("{sign}{}.{:03}", value.abs() / 1000, value.abs() % 1000).into()
            }
            // The cast rounds once, and the division by a power of two not at all.
            Self::Double => (value as f64 / DOUBLE_UNITS as f64).into(),
            Self::Text(words) => words[value as usize].into(),
            Self::Time => DateTime::from_timestamp_micros(value as i64)
                .map(|time| time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
                .into(),
        }
    }
}

/// One row, indexed by [`Column`].
pub type Row = [Option<i64>; Column::ALL.len()];

/// A batch's identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity {
    /// The table.
    pub table: Table,
    /// The producer, named like `p3`.
    pub producer: u32,
    /// The batch's number.
    pub seq: u64,
}

impl Identity {
    /// The producer's name.
    pub fn producer_name(&self) -> String {
        format!("p{}", self.producer)
    }
}

impl std::fmt::Display for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/p{}/{}", self.table.name(), self.producer, self.seq)
    }
}

/// Which rows are sent under an identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Content {
    /// The same number from the same producer gives the same rows.
    pub serial: u64,
    /// How many rows; at least two.
    pub rows: u32,
    /// Whether they come last first, which makes another batch of them.
    pub reversed: bool,
}

impl Content {
    /// The rows.
    pub fn rows(self, seed: u64, producer: u32) -> Vec<Row> {
        let name = (u64::from(producer) << 40) + self.serial;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(20) ^ name);
        let hour = match rng.random_bool(0.1) {
            true => -[1, 24, 48][rng.random_range(0..3)],
            false => rng.random_range(0..HOURS),
        };
        // A batch spans ten minutes, so some reach into the next hour.
        let first_time = START + hour * HOUR + rng.random_range(0..3600i64) * SECOND;
        let producer = i64::from(producer);
        let district = if producer % 3 == 0 { 0 } else { producer % DISTRICTS.len() as i64 };
        let row = |_| {
            let meter = match rng.random_range(0..100) {
                0..33 => HOT_METER,
                33..36 => rng.random_range(0..8) * METERS_A_PRODUCER + rng.random_range(0..10),
                _ => producer * METERS_A_PRODUCER + rng.random_range(0..METERS_A_PRODUCER),
            };
            let tariff = rng.random_range(0..TARIFFS.len() as i64);
            let kwh = rng.random_range(-8..40) * rng.random_range(0..70);
            let voltage = rng.random_range(-(1 << 52)..1 << 52) >> rng.random_range(0..40) << 10;
            let voltage = voltage >> rng.random_range(0..=10);
            let audited = rng.random_range(0..2);
            let [tariff, kwh, voltage, audited] =
                [tariff, kwh, voltage, audited].map(|value| rng.random_bool(0.9).then_some(value));
            let ts = first_time + rng.random_range(0..600i64) * SECOND;
            let mark = rng.random::<i32>().into();
            let [meter, district, ts, source, serial, mark] =
                [meter, district, ts, producer, self.serial as i64, mark].map(Some);
            [meter, district, tariff, ts, kwh, voltage, audited, source, serial, mark]
        };
        let mut rows: Vec<Row> = (0..self.rows).map(row).collect();
        if self.reversed {
            rows.reverse();
        }
        rows
    }
}
