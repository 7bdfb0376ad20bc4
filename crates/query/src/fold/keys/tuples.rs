//! Keys of several columns, each as the numbers that its values have in their columns.

use super::{
    column::ColumnValues,
    index::{ABSENT, Index, mix},
};

/// A word that is sorted has a key's number in this many of its lowest bits, and ranks above them.
const NUMBER_BITS: u32 = u32::BITS;

pub struct Tuples {
    width: usize,
    /// One tuple after another.
    values: Vec<u32>,
    index: Index,
}

impl Tuples {
    pub fn new(width: usize) -> Self {
        Self { width, values: Vec::new(), index: Index::default() }
    }

    pub fn len(&self) -> usize {
        self.values.len() / self.width
    }

    pub fn heap_bytes(&self) -> usize {
        self.values.capacity() * size_of::<u32>() + self.index.heap_bytes()
    }

    #[inline(always)]
    pub fn get(&self, number: usize) -> &[u32] {
        &self.values[number * self.width..][..self.width]
    }

    /// The number of each row's tuple, adding those that are new.
    pub fn number(&mut self, columns: &[Vec<u32>]) -> Vec<u32> {
        let hashes = hashes(columns);
        let mut numbers = self.index.find_each(&hashes, |row, it| self.is_same(columns, row, it));
        for (row, number) in numbers.iter_mut().enumerate().filter(|(_, it)| **it == ABSENT) {
            *number = self.index.find(hashes[row], |it| self.is_same(columns, row, it));
            if *number == ABSENT {
                self.values.extend(columns.iter().map(|column| column[row]));
                let hash_of = |known: usize| {
                    self.values[known * self.width..][..self.width].iter().fold(0, extend_hash)
                };
                *number = self.index.push(hashes[row], hash_of);
            }
        }
        numbers
    }

    /// The number of each row's tuple, or else [`ABSENT`].
    pub fn search(&self, columns: &[Vec<u32>]) -> Vec<u32> {
        self.index.find_each(&hashes(columns), |row, number| self.is_same(columns, row, number))
    }

    #[inline(always)]
    fn is_same(&self, columns: &[Vec<u32>], row: usize, number: usize) -> bool {
        self.get(number).iter().zip(columns).all(|(&value, column)| value == column[row])
    }

    /// Puts numbers in the order of their keys.
    ///
    /// Each value is replaced by its rank in its column, and a key's ranks are packed into one word.
    /// When the word is full, the words are sorted and give way to their own ranks.
    pub fn sort(&self, numbers: &mut [usize], columns: &[ColumnValues]) {
        let mut words = Vec::from_iter(numbers.iter().map(|&number| number as u128));
        let mut used_bits = NUMBER_BITS;
        for (at, column) in columns.iter().enumerate() {
            let value_of = |word: u128| self.get(word as u32 as usize)[at] as usize;
            let (ranks, rank_bits) = ranks(column, words.iter().map(|&word| value_of(word)));
            if used_bits + rank_bits > u128::BITS {
                replace_by_ranks(&mut words);
                used_bits = 2 * NUMBER_BITS;
            }
            for word in &mut words {
                let order = *word >> NUMBER_BITS << rank_bits | u128::from(ranks[value_of(*word)]);
                *word = order << NUMBER_BITS | u128::from(*word as u32);
            }
            used_bits += rank_bits;
        }
        // Partials arrive sorted, and a stable sort only merges them.
        words.sort();
        numbers.iter_mut().zip(words).for_each(|(number, word)| *number = word as u32 as usize);
    }
}

fn hashes(columns: &[Vec<u32>]) -> Vec<u64> {
    let mut hashes = vec![0; columns[0].len()];
    for column in columns {
        hashes.iter_mut().zip(column).for_each(|(hash, value)| *hash = extend_hash(*hash, value));
    }
    hashes
}

#[inline(always)]
fn extend_hash(hash: u64, value: &u32) -> u64 {
    mix(hash ^ u64::from(*value))
}

/// By their numbers, the ranks of some values among themselves; and the bits that a rank takes.
fn ranks(column: &ColumnValues, values: impl Iterator<Item = usize>) -> (Vec<u32>, u32) {
    let mut ranks = vec![0; column.len()];
    let mut distinct =
        Vec::from_iter(values.filter(|&it| std::mem::replace(&mut ranks[it], 1) == 0));
    column.sort(&mut distinct);
    distinct.iter().zip(0..).for_each(|(&value, rank)| ranks[value] = rank);
    (ranks, distinct.len().next_power_of_two().ilog2())
}

/// Leaves in each word, above its number, only its rank among all the words.
fn replace_by_ranks(words: &mut [u128]) {
    words.sort_unstable();
    for (tied, rank) in words.chunk_by_mut(|a, b| (a ^ b) >> NUMBER_BITS == 0).zip(0u128..) {
        tied.iter_mut().for_each(|word| *word = rank << NUMBER_BITS | u128::from(*word as u32));
    }
}
