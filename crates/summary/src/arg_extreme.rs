//! The value of the row whose rank is the least or the greatest: `arg_min` and `arg_max`.
//!
//! Among rows of equal rank the smaller value wins, so the result does not depend on their order.

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use crate::{
    Remainder, Statistic, pair,
    summary::Summary,
    value::{Raw, Value},
    wire,
};

/// The best pair `(value, rank)`, once there is any.
#[derive(Clone, Default)]
pub struct ArgExtreme<V, R, const GREATEST: bool>(Option<(V, R)>);

impl<V: Value, R: Value, const GREATEST: bool> ArgExtreme<V, R, GREATEST> {
    #[inline]
    fn would_take(&self, value: Raw<'_, V>, rank: Raw<'_, R>) -> bool {
        let is_better = |(held_value, held_rank): &(V, R)| {
            let by_rank = held_rank.compare(rank);
            let by_rank = if GREATEST { by_rank.reverse() } else { by_rank };
            by_rank.then_with(|| held_value.compare(value)).is_gt()
        };
        self.0.as_ref().is_none_or(is_better)
    }

    #[inline]
    fn offer(&mut self, value: Raw<'_, V>, rank: Raw<'_, R>) {
        if self.would_take(value, rank) {
            self.0 = Some((V::own(value), R::own(rank)));
        }
    }

    fn beats(&self, other: &Self) -> bool {
        self.0.as_ref().is_some_and(|(value, rank)| other.would_take(value.raw(), rank.raw()))
    }
}

impl<V: Value, R: Value, const GREATEST: bool> Summary for ArgExtreme<V, R, GREATEST> {
    type Input = (V, R);

    #[inline]
    fn add(&mut self, pairs: &[Raw<'_, Self::Input>]) {
        let best = pairs.iter().min_by(|(value, rank), (other_value, other_rank)| {
            let by_rank = if GREATEST { other_rank.cmp(rank) } else { rank.cmp(other_rank) };
            by_rank.then_with(|| value.cmp(other_value))
        });
        if let Some(&(value, rank)) = best {
            self.offer(value, rank);
        }
    }

    fn merge(&mut self, other: &Self) {
        if let Some((value, rank)) = &other.0 {
            self.offer(value.raw(), rank.raw());
        }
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
        let bytes = |(value, rank): &(V, R)| V::heap_bytes(value.raw()) + R::heap_bytes(rank.raw());
        self.0.as_ref().map_or(0, bytes)
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        wire::write_counts(states.iter().map(|state| state.0.is_some().into()), writer);
        let held = states.iter().filter_map(|state| state.0.clone());
        let (values, ranks): (Vec<_>, Vec<_>) = held.unzip();
        V::write(&values, writer);
        R::write(&ranks, writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let counts = wire::read_counts(groups, reader)?;
        if counts.iter().any(|&count| count > 1) {
            return Err(Error::corrupt("a state holds more than one extreme"));
        }
        let filled = counts.iter().sum::<u64>() as usize;
        let values = V::read_back(filled, reader)?;
        let mut held = values.into_iter().zip(R::read_back(filled, reader)?);
        Ok(counts.iter().map(|&count| Self(if count > 0 { held.next() } else { None })).collect())
    }

    fn finish(states: &[&Self], _: &Statistic, input: &DataType) -> Result<ArrayRef> {
        let [value_type, _] = pair::types(input)?;
        let value = |state: &&Self| state.0.as_ref().map(|(value, _)| value.clone());
        V::to_array(states.iter().map(value).collect(), value_type)
    }
}
