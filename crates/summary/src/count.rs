//! How many values there are.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int64Array},
    datatypes::DataType,
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use crate::{Remainder, Statistic, summary::Summary, wire};

/// n.
#[derive(Clone, Copy, Default)]
pub struct Count(pub u64);

/// Two counts together. No real count nears the limit, but one that was decoded may claim to.
#[inline]
pub fn add_counts(a: u64, b: u64) -> u64 {
    a.saturating_add(b).min(i64::MAX as u64)
}

/// Counts as a column of `BIGINT`.
pub fn count_array(counts: impl Iterator<Item = u64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(counts.map(|count| count.min(i64::MAX as u64) as i64)))
}

impl Summary for Count {
    type Input = ();

    #[inline]
    fn add(&mut self, values: &[()]) {
        self.0 += values.len() as u64;
    }

    #[inline]
    fn add_totals(&mut self, count: u32, _: i64, _: u128) {
        self.0 += u64::from(count);
    }

    #[inline]
    fn merge(&mut self, other: &Self) {
        self.0 = add_counts(self.0, other.0);
    }

    fn is_empty(&self) -> bool {
        self.0 == 0
    }

    fn subtract(&mut self, removed: &Self) -> Remainder {
        Remainder::exact_if(self.0.checked_sub(removed.0).map(|rest| self.0 = rest).is_some())
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        wire::write_counts(states.iter().map(|count| count.0), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        Ok(wire::read_counts(groups, reader)?.into_iter().map(Self).collect())
    }

    fn finish(states: &[&Self], _: &Statistic, _: &DataType) -> Result<ArrayRef> {
        Ok(count_array(states.iter().map(|count| count.0)))
    }
}
