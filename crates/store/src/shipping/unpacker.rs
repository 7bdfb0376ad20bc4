//! Takes the lacking batches out of a segment's file that cannot be put to use as it is.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::Result;

use crate::{
    batch::{Batch, Position, Wanted},
    batch_copy::BatchCopy,
    folder::Folder,
    segment_handle::Segment,
    source::Source,
};

/// Why a file is not installed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It does not match its checksums, or cannot be decoded.
    Damaged,
    /// Some batch does not match its digest.
    WrongRows,
    /// It cannot take the place of what the shard has in its span.
    Misfit,
}

/// Whether a batch's copy may count.
pub type CopyTest = Arc<dyn Fn(&Wanted, &BatchCopy) -> bool + Send + Sync>;

/// A file's batches, a unit at a time. They are as unverified as any that a peer sends.
#[derive(Clone)]
pub struct Unpacker {
    folder: Arc<Folder>,
    source: Arc<Source>,
    /// The batches that are not tried, since they are known to be damaged.
    lost: Arc<BTreeSet<Position>>,
    next_unit: usize,
}

impl Unpacker {
    pub(crate) fn new(folder: &Arc<Folder>, file: &Arc<Segment>, lost: &[Batch]) -> Result<Self> {
        Ok(Self {
            folder: folder.clone(),
            source: Source::open(folder, file)?,
            lost: Arc::new(lost.iter().map(|batch| batch.id.position()).collect()),
            next_unit: 0,
        })
    }

    /// The copies of the next unit's batches that the shard lacks, each named as the ledger names it.
    /// After the last unit it deletes the file and gives `None`.
    pub async fn next_copies(&mut self) -> Result<Option<Vec<(Wanted, BatchCopy)>>> {
        let job = self.clone();
        self.next_unit += 1;
        let unpack = move || match job.lacking_in(job.next_unit)? {
            None => job.folder.delete(&job.source.segment.path).map(|()| None),
            copies => Ok(copies),
        };
        self.folder.context.host.io(unpack).await
    }

    /// Verifies all the batches of a unit, which must also pass a test. It blocks.
    pub(crate) fn flaw_in(&self, unit: usize, passes: &CopyTest) -> Result<Option<Flaw>> {
        let source = &self.source;
        let unit = &source.units()?[unit];
        let stored = source.contents()?.stored(unit.places.clone()).map(|(batch, _)| batch);
        let members = Vec::from_iter(stored.enumerate());
        let Ok(copies) = source.restore(unit, &members) else { return Ok(Some(Flaw::Damaged)) };
        for ((_, batch), copy) in members.iter().zip(copies) {
            if !self.folder.is_right(batch, &copy)? {
                return Ok(Some(Flaw::WrongRows));
            } else if !passes(&batch.id, &copy) {
                return Ok(Some(Flaw::Misfit));
            }
        }
        Ok(None)
    }

    /// The copies of a unit's batches that the shard lacks, if there is such a unit. It blocks.
    pub(crate) fn lacking_in(&self, unit: usize) -> Result<Option<Vec<(Wanted, BatchCopy)>>> {
        self.copies_in(unit, |id| self.folder.shard_state.lock().is_lacking(id))
    }

    /// The same of those that pass a test.
    pub(crate) fn copies_in(
        &self,
        unit: usize,
        is_wanted: impl Fn(&Wanted) -> bool,
    ) -> Result<Option<Vec<(Wanted, BatchCopy)>>> {
        let Self { source, lost, .. } = self;
        let Some(unit) = source.units()?.get(unit) else { return Ok(None) };
        let stored = source.contents()?.stored(unit.places.clone()).map(|(batch, _)| batch.id);
        let wanted =
            Vec::from_iter(stored.filter(|id| !lost.contains(&id.position()) && is_wanted(id)));
        let mut found = source.fetch(&wanted)?;
        let copies = wanted.into_iter().filter_map(|id| Some((id, found.remove(&id.copy_name())?)));
        Ok(Some(copies.collect()))
    }
}
