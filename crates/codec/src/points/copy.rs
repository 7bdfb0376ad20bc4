//! Single values of a copy, whose columns are unpacked as they are needed.

use std::cell::OnceCell;

use arrow::array::ArrayRef;
use tallyfold_model::Result;

use super::{IntegerSet, Value};
use crate::{
    Reader,
    column::carrier,
    rows::CodedRows,
    unpacked::{Unpacked, Values},
};

/// Reads what [`crate::Writer::rows`] wrote.
pub struct CopyPoints<'a> {
    coded: CodedRows<'a>,
    columns: Vec<OnceCell<Unpacked>>,
}

impl<'a> CopyPoints<'a> {
    /// Finds the columns, and decodes none.
    pub fn of(copy: &'a [u8]) -> Result<Self> {
        let coded = Reader::new(copy).coded_rows()?;
        Ok(Self { columns: coded.columns.iter().map(|_| OnceCell::new()).collect(), coded })
    }

    /// How many rows there are.
    pub fn rows(&self) -> usize {
        self.coded.rows
    }

    /// What a column takes in its coding.
    pub fn bytes_of(&self, at: usize) -> usize {
        self.coded.columns.get(at).map_or(0, |bytes| bytes.len())
    }

    fn unpacked(&self, at: usize) -> Result<&Unpacked> {
        if let Some(known) = self.columns.get(at).and_then(OnceCell::get) {
            return Ok(known);
        }
        let first_byte = Reader::new(self.coded.columns.get(at).unwrap_or(&&[][..])).u8()?;
        let column = self.coded.unpack(at, &carrier(first_byte)?)?;
        Ok(self.columns[at].get_or_init(|| column))
    }

    /// A whole column, in a type that can carry it. There must be rows.
    pub fn column(&self, at: usize) -> Result<ArrayRef> {
        self.unpacked(at)?.pick(None)
    }

    /// The same, if it is stored as integers and has no NULL.
    pub fn integers(&self, at: usize) -> Result<Option<Vec<i64>>> {
        Ok(match self.unpacked(at)? {
            Unpacked { values: Values::Ints(ints), nulls: None, .. } => Some(ints.pick(None)),
            _ => None,
        })
    }

    /// The rows that [may have](IntegerSet::rows_of) one of some integers in a column. There must be rows.
    pub fn rows_among(&self, at: usize, set: &IntegerSet) -> Result<Option<Vec<(usize, i64)>>> {
        Ok(set.rows_of(self.unpacked(at)?))
    }

    /// All its columns but one that is `left_out`, in little memory. There must be rows.
    pub fn kept(&self, left_out: Option<usize>) -> Result<KeptCopy> {
        let keep = |at| {
            (Some(at) != left_out).then(|| self.unpacked(at).map(Unpacked::compact)).transpose()
        };
        Ok(KeptCopy((0..self.columns.len()).map(keep).collect::<Result<_>>()?))
    }

    /// One value. A column that was added to the table later is NULL.
    pub fn value(&self, column: usize, row: usize) -> Result<Value<'_>> {
        if column < self.columns.len() {
            self.unpacked(column)?.value(row)
        } else {
            Ok(Value::Null)
        }
    }
}

/// The columns of a copy, each with its size, in a form in which any value is found at once.
pub struct KeptCopy(Vec<Option<(Unpacked, usize)>>);

impl KeptCopy {
    /// The memory that it takes.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.0[..]) + self.0.iter().flatten().map(|(_, bytes)| bytes).sum::<usize>()
    }

    /// See [`CopyPoints::value`].
    pub fn value(&self, column: usize, row: usize) -> Result<Value<'_>> {
        let Some(column) = self.0.get(column) else { return Ok(Value::Null) };
        column.as_ref().expect("it is not left out").0.value(row)
    }
}
