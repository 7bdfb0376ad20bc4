//! The key directory as an intake uses it. A worker asks a gateway, which has a replica of the ledger.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Ceded, Claim, Claimed, HandOver, Ledger};
use tallyfold_model::{
    BatchId, Entry, Error, PartitionId, Result, Shard, Snapshot, TableId, Version,
};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::timeout;

use super::ledger::LedgerClient;

const FEED_TIMEOUT: Duration = Duration::from_secs(5);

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

/// A [`ClaimKeys`] whose reply also names a snapshot that has the claims.
#[derive(Serialize, Deserialize)]
struct ClaimKeysAt(TableId, Claim);

impl Request for ClaimKeysAt {
    type Reply = (Claimed, Snapshot);
    const METHOD: Method = Method { id: 214, purpose: Purpose::Ledger, cancellable: true };
    const SINCE: Version = Version::V11;
}

#[derive(Serialize, Deserialize)]
struct MayHaveLostRows(TableId, BatchId, Snapshot);

impl Request for MayHaveLostRows {
    type Reply = bool;
    const METHOD: Method = Method { id: 219, purpose: Purpose::Ledger, cancellable: true };
    const SINCE: Version = Version::V11;
}

/// Answers the workers, on a gateway.
pub fn serve(net: &Net, ledger: &Ledger) {
    net.serve_with(ledger.clone(), |ledger, _, ClaimKeysAt(table, claim)| async move {
        Ok((ledger.claim_keys(table, claim).await?, ledger.head().snapshot))
    });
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
    net.serve_with(ledger.clone(), |ledger, _, MayHaveLostRows(table, batch, at)| async move {
        ledger.newest().await?;
        ledger.may_have_lost_rows(table, &batch, at).await
    });
}

/// The methods are those of [`Ledger`].
impl LedgerClient {
    pub async fn claim_keys(&self, table: TableId, claim: Claim) -> Result<Claimed> {
        match self {
            Self::Gateway { ledger, .. } => ledger.claim_keys(table, claim).await,
            // The worker will remember the owners. Should the ledger forget them, only the worker's
            // high-water mark can show that, so the feed must have moved it past them first.
            Self::Worker(worker) if worker.relay.net.versions().has(ClaimKeysAt::SINCE) => {
                let (claimed, at) = worker.relay.call(&ClaimKeysAt(table, claim)).await?;
                let fed = timeout(FEED_TIMEOUT, worker.relay.follower.reached(at)).await;
                fed.map(|()| claimed)
                    .map_err(|_| Error::unavailable("this worker is behind the ledger"))
            }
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

    /// A worker cannot ask before version 11, and then says yes.
    pub async fn may_have_lost_rows(
        &self,
        table: TableId,
        batch: &BatchId,
        saved_at: Snapshot,
    ) -> Result<bool> {
        match self {
            Self::Gateway { ledger, .. } => ledger.may_have_lost_rows(table, batch, saved_at).await,
            Self::Worker(worker) if worker.relay.net.versions().has(MayHaveLostRows::SINCE) => {
                worker.relay.call(&MayHaveLostRows(table, batch.clone(), saved_at)).await
            }
            Self::Worker(_) => Ok(true),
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
