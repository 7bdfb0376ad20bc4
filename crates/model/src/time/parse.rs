//! Reads dates, times of day and timestamps as PostgreSQL does.
//!
//! Only the forms of ISO 8601 are read. PostgreSQL's others, such as `1/2/2027`, give `None`.
//! Every time in a batch passes through here, so the usual spellings allocate nothing.

use std::ops::RangeInclusive;

use super::{DAY, HOUR, MINUTE, SECOND, Zone, midnight_of, timestamp};

/// Where a text comes from, which settles the edges at which RFC 3339 and PostgreSQL part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// As in PostgreSQL: half a microsecond goes to the even one, an offset is under 16 hours, and
    /// no time of day is past 24:00.
    Sql,
    /// Half a microsecond goes to the later one, an offset is under 24 hours, and a day's last leap
    /// second may have a fraction. A retry is recognised by the digest of its values, so the
    /// instant that a batch's text stands for must never change.
    Batch,
}

/// The parts of `2027-01-31 23:30:00.5+01`.
pub struct Written {
    /// The start of the day, as a wall-clock time.
    pub midnight: i64,
    /// The microseconds since then, if a time is given.
    pub time_of_day: Option<i64>,
    /// The zone or the offset, if one is given.
    pub zone: Option<Zone>,
}

impl Written {
    /// `None` unless the text is a date, which a time and a zone may follow.
    pub fn parse(text: &str, source: Source) -> Option<Self> {
        let before_christ = text.strip_suffix(" BC").or_else(|| text.strip_suffix(" bc"));
        let text = before_christ.unwrap_or(text);
        let (date, rest) = split_before(text, |byte| matches!(byte, b' ' | b'T' | b't' | b'+'));
        let midnight = midnight(date, before_christ.is_some())?;
        let (time_of_day, zone) = match rest.strip_prefix(['T', 't']).unwrap_or(rest).trim_start() {
            "" => (None, None),
            // JDBC sends a date with its zone.
            zone if !rest.starts_with(['T', 't']) && !zone.starts_with(char::is_numeric) => {
                (None, Some(zone_of(zone.trim_end(), source)?))
            }
            rest => time_and_zone(rest, source).map(|(time, zone)| (Some(time), zone))?,
        };
        Some(Self { midnight, time_of_day, zone })
    }

    /// The day, counted from 1970.
    pub fn date(&self) -> i32 {
        (self.midnight / DAY) as i32
    }

    /// The date and the time, whatever the zone.
    pub fn wall_clock(&self) -> Option<i64> {
        timestamp(self.midnight + self.time_of_day.unwrap_or(0))
    }

    /// The instant. A text that names no zone is read in `default_zone`.
    pub fn instant(&self, default_zone: &Zone) -> Option<i64> {
        self.zone.as_ref().unwrap_or(default_zone).instant_of(self.wall_clock()?)
    }
}

/// SQL's `TIMESTAMPTZ`. Without a zone, the time is in UTC.
pub fn parse_instant(text: &str) -> Option<i64> {
    parse_instant_in(text, &Zone::UTC)
}

/// The same where a time without a zone is in `default_zone`.
pub fn parse_instant_in(text: &str, default_zone: &Zone) -> Option<i64> {
    Written::parse(text, Source::Sql)?.instant(default_zone)
}

/// SQL's `TIMESTAMP`. A zone is ignored, as in PostgreSQL.
pub fn parse_wall_clock(text: &str) -> Option<i64> {
    Written::parse(text, Source::Sql)?.wall_clock()
}

/// SQL's `DATE`. A time and a zone are ignored.
pub fn parse_date(text: &str) -> Option<i32> {
    Some(Written::parse(text, Source::Sql)?.date())
}

/// SQL's `TIME`. A date and a zone are ignored.
pub fn parse_time(text: &str) -> Option<i64> {
    match Written::parse(text, Source::Sql) {
        Some(written) if text.contains(':') => written.time_of_day,
        _ => Some(time_and_zone(text, Source::Sql)?.0),
    }
}

/// The time in an interval: `hours:minutes`, `hours:minutes:seconds[.fraction]` or
/// `minutes:seconds.fraction`.
pub fn parse_clock(text: &str) -> Option<i64> {
    let (whole, after_point) = split_before(text, |byte| byte == b'.');
    micros_of(clock_fields(whole, !after_point.is_empty())?, after_point, Source::Sql)
}

/// A number of so many digits, without a sign.
pub fn digits(text: &str, count: RangeInclusive<usize>) -> Option<i64> {
    let next = |number: i64, byte: u8| {
        number.checked_mul(10)?.checked_add(char::from(byte).to_digit(10)?.into())
    };
    text.bytes().try_fold(0, next).filter(|_| !text.is_empty() && count.contains(&text.len()))
}

/// The value of the digits that follow a decimal point.
pub fn fraction(after_point: &str) -> Option<f64> {
    let is_plain = after_point.bytes().all(|byte| byte.is_ascii_digit());
    format!("0.{after_point}").parse().ok().filter(|_| is_plain)
}

/// Splits before the first byte that passes the test, which must be the first of its character.
fn split_before(text: &str, is_end: impl Fn(u8) -> bool) -> (&str, &str) {
    text.split_at(text.bytes().position(is_end).unwrap_or(text.len()))
}

/// What comes before and after the first such separator. On short texts it beats `split_once`.
fn split_around(text: &str, separator: u8) -> Option<(&str, &str)> {
    let (before, rest) = split_before(text, |byte| byte == separator);
    Some((before, rest.get(1..)?))
}

/// The three fields of `20270131` or `233000`.
fn joined_fields(number: i64) -> [i64; 3] {
    [number / 10_000, number / 100 % 100, number % 100]
}

fn midnight(date: &str, is_before_christ: bool) -> Option<i64> {
    let [year, month, day] = match split_around(date, b'-') {
        Some((year, rest)) => {
            let (month, day) = split_around(rest, b'-')?;
            [digits(year, 4..=6)?, digits(month, 1..=2)?, digits(day, 1..=2)?]
        }
        None => joined_fields(digits(date, 8..=8)?),
    };
    let year = if is_before_christ { -year } else { year };
    midnight_of(year as i32, month as i32, day as i32)
}

fn time_and_zone(text: &str, source: Source) -> Option<(i64, Option<Zone>)> {
    let (time, zone) = split_before(text, |byte| !matches!(byte, b'0'..=b'9' | b':' | b'.'));
    let zone = match zone.trim() {
        "" => None,
        zone => Some(zone_of(zone, source)?),
    };
    let (whole, after_point) = split_before(time, |byte| byte == b'.');
    let fields = clock_fields(whole, !after_point.is_empty())
        .or_else(|| digits(whole, 6..=6).map(joined_fields))?;
    let micros = micros_of(fields, after_point, source)?;
    (micros <= DAY || source == Source::Batch && fields[0] < 24).then_some((micros, zone))
}

fn zone_of(text: &str, source: Source) -> Option<Zone> {
    match text.bytes().next()? {
        b'+' | b'-' => Zone::of_iso_offset(text, if source == Source::Sql { 16 } else { 24 }),
        b'Z' if text.len() == 1 => Some(Zone::UTC),
        letter if letter.is_ascii_alphabetic() => Zone::named_after_time(text),
        _ => None,
    }
}

/// Hours, minutes and seconds. Two fields are the first two, unless a fraction follows them.
fn clock_fields(text: &str, has_fraction: bool) -> Option<[i64; 3]> {
    let field = |text| digits(text, 1..=9);
    let (first, rest) = split_around(text, b':')?;
    Some(match split_around(rest, b':') {
        Some((minutes, seconds)) => [field(first)?, field(minutes)?, field(seconds)?],
        None if has_fraction => [0, field(first)?, field(rest)?],
        None => [field(first)?, field(rest)?, 0],
    })
}

/// `decimals` is empty, or a point and what follows it.
fn micros_of([hours, minutes, seconds]: [i64; 3], decimals: &str, source: Source) -> Option<i64> {
    let micros = match (decimals.get(1..).unwrap_or_default(), source) {
        ("", _) => 0,
        (short, _) if short.len() <= 6 => digits(short, 1..=6)? * 10i64.pow(6 - short.len() as u32),
        (long, Source::Sql) => (fraction(long)? * 1e6).round_ties_even() as i64,
        (long, Source::Batch) => {
            long.bytes().all(|byte| byte.is_ascii_digit()).then_some(())?;
            (digits(&long[..7], 7..=7)? + 5) / 10
        }
    };
    let total = hours * HOUR + minutes * MINUTE + seconds * SECOND + micros;
    (minutes < 60 && seconds <= 60).then_some(total)
}
