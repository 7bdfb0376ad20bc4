//! The messages of a shuffle, in which workers spill their groups and then merge them slice by slice.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Coverage, NodeId, PartitionId, Snapshot};

use super::{Piece, Task, Ticket};
use crate::slice::{Sample, Slice};

/// Fold your copy of this piece, and keep its groups for a shuffle.
#[derive(Clone, Serialize, Deserialize)]
pub struct SpillGroups(pub Ticket, pub Task, pub Piece);

/// The reply to a [`SpillGroups`].
#[derive(Serialize, Deserialize)]
pub struct SpillMetadata {
    pub samples: Vec<Sample>,
    pub rows_scanned: u64,
}

/// Send those of a partition's spilled groups that lie in this slice.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pull {
    pub ticket: Ticket,
    pub partition: PartitionId,
    pub slice: Slice,
}

/// The reply to a [`Pull`].
#[derive(Serialize, Deserialize)]
pub struct Pulled {
    pub coverage: Coverage,
    pub states: Bytes,
    /// What a regrouping has made of the groups that only this partition has. They are not among the states.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub regrouped: Option<Bytes>,
}

impl Pulled {
    pub fn size_bytes(&self) -> usize {
        self.states.len() + self.regrouped.as_ref().map_or(0, Bytes::len)
    }
}

/// Pull this slice from all of these, and finish its groups.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeSlice {
    pub ticket: Ticket,
    pub task: Task,
    /// Each partition, the snapshot that it must be covered through, and who has it spilled.
    pub sources: Vec<(PartitionId, Snapshot, NodeId)>,
    pub slice: Slice,
    /// Whether to wait long for a silent source, since haste has already failed.
    pub is_patient: bool,
}

/// The reply to a [`MergeSlice`].
#[derive(Serialize, Deserialize)]
pub enum Merged<Rows = Bytes> {
    /// With what each source sent.
    Rows { rows: Rows, pulled_bytes: Vec<u32> },
    /// These sources did not send theirs.
    Lost(Vec<PartitionId>),
}
