//! Reads Avro records, framed as a schema registry's clients write them: a zero byte, the id of a schema, and one value.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, StructArray},
    compute::{cast, is_null, nullif},
    datatypes::{DataType, TimeUnit},
    error::ArrowError,
};
use arrow_avro::{
    reader::{Decoder, ReaderBuilder},
    schema::{AvroSchema, Fingerprint, FingerprintAlgorithm, SchemaStore},
};
use krafka::ConsumerRecord;
use tallyfold_model::{ColumnType, TableSpec};

use super::mapping::{Mapping, Source};

/// The id of a value's schema, and the rest of that value.
pub fn framed(value: &[u8]) -> Option<(u32, &[u8])> {
    let (id, rest) = value.strip_prefix(&[0])?.split_first_chunk()?;
    Some((u32::from_be_bytes(*id), rest))
}

pub fn schema_id(record: &ConsumerRecord) -> Option<u32> {
    Some(framed(record.value.as_deref()?)?.0)
}

/// One for so many values of a schema.
pub fn decoder(id: u32, schema: &str, values: usize) -> Result<Decoder, ArrowError> {
    let mut store = SchemaStore::new_with_type(FingerprintAlgorithm::Id);
    store.set(Fingerprint::Id(id), AvroSchema::new(schema.into()))?;
    ReaderBuilder::new().with_writer_schema_store(store).with_batch_size(values).build_decoder()
}

/// A row for each of some records that have one schema, with the names of the table's columns.
pub fn rows(
    records: &[ConsumerRecord],
    (id, schema): (u32, &str),
    table: &TableSpec,
    mapping: &Mapping,
) -> Result<RecordBatch, String> {
    let mut decoder = decoder(id, schema, records.len()).map_err(bad_avro)?;
    for (at, record) in records.iter().enumerate() {
        let value = record.value.as_deref().unwrap_or_default();
        // A value that is cut short would otherwise go on in the next record.
        if decoder.decode(value).map_err(bad_avro)? != value.len()
            || decoder.capacity() != records.len() - at - 1
        {
            return Err(bad_avro(format_args!("it is not one value of the schema {id}")));
        }
    }
    let values = decoder.flush().map_err(bad_avro)?.ok_or("it has no value")?;
    let rows = within(Arc::new(StructArray::from(values)), &mapping.root)
        .filter(|it| it.null_count() == 0);
    let fields = rows.as_ref().and_then(|it| it.as_struct_opt()).map(StructArray::column_names);
    let (rows, fields) = rows
        .as_ref()
        .zip(fields)
        .ok_or_else(|| format!("it has no row at {:?}", mapping.root.join(".")))?;
    let mut columns = Vec::new();
    for (column, source) in mapping.columns(table, fields.into_iter())? {
        let values: ArrayRef = match source {
            Source::Kafka(attribute) => Arc::new(
                records.iter().map(|it| attribute.text(it)).collect::<Result<StringArray, _>>()?,
            ),
            Source::Path(path) => {
                let Some(values) = within(rows.clone(), &path) else { continue };
                converted(values, column.column_type, mapping.epoch.map(|it| it.arrow()))
                    .map_err(bad_avro)?
            }
        };
        columns.push((&column.name, values, true));
    }
    RecordBatch::try_from_iter_with_nullable(columns).map_err(bad_avro)
}

/// The field at the end of a path, which is NULL wherever one on the way is.
fn within(values: ArrayRef, path: &[String]) -> Option<ArrayRef> {
    path.iter().try_fold(values, |outer, name| {
        let inner = outer.as_struct_opt()?.column_by_name(name)?;
        if outer.null_count() == 0 {
            Some(inner.clone())
        } else {
            nullif(inner, &is_null(&outer).ok()?).ok()
        }
    })
}

/// Makes the conversions that an Arrow batch would not be given.
fn converted(
    values: ArrayRef,
    to: ColumnType,
    epoch: Option<TimeUnit>,
) -> Result<ArrayRef, ArrowError> {
    match (values.data_type(), to, epoch) {
        (DataType::Int32 | DataType::Int64, ColumnType::Timestamp, Some(unit)) => {
            cast(&cast(&values, &DataType::Int64)?, &DataType::Timestamp(unit, None))
        }
        (DataType::Time32(_) | DataType::Time64(_), ..) => cast(&values, &DataType::Utf8),
        (DataType::FixedSizeBinary(16), ColumnType::Text, _) => {
            let text = |bytes| uuid::Uuid::from_slice(bytes).ok().map(|it| it.to_string());
            Ok(Arc::new(StringArray::from_iter(
                values.as_fixed_size_binary().iter().map(|it| it.and_then(text)),
            )))
        }
        _ => Ok(values),
    }
}

fn bad_avro(error: impl std::fmt::Display) -> String {
    format!("bad Avro: {error}")
}
