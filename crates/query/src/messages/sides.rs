//! The messages by which a worker gets the other side of a join.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_sql::SideVersion;

use super::{Edge, Origin, Piece, Task};

/// From a worker to a gateway: some rows of a join's small side.
#[derive(Serialize, Deserialize)]
pub struct FetchSide {
    pub origin: Origin,
    pub version: SideVersion,
    /// The fingerprints of the first keys that are wanted, unless all are.
    pub keys: Option<Bytes>,
    /// The [`SidePage::next`] of the last page, unless this is for the first.
    pub from: Option<(u64, u64)>,
}

/// The reply to a [`FetchSide`].
#[derive(Serialize, Deserialize)]
pub struct SidePage {
    /// Batches of rows, one after the other.
    pub rows: Bytes,
    /// Unless this page is the last: the edition of the gateway's copy, and a position in it.
    pub next: Option<(u64, u64)>,
}

/// From a worker to a gateway: where are the rows of a side that stays on the workers?
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LocateSide(pub Origin, pub SideVersion);

/// The rows that a streamed fragment gives for these pieces.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoredSide {
    /// What it has in common with the same rows of other snapshots.
    pub family: SideVersion,
    pub task: Task,
    pub pieces: Vec<Piece>,
    /// The [windows](tallyfold_sql::RowStream::encode_windows) that make the side of those rows, if any.
    #[serde(default, with = "tallyfold_model::since_v12")]
    pub windows: Option<Bytes>,
}

/// From a worker to another: how have a stored side's rows changed in this piece's span?
#[derive(Clone, Serialize, Deserialize)]
pub struct ListSideChanges(pub Task, pub Piece);

/// The rows that have begun to count, and those that have ceased to, each as a run of batches.
#[derive(Serialize, Deserialize)]
pub struct SideChanges {
    pub began: Bytes,
    pub ceased: Bytes,
}

/// From a worker to a gateway: the calls by which it has fetched some of such a side.
#[derive(Serialize, Deserialize)]
pub struct FetchedSide(pub SideVersion, pub Vec<Edge>);
