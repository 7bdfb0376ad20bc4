//! A segment that is open for reading. Whoever meets damage in it reports that, and so sets off repair.
//!
//! A checksum shows only that bytes are as they were written, and a value may have gone wrong before.
//! So each unit is decoded and verified against its batches' digests when it is written, and the segment
//! keeps a hash of its bytes. Each incarnation checks that hash before the unit's first use. If it fails,
//! the batches are verified one by one, and those that fail are *corrupt*: lacking, like damaged ones.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use tallyfold_codec::{BatchMetadata, Batches, BlockReader, Storage};
use tallyfold_model::{Error, Result};

use crate::{
    batch::{Batch, CopyName, Wanted},
    batch_copy::BatchCopy,
    folder::Folder,
    segment::{Contents, OpenSegment, UnitReader, WatchedUnit},
    segment_handle::{KeptOpen, Segment},
};

/// A file that has been removed or replaced behind the node's back is noticed after so many lookups.
const LOOKUPS_AN_OPENING: u32 = 256;
/// What a file that is kept open is taken to weigh, which also bounds their number.
const OPEN_FILE_BYTES: usize = 32 << 10;
const OPEN_UNIT_BYTES: usize = 512;

pub struct Source {
    pub folder: Arc<Folder>,
    pub segment: Arc<Segment>,
    pub open: Arc<OpenSegment>,
}

impl Source {
    pub fn open(folder: &Arc<Folder>, segment: &Arc<Segment>) -> Result<Arc<Self>> {
        let open = segment.open(&folder.context.host)?.ok_or_else(|| lose(folder, segment))?;
        Ok(Arc::new(Self { folder: folder.clone(), segment: segment.clone(), open: open.into() }))
    }

    /// The same for a lookup, which would spend longer on the segment's directory than on its rows. So the
    /// file stays open for the next few, while there is memory for that and no doubt about it.
    pub fn open_for_lookup(folder: &Arc<Folder>, segment: &Arc<Segment>) -> Result<Arc<Self>> {
        let is_sound = folder.shard_state.lock().is_sound(segment);
        let mut kept = segment.open_for_lookups.lock();
        kept.take_if(|it| !is_sound || it.uses == LOOKUPS_AN_OPENING);
        if let Some(KeptOpen { open, uses, .. }) = &mut *kept {
            *uses += 1;
            let (folder, segment, open) = (folder.clone(), segment.clone(), open.clone());
            return Ok(Arc::new(Self { folder, segment, open }));
        }
        drop(kept);
        let (source, mut allowance) =
            (Self::open(folder, segment)?, folder.context.lookups.clone());
        let bytes = OPEN_FILE_BYTES + source.units()?.len() * OPEN_UNIT_BYTES;
        if is_sound
            && allowance.has_room_for(bytes)
            && let Ok(_descriptor) = folder.context.open_segments.clone().try_acquire_owned()
        {
            let kept =
                KeptOpen { open: source.open.clone(), uses: 0, _allowance: allowance, _descriptor };
            *segment.open_for_lookups.lock() = Some(kept);
        }
        Ok(source)
    }

    pub fn units(&self) -> Result<&[UnitReader]> {
        self.open.units().ok_or_else(|| lose(&self.folder, &self.segment))
    }

    pub fn contents(&self) -> Result<&Contents> {
        self.open.contents().ok_or_else(|| lose(&self.folder, &self.segment))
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
        Ok((head, Arc::new(self.body(unit))))
    }

    pub fn body(self: &Arc<Self>, unit: &UnitReader) -> WatchedUnit {
        let source = self.clone();
        let on_damage = Box::new(move |is_essential| source.report_damage(is_essential));
        WatchedUnit { unit: unit.clone(), on_damage }
    }

    pub fn copies(&self, unit: &UnitReader) -> Result<Vec<Bytes>> {
        unit.copies().ok_or_else(|| self.report_damage(true))
    }

    /// Damage seldom comes alone, and finding it all spares a failed query for each. A segment that
    /// already awaits its rewrite is searched again only if rows are at stake.
    pub fn report_damage(&self, is_essential: bool) -> Error {
        if is_essential || self.folder.shard_state.lock().is_sound(&self.segment) {
            let _ = check_segment(&self.folder, &self.segment);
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

    /// Fails unless a scan may read the batches of a unit that it takes, and the totals of their tiles.
    pub fn verify_unit(self: &Arc<Self>, at: usize, takes: impl Fn(&Batch) -> bool) -> Result<()> {
        match self.verify_rows(at, takes)? {
            Bytewise::Altered => Err(self.folder.damaged()),
            Bytewise::Unsuspected => Ok(()),
        }
    }

    /// Fails unless the batches of a unit that a reader takes have the rows that were saved.
    pub fn verify_rows(
        self: &Arc<Self>,
        at: usize,
        takes: impl Fn(&Batch) -> bool,
    ) -> Result<Bytewise> {
        let Self { folder, segment, .. } = &**self;
        let unit = &self.units()?[at];
        if segment.verified_units.lock().contains(&at) {
            return Ok(Bytewise::Unsuspected);
        }
        if unit.has_its_hash() {
            segment.verified_units.lock().insert(at);
            return Ok(Bytewise::Unsuspected);
        }
        let (is_damaged, _) = unit.check();
        // A read may have failed just once, so the hash is tried again. An altered head makes sound
        // parts of its body look damaged.
        let is_altered = !is_damaged && unit.has_another_hash() || unit.has_unequal_heads();
        if is_damaged {
            self.report_damage(false);
        }

        let batches = self.contents()?.stored(unit.places.clone()).map(|(batch, _)| batch);
        let mut members = Vec::from_iter(batches.enumerate());
        // The batches of a damaged tile are verified once they can be read again.
        members.retain(|(_, batch)| !is_damaged || takes(batch));
        let wrong = self.wrong_among(unit, &members, is_altered)?;
        let is_wrong_taken = wrong.iter().any(takes);
        if wrong.is_empty() && !is_damaged && !is_altered {
            segment.verified_units.lock().insert(at);
        }
        self.mark_corrupt(wrong)?;
        if is_altered && folder.shard_state.lock().is_sound(segment) {
            folder.report(&segment.path, |shard_state| shard_state.mark_damaged(segment, []));
            folder.discard_summaries()?;
        }
        match is_altered {
            _ if is_wrong_taken => Err(folder.damaged()),
            true => Ok(Bytewise::Altered),
            false => Ok(Bytewise::Unsuspected),
        }
    }

    /// If a unit that `is_altered` cannot be decoded, all its batches are wrong.
    fn wrong_among(
        self: &Arc<Self>,
        unit: &UnitReader,
        members: &[(usize, &Batch)],
        is_altered: bool,
    ) -> Result<Vec<Batch>> {
        let copies = match members {
            [] => Vec::new(),
            _ => match self.restore(unit, members) {
                Err(_) if is_altered => return Ok(members.iter().map(|it| it.1.clone()).collect()),
                copies => copies?,
            },
        };
        let mut wrong = Vec::new();
        for (&(_, batch), copy) in members.iter().zip(copies) {
            if !self.folder.is_right(batch, &copy)? {
                wrong.push(batch.clone());
            }
        }
        Ok(wrong)
    }

    /// Makes some batches of the segment lacking, although their checksums hold.
    fn mark_corrupt(&self, mut wrong: Vec<Batch>) -> Result<()> {
        let segment = &self.segment;
        let mut corrupt = segment.corrupt.lock();
        wrong.retain(|batch| !corrupt.contains(batch));
        corrupt.extend_from_slice(&wrong);
        drop(corrupt);
        if wrong.is_empty() {
            return Ok(());
        }
        self.folder.report(&segment.path, |shard_state| shard_state.mark_damaged(segment, wrong));
        // A summary may have taken them in since their verification.
        self.folder.discard_summaries()
    }

    /// Compares the units with their hashes again, which finds what a checksum misses.
    pub fn check_hashes(self: &Arc<Self>) -> Result<()> {
        for (at, unit) in self.units()?.iter().enumerate() {
            if unit.has_its_hash() {
                self.segment.verified_units.lock().insert(at);
            } else {
                self.segment.verified_units.lock().remove(&at);
                self.verify_rows(at, |_| true)?;
            }
        }
        Ok(())
    }
}

/// What is known of a unit's bytes, beyond its rows.
pub enum Bytewise {
    Unsuspected,
    /// They pass their checksums and are not those that were verified, so its totals may be wrong.
    Altered,
}

/// Quarantines a segment whose file or index cannot be read, and returns the error for its
/// reader.
pub fn lose(folder: &Folder, segment: &Arc<Segment>) -> Error {
    if !folder.shard_state.lock().is_current(segment) {
        return folder.overtaken();
    }
    folder.report(&segment.path, |shard_state| shard_state.quarantine_segment(segment));
    folder.damaged()
}

/// Reads all of a segment, and reports what is damaged. It fails if the file does not open.
pub fn check_segment(folder: &Folder, segment: &Arc<Segment>) -> Result<()> {
    match segment.open(&folder.context.host)?.and_then(|open| open.check()) {
        None => drop(lose(folder, segment)),
        Some((true, lost)) => {
            folder.report(&segment.path, |shard_state| shard_state.mark_damaged(segment, lost))
        }
        Some((false, _)) => {}
    }
    Ok(())
}

pub fn metadata_of(batch: &Batch) -> BatchMetadata {
    BatchMetadata { rows: batch.rows as usize, times: batch.times }
}

pub fn copy_of(batches: &Batches, at: usize) -> Result<Bytes> {
    Ok(batches.copy(at)?.into_boxed_slice().into())
}
