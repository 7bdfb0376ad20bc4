//! Some rows of a file, and their check by the code that a gateway would use.

use std::ops::Range;

use anyhow::{Result, anyhow, ensure};
use arrow::{array::RecordBatch, datatypes::Schema, ipc::writer::StreamWriter};
use bytes::Bytes;
use tallyfold_ingest::Format;
use tallyfold_model::TableSpec;

const UNPACKED_BYTES: usize = 256 << 20;

/// A file, read a row at a time.
pub trait Rows: Send {
    /// Something that stands for the first row, if there is one. Asked before all else.
    fn first_row(&mut self) -> Result<Option<Vec<u8>>>;

    /// Passes over one row, and says roughly how many bytes it has.
    fn advance(&mut self) -> Result<Option<usize>>;

    /// The rows passed over since the last piece, which are these of the file's.
    fn take(&mut self, rows: Range<u64>) -> Result<Piece>;
}

/// Rows as the file has them, made into a body that can stand alone.
pub struct Piece {
    pub rows: Range<u64>,
    pub format: Format,
    pub body: Bytes,
    /// Where they stand in the file: at which lines, or at which rows if it has no lines.
    pub places: Range<u64>,
    /// How many lines of the body come before the rows.
    pub header_lines: u64,
}

/// Rows that fit the table.
pub struct Batch {
    pub rows: Range<u64>,
    /// Such as `lines 2 to 900`.
    pub place: String,
    pub arrow: Bytes,
}

impl Piece {
    pub fn check(self, table: &TableSpec) -> Result<Batch> {
        let checked = self.read(table)?;
        let place = format!("{}s {} to {}", self.unit(), self.places.start, self.places.end - 1);
        // The next batch's identity rests on this count.
        let counted = self.rows.end - self.rows.start;
        ensure!(checked.num_rows() as u64 == counted, "{place} cannot be cut into rows");
        let arrow = arrow_stream(&checked.schema(), &[checked])?;
        Ok(Batch { rows: self.rows, place, arrow })
    }

    pub fn read(&self, table: &TableSpec) -> Result<RecordBatch> {
        let rows = tallyfold_ingest::check(table, self.format, &self.body, UNPACKED_BYTES);
        rows.map_err(|error| anyhow!(self.relocate(&error.message).unwrap_or(error.message)))
    }

    /// Turns the body's `row 3 (line 5): …` or `row 3: …` into a place in the file.
    fn relocate(&self, message: &str) -> Option<String> {
        let (place, what) = message.strip_prefix("row ")?.split_once(": ")?;
        let nth: u64 = place.trim_end_matches(')').rsplit(' ').next()?.parse().ok()?;
        Some(format!("{} {}: {what}", self.unit(), self.places.start + nth - 1 - self.header_lines))
    }

    fn unit(&self) -> &'static str {
        if self.format == Format::Arrow { "row" } else { "line" }
    }
}

pub fn arrow_stream(schema: &Schema, batches: &[RecordBatch]) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(writer.into_inner()?.into())
}
