//! A part's file: Parquet with the table's own columns, and a list of its batches in the footer.
//!
//! Each batch's rows follow those of the one before, in the order in which they were sent.

use std::{num::NonZeroUsize, ops::Range, vec};

use arrow::{
    array::{AsArray, RecordBatch},
    compute::concat_batches,
    datatypes::{Schema, SchemaRef},
};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowWriter, ProjectionMask,
        arrow_reader::{
            ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
        },
    },
    basic::{Compression, ZstdLevel},
    file::{metadata::KeyValue, properties::WriterProperties},
};
use serde::{Deserialize, Serialize};
use tallyfold_ingest::Original;
use tallyfold_model::{BatchId, Code, Error, Part, Result, TableSpec};

use crate::{PartName, Position, unfill::Unfill};

const BATCHES_KEY: &str = "tallyfold.batches";
const GENERATION_KEY: &str = "tallyfold.generation";
const SUPERSEDED_KEY: &str = "tallyfold.superseded";
const ROWS_READ_AT_ONCE: usize = 8192;
/// A file ends once its texts take so much when decoded, however well they compress.
pub(crate) const MOST_TEXT_BYTES: usize = 256 << 20;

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
    /// In a keyed table, how many more rows its part had when it was saved. That tells a batch which has
    /// been trimmed from one which has lost a part.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removed_rows: Option<NonZeroUsize>,
    /// Without a key, whether it has an original for another reason than a removal in the cluster that was backed
    /// up, such as a dropped column. The manifest keeps the identities of those that had lost rows before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_all_rows: bool,
    /// Given in the footer if it is large with its fills. Its rows are read without their values.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unfill: Option<Unfill>,
}

/// Makes a part's file in memory.
pub(crate) struct PartWriter {
    writer: ArrowWriter<Vec<u8>>,
    records: Vec<BatchRecord>,
    /// What its texts take when decoded.
    pub text_bytes: usize,
}

impl PartWriter {
    pub fn new(schema: SchemaRef) -> Result<Self> {
        let compression = Compression::ZSTD(ZstdLevel::default());
        let properties = WriterProperties::builder().set_compression(compression).build();
        let writer = ArrowWriter::try_new(Vec::new(), schema, Some(properties));
        Ok(Self { writer: writer.map_err(unwritable)?, records: Vec::new(), text_bytes: 0 })
    }

    /// Ends the batch whose rows have been written since the last.
    pub fn end_batch(&mut self, record: BatchRecord) {
        self.records.push(record);
    }

    pub fn write(&mut self, rows: &RecordBatch) -> Result<()> {
        let texts = rows.columns().iter().filter_map(|column| column.as_string_opt::<i32>());
        self.text_bytes += texts.flat_map(|it| it.offsets().lengths()).sum::<usize>();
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
    contents: Bytes,
    metadata: ArrowReaderMetadata,
    records: vec::IntoIter<BatchRecord>,
    /// How many rows the batches so far have had.
    rows_taken: usize,
    /// Decodes across batches, which is cheaper for small ones. A file with much text has none, since
    /// only the rows of one batch are known to fit memory and Arrow's offsets.
    stream: Option<RowStream>,
    /// That of the manifest for which it was written. Files of format 1 have none.
    pub(crate) generation: Option<u64>,
    /// See [`crate::Part::superseded`].
    pub(crate) superseded: Option<(PartName, u64)>,
}

impl PartReader {
    /// `contents` must have passed their checksum.
    pub fn new(contents: Bytes) -> Result<Self> {
        Self::streaming_within(contents, MOST_TEXT_BYTES)
    }

    fn streaming_within(contents: Bytes, most_text_bytes: usize) -> Result<Self> {
        let metadata =
            ArrowReaderMetadata::load(&contents, Default::default()).map_err(unreadable)?;
        let entries = metadata.metadata().file_metadata().key_value_metadata();
        let value = |key| entries?.iter().find(|entry| entry.key == key)?.value.as_deref();
        let generation = value(GENERATION_KEY).and_then(|text| text.parse().ok());
        let superseded = value(SUPERSEDED_KEY).map(serde_json::from_str).transpose();
        let superseded = superseded.map_err(unreadable)?;
        let records = value(BATCHES_KEY).unwrap_or_default();
        let records: Vec<BatchRecord> = serde_json::from_str(records).map_err(unreadable)?;
        let chunks = metadata.metadata().row_groups().iter().flat_map(|group| group.columns());
        let text_bytes: i64 = chunks.filter_map(|it| it.unencoded_byte_array_data_bytes()).sum();
        let records = records.into_iter();
        let mut reader = Self {
            contents,
            metadata,
            records,
            rows_taken: 0,
            stream: None,
            generation,
            superseded,
        };
        if text_bytes as usize <= most_text_bytes {
            reader.stream = Some(RowStream::new(reader.rest().with_batch_size(ROWS_READ_AT_ONCE))?);
        }
        Ok(reader)
    }

    /// Leaves only the batches that begin within some of the file's rows. None may have been taken yet.
    pub(crate) fn within(mut self, rows: &Range<u64>) -> Result<Self> {
        let (mut first_row, mut own) = (0, Vec::new());
        for record in self.records.by_ref() {
            let begins = first_row;
            first_row += record.rows as u64;
            if begins < rows.start {
                self.rows_taken = first_row as usize;
            } else if begins < rows.end {
                own.push(record);
            }
        }
        self.records = own.into_iter();
        if self.rows_taken > 0 {
            self.restart_stream()?;
        }
        Ok(self)
    }

    /// Fails unless it has the types of a table's first columns.
    pub fn require_columns_of(&self, table: &TableSpec) -> Result<()> {
        let types =
            |of: &Schema| Vec::from_iter(of.fields().iter().map(|it| it.data_type().clone()));
        let fits = types(&table.arrow_schema()).starts_with(&types(self.schema()));
        fits.then_some(()).ok_or_else(|| Error::corrupt("it has other columns"))
    }

    /// The columns that its table had when it was written.
    pub fn schema(&self) -> &Schema {
        self.metadata.schema()
    }

    /// Prepares to read the rows that have not been taken.
    fn rest(&self) -> ParquetRecordBatchReaderBuilder<Bytes> {
        let (contents, metadata) = (self.contents.clone(), self.metadata.clone());
        let all = ParquetRecordBatchReaderBuilder::new_with_metadata(contents, metadata);
        if self.rows_taken == 0 { all } else { all.with_offset(self.rows_taken) }
    }

    /// Has the stream, if there is one, go on from the rows that have been taken.
    fn restart_stream(&mut self) -> Result<()> {
        if self.stream.is_some() {
            self.stream = Some(RowStream::new(self.rest().with_batch_size(ROWS_READ_AT_ONCE))?);
        }
        Ok(())
    }

    fn take_rows(&mut self, count: usize, unfill: Option<Unfill>) -> Result<RecordBatch> {
        let unfill = unfill.filter(|_| count > 0);
        let rows = match (&mut self.stream, &unfill) {
            (_, Some(unfill)) => self.unfilled_rows(count, unfill),
            (Some(stream), None) => stream.take(count),
            (None, None) => RowStream::new(self.rest().with_batch_size(count.max(1)))?.take(count),
        };
        self.rows_taken += count;
        if unfill.is_some() {
            self.restart_stream()?;
        }
        rows
    }

    /// The next rows, without decoding the values that the restored table computes.
    fn unfilled_rows(&self, count: usize, unfill: &Unfill) -> Result<RecordBatch> {
        let fields = self.schema().fields();
        let wanted = (0..fields.len()).filter(|&at| unfill.reads(at));
        let mask = ProjectionMask::roots(self.metadata.parquet_schema(), wanted);
        let reader = self.rest().with_projection(mask).with_batch_size(count).build();
        let read = reader.map_err(unreadable)?.next().transpose().map_err(unreadable)?;
        let read = read.filter(|it| it.num_rows() == count);
        let read = read.ok_or_else(|| unreadable("it has too few rows"))?;
        unfill.applied(&read, Schema::new(fields.clone())).map_err(unreadable)
    }
}

impl Iterator for PartReader {
    type Item = Result<(BatchRecord, RecordBatch)>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut record = self.records.next()?;
        Some(self.take_rows(record.rows, record.unfill.take()).map(|rows| (record, rows)))
    }
}

/// Consecutive rows of a file.
struct RowStream {
    reader: ParquetRecordBatchReader,
    /// Rows that have been decoded, and not yet taken.
    ahead: RecordBatch,
}

impl RowStream {
    fn new(builder: ParquetRecordBatchReaderBuilder<Bytes>) -> Result<Self> {
        let ahead = RecordBatch::new_empty(Schema::new(builder.schema().fields().clone()).into());
        Ok(Self { reader: builder.build().map_err(unreadable)?, ahead })
    }

    fn take(&mut self, mut count: usize) -> Result<RecordBatch> {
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

fn unreadable(why: impl std::fmt::Display) -> Error {
    Error::corrupt(format!("it is not a part of a backup: {why}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int32Array, StringArray};

    use super::*;

    fn texts(values: impl Iterator<Item = impl AsRef<str>>) -> RecordBatch {
        let values = Arc::new(StringArray::from_iter_values(values)) as ArrayRef;
        RecordBatch::try_from_iter([("text", values)]).unwrap()
    }

    fn file_of(batches: &[RecordBatch]) -> Bytes {
        file_with(batches, |_| None)
    }

    fn file_with(batches: &[RecordBatch], unfill: impl Fn(u64) -> Option<Unfill>) -> Bytes {
        let mut writer = PartWriter::new(batches[0].schema()).unwrap();
        for (seq, rows) in (0..).zip(batches) {
            let batch = BatchId { producer: "p".into(), seq };
            let record = BatchRecord {
                removed_rows: None,
                has_all_rows: false,
                batch,
                rows: rows.num_rows(),
                original: None,
                within: None,
                unfill: unfill(seq),
            };
            writer.write(rows).unwrap();
            writer.end_batch(record);
        }
        writer.finish(0, None).unwrap()
    }

    #[test]
    fn batches_of_any_size_come_back_as_they_were() {
        let sizes = [0, 1, ROWS_READ_AT_ONCE - 1, 0, 3 * ROWS_READ_AT_ONCE, 5, 0];
        let batches = sizes.map(|size| texts((0..size).map(|it| (it * size).to_string())));
        for most_text_bytes in [0, MOST_TEXT_BYTES] {
            let read = PartReader::streaming_within(file_of(&batches), most_text_bytes).unwrap();
            let (records, rows): (Vec<_>, Vec<_>) = read.map(Result::unwrap).unzip();
            assert_eq!(rows, batches);
            assert!(records.iter().map(|record| record.batch.seq).eq(0..sizes.len() as u64));
        }
    }

    #[test]
    fn the_slices_of_a_file_have_each_batch_once() {
        let sizes = [0, 7, 0, 3 * ROWS_READ_AT_ONCE, 1, 5, 0];
        let batches = sizes.map(|size| texts((0..size).map(|it| (it * size).to_string())));
        let all = sizes.iter().sum::<usize>() as u64;
        for cut in [0, 1, 7, 8, all - 6, all - 5, all - 1, all] {
            for most_text_bytes in [0, MOST_TEXT_BYTES] {
                let read = || PartReader::streaming_within(file_of(&batches), most_text_bytes);
                let slices = [0..cut, cut..u64::MAX].map(|it| read().unwrap().within(&it).unwrap());
                let rows = Vec::from_iter(slices.into_iter().flatten().map(|it| it.unwrap().1));
                assert_eq!(rows, batches, "{cut}");
            }
        }
    }

    #[test]
    fn the_fills_of_a_very_large_batch_are_left_to_the_restored_table() {
        let rows = |keys: Range<i32>, note: Option<&str>, stamp| {
            let notes = Arc::new(StringArray::from(vec![note; keys.len()])) as ArrayRef;
            let stamps = Arc::new(Int32Array::from_value(stamp, keys.len())) as ArrayRef;
            let keys = Arc::new(Int32Array::from_iter_values(keys)) as ArrayRef;
            let columns = [("k", keys, true), ("note", notes, true), ("stamp", stamps, true)];
            RecordBatch::try_from_iter_with_nullable(columns).unwrap()
        };
        let batches = [0..9000, 9000..9005, 9005..20_000, 20_000..20_007, 20_007..20_010];
        let unfill = r#"{"columns": [1], "stamp_column": 2, "stamp": 1}"#;
        let unfill = |seq| (seq % 2 == 0).then(|| serde_json::from_str(unfill).unwrap());
        let file = file_with(&batches.clone().map(|it| rows(it, Some("long"), 2)), unfill);
        let due = |(seq, keys)| match unfill(seq) {
            Some(_) => rows(keys, None, 1),
            None => rows(keys, Some("long"), 2),
        };
        for most_text_bytes in [0, MOST_TEXT_BYTES] {
            let read = PartReader::streaming_within(file.clone(), most_text_bytes).unwrap();
            assert!(read.map(|it| it.unwrap().1).eq((0..).zip(batches.clone()).map(due)));
        }
    }

    #[test]
    fn a_file_whose_texts_outgrow_32_bit_offsets_is_read() {
        let batch = texts(std::iter::repeat_n("7".repeat(1 << 20), 10));
        let read = PartReader::new(file_of(&vec![batch.clone(); 210])).unwrap();
        assert_eq!(read.filter(|it| it.as_ref().unwrap().1 == batch).count(), 210);
    }
}
