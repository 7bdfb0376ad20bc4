//! The changes that some entries of the log make to the directories of a view.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tallyfold_model::{KeyFingerprint, Owners, Result, Shard, Snapshot, TableId};

use super::{
    buffer::Freshness,
    page::{Change, Page},
    recent::OwnersChange,
};
use crate::{
    rules::Directory,
    storage::{View, Writes, keys},
};

/// The directory of a view, and what has been changed in it since.
pub(in crate::storage) struct Amendments<'a> {
    view: &'a View,
    changed: BTreeMap<TableId, FxHashMap<KeyFingerprint, Option<Owners>>>,
    /// The same by entry, oldest first.
    journal: BTreeMap<(TableId, Snapshot), Vec<Change>>,
    /// By their keys in the index.
    forgotten_cessions: BTreeSet<Bytes>,
    /// All the changes but the claims of plain new keys.
    pub recent: Vec<OwnersChange>,
}

impl<'a> Amendments<'a> {
    pub fn to(view: &'a View) -> Self {
        let (changed, journal, forgotten_cessions, recent) = Default::default();
        Self { view, changed, journal, forgotten_cessions, recent }
    }

    pub fn writes(&mut self) -> Writes {
        let records = self.journal.iter_mut().map(|(&(table, at), changes)| {
            changes.reverse();
            changes.sort_by_key(|&(key, _)| key);
            changes.dedup_by_key(|&mut (key, _)| key);
            (keys::directory_journal(table, at), Some(Page::of(changes).encode()))
        });
        records.chain(self.forgotten_cessions.iter().map(|key| (key.clone(), None))).collect()
    }
}

impl Directory for Amendments<'_> {
    fn amend_knowing(
        &mut self,
        at: Snapshot,
        (table, keys): (TableId, &[KeyFingerprint]),
        unclaimed_at: Snapshot,
        mut amend: impl FnMut(KeyFingerprint, Option<Owners>) -> Option<Owners>,
    ) -> Result<()> {
        // Any later claim is in a later run.
        let stored = self.view.last_owners(table, keys, unclaimed_at, Freshness::Exactly)?;
        let (changed, mut changes) = (self.changed.entry(table).or_default(), Vec::new());
        changed.reserve(keys.len());
        for (&key, stored) in keys.iter().zip(stored) {
            let before = changed.get(&key).map_or(stored, Clone::clone);
            let after = amend(key, before.clone());
            if after != before {
                changes.push((key, after.clone()));
                if before.is_some() || after.as_ref().and_then(Owners::sole).is_none() {
                    self.recent.push(OwnersChange { at, table, key, before, after: after.clone() });
                }
                changed.insert(key, after);
            }
        }
        if !changes.is_empty() {
            self.journal.entry((table, at)).or_default().append(&mut changes);
        }
        Ok(())
    }

    fn forget_cession(&mut self, shard: Shard, at: Snapshot) {
        self.forgotten_cessions.insert(keys::cession(shard, at));
    }
}
