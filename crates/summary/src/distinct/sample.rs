//! Distinct counts of which most values are counted exactly, so that a sample of the rest will do.
//!
//! A sample has the values whose coupons are above some level. So all nodes choose the same ones, a sparser
//! sample lies within a denser, and the samples of some sets merge into a sample of their union.
//!
//! To count s values by one in k adds a variance of (k − 1)s. Beside 40,000 values that are counted
//! exactly, 800 others can so travel as 50, for a standard error of 0.3%.

use super::coupon::Coupon;

/// The standard error that a part of a count may spend, as a share of its own exact values.
const ERROR_OF_A_PART: f64 = 0.004;
/// That of the whole count, where other parts may have had no exact values. The sketch of a sample that
/// errs so much adds 0.45% at most, and 2% at 99% allows 0.77% for both.
const ERROR_OF_THE_WHOLE: f64 = 0.0055;
/// A smaller sample would spare few bytes, and its error would be far from normal.
const FEWEST_VALUES: u64 = 16;

/// Which share of the values a sample has. The default is all, and a greater one is sparser.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SampleRate {
    halvings: u8,
}

impl SampleRate {
    const MOST_HALVINGS: u8 = 8;

    /// The sparsest for a part of a count that has so many values to sample, and so many exact ones.
    pub fn for_part(values: u64, exact: u64) -> Self {
        let rates = (1..=Self::MOST_HALVINGS).map(|halvings| Self { halvings });
        let will_do = |rate: &Self| {
            values >= FEWEST_VALUES * rate.one_in()
                && rate.error(values) <= ERROR_OF_A_PART * exact as f64
        };
        rates.take_while(will_do).last().unwrap_or_default()
    }

    /// Whether a count of at least `total` keeps its bound, if at most so many of its values go by the sample.
    pub fn will_do(self, values: u64, total: u64) -> bool {
        self.error(values) <= ERROR_OF_THE_WHOLE * total as f64
    }

    /// About how many of so many values are not in the sample.
    pub fn left_out(self, values: u64) -> u64 {
        values - values / self.one_in()
    }

    /// Whether any value is left out.
    pub fn is_partial(self) -> bool {
        self.halvings > 0
    }

    /// Its form on the wire.
    pub fn halvings(self) -> i64 {
        self.halvings.into()
    }

    /// The inverse of [`Self::halvings`].
    pub fn of_halvings(halvings: i64) -> Option<Self> {
        let halvings = u8::try_from(halvings).ok().filter(|&it| it <= Self::MOST_HALVINGS)?;
        Some(Self { halvings })
    }

    pub(super) fn one_in(self) -> u64 {
        1 << self.halvings
    }

    /// If its value is in the sample, a coupon as a sketch of only the sample would have drawn it.
    pub(super) fn within_sample(self, coupon: Coupon) -> Option<Coupon> {
        let level = coupon.level().checked_sub(self.halvings).filter(|&level| level > 0)?;
        Some(Coupon::new(coupon.slot(), level.into()))
    }

    fn error(self, values: u64) -> f64 {
        ((self.one_in() - 1) as f64 * values as f64).sqrt()
    }
}
