//! What `CREATE TABLE` says, and the one Arrow type that stands for each SQL type.

use std::{fmt, sync::Arc, time::Duration};

use arrow::{
    array::{RecordBatch, new_null_array},
    datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit},
};
use serde::{Deserialize, Serialize};

use crate::{Declared, Error, PrimaryKey, Result};

/// The types that a table's column can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    /// `BOOLEAN`.
    Boolean,
    /// `INT`: 32 bits.
    Int,
    /// `BIGINT`: 64 bits.
    BigInt,
    /// `DECIMAL(p,s)`.
    Decimal {
        /// Digits in all, at most 38.
        precision: u8,
        /// Digits after the point.
        scale: u8,
    },
    /// `DOUBLE PRECISION`. Every NaN is stored as [`f64::NAN`], which sorts last.
    Double,
    /// `TEXT`, ordered by its bytes.
    Text,
    /// `DATE`: days since 1970.
    Date,
    /// `TIMESTAMP`: microseconds since 1970, UTC.
    Timestamp,
}

impl ColumnType {
    /// How values of this type are held in memory.
    pub fn arrow(self) -> DataType {
        match self {
            Self::Boolean => DataType::Boolean,
            Self::Int => DataType::Int32,
            Self::BigInt => DataType::Int64,
            Self::Decimal { precision, scale } => DataType::Decimal128(precision, scale as i8),
            Self::Double => DataType::Float64,
            Self::Text => DataType::Utf8,
            Self::Date => DataType::Date32,
            Self::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        }
    }

    /// The inverse of [`Self::arrow`].
    pub fn from_arrow(data_type: &DataType) -> Option<Self> {
        Some(match *data_type {
            DataType::Boolean => Self::Boolean,
            DataType::Int32 => Self::Int,
            DataType::Int64 => Self::BigInt,
            DataType::Decimal128(precision, scale) => {
                Self::Decimal { precision, scale: scale.try_into().ok()? }
            }
            DataType::Float64 => Self::Double,
            DataType::Utf8 => Self::Text,
            DataType::Date32 => Self::Date,
            DataType::Timestamp(TimeUnit::Microsecond, None) => Self::Timestamp,
            _ => return None,
        })
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Boolean => "BOOLEAN",
            Self::Int => "INT",
            Self::BigInt => "BIGINT",
            Self::Decimal { precision, scale } => return write!(f, "DECIMAL({precision},{scale})"),
            Self::Double => "DOUBLE PRECISION",
            Self::Text => "TEXT",
            Self::Date => "DATE",
            Self::Timestamp => "TIMESTAMP",
        })
    }
}

/// A column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name, as SQL resolves it.
    pub name: String,
    /// Its type.
    pub column_type: ColumnType,
    /// False for `NOT NULL`.
    pub nullable: bool,
}

/// How a table's batches are spread over partitions. Only a hint: no answer rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Placement {
    /// A producer sticks to one partition.
    #[default]
    Packed,
    /// Each batch goes anywhere.
    Scattered,
}

/// What expires together in a table without a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// A batch goes whole, when its newest row is due.
    #[default]
    Batch,
    /// Each row goes by its own time.
    Row,
}

/// Everything that `CREATE TABLE` declares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSpec {
    /// The table's name.
    pub name: String,
    /// Its columns, in order.
    pub columns: Vec<Column>,
    /// The position of the `TIMESTAMP` or `DATE` column that batches are pruned and expired by.
    pub time_column: Option<usize>,
    /// The position of the column whose values should be kept together. Never a double.
    pub cluster_by: Option<usize>,
    /// How long a batch is kept after the time of its newest row. Needs a time column.
    pub retention: Option<Duration>,
    /// How batches are spread.
    pub placement: Placement,
    /// With one, at most one row counts for each key.
    pub primary_key: Option<PrimaryKey>,
    /// See [`Self::expires_by_row`].
    #[serde(default)]
    pub expiry: Expiry,
    /// Its defaults and constraints, and which of its columns are shown.
    #[serde(default)]
    pub declared: Arc<Declared>,
}

impl TableSpec {
    /// A table with no key and no options.
    pub fn plain(name: impl Into<String>, columns: Vec<Column>) -> Self {
        Self {
            name: name.into(),
            columns,
            time_column: None,
            cluster_by: None,
            retention: None,
            placement: Placement::default(),
            primary_key: None,
            expiry: Expiry::default(),
            declared: Arc::default(),
        }
    }

    /// Whether its rows expire by their own times, and so may expire before their batches do.
    pub fn expires_by_row(&self) -> bool {
        self.primary_key.is_some() || self.expiry == Expiry::Row
    }

    /// The column with those times, if they do and it can have a retention.
    pub fn row_expiry_column(&self) -> Option<usize> {
        self.key_time_column().or(self.time_column.filter(|_| self.expiry == Expiry::Row))
    }

    /// The name of the time column, if there is one.
    pub fn time_column_name(&self) -> Option<&str> {
        self.time_column.map(|at| self.columns[at].name.as_str())
    }

    /// Rows that have the table's first columns, with NULL in all the others.
    pub fn padded(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let added = self.columns.iter().skip(rows.num_columns());
        let nulls =
            added.map(|column| new_null_array(&column.column_type.arrow(), rows.num_rows()));
        let columns = rows.columns().iter().cloned().chain(nulls).collect();
        RecordBatch::try_new(self.arrow_schema(), columns)
            .map_err(|error| Error::corrupt(format!("rows do not fit their table: {error}")))
    }

    /// The shape of this table's rows in memory.
    pub fn arrow_schema(&self) -> SchemaRef {
        let field = |c: &Column| Field::new(&c.name, c.column_type.arrow(), c.nullable);
        Arc::new(Schema::new(self.columns.iter().map(field).collect::<Vec<_>>()))
    }
}
