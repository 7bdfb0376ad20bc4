//! Key dictionaries in a checkpoint.
//!
//! A column has two blobs. Its presence changes with every batch, and is small. Its values are
//! written again only when one has been added or forgotten.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, Snapshot, Table};

use super::{
    ColumnKeys, Dictionaries, Form, KeyDictionary, Lineage, State, data_type, presence::Presence,
};
use crate::{
    checkpoint::{BlobId, Checkpoint, Draft},
    worker::summaries::Unsaved,
};

/// A column's entry in the manifest.
#[derive(Serialize, Deserialize)]
pub struct StoredKeys {
    column: usize,
    /// The slots of `presence` are cut for this retention, and mean nothing under another.
    retention: Option<Duration>,
    is_built: bool,
    erasing: Snapshot,
    presence: BlobId,
    /// Absent if the keys are recorded by their fingerprints.
    values: Option<BlobId>,
}

/// Which state of a dictionary a blob holds.
#[derive(Clone, Copy)]
pub struct StoredValues {
    lineage: Lineage,
    version: (u32, usize),
    blob: BlobId,
}

/// The dictionaries' part in a checkpoint that has yet to be committed.
#[derive(Default)]
pub struct DraftKeys {
    pub entries: Vec<StoredKeys>,
    /// A rollup may be stored beside these only if it is numbered by them.
    pub lineages: Vec<Lineage>,
    values: BTreeMap<usize, StoredValues>,
}

impl Dictionaries {
    /// Loads a column, unless one of its blobs is lost or it no longer fits the budget.
    pub async fn restore(&self, table: &Table, checkpoint: &Checkpoint, stored: StoredKeys) {
        let Some(state) = self.read(table, checkpoint, &stored).await else {
            tracing::warn!(shard = %self.shard, stored.column, "a key dictionary must be rebuilt");
            return;
        };
        let values = state.dictionary.as_ref().zip(stored.values);
        let values = values.map(|(it, blob)| StoredValues {
            lineage: it.lineage,
            version: it.version(),
            blob,
        });
        let keys = ColumnKeys::new(self.context.clone(), self.shard, stored.column, state);
        if self.context.dictionaries_bytes.load(Relaxed) > self.context.dictionaries_budget_bytes {
            return;
        }
        keys.is_built.store(stored.is_built, Relaxed);
        let form = if values.is_some() { Form::Numbers } else { Form::Fingerprints };
        self.columns.lock().insert((stored.column, form), Some(Arc::new(keys)));
        self.stored.lock().extend(values.map(|values| (stored.column, values)));
    }

    async fn read(
        &self,
        table: &Table,
        checkpoint: &Checkpoint,
        stored: &StoredKeys,
    ) -> Option<State> {
        if stored.retention != table.spec.retention {
            return None;
        }
        let data_type = data_type(table, stored.column).ok()?;
        let presence = checkpoint.blob(stored.presence).await?;
        let values = match stored.values {
            Some(blob) => Some(checkpoint.blob(blob).await?),
            None => None,
        };
        let lineage = self.new_lineage();
        let erasing = stored.erasing;
        let decode = move || -> Result<State> {
            let dictionary = values.map(|it| KeyDictionary::decode(lineage, &data_type, &it));
            Ok(State {
                dictionary: dictionary.transpose()?.map(Arc::new),
                presence: Presence::decode(&presence)?,
                erasing,
                ..State::default()
            })
        };
        self.context.host.compute(decode).await.ok()
    }

    /// What a checkpoint would spare a restart, and what it would have to encode.
    pub fn unsaved(&self) -> Unsaved {
        let mut unsaved =
            Unsaved { is_changed: self.has_dropped.load(Relaxed), ..Unsaved::default() };
        for (column, keys) in self.all() {
            let state = keys.state.read();
            let changed =
                state.dictionary.as_ref().filter(|it| self.stored_as(column, it).is_none());
            unsaved.include(Unsaved {
                rows: state.unsaved_rows,
                bytes: state.presence.heap_bytes() + changed.map_or(0, |it| it.heap_bytes()),
                is_changed: state.unsaved_rows > 0 || changed.is_some(),
            });
        }
        unsaved
    }

    /// Adds every column to a checkpoint. This keeps a core busy.
    pub fn draft(&self, retention: Option<Duration>, draft: &mut Draft) -> Result<DraftKeys> {
        let mut drafted = DraftKeys::default();
        for (column, keys) in self.all() {
            let is_built = keys.is_built.load(Relaxed);
            // The values are encoded after the presence, so they include all that it refers to.
            let (presence, dictionary, erasing) = {
                let mut state = keys.state.write();
                state.unsaved_rows = 0;
                (draft.add(state.presence.encode()?), state.dictionary.clone(), state.erasing)
            };
            let mut values = None;
            if let Some(dictionary) = dictionary {
                let version = dictionary.version();
                let blob = match self.stored_as(column, &dictionary) {
                    Some(blob) => draft.keep(blob),
                    None => draft.add(dictionary.encode()?),
                };
                values = Some(blob);
                drafted
                    .values
                    .insert(column, StoredValues { lineage: dictionary.lineage, version, blob });
                drafted.lineages.push(dictionary.lineage);
            }
            drafted.entries.push(StoredKeys {
                column,
                retention,
                is_built,
                erasing,
                presence,
                values,
            });
        }
        Ok(drafted)
    }

    pub fn note_committed(&self, drafted: DraftKeys) {
        *self.stored.lock() = drafted.values;
        self.has_dropped.store(false, Relaxed);
    }

    fn stored_as(&self, column: usize, dictionary: &KeyDictionary) -> Option<BlobId> {
        let stored = *self.stored.lock().get(&column)?;
        (stored.lineage == dictionary.lineage && stored.version == dictionary.version())
            .then_some(stored.blob)
    }

    fn all(&self) -> Vec<(usize, Arc<ColumnKeys>)> {
        let columns = self.columns.lock();
        columns.iter().filter_map(|((column, _), keys)| Some((*column, keys.clone()?))).collect()
    }
}
