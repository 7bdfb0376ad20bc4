//! Asks the workers how much disk each table takes.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Catalog, Error, Result, Shard, TableId};
use tallyfold_net::{Method, Net, Purpose, Request};
use tallyfold_store::Store;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Asks a worker how many bytes the files of each of its shards have.
#[derive(Serialize, Deserialize)]
pub struct ProbeSizes;

impl Request for ProbeSizes {
    type Reply = BTreeMap<Shard, u64>;
    const METHOD: Method = Method { id: 140, purpose: Purpose::Maintenance, cancellable: true };
}

impl ProbeSizes {
    pub fn answer(store: &Store) -> BTreeMap<Shard, u64> {
        let size = |shard| Some((shard, store.status(shard)?.disk_bytes));
        store.shards().into_iter().filter_map(size).collect()
    }
}

/// The bytes of one copy of each table: for each of its shards, those of the largest replica.
/// If no replica of some shard answers, the sum would be too small, and so there is none.
pub async fn of_tables(
    net: &Net,
    ledger: &Ledger,
    catalog: &Catalog,
) -> Result<BTreeMap<TableId, u64>> {
    let (layout, snapshot, limit) = (ledger.layout(), ledger.applied(), ledger.stretched(TIMEOUT));
    let mut calls = Vec::new();
    for worker in layout.members.values().filter(|member| member.roles.worker) {
        calls.push(net.probe(worker.id, &ProbeSizes, limit));
    }
    let mut largest = BTreeMap::<Shard, u64>::new();
    for (shard, bytes) in join_all(calls).await.into_iter().flatten().flatten() {
        let known = largest.entry(shard).or_default();
        *known = bytes.max(*known);
    }
    let size_of = |table| {
        let shards = ledger.shards(table, snapshot)?.into_iter().filter(|shard| shard.batches > 0);
        let sizes = shards.map(|status| {
            let shard = Shard { table, partition: status.partition };
            let unknown = || Error::unavailable(format!("no replica of {shard} has told its size"));
            largest.get(&shard).ok_or_else(unknown)
        });
        Ok((table, sizes.sum::<Result<u64>>()?))
    };
    catalog.tables_in_use().map(|table| size_of(table.id)).collect()
}
