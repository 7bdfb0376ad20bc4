//! The result of a sort, which is merged from its runs only as it is read.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::{Merger, Page, RowFormat, run::SortedRun};
use crate::{
    Memory,
    memory::Grant,
    stream::{Pages, Rows},
    tuning::stream::PAGE_BYTES,
};

pub struct SortedRows {
    runs: Vec<SortedRun>,
    merger: Merger,
    memory: Arc<Memory>,
    /// For a run that is in memory.
    _grant: Grant,
}

impl SortedRows {
    pub(super) fn new(runs: Vec<SortedRun>, memory: &Arc<Memory>, grant: Grant) -> Self {
        Self { merger: Merger::new(runs.len()), runs, memory: memory.clone(), _grant: grant }
    }

    pub fn is_finished(&self) -> bool {
        self.merger.is_finished()
    }

    /// The next rows, of about so many bytes unless they are the last. It blocks.
    pub fn next_page(&mut self, most_bytes: usize) -> Result<Page> {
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
        self.into_stream(host, Ok)
    }

    pub fn into_rows(self, host: &Host, format: Arc<RowFormat>) -> Rows {
        self.into_stream(host, move |page| format.decode(&page))
    }

    fn into_stream<T: Send + 'static>(
        self,
        host: &Host,
        convert: impl Fn(Page) -> Result<T> + Clone + Send + 'static,
    ) -> stream::BoxStream<'static, Result<T>> {
        let host = host.clone();
        let next = move |mut rows: Self| {
            let host = host.clone();
            let convert = convert.clone();
            async move {
                if rows.is_finished() {
                    return Ok(None);
                }
                host.compute(move || Ok(Some((convert(rows.next_page(PAGE_BYTES)?)?, rows)))).await
            }
        };
        stream::try_unfold(self, next).boxed()
    }
}
