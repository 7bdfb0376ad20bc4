//! Decimal floating point, for the values that PostgreSQL computes as a `NUMERIC` of no fixed scale.
//!
//! A mean, a variance or a root of exact numbers may be of any size, so no `DECIMAL(p,s)` suits it.
//! A double does, but it cannot hold 1.2345, and so misses the halves that a bill is rounded at.
//! A [`Numeric`] has 35 decimal digits and an exponent. It is packed into one integer of 38 digits
//! whose order and equality are the value's, so whatever sorts, groups, joins or sends a
//! `DECIMAL(38,0)` does the same for it. It has no NaN and no infinity: what is out of range is `None`.

mod functions;
mod moment;

use std::{fmt, ops::Neg, sync::LazyLock};

use arrow::datatypes::{DataType, i256};
use dashu_int::{
    IBig,
    ops::{BitTest, UnsignedAbs},
};
pub use moment::Moment;
pub(crate) use moment::{Totals, finish};

const DIGITS: i32 = 35;
/// One more than the greatest mantissa. Above it, a packed value has its biased magnitude.
const MANTISSAS: i128 = 10i128.pow(DIGITS as u32);
/// The first digit of a value stands for a power of ten from `-BIAS` to `BIAS - 1`.
const BIAS: i32 = 500;

/// A quotient has this many more places than PostgreSQL gives it. They make it exact enough to become
/// the nearest double. And since the digits of thirds, sevenths, ninths, elevenths and thirteenths
/// repeat after twelve places, such a quotient is rounded in the same direction as there.
const GUARD_PLACES: i32 = 12;

static POWERS: LazyLock<Vec<i256>> = LazyLock::new(|| {
    Vec::from_iter(std::iter::successors(Some(i256::ONE), |power| power.checked_mul(10.into())))
});

/// A decimal number of 35 significant digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Numeric(i128);

/// What becomes of the digits that are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// To the nearer neighbour, and a half away from zero.
    Nearest,
    /// To the neighbour that is nearer to zero.
    TowardZero,
    /// To the lesser neighbour.
    Down,
    /// To the greater neighbour.
    Up,
}

impl Numeric {
    /// The type of a column of [packed](Self::packed) values.
    pub const PACKED: DataType = DataType::Decimal128(38, 0);
    /// Zero.
    pub const ZERO: Self = Self(0);
    /// One.
    pub const ONE: Self = Self(BIAS as i128 * MANTISSAS + MANTISSAS / 10);

    /// `digits` × 10^`exponent`, rounded.
    pub fn new(digits: i128, exponent: i32) -> Option<Self> {
        let Some(first) = digits.unsigned_abs().checked_ilog10() else { return Some(Self::ZERO) };
        let Some(padding) = power(DIGITS - 1 - first as i32) else {
            return Self::of_wide(i256::from_i128(digits), exponent);
        };
        let magnitude = exponent.checked_add(first as i32 + BIAS)?;
        let packed = i128::from(magnitude.clamp(0, 2 * BIAS)) * MANTISSAS * digits.signum();
        (0..2 * BIAS).contains(&magnitude).then(|| Self(packed + digits * padding.as_i128()))
    }

    fn of_wide(digits: i256, exponent: i32) -> Option<Self> {
        let size = digits.checked_abs()?;
        let excess = (POWERS.partition_point(|power| *power <= size) as i32 - DIGITS).max(0);
        let kept = divided(digits, power(excess)?, Rounding::Nearest)?;
        Self::new(kept.to_i128()?, exponent.checked_add(excess)?)
    }

    fn of_big(digits: IBig, exponent: i32) -> Option<Self> {
        // Halves go away from zero, so digits past the first dropped one change nothing.
        let least_digits = ((&digits).unsigned_abs().bit_len().max(1) - 1) as f64 * 2f64.log10();
        let excess = (least_digits as usize).saturating_sub(DIGITS as usize + 1);
        let kept = digits / IBig::from(10).pow(excess);
        Self::new(kept.try_into().ok()?, exponent.checked_add(excess.try_into().ok()?)?)
    }

    /// Reads a number such as `-12.5e3`.
    pub fn parse(text: &str) -> Option<Self> {
        let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let unsigned = number.strip_prefix(['-', '+']).unwrap_or(number);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let mut exponent = i64::from(exponent.parse::<i32>().ok()?) - fraction.len() as i64;
        let mut digits = None;
        for digit in whole.chars().chain(fraction.chars()) {
            match (digits.unwrap_or(0), digit.to_digit(10)?) {
                (MANTISSAS.., _) => exponent += 1,
                (before, digit) => digits = Some(before * 10 + i128::from(digit)),
            }
        }
        let size = Self::new(digits?, exponent.try_into().ok()?)?;
        Some(if number.starts_with('-') { -size } else { size })
    }

    /// The inverse of [`Self::packed`].
    pub fn from_packed(packed: i128) -> Self {
        Self(packed)
    }

    /// An integer of at most 38 digits, which is the greater the greater the value is.
    pub fn packed(self) -> i128 {
        self.0
    }

    /// Its 35 digits, and the power of ten that the last stands for.
    fn parts(self) -> (i128, i32) {
        let magnitude = self.0 / MANTISSAS;
        (self.0 - magnitude * MANTISSAS, magnitude.abs() as i32 - BIAS - (DIGITS - 1))
    }

    /// The same without trailing zeros.
    fn shortest(self) -> (i128, i32) {
        let (mut digits, mut exponent) = self.parts();
        for zeros in [32, 16, 8, 4, 2, 1] {
            if digits.trailing_zeros() >= zeros && digits % 10i128.pow(zeros) == 0 {
                (digits, exponent) = (digits / 10i128.pow(zeros), exponent + zeros as i32);
            }
        }
        if digits == 0 { (0, 0) } else { (digits, exponent) }
    }

    /// How many digits it has, from the first to the last that is not zero.
    pub fn significant_digits(self) -> u32 {
        self.shortest().0.unsigned_abs().checked_ilog10().map_or(0, |first| first + 1)
    }

    /// The nearest double, which may be zero or infinite where the value is not.
    pub fn nearest_double(self) -> f64 {
        let (digits, exponent) = self.parts();
        format!("{digits}e{exponent}").parse().expect("digits and an exponent are a number")
    }

    /// The nearest double, unless the value is too large or too small for one.
    pub fn to_double(self) -> Option<f64> {
        let value = self.nearest_double();
        (value.is_finite() && (value == 0.0) == (self == Self::ZERO)).then_some(value)
    }

    /// The value in units of 10^-`places`, rounded.
    pub fn to_units(self, places: i32) -> Option<i128> {
        match self.round(places, Rounding::Nearest)?.shortest() {
            (0, _) => Some(0),
            (digits, exponent) => digits.checked_mul(power(exponent + places)?.to_i128()?),
        }
    }

    /// The value with at most so many places. A negative count rounds before the point.
    pub fn round(self, places: i32, rounding: Rounding) -> Option<Self> {
        let (digits, exponent) = self.parts();
        let last = -places.clamp(-2 * BIAS, 2 * BIAS);
        let Some(unit) = power((last - exponent).min(DIGITS + 1)) else { return Some(self) };
        Self::new(divided(i256::from_i128(digits), unit, rounding)?.as_i128(), last)
    }

    /// The value without its sign.
    pub fn abs(self) -> Self {
        self.max(-self)
    }

    /// The sum, rounded.
    pub fn plus(self, other: Self) -> Option<Self> {
        let [large, small] = if self.abs() < other.abs() { [other, self] } else { [self, other] };
        let ((high, high_exponent), (low, low_exponent)) = (large.parts(), small.parts());
        match high_exponent - low_exponent {
            gap if gap > DIGITS + 2 => Some(large),
            gap => Self::of_wide(shifted(high, gap)? + i256::from_i128(low), low_exponent),
        }
    }

    /// The product, rounded.
    pub fn times(self, other: Self) -> Option<Self> {
        let ((left, left_exponent), (right, right_exponent)) = (self.parts(), other.parts());
        let product = i256::from_i128(left).wrapping_mul(i256::from_i128(right));
        Self::of_wide(product, left_exponent + right_exponent)
    }

    /// The quotient, rounded to [its places](Self::quotient_places).
    pub fn over(self, divisor: Self) -> Option<Self> {
        let ((top, top_exponent), (bottom, bottom_exponent)) = (self.parts(), divisor.parts());
        if top == 0 {
            return (bottom != 0).then_some(Self::ZERO);
        }
        let places = self.quotient_places(divisor);
        let top = shifted(top, top_exponent - bottom_exponent + places)?;
        Self::of_wide(divided(top, i256::from_i128(bottom), Rounding::Nearest)?, -places)
    }

    /// How many places a quotient keeps. As in PostgreSQL, that changes only with each factor of 10,000
    /// in its size. So 10⅔ and 1⅙ end at the same place, and their difference is exactly 9.5.
    fn quotient_places(self, divisor: Self) -> i32 {
        // The place and the value of the first digit in base 10,000.
        let first_group = |value: Self| {
            let (digits, exponent) = value.parts();
            let magnitude = exponent + DIGITS - 1;
            let later_digits = DIGITS - 1 - magnitude.rem_euclid(4);
            (magnitude.div_euclid(4), digits.abs() / 10i128.pow(later_digits as u32))
        };
        let ((top_place, top), (bottom_place, bottom)) = (first_group(self), first_group(divisor));
        let weight = top_place - bottom_place - i32::from(top <= bottom);
        let of_operands = -self.shortest().1.min(divisor.shortest().1);
        let most = DIGITS - 1 - (self.parts().1 - divisor.parts().1);
        ((16 - 4 * weight).max(0) + GUARD_PLACES).max(of_operands).min(most)
    }

    /// What is left when the divisor is taken away as often as it fits. It has the dividend's sign.
    pub fn remainder(self, divisor: Self) -> Option<Self> {
        let ((top, top_exponent), (bottom, bottom_exponent)) =
            (self.shortest(), divisor.shortest());
        let exponent = top_exponent.min(bottom_exponent);
        let aligned = |digits: i128, own: i32| scaled(digits.into(), own - exponent);
        let bottom = (bottom != 0).then(|| aligned(bottom, bottom_exponent))?;
        Self::of_big(aligned(top, top_exponent) % bottom, exponent)
    }
}

impl Neg for Numeric {
    type Output = Self;

    fn neg(self) -> Self {
        Self(self.0.wrapping_neg())
    }
}

/// All its digits, without an exponent.
impl fmt::Display for Numeric {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (digits, exponent) = self.shortest();
        let (sign, zeros) = (if digits < 0 { "-" } else { "" }, exponent.unsigned_abs() as usize);
        if exponent >= 0 {
            return write!(out, "{digits}{}", "0".repeat(zeros));
        }
        let padded = format!("{:01$}", digits.unsigned_abs(), zeros + 1);
        let (whole, fraction) = padded.split_at(padded.len() - zeros);
        write!(out, "{sign}{whole}.{fraction}")
    }
}

/// 10 to a power from 0 to 76.
fn power(exponent: i32) -> Option<i256> {
    POWERS.get(usize::try_from(exponent).ok()?).copied()
}

fn shifted(digits: i128, zeros: i32) -> Option<i256> {
    i256::from_i128(digits).checked_mul(power(zeros)?)
}

/// `value` × 10^`exponent`, without its fraction.
fn scaled(value: IBig, exponent: i32) -> IBig {
    let unit = IBig::from(10).pow(exponent.unsigned_abs() as usize);
    if exponent < 0 { value / unit } else { value * unit }
}

fn divided(dividend: i256, divisor: i256, rounding: Rounding) -> Option<i256> {
    let quotient = dividend.checked_div(divisor)?;
    let remainder = dividend - quotient.wrapping_mul(divisor);
    let outward = remainder.signum() * divisor.signum();
    let goes_outward = match rounding {
        Rounding::Nearest => (remainder + remainder).wrapping_abs() >= divisor.wrapping_abs(),
        Rounding::TowardZero => false,
        Rounding::Down => outward.is_negative(),
        Rounding::Up => outward.is_positive(),
    };
    Some(if goes_outward { quotient + outward } else { quotient })
}
