//! Models of single numbers: the counts, gaps and settings that steer a delta.

use tallyfold_model::Result;

use super::{
    rans::Coder,
    table::{SYMBOLS, Table},
};
use crate::scalars::{unzigzag, zigzag};

/// The symbol for a length that has none of its own.
const LONG: usize = SYMBOLS - 1;
/// The symbol for a number that is the same as the last.
const SAME: usize = SYMBOLS - 2;

/// Numbers of which only the length in bits can be foreseen, unless they repeat.
#[derive(Clone, Default)]
pub struct Naturals {
    lengths: Table,
    last: u64,
}

impl Naturals {
    #[inline(always)]
    pub fn code(&mut self, coder: &mut impl Coder, value: u64) -> u64 {
        let length = u64::BITS - value.leading_zeros();
        let symbol = match length as usize {
            2.. if value == self.last => SAME,
            SAME.. => LONG,
            length => length,
        };
        let length = match self.lengths.code_any(coder, symbol) {
            SAME => return self.last,
            LONG => coder.bits(u64::from(length.saturating_sub(1)), 6) as u32 + 1,
            length => length as u32,
        };
        self.last = length.checked_sub(1).map_or(0, |low| 1 << low | coder.bits(value, low));
        self.last
    }

    /// A number that is taken as `most` if it is more.
    pub fn count(&mut self, coder: &mut impl Coder, value: usize, most: usize) -> usize {
        self.code(coder, value as u64).min(most as u64) as usize
    }

    #[inline(always)]
    pub fn signed(&mut self, coder: &mut impl Coder, value: i64) -> i64 {
        unzigzag(self.code(coder, zigzag(value)))
    }

    /// Some bytes, after their length.
    pub fn bytes(&mut self, coder: &mut impl Coder, bytes: &[u8]) -> Result<Vec<u8>> {
        let length = self.count(coder, bytes.len(), usize::MAX);
        coder.bytes(bytes, length)
    }
}

/// Numbers that tend to end in zeros, as steps of time and units do.
#[derive(Clone, Default)]
pub struct RoundNumbers {
    zeros: Table,
    digits: Naturals,
}

impl RoundNumbers {
    pub fn code(&mut self, coder: &mut impl Coder, value: i64) -> i64 {
        let (mut digits, mut zeros) = (value, 0);
        while digits != 0 && digits % 10 == 0 {
            (digits, zeros) = (digits / 10, zeros + 1);
        }
        let zeros = self.zeros.code_any(coder, zeros) as u32;
        self.digits.signed(coder, digits).wrapping_mul(10i64.wrapping_pow(zeros))
    }
}
