//! The registers of a sketch in as few bits as their frequencies allow: rANS (Duda, 2013).
//!
//! The coder's state is one number. To write a byte that fills a share p of the registers, it is
//! multiplied by about 1/p, in a way that leaves the byte readable from its lowest bits; whatever
//! overflows goes out as a word. Reading undoes the steps, last first. There are a power of two of
//! registers, so the bytes' plain counts serve as the model, with no rounding.

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use super::coupon::SLOTS;

/// Neighbouring registers go to different states, so that the processor can work on all at once.
const LANES: usize = 2;
/// Between steps a state has at least 31 bits, and at most 63.
const LEAST_STATE: u64 = 1 << 31;
const TOTAL: u64 = SLOTS as u64;

/// How many of the registers hold each byte.
pub fn register_counts(registers: &[u8; SLOTS]) -> [u16; 256] {
    // Neighbours are often equal, and with one table each increment would wait for the last.
    let mut tables = [[0u16; 256]; 8];
    for eight in registers.as_chunks::<8>().0 {
        tables.iter_mut().zip(eight).for_each(|(table, &byte)| table[usize::from(byte)] += 1);
    }
    std::array::from_fn(|byte| tables.iter().map(|table| table[byte]).sum())
}

/// The bytes that occur with their counts, the final states, and the words.
pub fn write(registers: &[u8; SLOTS], writer: &mut Writer) {
    let (mut shares, mut start) = ([(0, 0); 256], 0);
    for (byte, count) in
        (0..=u8::MAX).zip(register_counts(registers)).filter(|(_, count)| *count > 0)
    {
        writer.u8(byte);
        writer.varint(count.into());
        shares[usize::from(byte)] = (start, u64::from(count));
        start += u64::from(count);
    }
    let (mut states, mut words) = ([LEAST_STATE; LANES], Vec::new());
    for bytes in registers.as_chunks::<LANES>().0.iter().rev() {
        for (state, &byte) in states.iter_mut().zip(bytes).rev() {
            let (start, count) = shares[usize::from(byte)];
            if *state >> 32 >= LEAST_STATE / TOTAL * count {
                words.push((*state as u32).to_le_bytes());
                *state >>= 32;
            }
            *state = *state / count * TOTAL + *state % count + start;
        }
    }
    states.into_iter().for_each(|state| writer.varint(state));
    words.reverse();
    writer.bytes(words.as_flattened());
}

/// The inverse of [`write`].
pub fn read(registers: &mut [u8; SLOTS], reader: &mut Reader) -> Result<()> {
    let damaged = || Error::corrupt("a sketch's registers do not decode");
    let (mut shares, mut byte_at, mut start) = ([(0, 0); 256], [0; SLOTS], 0);
    while start < SLOTS {
        let (byte, count) = (reader.u8()?, reader.count()?);
        byte_at[start..].get_mut(..count).filter(|_| count > 0).ok_or_else(damaged)?.fill(byte);
        shares[usize::from(byte)] = (start as u64, count as u64);
        start += count;
    }
    let mut states: [u64; LANES] = [reader.varint()?, reader.varint()?];
    let mut words = reader.bytes()?.as_chunks().0.iter();
    for bytes in registers.as_chunks_mut::<LANES>().0 {
        for (state, byte) in states.iter_mut().zip(bytes) {
            *byte = byte_at[(*state % TOTAL) as usize];
            let (start, count) = shares[usize::from(*byte)];
            *state = (*state / TOTAL * count + *state % TOTAL).wrapping_sub(start);
            if *state < LEAST_STATE {
                *state = *state << 32
                    | u64::from(u32::from_le_bytes(*words.next().ok_or_else(damaged)?));
            }
        }
    }
    (states == [LEAST_STATE; LANES]).then_some(()).ok_or_else(damaged)
}
