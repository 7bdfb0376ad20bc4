//! Exact percentiles from about √n of n values.
//!
//! 1. Each holder cuts its n sorted values into blocks of √n, and sends one from each block. The
//!    samples merge like any histograms. No rank in the result is off by more than the sum of the
//!    blocks, and seldom by more than a few *blurs*: the root of the sum of their squares, which is
//!    the root of the group's rows however those are shared out.
//! 2. The values that many ranks to either side of a percentile *bracket* it.
//! 3. Each holder sends its values within the brackets, and one value for each stretch between them
//!    that stands for all in it. Those merge to a histogram that is true within the brackets.
//!
//! A group's brackets are themselves kept as a histogram: the multiset of their ends.

use arrow::datatypes::DataType;

use crate::{
    States, Statistic,
    count::add_counts,
    histogram::{Entry, Histogram},
    percentile::ranks,
    quantiles::thin,
    value::{Value, for_value_type},
};

/// How many distinct values some histograms hold, and how many of them their samples do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Thinning {
    /// In the histograms.
    pub values: usize,
    /// In the samples.
    pub sampled: usize,
}

/// All of these panic unless the states are of [`crate::Kind::Histogram`].
impl States {
    /// A sample of each of these groups. `salt` must differ among samples that will be merged.
    pub fn sampled(&self, groups: &[usize], salt: u64) -> (Self, Thinning) {
        for_value_type!(self.input(), V => sampled::<V>(self, groups, salt))
    }

    /// From merged samples, these groups' brackets, which reach so many blurs to either side of each
    /// percentile. A group gets none if they would hold half of it.
    pub fn brackets(&self, groups: &[usize], percentiles: &[Statistic], blurs: f64) -> Self {
        for_value_type!(self.input(), V => brackets::<V>(self, groups, percentiles, blurs))
    }

    /// All the groups, each collapsed outside the brackets that `places` names for it, if any.
    pub fn collapsed(&self, brackets: &Self, places: &[Option<usize>]) -> Self {
        for_value_type!(self.input(), V => collapsed::<V>(self, brackets, places))
    }

    /// Whether these percentiles of the merged, collapsed groups are the true ones.
    pub fn are_bracketed(
        &self,
        percentiles: &[Statistic],
        brackets: &Self,
        places: &[Option<usize>],
    ) -> bool {
        for_value_type!(self.input(), V => are_bracketed::<V>(self, percentiles, brackets, places))
    }
}

fn sampled<V: Value>(states: &States, groups: &[usize], salt: u64) -> (States, Thinning) {
    let sample = |at: usize| {
        let all: &Histogram<V> = states.state(groups[at]);
        let entries = all.entries();
        let values = entries.len();
        let sample = thin(entries, all.rows(), all.rows().isqrt(), salt);
        (values, sample.len(), Histogram::of(sample))
    };
    let (values, sampled, samples): (Vec<_>, Vec<_>, _) =
        states.map(groups.len(), sample).into_iter().collect();
    (states.with(samples), Thinning { values: values.iter().sum(), sampled: sampled.iter().sum() })
}

fn brackets<V: Value>(
    states: &States,
    groups: &[usize],
    percentiles: &[Statistic],
    blurs: f64,
) -> States {
    let of_group = |at: usize| {
        let sample: &Histogram<V> = states.state(groups[at]);
        let rows = sample.rows();
        let slack = (blurs * (rows as f64).sqrt()).ceil() as u64;
        let mut spans = Vec::new();
        if slack.saturating_add(1).saturating_mul(4 * percentiles.len() as u64) < rows {
            for [first, last] in percentiles.iter().map(|percentile| ranks(percentile, rows)) {
                let low = sample.value_at(first.saturating_sub(slack).max(1));
                spans.extend(low.zip(sample.value_at(last.saturating_add(slack).min(rows))));
            }
        }
        spans.sort();
        let mut ends: Vec<V> = Vec::new();
        for (low, high) in spans {
            match ends.last_mut() {
                Some(end) if low <= *end => *end = high.max(end.clone()),
                _ => ends.extend([low, high]),
            }
        }
        let ends = ends.chunk_by(|a, b| a == b).map(|same| (same[0].clone(), same.len() as u64));
        Histogram::of(ends.collect())
    };
    states.with(states.map(groups.len(), of_group))
}

/// The ends of one group's brackets in rising order: low, high, low, high.
struct Ends<V>(Vec<V>);

impl<V: Value> Ends<V> {
    fn of(brackets: &States, place: Option<usize>) -> Option<Self> {
        let ends = brackets.state::<Histogram<V>>(place?).entries().into_iter();
        let ends = ends.flat_map(|(end, count)| vec![end; count.min(2) as usize]);
        Some(Self(ends.collect())).filter(|ends| !ends.0.is_empty())
    }

    /// Which stretch between brackets a value lies in, unless it lies in a bracket.
    fn stretch(&self, value: &V) -> Option<usize> {
        let below = self.0.partition_point(|end| end < value);
        (below % 2 == 0 && self.0.get(below) != Some(value)).then_some(below)
    }
}

fn collapsed<V: Value>(states: &States, brackets: &States, places: &[Option<usize>]) -> States {
    let collapse = |group: usize| {
        let all: &Histogram<V> = states.state(group);
        let Some(ends) = Ends::of(brackets, places[group]) else { return all.clone() };
        let mut kept = Vec::new();
        // For each stretch, its least value and all its rows.
        let mut stretches: Vec<Option<Entry<V>>> = vec![None; ends.0.len() / 2 + 1];
        for (value, count) in all.unordered() {
            match ends.stretch(&value).map(|stretch| &mut stretches[stretch / 2]) {
                Some(Some((least, rows))) => {
                    *least = value.min(std::mem::take(least));
                    *rows = add_counts(*rows, count);
                }
                Some(unseen) => *unseen = Some((value, count)),
                None => kept.push((value, count)),
            }
        }
        kept.extend(stretches.into_iter().flatten());
        Histogram::of_unordered(kept)
    };
    states.with(states.map(places.len(), collapse))
}

fn are_bracketed<V: Value>(
    states: &States,
    percentiles: &[Statistic],
    brackets: &States,
    places: &[Option<usize>],
) -> bool {
    let is_bracketed = |group: usize| {
        let merged: &Histogram<V> = states.state(group);
        let wanted = percentiles.iter().flat_map(|percentile| ranks(percentile, merged.rows()));
        let mut values = wanted.filter_map(|rank| merged.value_at(rank));
        let ends = Ends::of(brackets, places[group]);
        ends.is_none_or(|ends| values.all(|it| ends.stretch(&it).is_none()))
    };
    !states.map(places.len(), is_bracketed).contains(&false)
}
