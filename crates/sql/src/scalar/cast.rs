//! `CAST`, as PostgreSQL does it: numbers round, and what does not fit is an error.

use std::{str::FromStr, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BinaryArray, ListArray, PrimitiveArray, StringArray,
        new_null_array,
    },
    compute::{CastOptions, can_cast_types, cast_with_options},
    datatypes::{
        ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float64Type, Int32Type,
        Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType, TimeUnit::Microsecond,
        TimestampMicrosecondType,
    },
};
use tallyfold_model::{TimeSpan, time};

use super::{
    Builtin, Evaluated, bytes, calendar, canonical_nan, decimal, format, nested, power_of_ten,
    rescale, takes, time::interval,
};
use crate::{
    error::{invalid_value, overflow},
    types::{self, INTERVAL, TIME, TIMESTAMP, digits, is_wall_clock, type_name},
};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "cast",
        types: |given, _| match given {
            [from, to] if is_possible(from, to) => Some((given.to_vec(), to.clone())),
            _ => None,
        },
        kernel: |call| convert(&call.array(0)?, &call.result),
    },
    // A cast between two types with the same bits, which typing removes when it is done.
    Builtin {
        name: "relabel",
        types: |given, _| match given {
            [from, to] if types::erased(from) == types::erased(to) => {
                Some((given.to_vec(), to.clone()))
            }
            _ => None,
        },
        kernel: |call| relabel(&call.array(0)?, &call.result),
    },
    // A cast to NUMERIC with no digits given.
    Builtin {
        name: "numeric",
        types: |given, _| {
            let [from] = given else { return None };
            let to = any_numeric_for(from);
            is_possible(from, &to).then(|| (vec![to.clone()], to))
        },
        kernel: |call| call.array(0),
    },
    // The types SMALLINT and REAL are held as INT and DOUBLE PRECISION. These finish a cast to them.
    Builtin {
        name: "int2",
        types: |given, _| takes(given, &[DataType::Int32], DataType::Int32),
        kernel: |call| {
            call.map::<Int32Type, Int32Type>(0, |x| {
                i16::try_from(x).map(i32::from).map_err(|_| overflow("SMALLINT"))
            })
        },
    },
    Builtin {
        name: "float4",
        types: |given, _| takes(given, &[DataType::Float64], DataType::Float64),
        kernel: |call| {
            call.map::<Float64Type, Float64Type>(0, |x| as_real(x).ok_or_else(|| overflow("REAL")))
        },
    },
];

/// It only marks its operand, for [`crate::misfits::with_nulls_where_marked`].
pub(super) const VALUE_OR_NULL: &[Builtin] = &[Builtin {
    name: crate::misfits::VALUE_OR_NULL,
    types: |given, _| if let [own] = given { Some((given.to_vec(), own.clone())) } else { None },
    kernel: |call| call.array(0),
}];

/// The `REAL` that a double stands for, or those of an array. One that no `REAL` can hold stays as it is.
pub(super) const NEAREST_REAL: &[Builtin] = &[Builtin {
    name: "nearest real",
    types: |given, _| {
        let own = match given {
            [DataType::List(_)] => DataType::new_list(DataType::Float64, true),
            _ => DataType::Float64,
        };
        takes(given, std::slice::from_ref(&own), own.clone())
    },
    kernel: |call| {
        let rounded = |values: &ArrayRef| -> ArrayRef {
            let nearest = |x| as_real(x).unwrap_or(x);
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(nearest))
        };
        let values = call.array(0)?;
        let Some(lists) = values.as_list_opt::<i32>() else { return Ok(rounded(&values)) };
        let (item, offsets, items, nulls) = lists.clone().into_parts();
        Ok(Arc::new(ListArray::try_new(item, offsets, rounded(&items), nulls)?))
    },
}];

/// The name of a cast to `NUMERIC[]` with no digits given. Typing makes other casts of it, so no worker meets it.
pub(crate) const NUMERIC_ARRAY: &str = "numeric array";

pub(super) const TO_NUMERIC_ARRAY: &[Builtin] = &[Builtin {
    name: NUMERIC_ARRAY,
    types: |given, _| {
        let [from] = given else { return None };
        let item = if let DataType::List(item) = from { item.data_type() } else { from };
        let to = DataType::new_list(any_numeric_for(item), true);
        is_possible(from, &to).then(|| (vec![to.clone()], to))
    },
    kernel: |call| call.array(0),
}];

/// The decimal that a cast to plain `NUMERIC` gives a value of this type.
fn any_numeric_for(from: &DataType) -> DataType {
    let (before, after) = digits(from).unwrap_or(types::UNDECLARED_DIGITS);
    types::decimal(before, after)
}

fn as_real(x: f64) -> Option<f64> {
    let narrow = f64::from(x as f32);
    let fits = narrow.is_finite() == x.is_finite() && (narrow == 0.0) == (x == 0.0);
    fits.then_some(canonical_nan(narrow))
}

fn is_possible(from: &DataType, to: &DataType) -> bool {
    // Arrow would hand over its count of days or microseconds.
    let mixes_kinds = |time: &DataType, other: &DataType| time.is_temporal() && other.is_numeric();
    match (from, to) {
        (DataType::Null | DataType::Utf8, DataType::List(_)) | (_, DataType::Utf8) => true,
        (DataType::List(from), DataType::List(to)) => is_possible(from.data_type(), to.data_type()),
        (&TIME, &INTERVAL) | (&INTERVAL, &TIME) => true,
        (_, DataType::List(_)) => false,
        (_, DataType::Binary) if from.is_numeric() => false,
        _ => can_cast_types(from, to) && !mixes_kinds(from, to) && !mixes_kinds(to, from),
    }
}

/// The values as another type. From double to double, in arrays and records too, it makes
/// the bits of equal values equal: −0 becomes 0, and all NaNs become one.
pub(crate) fn convert(values: &ArrayRef, to: &DataType) -> Evaluated {
    use DataType::*;
    let too_large = || overflow(type_name(to));
    match (values.data_type(), to) {
        (Float64, Float64) => {
            map::<Float64Type, Float64Type>(values, to, |x| Ok(canonical_nan(x + 0.0)))
        }
        (List(_), List(item)) => nested::by_items(values, |items| convert(items, item.data_type())),
        (Struct(_), Struct(fields)) => nested::convert_records(values.as_struct(), fields),
        (from, to) if from == to => Ok(values.clone()),
        (Null, _) => Ok(new_null_array(to, values.len())),
        (Timestamp(Microsecond, _), Timestamp(Microsecond, _)) => {
            let micros = values.as_primitive::<TimestampMicrosecondType>().clone();
            Ok(Arc::new(micros.with_data_type(to.clone())))
        }
        (from, _) if is_wall_clock(from) => convert(&convert(values, &TIMESTAMP)?, to),
        (_, Utf8) => format::as_text(values),
        (Utf8, _) => parse(values.as_string(), to),
        (Int64, Int32) => {
            map::<Int64Type, Int32Type>(values, to, |x| x.try_into().map_err(|_| too_large()))
        }
        (Float64, Int32 | Int64) => {
            let whole = map::<Float64Type, Int64Type>(values, &Int64, |x| {
                let fits = (i64::MIN as f64..-(i64::MIN as f64)).contains(&x);
                fits.then_some(x.round_ties_even() as i64).ok_or_else(too_large)
            });
            convert(&whole?, to)
        }
        (Float64, &Decimal128(precision, scale)) => {
            // PostgreSQL trusts 15 digits of a double, so that 0.1 stays 0.1.
            map::<Float64Type, Decimal128Type>(values, to, |x| {
                let (value, exponent) =
                    decimal::parse(&format!("{x:.14e}")).ok_or_else(too_large)?;
                fit(value, exponent + i32::from(scale), precision).ok_or_else(too_large)
            })
        }
        (&Decimal128(_, scale), Float64) => map::<Decimal128Type, Float64Type>(values, to, |x| {
            Ok(decimal::to_double(x, scale.into()))
        }),
        (&Decimal128(_, scale), Int32 | Int64) => {
            let whole = map::<Decimal128Type, Int64Type>(values, &Int64, |x| {
                rescale(x, -i32::from(scale)).and_then(|x| x.try_into().ok()).ok_or_else(too_large)
            });
            convert(&whole?, to)
        }
        (&Decimal128(_, from), &Decimal128(precision, scale)) => {
            let shift = i32::from(scale) - i32::from(from);
            map::<Decimal128Type, Decimal128Type>(values, to, |x| {
                fit(x, shift, precision).ok_or_else(too_large)
            })
        }
        (Int32 | Int64, &Decimal128(precision, scale)) => {
            map::<Int64Type, Decimal128Type>(&convert(values, &Int64)?, to, |x| {
                fit(x.into(), scale.into(), precision).ok_or_else(too_large)
            })
        }
        (from, Date32) if *from == TIMESTAMP => {
            map::<TimestampMicrosecondType, Date32Type>(values, to, |micros| {
                Ok(micros.div_euclid(TimeSpan::MICROS_PER_DAY) as i32)
            })
        }
        (Date32, to) if *to == TIMESTAMP => {
            map::<Date32Type, TimestampMicrosecondType>(values, to, |days| {
                calendar::timestamp(i128::from(days) * i128::from(TimeSpan::MICROS_PER_DAY))
            })
        }
        (&TIME, &INTERVAL) => {
            map::<Time64MicrosecondType, IntervalMonthDayNanoType>(values, to, |micros| {
                Ok(IntervalMonthDayNanoType::make_value(0, 0, micros * 1000))
            })
        }
        (&INTERVAL, &TIME) => {
            map::<IntervalMonthDayNanoType, Time64MicrosecondType>(values, to, |interval| {
                Ok((interval.nanoseconds / 1000).rem_euclid(calendar::DAY))
            })
        }
        _ => by_arrow(values, to),
    }
}

/// The same bits as values of another type, which differs only in what typing knows.
pub(crate) fn relabel(values: &ArrayRef, to: &DataType) -> Evaluated {
    match to {
        _ if values.data_type() == to => Ok(values.clone()),
        DataType::List(item) => nested::by_items(values, |items| relabel(items, item.data_type())),
        DataType::Decimal128(..) => map::<Decimal128Type, Decimal128Type>(values, to, Ok),
        _ => convert(values, to),
    }
}

pub(super) fn by_arrow(values: &dyn Array, to: &DataType) -> Evaluated {
    cast_with_options(values, to, &CastOptions { safe: false, ..Default::default() })
}

fn fit(value: i128, shift: i32, precision: u8) -> Option<i128> {
    let limit = power_of_ten(precision.into())?.unsigned_abs();
    rescale(value, shift).filter(|value| value.unsigned_abs() < limit)
}

pub(super) fn map<A: ArrowPrimitiveType, R: ArrowPrimitiveType>(
    values: &ArrayRef,
    to: &DataType,
    apply: impl Fn(A::Native) -> Evaluated<R::Native>,
) -> Evaluated {
    let results = values.as_primitive::<A>().try_unary::<_, R, _>(apply)?;
    Ok(Arc::new(results.with_data_type(to.clone())))
}

fn parse(texts: &StringArray, to: &DataType) -> Evaluated {
    match to {
        DataType::Int32 | DataType::Int64 => {
            let wide = DataType::Decimal128(types::MOST_DIGITS, 0);
            let read = |text: &str| i128::from_str(text).ok();
            convert(&parse_each::<Decimal128Type>(texts, &wide, to, read)?, to)
        }
        DataType::Float64 => parse_each::<Float64Type>(texts, to, to, parse_double),
        // Arrow would skip any of Unicode's spaces.
        DataType::Boolean if let Some(text) = texts.iter().flatten().find(|it| !it.is_ascii()) => {
            Err(invalid_value(format!("\"{text}\" is not a valid BOOLEAN")))
        }
        DataType::Binary => {
            let values = texts.iter().map(|text| text.map(bytes::read).transpose());
            Ok(Arc::new(values.collect::<Evaluated<BinaryArray>>()?))
        }
        DataType::List(item) => nested::parse_arrays(texts, item),
        &DataType::Decimal128(_, scale) => {
            let wide = DataType::Decimal128(types::MOST_DIGITS, scale);
            let read = |text: &str| {
                let (value, exponent) = decimal::parse(text)?;
                fit(value, exponent + i32::from(scale), types::MOST_DIGITS)
            };
            convert(&parse_each::<Decimal128Type>(texts, &wide, to, read)?, to)
        }
        DataType::Date32 => parse_each::<Date32Type>(texts, to, to, time::parse_date),
        _ if *to == TIMESTAMP => {
            parse_each::<TimestampMicrosecondType>(texts, to, to, time::parse_instant)
        }
        _ if is_wall_clock(to) => {
            parse_each::<TimestampMicrosecondType>(texts, to, to, time::parse_wall_clock)
        }
        _ if *to == TIME => parse_each::<Time64MicrosecondType>(texts, to, to, time::parse_time),
        _ if *to == INTERVAL => {
            parse_each::<IntervalMonthDayNanoType>(texts, to, to, interval::parse)
        }
        _ => by_arrow(texts, to),
    }
}

/// `None` also for a number that is too large or too small for a double.
fn parse_double(text: &str) -> Option<f64> {
    let value: f64 = text.parse().ok()?;
    let mantissa = text.split(['e', 'E']).next()?;
    let is_ordinary = mantissa.contains(|digit| matches!(digit, '1'..='9'));
    let is_lost = is_ordinary && (value == 0.0 || value.is_infinite());
    (!is_lost).then_some(canonical_nan(value))
}

/// Reads every text into `held_as`, blaming a failure on `wanted`.
pub(super) fn parse_each<R: ArrowPrimitiveType>(
    texts: &StringArray,
    held_as: &DataType,
    wanted: &DataType,
    read: impl Fn(&str) -> Option<R::Native>,
) -> Evaluated {
    let read = |text: &str| {
        let refuse = || invalid_value(format!("\"{text}\" is not a valid {}", type_name(wanted)));
        read(text.trim_ascii()).ok_or_else(refuse)
    };
    let values = texts.iter().map(|text| text.map(read).transpose());
    let values: PrimitiveArray<R> = values.collect::<Evaluated<_>>()?;
    Ok(Arc::new(values.with_data_type(held_as.clone())))
}
