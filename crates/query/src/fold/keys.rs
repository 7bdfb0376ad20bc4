//! Gives each distinct group key a small number.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, UInt32Array},
    compute::{partition, take_arrays},
    datatypes::DataType,
    row::{Row, RowConverter, Rows, SortField},
};
use hashbrown::{HashTable, hash_table::Entry};
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::OrModelError;

/// The keys seen so far, numbered in order of arrival. With no key columns there is always
/// exactly one group, as SQL demands.
pub struct Keys {
    columns: usize,
    converter: Arc<RowConverter>,
    rows: Rows,
    numbers: HashTable<u32>,
}

impl Keys {
    pub fn new(types: &[DataType]) -> Result<Self> {
        let fields = types.iter().cloned().map(SortField::new).collect();
        let converter = Arc::new(RowConverter::new(fields).or_model()?);
        let rows = converter.empty_rows(0, 0);
        Ok(Self { columns: types.len(), converter, rows, numbers: HashTable::new() })
    }

    pub fn len(&self) -> usize {
        if self.columns == 0 { 1 } else { self.rows.num_rows() }
    }

    pub fn heap_bytes(&self) -> usize {
        self.rows.size() + self.numbers.allocation_size()
    }

    /// The group of each of `rows` rows, adding those that are new.
    pub fn number(&mut self, columns: &[ArrayRef], rows: usize) -> Result<Vec<usize>> {
        if self.columns == 0 {
            return Ok(vec![0; rows]);
        }
        // A batch tends to have one district and one hour, and comparing neighbours is several
        // times cheaper than hashing.
        let runs = partition(columns).or_model()?;
        if runs.len() > rows / 2 {
            let rows = self.converter.convert_columns(columns).or_model()?;
            return Ok(rows.iter().map(|row| self.number_one(row)).collect());
        }
        let runs = runs.ranges();
        let heads = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
        let heads = take_arrays(columns, &heads, None).or_model()?;
        let heads = self.converter.convert_columns(&heads).or_model()?;
        let mut groups = Vec::with_capacity(rows);
        for (run, head) in runs.iter().zip(heads.iter()) {
            groups.resize(run.end, self.number_one(head));
        }
        Ok(groups)
    }

    fn number_one(&mut self, row: Row<'_>) -> usize {
        let known = |number: &u32| self.rows.row(*number as usize);
        let hash = |row: Row<'_>| xxh3_64(row.data());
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

    /// The keys of some groups, as columns.
    pub fn columns(&self, groups: &[usize]) -> Result<Vec<ArrayRef>> {
        if self.columns == 0 {
            return Ok(Vec::new());
        }
        self.converter.convert_rows(groups.iter().map(|&group| self.rows.row(group))).or_model()
    }

    /// Every group, in the order of the keys. Sorted keys compress well, and make an answer
    /// independent of the order in which partials arrived.
    pub fn sorted(&self) -> Vec<usize> {
        let mut groups: Vec<usize> = (0..self.len()).collect();
        groups.sort_unstable_by_key(|&group| self.rows.row(group));
        groups
    }
}
