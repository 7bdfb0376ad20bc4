//! Frame-of-reference bit packing: each value as its distance from the smallest, in a fixed width.
//!
//! It needs no tables and no set-up, so it decodes 200 values as fast, for each, as a million.

use std::{array, hint::black_box};

use multiversion::multiversion;

/// Eight values of up to 32 bits, and space to load a whole word at the last of them.
pub const WINDOW_BYTES: usize = 40;
/// Values are unpacked so many at a time.
const LANES: usize = 8;

/// The width for distances up to `range`. A value of up to 56 bits lies within eight bytes wherever
/// it starts, so one load gets it; wider ones take whole words for the same reason.
pub fn width(range: u64) -> u8 {
    match u64::BITS - range.leading_zeros() {
        bits @ ..=56 => bits as u8,
        _ => 64,
    }
}

pub fn packed_bytes(count: usize, width: u8) -> usize {
    (count * usize::from(width)).div_ceil(8)
}

/// Calls the function that was made for a width, if there is one. Eight values take `width` whole
/// bytes, so every eight lie alike, and with their shifts known they go three times as fast.
macro_rules! by_width {
    ($width:expr, $function:ident $arguments:tt) => {
        by_width!($width, $function $arguments, 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16
            17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32)
    };
    ($width:expr, $function:ident $arguments:tt, $($known:literal)*) => {
        match $width {
            $($known => Some($function::<$known> $arguments),)*
            _ => None,
        }
    };
}

pub fn pack(values: &[i64], base: i64, width: u8, out: &mut Vec<u8>) {
    if width > 0 {
        let rest = by_width!(width, pack_eights(values, base, out)).unwrap_or(values);
        pack_each(rest.iter().map(|it| (it.wrapping_sub(base) as u64, width)), width, out);
    }
}

/// Returns the values that are left over.
fn pack_eights<'a, const WIDTH: usize>(
    values: &'a [i64],
    base: i64,
    out: &mut Vec<u8>,
) -> &'a [i64] {
    let (eights, rest) = values.as_chunks::<8>();
    let start = out.len();
    // Whole words are stored, and the next eight values overwrite what is too much.
    out.resize(start + eights.len() * WIDTH + WINDOW_BYTES, 0);
    for (at, eight) in eights.iter().enumerate() {
        let mut words = [0u64; WINDOW_BYTES / 8];
        for (lane, value) in eight.iter().enumerate() {
            let placed = u128::from(value.wrapping_sub(base) as u32) << (lane * WIDTH % 64);
            words[lane * WIDTH / 64] |= placed as u64;
            words[lane * WIDTH / 64 + 1] |= (placed >> 64) as u64;
        }
        let window = out[start + at * WIDTH..][..WINDOW_BYTES].as_chunks_mut().0;
        for (bytes, word) in window.iter_mut().zip(words).take(WIDTH.div_ceil(8)) {
            *bytes = word.to_le_bytes();
        }
    }
    out.truncate(start + eights.len() * WIDTH);
    rest
}

/// Numbers one after another, each in a width of its own: up to 56 bits, or else all of them 64.
#[inline]
pub fn pack_each(numbers: impl ExactSizeIterator<Item = (u64, u8)>, widest: u8, out: &mut Vec<u8>) {
    let start = out.len();
    // A whole word is stored at each number, so that no branch depends on where it lies.
    out.resize(start + packed_bytes(numbers.len(), widest) + size_of::<u64>(), 0);
    let (packed, mut at, mut pending, mut pending_bits) = (&mut out[start..], 0, 0u64, 0);
    for (number, width) in numbers {
        pending |= number << pending_bits;
        packed[at..][..size_of::<u64>()].copy_from_slice(&pending.to_le_bytes());
        pending_bits += usize::from(width);
        at += pending_bits / 8;
        pending = pending.unbounded_shr(pending_bits as u32 & !7);
        pending_bits %= 8;
    }
    out.truncate(start + at + pending_bits.div_ceil(8));
}

/// What was packed, with space to load words beyond its end.
pub struct Bits(Vec<u8>);

impl Bits {
    pub fn new(bytes: &[u8]) -> Self {
        Self([bytes, &[0; WINDOW_BYTES]].concat())
    }

    /// The bits from this one on: 56 or more of them, and 64 at the start of a byte.
    #[inline(always)]
    pub fn from(&self, bit: usize) -> u64 {
        word(&self.0, bit)
    }

    pub fn unpack<T: Lane>(&self, stretches: &[Stretch]) -> Vec<T> {
        let mut values = Vec::new();
        unpack(&self.0, stretches, &mut values);
        values
    }
}

#[inline(always)]
pub fn word(bytes: &[u8], bit: usize) -> u64 {
    load(bytes, bit / 8) >> (bit % 8)
}

#[inline(always)]
fn load(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + size_of::<u64>()].try_into().expect("it has eight bytes"))
}

pub struct Packed {
    bits: Bits,
    count: usize,
    base: i64,
    width: usize,
    mask: u64,
}

impl Packed {
    /// `packed` must be [`packed_bytes`] long.
    pub fn new(packed: &[u8], count: usize, base: i64, width: u8) -> Self {
        Self { bits: Bits::new(packed), count, base, width: width.into(), mask: mask(width) }
    }

    pub fn heap_bytes(&self) -> usize {
        self.bits.0.len()
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_constant(&self) -> bool {
        self.width == 0
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> i64 {
        self.base.wrapping_add((self.bits.from(row * self.width) & self.mask) as i64)
    }

    pub fn all<T: Lane>(&self) -> Vec<T> {
        self.range(0, self.count)
    }

    /// So many values from the `first` on.
    pub fn range<T: Lane>(&self, first: usize, count: usize) -> Vec<T> {
        assert!(first + count <= self.count, "the rows lie within their column");
        let width = self.width as u8;
        let stretch = Stretch { bit: first * self.width, count, width, base: self.base, unit: 1 };
        self.bits.unpack(&[stretch])
    }

    /// All its values in half the memory, if they are seen to fit.
    pub fn narrow(&self) -> Option<Vec<u32>> {
        let fits = u32::try_from(self.base).is_ok_and(|base| {
            u32::try_from(self.mask).is_ok_and(|mask| base.checked_add(mask).is_some())
        });
        fits.then(|| self.all())
    }
}

/// An integer type that values are unpacked to.
pub trait Lane: Copy + Default {
    fn truncate(value: i64) -> Self;
}

impl Lane for i64 {
    #[inline(always)]
    fn truncate(value: i64) -> Self {
        value
    }
}

impl Lane for u32 {
    #[inline(always)]
    fn truncate(value: i64) -> Self {
        value as Self
    }
}

/// Some packed values that lie side by side.
pub struct Stretch {
    /// Where the first of them starts. For a width of 64 it is the start of a byte.
    pub bit: usize,
    pub count: usize,
    pub width: u8,
    pub base: i64,
    /// What each packed number is multiplied by before the base is added.
    pub unit: u32,
}

/// Makes `values` those of some stretches. `bytes` must go on for [`WINDOW_BYTES`] beyond the last of them.
///
/// The width is not a constant here. Neighbouring series differ in it, so a jump to code for each
/// width would be mispredicted, and a vector shift takes a count for each lane at no cost.
#[multiversion(targets = "simd")]
pub fn unpack<T: Lane>(bytes: &[u8], stretches: &[Stretch], values: &mut Vec<T>) {
    let count = stretches.iter().map(|stretch| stretch.count).sum();
    values.resize(count + LANES, T::default());
    let mut start = 0;
    for stretch in stretches {
        let out = &mut values[start..];
        match stretch.width {
            ..=7 => unpack_eights::<8, T>(bytes, stretch, out),
            8..=14 => unpack_eights::<4, T>(bytes, stretch, out),
            15..=28 => unpack_eights::<2, T>(bytes, stretch, out),
            _ => unpack_singly(bytes, stretch, out),
        }
        start += stretch.count;
    }
    values.truncate(count);
}

/// Takes `PER_WORD` values from each word that it loads, and may write up to seven too many.
/// Eight values take whole bytes, so every eight have the same shifts.
#[inline(always)]
fn unpack_eights<const PER_WORD: usize, T: Lane>(bytes: &[u8], stretch: &Stretch, out: &mut [T]) {
    let width = usize::from(stretch.width);
    // That both factors have 32 bits makes their product one instruction.
    let mask = u64::from(mask(stretch.width) as u32);
    let (base, unit) = (stretch.base, u64::from(stretch.unit));
    let word_bit = |lane: usize| stretch.bit + lane / PER_WORD * PER_WORD * width;
    let shift = |lane: usize| (word_bit(lane) % 8 + lane % PER_WORD * width) as u64;
    // If the compiler knows how the shifts came about, it does them one by one.
    let shifts: [u64; LANES] = black_box(array::from_fn(shift));
    let mut offset = 0;
    for eight in out[..stretch.count.next_multiple_of(LANES)].as_chunks_mut::<LANES>().0 {
        let words: [u64; LANES] = array::from_fn(|lane| load(bytes, offset + word_bit(lane) / 8));
        let distance = |lane: usize| ((words[lane] >> shifts[lane] & mask) * unit) as i64;
        *eight = array::from_fn(|lane| T::truncate(base.wrapping_add(distance(lane))));
        offset += width;
    }
}

#[inline(always)]
fn unpack_singly<T: Lane>(bytes: &[u8], stretch: &Stretch, out: &mut [T]) {
    let mask = mask(stretch.width);
    let bits = (stretch.bit..).step_by(stretch.width.into());
    for (value, bit) in out[..stretch.count].iter_mut().zip(bits) {
        let distance = (word(bytes, bit) & mask).wrapping_mul(stretch.unit.into());
        *value = T::truncate(stretch.base.wrapping_add(distance as i64));
    }
}

#[inline(always)]
pub fn mask(width: u8) -> u64 {
    u64::MAX.unbounded_shr(64 - u32::from(width))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_lays_its_bits_end_to_end() {
        for (width, count) in (1..=56).chain([64]).flat_map(|width| [(width, 16), (width, 29)]) {
            let distance = |row: u64| (!row).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - width);
            let values =
                Vec::from_iter((0..count).map(|row| (distance(row) as i64).wrapping_sub(5)));
            let mut expected = vec![0; packed_bytes(values.len(), width)];
            for bit in 0..count * u64::from(width) {
                let is_set = distance(bit / u64::from(width)) >> (bit % u64::from(width)) & 1;
                expected[bit as usize / 8] |= (is_set as u8) << (bit % 8);
            }
            let mut packed = Vec::new();
            pack(&values, -5, width, &mut packed);
            assert_eq!(packed, expected);
            assert_eq!(Packed::new(&packed, values.len(), -5, width).all::<i64>(), values);
        }
    }
}
