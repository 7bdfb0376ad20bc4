//! An arithmetic coder for single bits: a likely bit takes far less than a bit of the wire.
//!
//! Both ends narrow the same interval in the same way. So the decoder knows where the encoder
//! stopped, and coded bytes need no length and may be followed by anything.

/// How often a bit has been set lately, in 4,096ths. The low four bits count how often it has been seen.
#[derive(Clone, Copy)]
pub struct Odds(u16);

impl Odds {
    pub const EVEN: Self = Self(1 << 15);
    const MOST_SEEN: u16 = 15;
    /// The 256ths by which a bit moves the odds. The first bits count most, since many connections
    /// carry only a few messages a second.
    const STEPS: [i32; 16] = [150, 100, 74, 58, 47, 40, 34, 30, 27, 24, 22, 20, 18, 16, 14, 8];

    fn in_65536ths(self) -> u16 {
        self.0 | Self::MOST_SEEN
    }

    /// It aims beyond the ends of the scale, or its steps would be rounded to nothing far from them.
    #[inline]
    fn learn(&mut self, bit: bool) {
        let (share, seen) = (i32::from(self.0 >> 4), self.0 & Self::MOST_SEEN);
        let aim = if bit { 4095 + 24 } else { -24 };
        let share = (share + (aim - share) * Self::STEPS[usize::from(seen)] / 256).clamp(8, 4087);
        self.0 = (share as u16) << 4 | (seen + 1).min(Self::MOST_SEEN);
    }
}

/// Either end. What is written once against this trait cannot be understood in two ways.
pub trait Coder {
    /// A bit that is set in so many cases of 65,536. An encoder is given the bit and returns it. A decoder
    /// ignores it, and returns the true one.
    fn bit(&mut self, odds: u16, bit: bool) -> bool;

    /// How many bytes all the bits so far have filled.
    fn filled_bytes(&self) -> usize;

    /// A bit whose odds are learnt as they go.
    #[inline]
    fn flag(&mut self, odds: &mut Odds, bit: bool) -> bool {
        let bit = self.bit(odds.in_65536ths(), bit);
        odds.learn(bit);
        bit
    }

    /// A byte of which nothing is known.
    fn noise(&mut self, byte: u8) -> u8;

    /// The same a bit at a time, for an interval that is too narrow to be cut evenly.
    fn noise_by_bits(&mut self, byte: u8) -> u8 {
        let bit = |place: u8| u8::from(self.bit(1 << 15, byte >> place & 1 == 1)) << place;
        (0..8).map(bit).sum()
    }
}

/// What the next four bytes may still be, both ends included.
struct Interval {
    low: u32,
    high: u32,
    filled_bytes: usize,
}

impl Interval {
    const WHOLE: Self = Self { low: 0, high: u32::MAX, filled_bytes: 0 };

    /// The highest value that stands for a set bit.
    fn divide(&self, odds: u16) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(odds)) >> 16) as u32
    }

    /// Keeps the bit's share, and hands over the leading bytes that this settles.
    #[inline]
    fn narrow(&mut self, divide: u32, bit: bool, settled: impl FnMut(u8)) {
        (self.low, self.high) = if bit { (self.low, divide) } else { (divide + 1, self.high) };
        self.settle(settled);
    }

    /// The size of each byte's share, unless that would be small.
    fn share_of_a_byte(&self) -> Option<u32> {
        Some((self.high - self.low) >> 8).filter(|&share| share >> 8 > 0)
    }

    /// The same as [`Self::narrow`] for a byte's share.
    fn narrow_to_byte(&mut self, share: u32, byte: u8, settled: impl FnMut(u8)) {
        self.low += share * u32::from(byte);
        self.high = self.low + (share - 1);
        self.settle(settled);
    }

    #[inline]
    fn settle(&mut self, mut settled: impl FnMut(u8)) {
        while self.low >> 24 == self.high >> 24 {
            settled((self.low >> 24) as u8);
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
            self.filled_bytes += 1;
        }
    }

    /// The fewest bytes that lie within, whatever follows them.
    fn ending(&self) -> impl Iterator<Item = u8> {
        let within = |bytes: usize| {
            let step = 1u64 << (32 - 8 * bytes);
            let first = u64::from(self.low).next_multiple_of(step);
            (first + step - 1 <= self.high.into()).then_some((first as u32, bytes))
        };
        let (value, bytes) = (0..4).find_map(within).unwrap_or((self.low, 4));
        value.to_be_bytes().into_iter().take(bytes)
    }
}

pub struct Encoder {
    interval: Interval,
    out: Vec<u8>,
}

impl Encoder {
    pub fn new() -> Self {
        Self { interval: Interval::WHOLE, out: Vec::with_capacity(512) }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.out.extend(self.interval.ending());
        self.out
    }
}

impl Coder for Encoder {
    #[inline]
    fn bit(&mut self, odds: u16, bit: bool) -> bool {
        self.interval.narrow(self.interval.divide(odds), bit, |byte| self.out.push(byte));
        bit
    }

    fn noise(&mut self, byte: u8) -> u8 {
        let Some(share) = self.interval.share_of_a_byte() else { return self.noise_by_bits(byte) };
        self.interval.narrow_to_byte(share, byte, |byte| self.out.push(byte));
        byte
    }

    fn filled_bytes(&self) -> usize {
        self.interval.filled_bytes
    }
}

/// Reads zeros past the end of its input.
pub struct Decoder<'a> {
    interval: Interval,
    value: u32,
    ahead: std::slice::Iter<'a, u8>,
}

impl<'a> Decoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let mut ahead = input.iter();
        let value = u32::from_be_bytes([(); 4].map(|()| *ahead.next().unwrap_or(&0)));
        Self { interval: Interval::WHOLE, value, ahead }
    }

    /// How many bytes the encoder wrote.
    pub fn finish(self) -> usize {
        self.interval.filled_bytes + self.interval.ending().count()
    }
}

fn shift_in(value: &mut u32, ahead: &mut std::slice::Iter<u8>) {
    *value = *value << 8 | u32::from(*ahead.next().unwrap_or(&0));
}

impl Coder for Decoder<'_> {
    #[inline]
    fn bit(&mut self, odds: u16, _: bool) -> bool {
        let divide = self.interval.divide(odds);
        let bit = self.value <= divide;
        self.interval.narrow(divide, bit, |_| shift_in(&mut self.value, &mut self.ahead));
        bit
    }

    fn noise(&mut self, _: u8) -> u8 {
        let Some(share) = self.interval.share_of_a_byte() else { return self.noise_by_bits(0) };
        let byte = (self.value.wrapping_sub(self.interval.low) / share) as u8;
        self.interval.narrow_to_byte(share, byte, |_| shift_in(&mut self.value, &mut self.ahead));
        byte
    }

    fn filled_bytes(&self) -> usize {
        self.interval.filled_bytes
    }
}
