//! Finds the rows of a small side that have some keys.

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    buffer::NullBuffer,
    compute::{cast, max, min},
    datatypes::{DataType, Int64Type},
    error::ArrowError,
    row::{RowConverter, Rows, SortField},
};
use hashbrown::{HashTable, hash_table::Entry};
use xxhash_rust::xxh3::xxh3_64;

/// Stands for no row.
pub(super) const NONE: u32 = u32::MAX;
/// Integers index an array if their range is at most so many times their number.
const SLOTS_PER_KEY: u64 = 8;

/// The rows that have equal keys form a chain. A row with a NULL key is in none.
pub(super) struct Index {
    heads: Heads,
    /// For each row, the next of its chain. It is empty if no chain has two rows.
    next: Vec<u32>,
}

/// The first row of each chain.
enum Heads {
    /// There are no keys, so all rows are one chain.
    All(u32),
    Dense {
        least: i64,
        heads: Vec<u32>,
    },
    Hashed {
        converter: RowConverter,
        keys: Rows,
        heads: HashTable<u32>,
    },
}

impl Index {
    pub(super) fn new(keys: &[ArrayRef], rows: usize) -> Result<Self, ArrowError> {
        let mut next = Vec::new();
        let mut link = |head: &mut u32, row: usize| {
            if *head != NONE {
                next.resize(rows, NONE);
                next[row] = *head;
            }
            *head = row as u32;
        };
        let nulls = any_null(keys);
        let known = (0..rows).filter(|&row| nulls.as_ref().is_none_or(|it| it.is_valid(row)));
        let heads = if keys.is_empty() {
            let mut head = NONE;
            known.for_each(|row| link(&mut head, row));
            Heads::All(head)
        } else if let Some((integers, least, slots)) = dense(keys)? {
            let mut heads = vec![NONE; slots];
            known.for_each(|row| {
                link(&mut heads[integers.value(row).abs_diff(least) as usize], row)
            });
            Heads::Dense { least, heads }
        } else {
            let fields = keys.iter().map(|key| SortField::new(key.data_type().clone()));
            let converter = RowConverter::new(fields.collect())?;
            let keys = converter.convert_columns(keys)?;
            let hash = |row: &u32| xxh3_64(keys.row(*row as usize).data());
            let mut heads = HashTable::with_capacity(rows);
            for row in known {
                let is_same = |other: &u32| keys.row(*other as usize) == keys.row(row);
                match heads.entry(hash(&(row as u32)), is_same, hash) {
                    Entry::Occupied(mut head) => link(head.get_mut(), row),
                    Entry::Vacant(place) => drop(place.insert(row as u32)),
                }
            }
            Heads::Hashed { converter, keys, heads }
        };
        Ok(Self { heads, next })
    }

    /// For each of some keys, the first row that has them, or [`NONE`].
    pub(super) fn heads(&self, sought: &[ArrayRef], count: usize) -> Result<Vec<u32>, ArrowError> {
        let mut found = match &self.heads {
            Heads::All(head) => vec![*head; count],
            Heads::Dense { least, heads } => {
                let head = |key: &i64| heads.get(key.wrapping_sub(*least) as u64 as usize).copied();
                integers(&sought[0])?.values().iter().map(|key| head(key).unwrap_or(NONE)).collect()
            }
            Heads::Hashed { converter, keys, heads } => {
                let sought = converter.convert_columns(sought)?;
                let head = |key: arrow::row::Row| {
                    heads.find(xxh3_64(key.data()), |row| keys.row(*row as usize) == key).copied()
                };
                sought.iter().map(|key| head(key).unwrap_or(NONE)).collect()
            }
        };
        if let Some(nulls) = any_null(sought) {
            (!nulls.inner()).set_indices().for_each(|at| found[at] = NONE);
        }
        Ok(found)
    }

    /// The row after this one in its chain, or [`NONE`].
    pub(super) fn next(&self, row: u32) -> u32 {
        self.next.get(row as usize).copied().unwrap_or(NONE)
    }

    pub(super) fn has_duplicates(&self) -> bool {
        !self.next.is_empty()
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&self.next[..])
            + match &self.heads {
                Heads::All(_) => 0,
                Heads::Dense { heads, .. } => size_of_val(&heads[..]),
                Heads::Hashed { keys, heads, .. } => keys.size() + heads.allocation_size(),
            }
    }
}

fn any_null(keys: &[ArrayRef]) -> Option<NullBuffer> {
    keys.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()))
}

fn integers(key: &ArrayRef) -> Result<Int64Array, ArrowError> {
    Ok(cast(key, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

/// The keys, the least of them and the size of their range, if they are integers that lie close together.
fn dense(keys: &[ArrayRef]) -> Result<Option<(Int64Array, i64, usize)>, ArrowError> {
    let [key] = keys else { return Ok(None) };
    if !matches!(key.data_type(), DataType::Int32 | DataType::Int64 | DataType::Date32) {
        return Ok(None);
    }
    let integers = integers(key)?;
    let Some((least, greatest)) = min(&integers).zip(max(&integers)) else { return Ok(None) };
    let range = greatest.abs_diff(least);
    Ok((range < SLOTS_PER_KEY * key.len() as u64).then(|| (integers, least, range as usize + 1)))
}
