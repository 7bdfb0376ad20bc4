//! The contents of one page of a rollup, in memory.

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, RecordBatch},
    compute::filter_record_batch,
    datatypes::TimestampMicrosecondType,
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Result, TimeSpan};

use super::Layout;
use crate::{cell_shape::Fit, error::OrModelError, fold::Cells};

const KEYS_PER_BATCH: usize = 8192;

/// Some cells of a view.
pub struct PageCells {
    cells: Cells,
    /// The keys once more, as a table that queries can filter.
    keys: Vec<RecordBatch>,
}

impl PageCells {
    pub fn new(layout: &Layout) -> Result<Self> {
        Ok(Self { cells: layout.empty_cells()?, keys: Vec::new() })
    }

    pub fn len(&self) -> usize {
        self.cells.keys().len()
    }

    pub fn heap_bytes(&self) -> usize {
        let keys = self.keys.iter().map(RecordBatch::get_array_memory_size);
        self.cells.heap_bytes() + keys.sum::<usize>()
    }

    /// Merges in some cells of another table.
    pub fn merge(&mut self, layout: &Layout, from: &Cells, chosen: &[usize]) -> Result<()> {
        self.cells.merge_under(&from.keys().columns(chosen)?, from.states(), chosen)?;
        self.index_new_keys(layout)
    }

    /// A copy of some of its cells.
    pub fn copy(&self, layout: &Layout, chosen: &[usize]) -> Result<Self> {
        let mut copy = Self::new(layout)?;
        copy.merge(layout, &self.cells, chosen)?;
        Ok(copy)
    }

    /// Merges those of its cells that have these keys into another table.
    pub fn copy_into(&self, keys: &[ArrayRef], into: &mut Cells) -> Result<()> {
        let found = self.cells.keys().search(keys)?;
        into.merge_some(&self.cells, &Vec::from_iter(found.into_iter().flatten())).map(drop)
    }

    /// Gives the cells with these keys the states that another table has, and drops those that it lacks.
    pub fn replace(&mut self, layout: &Layout, keys: &[ArrayRef], from: &Cells) -> Result<()> {
        let (cells, found) = (self.cells.number(keys)?, from.keys().search(keys)?);
        self.cells.clear(&cells);
        self.merge(layout, from, &Vec::from_iter(found.iter().copied().flatten()))?;
        let gone = cells.into_iter().zip(found).filter(|(_, found)| found.is_none());
        let gone = Vec::from_iter(gone.map(|(cell, _)| cell));
        if !gone.is_empty() {
            *self = self.copy(layout, &self.cells.others(&gone))?;
        }
        Ok(())
    }

    /// The start of each cell's bucket. Only for a page that covers a range of time.
    pub fn buckets(&self) -> impl Iterator<Item = i64> {
        let columns = self.keys.iter().map(|keys| keys.column(0));
        columns.flat_map(|it| it.as_primitive::<TimestampMicrosecondType>().values()).copied()
    }

    /// Merges some states of the cells that a query wants into its groups. The cells of buckets that
    /// begin at `skipped` times are left out.
    pub fn answer(
        &self,
        fit: &Fit,
        states: &[usize],
        skipped: &[TimeSpan],
        into: &mut Cells,
    ) -> Result<()> {
        for keys in &self.keys {
            let keys = without(skipped, keys)?;
            let (chosen, groups) = fit.choose(&keys)?;
            let states = states.iter().map(|&state| &self.cells.states()[state]);
            fit.sets.for_each(&groups, |keys| {
                into.merge_under(keys, states.clone(), &chosen).map(drop)
            })?;
        }
        Ok(())
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        let mut out = Writer::for_scans();
        self.cells.write(&self.cells.keys().sorted(), &mut out)?;
        Ok(out.into_bytes())
    }

    pub fn decode(layout: &Layout, bytes: &[u8]) -> Result<Self> {
        let mut page = Self::new(layout)?;
        let mut input = Reader::new(bytes);
        let types = &layout.view.groups.types;
        page.cells.read(types, &mut input)?;
        input.finish()?;
        page.index_new_keys(layout)?;
        Ok(page)
    }

    fn index_new_keys(&mut self, layout: &Layout) -> Result<()> {
        if self.keys.iter().map(RecordBatch::num_rows).sum::<usize>() == self.len() {
            return Ok(());
        }
        self.keys.pop_if(|keys| keys.num_rows() < KEYS_PER_BATCH);
        for first in (self.keys.len() * KEYS_PER_BATCH..self.len()).step_by(KEYS_PER_BATCH) {
            let cells = Vec::from_iter(first..self.len().min(first + KEYS_PER_BATCH));
            self.keys.push(layout.view.shape.page(self.cells.keys().columns(&cells)?, first)?);
        }
        Ok(())
    }
}

fn without(skipped: &[TimeSpan], keys: &RecordBatch) -> Result<RecordBatch> {
    if skipped.is_empty() {
        return Ok(keys.clone());
    }
    let is_kept = |bucket| !skipped.iter().any(|it| (it.first..=it.last).contains(&bucket));
    let buckets = keys.column(0).as_primitive::<TimestampMicrosecondType>();
    filter_record_batch(keys, &BooleanArray::from_unary(buckets, is_kept)).or_model()
}
