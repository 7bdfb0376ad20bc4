//! Tests a roster instead of the rows that point into it.
//!
//! `tariff = 'solar'` is decided once for each meter of a block. From then on the meters that failed
//! cost nothing: a stretch of the roster is also a stretch of what is left of it.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{BooleanArray, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
};

use super::stretches::Stretch;

/// Something that is true of every row that a reader wants. It lets a block leave out rows where
/// that is cheap, so the reader must still filter those that it gets.
#[derive(Clone)]
pub struct Condition {
    /// The columns that it looks at, by their places among those that are decoded.
    pub columns: Vec<usize>,
    /// Given those columns, says of each row whether it holds.
    pub test: Arc<Test>,
}

/// It may be given rows that were not asked for, and gives `None` if it fails on them.
type Test = dyn Fn(&RecordBatch) -> Option<BooleanArray> + Send + Sync;

/// The tuples of a roster that meet the conditions.
pub struct Passed {
    places: Vec<u32>,
    /// For each place and for the end, how many before it have passed.
    ranks: Vec<u32>,
}

impl Passed {
    pub fn new(mask: &BooleanBuffer) -> Self {
        let mut ranks = Vec::with_capacity(mask.len() + 1);
        let all = mask.iter().fold(0, |rank, has_passed| {
            ranks.push(rank);
            rank + u32::from(has_passed)
        });
        ranks.push(all);
        Self { places: mask.set_indices_u32().collect(), ranks }
    }

    /// The page's rows that pass, and the parts of the filtered roster that go with them.
    pub fn narrow(&self, stretches: &[Stretch]) -> (UInt32Array, Vec<Range<usize>>) {
        let (mut rows, mut parts) = (Vec::new(), Vec::<Range<usize>>::new());
        for Stretch { row, places } in stretches {
            let part = self.ranks[places.start] as usize..self.ranks[places.end] as usize;
            let shift = row.wrapping_sub(places.start) as u32;
            rows.extend(self.places[part.clone()].iter().map(|place| place.wrapping_add(shift)));
            match parts.last_mut() {
                Some(last) if last.end == part.start => last.end = part.end,
                _ if part.is_empty() => {}
                _ => parts.push(part),
            }
        }
        (rows.into(), parts)
    }
}
