//! Values as text, written as PostgreSQL writes them.

use std::{fmt::Write, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    datatypes::{
        ArrowPrimitiveType,
        DataType::{self, Utf8},
        Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimestampMicrosecondType,
    },
};

use super::{
    Builtin, Call, Evaluated,
    calendar::{DAY, HOUR, MINUTE, SECOND, civil},
    cast::by_arrow,
    convert, plain, takes,
};
use crate::{
    error::bad_value,
    types::{INTERVAL, TIMESTAMP},
};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "to_char",
        types: |given, _| takes(given, &[TIMESTAMP, Utf8], Utf8),
        kernel: to_char,
    },
    Builtin { name: "row_key", types: |given, _| Some((given.to_vec(), Utf8)), kernel: row_key },
];

/// The values as `CAST(… AS TEXT)` gives them.
pub fn as_text(values: &ArrayRef) -> Evaluated {
    match values.data_type() {
        DataType::Float64 => each::<Float64Type>(values, |x| Ok(double(plain(x)))),
        from if *from == TIMESTAMP => each::<TimestampMicrosecondType>(values, |micros| {
            Ok(format!("{} {}", civil(micros)?.date(), clock(micros.rem_euclid(DAY))))
        }),
        from if *from == INTERVAL => each::<IntervalMonthDayNanoType>(values, |x| Ok(interval(x))),
        _ => by_arrow(values, &Utf8),
    }
}

fn each<T: ArrowPrimitiveType>(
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

fn clock(micros: i64) -> String {
    let (sign, micros) = (if micros < 0 { "-" } else { "" }, micros.abs());
    let (hours, minutes, seconds) =
        (micros / HOUR, micros % HOUR / MINUTE, micros % MINUTE / SECOND);
    let fraction = format!(".{:06}", micros % SECOND);
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{sign}{hours:02}:{minutes:02}:{seconds:02}{fraction}")
}

fn interval(value: IntervalMonthDayNano) -> String {
    let parts = [(value.months / 12, "year"), (value.months % 12, "mon"), (value.days, "day")];
    let mut words: Vec<_> = (parts.into_iter().filter(|&(amount, _)| amount != 0))
        .map(|(amount, unit)| format!("{amount} {unit}{}", if amount == 1 { "" } else { "s" }))
        .collect();
    if value.nanoseconds != 0 || words.is_empty() {
        words.push(clock(value.nanoseconds / 1000));
    }
    words.join(" ")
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

fn to_char(call: &Call) -> Evaluated {
    let mut format = String::new();
    for (at, mut rest) in call.setting(1)?.split('"').enumerate() {
        if at % 2 == 1 {
            format.push_str(&rest.replace('%', "%%"));
            continue;
        }
        while let Some(next) = rest.chars().next() {
            let known = PATTERNS.iter().find(|(pattern, _)| rest.starts_with(pattern));
            let (pattern, meaning) = match known {
                Some(&known) if !rest.starts_with("Month") => known,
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
        Ok(civil(micros)?.format(&format).to_string())
    })
}

/// One text for each row, equal only where all the operands are: `count(DISTINCT (a, b))` counts it.
fn row_key(call: &Call) -> Evaluated {
    let mut keys = vec![String::new(); call.rows];
    for at in 0..call.operands.len() {
        let texts = convert(&call.array(at)?, &Utf8)?;
        for (key, text) in keys.iter_mut().zip(texts.as_string::<i32>()) {
            match text {
                Some(text) => write!(key, "{}:{text}", text.len()).expect("a string has room"),
                None => key.push('-'),
            }
        }
    }
    Ok(Arc::new(StringArray::from(keys)))
}
