//! A part's file: Parquet with the table's own columns, and a list of its batches in the footer.
//!
//! Each batch's rows follow those of the one before, in the order in which they were sent.

use std::vec;

use arrow::{
    array::{RecordBatch, RecordBatchReader},
    compute::concat_batches,
    datatypes::{Schema, SchemaRef},
};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowWriter,
        arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder},
    },
    basic::{Compression, ZstdLevel},
    file::{metadata::KeyValue, properties::WriterProperties},
};
use serde::{Deserialize, Serialize};
use tallyfold_ingest::Original;
use tallyfold_model::{BatchId, Code, Error, Part, Result};

use crate::{PartName, Position};

const BATCHES_KEY: &str = "tallyfold.batches";
const GENERATION_KEY: &str = "tallyfold.generation";
const SUPERSEDED_KEY: &str = "tallyfold.superseded";
const ROWS_READ_AT_ONCE: usize = 8192;

/// What the footer says of one batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchRecord {
    /// Its identity.
    #[serde(flatten)]
    pub batch: BatchId,
    /// How many of its rows the file has.
    pub rows: usize,
    /// What it was when it was saved, if some or all of its rows have been removed since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original: Option<Original>,
    /// In a keyed table, its place in the ledger's order, and which of the rows that were sent these are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub within: Option<(Position, Part)>,
}

/// Makes a part's file in memory.
pub(crate) struct PartWriter {
    writer: ArrowWriter<Vec<u8>>,
    records: Vec<BatchRecord>,
}

impl PartWriter {
    pub fn new(schema: SchemaRef) -> Result<Self> {
        let compression = Compression::ZSTD(ZstdLevel::default());
        let properties = WriterProperties::builder().set_compression(compression).build();
        let writer = ArrowWriter::try_new(Vec::new(), schema, Some(properties));
        Ok(Self { writer: writer.map_err(unwritable)?, records: Vec::new() })
    }

    pub fn add(&mut self, record: BatchRecord, rows: &RecordBatch) -> Result<()> {
        self.records.push(record);
        self.writer.write(rows).map_err(unwritable)
    }

    pub fn rows(&self) -> u64 {
        self.records.iter().map(|record| record.rows as u64).sum()
    }

    pub fn heap_bytes(&self) -> usize {
        self.writer.bytes_written() + self.writer.memory_size()
    }

    /// `superseded` is the other file of its part, if that has one.
    pub fn finish(mut self, generation: u64, superseded: Option<(PartName, u64)>) -> Result<Bytes> {
        if let Some(file) = superseded {
            let file = serde_json::to_string(&file).expect("a name is plain data");
            self.writer.append_key_value_metadata(KeyValue::new(SUPERSEDED_KEY.into(), file));
        }
        let records = serde_json::to_string(&self.records).expect("records are plain data");
        self.writer.append_key_value_metadata(KeyValue::new(BATCHES_KEY.into(), records));
        let generation = KeyValue::new(GENERATION_KEY.into(), generation.to_string());
        self.writer.append_key_value_metadata(generation);
        self.writer.into_inner().map(Bytes::from).map_err(unwritable)
    }
}

fn unwritable(why: parquet::errors::ParquetError) -> Error {
    Error::new(Code::Internal, format!("rows cannot be written as Parquet: {why}"))
}

/// Gives back the batches of a part's file, each with the columns that its table had at the time.
pub struct PartReader {
    reader: ParquetRecordBatchReader,
    records: vec::IntoIter<BatchRecord>,
    /// Rows that have been decoded, and belong to the next batches.
    ahead: RecordBatch,
    /// That of the manifest for which it was written. Files of format 1 have none.
    pub(crate) generation: Option<u64>,
    /// See [`crate::Part::superseded`].
    pub(crate) superseded: Option<(PartName, u64)>,
}

impl PartReader {
    /// `contents` must have passed their checksum.
    pub fn new(contents: Bytes) -> Result<Self> {
        let builder = ParquetRecordBatchReaderBuilder::try_new(contents).map_err(unreadable)?;
        let entries = builder.metadata().file_metadata().key_value_metadata();
        let value = |key| entries?.iter().find(|entry| entry.key == key)?.value.as_deref();
        let generation = value(GENERATION_KEY).and_then(|text| text.parse().ok());
        let superseded = value(SUPERSEDED_KEY).map(serde_json::from_str).transpose();
        let superseded = superseded.map_err(unreadable)?;
        let records = value(BATCHES_KEY).unwrap_or_default();
        let records: Vec<BatchRecord> = serde_json::from_str(records).map_err(unreadable)?;
        let reader = builder.with_batch_size(ROWS_READ_AT_ONCE).build().map_err(unreadable)?;
        let ahead = RecordBatch::new_empty(reader.schema());
        Ok(Self { reader, records: records.into_iter(), ahead, generation, superseded })
    }

    /// Whether its columns are the first of these.
    pub(crate) fn fits(&self, schema: &Schema) -> bool {
        schema.fields().starts_with(self.ahead.schema_ref().fields())
    }

    fn take_rows(&mut self, mut count: usize) -> Result<RecordBatch> {
        let mut pieces = Vec::new();
        while self.ahead.num_rows() < count {
            let next = self.reader.next().ok_or_else(|| unreadable("it has too few rows"))?;
            count -= self.ahead.num_rows();
            pieces.push(std::mem::replace(&mut self.ahead, next.map_err(unreadable)?));
        }
        pieces.push(self.ahead.slice(0, count));
        self.ahead = self.ahead.slice(count, self.ahead.num_rows() - count);
        concat_batches(self.ahead.schema_ref(), &pieces).map_err(unreadable)
    }
}

impl Iterator for PartReader {
    type Item = Result<(BatchRecord, RecordBatch)>;

    fn next(&mut self) -> Option<Self::Item> {
        let record = self.records.next()?;
        Some(self.take_rows(record.rows).map(|rows| (record, rows)))
    }
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    Error::corrupt(format!("it is not a part of a backup: {why}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    #[test]
    fn batches_of_any_size_come_back_as_they_were() {
        let sizes = [0, 1, ROWS_READ_AT_ONCE - 1, 0, 3 * ROWS_READ_AT_ONCE, 5, 0];
        let batches = sizes.map(|size| {
            let values = Int64Array::from_iter_values((0..size as i64).map(|it| it * size as i64));
            RecordBatch::try_from_iter([("n", Arc::new(values) as ArrayRef)]).unwrap()
        });
        let mut writer = PartWriter::new(batches[0].schema()).unwrap();
        for (seq, rows) in (0..).zip(&batches) {
            let batch = BatchId { producer: "p".into(), seq };
            let record = BatchRecord { batch, rows: rows.num_rows(), original: None, within: None };
            writer.add(record, rows).unwrap();
        }
        let read = PartReader::new(writer.finish(0, None).unwrap()).unwrap().map(Result::unwrap);
        let (records, rows): (Vec<_>, Vec<_>) = read.unzip();
        assert_eq!(rows, batches);
        assert!(records.iter().map(|record| record.batch.seq).eq(0..sizes.len() as u64));
    }
}
