//! A column of integers that is decoded only as far as it takes to find any one of them.

use std::ops::Range;

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer};
use multiversion::multiversion;

use crate::{bins::Binned, groups::Grouped, packing::Packed, unpacked::narrowed};

/// Some rows of a column, in any order and as often as they are named; or `None` for all.
pub(crate) type Rows<'a> = Option<&'a [u32]>;

pub(crate) enum Ints {
    Plain(Vec<i64>),
    Packed(Packed),
    Grouped(Box<Grouped>),
    Binned(Box<Binned>),
    /// Each run's value, and the row before which it ends.
    Runs(Vec<(i64, usize)>),
    /// A few distinct values, and each row's position among them, which has been checked.
    Dictionary {
        values: Vec<i64>,
        codes: Vec<u32>,
    },
}

impl Ints {
    pub fn into_vec(self) -> Vec<i64> {
        match self {
            Self::Plain(values) => values,
            coded => coded.to_vec(),
        }
    }

    fn to_vec(&self) -> Vec<i64> {
        match self {
            Self::Plain(values) => values.clone(),
            Self::Packed(packed) => packed.all(),
            Self::Grouped(grouped) => grouped.range(0, grouped.len()),
            Self::Binned(binned) => (0..binned.len()).map(|row| binned.get(row)).collect(),
            Self::Dictionary { values, codes } => {
                codes.iter().map(|&code| values[code as usize]).collect()
            }
            Self::Runs(runs) => spelled_out(runs, |value| value),
        }
    }

    /// Whether each value is other than 0.
    pub fn into_bits(self) -> BooleanBuffer {
        let Self::Runs(runs) = self else {
            let values = self.into_vec();
            return BooleanBuffer::collect_bool(values.len(), |row| values[row] != 0);
        };
        let mut bits = BooleanBufferBuilder::new(runs.last().map_or(0, |&(_, end)| end));
        runs.iter().for_each(|&(value, end)| bits.append_n(end - bits.len(), value != 0));
        bits.finish()
    }

    /// Changes each value. Runs stay runs.
    pub fn map(self, change: impl Fn(i64) -> i64) -> Self {
        match self {
            Self::Runs(runs) => {
                Self::Runs(runs.iter().map(|&(it, end)| (change(it), end)).collect())
            }
            other => Self::Plain(other.into_vec().into_iter().map(change).collect()),
        }
    }

    /// Whether its values are seen to be all the same, without a look at each row.
    pub fn is_constant(&self) -> bool {
        match self {
            Self::Packed(packed) => packed.is_constant(),
            Self::Plain(values) => values.len() == 1,
            Self::Runs(_) | Self::Grouped(_) | Self::Binned(_) | Self::Dictionary { .. } => false,
        }
    }

    /// The values of some rows as positions in a dictionary, unless one is not below `end`.
    pub fn codes(&self, rows: Rows, end: usize) -> Option<Vec<u32>> {
        match (self, rows) {
            (Self::Plain(values), None) => narrowed(values, 0, end as u64),
            (Self::Packed(packed), None) if let Some(codes) = packed.narrow() => {
                are_below(&codes, end).then_some(codes)
            }
            (Self::Runs(runs), None) => {
                // A run without rows may have any value.
                let starts = [0].into_iter().chain(runs.iter().map(|run| run.1));
                let fits = |(&(value, rows_end), start): (&(i64, usize), usize)| {
                    start == rows_end || u32::try_from(value).is_ok_and(|it| (it as usize) < end)
                };
                runs.iter().zip(starts).all(fits).then(|| spelled_out(runs, |value| value as u32))
            }
            (Self::Packed(packed), Some(rows))
                if packed.len() <= 2 * rows.len()
                    && let Some(all) = packed.narrow() =>
            {
                let codes = Vec::from_iter(rows.iter().map(|&row| all[row as usize]));
                are_below(&codes, end).then_some(codes)
            }
            _ => narrowed(&self.pick(rows), 0, end as u64),
        }
    }

    /// The values of some ranges of rows, which are in order. The gaps are unpacked too.
    pub fn pick_ranges(&self, ranges: &[Range<u32>]) -> Vec<i64> {
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return Vec::new() };
        let (start, count) = (first.start as usize, (last.end - first.start) as usize);
        let mut values = match self {
            Self::Plain(values) => values[start..][..count].to_vec(),
            Self::Packed(packed) => packed.range(start, count),
            Self::Grouped(grouped) => grouped.range(start, count),
            _ => return self.pick(Some(&Vec::from_iter(ranges.iter().cloned().flatten()))),
        };
        let mut end = first.len();
        for range in &ranges[1..] {
            values.copy_within(range.start as usize - start..range.end as usize - start, end);
            end += range.len();
        }
        values.truncate(end);
        values
    }

    /// The values of some rows.
    pub fn pick(&self, rows: Rows) -> Vec<i64> {
        let Some(rows) = rows else { return self.to_vec() };
        let first = || rows.first().filter(|_| are_consecutive(rows)).map(|&row| row as usize);
        match self {
            Self::Packed(packed) if let Some(first) = first() => {
                return packed.range(first, rows.len());
            }
            Self::Grouped(grouped) if let Some(first) = first() => {
                return grouped.range(first, rows.len());
            }
            _ => {}
        }
        let rows = rows.iter().map(|&row| row as usize);
        match self {
            Self::Plain(values) => rows.map(|row| values[row]).collect(),
            Self::Packed(packed) if packed.is_constant() => vec![packed.get(0); rows.len()],
            Self::Packed(packed) => rows.map(|row| packed.get(row)).collect(),
            Self::Grouped(grouped) => rows.map(|row| grouped.get(row)).collect(),
            Self::Binned(binned) => rows.map(|row| binned.get(row)).collect(),
            Self::Dictionary { values, codes } => {
                rows.map(|row| values[codes[row] as usize]).collect()
            }
            Self::Runs(runs) => {
                let (mut value, mut span) = (0, 0..0);
                let look_up = move |row| {
                    if !span.contains(&row) {
                        let at = runs.partition_point(|&(_, end)| end <= row);
                        let start = at.checked_sub(1).map_or(0, |before| runs[before].1);
                        (value, span) = (runs[at].0, start..runs[at].1);
                    }
                    value
                };
                rows.map(look_up).collect()
            }
        }
    }
}

/// The value of each row of some runs. They are written eight at a time, since the end of a short run cannot be foreseen.
fn spelled_out<T: Copy + Default>(runs: &[(i64, usize)], convert: impl Fn(i64) -> T) -> Vec<T> {
    const AT_ONCE: usize = 8;
    let rows = runs.last().map_or(0, |&(_, end)| end);
    let (mut values, mut start) = (vec![T::default(); rows + AT_ONCE], 0);
    for &(value, end) in runs {
        values[start..][..AT_ONCE].fill(convert(value));
        if start + AT_ONCE < end {
            values[start + AT_ONCE..end].fill(convert(value));
        }
        start = end;
    }
    values.truncate(rows);
    values
}

/// Whether each row follows the one before it, as in a slice that no condition has thinned.
pub(crate) fn are_consecutive(rows: &[u32]) -> bool {
    let follows = |all: bool, &[row, next]: &[u32; 2]| all & (next == row.wrapping_add(1));
    rows.last().zip(rows.first()).is_some_and(|(last, first)| {
        last.wrapping_sub(*first) as usize == rows.len() - 1
            && rows.array_windows().fold(true, follows)
    })
}

#[multiversion(targets = "simd")]
fn are_below(codes: &[u32], end: usize) -> bool {
    codes.is_empty() || (codes.iter().fold(0, |greatest, &code| greatest.max(code)) as usize) < end
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use crate::{Reader, Writer};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(100))]
        #[test]
        fn any_rows_are_picked_from_any_coding(
            seed: u64,
            is_tile: bool,
            width in 0..=64u32,
            skew in prop::sample::select(vec![1, 2, 30]),
            run in prop::sample::select(vec![1, 1, 5, 900]),
            count in prop_oneof![1..40u64, 4096..4200u64],
            rows: Vec<prop::sample::Index>,
        ) {
            let values = Vec::from_iter((0..count).map(|row| {
                let chance = xxhash_rust::xxh3::xxh3_64_with_seed(&(row / run).to_le_bytes(), seed);
                (chance.unbounded_shr(64 - width) >> (chance % skew)).wrapping_sub(seed % 2 * 7) as i64
            }));
            let mut out = if is_tile { Writer::for_tiles() } else { Writer::for_scans() };
            out.ints(&values);
            let ints = Reader::new(&out.out).lazy_ints(values.len()).unwrap();
            let rows = Vec::from_iter(rows.iter().map(|row| row.index(values.len()) as u32));
            let picked = Vec::from_iter(rows.iter().map(|&row| values[row as usize]));
            let as_codes = |some: &[i64]| crate::unpacked::narrowed(some, 0, 1 << 20);
            prop_assert_eq!(ints.codes(None, 1 << 20), as_codes(&values));
            prop_assert_eq!(ints.codes(Some(&rows), 1 << 20), as_codes(&picked));
            prop_assert_eq!(ints.pick(Some(&rows)), picked);
            let ends = Vec::from_iter(std::collections::BTreeSet::from_iter(rows));
            let ranges = Vec::from_iter(ends.as_chunks().0.iter().map(|&[start, end]| start..end));
            let within = ranges.iter().cloned().flatten().map(|row| values[row as usize]);
            prop_assert_eq!(ints.pick_ranges(&ranges), Vec::from_iter(within));
            prop_assert_eq!(ints.into_vec(), values);
        }
    }
}
