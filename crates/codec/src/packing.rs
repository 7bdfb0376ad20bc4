//! Frame-of-reference bit packing: each value as its distance from the smallest, in a fixed width.
//!
//! It needs no tables and no set-up, so it decodes 200 values as fast, for each, as a million.

/// Eight values of any width, and room to load a whole word at the last of them.
const WINDOW_BYTES: usize = 72;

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

/// `packed` must be [`packed_bytes`] long.
pub fn unpack(packed: &[u8], count: usize, base: i64, width: u8) -> Vec<i64> {
    if width == 0 {
        return vec![base; count];
    }
    // Eight values take `width` whole bytes, so every eight lie alike. Within a window of fixed size
    // the compiler then needs no bounds checks.
    let (mask, width) = (u64::MAX >> (64 - width), usize::from(width));
    let lanes: [_; 8] = std::array::from_fn(|lane| (lane * width / 8 % 64, lane * width % 8));
    let padded = [packed, &[0; WINDOW_BYTES]].concat();
    let mut values = Vec::with_capacity(count.next_multiple_of(8));
    for window in padded.array_windows::<WINDOW_BYTES>().step_by(width).take(count.div_ceil(8)) {
        values.extend(lanes.map(|(byte, bit)| {
            let word = u64::from_le_bytes(std::array::from_fn(|at| window[byte + at]));
            base.wrapping_add((word >> bit & mask) as i64)
        }));
    }
    values.truncate(count);
    values
}
