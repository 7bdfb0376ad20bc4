//! Keys that are one integer, as ids are: half the memory of the general form, and no conversion.
//!
//! Ids tend to come again in the order in which they were numbered, with a few left out. Reading on
//! from the last one then finds the next, and spares the two cache misses of a large hash table.

use std::ops::Range;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    compute::cast,
    datatypes::{DataType, Int64Type},
};
use hashbrown::HashTable;
use tallyfold_codec::is_uniform;
use tallyfold_model::Result;

use crate::error::OrModelError;

/// A smaller table stays in the cache.
const TRAIL_FROM_KEYS: usize = 4096;
/// How many keys are read before the hash table is asked. With 48, sparse keys were slower for it.
const NEAR: usize = 3;
/// A key that does not lie near costs as much as this many that do have saved.
const MISS: usize = 3;

/// Where the look-ups of one column have got to.
struct Trail {
    next: usize,
    /// Once it has run out, the rest of the column is hashed.
    trust: usize,
}

impl Default for Trail {
    fn default() -> Self {
        Self { next: 0, trust: 8 * MISS }
    }
}

pub struct IntegerKeys {
    data_type: DataType,
    /// By number. NULL's place holds a 0, and is not in `numbers`.
    values: Vec<i64>,
    null: Option<usize>,
    numbers: HashTable<u32>,
}

impl IntegerKeys {
    pub fn of(types: &[DataType]) -> Option<Self> {
        let [data_type @ (DataType::Int32 | DataType::Int64 | DataType::Timestamp(..))] = types
        else {
            return None;
        };
        let (data_type, numbers) = (data_type.clone(), HashTable::new());
        Some(Self { data_type, values: Vec::new(), null: None, numbers })
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn heap_bytes(&self) -> usize {
        self.values.capacity() * size_of::<i64>() + self.numbers.allocation_size()
    }

    pub fn number(&mut self, column: &ArrayRef) -> Result<Vec<usize>> {
        let mut trail = Trail::default();
        let known = self.stretch_of(column);
        let rest = column.slice(known.len(), column.len() - known.len());
        let number = |key| Some(self.follow(&mut trail, key).unwrap_or_else(|| self.push(key)));
        Ok(known.chain(by_runs(&rest, number)?).collect())
    }

    /// The numbers of a column's first keys, as far as they are consecutive. The series of a block come
    /// in the same order in each of its tiles, and mostly in the next block too.
    fn stretch_of(&self, column: &ArrayRef) -> Range<usize> {
        let keys = column.as_primitive_opt::<Int64Type>().filter(|keys| keys.null_count() == 0);
        let keys = keys.map_or(&[][..], |keys| keys.values());
        let Some(first) = keys.first().and_then(|&key| self.find_one(Some(key))) else {
            return 0..0;
        };
        let end = self.null.filter(|&null| null > first).unwrap_or(self.values.len());
        let pairs = keys.iter().zip(&self.values[first..end]);
        first..first + pairs.take_while(|(key, known)| key == known).count()
    }

    pub fn find_while_known(&self, column: &ArrayRef) -> Result<Vec<usize>> {
        if self.values.len() < TRAIL_FROM_KEYS || column.null_count() > 0 {
            return by_runs(column, |key| self.find_one(key));
        }
        let keys = cast(column, &DataType::Int64).or_model()?;
        let mut numbers = Vec::from_iter(self.stretch_of(&keys));
        let keys = keys.as_primitive::<Int64Type>().values();
        let mut trail = Trail::default();
        while let Some(&key) = keys.get(numbers.len()).filter(|_| trail.trust > 0) {
            let Some(number) = self.follow(&mut trail, Some(key)) else { return Ok(numbers) };
            numbers.push(number);
        }
        // First by the hash alone and then by the key: in a short loop many cache misses overlap.
        let followed = numbers.len();
        let guess = |&key: &i64| self.numbers.find(hash(key), |_| true).map(|&it| it as usize);
        numbers.extend(keys[followed..].iter().map(|key| guess(key).unwrap_or(usize::MAX)));
        for (row, (number, key)) in numbers.iter_mut().zip(keys).enumerate().skip(followed) {
            if self.values.get(*number) != Some(key) {
                let Some(found) = self.find_one(Some(*key)) else {
                    numbers.truncate(row);
                    break;
                };
                *number = found;
            }
        }
        Ok(numbers)
    }

    /// As [`Self::find_one`], but it first looks just beyond the last key that was found.
    #[inline(always)]
    fn follow(&self, trail: &mut Trail, key: Option<i64>) -> Option<usize> {
        if trail.trust == 0 || self.values.len() < TRAIL_FROM_KEYS {
            return self.find_one(key);
        }
        let mut near = (trail.next..self.values.len()).take(NEAR);
        let found = near.find(|&number| self.key(number) == key);
        trail.trust =
            if found.is_some() { trail.trust + 1 } else { trail.trust.saturating_sub(MISS) };
        let number = found.or_else(|| self.find_one(key))?;
        trail.next = number + 1;
        Some(number)
    }

    pub fn search(&self, column: &ArrayRef) -> Result<Vec<Option<usize>>> {
        let keys = cast(column, &DataType::Int64).or_model()?;
        Ok(keys.as_primitive::<Int64Type>().iter().map(|key| self.find_one(key)).collect())
    }

    #[inline(always)]
    fn find_one(&self, key: Option<i64>) -> Option<usize> {
        let Some(key) = key else { return self.null };
        self.numbers.find(hash(key), |&n| self.values[n as usize] == key).map(|&n| n as usize)
    }

    fn push(&mut self, key: Option<i64>) -> usize {
        let number = self.values.len();
        self.values.push(key.unwrap_or(0));
        match key {
            Some(key) => {
                let rehash = |&known: &u32| hash(self.values[known as usize]);
                self.numbers.insert_unique(hash(key), number as u32, rehash);
            }
            None => self.null = Some(number),
        }
        number
    }

    fn key(&self, number: usize) -> Option<i64> {
        (self.null != Some(number)).then(|| self.values[number])
    }

    pub fn column(&self, numbers: &[usize]) -> Result<ArrayRef> {
        let keys: Int64Array = match self.null {
            None => Int64Array::from_iter_values(numbers.iter().map(|&number| self.values[number])),
            Some(_) => numbers.iter().map(|&number| self.key(number)).collect(),
        };
        cast(&keys, &self.data_type).or_model()
    }

    pub fn sort(&self, numbers: &mut [usize]) {
        numbers.sort_by_cached_key(|&number| self.key(number));
    }
}

/// Both halves of a wide product, so that every bit of the key reaches both ends of the hash.
fn hash(key: i64) -> u64 {
    let product = u128::from(key as u64 ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

/// Looks up each row until one is not found, but of equal neighbours only the first.
fn by_runs(
    column: &ArrayRef,
    mut look_up: impl FnMut(Option<i64>) -> Option<usize>,
) -> Result<Vec<usize>> {
    let keys = cast(column, &DataType::Int64).or_model()?;
    if keys.len() > 1 && is_uniform(&keys) {
        return Ok(by_runs(&keys.slice(0, 1), look_up)?.repeat(keys.len()));
    }
    let (mut numbers, mut last) = (Vec::with_capacity(keys.len()), None);
    for key in keys.as_primitive::<Int64Type>() {
        let number = match last {
            Some((same, number)) if same == key => Some(number),
            _ => look_up(key),
        };
        let Some(number) = number else { break };
        numbers.push(number);
        last = Some((key, number));
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, sync::Arc};

    use arrow::compute::{filter, is_not_null};

    use super::*;

    #[test]
    fn keys_get_the_same_numbers_in_any_order() {
        let key = |at: u64| (at != 5000).then(|| (at as i64 - 5001).wrapping_mul(i64::MAX / 77));
        let (mut keys, mut known) = (IntegerKeys::of(&[DataType::Int64]).unwrap(), BTreeMap::new());
        for (seed, longest_step) in (0..).zip([1, 2, 1, 9, 60, 200, 9000, 3, 1]) {
            let mut at = 0;
            let column = Vec::from_iter((0..6000).map(|row| {
                let chance = hash(seed << 32 | row);
                at += 1 + chance % longest_step;
                key(if chance >> 58 == 0 { (chance >> 8) % 9000 } else { at % 9000 })
            }));
            let number = |key| {
                let new = known.len();
                *known.entry(key).or_insert(new)
            };
            let expected: Vec<_> = column.iter().copied().map(number).collect();
            let column: ArrayRef = Arc::new(Int64Array::from(column));
            assert_eq!(keys.number(&column).unwrap(), expected);
            assert_eq!(keys.find_while_known(&column).unwrap(), expected);
            let present = (0..column.len()).filter(|&row| column.is_valid(row));
            let expected: Vec<_> = present.map(|row| expected[row]).collect();
            let present = filter(&column, &is_not_null(&column).unwrap()).unwrap();
            assert_eq!(keys.find_while_known(&present).unwrap(), expected);
        }
        // Whether the unknown key is met on the trail, or after that has been given up.
        for (step, known) in [(1, 0), (1, 50), (77, 50)] {
            let mut column = Vec::from_iter((0..60).map(|row| keys.key(row * step)));
            column[known] = Some(1);
            let found = keys.find_while_known(&(Arc::new(Int64Array::from(column)) as ArrayRef));
            assert_eq!(found.unwrap(), Vec::from_iter((0..known).map(|row| row * step)));
        }
    }
}
