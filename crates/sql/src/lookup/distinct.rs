//! Numbers the different rows of some columns, in the order in which they are first met.

use arrow::{
    array::ArrayRef,
    datatypes::DataType,
    row::{RowConverter, SortField},
};
use hashbrown::HashMap;
use tallyfold_model::Result;

use super::failed;

pub(super) struct Numbering {
    converter: RowConverter,
    numbers: HashMap<Vec<u8>, u32>,
}

pub(super) struct Numbered {
    /// The number of each row.
    pub(super) numbers: Vec<u32>,
    /// The rows that were the first to have their numbers.
    pub(super) new_rows: Vec<u32>,
}

/// Turns rows into bytes that are equal just if their values are.
pub(super) fn converter(types: impl IntoIterator<Item = DataType>) -> Result<RowConverter> {
    RowConverter::new(types.into_iter().map(SortField::new).collect()).map_err(failed)
}

impl Numbering {
    pub(super) fn new(types: impl IntoIterator<Item = DataType>) -> Result<Self> {
        Ok(Self { converter: converter(types)?, numbers: HashMap::new() })
    }

    pub(super) fn len(&self) -> usize {
        self.numbers.len()
    }

    pub(super) fn number(&mut self, columns: &[ArrayRef]) -> Result<Numbered> {
        let mut numbered = Numbered { numbers: Vec::new(), new_rows: Vec::new() };
        for (at, row) in (0..).zip(&self.converter.convert_columns(columns).map_err(failed)?) {
            let next = self.numbers.len() as u32;
            let number = *self.numbers.entry_ref(row.data()).or_insert(next);
            numbered.new_rows.extend((number == next).then_some(at));
            numbered.numbers.push(number);
        }
        Ok(numbered)
    }
}
