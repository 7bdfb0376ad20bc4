//! Sorts narrow rows as the columns that they are, into the order that their row format would give.
//!
//! A full buffer is [merged](crate::fold::MergedRuns) or else [sorted](crate::fold::Order), and spilled as pages, which the codec makes a few bytes a row.
//! [`ColumnMerge`] reads them back.

use std::{mem, sync::Arc};

use arrow::array::RecordBatch;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::File;
use tallyfold_model::Result;
use tallyfold_sql::{batch_bytes, widest_bytes};

use super::{
    RowFormat,
    coded::{coded_batch, take_front},
    column_merge::ColumnMerge,
    run::{Block, RunWriter},
};
use crate::tuning::sort::{COLUMN_FAN_IN, COLUMN_PAGE_BYTES, NARROW_ROW_BYTES};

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

/// Some sorted rows on disk.
pub struct ColumnPage {
    /// In the row format.
    pub first_row: Box<[u8]>,
    pub last_row: Box<[u8]>,
    file: Arc<dyn File>,
    block: Block,
}

impl ColumnSorter {
    /// Its pages are so small that a merge has far less than a run in hand.
    pub fn new(format: Arc<RowFormat>, run_bytes: usize) -> Self {
        let page_bytes = (run_bytes / (4 * COLUMN_FAN_IN)).clamp(1, COLUMN_PAGE_BYTES);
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
        let (batches, mut run) = (mem::take(&mut self.buffer), Vec::new());
        let write = |rows| ColumnPage::write_all(rows, self.page_bytes, &self.format, writer);
        if let Some(merged) = self.format.merged(&batches)? {
            // Each page is gathered by itself, and so is written while it is in the cache.
            let row_bytes = self.buffer_bytes.div_ceil(merged.rows()) - SORTING_BYTES_A_ROW;
            for piece in merged.pieces((self.page_bytes / (row_bytes + 1)).max(1)) {
                run.extend(piece.and_then(|(columns, rows)| write(coded_batch(columns, rows)?))?);
            }
        } else {
            run = write(self.format.sorted_row_by_row(batches)?)?;
        }
        self.buffer_bytes = 0;
        self.runs.extend((!run.is_empty()).then_some(run));
        Ok(())
    }

    /// Takes the buffer's rows.
    pub fn sort_in_memory(&mut self) -> Result<ColumnMerge> {
        self.buffer_bytes = 0;
        let rows = self.format.sorted(mem::take(&mut self.buffer))?;
        Ok(ColumnMerge::of_sorted(&self.format, self.page_bytes, rows))
    }
}

impl ColumnPage {
    /// Some sorted rows as pages of at most so many bytes.
    pub fn write_all(
        mut rows: RecordBatch,
        page_bytes: usize,
        format: &RowFormat,
        writer: &RunWriter,
    ) -> Result<ColumnRun> {
        let mut pages = Vec::new();
        while rows.num_rows() > 0 {
            let (rows, mut out) = (take_front(&mut rows, page_bytes), Writer::unsent());
            out.varint(rows.num_rows() as u64);
            rows.columns().iter().try_for_each(|column| out.coded_column(column))?;
            pages.push(Arc::new(Self {
                first_row: format.row_at(&rows, 0)?,
                last_row: format.row_at(&rows, rows.num_rows() - 1)?,
                block: writer.write_packed(&out.into_bytes())?,
                file: writer.file()?,
            }));
        }
        Ok(pages)
    }

    pub fn read(&self, format: &RowFormat) -> Result<RecordBatch> {
        let bytes = self.block.read_packed(&*self.file)?;
        let mut input = Reader::new(&bytes);
        let rows = input.count()?;
        let columns =
            format.schema.fields().iter().map(|it| input.coded_column(it.data_type(), rows));
        coded_batch(columns.collect::<Result<_>>()?, rows)
    }
}
