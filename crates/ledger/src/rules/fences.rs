//! Which attempts can never be committed, so that their copies may be deleted.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Attempt, NodeId, Snapshot, WriterId};

/// The writers that may still commit, and from which attempt on. Fences only ever rise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fences {
    /// The snapshot of the last change.
    pub(crate) version: Snapshot,
    newest: WriterId,
    open: BTreeMap<WriterId, Writer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Writer {
    node: NodeId,
    /// Its attempts with a lower serial are fenced.
    fence: u64,
    spared: Spared,
    /// The snapshot at which it last said which are spared.
    spared_at: Snapshot,
}

/// The attempts below a fence that are still under way, and so are excepted from it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Spared {
    /// The serials of the batches of open transactions.
    pub staged: BTreeSet<u64>,
    /// Runs of other attempts, such as a worker's lease or the states of a fold: the first serial of each,
    /// and how many it has.
    pub slow: BTreeMap<u64, u64>,
}

impl Spared {
    fn has(&self, serial: u64) -> bool {
        let run = self.slow.range(..=serial).next_back();
        self.staged.contains(&serial) || run.is_some_and(|(first, &count)| serial - first < count)
    }
}

impl Writer {
    fn new(node: NodeId, fence: u64) -> Self {
        Self { node, fence, spared: Spared::default(), spared_at: Snapshot::EMPTY }
    }

    fn admits(&self, serial: u64) -> bool {
        serial >= self.fence || self.spared.has(serial)
    }
}

impl Fences {
    /// Fences that spare nothing, from the node and the fence of each open writer.
    pub fn plain(
        version: Snapshot,
        newest: WriterId,
        open: BTreeMap<WriterId, (NodeId, u64)>,
    ) -> Self {
        let open = open.into_iter().map(|(id, (node, fence))| (id, Writer::new(node, fence)));
        Self { version, newest, open: open.collect() }
    }

    /// Whether an attempt was still a batch of an open transaction at some snapshot, or later.
    pub fn was_staged_at(&self, attempt: Attempt, at: Snapshot) -> bool {
        let writer = self.open.get(&attempt.writer);
        writer.is_some_and(|it| at <= it.spared_at && it.spared.staged.contains(&attempt.serial))
    }

    /// Whether the attempt will never be committed, unless it has been already. False for a writer
    /// that was opened after these fences were read.
    pub fn covers(&self, attempt: Attempt) -> bool {
        attempt.writer <= self.newest && !self.admits(attempt)
    }

    /// The open writers, each with its node.
    pub fn writers(&self) -> impl Iterator<Item = (WriterId, NodeId)> {
        self.open.iter().map(|(&id, writer)| (id, writer.node))
    }

    pub(crate) fn writer_of(&self, node: NodeId) -> Option<WriterId> {
        self.writers().find(|&(_, owner)| owner == node).map(|(id, _)| id)
    }

    pub(super) fn admits(&self, attempt: Attempt) -> bool {
        self.open.get(&attempt.writer).is_some_and(|writer| writer.admits(attempt.serial))
    }

    pub(super) fn open(&mut self, at: Snapshot, node: NodeId) -> WriterId {
        self.close(at, |_, owner| owner == node);
        self.newest.0 += 1;
        self.open.insert(self.newest, Writer::new(node, 0));
        self.newest
    }

    /// An attempt that is fenced stays so, even if a late command would spare it.
    pub(super) fn raise(&mut self, at: Snapshot, to: Attempt, mut spared: Spared) {
        if let Some(writer) = self.open.get_mut(&to.writer) {
            spared.staged.retain(|&serial| serial < to.serial && writer.admits(serial));
            spared.staged.extend(writer.spared.staged.range(to.serial..));
            spared.slow.retain(|&first, _| first < to.serial && writer.admits(first));
            spared.slow.extend(writer.spared.slow.range(to.serial..));
            writer.spared = spared;
            if to.serial >= writer.fence {
                writer.spared_at = at;
            }
            writer.fence = writer.fence.max(to.serial);
            self.version = at;
        }
    }

    pub(super) fn close(&mut self, at: Snapshot, which: impl Fn(WriterId, NodeId) -> bool) {
        self.open.retain(|&id, writer| !which(id, writer.node));
        self.version = at;
    }
}
