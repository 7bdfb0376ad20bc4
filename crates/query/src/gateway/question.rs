//! What a client asks and is told, whatever protocol carries it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tallyfold_model::{Extent, PartitionId, Result, Snapshot, Table};
use tallyfold_sql::OutputColumn;

/// One SQL statement, and how to run it.
#[derive(Clone, Debug)]
pub struct Question {
    /// The statement.
    pub sql: String,
    /// From the client's last answer, so that this one does not go backwards.
    pub session: Option<String>,
    /// An earlier snapshot to look back at.
    pub as_of: Option<Snapshot>,
    /// What to do about a partition that is out of reach.
    pub on_unreachable: OnUnreachable,
    /// How long the client will wait, for the last row as for the first.
    pub timeout: Duration,
}

impl Question {
    /// A new client's question, with the default settings.
    pub fn new(sql: impl Into<String>) -> Self {
        Self {
            sql: sql.into(),
            session: None,
            as_of: None,
            on_unreachable: OnUnreachable::Wait,
            timeout: Duration::from_secs(30),
        }
    }
}

/// What to do when no replica of a partition can be reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OnUnreachable {
    /// Keep trying until the timeout.
    #[default]
    Wait,
    /// Fail.
    Refuse,
    /// Answer without it, and say so.
    Partial,
}

/// The answer to a question. A statement that changes the catalog has no columns.
pub struct Answer {
    /// Each column's name, type and accuracy.
    pub columns: Vec<OutputColumn>,
    /// The rows. They are the whole answer only if the stream ends without an error.
    pub rows: BoxStream<'static, Result<RecordBatch>>,
    /// The answer covers every batch of this snapshot, less `missing`.
    pub snapshot: Snapshot,
    /// Empty in a complete answer.
    pub missing: Vec<Missing>,
    /// To be sent with the client's next question.
    pub session: String,
    /// What it cost.
    pub stats: Stats,
}

/// The batches of one table in one partition that a partial answer leaves out.
#[derive(Clone, Debug)]
pub struct Missing {
    /// The table.
    pub table: Arc<Table>,
    /// The partition.
    pub partition: PartitionId,
    /// They are those first held by a snapshot above this one.
    pub after: Snapshot,
    /// How many they are.
    pub batches: u64,
    /// How many rows they have.
    pub rows: u64,
    /// The times and `cluster_by` values that they lie within.
    pub extent: Arc<Extent>,
}

/// What a question has cost so far. Final once its rows have ended.
#[derive(Clone, Debug, Default)]
pub struct Stats(Arc<AtomicU64>);

impl Stats {
    /// The bytes of requests and partials that went from one node to another.
    pub fn bytes_moved(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub(crate) fn add_bytes_moved(&self, bytes: u64) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }
}
