//! The batches of a block, decoded and laid end to end. A block is written from this, and read into it.
//!
//! A column is spelled out for each row only if it must be. One that came with a value for each series
//! or tick of another block keeps just those values, and the rows point to them. So merging blocks of
//! meter readings moves one column, and not six.

use std::{cell::OnceCell, ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, make_array},
    datatypes::DataType,
};
use tallyfold_model::{Code, Error, Result, TimeSpan};

use super::{
    Level, MOST_BLOCK_ROWS,
    codes::{CodeColumn, Encoded},
};
use crate::{
    Reader, Writer,
    batch_rows::unknown,
    column::carrier_byte,
    corrupt,
    digest::{Digester, LaidOut},
    series::Comparable,
    survey::{consecutive_runs, only_value},
    unpacked::Unpacked,
};

/// Labels are laid out once for all digests if each is used so many times, and no text is longer than this.
const LAID_OUT_FROM_USES: usize = 24;
const LONGEST_LAID_OUT_BYTES: usize = 256;
/// They are then copied by stretches, if those have so many rows on average.
const SHORTEST_MEAN_STRETCH: usize = 8;

/// What the owner of a batch knows of it without decoding it.
#[derive(Clone, Copy, Debug)]
pub struct BatchMetadata {
    /// How many rows it has, which must be at least one.
    pub rows: usize,
    /// The least and the greatest value of its table's time column.
    pub times: Option<TimeSpan>,
}

/// Space for some batches, which are filled in one by one. The first must have the most columns.
/// Those that another lacks were added to the table after it was saved, and are NULL.
pub struct Batches {
    pub(super) batch_metadata: Vec<BatchMetadata>,
    pub(super) ranges: Vec<Range<usize>>,
    /// There are none until the first batch has shown their types.
    pub(super) columns: Vec<CodeColumn>,
    /// For each row, where the columns of [`Level::Series`] have its value, and those of [`Level::Tick`].
    pub(super) by_series: Index,
    pub(super) by_tick: Index,
    /// For each column, its values as they are hashed in some type, if that is worth it.
    laid_out: Vec<OnceCell<(DataType, Option<LaidOut>)>>,
}

pub(super) struct Index {
    pub of_row: Vec<u32>,
    /// How many values each column of its level has.
    pub length: usize,
}

impl Batches {
    /// Space for these batches. Those of one producer should be neighbours, in order of time.
    pub fn new(batch_metadata: Vec<BatchMetadata>) -> Result<Self> {
        let mut end = 0usize;
        let ranges = batch_metadata.iter().map(|metadata| {
            let start = end;
            end = end.saturating_add(metadata.rows);
            start..end
        });
        let ranges: Vec<_> = ranges.collect();
        if end > MOST_BLOCK_ROWS || end == 0 || ranges.iter().any(Range::is_empty) {
            return Err(Error::new(Code::TooLarge, "these batches do not fit a block"));
        }
        let index = || Index { of_row: vec![0; end], length: 0 };
        Ok(Self {
            batch_metadata,
            ranges,
            columns: Vec::new(),
            by_series: index(),
            by_tick: index(),
            laid_out: Vec::new(),
        })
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
        self.expect_columns(&coded.carriers()?)?;
        for at in coded.columns.len()..self.columns.len() {
            self.add_constant(at, &Encoded::one_null(), (1, 1), rows.clone());
        }
        for at in 0..coded.columns.len() {
            let values = coded.unpack(at, &self.columns[at].carrier)?;
            if values.is_constant() {
                let value = self.columns[at].encode(values.gather(Some(&[0]))?)?;
                self.add_constant(at, &value, (1, 1), rows.clone());
            } else {
                let values = self.columns[at].encode(values)?;
                self.spread_to_rows(at).overwrite(&values, rows.clone());
            }
        }
        for index in [&mut self.by_series, &mut self.by_tick] {
            index.of_row[rows.clone()].fill(index.length as u32);
            index.length += 1;
        }
        Ok(())
    }

    /// Gives a column one value in some rows, which come with so many series and so many ticks.
    pub(super) fn add_constant(
        &mut self,
        column: usize,
        value: &Encoded,
        (series, ticks): (usize, usize),
        rows: impl ExactSizeIterator<Item = usize> + Clone,
    ) {
        let column = &mut self.columns[column];
        match column.level {
            Level::Series => column.append(&value.repeated(series)),
            Level::Row => column.scatter(&value.repeated(rows.len()), rows),
            Level::Constant | Level::Tick => {
                column.level = Level::Tick;
                column.append(&value.repeated(ticks));
            }
        }
    }

    /// A column, with a code for each row from now on.
    pub(super) fn spread_to_rows(&mut self, column: usize) -> &mut CodeColumn {
        let rows = self.rows();
        let column = &mut self.columns[column];
        match column.level {
            Level::Constant => column.spread_to_rows(rows, None),
            Level::Series => column.spread_to_rows(rows, Some(&self.by_series.of_row)),
            Level::Tick => column.spread_to_rows(rows, Some(&self.by_tick.of_row)),
            Level::Row => {}
        }
        column
    }

    /// Moves each of some rows to the position among them that is given for it.
    pub(super) fn reorder(&mut self, rows: Range<usize>, positions: &[u32]) {
        let places = positions.iter().map(|&position| rows.start + position as usize);
        for Index { of_row, .. } in [&mut self.by_series, &mut self.by_tick] {
            let before = of_row[rows.clone()].to_vec();
            places.clone().zip(before).for_each(|(place, at)| of_row[place] = at);
        }
        for column in self.columns.iter_mut().filter(|column| column.level == Level::Row) {
            column.scatter(&column.gather(rows.clone()), places.clone());
        }
    }

    fn index_of(&self, column: usize) -> Option<&[u32]> {
        match self.columns[column].level {
            Level::Series => Some(&self.by_series.of_row),
            Level::Tick => Some(&self.by_tick.of_row),
            Level::Constant | Level::Row => None,
        }
    }

    pub(super) fn comparable(&self, column: usize) -> Comparable<'_> {
        Comparable { codes: self.columns[column].comparable(), index: self.index_of(column) }
    }

    /// A column's values in some rows.
    pub(super) fn gather(&self, column: usize, rows: &[u32]) -> Encoded {
        let rows = rows.iter().map(|&row| row as usize);
        match self.index_of(column) {
            Some(index) => self.columns[column].gather(rows.map(|row| index[row] as usize)),
            None => self.columns[column].gather(rows),
        }
    }

    /// A batch as [`Writer::rows`] writes it.
    pub fn copy(&self, batch: usize) -> Result<Vec<u8>> {
        let rows: Vec<u32> = self.ranges[batch].clone().map(|row| row as u32).collect();
        let arrays =
            self.columns.iter().enumerate().map(|(at, it)| it.decode(self.gather(at, &rows)));
        let mut out = Writer::new();
        out.columns(rows.len(), &arrays.collect::<Result<Vec<_>>>()?)?;
        Ok(out.into_bytes())
    }

    /// Checks that the next rows have the same columns as those before, or the first of them.
    pub(super) fn expect_columns(&mut self, carriers: &[DataType]) -> Result<()> {
        if self.columns.is_empty() {
            Reader::new(&[]).afford(self.rows() * carriers.len(), size_of::<i64>())?;
            self.columns = carriers.iter().cloned().map(CodeColumn::new).collect();
        }
        self.laid_out = self.columns.iter().map(|_| OnceCell::new()).collect();
        let are_alike =
            self.columns.iter().map(|column| &column.carrier).take(carriers.len()).eq(carriers);
        are_alike
            .then_some(())
            .ok_or_else(|| corrupt("the batches of a block have different columns"))
    }

    /// The column from which the batches' times were taken. A block is given no schema to name it.
    pub(super) fn time_column(&self) -> Option<usize> {
        let timed = self.batch_metadata.iter().zip(&self.ranges);
        let mut timed = timed.filter_map(|(metadata, rows)| Some((metadata.times?, rows)));
        let ends: Vec<_> = timed.next().into_iter().chain(timed.next_back()).collect();
        (0..self.columns.len()).find(|&column| {
            let has_these_times = |(times, rows): &(TimeSpan, &Range<usize>)| {
                let values =
                    self.gather(column, &Vec::from_iter(rows.start as u32..rows.end as u32));
                let is_valid =
                    |row: &usize| values.nulls.as_ref().is_none_or(|it| it.is_valid(*row));
                let present = (0..rows.len()).filter(is_valid).map(|row| values.codes[row]);
                present.clone().min() == Some(times.first) && present.max() == Some(times.last)
            };
            self.columns[column].is_integer()
                && !ends.is_empty()
                && ends.iter().all(has_these_times)
        })
    }

    pub(crate) fn rows_of(&self, batch: usize) -> usize {
        self.ranges[batch].len()
    }

    pub(crate) fn width(&self) -> usize {
        self.columns.len()
    }

    /// A column that can carry a type, with its codes in one batch. If those are seen to be all the same
    /// integer or text, there is only one.
    fn codes_in(
        &self,
        batch: usize,
        at: usize,
        data_type: &DataType,
    ) -> Result<(&CodeColumn, Encoded)> {
        let column =
            self.columns.get(at).filter(|it| carrier_byte(&it.carrier) == carrier_byte(data_type));
        let (column, rows) = (column.ok_or_else(unknown)?, self.ranges[batch].clone());
        Ok(match self.index_of(at) {
            Some(index)
                if (column.is_integer() || column.texts().is_some())
                    && !column.has_nulls()
                    && let Some(at) = only_value(&index[rows.clone()]) =>
            {
                (column, column.gather([at as usize].into_iter()))
            }
            Some(index) => (column, column.gather(index[rows].iter().map(|&at| at as usize))),
            None if column.has_nulls() => (column, column.gather(rows)),
            None => (column, Encoded { codes: column.codes[rows].to_vec(), nulls: None }),
        })
    }

    /// Adds one column of a batch to its digest.
    pub(crate) fn hash(
        &self,
        batch: usize,
        at: usize,
        data_type: &DataType,
        digester: &mut Digester,
    ) -> Result<()> {
        if let Some(laid_out) = self.laid_out(at, data_type) {
            let series = &self.by_series.of_row[self.ranges[batch].clone()];
            let starts = consecutive_runs(series);
            if starts.len() * SHORTEST_MEAN_STRETCH <= series.len() {
                let stretch = |&[start, end]: &[usize; 2]| {
                    series[start] as usize..series[end - 1] as usize + 1
                };
                digester.stretches(laid_out, starts.array_windows().map(stretch));
                return Ok(());
            }
        }
        let (column, values) = self.codes_in(batch, at, data_type)?;
        match column.texts() {
            Some(words) => {
                digester.words(words.laid_out(), &values.codes, values.nulls.as_ref())?
            }
            None if column.is_integer() => {
                digester.integers(data_type, &values.codes, values.nulls.as_ref())
            }
            None => digester.array(&column.decode(values)?),
        }
        Ok(())
    }

    fn laid_out(&self, at: usize, data_type: &DataType) -> Option<&LaidOut> {
        let column = self.columns.get(at)?;
        let lay_out = || {
            let is_worth_it = column.level == Level::Series
                && carrier_byte(&column.carrier) == carrier_byte(data_type)
                && !column.has_nulls()
                && column.codes.len() * LAID_OUT_FROM_USES <= self.rows()
                && column.longest_text_bytes() <= LONGEST_LAID_OUT_BYTES;
            is_worth_it.then_some(())?;
            let Some(words) = column.texts() else {
                let width = data_type.primitive_width().filter(|_| column.is_integer())?;
                return Some(LaidOut::of_integers(&column.codes, width));
            };
            Some(LaidOut::of_texts(column.codes.iter().map(|&code| words.word(code))))
        };
        let (its_type, laid_out) = self.laid_out[at].get_or_init(|| (data_type.clone(), lay_out()));
        laid_out.as_ref().filter(|_| its_type == data_type)
    }

    /// See [`crate::BatchRows::values`].
    pub(crate) fn values(&self, batch: usize, at: usize, data_type: &DataType) -> Result<ArrayRef> {
        let (column, mut values) = self.codes_in(batch, at, data_type)?;
        if values.nulls.is_none() {
            values.codes.dedup();
        }
        match column.texts() {
            Some(words) if values.nulls.is_none() => {
                Ok(Arc::new(words.used_by(&mut values.codes)?))
            }
            _ if column.is_integer() => {
                Unpacked::of_integers(data_type, values.codes, values.nulls).whole()
            }
            _ => {
                let data =
                    column.decode(values)?.into_data().into_builder().data_type(data_type.clone());
                data.build().map(make_array).map_err(corrupt)
            }
        }
    }
}
