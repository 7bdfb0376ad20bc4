//! Ranges of integers that an expression cannot tell apart, as `date_trunc` cannot within an hour.

use std::ops::RangeInclusive;

/// Buckets of equal width, one of which starts at `origin`.
#[derive(Clone, Copy, Debug)]
pub struct Buckets {
    /// It is at least 1.
    pub width: i64,
    /// The start of any one of them.
    pub origin: i64,
}

impl Buckets {
    /// The bucket that a value lies in.
    pub(crate) fn around(self, value: i64) -> RangeInclusive<i64> {
        let distance = i128::from(value) - i128::from(self.origin);
        let offset = distance.rem_euclid(self.width.into()) as i64;
        value.saturating_sub(offset)..=value.saturating_add(self.width - 1 - offset)
    }

    /// How many of them a range of values touches.
    pub(crate) fn count_in(self, values: &RangeInclusive<i64>) -> usize {
        let first = *self.around(*values.start()).end();
        if *values.end() <= first {
            return 1;
        }
        let later = values.end().abs_diff(first).div_ceil(self.width as u64);
        (later as usize).saturating_add(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_end_where_the_integers_do() {
        let buckets = Buckets { width: 10, origin: 3 };
        assert_eq!(buckets.around(-8), -17..=-8);
        assert_eq!(buckets.around(i64::MAX), i64::MAX - 4..=i64::MAX);
        assert_eq!(buckets.around(i64::MIN), i64::MIN..=i64::MIN);
        assert_eq!([3..=12, 3..=13, 2..=22, 2..=23].map(|it| buckets.count_in(&it)), [1, 2, 3, 4]);
    }
}
