//! The two-way mapping between a column's values and small numbers.

use std::{slice, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, UInt32Array},
    compute::filter,
    datatypes::DataType,
};
use roaring::RoaringBitmap;
use tallyfold_codec::{Reader, Writer};
use tallyfold_host::{
    lock::{Mutex, RwLock},
    unshare,
};
use tallyfold_model::{Code, Error, Result};

use super::search::Buckets;
use crate::{error::OrModelError, fold::Keys};

/// Dictionaries of one lineage give the same number to every value that they share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Lineage(pub u64);

/// The values that one shard holds in one column, numbered in order of arrival.
///
/// A value keeps its number, and a number is never used again. So a set of distinct values can be
/// stored as a bitmap, which stays valid when other values are forgotten.
pub struct KeyDictionary {
    pub lineage: Lineage,
    /// Written only when there are new values, and read without the lock: see [`unshare`].
    entries: RwLock<Arc<Entries>>,
    /// Whoever needs both takes this first.
    pub(super) buckets: Mutex<Option<Buckets>>,
}

/// Two columns of equal length. An entry's position is less than its number by as many values as
/// have been forgotten before it.
pub(super) struct Entries {
    values: Keys,
    /// In rising order.
    numbers: Vec<u32>,
    next_number: u32,
}

impl Entries {
    fn new(values: &ArrayRef, numbers: Vec<u32>, next_number: u32) -> Result<Self> {
        let mut keys = Keys::new(slice::from_ref(values.data_type()))?;
        keys.number(slice::from_ref(values))?;
        let rises = numbers.iter().chain([&next_number]).is_sorted_by(|a, b| a < b);
        if keys.len() != numbers.len() || !rises {
            return Err(Error::corrupt("a key dictionary is malformed"));
        }
        Ok(Self { values: keys, numbers, next_number })
    }

    pub fn len(&self) -> usize {
        self.numbers.len()
    }

    fn position(&self, number: u32) -> Result<usize> {
        if self.numbers.get(number as usize) == Some(&number) {
            return Ok(number as usize);
        }
        let unknown = |_| Error::new(Code::Internal, "a number is not in its key dictionary");
        self.numbers.binary_search(&number).map_err(unknown)
    }

    pub fn numbers_at(&self, positions: Vec<usize>) -> Vec<u32> {
        match self.numbers.len() == self.next_number as usize {
            // No value has been forgotten, which spares a cache miss for each.
            true => positions.into_iter().map(|position| position as u32).collect(),
            false => positions.into_iter().map(|position| self.numbers[position]).collect(),
        }
    }

    pub fn values_at(&self, positions: &[usize]) -> Result<ArrayRef> {
        Ok(self.values.columns(positions)?.remove(0))
    }

    fn copy(&self) -> Result<Self> {
        let values = self.values_at(&Vec::from_iter(0..self.len()))?;
        Self::new(&values, self.numbers.clone(), self.next_number)
    }

    fn add(&mut self, values: ArrayRef) -> Result<Vec<u32>> {
        if values.len() >= (u32::MAX - self.next_number) as usize {
            return Err(Error::new(Code::TooLarge, "a key dictionary has run out of numbers"));
        }
        let positions = self.values.number(&[values])?;
        let new = self.values.len() - self.numbers.len();
        self.numbers.extend((self.next_number..).take(new));
        self.next_number += new as u32;
        Ok(self.numbers_at(positions))
    }
}

impl KeyDictionary {
    pub fn new(lineage: Lineage, data_type: &DataType) -> Result<Self> {
        Ok(Self::of(
            lineage,
            Entries::new(&arrow::array::new_empty_array(data_type), Vec::new(), 0)?,
        ))
    }

    fn of(lineage: Lineage, entries: Entries) -> Self {
        Self { lineage, entries: Arc::new(entries).into(), buckets: Mutex::default() }
    }

    /// At least the values that it has now.
    pub(super) fn entries(&self) -> Arc<Entries> {
        self.entries.read().clone()
    }

    pub fn len(&self) -> usize {
        self.entries.read().numbers.len()
    }

    pub fn heap_bytes(&self) -> usize {
        let buckets_bytes = self.buckets.lock().as_ref().map_or(0, Buckets::heap_bytes);
        let entries = self.entries.read();
        entries.values.heap_bytes() + size_of_val(&entries.numbers[..]) + buckets_bytes
    }

    /// The number of each value, adding those that are new. Here NULL is a value like any other.
    pub(super) fn add(&self, values: &ArrayRef) -> Result<Vec<u32>> {
        let mut numbers = {
            let entries = self.entries.read();
            entries.numbers_at(entries.values.find_while_known(slice::from_ref(values))?)
        };
        if numbers.len() < values.len() {
            let rest = values.slice(numbers.len(), values.len() - numbers.len());
            let entries = &mut *self.entries.write();
            numbers.extend(unshare(entries, entries.len(), Entries::copy)?.add(rest)?);
        }
        Ok(numbers)
    }

    /// The number of each value, all of which must be known. NULL stays NULL.
    pub fn numbers(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let known = match values.nulls() {
            Some(nulls) => filter(values, &nulls.inner().clone().into()).or_model()?,
            None => values.clone(),
        };
        let entries = self.entries();
        let numbers = entries.numbers_at(entries.values.find(&[known])?);
        let Some(nulls) = values.nulls() else { return Ok(Arc::new(UInt32Array::from(numbers))) };
        let mut numbers = numbers.into_iter();
        let spread = nulls.iter().map(|is_valid| is_valid.then(|| numbers.next()).flatten());
        Ok(Arc::new(UInt32Array::from_iter(spread)))
    }

    /// The values that have these numbers, in the order of the numbers.
    pub fn values(&self, numbers: &RoaringBitmap) -> Result<ArrayRef> {
        let entries = self.entries();
        let positions = numbers.iter().map(|number| entries.position(number));
        entries.values_at(&positions.collect::<Result<Vec<_>>>()?)
    }

    /// A copy with only some of the values. Running queries go on using the original.
    pub(super) fn retaining(&self, numbers: &RoaringBitmap) -> Result<Self> {
        let next_number = self.entries.read().next_number;
        let entries = Entries::new(&self.values(numbers)?, numbers.iter().collect(), next_number)?;
        Ok(Self::of(self.lineage, entries))
    }

    /// Differs between any two states of one lineage.
    pub(super) fn version(&self) -> (u32, usize) {
        let entries = self.entries.read();
        (entries.next_number, entries.numbers.len())
    }

    pub(super) fn encode(&self) -> Result<Vec<u8>> {
        let mut out = Writer::new();
        let (values, numbers) = {
            let entries = self.entries();
            out.varint(entries.next_number.into());
            let values = entries.values_at(&Vec::from_iter(0..entries.numbers.len()))?;
            (values, Vec::from_iter(entries.numbers.iter().map(|&number| i64::from(number))))
        };
        out.varint(numbers.len() as u64);
        out.ints(&numbers);
        out.column(&values)?;
        Ok(out.into_bytes())
    }

    pub(super) fn decode(lineage: Lineage, data_type: &DataType, bytes: &[u8]) -> Result<Self> {
        let mut input = Reader::new(bytes);
        let next_number = input.varint()? as u32;
        let count = input.count()?;
        let numbers = input.ints(count)?.into_iter().map(|number| number as u32).collect();
        let entries = Entries::new(&input.column(data_type, count)?, numbers, next_number)?;
        input.finish().map(|()| Self::of(lineage, entries))
    }
}

#[cfg(test)]
mod tests {
    use arrow::{array::Int64Array, compute::cast};

    use super::*;

    fn column(values: &[i64], data_type: &DataType) -> ArrayRef {
        cast(&Int64Array::from(values.to_vec()), data_type).unwrap()
    }

    #[test]
    fn values_are_numbered_in_order_wherever_in_a_batch_the_new_ones_are() {
        let mixed = [1, 1, 1, 1, 2, 2, 2, 0, 3, 3, 3, 3];
        for data_type in [DataType::Int64, DataType::Utf8] {
            let dictionary = KeyDictionary::new(Lineage(0), &data_type).unwrap();
            for batch in [&[0, 0][..], &[0, 1, 0], &mixed, &[4, 4], &[3, 5, 2, 6], &[]] {
                let numbers = dictionary.add(&column(batch, &data_type)).unwrap();
                assert_eq!(numbers, Vec::from_iter(batch.iter().map(|&value| value as u32)));
            }
        }
    }

    #[test]
    fn numbers_outlast_forgetting_and_a_restart_and_are_not_used_again() {
        for data_type in [DataType::Int64, DataType::Utf8] {
            let dictionary = KeyDictionary::new(Lineage(0), &data_type).unwrap();
            dictionary.add(&column(&[10, 11, 12, 13], &data_type)).unwrap();
            let stored = dictionary.retaining(&[1, 2].into()).unwrap().encode().unwrap();
            let restored = KeyDictionary::decode(Lineage(0), &data_type, &stored).unwrap();
            assert_eq!(restored.add(&column(&[12, 13, 11], &data_type)).unwrap(), [2, 4, 1]);
            assert_eq!(&restored.values(&[2, 4].into()).unwrap(), &column(&[12, 13], &data_type));
            assert!(restored.values(&[3].into()).is_err());
        }
    }
}
