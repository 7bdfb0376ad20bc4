//! Samples that are abridged to the values near some quantiles.
//!
//! Whoever has nearly all the rows of a group knows about where its quantiles lie. Each run of values
//! that is far from all of them is left out, and its rows are given to the next value that stays:
//!
//! ```text
//! whole      · · · · · · · · · · · · · · · · · · · ·
//! abridged   ·      gap      ● · · ·    gap    ● · ·
//! ```
//!
//! A *gap* reaches from just above one kept value through the next. No rank outside the gaps changes,
//! whatever is merged in or subtracted. So a quantile that falls in none is just what the whole sample
//! would have given, and one that falls in a gap is seen to be unknown.

use arrow::datatypes::DataType;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use crate::{
    States, Statistic,
    histogram::Histogram,
    percentile::ranks,
    quantiles::Quantiles,
    value::{Value, for_value_type},
    wire,
};

/// No quantile falls in a gap until others have added one row for so many, or else so many rows.
const ROWS_PER_FOREIGN_ROW: u64 = 32;
const FEWEST_FOREIGN_ROWS: u64 = 16;
/// A gap takes as many bytes as one or two values.
const FEWEST_VALUES_LEFT_OUT: usize = 3;

/// Both of these panic unless the states are of [`crate::Kind::Quantiles`].
impl States {
    /// All the groups, of which the chosen keep only their values near some quantiles. Whoever finishes
    /// one must first see that it is not [with a gap](Self::with_gaps) there.
    pub fn abridged(
        &self,
        quantiles: &[Statistic],
        is_chosen: impl Fn(usize) -> bool + Sync,
    ) -> Self {
        for_value_type!(self.input(), V => self.with(self.map(self.len(), |group| {
            let state: &Quantiles<V> = self.state(group);
            if is_chosen(group) { state.abridged(quantiles) } else { state.clone() }
        })))
    }

    /// The groups that have a gap at one of some quantiles, or else anywhere.
    pub fn with_gaps(&self, at: Option<&[Statistic]>) -> Vec<usize> {
        for_value_type!(self.input(), V => {
            (0..self.len()).filter(|&it| self.state::<Quantiles<V>>(it).has_gap(at)).collect()
        })
    }
}

/// Each has the values above the first of its ends, through the second.
#[derive(Clone, Default)]
pub struct Gaps<V>(Vec<[V; 2]>);

impl<V: Value> Gaps<V> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn include(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
    }

    /// Abridges a sample, and takes in its gaps. The least and the greatest value keep their own weights.
    pub fn abridge(&mut self, sample: &Histogram<V>, quantiles: &[Statistic]) -> Histogram<V> {
        let (entries, rows) = (sample.entries(), sample.rows());
        let foreign = FEWEST_FOREIGN_ROWS.max(rows / ROWS_PER_FOREIGN_ROW);
        let highest = quantiles.iter().map(|it| ranks(it, rows.saturating_add(foreign))[0]);
        let near = highest.map(|rank| [rank.saturating_sub(foreign), rank]);
        let wanted = Vec::from_iter(near.chain([[1, 1], [rows, rows]]));

        let (mut kept, mut rank, mut first_passed) = (Vec::new(), 0u64, 0);
        for (at, &(_, weight)) in entries.iter().enumerate() {
            let below = rank;
            rank = rank.saturating_add(weight);
            if !wanted.iter().any(|&[low, high]| low <= rank && below < high) {
                continue;
            }
            match &entries[first_passed..at] {
                passed @ [.., (last, _)] if passed.len() > FEWEST_VALUES_LEFT_OUT => {
                    self.0.push([entries[first_passed - 1].0.clone(), last.clone()]);
                    kept.push((last.clone(), passed.iter().map(|entry| entry.1).sum()));
                }
                passed => kept.extend_from_slice(passed),
            }
            kept.push(entries[at].clone());
            first_passed = at + 1;
        }
        Histogram::of(kept)
    }

    /// Whether one of these quantiles of a sample falls in a gap.
    pub fn hide_any(&self, sample: &Histogram<V>, quantiles: &[Statistic]) -> bool {
        let mut values =
            quantiles.iter().filter_map(|it| sample.value_at(ranks(it, sample.rows())[0]));
        values
            .any(|value| self.0.iter().any(|[above, through]| *above < value && value <= *through))
    }

    /// The ends go as positions in their sample. One that thinning has dropped moves outwards.
    pub fn encode<'a>(
        all: impl Iterator<Item = (&'a Self, &'a Histogram<V>)>,
        writer: &mut Writer,
    ) {
        let (mut counts, mut starts, mut lengths) = (Vec::new(), Vec::new(), Vec::new());
        for (gaps, sample) in all {
            let entries = sample.entries();
            counts.push(gaps.0.len() as i64);
            for [above, through] in &gaps.0 {
                let start = entries.partition_point(|entry| entry.0 <= *above).saturating_sub(1);
                starts.push(start as i64);
                lengths.push(entries[start..].partition_point(|entry| entry.0 < *through) as i64);
            }
        }
        [counts, starts, lengths].iter().for_each(|column| writer.quick_ints(column));
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(samples: &[&Histogram<V>], reader: &mut Reader) -> Result<Vec<Self>> {
        let counts = wire::read_counts(samples.len(), reader)?;
        let all = counts.iter().fold(0usize, |sum, &count| sum.saturating_add(count as usize));
        let starts = wire::read_counts(all, reader)?.into_iter();
        let mut places = starts.zip(wire::read_counts(all, reader)?);
        let of_sample = |(sample, count): (&&Histogram<V>, u64)| {
            let entries = sample.entries();
            let value = |at: u64| entries.get(at as usize).map(|entry| entry.0.clone());
            let ends = |(start, length)| Some([value(start)?, value(start + length)?]);
            let gaps = places.by_ref().take(count as usize).map(ends).collect::<Option<_>>();
            gaps.map(Self).ok_or_else(|| Error::corrupt("a gap lies outside its sample"))
        };
        samples.iter().zip(counts).map(of_sample).collect()
    }
}
