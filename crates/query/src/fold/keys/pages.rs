//! The numbers of integers that come in clusters, as the meters of one partition or the ids of orders do.
//!
//! Neighbouring values share a small array, and only the arrays are hashed. A value that follows its neighbour
//! then costs no hash and no cache miss.

use hashbrown::HashMap;

use super::index::ABSENT;

const PAGE_BITS: u32 = 6;
const PAGE_PLACES: usize = 1 << PAGE_BITS;
/// Pages are chosen if each would have so many values, and given up at half of that.
const VALUES_PER_PAGE: usize = 8;
/// So many pages are never too many.
const FEW_PAGES: usize = 64;

#[derive(Default)]
pub struct Pages {
    /// Where each page begins among the numbers.
    starts: HashMap<i64, usize>,
    numbers: Vec<u32>,
    /// The page that was last written to, and its start.
    last: Option<(i64, usize)>,
}

impl Pages {
    /// Whether some values, in the order in which they came, would fill pages well.
    pub fn suit(values: &[i64]) -> bool {
        let visits = values.chunk_by(|one, next| one >> PAGE_BITS == next >> PAGE_BITS);
        visits.take(values.len() / VALUES_PER_PAGE + 1).count() * VALUES_PER_PAGE <= values.len()
    }

    pub fn are_too_empty(&self, values: usize) -> bool {
        self.starts.len() > FEW_PAGES + 2 * values / VALUES_PER_PAGE
    }

    pub fn heap_bytes(&self) -> usize {
        self.starts.allocation_size() + self.numbers.capacity() * size_of::<u32>()
    }

    /// The number of each value, or else [`ABSENT`].
    pub fn find_each(&self, values: &[i64]) -> Vec<u32> {
        let mut last = None;
        Vec::from_iter(values.iter().map(|&value| {
            let page = value >> PAGE_BITS;
            let start = match last {
                Some((known, start)) if known == page => start,
                _ => last.insert((page, self.starts.get(&page).copied())).1,
            };
            start.map_or(ABSENT, |start| self.numbers[start + value as usize % PAGE_PLACES])
        }))
    }

    /// Where the number of a value is kept.
    #[inline(always)]
    pub fn place(&mut self, value: i64) -> &mut u32 {
        let page = value >> PAGE_BITS;
        let start = match self.last {
            Some((known, start)) if known == page => start,
            _ => self.turn_to(page),
        };
        &mut self.numbers[start + value as usize % PAGE_PLACES]
    }

    fn turn_to(&mut self, page: i64) -> usize {
        let start = *self.starts.entry(page).or_insert(self.numbers.len());
        self.numbers.resize(self.numbers.len().max(start + PAGE_PLACES), ABSENT);
        self.last = Some((page, start));
        start
    }
}
