//! Values of any type, as bytes that compare as the values do.

use std::slice;

use arrow::{
    array::ArrayRef,
    datatypes::DataType,
    row::{Row, RowConverter, Rows, SortField},
};
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::index::Index;
use crate::error::OrModelError;

pub struct Others {
    converter: RowConverter,
    values: Rows,
    index: Index,
}

impl Others {
    pub fn new(data_type: &DataType) -> Result<Self> {
        let converter = RowConverter::new(vec![SortField::new(data_type.clone())]).or_model()?;
        Ok(Self { values: converter.empty_rows(0, 0), converter, index: Index::default() })
    }

    pub fn len(&self) -> usize {
        self.values.num_rows()
    }

    pub fn heap_bytes(&self) -> usize {
        self.values.size() + self.index.heap_bytes()
    }

    pub fn bytes_of(&self, number: usize) -> usize {
        size_of::<usize>() + self.values.row(number).data().len()
    }

    pub fn number(&mut self, column: &ArrayRef) -> Result<Vec<u32>> {
        let rows = self.converter.convert_columns(slice::from_ref(column)).or_model()?;
        let number = |row| {
            let known = |number| self.values.row(number);
            let number =
                self.index.find_or_add(hash(row), |it| known(it) == row, |it| hash(known(it)));
            if number as usize == self.len() {
                self.values.push(row);
            }
            number
        };
        Ok(rows.iter().map(number).collect())
    }

    pub fn search(&self, column: &ArrayRef) -> Result<Vec<u32>> {
        let rows = self.converter.convert_columns(slice::from_ref(column)).or_model()?;
        Ok(rows.iter().map(|row| self.find(row)).collect())
    }

    fn find(&self, row: Row) -> u32 {
        self.index.find(hash(row), |number| self.values.row(number) == row)
    }

    pub fn array(&self, numbers: &[usize]) -> Result<ArrayRef> {
        let rows = numbers.iter().map(|&number| self.values.row(number));
        Ok(self.converter.convert_rows(rows).or_model()?.remove(0))
    }

    pub fn sort(&self, numbers: &mut [usize]) {
        numbers.sort_unstable_by_key(|&number| self.values.row(number));
    }
}

fn hash(row: Row) -> u64 {
    xxh3_64(row.data())
}
