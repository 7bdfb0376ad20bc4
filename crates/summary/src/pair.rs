//! Inputs of two values a row. Such an input is one column of records with two fields.

use std::borrow::Cow;

use arrow::{
    array::{Array, AsArray},
    buffer::NullBuffer,
    datatypes::DataType,
};
use tallyfold_model::{Code, Error, Result};

use crate::value::Input;

/// The types of the two fields.
pub fn types(input: &DataType) -> Result<[&DataType; 2]> {
    match input {
        DataType::Struct(fields) if let [first, second] = &fields[..] => {
            Ok([first.data_type(), second.data_type()])
        }
        _ => Err(Error::new(Code::BadSql, "two values are needed")),
    }
}

/// A row counts only if both of its values do.
impl<A: Input, B: Input> Input for (A, B) {
    type Raw<'a> = (A::Raw<'a>, B::Raw<'a>);

    fn read(column: &dyn Array, one_zero: bool) -> Result<Cow<'_, [Self::Raw<'_>]>> {
        let pairs = column.as_struct();
        let firsts = A::read(pairs.column(0), one_zero)?;
        let seconds = B::read(pairs.column(1), one_zero)?;
        Ok(firsts.iter().copied().zip(seconds.iter().copied()).collect())
    }

    fn skipped(column: &dyn Array) -> Option<NullBuffer> {
        let pairs = column.as_struct();
        let firsts = A::skipped(pairs.column(0));
        let seconds = B::skipped(pairs.column(1));
        NullBuffer::union(
            pairs.nulls(),
            NullBuffer::union(firsts.as_ref(), seconds.as_ref()).as_ref(),
        )
    }
}

/// An input for which NULL counts like any other value.
impl<V: Input> Input for Option<V> {
    type Raw<'a> = Option<V::Raw<'a>>;

    fn read(column: &dyn Array, one_zero: bool) -> Result<Cow<'_, [Self::Raw<'_>]>> {
        let values = V::read(column, one_zero)?;
        Ok(values.iter().zip(0..).map(|(&it, row)| column.is_valid(row).then_some(it)).collect())
    }

    fn skipped(_: &dyn Array) -> Option<NullBuffer> {
        None
    }
}
