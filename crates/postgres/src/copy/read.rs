//! From the bytes of a `COPY … FROM STDIN` to columns.
//!
//! Values that came as text stay text here. They are parsed and checked as those of any batch are,
//! but a timestamp is first read as an `INSERT` would read it.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{
        ArrayRef, BinaryArray, BinaryBuilder, BooleanArray, PrimitiveArray, RecordBatch,
        StringArray,
    },
    datatypes::{
        ArrowPrimitiveType, Date32Type, Float64Type, Int32Type, Int64Type, TimestampMicrosecondType,
    },
};
use bytes::{Buf, BytesMut};
use tallyfold_model::{
    Code, Column, ColumnRules, ColumnType, Error, Reason, Result, TableSpec,
    time::{DAY, Source, Written, Zone, clock_text, parse_instant_in, parse_wall_clock},
};
use tallyfold_sql::{CopyFormat, CopyHeader, CopyOptions};

use super::{
    SIGNATURE,
    split::{Record, Split, malformed},
};
use crate::{
    parameter,
    value::{EPOCH_DAYS, EPOCH_MICROS},
};

/// About so many bytes are read at a time.
const PIECE_BYTES: usize = 512 << 10;
/// A row is held whole until its end has arrived.
const LONGEST_ROW_BYTES: usize = 16 << 20;
/// The flags of a binary `COPY` that a reader must understand. None is in use.
const CRITICAL_FLAGS: u32 = 0xffff_0000;

/// Takes bytes in pieces of any size, and gives the rows that they have completed.
pub struct RowReader {
    options: CopyOptions,
    columns: Vec<Column>,
    is_never_null: Vec<bool>,
    is_null_even_in_quotes: Vec<bool>,
    waiting: BytesMut,
    /// It grows while one row is longer than a piece, so that such a row is not read again and again.
    enough_bytes: usize,
    stage: Stage,
    rows_read: usize,
    /// The zone of a time that names none.
    zone: Zone,
    /// What the table declares of each column, by its name.
    rules: BTreeMap<String, ColumnRules>,
}

#[derive(PartialEq)]
enum Stage {
    Header,
    Rows,
    Ended,
}

impl RowReader {
    pub(super) fn new(options: CopyOptions, columns: Vec<Column>) -> Result<Self> {
        let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
        let has_header =
            options.format == CopyFormat::Binary || options.header != CopyHeader::Absent;
        Ok(Self {
            is_never_null: options.force_not_null.among(&names)?,
            is_null_even_in_quotes: options.force_null.among(&names)?,
            options,
            columns,
            waiting: BytesMut::new(),
            enough_bytes: PIECE_BYTES,
            stage: if has_header { Stage::Header } else { Stage::Rows },
            rows_read: 0,
            zone: Zone::UTC,
            rules: BTreeMap::new(),
        })
    }

    pub(super) fn for_table(self, table: &TableSpec, zone: Zone) -> Self {
        let rules =
            table.shown().into_iter().map(|(at, it)| (it.name.clone(), table.rules(at).clone()));
        Self { zone, rules: rules.collect(), ..self }
    }

    /// Rows after the end mark are an error, where PostgreSQL would drop them in silence.
    pub(super) fn push(&mut self, bytes: &[u8]) -> Result<()> {
        self.waiting.extend_from_slice(bytes);
        if self.stage == Stage::Ended { self.check_nothing_follows() } else { Ok(()) }
    }

    pub(super) fn waiting_bytes(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn has_enough(&self) -> bool {
        self.waiting.len() >= self.enough_bytes
    }

    /// The rows that are complete. No more bytes will come if `is_last`.
    pub(super) fn take(&mut self, is_last: bool) -> Result<RecordBatch> {
        let rows_before = self.rows_read;
        let mut builders =
            Vec::from_iter(self.columns.iter().map(|_| BinaryBuilder::with_capacity(0, 0)));
        if self.stage == Stage::Header {
            self.read_header(is_last)?;
        }
        let read = self.read_rows(&mut builders, is_last);
        read.map_err(|error| error.at(format_args!("row {}", self.rows_read + 1)))?;
        if self.waiting.len() > LONGEST_ROW_BYTES {
            let message = format!("row {} has over {LONGEST_ROW_BYTES} bytes", self.rows_read + 1);
            return Err(Error::new(Code::TooLarge, message));
        }
        self.enough_bytes = PIECE_BYTES.max(2 * self.waiting.len()).min(LONGEST_ROW_BYTES + 1);

        let finish = |(column, mut builder): (&Column, BinaryBuilder)| {
            let values = match self.options.format {
                CopyFormat::Binary => {
                    typed(builder.finish(), column, self.rules.get(&column.name), rows_before)?
                }
                _ => Arc::new(builder.finish()),
            };
            Ok((column.name.clone(), values))
        };
        let columns = self.columns.iter().zip(builders).map(finish).collect::<Result<Vec<_>>>()?;
        RecordBatch::try_from_iter(columns).map_err(|error| malformed(error.to_string()))
    }

    fn read_header(&mut self, is_last: bool) -> Result<()> {
        let length = match self.options.format {
            CopyFormat::Binary => self.binary_header(is_last)?,
            _ if self.waiting.is_empty() => None,
            _ => self.header_line(is_last)?,
        };
        if let Some(length) = length {
            self.waiting.advance(length);
            self.stage = Stage::Rows;
        }
        Ok(())
    }

    fn binary_header(&self, is_last: bool) -> Result<Option<usize>> {
        let read = || {
            let mut rest = &self.waiting[..];
            let signature = rest.split_off(..SIGNATURE.len())?;
            let flags = rest.try_get_u32().ok()?;
            if signature != SIGNATURE || flags & CRITICAL_FLAGS != 0 {
                return Some(Err(malformed("the data is not in COPY's binary format")));
            }
            let extension = rest.try_get_u32().ok()? as usize;
            rest.split_off(..extension).map(|_| Ok(self.waiting.len() - rest.len()))
        };
        let cut_short = is_last.then(|| Err(malformed("the data ends within its header")));
        read().or(cut_short).transpose()
    }

    fn header_line(&self, is_last: bool) -> Result<Option<usize>> {
        let mut record = Record::default();
        let length = match record.read(&self.waiting, is_last, &self.options)? {
            None => return Ok(None),
            Some(Split::End(_)) => return Ok(Some(0)),
            Some(Split::Record(length)) => length,
        };
        let names = self.columns.iter().map(|column| column.name.as_bytes());
        let is_matched = record.fields.iter().map(|field| record.value(field)).eq(names);
        if self.options.header == CopyHeader::Matched && !is_matched {
            let names = Vec::from_iter(self.columns.iter().map(|column| column.name.as_str()));
            return Err(malformed(format!("the header must have the names {}", names.join(", "))));
        }
        Ok(Some(length))
    }

    fn read_rows(&mut self, builders: &mut [BinaryBuilder], is_last: bool) -> Result<()> {
        let mut record = Record::default();
        while self.stage == Stage::Rows && !self.waiting.is_empty() {
            match record.read(&self.waiting, is_last, &self.options)? {
                None => break,
                Some(Split::Record(length)) => {
                    self.append(&record, builders)?;
                    self.waiting.advance(length);
                    self.rows_read += 1;
                }
                Some(Split::End(length)) => {
                    self.waiting.advance(length);
                    self.stage = Stage::Ended;
                    self.check_nothing_follows()?;
                }
            }
        }
        Ok(())
    }

    fn append(&self, record: &Record, builders: &mut [BinaryBuilder]) -> Result<()> {
        if let Some(column) = self.columns.get(record.fields.len()) {
            return Err(malformed(format!("there is no data for the column {:?}", column.name)));
        }
        if record.fields.len() > self.columns.len() {
            return Err(malformed("there is data after the last column"));
        }
        for (at, (field, builder)) in record.fields.iter().zip(builders).enumerate() {
            let value = record.value(field);
            let is_null = match field.is_quoted {
                true => self.is_null_even_in_quotes[at] && value == self.options.null.as_bytes(),
                false => field.is_null && !self.is_never_null[at],
            };
            let is_written = self.options.format != CopyFormat::Binary;
            let Column { name, column_type, .. } = &self.columns[at];
            match column_type {
                _ if is_null => builder.append_null(),
                // The binary form of a `TIME` is a number.
                ColumnType::Text
                    if (is_written || !self.rules.get(name).is_some_and(|it| it.is_time))
                        && value.contains(&0) =>
                {
                    return Err(malformed("a zero byte is not UTF-8 that a text may hold")
                        .because(Reason::NotUtf8));
                }
                ColumnType::Timestamp
                    if is_written && let Some(time) = self.as_in_sql(value, name) =>
                {
                    builder.append_value(time);
                }
                ColumnType::Timestamp | ColumnType::Date
                    if is_written && let Some(time) = only_in_batches(value) =>
                {
                    let why = format!("{time:?} does not fit the type {column_type}");
                    return Err(malformed(why)
                        .because(Reason::InvalidValue)
                        .at(format_args!("column {name:?}")));
                }
                _ => builder.append_value(value),
            }
        }
        Ok(())
    }

    /// A time with the offset that SQL gives it in a column.
    fn as_in_sql(&self, written: &[u8], column: &str) -> Option<String> {
        let text = str::from_utf8(written).ok()?.trim_ascii();
        let micros = match self.rules.get(column).is_some_and(|it| it.is_wall_clock) {
            true => parse_wall_clock(text),
            false => parse_instant_in(text, &self.zone),
        };
        Some(chrono::DateTime::from_timestamp_micros(micros?)?.to_rfc3339())
    }

    fn check_nothing_follows(&mut self) -> Result<()> {
        let rest = self.waiting.split();
        let follows = || malformed("there is data after the mark that ends it");
        rest.trim_ascii().is_empty().then_some(()).ok_or_else(follows)
    }
}

/// The values of a binary `COPY` in their column's type. A decimal becomes text, which has any scale.
fn typed(
    values: BinaryArray,
    column: &Column,
    rules: Option<&ColumnRules>,
    rows_before: usize,
) -> Result<ArrayRef> {
    let cells = Cells { values: &values, column, rows_before };
    Ok(match column.column_type {
        ColumnType::Text if rules.is_some_and(|it| it.is_time) => {
            Arc::new(cells.each::<_, StringArray>(|bytes| {
                Some(i64::from_be_bytes(bytes.try_into().ok()?))
                    .filter(|it| (0..=DAY).contains(it))
                    .map(clock_text)
            })?)
        }
        ColumnType::Text => Arc::new(values),
        ColumnType::Boolean => Arc::new(
            cells.each::<_, BooleanArray>(|bytes| Some(<[u8; 1]>::try_from(bytes).ok()? != [0]))?,
        ),
        ColumnType::Decimal { .. } => Arc::new(cells.each::<_, StringArray>(|mut bytes| {
            parameter::numeric(&mut bytes).filter(|_| bytes.is_empty())
        })?),
        // A client may have declared a `SMALLINT` or a `REAL`.
        ColumnType::Int => Arc::new(cells.each::<_, PrimitiveArray<Int32Type>>(|bytes| {
            bytes
                .try_into()
                .map(i32::from_be_bytes)
                .or(bytes.try_into().map(|it| i16::from_be_bytes(it).into()))
                .ok()
        })?),
        ColumnType::BigInt => cells.fixed::<Int64Type, _>(i64::from_be_bytes)?,
        ColumnType::Double if rules.is_some_and(|it| it.is_double) => {
            cells.fixed::<Float64Type, _>(f64::from_be_bytes)?
        }
        ColumnType::Double => Arc::new(cells.each::<_, PrimitiveArray<Float64Type>>(|bytes| {
            bytes
                .try_into()
                .map(f64::from_be_bytes)
                .ok()
                .or_else(|| real(bytes.try_into().ok()?).map(f64::from))
        })?),
        ColumnType::Date => {
            cells.fixed::<Date32Type, _>(|it| i32::from_be_bytes(it).saturating_add(EPOCH_DAYS))?
        }
        ColumnType::Timestamp => cells.fixed::<TimestampMicrosecondType, _>(|it| {
            i64::from_be_bytes(it).saturating_add(EPOCH_MICROS)
        })?,
    })
}

/// A column from before version 11 may not have been declared a `REAL`, so four bytes may also be an integer that
/// PostgreSQL would refuse. Any within eight million of zero reads as a subnormal or a NaN with a payload.
fn real(bytes: [u8; 4]) -> Option<f32> {
    let is_odd_nan = |it: &f32| it.is_nan() && it.abs().to_bits() != f32::NAN.abs().to_bits();
    Some(f32::from_be_bytes(bytes)).filter(|it| !it.is_subnormal() && !is_odd_nan(it))
}

/// One column's values in their binary form.
struct Cells<'a> {
    values: &'a BinaryArray,
    column: &'a Column,
    rows_before: usize,
}

impl Cells<'_> {
    fn each<T, Array: FromIterator<Option<T>>>(
        &self,
        read: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Array> {
        let Column { name, column_type, .. } = self.column;
        let invalid = |row: usize| {
            let place = format!("row {}: column {name:?}", self.rows_before + row + 1);
            malformed(format!("the value is not a valid {column_type} in binary form")).at(place)
        };
        let cell = |(row, bytes): (usize, Option<&[u8]>)| {
            bytes.map(|bytes| read(bytes).ok_or_else(|| invalid(row))).transpose()
        };
        // Some of Arrow's arrays can be collected only from an iterator of known length.
        let cells = self.values.iter().enumerate().map(cell).collect::<Result<Vec<_>>>()?;
        Ok(cells.into_iter().collect())
    }

    fn fixed<T: ArrowPrimitiveType, const BYTES: usize>(
        &self,
        read: impl Fn([u8; BYTES]) -> T::Native,
    ) -> Result<ArrayRef>
    where
        PrimitiveArray<T>: FromIterator<Option<T::Native>>,
    {
        Ok(Arc::new(self.each::<_, PrimitiveArray<T>>(|bytes| Some(read(bytes.try_into().ok()?)))?))
    }
}

/// A time that SQL refuses and a batch would take, such as one whose offset has 23 hours.
fn only_in_batches(written: &[u8]) -> Option<&str> {
    let time = str::from_utf8(written).ok()?.trim_ascii();
    let fits = |source| Written::parse(time, source).is_some();
    (!fits(Source::Sql) && fits(Source::Batch)).then_some(time)
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use tallyfold_sql::CopyStatement;

    use super::*;

    /// The rows of two columns of text, when the bytes arrive in pieces of one size.
    fn read(options: &str, bytes: &[u8], piece: usize) -> Result<Vec<String>> {
        let options = CopyStatement::parse(&format!("COPY t FROM STDIN {options}"))?.options;
        let column = |name: &str| Column {
            name: name.into(),
            column_type: ColumnType::Text,
            nullable: true,
        };
        let mut reader = RowReader::new(options, ["a", "b"].map(column).into())?;
        let mut rows = Vec::new();
        for piece in bytes.chunks(piece).map(Some).chain([None]) {
            reader.push(piece.unwrap_or_default())?;
            let taken = reader.take(piece.is_none())?;
            let cell = |at: usize, row| match taken.column(at).as_binary::<i32>().iter().nth(row) {
                Some(Some(value)) => String::from_utf8_lossy(value).into_owned(),
                _ => "NULL".into(),
            };
            rows.extend(
                (0..taken.num_rows()).map(|row| format!("{}|{}", cell(0, row), cell(1, row))),
            );
        }
        Ok(rows)
    }

    #[test]
    fn rows_are_the_same_wherever_the_messages_end() {
        let binary =
            [SIGNATURE, b"\0\0\0\0\0\0\0\x01?\0\x02\xff\xff\xff\xff\0\0\0\x01x\xff\xff"].concat();
        let cases: [(&str, &[u8], &[&str]); 7] = [
            ("", b"\\N\t\\\\N\r\n\\101\\x42\\xg\\\t\ta\\nb\n\\.\n", &["NULL|\\N", "ABxg\t|a\nb"]),
            ("(NULL '', HEADER match)", b"a\tb\n\t1", &["NULL|1"]),
            ("CSV", b",\"\"\r\n\"a\"\"\n,\"b, c \n\"\\.\",x", &["NULL|", "a\"\n,b| c ", "\\.|x"]),
            ("CSV QUOTE '!' ESCAPE '^'", b"!^!^^^x!,!!\n", &["!^^x|"]),
            ("(FORMAT csv, FORCE_NULL (a), FORCE_NOT_NULL (b))", b"\"\",\n", &["NULL|"]),
            ("CSV HEADER", b"\"x\ny\"\n", &[]),
            ("BINARY", &binary, &["NULL|x"]),
        ];
        for (options, bytes, rows) in cases {
            for piece in 1..=bytes.len() {
                assert_eq!(read(options, bytes, piece).unwrap(), rows, "{options} by {piece}");
            }
        }
    }

    #[test]
    fn a_bad_row_is_named() {
        let cases: [(&str, &[u8], &str); 7] = [
            ("", b"1\t2\\.\n", "row 1: the mark that ends the data must have a line of its own"),
            ("", b"1\t2\n3\n", "row 2: there is no data for the column \"b\""),
            ("", b"1\t2\t3\n", "row 1: there is data after the last column"),
            ("CSV", b"1,2\n3,\"4\n", "row 2: a quoted value does not end"),
            ("CSV", b"1,2\n\\.\n3,4\n", "there is data after the mark that ends it"),
            ("CSV", b"1,2\r3,4\r", "row 1: a carriage return must be escaped or in quotes"),
            ("BINARY", b"1,2\n3,4\n5,6\n7,8\n", "the data is not in COPY's binary format"),
        ];
        for (options, bytes, message) in cases {
            for piece in 1..=bytes.len() {
                let error = read(options, bytes, piece).unwrap_err();
                assert!(error.message.ends_with(message), "{error}");
            }
        }
    }

    #[test]
    fn a_time_that_sql_refuses_is_not_left_to_a_batch() {
        for column_type in [ColumnType::Timestamp, ColumnType::Date] {
            let read = |row: &str| {
                let options = CopyStatement::parse("COPY t FROM STDIN")?.options;
                let column = Column { name: "at".into(), column_type, nullable: true };
                let mut reader = RowReader::new(options, vec![column])?;
                reader.push(row.as_bytes()).and_then(|()| reader.take(true))
            };
            assert!(read("2024-05-17 00:00-15:00\n").is_ok());
            assert!(read("2024-05-17 00:00-23:00\n").unwrap_err().message.contains("does not fit"));
        }
    }

    #[test]
    fn no_bytes_make_it_panic() {
        let alphabet = b"\\.\"\n\r\t,0x\xff\0";
        for number in 0..alphabet.len().pow(4) {
            let digit = |place: u32| alphabet[number / alphabet.len().pow(place) % alphabet.len()];
            let bytes = [0, 1, 2, 3].map(digit);
            for options in ["", "CSV", "CSV ESCAPE '\\'"] {
                assert_eq!(
                    read(options, &bytes, 1).ok(),
                    read(options, &bytes, 4).ok(),
                    "{bytes:?}"
                );
            }
            read("BINARY", &[SIGNATURE, &[0; 8], &bytes, &bytes].concat(), 3).ok();
        }
    }
}
