//! A segment that is open for reading. Whoever meets damage in it reports that, and so sets off repair.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tallyfold_codec::{BatchMetadata, Batches, BlockReader, Storage};
use tallyfold_model::{Error, Result};

use crate::{
    BatchCopy, Wanted,
    batch::{Batch, CopyName},
    folder::Folder,
    segment::{Contents, OpenSegment, Segment, UnitReader, WatchedUnit},
};

pub struct Source {
    pub folder: Arc<Folder>,
    pub segment: Arc<Segment>,
    pub open: OpenSegment,
}

impl Source {
    pub fn open(folder: &Arc<Folder>, segment: &Arc<Segment>) -> Result<Arc<Self>> {
        let open = segment.open(&folder.around.host)?.ok_or_else(|| folder.lose(segment))?;
        Ok(Arc::new(Self { folder: folder.clone(), segment: segment.clone(), open }))
    }

    pub fn units(&self) -> Result<&[UnitReader]> {
        self.open.units().ok_or_else(|| self.folder.lose(&self.segment))
    }

    pub fn contents(&self) -> Result<&Contents> {
        self.open.contents().ok_or_else(|| self.folder.lose(&self.segment))
    }

    /// For each unit, whether it may have one of these values in a column, if the key index can tell.
    pub fn may_have(&self, column: usize, hashes: &[u64]) -> Option<Vec<bool>> {
        let may_have = self.has_its_key_index().then(|| self.open.may_have(column, hashes));
        may_have.flatten().or_else(|| {
            self.report_damage(false);
            None
        })
    }

    /// The key index is hashed once in an incarnation, and for each lookup once its file is in
    /// doubt.
    fn has_its_key_index(&self) -> bool {
        let is_key_index_hashed = &self.segment.is_key_index_hashed;
        if is_key_index_hashed.load(Relaxed)
            && self.folder.shard_state.lock().is_sound(&self.segment)
        {
            return true;
        }
        let is_true = self.open.has_its_key_index();
        is_key_index_hashed.store(is_true, Relaxed);
        is_true
    }

    /// The head of a block, and its body, which is read as it is needed.
    pub fn block(self: &Arc<Self>, unit: &UnitReader) -> Result<(Bytes, Arc<dyn Storage>)> {
        let head = unit.head().ok_or_else(|| self.report_damage(true))?;
        let source = self.clone();
        let on_damage = Box::new(move |is_essential| source.report_damage(is_essential));
        Ok((head, Arc::new(WatchedUnit { unit: unit.clone(), on_damage })))
    }

    pub fn copies(&self, unit: &UnitReader) -> Result<Vec<Bytes>> {
        unit.copies().ok_or_else(|| self.report_damage(true))
    }

    /// Damage seldom comes alone, and finding it all spares a failed query for each. A segment that
    /// already awaits its rewrite is searched again only if rows are at stake.
    pub fn report_damage(&self, is_essential: bool) -> Error {
        if is_essential || self.folder.shard_state.lock().is_sound(&self.segment) {
            self.folder.check_segment(&self.segment);
        }
        self.folder.damaged()
    }

    /// Those of the wanted batches that it can give, each as the bytes that it was put as. One that
    /// shares a block with wider batches has their further columns too, which are NULL.
    pub fn fetch(self: &Arc<Self>, wanted: &[Wanted]) -> Result<BTreeMap<CopyName, BatchCopy>> {
        let contents = self.contents()?;
        let batches = &contents.listing.batches;
        let mut is_wanted = vec![false; batches.len()];
        for id in wanted {
            let found = batches.binary_search_by_key(&id.position(), |batch| batch.id.position());
            found.into_iter().for_each(|at| is_wanted[at] = true);
        }
        let mut found = BTreeMap::new();
        for unit in self.units()? {
            let stored = contents.stored_order[unit.places.clone()].iter().enumerate();
            let stored = stored.filter(|(_, at)| is_wanted[**at as usize]);
            let members: Vec<_> =
                stored.map(|(place, &at)| (place, &batches[at as usize])).collect();
            if members.is_empty() {
                continue;
            }
            let restore = |members: &[(usize, &Batch)]| {
                let names = members.iter().map(|(_, batch)| batch.id.copy_name());
                self.restore(unit, members).map(|copies| Vec::from_iter(names.zip(copies)))
            };
            // A damaged tile must not cost the batches of other tiles.
            let alone = |member| restore(&[member]).unwrap_or_default();
            found.extend(match restore(&members) {
                Ok(copies) => copies,
                Err(_) if members.len() == 1 => Vec::new(),
                Err(_) => members.iter().copied().flat_map(alone).collect(),
            });
        }
        Ok(found)
    }

    /// Some batches of a unit, each given with its place there.
    pub fn restore(
        self: &Arc<Self>,
        unit: &UnitReader,
        members: &[(usize, &Batch)],
    ) -> Result<Vec<BatchCopy>> {
        let contents = self.contents()?;
        let copy = |batch, bytes| BatchCopy { bytes, trimmed: contents.trimmed_digest(batch) };
        if !unit.is_block() {
            let copies = self.copies(unit)?;
            return Ok(members
                .iter()
                .map(|&(place, it)| copy(it, copies[place].clone()))
                .collect());
        }
        let (head, body) = self.block(unit)?;
        let mut batches = Batches::new(members.iter().map(|(_, it)| metadata_of(it)).collect())?;
        let pairs: Vec<_> = members.iter().map(|&(place, _)| place).zip(0..).collect();
        BlockReader::untyped(&head, body)?.restore(&pairs, &mut batches)?;
        members.iter().zip(0..).map(|(&(_, it), at)| Ok(copy(it, copy_of(&batches, at)?))).collect()
    }
}

pub fn metadata_of(batch: &Batch) -> BatchMetadata {
    BatchMetadata { rows: batch.rows as usize, times: batch.times }
}

pub fn copy_of(batches: &Batches, at: usize) -> Result<Bytes> {
    Ok(batches.copy(at)?.into_boxed_slice().into())
}
