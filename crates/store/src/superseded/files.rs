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
    Edition, Lag, Marks, Page, PageRange, Place, Progress, State, Superseded,
    marks::{self, bytes_of},
    pages::{PAGES_A_PIECE, cut},
};
use crate::{blobs::Blobs, cache::Subject};

/// The list's folder within its shard's.
pub const FOLDER: &str = "superseded";
/// A list in any other format is worked out again, and is not taken from a peer. One in an earlier format may lack marks.
const FORMAT: u8 = 4;
/// A page takes about this part of the budget.
const PAGES_IN_BUDGET: usize = 128;
/// The recent marks of all shards may take eight pages. One that has so many [spills ahead](Superseded::spill_ahead).
const PAGES_OF_RECENT_MARKS: usize = 6;

#[derive(Serialize, Deserialize)]
struct Manifest {
    shard: Shard,
    progress: Progress,
    last_change: Snapshot,
    pages: BTreeMap<Place, Page>,
}

fn name_of(hash: u64) -> String {
    format!("{hash:016x}")
}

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
        let pages = [(PageRange::ALL.start, Page::default())].into();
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
            let (bytes, page_bytes) = (bytes_of(&marks), 4 * self.page_bytes());
            let is_oversized = match marks.first_key_value().filter(|_| marks.len() == 1) {
                Some((_, only)) => !only.cuts(PAGES_A_PIECE * page_bytes).is_empty(),
                None => bytes > page_bytes,
            };
            if is_oversized {
                *self.oversized.lock() = Some(hash);
                self.wanted.notify_one();
            }
            Ok((marks, bytes))
        })
    }

    /// Moves half of the recent marks into their pages, those with the most first.
    pub(super) fn spill(&self) -> Result<()> {
        let (mut pages, all_bytes) = (self.recent_bytes_by_page(), self.state.lock().recent_bytes);
        while self.state.lock().recent_bytes > all_bytes / 2
            && let Some((_, range)) = pages.pop()
        {
            self.rewrite_page(range)?;
        }
        Ok(())
    }

    /// Whether a step would soon have to [spill](Self::spill), while readers wait for it.
    pub fn is_nearly_full(&self) -> bool {
        self.state.lock().recent_bytes > PAGES_OF_RECENT_MARKS * self.page_bytes()
    }

    /// Moves the recent marks of one page into it, which is brief enough to be done between two steps.
    pub fn spill_ahead(&self) -> Result<()> {
        self.recent_bytes_by_page().pop().map_or(Ok(()), |(_, range)| self.rewrite_page(range))
    }

    /// The pages that have recent marks, each with the size of those, the largest last.
    fn recent_bytes_by_page(&self) -> Vec<(usize, PageRange)> {
        let state = self.state.lock();
        let bytes = |range: PageRange| range.among(&state.recent).map(|it| it.1.bytes()).sum();
        let pages = state.pages_from(PageRange::ALL.start).map(|(range, _)| (bytes(range), range));
        let mut pages = Vec::from_iter(pages.filter(|(bytes, _)| *bytes > 0));
        pages.sort_unstable();
        pages
    }

    /// Writes the page with this hash anew as pages of the usual size, if the list still has it.
    pub fn split_page(&self, hash: u64) -> Result<()> {
        let page = self.next_page(PageRange::ALL.start, |_, page| page.hash == Some(hash));
        page.map_or(Ok(()), |range| self.rewrite_page(range))
    }

    fn page_bytes(&self) -> usize {
        (self.context.config.masks_budget_bytes / PAGES_IN_BUDGET).max(1)
    }

    /// Writes the page with this range anew, with its recent marks.
    fn rewrite_page(&self, range: PageRange) -> Result<()> {
        self.put_page(range, self.marks_of_page(range)?, None)
    }

    /// Writes pages with these marks in the place of the page with this range, and of its recent marks.
    pub fn replace_page(&self, range: PageRange, marks: Marks) -> Result<()> {
        self.put_page(range, marks, Some(Edition::default()))
    }

    fn put_page(&self, range: PageRange, marks: Marks, edition: Option<Edition>) -> Result<()> {
        let mut pages = Vec::new();
        for (start, own) in cut(range.start, marks, self.page_bytes()) {
            let page = (!own.is_empty()).then(|| self.write_page(&own)).transpose()?;
            pages.push((start, page.unwrap_or_default()));
        }
        let state = &mut *self.state.lock();
        edition.into_iter().for_each(|edition| state.edition = edition);
        for (batch, mut marks) in
            Vec::from_iter(state.recent.extract_if(range.batches(), |_, _| true))
        {
            state.recent_bytes -= marks.bytes();
            let keys = range.keys_of(batch);
            // Other pieces of the batch may have recent marks too.
            if marks.within(keys).is_some_and(|own| own.len() == marks.len()) {
                state.newest_recent.remove(&batch);
            } else {
                Arc::make_mut(&mut marks).remove(keys);
                state.recent_bytes += marks.bytes();
                state.recent.insert(batch, marks);
            }
        }
        state.is_beyond_allowances();
        state.pages.extend(pages);
        // Expiry empties the oldest pages one after another, and they become one.
        let is_empty = |page: &Page| page.times.is_none();
        if is_empty(&state.pages[&range.start])
            && state.pages.range(..range.start).next_back().is_some_and(|it| is_empty(it.1))
        {
            state.pages.remove(&range.start);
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
