//! The most frequent values, with counts within 0.1% of the rows: Misra and Gries's counters.
//!
//! Every value is counted until there are too many. Then all lose as much *credit* as the 1,001st
//! has, and only the first 1,000 stay. A cut of c destroys at least 1,001 c of credit, and each row
//! gave just one, so all the cuts together, in any tree of merges, come to less than rows/1,000.
//! No value's credit falls short of its count by more, and one that is not here has no more rows.
//!
//! What is reported is not the credit but the rows *seen* since the value was last let in. That
//! lies between the credit and the truth, and is exact for a value that was frequent all along.

use std::{cmp::Reverse, sync::Arc};

use arrow::{
    array::{ArrayRef, ListArray, StructArray},
    buffer::{NullBuffer, OffsetBuffer},
    datatypes::{DataType, Field},
};
use hashbrown::HashMap;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Error, Result};

use crate::{
    Remainder, Statistic,
    count::{add_counts, count_array},
    histogram::Histogram,
    statistic::top_k_fields,
    summary::Summary,
    value::{Probe, Raw, Value, key_of_double},
    wire,
};

const KEPT: usize = 1000;
/// With space to spare, a cut is rare enough to cost little for each row.
const MOST_COUNTERS: usize = 2 * KEPT;

/// Counters for the values that may be frequent.
#[derive(Clone, Default)]
pub struct Frequent<V> {
    counters: HashMap<V, Counter>,
    /// The memory that the values own.
    value_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Counter {
    credit: u64,
    seen: u64,
}

impl<V: Value> Frequent<V> {
    /// A state of some values that depends on them alone, and not on the order in which they came.
    pub fn of_histogram(all: &Histogram<V>, are_doubles: bool) -> Self {
        let counter = |(value, seen)| (value, Counter { credit: seen, seen });
        let mut state = Self::of(all.entries().into_iter().map(counter));
        // A histogram tells -0 from 0.
        if are_doubles
            && let [Some(negative), Some(zero)] =
                [-0.0, 0.0].map(key_of_double).map(V::from_integer)
            && let Some(counter) = state.counters.remove(&negative)
        {
            state.count(zero.raw(), counter);
        }
        state.cut_if_due();
        state
    }

    fn of(counters: impl Iterator<Item = (V, Counter)>) -> Self {
        let counters: HashMap<_, _> = counters.collect();
        let value_bytes = counters.keys().map(|value| V::heap_bytes(value.raw())).sum();
        Self { counters, value_bytes }
    }

    #[inline]
    fn count(&mut self, value: Raw<'_, V>, more: Counter) {
        if let Some(counter) = self.counters.get_mut(&Probe::<V>(value)) {
            counter.credit = add_counts(counter.credit, more.credit);
            counter.seen = add_counts(counter.seen, more.seen);
        } else {
            self.value_bytes += V::heap_bytes(value);
            self.counters.insert(V::own(value), more);
        }
    }

    #[inline]
    fn cut_if_due(&mut self) {
        if self.counters.len() <= MOST_COUNTERS {
            return;
        }
        let mut all: Vec<_> = self.counters.drain().collect();
        // Ties go by value, so that the order of the hash table never shows.
        all.select_nth_unstable_by(KEPT, |a, b| (b.1, &a.0).cmp(&(a.1, &b.0)));
        let cut = all[KEPT].1.credit;
        self.value_bytes = 0;
        // A cut of no credit marks none of the first, so one spent counter stays to show that there was a cut.
        let kept = KEPT + usize::from(cut == 0);
        for (value, Counter { credit, seen }) in all.into_iter().take(kept) {
            self.value_bytes += V::heap_bytes(value.raw());
            self.counters.insert(value, Counter { credit: credit - cut, seen });
        }
    }

    /// Whether it has every value with its true count. A cut leaves a counter with less credit than rows.
    fn is_uncut(&self) -> bool {
        self.counters.values().all(|counter| counter.credit == counter.seen)
    }

    /// The most often seen first, and of those seen equally often, the least.
    fn top(&self, k: usize) -> Vec<(Reverse<u64>, &V)> {
        let all = self.counters.iter().map(|(value, counter)| (Reverse(counter.seen), value));
        let mut top: Vec<_> = all.collect();
        if top.len() > k {
            top.select_nth_unstable(k);
            top.truncate(k);
        }
        top.sort_unstable();
        top
    }
}

impl<V: Value> Summary for Frequent<V> {
    type Input = V;

    #[inline]
    fn add(&mut self, values: &[Raw<'_, V>]) {
        for &value in values {
            self.count(value, Counter { credit: 1, seen: 1 });
            self.cut_if_due();
        }
    }

    fn merge(&mut self, other: &Self) {
        for (value, counter) in &other.counters {
            self.count(value.raw(), *counter);
        }
        self.cut_if_due();
    }

    fn is_empty(&self) -> bool {
        self.counters.is_empty()
    }

    /// The error of a cut state is a share of all the rows that it has had, so it may be spent already.
    fn subtract(&mut self, removed: &Self) -> Remainder {
        if !(removed.is_empty() || self.is_uncut() && removed.is_uncut()) {
            return Remainder::Unknown;
        }
        for (value, fewer) in &removed.counters {
            let seen = self.counters.get(value).and_then(|it| it.seen.checked_sub(fewer.seen));
            match seen {
                None => return Remainder::Unknown,
                Some(0) => {
                    self.counters.remove(value);
                    self.value_bytes -= V::heap_bytes(value.raw());
                }
                Some(seen) => {
                    _ = self.counters.insert(value.clone(), Counter { credit: seen, seen })
                }
            }
        }
        Remainder::Exact
    }

    fn heap_bytes(&self) -> usize {
        self.counters.allocation_size() + self.value_bytes
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        let mut lists: Vec<Vec<_>> = states.iter().map(|s| s.counters.iter().collect()).collect();
        lists.iter_mut().for_each(|list| list.sort_unstable());
        wire::write_sorted(lists.iter().map(|list| list.iter().map(|entry| entry.0)), writer);
        let counters = || lists.iter().flatten().map(|entry| entry.1);
        wire::write_counts(counters().map(|counter| counter.credit), writer);
        wire::write_counts(counters().map(|counter| counter.seen - counter.credit), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let lists = wire::read_sorted::<V>(groups, reader)?;
        let values = lists.iter().map(Vec::len).sum();
        let (credits, cuts) =
            (wire::read_counts(values, reader)?, wire::read_counts(values, reader)?);
        let counter = |(credit, cut)| Counter { credit, seen: add_counts(credit, cut) };
        let mut counters = credits.into_iter().zip(cuts).map(counter);
        Ok(lists.into_iter().map(|list| Self::of(list.into_iter().zip(&mut counters))).collect())
    }

    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef> {
        let Statistic::ApproxTopK(k) = *statistic else {
            unreachable!("no other statistic is finished from frequent values")
        };
        let tops: Vec<_> = states.iter().map(|state| state.top(k as usize)).collect();
        let items = || tops.iter().flatten();
        if i32::try_from(items().count()).is_err() {
            return Err(Error::new(Code::TooLarge, "a column of top values has too many items"));
        }
        let values = V::to_array(items().map(|item| Some(item.1.clone())).collect(), input)?;
        let counts = count_array(items().map(|(Reverse(seen), _)| *seen));
        let fields = top_k_fields(input);
        Ok(Arc::new(ListArray::new(
            Field::new_list_field(DataType::Struct(fields.clone()), true).into(),
            OffsetBuffer::from_lengths(tops.iter().map(Vec::len)),
            Arc::new(StructArray::new(fields, vec![values, counts], None)),
            Some(tops.iter().map(|top| !top.is_empty()).collect::<NullBuffer>()),
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(values: std::ops::Range<i64>) -> Frequent<i64> {
        let mut state = Frequent::default();
        state.add(&Vec::from_iter(values));
        state
    }

    #[test]
    fn a_cut_of_no_credit_still_bars_subtraction() {
        let mut state = of(0..2001);
        state.merge(&of(3000..5001));
        state.merge(&of(6000..7000));
        assert!(matches!(state.subtract(&of(6000..7000)), Remainder::Unknown));
    }
}
