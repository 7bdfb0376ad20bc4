//! Which line of a CSV file is its header. Where a row could be taken for it or for a title, that is
//! left to the user.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use tallyfold_model::TableSpec;

use super::{
    Field, column_named, is_null_word,
    layout::usual_width,
    numbers::may_be_number,
    sample::{Record, are_mostly},
    times::may_be_time,
};

fn is_value(field: &str) -> bool {
    may_be_number(field.trim()) || may_be_time(field.trim())
}

/// The line of the header, or `None` if there is plainly none. It fails if that is in doubt.
pub fn header_line(rows: &[Record], most_titles: usize) -> Result<Option<u64>> {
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
    let mut named = Vec::from_iter(above_data.clone().filter(|row| has_only_names(row)));
    if named.is_empty() {
        named.extend(above_data.filter(|row| has_repeated_names(row)));
    }
    match named[..] {
        [] => Ok(Some(table[0].line)),
        [header] => {
            // No row has a word of its own for every one of its numbers and times, and nothing else.
            let may_be_row =
                typed.len() < width || header.fields.iter().any(|it| is_null_word(it.trim()));
            let used = later.iter().map(|row| filled_width(row)).max().unwrap_or(width);
            let mut above = table.iter().take_while(|row| may_be_row && row.line < header.line);
            let rival = above.find(|row| !is_padded_title(row, used));
            rival.map_or(Ok(Some(header.line)), |row| Err(two_headers(row.line, header.line)))
        }
        [one, other, ..] => Err(two_headers(one.line, other.line)),
    }
}

fn two_headers(one: u64, other: u64) -> anyhow::Error {
    anyhow::anyhow!(
        "line {one} and line {other} may each be the header. Say with --skip-lines how many \
         lines stand above it, or skip both and name the columns with --columns"
    )
}

/// How many fields a line has, without the empty ones at its end.
fn filled_width(row: &Record) -> usize {
    row.fields.iter().rposition(|field| !field.trim().is_empty()).map_or(0, |last| last + 1)
}

/// Whether it is a title that a spreadsheet has filled up to the width of a table which uses so many fields.
fn is_padded_title(row: &Record, used: usize) -> bool {
    filled_width(row) < used && filled_width(row) <= (used / 2).max(2)
}

/// Fails unless the lines above a header, which has these names of a table's columns, can only be titles.
/// They are given as one delimiter cuts them.
pub fn require_titles(
    above: &[Record],
    (line, names): (u64, &[String]),
    table: &TableSpec,
) -> Result<()> {
    let is_header = |row: &&Record| {
        let known = row.fields.iter().filter(|it| column_named(table, it.trim()).is_some());
        known.count() >= table.columns.len().min(2) && row.fields.len() > 1
    };
    // Titles often are pairs such as `From,2026-01-01`, which may be filled up with empty fields.
    let is_as_wide =
        |row: &Record| row.fields.len() >= names.len() && !is_padded_title(row, names.len());
    let is_row = |row: &&Record| {
        let fields =
            row.fields.iter().zip(names).map(|(it, name)| (it.trim(), Field::of(table, name)));
        let typed = Vec::from_iter(fields.filter(|(_, to)| !to.is_text()));
        let fits = |&(word, to): &(&str, Field)| match to.column_type.arrow() {
            kind if kind.is_numeric() => may_be_number(word),
            kind => !kind.is_temporal() || is_value(word),
        };
        is_as_wide(row)
            && filled_width(row) <= names.len()
            && (names.len() > 1 || typed.iter().any(fits))
            && typed.iter().all(|it| fits(it) || is_null_word(it.0))
    };
    let other_table = || table_among(above).filter(|header| is_as_wide(header));
    if let Some(other) = above.iter().find(is_header).or_else(other_table) {
        bail!(
            "line {} begins a table that does not have only columns of {:?}, and line {line} one that \
             does. To load only the later one, say with --skip-lines how many lines stand above it",
            other.line,
            table.name
        );
    } else if let Some(row) = above.iter().find(is_row) {
        bail!(
            "line {} looks like a row, and stands above the header in line {line}. If it is a title, \
             say with --skip-lines how many lines stand above the header",
            row.line
        );
    }
    Ok(())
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

/// Whether all fields are distinct names.
fn has_only_names(row: &Record) -> bool {
    names_in(row).is_some_and(|names| BTreeSet::from_iter(&names).len() == names.len())
}

/// Whether all fields are names, as above groups of like columns. A row would repeat a word for NULL.
fn has_repeated_names(row: &Record) -> bool {
    names_in(row).is_some_and(|names| !names.iter().any(|name| is_null_word(name)))
}

/// Its fields if all may be names, but for an unnamed index and padding.
fn names_in(row: &Record) -> Option<Vec<&str>> {
    let fields = row.fields.iter().map(|field| field.trim());
    let fields = fields.skip(row.fields[0].is_empty().into()).rev().skip_while(|it| it.is_empty());
    let names = Vec::from_iter(fields);
    let are_names = names.iter().all(|name| !name.is_empty() && !is_value(name));
    (are_names && 2 * names.len() >= row.fields.len()).then_some(names)
}

/// Fills up a line of names above rows that are wider only by a delimiter at their ends.
pub fn pad_header(rows: &mut [Record]) {
    let width = usual_width(rows);
    let first = rows.iter().position(|row| row.fields.len() == width).unwrap_or(0);
    if let ([.., header], below) = rows.split_at_mut(first)
        && has_only_names(header)
        && !has_only_names(&below[0])
        && padding_below(header.fields.len(), below) > 0
    {
        header.fields.push(String::new());
    }
}

/// 1 if some rows have one field more than their header's `width`, which is always empty. The last may be
/// cut short.
pub fn padding_below(width: usize, rows: &[Record]) -> usize {
    let is_padded = |row: &Record| row.fields.len() == width + 1 && filled_width(row) <= width;
    let whole = &rows[..rows.len().saturating_sub(1).max(1).min(rows.len())];
    usize::from(!whole.is_empty() && whole.iter().all(is_padded))
}

pub fn no_names_in(row: &Record) -> anyhow::Error {
    anyhow::anyhow!(
        "line {} should be the header, but looks like a row. If it is one, add --no-header or \
         --columns; if it has the names, add --header",
        row.line
    )
}
