//! The rows of a Parquet file, decoded a few at a time.

use std::{fs::File, ops::Range};

use anyhow::Result;
use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, RecordBatchReader},
    util::display::array_value_to_string,
};
use indicatif::ProgressBar;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use tallyfold_ingest::Format;

use super::piece::{Piece, Rows, arrow_stream};

pub struct Parquet {
    reader: ParquetRecordBatchReader,
    progress: ProgressBar,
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

impl Parquet {
    pub fn new(file: ParquetRecordBatchReaderBuilder<File>, progress: ProgressBar) -> Result<Self> {
        let reader = file.build()?;
        let chunk = RecordBatch::new_empty(reader.schema());
        Ok(Self { reader, progress, passed: Vec::new(), chunk, position: 0 })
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
        if !self.has_row()? {
            return Ok(None);
        }
        let values = self.chunk.columns().iter().map(|column| array_value_to_string(column, 0));
        Ok(Some(values.collect::<Result<Vec<_>, _>>()?.join(",").into()))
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
        Ok(Piece { rows, format: Format::Arrow, body, places, header_lines: 0 })
    }
}
