//! A column of any type as 64-bit codes, so that the writer compares and moves only integers.
//!
//! An integer is its own code, and a double's code is its bits. Text, and decimals that need more
//! than 64 bits, are numbered in a dictionary.

use std::{borrow::Cow, ops::Range, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int64Array},
    buffer::NullBuffer,
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type},
};
use hashbrown::HashSet;
use tallyfold_model::Result;

use super::Level;
use crate::{
    corrupt,
    unpacked::{Unpacked, Values},
    words::Words,
};

/// A block's dictionaries may each take this much memory.
const LARGEST_DICTIONARY_BYTES: usize = 64 << 20;

fn no_words() -> Words {
    Words::within(LARGEST_DICTIONARY_BYTES)
}

/// The codes of some values, with 0 under each NULL.
pub struct Encoded {
    pub codes: Vec<i64>,
    pub nulls: Option<NullBuffer>,
}

impl Encoded {
    pub fn one_null() -> Self {
        Self { codes: vec![0], nulls: Some(NullBuffer::new_null(1)) }
    }

    pub fn repeated(&self, count: usize) -> Self {
        let nulls = self.nulls.as_ref().map(|_| NullBuffer::new_null(count));
        Self { codes: vec![self.codes[0]; count], nulls }
    }
}

pub struct CodeColumn {
    pub carrier: DataType,
    /// Whether there is a code for each row, or for each series or tick of the blocks that were read.
    pub level: Level,
    /// With 0 under each NULL.
    pub codes: Vec<i64>,
    /// Whether each code stands for NULL. It is empty until one does.
    is_null: Vec<bool>,
    dictionary: Option<Words>,
}

impl CodeColumn {
    /// A column with no codes, whose level is [`Level::Constant`] until it is given some.
    pub fn new(carrier: DataType) -> Self {
        let dictionary = (carrier == DataType::Utf8).then(no_words);
        Self { carrier, level: Level::Constant, codes: Vec::new(), is_null: Vec::new(), dictionary }
    }

    /// Whether its codes are its values, as integers.
    pub fn is_integer(&self) -> bool {
        matches!(self.carrier, DataType::Int64 | DataType::Decimal128(..))
            && self.dictionary.is_none()
    }

    /// The words that its codes stand for, if it is of text.
    pub fn texts(&self) -> Option<&Words> {
        self.dictionary.as_ref().filter(|_| self.carrier == DataType::Utf8)
    }

    pub fn text_of(&self, code: i64) -> Option<&[u8]> {
        Some(self.texts()?.word(code))
    }

    /// No value in it is a longer text than this.
    pub fn longest_text_bytes(&self) -> usize {
        let words = self.dictionary.as_ref().map_or(0, Words::len);
        (0..words as i64).filter_map(|code| self.text_of(code)).map(<[u8]>::len).max().unwrap_or(0)
    }

    pub fn has_nulls(&self) -> bool {
        !self.is_null.is_empty()
    }

    /// The codes, with one for NULL that no value has.
    pub fn comparable(&self) -> Cow<'_, [i64]> {
        if self.is_null.is_empty() {
            return Cow::Borrowed(&self.codes);
        }
        let greatest = self.codes.iter().max().copied().unwrap_or(0);
        let unused = greatest.checked_add(1).unwrap_or_else(|| {
            let used: HashSet<i64> = self.codes.iter().copied().collect();
            (0..).find(|code| !used.contains(code)).expect("a block has fewer rows than codes")
        });
        let rows = self.codes.iter().zip(&self.is_null);
        rows.map(|(&code, &is_null)| if is_null { unused } else { code }).collect()
    }

    /// The codes of a decoded column whose type is this one's carrier.
    pub fn encode(&mut self, column: Unpacked) -> Result<Encoded> {
        let mut encoded = match column.values {
            Values::Ints(ints) => {
                Encoded { codes: self.integer_codes(ints.into_vec())?, nulls: column.nulls }
            }
            Values::Words { words, codes } => {
                let of_word = self.array_codes(&words)?;
                let mut codes = codes.into_vec();
                for code in &mut codes {
                    *code = *of_word
                        .get(*code as usize)
                        .ok_or_else(|| corrupt("a code has no word"))?;
                }
                Encoded { codes, nulls: column.nulls }
            }
            Values::Array(array) => {
                Encoded { codes: self.array_codes(&array)?, nulls: array.nulls().cloned() }
            }
        };
        encoded.nulls.take_if(|nulls| nulls.null_count() == 0);
        if let Some(nulls) = &encoded.nulls {
            (!nulls.inner()).set_indices().for_each(|row| encoded.codes[row] = 0);
        }
        Ok(encoded)
    }

    fn integer_codes(&mut self, values: Vec<i64>) -> Result<Vec<i64>> {
        let Some(dictionary) = &mut self.dictionary else { return Ok(values) };
        values.into_iter().map(|value| dictionary.code(&i128::from(value).to_le_bytes())).collect()
    }

    fn array_codes(&mut self, array: &dyn Array) -> Result<Vec<i64>> {
        match array.data_type() {
            DataType::Int64 => Ok(array.as_primitive::<Int64Type>().values().to_vec()),
            DataType::Boolean => Ok(array.as_boolean().values().iter().map(i64::from).collect()),
            DataType::Float64 => {
                let values = array.as_primitive::<Float64Type>().values();
                Ok(values.iter().map(|value| value.to_bits() as i64).collect())
            }
            DataType::Utf8 => {
                let dictionary = self.dictionary.get_or_insert_with(no_words);
                let words = array.as_string::<i32>().iter();
                words.map(|word| dictionary.code(word.unwrap_or_default().as_bytes())).collect()
            }
            _ => {
                let values = array.as_primitive::<Decimal128Type>().values();
                let narrow = values.iter().map(|&value| i64::try_from(value).ok());
                if let Some(narrow) = narrow.collect() {
                    return self.integer_codes(narrow);
                }
                let dictionary = self.widen()?;
                values.iter().map(|value| dictionary.code(&value.to_le_bytes())).collect()
            }
        }
    }

    /// Gives a column of decimals a dictionary. Zero comes first, so NULLs keep their code.
    fn widen(&mut self) -> Result<&mut Words> {
        if self.dictionary.is_none() {
            self.dictionary.insert(no_words()).code(&0i128.to_le_bytes())?;
            let narrow = std::mem::take(&mut self.codes);
            self.codes = self.integer_codes(narrow)?;
        }
        Ok(self.dictionary.get_or_insert_with(no_words))
    }

    pub fn append(&mut self, encoded: &Encoded) {
        let start = self.codes.len();
        self.codes.extend_from_slice(&encoded.codes);
        if encoded.nulls.is_some() || self.has_nulls() {
            self.is_null.resize(self.codes.len(), false);
            self.mark_nulls(encoded, start..self.codes.len());
        }
    }

    /// Puts each value at the position that is given for it.
    pub fn scatter(&mut self, encoded: &Encoded, positions: impl Iterator<Item = usize> + Clone) {
        let codes = &mut self.codes[..];
        positions.clone().zip(&encoded.codes).for_each(|(position, &code)| codes[position] = code);
        if encoded.nulls.is_some() || self.has_nulls() {
            self.is_null.resize(self.codes.len(), false);
            self.mark_nulls(encoded, positions);
        }
    }

    /// Puts the values at consecutive positions.
    pub fn overwrite(&mut self, encoded: &Encoded, positions: Range<usize>) {
        if encoded.nulls.is_some() || self.has_nulls() {
            return self.scatter(encoded, positions);
        }
        self.codes[positions].copy_from_slice(&encoded.codes);
    }

    fn mark_nulls(&mut self, encoded: &Encoded, positions: impl Iterator<Item = usize>) {
        for (at, position) in positions.enumerate() {
            self.is_null[position] = encoded.nulls.as_ref().is_some_and(|nulls| nulls.is_null(at));
        }
    }

    /// Gives it a code for each of so many rows: the one at the position that `index` has for the row.
    pub fn spread_to_rows(&mut self, rows: usize, index: Option<&[u32]>) {
        let spread = match index {
            Some(index) => self.gather(index.iter().map(|&position| position as usize)),
            None => Encoded { codes: vec![0; rows], nulls: None },
        };
        self.is_null = spread.nulls.iter().flatten().map(|is_valid| !is_valid).collect();
        self.codes = spread.codes;
        self.level = Level::Row;
    }

    pub fn gather(&self, positions: impl Iterator<Item = usize> + Clone) -> Encoded {
        let all = &self.codes[..];
        let codes = positions.clone().map(move |position| all[position]).collect();
        let are_valid = positions.map(|position| !self.is_null[position]);
        let nulls = self.has_nulls().then(|| NullBuffer::from_iter(are_valid));
        Encoded { codes, nulls: nulls.filter(|nulls| nulls.null_count() > 0) }
    }

    /// The values that some codes stand for.
    pub fn decode(&self, Encoded { codes, nulls }: Encoded) -> Result<ArrayRef> {
        let each = codes.iter().copied();
        Ok(match (&self.carrier, &self.dictionary) {
            (DataType::Int64, _) => Arc::new(Int64Array::new(codes.into(), nulls)),
            (DataType::Boolean, _) => {
                Arc::new(BooleanArray::new(each.map(|code| code != 0).collect(), nulls))
            }
            (DataType::Float64, _) => {
                let values = each.map(|code| f64::from_bits(code as u64));
                Arc::new(Float64Array::new(values.collect(), nulls))
            }
            (DataType::Utf8, Some(dictionary)) => Arc::new(dictionary.spell_out(&codes, nulls)?),
            (carrier, dictionary) => {
                let value = |code: i64| match dictionary {
                    Some(wide) => i128::from_le_bytes(wide.word(code).as_chunks().0[0]),
                    None => code.into(),
                };
                let decimals = Decimal128Array::new(each.map(value).collect(), nulls);
                Arc::new(decimals.with_data_type(carrier.clone()))
            }
        })
    }
}
