//! How far a copy of a shard has been erased, which decides whose rows it may take.

use serde::{Deserialize, Serialize};
use tallyfold_model::{Digest, Snapshot};

use crate::batch::Wanted;

/// How far a copy of a shard has been erased. Whoever asks another for rows sends its own along.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// It has no row that was removed through this snapshot.
    pub clean: Snapshot,
    /// It has every row that was not removed through this one.
    pub erasing: Snapshot,
}

impl Erasure {
    /// Whether a batch of this snapshot may have lost rows, and then no longer hashes to its digest.
    pub fn may_have_trimmed(self, batch: Snapshot) -> bool {
        batch < self.erasing
    }

    /// What a holder must [suit](crate::Store::suits) to give one batch. A removal takes rows only
    /// from earlier batches, so a later one may come from a holder whose own pass is held up.
    pub fn for_batch(self, batch: Snapshot) -> Self {
        Self { clean: if batch < self.clean { self.clean } else { Snapshot::EMPTY }, ..self }
    }

    /// The digest under which a batch's copy is [put](crate::Store::put), if it comes from a holder
    /// that [suits](crate::Store::suits) this erasure. A batch that has been through a pass goes by
    /// another than the ledger's, so that a late or leftover copy with all its rows never counts.
    pub fn digest_of(self, batch: &Wanted) -> Digest {
        let salt = if batch.snapshot < self.clean { self.clean.0 } else { 0 };
        Digest((u128::from_le_bytes(batch.digest.0) ^ u128::from(salt)).to_le_bytes())
    }
}
