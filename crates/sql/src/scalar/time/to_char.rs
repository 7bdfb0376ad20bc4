//! `to_char` of timestamps, times of day and intervals.

use std::fmt::Write;

use arrow::datatypes::{
    DataType::Utf8, IntervalMonthDayNanoType, TimestampMicrosecondType as Timestamp,
};
use chrono::{Datelike, NaiveDateTime};
use tallyfold_model::time::{Zone, offset_text};

use super::{
    calendar::{DAY, HOUR, MINUTE, SECOND, civil, in_range},
    local::zone_of,
};
use crate::{
    error::bad_value,
    scalar::{Builtin, Call, Evaluated, format::each, takes},
    types::{INTERVAL, TIMESTAMP},
};

/// What typing makes of `to_char` if its template shows an instant's zone, which is the last operand.
pub(in crate::scalar) const BUILTINS: &[Builtin] = &[Builtin {
    name: "to_char_in_zone",
    types: |given, _| takes(given, &[TIMESTAMP, Utf8, Utf8], Utf8),
    kernel: to_char,
}];

/// What a pattern stands for. A width is that to which it is padded, unless `FM` precedes it.
#[derive(Clone, Copy)]
enum Field {
    /// A number from the microseconds since midnight.
    Clock(usize, fn(i64) -> i64),
    /// So many places of a second.
    Fraction(usize),
    Meridiem,
    Calendar(usize, fn(NaiveDateTime) -> u32),
    /// A name, by chrono's format for it.
    Name(usize, &'static str),
    /// A text from the minutes east of Greenwich.
    Offset(fn(i32) -> String),
    Abbreviation,
}

/// PostgreSQL's patterns, each before any that it begins with.
const PATTERNS: [(&str, Field); 33] = {
    use Field::*;
    [
        ("HH24", Clock(2, |micros| micros / HOUR)),
        ("HH12", Clock(2, |micros| (micros / HOUR + 11) % 12 + 1)),
        ("HH", Clock(2, |micros| (micros / HOUR + 11) % 12 + 1)),
        ("MI", Clock(2, |micros| micros / MINUTE % 60)),
        ("SSSSS", Clock(0, |micros| micros / SECOND)),
        ("SSSS", Clock(0, |micros| micros / SECOND)),
        ("SS", Clock(2, |micros| micros / SECOND % 60)),
        ("MS", Fraction(3)),
        ("US", Fraction(6)),
        ("AM", Meridiem),
        ("PM", Meridiem),
        ("YYYY", Calendar(4, |time| time.year() as u32)),
        ("IYYY", Calendar(4, |time| time.iso_week().year() as u32)),
        ("YY", Calendar(2, |time| time.year() as u32 % 100)),
        ("Q", Calendar(1, |time| time.quarter())),
        ("MM", Calendar(2, |time| time.month())),
        ("IW", Calendar(2, |time| time.iso_week().week())),
        ("WW", Calendar(2, |time| time.ordinal0() / 7 + 1)),
        ("W", Calendar(1, |time| time.day0() / 7 + 1)),
        ("IDDD", Calendar(3, |it| it.iso_week().week0() * 7 + it.weekday().number_from_monday())),
        ("ID", Calendar(1, |time| time.weekday().number_from_monday())),
        ("Month", Name(9, "%B")),
        ("Mon", Name(0, "%b")),
        ("Day", Name(9, "%A")),
        ("Dy", Name(0, "%a")),
        ("DDD", Calendar(3, |time| time.ordinal())),
        ("DD", Calendar(2, |time| time.day())),
        ("D", Calendar(1, |time| time.weekday().number_from_sunday())),
        ("OF", Offset(|minutes| offset_text(minutes * 60))),
        ("TZH", Offset(|minutes| offset_text(minutes * 60)[..3].into())),
        ("TZM", Offset(|minutes| format!("{:02}", minutes.abs() % 60))),
        ("TZ", Abbreviation),
        ("CC", Calendar(2, |time| (time.year() as u32).div_ceil(100))),
    ]
};

/// A name takes the case of its pattern.
type Case = fn(&str) -> String;

enum Piece<'a> {
    Text(&'a str),
    Pattern { field: Field, case: Case, is_padded: bool },
}

/// The pattern that a template begins with, and the rest.
fn pattern_at(template: &str) -> Option<(Piece<'_>, &str)> {
    let unpadded = template.strip_prefix("FM").or_else(|| template.strip_prefix("fm"));
    let cases: [Case; 3] = [str::to_owned, str::to_uppercase, str::to_lowercase];
    // `FMOF` would drop a zero from the hours, which we lack.
    PATTERNS.into_iter().filter(|it| it.0 != "OF" || unpadded.is_none()).find_map(
        |(pattern, field)| {
            cases.into_iter().find_map(|case| {
                let rest = unpadded.unwrap_or(template).strip_prefix(&case(pattern))?;
                let is_padded = unpadded.is_none();
                Some((Piece::Pattern { field, case, is_padded }, rest))
            })
        },
    )
}

fn pieces(template: &str) -> Evaluated<Vec<Piece<'_>>> {
    if template.is_empty() || template.contains('\\') {
        return Err(bad_value("the format of \"to_char\" cannot be empty or have a backslash"));
    }
    let mut pieces = Vec::new();
    for (at, mut rest) in template.split('"').enumerate() {
        while !rest.is_empty() {
            let letter = rest.find(|it: char| it.is_ascii_alphabetic()).filter(|_| at % 2 == 0);
            let (piece, after) = match rest.split_at(letter.unwrap_or(rest.len())) {
                ("", _) => pattern_at(rest).ok_or_else(|| {
                    bad_value(format!("\"to_char\" knows no pattern at '{rest}'"))
                })?,
                (text, after) => (Piece::Text(text), after),
            };
            pieces.push(piece);
            rest = after;
        }
    }
    Ok(pieces)
}

pub(crate) fn shows_zone(template: &str) -> bool {
    let is_zone = |piece: &Piece| {
        matches!(piece, Piece::Pattern { field: Field::Offset(_) | Field::Abbreviation, .. })
    };
    pieces(template).is_ok_and(|pieces| pieces.iter().any(is_zone))
}

/// What the patterns are read from.
#[derive(Default)]
struct Moment<'a> {
    /// Since midnight, or the time in an interval.
    micros: i64,
    /// An interval has none.
    date: Option<NaiveDateTime>,
    minutes_east: i32,
    /// A wall-clock time has none.
    instant: Option<(i64, &'a Zone)>,
}

pub(in crate::scalar) fn to_char(call: &Call) -> Evaluated {
    let pieces = pieces(call.setting(1)?)?;
    if *call.operand_type(0) == INTERVAL {
        return each::<IntervalMonthDayNanoType>(&call.array(0)?, |interval| {
            match interval.nanoseconds / 1000 {
                micros @ 0.. => Moment { micros, ..Moment::default() }.text(&pieces),
                _ => Err(bad_value("\"to_char\" takes no negative interval")),
            }
        });
    }
    let zone = (call.operands.len() == 3).then(|| call.setting(2).and(zone_of(call, 2, 0)));
    let zone = zone.transpose()?;
    each::<Timestamp>(&call.array(0)?, |time| {
        let shown = zone.as_ref().map_or(Ok(time), |zone| in_range(zone.wall_clock_at(time)))?;
        let date = Some(civil(shown)?).filter(|date| (1..=9999).contains(&date.year()));
        let moment = Moment {
            micros: shown.rem_euclid(DAY),
            date: Some(date.ok_or_else(|| bad_value("\"to_char\" takes the years 1 to 9999"))?),
            minutes_east: ((shown - time) / MINUTE) as i32,
            instant: Some(time).zip(zone.as_ref()),
        };
        moment.text(&pieces)
    })
}

impl Moment<'_> {
    fn text(&self, pieces: &[Piece]) -> Evaluated<String> {
        let mut text = String::new();
        for piece in pieces {
            match *piece {
                Piece::Text(plain) => text.push_str(plain),
                Piece::Pattern { field, case, is_padded, .. } => {
                    self.write(field, case, is_padded, &mut text)?;
                }
            }
        }
        Ok(text)
    }

    fn write(&self, field: Field, case: Case, is_padded: bool, out: &mut String) -> Evaluated<()> {
        let date = || {
            let refusal =
                || bad_value("\"to_char\" shows no date or zone of a TIME or an INTERVAL");
            self.date.ok_or_else(refusal)
        };
        let padded = |width| if is_padded { width } else { 0 };
        let written = match field {
            Field::Clock(width, of) => write!(out, "{:01$}", of(self.micros), padded(width)),
            Field::Fraction(places) => {
                out.write_str(&format!("{:06}", self.micros % SECOND)[..places])
            }
            Field::Meridiem => {
                out.write_str(&case(if self.micros % DAY < 12 * HOUR { "AM" } else { "PM" }))
            }
            Field::Calendar(width, of) => write!(out, "{:01$}", of(date()?), padded(width)),
            Field::Name(width, format) => {
                write!(out, "{:1$}", case(&date()?.format(format).to_string()), padded(width))
            }
            Field::Offset(text) => out.write_str(&date().map(|_| text(self.minutes_east))?),
            Field::Abbreviation => out.write_str(&case(&date().and(self.abbreviation())?)),
        };
        written.expect("a string has space");
        Ok(())
    }

    fn abbreviation(&self) -> Evaluated<String> {
        let Some((instant, zone)) = self.instant else { return Ok(String::new()) };
        let unnamed = || bad_value("a zone that is only an offset has no name for TZ; write OF");
        zone.abbreviation_at(instant).ok_or_else(unnamed)
    }
}
