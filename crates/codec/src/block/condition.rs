//! Tests a roster, or a column's few words, instead of the many rows that point there.
//!
//! `tariff = 'solar'` is decided once for each tariff. Where that column is in the roster, the meters
//! that failed cost nothing from then on: a stretch of the roster is also a stretch of what is left.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, BooleanArray, RecordBatch},
    datatypes::SchemaRef,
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

impl Condition {
    /// Whether it holds of each row of its `columns`. `schema` is that of all that are decoded.
    pub(super) fn holds(&self, schema: &SchemaRef, columns: Vec<ArrayRef>) -> Option<Vec<bool>> {
        let rows =
            RecordBatch::try_new(schema.project(&self.columns).ok()?.into(), columns).ok()?;
        let truths = (self.test)(&rows).filter(|truths| truths.len() == rows.num_rows())?;
        Some(truths.iter().map(|truth| truth == Some(true)).collect())
    }
}

/// Where both masks pass.
pub fn both(mut one: Vec<bool>, other: Vec<bool>) -> Vec<bool> {
    one.iter_mut().zip(other).for_each(|(one, other)| *one &= other);
    one
}

/// Some rows of a page, in order.
#[derive(Default)]
pub struct Picked {
    pub rows: Vec<u32>,
    /// The place of each in the roster, unless that is not read.
    pub places: Vec<u32>,
}

impl Picked {
    pub fn ranges(ranges: &[Range<usize>]) -> Self {
        let mut picked = Self::default();
        ranges.iter().for_each(|range| picked.rows.extend(range.start as u32..range.end as u32));
        picked
    }

    pub fn stretches(stretches: &[Stretch]) -> Self {
        let count = stretches.iter().map(|stretch| stretch.places.len()).sum();
        let mut picked =
            Self { rows: Vec::with_capacity(count), places: Vec::with_capacity(count) };
        for Stretch { row, places } in stretches {
            picked.rows.extend(*row as u32..(row + places.len()) as u32);
            picked.places.extend(places.start as u32..places.end as u32);
        }
        picked
    }

    /// Keeps those that pass, by a mask over all the page's rows.
    pub fn retain(&mut self, passes: &[bool]) {
        // The places first, while they still match the rows.
        let rows = self.rows.iter().map(|&row| passes[row as usize]);
        self.places = kept(self.places.iter().copied().zip(rows.clone()));
        self.rows = kept(self.rows.iter().copied().zip(rows));
    }
}

/// Without a branch that depends on the item: which ones pass is seldom predictable.
fn kept(items: impl ExactSizeIterator<Item = (u32, bool)>) -> Vec<u32> {
    let (mut kept, mut count) = (vec![0; items.len()], 0);
    for (item, passes) in items {
        kept[count] = item;
        count += usize::from(passes);
    }
    kept.truncate(count);
    kept
}

/// Places are copied so many at a time: a loop of unforeseen length costs more than copying too much.
const STRIDE: usize = 16;

/// The tuples of a roster that meet the conditions.
pub struct Passed {
    /// With a stride to spare at the end.
    places: Vec<u32>,
    /// For each place and for the end, how many before it have passed.
    ranks: Vec<u32>,
}

impl Passed {
    pub fn new(passes: &[bool]) -> Self {
        let (mut ranks, mut rank) = (Vec::with_capacity(passes.len() + 1), 0);
        ranks.push(0);
        ranks.extend(passes.iter().map(|&passes| {
            rank += u32::from(passes);
            rank
        }));
        let mut places = kept((0..passes.len() as u32).zip(passes.iter().copied()));
        places.extend([0; STRIDE]);
        Self { places, ranks }
    }

    /// The rows of these stretches that pass.
    pub fn narrow(&self, stretches: &[Stretch]) -> Picked {
        let part = |Stretch { places, .. }: &Stretch| {
            self.ranks[places.start] as usize..self.ranks[places.end] as usize
        };
        let room = stretches.iter().map(|stretch| part(stretch).len()).sum::<usize>() + STRIDE;
        let (mut rows, mut places) = (Vec::with_capacity(room), Vec::with_capacity(room));
        for stretch in stretches {
            let shift = stretch.row.wrapping_sub(stretch.places.start) as u32;
            let (Range { mut start, end }, count) =
                (part(stretch), rows.len() + part(stretch).len());
            while start < end {
                let stride = &self.places[start..][..STRIDE];
                rows.extend(stride.iter().map(|place| place.wrapping_add(shift)));
                places.extend(stride);
                start += STRIDE;
            }
            rows.truncate(count);
            places.truncate(count);
        }
        Picked { rows, places }
    }
}
