//! What was worked out from a wrong value must not outlive it.
//!
//! Caches, rollups and key directories all over the cluster go by the ledger alone. So a worker that
//! finds wrong rows has the ledger record a [correction](Loss::Correction), which voids them. It
//! mends the rows only afterwards, so that it finds them again should it crash before.

use serde::{Deserialize, Serialize};
use tallyfold_ledger::Ledger;
use tallyfold_model::{Loss, Result, Shard};
use tallyfold_net::{Method, Purpose, Request};

/// Tells a node that keeps the ledger that answers from a shard may have been wrong.
#[derive(Serialize, Deserialize)]
pub struct Correct(pub Shard);

impl Request for Correct {
    type Reply = ();
    const METHOD: Method = Method { id: 62, purpose: Purpose::Maintenance, cancellable: true };
}

pub async fn record(ledger: Ledger, Shard { table, partition }: Shard) -> Result<()> {
    ledger.newest().await?;
    let correction = Loss::Correction { snapshot: ledger.applied(), partition };
    match ledger.catalog().tables.get(&table) {
        Some(table) => ledger.give_up(table, vec![correction]).await.map(drop),
        None => Ok(()),
    }
}
