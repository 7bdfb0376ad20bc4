//! The odds of bits and numbers, learnt apart for each context that they are coded in.
//!
//! A context is any number that both ends know. Contexts share a table by their hashes, and two that
//! clash cost only bits. The table grows with its use, since most connections carry few messages.

use super::arithmetic::{Coder, Odds};

const FEWEST_ODDS: usize = 128;
const MOST_ODDS: usize = 4096;

pub struct Contexts {
    odds: Vec<Odds>,
    /// How many bits it has coded.
    uses: usize,
}

impl Default for Contexts {
    fn default() -> Self {
        Self { odds: vec![Odds::EVEN; FEWEST_ODDS], uses: 0 }
    }
}

impl Contexts {
    #[inline]
    pub fn flag(&mut self, coder: &mut impl Coder, context: u32, bit: bool) -> bool {
        self.bits(coder, context, 1, bit.into()) == 1
    }

    /// The low `count` bits of a number, each in the context of those above it.
    #[inline]
    pub fn bits(&mut self, coder: &mut impl Coder, context: u32, count: u32, number: u32) -> u32 {
        self.uses += count as usize;
        if self.odds.len() < self.uses.min(MOST_ODDS) {
            // One more bit of each hash counts from now on, and leads to the same odds either way.
            self.odds.extend_from_within(..);
        }
        let hash = (u64::from(context).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32;
        let (hash, mask) =
            ((hash ^ hash >> 15).wrapping_mul(0x2c1b_3c6d) >> 16, self.odds.len() - 1);
        let mut node = 1;
        for place in (0..count).rev() {
            let odds = &mut self.odds[(hash + 29 * node) as usize & mask];
            node = node << 1 | u32::from(coder.flag(odds, number >> place & 1 == 1));
        }
        node - (1 << count)
    }

    /// A number that is mostly small: how many bits it has, and then those.
    pub fn number(&mut self, coder: &mut impl Coder, context: u32, number: u16) -> u16 {
        let mut width = 0;
        while width < u16::BITS && self.flag(coder, context << 6 | width, number >> width > 0) {
            width += 1;
        }
        let Some(low) = width.checked_sub(1) else { return 0 };
        1 << low | self.bits(coder, context << 6 | 32 | width, low, number.into()) as u16
    }

    /// A number that is mostly near another.
    pub fn near(&mut self, coder: &mut impl Coder, context: u32, other: u16, number: u16) -> u16 {
        let step = number.wrapping_sub(other).wrapping_neg() as i16;
        let zigzag = self.number(coder, context, (step << 1 ^ step >> 15) as u16);
        other.wrapping_sub(zigzag >> 1 ^ (zigzag & 1).wrapping_neg())
    }
}
