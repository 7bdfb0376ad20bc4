//! The rows of a scan, in parts that can be read side by side.
//!
//! A *morsel* is a segment, or some copies in the log. They wait in one queue. A reader takes one
//! after another, and when it pauses puts back what is left of the one in its hand. So each row is
//! read once, whoever reads and for however long, and nobody has a share that others must wait for.

use std::{collections::VecDeque, iter, sync::Arc};

use arrow::{array::RecordBatch, compute::concat_batches};
use parking_lot::Mutex;
use tallyfold_model::{Code, Error, Result};

/// Small batches are joined until they have about this many rows, stand for this many, or take this
/// much memory.
const ENOUGH_ROWS: usize = 2048;
const ENOUGH_READ_ROWS: usize = 1 << 16;
const ENOUGH_BYTES: usize = 1 << 20;

/// One step of a scan.
pub struct Scanned {
    /// Those that meet the conditions.
    pub rows: RecordBatch,
    /// How many rows it stands for, with those that a condition has left out.
    pub read_rows: usize,
}

/// Rows that one reader at a time can read.
pub type Morsel = Box<dyn Iterator<Item = Result<Scanned>> + Send>;

/// What a scan has yet to read. Clones share it.
#[derive(Clone)]
pub struct Morsels(Arc<Mutex<VecDeque<Morsel>>>);

impl FromIterator<Morsel> for Morsels {
    fn from_iter<All: IntoIterator<Item = Morsel>>(all: All) -> Self {
        Self(Arc::new(Mutex::new(all.into_iter().collect())))
    }
}

impl Morsels {
    /// How many are in nobody's hand.
    pub fn waiting(&self) -> usize {
        self.0.lock().len()
    }

    /// Reads until it is dropped, until no morsel is waiting, or until an error. After an error
    /// the scan lacks rows for good. It blocks.
    pub fn rows(&self) -> impl Iterator<Item = Result<Scanned>> + Send + use<> {
        Turn { morsels: self.clone(), in_hand: None, has_failed: false }
    }

    /// Leaves rows that were read, and counted, to the next reader.
    pub fn put_back(&self, rows: RecordBatch) {
        self.0.lock().push_front(Box::new(iter::once(Ok(Scanned { rows, read_rows: 0 }))));
    }
}

struct Turn {
    morsels: Morsels,
    in_hand: Option<Morsel>,
    has_failed: bool,
}

impl Iterator for Turn {
    type Item = Result<Scanned>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.has_failed {
            let mut morsel = self.in_hand.take().or_else(|| self.morsels.0.lock().pop_front())?;
            if let Some(next) = joined(&mut morsel).transpose() {
                (self.has_failed, self.in_hand) = (next.is_err(), next.is_ok().then_some(morsel));
                return Some(next);
            }
        }
        None
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(rest) = self.in_hand.take() {
            self.morsels.0.lock().push_front(rest);
        }
    }
}

fn joined(rest: &mut Morsel) -> Result<Option<Scanned>> {
    let (mut parts, mut rows, mut read_rows, mut bytes) = (Vec::new(), 0, 0, 0);
    while rows < ENOUGH_ROWS
        && read_rows < ENOUGH_READ_ROWS
        && bytes < ENOUGH_BYTES
        && let Some(part) = rest.next().transpose()?
    {
        (rows, read_rows) = (rows + part.rows.num_rows(), read_rows + part.read_rows);
        bytes += part.rows.get_array_memory_size();
        parts.push(part.rows);
    }
    let rows = match &parts[..] {
        [] => return Ok(None),
        [only] => only.clone(),
        [first, ..] => concat_batches(first.schema_ref(), &parts)
            .map_err(|error| Error::new(Code::TooLarge, error.to_string()))?,
    };
    Ok(Some(Scanned { rows, read_rows }))
}
