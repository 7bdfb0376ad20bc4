//! A column that is out of its coding, and not yet in Arrow's form.
//!
//! That last step is the dear one: words must be spelled out, and decimals widened to 128 bits. A
//! scan takes it only for the rows that it picks.

use std::sync::Arc;

use arrow::{
    array::{ArrayData, ArrayRef, AsArray, StringArray, UInt32Array, make_array},
    buffer::{BooleanBuffer, Buffer, NullBuffer},
    compute::{cast, take},
    datatypes::DataType,
};
use tallyfold_model::Result;

use crate::{
    corrupt,
    lazy::{Ints, Rows},
    text::spell_out,
};

pub(crate) struct Unpacked {
    pub data_type: DataType,
    pub nulls: Option<NullBuffer>,
    pub values: Values,
    /// No array that is made of it may take more.
    pub limit_bytes: usize,
}

pub(crate) enum Values {
    /// One for each row, with zeros under the NULLs.
    Ints(Ints),
    /// Each row's place among the words. If there are NULLs, the last word is one.
    Words { words: StringArray, codes: Ints },
    /// Anything else, finished.
    Array(ArrayRef),
}

impl Unpacked {
    /// Every row.
    pub fn whole(self) -> Result<ArrayRef> {
        let Self { data_type, nulls, values, limit_bytes } = self;
        match values {
            Values::Ints(ints) => {
                let ints = ints.into_vec();
                let data = ArrayData::builder(data_type.clone()).len(ints.len()).nulls(nulls);
                let values = resized(ints, data_type.primitive_width());
                data.add_buffer(values).build().map(make_array).map_err(corrupt)
            }
            Values::Words { words, codes } => {
                let text = spell_out(&words, &codes.into_vec(), nulls, limit_bytes)?;
                match data_type {
                    DataType::Utf8 => Ok(Arc::new(text)),
                    other => cast(&text, &other).map_err(corrupt),
                }
            }
            Values::Array(array) => Ok(array),
        }
    }

    /// Some of its rows.
    pub fn pick(&self, rows: Rows) -> Result<ArrayRef> {
        let picked = |all: &Ints| Ints::Plain(all.pick(rows));
        let values = match &self.values {
            Values::Ints(ints) => Values::Ints(picked(ints)),
            Values::Words { words, codes } => {
                Values::Words { words: words.clone(), codes: picked(codes) }
            }
            Values::Array(array) => {
                let Some(rows) = rows else { return Ok(array.clone()) };
                if let Some(text) = array.as_string_opt::<i32>() {
                    let lengths = rows.iter().map(|&row| text.value_length(row as usize) as usize);
                    if lengths.sum::<usize>() > self.limit_bytes {
                        return Err(corrupt("it is too large"));
                    }
                }
                return take(array, &UInt32Array::from(rows.to_vec()), None).map_err(corrupt);
            }
        };
        Self { data_type: self.data_type.clone(), nulls: self.nulls_of(rows), values, ..*self }
            .whole()
    }

    pub fn nulls_of(&self, rows: Rows) -> Option<NullBuffer> {
        let (nulls, Some(rows)) = (self.nulls.as_ref()?, rows) else { return self.nulls.clone() };
        Some(BooleanBuffer::collect_bool(rows.len(), |at| nulls.is_valid(rows[at] as usize)).into())
    }
}

fn resized(ints: Vec<i64>, bytes: Option<usize>) -> Buffer {
    match bytes {
        Some(1) => ints.iter().map(|&value| value as i8).collect::<Vec<_>>().into(),
        Some(2) => ints.iter().map(|&value| value as i16).collect::<Vec<_>>().into(),
        Some(4) => ints.iter().map(|&value| value as i32).collect::<Vec<_>>().into(),
        Some(16) => ints.iter().map(|&value| i128::from(value)).collect::<Vec<_>>().into(),
        _ => ints.into(),
    }
}
