//! How far the account has been found to agree with the ledger's own record of the shard.
//!
//! None of it is kept on disk, so each start compares the whole account again.

use std::collections::{BTreeMap, BTreeSet};

use tallyfold_model::{Attempt, Snapshot};

use super::ShardState;
use crate::batch::Batch;

/// What the audits of a shard have shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audited {
    /// Through this snapshot it lists as many batches as the ledger, and the same ones unless they are sealed.
    pub agreed: Snapshot,
    /// Through this one it lists the same batches, sealed or not.
    pub compared: Snapshot,
    /// Whether the last audit has found a difference.
    pub disagrees: bool,
    /// Whether batches were found to be skipped. It then answers for nothing beyond `compared`.
    pub has_skipped: bool,
}

#[derive(Default)]
pub struct Audit {
    pub findings: Audited,
    /// How often the cursor has gone back. An audit from before that says nothing of the new entries.
    pub rewinds: u64,
    /// The fenced copies that no entry names, each with a snapshot by which it was fenced. One is garbage only once
    /// the account has been compared that far, since it may be the copy of a skipped batch.
    pub fenced: BTreeMap<Attempt, Snapshot>,
}

impl Audit {
    pub(super) fn rewind(&mut self, to: Snapshot) {
        let Audited { agreed, compared, .. } = &mut self.findings;
        (*agreed, *compared) = (to.min(*agreed), to.min(*compared));
        self.rewinds += 1;
    }

    /// Those of some fenced attempts that are known not to have been committed.
    pub(super) fn uncommitted(
        &mut self,
        as_of: Snapshot,
        fenced: impl Iterator<Item = Attempt>,
    ) -> BTreeSet<Attempt> {
        let since = |attempt| (attempt, self.fenced.get(&attempt).copied().unwrap_or(as_of));
        self.fenced = fenced.map(since).collect();
        let compared = self.findings.compared;
        self.fenced.extract_if(.., |_, since| *since <= compared).map(|it| it.0).collect()
    }
}

impl ShardState {
    /// The snapshot through which the account should list just the batches that count.
    pub fn listed(&self) -> Snapshot {
        self.first_doubt().map_or(self.cursor, |doubt| doubt.min(self.cursor))
    }

    /// Takes in batches that the account should have listed long ago. A segment vouches for its whole span, so one
    /// that lacks any of them is of no more use but for its rows.
    pub fn add_skipped(&mut self, batches: Vec<Batch>) {
        for batch in batches {
            if let Some(segment) = self.segment_at(batch.id.snapshot).cloned() {
                self.quarantine_for_good(&segment);
            }
            self.recorded = self.recorded.min(batch.id.snapshot.previous());
            self.loosen(batch);
        }
    }
}
