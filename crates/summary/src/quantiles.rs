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
//!
//! Removed rows are uncounted from a state that is still exact. A thinned one keeps a second sample,
//! of the removed rows, and a rank is the difference of the two ranks. That is as unbiased as before,
//! but the blurs of both now weigh on fewer rows. Once they pass rows/165 the state is spent, which
//! for one that came over the wire is after about 4% of its rows have been deleted, or 6% corrected.

use std::{borrow::Cow, cmp::min_by_key, mem};

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Remainder, Statistic, even_sample,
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
/// 2 exp(−2 · (0.01 · 165)²) = 0.86%.
const FEWEST_ROWS_PER_BLUR: u64 = 165;
/// Thinning further would spend much error to save little memory.
const FEWEST_BLOCKS: u64 = 1024;

/// Values of the data, each with a weight. The weights add up to the number of rows.
#[derive(Clone, Default)]
pub struct Quantiles<V> {
    sample: Histogram<V>,
    /// Σw² over all the thinnings so far. It is 0 while the sample is exact.
    blur_squared: u128,
    /// A sample of the rows that `sample` still stands for and that no longer count.
    removed: Option<Box<Histogram<V>>>,
}

impl<V: Value> Quantiles<V> {
    /// The smallest state of some values that keeps the wire's half of the error unspent. It depends on
    /// the values alone, and not on the order in which they came.
    pub fn of_histogram(all: &Histogram<V>) -> Self {
        let (rows, entries) = (all.rows(), all.entries());
        let block_rows = rows / ROWS_PER_BLUR;
        if block_rows < 2 || entries.len() as u64 <= rows / block_rows {
            return Self { sample: Histogram::of(entries), ..Self::default() };
        }
        let sample = Histogram::of(thin(entries, rows, block_rows, 0));
        Self { sample, blur_squared: square(block_rows), removed: None }
    }

    #[inline]
    fn thin_if_due(&mut self) {
        let (counting, blur_squared) = (self.rows(), &mut self.blur_squared);
        let mut thin_if_due = |sample: &mut Histogram<V>| {
            let rows = sample.rows();
            sample.settle_if_due(MOST_EXACT_VALUES, |entries| {
                let space = square(counting / ROWS_PER_BLUR).saturating_sub(*blur_squared);
                let block_rows = (space.isqrt() as u64).min(rows / FEWEST_BLOCKS);
                // Unless the sample would halve, it is better to let it grow and earn more space.
                if block_rows > 0 && rows / block_rows <= entries.len() as u64 / 2 {
                    *entries = thin(mem::take(entries), rows, block_rows, 0);
                    *blur_squared += square(block_rows);
                }
            });
        };
        thin_if_due(&mut self.sample);
        self.removed.as_deref_mut().into_iter().for_each(thin_if_due);
    }

    /// Rounded up. To round at each of many small merges would spend the slack on nothing.
    fn blur_rows(&self) -> u64 {
        let root = self.blur_squared.isqrt() as u64;
        root.saturating_add(u64::from(square(root) < self.blur_squared)).min(i64::MAX as u64 >> 1)
    }

    fn removed_rows(&self) -> u64 {
        self.removed.as_ref().map_or(0, |removed| removed.rows())
    }

    /// A sample of the rows that count. Where the difference of the two ranks falls back, it stays level.
    fn net_sample(&self) -> Cow<'_, Histogram<V>> {
        let Some(removed) = &self.removed else { return Cow::Borrowed(&self.sample) };
        let (mut entries, rows) = (self.sample.entries(), self.rows());
        let mut removed = removed.entries().into_iter().peekable();
        let (mut difference, mut rank, last) = (0i128, 0, entries.len().saturating_sub(1));
        for (at, (value, weight)) in entries.iter_mut().enumerate() {
            difference += i128::from(*weight);
            while let Some((_, fewer)) = removed.next_if(|(other, _)| other <= value) {
                difference -= i128::from(fewer);
            }
            // The greatest value keeps a row, and so stays exact.
            let next = match at == last {
                true => rows,
                false => difference.min(i128::from(rows) - 1).max(rank.into()) as u64,
            };
            *weight = next - mem::replace(&mut rank, next);
        }
        entries.retain(|entry| entry.1 > 0);
        Cow::Owned(Histogram::of(entries))
    }

    /// Whether some rows had the least or the greatest value, and may have been the last that did.
    /// Nobody who has deleted an outlier should go on seeing it.
    fn may_have_lost_an_end(&self, removed: &Histogram<V>) -> bool {
        let weight = |sample: &Histogram<V>, value: &V| -> u64 {
            sample.unordered().filter(|entry| entry.0 == *value).map(|entry| entry.1).sum()
        };
        let ends = [1, self.sample.rows()].into_iter().filter_map(|it| self.sample.value_at(it));
        ends.filter(|end| weight(removed, end) > 0).any(|end| {
            let gone = self.removed.as_ref().map_or(0, |all| weight(all, &end));
            weight(&self.sample, &end).saturating_sub(gone) / 2 <= self.blur_rows()
        })
    }
}

fn square(number: u64) -> u128 {
    u128::from(number).pow(2)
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
    let hashes = entries
        .iter()
        .map(|(value, count)| mix(*count, V::id(value.raw(), crate::hash_seed()) as u64));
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
        if let Some(removed) = &other.removed {
            self.removed.get_or_insert_default().absorb(removed);
        }
        self.blur_squared = self.blur_squared.saturating_add(other.blur_squared);
        self.thin_if_due();
    }

    fn is_empty(&self) -> bool {
        self.rows() == 0
    }

    fn subtract(&mut self, removed: &Self) -> Remainder {
        if removed.is_empty() {
            return Remainder::Exact;
        } else if self.blur_squared == 0 && removed.blur_squared == 0 && self.removed.is_none() {
            return self.sample.subtract(&removed.net_sample());
        }
        let leaving = removed.net_sample();
        self.removed.get_or_insert_default().absorb(&leaving);
        self.blur_squared = self.blur_squared.saturating_add(removed.blur_squared);
        // A key that is corrected for ever would otherwise make both samples grow without bound.
        let is_spent = self.blur_rows() > self.rows() / FEWEST_ROWS_PER_BLUR
            || self.removed_rows() > self.rows();
        if is_spent || self.may_have_lost_an_end(&leaving) {
            *self = Self::default();
            return Remainder::Unknown;
        }
        self.thin_if_due();
        Remainder::Approximate
    }

    fn heap_bytes(&self) -> usize {
        let boxed_bytes = |sample: &Histogram<V>| size_of_val(sample) + sample.heap_bytes();
        self.sample.heap_bytes() + self.removed.as_deref().map_or(0, boxed_bytes)
    }

    fn rows(&self) -> u64 {
        self.sample.rows().saturating_sub(self.removed_rows())
    }

    /// A state that joins n rows in all may have a blur of √(rows · n)/175. The squares of those
    /// still add up to no more than (n/175)², and a small addition to a large state is a few values.
    fn lightened(&self, rows_once_merged: u64, salt: u64) -> Self {
        let (rows, sample) = (self.rows(), self.net_sample());
        let allowed = u128::from(rows) * u128::from(rows.max(rows_once_merged));
        let space = (allowed / square(ROWS_PER_BLUR_ON_THE_WIRE)).saturating_sub(self.blur_squared);
        let block_rows = (space.isqrt() as u64).min(rows);
        let entries = if block_rows > 1 { sample.entries() } else { Vec::new() };
        // Exact values are worth a third more bytes.
        if entries.is_empty() || (rows / block_rows + 3) * 4 > entries.len() as u64 * 3 {
            return Self { sample: sample.into_owned(), removed: None, ..*self };
        }
        let sample = Histogram::of(thin(entries, rows, block_rows, salt));
        Self { sample, blur_squared: self.blur_squared + square(block_rows), removed: None }
    }

    /// The lowest bit of each blur says whether a sample of removed rows follows.
    fn encode(states: &[&Self], writer: &mut Writer) {
        Histogram::encode(&Vec::from_iter(states.iter().map(|state| &state.sample)), writer);
        let marked = |state: &&Self| state.blur_rows() << 1 | u64::from(state.removed.is_some());
        wire::write_counts(states.iter().map(marked), writer);
        let removed = Vec::from_iter(states.iter().filter_map(|state| state.removed.as_deref()));
        if !removed.is_empty() {
            Histogram::encode(&removed, writer);
        }
    }

    /// A state with a blur and no sample is followed by its [short form](even_sample).
    fn encode_briefly(states: &[&Self], writer: &mut Writer) {
        let (mut forms, mut rest) = (Vec::new(), Vec::new());
        for &state in states {
            let is_thinned = state.blur_squared > 0 && state.removed.is_none();
            rest.push(match is_thinned.then(|| even_sample::write(&state.sample.entries())) {
                Some(Some(form)) => {
                    forms.extend(form);
                    Cow::Owned(Self { blur_squared: state.blur_squared, ..Self::default() })
                }
                _ => Cow::Borrowed(state),
            });
        }
        if forms.is_empty() {
            return Self::encode(states, writer);
        }
        // Columns are shorter if the values have a common step, or many groups the same ones.
        let (mut plain, mut brief) = (Writer::new(), Writer::new());
        Self::encode(states, &mut plain);
        Self::encode(&Vec::from_iter(rest.iter().map(AsRef::as_ref)), &mut brief);
        brief.raw(&forms);
        writer.raw(&min_by_key(plain, brief, Writer::len).into_bytes());
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let samples = Histogram::decode(groups, reader)?.into_iter();
        let marked = wire::read_counts(groups, reader)?;
        let mut removed = match marked.iter().filter(|&mark| mark & 1 == 1).count() {
            0 => Vec::new().into_iter(),
            count => Histogram::decode(count, reader)?.into_iter(),
        };
        let state = |(mut sample, mark): (Histogram<V>, u64)| {
            if sample.is_empty() && mark > 0 && mark & 1 == 0 {
                sample = Histogram::of(even_sample::read(reader)?);
            }
            let removed = if mark & 1 == 1 { removed.next().map(Box::new) } else { None };
            Ok(Self { sample, blur_squared: square(mark >> 1), removed })
        };
        samples.zip(marked).map(state).collect()
    }

    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef> {
        let samples = Vec::from_iter(states.iter().map(|state| state.net_sample()));
        Histogram::finish(&Vec::from_iter(samples.iter().map(AsRef::as_ref)), statistic, input)
    }
}
