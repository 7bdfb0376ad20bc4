//! What the nodes of a merge tree say to each other.

mod cursors;
mod shuffles;
mod sides;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Coverage, Entry, NodeId, PartitionId, Predicate, RetentionWatermark, Shard, Snapshot, Span,
    Table, TableId, TimeSpan, Version,
};
use tallyfold_net::{Method, Purpose, Request};

pub use self::{
    cursors::{Consumer, NextRows, OpenRows, RowPage, Share},
    shuffles::{MergeSlice, Merged, Pull, Pulled, SpillGroups, SpillMetadata},
    sides::{
        FetchSide, FetchedSide, ListSideChanges, LocateSide, SideChanges, SidePage, StoredSide,
    },
};
use crate::fingerprint::Fingerprinting;
use crate::log::{QueryId, Serial};
use crate::rounds::Focus;
use crate::scheduled::Call;

/// One incarnation of the gateway that a query came from. The numbers that it gives to queries and
/// directories mean something only together with this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    pub gateway: NodeId,
    pub incarnation: [u8; 8],
}

/// What is asked, of every partition alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub origin: Origin,
    pub serial: Serial,
    /// Whether a worker may use what it has kept from other queries.
    pub may_cache: bool,
    pub table: TableId,
    pub watermark: RowWatermark,
    /// If the query's snapshot is from before an erasure, the last removal that is being erased. The
    /// gateway has found that the query wants none of the rows that were removed through there.
    pub erased: Snapshot,
    pub fragment: Wording,
    pub privacy: Privacy,
    /// Each is some times outside the fragment's window. For each, every partition sends a note
    /// with the changes that the rows of those times would make to its groups.
    pub extensions: Vec<Vec<TimeSpan>>,
}

impl Task {
    pub fn query(&self) -> QueryId {
        QueryId { gateway: self.origin.gateway, serial: self.serial }
    }
}

/// The watermark below which the asker takes single rows to have expired. Most tables
/// lose only whole batches, which are counted, so they spare its bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RowWatermark(Option<RetentionWatermark>);

impl RowWatermark {
    pub fn of(table: &Table) -> Self {
        Self(
            Some(table.watermark)
                .filter(|&it| table.spec.expires_by_row() && it != RetentionWatermark::NONE),
        )
    }

    pub fn get(self) -> RetentionWatermark {
        self.0.unwrap_or_default()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Wording {
    Spelled(Bytes),
    /// The number of a cached partial, whose fragment a worker that has forgotten it can [`Recall`].
    Numbered(u32),
    /// Spelled, for one of several rounds.
    Focused(Bytes, Focus),
    /// Spelled, for a shuffle whose mergers count the values of the last key.
    Counted(Bytes),
    /// Spelled, for a stream of only those batches that outlast a watermark. It needs version 11.
    Outlasting(Bytes, RetentionWatermark),
    /// Spelled, for a stream that has superseded rows too. It needs version 11.
    WithSuperseded(Bytes),
    /// Spelled, with the regrouping that a shuffle applies to its groups. It needs version 12.
    Regrouped(Bytes, Bytes),
}

/// How a worker can know that no other partition holds a value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Privacy {
    /// No other partition has any rows for this query.
    Alone,
    /// In these columns, a value is private unless its directory lists it as a stray.
    Proven(Vec<Proof>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub column: usize,
    pub directory: u32,
    pub fingerprinting: Fingerprinting,
    /// Given if the directory lists only the rows from this time on, and the query reads no others.
    pub since: Option<i64>,
}

/// One partition's part in a query, as the caller's ledger has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub partition: PartitionId,
    /// The caller has what came before. It ends at the partition's last commit, so a worker can
    /// answer even if it has not heard of the query's own snapshot.
    pub span: Span,
    /// How many batches the partition has by then. A worker that counts otherwise does not answer.
    pub batches: u64,
    /// One for each [`Proof`].
    pub listings: Vec<Listing>,
    /// Whether it is refreshed so often that a memo is worth a scan, even if it is not needed.
    pub wants_memo: bool,
    /// They travel only in a [`FoldWithStrays`].
    #[serde(skip)]
    pub new_strays: Vec<NewStrays>,
}

impl Piece {
    pub fn coverage(&self) -> Coverage {
        Coverage::of(self.partition, self.span)
    }
}

/// What a directory has on one partition. Its list of the partition's strays only ever grows, so a
/// length names a version of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listing {
    /// It has all the values that the partition held at this snapshot.
    pub registered: Snapshot,
    /// The version that the caller's earlier partials were made with.
    pub strays_before: u32,
    pub strays: u32,
}

/// Fold your copy of this piece.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fold {
    pub task: Task,
    pub piece: Piece,
    /// Whether another replica has yet to be asked, so that a busy worker may reply with nothing.
    pub may_decline: bool,
}

impl Call for Fold {
    type Reply = Option<Folded>;
    const ID: u8 = 64;

    /// A refusal would be the first reply, and would cancel the fold that is under way.
    fn repeated(&self) -> Self {
        Self { may_decline: false, ..self.clone() }
    }
}

/// The same, with the strays that its worker would otherwise have to ask for as [`Strays`].
#[derive(Clone, Serialize, Deserialize)]
pub struct FoldWithStrays(pub Fold, pub Vec<NewStrays>);

impl Call for FoldWithStrays {
    type Reply = Option<Folded>;
    const ID: u8 = 226;
    const SINCE: Version = Version::V13;

    fn repeated(&self) -> Self {
        Self(self.0.repeated(), self.1.clone())
    }
}

/// The fingerprints of a partition's strays in a directory, from a position on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewStrays {
    pub directory: u32,
    pub from: u32,
    pub fingerprints: Bytes,
}

/// Gather these pieces and merge them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Merge(pub Task, pub Vec<Piece>);

/// A partial on the wire.
#[derive(Serialize, Deserialize)]
pub struct Folded {
    pub coverage: Coverage,
    pub states: Bytes,
    /// What partitions send besides their groups. Mergers pass it on unread.
    pub notes: Vec<(PartitionId, Vec<Bytes>)>,
    /// The pieces that a merger could not reach.
    pub left_out: Vec<PartitionId>,
    /// Those that hold values which a directory has yet to see. Until it has, nothing is proven.
    pub unregistered: Vec<PartitionId>,
    /// Some of a merger's pieces that had no row. It lists them only for a query that uses no cache.
    pub empty: Vec<PartitionId>,
    pub rows_scanned: u64,
    /// The calls further down the tree.
    pub below: Vec<Edge>,
}

/// One call in a merge tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    /// 1 for a call by the gateway, 2 for one by a node that the gateway called, and so on.
    pub level: u8,
    /// The node that asked.
    pub parent: NodeId,
    /// The node that answered. If it is the one that asked, nothing was moved.
    pub child: NodeId,
    /// The request and the reply together.
    pub bytes: u64,
}

/// Sent while a reply is overdue, to tell a node that is busy from one that is stuck. It names what
/// the node should hold, unless it need only merge.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Probe(pub Option<(Shard, Snapshot)>);

/// How fit a node is to answer. The numbers order them from worst to best, and their positions travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// It does not answer probes in time, or gets nothing done. No node says this of itself.
    Stalled = 0,
    /// It lacks some of the batches.
    Behind = 1,
    /// It has them all, but has yet to build its rollups, and would scan.
    Cold = 2,
    Fit = 4,
    /// It has a scan that mostly waits, as for a core. It needs version 13.
    Slow = 3,
}

/// The reply to a [`Probe`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pulse {
    pub health: Health,
    /// Counts up, and wraps around, while the node gets work done.
    pub progress: u16,
}

/// Which values of this column did the shard first hold in this span?
#[derive(Clone, Serialize, Deserialize)]
pub struct DirectoryRefresh {
    pub shard: Shard,
    pub column: usize,
    pub span: Span,
    pub batches: u64,
    pub watermark: RowWatermark,
    pub wanted: WantedValues,
}

/// Which of a shard's new values are to be listed, and how.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WantedValues {
    pub fingerprinting: Fingerprinting,
    /// Whether only those in [the sample](crate::fingerprint::is_sampled) are.
    pub is_trial: bool,
    /// The least fingerprint.
    pub from: u64,
    /// See [`Proof::since`].
    pub since: Option<i64>,
}

/// The reply to a [`DirectoryRefresh`].
#[derive(Serialize, Deserialize)]
pub enum Listed {
    /// The values are too many to be worth listing.
    TooMany,
    Values(Values),
    /// The worker has only their [narrow](Fingerprinting::Narrow) fingerprints.
    OnlyNarrow,
}

/// It may go on past the span's end, and list some that came before its start.
#[derive(Serialize, Deserialize)]
pub struct Values {
    pub through: Snapshot,
    /// How many values the shard holds in all, which tells a directory how many of its own have expired.
    pub held: u64,
    pub fingerprints: Bytes,
    /// The fingerprint from which there are more.
    pub next: Option<u64>,
}

/// From a worker to a gateway: the fingerprints of a partition's strays, from this position on.
#[derive(Serialize, Deserialize)]
pub struct Strays {
    pub origin: Origin,
    pub directory: u32,
    pub partition: PartitionId,
    pub from: u32,
}

/// From a worker to a gateway: the fragment of a cached partial.
#[derive(Serialize, Deserialize)]
pub struct Recall(pub Origin, pub u32);

/// Names one shuffle, or one cursor.
pub type Ticket = [u8; 8];

/// How long a worker keeps what it has spilled, if it hears nothing of it.
pub const LEASE: Duration = Duration::from_secs(20);

/// Renews the lease on all that is spilled under a ticket, or ends it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Keep {
    pub ticket: Ticket,
    pub is_wanted: bool,
}

/// Keep this piece's rows for the query's later calls, even if they expire. The lease is renewed by [`Keep`].
#[derive(Clone, Serialize, Deserialize)]
pub struct PinShard {
    pub ticket: Ticket,
    pub query: (Origin, Serial),
    pub shard: Shard,
    pub through: Snapshot,
    /// See [`Piece::batches`].
    pub batches: u64,
    pub watermark: RowWatermark,
}

impl Call for PinShard {
    type Reply = ();
    const ID: u8 = 238;
}

/// Which of a shard's batches hold the rows with some hashes?
#[derive(Clone, Serialize, Deserialize)]
pub struct FindHolders {
    pub shard: Shard,
    pub through: Snapshot,
    /// See [`Piece::batches`].
    pub batches: u64,
    /// See [`Task::watermark`] and [`Task::erased`].
    pub terms: (RowWatermark, Snapshot),
    /// All those rows match it, so no other needs to be hashed.
    pub predicate: Predicate,
    pub hashes: Arc<[u128]>,
    pub most_batches: usize,
}

/// Some batches, each with how often it has the sought rows, by their places among the hashes.
pub type Holders = Vec<(Entry, BTreeMap<u32, u32>)>;

impl Call for FindHolders {
    type Reply = Holders;
    const ID: u8 = 236;
}

macro_rules! requests {
    ($($id:literal: $request:ty => $reply:ty,)*) => {$(
        impl Request for $request {
            type Reply = $reply;
            const METHOD: Method = Method { id: $id, purpose: Purpose::Query, cancellable: true };
        }
    )*};
}

macro_rules! scheduled {
    ($($id:literal: $call:ty => $reply:ty,)*) => {$(
        impl Call for $call {
            type Reply = $reply;
            const ID: u8 = $id;
        }
    )*};
}

requests! {
    66: Probe => Pulse,
    68: Strays => Bytes,
    69: Recall => Bytes,
    80: FetchSide => SidePage,
    220: LocateSide => StoredSide,
    221: FetchedSide => (),
}

scheduled! {
    65: Merge => Folded,
    67: DirectoryRefresh => Listed,
    84: OpenRows => RowPage,
    85: NextRows => Option<RowPage>,
    241: ListSideChanges => Option<SideChanges>,
    90: SpillGroups => SpillMetadata,
    91: Keep => (),
    92: Pull => Pulled,
    93: MergeSlice => Merged,
}
