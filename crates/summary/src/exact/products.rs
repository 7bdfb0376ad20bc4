//! Totals of the products of two columns, which may be of different types.
//!
//! Two columns of narrow integers multiply within 128 bits. Any other pair of numbers is read as
//! integers times powers of two, and summed as doubles are.

use std::borrow::Cow;

use arrow::{
    array::{Array, AsArray},
    datatypes::{DataType, Float64Type},
};
use tallyfold_model::Result;

use super::{Doubles, NarrowIntegers, Specials, Total, doubles::split};
use crate::value::{Input, Raw};

/// A total that takes in products.
pub trait Products: Total {
    /// The form in which it reads each of the two columns.
    type Factor: Input;

    /// Adds one value if it is finite, and otherwise says what it is.
    fn add_factor(&mut self, factor: Raw<'_, Self::Factor>) -> Specials;

    /// Adds the product of two values, if both are finite.
    fn add_product(&mut self, left: Raw<'_, Self::Factor>, right: Raw<'_, Self::Factor>);
}

impl Products for NarrowIntegers {
    type Factor = i64;

    #[inline(always)]
    fn add_factor(&mut self, factor: i64) -> Specials {
        self.add_integer(factor.into());
        Specials::default()
    }

    #[inline(always)]
    fn add_product(&mut self, left: i64, right: i64) {
        self.add_integer(i128::from(left) * i128::from(right));
    }
}

/// A number of any type, as `mantissa` · 2^`exponent`. The mantissa of NaN and infinity is 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Scaled {
    mantissa: i128,
    exponent: i32,
    specials: u8,
}

impl Scaled {
    fn of_integer(integer: impl Into<i128>) -> Self {
        Self { mantissa: integer.into(), ..Self::default() }
    }

    fn of_double(double: f64) -> Self {
        if !double.is_finite() {
            return Self { specials: Specials::of(double).0, ..Self::default() };
        }
        let (magnitude, exponent) = split(double);
        let magnitude = i128::from(magnitude);
        Self { mantissa: if double < 0.0 { -magnitude } else { magnitude }, exponent, specials: 0 }
    }

    /// The two halves of the mantissa's magnitude, each with its exponent, unless it is zero.
    #[inline(always)]
    fn digits(self) -> impl Iterator<Item = (u64, i32)> {
        let magnitude = self.mantissa.unsigned_abs();
        [(magnitude as u64, self.exponent), ((magnitude >> 64) as u64, self.exponent + 64)]
            .into_iter()
            .filter(|&(digit, _)| digit != 0)
    }
}

impl Input for Scaled {
    type Raw<'a> = Self;

    fn read(column: &dyn Array, _: bool) -> Result<Cow<'_, [Self]>> {
        Ok(match column.data_type() {
            DataType::Float64 => {
                let doubles = column.as_primitive::<Float64Type>().values();
                doubles.iter().copied().map(Self::of_double).collect()
            }
            DataType::Decimal128(..) => {
                i128::read(column, false)?.iter().copied().map(Self::of_integer).collect()
            }
            _ => i64::read(column, false)?.iter().copied().map(Self::of_integer).collect(),
        })
    }
}

impl Products for Doubles {
    type Factor = Scaled;

    #[inline]
    fn add_factor(&mut self, factor: Scaled) -> Specials {
        self.add_fixed_point(factor.mantissa, factor.exponent);
        Specials(factor.specials)
    }

    #[inline]
    fn add_product(&mut self, left: Scaled, right: Scaled) {
        let is_negative = (left.mantissa < 0) != (right.mantissa < 0);
        for (left_digit, left_exponent) in left.digits() {
            for (right_digit, right_exponent) in right.digits() {
                let (low, high) = left_digit.carrying_mul(right_digit, 0);
                self.add_scaled(is_negative, low, left_exponent + right_exponent);
                self.add_scaled(is_negative, high, left_exponent + right_exponent + 64);
            }
        }
    }
}
