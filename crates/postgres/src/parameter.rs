//! A parameter's value as an SQL constant. Every value is either quoted or checked to be a number.

use bytes::Buf;
use chrono::DateTime;
use pgwire::api::Type;
use tallyfold_model::{Code, Error, Reason, Result, TimeSpan};
use tallyfold_sql::{elements, quoted};

use crate::value::{EPOCH_MICROS, NEGATIVE};

/// The client leaves the type to us.
pub const UNTYPED: u32 = 0;
/// Another way to say that.
pub const UNKNOWN: u32 = 705;
pub const TEXT: u32 = 25;

/// What a value of this type is cast to. A text is left a quoted constant, to take the type that it meets.
pub fn our_type(oid: u32) -> Option<&'static str> {
    Some(match Type::from_oid(oid)? {
        Type::BOOL => "BOOLEAN",
        Type::INT2 | Type::INT4 => "INT",
        Type::INT8 | Type::OID => "BIGINT",
        Type::FLOAT4 => "REAL",
        Type::FLOAT8 => "FLOAT8",
        Type::NUMERIC => "NUMERIC",
        Type::DATE => "DATE",
        Type::TIME => "TIME",
        Type::TIMESTAMP => "TIMESTAMP",
        Type::TIMESTAMPTZ => "TIMESTAMPTZ",
        Type::INTERVAL => "INTERVAL",
        Type::BYTEA => "BYTEA",
        _ => return None,
    })
}

fn is_text(oid: u32) -> bool {
    let texts = [Type::TEXT, Type::VARCHAR, Type::BPCHAR, Type::NAME, Type::CHAR, Type::UNKNOWN];
    oid == UNTYPED || texts.iter().any(|text| text.oid() == oid)
}

/// Whether a text begins with a year, and has a time of day or a zone.
pub fn may_be_time(text: &[u8]) -> bool {
    let text = text.trim_ascii();
    text.len() > "2026-1-1".len()
        && text[..4].iter().all(u8::is_ascii_digit)
        && text.iter().any(|byte| b" Tt:+Zz".contains(byte))
}

pub fn is_number(text: &[u8]) -> bool {
    str::from_utf8(text).is_ok_and(|text| text.parse().is_ok_and(f64::is_finite))
}

/// Whether a number has digits that a double may lose, and no more than a decimal once it is written without an exponent.
pub fn needs_a_decimal(number: &[u8]) -> bool {
    let number = String::from_utf8_lossy(number);
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((&number, "0"));
    let digits = mantissa.bytes().filter(u8::is_ascii_digit).count();
    let most = usize::from(arrow::datatypes::DECIMAL128_MAX_PRECISION);
    let significant = mantissa.trim_matches(|it| !matches!(it, '1'..='9')).replace('.', "").len();
    let is_double = significant <= f64::DIGITS as usize
        && number.parse().is_ok_and(|it: f64| it.abs() < 10_f64.powi(f64::DIGITS as i32));
    !is_double
        && exponent.parse::<i8>().is_ok_and(|it| digits + usize::from(it.unsigned_abs()) <= most)
}

/// Whether PostgreSQL would read a text otherwise in this type than as `TEXT`: cut, or without its padding.
fn is_changed_by(oid: u32, text: &str) -> bool {
    match Type::from_oid(oid) {
        Some(Type::BPCHAR) => text.ends_with(' '),
        Some(Type::CHAR) => text.len() > 1,
        Some(Type::NAME) => text.len() > 63,
        _ => false,
    }
}

/// The type of the items, if this is an array that we can read.
fn item_type(oid: u32) -> Option<u32> {
    const ITEMS: [u32; 19] = [
        16, 17, 18, 19, 20, 21, 23, 25, 26, 700, 701, 1042, 1043, 1082, 1083, 1114, 1184, 1186,
        1700,
    ];
    // An array is named after its items.
    let array = Type::from_oid(oid)?;
    let name = array.name().strip_prefix('_')?;
    ITEMS.into_iter().find(|&item| Type::from_oid(item).is_some_and(|of| of.name() == name))
}

pub fn constant(oid: u32, value: Option<&[u8]>, is_binary: bool) -> Result<String> {
    let item = item_type(oid);
    if value.is_some() && item.is_none() && our_type(oid).is_none() && !is_text(oid) {
        return Err(no_such_type(oid));
    }
    let read = |bytes| {
        let text = read(if is_binary { oid } else { TEXT }, bytes);
        text.ok_or_else(|| {
            invalid(our_type(oid).unwrap_or("text in UTF-8, or list of plain values"))
        })
    };
    match (value.map(read).transpose()?, item) {
        (Some(text), Some(item)) => array_constant(item, &text),
        (text, _) => plain_constant(oid, text),
    }
}

fn no_such_type(oid: u32) -> Error {
    let name = Type::from_oid(oid).map_or(oid.to_string(), |of| of.name().into());
    Error::new(Code::Unsupported, format!("there is no type {name}; send text"))
}

fn invalid(what: &str) -> Error {
    Error::new(Code::BadValue, format!("the value is not a valid {what}"))
        .because(Reason::InvalidValue)
}

fn plain_constant(oid: u32, text: Option<String>) -> Result<String> {
    let name = our_type(oid);
    let constant = match text {
        None => "NULL".into(),
        // Unquoted, a number keeps just the digits that it has.
        Some(text) if name == Some("NUMERIC") => match text.parse::<f64>() {
            Ok(number) if number.is_finite() => text,
            _ => return Err(invalid("DECIMAL")),
        },
        Some(text) if is_changed_by(oid, &text) => return Err(no_such_type(oid)),
        Some(text) => quoted(&text),
    };
    Ok(name.map(|name| format!("CAST({constant} AS {name})")).unwrap_or(constant))
}

fn array_constant(item: u32, text: &str) -> Result<String> {
    Ok(match our_type(item) {
        None if elements(text)?.iter().flatten().any(|it| is_changed_by(item, it)) => {
            return Err(no_such_type(item));
        }
        None => format!("CAST({} AS TEXT[])", quoted(text)),
        // Lists of these may be long, and stay short as one text.
        Some(name @ ("INT" | "BIGINT" | "DATE" | "TIMESTAMP" | "TIMESTAMPTZ")) => {
            format!("CAST({} AS {name}[])", quoted(text))
        }
        Some(_) => {
            let items = elements(text)?.into_iter().map(|text| plain_constant(item, text));
            format!("ARRAY[{}]", items.collect::<Result<Vec<_>>>()?.join(","))
        }
    })
}

/// An expression, as the value of a parameter of this type.
pub fn converted(value: &str, oid: u32) -> Result<String> {
    if oid == UNTYPED {
        return Ok(format!("({value})"));
    }
    let (item, brackets) = item_type(oid).map_or((oid, ""), |item| (item, "[]"));
    let name = our_type(item).or([TEXT, Type::VARCHAR.oid()].contains(&item).then_some("TEXT"));
    let unknown = || Error::new(Code::Unsupported, format!("EXECUTE knows no type {oid}"));
    Ok(format!("CAST(({value}) AS {}{brackets})", name.ok_or_else(unknown)?))
}

/// Sets of values with which a statement may plan, to learn its columns before it has real ones.
/// NULL will not do where a constant is needed: as a limit, a quantile, or a unit of time.
pub fn examples(oids: &[u32]) -> impl Iterator<Item = Result<Vec<String>>> {
    [None, Some("1"), Some("day")].into_iter().map(|text| {
        let example = |&oid: &u32| {
            let item = item_type(oid);
            let value = match our_type(item.unwrap_or(oid)) {
                None if is_text(oid) => text.filter(|text| !is_changed_by(oid, text)),
                Some("INT" | "BIGINT" | "REAL" | "FLOAT8" | "NUMERIC") => Some("1"),
                Some("DATE" | "TIMESTAMP" | "TIMESTAMPTZ") => Some("2000-01-01"),
                Some("INTERVAL") => Some("1 day"),
                _ => None,
            };
            match item {
                Some(item) => array_constant(item, &format!("{{{}}}", value.unwrap_or("NULL"))),
                None => plain_constant(oid, value.map(Into::into)),
            }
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
        Type::TIME => match rest.try_get_i64().ok()? {
            micros @ 0..TimeSpan::MICROS_PER_DAY => time(micros)?.time().to_string(),
            TimeSpan::MICROS_PER_DAY => "24:00:00".into(),
            _ => return None,
        },
        Type::TIMESTAMP => time(rest.try_get_i64().ok()?)?.to_string(),
        Type::TIMESTAMPTZ => format!("{}+00", time(rest.try_get_i64().ok()?)?),
        Type::INTERVAL => {
            let (micros, days) = (rest.try_get_i64().ok()?, rest.try_get_i32().ok()?);
            format!("{} months {days} days {micros} microseconds", rest.try_get_i32().ok()?)
        }
        Type::BYTEA => {
            let digits = std::mem::take(rest).iter().map(|byte| format!("{byte:02x}"));
            format!("\\x{}", digits.collect::<String>())
        }
        _ if item_type(oid).is_some() => array(rest)?,
        _ if is_text(oid) => {
            str::from_utf8(std::mem::take(rest)).ok().filter(|text| !text.contains('\0'))?.into()
        }
        _ => return None,
    };
    rest.is_empty().then_some(text)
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
        _ if item_type(oid).is_some() => return None,
        0 => 0,
        // Our arrays begin at 1.
        1 => next().filter(|_| next() == Some(1))?,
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
    fn a_binary_value_is_read_whole_or_refused() {
        let time = |micros: i64| constant(1083, Some(&micros.to_be_bytes()), true);
        assert_eq!(time(TimeSpan::MICROS_PER_DAY).unwrap(), "CAST('24:00:00' AS TIME)");
        assert!(time(-1).is_err());
        let from = |first: u32| [1, 0, 23, 1, first, 4, 7].map(u32::to_be_bytes).concat();
        assert!(constant(1007, Some(&from(1)), true).is_ok());
        assert!(constant(1007, Some(&from(0)), true).is_err());
    }

    #[test]
    fn every_type_has_examples() {
        assert!(examples(&Vec::from_iter(0..4096)).all(|examples| examples.is_ok()));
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
