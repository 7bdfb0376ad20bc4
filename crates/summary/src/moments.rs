//! n, Σx and Σx²: variances.
//!
//! The formula (nΣx² − (Σx)²) / n² is a byword for cancellation in floating point. On exact totals
//! it cancels exactly, and it is the one that does not care how the rows were split.

use std::any::Any;

use arrow::{array::ArrayRef, datatypes::DataType};
use dashu_int::UBig;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use crate::{
    Kind, Remainder, Statistic,
    exact::{Dyadic, Total},
    numeric,
    subtraction::subtract_total,
    sum::{self, Sum},
    summary::Summary,
    value::Raw,
};

/// n, Σx and Σx².
#[derive(Clone, Default)]
pub struct Moments<T> {
    pub sum: Sum<T>,
    pub squares: T,
}

impl<T: Total> Moments<T> {
    /// The sum of squared deviations over n − `lost_degrees`; NULL unless that is positive.
    fn variance(&self, lost_degrees: u64, unit_squared: &UBig) -> Result<Option<f64>> {
        let n = self.sum.count.0;
        if n <= lost_degrees {
            return Ok(None);
        }
        if self.sum.specials.sum().is_some() {
            return Ok(Some(f64::NAN));
        }
        let spread = spread(n, &self.sum.total.to_dyadic(), self.squares.to_dyadic())?;
        let variance = spread.rounded_over(&(unit_squared * n * (n - lost_degrees)));
        variance.map(Some).map_err(|error| error.at("a variance"))
    }

    fn sums<'a>(states: &[&'a Self]) -> Vec<&'a Sum<T>> {
        states.iter().map(|state| &state.sum).collect()
    }
}

/// nΣx² − (Σx)².
pub fn spread(n: u64, sum: &Dyadic, squares: Dyadic) -> Result<Dyadic> {
    let spread = Dyadic::new(squares.mantissa * n, squares.exponent) - sum.square();
    if spread.is_negative() {
        return Err(Error::corrupt("no values have such moments"));
    }
    Ok(spread)
}

/// About (Σx)² / n, which is what Σx² would be if all the values were equal. Only the excess is
/// sent: it is smaller, and for a group of one row it is nothing.
fn least_squares<T: Total>(sum: &Sum<T>) -> Dyadic {
    let Dyadic { mantissa, exponent } = sum.total.to_dyadic().square();
    Dyadic::new(mantissa / sum.count.0.max(1), exponent)
}

impl<T: Total> Summary for Moments<T> {
    type Input = T::Value;

    #[inline(always)]
    fn add(&mut self, values: &[Raw<'_, T::Value>]) {
        self.sum.add(values);
        self.squares.add_squares(values);
    }

    #[inline]
    fn add_totals(&mut self, count: u32, sum: i64, squares: u128) {
        self.sum.add_totals(count, sum, squares);
        self.squares.add_integer(squares as i128);
    }

    #[inline]
    fn merge(&mut self, other: &Self) {
        self.sum.merge(&other.sum);
        self.squares.merge(&other.squares);
    }

    fn is_empty(&self) -> bool {
        self.sum.is_empty()
    }

    fn subtract(&mut self, removed: &Self) -> Remainder {
        let squares = Remainder::exact_if(subtract_total(&mut self.squares, &removed.squares));
        self.sum.subtract(&removed.sum).max(squares)
    }

    fn heap_bytes(&self) -> usize {
        self.sum.heap_bytes() + self.squares.heap_bytes()
    }

    fn part(&self, kind: Kind) -> &dyn Any {
        if kind == Kind::Moments { self } else { self.sum.part(kind) }
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        Sum::encode(&Self::sums(states), writer);
        let excess = |state: &&Self| state.squares.to_dyadic() - least_squares(&state.sum);
        Dyadic::write(&states.iter().map(excess).collect::<Vec<_>>(), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let state = |(sum, excess): (Sum<T>, Dyadic)| {
            Ok(Self { squares: sum::decoded_total(&(least_squares(&sum) + excess))?, sum })
        };
        let sums = Sum::decode(groups, reader)?;
        sums.into_iter().zip(Dyadic::read(groups, reader)?).map(state).collect()
    }

    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef> {
        let (lost_degrees, last_step): (u64, fn(f64) -> f64) = match statistic {
            Statistic::VarSamp => (1, |variance| variance),
            Statistic::VarPop => (0, |variance| variance),
            Statistic::StddevSamp => (1, f64::sqrt),
            Statistic::StddevPop => (0, f64::sqrt),
            Statistic::Numeric(moment) => {
                let totals = |it: &&Self| it.sum.totals(it.squares.to_dyadic(), input);
                return numeric::finish(*moment, states.iter().map(totals));
            }
            Statistic::SumOfSquares => {
                let squares = |it: &&Self| Sum { total: it.squares.clone(), ..it.sum.clone() };
                let sums = Vec::from_iter(states.iter().map(squares));
                return Sum::finish(&Vec::from_iter(&sums), &Statistic::Sum, &DataType::Int64);
            }
            _ => return Sum::finish(&Self::sums(states), statistic, input),
        };
        let unit_squared = sum::unit(input).pow(2);
        sum::doubles(states, |state| {
            Ok(state.variance(lost_degrees, &unit_squared)?.map(last_step))
        })
    }
}
