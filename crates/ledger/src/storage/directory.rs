//! The key directory on disk: the [`Owners`] of every claimed fingerprint, in pages.
//!
//! The top bits of a fingerprint name its page, so a look-up is one read of the index, and no page is
//! ever split. A page has the other bits and the owners, in six or seven bytes for a key. The index's
//! block cache is all the memory that the directory takes.
//!
//! Unlike a record, a page is written again and again, and after a crash it may be ahead of the head.
//! So it keeps each recent change apart, with its snapshot, and a view passes over those from its
//! future. A change is *settled* into the rest once no replay of the log can begin before it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_model::{KeyFingerprint, Owners, Result, Shard, Snapshot, TableId};

use super::{View, Writes, decode, encode, keys};
use crate::rules::Directory;

/// With 250 million keys a page has about 240 of them, in 1.5 KB.
const PAGE_BITS: u32 = 20;
const REST_BITS: u32 = KeyFingerprint::BITS - PAGE_BITS;

/// The log waits while so many pages are settled.
const PAGES_AT_ONCE: u32 = 1024;

/// The number of a fingerprint's page, and the bits that the page has of it.
fn place_of(key: KeyFingerprint) -> (u32, u32) {
    ((key.0 >> REST_BITS) as u32, (key.0 & ((1 << REST_BITS) - 1)) as u32)
}

#[derive(Default, Serialize, Deserialize)]
struct Page {
    /// In the order of their bits.
    settled: Vec<(u32, Owners)>,
    /// Oldest first. A key without owners has been released.
    recent: Vec<(Snapshot, u32, Option<Owners>)>,
}

impl Page {
    fn owners(&self, rest: u32) -> Option<&Owners> {
        match self.recent.iter().rfind(|(_, other, _)| *other == rest) {
            Some((_, _, owners)) => owners.as_ref(),
            None => self.position(rest).ok().map(|at| &self.settled[at].1),
        }
    }

    fn position(&self, rest: u32) -> Result<usize, usize> {
        self.settled.binary_search_by_key(&rest, |&(rest, _)| rest)
    }

    fn settle(&mut self, through: Snapshot) {
        let due = self.recent.partition_point(|&(at, ..)| at <= through);
        for (_, rest, owners) in Vec::from_iter(self.recent.drain(..due)) {
            match (self.position(rest), owners) {
                (Ok(at), Some(owners)) => self.settled[at].1 = owners,
                (Ok(at), None) => drop(self.settled.remove(at)),
                (Err(at), Some(owners)) => self.settled.insert(at, (rest, owners)),
                (Err(_), None) => {}
            }
        }
    }

    fn stored(&self) -> Option<Bytes> {
        (!self.settled.is_empty() || !self.recent.is_empty()).then(|| encode(self).into())
    }
}

impl View {
    /// The owners of each of some keys, as of this view or a later one.
    pub fn owners(&self, table: TableId, keys: &[KeyFingerprint]) -> Result<Vec<Option<Owners>>> {
        let mut in_order = Vec::from_iter(keys.iter().map(|&key| place_of(key)).zip(0..));
        in_order.sort_unstable();
        let mut all = vec![None; keys.len()];
        for of_page in in_order.chunk_by(|((one, _), _), ((next, _), _)| one == next) {
            let page = self.directory_page(&keys::directory_page(table, of_page[0].0.0))?;
            of_page.iter().for_each(|&((_, rest), nth)| all[nth] = page.owners(rest).cloned());
        }
        Ok(all)
    }

    /// The keys that a shard gave up at a snapshot, unless the list has been deleted.
    pub fn ceded_keys(&self, shard: Shard, at: Snapshot) -> Result<Option<Vec<KeyFingerprint>>> {
        self.index.get(&keys::cession(shard, at))?.map(|bytes| decode(&bytes)).transpose()
    }

    /// See [`crate::Ledger::keys_of`].
    pub fn keys_of(
        &self,
        shard: Shard,
        from: KeyFingerprint,
        most: usize,
    ) -> Result<(Vec<KeyFingerprint>, Option<KeyFingerprint>)> {
        let page_key = |number| keys::directory_page(shard.table, number);
        let mut owned = Vec::new();
        for pair in self.index.range(page_key(place_of(from).0)..page_key(1 << PAGE_BITS)) {
            let (key, bytes) = pair?;
            let first = u64::from(keys::page_number_in(&key)) << REST_BITS;
            if owned.len() >= most {
                return Ok((owned, Some(KeyFingerprint(first))));
            }
            let mut page = decode::<Page>(&bytes)?;
            page.settle(self.head.snapshot());
            page.settled
                .retain(|(_, owners)| owners.tenures().any(|(_, it)| it == shard.partition));
            owned.extend(
                page.settled.iter().map(|&(rest, _)| KeyFingerprint(first | u64::from(rest))),
            );
        }
        Ok((owned, None))
    }

    /// The snapshot through which the files of the index must have no trace of a vacated key, if they
    /// may still have one. That is called for only by an erasure.
    pub fn unpurged_through(&self) -> Result<Option<Snapshot>> {
        let Some(due) = self.erasing_tables().map(|(_, through)| through).max() else {
            return Ok(None);
        };
        let purged = self.index.get(keys::PURGED)?.map(|bytes| decode(&bytes)).transpose()?;
        Ok((purged < Some(due)).then_some(due))
    }

    fn erasing_tables(&self) -> impl Iterator<Item = (TableId, Snapshot)> {
        let state = &self.head.state;
        state.ownership.0.iter().filter_map(|(&table, ownership)| {
            let through = ownership.vacated_at.min(state.removals.of(table)?.log_erasing?);
            (through > Snapshot::EMPTY).then_some((table, through))
        })
    }

    /// Leaves no trace of the keys that were vacated by this view, before which no replay may begin.
    pub(super) fn purge_directory(&self) -> Result<()> {
        let through = self.head.snapshot();
        for (table, _) in self.erasing_tables() {
            for first in (0..1 << PAGE_BITS).step_by(PAGES_AT_ONCE as usize) {
                let _no_change_meanwhile = self.directory_writer.lock();
                let [start, end] =
                    [first, first + PAGES_AT_ONCE].map(|it| keys::directory_page(table, it));
                let mut writes = Writes::new();
                for pair in self.index.range(start..end) {
                    let (key, bytes) = pair?;
                    let mut page = decode::<Page>(&bytes)?;
                    if page.recent.iter().any(|(at, _, owners)| *at <= through && owners.is_none())
                    {
                        page.settle(through);
                        writes.insert(key, page.stored());
                    }
                }
                self.index.write(writes)?;
            }
        }
        self.index.purge()?;
        self.index.write([(Bytes::from_static(keys::PURGED), Some(encode(&through).into()))].into())
    }

    fn directory_page(&self, key: &[u8]) -> Result<Page> {
        let mut page = self.index.get(key)?.map_or(Ok(Page::default()), |bytes| decode(&bytes))?;
        page.recent.retain(|&(at, ..)| at <= self.head.snapshot());
        Ok(page)
    }
}

/// The directory of a view, and what has been changed in it since.
pub(super) struct Amendments<'a> {
    view: &'a View,
    /// By their keys in the index.
    pages: BTreeMap<Bytes, Page>,
    cessions: BTreeMap<Bytes, Option<BTreeSet<KeyFingerprint>>>,
}

impl<'a> Amendments<'a> {
    pub fn to(view: &'a View) -> Self {
        Self { view, pages: BTreeMap::new(), cessions: BTreeMap::new() }
    }

    pub fn writes(&mut self) -> Result<Writes> {
        if self.pages.is_empty() && self.cessions.is_empty() {
            return Ok(Writes::new());
        }
        let earliest_replay = self.view.index.earliest_replay()?;
        self.pages.values_mut().for_each(|page| page.settle(earliest_replay));
        let pages = self.pages.iter().map(|(key, page)| (key.clone(), page.stored()));
        let listed = |keys: &Option<_>| keys.as_ref().map(|keys| encode(keys).into());
        let cessions = self.cessions.iter().map(|(key, keys)| (key.clone(), listed(keys)));
        Ok(pages.chain(cessions).collect())
    }
}

impl Directory for Amendments<'_> {
    fn amend(
        &mut self,
        at: Snapshot,
        table: TableId,
        key: KeyFingerprint,
        amend: impl FnOnce(Option<Owners>) -> Option<Owners>,
    ) -> Result<()> {
        let (number, rest) = place_of(key);
        let key = keys::directory_page(table, number);
        let changed = self.pages.remove(&key);
        let was_changed = changed.is_some();
        let mut page = changed.map_or_else(|| self.view.directory_page(&key), Ok)?;
        let owners = amend(page.owners(rest).cloned());
        if owners.as_ref() != page.owners(rest) {
            page.recent.push((at, rest, owners));
        } else if !was_changed {
            return Ok(());
        }
        self.pages.insert(key, page);
        Ok(())
    }

    fn list_cession(&mut self, shard: Shard, at: Snapshot, key: KeyFingerprint) {
        let listed = self.cessions.entry(keys::cession(shard, at)).or_default();
        listed.get_or_insert_default().insert(key);
    }

    fn forget_cession(&mut self, shard: Shard, at: Snapshot) {
        self.cessions.insert(keys::cession(shard, at), None);
    }
}
