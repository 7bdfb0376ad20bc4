//! Functions that cut, convert and make timestamps.
//!
//! A kernel sees a timestamp as a count of microseconds. Whether that is an instant or a wall-clock
//! time is settled in `typing::time`, which picks the function where the two differ.

pub(super) mod bucket;
pub(super) mod calendar;
pub(super) mod extract;
pub(super) mod fields;
pub(super) mod interval;
pub(super) mod local;
pub(super) mod periods;
pub(super) mod template;
pub(super) mod text;
pub(super) mod to_char;
pub(super) mod unit;

use std::{cell::Cell, cmp::Ordering, sync::Arc};

use arrow::{
    array::{Date32Array, PrimitiveArray},
    datatypes::{
        DataType::{self, Date32, Float64, Int32, Int64, Utf8},
        Decimal128Type, Float64Type, Int32Type, Int64Type, IntervalMonthDayNanoType as Interval,
        TimestampMicrosecondType as Timestamp,
    },
    error::ArrowError,
};
use chrono::{Datelike, NaiveDate, NaiveTime};
use datafusion::common::ScalarValue;
use tallyfold_model::time::{Zone, midnight_of};

use self::{
    calendar::{DAY, HOUR, MINUTE, SECOND, YEAR_2000, civil, in_range},
    interval::length_micros,
    local::{instants_as_text, map_in_zone},
};
use super::{Builtin, Call, Evaluated, Typed, convert, takes};
use crate::{
    error::{bad_value, overflow},
    types::{self, INTERVAL, TIME, TIMESTAMP},
};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "date_trunc",
        types: |given, _| {
            if let [unit, TIME | INTERVAL] = given {
                return takes(&[unit.clone(), INTERVAL], &[Utf8, INTERVAL], INTERVAL);
            }
            let wanted = [Utf8, TIMESTAMP, Utf8];
            takes(given, &wanted[..given.len().clamp(2, 3)], TIMESTAMP)
        },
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
        name: "to_timestamp",
        types: |given, _| {
            takes(given, &[Float64], TIMESTAMP).or_else(|| takes(given, &[Utf8, Utf8], TIMESTAMP))
        },
        kernel: |call| match call.operands.len() {
            1 => call.map::<Float64Type, Timestamp>(0, from_seconds),
            _ => template::to_timestamp(call),
        },
    },
    // Typing makes it a cast.
    Builtin {
        name: "date",
        types: |given, _| takes(given, &[TIMESTAMP], Date32),
        kernel: |call| convert(&call.array(0)?, &Date32),
    },
    Builtin {
        name: "make_date",
        types: |given, _| {
            let is_number = |given: &DataType| given.is_numeric() || given.is_null();
            let are_numbers = given.iter().all(|given| is_number(given) || *given == Utf8);
            (given.len() == 3 && are_numbers).then(|| (vec![Int32; 3], Date32))
        },
        kernel: make_date,
    },
    // `AT TIME ZONE`, of an instant and of a wall-clock time.
    Builtin {
        name: "timezone",
        types: typed_with_zone,
        kernel: |call| map_in_zone(call, 0, |zone, instant| in_range(zone.wall_clock_at(instant))),
    },
    Builtin {
        name: "instant_in_zone",
        types: typed_with_zone,
        kernel: |call| map_in_zone(call, 0, |zone, shown| in_range(zone.instant_of(shown))),
    },
    // The two casts in which an instant and a wall-clock time differ.
    Builtin {
        name: "instant_as_text",
        types: |given, _| takes(given, &[TIMESTAMP], Utf8),
        kernel: |call| instants_as_text(&call.array(0)?, &Zone::UTC),
    },
    Builtin {
        name: "parse_wall_clock",
        types: |given, _| takes(given, &[Utf8], TIMESTAMP),
        kernel: |call| convert(&convert(&call.array(0)?, &types::wall_clock())?, &TIMESTAMP),
    },
    // A cast to `TIMESTAMP(p)`. The second operand is the step in microseconds.
    Builtin {
        name: "round_timestamp",
        types: |given, _| takes(given, &[TIMESTAMP, Int64], TIMESTAMP),
        kernel: |call| call.zip::<Timestamp, Int64Type, Timestamp>(round),
    },
    Builtin {
        name: "interval_length",
        types: |given, _| takes(given, &[INTERVAL], DataType::Decimal128(38, 6)),
        kernel: |call| call.map::<Interval, Decimal128Type>(0, |x| Ok(length_micros(x))),
    },
    // `greatest` and `least` of intervals.
    Builtin {
        name: "longest_interval",
        types: |given, _| takes(given, &vec![INTERVAL; given.len()], INTERVAL),
        kernel: |call| extreme(call, Ordering::Greater),
    },
    Builtin {
        name: "shortest_interval",
        types: |given, _| takes(given, &vec![INTERVAL; given.len()], INTERVAL),
        kernel: |call| extreme(call, Ordering::Less),
    },
    // The planner puts the time of asking in the place of these three.
    Builtin { name: "now", types: |given, _| takes(given, &[], TIMESTAMP), kernel: no_clock },
    Builtin {
        name: "localtimestamp",
        types: |given, _| takes(given, &[], TIMESTAMP),
        kernel: no_clock,
    },
    Builtin { name: "current_date", types: |given, _| takes(given, &[], Date32), kernel: no_clock },
];

fn no_clock(_: &Call) -> Evaluated {
    Err(bad_value("the time is known only while a query is planned"))
}

fn unit_in(call: &Call, at: usize) -> Evaluated<&'static str> {
    let spelling = call.setting(at)?;
    unit::named(spelling).ok_or_else(|| unknown_unit(spelling))
}

fn unknown_unit(unit: &str) -> ArrowError {
    bad_value(format!("\"{unit}\" is not a unit that applies here"))
}

fn typed_with_zone(given: &[DataType], _: Option<&ScalarValue>) -> Option<Typed> {
    [Utf8, INTERVAL].into_iter().find_map(|zone| takes(given, &[zone, TIMESTAMP], TIMESTAMP))
}

/// The start of the bin that holds `time`, when one starts at `origin`.
fn floor(time: i64, width: i64, origin: i64) -> Evaluated<i64> {
    let since = time.checked_sub(origin).ok_or_else(|| overflow("TIMESTAMP"))?;
    time.checked_sub(since.rem_euclid(width)).ok_or_else(|| overflow("TIMESTAMP"))
}

/// How many months lie between the start of the year 0 and the month of this time.
fn month_number(time: i64) -> Evaluated<i32> {
    civil(time).map(|time| time.year() * 12 + time.month0() as i32)
}

/// The buckets that `date_trunc` and `time_bucket` cut time into.
#[derive(Clone, Copy)]
enum Buckets {
    Fixed {
        width: i64,
        origin: i64,
    },
    /// So many months each, of which one has the [number](month_number) `first`.
    Months {
        count: i32,
        first: i32,
    },
}

impl Buckets {
    fn of(unit: &str) -> Evaluated<Self> {
        const A_MONDAY: i64 = 4 * DAY;
        let fixed = |width, origin| Self::Fixed { width, origin };
        let months = |count, first_year: i32| Self::Months { count, first: first_year * 12 };
        Ok(match unit {
            "microsecond" => fixed(1, 0),
            "millisecond" => fixed(1000, 0),
            "second" => fixed(SECOND, 0),
            "minute" => fixed(MINUTE, 0),
            "hour" => fixed(HOUR, 0),
            "day" => fixed(DAY, 0),
            "week" => fixed(7 * DAY, A_MONDAY),
            "month" => months(1, 0),
            "quarter" => months(3, 0),
            "year" => months(12, 0),
            "decade" => months(120, 0),
            "century" => months(1200, 1),
            "millennium" => months(12_000, 1),
            _ => return Err(unknown_unit(unit)),
        })
    }

    fn start(self, time: i64) -> Evaluated<i64> {
        match self {
            Self::Fixed { width, origin } => floor(time, width, origin),
            Self::Months { count, first } => {
                let month = month_number(time)?;
                let month = month.saturating_sub((month - first).rem_euclid(count));
                let year = month.div_euclid(12);
                let start = NaiveDate::from_ymd_opt(year, month.rem_euclid(12) as u32 + 1, 1);
                calendar::micros_of(start.map(|start| start.and_time(NaiveTime::MIN)))
            }
        }
    }

    fn start_in_zone(self, instant: i64, zone: &Zone) -> Evaluated<i64> {
        let wall_clock = in_range(zone.wall_clock_at(instant))?;
        let start = self.start(wall_clock)?;
        match self {
            // The instant's own offset is kept, so that an hour which the clocks repeat stays two.
            Self::Fixed { width: ..DAY, .. } => Ok(instant - (wall_clock - start)),
            _ => in_range(zone.instant_of(start)),
        }
    }
}

fn truncate(call: &Call) -> Evaluated {
    if call.result == INTERVAL {
        return periods::truncate(call);
    }
    let buckets = Buckets::of(unit_in(call, 0)?)?;
    if call.operands.len() == 2 {
        let Buckets::Months { .. } = buckets else {
            return call.map::<Timestamp, Timestamp>(1, |time| buckets.start(time));
        };
        // To find a month is slow, and neighbouring rows tend to be of one day.
        let last = Cell::new(None);
        return call.map::<Timestamp, Timestamp>(1, |time| {
            match (time.div_euclid(DAY), last.get()) {
                (day, Some((known, start))) if day == known => Ok(start),
                (day, _) => buckets.start(time).inspect(|&start| last.set(Some((day, start)))),
            }
        });
    }
    map_in_zone(call, 2, |zone, instant| buckets.start_in_zone(instant, zone))
}

fn bin(call: &Call) -> Evaluated {
    let widths = call.primitive::<Interval>(0)?;
    let times = call.primitive::<Timestamp>(1)?;
    let origins = match call.operands.len() {
        2 => vec![0; call.rows].into(),
        _ => call.primitive::<Timestamp>(2)?,
    };
    let starts = widths.iter().zip(&times).zip(&origins).map(|row| {
        let ((Some(width), Some(time)), Some(origin)) = row else { return Ok(None) };
        match i64::try_from(length_micros(width)) {
            Ok(micros @ 1..) if width.months == 0 => floor(time, micros, origin).map(Some),
            _ => Err(bad_value("\"date_bin\" needs a width above zero, without months or years")),
        }
    });
    Ok(Arc::new(starts.collect::<Evaluated<PrimitiveArray<Timestamp>>>()?))
}

fn from_seconds(seconds: f64) -> Evaluated<i64> {
    if seconds.is_nan() {
        return Err(overflow("TIMESTAMP"));
    }
    let since_2000 = ((seconds - (YEAR_2000 / SECOND) as f64) * 1e6).round_ties_even();
    calendar::timestamp((since_2000 as i128).saturating_add(YEAR_2000.into()))
}

/// Rounds to a multiple of `step`. A half goes away from the start of 2000.
fn round(time: i64, step: i64) -> Evaluated<i64> {
    let step = i128::from(step.max(1));
    let since_2000 = i128::from(time) - i128::from(YEAR_2000);
    let rounded = (since_2000.abs() + step / 2) / step * step * since_2000.signum();
    calendar::timestamp(rounded + i128::from(YEAR_2000))
}

fn make_date(call: &Call) -> Evaluated {
    let years = call.primitive::<Int32Type>(0)?;
    let months = call.primitive::<Int32Type>(1)?;
    let days = call.primitive::<Int32Type>(2)?;
    let dates = years.iter().zip(&months).zip(&days).map(|row| {
        let ((Some(year), Some(month)), Some(day)) = row else { return Ok(None) };
        let midnight = midnight_of(year, month, day)
            .ok_or_else(|| bad_value(format!("there is no date {year}-{month:02}-{day:02}")))?;
        Ok(Some((midnight / DAY) as i32))
    });
    Ok(Arc::new(dates.collect::<Evaluated<Date32Array>>()?))
}

/// In each row, the first of the intervals that no other beats in the given direction.
fn extreme(call: &Call, beats: Ordering) -> Evaluated {
    let mut best = vec![None; call.rows];
    for at in 0..call.operands.len() {
        for (best, next) in best.iter_mut().zip(&call.primitive::<Interval>(at)?) {
            let is_better = match (next, *best) {
                (Some(next), Some(best)) => length_micros(next).cmp(&length_micros(best)) == beats,
                _ => best.is_none(),
            };
            if is_better {
                *best = next;
            }
        }
    }
    Ok(Arc::new(PrimitiveArray::<Interval>::from(best)))
}
