//! Values as text, written as PostgreSQL writes them.

use std::{fmt::Write, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, Decimal128Array, StringArray},
    buffer::OffsetBuffer,
    datatypes::{
        ArrowPrimitiveType,
        DataType::{self, Utf8},
        Date32Type, Decimal128Type, Float64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
        TimestampMicrosecondType,
    },
    error::ArrowError,
};
use chrono::Datelike;

use super::{
    Builtin, Call, Evaluated,
    calendar::civil,
    cast::by_arrow,
    convert, output_text, takes,
    time::{interval, text},
};
use crate::{
    error::bad_value,
    spelling,
    types::{INTERVAL, TIME, TIMESTAMP, is_numeric},
};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "to_char",
        types: |given, _| match given {
            // Typing makes it a `number_to_char`.
            [number, _] if number.is_numeric() || is_numeric(number) => {
                takes(given, &[number.clone(), Utf8], Utf8)
            }
            _ => takes(given, &[TIMESTAMP, Utf8], Utf8),
        },
        kernel: to_char,
    },
    Builtin { name: "row_key", types: |given, _| Some((given.to_vec(), Utf8)), kernel: row_key },
];

/// The values as `CAST(… AS TEXT)` gives them. A timestamp is written without a zone.
pub fn as_text(values: &ArrayRef) -> Evaluated {
    match values.data_type() {
        DataType::Float64 => each::<Float64Type>(values, |x| Ok(double(x))),
        DataType::Date32 => each_written::<Date32Type>(values, text::date),
        from if *from == TIMESTAMP => {
            each_written::<TimestampMicrosecondType>(values, text::wall_clock)
        }
        from if *from == TIME => {
            each::<Time64MicrosecondType>(values, |x| Ok(tallyfold_model::time::clock_text(x)))
        }
        from if *from == INTERVAL => {
            each::<IntervalMonthDayNanoType>(values, |x| Ok(interval::as_text(x)))
        }
        &DataType::Decimal128(_, scale @ 0..=18) if are_narrow(values.as_primitive()) => {
            each_written::<Decimal128Type>(values, |units, out| {
                spelling::decimal(units as i64, scale as u32, out);
                Ok(())
            })
        }
        DataType::Binary | DataType::List(_) | DataType::Struct(_) => {
            Ok(Arc::new(output_text(values)?))
        }
        _ => by_arrow(values, &Utf8),
    }
}

pub(super) fn each<T: ArrowPrimitiveType>(
    values: &ArrayRef,
    write: impl Fn(T::Native) -> Evaluated<String>,
) -> Evaluated {
    each_written::<T>(values, |value, out| write(value).map(|text| out.extend(text.bytes())))
}

/// A text for each value, which `write` appends to a buffer.
pub(super) fn each_written<T: ArrowPrimitiveType>(
    values: &ArrayRef,
    write: impl Fn(T::Native, &mut Vec<u8>) -> Evaluated<()>,
) -> Evaluated {
    let (mut bytes, mut ends) = (Vec::new(), Vec::with_capacity(values.len() + 1));
    ends.push(0);
    for value in values.as_primitive::<T>() {
        if let Some(value) = value {
            write(value, &mut bytes)?;
        }
        ends.push(
            i32::try_from(bytes.len()).map_err(|_| ArrowError::OffsetOverflowError(bytes.len()))?,
        );
    }
    Ok(Arc::new(StringArray::try_new(
        OffsetBuffer::new(ends.into()),
        bytes.into(),
        values.nulls().cloned(),
    )?))
}

fn are_narrow(decimals: &Decimal128Array) -> bool {
    decimals.values().iter().all(|&units| i64::try_from(units).is_ok())
}

pub(super) fn double(value: f64) -> String {
    if value.is_infinite() {
        return if value > 0.0 { "Infinity" } else { "-Infinity" }.into();
    }
    let scientific = format!("{value:e}");
    match scientific.split_once('e').map(|(digits, exponent)| (digits, exponent.parse::<i32>())) {
        Some((digits, Ok(exponent @ (..-4 | 15..)))) => format!("{digits}e{exponent:+03}"),
        _ => value.to_string(),
    }
}

/// PostgreSQL's patterns for numbers and chrono's for them, each before any that it begins with.
/// They may be written in lower case too.
const NUMBERS: [(&str, &str); 19] = [
    ("YYYY", "%Y"),
    ("IYYY", "%G"),
    ("YY", "%y"),
    ("MM", "%m"),
    ("FMMM", "%-m"),
    ("IW", "%V"),
    ("ID", "%u"),
    ("DDD", "%j"),
    ("DD", "%d"),
    ("FMDDD", "%-j"),
    ("FMDD", "%-d"),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("HH", "%I"),
    ("MI", "%M"),
    ("SS", "%S"),
    ("MS", "%3f"),
    ("US", "%6f"),
    ("Q", "%q"),
];

/// The same for names, with the width that they are padded to. A name takes the case of its pattern.
const NAMES: [(&str, &str, usize); 8] = [
    ("FMMonth", "%B", 0),
    ("Month", "%B", 9),
    ("Mon", "%b", 0),
    ("FMDay", "%A", 0),
    ("Day", "%A", 9),
    ("Dy", "%a", 0),
    ("AM", "%p", 0),
    ("PM", "%p", 0),
];

/// Patterns of PostgreSQL's that we lack, and that would be misread as several of those above.
const LONGER_PATTERNS: [&str; 4] = ["SSSS", "ssss", "IDDD", "iddd"];

type Case = fn(&str) -> String;

/// A piece of a format: chrono's for it, and for a name its case and its width.
struct Piece(String, Option<(Case, usize)>);

/// The pattern that a format begins with, and its length.
fn pattern_at(format: &str) -> Option<(Piece, usize)> {
    let cases: [Case; 3] = [str::to_owned, str::to_uppercase, str::to_lowercase];
    let case_of = |pattern: &str| {
        let bare = pattern.trim_start_matches("FM");
        let rest = match bare == pattern {
            true => format,
            false => format.strip_prefix("FM").or_else(|| format.strip_prefix("fm"))?,
        };
        cases.into_iter().find(|case| rest.starts_with(&case(bare)))
    };
    let number = |&(pattern, meaning): &(&str, &str)| {
        case_of(pattern).map(|_| (Piece(meaning.into(), None), pattern.len()))
    };
    let name = |&(pattern, meaning, width): &(&str, &str, usize)| {
        case_of(pattern).map(|case| (Piece(meaning.into(), Some((case, width))), pattern.len()))
    };
    let is_lacked = LONGER_PATTERNS.iter().any(|it| format.starts_with(it));
    NUMBERS.iter().find_map(number).or_else(|| NAMES.iter().find_map(name)).filter(|_| !is_lacked)
}

fn to_char(call: &Call) -> Evaluated {
    let template = call.setting(1)?;
    if template.is_empty() || template.contains('\\') {
        return Err(bad_value("the format of \"to_char\" cannot be empty or have a backslash"));
    }
    let mut pieces = Vec::new();
    let mut add = |piece: Piece| match (pieces.last_mut(), piece) {
        (Some(Piece(last, None)), Piece(next, None)) => last.push_str(&next),
        (_, piece) => pieces.push(piece),
    };
    let plain = |text: &str| Piece(text.replace('%', "%%"), None);
    for (at, mut rest) in template.split('"').enumerate() {
        if at % 2 == 1 {
            add(plain(rest));
            continue;
        }
        while let Some(next) = rest.chars().next() {
            let unknown = || bad_value(format!("\"to_char\" knows no pattern at '{rest}'"));
            let (piece, length) = match next.is_ascii_alphabetic() {
                true => pattern_at(rest).ok_or_else(unknown)?,
                false => (plain(&rest[..next.len_utf8()]), next.len_utf8()),
            };
            add(piece);
            rest = &rest[length..];
        }
    }
    each::<TimestampMicrosecondType>(&call.array(0)?, |micros| {
        let time = civil(micros)?;
        if !(1..=9999).contains(&time.year()) {
            return Err(bad_value("\"to_char\" takes the years 1 to 9999"));
        }
        let mut text = String::new();
        for Piece(format, name) in &pieces {
            let value = time.format(format);
            match *name {
                Some((case, width)) => write!(text, "{:width$}", case(&value.to_string())),
                None => write!(text, "{value}"),
            }
            .expect("a string has room");
        }
        Ok(text)
    })
}

/// One text for each row, equal only where all the operands are: `count(DISTINCT (a, b))` counts it.
fn row_key(call: &Call) -> Evaluated {
    let mut keys = vec![String::new(); call.rows];
    for at in 0..call.operands.len() {
        let comparable = convert(&call.array(at)?, call.operand_type(at))?;
        let texts = convert(&comparable, &Utf8)?;
        for (key, text) in keys.iter_mut().zip(texts.as_string::<i32>()) {
            match text {
                Some(text) => write!(key, "{}:{text}", text.len()).expect("a string has room"),
                None => key.push('-'),
            }
        }
    }
    Ok(Arc::new(StringArray::from(keys)))
}
