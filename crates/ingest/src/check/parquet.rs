//! A Parquet file.

use std::sync::Arc;

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, FieldRef, Schema, TimeUnit},
};
use bytes::Bytes;
use parquet::{
    arrow::arrow_reader::{
        ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
    },
    basic::Type,
    file::metadata::ParquetMetaDataReader,
    schema::types::ColumnDescPtr,
};
use tallyfold_model::{Result, TableSpec};

use super::{Budget, arrays::Gatherer, bad, parquet_claims};

pub(super) fn read(table: &TableSpec, body: &Bytes, budget: Budget) -> Result<Vec<ArrayRef>> {
    const MOST_ROWS_AT_ONCE: usize = 8192;
    let file = describe(&parquet_claims::checked_footer(body)?).map_err(bad)?;
    let widest_row_bytes = parquet_claims::pay_for_pages(body, file.metadata(), budget.clone())?;
    let rows_at_once = (budget.limit_bytes / widest_row_bytes.max(1)).clamp(1, MOST_ROWS_AT_ONCE);

    let groups = file.metadata().row_groups().iter();
    let expected_rows: i128 = groups.map(|group| i128::from(group.num_rows())).sum();
    let mut gatherer = Gatherer::new(table, file.schema(), budget)?;
    let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(body.clone(), file);
    let mut rows = 0;
    for batch in batches.with_batch_size(rows_at_once).build().map_err(bad)? {
        let batch = batch.map_err(|error| gatherer.unreadable(error))?;
        gatherer.push(&batch)?;
        rows += batch.num_rows() as i128;
    }
    if rows != expected_rows {
        return Err(bad(format_args!(
            "the Parquet file's {rows} rows are not what its footer says"
        )));
    }
    gatherer.finish()
}

fn describe(footer: &[u8]) -> parquet::errors::Result<ArrowReaderMetadata> {
    let metadata = Arc::new(ParquetMetaDataReader::decode_metadata(footer)?);
    let file = ArrowReaderMetadata::try_new(metadata.clone(), ArrowReaderOptions::new())?;
    // Read as nanoseconds, which is the default, Spark's timestamps wrap around after 2262.
    let in_micros = |(field, column): (&FieldRef, &ColumnDescPtr)| match column.physical_type() {
        Type::INT96 => {
            let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
            Arc::new(field.as_ref().clone().with_data_type(micros))
        }
        _ => field.clone(),
    };
    let fields = file.schema().fields().iter().zip(file.parquet_schema().columns());
    let schema = Schema::new(fields.map(in_micros).collect::<Vec<_>>());
    ArrowReaderMetadata::try_new(metadata, ArrowReaderOptions::new().with_schema(Arc::new(schema)))
}
