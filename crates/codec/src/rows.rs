//! A batch of rows: a version, the counts, and each column after its length, so that a reader
//! steps over the columns that it does not want.
//!
//! Rows are written once and scanned many times, so here a coding that is slower to decode must
//! be clearly smaller to be chosen.

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, StringArray},
    datatypes::{DataType, SchemaRef},
};
use tallyfold_model::{Error, Result};

use crate::{
    Reader, Writer,
    column::{carrier, check_size},
    corrupt,
    lazy::Ints,
    unpacked::{Unpacked, Values},
};

const VERSION: u8 = 2;

impl Writer {
    /// A batch of rows, without its schema.
    pub fn rows(&mut self, rows: &RecordBatch) -> Result<()> {
        self.columns(rows.num_rows(), rows.columns())
    }

    /// The same, from its columns.
    pub fn columns(&mut self, rows: usize, columns: &[ArrayRef]) -> Result<()> {
        self.each_column(rows, columns.iter(), |part, column| part.column(column))
    }

    /// The same, from [coded](crate::coded_text) columns.
    pub fn coded_rows(&mut self, rows: &RecordBatch) -> Result<()> {
        self.each_column(rows.num_rows(), rows.columns().iter(), Self::coded_column)
    }

    /// The same, from anything that `write` makes a column of.
    pub(crate) fn each_column<T>(
        &mut self,
        rows: usize,
        columns: impl ExactSizeIterator<Item = T>,
        mut write: impl FnMut(&mut Self, T) -> Result<()>,
    ) -> Result<()> {
        check_size(rows.saturating_mul(size_of::<i128>()))?;
        self.u8(VERSION);
        self.varint(rows as u64);
        self.varint(columns.len() as u64);
        let Self { is_unmodelled, is_unsent, .. } = *self;
        let mut part = Self { is_unmodelled, is_unsent, ..Self::for_scans() };
        for column in columns {
            part.out.clear();
            write(&mut part, column)?;
            self.bytes(&part.out);
        }
        Ok(())
    }
}

/// Rows whose columns have been found, and not yet decoded.
pub(crate) struct CodedRows<'a> {
    pub rows: usize,
    pub columns: Vec<&'a [u8]>,
    limit_bytes: usize,
}

impl CodedRows<'_> {
    /// For each column, a type that can carry it. There must be rows.
    pub fn carriers(&self) -> Result<Vec<DataType>> {
        self.columns.iter().map(|bytes| carrier(Reader::new(bytes).u8()?)).collect()
    }

    pub fn decode(&self, at: usize, data_type: &DataType) -> Result<ArrayRef> {
        self.unpack(at, data_type)?.whole()
    }

    pub fn unpack(&self, at: usize, data_type: &DataType) -> Result<Unpacked> {
        let bytes = self.columns.get(at).ok_or_else(|| corrupt("it is missing"))?;
        let mut input = Reader::with_limit(bytes, self.limit_bytes);
        let column = input.unpacked(data_type, self.rows)?;
        input.finish().map(|()| column)
    }
}

impl<'a> Reader<'a> {
    /// The inverse of [`Writer::rows`]. `schema` is that of all the columns written, and
    /// `projection` says which of them to decode, in which order; `None` means all.
    pub fn rows(
        &mut self,
        schema: &SchemaRef,
        projection: Option<&[usize]>,
    ) -> Result<RecordBatch> {
        let coded = self.coded_rows()?;
        if coded.columns.len() != schema.fields().len() {
            return Err(Error::corrupt("rows have another number of columns than their schema"));
        }
        let wanted = match projection {
            Some(columns) => schema.project(columns).map_err(corrupt)?.into(),
            None => schema.clone(),
        };
        let columns = wanted.fields().iter().enumerate().map(|(at, field)| {
            coded.decode(projection.map_or(at, |columns| columns[at]), field.data_type())
        });
        let columns = columns.collect::<Result<_>>()?;
        batch_of(wanted, columns, coded.rows)
    }

    /// The columns of some rows whose schema is not known, each in a type that can carry it.
    pub fn untyped_columns(&mut self) -> Result<Vec<ArrayRef>> {
        let coded = self.coded_rows()?;
        coded
            .carriers()?
            .iter()
            .enumerate()
            .map(|(at, carrier)| coded.decode(at, carrier))
            .collect()
    }

    /// How many rows there are.
    pub fn row_count(&mut self) -> Result<usize> {
        self.coded_rows().map(|coded| coded.rows)
    }

    /// How many columns some rows have.
    pub fn column_count(&mut self) -> Result<usize> {
        self.coded_rows().map(|coded| coded.columns.len())
    }

    /// The bytes of the texts that some rows have, where a text that is coded once counts once.
    pub fn text_bytes(&mut self) -> Result<usize> {
        self.sum_over_texts(|words, _| words.value_data().len())
    }

    /// The same where a text counts for each row that has it, as it does in a digest.
    pub fn spelled_text_bytes(&mut self) -> Result<usize> {
        self.sum_over_texts(|words, codes| {
            let lengths = Vec::from_iter(words.offsets().lengths());
            codes.into_vec().iter().filter_map(|&code| lengths.get(code as usize)).sum()
        })
    }

    /// `coded_bytes` measures a column that has each row's place among some words.
    fn sum_over_texts(
        &mut self,
        coded_bytes: impl Fn(StringArray, Ints) -> usize,
    ) -> Result<usize> {
        let coded = self.coded_rows()?;
        let carriers = coded.carriers()?;
        let texts = carriers.iter().enumerate().filter(|(_, carrier)| **carrier == DataType::Utf8);
        let bytes_of = |(at, carrier)| {
            Ok(match coded.unpack(at, carrier)?.values {
                Values::Words { words, codes } => coded_bytes(words, codes),
                Values::Array(text) => text.as_string::<i32>().value_data().len(),
                Values::Ints(_) => 0,
            })
        };
        texts.map(bytes_of).sum()
    }

    pub(crate) fn coded_rows(&mut self) -> Result<CodedRows<'a>> {
        let version = self.u8()?;
        if version != VERSION {
            return Err(Error::corrupt(format!("rows are in format {version}, not {VERSION}")));
        }
        let rows = self.count()?;
        let columns = (0..self.count()?).map(|_| self.bytes()).collect::<Result<_>>()?;
        Ok(CodedRows { rows, columns, limit_bytes: self.limit_bytes })
    }
}

/// Some rows without the columns at their end that have only NULLs, beyond the first `least_width`. It needs no
/// schema, and leaves the other columns as they are coded.
pub fn without_null_columns(rows: &[u8], least_width: usize) -> Result<Vec<u8>> {
    let mut input = Reader::new(rows);
    let mut coded = input.coded_rows()?;
    input.finish()?;
    while let [.., last] = coded.columns[..]
        && coded.columns.len() > least_width
    {
        if coded.rows > 0 {
            let column =
                coded.decode(coded.columns.len() - 1, &carrier(Reader::new(last).u8()?)?)?;
            if column.logical_null_count() < coded.rows {
                break;
            }
        }
        coded.columns.pop();
    }
    let mut out = Writer::new();
    out.each_column(coded.rows, coded.columns.into_iter(), |part, bytes| {
        part.raw(bytes);
        Ok(())
    })?;
    Ok(out.into_bytes())
}

/// A batch that keeps its length even if it has no columns.
fn batch_of(schema: SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema, columns, &options).map_err(corrupt)
}
