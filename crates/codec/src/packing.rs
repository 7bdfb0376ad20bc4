//! Frame-of-reference bit packing: each value as its distance from the smallest, in a fixed width.
//!
//! It needs no tables and no set-up, so it decodes 200 values as fast, for each, as a million.

/// Eight values of up to 32 bits, and room to load a whole word at the last of them.
const WINDOW_BYTES: usize = 40;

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

pub fn pack(values: &[i64], base: i64, width: u8, out: &mut Vec<u8>) {
    if width > 0 {
        pack_each(values.iter().map(|it| (it.wrapping_sub(base) as u64, width)), width, out);
    }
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

/// What was packed, with room to load words beyond its end.
#[derive(Clone)]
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
}

#[inline(always)]
fn word(bytes: &[u8], bit: usize) -> u64 {
    let word = bytes[bit / 8..bit / 8 + size_of::<u64>()].try_into().expect("it has eight bytes");
    u64::from_le_bytes(word) >> (bit % 8)
}

#[derive(Clone)]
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
        let mask = u64::MAX.unbounded_shr(64 - u32::from(width));
        Self { bits: Bits::new(packed), count, base, width: width.into(), mask }
    }

    pub fn is_constant(&self) -> bool {
        self.width == 0
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> i64 {
        self.base.wrapping_add((self.bits.from(row * self.width) & self.mask) as i64)
    }

    pub fn all(&self) -> Vec<i64> {
        macro_rules! by_width {
            ($($width:literal)*) => {
                match self.width {
                    0 => vec![self.base; self.count],
                    $($width => self.all_of_width::<$width>(),)*
                    _ => (0..self.count).map(|row| self.get(row)).collect(),
                }
            };
        }
        by_width!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32)
    }

    /// Eight values take `WIDTH` whole bytes, so every eight lie alike. With the shifts known and
    /// one bounds check for the eight, this is three times as fast as getting each.
    fn all_of_width<const WIDTH: usize>(&self) -> Vec<i64> {
        let (bytes, base) = (&self.bits.0[..], self.base);
        let eights = (0..self.count.div_ceil(8)).map(move |at| {
            let (window, mut eight) = (&bytes[at * WIDTH..][..WINDOW_BYTES], [0; 8]);
            for (lane, value) in eight.iter_mut().enumerate() {
                *value = base.wrapping_add((word(window, lane * WIDTH) % (1 << WIDTH)) as i64);
            }
            eight
        });
        let mut values = eights.collect::<Vec<_>>().into_flattened();
        values.truncate(self.count);
        values
    }
}
