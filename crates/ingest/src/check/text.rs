//! Values from their spellings, which are PostgreSQL's. `None` means that the text is no such value.

use std::ops::RangeInclusive;

use tallyfold_model::{
    TimeSpan,
    time::{Source, Written, Zone},
};

/// The years 1 to 9999, which are those that an answer can spell in RFC 3339.
pub const TIMES_MICROS: RangeInclusive<i64> = -62_135_596_800_000_000..=253_402_300_799_999_999;
const NANOS_PER_DAY: i128 = TimeSpan::MICROS_PER_DAY as i128 * 1000;

pub fn boolean(text: &str) -> Option<bool> {
    let among = |words: [&str; 6]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    let yes = among(["true", "t", "yes", "y", "on", "1"]);
    (yes || among(["false", "f", "no", "n", "off", "0"])).then_some(yes)
}

/// Also takes `12.0` and `1e3`, as data frames write integers that stand next to NULLs.
pub fn integer(text: &str) -> Option<i64> {
    text.parse().ok().or_else(|| {
        let number = Scaled::parse(text, 0).filter(|number| !number.rounded)?;
        number.units.try_into().ok()
    })
}

/// A decimal in units of 10^-scale, if it lies in its type's [`decimal_range`].
pub fn decimal(text: &str, range: &RangeInclusive<i128>, scale: u8) -> Option<i128> {
    let units = short_decimal(text, scale).or_else(|| Some(Scaled::parse(text, scale)?.units))?;
    range.contains(&units).then_some(units)
}

/// The units that a decimal of so many digits can hold.
pub fn decimal_range(precision: u8) -> RangeInclusive<i128> {
    let largest = 10i128.pow(precision.into()) - 1;
    -largest..=largest
}

/// The usual spelling of a decimal, which needs neither rounding nor 128-bit arithmetic. Any other
/// is left to [`Scaled::parse`].
fn short_decimal(text: &str, scale: u8) -> Option<i128> {
    let unsigned = text.strip_prefix('-').unwrap_or(text);
    let mut units = 0u64;
    let mut point = None;
    for (at, byte) in unsigned.bytes().enumerate() {
        match byte {
            b'0'..=b'9' => units = units.checked_mul(10)?.checked_add((byte - b'0').into())?,
            b'.' if at > 0 && point.is_none() => point = Some(at),
            _ => return None,
        }
    }
    let fraction_digits = unsigned.len().checked_sub(1)? - point.unwrap_or(unsigned.len() - 1);
    let missing_digits = usize::from(scale).checked_sub(fraction_digits)?;
    let units = i128::from(units.checked_mul(10u64.checked_pow(missing_digits as u32)?)?);
    Some(if unsigned.len() < text.len() { -units } else { units })
}

/// A number too large or too small for a double is refused, not turned into infinity or zero.
pub fn double(text: &str) -> Option<f64> {
    let value: f64 = text.parse().ok()?;
    let digits = || text.bytes().take_while(|byte| !matches!(byte, b'e' | b'E'));
    let lost = (value.is_infinite() || value == 0.0) && digits().any(|b| matches!(b, b'1'..=b'9'));
    (!lost).then(|| canonical(value))
}

pub fn canonical(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

/// A time with no offset is in UTC.
pub fn timestamp(text: &str) -> Option<i64> {
    Written::parse(text, Source::Batch)?.instant(&Zone::UTC).filter(|it| TIMES_MICROS.contains(it))
}

/// The day that is spelled, counted from 1970. A time may follow if it is midnight, in any zone.
pub fn date(text: &str) -> Option<i64> {
    let written = Written::parse(text, Source::Batch)?;
    let is_midnight = written.time_of_day.unwrap_or(0) == 0;
    (is_midnight && TIMES_MICROS.contains(&written.midnight)).then(|| written.date().into())
}

pub fn micros_of(nanos: i128) -> Option<i64> {
    // The times from 1678 to 2262 fit 64 bits, in which a division is several times faster.
    let micros = match i64::try_from(nanos + 500) {
        Ok(narrow) => narrow.div_euclid(1000),
        Err(_) => (nanos + 500).div_euclid(1000).try_into().ok()?,
    };
    TIMES_MICROS.contains(&micros).then_some(micros)
}

/// Only a midnight is a date: any other time would lose its hours.
pub fn day_of(nanos: i128) -> Option<i32> {
    let micros = micros_of(nanos).filter(|_| nanos % NANOS_PER_DAY == 0)?;
    Some((micros / TimeSpan::MICROS_PER_DAY) as i32)
}

/// A client's text as it appears in an error: quoted, and cut short.
pub fn quoted(text: &str) -> String {
    match text.char_indices().nth(60) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// A decimal number, in units of 10^-scale.
struct Scaled {
    units: i128,
    /// Whether digits other than zero were dropped. Halves round away from zero.
    rounded: bool,
}

impl Scaled {
    fn parse(text: &str, scale: u8) -> Option<Self> {
        let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
        let (mantissa, exponent) = match unsigned.bytes().position(|b| matches!(b, b'e' | b'E')) {
            Some(at) => (&unsigned[..at], unsigned[at + 1..].parse::<i32>().ok()?),
            None => (unsigned, 0),
        };
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        if whole.is_empty() && fraction.is_empty() {
            return None;
        }
        // How many of the digits still to come stand before the point, once it has been moved.
        let mut to_keep = whole.len() as i64 + i64::from(exponent) + i64::from(scale);
        let (mut units, mut rounded) = (0i128, false);
        for byte in whole.bytes().chain(fraction.bytes()) {
            let digit = i128::from(char::from(byte).to_digit(10)?);
            if to_keep > 0 {
                units = units.checked_mul(10)?.checked_add(digit)?;
            } else {
                units = units.checked_add((to_keep == 0 && digit >= 5).into())?;
                rounded |= digit != 0;
            }
            to_keep -= 1;
        }
        if to_keep > 0 && units != 0 {
            units = units.checked_mul(10i128.checked_pow(to_keep.try_into().ok()?)?)?;
        }
        Some(Self { units: if text.starts_with('-') { -units } else { units }, rounded })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_short_way_to_read_a_decimal_agrees_with_the_general_one() {
        let pieces = ["", "-", "+", ".", "0", "7", "e", "1844674407370955161"];
        let mut short_count = 0;
        for code in 0..pieces.len().pow(5) {
            let piece = |at| pieces[code / pieces.len().pow(at) % pieces.len()];
            let text: String = (0..5).map(piece).collect();
            for scale in [0, 1, 3, 19, 38] {
                let Some(units) = short_decimal(&text, scale) else { continue };
                assert_eq!(Scaled::parse(&text, scale).map(|it| it.units), Some(units), "{text}");
                short_count += 1;
            }
        }
        assert!(short_count > 1000);
    }
}
