//! Streams of bits, for Rice codes. A binary number has 56 bits at most.

#[derive(Default)]
pub struct BitsOut {
    pub bytes: Vec<u8>,
    at: usize,
}

impl BitsOut {
    /// That many zeros, and a one.
    pub fn unary(&mut self, number: usize) {
        self.at += number;
        self.binary(1, 1);
    }

    pub fn binary(&mut self, number: usize, width: u32) {
        let (first, shifted) = (self.at / 8, (number % (1 << width)) << (self.at % 8));
        self.at += width as usize;
        self.bytes.resize(self.at.div_ceil(8), 0);
        self.bytes[first..].iter_mut().zip(shifted.to_le_bytes()).for_each(|(to, new)| *to |= new);
    }
}

pub struct BitsIn<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> BitsIn<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    pub fn unary(&mut self) -> Option<usize> {
        let start = self.at;
        loop {
            match self.bytes.get(self.at / 8)? >> (self.at % 8) {
                0 => self.at += 8 - self.at % 8,
                rest => {
                    self.at += rest.trailing_zeros() as usize + 1;
                    return Some(self.at - start - 1);
                }
            }
        }
    }

    pub fn binary(&mut self, width: u32) -> Option<usize> {
        let start = self.at;
        self.at += width as usize;
        let bytes = self.bytes.get(start / 8..self.at.div_ceil(8))?;
        let number = bytes.iter().rfold(0, |above, &byte| above << 8 | usize::from(byte));
        Some((number >> (start % 8)) % (1 << width))
    }
}
