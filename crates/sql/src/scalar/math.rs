//! Rounding, signs, powers and logarithms.

use arrow::datatypes::{
    DataType::{self, Decimal128, Float64, Int32, Int64},
    Decimal128Type, Float64Type, Int32Type, Int64Type,
};
use datafusion::common::ScalarValue;

use super::{Builtin, Call, Evaluated, Typed, plain, power_of_ten, rescale, takes};
use crate::{
    error::{bad_value, overflow},
    types::{self, MOST_DIGITS, digits, type_name},
};

#[derive(Clone, Copy, PartialEq)]
enum Rounding {
    Nearest,
    TowardZero,
    Down,
    Up,
}

macro_rules! rounding {
    ($name:literal, $rounding:expr) => {
        Builtin { name: $name, types: typed_rounding, kernel: |call| round($rounding, call) }
    };
}

macro_rules! of_a_double {
    ($name:literal, $apply:expr) => {
        Builtin {
            name: $name,
            types: |given, _| takes(given, &[Float64], Float64),
            kernel: |call| {
                call.map::<Float64Type, Float64Type>(0, |x| checked($name, &[x], $apply(x)))
            },
        }
    };
}

pub(super) const BUILTINS: &[Builtin] = &[
    rounding!("round", Rounding::Nearest),
    rounding!("trunc", Rounding::TowardZero),
    rounding!("floor", Rounding::Down),
    rounding!("ceil", Rounding::Up),
    Builtin { name: "abs", types: typed_abs, kernel: abs },
    of_a_double!("sign", |x: f64| if x == 0.0 || x.is_nan() { 0.0 } else { x.signum() }),
    of_a_double!("sqrt", f64::sqrt),
    of_a_double!("exp", f64::exp),
    of_a_double!("ln", |x| logarithm(x, f64::ln)),
    of_a_double!("log10", |x| logarithm(x, f64::log10)),
    of_a_double!("log2", |x| logarithm(x, f64::log2)),
    Builtin {
        name: "log",
        types: |given, _| takes(given, &[Float64, Float64][..given.len().clamp(1, 2)], Float64),
        kernel: |call| match call.operands.len() {
            1 => call.map::<Float64Type, Float64Type>(0, |x| {
                checked("log", &[x], logarithm(x, f64::log10))
            }),
            _ => call.zip::<Float64Type, Float64Type, Float64Type>(|base, x| {
                checked("log", &[base, x], logarithm(x, f64::log10) / logarithm(base, f64::log10))
            }),
        },
    },
    Builtin {
        name: "power",
        types: |given, _| takes(given, &[Float64, Float64], Float64),
        kernel: |call| {
            call.zip::<Float64Type, Float64Type, Float64Type>(|base, exponent| {
                checked("power", &[base, exponent], base.powf(exponent))
            })
        },
    },
    Builtin {
        name: "width_bucket",
        types: |given, _| takes(given, &[Float64, Float64, Float64, Int64], Int32),
        kernel: width_bucket,
    },
];

/// Which of some equal buckets between two ends a value is in. Before the first comes bucket 0.
fn width_bucket(call: &Call) -> Evaluated {
    let double = |at| call.primitive::<Float64Type>(at);
    let (values, starts, ends, counts) =
        (double(0)?, double(1)?, double(2)?, call.primitive::<Int64Type>(3)?);
    let buckets = values.iter().zip(&starts).zip(&ends).zip(&counts).map(|row| {
        let (((Some(value), Some(start)), Some(end)), Some(count)) = row else { return Ok(None) };
        if value.is_nan() || !(end - start).is_normal() || !(1..i32::MAX.into()).contains(&count) {
            return Err(bad_value("\"width_bucket\" needs a number, two ends and a count above 0"));
        }
        let before = (count as f64 * (value - start) / (end - start)).floor();
        Ok(Some(before.clamp(-1.0, count as f64) as i32 + 1))
    });
    Ok(std::sync::Arc::new(buckets.collect::<Evaluated<arrow::array::Int32Array>>()?))
}

fn logarithm(x: f64, apply: fn(f64) -> f64) -> f64 {
    if x == 0.0 { f64::NAN } else { apply(x) }
}

/// A NaN or an infinity may come out only where one went in.
fn checked(name: &str, arguments: &[f64], result: f64) -> Evaluated<f64> {
    if result.is_nan() && !arguments.iter().any(|x| x.is_nan()) {
        return Err(bad_value(format!("\"{name}\" is not defined for {arguments:?}")));
    }
    if result.is_infinite() && arguments.iter().all(|x| x.is_finite()) {
        return Err(overflow("DOUBLE PRECISION"));
    }
    Ok(plain(result))
}

fn typed_abs(given: &[DataType], _: Option<&ScalarValue>) -> Option<Typed> {
    match given {
        [exact] if digits(exact).is_some() => Some((given.to_vec(), exact.clone())),
        _ => takes(given, &[Float64], Float64),
    }
}

fn abs(call: &Call) -> Evaluated {
    let too_large = || overflow(type_name(&call.result));
    match call.result {
        Int32 => call.map::<Int32Type, Int32Type>(0, |x| x.checked_abs().ok_or_else(too_large)),
        Int64 => call.map::<Int64Type, Int64Type>(0, |x| x.checked_abs().ok_or_else(too_large)),
        Float64 => call.map::<Float64Type, Float64Type>(0, |x| Ok(x.abs())),
        _ => call.map::<Decimal128Type, Decimal128Type>(0, |x| Ok(x.wrapping_abs())),
    }
}

fn typed_rounding(given: &[DataType], last: Option<&ScalarValue>) -> Option<Typed> {
    let (value, places) = match (given, last) {
        ([value], _) => (value, Some(0)),
        ([value, _], Some(&ScalarValue::Int32(places))) => (value, places),
        ([value, _], Some(&ScalarValue::Int64(places))) => (value, places.map(|n| n as i32)),
        ([value, _], _) => (value, None),
        _ => return None,
    };
    let (operand, result) = match digits(value) {
        // PostgreSQL takes an integer for a double here, unless places are given.
        Some((before, after)) if given.len() == 2 || matches!(value, Decimal128(..)) => {
            let kept = places.unwrap_or(after).clamp(0, MOST_DIGITS.into());
            (types::decimal(before, after), types::decimal(before + 1, kept))
        }
        _ => (Float64, Float64),
    };
    let fits =
        matches!(operand, Decimal128(..)) || takes(&given[..1], &[Float64], Float64).is_some();
    let has_whole_places = given[1..].iter().all(|places| places.is_integer() || places.is_null());
    (fits && has_whole_places).then(|| ([operand, Int64][..given.len()].to_vec(), result))
}

fn round(rounding: Rounding, call: &Call) -> Evaluated {
    let has_places = call.operands.len() == 2;
    let places = |places: i64| places.clamp(-400, 400) as i32;
    let (&Decimal128(_, from), &Decimal128(_, to)) = (call.operand_type(0), &call.result) else {
        if has_places {
            return call.zip::<Float64Type, Int64Type, Float64Type>(|x, n| {
                Ok(round_double_at(rounding, x, places(n)))
            });
        }
        return call.map::<Float64Type, Float64Type>(0, |x| {
            Ok(plain(match rounding {
                Rounding::Nearest => x.round_ties_even(),
                Rounding::TowardZero => x.trunc(),
                Rounding::Down => x.floor(),
                Rounding::Up => x.ceil(),
            }))
        });
    };
    let limit = power_of_ten(MOST_DIGITS.into()).unwrap_or_default();
    let apply = |x, places: i32| {
        let places = places.min(from.into());
        let rounded = drop_digits(rounding, x, i32::from(from) - places);
        let result = rounded.and_then(|rounded| rescale(rounded, i32::from(to) - places));
        result.filter(|x| x.abs() < limit).ok_or_else(|| overflow(type_name(&call.result)))
    };
    match has_places {
        true => call.zip::<Decimal128Type, Int64Type, Decimal128Type>(|x, n| apply(x, places(n))),
        false => call.map::<Decimal128Type, Decimal128Type>(0, |x| apply(x, 0)),
    }
}

fn drop_digits(rounding: Rounding, value: i128, digits: i32) -> Option<i128> {
    let power = power_of_ten(digits).unwrap_or(i128::MAX);
    match rounding {
        Rounding::Nearest => rescale(value, -digits),
        Rounding::TowardZero => Some(value / power),
        Rounding::Down => Some(value.div_euclid(power)),
        Rounding::Up => Some(-(-value).div_euclid(power)),
    }
}

/// Rounds the decimal that the double is printed as, so that 2.675 becomes 2.68.
fn round_double_at(rounding: Rounding, value: f64, places: i32) -> f64 {
    let rounded = super::decimal::parse(&format!("{value:e}")).and_then(|(digits, exponent)| {
        let dropped = Some(-exponent - places).filter(|&dropped| dropped > 0)?;
        format!("{}e{}", drop_digits(rounding, digits, dropped)?, -places).parse().ok()
    });
    plain(rounded.unwrap_or(value))
}
