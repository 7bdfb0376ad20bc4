//! A measure's column as its copy has it, and as its [model](super::measure) takes it.

use std::sync::Arc;

use arrow::{array::Float64Array, buffer::NullBuffer, datatypes::DataType};
use tallyfold_model::Result;

use super::{
    LARGEST_BYTES,
    exceptions::{self, without},
};
use crate::{
    Reader, Writer,
    column::{present, spread},
    floats::Scale,
    unpacked::{self, Unpacked},
};

/// A column that its copy has in so few rows' bits is not worth modelling.
const ROWS_PER_TINY_BYTE: usize = 32;

/// A measure's column, on its way between its copy and its model.
pub enum Column {
    AsInCopy(Vec<u8>),
    Constant(i64),
    /// With each exception's row and value.
    NearlyConstant(i64, Vec<(usize, i64)>),
    Numbers(Numbers),
}

/// A column of any numeric type as integers, with 0 under each NULL.
#[derive(Default)]
pub struct Numbers {
    pub values: Vec<i64>,
    pub nulls: Option<NullBuffer>,
    /// For doubles.
    scale: Option<Scale>,
}

impl Column {
    /// Takes a column of a copy, which is `coded` there.
    pub fn of(
        coded: &[u8],
        data_type: &DataType,
        rows: usize,
        unpack: impl FnOnce() -> Result<Unpacked>,
    ) -> Result<Self> {
        Self::modelled_unless(is_tiny(coded, rows), coded, data_type, unpack)
    }

    /// The same for the times of the rows, which also show which of them are exceptions.
    pub fn of_times(
        coded: &[u8],
        data_type: &DataType,
        rows: usize,
        unpack: impl FnOnce() -> Result<Unpacked>,
    ) -> Result<(Self, Vec<usize>)> {
        let column = Self::modelled_unless(false, coded, data_type, unpack)?;
        let Self::Numbers(Numbers { values, nulls: None, .. }) = &column else {
            return Ok((column, Vec::new()));
        };
        let exceptions = exceptions::find(values);
        let column = match &without(values, &exceptions)[..] {
            [first, others @ ..] if others.iter().all(|other| other == first) => {
                Self::NearlyConstant(
                    *first,
                    exceptions.iter().map(|&row| (row, values[row])).collect(),
                )
            }
            _ if is_tiny(coded, rows) => Self::AsInCopy(coded.to_vec()),
            _ => column,
        };
        Ok((column, exceptions))
    }

    fn modelled_unless(
        is_tiny: bool,
        coded: &[u8],
        data_type: &DataType,
        unpack: impl FnOnce() -> Result<Unpacked>,
    ) -> Result<Self> {
        if matches!(data_type, DataType::Utf8 | DataType::Boolean) {
            return Ok(Self::AsInCopy(coded.to_vec()));
        }
        let column = unpack()?;
        let nulls = column.any_nulls().cloned();
        let is_constant = column.is_constant();
        Ok(match column.values {
            unpacked::Values::Ints(ints) if is_constant => Self::Constant(ints.pick(Some(&[0]))[0]),
            _ if is_tiny || is_constant => Self::AsInCopy(coded.to_vec()),
            unpacked::Values::Ints(ints) => {
                Self::Numbers(Numbers { values: ints.into_vec(), nulls, scale: None })
            }
            unpacked::Values::Array(array) if column.data_type == DataType::Float64 => {
                let (scale, wholes) = Scale::of_any_width(&present(&array));
                Self::Numbers(Numbers { values: spread(wholes, &nulls), nulls, scale: Some(scale) })
            }
            _ => Self::AsInCopy(coded.to_vec()),
        })
    }

    pub fn values(&self) -> Option<&[i64]> {
        let Self::Numbers(numbers) = self else { return None };
        Some(&numbers.values)
    }

    /// Writes it as a copy has it.
    pub fn write(self, data_type: &DataType, rows: usize, out: &mut Writer) -> Result<()> {
        let Numbers { mut values, nulls, scale } = match self {
            Self::AsInCopy(coded) => {
                out.raw(&coded);
                return Ok(());
            }
            Self::Constant(value) => Numbers { values: vec![value; rows], ..Numbers::default() },
            Self::NearlyConstant(usual, exceptions) => {
                let mut values = vec![usual; rows];
                exceptions.into_iter().for_each(|(row, value)| values[row] = value);
                Numbers { values, ..Numbers::default() }
            }
            Self::Numbers(numbers) => numbers,
        };
        let Some(scale) = scale else {
            return out.unpacked(Unpacked::of_integers(data_type, values, nulls));
        };
        if let Some(nulls) = &nulls {
            values = nulls.valid_indices().map(|row| values[row]).collect();
        }
        let doubles = Float64Array::new(spread(scale.doubles(values), &nulls).into(), nulls);
        out.unpacked(Unpacked::finished(Arc::new(doubles)))
    }
}

fn is_tiny(coded: &[u8], rows: usize) -> bool {
    coded.len() * ROWS_PER_TINY_BYTE <= rows
}

impl Numbers {
    /// What it takes beside the integers and the NULLs to make the column again. It is empty if that is nothing.
    pub fn frame(&self) -> Vec<u8> {
        let mut out = Writer::for_scans();
        self.scale.iter().for_each(|scale| scale.write(&mut out));
        out.into_bytes()
    }

    /// A column of zeros in a frame.
    pub fn framed(
        frame: &[u8],
        data_type: &DataType,
        rows: usize,
        nulls: Option<NullBuffer>,
    ) -> Result<Self> {
        let mut input = Reader::with_limit(frame, LARGEST_BYTES);
        let count = rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
        let scale = (*data_type == DataType::Float64).then(|| Scale::read(count, &mut input));
        Ok(Self { values: vec![0; rows], nulls, scale: scale.transpose()? })
    }
}
