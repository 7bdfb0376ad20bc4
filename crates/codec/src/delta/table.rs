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
    /// Every fourth of those starts.
    fourths: [u64; 2],
    counts: [u16; SYMBOLS],
    /// How many more symbols it takes before it should [learn](Self::learn).
    pause: u16,
}

impl Table {
    /// A table that must [learn](Self::learn) before its first symbol.
    pub const UNTAUGHT: Self =
        Self { starts: [0; SYMBOLS + 1], fourths: [0; 2], counts: [0; SYMBOLS], pause: 0 };

    #[inline(always)]
    pub fn must_learn(&self) -> bool {
        self.pause == 0
    }

    pub fn counts(&self) -> &[u16; SYMBOLS] {
        &self.counts
    }

    /// How many symbols a prior should weigh. It is the more, the less the counts differ from it by more than
    /// chance, so tables that are all alike share what they learn. Every machine rounds these steps alike.
    pub fn weight_of(&self, prior: &Prior) -> u32 {
        let seen = total(&self.counts) as f32;
        let scale = seen / total(prior) as f32;
        let excess: [f32; SYMBOLS] = std::array::from_fn(|at| {
            let (count, expected) = (f32::from(self.counts[at]), scale * f32::from(prior[at]));
            ((count - expected) * (count - expected) - count) / (expected + 1.0)
        });
        let chi_squared = excess.iter().sum::<f32>().max(0.0);
        (16.0 * (seen + 16.0) / (chi_squared + 8.0)).max(4.0) as u32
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
        self.fourths = [self.lanes(0, 4), self.lanes(SYMBOLS / 2, 4)];
        self.pause = (seen / 4).clamp(1, LONGEST_PAUSE) as u16;
        if seen > MEMORY {
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
    }

    /// The symbol whose share has a number. The next symbol waits for this, and two rounds of independent
    /// comparisons answer sooner than what the compiler makes of one comparison of vectors.
    #[inline(always)]
    fn owner(&self, number: u16) -> usize {
        const LANES: u64 = 0x0001_0001_0001_0001;
        const HIGH_BITS: u64 = LANES << SHARE_BITS;
        // No start is above the high bit of its lane, so that bit is left in the lanes that are reached.
        let reached =
            |starts: u64| (((u64::from(number) * LANES) | HIGH_BITS) - starts) & HIGH_BITS;
        let fours = (reached(self.fourths[0]) | reached(self.fourths[1]) >> 1).count_ones();
        let first = 4 * (fours as usize - 1) % SYMBOLS;
        first + reached(self.lanes(first, 1)).count_ones() as usize - 1
    }

    /// Four starts in one word.
    #[inline(always)]
    fn lanes(&self, first: usize, step: usize) -> u64 {
        (0..4)
            .fold(0, |word, lane| word | u64::from(self.starts[first + lane * step]) << (16 * lane))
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
