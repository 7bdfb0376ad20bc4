//! The little that the ledger keeps of each batch of a sealed epoch: when it came, and its rows.
//!
//! A partial answer `as_of` any snapshot says how many batches and rows it lacks, and says so just
//! when the partition, which has the manifest, is out of reach. So the ledger must be able to count
//! by itself. The columns are entropy-coded, and a steady producer costs a few bits a batch.

use std::time::Duration;

use bytes::Bytes;
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Entry, Floor, Result, Snapshot, Table};

use crate::rules::Epoch;

/// One batch of a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub snapshot: Snapshot,
    pub rows: u32,
    /// The highest floor under which it has not expired, whatever retention its table is given.
    /// Format 3 kept only the floor of its cohort.
    pub outlasts: Floor,
}

impl Mark {
    pub fn of(table: &Table, entry: &Entry) -> Self {
        let second = entry.extent.times.map(|times| Floor::under(times.last, Duration::ZERO));
        let outlasts = table.last_floor_of(entry).max(second.unwrap_or_default());
        Self { snapshot: entry.snapshot, rows: entry.rows, outlasts }
    }
}

/// The batches of an epoch, in order.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Timeline {
    pub marks: Vec<Mark>,
    /// Whether format 3 has written it.
    pub is_rounded: bool,
}

impl Timeline {
    /// `after` is where the epoch begins.
    pub fn encode(marks: &[Mark], after: Snapshot) -> Bytes {
        let mut previous = after;
        let steps = marks.iter().map(|mark| {
            (mark.snapshot.0 - std::mem::replace(&mut previous, mark.snapshot).0) as i64
        });
        let mut out = Writer::new();
        out.ints(&Vec::from_iter(steps));
        out.ints(&Vec::from_iter(marks.iter().map(|mark| i64::from(mark.rows))));
        out.ints(&Vec::from_iter(marks.iter().map(|mark| mark.outlasts.0)));
        // Format 3 ended here.
        out.u8(0);
        out.into_bytes().into()
    }

    pub fn decode(epoch: &Epoch, bytes: &[u8]) -> Result<Self> {
        let count = epoch.batches as usize;
        let mut input = Reader::new(bytes);
        let steps = input.ints(count)?;
        let rows = input.ints(count)?;
        let floors = input.ints(count)?;
        let mut snapshot = epoch.span.after;
        let marks = (0..count).map(|at| {
            snapshot.0 = snapshot.0.wrapping_add(steps[at] as u64);
            Mark { snapshot, rows: rows[at] as u32, outlasts: Floor(floors[at]) }
        });
        Ok(Self { marks: marks.collect(), is_rounded: input.remaining() == 0 })
    }
}
