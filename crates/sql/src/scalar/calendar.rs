//! Timestamps as microseconds since 1970 in UTC, and intervals as months, days and time.

use arrow::{
    compute::kernels::cast_utils::{
        IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config, string_to_datetime,
    },
    datatypes::IntervalMonthDayNano as Interval,
};
use chrono::{DateTime, Months, NaiveDateTime, Utc};
use tallyfold_model::TimeSpan;

use super::Evaluated;
use crate::error::overflow;

pub(super) const SECOND: i64 = 1_000_000;
pub(super) const MINUTE: i64 = 60 * SECOND;
pub(super) const HOUR: i64 = 60 * MINUTE;
pub(super) const DAY: i64 = TimeSpan::MICROS_PER_DAY;
const DAYS_PER_MONTH: i64 = 30;

/// Days since 1970: from 4714 BC, as in PostgreSQL, to the year 262,000.
const DAYS: std::ops::Range<i64> = -2_440_588..94_974_000;

/// These microseconds, if a timestamp can have them.
pub(super) fn timestamp(micros: i128) -> Evaluated<i64> {
    let range = i128::from(DAYS.start * DAY)..i128::from(DAYS.end * DAY);
    if range.contains(&micros) { Ok(micros as i64) } else { Err(overflow("TIMESTAMP")) }
}

/// These days, if a date can have them.
pub(super) fn date(days: i64) -> Evaluated<i32> {
    if DAYS.contains(&days) { Ok(days as i32) } else { Err(overflow("DATE")) }
}

pub(super) fn civil(micros: i64) -> Evaluated<NaiveDateTime> {
    let time = DateTime::from_timestamp_micros(timestamp(micros.into())?);
    Ok(time.ok_or_else(|| overflow("TIMESTAMP"))?.naive_utc())
}

pub(super) fn micros_of(time: Option<NaiveDateTime>) -> Evaluated<i64> {
    timestamp(time.ok_or_else(|| overflow("TIMESTAMP"))?.and_utc().timestamp_micros().into())
}

/// An interval's length, counting a month as 30 days. Intervals compare by it.
pub(super) fn length_micros(interval: Interval) -> i128 {
    let days = i64::from(interval.months) * DAYS_PER_MONTH + i64::from(interval.days);
    i128::from(days) * i128::from(DAY) + i128::from(interval.nanoseconds / 1000)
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

pub(super) fn difference(later: i64, earlier: i64) -> Evaluated<Interval> {
    let micros = later.checked_sub(earlier).ok_or_else(|| overflow("INTERVAL"))?;
    Ok(Interval::new(0, (micros / DAY) as i32, micros % DAY * 1000))
}

/// Scales each part. A fraction of a month spills into the days, and one of a day into the time.
pub(super) fn scale(interval: Interval, apply: impl Fn(f64) -> f64) -> Evaluated<Interval> {
    let months = apply(interval.months.into());
    let spilled = (months.fract() * DAYS_PER_MONTH as f64 * 1e6).round() / 1e6;
    let days = apply(interval.days.into()) + spilled;
    let micros = (apply((interval.nanoseconds / 1000) as f64) + days.fract() * DAY as f64).round();
    let most = f64::from(i32::MAX);
    if !(months.abs() < most && days.abs() < most && micros.abs() < (i64::MAX / 1001) as f64) {
        return Err(overflow("INTERVAL"));
    }
    Ok(Interval::new(months as i32, days as i32, micros as i64 * 1000))
}

/// Reads RFC 3339 and PostgreSQL's forms of it. A time without an offset is in UTC.
pub(super) fn parse_timestamp(text: &str) -> Option<i64> {
    let mut text = text.to_owned();
    let seconds_at = "2000-01-01 00:00".len();
    if text.is_char_boundary(seconds_at) && !text[seconds_at..].starts_with(':') {
        text.insert_str(seconds_at, ":00");
    }
    let time = string_to_datetime(&Utc, &text).ok()?;
    Some(time.timestamp_micros() + i64::from(time.timestamp_subsec_nanos() % 1000 >= 500))
}

/// Reads `1 day 2 hours`, `15m`, and `1 day 02:30:00`.
pub(super) fn parse_interval(text: &str) -> Option<Interval> {
    let spell_out = |word: &str| {
        if !word.contains(':') {
            return word.to_owned();
        }
        let (sign, clock) = word.strip_prefix('-').map_or(("", word), |clock| ("-", clock));
        let parts = clock.splitn(3, ':').zip(["hours", "minutes", "seconds"]);
        parts.map(|(amount, unit)| format!("{sign}{amount} {unit} ")).collect()
    };
    let words: Vec<_> = text.split_whitespace().map(spell_out).collect();
    let bare_numbers = IntervalParseConfig::new(IntervalUnit::Second);
    parse_interval_month_day_nano_config(words.join(" ").trim(), bare_numbers).ok()
}
