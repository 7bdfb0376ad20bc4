//! Finds the rows that pass a test, by way of a bitmap.
//!
//! The bitmap is made with vector instructions, and then only the rows that pass cost anything.

use std::ops::RangeInclusive;

use multiversion::multiversion;

pub(super) const WORD_BITS: usize = u64::BITS as usize;

/// The rows that have passed so far, of runs that are offered in order.
#[derive(Default)]
pub(super) struct Passed {
    /// Their positions among all the rows that were offered.
    pub rows: Vec<u32>,
    /// For each run, how many of its rows have passed.
    pub counts: Vec<u32>,
    offered: u32,
}

impl Passed {
    /// These rows of the only run.
    pub fn of_one_run(rows: Vec<u32>) -> Self {
        Self { counts: vec![rows.len() as u32], rows, offered: 0 }
    }

    /// Takes runs with these lengths, and returns the positions of those of their rows that pass.
    pub fn add(&mut self, bitmap: &[u64], lengths: &[u32]) -> &[u32] {
        let start = self.rows.len();
        push_set_bits(bitmap, self.offered, &mut self.rows);
        self.offered += push_counts(bitmap, lengths, &mut self.counts);
        &self.rows[start..]
    }
}

/// Appends how many bits are set in each of some consecutive runs, and returns their whole length.
#[multiversion(targets = "simd")]
fn push_counts(bitmap: &[u64], lengths: &[u32], counts: &mut Vec<u32>) -> u32 {
    let mut ranks = vec![0; bitmap.len() + 1];
    (0..bitmap.len()).for_each(|at| ranks[at + 1] = ranks[at] + bitmap[at].count_ones());
    let (mut end, mut before) = (0, 0);
    counts.extend(lengths.iter().map(|&length| {
        end += length as usize;
        let word = bitmap.get(end / WORD_BITS).copied().unwrap_or(0);
        let rank = ranks[end / WORD_BITS] + (word & !(u64::MAX << (end % WORD_BITS))).count_ones();
        rank - std::mem::replace(&mut before, rank)
    }));
    end as u32
}

/// Those of some values whose turn is kept. It has no branch, since none could be foreseen.
#[inline]
pub(super) fn compacted(values: &[u32], is_kept: impl Fn(usize) -> bool) -> Vec<u32> {
    let (mut kept, mut count) = (vec![0; values.len()], 0);
    for (at, &value) in values.iter().enumerate() {
        kept[count] = value;
        count += usize::from(is_kept(at));
    }
    kept.truncate(count);
    kept
}

#[multiversion(targets = "simd")]
fn push_set_bits(bitmap: &[u64], first_row: u32, rows: &mut Vec<u32>) {
    rows.reserve(bitmap.iter().map(|word| word.count_ones() as usize).sum());
    for (&word, start) in bitmap.iter().zip((first_row..).step_by(WORD_BITS)) {
        let mut rest = word;
        rows.extend((0..word.count_ones()).map(|_| {
            let row = start + rest.trailing_zeros();
            rest &= rest.wrapping_sub(1);
            row
        }));
    }
}

/// A bit for each value, which is set if the value lies in a range that is not empty.
#[multiversion(targets = "simd")]
pub(super) fn bitmap_within(values: &[i64], range: &RangeInclusive<i64>) -> Vec<u64> {
    let first = *range.start();
    let width = range.end().abs_diff(first);
    let mut bitmap = vec![0; values.len().div_ceil(WORD_BITS)];
    for (word, values) in bitmap.iter_mut().zip(values.chunks(WORD_BITS)) {
        for (bit, value) in values.iter().enumerate() {
            *word |= u64::from(value.wrapping_sub(first) as u64 <= width) << bit;
        }
    }
    bitmap
}

#[multiversion(targets = "simd")]
pub(super) fn bitmap_of(truths: &[bool]) -> Vec<u64> {
    let mut bitmap = vec![0; truths.len().div_ceil(WORD_BITS)];
    for (word, truths) in bitmap.iter_mut().zip(truths.chunks(WORD_BITS)) {
        for (bit, &is_true) in truths.iter().enumerate() {
            *word |= u64::from(is_true) << bit;
        }
    }
    bitmap
}

/// The positions that are true, unless all are.
pub(super) fn unless_all(truths: &[bool]) -> Option<Vec<u32>> {
    let mut positions = Vec::new();
    push_set_bits(&bitmap_of(truths), 0, &mut positions);
    (positions.len() < truths.len()).then_some(positions)
}
