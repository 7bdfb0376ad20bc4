//! Timestamps as microseconds since 1970, and dates as days since then.

use arrow::datatypes::IntervalMonthDayNano as Interval;
use chrono::{DateTime, Months, NaiveDateTime};
use tallyfold_model::time::{self, DAYS};
pub(crate) use tallyfold_model::time::{DAY, HOUR, MINUTE, SECOND};

use super::interval::length_micros;
use crate::{error::overflow, scalar::Evaluated};

/// PostgreSQL counts from the start of 2000, which shows wherever it rounds a timestamp.
pub(super) const YEAR_2000: i64 = 10_957 * DAY;

/// These microseconds, if a timestamp can have them.
pub(crate) fn timestamp(micros: i128) -> Evaluated<i64> {
    in_range(micros.try_into().ok().and_then(time::timestamp))
}

/// The time, or the error for one that no timestamp can hold.
pub(super) fn in_range(micros: Option<i64>) -> Evaluated<i64> {
    micros.ok_or_else(|| overflow("TIMESTAMP"))
}

/// These days, if a date can have them.
pub(crate) fn date(days: i64) -> Evaluated<i32> {
    if DAYS.contains(&days) { Ok(days as i32) } else { Err(overflow("DATE")) }
}

pub(crate) fn civil(micros: i64) -> Evaluated<NaiveDateTime> {
    let time = DateTime::from_timestamp_micros(timestamp(micros.into())?);
    Ok(time.ok_or_else(|| overflow("TIMESTAMP"))?.naive_utc())
}

pub(super) fn micros_of(time: Option<NaiveDateTime>) -> Evaluated<i64> {
    timestamp(time.ok_or_else(|| overflow("TIMESTAMP"))?.and_utc().timestamp_micros().into())
}

/// `time` plus `sign` × `by`. The 31st plus a month is the last day of a shorter month.
pub(crate) fn shift(time: i64, by: Interval, sign: i64) -> Evaluated<i64> {
    let months = Months::new(by.months.unsigned_abs());
    let time = match sign * i64::from(by.months) {
        0 => time,
        1.. => micros_of(civil(time)?.checked_add_months(months))?,
        _ => micros_of(civil(time)?.checked_sub_months(months))?,
    };
    timestamp(i128::from(time) + i128::from(sign) * length_micros(Interval { months: 0, ..by }))
}

pub(crate) fn difference(later: i64, earlier: i64) -> Evaluated<Interval> {
    let micros = later.checked_sub(earlier).ok_or_else(|| overflow("INTERVAL"))?;
    Ok(Interval::new(0, (micros / DAY) as i32, micros % DAY * 1000))
}
