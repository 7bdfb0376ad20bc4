//! A segment's key index: which units have a series with a given value, such as a meter's id.
//!
//! ```text
//! the offset of each bucket, and of the end: u32 | bucket | bucket | ...
//! bucket:  checksum: u32 | the size of each family | sorted entries, each a fingerprint and a family
//! ```
//!
//! A *family* is some neighbouring units with mostly the same keys, as the blocks of one topic are.
//! Their keys are listed once for all of them.
//!
//! A lookup reads two offsets and one bucket, however large the segment is. It may name a family that
//! lacks the value, about once in a hundred lookups, and never leaves out one that has it.

use std::{collections::HashSet, num::Wrapping, ops::Range};

use bytes::Bytes;
use crc32c::crc32c_append;
use tallyfold_codec::{Reader, Writer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const ENTRIES_PER_BUCKET: usize = 512;
/// Units are compared by one key in so many, if they have enough of those.
const SAMPLED_EVERY: u64 = 64;
const FEWEST_SAMPLES: usize = 16;
/// A segment of at most so many units does without an index that would have more than so many keys, and one
/// for every so many of its bytes. A lookup then reads the labels of each unit.
const FEW_UNITS: usize = 4;
const MANY_KEYS: usize = 1 << 16;
const BYTES_PER_KEY: u64 = 48;
const WORD_BYTES: usize = size_of::<u32>();

fn bucket_of(hash: u64, buckets: u32) -> u32 {
    (((hash >> 32) * u64::from(buckets)) >> 32) as u32
}

/// The first entry that a hash can have. Its family is added to that.
fn first_entry(hash: u64, families: usize) -> i64 {
    i64::from(hash as u16) * families as i64
}

/// The keys of a segment that is being written.
#[derive(Default)]
pub struct Keys {
    /// Each hash, with its family.
    hashes: Vec<(u64, u32)>,
    /// How many units each family has.
    families: Vec<u32>,
    /// Some keys of the last family's first unit.
    samples: HashSet<u64>,
    /// All keys of the last family, once it has two units.
    shared: HashSet<u64>,
}

impl Keys {
    /// Adds the hashes of the next unit.
    pub fn push_unit(&mut self, mut hashes: Vec<u64>) {
        let samples =
            HashSet::from_iter(hashes.iter().copied().filter(|hash| hash % SAMPLED_EVERY == 0));
        let (common, most) =
            (samples.intersection(&self.samples).count(), samples.len().max(self.samples.len()));
        if common < FEWEST_SAMPLES.max(most - most / 8) {
            self.families.push(0);
            (self.samples, self.shared) = (samples, HashSet::new());
        }
        let family = self.families.len() as u32 - 1;
        let units = &mut self.families[family as usize];
        *units += 1;
        if *units == 2 {
            self.shared =
                self.hashes.iter().rev().take_while(|it| it.1 == family).map(|it| it.0).collect();
        }
        if *units >= 2 {
            hashes.retain(|&hash| self.shared.insert(hash));
        }
        self.hashes.extend(hashes.into_iter().map(|hash| (hash, family)));
    }

    /// Each key's bucket and entry.
    fn entries(&self, buckets: u32) -> impl Iterator<Item = (u32, i64)> {
        self.hashes.iter().map(move |&(hash, family)| {
            (bucket_of(hash, buckets), first_entry(hash, self.families.len()) + i64::from(family))
        })
    }
}

/// The number of buckets and the bytes of the index for units that take `units_bytes`.
pub fn write(keys: &Keys, units_bytes: u64) -> (u32, Vec<u8>) {
    let (count, units) = (keys.hashes.len(), keys.families.iter().sum::<u32>() as usize);
    let is_dear = count > MANY_KEYS && count as u64 * BYTES_PER_KEY > units_bytes;
    if count == 0 || units == 1 || units <= FEW_UNITS && is_dear {
        return (0, Vec::new());
    }
    let buckets = count.div_ceil(ENTRIES_PER_BUCKET) as u32;
    let mut entries = vec![Vec::new(); buckets as usize];
    keys.entries(buckets).for_each(|(bucket, entry)| entries[bucket as usize].push(entry));
    let mut families = Writer::for_scans();
    families.varint(keys.families.len() as u64);
    families.counts(&keys.families);
    let mut offsets = vec![(buckets + 1) * WORD_BYTES as u32];
    let mut body = Vec::new();
    for (bucket, mut entries) in (0..).zip(entries) {
        entries.sort_unstable();
        let mut out = families.clone();
        out.varint(entries.len() as u64);
        out.quick_ints(&entries);
        let bytes = out.into_bytes();
        body.extend(crc32c_append(bucket, &bytes).to_le_bytes());
        body.extend(bytes);
        offsets.push(offsets[0] + body.len() as u32);
    }
    (buckets, offsets.into_iter().flat_map(u32::to_le_bytes).chain(body).collect())
}

/// The units that may have a value with this hash, or `None` if the index is damaged.
pub fn look_up(
    hash: u64,
    (buckets, units): (u32, usize),
    read: impl Fn(Range<u64>) -> Option<Bytes>,
) -> Option<Vec<usize>> {
    let Bucket { families, entries } = Bucket::read(bucket_of(hash, buckets), units, read)?;
    let first = first_entry(hash, families.len());
    let found = entries
        .into_iter()
        .map(|it| it.wrapping_sub(first) as usize)
        .filter(|&it| it < families.len());
    let start_of = |family: usize| families[..family].iter().sum::<u32>() as usize;
    Some(found.flat_map(|family| start_of(family)..start_of(family + 1)).collect())
}

/// A whole index in memory, for a check of many keys.
pub struct KeyIndex {
    /// Each bucket, unless it is damaged.
    buckets: Vec<Option<Bucket>>,
}

impl KeyIndex {
    pub fn read(bytes: &Bytes, (buckets, units): (u32, usize)) -> Self {
        let read =
            |at: Range<u64>| Some(bytes.slice_ref(bytes.get(at.start as usize..at.end as usize)?));
        // Each bucket has an offset, so a wrong count cannot take much memory.
        let buckets = buckets.min((bytes.len() / WORD_BYTES) as u32);
        Self { buckets: (0..buckets).map(|bucket| Bucket::read(bucket, units, read)).collect() }
    }

    /// Whether it lists just these keys. That is told by the sums of their scrambled entries, since a
    /// search for each would miss the CPU's cache.
    pub fn lists_just(&self, keys: &Keys) -> bool {
        let scrambled = |(bucket, entry): (u32, i64)| {
            Wrapping(xxh3_64_with_seed(&entry.to_le_bytes(), bucket.into()))
        };
        let sums = (0..).zip(&self.buckets).map(|(at, bucket)| {
            let Bucket { entries, .. } =
                bucket.as_ref().filter(|it| it.families == keys.families)?;
            Some(entries.iter().map(|&entry| scrambled((at, entry))).sum::<Wrapping<u64>>())
        });
        let expected =
            || keys.entries(self.buckets.len() as u32).map(scrambled).sum::<Wrapping<u64>>();
        self.buckets.is_empty() || Some(expected()) == sums.sum()
    }
}

struct Bucket {
    families: Vec<u32>,
    entries: Vec<i64>,
}

impl Bucket {
    /// One bucket of the index of so many units, unless it is damaged.
    fn read(bucket: u32, units: usize, read: impl Fn(Range<u64>) -> Option<Bytes>) -> Option<Self> {
        let place = u64::from(bucket) * WORD_BYTES as u64;
        let offsets = read(place..place + 2 * WORD_BYTES as u64)?;
        let offset = |at: usize| u64::from(u32::from_le_bytes(offsets.as_chunks().0[at]));
        let bytes = read(offset(0)..offset(1))?;
        let (checksum, bytes) = bytes.split_first_chunk()?;
        (crc32c_append(bucket, bytes) == u32::from_le_bytes(*checksum)).then_some(())?;
        let mut input = Reader::new(bytes);
        let count = input.count().ok().filter(|&count| count <= units)?;
        let families = input.counts(count, units).ok()?;
        (families.iter().map(|&it| it as usize).sum::<usize>() == units).then_some(())?;
        let count = input.count().ok()?;
        Some(Self { families, entries: input.ints(count).ok()? })
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_codec::hash_of_integer;

    use super::*;

    fn keys_of<Ids: Iterator<Item = i64>>(units: impl IntoIterator<Item = Ids>) -> Keys {
        let mut keys = Keys::default();
        units
            .into_iter()
            .for_each(|ids| keys.push_unit(ids.map(|id| hash_of_integer(0, id)).collect()));
        keys
    }

    #[test]
    fn units_with_mostly_the_same_keys_list_them_once() {
        let mut keys = keys_of([0..0, 0..5000, 20..5020, 40..5040, 9000..14_000]);
        let (buckets, bytes) = write(&keys, 0);
        assert!(bytes.len() < 2 * 10_000, "{} bytes", bytes.len());
        let bytes = Bytes::from(bytes);
        let read = |at: Range<u64>| Some(bytes.slice(at.start as usize..at.end as usize));
        let found =
            [0, 5039, 9000].map(|id| look_up(hash_of_integer(0, id), (buckets, 5), read).unwrap());
        assert_eq!(found, [vec![1, 2, 3], vec![1, 2, 3], vec![4]]);

        let index = KeyIndex::read(&bytes, (buckets, 5));
        assert!(index.lists_just(&keys));
        keys.hashes[7].0 ^= 1;
        assert!(!index.lists_just(&keys));
    }

    #[test]
    fn a_key_is_found_in_its_unit_or_the_damage_is() {
        let keys = Vec::from_iter((0..1500).map(|id| (hash_of_integer(0, id), id as u32 % 7)));
        let (buckets, sound) = write(&keys_of((0..7).map(|unit| (unit..1500).step_by(7))), 0);
        assert!(sound.len() < 3 * keys.len(), "{} bytes", sound.len());
        for flaw in (0..=sound.len()).rev().step_by(5) {
            let mut bytes = sound.clone();
            bytes.get_mut(flaw).into_iter().for_each(|byte| *byte ^= 4);
            let read = |at: Range<u64>| {
                bytes.get(at.start as usize..at.end as usize).map(Bytes::copy_from_slice)
            };
            for &(hash, unit) in keys.iter().step_by(41) {
                match look_up(hash, (buckets, 7), read) {
                    Some(found) => assert!(found.contains(&(unit as usize)) && found.len() < 3),
                    None => assert!(flaw < sound.len()),
                }
            }
        }
    }
}
