//! The opening rows of a text, from which its dialect and a new table's types are found.
//!
//! A sample ends at a row that is malformed. The load itself will name that row.

use tallyfold_ingest::CsvRecords;

use super::{Dialect, is_null_word, members};
use crate::load::content::Format;

/// How much of a file decides its dialect.
pub const SAMPLE_BYTES: usize = 256 << 10;

/// One column's values that are not NULL.
pub struct SampledColumn {
    pub name: String,
    pub cells: Vec<Cell>,
    /// Whether the text ends in the last of those, so that its writer may not have finished it.
    pub is_open: bool,
}

pub struct Cell {
    pub line: u64,
    pub text: String,
    /// Whether it is JSON other than a string, such as a number or an object.
    pub is_json: bool,
}

impl SampledColumn {
    /// The values that a dialect may spell in its own way.
    pub fn words(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().filter(|cell| !cell.is_json).map(|cell| cell.text.trim_ascii())
    }
}

/// Whether something holds of at least half of those words that do not mean NULL, and of one at least.
pub fn are_mostly<'a>(words: impl Iterator<Item = &'a str>, holds: fn(&str) -> bool) -> bool {
    let verdicts = Vec::from_iter(words.filter(|word| !is_null_word(word)).map(holds));
    2 * verdicts.iter().filter(|&&it| it).count() >= verdicts.len().max(1)
}

/// One record of CSV that is not a blank line.
pub struct Record {
    /// The first of its lines, from 1.
    pub line: u64,
    pub fields: Vec<String>,
}

/// The lines that begin within so many bytes.
fn first_lines(opening: &[u8], bytes: usize) -> String {
    let beyond = opening.get(bytes..).and_then(|rest| rest.iter().position(|&it| it == b'\n'));
    let lines = &opening[..beyond.map_or(opening.len(), |beyond| bytes + beyond + 1)];
    String::from_utf8_lossy(lines).trim_start_matches('\u{feff}').into()
}

/// The records within so many bytes, below a layout's titles.
pub fn records(opening: &[u8], bytes: usize, layout: &super::Layout) -> Vec<Record> {
    let text = first_lines(opening, bytes);
    let titles = text.split_inclusive('\n').take(layout.title_lines as usize);
    let text = &text.as_bytes()[titles.map(str::len).sum()..];
    let mut reader = CsvRecords::new(text, layout.delimiter, layout.skips_spaces);
    let (mut records, mut fields) = (Vec::new(), Vec::new());
    loop {
        let line = layout.title_lines + reader.lines_read() + 1;
        if !reader.read(&mut fields).unwrap_or(false) {
            return records;
        }
        let fields = fields.iter().map(|it| layout.unguarded(it.as_deref().unwrap_or_default()));
        let fields = Vec::from_iter(fields.map(String::from));
        if !matches!(&fields[..], [only] if only.trim_ascii().is_empty()) {
            records.push(Record { line, fields });
        }
    }
}

/// The columns within so many bytes, in the file's order.
pub fn columns(opening: &[u8], bytes: usize, dialect: &Dialect) -> Vec<SampledColumn> {
    let empty = |name: &str| SampledColumn { name: name.into(), cells: Vec::new(), is_open: false };
    let mut columns = Vec::from_iter(dialect.columns.iter().map(|it| empty(&it.name)));
    if dialect.format == Format::Csv {
        let rows = records(opening, bytes, &dialect.layout);
        let is_open = !first_lines(opening, bytes).ends_with('\n');
        let open_line = rows.last().map(|row| row.line).filter(|_| is_open);
        let rows = rows.into_iter().skip(dialect.layout.has_header.into());
        for Record { line, fields } in
            rows.take_while(|it| it.fields.len() == dialect.layout.width())
        {
            for (column, chosen) in columns.iter_mut().zip(&dialect.columns) {
                let text = chosen.text(|at| Some(&*fields[at]), |it| dialect.is_given_as_null(it));
                if let Some(text) = text.ok().flatten().filter(|it| !it.is_empty()) {
                    let text = dialect.without_unit(&text).into();
                    column.cells.push(Cell { line, text, is_json: false });
                }
            }
        }
        if let Some(last) = columns.last_mut() {
            last.is_open = last.cells.last().is_some_and(|cell| Some(cell.line) == open_line);
        }
        return columns;
    }
    for (line, object) in (1..).zip(first_lines(opening, bytes).lines()) {
        let members = members(object.as_bytes()).and_then(|it| dialect.chosen_members(it).ok());
        for (name, value) in members.unwrap_or_default() {
            let column = match columns.iter().position(|column| column.name == name) {
                Some(known) => &mut columns[known],
                None => columns.push_mut(empty(&name)),
            };
            column.cells.extend(match serde_json::from_str::<Option<String>>(&value) {
                Ok(text) => text.map(|text| Cell { line, text, is_json: false }),
                Err(_) => Some(Cell { line, text: value.into(), is_json: true }),
            });
        }
    }
    columns
}
