//! An Arrow column: which rows are NULL, and then the values of the others.
//!
//! The byte that says whether there are NULLs also names the column's *carrier*: the widest type
//! that is coded alike. So stored rows can be decoded and coded anew without their schema.

use arrow::{
    array::{Array, ArrayData, ArrayRef, AsArray, StringArray},
    array::{make_array, new_empty_array, new_null_array},
    buffer::{Buffer, NullBuffer, OffsetBuffer, ScalarBuffer},
    compute::{cast, filter},
    datatypes::{ArrowNativeType, DataType},
};
use tallyfold_model::{Code, Error, Result};

use crate::{
    LARGEST_COLUMN_BYTES, Reader, Writer, corrupt,
    floats::joined_halves,
    lazy::Ints,
    text::most_words,
    unpacked::{Unpacked, Values},
    unwritable,
};

const NO_NULLS: u8 = 0;
const SOME_NULLS: u8 = 1;
const ONLY_NULLS: u8 = 2;
const NULLS_BITS: u8 = 2;

const CARRIERS: [DataType; 5] = [
    DataType::Int64,
    DataType::Boolean,
    DataType::Float64,
    DataType::Decimal128(38, 0),
    DataType::Utf8,
];

/// A type that holds any value of a column which begins with this byte, and codes it the same.
pub(crate) fn carrier(first_byte: u8) -> Result<DataType> {
    let carrier = CARRIERS.get(usize::from(first_byte >> NULLS_BITS));
    carrier.cloned().ok_or_else(|| corrupt("its type is not known"))
}

/// The inverse of [`carrier`].
pub(crate) fn carrier_byte(carrier: &DataType) -> u8 {
    Shape::of(carrier).tag()
}

/// How a type's values lie in memory, which is all that their coding depends on.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Bits,
    Signed { bytes: usize },
    Unsigned { bytes: usize },
    Doubles,
    Wide,
    Text,
    Other,
}

impl Shape {
    fn of(data_type: &DataType) -> Self {
        match (data_type, data_type.primitive_width()) {
            (DataType::Boolean, _) => Self::Bits,
            (DataType::Float64, _) => Self::Doubles,
            (DataType::Decimal128(..), _) => Self::Wide,
            (DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View, _) => Self::Text,
            (DataType::Interval(_), _) | (_, None | Some(9..)) => Self::Other,
            (_, Some(bytes)) if data_type.is_unsigned_integer() => Self::Unsigned { bytes },
            (_, Some(bytes)) => Self::Signed { bytes },
        }
    }

    /// The place of its carrier, as a column's first byte has it.
    fn tag(self) -> u8 {
        let place = match self {
            Self::Signed { .. } | Self::Unsigned { .. } => 0,
            Self::Bits => 1,
            Self::Doubles => 2,
            Self::Wide => 3,
            Self::Text => 4,
            Self::Other => 5,
        };
        place << NULLS_BITS
    }
}

/// Nothing may be written that a reader would refuse.
pub(crate) fn check_size(bytes: usize) -> Result<()> {
    if bytes > LARGEST_COLUMN_BYTES {
        let message = format!("a column of {bytes} bytes is over {LARGEST_COLUMN_BYTES}");
        return Err(Error::new(Code::TooLarge, message));
    }
    Ok(())
}

impl Writer {
    /// A column of any type. Its length is not written, and of its type only the carrier.
    pub fn column(&mut self, column: &dyn Array) -> Result<()> {
        if column.is_empty() || column.data_type().is_null() {
            return Ok(());
        }
        check_size(column.len().saturating_mul(size_of::<i128>()))?;
        let shape = Shape::of(column.data_type());
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            _ if shape == Shape::Other => self.u8(shape.tag()),
            None => self.u8(shape.tag() | NO_NULLS),
            Some(nulls) if nulls.null_count() == column.len() => {
                self.u8(shape.tag() | ONLY_NULLS);
                return Ok(());
            }
            Some(nulls) => {
                self.u8(shape.tag() | SOME_NULLS);
                self.ints(&nulls.iter().map(i64::from).collect::<Vec<_>>());
            }
        }
        match shape {
            Shape::Bits => {
                self.ints(&column.as_boolean().iter().flatten().map(i64::from).collect::<Vec<_>>());
            }
            Shape::Signed { bytes: 1 } => self.ints(&widened::<i8>(column)),
            Shape::Signed { bytes: 2 } => self.ints(&widened::<i16>(column)),
            Shape::Signed { bytes: 4 } => self.ints(&widened::<i32>(column)),
            Shape::Unsigned { bytes: 1 } => self.ints(&widened::<u8>(column)),
            Shape::Unsigned { bytes: 2 } => self.ints(&widened::<u16>(column)),
            Shape::Unsigned { bytes: 4 } => self.ints(&widened::<u32>(column)),
            Shape::Signed { .. } | Shape::Unsigned { .. } => self.ints(&present(column)),
            Shape::Doubles => self.floats(&present(column)),
            Shape::Wide => self.i128s(&present(column)),
            Shape::Text => {
                let text = cast(column, &DataType::Utf8).map_err(unwritable)?;
                let present = match column.nulls() {
                    Some(nulls) => {
                        filter(&text, &nulls.inner().clone().into()).map_err(unwritable)?
                    }
                    None => text,
                };
                let (text, ends) = (present.as_string(), present.as_string::<i32>().offsets());
                check_size((ends[present.len()] - ends[0]) as usize)?;
                self.text(text);
            }
            Shape::Other => self.ipc(column)?,
        }
        Ok(())
    }

    /// The same for decimals, of which there are any, that fit 64 bits and are not NULL.
    pub(crate) fn narrow_decimals(&mut self, values: &[i64]) {
        self.u8(Shape::Wide.tag() | NO_NULLS);
        // No value needs a high half.
        self.u8(false.into());
        self.ints(values);
    }

    /// The same for a column that is not in Arrow's form. Integers and words need not be put into it.
    pub(crate) fn unpacked(&mut self, column: Unpacked) -> Result<()> {
        let shape = Shape::of(&column.data_type);
        match column.values {
            Values::Ints(Ints::Plain(values))
                if column.nulls.is_none()
                    && matches!(shape, Shape::Signed { .. } | Shape::Wide) =>
            {
                if shape == Shape::Wide {
                    self.narrow_decimals(&values);
                } else {
                    self.u8(shape.tag() | NO_NULLS);
                    self.ints(&values);
                }
            }
            Values::Words { words, codes: Ints::Plain(codes) }
                if column.nulls.is_none() && words.len() <= most_words(codes.len()) =>
            {
                self.u8(shape.tag() | NO_NULLS);
                self.coded_text(&words, &codes);
            }
            values => self.column(&Unpacked { values, ..column }.whole()?)?,
        }
        Ok(())
    }
}

/// The values that are not NULL, of a column that holds them as `T`. Without NULLs, none is copied.
pub(crate) fn present<T: ArrowNativeType>(column: &dyn Array) -> ScalarBuffer<T> {
    let data = column.to_data();
    let values = ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len());
    match column.nulls().filter(|nulls| nulls.null_count() > 0) {
        None => values,
        Some(nulls) => nulls.valid_indices().map(|row| values[row]).collect(),
    }
}

/// The values that are not NULL, of a column of narrow integers.
pub(crate) fn widened<T: ArrowNativeType + Into<i64>>(column: &dyn Array) -> Vec<i64> {
    present::<T>(column).iter().map(|&value| value.into()).collect()
}

impl Reader<'_> {
    /// The inverse of [`Writer::column`].
    pub fn column(&mut self, data_type: &DataType, rows: usize) -> Result<ArrayRef> {
        self.unpacked(data_type, rows)?.whole()
    }

    /// Of a column of text, how many bytes its texts unpack to, and the length of the longest.
    pub(crate) fn text_sizes(&mut self, rows: usize) -> Result<(usize, usize)> {
        self.afford(rows, size_of::<i128>())?;
        let count = match self.u8()? ^ Shape::Text.tag() {
            NO_NULLS => rows,
            SOME_NULLS => self.lazy_ints(rows)?.into_bits().count_set_bits(),
            _ => return Ok((0, 0)),
        };
        let lengths = self.word_lengths(count)?.into_iter().map(|length| length as usize);
        Ok(lengths.fold((0, 0), |(all, longest), it| (it.saturating_add(all), it.max(longest))))
    }

    pub(crate) fn unpacked(&mut self, data_type: &DataType, rows: usize) -> Result<Unpacked> {
        self.afford(rows, size_of::<i128>())?;
        let (shape, limit_bytes) = (Shape::of(data_type), self.limit_bytes);
        let unpacked = |nulls, values| {
            Ok(Unpacked { data_type: data_type.clone(), nulls, values, limit_bytes })
        };
        let finished = |array| unpacked(None, Values::Array(array));
        let nulls = match data_type {
            _ if rows == 0 => return finished(new_empty_array(data_type)),
            DataType::Null => return finished(new_null_array(data_type, rows)),
            _ => match self.u8()? ^ shape.tag() {
                NO_NULLS if shape == Shape::Other => return finished(self.ipc(data_type, rows)?),
                NO_NULLS => None,
                SOME_NULLS if shape != Shape::Other => {
                    Some(NullBuffer::new(self.lazy_ints(rows)?.into_bits()))
                }
                ONLY_NULLS if shape != Shape::Other => {
                    return finished(new_null_array(data_type, rows));
                }
                _ => return Err(corrupt("it is of another type")),
            },
        };
        let count = rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
        let array = |values: Buffer| {
            let data = ArrayData::builder(data_type.clone()).len(rows).nulls(nulls.clone());
            data.add_buffer(values).build().map(make_array).map(Values::Array).map_err(corrupt)
        };
        let spread_ints = |ints: Ints| match nulls {
            Some(_) => Values::Ints(Ints::Plain(spread(ints.into_vec(), &nulls))),
            None => Values::Ints(ints),
        };
        let values = match shape {
            Shape::Bits => {
                array(Ints::Plain(spread(self.ints(count)?, &nulls)).into_bits().into_inner())?
            }
            Shape::Signed { .. } | Shape::Unsigned { .. } => spread_ints(self.lazy_ints(count)?),
            Shape::Doubles => array(spread(self.floats(count)?, &nulls).into())?,
            Shape::Wide => match self.halves(count)? {
                (low, None) => spread_ints(low),
                (low, high) => array(spread(joined_halves(low, high), &nulls).into())?,
            },
            Shape::Text | Shape::Other => match self.words_and_codes(count)? {
                (words, Some(codes)) => with_null_word(words, codes, &nulls)?,
                (text, None) => {
                    Values::Array(cast(&spread_text(text, &nulls)?, data_type).map_err(corrupt)?)
                }
            },
        };
        unpacked(nulls, values)
    }
}

/// Puts values back in their rows, with zeros under the NULLs.
pub(crate) fn spread<T: Copy + Default>(values: Vec<T>, nulls: &Option<NullBuffer>) -> Vec<T> {
    let Some(nulls) = nulls else { return values };
    let mut rows = vec![T::default(); nulls.len()];
    let mut rest = &values[..];
    for (start, end) in nulls.valid_slices() {
        let run;
        (run, rest) = rest.split_at(end - start);
        rows[start..end].copy_from_slice(run);
    }
    rows
}

fn spread_text(text: StringArray, nulls: &Option<NullBuffer>) -> Result<StringArray> {
    if nulls.is_none() {
        return Ok(text);
    }
    let offsets = OffsetBuffer::from_lengths(spread(text.offsets().lengths().collect(), nulls));
    StringArray::try_new(offsets, text.values().clone(), nulls.clone()).map_err(corrupt)
}

fn with_null_word(words: StringArray, codes: Ints, nulls: &Option<NullBuffer>) -> Result<Values> {
    let Some(nulls) = nulls else { return Ok(Values::Words { words, codes }) };
    let mut spread = vec![words.len() as i64; nulls.len()];
    nulls.valid_indices().zip(codes.into_vec()).for_each(|(row, code)| spread[row] = code);
    let are_words = NullBuffer::from_iter((0..=words.len()).map(|at| at < words.len()));
    Ok(Values::Words { words: spread_text(words, &Some(are_words))?, codes: Ints::Plain(spread) })
}
