//! UltraLogLog (Ertl, VLDB 2024): one byte for each slot, however many values there are.
//!
//! Like HyperLogLog, a register holds the highest level that its slot has seen. Its two spare bits
//! say whether the two levels below were seen too, which brings the standard error of 16,384
//! registers from 0.81% down to 0.59%. A register depends only on the set of coupons, and the
//! estimate only on the registers, so no order of rows or merges can change it.

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};

use super::{
    coupon::{Coupon, SLOTS, TOP_LEVEL},
    entropy,
};

/// Levels are stored this much too high, so that an empty register is never within two of one.
const LEVEL_OFFSET: u8 = 2;
/// Three or four steps find the estimate. Only forged registers can need more.
const MOST_STEPS: usize = 32;

/// Each is 0, or (level + 2) · 4, plus 2 if the level below was seen, plus 1 for the one below that.
#[derive(Clone)]
pub struct Registers(Box<[u8; SLOTS]>);

impl Default for Registers {
    fn default() -> Self {
        Self(Box::new([0; SLOTS]))
    }
}

/// The register that has seen what two have. Its conditions compile to vector selects.
#[inline(always)]
const fn union(a: u8, b: u8) -> u8 {
    let (high, low) = if a > b { (a, b) } else { (b, a) };
    let levels_apart = (high & !3).wrapping_sub(low & !3);
    let same = if levels_apart == 0 { low & 3 } else { 0 };
    let one_below = if levels_apart == 1 << 2 { 2 | (low >> 1 & 1) } else { 0 };
    let two_below = if levels_apart == 2 << 2 { 1 } else { 0 };
    high | same | one_below | two_below
}

/// What each register becomes on seeing each level: for a single row, looking up is faster.
static AFTER_LEVEL: [[u8; 256]; TOP_LEVEL as usize + 1] = {
    let mut table = [[0; 256]; TOP_LEVEL as usize + 1];
    let mut at = 0;
    while at < table.len() * 256 {
        let (level, register) = (at / 256, at % 256);
        table[level][register] = union(register as u8, (level as u8 + LEVEL_OFFSET) << 2);
        at += 1;
    }
    table
};

impl Registers {
    /// Takes in one coupon.
    #[inline(always)]
    pub fn add(&mut self, coupon: Coupon) {
        let register = &mut self.0[coupon.slot()];
        *register = AFTER_LEVEL[usize::from(coupon.level())][usize::from(*register)];
    }

    /// Whether taking in this coupon would change them.
    pub fn lack(&self, coupon: Coupon) -> bool {
        let register = self.0[coupon.slot()];
        AFTER_LEVEL[usize::from(coupon.level())][usize::from(register)] != register
    }

    /// The coupons that they are known to have taken in. Those alone would give the same registers.
    pub fn coupons(&self) -> impl Iterator<Item = Coupon> {
        let used = self.0.iter().enumerate().filter(|(_, register)| **register != 0);
        used.flat_map(|(slot, &register)| {
            let top = usize::from(register >> 2) - usize::from(LEVEL_OFFSET);
            let is_seen = [true, register & 2 != 0, register & 1 != 0];
            (0..3)
                .filter(move |&below| is_seen[below])
                .map(move |below| Coupon::new(slot, top - below))
        })
    }

    /// Takes in all that other registers have.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0.iter()).for_each(|(a, b)| *a = union(*a, *b));
    }

    /// The count that makes these registers most likely.
    ///
    /// With x values a slot, a level of chance p is missed with probability exp(−xp). The likelihood
    /// is greatest where Σ p / (exp(xp) − 1), over the levels known to be seen, equals Σ p over
    /// those known to be missed.
    pub fn estimate(&self) -> f64 {
        let (seen, missed) = self.evidence();
        let levels =
            || seen.iter().zip(0..).filter(|(n, _)| **n > 0.0).map(|(n, k)| (n, chance(k)));
        // Newton's method rises to the root from below, and 1/(e^y − 1) ≥ 1/y − 1/2 gives a start.
        let half_seen: f64 = levels().map(|(n, p)| n * p / 2.0).sum();
        let mut x = seen.iter().sum::<f64>() / (missed + half_seen);
        for _ in 0..MOST_STEPS {
            let (mut excess, mut slope) = (-missed, 0.0);
            for (n, p) in levels() {
                let odds = 1.0 / (x * p).exp_m1();
                excess += n * p * odds;
                slope += n * p * p * odds * (1.0 + odds);
            }
            let step = excess / slope;
            if step.is_nan() || step < x * 1e-7 {
                break;
            }
            x += step;
        }
        x * SLOTS as f64
    }

    /// How many slots are known to have seen each level, and the total chance of all that is known
    /// to be missed.
    fn evidence(&self) -> ([f64; 64], f64) {
        let (mut seen, mut missed) = ([0.0; 64], 0.0);
        let register_counts = (0..=u8::MAX).zip(entropy::register_counts(&self.0));
        for (register, slots) in register_counts.filter(|(_, slots)| *slots > 0) {
            let (slots, top) = (f64::from(slots), (register >> 2).saturating_sub(LEVEL_OFFSET));
            // All the levels above one are together as likely as it is.
            missed += slots * chance(top);
            for level in (top.saturating_sub(2).max(1)..=top).rev() {
                if (4 | register & 3) & (4 >> (top - level)) != 0 {
                    seen[usize::from(level)] += slots;
                } else {
                    missed += slots * chance(level);
                }
            }
        }
        (seen, missed)
    }

    /// Few of a register's 256 values are likely at any one count, so it codes in about 4 bits.
    pub fn write(&self, writer: &mut Writer) {
        entropy::write(&self.0, writer);
    }

    /// The inverse of [`Self::write`].
    pub fn read(reader: &mut Reader) -> Result<Self> {
        let mut registers = Self::default();
        entropy::read(&mut registers.0, reader)?;
        if registers.0.iter().fold(0, |top, &byte| byte.max(top)) >> 2 > TOP_LEVEL + LEVEL_OFFSET {
            return Err(Error::corrupt("a register is out of range"));
        }
        Ok(registers)
    }
}

/// The chance that a value draws this level.
fn chance(level: u8) -> f64 {
    1.0 / (1u64 << level) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_registers_is_the_same_as_adding_their_coupons() {
        let of = |ids: std::ops::Range<i64>| {
            let mut registers = Registers::default();
            ids.for_each(|id| registers.add(Coupon::of(id, 0)));
            registers
        };
        for (split, end) in [(0, 5000), (3000, 9000), (100_000, 400_000)] {
            let mut merged = of(0..split);
            merged.merge(&of(split / 2..end));
            assert!(merged.0 == of(0..end).0, "split at {split} of {end}");
        }
    }
}
