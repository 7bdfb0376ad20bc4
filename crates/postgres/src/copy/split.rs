//! Cuts the bytes of a `COPY` into records and fields, by PostgreSQL's rules for each format.
//!
//! Each function reads one record from the front of its input. It gives `None` if the record may go
//! on in bytes that have yet to arrive, and is then called again with more.

use std::ops::Range;

use bytes::Buf;
use tallyfold_model::{Code, Error, Result};
use tallyfold_sql::{CopyFormat, CopyOptions};

/// One record, with its quotes and escapes undone.
#[derive(Default)]
pub struct Record {
    bytes: Vec<u8>,
    pub fields: Vec<Field>,
}

pub struct Field {
    range: Range<usize>,
    /// Whether it is written exactly as NULL is.
    pub is_null: bool,
    pub is_quoted: bool,
}

/// What was at the front of the input, and how many bytes it took.
pub enum Split {
    Record(usize),
    /// The mark after the last record.
    End(usize),
}

pub fn malformed(why: impl Into<String>) -> Error {
    Error::new(Code::BadRow, why)
}

impl Record {
    pub fn value(&self, field: &Field) -> &[u8] {
        &self.bytes[field.range.clone()]
    }

    /// Reads the first record of `input`, which is not empty. No more bytes follow if `is_last`.
    pub fn read(
        &mut self,
        input: &[u8],
        is_last: bool,
        options: &CopyOptions,
    ) -> Result<Option<Split>> {
        self.bytes.clear();
        self.fields.clear();
        if options.format == CopyFormat::Binary {
            return self.read_binary(input, is_last);
        }
        match input {
            [b'\\', b'.', b'\n', ..] => return Ok(Some(Split::End(3))),
            [b'\\', b'.', b'\r', b'\n', ..] => return Ok(Some(Split::End(4))),
            b"\\." if is_last => return Ok(Some(Split::End(2))),
            _ => {}
        }
        let mut at = 0;
        loop {
            let start = self.bytes.len();
            let read = match options.format {
                CopyFormat::Csv => self.read_csv_field(&input[at..], is_last, options),
                _ => self.read_text_field(&input[at..], is_last, options),
            };
            let Some((length, is_quoted)) = read? else { return Ok(None) };
            let is_null = input[at..at + length] == *options.null.as_bytes();
            self.add_field(Field { range: start..self.bytes.len(), is_null, is_quoted })?;
            at += length;
            match input[at..] {
                [] | [b'\r'] if !is_last => return Ok(None),
                [] => return Ok(Some(Split::Record(at))),
                [b'\r', b'\n', ..] => return Ok(Some(Split::Record(at + 2))),
                [b'\n', ..] | [b'\r'] => return Ok(Some(Split::Record(at + 1))),
                [b'\r', ..] => {
                    return Err(malformed("a carriage return must be escaped or in quotes"));
                }
                _ => at += 1,
            }
        }
    }

    /// No table is this wide, and a line of delimiters must not take many times its own size.
    fn add_field(&mut self, field: Field) -> Result<()> {
        if self.fields.len() > i16::MAX as usize {
            return Err(malformed("there is data after the last column"));
        }
        self.fields.push(field);
        Ok(())
    }

    /// Copies bytes up to the first that `stops`, and gives the position of that one.
    fn copy_until(&mut self, input: &[u8], from: usize, stops: impl Fn(u8) -> bool) -> usize {
        let rest = &input[from..];
        let length = rest.iter().position(|&byte| stops(byte)).unwrap_or(rest.len());
        self.bytes.extend_from_slice(&rest[..length]);
        from + length
    }

    /// Gives the field's length in the input, and that it has no quotes.
    fn read_text_field(
        &mut self,
        input: &[u8],
        is_last: bool,
        options: &CopyOptions,
    ) -> Result<Option<(usize, bool)>> {
        let stops = |byte| byte == options.delimiter || matches!(byte, b'\\' | b'\n' | b'\r');
        let mut at = 0;
        loop {
            at = self.copy_until(input, at, stops);
            match &input[at..] {
                [b'\\'] if !is_last => return Ok(None),
                [b'\\'] => return Err(malformed("the data ends with a backslash")),
                [b'\\', b'.'] | [b'\\', b'.', b'\r'] if !is_last => return Ok(None),
                [b'\\', b'.', ..] => {
                    return Err(malformed(
                        "the mark that ends the data must have a line of its own",
                    ));
                }
                [b'\\', escape @ ..] => {
                    let (byte, length) = unescaped(escape);
                    self.bytes.push(byte);
                    at += 1 + length;
                }
                _ => return Ok(Some((at, false))),
            }
        }
    }

    /// Gives the field's length in the input, and whether any of it is in quotes.
    fn read_csv_field(
        &mut self,
        input: &[u8],
        is_last: bool,
        options: &CopyOptions,
    ) -> Result<Option<(usize, bool)>> {
        let CopyOptions { delimiter, quote, escape, .. } = *options;
        let stops = |byte| byte == delimiter || byte == quote || matches!(byte, b'\n' | b'\r');
        let mut at = 0;
        let mut is_quoted = false;
        loop {
            at = self.copy_until(input, at, stops);
            if input.get(at) != Some(&quote) {
                return Ok(Some((at, is_quoted)));
            }
            is_quoted = true;
            at += 1;
            loop {
                at = self.copy_until(input, at, |byte| byte == quote || byte == escape);
                match input[at..] {
                    [] | [_] if !is_last => return Ok(None),
                    [] => return Err(malformed("a quoted value does not end")),
                    [first, next, ..] if first == escape && (next == quote || next == escape) => {
                        self.bytes.push(next);
                        at += 2;
                    }
                    [first, ..] if first == quote => break at += 1,
                    [first, ..] => {
                        self.bytes.push(first);
                        at += 1;
                    }
                }
            }
        }
    }

    fn read_binary(&mut self, input: &[u8], is_last: bool) -> Result<Option<Split>> {
        let cut_short =
            || if is_last { Err(malformed("the data ends within a row")) } else { Ok(None) };
        let mut rest = input;
        let Ok(count) = rest.try_get_i16() else { return cut_short() };
        if count == -1 {
            return Ok(Some(Split::End(size_of::<i16>())));
        }
        for _ in 0..count {
            let Ok(length) = rest.try_get_i32() else { return cut_short() };
            if length < -1 {
                return Err(malformed("a value has a negative length"));
            }
            let Some(value) = rest.split_off(..length.max(0) as usize) else { return cut_short() };
            let range = self.bytes.len()..self.bytes.len() + value.len();
            self.bytes.extend_from_slice(value);
            self.add_field(Field { range, is_null: length == -1, is_quoted: false })?;
        }
        Ok(Some(Split::Record(input.len() - rest.len())))
    }
}

/// The byte that the text after a backslash stands for, and how much of that text it takes.
fn unescaped(text: &[u8]) -> (u8, usize) {
    let number = |digits: &[u8], most: usize, radix: u32| {
        let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        let (value, count) = digits.fold((0, 0), |(sum, count), it| (sum * radix + it, count + 1));
        (value as u8, count)
    };
    match text {
        [b'0'..=b'7', ..] => number(text, 3, 8),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (value, count) = number(&text[1..], 2, 16);
            (value, count + 1)
        }
        [b'b', ..] => (0x08, 1),
        [b'f', ..] => (0x0c, 1),
        [b'n', ..] => (b'\n', 1),
        [b'r', ..] => (b'\r', 1),
        [b't', ..] => (b'\t', 1),
        [b'v', ..] => (0x0b, 1),
        _ => (text[0], 1),
    }
}
