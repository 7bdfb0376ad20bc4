//! What release 0.1 (commit 54f7501) stored, where that differs from format 3.
//!
//! Its checkpoint had no seals, offsets or removals, and its index lay in a fjall database.

pub mod segment;

use std::{collections::BTreeMap, panic::catch_unwind, path::Path, sync::Arc};

use bytes::Bytes;
use fjall::{Database, KeyspaceCreateOptions};
use serde::Deserialize;
use tallyfold_ledger::storage::{self, blame};
use tallyfold_model::{
    Error, Result, RetentionWatermark, Shard, Snapshot, Span, TableId, View, ViewId,
};

use crate::{
    format3,
    format4::{TableSpec, index::SYNCED},
    ledger::OldPairs,
};

#[derive(Deserialize)]
pub struct State {
    catalog_version: Snapshot,
    tables: BTreeMap<TableId, (TableId, Snapshot, TableSpec, RetentionWatermark)>,
    views: BTreeMap<ViewId, Arc<View>>,
    core: format3::Core,
}

impl From<State> for format3::State {
    fn from(old: State) -> Self {
        let tables = old.tables.into_values().map(|(id, created, spec, watermark)| {
            let history = format3::History::default();
            (id, format3::Table { id, created, spec, watermark, losses: Vec::new(), history })
        });
        let catalog = format3::Catalog {
            version: old.catalog_version,
            tables: tables.collect(),
            views: old.views,
            ..format3::Catalog::default()
        };
        let (seals, offsets, removals) = Default::default();
        Self { catalog, core: old.core, seals, offsets, removals }
    }
}

/// Release 0.1 kept no TTL buckets for a table without a retention, which can now be given one.
pub fn enrol_unlimited_tables(view: &mut storage::View) -> Result<()> {
    let catalog = view.head.state.definitions.catalog.clone();
    let mut shards = view.head.state.shards.clone();
    for table in catalog.tables.values().filter(|table| table.spec.retention.is_none()) {
        let Some(statuses) = shards.0.get_mut(&table.id) else { continue };
        for (&partition, status) in Arc::make_mut(statuses) {
            let shard = Shard { table: table.id, partition };
            for record in view.records(shard, Span::through(view.head.snapshot())) {
                let entry = record?.entry;
                status.enrol(table.last_watermark_of(entry.snapshot, entry.zone_map.times), &entry);
            }
        }
    }
    view.head.state.shards = shards;
    Ok(())
}

/// The index in a folder: its note of how far it was synced, and all that it has of any table.
pub fn open_index(folder: &Path) -> Result<(Option<Bytes>, OldPairs)> {
    let open = || {
        let database = Database::builder(folder).worker_threads(2).open()?;
        let keyspace = database.keyspace("batches", KeyspaceCreateOptions::default)?;
        fjall::Result::Ok((database, keyspace))
    };
    // Some damage makes fjall's recovery panic, and no damage may keep a node from starting.
    let opened = catch_unwind(open).map_err(|_| Error::corrupt("the ledger's index is damaged"));
    let (database, keyspace) = opened?.map_err(|error| match error {
        fjall::Error::Locked => Error::unavailable("another process has the ledger's index open"),
        error => blame(error),
    })?;
    let note = keyspace.get(SYNCED).map_err(blame)?.map(Bytes::from_owner);
    let pairs = keyspace.range(..SYNCED).map(move |pair| {
        let _stays_open = &database;
        let (key, value) = pair.into_inner().map_err(blame)?;
        Ok((Bytes::from_owner(key), Bytes::from_owner(value)))
    });
    Ok((note, Box::new(pairs)))
}
