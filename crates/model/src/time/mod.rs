//! Times as text, and time zones. Batches, `load`, Kafka, `COPY` and SQL all read times here.
//!
//! A timestamp is a count of microseconds since 1970, and a date a count of days.

mod parse;
mod session;
mod zone;

use std::ops::Range;

use chrono::NaiveDate;
pub use parse::{
    Source, Written, digits, fraction, parse_clock, parse_date, parse_instant, parse_instant_in,
    parse_time, parse_wall_clock,
};
pub use session::{SessionZone, offset_text};
pub use zone::Zone;

/// The microseconds in a second.
pub const SECOND: i64 = 1_000_000;
/// The microseconds in a minute.
pub const MINUTE: i64 = 60 * SECOND;
/// The microseconds in an hour.
pub const HOUR: i64 = 60 * MINUTE;
/// The microseconds in a day.
pub const DAY: i64 = 24 * HOUR;

/// The days that a date or a timestamp can have: from 4714 BC, as in PostgreSQL, to the year 262,000.
pub const DAYS: Range<i64> = -2_440_588..94_974_000;

/// These microseconds, if a timestamp can have them.
pub fn timestamp(micros: i64) -> Option<i64> {
    (DAYS.start * DAY..DAYS.end * DAY).contains(&micros).then_some(micros)
}

/// The start of a day. The year -1 is 1 BC, and there is no year 0.
pub fn midnight_of(year: i32, month: i32, day: i32) -> Option<i64> {
    let year = (year != 0).then_some(year + i32::from(year < 0))?;
    let date = NaiveDate::from_ymd_opt(year, month.try_into().ok()?, day.try_into().ok()?)?;
    timestamp(i64::from(date.to_epoch_days()) * DAY)
}

/// A time of day, or the hours of an interval, as PostgreSQL writes them.
pub fn clock_text(micros: i64) -> String {
    let sign = if micros < 0 { "-" } else { "" };
    let micros = micros.abs();
    let [hours, minutes, seconds] =
        [micros / HOUR, micros % HOUR / MINUTE, micros % MINUTE / SECOND];
    let fraction = format!(".{:06}", micros % SECOND);
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{sign}{hours:02}:{minutes:02}:{seconds:02}{fraction}")
}
