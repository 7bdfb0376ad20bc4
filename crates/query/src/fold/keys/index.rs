//! A hash index over things that are kept elsewhere, by their numbers.

use hashbrown::HashTable;

/// Stands for the number of something that has none.
pub const ABSENT: u32 = u32::MAX;

#[derive(Default)]
pub struct Index(HashTable<u32>);

impl Index {
    pub fn heap_bytes(&self) -> usize {
        self.0.allocation_size()
    }

    /// The number with this hash for which `is_same` holds, or else [`ABSENT`].
    #[inline(always)]
    pub fn find(&self, hash: u64, is_same: impl Fn(usize) -> bool) -> u32 {
        self.0.find(hash, |&number| is_same(number as usize)).map_or(ABSENT, |&number| number)
    }

    /// The same for each of some rows. `is_same` is given a row and a number.
    ///
    /// It first goes by the hashes alone, and then checks what it has found. Neither loop branches on
    /// what it has just loaded from afar, so many cache misses overlap.
    #[inline(always)]
    pub fn find_each(&self, hashes: &[u64], is_same: impl Fn(usize, usize) -> bool) -> Vec<u32> {
        let mut numbers = Vec::from_iter(hashes.iter().map(|&hash| self.find(hash, |_| true)));
        let mut misled_rows = vec![0; numbers.len()];
        let mut misled = 0;
        for (row, &number) in numbers.iter().enumerate().filter(|(_, it)| **it != ABSENT) {
            misled_rows[misled] = row as u32;
            misled += usize::from(!is_same(row, number as usize));
        }
        for row in misled_rows[..misled].iter().map(|&row| row as usize) {
            numbers[row] = self.find(hashes[row], |number| is_same(row, number));
        }
        numbers
    }

    /// Gives the next number to something new. `hash_of` gives the hash of any earlier one.
    #[inline]
    pub fn push(&mut self, hash: u64, hash_of: impl Fn(usize) -> u64) -> u32 {
        let number = self.0.len();
        if number == self.0.capacity() {
            // The table's own way to grow would read the things in the order of their hashes.
            *self = Self::of(number, number + 1, &hash_of);
        }
        self.0.insert_unique(hash, number as u32, |&known| hash_of(known as usize));
        number as u32
    }

    /// An index of the first `count` numbers, with space for `capacity`.
    #[cold]
    pub fn of(count: usize, capacity: usize, hash_of: &impl Fn(usize) -> u64) -> Self {
        let mut table = HashTable::with_capacity(capacity);
        for number in 0..count {
            table.insert_unique(hash_of(number), number as u32, |&known| hash_of(known as usize));
        }
        Self(table)
    }
}

/// Both halves of a wide product, so that every bit of the word reaches both ends of the hash.
#[inline(always)]
pub fn mix(word: u64) -> u64 {
    let product = u128::from(word ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}
