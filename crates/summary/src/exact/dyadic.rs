//! An integer of any size times a power of two: its algebra, its one rounding, and its wire form.
//!
//! Every group passes through this form to be sent or finished. Its integers take no allocation up to
//! 128 bits, which nearly all totals fit.

use std::ops::{Add, Mul, Sub};

use dashu_int::{
    IBig, Sign, UBig,
    ops::{BitTest, DivRem, SquareRoot, UnsignedAbs},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Error, Result};

use crate::wire;

/// The bits of a double's mantissa, and the place of the last bit of the least double.
const PRECISION: i64 = 53;
const LEAST_EXPONENT: i64 = -1074;
/// Well beyond any total, so that what is decoded is cheap to compute with before it is checked.
const MOST_BITS: u64 = 8192;

/// `mantissa` · 2^`exponent`.
#[derive(Clone, Default)]
pub struct Dyadic {
    pub mantissa: IBig,
    pub exponent: i64,
}

impl Dyadic {
    /// `mantissa` · 2^`exponent`.
    pub fn new(mantissa: impl Into<IBig>, exponent: i64) -> Self {
        Self { mantissa: mantissa.into(), exponent }
    }

    /// The same number with the fewest bits in its mantissa.
    pub fn shortest(self) -> Self {
        match self.mantissa.trailing_zeros() {
            Some(zeros) => Self::new(self.mantissa >> zeros, self.exponent + zeros as i64),
            None => Self::default(),
        }
    }

    /// Its mantissa under an exponent that is no greater than its own.
    fn mantissa_at(self, exponent: i64) -> IBig {
        self.mantissa << (self.exponent - exponent) as usize
    }

    /// Whether it is below zero.
    pub fn is_negative(&self) -> bool {
        self.mantissa.sign() == Sign::Negative
    }

    fn magnitude(&self) -> UBig {
        (&self.mantissa).unsigned_abs()
    }

    /// The magnitude of its mantissa, with the lowest 64 bits first.
    pub fn digits(&self) -> &[u64] {
        self.mantissa.as_sign_words().1
    }

    /// How many bits that magnitude has.
    pub fn bits(&self) -> i64 {
        let digits = self.digits();
        digits.last().map_or(0, |top| 64 * digits.len() as i64 - i64::from(top.leading_zeros()))
    }

    /// Whether it is zero.
    pub fn is_zero(&self) -> bool {
        self.mantissa.is_zero()
    }

    /// The double nearest to the true quotient by a positive number.
    pub fn divided_by(&self, divisor: &Self) -> Result<f64> {
        let dividend = Self::new(self.mantissa.clone(), self.exponent - divisor.exponent);
        dividend.rounded_over(&divisor.magnitude())
    }

    /// The double nearest to the true quotient by the square root of a positive number.
    pub fn divided_by_root_of(&self, radicand: &Self) -> Result<f64> {
        let square = self.square();
        let dividend = square.magnitude();
        let divisor = &radicand.magnitude();
        // The shift gives the root of the quotient at least 64 bits, and makes the exponent even.
        let shift = (130 + radicand.bits() - square.bits()).max(0);
        let shift = shift + (square.exponent - radicand.exponent - shift).rem_euclid(2);
        let dividend = dividend << shift as usize;
        let root = (&dividend / divisor).sqrt();
        // As in `rounded_over`, one more bit stands for any remainder.
        let is_inexact = &root * &root * divisor != dividend;
        let magnitude = (root << 1) + u8::from(is_inexact);
        let exponent = (square.exponent - radicand.exponent - shift) / 2 - 1;
        Self::new(IBig::from_parts(self.mantissa.sign(), magnitude), exponent)
            .rounded_over(&UBig::ONE)
    }

    /// Its square.
    pub fn square(&self) -> Self {
        self * self
    }

    /// The double nearest to the true quotient, with ties to even.
    pub fn rounded_over(&self, divisor: &UBig) -> Result<f64> {
        if self.mantissa.is_zero() {
            return Ok(0.0);
        }
        if let (Ok(mantissa), Ok(divisor)) =
            (i128::try_from(&self.mantissa), u64::try_from(divisor))
            && let Some(quotient) = rounded_quotient(mantissa, self.exponent, divisor)
        {
            return Ok(quotient);
        }
        // Scaled so that the whole quotient has 62 or 63 bits.
        let scale = 62 + divisor.bit_len() as i64 - self.bits();
        let dividend = self.magnitude() << scale.max(0) as usize;
        let (quotient, remainder) = dividend.div_rem(divisor << (-scale).max(0) as usize);
        // A remainder only matters as the breaker of a tie, which the lowest bit can do as well.
        let quotient = u64::try_from(quotient).expect("it has 63 bits at most");
        let quotient = quotient | u64::from(!remainder.is_zero());
        let magnitude = nearest_double(quotient, self.exponent - scale)
            .ok_or_else(|| Error::new(Code::Overflow, "too large for DOUBLE PRECISION"))?;
        Ok(if self.is_negative() { -magnitude } else { magnitude })
    }

    /// See [`write_each`].
    pub fn write(numbers: &[Self], writer: &mut Writer) {
        write_each(numbers.iter(), |_| None, |&number| number.clone(), writer);
    }

    /// The inverse of [`Self::write`].
    pub fn read(count: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        read_each(count, reader, |mantissa, exponent| Some(Self::new(mantissa, exponent)), Some)
    }
}

/// Four columns: exponents, lengths, the mantissas that fit 64 bits (their length is 0), and the bytes of
/// the others. For ordinary integers one byte says that only the third is there. `to_dyadic` is asked only
/// for the numbers that `to_short` cannot give.
pub fn write_each<T>(
    numbers: impl ExactSizeIterator<Item = T>,
    to_short: impl Fn(&T) -> Option<(i128, i64)>,
    to_dyadic: impl Fn(&T) -> Dyadic,
    writer: &mut Writer,
) {
    let [mut exponents, mut lengths, mut short] =
        [(); 3].map(|()| Vec::with_capacity(numbers.len()));
    let mut long = Vec::new();
    for number in numbers {
        let before = long.len();
        if let Some((mantissa, exponent)) = to_short(&number)
            && let Ok(mantissa) = i64::try_from(mantissa)
        {
            short.push(mantissa);
            exponents.push(exponent);
        } else {
            let Dyadic { mantissa, exponent } = to_dyadic(&number);
            match i64::try_from(&mantissa) {
                Ok(mantissa) => short.push(mantissa),
                Err(_) => long.extend_from_slice(&mantissa.to_le_bytes()),
            }
            exponents.push(exponent);
        }
        lengths.push((long.len() - before) as i64);
    }
    let ordinary = long.is_empty() && exponents.iter().all(|&exponent| exponent == 0);
    writer.u8(ordinary.into());
    if !ordinary {
        writer.ints(&exponents);
        writer.ints(&lengths);
    }
    writer.ints(&short);
    writer.raw(&long);
}

/// The inverse of [`write_each`]. It fails if a number is none that the two functions can make.
pub fn read_each<T>(
    count: usize,
    reader: &mut Reader,
    from_short: impl Fn(i64, i64) -> Option<T>,
    from_dyadic: impl Fn(Dyadic) -> Option<T>,
) -> Result<Vec<T>> {
    let misfit = || Error::corrupt("a total does not fit its type");
    if reader.u8()? != 0 {
        let short = reader.ints(count)?;
        let mut numbers = Vec::with_capacity(count);
        numbers.extend(short.into_iter().map_while(|mantissa| from_short(mantissa, 0)));
        return (numbers.len() == count).then_some(numbers).ok_or_else(misfit);
    }
    let (exponents, lengths) = (reader.ints(count)?, wire::read_counts(count, reader)?);
    let mut short = reader.ints(lengths.iter().filter(|&&bytes| bytes == 0).count())?.into_iter();
    let mut numbers = Vec::with_capacity(count);
    for (exponent, length) in exponents.into_iter().zip(lengths) {
        if exponent.unsigned_abs() > MOST_BITS || length > MOST_BITS / 8 {
            return Err(Error::corrupt("a total is out of range"));
        }
        let number = match length as usize {
            0 => from_short(short.next().expect("one was read for each"), exponent),
            bytes => from_dyadic(Dyadic::new(IBig::from_le_bytes(reader.raw(bytes)?), exponent)),
        };
        numbers.push(number.ok_or_else(misfit)?);
    }
    Ok(numbers)
}

/// [`Dyadic::rounded_over`] for numbers that fit the machine's words. It is `None` if that is infinite.
#[inline]
pub fn rounded_quotient(mantissa: i128, exponent: i64, divisor: u64) -> Option<f64> {
    if mantissa == 0 {
        return Some(0.0);
    }
    let (dividend, divisor) = (mantissa.unsigned_abs(), u128::from(divisor));
    let scale = 62 + i64::from(divisor.ilog2()) - i64::from(dividend.ilog2());
    let (dividend, divisor) = (dividend << scale.max(0), divisor << (-scale).max(0));
    let quotient = dividend / divisor;
    let quotient = quotient as u64 | u64::from(quotient * divisor != dividend);
    let magnitude = nearest_double(quotient, exponent - scale)?;
    Some(if mantissa < 0 { -magnitude } else { magnitude })
}

/// The double nearest to `integer` · 2^`exponent`, unless that is infinite. The integer has more
/// bits than a double holds.
fn nearest_double(integer: u64, exponent: i64) -> Option<f64> {
    let bits = i64::from(integer.ilog2()) + 1;
    let last_place = (exponent + bits - PRECISION).max(LEAST_EXPONENT);
    let lost_bits = (last_place - exponent).min(bits + 1);
    let unit = 1u128 << lost_bits;
    let kept = u128::from(integer) >> lost_bits;
    let lost = u128::from(integer) & (unit - 1);
    let rounded = kept + u128::from(2 * lost + kept % 2 > unit);
    // The mantissa's leading 1, and a carry out of it, run over into the exponent as they should.
    let double = (((last_place - LEAST_EXPONENT) as u128) << (PRECISION - 1)) + rounded;
    (double < f64::INFINITY.to_bits().into()).then(|| f64::from_bits(double as u64))
}

impl Add for Dyadic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let exponent = self.exponent.min(other.exponent);
        Self::new(self.mantissa_at(exponent) + other.mantissa_at(exponent), exponent)
    }
}

impl Sub for Dyadic {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(Self::new(-other.mantissa, other.exponent))
    }
}

impl Mul for &Dyadic {
    type Output = Dyadic;

    fn mul(self, other: Self) -> Dyadic {
        Dyadic::new(&self.mantissa * &other.mantissa, self.exponent + other.exponent)
    }
}
