//! Merges the runs that partitions have sent into those that a directory has, and finds the new strays.
//!
//! It is one pass over all of them, with a page of each in memory. An old run that is far larger than the
//! news is only searched, and stays as it is. So there are few runs, and a key is rewritten few times.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    sync::Arc,
};

use hashbrown::HashMap;
use tallyfold_model::{PartitionId, Result};

use super::{
    not_worthwhile,
    register::Stray,
    run::{Run, RunStore, RunWriter},
};

/// Each run has more than so many times the keys of the next.
const RUN_GROWTH: u64 = 4;
/// The budget is looked at whenever so many more strays have been found.
const STRAYS_A_RESERVATION: u64 = 1024;

/// What a merge adds to a register.
#[derive(Default)]
pub struct Merged {
    /// They replace all that it had. The largest is first.
    pub runs: Vec<Arc<Run>>,
    pub new_values: u64,
    pub new_strays: u64,
    pub gains: HashMap<PartitionId, Gain>,
}

/// What is new about one partition.
#[derive(Default)]
pub struct Gain {
    pub values: u64,
    pub strays: Vec<Stray>,
}

/// The new runs may repeat each other and the old. Fails with `Conflict` if the strays outgrow the budget.
pub fn merge(store: &RunStore, old: &[Arc<Run>], new: &[Arc<Run>]) -> Result<Merged> {
    let (mut kept, mut keys) = (old, new.iter().map(|run| run.keys).sum::<u64>());
    while let [larger @ .., last] = kept
        && last.keys <= keys * RUN_GROWTH
    {
        (kept, keys) = (larger, keys + last.keys);
    }
    let mut searched = Vec::from_iter(kept.iter().map(|run| run.cursor()));
    let mut inputs = Vec::from_iter(new.iter().chain(&old[kept.len()..]).map(|run| run.cursor()));
    let mut heads = BinaryHeap::new();
    for (nth, input) in inputs.iter_mut().enumerate() {
        heads.extend(input.seek(0)?.map(|fingerprint| Reverse((fingerprint, nth))));
    }

    let (mut merged, mut writer) = (Merged::default(), RunWriter::new(store));
    let (mut memory, mut listed) = (store.memory.empty_reservation(), 0);
    let (mut told, mut known) = (Vec::new(), Vec::new());
    while let Some(&Reverse((fingerprint, _))) = heads.peek() {
        told.clear();
        known.clear();
        while let Some(mut head) = heads.peek_mut().filter(|head| head.0.0 == fingerprint) {
            let nth = head.0.1;
            inputs[nth].take(fingerprint, if nth < new.len() { &mut told } else { &mut known })?;
            match inputs[nth].seek(fingerprint)? {
                Some(next) => head.0.0 = next,
                None => _ = PeekMut::pop(head),
            }
        }
        let rewritten = known.len();
        if !told.is_empty() {
            searched.iter_mut().try_for_each(|run| run.take(fingerprint, &mut known))?;
            told.sort_unstable();
            told.dedup();
            told.retain(|key| !known.contains(key));
        }

        let is_stray = !told.is_empty() && known.len() + told.len() > 1;
        let was_private = known.len() <= 1;
        merged.new_values += u64::from(known.is_empty());
        told.iter().for_each(|&(_, holder)| merged.gains.entry(holder).or_default().values += 1);
        if is_stray {
            merged.new_strays += u64::from(was_private);
            for &(_, holder) in told.iter().chain(known.iter().filter(|_| was_private)) {
                merged.gains.entry(holder).or_default().strays.push(fingerprint.into());
                listed += 1;
                if listed % STRAYS_A_RESERVATION == 0 {
                    memory.set(listed as usize * size_of::<Stray>());
                    if store.memory.reserved_bytes() > store.memory.total_bytes() {
                        return Err(not_worthwhile());
                    }
                }
            }
        }
        told.extend(&known[..rewritten]);
        told.iter().try_for_each(|&key| writer.push(key))?;
    }
    let run = Some(writer.finish()?).filter(|run| run.keys > 0);
    Ok(Merged { runs: kept.iter().cloned().chain(run).collect(), ..merged })
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use tallyfold_host::{Budget, Host, MemoryMachine};
    use tallyfold_model::Code;
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    fn store(machine: &MemoryMachine, budget_bytes: usize) -> RunStore {
        RunStore {
            host: Host::new(machine.clone()),
            memory: Budget::new(budget_bytes),
            folder: "runs".into(),
            may_name: Arc::new(|| true),
            open_names: Arc::default(),
        }
    }

    /// About so many of the fingerprints below some end, as a partition would send them.
    fn random_run(store: &RunStore, (seed, count, end): (u64, u64, u64)) -> Arc<Run> {
        let draw = |nth: u64| xxh3_64_with_seed(&nth.to_le_bytes(), seed) % end;
        let keys = BTreeSet::from_iter((0..count).map(draw));
        Run::of(store, keys.into_iter().map(|key| (key, PartitionId(seed as u32 % 5)))).unwrap()
    }

    fn keys_of(runs: &[Arc<Run>]) -> Vec<(u64, PartitionId)> {
        let mut keys = Vec::new();
        for mut cursor in runs.iter().map(|run| run.cursor()) {
            while let Some(next) = cursor.seek(0).unwrap() {
                cursor.take(next, &mut keys).unwrap();
            }
        }
        keys.sort();
        keys
    }

    #[tokio::test]
    async fn a_value_in_several_partitions_is_listed_once_for_each_however_the_runs_come() {
        let store = store(&MemoryMachine::new(0), 100_000);
        let (mut runs, mut truth, mut listed) = (Vec::new(), BTreeSet::new(), Vec::new());
        let (mut values, mut strays) = (0, 0);
        for (round, count) in (0..).zip([900, 3, 40, 0, 1, 700, 10, 10, 10, 2000, 5]) {
            let new = [0, 1, 5].map(|nth| random_run(&store, (round * 7 + nth, count, 20_000)));
            truth.extend(keys_of(&new));
            let merged = merge(&store, &runs, &new).unwrap();
            (values, strays) = (values + merged.new_values, strays + merged.new_strays);
            for (holder, gain) in merged.gains {
                listed.extend(gain.strays.into_iter().map(|it| (u64::from(it), holder)));
            }
            runs = merged.runs;
            assert!(runs.len() <= 4 && keys_of(&runs).iter().eq(&truth));

            let mut holders = BTreeMap::<u64, usize>::new();
            truth.iter().for_each(|&(key, _)| *holders.entry(key).or_default() += 1);
            listed.sort();
            assert!(listed.iter().eq(truth.iter().filter(|(key, _)| holders[key] > 1)));
            let shared = holders.values().filter(|&&count| count > 1).count();
            assert_eq!((values, strays), (holders.len() as u64, shared as u64));
        }
    }

    #[tokio::test]
    async fn keys_take_the_disk_and_only_strays_can_outgrow_the_budget() {
        let machine = MemoryMachine::new(0);
        let store = store(&machine, 20_000);
        let new = [0, 1].map(|seed| random_run(&store, (seed, 50_000, 1 << 48)));
        let runs = merge(&store, &[], &new).unwrap().runs;
        drop(new);
        store.sweep().unwrap();
        assert!(store.memory.reserved_bytes() < 5_000 && machine.used_bytes() < 460_000);

        let shared = [0, 1].map(|seed| random_run(&store, (seed, 10_000, 5_000)));
        assert_eq!(merge(&store, &runs, &shared).err().unwrap().code, Code::Conflict);
        drop(shared);
        store.sweep().unwrap();
        machine.flip_bit("runs/");
        assert_eq!(merge(&store, &[], &runs).err().unwrap().code, Code::Corrupt);
    }
}
