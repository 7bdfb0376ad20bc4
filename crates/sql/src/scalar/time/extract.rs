//! `extract`, which gives an exact decimal, and `date_part`, which gives the nearest double.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Decimal128Array},
    datatypes::{
        DataType::{self, Date32, Decimal128, Float64, Utf8},
        IntervalMonthDayNano as Interval, IntervalMonthDayNanoType, Time64MicrosecondType,
        TimestampMicrosecondType,
    },
};
use chrono::{Datelike, NaiveDateTime};
use datafusion::common::ScalarValue;

use super::{
    calendar::{DAY, HOUR, MINUTE, civil},
    interval::length_micros,
    unit, unit_in, unknown_unit,
};
use crate::{
    scalar::{Builtin, Call, Evaluated, Typed, convert, takes},
    types::{INTERVAL, TIME, TIMESTAMP},
};

const SOURCES: [DataType; 3] = [TIMESTAMP, INTERVAL, TIME];

pub(in crate::scalar) const BUILTINS: &[Builtin] = &[
    // The unit comes last, because the result's type depends on it.
    Builtin { name: "extract", types: typed, kernel: extract },
    Builtin {
        name: "date_part",
        types: |given, _| SOURCES.into_iter().find_map(|it| takes(given, &[Utf8, it], Float64)),
        kernel: |call| convert(&field(&call.array(1)?, unit_in(call, 0)?)?, &Float64),
    },
];

fn typed(given: &[DataType], unit: Option<&ScalarValue>) -> Option<Typed> {
    let unit = unit.and_then(|unit| unit::named(unit.try_as_str()??));
    let result = field_type(given.first()?, unit.unwrap_or("epoch"));
    SOURCES.into_iter().find_map(|source| takes(given, &[source, Utf8], result.clone()))
}

fn extract(call: &Call) -> Evaluated {
    convert(&field(&call.array(0)?, unit_in(call, 1)?)?, &call.result)
}

/// The narrowest decimal that holds a field, which leaves the most digits for arithmetic on it.
fn field_type(source: &DataType, unit: &str) -> DataType {
    match unit {
        "epoch" if *source == Date32 => Decimal128(13, 0),
        "epoch" if *source == INTERVAL => Decimal128(22, 6),
        "epoch" => Decimal128(19, 6),
        "second" => Decimal128(8, 6),
        "millisecond" => Decimal128(8, 3),
        _ => Decimal128(10, 0),
    }
}

/// One field of each value, in its [`field_type`].
fn field(values: &ArrayRef, unit: &str) -> Evaluated {
    let unknown = || unknown_unit(unit);
    let digits: Decimal128Array = match values.data_type() {
        DataType::Timestamp(..) => {
            let times = values.as_primitive::<TimestampMicrosecondType>();
            match (unit, clock_field(unit)) {
                ("epoch", _) => times.unary(i128::from),
                (_, Some(field)) => times.unary(|time| field(time.rem_euclid(DAY)).into()),
                _ => {
                    let field = calendar_field(unit).ok_or_else(unknown)?;
                    times.try_unary(|time| civil(time).map(|time| field(time).into()))?
                }
            }
        }
        DataType::Time64(_) => {
            let times = values.as_primitive::<Time64MicrosecondType>();
            match (unit, clock_field(unit)) {
                ("epoch", _) => times.unary(i128::from),
                (_, Some(field)) => times.unary(|time| field(time).into()),
                _ => return Err(unknown()),
            }
        }
        _ => {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>();
            match (unit, clock_field(unit)) {
                ("epoch", _) => intervals.unary(epoch_micros),
                (_, Some(field)) => intervals.unary(|it| field(it.nanoseconds / 1000).into()),
                ("day", _) => intervals.unary(|it| it.days.into()),
                ("month", _) => intervals.unary(|it| (it.months % 12).into()),
                ("year", _) => intervals.unary(|it| (it.months / 12).into()),
                _ => return Err(unknown()),
            }
        }
    };
    Ok(Arc::new(digits.with_data_type(field_type(values.data_type(), unit))))
}

/// A field of a time of day, or of the time in an interval. Seconds and milliseconds have the same
/// digits as microseconds, and only their types say where the point is.
fn clock_field(unit: &str) -> Option<fn(i64) -> i64> {
    Some(match unit {
        "hour" => |micros| micros / HOUR,
        "minute" => |micros| micros % HOUR / MINUTE,
        "second" | "millisecond" | "microsecond" => |micros| micros % MINUTE,
        _ => return None,
    })
}

fn calendar_field(unit: &str) -> Option<fn(NaiveDateTime) -> i32> {
    Some(match unit {
        "day" => |time| time.day() as i32,
        "dow" => |time| time.weekday().num_days_from_sunday() as i32,
        "isodow" => |time| time.weekday().number_from_monday() as i32,
        "doy" => |time| time.ordinal() as i32,
        "week" => |time| time.iso_week().week() as i32,
        "month" => |time| time.month() as i32,
        "quarter" => |time| time.quarter() as i32,
        "year" => |time| skipping_zero(time.year()),
        "isoyear" => |time| skipping_zero(time.iso_week().year()),
        "decade" => |time| time.year().div_euclid(10),
        "century" => |time| skipping_zero((time.year() + 99).div_euclid(100)),
        "millennium" => |time| skipping_zero((time.year() + 999).div_euclid(1000)),
        _ => return None,
    })
}

/// The year, century or millennium before the first is numbered -1.
fn skipping_zero(number: i32) -> i32 {
    if number > 0 { number } else { number - 1 }
}

/// In an interval's epoch a whole year has 365.25 days, not twelve months of 30.
fn epoch_micros(interval: Interval) -> i128 {
    length_micros(interval) + i128::from(interval.months / 12) * i128::from(5 * DAY + 6 * HOUR)
}
