//! A segment's key index: which units have a series with a given value, such as a meter's id.
//!
//! ```text
//! the offset of each bucket, and of the end: u32 | bucket | bucket | ...
//! bucket:  checksum: u32 | count | sorted entries, each a fingerprint and a unit
//! ```
//!
//! A lookup reads two offsets and one bucket, however large the segment is. It may name a unit that
//! lacks the value, about once in a hundred lookups, and never leaves out one that has it.

use std::{num::Wrapping, ops::Range};

use bytes::Bytes;
use crc32c::crc32c_append;
use tallyfold_codec::{Reader, Writer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const ENTRIES_PER_BUCKET: usize = 512;
const WORD_BYTES: usize = size_of::<u32>();

fn bucket_of(hash: u64, buckets: u32) -> u32 {
    (((hash >> 32) * u64::from(buckets)) >> 32) as u32
}

/// The first entry that a hash can have. Its unit is added to that.
fn first_entry(hash: u64, units: usize) -> i64 {
    i64::from(hash as u16) * units as i64
}

/// The number of buckets and the bytes of an index of these hashes, each with its unit.
pub fn write(keys: &[(u64, u32)], units: usize) -> (u32, Vec<u8>) {
    if keys.is_empty() || units == 1 {
        return (0, Vec::new());
    }
    let buckets = keys.len().div_ceil(ENTRIES_PER_BUCKET) as u32;
    let mut entries = vec![Vec::new(); buckets as usize];
    for &(hash, unit) in keys {
        entries[bucket_of(hash, buckets) as usize].push(first_entry(hash, units) + i64::from(unit));
    }
    let mut offsets = vec![(buckets + 1) * WORD_BYTES as u32];
    let mut body = Vec::new();
    for (bucket, mut entries) in (0..).zip(entries) {
        entries.sort_unstable();
        let mut out = Writer::for_scans();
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
    let first = first_entry(hash, units);
    let entries = entries_of(bucket_of(hash, buckets), read)?.into_iter();
    Some(entries.map(|it| it.wrapping_sub(first) as usize).filter(|&unit| unit < units).collect())
}

/// A whole index in memory, for a check of many keys.
pub struct KeyIndex {
    /// The sorted entries of each bucket, unless it is damaged.
    buckets: Vec<Option<Vec<i64>>>,
    units: usize,
}

impl KeyIndex {
    pub fn read(bytes: &Bytes, (buckets, units): (u32, usize)) -> Self {
        let read =
            |at: Range<u64>| Some(bytes.slice_ref(bytes.get(at.start as usize..at.end as usize)?));
        // Each bucket has an offset, so a wrong count cannot take much memory.
        let buckets = buckets.min((bytes.len() / WORD_BYTES) as u32);
        Self { buckets: (0..buckets).map(|bucket| entries_of(bucket, read)).collect(), units }
    }

    /// Whether it lists just these hashes, each with its unit. That is told by the sums of their scrambled
    /// entries, since a search for each would miss the CPU's cache.
    pub fn lists_just(&self, keys: &[(u64, u32)]) -> bool {
        let buckets = self.buckets.len() as u32;
        let scrambled = |bucket: u32, entry: i64| {
            Wrapping(xxh3_64_with_seed(&entry.to_le_bytes(), bucket.into()))
        };
        let expected = keys.iter().map(|&(hash, unit)| {
            scrambled(bucket_of(hash, buckets), first_entry(hash, self.units) + i64::from(unit))
        });
        let listed = (0..).zip(&self.buckets).flat_map(|(bucket, entries)| {
            entries.iter().flatten().map(move |&entry| scrambled(bucket, entry))
        });
        buckets == 0 || expected.sum::<Wrapping<u64>>() == listed.sum()
    }
}

fn entries_of(bucket: u32, read: impl Fn(Range<u64>) -> Option<Bytes>) -> Option<Vec<i64>> {
    let place = u64::from(bucket) * WORD_BYTES as u64;
    let offsets = read(place..place + 2 * WORD_BYTES as u64)?;
    let offset = |at: usize| u64::from(u32::from_le_bytes(offsets.as_chunks().0[at]));
    let bytes = read(offset(0)..offset(1))?;
    let (checksum, bytes) = bytes.split_first_chunk()?;
    (crc32c_append(bucket, bytes) == u32::from_le_bytes(*checksum)).then_some(())?;
    let mut input = Reader::new(bytes);
    let count = input.count().ok()?;
    input.ints(count).ok()
}

#[cfg(test)]
mod tests {
    use tallyfold_codec::hash_of_integer;

    use super::*;

    #[test]
    fn a_key_is_found_in_its_unit_or_the_damage_is() {
        let keys = Vec::from_iter((0..1500).map(|id| (hash_of_integer(0, id), id as u32 % 7)));
        let (buckets, sound) = write(&keys, 7);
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
