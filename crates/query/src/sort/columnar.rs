//! Sorts narrow rows as the columns that they are, into the order that their row format would give.
//!
//! A full buffer is [sorted](Order) and spilled as pages, which the codec makes a few bytes a row. They are
//! merged by forecasting: the pages of all runs are read in the order of their first rows, several at a time.
//! What is in hand is sorted, and all of it up to the first row of the next page is final.

use std::{collections::VecDeque, mem, sync::Arc};

use arrow::{
    array::{RecordBatch, UInt64Array},
    compute::{concat_batches, take_record_batch},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::File;
use tallyfold_model::Result;
use tallyfold_sql::{batch_bytes, widest_bytes};

use super::{
    RowFormat,
    run::{Block, RunWriter},
};
use crate::{
    error::OrModelError,
    fold::Order,
    tuning::sort::{COLUMN_PAGE_BYTES, FEWEST_PAGES_AT_ONCE, MERGE_FAN_IN, NARROW_ROW_BYTES},
};

/// A row's word in the sort, and the digits of one of its columns.
const SORTING_BYTES_A_ROW: usize = 16;

/// Rows that have yet to be sorted, and the runs that have been spilled.
pub struct ColumnSorter {
    format: Arc<RowFormat>,
    page_bytes: usize,
    buffer: Vec<RecordBatch>,
    buffer_bytes: usize,
    pub runs: Vec<Vec<ColumnPage>>,
}

/// Some sorted rows on disk.
pub struct ColumnPage {
    /// In the row format.
    first_row: Box<[u8]>,
    file: Arc<dyn File>,
    block: Block,
}

impl ColumnSorter {
    /// Its pages are so small that a merge has far less than a run in hand.
    pub fn new(format: Arc<RowFormat>, run_bytes: usize) -> Self {
        let page_bytes = (run_bytes / (2 * MERGE_FAN_IN)).clamp(1, COLUMN_PAGE_BYTES);
        Self { format, page_bytes, buffer: Vec::new(), buffer_bytes: 0, runs: Vec::new() }
    }

    pub fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    /// Takes its first runs, or all if they are no more than so many.
    pub fn merge(&mut self, runs: usize) -> ColumnMerge {
        let mut pages = Vec::from_iter(self.runs.drain(..runs.min(self.runs.len())).flatten());
        pages.sort_by(|one, other| one.first_row.cmp(&other.first_row));
        let none = RecordBatch::new_empty(self.format.schema.clone());
        ColumnMerge {
            format: self.format.clone(),
            page_bytes: self.page_bytes,
            pages: pages.into(),
            ready: none.clone(),
            waiting: none,
        }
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

    pub fn buffer_bytes(&self) -> usize {
        self.buffer_bytes
    }

    /// Makes a run of the buffer, unless that is empty.
    pub fn spill(&mut self, writer: &mut RunWriter) -> Result<()> {
        let mut rows = self.take_sorted()?;
        let mut run = Vec::new();
        while rows.num_rows() > 0 {
            run.push(ColumnPage::write(
                &take_front(&mut rows, self.page_bytes),
                &self.format,
                writer,
            )?);
        }
        self.runs.extend((!run.is_empty()).then_some(run));
        Ok(())
    }

    /// The buffer's rows, for a sort that has spilled nothing.
    pub fn sort_in_memory(&mut self) -> Result<ColumnMerge> {
        Ok(ColumnMerge { ready: self.take_sorted()?, ..self.merge(0) })
    }

    fn take_sorted(&mut self) -> Result<RecordBatch> {
        self.buffer_bytes = 0;
        sorted(&self.format, mem::take(&mut self.buffer))
    }
}

impl ColumnPage {
    pub fn write(rows: &RecordBatch, format: &RowFormat, writer: &mut RunWriter) -> Result<Self> {
        let mut out = Writer::unsent();
        out.rows(rows)?;
        let block = writer.write_block(&out.into_bytes())?;
        Ok(Self { first_row: row_at(format, rows, 0)?, file: writer.file()?.clone(), block })
    }
}

/// The rows of some runs, which are merged only as they are read.
pub struct ColumnMerge {
    pub format: Arc<RowFormat>,
    page_bytes: usize,
    /// In the order of their first rows.
    pages: VecDeque<ColumnPage>,
    /// Rows that no unread one comes before, and the other rows that have been read. Both are sorted.
    ready: RecordBatch,
    waiting: RecordBatch,
}

impl ColumnMerge {
    pub fn is_finished(&self) -> bool {
        self.ready.num_rows() == 0 && self.pages.is_empty()
    }

    /// The next rows, of at most so many bytes unless that is a single one. It blocks.
    pub fn next_rows(&mut self, most_bytes: usize) -> Result<RecordBatch> {
        if self.ready.num_rows() == 0 && !self.pages.is_empty() {
            self.read_on()?;
        }
        Ok(take_front(&mut self.ready, most_bytes))
    }

    /// Each run has at most a page that waits. As much again is read, so a row is sorted about twice.
    fn read_on(&mut self) -> Result<()> {
        let count = FEWEST_PAGES_AT_ONCE.max(batch_bytes(&self.waiting) / self.page_bytes);
        let mut batches = vec![self.waiting.clone()];
        for ColumnPage { file, block, .. } in self.pages.drain(..count.min(self.pages.len())) {
            batches.push(Reader::new(&block.read(&*file)?).rows(&self.format.schema, None)?);
        }
        let rows = sorted(&self.format, batches)?;
        let mut unknown = 0..rows.num_rows();
        while let Some(next) = self.pages.front().filter(|_| !unknown.is_empty()) {
            let middle = unknown.start.midpoint(unknown.end);
            match row_at(&self.format, &rows, middle)? <= next.first_row {
                true => unknown.start = middle + 1,
                false => unknown.end = middle,
            }
        }
        self.ready = rows.slice(0, unknown.end);
        self.waiting = rows.slice(unknown.end, rows.num_rows() - unknown.end);
        Ok(())
    }
}

fn row_at(format: &RowFormat, rows: &RecordBatch, at: usize) -> Result<Box<[u8]>> {
    Ok(format.convert(&rows.slice(at, 1))?.row(0).data().into())
}

fn sorted(format: &RowFormat, batches: Vec<RecordBatch>) -> Result<RecordBatch> {
    let rows = concat_batches(&format.schema, &batches).or_model()?;
    drop(batches);
    let mut order = Order::new(rows.num_rows());
    // The sort keys seldom leave a tie, and the other columns are then not needed.
    for keys in <[_; 2]>::from(format.layout.split_at(format.sort_keys)) {
        order.refine_by(keys.iter().map(|&(at, options)| (rows.column(at), options)))?;
    }
    match order.into_positions() {
        Some(positions) => take_record_batch(&rows, &UInt64Array::from(positions)).or_model(),
        None => Ok(rows),
    }
}

/// Takes the first rows off a batch: at most so many bytes, unless that is a single row.
fn take_front(rows: &mut RecordBatch, most_bytes: usize) -> RecordBatch {
    let mut count = rows.num_rows();
    while count > 1
        && let bytes = batch_bytes(&rows.slice(0, count))
        && bytes > most_bytes
    {
        count = (count * most_bytes / bytes).max(1);
    }
    let front = rows.slice(0, count);
    *rows = rows.slice(count, rows.num_rows() - count);
    front
}
