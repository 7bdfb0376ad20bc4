//! A column of doubles, and one of 128-bit integers: both are turned into ordinary integers.
//!
//! Most doubles began as short decimals, such as 229.7. If every value of a column comes back, bit
//! for bit, from a whole number over one power of ten, those whole numbers are stored. Any other
//! column is stored as its bit patterns.

use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt, lazy::Ints};

const POWERS_OF_TEN: [f64; 10] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];
const BIT_PATTERNS: u8 = u8::MAX;

/// Doubles as whole numbers, and how many of their digits stand after the point.
pub(crate) fn wholes(values: &[f64]) -> (u8, Vec<i64>) {
    for (digits, scale) in (0..).zip(POWERS_OF_TEN) {
        let whole = |value: &f64| {
            let whole = (value * scale).round() as i64;
            ((whole as f64 / scale).to_bits() == value.to_bits()).then_some(whole)
        };
        if let Some(wholes) = values.iter().map(whole).collect() {
            return (digits, wholes);
        }
    }
    (BIT_PATTERNS, values.iter().map(|value| value.to_bits() as i64).collect())
}

/// The inverse of [`wholes`].
pub(crate) fn from_wholes(digits: u8, wholes: Vec<i64>) -> Result<Vec<f64>> {
    let ints = wholes.into_iter();
    match POWERS_OF_TEN.get(usize::from(digits)) {
        Some(scale) => Ok(ints.map(|whole| whole as f64 / scale).collect()),
        None if digits == BIT_PATTERNS => Ok(ints.map(|i| f64::from_bits(i as u64)).collect()),
        None => Err(corrupt("its doubles have no known coding")),
    }
}

impl Writer {
    /// A whole column of doubles, exact to the bit. Its length is not written.
    pub fn floats(&mut self, values: &[f64]) {
        let (digits, wholes) = wholes(values);
        self.u8(digits);
        self.ints(&wholes);
    }

    /// A whole column of wide integers. Its length is not written.
    pub(crate) fn i128s(&mut self, values: &[i128]) {
        // What is left over the signed low half: nothing, for a value that fits 64 bits.
        let high = |value: &i128| (value.wrapping_sub((*value as i64).into()) >> 64) as i64;
        let wide = values.iter().any(|value| high(value) != 0);
        self.u8(wide.into());
        self.ints(&values.iter().map(|&value| value as i64).collect::<Vec<_>>());
        if wide {
            self.ints(&values.iter().map(high).collect::<Vec<_>>());
        }
    }
}

impl Reader<'_> {
    /// The inverse of [`Writer::floats`].
    pub fn floats(&mut self, count: usize) -> Result<Vec<f64>> {
        let digits = self.u8()?;
        from_wholes(digits, self.ints(count)?)
    }

    /// The low halves of wide integers, and the high ones if any is needed.
    pub(crate) fn halves(&mut self, count: usize) -> Result<(Ints, Option<Vec<i64>>)> {
        self.afford(count, size_of::<i128>())?;
        let is_wide = self.u8()? != 0;
        Ok((self.lazy_ints(count)?, is_wide.then(|| self.ints(count)).transpose()?))
    }
}

pub(crate) fn joined_halves(low: Ints, high: Option<Vec<i64>>) -> Vec<i128> {
    let mut values: Vec<_> = low.into_vec().into_iter().map(i128::from).collect();
    for (value, high) in values.iter_mut().zip(high.into_iter().flatten()) {
        *value = value.wrapping_add(i128::from(high) << 64);
    }
    values
}
