//! What was worked out from a wrong value must not outlive it.
//!
//! Caches, rollups and key directories all over the cluster go by the ledger alone. So a worker that
//! finds wrong rows has the ledger record a [correction](Loss::Correction), which voids them. It
//! mends the rows only afterwards, so that it finds them again should it crash before.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{
    Attempt, KeyFingerprint, Loss, Owners, Result, Shard, Snapshot, Span, TableId, Version,
};
use tallyfold_net::{Method, Purpose, Request};

/// Tells a node that keeps the ledger that answers from a shard may have been wrong.
#[derive(Serialize, Deserialize)]
pub struct Correct(pub Shard);

impl Request for Correct {
    type Reply = ();
    const METHOD: Method = Method { id: 62, purpose: Purpose::Maintenance, cancellable: true };
}

/// Tells such a node that files of a shard are about to count again for these snapshots, although they have missed
/// an erasure.
#[derive(Serialize, Deserialize)]
pub struct Readmit(pub Shard, pub Vec<Span>);

impl Request for Readmit {
    /// When that was recorded, and the shard's batches whose retractions have been erased, which only the ledger
    /// still knows.
    type Reply = (Snapshot, BTreeSet<Attempt>);
    const METHOD: Method = Method { id: 213, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

/// Claims the series keys of those files for their shard, since the erasure may have released them. Each comes
/// with the newest time of its rows.
#[derive(Serialize, Deserialize)]
pub struct ClaimReadmitted(pub Shard, pub Vec<(KeyFingerprint, i64)>);

impl Request for ClaimReadmitted {
    /// Those of each key, which another partition may have claimed meanwhile.
    type Reply = Vec<Owners>;
    const METHOD: Method = Method { id: 217, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V13;
}

pub async fn record(ledger: Ledger, Shard { table, partition }: Shard) -> Result<()> {
    let correction =
        |snapshot| vec![Loss::Correction { snapshot, partition, readmitted: Vec::new() }];
    record_losses(&ledger, table, correction).await.map(drop)
}

/// Nobody can tell which deletions are undone, so every answer over the table names a loss of unknown size.
pub async fn record_readmission(
    ledger: Ledger,
    Readmit(shard, readmitted): Readmit,
) -> Result<(Snapshot, BTreeSet<Attempt>)> {
    let removals = ledger.removals(shard.table);
    // A worker of version 12 may ask too, and then this fails.
    removals.widen_keys(shard).await?;
    let losses = |snapshot| {
        let correction = Loss::Correction { snapshot, partition: shard.partition, readmitted };
        vec![correction, Loss::Inherited { snapshot, rows: None }]
    };
    let recorded = record_losses(&ledger, shard.table, losses).await?;
    let erased = Span::through(removals.state().map_or(Snapshot::EMPTY, |it| it.erased));
    Ok((recorded, removals.batches(shard.partition, erased).await?.retracted().collect()))
}

pub async fn claim(
    ledger: Ledger,
    ClaimReadmitted(shard, keys): ClaimReadmitted,
) -> Result<Vec<Owners>> {
    ledger.newest().await?;
    ledger.claim_stored_keys(shard, keys).await
}

async fn record_losses(
    ledger: &Ledger,
    table: TableId,
    losses: impl FnOnce(Snapshot) -> Vec<Loss>,
) -> Result<Snapshot> {
    ledger.newest().await?;
    match ledger.catalog().tables.get(&table) {
        Some(table) => ledger.give_up(table, losses(ledger.applied())).await,
        None => Ok(ledger.applied()),
    }
}
