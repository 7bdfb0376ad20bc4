//! Counts the times that a shard has found wrong rows, until the ledger has heard of them.
//!
//! Caches on other nodes may have taken those rows in, and only the ledger can void them.

use tallyfold_model::Shard;

use crate::Store;

#[derive(Default)]
pub struct Corrections {
    /// How often rows have been found wrong under a good checksum.
    pub needed: u64,
    /// How many of those times the ledger knows.
    recorded: u64,
}

impl Store {
    /// Whether answers from a shard may have been wrong, which the ledger has yet to hear. The
    /// number is for [`Self::note_corrected`].
    pub fn uncorrected(&self, shard: Shard) -> Option<u64> {
        self.inspect(shard, |state| {
            let Corrections { needed, recorded } = state.corrections;
            (recorded < needed).then_some(needed)
        })?
    }

    /// Says that the ledger has heard of so many findings.
    pub fn note_corrected(&self, shard: Shard, findings: u64) {
        if let Ok(folder) = self.folder(shard) {
            folder.shard_state.lock().corrections.recorded = findings;
        }
    }
}
