//! A hash index over things that are kept elsewhere, by their numbers.
//!
//! A slot is 32 bits: a number, and above it as many bits of its hash as are left. One cache line then
//! settles a search or an insertion, and since rows come in batches, that line is fetched ahead of time.
//! hashbrown takes two lines, and cannot be asked to fetch them.

use tallyfold_codec::{PREFETCH_ROWS, prefetch};

/// Stands for the number of something that has none.
pub const ABSENT: u32 = u32::MAX;
const EMPTY: u32 = 0;
const FEWEST_SLOTS: usize = 8;
/// An index stays in the cache up to this size, and is kept sparser, so that few searches take two steps.
const SMALL_SLOTS: usize = 1 << 15;

pub struct Index {
    /// As many as a power of two. Numbers are counted from 1 here, and are fewer than the slots.
    slots: Vec<u32>,
    len: usize,
}

impl Default for Index {
    fn default() -> Self {
        Self { slots: vec![EMPTY; FEWEST_SLOTS], len: 0 }
    }
}

impl Index {
    /// An index of the first `count` numbers, with space for more.
    #[cold]
    pub fn of(count: usize, hash_of: impl Fn(usize) -> u64) -> Self {
        const BATCH: usize = 256;
        let mut slots = FEWEST_SLOTS;
        while capacity(slots) <= count {
            slots *= 2;
        }
        let mut index = Self { slots: vec![EMPTY; slots], len: 0 };
        let mut hashes = Vec::with_capacity(BATCH);
        for start in (0..count).step_by(BATCH) {
            hashes.extend((start..count.min(start + BATCH)).map(&hash_of));
            hashes.iter().for_each(|&hash| index.prefetch(hash));
            for hash in hashes.drain(..) {
                let place = index.search(hash, |_| false).unwrap_err();
                index.fill(place, hash);
            }
        }
        index
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    #[inline(always)]
    fn mask(&self) -> u32 {
        (self.slots.len() - 1) as u32
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        ((hash >> u32::BITS) as u32 & self.mask()) as usize
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.slots[self.home(hash)]);
    }

    /// Gets ready for the row that is some way ahead of this one.
    #[inline(always)]
    pub fn look_ahead(&self, hashes: &[u64], row: usize) {
        if let Some(&hash) = hashes.get(row + PREFETCH_ROWS) {
            self.prefetch(hash);
        }
    }

    /// The number with this hash for which `is_same` holds, or else the empty place for it.
    #[inline(always)]
    fn search(&self, hash: u64, is_same: impl Fn(usize) -> bool) -> Result<u32, usize> {
        let mask = self.mask();
        let mut place = self.home(hash);
        loop {
            let slot = self.slots[place];
            if slot == EMPTY {
                return Err(place);
            }
            let number = (slot & mask) - 1;
            if (slot ^ hash as u32) & !mask == 0 && is_same(number as usize) {
                return Ok(number);
            }
            place = (place + 1) & mask as usize;
        }
    }

    #[inline(always)]
    fn fill(&mut self, place: usize, hash: u64) -> u32 {
        self.len += 1;
        self.slots[place] = hash as u32 & !self.mask() | self.len as u32;
        self.len as u32 - 1
    }

    /// The number with this hash for which `is_same` holds, or else [`ABSENT`].
    #[inline(always)]
    pub fn find(&self, hash: u64, is_same: impl Fn(usize) -> bool) -> u32 {
        self.search(hash, is_same).unwrap_or(ABSENT)
    }

    /// The same for each of some rows. `is_same` is given a row and a number.
    ///
    /// It first goes by the hashes alone, and then checks what it has found. So the cache misses of many
    /// checks overlap.
    #[inline(always)]
    pub fn find_each(&self, hashes: &[u64], is_same: impl Fn(usize, usize) -> bool) -> Vec<u32> {
        let mut numbers = Vec::from_iter(hashes.iter().enumerate().map(|(row, &hash)| {
            self.look_ahead(hashes, row);
            self.find(hash, |_| true)
        }));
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

    /// As [`Self::find`], but what is absent gets the next number, and its owner must then keep it.
    /// `hash_of` gives the hash of any earlier number.
    #[inline(always)]
    pub fn find_or_add(
        &mut self,
        hash: u64,
        is_same: impl Fn(usize) -> bool,
        hash_of: impl Fn(usize) -> u64,
    ) -> u32 {
        if self.len == capacity(self.slots.len()) {
            *self = Self::of(self.len, hash_of);
        }
        self.search(hash, is_same).unwrap_or_else(|place| self.fill(place, hash))
    }
}

#[inline(always)]
fn capacity(slots: usize) -> usize {
    if slots <= SMALL_SLOTS { slots / 4 } else { slots / 2 }
}

/// Both halves of a wide product, so that every bit of the word reaches both ends of the hash.
#[inline(always)]
pub fn fold(word: u64) -> u64 {
    let product = u128::from(word ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

/// One round leaves keys of an even step in clumps, which makes the searches of an index long.
#[inline(always)]
pub fn mix(word: u64) -> u64 {
    fold(fold(word))
}
