//! n, Σx, Σy, Σx², Σy² and Σxy: covariance, correlation and the least-squares line.
//!
//! Every statistic is a quotient of polynomials in these exact totals, so it is rounded once and has
//! the same bits in any merge order. NULL, NaN and infinity give what they give in PostgreSQL.

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;

use crate::{
    Numeric, Regression, Remainder, Statistic,
    count::{Count, count_array},
    exact::{Dyadic, Products, Specials},
    moments,
    numeric::{self, Totals},
    pair,
    subtraction::subtract_total,
    sum::{self, decoded_total},
    summary::Summary,
    value::Raw,
    wire,
};

/// The totals of pairs `(y, x)`. SQL puts the dependent variable first.
#[derive(Clone, Default)]
pub struct Comoments<T> {
    count: Count,
    y: Variable<T>,
    x: Variable<T>,
    products: T,
}

/// The totals of one side of the pairs.
#[derive(Clone, Default)]
struct Variable<T> {
    sum: T,
    squares: T,
    specials: Specials,
}

impl<T: Products> Variable<T> {
    #[inline(always)]
    fn add(&mut self, value: Raw<'_, T::Factor>) {
        self.specials.include(self.sum.add_factor(value));
        self.squares.add_product(value, value);
    }

    fn merge(&mut self, other: &Self) {
        self.sum.merge(&other.sum);
        self.squares.merge(&other.squares);
        self.specials.include(other.specials);
    }

    /// Says whether it could.
    fn subtract(&mut self, removed: &Self) -> bool {
        removed.is_finite()
            && subtract_total(&mut self.sum, &removed.sum)
            && subtract_total(&mut self.squares, &removed.squares)
    }

    fn heap_bytes(&self) -> usize {
        self.sum.heap_bytes() + self.squares.heap_bytes()
    }

    fn is_finite(&self) -> bool {
        self.specials.sum().is_none()
    }

    /// nΣx² − (Σx)², or `None` where that is NaN.
    fn spread(&self, n: u64) -> Result<Option<Dyadic>> {
        let finite = || moments::spread(n, &self.sum.to_dyadic(), self.squares.to_dyadic());
        self.is_finite().then(finite).transpose()
    }

    fn mean(&self, divisor: &Dyadic) -> Result<f64> {
        self.specials.sum().map_or_else(|| self.sum.to_dyadic().divided_by(divisor), Ok)
    }

    fn encode<'a>(variables: impl Iterator<Item = &'a Self> + Clone, writer: &mut Writer) {
        write_totals(variables.clone().map(|variable| &variable.sum), writer);
        write_totals(variables.clone().map(|variable| &variable.squares), writer);
        if T::HAS_SPECIALS {
            wire::write_counts(variables.map(|variable| variable.specials.0.into()), writer);
        }
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let sums = read_totals(groups, reader)?;
        let squares = read_totals(groups, reader)?;
        let specials = if T::HAS_SPECIALS { reader.ints(groups)? } else { vec![0; groups] };
        let variable =
            |((sum, squares), specials)| Self { sum, squares, specials: Specials(specials as u8) };
        Ok(sums.into_iter().zip(squares).zip(specials).map(variable).collect())
    }
}

fn write_totals<'a, T: Products>(totals: impl Iterator<Item = &'a T>, writer: &mut Writer) {
    Dyadic::write(&Vec::from_iter(totals.map(T::to_dyadic)), writer);
}

fn read_totals<T: Products>(groups: usize, reader: &mut Reader) -> Result<Vec<T>> {
    Dyadic::read(groups, reader)?.iter().map(decoded_total).collect()
}

/// The integers that stand for 1 in the two columns.
struct Units {
    y: Dyadic,
    x: Dyadic,
}

impl<T: Products> Comoments<T> {
    /// nΣxy − ΣxΣy, or `None` where that is NaN.
    fn joint_spread(&self, n: &Dyadic) -> Option<Dyadic> {
        let product_of_sums = || &self.x.sum.to_dyadic() * &self.y.sum.to_dyadic();
        (self.x.is_finite() && self.y.is_finite())
            .then(|| n * &self.products.to_dyadic() - product_of_sums())
    }

    /// The totals of the numerics that were [split](Numeric::split) into these pairs.
    fn of_numerics(&self) -> Totals {
        let (head, tail) = (&self.y, &self.x);
        let unit = &Dyadic::new(10i64.pow((Numeric::TAIL_PLACES - Numeric::HEAD_PLACES) as u32), 0);
        let mixed = &(unit * &self.products.to_dyadic()) * &Dyadic::new(2, 0);
        Totals {
            count: self.count.0,
            sum: unit * &head.sum.to_dyadic() + tail.sum.to_dyadic(),
            squares: &unit.square() * &head.squares.to_dyadic() + mixed + tail.squares.to_dyadic(),
            places: Numeric::TAIL_PLACES,
        }
    }

    fn evaluate(&self, statistic: Regression, units: &Units) -> Result<Option<f64>> {
        use Regression::*;
        let count = self.count.0;
        if count <= u64::from(statistic == CovarSamp) {
            return Ok(None);
        }
        let n = &Dyadic::new(count, 0);
        let xx = self.x.spread(count)?;
        let yy = self.y.spread(count)?;
        let xy = self.joint_spread(n);
        let is_zero = |spread: &Option<Dyadic>| spread.as_ref().is_some_and(Dyadic::is_zero);
        let product = |factors: &[&Dyadic]| factors.iter().fold(Dyadic::new(1, 0), |a, b| &a * b);
        let Units { y: y_unit, x: x_unit } = units;

        let value = match (statistic, &xx, &yy, &xy) {
            (Corr | R2 | Slope | Intercept, ..) if is_zero(&xx) => return Ok(None),
            (Corr, ..) if is_zero(&yy) => return Ok(None),
            (R2, ..) if is_zero(&yy) => Ok(1.0),
            (AvgX, ..) => self.x.mean(&(n * x_unit)),
            (AvgY, ..) => self.y.mean(&(n * y_unit)),
            (Sxx, Some(xx), ..) => xx.divided_by(&product(&[n, x_unit, x_unit])),
            (Syy, _, Some(yy), _) => yy.divided_by(&product(&[n, y_unit, y_unit])),
            (Sxy, .., Some(xy)) => xy.divided_by(&product(&[n, x_unit, y_unit])),
            (CovarPop, .., Some(xy)) => xy.divided_by(&product(&[n, n, x_unit, y_unit])),
            (CovarSamp, .., Some(xy)) => {
                xy.divided_by(&product(&[n, &Dyadic::new(count - 1, 0), x_unit, y_unit]))
            }
            (Corr, Some(xx), Some(yy), Some(xy)) => xy.divided_by_root_of(&(xx * yy)),
            (R2, Some(xx), Some(yy), Some(xy)) => xy.square().divided_by(&(xx * yy)),
            (Slope, Some(xx), _, Some(xy)) => (xy * x_unit).divided_by(&(xx * y_unit)),
            (Intercept, Some(xx), _, Some(xy)) => {
                let numerator = xx * &self.y.sum.to_dyadic() - xy * &self.x.sum.to_dyadic();
                numerator.divided_by(&product(&[n, xx, y_unit]))
            }
            _ => Ok(f64::NAN),
        };
        value.map(Some).map_err(|error| error.at("a regression"))
    }
}

impl<T: Products> Summary for Comoments<T> {
    type Input = (T::Factor, T::Factor);

    #[inline]
    fn add(&mut self, pairs: &[Raw<'_, Self::Input>]) {
        self.count.0 += pairs.len() as u64;
        for &(y, x) in pairs {
            self.y.add(y);
            self.x.add(x);
            self.products.add_product(y, x);
        }
    }

    fn merge(&mut self, other: &Self) {
        self.count.merge(&other.count);
        self.y.merge(&other.y);
        self.x.merge(&other.x);
        self.products.merge(&other.products);
    }

    fn is_empty(&self) -> bool {
        self.count.is_empty()
    }

    fn subtract(&mut self, removed: &Self) -> Remainder {
        let is_exact = self.y.subtract(&removed.y)
            && self.x.subtract(&removed.x)
            && subtract_total(&mut self.products, &removed.products);
        self.count.subtract(&removed.count).max(Remainder::exact_if(is_exact))
    }

    fn heap_bytes(&self) -> usize {
        self.y.heap_bytes() + self.x.heap_bytes() + self.products.heap_bytes()
    }

    fn encode(states: &[&Self], writer: &mut Writer) {
        wire::write_counts(states.iter().map(|state| state.count.0), writer);
        Variable::encode(states.iter().map(|state| &state.y), writer);
        Variable::encode(states.iter().map(|state| &state.x), writer);
        write_totals(states.iter().map(|state| &state.products), writer);
    }

    fn decode(groups: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let counts = Count::decode(groups, reader)?;
        let ys = Variable::decode(groups, reader)?;
        let xs = Variable::decode(groups, reader)?;
        let products = read_totals(groups, reader)?;
        let state = |(((count, y), x), products)| Self { count, y, x, products };
        Ok(counts.into_iter().zip(ys).zip(xs).zip(products).map(state).collect())
    }

    fn finish(states: &[&Self], statistic: &Statistic, input: &DataType) -> Result<ArrayRef> {
        if let Statistic::OfNumerics(moment) = *statistic {
            return numeric::finish(moment, states.iter().map(|state| state.of_numerics()));
        }
        let Statistic::Regression(statistic) = *statistic else {
            return Ok(count_array(states.iter().map(|state| state.count.0)));
        };
        let [y, x] = pair::types(input)?.map(|side| Dyadic::new(sum::unit(side), 0));
        let units = Units { y, x };
        sum::doubles(states, |state| state.evaluate(statistic, &units))
    }
}
