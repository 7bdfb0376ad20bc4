//! How the list is cut into pages: between batches, and by key within a batch that has very many marks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{Snapshot, Span, TimeSpan};

use super::{BatchMarks, Marks};
use crate::{
    batch::{BatchRange, Position, first_of, last_of, previous},
    key::Key,
};

/// A batch whose marks would fill more pages than this is cut into pieces, each of at most that size.
pub const PAGES_A_PIECE: usize = 8;

/// A place in the order of the list. All that it says of one row is in one page.
pub type Place = (Position, Key);

/// The first place of a snapshot's batches.
pub fn start_of(snapshot: Snapshot) -> Place {
    (first_of(snapshot), Key::MIN)
}

/// The places of one page: from its `start`, and before its `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageRange {
    pub start: Place,
    pub end: Place,
}

impl PageRange {
    /// No batch has the empty snapshot, or the greatest.
    pub const ALL: Self = Self {
        start: (first_of(Snapshot(1)), Key::MIN),
        end: (last_of(Snapshot(u64::MAX)), Key::MIN),
    };

    /// The batches that it has all or a piece of.
    pub fn batches(self) -> BatchRange {
        let (last, key) = self.end;
        let through = if key == Key::MIN { previous(last) } else { last };
        BatchRange { after: previous(self.start.0), through }
    }

    pub fn span(self) -> Span {
        self.batches().span()
    }

    /// The keys that it has of one of its batches: from the first, and before the second if there is one.
    pub fn keys_of(self, batch: Position) -> (Key, Option<Key>) {
        let first = if self.start.0 == batch { self.start.1 } else { Key::MIN };
        (first, (self.end.0 == batch).then_some(self.end.1))
    }

    /// Those of some marks that belong into it.
    pub fn among(self, all: &Marks) -> impl Iterator<Item = (Position, Arc<BatchMarks>)> {
        let own = all.range(self.batches());
        own.filter_map(move |(&batch, marks)| Some((batch, marks.within(self.keys_of(batch))?)))
    }
}

/// What is known of a page without reading it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// The hash of its file, if it has one.
    pub(super) hash: Option<u64>,
    /// The times of its keys, the recent ones included. It is `None` if there are none.
    pub times: Option<TimeSpan>,
    /// The last snapshot that any of its marks speaks of.
    pub newest: Snapshot,
    /// No mark in its file speaks of a later one.
    #[serde(skip)]
    pub(super) newest_in_file: Snapshot,
}

impl Page {
    pub(super) fn include(&mut self, marks: &BatchMarks) {
        self.times = self.times.into_iter().chain(marks.times()).reduce(TimeSpan::hull);
        self.newest = self.newest.max(marks.newest());
    }
}

/// Cuts some marks into pages of about this size, each with the place at which it starts. The marks of a batch that
/// are more than a page share theirs with no others.
pub fn cut(start: Place, marks: Marks, page_bytes: usize) -> Vec<(Place, Marks)> {
    let all_bytes = super::marks::bytes_of(&marks);
    let even_bytes = all_bytes.div_ceil(all_bytes.div_ceil(page_bytes).max(1));
    let (mut pages, mut bytes) = (vec![(start, Marks::new())], 0);
    let mut last = None;
    for (batch, own) in marks {
        if let Some(last) = last.replace(batch)
            && (bytes >= even_bytes || own.bytes() > even_bytes)
        {
            // Pages mostly end with a snapshot, which keeps their spans narrow.
            let start = if last.0 < batch.0 { start_of(batch.0) } else { (batch, Key::MIN) };
            pages.push((start, Marks::new()));
            bytes = 0;
        }
        bytes += own.bytes();
        let mut first = Key::MIN;
        for end in own.cuts(PAGES_A_PIECE * page_bytes).into_iter().map(Some).chain([None]) {
            let piece = own.within((first, end)).map(|piece| (batch, piece));
            pages.last_mut().expect("there is a first page").1.extend(piece);
            pages.extend(end.map(|end| ((batch, end), Marks::new())));
            first = end.unwrap_or(first);
        }
    }
    pages
}
