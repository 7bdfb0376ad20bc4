//! An epoch's manifest: the entries of all its batches, column by column.
//!
//! Format 3 took an epoch's digest over entries that spelled out their `cluster_by` values. Format 4
//! redacted those, and ended such a manifest with what that had taken from its digest.

use serde::de::DeserializeOwned;
use tallyfold_codec::Reader;
use tallyfold_ledger::storage::{decode, encode};
use tallyfold_model::{Attempt, BatchId, Digest, Error, Result, Snapshot, TimeSpan, WriterId};
use xxhash_rust::xxh3::xxh3_128;

use super::{Entry, KeySet, ZoneMap};

/// The sum of some entries' hashes, which is the digest of their epoch.
pub fn sum(entries: &[Entry]) -> u128 {
    entries.iter().map(|entry| xxh3_128(&encode(entry))).fold(0, u128::wrapping_add)
}

/// The entries of a manifest, if they are those that a digest names.
pub fn verify(digest: Digest, manifest: &[u8]) -> Option<Vec<Entry>> {
    let mut input = Reader::new(manifest);
    let entries = read(&mut input).ok()?;
    let taken = input.raw(input.remaining()).ok()?.try_into().map_or(0, u128::from_le_bytes);
    let is_true = sum(&entries).wrapping_add(taken).to_le_bytes() == digest.0;
    (is_true && entries.is_sorted_by_key(|entry| entry.snapshot)).then_some(entries)
}

fn read(input: &mut Reader) -> Result<Vec<Entry>> {
    let count = input.count()?;
    if count == 0 {
        return Ok(Vec::new());
    }
    let producers: Vec<String> = read_dictionary(input, count)?;
    let mut ints = || input.ints(count);
    let (seqs, snapshots, writers, serials) = (ints()?, ints()?, ints()?, ints()?);
    let (rows, has_times, firsts, lengths) = (ints()?, ints()?, ints()?, ints()?);
    let keys: Vec<KeySet> = read_dictionary(input, count)?;
    let digests = input.raw(count * size_of::<Digest>())?.as_chunks().0;
    let entry = |(at, (producer, keys)): (usize, _)| {
        let times = TimeSpan { first: firsts[at], last: firsts[at].wrapping_add(lengths[at]) };
        Entry {
            batch: BatchId { producer, seq: seqs[at] as u64 },
            snapshot: Snapshot(snapshots[at] as u64),
            attempt: Attempt { writer: WriterId(writers[at] as u64), serial: serials[at] as u64 },
            digest: Digest(digests[at]),
            rows: rows[at] as u32,
            zone_map: ZoneMap { times: (has_times[at] != 0).then_some(times), keys },
        }
    };
    Ok(producers.into_iter().zip(keys).enumerate().map(entry).collect())
}

/// A column of values that repeat: each distinct one once, and then a code for every row.
fn read_dictionary<T: DeserializeOwned + Clone>(
    input: &mut Reader,
    count: usize,
) -> Result<Vec<T>> {
    let distinct: Vec<T> = decode(input.bytes()?)?;
    let last = distinct.len().checked_sub(1);
    let last = last.ok_or_else(|| Error::corrupt("a manifest has an empty dictionary"))?;
    Ok(input.counts(count, last)?.iter().map(|&code| distinct[code as usize].clone()).collect())
}
