//! The key directory as an intake uses it. A worker asks a gateway, which has a replica of the ledger.

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Ceded, Claim, Claimed, HandOver, Ledger};
use tallyfold_model::{BatchId, Entry, PartitionId, Result, Shard, Snapshot, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};

use super::ledger::LedgerClient;

#[derive(Serialize, Deserialize)]
struct ClaimKeys(TableId, Claim);

#[derive(Serialize, Deserialize)]
struct ListCeded {
    shard: Shard,
    after: Snapshot,
    through: Snapshot,
}

#[derive(Serialize, Deserialize)]
struct HandOverKeys(TableId, HandOver);

#[derive(Serialize, Deserialize)]
struct FindParts(TableId, BatchId);

macro_rules! requests {
    ($($request:ty => $reply:ty, $id:literal;)*) => {$(
        impl Request for $request {
            type Reply = $reply;
            const METHOD: Method = Method { id: $id, purpose: Purpose::Ledger, cancellable: true };
        }
    )*};
}

requests! {
    ClaimKeys => Claimed, 170;
    ListCeded => Ceded, 171;
    HandOverKeys => Option<Snapshot>, 172;
    FindParts => Vec<(PartitionId, Entry)>, 173;
}

/// Answers the workers, on a gateway.
pub fn serve(net: &Net, ledger: &Ledger) {
    net.serve_with(ledger.clone(), |ledger, _, ClaimKeys(table, claim)| async move {
        ledger.claim_keys(table, claim).await
    });
    net.serve_with(ledger.clone(), |ledger, _, ListCeded { shard, after, through }| async move {
        ledger.ceded(shard, after, through).await
    });
    net.serve_with(ledger.clone(), |ledger, _, HandOverKeys(table, hand_over)| async move {
        ledger.hand_over(table, hand_over).await
    });
    net.serve_with(ledger.clone(), |ledger, _, FindParts(table, batch)| async move {
        ledger.newest().await?;
        ledger.find_parts(table, &batch).await
    });
}

/// The methods are those of [`Ledger`].
impl LedgerClient {
    pub async fn claim_keys(&self, table: TableId, claim: Claim) -> Result<Claimed> {
        match self {
            Self::Gateway { ledger, .. } => ledger.claim_keys(table, claim).await,
            Self::Worker(worker) => worker.relay.call(&ClaimKeys(table, claim)).await,
        }
    }

    pub async fn ceded(&self, shard: Shard, after: Snapshot, through: Snapshot) -> Result<Ceded> {
        match self {
            Self::Gateway { ledger, .. } => ledger.ceded(shard, after, through).await,
            Self::Worker(worker) => worker.relay.call(&ListCeded { shard, after, through }).await,
        }
    }

    pub async fn hand_over(&self, table: TableId, keys: HandOver) -> Result<Option<Snapshot>> {
        match self {
            Self::Gateway { ledger, .. } => ledger.hand_over(table, keys).await,
            Self::Worker(worker) => worker.relay.call(&HandOverKeys(table, keys)).await,
        }
    }

    /// It has every part that was acknowledged before the call.
    pub async fn find_parts(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Vec<(PartitionId, Entry)>> {
        match self {
            Self::Gateway { ledger, .. } => {
                ledger.newest().await?;
                ledger.find_parts(table, batch).await
            }
            Self::Worker(worker) => worker.relay.call(&FindParts(table, batch.clone())).await,
        }
    }
}
