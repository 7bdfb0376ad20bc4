//! A run: the last owners of the keys that changed within a span of the log, in order of their fingerprints.
//!
//! A run never changes. Its pages are found by a key's high bits, so one key takes one read. A file has the
//! pages, each behind its checksum, then the [`Summary`], and last the summary's offset.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_host::{File, Host};
use tallyfold_model::{Error, KeyFingerprint, Owners, Result, Snapshot, Span};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::page::{Layout, Page};
use crate::storage::frame;

/// A look-up decodes a whole page, and each page takes some twenty bytes besides its keys.
const MOST_KEYS_A_PAGE: u64 = 96;
/// About so many keys are merged at a time.
const KEYS_A_CHUNK: u64 = 1 << 13;
/// The filter then passes about one in fifty of the keys that the run lacks.
pub const FILTER_BITS_A_KEY: u64 = 10;
const WRITE_BYTES: usize = 256 << 10;

pub struct Run {
    summary: Summary,
    pages: Pages,
}

#[derive(Clone)]
enum Pages {
    Memory(Bytes),
    File(Arc<dyn File>, String),
}

#[derive(Serialize, Deserialize)]
struct Summary {
    span: Span,
    keys: u64,
    unfolded: u64,
    /// Where each page begins, and where the last one ends. The pages are a power of two.
    offsets: Vec<u64>,
    /// A Bloom filter with each key's bits in one word, or nothing.
    filter: Vec<u64>,
}

impl Summary {
    fn page_of(&self, key: u64) -> usize {
        part_of(key, self.offsets.len() - 1)
    }
}

/// In which of so many equal ranges a fingerprint lies.
fn part_of(key: u64, parts: usize) -> usize {
    ((u128::from(key) * parts as u128) >> KeyFingerprint::BITS) as usize
}

fn filter_bits(key: KeyFingerprint) -> u64 {
    (0..4).fold(0, |bits, nth| bits | 1 << (key.0 >> (6 * nth) & 63))
}

fn checksum(page: &[u8], offset: u64) -> [u8; 4] {
    (xxh3_64_with_seed(page, offset) as u32).to_le_bytes()
}

fn damaged() -> Error {
    Error::corrupt("a run of the key directory is damaged")
}

impl Run {
    pub fn open(host: &Host, path: String) -> Result<Self> {
        let file = host.open(&path)?;
        let end = file.size()?.checked_sub(8).ok_or_else(damaged)?;
        let start = u64::from_le_bytes(*file.read_at(end, 8)?.first_chunk().ok_or_else(damaged)?);
        let summary = file.read_at(start, end.checked_sub(start).ok_or_else(damaged)? as usize)?;
        let summary = frame::first_value(&summary)?.ok_or_else(damaged)?;
        Ok(Self { summary, pages: Pages::File(file, path) })
    }

    /// The entries of the log whose changes it has.
    pub fn span(&self) -> Span {
        self.summary.span
    }

    pub fn keys(&self) -> u64 {
        self.summary.keys
    }

    /// How many changes the index's journal has for it.
    pub fn unfolded(&self) -> u64 {
        self.summary.unfolded
    }

    /// That of its file, unless it is in memory.
    pub fn path(&self) -> Option<&str> {
        match &self.pages {
            Pages::Memory(_) => None,
            Pages::File(_, path) => Some(path),
        }
    }

    /// The memory that its pages take.
    pub fn unwritten_bytes(&self) -> u64 {
        match &self.pages {
            Pages::Memory(bytes) => bytes.len() as u64,
            Pages::File(..) => 0,
        }
    }

    pub fn filter_bytes(&self) -> u64 {
        size_of_val(&self.summary.filter[..]) as u64
    }

    /// The same run, in which each look-up reads a page.
    pub fn without_filter(&self) -> Self {
        let offsets = self.summary.offsets.clone();
        let summary = Summary { offsets, filter: Vec::new(), ..self.summary };
        Self { summary, pages: self.pages.clone() }
    }

    /// Tells of those of some keys that it has, and leaves the others in the list, which must be in order.
    pub fn take<T: Copy>(
        &self,
        keys: &mut Vec<(KeyFingerprint, T)>,
        mut found: impl FnMut(T, Option<Owners>),
    ) -> Result<()> {
        // The filter is read for all keys first, so that its misses of the processor's cache overlap.
        let passed = Vec::from_iter(keys.iter().map(|&(key, _)| self.may_have(key)));
        let (mut open, mut left) = (None::<(usize, Page)>, 0);
        for (nth, has_passed) in passed.into_iter().enumerate() {
            let (key, tag) = keys[nth];
            let number = self.summary.page_of(key.0);
            if has_passed && open.as_ref().is_none_or(|(other, _)| *other != number) {
                open = self.pages(number..number + 1)?.pop().map(|page| (number, page));
            }
            match open.as_ref().filter(|_| has_passed).and_then(|(_, page)| page.change(key)) {
                Some(owners) => found(tag, owners),
                None => (keys[left], left) = ((key, tag), left + 1),
            }
        }
        keys.truncate(left);
        Ok(())
    }

    fn may_have(&self, key: KeyFingerprint) -> bool {
        let (filter, bits) = (&self.summary.filter, filter_bits(key));
        filter.get(part_of(key.0, filter.len())).is_none_or(|word| word & bits == bits)
    }

    fn changes_in(&self, range: &Range<u64>) -> Result<Page> {
        let numbers = self.summary.page_of(range.start)..self.summary.page_of(range.end - 1) + 1;
        let (pages, mut all) = (self.pages(numbers)?, Page::default());
        all.sole.reserve(pages.iter().map(Page::len).sum());
        pages.iter().for_each(|page| all.extend_from(page, range));
        Ok(all)
    }

    fn pages(&self, numbers: Range<usize>) -> Result<Vec<Page>> {
        let offsets = self.summary.offsets.get(numbers.start..=numbers.end).ok_or_else(damaged)?;
        let (start, end) = (offsets[0], offsets[offsets.len() - 1]);
        let bytes = match &self.pages {
            Pages::Memory(bytes) => bytes.slice(start as usize..end as usize),
            Pages::File(file, _) => file
                .read_at(start, (end - start) as usize)
                .map_err(|error| damaged().at(error.to_string()))?,
        };
        let page = |ends: &[u64]| {
            let stored = &bytes[(ends[0] - start) as usize..(ends[1] - start) as usize];
            let sound =
                stored.split_first_chunk().filter(|(sum, it)| **sum == checksum(it, ends[0]));
            Page::decode(sound.ok_or_else(damaged)?.1)
        };
        offsets.windows(2).map(page).collect()
    }
}

/// The last change of each key from a fingerprint on, among some runs with the oldest first. They come in
/// order, a chunk at a time, and each chunk with the fingerprint before which it ends.
pub fn merged(runs: &[Arc<Run>], from: u64) -> impl Iterator<Item = Result<(Page, u64)>> {
    let keys: u64 = runs.iter().map(|run| run.keys()).sum();
    let length = Layout::END / keys.div_ceil(KEYS_A_CHUNK).next_power_of_two();
    (from / length..Layout::END / length).map(move |nth| {
        let range = from.max(nth * length)..(nth + 1) * length;
        let with_older = |newer, run: &Arc<Run>| Ok(run.changes_in(&range)?.overlaid_with(newer));
        runs.iter().rev().try_fold(Page::default(), with_older).map(|changes| (changes, range.end))
    })
}

/// Makes a run of changes that come in order.
pub struct RunWriter {
    summary: Summary,
    page_count: usize,
    page: Page,
    file: Option<(Arc<dyn File>, String)>,
    /// What is not in the file yet.
    bytes: Vec<u8>,
    written: u64,
}

impl RunWriter {
    /// For about so many keys, in memory unless it gets a file. See [`Run::unfolded`].
    pub fn new(
        span: Span,
        (keys, unfolded): (u64, u64),
        has_filter: bool,
        file: Option<(Arc<dyn File>, String)>,
    ) -> Self {
        let words = if has_filter { (keys * FILTER_BITS_A_KEY).div_ceil(64) } else { 0 };
        let (offsets, filter) = (vec![0], vec![0; words as usize]);
        Self {
            summary: Summary { span, keys: 0, unfolded, offsets, filter },
            page_count: keys.div_ceil(MOST_KEYS_A_PAGE).next_power_of_two() as usize,
            page: Page::default(),
            file,
            bytes: Vec::new(),
            written: 0,
        }
    }

    pub fn add(&mut self, mut changes: Page) -> Result<()> {
        // The oldest run has no earlier owners to hide, so it keeps no trace of released keys.
        if self.summary.span.after == Snapshot::EMPTY {
            changes.exceptions.retain(|(_, owners)| owners.is_some());
        }
        let (mut last, filter) = (0, &mut self.summary.filter);
        for key in changes.keys() {
            let word = part_of(key.0, filter.len());
            filter.get_mut(word).into_iter().for_each(|word| *word |= filter_bits(key));
            last = last.max(key.0);
        }
        self.summary.keys += changes.len() as u64;
        let length = Layout::END / self.page_count as u64;
        for number in self.summary.offsets.len() - 1..=part_of(last, self.page_count) {
            self.end_pages(number)?;
            self.page
                .extend_from(&changes, &(number as u64 * length..(number as u64 + 1) * length));
        }
        Ok(())
    }

    fn end_pages(&mut self, count: usize) -> Result<()> {
        while self.summary.offsets.len() <= count {
            let page = std::mem::take(&mut self.page).encode();
            self.bytes.extend(checksum(&page, self.length()));
            self.bytes.extend_from_slice(&page);
            self.summary.offsets.push(self.length());
            if let Some((file, _)) = self.file.as_ref().filter(|_| self.bytes.len() >= WRITE_BYTES)
            {
                file.write_at(self.written, &self.bytes)?;
                self.written = self.length();
                self.bytes.clear();
            }
        }
        Ok(())
    }

    fn length(&self) -> u64 {
        self.written + self.bytes.len() as u64
    }

    pub fn finish(mut self) -> Result<Run> {
        self.end_pages(self.page_count)?;
        let end = self.length();
        let Self { summary, file, mut bytes, written, .. } = self;
        let Some((file, path)) = file else {
            bytes.shrink_to_fit();
            return Ok(Run { summary, pages: Pages::Memory(bytes.into()) });
        };
        bytes.extend(frame::seal(&summary).into_iter().chain(end.to_le_bytes()));
        file.write_at(written, &bytes)?;
        file.sync()?;
        Ok(Run { summary, pages: Pages::File(file, path) })
    }
}
