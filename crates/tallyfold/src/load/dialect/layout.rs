//! Where a CSV file's table begins, what parts its fields, and what they are called.
//!
//! If the table exists, nothing is guessed: the header is the first line that names only its columns.
//! That stays the same however the file grows. Otherwise the delimiter is sniffed, and the header is
//! the line of names above the numbers and times.

use std::{collections::BTreeSet, fmt};

use anyhow::{Result, bail, ensure};
use serde::de::IgnoredAny;
use tallyfold_model::TableSpec;

use super::{
    column_named, is_null_word,
    numbers::may_be_number,
    sample::{Record, SAMPLE_BYTES, are_mostly, records},
    times::may_be_time,
};

/// From the one that is likeliest to stand inside a value.
const DELIMITERS: [u8; 4] = *b",;|\t";
/// A header is looked for among so many records.
const MOST_TITLES: usize = 32;
/// What a data frame's first column is called, which it writes without a name.
pub const INDEX: &str = "index";

#[derive(Default, clap::Args)]
#[group(skip)]
pub struct Args {
    /// The character between the fields of CSV, or "tab" [default: sniffed among , ; | and tab]
    #[arg(long, value_name = "CHAR", value_parser = delimiter_named)]
    delimiter: Option<u8>,
    /// How many lines of titles stand above the table [default: sniffed]
    #[arg(long, value_name = "LINES")]
    skip_lines: Option<u64>,
    /// The table's first line has the columns' names, though they look like values
    #[arg(long, conflicts_with_all = ["no_header", "columns"])]
    header: bool,
    /// There is no header, and the fields are in the table's order
    #[arg(long)]
    no_header: bool,
    /// There is no header, and the fields are these columns
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    columns: Vec<String>,
    /// What becomes of a line with nothing but delimiters [default: refuse it]
    #[arg(long, value_enum, value_name = "WHAT")]
    empty_rows: Option<EmptyRows>,
}

/// A database writes a row of NULLs just as a spreadsheet writes a row that is not in use.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum EmptyRows {
    /// It is no row
    Skip,
    /// It is a row of NULLs
    Keep,
}

fn delimiter_named(name: &str) -> Result<u8, &'static str> {
    match name.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err("it must be one ASCII character, and no quote or line break"),
    }
}

#[derive(Clone)]
pub struct Layout {
    pub delimiter: u8,
    /// Whether spaces follow each delimiter, and are no part of the values.
    pub skips_spaces: bool,
    pub title_lines: u64,
    pub has_header: bool,
    /// The name of each field, as the table spells it.
    pub names: Vec<String>,
    /// How many more fields each line ends with, which have no name and must be empty.
    pub padding: usize,
    pub empty_rows: Option<EmptyRows>,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            delimiter: b',',
            skips_spaces: false,
            title_lines: 0,
            has_header: true,
            names: Vec::new(),
            padding: 0,
            empty_rows: None,
        }
    }
}

impl Layout {
    pub fn of(opening: &[u8], args: &Args, table: Option<&TableSpec>) -> Result<Self> {
        require_lines_of_csv(opening)?;
        let has_header = !args.no_header && args.columns.is_empty();
        let title_lines = args.skip_lines.unwrap_or(0);
        let given =
            Self { has_header, title_lines, empty_rows: args.empty_rows, ..Self::default() };
        let delimiters = args.delimiter.as_ref().map_or(&DELIMITERS[..], std::slice::from_ref);
        let candidates = delimiters.iter().map(|&delimiter| Self { delimiter, ..given.clone() });
        let most_titles = if args.skip_lines.is_some() || args.header { 0 } else { MOST_TITLES };
        if let Some(table) = table.filter(|_| has_header) {
            let found =
                candidates.clone().filter_map(|it| it.headed_for(table, opening, most_titles));
            if let Some(layout) = found.min_by_key(|layout| layout.title_lines) {
                return Ok(layout);
            }
        }
        let samples = candidates.map(|layout| {
            let rows =
                records(opening, SAMPLE_BYTES, &Self { skips_spaces: true, ..layout.clone() });
            (layout, rows)
        });
        let (layout, rows) = most_uniform(samples);
        let Some(first) = rows.first() else { return Ok(layout) };
        let numbered = Vec::from_iter((0..first.fields.len()).map(numbered_name));
        let was_made_without_header = table.is_some_and(|it| has_columns(it, &numbered));
        let header = match () {
            () if args.header => Some(first.line),
            () if !has_header || was_made_without_header => None,
            () => header_line(&rows, most_titles)?,
        };
        if let Some(line) = header {
            let layout = Self { title_lines: line - 1, ..layout };
            let header = records(opening, SAMPLE_BYTES, &layout).into_iter().next();
            return Ok(layout.named_by(header.as_ref().unwrap_or(first), table));
        }
        let names = match table.filter(|_| !was_made_without_header) {
            _ if !args.columns.is_empty() => args.columns.clone(),
            Some(table) if args.no_header => {
                table.columns.iter().take(numbered.len()).map(|it| it.name.clone()).collect()
            }
            Some(_) => return Err(no_names_in(first)),
            None => numbered,
        };
        Ok(Self { has_header: false, names, ..layout })
    }

    /// The same with the first line that names only columns of the table as its header.
    fn headed_for(self, table: &TableSpec, opening: &[u8], most_titles: usize) -> Option<Self> {
        let rows = records(opening, SAMPLE_BYTES, &self).into_iter().take(most_titles + 1);
        rows.map(|row| self.clone().named_by(&row, Some(table)))
            .find(|layout| !layout.names.is_empty() && has_columns(table, &layout.names))
    }

    fn named_by(self, header: &Record, table: Option<&TableSpec>) -> Self {
        let is_known = |name: &str| table.is_some_and(|it| column_named(it, name).is_some());
        let is_blank = |name: &&String| !is_known(name) && name.trim().is_empty();
        let padding = header.fields.iter().rev().take_while(is_blank).count();
        let fields = &header.fields[..header.fields.len() - padding];
        let skips_spaces =
            fields.len() > 1 && fields[1..].iter().all(|it| it.starts_with(' ') && !is_known(it));
        let name = |(at, field): (usize, &String)| match field.trim() {
            _ if is_known(field) => field.clone(),
            "" if at == 0 => INDEX.into(),
            "" => numbered_name(at),
            name if skips_spaces => name.trim_matches('"').into(),
            name => name.into(),
        };
        let names = fields.iter().enumerate().map(name).collect();
        Self { title_lines: header.line - 1, names, padding, skips_spaces, ..self }
    }

    /// How many fields a line has.
    pub fn width(&self) -> usize {
        self.names.len() + self.padding
    }

    /// Whether its rows are split as those of a batch are.
    pub fn is_that_of_batches(&self) -> bool {
        self.delimiter == b','
            && !self.skips_spaces
            && self.padding == 0
            && self.empty_rows != Some(EmptyRows::Skip)
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spaces = if self.skips_spaces { " and spaces" } else { "" };
        write!(f, "delimiter {:?}{spaces}, ", char::from(self.delimiter))?;
        match (self.has_header, self.title_lines + 1) {
            (true, line) => write!(f, "header in line {line}"),
            (false, line) => write!(f, "no header, rows from line {line}"),
        }
    }
}

/// A JSON array, or lines that end in CR, would be taken for a header and leave no rows.
fn require_lines_of_csv(opening: &[u8]) -> Result<()> {
    let text = opening.strip_prefix("\u{feff}".as_bytes()).unwrap_or(opening);
    let line = text.split(|&byte| byte == b'\n').next().unwrap_or_default().trim_ascii();
    let after_bracket = line.strip_prefix(b"[").map(<[u8]>::trim_ascii);
    let is_array = matches!(after_bracket, Some([] | [b'{', ..]))
        || serde_json::from_slice::<Vec<IgnoredAny>>(line).is_ok();
    ensure!(!is_array, "it is a JSON array; write each object on a line of its own");
    ensure!(!line.contains(&b'\r'), "its lines end in CR, and must end in LF or CRLF");
    Ok(())
}

fn numbered_name(position: usize) -> String {
    format!("column{}", position + 1)
}

fn has_columns(table: &TableSpec, names: &[String]) -> bool {
    names.iter().all(|name| column_named(table, name).is_some())
}

/// The number of fields that is commonest in the later half of some rows, where no titles are.
fn usual_width(rows: &[Record]) -> usize {
    let mut widths = Vec::from_iter(rows[rows.len() / 2..].iter().map(|row| row.fields.len()));
    widths.sort_unstable();
    widths.chunk_by(usize::eq).max_by_key(|equal| equal.len()).map_or(0, |equal| equal[0])
}

/// The delimiter that cuts most rows into one number of fields. Among equals it is the least likely
/// to stand in a value, and a comma if none cuts anything.
fn most_uniform(samples: impl Iterator<Item = (Layout, Vec<Record>)>) -> (Layout, Vec<Record>) {
    let uniform_rows = |(layout, rows): &(Layout, Vec<Record>)| {
        let width = usual_width(rows);
        let count = rows.iter().filter(|row| width > 1 && row.fields.len() == width).count();
        (count, count == 0 && layout.delimiter == b',')
    };
    samples.max_by_key(uniform_rows).expect("there is a delimiter to try")
}

fn is_value(field: &str) -> bool {
    may_be_number(field.trim()) || may_be_time(field.trim())
}

/// The line of the header, or `None` if there is plainly none. It fails if that is in doubt.
fn header_line(rows: &[Record], most_titles: usize) -> Result<Option<u64>> {
    let width = usual_width(rows);
    let titles = rows.iter().take_while(|row| row.fields.len() != width).count();
    let table = Vec::from_iter(rows.iter().filter(|row| row.fields.len() == width));
    let later = &table[(table.len() / 2).max(1)..];
    let column = |at: usize| later.iter().map(move |row| row.fields[at].trim());
    let typed = Vec::from_iter((0..width).filter(|&at| are_mostly(column(at), is_value)));
    if typed.is_empty() || titles > most_titles {
        // Among texts only custom makes the first line a header, but a column seldom holds its own name.
        let recurs = |(at, name): (usize, &String)| {
            !name.is_empty() && rows[1..].iter().any(|row| row.fields.get(at) == Some(name))
        };
        ensure!(!rows[0].fields.iter().enumerate().any(recurs), no_names_in(&rows[0]));
        return Ok(Some(rows[0].line));
    }
    if let Some(header) = table_among(&rows[..titles]) {
        bail!(
            "line {} begins a table, and line {} one of another width. To load only the later one, \
             say with --skip-lines how many lines stand above it",
            header.line,
            table[0].line
        );
    }
    let is_data = |row: &Record| {
        let mut fields = typed.iter().map(|&at| row.fields[at].trim());
        fields.clone().any(is_value) && fields.all(|it| is_value(it) || is_null_word(it))
    };
    if is_data(table[0]) {
        // Years may name columns of numbers, but no time names a column of times.
        let has_time =
            |&at: &usize| may_be_time(&table[0].fields[at]) && are_mostly(column(at), may_be_time);
        ensure!(titles == 0 && typed.iter().any(has_time), no_names_in(table[0]));
        return Ok(None);
    }
    let above_data = table.iter().take_while(|row| !is_data(row)).take(most_titles + 1);
    match Vec::from_iter(above_data.filter(|row| has_only_names(row)).map(|row| row.line))[..] {
        [] => Ok(Some(table[0].line)),
        [line] => Ok(Some(line)),
        [one, other, ..] => bail!(
            "line {one} and line {other} may each be the header. Say with --skip-lines how many \
             lines stand above it, or skip both and name the columns with --columns"
        ),
    }
}

/// A line of names above two or more lines of its width with values. One such line may describe the export.
fn table_among(titles: &[Record]) -> Option<&Record> {
    let begins_table = |[header, rows @ ..]: &&[Record; 3]| {
        let is_row = |row: &Record| {
            row.fields.len() == header.fields.len() && row.fields.iter().any(|it| is_value(it))
        };
        header.fields.len() > 1 && has_only_names(header) && rows.iter().all(is_row)
    };
    titles.array_windows().find(begins_table).map(|[header, ..]| header)
}

/// Whether all fields are distinct names, but for an unnamed index and padding.
fn has_only_names(row: &Record) -> bool {
    let fields = row.fields.iter().map(|field| field.trim());
    let fields = fields.skip(row.fields[0].is_empty().into()).rev().skip_while(|it| it.is_empty());
    let (names, mut seen) = (Vec::from_iter(fields), BTreeSet::new());
    2 * names.len() >= row.fields.len()
        && names.iter().all(|name| !name.is_empty() && !is_value(name) && seen.insert(name))
}

fn no_names_in(row: &Record) -> anyhow::Error {
    anyhow::anyhow!(
        "line {} should be the header, but looks like a row. If it is one, add --no-header or \
         --columns; if it has the names, add --header",
        row.line
    )
}
