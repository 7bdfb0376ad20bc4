//! Totals of integers and decimals, in a fixed number of bits that no sum can exceed.
//!
//! The square of an `i64` is at most 2^126, so 2^63 of them fit in 192 bits with a sign. For an
//! `i128` the same takes 320. Nothing needs checking on the way, and only a result can overflow.

use dashu_int::IBig;

use super::{Dyadic, Specials, Total};
use crate::value::{Raw, Value};

/// A total of `i64` values.
pub type NarrowIntegers = Integer<3>;
/// A total of `i128` values.
pub type WideIntegers = Integer<5>;

/// Two's complement, with the lowest 64 bits first.
#[derive(Clone)]
pub struct Integer<const LIMBS: usize>([u64; LIMBS]);

impl<const LIMBS: usize> Default for Integer<LIMBS> {
    fn default() -> Self {
        Self([0; LIMBS])
    }
}

impl<const LIMBS: usize> Integer<LIMBS> {
    /// Adds the number that has `limbs` from position `at` up, and `sign` in every limb above.
    #[inline(always)]
    fn add_limbs(&mut self, at: usize, limbs: &[u64], sign: u64) {
        let mut carry = false;
        for (index, limb) in self.0[at..].iter_mut().enumerate() {
            (*limb, carry) = limb.carrying_add(limbs.get(index).copied().unwrap_or(sign), carry);
        }
    }

    #[inline(always)]
    fn add_signed(&mut self, value: i128) {
        self.add_limbs(0, &[value as u64, (value >> 64) as u64], (value >> 127) as u64);
    }

    #[inline(always)]
    fn add_digit_product(&mut self, at: usize, a: u64, b: u64) {
        let (low, high) = a.carrying_mul(b, 0);
        self.add_limbs(at, &[low, high], 0);
    }
}

impl<const LIMBS: usize> Total for Integer<LIMBS>
where
    Self: Width,
{
    type Value = <Self as Width>::Value;

    #[inline]
    fn add(&mut self, values: &[Raw<'_, Self::Value>]) -> Specials {
        self.add_each(values);
        Specials::default()
    }

    #[inline]
    fn add_squares(&mut self, values: &[Raw<'_, Self::Value>]) {
        self.add_each_squared(values);
    }

    #[inline]
    fn add_integer(&mut self, total: i128) {
        self.add_signed(total);
    }

    #[inline]
    fn merge(&mut self, other: &Self) {
        self.add_limbs(0, &other.0, 0);
    }

    fn to_i128(&self) -> Option<i128> {
        let low = (u128::from(self.0[1]) << 64 | u128::from(self.0[0])) as i128;
        self.0[2..].iter().all(|&limb| limb == (low >> 127) as u64).then_some(low)
    }

    fn to_dyadic(&self) -> Dyadic {
        let wide = || IBig::from_le_bytes(self.0.map(u64::to_le_bytes).as_flattened());
        Dyadic::new(self.to_i128().map_or_else(wide, IBig::from), 0)
    }

    #[inline]
    fn to_short(&self) -> Option<(i128, i64)> {
        Some((self.to_i128()?, 0))
    }

    #[inline]
    fn from_short(mantissa: i64, exponent: i64) -> Option<Self> {
        let mut total = Self::default();
        total.add_signed(mantissa.into());
        (exponent == 0).then_some(total)
    }

    fn from_dyadic(value: &Dyadic) -> Option<Self> {
        let mut total = Self::default();
        if value.exponent != 0 || value.bits() >= 64 * LIMBS as i64 {
            return None;
        }
        total.0.iter_mut().zip(value.digits()).for_each(|(limb, &digit)| *limb = digit);
        if value.is_negative() {
            total.0 = total.0.map(|limb| !limb);
            total.add_signed(1);
        }
        Some(total)
    }
}

/// All that differs between the two widths: the values, and the fastest way to take them in.
pub trait Width {
    type Value: Value;

    fn add_each(&mut self, values: &[Raw<'_, Self::Value>]);

    fn add_each_squared(&mut self, values: &[Raw<'_, Self::Value>]);
}

impl Width for NarrowIntegers {
    type Value = i64;

    #[inline]
    fn add_each(&mut self, values: &[i64]) {
        self.add_signed(values.iter().map(|&value| i128::from(value)).sum());
    }

    #[inline]
    fn add_each_squared(&mut self, values: &[i64]) {
        let (mut sum, mut carries) = (0u128, 0);
        for &value in values {
            let carry;
            (sum, carry) = sum.overflowing_add((i128::from(value) * i128::from(value)) as u128);
            carries += u64::from(carry);
        }
        self.add_limbs(0, &[sum as u64, (sum >> 64) as u64, carries], 0);
    }
}

impl Width for WideIntegers {
    type Value = i128;

    fn add_each(&mut self, values: &[i128]) {
        values.iter().for_each(|&value| self.add_signed(value));
    }

    fn add_each_squared(&mut self, values: &[i128]) {
        for value in values {
            let (low, high) = (value.unsigned_abs() as u64, (value.unsigned_abs() >> 64) as u64);
            self.add_digit_product(0, low, low);
            if high != 0 {
                self.add_digit_product(1, low, high);
                self.add_digit_product(1, low, high);
                self.add_digit_product(2, high, high);
            }
        }
    }
}
