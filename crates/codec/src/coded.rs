//! Columns that stay narrow between the steps of a query.
//!
//! A *coded* column is an ordinary array, or Arrow's dictionary of texts with its NULLs among the codes, or a
//! `Decimal64` in the place of a decimal of up to 18 digits. To sort, pick and write its rows then moves four or eight
//! bytes for each, and hashes nothing. On the wire and on disk it is a column like any other.

use std::{borrow::Cow, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, Decimal64Array, DictionaryArray, Int32Array, StringArray},
    buffer::NullBuffer,
    datatypes::{
        DECIMAL64_MAX_PRECISION, DataType, Date32Type, Decimal64Type, Decimal128Type, Int32Type,
        Int64Type, TimeUnit, TimestampMicrosecondType,
    },
};
use tallyfold_model::Result;

use crate::{
    Codes, Evaluated, LARGEST_COLUMN_BYTES, Reader, Writer,
    column::{carrier_byte, check_size},
    corrupt,
    lazy::Ints,
    text::{most_words, spell_out},
    unpacked::Values,
};

/// With so many words for each row, to find those in use costs more than to spell the rows out.
const MOST_WORDS_PER_ROW: usize = 32;

/// The words and the codes of a column, if it is a dictionary.
pub fn words_and_codes(column: &dyn Array) -> Option<(&StringArray, &Int32Array)> {
    let dictionary = column.as_dictionary_opt::<Int32Type>()?;
    Some((dictionary.values().as_string_opt()?, dictionary.keys()))
}

/// The column in which each row has the word at its code. A word may be NULL.
pub fn coded_text(words: ArrayRef, codes: Vec<u32>) -> Result<ArrayRef> {
    let null_words = words.nulls().filter(|nulls| nulls.null_count() > 0);
    let nulls = null_words
        .map(|nulls| NullBuffer::from_iter(codes.iter().map(|&it| nulls.is_valid(it as usize))));
    let codes = Vec::from_iter(codes.into_iter().map(|code| code as i32));
    let codes = Int32Array::new(codes.into(), nulls);
    Ok(Arc::new(DictionaryArray::try_new(codes, words).map_err(corrupt)?))
}

/// Some integers as a coded column of decimals of this type, unless it is none that can be coded so.
pub fn coded_decimals(
    of: &DataType,
    values: impl FnOnce() -> Option<(Vec<i64>, Option<NullBuffer>)>,
) -> Option<ArrayRef> {
    let &DataType::Decimal128(digits @ ..=DECIMAL64_MAX_PRECISION, scale) = of else { return None };
    let (values, nulls) = values()?;
    Some(Arc::new(
        Decimal64Array::new(values.into(), nulls)
            .with_data_type(DataType::Decimal64(digits, scale)),
    ))
}

/// The integers of a coded column, if it is kept as such, they sort as it does, and none is NULL.
pub fn integers_of(column: &ArrayRef) -> Option<Cow<'_, [i64]>> {
    let widened = |narrow: &[i32]| narrow.iter().map(|&it| i64::from(it)).collect();
    Some(match column.data_type() {
        _ if column.null_count() > 0 => return None,
        DataType::Int32 => widened(column.as_primitive::<Int32Type>().values()),
        DataType::Date32 => widened(column.as_primitive::<Date32Type>().values()),
        DataType::Int64 => column.as_primitive::<Int64Type>().values()[..].into(),
        DataType::Decimal64(..) => column.as_primitive::<Decimal64Type>().values()[..].into(),
        DataType::Timestamp(TimeUnit::Microsecond, _) => {
            column.as_primitive::<TimestampMicrosecondType>().values()[..].into()
        }
        _ => return None,
    })
}

/// Decimals in their 128 bits, and any other column as it is.
fn widened(column: &ArrayRef) -> ArrayRef {
    let &DataType::Decimal64(digits, scale) = column.data_type() else { return column.clone() };
    let wide = column.as_primitive::<Decimal64Type>().unary::<_, Decimal128Type>(i128::from);
    Arc::new(wide.with_data_type(DataType::Decimal128(digits, scale)))
}

/// A coded column as an ordinary array.
pub fn spelled_out(column: &ArrayRef) -> Result<ArrayRef> {
    let Some((words, codes)) = words_and_codes(column) else { return Ok(widened(column)) };
    let wide = Vec::from_iter(codes.values().iter().map(|&code| i64::from(code)));
    Ok(Arc::new(spell_out(words, &wide, codes.nulls().cloned(), LARGEST_COLUMN_BYTES)?))
}

impl Evaluated {
    /// The values of a coded column.
    pub fn of_coded(column: &ArrayRef) -> Self {
        let count = column.len();
        match column.as_dictionary_opt::<Int32Type>() {
            Some(dictionary) => {
                let codes = dictionary.keys().values().iter().map(|&code| code as u32).collect();
                Self { values: dictionary.values().clone(), codes: Codes::Each(codes), count }
            }
            None => Self { values: widened(column), codes: Codes::Own, count },
        }
    }

    /// One value for each entry, as a coded column.
    pub fn into_coded(self) -> Result<ArrayRef> {
        match self.codes {
            _ if *self.values.data_type() != DataType::Utf8 => self.into_array(),
            Codes::Own => Ok(self.values),
            Codes::Same => coded_text(self.values, vec![0; self.count]),
            Codes::Each(codes) => coded_text(self.values, codes),
        }
    }

    /// The same with no word that no entry has.
    pub fn into_compact(self) -> Result<ArrayRef> {
        let is_text = *self.values.data_type() == DataType::Utf8;
        match is_text && self.values.len() <= MOST_WORDS_PER_ROW * self.count {
            true => self.without_unused()?.into_coded(),
            false => self.into_array(),
        }
    }
}

impl Writer {
    /// As [`Self::column`], for a coded column.
    pub fn coded_column(&mut self, column: &ArrayRef) -> Result<()> {
        if let Some(decimals) = column.as_primitive_opt::<Decimal64Type>()
            && decimals.null_count() == 0
            && !decimals.is_empty()
        {
            check_size(decimals.len().saturating_mul(size_of::<i128>()))?;
            self.narrow_decimals(decimals.values());
            return Ok(());
        }
        let column = Evaluated::of_coded(column).into_compact()?;
        match words_and_codes(&column) {
            Some((words, codes))
                if codes.null_count() == 0
                    && !words.is_empty()
                    && (self.is_unsent || words.len() <= most_words(codes.len())) =>
            {
                self.u8(carrier_byte(&DataType::Utf8));
                self.coded_text(words, &Vec::from_iter(codes.values().iter().map(|&it| it.into())));
                Ok(())
            }
            _ => self.column(&spelled_out(&column)?),
        }
    }
}

impl Reader<'_> {
    /// As [`Self::column`], but text that was written as a dictionary stays one, and decimals stay narrow.
    pub fn coded_column(&mut self, data_type: &DataType, rows: usize) -> Result<ArrayRef> {
        let mut column = self.unpacked(data_type, rows)?;
        let integers = || {
            let Values::Ints(values) = &mut column.values else { return None };
            Some((
                std::mem::replace(values, Ints::Plain(Vec::new())).into_vec(),
                column.nulls.take(),
            ))
        };
        if let Some(decimals) = coded_decimals(data_type, integers) {
            return Ok(decimals);
        }
        let (Values::Words { words, codes }, DataType::Utf8) = (&column.values, data_type) else {
            return column.whole();
        };
        let codes = codes.codes(None, words.len()).ok_or_else(|| corrupt("a code has no word"))?;
        let longest = words.offsets().lengths().max().unwrap_or(0);
        match self.afford(rows, longest) {
            Ok(()) => coded_text(Arc::new(words.clone()), codes),
            // Only its rows can show whether it keeps to the limit.
            Err(_) => column.whole(),
        }
    }
}
