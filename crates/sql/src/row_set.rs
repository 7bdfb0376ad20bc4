//! A set of rows, such as the keys that a `DELETE` lists: small on the wire, and tested by hash.
//!
//! Two rows are the same if their values have the same bits. So NULL equals NULL, and the two zeros of
//! a double differ. Whoever wants SQL's equality makes the values comparable first.

use std::{
    fmt,
    hash::{Hash, Hasher},
    sync::OnceLock,
};

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::take_arrays,
    datatypes::DataType,
    error::ArrowError,
    row::{RowConverter, Rows, SortField},
};
use bytes::Bytes;
use hashbrown::HashTable;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::{error_of, size::total_bytes};

/// The most that a set's values may take once they are decoded.
const MOST_BYTES: usize = 64 << 20;
/// A regular grid of keys would encode to almost nothing. It is padded to this density, so that a limit
/// on the bytes of predicates also limits the memory of the workers that test them.
const MOST_ROWS_A_BYTE: usize = 2;
/// The values, their comparable form and the hash table take about so many times the values alone.
const INDEXED_GROWTH: usize = 3;

/// Distinct rows in rising order, so that equal sets have equal bytes.
pub struct RowSet {
    columns: Vec<ArrayRef>,
    encoded: Bytes,
    digest: u128,
    /// Most nodes that decode a set only pass it on.
    index: OnceLock<Result<Index>>,
}

struct Index {
    converter: RowConverter,
    rows: Rows,
    positions: HashTable<u32>,
}

impl RowSet {
    /// The set of the rows of at least one column.
    pub fn new(columns: &[ArrayRef]) -> Result<Self> {
        let count = columns[0].len();
        check_size(columns, count)?;
        let rows = converter_for(columns)?.convert_columns(columns).map_err(failed)?;
        let mut order = Vec::from_iter(0..count as u32);
        order.sort_unstable_by_key(|&at| rows.row(at as usize));
        order.dedup_by_key(|at| rows.row(*at as usize));
        let columns = take_arrays(columns, &UInt32Array::from(order), None).map_err(failed)?;

        let mut out = Writer::new();
        out.varint(columns[0].len() as u64);
        columns.iter().try_for_each(|column| out.column(column))?;
        let mut encoded = out.into_bytes();
        encoded.resize(encoded.len().max(columns[0].len() / MOST_ROWS_A_BYTE), 0);
        Ok(Self::of(columns, encoded.into()))
    }

    /// The inverse of [`Self::encoded`], for columns of these types.
    pub fn decode(types: &[DataType], encoded: Bytes) -> Result<Self> {
        let mut input = Reader::with_limit(&encoded, 2 * MOST_BYTES);
        let count = input.varint()? as usize;
        if types.is_empty() || count / MOST_ROWS_A_BYTE > encoded.len() {
            return Err(Error::corrupt("a set of rows is malformed"));
        }
        let mut columns = Vec::new();
        for data_type in types {
            columns.push(input.column(data_type, count)?);
            check_size(&columns, count)?;
        }
        Ok(Self::of(columns, encoded))
    }

    fn of(columns: Vec<ArrayRef>, encoded: Bytes) -> Self {
        Self { columns, digest: xxh3_128(&encoded), encoded, index: OnceLock::new() }
    }

    /// Its bytes, which do not say what types the columns have.
    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Its rows.
    pub fn columns(&self) -> &[ArrayRef] {
        &self.columns
    }

    /// How many rows it has.
    pub fn count(&self) -> usize {
        self.columns[0].len()
    }

    /// For each row of some columns of the set's types, its position in the set if it is there.
    pub fn positions(&self, columns: &[ArrayRef]) -> Result<Vec<Option<u32>>> {
        let index = self.index.get_or_init(|| self.build_index());
        let Index { converter, rows, positions } = index.as_ref().map_err(Error::clone)?;
        let sought = converter.convert_columns(columns).map_err(failed)?;
        let find = |row: arrow::row::Row| {
            positions.find(self.hash_of(row.data()), |&at| rows.row(at as usize) == row).copied()
        };
        Ok(sought.iter().map(find).collect())
    }

    pub(crate) fn digest(&self) -> u128 {
        self.digest
    }

    /// About its memory, once it has been searched.
    pub(crate) fn indexed_bytes(&self) -> usize {
        INDEXED_GROWTH * bytes_of(&self.columns)
    }

    fn build_index(&self) -> Result<Index> {
        let converter = converter_for(&self.columns)?;
        let rows = converter.convert_columns(&self.columns).map_err(failed)?;
        let hash = |at: &u32| self.hash_of(rows.row(*at as usize).data());
        let mut positions = HashTable::with_capacity(self.count());
        for at in 0..self.count() as u32 {
            positions.insert_unique(hash(&at), at, hash);
        }
        Ok(Index { converter, rows, positions })
    }

    /// The seed depends on all the rows, so nobody can choose rows that collide under it.
    fn hash_of(&self, row: &[u8]) -> u64 {
        xxh3_64_with_seed(row, self.digest as u64)
    }
}

impl PartialEq for RowSet {
    fn eq(&self, other: &Self) -> bool {
        self.encoded == other.encoded
    }
}

impl Eq for RowSet {}

impl Hash for RowSet {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}

impl fmt::Debug for RowSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows {:032x}", self.count(), self.digest)
    }
}

/// A hash of each row of at least one column. NULLs add nothing, so a row keeps its hash when its
/// table gains a column.
pub fn row_hashes(columns: &[ArrayRef]) -> Result<Vec<u128>> {
    let mut hashes = vec![0u128; columns[0].len()];
    let mut input = Vec::new();
    for (at, column) in columns.iter().enumerate() {
        let column = std::slice::from_ref(column);
        let values = converter_for(column)?.convert_columns(column).map_err(failed)?;
        for (row, hash) in hashes.iter_mut().enumerate().filter(|(row, _)| column[0].is_valid(*row))
        {
            input.clear();
            input.extend(hash.wrapping_add(at as u128).to_le_bytes());
            input.extend(values.row(row).data());
            *hash = xxh3_128(&input);
        }
    }
    Ok(hashes)
}

fn converter_for(columns: &[ArrayRef]) -> Result<RowConverter> {
    let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
    RowConverter::new(fields.collect()).map_err(failed)
}

fn bytes_of(columns: &[ArrayRef]) -> usize {
    columns.iter().map(|column| total_bytes(column)).sum()
}

fn check_size(columns: &[ArrayRef], count: usize) -> Result<()> {
    if bytes_of(columns).max(count.saturating_mul(size_of::<u64>())) <= MOST_BYTES {
        return Ok(());
    }
    let message = format!("a list of rows may take {} MiB; work in parts", MOST_BYTES >> 20);
    Err(Error::new(Code::TooLarge, message))
}

fn failed(error: ArrowError) -> Error {
    error_of(error.into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int64Array, StringArray, new_null_array};

    use super::*;

    fn rows(rows: &[(Option<f64>, Option<&str>)]) -> Vec<ArrayRef> {
        let numbers = Float64Array::from_iter(rows.iter().map(|it| it.0));
        vec![Arc::new(numbers), Arc::new(StringArray::from_iter(rows.iter().map(|it| it.1)))]
    }

    #[test]
    fn rows_are_the_same_if_their_bits_are() {
        let listed = [(Some(0.0), None), (None, Some("")), (Some(f64::NAN), Some("a"))];
        let set = RowSet::new(&rows(&[&listed[..], &listed].concat())).unwrap();
        let types = [DataType::Float64, DataType::Utf8];
        let set = RowSet::decode(&types, set.encoded().clone()).unwrap();
        assert_eq!(set.positions(&rows(&listed)).unwrap(), [Some(1), Some(0), Some(2)]);
        let others = [(Some(-0.0), None), (None, None), (Some(0.0), Some(""))];
        assert_eq!(set.positions(&rows(&others)).unwrap(), [None; 3]);
    }

    #[test]
    fn a_grid_of_keys_takes_half_a_byte_each_in_any_order() {
        let grid = |order: &[i64]| {
            let column = |value: fn(&i64) -> i64| {
                Arc::new(Int64Array::from_iter_values(order.iter().map(value))) as ArrayRef
            };
            RowSet::new(&[column(|it| it / 100), column(|it| it % 100 * 900)]).unwrap()
        };
        let rising = grid(&Vec::from_iter(0..100_000));
        assert_eq!(rising, grid(&Vec::from_iter((0..100_000).rev())));
        assert!((50_000..100_000).contains(&rising.encoded().len()));
    }

    #[test]
    fn a_hash_goes_by_where_a_value_stands_and_not_by_added_nulls() {
        let one = Arc::new(Int64Array::from(vec![1])) as ArrayRef;
        let null = new_null_array(&DataType::Int64, 1);
        let hash = |columns: &[&ArrayRef]| {
            row_hashes(&Vec::from_iter(columns.iter().copied().cloned())).unwrap()
        };
        assert_eq!(hash(&[&one]), hash(&[&one, &null]));
        assert_ne!(hash(&[&one, &null]), hash(&[&null, &one]));
    }
}
