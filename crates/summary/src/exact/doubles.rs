//! A total of doubles that loses nothing: a superaccumulator.
//!
//! A double is an integer times a power of two, so a sum of doubles is one very long fixed-point
//! number. It is kept in bins that stand 32 bits apart. Each is 128 bits wide, so a value goes into
//! a single bin with no carry, and a bin only passes its excess up after billions of values. Only
//! the bins between the smallest and largest magnitude seen exist: one or two for ordinary data,
//! where the whole range of squares would take over 130.

use std::iter;

use num_bigint::BigInt;

use super::{Dyadic, Specials, Total};
use crate::value::double_of_key;

const BIN_BITS: i32 = 32;
/// No bit of a total lies outside: squares run from 2^-2148 to 2^2048, and there may be 2^63.
const LOWEST_BIT: i64 = -2148;
const HIGHEST_BIT: i64 = 2048 + 63;

/// So many values of 53 bits, each shifted by less than so many bits, have a sum that fits 127 bits.
const MOST_WINDOW_VALUES: usize = 1 << 24;
const WINDOW_BITS: i32 = 48;
const WINDOW_FROM_VALUES: usize = 8;

/// Σ `bins[i]` · 2^(32 · (`first` + i)).
#[derive(Clone, Default)]
pub struct Doubles {
    bins: Box<[i128]>,
    first: i32,
}

impl Doubles {
    /// Adds `sum` · 2^`exponent`.
    #[inline]
    pub fn add_fixed_point(&mut self, sum: i128, exponent: i32) {
        self.add_scaled(sum < 0, sum.unsigned_abs() as u64, exponent);
        self.add_scaled(sum < 0, (sum.unsigned_abs() >> 64) as u64, exponent + 64);
    }

    /// Adds ±`magnitude` · 2^`exponent`.
    #[inline(always)]
    pub(super) fn add_scaled(&mut self, negative: bool, magnitude: u64, exponent: i32) {
        if magnitude != 0 {
            let amount = i128::from(magnitude) << exponent.rem_euclid(BIN_BITS);
            self.add_to_bin(exponent.div_euclid(BIN_BITS), if negative { -amount } else { amount });
        }
    }

    #[inline(always)]
    fn add_to_bin(&mut self, bin: i32, amount: i128) {
        let slot = self.bins.get_mut((bin - self.first) as usize);
        match slot.and_then(|slot| Some((slot.checked_add(amount)?, slot))) {
            Some((sum, slot)) => *slot = sum,
            None => self.make_room_and_add(bin, amount),
        }
    }

    /// The bin is missing, or full.
    #[cold]
    fn make_room_and_add(&mut self, bin: i32, amount: i128) {
        if let Some(full) = self.bins.get_mut((bin - self.first) as usize) {
            let low = |number: i128| i128::from(number as u32);
            let carry = (*full >> BIN_BITS) + (amount >> BIN_BITS);
            *full = low(*full) + low(amount);
            return self.add_to_bin(bin + 1, carry);
        }
        if self.bins.is_empty() {
            self.first = bin;
        }
        let zeros = |count: i32| iter::repeat_n(0, count.max(0) as usize);
        let above = zeros(bin + 1 - self.first - self.bins.len() as i32);
        self.bins = zeros(self.first - bin).chain(self.bins.iter().copied()).chain(above).collect();
        self.first = self.first.min(bin);
        self.bins[(bin - self.first) as usize] = amount;
    }
}

/// The integer and the power of two whose product is the magnitude of a finite double.
pub(super) fn split(double: f64) -> (u64, i32) {
    let (biased, fraction) = (double.abs().to_bits() >> 52, double.to_bits() & ((1 << 52) - 1));
    (fraction | u64::from(biased > 0) << 52, biased.max(1) as i32 - 1075)
}

impl Total for Doubles {
    type Value = i64;
    const HAS_SPECIALS: bool = true;

    #[inline]
    fn add(&mut self, keys: &[i64]) -> Specials {
        let mut specials = Specials::default();
        // Nearly all values fall within one window of exponents, and are summed there in a register.
        let lowest = keys.first().map_or(0, |&key| split(double_of_key(key)).1 - WINDOW_BITS / 2);
        let has_window = (WINDOW_FROM_VALUES..=MOST_WINDOW_VALUES).contains(&keys.len());
        let window_bits = if has_window { WINDOW_BITS as u32 } else { 0 };
        let mut window = 0i128;
        for double in keys.iter().map(|&key| double_of_key(key)) {
            if double.is_finite() {
                let (magnitude, exponent) = split(double);
                let shift = (exponent - lowest) as u32;
                if shift < window_bits {
                    let signed = if double < 0.0 { -(magnitude as i64) } else { magnitude as i64 };
                    window += i128::from(signed) * i128::from(1i64 << shift);
                } else {
                    self.add_scaled(double < 0.0, magnitude, exponent);
                }
            } else {
                specials.include(Specials::of(double));
            }
        }
        self.add_fixed_point(window, lowest);
        specials
    }

    #[inline]
    fn add_squares(&mut self, keys: &[i64]) {
        for double in keys.iter().map(|&key| double_of_key(key)).filter(|d| d.is_finite()) {
            let (magnitude, exponent) = split(double);
            let (low, high) = magnitude.carrying_mul(magnitude, 0);
            self.add_scaled(false, low, 2 * exponent);
            self.add_scaled(false, high, 2 * exponent + 64);
        }
    }

    fn merge(&mut self, other: &Self) {
        for (bin, &amount) in (other.first..).zip(&other.bins).filter(|(_, amount)| **amount != 0) {
            self.add_to_bin(bin, amount);
        }
    }

    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.bins)
    }

    fn to_dyadic(&self) -> Dyadic {
        let mantissa = self.bins.iter().rfold(BigInt::ZERO, |above, bin| (above << BIN_BITS) + bin);
        Dyadic::new(mantissa, (self.first * BIN_BITS).into()).shortest()
    }

    fn from_dyadic(value: &Dyadic) -> Option<Self> {
        let value = value.clone().shortest();
        if value.exponent < LOWEST_BIT
            || value.exponent + value.mantissa.bits() as i64 > HIGHEST_BIT
        {
            return None;
        }
        let mut total = Self::default();
        let exponents = (value.exponent as i32..).step_by(64);
        for (digit, exponent) in value.mantissa.iter_u64_digits().zip(exponents) {
            total.add_scaled(value.is_negative(), digit, exponent);
        }
        Some(total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_bin_carries_into_the_next() {
        for negative in [false, true] {
            let mut total = Doubles::default();
            total.add_scaled(negative, u64::MAX, 31);
            let one = total.to_dyadic();
            for _ in 0..200 {
                total.merge(&total.clone());
            }
            let many = total.to_dyadic();
            assert_eq!((many.mantissa, many.exponent), (one.mantissa, one.exponent + 200));
        }
    }
}
