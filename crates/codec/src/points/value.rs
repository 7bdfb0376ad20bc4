//! One value of a column, and columns in the form in which any one value is found at once.

use arrow::{
    array::{Array, AsArray},
    datatypes::{DataType, Decimal128Type, Float64Type},
};
use tallyfold_model::Result;

use crate::{
    corrupt,
    lazy::Ints,
    packing::{self, Packed},
    survey,
    unpacked::{Unpacked, Values, bounds},
};

/// A value of any type that a table can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    /// SQL's `NULL`.
    Null,
    /// An integer, a decimal without its point, a date, a time, the bits of a double, or 1 for true.
    Number(i128),
    /// A text.
    Text(&'a str),
}

impl Ints {
    /// The smaller of runs and bit packing.
    pub(super) fn compact(values: &[i64]) -> Self {
        let (least, greatest) = if values.is_empty() { (0, 0) } else { bounds(values) };
        let width = packing::width(greatest.abs_diff(least));
        let runs = values.chunk_by(|a, b| a == b).count();
        if runs * size_of::<(i64, usize)>() < packing::packed_bytes(values.len(), width) {
            let ((heads, lengths), mut end) = (survey::runs(values), 0);
            let ends = lengths.into_iter().map(|length| {
                end += length as usize;
                end
            });
            return Self::Runs(heads.into_iter().zip(ends).collect());
        }
        let mut packed = Vec::new();
        packing::pack(values, least, width, &mut packed);
        Self::Packed(Packed::new(&packed, values.len(), least, width))
    }

    #[inline]
    pub(crate) fn get(&self, row: usize) -> i64 {
        match self {
            Self::Plain(values) => values[row],
            Self::Packed(packed) => packed.get(row),
            Self::Grouped(grouped) => grouped.get(row),
            Self::Binned(binned) => binned.get(row),
            Self::Dictionary { values, codes } => values[codes[row] as usize],
            Self::Runs(runs) => runs[runs.partition_point(|&(_, end)| end <= row)].0,
        }
    }

    /// What a [compact](Self::compact) column takes.
    pub(super) fn compact_bytes(&self) -> usize {
        match self {
            Self::Packed(packed) => packed.heap_bytes(),
            Self::Runs(runs) => size_of_val(&runs[..]),
            _ => unreachable!("a compact column is packed or has runs"),
        }
    }
}

impl Unpacked {
    pub(super) fn value(&self, row: usize) -> Result<Value<'_>> {
        if self.any_nulls().is_some_and(|nulls| nulls.is_null(row)) {
            return Ok(Value::Null);
        }
        Ok(match &self.values {
            Values::Ints(ints) => Value::Number(ints.get(row).into()),
            Values::Words { words, codes } => {
                let code = usize::try_from(codes.get(row)).ok().filter(|&it| it < words.len());
                Value::Text(words.value(code.ok_or_else(|| corrupt("a code has no word"))?))
            }
            Values::Array(array) => match array.data_type() {
                DataType::Utf8 => Value::Text(array.as_string::<i32>().value(row)),
                DataType::Boolean => Value::Number(array.as_boolean().value(row).into()),
                DataType::Float64 => {
                    Value::Number(array.as_primitive::<Float64Type>().value(row).to_bits().into())
                }
                DataType::Decimal128(..) => {
                    Value::Number(array.as_primitive::<Decimal128Type>().value(row))
                }
                other => return Err(corrupt(format!("no table has a column of {other}"))),
            },
        })
    }

    /// The same column in little memory, and how much that is.
    pub(super) fn compact(&self) -> (Self, usize) {
        let compact = |ints: &Ints| Ints::compact(&ints.pick(None));
        let values = match &self.values {
            Values::Ints(ints) => Values::Ints(compact(ints)),
            Values::Words { words, codes } => {
                Values::Words { words: words.clone(), codes: compact(codes) }
            }
            Values::Array(array) => Values::Array(array.clone()),
        };
        let bytes = match &values {
            Values::Ints(ints) => ints.compact_bytes(),
            Values::Words { words, codes } => words.get_array_memory_size() + codes.compact_bytes(),
            Values::Array(array) => array.get_array_memory_size(),
        };
        let (data_type, nulls) = (self.data_type.clone(), self.nulls.clone());
        let bytes = bytes + nulls.as_ref().map_or(0, |nulls| nulls.buffer().len());
        (Self { data_type, nulls, values, limit_bytes: self.limit_bytes }, bytes)
    }
}
