//! Finds the columns of a block that repeat together, and a good order for their tuples.
//!
//! The search is greedy. It begins with the column that gains most by itself, and takes in each
//! other that adds to the gain. A column that the first one determines adds no tuples, so it joins;
//! a time or a measurement multiplies them, so it stays out.

use std::hash::Hash;

use arrow::{
    array::{ArrayRef, AsArray},
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type},
};
use hashbrown::{HashMap, HashSet};

use crate::text::dictionary;

/// About what a stretch takes besides its place.
const STRETCH_BITS: usize = 8;
/// To guess how many tuples two columns make, one in so many of the first one's values is looked at.
const SAMPLED: u32 = 16;

/// The distinct tuples of some columns.
#[derive(Default)]
pub struct Roster {
    /// Which columns, in order. None, if no choice is worth it.
    pub columns: Vec<usize>,
    /// For each tuple, a row that has it.
    pub rows: Vec<u32>,
    /// For each row, the place of its tuple.
    pub places: Vec<u32>,
}

impl Roster {
    /// `bytes_apart` is what each column takes when each batch is coded alone.
    pub fn find(columns: &[ArrayRef], bytes_apart: &[usize]) -> Self {
        let alone = columns.iter().enumerate().filter_map(|(at, c)| Some((at, Chain::of(c)?)));
        let mut alone: Vec<_> = alone.collect();
        alone.sort_by_key(|(at, chain)| chain.gain_bytes(bytes_apart[*at]));
        let Some((seed, mut chain)) = alone.pop() else { return Self::default() };
        let (mut columns, mut bytes) = (vec![seed], bytes_apart[seed]);
        for (at, other) in alone.iter().rev() {
            if chain.determines(other) {
                bytes += bytes_apart[*at];
                columns.push(*at);
                continue;
            }
            let pairs = chain.numbers.iter().zip(&other.numbers);
            let most = 2 * chain.first_rows.len().max(other.first_rows.len());
            if !chain.is_multiplied_by(other, most)
                && let Some(joint) = Chain::link(pairs, most)
                && joint.gain_bytes(bytes + bytes_apart[*at]) > chain.gain_bytes(bytes)
            {
                (chain, bytes) = (joint, bytes + bytes_apart[*at]);
                columns.push(*at);
            }
        }
        // A smaller gain could as well be had by coding the columns a page at a time.
        if chain.gain_bytes(bytes) <= bytes_apart.iter().sum::<usize>() as i64 / 8 {
            return Self::default();
        }
        columns.sort_unstable();
        chain.into_roster(columns)
    }
}

/// Distinct values in a linked list, each after the one that it followed when it was first seen. A
/// meter that was missing from its collector's first report thus still gets its usual place.
struct Chain {
    /// For each row, its value's number. Values are numbered as they appear.
    numbers: Vec<u32>,
    first_rows: Vec<u32>,
    /// The number after each, in a ring.
    next: Vec<u32>,
    /// How many rows did not have the value after the last row's.
    breaks: usize,
}

impl Chain {
    /// `None` if the column hardly repeats.
    fn of(column: &ArrayRef) -> Option<Self> {
        let most = column.len() * 7 / 8;
        let has_nulls = column.null_count() > 0;
        match column.data_type() {
            DataType::Boolean => Self::link(column.as_boolean().iter(), most),
            DataType::Float64 => {
                let values = column.as_primitive::<Float64Type>().iter();
                Self::link(values.map(|value| value.map(f64::to_bits)), most)
            }
            DataType::Utf8 if has_nulls => Self::link(column.as_string::<i32>().iter(), most),
            DataType::Utf8 => Self::of_integers(&dictionary(column.as_string(), most)?.1, most),
            DataType::Int64 if has_nulls => {
                Self::link(column.as_primitive::<Int64Type>().iter(), most)
            }
            DataType::Int64 => Self::of_integers(column.as_primitive::<Int64Type>().values(), most),
            _ if has_nulls => Self::link(column.as_primitive::<Decimal128Type>().iter(), most),
            _ => Self::of_integers(column.as_primitive::<Decimal128Type>().values(), most),
        }
    }

    /// As [`Self::link`], but values that lie close together need no hashing.
    fn of_integers<T: Copy + Ord + Hash + Into<i128>>(values: &[T], most: usize) -> Option<Self> {
        let (least, greatest) = ((*values.iter().min()?).into(), *values.iter().max()?);
        let distance = |value: T| value.into().abs_diff(least);
        if distance(greatest) >= values.len() as u128 {
            return Self::link(values.iter().copied(), most);
        }
        let mut chain = Self::begin(values.len());
        let mut known = vec![u32::MAX; distance(greatest) as usize + 1];
        known[distance(values[0]) as usize] = 0;
        for &value in &values[1..] {
            let number = &mut known[distance(value) as usize];
            if *number == u32::MAX {
                *number = chain.next.len() as u32;
            }
            chain.push(*number, most)?;
        }
        Some(chain)
    }

    /// Whether a sample shows that both together have well over `most` distinct values.
    fn is_multiplied_by(&self, other: &Self, most: usize) -> bool {
        let pairs = self.numbers.iter().zip(&other.numbers);
        let sample = pairs.filter(|(ours, _)| *ours % SAMPLED == 0);
        self.first_rows.len() >= 64 * SAMPLED as usize
            && sample.collect::<HashSet<_>>().len() * SAMPLED as usize > most + most / 4
    }

    /// Whether rows that are equal here are equal there too, so that both together make this chain.
    fn determines(&self, other: &Self) -> bool {
        let theirs: Vec<_> =
            self.first_rows.iter().map(|&row| other.numbers[row as usize]).collect();
        self.numbers.iter().zip(&other.numbers).all(|(&ours, &it)| theirs[ours as usize] == it)
    }

    /// `None` if there are over `most` distinct values.
    fn link<T: Copy + Eq + Hash>(mut values: impl Iterator<Item = T>, most: usize) -> Option<Self> {
        let (mut chain, first) = (Self::begin(values.size_hint().0), values.next()?);
        let (mut distinct, mut known) = (vec![first], HashMap::<T, u32>::from([(first, 0)]));
        let mut last = 0;
        for value in values {
            let (usual, new) = (chain.next[last as usize], distinct.len() as u32);
            if distinct[usual as usize] == value {
                last = usual;
            } else if distinct[last as usize] != value {
                last = *known.entry(value).or_insert(new);
            }
            if last == new {
                distinct.push(value);
                // Growing step by step costs more than the look-ups, and few values never get here.
                if distinct.len() == 1024 {
                    known.reserve(most / 4);
                }
            }
            chain.push(last, most)?;
        }
        Some(chain)
    }

    /// The chain of one row, with room for so many.
    fn begin(rows: usize) -> Self {
        let mut numbers = Vec::with_capacity(rows);
        numbers.push(0);
        Self { numbers, first_rows: vec![0], next: vec![0], breaks: 0 }
    }

    /// Adds a row whose number is known, or the next; unless that makes over `most` of them.
    #[inline]
    fn push(&mut self, number: u32, most: usize) -> Option<()> {
        let last = self.numbers[self.numbers.len() - 1];
        let usual = self.next[last as usize];
        if number as usize == self.next.len() {
            if self.next.len() >= most {
                return None;
            }
            self.first_rows.push(self.numbers.len() as u32);
            self.next.push(usual);
            self.next[last as usize] = number;
        } else {
            self.breaks += usize::from((number != usual) | (number == last));
        }
        self.numbers.push(number);
        Some(())
    }

    /// About what a roster would save of columns that take `bytes` without one.
    fn gain_bytes(&self, bytes: usize) -> i64 {
        let (rows, tuples) = (self.numbers.len(), self.first_rows.len());
        let place_bits = tuples.ilog2() as usize + 1;
        let pointer_bits = (self.breaks * (place_bits + STRETCH_BITS)).min(rows * place_bits);
        (bytes * (rows - tuples) / rows) as i64 - (pointer_bits / 8) as i64
    }

    fn into_roster(self, columns: Vec<usize>) -> Roster {
        let order = std::iter::successors(Some(0), |&number| Some(self.next[number] as usize));
        let (mut rows, mut places) = (Vec::new(), vec![0; self.next.len()]);
        for number in order.take(self.next.len()) {
            places[number] = rows.len() as u32;
            rows.push(self.first_rows[number]);
        }
        let places = self.numbers.iter().map(|&number| places[number as usize]).collect();
        Roster { columns, rows, places }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn close_integers_are_linked_as_any_values_are(
            values in prop::collection::vec(-9..9i64, 0..99),
            most in 0..30usize,
        ) {
            let parts = |it: Chain| (it.numbers, it.first_rows, it.next, it.breaks);
            let plain = Chain::link(values.iter(), most).map(parts);
            prop_assert_eq!(Chain::of_integers(&values, most).map(parts), plain);
        }
    }
}
