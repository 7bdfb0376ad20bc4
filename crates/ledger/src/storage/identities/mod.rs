//! The identity filter: which identities may be taken by sealed batches, and about where those lie.
//!
//! It never misses one. It may name one falsely, for a clash of hashes or for a batch that has
//! expired, and so the manifests have the last word. No rule of the ledger reads it, which leaves
//! each replica free to build its own, in the background, from the records that it sweeps away.
//!
//! As in a Roaring bitmap, a seq's high bits choose a [block](block::Block), and the block has the
//! low bits as runs. A producer that counts upwards thus costs a few bytes for a thousand batches,
//! and one that draws its seqs at random costs a block for each. Blocks go by a hash, and are packed
//! in pages. A new block waits under a key of its own until a cursor that circles the pages *folds*
//! it in, so that a page is not written again for each of them.

mod block;
mod set;
#[cfg(test)]
mod tests;

use tallyfold_model::{BatchId, Result, Shard, TableId};

pub(crate) use self::block::Whereabouts;
use self::block::{Block, LAST_FINGERPRINT, combine, decode_page, encode_page, place_of};
pub use self::set::IdentitySet;
use super::{Index, Writes, decode, encode, keys};
use crate::rules::Record;

/// A look-up decodes one page.
const PAGE_BLOCKS: usize = 256;
/// For each new block the cursor moves on by this many. It trades writes for waiting blocks, which
/// are several times as large as packed ones, and of which there are half its reciprocal.
pub(super) const FOLDED_FOR_EACH_NEW: usize = 32;
/// So many pages are folded in one write.
const STRETCH_PAGES: usize = 64;

/// The filter of one table. Only the sweeper writes to it.
pub struct Identities<'a> {
    pub index: &'a dyn Index,
    pub table: TableId,
}

impl Identities<'_> {
    /// Where sealed batches with this identity may lie.
    pub fn look_up(&self, batch: &BatchId) -> Result<Vec<Whereabouts>> {
        let (fingerprint, offset) = place_of(batch);
        // A block moves from its own key to its page, so in this order it cannot be missed.
        let waiting = self.index.get(&keys::block(self.table, fingerprint))?;
        let page = self.pages_from(fingerprint).next().transpose()?.map(|(_, page)| page);
        let mut found = Vec::new();
        for bytes in waiting.into_iter().chain(page) {
            let blocks = decode_page(&bytes, |other| other == fingerprint)?;
            found.extend(blocks.iter().filter(|it| it.has(offset)).map(|it| it.whereabouts));
        }
        Ok(found)
    }

    /// Adds to a set the identities of all the blocks that lie in some places.
    pub fn copy_to(
        &self,
        set: &mut IdentitySet,
        is_wanted: impl Fn(Whereabouts) -> bool,
    ) -> Result<()> {
        let mut copy = |pairs: super::Pairs| {
            for pair in pairs {
                let blocks = decode_page(&pair?.1, |_| true)?;
                for block in blocks.iter().filter(|block| is_wanted(block.whereabouts)) {
                    set.insert_runs(block.fingerprint, &block.runs);
                }
            }
            Result::<()>::Ok(())
        };
        // As in a look-up, a block that moves to its page cannot be missed in this order.
        copy(self.index.range(keys::block(self.table, 0)..keys::block(self.table, u64::MAX)))?;
        copy(self.pages_from(0))
    }

    /// Adds to `writes` what it takes to enter some batches, and says in how many blocks they fall.
    pub(super) fn add<'a>(
        &self,
        shard: Shard,
        records: impl Iterator<Item = &'a Record>,
        writes: &mut Writes,
    ) -> Result<usize> {
        let block = |it: &Record| Block::of(&it.entry.batch, shard.partition, it.entry.snapshot);
        let mut blocks = Vec::from_iter(records.map(block));
        combine(&mut blocks);
        let count = blocks.len();
        for mut block in blocks {
            let key = keys::block(self.table, block.fingerprint);
            if let Some(waiting) = self.index.get(&key)? {
                decode_page(&waiting, |_| true)?.iter().for_each(|it| block.include(it));
            }
            writes.insert(key, Some(encode_page(&[block]).into()));
        }
        Ok(count)
    }

    /// Moves the cursor on by about so many blocks, or until it has seen them all. On its way it
    /// drops the blocks that are no longer needed.
    pub(super) fn fold(
        &self,
        blocks: usize,
        is_needed: impl Fn(Whereabouts) -> bool,
    ) -> Result<()> {
        let cursor = self.index.get(&keys::fold_cursor(self.table))?;
        let mut cursor = cursor.map(|bytes| decode(&bytes)).transpose()?.unwrap_or(0);
        let mut left = blocks;
        while left > 0 {
            let is_from_the_start = cursor == 0;
            loop {
                let folded;
                (cursor, folded) = self.fold_stretch(cursor, &is_needed)?;
                left = left.saturating_sub(folded);
                if cursor == 0 || left == 0 {
                    break;
                }
            }
            if is_from_the_start {
                break;
            }
        }
        Ok(())
    }

    /// Writes some pages anew, from the one that begins at `start`. Returns where the next stretch
    /// begins, and how many blocks the pages had.
    fn fold_stretch(
        &self,
        start: u64,
        is_needed: impl Fn(Whereabouts) -> bool,
    ) -> Result<(u64, usize)> {
        let mut writes = Writes::new();
        let mut blocks = Vec::new();
        let mut end = LAST_FINGERPRINT;
        for pair in self.pages_from(start).take(STRETCH_PAGES) {
            let (key, page) = pair?;
            blocks.extend(decode_page(&page, |_| true)?);
            end = keys::fingerprint_in(&key).clamp(start, LAST_FINGERPRINT);
            writes.insert(key, None);
        }
        let folded = blocks.len();
        let waiting = keys::block(self.table, start)..keys::block(self.table, end + 1);
        for pair in self.index.range(waiting) {
            let (key, block) = pair?;
            blocks.extend(decode_page(&block, |_| true)?);
            writes.insert(key, None);
        }

        combine(&mut blocks);
        blocks.retain(|block| is_needed(block.whereabouts));
        let pages = blocks.len().div_ceil(PAGE_BLOCKS).max(1);
        for nth in 1..=pages {
            let own = &blocks[blocks.len() * (nth - 1) / pages..blocks.len() * nth / pages];
            // The last page keeps the stretch's bound, so that every fingerprint still has a page.
            let bound = own.last().filter(|_| nth < pages).map_or(end, |last| last.fingerprint);
            writes.insert(keys::page(self.table, bound), Some(encode_page(own).into()));
        }
        let next = (end + 1) & LAST_FINGERPRINT;
        writes.insert(keys::fold_cursor(self.table), Some(encode(&next).into()));
        self.index.write(writes).map(|()| (next, folded))
    }

    fn pages_from(&self, fingerprint: u64) -> super::Pairs {
        self.index.range(keys::page(self.table, fingerprint)..keys::page(self.table, u64::MAX))
    }
}
