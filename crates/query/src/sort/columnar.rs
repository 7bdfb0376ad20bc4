//! Sorts narrow rows as the columns that they are, into the order that their row format would give.
//!
//! A full buffer is [sorted](crate::fold::Order) and spilled as pages, which the codec makes a few bytes a row.
//! [`ColumnMerge`] reads them back.

use std::{mem, sync::Arc};

use arrow::array::RecordBatch;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::File;
use tallyfold_model::Result;
use tallyfold_sql::{batch_bytes, widest_bytes};

use super::{
    RowFormat,
    coded::{coded_batch, compacted, take_front},
    column_merge::ColumnMerge,
    run::{Block, RunWriter},
    series::Entries,
};
use crate::tuning::sort::{COLUMN_PAGE_BYTES, MERGE_FAN_IN, NARROW_ROW_BYTES};

/// A row's word in the sort, and the digits of one of its columns.
const SORTING_BYTES_A_ROW: usize = 16;

pub type ColumnRun = Vec<Arc<ColumnPage>>;

/// Coded rows that have yet to be sorted, and the runs that have been spilled.
pub struct ColumnSorter {
    format: Arc<RowFormat>,
    page_bytes: usize,
    buffer: Vec<RecordBatch>,
    buffer_bytes: usize,
    pub runs: Vec<ColumnRun>,
}

/// Some rows of a run.
pub struct ColumnPage {
    /// No row lies outside these, which are in the row format or are beginnings of that.
    pub first_row: Box<[u8]>,
    pub last_row: Box<[u8]>,
    /// About what its rows take once they are read.
    pub bytes: usize,
    contents: Contents,
}

enum Contents {
    Spilled(Arc<dyn File>, Block),
    InMemory(RecordBatch),
    /// Unlike the others, these rows are in no order among themselves.
    Series(Vec<Entries>),
}

impl ColumnSorter {
    /// Its pages are so small that a merge has far less than a run in hand.
    pub fn new(format: Arc<RowFormat>, run_bytes: usize) -> Self {
        let page_bytes = (run_bytes / (4 * MERGE_FAN_IN)).clamp(1, COLUMN_PAGE_BYTES);
        Self { format, page_bytes, buffer: Vec::new(), buffer_bytes: 0, runs: Vec::new() }
    }

    pub fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    pub fn merge(&self, runs: &[ColumnRun]) -> ColumnMerge {
        ColumnMerge::of_pages(&self.format, self.page_bytes, runs.concat())
    }

    /// Whether it can sort these rows.
    pub fn takes(rows: &RecordBatch) -> bool {
        let columns = rows.columns();
        columns.iter().all(|column| !column.data_type().is_nested())
            && columns.iter().map(|it| widest_bytes(it)).sum::<usize>() <= NARROW_ROW_BYTES
    }

    pub fn add(&mut self, rows: &RecordBatch) {
        if rows.num_rows() > 0 {
            self.buffer_bytes += batch_bytes(rows) + SORTING_BYTES_A_ROW * rows.num_rows();
            self.buffer.push(rows.clone());
        }
    }

    pub fn absorb(&mut self, other: Self) {
        self.buffer.extend(other.buffer);
        self.buffer_bytes += other.buffer_bytes;
        self.runs.extend(other.runs);
    }

    pub fn buffer_bytes(&self) -> usize {
        self.buffer_bytes
    }

    /// Makes a run of the buffer, unless that is empty.
    pub fn spill(&mut self, writer: &RunWriter) -> Result<()> {
        let run = self.sort_in_memory()?.write(writer)?;
        self.runs.extend((!run.is_empty()).then_some(run));
        Ok(())
    }

    /// The same, but the run stays in memory.
    pub fn end_run(&mut self) -> Result<()> {
        let rows = self.take_sorted()?;
        let keep = |rows: &RecordBatch| Ok(Contents::InMemory(rows.clone()));
        self.runs.push(ColumnPage::all_of(rows, self.page_bytes, &self.format, keep)?);
        Ok(())
    }

    fn take_sorted(&mut self) -> Result<RecordBatch> {
        self.buffer_bytes = 0;
        self.format.sorted(mem::take(&mut self.buffer))
    }

    /// Takes the buffer's rows.
    pub fn sort_in_memory(&mut self) -> Result<ColumnMerge> {
        let rows = self.take_sorted()?;
        Ok(ColumnMerge::of_sorted(&self.format, self.page_bytes, rows))
    }
}

impl ColumnPage {
    /// A page whose first sort keys lie from one through another, both in the row format.
    pub fn of_series(
        entries: Vec<Entries>,
        [first_key, last_key]: [&[u8]; 2],
        bytes: usize,
        format: &RowFormat,
    ) -> Arc<Self> {
        // No value begins with two such bytes, so this comes after any row with that key.
        let beyond = vec![u8::MAX; format.layout.len() + 1];
        Arc::new(Self {
            first_row: first_key.into(),
            last_row: [last_key, &beyond].concat().into(),
            bytes,
            contents: Contents::Series(entries),
        })
    }

    /// Some sorted rows as pages of at most so many bytes.
    pub fn write_all(
        rows: RecordBatch,
        page_bytes: usize,
        format: &RowFormat,
        writer: &RunWriter,
    ) -> Result<ColumnRun> {
        Self::all_of(rows, page_bytes, format, |rows| {
            let mut out = Writer::unsent();
            out.varint(rows.num_rows() as u64);
            rows.columns().iter().try_for_each(|column| out.coded_column(column))?;
            Ok(Contents::Spilled(writer.file()?, writer.write_block(&out.into_bytes())?))
        })
    }

    fn all_of(
        mut rows: RecordBatch,
        page_bytes: usize,
        format: &RowFormat,
        keep: impl Fn(&RecordBatch) -> Result<Contents>,
    ) -> Result<ColumnRun> {
        let mut pages = Vec::new();
        while rows.num_rows() > 0 {
            let rows = take_front(&mut rows, page_bytes);
            pages.push(Arc::new(Self {
                first_row: format.row_at(&rows, 0)?,
                last_row: format.row_at(&rows, rows.num_rows() - 1)?,
                bytes: page_bytes,
                contents: keep(&rows)?,
            }));
        }
        Ok(pages)
    }

    /// A cut before all its rows, which parts no two that are equal in their first so many sort keys.
    pub fn cut_before(&self, keys: usize, format: &RowFormat) -> Result<Box<[u8]>> {
        match self.contents {
            Contents::Series(_) if keys > 0 => Ok(self.first_row.clone()),
            _ => format.prefix(&self.first_row, keys),
        }
    }

    pub fn is_sorted(&self) -> bool {
        !matches!(self.contents, Contents::Series(_))
    }

    pub fn read(&self, format: &RowFormat) -> Result<Vec<RecordBatch>> {
        let bytes = match &self.contents {
            Contents::Spilled(file, block) => block.read(&**file)?,
            Contents::InMemory(rows) => return Ok(vec![compacted(rows)?]),
            Contents::Series(entries) => return entries.iter().map(Entries::rows).collect(),
        };
        let mut input = Reader::new(&bytes);
        let rows = input.count()?;
        let columns =
            format.schema.fields().iter().map(|it| input.coded_column(it.data_type(), rows));
        Ok(vec![coded_batch(columns.collect::<Result<_>>()?, rows)?])
    }
}
