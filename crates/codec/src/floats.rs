//! A column of doubles, and one of 128-bit integers: both are turned into ordinary integers.
//!
//! Most doubles began as short decimals, such as 229.7. If every value of a column comes back, bit
//! for bit, from a whole number over one power of ten, those whole numbers are stored. Arithmetic
//! leaves some a few bits off (3 × 0.1), and a few may be no such number at all (-0, NaN): then each
//! has a *correction* to its bits as well. Any other column is stored as its bit patterns.
//!
//! A decimal that has passed through a 32-bit float is far from itself as a double. Only deltas know those.

use multiversion::multiversion;
use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt, lazy::Ints};

const POWERS_OF_TEN: [f64; 10] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];
const BIT_PATTERNS: u8 = u8::MAX;
/// Added to the number of digits if corrections follow.
const CORRECTED: u8 = 64;
/// Added to the number of digits if each decimal has been rounded to a float.
const THROUGH_FLOAT: u8 = 128;
/// A value is near a decimal if it takes no larger correction. Any value is near some long decimal,
/// which would save nothing.
const SMALL_CORRECTION: u64 = 64;
const LARGEST_NEAR_WHOLE: u64 = 1 << 36;
/// One value in so many may be far from its decimal.
const VALUES_PER_ODDITY: usize = 8;

/// All that it takes to turn some whole numbers back into doubles.
pub(crate) struct Scale {
    /// How many stand after the point.
    digits: u8,
    /// What to add to each value's bits, or nothing at all.
    corrections: Vec<i64>,
}

impl Scale {
    /// The scale of some doubles, and their whole numbers.
    pub fn of(values: &[f64]) -> (Self, Vec<i64>) {
        let patterns = || {
            let scale = Self { digits: BIT_PATTERNS, corrections: Vec::new() };
            (scale, values.iter().map(|value| value.to_bits() as i64).collect())
        };
        let digits = || 0..POWERS_OF_TEN.len() as u8;
        (digits().find_map(|digits| Self::exact(values, digits)))
            .or_else(|| digits().find_map(|digits| Self::near(values, digits)))
            .unwrap_or_else(patterns)
    }

    /// The same, but they may have been floats. No stored format has such a scale.
    pub fn of_any_width(values: &[f64]) -> (Self, Vec<i64>) {
        let through_float = |digits: u8| {
            let power = POWERS_OF_TEN[usize::from(digits)];
            let whole = |&value: &f64| {
                let is_exact = |&it: &i64| {
                    it.unsigned_abs() < 1 << f32::MANTISSA_DIGITS
                        && rounded_to_float(it, power).to_bits() == value.to_bits()
                };
                Some((value * power).round() as i64).filter(is_exact)
            };
            let wholes = values.iter().map(whole).collect::<Option<_>>()?;
            Some((Self { digits: digits + THROUGH_FLOAT, corrections: Vec::new() }, wholes))
        };
        (0..POWERS_OF_TEN.len() as u8).find_map(through_float).unwrap_or_else(|| Self::of(values))
    }

    fn exact(values: &[f64], digits: u8) -> Option<(Self, Vec<i64>)> {
        let power = POWERS_OF_TEN[usize::from(digits)];
        let whole = |&value: &f64| {
            Some((value * power).round() as i64).filter(|&it| correction(value, it, power) == 0)
        };
        let wholes = values.iter().map(whole).collect::<Option<_>>()?;
        Some((Self { digits, corrections: Vec::new() }, wholes))
    }

    fn near(values: &[f64], digits: u8) -> Option<(Self, Vec<i64>)> {
        let power = POWERS_OF_TEN[usize::from(digits)];
        let (mut wholes, mut corrections) = (Vec::new(), Vec::new());
        let mut oddities_left = values.len() / VALUES_PER_ODDITY;
        for &value in values {
            let mut whole = (value * power).round() as i64;
            if whole.unsigned_abs() > LARGEST_NEAR_WHOLE
                || correction(value, whole, power).unsigned_abs() > SMALL_CORRECTION
            {
                oddities_left = oddities_left.checked_sub(1)?;
                // Its neighbour's number does not widen the column.
                whole = wholes.last().copied().unwrap_or(0);
            }
            wholes.push(whole);
            corrections.push(correction(value, whole, power));
        }
        Some((Self { digits, corrections }, wholes))
    }

    /// The inverse of [`Self::of`].
    pub fn doubles(&self, wholes: Vec<i64>) -> Vec<f64> {
        if let Some(&power) = POWERS_OF_TEN.get(usize::from(self.digits ^ THROUGH_FLOAT)) {
            return wholes.into_iter().map(|whole| rounded_to_float(whole, power)).collect();
        }
        let mut values: Vec<_> = match POWERS_OF_TEN.get(usize::from(self.digits)) {
            Some(&power) => quotients(&wholes, power),
            None => wholes.into_iter().map(|bits| f64::from_bits(bits as u64)).collect(),
        };
        for (value, &correction) in values.iter_mut().zip(&self.corrections) {
            *value = f64::from_bits(value.to_bits().wrapping_add_signed(correction));
        }
        values
    }

    pub fn write(&self, out: &mut Writer) {
        out.u8(if self.corrections.is_empty() { self.digits } else { self.digits + CORRECTED });
        out.ints(&self.corrections);
    }

    /// The inverse of [`Self::write`], for so many values.
    pub fn read(count: usize, input: &mut Reader) -> Result<Self> {
        let is_known = |digits: u8| usize::from(digits) < POWERS_OF_TEN.len();
        match input.u8()? {
            digits if is_known(digits % THROUGH_FLOAT) || digits == BIT_PATTERNS => {
                Ok(Self { digits, corrections: Vec::new() })
            }
            tag @ CORRECTED.. if is_known(tag - CORRECTED) => {
                Ok(Self { digits: tag - CORRECTED, corrections: input.ints(count)? })
            }
            _ => Err(corrupt("its doubles have no known coding")),
        }
    }
}

#[multiversion(targets = "simd")]
fn quotients(wholes: &[i64], power: f64) -> Vec<f64> {
    let mut quotients = vec![0.0; wholes.len()];
    for (quotient, &whole) in quotients.iter_mut().zip(wholes) {
        *quotient = whole as f64 / power;
    }
    quotients
}

fn rounded_to_float(whole: i64, power: f64) -> f64 {
    ((whole as f64 / power) as f32).into()
}

fn correction(value: f64, whole: i64, power: f64) -> i64 {
    value.to_bits().wrapping_sub((whole as f64 / power).to_bits()) as i64
}

impl Writer {
    /// A whole column of doubles, exact to the bit. Its length is not written.
    pub fn floats(&mut self, values: &[f64]) {
        let (scale, wholes) = Scale::of(values);
        scale.write(self);
        self.ints(&wholes);
    }

    /// A whole column of wide integers. Its length is not written.
    pub(crate) fn i128s(&mut self, values: &[i128]) {
        let (low_halves, is_wide) = narrowed(values);
        self.u8(is_wide.into());
        self.ints(&low_halves);
        if is_wide {
            self.ints(&values.iter().map(|&value| high_half(value)).collect::<Vec<_>>());
        }
    }
}

/// The low halves of wide integers, and whether any of them needs its high half too.
#[multiversion(targets = "simd")]
pub(crate) fn narrowed(values: &[i128]) -> (Vec<i64>, bool) {
    let mut low_halves = vec![0; values.len()];
    let mut high_bits = 0;
    for (low_half, &value) in low_halves.iter_mut().zip(values) {
        *low_half = value as i64;
        high_bits |= high_half(value);
    }
    (low_halves, high_bits != 0)
}

/// What is left of a value over its signed low half: nothing, if it fits 64 bits.
#[inline(always)]
pub(crate) fn high_half(value: i128) -> i64 {
    ((value >> 64) as i64).wrapping_sub(value as i64 >> 63)
}

impl Reader<'_> {
    /// The inverse of [`Writer::floats`].
    pub fn floats(&mut self, count: usize) -> Result<Vec<f64>> {
        let scale = Scale::read(count, self)?;
        Ok(scale.doubles(self.ints(count)?))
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
