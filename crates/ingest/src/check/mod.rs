//! From a client's bytes to a table's rows.
//!
//! Four formats lead to one [`RecordBatch`] with exactly the table's schema, and equal values come
//! out equal whichever format carried them. The rules are the same for all four:
//!
//! - Columns are matched by name, in any order. One that is left out has its default or else NULL, as in
//!   PostgreSQL's `COPY`. An unknown or doubled name is an error.
//! - A value that does not fit its column is an error that names the row and the column. Values are
//!   rounded only where the type says so: to a decimal's scale, to a microsecond, to a double.
//! - What a body unpacks to is bounded, and paid for before it is unpacked.

mod arrays;
mod builder;
mod csv;
mod ipc;
mod ipc_layout;
mod ndjson;
mod numbers;
mod parquet;
mod parquet_claims;
mod parquet_pages;
mod rules;
mod text;
mod thrift;

use std::{
    fmt::Display,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use arrow::array::{ArrayRef, Int32Array, RecordBatch, new_null_array};
use bytes::Bytes;
use tallyfold_host::job;
use tallyfold_model::{Code, Column, ColumnDefault, Error, Reason, Result, TableSpec};

use self::{arrays::Values, parquet::Int96};
pub use self::{
    csv::CsvRecords,
    parquet::require_one_parquet_file,
    rules::{CheckEvaluator, FillEvaluator},
    text::timestamp as parse_timestamp,
};

/// How a batch's rows are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// With a header row. An empty field is NULL unless it is quoted.
    Csv,
    /// One JSON object a line.
    Ndjson,
    /// An Arrow IPC stream, with its end marker.
    Arrow,
    /// A Parquet file.
    Parquet,
    /// The same with `INT96` times cut to microseconds and not rounded, as earlier versions saved
    /// them. It serves only to recognise a replay of such a batch.
    ParquetWithCutTimes,
    /// An Arrow stream of rows that a cluster has stored. Values of a column's own type are taken as
    /// they are, since a view's expressions may give some that no batch may have.
    StoredArrow,
}

impl Format {
    /// The format that a `Content-Type` header names.
    pub fn of_content_type(header: &str) -> Result<Self> {
        const NAMES: [(&str, Format); 4] = [
            ("text/csv", Format::Csv),
            ("application/x-ndjson", Format::Ndjson),
            ("application/vnd.apache.arrow.stream", Format::Arrow),
            ("application/vnd.apache.parquet", Format::Parquet),
        ];
        let media_type = header.split(';').next().unwrap_or_default().trim();
        let known = NAMES.iter().find(|(name, _)| name.eq_ignore_ascii_case(media_type));
        known.map(|&(_, format)| format).ok_or_else(|| {
            let names = NAMES.map(|(name, _)| name).join(", ");
            let message = format!("the content type must be one of {names}, not {header:?}");
            Error::new(Code::BadRequest, message)
        })
    }
}

/// Reads `body` as rows of `table`. Fails with [`Code::BadRow`], or with [`Code::TooLarge`] if the
/// rows, or the body once decompressed, would take more than `limit_bytes` of memory.
pub fn check(
    table: &TableSpec,
    format: Format,
    body: &Bytes,
    limit_bytes: usize,
) -> Result<RecordBatch> {
    let budget = Budget::new(table, limit_bytes);
    let read = || match format {
        Format::Csv => csv::read(table, body, budget),
        Format::Ndjson => ndjson::read(table, body, budget),
        Format::Arrow => ipc::read(table, body, budget, Values::Checked),
        Format::StoredArrow => ipc::read(table, body, budget, Values::Stored),
        Format::Parquet => parquet::read(table, body, budget, Int96::Rounded),
        Format::ParquetWithCutTimes => parquet::read(table, body, budget, Int96::Cut),
    };
    // The Arrow and Parquet libraries answer some malformed input with a panic.
    let mut columns: Vec<ArrayRef> = catch_unwind(AssertUnwindSafe(read))
        .unwrap_or_else(|_| Err(bad(format_args!("the body is not well-formed {format:?}"))))?;
    // A body that gave its own stamps would have fills applied to rows that nobody has tried them on.
    if let Some(at) = table.stamp_column() {
        let stamp = table.rules(at).default.as_ref().and_then(|it| it.constant()?.parse().ok());
        let rows = columns[at].len();
        let stamps = stamp.map(|it| Int32Array::from_value(it, rows));
        columns[at] = Arc::new(stamps.unwrap_or_else(|| Int32Array::new_null(rows)));
    }
    // One that gave origins would lose its rows with other batches.
    if let Some(origins) = table.declared.origin_column.and_then(|at| columns.get_mut(at)) {
        *origins = new_null_array(origins.data_type(), origins.len());
    }
    rules::finish(table, columns, 0)
}

/// Makes rows of `table` from columns that are named like its own, by the rules for an Arrow body.
/// Errors count rows as if `rows_before` others had come first.
pub fn conform(table: &TableSpec, rows: &RecordBatch, rows_before: usize) -> Result<RecordBatch> {
    let mut gatherer =
        arrays::Gatherer::new(table, rows.schema_ref(), Budget::new(table, usize::MAX))?;
    gatherer.rows_before = rows_before;
    gatherer.push(rows)?;
    rules::finish(table, gatherer.finish()?, rows_before)
}

/// The memory that a body may still unpack to.
#[derive(Clone)]
struct Budget {
    limit_bytes: usize,
    spent_bytes: usize,
    /// Up to here, spending needs no check.
    next_look_bytes: usize,
    /// What a row of the table takes, apart from its text.
    row_bytes: usize,
}

impl Budget {
    fn new(table: &TableSpec, limit_bytes: usize) -> Self {
        let width = |column: &Column| column.column_type.arrow().primitive_width().unwrap_or(4);
        Self {
            // Text is addressed by 32-bit offsets.
            limit_bytes: limit_bytes.min(i32::MAX as usize),
            spent_bytes: 0,
            next_look_bytes: 0,
            row_bytes: table.columns.iter().map(width).sum(),
        }
    }

    #[inline]
    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.spent_bytes = self.spent_bytes.saturating_add(bytes);
        if self.spent_bytes <= self.next_look_bytes { Ok(()) } else { self.look_up() }
    }

    /// Pays for rows, apart from their text.
    fn spend_rows(&mut self, rows: usize) -> Result<()> {
        self.spend(rows.saturating_mul(self.row_bytes))
    }

    /// Fails if the limit is passed, or nobody waits for the rows any more.
    #[cold]
    fn look_up(&mut self) -> Result<()> {
        const LOOK_EVERY_BYTES: usize = 1 << 20;
        if self.spent_bytes > self.limit_bytes {
            let message = format!("the batch unpacks to over {} bytes; split it", self.limit_bytes);
            return Err(Error::new(Code::TooLarge, message));
        }
        if job::is_abandoned() {
            return Err(Error::unavailable("the batch's sender has gone"));
        }
        self.next_look_bytes = self.limit_bytes.min(self.spent_bytes + LOOK_EVERY_BYTES);
        Ok(())
    }
}

/// Matches the names in a body's header, or in one JSON object, to a table's columns.
struct Matcher<'a> {
    table: &'a TableSpec,
    named: Vec<bool>,
    /// Names mostly come in the table's order, so the search starts after the last match.
    next: usize,
}

impl<'a> Matcher<'a> {
    fn new(table: &'a TableSpec) -> Self {
        Self { table, named: vec![false; table.columns.len()], next: 0 }
    }

    /// The position in the table of the column with this name.
    fn position(&mut self, name: &str) -> Result<usize> {
        let columns = &self.table.columns;
        let mut order = (self.next..columns.len()).chain(0..self.next);
        let exact = order.find(|&at| columns[at].name == name);
        // SQL folds unquoted names to lower case, so `Kwh` in a header means the column `kwh`.
        let folded = || {
            let name = name.to_lowercase();
            columns.iter().position(|column| column.name == name)
        };
        let Some(at) = exact.or_else(folded) else {
            let (table, name) = (&self.table.name, text::quoted(name));
            return Err(bad(format_args!("table {table:?} has no column {name}")));
        };
        if std::mem::replace(&mut self.named[at], true) {
            return Err(bad(format_args!("column {name:?} is given twice")));
        }
        self.next = at + 1;
        Ok(at)
    }

    /// Ends a list of names, and returns the positions of the columns that it left out.
    fn finish(&mut self) -> Result<Vec<usize>> {
        let absent: Vec<_> = (0..self.named.len()).filter(|&at| !self.named[at]).collect();
        self.named.fill(false);
        for &at in &absent {
            let refusal = match self.table.rules(at).default {
                None if !self.table.takes_null(at) => {
                    bad("it is missing, and is NOT NULL").because(Reason::NullRefused)
                }
                Some(ColumnDefault::Timed(_) | ColumnDefault::Serial | ColumnDefault::Identity) => {
                    bad(
                        "it is missing, and its default is no constant, so a retry would have other rows",
                    )
                }
                _ => continue,
            };
            return Err(refusal.at(place_of(&self.table.columns[at])));
        }
        Ok(absent)
    }
}

fn bad(what: impl Display) -> Error {
    Error::new(Code::BadRow, what.to_string())
}

fn not_utf8() -> Error {
    bad("the value is not UTF-8").because(Reason::NotUtf8)
}

/// The body, up to the first byte that is not UTF-8.
fn utf8_prefix(body: &[u8]) -> &str {
    let before_flaw = || body.utf8_chunks().next().map_or("", |chunk| chunk.valid());
    str::from_utf8(body).unwrap_or_else(|_| before_flaw())
}

fn place_of(column: &Column) -> String {
    format!("column {:?}", column.name)
}

fn without_byte_order_mark(body: &[u8]) -> &[u8] {
    body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body)
}
