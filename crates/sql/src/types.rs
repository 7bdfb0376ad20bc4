//! The types that expressions have, what SQL calls them, and which one two of them share.
//!
//! Arrow has many types for each of SQL's. We use one: the eight of a table's columns, and
//! `INTERVAL`, `TIME`, `BYTEA`, arrays and records.

use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use datafusion::{error::Result, sql::sqlparser::ast};
use tallyfold_model::ColumnType;
use tallyfold_summary::Numeric;

use crate::error::{bad_sql, unsupported};

/// An instant, as in a column. Once a plan is typed, it stands for a [`wall_clock`] time too.
pub(crate) const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub(crate) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
pub(crate) const TIME: DataType = DataType::Time64(TimeUnit::Microsecond);
/// A text that a driver is told is JSON. Only the [`crate::OutputColumn::sql_type`] of a query of the catalog can be this.
pub(crate) const JSON: DataType = DataType::LargeUtf8;
pub(crate) const MOST_DIGITS: u8 = 38;
/// The digits before and after the point that a cast to plain `NUMERIC` gives a value of no fixed scale.
pub(crate) const UNDECLARED_DIGITS: (i32, i32) = (22, 16);

/// A [`Numeric`]: PostgreSQL's `NUMERIC` where it has no fixed scale. Only typing knows this type, and
/// no statement can write a decimal with its scale. It is held as [`Numeric::PACKED`].
pub(crate) const NUMERIC: DataType = DataType::Decimal128(MOST_DIGITS, -1);

pub(crate) fn is_numeric(data_type: &DataType) -> bool {
    *data_type == NUMERIC
}

/// What a clock shows: PostgreSQL's `TIMESTAMP WITHOUT TIME ZONE`. Only typing knows this type. It
/// is held as the instant at which a clock in UTC would show the same.
pub(crate) fn wall_clock() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into()))
}

/// Whether it is the [type](crate::OutputColumn::sql_type) of a wall-clock time.
pub fn is_wall_clock(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(TimeUnit::Microsecond, Some(_)))
}

/// Whether a type passes a test, or is an array or a record with some part that does.
pub(crate) fn holds(data_type: &DataType, test: fn(&DataType) -> bool) -> bool {
    match data_type {
        DataType::List(item) => holds(item.data_type(), test),
        DataType::Struct(fields) => fields.iter().any(|field| holds(field.data_type(), test)),
        other => test(other),
    }
}

/// The type with each part changed that is no array or record.
pub(crate) fn with_leaves(
    data_type: &DataType,
    change: &dyn Fn(&DataType) -> DataType,
) -> DataType {
    let within = |field: &FieldRef| {
        Field::clone(field).with_data_type(with_leaves(field.data_type(), change))
    };
    match data_type {
        DataType::List(item) => DataType::List(within(item).into()),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(within).collect()),
        leaf => change(leaf),
    }
}

/// The type with `kind` in the place of each timestamp, also within arrays and records.
pub(crate) fn with_timestamps(data_type: &DataType, kind: &DataType) -> DataType {
    let is_timestamp = |leaf: &DataType| matches!(leaf, DataType::Timestamp(..));
    with_leaves(data_type, &|leaf| if is_timestamp(leaf) { kind } else { leaf }.clone())
}

/// The type as a client sees it, with a double in the place of each [`NUMERIC`].
pub(crate) fn as_shown(data_type: &DataType) -> DataType {
    with_leaves(data_type, &|leaf| if is_numeric(leaf) { DataType::Float64 } else { leaf.clone() })
}

/// Whether it is one of the types that only typing knows.
pub(crate) fn is_of_typing(data_type: &DataType) -> bool {
    is_wall_clock(data_type) || is_numeric(data_type)
}

/// The type that holds the same bits once a plan is typed.
pub(crate) fn erased(data_type: &DataType) -> DataType {
    with_leaves(data_type, &|leaf| match leaf {
        DataType::Timestamp(..) => TIMESTAMP,
        _ if is_numeric(leaf) => Numeric::PACKED,
        other => other.clone(),
    })
}

/// What SQL calls a type that a query can return.
pub fn type_name(data_type: &DataType) -> String {
    type_name_with(data_type, "TIMESTAMP")
}

/// The same with this name for a [`wall_clock`] time.
pub(crate) fn type_name_with(data_type: &DataType, wall_clock: &str) -> String {
    let type_name = |part| type_name_with(part, wall_clock);
    if is_wall_clock(data_type) {
        return wall_clock.into();
    }
    if is_numeric(data_type) {
        return "NUMERIC".into();
    }
    if let Some(column_type) = ColumnType::from_arrow(data_type) {
        return column_type.to_string();
    }
    match data_type {
        DataType::Null => "NULL".into(),
        DataType::Timestamp(..) => "TIMESTAMP".into(),
        DataType::Interval(_) => "INTERVAL".into(),
        DataType::Time64(_) => "TIME".into(),
        DataType::Binary => "BYTEA".into(),
        DataType::List(item) => format!("{}[]", type_name(item.data_type())),
        DataType::Struct(fields) => {
            let fields =
                fields.iter().map(|it| format!("{} {}", it.name(), type_name(it.data_type())));
            let fields = Vec::from_iter(fields);
            format!("RECORD({})", fields.join(", "))
        }
        other => other.to_string(),
    }
}

/// A type as PostgreSQL's catalog and protocol describe it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostgresType {
    /// Its number.
    pub oid: u32,
    /// The size of a value, or -1 if that varies.
    pub bytes: i16,
    /// A decimal's precision and scale, or -1.
    pub modifier: i32,
}

/// PostgreSQL's type for the [`crate::OutputColumn::sql_type`] of a column.
pub fn postgres_type(data_type: &DataType) -> PostgresType {
    use DataType::*;
    let numbers = |data_type: &DataType| match data_type {
        Boolean => (16, 1000, 1),
        Binary => (17, 1001, -1),
        Int64 => (20, 1016, 8),
        Int32 => (23, 1007, 4),
        Float64 => (701, 1022, 8),
        Date32 => (1082, 1182, 4),
        Time64(_) => (1083, 1183, 8),
        Timestamp(..) if is_wall_clock(data_type) => (1114, 1115, 8),
        Timestamp(..) => (1184, 1185, 8),
        Interval(_) => (1186, 1187, 16),
        Decimal128(..) => (1700, 1231, -1),
        Struct(_) => (2249, 2287, -1),
        _ if *data_type == JSON => (114, 199, -1),
        _ => (25, 1009, -1),
    };
    let (oid, _, bytes) = numbers(data_type);
    match *data_type {
        List(ref item) => PostgresType { oid: numbers(item.data_type()).1, bytes, modifier: -1 },
        Decimal128(precision, scale) => PostgresType {
            oid,
            bytes,
            modifier: (i32::from(precision) << 16) + i32::from(scale) + 4,
        },
        _ => PostgresType { oid, bytes, modifier: -1 },
    }
}

/// The type that a name in a `CAST` or a column definition stands for.
pub(crate) fn named(name: &ast::DataType) -> Result<DataType> {
    use ast::{DataType::*, ExactNumberInfo::*, TimezoneInfo as Zone};
    Ok(match name {
        Bool | Boolean => DataType::Boolean,
        TinyInt(_) | SmallInt(_) | Int2(_) | Int(_) | Int4(_) | Integer(_) => DataType::Int32,
        BigInt(_) | Int8(_) => DataType::Int64,
        Real | Float(_) | Float4 | Float8 | Double(_) | DoublePrecision => DataType::Float64,
        Text | String(_) | Varchar(_) | CharacterVarying(_) | CharVarying(_) => DataType::Utf8,
        Char(_) | Character(_) => {
            return Err(unsupported(format!(
                "there is no type {name}, which pads with spaces; use TEXT"
            )));
        }
        Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => match named(item)? {
            item if item.is_nested() => {
                return Err(unsupported(format!(
                    "nothing can be cast to {name}; write ARRAY[...]"
                )));
            }
            item => DataType::new_list(item, true),
        },
        Date => DataType::Date32,
        Timestamp(_, Zone::Tz | Zone::WithTimeZone) => TIMESTAMP,
        Timestamp(..) | Datetime(_) => wall_clock(),
        Time(Option::None | Some(6), Zone::None | Zone::WithoutTimeZone) => TIME,
        Interval { fields: Option::None, precision: Option::None | Some(6) } => INTERVAL,
        Bytea => DataType::Binary,
        Numeric(digits) | Decimal(digits) | Dec(digits) => match *digits {
            Precision(precision @ 1..=38) => DataType::Decimal128(precision as u8, 0),
            PrecisionAndScale(precision @ 1..=38, scale @ 0..) if scale as u64 <= precision => {
                DataType::Decimal128(precision as u8, scale as i8)
            }
            _ => {
                let rule = "DECIMAL(p,s) needs p from 1 to 38 and s from 0 to p";
                return Err(bad_sql(format!("{name} is not a type here: {rule}")));
            }
        },
        other => return Err(unsupported(format!("there is no type \"{other}\""))),
    })
}

/// The one of our types that holds the values of any of Arrow's.
pub(crate) fn canonical(data_type: &DataType) -> DataType {
    use DataType::*;
    match data_type {
        _ if is_numeric(data_type) => NUMERIC,
        Int8 | Int16 | UInt8 | UInt16 => Int32,
        UInt32 | UInt64 => Int64,
        Float16 | Float32 => Float64,
        Decimal32(precision, scale)
        | Decimal64(precision, scale)
        | Decimal128(precision, scale)
        | Decimal256(precision, scale) => {
            decimal(i32::from(*precision) - i32::from(*scale), i32::from(*scale).max(0))
        }
        Utf8View | LargeUtf8 => Utf8,
        BinaryView | LargeBinary | FixedSizeBinary(_) => Binary,
        Date64 => Date32,
        Timestamp(..) if is_wall_clock(data_type) => wall_clock(),
        Timestamp(..) => TIMESTAMP,
        Time32(_) | Time64(_) => TIME,
        Duration(_) | Interval(_) => INTERVAL,
        Dictionary(_, values) => canonical(values),
        List(item) | LargeList(item) | FixedSizeList(item, _) => {
            DataType::new_list(canonical(item.data_type()), true)
        }
        other => other.clone(),
    }
}

/// A decimal with this many digits before and after the point, as far as 38 go.
pub(crate) fn decimal(before: i32, after: i32) -> DataType {
    let most = i32::from(MOST_DIGITS);
    DataType::Decimal128((before + after).clamp(1, most) as u8, after.min(most) as i8)
}

/// The digits before and after the point of an integer or decimal type.
pub(crate) fn digits(data_type: &DataType) -> Option<(i32, i32)> {
    match *data_type {
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(precision, scale @ 0..) => {
            Some((i32::from(precision) - i32::from(scale), scale.into()))
        }
        _ => None,
    }
}

/// The type to which values of both can be raised.
pub(crate) fn common(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::*;
    match (left, right) {
        _ if left == right => Some(left.clone()),
        (Null, other) | (other, Null) => Some(other.clone()),
        (List(one), List(other)) => {
            common(one.data_type(), other.data_type()).map(|item| DataType::new_list(item, true))
        }
        (Int32, Int64) | (Int64, Int32) => Some(Int64),
        (Float64, other) | (other, Float64) if is_numeric(other) => Some(Float64),
        (one, other) | (other, one) if is_numeric(one) => digits(other).map(|_| NUMERIC),
        (Float64, other) | (other, Float64) => digits(other).map(|_| Float64),
        (Date32, time @ Timestamp(..)) | (time @ Timestamp(..), Date32) => Some(time.clone()),
        (Timestamp(..), Timestamp(..)) => Some(TIMESTAMP),
        _ => {
            let (left, right) = (digits(left)?, digits(right)?);
            Some(decimal(left.0.max(right.0), left.1.max(right.1)))
        }
    }
}
