//! Sums that are never rounded.
//!
//! Floating-point addition depends on its order, so a sum that is merged through a tree would
//! change with the tree. Here a [`Total`] takes every value, or its square, without loss. It is
//! read out as a [`Dyadic`], on which the statistics are plain algebra, rounded once at the end.

mod bins;
mod doubles;
mod dyadic;
mod fixed_point;
mod integers;
mod products;

pub use doubles::Doubles;
pub use dyadic::{Dyadic, read_each, rounded_quotient, write_each};
pub use fixed_point::FixedPointSums;
pub use integers::{NarrowIntegers, WideIntegers};
pub use products::Products;

use crate::value::{Raw, Value};

/// A running sum with space for 2^63 values or their squares.
pub trait Total: Default + Clone + Send + Sync + 'static {
    /// What it adds up.
    type Value: Value;

    /// Whether some values are not finite. Those are left out of the total.
    const HAS_SPECIALS: bool = false;

    /// Adds the finite values, and says which others there were.
    fn add(&mut self, values: &[Raw<'_, Self::Value>]) -> Specials;

    /// Adds the squares of the finite values.
    fn add_squares(&mut self, values: &[Raw<'_, Self::Value>]);

    /// Adds a total of integers that was taken elsewhere. A total of doubles is never asked to.
    fn add_integer(&mut self, _total: i128) {
        unreachable!("doubles have no totals in 128 bits");
    }

    /// Adds another total.
    fn merge(&mut self, other: &Self);

    /// The memory that it owns.
    fn heap_bytes(&self) -> usize {
        0
    }

    /// Its value, if it is an integer that fits.
    fn to_i128(&self) -> Option<i128> {
        self.to_dyadic().mantissa.try_into().ok()
    }

    /// Its value.
    fn to_dyadic(&self) -> Dyadic;

    /// The total with that value, if there can be one.
    fn from_dyadic(value: &Dyadic) -> Option<Self>;

    /// The mantissa and the exponent of [`Self::to_dyadic`], if they are quickly seen to be small.
    fn to_short(&self) -> Option<(i128, i64)>;

    /// [`Self::from_dyadic`] for a mantissa of one word.
    fn from_short(mantissa: i64, exponent: i64) -> Option<Self>;
}

/// Which infinities were seen. A NaN counts as both, since it has the same effect on a sum.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Specials(pub u8);

impl Specials {
    const POSITIVE: u8 = 1;
    const NEGATIVE: u8 = 2;

    fn of(special: f64) -> Self {
        Self(match special {
            f64::INFINITY => Self::POSITIVE,
            f64::NEG_INFINITY => Self::NEGATIVE,
            _ => Self::POSITIVE | Self::NEGATIVE,
        })
    }

    /// Takes in what others have seen.
    pub fn include(&mut self, other: Self) {
        self.0 |= other.0;
    }

    /// What any sum with these in it comes to, unless there are none.
    pub fn sum(self) -> Option<f64> {
        match self.0 {
            0 => None,
            Self::POSITIVE => Some(f64::INFINITY),
            Self::NEGATIVE => Some(f64::NEG_INFINITY),
            _ => Some(f64::NAN),
        }
    }
}
