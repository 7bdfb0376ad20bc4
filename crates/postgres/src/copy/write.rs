//! Rows as the messages of a `COPY … TO STDOUT`: one `CopyData` for each, as drivers expect.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, StringArray},
    datatypes::DataType,
};
use bytes::BufMut;
use pgwire::messages::copy::MESSAGE_TYPE_BYTE_COPY_DATA;
use tallyfold_model::{Code, Error, Result, time::Zone};
use tallyfold_query::EncodedRows;
use tallyfold_sql::{CopyFormat, CopyHeader, CopyOptions, OutputColumn, client_text};

use super::SIGNATURE;
use crate::value;

/// The type of a message, and its length.
const FRAME_BYTES: usize = 1 + size_of::<i32>();

#[derive(Clone)]
pub struct RowWriter {
    options: CopyOptions,
    names: Arc<[String]>,
    /// As [`value::rows`] takes them.
    pub forms: Arc<[(DataType, bool)]>,
    is_always_quoted: Arc<[bool]>,
    /// For each byte, whether a value that has it needs quotes or escapes.
    is_special: Arc<[bool; 256]>,
    zone: Zone,
}

impl RowWriter {
    pub fn new(options: CopyOptions, columns: &[OutputColumn], zone: Zone) -> Result<Self> {
        let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
        let is_always_quoted = options.force_quote.among(&names)?.into();
        let is_binary = options.format == CopyFormat::Binary;
        let forms = columns.iter().map(|column| (column.sql_type.clone(), is_binary)).collect();
        let is_special = |byte| match options.format {
            CopyFormat::Csv => [options.delimiter, options.quote, b'\n', b'\r'].contains(&byte),
            _ => byte == options.delimiter || matches!(byte, 0x08..=b'\r' | b'\\'),
        };
        Ok(Self {
            is_special: Arc::new(std::array::from_fn(|byte| is_special(byte as u8))),
            options,
            forms,
            names: names.into_iter().map(Into::into).collect(),
            is_always_quoted,
            zone,
        })
    }

    /// The message with the columns' names, if one was asked for.
    pub fn header_line(&self) -> Result<Vec<u8>> {
        let mut out = Vec::new();
        if self.options.header != CopyHeader::Absent {
            let names = self.names.iter().map(|name| (Some(name.as_str()), false));
            message(&mut out, |out| self.line(names, out))?;
        }
        Ok(out)
    }

    /// What the binary format has before its first row: its signature, no flags and no extension.
    pub fn preamble(&self) -> Vec<u8> {
        match self.options.format {
            CopyFormat::Binary => [SIGNATURE, &[0; 8]].concat(),
            _ => Vec::new(),
        }
    }

    /// The message that ends the binary format.
    pub fn trailer(&self) -> Vec<u8> {
        let mut out = Vec::new();
        if self.options.format == CopyFormat::Binary {
            message(&mut out, |out| out.put_i16(-1)).expect("it is short");
        }
        out
    }

    pub fn rows(&self, batch: &RecordBatch) -> Result<EncodedRows> {
        if self.options.format == CopyFormat::Binary {
            // A row is laid out as in the extended protocol.
            return value::rows(batch, &self.forms, &self.zone, MESSAGE_TYPE_BYTE_COPY_DATA);
        }
        let text = |(column, (sql_type, _)): (_, &(_, _))| {
            client_text(column, sql_type, &self.zone).map_err(value::unwritable)
        };
        let columns: Vec<StringArray> =
            batch.columns().iter().zip(&*self.forms).map(text).collect::<Result<_>>()?;
        let mut cursors = Vec::from_iter(columns.iter().map(StringArray::iter));
        EncodedRows::write(batch.num_rows(), |_, out| {
            let values = cursors.iter_mut().map(|cursor| cursor.next().flatten());
            message(out, |out| self.line(values.zip(self.is_always_quoted.iter().copied()), out))
        })
    }

    /// Each value comes with whether it must be in quotes.
    fn line<'a>(&self, values: impl Iterator<Item = (Option<&'a str>, bool)>, out: &mut Vec<u8>) {
        for (at, (value, is_quoted)) in values.enumerate() {
            out.extend((at > 0).then_some(self.options.delimiter));
            match (value, self.options.format) {
                (None, _) => out.extend(self.options.null.as_bytes()),
                (Some(value), CopyFormat::Csv) => self.csv_value(value, is_quoted, out),
                (Some(value), _) => self.text_value(value, out),
            }
        }
        out.push(b'\n');
    }

    fn is_plain(&self, value: &str) -> bool {
        !value.bytes().fold(false, |any, byte| any | self.is_special[usize::from(byte)])
    }

    fn text_value(&self, value: &str, out: &mut Vec<u8>) {
        if self.is_plain(value) {
            return out.extend(value.as_bytes());
        }
        for byte in value.bytes() {
            match byte {
                0x08 => out.extend(b"\\b"),
                0x0c => out.extend(b"\\f"),
                b'\n' => out.extend(b"\\n"),
                b'\r' => out.extend(b"\\r"),
                b'\t' => out.extend(b"\\t"),
                0x0b => out.extend(b"\\v"),
                _ if byte == b'\\' || byte == self.options.delimiter => out.extend([b'\\', byte]),
                _ => out.push(byte),
            }
        }
    }

    fn csv_value(&self, value: &str, is_quoted: bool, out: &mut Vec<u8>) {
        let CopyOptions { quote, escape, .. } = self.options;
        let needs_quotes = is_quoted
            || value == self.options.null
            || value == "\\." && self.names.len() == 1
            || !self.is_plain(value);
        if !needs_quotes {
            return out.extend(value.as_bytes());
        }
        out.push(quote);
        for byte in value.bytes() {
            out.extend((byte == quote || byte == escape).then_some(escape));
            out.push(byte);
        }
        out.push(quote);
    }
}

/// A `CopyData` message with some bytes put before its contents.
pub fn prefixed(prefix: &[u8], original: &[u8]) -> Result<Vec<u8>> {
    let mut out = Vec::new();
    message(&mut out, |out| out.extend([prefix, &original[FRAME_BYTES..]].concat()))?;
    Ok(out)
}

fn message(out: &mut Vec<u8>, write_contents: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
    out.put_u8(MESSAGE_TYPE_BYTE_COPY_DATA);
    let start = out.len();
    out.put_i32(0);
    write_contents(out);
    let length = i32::try_from(out.len() - start);
    let length =
        length.map_err(|_| Error::new(Code::TooLarge, "a row is too long for a message"))?;
    out[start..][..size_of::<i32>()].copy_from_slice(&length.to_be_bytes());
    Ok(())
}
