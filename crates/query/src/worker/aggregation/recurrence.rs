//! How large a core's table may grow before it becomes a run.
//!
//! A small table stays in the cache, and its memory is used again by the next. But where each segment has all
//! the meters, small tables would write each meter once for each segment. So a few keys of every run are
//! kept, and a table that has many of them again is given twice the size. So is one of large states, which cost
//! more to write than to look up.

use std::collections::VecDeque;

use arrow::array::ArrayRef;
use tallyfold_model::Result;

use crate::{
    fold::{Keys, columns_bytes},
    tuning::shuffle::{LARGEST_SORTED_GROUP_BYTES, SLICES_PER_RUN},
};

const KEYS_A_RUN: usize = 32;
const MOST_RUNS: usize = 32;

pub struct TableLimit {
    bytes: usize,
    most_bytes: usize,
    /// Some keys of each of the last runs.
    earlier: VecDeque<Vec<ArrayRef>>,
}

impl TableLimit {
    pub fn new(slice_bytes: usize) -> Self {
        Self {
            bytes: slice_bytes / 2,
            most_bytes: SLICES_PER_RUN * slice_bytes,
            earlier: VecDeque::new(),
        }
    }

    /// Whether a table with these keys and so many bytes is full.
    pub fn is_reached(&mut self, keys: &Keys, table_bytes: usize) -> Result<bool> {
        if (self.bytes..self.most_bytes).contains(&table_bytes) {
            let mut recurring = 0;
            for earlier in &self.earlier {
                recurring += keys.search(earlier)?.into_iter().flatten().count();
            }
            if recurring >= KEYS_A_RUN / 2
                || table_bytes > LARGEST_SORTED_GROUP_BYTES / 4 * keys.len()
            {
                self.bytes = self.most_bytes.min(2 * table_bytes);
            }
        }
        Ok(table_bytes >= self.bytes)
    }

    pub fn note_run(&mut self, keys: &Keys) -> Result<()> {
        if self.bytes < self.most_bytes && keys.len() > 0 {
            let sample = (0..keys.len()).step_by(keys.len().div_ceil(KEYS_A_RUN));
            let sample = keys.columns(&Vec::from_iter(sample))?;
            if columns_bytes(&sample) <= KEYS_A_RUN * LARGEST_SORTED_GROUP_BYTES {
                self.earlier.truncate(MOST_RUNS - 1);
                self.earlier.push_front(sample);
            }
        }
        Ok(())
    }
}
