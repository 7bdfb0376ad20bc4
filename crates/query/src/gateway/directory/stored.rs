//! Key directories on the gateway's disk, so that one that restarts fetches only the new keys.
//!
//! Each directory has a [checkpoint](crate::checkpoint) with a blob for each partition. "This
//! partition held no other keys than these at that snapshot" stays true for ever, so entries of any
//! age can be used together, and a lost one costs a directory refresh of that partition alone.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::{PartitionId, Result, Snapshot, TableId};
use tallyfold_store::Blobs;

use super::Directory;
use crate::{
    checkpoint::{BlobId, Checkpoint, Draft},
    fingerprint,
    tuning::directory::REWRITE_AT_ONE_IN,
};

const ROOT: &str = "directories";

/// What the disk has of one directory.
pub type Manifest = BTreeMap<PartitionId, StoredHolder>;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredHolder {
    registered: Snapshot,
    count: u64,
    fingerprints: BlobId,
}

impl Directory {
    fn checkpoint(&self, host: &Host) -> Checkpoint {
        let folder = match self.last_correction {
            None => format!("{ROOT}/{}-{}", self.table, self.column),
            Some(at) => format!("{ROOT}/{}-{}-{at}", self.table, self.column),
        };
        Checkpoint::new(host.clone(), Blobs::new(host.clone(), folder))
    }

    /// For a directory that takes the place of one whose keys were no good.
    pub(super) fn ignore_disk(&self) {
        self.stored.set(Mutex::default()).ok();
    }

    /// Registers what the disk has, and says which entries could be read.
    pub(super) async fn restore(self: &Arc<Self>, host: &Host) -> Manifest {
        let checkpoint = self.checkpoint(host);
        let mut restored = Manifest::new();
        for (partition, stored) in checkpoint.manifest::<Manifest>().await.unwrap_or_default() {
            // An earlier try may have got this far before it was cancelled.
            if self.register.lock().has(partition, stored.registered, stored.count) {
                restored.insert(partition, stored);
                continue;
            }
            let Some(bytes) = checkpoint.blob(stored.fingerprints).await else { continue };
            let directory = self.clone();
            let note = move || -> Result<()> {
                let values = fingerprint::decode(&bytes)?.into_iter().collect();
                directory.register.lock().note(partition, stored.registered, values);
                Ok(())
            };
            if host.compute(note).await.is_ok() {
                restored.insert(partition, stored);
            }
        }
        restored
    }

    /// Writes a checkpoint, if that would spare a restart anything. One task calls this.
    pub(super) async fn save(&self, host: &Host) -> Result<()> {
        let Some(before) = self.stored.get().map(|stored| stored.lock().clone()) else {
            return Ok(());
        };
        let partitions = self.register.lock().partitions();
        let mut manifest = Manifest::new();
        let mut draft = Draft::default();
        for partition in partitions {
            let stored = match self.change(partition, before.get(&partition)) {
                Change::Keep(stored) => stored,
                Change::Write(registered, values) => {
                    let count = values.len();
                    let bytes = host.compute(move || fingerprint::encode(values.iter())).await;
                    StoredHolder { registered, count, fingerprints: draft.add(bytes.into()) }
                }
            };
            draft.keep(stored.fingerprints);
            manifest.insert(partition, stored);
        }
        if manifest != before {
            self.checkpoint(host).commit(&manifest, draft).await?;
            self.stored.get().expect("it was read above").lock().clone_from(&manifest);
        }
        Ok(())
    }

    fn change(&self, partition: PartitionId, stored: Option<&StoredHolder>) -> Change {
        let register = self.register.lock();
        let registered = register.registered(partition);
        let values = register.values(partition);
        match stored {
            // Keys are only ever added, so an equal count means the same keys.
            Some(&it) if it.count == values.len() => {
                Change::Keep(StoredHolder { registered, ..it })
            }
            Some(&it) if values.len().abs_diff(it.count) * REWRITE_AT_ONE_IN < it.count => {
                Change::Keep(it)
            }
            _ => Change::Write(registered, values.clone()),
        }
    }
}

enum Change {
    Keep(StoredHolder),
    Write(Snapshot, RoaringBitmap),
}

/// Deletes the directories of the tables that fail a test.
pub async fn retain(host: &Host, exists: impl Fn(TableId) -> bool + Send + 'static) -> Result<()> {
    let disk = host.clone();
    let sweep = move || {
        let is_orphan = |name: &String| {
            let table = name.split_once('-').and_then(|(table, _)| table.parse().ok());
            table.is_some_and(|table| !exists(TableId(table)))
        };
        let orphans = Vec::from_iter(disk.list(ROOT)?.into_iter().filter(is_orphan));
        orphans.iter().try_for_each(|name| disk.remove(&format!("{ROOT}/{name}")))?;
        if orphans.is_empty() { Ok(()) } else { disk.sync_folder(ROOT) }
    };
    Ok(host.io(sweep).await?)
}
