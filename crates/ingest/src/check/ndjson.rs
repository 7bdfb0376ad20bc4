//! One JSON object a line.
//!
//! Numbers are parsed from their own text, never by way of a double, so they keep all their digits.
//! A string may spell a value of any type, which is how JSON carries times, `"NaN"` and `"Infinity"`.

use std::{borrow::Cow, fmt};

use arrow::array::ArrayRef;
use memchr::{memchr, memchr_iter};
use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::{
    de::{Read, SliceRead, StrRead},
    value::RawValue,
};
use tallyfold_model::{ColumnType, Error, Result, TableSpec};

use super::{
    Budget, Matcher, bad,
    builder::{ColumnBuilder, misfit},
    place_of, utf8_prefix, without_byte_order_mark,
};

pub(super) fn read(table: &TableSpec, body: &[u8], budget: Budget) -> Result<Vec<ArrayRef>> {
    let builders = table.columns.iter().map(ColumnBuilder::new).collect();
    let mut rows = Rows { table, matcher: Matcher::new(table), builders, budget, refusal: None };
    let body = without_byte_order_mark(body);
    let text = utf8_prefix(body);
    let mut start = 0;
    let mut row = 0;
    for (line, end) in (1..).zip(memchr_iter(b'\n', body).chain([body.len()])) {
        let place = std::mem::replace(&mut start, end + 1)..end;
        if body[place.clone()].trim_ascii().is_empty() {
            continue;
        }
        row += 1;
        // Given bytes, the parser checks each string for UTF-8, and so finds the column at fault.
        let pushed = match text.get(place.clone()) {
            Some(json) => rows.push(StrRead::new(json)),
            None => rows.push(SliceRead::new(&body[place])),
        };
        pushed.map_err(|error| error.at(format_args!("row {row} (line {line})")))?;
    }
    Ok(rows.builders.into_iter().map(ColumnBuilder::finish).collect())
}

struct Rows<'a> {
    table: &'a TableSpec,
    matcher: Matcher<'a>,
    builders: Vec<ColumnBuilder<'a>>,
    budget: Budget,
    /// Why the object was left unfinished. A visitor can return only the parser's own errors.
    refusal: Option<Error>,
}

/// A string that is borrowed from the body unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Rows<'_> {
    fn push<'de>(&mut self, json: impl Read<'de>) -> Result<()> {
        self.budget.spend_rows(1)?;
        let mut parser = serde_json::Deserializer::new(json);
        let parsed = parser.deserialize_map(&mut *self).and_then(|()| parser.end());
        if let Some(refusal) = self.refusal.take() {
            return Err(refusal);
        }
        parsed.map_err(not_json)?;
        self.matcher.finish()?.into_iter().try_for_each(|at| {
            self.builders[at].push_absent(self.table.rules(at), &mut self.budget)
        })
    }

    fn push_member(&mut self, name: &str, json: serde_json::Result<&RawValue>) -> Result<()> {
        use ColumnType::{BigInt, Boolean, Decimal, Double, Int};
        let at = self.matcher.position(name)?;
        let (column, builder) = (&self.table.columns[at], &mut self.builders[at]);
        let malformed = |error| not_json(error).at(place_of(column));
        let json = json.map_err(malformed)?.get();
        match (json.bytes().next(), column.column_type) {
            (Some(b'n'), _) => builder.push_null(),
            (Some(b'"'), _) if memchr(b'\\', json.as_bytes()).is_none() => {
                builder.push(&json[1..json.len() - 1], &mut self.budget)
            }
            (Some(b'"'), _) => {
                let Text(text) = serde_json::from_str(json).map_err(malformed)?;
                builder.push(&text, &mut self.budget)
            }
            (Some(b't' | b'f'), Boolean)
            | (Some(b'-' | b'0'..=b'9'), Int | BigInt | Decimal { .. } | Double) => {
                builder.push(json, &mut self.budget)
            }
            _ => Err(misfit(column, json)),
        }
    }
}

impl<'de> Visitor<'de> for &mut Rows<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some(Text(name)) = members.next_key()? {
            let json = members.next_value().map_err(serde::de::Error::custom);
            if let Err(refusal) = self.push_member(&name, json) {
                self.refusal = Some(refusal);
                break;
            }
        }
        Ok(())
    }
}

fn not_json(error: serde_json::Error) -> Error {
    // The parser is shown one line at a time, so its own count of lines would mislead.
    let what: String =
        error.to_string().replace("line 1 column", "byte").chars().take(200).collect();
    bad(format_args!("bad JSON: {what}"))
}
