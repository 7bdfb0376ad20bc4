//! Some rows of a file, and their check by the code that a gateway would use.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::Schema,
    ipc::writer::StreamWriter,
};
use bytes::Bytes;
use tallyfold_ingest::Format;
use tallyfold_model::TableSpec;
use tallyfold_sql::Planner;

use super::{
    dialect::{Dialect, may_differ_from_batch},
    repeated_hour::{HourAt, Turn},
};

const UNPACKED_BYTES: usize = 256 << 20;

/// A file, read a row at a time.
pub trait Rows: Send {
    /// Something that stands for the first row, if there is one. Asked before all else.
    fn first_row(&mut self) -> Result<Option<Vec<u8>>>;

    /// Passes over one row, and says roughly how many bytes it has.
    fn advance(&mut self) -> Result<Option<usize>>;

    /// Whether the next row is a last line without its line break, of which there may be more to come.
    fn is_at_open_line(&mut self) -> Result<bool> {
        Ok(false)
    }

    /// The rows passed over since the last piece, which are these of the file's.
    fn take(&mut self, rows: Range<u64>) -> Result<Piece>;
}

/// Rows as the file has them, made into a body that can stand alone.
#[derive(Clone)]
pub struct Piece {
    pub rows: Range<u64>,
    pub format: Format,
    pub dialect: Arc<Dialect>,
    pub body: Bytes,
    /// Where they stand in the file: at which lines, or at which rows if it has no lines.
    pub places: Range<u64>,
    /// The line in which each row begins, if it has lines.
    pub lines: Vec<u64>,
    /// How much of the body comes before the rows.
    pub header_bytes: usize,
    /// Where in the body its last row begins, if it has lines.
    pub last_row_at: usize,
    /// The line of the first row that has nothing but delimiters.
    pub empty_row: Option<u64>,
    /// Set if `--repeated-hour` has its rows counted.
    pub turn: Option<Turn>,
}

/// Rows that fit the table.
#[derive(Clone)]
pub struct Batch {
    pub rows: Range<u64>,
    /// Such as `lines 2 to 900`.
    pub place: String,
    pub values: RecordBatch,
    /// The fields that are not loaded, as text, if they could show a row to be a total.
    pub left_out: Vec<ArrayRef>,
    /// As for a [`Piece`].
    lines: Vec<u64>,
    /// The length of its last line, if that lacks its line break.
    pub open_bytes: Option<usize>,
    /// The length of the piece that it was read from.
    pub piece_bytes: usize,
}

impl Batch {
    /// So many of its rows, and the others if there are any.
    pub fn split(self, rows: usize) -> (Self, Option<Self>) {
        let middle = self.rows.start + rows as u64;
        if middle >= self.rows.end {
            return (self, None);
        }
        let part = |rows: Range<u64>, open_bytes| {
            let (first, count) = ((rows.start - self.rows.start) as usize, rows.clone().count());
            let lines = self.lines.iter().skip(first).take(count).copied().collect();
            let values = self.values.slice(first, count);
            Self {
                rows,
                place: self.place.clone(),
                values,
                left_out: self.left_out.iter().map(|it| it.slice(first, count)).collect(),
                lines,
                open_bytes,
                piece_bytes: self.piece_bytes,
            }
        };
        (part(self.rows.start..middle, None), Some(part(middle..self.rows.end, self.open_bytes)))
    }

    /// Where one of its rows stands in the file, counted from 1.
    pub fn place_of(&self, row: u64) -> String {
        place_of(row, self.rows.start, &self.lines)
    }

    /// Fails if a row breaks a `CHECK`. The gateway would say so only once later batches are on their way.
    pub fn require_checks(&self, table: &TableSpec) -> Result<()> {
        static PLANNER: LazyLock<Planner> = LazyLock::new(Planner::default);
        PLANNER.check_rows(table, &self.values).map_err(|error| {
            let in_row = error.message.strip_prefix("row ").and_then(|it| it.split_once(' '));
            match in_row.and_then(|(row, what)| Some((row.parse().ok()?, what))) {
                Some((row, what)) => anyhow!("{} {what}", self.place_of(row)),
                None => anyhow!("{}: {}", self.place, error.message),
            }
        })
    }
}

fn place_of(row: u64, rows_before: u64, lines: &[u64]) -> String {
    match lines.get(row.saturating_sub(1) as usize) {
        Some(line) => format!("line {line}"),
        None => format!("row {}", rows_before + row),
    }
}

impl Piece {
    /// What a single row of CSV was when its line had only so many bytes.
    pub fn half_line(&self, bytes: usize) -> Option<Self> {
        let is_line = self.rows.end - self.rows.start == 1 && self.format == Format::Csv;
        let half = self.body.get(..self.last_row_at.checked_add(bytes)?).filter(|_| is_line)?;
        Some(Self { body: self.body.slice_ref(half), ..self.clone() })
    }

    /// Whether its last line lacks its line break, and so may be half of one.
    pub fn ends_in_open_line(&self) -> bool {
        self.format == Format::Csv && !self.body.ends_with(b"\n")
    }

    /// Fails if it has a line that may or may not be a row. Rows that are saved already are not asked.
    pub fn require_only_rows(&self) -> Result<()> {
        match self.empty_row.filter(|_| self.dialect.layout.empty_rows.is_none()) {
            Some(line) => bail!(
                "line {line} has nothing but delimiters. Add --empty-rows skip, or --empty-rows keep \
                 if it is a row of NULLs"
            ),
            None => Ok(()),
        }
    }

    pub fn check(&self, table: &TableSpec) -> Result<Batch> {
        let values = self.read(table)?;
        let place = format!("{}s {} to {}", self.unit(), self.places.start, self.places.end - 1);
        // The next batch's identity rests on this count.
        let counted = self.rows.end - self.rows.start;
        ensure!(values.num_rows() as u64 == counted, "{place} cannot be cut into rows");
        let open_bytes = self.ends_in_open_line().then(|| self.body.len() - self.last_row_at);
        Ok(Batch {
            rows: self.rows.clone(),
            place,
            values,
            left_out: self.dialect.left_out_of(&self.body[self.header_bytes..]),
            open_bytes,
            piece_bytes: self.body.len(),
            lines: self.lines.clone(),
        })
    }

    pub fn read(&self, table: &TableSpec) -> Result<RecordBatch> {
        let values = self.read_with(table, &|place, column, zone| {
            let hours = self.dialect.repeated_hours.get().context("its table is not known")?;
            hours.hour_at(self, place, column, zone)
        })?;
        if let Some(turn) = &self.turn {
            turn.pass(self);
        }
        Ok(values)
    }

    pub fn read_with(&self, table: &TableSpec, hour_at: HourAt) -> Result<RecordBatch> {
        let check = |body: &Bytes| {
            tallyfold_ingest::check(table, self.format, body, UNPACKED_BYTES)
                .map_err(|error| anyhow!(self.relocate(&error.message).unwrap_or(error.message)))
        };
        let rewrite = match self.format {
            Format::Csv => Dialect::rewrite_csv,
            Format::Ndjson => Dialect::rewrite_json,
            _ if self.dialect.has_open_times => Dialect::rewrite_arrow,
            _ => return check(&self.body),
        };
        if !self.dialect.overrides_batches()
            && !may_differ_from_batch(&self.body)
            && let Ok(rows) = check(&self.body)
        {
            return Ok(rows);
        }
        rewrite(&self.dialect, &self.body[self.header_bytes..], self.places.start, table, hour_at)
            .and_then(|body| check(&body.into()))
            .map_err(with_advice)
    }

    /// Turns the body's `row 3 (line 5): …` or `row 3: …` into a place in the file.
    fn relocate(&self, message: &str) -> Option<String> {
        let (place, what) = message.strip_prefix("row ")?.split_once(": ")?;
        let nth: u64 = place.trim_end_matches(')').rsplit(' ').next()?.parse().ok()?;
        if !place.ends_with(')') {
            return Some(format!("{}: {what}", place_of(nth, self.rows.start, &self.lines)));
        }
        let header_lines = self.body[..self.header_bytes].iter().filter(|&&it| it == b'\n').count();
        Some(format!(
            "{} {}: {what}",
            self.unit(),
            self.places.start + nth - 1 - header_lines as u64
        ))
    }

    pub fn unit(&self) -> &'static str {
        if self.format == Format::Arrow { "row" } else { "line" }
    }
}

/// Adds the flags that may help to a refusal by a gateway's code, which knows none.
fn with_advice(refusal: anyhow::Error) -> anyhow::Error {
    const TIMES: &str =
        "--time-format says how times are written, and --null what stands for none.";
    const ADVICE: [(&str, &str); 6] = [
        (
            "has no column",
            "--leave-out names the columns that are not loaded, and --join-time those with a date and a time of day.",
        ),
        ("is not UTF-8", "--encoding names another encoding, such as windows-1252."),
        ("does not fit the type DATE", TIMES),
        ("does not fit the type TIMESTAMP", TIMES),
        ("does not fit the type BOOLEAN", "--null says what stands for no value."),
        (
            "does not fit the type",
            "--decimal-comma or --decimal-point says how numbers are written, --unit what stands beside them, and --null what stands for none.",
        ),
    ];
    let message = format!("{refusal:#}");
    match ADVICE.iter().find(|(cause, _)| message.contains(cause)) {
        Some((_, advice)) if !message.contains(advice) => anyhow!("{message}\n{advice}"),
        _ => refusal,
    }
}

pub fn arrow_stream(schema: &Schema, batches: &[RecordBatch]) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(writer.into_inner()?.into())
}
