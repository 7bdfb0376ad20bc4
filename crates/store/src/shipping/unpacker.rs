//! Takes the lacking batches out of a shipped file that cannot be installed.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use tallyfold_model::Result;

use crate::{
    Wanted,
    batch::{Batch, Position},
    folder::Folder,
    segment::Segment,
    source::Source,
};

/// A file's batches, a unit at a time. They are as unproven as any that a peer sends.
pub struct Unpacker {
    folder: Arc<Folder>,
    source: Arc<Source>,
    /// The batches that are not tried, since they are known to be damaged.
    lost: Arc<BTreeSet<Position>>,
    next_unit: usize,
}

impl Unpacker {
    pub(super) fn new(folder: &Arc<Folder>, file: &Arc<Segment>, lost: &[Batch]) -> Result<Self> {
        Ok(Self {
            folder: folder.clone(),
            source: Source::open(folder, file)?,
            lost: Arc::new(lost.iter().map(|batch| batch.id.position()).collect()),
            next_unit: 0,
        })
    }

    /// The copies of the next unit's batches that the shard lacks, each named as the ledger names it.
    /// After the last unit it deletes the file and gives `None`.
    pub async fn next_copies(&mut self) -> Result<Option<Vec<(Wanted, Bytes)>>> {
        let folder = self.folder.clone();
        let source = self.source.clone();
        let lost = self.lost.clone();
        let unit = self.next_unit;
        self.next_unit += 1;
        let unpack = move || {
            let Some(unit) = source.units()?.get(unit) else {
                return folder.delete(&source.segment.path).map(|()| None);
            };
            let stored = source.contents()?.stored(unit.places.clone()).map(|(batch, _)| batch.id);
            let mut wanted = Vec::from_iter(stored.filter(|id| !lost.contains(&id.position())));
            let holdings = folder.holdings.lock();
            wanted.retain(|id| holdings.is_lacking(id));
            drop(holdings);
            let mut found = source.fetch(&wanted)?;
            let copies =
                wanted.into_iter().filter_map(|id| Some((id, found.remove(&id.copy_name())?)));
            Ok(Some(copies.collect()))
        };
        self.folder.around.host.io(unpack).await
    }
}
