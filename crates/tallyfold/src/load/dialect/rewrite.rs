//! Rewrites rows from a file's dialect into that of a batch.
//!
//! Every row stays in its line, so that the check of the batch names the right one. What cannot be
//! made sense of is passed on for that check to refuse.

use std::{borrow::Cow, fmt, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use arrow::array::{ArrayRef, StringBuilder};
use serde::{
    Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::{json, value::RawValue};
use tallyfold_ingest::CsvRecords;
use tallyfold_model::TableSpec;

use super::{Chosen, Dialect, Field, layout::EmptyRows, times::WhichHour};
use crate::load::{folders::Folder, repeated_hour::HourAt};

impl Dialect {
    pub fn folder_columns(&self) -> impl Iterator<Item = &Folder> {
        self.folders.iter().filter(|folder| folder.is_column)
    }

    /// The header of a batch with the file's columns, and then those of its folders.
    pub fn csv_header(&self) -> Vec<u8> {
        let mut header = Vec::new();
        if !self.layout.names.is_empty() {
            let names = self
                .columns
                .iter()
                .map(|it| &it.name)
                .chain(self.folder_columns().map(|it| &it.name));
            names.for_each(|name| push_field(&mut header, Some(name)));
            end_row(&mut header);
        }
        header
    }

    /// Whether a line of CSV has several fields, and nothing in them.
    pub fn is_empty_row(&self, line: &[u8]) -> bool {
        let delimiter = self.layout.delimiter;
        line.iter().all(|&byte| byte == delimiter || byte.is_ascii_whitespace())
            && line.contains(&delimiter)
    }

    /// Whether a line of CSV is no row. Under one column, a blank line is a NULL.
    pub fn skips(&self, line: &[u8]) -> bool {
        match self.is_empty_row(line) {
            true => self.layout.empty_rows == Some(EmptyRows::Skip),
            false => self.layout.width() != 1 && line.trim_ascii_start().is_empty(),
        }
    }

    /// Rows of CSV, without a header, that begin in `first_line` of the file.
    pub fn rewrite_csv(
        &self,
        rows: &[u8],
        first_line: u64,
        table: &TableSpec,
        hour_at: HourAt,
    ) -> Result<Vec<u8>> {
        let (names, width) = (&self.layout.names, self.layout.width());
        let types = Vec::from_iter(self.columns.iter().map(|it| Field::of(table, &it.name)));
        let mut reader = CsvRecords::new(rows, self.layout.delimiter, self.layout.skips_spaces);
        let (mut batch, mut fields) = (self.csv_header(), Vec::new());
        loop {
            let (lines_before, start) = (reader.lines_read(), reader.bytes_read());
            let line = first_line + lines_before;
            let place = |field: usize| match names.get(field) {
                Some(name) => format!("line {line}: column {name:?}"),
                None => format!("line {line}"),
            };
            let has_row = reader.read(&mut fields);
            if !has_row.map_err(|it| anyhow!("{}: {}", place(fields.len()), it.message))? {
                return Ok(batch);
            }
            if self.skips(&rows[start..reader.bytes_read()]) {
                // A batch of one column would take a blank line for a NULL.
                batch.extend((types.len() + self.folder_columns().count() > 1).then_some(b'\n'));
                continue;
            }
            ensure!(fields.len() >= names.len(), "{}: the row ends before it", place(fields.len()));
            let mut unnamed = fields[names.len()..].iter().flatten();
            ensure!(
                fields.len() <= width && unnamed.all(|field| field.trim_ascii().is_empty()),
                "line {line}: it has more fields than the header's {}",
                names.len()
            );
            let field = |at: usize| fields[at].as_deref().map(|it| self.layout.unguarded(it));
            for (column, &to) in self.columns.iter().zip(&types) {
                let place = || format!("line {line}: column {:?}", to.name);
                let text =
                    column.text(field, |it| self.is_given_as_null(it)).with_context(place)?;
                let respell = |it| self.respell(it, to, &|zone| hour_at(line, to.name, zone));
                let value = text.as_deref().map_or(Ok(None), respell);
                push_field(&mut batch, value.with_context(place)?.as_deref());
            }
            self.folder_columns().for_each(|it| push_field(&mut batch, it.spelled.as_deref()));
            end_row(&mut batch);
        }
    }

    /// The fields of some sound rows that are not loaded, by their columns, if a row may be a total.
    pub fn left_out_of(&self, rows: &[u8]) -> Vec<ArrayRef> {
        let is_loaded = |at| self.columns.iter().any(|it| it.field == at || it.clock == Some(at));
        let unloaded =
            (0..self.layout.names.len()).filter(|&at| self.may_have_totals && !is_loaded(at));
        let mut columns = Vec::from_iter(unloaded.map(|at| (at, StringBuilder::new())));
        let mut reader = CsvRecords::new(rows, self.layout.delimiter, self.layout.skips_spaces);
        let (mut start, mut fields) = (0, Vec::new());
        while !columns.is_empty() && reader.read(&mut fields).unwrap_or(false) {
            if !self.skips(&rows[start..reader.bytes_read()]) {
                for (at, texts) in &mut columns {
                    texts.append_option(fields.get(*at).and_then(Option::as_deref));
                }
            }
            start = reader.bytes_read();
        }
        columns.into_iter().map(|(_, mut texts)| Arc::new(texts.finish()) as ArrayRef).collect()
    }

    /// Lines of NDJSON that begin in `first_line` of the file.
    pub fn rewrite_json(
        &self,
        rows: &[u8],
        first_line: u64,
        table: &TableSpec,
        hour_at: HourAt,
    ) -> Result<Vec<u8>> {
        let mut batch = Vec::new();
        for (line, object) in (first_line..).zip(rows.split_inclusive(|&byte| byte == b'\n')) {
            let Some(members) = members(object) else {
                batch.extend(object);
                continue;
            };
            let mut written = Vec::new();
            for (name, value) in
                self.chosen_members(members).with_context(|| format!("line {line}"))?
            {
                let value = self.respell_json(&value, Field::of(table, &name), &|zone| {
                    hour_at(line, &name, zone)
                });
                let value = value.with_context(|| format!("line {line}: column {name:?}"))?;
                written.push(format!("{}:{value}", json!(name)));
            }
            let folders = self.folder_columns();
            written.extend(folders.map(|it| format!("{}:{}", json!(it.name), json!(it.spelled))));
            batch.extend(format!("{{{}}}\n", written.join(",")).bytes());
        }
        Ok(batch)
    }

    /// The names and the JSON of the columns that an object's members give.
    pub(super) fn chosen_members<'a>(
        &self,
        members: Vec<(String, &'a RawValue)>,
    ) -> Result<Vec<(String, Cow<'a, str>)>> {
        if self.choice.takes_all() {
            return Ok(members
                .into_iter()
                .map(|(name, value)| (name, value.get().into()))
                .collect());
        }
        let field = |at: usize| Some(members[at].1.get().trim_matches('"'));
        let member = |column: Chosen| {
            let json = match column.clock {
                None => members[column.field].1.get().into(),
                // The parts are the insides of JSON's strings, and keep their escapes.
                Some(_) => column
                    .text(field, |it| self.is_given_as_null(it))?
                    .map_or("null".into(), |it| format!("\"{it}\"").into()),
            };
            Ok((column.name, json))
        };
        self.choice
            .columns(&Vec::from_iter(members.iter().map(|it| &it.0)))?
            .into_iter()
            .map(member)
            .collect()
    }

    /// A column of text takes any JSON as it is written, and one of times takes a number in a format.
    fn respell_json(&self, json: &str, to: Field, hour: WhichHour) -> Result<String> {
        let text = match serde_json::from_str::<Option<String>>(json) {
            Ok(Some(text)) => text,
            Err(_) if json.starts_with('"') => return Ok(json.into()),
            Err(_) if to.is_text() => json.into(),
            Err(_) if to.column_type.arrow().is_temporal() && self.times.has_format_for(json) => {
                json.into()
            }
            _ if self.is_given_as_null(json) => return Ok("null".into()),
            _ => return Ok(json.into()),
        };
        Ok(json!(self.respell(&text, to, hour)?).to_string())
    }
}

/// Writes a field and a comma. Only NULL is without quotes.
fn push_field(batch: &mut Vec<u8>, value: Option<&str>) {
    for part in value.into_iter().flat_map(|value| value.split('"')) {
        batch.push(b'"');
        batch.extend_from_slice(part.as_bytes());
        batch.push(b'"');
    }
    batch.push(b',');
}

fn end_row(batch: &mut Vec<u8>) {
    batch.pop();
    batch.push(b'\n');
}

/// The members of a JSON object in their order, also those whose names are the same.
pub fn members(object: &[u8]) -> Option<Vec<(String, &RawValue)>> {
    struct Members;
    impl<'de> Visitor<'de> for Members {
        type Value = Vec<(String, &'de RawValue)>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| object.next_entry().transpose()).collect()
        }
    }
    let mut parser = serde_json::Deserializer::from_slice(object);
    parser.deserialize_map(Members).ok().filter(|_| parser.end().is_ok())
}
