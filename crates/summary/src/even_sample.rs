//! A short form of a sample of integers that has just been [thinned](crate::quantiles::thin).
//!
//! But for its ends, all its blocks have one weight, so it is a list of gaps from one block's value to the next.
//! Those grow and shrink smoothly with the density of the data. A Rice code that follows their recent mean takes
//! about five bits for each, where columns of values and weights take nine.

use std::iter;

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use crate::{
    bits::{BitsIn, BitsOut},
    histogram::Entry,
    value::Value,
};

/// A sample for the wire has about 175 blocks.
const MOST_BLOCKS: u64 = 1024;
/// A gap that is so many times the recent mean is written whole, as its width and its bits.
const FAR: usize = 8;
const WIDTH_BITS: u32 = 6;
const WIDEST_GAP: u32 = 48;

/// Follows the mean of the last four gaps or so.
struct RecentGaps {
    sum: usize,
}

impl RecentGaps {
    fn low_bits(&self) -> u32 {
        (self.sum / 4).max(1).ilog2().min(WIDEST_GAP)
    }

    /// An outlier counts for less, or many later gaps would pay for it.
    fn note(&mut self, gap: usize) {
        self.sum = self.sum - self.sum / 4 + gap.min(FAR << self.low_bits());
    }
}

/// The short form of some rising entries, if they have one.
pub fn write<V: Value>(entries: &[Entry<V>]) -> Option<Vec<u8>> {
    let [first, middle @ .., next_to_last, last] = entries else { return None };
    let weight = middle.iter().map(|entry| entry.1).min()?;
    let blocks = middle.iter().try_fold(0u64, |blocks, (_, rows)| {
        blocks.checked_add(rows / weight).filter(|&it| rows % weight == 0 && it <= MOST_BLOCKS)
    })?;
    let middle = middle.iter().flat_map(|it| iter::repeat_n(it, (it.1 / weight) as usize));
    let all = [first].into_iter().chain(middle).chain([next_to_last, last]);
    let values = all.map(|entry| V::to_integer(entry.0.raw())).collect::<Option<Vec<_>>>()?;
    let gaps = Vec::from_iter(values.array_windows().map(|&[a, b]| b.abs_diff(a) as usize));
    if gaps.iter().any(|gap| gap >> WIDEST_GAP > 0) {
        return None;
    }

    let mut first_gaps = Vec::from_iter(gaps.iter().copied().take(16));
    first_gaps.sort_unstable();
    let mut recent = RecentGaps { sum: 4 * first_gaps[first_gaps.len() / 2] };
    let (mut out, mut bits) = (Writer::new(), BitsOut::default());
    out.signed(values[0]);
    for number in [blocks, weight, first.1, next_to_last.1, last.1, recent.sum as u64] {
        out.varint(number);
    }
    for gap in gaps {
        let mut width = recent.low_bits();
        bits.unary((gap >> width).min(FAR));
        if gap >> width >= FAR {
            width = gap.ilog2() + 1;
            bits.binary(width as usize, WIDTH_BITS);
        }
        bits.binary(gap, width);
        recent.note(gap);
    }
    out.bytes(&bits.bytes);
    Some(out.into_bytes())
}

/// The inverse of [`write`].
pub fn read<V: Value>(reader: &mut Reader) -> Result<Vec<Entry<V>>> {
    let damaged = || Error::corrupt("a sample does not decode");
    let mut value = reader.signed()?;
    let mut number = |range: std::ops::RangeInclusive<u64>| {
        Some(reader.varint()?).filter(|it| range.contains(it)).ok_or_else(damaged)
    };
    let blocks = number(1..=MOST_BLOCKS)? as usize;
    let mut rows = || number(1..=i64::MAX as u64);
    let (weight, first, next_to_last, last) = (rows()?, rows()?, rows()?, rows()?);
    let mut recent = RecentGaps { sum: number(0..=4 << WIDEST_GAP)? as usize };
    let mut bits = BitsIn::new(reader.bytes()?);
    let mut next_gap = || {
        let gap = match (bits.unary()?, recent.low_bits()) {
            (high @ ..FAR, width) => high << width | bits.binary(width)?,
            _ => {
                let width = bits.binary(WIDTH_BITS)? as u32;
                bits.binary(width.min(WIDEST_GAP))?
            }
        };
        recent.note(gap);
        Some(gap)
    };
    let mut entries = vec![(V::from_integer(value).ok_or_else(damaged)?, first)];
    for rows in iter::repeat_n(weight, blocks).chain([next_to_last, last]) {
        match (next_gap().ok_or_else(damaged)?, entries.last_mut()) {
            (0, Some(same)) => same.1 = crate::count::add_counts(same.1, rows),
            (gap, _) => {
                value = value.checked_add_unsigned(gap as u64).ok_or_else(damaged)?;
                entries.push((V::from_integer(value).ok_or_else(damaged)?, rows));
            }
        }
    }
    Ok(entries)
}
