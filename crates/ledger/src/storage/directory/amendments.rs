//! The changes that some entries of the log make to the directories of a view.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tallyfold_model::{KeyFingerprint, Owners, Result, Shard, Snapshot, TableId};

use super::{
    buffer::Freshness,
    page::{Change, Page},
};
use crate::{
    rules::Directory,
    storage::{View, Writes, encode, keys},
};

/// The directory of a view, and what has been changed in it since.
pub(in crate::storage) struct Amendments<'a> {
    view: &'a View,
    changed: FxHashMap<(TableId, KeyFingerprint), Option<Owners>>,
    /// The same by entry, oldest first.
    journal: BTreeMap<(TableId, Snapshot), Vec<Change>>,
    /// By their keys in the index.
    cessions: BTreeMap<Bytes, Option<BTreeSet<KeyFingerprint>>>,
}

impl<'a> Amendments<'a> {
    pub fn to(view: &'a View) -> Self {
        let (changed, journal, cessions) = Default::default();
        Self { view, changed, journal, cessions }
    }

    pub fn writes(&mut self) -> Writes {
        let records = self.journal.iter_mut().map(|(&(table, at), changes)| {
            changes.reverse();
            changes.sort_by_key(|&(key, _)| key);
            changes.dedup_by_key(|&mut (key, _)| key);
            (keys::directory_journal(table, at), Some(Page::encode(changes)))
        });
        let listed = |keys: &Option<_>| keys.as_ref().map(|keys| encode(keys).into());
        let cessions = self.cessions.iter().map(|(key, keys)| (key.clone(), listed(keys)));
        records.chain(cessions).collect()
    }

    fn owners(
        &self,
        table: TableId,
        key: KeyFingerprint,
        unclaimed_at: Option<Snapshot>,
    ) -> Result<Option<Owners>> {
        if let Some(owners) = self.changed.get(&(table, key)) {
            return Ok(owners.clone());
        }
        let _no_fold_meanwhile = self.view.directories.folding.read();
        match self.view.with_buffer(table, Freshness::Exactly, |it| (it.get(key), it.layout))? {
            (Some(owners), _) => Ok(owners),
            // Any later claim would be in the journal.
            (None, layout) if Some(layout.folded) <= unclaimed_at => Ok(None),
            (None, layout) => Ok(self.view.directory_page(table, layout, key)?.owners(key)),
        }
    }
}

impl Directory for Amendments<'_> {
    fn amend_knowing(
        &mut self,
        at: Snapshot,
        (table, key): (TableId, KeyFingerprint),
        unclaimed_at: Option<Snapshot>,
        amend: impl FnOnce(Option<Owners>) -> Option<Owners>,
    ) -> Result<()> {
        let before = self.owners(table, key, unclaimed_at)?;
        let after = amend(before.clone());
        if after != before {
            self.journal.entry((table, at)).or_default().push((key, after.clone()));
            self.changed.insert((table, key), after);
        }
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
