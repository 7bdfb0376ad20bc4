//! An entropy coder for up to 128 symbols: range asymmetric numeral systems (Duda, 2013).
//!
//! Each symbol owns a share of the numbers below 2^15, and costs fewer bits the larger that is. The
//! coder's state is one integer, which grows with each symbol and sheds 16-bit words. It begins at
//! zero, and the words are counted, so a stream wastes about three bytes. Neither direction divides
//! or branches on the data.

use std::hint::select_unpredictable;

use tallyfold_model::Result;

use crate::{Reader, Writer};

pub(super) const SYMBOLS: usize = 128;
const SHARE_BITS: u32 = 15;
const WORD_BITS: u32 = 16;
/// While words are left, the state is at least this and less than 2^16 times as much.
const LEAST_STATE: u64 = 1 << 31;

/// Each symbol's share of the numbers below 2^15.
pub(super) struct Shares([Share; SYMBOLS]);

#[derive(Clone, Copy)]
struct Share {
    start: u32,
    size: u32,
}

impl Shares {
    /// From probabilities that add up to one. Every symbol gets some share, however improbable.
    pub fn of(probabilities: [f64; SYMBOLS]) -> Self {
        let spare = f64::from((1 << SHARE_BITS) - SYMBOLS as u32 - 1);
        let mut end = 0;
        Self(probabilities.map(|probability| {
            let share = Share { start: end, size: 1 + (probability * spare) as u32 };
            end += share.size;
            share
        }))
    }
}

/// Writes symbols, but not how many they are.
#[inline(always)]
pub(super) fn write(shares: &Shares, symbols: &[u8], out: &mut Writer) {
    // A state below 2^47 is divided exactly by multiplying it with one of these, over 2^63.
    let reciprocals = shares.0.map(|share| (1u64 << 63).div_ceil(share.size.into()));
    // The decoder takes first what is put last, so both lists are gone through from their ends.
    let mut words = vec![[0; 2]; symbols.len() + 4];
    let mut free = words.len();
    let mut state = 0u64;
    for &symbol in symbols.iter().rev() {
        let symbol = usize::from(symbol) % SYMBOLS;
        let Share { start, size } = shares.0[symbol];
        let is_full = state >= (LEAST_STATE >> SHARE_BITS << WORD_BITS) * u64::from(size);
        words[free - 1] = (state as u16).to_le_bytes();
        free -= usize::from(is_full);
        state = select_unpredictable(is_full, state >> WORD_BITS, state);
        let quotient = ((u128::from(state << 1) * u128::from(reciprocals[symbol])) >> 64) as u64;
        state += u64::from(start) + quotient * u64::from((1 << SHARE_BITS) - size);
    }
    while state > 0 {
        free -= 1;
        words[free] = (state as u16).to_le_bytes();
        state >>= WORD_BITS;
    }
    out.varint((words.len() - free) as u64);
    out.raw(words[free..].as_flattened());
}

/// The inverse of [`write`]. From damaged bytes it gives wrong symbols, and no error.
pub(super) struct Decoder<'a> {
    shares: &'a Shares,
    /// The symbol that owns each number.
    owners: Box<[u8; 1 << SHARE_BITS]>,
    words: &'a [[u8; 2]],
    taken: usize,
    state: u64,
}

impl<'a> Decoder<'a> {
    #[inline(always)]
    pub fn new<'b: 'a>(shares: &'a Shares, input: &mut Reader<'b>) -> Result<Self> {
        let count = input.count()?;
        let words = input.raw(2 * count)?.as_chunks().0;
        let mut owners = Vec::with_capacity(1 << SHARE_BITS);
        for (symbol, share) in (0..).zip(&shares.0) {
            owners.resize((share.start + share.size) as usize, symbol);
        }
        owners.resize(1 << SHARE_BITS, SYMBOLS as u8 - 1);
        let owners = owners.try_into().expect("it has been resized to fit");
        let mut decoder = Self { shares, owners, words, taken: 0, state: 0 };
        // A state has at most three words.
        (0..3).for_each(|_| decoder.refill());
        Ok(decoder)
    }

    #[inline(always)]
    pub fn next(&mut self) -> u8 {
        let point = self.state % (1 << SHARE_BITS);
        let symbol = self.owners[point as usize];
        let Share { start, size } = self.shares.0[usize::from(symbol) % SYMBOLS];
        self.state = u64::from(size) * (self.state >> SHARE_BITS) + (point - u64::from(start));
        self.refill();
        symbol
    }

    #[inline(always)]
    fn refill(&mut self) {
        if let Some(&word) = self.words.get(self.taken) {
            let is_low = self.state < LEAST_STATE;
            let refilled = self.state << WORD_BITS | u64::from(u16::from_le_bytes(word));
            self.state = select_unpredictable(is_low, refilled, self.state);
            self.taken += usize::from(is_low);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn symbols_come_back_under_any_shares(
            weights in prop::array::uniform::<_, SYMBOLS>(0..40i32),
            favourite in 0..SYMBOLS as u8,
            draws in prop::collection::vec(prop::option::of(0..SYMBOLS as u8), 0..500),
        ) {
            let weights = weights.map(|power| 8f64.powi(power));
            let total: f64 = weights.iter().sum();
            let shares = Shares::of(weights.map(|weight| weight / total));
            let symbols: Vec<_> = draws.iter().map(|draw| draw.unwrap_or(favourite)).collect();
            let mut out = Writer::new();
            write(&shares, &symbols, &mut out);
            let mut decoder = Decoder::new(&shares, &mut Reader::new(&out.out)).unwrap();
            prop_assert_eq!(Vec::from_iter(symbols.iter().map(|_| decoder.next())), symbols);
        }
    }
}
