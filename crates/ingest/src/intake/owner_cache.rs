//! The owners of the keys that have passed through this node, so that most batches need no message.
//!
//! Nobody tells a node when a key changes hands. The cache knows through which cession it is right about
//! each partition, and a commit says so. If the ledger refuses that commit, the node asks which keys the
//! partition has given up since, and forgets those. So the cache may be as stale as it likes.
//!
//! It must not be ahead of the ledger, though. So it takes no [provisional](super::relayed_keys) owners,
//! and it notes each provisional list of ceded keys until that is settled.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use hashbrown::HashTable;
use rustc_hash::FxHashMap;
use tallyfold_ledger::{Ceded, Claimed, LogPosition};
use tallyfold_model::{Catalog, KeyFingerprint, Owners, PartitionId, Shard, Snapshot, TableId};
use tokio::time::Instant;

use super::relayed_keys::Told;

/// Producers report in turn, so a full cache turns new keys away rather than evict the next that it
/// needs. After this long it begins again, since its keys may have gone elsewhere.
const FULL_FOR: Duration = Duration::from_secs(600);
/// About what a key with several owners takes.
const OTHER_KEY_BYTES: usize = 160;

pub struct OwnerCache {
    budget_bytes: usize,
    tables: BTreeMap<TableId, KnownOwners>,
    full_since: Option<Instant>,
}

/// What is known of one table.
#[derive(Default)]
pub struct KnownOwners {
    sole: HashTable<SoleOwner>,
    others: FxHashMap<KeyFingerprint, Owners>,
    /// All keys of a partition are up to date through this cession of it.
    pub last_cessions: Arc<BTreeMap<PartitionId, Snapshot>>,
    /// The positions in the log on which a partition's last cession rests, each with the one before it.
    provisional: Vec<(PartitionId, LogPosition, Snapshot)>,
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

impl KnownOwners {
    /// The owner of a row, unless it takes a claim. A row `is_ahead` if its time must be reserved.
    pub fn owner(&self, key: KeyFingerprint, time: i64, is_ahead: bool) -> Option<PartitionId> {
        if let Some(sole) = self.sole.find(hash(key), |it| it.key() == key) {
            return (!is_ahead).then_some(sole.partition());
        }
        let owners = self.others.get(&key)?;
        (!is_ahead || Some(time) <= owners.reserved_through()).then(|| owners.at(time))
    }

    /// The positions in the log that a commit to each partition must name.
    pub fn provisional(&self) -> impl Iterator<Item = (PartitionId, LogPosition)> {
        self.provisional.iter().map(|&(partition, position, _)| (partition, position))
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

/// Lowers each partition's last cession to that of an answer, which may be from a replica that lags.
pub fn include(known: &mut BTreeMap<PartitionId, Snapshot>, answer: &Claimed) {
    for (&partition, &last) in &answer.last_cessions {
        known.entry(partition).and_modify(|it| *it = last.min(*it)).or_insert(last);
    }
}

impl OwnerCache {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, tables: BTreeMap::new(), full_since: None }
    }

    pub fn of(&self, table: TableId) -> Option<&KnownOwners> {
        self.tables.get(&table)
    }

    /// Keeps the answer to a claim of some keys, if there is space.
    pub fn learn(
        &mut self,
        catalog: &Catalog,
        table: TableId,
        keys: &[KeyFingerprint],
        answer: &Claimed,
    ) {
        self.tables.retain(|table, _| catalog.tables.contains_key(table));
        // A table doubles as it grows.
        if 2 * self.tables.values().map(KnownOwners::bytes).sum::<usize>() > self.budget_bytes {
            if self.full_since.get_or_insert_with(Instant::now).elapsed() < FULL_FOR {
                return;
            }
            *self = Self::new(self.budget_bytes);
        }
        let known = self.tables.entry(table).or_default();
        include(Arc::make_mut(&mut known.last_cessions), answer);
        for (&key, owners) in keys.iter().zip(&answer.owners) {
            known.forget(key);
            match SoleOwner::new(key, owners) {
                Some(sole) => _ = known.sole.insert_unique(hash(key), sole, |it| hash(it.key())),
                None => _ = known.others.insert(key, owners.clone()),
            }
        }
    }

    /// Forgets what a shard has given up after one of its cessions.
    pub fn forget(
        &mut self,
        Shard { table, partition }: Shard,
        after: Snapshot,
        told: Told<Ceded>,
    ) {
        let Told { answer: ceded, provisional } = told;
        let Some(known) = self.tables.get_mut(&table) else { return };
        let Some(keys) = ceded.keys else {
            known.sole.retain(|sole| sole.partition() != partition);
            known.others.retain(|_, owners| owners.tenures().all(|(_, it)| it != partition));
            Arc::make_mut(&mut known.last_cessions).remove(&partition);
            return;
        };
        keys.into_iter().for_each(|key| known.forget(key));
        // An answer that has come meanwhile may be older than the list begins.
        let last = Arc::make_mut(&mut known.last_cessions).get_mut(&partition);
        if let Some(last) = last.filter(|last| after <= **last) {
            known.provisional.extend(provisional.map(|position| (partition, position, *last)));
            *last = ceded.through.max(*last);
        }
    }

    /// Keeps or takes back the provisional lists of a position in the log. The keys that they named stay
    /// forgotten, which does no harm.
    pub fn settle(&mut self, table: TableId, position: LogPosition, is_confirmed: bool) {
        let Some(known) = self.tables.get_mut(&table) else { return };
        for (partition, _, before) in known.provisional.extract_if(.., |it| it.1 == position) {
            if !is_confirmed {
                let last = Arc::make_mut(&mut known.last_cessions).entry(partition);
                last.and_modify(|last| *last = before.min(*last));
            }
        }
    }
}
