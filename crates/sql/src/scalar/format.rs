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

use super::{
    Builtin, Call, Evaluated,
    cast::by_arrow,
    convert, output_text, takes,
    time::{interval, text, to_char::to_char},
};
use crate::{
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
            [TIME | INTERVAL, template] => {
                takes(&[INTERVAL, template.clone()], &[INTERVAL, Utf8], Utf8)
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
