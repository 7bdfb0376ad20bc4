//! Finds the rows of a small side that have some keys.

use std::hash::{BuildHasher, Hash};

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    buffer::NullBuffer,
    compute::{cast, max, min},
    datatypes::{DataType, Int64Type},
    error::ArrowError,
    row::{Row, RowConverter, Rows, SortField},
};
use hashbrown::{DefaultHashBuilder, HashTable, hash_table::Entry};

/// Stands for no row.
pub(super) const NONE: u32 = u32::MAX;
/// Integers index an array if their range is at most so many times their number.
const SLOTS_PER_KEY: u64 = 8;

/// The rows that have equal keys form a chain. A row with a NULL key is in none.
pub(super) struct Index {
    heads: Heads,
    /// For each row, the next of its chain. It is empty if no chain has two rows.
    next: Vec<u32>,
    /// How many rows have a next one.
    links: usize,
}

/// The first row of each chain.
enum Heads {
    /// There are no keys, so all rows are one chain.
    All(u32),
    Dense {
        least: i64,
        heads: Vec<u32>,
    },
    /// A table of row numbers, which are hashed by their integer keys.
    Sparse {
        keys: Int64Array,
        heads: HashTable<u32>,
        hasher: DefaultHashBuilder,
    },
    /// The same for any other keys, as bytes.
    Encoded {
        converter: RowConverter,
        keys: Rows,
        heads: HashTable<u32>,
        hasher: DefaultHashBuilder,
    },
}

impl Index {
    pub(super) fn new(keys: &[ArrayRef], rows: usize) -> Result<Self, ArrowError> {
        let mut next = Vec::new();
        let mut links = 0;
        let mut link = |head: &mut u32, row: usize| {
            if *head != NONE {
                next.resize(rows, NONE);
                next[row] = *head;
                links += 1;
            }
            *head = row as u32;
        };
        let hasher = DefaultHashBuilder::default();
        let nulls = any_null(keys);
        let known = (0..rows).filter(|&row| nulls.as_ref().is_none_or(|it| it.is_valid(row)));
        let heads = if keys.is_empty() {
            let mut head = NONE;
            known.for_each(|row| link(&mut head, row));
            Heads::All(head)
        } else if let Some(keys) = integers(keys)? {
            let least = min(&keys).unwrap_or(0);
            let range = max(&keys).unwrap_or(0).abs_diff(least);
            if range < SLOTS_PER_KEY * rows as u64 {
                let mut heads = vec![NONE; range as usize + 1];
                known.for_each(|row| {
                    link(&mut heads[keys.value(row).abs_diff(least) as usize], row)
                });
                Heads::Dense { least, heads }
            } else {
                let heads = hashed(known, rows, |row| keys.value(row), &hasher, link);
                Heads::Sparse { keys, heads, hasher }
            }
        } else {
            let fields = keys.iter().map(|key| SortField::new(key.data_type().clone()));
            let converter = RowConverter::new(fields.collect())?;
            let keys = converter.convert_columns(keys)?;
            let heads = hashed(known, rows, |row| keys.row(row), &hasher, link);
            Heads::Encoded { converter, keys, heads, hasher }
        };
        Ok(Self { heads, next, links })
    }

    /// For each of some keys, the first row that has them, or [`NONE`].
    pub(super) fn heads(&self, sought: &[ArrayRef], count: usize) -> Result<Vec<u32>, ArrowError> {
        let mut found = match &self.heads {
            Heads::All(head) => vec![*head; count],
            Heads::Dense { least, heads } => {
                let head = |key: &i64| heads.get(key.wrapping_sub(*least) as u64 as usize).copied();
                as_integers(&sought[0])?
                    .values()
                    .iter()
                    .map(|key| head(key).unwrap_or(NONE))
                    .collect()
            }
            Heads::Sparse { keys, heads, hasher } => {
                let head = |key: &i64| {
                    heads.find(hasher.hash_one(key), |&row| keys.value(row as usize) == *key)
                };
                as_integers(&sought[0])?
                    .values()
                    .iter()
                    .map(|key| *head(key).unwrap_or(&NONE))
                    .collect()
            }
            Heads::Encoded { converter, keys, heads, hasher } => {
                let head = |key: Row| {
                    heads.find(hasher.hash_one(key), |&row| keys.row(row as usize) == key)
                };
                converter
                    .convert_columns(sought)?
                    .iter()
                    .map(|key| *head(key).unwrap_or(&NONE))
                    .collect()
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

    /// A row, and those after it in its chain.
    pub(super) fn chain(&self, head: u32) -> impl Iterator<Item = u32> {
        std::iter::successors(Some(head), |&row| Some(self.next(row)))
            .take_while(|&row| row != NONE)
    }

    /// The rows of each chain that has at least so many, which is more than one.
    pub(super) fn chains_from(&self, length: usize) -> impl Iterator<Item = Vec<u32>> {
        let mut are_heads = vec![true; self.next.len()];
        self.next
            .iter()
            .filter(|&&row| row != NONE)
            .for_each(|&row| are_heads[row as usize] = false);
        let heads = (0..).zip(are_heads).filter_map(|(row, is_head)| is_head.then_some(row));
        let long = heads.filter(move |&head| self.chain(head).nth(length - 1).is_some());
        long.map(|head| self.chain(head).collect())
    }

    pub(super) fn has_duplicates(&self) -> bool {
        self.links > 0
    }

    /// About how many rows a chain has.
    pub(super) fn mean_chain(&self) -> usize {
        (self.next.len() / (self.next.len() - self.links).max(1)).max(1)
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&self.next[..])
            + match &self.heads {
                Heads::All(_) => 0,
                Heads::Dense { heads, .. } => size_of_val(&heads[..]),
                Heads::Sparse { heads, .. } => heads.allocation_size(),
                Heads::Encoded { keys, heads, .. } => keys.size() + heads.allocation_size(),
            }
    }
}

fn any_null(keys: &[ArrayRef]) -> Option<NullBuffer> {
    keys.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()))
}

fn as_integers(key: &ArrayRef) -> Result<Int64Array, ArrowError> {
    Ok(cast(key, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
}

/// The keys as integers, if they are one column that holds such.
fn integers(keys: &[ArrayRef]) -> Result<Option<Int64Array>, ArrowError> {
    use DataType::{Date32, Int32, Int64, Timestamp};
    match keys {
        [key] if matches!(key.data_type(), Int32 | Int64 | Date32 | Timestamp(..)) => {
            as_integers(key).map(Some)
        }
        _ => Ok(None),
    }
}

/// A table with the first row of each chain. `link` puts a row at the front of one.
fn hashed<K: Hash + PartialEq>(
    rows: impl Iterator<Item = usize>,
    capacity: usize,
    key: impl Fn(usize) -> K,
    hasher: &DefaultHashBuilder,
    mut link: impl FnMut(&mut u32, usize),
) -> HashTable<u32> {
    let hash = |row: &u32| hasher.hash_one(key(*row as usize));
    let mut heads = HashTable::with_capacity(capacity);
    for row in rows {
        match heads.entry(hash(&(row as u32)), |&other| key(other as usize) == key(row), hash) {
            Entry::Occupied(mut head) => link(head.get_mut(), row),
            Entry::Vacant(place) => drop(place.insert(row as u32)),
        }
    }
    heads
}
