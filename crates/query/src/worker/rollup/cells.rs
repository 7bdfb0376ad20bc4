//! One shard's cells for one view.

use arrow::array::RecordBatch;
use tallyfold_model::{Result, Snapshot, Span};

use crate::{
    cell_shape::{CellShape, Fit},
    fold::Cells,
};

const KEYS_PER_PAGE: usize = 8192;

/// The fold of every batch of a shard up to some snapshot.
pub struct RollupCells {
    through: Snapshot,
    cells: Cells,
    /// The keys once more, as pages of a table that questions can filter.
    key_pages: Vec<RecordBatch>,
}

impl RollupCells {
    pub fn new(empty: Cells) -> Self {
        Self { through: Snapshot::EMPTY, cells: empty, key_pages: Vec::new() }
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
    pub fn extend(&mut self, shape: &CellShape, span: Span, news: Cells) -> Result<()> {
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
                self.key_pages.push(shape.page(self.cells.keys().columns(&cells)?, first)?);
            }
        }
        Ok(())
    }

    /// Merges some states of the cells that a question wants into that question's groups.
    pub fn answer(&self, fit: &Fit, states: &[usize], into: &mut Cells) -> Result<()> {
        for page in &self.key_pages {
            let (chosen, keys) = fit.choose(page)?;
            into.merge_under(
                &keys,
                states.iter().map(|&state| &self.cells.states()[state]),
                &chosen,
            )?;
        }
        Ok(())
    }
}
