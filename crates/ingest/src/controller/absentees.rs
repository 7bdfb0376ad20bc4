//! The holders of partitions without whose word a round of erasure may finish.
//!
//! The ledger forgets a finished round's deletions. A holder that has missed them must then quarantine the
//! table's rows and fetch them again, like one with an old disk. That is dear, so it is left to the
//! cases in which the table would otherwise refuse every further `DELETE`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tallyfold_model::{Layout, NodeId, Snapshot};
use tokio::time::Instant;

#[derive(Clone)]
pub struct Absentees {
    /// For how long a holder must have been silent.
    patience: Duration,
    silent_since: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
}

impl Absentees {
    pub fn after(patience: Duration) -> Self {
        Self { patience, silent_since: Arc::default() }
    }

    /// Notes who has answered a survey, and who has not.
    pub fn note(&self, replies: &BTreeMap<NodeId, Option<Snapshot>>) {
        let mut since = self.silent_since.lock();
        let silent = replies.iter().filter(|(_, reply)| reply.is_none()).map(|(&node, _)| node);
        *since =
            silent.map(|it| (it, since.get(&it).copied().unwrap_or_else(Instant::now))).collect();
    }

    /// For a node that makes no surveys, and so would not hear of a return.
    pub fn forget(&self) {
        self.silent_since.lock().clear();
    }

    /// Those that have been silent for long enough, and each of whose partitions has a quorum that answers.
    pub fn dispensable(&self, layout: &Layout) -> BTreeSet<NodeId> {
        let since = self.silent_since.lock();
        let is_needed = |node| {
            layout.partitions.values().filter(|it| it.is_held_by(node)).any(|partition| {
                let heard = partition.replicas.iter().filter(|it| !since.contains_key(it));
                heard.count() < partition.write_quorum()
            })
        };
        let gone = since.iter().filter(|(_, since)| since.elapsed() >= self.patience);
        gone.map(|(&node, _)| node).filter(|&node| !is_needed(node)).collect()
    }
}
