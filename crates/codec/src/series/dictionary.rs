//! The number of each series, and the labels of each number.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, StringArray},
    buffer::NullBuffer,
    datatypes::{DataType, Decimal128Type, Float64Type},
};
use tallyfold_model::{Code, ColumnType, Error, Result};

use super::tuples::{Field, Tuples, UNKNOWN};
use crate::{
    LARGEST_COLUMN_BYTES, corrupt,
    floats::{high_half, joined_halves},
    lazy::Ints,
    scalars::{unzigzag, zigzag},
    unpacked::{Unpacked, Values},
    words::Words,
};

/// A label is three fields of a tuple: its value, the high half of a wide decimal, and whether it is
/// NULL. The last two mostly take no bits.
const FIELDS: usize = 3;
/// The code of a text that is not known. No word has it.
const UNKNOWN_WORD: i64 = u32::MAX as i64;

/// Numbers the distinct tuples of some columns from 0, as they appear. NULL is a value like any other,
/// and doubles are compared by their bits.
///
/// A series of a few integers and short lists of words takes about 16 bytes.
pub struct SeriesDictionary {
    types: Vec<DataType>,
    /// For each label, its texts.
    words: Vec<Words>,
    tuples: Tuples,
}

impl SeriesDictionary {
    /// An empty dictionary for labels of these types, which must be such as a table's columns have.
    pub fn new(types: &[DataType]) -> Self {
        Self {
            types: types.to_vec(),
            words: vec![Words::within(LARGEST_COLUMN_BYTES); types.len()],
            tuples: Tuples::new(FIELDS * types.len()),
        }
    }

    /// How many series it has.
    pub fn len(&self) -> usize {
        self.tuples.len()
    }

    /// Whether it has no series.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that it takes.
    pub fn heap_bytes(&self) -> usize {
        self.tuples.heap_bytes() + self.words.iter().map(Words::heap_bytes).sum::<usize>()
    }

    /// The number of each row's series. New ones are added.
    pub fn number(&mut self, labels: &[ArrayRef]) -> Result<Vec<u32>> {
        let (labels, rows) = self.unpack(labels)?;
        self.number_unpacked(&labels, rows)
    }

    /// The number of each row's series, if it has one.
    pub fn find(&self, labels: &[ArrayRef]) -> Result<Vec<Option<u32>>> {
        let (labels, rows) = self.unpack(labels)?;
        let numbers = self.find_unpacked(&labels, rows)?;
        Ok(numbers.into_iter().map(|number| Some(number).filter(|&it| it != UNKNOWN)).collect())
    }

    /// The labels of the series that have these numbers.
    ///
    /// # Panics
    /// If no series has one of them.
    pub fn labels(&self, numbers: &[u32]) -> Result<Vec<ArrayRef>> {
        self.unpacked_labels(numbers)?.into_iter().map(Unpacked::whole).collect()
    }

    fn unpack(&self, labels: &[ArrayRef]) -> Result<(Vec<Unpacked>, usize)> {
        let rows = labels.first().map_or(0, |first| first.len());
        let fits =
            |it: &ArrayRef| it.len() == rows && ColumnType::from_arrow(it.data_type()).is_some();
        if !labels.iter().map(|it| it.data_type()).eq(&self.types) || !labels.iter().all(fits) {
            return Err(Error::new(Code::Internal, "these columns are not the labels of a series"));
        }
        Ok((labels.iter().map(Unpacked::of_array).collect(), rows))
    }

    pub(crate) fn number_unpacked(&mut self, labels: &[Unpacked], rows: usize) -> Result<Vec<u32>> {
        let fields = self.new_fields(labels, rows)?;
        Ok(self.tuples.number(&fields, rows))
    }

    /// Gives each row the next number, even if its series has one already.
    pub(crate) fn append_unpacked(&mut self, labels: &[Unpacked], rows: usize) -> Result<()> {
        self.new_fields(labels, rows).map(|fields| self.tuples.append(&fields, rows))
    }

    /// A series that is not known has the number [`UNKNOWN`].
    pub(crate) fn find_unpacked(&self, labels: &[Unpacked], rows: usize) -> Result<Vec<u32>> {
        let mut fields = Vec::new();
        for (label, words) in labels.iter().zip(&self.words) {
            fields.extend(fields_of(label, |word| Ok(words.find(word).unwrap_or(UNKNOWN_WORD)))?);
        }
        Ok(self.tuples.find(&fields, rows))
    }

    fn new_fields(&mut self, labels: &[Unpacked], rows: usize) -> Result<Vec<Field>> {
        if self.len().saturating_add(rows) >= UNKNOWN as usize {
            return Err(Error::new(Code::TooLarge, "there are too many series"));
        }
        let mut fields = Vec::new();
        for (label, words) in labels.iter().zip(&mut self.words) {
            fields.extend(fields_of(label, |word| words.code(word))?);
        }
        Ok(fields)
    }

    pub(crate) fn unpacked_labels(&self, numbers: &[u32]) -> Result<Vec<Unpacked>> {
        (0..self.types.len()).map(|at| self.label(at, numbers)).collect()
    }

    fn label(&self, at: usize, numbers: &[u32]) -> Result<Unpacked> {
        let [mut low, high, is_null] =
            std::array::from_fn(|nth| self.tuples.field(FIELDS * at + nth, numbers));
        let nulls = is_null.contains(&1).then(|| is_null.iter().map(|&it| it == 0).collect());
        low.resize(numbers.len(), 0);
        let signed = |field: Field| Vec::from_iter(field.into_iter().map(unzigzag));
        let (data_type, mut low) = (&self.types[at], signed(low));
        let array: ArrayRef = match data_type {
            DataType::Utf8 if nulls.is_none() => {
                let words = self.words[at].used_by(&mut low)?;
                return Ok(Unpacked::of_words(words, low));
            }
            DataType::Utf8 => Arc::new(self.words[at].spell_out(&low, nulls)?),
            DataType::Boolean => {
                Arc::new(BooleanArray::new(low.iter().map(|&it| it != 0).collect(), nulls))
            }
            DataType::Float64 => {
                let values = low.iter().map(|&bits| f64::from_bits(bits as u64));
                Arc::new(Float64Array::new(values.collect(), nulls))
            }
            _ if high.is_empty() => return Ok(Unpacked::of_integers(data_type, low, nulls)),
            _ => {
                let values = joined_halves(Ints::Plain(low), Some(signed(high)));
                Arc::new(
                    Decimal128Array::new(values.into(), nulls).with_data_type(data_type.clone()),
                )
            }
        };
        Ok(Unpacked::finished(array))
    }
}

/// The fields of one label, in which equal values have equal numbers. `code` numbers its texts.
pub(super) fn fields_of(
    label: &Unpacked,
    mut code: impl FnMut(&[u8]) -> Result<i64>,
) -> Result<[Field; FIELDS]> {
    let mut text_codes = |text: &StringArray| -> Result<Vec<i64>> {
        text.iter().map(|word| word.map_or(Ok(0), |word| code(word.as_bytes()))).collect()
    };
    let mut high = Vec::new();
    let low = match &label.values {
        Values::Ints(ints) => ints.pick(None),
        Values::Words { words, codes } => {
            let (of_word, mut codes) = (text_codes(words)?, codes.pick(None));
            for code in &mut codes {
                *code =
                    *of_word.get(*code as usize).ok_or_else(|| corrupt("a code has no word"))?;
            }
            codes
        }
        Values::Array(array) => match array.data_type() {
            _ if array.null_count() == array.len() => vec![0; array.len()],
            DataType::Utf8 => text_codes(array.as_string())?,
            DataType::Boolean => array.as_boolean().values().iter().map(i64::from).collect(),
            DataType::Float64 => {
                let values = array.as_primitive::<Float64Type>().values();
                values.iter().map(|value| value.to_bits() as i64).collect()
            }
            _ => {
                let wide = array.as_primitive_opt::<Decimal128Type>();
                let wide = wide.ok_or_else(|| corrupt("no label has its type"))?.values();
                high = wide.iter().map(|&value| high_half(value)).collect();
                wide.iter().map(|&value| value as i64).collect()
            }
        },
    };
    let [mut low, mut high] = [low, high].map(|it| Vec::from_iter(it.into_iter().map(zigzag)));
    let Some(nulls) = label.any_nulls() else { return Ok([low, high, Field::new()]) };
    clear_under(nulls, &mut low);
    clear_under(nulls, &mut high);
    Ok([low, high, nulls.iter().map(|is_valid| u64::from(!is_valid)).collect()])
}

fn clear_under(nulls: &NullBuffer, field: &mut Field) {
    field.iter_mut().zip(nulls).for_each(|(value, is_valid)| *value *= u64::from(is_valid));
}
