//! What was worked out from a wrong value must not outlive it.
//!
//! Caches, rollups and key directories all over the cluster go by the ledger alone. So a worker that
//! finds wrong rows has the ledger record a [correction](Loss::Correction), which voids them. It
//! mends the rows only afterwards, so that it finds them again should it crash before.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Attempt, Loss, Result, Shard, Snapshot, Span, TableId};
use tallyfold_net::{Method, Purpose, Request};

/// Tells a node that keeps the ledger that answers from a shard may have been wrong.
#[derive(Serialize, Deserialize)]
pub struct Correct(pub Shard);

impl Request for Correct {
    type Reply = ();
    const METHOD: Method = Method { id: 62, purpose: Purpose::Maintenance, cancellable: true };
}

/// Tells such a node that files of a shard are about to count again, although they have missed an erasure.
#[derive(Serialize, Deserialize)]
pub struct Readmit(pub Shard);

impl Request for Readmit {
    /// The shard's batches whose retractions have been erased, which only the ledger still knows.
    type Reply = BTreeSet<Attempt>;
    const METHOD: Method = Method { id: 213, purpose: Purpose::Maintenance, cancellable: true };
}

pub async fn record(ledger: Ledger, Shard { table, partition }: Shard) -> Result<()> {
    record_loss(&ledger, table, |snapshot| Loss::Correction { snapshot, partition }).await
}

/// Nobody can tell which deletions are undone, so every answer over the table names a loss of unknown size.
pub async fn record_readmission(ledger: Ledger, shard: Shard) -> Result<BTreeSet<Attempt>> {
    record_loss(&ledger, shard.table, |snapshot| Loss::Inherited { snapshot, rows: None }).await?;
    let removals = ledger.removals(shard.table);
    let erased = Span::through(removals.state().map_or(Snapshot::EMPTY, |it| it.erased));
    Ok(removals.batches(shard.partition, erased).await?.retracted().collect())
}

async fn record_loss(
    ledger: &Ledger,
    table: TableId,
    loss: impl FnOnce(Snapshot) -> Loss,
) -> Result<()> {
    ledger.newest().await?;
    match ledger.catalog().tables.get(&table) {
        Some(table) => ledger.give_up(table, vec![loss(ledger.applied())]).await.map(drop),
        None => Ok(()),
    }
}
