//! What the columns of a Parquet file mean, where only the notes in its footer say so.
//!
//! Parquet has no durations, no zones and no times in seconds. Arrow's writers store such values as bare
//! numbers or in UTC, and note their types beside them.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use arrow::{
    array::{ArrayRef, AsArray, Int64Array},
    compute::cast,
    datatypes::{DataType, Field, Int64Type, Schema, TimeUnit},
    ipc::convert::try_schema_from_ipc_buffer,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use parquet::{arrow::ARROW_SCHEMA_META_KEY, file::metadata::FileMetaData};

use super::dialect::Dialect;

/// What a time in Parquet's old type INT96 is.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Int96 {
    Utc,
    Local,
}

/// In which a duration is saved.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Unit {
    S,
    Ms,
    Us,
    Ns,
}

pub fn noted_schema(metadata: &FileMetaData) -> Result<Schema> {
    let mut notes = metadata.key_value_metadata().into_iter().flatten();
    let note = notes.find(|it| it.key == ARROW_SCHEMA_META_KEY).and_then(|it| it.value.as_ref());
    let read =
        |note| -> Result<_> { Ok(try_schema_from_ipc_buffer(&BASE64_STANDARD.decode(note)?)?) };
    note.map_or(Ok(Schema::empty()), read).context("its Arrow schema is damaged")
}

/// The type of INT96 times that no Arrow schema explains. Spark's are instants, and others' may be either.
pub fn int96_type(metadata: &FileMetaData, dialect: &Dialect) -> Result<DataType> {
    let mut notes = metadata.key_value_metadata().into_iter().flatten();
    let is_sparks = notes.any(|it| it.key.starts_with("org.apache.spark."));
    let zone = match dialect.int96.or(is_sparks.then_some(Int96::Utc)) {
        Some(Int96::Utc) => Some("+00:00".into()),
        None if dialect.times.zone().is_some() => bail!(
            "its INT96 times may be in UTC or in the --zone; say which with --int96 utc or --int96 local"
        ),
        _ => None,
    };
    Ok(DataType::Timestamp(TimeUnit::Nanosecond, zone))
}

/// The type of a column that Parquet stores as one type, and that Arrow's schema may note as another.
pub fn meant_type(
    stored: &DataType,
    noted: Option<&Field>,
    unit: Option<Unit>,
) -> Result<DataType> {
    use DataType::*;
    let Some(noted) = noted else { return Ok(stored.clone()) };
    if let Some(extension) = noted.extension_type_name().filter(|_| *stored != Utf8) {
        bail!(
            "no column can hold its type {extension}; write its values as text or as a plain type"
        );
    }
    let meant = match noted.data_type() {
        Dictionary(_, values) => values,
        plain => plain,
    };
    Ok(match (stored, meant) {
        (Int64, Duration(_)) if unit.is_none() => bail!(
            "it has durations, which a table holds as numbers; say in which unit with --duration-unit"
        ),
        (Int64, Duration(_) | Timestamp(..) | Date64) | (Int32, Time32(_)) => meant.clone(),
        (Timestamp(unit, _), Timestamp(_, Some(zone))) => Timestamp(*unit, Some(zone.clone())),
        _ => stored.clone(),
    })
}

/// Stored numbers or times as their [meant type](meant_type). Durations become whole numbers of a unit.
pub fn as_meant(stored: &ArrayRef, meant: &DataType, unit: Option<Unit>) -> Result<ArrayRef> {
    match (meant, stored.data_type(), unit) {
        (DataType::Duration(theirs), _, Some(unit)) => {
            let (theirs, ours) = (i128::from(ticks_a_second(*theirs)), 1000i128.pow(unit as u32));
            let convert = |ticks: i64| {
                let scaled = i128::from(ticks) * ours;
                let whole = i64::try_from(scaled / theirs).ok().filter(|_| scaled % theirs == 0);
                whole.context("a duration is no whole number of 64 bits in that --duration-unit")
            };
            let converted: Int64Array = stored.as_primitive::<Int64Type>().try_unary(convert)?;
            Ok(Arc::new(converted))
        }
        // A file with INT96 times may be read in another unit than its schema has.
        (DataType::Timestamp(_, zone), DataType::Timestamp(unit, _), _) => {
            Ok(cast(&cast(stored, &DataType::Int64)?, &DataType::Timestamp(*unit, zone.clone()))?)
        }
        _ => Ok(cast(stored, meant)?),
    }
}

pub fn ticks_a_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}
