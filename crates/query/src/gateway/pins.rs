//! Lets a query end that takes longer than a step of its tables' retention.
//!
//! The ledger and the workers know only their newest watermark, so a query begins again when rows that it wants
//! expire. Once that has happened twice, it first has one replica of each shard *pin* its rows, and keeps the
//! ledger's counts for itself. Expiry is not held up, and no other query sees those rows.
//!
//! Caches, rollups, key directories and the owners of keys all follow the newest watermark, so such a query does
//! without them. If a replica loses its pin, the query begins once more.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, future::try_join_all};
use tallyfold_ledger::{ShardStatus, Statuses, Transaction};
use tallyfold_model::{PartitionId, Result, Shard, Snapshot, Table, TableId};
use tallyfold_sql::{Fragment, PlannedQuery};

use super::{
    Missing, Shared, directory::Holders, lookups::NamedKeys, run::Run, session::Session,
    shuffle::Lease,
};
use crate::{
    messages::{PinShard, RowWatermark},
    stream::Rows,
};

/// A short query is overtaken once by chance, and is quicker to begin again with all its shortcuts.
pub const OVERTAKINGS_BEFORE_PINS: u32 = 2;

/// What one query has pinned.
#[derive(Default)]
pub struct Pins {
    /// With their shards at its snapshot.
    tables: BTreeMap<TableId, Arc<(Statuses, Lease)>>,
    /// The partitions that it was doing without by then, and what it lacks of them.
    left_out: BTreeSet<PartitionId>,
    missing: Vec<Missing>,
}

impl Pins {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn has(&self, table: &Table) -> bool {
        self.tables.contains_key(&table.id)
    }

    /// See [`Shared::shards`].
    pub fn shards(&self, gateway: &Shared, table: &Table, at: Snapshot) -> Result<Statuses> {
        self.tables.get(&table.id).map_or_else(|| gateway.shards(table, at), |it| Ok(it.0.clone()))
    }

    /// See [`super::Directories::holders`].
    pub fn holders(
        &self,
        gateway: &Shared,
        table: &Table,
        fragment: &Fragment,
        shards: &[ShardStatus],
    ) -> Result<Holders> {
        if self.has(table) {
            Ok(Holders::Any)
        } else {
            gateway.directories.holders(table, &NamedKeys::of(fragment, table), shards)
        }
    }

    /// See [`Run::missing`]. `None` if other partitions have been left out since.
    pub fn missing(&self, left_out: &BTreeSet<PartitionId>) -> Option<Vec<Missing>> {
        (*left_out == self.left_out).then(|| self.missing.clone())
    }

    /// The same rows. The pins last until those are dropped.
    pub fn held_by(&self, rows: Rows) -> Rows {
        if self.is_empty() {
            return rows;
        }
        let pins = self.tables.clone();
        rows.inspect(move |_| {
            let _until_the_rows_are_dropped = &pins;
        })
        .boxed()
    }
}

impl Run<'_> {
    /// Pins all those of a query's tables that have a retention, or none if any partition refuses. A partial answer
    /// goes on without the partitions that its last attempt has left out.
    pub(super) async fn pin_tables(
        &mut self,
        query: &PlannedQuery,
        session: &Session,
        left_out: BTreeSet<PartitionId>,
    ) -> Result<()> {
        let (gateway, mut pins) = (self.gateway, BTreeMap::new());
        let (tree, layout) = (&gateway.tree, &gateway.ledger.layout());
        let asker = (gateway.origin, self.stats.query().serial);
        self.tables.extend(query.fragments.iter().map(|it| &it.table).chain(query.later_tables()));
        self.left_out = left_out.clone();
        let missing = self.missing(session).await?;
        for &id in &self.tables {
            let table = &self.catalog.tables[&id];
            if table.spec.retention.is_none() || Transaction::is_pending(id) {
                continue;
            }
            let (shards, lease) =
                (gateway.shards(table, self.snapshot)?, Lease::take(tree, self.deadline));
            let holders = &lease.holders;
            let pin = |status: &ShardStatus| {
                let (shard, through) =
                    (Shard { table: id, partition: status.partition }, status.changed);
                let (batches, watermark) = (status.batches, RowWatermark::of(table));
                let request = PinShard {
                    ticket: lease.ticket,
                    query: asker,
                    shard,
                    through,
                    batches,
                    watermark,
                };
                async move {
                    let ((), edge) = tree.ask_holder(layout, shard, through, &request).await?;
                    Result::<_>::Ok(holders.lock().insert(shard.partition, edge.child))
                }
            };
            let reached = shards.iter().filter(|it| !left_out.contains(&it.partition));
            try_join_all(Vec::from_iter(reached.map(pin))).await?;
            pins.insert(id, Arc::new((shards, lease)));
        }
        self.may_cache &= pins.is_empty();
        self.pins = Pins { tables: pins, left_out, missing };
        Ok(())
    }
}
