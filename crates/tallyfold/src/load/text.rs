//! The rows of CSV and NDJSON. Only their ends are found here; their fields are read in the check.

use std::{
    io::{BufRead, Read},
    ops::Range,
    sync::Arc,
};

use anyhow::{Result, ensure};
use tallyfold_ingest::Format;

use super::{
    content,
    dialect::{Dialect, Layout},
    piece::{Piece, Rows},
};

/// Keeps a quote that is never closed from drawing the whole file into memory.
const LONGEST_ROW_BYTES: usize = 16 << 20;

pub struct Text<R> {
    reader: R,
    format: Format,
    dialect: Arc<Dialect>,
    /// As a batch has it, in place of the file's own.
    header: Vec<u8>,
    /// The line of the first row since the last piece that has nothing but delimiters.
    empty_row: Option<u64>,
    /// The header, and the lines since the last piece.
    body: Vec<u8>,
    /// The numbers of those lines in the file.
    lines: Range<u64>,
    /// The line in which the last record begins.
    record_line: u64,
    /// The same for each row since the last piece.
    row_lines: Vec<u64>,
    /// The length of a row that was read ahead.
    ahead: Option<usize>,
    /// Where in the body the row begins that was last passed over.
    last_row_at: usize,
    /// Whatever is written after the end has been seen may begin in the middle of a line.
    has_ended: bool,
}

/// Where in a field of CSV a byte stands. A quote opens only at a field's start.
#[derive(Clone, Copy, PartialEq)]
enum Within {
    Start,
    Bare,
    Quotes,
}

impl Within {
    /// A closing quote leads back to `Start`, so that a doubled quote opens again.
    fn after(self, byte: u8, layout: &Layout) -> Self {
        match (self, byte) {
            (Self::Quotes, b'"') => Self::Start,
            (Self::Quotes, _) | (Self::Start, b'"') => Self::Quotes,
            _ if byte == layout.delimiter => Self::Start,
            (Self::Start, b' ') if layout.skips_spaces => Self::Start,
            _ => Self::Bare,
        }
    }
}

impl<R: BufRead> Text<R> {
    pub fn new(mut reader: R, dialect: Arc<Dialect>) -> Result<Self> {
        let mark = "\u{feff}".as_bytes();
        if reader.fill_buf()?.starts_with(mark) {
            reader.consume(mark.len());
        }
        let Layout { title_lines, has_header, .. } = dialect.layout;
        for _ in 0..title_lines {
            if reader.skip_until(b'\n')? == 0 {
                break;
            }
        }
        let is_csv = dialect.format == content::Format::Csv;
        let mut text = Self {
            reader,
            format: if is_csv { Format::Csv } else { Format::Ndjson },
            header: dialect.csv_header(),
            dialect,
            empty_row: None,
            body: Vec::new(),
            lines: 0..title_lines.saturating_add(1),
            record_line: 0,
            row_lines: Vec::new(),
            ahead: None,
            last_row_at: 0,
            has_ended: false,
        };
        if is_csv && has_header {
            text.read_record()?;
            let is_read = !text.header.is_empty() || text.body.trim_ascii().is_empty();
            ensure!(is_read, "the header has no names, or a quote that is out of place");
        }
        text.body.clone_from(&text.header);
        text.lines.start = text.lines.end;
        Ok(text)
    }

    /// Adds a line to the body, and more while a quote is open. Gives their length, 0 at the end.
    fn read_record(&mut self) -> Result<usize> {
        let (start, line, mut within) = (self.body.len(), self.lines.end, Within::Start);
        while !self.has_ended {
            let mut bounded = (&mut self.reader).take(LONGEST_ROW_BYTES as u64);
            let read = bounded.read_until(b'\n', &mut self.body)?;
            let length = self.body.len() - start;
            ensure!(
                length < LONGEST_ROW_BYTES,
                "line {line}: the row is over 16 MiB long; is a quote left open?"
            );
            self.lines.end += u64::from(read > 0);
            let added = &self.body[self.body.len() - read..];
            self.has_ended = !added.ends_with(b"\n");
            if self.format == Format::Csv && added.contains(&b'"') {
                within = added
                    .iter()
                    .fold(within, |within, &byte| within.after(byte, &self.dialect.layout));
            }
            if within != Within::Quotes {
                break;
            }
        }
        self.record_line = line;
        Ok(self.body.len() - start)
    }

    fn read_row(&mut self) -> Result<Option<usize>> {
        while let length @ 1.. = self.read_record()? {
            let record = &self.body[self.body.len() - length..];
            let is_blank = match self.format {
                Format::Csv => self.dialect.skips(record),
                _ => record.trim_ascii().is_empty(),
            };
            if !is_blank {
                return Ok(Some(length));
            }
        }
        Ok(None)
    }
}

impl<R: BufRead + Send> Rows for Text<R> {
    fn first_row(&mut self) -> Result<Option<Vec<u8>>> {
        self.ahead = self.read_row()?;
        Ok(self.ahead.map(|length| self.body[self.body.len() - length..].trim_ascii().into()))
    }

    fn advance(&mut self) -> Result<Option<usize>> {
        let length =
            self.ahead.take().map_or_else(|| self.read_row(), |length| Ok(Some(length)))?;
        let Some(length) = length else { return Ok(None) };
        self.last_row_at = self.body.len() - length;
        self.row_lines.push(self.record_line);
        if self.format == Format::Csv && self.dialect.is_empty_row(&self.body[self.last_row_at..]) {
            self.empty_row.get_or_insert(self.lines.end - 1);
        }
        Ok(Some(length))
    }

    fn is_at_open_line(&mut self) -> Result<bool> {
        if self.ahead.is_none() {
            self.ahead = self.read_row()?;
        }
        Ok(self.format == Format::Csv && self.ahead.is_some() && !self.body.ends_with(b"\n"))
    }

    fn take(&mut self, rows: Range<u64>) -> Result<Piece> {
        let ahead = self.body.split_off(self.body.len() - self.ahead.unwrap_or(0));
        let lines_ahead = ahead.split_inclusive(|&byte| byte == b'\n').count() as u64;
        let body = std::mem::replace(&mut self.body, [&self.header[..], &ahead].concat()).into();
        let places = self.lines.start..self.lines.end - lines_ahead;
        self.lines.start = places.end;
        Ok(Piece {
            rows,
            format: self.format,
            dialect: self.dialect.clone(),
            body,
            places,
            lines: std::mem::take(&mut self.row_lines),
            header_bytes: self.header.len(),
            last_row_at: self.last_row_at,
            empty_row: self.empty_row.take(),
            turn: None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::input::Input;

    fn dialect_of(csv: &str) -> Arc<Dialect> {
        Input::of_bytes(csv.as_bytes()).unwrap().dialect
    }

    fn row_lengths(csv: &str) -> Vec<usize> {
        let mut text = Text::new(csv.as_bytes(), dialect_of(csv)).unwrap();
        std::iter::from_fn(|| text.advance().unwrap()).collect()
    }

    #[test]
    fn a_row_ends_at_a_line_end_outside_quotes() {
        let rows = ["1,\"a\nb\"\n", "2,5\" nail\r\n", "\"\"\"\n\n\",\"\"\n", "4,last"];
        let csv = format!("\u{feff}\"n\n\",s\n\n{}", rows.concat());
        assert_eq!(row_lengths(&csv), rows.map(str::len));
    }

    #[test]
    fn the_rest_of_a_line_that_is_written_later_is_no_row() {
        /// An empty part is an end of the file, after which it grows.
        struct Growing(std::array::IntoIter<&'static [u8], 3>);
        impl Read for Growing {
            fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
                self.0.next().unwrap_or_default().read(buffer)
            }
        }
        let file = Growing([&b"n\n25"[..], b"", b"00\n"].into_iter());
        let mut text = Text::new(std::io::BufReader::new(file), dialect_of("n\n")).unwrap();
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| text.advance().unwrap())), [2]);
    }

    #[test]
    fn a_json_array_over_several_lines_is_no_csv() {
        for array in ["[\n  {\"a\": 1}\n]\n", "[ {\r\n\"a\": 1\r\n} ]", "[{\"a\": 1}\n]"] {
            assert!(Input::of_bytes(array.as_bytes()).is_err(), "{array}");
        }
        assert_eq!(row_lengths("[a],[b]\n1,2\n"), [4]);
    }

    #[test]
    fn a_blank_line_is_a_row_only_under_one_column() {
        assert_eq!(row_lengths("a,b\n1,2\n\n3,4\n").len(), 2);
        assert_eq!(row_lengths("\"a,b\"\n1\n\n3\n").len(), 3);
    }
}
