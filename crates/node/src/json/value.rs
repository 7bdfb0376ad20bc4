//! SQL values as JSON, with nothing lost on the way.
//!
//! Integers keep all their digits and doubles round-trip. Decimals are strings, as are NaN and the
//! infinities, for which JSON has no numbers. Timestamps are RFC 3339. All else is its text.

use std::collections::{BTreeMap, btree_map::Entry};

use arrow::{
    array::{Array, ArrayRef, AsArray, Decimal128Array, Int32Array, Int64Array, RecordBatch},
    compute::cast,
    datatypes::{DataType, Float64Type, Int64Type, UInt64Type},
    error::ArrowError,
    util::display::{ArrayFormatter, FormatOptions},
};
use serde::Serializer;
use serde_json::Value;
use tallyfold_model::{ClusterKey, Code, ColumnType, Error, Result};
use tallyfold_query::EncodedRows;

const TEXT: FormatOptions = FormatOptions::new()
    .with_display_error(false)
    .with_timestamp_format(Some("%Y-%m-%dT%H:%M:%S%.fZ"));

/// Each row as a comma and an array.
pub fn rows(batch: &RecordBatch) -> Result<EncodedRows> {
    let columns = batch.columns().iter().map(values);
    let columns = columns.collect::<Result<Vec<_>, _>>().map_err(unwritable)?;
    EncodedRows::write(batch.num_rows(), |row, out| {
        out.push(b',');
        let values = columns.iter().map(|column| &column[row]);
        serde_json::Serializer::new(out).collect_seq(values).map_err(unwritable)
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
