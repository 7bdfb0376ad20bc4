//! Key directories on the gateway's disk, so that one that restarts fetches only the new keys.
//!
//! Each directory has a [checkpoint](crate::checkpoint) with a blob that describes each run, and beside
//! that a folder with the files of the large runs. "This partition held no other keys than these at that
//! snapshot" stays true for ever, so a checkpoint of any age will do.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_host::Host;
use tallyfold_model::{PartitionId, Result, Snapshot, TableId};
use tallyfold_store::Blobs;

use super::{Directory, Subject, register::Report, run::Run, sources::Inbox};
use crate::{
    checkpoint::{BlobId, Checkpoint, Draft},
    fingerprint::Fingerprinting,
};

const ROOT: &str = "directories";
/// Change this with the encoding of runs. A directory in another is made again.
const ENCODING: [u8; 8] = *b"key runs";

/// What the disk has of one directory.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    encoding: [u8; 8],
    fingerprinting: Fingerprinting,
    registered: BTreeMap<PartitionId, Snapshot>,
    runs: Vec<BlobId>,
}

impl Subject {
    fn folder(&self) -> String {
        match self.last_correction {
            None => format!("{ROOT}/{}-{}", self.table, self.column),
            Some(at) => format!("{ROOT}/{}-{}-{at}", self.table, self.column),
        }
    }

    pub(super) fn folder_of_runs(&self) -> String {
        format!("{ROOT}/{}-{}-runs", self.table, self.column)
    }
}

impl Directory {
    fn checkpoint(&self) -> Checkpoint {
        let host = &self.runs.host;
        Checkpoint::new(host.clone(), Blobs::new(host.clone(), self.subject.folder()))
    }

    /// For a directory that takes the place of one whose keys were no good.
    pub(super) fn ignore_disk(&self) {
        self.stored.set(Mutex::default()).ok();
    }

    /// Has what the disk has arrive in the inbox, if all of it is there. Its merge will find any damage.
    pub(super) async fn restore(self: &Arc<Self>, inbox: &Inbox) -> Option<Manifest> {
        let checkpoint = self.checkpoint();
        let manifest = checkpoint.manifest().await.filter(|it: &Manifest| {
            it.encoding == ENCODING && it.fingerprinting == self.subject.fingerprinting
        })?;
        let mut runs = Vec::new();
        for &blob in &manifest.runs {
            let (description, store) = (checkpoint.blob(blob).await?, self.runs.clone());
            runs.push(self.runs.host.io(move || Run::open(&store, &description)).await.ok()?);
        }
        let report = |(&partition, &through)| (partition, Report { through, ..Report::default() });
        let mut arrivals = inbox.arrivals.lock();
        arrivals.runs.extend(runs);
        arrivals.reports.extend(manifest.registered.iter().map(report));
        Some(manifest)
    }

    /// Writes a checkpoint, if that would spare a restart anything. One task calls this.
    pub(super) async fn save(&self) -> Result<()> {
        let is_kept = self.subject.basis.is_worth_storing() && self.subject.since.is_none();
        let Some(stored) = self.stored.get().filter(|_| is_kept) else {
            return Ok(());
        };
        let (registered, runs) = {
            let register = self.register.lock();
            (register.progress(), register.runs())
        };
        let (mut draft, mut blobs) = (Draft::default(), Vec::new());
        for run in &runs {
            blobs.push(match run.stored_as.get() {
                Some(&blob) => draft.keep(blob),
                None => {
                    let run = run.clone();
                    draft.add(self.runs.host.io(move || run.describe()).await?)
                }
            });
        }
        let fingerprinting = self.subject.fingerprinting;
        let manifest = Manifest { encoding: ENCODING, fingerprinting, registered, runs: blobs };
        // Until its first merge it has less than the disk.
        if !runs.is_empty() && stored.lock().as_ref() != Some(&manifest) {
            self.checkpoint().commit(&manifest, draft).await?;
            runs.iter().zip(&manifest.runs).for_each(|(run, &blob)| _ = run.stored_as.set(blob));
            *stored.lock() = Some(manifest);
        }
        Ok(())
    }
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
