//! Has the ledger forget the `cluster_by` values of which an erasure has taken the last row.
//!
//! The ledger sees no rows, so it cannot know which those are. The holders tell it what remains.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tallyfold_ledger::{Ledger, RemainingKeys};
use tallyfold_model::{Error, KeySet, Result, Shard, Snapshot, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};

const TIMEOUT: Duration = Duration::from_secs(2);

/// Asks a holder for [`tallyfold_store::Store::remaining_keys`].
#[derive(Serialize, Deserialize)]
pub struct ListKeys {
    pub shard: Shard,
    pub erased: Snapshot,
}

impl Request for ListKeys {
    type Reply = KeySet;
    const METHOD: Method = Method { id: 150, purpose: Purpose::Maintenance, cancellable: true };
}

/// Narrows the values of each shard of a table, whose holders have all erased through a snapshot.
pub async fn narrow(net: &Net, ledger: &Ledger, table: TableId, erased: Snapshot) -> Result<()> {
    if ledger.catalog().tables.get(&table).is_none_or(|it| it.spec.cluster_by.is_none()) {
        return Ok(());
    }
    let layout = ledger.layout();
    let narrowings = layout.partitions.iter().map(|(&partition, replicas)| async move {
        let shard = Shard { table, partition };
        let (list, timeout) = (ListKeys { shard, erased }, ledger.stretched(TIMEOUT));
        let calls = Vec::from_iter(replicas.holders().map(|it| net.probe(it, &list, timeout)));
        // A value that is forgotten by mistake would hide rows, so it stays if any holder lists it.
        let keys = join_all(calls).await.into_iter().flatten().reduce(|mut all, more| {
            all.include(&more);
            all
        });
        let keys =
            keys.ok_or_else(|| Error::unavailable(format!("no holder has all of {shard}")))?;
        ledger.removals(table).narrow_keys(RemainingKeys { shard, erased, keys }).await
    });
    try_join_all(Vec::from_iter(narrowings)).await.map(drop)
}
