//! Which attempts can never be committed, so that their copies may be deleted.

use std::collections::BTreeMap;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Writer {
    node: NodeId,
    /// Its attempts with a lower serial are fenced.
    fence: u64,
}

impl Fences {
    /// Whether the attempt will never be committed, unless it has been already. False for a writer
    /// that was opened after these fences were read.
    pub fn covers(&self, attempt: Attempt) -> bool {
        attempt.writer <= self.newest && !self.admits(attempt)
    }

    /// The open writers, each with its node.
    pub fn writers(&self) -> impl Iterator<Item = (WriterId, NodeId)> {
        self.open.iter().map(|(&id, writer)| (id, writer.node))
    }

    pub(super) fn admits(&self, attempt: Attempt) -> bool {
        self.open.get(&attempt.writer).is_some_and(|writer| attempt.serial >= writer.fence)
    }

    pub(super) fn open(&mut self, at: Snapshot, node: NodeId) -> WriterId {
        self.close(at, |_, owner| owner == node);
        self.newest.0 += 1;
        self.open.insert(self.newest, Writer { node, fence: 0 });
        self.newest
    }

    pub(super) fn raise(&mut self, at: Snapshot, to: Attempt) {
        if let Some(writer) = self.open.get_mut(&to.writer) {
            writer.fence = writer.fence.max(to.serial);
            self.version = at;
        }
    }

    pub(super) fn close(&mut self, at: Snapshot, which: impl Fn(WriterId, NodeId) -> bool) {
        self.open.retain(|&id, writer| !which(id, writer.node));
        self.version = at;
    }
}
