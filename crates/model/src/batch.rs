//! A batch as the ledger sees it: a name, a hash and a zone map, but no rows.

use std::{collections::BTreeSet, fmt, sync::Arc};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{DataType, Date32Type, Decimal128Type, Int32Type, Int64Type},
    datatypes::{TimeUnit, TimestampMicrosecondType},
};
use serde::{Deserialize, Serialize};

use crate::{Digest, Snapshot, TableSpec, WriterId};

/// A batch's identity within its table, chosen by the client.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    /// Who sent it.
    pub producer: String,
    /// Its number among that producer's batches. Any order, with gaps.
    pub seq: u64,
}

impl BatchId {
    /// How the producers of `load` begin. Each names a file before its last `~`, and a seq is the number of
    /// that file's rows before the batch.
    pub const FILE_PREFIX: &str = "load~";

    /// The counter of a `SERIAL` column is the offset of a producer with this name and then the column's position.
    pub const SERIAL_PREFIX: &str = "serial~";

    /// The file that `load` has taken its rows from, if it has.
    pub fn loaded_file(&self) -> Option<&str> {
        let (file, _) = self.producer.rsplit_once('~')?;
        file.starts_with(Self::FILE_PREFIX).then_some(file)
    }
}

impl fmt::Display for BatchId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.producer, self.seq)
    }
}

/// One try at saving a batch in one partition. Copies are stored under this name, so that two
/// tries at the same batch can never be mistaken for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// The incarnation of the gateway that named it.
    pub writer: WriterId,
    /// Counts up within that incarnation.
    pub serial: u64,
}

/// A committed batch, or the part of one that lies in some shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its identity.
    pub batch: BatchId,
    /// The first snapshot that holds it. Many batches may share one.
    pub snapshot: Snapshot,
    /// The copies that count.
    pub attempt: Attempt,
    /// What those copies must hash to.
    pub digest: Digest,
    /// How many rows it has.
    pub rows: u32,
    /// What the rows span.
    pub zone_map: ZoneMap,
    /// Present unless these are all the rows that were sent. Only the ledger and its manifests keep it.
    pub part: Option<Arc<Part>>,
}

/// How some rows of a keyed table belong to the batch in which they were sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The digest of the whole batch, by which a replay is recognised.
    pub batch_digest: Digest,
    /// How many rows the whole batch had.
    pub batch_rows: u32,
    /// Which of those rows these are, coded as runs.
    pub positions: Vec<u8>,
}

impl Entry {
    /// The digest of all the rows that were sent under its identity.
    pub fn batch_digest(&self) -> Digest {
        self.part.as_ref().map_or(self.digest, |part| part.batch_digest)
    }

    /// Whether some parts of one batch are known to have all its rows.
    pub fn are_whole<'a>(parts: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let sent = parts.clone().find_map(|entry| Some(entry.part.as_ref()?.batch_rows));
        sent.is_some_and(|sent| sent <= parts.map(|entry| entry.rows).sum())
    }

    /// The same as a record keeps it. A record outlasts the erasure of its rows, so it has nothing
    /// of their `cluster_by` values.
    pub fn without_keys(mut self) -> Self {
        self.zone_map.keys = KeySet::Any;
        self
    }
}

/// A zone map of some rows: enough to know that a query does not concern them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneMap {
    /// The times in the table's time column, if it has one and they are not all NULL.
    pub times: Option<TimeSpan>,
    /// The values in the table's `cluster_by` column; empty if it has none.
    pub keys: KeySet,
}

impl ZoneMap {
    /// The zone map of `rows`, which have the table's schema.
    pub fn of(table: &TableSpec, rows: &RecordBatch) -> Self {
        Self {
            times: table.time_column.and_then(|at| TimeSpan::of(rows.column(at))),
            keys: table.cluster_by.map(|at| KeySet::of(rows.column(at))).unwrap_or_default(),
        }
    }

    /// Whether it would stay as it is if it [included](Self::include) another.
    pub fn contains(&self, other: &Self) -> bool {
        let has_keys = match (&self.keys, &other.keys) {
            (KeySet::Only(ours), KeySet::Only(theirs)) => theirs.is_subset(ours),
            (ours, _) => *ours == KeySet::Any,
        };
        let has_times = |theirs| self.times.is_some_and(|ours| ours.hull(theirs) == ours);
        has_keys && other.times.is_none_or(has_times)
    }

    /// Widens this zone map to take in another.
    pub fn include(&mut self, other: &Self) {
        self.times = match (self.times, other.times) {
            (Some(ours), Some(theirs)) => Some(ours.hull(theirs)),
            (ours, theirs) => ours.or(theirs),
        };
        self.keys.include(&other.keys);
    }
}

/// The times from `first` to `last`, both included, in microseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StartAndLength", into = "StartAndLength")]
pub struct TimeSpan {
    /// The earliest.
    pub first: i64,
    /// The latest.
    pub last: i64,
}

/// A span is in every commit and every entry, and its length is far shorter to write than its end.
#[derive(Serialize, Deserialize)]
struct StartAndLength(i64, i64);

impl From<TimeSpan> for StartAndLength {
    fn from(TimeSpan { first, last }: TimeSpan) -> Self {
        Self(first, last.wrapping_sub(first))
    }
}

impl From<StartAndLength> for TimeSpan {
    fn from(StartAndLength(first, length): StartAndLength) -> Self {
        Self { first, last: first.wrapping_add(length) }
    }
}

impl TimeSpan {
    /// Every time.
    pub const ALL: Self = Self { first: i64::MIN, last: i64::MAX };
    /// A `DATE` stands for its midnight.
    pub const MICROS_PER_DAY: i64 = 86_400_000_000;

    /// The time that a `DATE` stands for.
    pub fn midnight(day: i32) -> i64 {
        i64::from(day).saturating_mul(Self::MICROS_PER_DAY)
    }

    /// The times in a `TIMESTAMP` or `DATE` column, unless they are all NULL.
    pub fn of(column: &dyn Array) -> Option<Self> {
        use arrow::compute::{max, min};
        if let Some(days) = column.as_primitive_opt::<Date32Type>() {
            let [first, last] = [min(days)?, max(days)?].map(Self::midnight);
            return Some(Self { first, last });
        }
        let times = column.as_primitive::<TimestampMicrosecondType>();
        Some(Self { first: min(times)?, last: max(times)? })
    }

    /// Whether some time lies in both.
    pub fn overlaps(self, other: Self) -> bool {
        self.first.max(other.first) <= self.last.min(other.last)
    }

    /// The times that lie in both. If there are none, `first` is after `last`.
    pub fn intersection(self, other: Self) -> Self {
        Self { first: self.first.max(other.first), last: self.last.min(other.last) }
    }

    /// The smallest span that holds both.
    pub fn hull(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
    }
}

/// A value of a `cluster_by` column.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ClusterKey {
    /// NULL.
    Null,
    /// The integer that Arrow holds for a boolean, integer, decimal, date or timestamp.
    Number(i128),
    /// Text.
    Text(String),
}

impl ClusterKey {
    /// The value in one row of a column, or `None` if the column's type cannot be clustered by.
    pub fn at(column: &dyn Array, row: usize) -> Option<Self> {
        if column.is_null(row) {
            return Some(Self::Null);
        }
        Some(Self::Number(match column.data_type() {
            DataType::Utf8 => return Some(Self::Text(column.as_string::<i32>().value(row).into())),
            DataType::Boolean => column.as_boolean().value(row).into(),
            DataType::Int32 => column.as_primitive::<Int32Type>().value(row).into(),
            DataType::Int64 => column.as_primitive::<Int64Type>().value(row).into(),
            DataType::Decimal128(..) => column.as_primitive::<Decimal128Type>().value(row),
            DataType::Date32 => column.as_primitive::<Date32Type>().value(row).into(),
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                column.as_primitive::<TimestampMicrosecondType>().value(row).into()
            }
            _ => return None,
        }))
    }
}

/// Some `cluster_by` values: listed while they are few and short, or else unknown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeySet {
    /// No others than these.
    Only(BTreeSet<ClusterKey>),
    /// Too many to list, or not kept.
    Any,
}

impl Default for KeySet {
    fn default() -> Self {
        Self::Only(BTreeSet::new())
    }
}

impl KeySet {
    /// A batch's zone map is in its commit, which must stay small.
    const MOST_IN_A_BATCH: usize = 16;
    const LONGEST_TEXT_BYTES: usize = 128;
    /// The most values that are listed for a segment or a shard.
    pub const MOST_IN_A_UNION: usize = 1024;

    /// The values in one batch's `cluster_by` column.
    pub fn of(column: &dyn Array) -> Self {
        Self::of_at_most(column, Self::MOST_IN_A_BATCH)
    }

    /// The values in a `cluster_by` column, unless they are more than so many.
    pub fn of_at_most(column: &dyn Array, most: usize) -> Self {
        // Most batches have one value. A column that equals itself shifted by a row has only one,
        // and Arrow tells that by comparing memory.
        let all_but_one = column.len().saturating_sub(1);
        let is_constant =
            all_but_one > 0 && column.slice(0, all_but_one) == column.slice(1, all_but_one);
        let rows = if is_constant { 1 } else { column.len() };
        let repeats = arrow::array::make_comparator(column, column, Default::default());
        let Ok(compare) = repeats else { return Self::Any };
        let mut keys = BTreeSet::new();
        for row in (0..rows).filter(|&row| row == 0 || compare(row - 1, row).is_ne()) {
            match ClusterKey::at(column, row) {
                Some(ClusterKey::Text(text)) if text.len() > Self::LONGEST_TEXT_BYTES => {
                    return Self::Any;
                }
                Some(key) => keys.insert(key),
                None => return Self::Any,
            };
            if keys.len() > most {
                return Self::Any;
            }
        }
        Self::Only(keys)
    }

    /// Widens this set to take in another.
    pub fn include(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Only(ours), Self::Only(theirs)) => {
                let new: Vec<_> = theirs.difference(ours).cloned().collect();
                ours.extend(new);
                if ours.len() > Self::MOST_IN_A_UNION {
                    *self = Self::Any;
                }
            }
            _ => *self = Self::Any,
        }
    }

    /// Whether some value may lie in both.
    pub fn overlaps(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Only(ours), Self::Only(theirs)) => !ours.is_disjoint(theirs),
            _ => true,
        }
    }

    /// Whether a value may lie in it.
    pub fn may_have(&self, key: &ClusterKey) -> bool {
        self.values().is_none_or(|keys| keys.contains(key))
    }

    /// Its values, unless they are unknown.
    pub fn values(&self) -> Option<&BTreeSet<ClusterKey>> {
        let Self::Only(keys) = self else { return None };
        Some(keys)
    }
}
