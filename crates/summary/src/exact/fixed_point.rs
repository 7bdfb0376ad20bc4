//! Exact sums of doubles for many groups in one pass, where the doubles are of like magnitude.
//!
//! Such doubles are all whole multiples of one power of two, with at most 93 bits. Each is split into
//! a high and a low integer of 47 bits, and those are summed in 64. No shift or branch is needed for
//! that: adding a constant with the right exponent rounds a double to a multiple of a chosen power of
//! two, and leaves the multiple in the last bits of the sum.

use arrow::buffer::NullBuffer;
use multiversion::multiversion;

/// A half is at most 2 to one less than this power in magnitude, so the sum of 2^16 fits 63 bits.
const HALF_BITS: i32 = 47;
const MOST_ROWS: usize = 1 << 16;
const FRACTION_BITS: i32 = f64::MANTISSA_DIGITS as i32 - 1;
/// Far from these exponents a constant would overflow or be subnormal. They exclude NaN and infinity.
const EXPONENTS: std::ops::Range<i32> = -800..800;

/// For each of some sets, how many values it has and their sum in units of 2^`exponent`.
pub struct FixedPointSums {
    pub counts: Vec<u32>,
    pub sums: Vec<i128>,
    pub exponent: i32,
}

impl FixedPointSums {
    /// Row i belongs to set `sets[i]`, and `sizes` has the number of rows in each. It is `None` if the
    /// values, those under NULLs included, are too many or lie too far apart.
    pub fn of(
        values: &[f64],
        nulls: Option<&NullBuffer>,
        (sets, sizes): (&[u32], &[u32]),
    ) -> Option<Self> {
        let (least, greatest) = exponents(values);
        // Every value is below 2^(greatest + 1), and its last bit is worth at least 2^(least - 52).
        let high = Rounder::to(greatest + 2 - HALF_BITS);
        let exponent = greatest + 2 - 2 * HALF_BITS;
        let low = Rounder::to(exponent);
        let is_exact = EXPONENTS.contains(&greatest) && exponent <= least - FRACTION_BITS;
        if !is_exact || values.len() > MOST_ROWS {
            return None;
        }
        let split = |value: f64| {
            let (high_half, rest) = high.round(value);
            [high_half, low.round(rest).0]
        };

        let mut counts = sizes.to_vec();
        let mut halves = vec![[0i64; 2]; sizes.len()];
        for (&set, &value) in sets.iter().zip(values) {
            let [high, low] = split(value);
            let sum = &mut halves[set as usize];
            *sum = [sum[0] + high, sum[1] + low];
        }
        for row in nulls.iter().flat_map(|it| Vec::from_iter((!it.inner()).set_indices())) {
            let set = sets[row] as usize;
            let [high, low] = split(values[row]);
            halves[set] = [halves[set][0] - high, halves[set][1] - low];
            counts[set] -= 1;
        }
        let join = |[high, low]: [i64; 2]| (i128::from(high) << HALF_BITS) + i128::from(low);
        Some(Self { counts, sums: halves.into_iter().map(join).collect(), exponent })
    }
}

/// A double whose last bit has a chosen worth, as it still has after a far smaller value is added.
#[derive(Clone, Copy)]
struct Rounder(f64);

impl Rounder {
    fn to(exponent: i32) -> Self {
        let biased = (exponent + FRACTION_BITS + f64::MAX_EXP - 1) as u64;
        Self(1.5 * f64::from_bits(biased << FRACTION_BITS))
    }

    /// The nearest whole multiple of the power of two, and exactly what is left of the value.
    #[inline(always)]
    fn round(self, value: f64) -> (i64, f64) {
        let shifted = value + self.0;
        (shifted.to_bits().wrapping_sub(self.0.to_bits()) as i64, value - (shifted - self.0))
    }
}

/// The least and the greatest exponent of the values that are not zero.
#[multiversion(targets = "simd")]
fn exponents(values: &[f64]) -> (i32, i32) {
    let mut least = u64::MAX;
    let mut greatest = 0;
    for value in values {
        let magnitude = value.abs().to_bits();
        least = least.min(magnitude.wrapping_sub(1));
        greatest = greatest.max(magnitude);
    }
    let exponent = |bits: u64| (bits >> FRACTION_BITS) as i32 - (f64::MAX_EXP - 1);
    (exponent(least.wrapping_add(1)), exponent(greatest))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::{
        exact::{Doubles, Total},
        value::Input,
    };

    /// Whether the values were summed. Every seventh is NULL.
    fn check(values: &[f64], set_count: u32) -> bool {
        let sets = Vec::from_iter((0..values.len() as u32).map(|row| row % set_count));
        let size = |set| sets.iter().filter(|&&it| it == set).count() as u32;
        let sizes = Vec::from_iter((0..set_count).map(size));
        let nulls = NullBuffer::from_iter((0..values.len()).map(|row| row % 7 != 6));
        let Some(found) = FixedPointSums::of(values, Some(&nulls), (&sets, &sizes)) else {
            return false;
        };
        for set in 0..set_count {
            let rows = nulls.valid_indices().filter(|&row| sets[row] == set);
            let own = arrow::array::Float64Array::from_iter_values(rows.map(|row| values[row]));
            let mut expected = Doubles::default();
            expected.add(&i64::read(&own, false).unwrap());
            let mut total = Doubles::default();
            total.add_fixed_point(found.sums[set as usize], found.exponent);
            let [total, expected] = [total, expected].map(|it| it.to_dyadic());
            assert_eq!((total.mantissa, total.exponent), (expected.mantissa, expected.exponent));
            assert_eq!(found.counts[set as usize] as usize, own.len());
        }
        true
    }

    #[test]
    fn sums_are_exact_up_to_the_widest_spread_and_refused_beyond() {
        let mut random = SmallRng::seed_from_u64(1);
        for spread in 0..60 {
            let lowest = random.random_range(-700..700);
            let value = |row: i32| {
                let exponent =
                    lowest + [0, spread, random.random_range(0..=spread)][row as usize % 3];
                let sign = [1.0, -1.0, 1.0, 0.0][random.random_range(0..4)];
                sign * random.random_range(1.0..2.0) * 2f64.powi(exponent)
            };
            assert_eq!(check(&Vec::from_iter((0..3000).map(value)), 5), spread <= 40, "{spread}");
        }
    }

    #[test]
    fn the_largest_halves_do_not_overflow() {
        let tie = 1.0 + 2f64.powi(-46);
        for value in [2f64.next_down(), -2f64.next_down(), tie, -tie] {
            assert!(check(&vec![value; MOST_ROWS], 1));
        }
        assert!(!check(&vec![1.0; MOST_ROWS + 1], 1));
    }

    #[test]
    fn special_and_extreme_values_are_refused() {
        for odd in [f64::NAN, f64::INFINITY, f64::MAX, f64::MIN_POSITIVE, 5e-324] {
            assert!(!check(&[1.0, odd], 1) && !check(&[odd, odd], 1));
        }
    }
}
