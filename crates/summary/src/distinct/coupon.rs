//! What a sketch keeps of a value's hash: one of 16,384 slots, and a level.
//!
//! Level k comes up for one value in 2^k. While coupons are few, two values seldom draw the same,
//! so their number alone tells the count closely. On the wire they are a stream of bits that is
//! within a few percent of their entropy: Rice codes for the gaps between slots, which are nearly
//! geometric, and unary for the levels, which are exactly so.

use hashbrown::HashSet;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    bits::{BitsIn, BitsOut},
    wire,
};

const SLOT_BITS: u32 = 14;
const LEVEL_BITS: u32 = 6;
/// How many slots there are.
pub const SLOTS: usize = 1 << SLOT_BITS;
/// The highest level: every bit of the hash that is left over is zero.
pub const TOP_LEVEL: u8 = (u64::BITS - SLOT_BITS) as u8 + 1;

/// A slot and a level. Coupons sort by slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Coupon(u32);

impl Coupon {
    /// The coupon that a value draws. Stored states rest on this: the hash must never change.
    #[inline]
    pub fn of(id: i64, seed: u64) -> Self {
        let hash = xxh3_64_with_seed(&id.to_le_bytes(), seed);
        let level = (hash | 1 << (TOP_LEVEL - 1)).trailing_zeros() + 1;
        Self::new((hash >> (u64::BITS - SLOT_BITS)) as usize, level as usize)
    }

    pub(super) fn new(slot: usize, level: usize) -> Self {
        Self((slot << LEVEL_BITS | level) as u32)
    }

    /// Below [`SLOTS`].
    pub fn slot(self) -> usize {
        (self.0 >> LEVEL_BITS) as usize % SLOTS
    }

    /// From 1 to [`TOP_LEVEL`].
    pub fn level(self) -> u8 {
        self.0 as u8 % (1 << LEVEL_BITS)
    }
}

/// The number of values that is expected to draw this many coupons, which are far fewer than slots.
///
/// With x values a slot, a slot holds Σ (1 − exp(−x/2^k)) coupons, which is x − x²/6 + x³/42 − ….
/// This is that series reverted; the next term is below 0.001% for as long as coupons are kept.
pub fn estimate(coupons: usize) -> f64 {
    let y = coupons as f64 / SLOTS as f64;
    coupons as f64 * (1.0 + y / 6.0 + y * y * 2.0 / 63.0)
}

/// How many low bits of each gap are written as they are.
fn rice_bits(coupons: usize) -> u32 {
    (SLOTS / coupons.max(1)).max(1).ilog2()
}

/// Writes a set, with its size.
pub fn write(coupons: &HashSet<Coupon>, writer: &mut Writer) {
    let low_bits = rice_bits(coupons.len());
    let mut bits = BitsOut::default();
    let mut slot = 0;
    for coupon in wire::rising(coupons) {
        let gap = coupon.slot() - slot;
        bits.unary(gap >> low_bits);
        bits.binary(gap, low_bits);
        bits.unary(usize::from(coupon.level()) - 1);
        slot = coupon.slot();
    }
    writer.varint(coupons.len() as u64);
    writer.bytes(&bits.bytes);
}

/// The inverse of [`write`].
pub fn read(reader: &mut Reader) -> Result<Vec<Coupon>> {
    let count = reader.count()?;
    let mut bits = BitsIn::new(reader.bytes()?);
    let (low_bits, mut slot) = (rice_bits(count), 0);
    let mut next = || {
        slot += bits.unary()? << low_bits | bits.binary(low_bits)?;
        let level = bits.unary()? + 1;
        (slot < SLOTS && level <= TOP_LEVEL.into()).then(|| Coupon::new(slot, level))
    };
    (0..count).map(|_| next().ok_or_else(|| Error::corrupt("a coupon does not decode"))).collect()
}
