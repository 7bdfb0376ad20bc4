//! The directory on disk against a plain map, through folds, splits and replays.

use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tallyfold_host::{Host, MemoryMachine};
use tallyfold_model::{Code, Error, NodeId, PartitionId, RetentionWatermark};

use super::*;
use crate::{
    Storage,
    consensus::{Ballot, LogId},
    rules::Directory,
    storage::{Index, Replica, Writes},
};

const TABLE: TableId = TableId(1);

struct World {
    view: View,
    truth: BTreeMap<KeyFingerprint, Owners>,
    released: Vec<KeyFingerprint>,
    random: Xoshiro256PlusPlus,
}

impl World {
    fn new(seed: u64) -> Self {
        let replica = Replica::new(Host::new(MemoryMachine::new(0)), Storage::Plain, "l".into());
        let mut view = replica.empty_view().unwrap();
        view.head.state.ownership.0.entry(TABLE).or_default();
        let (truth, released) = Default::default();
        Self { view, truth, released, random: Xoshiro256PlusPlus::seed_from_u64(seed) }
    }

    /// Applies an entry that claims some new keys, and hands over or releases one in so many of the others.
    fn advance(&mut self, new_keys: usize, changed_one_in: u32) {
        let (random, mut changes) = (&mut self.random, Vec::<Change>::new());
        for (&key, owners) in &self.truth {
            if random.random_ratio(1, changed_one_in) {
                let (from, to) = (owners.last().0.max(0) + 1, PartitionId(40));
                let moved = owners.handed_over(from, to, RetentionWatermark::NONE);
                changes.push((key, random.random::<bool>().then_some(moved)));
            }
        }
        changes.extend((0..new_keys).map(|_| {
            let owner = Owners::only(PartitionId(random.random_range(..32)));
            (KeyFingerprint(random.random_range(..Layout::END)), Some(owner))
        }));
        // The second time is a replay, for which the index and the buffer are ahead of the view.
        let before = self.view.clone();
        for _ in 0..2 {
            let (now, mut amendments) = (before.head.snapshot(), Amendments::to(&before));
            for (key, owners) in &changes {
                let unclaimed_at = (!self.truth.contains_key(key)).then_some(now);
                let amend = |found: Option<Owners>| {
                    assert_eq!(found.as_ref(), self.truth.get(key));
                    owners.clone()
                };
                let at = Snapshot(now.0 + 1);
                amendments.amend_knowing(at, (TABLE, *key), unclaimed_at, amend).unwrap();
            }
            before.index.write(amendments.writes()).unwrap();
            self.view.head.applied =
                Some(LogId::new(Ballot { term: 1, node_id: NodeId(0) }, now.0 + 1));
            self.view.owners(TABLE, &[KeyFingerprint(0)]).unwrap();
        }
        for (key, owners) in changes {
            self.truth.remove(&key);
            self.released.extend(owners.is_none().then_some(key));
            self.truth.extend(owners.map(|owners| (key, owners)));
        }
    }

    fn check(&self) {
        let keys = Vec::from_iter(self.truth.keys().chain(&self.released).copied());
        let due = Vec::from_iter(keys.iter().map(|key| self.truth.get(key).cloned()));
        assert!(self.view.owners(TABLE, &keys).unwrap() == due);

        let shard = Shard { table: TABLE, partition: PartitionId(7) };
        let (mut listed, mut next) = (Vec::new(), Some(KeyFingerprint(0)));
        while let Some(from) = next {
            let some;
            (some, next) = self.view.keys_of(shard, from, 10).unwrap();
            listed.extend(some);
        }
        let is_owned = |owners: &Owners| owners.tenures().any(|(_, it)| it == shard.partition);
        assert!(listed.iter().eq(self.truth.iter().filter(|it| is_owned(it.1)).map(|it| it.0)));

        let mut moved = self.truth.clone();
        moved.retain(|_, owners| owners.sole().is_none());
        let mut exceptions = BTreeMap::new();
        self.view.exceptions(TABLE, |key, it| drop(exceptions.insert(key, it.clone()))).unwrap();
        assert!(exceptions == moved);
        self.view.handed_over(TABLE, Snapshot::EMPTY, |key, _| drop(moved.remove(&key))).unwrap();
        assert!(moved.is_empty());
    }
}

/// An index that takes only so many more writes.
struct Failing(Arc<dyn Index>, Mutex<usize>);

impl Index for Failing {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.0.get(key)
    }

    fn range(&self, keys: std::ops::Range<Bytes>) -> Pairs {
        self.0.range(keys)
    }

    fn write(&self, writes: Writes) -> Result<()> {
        let left = &mut *self.1.lock();
        *left = left.checked_sub(1).ok_or_else(|| Error::new(Code::Disk, "it has failed"))?;
        self.0.write(writes)
    }

    fn size_bytes(&self) -> u64 {
        0
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }

    fn purge(&self) -> Result<()> {
        Ok(())
    }

    fn check(&self) -> Result<()> {
        Ok(())
    }
}

#[test]
fn owners_are_the_same_whenever_the_journal_is_folded() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        for _ in 0..20 {
            let (earlier, new_keys) = (world.view.clone(), world.random.random_range(..200));
            world.advance(new_keys, 20);
            match world.random.random_range(0..4) {
                0 => world.view.fold_directory(TABLE).unwrap(),
                1 => earlier.fold_directory(TABLE).unwrap(),
                _ => {}
            }
            world.check();
        }
    }
}

#[test]
fn a_split_that_is_cut_short_loses_nothing_and_a_key_ends_in_five_bytes() {
    let mut world = World::new(0);
    world.advance(20_000, u32::MAX);
    world.view.fold_directory(TABLE).unwrap();
    world.advance(50_000, u32::MAX);
    let mut failing = world.view.clone();
    failing.index = Arc::new(Failing(world.view.index.clone(), 1.into()));
    assert!(failing.fold_directory(TABLE).is_err());
    let layout = world.view.directory_layout(TABLE).unwrap();
    assert!(!layout.awaits_split(0) && layout.awaits_split(Layout::END - 1));
    world.check();

    world.advance(100, 1000);
    world.view.fold_directory(TABLE).unwrap();
    world.check();
    let pairs = world.view.index.all().flatten();
    let bytes: usize = pairs.map(|(key, value)| key.len() + value.len()).sum();
    assert!((bytes as f64) < 5.3 * world.truth.len() as f64, "{bytes} bytes");
}

#[test]
fn a_rival_claim_is_found_even_after_it_has_been_folded() {
    let mut world = World::new(0);
    world.advance(1, u32::MAX);
    let (&key, rival) = world.truth.first_key_value().unwrap();
    for _ in 0..2 {
        let keep = |found: Option<Owners>| Some(found.filter(|it| it == rival).unwrap());
        let mut amendments = Amendments::to(&world.view);
        amendments.amend_knowing(Snapshot(2), (TABLE, key), Some(Snapshot::EMPTY), keep).unwrap();
        world.view.fold_directory(TABLE).unwrap();
    }
}
