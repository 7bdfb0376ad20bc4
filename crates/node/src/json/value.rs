//! SQL values as JSON, with nothing lost on the way.
//!
//! Integers keep all their digits and doubles round-trip. Decimals are strings, as are NaN and the
//! infinities, for which JSON has no numbers. Instants are RFC 3339, and wall-clock times lack the `Z`.
//! All else is its text.

use std::{
    borrow::Cow,
    collections::{BTreeMap, btree_map::Entry},
};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int32Array,
        Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
    },
    compute::cast,
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, TimeUnit, UInt64Type},
    error::ArrowError,
    util::display::{ArrayFormatter, FormatOptions},
};
use serde_json::{Value, to_writer};
use tallyfold_model::{ClusterKey, Code, ColumnType, Error, Result, TimeSpan};
use tallyfold_query::EncodedRows;

use tallyfold_sql::spelling;

use super::kinds::{Kinds, UTC};

const TEXT: FormatOptions = FormatOptions::new()
    .with_display_error(false)
    .with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.f"));

/// A column that is ready to be written. The commonest types need no [`Value`] for each row.
pub enum Column {
    Texts(StringArray),
    Integers(Int64Array),
    /// All of them are finite.
    Doubles(Float64Array),
    Truths(BooleanArray),
    /// Integers that stand for a text which needs no escapes.
    Spelled(Int64Array, Spelling),
    Others(Vec<Value>),
}

#[derive(Clone, Copy)]
pub enum Spelling {
    /// With so many digits after the point.
    Decimal(u32),
    Date,
    Instant,
    WallClock,
}

impl Column {
    pub fn all_of(batch: &RecordBatch, kinds: &Kinds) -> Result<Vec<Self>> {
        let column =
            |column| Self::direct(column).map_or_else(|| values(column).map(Self::Others), Ok);
        kinds.columns(batch)?.iter().map(column).collect::<Result<_, _>>().map_err(unwritable)
    }

    /// `None` unless all its values can be written without a [`Value`].
    fn direct(column: &ArrayRef) -> Option<Self> {
        let integers =
            || Some(cast(column, &DataType::Int64).ok()?.as_primitive::<Int64Type>().clone());
        let in_plain_years = |all: Int64Array, per_day: i64| {
            let is_plain = |it: &i64| spelling::PLAIN_DAYS.contains(&it.div_euclid(per_day));
            all.values().iter().all(is_plain).then_some(all)
        };
        Some(match *column.data_type() {
            DataType::Utf8 => Self::Texts(column.as_string().clone()),
            DataType::Boolean => Self::Truths(column.as_boolean().clone()),
            DataType::Int32 | DataType::Int64 => Self::Integers(integers()?),
            DataType::Float64 => {
                let doubles = column.as_primitive::<Float64Type>();
                doubles
                    .values()
                    .iter()
                    .all(|it| it.is_finite())
                    .then(|| Self::Doubles(doubles.clone()))?
            }
            DataType::Decimal128(digits, scale @ 0..=18) => {
                let most = 10u128.checked_pow(digits.into())?.min(i64::MAX as u128);
                let decimals = column.as_primitive::<Decimal128Type>();
                decimals.values().iter().all(|it| it.unsigned_abs() < most).then_some(())?;
                Self::Spelled(decimals.unary(|it| it as i64), Spelling::Decimal(scale as u32))
            }
            DataType::Date32 => Self::Spelled(in_plain_years(integers()?, 1)?, Spelling::Date),
            DataType::Timestamp(TimeUnit::Microsecond, ref zone) => Self::Spelled(
                in_plain_years(integers()?, TimeSpan::MICROS_PER_DAY)?,
                if zone.is_some() { Spelling::Instant } else { Spelling::WallClock },
            ),
            _ => return None,
        })
    }

    #[inline(always)]
    fn is_null(&self, row: usize) -> bool {
        match self {
            Self::Texts(all) => all.is_null(row),
            Self::Integers(all) | Self::Spelled(all, _) => all.is_null(row),
            Self::Doubles(all) => all.is_null(row),
            Self::Truths(all) => all.is_null(row),
            Self::Others(values) => values[row].is_null(),
        }
    }

    fn write_json(&self, row: usize, out: &mut Vec<u8>) -> Result<()> {
        let written = match self {
            _ if self.is_null(row) => to_writer(out, &()),
            Self::Texts(all) => to_writer(out, all.value(row)),
            Self::Integers(all) => to_writer(out, &all.value(row)),
            Self::Doubles(all) => to_writer(out, &all.value(row)),
            Self::Truths(all) => to_writer(out, &all.value(row)),
            Self::Spelled(all, spelling) => {
                out.push(b'"');
                spelling.write(all.value(row), out);
                out.push(b'"');
                Ok(())
            }
            Self::Others(values) => to_writer(out, &values[row]),
        };
        written.map_err(unwritable)
    }

    /// Writes a value as JSON has it, but with CSV's quotes, and nothing for NULL.
    #[inline]
    pub fn write_csv(&self, row: usize, out: &mut Vec<u8>) -> Result<()> {
        match self {
            _ if self.is_null(row) => {}
            Self::Texts(all) => out.extend_from_slice(csv_field(all.value(row)).as_bytes()),
            Self::Integers(all) => spelling::decimal(all.value(row), 0, out),
            Self::Spelled(all, spelling) => spelling.write(all.value(row), out),
            Self::Others(values) if let Value::String(text) = &values[row] => {
                out.extend_from_slice(csv_field(text).as_bytes());
            }
            Self::Others(values)
                if let nested @ (Value::Array(_) | Value::Object(_)) = &values[row] =>
            {
                out.extend_from_slice(csv_field(&nested.to_string()).as_bytes());
            }
            _ => self.write_json(row, out)?,
        }
        Ok(())
    }
}

impl Spelling {
    #[inline]
    fn write(self, value: i64, out: &mut Vec<u8>) {
        match self {
            Self::Decimal(scale) => spelling::decimal(value, scale, out),
            Self::Date => spelling::date(value, out),
            Self::WallClock => spelling::time(value, out),
            Self::Instant => {
                spelling::time(value, out);
                out.push(b'Z');
            }
        }
    }
}

/// Empty text is quoted, which is all that tells it from NULL.
#[inline]
pub fn csv_field(text: &str) -> Cow<'_, str> {
    let needs_quotes =
        text.is_empty() || text.bytes().any(|it| matches!(it, b',' | b'"' | b'\n' | b'\r'));
    if needs_quotes { format!("\"{}\"", text.replace('"', "\"\"")).into() } else { text.into() }
}

/// Each row as a comma and an array.
pub fn rows(batch: &RecordBatch, kinds: &Kinds) -> Result<EncodedRows> {
    let columns = Column::all_of(batch, kinds)?;
    EncodedRows::write(batch.num_rows(), |row, out| {
        out.extend_from_slice(b",[");
        for (at, column) in columns.iter().enumerate() {
            out.extend((at > 0).then_some(b','));
            column.write_json(row, out)?;
        }
        out.push(b']');
        Ok(())
    })
}

pub fn unwritable(error: impl std::fmt::Display) -> Error {
    Error::new(Code::Overflow, format!("a value of the result cannot be written: {error}"))
}

pub fn values(column: &ArrayRef) -> Result<Vec<Value>, ArrowError> {
    let each = |value: &dyn Fn(usize) -> Result<Value, ArrowError>| {
        let or_null = |row| if column.is_null(row) { Ok(Value::Null) } else { value(row) };
        (0..column.len()).map(or_null).collect()
    };
    match column.data_type() {
        DataType::Null => Ok(vec![Value::Null; column.len()]),
        DataType::Boolean => Ok(column.as_boolean().iter().map(Value::from).collect()),
        DataType::Int64 => Ok(column.as_primitive::<Int64Type>().iter().map(Value::from).collect()),
        DataType::UInt64 => {
            Ok(column.as_primitive::<UInt64Type>().iter().map(Value::from).collect())
        }
        DataType::Float64 => {
            each(&|row| Ok(double(column.as_primitive::<Float64Type>().value(row))))
        }
        DataType::List(_) => each(&|row| Ok(values(&column.as_list::<i32>().value(row))?.into())),
        DataType::Struct(fields) => {
            let parts = column.as_struct().columns().iter().map(values);
            let parts = parts.collect::<Result<Vec<_>, _>>()?;
            let names = || fields.iter().map(|field| field.name());
            each(&|row| Ok(names().zip(parts.iter().map(|part| part[row].clone())).collect()))
        }
        narrow if narrow.is_integer() => values(&cast(column, &DataType::Int64)?),
        narrow if narrow.is_floating() => values(&cast(column, &DataType::Float64)?),
        DataType::Dictionary(_, plain) => values(&cast(column, plain)?),
        DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
            values(&cast(column, &DataType::List(item.clone()))?)
        }
        DataType::Interval(_) | DataType::Time64(_) => values(&tallyfold_sql::as_text(column)?),
        // Writing a time is slow, and an answer has the same few again and again.
        DataType::Timestamp(unit, zone) => {
            let (times, end) =
                (cast(column, &DataType::Int64)?, if zone.is_some() { "Z" } else { "" });
            let clocks = cast(&times, &DataType::Timestamp(*unit, None))?;
            let (text, mut written) = (ArrayFormatter::try_new(&clocks, &TEXT)?, BTreeMap::new());
            let write = |(row, time): (usize, Option<i64>)| match written.entry(time) {
                Entry::Vacant(_) if time.is_none() => Ok(Value::Null),
                Entry::Vacant(new) => {
                    Ok(new.insert(Value::from(text.value(row).try_to_string()? + end)).clone())
                }
                Entry::Occupied(known) => Ok(known.get().clone()),
            };
            times.as_primitive::<Int64Type>().iter().enumerate().map(write).collect()
        }
        _ => {
            let text = ArrayFormatter::try_new(column, &TEXT)?;
            each(&|row| Ok(text.value(row).try_to_string()?.into()))
        }
    }
}

fn double(value: f64) -> Value {
    match value {
        f64::INFINITY => "Infinity".into(),
        f64::NEG_INFINITY => "-Infinity".into(),
        _ if value.is_nan() => "NaN".into(),
        _ => value.into(),
    }
}

/// A `cluster_by` value, written as it would be in a row.
pub fn key(key: &ClusterKey, column_type: ColumnType) -> Value {
    let number = match key {
        ClusterKey::Null => return Value::Null,
        ClusterKey::Text(text) => return text.as_str().into(),
        ClusterKey::Number(number) => *number,
    };
    let column = match column_type {
        ColumnType::Decimal { .. } => {
            let digits = Decimal128Array::from(vec![number]).with_data_type(column_type.arrow());
            Ok(std::sync::Arc::new(digits) as ArrayRef)
        }
        ColumnType::Date => cast(&Int32Array::from(vec![number as i32]), &DataType::Date32),
        ColumnType::Timestamp => Ok(std::sync::Arc::new(
            TimestampMicrosecondArray::from(vec![number as i64]).with_timezone(UTC),
        ) as ArrayRef),
        _ => cast(&Int64Array::from(vec![number as i64]), &column_type.arrow()),
    };
    column.and_then(|column| values(&column)).ok().and_then(|mut one| one.pop()).into()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_value_is_written_directly_as_it_is_by_way_of_arrows_formatter() {
        let numbers = (0..62).flat_map(|bits| [1, -1, 3].map(|it| it * ((1i64 << bits) / 3)));
        let numbers = numbers.flat_map(|it| [it, it / 1000 * 1000, it / 1_000_000 * 1_000_000]);
        let mut direct = 0;
        for number in numbers.chain([-719_528, -719_529, 2_932_896, 2_932_897]) {
            let decimal = |scale| {
                let one = Decimal128Array::from(vec![Some(number.into()), None]);
                std::sync::Arc::new(one.with_precision_and_scale(20, scale).unwrap()) as ArrayRef
            };
            let time = |zone| DataType::Timestamp(TimeUnit::Microsecond, zone);
            let others = [
                cast(&Int64Array::from(vec![Some(number), None]), &time(None)),
                cast(&Int64Array::from(vec![Some(number), None]), &time(Some(UTC.into()))),
                cast(&Int32Array::from(vec![Some(number as i32), None]), &DataType::Date32),
                cast(&Int64Array::from(vec![Some(number), None]), &DataType::Float64),
            ];
            for column in others.map(Result::unwrap).into_iter().chain([0, 3, 18].map(decimal)) {
                let Some(quick) = Column::direct(&column) else { continue };
                let written = |it: &Column| {
                    let mut out = Vec::new();
                    (0..2)
                        .try_for_each(|row| {
                            it.write_json(row, &mut out).and(it.write_csv(row, &mut out))
                        })
                        .unwrap();
                    String::from_utf8(out).unwrap()
                };
                assert_eq!(written(&quick), written(&Column::Others(values(&column).unwrap())));
                direct += 1;
            }
        }
        assert!(direct > 2500);
    }

    #[test]
    fn a_key_is_written_as_its_column_is() {
        let written = |number, column_type| key(&ClusterKey::Number(number), column_type);
        assert_eq!(written(1, ColumnType::Boolean), json!(true));
        assert_eq!(written(i64::MIN.into(), ColumnType::BigInt), json!(i64::MIN));
        assert_eq!(written(-50, ColumnType::Decimal { precision: 9, scale: 3 }), json!("-0.050"));
        assert_eq!(written(31, ColumnType::Date), json!("1970-02-01"));
        assert_eq!(written(1_500_000, ColumnType::Timestamp), json!("1970-01-01T00:00:01.500Z"));
    }
}
