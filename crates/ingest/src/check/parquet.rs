//! A Parquet file.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, TimestampMicrosecondArray},
    compute::binary,
    datatypes::{
        DataType, FieldRef, Schema, TimeUnit, TimestampMicrosecondType, TimestampNanosecondType,
    },
    error::ArrowError,
};
use bytes::Bytes;
use memchr::memmem;
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder},
    },
    basic::Type,
    file::{
        metadata::{ParquetMetaData, ParquetMetaDataReader},
        reader::ChunkReader,
    },
    schema::types::ColumnDescPtr,
};
use tallyfold_model::{Result, TableSpec};

use super::{Budget, arrays::Gatherer, bad, parquet_claims};

/// What becomes of the nanoseconds of a time as Hive and Spark write it.
#[derive(PartialEq, Eq)]
pub(super) enum Int96 {
    Rounded,
    Cut,
}

pub(super) fn read(
    table: &TableSpec,
    body: &Bytes,
    budget: Budget,
    int96: Int96,
) -> Result<Vec<ArrayRef>> {
    const MOST_ROWS_AT_ONCE: usize = 8192;
    let footer = parquet_claims::checked_footer(body)?;
    let metadata = Arc::new(ParquetMetaDataReader::decode_metadata(&footer).map_err(bad)?);
    let file = describe(&metadata, TimeUnit::Microsecond).map_err(bad)?;
    let widest_row_bytes = parquet_claims::pay_for_pages(body, &metadata, budget.clone())?;
    require_one_parquet_file(body, &metadata)?;
    let rows_at_once = (budget.limit_bytes / widest_row_bytes.max(1)).clamp(1, MOST_ROWS_AT_ONCE);
    let open = |file, columns| {
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(body.clone(), file);
        reader.with_projection(columns).with_batch_size(rows_at_once).build().map_err(bad)
    };

    let mut gatherer = Gatherer::new(table, file.schema(), budget)?;
    // The library cuts an `INT96` to microseconds, and in nanoseconds it wraps around after 2262.
    // So such a column is read both ways.
    let columns = file.parquet_schema();
    let is_rounded =
        |&at: &usize| columns.column(at).physical_type() == Type::INT96 && int96 == Int96::Rounded;
    let to_round = Vec::from_iter((0..columns.num_columns()).filter(is_rounded));
    let mut nanos = None;
    if !to_round.is_empty() {
        let in_nanos = describe(&metadata, TimeUnit::Nanosecond).map_err(bad)?;
        nanos = Some(open(in_nanos, ProjectionMask::leaves(columns, to_round.clone()))?);
    }
    let mut rows = 0;
    for mut batch in open(file, ProjectionMask::all())? {
        if let Some(nanos) = nanos.as_mut().and_then(Iterator::next) {
            batch = batch.and_then(|batch| rounded(batch, &to_round, &nanos?));
        }
        let batch = batch.map_err(|error| gatherer.unreadable(error))?;
        gatherer.push(&batch)?;
        rows += batch.num_rows() as i128;
    }
    if rows != metadata.row_groups().iter().map(|group| i128::from(group.num_rows())).sum::<i128>()
    {
        return Err(bad(format_args!(
            "the Parquet file's {rows} rows are not what its footer says"
        )));
    }
    gatherer.finish()
}

/// Refuses files that were put one after another. Only the last footer is read, but its offsets lead
/// into the first file, whose rows would pass for all.
pub fn require_one_parquet_file(file: &impl ChunkReader, metadata: &ParquetMetaData) -> Result<()> {
    /// The highest byte of a footer's length, the end of its file, and the start of the next.
    const SEAM: &[u8] = b"\0PAR1PAR1";
    const STEP_BYTES: usize = 1 << 20;
    let chunks = metadata.row_groups().iter().flat_map(|group| group.columns());
    let ends = chunks.map(|chunk| chunk.byte_range()).map(|(start, bytes)| start + bytes);
    for start in (ends.max().unwrap_or(0)..file.len()).step_by(STEP_BYTES) {
        let bytes = (STEP_BYTES + SEAM.len()).min((file.len() - start) as usize);
        if memmem::find(&file.get_bytes(start, bytes).map_err(bad)?, SEAM).is_some() {
            return Err(bad("several Parquet files have been joined; send each by itself"));
        }
    }
    Ok(())
}

/// How to read a file, with its `INT96` times in some unit.
fn describe(
    metadata: &Arc<ParquetMetaData>,
    unit: TimeUnit,
) -> parquet::errors::Result<ArrowReaderMetadata> {
    let file = ArrowReaderMetadata::try_new(metadata.clone(), ArrowReaderOptions::new())?;
    let in_unit = |(field, column): (&FieldRef, &ColumnDescPtr)| match column.physical_type() {
        Type::INT96 => {
            Arc::new(field.as_ref().clone().with_data_type(DataType::Timestamp(unit, None)))
        }
        _ => field.clone(),
    };
    let fields = file.schema().fields().iter().zip(file.parquet_schema().columns());
    let schema = Arc::new(Schema::new(fields.map(in_unit).collect::<Vec<_>>()));
    ArrowReaderMetadata::try_new(metadata.clone(), ArrowReaderOptions::new().with_schema(schema))
}

/// Rounds the columns at some positions, given the same times in nanoseconds that may have wrapped.
fn rounded(
    rows: RecordBatch,
    positions: &[usize],
    nanos: &RecordBatch,
) -> Result<RecordBatch, ArrowError> {
    let round = |micros: i64, nanos: i64| {
        let rest = nanos.wrapping_sub(micros.wrapping_mul(1000));
        micros.saturating_add(rest.saturating_add(500).div_euclid(1000))
    };
    let (schema, mut columns, _) = rows.into_parts();
    for (&at, nanos) in positions.iter().zip(nanos.columns()) {
        let micros = columns[at].as_primitive::<TimestampMicrosecondType>();
        let micros: TimestampMicrosecondArray =
            binary(micros, nanos.as_primitive::<TimestampNanosecondType>(), round)?;
        columns[at] = Arc::new(micros);
    }
    RecordBatch::try_new(schema, columns)
}
