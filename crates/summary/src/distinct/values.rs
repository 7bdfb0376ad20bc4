//! Every distinct value: exact distinct counts.

use arrow::{array::ArrayRef, datatypes::DataType};
use hashbrown::HashSet;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use crate::{
    Statistic,
    count::count_array,
    summary::Summary,
    value::{Probe, Raw, Value},
    wire,
};

/// A set of values.
#[derive(Clone, Default)]
pub struct DistinctValues<V> {
    values: HashSet<V>,
    /// The memory that the values own.
    value_bytes: usize,
}

impl<V: Value> DistinctValues<V> {
    fn of(values: Vec<V>) -> Self {
        let value_bytes = values.iter().map(|value| V::heap_bytes(value.raw())).sum();
        Self { values: values.into_iter().collect(), value_bytes }
    }

    #[inline]
    fn insert(&mut self, value: Raw<'_, V>) {
        self.values.get_or_insert_with(&Probe::<V>(value), |_| {
            self.value_bytes += V::heap_bytes(value);
            V::own(value)
        });
    }
}

impl<V: Value> Summary for DistinctValues<V> {
    type Input = V;

    #[inline]
    fn add(&mut self, values: &[Raw<'_, V>]) {
        values.iter().for_each(|&value| self.insert(value));
    }

    fn merge(&mut self, other: &Self) {
        if self.values.is_empty() {
            return self.clone_from(other);
        }
        other.values.iter().for_each(|value| self.insert(value.raw()));
    }

    fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    fn discard_known(&mut self, known: &Self) {
        *self = Self::of(self.values.drain().filter(|it| !known.values.contains(it)).collect());
    }

    fn heap_bytes(&self) -> usize {
        self.values.allocation_size() + self.value_bytes
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        wire::write_sorted(states.iter().map(|state| wire::rising(&state.values)), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        Ok(wire::read_sorted(groups, reader)?.into_iter().map(Self::of).collect())
    }

    fn finish(states: &[&Self], _: &Statistic, _: &DataType) -> Result<ArrayRef> {
        Ok(count_array(states.iter().map(|state| state.values.len() as u64)))
    }
}
