//! The key directory on disk: the [`Owners`] of every claimed fingerprint, in about four bytes each.
//!
//! Fingerprints are spread evenly, so the keys of one batch share no page, and to rewrite a page for
//! each would cost every replica some ten microseconds a key. An entry of the log therefore only appends
//! its changes to a *journal* (`amendments`). Once the journal has grown by a share of the directory, a
//! sweep folds it into the pages in one pass (`fold`). A `buffer` has the journal in memory, so a look-up
//! is at most one read of the index.
//!
//! A record of the journal never changes, so it does no harm if it is ahead of the head after a crash.
//! Pages take in only changes before which no replay of the log can begin.

mod amendments;
mod buffer;
mod fold;
mod page;
mod recent;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use parking_lot::{Mutex, RwLock};
use tallyfold_model::{KeyFingerprint, Owners, Result, Shard, Snapshot, TableId};

pub(super) use self::amendments::Amendments;
use self::{
    buffer::{Buffer, Freshness},
    page::{Change, Layout, overlay},
    recent::RecentChanges,
};
use super::{Pairs, View, decode, keys};

/// A fold waits while so many keys are looked up, and all other readers wait behind it.
const KEYS_AT_ONCE: usize = 1024;

/// What all views of one index share of its directories.
#[derive(Default)]
pub(super) struct Directories {
    /// Whoever holds it for reading finds the pages, their layout and the journal in step.
    folding: RwLock<()>,
    buffers: Mutex<BTreeMap<TableId, Buffer>>,
    recent: RwLock<RecentChanges>,
}

impl View {
    /// The owners of each of some keys, as of this view or a later one.
    pub fn owners(&self, table: TableId, keys: &[KeyFingerprint]) -> Result<Vec<Option<Owners>>> {
        let mut in_order = Vec::from_iter(keys.iter().copied().zip(0..));
        in_order.sort_unstable();
        let mut all = vec![None; keys.len()];
        for some in in_order.chunks(KEYS_AT_ONCE) {
            let _no_fold_meanwhile = self.directories.folding.read();
            let mut unchanged = Vec::new();
            let layout = self.with_buffer(table, Freshness::AtLeast, |buffer| {
                for &(key, nth) in some {
                    match buffer.get(key) {
                        Some(owners) => all[nth] = owners,
                        None => unchanged.push((buffer.layout.page_of(key).start, key, nth)),
                    }
                }
                buffer.layout
            })?;
            for of_page in unchanged.chunk_by(|one, next| one.0 == next.0) {
                let page = self.directory_page(table, layout, of_page[0].1)?;
                of_page.iter().for_each(|&(_, key, nth)| all[nth] = page.owners(key));
            }
        }
        Ok(all)
    }

    /// Every key that has no [sole](Owners::sole) owner, as of this view or a later one.
    pub fn exceptions(
        &self,
        table: TableId,
        mut visit: impl FnMut(KeyFingerprint, &Owners),
    ) -> Result<()> {
        let (pages, mut changes) = {
            let _no_fold_meanwhile = self.directories.folding.read();
            let changes: Vec<_> =
                self.with_buffer(table, Freshness::AtLeast, |it| it.changes().collect())?;
            (self.directory_pages(table, 0), changes)
        };
        changes.sort_unstable_by_key(|&(key, _)| key);
        let mut visit = |(key, owners): &Change| {
            owners.iter().filter(|it| it.sole().is_none()).for_each(|it| visit(*key, it));
        };
        for pair in pages {
            let is_unchanged =
                |it: &&Change| changes.binary_search_by_key(&it.0, |it| it.0).is_err();
            page::Page::decode_exceptions(&pair?.1)?
                .iter()
                .filter(is_unchanged)
                .for_each(&mut visit);
        }
        changes.iter().for_each(visit);
        Ok(())
    }

    /// See [`crate::Ledger::keys_of`].
    pub fn keys_of(
        &self,
        Shard { table, partition }: Shard,
        from: KeyFingerprint,
        most: usize,
    ) -> Result<(Vec<KeyFingerprint>, Option<KeyFingerprint>)> {
        let (pages, mut changes) = {
            let _no_fold_meanwhile = self.directories.folding.read();
            let later = |buffer: &Buffer| buffer.changes().filter(|it| from <= it.0).collect();
            let changes: Vec<_> = self.with_buffer(table, Freshness::AtLeast, later)?;
            let start = self.directory_layout(table)?.page_of(from).start;
            (self.directory_pages(table, start), changes)
        };
        changes.sort_unstable_by_key(|&(key, _)| key);
        let is_owned = |(key, owners): Change| {
            (from <= key && owners?.tenures().any(|(_, it)| it == partition)).then_some(key)
        };
        let (mut changes, mut claims, mut owned) = (&changes[..], Vec::new(), Vec::new());
        for pair in pages {
            let (key, bytes) = pair?;
            let start = KeyFingerprint(keys::fingerprint_in(&key));
            let before;
            (before, changes) = changes.split_at(changes.partition_point(|it| it.0 < start));
            owned.extend(overlay(claims, before).into_iter().filter_map(is_owned));
            if owned.len() >= most {
                return Ok((owned, Some(start)));
            }
            claims = page::Page::decode(&bytes)?.into_changes();
        }
        owned.extend(overlay(claims, changes).into_iter().filter_map(is_owned));
        Ok((owned, None))
    }

    /// At least those keys that have several owners, and have been handed over after a snapshot. One may
    /// come several times, with the owners that it had then.
    pub fn handed_over(
        &self,
        table: TableId,
        after: Snapshot,
        mut visit: impl FnMut(KeyFingerprint, &Owners),
    ) -> Result<()> {
        let records: Pairs = {
            let _no_fold_meanwhile = self.directories.folding.read();
            let journal = self.directory_journal(table, after);
            match after < self.directory_layout(table)?.folded {
                true => Box::new(self.directory_pages(table, 0).chain(journal)),
                false => journal,
            }
        };
        for pair in records {
            for (key, owners) in page::Page::decode_exceptions(&pair?.1)? {
                owners.iter().filter(|it| it.tenures().count() > 1).for_each(|it| visit(key, it));
            }
        }
        Ok(())
    }

    fn directory_layout(&self, table: TableId) -> Result<Layout> {
        let stored = self.index.get(&keys::directory_layout(table))?;
        stored.map_or(Ok(Layout::default()), |bytes| decode::<Layout>(&bytes)?.checked())
    }

    /// The page that has a key, if any has.
    fn directory_page(
        &self,
        table: TableId,
        layout: Layout,
        key: KeyFingerprint,
    ) -> Result<page::Page> {
        let stored = self.index.get(&keys::directory_page(table, layout.page_of(key).start))?;
        stored.map_or(Ok(page::Page::default()), |bytes| page::Page::decode(&bytes))
    }

    fn directory_pages(&self, table: TableId, start: u64) -> Pairs {
        self.index.range(keys::directory_page(table, start)..keys::directory_page(table, u64::MAX))
    }

    /// The records from after a snapshot through this view's.
    fn directory_journal(&self, table: TableId, after: Snapshot) -> Pairs {
        let end = |at: Snapshot| keys::directory_journal(table, Snapshot(at.0.saturating_add(1)));
        match after < self.head.snapshot() {
            true => self.index.range(end(after)..end(self.head.snapshot())),
            false => Box::new(std::iter::empty()),
        }
    }
}
