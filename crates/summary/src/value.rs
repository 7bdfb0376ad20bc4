//! The three forms that values take inside a state, and their way from and to Arrow.
//!
//! Nearly every type fits an `i64` that sorts as the type does: booleans, integers, dates,
//! timestamps, decimals of up to 18 digits, and doubles. Longer decimals are `i128`, and text is
//! text. So a summary is written once, and knows nothing of NaN or of scales.

use std::{borrow::Cow, hash::Hash, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, PrimitiveArray, StringArray},
    buffer::NullBuffer,
    datatypes::{ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, Float64Type},
    datatypes::{Int32Type, Int64Type, TimestampMicrosecondType},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Code, Error, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Decimals of up to this many digits are held as `i64`.
pub const NARROW_DIGITS: u8 = 18;

/// Evaluates an expression with a name for the [`Value`] in which states keep that Arrow type.
macro_rules! for_value_type {
    ($data_type:expr, $name:ident => $body:expr) => {
        match *$data_type {
            DataType::Utf8 => {
                type $name = $crate::value::Text;
                $body
            }
            DataType::Decimal128(digits, _) if digits > $crate::value::NARROW_DIGITS => {
                type $name = i128;
                $body
            }
            _ => {
                type $name = i64;
                $body
            }
        }
    };
}
pub(crate) use for_value_type;

/// A value as it lies in a column, before anyone has decided to keep it.
pub type Raw<'a, I> = <I as Input>::Raw<'a>;

/// Something that can be read from each row of a column.
pub trait Input: 'static {
    /// The form that borrows from the column.
    type Raw<'a>: Copy + Ord + Hash + 'a;

    /// One for each row, with anything at all for a NULL. With `one_zero`, -0 is read as 0.
    fn read(column: &dyn Array, one_zero: bool) -> Result<Cow<'_, [Self::Raw<'_>]>>;

    /// The rows that do not count, as the NULLs of a buffer.
    fn skipped(column: &dyn Array) -> Option<NullBuffer> {
        column.logical_nulls()
    }

    /// One for each of the integers that a column is stored as. Text is never asked for this.
    fn of_integers(_integers: &[i64]) -> Cow<'_, [Self::Raw<'_>]> {
        unreachable!("text is not stored as integers");
    }
}

/// A value that a state can keep. It sorts as its SQL type does.
pub trait Value: Input + Ord + Hash + Clone + Default + Send + Sync {
    /// A copy to keep.
    fn own(raw: Self::Raw<'_>) -> Self;

    /// The inverse of [`Self::own`].
    fn raw(&self) -> Self::Raw<'_>;

    /// How two values compare, without a copy of either.
    fn compare(&self, raw: Self::Raw<'_>) -> std::cmp::Ordering;

    /// The value as a small integer, if it is one. Such integers sort as their values do.
    fn to_integer(raw: Self::Raw<'_>) -> Option<i64>;

    /// The inverse of [`Self::to_integer`].
    fn from_integer(integer: i64) -> Option<Self>;

    /// Stands for the value: the value itself where it fits, or else a hash.
    fn id(raw: Self::Raw<'_>, seed: u64) -> i64;

    /// The memory that a kept value owns.
    fn heap_bytes(_raw: Self::Raw<'_>) -> usize {
        0
    }

    /// What to write for a value that follows a smaller one.
    fn gap_from(&self, previous: &Self) -> Self;

    /// The inverse of [`Self::gap_from`].
    fn after_gap(&self, gap: Self) -> Self;

    /// Writes a column, without its length.
    fn write(values: &[Self], writer: &mut Writer);

    /// The inverse of [`Self::write`].
    fn read_back(count: usize, reader: &mut Reader) -> Result<Vec<Self>>;

    /// A column of the type that these values were read from.
    fn to_array(values: Vec<Option<Self>>, data_type: &DataType) -> Result<ArrayRef>;
}

/// For a summary that only asks whether a value is there.
impl Input for () {
    type Raw<'a> = ();

    fn read(column: &dyn Array, _: bool) -> Result<Cow<'_, [()]>> {
        Ok(vec![(); column.len()].into())
    }

    fn of_integers(integers: &[i64]) -> Cow<'_, [()]> {
        vec![(); integers.len()].into()
    }
}

impl Input for i64 {
    type Raw<'a> = i64;

    fn read(column: &dyn Array, one_zero: bool) -> Result<Cow<'_, [i64]>> {
        Ok(match column.data_type() {
            DataType::Boolean => column.as_boolean().values().iter().map(i64::from).collect(),
            DataType::Int32 => values::<Int32Type>(column).iter().map(|&v| v.into()).collect(),
            DataType::Date32 => values::<Date32Type>(column).iter().map(|&v| v.into()).collect(),
            DataType::Int64 => values::<Int64Type>(column).into(),
            DataType::Timestamp(..) => values::<TimestampMicrosecondType>(column).into(),
            DataType::Float64 => {
                // Adding 0 turns -0 into 0, and adding -0 changes nothing.
                let zero = if one_zero { 0.0 } else { -0.0 };
                values::<Float64Type>(column).iter().map(|v| key_of_double(v + zero)).collect()
            }
            _ => narrow_decimals(column)?.into(),
        })
    }

    fn of_integers(integers: &[i64]) -> Cow<'_, [i64]> {
        integers.into()
    }
}

fn values<T: ArrowPrimitiveType>(column: &dyn Array) -> &[T::Native] {
    column.as_primitive::<T>().values()
}

/// Arrow does not hold a decimal to its precision, so an expression may have gone beyond it.
fn narrow_decimals(column: &dyn Array) -> Result<Vec<i64>> {
    let decimals = column.as_primitive::<Decimal128Type>();
    let misfit = |wide: i128| (wide >> 64) as i64 ^ (wide as i64 >> 63);
    let (mut narrow, mut misfits) = (vec![0; decimals.len()], 0);
    for (narrow, &wide) in narrow.iter_mut().zip(decimals.values()) {
        *narrow = wide as i64;
        misfits |= misfit(wide);
    }
    if misfits != 0 && decimals.iter().flatten().any(|wide| misfit(wide) != 0) {
        return Err(Error::new(Code::Overflow, "a decimal has more digits than its type allows"));
    }
    Ok(narrow)
}

/// An integer that sorts as PostgreSQL sorts doubles: all NaNs are one, and the greatest. The tie
/// between -0 and 0 goes to -0, so that no result depends on which came first.
#[inline]
pub fn key_of_double(double: f64) -> i64 {
    flip_negatives(if double.is_nan() { f64::NAN.abs() } else { double }.to_bits() as i64)
}

/// The double that an `i64` read from a column of doubles stands for.
#[inline]
pub fn double_of_key(key: i64) -> f64 {
    f64::from_bits(flip_negatives(key) as u64)
}

fn flip_negatives(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

impl Value for i64 {
    fn own(raw: i64) -> Self {
        raw
    }

    fn raw(&self) -> i64 {
        *self
    }

    fn compare(&self, raw: i64) -> std::cmp::Ordering {
        self.cmp(&raw)
    }

    fn to_integer(raw: i64) -> Option<i64> {
        Some(raw)
    }

    fn from_integer(integer: i64) -> Option<Self> {
        Some(integer)
    }

    fn id(raw: i64, _: u64) -> i64 {
        raw
    }

    fn gap_from(&self, previous: &Self) -> Self {
        self.wrapping_sub(*previous)
    }

    fn after_gap(&self, gap: Self) -> Self {
        self.wrapping_add(gap)
    }

    fn write(values: &[Self], writer: &mut Writer) {
        writer.ints(values);
    }

    fn read_back(count: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        reader.ints(count)
    }

    fn to_array(values: Vec<Option<Self>>, data_type: &DataType) -> Result<ArrayRef> {
        let each = values.iter();
        match data_type {
            DataType::Boolean => {
                Ok(Arc::new(each.map(|v| v.map(|v| v != 0)).collect::<BooleanArray>()))
            }
            DataType::Float64 => {
                Ok(Arc::new(each.map(|v| v.map(double_of_key)).collect::<Float64Array>()))
            }
            DataType::Int32 => primitives::<Int32Type, _>(values, data_type),
            DataType::Date32 => primitives::<Date32Type, _>(values, data_type),
            DataType::Int64 => primitives::<Int64Type, _>(values, data_type),
            DataType::Timestamp(..) => primitives::<TimestampMicrosecondType, _>(values, data_type),
            _ => primitives::<Decimal128Type, _>(values, data_type),
        }
    }
}

fn primitives<T, V>(values: Vec<Option<V>>, data_type: &DataType) -> Result<ArrayRef>
where
    T: ArrowPrimitiveType<Native: TryFrom<V>>,
{
    let natives = values.into_iter().map(|value| value.map(T::Native::try_from).transpose());
    let array: Result<PrimitiveArray<T>, _> = natives.collect();
    let array = array.map_err(|_| Error::corrupt(format!("a state holds no {data_type}")))?;
    Ok(Arc::new(array.with_data_type(data_type.clone())))
}

impl Input for i128 {
    type Raw<'a> = i128;

    fn read(column: &dyn Array, _: bool) -> Result<Cow<'_, [i128]>> {
        Ok(values::<Decimal128Type>(column).into())
    }

    fn of_integers(integers: &[i64]) -> Cow<'_, [i128]> {
        integers.iter().map(|&integer| i128::from(integer)).collect()
    }
}

impl Value for i128 {
    fn own(raw: i128) -> Self {
        raw
    }

    fn raw(&self) -> i128 {
        *self
    }

    fn compare(&self, raw: i128) -> std::cmp::Ordering {
        self.cmp(&raw)
    }

    fn to_integer(raw: i128) -> Option<i64> {
        raw.try_into().ok()
    }

    fn from_integer(integer: i64) -> Option<Self> {
        Some(integer.into())
    }

    fn id(raw: i128, seed: u64) -> i64 {
        raw.try_into().unwrap_or_else(|_| xxh3_64_with_seed(&raw.to_le_bytes(), seed) as i64)
    }

    fn gap_from(&self, previous: &Self) -> Self {
        self.wrapping_sub(*previous)
    }

    fn after_gap(&self, gap: Self) -> Self {
        self.wrapping_add(gap)
    }

    /// The low half is signed, so that the high half of a small value is 0 on either side of zero.
    fn write(values: &[Self], writer: &mut Writer) {
        let halves = |&v: &i128| (v as i64, (v.wrapping_sub((v as i64).into()) >> 64) as i64);
        let (low, high): (Vec<_>, Vec<_>) = values.iter().map(halves).unzip();
        writer.ints(&low);
        writer.ints(&high);
    }

    fn read_back(count: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        let halves = reader.ints(count)?.into_iter().zip(reader.ints(count)?);
        Ok(halves.map(|(low, high)| (i128::from(high) << 64).wrapping_add(low.into())).collect())
    }

    fn to_array(values: Vec<Option<Self>>, data_type: &DataType) -> Result<ArrayRef> {
        primitives::<Decimal128Type, _>(values, data_type)
    }
}

/// Text that a state keeps.
pub type Text = Box<str>;

impl Input for Text {
    type Raw<'a> = &'a str;

    fn read(column: &dyn Array, _: bool) -> Result<Cow<'_, [&str]>> {
        Ok(column.as_string::<i32>().iter().map(Option::unwrap_or_default).collect())
    }
}

impl Value for Text {
    fn own(raw: &str) -> Self {
        raw.into()
    }

    fn raw(&self) -> &str {
        self
    }

    fn compare(&self, raw: &str) -> std::cmp::Ordering {
        (**self).cmp(raw)
    }

    fn to_integer(_: &str) -> Option<i64> {
        None
    }

    fn from_integer(_: i64) -> Option<Self> {
        None
    }

    fn id(raw: &str, seed: u64) -> i64 {
        xxh3_64_with_seed(raw.as_bytes(), seed) as i64
    }

    fn heap_bytes(raw: &str) -> usize {
        raw.len()
    }

    /// The codec's compressor finds the prefixes that sorted words share.
    fn gap_from(&self, _: &Self) -> Self {
        self.clone()
    }

    fn after_gap(&self, gap: Self) -> Self {
        gap
    }

    fn write(values: &[Self], writer: &mut Writer) {
        if !values.is_empty() {
            writer.text(&StringArray::from_iter_values(values.iter().map(Self::raw)));
        }
    }

    fn read_back(count: usize, reader: &mut Reader) -> Result<Vec<Self>> {
        if count == 0 {
            return Ok(Vec::new());
        }
        Ok(reader.text(count)?.iter().flatten().map(Self::own).collect())
    }

    fn to_array(values: Vec<Option<Self>>, _: &DataType) -> Result<ArrayRef> {
        if i32::try_from(values.iter().flatten().map(|text| text.len()).sum::<usize>()).is_err() {
            return Err(Error::new(Code::TooLarge, "a column of results has over 2 GiB of text"));
        }
        Ok(Arc::new(values.into_iter().collect::<StringArray>()))
    }
}

/// Looks a borrowed value up in a hash table of kept ones.
pub struct Probe<'a, V: Value>(pub Raw<'a, V>);

impl<V: Value> Hash for Probe<'_, V> {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl<V: Value> hashbrown::Equivalent<V> for Probe<'_, V> {
    fn equivalent(&self, kept: &V) -> bool {
        kept.compare(self.0).is_eq()
    }
}
