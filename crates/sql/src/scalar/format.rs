//! Values as text, written as PostgreSQL writes them.

use std::{fmt::Write, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    datatypes::{
        ArrowPrimitiveType,
        DataType::{self, Utf8},
        Date32Type, Float64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
        TimestampMicrosecondType,
    },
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
    types::{INTERVAL, TIME, TIMESTAMP},
};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "to_char",
        types: |given, _| takes(given, &[TIMESTAMP, Utf8], Utf8),
        kernel: to_char,
    },
    Builtin { name: "row_key", types: |given, _| Some((given.to_vec(), Utf8)), kernel: row_key },
];

/// The values as `CAST(… AS TEXT)` gives them. A timestamp is written without a zone.
pub fn as_text(values: &ArrayRef) -> Evaluated {
    match values.data_type() {
        DataType::Float64 => each::<Float64Type>(values, |x| Ok(double(x))),
        DataType::Date32 => each::<Date32Type>(values, text::date),
        from if *from == TIMESTAMP => each::<TimestampMicrosecondType>(values, text::wall_clock),
        from if *from == TIME => each::<Time64MicrosecondType>(values, |x| Ok(text::clock(x))),
        from if *from == INTERVAL => {
            each::<IntervalMonthDayNanoType>(values, |x| Ok(interval::as_text(x)))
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
    let texts = values.as_primitive::<T>().iter().map(|value| value.map(&write).transpose());
    Ok(Arc::new(texts.collect::<Evaluated<StringArray>>()?))
}

fn double(value: f64) -> String {
    if value.is_infinite() {
        return if value > 0.0 { "Infinity" } else { "-Infinity" }.into();
    }
    let scientific = format!("{value:e}");
    match scientific.split_once('e').map(|(digits, exponent)| (digits, exponent.parse::<i32>())) {
        Some((digits, Ok(exponent @ (..-4 | 15..)))) => format!("{digits}e{exponent:+03}"),
        _ => value.to_string(),
    }
}

/// PostgreSQL's patterns and chrono's for them, each before any that it begins with.
const PATTERNS: [(&str, &str); 23] = [
    ("YYYY", "%Y"),
    ("IYYY", "%G"),
    ("YY", "%y"),
    ("FMMonth", "%B"),
    ("Mon", "%b"),
    ("MM", "%m"),
    ("IW", "%V"),
    ("ID", "%u"),
    ("FMDay", "%A"),
    ("Dy", "%a"),
    ("DDD", "%j"),
    ("DD", "%d"),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("HH", "%I"),
    ("MI", "%M"),
    ("SS", "%S"),
    ("MS", "%3f"),
    ("US", "%6f"),
    ("AM", "%p"),
    ("PM", "%p"),
    ("Q", "%q"),
    ("%", "%%"),
];

/// Patterns of PostgreSQL's that we lack, and that would be misread as several of those above.
const LONGER_PATTERNS: [&str; 2] = ["SSSS", "IDDD"];

fn to_char(call: &Call) -> Evaluated {
    let template = call.setting(1)?;
    if template.is_empty() || template.contains('\\') {
        return Err(bad_value("the format of \"to_char\" cannot be empty or have a backslash"));
    }
    let mut format = String::new();
    for (at, mut rest) in template.split('"').enumerate() {
        if at % 2 == 1 {
            format.push_str(&rest.replace('%', "%%"));
            continue;
        }
        while let Some(next) = rest.chars().next() {
            let known = PATTERNS.iter().find(|(pattern, _)| rest.starts_with(pattern));
            let (pattern, meaning) = match known {
                Some(&known) if !LONGER_PATTERNS.iter().any(|it| rest.starts_with(it)) => known,
                _ if next.is_ascii_alphabetic() => {
                    return Err(bad_value(format!("\"to_char\" knows no pattern at '{rest}'")));
                }
                _ => (&rest[..next.len_utf8()], &rest[..next.len_utf8()]),
            };
            format.push_str(meaning);
            rest = &rest[pattern.len()..];
        }
    }
    each::<TimestampMicrosecondType>(&call.array(0)?, |micros| {
        let time = civil(micros)?;
        match time.year() {
            1..=9999 => Ok(time.format(&format).to_string()),
            _ => Err(bad_value("\"to_char\" takes the years 1 to 9999")),
        }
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
