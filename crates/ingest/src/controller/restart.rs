//! What a worker has confirmed counts only for as long as its process lives.
//!
//! A commit rests on the word of replicas, and may reach the ledger any time later. Nothing repairs a
//! copy until then, and a worker that starts cannot know which copies its disk has lost. So it has its
//! partitions begin new epochs, after which the ledger refuses such commits and their batches are
//! copied again. Only then may it be called whole. It does the same if it finds such a copy damaged.

use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Code, NodeId, Result, Snapshot};
use tallyfold_net::{Method, Purpose, Request};

/// Tells a node that keeps the ledger that this worker has started. The reply is a snapshot after
/// which no batch is committed on the word of the worker's earlier incarnations.
#[derive(Serialize, Deserialize)]
pub struct AnnounceStart;

impl Request for AnnounceStart {
    type Reply = Snapshot;
    const METHOD: Method = Method { id: 37, purpose: Purpose::Maintenance, cancellable: true };
}

pub async fn renew_epochs(ledger: Ledger, worker: NodeId) -> Result<Snapshot> {
    ledger.newest().await?;
    let layout = ledger.layout();
    for (&id, partition) in layout.partitions.iter().filter(|(_, it)| it.replicas.contains(&worker))
    {
        match ledger.replace_replica(id, partition.epoch, None, None).await {
            // An epoch that has just begun for another reason does as well.
            Err(error) if error.code != Code::Conflict => return Err(error),
            _ => {}
        }
    }
    Ok(ledger.layout().version)
}
