//! The *mark*: a file whose name says how far a folder has been erased.
//!
//! An operator may copy old files in, so the mark lists the [fingerprints](Outline::fingerprint) of the
//! segments that it vouches for. Any other that is old enough to have removed rows is set aside. Rows
//! thus depend on the list, so each fingerprint is there twice, and the file has a twin. A list is only
//! ever added to, since one that cannot be read now may be sound.
//!
//! Rows go long before the mark says so. The name of an empty file, the *notice*, says how far they may have.
//! A ledger that goes back gives snapshots out again, so others say in which of its eras they were.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    sync::Arc,
};

use tallyfold_model::{Result, Snapshot};

use crate::{folder::Folder, log, segment::Outline, shipping::INCOMING_SUFFIX};

/// The snapshot is in the name, where no flipped bit of data can reach it.
const PREFIX: &str = "erased-";
const NOTICE_PREFIX: &str = "erasing-";
const ERA_PREFIX: &str = "era-";
const FINGERPRINT_BYTES: usize = size_of::<u64>();

/// The highest mark among the names of some files.
pub fn last_mark(paths: &[String]) -> Snapshot {
    highest(paths, PREFIX)
}

/// The same of the notices.
pub fn last_notice(paths: &[String]) -> Snapshot {
    highest(paths, NOTICE_PREFIX)
}

/// The same of each era.
pub fn eras(paths: &[String]) -> BTreeMap<u32, Snapshot> {
    let era = |path: &String| path.rsplit_once(ERA_PREFIX)?.1.split_once('-')?.0.parse().ok();
    paths.iter().filter_map(era).map(|era| (era, highest(paths, &era_prefix(era)))).collect()
}

fn era_prefix(era: u32) -> String {
    format!("{ERA_PREFIX}{era}-")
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
        let holdings = self.holdings.lock();
        let (noticed, erasing) = (holdings.erasure.noticed, holdings.erasure().erasing);
        drop(holdings);
        self.record_era()?;
        if erasing <= noticed {
            return Ok(());
        }
        self.raise(NOTICE_PREFIX, noticed, erasing)?;
        let mut holdings = self.holdings.lock();
        holdings.erasure.noticed = holdings.erasure.noticed.max(erasing);
        Ok(())
    }

    /// Records the era of the last removal that is to be erased.
    fn record_era(&self) -> Result<()> {
        let holdings = self.holdings.lock();
        let (era, removal) = holdings.erasure.ordered;
        let recorded = holdings.erasure.eras.get(&era).copied().unwrap_or_default();
        drop(holdings);
        if removal <= recorded {
            return Ok(());
        }
        self.raise(&era_prefix(era), recorded, removal)?;
        let mut holdings = self.holdings.lock();
        let recorded = holdings.erasure.eras.entry(era).or_default();
        *recorded = removal.max(*recorded);
        Ok(())
    }

    /// Puts an empty file with a higher snapshot in its name in the place of another.
    fn raise(&self, prefix: &str, from: Snapshot, to: Snapshot) -> Result<()> {
        let path = |snapshot| format!("{}/{prefix}{snapshot}", self.path);
        self.around.host.create(&path(to))?;
        self.around.host.sync_folder(&self.path)?;
        // Only the highest counts, so one that stays does no harm.
        let _ = self.delete(&path(from));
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
        self.record_era()?;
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
