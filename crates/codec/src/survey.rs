//! Passes over a column of integers that tell which codings are worth a try. Each is written so that
//! the compiler turns it into SIMD instructions, and takes a column of at least one value.

use arrow::buffer::{BooleanBuffer, Buffer};
use multiversion::multiversion;

/// A common step is guessed from so many values, and then tried on so many at a time.
const VALUES_A_TRIAL: usize = 64;

pub struct Profile {
    pub min: i64,
    pub max: i64,
    /// How many values differ from the one before.
    pub changes: usize,
}

#[multiversion(targets = "simd")]
pub fn profile(values: &[i64]) -> Profile {
    let mut profile = Profile { min: values[0], max: values[0], changes: 0 };
    if only_value(values).is_some() {
        return profile;
    }
    for (&before, &value) in values.iter().zip(&values[1..]) {
        profile.min = profile.min.min(value);
        profile.max = profile.max.max(value);
        profile.changes += usize::from(before != value);
    }
    profile
}

/// The positions of the bits that are set in a word.
pub struct SetBits(pub u64);

impl Iterator for SetBits {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let position = (self.0 != 0).then_some(self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(position)
    }
}

/// Where each run starts, and then where the last ends. A run goes on while each value `follows` the last.
#[inline(always)]
fn run_starts<T: Copy>(values: &[T], follows: impl Fn(T, T) -> bool) -> Vec<usize> {
    let mut starts = Vec::with_capacity(values.len() / 16 + 2);
    starts.push(0);
    for (chunk, (befores, afters)) in values.chunks(64).zip(values[1..].chunks(64)).enumerate() {
        // Each bit of the mask says that a run begins, so that only the runs cost a branch.
        let mut mask = 0u64;
        for (lane, (&before, &after)) in befores.iter().zip(afters).enumerate() {
            mask |= u64::from(!follows(before, after)) << lane;
        }
        SetBits(mask).for_each(|lane| starts.push(64 * chunk + lane + 1));
    }
    starts.push(values.len());
    starts
}

/// For each value, whether it is the first or `begins` a run after the one before it.
#[inline(always)]
fn beginnings(values: &[i64], begins: impl Fn(i64, i64) -> bool) -> BooleanBuffer {
    let (mut words, mut carry) = (Vec::with_capacity(values.len() / 64 + 2), 1);
    for (befores, afters) in values.chunks(64).zip(values[1..].chunks(64)) {
        let mut mask = 0u64;
        for (lane, (&before, &after)) in befores.iter().zip(afters).enumerate() {
            mask |= u64::from(begins(before, after)) << lane;
        }
        words.push((mask << 1 | carry).to_le());
        carry = mask >> 63;
    }
    words.push(carry.to_le());
    BooleanBuffer::new(Buffer::from_vec(words), 0, values.len())
}

/// For each of one or more values, whether it is the first or differs from the one before.
#[multiversion(targets = "simd")]
pub fn changes(values: &[i64]) -> BooleanBuffer {
    beginnings(values, |before, value| before != value)
}

/// The same for whether it is less.
#[multiversion(targets = "simd")]
pub fn falls(values: &[i64]) -> BooleanBuffer {
    beginnings(values, |before, value| value < before)
}

/// Where each run of consecutive numbers starts, and then where the last ends.
#[multiversion(targets = "simd")]
pub fn consecutive_runs(numbers: &[u32]) -> Vec<usize> {
    run_starts(numbers, |before, number| number == before.wrapping_add(1))
}

/// How many values are the same at the start of both.
#[multiversion(targets = "simd")]
pub fn common_start<T: PartialEq>(one: &[T], other: &[T]) -> usize {
    let mut common = 0;
    for (one, other) in one.chunks(32).zip(other.chunks(32)) {
        let mut differences = 0u64;
        for (lane, (one, other)) in one.iter().zip(other).enumerate() {
            differences |= u64::from(one != other) << lane;
        }
        if differences != 0 {
            return common + differences.trailing_zeros() as usize;
        }
        common += one.len().min(other.len());
    }
    common
}

/// The position of the first of some values that is the sought one. It looks at sixteen at a stroke.
#[multiversion(targets = "simd")]
pub fn position_of(values: &[i64], sought: i64) -> Option<usize> {
    let (whole, rest) = values.as_chunks::<16>();
    for (nth, lanes) in whole.iter().enumerate() {
        let mut are_equal = 0u16;
        for (lane, &value) in lanes.iter().enumerate() {
            are_equal |= u16::from(value == sought) << lane;
        }
        if are_equal != 0 {
            return Some(nth * 16 + are_equal.trailing_zeros() as usize);
        }
    }
    rest.iter().position(|&value| value == sought).map(|at| whole.len() * 16 + at)
}

/// The value that they all have, if there is one.
pub fn only_value<T: Copy + PartialEq>(values: &[T]) -> Option<T> {
    let (&first, rest) = values.split_first()?;
    (*rest == values[..rest.len()]).then_some(first)
}

/// The value and the length of each run of equal values.
#[multiversion(targets = "simd")]
pub fn runs(values: &[i64]) -> (Vec<i64>, Vec<i64>) {
    let starts = run_starts(values, |before, value| before == value);
    let heads = starts[..starts.len() - 1].iter().map(|&start| values[start]).collect();
    (heads, starts.array_windows().map(|[start, end]| (end - start) as i64).collect())
}

/// Whether values lie so much closer to their neighbours than to the ends of their range that their
/// differences may be shorter. Unordered values fail this, even if a few outliers widen the range.
#[multiversion(targets = "simd")]
pub fn is_smooth(values: &[i64], min: i64, max: i64) -> bool {
    let count = values.len() as u64;
    // Low bits are dropped until the sums are sure to fit.
    let shift = (u128::from(max.abs_diff(min)) * u128::from(count)) >> u64::BITS;
    let shift = u128::BITS - shift.leading_zeros();
    let range = max.abs_diff(min) >> shift;
    let mut above_min = values[0].abs_diff(min) >> shift;
    let mut travelled = 0;
    for (&before, &value) in values.iter().zip(&values[1..]) {
        above_min += value.wrapping_sub(min) as u64 >> shift;
        travelled += value.abs_diff(before) >> shift;
    }
    let below_max = range * count - above_min;
    // Even sorted values travel their whole range once.
    travelled.saturating_sub(range) <= above_min.min(below_max) / 4
}

/// The greatest common divisor of the values' distances from `min`.
#[multiversion(targets = "simd")]
pub fn common_step(values: &[i64], min: i64) -> u64 {
    let unit_of = |values: &[i64]| common_unit(values.iter().map(|value| value.abs_diff(min)));
    let (first, mut rest) = values.split_at(values.len().min(VALUES_A_TRIAL));
    let mut step = unit_of(first);
    while step > 1 && !rest.is_empty() {
        let divisor = Divisor::new(step);
        let divided =
            rest.chunks(VALUES_A_TRIAL).take_while(|some| divisor.divides(some, min)).count();
        rest = &rest[rest.len().min(divided * VALUES_A_TRIAL)..];
        step = gcd(step, unit_of(&rest[..rest.len().min(VALUES_A_TRIAL)]));
    }
    if step == 0 { unit_of(rest) } else { step }
}

/// How many steps each value lies above `min`. The step must be [common](common_step) to them.
#[multiversion(targets = "simd")]
pub fn multiples(values: &[i64], min: i64, step: u64) -> Vec<i64> {
    let divisor = Divisor::new(step);
    values.iter().map(|value| divisor.quotient(value.abs_diff(min)) as i64).collect()
}

/// Divides its multiples by one multiplication (Granlund and Montgomery, 1994).
struct Divisor {
    /// Of its odd part, modulo 2^64.
    inverse: u64,
    twos: u32,
    /// Any other number gives more than this.
    greatest_quotient: u64,
}

impl Divisor {
    fn new(divisor: u64) -> Self {
        let (twos, odd) = (divisor.trailing_zeros(), divisor >> divisor.trailing_zeros());
        // An odd number is its own inverse in three bits, and each of Newton's steps doubles those.
        let closer = |it: u64, _| it.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(it)));
        Self { inverse: (0..5).fold(odd, closer), twos, greatest_quotient: u64::MAX / divisor }
    }

    #[inline(always)]
    fn quotient(&self, multiple: u64) -> u64 {
        multiple.wrapping_mul(self.inverse).rotate_right(self.twos)
    }

    #[inline(always)]
    fn divides(&self, values: &[i64], min: i64) -> bool {
        let quotients = values.iter().map(|value| self.quotient(value.abs_diff(min)));
        quotients.fold(0, u64::max) <= self.greatest_quotient
    }
}

pub fn gcd(mut one: u64, mut other: u64) -> u64 {
    while one != 0 {
        (other, one) = (one, other % one);
    }
    other
}

/// The greatest number that divides all of these, or 0 if they are all 0.
pub fn common_unit(numbers: impl Iterator<Item = u64>) -> u64 {
    let mut unit = 0;
    for number in numbers {
        if number.checked_rem(unit) != Some(0) {
            unit = gcd(unit, number);
            if unit == 1 {
                break;
            }
        }
    }
    unit
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn steps_are_those_that_division_gives(
            base: i64,
            parts in prop::collection::vec((0..3u32, 0..4u32, 1..200i64), 1..6),
        ) {
            let part = |&(twos, power, count): &(u32, u32, i64)| {
                (0..count).map(move |nth| base / 2 + (((nth / 70 + nth % 3 * i64::from(power)) * 15i64.pow(power)) << (twos * 9)))
            };
            let values = Vec::from_iter(parts.iter().flat_map(part));
            let min = profile(&values).min;
            let step = common_unit(values.iter().map(|value| value.abs_diff(min)));
            prop_assert_eq!(common_step(&values, min), step);
            let divided = values.iter().map(|value| (value.abs_diff(min) / step.max(1)) as i64);
            prop_assert_eq!(multiples(&values, min, step.max(1)), Vec::from_iter(divided));
        }
    }
}
