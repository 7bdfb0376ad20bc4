//! Asks the workers what the deletions of a round have taken, just before it is erased.
//!
//! A predicate such as `meter_id = 7` may match at any time and in any batch. Were nothing more known of
//! it, its erasure would bar every look back at its table. Likewise, the ledger knows only the `cluster_by` values
//! of a retracted batch's whole partition.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::{ErasureStep, Ledger, Takings};
use tallyfold_model::{
    KeySet, NodeId, Removals, Result, Shard, Snapshot, Span, TableId, Taken, TakenHull, Version,
};
use tallyfold_net::{Method, Net, Purpose, Request};

const TIMEOUT: Duration = Duration::from_secs(1);
/// One entry of the log has the values of up to 512 retractions.
const MOST_RETRACTED_KEYS: usize = 32;

/// Asks a replica for [`tallyfold_store::Store::taken`].
#[derive(Clone, Serialize, Deserialize)]
pub struct ListTaken(pub Shard, pub BTreeSet<Snapshot>);

impl Request for ListTaken {
    type Reply = Option<Vec<Option<Taken>>>;
    const METHOD: Method = Method { id: 247, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V11;
}

/// The same before version 11.
#[derive(Serialize, Deserialize)]
pub struct ListTakenHulls(pub ListTaken);

impl Request for ListTakenHulls {
    type Reply = Option<Vec<Option<TakenHull>>>;
    const METHOD: Method = Method { id: 240, purpose: Purpose::Maintenance, cancellable: true };
}

/// The reply to one of those two requests as that to the other.
pub fn converted<A, B: From<A>>(reply: Option<Vec<Option<A>>>) -> Option<Vec<Option<B>>> {
    Some(reply?.into_iter().map(|taken| taken.map(B::from)).collect())
}

async fn ask(
    net: &Net,
    replica: NodeId,
    list: &ListTaken,
    limit: Duration,
) -> Result<Option<Vec<Option<Taken>>>> {
    match net.versions().has(Version::V11) {
        true => net.call(replica, list, limit).await,
        false => net.call(replica, &ListTakenHulls(list.clone()), limit).await.map(converted),
    }
}

/// The step that begins a round, with as much of what is known as the active version can keep.
pub fn beginning(net: &Net, through: Snapshot, takings: Takings) -> ErasureStep {
    if net.versions().has(Version::V11) {
        return ErasureStep::BeginInDetail(through, takings);
    }
    let hulls = takings.into_iter().map(|(at, taken)| (at, taken.map(TakenHull::from)));
    ErasureStep::BeginKnowing(through, hulls.collect())
}

/// What is known of the unerased deletions through a snapshot, and whether some replica is still looking.
pub async fn survey(
    net: &Net,
    ledger: &Ledger,
    (table, removals): (TableId, &Removals),
    through: Snapshot,
) -> (Takings, bool) {
    let due = removals.deletions_in(Span { after: removals.erasing, through });
    let due = &Vec::from_iter(due.filter(|deletion| deletion.predicate.is_some()));
    let layout = ledger.layout();
    let asked = layout.partitions.iter().map(|(&partition, holders)| async move {
        let own = due.iter().filter(|it| it.concerns(partition)).map(|it| it.snapshot);
        let list = ListTaken(Shard { table, partition }, own.collect());
        for &replica in holders.replicas.iter().filter(|_| !list.1.is_empty()) {
            if let Ok(reply) = ask(net, replica, &list, ledger.stretched(TIMEOUT)).await {
                return (list.1.clone(), Some(reply));
            }
        }
        (list.1, None)
    });
    let mut takings = Takings::from_iter(due.iter().map(|deletion| (deletion.snapshot, None)));
    let mut is_looking = false;
    for (deletions, reply) in join_all(Vec::from_iter(asked)).await {
        is_looking |= matches!(reply, Some(None));
        let Some(all) = reply.flatten().filter(|all| all.len() == deletions.len()) else {
            takings.retain(|deletion, _| !deletions.contains(deletion));
            continue;
        };
        for (deletion, taken) in deletions.into_iter().zip(all) {
            takings.entry(deletion).and_modify(|known| {
                *known = known.take().into_iter().chain(taken).reduce(Taken::hull)
            });
        }
    }
    (takings, is_looking)
}

/// Asks a replica for [`tallyfold_store::Store::retracted_keys`].
#[derive(Serialize, Deserialize)]
pub struct ListRetractedKeys(pub Shard, pub Vec<(Snapshot, Snapshot)>);

impl Request for ListRetractedKeys {
    type Reply = Vec<KeySet>;
    const METHOD: Method = Method { id: 248, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V11;
}

/// Tells the ledger the `cluster_by` values of the batches that a span has retracted, as far as replicas answer.
pub async fn narrow_retractions(
    net: &Net,
    ledger: &Ledger,
    table: TableId,
    span: Span,
) -> Result<()> {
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
