//! What the nodes of a merge tree say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Coverage, PartitionId, Shard, Snapshot, Span};
use tallyfold_net::{Method, Purpose, Request};

const fn method(id: u8) -> Method {
    Method { id, purpose: Purpose::Query, cancellable: true }
}

/// One partition's part in a question, as the asker's ledger has it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub partition: PartitionId,
    /// The partition's last commit in the question's snapshot. A worker that has followed the
    /// ledger this far can answer, even if it has not heard of that snapshot.
    pub through: Snapshot,
    /// How many batches that makes. A worker that counts otherwise does not answer.
    pub batches: u64,
}

impl Piece {
    pub fn coverage(&self) -> Coverage {
        Coverage::of(self.partition, Span::through(self.through))
    }

    pub fn is_in(&self, coverage: &Coverage) -> bool {
        coverage.tiles().contains(&(self.partition, Span::through(self.through)))
    }
}

/// Fold your copy of this piece.
#[derive(Serialize, Deserialize)]
pub struct Fold {
    pub shard: Shard,
    pub piece: Piece,
    pub fragment: Bytes,
}

/// Gather these pieces and merge them. The reply leaves out any that could not be reached.
#[derive(Serialize, Deserialize)]
pub struct Merge {
    pub pieces: Vec<Piece>,
    pub fragment: Bytes,
}

/// A partial on the wire.
#[derive(Serialize, Deserialize)]
pub struct Folded {
    pub coverage: Coverage,
    pub states: Bytes,
    /// What was moved further down the tree to make it.
    pub bytes_below: u64,
}

/// Sent while a reply is overdue, to tell a node that is busy from one that is stuck.
#[derive(Serialize, Deserialize)]
pub struct Probe(pub Option<(Shard, Snapshot)>);

/// The reply to a [`Probe`].
#[derive(Serialize, Deserialize)]
pub struct Pulse {
    /// Whether the node holds all of the shard that the probe names, if it names one.
    pub is_caught_up: bool,
    /// Counts up, and wraps around, while the node gets work done.
    pub progress: u16,
}

impl Request for Fold {
    type Reply = Folded;
    const METHOD: Method = method(64);
}

impl Request for Merge {
    type Reply = Folded;
    const METHOD: Method = method(65);
}

impl Request for Probe {
    type Reply = Pulse;
    const METHOD: Method = method(66);
}
