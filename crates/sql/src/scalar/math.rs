//! Rounding, signs, powers, logarithms and trigonometry.

use arrow::{
    array::Int32Array,
    datatypes::{
        DataType::{self, Decimal128, Float64, Int32, Int64},
        Decimal128Type, Float64Type, Int32Type, Int64Type, i256,
    },
    error::ArrowError,
};
use datafusion::common::ScalarValue;
use tallyfold_summary::Rounding;

use super::{Builtin, Call, Evaluated, Typed, canonical_nan, power_of_ten, rescale, takes};
use crate::{
    error::{bad_value, overflow},
    types::{self, MOST_DIGITS, digits, type_name},
};

const RADIANS_PER_DEGREE: f64 = std::f64::consts::PI / 180.0;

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
    Builtin {
        name: "at_least_zero",
        types: |given, _| takes(given, &[Int64], Int64),
        kernel: |call| call.map::<Int64Type, Int64Type>(0, |x| Ok(x.max(0))),
    },
    Builtin { name: "abs", types: typed_abs, kernel: abs },
    of_a_double!("sign", |x: f64| if x == 0.0 || x.is_nan() { 0.0 } else { x.signum() }),
    of_a_double!("sqrt", f64::sqrt),
    Builtin {
        name: "exp",
        types: |given, _| takes(given, &[Float64], Float64),
        kernel: |call| {
            call.map::<Float64Type, Float64Type>(0, |x| never_zero("exp", &[x], x.exp()))
        },
    },
    of_a_double!("sin", f64::sin),
    of_a_double!("cos", f64::cos),
    of_a_double!("tan", f64::tan),
    of_a_double!("cot", |x: f64| 1.0 / x.tan()),
    of_a_double!("asin", f64::asin),
    of_a_double!("acos", f64::acos),
    of_a_double!("degrees", |x| x / RADIANS_PER_DEGREE),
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
                match base.powf(exponent) {
                    // C has a value for these, and PostgreSQL has none.
                    _ if base < 0.0 && exponent.fract().abs() > 0.0
                        || base == 0.0 && exponent < 0.0 =>
                    {
                        Err(undefined("power", &[base, exponent]))
                    }
                    power => never_zero("power", &[base, exponent], power),
                }
            })
        },
    },
    Builtin { name: "width_bucket", types: typed_width_bucket, kernel: width_bucket },
];

/// Decimals are put in buckets exactly. As doubles, 0.29 would fall short of 29 hundredths.
fn typed_width_bucket(given: &[DataType], _: Option<&ScalarValue>) -> Option<Typed> {
    let numbers = given.get(..3)?;
    let decimals = numbers.iter().filter(|number| matches!(number, Decimal128(..)));
    let scale = decimals.filter_map(|decimal| Some(digits(decimal)?.1)).max();
    let number = match scale {
        Some(scale) if !numbers.contains(&Float64) => types::decimal(MOST_DIGITS.into(), scale),
        _ => Float64,
    };
    takes(given, &[number.clone(), number.clone(), number, Int64], Int32)
}

/// Which of some equal buckets between two ends a value is in. Before the first comes bucket 0.
fn width_bucket(call: &Call) -> Evaluated {
    call.by_row::<Int32Array, _>(|row| {
        let count = call.number::<Int64Type>(3, row);
        let before = match call.operand_type(0) {
            _ if !(1..i32::MAX.into()).contains(&count) => None,
            Float64 => {
                let [value, start, end] = [0, 1, 2].map(|at| call.number::<Float64Type>(at, row));
                let before = (count as f64 * (value - start) / (end - start)).floor();
                (!value.is_nan() && (end - start).is_normal()).then_some(before)
            }
            _ => {
                let wide = |at| i256::from_i128(call.number::<Decimal128Type>(at, row));
                let [value, start, end] = [0, 1, 2].map(wide);
                let is_before = (value - start).signum() == -(end - start).signum();
                let before = (i256::from(count) * (value - start)).checked_div(end - start);
                before.map(
                    |before| {
                        if is_before { -1.0 } else { before.min(count.into()).as_i128() as f64 }
                    },
                )
            }
        };
        Ok(Some(before.ok_or_else(no_buckets)?.clamp(-1.0, count as f64) as i32 + 1))
    })
}

pub(super) fn no_buckets() -> ArrowError {
    bad_value("\"width_bucket\" needs a number, two ends and a count above 0")
}

fn logarithm(x: f64, apply: fn(f64) -> f64) -> f64 {
    if x == 0.0 { f64::NAN } else { apply(x) }
}

/// A NaN or an infinity may come out only where one went in.
fn checked(name: &str, arguments: &[f64], result: f64) -> Evaluated<f64> {
    if result.is_nan() && !arguments.iter().any(|x| x.is_nan()) {
        return Err(undefined(name, arguments));
    }
    if result.is_infinite() && arguments.iter().all(|x| x.is_finite()) {
        return Err(overflow("DOUBLE PRECISION"));
    }
    Ok(canonical_nan(result))
}

/// The same for a function that gives 0 only if it is given 0 or an infinity, or if it underflows.
fn never_zero(name: &str, arguments: &[f64], result: f64) -> Evaluated<f64> {
    if result == 0.0 && arguments.iter().all(|x| x.is_finite() && *x != 0.0) {
        return Err(overflow("DOUBLE PRECISION"));
    }
    checked(name, arguments, result)
}

pub(super) fn undefined(name: &str, arguments: &[f64]) -> ArrowError {
    bad_value(format!("\"{name}\" is not defined for {arguments:?}"))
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
            Ok(canonical_nan(match rounding {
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
    // A decimal has no −0.
    canonical_nan(rounded.unwrap_or(value) + 0.0)
}
