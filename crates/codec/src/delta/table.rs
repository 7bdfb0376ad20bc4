//! How often each of 32 symbols has come, and the shares that follow from that.
//!
//! Both sides count the symbols that they code, so no table is ever sent. Shares are worked out
//! anew only now and then, and less often as the counts grow, so that a symbol costs one increment.

use super::rans::{Coder, SHARE_BITS, Share};

pub const SYMBOLS: usize = 32;
/// What is expected of a table before it has seen anything, in any unit.
pub type Prior = [u16; SYMBOLS];

/// Beyond this many symbols, the counts are halved, so that a table follows a change.
const MEMORY: u32 = 8192;
const LONGEST_PAUSE: u32 = 512;

#[derive(Clone)]
pub struct Table {
    /// Where each symbol's share starts, and then where the last ends.
    starts: [u16; SYMBOLS + 1],
    counts: [u16; SYMBOLS],
    /// How many more symbols it takes before it should [learn](Self::learn).
    pause: u16,
}

impl Table {
    /// A table that must [learn](Self::learn) before its first symbol.
    pub const UNTAUGHT: Self = Self { starts: [0; SYMBOLS + 1], counts: [0; SYMBOLS], pause: 0 };

    #[inline(always)]
    pub fn must_learn(&self) -> bool {
        self.pause == 0
    }

    pub fn counts(&self) -> &[u16; SYMBOLS] {
        &self.counts
    }

    /// Works out the shares from the counts, and from a prior that weighs as much as so many symbols.
    #[inline(never)]
    pub fn learn(&mut self, prior: &Prior, weight: u32) {
        let seen = total(&self.counts);
        let mut end = 0;
        for (start, size) in self.starts[1..].iter_mut().zip(blend(&self.counts, prior, weight)) {
            end += size;
            *start = end;
        }
        self.pause = (seen / 4).clamp(1, LONGEST_PAUSE) as u16;
        if seen > MEMORY {
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
    }

    /// The symbol whose share has a number. It takes three rounds of independent comparisons, since the
    /// compiler does not make one comparison of vectors out of all 32.
    #[inline(always)]
    fn owner(&self, number: u16) -> usize {
        let is_reached = |symbol: usize| usize::from(self.starts[symbol] <= number);
        let eight = 8 * (is_reached(8) + is_reached(16) + is_reached(24));
        let two =
            eight + 2 * (is_reached(eight + 2) + is_reached(eight + 4) + is_reached(eight + 6));
        two + is_reached(two + 1)
    }

    /// Codes a symbol and counts it.
    #[inline(always)]
    pub fn code<C: Coder>(&mut self, coder: &mut C, symbol: usize) -> usize {
        let symbol = if C::IS_ENCODER { symbol } else { self.owner(coder.peek()) } % SYMBOLS;
        let (start, end) = (self.starts[symbol], self.starts[symbol + 1]);
        coder.advance(Share { start, size: end - start });
        self.counts[symbol] += 1;
        self.pause -= 1;
        symbol
    }

    /// The same for a table that expects nothing in particular.
    #[inline(always)]
    pub fn code_any(&mut self, coder: &mut impl Coder, symbol: usize) -> usize {
        if self.must_learn() {
            self.learn(&[1; SYMBOLS], 2);
        }
        self.code(coder, symbol)
    }
}

impl Default for Table {
    fn default() -> Self {
        Self::UNTAUGHT
    }
}

fn total(counts: &[u16; SYMBOLS]) -> u32 {
    counts.iter().map(|&count| u32::from(count)).sum()
}

/// The sizes of the shares that some counts call for, together with a prior that weighs as much as
/// so many symbols. No size is 0. It is all in integers, which every machine rounds alike.
pub fn blend(counts: &[u16; SYMBOLS], prior: &Prior, weight: u32) -> Prior {
    const SPARE: u64 = (1 << SHARE_BITS) - SYMBOLS as u64;
    let per_count = (SPARE << 32) / u64::from(total(counts) + weight);
    let per_prior = per_count * u64::from(weight) / u64::from(total(prior));
    std::array::from_fn(|at| {
        1 + ((u64::from(counts[at]) * per_count + u64::from(prior[at]) * per_prior) >> 32) as u16
    })
}
