//! The list on disk: pages that are named by their hashes, and a manifest with all the rest.
//!
//! A page's file stays until a manifest no longer names it, so a crash leaves the last checkpoint whole.
//! All that is here blocks, and only whoever has the list's [turn](super::Turn) writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::SeqCst},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result, Shard, Snapshot};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BatchMarks, Edition, Lag, Marks, Page, Progress, State, Superseded,
    marks::{self, bytes_of},
};
use crate::{
    batch::{BatchRange, Position, last_of},
    blobs::Blobs,
    bloom::BloomFilter,
    cache::Subject,
    key::Key,
};

/// The list's folder within its shard's.
pub const FOLDER: &str = "superseded";
/// A list in any other format is worked out again, and is not taken from a peer. One in an earlier format may lack marks.
const FORMAT: u8 = 3;
/// A page takes about this part of the budget.
const PAGES_IN_BUDGET: usize = 128;
/// The recent marks of all shards may take eight pages. One that has so many [spills ahead](Superseded::spill_ahead).
const PAGES_OF_RECENT_MARKS: usize = 6;

#[derive(Serialize, Deserialize)]
struct Manifest {
    shard: Shard,
    progress: Progress,
    last_change: Snapshot,
    pages: BTreeMap<Position, Page>,
}

fn name_of(hash: u64) -> String {
    format!("{hash:016x}")
}

/// Where the first page of some marks ends, unless it has them all. The marks of one batch stay together.
/// If they are more than a page, no others join them.
fn end_of_first_page(marks: &Marks, page_bytes: usize) -> Option<Position> {
    let mut bytes = 0;
    for (&first, batch) in marks {
        let own_bytes = batch.bytes();
        if bytes > 0 && (bytes >= page_bytes || own_bytes > page_bytes) {
            let (&last, _) = marks.range(..first).next_back()?;
            return Some(last.max(last_of(first.0.previous())));
        }
        bytes += own_bytes;
    }
    None
}

/// What a reader of many keys has loaded, by page and batch. A page that outgrows the cache would otherwise be
/// decoded for each key.
#[derive(Default)]
pub struct HeldMarks(BTreeMap<(u64, Position), Option<Arc<BatchMarks>>>);

/// A manifest that has been read.
pub struct Checkpoint {
    pub progress: Progress,
    state: State,
}

impl Checkpoint {
    /// The hashes of the files that it needs.
    pub fn pages(&self) -> impl Iterator<Item = u64> {
        self.state.pages.values().filter_map(|page| page.hash)
    }
}

impl Superseded {
    /// Takes in the last checkpoint, if there is a sound one.
    pub fn restore(&self) -> Result<()> {
        let file = self.blobs.try_get(Blobs::MANIFEST)?;
        file.and_then(|it| self.read_manifest(&it)).into_iter().for_each(|it| self.adopt(it));
        Ok(())
    }

    /// Makes it the list of a checkpoint, whose pages must be on the disk.
    pub fn adopt(&self, checkpoint: Checkpoint) {
        self.replace(checkpoint.state);
    }

    fn replace(&self, state: State) {
        self.context.patches.forget(self.shard);
        *self.state.lock() = state;
        *self.lag.lock() = Lag::default();
        // It may be far behind, and then another replica's list is looked for.
        self.context.damage_found.notify_one();
    }

    /// It is `None` unless the file is sound, and of this shard and format.
    pub fn read_manifest(&self, file: &[u8]) -> Option<Checkpoint> {
        let (bytes, _) =
            file.split_last_chunk().filter(|it| xxh3_64(it.0).to_le_bytes() == *it.1)?;
        let (Manifest { shard, progress, last_change, mut pages }, recent) =
            postcard::take_from_bytes(bytes.strip_prefix(&[FORMAT])?).ok()?;
        (shard == self.shard).then_some(())?;
        pages.values_mut().for_each(|page| page.newest_in_file = page.newest);
        let recent = marks::read(&mut Reader::new(recent)).ok()?;
        let (recent_bytes, empty) = (bytes_of(&recent), State::new(&self.context, last_change));
        let newest_recent = recent.iter().map(|(&batch, marks)| (batch, marks.newest())).collect();
        let state =
            State { progress: Some(progress), pages, recent, recent_bytes, newest_recent, ..empty };
        Some(Checkpoint { progress, state })
    }

    /// Makes it an empty list. The files stay until the next checkpoint.
    pub fn begin_again(&self, progress: Progress) {
        let pages = [(last_of(Snapshot::EMPTY), Page::default())].into();
        let empty = State::new(&self.context, Snapshot::EMPTY);
        self.replace(State { progress: Some(progress), pages, ..empty });
    }

    /// Writes a checkpoint, and deletes all other files. No step may be under way.
    pub fn save(&self) -> Result<()> {
        let Some(progress) = self.progress() else { return Ok(()) };
        let hashes = Vec::from_iter(self.state.lock().pages.values().filter_map(|it| it.hash));
        let names = BTreeSet::from_iter(hashes.into_iter().map(name_of));
        self.blobs.put(Blobs::MANIFEST, &self.manifest(progress))?;
        self.checkpoints.fetch_add(1, SeqCst);
        self.blobs.retain(|name| name == Blobs::MANIFEST || names.contains(name))?;
        *self.erased_on_disk.lock() = progress.erased;
        Ok(())
    }

    /// The file that says that the list, as it is now, has come so far. No step may be under way.
    pub fn manifest(&self, progress: Progress) -> Vec<u8> {
        let (last_change, pages, recent) = {
            let State { pages, recent, changes, .. } = &*self.state.lock();
            (changes.last_through(progress.through), pages.clone(), recent.clone())
        };
        let manifest = Manifest { shard: self.shard, progress, last_change, pages };
        let mut out = Writer::for_scans();
        out.u8(FORMAT);
        out.raw(&postcard::to_stdvec(&manifest).expect("plain data can be serialized"));
        marks::write(&recent, &mut out);
        let mut bytes = out.into_bytes();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Says that pages are about to arrive which are [erased](Progress::erased) only so far.
    pub fn expect_pages(&self, erased: Snapshot) {
        let on_disk = &mut *self.erased_on_disk.lock();
        *on_disk = erased.min(*on_disk);
    }

    /// Stores the file of a page, which the next checkpoint deletes unless it names it.
    pub fn store_page(&self, bytes: &[u8]) -> Result<u64> {
        let hash = xxh3_64(bytes);
        self.blobs.put(&name_of(hash), bytes).map(|()| hash)
    }

    /// The file of a page, if there is a sound one.
    pub fn read_page(&self, hash: u64) -> Result<Option<Bytes>> {
        Ok(self.blobs.try_get(&name_of(hash))?.filter(|bytes| xxh3_64(bytes) == hash))
    }

    pub(super) fn load_page(&self, hash: u64) -> Result<Arc<Marks>> {
        self.context.pages.get_or_make((self.shard, Subject::Page(hash)), || {
            let missing = || Error::corrupt(format!("page {} is damaged or gone", name_of(hash)));
            let marks = marks::read(&mut Reader::new(&self.read_page(hash)?.ok_or_else(missing)?))?;
            if end_of_first_page(&marks, 2 * self.page_bytes()).is_some() {
                *self.oversized.lock() = Some(hash);
                self.wanted.notify_one();
            }
            let bytes = bytes_of(&marks);
            Ok((marks, bytes))
        })
    }

    /// What a page has of one batch. The marks of a large one may outgrow the cache, so their page is not
    /// decoded for the batches that have none.
    pub(super) fn load_batch(&self, hash: u64, batch: Position) -> Result<Option<Arc<BatchMarks>>> {
        let mut loaded = None;
        let marked =
            self.context.cache.get_or_make((self.shard, Subject::MarkedBatches(hash)), || {
                let batches = Vec::from_iter(loaded.insert(self.load_page(hash)?).keys().copied());
                let bytes = size_of_val(&batches[..]);
                Ok((batches, bytes))
            })?;
        if marked.binary_search(&batch).is_err() {
            return Ok(None);
        }
        Ok(loaded.map_or_else(|| self.load_page(hash), Ok)?.get(&batch).cloned())
    }

    /// The same, unless the page is seen to say nothing of one key of that batch. Few rows that are corrected
    /// have been corrected before, and a filter of a page's keys takes a twelfth of its memory.
    pub(super) fn load_for_key(
        &self,
        hash: u64,
        batch: Position,
        key: Key,
        HeldMarks(held): &mut HeldMarks,
    ) -> Result<Option<Arc<BatchMarks>>> {
        if let Some(marks) = held.get(&(hash, batch)) {
            return Ok(marks.clone());
        }
        let mut loaded = None;
        let marked =
            self.context.cache.get_or_make((self.shard, Subject::MarkedKeys(hash)), || {
                let batches = loaded.insert(self.load_page(hash)?).iter();
                let rows = batches
                    .flat_map(|(batch, marks)| marks.keys().map(|key| key.hash_with(batch.0.0)));
                let filter = BloomFilter::of(rows.collect());
                let bytes = filter.heap_bytes();
                Ok((filter, bytes))
            })?;
        if loaded.is_none() && !marked.may_have(key.hash_with(batch.0.0)) {
            return Ok(None);
        }
        let marks = loaded.map_or_else(|| self.load_page(hash), Ok)?.get(&batch).cloned();
        held.insert((hash, batch), marks.clone());
        Ok(marks)
    }

    /// Moves half of the recent marks into their pages, those with the most first, and gives the size
    /// of the rest.
    pub fn spill(&self) -> Result<usize> {
        let (mut pages, all_bytes) = (self.recent_bytes_by_page(), self.state.lock().recent_bytes);
        let mut left_bytes = all_bytes;
        while left_bytes > all_bytes / 2
            && let Some((bytes, range)) = pages.pop()
        {
            self.rewrite_page(range)?;
            left_bytes -= bytes;
        }
        Ok(left_bytes)
    }

    /// Whether a step would soon have to [spill](Self::spill), while readers wait for it.
    pub fn is_nearly_full(&self) -> bool {
        self.state.lock().recent_bytes > PAGES_OF_RECENT_MARKS * self.page_bytes()
    }

    /// Moves the recent marks of one page into it, which is brief enough to be done between two steps.
    pub fn spill_ahead(&self) -> Result<()> {
        self.recent_bytes_by_page().pop().map_or(Ok(()), |(_, range)| self.rewrite_page(range))
    }

    /// The size of each page's recent marks with its range, the largest last.
    fn recent_bytes_by_page(&self) -> Vec<(usize, BatchRange)> {
        let state = self.state.lock();
        let bytes = |range| state.recent.range(range).map(|it| it.1.bytes()).sum::<usize>();
        let pages = state.pages_after(last_of(Snapshot::EMPTY));
        let mut pages = Vec::from_iter(pages.map(|(range, _)| (bytes(range), range)));
        pages.sort_unstable();
        pages
    }

    /// Writes the page with this hash anew as pages of the usual size, if the list still has it.
    pub fn split_page(&self, hash: u64) -> Result<()> {
        let page = self.next_page(last_of(Snapshot::EMPTY), |_, page| page.hash == Some(hash));
        page.map_or(Ok(()), |(range, _)| self.rewrite_page(range))
    }

    fn page_bytes(&self) -> usize {
        (self.context.config.masks_budget_bytes / PAGES_IN_BUDGET).max(1)
    }

    /// Writes the page with this range anew, with its recent marks.
    fn rewrite_page(&self, range: BatchRange) -> Result<()> {
        self.put_page(range, self.marks_of_page(range)?, None)
    }

    /// Writes pages with these marks in the place of the page with this range, and of its recent marks.
    pub fn replace_page(&self, range: BatchRange, marks: Marks) -> Result<()> {
        self.put_page(range, marks, Some(Edition::default()))
    }

    fn put_page(
        &self,
        range: BatchRange,
        mut marks: Marks,
        edition: Option<Edition>,
    ) -> Result<()> {
        let all_bytes = bytes_of(&marks);
        let even_bytes = all_bytes.div_ceil(all_bytes.div_ceil(self.page_bytes()).max(1));
        let mut pages = Vec::new();
        let mut after = range.after;
        while !marks.is_empty() {
            let end = end_of_first_page(&marks, even_bytes);
            let through = end.unwrap_or(range.through);
            let own = marks.extract_if(..=through, |_, _| true).collect();
            pages.push((std::mem::replace(&mut after, through), self.write_page(&own)?));
        }
        let state = &mut *self.state.lock();
        edition.into_iter().for_each(|edition| state.edition = edition);
        for (batch, marks) in state.recent.extract_if(range, |_, _| true) {
            state.recent_bytes -= marks.bytes();
            state.newest_recent.remove(&batch);
        }
        state.pages.insert(range.after, Page::default());
        state.pages.extend(pages);
        // Expiry empties the oldest pages one after another, and they become one.
        let is_empty = |page: &Page| page.times.is_none();
        if is_empty(&state.pages[&range.after])
            && state.pages.range(..range.after).next_back().is_some_and(|it| is_empty(it.1))
        {
            state.pages.remove(&range.after);
        }
        Ok(())
    }

    fn write_page(&self, marks: &Marks) -> Result<Page> {
        let mut out = Writer::for_scans();
        marks::write(marks, &mut out);
        let hash = self.store_page(&out.into_bytes())?;
        let mut page = Page { hash: Some(hash), ..Page::default() };
        marks.values().for_each(|batch| page.include(batch));
        Ok(Page { newest_in_file: page.newest, ..page })
    }
}
