//! The rows of a page that are still wanted, and the tuples of a roster.

use std::ops::Range;

use super::stretches::Stretch;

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

    /// Keeps those that pass.
    pub fn retain(&mut self, passes: &[bool]) {
        retain(&mut self.rows, passes);
        retain(&mut self.places, passes);
    }
}

/// Without a branch that depends on the item: which ones pass is seldom predictable.
fn retain(items: &mut Vec<u32>, passes: &[bool]) {
    let mut count = 0;
    for (at, &passes) in passes.iter().enumerate().take(items.len()) {
        items[count] = items[at];
        count += usize::from(passes);
    }
    items.truncate(count);
}

/// Places are copied so many at a time: a loop of unforeseen length costs more than copying too much.
const STRIDE: usize = 16;

/// The tuples of a roster that meet the conditions.
pub struct Passed {
    /// With at least a stride to spare at the end.
    places: Vec<u32>,
    /// For each place and for the end, how many before it have passed.
    ranks: Vec<u32>,
}

impl Passed {
    pub fn new(passes: &[bool]) -> Self {
        let (mut places, mut ranks) = (vec![0; passes.len() + STRIDE], vec![0; passes.len() + 1]);
        let mut count = 0;
        for ((place, &passes), rank) in (0..).zip(passes).zip(&mut ranks[1..]) {
            places[count] = place;
            count += usize::from(passes);
            *rank = count as u32;
        }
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
