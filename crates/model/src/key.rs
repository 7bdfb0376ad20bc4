//! Primary keys: what makes two rows versions of one reading, and what names a meter without its id.
//!
//! ```text
//! PRIMARY KEY (meter_id, ts)      at most one row counts for each of these
//!              ────────           the series key: the key less the time column
//! ```
//!
//! The ledger sees no rows, so it knows a series key only by its [`KeyFingerprint`].

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch},
    buffer::ScalarBuffer,
    datatypes::{DataType, Date32Type, Decimal128Type, Int32Type, Int64Type},
    datatypes::{TimeUnit, TimestampMicrosecondType},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result, Table, TableSpec, TimeSpan};

/// A table's `PRIMARY KEY`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrimaryKey {
    /// The constraint's name.
    pub name: String,
    /// The positions of its columns, as declared. None of them is a double, or can be NULL.
    pub columns: Vec<usize>,
    /// The position of a column outside the key, whose greatest value wins among the rows of one key.
    /// It holds integers, decimals, dates or timestamps, and NULL is the least.
    pub version_column: Option<usize>,
}

impl TableSpec {
    /// The time column, if it is part of the primary key.
    pub fn key_time_column(&self) -> Option<usize> {
        let key = self.primary_key.as_ref()?;
        self.time_column.filter(|time| key.columns.contains(time))
    }

    /// The columns of the primary key less the time column, which may leave none.
    pub fn series_key(&self) -> Option<Vec<usize>> {
        let columns = self.primary_key.as_ref()?.columns.iter().copied();
        Some(columns.filter(|&at| Some(at) != self.time_column).collect())
    }
}

impl Table {
    /// Whether it has a primary key.
    pub fn is_keyed(&self) -> bool {
        self.spec.primary_key.is_some()
    }

    /// The fingerprints under which the ledger knows some values of its series key, given as columns.
    ///
    /// A key without the time column has few rows, so claims would be as many as rows. All such keys
    /// of one [slot](KeyFingerprint::slot) share a fingerprint instead.
    pub fn fingerprints(
        &self,
        series_key: &[ArrayRef],
        rows: usize,
    ) -> Result<Vec<KeyFingerprint>> {
        let salt = xxh3_64_with_seed(&self.id.0.to_le_bytes(), self.created.0);
        let mut fingerprints = KeyFingerprint::of_rows(salt, series_key, rows)?;
        if self.spec.key_time_column().is_none() {
            fingerprints.iter_mut().for_each(|it| it.0 = (it.slot() as u64) << BELOW_SLOT_BITS);
        }
        Ok(fingerprints)
    }
}

/// All that decides in which partition each of some rows of a keyed table belongs.
#[derive(Clone, Debug)]
pub struct RowKeys {
    /// See [`Table::fingerprints`].
    pub fingerprints: Vec<KeyFingerprint>,
    /// In microseconds since 1970. If the key has no time, they are all the least.
    pub times: ScalarBuffer<i64>,
}

impl RowKeys {
    /// Those of some rows that have the table's columns.
    pub fn of(table: &Table, rows: &RecordBatch) -> Result<Self> {
        let series_key = table.spec.series_key().unwrap_or_default().into_iter();
        let series_key = Vec::from_iter(series_key.map(|at| rows.column(at).clone()));
        let times = match table.spec.key_time_column().map(|at| rows.column(at)) {
            None => vec![i64::MIN; rows.num_rows()].into(),
            Some(times) => Self::times_in(times),
        };
        Ok(Self { fingerprints: table.fingerprints(&series_key, rows.num_rows())?, times })
    }

    /// The values of a key's column of times or dates.
    pub fn times_in(column: &dyn Array) -> ScalarBuffer<i64> {
        match column.as_primitive_opt::<Date32Type>() {
            Some(days) => days.values().iter().map(|&day| TimeSpan::midnight(day)).collect(),
            None => column.as_primitive::<TimestampMicrosecondType>().values().clone(),
        }
    }
}

const BELOW_SLOT_BITS: u32 = KeyFingerprint::BITS - 10;

/// Forty-eight salted bits that stand for a series key. Two keys may share them, and then share an owner.
///
/// Fingerprints are stored, so the way in which they are computed is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyFingerprint(pub u64);

impl KeyFingerprint {
    /// How many of the low bits are used.
    pub const BITS: u32 = 48;

    /// Which of 1,024 equal ranges of fingerprints it lies in.
    pub fn slot(self) -> usize {
        (self.0 >> BELOW_SLOT_BITS) as usize
    }

    /// The fingerprint of each row of a series key's columns, which have no NULL.
    pub fn of_rows(salt: u64, columns: &[ArrayRef], rows: usize) -> Result<Vec<Self>> {
        let mut hashes = vec![salt; rows];
        for column in columns {
            mix_column(&mut hashes, column)?;
        }
        Ok(hashes.into_iter().map(|hash| Self(hash >> (u64::BITS - Self::BITS))).collect())
    }
}

fn mix_column(hashes: &mut [u64], column: &dyn Array) -> Result<()> {
    fn mix<B: AsRef<[u8]>>(hashes: &mut [u64], values: impl Iterator<Item = B>) {
        for (hash, value) in hashes.iter_mut().zip(values) {
            *hash = xxh3_64_with_seed(value.as_ref(), *hash);
        }
    }
    macro_rules! numbers {
        ($type:ty) => {
            mix(hashes, column.as_primitive::<$type>().values().iter().map(|it| it.to_le_bytes()))
        };
    }
    match column.data_type() {
        DataType::Utf8 => {
            mix(hashes, column.as_string::<i32>().iter().map(Option::unwrap_or_default))
        }
        DataType::Boolean => mix(hashes, column.as_boolean().values().iter().map(|it| [it.into()])),
        DataType::Int32 => numbers!(Int32Type),
        DataType::Int64 => numbers!(Int64Type),
        DataType::Decimal128(..) => numbers!(Decimal128Type),
        DataType::Date32 => numbers!(Date32Type),
        DataType::Timestamp(TimeUnit::Microsecond, _) => numbers!(TimestampMicrosecondType),
        other => return Err(Error::corrupt(format!("a key cannot have a column of {other}"))),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringArray};

    use super::*;

    fn texts(values: &[&str]) -> ArrayRef {
        Arc::new(StringArray::from(values.to_vec()))
    }

    #[test]
    fn a_fingerprint_goes_by_the_salt_and_by_where_each_value_ends() {
        let key = [texts(&["ab", "a", "ab"]), texts(&["c", "bc", "c"])];
        let prints = KeyFingerprint::of_rows(1, &key, 3).unwrap();
        assert_eq!(prints[0], prints[2]);
        assert_ne!(prints[0], prints[1]);
        assert_ne!(prints, KeyFingerprint::of_rows(2, &key, 3).unwrap());
    }

    #[test]
    fn neighbouring_ids_get_different_fingerprints_of_48_bits() {
        let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(0..100_000));
        let mut prints = KeyFingerprint::of_rows(7, &[ids], 100_000).unwrap();
        prints.sort();
        prints.dedup();
        assert_eq!(prints.len(), 100_000);
        assert_eq!(prints[99_999].0.ilog2() + 1, KeyFingerprint::BITS);
    }
}
