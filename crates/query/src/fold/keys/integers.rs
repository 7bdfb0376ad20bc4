//! Values that are integers of up to 64 bits, as ids, dates and times are.
//!
//! Values that fill a good part of their range index an array, and clusters of them [pages](super::pages).
//! Others are hashed. Those tend to come again in the order in which they were numbered, with a few left out. Reading on from the last one
//! then finds the next, and spares the two cache misses of a large hash table.

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array},
    compute::cast,
    datatypes::{DataType, Int64Type},
};
use tallyfold_codec::{PREFETCH_ROWS, common_start, position_of};
use tallyfold_model::Result;

use super::{
    index::{ABSENT, Index, mix},
    order::{Digits, Order},
    pages::Pages,
};
use crate::error::OrModelError;

/// An array is made once the values fill one in so many places of their range.
const PLACES_PER_VALUE: u64 = 2;
/// A smaller hash table stays in the cache.
const TRAIL_FROM_VALUES: usize = 4096;
/// How many values are read before the hash table is asked. A filter may have left out most of them.
const NEAR: usize = 96;
/// A value that does not lie near costs as much as this many that do have saved.
const MISS: usize = 3;

pub struct Integers {
    data_type: DataType,
    /// By number. NULL's place holds a 0.
    values: Vec<i64>,
    /// The number of NULL, or else [`ABSENT`].
    null: u32,
    least: i64,
    greatest: i64,
    lookup: Lookup,
}

enum Lookup {
    /// The numbers of `base`, `base` + 1 and so on.
    Dense {
        base: i64,
        numbers: Vec<u32>,
    },
    Paged(Pages),
    Hashed(Index),
}

impl Integers {
    pub fn new(data_type: &DataType) -> Self {
        Self {
            data_type: data_type.clone(),
            values: Vec::new(),
            null: ABSENT,
            least: i64::MAX,
            greatest: i64::MIN,
            lookup: Lookup::Hashed(Index::default()),
        }
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn heap_bytes(&self) -> usize {
        self.values.capacity() * size_of::<i64>()
            + match &self.lookup {
                Lookup::Dense { numbers, .. } => size_of_val(&numbers[..]),
                Lookup::Paged(pages) => pages.heap_bytes(),
                Lookup::Hashed(index) => index.heap_bytes(),
            }
    }

    pub fn number(&mut self, column: &ArrayRef) -> Result<Vec<u32>> {
        let column = widened(column)?;
        let (mut numbers, count_before) = (self.find_each(&column), self.len());
        for (row, number) in numbers.iter_mut().enumerate().filter(|(_, it)| **it == ABSENT) {
            if let Lookup::Hashed(index) = &self.lookup
                && let Some(&ahead) = column.values().get(row + PREFETCH_ROWS)
            {
                index.prefetch(mix(ahead as u64));
            }
            *number = self.find_or_add(column.is_valid(row).then(|| column.value(row)));
        }
        if matches!(self.lookup, Lookup::Hashed(_)) {
            let has_doubled = count_before.leading_zeros() > self.len().leading_zeros();
            if self.fill_one_in(PLACES_PER_VALUE) {
                self.lookup = self.dense(None);
            } else if has_doubled && Pages::suit(&self.values) {
                self.lookup = self.paged();
            }
        }
        Ok(numbers)
    }

    pub fn search(&self, column: &ArrayRef) -> Result<Vec<u32>> {
        Ok(self.find_each(&widened(column)?))
    }

    fn find_each(&self, column: &Int64Array) -> Vec<u32> {
        let values = column.values();
        let mut numbers = match &self.lookup {
            Lookup::Dense { base, numbers } => {
                values.iter().map(|&value| number_in(numbers, *base, value)).collect()
            }
            Lookup::Paged(pages) => pages.find_each(values),
            Lookup::Hashed(index) => {
                let (mut numbers, mut rest) = self.follow(index, values);
                rest.extend(numbers.len()..values.len());
                numbers.resize(values.len(), ABSENT);
                let hashes = Vec::from_iter(rest.iter().map(|&row| mix(values[row] as u64)));
                let found = index.find_each(&hashes, |nth, it| self.is(it, values[rest[nth]]));
                rest.into_iter().zip(found).for_each(|(row, number)| numbers[row] = number);
                numbers
            }
        };
        if let Some(nulls) = column.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| numbers[row] = self.null);
        }
        numbers
    }

    /// The numbers of the first values, for as long as each mostly lies just beyond the one before, and the rows
    /// that it has passed over. Those are better looked up together.
    fn follow(&self, index: &Index, values: &[i64]) -> (Vec<u32>, Vec<usize>) {
        let (mut numbers, mut passed_over) = (Vec::with_capacity(values.len()), Vec::new());
        let mut trust = if self.len() < TRAIL_FROM_VALUES { 0 } else { 8 * MISS };
        let mut last = 0;
        while let Some(&value) = values.get(numbers.len()).filter(|_| trust > 0) {
            let near = position_of(&self.values[last..self.len().min(last + NEAR)], value);
            let near = near.map(|at| last + at).filter(|&it| self.is(it, value));
            trust = if near.is_some() { trust + 1 } else { trust.saturating_sub(MISS) };
            let has_lost_trail = passed_over.last().is_some_and(|row| row + 1 == numbers.len());
            let number = match near {
                Some(number) => number as u32,
                None if has_lost_trail => index.find(mix(value as u64), |it| self.is(it, value)),
                // A value that was left out at first has a late number, and the rest go on as before.
                None => {
                    passed_over.push(numbers.len());
                    ABSENT
                }
            };
            numbers.push(number);
            if number != ABSENT {
                // The series of a block come in the same order in each of its tiles.
                let after = number as usize + 1;
                let end = if self.null > number {
                    self.len().min(self.null as usize)
                } else {
                    self.len()
                };
                let (later, known) = (&values[numbers.len()..], &self.values[after..end]);
                let goes_on = later.get(..2) == known.get(..2);
                let stretch = if goes_on { common_start(later, known) } else { 0 };
                numbers.extend(after as u32..(after + stretch) as u32);
                trust += stretch;
                last = number as usize + stretch;
            }
        }
        (numbers, passed_over)
    }

    #[inline(always)]
    fn is(&self, number: usize, value: i64) -> bool {
        self.values[number] == value && number != self.null as usize
    }

    #[inline(always)]
    fn find_or_add(&mut self, value: Option<i64>) -> u32 {
        let (next, null, values) = (self.len() as u32, self.null, &self.values);
        let mut is_outside = false;
        let number = match (&mut self.lookup, value) {
            (_, None) if null != ABSENT => null,
            (Lookup::Hashed(index), _) => {
                let is_same = |it: usize| Some(values[it]) == value && it != null as usize;
                index.find_or_add(mix(value.unwrap_or(0) as u64), is_same, |it| {
                    mix(values[it] as u64)
                })
            }
            (_, None) => next,
            (Lookup::Paged(pages), Some(value)) => {
                is_outside = pages.are_too_empty(values.len());
                let place = pages.place(value);
                *place = next.min(*place);
                *place
            }
            (Lookup::Dense { base, numbers }, Some(value)) => {
                let place = numbers.get_mut(value.wrapping_sub(*base) as usize);
                is_outside = place.is_none();
                place.map_or(next, |place| {
                    *place = next.min(*place);
                    *place
                })
            }
        };
        if number == next {
            self.push(value, is_outside);
        }
        number
    }

    #[inline(always)]
    fn push(&mut self, value: Option<i64>, has_outgrown: bool) {
        match value {
            Some(value) => {
                (self.least, self.greatest) = (self.least.min(value), self.greatest.max(value))
            }
            None => self.null = self.len() as u32,
        }
        self.values.push(value.unwrap_or(0));
        if has_outgrown {
            // The bar is lower than for making an array, so that the forms do not take turns.
            self.lookup = match self.fill_one_in(2 * PLACES_PER_VALUE) {
                true => self.dense(value),
                false if Pages::suit(&self.values) => self.paged(),
                false => Lookup::Hashed(Index::of(self.len(), |it| mix(self.values[it] as u64))),
            };
        }
    }

    /// Whether the values fill one in so many places of their range.
    fn fill_one_in(&self, places: u64) -> bool {
        self.greatest.abs_diff(self.least) < places * self.len() as u64
    }

    /// An array with some space at either end, and more where it has been `outgrown`. It may wrap around
    /// from the greatest integer to the least.
    fn dense(&self, outgrown: Option<i64>) -> Lookup {
        let range = self.greatest.abs_diff(self.least) as usize + 1;
        let [below, above] = [self.least, self.greatest]
            .map(|end| range / if outgrown == Some(end) { 2 } else { 8 });
        let base = self.least.wrapping_sub(below as i64);
        let mut numbers = vec![ABSENT; below + range + above];
        for (number, value) in self.numbered() {
            numbers[value.wrapping_sub(base) as usize] = number;
        }
        Lookup::Dense { base, numbers }
    }

    fn paged(&self) -> Lookup {
        let mut pages = Pages::default();
        self.numbered().for_each(|(number, value)| *pages.place(value) = number);
        Lookup::Paged(pages)
    }

    /// Each value but NULL, with its number.
    fn numbered(&self) -> impl Iterator<Item = (u32, i64)> {
        (0..).zip(self.values.iter().copied()).filter(|(number, _)| *number != self.null)
    }

    fn value(&self, number: usize) -> Option<i64> {
        (number != self.null as usize).then(|| self.values[number])
    }

    pub fn array(&self, numbers: &[usize]) -> Result<ArrayRef> {
        let values: Int64Array = match self.null {
            ABSENT => {
                Int64Array::from_iter_values(numbers.iter().map(|&number| self.values[number]))
            }
            _ => numbers.iter().map(|&number| self.value(number)).collect(),
        };
        cast(&values, &self.data_type).or_model()
    }

    pub fn sort(&self, numbers: &mut [usize]) {
        let nulls = (self.null != ABSENT).then(|| {
            Digits::new(numbers.iter().map(|&it| u64::from(it != self.null as usize)).collect())
        });
        let values = Digits::of_integers(numbers.iter().map(|&number| self.values[number]));
        let mut order = Order::new(numbers.len());
        order.refine(nulls.into_iter().chain([values]));
        order.apply(numbers);
    }
}

#[inline(always)]
fn number_in(numbers: &[u32], base: i64, value: i64) -> u32 {
    numbers.get(value.wrapping_sub(base) as usize).map_or(ABSENT, |&number| number)
}

fn widened(column: &ArrayRef) -> Result<Int64Array> {
    Ok(cast(column, &DataType::Int64).or_model()?.as_primitive::<Int64Type>().clone())
}
