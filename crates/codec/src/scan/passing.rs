//! Finds the rows that pass a test, with no branch on any one row.

use std::ops::RangeInclusive;

use multiversion::multiversion;

const WORD_BITS: usize = u64::BITS as usize;
const SCRATCH_ROWS: usize = 512;

/// The rows that have passed so far, of runs that are offered in order.
#[derive(Default)]
pub(super) struct Passed {
    /// Their positions among all the rows that were offered.
    pub rows: Vec<u32>,
    /// For each run, how many of its rows have passed.
    pub counts: Vec<u32>,
    offered: u32,
}

/// Rows that have just passed. Its size is a power of two, so that no position needs a check.
pub(super) struct Scratch {
    rows: [u32; SCRATCH_ROWS],
    values: [i64; SCRATCH_ROWS],
}

impl Scratch {
    pub fn new() -> Self {
        Self { rows: [0; SCRATCH_ROWS], values: [0; SCRATCH_ROWS] }
    }
}

impl Passed {
    /// Takes runs with these lengths, and a bit for each of their rows.
    pub fn add(&mut self, bitmap: &[u64], lengths: &[u32]) {
        let start = self.rows.len();
        push_set_bits(bitmap, self.offered, &mut self.rows);
        let mut later = &self.rows[start..];
        for &length in lengths {
            self.offered += length;
            let candidates = &later[..later.len().min(length as usize)];
            let count = candidates.partition_point(|&row| row < self.offered);
            self.counts.push(count as u32);
            later = &later[count..];
        }
    }

    /// Takes runs of values with these lengths, of which those within a range pass and are appended to `kept`.
    ///
    /// Each value is stored, and the next overwrites it unless it has passed. So no branch depends on it.
    pub fn add_within(
        &mut self,
        mut values: &[i64],
        range: &RangeInclusive<i64>,
        lengths: &[u32],
        scratch: &mut Scratch,
        kept: &mut Vec<i64>,
    ) {
        let (first, width) = (*range.start(), range.end().abs_diff(*range.start()));
        // A selective condition is passed by nothing in most pieces, which vector instructions see soonest.
        if !any_within(values, first, width) {
            self.counts.extend(lengths.iter().map(|_| 0));
            self.offered += values.len() as u32;
            return;
        }
        let mut flush = |scratch: &Scratch, held: usize| {
            self.rows.extend_from_slice(&scratch.rows[..held]);
            kept.extend_from_slice(&scratch.values[..held]);
        };
        let (mut held, mut row) = (0, self.offered);
        for &length in lengths {
            let (run, mut count) = (values.split_off(..length as usize).unwrap_or_default(), 0);
            for part in run.chunks(SCRATCH_ROWS) {
                if held + part.len() > SCRATCH_ROWS {
                    flush(scratch, std::mem::take(&mut held));
                }
                let before = held;
                for &value in part {
                    scratch.rows[held % SCRATCH_ROWS] = row;
                    scratch.values[held % SCRATCH_ROWS] = value;
                    held += usize::from(value.wrapping_sub(first) as u64 <= width);
                    row += 1;
                }
                count += held - before;
            }
            self.counts.push(count as u32);
        }
        flush(scratch, held);
        self.offered = row;
    }
}

#[multiversion(targets = "simd")]
fn push_set_bits(bitmap: &[u64], first_row: u32, rows: &mut Vec<u32>) {
    for (&word, start) in bitmap.iter().zip((first_row..).step_by(WORD_BITS)) {
        let mut rest = word;
        rows.extend((0..word.count_ones()).map(|_| {
            let row = start + rest.trailing_zeros();
            rest &= rest.wrapping_sub(1);
            row
        }));
    }
}

#[multiversion(targets = "simd")]
fn any_within(values: &[i64], first: i64, width: u64) -> bool {
    let is_within = |any, value: &i64| any | (value.wrapping_sub(first) as u64 <= width);
    values.chunks(WORD_BITS).any(|some| some.iter().fold(false, is_within))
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
