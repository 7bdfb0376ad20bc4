//! The least or the greatest value.

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use crate::{
    Remainder, Statistic,
    summary::Summary,
    value::{Raw, Value},
    wire,
};

/// The least value.
pub type Min<V> = Extreme<V, false>;
/// The greatest value.
pub type Max<V> = Extreme<V, true>;

/// The value at one end of the order, once there is any.
#[derive(Clone, Default)]
pub struct Extreme<V, const GREATEST: bool>(Option<V>);

impl<V: Value, const GREATEST: bool> Extreme<V, GREATEST> {
    fn would_take(&self, challenger: Raw<'_, V>) -> bool {
        let order = self.0.as_ref().map(|holder| holder.compare(challenger));
        order.is_none_or(|order| if GREATEST { order.is_lt() } else { order.is_gt() })
    }

    fn offer(&mut self, challenger: Option<Raw<'_, V>>) {
        if let Some(challenger) = challenger.filter(|&it| self.would_take(it)) {
            self.0 = Some(V::own(challenger));
        }
    }

    fn beats(&self, other: &Self) -> bool {
        self.0.as_ref().is_some_and(|value| other.would_take(value.raw()))
    }
}

impl<V: Value, const GREATEST: bool> Summary for Extreme<V, GREATEST> {
    type Input = V;

    #[inline]
    fn add(&mut self, values: &[Raw<'_, V>]) {
        let values = values.iter().copied();
        self.offer(if GREATEST { values.max() } else { values.min() });
    }

    fn merge(&mut self, other: &Self) {
        self.offer(other.0.as_ref().map(V::raw));
    }

    fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn subtract(&mut self, removed: &Self) -> Remainder {
        Remainder::exact_if(removed.is_empty() || self.beats(removed))
    }

    fn discard_known(&mut self, known: &Self) {
        if !self.beats(known) {
            self.0 = None;
        }
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |value| V::heap_bytes(value.raw()))
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        wire::write_sorted(states.iter().map(|state| state.0.iter()), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        Ok(wire::read_sorted(groups, reader)?.into_iter().map(|mut one| Self(one.pop())).collect())
    }

    fn finish(states: &[&Self], _: &Statistic, input: &DataType) -> Result<ArrayRef> {
        V::to_array(states.iter().map(|state| state.0.clone()).collect(), input)
    }
}
