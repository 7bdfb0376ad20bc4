//! A total of doubles that loses nothing.
//!
//! A double is an integer times a power of two, so a sum of doubles is a long fixed-point number.
//! The values of one group are nearly always of like magnitude. So a total holds 191 bits of that
//! number in place, around the first value that it was given, and a row touches one cache line.
//! Whatever falls outside them goes to a [superaccumulator](Bins) on the heap.

use dashu_int::IBig;

use super::{Dyadic, Specials, Total, bins::Bins};
use crate::value::double_of_key;

const MANTISSA_BITS: i32 = f64::MANTISSA_DIGITS as i32;
/// The bits that are held in place reach this far below the last bit of the first value.
const MARGIN_BITS: i32 = 40;
/// The base of a total that has had no value. Every exponent is far above it.
const NO_BASE: i32 = -1 << 20;
/// No bit of a total lies outside: squares run from 2^-2148 to 2^2048, and there may be 2^63.
const LOWEST_BIT: i64 = -2148;
const HIGHEST_BIT: i64 = 2048 + 63;

/// So many values of 53 bits, each shifted by less than so many bits, have a sum that fits 127 bits.
const MOST_WINDOW_VALUES: usize = 1 << 24;
const WINDOW_BITS: i32 = 48;
const WINDOW_FROM_VALUES: usize = 8;

/// (`near[0]` + `near[1]` · 2^64) · 2^`base` + `far`.
#[derive(Clone)]
pub struct Doubles {
    near: [i128; 2],
    base: i32,
    far: Option<Box<Bins>>,
}

impl Default for Doubles {
    fn default() -> Self {
        Self { near: [0; 2], base: NO_BASE, far: None }
    }
}

impl Doubles {
    /// Adds `sum` · 2^`exponent`.
    #[inline]
    pub fn add_fixed_point(&mut self, sum: i128, exponent: i32) {
        if sum != 0 {
            let zeros = sum.trailing_zeros();
            let magnitude = sum.unsigned_abs() >> zeros;
            let exponent = exponent + zeros as i32;
            self.add_scaled(sum < 0, magnitude as u64, exponent);
            self.add_scaled(sum < 0, (magnitude >> 64) as u64, exponent + 64);
        }
    }

    /// Adds ±`magnitude` · 2^`exponent`.
    #[inline(always)]
    pub(super) fn add_scaled(&mut self, negative: bool, magnitude: u64, exponent: i32) {
        let offset = (exponent - self.base) as usize;
        let amount = i128::from(magnitude) << (offset % 64);
        let amount = if negative { -amount } else { amount };
        match self
            .near
            .get_mut(offset / 64)
            .and_then(|near| Some((near.checked_add(amount)?, near)))
        {
            Some((sum, near)) => *near = sum,
            None if magnitude == 0 => {}
            None => self.make_space_and_add(negative, magnitude, exponent),
        }
    }

    /// The total has no base yet, or the value lies outside the bits in place, or those are full.
    #[cold]
    fn make_space_and_add(&mut self, negative: bool, magnitude: u64, exponent: i32) {
        if self.base == NO_BASE {
            let top = exponent + magnitude.ilog2() as i32 + 1;
            self.base = exponent.min(top - MANTISSA_BITS) - MARGIN_BITS;
            return self.add_scaled(negative, magnitude, exponent);
        }
        if !(0..128).contains(&(exponent - self.base)) {
            return self.far.get_or_insert_default().add_scaled(negative, magnitude, exponent);
        }
        // An amount is at most 2^127 − 2^63 in magnitude, so it fits beside what is left in a word that has carried.
        let word = (exponent - self.base) as usize / 64;
        let left = self.near[word] as i64;
        let carry = (self.near[word] >> 64) - i128::from(left >> 63);
        self.near[word] = left.into();
        self.add_scaled(carry < 0, carry.unsigned_abs() as u64, self.base + 64 * (word as i32 + 1));
        self.add_scaled(negative, magnitude, exponent);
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

    #[inline(always)]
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
            if self.base == NO_BASE && magnitude != 0 {
                self.base = 2 * exponent - MARGIN_BITS;
            }
            let square = u128::from(magnitude) * u128::from(magnitude);
            self.add_scaled(false, square as u64 % (1 << MANTISSA_BITS), 2 * exponent);
            self.add_scaled(false, (square >> MANTISSA_BITS) as u64, 2 * exponent + MANTISSA_BITS);
        }
    }

    #[inline]
    fn merge(&mut self, other: &Self) {
        if self.base == NO_BASE {
            return self.clone_from(other);
        }
        self.add_fixed_point(other.near[0], other.base);
        self.add_fixed_point(other.near[1], other.base + 64);
        if let Some(far) = &other.far {
            self.far.get_or_insert_default().merge(far);
        }
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        self.far.as_ref().map_or(0, |far| far.boxed_bytes())
    }

    fn to_dyadic(&self) -> Dyadic {
        if let Some((mantissa, exponent)) = self.to_short() {
            return Dyadic::new(mantissa, exponent);
        }
        let mantissa = (IBig::from(self.near[1]) << 64) + self.near[0];
        let near = Dyadic::new(mantissa, self.base.into()).shortest();
        match &self.far {
            Some(far) => (near + far.to_dyadic()).shortest(),
            None => near,
        }
    }

    #[inline]
    fn to_short(&self) -> Option<(i128, i64)> {
        let high = self.near[1].checked_mul(1 << 64).filter(|_| self.far.is_none())?;
        Some(match high.checked_add(self.near[0])? {
            0 => (0, 0),
            sum => (
                sum >> sum.trailing_zeros(),
                i64::from(self.base) + i64::from(sum.trailing_zeros()),
            ),
        })
    }

    #[inline]
    fn from_short(mantissa: i64, exponent: i64) -> Option<Self> {
        if !(LOWEST_BIT..=HIGHEST_BIT - 64).contains(&exponent) {
            return Self::from_dyadic(&Dyadic::new(mantissa, exponent));
        }
        let mut total = Self::default();
        total.add_scaled(mantissa < 0, mantissa.unsigned_abs(), exponent as i32);
        Some(total)
    }

    fn from_dyadic(value: &Dyadic) -> Option<Self> {
        let value = value.clone().shortest();
        if value.exponent < LOWEST_BIT || value.exponent + value.bits() > HIGHEST_BIT {
            return None;
        }
        let mut total = Self::default();
        let exponents = (value.exponent as i32..).step_by(64);
        for (&digit, exponent) in value.digits().iter().zip(exponents) {
            total.add_scaled(value.is_negative(), digit, exponent);
        }
        Some(total)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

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

    #[test]
    fn the_largest_amounts_of_either_sign_are_summed_exactly_at_every_offset() {
        let mut random = SmallRng::seed_from_u64(1);
        for spread in [1, 64, 130, 300] {
            for negative_share in [0.0, 0.5, 1.0] {
                let mut total = Doubles::default();
                let mut expected = Dyadic::default();
                for _ in 0..3000 {
                    let negative = random.random_bool(negative_share);
                    let magnitude = [u64::MAX, 1 << 63, random.random()][random.random_range(0..3)];
                    let exponent = random.random_range(0..spread);
                    total.add_scaled(negative, magnitude, exponent);
                    let amount = Dyadic::new(magnitude, exponent.into());
                    expected = if negative { expected - amount } else { expected + amount };
                }
                assert!((total.to_dyadic() - expected).mantissa.is_zero());
            }
        }
    }
}
