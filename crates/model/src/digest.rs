//! The hash by which a batch is recognised, both when it is replayed and when a copy is read.
//!
//! Nearly always those are the same rows. They differ for a batch that had lost rows before it was
//! backed up and restored: a replay has all the rows, and a copy only the remains. Its digest is made
//! of seven bytes of the hash of each, and a mark.

use serde::{Deserialize, Serialize};

const PREFIX_BITS: u32 = 56;
const REMAINS_MARK: u128 = 0xa55a;

/// A hash of a batch's values in their order, whatever format carried them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// The digest of a batch that had this [`Self::prefix`], and of which some rows remain.
    pub fn of_remains(original_prefix: u64, remains: Self) -> Self {
        let original = Self(u128::from(original_prefix).to_le_bytes());
        let [original, remains] = [original, remains].map(|it| u128::from(it.prefix()));
        Self((original | remains << PREFIX_BITS | REMAINS_MARK << (2 * PREFIX_BITS)).to_le_bytes())
    }

    /// Enough of it to recognise a replay. [`Self::of_remains`] keeps it, however often rows are removed.
    pub fn prefix(self) -> u64 {
        u128::from_le_bytes(self.0) as u64 & ((1 << PREFIX_BITS) - 1)
    }

    /// Whether it may come from [`Self::of_remains`]. One other digest in 65,536 has the mark by chance.
    pub fn is_of_remains(self) -> bool {
        u128::from_le_bytes(self.0) >> (2 * PREFIX_BITS) == REMAINS_MARK
    }

    /// Whether rows with that hash are a good copy of this batch.
    pub fn is_verified_by(self, copy: Self) -> bool {
        self == copy || self == Self::of_remains(self.prefix(), copy)
    }

    /// Whether rows with that hash are a replay of this batch.
    pub fn is_replayed_by(self, replay: Self) -> bool {
        self == replay || self.is_of_remains() && self.prefix() == replay.prefix()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remains_are_replayed_by_the_original_and_verified_by_themselves() {
        let [original, remains, fewer] = [1, 2, 3].map(|byte| Digest([byte; 16]));
        let restored = Digest::of_remains(original.prefix(), remains);
        assert!(restored.is_replayed_by(original) && !restored.is_replayed_by(remains));
        assert!(restored.is_verified_by(remains) && !restored.is_verified_by(original));

        let again = Digest::of_remains(restored.prefix(), fewer);
        assert!(again.is_replayed_by(original) && again.is_verified_by(fewer));
        assert!(!original.is_replayed_by(restored) && !original.is_verified_by(remains));
    }
}
