//! The keys and the versions of a keyed table's rows, as numbers.
//!
//! The superseded list keeps these on disk, so the way in which they are computed is part of its format.

use std::ops::RangeInclusive;

use arrow::{
    array::{Array, ArrayRef, AsArray},
    datatypes::{
        DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type,
        TimestampMicrosecondType,
    },
};
use serde::{Deserialize, Serialize};
use tallyfold_codec::Slice;
use tallyfold_model::{ColumnType, Result, TableSpec, TimeSpan};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

/// Stands for some values: a lone number is itself, and anything else a hash of 128 bits. It has two
/// halves so that it needs no more than a word's alignment.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Fingerprint {
    pub high: i64,
    pub low: u64,
}

impl From<i128> for Fingerprint {
    fn from(value: i128) -> Self {
        Self { high: (value >> 64) as i64, low: value as u64 }
    }
}

impl Fingerprint {
    fn followed_by(self, column: usize, next: Self) -> Self {
        let words = [self.high as u64, self.low, column as u64, next.high as u64, next.low];
        (xxh3_128(words.map(u64::to_le_bytes).as_flattened()) as i128).into()
    }
}

/// An odd number by which a product's high bits depend on all the bits of the other factor.
pub const SCRAMBLER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A fingerprint in 64 bits, for where a collision costs only time. An integer of that size is itself.
pub fn hash_of(series: Fingerprint) -> u64 {
    let high = series.high.wrapping_sub(series.low as i64 >> 63);
    series.low ^ (high as u64).wrapping_mul(SCRAMBLER)
}

/// Lets some series pass, and by chance a few others, at the cost of one load.
pub struct SeriesSieve {
    bits: Vec<u64>,
    shift: u32,
}

impl SeriesSieve {
    pub fn of(series: impl ExactSizeIterator<Item = Fingerprint>) -> Self {
        const WORDS: RangeInclusive<usize> = 64..=1 << 14;
        let words = series.len().next_power_of_two().clamp(*WORDS.start(), *WORDS.end());
        let shift = u64::BITS - (words * u64::BITS as usize).ilog2();
        let mut sieve = Self { bits: vec![0; words], shift };
        for series in series {
            let (word, bit) = sieve.place_of(series);
            sieve.bits[word] |= bit;
        }
        sieve
    }

    #[inline]
    fn place_of(&self, series: Fingerprint) -> (usize, u64) {
        let slot = hash_of(series).wrapping_mul(SCRAMBLER) >> self.shift;
        ((slot / u64::from(u64::BITS)) as usize, 1 << (slot % u64::from(u64::BITS)))
    }

    #[inline]
    pub fn passes(&self, series: Fingerprint) -> bool {
        let (word, bit) = self.place_of(series);
        self.bits[word] & bit != 0
    }

    /// Those that pass, each with its position.
    pub fn sift(&self, series: impl Iterator<Item = Fingerprint>) -> Vec<(usize, Fingerprint)> {
        series.enumerate().filter(|&(_, series)| self.passes(series)).collect()
    }
}

/// A row's primary key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// In microseconds, or 0 if the time column is no part of the key.
    pub time: i64,
    pub series: Fingerprint,
}

impl Key {
    pub const MIN: Self = Self { time: i64::MIN, series: Fingerprint { high: i64::MIN, low: 0 } };
    pub const MAX: Self =
        Self { time: i64::MAX, series: Fingerprint { high: i64::MAX, low: u64::MAX } };

    /// One of its hashes, for where a collision costs only time.
    pub fn hash_with(self, seed: u64) -> u64 {
        let words = [self.time as u64, hash_of(self.series)];
        xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), seed)
    }
}

/// The positions of the columns that decide which of a table's rows count.
#[derive(Debug)]
pub struct KeyColumns {
    pub series: Vec<usize>,
    pub time: Option<usize>,
    /// What one step of that column stands for.
    pub micros_a_time: i64,
    pub version: Option<usize>,
    /// The series key, if it is one column of integers, which zone maps and key indexes know as such.
    pub integer: Option<usize>,
}

impl KeyColumns {
    pub fn of(table: &TableSpec) -> Option<Self> {
        let series = table.series_key()?;
        let is_integer = |at: &usize| {
            matches!(table.columns[*at].column_type, ColumnType::Int | ColumnType::BigInt)
        };
        let time = table.key_time_column();
        let is_date = time.is_some_and(|at| table.columns[at].column_type == ColumnType::Date);
        Some(Self {
            integer: series.first().copied().filter(|at| series.len() == 1 && is_integer(at)),
            series,
            time,
            micros_a_time: if is_date { TimeSpan::MICROS_PER_DAY } else { 1 },
            version: table.primary_key.as_ref()?.version_column,
        })
    }

    /// The columns of the key.
    pub fn all(&self) -> impl Iterator<Item = usize> {
        self.series.iter().copied().chain(self.time)
    }

    /// The key of each of so many rows.
    pub fn keys(
        &self,
        rows: usize,
        column: impl Fn(usize) -> Result<ArrayRef>,
    ) -> Result<Vec<Key>> {
        let series = self.series.iter().map(|&at| column(at)).collect::<Result<Vec<_>>>()?;
        let times = times_of(self.time.map(column).transpose()?, rows);
        let keys = times.into_iter().zip(series_of(&series, rows));
        Ok(keys.map(|(time, series)| Key { time, series }).collect())
    }

    /// The series of each row of a slice.
    pub fn series_in(&self, slice: &Slice) -> Result<Vec<Fingerprint>> {
        if let Some((ids, _)) = self.integer.map(|at| slice.integers(at)).transpose()?.flatten() {
            return Ok(ids.iter().map(|&id| i128::from(id).into()).collect());
        }
        let values = self.series.iter().map(|&at| slice.column(at, None));
        Ok(series_of(&values.collect::<Result<Vec<_>>>()?, slice.rows()))
    }

    /// The [time](Key::time) of each row of a slice.
    pub fn times_in(&self, slice: &Slice) -> Result<Vec<i64>> {
        match self.time.map(|at| slice.integers(at)).transpose()?.flatten() {
            Some((times, _)) if self.micros_a_time == 1 => Ok(times.to_vec()),
            _ => {
                Ok(times_of(self.time.map(|at| slice.column(at, None)).transpose()?, slice.rows()))
            }
        }
    }

    /// The times that rows with keys of these times may have.
    pub fn times_of_rows(&self, of_keys: TimeSpan) -> TimeSpan {
        if self.time.is_some() { of_keys } else { TimeSpan::ALL }
    }
}

/// The fingerprint of each row of a series key's columns, which have no NULL.
pub fn series_of(columns: &[ArrayRef], rows: usize) -> Vec<Fingerprint> {
    match columns {
        [only] => numbers(only, Fingerprint::from),
        _ => fingerprints(columns, rows),
    }
}

/// A fingerprint of each row. A NULL leaves no trace, so columns that are added later do not change it.
pub fn fingerprints(columns: &[ArrayRef], rows: usize) -> Vec<Fingerprint> {
    let mut all = vec![Fingerprint::default(); rows];
    for (at, column) in columns.iter().enumerate() {
        for (row, value) in numbers(column, Fingerprint::from).into_iter().enumerate() {
            if column.is_valid(row) {
                all[row] = all[row].followed_by(at, value);
            }
        }
    }
    all
}

/// See [`Key::time`].
pub fn times_of(column: Option<ArrayRef>, rows: usize) -> Vec<i64> {
    let Some(column) = column else { return vec![0; rows] };
    let micros = if column.data_type() == &DataType::Date32 { TimeSpan::MICROS_PER_DAY } else { 1 };
    numbers(&column, |time| (time as i64).saturating_mul(micros))
}

/// Each row's version. That of a NULL is the least, as are all in a table without versions.
pub fn versions_of(column: Option<ArrayRef>, rows: usize) -> Vec<i128> {
    let Some(column) = column else { return vec![i128::MIN; rows] };
    let versions = numbers(&column, |version| version).into_iter().enumerate();
    versions.map(|(row, version)| if column.is_valid(row) { version } else { i128::MIN }).collect()
}

/// Each value as a number, or as its hash if it is a text. Anything may stand for a NULL.
fn numbers<T>(column: &dyn Array, make: impl Fn(i128) -> T) -> Vec<T> {
    macro_rules! each {
        ($type:ty, $number:expr) => {
            column.as_primitive::<$type>().values().iter().map(|&it| make($number(it))).collect()
        };
    }
    match column.data_type() {
        DataType::Utf8 => {
            let texts = column.as_string::<i32>().iter().map(Option::unwrap_or_default);
            texts.map(|text| make(xxh3_128(text.as_bytes()) as i128)).collect()
        }
        DataType::Boolean => {
            column.as_boolean().values().iter().map(|it| make(it.into())).collect()
        }
        DataType::Int32 => each!(Int32Type, i128::from),
        DataType::Int64 => each!(Int64Type, i128::from),
        DataType::Date32 => each!(Date32Type, i128::from),
        DataType::Decimal128(..) => each!(Decimal128Type, i128::from),
        DataType::Float64 => each!(Float64Type, |it: f64| i128::from(it.to_bits())),
        _ => each!(TimestampMicrosecondType, i128::from),
    }
}
