//! The batches of a transaction.
//!
//! Their copies are made durable while the transaction is open, under attempts that count for nothing
//! until the commit names them. If the gateway dies first, its attempts are fenced and the replicas
//! delete the copies, just as for a single batch that was never committed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_model::{BatchId, Code, Error, TableId};

use super::commit::Commit;

/// All that a transaction has put on the workers' disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Staged {
    /// For each pending table that has rows, the id that was reserved for it.
    pub reserved: BTreeMap<TableId, TableId>,
    /// The batches.
    pub commits: Vec<Commit>,
}

pub fn taken(batch: &BatchId) -> Error {
    unusable(&format!("another batch may have been saved as {batch}"))
}

pub(super) fn unusable(why: &str) -> Error {
    let message = format!("{why} since the transaction wrote its rows, so it changes nothing");
    Error::new(Code::SerializationFailure, message)
}
