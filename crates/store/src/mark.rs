//! The *mark*: a file whose name says how far a folder has been erased.
//!
//! An operator may copy old files in, so the mark lists the [fingerprints](Outline::fingerprint) of the
//! segments that it vouches for. Any other that is old enough to have removed rows is set aside. Rows
//! thus depend on the list, so each fingerprint is there twice, and the file has a twin. A list is only
//! ever added to, since one that cannot be read now may be sound.
//!
//! Rows go long before the mark says so. The name of an empty file, the *notice*, says how far they may have.
//! A ledger that goes back gives snapshots out again, so the name of another says in which of its eras
//! that was. It may forget that era altogether, so that file lists where the earlier ones ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
};

use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Result, Snapshot};

use crate::{
    folder::Folder, frame::Framing, holdings::ErasureState, log, segment::Outline,
    shipping::INCOMING_SUFFIX,
};

/// The snapshot is in the name, where no flipped bit of data can reach it.
const PREFIX: &str = "erased-";
const NOTICE_PREFIX: &str = "erasing-";
const ERA_PREFIX: &str = "era-";
const ERAS_FORMAT: u8 = 1;
const FINGERPRINT_BYTES: usize = size_of::<u64>();

/// The highest mark among the names of some files.
pub fn last_mark(paths: &[String]) -> Snapshot {
    highest(paths, PREFIX)
}

/// The same of the notices.
pub fn last_notice(paths: &[String]) -> Snapshot {
    highest(paths, NOTICE_PREFIX)
}

/// The era and the snapshot that a file's name records, if it is such a one.
fn era_in(path: &str) -> Option<(u32, Snapshot)> {
    let (era, removal) = path.rsplit_once(ERA_PREFIX)?.1.split_once('-')?;
    Some((era.parse().ok()?, Snapshot(removal.parse().ok()?)))
}

/// Raises each era to the snapshot that is given for it.
fn include(eras: &mut BTreeMap<u32, Snapshot>, more: impl IntoIterator<Item = (u32, Snapshot)>) {
    for (era, reached) in more {
        let known = eras.entry(era).or_default();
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
    pub fn cover(&self, outline: &Outline) -> bool {
        self.clean.0.saturating_sub(1) <= outline.span.after.0
            || self.listed.contains(&outline.fingerprint())
    }
}

impl Folder {
    pub fn vouchers(&self, clean: Snapshot) -> Vouchers {
        let paths = self.paths().flat_map(|folder| twins(folder, clean));
        Vouchers { clean, listed: paths.flat_map(|path| self.listed_in(&path)).collect() }
    }

    /// Makes the notice catch up with the ledger's order, which must be done before any rows are stored.
    pub fn give_notice(&self) -> Result<()> {
        let erasing = self.holdings.lock().erasure().erasing;
        self.record_eras()?;
        self.raise_notice(erasing)
    }

    fn raise_notice(&self, erasing: Snapshot) -> Result<()> {
        let noticed = self.holdings.lock().erasure.noticed;
        if erasing <= noticed {
            return Ok(());
        }
        let path = |snapshot| format!("{}/{NOTICE_PREFIX}{snapshot}", self.path);
        self.around.host.create(&path(erasing))?;
        self.around.host.sync_folder(&self.path)?;
        // Only the highest counts, so one that stays does no harm.
        let _ = self.delete(&path(noticed));
        let mut holdings = self.holdings.lock();
        holdings.erasure.noticed = holdings.erasure.noticed.max(erasing);
        Ok(())
    }

    /// See [`crate::Store::eras`]. A list that cannot be read only makes the shard vouch for less.
    pub fn eras(&self, paths: &[String]) -> BTreeMap<u32, Snapshot> {
        let mut eras = BTreeMap::new();
        for (path, named) in paths.iter().filter_map(|path| Some((path, era_in(path)?))) {
            include(&mut eras, [named]);
            include(&mut eras, self.eras_listed_in(path).unwrap_or_default());
        }
        eras
    }

    fn eras_listed_in(&self, path: &str) -> Option<Vec<(u32, Snapshot)>> {
        let file = self.around.host.read(path).ok()?;
        let list = Framing::new(path, ERAS_FORMAT).payload(&file, 0).ok()??;
        let mut input = Reader::new(list);
        let mut eras = Vec::new();
        while input.remaining() > 0 {
            eras.push((input.varint().ok()?.try_into().ok()?, Snapshot(input.varint().ok()?)));
        }
        Some(eras)
    }

    /// Records the eras that have led to the last removal that is to be erased.
    pub fn record_eras(&self) -> Result<()> {
        let _alone = self.recording_eras.lock();
        let holdings = self.holdings.lock();
        let ErasureState { ordered, eras: recorded, .. } = &holdings.erasure;
        let is_new =
            |(era, &end): (&u32, &Snapshot)| end > recorded.get(era).copied().unwrap_or_default();
        let last =
            ordered.iter().max_by_key(|(_, end)| **end).filter(|_| ordered.iter().any(is_new));
        let Some((&era, &removal)) = last else { return Ok(()) };
        let (ordered, former) = (ordered.clone(), recorded.get(&era).copied());
        let is_first = recorded.is_empty();
        drop(holdings);
        // Format 3 gave no notice, and whoever finds an era trusts that there is one.
        if is_first {
            self.raise_notice(removal)?;
        }

        let mut list = Writer::new();
        for (&era, end) in &ordered {
            list.varint(era.into());
            list.varint(end.0);
        }
        let path = |removal| format!("{}/{ERA_PREFIX}{era}-{removal}", self.path);
        let mut file = Vec::new();
        Framing::new(&path(removal), ERAS_FORMAT).append(&mut file, 0, &[&list.into_bytes()]);
        self.around.host.replace(&path(removal), &file)?;
        // Only the highest counts, so one that stays does no harm.
        if let Some(former) = former.filter(|&former| former < removal) {
            let _ = self.delete(&path(former));
        }
        include(&mut self.holdings.lock().erasure.eras, ordered);
        Ok(())
    }

    /// Makes the mark catch up with the account. The trash must just have been emptied, and the
    /// caller must hold the lock of [`Self::span_in_compaction`].
    pub fn mark_erased(self: &Arc<Self>) -> Result<()> {
        let holdings = self.holdings.lock();
        let clean = holdings.erasure().clean;
        if clean <= holdings.erasure.marked || !holdings.trash.is_empty() {
            return Ok(());
        }
        let contents = contents(&holdings.clean_fingerprints());
        drop(holdings);
        self.record_eras()?;
        self.tidy_log(true)?;
        let (marks, others): (Vec<_>, Vec<_>) =
            self.files()?.into_iter().partition(|path| path.contains(PREFIX));
        let mut incoming = others.iter().filter(|path| path.ends_with(INCOMING_SUFFIX));
        incoming.try_for_each(|path| self.delete(path))?;
        self.sync_names()?;
        let new = twins(&self.path, clean);
        new.iter().try_for_each(|path| self.around.host.replace(path, &contents))?;
        self.holdings.lock().erasure.marked = clean;
        marks.iter().filter(|path| !new.contains(path)).try_for_each(|path| self.delete(path))
    }

    /// Adds a new segment to the mark's list, which must be done before it gets its name. The caller
    /// must hold the lock of [`Self::span_in_compaction`].
    pub fn vouch_for(&self, outline: &Outline) -> Result<()> {
        let marked = self.holdings.lock().erasure.marked;
        if marked <= outline.span.after {
            return Ok(());
        }
        let paths = twins(&self.path, marked);
        paths.iter().try_for_each(|path| self.add_to_mark(path, &[outline.fingerprint()]))
    }

    /// Gives each twin of the mark what only the other has, at a start.
    pub fn mend_mark(&self) -> Result<()> {
        let (marked, all) = {
            let holdings = self.holdings.lock();
            (holdings.erasure.marked, holdings.clean_fingerprints())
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
                let all = [&self.holdings.lock().clean_fingerprints(), fingerprints].concat();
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
