//! The directory on disk against a plain map, through merges, folds, replays, crashes and rot.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tallyfold_host::{Disk, Host, MemoryMachine};
use tallyfold_model::{Code, Error, NodeId, PartitionId, RetentionWatermark, Version};

use super::{page::Change, *};
use crate::{
    Storage,
    consensus::{Ballot, LogId},
    rules::{ClusterVersion, Directory},
    storage::{Index, Replica, Writes},
};

const TABLE: TableId = TableId(1);

/// A buffer then takes 64 keys, and only runs of up to 3,276 have filters.
const BUDGET_BYTES: u64 = 16 << 10;

struct World {
    machine: MemoryMachine,
    replica: Replica,
    view: View,
    truth: BTreeMap<KeyFingerprint, Owners>,
    released: Vec<KeyFingerprint>,
    random: Xoshiro256PlusPlus,
}

impl World {
    fn new(seed: u64) -> Self {
        let machine = MemoryMachine::new(seed);
        let replica = replica_on(&machine);
        let mut view = replica.empty_view().unwrap();
        view.head.state.ownership.0.entry(TABLE).or_default();
        view.head.state.membership.version = ClusterVersion::at(Version::V12);
        let (truth, released) = Default::default();
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { machine, replica, view, truth, released, random }
    }

    fn sweep(&self) -> Result<()> {
        self.replica.sweep(&self.view, u64::MAX)
    }

    /// Goes on from the last checkpoint, which must be of the present view.
    fn lose_power(&mut self) {
        self.machine = self.machine.power_loss();
        self.replica = replica_on(&self.machine);
        self.view = self.replica.load().unwrap().unwrap();
        self.replica.keep_only(&self.view).unwrap();
    }

    fn folder_of_runs(&self) -> String {
        format!("l/index-{:016x}{RUNS_SUFFIX}", self.view.generation)
    }

    fn files_of_runs(&self) -> Vec<String> {
        self.machine.list(&self.folder_of_runs()).unwrap()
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
            let (old, new) = changes.split_at(changes.len() - new_keys);
            for (some, unclaimed_at) in [(old, Snapshot::EMPTY), (new, now)] {
                let (keys, after): (Vec<_>, Vec<_>) = some.iter().cloned().unzip();
                let mut after = after.into_iter();
                let amend = |key, found: Option<Owners>| {
                    assert_eq!(found.as_ref(), self.truth.get(&key));
                    after.next().unwrap()
                };
                let at = Snapshot(now.0 + 1);
                amendments.amend_knowing(at, (TABLE, &keys), unclaimed_at, amend).unwrap();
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

        let partitions = [PartitionId(7), PartitionId(2)].into();
        let (mut listed, mut next) = (Vec::new(), Some(KeyFingerprint(0)));
        while let Some(from) = next {
            let some;
            (some, next) = self.view.claims_of(TABLE, &partitions, from, 10).unwrap();
            listed.extend(some.into_iter().map(|(key, _)| key));
        }
        let is_owned = |owners: &Owners| owners.tenures().any(|it| partitions.contains(&it.1));
        assert!(listed.iter().eq(self.truth.iter().filter(|it| is_owned(it.1)).map(|it| it.0)));

        let mut moved = self.truth.clone();
        moved.retain(|_, owners| owners.sole().is_none());
        let (mut exceptions, mut next) = (Vec::new(), Some(KeyFingerprint(0)));
        while let Some(from) = next {
            let some;
            (some, next) = self.view.exceptions(TABLE, from, 100, |_, _| 1).unwrap();
            assert!(some.len() <= 100);
            exceptions.extend(some);
        }
        assert!(exceptions.into_iter().eq(moved.clone()));
        let handed_over = self.view.handed_over(TABLE, Snapshot::EMPTY).unwrap();
        handed_over.flat_map(Result::unwrap).for_each(|(key, _)| drop(moved.remove(&key)));
        assert!(moved.is_empty());
    }
}

fn replica_on(machine: &MemoryMachine) -> Replica {
    let replica = Replica::new(Host::new(machine.clone()), Storage::Plain, "l".into());
    replica.with_directory_bytes(BUDGET_BYTES)
}

/// An index that takes only so many more writes.
struct Failing(Arc<dyn Index>, Mutex<usize>);

impl Index for Failing {
    fn files(&self) -> Result<crate::storage::IndexFiles> {
        self.0.files()
    }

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
fn owners_are_the_same_whenever_runs_are_merged_and_the_journal_is_folded() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        for _ in 0..40 {
            let (earlier, new_keys) = (world.view.clone(), world.random.random_range(..200));
            world.advance(new_keys, 20);
            match world.random.random_range(0..16) {
                0 => world.view.fold_directory(TABLE).unwrap(),
                1 => earlier.fold_directory(TABLE).unwrap(),
                2..5 => earlier.tend_directories().unwrap(),
                5..10 => world.view.tend_directories().unwrap(),
                _ => {}
            }
            world.check();
        }
    }
}

#[test]
fn a_key_may_pass_between_one_owner_several_and_none_in_any_order() {
    let mut world = World::new(5);
    let keys = Vec::from_iter((0..300).map(|_| world.random.random_range(..Layout::END)));
    for at in 1..200 {
        let mut some = Vec::from_iter(keys.iter().copied().map(KeyFingerprint));
        some.retain(|_| world.random.random_ratio(1, 10));
        let amend = |key, found: Option<Owners>| {
            assert_eq!(found, world.truth.remove(&key));
            let sole = Owners::only(PartitionId(world.random.random_range(..8)));
            let moved = sole.handed_over(1, PartitionId(40), RetentionWatermark::NONE);
            let owners =
                [Some(sole), Some(moved), None][world.random.random_range(..3usize)].clone();
            world.truth.extend(owners.clone().map(|it| (key, it)));
            owners
        };
        let mut amendments = Amendments::to(&world.view);
        amendments.amend_knowing(Snapshot(at), (TABLE, &some), Snapshot::EMPTY, amend).unwrap();
        world.view.index.write(amendments.writes()).unwrap();
        world.view.head.applied = Some(LogId::new(Ballot { term: 1, node_id: NodeId(0) }, at));
        world.released = keys.iter().copied().map(KeyFingerprint).collect();
        world.view.tend_directories().unwrap();
        world.check();
    }
}

#[test]
fn many_tables_share_one_budget_and_keep_their_owners() {
    for seed in 0..6 {
        let (mut world, mut truth) = (World::new(seed), BTreeMap::<_, BTreeMap<_, _>>::new());
        let (tables, most_keys) =
            (world.random.random_range(2..60), world.random.random_range(2..150));
        for at in 1..400 {
            let table = TableId(world.random.random_range(..tables));
            world.view.head.state.ownership.0.entry(table).or_default();
            let (known, random) = (truth.entry(table).or_default(), &mut world.random);
            let mut keys =
                Vec::from_iter(known.keys().copied().filter(|_| random.random_ratio(1, 30)));
            let count = random.random_range(1..most_keys);
            keys.extend((0..count).map(|_| KeyFingerprint(random.random_range(..Layout::END))));
            let amend = |key, found: Option<Owners>| {
                assert_eq!(found, known.get(&key).cloned().flatten());
                let sole = Owners::only(PartitionId(random.random_range(..8)));
                let moved = sole.handed_over(1, PartitionId(40), RetentionWatermark::NONE);
                let owners = found.map_or(Some(sole), |_| random.random::<bool>().then_some(moved));
                known.insert(key, owners.clone());
                owners
            };
            let mut amendments = Amendments::to(&world.view);
            amendments.amend_knowing(Snapshot(at), (table, &keys), Snapshot::EMPTY, amend).unwrap();
            world.view.index.write(amendments.writes()).unwrap();
            let earlier = world.view.clone();
            world.view.head.applied = Some(LogId::new(Ballot { term: 1, node_id: NodeId(0) }, at));
            let (keys, owners): (Vec<_>, Vec<_>) = known.clone().into_iter().unzip();
            assert!(world.view.owners(table, &keys).unwrap() == owners);
            let bytes: u64 =
                world.view.directories.buffers.lock().all().values().map(Buffer::bytes).sum();
            assert!(bytes <= 2 * BUDGET_BYTES, "{bytes} bytes with the seed {seed}");
            match world.random.random_range(0..60) {
                0 => earlier.fold_directory(table).unwrap(),
                1 => earlier.tend_directories().unwrap(),
                2 => world.sweep().unwrap(),
                3 => {
                    world.replica.checkpoint(&world.view).unwrap();
                    world.lose_power();
                }
                _ => {}
            }
        }
    }
}

#[test]
fn runs_outlive_a_power_loss_at_any_step_of_a_sweep() {
    for steps in 0..60 {
        let mut world = World::new(steps);
        for round in 0..3 {
            (0..4).for_each(|_| world.advance(70, 4));
            world.view.head.state.ownership.0.get_mut(&TABLE).unwrap().vacated_at = Snapshot(1);
            world.replica.checkpoint(&world.view).unwrap();
            world.machine.halt_after(steps / 2);
            _ = world.sweep();
            if round == 1 && steps % 2 == 0 {
                _ = world.view.purge_directory();
            }
            world.lose_power();
            world.check();
        }
    }
}

#[test]
fn a_restart_uses_the_runs_that_it_finds_and_makes_damaged_ones_again() {
    let mut world = World::new(1);
    for _ in 0..30 {
        world.advance(100, 50);
        world.sweep().unwrap();
    }
    world.machine.sync_folder(&world.folder_of_runs()).unwrap();
    let files = world.files_of_runs();
    world.lose_power();
    world.check();
    world.sweep().unwrap();
    assert!(files.len() > 1 && files == world.files_of_runs());

    for round in 0..20 {
        let files = world.files_of_runs();
        world.machine.flip_bit(&world.folder_of_runs()).unwrap();
        if round % 2 == 0 {
            world.lose_power();
        }
        world.check();
        world.sweep().unwrap();
        assert!(round % 2 == 1 || files != world.files_of_runs());
    }
}

#[test]
fn a_disk_that_takes_no_run_stops_no_look_up() {
    let mut world = World::new(2);
    (0..8).for_each(|_| world.advance(100, 50));
    world.replica.checkpoint(&world.view).unwrap();
    world.lose_power();
    world.machine.set_capacity(Some(world.machine.used_bytes()));
    world.check();
    world.view.tend_directories().unwrap();
    world.check();
}

#[test]
fn growth_is_never_folded_and_no_run_outlives_a_purge_or_its_table() {
    let mut world = World::new(3);
    for _ in 0..60 {
        world.advance(100, 200);
        world.sweep().unwrap();
    }
    assert_eq!(world.view.directory_layout(TABLE).unwrap().folded, Snapshot::EMPTY);
    let runs = |view: &View| view.with_buffer(TABLE, Freshness::AtLeast, Buffer::all_runs);
    let traces = |world: &World| {
        let runs = runs(&world.view).unwrap().unwrap();
        let all = runs
            .chunks(1)
            .flat_map(|run| merged(run, 0))
            .flat_map(|it| it.unwrap().0.into_changes());
        all.filter(|(key, _)| world.released.contains(key)).count()
    };
    assert!(traces(&world) > 0 && world.files_of_runs().len() < 8);

    let at = world.view.head.snapshot();
    world.view.head.state.ownership.0.get_mut(&TABLE).unwrap().vacated_at = at;
    world.view.purge_directory().unwrap();
    assert_eq!((traces(&world), world.files_of_runs().len()), (0, 1));
    world.check();

    world.view.head.state.ownership.0.clear();
    assert!(world.replica.needs_sweep(&world.view));
    world.sweep().unwrap();
    assert!(world.files_of_runs().is_empty());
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
        let keep = |_, found: Option<Owners>| Some(found.filter(|it| it == rival).unwrap());
        let mut amendments = Amendments::to(&world.view);
        amendments.amend_knowing(Snapshot(2), (TABLE, &[key]), Snapshot::EMPTY, keep).unwrap();
        world.view.fold_directory(TABLE).unwrap();
    }
}
