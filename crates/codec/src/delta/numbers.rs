//! A column of any numeric type as plain integers, so that one value can be taken from another.

use std::{borrow::Cow, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, Decimal128Array, Float64Array, Int64Array},
    buffer::NullBuffer,
    compute::cast,
    datatypes::DataType,
};
use tallyfold_model::Result;

use super::slots::Slots;
use crate::{
    Reader, Writer,
    column::{present, spread, widened},
    corrupt,
    floats::{Scale, narrowed},
    is_uniform,
};

/// The one value that all of a column's rows have, if it is an integer that needs no frame.
pub(super) fn constant(column: &dyn Array) -> Option<i64> {
    let (frame, values) = is_uniform(column).then(|| Frame::of(&column.slice(0, 1)))??;
    frame.scale.is_none().then_some(values[0])
}

/// All that it takes to turn a column's integers back into the column.
#[derive(Default)]
pub(super) struct Frame {
    nulls: Option<NullBuffer>,
    /// For doubles.
    scale: Option<Scale>,
}

impl Frame {
    /// The frame of a column and its values other than NULL, if they are numbers that fit 64 bits.
    pub fn of(column: &dyn Array) -> Option<(Self, Vec<i64>)> {
        let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        let mut scale = None;
        let values = match column.data_type() {
            DataType::Float64 => {
                let (found, wholes) = Scale::of(&present(column));
                scale = Some(found);
                wholes
            }
            DataType::Decimal128(..) => match narrowed(&present(column)) {
                (_, true) => return None,
                (low_halves, false) => low_halves,
            },
            DataType::Int32 | DataType::Date32 => widened::<i32>(column),
            DataType::Int64 | DataType::Timestamp(..) => present(column).to_vec(),
            _ => return None,
        };
        Some((Self { nulls, scale }, values))
    }

    /// Of one slot for each row, those whose row is not NULL.
    pub fn present_slots<'a>(&self, slots: &'a Slots) -> Cow<'a, Slots> {
        let Some(nulls) = &self.nulls else { return Cow::Borrowed(slots) };
        let pairs = slots.runs().flatten().zip(nulls);
        Cow::Owned(pairs.filter_map(|(slot, is_valid)| is_valid.then_some(slot)).collect())
    }

    /// The inverse of [`Self::of`].
    pub fn fill(self, data_type: &DataType, values: Vec<i64>) -> Result<ArrayRef> {
        let Self { nulls, scale } = self;
        if let Some(scale) = scale {
            let values = spread(scale.doubles(values), &nulls);
            return Ok(Arc::new(Float64Array::new(values.into(), nulls)));
        }
        let values = spread(values, &nulls);
        Ok(match data_type {
            DataType::Decimal128(..) => {
                let values = values.into_iter().map(i128::from).collect();
                Arc::new(Decimal128Array::new(values, nulls).with_data_type(data_type.clone()))
            }
            _ => cast(&Int64Array::new(values.into(), nulls), data_type).map_err(corrupt)?,
        })
    }

    pub fn write(&self, out: &mut Writer) {
        out.u8(self.nulls.is_some().into());
        if let Some(nulls) = &self.nulls {
            out.ints(&nulls.iter().map(i64::from).collect::<Vec<_>>());
        }
        self.scale.iter().for_each(|scale| scale.write(out));
    }

    pub fn read(data_type: &DataType, rows: usize, input: &mut Reader) -> Result<Self> {
        let valid = (input.u8()? != 0).then(|| input.ints(rows)).transpose()?;
        let nulls = valid.map(|valid| valid.into_iter().map(|it| it != 0).collect());
        let count = rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
        let scale = (*data_type == DataType::Float64).then(|| Scale::read(count, input));
        Ok(Self { nulls, scale: scale.transpose()? })
    }
}
