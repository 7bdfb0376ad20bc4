//! Gathers rows value by value, as point reads give them, and makes Arrow's columns of them at the end.

use std::sync::Arc;

use arrow::{
    array::{
        ArrayRef, ArrowPrimitiveType, BooleanArray, NullBufferBuilder, PrimitiveArray, StringArray,
    },
    buffer::{BooleanBuffer, NullBuffer, OffsetBuffer},
    datatypes::{
        DataType, Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type,
        TimestampMicrosecondType,
    },
};
use tallyfold_codec::Value;
use tallyfold_model::{Error, Result};

pub struct PickedColumn {
    /// For a text, its length.
    numbers: Vec<i128>,
    text: String,
    nulls: NullBufferBuilder,
}

impl PickedColumn {
    pub fn with_capacity(rows: usize) -> Self {
        let (numbers, nulls) = (Vec::with_capacity(rows), NullBufferBuilder::new(rows));
        Self { numbers, text: String::new(), nulls }
    }

    /// Gives how many bytes of text that adds.
    pub fn push(&mut self, value: Value) -> usize {
        let (number, text) = match value {
            Value::Null => (0, ""),
            Value::Number(number) => (number, ""),
            Value::Text(text) => (text.len() as i128, text),
        };
        self.nulls.append(value != Value::Null);
        self.numbers.push(number);
        self.text.push_str(text);
        text.len()
    }

    pub fn finish(mut self, data_type: &DataType) -> Result<ArrayRef> {
        fn array<T: ArrowPrimitiveType>(
            (numbers, nulls, data_type): (&[i128], Option<NullBuffer>, &DataType),
            narrow: impl Fn(i128) -> T::Native,
        ) -> ArrayRef {
            let values = numbers.iter().map(|&number| narrow(number)).collect();
            Arc::new(PrimitiveArray::<T>::new(values, nulls).with_data_type(data_type.clone()))
        }
        let all @ (numbers, ..) = (&self.numbers[..], self.nulls.finish(), data_type);
        let misfit = || Error::corrupt("stored rows do not fit their table");
        let column: ArrayRef = match data_type {
            DataType::Utf8 => {
                let lengths = || numbers.iter().map(|&length| length as usize);
                let total = lengths().try_fold(0, usize::checked_add);
                (total == Some(self.text.len())).then_some(()).ok_or_else(misfit)?;
                let (ends, text) = (OffsetBuffer::from_lengths(lengths()), self.text.as_bytes());
                Arc::new(StringArray::try_new(ends, text.into(), all.1).map_err(|_| misfit())?)
            }
            DataType::Boolean => {
                let truths = BooleanBuffer::from_iter(numbers.iter().map(|&it| it != 0));
                Arc::new(BooleanArray::new(truths, all.1))
            }
            DataType::Int32 => array::<Int32Type>(all, |it| it as i32),
            DataType::Int64 => array::<Int64Type>(all, |it| it as i64),
            DataType::Date32 => array::<Date32Type>(all, |it| it as i32),
            DataType::Decimal128(..) => array::<Decimal128Type>(all, |it| it),
            DataType::Float64 => array::<Float64Type>(all, |it| f64::from_bits(it as u64)),
            _ => array::<TimestampMicrosecondType>(all, |it| it as i64),
        };
        Ok(column)
    }
}
