//! Collects rows in a buffer, and spills that as a sorted run when it is full or memory is scarce.

use std::{mem, sync::Arc};

use arrow::array::RecordBatch;
use tallyfold_host::Host;
use tallyfold_model::Result;

use super::{
    Page, RowFormat, SortedRows,
    columnar::{ColumnMerge, ColumnPage, ColumnSorter},
    cutoffs::Cutoffs,
    run::{RunWriter, SortedRun},
};
use crate::{
    memory::{Grant, Memory},
    tree::Tree,
    tuning::sort::{MERGE_FAN_IN, RUN_PAGE_BYTES, SLICES_PER_RUN},
};

pub struct Sorter {
    format: Arc<RowFormat>,
    cutoffs: Option<Cutoffs>,
    /// Narrow rows go to the first of these, and others to the second.
    columns: ColumnSorter,
    buffer: Page,
    /// The buffer is spilled at this size.
    run_bytes: usize,
    writer: RunWriter,
    runs: Vec<SortedRun>,
    grant: Grant,
    memory: Arc<Memory>,
    host: Host,
}

impl Sorter {
    pub fn new(tree: &Tree, format: Arc<RowFormat>) -> Result<Self> {
        let run_bytes = tree.config.slice_bytes * SLICES_PER_RUN;
        Self::with_run_bytes(&tree.host, &tree.memory, format, run_bytes)
    }

    pub(crate) fn with_run_bytes(
        host: &Host,
        memory: &Arc<Memory>,
        format: Arc<RowFormat>,
        run_bytes: usize,
    ) -> Result<Self> {
        Ok(Self {
            cutoffs: Cutoffs::new(&format)?,
            columns: ColumnSorter::new(format.clone(), run_bytes),
            format,
            buffer: Page::default(),
            run_bytes,
            writer: RunWriter::new(host.clone()),
            runs: Vec::new(),
            grant: memory.grant(),
            memory: memory.clone(),
            host: host.clone(),
        })
    }

    /// It may block, to sort the buffer and write it.
    pub fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        match &mut self.cutoffs {
            Some(cutoffs) => cutoffs.offer(rows)?,
            None => self.keep(rows)?,
        }
        if self.cutoffs.as_ref().is_some_and(|it| it.held_bytes() > self.run_bytes / 2) {
            self.take_candidates()?;
        }
        let is_granted = self.grant.resize_modestly(self.heap_bytes());
        if !is_granted || self.cutoffs.as_ref().is_some_and(|it| it.heap_bytes() > self.run_bytes) {
            self.take_candidates()?;
            self.cutoffs = Cutoffs::new(&self.format)?;
        }
        self.spill_if_due(is_granted)
    }

    fn keep(&mut self, rows: &RecordBatch) -> Result<()> {
        match ColumnSorter::takes(rows) {
            true => self.columns.add(rows),
            false => self.buffer.extend(&self.format.convert(rows)?),
        }
        Ok(())
    }

    /// Moves to the buffers those rows that the cutoffs hold and still want.
    fn take_candidates(&mut self) -> Result<()> {
        let Some(cutoffs) = &mut self.cutoffs else { return Ok(()) };
        cutoffs.recheck()?;
        cutoffs.take_held().try_for_each(|rows| self.keep(&rows))
    }

    fn buffer_bytes(&self) -> usize {
        self.columns.buffer_bytes() + self.buffer.size_bytes()
    }

    /// Sorting a buffer takes as much memory again, as does the spare capacity of a growing one.
    pub fn heap_bytes(&self) -> usize {
        2 * self.buffer_bytes() + self.cutoffs.as_ref().map_or(0, Cutoffs::heap_bytes)
    }

    /// Sorts what is left. `note_progress` is called after each step of that.
    pub async fn finish(mut self, note_progress: impl Fn() + Sync) -> Result<SortedRows> {
        let host = self.host.clone();
        let in_memory;
        (in_memory, self) = host.compute(move || self.end_columns().map(|it| (it, self))).await?;
        note_progress();
        while self.columns.runs.len() > MERGE_FAN_IN {
            let merged = self.columns.merge(MERGE_FAN_IN);
            self.columns.runs.push(Vec::new());
            self = self.drain(merged, Self::extend_last_run, &note_progress).await?;
        }
        let columns = in_memory.unwrap_or_else(|| self.columns.merge(MERGE_FAN_IN));
        if self.buffer.is_empty() && self.runs.is_empty() {
            return Ok(SortedRows::of_columns(columns, &self.memory, self.grant));
        }

        self = self.drain(columns, Self::keep_as_rows, &note_progress).await?;
        self = host.compute(move || self.end_last_run().map(|()| self)).await?;
        note_progress();
        while self.runs.len() > MERGE_FAN_IN {
            let some = Vec::from_iter(self.runs.drain(..MERGE_FAN_IN));
            let mut merged = SortedRows::new(some, &self.memory, self.memory.grant());
            while !merged.is_finished() {
                let step = move || self.rewrite_some(&mut merged).map(|()| (self, merged));
                (self, merged) = host.background(step).await?;
                note_progress();
            }
            self.runs.push(self.writer.end_run()?);
        }
        Ok(SortedRows::new(self.runs, &self.memory, self.grant))
    }

    /// Gives the narrow rows if they can stay in memory, and otherwise spills the last of them.
    fn end_columns(&mut self) -> Result<Option<ColumnMerge>> {
        self.take_candidates()?;
        self.cutoffs = None;
        if self.columns.runs.is_empty() && self.grant.resize_modestly(self.buffer_bytes()) {
            return self.columns.sort_in_memory().map(Some);
        }
        self.columns.spill(&mut self.writer)?;
        self.grant.resize_modestly(self.heap_bytes());
        Ok(None)
    }

    /// Hands all the rows of a merge to `take`, in steps.
    async fn drain(
        mut self,
        mut merged: ColumnMerge,
        take: fn(&mut Self, &RecordBatch) -> Result<()>,
        note_progress: &impl Fn(),
    ) -> Result<Self> {
        let host = self.host.clone();
        while !merged.is_finished() {
            let step = move || -> Result<_> {
                for _ in 0..MERGE_FAN_IN {
                    let rows = merged.next_rows(self.columns.page_bytes())?;
                    if rows.num_rows() > 0 {
                        take(&mut self, &rows)?;
                    }
                }
                Ok((self, merged))
            };
            (self, merged) = host.background(step).await?;
            note_progress();
        }
        Ok(self)
    }

    fn extend_last_run(&mut self, rows: &RecordBatch) -> Result<()> {
        let page = ColumnPage::write(rows, &self.format, &mut self.writer)?;
        self.columns.runs.last_mut().expect("a run has been begun").push(page);
        Ok(())
    }

    fn keep_as_rows(&mut self, rows: &RecordBatch) -> Result<()> {
        self.buffer.extend(&self.format.convert(rows)?);
        self.spill_if_due(self.grant.resize_modestly(self.heap_bytes()))
    }

    fn end_last_run(&mut self) -> Result<()> {
        if self.runs.is_empty() && self.grant.resize_modestly(self.buffer.size_bytes()) {
            self.runs
                .push(SortedRun::InMemory(sorted_pages(mem::take(&mut self.buffer)).collect()));
            return Ok(());
        }
        self.spill_if_due(false)
    }

    fn spill_if_due(&mut self, may_hold_rows: bool) -> Result<()> {
        if may_hold_rows && self.buffer_bytes() < self.run_bytes {
            return Ok(());
        }
        self.columns.spill(&mut self.writer)?;
        if !self.buffer.is_empty() {
            sorted_pages(mem::take(&mut self.buffer))
                .try_for_each(|page| self.writer.write(&page))?;
            self.runs.push(self.writer.end_run()?);
        }
        // If even the cutoffs are too much, the next rows will find that out.
        self.grant.resize_modestly(self.heap_bytes());
        Ok(())
    }

    /// One step of merging several runs into one.
    fn rewrite_some(&mut self, merged: &mut SortedRows) -> Result<()> {
        for _ in 0..MERGE_FAN_IN {
            self.writer.write(&merged.next_page(RUN_PAGE_BYTES)?)?;
            if merged.is_finished() {
                break;
            }
        }
        Ok(())
    }
}

fn sorted_pages(buffer: Page) -> impl Iterator<Item = Page> {
    let mut positions = buffer.sorted_positions();
    std::iter::from_fn(move || {
        let mut page = Page::default();
        while page.size_bytes() < RUN_PAGE_BYTES
            && let Some(at) = positions.next()
        {
            page.push(buffer.row(at));
        }
        (!page.is_empty()).then_some(page)
    })
}
