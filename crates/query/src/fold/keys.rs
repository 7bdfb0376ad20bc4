//! Gives each distinct key a small number.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::{partition, take_arrays},
    datatypes::DataType,
    row::{Row, RowConverter, Rows, SortField},
};
use hashbrown::{HashTable, hash_table::Entry};
use tallyfold_codec::is_uniform;
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::integer_keys::IntegerKeys;
use crate::error::OrModelError;

/// The keys seen so far, numbered in order of arrival. A key has one or more columns.
pub struct Keys(Form);

enum Form {
    Integer(IntegerKeys),
    Any(RowKeys),
}

impl Keys {
    pub fn new(types: &[DataType]) -> Result<Self> {
        Ok(Self(match IntegerKeys::of(types) {
            Some(keys) => Form::Integer(keys),
            None => Form::Any(RowKeys::new(types)?),
        }))
    }

    pub fn len(&self) -> usize {
        match &self.0 {
            Form::Integer(keys) => keys.len(),
            Form::Any(keys) => keys.rows.num_rows(),
        }
    }

    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Form::Integer(keys) => keys.heap_bytes(),
            Form::Any(keys) => keys.rows.size() + keys.numbers.allocation_size(),
        }
    }

    /// About the memory that one key takes, with its place in the table.
    pub fn bytes_of(&self, number: usize) -> usize {
        16 + match &self.0 {
            Form::Integer(_) => 0,
            Form::Any(keys) => keys.rows.row(number).data().len(),
        }
    }

    /// The number of each row's key, adding those that are new.
    pub fn number(&mut self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        match &mut self.0 {
            Form::Integer(keys) => keys.number(&columns[0]),
            Form::Any(keys) => {
                by_runs(&keys.converter.clone(), columns, |row| Some(keys.number(row)))
            }
        }
    }

    /// The number of each row's key, all of which must be known.
    pub fn find(&self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        let numbers = self.find_while_known(columns)?;
        if numbers.len() < columns[0].len() {
            let message = "a key is missing from a table that must have it";
            return Err(Error::new(Code::Internal, message));
        }
        Ok(numbers)
    }

    /// The number of each row's key, up to the first that is not known.
    pub fn find_while_known(&self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        match &self.0 {
            Form::Integer(keys) => keys.find_while_known(&columns[0]),
            Form::Any(keys) => by_runs(&keys.converter, columns, |row| keys.find(row)),
        }
    }

    /// The number of each row's key, where it is known.
    pub fn search(&self, columns: &[ArrayRef]) -> Result<Vec<Option<usize>>> {
        match &self.0 {
            Form::Integer(keys) => keys.search(&columns[0]),
            Form::Any(keys) => {
                let rows = keys.converter.convert_columns(columns).or_model()?;
                Ok(rows.iter().map(|row| keys.find(row)).collect())
            }
        }
    }

    /// The keys with these numbers, as columns.
    pub fn columns(&self, numbers: &[usize]) -> Result<Vec<ArrayRef>> {
        match &self.0 {
            Form::Integer(keys) => Ok(vec![keys.column(numbers)?]),
            Form::Any(keys) => {
                keys.converter.convert_rows(numbers.iter().map(|&n| keys.rows.row(n))).or_model()
            }
        }
    }

    /// Puts numbers in the order of their keys. Sorted keys compress well.
    pub fn sort(&self, numbers: &mut [usize]) {
        match &self.0 {
            Form::Integer(keys) => keys.sort(numbers),
            Form::Any(keys) => numbers.sort_unstable_by_key(|&number| keys.rows.row(number)),
        }
    }

    /// Every number, in the order of the keys.
    pub fn sorted(&self) -> Vec<usize> {
        let mut numbers: Vec<usize> = (0..self.len()).collect();
        self.sort(&mut numbers);
        numbers
    }
}

/// Keys of any types, as bytes that compare as the keys do.
struct RowKeys {
    converter: Arc<RowConverter>,
    rows: Rows,
    numbers: HashTable<u32>,
}

impl RowKeys {
    fn new(types: &[DataType]) -> Result<Self> {
        let fields = types.iter().cloned().map(SortField::new).collect();
        let converter = Arc::new(RowConverter::new(fields).or_model()?);
        Ok(Self { rows: converter.empty_rows(0, 0), converter, numbers: HashTable::new() })
    }

    fn find(&self, row: Row<'_>) -> Option<usize> {
        let found = self.numbers.find(hash(row), |&n| self.rows.row(n as usize) == row);
        found.map(|&number| number as usize)
    }

    fn number(&mut self, row: Row<'_>) -> usize {
        let known = |number: &u32| self.rows.row(*number as usize);
        match self.numbers.entry(hash(row), |n| known(n) == row, |n| hash(known(n))) {
            Entry::Occupied(number) => *number.get() as usize,
            Entry::Vacant(gap) => {
                let number = self.rows.num_rows();
                gap.insert(number as u32);
                self.rows.push(row);
                number
            }
        }
    }
}

fn hash(row: Row<'_>) -> u64 {
    xxh3_64(row.data())
}

/// Looks up each row until one is not found. A batch tends to have one district and one hour, and
/// comparing neighbours is several times cheaper than hashing, so only a run's first row is looked up.
fn by_runs(
    converter: &RowConverter,
    columns: &[ArrayRef],
    look_up: impl FnMut(Row<'_>) -> Option<usize>,
) -> Result<Vec<usize>> {
    let rows = columns[0].len();
    if rows > 1 && columns.iter().all(|column| is_uniform(column)) {
        let heads: Vec<_> = columns.iter().map(|column| column.slice(0, 1)).collect();
        return Ok(by_runs(converter, &heads, look_up)?.repeat(rows));
    }
    let runs = partition(columns).or_model()?;
    let mut numbers = Vec::with_capacity(rows);
    if runs.len() > rows / 2 {
        numbers.extend(converter.convert_columns(columns).or_model()?.iter().map_while(look_up));
        return Ok(numbers);
    }
    let runs = runs.ranges();
    let heads = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
    let heads = take_arrays(columns, &heads, None).or_model()?;
    let heads = converter.convert_columns(&heads).or_model()?;
    for (run, number) in runs.iter().zip(heads.iter().map_while(look_up)) {
        numbers.resize(run.end, number);
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use arrow::{array::Int64Array, compute::cast};

    use super::*;

    #[test]
    fn a_key_that_must_be_known_and_is_not_is_an_error() {
        for data_type in [DataType::Int64, DataType::Utf8] {
            let column = |keys: Vec<i64>| [cast(&Int64Array::from(keys), &data_type).unwrap()];
            let mut keys = Keys::new(std::slice::from_ref(&data_type)).unwrap();
            keys.number(&column(vec![7, 8])).unwrap();
            assert_eq!(keys.find(&column(vec![8, 7])).unwrap(), [1, 0]);
            assert!(keys.find(&column(vec![1])).is_err());
            assert!(keys.find(&column(vec![7, 1, 8])).is_err());
        }
    }
}
