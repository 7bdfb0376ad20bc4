//! What a sheet of finished groups has that an earlier one had not, in few bytes.
//!
//! ```text
//! rows that keep their places | positions of those that have changed | their statistics | further rows
//! ```
//!
//! A number goes as its difference from a prediction: its earlier value, or for a mean or a variance what
//! the group's `moments` imply. That takes a group of seven statistics from 30 bytes to about 10.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, PrimitiveArray, RecordBatch, UInt32Array},
    buffer::BooleanBuffer,
    compute::{concat_batches, interleave, kernels::cmp::distinct, take_arrays},
    datatypes::{
        ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Decimal128Type, Float64Type, Int64Type,
    },
};
use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use super::moments::Moment;
use crate::{
    error::OrModelError,
    fold::batch_of,
    gateway::cache::{Definition, Sheet},
    tuning::sharing::LARGEST_COLUMN_BYTES,
};

/// How a column of changed statistics is written.
const PLAIN: u8 = 0;
const DIFFERENCES: u8 = 1;
const FROM_MOMENTS: u8 = 2;

pub fn write(definition: &Definition, earlier: Option<&Sheet>, sheet: &Sheet) -> Result<Bytes> {
    let (keys, rows) = (definition.groups.types.keys.len(), &sheet.rows);
    let earlier = earlier.filter(|earlier| sheet.begins_with_keys_of(earlier, keys));
    let (kept, mut out) = (earlier.map_or(0, |it| it.rows.num_rows()), Writer::new());
    out.varint(kept as u64);
    if let Some(Sheet { rows: old, .. }) = earlier.filter(|_| kept > 0) {
        let changed = changed_rows(old, &rows.slice(0, kept), keys);
        out.varint(changed.len() as u64);
        if !changed.is_empty() {
            out.counts(changed.values());
            let [old, new] = [old, rows].map(|it| take_arrays(it.columns(), &changed, None));
            let (old, new) = (old.or_model()?, new.or_model()?);
            for column in statistics_in_order(definition) {
                let moment = Moment::of(definition, column, &old, &new);
                out.raw(&write_column(&old[column], &new[column], moment)?);
            }
        }
    }
    if kept < rows.num_rows() {
        out.rows(&rows.slice(kept, rows.num_rows() - kept))?;
    }
    Ok(out.into_bytes().into())
}

/// The inverse of [`write`].
pub fn apply(definition: &Definition, earlier: Option<&Sheet>, patch: &[u8]) -> Result<Sheet> {
    let (schema, mut input) =
        (&definition.groups.finished, Reader::with_limit(patch, LARGEST_COLUMN_BYTES));
    let earlier = match input.count()? {
        0 => None,
        kept => Some(earlier.filter(|it| it.rows.num_rows() == kept).ok_or_else(misfit)?),
    };
    let mut rows = RecordBatch::new_empty(schema.clone());
    if let Some(earlier) = earlier {
        rows = with_changes(definition, &earlier.rows, &mut input)?;
        if input.remaining() == 0 {
            return Ok(earlier.with_same_keys(rows));
        }
    }
    if input.remaining() > 0 {
        rows = concat_batches(schema, [&rows, &input.rows(schema, None)?]).or_model()?;
    }
    input.finish()?;
    Sheet::new(rows, definition)
}

fn misfit() -> Error {
    Error::corrupt("a patch does not fit its groups")
}

fn changed_rows(old: &RecordBatch, new: &RecordBatch, keys: usize) -> UInt32Array {
    let mut changed = BooleanBuffer::new_unset(old.num_rows());
    for (old, new) in old.columns().iter().zip(new.columns()).skip(keys) {
        // Arrow compares no lists by the row.
        let by_row = || (0..old.len()).map(|row| old.slice(row, 1) != new.slice(row, 1)).collect();
        changed = &changed | &distinct(old, new).map_or_else(|_| by_row(), |it| it.into_parts().0);
    }
    changed.set_indices_u32().collect()
}

fn with_changes(
    definition: &Definition,
    rows: &RecordBatch,
    input: &mut Reader,
) -> Result<RecordBatch> {
    let count @ 1.. = input.count()? else { return Ok(rows.clone()) };
    let changed = input.counts(count, rows.num_rows() - 1)?;
    let mut sources = Vec::from_iter((0..rows.num_rows()).map(|row| (0, row)));
    (0..).zip(&changed).for_each(|(nth, &row)| sources[row as usize] = (1, nth));
    let old = take_arrays(rows.columns(), &UInt32Array::from(changed), None).or_model()?;
    let (mut new, mut columns) = (old.clone(), rows.columns().to_vec());
    for column in statistics_in_order(definition) {
        new[column] = read_column(&old[column], Moment::of(definition, column, &old, &new), input)?;
        columns[column] = interleave(&[&columns[column], &new[column]], &sources).or_model()?;
    }
    batch_of(&definition.groups.finished, columns, rows.num_rows())
}

/// Doubles come last, since they are predicted from counts and sums.
fn statistics_in_order(definition: &Definition) -> Vec<usize> {
    let fields = definition.groups.finished.fields();
    let mut columns = Vec::from_iter(definition.groups.types.keys.len()..fields.len());
    columns.sort_by_key(|&column| *fields[column].data_type() == DataType::Float64);
    columns
}

fn write_column(old: &ArrayRef, new: &ArrayRef, moment: Option<Moment>) -> Result<Vec<u8>> {
    let mut out = Writer::new();
    let Some(differences) = combine(new, old, Sign::Minus) else {
        out.u8(PLAIN);
        return out.column(new).map(|()| out.into_bytes());
    };
    out.u8(DIFFERENCES);
    out.column(&differences)?;
    let predicted = moment.map(|moment| {
        let mut out = Writer::new();
        out.u8(FROM_MOMENTS);
        moment.write(new.as_primitive::<Float64Type>().values(), &mut out);
        out
    });
    Ok(predicted.filter(|it| it.len() < out.len()).unwrap_or(out).into_bytes())
}

fn read_column(old: &ArrayRef, moment: Option<Moment>, input: &mut Reader) -> Result<ArrayRef> {
    match (input.u8()?, old.data_type()) {
        (PLAIN, data_type) => input.column(data_type, old.len()),
        (DIFFERENCES, DataType::Float64) => {
            let differences = input.column(&DataType::Int64, old.len())?;
            let bits = combine(old, &differences, Sign::Plus).ok_or_else(misfit)?;
            let bits = bits.as_primitive::<Int64Type>();
            Ok(Arc::new(bits.unary::<_, Float64Type>(|it| f64::from_bits(it as u64))))
        }
        (DIFFERENCES, data_type) => {
            combine(old, &input.column(data_type, old.len())?, Sign::Plus).ok_or_else(misfit)
        }
        (FROM_MOMENTS, _) => Ok(Arc::new(moment.ok_or_else(misfit)?.read(input)?)),
        _ => Err(misfit()),
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sign {
    Plus,
    Minus,
}

/// Adds or subtracts two columns of numbers that have no NULL, and wraps around. Doubles count as their bits.
fn combine(one: &ArrayRef, other: &ArrayRef, sign: Sign) -> Option<ArrayRef> {
    fn of<T: ArrowPrimitiveType>(one: &ArrayRef, other: &ArrayRef, sign: Sign) -> Option<ArrayRef> {
        let (one, other) = (one.as_primitive_opt::<T>()?, other.as_primitive_opt::<T>()?);
        let values = one.values().iter().zip(other.values()).map(|(&one, &other)| match sign {
            Sign::Plus => one.add_wrapping(other),
            Sign::Minus => one.sub_wrapping(other),
        });
        let values = PrimitiveArray::<T>::from_iter_values(values);
        Some(Arc::new(values.with_data_type(one.data_type().clone())))
    }
    let [one, other] = [one, other].map(|it| match it.as_primitive_opt::<Float64Type>() {
        Some(doubles) => {
            Arc::new(doubles.unary::<_, Int64Type>(|it| it.to_bits() as i64)) as ArrayRef
        }
        None => it.clone(),
    });
    (one.null_count() + other.null_count() == 0).then_some(())?;
    of::<Int64Type>(&one, &other, sign).or_else(|| of::<Decimal128Type>(&one, &other, sign))
}
