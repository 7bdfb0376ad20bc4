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
use hashbrown::HashMap;

use crate::{is_uniform, text::dictionary};

/// About what a stretch takes besides its place.
const STRETCH_BITS: usize = 8;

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
            if let Some(joint) = Chain::link(pairs, most)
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
        match column.data_type() {
            _ if most > 0 && is_uniform(column) => Some(Self::uniform(column.len())),
            DataType::Int64 if column.null_count() == 0 => {
                Self::link(column.as_primitive::<Int64Type>().values().iter().copied(), most)
            }
            DataType::Utf8 if column.null_count() == 0 => {
                Self::link(dictionary(column.as_string(), most)?.1.into_iter(), most)
            }
            DataType::Boolean => Self::link(column.as_boolean().iter(), most),
            DataType::Int64 => Self::link(column.as_primitive::<Int64Type>().iter(), most),
            DataType::Float64 => {
                let values = column.as_primitive::<Float64Type>().iter();
                Self::link(values.map(|value| value.map(f64::to_bits)), most)
            }
            DataType::Utf8 => Self::link(column.as_string::<i32>().iter(), most),
            _ => Self::link(column.as_primitive::<Decimal128Type>().iter(), most),
        }
    }

    fn uniform(rows: usize) -> Self {
        Self { numbers: vec![0; rows], first_rows: vec![0], next: vec![0], breaks: rows - 1 }
    }

    /// Whether rows that are equal here are equal there too, so that both together make this chain.
    fn determines(&self, other: &Self) -> bool {
        let theirs: Vec<_> =
            self.first_rows.iter().map(|&row| other.numbers[row as usize]).collect();
        self.numbers.iter().zip(&other.numbers).all(|(&ours, &it)| theirs[ours as usize] == it)
    }

    /// `None` if there are over `most` distinct values.
    fn link<T: Copy + Eq + Hash>(mut values: impl Iterator<Item = T>, most: usize) -> Option<Self> {
        let (mut numbers, first) = (Vec::with_capacity(values.size_hint().0), values.next()?);
        let (mut distinct, mut known) = (vec![first], HashMap::<T, u32>::from([(first, 0)]));
        let (mut first_rows, mut next, mut breaks, mut last) = (vec![0], vec![0], 0, 0);
        numbers.push(0);
        known.reserve(most / 4);
        for value in values {
            let (usual, new) = (next[last as usize], distinct.len() as u32);
            let number = if distinct[last as usize] == value {
                last
            } else if distinct[usual as usize] == value {
                usual
            } else {
                *known.entry(value).or_insert(new)
            };
            if number == new {
                if distinct.len() >= most {
                    return None;
                }
                distinct.push(value);
                first_rows.push(numbers.len() as u32);
                next.push(usual);
                next[last as usize] = new;
            } else {
                breaks += usize::from(number != usual || number == last);
            }
            numbers.push(number);
            last = number;
        }
        Some(Self { numbers, first_rows, next, breaks })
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
