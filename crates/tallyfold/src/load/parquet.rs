//! The rows of a Parquet file, decoded a few at a time.

use std::{fs::File, ops::Range, sync::Arc};

use anyhow::Result;
use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, RecordBatchReader},
    datatypes::{DataType, FieldRef, Schema, TimeUnit, TimestampMicrosecondType},
    util::display::array_value_to_string,
};
use indicatif::ProgressBar;
use parquet::{
    arrow::{
        ProjectionMask,
        arrow_reader::{
            ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
        },
    },
    basic::Type,
};
use tallyfold_ingest::{Format, require_one_parquet_file};

use super::piece::{Piece, Rows, arrow_stream};

pub struct Parquet {
    reader: ParquetRecordBatchReader,
    progress: ProgressBar,
    first_row: Option<Vec<u8>>,
    /// Whole chunks that were passed over since the last piece.
    passed: Vec<RecordBatch>,
    chunk: RecordBatch,
    /// How many of the chunk's rows were passed over.
    position: usize,
}

/// Reads by Parquet's own types, so that text is plain text whichever library wrote it.
pub fn open(file: &File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    Ok(ParquetRecordBatchReaderBuilder::try_new_with_options(file.try_clone()?, options)?)
}

/// Spark's and Hive's timestamps are read as nanoseconds, which are then rounded like any others. Times
/// outside the years 1677 to 2262 would wrap around, so a file that has one is read in microseconds.
fn open_without_wrapping(file: &File) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let plain = open(file)?;
    let leaves = plain.parquet_schema();
    let wide =
        (0..leaves.num_columns()).filter(|&at| leaves.column(at).physical_type() == Type::INT96);
    let wide = Vec::from_iter(wide.map(|at| leaves.get_column_root_idx(at)));
    if wide.is_empty() {
        return Ok(plain);
    }
    let in_micros = |(at, field): (usize, &FieldRef)| match field.data_type() {
        DataType::Timestamp(_, zone) if wide.contains(&at) => {
            let micros = DataType::Timestamp(TimeUnit::Microsecond, zone.clone());
            field.as_ref().clone().with_data_type(micros)
        }
        _ => field.as_ref().clone(),
    };
    let fields = Vec::from_iter(plain.schema().fields().iter().enumerate().map(in_micros));
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields)));
    let coarse = || -> Result<_> {
        Ok(ParquetRecordBatchReaderBuilder::try_new_with_options(
            file.try_clone()?,
            options.clone(),
        )?)
    };
    for rows in coarse()?.with_projection(ProjectionMask::roots(leaves, wide)).build()? {
        let rows = rows?;
        let columns = rows.columns().iter();
        let columns = columns.filter_map(|it| it.as_primitive_opt::<TimestampMicrosecondType>());
        if columns.flatten().flatten().any(|micros| micros.unsigned_abs() >= i64::MAX as u64 / 1000)
        {
            return coarse();
        }
    }
    Ok(plain)
}

/// It is a part of the file's identity, and so is always read in the same way.
fn first_row(file: &File) -> Result<Option<Vec<u8>>> {
    let Some(row) = open(file)?.with_batch_size(1).build()?.next().transpose()? else {
        return Ok(None);
    };
    let values = row.columns().iter().map(|column| array_value_to_string(column, 0));
    Ok(Some(values.collect::<Result<Vec<_>, _>>()?.join(",").into()))
}

impl Parquet {
    pub fn new(file: &File, progress: ProgressBar) -> Result<Self> {
        require_one_parquet_file(file, open(file)?.metadata())?;
        let first_row = first_row(file)?;
        let file = open_without_wrapping(file)?;
        progress.set_length(file.metadata().file_metadata().num_rows().unsigned_abs());
        progress.set_position(0);
        let reader = file.build()?;
        let chunk = RecordBatch::new_empty(reader.schema());
        Ok(Self { reader, progress, first_row, passed: Vec::new(), chunk, position: 0 })
    }

    fn has_row(&mut self) -> Result<bool> {
        while self.position == self.chunk.num_rows() {
            let Some(next) = self.reader.next().transpose()? else { return Ok(false) };
            self.progress.inc(next.num_rows() as u64);
            self.passed.push(std::mem::replace(&mut self.chunk, next));
            self.position = 0;
        }
        Ok(true)
    }
}

impl Rows for Parquet {
    fn first_row(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(self.first_row.take())
    }

    fn advance(&mut self) -> Result<Option<usize>> {
        if !self.has_row()? {
            return Ok(None);
        }
        let row = self.position;
        self.position += 1;
        let text_bytes = |column: &ArrayRef| {
            let text = column.as_string_opt::<i32>().map(|text| text.value(row).len());
            text.or_else(|| Some(column.as_binary_opt::<i32>()?.value(row).len()))
        };
        Ok(Some(self.chunk.columns().iter().filter_map(text_bytes).sum()))
    }

    fn take(&mut self, rows: Range<u64>) -> Result<Piece> {
        let taken = std::mem::take(&mut self.position);
        self.passed.push(self.chunk.slice(0, taken));
        self.chunk = self.chunk.slice(taken, self.chunk.num_rows() - taken);
        let body = arrow_stream(&self.reader.schema(), &std::mem::take(&mut self.passed))?;
        let places = rows.start + 1..rows.end + 1;
        Ok(Piece { rows, format: Format::Arrow, body, places, header_lines: 0, last_row_at: 0 })
    }
}
