//! Dates, times of day and timestamps as text, read and written as PostgreSQL does.
//!
//! Only the forms of ISO 8601 are read. PostgreSQL's others, such as `1/2/2027`, are an error.

use std::ops::RangeInclusive;

use chrono::{Datelike, NaiveDate, NaiveTime};

use super::{
    calendar::{self, DAY, HOUR, MINUTE, SECOND, civil},
    zone::Zone,
};
use crate::scalar::Evaluated;

/// The parts of `2027-01-31 23:30:00.5+01`.
struct Written {
    midnight: i64,
    time_of_day: Option<i64>,
    zone: Option<Zone>,
}

impl Written {
    fn parse(text: &str) -> Option<Self> {
        let before_christ = text.strip_suffix(" BC").or_else(|| text.strip_suffix(" bc"));
        let text = before_christ.unwrap_or(text);
        let (date, rest) = text.split_at(text.find([' ', 'T', 't', '+']).unwrap_or(text.len()));
        let (time_of_day, zone) = match rest.strip_prefix(['T', 't']).unwrap_or(rest).trim_start() {
            "" => (None, None),
            // JDBC sends a date with its zone.
            zone if !rest.starts_with(['T', 't']) && !zone.starts_with(char::is_numeric) => {
                (None, time_and_zone(&format!("00:00 {zone}"))?.1)
            }
            rest => time_and_zone(rest).map(|(time, zone)| (Some(time), zone))?,
        };
        Some(Self { midnight: midnight(date, before_christ.is_some())?, time_of_day, zone })
    }

    fn wall_clock(&self) -> Option<i64> {
        calendar::timestamp((self.midnight + self.time_of_day.unwrap_or(0)).into()).ok()
    }
}

/// A `TIMESTAMPTZ`. Without a zone, the time is in UTC.
pub fn parse_instant(text: &str) -> Option<i64> {
    let written = Written::parse(text)?;
    let wall_clock = written.wall_clock()?;
    written.zone.map_or(Some(wall_clock), |zone| zone.instant_of(wall_clock).ok())
}

/// A `TIMESTAMP`. A zone is ignored, as in PostgreSQL.
pub(crate) fn parse_wall_clock(text: &str) -> Option<i64> {
    Written::parse(text)?.wall_clock()
}

/// A `DATE`. A time and a zone are ignored.
pub(crate) fn parse_date(text: &str) -> Option<i32> {
    Some((Written::parse(text)?.midnight / DAY) as i32)
}

/// A `TIME`. A date and a zone are ignored.
pub(crate) fn parse_time(text: &str) -> Option<i64> {
    match Written::parse(text) {
        Some(written) if text.contains(':') => written.time_of_day,
        _ => Some(time_and_zone(text)?.0),
    }
}

/// A number of so many digits, without a sign.
pub(super) fn digits(text: &str, count: RangeInclusive<usize>) -> Option<i64> {
    let is_plain = count.contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit());
    text.parse().ok().filter(|_| is_plain)
}

/// The value of the digits that follow a decimal point.
pub(super) fn fraction(after_point: &str) -> Option<f64> {
    let is_plain = after_point.bytes().all(|byte| byte.is_ascii_digit());
    format!("0.{after_point}").parse().ok().filter(|_| is_plain)
}

fn midnight(date: &str, is_before_christ: bool) -> Option<i64> {
    let parts: Vec<_> = date.split('-').collect();
    let [year, month, day] = match parts[..] {
        [year, month, day] => [digits(year, 4..=6)?, digits(month, 1..=2)?, digits(day, 1..=2)?],
        [joined] => digits(joined, 8..=8).map(|it| [it / 10_000, it / 100 % 100, it % 100])?,
        _ => return None,
    };
    let year = if is_before_christ { -year } else { year };
    midnight_of(year as i32, month as i32, day as i32)
}

/// The start of a day. The year -1 is 1 BC, and there is no year 0.
pub(super) fn midnight_of(year: i32, month: i32, day: i32) -> Option<i64> {
    let year = (year != 0).then_some(year + i32::from(year < 0))?;
    let date = NaiveDate::from_ymd_opt(year, month.try_into().ok()?, day.try_into().ok()?)?;
    calendar::micros_of(Some(date.and_time(NaiveTime::MIN))).ok()
}

fn time_and_zone(text: &str) -> Option<(i64, Option<Zone>)> {
    let is_clock = |sign: char| sign.is_ascii_digit() || sign == ':' || sign == '.';
    let (time, zone) = text.split_at(text.find(|sign| !is_clock(sign)).unwrap_or(text.len()));
    let zone = match zone.trim() {
        "" => None,
        offset if offset.starts_with(['+', '-']) => Some(Zone::of_iso_offset(offset)?),
        name if name.starts_with(char::is_alphabetic) => Some(Zone::named_after_time(name)?),
        _ => return None,
    };
    let time = match time.find('.').unwrap_or(time.len()) {
        6 if !time.contains(':') => format!("{}:{}:{}", &time[..2], &time[2..4], &time[4..]),
        _ => time.to_owned(),
    };
    Some((parse_clock(&time).filter(|&micros| micros <= DAY)?, zone))
}

/// Reads `hours:minutes`, `hours:minutes:seconds[.fraction]` or `minutes:seconds.fraction`.
pub(super) fn parse_clock(text: &str) -> Option<i64> {
    let (whole, after_point) = text.split_once('.').unwrap_or((text, ""));
    let parts: Vec<_> = whole.split(':').map(|part| digits(part, 1..=9)).collect::<Option<_>>()?;
    let [hours, minutes, seconds] = match parts[..] {
        [minutes, seconds] if text.contains('.') => [0, minutes, seconds],
        [hours, minutes] => [hours, minutes, 0],
        [hours, minutes, seconds] => [hours, minutes, seconds],
        _ => return None,
    };
    let micros = (fraction(after_point)? * 1e6).round_ties_even() as i64;
    let total = hours * HOUR + minutes * MINUTE + seconds * SECOND + micros;
    (minutes < 60 && seconds <= 60).then_some(total)
}

/// A timestamp as a `TIMESTAMP` shows it.
pub(crate) fn wall_clock(micros: i64) -> Evaluated<String> {
    dated(micros, &format!(" {}", clock(micros.rem_euclid(DAY))))
}

/// A timestamp as a `TIMESTAMPTZ` shows it in UTC.
pub(super) fn instant(micros: i64) -> Evaluated<String> {
    dated(micros, &format!(" {}+00", clock(micros.rem_euclid(DAY))))
}

pub(crate) fn date(days: i32) -> Evaluated<String> {
    dated(i64::from(calendar::date(days.into())?) * DAY, "")
}

fn dated(micros: i64, time: &str) -> Evaluated<String> {
    let date = civil(micros)?;
    let (is_common_era, year) = date.year_ce();
    let era = if is_common_era { "" } else { " BC" };
    Ok(format!("{year:04}-{:02}-{:02}{time}{era}", date.month(), date.day()))
}

/// A time of day, or the time in an interval.
pub(crate) fn clock(micros: i64) -> String {
    let sign = if micros < 0 { "-" } else { "" };
    let micros = micros.abs();
    let [hours, minutes, seconds] =
        [micros / HOUR, micros % HOUR / MINUTE, micros % MINUTE / SECOND];
    let fraction = format!(".{:06}", micros % SECOND);
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{sign}{hours:02}:{minutes:02}:{seconds:02}{fraction}")
}
