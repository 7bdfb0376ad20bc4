//! The batches of a block, decoded and laid end to end. A block is written from this, and read into it.

use std::ops::Range;

use arrow::datatypes::DataType;
use tallyfold_model::{Code, Error, Result, TimeSpan};

use super::{MOST_BLOCK_ROWS, codes::CodeColumn};
use crate::{Reader, Writer, corrupt};

/// What the owner of a batch knows of it without decoding it.
#[derive(Clone, Copy, Debug)]
pub struct BatchOutline {
    /// How many rows it has, which must be at least one.
    pub rows: usize,
    /// The least and the greatest value of its table's time column.
    pub times: Option<TimeSpan>,
}

/// Room for some batches, which are filled in one by one, in any order.
pub struct Batches {
    pub(super) outlines: Vec<BatchOutline>,
    pub(super) ranges: Vec<Range<usize>>,
    /// There are none until the first batch has shown their types.
    pub(super) columns: Vec<CodeColumn>,
}

impl Batches {
    /// Room for these batches. Those of one producer should be neighbours, in order of time.
    pub fn new(outlines: Vec<BatchOutline>) -> Result<Self> {
        let mut end = 0usize;
        let ranges = outlines.iter().map(|outline| {
            let start = end;
            end = end.saturating_add(outline.rows);
            start..end
        });
        let ranges: Vec<_> = ranges.collect();
        if end > MOST_BLOCK_ROWS || end == 0 || ranges.iter().any(Range::is_empty) {
            return Err(Error::new(Code::TooLarge, "these batches do not fit a block"));
        }
        Ok(Self { outlines, ranges, columns: Vec::new() })
    }

    pub(super) fn rows(&self) -> usize {
        self.ranges.last().map_or(0, |range| range.end)
    }

    /// Fills in a batch from the bytes that [`Writer::rows`] wrote.
    pub fn fill_from_copy(&mut self, batch: usize, copy: &[u8]) -> Result<()> {
        let coded = Reader::new(copy).coded_rows()?;
        let rows = self.ranges[batch].clone();
        if coded.rows != rows.len() {
            return Err(corrupt("its length is wrong"));
        }
        let columns = self.columns_of(&coded.carriers()?)?;
        for (at, column) in columns.iter_mut().enumerate() {
            let encoded = column.encode(&coded.unpack(at, &column.carrier)?)?;
            column.fill(&encoded, rows.clone().enumerate());
        }
        Ok(())
    }

    /// A batch as [`Writer::rows`] writes it.
    pub fn copy(&self, batch: usize) -> Result<Vec<u8>> {
        let rows: Vec<u32> = self.ranges[batch].clone().map(|row| row as u32).collect();
        let arrays = self.columns.iter().map(|column| column.decode(column.gather(&rows)));
        let mut out = Writer::new();
        out.columns(rows.len(), &arrays.collect::<Result<Vec<_>>>()?)?;
        Ok(out.into_bytes())
    }

    /// The columns, which must have these types.
    pub(super) fn columns_of(&mut self, carriers: &[DataType]) -> Result<&mut [CodeColumn]> {
        if self.columns.is_empty() {
            let rows = self.rows();
            Reader::new(&[]).afford(rows * carriers.len(), size_of::<i64>())?;
            let columns = carriers.iter().map(|carrier| CodeColumn::new(carrier.clone(), rows));
            self.columns = columns.collect();
        }
        if !self.columns.iter().map(|column| &column.carrier).eq(carriers) {
            return Err(corrupt("the batches of a block have different columns"));
        }
        Ok(&mut self.columns)
    }

    /// The column from which the batches' times were taken. A block is given no schema to name it.
    pub(super) fn time_column(&self) -> Option<usize> {
        let timed = self.outlines.iter().zip(&self.ranges);
        let timed = timed.filter_map(|(outline, rows)| Some((outline.times?, rows)));
        self.columns.iter().position(|column| {
            let has_these_times = |(times, rows): (TimeSpan, &Range<usize>)| {
                let present = rows.clone().filter(|&row| !column.is_null_at(row));
                let values = present.map(|row| column.codes[row]);
                values.clone().min() == Some(times.first) && values.max() == Some(times.last)
            };
            let mut ends = timed.clone().take(1).chain(timed.clone().next_back()).peekable();
            column.is_integer() && ends.peek().is_some() && ends.all(has_these_times)
        })
    }

    /// Unfilled room for the same batches.
    pub(super) fn blank_copy(&self) -> Self {
        Self {
            outlines: self.outlines.clone(),
            ranges: self.ranges.clone(),
            columns: self.columns.iter().map(CodeColumn::blank_copy).collect(),
        }
    }

    /// Whether a filled [`Self::blank_copy`] has the same rows.
    pub(super) fn equals(&self, copy: &Self) -> bool {
        let mut pairs = self.columns.iter().zip(&copy.columns);
        pairs.all(|(ours, theirs)| {
            let mut nullable = 0..ours.is_null.len().max(theirs.is_null.len());
            ours.codes == theirs.codes
                && nullable.all(|row| ours.is_null_at(row) == theirs.is_null_at(row))
        })
    }
}
