//! Keys of several columns, each as the numbers that its values have in their columns.
//!
//! Where most combinations occur, as each meter does with each day, a tuple is a place in an array.
//! Meters come in the order in which they were numbered, so that array is walked from end to end.

use super::{
    column::ColumnValues,
    index::{ABSENT, Index, mix},
    order::{Digits, Order},
};

/// An array may have so many places for each tuple, or so many in all.
const PLACES_PER_TUPLE: usize = 8;
const FEW_PLACES: usize = 256;

pub struct Tuples {
    width: usize,
    /// One tuple after another.
    values: Vec<u32>,
    len: usize,
    lookup: Lookup,
    /// The lookup is chosen again when there are so many tuples, or a column has outgrown its bits.
    review_at: usize,
}

enum Lookup {
    /// A tuple's place is its values side by side, each in so many bits.
    Dense {
        bits: Vec<u32>,
        numbers: Vec<u32>,
    },
    Hashed(Index),
}

impl Tuples {
    pub fn new(width: usize) -> Self {
        let lookup = Lookup::Hashed(Index::default());
        Self { width, values: Vec::new(), len: 0, lookup, review_at: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn heap_bytes(&self) -> usize {
        self.values.capacity() * size_of::<u32>()
            + match &self.lookup {
                Lookup::Dense { numbers, .. } => size_of_val(&numbers[..]),
                Lookup::Hashed(index) => index.heap_bytes(),
            }
    }

    #[inline(always)]
    pub fn get(&self, number: usize) -> &[u32] {
        &self.values[number * self.width..][..self.width]
    }

    /// The number of each row's tuple, adding those that are new. `columns` has numbered their values.
    pub fn number(&mut self, rows: &[Vec<u32>], columns: &[ColumnValues]) -> Vec<u32> {
        self.review(columns, rows[0].len());
        let Self { width, values, len, lookup, .. } = self;
        let mut push = |values: &mut Vec<u32>, row: usize| {
            values.extend(rows.iter().map(|column| column[row]));
            *len += 1;
            *len as u32 - 1
        };
        match lookup {
            Lookup::Dense { bits, numbers } => {
                let places = places(rows, bits).into_iter().enumerate();
                Vec::from_iter(places.map(|(row, place)| {
                    if numbers[place] == ABSENT {
                        numbers[place] = push(values, row);
                    }
                    numbers[place]
                }))
            }
            Lookup::Hashed(index) => {
                let hashes = hashes(rows);
                Vec::from_iter(hashes.iter().enumerate().map(|(row, &hash)| {
                    index.look_ahead(&hashes, row);
                    let tuple = |number: usize| &values[number * *width..][..*width];
                    let is_same = |number| is_same(tuple(number), rows, row);
                    let number = index.find_or_add(hash, is_same, |it| hash_of(tuple(it)));
                    if number as usize * *width == values.len() {
                        push(values, row);
                    }
                    number
                }))
            }
        }
    }

    /// Chooses the lookup before so many more rows. Each change comes after something has doubled.
    fn review(&mut self, columns: &[ColumnValues], rows: usize) {
        let bits = Vec::from_iter(columns.iter().map(|it| it.len().next_power_of_two().ilog2()));
        match &self.lookup {
            Lookup::Dense { bits: present, .. } if *present == bits => return,
            Lookup::Hashed(_) if self.len < self.review_at => return,
            _ => self.review_at = 2 * self.len,
        }
        let most_places = FEW_PLACES.max(PLACES_PER_TUPLE * self.len).max(2 * rows);
        match 1usize.checked_shl(bits.iter().sum()).filter(|&places| places <= most_places) {
            Some(places) => {
                let mut numbers = vec![ABSENT; places];
                for (number, tuple) in (0..).zip(self.values.chunks_exact(self.width)) {
                    let digits = tuple.iter().zip(&bits);
                    numbers[digits.fold(0, |place, (&it, bits)| place << bits | it as usize)] =
                        number;
                }
                self.lookup = Lookup::Dense { bits, numbers };
            }
            None if matches!(self.lookup, Lookup::Hashed(_)) => {}
            None => self.lookup = Lookup::Hashed(Index::of(self.len, |it| hash_of(self.get(it)))),
        }
    }

    /// The number of each row's tuple, or else [`ABSENT`]. Its values may be that too.
    pub fn search(&self, rows: &[Vec<u32>]) -> Vec<u32> {
        match &self.lookup {
            Lookup::Dense { bits, numbers } => {
                let is_known = |row: usize| rows.iter().all(|column| column[row] != ABSENT);
                let places = places(rows, bits).into_iter().enumerate();
                places.map(|(row, at)| if is_known(row) { numbers[at] } else { ABSENT }).collect()
            }
            Lookup::Hashed(index) => {
                index.find_each(&hashes(rows), |row, number| is_same(self.get(number), rows, row))
            }
        }
    }

    /// Puts numbers in the order of their keys. Each value is replaced by its rank in its column.
    pub fn sort(&self, numbers: &mut [usize], columns: &[ColumnValues]) {
        let mut order = Order::new(numbers.len());
        order.refine(columns.iter().enumerate().map(|(at, column)| {
            Digits::ranks(column, numbers.iter().map(|&number| self.get(number)[at]).collect())
        }));
        order.apply(numbers);
    }
}

fn places(rows: &[Vec<u32>], bits: &[u32]) -> Vec<usize> {
    let mut places = vec![0; rows[0].len()];
    for (column, bits) in rows.iter().zip(bits) {
        places
            .iter_mut()
            .zip(column)
            .for_each(|(place, &it)| *place = *place << bits | it as usize);
    }
    places
}

#[inline(always)]
fn is_same(tuple: &[u32], rows: &[Vec<u32>], row: usize) -> bool {
    tuple.iter().zip(rows).all(|(&value, column)| value == column[row])
}

fn hashes(rows: &[Vec<u32>]) -> Vec<u64> {
    let mut hashes = vec![0; rows[0].len()];
    for column in rows {
        hashes.iter_mut().zip(column).for_each(|(hash, value)| *hash = extended(*hash, value));
    }
    hashes.into_iter().map(mix).collect()
}

#[inline(always)]
fn hash_of(tuple: &[u32]) -> u64 {
    mix(tuple.iter().fold(0, extended))
}

#[inline(always)]
fn extended(hash: u64, value: &u32) -> u64 {
    hash.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(26) ^ u64::from(*value)
}
