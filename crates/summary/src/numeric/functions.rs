//! Roots, powers and logarithms of a [`Numeric`].
//!
//! Each is worked out to about twice the digits that are kept. So where the true value is a short
//! decimal, as the logarithm of 125 to the base 5 is, the result is exactly that.

use std::sync::LazyLock;

use dashu_int::{IBig, UBig, ops::SquareRoot};

use super::{BIAS, DIGITS, Numeric, scaled};

/// Logarithms and exponentials are computed on integers that have this many bits after the point.
const POINT: usize = 256;
/// A whole power up to this is multiplied out.
const MOST_FACTORS: i128 = 64;

static LN_10: LazyLock<IBig> = LazyLock::new(|| ln_up_to_ten(IBig::from(10) << POINT));

impl Numeric {
    /// The square root, if the value is not negative.
    pub fn sqrt(self) -> Option<Self> {
        let (digits, exponent) = self.parts();
        let zeros = DIGITS + 3 + exponent.rem_euclid(2);
        let root = UBig::try_from(scaled(digits.into(), zeros)).ok()?.sqrt();
        Self::of_big(root.into(), (exponent - zeros) / 2)
    }

    /// e to this power.
    pub fn exp(self) -> Option<Self> {
        exp(self.multiple_of(IBig::ONE << POINT))
    }

    /// The natural logarithm, if the value is positive.
    pub fn ln(self) -> Option<Self> {
        ratio(self.fixed_ln()?, IBig::ONE << POINT)
    }

    /// The logarithm to a base, if both are positive and the base is not 1.
    pub fn log(self, base: Self) -> Option<Self> {
        ratio(self.fixed_ln()?, base.fixed_ln()?)
    }

    /// Whether it has no fraction.
    pub fn is_whole(self) -> bool {
        self.shortest().1 >= 0
    }

    /// The value to a power, if that is a real number.
    pub fn power(self, exponent: Self) -> Option<Self> {
        if exponent.is_whole()
            && let Some(factors @ 0..=MOST_FACTORS) = exponent.to_units(0)
        {
            let (digits, own) = self.shortest();
            return Self::of_big(IBig::from(digits).pow(factors as usize), own * factors as i32);
        }
        if self == Self::ZERO {
            return (exponent > Self::ZERO).then_some(self);
        }
        let size = exp(exponent.multiple_of(self.abs().fixed_ln()?))?;
        match exponent.remainder(Self::new(2, 0)?)?.abs() {
            odd if self > Self::ZERO || odd == Self::ZERO => Some(size),
            odd => (odd == Self::ONE).then_some(-size),
        }
    }

    /// The product with a number in fixed point.
    fn multiple_of(self, fixed: IBig) -> IBig {
        let (digits, exponent) = self.shortest();
        scaled(fixed * digits, exponent)
    }

    fn fixed_ln(self) -> Option<IBig> {
        let (digits, exponent) = self.parts();
        let first = digits.checked_ilog10()? as i32;
        let mantissa = scaled(IBig::from(digits) << POINT, -first);
        Some(ln_up_to_ten(mantissa) + &*LN_10 * (exponent + first))
    }
}

fn ratio(top: IBig, bottom: IBig) -> Option<Numeric> {
    // The least logarithm is that of the number next to 1.
    let places = 2 * DIGITS + 8;
    (!bottom.is_zero()).then(|| Numeric::of_big(scaled(top, places) / bottom, -places))?
}

fn exp(fixed: IBig) -> Option<Numeric> {
    let tens = i32::try_from(&fixed / &*LN_10).ok().filter(|it| (-BIAS..=BIAS).contains(it))?;
    let mantissa = exp_of_small(fixed - &*LN_10 * tens);
    let places = DIGITS + 3;
    Numeric::of_big(scaled(mantissa, places) >> POINT, tens - places)
}

/// e^x for an x of at most ln 10 in size: Taylor's series of a small share of x, squared again and again.
fn exp_of_small(x: IBig) -> IBig {
    const HALVINGS: usize = 10;
    let (mut sum, mut term) = (IBig::ZERO, IBig::ONE << POINT);
    let mut index = 0u32;
    while !term.is_zero() {
        sum += &term;
        index += 1;
        term = ((term * &x) >> (POINT + HALVINGS)) / index;
    }
    (0..HALVINGS).fold(sum, |root, _| (&root * &root) >> POINT)
}

/// ln x for an x from 1 to 10. A double gives the first 40 bits, g. The rest is 2 artanh z for
/// z = (x − e^g) / (x + e^g), which is so small that three terms of its series suffice.
fn ln_up_to_ten(x: IBig) -> IBig {
    const GUESSED_BITS: usize = 40;
    let guess = (x.to_f64().value() / 2f64.powi(POINT as i32)).ln();
    let guess = IBig::from((guess * 2f64.powi(GUESSED_BITS as i32)) as i64);
    let guess = guess << (POINT - GUESSED_BITS);
    let reached = exp_of_small(guess.clone());
    let z = ((&x - &reached) << POINT) / (x + reached);
    let times_square = |power: &IBig| (power * &z * &z) >> (2 * POINT);
    let cube = times_square(&z);
    guess + (times_square(&cube) / 5u8 + cube / 3u8 + &z) * 2u8
}
