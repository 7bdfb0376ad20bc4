//! n and Σx: sums and means.
//!
//! Decimals are added as the integers that Arrow holds, and their scale is divided out only in the
//! one rounding of a mean.

use std::{any::Any, sync::Arc};

use arrow::{
    array::{ArrayRef, Float64Array},
    datatypes::DataType,
};
use dashu_int::UBig;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Error, Result};

use crate::{
    Kind, Remainder, Statistic,
    count::Count,
    exact::{Dyadic, Specials, Total, read_each, rounded_quotient, write_each},
    numeric::{self, Totals},
    subtraction::subtract_total,
    summary::Summary,
    value::{Raw, Value},
    wire,
};

const LARGEST_DECIMAL: u128 = 10u128.pow(38) - 1;

/// n and Σx.
#[derive(Clone, Default)]
pub struct Sum<T> {
    pub count: Count,
    pub total: T,
    pub specials: Specials,
}

impl<T: Total> Sum<T> {
    /// The double nearest to Σx / (`unit` · `count`); NULL if there are no values.
    fn rounded_over(&self, unit: &UBig, count: u64) -> Result<Option<f64>> {
        if self.count.0 == 0 {
            return Ok(None);
        }
        let in_words = || {
            let (mantissa, exponent) = self.total.to_short()?;
            rounded_quotient(mantissa, exponent, u64::try_from(unit).ok()?.checked_mul(count)?)
        };
        let in_full = || self.total.to_dyadic().rounded_over(&(unit * count));
        self.specials.sum().or_else(in_words).map_or_else(in_full, Ok).map(Some)
    }

    /// Its totals, with this Σx².
    pub fn totals(&self, squares: Dyadic, input: &DataType) -> Totals {
        let places = places(input).into();
        Totals { count: self.count.0, sum: self.total.to_dyadic(), squares, places }
    }

    /// Each sum as an integer, if `fit` lets it be one of the type with that name.
    fn integers<V>(
        states: &[&Self],
        type_name: &str,
        fit: impl Fn(i128) -> Option<V>,
    ) -> Result<Vec<Option<V>>> {
        let overflow = || Error::new(Code::Overflow, format!("too large for {type_name}"));
        let sum = |state: &Self| state.total.to_i128().and_then(&fit);
        let mut sums = Vec::with_capacity(states.len());
        for state in states {
            sums.push(if state.count.0 > 0 {
                Some(sum(state).ok_or_else(overflow)?)
            } else {
                None
            });
        }
        Ok(sums)
    }

    fn sums(states: &[&Self], output: &DataType) -> Result<ArrayRef> {
        match output {
            DataType::Float64 => doubles(states, |state| state.rounded_over(&UBig::ONE, 1)),
            DataType::Int64 => {
                i64::to_array(Self::integers(states, "BIGINT", |sum| sum.try_into().ok())?, output)
            }
            _ => {
                let fit = |sum: i128| (sum.unsigned_abs() <= LARGEST_DECIMAL).then_some(sum);
                i128::to_array(Self::integers(states, "a DECIMAL of 38 digits", fit)?, output)
            }
        }
    }
}

/// A column with a double, or NULL, for each state.
pub fn doubles<S>(states: &[&S], each: impl Fn(&S) -> Result<Option<f64>>) -> Result<ArrayRef> {
    Ok(Arc::new(states.iter().map(|state| each(state)).collect::<Result<Float64Array>>()?))
}

/// The integer that stands for 1 in a column of this type.
pub fn unit(input: &DataType) -> UBig {
    UBig::from(10u8).pow(places(input).into())
}

fn places(input: &DataType) -> u8 {
    if let DataType::Decimal128(_, scale) = *input { scale.unsigned_abs() } else { 0 }
}

/// The total with a value that was read from the wire.
pub fn decoded_total<T: Total>(value: &Dyadic) -> Result<T> {
    T::from_dyadic(value).ok_or_else(|| Error::corrupt("a total does not fit its type"))
}

impl<T: Total> Summary for Sum<T> {
    type Input = T::Value;

    #[inline(always)]
    fn add(&mut self, values: &[Raw<'_, T::Value>]) {
        self.count.0 += values.len() as u64;
        self.specials.include(self.total.add(values));
    }

    #[inline]
    fn add_totals(&mut self, count: u32, sum: i64, _: u128) {
        self.count.0 += u64::from(count);
        self.total.add_integer(sum.into());
    }

    #[inline]
    fn merge(&mut self, other: &Self) {
        self.count.merge(&other.count);
        self.total.merge(&other.total);
        self.specials.include(other.specials);
    }

    fn is_empty(&self) -> bool {
        self.count.is_empty()
    }

    /// Infinities and NaN are not counted, so nothing says whether the last of them has left.
    fn subtract(&mut self, removed: &Self) -> Remainder {
        let is_exact =
            removed.specials.sum().is_none() && subtract_total(&mut self.total, &removed.total);
        self.count.subtract(&removed.count).max(Remainder::exact_if(is_exact))
    }

    fn heap_bytes(&self) -> usize {
        self.total.heap_bytes()
    }

    fn part(&self, kind: Kind) -> &dyn Any {
        if kind == Kind::Count { &self.count } else { self }
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        wire::write_counts(states.iter().map(|state| state.count.0), writer);
        let totals = states.iter().map(|state| &state.total);
        write_each(totals, |it| it.to_short(), |it| it.to_dyadic(), writer);
        if T::HAS_SPECIALS {
            wire::write_counts(states.iter().map(|state| state.specials.0.into()), writer);
        }
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let counts = Count::decode(groups, reader)?;
        let totals = read_each(groups, reader, T::from_short, |it| T::from_dyadic(&it))?;
        let specials = if T::HAS_SPECIALS { reader.ints(groups)? } else { vec![0; groups] };
        let state =
            |((count, total), specials)| Self { count, total, specials: Specials(specials as u8) };
        Ok(counts.into_iter().zip(totals).zip(specials).map(state).collect())
    }

    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef> {
        match statistic {
            Statistic::Count => {
                let counts: Vec<_> = states.iter().map(|state| &state.count).collect();
                Count::finish(&counts, statistic, input)
            }
            Statistic::Sum => Self::sums(states, &statistic.result_type(input)?)
                .map_err(|error| error.at("a sum")),
            Statistic::Numeric(moment) => numeric::finish(
                *moment,
                states.iter().map(|it| it.totals(Dyadic::default(), input)),
            ),
            _ => {
                let unit = unit(input);
                doubles(states, |state| state.rounded_over(&unit, state.count.0))
            }
        }
    }
}
