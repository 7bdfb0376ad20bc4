//! The key directory as an intake uses it. A worker asks a gateway, which has a replica of the ledger.
//!
//! A ledger whose voters have gone back to older disks may forget what a worker was told. The worker's
//! high-water mark shows that only once its feed has come as far. Until then an answer is *provisional*: a
//! commit that rests on it names its position in the log, and is refused if the ledger lacks that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Arrival, Claim, HandOver, Ledger, LogPosition, LookedUp};
use tallyfold_model::{
    BatchId, Entry, Error, PartitionId, Result, Snapshot, TableId, TimeSpan, Version,
};
use tallyfold_net::{Linger, Method, Net, Purpose, Request};
use tokio::time::timeout;

use super::ledger::LedgerClient;

const FEED_TIMEOUT: Duration = Duration::from_secs(5);
const HAND_OVER_LINGER: Duration = Duration::from_millis(500);

const fn method(id: u8) -> Method {
    Method { id, purpose: Purpose::Ledger, cancellable: true }
}

#[derive(Serialize, Deserialize)]
struct HandOverWithLead(TableId, HandOver, i64);

impl Request for HandOverWithLead {
    type Reply = Option<Snapshot>;
    const METHOD: Method = method(178);
    const SINCE: Version = Version::V12;

    /// Nobody waits for a hand-over with a lead, so it shares the packets of commits.
    fn linger(&self) -> Linger {
        let linger = if self.2 > 0 { HAND_OVER_LINGER } else { Duration::ZERO };
        Linger { request: linger, reply: linger }
    }
}

#[derive(Serialize, Deserialize)]
struct FindParts(TableId, BatchId);

impl Request for FindParts {
    type Reply = Vec<(PartitionId, Entry)>;
    const METHOD: Method = method(173);
}

/// An answer of the key directory.
pub struct Told {
    pub answer: LookedUp,
    /// Where the ledger stood, if the answer is provisional.
    pub provisional: Option<LogPosition>,
}

/// What is to be done about keys whose claim would change the directory.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub enum Unmet {
    List,
    Claim,
    /// Only these times of each are claimed.
    ClaimTimes(Vec<TimeSpan>),
}

#[derive(Serialize, Deserialize)]
struct LookUpKeys(TableId, Claim, Unmet);

impl Request for LookUpKeys {
    type Reply = (LookedUp, LogPosition);
    const METHOD: Method = method(175);
    const SINCE: Version = Version::V12;
}

#[derive(Serialize, Deserialize)]
struct MayHaveLostRows(TableId, BatchId, Snapshot);

impl Request for MayHaveLostRows {
    type Reply = bool;
    const METHOD: Method = method(219);
}

/// Answers the workers, on a gateway.
pub fn serve(net: &Net, ledger: &Ledger) {
    net.serve_with(ledger.clone(), |ledger, _, LookUpKeys(table, claim, unmet)| async move {
        Ok((look_up(&ledger, table, claim, unmet).await?, ledger.log_position()))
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

/// A claim waits for no beat, since its batch has yet to be copied, and its commit will wait for one.
async fn look_up(ledger: &Ledger, table: TableId, claim: Claim, unmet: Unmet) -> Result<LookedUp> {
    let looking = async {
        match unmet {
            Unmet::List => ledger.look_up_keys(table, claim).await,
            Unmet::Claim => ledger.claim_keys(table, claim).await,
            Unmet::ClaimTimes(times) => ledger.claim_times(table, claim, times).await,
        }
    };
    Arrival::Awaited.scope(looking).await
}

/// The methods without a comment are those of [`Ledger`].
impl LedgerClient {
    /// The owners of some keys.
    pub async fn look_up(&self, table: TableId, claim: Claim, unmet: Unmet) -> Result<Told> {
        match self {
            Self::Gateway { ledger, .. } => {
                Ok(Told { answer: look_up(ledger, table, claim, unmet).await?, provisional: None })
            }
            Self::Worker(worker) => {
                let (answer, position) =
                    worker.relay.call(&LookUpKeys(table, claim, unmet)).await?;
                let provisional = Some(position).filter(|&it| !worker.relay.follower.covers(it));
                Ok(Told { answer, provisional })
            }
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
            Self::Worker(worker) => {
                // If it fails, the next batch asks again.
                let gateway =
                    self.relaying_gateway().ok_or_else(|| Error::unavailable("no gateway"))?;
                let request = HandOverWithLead(table, keys, lead_micros);
                worker.relay.net.call(gateway, &request, FEED_TIMEOUT).await
            }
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
