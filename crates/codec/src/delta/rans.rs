//! An entropy coder: range asymmetric numeral systems (Duda, 2013), beside a stream of raw bits.
//!
//! Each symbol owns a [`Share`] of the numbers below 2^15, and costs fewer bits the larger that is.
//! The coder's state is one integer, which grows with each symbol and sheds 16-bit words. It begins
//! at zero and its words end the message, so a message wastes about two bytes.
//!
//! A model is written once, against [`Coder`], and runs in both directions. So the two sides cannot
//! come to differ in what they learn.

use std::hint::select_unpredictable;

use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt};

pub const SHARE_BITS: u32 = 15;
const WORD_BITS: u32 = 16;
/// While words are left, the state is at least this and less than 2^16 times as much.
const LEAST_STATE: u64 = 1 << 31;
/// Raw bits are moved at most so many at a time, so that one load gets them wherever they start.
const PIECE_BITS: u32 = 32;
/// Of a number that is evenly spread, so many high bits are entropy coded and the rest are raw.
const EVEN_BITS: u32 = 6;

/// Some of the numbers below 2^15.
#[derive(Clone, Copy)]
pub struct Share {
    pub start: u16,
    pub size: u16,
}

/// One direction of the coding. Each method is given the value to write, and returns the value that
/// was coded. A decoder ignores what it is given. From damaged bytes it returns wrong values.
pub trait Coder {
    const IS_ENCODER: bool;

    /// For a decoder, a number that lies in the share of the next symbol.
    fn peek(&self) -> u16;

    /// Passes the next symbol, which has this share.
    fn advance(&mut self, share: Share);

    /// The low `count` bits of a number, which are at most [`PIECE_BITS`].
    fn piece(&mut self, value: u64, count: u32) -> u64;

    /// Some bytes, of which the decoder is told the number.
    fn bytes(&mut self, bytes: &[u8], length: usize) -> Result<Vec<u8>>;

    /// The low `count` bits of a number.
    #[inline(always)]
    fn bits(&mut self, value: u64, count: u32) -> u64 {
        if count <= PIECE_BITS {
            return self.piece(value, count);
        }
        let low = self.piece(value, PIECE_BITS);
        self.piece(value >> PIECE_BITS, count - PIECE_BITS) << PIECE_BITS | low
    }

    /// The low bits of each of some numbers, which is left with what was coded.
    #[inline(always)]
    fn each_in_bits(&mut self, values: &mut [u64], counts: &[u32]) {
        for (value, &count) in values.iter_mut().zip(counts) {
            *value = self.bits(*value, count);
        }
    }

    /// A number below `end`, which is not 0, where each is as likely as any other.
    #[inline(always)]
    fn below(&mut self, value: u32, end: u32) -> u32 {
        let raw_bits = (u32::BITS - (end - 1).leading_zeros()).saturating_sub(EVEN_BITS);
        let last = (end - 1) >> raw_bits;
        let size = ((1 << SHARE_BITS) / (last + 1)) as u16;
        let high = if Self::IS_ENCODER {
            value >> raw_bits
        } else {
            u32::from(self.peek() / size).min(last)
        };
        self.advance(Share { start: high as u16 * size, size });
        (high << raw_bits | self.piece(value.into(), raw_bits) as u32).min(end - 1)
    }
}

#[derive(Default)]
pub struct Encoder {
    /// The decoder takes first what is put last, so the symbols are coded only at the end.
    shares: Vec<Share>,
    raw: Vec<u8>,
    pending: u64,
    pending_bits: u32,
}

impl Encoder {
    pub fn with_capacity(symbols: usize) -> Self {
        let (shares, raw) = (Vec::with_capacity(symbols), Vec::with_capacity(symbols));
        Self { shares, raw, ..Self::default() }
    }

    fn fill_byte(&mut self) {
        let bytes = self.pending_bits.div_ceil(8) as usize;
        self.raw.extend_from_slice(&self.pending.to_le_bytes()[..bytes]);
        (self.pending, self.pending_bits) = (0, 0);
    }

    pub fn finish(mut self) -> Vec<u8> {
        let mut words = vec![[0; 2]; self.shares.len() + 4];
        let mut free = words.len();
        let mut state = 0u64;
        for &Share { start, size } in self.shares.iter().rev() {
            let size = u64::from(size);
            // This division does not wait for the state. With it, one below 2^47 is divided exactly.
            let reciprocal = ((1 << 63) - 1) / size + 1;
            let is_full = state >= (LEAST_STATE >> SHARE_BITS << WORD_BITS) * size;
            words[free - 1] = (state as u16).to_le_bytes();
            free -= usize::from(is_full);
            state = select_unpredictable(is_full, state >> WORD_BITS, state);
            let quotient = ((u128::from(state << 1) * u128::from(reciprocal)) >> 64) as u64;
            state += u64::from(start) + quotient * ((1 << SHARE_BITS) - size);
        }
        while state > 0 {
            free -= 1;
            words[free] = (state as u16).to_le_bytes();
            state >>= WORD_BITS;
        }
        self.fill_byte();
        let mut out = Writer::new();
        out.bytes(&self.raw);
        out.raw(words[free..].as_flattened());
        out.into_bytes()
    }
}

impl Coder for Encoder {
    const IS_ENCODER: bool = true;

    fn peek(&self) -> u16 {
        0
    }

    #[inline(always)]
    fn advance(&mut self, share: Share) {
        self.shares.push(share);
    }

    #[inline(always)]
    fn piece(&mut self, value: u64, count: u32) -> u64 {
        let value = value & ((1 << count) - 1);
        self.pending |= value << self.pending_bits;
        self.pending_bits += count;
        if self.pending_bits >= PIECE_BITS {
            self.raw.extend_from_slice(&(self.pending as u32).to_le_bytes());
            self.pending >>= PIECE_BITS;
            self.pending_bits -= PIECE_BITS;
        }
        value
    }

    fn bytes(&mut self, bytes: &[u8], _: usize) -> Result<Vec<u8>> {
        self.fill_byte();
        self.raw.extend_from_slice(bytes);
        Ok(bytes.to_vec())
    }
}

pub struct Decoder<'a> {
    /// The raw bits, and all that follows them.
    raw: &'a [u8],
    raw_bytes: usize,
    bit: usize,
    words: &'a [[u8; 2]],
    taken: usize,
    state: u64,
}

impl<'a> Decoder<'a> {
    pub fn new(coded: &'a [u8]) -> Result<Self> {
        let mut input = Reader::new(coded);
        let raw_bytes = input.bytes()?.len();
        let (raw, words) =
            (&coded[coded.len() - input.remaining() - raw_bytes..], input.remaining());
        let words = input.raw(words)?.as_chunks().0;
        let mut decoder = Self { raw, raw_bytes, bit: 0, words, taken: 0, state: 0 };
        // A state has at most three words.
        (0..3).for_each(|_| decoder.refill());
        Ok(decoder)
    }

    /// Fails unless exactly what was written has been read. A decoder that knew other things than
    /// the encoder hardly ever ends so.
    pub fn finish(self) -> Result<()> {
        let is_used_up = self.taken == self.words.len() && self.bit.div_ceil(8) == self.raw_bytes;
        (is_used_up && self.state == 0).then_some(()).ok_or_else(|| corrupt("it ends elsewhere"))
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

impl Coder for Decoder<'_> {
    const IS_ENCODER: bool = false;

    #[inline(always)]
    fn peek(&self) -> u16 {
        (self.state % (1 << SHARE_BITS)) as u16
    }

    #[inline(always)]
    fn advance(&mut self, Share { start, size }: Share) {
        self.state = u64::from(size) * (self.state >> SHARE_BITS) + u64::from(self.peek() - start);
        self.refill();
    }

    #[inline(always)]
    fn piece(&mut self, _: u64, count: u32) -> u64 {
        let ahead = self.raw.get(self.bit / 8..).unwrap_or_default();
        let word = match ahead.first_chunk() {
            Some(&bytes) => u64::from_le_bytes(bytes),
            None => ahead.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        let value = word >> (self.bit % 8) & ((1 << count) - 1);
        self.bit += count as usize;
        value
    }

    fn bytes(&mut self, _: &[u8], length: usize) -> Result<Vec<u8>> {
        let start = self.bit.div_ceil(8);
        let bytes = self.raw.get(start..).and_then(|ahead| ahead.get(..length));
        let bytes = bytes.ok_or_else(|| corrupt("it is short"))?;
        self.bit = 8 * (start + length);
        Ok(bytes.to_vec())
    }
}
