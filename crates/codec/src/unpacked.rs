//! A column that is out of its coding, and not yet in Arrow's form.
//!
//! That last step is the dear one: words must be spelled out, and decimals widened to 128 bits. A
//! scan takes it only for the rows that it picks.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use arrow::{
    array::{
        Array, ArrayData, ArrayRef, AsArray, StringArray, UInt32Array, make_array, new_null_array,
    },
    buffer::{BooleanBuffer, Buffer, NullBuffer},
    compute::{cast, take},
    datatypes::DataType,
};
use multiversion::multiversion;
use tallyfold_model::Result;

use crate::{
    Buckets, LARGEST_COLUMN_BYTES, Reader, Writer,
    column::{spread, widened},
    corrupt,
    lazy::{Ints, Rows, are_consecutive},
    text::{dictionary, spell_out},
};

const SHORTEST_MEAN_RUN: usize = 8;

/// A few values among which each row has its own, and the position of each row's value.
pub(crate) type Dictionary = (ArrayRef, Vec<u32>);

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
    /// A column of a type that is stored as integers.
    pub fn of_integers(data_type: &DataType, values: Vec<i64>, nulls: Option<NullBuffer>) -> Self {
        let values = Values::Ints(Ints::Plain(values));
        Self { data_type: data_type.clone(), nulls, values, limit_bytes: LARGEST_COLUMN_BYTES }
    }

    /// A column of text without NULLs, as each row's place among some words.
    pub fn of_words(words: StringArray, codes: Vec<i64>) -> Self {
        let values = Values::Words { words, codes: Ints::Plain(codes) };
        Self { data_type: DataType::Utf8, nulls: None, values, limit_bytes: LARGEST_COLUMN_BYTES }
    }

    /// A column that is in Arrow's form already.
    pub fn finished(array: ArrayRef) -> Self {
        let (data_type, values) = (array.data_type().clone(), Values::Array(array));
        Self { data_type, nulls: None, values, limit_bytes: LARGEST_COLUMN_BYTES }
    }

    /// A column of a table, as integers or as codes of words where it can be.
    pub fn of_array(array: &ArrayRef) -> Self {
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        let present = match array.data_type() {
            DataType::Int32 | DataType::Date32 => widened::<i32>(array),
            DataType::Int64 | DataType::Timestamp(..) => widened::<i64>(array),
            DataType::Utf8
                if nulls.is_none()
                    && let Some((words, codes)) =
                        dictionary(array.as_string(), array.len() / 2) =>
            {
                return Self::of_words(StringArray::from_iter_values(words), codes);
            }
            _ => return Self::finished(array.clone()),
        };
        Self::of_integers(array.data_type(), spread(present, &nulls), nulls)
    }

    /// Which rows are NULL, if any is.
    pub fn any_nulls(&self) -> Option<&NullBuffer> {
        let nulls = match &self.values {
            Values::Array(array) => array.nulls(),
            Values::Ints(_) | Values::Words { .. } => self.nulls.as_ref(),
        };
        nulls.filter(|nulls| nulls.null_count() > 0)
    }

    /// A single NULL, in the form in which a stored one is unpacked.
    pub fn one_null(data_type: &DataType) -> Result<Self> {
        let mut out = Writer::for_scans();
        out.column(&new_null_array(data_type, 1))?;
        Reader::new(&out.into_bytes()).unpacked(data_type, 1).map(Self::into_plain)
    }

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
        self.gather(rows)?.whole()
    }

    /// Some of its rows, still as integers or as codes of words.
    pub fn gather(&self, rows: Rows) -> Result<Self> {
        let picked = |all: &Ints| Ints::Plain(all.pick(rows));
        let values = match (&self.values, rows) {
            (Values::Ints(ints), _) => Values::Ints(picked(ints)),
            (Values::Words { words, codes }, _) => {
                Values::Words { words: words.clone(), codes: picked(codes) }
            }
            (Values::Array(array), None) => Values::Array(array.clone()),
            (Values::Array(array), Some(rows @ [first, ..])) if are_consecutive(rows) => {
                Values::Array(array.slice(*first as usize, rows.len()))
            }
            (Values::Array(array), Some(rows)) => {
                if let Some(text) = array.as_string_opt::<i32>() {
                    let lengths = rows.iter().map(|&row| text.value_length(row as usize) as usize);
                    if lengths.sum::<usize>() > self.limit_bytes {
                        return Err(corrupt("it is too large"));
                    }
                }
                let rows = UInt32Array::from(rows.to_vec());
                Values::Array(take(array, &rows, None).map_err(corrupt)?)
            }
        };
        Ok(Self { data_type: self.data_type.clone(), nulls: self.nulls_of(rows), values, ..*self })
    }

    /// The same of some ranges of rows, which are in order and have short gaps.
    pub fn gather_ranges(&self, ranges: &[Range<u32>]) -> Result<Self> {
        let picked = |all: &Ints| Ints::Plain(all.pick_ranges(ranges));
        let values = match (&self.values, &self.nulls) {
            (Values::Ints(ints), None) => Values::Ints(picked(ints)),
            (Values::Words { words, codes }, None) => {
                Values::Words { words: words.clone(), codes: picked(codes) }
            }
            _ => return self.gather(Some(&Vec::from_iter(ranges.iter().cloned().flatten()))),
        };
        Ok(Self { data_type: self.data_type.clone(), nulls: None, values, ..*self })
    }

    /// The rows whose integers lie in a range, if it is stored as runs and has no NULL.
    pub fn runs_within(&self, range: &RangeInclusive<i64>) -> Option<Vec<Range<u32>>> {
        let Self { values: Values::Ints(Ints::Runs(runs)), nulls: None, .. } = self else {
            return None;
        };
        let starts = [0].into_iter().chain(runs.iter().map(|&(_, end)| end));
        let within = runs.iter().zip(starts).filter(|((value, _), _)| range.contains(value));
        Some(within.map(|(&(_, end), start)| start as u32..end as u32).collect())
    }

    /// Whether its rows are seen to be all the same, without a look at each.
    pub fn is_constant(&self) -> bool {
        match &self.values {
            Values::Ints(ints) | Values::Words { codes: ints, .. } => {
                self.nulls.is_none() && ints.is_constant()
            }
            Values::Array(array) => !array.is_empty() && array.null_count() == array.len(),
        }
    }

    /// Whether it is as [`Self::gather`] leaves a column.
    pub fn is_plain(&self) -> bool {
        match &self.values {
            Values::Ints(ints) | Values::Words { codes: ints, .. } => {
                matches!(ints, Ints::Plain(_))
            }
            Values::Array(_) => true,
        }
    }

    /// The same column, in which any row is found at once.
    pub fn into_plain(self) -> Self {
        let values = match self.values {
            Values::Ints(ints) => Values::Ints(Ints::Plain(ints.into_vec())),
            Values::Words { words, codes } => {
                Values::Words { words, codes: Ints::Plain(codes.into_vec()) }
            }
            array @ Values::Array(_) => array,
        };
        Self { values, ..self }
    }

    /// Its integers, if it has such and has been [gathered](Self::gather).
    pub fn integers(&self) -> Option<(&[i64], Option<&NullBuffer>)> {
        let Values::Ints(Ints::Plain(values)) = &self.values else { return None };
        Some((values, self.nulls.as_ref()))
    }

    /// How many values its stored dictionary has, if it has one.
    pub fn dictionary_length(&self) -> Option<usize> {
        match &self.values {
            Values::Words { words, .. } if self.data_type == DataType::Utf8 => Some(words.len()),
            Values::Ints(Ints::Dictionary { values, .. }) => Some(values.len()),
            _ => None,
        }
    }

    /// Its stored dictionary, unless that is longer than `count`, and the codes of so many rows.
    pub fn stored_dictionary(&self, rows: Rows, count: usize) -> Result<Option<Dictionary>> {
        if self.dictionary_length().is_none_or(|length| length > count) {
            return Ok(None);
        }
        match &self.values {
            Values::Words { words, codes } => {
                let codes = codes.codes(rows, words.len());
                let codes = codes.ok_or_else(|| corrupt("a code has no word"))?;
                Ok(Some((Arc::new(words.clone()), codes)))
            }
            Values::Ints(Ints::Dictionary { values, codes }) => {
                let picked = |rows: &[u32]| rows.iter().map(|&row| codes[row as usize]).collect();
                let codes = rows.map_or_else(|| codes.clone(), picked);
                Ok(Some((Self::of_integers(&self.data_type, values.clone(), None).whole()?, codes)))
            }
            _ => Ok(None),
        }
    }

    /// A dictionary of its integers, if a short one is quickly found. With `buckets`, one value stands
    /// for all in its bucket. The column must have been [gathered](Self::gather).
    pub fn found_dictionary(&self, buckets: Option<Buckets>) -> Result<Option<Dictionary>> {
        let Some((values, nulls)) = self.integers() else { return Ok(None) };
        let found = match buckets {
            Some(buckets) => long_runs(values, |value| buckets.around(value)),
            None => narrow_range(values).or_else(|| long_runs(values, |value| value..=value)),
        };
        let Some((mut domain, mut codes)) = found else { return Ok(None) };
        let nulls = nulls.map(|nulls| {
            (!nulls.inner()).set_indices().for_each(|row| codes[row] = domain.len() as u32);
            domain.push(0);
            NullBuffer::from_iter((1..=domain.len()).map(|end| end < domain.len()))
        });
        Ok(Some((Self::of_integers(&self.data_type, domain, nulls).whole()?, codes)))
    }

    fn nulls_of(&self, rows: Rows) -> Option<NullBuffer> {
        let (nulls, Some(rows)) = (self.nulls.as_ref()?, rows) else { return self.nulls.clone() };
        Some(BooleanBuffer::collect_bool(rows.len(), |at| nulls.is_valid(rows[at] as usize)).into())
    }
}

#[multiversion(targets = "simd")]
pub(crate) fn bounds(values: &[i64]) -> (i64, i64) {
    let least = values.iter().fold(i64::MAX, |least, &value| least.min(value));
    (least, values.iter().fold(i64::MIN, |greatest, &value| greatest.max(value)))
}

/// Every integer from the least to the greatest, if there are at most half as many as rows.
fn narrow_range(values: &[i64]) -> Option<(Vec<i64>, Vec<u32>)> {
    let (least, greatest) = bounds(values);
    let range = Some(greatest.abs_diff(least)).filter(|&range| range < values.len() as u64 / 2)?;
    Some(((least..=greatest).collect(), narrowed(values, least, range + 1)?))
}

/// Each value's distance from `base`, unless one is not below `end`, which must fit 32 bits.
#[multiversion(targets = "simd")]
pub(crate) fn narrowed(values: &[i64], base: i64, end: u64) -> Option<Vec<u32>> {
    let mut distances = vec![0; values.len()];
    let mut is_any_beyond = false;
    for (distance, value) in distances.iter_mut().zip(values) {
        let wide = value.wrapping_sub(base) as u64;
        is_any_beyond |= wide >= end;
        *distance = wide as u32;
    }
    (!is_any_beyond).then_some(distances)
}

/// The first value of each run, if the runs are long. A run goes on while its values are `alike` that one.
fn long_runs(
    values: &[i64],
    alike: impl Fn(i64) -> RangeInclusive<i64>,
) -> Option<(Vec<i64>, Vec<u32>)> {
    let mut heads = Vec::new();
    let mut codes = Vec::with_capacity(values.len());
    while let Some((&head, rest)) = values[codes.len()..].split_first() {
        let (first, last) = alike(head).into_inner();
        let width = last.abs_diff(first);
        let is_alike = |value: &&i64| value.wrapping_sub(first) as u64 <= width;
        let length = 1 + rest.iter().take_while(is_alike).count();
        codes.resize(codes.len() + length, heads.len() as u32);
        heads.push(head);
        if heads.len() > SHORTEST_MEAN_RUN + codes.len() / SHORTEST_MEAN_RUN {
            return None;
        }
    }
    Some((heads, codes))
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
