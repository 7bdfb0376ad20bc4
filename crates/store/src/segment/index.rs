//! The three frames of a segment's index: its metadata, its directory and its contents.
//!
//! What is known only after the units are coded is written in fixed widths. The index thus has its
//! size from the start, and the units can be written behind the space for it, one at a time.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{
    Attempt, KeySet, Result, RetentionWatermark, Snapshot, Span, WriterId, ZoneMap,
};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{
    batch::{Batch, Listing, Position},
    batch_copy::TrimmedDigest,
    frame::{Framing, OVERHEAD_BYTES},
};

pub const SUFFIX: &str = ".segment";
/// The version of a segment's frames.
const FORMAT: u8 = 5;

/// A segment's frames are valid in any folder of their shard, so its file can be copied to a replica.
/// They are also valid while the file still has a further suffix there.
pub fn framing(path: &str) -> Framing {
    let (folder, name) = path.rsplit_once('/').unwrap_or_default();
    let (shard, _generation) = folder.rsplit_once('-').unwrap_or_default();
    let (span, _suffixes) = name.split_once('.').unwrap_or_default();
    Framing::new(&format!("{shard}/{span}{SUFFIX}"), FORMAT)
}

/// What a node remembers of a segment. Its size does not depend on the number of batches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentMetadata {
    pub span: Span,
    pub zone_map: ZoneMap,
    pub batches: u64,
    /// The sum of its batches' weights. See [`Contents::weights`].
    pub weight: u64,
    /// The snapshot of its last batch.
    pub last_snapshot: Snapshot,
    /// Under a watermark above the first of these some batch has expired, and above the second all
    /// have.
    pub first_expiry: RetentionWatermark,
    pub last_expiry: RetentionWatermark,
    /// For each writer, the first and the last serial among the attempts that it holds.
    serials: BTreeMap<WriterId, (u64, u64)>,
    directory_bytes: u32,
    contents_bytes: u32,
    #[serde(with = "postcard::fixint::le")]
    pub size_bytes: u64,
    #[serde(with = "postcard::fixint::le")]
    pub key_index_buckets: u32,
    #[serde(with = "postcard::fixint::le")]
    pub key_index_checksum: u32,
    pub seal: Seal,
}

/// The hashes of the other parts of an index, which find the changes that a checksum misses.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Seal {
    pub directory: IndexHash,
    pub contents: IndexHash,
    pub key_index: IndexHash,
}

pub type IndexHash = [u8; 8];

pub fn hash_of(bytes: &[u8]) -> IndexHash {
    xxh3_64(bytes).to_le_bytes()
}

impl SegmentMetadata {
    /// The metadata ends with a hash of itself, which is the root of all the hashes in its segment.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let (hashed, hash) = bytes.split_last_chunk()?;
        postcard::from_bytes(hashed).ok().filter(|_| hash_of(hashed) == *hash)
    }

    fn write(&self) -> Vec<u8> {
        let mut bytes = serialize(self);
        bytes.extend(hash_of(&bytes));
        bytes
    }

    /// Whether a scan may pass over a segment and its units by this metadata and this directory,
    /// given that its list of batches is true.
    pub fn follows_from(&self, directory: &[&Unit], contents: &Contents) -> bool {
        let sizes = directory.iter().map(|unit| unit.batches as usize);
        if sizes.clone().sum::<usize>() != contents.stored_order.len() {
            return false;
        }
        let due = Index::new(contents, sizes);
        let numbers =
            |it: &Self| (it.span, it.batches, it.last_snapshot, it.first_expiry, it.last_expiry);
        numbers(self) == numbers(&due.metadata)
            && encloses(&self.zone_map, &due.metadata.zone_map)
            && directory.iter().zip(&due.directory).all(|(unit, due)| {
                unit.snapshots == due.snapshots && encloses(&unit.zone_map, &due.zone_map)
            })
    }

    /// Whether an attempt may be among its batches.
    pub fn may_hold(&self, attempt: Attempt) -> bool {
        let serials = self.serials.get(&attempt.writer);
        serials.is_some_and(|&(first, last)| (first..=last).contains(&attempt.serial))
    }

    /// Tells a segment from any other, since its seal covers all its rows.
    pub fn fingerprint(&self) -> u64 {
        xxh3_64(&serialize(self))
    }

    /// Where the directory and the contents lie in an index whose metadata takes so much.
    pub fn frames_after(&self, metadata_bytes: u64) -> [Range<u64>; 2] {
        let middle = metadata_bytes + u64::from(self.directory_bytes);
        [metadata_bytes..middle, middle..middle + u64::from(self.contents_bytes)]
    }
}

/// An entry of the directory: some batches that are stored together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unit {
    pub batches: u32,
    /// The snapshots of its first and of its last batch.
    pub snapshots: (Snapshot, Snapshot),
    pub zone_map: ZoneMap,
    pub storage: UnitStorage,
    /// Its rows were [verified](crate::source) when it had this hash.
    pub hash: UnitHash,
}

impl Unit {
    /// The snapshots from its first batch through its last.
    pub fn span(&self) -> Span {
        Span { after: self.snapshots.0.previous(), through: self.snapshots.1 }
    }
}

/// The hash of a block's head and body, or of a unit's copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitHash([u8; 16]);

impl UnitHash {
    pub fn of<Part: AsRef<[u8]>>(parts: impl IntoIterator<Item = Part>) -> Self {
        let mut hasher = Xxh3Default::new();
        for part in parts {
            hasher.update(&(part.as_ref().len() as u64).to_le_bytes());
            hasher.update(part.as_ref());
        }
        Self(hasher.digest128().to_le_bytes())
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UnitStorage {
    #[serde(with = "postcard::fixint::le")]
    pub size_bytes: u32,
    /// The length of a block's head, or 0 if the unit is made of copies.
    #[serde(with = "postcard::fixint::le")]
    pub head_bytes: u32,
    /// The checksum of the head, or of all the copies.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    /// A bit for each of the first columns, set if the key index has all the unit's values in it.
    #[serde(with = "postcard::fixint::le")]
    pub indexed_columns: u32,
}

/// The batches of a segment.
pub struct Contents {
    pub listing: Listing,
    /// For each batch, about the memory that coding it takes, in rows of a narrow table.
    pub weights: Vec<u32>,
    /// The positions of the batches in `listing`, in the order in which the units hold them.
    pub stored_order: Vec<u32>,
    /// The digest of each batch that is [partial](Batch::is_partial).
    pub trimmed: BTreeMap<Position, TrimmedDigest>,
}

impl Contents {
    fn write(&self) -> Vec<u8> {
        let mut out = Writer::for_scans();
        self.listing.write(&mut out);
        let batches = self.listing.batches.iter().zip(&self.weights);
        out.counts(&Vec::from_iter(
            batches.map(|(batch, weight)| weight.saturating_sub(batch.rows)),
        ));
        out.counts(&self.stored_order);
        self.trimmed.values().for_each(|digest| digest.write(&mut out));
        out.into_bytes()
    }

    pub fn read(bytes: &[u8]) -> Result<Self> {
        let mut input = Reader::new(bytes);
        let listing = Listing::read(&mut input)?;
        let count = listing.batches.len();
        let excess = input.counts(count, u32::MAX as usize)?;
        let weights =
            listing.batches.iter().zip(excess).map(|(it, more)| it.rows.saturating_add(more));
        let weights = weights.collect();
        let stored_order = input.counts(count, count.saturating_sub(1))?;
        let mut trimmed = BTreeMap::new();
        for batch in listing.batches.iter().filter(|batch| batch.is_partial()) {
            trimmed.insert(batch.id.position(), TrimmedDigest::read(&mut input)?);
        }
        input.finish().map(|()| Self { listing, weights, stored_order, trimmed })
    }

    /// The digest that one of its batches must match, unless the batch is whole.
    pub fn trimmed_digest(&self, batch: &Batch) -> Option<TrimmedDigest> {
        match batch.rows {
            0 if batch.saved_rows > 0 => Some(TrimmedDigest::of_emptied(batch.id.digest)),
            _ => self.trimmed.get(&batch.id.position()).cloned(),
        }
    }

    /// The batches at some places of the stored order, each with its weight.
    pub fn stored(&self, places: Range<usize>) -> impl Iterator<Item = (&Batch, u32)> {
        let positions = self.stored_order[places].iter().map(|&at| at as usize);
        positions.map(|at| (&self.listing.batches[at], self.weights[at]))
    }
}

/// An index while its segment is written.
pub struct Index {
    pub metadata: SegmentMetadata,
    pub directory: Vec<Unit>,
    contents: Vec<u8>,
}

impl Index {
    /// `unit_sizes` says how many batches of the stored order each unit has.
    pub fn new(contents: &Contents, unit_sizes: impl Iterator<Item = usize>) -> Self {
        let mut end = 0;
        let directory = unit_sizes.map(|size| {
            end += size;
            let batches = || contents.stored(end - size..end).map(|(batch, _)| batch);
            let snapshots = || batches().map(|batch| batch.id.snapshot);
            Unit {
                batches: size as u32,
                snapshots: snapshots().min().zip(snapshots().max()).unwrap_or_default(),
                zone_map: zone_map_of(batches()),
                storage: UnitStorage::default(),
                hash: UnitHash::default(),
            }
        });
        let directory: Vec<Unit> = directory.collect();
        let Listing { span, batches } = &contents.listing;
        let expiries = batches
            .iter()
            .map(|it| RetentionWatermark(it.times.map_or(i64::MAX, |times| times.last)));
        let mut serials = BTreeMap::new();
        for Attempt { writer, serial } in batches.iter().map(|batch| batch.id.attempt) {
            let (first, last) = serials.entry(writer).or_insert((serial, serial));
            *first = serial.min(*first);
            *last = serial.max(*last);
        }
        let written_contents = contents.write();
        let metadata = SegmentMetadata {
            span: *span,
            zone_map: zone_map_of(batches.iter()),
            batches: batches.len() as u64,
            weight: contents.weights.iter().map(|&weight| u64::from(weight)).sum(),
            last_snapshot: batches.last().map_or(span.after, |batch| batch.id.snapshot),
            first_expiry: expiries.clone().min().unwrap_or(RetentionWatermark::NONE),
            last_expiry: expiries.max().unwrap_or(RetentionWatermark::NONE),
            serials,
            directory_bytes: (OVERHEAD_BYTES + serialize(&directory).len()) as u32,
            contents_bytes: (OVERHEAD_BYTES + written_contents.len()) as u32,
            size_bytes: 0,
            key_index_buckets: 0,
            key_index_checksum: 0,
            seal: Seal { contents: hash_of(&written_contents), ..Seal::default() },
        };
        Self { metadata, directory, contents: written_contents }
    }

    /// Whether its list reads back as the one against which the rows are verified.
    pub fn lists(&self, contents: &Contents) -> bool {
        Contents::read(&self.contents).is_ok_and(|read| {
            read.listing == contents.listing
                && read.trimmed == contents.trimmed
                && read.stored_order == contents.stored_order
        })
    }

    /// Completes its seal, once all the units are written.
    pub fn seal(&mut self, key_index: &[u8]) {
        self.metadata.seal.directory = hash_of(&serialize(&self.directory));
        self.metadata.seal.key_index = hash_of(key_index);
    }

    pub fn write(&self, framing: Framing) -> Vec<u8> {
        let mut out = Vec::new();
        for payload in [&self.metadata.write(), &serialize(&self.directory), &self.contents] {
            framing.append(&mut out, 0, &[payload]);
        }
        out
    }
}

/// Whether a scan that passes over the one would also pass over the other.
pub fn encloses(outer: &ZoneMap, inner: &ZoneMap) -> bool {
    let has_times = inner.times.is_none_or(|it| outer.times.is_some_and(|own| own.hull(it) == own));
    has_times
        && match (&outer.keys, &inner.keys) {
            (KeySet::Any, _) => true,
            (KeySet::Only(_), KeySet::Any) => false,
            (KeySet::Only(outer), KeySet::Only(inner)) => outer.is_superset(inner),
        }
}

fn zone_map_of<'a>(batches: impl Iterator<Item = &'a Batch>) -> ZoneMap {
    let mut zone_map = ZoneMap::default();
    for batch in batches {
        zone_map.include(&ZoneMap { times: batch.times, ..ZoneMap::default() });
        zone_map.keys.include(&batch.keys);
    }
    zone_map
}

fn serialize(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be serialized")
}

#[cfg(test)]
mod tests {
    use tallyfold_model::{BatchId, Digest, Entry};

    use super::*;

    fn metadata(rows: u32) -> SegmentMetadata {
        let entry = Entry {
            batch: BatchId { producer: "p".into(), seq: 1 },
            snapshot: Snapshot(1),
            attempt: Attempt { writer: WriterId(1), serial: 1 },
            digest: Digest([1; 16]),
            rows,
            zone_map: ZoneMap::default(),
            part: None,
        };
        let batches = Batch::from_entries([entry].iter());
        let listing = Listing { span: Span::through(Snapshot(1)), batches };
        let contents = Contents {
            listing,
            weights: vec![1000],
            stored_order: vec![0],
            trimmed: BTreeMap::new(),
        };
        Index::new(&contents, [1].into_iter()).metadata
    }

    #[test]
    fn a_segment_with_fewer_rows_has_another_fingerprint_even_if_it_is_as_long_and_as_heavy() {
        assert_ne!(metadata(800).fingerprint(), metadata(700).fingerprint());
    }
}
