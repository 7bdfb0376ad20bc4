//! Rollups in a checkpoint: a blob for each page, and the page table in the manifest.

use std::{collections::BTreeMap, mem, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Result, RetentionWatermark, Snapshot, ViewId};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Layout, PageCells, Rollup,
    pages::{Contents, Page, PageKey, PageTable, Position, StoredCells},
};
use crate::{
    checkpoint::{BlobId, Draft},
    worker::summaries::Unsaved,
};

/// A rollup's entry in the manifest.
#[derive(Serialize, Deserialize)]
pub struct StoredRollup {
    pub view: ViewId,
    /// A hash of the view's fragment. Another version may plan the same text into other cells.
    plan: u64,
    /// For each state, whether it is kept in the numbers of the manifest's dictionary of its column.
    pub is_numbered: Vec<bool>,
    watermark: RetentionWatermark,
    pages: BTreeMap<PageKey, StoredPage>,
}

#[derive(Serialize, Deserialize)]
struct StoredPage {
    position: Position,
    changed: Snapshot,
    approximate_since: Option<Snapshot>,
    contents: Option<StoredCells>,
}

impl Layout {
    fn plan_hash(&self) -> u64 {
        xxh3_64(&self.view.plan.encoded)
    }
}

impl Rollup {
    /// Takes over a stored page table, if it was made for this plan. No page is read until it is wanted.
    pub fn restore(&self, stored: &StoredRollup, has_file: impl Fn(BlobId) -> bool) {
        let has_timed_pages = stored.pages.len() > 1;
        if stored.plan != self.layout.plan_hash()
            || !stored.pages.contains_key(&None)
            || has_timed_pages != self.layout.view.age_grain().is_some()
        {
            return;
        }
        let page = |&StoredPage { position, changed, approximate_since, contents }| Page {
            position,
            changed,
            approximate_since,
            contents: contents.map_or(Contents::Empty, Contents::Stored),
        };
        let pages: BTreeMap<_, _> = stored.pages.iter().map(|(key, it)| (*key, page(it))).collect();
        self.lost.lock().extend(pages.values().filter_map(Page::blob).filter(|&it| !has_file(it)));
        *self.table.write() = PageTable { watermark: stored.watermark, pages };
    }

    /// What a checkpoint would spare a restart, and what it would have to encode.
    pub fn unsaved(&self) -> Unsaved {
        let bytes = self.table.read().dirty_bytes();
        let progress = self.progress.lock();
        Unsaved { rows: progress.unsaved_rows, bytes, is_changed: progress.is_changed }
    }

    /// Adds the rollup to a checkpoint. Each page is a job of its own, so queries get their turn.
    pub async fn draft(self: &Arc<Self>, draft: &mut Draft) -> Result<StoredRollup> {
        let keys = Vec::from_iter(self.table.read().pages.keys().copied());
        let mut pages = BTreeMap::new();
        for key in keys {
            let encoded = self.encode_if_dirty(key).await?;
            let table = self.table.read();
            let page = &table.pages[&key];
            let blob =
                encoded.map(|bytes| draft.add(bytes)).or(page.blob().map(|it| draft.keep(it)));
            let contents = blob.map(|blob| StoredCells { blob, cells: page.cells() });
            let Page { position, changed, approximate_since, .. } = *page;
            pages.insert(key, StoredPage { position, changed, approximate_since, contents });
        }
        Ok(StoredRollup {
            view: self.layout.id,
            plan: self.layout.plan_hash(),
            is_numbered: self.layout.lineages.iter().map(Option::is_some).collect(),
            watermark: self.table.read().watermark,
            pages,
        })
    }

    async fn encode_if_dirty(self: &Arc<Self>, key: PageKey) -> Result<Option<Vec<u8>>> {
        if self.table.read().pages[&key].dirty().is_none() {
            return Ok(None);
        }
        let rollup = self.clone();
        let encode = move || rollup.table.read().pages[&key].dirty().map(PageCells::encode);
        self.context.host.compute(encode).await.transpose()
    }

    /// Moves the dirty pages to the cache, now that the draft is on the disk. It waits for queries.
    pub fn note_committed(&self, stored: &StoredRollup) {
        let mut table = self.table.write();
        for (page, stored) in table.pages.values_mut().zip(stored.pages.values()) {
            let Some(stored) = stored.contents else { continue };
            if let Contents::Dirty(cells) =
                mem::replace(&mut page.contents, Contents::Stored(stored))
            {
                self.cache(stored.blob, cells.into());
            }
        }
        let mut progress = self.progress.lock();
        progress.unsaved_rows = 0;
        progress.is_changed = false;
    }

    pub(super) fn cached(&self, blob: BlobId) -> Option<Arc<PageCells>> {
        self.context.pages.get(&(self.layout.id, blob))
    }

    /// Reads a page into the cache. One that cannot be read is noted as lost.
    pub(super) async fn load(self: &Arc<Self>, blob: BlobId) -> Option<Arc<PageCells>> {
        let cells = Arc::new(self.read(blob).await?);
        self.cache(blob, cells.clone());
        Some(cells)
    }

    /// A page to be changed: out of the cache unless a query is using it, or else from the disk.
    pub(super) async fn load_owned(self: &Arc<Self>, blob: BlobId) -> Option<PageCells> {
        let cached = self.context.pages.take(&(self.layout.id, blob));
        match cached.and_then(Arc::into_inner) {
            None => self.read(blob).await,
            cells => cells,
        }
    }

    async fn read(self: &Arc<Self>, blob: BlobId) -> Option<PageCells> {
        let bytes = self.checkpoint.blob(blob).await;
        let rollup = self.clone();
        let decode = move || PageCells::decode(&rollup.layout, &bytes?).ok();
        let cells = self.context.host.compute(decode).await;
        if cells.is_none() {
            self.lost.lock().insert(blob);
        }
        cells
    }

    fn cache(&self, blob: BlobId, cells: Arc<PageCells>) {
        let bytes = cells.heap_bytes();
        self.context.pages.put((self.layout.id, blob), cells, bytes);
    }
}
