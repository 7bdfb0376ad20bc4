//! A segment of format 3 or 4, or of [release 0.1](crate::format2).
//!
//! ```text
//! file:   index | unit | unit | ... | key index | index again | size of an index: u32
//! index:  metadata | directory of the units | list of the batches
//! unit:   head | body | head again        (a block of tiles)
//!         copy | copy | ...               (batches that do not make a block)
//! ```
//!
//! Format 4 added to the end of each frame of the index: a checksum and hashes of the index to the
//! metadata, a hash of each unit to the directory, and the seqs to the list.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use crc32c::crc32c;
use serde::Deserialize;
use tallyfold_codec::{BatchMetadata, Batches, BlockReader, Reader};
use tallyfold_host::{File, Host};
use tallyfold_model::{Result, RetentionWatermark, Snapshot, Span, WriterId};
use tallyfold_store::import::{Framing, HEADER_BYTES, OVERHEAD_BYTES, mend_unopened, read_whole};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Batch, FORMER_ROOT, Listing, log};
use crate::{format2, format4::ZoneMap};

/// A segment's frames are valid in any folder of their shard.
pub fn framing(name: &str) -> Framing {
    let (folder, file) = name.rsplit_once('/').unwrap_or_default();
    let (shard, _generation) = folder.rsplit_once('-').unwrap_or_default();
    Framing::new(&format!("{FORMER_ROOT}/{shard}/{file}"), 3)
}

#[derive(Deserialize)]
struct Metadata {
    span: Span,
    _zone_map: ZoneMap,
    _batches: u64,
    weight: u64,
    _last_snapshot: Snapshot,
    _expiries: [RetentionWatermark; 2],
    _serials: BTreeMap<WriterId, (u64, u64)>,
    directory_bytes: u32,
    contents_bytes: u32,
}

#[derive(Deserialize)]
struct Unit {
    batches: u32,
    _snapshots: [Snapshot; 2],
    _zone_map: ZoneMap,
    #[serde(with = "postcard::fixint::le")]
    size_bytes: u32,
    /// It is zero if the unit is made of copies.
    #[serde(with = "postcard::fixint::le")]
    head_bytes: u32,
    /// Of the head, or of all the copies.
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
    _indexed_columns: [u8; 4],
}

/// Some batches, each with its copy unless that is damaged.
pub type Copies = Vec<(Batch, Option<Bytes>)>;

/// A segment whose index has been found.
#[derive(Clone)]
pub struct Segment {
    pub path: String,
    pub span: Span,
    framing: Framing,
    /// Its metadata, as it is stored. A segment of release 0.1 has none.
    metadata: Option<Bytes>,
}

/// The payload of the frame at an offset of a file's first index, or else of its second.
fn index_frame(file: &dyn File, framing: Framing, offset: u64) -> Option<Bytes> {
    let in_index = |start: u64| {
        let header = file.read_at(start + offset, HEADER_BYTES).ok()?;
        let frame = file.read_at(start + offset, framing.size(&header, offset)?).ok()?;
        Some(frame.slice_ref(framing.payload(&frame, offset).ok()??))
    };
    in_index(0).or_else(|| {
        let end = file.size().ok()?.checked_sub(4)?;
        let index_bytes = u32::from_le_bytes(*file.read_at(end, 4).ok()?.first_chunk()?);
        in_index(end.checked_sub(index_bytes.into())?)
    })
}

impl Segment {
    /// It is `None` if both copies of the index are damaged. Blocks.
    pub fn find(host: &Host, path: &str, name: &str) -> Result<Option<Self>> {
        let file = host.open(path)?;
        let recent = || {
            let metadata = index_frame(&*file, framing(name), 0)?;
            let span = postcard::from_bytes::<Metadata>(&metadata).ok()?.span;
            Some(Self { path: path.into(), span, framing: framing(name), metadata: Some(metadata) })
        };
        let earliest = || {
            let framing = log::framing(name);
            let listing = Listing::read(&mut Reader::new(&index_frame(&*file, framing, 0)?));
            Some(Self { path: path.into(), span: listing.ok()?.span, framing, metadata: None })
        };
        let mended = || {
            mend_unopened(host, path, None);
            recent()
        };
        Ok(recent().or_else(earliest).or_else(mended))
    }

    /// What the mark of an erasure lists it by. In format 3 two segments of one span could share it.
    pub fn fingerprint(&self) -> Option<u64> {
        let stored = self.metadata.as_ref()?;
        let weight = postcard::from_bytes::<Metadata>(stored).ok()?.weight;
        Some(weight << u32::BITS | u64::from(crc32c(stored)))
    }

    /// Mends small flaws from its parity, if it has any. Blocks.
    pub fn mend(&self, host: &Host) {
        mend_unopened(host, &self.path, self.fingerprint());
    }

    /// It is `None` if both copies of the directory or of the list are damaged. Blocks.
    pub fn open(&self, host: &Host) -> Result<Option<OpenSegment>> {
        let file = host.open(&self.path)?;
        let Some(metadata) = &self.metadata else {
            let whole = Bytes::from(read_whole(&*file)?.0);
            let index = index_frame(&*file, self.framing, 0);
            let read = index.and_then(|index| format2::segment::read(&index, &whole).ok());
            return Ok(
                read.map(|(listing, copies)| OpenSegment { listing, rows: Rows::Copies(copies) })
            );
        };
        Ok(self.read_index(file, metadata))
    }

    fn read_index(&self, file: Arc<dyn File>, stored: &[u8]) -> Option<OpenSegment> {
        let metadata: Metadata = postcard::from_bytes(stored).ok()?;
        let directory_start = (OVERHEAD_BYTES + stored.len()) as u64;
        let contents_start = directory_start + u64::from(metadata.directory_bytes);
        let contents = index_frame(&*file, self.framing, contents_start)?;
        let mut input = Reader::new(&contents);
        let listing = Listing::read(&mut input).ok()?;
        let count = listing.batches.len();
        let _weights = input.counts(count, u32::MAX as usize).ok()?;
        let mut stored_order = input.counts(count, count.saturating_sub(1)).ok()?.into_iter();
        let listing = listing.with_seqs(&mut input).ok()?;

        let directory = index_frame(&*file, self.framing, directory_start)?;
        let (units, hashes): (Vec<Unit>, _) = postcard::take_from_bytes(&directory).ok()?;
        let mut hashes = hashes.as_chunks().0.iter().copied();
        let mut end = contents_start + u64::from(metadata.contents_bytes);
        let placed = units.into_iter().map(|unit| {
            let range = end..end + u64::from(unit.size_bytes);
            end = range.end;
            let members = stored_order.by_ref().take(unit.batches as usize).collect();
            PlacedUnit { unit, range, members, hash: hashes.next() }
        });
        Some(OpenSegment { listing, rows: Rows::Units(file, placed.collect()) })
    }
}

pub struct OpenSegment {
    pub listing: Listing,
    rows: Rows,
}

enum Rows {
    /// One for each batch of the list.
    Copies(Vec<Option<Bytes>>),
    Units(Arc<dyn File>, Vec<PlacedUnit>),
}

struct PlacedUnit {
    unit: Unit,
    range: Range<u64>,
    /// The places of its batches in the segment's list.
    members: Vec<u32>,
    hash: Option<[u8; 16]>,
}

impl OpenSegment {
    /// A list from the log, which stands for a segment that has no rows of its own.
    pub fn without_rows(listing: Listing) -> Self {
        Self { rows: Rows::Copies(vec![None; listing.batches.len()]), listing }
    }

    /// Reads the units that have a wanted batch, one at a time. Blocks.
    pub fn units(&self, is_wanted: impl Fn(&Batch) -> bool) -> impl Iterator<Item = Copies> {
        let batches = &self.listing.batches;
        let (all, units) = match &self.rows {
            Rows::Copies(copies) => {
                (Some(batches.iter().cloned().zip(copies.clone()).collect()), None)
            }
            Rows::Units(file, units) => (None, Some(units.iter().map(move |unit| (file, unit)))),
        };
        all.into_iter().chain(units.into_iter().flatten().filter_map(move |(file, unit)| {
            let members =
                Vec::from_iter(unit.members.iter().map(|&at| batches[at as usize].clone()));
            members.iter().any(&is_wanted).then(|| {
                let mut copies = unit.read(&**file, &members).into_iter().flatten();
                members.into_iter().map(|batch| (batch, copies.next().flatten())).collect()
            })
        }))
    }
}

impl PlacedUnit {
    fn read(&self, file: &dyn File, members: &[Batch]) -> Option<Vec<Option<Bytes>>> {
        let bytes = file.read_at(self.range.start, self.unit.size_bytes as usize).ok()?;
        let is_sound = |part: &&[u8]| crc32c(part) == self.unit.checksum;
        let (parts, mut copies): (Vec<&[u8]>, Vec<_>) = match self.unit.head_bytes as usize {
            0 => {
                let mut input = Reader::new(Some(&bytes[..]).filter(is_sound)?);
                let parts: Vec<_> =
                    members.iter().map(|_| input.bytes().ok()).collect::<Option<_>>()?;
                (parts.clone(), parts.into_iter().map(|it| Some(bytes.slice_ref(it))).collect())
            }
            head_bytes => {
                let (first, rest) = bytes.split_at_checked(head_bytes)?;
                let (body, second) = rest.split_at(rest.len().checked_sub(head_bytes)?);
                let head = [first, second].into_iter().find(is_sound)?;
                let block = BlockReader::untyped(head, Arc::new(bytes.slice_ref(body))).ok()?;
                (vec![head, body], restore_all(&block, members))
            }
        };
        // Only this hash speaks for a trimmed batch. A whole one has its digest.
        if self.hash.is_some_and(|hash| hash != hash_of(&parts)) {
            let trimmed =
                copies.iter_mut().zip(members).filter(|it| it.1.stored_rows < it.1.entry.rows);
            trimmed.for_each(|(copy, _)| *copy = None);
        }
        Some(copies)
    }
}

fn restore_all(block: &Arc<BlockReader>, members: &[Batch]) -> Vec<Option<Bytes>> {
    let restore = |places: Range<usize>| -> Result<Vec<Option<Bytes>>> {
        let metadata = members[places.clone()].iter().map(|batch| BatchMetadata {
            rows: batch.stored_rows as usize,
            times: batch.entry.zone_map.times,
        });
        let mut batches = Batches::new(metadata.collect())?;
        block.restore(&Vec::from_iter(places.clone().zip(0..)), &mut batches)?;
        (0..places.len()).map(|at| Ok(Some(batches.copy(at)?.into()))).collect()
    };
    // A damaged tile must not cost the batches of other tiles.
    let alone = |at| restore(at..at + 1).ok()?.pop()?;
    restore(0..members.len()).unwrap_or_else(|_| (0..members.len()).map(alone).collect())
}

fn hash_of(parts: &[&[u8]]) -> [u8; 16] {
    let mut hasher = Xxh3Default::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes());
        hasher.update(part);
    }
    hasher.digest128().to_le_bytes()
}
