//! The key directory as workers use it until version 12 is active.
//!
//! Their feed brings no exceptions, so they look every key up once and cache it. A worker of the last release
//! asks which keys a shard has ceded when a commit is refused, and one of this release forgets them all.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Claim, HandOver, Ledger, LookedUp};
use tallyfold_model::{
    Error, KeyFingerprint, Owners, PartitionId, Result, Shard, Snapshot, TableId,
};
use tallyfold_net::{Method, Net, Request};
use tokio::time::timeout;

use super::{FEED_TIMEOUT, Unmet, method};
use crate::Relay;

#[derive(Serialize, Deserialize)]
struct ClaimKeysAt(TableId, Claim);

#[derive(Serialize, Deserialize)]
struct Claimed {
    owners: Vec<Owners>,
    /// For each of those partitions, a snapshot that has its last cession that the owners reflect.
    last_cessions: BTreeMap<PartitionId, Snapshot>,
}

impl Request for ClaimKeysAt {
    /// The snapshot is one that has the claim.
    type Reply = (Claimed, Snapshot);
    const METHOD: Method = method(214);
}

#[derive(Serialize, Deserialize)]
struct ListCeded {
    shard: Shard,
    after: Snapshot,
    through: Snapshot,
}

impl Request for ListCeded {
    /// How far the list goes, and at least the keys that were ceded, unless they are no longer known.
    type Reply = (Snapshot, Option<Vec<KeyFingerprint>>);
    const METHOD: Method = method(171);
}

/// A hand-over without a lead.
#[derive(Serialize, Deserialize)]
pub struct HandOverKeys(pub TableId, pub HandOver);

impl Request for HandOverKeys {
    type Reply = Option<Snapshot>;
    const METHOD: Method = method(172);
}

pub fn serve(net: &Net, ledger: &Ledger) {
    net.serve_with(ledger.clone(), |ledger, _, ClaimKeysAt(table, claim)| async move {
        let LookedUp { owners, as_of, .. } = ledger.claim_keys(table, claim).await?;
        let partitions = owners.iter().flat_map(Owners::tenures);
        let last_cessions = partitions.map(|(_, partition)| (partition, as_of)).collect();
        Ok((Claimed { owners, last_cessions }, ledger.head().snapshot))
    });
    net.serve_with(ledger.clone(), |ledger, _, ListCeded { shard, after, through }| async move {
        ledger.reached(through).await;
        let changed = ledger.changed_keys(shard.table, Some(shard.partition), after);
        Ok(changed.map_or((through, None), |(keys, through)| (through, Some(keys))))
    });
    net.serve_with(ledger.clone(), |ledger, _, HandOverKeys(table, hand_over)| async move {
        ledger.hand_over(table, hand_over, 0).await
    });
}

/// A gateway cannot just look keys up, and a commit can name no position in the log. So the worker waits for
/// its feed.
pub async fn look_up(
    relay: &Relay,
    table: TableId,
    claim: Claim,
    unmet: Unmet,
) -> Result<LookedUp> {
    if unmet == Unmet::List {
        return Ok(LookedUp {
            unmet: (0..claim.keys.len() as u32).collect(),
            ..LookedUp::default()
        });
    }
    let (Claimed { owners, last_cessions }, at) = relay.call(&ClaimKeysAt(table, claim)).await?;
    let fed = timeout(FEED_TIMEOUT, relay.follower.reached(at)).await;
    fed.map_err(|_| Error::unavailable("this worker is behind the ledger"))?;
    let as_of = last_cessions.into_values().max().unwrap_or_default();
    Ok(LookedUp { owners, as_of, unmet: Vec::new() })
}
