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
    let text = utf8_prefix(body);
    let mut fields = Fields { rest: text, is_cut_short: text.len() < body.len() };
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
        self.absent.iter().try_for_each(|&at| builders[at].push_null())
    }
}

struct Fields<'a> {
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
    fn is_at_end(&self) -> bool {
        self.rest.is_empty() && !self.is_cut_short
    }

    #[inline(always)]
    fn next(&mut self) -> Result<Field<'a>> {
        let value = if self.take('"') {
            Some(self.rest_of_quoted()?)
        } else {
            let end = match memchr3(b',', b'\n', b'\r', self.rest.as_bytes()) {
                None if self.is_cut_short => return Err(not_utf8()),
                end => end.unwrap_or(self.rest.len()),
            };
            let value;
            (value, self.rest) = self.rest.split_at(end);
            (!value.is_empty()).then_some(value.into())
        };
        let ends_row = !self.take(',');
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
