//! Erasure: takes removed rows off the disk.
//!
//! A batch stays in its segment's list when it loses some or all of its rows, so replicas go on
//! counting the same batches however far each has come. A *pass* goes like this:
//!
//! 1. Older batches that are still in the log are flushed.
//! 2. Each older segment is searched. One that has removed rows is compacted, and searched again.
//! 3. Replaced files are deleted, and the log is rewritten without its dead copies.
//! 4. The name of a file, the *mark*, records how far the folder is clean.
//!
//! The ledger forgets a removal once every worker has its mark. So from then on nothing may enter a
//! folder that is less clean than the mark says, which [`Erasure`] sees to. An operator may still copy
//! old files in, so the mark lists the segments that it vouches for, and is void beside any other.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    ops::ControlFlow,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_codec::Reader;
use tallyfold_model::{Digest, Result, Snapshot, Span};

use crate::{
    Wanted,
    batch::{Batch, Position},
    folder::Folder,
    holdings::Holdings,
    log::{self, Place},
    removed::Removed,
    segment::{Outline, Segment},
    shipping::INCOMING_SUFFIX,
    source::Source,
};

/// The snapshot is in the name, where no flipped bit of data can reach it.
const MARK_PREFIX: &str = "erased-";
/// The contents are [fingerprints](Outline::fingerprint).
const FINGERPRINT_BYTES: usize = size_of::<u64>();

/// How far a copy of a shard has been erased. Whoever asks another for rows sends its own along.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// It has no row that was removed through this snapshot.
    pub clean: Snapshot,
    /// It has every row that was not removed through this one.
    pub erasing: Snapshot,
}

impl Erasure {
    /// Whether a batch of this snapshot may have lost rows, and then no longer hashes to its digest.
    pub fn may_have_trimmed(self, batch: Snapshot) -> bool {
        batch < self.erasing
    }

    /// What a holder must [suit](crate::Store::suits) to give one batch. A removal takes rows only
    /// from earlier batches, so a later one may come from a holder whose own pass is held up.
    pub fn for_batch(self, batch: Snapshot) -> Self {
        Self { clean: if batch < self.clean { self.clean } else { Snapshot::EMPTY }, ..self }
    }

    /// The digest under which a batch's copy is [put](crate::Store::put), if it comes from a holder
    /// that [suits](crate::Store::suits) this erasure. A batch that has been through a pass goes by
    /// another than the ledger's, so that a late or leftover copy with all its rows never counts.
    pub fn digest_of(self, batch: &Wanted) -> Digest {
        let salt = if batch.snapshot < self.clean { self.clean.0 } else { 0 };
        Digest((u128::from_le_bytes(batch.digest.0) ^ u128::from(salt)).to_le_bytes())
    }
}

/// The highest mark among the names of some files.
pub fn last_mark(paths: &[String]) -> Snapshot {
    paths.iter().filter_map(|path| mark_in(path)).max().unwrap_or_default()
}

fn mark_in(path: &str) -> Option<Snapshot> {
    path.rsplit_once(MARK_PREFIX)?.1.parse().ok().map(Snapshot)
}

impl Folder {
    /// Searches segments until one has to be written anew, or none is left.
    pub fn vet_for_erasure(self: &Arc<Self>) -> Result<()> {
        while !self.removed.is_cancelled() {
            let Some(segment) = self.holdings.lock().next_unvetted() else { break };
            let is_clean = self.is_clean(&segment)?;
            self.holdings.lock().note_vetted(&segment, is_clean);
            if !is_clean {
                break;
            }
        }
        Ok(())
    }

    fn is_clean(self: &Arc<Self>, segment: &Arc<Segment>) -> Result<bool> {
        let holdings = self.holdings.lock();
        let removed = holdings.removed_from(segment.span(), holdings.erasure_goal());
        // The ledger no longer tells which of the expired batches were retracted.
        let mut is_clean = holdings.floor() <= segment.outline.first_expiry;
        drop(holdings);
        if is_clean {
            removed.visit_trimmed(
                &Source::open(self, segment)?,
                |_| true,
                |_, _| {
                    is_clean = false;
                    ControlFlow::Break(())
                },
            )?;
        }
        Ok(is_clean)
    }

    /// How many rows are left of each batch in the log that has fewer than its entry says.
    pub fn rows_left_in_log(
        &self,
        logged: &[(Batch, Place)],
        removed: &Removed,
    ) -> Result<BTreeMap<Position, u32>> {
        let erasure = self.holdings.lock().erasure();
        let mut rows_left = BTreeMap::new();
        for (batch, place) in logged.iter().filter(|it| erasure.may_have_trimmed(it.0.id.snapshot))
        {
            let copy = self.read_committed(batch, place)?;
            let rows = removed.rows_left(batch, &copy)?;
            if rows != batch.rows || rows as usize != Reader::new(&copy).row_count()? {
                rows_left.insert(batch.id.position(), rows);
            }
        }
        Ok(rows_left)
    }

    /// Makes the mark catch up with the account. The trash must just have been emptied, and the
    /// caller must hold the lock of [`Self::span_in_compaction`].
    pub fn mark_erased(self: &Arc<Self>) -> Result<()> {
        let holdings = self.holdings.lock();
        let clean = holdings.erasure().clean;
        if clean <= holdings.erasure.marked || !holdings.trash.is_empty() {
            return Ok(());
        }
        let fingerprints = fingerprints_before(clean, &holdings);
        let contents = Vec::from_iter(fingerprints.flat_map(u64::to_le_bytes));
        drop(holdings);
        self.tidy_log(true)?;
        let host = &self.around.host;
        let paths = host.list(&self.path)?.into_iter().map(|name| format!("{}/{name}", self.path));
        let (marks, others): (Vec<_>, Vec<_>) = paths.partition(|path| path.contains(MARK_PREFIX));
        let mut incoming = others.iter().filter(|path| path.ends_with(INCOMING_SUFFIX));
        incoming.try_for_each(|path| self.delete(path))?;
        self.sync_names()?;
        let mark = self.mark_path(clean);
        host.replace(&mark, &contents)?;
        self.holdings.lock().erasure.marked = clean;
        marks.iter().filter(|&path| *path != mark).try_for_each(|path| self.delete(path))
    }

    /// Adds a new segment to the mark's list, which must be done before it gets its name. The caller
    /// must hold the lock of [`Self::span_in_compaction`].
    pub fn vouch_for(&self, outline: &Outline) -> Result<()> {
        let marked = self.holdings.lock().erasure.marked;
        if marked <= outline.span.after {
            return Ok(());
        }
        let mark = match self.around.host.open(&self.mark_path(marked)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            mark => mark?,
        };
        let end = mark.size()?.next_multiple_of(FINGERPRINT_BYTES as u64);
        mark.write_at(end, &outline.fingerprint().to_le_bytes())?;
        Ok(mark.sync()?)
    }

    /// Whether a mark lists all the segments that could have rows which it says are gone.
    pub fn are_vouched_for(&self, marked: Snapshot, holdings: &Holdings) -> Result<bool> {
        if marked == Snapshot::EMPTY {
            return Ok(true);
        }
        let contents = log::read_whole(&*self.around.host.open(&self.mark_path(marked))?)?;
        let listed = contents.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let listed = BTreeSet::from_iter(listed);
        Ok(fingerprints_before(marked, holdings).all(|it| listed.contains(&it)))
    }

    fn mark_path(&self, marked: Snapshot) -> String {
        format!("{}/{MARK_PREFIX}{marked}", self.path)
    }
}

fn fingerprints_before(marked: Snapshot, holdings: &Holdings) -> impl Iterator<Item = u64> {
    holdings.segments(Span::through(marked)).map(|segment| segment.outline.fingerprint())
}
