//! The key directory as an intake uses it. A worker asks a gateway, which has a replica of the ledger.
//!
//! A ledger whose voters have gone back to older disks may forget what a worker was told. The worker's
//! high-water mark shows that only once its feed has come as far. Until then an answer is *provisional*: a
//! commit that rests on it names its position in the log, and is refused if the ledger lacks that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Ceded, Claim, Claimed, HandOver, Ledger, LogPosition, LookedUp};
use tallyfold_model::{
    BatchId, Entry, Error, PartitionId, Result, Shard, Snapshot, TableId, Version,
};
use tallyfold_net::{Method, Net, Purpose, Request};
use tokio::time::timeout;

use super::ledger::LedgerClient;
use crate::Relay;

const FEED_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct ListCeded {
    shard: Shard,
    after: Snapshot,
    through: Snapshot,
}

/// The hand-over of version 11, which has no lead.
#[derive(Serialize, Deserialize)]
struct HandOverKeys(TableId, HandOver);

#[derive(Serialize, Deserialize)]
struct HandOverWithLead(TableId, HandOver, i64);

impl Request for HandOverWithLead {
    type Reply = Option<Snapshot>;
    const METHOD: Method = Method { id: 178, purpose: Purpose::Ledger, cancellable: true };
    const SINCE: Version = Version::V12;
}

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
    ListCeded => Ceded, 171;
    HandOverKeys => Option<Snapshot>, 172;
    FindParts => Vec<(PartitionId, Entry)>, 173;
}

/// The claim of version 11, whose reply names a snapshot that has it.
#[derive(Serialize, Deserialize)]
struct ClaimKeysAt(TableId, Claim);

impl Request for ClaimKeysAt {
    type Reply = (Claimed, Snapshot);
    const METHOD: Method = Method { id: 214, purpose: Purpose::Ledger, cancellable: true };
}

/// An answer of the key directory.
pub struct Told<T> {
    pub answer: T,
    /// Where the ledger stood, if the answer is provisional.
    pub provisional: Option<LogPosition>,
}

impl<T> Told<T> {
    fn for_good(answer: T) -> Self {
        Self { answer, provisional: None }
    }
}

/// What is to be done about keys whose claim would change the directory.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unmet {
    List,
    Claim,
}

#[derive(Serialize, Deserialize)]
struct LookUpKeys(TableId, Claim, Unmet);

impl Request for LookUpKeys {
    type Reply = (LookedUp, LogPosition);
    const METHOD: Method = Method { id: 175, purpose: Purpose::Ledger, cancellable: true };
    const SINCE: Version = Version::V12;
}

#[derive(Serialize, Deserialize)]
struct ListCededAt(ListCeded);

impl Request for ListCededAt {
    type Reply = (Ceded, LogPosition);
    const METHOD: Method = Method { id: 176, purpose: Purpose::Ledger, cancellable: true };
    const SINCE: Version = Version::V12;
}

#[derive(Serialize, Deserialize)]
struct MayHaveLostRows(TableId, BatchId, Snapshot);

impl Request for MayHaveLostRows {
    type Reply = bool;
    const METHOD: Method = Method { id: 219, purpose: Purpose::Ledger, cancellable: true };
}

/// Answers the workers, on a gateway.
pub fn serve(net: &Net, ledger: &Ledger) {
    net.serve_with(ledger.clone(), |ledger, _, LookUpKeys(table, claim, unmet)| async move {
        Ok((look_up(&ledger, table, claim, unmet).await?, ledger.log_position()))
    });
    net.serve_with(ledger.clone(), |ledger, _, ListCededAt(list)| async move {
        let ceded = ledger.ceded(list.shard, list.after, list.through).await?;
        // The feed has most often passed the last cession, and nothing later bears on the list.
        let position = ledger.log_position().at_most(ceded.through);
        Ok((ceded, position))
    });
    net.serve_with(ledger.clone(), |ledger, _, ClaimKeysAt(table, claim)| async move {
        Ok((ledger.claim_keys(table, claim).await?, ledger.head().snapshot))
    });
    net.serve_with(ledger.clone(), |ledger, _, ListCeded { shard, after, through }| async move {
        ledger.ceded(shard, after, through).await
    });
    net.serve_with(ledger.clone(), |ledger, _, HandOverKeys(table, hand_over)| async move {
        ledger.hand_over(table, hand_over, 0).await
    });
    net.serve_with(ledger.clone(), |ledger, _, HandOverWithLead(table, keys, lead)| async move {
        ledger.hand_over(table, keys, lead).await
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

async fn look_up(ledger: &Ledger, table: TableId, claim: Claim, unmet: Unmet) -> Result<LookedUp> {
    Ok(match unmet {
        Unmet::List => ledger.look_up_keys(table, claim).await?,
        Unmet::Claim => all_met(ledger.claim_keys(table, claim).await?),
    })
}

fn all_met(claimed: Claimed) -> LookedUp {
    LookedUp { claimed, unmet: Vec::new() }
}

impl Relay {
    /// The answer to a request whose reply names a position in the log.
    async fn told<T, R: Request<Reply = (T, LogPosition)> + Sync>(
        &self,
        request: &R,
    ) -> Result<Told<T>> {
        let (answer, position) = self.call(request).await?;
        Ok(Told { answer, provisional: Some(position).filter(|&it| !self.follower.covers(it)) })
    }

    /// Before version 12 a gateway cannot just look keys up, and a commit can name no position in the log. So
    /// the worker waits for its feed.
    async fn look_up_in_version_11(
        &self,
        table: TableId,
        claim: Claim,
        unmet: Unmet,
    ) -> Result<LookedUp> {
        if unmet == Unmet::List {
            let unmet = (0..claim.keys.len() as u32).collect();
            return Ok(LookedUp { claimed: Claimed::default(), unmet });
        }
        let (claimed, at) = self.call(&ClaimKeysAt(table, claim)).await?;
        let fed = timeout(FEED_TIMEOUT, self.follower.reached(at)).await;
        fed.map(|()| all_met(claimed))
            .map_err(|_| Error::unavailable("this worker is behind the ledger"))
    }
}

/// The methods without a comment are those of [`Ledger`].
impl LedgerClient {
    /// The owners of some keys.
    pub async fn look_up(
        &self,
        table: TableId,
        claim: Claim,
        unmet: Unmet,
    ) -> Result<Told<LookedUp>> {
        match self {
            Self::Gateway { ledger, .. } => {
                look_up(ledger, table, claim, unmet).await.map(Told::for_good)
            }
            Self::Worker(worker) if worker.relay.net.versions().has(LookUpKeys::SINCE) => {
                worker.relay.told(&LookUpKeys(table, claim, unmet)).await
            }
            Self::Worker(worker) => {
                worker.relay.look_up_in_version_11(table, claim, unmet).await.map(Told::for_good)
            }
        }
    }

    pub async fn ceded(
        &self,
        shard: Shard,
        after: Snapshot,
        through: Snapshot,
    ) -> Result<Told<Ceded>> {
        let list = ListCeded { shard, after, through };
        match self {
            Self::Gateway { ledger, .. } => {
                ledger.ceded(shard, after, through).await.map(Told::for_good)
            }
            Self::Worker(worker) if worker.relay.net.versions().has(ListCededAt::SINCE) => {
                worker.relay.told(&ListCededAt(list)).await
            }
            Self::Worker(worker) => worker.relay.call(&list).await.map(Told::for_good),
        }
    }

    /// Whether the feed soon confirms the provisional answers of a position in the log.
    pub async fn confirms(&self, position: LogPosition) -> bool {
        let Self::Worker(worker) = self else { return true };
        timeout(FEED_TIMEOUT, worker.relay.follower.comes_to_cover(position)).await == Ok(true)
    }

    pub async fn hand_over(
        &self,
        table: TableId,
        keys: HandOver,
        lead_micros: i64,
    ) -> Result<Option<Snapshot>> {
        match self {
            Self::Gateway { ledger, .. } => ledger.hand_over(table, keys, lead_micros).await,
            Self::Worker(worker) if worker.relay.net.versions().has(HandOverWithLead::SINCE) => {
                worker.relay.call(&HandOverWithLead(table, keys, lead_micros)).await
            }
            Self::Worker(worker) => worker.relay.call(&HandOverKeys(table, keys)).await,
        }
    }

    pub async fn may_have_lost_rows(
        &self,
        table: TableId,
        batch: &BatchId,
        saved_at: Snapshot,
    ) -> Result<bool> {
        match self {
            Self::Gateway { ledger, .. } => ledger.may_have_lost_rows(table, batch, saved_at).await,
            Self::Worker(worker) => {
                worker.relay.call(&MayHaveLostRows(table, batch.clone(), saved_at)).await
            }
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
