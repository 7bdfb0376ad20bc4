//! A rollup's page table: which page covers which times, and how far each has come. It does no I/O.
//!
//! ```text
//! time  ── expired ──│ page │  page  │ page │ page │ page ────────▶     untimed page
//! ```
//!
//! The timed pages cover all times from the first bucket that is whole under the watermark. A page
//! is cut in two when it has grown large, so pages are as wide as the view's density allows. The
//! untimed page has the cells whose bucket is NULL, and all cells of a view that has no bucket of
//! the table's time column.

use std::{collections::BTreeMap, ops::Bound};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, RetentionWatermark, Snapshot, TimeSpan};

use super::{Layout, cells::PageCells, removals::touched_buckets};
use crate::{checkpoint::BlobId, effect::Effect, grain::Grain, region::Region};

/// The first time that a page covers, or `None` for the untimed page.
pub type PageKey = Option<i64>;

/// Which rows a page has: those of the batches through one snapshot, less the removals through another.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub through: Snapshot,
    pub as_of: Snapshot,
}

impl Position {
    /// A snapshot at which just those rows of those batches counted.
    pub fn counted_at(self) -> Snapshot {
        self.as_of.max(self.through)
    }
}

/// The fold of those rows at a position whose bucket lies in the page's range.
#[derive(Default)]
pub struct Page {
    /// The same as the table's, unless the page is being recomputed.
    pub position: Position,
    /// No later batch has added to it, so it has the batches of every snapshot from this on.
    pub changed: Snapshot,
    /// If its samples may have values of removed rows, a snapshot after which those were all removed.
    pub approximate_since: Option<Snapshot>,
    pub contents: Contents,
}

#[derive(Default)]
pub enum Contents {
    #[default]
    Empty,
    /// The cells have changed since the last checkpoint, and are only in memory.
    Dirty(Box<PageCells>),
    Stored(StoredCells),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredCells {
    pub blob: BlobId,
    pub cells: usize,
}

impl Page {
    /// Whether it may have values of the rows that an erasure takes, which no longer count in it.
    pub fn has_traces_of(&self, erasing: Snapshot) -> bool {
        self.approximate_since.is_some_and(|since| since < erasing)
    }

    pub fn cells(&self) -> usize {
        match &self.contents {
            Contents::Empty => 0,
            Contents::Dirty(cells) => cells.len(),
            Contents::Stored(stored) => stored.cells,
        }
    }

    pub fn blob(&self) -> Option<BlobId> {
        match &self.contents {
            Contents::Stored(stored) => Some(stored.blob),
            _ => None,
        }
    }

    pub fn dirty(&self) -> Option<&PageCells> {
        match &self.contents {
            Contents::Dirty(cells) => Some(cells),
            _ => None,
        }
    }

    pub fn dirty_bytes(&self) -> usize {
        self.dirty().map_or(0, PageCells::heap_bytes)
    }
}

pub struct PageTable {
    pub watermark: RetentionWatermark,
    pub pages: BTreeMap<PageKey, Page>,
}

impl PageTable {
    /// A table that has seen no batch.
    pub fn new(grain: Option<Grain>, watermark: RetentionWatermark) -> Self {
        let keys = [None].into_iter().chain(grain.map(|_| Some(i64::MIN)));
        let pages = keys.map(|key| (key, Page::default())).collect();
        Self { watermark, pages }
    }

    /// No page is further than this, and the untimed page is always this far.
    pub fn position(&self) -> Position {
        self.pages[&None].position
    }

    /// The timed pages with their ranges, oldest first.
    pub fn timed(&self) -> impl Iterator<Item = (TimeSpan, &Page)> {
        let timed = || self.pages.iter().filter_map(|(key, page)| Some(((*key)?, page)));
        let lasts = timed().skip(1).map(|(next, _)| next - 1).chain([i64::MAX]);
        timed().zip(lasts).map(|((first, page), last)| (TimeSpan { first, last }, page))
    }

    /// The page of a bucket, unless the bucket has expired.
    pub fn key_of(&self, bucket: Option<i64>) -> Option<PageKey> {
        let (key, _) = self.pages.range(..=bucket).next_back()?;
        (key.is_some() == bucket.is_some()).then_some(*key)
    }

    pub fn dirty_bytes(&self) -> usize {
        self.pages.values().map(Page::dirty_bytes).sum()
    }

    /// The time from which on the cells are right under a watermark, or `None` if none can be
    /// trusted.
    ///
    /// The rows of an untimed cell may have been in any batch, so every expiry makes it stale.
    pub fn right_since(&self, grain: Option<Grain>, watermark: RetentionWatermark) -> Option<i64> {
        let first = self.timed().next().map_or(i64::MIN, |(range, _)| range.first);
        let effect = Effect::of(self.watermark.change_to(watermark), &Region::ALL);
        if effect.is_none() {
            return Some(first);
        }
        let whole = touched_buckets(grain, &effect.stale).last()?.last.checked_add(1)?;
        (self.pages[&None].cells() == 0).then_some(whole.max(first))
    }

    /// Drops the pages that a higher watermark has passed. The first that stays may still have
    /// cells from before its range, which readers leave out and its next split drops.
    pub fn raise(&mut self, grain: Option<Grain>, watermark: RetentionWatermark) {
        let since = self
            .right_since(grain, watermark)
            .filter(|_| self.position().through > Snapshot::EMPTY);
        let Some(since) = since else {
            *self = Self::new(grain, watermark);
            return;
        };
        let passed = (Bound::Excluded(None), Bound::Included(Some(since)));
        if let Some((_, straddling)) = self.pages.extract_if(passed, |_, _| true).last() {
            self.pages.insert(Some(since), straddling);
        }
        self.watermark = watermark;
    }

    /// Forgets a page's contents, so that they are recomputed from rows. Queries meanwhile scan the
    /// page's times. The untimed rows cannot be read apart, so their page takes all others with it.
    pub fn invalidate(&mut self, grain: Option<Grain>, key: PageKey) {
        match key {
            None => *self = Self::new(grain, self.watermark),
            Some(_) => _ = self.pages.insert(key, Page::default()),
        }
    }

    /// The newest run of neighbouring pages that are equally far behind the table, and where they are.
    pub fn lagging(&self) -> Option<(TimeSpan, Position)> {
        let timed = Vec::from_iter(self.timed());
        let mut runs = timed.chunk_by(|a, b| a.1.position == b.1.position);
        let run = runs.rfind(|run| run[0].1.position != self.position())?;
        Some((run[0].0.hull(run[run.len() - 1].0), run[0].1.position))
    }

    /// Halves a dirty page until each part is within `page_bytes` or has a single bucket.
    pub fn split(&mut self, layout: &Layout, start: i64, page_bytes: usize) -> Result<()> {
        let Some(page) = self.pages.get_mut(&Some(start)) else { return Ok(()) };
        let Contents::Dirty(cells) = &mut page.contents else { return Ok(()) };
        if cells.heap_bytes() <= page_bytes {
            return Ok(());
        }
        let Some(middle) = middle_bucket(cells, start) else { return Ok(()) };
        let within = |first, last| {
            let numbered = cells.buckets().enumerate();
            let chosen = numbered.filter(|(_, bucket)| (first..=last).contains(bucket));
            cells.copy(layout, &Vec::from_iter(chosen.map(|(cell, _)| cell)))
        };
        let earlier = within(start, middle - 1)?;
        let later = Contents::Dirty(Box::new(within(middle, i64::MAX)?));
        **cells = earlier;
        let later = Page { contents: later, ..*page };
        self.pages.insert(Some(middle), later);
        self.split(layout, start, page_bytes)?;
        self.split(layout, middle, page_bytes)
    }
}

/// A bucket that has about half of the cells before it, and at least one that has not expired.
fn middle_bucket(cells: &PageCells, start: i64) -> Option<i64> {
    let live = || cells.buckets().filter(|&bucket| bucket >= start);
    let first = live().min()?;
    let mut later = Vec::from_iter(live().filter(|&bucket| bucket > first));
    let middle = later.len().checked_sub(1)? / 2;
    Some(*later.select_nth_unstable(middle).1)
}
