//! Reads the checkpoints of version 0.1, which are converted when a replica first starts on them.
//!
//! Its records are the same as ours, but lay in a fjall database. Its head had no seals or removals, and its
//! tables no losses. Once converted, its batches are sealed like any others.

use std::{collections::BTreeMap, panic::catch_unwind, path::Path, sync::Arc};

use bytes::Bytes;
use fjall::{Database, KeyspaceCreateOptions};
use serde::Deserialize;
use tallyfold_model::{
    Error, Result, RetentionWatermark, Shard, Snapshot, Span, TableId, TableSpec, View, ViewId,
};

use super::{Head, Index, Writes, encode, format3, frame, lsm_index::blame};
use crate::consensus::{LogId, Membership};

const PAGE_PAIRS: usize = 8192;

/// A checkpoint up to the end of its catalog. The rest of its state is laid out as in format 3.
#[derive(Deserialize)]
struct Beginning {
    generation: u64,
    applied: Option<LogId>,
    membership: Membership,
    catalog_version: Snapshot,
    tables: BTreeMap<TableId, (TableId, Snapshot, TableSpec, RetentionWatermark)>,
    views: BTreeMap<ViewId, Arc<View>>,
}

/// The generation of a checkpoint's index, and its head.
pub(super) fn head(bytes: &[u8]) -> Result<(u64, Head)> {
    let (old, rest) =
        postcard::take_from_bytes::<Beginning>(bytes).map_err(|_| frame::unknown_layout())?;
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
    let beginning = encode(&(old.generation, old.applied, old.membership, catalog));
    let no_seals_offsets_or_removals = encode(&[(); 3].map(|()| BTreeMap::<TableId, ()>::new()));
    format3::head(&[&beginning, rest, &no_seals_offsets_or_removals].concat())
}

/// Version 0.1 kept no TTL buckets for a table without a retention, which can now be given one.
pub(super) fn enrol_unlimited_tables(view: &mut super::View) -> Result<()> {
    let catalog = view.head.state.catalog.clone();
    let mut shards = view.head.state.shards.clone();
    for table in catalog.tables.values().filter(|table| table.spec.retention.is_none()) {
        let Some(statuses) = shards.get_mut(&table.id) else { continue };
        for (&partition, status) in Arc::make_mut(statuses) {
            let shard = Shard { table: table.id, partition };
            for record in view.records(shard, Span::through(view.head.snapshot())) {
                let entry = record?.entry;
                status.enrol(table.last_watermark_of(&entry), &entry);
            }
        }
    }
    view.head.state.shards = shards;
    Ok(())
}

/// Copies all of the index in a folder, with its note of how far it was synced.
pub(super) fn import(folder: &Path, into: &dyn Index) -> Result<()> {
    let open = || {
        let database = Database::builder(folder).worker_threads(2).open()?;
        let keyspace = database.keyspace("batches", KeyspaceCreateOptions::default)?;
        fjall::Result::Ok((database, keyspace))
    };
    // Some damage makes fjall's recovery panic, and no damage may keep a node from starting.
    let opened = catch_unwind(open).map_err(|_| Error::corrupt("the ledger's index is damaged"));
    let (_database, keyspace) = opened?.map_err(|error| match error {
        fjall::Error::Locked => Error::unavailable("another process has the ledger's index open"),
        error => blame(error),
    })?;
    let mut pairs = keyspace.iter().map(|pair| {
        let (key, value) = pair.into_inner().map_err(blame)?;
        Ok((Bytes::from_owner(key), Some(Bytes::from_owner(value))))
    });
    loop {
        let page: Writes = pairs.by_ref().take(PAGE_PAIRS).collect::<Result<_>>()?;
        let is_last = page.len() < PAGE_PAIRS;
        into.write(page)?;
        if is_last {
            return Ok(());
        }
    }
}
