//! An epoch's manifest: the entries of all its batches, in order, column by column.
//!
//! Like the records that it stands for, it has nothing of the batches' `cluster_by` values.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{
    Attempt, BatchId, Digest, Entry, Error, KeySet, Part, Result, Snapshot, TimeSpan, WriterId,
    ZoneMap,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Epoch,
    storage::{decode, encode},
};

/// The sum of the entries' hashes. An entry can be added to it, or taken from it, by itself.
pub fn digest<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Digest {
    let hashes = entries.into_iter().map(|entry| xxh3_128(&encode(entry)));
    Digest(hashes.fold(0, u128::wrapping_add).to_le_bytes())
}

/// Some entries, if they have this digest.
pub fn with_digest(entries: Vec<Entry>, wanted: Digest) -> Option<Vec<Entry>> {
    (digest(&entries) == wanted).then_some(entries)
}

/// The manifest of the epoch that has the [`digest`] of these entries.
pub fn write(entries: &[Entry]) -> Bytes {
    let mut out = Writer::new();
    out.varint(entries.len() as u64);
    // The identities come first, so that a search seldom reads further.
    write_dictionary(&mut out, entries.iter().map(|entry| &entry.batch.producer));
    let numbers: [fn(&Entry) -> i64; 8] = [
        |entry| entry.batch.seq as i64,
        |entry| entry.snapshot.0 as i64,
        |entry| entry.attempt.writer.0 as i64,
        |entry| entry.attempt.serial as i64,
        |entry| entry.rows.into(),
        |entry| entry.zone_map.times.is_some().into(),
        |entry| entry.zone_map.times.map_or(0, |times| times.first),
        |entry| entry.zone_map.times.map_or(0, |times| times.last.wrapping_sub(times.first)),
    ];
    for number in numbers {
        out.ints(&Vec::from_iter(entries.iter().map(number)));
    }
    entries.iter().for_each(|entry| out.raw(&entry.digest.0));
    let parts = entries.iter().enumerate().filter_map(|(at, it)| Some((at, it.part.as_ref()?)));
    out.bytes(&encode(&BTreeMap::from_iter(parts)));
    out.into_bytes().into()
}

/// The entries of a manifest, if they are those that the epoch's digest names.
pub fn verify(epoch: &Epoch, manifest: &[u8]) -> Result<Vec<Entry>> {
    let entries = read(&mut Reader::new(manifest), None)?;
    let is_in_order = entries.is_sorted_by_key(|entry| entry.snapshot);
    if !is_in_order || digest(&entries) != epoch.digest {
        return Err(Error::corrupt(format!("this is not the manifest of epoch {}", epoch.span)));
    }
    Ok(entries)
}

/// The entries with one identity. Of several, all but the parts of the last batch have stopped counting.
pub fn search(manifest: &[u8], batch: &BatchId) -> Result<Vec<Entry>> {
    read(&mut Reader::new(manifest), Some(batch))
}

fn read(input: &mut Reader, only: Option<&BatchId>) -> Result<Vec<Entry>> {
    let count = input.count()?;
    if count > input.remaining() / size_of::<Digest>() {
        return Err(Error::corrupt("a manifest is cut short"));
    }
    if count == 0 {
        return Ok(Vec::new());
    }
    let producers = Dictionary::<String>::read(input, count)?;
    let seqs = input.ints(count)?;
    let is_wanted = |&at: &usize| {
        only.is_none_or(|it| {
            it.seq == seqs[at] as u64 && super::recovered::finds(&it.producer, producers.at(at))
        })
    };
    let wanted = Vec::from_iter((0..count).filter(is_wanted));
    if wanted.is_empty() {
        return Ok(Vec::new());
    }
    let snapshots = input.ints(count)?;
    let writers = input.ints(count)?;
    let serials = input.ints(count)?;
    let rows = input.ints(count)?;
    let has_times = input.ints(count)?;
    let firsts = input.ints(count)?;
    let lengths = input.ints(count)?;
    let digests = input.raw(count * size_of::<Digest>())?.as_chunks().0;
    let parts: BTreeMap<usize, Arc<Part>> = decode(input.bytes()?)?;
    let entry = |at: usize| {
        let times = TimeSpan { first: firsts[at], last: firsts[at].wrapping_add(lengths[at]) };
        Entry {
            batch: BatchId { producer: producers.at(at).clone(), seq: seqs[at] as u64 },
            snapshot: Snapshot(snapshots[at] as u64),
            attempt: Attempt { writer: WriterId(writers[at] as u64), serial: serials[at] as u64 },
            digest: Digest(digests[at]),
            rows: rows[at] as u32,
            zone_map: ZoneMap { times: (has_times[at] != 0).then_some(times), keys: KeySet::Any },
            part: parts.get(&at).cloned(),
        }
    };
    Ok(wanted.into_iter().map(entry).collect())
}

/// A column of values that repeat: each distinct one once, and then a code for every row.
struct Dictionary<T> {
    distinct: Vec<T>,
    codes: Vec<u32>,
}

fn write_dictionary(out: &mut Writer, values: impl Iterator<Item = impl Serialize>) {
    let mut known = BTreeMap::new();
    let mut distinct = Vec::new();
    let codes = Vec::from_iter(values.map(|value| {
        *known.entry(encode(&value)).or_insert_with(|| {
            distinct.push(value);
            distinct.len() as u32 - 1
        })
    }));
    out.bytes(&encode(&distinct));
    out.counts(&codes);
}

impl<T: DeserializeOwned> Dictionary<T> {
    fn read(input: &mut Reader, count: usize) -> Result<Self> {
        let distinct: Vec<T> = decode(input.bytes()?)?;
        let last = distinct.len().checked_sub(1);
        let last = last.ok_or_else(|| Error::corrupt("a manifest has an empty dictionary"))?;
        Ok(Self { codes: input.counts(count, last)?, distinct })
    }

    fn at(&self, row: usize) -> &T {
        &self.distinct[self.codes[row] as usize]
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    fn entry(serial: u64) -> Entry {
        let timed = ZoneMap { times: Some(TimeSpan::ALL), keys: KeySet::Any };
        let part = Part { batch_digest: Digest([9; 16]), batch_rows: 3, positions: vec![1, 2] };
        Entry {
            batch: BatchId { producer: format!("c{}", serial % 3), seq: u64::MAX - serial },
            snapshot: Snapshot(serial / 2),
            attempt: Attempt { writer: WriterId(7), serial },
            digest: Digest([serial as u8; 16]),
            rows: u32::MAX,
            zone_map: if serial < 4 { timed } else { ZoneMap { times: None, keys: KeySet::Any } },
            part: (serial == 5).then(|| Arc::new(part)),
        }
    }

    #[test]
    fn a_manifest_comes_back_and_no_change_to_a_byte_passes_for_it() {
        let entries = Vec::from_iter((1..9).map(entry));
        let epoch = Epoch { digest: digest(entries.iter().rev()), ..Epoch::default() };
        let sound = write(&entries);
        assert_eq!(verify(&epoch, &sound).unwrap(), entries);
        assert_eq!(search(&sound, &entries[4].batch).unwrap(), entries[4..5]);
        assert_eq!(search(&sound, &entry(9).batch).unwrap(), []);
        for at in 0..sound.len() {
            for byte in 0..=u8::MAX {
                let mut changed = sound.to_vec();
                changed[at] = byte;
                assert!(verify(&epoch, &changed).ok().is_none_or(|read| read == entries));
            }
        }
    }
}
