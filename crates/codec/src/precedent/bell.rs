//! Numbers that scatter round their levels by some factor, in as few bits as that allows.
//!
//! A number is cut like a float: a *grade*, of which there are four to each doubling, and the low
//! bits. Those are noise and are stored as they are. How many grades it lies above its level follows
//! a bell, and is coded by rANS (Duda, 2013). A batch is too short to pay for a table of
//! frequencies, so four bytes describe the bell and both sides work the table out.

use tallyfold_model::Result;

use crate::{Reader, Writer, corrupt};

/// The symbols are the distances in grades, from `-REACH` to `REACH`, and then one for a zero.
const REACH: i32 = 63;
const ZERO: usize = 2 * REACH as usize + 1;
/// The symbols' shares add up to at most two to this power.
const SHARE_BITS: u32 = 15;
/// Between steps the coder's state is at least this, and less than 256 times as much.
const LEAST_STATE: u32 = 1 << 23;

fn grade(value: i64) -> i32 {
    let low_bits = (value | 4).ilog2() - 2;
    4 * low_bits as i32 + (value >> low_bits) as i32
}

fn low_bits(grade: i32) -> u32 {
    (grade as u32 / 4).saturating_sub(1)
}

struct Bell {
    /// The grade of a number that has no level yet.
    usual: u8,
    /// How many grades the numbers lie above their levels, on average.
    shift: i8,
    /// The deviation, in eighths of a grade.
    width: u8,
    /// The part that is zero, in 256ths.
    zeros: u8,
}

impl Bell {
    fn fitted(values: &[i64], levels: &[i64]) -> Self {
        let pairs = || values.iter().zip(levels).filter(|(value, _)| **value > 0);
        let usual = mean(pairs().map(|(&value, _)| grade(value))).round() as u8;
        let known = pairs().filter(|(_, level)| **level > 0);
        let shift = mean(known.map(|(&value, &level)| grade(value) - grade(level))).round() as i8;
        let zeros = (256.0 * mean(values.iter().map(|&value| (value == 0).into()))).ceil() as u8;
        let bell = Self { usual, shift, width: 0, zeros };
        let squares = pairs().map(|(&value, &level)| (grade(value) - bell.middle(level)).pow(2));
        Self { width: (8.0 * mean(squares).sqrt()) as u8, ..bell }
    }

    fn middle(&self, level: i64) -> i32 {
        if level > 0 { grade(level) + i32::from(self.shift) } else { self.usual.into() }
    }

    /// Where each symbol's share begins, and the last one ends. The curve is Student's, whose tails
    /// forgive an outlier, and which needs only arithmetic that rounds alike on every machine.
    fn starts(&self) -> [u32; ZERO + 2] {
        let heights: [f64; ZERO] = std::array::from_fn(|symbol| {
            let distance = 8.0 * f64::from(symbol as i32 - REACH) / f64::from(self.width.max(1));
            (0..4).fold(1.0 / (1.0 + distance * distance / 29.0), |power, _| power * power)
        });
        let zeros = f64::from(self.zeros) / 256.0;
        let scale = (1.0 - zeros) / heights.iter().sum::<f64>();
        let spare = f64::from((1 << SHARE_BITS) - ZERO as u32 - 2);
        let mut starts = [0; ZERO + 2];
        for (symbol, part) in heights.iter().map(|it| it * scale).chain([zeros]).enumerate() {
            starts[symbol + 1] = starts[symbol] + 1 + (part * spare) as u32;
        }
        starts
    }
}

fn mean(numbers: impl Iterator<Item = i32>) -> f64 {
    let (sum, count) = numbers.fold((0, 0), |(sum, count), it| (sum + i64::from(it), count + 1));
    sum as f64 / f64::from(count.max(1))
}

/// Writes the values, unless one is negative or out of its level's reach. Says whether it did.
pub(super) fn write(values: &[i64], levels: &[i64], out: &mut Writer) -> bool {
    let bell = Bell::fitted(values, levels);
    let (starts, mut state, mut bytes) = (bell.starts(), LEAST_STATE, Vec::new());
    let mut put = |start: u32, share: u32| {
        while state >= (LEAST_STATE >> SHARE_BITS << 8) * share {
            bytes.push(state as u8);
            state >>= 8;
        }
        state = ((state / share) << SHARE_BITS) + state % share + start;
    };
    // What is put last is taken first.
    for (&value, &level) in values.iter().zip(levels).rev() {
        let mut symbol = ZERO;
        if value != 0 {
            let distance = grade(value.max(0)) - bell.middle(level);
            if value < 0 || distance.abs() > REACH {
                return false;
            }
            for (from, bits) in pieces(low_bits(grade(value))).rev() {
                let piece = (value >> from) as u32 & ((1 << bits) - 1);
                put(piece << (SHARE_BITS - bits), 1 << (SHARE_BITS - bits));
            }
            symbol = (distance + REACH) as usize;
        }
        put(starts[symbol], starts[symbol + 1] - starts[symbol]);
    }
    bytes.reverse();
    out.raw(&[bell.usual, bell.shift as u8, bell.width, bell.zeros]);
    out.raw(&state.to_le_bytes());
    out.raw(&bytes);
    true
}

/// So many bits, in pieces that the coder can take: where each begins, and how long it is.
fn pieces(bits: u32) -> impl DoubleEndedIterator<Item = (u32, u32)> {
    let starts = (0..bits.div_ceil(SHARE_BITS)).map(|piece| piece * SHARE_BITS);
    starts.map(move |from| (from, SHARE_BITS.min(bits - from)))
}

/// The inverse of [`write`], a value at a time, since each may change the level of a later one.
pub(super) struct Decoder<'a, 'b> {
    bell: Bell,
    starts: [u32; ZERO + 2],
    state: u32,
    input: &'a mut Reader<'b>,
}

impl<'a, 'b> Decoder<'a, 'b> {
    pub fn new(input: &'a mut Reader<'b>) -> Result<Self> {
        let (usual, shift, width, zeros) =
            (input.u8()?, input.u8()? as i8, input.u8()?, input.u8()?);
        let bell = Bell { usual, shift, width, zeros };
        let state = u32::from_le_bytes([input.u8()?, input.u8()?, input.u8()?, input.u8()?]);
        Ok(Self { starts: bell.starts(), bell, state, input })
    }

    pub fn next(&mut self, level: i64) -> Result<i64> {
        let symbol = self.starts[1..=ZERO].partition_point(|&start| start <= self.point());
        self.take(self.starts[symbol], self.starts[symbol + 1] - self.starts[symbol])?;
        if symbol == ZERO {
            return Ok(0);
        }
        let found = self.bell.middle(level) + symbol as i32 - REACH;
        if !(1..=grade(i64::MAX)).contains(&found) {
            return Err(corrupt("a number is out of range"));
        }
        let low_bits = low_bits(found);
        let mut value = i64::from(found - 4 * low_bits as i32) << low_bits;
        for (from, bits) in pieces(low_bits) {
            let piece = self.point() >> (SHARE_BITS - bits);
            self.take(piece << (SHARE_BITS - bits), 1 << (SHARE_BITS - bits))?;
            value |= i64::from(piece) << from;
        }
        Ok(value)
    }

    /// The next symbol is the one in whose share this lies.
    fn point(&self) -> u32 {
        self.state % (1 << SHARE_BITS)
    }

    fn take(&mut self, start: u32, share: u32) -> Result<()> {
        self.state = (share * (self.state >> SHARE_BITS)).wrapping_add(self.point() - start);
        while self.state < LEAST_STATE {
            self.state = self.state << 8 | u32::from(self.input.u8()?);
        }
        Ok(())
    }
}
