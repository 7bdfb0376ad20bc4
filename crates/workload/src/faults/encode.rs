//! A batch's rows in each of the formats that a gateway takes.

use std::sync::Arc;

use anyhow::Result;
use arrow::{
    array::{ArrayRef, BooleanArray, Decimal128Array, Float64Array, Int32Array, Int64Array},
    array::{RecordBatch, StringArray, TimestampMicrosecondArray},
    ipc::writer::StreamWriter,
};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use serde_json::Value;
use tallyfold_client::Format;

use super::data::{Column, DOUBLE_UNITS, Kind, Row};

/// Every format that a gateway takes.
pub const FORMATS: [Format; 4] = [Format::Csv, Format::Ndjson, Format::Arrow, Format::Parquet];

/// The body of a request that saves these rows.
pub fn encode(rows: &[Row], format: Format) -> Bytes {
    let body = match format {
        Format::Csv => Ok(csv(rows).into_bytes()),
        Format::Ndjson => Ok(ndjson(rows).into_bytes()),
        Format::Arrow => arrow_stream(rows),
        Format::Parquet => parquet_file(rows),
    };
    body.expect("rows that fit their columns can be written to memory").into()
}

fn cells(row: &Row) -> [Value; Column::ALL.len()] {
    Column::ALL.map(|column| column.kind().json(row[column as usize]))
}

/// All text is quoted, since only quotes tell an empty string from NULL.
fn csv(rows: &[Row]) -> String {
    let field = |cell| match cell {
        Value::Null => String::new(),
        Value::String(text) => format!("\"{}\"", text.replace('"', "\"\"")),
        other => other.to_string(),
    };
    let lines = rows.iter().map(|row| cells(row).map(field));
    let header = Column::ALL.map(Column::name);
    [header].into_iter().chain(lines).map(|fields| fields.join(",") + "\n").collect()
}

fn ndjson(rows: &[Row]) -> String {
    let object = |row| Value::from_iter(Column::ALL.map(Column::name).into_iter().zip(cells(row)));
    rows.iter().map(|row| format!("{}\n", object(row))).collect()
}

fn arrow_stream(rows: &[Row]) -> Result<Vec<u8>> {
    let batch = record_batch(rows)?;
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}

fn parquet_file(rows: &[Row]) -> Result<Vec<u8>> {
    let batch = record_batch(rows)?;
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None)?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?)
}

fn record_batch(rows: &[Row]) -> Result<RecordBatch> {
    fn of<A: FromIterator<Option<T>>, T>(rows: &[Row], column: Column, to: impl Fn(i64) -> T) -> A {
        rows.iter().map(|row| row[column as usize].map(&to)).collect()
    }

    let mut columns = Vec::new();
    for column in Column::ALL {
        let array: ArrayRef = match column.kind() {
            Kind::Boolean => Arc::<BooleanArray>::new(of(rows, column, |value| value != 0)),
            Kind::Int => Arc::<Int32Array>::new(of(rows, column, |value| value as i32)),
            Kind::BigInt => Arc::<Int64Array>::new(of(rows, column, |value| value)),
            Kind::Thousandths => {
                let digits: Decimal128Array = of(rows, column, i128::from);
                Arc::new(digits.with_precision_and_scale(12, 3)?)
            }
            Kind::Double => Arc::<Float64Array>::new(of(rows, column, |units| {
                units as f64 / DOUBLE_UNITS as f64
            })),
            Kind::Text(words) => Arc::<StringArray>::new(of(rows, column, |at| words[at as usize])),
            Kind::Time => Arc::<TimestampMicrosecondArray>::new(of(rows, column, |time| time)),
        };
        columns.push((column.name(), array));
    }
    Ok(RecordBatch::try_from_iter(columns)?)
}
