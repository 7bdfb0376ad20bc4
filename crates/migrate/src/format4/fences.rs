//! Fences, which spared only the batches of open transactions.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use tallyfold_ledger::{OpenRun, Spared};
use tallyfold_model::{NodeId, Snapshot, WriterId};

#[derive(Default, Deserialize)]
pub struct Fences {
    pub version: Snapshot,
    pub newest: WriterId,
    /// The node, the fence and the spared serials of each writer, and when it had named those.
    pub open: BTreeMap<WriterId, (NodeId, u64, BTreeSet<u64>, Snapshot)>,
}

pub(super) fn staged(serials: BTreeSet<u64>) -> Spared {
    serials.into_iter().map(|serial| (serial, OpenRun::Staged)).collect()
}

impl From<Fences> for tallyfold_ledger::Fences {
    fn from(Fences { version, newest, open }: Fences) -> Self {
        let open = open
            .into_iter()
            .map(|(id, (node, fence, spared, _))| (id, node, fence, staged(spared)));
        Self::of(version, newest, open)
    }
}
