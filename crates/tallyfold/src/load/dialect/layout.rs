//! Where a CSV file's table begins, what parts its fields, and what they are called.
//!
//! If the table exists, the header is the first line that names only its columns. That stays the same
//! however the file grows. Otherwise the delimiter is sniffed, and the [header](super::header) is the line
//! of names above the numbers and times. Where two readings fit, neither is taken.

use std::{collections::BTreeMap, fmt};

use anyhow::{Result, bail, ensure};
use serde::de::IgnoredAny;
use tallyfold_model::TableSpec;

use super::{
    Field, column_named,
    header::{header_line, no_names_in, pad_header, padding_below, require_titles},
    numbers::may_be_number,
    sample::{Record, SAMPLE_BYTES, records},
};
use crate::load::folders::Folder;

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
    #[arg(long, conflicts_with_all = ["leave_out", "joins"])]
    no_header: bool,
    /// There is no header, and the fields are these columns
    #[arg(long, value_name = "NAME,…", value_delimiter = ',')]
    columns: Vec<String>,
    /// What becomes of a line with nothing but delimiters [default: refuse it]
    #[arg(long, value_enum, value_name = "WHAT")]
    empty_rows: Option<EmptyRows>,
    /// Save ="0123" and '01234567 as they stand, and not as the value that they guard from a spreadsheet
    #[arg(long)]
    keep_guards: bool,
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
    keeps_guards: bool,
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
            keeps_guards: false,
        }
    }
}

impl Layout {
    /// That of a file that lies in these folders.
    pub fn of(
        opening: &[u8],
        args: &Args,
        table: Option<&TableSpec>,
        folders: &[Folder],
    ) -> Result<Self> {
        require_lines_of_csv(opening)?;
        let has_header = !args.no_header && args.columns.is_empty();
        let title_lines = args.skip_lines.unwrap_or(0);
        let given = Self {
            has_header,
            title_lines,
            empty_rows: args.empty_rows,
            keeps_guards: args.keep_guards,
            ..Self::default()
        };
        let delimiters = args.delimiter.as_ref().map_or(&DELIMITERS[..], std::slice::from_ref);
        let candidates = delimiters.iter().map(|&delimiter| Self { delimiter, ..given.clone() });
        let most_titles = if args.skip_lines.is_some() || args.header { 0 } else { MOST_TITLES };
        let samples = || {
            candidates.clone().map(|layout| {
                let spaced = Self { skips_spaces: true, ..layout.clone() };
                (layout, records(opening, SAMPLE_BYTES, &spaced))
            })
        };
        if let Some(table) = table.filter(|_| has_header) {
            let headed =
                candidates.clone().flat_map(|it| it.headed_for(table, opening, most_titles));
            // One word may be a title, such as `Meter`.
            let first = headed.min_by_key(|it| (it.names.len() == 1, it.title_lines));
            if let Some(layout) = first {
                return Ok(layout.unless_in_doubt(table, samples())?.padded_like_rows(opening));
            }
        }
        let is_of_folder =
            |name: &str| table.is_some_and(|it| folder_of(it, folders, name).is_some());
        let expected = match table.filter(|_| !has_header) {
            _ if !args.columns.is_empty() => vec![args.columns.len()],
            Some(TableSpec { columns, .. }) => {
                vec![columns.len(), columns.iter().filter(|it| !is_of_folder(&it.name)).count()]
            }
            None => Vec::new(),
        };
        let (layout, mut rows) = most_uniform(samples().collect(), &expected)?;
        if has_header {
            pad_header(&mut rows);
        }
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
            return Ok(layout
                .named_by(header.as_ref().unwrap_or(first), table)
                .padded_like_rows(opening));
        }
        let names = match table.filter(|_| !was_made_without_header) {
            _ if !args.columns.is_empty() => args.columns.clone(),
            Some(table) if args.no_header => names_by_place(table, folders, &rows)?,
            Some(_) => return Err(no_names_in(first)),
            None => numbered,
        };
        Ok(Self { has_header: false, names, ..layout })
    }

    /// The same with each line as its header that names only columns of the table.
    fn headed_for(self, table: &TableSpec, opening: &[u8], most_titles: usize) -> Vec<Self> {
        let rows = records(opening, SAMPLE_BYTES, &self).into_iter().take(most_titles + 1);
        rows.map(|row| self.clone().named_by(&row, Some(table)))
            .filter(|layout| !layout.names.is_empty() && has_columns(table, &layout.names))
            .collect()
    }

    /// Fails if rows may stand above its header, or if that is one word above lines of several fields.
    fn unless_in_doubt(
        self,
        table: &TableSpec,
        samples: impl Iterator<Item = Sample>,
    ) -> Result<Self> {
        let line = self.title_lines + 1;
        for (Self { delimiter, .. }, rows) in samples {
            let (above, rest) = rows.split_at(rows.partition_point(|row| row.line < line));
            require_titles(above, (line, &self.names), table)?;
            let below = rest.get(1..).unwrap_or_default();
            let is_cut = delimiter != self.delimiter && 2 * uniform_rows(below) > below.len();
            // Decimal commas in a single column cut every row too.
            let is_text = || self.names.iter().all(|name| Field::of(table, name).is_text());
            ensure!(
                !(is_cut && self.width() == 1 && table.columns.len() > 1 && is_text()),
                "line {line} may be a title above fields that {:?} parts, or the header of one column. \
                 Say with --skip-lines how many lines stand above the table, or add --delimiter ,",
                char::from(delimiter)
            );
        }
        Ok(self)
    }

    /// The same with a delimiter at the end of each row, if they have one that the header lacks.
    fn padded_like_rows(self, opening: &[u8]) -> Self {
        let rows = records(opening, SAMPLE_BYTES, &self);
        let padding = self.padding + padding_below(self.width(), rows.get(1..).unwrap_or_default());
        Self { padding, ..self }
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
        let mut counts = BTreeMap::new();
        let numbered_if_repeated = |name: String| {
            let count = *counts.entry(name.to_lowercase()).and_modify(|it| *it += 1).or_insert(1);
            let numbered = (count > 1).then(|| format!("{name}_{count}"));
            numbered.filter(|it| table.is_none() || is_known(it)).unwrap_or(name)
        };
        let names = fields.iter().enumerate().map(name).map(numbered_if_repeated).collect();
        Self { title_lines: header.line - 1, names, padding, skips_spaces, ..self }
    }

    /// A field without what keeps a spreadsheet from taking it for a number: `="0123"`, or an apostrophe
    /// before a code. `'90` is no code.
    pub fn unguarded<'a>(&self, field: &'a str) -> &'a str {
        let is_code = |it: &&str| it.len() >= 5 && it.bytes().all(|byte| byte.is_ascii_digit());
        let bare = match field.as_bytes() {
            _ if self.keeps_guards => None,
            [b'=', b'"', inner @ .., b'"'] if !inner.contains(&b'"') => {
                field.get(2..field.len() - 1)
            }
            [b'\'', ..] => Some(&field[1..]).filter(is_code),
            _ => None,
        };
        bare.unwrap_or(field)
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
pub fn usual_width(rows: &[Record]) -> usize {
    let mut widths = Vec::from_iter(rows[rows.len() / 2..].iter().map(|row| row.fields.len()));
    widths.sort_unstable();
    widths.chunk_by(usize::eq).max_by_key(|equal| equal.len()).map_or(0, |equal| equal[0])
}

/// A layout, and a file's first records as it cuts them.
type Sample = (Layout, Vec<Record>);

/// How many rows have the usual number of fields, if that is more than one.
fn uniform_rows(rows: &[Record]) -> usize {
    let width = usual_width(rows);
    rows.iter().filter(|row| width > 1 && row.fields.len() == width).count()
}

/// The delimiter that cuts most rows into one number of fields, and a comma if none cuts anything. Among
/// equals only one may give an `expected` number, or else have more to it than decimal commas.
fn most_uniform(mut samples: Vec<Sample>, expected: &[usize]) -> Result<Sample> {
    let most = samples.iter().map(|(_, rows)| uniform_rows(rows)).max().unwrap_or(0);
    samples.retain(|(_, rows)| uniform_rows(rows) == most);
    let has_only_decimal_commas = |(layout, rows): &Sample| {
        let mut fields = rows[rows.len() / 2..].iter().flat_map(|row| &row.fields);
        layout.delimiter != b',' && fields.all(|it| !it.contains(',') || may_be_number(it.trim()))
    };
    if most > 0 && samples.iter().any(has_only_decimal_commas) {
        samples.retain(|(layout, _)| layout.delimiter != b',');
    }
    let is_expected = |(_, rows): &Sample| expected.contains(&usual_width(rows));
    if samples.iter().any(is_expected) {
        samples.retain(is_expected);
    }
    if let [(one, _), (other, _), ..] = &samples[..]
        && most > 0
    {
        let [one, other] = [one, other].map(|layout| char::from(layout.delimiter));
        bail!("both {one:?} and {other:?} may part its fields; say which does with --delimiter");
    }
    Ok(samples.swap_remove(0))
}

/// The folder that stands for a column of a table.
fn folder_of<'a>(table: &TableSpec, folders: &'a [Folder], column: &str) -> Option<&'a Folder> {
    folders.iter().find(|it| column_named(table, &it.name).is_some_and(|it| it.name == column))
}

/// The columns of a file whose fields are in the table's order. Spark and Hive leave out those of its folders.
fn names_by_place(table: &TableSpec, folders: &[Folder], rows: &[Record]) -> Result<Vec<String>> {
    let width = rows[0].fields.len();
    let all = || table.columns.iter().map(|column| column.name.clone());
    let in_folders = all().take(width).enumerate();
    let in_folders =
        in_folders.filter_map(|(at, name)| Some((at, folder_of(table, folders, &name)?)));
    let in_folders = Vec::from_iter(in_folders);
    let is_repeated = |&(at, folder): &(usize, &Folder)| {
        rows.iter().all(|row| row.fields.get(at) == folder.value.as_ref())
    };
    let are_repeated = in_folders.iter().all(is_repeated);
    // A delimiter at the end of each line is no sign of a further column.
    let has_last = rows.iter().any(|row| row.fields.last().is_some_and(|it| !it.is_empty()));
    if in_folders.is_empty() || width >= table.columns.len() && (has_last || are_repeated) {
        return Ok(all().take(width).collect());
    }
    let own = Vec::from_iter(all().filter(|name| folder_of(table, folders, name).is_none()));
    ensure!(
        own.len() == width && !are_repeated,
        "its {width} fields may or may not include {:?}, which a folder names; name them with --columns",
        in_folders[0].1.name
    );
    Ok(own)
}
