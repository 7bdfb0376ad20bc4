//! What the store remembers of a committed batch, and how a list of them is written.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{
        Bound::{self, Excluded, Included},
        RangeBounds,
    },
    sync::Arc,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{
    Attempt, BatchId, Digest, Entry, Error, KeySet, Result, Snapshot, Span, TimeSpan, Watermarks,
    WriterId, ZoneMap,
};

/// Names a committed batch to a store that may hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// The first snapshot that holds it.
    pub snapshot: Snapshot,
    /// The copies that count.
    pub attempt: Attempt,
    /// What they must hash to.
    pub digest: Digest,
}

impl From<&Entry> for Wanted {
    fn from(entry: &Entry) -> Self {
        Self { snapshot: entry.snapshot, attempt: entry.attempt, digest: entry.digest }
    }
}

/// A committed batch's place in the order of its shard.
pub(crate) type Position = (Snapshot, Attempt);

/// A position that no batch of a snapshot comes after.
pub(crate) const fn last_of(snapshot: Snapshot) -> Position {
    (snapshot, Attempt { writer: WriterId(u64::MAX), serial: u64::MAX })
}

/// A position that no batch of a snapshot comes before.
pub(crate) const fn first_of(snapshot: Snapshot) -> Position {
    (snapshot, Attempt { writer: WriterId(0), serial: 0 })
}

/// The position just before another.
pub(crate) fn previous((snapshot, Attempt { writer, serial }): Position) -> Position {
    match (writer.0, serial) {
        (0, 0) => last_of(snapshot.previous()),
        (writer, 0) => (snapshot, Attempt { writer: WriterId(writer - 1), serial: u64::MAX }),
        _ => (snapshot, Attempt { writer, serial: serial - 1 }),
    }
}

/// The positions of a span's batches.
pub(crate) fn positions(span: Span) -> (Bound<Position>, Bound<Position>) {
    (Excluded(last_of(span.after)), Included(last_of(span.through.max(span.after))))
}

/// Some batches in a row. Unlike a span, it may begin or end among those of one snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchRange {
    pub after: Position,
    pub through: Position,
}

impl BatchRange {
    /// The snapshots of its batches.
    pub fn span(self) -> Span {
        let (snapshot, through) = (self.after.0, self.through.0);
        let is_whole = self.after == last_of(snapshot);
        Span { after: if is_whole { snapshot } else { snapshot.previous() }, through }
    }
}

impl RangeBounds<Position> for BatchRange {
    fn start_bound(&self) -> Bound<&Position> {
        Excluded(&self.after)
    }

    fn end_bound(&self) -> Bound<&Position> {
        Included(&self.through)
    }
}

/// Says that of the batches of a span, only some may have wanted rows.
pub struct Listed {
    pub span: Span,
    pub batches: BTreeSet<Position>,
}

impl Listed {
    pub fn leaves(&self, batch: Position) -> bool {
        !self.span.contains(batch.0) || self.batches.contains(&batch)
    }

    /// Whether it speaks of all the batches of a span.
    pub fn covers(&self, span: Span) -> bool {
        self.span.after <= span.after && span.through <= self.span.through
    }

    pub fn within(&self, span: Span) -> impl Iterator<Item = Position> {
        self.batches.range(positions(span)).copied()
    }
}

/// What a copy is kept under. With the digest in it, a copy of other rows can never count.
pub(crate) type CopyName = (Attempt, [u8; 16]);

impl Wanted {
    pub(crate) fn position(&self) -> Position {
        (self.snapshot, self.attempt)
    }

    pub(crate) fn copy_name(&self) -> CopyName {
        (self.attempt, self.digest.0)
    }
}

/// An [`Entry`], in which what many batches have in common is shared.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub id: Wanted,
    pub producer: Arc<String>,
    /// With `saved_rows`, it lets the ledger make a lost manifest again.
    pub seq: u64,
    /// Its rows before any erasure.
    pub saved_rows: u32,
    pub rows: u32,
    pub times: Option<TimeSpan>,
    /// A segment lists those of the rows that it has. In the log they are unknown.
    pub keys: Arc<KeySet>,
}

impl Batch {
    pub fn has_expired(&self, watermarks: &Watermarks) -> bool {
        watermarks.of(self.id.snapshot).is_above(self.times)
    }

    pub fn from_entries<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Self> {
        let (mut producers, unknown_keys) = (BTreeMap::new(), Arc::new(KeySet::Any));
        let batches = entries.map(|entry| {
            let producer = entry.batch.producer.as_str();
            Self {
                id: entry.into(),
                producer: Arc::clone(
                    producers.entry(producer).or_insert_with(|| Arc::new(producer.to_owned())),
                ),
                seq: entry.batch.seq,
                saved_rows: entry.rows,
                rows: entry.rows,
                times: entry.zone_map.times,
                keys: unknown_keys.clone(),
            }
        });
        batches.collect()
    }

    /// Its entry, as the ledger has it.
    pub fn entry(&self) -> Entry {
        Entry {
            batch: BatchId { producer: self.producer.to_string(), seq: self.seq },
            snapshot: self.id.snapshot,
            attempt: self.id.attempt,
            digest: self.id.digest,
            rows: self.saved_rows,
            zone_map: ZoneMap { times: self.times, keys: KeySet::Any },
            part: None,
        }
    }

    /// Gives it the keys that its rows were found to have. Its times are only widened, since it
    /// expires by those that it was saved with.
    pub fn with_zone_map(self, mut found: ZoneMap) -> Self {
        found.include(&ZoneMap { times: self.times, ..ZoneMap::default() });
        Self { times: found.times, keys: found.keys.into(), ..self }
    }

    /// The span of its snapshot alone.
    pub fn span(&self) -> Span {
        Span { after: self.id.snapshot.previous(), through: self.id.snapshot }
    }

    /// Whether an erasure has taken some of its rows, and left some.
    pub fn is_partial(&self) -> bool {
        (1..self.saved_rows).contains(&self.rows)
    }
}

/// Every batch of a span, in order.
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    pub span: Span,
    pub batches: Vec<Batch>,
}

impl Listing {
    pub fn write(&self, out: &mut Writer) {
        let batches = &self.batches;
        out.varint(self.span.after.0);
        out.varint(self.span.through.0);
        out.varint(batches.len() as u64);
        batches.iter().for_each(|batch| out.raw(&batch.id.digest.0));
        let numbers: [fn(&Batch) -> i64; 7] = [
            |batch| batch.id.snapshot.0 as i64,
            |batch| batch.id.attempt.writer.0 as i64,
            |batch| batch.id.attempt.serial as i64,
            |batch| batch.rows.into(),
            |batch| batch.times.is_some().into(),
            |batch| batch.times.map_or(0, |times| times.first),
            |batch| batch.times.map_or(0, |times| times.last.wrapping_sub(times.first)),
        ];
        for number in numbers {
            out.ints(&batches.iter().map(number).collect::<Vec<_>>());
        }
        write_shared(out, batches.iter().map(|batch| &batch.producer));
        write_shared(out, batches.iter().map(|batch| &batch.keys));
        self.write_seqs(out);
    }

    pub fn read(input: &mut Reader) -> Result<Self> {
        let span = Span { after: Snapshot(input.varint()?), through: Snapshot(input.varint()?) };
        let count = input.count()?;
        let digests = input.raw(count * size_of::<Digest>())?.as_chunks().0;
        let mut ints = || input.ints(count);
        let (snapshots, writers, serials, rows) = (ints()?, ints()?, ints()?, ints()?);
        let (timed, firsts, lengths) = (ints()?, ints()?, ints()?);
        let shared = read_shared(input, count)?.into_iter().zip(read_shared(input, count)?);
        let batches = shared.enumerate().map(|(at, (producer, keys))| {
            let attempt =
                Attempt { writer: WriterId(writers[at] as u64), serial: serials[at] as u64 };
            let snapshot = Snapshot(snapshots[at] as u64);
            let times = TimeSpan { first: firsts[at], last: firsts[at].wrapping_add(lengths[at]) };
            Batch {
                id: Wanted { snapshot, attempt, digest: Digest(digests[at]) },
                producer,
                seq: 0,
                saved_rows: 0,
                rows: rows[at] as u32,
                times: (timed[at] != 0).then_some(times),
                keys,
            }
        });
        Self { span, batches: batches.collect() }.with_seqs(input)
    }

    /// Writes the seqs, and how many rows each batch has lost.
    fn write_seqs(&self, out: &mut Writer) {
        let mut last_seqs = BTreeMap::new();
        let steps = self.batches.iter().map(|batch| {
            batch.seq.wrapping_sub(last_seqs.insert(&batch.producer, batch.seq).unwrap_or(0)) as i64
        });
        let seqs = self.batches.iter().map(|batch| batch.seq as i64);
        // Some producers count their batches, and others all go by one clock.
        let coded = |(are_steps, column): (bool, Vec<i64>)| {
            let mut coded = Writer::for_scans();
            coded.u8(are_steps.into());
            coded.ints(&column);
            coded.into_bytes()
        };
        let [steps, seqs] = [(true, steps.collect()), (false, seqs.collect())].map(coded);
        out.raw(&std::cmp::min_by_key(steps, seqs, Vec::len));
        let erased = self.batches.iter().map(|it| i64::from(it.saved_rows) - i64::from(it.rows));
        out.ints(&Vec::from_iter(erased));
    }

    fn with_seqs(mut self, input: &mut Reader) -> Result<Self> {
        let are_steps = input.u8()? != 0;
        let seqs = input.ints(self.batches.len())?;
        let erased = input.ints(self.batches.len())?;
        let mut last_seqs = BTreeMap::<_, u64>::new();
        for (at, batch) in self.batches.iter_mut().enumerate() {
            let last = last_seqs.entry(batch.producer.clone()).or_default();
            *last = (seqs[at] as u64).wrapping_add(if are_steps { *last } else { 0 });
            batch.seq = *last;
            batch.saved_rows = batch.rows.wrapping_add(erased[at] as u32);
        }
        Ok(self)
    }
}

fn plain(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be serialized")
}

/// Each distinct value once, and then every value's place among those.
fn write_shared(out: &mut Writer, values: impl Iterator<Item = impl Serialize>) {
    let (mut places, mut distinct) = (BTreeMap::new(), Vec::new());
    let codes = values.map(|value| {
        *places.entry(plain(&value)).or_insert_with(|| {
            distinct.push(value);
            distinct.len() as i64 - 1
        })
    });
    let codes: Vec<_> = codes.collect();
    out.bytes(&plain(&distinct));
    out.ints(&codes);
}

fn read_shared<T: DeserializeOwned + Clone>(input: &mut Reader, count: usize) -> Result<Vec<T>> {
    let malformed = || Error::corrupt("a list of batches is malformed");
    let distinct: Vec<T> = postcard::from_bytes(input.bytes()?).map_err(|_| malformed())?;
    let codes = input.ints(count)?.into_iter();
    codes.map(|code| distinct.get(code as usize).cloned().ok_or_else(malformed)).collect()
}

#[cfg(test)]
mod tests {
    use tallyfold_model::ClusterKey;

    use super::*;

    fn entry(serial: u64) -> Entry {
        let keys = KeySet::Only([ClusterKey::Text("north".into()), ClusterKey::Null].into());
        let timed = ZoneMap { times: Some(TimeSpan::ALL), keys };
        Entry {
            batch: BatchId { producer: format!("c{}", serial % 3), seq: serial },
            snapshot: Snapshot(serial),
            attempt: Attempt { writer: WriterId(u64::MAX), serial },
            digest: Digest([serial as u8; 16]),
            rows: u32::MAX,
            zone_map: if serial < 4 { timed } else { ZoneMap { times: None, keys: KeySet::Any } },
            part: None,
        }
    }

    #[test]
    fn a_listing_comes_back_and_no_change_to_a_byte_makes_it_panic() {
        let mut batches = Batch::from_entries(Vec::from_iter((1..9).map(entry)).iter());
        batches[0].keys = entry(1).zone_map.keys.into();
        let (listing, mut out) =
            (Listing { span: Span::through(Snapshot(9)), batches }, Writer::new());
        listing.write(&mut out);
        let read = |bytes: &[u8]| Listing::read(&mut Reader::new(bytes));
        let sound = out.into_bytes();
        assert_eq!(read(&sound), Ok(listing));
        for (at, byte) in (0..sound.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte)))
        {
            let mut bytes = sound.clone();
            bytes[at] = byte;
            let _ = read(&bytes);
        }
    }

    #[test]
    fn a_batch_takes_under_a_hundred_bytes_of_memory() {
        assert!(size_of::<Batch>() < 100);
    }
}
