//! `time_bucket`, with TimescaleDB's meaning.
//!
//! Typing sorts out its many forms, in `typing::bucket`. Buckets of one fixed width become `date_bin`,
//! which rollups and pruning know. Months in UTC are left to `calendar_bucket`, and other zones to `zoned_bucket`.

pub(in crate::scalar) mod gaps;

use arrow::{
    array::TimestampMicrosecondArray,
    datatypes::{
        DataType::{self, Date32, Int64, Utf8},
        Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType as Interval,
        TimestampMicrosecondType as Timestamp,
    },
};
use datafusion::common::ScalarValue;
use tallyfold_model::time::Zone;

use super::{
    Buckets,
    calendar::{DAY, in_range, shift},
    floor,
    interval::length_micros,
    local::{by_row_in_zone, zone_of},
    month_number,
};
use crate::{
    error::{bad_value, overflow},
    scalar::{Builtin, Call, Evaluated, Typed, takes},
    types::{INTERVAL, TIMESTAMP},
};

/// Buckets of months are counted from January 2000, and all others from its first Monday.
pub(crate) const DEFAULT_ORIGIN: i64 = 10_959 * DAY;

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
    // A stored `DELETE` may call this, so it keeps its values, though it cuts some buckets where clocks change.
    Builtin {
        name: "calendar_bucket",
        types: typed_with_grid,
        kernel: |call| on_grid(call, |grid, instant| grid.start_in_version_11(instant)),
    },
    Builtin {
        name: "zoned_bucket",
        types: typed_with_grid,
        kernel: |call| on_grid(call, |grid, instant| grid.start(instant)),
    },
];

/// A width, an instant, the origin as a wall-clock time, an offset and a zone.
fn typed_with_grid(given: &[DataType], _: Option<&ScalarValue>) -> Option<Typed> {
    takes(given, &[INTERVAL, TIMESTAMP, TIMESTAMP, INTERVAL, Utf8], TIMESTAMP)
}

fn on_grid(call: &Call, start: impl Fn(&Grid, i64) -> Evaluated<i64>) -> Evaluated {
    // A constant zone is checked even if there is no time.
    if call.operands[4].len() == 1 && !call.is_null(4, 0) {
        zone_of(call, 4, 0)?;
    }
    by_row_in_zone::<TimestampMicrosecondArray, _>(call, 4, |zone, row| {
        let [instant, origin] = [1, 2].map(|at| call.number::<Timestamp>(at, row));
        let [width, offset] = [0, 3].map(|at| call.number::<Interval>(at, row));
        start(&Grid { buckets: buckets(width, origin)?, offset, zone }, instant)
    })
}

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

/// Buckets on the clocks of a zone.
struct Grid<'a> {
    buckets: Buckets,
    offset: IntervalMonthDayNano,
    zone: &'a Zone,
}

impl Grid<'_> {
    /// The last start of a bucket at or before an instant.
    ///
    /// - A start that the clocks skip moves on by as much as they do, unless it so reaches the next.
    /// - A start that they repeat counts twice if the width is under a day, so a repeated hour stays two.
    /// - Otherwise it counts the second time. If the repeated time begins with it, as Havana's day does, the first
    ///   round belongs to its bucket too, as for `date_trunc`. Only then does a bucket begin after some of its rows.
    fn start(&self, instant: i64) -> Evaluated<i64> {
        let shown = self.shown_at(instant)?;
        let start = self.shown_start(shown)?;
        let (begun, on_this_clock) = (self.instant_of(start)?, instant - (shown - start));
        // An offset of months and days can put a start after its rows, in any zone.
        if begun == on_this_clock || start > shown {
            return Ok(on_this_clock);
        }
        if !matches!(self.buckets, Buckets::Fixed { width: ..DAY, .. }) {
            let is_counted = begun <= instant
                || self.shown_at(begun)? == start && start <= self.shown_at(begun - 1)?;
            return if is_counted {
                Ok(begun)
            } else {
                self.instant_of(self.shown_start(start - 1)?)
            };
        }
        if self.shown_at(on_this_clock)? == start {
            return Ok(on_this_clock);
        }
        let before = self.last_before_change(on_this_clock, instant)?;
        let is_moved = begun <= instant && self.shown_at(before)? < start;
        if is_moved { Ok(begun) } else { self.start(before) }
    }

    /// The instant at which the clocks showed the start of the bucket that they show now.
    fn start_in_version_11(&self, instant: i64) -> Evaluated<i64> {
        let shown = self.shown_at(instant)?;
        let start = self.shown_start(shown)?;
        match self.instant_of(start)? {
            // The clocks will show that time again, or have skipped it.
            later if later > instant => Ok(instant - (shown - start)),
            begun => Ok(begun),
        }
    }

    /// The last instant before the clocks were changed, between two that have different offsets from UTC.
    fn last_before_change(&self, mut before: i64, mut after: i64) -> Evaluated<i64> {
        let east = self.shown_at(after)? - after;
        while after - before > 1 {
            let middle = before.midpoint(after);
            if self.shown_at(middle)? - middle == east {
                after = middle;
            } else {
                before = middle;
            }
        }
        Ok(before)
    }

    fn shown_start(&self, shown: i64) -> Evaluated<i64> {
        shift(self.buckets.start(shift(shown, self.offset, -1)?)?, self.offset, 1)
    }

    fn shown_at(&self, instant: i64) -> Evaluated<i64> {
        in_range(self.zone.wall_clock_at(instant))
    }

    fn instant_of(&self, shown: i64) -> Evaluated<i64> {
        in_range(self.zone.instant_of(shown))
    }
}

#[cfg(test)]
mod tests;
