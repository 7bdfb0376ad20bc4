//! A superaccumulator: one very long fixed-point number, which holds any sum of doubles.
//!
//! It is kept in bins that stand 32 bits apart. Each is 128 bits wide, so a value goes into a single
//! bin with no carry, and a bin only passes its excess up after billions of values. Only the bins
//! between the smallest and largest magnitude seen exist. The whole range of squares takes over 130.

use std::iter;

use dashu_int::IBig;

use super::Dyadic;

const BIN_BITS: i32 = 32;

/// Σ `bins[i]` · 2^(32 · (`first` + i)).
#[derive(Clone, Default)]
pub struct Bins {
    bins: Box<[i128]>,
    first: i32,
}

impl Bins {
    /// Adds ±`magnitude` · 2^`exponent`.
    pub fn add_scaled(&mut self, negative: bool, magnitude: u64, exponent: i32) {
        if magnitude != 0 {
            let amount = i128::from(magnitude) << exponent.rem_euclid(BIN_BITS);
            self.add_to_bin(exponent.div_euclid(BIN_BITS), if negative { -amount } else { amount });
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (bin, &amount) in (other.first..).zip(&other.bins).filter(|(_, amount)| **amount != 0) {
            self.add_to_bin(bin, amount);
        }
    }

    /// The memory that it takes in a box.
    pub fn boxed_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.bins)
    }

    pub fn to_dyadic(&self) -> Dyadic {
        let mantissa =
            self.bins.iter().rfold(IBig::ZERO, |above, bin| (above << BIN_BITS as usize) + bin);
        Dyadic::new(mantissa, (self.first * BIN_BITS).into())
    }

    #[inline(always)]
    fn add_to_bin(&mut self, bin: i32, amount: i128) {
        let slot = self.bins.get_mut((bin - self.first) as usize);
        match slot.and_then(|slot| Some((slot.checked_add(amount)?, slot))) {
            Some((sum, slot)) => *slot = sum,
            None => self.make_space_and_add(bin, amount),
        }
    }

    /// The bin is missing, or full.
    #[cold]
    fn make_space_and_add(&mut self, bin: i32, amount: i128) {
        if let Some(full) = self.bins.get_mut((bin - self.first) as usize) {
            let low = |number: i128| i128::from(number as u32);
            let carry = (*full >> BIN_BITS) + (amount >> BIN_BITS);
            *full = low(*full) + low(amount);
            return self.add_to_bin(bin + 1, carry);
        }
        if self.bins.is_empty() {
            self.first = bin;
        }
        let zeros = |count: i32| iter::repeat_n(0, count.max(0) as usize);
        let above = zeros(bin + 1 - self.first - self.bins.len() as i32);
        self.bins = zeros(self.first - bin).chain(self.bins.iter().copied()).chain(above).collect();
        self.first = self.first.min(bin);
        self.bins[(bin - self.first) as usize] = amount;
    }
}
