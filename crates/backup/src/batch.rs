//! A batch of a backup, as a restore sends it to the cluster.

use arrow::{
    array::RecordBatch,
    ipc::{
        CompressionType,
        writer::{IpcWriteOptions, StreamWriter},
    },
};
use bytes::Bytes;
use tallyfold_ingest::KeyedBatch;
use tallyfold_model::{Error, Result, TableSpec, ZoneMap};

use crate::BatchRecord;

/// A batch may have been sent compressed, and be too large for a request without.
const COMPRESS_FROM_BYTES: usize = 4 << 20;

/// One batch of a file, ready to be sent.
pub struct Batch {
    /// What its file says of it.
    pub record: BatchRecord,
    /// The time by which it expires.
    pub last_time: Option<i64>,
    /// How many of the table's columns the body has.
    pub columns: usize,
    /// Its rows, as an Arrow stream.
    pub body: Bytes,
    /// What its rows take in memory.
    pub rows_bytes: usize,
}

impl Batch {
    /// The table was created with `first_width` columns.
    pub fn new(
        record: BatchRecord,
        rows: RecordBatch,
        table: &TableSpec,
        first_width: usize,
    ) -> Result<Self> {
        let last_time = ZoneMap::of(table, &rows).times.map(|times| times.last);
        let last_time = last_time.max(record.original.and_then(|it| it.last_time));
        let rows = as_saved(rows, first_width);
        let (columns, rows_bytes) = (rows.num_columns(), bytes_of(&rows));
        Ok(Self {
            record,
            last_time,
            columns,
            body: body_of(&rows).map_err(|_| Error::met_a_bug())?,
            rows_bytes,
        })
    }

    /// What a node needs to save it in a keyed table.
    pub fn keyed(&self) -> KeyedBatch {
        let BatchRecord { batch, original, within, .. } = self.record.clone();
        let part = within.map(|(_, part)| part);
        KeyedBatch {
            batch,
            original,
            part,
            columns: self.columns,
            body: self.body.clone(),
            region: None,
        }
    }
}

/// What some rows take in memory, though they may be a slice of more.
pub(crate) fn bytes_of(rows: &RecordBatch) -> usize {
    rows.columns().iter().filter_map(|it| it.to_data().get_slice_memory_size().ok()).sum()
}

/// The rows without the columns that were added after them, which would only take space.
fn as_saved(mut rows: RecordBatch, first_width: usize) -> RecordBatch {
    while rows.num_columns() > first_width
        && rows.columns().last().is_some_and(|last| last.null_count() == last.len())
    {
        rows.remove_column(rows.num_columns() - 1);
    }
    rows
}

/// The rows as an Arrow stream, whose columns are named by their positions.
fn body_of(rows: &RecordBatch) -> arrow::error::Result<Bytes> {
    let is_large = bytes_of(rows) >= COMPRESS_FROM_BYTES;
    let compression = is_large.then_some(CompressionType::ZSTD);
    let options = IpcWriteOptions::default().try_with_compression(compression)?;
    let positions = (0..rows.num_columns()).map(|position| position.to_string());
    let rows = RecordBatch::try_from_iter(positions.zip(rows.columns().iter().cloned()))?;
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), rows.schema_ref(), options)?;
    writer.write(&rows)?;
    Ok(writer.into_inner()?.into())
}
