//! CSV as in RFC 4180, with a header row.
//!
//! The fields are split here because the CSV libraries do not say whether a field was quoted, and
//! that is all that tells NULL from empty text.

use std::borrow::Cow;

use arrow::array::ArrayRef;
use memchr::{memchr, memchr_iter, memchr3};
use tallyfold_model::{Result, TableSpec};

use super::{
    Budget, Matcher, bad, builder::ColumnBuilder, not_utf8, place_of, utf8_prefix,
    without_byte_order_mark,
};

pub(super) fn read(table: &TableSpec, body: &[u8], mut budget: Budget) -> Result<Vec<ArrayRef>> {
    let mut builders: Vec<_> = table.columns.iter().map(ColumnBuilder::new).collect();
    let body = without_byte_order_mark(body);
    let mut fields = Fields::new(body, b',');
    let text = fields.rest;
    // Most likely the client has lost the body. Saving no rows would use up the batch's identity.
    if fields.is_at_end() {
        return Err(bad("the body is empty: a CSV batch needs at least its header"));
    }
    let header = Header::read(table, &mut fields).map_err(|e| e.at("the header (line 1)"))?;
    let mut row = 0;
    while !fields.is_at_end() {
        // Under a header of one column, a blank line is a NULL.
        if header.present.len() > 1 && fields.take_line_end() {
            continue;
        }
        row += 1;
        let before = &body[..text.len() - fields.rest.len()];
        budget.spend_rows(1)?;
        header.read_row(&mut fields, &mut builders, &mut budget).map_err(|error| {
            let line = 1 + memchr_iter(b'\n', before).count();
            error.at(format_args!("row {row} (line {line})"))
        })?;
    }
    Ok(builders.into_iter().map(ColumnBuilder::finish).collect())
}

struct Header<'a> {
    table: &'a TableSpec,
    /// The table's position for each field of a row.
    present: Vec<usize>,
    absent: Vec<usize>,
}

impl<'a> Header<'a> {
    fn read(table: &'a TableSpec, fields: &mut Fields) -> Result<Self> {
        let (mut matcher, mut present) = (Matcher::new(table), Vec::new());
        loop {
            let field = fields.next()?;
            let name = field.value.unwrap_or_default();
            present.push(matcher.position(&name)?);
            if field.ends_row {
                return Ok(Self { table, present, absent: matcher.finish()? });
            }
        }
    }

    fn read_row(
        &self,
        fields: &mut Fields,
        builders: &mut [ColumnBuilder],
        budget: &mut Budget,
    ) -> Result<()> {
        let mut ended = false;
        for &at in &self.present {
            let place = || place_of(&self.table.columns[at]);
            if ended {
                return Err(bad("the row ends before it").at(place()));
            }
            let field = fields.next().map_err(|error| error.at(place()))?;
            match field.value {
                Some(value) => builders[at].push(&value, budget)?,
                None => builders[at].push_null()?,
            }
            ended = field.ends_row;
        }
        if !ended {
            let width = self.present.len();
            return Err(bad(format_args!("it has more fields than the header's {width}")));
        }
        self.absent
            .iter()
            .try_for_each(|&at| builders[at].push_absent(self.table.rules(at), budget))
    }
}

/// Splits CSV as a batch is split, but by any delimiter.
pub struct CsvRecords<'a> {
    fields: Fields<'a>,
    skips_spaces: bool,
    bytes_read: usize,
    lines_read: u64,
}

impl<'a> CsvRecords<'a> {
    /// The delimiter is ASCII. With `skips_spaces`, those at the start of a field are no part of it.
    pub fn new(text: &'a [u8], delimiter: u8, skips_spaces: bool) -> Self {
        Self { fields: Fields::new(text, delimiter), skips_spaces, bytes_read: 0, lines_read: 0 }
    }

    /// Fills `record` with the next one's fields, of which NULL is `None`, and says whether there was
    /// one. After an error it has the fields before the bad one.
    pub fn read(&mut self, record: &mut Vec<Option<Cow<'a, str>>>) -> Result<bool> {
        record.clear();
        let before = self.fields.rest;
        let mut has_ended = self.fields.is_at_end();
        while !has_ended {
            while self.skips_spaces && self.fields.take(' ') {}
            let field = self.fields.next()?;
            record.push(field.value);
            has_ended = field.ends_row;
        }
        let read = &before.as_bytes()[..before.len() - self.fields.rest.len()];
        self.bytes_read += read.len();
        self.lines_read += memchr_iter(b'\n', read).count() as u64;
        Ok(!record.is_empty())
    }

    /// Where the next record begins.
    pub fn bytes_read(&self) -> usize {
        self.bytes_read
    }

    /// How many lines come before the next record.
    pub fn lines_read(&self) -> u64 {
        self.lines_read
    }
}

struct Fields<'a> {
    delimiter: u8,
    /// What is left of the body, as far as that is UTF-8. One check of it all is far faster than one
    /// for each field.
    rest: &'a str,
    /// Whether bytes that are not UTF-8 follow.
    is_cut_short: bool,
}

struct Field<'a> {
    value: Option<Cow<'a, str>>,
    ends_row: bool,
}

impl<'a> Fields<'a> {
    fn new(body: &'a [u8], delimiter: u8) -> Self {
        let rest = utf8_prefix(body);
        Self { delimiter, rest, is_cut_short: rest.len() < body.len() }
    }

    fn is_at_end(&self) -> bool {
        self.rest.is_empty() && !self.is_cut_short
    }

    #[inline(always)]
    fn next(&mut self) -> Result<Field<'a>> {
        let value = if self.take('"') {
            Some(self.rest_of_quoted()?)
        } else {
            let end = match memchr3(self.delimiter, b'\n', b'\r', self.rest.as_bytes()) {
                None if self.is_cut_short => return Err(not_utf8()),
                end => end.unwrap_or(self.rest.len()),
            };
            let value;
            (value, self.rest) = self.rest.split_at(end);
            (!value.is_empty()).then_some(value.into())
        };
        let ends_row = self.rest.as_bytes().first() != Some(&self.delimiter);
        self.rest = &self.rest[usize::from(!ends_row)..];
        if ends_row && !self.is_at_end() && !self.take_line_end() {
            return Err(bad("a comma or the line's end must follow the field"));
        }
        Ok(Field { value, ends_row })
    }

    fn rest_of_quoted(&mut self) -> Result<Cow<'a, str>> {
        let mut value = Cow::Borrowed(self.until_quote()?);
        while self.take('"') {
            value.to_mut().push('"');
            value.to_mut().push_str(self.until_quote()?);
        }
        Ok(value)
    }

    fn until_quote(&mut self) -> Result<&'a str> {
        let end = memchr(b'"', self.rest.as_bytes()).ok_or_else(|| match self.is_cut_short {
            true => not_utf8(),
            false => bad("the body ends inside quotes"),
        })?;
        let text = &self.rest[..end];
        self.rest = &self.rest[end + 1..];
        Ok(text)
    }

    #[inline(always)]
    fn take_line_end(&mut self) -> bool {
        let rest = self.rest.strip_prefix('\n').or_else(|| self.rest.strip_prefix("\r\n"));
        rest.map(|rest| self.rest = rest).is_some()
    }

    #[inline(always)]
    fn take(&mut self, prefix: char) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }
}
