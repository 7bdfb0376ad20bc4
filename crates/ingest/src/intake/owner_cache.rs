//! The owners that this node has looked up, so that the next batch with those keys needs no look-up.
//!
//! A gateway keeps any key, and forgets those that its replica of the ledger has changed since. A worker keeps
//! only its own, which its rows may not [prove](super::known_owners) yet, and the slots of a key without a time,
//! which never change hands.
//!
//! A commit names the snapshot at which its owners were right, so the cache may be as stale as it likes. It must
//! not be ahead of the ledger, though. So it takes no [provisional](super::relayed_keys) owners.

use std::{collections::BTreeMap, time::Duration};

use hashbrown::HashTable;
use rustc_hash::FxHashMap;
use tallyfold_model::{Catalog, KeyFingerprint, Owners, PartitionId, Snapshot, TableId};
use tokio::time::Instant;

/// Producers report in turn, so a full cache turns new keys away rather than evict the next that it
/// needs. After this long it begins again, since its keys may have gone elsewhere.
const FULL_FOR: Duration = Duration::from_secs(600);
/// About what a key with several owners takes.
const OTHER_KEY_BYTES: usize = 160;

pub struct OwnerCache {
    budget_bytes: usize,
    tables: BTreeMap<TableId, CachedOwners>,
    full_since: Option<Instant>,
}

/// What is known of one table.
#[derive(Default)]
pub struct CachedOwners {
    sole: HashTable<SoleOwner>,
    others: FxHashMap<KeyFingerprint, Owners>,
    /// Each key had its owners at this snapshot or a later one.
    pub as_of: Snapshot,
}

/// A fingerprint in the high bits, and the partition that has all its times in the low ones.
#[derive(Clone, Copy)]
struct SoleOwner(u64);

impl SoleOwner {
    fn new(key: KeyFingerprint, owners: &Owners) -> Option<Self> {
        let partition = u16::try_from(owners.sole()?.0).ok()?;
        Some(Self(key.0 << u16::BITS | u64::from(partition)))
    }

    fn key(self) -> KeyFingerprint {
        KeyFingerprint(self.0 >> u16::BITS)
    }

    fn partition(self) -> PartitionId {
        PartitionId((self.0 as u16).into())
    }
}

/// The table goes by both the highest and the lowest bits, and a slot has only high ones.
fn hash(key: KeyFingerprint) -> u64 {
    (key.0 << u16::BITS) ^ key.0 ^ key.slot() as u64
}

impl CachedOwners {
    /// The partition that has all the times of a key, if nothing else is known of it.
    pub fn sole(&self, key: KeyFingerprint) -> Option<PartitionId> {
        self.sole.find(hash(key), |it| it.key() == key).map(|it| it.partition())
    }

    /// The owners of any other key.
    pub fn exception(&self, key: KeyFingerprint) -> Option<&Owners> {
        self.others.get(&key)
    }

    fn forget(&mut self, key: KeyFingerprint) {
        if let Ok(found) = self.sole.find_entry(hash(key), |it| it.key() == key) {
            found.remove();
        }
        self.others.remove(&key);
    }

    fn bytes(&self) -> usize {
        self.sole.allocation_size() + OTHER_KEY_BYTES * self.others.len()
    }
}

impl OwnerCache {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, tables: BTreeMap::new(), full_since: None }
    }

    pub fn of(&self, table: TableId) -> Option<&CachedOwners> {
        self.tables.get(&table)
    }

    /// Keeps the owners that some keys had at a snapshot, if there is space.
    pub fn learn<'a>(
        &mut self,
        catalog: &Catalog,
        (table, as_of): (TableId, Snapshot),
        keys: impl Iterator<Item = (KeyFingerprint, &'a Owners)>,
    ) {
        self.tables.retain(|table, _| catalog.tables.contains_key(table));
        // A table doubles as it grows.
        if 2 * self.tables.values().map(CachedOwners::bytes).sum::<usize>() > self.budget_bytes {
            if self.full_since.get_or_insert_with(Instant::now).elapsed() < FULL_FOR {
                return;
            }
            *self = Self::new(self.budget_bytes);
        }
        let cached = self
            .tables
            .entry(table)
            .or_insert_with(|| CachedOwners { as_of, ..Default::default() });
        cached.as_of = cached.as_of.min(as_of);
        for (key, owners) in keys {
            cached.forget(key);
            match SoleOwner::new(key, owners) {
                Some(sole) => _ = cached.sole.insert_unique(hash(key), sole, |it| hash(it.key())),
                None => _ = cached.others.insert(key, owners.clone()),
            }
        }
    }

    /// Brings a table up to date, given the keys that have changed after a snapshot and the snapshot through
    /// which they have. If those are not known, it forgets the table.
    pub fn catch_up(
        &mut self,
        table: TableId,
        changed_after: impl FnOnce(Snapshot) -> Option<(Vec<KeyFingerprint>, Snapshot)>,
    ) {
        let Some(cached) = self.tables.get_mut(&table) else { return };
        let Some((keys, through)) = changed_after(cached.as_of) else { return self.forget(table) };
        keys.into_iter().for_each(|key| cached.forget(key));
        cached.as_of = through;
    }

    pub fn forget(&mut self, table: TableId) {
        self.tables.remove(&table);
    }
}
