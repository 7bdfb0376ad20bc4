//! Caches the true totals of a tile under the hash of its mask.
//!
//! They follow from the tile and the mask alone, so they are never stale: another mask has another hash. They
//! are dropped all the same after an erasure or a loss, since totals reveal values.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use roaring::RoaringBitmap;
use tallyfold_codec::{Patch, Patched, Totals};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    cache::{BlockId, Subject},
    folder::Folder,
};

pub struct CachedPatch {
    folder: Arc<Folder>,
    tile: (BlockId, usize),
    rows: RoaringBitmap,
    hash: OnceLock<u128>,
}

impl CachedPatch {
    pub fn new(folder: &Arc<Folder>, tile: (BlockId, usize), rows: RoaringBitmap) -> Self {
        Self { folder: folder.clone(), tile, rows, hash: OnceLock::new() }
    }

    fn hash(&self) -> u128 {
        *self.hash.get_or_init(|| {
            let mut bytes = Vec::with_capacity(self.rows.serialized_size());
            self.rows.serialize_into(&mut bytes).expect("a vector takes any bytes");
            xxh3_128(&bytes)
        })
    }

    fn subject(&self, patched: Patched) -> Subject {
        Subject::TrueTotals(self.tile.0, self.tile.1, patched)
    }
}

impl Patch for CachedPatch {
    fn rows(&self) -> usize {
        self.rows.len() as usize
    }

    fn ranges(&self) -> Vec<Range<u32>> {
        super::ranges(&self.rows)
    }

    fn kept(&self, patched: Patched) -> Option<Arc<Totals>> {
        let Folder { context, shard, .. } = &*self.folder;
        let kept = context.patches.get::<(u128, Arc<Totals>)>(&(*shard, self.subject(patched)))?;
        (kept.0 == self.hash()).then(|| kept.1.clone())
    }

    fn keep(&self, patched: Patched, totals: &Arc<Totals>) {
        let Folder { context, shard, .. } = &*self.folder;
        let kept = (self.hash(), totals.clone());
        context.patches.insert((*shard, self.subject(patched)), kept, totals.heap_bytes());
    }
}
