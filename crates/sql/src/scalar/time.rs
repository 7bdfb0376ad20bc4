//! Functions that cut, take apart and make timestamps.

use std::{str::FromStr, sync::Arc};

use arrow::{
    array::{AsArray, timezone::Tz},
    datatypes::{
        DataType::{self, Date32, Float64, Utf8},
        Decimal128Type, Float64Type, IntervalMonthDayNanoType as Interval, Time64MicrosecondType,
        TimestampMicrosecondType as Timestamp,
    },
};
use chrono::{Datelike, NaiveDate, NaiveDateTime, NaiveTime, TimeZone};

use super::{
    Builtin, Call, Evaluated,
    calendar::{self, DAY, HOUR, MINUTE, SECOND, civil},
    decimal, takes,
};
use crate::{
    error::{bad_value, overflow},
    types::{INTERVAL, TIME, TIMESTAMP},
};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "date_trunc",
        types: |given, _| takes(given, &[Utf8, TIMESTAMP], TIMESTAMP),
        kernel: truncate,
    },
    Builtin {
        name: "date_bin",
        types: |given, _| {
            let wanted = [INTERVAL, TIMESTAMP, TIMESTAMP];
            takes(given, &wanted[..given.len().clamp(2, 3)], TIMESTAMP)
        },
        kernel: bin,
    },
    Builtin {
        name: "date_part",
        types: |given, _| {
            let from = |source| takes(given, &[Utf8, source], Float64);
            [TIMESTAMP, INTERVAL, TIME].into_iter().find_map(from)
        },
        kernel: part,
    },
    Builtin {
        name: "to_timestamp",
        types: |given, _| takes(given, &[Float64], TIMESTAMP),
        kernel: |call| {
            call.map::<Float64Type, Timestamp>(0, |seconds| match seconds.is_nan() {
                true => Err(overflow("TIMESTAMP")),
                false => calendar::timestamp((seconds * 1e6).round_ties_even() as i128),
            })
        },
    },
    Builtin {
        name: "date",
        types: |given, _| takes(given, &[TIMESTAMP], Date32),
        kernel: |call| super::convert(&call.array(0)?, &Date32),
    },
    Builtin {
        name: "timezone",
        types: |given, _| takes(given, &[Utf8, TIMESTAMP], TIMESTAMP),
        kernel: wall_clock,
    },
    Builtin {
        name: "interval_length",
        types: |given, _| takes(given, &[INTERVAL], DataType::Decimal128(38, 6)),
        kernel: |call| call.map::<Interval, Decimal128Type>(0, |x| Ok(calendar::length_micros(x))),
    },
    // The planner puts the time of asking in the place of these two.
    Builtin { name: "now", types: |given, _| takes(given, &[], TIMESTAMP), kernel: no_clock },
    Builtin { name: "current_date", types: |given, _| takes(given, &[], Date32), kernel: no_clock },
];

fn no_clock(_: &Call) -> Evaluated {
    Err(bad_value("the time is known only while a query is planned"))
}

/// The unit in lower case and in the singular.
fn unit(call: &Call) -> Evaluated<String> {
    let unit = call.setting(0)?.trim_matches('\'').to_lowercase();
    Ok(unit.strip_suffix('s').unwrap_or(&unit).to_owned())
}

fn unknown_unit(call: &Call) -> Evaluated {
    Err(bad_value(format!("\"{}\" is not a unit that applies here", call.setting(0)?)))
}

/// The start of the bin that holds `time`, when one starts at `origin`.
fn floor(time: i64, width: i64, origin: i64) -> Evaluated<i64> {
    let since = time.checked_sub(origin).ok_or_else(|| overflow("TIMESTAMP"))?;
    time.checked_sub(since.rem_euclid(width)).ok_or_else(|| overflow("TIMESTAMP"))
}

fn truncate(call: &Call) -> Evaluated {
    const A_MONDAY: i64 = 4 * DAY;
    let fixed = |width, origin| call.map::<Timestamp, Timestamp>(1, |x| floor(x, width, origin));
    let by_months = |months: i32, first_year: i32| {
        call.map::<Timestamp, Timestamp>(1, |micros| {
            let time = civil(micros)?;
            let month = time.year() * 12 + time.month0() as i32;
            let month = month - (month - first_year * 12).rem_euclid(months);
            let start =
                NaiveDate::from_ymd_opt(month.div_euclid(12), month.rem_euclid(12) as u32 + 1, 1);
            calendar::micros_of(start.map(|start| start.and_time(NaiveTime::MIN)))
        })
    };
    match unit(call)?.as_str() {
        "microsecond" => fixed(1, 0),
        "millisecond" => fixed(1000, 0),
        "second" => fixed(SECOND, 0),
        "minute" => fixed(MINUTE, 0),
        "hour" => fixed(HOUR, 0),
        "day" => fixed(DAY, 0),
        "week" => fixed(7 * DAY, A_MONDAY),
        "month" => by_months(1, 0),
        "quarter" => by_months(3, 0),
        "year" => by_months(12, 0),
        "decade" => by_months(120, 0),
        "century" => by_months(1200, 1),
        "millennium" => by_months(12_000, 1),
        _ => unknown_unit(call),
    }
}

fn bin(call: &Call) -> Evaluated {
    let (widths, times) = (call.primitive::<Interval>(0)?, call.primitive::<Timestamp>(1)?);
    let origins = match call.operands.len() {
        2 => vec![0; call.rows].into(),
        _ => call.primitive::<Timestamp>(2)?,
    };
    let starts = widths.iter().zip(&times).zip(&origins).map(|row| {
        let ((Some(width), Some(time)), Some(origin)) = row else { return Ok(None) };
        match i64::try_from(calendar::length_micros(width)) {
            Ok(micros @ 1..) if width.months == 0 => floor(time, micros, origin).map(Some),
            _ => Err(bad_value("\"date_bin\" needs a width above zero, without months or years")),
        }
    });
    Ok(Arc::new(starts.collect::<Evaluated<arrow::array::PrimitiveArray<Timestamp>>>()?))
}

/// A part of a time of day, or of the time in an interval.
fn clock_part(unit: &str) -> Option<fn(i64) -> f64> {
    Some(match unit {
        "hour" => |micros| (micros / HOUR) as f64,
        "minute" => |micros| (micros % HOUR / MINUTE) as f64,
        "second" => |micros| (micros % MINUTE) as f64 / 1e6,
        "millisecond" => |micros| (micros % MINUTE) as f64 / 1e3,
        "microsecond" => |micros| (micros % MINUTE) as f64,
        _ => return None,
    })
}

fn calendar_part(unit: &str) -> Option<fn(NaiveDateTime) -> i32> {
    Some(match unit {
        "day" => |time| time.day() as i32,
        "dow" => |time| time.weekday().num_days_from_sunday() as i32,
        "isodow" => |time| time.weekday().number_from_monday() as i32,
        "doy" => |time| time.ordinal() as i32,
        "week" => |time| time.iso_week().week() as i32,
        "month" => |time| time.month() as i32,
        "quarter" => |time| time.quarter() as i32,
        "year" => |time| time.year(),
        "isoyear" => |time| time.iso_week().year(),
        "decade" => |time| time.year().div_euclid(10),
        "century" => |time| (time.year() + 99).div_euclid(100),
        "millennium" => |time| (time.year() + 999).div_euclid(1000),
        _ => return None,
    })
}

fn part(call: &Call) -> Evaluated {
    let unit = unit(call)?;
    let seconds = |micros: i128| Ok(decimal::to_double(micros, 6));
    let of_interval = |part: fn(i32, i32) -> i32| {
        call.map::<Interval, Float64Type>(1, |x| Ok(part(x.months, x.days).into()))
    };
    match (call.operand_type(1), unit.as_str(), clock_part(&unit), calendar_part(&unit)) {
        (DataType::Timestamp(..), "epoch", ..) => {
            call.map::<Timestamp, Float64Type>(1, |micros| seconds(micros.into()))
        }
        (DataType::Timestamp(..), _, Some(part), _) => {
            call.map::<Timestamp, Float64Type>(1, |micros| Ok(part(micros.rem_euclid(DAY))))
        }
        (DataType::Timestamp(..), _, _, Some(part)) => {
            call.map::<Timestamp, Float64Type>(1, |micros| Ok(part(civil(micros)?).into()))
        }
        (DataType::Time64(_), "epoch", ..) => {
            call.map::<Time64MicrosecondType, Float64Type>(1, |micros| seconds(micros.into()))
        }
        (DataType::Time64(_), _, Some(part), _) => {
            call.map::<Time64MicrosecondType, Float64Type>(1, |micros| Ok(part(micros)))
        }
        (DataType::Interval(_), "epoch", ..) => call.map::<Interval, Float64Type>(1, |x| {
            // Here a whole year has 365.25 days, not twelve months of 30.
            let extra = i128::from(x.months / 12) * i128::from(5 * DAY + 6 * HOUR);
            seconds(calendar::length_micros(x) + extra)
        }),
        (DataType::Interval(_), _, Some(part), _) => {
            call.map::<Interval, Float64Type>(1, |x| Ok(part(x.nanoseconds / 1000)))
        }
        (DataType::Interval(_), "day", ..) => of_interval(|_, days| days),
        (DataType::Interval(_), "month", ..) => of_interval(|months, _| months % 12),
        (DataType::Interval(_), "year", ..) => of_interval(|months, _| months / 12),
        _ => unknown_unit(call),
    }
}

/// `AT TIME ZONE`: what the clocks of a zone show at a time.
fn wall_clock(call: &Call) -> Evaluated {
    let name = call.setting(0)?;
    let zone = Tz::from_str(if name.eq_ignore_ascii_case("utc") { "+00:00" } else { name })
        .map_err(|_| bad_value(format!("there is no time zone \"{name}\"")))?;
    let times = call.array(1)?;
    let local =
        |micros| calendar::micros_of(Some(zone.from_utc_datetime(&civil(micros)?).naive_local()));
    Ok(Arc::new(times.as_primitive::<Timestamp>().try_unary::<_, Timestamp, _>(local)?))
}
