//! The *mark*: a file whose name says how far a folder has been erased.
//!
//! An operator may copy old files in, so the mark lists the
//! [fingerprints](SegmentMetadata::fingerprint) of the segments that it vouches for. Any other that
//! is old enough to have removed rows is quarantined. Rows thus depend on the list, so each
//! fingerprint is there twice, and the file has a twin. A list is only ever added to, since one
//! that cannot be read now may be sound.

use std::{collections::BTreeSet, io::ErrorKind, sync::Arc};

use tallyfold_model::{Result, Snapshot};

use crate::{
    folder::{Folder, snapshot_in_name},
    log,
    segment::SegmentMetadata,
};

/// The snapshot is in the name, where no flipped bit of data can reach it.
const PREFIX: &str = "erased-";
const FINGERPRINT_BYTES: usize = size_of::<u64>();

/// The highest mark among the names of some files.
pub fn last_mark(paths: &[String]) -> Snapshot {
    paths.iter().filter_map(|path| snapshot_in_name(path, PREFIX)).max().unwrap_or_default()
}

fn twins(folder: &str, marked: Snapshot) -> [String; 2] {
    ["", "twin-"].map(|twin| format!("{folder}/{twin}{PREFIX}{marked}"))
}

fn contents(fingerprints: &[u64]) -> Vec<u8> {
    fingerprints.repeat(2).into_iter().flat_map(u64::to_le_bytes).collect()
}

/// What the mark of some snapshot says, as far as it can be read.
pub struct Vouchers {
    clean: Snapshot,
    pub listed: BTreeSet<u64>,
}

impl Vouchers {
    /// Whether a segment is known to have no row that was removed through that snapshot. A removal
    /// takes rows only from earlier batches.
    pub fn cover(&self, metadata: &SegmentMetadata) -> bool {
        self.clean.0.saturating_sub(1) <= metadata.span.after.0
            || self.listed.contains(&metadata.fingerprint())
    }
}

pub struct Mark {
    folder: Arc<Folder>,
}

impl Mark {
    pub fn new(folder: Arc<Folder>) -> Self {
        Self { folder }
    }

    pub fn vouchers(&self, clean: Snapshot) -> Vouchers {
        let paths = self.folder.paths().flat_map(|folder| twins(folder, clean));
        Vouchers { clean, listed: paths.flat_map(|path| self.listed_in(&path)).collect() }
    }

    /// Replaces the mark by one that says that the folder is `clean` so far, and has these segments.
    pub fn write(&self, clean: Snapshot, fingerprints: &[u64]) -> Result<()> {
        let folder = &self.folder;
        let (files, new) = (folder.files()?, twins(&folder.path, clean));
        new.iter()
            .try_for_each(|path| folder.context.host.replace(path, &contents(fingerprints)))?;
        folder.shard_state.lock().erasure.marked = clean;
        let mut former = files.iter().filter(|path| path.contains(PREFIX) && !new.contains(path));
        former.try_for_each(|path| folder.delete(path))
    }

    /// Adds a new segment to the mark's list, which must be done before it gets its name.
    pub fn vouch_for(&self, metadata: &SegmentMetadata) -> Result<()> {
        let marked = self.folder.shard_state.lock().erasure.marked;
        if marked <= metadata.span.after {
            return Ok(());
        }
        let fingerprints = self.folder.shard_state.lock().fingerprints_of(metadata);
        twins(&self.folder.path, marked).iter().try_for_each(|path| self.add(path, &fingerprints))
    }

    /// Gives each twin of the mark what only the other has, at a start.
    pub fn mend(&self) -> Result<()> {
        let (marked, all) = {
            let shard_state = self.folder.shard_state.lock();
            (shard_state.erasure.marked, shard_state.clean_fingerprints())
        };
        for path in twins(&self.folder.path, marked).iter().filter(|_| marked > Snapshot::EMPTY) {
            let listed = self.listed_in(path);
            let missing = Vec::from_iter(all.iter().copied().filter(|it| !listed.contains(it)));
            self.add(path, &missing)?;
        }
        Ok(())
    }

    fn add(&self, path: &str, fingerprints: &[u64]) -> Result<()> {
        let mark = match self.folder.context.host.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let all =
                    [&self.folder.shard_state.lock().clean_fingerprints(), fingerprints].concat();
                return Ok(self.folder.context.host.replace(path, &contents(&all))?);
            }
            mark => mark?,
        };
        let end = mark.size()?.next_multiple_of(FINGERPRINT_BYTES as u64);
        mark.write_at(end, &contents(fingerprints))?;
        Ok(mark.sync()?)
    }

    fn listed_in(&self, path: &str) -> BTreeSet<u64> {
        let file = self.folder.context.host.open(path).ok();
        let (contents, _) = file.and_then(|it| log::read_whole(&*it).ok()).unwrap_or_default();
        contents.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
    }
}
