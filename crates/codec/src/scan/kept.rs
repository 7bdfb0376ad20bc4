//! The rows of a slice, kept apart from their tile and about as small as they are there.
//!
//! What depends on the series is kept once for each entry, and integers and codes stay bit-packed. So a sort can
//! hold ten or twenty times the rows that it could as Arrow's arrays, and still take any series by itself.

use std::{iter, ops::Range};

use arrow::{
    array::{Array, ArrayRef, BooleanBufferBuilder},
    buffer::NullBuffer,
    datatypes::DataType,
};
use tallyfold_model::Result;

use super::{Codes, Evaluated, Expression, Slice};
use crate::{
    block::Level,
    packing::{self, Stretch, WINDOW_BYTES},
    unpacked::{Unpacked, bounds},
};

/// Some expressions' values in the rows of a slice.
pub struct KeptSlice {
    /// The first row of each entry, and then the end.
    starts: Vec<u32>,
    columns: Vec<Column>,
}

enum Column {
    ByEntry(Evaluated),
    Integers(Packed, Option<NullBuffer>, DataType),
    /// Each row's position among some values, unless that is its own.
    Coded(ArrayRef, Option<Packed>),
}

struct Packed {
    bytes: Vec<u8>,
    base: i64,
    width: u8,
}

impl Slice {
    /// Computes some expressions, and keeps their values.
    pub fn keep_values<'a>(
        &self,
        expressions: impl IntoIterator<Item = &'a Expression>,
    ) -> Result<KeptSlice> {
        let column = |expression: &Expression| {
            if self.entries().can_evaluate(expression) {
                return Ok(Column::ByEntry(self.entries().evaluate(expression)?.without_unused()?));
            }
            let stored = expression.as_column().filter(|_| self.level(expression) == Level::Row);
            if let Some(column) = stored
                && let Some((values, nulls)) = self.integers(column)?
            {
                let data_type = self.tile().block.types[column].clone();
                return Ok(Column::Integers(Packed::of(values), nulls.cloned(), data_type));
            }
            let Evaluated { values, codes, count } = self.evaluate(expression)?;
            let codes = match codes {
                Codes::Own => None,
                Codes::Same => Some(vec![0; count]),
                Codes::Each(codes) => Some(codes.into_iter().map(i64::from).collect()),
            };
            Ok(Column::Coded(values, codes.map(|codes| Packed::of(&codes))))
        };
        let ends = self.entries().counts().iter().scan(0, |end, count| {
            *end += count;
            Some(*end)
        });
        Ok(KeptSlice {
            starts: iter::once(0).chain(ends).collect(),
            columns: expressions.into_iter().map(column).collect::<Result<_>>()?,
        })
    }
}

impl KeptSlice {
    /// The positions of one entry's rows.
    pub fn rows_of(&self, entry: u32) -> Range<usize> {
        self.starts[entry as usize] as usize..self.starts[entry as usize + 1] as usize
    }

    /// A column's value for each entry. It must be one that they could [evaluate](super::Entries::can_evaluate).
    pub fn by_entry(&self, column: usize) -> Result<ArrayRef> {
        let Column::ByEntry(values) = &self.columns[column] else {
            panic!("column {column} varies within an entry")
        };
        values.clone().into_array()
    }

    /// The most that a row takes as Arrow's arrays, given what the largest of some values takes.
    pub fn row_bytes(&self, widest_bytes: impl Fn(&dyn Array) -> usize) -> usize {
        let bytes = self.columns.iter().map(|column| match column {
            Column::ByEntry(Evaluated { values, .. }) | Column::Coded(values, _) => {
                widest_bytes(values)
            }
            Column::Integers(.., data_type) => data_type.primitive_width().unwrap_or(1),
        });
        bytes.sum()
    }

    /// The memory that it takes.
    pub fn heap_bytes(&self) -> usize {
        let entries_bytes = size_of_val(&self.starts[..]);
        let bytes = self.columns.iter().map(|column| match column {
            Column::ByEntry(own) => own.values.get_buffer_memory_size() + entries_bytes,
            Column::Integers(values, nulls, _) => {
                values.bytes.capacity() + nulls.as_ref().map_or(0, |it| it.buffer().capacity())
            }
            Column::Coded(values, codes) => {
                values.get_buffer_memory_size() + codes.as_ref().map_or(0, |it| it.bytes.capacity())
            }
        });
        entries_bytes + size_of_val(&self.columns[..]) + bytes.sum::<usize>()
    }

    /// The rows of some entries, one after another, as [coded](crate::coded_text) columns.
    pub fn rows(&self, entries: &[u32]) -> Result<Vec<ArrayRef>> {
        let runs = Vec::from_iter(entries.iter().map(|&entry| self.rows_of(entry)));
        let count = runs.iter().map(Range::len).sum();
        let coded = |values, codes| Evaluated { values, codes: Codes::Each(codes), count };
        let column = |column: &Column| match column {
            Column::ByEntry(all) => {
                let (own, mut codes) =
                    (all.pick(entries).without_unused()?, Vec::with_capacity(count));
                for (entry, run) in runs.iter().enumerate() {
                    codes.extend(iter::repeat_n(own.code(entry), run.len()));
                }
                coded(own.values, codes).into_coded()
            }
            Column::Integers(values, nulls, data_type) => {
                let nulls = nulls.as_ref().map(|all| {
                    let mut own = BooleanBufferBuilder::new(count);
                    runs.iter()
                        .for_each(|it| own.append_buffer(&all.inner().slice(it.start, it.len())));
                    NullBuffer::new(own.finish())
                });
                Unpacked::of_integers(data_type, values.unpack(&runs), nulls).whole()
            }
            Column::Coded(values, Some(codes)) => {
                coded(values.clone(), codes.unpack(&runs)).into_compact()
            }
            Column::Coded(values, None) => {
                let positions = runs.iter().cloned().flatten().map(|row| row as u32);
                coded(values.clone(), positions.collect()).into_array()
            }
        };
        self.columns.iter().map(column).collect()
    }
}

impl Packed {
    fn of(values: &[i64]) -> Self {
        let (base, greatest) = bounds(values);
        let width = packing::width(greatest.abs_diff(base));
        let mut bytes =
            Vec::with_capacity(packing::packed_bytes(values.len(), width) + WINDOW_BYTES);
        packing::pack(values, base, width, &mut bytes);
        bytes.extend([0; WINDOW_BYTES]);
        Self { bytes, base, width }
    }

    fn unpack<T: packing::Lane>(&self, runs: &[Range<usize>]) -> Vec<T> {
        let (&Self { base, width, .. }, mut values) = (self, Vec::new());
        let stretch = |run: &Range<usize>| Stretch {
            bit: run.start * usize::from(width),
            count: run.len(),
            width,
            base,
            unit: 1,
        };
        packing::unpack(&self.bytes, &Vec::from_iter(runs.iter().map(stretch)), &mut values);
        values
    }
}
