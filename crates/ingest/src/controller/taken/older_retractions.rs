//! Narrows the gaps of batches that were retracted under version 11, and still await their erasure.
//! The replicas are asked once, and a gap stays wide if none answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::{ErasureStep, Ledger};
use tallyfold_model::{Error, KeySet, RemovalId, Result, Shard, Snapshot, Span, TableId, Version};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::Store;
use tokio::time::timeout;

use super::TIMEOUT;

const NARROWING_TIMEOUT: Duration = Duration::from_secs(3);
/// One entry of the log has the values of up to 512 retractions.
const MOST_RETRACTED_KEYS: usize = 32;

/// Asks for the `cluster_by` values of some retracted batches, by the snapshots that saved and retracted them.
#[derive(Serialize, Deserialize)]
struct ListRetractedKeys(Shard, Vec<(Snapshot, Snapshot)>);

impl Request for ListRetractedKeys {
    type Reply = Vec<KeySet>;
    const METHOD: Method = Method { id: 248, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V11;
}

pub fn serve(net: &Net, store: &Store) {
    net.serve_with(store.clone(), |store, _, ListRetractedKeys(shard, lives)| async move {
        let asked = lives.into_iter().map(|(saved, at)| RemovalId { at, retracted: Some(saved) });
        let asked = Vec::from_iter(asked);
        let answers = store.taken(shard, asked.iter().copied().collect()).await?;
        let mut answers =
            answers.ok_or_else(|| Error::unavailable(format!("{shard} has not caught up")))?;
        let keys = |it| answers.remove(it).flatten().map_or(KeySet::Any, |it| it.keys);
        Ok(asked.iter().map(keys).collect())
    });
}

/// Tells the ledger the `cluster_by` values of the batches that were retracted under version 11, and that the
/// next round erases. Without them more looks back are refused, which must not hold up an erasure.
pub async fn narrow_retractions(net: &Net, ledger: &Ledger, table: TableId, through: Snapshot) {
    let span = Span { after: ledger.removals(table).erasing(), through };
    drop(timeout(ledger.stretched(NARROWING_TIMEOUT), narrow(net, ledger, table, span)).await);
}

async fn narrow(net: &Net, ledger: &Ledger, table: TableId, span: Span) -> Result<()> {
    let (layout, wanted) = (&ledger.layout(), ledger.retractions_to_narrow(table, span).await?);
    let asked = wanted.into_iter().map(|(partition, lives)| async move {
        let list = ListRetractedKeys(Shard { table, partition }, lives);
        let replicas = layout.partitions.get(&partition).into_iter().flat_map(|it| &it.replicas);
        let calls = replicas.map(|&replica| net.probe(replica, &list, ledger.stretched(TIMEOUT)));
        let replies = join_all(Vec::from_iter(calls)).await;
        // A replica that lacks a batch lists nothing. A value that is left out by mistake would make
        // looks back wrong, so it stays if any replica lists it.
        let listed = |nth: usize| {
            let each = replies.iter().flatten().filter_map(|reply| reply.get(nth)?.values());
            let all = BTreeSet::from_iter(each.flatten().cloned());
            if all.is_empty() { KeySet::Any } else { KeySet::Only(all) }
        };
        Vec::from_iter(list.1.iter().enumerate().map(|(nth, &life)| (life, listed(nth))))
    });
    let mut found = BTreeMap::<_, KeySet>::new();
    for (life, keys) in join_all(Vec::from_iter(asked)).await.into_iter().flatten() {
        found.entry(life).or_default().include(&keys);
    }
    found.retain(|_, keys| keys.values().is_some_and(|it| it.len() <= MOST_RETRACTED_KEYS));
    match found.is_empty() {
        true => Ok(()),
        false => ledger.removals(table).erase(ErasureStep::NarrowRetractions(found)).await,
    }
}
