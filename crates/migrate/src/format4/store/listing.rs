//! A store's list of the batches in a span.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallyfold_codec::Reader;
use tallyfold_model::{
    Attempt, BatchId, Digest, Error, Result, Snapshot, Span, TimeSpan, WriterId,
};
use tallyfold_store::Wanted;

use crate::format4::{Entry, KeySet, ZoneMap};

#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    pub entry: Entry,
    /// Format 3 listed no seqs, nor how many rows a batch was saved with. Its entry then has the seq zero,
    /// and the rows that are stored.
    pub is_entry_whole: bool,
    /// How many rows a segment has of it.
    pub stored_rows: u32,
}

impl Batch {
    /// One of today's entries as an old store would list it, if its table has no `cluster_by`.
    pub fn of(new: tallyfold_model::Entry) -> Self {
        let tallyfold_model::Entry { batch, snapshot, attempt, digest, rows, .. } = new;
        let zone_map =
            ZoneMap { times: new.zone_map.times, keys: KeySet::Only(Default::default()) };
        let entry = Entry { batch, snapshot, attempt, digest, rows, zone_map };
        Self { entry, is_entry_whole: true, stored_rows: rows }
    }

    pub fn id(&self) -> Wanted {
        let Entry { snapshot, attempt, digest, .. } = self.entry;
        Wanted { snapshot, attempt, digest }
    }

    /// Its place in the order of its shard.
    pub fn position(&self) -> (Snapshot, Attempt) {
        (self.entry.snapshot, self.entry.attempt)
    }
}

#[derive(Clone)]
pub struct Listing {
    pub span: Span,
    pub batches: Vec<Batch>,
}

impl Listing {
    pub fn read(input: &mut Reader) -> Result<Self> {
        let span = Span { after: Snapshot(input.varint()?), through: Snapshot(input.varint()?) };
        let count = input.count()?;
        let digests = input.raw(count * size_of::<Digest>())?.as_chunks().0;
        let mut ints = || input.ints(count);
        let (snapshots, writers, serials, rows) = (ints()?, ints()?, ints()?, ints()?);
        let (timed, firsts, lengths) = (ints()?, ints()?, ints()?);
        let shared = read_shared(input, count)?.into_iter().zip(read_shared(input, count)?);
        let batches = shared.enumerate().map(|(at, (producer, keys))| {
            let times = TimeSpan { first: firsts[at], last: firsts[at].wrapping_add(lengths[at]) };
            let entry = Entry {
                zone_map: ZoneMap { times: (timed[at] != 0).then_some(times), keys },
                attempt: Attempt {
                    writer: WriterId(writers[at] as u64),
                    serial: serials[at] as u64,
                },
                batch: BatchId { producer, seq: 0 },
                digest: Digest(digests[at]),
                snapshot: Snapshot(snapshots[at] as u64),
                rows: rows[at] as u32,
            };
            Batch { stored_rows: entry.rows, entry, is_entry_whole: false }
        });
        Ok(Self { span, batches: batches.collect() })
    }

    /// Takes in what format 4 has put at the end of the frame, if that is there.
    pub fn with_seqs(mut self, input: &mut Reader) -> Result<Self> {
        if input.remaining() == 0 {
            return Ok(self);
        }
        let are_steps = input.u8()? != 0;
        let (seqs, erased) = (input.ints(self.batches.len())?, input.ints(self.batches.len())?);
        let mut last_seqs = BTreeMap::<_, u64>::new();
        for (at, Batch { entry, is_entry_whole, .. }) in self.batches.iter_mut().enumerate() {
            let last = last_seqs.entry(entry.batch.producer.clone()).or_default();
            *last = (seqs[at] as u64).wrapping_add(if are_steps { *last } else { 0 });
            // The greatest count stood for a batch that format 4 had taken over without its seq.
            let saved_rows = entry.rows.wrapping_add(erased[at] as u32);
            if saved_rows != u32::MAX {
                (entry.batch.seq, entry.rows, *is_entry_whole) = (*last, saved_rows, true);
            }
        }
        Ok(self)
    }
}

/// Each distinct value once, and then every value's place among those.
fn read_shared<T: DeserializeOwned + Clone>(input: &mut Reader, count: usize) -> Result<Vec<T>> {
    let malformed = || Error::corrupt("a list of batches is malformed");
    let distinct: Vec<T> = postcard::from_bytes(input.bytes()?).map_err(|_| malformed())?;
    let codes = input.ints(count)?.into_iter();
    codes.map(|code| distinct.get(code as usize).cloned().ok_or_else(malformed)).collect()
}
