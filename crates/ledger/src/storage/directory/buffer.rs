//! A directory's journal as a hash table. It is only a cache, which each reader brings up to its own view.

use rustc_hash::FxHashMap;
use tallyfold_model::{KeyFingerprint, Owners, PartitionId, Result, Snapshot, TableId};

use super::page::{Change, Layout, Page};
use crate::storage::View;

/// About what a key of the journal takes here, and while it is folded.
pub const BYTES_A_KEY: u64 = 64;

/// The last owners of each key that has changed after [`Layout::folded`].
pub struct Buffer {
    pub layout: Layout,
    /// How far it has read the journal.
    through: Snapshot,
    sole: FxHashMap<KeyFingerprint, PartitionId>,
    others: FxHashMap<KeyFingerprint, Option<Owners>>,
}

/// Whether a reader may be told of changes that are later than its view.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Freshness {
    AtLeast,
    Exactly,
}

impl Buffer {
    /// `None` if the key has not changed.
    pub fn get(&self, key: KeyFingerprint) -> Option<Option<Owners>> {
        let sole = self.sole.get(&key).map(|&owner| Some(Owners::only(owner)));
        sole.or_else(|| self.others.get(&key).cloned())
    }

    pub fn keys(&self) -> u64 {
        (self.sole.len() + self.others.len()) as u64
    }

    /// In no order.
    pub fn changes(&self) -> impl Iterator<Item = Change> {
        let sole = self.sole.iter().map(|(&key, &owner)| (key, Some(Owners::only(owner))));
        sole.chain(self.others.iter().map(|(&key, owners)| (key, owners.clone())))
    }

    fn insert(&mut self, (key, owners): Change) {
        if let Some(owner) = owners.as_ref().and_then(Owners::sole) {
            self.others.remove(&key);
            self.sole.insert(key, owner);
        } else {
            self.sole.remove(&key);
            self.others.insert(key, owners);
        }
    }
}

impl View {
    /// Reads a table's buffer. The caller must keep folds away meanwhile.
    pub(super) fn with_buffer<T>(
        &self,
        table: TableId,
        freshness: Freshness,
        read: impl FnOnce(&Buffer) -> T,
    ) -> Result<T> {
        let (at, mut buffers) = (self.head.snapshot(), self.directories.buffers.lock());
        let is_usable = |it: &Buffer| freshness == Freshness::AtLeast || it.through <= at;
        let mut buffer = match buffers.remove(&table).filter(is_usable) {
            Some(buffer) => buffer,
            None => {
                let (layout, (sole, others)) = (self.directory_layout(table)?, Default::default());
                Buffer { layout, through: layout.folded, sole, others }
            }
        };
        for pair in self.directory_journal(table, buffer.through) {
            Page::decode(&pair?.1)?.into_changes().into_iter().for_each(|it| buffer.insert(it));
        }
        buffer.through = buffer.through.max(at);
        Ok(read(buffers.entry(table).or_insert(buffer)))
    }
}
