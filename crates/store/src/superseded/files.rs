//! The list on disk: pages that are named by their hashes, and a manifest with all the rest.
//!
//! A page's file stays until a manifest no longer names it, so a crash leaves the last checkpoint whole.
//! All that is here blocks, and only the resolver writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{Error, Result, Shard, Snapshot, Span};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    BatchMarks, Marks, Page, Progress, State, Superseded,
    marks::{self, bytes_of},
};
use crate::{
    batch::{Position, positions},
    blobs::Blobs,
    cache::Subject,
};

/// The list's folder within its shard's.
pub const FOLDER: &str = "superseded";
/// A list in any other format is worked out again.
const FORMAT: u8 = 1;
/// A page takes about this part of the budget.
const PAGES_IN_BUDGET: usize = 128;

#[derive(Serialize, Deserialize)]
struct Manifest {
    format: u8,
    shard: Shard,
    progress: Progress,
    last_change: Snapshot,
    pages: BTreeMap<Snapshot, Page>,
}

fn name_of(hash: u64) -> String {
    format!("{hash:016x}")
}

/// The batches of one snapshot stay together. If they are more than a page by themselves, no others join them.
fn start_of_second_page(marks: &Marks, page_bytes: usize) -> Option<Position> {
    let (mut batches, mut bytes) = (marks.iter().peekable(), 0);
    while let Some((&first, batch)) = batches.next() {
        let others = std::iter::from_fn(|| batches.next_if(|(next, _)| next.0 == first.0));
        let own_bytes = batch.bytes() + others.map(|(_, batch)| batch.bytes()).sum::<usize>();
        if bytes > 0 && (bytes >= page_bytes || own_bytes > page_bytes) {
            return Some(first);
        }
        bytes += own_bytes;
    }
    None
}

impl Superseded {
    /// Takes in the last checkpoint, if there is a sound one.
    pub fn restore(&self) -> Result<()> {
        let file = self.blobs.try_get(Blobs::MANIFEST)?;
        let Some((manifest, recent)) = file.and_then(|it| self.read_manifest(&it)) else {
            return Ok(());
        };
        let Manifest { progress, last_change, pages, .. } = manifest;
        let (recent_bytes, empty) = (bytes_of(&recent), State::new(&self.context, last_change));
        *self.state.lock() =
            State { progress: Some(progress), pages, recent, recent_bytes, ..empty };
        Ok(())
    }

    fn read_manifest(&self, file: &[u8]) -> Option<(Manifest, Marks)> {
        let (bytes, _) =
            file.split_last_chunk().filter(|it| xxh3_64(it.0).to_le_bytes() == *it.1)?;
        let (manifest, recent) = postcard::take_from_bytes::<Manifest>(bytes).ok()?;
        (manifest.format == FORMAT && manifest.shard == self.shard).then_some(())?;
        Some((manifest, marks::read(&mut Reader::new(recent)).ok()?))
    }

    /// Makes it an empty list. The files stay until the next checkpoint.
    pub fn begin_again(&self, progress: Progress) {
        let pages = [(Snapshot::EMPTY, Page::default())].into();
        *self.state.lock() =
            State { progress: Some(progress), pages, ..State::new(&self.context, Snapshot::EMPTY) };
    }

    /// Writes a checkpoint, and deletes all other files. No step may be under way.
    pub fn save(&self) -> Result<()> {
        let (manifest, recent) = {
            let State { progress, pages, recent, changes, .. } = &*self.state.lock();
            let Some(progress) = *progress else { return Ok(()) };
            let (shard, last_change) = (self.shard, changes.last_through(progress.through));
            let pages = pages.clone();
            (Manifest { format: FORMAT, shard, progress, last_change, pages }, recent.clone())
        };
        let mut out = Writer::for_scans();
        out.raw(&postcard::to_stdvec(&manifest).expect("plain data can be serialized"));
        marks::write(&recent, &mut out);
        let mut bytes = out.into_bytes();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        self.blobs.put(Blobs::MANIFEST, &bytes)?;
        let names =
            BTreeSet::from_iter(manifest.pages.values().filter_map(|it| it.hash).map(name_of));
        self.blobs.retain(|name| name == Blobs::MANIFEST || names.contains(name))?;
        *self.erased_on_disk.lock() = manifest.progress.erased;
        Ok(())
    }

    pub(super) fn load_page(&self, hash: u64) -> Result<Arc<Marks>> {
        self.context.cache.get_or_make((self.shard, Subject::Page(hash)), || {
            let bytes = self.blobs.try_get(&name_of(hash))?.filter(|bytes| xxh3_64(bytes) == hash);
            let bytes = bytes.ok_or_else(|| Error::corrupt("a page of marks is damaged"))?;
            let marks = marks::read(&mut Reader::new(&bytes))?;
            let bytes = bytes_of(&marks);
            Ok((marks, bytes))
        })
    }

    /// What a page has of one batch. The marks of one snapshot may outgrow the cache, so their page is not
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

    /// Moves half of the recent marks into their pages, those with the most first, and gives the size
    /// of the rest.
    pub fn spill(&self) -> Result<usize> {
        let (mut pages, all_bytes) = {
            let state = self.state.lock();
            let bytes =
                |span| state.recent.range(positions(span)).map(|it| it.1.bytes()).sum::<usize>();
            let pages = state.pages(Span::through(Snapshot(u64::MAX)));
            (Vec::from_iter(pages.map(|(span, _)| (bytes(span), span))), state.recent_bytes)
        };
        pages.sort_unstable();
        let mut left_bytes = all_bytes;
        while left_bytes > all_bytes / 2
            && let Some((bytes, span)) = pages.pop()
        {
            self.replace_page(span, self.marks_of_page(span)?)?;
            left_bytes -= bytes;
        }
        Ok(left_bytes)
    }

    /// Writes pages with these marks in the place of the page with this span, and of its recent marks.
    pub fn replace_page(&self, span: Span, mut marks: Marks) -> Result<()> {
        let page_bytes = self.context.config.masks_budget_bytes / PAGES_IN_BUDGET;
        let all_bytes = bytes_of(&marks);
        let even_bytes = all_bytes.div_ceil(all_bytes.div_ceil(page_bytes.max(1)).max(1));
        let mut pages = Vec::new();
        let mut after = span.after;
        while !marks.is_empty() {
            let next = start_of_second_page(&marks, even_bytes);
            let rest = next.map(|next| marks.split_off(&next)).unwrap_or_default();
            pages.push((after, self.write_page(&std::mem::replace(&mut marks, rest))?));
            after = next.map_or(after, |(snapshot, _)| snapshot.previous());
        }
        let state = &mut *self.state.lock();
        let spilled = state.recent.extract_if(positions(span), |_, _| true);
        state.recent_bytes -= spilled.map(|(_, batch)| batch.bytes()).sum::<usize>();
        state.pages.insert(span.after, Page::default());
        state.pages.extend(pages);
        // Expiry empties the oldest pages one after another, and they become one.
        let is_empty = |page: &Page| page.times.is_none();
        if is_empty(&state.pages[&span.after])
            && state.pages.range(..span.after).next_back().is_some_and(|it| is_empty(it.1))
        {
            state.pages.remove(&span.after);
        }
        Ok(())
    }

    fn write_page(&self, marks: &Marks) -> Result<Page> {
        let mut out = Writer::for_scans();
        marks::write(marks, &mut out);
        let bytes = out.into_bytes();
        let hash = xxh3_64(&bytes);
        self.blobs.put(&name_of(hash), &bytes)?;
        let mut page = Page { hash: Some(hash), ..Page::default() };
        marks.values().for_each(|batch| page.include(batch));
        Ok(page)
    }
}
