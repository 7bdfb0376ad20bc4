//! What a file's batches are called, and where they are cut.
//!
//! A file is known by its name, without its folder, and its first row. So it may be moved and may
//! grow, while `2023/sales.csv` and `2024/sales.csv` are two files. A batch's `seq` is the number of
//! rows before it.
//!
//! Batches end at places that depend only on the rows before them, and also where a saved batch
//! begins or ends, as one does where the file once ended. Two runs that overlap in time therefore
//! send the same batches, or collide on a `seq` and are refused. They never save a row twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tallyfold_workload::client::Listed;

use super::piece::{Piece, Rows};
use crate::connect::Connection;

const MOST_ROWS: usize = 1 << 16;
/// With [`MOST_BYTES`], keeps the batch of a wide table well below the 64 MiB that a gateway takes.
const MOST_VALUES: usize = 1 << 20;
const MOST_BYTES: usize = 8 << 20;
/// A producer may stick to one partition, so a large file is sent under several.
const ROWS_A_PRODUCER: u64 = 1 << 18;
const LISTING_TIMEOUT: Duration = Duration::from_secs(600);

/// One file's identity.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    /// Fit for a URL and a person. The hash has the whole name.
    name: String,
    hash: String,
}

impl Source {
    pub fn new(name: &str, first_row: &[u8]) -> Self {
        let hash = blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), first_row);
        let plain = |c: char| if c.is_ascii_alphanumeric() || ".-".contains(c) { c } else { '_' };
        Self { name: name.chars().map(plain).take(64).collect(), hash: hash.to_hex()[..16].into() }
    }

    /// The producer and seq of the batch that begins after so many rows.
    pub fn batch(&self, rows_before: u64) -> (String, u64) {
        let part = rows_before / ROWS_A_PRODUCER;
        (format!("load~{}~{}~{part}", self.name, self.hash), rows_before)
    }

    fn of_producer(producer: &str) -> Option<Self> {
        match producer.split('~').collect::<Vec<_>>()[..] {
            ["load", name, hash, _] => Some(Self { name: name.into(), hash: hash.into() }),
            _ => None,
        }
    }
}

/// The rows of a file that are saved: each batch's end, by its start.
pub type Spans = BTreeMap<u64, u64>;

/// All that has been loaded into one table.
#[derive(Default)]
pub struct Saved {
    files: BTreeMap<Source, Spans>,
    /// Those that this run has come across.
    met: BTreeSet<Source>,
}

impl Saved {
    pub async fn list(connection: &Connection, table: &str) -> Result<Self> {
        let listing = connection
            .request(async |to| to.with_timeout(LISTING_TIMEOUT).all_batches(table).await);
        let mut saved = Self::default();
        for Listed { producer, seq, rows, .. } in listing.await.context("listing the batches")? {
            if let Some(source) = Source::of_producer(&producer) {
                saved.add(&source, seq..seq.saturating_add(rows));
            }
        }
        Ok(saved)
    }

    pub fn add(&mut self, source: &Source, rows: Range<u64>) {
        self.files.entry(source.clone()).or_default().insert(rows.start, rows.end);
    }

    pub fn spans(&self, source: &Source) -> Spans {
        self.files.get(source).cloned().unwrap_or_default()
    }

    /// Notes a file of this run, and says whether it may be a saved one whose first row has changed:
    /// an export with the newest rows on top, say. It cannot be one that this run has met as well.
    pub fn meet(&mut self, source: &Source) -> bool {
        self.met.insert(source.clone());
        let is_suspect = |other: &Source| other.name == source.name && !self.met.contains(other);
        !self.files.contains_key(source) && self.files.keys().any(is_suspect)
    }
}

/// The refusal of a file that is not what it was.
pub fn changed(how: &str) -> anyhow::Error {
    anyhow!(
        "{how} since it was loaded, and saved rows cannot be changed.\n\
         If it is another file with the same name and first row, give it its own with --as NAME."
    )
}

/// A file's pieces, in order, up to the first error.
pub struct Cutter {
    rows: Box<dyn Rows>,
    saved: Spans,
    most_rows: usize,
    position: u64,
    /// The rows and bytes since the last place at which any run would cut.
    filled: (usize, usize),
    has_ended: bool,
}

impl Cutter {
    pub fn new(rows: Box<dyn Rows>, columns: usize, saved: Spans) -> Self {
        let most_rows = MOST_ROWS.min(MOST_VALUES / columns.max(1));
        Self { rows, saved, most_rows, position: 0, filled: (0, 0), has_ended: false }
    }

    fn cut(&mut self) -> Result<Option<Piece>> {
        let start = self.position;
        let saved_end = self.saved.get(&start).copied();
        let next_saved = self.saved.range(start..).next().map(|(&next, _)| next);
        while let Some(bytes) = self.rows.advance()? {
            self.position += 1;
            self.filled = (self.filled.0 + 1, self.filled.1 + bytes);
            let is_full = self.filled.0 >= self.most_rows || self.filled.1 >= MOST_BYTES;
            if is_full {
                self.filled = (0, 0);
            }
            if Some(self.position) == saved_end.or(next_saved) || (is_full && saved_end.is_none()) {
                return self.rows.take(start..self.position).map(Some);
            }
        }
        self.has_ended = true;
        match self.saved.last_key_value() {
            Some((_, &end)) if end > self.position => {
                Err(changed(&format!("it has shrunk from {end} rows to {}", self.position)))
            }
            _ => (self.position > start).then(|| self.rows.take(start..self.position)).transpose(),
        }
    }
}

impl Iterator for Cutter {
    type Item = Result<Piece>;

    fn next(&mut self) -> Option<Self::Item> {
        let piece = if self.has_ended { Ok(None) } else { self.cut() };
        self.has_ended |= piece.is_err();
        piece.transpose()
    }
}
