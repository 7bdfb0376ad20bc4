//! The distinct values of one column of a key, numbered in order of arrival. NULL is one of them.

use arrow::{
    array::{ArrayRef, UInt32Array},
    buffer::BooleanBuffer,
    compute::take,
    datatypes::DataType,
};
use tallyfold_codec::{changes, integers_of, is_uniform};
use tallyfold_model::Result;

use super::{integers::Integers, others::Others, texts::Texts};
use crate::error::OrModelError;

/// Shorter runs cost more to find than they spare. So many rows at the start show whether to look for them.
const SHORTEST_MEAN_RUN: usize = 8;
const GLANCE_ROWS: usize = 128;

pub enum ColumnValues {
    Integers(Integers),
    Texts(Texts),
    Others(Others),
}

/// Evaluates an expression on whichever form the values have.
macro_rules! in_any_form {
    ($column:expr, $values:ident => $expression:expr) => {
        match $column {
            Self::Integers($values) => $expression,
            Self::Texts($values) => $expression,
            Self::Others($values) => $expression,
        }
    };
}

impl ColumnValues {
    pub fn new(data_type: &DataType) -> Result<Self> {
        use DataType::{Boolean, Date32, Int32, Int64, Timestamp, Utf8};
        Ok(match data_type {
            Boolean | Int32 | Int64 | Date32 | Timestamp(..) => {
                Self::Integers(Integers::new(data_type))
            }
            Utf8 => Self::Texts(Texts::default()),
            _ => Self::Others(Others::new(data_type)?),
        })
    }

    pub fn len(&self) -> usize {
        in_any_form!(self, values => values.len())
    }

    pub fn heap_bytes(&self) -> usize {
        in_any_form!(self, values => values.heap_bytes())
    }

    /// About the memory that one value takes.
    pub fn bytes_of(&self, number: usize) -> usize {
        match self {
            Self::Integers(_) => size_of::<i64>(),
            Self::Texts(values) => values.bytes_of(number),
            Self::Others(values) => values.bytes_of(number),
        }
    }

    /// The length of one value, if it is a text.
    pub fn text_bytes(&self, number: usize) -> usize {
        match self {
            Self::Texts(values) => values.length_of(number),
            Self::Integers(_) | Self::Others(_) => 0,
        }
    }

    pub fn has_even_sizes(&self) -> bool {
        match self {
            Self::Integers(_) => true,
            Self::Texts(values) => values.are_all_short(),
            Self::Others(_) => false,
        }
    }

    /// The number of each row's value, adding those that are new.
    pub fn number(&mut self, column: &ArrayRef) -> Result<Vec<u32>> {
        once_a_run(column, |column| in_any_form!(self, values => values.number(column)))
    }

    /// The number of each row's value, or else [`super::ABSENT`].
    pub fn search(&self, column: &ArrayRef) -> Result<Vec<u32>> {
        once_a_run(column, |column| in_any_form!(self, values => values.search(column)))
    }

    /// The values with these numbers.
    pub fn array(&self, numbers: &[usize]) -> Result<ArrayRef> {
        in_any_form!(self, values => values.array(numbers))
    }

    /// Puts numbers in the order of their values, with NULL first.
    pub fn sort(&self, numbers: &mut [usize]) {
        in_any_form!(self, values => values.sort(numbers))
    }
}

/// A batch tends to have one district and one hour, and sorted rows have runs of one meter. Only the first row of each
/// is looked up.
fn once_a_run(
    column: &ArrayRef,
    look_up: impl FnOnce(&ArrayRef) -> Result<Vec<u32>>,
) -> Result<Vec<u32>> {
    if column.len() > 1 && is_uniform(column) {
        return Ok(look_up(&column.slice(0, 1))?.repeat(column.len()));
    }
    let are_long =
        |starts: &BooleanBuffer| starts.count_set_bits() * SHORTEST_MEAN_RUN <= starts.len();
    let starts = |column: &ArrayRef| Some(changes(&integers_of(column)?)).filter(are_long);
    let begins_so = column.len() > GLANCE_ROWS && starts(&column.slice(0, GLANCE_ROWS)).is_some();
    let Some(starts) = begins_so.then(|| starts(column)).flatten() else { return look_up(column) };
    let starts = UInt32Array::from_iter_values(starts.set_indices_u32());
    let heads = look_up(&take(column, &starts, None).or_model()?)?;
    let ends = starts.values()[1..].iter().map(|&end| end as usize).chain([column.len()]);
    let mut numbers = Vec::with_capacity(column.len());
    heads.into_iter().zip(ends).for_each(|(number, end)| numbers.resize(end, number));
    Ok(numbers)
}
