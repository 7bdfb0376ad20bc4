//! The *mark*: a file whose name says how far a folder has been erased.
//!
//! An operator may copy old files in, so the mark lists the
//! [fingerprints](SegmentMetadata::fingerprint) of the segments that it vouches for. Any other that
//! is old enough to have removed rows is quarantined. Rows thus depend on the list, so each
//! fingerprint is there twice, and the file has a twin. A list is only ever added to, since one
//! that cannot be read now may be sound.
//!
//! Rows go long before the mark says so. The name of an empty file, the *notice*, says how far they
//! may have. A ledger that goes back gives snapshots out again, so the name of another says in
//! which of its timelines that was. It may forget that timeline altogether, so that file lists
//! where the earlier ones ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
};

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Result, Snapshot};

use crate::{
    folder::Folder, frame::Framing, log, segment::SegmentMetadata, shard_state::ErasureState,
    shipping::INCOMING_SUFFIX,
};

/// The snapshot is in the name, where no flipped bit of data can reach it.
const PREFIX: &str = "erased-";
const NOTICE_PREFIX: &str = "erasing-";
const TIMELINE_ID_PREFIX: &str = "era-";
const TIMELINE_IDS_FORMAT: u8 = 1;
const FINGERPRINT_BYTES: usize = size_of::<u64>();

/// The highest mark among the names of some files.
pub fn last_mark(paths: &[String]) -> Snapshot {
    highest(paths, PREFIX)
}

/// The same of the notices.
pub fn last_notice(paths: &[String]) -> Snapshot {
    highest(paths, NOTICE_PREFIX)
}

/// The timeline and the snapshot that a file's name records, if it is such a one.
fn timeline_id_in(path: &str) -> Option<(u32, Snapshot)> {
    let (timeline_id, removal) = path.rsplit_once(TIMELINE_ID_PREFIX)?.1.split_once('-')?;
    Some((timeline_id.parse().ok()?, Snapshot(removal.parse().ok()?)))
}

/// Raises each timeline to the snapshot that is given for it.
fn include(
    timeline_ids: &mut BTreeMap<u32, Snapshot>,
    more: impl IntoIterator<Item = (u32, Snapshot)>,
) {
    for (timeline_id, reached) in more {
        let known = timeline_ids.entry(timeline_id).or_default();
        *known = reached.max(*known);
    }
}

fn highest(paths: &[String], prefix: &str) -> Snapshot {
    let numbers = paths.iter().filter_map(|path| path.rsplit_once(prefix)?.1.parse().ok());
    numbers.max().map_or(Snapshot::EMPTY, Snapshot)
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
    listed: BTreeSet<u64>,
}

impl Vouchers {
    /// Whether a segment is known to have no row that was removed through that snapshot. A removal
    /// takes rows only from earlier batches.
    pub fn cover(&self, metadata: &SegmentMetadata) -> bool {
        self.clean.0.saturating_sub(1) <= metadata.span.after.0
            || self.listed.contains(&metadata.fingerprint())
    }
}

impl Folder {
    pub fn vouchers(&self, clean: Snapshot) -> Vouchers {
        let paths = self.paths().flat_map(|folder| twins(folder, clean));
        Vouchers { clean, listed: paths.flat_map(|path| self.listed_in(&path)).collect() }
    }

    /// Makes the notice catch up with the ledger's order, which must be done before any rows are stored.
    pub fn give_notice(&self) -> Result<()> {
        let erasing = self.shard_state.lock().erasure().erasing;
        self.record_timeline_ids()?;
        self.raise_notice(erasing)
    }

    pub fn raise_notice(&self, erasing: Snapshot) -> Result<()> {
        let noticed = self.shard_state.lock().erasure.noticed;
        if erasing <= noticed {
            return Ok(());
        }
        let path = |snapshot| format!("{}/{NOTICE_PREFIX}{snapshot}", self.path);
        self.around.host.create(&path(erasing))?;
        self.around.host.sync_folder(&self.path)?;
        // Only the highest counts, so one that stays does no harm.
        let _ = self.delete(&path(noticed));
        let mut shard_state = self.shard_state.lock();
        shard_state.erasure.noticed = shard_state.erasure.noticed.max(erasing);
        Ok(())
    }

    /// See [`crate::Store::timeline_ids`]. A list that cannot be read only makes the shard vouch
    /// for less.
    pub fn timeline_ids(&self, paths: &[String]) -> BTreeMap<u32, Snapshot> {
        let mut timeline_ids = BTreeMap::new();
        for (path, named) in paths.iter().filter_map(|path| Some((path, timeline_id_in(path)?))) {
            include(&mut timeline_ids, [named]);
            include(&mut timeline_ids, self.timeline_ids_listed_in(path).unwrap_or_default());
        }
        timeline_ids
    }

    fn timeline_ids_listed_in(&self, path: &str) -> Option<Vec<(u32, Snapshot)>> {
        let file = self.around.host.read(path).ok()?;
        let list = Framing::new(path, TIMELINE_IDS_FORMAT).payload(&file, 0).ok()??;
        let mut input = Reader::new(list);
        let mut timeline_ids = Vec::new();
        while input.remaining() > 0 {
            timeline_ids
                .push((input.varint().ok()?.try_into().ok()?, Snapshot(input.varint().ok()?)));
        }
        Some(timeline_ids)
    }

    /// Records the timelines that have led to the last removal that is to be erased.
    pub fn record_timeline_ids(&self) -> Result<()> {
        let _alone = self.recording_timeline_ids.lock();
        let shard_state = self.shard_state.lock();
        let ErasureState { ordered, timeline_ids: recorded, .. } = &shard_state.erasure;
        let is_new = |(timeline_id, &end): (&u32, &Snapshot)| {
            end > recorded.get(timeline_id).copied().unwrap_or_default()
        };
        let last =
            ordered.iter().max_by_key(|(_, end)| **end).filter(|_| ordered.iter().any(is_new));
        let Some((&timeline_id, &removal)) = last else { return Ok(()) };
        let (ordered, former) = (ordered.clone(), recorded.get(&timeline_id).copied());
        let is_first = recorded.is_empty();
        drop(shard_state);
        // Format 3 gave no notice, and whoever finds a timeline trusts that there is one.
        if is_first {
            self.raise_notice(removal)?;
        }

        let mut list = Writer::new();
        for (&timeline_id, end) in &ordered {
            list.varint(timeline_id.into());
            list.varint(end.0);
        }
        let path = |removal| format!("{}/{TIMELINE_ID_PREFIX}{timeline_id}-{removal}", self.path);
        let mut file = Vec::new();
        Framing::new(&path(removal), TIMELINE_IDS_FORMAT).append(
            &mut file,
            0,
            &[&list.into_bytes()],
        );
        self.around.host.replace(&path(removal), &file)?;
        // Only the highest counts, so one that stays does no harm.
        if let Some(former) = former.filter(|&former| former < removal) {
            let _ = self.delete(&path(former));
        }
        include(&mut self.shard_state.lock().erasure.timeline_ids, ordered);
        Ok(())
    }

    /// Makes the mark catch up with the account. The trash must just have been emptied, and the
    /// caller must hold the lock of [`Self::span_in_compaction`].
    pub fn mark_erased(self: &Arc<Self>) -> Result<()> {
        let shard_state = self.shard_state.lock();
        let clean = shard_state.erasure().clean;
        if clean <= shard_state.erasure.marked || !shard_state.trash.is_empty() {
            return Ok(());
        }
        let contents = contents(&shard_state.clean_fingerprints());
        drop(shard_state);
        self.record_timeline_ids()?;
        self.tidy_log(true)?;
        let (marks, others): (Vec<_>, Vec<_>) =
            self.files()?.into_iter().partition(|path| path.contains(PREFIX));
        let mut incoming = others.iter().filter(|path| path.ends_with(INCOMING_SUFFIX));
        incoming.try_for_each(|path| self.delete(path))?;
        self.sync_names()?;
        let new = twins(&self.path, clean);
        new.iter().try_for_each(|path| self.around.host.replace(path, &contents))?;
        self.shard_state.lock().erasure.marked = clean;
        marks.iter().filter(|path| !new.contains(path)).try_for_each(|path| self.delete(path))
    }

    /// Adds a new segment to the mark's list, which must be done before it gets its name. The caller
    /// must hold the lock of [`Self::span_in_compaction`].
    pub fn vouch_for(&self, metadata: &SegmentMetadata) -> Result<()> {
        let marked = self.shard_state.lock().erasure.marked;
        if marked <= metadata.span.after {
            return Ok(());
        }
        let paths = twins(&self.path, marked);
        paths.iter().try_for_each(|path| self.add_to_mark(path, &[metadata.fingerprint()]))
    }

    /// Gives each twin of the mark what only the other has, at a start.
    pub fn mend_mark(&self) -> Result<()> {
        let (marked, all) = {
            let shard_state = self.shard_state.lock();
            (shard_state.erasure.marked, shard_state.clean_fingerprints())
        };
        for path in twins(&self.path, marked).iter().filter(|_| marked > Snapshot::EMPTY) {
            let listed = self.listed_in(path);
            let missing = Vec::from_iter(all.iter().copied().filter(|it| !listed.contains(it)));
            self.add_to_mark(path, &missing)?;
        }
        Ok(())
    }

    fn add_to_mark(&self, path: &str, fingerprints: &[u64]) -> Result<()> {
        let mark = match self.around.host.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let all = [&self.shard_state.lock().clean_fingerprints(), fingerprints].concat();
                return Ok(self.around.host.replace(path, &contents(&all))?);
            }
            mark => mark?,
        };
        let end = mark.size()?.next_multiple_of(FINGERPRINT_BYTES as u64);
        mark.write_at(end, &contents(fingerprints))?;
        Ok(mark.sync()?)
    }

    fn listed_in(&self, path: &str) -> BTreeSet<u64> {
        let file = self.around.host.open(path).ok();
        let (contents, _) = file.and_then(|it| log::read_whole(&*it).ok()).unwrap_or_default();
        contents.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
    }
}
