//! Merges sorted runs of columns, by forecasting.
//!
//! The pages of all runs are read in the order of their first rows, several at a time. What is in hand is
//! sorted, and all of it up to the first row of the next page is final.
//!
//! Those first rows also cut a merge into ranges of keys, which other cores can merge side by side.

use std::{collections::VecDeque, sync::Arc};

use arrow::array::RecordBatch;
use tallyfold_codec::{Evaluated, words_and_codes};
use tallyfold_model::Result;
use tallyfold_sql::batch_bytes;

use super::{
    RowFormat,
    coded::{coded_batch, take_front},
    columnar::{ColumnPage, ColumnRun},
    run::RunWriter,
};
use crate::tuning::sort::{FEWEST_PAGES_AT_ONCE, PAGES_A_RANGE};

/// The rows of some runs, which are merged only as they are read.
#[derive(Clone)]
pub struct ColumnMerge {
    pub format: Arc<RowFormat>,
    page_bytes: usize,
    /// In the order of their first rows.
    pages: VecDeque<Arc<ColumnPage>>,
    /// It has only those of their rows that lie from the one of these until the other, in the row format.
    from: Box<[u8]>,
    until: Option<Box<[u8]>>,
    /// Rows that no unread one comes before, and the other rows that have been read. Both are sorted and coded.
    ready: RecordBatch,
    waiting: RecordBatch,
}

impl ColumnMerge {
    pub fn of_pages(format: &Arc<RowFormat>, page_bytes: usize, mut pages: ColumnRun) -> Self {
        pages.sort_by(|one, other| one.first_row.cmp(&other.first_row));
        let none = RecordBatch::new_empty(format.schema.clone());
        Self { pages: pages.into(), ..Self::of_sorted(format, page_bytes, none) }
    }

    pub fn of_sorted(format: &Arc<RowFormat>, page_bytes: usize, rows: RecordBatch) -> Self {
        Self {
            format: format.clone(),
            page_bytes,
            pages: VecDeque::new(),
            from: Box::default(),
            until: None,
            ready: rows,
            waiting: RecordBatch::new_empty(format.schema.clone()),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.ready.num_rows() == 0 && self.pages.is_empty()
    }

    /// About what all its rows take, if none has been read yet.
    pub fn size_bytes(&self) -> usize {
        self.pages.len() * self.page_bytes + batch_bytes(&self.ready)
    }

    /// The most pages that overlap at any row. Runs of different meters have none that do.
    pub fn depth(&self) -> usize {
        let mut ends = Vec::from_iter(self.pages.iter().map(|page| &page.last_row));
        ends.sort_unstable();
        let ended = |page: &ColumnPage| ends.partition_point(|&end| *end <= page.first_row);
        (1usize..)
            .zip(&self.pages)
            .map(|(begun, it)| begun.saturating_sub(ended(it)))
            .max()
            .unwrap_or(0)
    }

    /// Cuts a merge of which nothing has been read into ranges, in their order. Rows that are equal in their
    /// first so many sort keys stay together. The ranges fit the cache as far as that allows.
    pub fn split(mut self, keys: usize) -> Result<Vec<Self>> {
        let (format, page_bytes, mut ranges) = (&self.format, self.page_bytes, Vec::new());
        let rows_a_range = (PAGES_A_RANGE * page_bytes).saturating_mul(self.ready.num_rows())
            / batch_bytes(&self.ready).max(1)
            + 1;
        let mut length = rows_a_range;
        while length < self.ready.num_rows() {
            let cut = format.prefix(&format.row_at(&self.ready, length)?, keys)?;
            let count = format.count_while(&self.ready, |row| *row < *cut)?;
            ranges.push(Self::of_sorted(format, page_bytes, self.ready.slice(0, count)));
            self.ready = self.ready.slice(count, self.ready.num_rows() - count);
            length += rows_a_range;
            length -= count;
        }
        ranges.push(Self::of_sorted(format, page_bytes, self.ready.clone()));

        // A page that spans a cut is read on both sides of it, so each range has twice as many of its own.
        let (mut pages, mut spanning, mut from) = (ColumnRun::new(), 0, self.from);
        for page in self.pages {
            if pages.len() >= spanning + PAGES_A_RANGE.max(2 * spanning)
                && let cut = format.prefix(&page.first_row, keys)?
                && cut > from
            {
                let range = Self::of_pages(format, page_bytes, pages.clone());
                pages.retain(|page| page.last_row >= cut);
                ranges.push(Self { from, until: Some(cut.clone()), ..range });
                (spanning, from) = (pages.len(), cut);
            }
            pages.push(page);
        }
        ranges.push(Self { from, until: self.until, ..Self::of_pages(format, page_bytes, pages) });
        ranges.retain(|range| !range.is_finished());
        Ok(ranges)
    }

    /// The next coded rows, of at most so many bytes unless that is a single one. There may be none. It blocks.
    pub fn next_rows(&mut self, most_bytes: usize) -> Result<RecordBatch> {
        self.read_on()?;
        Ok(take_front(&mut self.ready, most_bytes))
    }

    /// All its rows as coded columns, of which none has been read yet. It blocks.
    pub fn all_rows(mut self) -> Result<RecordBatch> {
        if !self.pages.is_empty() {
            self.read_pages(usize::MAX)?;
        }
        Ok(self.ready)
    }

    /// Writes all its rows as one run. It blocks.
    pub fn write(mut self, writer: &RunWriter) -> Result<ColumnRun> {
        let mut run = Vec::new();
        while !self.is_finished() {
            self.read_on()?;
            let rows = std::mem::replace(&mut self.ready, self.waiting.slice(0, 0));
            run.extend(ColumnPage::write_all(rows, self.page_bytes, &self.format, writer)?);
        }
        Ok(run)
    }

    /// Each run has at most a page that waits. Twice as much is read, so few rows are sorted twice.
    fn read_on(&mut self) -> Result<()> {
        if self.ready.num_rows() > 0 || self.pages.is_empty() {
            return Ok(());
        }
        self.read_pages(FEWEST_PAGES_AT_ONCE.max(2 * batch_bytes(&self.waiting) / self.page_bytes))
    }

    fn read_pages(&mut self, count: usize) -> Result<()> {
        let Self { format, pages, from, until, .. } = self;
        let read = pages.drain(..count.min(pages.len())).map(|page| page.read(format));
        let batches = [Ok(self.waiting.clone())].into_iter().chain(read);
        let rows = format.sorted(batches.collect::<Result<_>>()?)?;
        let count_before = |cut: &[u8]| format.count_while(&rows, |row| row < cut);
        let start = if from.is_empty() { 0 } else { count_before(from)? };
        let end = until.as_deref().map_or(Ok(rows.num_rows()), count_before)?;
        let rows = rows.slice(start, end - start);
        let final_rows = match pages.front() {
            Some(next) => format.count_while(&rows, |row| *row <= *next.first_row)?,
            None => rows.num_rows(),
        };
        self.ready = rows.slice(0, final_rows);
        // Its dictionaries would otherwise gather the words of all pages.
        let waiting = rows.slice(final_rows, rows.num_rows() - final_rows);
        let columns = waiting.columns().iter().map(|it| match words_and_codes(it) {
            Some(_) => Evaluated::of_coded(it).into_compact(),
            None => Ok(it.clone()),
        });
        self.waiting = coded_batch(columns.collect::<Result<_>>()?, waiting.num_rows())?;
        Ok(())
    }
}
