//! `+`, `-`, `*`, `/` and `%` on numbers, dates, timestamps and intervals.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Decimal128Array},
    compute::binary,
    datatypes::{
        DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type,
        IntervalMonthDayNanoType as Interval, Time64MicrosecondType as Time,
        TimestampMicrosecondType as Timestamp,
    },
    error::ArrowError,
};
use datafusion::common::ScalarValue;

use super::{
    Builtin, Call, Evaluated, Typed, calendar, canonical_nan, decimal, power_of_ten, rescale,
    time::interval::scale,
};
use crate::{
    error::overflow,
    types::{self, INTERVAL, MOST_DIGITS, TIME, TIMESTAMP, common, digits, type_name},
};

#[derive(Clone, Copy, PartialEq)]
enum Op {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
}

macro_rules! operator {
    ($name:literal, $op:expr) => {
        Builtin { name: $name, types: |given, _| typed($op, given), kernel: |c| evaluate($op, c) }
    };
}

pub(super) const BUILTINS: &[Builtin] = &[
    operator!("+", Op::Add),
    operator!("-", Op::Subtract),
    operator!("*", Op::Multiply),
    operator!("/", Op::Divide),
    operator!("%", Op::Modulo),
];

/// The product of two decimals, rounded to the type of a third, as version 12 has it.
pub(super) const PRODUCT_AS: &[Builtin] = &[Builtin {
    name: "product_as",
    types: typed_as_third,
    kernel: |it| evaluate(Op::Multiply, it),
}];
/// The same, but it fails rather than round.
pub(super) const EXACT_PRODUCT: &[Builtin] =
    &[Builtin { name: "exact product", types: typed_as_third, kernel: exact_products }];

fn typed_as_third(given: &[DataType], _: Option<&ScalarValue>) -> Option<Typed> {
    use DataType::Decimal128;
    let [Decimal128(_, left), Decimal128(_, right), result @ Decimal128(MOST_DIGITS, scale)] =
        given
    else {
        return None;
    };
    (scale - left <= *right).then(|| (given.to_vec(), result.clone()))
}

/// A product that needs more places fails if the last argument is NULL, and is otherwise rounded to odd. It then lies
/// on the same side as the true product of every number with fewer places, so comparisons and roundings are exact.
fn exact_products(call: &Call) -> Evaluated {
    let rounds_to_odd = call.operands[2].null_count() == 0;
    let [left, right, scale] =
        [0, 1, 2].map(|at| types::digits(call.operand_type(at)).map_or(0, |it| it.1));
    let limit = power_of_ten(MOST_DIGITS.into()).unwrap_or_default().unsigned_abs();
    call.zip::<Decimal128Type, Decimal128Type, Decimal128Type>(|a, b| {
        let product = match decimal::cut_product(a, b, left + right - scale) {
            Some((exact, true)) => Some(exact),
            Some((cut, false)) if rounds_to_odd => cut.checked_abs().map(|it| (it | 1) * a.signum() * b.signum()),
            _ => None,
        };
        product.filter(|it| it.unsigned_abs() < limit).ok_or_else(|| {
            let own = type_name(&call.result);
            overflow(format!("{own}, the type of this product of stored sums; for more places, cast a factor to NUMERIC"))
        })
    })
}

/// Digits after the point that a quotient keeps, and a product too wide for 38 digits.
pub(crate) const ROUNDED_SCALE: i32 = 20;
/// The same for a quotient that may need the space before the point.
const LARGE_QUOTIENT_SCALE: i32 = 16;

fn typed(op: Op, given: &[DataType]) -> Option<Typed> {
    use DataType::{Date32, Float64, Int32, Int64, Null, Utf8};
    let [left, right] = given else { return None };
    // NULL and a quoted constant are what the other side calls for.
    let beside = |other: &DataType| match (other, op) {
        (Null | Utf8, _) => Int32,
        (DataType::Interval(_), Op::Multiply | Op::Divide) => Float64,
        (Date32 | DataType::Timestamp(..) | &TIME, Op::Add) => INTERVAL,
        _ => other.clone(),
    };
    let left = &if matches!(left, Null | Utf8) { beside(right) } else { left.clone() };
    let right = &if matches!(right, Null | Utf8) { beside(left) } else { right.clone() };
    let is_time = |data_type: &DataType| *data_type == Date32 || *data_type == TIMESTAMP;
    let adds = matches!(op, Op::Add | Op::Subtract);
    let (operands, result) = match (left, right) {
        (Date32, Int32 | Int64) if adds => ([Date32, Int32], Date32),
        (Int32 | Int64, Date32) if op == Op::Add => ([Int32, Date32], Date32),
        (Date32, Date32) if op == Op::Subtract => ([Date32, Date32], Int32),
        _ if is_time(left) && is_time(right) && op == Op::Subtract => {
            ([TIMESTAMP, TIMESTAMP], INTERVAL)
        }
        // A time of day is computed with as the interval since midnight.
        (_, &(INTERVAL | TIME)) if is_time(left) && adds => ([TIMESTAMP, INTERVAL], TIMESTAMP),
        (&(INTERVAL | TIME), _) if is_time(right) && op == Op::Add => {
            ([INTERVAL, TIMESTAMP], TIMESTAMP)
        }
        (&TIME, &TIME) if op == Op::Subtract => ([TIME, TIME], INTERVAL),
        (&TIME, &INTERVAL) if adds => ([INTERVAL, INTERVAL], TIME),
        (&INTERVAL, &TIME) if op == Op::Add => ([INTERVAL, INTERVAL], TIME),
        _ if *left == INTERVAL && *right == INTERVAL && adds => ([INTERVAL, INTERVAL], INTERVAL),
        _ if *left == INTERVAL && right.is_numeric() && !adds && op != Op::Modulo => {
            ([INTERVAL, Float64], INTERVAL)
        }
        _ if left.is_numeric() && *right == INTERVAL && op == Op::Multiply => {
            ([Float64, INTERVAL], INTERVAL)
        }
        _ => match common(left, right)? {
            both @ (Int32 | Int64 | Float64) => ([both.clone(), both.clone()], both),
            _ => return Some(typed_decimals(op, digits(left)?, digits(right)?)),
        },
    };
    Some((operands.to_vec(), result))
}

fn typed_decimals(op: Op, left: (i32, i32), right: (i32, i32)) -> Typed {
    let finer = left.1.max(right.1);
    let most = i32::from(MOST_DIGITS);
    let (before, after) = match op {
        Op::Add | Op::Subtract => (left.0.max(right.0) + 1, finer),
        Op::Modulo => (left.0.min(right.0), finer),
        Op::Multiply => {
            let (before, after) = (left.0 + right.0, left.1 + right.1);
            (before, after.min((most - before).max(ROUNDED_SCALE).max(finer)))
        }
        Op::Divide => {
            let before = left.0 + right.1;
            (before, (most - before).clamp(LARGE_QUOTIENT_SCALE, ROUNDED_SCALE).max(finer))
        }
    };
    let operands = vec![types::decimal(left.0, left.1), types::decimal(right.0, right.1)];
    (operands, types::decimal(before, after))
}

macro_rules! integers {
    ($op:expr, $call:expr, $integer:ty) => {{
        let too_large = || overflow(type_name(&$call.result));
        match $op {
            Op::Add => $call
                .zip::<$integer, $integer, $integer>(|a, b| a.checked_add(b).ok_or_else(too_large)),
            Op::Subtract => $call
                .zip::<$integer, $integer, $integer>(|a, b| a.checked_sub(b).ok_or_else(too_large)),
            Op::Multiply => $call
                .zip::<$integer, $integer, $integer>(|a, b| a.checked_mul(b).ok_or_else(too_large)),
            Op::Divide => $call.zip::<$integer, $integer, $integer>(|a, b| {
                a.checked_div(divisor(b)?).ok_or_else(too_large)
            }),
            Op::Modulo => {
                $call.zip::<$integer, $integer, $integer>(|a, b| Ok(a.wrapping_rem(divisor(b)?)))
            }
        }
    }};
}

fn divisor<T: Default + PartialEq>(value: T) -> Evaluated<T> {
    if value == T::default() { Err(ArrowError::DivideByZero) } else { Ok(value) }
}

fn evaluate(op: Op, call: &Call) -> Evaluated {
    use DataType::{Decimal128, Float64, Int32, Int64};
    match (call.operand_type(0), call.operand_type(1), &call.result) {
        (Int32, Int32, _) => integers!(op, call, Int32Type),
        (Int64, Int64, _) => integers!(op, call, Int64Type),
        (Float64, Float64, _) => {
            call.zip::<Float64Type, Float64Type, Float64Type>(|a, b| doubles(op, a, b))
        }
        (&Decimal128(_, left), &Decimal128(_, right), &Decimal128(_, scale)) => {
            decimals(op, call, [left, right, scale].map(i32::from))
        }
        _ => times(op, call),
    }
}

fn doubles(op: Op, left: f64, right: f64) -> Evaluated<f64> {
    let result = match op {
        Op::Add => left + right,
        Op::Subtract => left - right,
        Op::Multiply => left * right,
        _ if left.is_nan() => left,
        Op::Divide => left / divisor(right)?,
        Op::Modulo => left % divisor(right)?,
    };
    let underflows =
        matches!(op, Op::Multiply | Op::Divide) && result == 0.0 && left != 0.0 && right != 0.0;
    if (result.is_infinite() || underflows) && left.is_finite() && right.is_finite() {
        return Err(overflow("DOUBLE PRECISION"));
    }
    Ok(canonical_nan(result))
}

/// Sums, differences and unrounded products of decimals that fit 64 bits, as nearly all do. None of
/// those can reach 38 digits, so no row needs a check. It gives `None` for any other case.
fn narrow_decimals(op: Op, call: &Call, [left, right, scale]: [i32; 3]) -> Option<ArrayRef> {
    let factor = |shift| i64::try_from(power_of_ten(shift)?).ok();
    let narrow = |at| {
        let operand = call.primitive::<Decimal128Type>(at).ok()?;
        let fits = |all, &value: &i128| all & (i128::from(value as i64) == value);
        operand.values().iter().fold(true, fits).then_some(operand)
    };
    let times = |value: i128, factor: i64| i128::from(value as i64) * i128::from(factor);
    let results: Evaluated<Decimal128Array> = match op {
        Op::Multiply if left + right == scale => {
            binary(&narrow(0)?, &narrow(1)?, |a, b| times(a, b as i64))
        }
        Op::Add | Op::Subtract => {
            let left_factor = factor(scale - left)?;
            let right_factor = factor(scale - right)? * if op == Op::Add { 1 } else { -1 };
            binary(&narrow(0)?, &narrow(1)?, |a, b| times(a, left_factor) + times(b, right_factor))
        }
        _ => return None,
    };
    Some(Arc::new(results.ok()?.with_data_type(call.result.clone())))
}

fn decimals(op: Op, call: &Call, [left, right, scale]: [i32; 3]) -> Evaluated {
    if let Some(results) = narrow_decimals(op, call, [left, right, scale]) {
        return Ok(results);
    }
    let limit = power_of_ten(MOST_DIGITS.into()).unwrap_or_default().unsigned_abs();
    let aligned = |a, b| Some((rescale(a, scale - left)?, rescale(b, scale - right)?));
    call.zip::<Decimal128Type, Decimal128Type, Decimal128Type>(|a, b| {
        let result = match op {
            Op::Add => aligned(a, b).and_then(|(a, b)| a.checked_add(b)),
            Op::Subtract => aligned(a, b).and_then(|(a, b)| a.checked_sub(b)),
            Op::Multiply => decimal::product(a, b, left + right - scale),
            Op::Divide => decimal::quotient(a, scale + right - left, divisor(b)?),
            Op::Modulo => aligned(a, divisor(b)?).map(|(a, b)| a.wrapping_rem(b)),
        };
        let result = result.filter(|result| result.unsigned_abs() < limit);
        result.ok_or_else(|| overflow(type_name(&call.result)))
    })
}

/// Times plus or minus one interval without months. It gives `None` for any other case, and if a time may be out of range.
fn shifted_alike(call: &Call, sign: i64) -> Option<ArrayRef> {
    let by = call.operands[1].as_primitive::<Interval>();
    let by = by.iter().next().flatten().filter(|it| by.len() == 1 && it.months == 0)?;
    let times = call.primitive::<Timestamp>(0).ok()?;
    let bounds = |(least, greatest): (i64, i64), &time: &i64| (least.min(time), greatest.max(time));
    let (least, greatest) = times.values().iter().fold((i64::MAX, i64::MIN), bounds);
    calendar::shift(greatest, by, sign).ok()?;
    let micros = calendar::shift(least, by, sign).ok()?.wrapping_sub(least);
    let shifted = times.unary::<_, Timestamp>(|time| time.wrapping_add(micros));
    Some(Arc::new(shifted.with_data_type(call.result.clone())))
}

fn times(op: Op, call: &Call) -> Evaluated {
    use DataType::{Date32, Float64, Int32};
    let sign = if op == Op::Subtract { -1 } else { 1 };
    let days = |a: i32, b: i32| calendar::date(i64::from(a) + sign * i64::from(b));
    match (call.operand_type(0), call.operand_type(1)) {
        (Date32, Int32) => call.zip::<Date32Type, Int32Type, Date32Type>(days),
        (Int32, Date32) => call.zip::<Int32Type, Date32Type, Date32Type>(days),
        (Date32, Date32) => call.zip::<Date32Type, Date32Type, Int32Type>(|a, b| {
            a.checked_sub(b).ok_or_else(|| overflow("INT"))
        }),
        (Float64, _) => call.zip::<Float64Type, Interval, Interval>(|factor, interval| {
            scale(interval, |part| part * factor)
        }),
        (_, Float64) => call.zip::<Interval, Float64Type, Interval>(|interval, by| match op {
            Op::Divide => divisor(by).and_then(|by| scale(interval, |part| part / by)),
            _ => scale(interval, |part| part * by),
        }),
        (DataType::Timestamp(..), DataType::Timestamp(..)) => {
            call.zip::<Timestamp, Timestamp, Interval>(calendar::difference)
        }
        (DataType::Timestamp(..), _) if let Some(times) = shifted_alike(call, sign) => Ok(times),
        (DataType::Timestamp(..), _) => {
            call.zip::<Timestamp, Interval, Timestamp>(|time, by| calendar::shift(time, by, sign))
        }
        (_, DataType::Timestamp(..)) => {
            call.zip::<Interval, Timestamp, Timestamp>(|by, time| calendar::shift(time, by, sign))
        }
        (&TIME, &TIME) => {
            call.zip::<Time, Time, Interval>(|a, b| Ok(Interval::make_value(0, 0, (a - b) * 1000)))
        }
        _ if call.result == TIME => call.zip::<Interval, Interval, Time>(|a, b| {
            Ok((a.nanoseconds / 1000 + sign * (b.nanoseconds / 1000)).rem_euclid(calendar::DAY))
        }),
        _ => call.zip::<Interval, Interval, Interval>(|a, b| {
            let result = if op == Op::Add { a.checked_add(b) } else { a.checked_sub(b) };
            result.ok_or_else(|| overflow("INTERVAL"))
        }),
    }
}
