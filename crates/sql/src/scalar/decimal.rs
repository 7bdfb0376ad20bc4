//! Decimals as scaled integers. Digits that do not fit after the point round half away from zero,
//! and digits that do not fit before it are an error.

use arrow::datatypes::i256;

/// 10 to this power, if an `i128` holds it.
pub(crate) fn power_of_ten(exponent: i32) -> Option<i128> {
    const POWERS: [i128; 39] = {
        let (mut powers, mut at) = ([1; 39], 1);
        while at < powers.len() {
            powers[at] = powers[at - 1] * 10;
            at += 1;
        }
        powers
    };
    POWERS.get(usize::try_from(exponent).ok()?).copied()
}

/// `value` × 10^`shift`, rounded.
pub(crate) fn rescale(value: i128, shift: i32) -> Option<i128> {
    match power_of_ten(shift.saturating_abs()) {
        _ if shift == 0 || value == 0 => Some(value),
        Some(power) if shift > 0 => value.checked_mul(power),
        Some(power) => Some(rounded_quotient(value, power)),
        None => (shift < 0).then_some(0),
    }
}

/// `left` × `right` ÷ 10^`dropped_digits`, rounded.
pub(super) fn product(left: i128, right: i128, dropped_digits: i32) -> Option<i128> {
    match left.checked_mul(right) {
        Some(product) => rescale(product, -dropped_digits),
        None => {
            wide_quotient(wide(left, 0)?.checked_mul(wide(right, 0)?)?, wide(1, dropped_digits)?)
        }
    }
}

/// The same but cut towards zero, and whether the dropped digits are all zeros.
pub(super) fn cut_product(left: i128, right: i128, dropped_digits: i32) -> Option<(i128, bool)> {
    if let Some((product, unit)) = left.checked_mul(right).zip(power_of_ten(dropped_digits)) {
        return Some((product / unit, product % unit == 0));
    }
    let (product, unit) = (wide(left, 0)?.checked_mul(wide(right, 0)?)?, wide(1, dropped_digits)?);
    let quotient = product.checked_div(unit)?;
    Some((quotient.to_i128()?, quotient.wrapping_mul(unit) == product))
}

/// `dividend` × 10^`shift` ÷ `divisor`, rounded. The divisor is not zero.
pub(super) fn quotient(dividend: i128, shift: i32, divisor: i128) -> Option<i128> {
    match rescale(dividend, shift) {
        Some(dividend) => Some(rounded_quotient(dividend, divisor)),
        None => wide_quotient(wide(dividend, shift)?, wide(divisor, 0)?),
    }
}

/// The value as a double, rounded once.
pub(super) fn to_double(value: i128, scale: i32) -> f64 {
    match power_of_ten(scale) {
        // Both are exact as doubles, and a division rounds once.
        Some(power) if scale <= 22 && value.unsigned_abs() < 1 << 53 => {
            value as i64 as f64 / power as f64
        }
        _ => format!("{value}e-{scale}").parse().unwrap_or(f64::NAN),
    }
}

/// Reads `-12.5e3` as digits and the power of ten to multiply them by.
pub(crate) fn parse(text: &str) -> Option<(i128, i32)> {
    let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    // Digits beyond those that an `i128` holds lie far below any scale's last place.
    let whole_digits = whole.trim_start_matches(['-', '+', '0']).len();
    let fraction = &fraction[..fraction.len().min(38usize.saturating_sub(whole_digits))];
    let exponent = exponent.parse::<i16>().ok()?;
    Some((format!("{whole}{fraction}").parse().ok()?, i32::from(exponent) - fraction.len() as i32))
}

/// A number with more digits than a decimal holds, as one that has no more. If any are dropped, the
/// last is never 0 or 5, so it compares with a shorter number and rounds to one as the whole would.
/// `None` if it is so large or so small that too few of its digits would be left.
pub(crate) fn shortened(text: &str) -> Option<String> {
    cut(text, crate::types::MOST_DIGITS.into())
}

/// Such a number with 20 places after its leading zeros, so that a result has space for whole
/// digits. `None` also if a decimal holds all of it.
pub(crate) fn shortened_operand(text: &str) -> Option<String> {
    let digits = text.split(['e', 'E']).next()?.trim_start_matches(['0', '.']);
    let is_long =
        digits.bytes().filter(u8::is_ascii_digit).count() > crate::types::MOST_DIGITS.into();
    if is_long { cut(text, 20) } else { None }
}

fn cut(text: &str, places: i64) -> Option<String> {
    const MOST_DIGITS: i64 = crate::types::MOST_DIGITS as i64;
    let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (sign, number) = number.split_at(usize::from(number.starts_with(['-', '+'])));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let digits = format!("{whole}{fraction}");
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let digits = digits.trim_start_matches('0');
    let before =
        digits.len() as i64 - fraction.len() as i64 + i64::from(exponent.parse::<i32>().ok()?);
    let mut digits = digits.trim_end_matches('0').to_owned();
    let space = (MOST_DIGITS + before.min(0)).min(places + before.max(0));
    if digits.is_empty() {
        return Some("0.0".into());
    } else if digits.len() as i64 > space {
        if !(-17..=MOST_DIGITS - 2).contains(&before) {
            return None;
        }
        digits.truncate(space as usize);
        let last = digits.pop()?;
        digits.push(match last {
            '0' => '1',
            '5' => '6',
            other => other,
        });
    }
    (before <= MOST_DIGITS).then(|| format!("{sign}{digits}e{}", before - digits.len() as i64))
}

fn rounded_quotient(dividend: i128, divisor: i128) -> i128 {
    let quotient = dividend.wrapping_div(divisor);
    let remainder = dividend.wrapping_sub(quotient.wrapping_mul(divisor)).unsigned_abs();
    let rounds_away = remainder >= divisor.unsigned_abs() - remainder;
    quotient + i128::from(rounds_away) * dividend.signum() * divisor.signum()
}

fn wide(value: i128, shift: i32) -> Option<i256> {
    i256::from_i128(value).checked_mul(i256::from_i128(10).checked_pow(shift.try_into().ok()?)?)
}

fn wide_quotient(dividend: i256, divisor: i256) -> Option<i128> {
    let half = divisor.checked_abs()? / i256::from_i128(2);
    dividend.checked_add(half * dividend.signum())?.checked_div(divisor)?.to_i128()
}
