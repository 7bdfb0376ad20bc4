//! The rows just outside a cached window, which a worker keeps decoded.
//!
//! Every query whose window slides needs a different share of them. To scan them would decode
//! whole tiles each time, for a few seconds of rows.

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    compute::FilterBuilder,
    datatypes::TimestampMicrosecondType,
};
use tallyfold_codec::Tile;
use tallyfold_model::{Result, Snapshot, TimeSpan};

use super::{
    folder::Folder,
    scan::{Appetite, Fold},
};
use crate::{
    error::OrModelError,
    fold::Cells,
    tuning::worker::{LARGEST_MARGIN_BYTES, ROWS_AT_ONCE, SHORTEST_MARGIN_MICROS},
};

/// The rows that pass a fragment's filter at some times outside its window.
pub struct Margin {
    pub times: TimeSpan,
    /// It has the rows of all batches through this snapshot.
    pub through: Snapshot,
    folder: Folder,
    time_column: usize,
    /// In each, the folder's inputs and then the times.
    slices: Vec<Vec<ArrayRef>>,
    /// What all the rows that it has met would take.
    bytes: usize,
}

impl Margin {
    /// An empty margin that holds `needed`, and as much again on the side away from `window`.
    pub fn around(needed: TimeSpan, window: TimeSpan, folder: Folder, time_column: usize) -> Self {
        let reach = needed.last.saturating_sub(needed.first).max(SHORTEST_MARGIN_MICROS);
        let times = match needed.last < window.first {
            true => TimeSpan { first: needed.first.saturating_sub(reach), ..needed },
            false => TimeSpan { last: needed.last.saturating_add(reach), ..needed },
        };
        Self { times, through: Snapshot::EMPTY, folder, time_column, slices: Vec::new(), bytes: 0 }
    }

    pub fn spans(&self, times: TimeSpan) -> bool {
        self.times.intersection(times) == times
    }

    /// Whether it met too many rows, and so keeps none.
    pub fn has_overflowed(&self) -> bool {
        self.bytes > LARGEST_MARGIN_BYTES
    }

    /// Folds its rows of some times.
    pub fn fold_into(&self, cells: &mut Cells, TimeSpan { first, last }: TimeSpan) -> Result<()> {
        for (times, inputs) in self.slices.iter().filter_map(|slice| slice.split_last()) {
            let times = times.as_primitive::<TimestampMicrosecondType>();
            let passes = BooleanArray::from_unary(times, |time| (first..=last).contains(&time));
            let filter = FilterBuilder::new(&passes).optimize().build();
            if filter.count() > 0 {
                let inputs = inputs.iter().map(|column| filter.filter(column).or_model());
                let inputs = inputs.collect::<Result<Vec<_>>>()?;
                let plan = &self.folder.plan;
                let (keys, arguments) = inputs.split_at(plan.types.keys.len());
                plan.sets
                    .for_each(keys, |keys| cells.add(&[keys, arguments].concat(), &[]).map(drop))?;
            }
        }
        Ok(())
    }
}

impl Fold for Margin {
    fn add(&mut self, tile: &mut Tile, most_rows: usize) -> Result<Appetite> {
        let slice = tile.next_slice(most_rows.min(ROWS_AT_ONCE))?;
        if slice.rows() > 0 {
            let selection = &self.folder.plan.selection;
            let read = selection.reads.iter().map(|&column| slice.column(column, None));
            let read = selection.input(read.collect::<Result<_>>()?, slice.rows())?;
            let mut columns = self.folder.inputs_of(&read)?;
            columns.push(slice.column(self.time_column, None)?);
            self.bytes += columns.iter().map(|it| it.get_array_memory_size()).sum::<usize>();
            self.slices.push(columns);
        }
        if self.has_overflowed() {
            self.slices.clear();
            return Ok(Appetite::Enough);
        }
        Ok(Appetite::More)
    }

    fn fork(&self, _: usize) -> Result<Option<Self>> {
        Ok(None)
    }

    fn absorb(&mut self, _: Self) -> Result<()> {
        unreachable!("a margin has no forks")
    }

    fn heap_bytes(&self) -> usize {
        if self.has_overflowed() { 0 } else { self.bytes }
    }
}
