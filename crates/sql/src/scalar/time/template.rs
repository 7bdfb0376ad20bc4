//! `to_timestamp(text, template)` and `to_date(text, template)`.
//!
//! PostgreSQL guesses a great deal here. These read the usual patterns, give its value for every text
//! that they take, and refuse the rest.

use arrow::array::{Date32Array, TimestampMicrosecondArray};
use arrow::datatypes::DataType::{Date32, Utf8};
use tallyfold_model::time::{digits, midnight_of};

use super::calendar::{DAY, HOUR, MINUTE, SECOND};
use crate::{
    error::bad_value,
    scalar::{Builtin, Call, Evaluated, takes},
};

pub(in crate::scalar) const BUILTINS: &[Builtin] = &[Builtin {
    name: "to_date",
    types: |given, _| takes(given, &[Utf8, Utf8], Date32),
    kernel: |call| {
        let template = Template::parse(call.setting(1)?)?;
        call.by_row::<Date32Array, _>(|row| {
            Ok(Some(template.read(call.text(0, row))?.div_euclid(DAY) as i32))
        })
    },
}];

pub(super) fn to_timestamp(call: &Call) -> Evaluated {
    let template = Template::parse(call.setting(1)?)?;
    call.by_row::<TimestampMicrosecondArray, _>(|row| template.read(call.text(0, row)).map(Some))
}

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Year,
    Month,
    Day,
    Hour,
    Minute,
    Second,
    Microsecond,
}

#[derive(Clone, Copy)]
enum Part {
    /// A number of at most so many digits. Before another number it has just so many.
    Number(Field, usize),
    MonthName,
    /// Any one sign or space.
    Separator,
    /// A letter that was quoted, such as the `T` of ISO 8601.
    Letter(char),
}

const PATTERNS: [(&str, Part); 9] = [
    ("YYYY", Part::Number(Field::Year, 4)),
    ("MM", Part::Number(Field::Month, 2)),
    ("MON", Part::MonthName),
    ("DD", Part::Number(Field::Day, 2)),
    ("HH24", Part::Number(Field::Hour, 2)),
    ("MI", Part::Number(Field::Minute, 2)),
    ("SS", Part::Number(Field::Second, 2)),
    ("MS", Part::Number(Field::Microsecond, 3)),
    ("US", Part::Number(Field::Microsecond, 6)),
];

struct Template<'a> {
    written: &'a str,
    parts: Vec<Part>,
}

impl Part {
    fn field(self) -> Option<Field> {
        match self {
            Self::Number(field, _) => Some(field),
            Self::MonthName => Some(Field::Month),
            Self::Separator | Self::Letter(_) => None,
        }
    }
}

impl<'a> Template<'a> {
    fn parse(written: &'a str) -> Evaluated<Self> {
        let mut parts: Vec<Part> = Vec::new();
        let mut rest = written;
        while !rest.is_empty() {
            let unknown = || bad_value(format!("the template has no known pattern at '{rest}'"));
            let (length, part) = match rest.as_bytes() {
                [b'"', letter, b'"', ..] if letter.is_ascii_alphabetic() => {
                    (3, Part::Letter((*letter).into()))
                }
                [sign, ..] if is_separator(*sign) => (1, Part::Separator),
                _ => pattern_at(rest).ok_or_else(unknown)?,
            };
            // A field that comes twice may be a longer pattern, such as `SSSS`.
            if part.field().is_some() && parts.iter().any(|other| other.field() == part.field()) {
                return Err(unknown());
            }
            parts.push(part);
            rest = &rest[length..];
        }
        Ok(Self { written, parts })
    }

    fn read(&self, text: &str) -> Evaluated<i64> {
        let unfit =
            || bad_value(format!("\"{text}\" does not fit the template '{}'", self.written));
        self.micros(text.trim_matches(' ')).ok_or_else(unfit)
    }

    /// The text may end before the template does, but must have a year.
    fn micros(&self, mut text: &str) -> Option<i64> {
        // In the order of `Field`.
        let mut values = [0, 1, 1, 0, 0, 0, 0];
        for (at, &part) in self.parts.iter().enumerate() {
            if text.is_empty() {
                break;
            }
            let length = match part {
                Part::Separator => is_separator(text.as_bytes()[0]).then_some(1)?,
                Part::Letter(letter) => text.starts_with(letter).then_some(1)?,
                Part::MonthName => {
                    let month: chrono::Month = text.get(..3)?.parse().ok()?;
                    values[Field::Month as usize] = month.number_from_month().into();
                    3
                }
                Part::Number(field, width) => {
                    let length = match self.parts.get(at + 1) {
                        Some(Part::Number(..)) => width,
                        _ => text.bytes().take_while(u8::is_ascii_digit).count(),
                    };
                    let number = digits(text.get(..length)?, 1..=width)?;
                    // These digits follow a decimal point, so `5` is half a second.
                    let scale = if field == Field::Microsecond { 6 - length } else { 0 };
                    values[field as usize] = number * 10_i64.pow(scale as u32);
                    length
                }
            };
            text = &text[length..];
        }
        let [year, month, day, hour, minute, second, micros] = values;
        let midnight = midnight_of(year as i32, month as i32, day as i32)?;
        let is_valid = text.is_empty() && hour < 24 && minute < 60 && second < 60;
        is_valid.then(|| midnight + hour * HOUR + minute * MINUTE + second * SECOND + micros)
    }
}

/// The pattern that a template begins with, in upper or lower case, and its length.
fn pattern_at(template: &str) -> Option<(usize, Part)> {
    let is_there = |pattern: &str| {
        template.starts_with(pattern)
            || template.starts_with(&pattern.to_lowercase())
            || (pattern == "MON" && template.starts_with("Mon"))
    };
    let (pattern, part) = PATTERNS.into_iter().find(|(pattern, _)| is_there(pattern))?;
    Some((pattern.len(), part))
}

fn is_separator(byte: u8) -> bool {
    b" -/.:,_".contains(&byte)
}
