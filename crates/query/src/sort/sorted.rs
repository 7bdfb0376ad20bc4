//! The result of a sort, which is merged from its runs only as it is read.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::{Merger, Page, RowFormat, column_merge::ColumnMerge, run::SortedRun};
use crate::{
    Memory,
    memory::Grant,
    stream::{Pages, Rows},
    tuning::stream::PAGE_BYTES,
};

pub struct SortedRows {
    runs: Vec<SortedRun>,
    merger: Merger,
    /// If the rows were sorted as columns, they are here and not in the runs.
    columns: Option<ColumnMerge>,
    memory: Arc<Memory>,
    /// For a run that is in memory.
    grant: Arc<Grant>,
}

impl SortedRows {
    pub(super) fn new(runs: Vec<SortedRun>, memory: &Arc<Memory>, grant: Grant) -> Self {
        let merger = Merger::new(runs.len());
        Self { merger, runs, columns: None, memory: memory.clone(), grant: Arc::new(grant) }
    }

    pub(super) fn of_columns(columns: ColumnMerge, memory: &Arc<Memory>, grant: Grant) -> Self {
        Self { columns: Some(columns), ..Self::new(Vec::new(), memory, grant) }
    }

    /// See [`ColumnMerge::split`]. Rows that are not all narrow stay one range.
    pub fn split(mut self, keys: usize) -> Result<Vec<Self>> {
        let Some(columns) = self.columns.take() else { return Ok(vec![self]) };
        let range = |columns| Self {
            grant: self.grant.clone(),
            ..Self::of_columns(columns, &self.memory, self.memory.grant())
        };
        Ok(columns.split(keys)?.into_iter().map(range).collect())
    }

    /// Another reader of the same rows, if they are all narrow.
    pub fn copy(&self) -> Option<Self> {
        let copy = Self::of_columns(self.columns.clone()?, &self.memory, self.memory.grant());
        Some(Self { grant: self.grant.clone(), ..copy })
    }

    /// About what its rows take, if they are all narrow.
    pub fn narrow_bytes(&self) -> Option<usize> {
        self.columns.as_ref().map(ColumnMerge::size_bytes)
    }

    /// All its rows as coded columns, which must be narrow. It blocks.
    pub fn all_narrow_rows(self) -> Result<RecordBatch> {
        self.columns.expect("the rows are narrow").all_rows()
    }

    pub fn is_finished(&self) -> bool {
        self.columns.as_ref().map_or_else(|| self.merger.is_finished(), ColumnMerge::is_finished)
    }

    /// As [`Self::next_page`], if the rows are at hand as coded columns. Then none of them is large.
    pub fn next_columns(&mut self, most_bytes: usize) -> Result<Option<RecordBatch>> {
        self.columns.as_mut().map(|columns| columns.next_rows(most_bytes)).transpose()
    }

    /// The next rows, of about so many bytes unless they are the last. It blocks.
    pub fn next_page(&mut self, most_bytes: usize) -> Result<Page> {
        if let Some(columns) = &mut self.columns {
            let rows = columns.next_rows(most_bytes)?;
            return columns.format.encode(&columns.format.spelled_out(&rows)?);
        }
        let mut page = Page::default();
        loop {
            while let Some(run) = self.merger.wanted() {
                self.merger.feed(self.runs[run].next_page()?);
                self.memory.check_rows(self.merger.heap_bytes())?;
            }
            if self.is_finished() || page.size_bytes() >= most_bytes {
                return Ok(page);
            }
            self.merger.drain(&mut page, most_bytes)?;
        }
    }

    pub fn into_pages(self, host: &Host) -> Pages {
        self.into_stream(host, |rows| rows.next_page(PAGE_BYTES))
    }

    pub fn into_rows(self, host: &Host, format: Arc<RowFormat>) -> Rows {
        self.into_stream(host, move |rows| match rows.next_columns(PAGE_BYTES)? {
            Some(columns) => format.spelled_out(&columns),
            None => format.decode(&rows.next_page(PAGE_BYTES)?),
        })
    }

    fn into_stream<T: Send + 'static>(
        self,
        host: &Host,
        read: impl Fn(&mut Self) -> Result<T> + Clone + Send + 'static,
    ) -> stream::BoxStream<'static, Result<T>> {
        let host = host.clone();
        let next = move |mut rows: Self| {
            let host = host.clone();
            let read = read.clone();
            async move {
                if rows.is_finished() {
                    return Ok(None);
                }
                host.compute(move || Ok(Some((read(&mut rows)?, rows)))).await
            }
        };
        stream::try_unfold(self, next).boxed()
    }
}
