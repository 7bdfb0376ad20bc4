//! Collects rows in a buffer, and spills that as a sorted run when it is full or memory is scarce.

use std::{mem, sync::Arc};

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use tallyfold_host::Host;
use tallyfold_model::Result;
use tallyfold_sql::widest_bytes;

use super::{
    Page, RowFormat, SortedRows,
    coded::take_front,
    column_merge::ColumnMerge,
    columnar::ColumnSorter,
    cutoffs::Cutoffs,
    run::{RunWriter, SortedRun},
};
use crate::{
    memory::{Grant, Memory},
    tree::Tree,
    tuning::sort::{COLUMN_FAN_IN, LARGE_ROW_BYTES, MERGE_FAN_IN, RUN_PAGE_BYTES, SLICES_PER_RUN},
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

    /// An empty sorter for another core, which spills to the same file.
    pub fn fork(&self) -> Result<Self> {
        let empty =
            Self::with_run_bytes(&self.host, &self.memory, self.format.clone(), self.run_bytes)?;
        Ok(Self { writer: self.writer.fork(), ..empty })
    }

    /// Whether it has had rows that cannot be sorted as columns.
    pub fn has_wide_rows(&self) -> bool {
        !self.buffer.is_empty() || !self.runs.is_empty()
    }

    /// Has a fork do on its own core what it can, after its last row. It may block.
    pub fn close(&mut self) -> Result<()> {
        self.take_candidates()?;
        self.spill_if_due(self.columns.runs.is_empty() && self.runs.is_empty())
    }

    /// Takes in all the rows of a fork. It may block.
    pub fn absorb(&mut self, mut fork: Self) -> Result<()> {
        fork.take_candidates()?;
        self.columns.absorb(fork.columns);
        fork.buffer.rows().for_each(|row| self.buffer.push(row));
        self.runs.extend(fork.runs);
        drop(fork.grant);
        self.spill_if_due(self.grant.resize_modestly(self.heap_bytes()))
    }

    /// Takes rows that may be coded. It may block, to sort the buffer and write it.
    pub fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        if self.cutoffs.is_none() && ColumnSorter::takes(rows) {
            return self.add_piece(rows);
        }
        // These rows will be spelled out, and may then take many times what their dictionaries do.
        let mut rest = rows.clone();
        while rest.num_rows() > 0 {
            self.add_piece(&take_front(&mut rest, LARGE_ROW_BYTES))?;
        }
        Ok(())
    }

    fn add_piece(&mut self, rows: &RecordBatch) -> Result<()> {
        match &mut self.cutoffs {
            Some(cutoffs) => cutoffs.offer(&self.format.spelled_out(rows)?)?,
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

    /// Holds memory for the two copies that adding the largest of some rows makes, or fails with `TooLarge`.
    pub fn reserve_for(&self, rows: &RecordBatch) -> Result<Option<Grant>> {
        let row_bytes: usize = rows.columns().iter().map(|column| widest_bytes(column)).sum();
        let grant = (row_bytes > LARGE_ROW_BYTES).then(|| self.memory.grant());
        grant.map(|grant| grant.resize(2 * row_bytes).map(|()| grant)).transpose()
    }

    fn keep(&mut self, rows: &RecordBatch) -> Result<()> {
        match ColumnSorter::takes(rows) {
            true => self.columns.add(rows),
            false => {
                // A row may be huge, so its spelled copy is dropped before the next is made.
                let converted = self.format.convert(&self.format.spelled_out(rows)?)?;
                self.buffer.extend(&converted);
            }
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
        let columns = match in_memory {
            Some(columns) => columns,
            None => self.merge_columns(&note_progress).await?,
        };
        if !self.has_wide_rows() {
            return Ok(SortedRows::of_columns(columns, &self.memory, self.grant));
        }

        self = self.keep_as_rows(columns, &note_progress).await?;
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
        self.columns.spill(&self.writer)?;
        self.grant.resize_modestly(self.heap_bytes());
        Ok(None)
    }

    /// Merges runs into longer ones, on all cores, until few overlap anywhere.
    async fn merge_columns(&mut self, note_progress: &(impl Fn() + Sync)) -> Result<ColumnMerge> {
        let mut runs = mem::take(&mut self.columns.runs);
        loop {
            let all = self.columns.merge(&runs);
            if runs.len() <= COLUMN_FAN_IN || all.depth() <= COLUMN_FAN_IN {
                return Ok(all);
            }
            // Each merge leaves one run in the place of many, and the last need not be a full one.
            let some = runs.len() - (runs.len() - COLUMN_FAN_IN + 1).min(COLUMN_FAN_IN);
            let merge = self.columns.merge(&Vec::from_iter(runs.drain(some..)));
            let ranges = self.host.compute(|| merge.split(usize::MAX)).await?;
            let largest_bytes = ranges.iter().map(ColumnMerge::size_bytes).max().unwrap_or(0);
            let (cores, _grant) =
                self.memory.cores_for(largest_bytes, self.host.background_width());
            let (host, writer) = (&self.host, &self.writer);
            let write = |range: ColumnMerge| {
                let writer = writer.fork();
                host.background(move || range.write(&writer))
            };
            let written = stream::iter(ranges).map(write).buffered(cores);
            runs.insert(0, written.inspect(|_| note_progress()).try_concat().await?);
        }
    }

    /// Moves the narrow rows to the others, in steps.
    async fn keep_as_rows(
        mut self,
        mut merged: ColumnMerge,
        note_progress: &impl Fn(),
    ) -> Result<Self> {
        let host = self.host.clone();
        while !merged.is_finished() {
            let step = move || -> Result<_> {
                for _ in 0..MERGE_FAN_IN {
                    let rows = merged.next_rows(self.columns.page_bytes())?;
                    if rows.num_rows() > 0 {
                        let rows = self.format.spelled_out(&rows)?;
                        self.buffer.extend(&self.format.convert(&rows)?);
                        self.spill_if_due(self.grant.resize_modestly(self.heap_bytes()))?;
                    }
                }
                Ok((self, merged))
            };
            (self, merged) = host.background(step).await?;
            note_progress();
        }
        Ok(self)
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
        self.columns.spill(&self.writer)?;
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

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int32Array, StringArray};
    use tallyfold_host::MemoryMachine;

    use super::*;
    use crate::{QueryConfig, sort::coded_batch};

    #[tokio::test]
    async fn a_long_constant_is_spelled_out_for_a_few_rows_at_a_time() {
        const ROWS: usize = 64;
        let text = Arc::new(StringArray::from(vec!["x".repeat(LARGE_ROW_BYTES / 4)]));
        let one_row = RecordBatch::try_from_iter([("s", text.clone() as _)]).unwrap();
        let format = Arc::new(RowFormat::new(one_row.schema(), &[], None).unwrap());
        let (host, memory) =
            (Host::new(MemoryMachine::new(0)), Memory::new(&QueryConfig::default()));
        // It spills whatever it has spelled out at once, so each such piece is a run.
        let mut sorter = Sorter::with_run_bytes(&host, &memory, format, 1).unwrap();
        let constant = DictionaryArray::new(Int32Array::from(vec![0; ROWS]), text);
        sorter.add(&coded_batch(vec![Arc::new(constant)], ROWS).unwrap()).unwrap();
        assert!(sorter.runs.len() >= ROWS / 8, "{} pieces", sorter.runs.len());
    }
}
