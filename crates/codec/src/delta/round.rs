//! The series of a topic that have yet to report in this round.
//!
//! Each meter of a topic reports once in a round, at any moment. A row thus belongs to one of those
//! that are still due, and its rank among them takes 1.4 bits less than its place among all.

use std::ops::Range;

use super::{rans::Coder, table::Table};
use crate::series::Spans;

/// Ranks are used if at most one row in so many is of a series that is not due.
const ROWS_PER_REPEAT: usize = 16;
const WORD_BITS: u32 = u64::BITS;

#[derive(Default)]
pub struct Round {
    /// A bit for each slot, which is set if its series has reported.
    reported: Vec<u64>,
    renewals: Table,
    ways: Table,
    repeats: Table,
}

/// The slots of some pages that are due, word by word.
#[derive(Default)]
struct Due {
    /// The first slot of each word that is in those pages, and the bits of those that are due.
    words: Vec<(u32, u64)>,
    ranks: Spans,
}

/// Each word that has some of these slots, as the first of them in it and the mask of them all.
fn words_of(slots: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
    (slots.start / WORD_BITS..slots.end.div_ceil(WORD_BITS)).map(move |word| {
        let first = slots.start.max(word * WORD_BITS);
        let count = slots.end.min((word + 1) * WORD_BITS) - first;
        (first, u64::MAX.unbounded_shr(WORD_BITS - count) << (first % WORD_BITS))
    })
}

impl Round {
    pub fn heap_bytes(&self) -> usize {
        self.reported.capacity() * size_of::<u64>()
    }

    fn has_reported(&self, slot: u32) -> bool {
        self.reported[(slot / WORD_BITS) as usize] >> (slot % WORD_BITS) & 1 == 1
    }

    /// Notes that these series have reported. It follows each [`Self::code`].
    pub fn note(&mut self, slots: &[u32]) {
        slots
            .iter()
            .for_each(|slot| self.reported[(slot / WORD_BITS) as usize] |= 1 << (slot % WORD_BITS));
    }

    /// Codes the slots of some rows, which lie in the `used` pages, and says whether that was worth it.
    pub fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        pages: &Spans,
        used: &[usize],
        slots: &mut [u32],
    ) -> bool {
        self.reported.resize(pages.end().div_ceil(WORD_BITS) as usize, 0);
        // For each page, how many of its rows are of series that are due, and how many are not.
        let mut counts = vec![[0; 2]; used.len()];
        for &slot in slots.iter().filter(|_| C::IS_ENCODER) {
            let nth = used.partition_point(|&page| pages.start(page) <= slot) - 1;
            counts[nth][usize::from(self.has_reported(slot))] += 1;
        }
        let (mut due, mut repeats, mut all) = (Due::default(), 0, 0);
        for (&page, [due_rows, repeated_rows]) in used.iter().zip(counts) {
            let begins_anew =
                self.renewals.code_any(coder, usize::from(repeated_rows > due_rows)) != 0;
            repeats += if begins_anew { 0 } else { repeated_rows };
            for (first, mask) in words_of(pages.start(page)..pages.start(page + 1)) {
                let reported = &mut self.reported[(first / WORD_BITS) as usize];
                *reported &= if begins_anew { !mask } else { u64::MAX };
                due.words.push((first, mask & !*reported));
                due.ranks.push((mask & !*reported).count_ones() as usize);
                all += mask.count_ones();
            }
        }
        let count = due.ranks.end();
        let is_worth_it = repeats * ROWS_PER_REPEAT <= slots.len() && count < all - all / 16;
        if self.ways.code_any(coder, usize::from(is_worth_it)) == 0 || count == 0 {
            return false;
        }
        for slot in slots {
            let is_repeat = C::IS_ENCODER && self.has_reported(*slot);
            if self.repeats.code_any(coder, is_repeat.into()) != 0 {
                *slot = coder.below(*slot, pages.end());
            } else if C::IS_ENCODER {
                coder.below(due.rank_of(*slot), count);
            } else {
                *slot = due.slot_at(coder.below(0, count));
            }
        }
        true
    }
}

impl Due {
    fn rank_of(&self, slot: u32) -> u32 {
        let nth = self.words.partition_point(|&(first, _)| first <= slot) - 1;
        self.ranks.start(nth) + (self.words[nth].1 & !(u64::MAX << (slot % WORD_BITS))).count_ones()
    }

    fn slot_at(&self, rank: u32) -> u32 {
        let nth = self.ranks.find(rank);
        let ((first, mut bits), mut before) = (self.words[nth], rank - self.ranks.start(nth));
        let mut slot = first - first % WORD_BITS;
        for half in [32, 16, 8, 4, 2, 1] {
            let low = (bits & !(u64::MAX << half)).count_ones();
            let is_higher = u32::from(before >= low);
            before -= is_higher * low;
            bits >>= is_higher * half;
            slot += is_higher * half;
        }
        slot
    }
}
