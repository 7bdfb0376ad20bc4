//! `time_bucket`, with TimescaleDB's meaning.
//!
//! Typing sorts out its many forms, in `typing::bucket`. Buckets of one fixed width become `date_bin`,
//! which rollups and pruning know. Months and zones are left to `calendar_bucket`.

use arrow::{
    array::TimestampMicrosecondArray,
    datatypes::{
        DataType::{self, Date32, Int64, Utf8},
        Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType as Interval,
        TimestampMicrosecondType as Timestamp,
    },
};
use tallyfold_model::time::Zone;

use super::{
    Buckets,
    calendar::{in_range, shift},
    floor,
    interval::length_micros,
    local::{by_row_in_zone, zone_of},
    month_number,
};
use crate::{
    error::{bad_value, overflow},
    scalar::{Builtin, Call, Evaluated, takes},
    types::{INTERVAL, TIMESTAMP},
};

pub(in crate::scalar) const BUILTINS: &[Builtin] = &[
    // Once a plan is typed, this is left only for integers: a width, a number and an offset.
    Builtin {
        name: "time_bucket",
        types: |given, _| match given {
            [_, number, ..] if number.is_integer() => {
                takes(given, &[Int64, Int64, Int64][..given.len().min(3)], Int64)
            }
            [_, Date32 | DataType::Timestamp(..) | Utf8 | DataType::Null, ..] => {
                Some((given.to_vec(), TIMESTAMP))
            }
            _ => None,
        },
        kernel: of_integers,
    },
    // A width, an instant, the origin as a wall-clock time, an offset and a zone.
    Builtin {
        name: "calendar_bucket",
        types: |given, _| {
            takes(given, &[INTERVAL, TIMESTAMP, TIMESTAMP, INTERVAL, Utf8], TIMESTAMP)
        },
        kernel: |call| {
            // A constant zone is checked even if there is no time.
            if call.operands[4].len() == 1 && !call.is_null(4, 0) {
                zone_of(call, 4, 0)?;
            }
            by_row_in_zone::<TimestampMicrosecondArray, _>(call, 4, |zone, row| {
                let [instant, origin] = [1, 2].map(|at| call.number::<Timestamp>(at, row));
                let [width, offset] = [0, 3].map(|at| call.number::<Interval>(at, row));
                start_of(instant, buckets(width, origin)?, offset, zone)
            })
        },
    },
];

fn of_integers(call: &Call) -> Evaluated {
    call.by_row::<arrow::array::Int64Array, _>(|row| {
        let number = |at| call.operands.get(at).map_or(0, |_| call.number::<Int64Type>(at, row));
        match [0, 1, 2].map(number) {
            [..=0, _, _] => Err(bad_value("\"time_bucket\" needs a width above zero")),
            [width, value, offset] => {
                floor(value, width, offset % width).map(Some).map_err(|_| overflow("BIGINT"))
            }
        }
    })
}

/// Buckets of months begin on the first, so only the year and the month of their origin count.
fn buckets(width: IntervalMonthDayNano, origin: i64) -> Evaluated<Buckets> {
    match (width, i64::try_from(length_micros(width))) {
        (IntervalMonthDayNano { months: 0, .. }, Ok(width @ 1..)) => {
            Ok(Buckets::Fixed { width, origin })
        }
        (IntervalMonthDayNano { months: count @ 1.., days: 0, nanoseconds: 0 }, _) => {
            Ok(Buckets::Months { count, first: month_number(origin)? })
        }
        _ => Err(bad_value(
            "\"time_bucket\" needs a width above zero: either months and years, or smaller units",
        )),
    }
}

/// The instant at which the zone's clocks showed the start of the bucket that they show now.
fn start_of(
    instant: i64,
    buckets: Buckets,
    offset: IntervalMonthDayNano,
    zone: &Zone,
) -> Evaluated<i64> {
    let wall_clock = in_range(zone.wall_clock_at(instant))?;
    let start = shift(buckets.start(shift(wall_clock, offset, -1)?)?, offset, 1)?;
    match in_range(zone.instant_of(start))? {
        // The clocks will show that time again, or have skipped it. Typing joins the two parts of such a bucket.
        later if later > instant => Ok(instant - (wall_clock - start)),
        begun => Ok(begun),
    }
}
