//! Copies stretches of neighbouring rows out of several batches, one column at a time.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, DictionaryArray, UInt32Array, make_array},
    buffer::Buffer,
    compute::take,
    datatypes::{ArrowNativeType, DataType, Int32Type},
};
use tallyfold_model::Result;

use super::{concat_coded, concat_ranked};
use crate::error::OrModelError;

/// A stretch of up to so many values is copied in one piece, which is far faster than a call.
const SHORT_VALUES: usize = 8;

/// Some rows of one batch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stretch {
    pub batch: u32,
    pub start: u32,
    pub end: u32,
}

/// One column of several batches.
pub enum Parts {
    Flat(Flat),
    /// Codes, which all refer to these words.
    Coded(Flat, ArrayRef),
    /// All in one, with the row at which each begins.
    Joined(ArrayRef, Vec<u32>),
}

/// Values of one type of 4, 8 or 16 bytes, of which none is NULL.
pub struct Flat {
    of: DataType,
    parts: Vec<Buffer>,
}

impl Parts {
    /// A text `is_ranked` if its codes must sort as it does.
    pub fn of<'a>(parts: impl Iterator<Item = &'a ArrayRef>, is_ranked: bool) -> Result<Self> {
        let parts = Vec::from_iter(parts);
        if let Some(flat) = Flat::of(parts.iter().copied().cloned()) {
            return Ok(Self::Flat(flat));
        }
        let mut end = 0;
        let starts = Vec::from_iter(parts.iter().map(|part| {
            end += part.len() as u32;
            end - part.len() as u32
        }));
        let joined = if is_ranked { concat_ranked(parts.clone()) } else { concat_coded(&parts) }?;
        let coded = joined.as_any_dictionary_opt().and_then(|coded| {
            let codes =
                starts.iter().zip(parts).map(|(&at, it)| coded.keys().slice(at as usize, it.len()));
            Some(Self::Coded(Flat::of(codes)?, coded.values().clone()))
        });
        Ok(coded.unwrap_or(Self::Joined(joined, starts)))
    }

    /// The rows of some stretches, which have so many in all.
    pub fn gather(&self, stretches: &[Stretch], rows: usize) -> Result<ArrayRef> {
        match self {
            Self::Flat(flat) => flat.gather(stretches, rows),
            Self::Coded(codes, words) => {
                let codes = codes.gather(stretches, rows)?.as_primitive::<Int32Type>().clone();
                Ok(Arc::new(DictionaryArray::try_new(codes, words.clone()).or_model()?))
            }
            Self::Joined(all, starts) => {
                let mut positions = Vec::with_capacity(rows);
                for Stretch { batch, start, end } in stretches {
                    let first = starts[*batch as usize];
                    positions.extend(first + start..first + end);
                }
                take(all, &UInt32Array::from(positions), None).or_model()
            }
        }
    }
}

impl Flat {
    fn of(arrays: impl Iterator<Item = ArrayRef>) -> Option<Self> {
        let mut arrays = arrays.peekable();
        let of = arrays.peek()?.data_type().clone();
        let is_decimal = matches!(of, DataType::Decimal128(..));
        let width = of.primitive_width().filter(|&width| width == 4 || width == 8 || is_decimal)?;
        let values = |array: ArrayRef| {
            let data =
                (*array.data_type() == of && array.null_count() == 0).then(|| array.to_data())?;
            Some(data.buffers()[0].slice_with_length(data.offset() * width, data.len() * width))
        };
        let parts = arrays.map(values).collect::<Option<_>>()?;
        Some(Self { of, parts })
    }

    fn gather(&self, stretches: &[Stretch], rows: usize) -> Result<ArrayRef> {
        let values = match self.of.primitive_width() {
            Some(4) => copied::<u32>(&self.parts, stretches, rows),
            Some(8) => copied::<u64>(&self.parts, stretches, rows),
            _ => copied::<i128>(&self.parts, stretches, rows),
        };
        let data = ArrayData::builder(self.of.clone()).len(rows).add_buffer(values);
        data.build().map(make_array).or_model()
    }
}

fn copied<T: ArrowNativeType>(parts: &[Buffer], stretches: &[Stretch], rows: usize) -> Buffer {
    let parts = Vec::from_iter(parts.iter().map(Buffer::typed_data::<T>));
    let mut values = Vec::<T>::with_capacity(rows + SHORT_VALUES);
    for &Stretch { batch, start, end } in stretches {
        let (from, count) = (&parts[batch as usize][start as usize..], (end - start) as usize);
        match from.first_chunk::<SHORT_VALUES>().filter(|_| count <= SHORT_VALUES) {
            Some(short) => {
                let length = values.len() + count;
                values.extend_from_slice(short);
                values.truncate(length);
            }
            None => values.extend_from_slice(&from[..count]),
        }
    }
    values.into()
}
