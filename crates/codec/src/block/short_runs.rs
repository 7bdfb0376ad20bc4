//! An integer column whose series have too few rows for bounds of their own, as in a topic's tiles.
//!
//! A home still draws about as much for an hour, and its meter may count in steps of 10 Wh. So each
//! series has a *frame* of a few bits: a power of ten that divides its values, and the width of what is left.

use tallyfold_model::Result;

use crate::{
    Reader, Writer, corrupt,
    packing::{self, Bits},
    scalars::{unzigzag, zigzag},
};

/// One load gets a number of so many bits, wherever it starts.
const WIDEST: u8 = 56;
const UNITS: [i64; 8] = [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000];
/// The size of the coding is estimated from so many series.
const GLANCES: usize = 512;
/// What a frame takes, about.
const FRAME_BITS: usize = 4;
/// Fewer series than this do not pay for a model of their frames.
const FEWEST_SERIES: usize = 4096;

#[derive(Clone, Copy)]
struct Frame {
    width: u8,
    zeros: u8,
    has_negatives: bool,
}

impl Frame {
    const MOST_CODE: usize = (1 << 10) - 1;

    /// `None` if the values are too wide.
    fn of(run: &[i64]) -> Option<Self> {
        let divides = |unit: &&i64| run.iter().all(|value| value % **unit == 0);
        let is_blank = run.iter().all(|&value| value == 0);
        let zeros = if is_blank { 0 } else { UNITS[1..].iter().take_while(divides).count() as u8 };
        let frame = Self { width: 0, zeros, has_negatives: run.iter().any(|&value| value < 0) };
        let width = packing::width(run.iter().fold(0, |bits, &value| bits | frame.number(value)));
        (width <= WIDEST).then_some(Self { width, ..frame })
    }

    fn code(self) -> i64 {
        i64::from(self.has_negatives) << 9 | i64::from(self.zeros) << 6 | i64::from(self.width)
    }

    fn coded(code: u32) -> Self {
        let width = (code as u8 % 64).min(WIDEST);
        Self { width, zeros: (code >> 6) as u8 % 8, has_negatives: code >> 9 == 1 }
    }

    fn number(self, value: i64) -> u64 {
        let multiple = value / UNITS[usize::from(self.zeros)];
        if self.has_negatives { zigzag(multiple) } else { multiple as u64 }
    }

    fn value(self, number: u64) -> i64 {
        let multiple = if self.has_negatives { unzigzag(number) } else { number as i64 };
        multiple.wrapping_mul(UNITS[usize::from(self.zeros)])
    }
}

/// The coding, if it takes under `most_bytes`. `starts` has the first row of each series and then the end.
pub fn write(values: &[i64], starts: &[u32], most_bytes: usize) -> Option<Writer> {
    (starts.len() > FEWEST_SERIES).then_some(())?;
    let runs = starts.array_windows().map(|&[start, end]| &values[start as usize..end as usize]);
    let every = starts.len() / GLANCES;
    let bits = |run: &[i64]| Some(FRAME_BITS + usize::from(Frame::of(run)?.width) * run.len());
    let seen_bits: usize = runs.clone().step_by(every).map(bits).sum::<Option<_>>()?;
    (seen_bits * every / 8 < most_bytes).then_some(())?;

    let frames: Vec<Frame> = runs.clone().map(Frame::of).collect::<Option<_>>()?;
    let mut out = Writer::for_scans();
    out.ints(&Vec::from_iter(frames.iter().map(|frame| frame.code())));
    let mut numbers = Vec::with_capacity(values.len());
    for (run, frame) in runs.zip(frames) {
        numbers.extend(run.iter().map(|&value| (frame.number(value), frame.width)));
    }
    packing::pack_each(numbers.into_iter(), WIDEST, &mut out.out);
    (out.len() < most_bytes).then_some(out)
}

/// The inverse of [`write`].
pub fn read(part: &[u8], starts: &[u32]) -> Result<Vec<i64>> {
    let mut input = Reader::new(part);
    let codes = input.counts(starts.len() - 1, Frame::MOST_CODE)?;
    let lengths = starts.array_windows().map(|&[start, end]| (end - start) as usize);
    let runs = lengths.zip(codes.iter().map(|&code| Frame::coded(code)));
    let all_bits: usize = runs.clone().map(|(rows, frame)| rows * usize::from(frame.width)).sum();
    if all_bits.div_ceil(8) != input.remaining() {
        return Err(corrupt("its runs do not fit it"));
    }
    let (bits, mut bit) = (Bits::new(input.raw(input.remaining())?), 0);
    let mut values = Vec::with_capacity(starts[starts.len() - 1] as usize);
    for (rows, frame) in runs {
        let (width, mask) = (usize::from(frame.width), packing::mask(frame.width));
        values.extend((0..rows).map(|row| frame.value(bits.from(bit + row * width) & mask)));
        bit += rows * width;
    }
    Ok(values)
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::block::write::starts_of;

    #[test]
    fn runs_of_any_length_sign_and_unit_come_back_and_one_too_wide_is_refused() {
        let chance = |number: usize| xxh3_64(&number.to_le_bytes()) as i64;
        let starts = starts_of((0..5000).map(|series| series % 5));
        let mut values = Vec::from_iter(
            (0..starts[5000] as usize)
                .map(|row| (chance(row) >> (34 + row / 10 % 30)) * UNITS[row / 20 % UNITS.len()]),
        );
        let part = write(&values, &starts, usize::MAX).unwrap().into_bytes();
        assert_eq!(read(&part, &starts).as_ref(), Ok(&values));
        assert!(read(&part[..part.len() - 1], &starts).is_err());
        values[77] = i64::MIN;
        assert!(write(&values, &starts, usize::MAX).is_none());
    }
}
