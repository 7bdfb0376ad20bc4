//! A parameter's value as an SQL constant. Every value is either quoted or checked to be a number.

use arrow::datatypes::DataType;
use bytes::Buf;
use chrono::DateTime;
use pgwire::api::Type;
use tallyfold_model::{Code, Error, Result, TimeSpan};
use tallyfold_sql::{postgres_type, quoted};

use crate::value::{EPOCH_MICROS, NEGATIVE};

/// The client leaves the type to us.
pub const UNTYPED: u32 = 0;
pub const TEXT: u32 = 25;

/// The type in which to read a parameter that the client left untyped, and the type to tell it.
/// An instant is described as a column is, as a `TIMESTAMP`, but an offset in its value counts.
pub fn read_and_told(inferred: &DataType) -> (u32, u32) {
    let told = postgres_type(inferred).oid;
    match inferred {
        DataType::Timestamp(_, None) => (Type::TIMESTAMPTZ.oid(), told),
        _ => (told, told),
    }
}

/// What a value of this type is cast to. Any other is left a quoted constant, to take the type that it meets.
fn our_type(oid: u32) -> Option<&'static str> {
    Some(match Type::from_oid(oid)? {
        Type::BOOL => "BOOLEAN",
        Type::INT2 | Type::INT4 => "INT",
        Type::INT8 | Type::OID => "BIGINT",
        Type::FLOAT4 | Type::FLOAT8 => "FLOAT8",
        Type::NUMERIC => "NUMERIC",
        Type::DATE => "DATE",
        Type::TIME => "TIME",
        Type::TIMESTAMP => "TIMESTAMP",
        Type::TIMESTAMPTZ => "TIMESTAMPTZ",
        Type::INTERVAL => "INTERVAL",
        _ => return None,
    })
}

pub fn constant(oid: u32, value: Option<&[u8]>, is_binary: bool) -> Result<String> {
    let bad = |what| Error::new(Code::BadValue, format!("the value is not a valid {what}"));
    let name = our_type(oid);
    let read = |bytes| {
        let text = read(if is_binary { oid } else { TEXT }, bytes);
        text.ok_or_else(|| bad(name.unwrap_or("text in UTF-8, or list of plain values")))
    };
    let constant = match value.map(read).transpose()? {
        None => "NULL".into(),
        // Unquoted, a number keeps just the digits that it has.
        Some(text) if name == Some("NUMERIC") => match text.parse::<f64>() {
            Ok(number) if number.is_finite() => text,
            _ => return Err(bad("DECIMAL")),
        },
        Some(text) => quoted(&text),
    };
    Ok(name.map(|name| format!("CAST({constant} AS {name})")).unwrap_or(constant))
}

/// Sets of values with which a statement may plan, to learn its columns before it has real ones.
/// NULL will not do where a constant is needed: as a limit, a quantile, or a unit of time.
pub fn examples(oids: &[u32]) -> [Vec<String>; 3] {
    [None, Some("1"), Some("day")].map(|text| {
        let example = |&oid: &u32| {
            let value = match our_type(oid) {
                None if Type::from_oid(oid).is_some_and(|of| is_array(&of)) => None,
                None => text,
                Some("INT" | "BIGINT" | "FLOAT8" | "NUMERIC") => Some("1"),
                Some("DATE" | "TIMESTAMP" | "TIMESTAMPTZ") => Some("2000-01-01"),
                Some("INTERVAL") => Some("1 day"),
                Some(_) => None,
            };
            constant(oid, value.map(str::as_bytes), false).expect("the examples are valid")
        };
        oids.iter().map(example).collect()
    })
}

/// The text form of a binary value.
fn read(oid: u32, mut bytes: &[u8]) -> Option<String> {
    let time = |micros: i64| {
        Some(DateTime::from_timestamp_micros(micros.checked_add(EPOCH_MICROS)?)?.naive_utc())
    };
    let rest = &mut bytes;
    let text = match Type::from_oid(oid).unwrap_or(Type::UNKNOWN) {
        Type::BOOL => (rest.try_get_u8().ok()? != 0).to_string(),
        Type::INT2 => rest.try_get_i16().ok()?.to_string(),
        Type::INT4 => rest.try_get_i32().ok()?.to_string(),
        Type::INT8 => rest.try_get_i64().ok()?.to_string(),
        Type::OID => rest.try_get_u32().ok()?.to_string(),
        Type::FLOAT4 => format!("{:e}", f64::from(rest.try_get_f32().ok()?)),
        Type::FLOAT8 => format!("{:e}", rest.try_get_f64().ok()?),
        Type::NUMERIC => numeric(rest)?,
        Type::DATE => {
            time(i64::from(rest.try_get_i32().ok()?).checked_mul(TimeSpan::MICROS_PER_DAY)?)?
                .date()
                .to_string()
        }
        Type::TIME => time(rest.try_get_i64().ok()?)?.time().to_string(),
        Type::TIMESTAMP | Type::TIMESTAMPTZ => time(rest.try_get_i64().ok()?)?.to_string(),
        Type::INTERVAL => {
            let (micros, days) = (rest.try_get_i64().ok()?, rest.try_get_i32().ok()?);
            format!("{} months {days} days {micros} microseconds", rest.try_get_i32().ok()?)
        }
        other if is_array(&other) => array(rest)?,
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR | Type::UNKNOWN => {
            str::from_utf8(std::mem::take(rest)).ok().filter(|text| !text.contains('\0'))?.into()
        }
        _ => return None,
    };
    rest.is_empty().then_some(text)
}

fn is_array(of: &Type) -> bool {
    of.name().starts_with('_')
}

/// The text form of a binary `NUMERIC`.
pub fn numeric(rest: &mut &[u8]) -> Option<String> {
    let mut next = || rest.try_get_u16().ok();
    let (count, power, sign, scale) = (next()?, i32::from(next()? as i16), next()?, next()?);
    if ![0, NEGATIVE].contains(&sign) || power.abs() > 100 || scale > 400 {
        return None;
    }
    let digits: Vec<_> =
        (0..count).map(|_| next().filter(|&it| it < 10_000)).collect::<Option<_>>()?;
    let four = |of: i32| {
        format!(
            "{:04}",
            usize::try_from(power - of).ok().and_then(|at| digits.get(at)).unwrap_or(&0)
        )
    };
    let whole: String = (0..=power).rev().map(four).collect();
    let fraction: String = (1..=scale.div_ceil(4)).map(|at| four(-i32::from(at))).collect();
    let (sign, point) = (if sign == 0 { "" } else { "-" }, if scale == 0 { "" } else { "." });
    Some(format!("{sign}{:0>1}{point}{}", whole.trim_start_matches('0'), &fraction[..scale.into()]))
}

fn array(rest: &mut &[u8]) -> Option<String> {
    let mut next = || rest.try_get_u32().ok();
    let (dimensions, _has_null, oid) = (next()?, next()?, next()?);
    let count = match dimensions {
        _ if Type::from_oid(oid).is_some_and(|of| is_array(&of)) => return None,
        0 => 0,
        1 => (next()?, next()?).0,
        _ => return None,
    };
    let mut item = || {
        let Ok(length) = usize::try_from(rest.try_get_i32().ok()?) else {
            return Some("NULL".into());
        };
        let text = read(oid, rest.split_off(..length)?)?;
        Some(format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")))
    };
    Some(format!("{{{}}}", (0..count).map(|_| item()).collect::<Option<Vec<String>>>()?.join(",")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_value_becomes_more_than_a_constant() {
        for oid in [UNTYPED, 16, 20, TEXT, 701, 1009, 1114, 1700] {
            for value in ["1) OR (true", "'; DROP TABLE t; --", "\\'", "1e5--", "NaN"] {
                match constant(oid, Some(value.as_bytes()), false) {
                    Ok(sql) => assert!(tallyfold_sql::words(&sql).unwrap().contains(&value.into())),
                    Err(_) => assert!(![UNTYPED, TEXT].contains(&oid), "{value} is good text"),
                }
            }
        }
    }

    #[test]
    fn any_bytes_give_a_value_or_an_error() {
        for oid in [16, 20, 21, 700, 1007, 1009, 1082, 1083, 1114, 1186, 1231, 1700] {
            for (length, byte) in
                (0..40).flat_map(|length| [0, 1, 0x7f, 0x80, 0xff].map(|byte| (length, byte)))
            {
                constant(oid, Some(&vec![byte; length]), true).ok();
            }
        }
    }
}
