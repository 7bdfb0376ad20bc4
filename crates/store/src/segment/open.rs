//! Reads a segment's file. Only bytes that pass their checksum leave here.

use std::{
    collections::BTreeSet,
    io::ErrorKind,
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use crc32c::crc32c;
use tallyfold_codec::{BlockReader, Reader, Storage};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, Result};

use super::{
    Contents, SegmentMetadata, Unit, UnitHash,
    index::{self, IndexHash},
    key_index::{self, KeyIndex},
};
use crate::{
    batch::Batch,
    frame::{Framing, HEADER_BYTES},
};

const TRAILER_BYTES: u64 = size_of::<u32>() as u64;

/// A segment's file, with its metadata read. The rest of its index is read when it is first needed.
pub struct OpenSegment {
    pub metadata: SegmentMetadata,
    frames: Frames,
    /// Where the directory and the contents lie in an index.
    directory_frame: Range<u64>,
    contents_frame: Range<u64>,
    units: OnceLock<Option<Vec<UnitReader>>>,
    contents: OnceLock<Option<Contents>>,
}

/// A file whose bytes, where they cannot be read, are as good as damaged.
#[derive(Clone)]
struct Frames {
    file: Arc<dyn File>,
    size_bytes: u64,
    framing: Framing,
}

impl Frames {
    fn read(&self, range: Range<u64>) -> Option<Bytes> {
        let length = range.end.checked_sub(range.start).filter(|_| range.end <= self.size_bytes)?;
        self.file.read_at(range.start, length as usize).ok()
    }

    /// The payload of the frame at an offset of the index that starts at `index`, and its size.
    fn payload(&self, index: u64, offset: u64) -> Result<Option<(Bytes, u64)>> {
        let start = index.saturating_add(offset);
        let read = |length: usize| self.read(start..start.saturating_add(length as u64));
        let size = read(HEADER_BYTES).and_then(|header| self.framing.size(&header, offset));
        let Some(frame) = size.and_then(read) else { return Ok(None) };
        let payload = self.framing.payload(&frame, offset)?;
        Ok(payload.map(|payload| (frame.slice_ref(payload), frame.len() as u64)))
    }

    /// Where the trailer says that the second index starts.
    fn second_index(&self) -> Option<u64> {
        let end = self.size_bytes.checked_sub(TRAILER_BYTES)?;
        let trailer = self.read(end..self.size_bytes)?;
        end.checked_sub(u32::from_le_bytes(*trailer.first_chunk()?).into())
    }

    /// A frame that `is_true`, from the first index or else from the second.
    fn either(&self, offset: u64, is_true: impl Fn(&[u8]) -> bool) -> Result<Option<(Bytes, u64)>> {
        let from = |index| Ok(self.payload(index, offset)?.filter(|(it, _)| is_true(it)));
        match from(0)? {
            None => self.second_index().map_or(Ok(None), from),
            found => Ok(found),
        }
    }
}

fn is_metadata(payload: &[u8]) -> bool {
    SegmentMetadata::read(payload).is_some()
}

/// A test of whether some bytes have the hash that a seal gives them.
fn has_hash(hash: IndexHash) -> impl Fn(&[u8]) -> bool {
    move |bytes| hash == index::hash_of(bytes)
}

impl OpenSegment {
    /// `None` if the file is gone, or both of its metadata are. An error says nothing of the file's
    /// health: the process may be out of descriptors, or the file of another version.
    pub fn open(host: &Host, path: &str) -> Result<Option<Self>> {
        match host.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => Self::of(file?, path),
        }
    }

    pub fn of(file: Arc<dyn File>, path: &str) -> Result<Option<Self>> {
        let frames = Frames { size_bytes: file.size()?, file, framing: index::framing(path) };
        let found = frames.either(0, is_metadata).map_err(|error| error.at(path))?;
        Ok(found.and_then(|(payload, frame_bytes)| {
            let metadata = SegmentMetadata::read(&payload)?;
            let [directory_frame, contents_frame] = metadata.frames_after(frame_bytes);
            let (units, contents) = Default::default();
            Some(Self { metadata, frames, directory_frame, contents_frame, units, contents })
        }))
    }

    pub fn file(&self) -> &Arc<dyn File> {
        &self.frames.file
    }

    /// Whether the file is as long as its metadata says.
    pub fn has_its_length(&self) -> bool {
        self.metadata.size_bytes == self.frames.size_bytes
    }

    /// Its units, unless both copies of the directory are damaged.
    pub fn units(&self) -> Option<&[UnitReader]> {
        let read = || {
            let is_true = has_hash(self.metadata.seal.directory);
            let (payload, _) = self.frames.either(self.directory_frame.start, is_true).ok()??;
            let mut offset = self.contents_frame.end;
            let mut place = 0;
            let directory: Vec<Unit> = postcard::from_bytes(&payload).ok()?;
            let units = directory.into_iter().map(|unit| {
                let range = offset..offset + u64::from(unit.storage.size_bytes);
                let places = place..place + unit.batches as usize;
                offset = range.end;
                place = places.end;
                UnitReader { frames: self.frames.clone(), range, places, unit }
            });
            let units = units.collect();
            (place as u64 == self.metadata.batches).then_some(units)
        };
        self.units.get_or_init(read).as_deref()
    }

    /// Its batches, unless both copies of their list are damaged.
    pub fn contents(&self) -> Option<&Contents> {
        let read = || {
            let is_true = has_hash(self.metadata.seal.contents);
            let (payload, _) = self.frames.either(self.contents_frame.start, is_true).ok()??;
            let contents = Contents::read(&payload).ok()?;
            (contents.weights.len() as u64 == self.metadata.batches).then_some(contents)
        };
        self.contents.get_or_init(read).as_ref()
    }

    fn key_index(&self) -> Option<Range<u64>> {
        let end = self.metadata.size_bytes.checked_sub(self.contents_frame.end + TRAILER_BYTES)?;
        // A segment whose batches have all been given up has no unit.
        Some(self.units()?.last().map_or(self.contents_frame.end, |unit| unit.range.end)..end)
    }

    /// Its key index, unless that cannot be read.
    pub fn whole_key_index(&self) -> Option<KeyIndex> {
        let sizes = (self.metadata.key_index_buckets, self.units()?.len());
        Some(KeyIndex::read(&self.frames.read(self.key_index()?)?, sizes))
    }

    /// Whether all of its key index is as it was written.
    pub fn has_its_key_index(&self) -> bool {
        self.key_index().and_then(|range| self.frames.read(range)).is_some_and(|bytes| {
            crc32c(&bytes) == self.metadata.key_index_checksum
                && has_hash(self.metadata.seal.key_index)(&bytes)
        })
    }

    /// Whether its metadata and its directory are those that its list of batches calls for, unless
    /// they cannot be read.
    pub fn follows_from_its_list(&self) -> Option<bool> {
        let directory = Vec::from_iter(self.units()?.iter().map(|it| &it.unit));
        Some(self.metadata.follows_from(&directory, self.contents()?))
    }

    /// For each unit, whether it may have one of these values in a column. It is `None` if the key
    /// index is damaged.
    pub fn may_have(&self, column: usize, hashes: &[u64]) -> Option<Vec<bool>> {
        let units = self.units()?;
        let bit = 1u32.checked_shl(column as u32).filter(|_| self.metadata.key_index_buckets > 0);
        let is_unknown = |it: &UnitReader| it.unit.storage.indexed_columns & bit.unwrap_or(0) == 0;
        let mut may_have: Vec<bool> = units.iter().map(is_unknown).collect();
        if may_have.contains(&false) {
            let start = self.key_index()?.start;
            let read = |at: Range<u64>| self.frames.read(start + at.start..start + at.end);
            for &hash in hashes {
                let sizes = (self.metadata.key_index_buckets, units.len());
                key_index::look_up(hash, sizes, read)?
                    .into_iter()
                    .for_each(|it| may_have[it] = true);
            }
        }
        Some(may_have)
    }

    /// Reads everything. It is `None` if the index is lost. Otherwise it says whether there is any
    /// damage, and which batches cannot be read back.
    pub fn check(&self) -> Option<(bool, Vec<Batch>)> {
        let contents = self.contents()?;
        let second = self.frames.second_index();
        let are_both_sound = |offset: u64| {
            let payload = |index| self.frames.payload(index, offset).ok().flatten();
            payload(0).is_some_and(|first| second.and_then(payload) == Some(first))
        };
        let mut is_damaged = !self.has_its_length()
            || ![0, self.directory_frame.start, self.contents_frame.start]
                .into_iter()
                .all(are_both_sound)
            || !self.has_its_key_index();
        let mut lost = Vec::new();
        for unit in self.units()? {
            let (is_unit_damaged, positions) = unit.check();
            let batches: Vec<_> = contents.stored(unit.places.clone()).collect();
            lost.extend(positions.into_iter().map(|at| batches[at].0.clone()));
            is_damaged |= is_unit_damaged;
        }
        Some((is_damaged, lost))
    }
}

/// One unit of an open segment.
#[derive(Clone)]
pub struct UnitReader {
    pub unit: Unit,
    /// The places of its batches in the stored order.
    pub places: Range<usize>,
    frames: Frames,
    range: Range<u64>,
}

impl UnitReader {
    pub fn is_block(&self) -> bool {
        self.unit.storage.head_bytes > 0
    }

    /// A block's head, unless both copies of it are damaged.
    pub fn head(&self) -> Option<Bytes> {
        self.heads().flatten().next()
    }

    fn heads(&self) -> impl Iterator<Item = Option<Bytes>> {
        let length = u64::from(self.unit.storage.head_bytes);
        let starts = [self.range.start, self.range.end.saturating_sub(length)];
        starts.into_iter().map(move |start| self.read_checked(start..start + length))
    }

    /// All of a block's body, unchecked, unless some of it cannot be read.
    pub fn body(&self) -> Option<Bytes> {
        let head_bytes = u64::from(self.unit.storage.head_bytes);
        self.frames.read(self.range.start + head_bytes..self.range.end.checked_sub(head_bytes)?)
    }

    /// The batches of a unit that is not a block, unless it is damaged.
    pub fn copies(&self) -> Option<Vec<Bytes>> {
        let bytes = self.read_checked(self.range.clone())?;
        let mut input = Reader::new(&bytes);
        self.places.clone().map(|_| Some(bytes.slice_ref(input.bytes().ok()?))).collect()
    }

    /// Whether its bytes are those whose rows were verified when it was coded.
    pub fn has_its_hash(&self) -> bool {
        self.hash() == Some(self.unit.hash)
    }

    /// Whether it has now been read, and has other bytes than those.
    pub fn has_another_hash(&self) -> bool {
        self.hash().is_some_and(|hash| hash != self.unit.hash)
    }

    /// Whether both copies of a block's head pass their checksum, and differ all the same.
    pub fn has_unequal_heads(&self) -> bool {
        self.is_block() && self.heads().flatten().collect::<BTreeSet<_>>().len() > 1
    }

    fn hash(&self) -> Option<UnitHash> {
        match self.is_block() {
            true => Some(UnitHash::of([self.head()?, self.body()?])),
            false => self.copies().map(UnitHash::of),
        }
    }

    fn read_checked(&self, range: Range<u64>) -> Option<Bytes> {
        self.frames.read(range).filter(|bytes| crc32c(bytes) == self.unit.storage.checksum)
    }

    /// Whether it has any damage, and the positions of the batches that cannot be read back.
    pub fn check(&self) -> (bool, Vec<usize>) {
        let all_lost = || (true, (0..self.places.len()).collect());
        if !self.is_block() {
            return if self.copies().is_some() { (false, Vec::new()) } else { all_lost() };
        }
        let Some(head) = self.head() else { return all_lost() };
        let on_damage = Box::new(|_| Error::corrupt("a block is damaged"));
        let body = Arc::new(WatchedUnit { unit: self.clone(), on_damage });
        // A head that passes its checksum and does not decode is the same on every replica, which
        // would all give up their copies for one mistake. So that is not counted as damage.
        let block = BlockReader::untyped(&head, body).ok();
        let block = block.filter(|block| block.batches() == self.places.len());
        let damage = block.map(|block| block.check()).unwrap_or_default();
        (damage.is_any || self.heads().any(|head| head.is_none()), damage.lost_batches)
    }
}

/// The body of a block, read from its file as it is needed.
pub struct WatchedUnit {
    pub unit: UnitReader,
    /// See [`Storage::report_damage`].
    pub on_damage: Box<dyn Fn(bool) -> Error + Send + Sync>,
}

impl Storage for WatchedUnit {
    fn read(&self, range: Range<usize>) -> Option<Bytes> {
        let start = self.unit.range.start + u64::from(self.unit.unit.storage.head_bytes);
        self.unit.frames.read(start + range.start as u64..start + range.end as u64)
    }

    fn report_damage(&self, is_essential: bool) -> Error {
        (self.on_damage)(is_essential)
    }
}
