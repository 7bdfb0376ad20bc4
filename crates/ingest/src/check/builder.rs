//! One column, built from values that arrive as text.

use std::ops::RangeInclusive;

use arrow::array::{
    ArrayBuilder, ArrayRef, BooleanBuilder, Date32Builder, Decimal128Builder, Float64Builder,
    Int32Builder, Int64Builder, StringBuilder, TimestampMicrosecondBuilder,
};
use tallyfold_model::{Column, ColumnDefault, ColumnRules, ColumnType, Error, Reason, Result};

use super::{Budget, bad, not_utf8, place_of, text};

/// Reading a value takes time in proportion to its length, and an Arrow or Parquet body can repeat
/// one for nothing. So what is spelled with more bytes than this pays for the rest, like text.
const USUAL_SPELLING_BYTES: usize = 64;

/// Parses values as its column's type. Its errors name the column.
pub(super) struct ColumnBuilder<'a> {
    column: &'a Column,
    values: Values,
    last_time: LastTime,
}

/// The last time or date that was parsed. Rows that are sent together often have the same, and comparing it
/// is ten times faster than parsing it.
#[derive(Default)]
struct LastTime {
    text: String,
    value: Option<i64>,
}

impl LastTime {
    #[inline]
    fn parse(&mut self, text: &str, read: fn(&str) -> Option<i64>) -> Option<i64> {
        if self.text != text {
            self.value = Some(read(text)?);
            text.clone_into(&mut self.text);
        }
        self.value
    }
}

enum Values {
    Boolean(BooleanBuilder),
    Int(Int32Builder),
    BigInt(Int64Builder),
    Decimal { units: Decimal128Builder, range: RangeInclusive<i128>, scale: u8 },
    Double(Float64Builder),
    Text(StringBuilder),
    Date(Date32Builder),
    Timestamp(TimestampMicrosecondBuilder),
}

impl<'a> ColumnBuilder<'a> {
    pub fn new(column: &'a Column) -> Self {
        let values = match column.column_type {
            ColumnType::Boolean => Values::Boolean(BooleanBuilder::new()),
            ColumnType::Int => Values::Int(Int32Builder::new()),
            ColumnType::BigInt => Values::BigInt(Int64Builder::new()),
            ColumnType::Decimal { precision, scale } => {
                let units = Decimal128Builder::new().with_data_type(column.column_type.arrow());
                Values::Decimal { units, range: text::decimal_range(precision), scale }
            }
            ColumnType::Double => Values::Double(Float64Builder::new()),
            ColumnType::Text => Values::Text(StringBuilder::new()),
            ColumnType::Date => Values::Date(Date32Builder::new()),
            ColumnType::Timestamp => Values::Timestamp(TimestampMicrosecondBuilder::new()),
        };
        Self { column, values, last_time: LastTime::default() }
    }

    pub fn push_null(&mut self) -> Result<()> {
        if !self.column.nullable {
            return Err(null_refused(self.column));
        }
        match &mut self.values {
            Values::Boolean(values) => values.append_null(),
            Values::Int(values) => values.append_null(),
            Values::BigInt(values) => values.append_null(),
            Values::Decimal { units, .. } => units.append_null(),
            Values::Double(values) => values.append_null(),
            Values::Text(values) => values.append_null(),
            Values::Date(values) => values.append_null(),
            Values::Timestamp(values) => values.append_null(),
        }
        Ok(())
    }

    /// Gives a row that leaves the column out its default, or NULL.
    pub fn push_absent(&mut self, rules: &ColumnRules, budget: &mut Budget) -> Result<()> {
        match rules.default.as_ref().and_then(ColumnDefault::constant) {
            Some(value) => self.push(value, budget),
            None => self.push_null(),
        }
    }

    pub fn push_bytes(&mut self, value: &[u8], budget: &mut Budget) -> Result<()> {
        match str::from_utf8(value) {
            Ok(value) => self.push(value, budget),
            Err(_) => Err(not_utf8().at(place_of(self.column))),
        }
    }

    #[inline]
    pub fn push(&mut self, value: &str, budget: &mut Budget) -> Result<()> {
        let is_text = matches!(self.values, Values::Text(_));
        budget.spend(value.len().saturating_sub(if is_text { 0 } else { USUAL_SPELLING_BYTES }))?;
        let word = value.trim_ascii();
        let pushed = match &mut self.values {
            Values::Boolean(values) => text::boolean(word).map(|it| values.append_value(it)),
            Values::Int(values) => {
                let narrow = text::integer(word).and_then(|wide| wide.try_into().ok());
                narrow.map(|it| values.append_value(it))
            }
            Values::BigInt(values) => text::integer(word).map(|it| values.append_value(it)),
            Values::Decimal { units, range, scale } => {
                text::decimal(word, range, *scale).map(|it| units.append_value(it))
            }
            Values::Double(values) => text::double(word).map(|it| values.append_value(it)),
            Values::Text(values) => {
                values.append_value(value);
                Some(())
            }
            Values::Date(values) => {
                self.last_time.parse(word, text::date).map(|it| values.append_value(it as i32))
            }
            Values::Timestamp(values) => {
                self.last_time.parse(word, text::timestamp).map(|it| values.append_value(it))
            }
        };
        pushed.ok_or_else(|| misfit(self.column, value))
    }

    pub fn finish(mut self) -> ArrayRef {
        let values: &mut dyn ArrayBuilder = match &mut self.values {
            Values::Boolean(values) => values,
            Values::Int(values) => values,
            Values::BigInt(values) => values,
            Values::Decimal { units, .. } => units,
            Values::Double(values) => values,
            Values::Text(values) => values,
            Values::Date(values) => values,
            Values::Timestamp(values) => values,
        };
        values.finish()
    }
}

pub(super) fn misfit(column: &Column, value: &str) -> Error {
    let value = text::quoted(value);
    bad(format_args!("{value} does not fit the type {}", column.column_type))
        .because(Reason::InvalidValue)
        .at(place_of(column))
}

pub(super) fn null_refused(column: &Column) -> Error {
    bad("the value is NULL, and the column is NOT NULL")
        .because(Reason::NullRefused)
        .at(place_of(column))
}
