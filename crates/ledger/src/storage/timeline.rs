//! The little that the ledger keeps of each batch of a sealed epoch: when it came, and its rows.
//!
//! A partial answer `as_of` any snapshot says how many batches and rows it lacks, and says so just
//! when the partition, which has the manifest, is out of reach. So the ledger must be able to count
//! by itself. The columns are entropy-coded, and a steady producer costs a few bits a batch.
//!
//! A fingerprint of each batch takes four bytes more. A ledger that has gone back gives snapshots out
//! again, and without the manifest nothing else tells its own batches from those that it has forgotten.

use std::time::Duration;

use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Attempt, Digest, Entry, Result, RetentionWatermark, Snapshot, Table};
use xxhash_rust::xxh3::xxh3_64;

use super::encode;
use crate::{rules::Epoch, rules::Recorded};

/// One batch of a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub snapshot: Snapshot,
    pub rows: u32,
    /// The highest watermark under which it has not expired, whatever retention its table is given.
    pub outlasts: RetentionWatermark,
}

impl Mark {
    pub fn of(table: &Table, entry: &impl Recorded) -> Self {
        let (snapshot, times) = (entry.snapshot(), entry.times());
        let second = times.map(|times| RetentionWatermark::under(times.last, Duration::ZERO));
        let outlasts = table.last_watermark_of(snapshot, times).max(second.unwrap_or_default());
        Self { snapshot, rows: entry.rows(), outlasts }
    }
}

/// A hash of a batch's attempt and digest, which every list of it has and no erasure changes.
pub type Fingerprint = [u8; 4];

pub fn fingerprint(entry: &Entry) -> Fingerprint {
    fingerprint_of(entry.attempt, entry.digest)
}

pub fn fingerprint_of(attempt: Attempt, digest: Digest) -> Fingerprint {
    (xxh3_64(&encode(&(attempt, digest))) as u32).to_le_bytes()
}

/// The batches of an epoch, in order.
#[derive(Debug, PartialEq, Eq)]
pub struct EpochTimeline {
    pub marks: Vec<Mark>,
    /// One for each mark.
    pub fingerprints: Vec<Fingerprint>,
}

impl EpochTimeline {
    /// `after` is where the epoch begins.
    pub fn encode(marks: &[Mark], fingerprints: &[Fingerprint], after: Snapshot) -> Bytes {
        let mut previous = after;
        let steps = marks.iter().map(|mark| {
            (mark.snapshot.0 - std::mem::replace(&mut previous, mark.snapshot).0) as i64
        });
        let mut out = Writer::new();
        out.ints(&Vec::from_iter(steps));
        out.ints(&Vec::from_iter(marks.iter().map(|mark| i64::from(mark.rows))));
        out.ints(&Vec::from_iter(marks.iter().map(|mark| mark.outlasts.0)));
        out.raw(fingerprints.as_flattened());
        out.into_bytes().into()
    }

    pub fn decode(epoch: &Epoch, bytes: &[u8]) -> Result<Self> {
        let mut input = Reader::new(bytes);
        let marks = Self::read_marks(epoch, &mut input)?;
        let fingerprints =
            input.raw(marks.len() * size_of::<Fingerprint>())?.as_chunks().0.to_vec();
        Ok(Self { marks, fingerprints })
    }

    /// The bytes need have no fingerprints.
    pub fn decode_marks(epoch: &Epoch, bytes: &[u8]) -> Result<Vec<Mark>> {
        Self::read_marks(epoch, &mut Reader::new(bytes))
    }

    fn read_marks(epoch: &Epoch, input: &mut Reader) -> Result<Vec<Mark>> {
        let count = epoch.batches as usize;
        let steps = input.ints(count)?;
        let rows = input.ints(count)?;
        let watermarks = input.ints(count)?;
        let mut snapshot = epoch.span.after;
        let marks = (0..count).map(|at| {
            snapshot.0 = snapshot.0.wrapping_add(steps[at] as u64);
            Mark { snapshot, rows: rows[at] as u32, outlasts: RetentionWatermark(watermarks[at]) }
        });
        Ok(marks.collect())
    }

    /// Whether a batch is one of these.
    pub fn has(&self, entry: &Entry) -> bool {
        let first = self.marks.partition_point(|mark| mark.snapshot < entry.snapshot);
        let end = self.marks.partition_point(|mark| mark.snapshot <= entry.snapshot);
        (first..end).any(|at| {
            entry.rows <= self.marks[at].rows && self.fingerprints[at] == fingerprint(entry)
        })
    }
}
