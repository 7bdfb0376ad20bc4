//! SQL values as JSON, with nothing lost on the way.
//!
//! Integers keep all their digits and doubles round-trip. Decimals are strings, as are NaN and the
//! infinities, for which JSON has no numbers. Timestamps are RFC 3339. All else is its text.

use std::{
    borrow::Cow,
    collections::{BTreeMap, btree_map::Entry},
};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringArray,
    },
    compute::cast,
    datatypes::{DataType, Float64Type, Int64Type, UInt64Type},
    error::ArrowError,
    util::display::{ArrayFormatter, FormatOptions},
};
use serde_json::{Value, to_writer};
use tallyfold_model::{ClusterKey, Code, ColumnType, Error, Result};
use tallyfold_query::EncodedRows;

const TEXT: FormatOptions = FormatOptions::new()
    .with_display_error(false)
    .with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ"));

/// A column that is ready to be written. The commonest types need no [`Value`] for each row.
pub enum Column {
    Texts(StringArray),
    Integers(Int64Array),
    Others(Vec<Value>),
}

impl Column {
    pub fn all_of(batch: &RecordBatch) -> Result<Vec<Self>> {
        let column = |column: &ArrayRef| match column.data_type() {
            DataType::Utf8 => Ok(Self::Texts(column.as_string().clone())),
            DataType::Int32 | DataType::Int64 => {
                Ok(Self::Integers(cast(column, &DataType::Int64)?.as_primitive().clone()))
            }
            _ => values(column).map(Self::Others),
        };
        batch.columns().iter().map(column).collect::<Result<_, _>>().map_err(unwritable)
    }

    fn write_json(&self, row: usize, out: &mut Vec<u8>) -> Result<()> {
        let written = match self {
            Self::Texts(texts) => to_writer(out, &texts.is_valid(row).then(|| texts.value(row))),
            Self::Integers(all) => to_writer(out, &all.is_valid(row).then(|| all.value(row))),
            Self::Others(values) => to_writer(out, &values[row]),
        };
        written.map_err(unwritable)
    }

    /// Writes a value as JSON has it, but with CSV's quotes, and nothing for NULL.
    pub fn write_csv(&self, row: usize, out: &mut Vec<u8>) -> Result<()> {
        let text = match self {
            Self::Texts(texts) if texts.is_valid(row) => texts.value(row),
            Self::Integers(integers) if integers.is_valid(row) => return self.write_json(row, out),
            Self::Texts(_) | Self::Integers(_) => return Ok(()),
            Self::Others(values) => match &values[row] {
                Value::Null => return Ok(()),
                Value::Bool(_) | Value::Number(_) => return self.write_json(row, out),
                Value::String(text) => text,
                nested => &nested.to_string(),
            },
        };
        out.extend_from_slice(csv_field(text).as_bytes());
        Ok(())
    }
}

/// Empty text is quoted, which is all that tells it from NULL.
pub fn csv_field(text: &str) -> Cow<'_, str> {
    let needs_quotes = text.is_empty() || text.contains([',', '"', '\n', '\r']);
    if needs_quotes { format!("\"{}\"", text.replace('"', "\"\"")).into() } else { text.into() }
}

/// Each row as a comma and an array.
pub fn rows(batch: &RecordBatch) -> Result<EncodedRows> {
    let columns = Column::all_of(batch)?;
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
        DataType::Timestamp(unit, Some(_)) => {
            let since_1970 = cast(column, &DataType::Int64)?;
            values(&cast(&since_1970, &DataType::Timestamp(*unit, None))?)
        }
        DataType::Interval(_) | DataType::Time64(_) => values(&tallyfold_sql::as_text(column)?),
        // Writing a time is slow, and an answer has the same few again and again.
        DataType::Timestamp(_, None) => {
            let (text, mut written) = (ArrayFormatter::try_new(column, &TEXT)?, BTreeMap::new());
            let times = cast(column, &DataType::Int64)?;
            let write = |(row, time): (usize, Option<i64>)| match written.entry(time) {
                Entry::Vacant(_) if time.is_none() => Ok(Value::Null),
                Entry::Vacant(new) => {
                    Ok(new.insert(Value::from(text.value(row).try_to_string()?)).clone())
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
        _ => cast(&Int64Array::from(vec![number as i64]), &column_type.arrow()),
    };
    column.and_then(|column| values(&column)).ok().and_then(|mut one| one.pop()).into()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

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
