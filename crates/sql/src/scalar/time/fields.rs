//! Times and intervals that are made from their fields, and `age`, which subtracts field by field.

use arrow::{
    array::{IntervalMonthDayNanoArray, Time64MicrosecondArray, TimestampMicrosecondArray},
    datatypes::{
        DataType::{self, Float64, Int64, Utf8},
        Float64Type, Int64Type, IntervalMonthDayNano as Interval, IntervalMonthDayNanoType,
        TimestampMicrosecondType as Timestamp,
    },
};
use chrono::Datelike;
use tallyfold_model::time::{Zone, midnight_of};

use super::{
    calendar::{self, DAY, HOUR, MINUTE, civil, in_range},
    month_number,
};
use crate::{
    error::{bad_value, overflow},
    scalar::{Builtin, Call, Evaluated, takes},
    types::{INTERVAL, TIME, TIMESTAMP},
};

/// A year, a month, a day, an hour, a minute, seconds and a zone.
const FIELDS: [DataType; 7] = [Int64, Int64, Int64, Int64, Int64, Float64, Utf8];

pub(in crate::scalar) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "make_time",
        types: |given, _| takes(given, &FIELDS[3..6], TIME),
        kernel: |call| {
            call.by_row::<Time64MicrosecondArray, _>(|row| time_of_day(call, 0, row).map(Some))
        },
    },
    Builtin {
        name: "make_timestamp",
        types: |given, _| takes(given, &FIELDS[..6], TIMESTAMP),
        kernel: |call| {
            call.by_row::<TimestampMicrosecondArray, _>(|row| wall_clock(call, row).map(Some))
        },
    },
    // Without a zone, typing makes it a cast of `make_timestamp`.
    Builtin {
        name: "make_timestamptz",
        types: |given, _| takes(given, &FIELDS[..given.len().clamp(6, 7)], TIMESTAMP),
        kernel: |call| {
            call.by_row::<TimestampMicrosecondArray, _>(|row| instant(call, row).map(Some))
        },
    },
    // Years, months, weeks, days, hours, minutes and seconds.
    Builtin {
        name: "make_interval",
        types: |given, _| {
            takes(given, &[Int64, Int64, Int64, Int64, Int64, Int64, Float64], INTERVAL)
        },
        kernel: |call| {
            call.by_row::<IntervalMonthDayNanoArray, _>(|row| {
                interval(call, row).map(Some).ok_or_else(|| overflow("INTERVAL"))
            })
        },
    },
    Builtin {
        name: "age",
        types: |given, _| takes(given, &[TIMESTAMP, TIMESTAMP], INTERVAL),
        kernel: |call| call.zip::<Timestamp, Timestamp, IntervalMonthDayNanoType>(age),
    },
];

fn whole_numbers<const N: usize>(call: &Call, first: usize, row: usize) -> [i64; N] {
    std::array::from_fn(|at| call.number::<Int64Type>(first + at, row))
}

/// The time that three operands give, of which `first` is the hour.
fn time_of_day(call: &Call, first: usize, row: usize) -> Evaluated<i64> {
    let ([hour, minute], seconds) =
        (whole_numbers(call, first, row), call.number::<Float64Type>(first + 2, row));
    let are_valid =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60.0).contains(&seconds);
    let micros =
        are_valid.then(|| hour * HOUR + minute * MINUTE + (seconds * 1e6).round_ties_even() as i64);
    let invalid = || bad_value(format!("there is no time {hour}:{minute:02}:{seconds:02}"));
    micros.filter(|micros| *micros <= DAY).ok_or_else(invalid)
}

fn wall_clock(call: &Call, row: usize) -> Evaluated<i64> {
    let [year, month, day] =
        whole_numbers(call, 0, row).map(|it| it.try_into().unwrap_or(i32::MAX));
    let invalid = || bad_value(format!("there is no date {year}-{month:02}-{day:02}"));
    let midnight = midnight_of(year, month, day).ok_or_else(invalid)?;
    calendar::timestamp((midnight + time_of_day(call, 3, row)?).into())
}

/// Here, unlike after `AT TIME ZONE`, `+02` is east of Greenwich.
fn instant(call: &Call, row: usize) -> Evaluated<i64> {
    let name = call.operands.get(6).map_or("UTC", |_| call.text(6, row));
    let zone = match name.starts_with(char::is_alphabetic) {
        true => Zone::named(name),
        false => Zone::of_arrow(name),
    };
    let zone = zone.ok_or_else(|| bad_value(format!("there is no time zone \"{name}\"")))?;
    in_range(zone.instant_of(wall_clock(call, row)?))
}

fn interval(call: &Call, row: usize) -> Option<Interval> {
    let [years, months, weeks, days, hours, minutes] = whole_numbers(call, 0, row).map(i128::from);
    let seconds = Some(call.number::<Float64Type>(6, row)).filter(|it| it.abs() < 1e13)?;
    let micros =
        (hours * 60 + minutes) * i128::from(MINUTE) + (seconds * 1e6).round_ties_even() as i128;
    let (months, days) =
        ((years * 12 + months).try_into().ok()?, (weeks * 7 + days).try_into().ok()?);
    Some(Interval::new(months, days, (micros * 1000).try_into().ok()?))
}

/// A day that is borrowed comes from the earlier time's month.
fn age(later: i64, earlier: i64) -> Evaluated<Interval> {
    if later < earlier {
        return age(earlier, later).map(Interval::wrapping_neg);
    }
    let micros = later.rem_euclid(DAY) - earlier.rem_euclid(DAY);
    let days = civil(later)?.day() as i32 - civil(earlier)?.day() as i32 - i32::from(micros < 0);
    let months = month_number(later)? - month_number(earlier)? - i32::from(days < 0);
    let borrowed = if days < 0 { civil(earlier)?.num_days_in_month().into() } else { 0 };
    Ok(Interval::new(months, days + borrowed, micros.rem_euclid(DAY) * 1000))
}
