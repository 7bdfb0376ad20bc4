//! One shard's cells for one view.

use std::sync::Arc;

use arrow::{
    array::{AsArray, RecordBatch, UInt32Array},
    datatypes::UInt32Type,
};
use tallyfold_model::{Result, Snapshot, Span};

use super::{fit::Fit, shape::RollupShape};
use crate::{
    error::OrModelError,
    fold::{CellTypes, Cells, Selected, batch_of},
};

const KEYS_PER_PAGE: usize = 8192;

/// The fold of every batch of a shard up to some snapshot.
pub struct RollupCells {
    shape: Arc<RollupShape>,
    through: Snapshot,
    cells: Cells,
    /// The keys once more, as pages of a table that questions can filter.
    key_pages: Vec<RecordBatch>,
}

impl RollupCells {
    pub fn new(shape: Arc<RollupShape>) -> Result<Self> {
        let cells = Cells::new(&shape.types)?;
        Ok(Self { shape, through: Snapshot::EMPTY, cells, key_pages: Vec::new() })
    }

    pub fn through(&self) -> Snapshot {
        self.through
    }

    pub fn len(&self) -> usize {
        self.cells.keys().len()
    }

    pub fn heap_bytes(&self) -> usize {
        let keys = self.key_pages.iter().map(RecordBatch::get_array_memory_size);
        self.cells.heap_bytes() + keys.sum::<usize>()
    }

    /// Takes in the fold of the batches that come next.
    pub fn extend(&mut self, span: Span, news: Cells) -> Result<()> {
        assert_eq!(span.after, self.through, "a rollup takes each batch once, in order");
        if self.through == Snapshot::EMPTY {
            self.cells = news;
        } else {
            self.cells.merge(&news)?;
        }
        self.through = span.through;
        if self.key_pages.iter().map(RecordBatch::num_rows).sum::<usize>() < self.len() {
            self.key_pages.pop_if(|page| page.num_rows() < KEYS_PER_PAGE);
            for first in (self.key_pages.len() * KEYS_PER_PAGE..self.len()).step_by(KEYS_PER_PAGE) {
                let cells: Vec<usize> = (first..self.len().min(first + KEYS_PER_PAGE)).collect();
                let mut columns = self.cells.keys().columns(&cells)?;
                columns
                    .push(Arc::new(cells.iter().map(|&cell| cell as u32).collect::<UInt32Array>()));
                self.key_pages.push(batch_of(&self.shape.key_schema, columns, cells.len())?);
            }
        }
        Ok(())
    }

    /// Merges the cells that a question wants into that question's groups.
    pub fn answer(&self, fit: &Fit, types: &CellTypes) -> Result<Cells> {
        let mut answer = Cells::new(types)?;
        for page in &self.key_pages {
            let page = page.project(&fit.selection.reads).or_model()?;
            let Selected { columns, .. } = fit.selection.apply(&page)?;
            let (chosen, keys) = columns.split_last().expect("the cell's number is selected");
            let chosen = chosen.as_primitive::<UInt32Type>().values();
            let chosen: Vec<usize> = chosen.iter().map(|&cell| cell as usize).collect();
            let states = fit.states.iter().map(|&state| &self.cells.states()[state]);
            answer.merge_under(keys, states, &chosen)?;
        }
        Ok(answer)
    }
}
