//! A list of slots, kept as runs of consecutive numbers.
//!
//! A batch in its producer's usual order has one run between each two absent series. Work that goes
//! run by run is then a few dozen copies of slices, and not a look-up for each row.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayRef, AsArray, Capacities, MutableArrayData, UInt32Array, make_array},
    compute::take,
};
use tallyfold_model::Result;

use crate::corrupt;

/// Where runs are shorter than this on average, Arrow's `take` is faster than copying each run.
const SHORTEST_COPIED_RUN: usize = 8;

#[derive(Clone, Default)]
pub(super) struct Slots {
    runs: Vec<Range<usize>>,
    len: usize,
}

impl Slots {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Appends a run, which joins the last one if it begins where that ends.
    #[inline]
    pub fn push(&mut self, run: Range<usize>) {
        self.len += run.len();
        match self.runs.last_mut() {
            Some(last) if last.end == run.start => last.end = run.end,
            _ if run.is_empty() => {}
            _ => self.runs.push(run),
        }
    }

    /// Whether these are the first `count` slots, in order.
    pub fn are_first(&self, count: usize) -> bool {
        self.len == count && self.runs.iter().all(|run| *run == (0..count))
    }

    pub fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        self.runs.iter().cloned()
    }

    /// Each run, and the positions that it has in this list.
    pub fn placed_runs(&self) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        self.runs().scan(0, |end, run| {
            let start = *end;
            *end += run.len();
            Some((run, start..*end))
        })
    }

    /// The item of each slot.
    pub fn gather(&self, items: &[i64]) -> Vec<i64> {
        let mut gathered = Vec::with_capacity(self.len);
        self.runs().for_each(|run| gathered.extend_from_slice(&items[run]));
        gathered
    }

    /// The bytes of text that [`Self::take`] would copy from a column.
    pub fn text_bytes(&self, column: &dyn Array) -> Option<usize> {
        let offsets = column.as_string_opt::<i32>()?.value_offsets();
        Some(self.runs().map(|run| (offsets[run.end] - offsets[run.start]) as usize).sum())
    }

    /// A column's value at each slot.
    pub fn take(&self, column: &dyn Array) -> Result<ArrayRef> {
        if self.len < self.runs.len() * SHORTEST_COPIED_RUN {
            let mut indices = Vec::with_capacity(self.len);
            self.runs().for_each(|run| indices.extend(run.start as u32..run.end as u32));
            return take(column, &UInt32Array::from(indices), None).map_err(corrupt);
        }
        let capacities = match self.text_bytes(column) {
            Some(bytes) => Capacities::Binary(self.len, Some(bytes)),
            None => Capacities::Array(self.len),
        };
        let data = column.to_data();
        let mut taken = MutableArrayData::with_capacities(vec![&data], false, capacities);
        self.runs().try_for_each(|run| taken.try_extend(0, run.start, run.end)).map_err(corrupt)?;
        Ok(make_array(taken.freeze()))
    }
}

impl FromIterator<usize> for Slots {
    fn from_iter<I: IntoIterator<Item = usize>>(slots: I) -> Self {
        let mut all = Self::default();
        slots.into_iter().for_each(|slot| all.push(slot..slot + 1));
        all
    }
}
