//! Quantiles within 1% of rank: a histogram that is thinned once it grows large.
//!
//! Up to 8,192 distinct values nothing is lost, and every quantile is exact. Beyond that the rows,
//! in order, are cut into blocks of w, and one row drawn from each block stands for all of it. Any
//! value's rank then moves by an amount that is zero on average and lies in a range of w, since only
//! one block can straddle the value. Over all the thinnings that went into a state, in whatever tree,
//! the Azuma-Hoeffding inequality gives
//!
//! P(the rank is off by more than t) ≤ 2 exp(−2t² / Σw²).
//!
//! So each state carries its *blur*, √Σw², and never lets it pass rows/350. That keeps ranks within
//! 0.5% at over 99.5%, which leaves half the promised error unspent. Blurs add as squares while rows
//! add plainly, so every merge and every new row earns space for the next thinning.
//!
//! The other half is spent on the wire, where a state is thinned until its blur is rows/175: about
//! 175 values, however many rows there are. States that add up to N rows then have a blur of at
//! most N/175 between them, which keeps 1% at over 99.5%.

use std::mem;

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Statistic,
    histogram::{Entry, Histogram},
    summary::Summary,
    value::{Raw, Value},
    wire,
};

/// A histogram with no more distinct values than this is never thinned.
const MOST_EXACT_VALUES: usize = 8192;
/// 2 exp(−2 · (0.005 · 350)²) = 0.44%.
const ROWS_PER_BLUR: u64 = 350;
const ROWS_PER_BLUR_ON_THE_WIRE: u64 = 175;
/// Thinning further would spend much error to save little memory.
const FEWEST_BLOCKS: u64 = 1024;

/// Values of the data, each with a weight. The weights add up to the number of rows.
#[derive(Clone, Default)]
pub struct Quantiles<V> {
    sample: Histogram<V>,
    /// √Σw² over all the thinnings so far, rounded up. It is 0 while the sample is exact.
    blur_rows: u64,
}

impl<V: Value> Quantiles<V> {
    #[inline]
    fn thin_if_due(&mut self) {
        let (rows, blur_rows) = (self.sample.rows(), &mut self.blur_rows);
        self.sample.settle_if_due(MOST_EXACT_VALUES, |entries| {
            let space = square(rows / ROWS_PER_BLUR).saturating_sub(square(*blur_rows));
            let block_rows = (space.isqrt() as u64).min(rows / FEWEST_BLOCKS);
            // Unless the sample would halve, it is better to let it grow and earn more space.
            if block_rows > 0 && rows / block_rows <= entries.len() as u64 / 2 {
                *entries = thin(mem::take(entries), rows, block_rows, 0);
                *blur_rows = combine(*blur_rows, block_rows);
            }
        });
    }
}

fn square(number: u64) -> u128 {
    u128::from(number).pow(2)
}

/// √(a² + b²), rounded up.
fn combine(a: u64, b: u64) -> u64 {
    let sum = square(a) + square(b);
    let root = sum.isqrt() as u64;
    (root + u64::from(square(root) < sum)).min(i64::MAX as u64)
}

/// One row from each block, with the block's weight. The first and the last row are blocks by
/// themselves, so the least and the greatest value stay exact.
pub fn thin<V: Value>(
    entries: Vec<Entry<V>>,
    rows: u64,
    block_rows: u64,
    salt: u64,
) -> Vec<Entry<V>> {
    // Draws come from the data: a run can be replayed, yet no two thinnings err in step.
    let mix = |seed, number: u64| xxh3_64_with_seed(&number.to_le_bytes(), seed);
    let hashes = entries.iter().map(|(value, count)| mix(*count, V::id(value.raw()) as u64));
    let seed = mix(mix(salt, rows), hashes.fold(0, u64::wrapping_add));
    let (mut start, mut end, mut drawn) = (0, 1, 0);
    let mut rows_passed = 0u64;
    let mut thinned = Vec::new();
    for (value, count) in entries {
        rows_passed = rows_passed.saturating_add(count).min(rows);
        let mut weight = 0;
        while drawn < rows_passed {
            weight += end - start;
            start = end;
            end = (start + block_rows).min(rows - 1).max(start + 1);
            drawn = start + mix(seed, start) % (end - start);
        }
        if weight > 0 {
            thinned.push((value, weight));
        }
    }
    thinned
}

impl<V: Value> Summary for Quantiles<V> {
    type Input = V;

    #[inline]
    fn add(&mut self, values: &[Raw<'_, V>]) {
        self.sample.push(values);
        self.thin_if_due();
    }

    fn merge(&mut self, other: &Self) {
        self.sample.absorb(&other.sample);
        self.blur_rows = combine(self.blur_rows, other.blur_rows);
        self.thin_if_due();
    }

    fn heap_bytes(&self) -> usize {
        self.sample.heap_bytes()
    }

    fn rows(&self) -> u64 {
        self.sample.rows()
    }

    /// A state that joins n rows in all may have a blur of √(rows · n)/175. The squares of those
    /// still add up to no more than (n/175)², and a small addition to a large state is a few values.
    fn lightened(&self, rows_once_merged: u64, salt: u64) -> Self {
        let rows = self.sample.rows();
        let allowed = u128::from(rows) * u128::from(rows.max(rows_once_merged));
        let space =
            (allowed / square(ROWS_PER_BLUR_ON_THE_WIRE)).saturating_sub(square(self.blur_rows));
        let block_rows = (space.isqrt() as u64).min(rows);
        let entries = if block_rows > 1 { self.sample.entries() } else { Vec::new() };
        // Exact values are worth a third more bytes.
        if entries.is_empty() || (rows / block_rows + 3) * 4 > entries.len() as u64 * 3 {
            return self.clone();
        }
        let sample = Histogram::of(thin(entries, rows, block_rows, salt));
        Self { sample, blur_rows: combine(self.blur_rows, block_rows) }
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        Histogram::encode(&samples(states), writer);
        wire::write_counts(states.iter().map(|state| state.blur_rows), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let samples = Histogram::decode(groups, reader)?.into_iter();
        let states = samples.zip(wire::read_counts(groups, reader)?);
        Ok(states.map(|(sample, blur_rows)| Self { sample, blur_rows }).collect())
    }

    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef> {
        Histogram::finish(&samples(states), statistic, input)
    }
}

fn samples<'a, V>(states: &[&'a Quantiles<V>]) -> Vec<&'a Histogram<V>> {
    states.iter().map(|state| &state.sample).collect()
}
