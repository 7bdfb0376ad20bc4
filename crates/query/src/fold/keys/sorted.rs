//! Keys that came distinct and in order, as those of a merge do.
//!
//! They stay the columns that they were. Most are only ever written out, so no hash table is built until a
//! key is looked up.

use std::sync::OnceLock;

use arrow::array::{ArrayRef, AsArray, UInt32Array};
use tallyfold_codec::{Evaluated, spelled_out};
use tallyfold_model::Result;

use super::{Keys, coded::pick};

pub struct SortedKeys {
    /// Coded columns.
    pub columns: Vec<ArrayRef>,
    indexed: OnceLock<Result<Keys>>,
}

impl SortedKeys {
    pub fn new(columns: Vec<ArrayRef>) -> Self {
        Self { columns, indexed: OnceLock::new() }
    }

    pub fn len(&self) -> usize {
        self.columns[0].len()
    }

    pub fn heap_bytes(&self) -> usize {
        let indexed = self.indexed.get().into_iter().flatten().map(Keys::heap_bytes);
        self.columns.iter().map(|column| column.get_buffer_memory_size()).chain(indexed).sum()
    }

    /// See [`Keys::text_bytes`].
    pub fn text_bytes(&self, numbers: &[usize]) -> Vec<usize> {
        let mut sizes = vec![0; numbers.len()];
        for column in self.columns.iter().map(Evaluated::of_coded) {
            let Some(texts) = column.values.as_string_opt::<i32>() else { continue };
            for (size, &number) in sizes.iter_mut().zip(numbers) {
                *size += texts.value_length(column.code(number) as usize) as usize;
            }
        }
        sizes
    }

    /// The keys with these numbers, as ordinary columns.
    pub fn pick(&self, numbers: &[usize]) -> Result<Vec<ArrayRef>> {
        let rows = UInt32Array::from_iter_values(numbers.iter().map(|&number| number as u32));
        self.columns.iter().map(|column| spelled_out(&pick(column, &rows)?)).collect()
    }

    /// The same keys under the same numbers, in a hash table.
    pub fn indexed(&self) -> Result<&Keys> {
        self.indexed.get_or_init(|| self.index()).as_ref().map_err(Clone::clone)
    }

    pub fn into_indexed(mut self) -> Result<Keys> {
        self.indexed.take().unwrap_or_else(|| self.index())
    }

    fn index(&self) -> Result<Keys> {
        let columns = Vec::from_iter(self.columns.iter().map(Evaluated::of_coded));
        let types = Vec::from_iter(columns.iter().map(|it| it.values.data_type().clone()));
        let mut keys = Keys::new(&types)?;
        keys.number_coded(columns).map(|_| keys)
    }
}
