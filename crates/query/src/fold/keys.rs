//! Gives each distinct key a small number.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::{partition, take_arrays},
    datatypes::DataType,
    row::{Row, RowConverter, Rows, SortField},
};
use hashbrown::{HashTable, hash_table::Entry};
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::OrModelError;

/// The keys seen so far, numbered in order of arrival. A key has one or more columns.
pub struct Keys {
    converter: Arc<RowConverter>,
    rows: Rows,
    numbers: HashTable<u32>,
}

impl Keys {
    pub fn new(types: &[DataType]) -> Result<Self> {
        let fields = types.iter().cloned().map(SortField::new).collect();
        let converter = Arc::new(RowConverter::new(fields).or_model()?);
        Ok(Self { rows: converter.empty_rows(0, 0), converter, numbers: HashTable::new() })
    }

    pub fn len(&self) -> usize {
        self.rows.num_rows()
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.size() + self.numbers.allocation_size()
    }

    /// About the memory that one key takes, with its place in the table.
    pub fn bytes_of(&self, number: usize) -> usize {
        self.rows.row(number).data().len() + 16
    }

    /// The number of each row's key, adding those that are new.
    pub fn number(&mut self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        by_runs(&self.converter.clone(), columns, |row| Some(self.number_one(row)))
    }

    /// The number of each row's key, all of which must be known.
    pub fn find(&self, columns: &[ArrayRef]) -> Result<Vec<usize>> {
        by_runs(&self.converter, columns, |row| {
            let found = self.numbers.find(hash(row), |&n| self.rows.row(n as usize) == row);
            found.map(|&number| number as usize)
        })
    }

    fn number_one(&mut self, row: Row<'_>) -> usize {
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

    /// The keys with these numbers, as columns.
    pub fn columns(&self, numbers: &[usize]) -> Result<Vec<ArrayRef>> {
        self.converter.convert_rows(numbers.iter().map(|&n| self.rows.row(n))).or_model()
    }

    /// Every number, in the order of the keys. Sorted keys compress well.
    pub fn sorted(&self) -> Vec<usize> {
        let mut numbers: Vec<usize> = (0..self.len()).collect();
        numbers.sort_unstable_by_key(|&number| self.rows.row(number));
        numbers
    }
}

fn hash(row: Row<'_>) -> u64 {
    xxh3_64(row.data())
}

/// Looks up each row. A batch tends to have one district and one hour, and comparing neighbours is
/// several times cheaper than hashing, so only the first row of a run is looked up.
fn by_runs(
    converter: &RowConverter,
    columns: &[ArrayRef],
    mut look_up: impl FnMut(Row<'_>) -> Option<usize>,
) -> Result<Vec<usize>> {
    let unknown = || Error::new(Code::Internal, "a key is missing from a table that must have it");
    let (rows, runs) = (columns[0].len(), partition(columns).or_model()?);
    let mut numbers = Vec::with_capacity(rows);
    if runs.len() > rows / 2 {
        for row in &converter.convert_columns(columns).or_model()? {
            numbers.push(look_up(row).ok_or_else(unknown)?);
        }
        return Ok(numbers);
    }
    let runs = runs.ranges();
    let heads = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
    let heads = take_arrays(columns, &heads, None).or_model()?;
    for (run, head) in runs.iter().zip(&converter.convert_columns(&heads).or_model()?) {
        numbers.resize(run.end, look_up(head).ok_or_else(unknown)?);
    }
    Ok(numbers)
}
