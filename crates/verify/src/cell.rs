//! One value, in a form that compares as SQL does and comes alike from Arrow and from JSON.

use anyhow::{Context, Result, bail};
use arrow::{
    array::{Array, AsArray, StringArray},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type},
    datatypes::{TimestampMicrosecondType, UInt64Type},
    util::display::array_value_to_string,
};
use chrono::NaiveDateTime;
use datafusion::common::ScalarValue;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallyfold_model::ColumnType;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cell {
    /// A boolean, an integer, a decimal's digits, or a count of days or microseconds.
    Whole(i128),
    /// A double's bits, rearranged so that they sort as the doubles do.
    Double(i64),
    Text(String),
    /// An array's items, or a record's fields.
    Many(Vec<Cell>),
    Null,
}

/// Its own inverse.
fn flip(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

/// How many places after its point a number or a time needs.
fn decimals(text: &str) -> usize {
    text.split_once('.').map_or(0, |(_, fraction)| fraction.trim_end_matches(['0', 'Z']).len())
}

impl Cell {
    /// To SQL there is one zero and one NaN.
    pub fn double(value: f64) -> Self {
        let value = if value.is_nan() { f64::NAN } else { value + 0.0 };
        Self::Double(flip(value.to_bits() as i64))
    }

    pub fn as_double(&self) -> Option<f64> {
        let Self::Double(bits) = *self else { return None };
        Some(f64::from_bits(flip(bits) as u64))
    }

    pub fn at(column: &dyn Array, row: usize) -> Result<Self> {
        let all = |items: &dyn Array| {
            (0..items.len()).map(|at| Self::at(items, at)).collect::<Result<_>>()
        };
        Ok(match column.data_type() {
            data_type if data_type.is_null() || column.is_null(row) => Self::Null,
            DataType::Boolean => Self::Whole(column.as_boolean().value(row).into()),
            DataType::Int32 => Self::Whole(column.as_primitive::<Int32Type>().value(row).into()),
            DataType::Int64 => Self::Whole(column.as_primitive::<Int64Type>().value(row).into()),
            DataType::UInt64 => Self::Whole(column.as_primitive::<UInt64Type>().value(row).into()),
            DataType::Date32 => Self::Whole(column.as_primitive::<Date32Type>().value(row).into()),
            DataType::Decimal128(..) => {
                Self::Whole(column.as_primitive::<Decimal128Type>().value(row))
            }
            DataType::Timestamp(..) => {
                Self::Whole(column.as_primitive::<TimestampMicrosecondType>().value(row).into())
            }
            DataType::Float64 => Self::double(column.as_primitive::<Float64Type>().value(row)),
            DataType::List(_) => Self::Many(all(&column.as_list::<i32>().value(row))?),
            DataType::Struct(_) => {
                let fields = column.as_struct().columns().iter().map(|field| Self::at(field, row));
                Self::Many(fields.collect::<Result<_>>()?)
            }
            DataType::Interval(_) | DataType::Time64(_) => {
                let text = tallyfold_sql::as_text(&column.slice(row, 1))?;
                Self::Text(text.as_string::<i32>().value(0).into())
            }
            _ => Self::Text(array_value_to_string(column, row)?),
        })
    }

    /// The same, but a negative zero is another value than zero, and sorts just before it.
    pub fn signed_at(column: &dyn Array, row: usize) -> Result<Self> {
        let cell = Self::at(column, row)?;
        Ok(match column.as_primitive_opt::<Float64Type>() {
            Some(doubles) if cell == Self::double(0.0) => {
                Self::Double(flip(doubles.value(row).to_bits() as i64))
            }
            _ => cell,
        })
    }

    /// A value of an answer's column.
    pub fn of_json(value: &Value, data_type: &DataType) -> Result<Self> {
        let misfit = || format!("{value} is not of type {}", tallyfold_sql::type_name(data_type));
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        Ok(match data_type {
            _ if value.is_null() => Self::Null,
            DataType::Float64 => Self::double(text.parse().with_context(misfit)?),
            DataType::List(item) => {
                let items = value.as_array().with_context(misfit)?.iter();
                Self::Many(
                    items.map(|one| Self::of_json(one, item.data_type())).collect::<Result<_>>()?,
                )
            }
            DataType::Struct(fields) => {
                let fields = fields
                    .iter()
                    .map(|field| Self::of_json(&value[field.name()], field.data_type()));
                Self::Many(fields.collect::<Result<_>>()?)
            }
            // A cast would round these. As texts they equal no true value.
            DataType::Decimal128(_, scale) if decimals(&text) > *scale as usize => Self::Text(text),
            DataType::Date32 if text.contains(':') => Self::Text(text),
            DataType::Timestamp(..) if decimals(&text) > 6 => Self::Text(text),
            // A cast takes only years of four digits.
            DataType::Timestamp(..)
                if let Ok(time) =
                    NaiveDateTime::parse_from_str(text.trim_end_matches('Z'), "%FT%T%.f") =>
            {
                Self::Whole(time.and_utc().timestamp_micros().into())
            }
            _ if data_type.is_integer() || ColumnType::from_arrow(data_type).is_some() => {
                let strict = CastOptions { safe: false, ..Default::default() };
                let one = cast_with_options(&StringArray::from(vec![text]), data_type, &strict);
                Self::at(&one.with_context(misfit)?, 0)?
            }
            _ => Self::Text(text),
        })
    }

    /// The inverse of [`Self::at`], for the types of a table's columns.
    pub fn to_scalar(&self, data_type: &DataType) -> Result<ScalarValue> {
        Ok(match (self, data_type) {
            (Self::Null, _) => ScalarValue::try_from(data_type)?,
            (Self::Text(text), _) => text.as_str().into(),
            (Self::Double(_), _) => ScalarValue::Float64(self.as_double()),
            (&Self::Whole(digits), &DataType::Decimal128(precision, scale)) => {
                ScalarValue::Decimal128(Some(digits), precision, scale)
            }
            (&Self::Whole(days), DataType::Date32) => ScalarValue::Date32(Some(days.try_into()?)),
            (&Self::Whole(number), _) => {
                ScalarValue::from(i64::try_from(number)?).cast_to(data_type)?
            }
            (Self::Many(_), _) => bail!("an array or a record cannot be summarised"),
        })
    }
}
